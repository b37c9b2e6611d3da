//! Limits and counts the bytes that copies, forwarded sums and archives send.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use shardfold_transport::RateLimiter;

#[derive(Clone)]
pub(super) struct Egress {
    limiter: RateLimiter,
    sent_bytes: Arc<AtomicU64>,
}

impl Egress {
    pub fn new(limiter: RateLimiter) -> Self {
        Self { limiter, sent_bytes: Arc::default() }
    }

    /// Counts bytes that are about to be sent, after waiting for the egress limit.
    pub async fn acquire_bytes(&self, byte_count: usize) {
        self.limiter.acquire(byte_count as u64).await;
        self.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }
}
