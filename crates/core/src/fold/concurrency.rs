//! Finds how many sites must send at once to fill the aggregator's ingress.
//!
//! Fewer senders mean less work lost to a dropout, and earlier checkpoints. The ingress capacity is not configured, so
//! the controller raises its limit while throughput grows or falls short, and lowers it while throughput holds.

use std::time::Duration;

const INITIAL_SITE_LIMIT: f64 = 64.0;
const MIN_EPOCH_SECONDS: f64 = 0.2;
const MAX_EPOCH_SECONDS: f64 = 1.5;
/// The fraction of the capacity from which the ingress counts as full.
const SATURATED_FRACTION: f64 = 0.93;
const GROWTH_FACTOR: f64 = 2.0;
const INCREASE_FACTOR: f64 = 1.4;
const DECREASE_FACTOR: f64 = 0.85;
/// After a shortfall the limit is not lowered for this many epochs, since each probe of a lower one costs throughput.
const HOLD_EPOCH_COUNT: u32 = 20;
const CAPACITY_DECAY: f64 = 0.998;

pub(super) struct ConcurrencyController {
    /// How many sites may hold credit. A pass that starts below the limit is admitted whole.
    pub site_limit: f64,
    /// In bytes per second, over the last epoch.
    pub rate: f64,
    /// In bytes per second.
    pub capacity: f64,
    epoch_started_at: Duration,
    epoch_bytes: u64,
    peak_site_count: usize,
    /// In how many of the epoch's ticks more sites could have sent.
    limited_tick_count: u32,
    tick_count: u32,
    is_limited: bool,
    hold_epoch_count: u32,
}

impl ConcurrencyController {
    pub fn new(now: Duration) -> Self {
        Self {
            site_limit: INITIAL_SITE_LIMIT,
            rate: 0.0,
            capacity: 0.0,
            epoch_started_at: now,
            epoch_bytes: 0,
            peak_site_count: 0,
            limited_tick_count: 0,
            tick_count: 0,
            is_limited: false,
            hold_epoch_count: 0,
        }
    }

    /// `is_limited`: more sites could send.
    pub fn record_senders(&mut self, site_count: usize, is_limited: bool) {
        self.peak_site_count = self.peak_site_count.max(site_count);
        self.is_limited = is_limited;
    }

    /// `byte_count` arrived since the last tick. A change of the limit shows only after `latency_seconds`.
    pub fn handle_tick(&mut self, now: Duration, byte_count: u64, latency_seconds: f64) {
        self.epoch_bytes += byte_count;
        self.tick_count += 1;
        self.limited_tick_count += u32::from(self.is_limited);
        let elapsed_seconds = (now - self.epoch_started_at).as_secs_f64();
        if elapsed_seconds < (1.5 * latency_seconds).clamp(MIN_EPOCH_SECONDS, MAX_EPOCH_SECONDS) {
            return;
        }
        let previous_rate = std::mem::replace(&mut self.rate, self.epoch_bytes as f64 / elapsed_seconds);
        let was_limited = self.limited_tick_count * 2 >= self.tick_count;
        // The lower of two epochs ignores a burst.
        self.capacity = self.rate.min(previous_rate).max(self.capacity * CAPACITY_DECAY);
        self.hold_epoch_count = self.hold_epoch_count.saturating_sub(1);
        if self.rate * SATURATED_FRACTION > self.capacity {
            self.site_limit *= if was_limited { GROWTH_FACTOR } else { 1.0 };
        } else if self.rate > self.capacity * SATURATED_FRACTION {
            if self.hold_epoch_count == 0 {
                self.site_limit = (self.site_limit.min(self.peak_site_count as f64) * DECREASE_FACTOR).max(1.0);
            }
        } else if was_limited {
            self.site_limit = (self.site_limit * INCREASE_FACTOR).max(self.peak_site_count as f64 + 1.0);
            self.hold_epoch_count = HOLD_EPOCH_COUNT;
        }
        self.site_limit = self.site_limit.min(GROWTH_FACTOR * self.peak_site_count as f64 + INITIAL_SITE_LIMIT);
        (self.epoch_started_at, self.epoch_bytes, self.peak_site_count) = (now, 0, 0);
        (self.tick_count, self.limited_tick_count) = (0, 0);
    }
}
