//! All that writing and receiving a sum need from the rest of the aggregator.

use std::io;
use std::sync::Arc;

use shardfold_core::error::Result;
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::sum_name::SumKey;

use crate::buffer::Buffer;
use crate::store::{StoredSum, SumWriter};

pub trait SumSink: Clone + Send + Sync + 'static {
    fn create_sum_writer(&self, key: SumKey, byte_count: u64) -> Arc<SumWriter>;

    /// Runs a blocking write with a staging buffer, and records its failure.
    fn run_disk_write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&mut Buffer) -> io::Result<T> + Send + 'static,
    ) -> impl Future<Output = io::Result<T>> + Send;

    /// Counts bytes that have just been read, after waiting for the ingress limit.
    fn record_ingress(&self, byte_count: usize) -> impl Future<Output = ()> + Send;

    /// Like `record_ingress`, but ahead of the sites if `key` is a sum of the live round.
    fn record_copy_ingress(&self, key: SumKey, byte_count: usize) -> impl Future<Output = ()> + Send;

    /// Returns the most bytes to read before `record_ingress`, so that its wait is short.
    fn get_max_read_bytes(&self) -> usize;

    /// Returns whether `sum` is neither stored durably nor garbage.
    fn is_sum_missing(&self, sum: &HeldSum) -> bool;

    /// Returns whether `key` is a missing sum of the live round, which the leader may still order.
    fn can_stage_sum(&self, key: SumKey) -> bool;

    /// Returns the size of such a sum if the disk has space for it. Allows for an assignment that is still on its way.
    async fn admit_staged_sum(&self, key: SumKey) -> Result<u64>;

    /// Indexes a sealed copy and passes it to the fold, unless it became garbage meanwhile.
    fn register_copy(&self, stored: StoredSum);
}
