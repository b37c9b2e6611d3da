//! Estimates how fast each aggregator receives, relative to the median one.

use super::Aggregators;
use crate::protocol::report::Resources;

/// Below this fraction of its own capacity an aggregator waits for something else, and its rate is no sample.
const SATURATION_RATIO: f64 = 0.5;
/// The mean covers about this fraction of the sampled time, which forgets the rise of concurrency at a round's start,
const WINDOW_FRACTION: f64 = 0.5;
/// and at most this long, which follows a machine whose rate changes.
const MAX_WINDOW_MS: f64 = 40_000.0;
/// One report stands for at most this long.
const MAX_SAMPLE_MS: u64 = 1000;
/// A mean of less time than this is not used.
const MIN_SAMPLED_MS: u64 = 5000;
/// A relative difference of rates is noise up to `MIN_NOISE`, plus what a lead of `NOISE_MS`, or of
/// `NOISE_ROUND_FRACTION` of the round, would explain. Equal aggregators that compete for slow sites gain such leads.
const MIN_NOISE: f64 = 0.05;
const NOISE_MS: f64 = 3000.0;
const NOISE_ROUND_FRACTION: f64 = 0.05;
/// The rates of a round's first bytes show only which aggregators were first to connect.
const MIN_RECEIVED_FRACTION: f64 = 0.08;
/// An aggregator without slices cannot be measured, so its speed is raised by this factor after each round.
const RECOVERY_FACTOR: f64 = 1.25;

/// An aggregator's mean ingress rate over the parts of the live round in which it was saturated.
#[derive(Clone, Copy, Default)]
pub(in crate::leader) struct RateMeter {
    mean_rate: f64,
    /// The highest sustained rate, as of the last sample.
    peak_rate: f64,
    sampled_ms: u64,
    pub saturated_at: Option<u64>,
}

impl RateMeter {
    pub(super) fn record_report(&mut self, resources: &Resources, elapsed_ms: u64, now: u64) {
        let (rate, capacity, elapsed_ms) =
            (resources.ingress_rate, resources.ingress_capacity, elapsed_ms.min(MAX_SAMPLE_MS));
        if elapsed_ms > 0 && capacity > 0.0 && rate >= SATURATION_RATIO * capacity {
            self.sampled_ms += elapsed_ms;
            let window_ms = (WINDOW_FRACTION * self.sampled_ms as f64).min(MAX_WINDOW_MS);
            self.mean_rate += (rate - self.mean_rate) * (elapsed_ms as f64 / window_ms).min(1.0);
            (self.peak_rate, self.saturated_at) = (capacity.max(self.mean_rate), Some(now));
        }
    }

    fn is_measured(&self) -> bool {
        self.sampled_ms >= MIN_SAMPLED_MS
    }
}

impl Aggregators {
    /// Returns the median over the working owners, once most of them are measured.
    fn compute_median(&self, get_rate: impl Fn(&RateMeter) -> f64) -> Option<f64> {
        let owners = self.iterate_entries().filter(|(_, entry)| entry.get_active_progress().is_some());
        let meters = owners.map(|(_, entry)| &entry.rate_meter);
        let mut rates: Vec<f64> = meters.clone().filter(|meter| meter.is_measured()).map(get_rate).collect();
        let middle = rates.len() / 2;
        (2 * rates.len() > meters.count()).then(|| *rates.select_nth_unstable_by(middle, f64::total_cmp).1)
    }

    fn compute_received_fraction(&self) -> Option<f64> {
        let reports = self.iterate_entries().filter_map(|(_, entry)| entry.get_active_progress());
        let received_bytes: u64 = reports.clone().map(|progress| progress.received_bytes).sum();
        let remaining_bytes: u64 = reports.map(|progress| progress.remaining_bytes).sum();
        (received_bytes > 0).then(|| received_bytes as f64 / (received_bytes + remaining_bytes) as f64)
    }

    /// Returns the median aggregator's bytes per second. A speed that is within the noise of 1.0, or of the previous
    /// round's, is taken to be exactly that.
    pub fn update_speeds(&mut self) -> Option<f64> {
        let received_fraction = self.compute_received_fraction().filter(|&value| value >= MIN_RECEIVED_FRACTION)?;
        let median_rate = self.compute_median(|meter| meter.mean_rate)?;
        let median_peak_rate = self.compute_median(|meter| meter.peak_rate)?;
        for (_, aggregator) in self.iterate_entries_mut().filter(|(_, entry)| entry.rate_meter.is_measured()) {
            let RateMeter { mean_rate, peak_rate, sampled_ms, .. } = aggregator.rate_meter;
            // Where sites are the limit, means and peaks vary independently. A slow link or CPU lowers both.
            let (mean_ratio, peak_ratio) = (mean_rate / median_rate, peak_rate / median_peak_rate);
            let measured = 1f64.clamp(mean_ratio.min(peak_ratio), mean_ratio.max(peak_ratio));
            let get_distance = |speed: f64| (measured / speed).ln().abs();
            let nearest = std::cmp::min_by(1.0, aggregator.previous_speed, |&left, &right| {
                get_distance(left).total_cmp(&get_distance(right))
            });
            let noise = MIN_NOISE + (NOISE_MS / sampled_ms as f64).max(NOISE_ROUND_FRACTION / received_fraction);
            aggregator.speed = if get_distance(nearest) <= noise { nearest } else { measured };
        }
        Some(median_rate)
    }

    /// Keeps the ended round's speeds for the next one.
    pub(super) fn carry_over_speeds(&mut self) {
        let is_measured = self.compute_median(|meter| meter.mean_rate).is_some();
        for (_, aggregator) in self.iterate_entries_mut() {
            if is_measured && aggregator.slices.is_empty() && !aggregator.rate_meter.is_measured() {
                aggregator.speed = aggregator.speed.max((aggregator.speed * RECOVERY_FACTOR).min(1.0));
            }
            (aggregator.previous_speed, aggregator.rate_meter) = (aggregator.speed, RateMeter::default());
        }
    }
}
