//! A downloaded result that the sites of one process share, as the reference of their next transfers.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use shardfold_client::{RangeSink, RangeSource};
use shardfold_core::error::Result;

/// A process keeps two results, so larger ones are discarded.
pub const MAX_KEPT_RESULT_BYTES: u64 = 1_000_000_000;
/// The bytes behind one lock.
const CHUNK_BYTES: usize = 256 << 10;

/// Every site writes the same bytes, so it is whole once one of them has finished its download.
pub struct KeptResult {
    chunks: Vec<RwLock<Vec<u8>>>,
    is_complete: AtomicBool,
}

impl KeptResult {
    pub fn new(byte_count: u64) -> Self {
        let chunks = (0..byte_count.div_ceil(CHUNK_BYTES as u64)).map(|_| RwLock::new(vec![0; CHUNK_BYTES]));
        Self { chunks: chunks.collect(), is_complete: AtomicBool::new(false) }
    }

    /// Makes later writes do nothing, so that the sites do not compete for the memory's bandwidth.
    pub fn mark_complete(&self) {
        self.is_complete.store(true, Ordering::Relaxed);
    }

    /// Calls `visit` with each chunk of the range, the offsets in the chunk and in the range, and the length.
    fn visit_chunks(&self, offset: u64, length: usize, mut visit: impl FnMut(&RwLock<Vec<u8>>, usize, usize, usize)) {
        let mut done_count = 0;
        while done_count < length {
            let position = offset as usize + done_count;
            let byte_count = (length - done_count).min(CHUNK_BYTES - position % CHUNK_BYTES);
            visit(&self.chunks[position / CHUNK_BYTES], position % CHUNK_BYTES, done_count, byte_count);
            done_count += byte_count;
        }
    }
}

impl RangeSink for KeptResult {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        if self.is_complete.load(Ordering::Relaxed) {
            return Ok(());
        }
        self.visit_chunks(offset, bytes.len(), |chunk, start, done_count, length| {
            chunk.write()[start..][..length].copy_from_slice(&bytes[done_count..][..length]);
        });
        Ok(())
    }
}

impl RangeSource for KeptResult {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.visit_chunks(offset, buffer.len(), |chunk, start, done_count, length| {
            buffer[done_count..][..length].copy_from_slice(&chunk.read()[start..][..length]);
        });
        Ok(())
    }
}
