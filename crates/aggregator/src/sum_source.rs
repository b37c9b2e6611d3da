//! All that serving a stored sum needs from the rest of the aggregator.

use std::io;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::sum_name::{SumKey, SumName};

use crate::buffer::Buffer;
use crate::store::{StoredSum, SumReader};

pub trait SumSource {
    /// Only aggregators may read a sum that is not a committed result: a partial sum can reveal a site's update.
    fn get_sum(&self, identity: &Identity, key: SumKey) -> Result<StoredSum>;

    /// Like `get_sum`, but allows for an assignment that is still on its way.
    async fn wait_for_sum(&self, identity: &Identity, key: SumKey) -> Result<StoredSum>;

    /// Allows for an assignment that is still on its way.
    async fn is_kept_result(&self, name: &SumName) -> bool;

    /// Runs a blocking read with a staging buffer.
    async fn run_disk_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Buffer) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T>;

    fn check_revocation(&self, identity: &Identity) -> Result<()>;

    /// Verifies the sum, and takes it out of service if it is damaged.
    async fn scrub_sum(&self, stored: &StoredSum);

    async fn open_sum(&self, stored: &StoredSum, is_direct: bool) -> Result<SumReader> {
        let opened = SumReader::open(stored.get_path(), is_direct);
        if opened.is_err() {
            self.scrub_sum(stored).await;
        }
        let slice = stored.sum.key.slice;
        opened.map_err(|error| Error::new(ErrorCode::NotFound, format!("cannot open slice {slice}: {error}")))
    }
}
