//! Finds how many sites must send at once to fill the aggregator's ingress.
//!
//! Fewer senders mean less work lost to a dropout, and earlier checkpoints. The ingress capacity is not configured, so
//! the controller starts without a limit, lowers it while throughput holds, and backs off when throughput falls.

use std::time::Duration;

const MIN_EPOCH: Duration = Duration::from_millis(200);
const MAX_EPOCH: Duration = Duration::from_secs(2);
/// An epoch spans at least this many blocks, so that block boundaries do not show as changes of rate.
const MIN_EPOCH_BLOCKS: u64 = 128;
/// The fraction of the capacity from which the ingress counts as full.
const SATURATED_FRACTION: f64 = 0.92;
const DECREASE_FACTOR: f64 = 0.75;
const INCREASE_FACTOR: f64 = 1.5;
/// After an increase the limit holds for this many epochs, since each probe of a lower one costs throughput.
const HOLD_EPOCH_COUNT: u32 = 25;
const CAPACITY_DECAY: f64 = 0.998;

pub(super) struct ConcurrencyController {
    /// How many sites may hold credit. A pass that starts below the limit is admitted whole.
    pub site_limit: f64,
    /// In bytes per second, over the last epoch.
    pub rate: f64,
    /// In bytes per second.
    pub capacity: f64,
    min_epoch_bytes: u64,
    epoch_started_at: Duration,
    epoch_bytes: u64,
    peak_site_count: usize,
    was_limited: bool,
    hold_epoch_count: u32,
}

impl ConcurrencyController {
    pub fn new(now: Duration, block_bytes: usize) -> Self {
        Self {
            site_limit: f64::INFINITY,
            rate: 0.0,
            capacity: 0.0,
            min_epoch_bytes: MIN_EPOCH_BLOCKS * block_bytes as u64,
            epoch_started_at: now,
            epoch_bytes: 0,
            peak_site_count: 0,
            was_limited: false,
            hold_epoch_count: 0,
        }
    }

    pub fn record_bytes(&mut self, byte_count: u64) {
        self.epoch_bytes += byte_count;
    }

    /// `is_limited`: more sites could have sent.
    pub fn record_senders(&mut self, site_count: usize, is_limited: bool) {
        self.peak_site_count = self.peak_site_count.max(site_count);
        self.was_limited |= is_limited;
    }

    pub fn update_limit(&mut self, now: Duration) {
        let elapsed = now - self.epoch_started_at;
        if elapsed < MIN_EPOCH || (self.epoch_bytes < self.min_epoch_bytes && elapsed < MAX_EPOCH) {
            return;
        }
        let previous_rate = std::mem::replace(&mut self.rate, self.epoch_bytes as f64 / elapsed.as_secs_f64());
        // The lower of two epochs ignores a burst.
        let sustained_rate = self.rate.min(previous_rate);
        let is_growing = self.rate > self.capacity / SATURATED_FRACTION;
        self.capacity = sustained_rate.max(self.capacity * CAPACITY_DECAY);
        self.hold_epoch_count = self.hold_epoch_count.saturating_sub(1);
        if is_growing {
            self.site_limit *= INCREASE_FACTOR;
        } else if self.rate >= self.capacity * SATURATED_FRACTION {
            if self.hold_epoch_count == 0 {
                self.site_limit = (self.site_limit.min(self.peak_site_count as f64) * DECREASE_FACTOR).max(1.0);
            }
        } else if self.was_limited {
            self.site_limit = (self.site_limit * INCREASE_FACTOR).max(self.peak_site_count as f64 + 1.0);
            self.hold_epoch_count = HOLD_EPOCH_COUNT;
        }
        (self.epoch_started_at, self.epoch_bytes, self.peak_site_count, self.was_limited) = (now, 0, 0, false);
    }
}
