//! A byte rate limit that tasks share in the order of their requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How much idle time later requests may use. It absorbs the timer's granularity and scheduling delays.
const BURST_DURATION: Duration = Duration::from_millis(30);
/// The traffic of one step takes this long at the limit.
const STEP_DURATION: Duration = Duration::from_millis(50);
/// A limit counts as reached until this much more than a burst has passed without a delay.
const MAX_UNDELAYED_BYTES: u64 = 8 << 20;

/// Clones share one limit.
#[derive(Clone)]
pub struct RateLimiter(Option<Arc<Schedule>>);

struct Schedule {
    bytes_per_second: u64,
    /// When all reserved bytes will have passed at the limit.
    reserved_until: Mutex<Instant>,
    /// The same for the bytes of `acquire_ahead` alone, at half the limit.
    ahead_until: Mutex<Instant>,
    /// The bytes since the last request that had to wait.
    undelayed_bytes: AtomicU64,
}

impl RateLimiter {
    /// `None` is no limit.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self(bytes_per_second.map(|rate| {
            let (reserved_until, undelayed_bytes) = (Mutex::new(Instant::now()), AtomicU64::new(0));
            let ahead_until = Mutex::new(Instant::now());
            Arc::new(Schedule { bytes_per_second: rate.max(1), reserved_until, ahead_until, undelayed_bytes })
        }))
    }

    /// Makes `is_limit_reached` false until a request has waited. That suits a sender, which checks before each chunk.
    /// A receiver decides for all the credit that it grants before the first byte arrives.
    pub fn assume_limit_unreached(self) -> Self {
        self.0.iter().for_each(|schedule| schedule.undelayed_bytes.store(u64::MAX / 2, Ordering::Relaxed));
        self
    }

    pub fn get_rate(&self) -> Option<u64> {
        self.0.as_ref().map(|schedule| schedule.bytes_per_second)
    }

    /// Returns whether the limit, as far as the requests so far show, is what bounds their rate.
    pub fn is_limit_reached(&self) -> bool {
        self.0.as_ref().is_some_and(|schedule| {
            let burst_bytes = (schedule.bytes_per_second as f64 * BURST_DURATION.as_secs_f64()) as u64;
            schedule.undelayed_bytes.load(Ordering::Relaxed) <= burst_bytes + MAX_UNDELAYED_BYTES
        })
    }

    /// Returns the most bytes to acquire at once. A larger request keeps every task that shares a low limit silent for seconds.
    pub fn get_step_bytes(&self) -> usize {
        self.get_rate().map_or(usize::MAX, |rate| ((rate as f64 * STEP_DURATION.as_secs_f64()) as usize).max(1))
    }

    /// Like `acquire`, and lets other tasks take turns after each step. Cancelling it returns only the current step.
    pub async fn acquire_in_steps(&self, byte_count: u64) {
        let step_bytes = self.get_step_bytes();
        for offset in (0..byte_count).step_by(step_bytes) {
            self.acquire((byte_count - offset).min(step_bytes as u64)).await;
        }
    }

    /// Waits until `byte_count` bytes fit the limit. Cancelling the wait returns its share to the limiter.
    pub async fn acquire(&self, byte_count: u64) {
        self.wait_for_turn(byte_count, false).await
    }

    /// Like `acquire`, but passes the waiting requests with up to half of the limit. Later requests wait for its bytes.
    pub async fn acquire_ahead(&self, byte_count: u64) {
        self.wait_for_turn(byte_count, true).await
    }

    async fn wait_for_turn(&self, byte_count: u64, is_ahead: bool) {
        let Some(schedule) = &self.0 else { return };
        let duration = Duration::from_secs_f64(byte_count as f64 / schedule.bytes_per_second as f64);
        let now = Instant::now();
        let mut ready_at = {
            let mut reserved_until = schedule.reserved_until.lock();
            *reserved_until = (*reserved_until).max(now - BURST_DURATION) + duration;
            *reserved_until
        };
        if is_ahead {
            let mut ahead_until = schedule.ahead_until.lock();
            ready_at = ready_at.min((*ahead_until).max(now - BURST_DURATION) + 2 * duration);
            *ahead_until = ready_at;
        }
        if ready_at <= now {
            schedule.undelayed_bytes.fetch_add(byte_count, Ordering::Relaxed);
        } else {
            schedule.undelayed_bytes.store(0, Ordering::Relaxed);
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
