//! Measures how fast each aggregator receives while it has work.

use super::Aggregators;
use crate::protocol::report::{RoundProgress, TimeBreakdown};

/// The recent rate covers about half of the busy time, which forgets the round's start, and at most this long.
const MAX_TIME_CONSTANT_MS: u64 = 30_000;
/// The rates of a shorter time show only which aggregators were first to connect.
const MIN_BUSY_MS: u64 = 5000;
/// Speeds that differ by less than this fraction count as equal.
const SPEED_TOLERANCE: f64 = 0.08;

impl TimeBreakdown {
    pub(in crate::leader) fn get_busy_ms(&self) -> u64 {
        self.network_ms + self.resend_ms + self.site_ms + self.credit_ms + self.disk_ms
    }
}

/// An aggregator's bytes per second from sites in the live round, without the time for which it was idle.
#[derive(Clone, Copy, Default)]
pub(in crate::leader) struct RateMeter {
    received_bytes: u64,
    pub busy_ms: u64,
    recent_rate: f64,
    /// `received_bytes` and `busy_ms` when it was found degraded. Its mean rate counts from there.
    degraded_since: Option<(u64, u64)>,
}

impl RateMeter {
    pub(super) fn record_progress(&mut self, progress: &RoundProgress) {
        let (received_bytes, busy_ms) = (progress.received_bytes, progress.times.get_busy_ms());
        if busy_ms > self.busy_ms {
            let elapsed_ms = (busy_ms - self.busy_ms) as f64;
            let rate = 1000.0 * received_bytes.saturating_sub(self.received_bytes) as f64 / elapsed_ms;
            let time_constant_ms = busy_ms.div_ceil(2).min(MAX_TIME_CONSTANT_MS) as f64;
            self.recent_rate += (rate - self.recent_rate) * (elapsed_ms / time_constant_ms).min(1.0);
        }
        // A lower time is that of a restarted aggregator.
        if busy_ms != self.busy_ms {
            (self.received_bytes, self.busy_ms) = (received_bytes, busy_ms);
        }
    }

    pub fn get_recent_rate(&self) -> Option<f64> {
        (self.busy_ms >= MIN_BUSY_MS && self.received_bytes > 0).then_some(self.recent_rate.max(1.0))
    }

    pub fn mark_degraded(&mut self) {
        self.degraded_since.get_or_insert((self.received_bytes, self.busy_ms));
    }

    pub fn was_degraded(&self) -> bool {
        self.degraded_since.is_some()
    }

    pub fn get_mean_rate(&self) -> Option<f64> {
        let (start_bytes, start_ms) = self.degraded_since.unwrap_or_default();
        let (byte_count, busy_ms) =
            (self.received_bytes.checked_sub(start_bytes)?, self.busy_ms.checked_sub(start_ms)?);
        (busy_ms >= MIN_BUSY_MS && byte_count > 0).then(|| 1000.0 * byte_count as f64 / busy_ms as f64)
    }
}

impl Aggregators {
    /// Returns the median over the working owners, once most of them are measured.
    pub fn compute_median_rate(&self, get_rate: fn(&RateMeter) -> Option<f64>) -> Option<f64> {
        let owners = self.iterate_entries().filter(|(_, entry)| entry.get_active_progress().is_some());
        let mut rates: Vec<f64> = owners.clone().filter_map(|(_, entry)| get_rate(&entry.rate_meter)).collect();
        let middle = rates.len() / 2;
        (2 * rates.len() > owners.count()).then(|| *rates.select_nth_unstable_by(middle, f64::total_cmp).1)
    }

    /// Sets the speeds for the next round from the rates of the one that has ended.
    pub(super) fn carry_over_speeds(&mut self) {
        let median_rate = self.compute_median_rate(RateMeter::get_mean_rate);
        for (_, aggregator) in self.iterate_entries_mut() {
            let meter = std::mem::take(&mut aggregator.rate_meter);
            let Some(median_rate) = median_rate else { continue };
            let rate = match meter.degraded_since {
                Some(_) => meter.get_mean_rate().or(meter.get_recent_rate()),
                None => meter.get_mean_rate().filter(|_| aggregator.moved_slice_count == 0),
            };
            // One that did not work throughout is not measured, and gets a larger share to be measured with.
            let speed = rate.map_or(aggregator.speed.sqrt(), |rate| rate / median_rate);
            let is_near = |other: &f64| (speed / other).ln().abs() <= SPEED_TOLERANCE;
            aggregator.speed = [1.0, aggregator.speed].into_iter().find(is_near).unwrap_or(speed);
        }
    }
}
