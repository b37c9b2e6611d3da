//! The reads of an update that wait for a device. Heartbeats report the age of the oldest, because they continue while it hangs.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use shardfold_core::error::Result;
use shardfold_core::pooled_buffer::PooledBuffer;

use crate::parallel::run_blocking;
use crate::source::RangeSource;

const TEST_READ_BYTES: u64 = 4096;

#[derive(Default)]
pub(super) struct BlockingReads {
    /// In the order of their starts. Each read holds its entry until it returns, also if its caller is cancelled.
    start_times: Mutex<VecDeque<Weak<Instant>>>,
}

impl BlockingReads {
    /// Returns the age of the oldest unfinished read, or `None` if there is none.
    pub fn find_pending_ms(&self) -> Option<u64> {
        let mut start_times = self.start_times.lock();
        loop {
            match start_times.front()?.upgrade() {
                Some(started_at) => return Some(started_at.elapsed().as_millis() as u64),
                None => start_times.pop_front(),
            };
        }
    }

    pub fn read_range(
        &self,
        source: Arc<dyn RangeSource>,
        offset: u64,
        mut buffer: PooledBuffer,
    ) -> impl Future<Output = Result<PooledBuffer>> + use<> {
        let started_at = Arc::new(Instant::now());
        let mut start_times = self.start_times.lock();
        // Before the queue grows, it forgets the finished reads.
        if start_times.len() == start_times.capacity() {
            start_times.retain(|entry| entry.strong_count() > 0);
            let pending_count = start_times.len();
            start_times.reserve(pending_count);
        }
        start_times.push_back(Arc::downgrade(&started_at));
        run_blocking(move || {
            let _started_at = started_at;
            source.read_range(offset, &mut buffer).map(|()| buffer)
        })
    }

    /// Reads at a random offset, which a cache is unlikely to have, unless a read is pending. An error is left to the upload.
    pub fn start_test_read(&self, source: Arc<dyn RangeSource>, update_bytes: u64) {
        if self.find_pending_ms().is_none() {
            let offset = rand::random_range(0..update_bytes.div_ceil(TEST_READ_BYTES).max(1)) * TEST_READ_BYTES;
            let buffer = PooledBuffer::new(TEST_READ_BYTES.min(update_bytes - offset) as usize);
            tokio::spawn(self.read_range(source, offset, buffer));
        }
    }
}
