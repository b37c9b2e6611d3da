//! A byte rate limit that tasks share in the order of their requests.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How much idle time later requests may use. It absorbs the timer's granularity and scheduling delays.
const BURST_DURATION: Duration = Duration::from_millis(30);

/// Clones share one limit.
#[derive(Clone)]
pub struct RateLimiter(Option<Arc<Schedule>>);

struct Schedule {
    bytes_per_second: u64,
    /// When all reserved bytes will have passed at the limit.
    reserved_until: Mutex<Instant>,
}

impl RateLimiter {
    /// `None` is no limit.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self(bytes_per_second.map(|rate| {
            Arc::new(Schedule { bytes_per_second: rate.max(1), reserved_until: Mutex::new(Instant::now()) })
        }))
    }

    pub fn get_rate(&self) -> Option<u64> {
        self.0.as_ref().map(|schedule| schedule.bytes_per_second)
    }

    /// Waits until `byte_count` bytes fit the limit. Cancelling the wait returns its share to the limiter.
    pub async fn acquire(&self, byte_count: u64) {
        let Some(schedule) = &self.0 else { return };
        let duration = Duration::from_secs_f64(byte_count as f64 / schedule.bytes_per_second as f64);
        let now = Instant::now();
        let ready_at = {
            let mut reserved_until = schedule.reserved_until.lock();
            *reserved_until = (*reserved_until).max(now - BURST_DURATION) + duration;
            *reserved_until
        };
        if ready_at > now {
            let refund = Refund { schedule, duration };
            tokio::time::sleep_until(ready_at).await;
            std::mem::forget(refund);
        }
    }
}

struct Refund<'a> {
    schedule: &'a Schedule,
    duration: Duration,
}

impl Drop for Refund<'_> {
    fn drop(&mut self) {
        *self.schedule.reserved_until.lock() -= self.duration;
    }
}
