//! Accounts for the files in `work/` and `sums/`, so that no write takes the data directory past `disk_limit`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, io};

use super::DataDirectory;

#[derive(Debug)]
pub struct DiskLimitError {
    byte_count: u64,
    limit_bytes: u64,
}

impl fmt::Display for DiskLimitError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} more bytes would exceed disk_limit={}", self.byte_count, self.limit_bytes)
    }
}

impl std::error::Error for DiskLimitError {}

/// The disk space of one file. Dropping it frees the space.
pub(super) struct DiskCharge {
    total_bytes: Arc<AtomicU64>,
    byte_count: AtomicU64,
}

impl DiskCharge {
    /// Charges the `byte_count` bytes that the file has already, whatever the limit.
    pub fn new(directory: &DataDirectory, byte_count: u64) -> Arc<Self> {
        directory.charged_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Arc::new(Self { total_bytes: directory.charged_bytes.clone(), byte_count: AtomicU64::new(byte_count) })
    }

    /// Fails as a full file system does.
    pub fn reserve_bytes(&self, directory: &DataDirectory, byte_count: u64) -> io::Result<()> {
        let DataDirectory { charged_bytes, limit_bytes, .. } = directory;
        let max_bytes = directory.compute_hot_limit_bytes();
        let add_bytes = |total_bytes| Some(total_bytes + byte_count).filter(|&total_bytes| total_bytes <= max_bytes);
        charged_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).map_err(|_| {
            io::Error::new(io::ErrorKind::StorageFull, DiskLimitError { byte_count, limit_bytes: *limit_bytes })
        })?;
        self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        Ok(())
    }

    pub fn release_bytes(&self) {
        self.total_bytes.fetch_sub(self.byte_count.swap(0, Ordering::Relaxed), Ordering::Relaxed);
    }
}

impl Drop for DiskCharge {
    fn drop(&mut self) {
        self.release_bytes();
    }
}
