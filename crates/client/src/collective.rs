//! A client's part in a call that all ranks of a site make together. Outside one, it is the only rank.

use serde::Serialize;
use shardfold_core::error::Result;
use shardfold_core::ids::SliceIndex;

use crate::client::Client;
use crate::ranks::{MIN_SILENCE_TIMEOUT, Rank, WritableTensor};

impl Client {
    /// Runs `call` on every rank, with the whole tensors and a client that does this rank's share of one `submit`,
    /// `publish` or `fetch_to_sink`. If a rank fails or is lost, the call fails on all others with the same error.
    pub async fn run_collective<T, Call: Future<Output = Result<T>>>(
        &self,
        rank: Rank,
        call: impl FnOnce(Client, Vec<WritableTensor>) -> Call,
    ) -> Result<T> {
        let run_call = |group, tensors| call(Self { ranks: Some(group), ..self.clone() }, tensors);
        rank.run_in_group(self.get_rank_timeout(), run_call).await
    }

    /// Returns how long a collective call waits for a silent rank.
    pub fn get_rank_timeout(&self) -> std::time::Duration {
        self.timeout.max(MIN_SILENCE_TIMEOUT)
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
