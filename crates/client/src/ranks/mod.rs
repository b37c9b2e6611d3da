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
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfold_config::Credentials;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_pki::CertificateAuthority;

pub(crate) use self::group::{MIN_SILENCE_TIMEOUT, RankGroup};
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

impl Rank {
    /// Runs `call` with the connected group and the whole tensors, and returns the outcome that all ranks agree on.
    pub(crate) async fn run_in_group<T, Call: Future<Output = Result<T>>>(
        self,
        silence_timeout: Duration,
        call: impl FnOnce(Arc<RankGroup>, Vec<WritableTensor>) -> Call,
    ) -> Result<T> {
        let (peers, arrivals, _server) = remote::start_server(&self)?;
        let (group, _links) = RankGroup::connect(self.index, &peers, arrivals, silence_timeout).await?;
        let work = async {
            let tensors = parts::join_tensors(&group, &peers, &self.parts).await?;
            let output = call(group.clone(), tensors).await?;
            // Other ranks may still read or write this one's parts.
            group.wait_for_ranks().await.map(|()| output)
        };
        group.agree_on_outcome(work).await
    }
}

/// Returns credentials with which the ranks of one call authenticate each other.
pub fn generate_rank_credentials() -> Result<Credentials> {
    CertificateAuthority::generate()?.issue_credentials(&Identity::Aggregator(RANK_NODE_NAME.into()))
}

fn build_rank_error(rank: usize, cause: impl std::fmt::Display) -> Error {
    let message = format!("lost rank {rank} of this site: {cause}; repeat the call on all ranks");
    Error::new(ErrorCode::Unavailable, message)
}
