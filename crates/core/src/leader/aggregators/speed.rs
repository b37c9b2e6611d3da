//! Measures how fast each aggregator receives while it is saturated: while bytes arrive, and it waits neither for
//! connections nor for sites that are slow everywhere.

use super::{Aggregator, Aggregators};
use crate::protocol::report::{RoundProgress, TimeBreakdown};
use crate::site_waits::REPLY_TIMEOUT;

/// The rates of a shorter time show only which aggregators were first to connect.
pub(in crate::leader) const MIN_MEASUREMENT_MS: u64 = 5000;
/// Speeds and durations that differ by less than this fraction count as equal.
pub(in crate::leader) const NOISE_FRACTION: f64 = 0.08;

impl TimeBreakdown {
    pub(in crate::leader) fn get_busy_ms(&self) -> u64 {
        self.network_ms + self.resend_ms + self.site_ms + self.credit_ms + self.disk_ms
    }
}

#[derive(Clone, Copy, Default)]
struct Sample {
    duration_ms: u64,
    byte_count: u64,
}

/// In bytes per second.
#[derive(Clone, Copy)]
pub(in crate::leader) struct Rates {
    /// The mean over the received bytes, in which the time spent on a few slow sites has no weight.
    pub typical: f64,
    pub peak: f64,
}

/// An aggregator's rates from sites since the round opened, or since slices last moved for speed.
#[derive(Default)]
pub(in crate::leader) struct SpeedMeter {
    samples: Vec<Sample>,
    incomplete_sample: Sample,
    /// It had nothing to fold between its last two reports.
    pub is_idle: bool,
    pub is_saturated: bool,
}

impl SpeedMeter {
    /// `previous` is the default before the first report of an incarnation.
    pub(super) fn record_progress(&mut self, previous: &RoundProgress, progress: &RoundProgress) {
        let busy_ms = progress.times.get_busy_ms().saturating_sub(previous.times.get_busy_ms());
        if progress.times != previous.times {
            self.is_idle = busy_ms == 0;
        }
        if self.is_saturated {
            let paused_ms = if self.is_idle { 0 } else { progress.paused_ms.saturating_sub(previous.paused_ms) };
            self.incomplete_sample.duration_ms += busy_ms + paused_ms;
            self.incomplete_sample.byte_count += progress.received_bytes.saturating_sub(previous.received_bytes);
        }
        if u128::from(self.incomplete_sample.duration_ms) >= REPLY_TIMEOUT.as_millis() {
            self.samples.push(std::mem::take(&mut self.incomplete_sample));
        }
    }

    /// Returns the rates over the last `duration_ms` of saturation, or over all of it, if it has lasted that long.
    pub fn compute_rates(&self, duration_ms: Option<u64>) -> Option<Rates> {
        let (mut total, mut weighted_sum, mut peak) = (Sample::default(), 0.0, 1.0f64);
        let min_duration_ms = duration_ms.unwrap_or(0).max(MIN_MEASUREMENT_MS);
        for &Sample { duration_ms: sample_ms, byte_count } in self.samples.iter().rev() {
            if duration_ms.is_some() && total.duration_ms >= min_duration_ms {
                break;
            }
            let rate = 1000.0 * byte_count as f64 / sample_ms as f64;
            (weighted_sum, peak) = (weighted_sum + rate * byte_count as f64, peak.max(rate));
            (total.duration_ms, total.byte_count) = (total.duration_ms + sample_ms, total.byte_count + byte_count);
        }
        let typical = (weighted_sum / total.byte_count as f64).max(1.0);
        (total.duration_ms >= min_duration_ms).then_some(Rates { typical, peak })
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
    pub fn iterate_meters(&self) -> impl Iterator<Item = (&SpeedMeter, &RoundProgress)> {
        self.iterate_entries().filter_map(|(_, entry)| Some((&entry.speed_meter, entry.get_active_progress()?)))
    }

    /// Returns the median over the working owners, once most of them have a value.
    pub fn compute_median(&self, get_value: impl Fn(&SpeedMeter, &RoundProgress) -> Option<f64>) -> Option<f64> {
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

    /// Sets the speeds for the next round from `SpeedMeter::compute_rates`, and starts a new measurement.
    pub fn update_speeds(&mut self, duration_ms: Option<u64>) {
        let median_rate = self.compute_median(|meter, _| Some(meter.compute_rates(duration_ms)?.typical));
        let median_peak_rate = self.compute_median(|meter, _| Some(meter.compute_rates(duration_ms)?.peak));
        for (_, aggregator) in self.iterate_entries_mut() {
            let rates = std::mem::take(&mut aggregator.speed_meter).compute_rates(duration_ms);
            let Some((median_rate, median_peak_rate)) = median_rate.zip(median_peak_rate) else { continue };
            aggregator.set_speed(match rates {
                // Rates that vary enough to overlap follow the sites, and not the hardware.
                Some(rates) if rates.typical <= median_peak_rate && rates.peak >= median_rate => 1.0,
                Some(rates) => rates.typical / median_rate,
                // It gets a larger share to be measured with.
                None => aggregator.speed.sqrt(),
            });
        }
    }
}
