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

    /// Splits `content` into the parts to acquire and send in turn, so that a low limit does not look like a stall.
    pub fn split_content<'a>(&self, content: &'a [u8]) -> std::slice::Chunks<'a, u8> {
        content.chunks(self.limiter.get_step_bytes())
    }

    /// Counts bytes that are about to be sent, after waiting for the egress limit.
    pub async fn acquire_bytes(&self, byte_count: usize) {
        self.limiter.acquire_in_steps(byte_count as u64).await;
        self.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }
}
