//! A site whose tensors are spread over several processes, its ranks. journal/ranks.md has the alternatives.
//!
//! Each rank serves its parts to the others, so every rank sees the whole model as a source and a sink. The ranks divide
//! the work by slice to check and to download, and by aggregator to upload. Only rank 0 offers and sends heartbeats, so
//! the cluster sees one site.

mod group;
mod parts;
mod relay;
mod remote;
mod upload;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfold_config::Credentials;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::SliceIndex;
use shardfold_transport::pki::CertificateAuthority;

pub(crate) use self::group::RankGroup;
use crate::client::Client;
use crate::source::{MemoryTensor, RangeSink};

/// Only a node's certificate can accept connections. No cluster trusts the authority that signs this one.
const RANK_NODE_NAME: &str = "rank";

/// A tensor with the sink that overwrites it.
pub type WritableTensor = (MemoryTensor, Arc<dyn RangeSink>);

/// Where a rank's part lies in its tensor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartPosition {
    pub tensor_shape: Vec<u64>,
    pub offsets: Vec<u64>,
}

/// One process of a collective call.
pub struct Rank {
    pub index: usize,
    pub listener: std::net::TcpListener,
    /// The address of each rank's listener.
    pub addresses: Vec<String>,
    /// One result of `generate_rank_credentials`, which all ranks share.
    pub credentials: Credentials,
    /// Parts at the same position are replicas: the lowest rank's is read, and all are written.
    pub parts: Vec<(WritableTensor, PartPosition)>,
}

/// Returns credentials with which the ranks of one call authenticate each other.
pub fn generate_rank_credentials() -> Result<Credentials> {
    CertificateAuthority::generate()?.issue_credentials(&Identity::Aggregator(RANK_NODE_NAME.into()))
}

impl Client {
    /// Runs `call` on every rank, with the whole tensors and a client that does this rank's share of one `submit`,
    /// `publish` or `fetch_to_sink`. If a rank fails or is lost, the call fails on all others with the same error.
    pub async fn run_collective<T, Call: Future<Output = Result<T>>>(
        &self,
        rank: Rank,
        call: impl FnOnce(Client, Vec<WritableTensor>) -> Call,
    ) -> Result<T> {
        let (peers, arrivals, _server) = remote::start_server(&rank)?;
        let (group, _links) = RankGroup::connect(rank.index, &peers, arrivals, self.get_rank_timeout()).await?;
        let work = async {
            let tensors = parts::join_tensors(&group, &peers, &rank.parts).await?;
            let mut client = self.clone();
            client.ranks = Some(group.clone());
            let output = call(client, tensors).await?;
            // Other ranks may still read or write this one's parts.
            group.wait_for_ranks().await.map(|()| output)
        };
        group.agree_on_outcome(work).await
    }

    /// Returns how long a collective call waits for a silent rank.
    pub fn get_rank_timeout(&self) -> std::time::Duration {
        self.timeout.max(group::MIN_SILENCE_TIMEOUT)
    }

    /// Returns 0 outside a collective call.
    pub(crate) fn get_rank(&self) -> usize {
        self.ranks.as_ref().map_or(0, |group| group.rank)
    }

    /// Returns whether this process checks and downloads `slice`.
    pub(crate) fn is_own_slice(&self, slice: SliceIndex) -> bool {
        self.ranks.as_ref().is_none_or(|group| group.get_slice_rank(slice) == group.rank)
    }

    /// Takes a value for each own slice in ascending order, and returns those of all slices.
    pub(crate) async fn gather_slice_values<T>(&self, values: Vec<T>) -> Result<Vec<T>>
    where
        T: Serialize + serde::de::DeserializeOwned,
    {
        let Some(group) = &self.ranks else { return Ok(values) };
        let mut by_rank: Vec<_> = group.gather_values(&values).await?.into_iter().map(Vec::into_iter).collect();
        Ok((0..).map_while(|slice| by_rank[group.get_slice_rank(SliceIndex(slice))].next()).collect())
    }

    /// Returns a random ID, which is the same on all ranks.
    pub(crate) async fn generate_request_id(&self) -> Result<u64> {
        self.share_first_value(rand::random()).await
    }

    /// Returns the `value` of rank 0.
    pub(crate) async fn share_first_value<T: Serialize + serde::de::DeserializeOwned>(&self, value: T) -> Result<T> {
        Ok(self.gather_rank_values(value).await?.swap_remove(0))
    }

    /// Returns the `value` of each rank.
    pub(crate) async fn gather_rank_values<T: Serialize + serde::de::DeserializeOwned>(
        &self,
        value: T,
    ) -> Result<Vec<T>> {
        match &self.ranks {
            Some(group) => group.gather_values(&value).await,
            None => Ok(vec![value]),
        }
    }
}

fn build_rank_error(rank: usize, cause: impl std::fmt::Display) -> Error {
    let message = format!("lost rank {rank} of this site: {cause}; repeat the call on all ranks");
    Error::new(ErrorCode::Unavailable, message)
}
