//! Measures how fast each aggregator receives while it is saturated: while bytes arrive, and it is not just waiting for
//! sites that are slow everywhere.

use super::{Aggregator, Aggregators};
use crate::ids::SliceIndex;
use crate::protocol::report::{RoundProgress, TimeBreakdown};

/// The rates of a shorter time show only which aggregators were first to connect.
pub(in crate::leader) const MIN_MEASUREMENT_MS: u64 = 5000;
/// Speeds and durations that differ by less than this fraction count as equal.
pub(in crate::leader) const NOISE_FRACTION: f64 = 0.08;

impl TimeBreakdown {
    pub(in crate::leader) fn get_busy_ms(&self) -> u64 {
        self.network_ms + self.resend_ms + self.site_ms + self.credit_ms + self.disk_ms
    }
}

/// An aggregator's bytes per second from sites in the live round.
#[derive(Clone, Copy, Default)]
pub(in crate::leader) struct RateMeter {
    pub saturated_ms: u64,
    received_bytes: u64,
    /// Over about the last quarter of `saturated_ms`.
    pub recent_rate: f64,
    peak_rate: f64,
    /// Its rate has cost it slices.
    is_degraded: bool,
    /// The mean of `recent_rate` over the received bytes, in which the time spent on a few slow sites has no weight.
    typical_rate: f64,
    /// It had nothing to fold between its last two reports.
    pub is_idle: bool,
    pub is_waiting_for_slow_sites: bool,
}

impl RateMeter {
    /// `previous` is the default before the first report of an incarnation.
    pub(super) fn record_progress(&mut self, previous: &RoundProgress, progress: &RoundProgress) {
        let busy_ms = progress.times.get_busy_ms().saturating_sub(previous.times.get_busy_ms());
        let byte_count = progress.received_bytes.saturating_sub(previous.received_bytes);
        if progress.times != previous.times {
            self.is_idle = busy_ms == 0;
        }
        if self.is_waiting_for_slow_sites || (byte_count == 0 && !progress.leases.is_receiving) {
            return;
        }
        self.saturated_ms += busy_ms;
        self.received_bytes += byte_count;
        let time_constant_ms = (self.saturated_ms / 4).max(busy_ms).max(1) as f64;
        self.recent_rate += (1000.0 * byte_count as f64 - self.recent_rate * busy_ms as f64) / time_constant_ms;
        self.typical_rate +=
            (self.recent_rate - self.typical_rate) * byte_count as f64 / self.received_bytes.max(1) as f64;
        self.peak_rate = self.peak_rate.max(self.get_recent_rate().unwrap_or(0.0));
    }

    pub fn get_recent_rate(&self) -> Option<f64> {
        (self.saturated_ms >= MIN_MEASUREMENT_MS && self.received_bytes > 0).then_some(self.recent_rate.max(1.0))
    }

    pub fn get_typical_rate(&self) -> Option<f64> {
        self.get_recent_rate().and(Some(self.typical_rate))
    }

    /// Returns whether it has received at its peak rate throughout, which is then the hardware's.
    pub fn is_steady(&self) -> bool {
        self.get_mean_rate().is_some_and(|rate| rate.min(self.recent_rate) >= (1.0 - NOISE_FRACTION) * self.peak_rate)
    }

    pub fn get_mean_rate(&self) -> Option<f64> {
        self.get_recent_rate().map(|_| 1000.0 * self.received_bytes as f64 / self.saturated_ms as f64)
    }
}

impl Aggregator {
    fn set_speed(&mut self, speed: f64) {
        let is_near = |other: &f64| (speed / other).ln().abs() <= NOISE_FRACTION;
        self.speed = [1.0, self.speed].into_iter().find(is_near).unwrap_or(speed);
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

    /// Gives a new leader the speeds that its predecessor's placement implies, so that it does not undo that placement.
    /// A placement that leaves out an aggregator is due to a failure.
    pub fn infer_speeds(&mut self) {
        let owners = self.iterate_entries().filter(|(_, entry)| !entry.is_draining);
        let mut counts: Vec<_> = owners.map(|(_, entry)| entry.slices.len()).collect();
        counts.sort_unstable();
        if let [lowest @ 1..=usize::MAX, .., highest] = counts[..]
            && highest > lowest + 1
        {
            let median_count = counts[counts.len() / 2] as f64;
            for (_, entry) in self.iterate_entries_mut().filter(|(_, entry)| !entry.is_draining) {
                entry.speed = entry.slices.len() as f64 / median_count;
            }
        }
    }

    /// Discards the earlier rates of the owners of `slices`, so that the next round starts with their present speeds.
    pub fn record_degradation(&mut self, slices: impl Iterator<Item = SliceIndex>) {
        let typical_rate = self.compute_median(|meter, _| meter.get_typical_rate());
        let Some((typical_rate, recent_rate)) =
            typical_rate.zip(self.compute_median(|meter, _| meter.get_recent_rate()))
        else {
            return;
        };
        for owner in slices.filter_map(|slice| self.owners[slice.0 as usize]) {
            let meter = &mut self.entries[owner.0].rate_meter;
            meter.typical_rate = typical_rate * meter.recent_rate / recent_rate;
            meter.is_degraded = true;
        }
    }

    /// Sets the speeds for the next round from the rates of the one that has ended.
    pub(super) fn update_speeds(&mut self) {
        let median_rate = self.compute_median(|meter, _| meter.get_typical_rate());
        let median_peak_rate = self.compute_median(|meter, _| Some(meter.peak_rate));
        for (_, aggregator) in self.iterate_entries_mut() {
            let meter = std::mem::take(&mut aggregator.rate_meter);
            let Some((median_rate, median_peak_rate)) = median_rate.zip(median_peak_rate) else { continue };
            aggregator.set_speed(match meter.get_typical_rate() {
                // Rates that vary enough to overlap follow the sites, and not the hardware.
                Some(rate) if !meter.is_degraded && rate <= median_peak_rate && meter.peak_rate >= median_rate => 1.0,
                Some(rate) => rate / median_rate,
                // It gets a larger share to be measured with.
                None => aggregator.speed.sqrt(),
            });
        }
    }
}
