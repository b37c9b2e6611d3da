//! Measures how fast each aggregator receives while it has work.

use super::Aggregators;
use crate::protocol::report::{RoundProgress, TimeBreakdown};

/// The recent rate covers about a quarter of the busy time, which forgets the round's start, and at most this long.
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
    /// The highest recent rate of this round.
    pub peak_rate: Option<f64>,
    idle_ms: u64,
    /// It had nothing to fold between its last two reports.
    pub is_idle: bool,
    /// Its recent rate when it was found degraded.
    degraded_rate: Option<f64>,
}

impl RateMeter {
    pub(super) fn record_progress(&mut self, progress: &RoundProgress) {
        let (received_bytes, busy_ms) = (progress.received_bytes, progress.times.get_busy_ms());
        if busy_ms > self.busy_ms {
            let elapsed_ms = (busy_ms - self.busy_ms) as f64;
            let rate = 1000.0 * received_bytes.saturating_sub(self.received_bytes) as f64 / elapsed_ms;
            let time_constant_ms = busy_ms.div_ceil(4).min(MAX_TIME_CONSTANT_MS) as f64;
            self.recent_rate += (rate - self.recent_rate) * (elapsed_ms / time_constant_ms).min(1.0);
        }
        if (busy_ms, progress.times.idle_ms) != (self.busy_ms, self.idle_ms) {
            (self.is_idle, self.idle_ms) = (busy_ms == self.busy_ms, progress.times.idle_ms);
        }
        // A lower time is that of a restarted aggregator.
        if busy_ms != self.busy_ms {
            (self.received_bytes, self.busy_ms) = (received_bytes, busy_ms);
        }
        if self.get_recent_rate() > self.peak_rate {
            self.peak_rate = self.get_recent_rate();
        }
    }

    pub fn get_recent_rate(&self) -> Option<f64> {
        (self.busy_ms >= MIN_BUSY_MS && self.received_bytes > 0).then_some(self.recent_rate.max(1.0))
    }

    pub fn mark_degraded(&mut self) {
        self.degraded_rate = self.degraded_rate.or(self.get_recent_rate());
    }

    pub fn get_mean_rate(&self) -> Option<f64> {
        self.get_recent_rate().map(|_| 1000.0 * self.received_bytes as f64 / self.busy_ms as f64)
    }
}

impl Aggregators {
    /// Returns the measurements of the working owners.
    pub fn iterate_meters(&self) -> impl Iterator<Item = (&RateMeter, &RoundProgress)> {
        self.iterate_entries().filter_map(|(_, entry)| Some((&entry.rate_meter, entry.get_active_progress()?)))
    }

    /// Returns the median over the working owners, once most of them have a value.
    pub fn compute_median(&self, get_value: impl Fn(&RateMeter, &RoundProgress) -> Option<f64>) -> Option<f64> {
        let mut values: Vec<f64> =
            self.iterate_meters().filter_map(|(meter, progress)| get_value(meter, progress)).collect();
        let middle = values.len() / 2;
        (2 * values.len() > self.iterate_meters().count())
            .then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
    }

    /// Sets the speeds for the next round from the rates of the one that has ended.
    pub(super) fn carry_over_speeds(&mut self) {
        let median_rate = self.compute_median(|meter, _| meter.get_mean_rate());
        for (_, aggregator) in self.iterate_entries_mut() {
            let meter = std::mem::take(&mut aggregator.rate_meter);
            let Some(median_rate) = median_rate else { continue };
            let rate = meter.degraded_rate.or(meter.get_mean_rate().filter(|_| aggregator.moved_slice_count == 0));
            // One that did not work throughout is not measured, and gets a larger share to be measured with.
            let speed = rate.map_or(aggregator.speed.sqrt(), |rate| rate / median_rate);
            let is_near = |other: &f64| (speed / other).ln().abs() <= SPEED_TOLERANCE;
            aggregator.speed = [1.0, aggregator.speed].into_iter().find(is_near).unwrap_or(speed);
        }
    }
}
