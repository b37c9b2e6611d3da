//! Compares the aggregators' rates from sites, always within the same interval.
//!
//! A rate also follows the sites, their TCP connections, the scheduler and shared processors. So an aggregator has another
//! speed than 1 only if it differs from the median one in every part of a window, by more than those can explain.

use super::{Aggregator, AggregatorIndex, Aggregators};
use crate::protocol::report::{RoundProgress, TimeBreakdown};

/// The rates of a shorter time show only which aggregators were first to connect.
pub(in crate::leader) const MIN_MEASUREMENT_MS: u64 = 5000;
/// Speeds and durations that differ by less than this fraction count as equal.
pub(in crate::leader) const NOISE_FRACTION: f64 = 0.08;
/// The logarithm of the factor by which two connections on one full uplink can differ for long. It averages out over the sites.
const UPLINK_NOISE: f64 = 1.2;
/// Once at most one in this many owners has work left, those no longer compete for the uplinks.
const LAST_OWNERS_DIVISOR: usize = 8;
const WINDOW_PART_COUNT: usize = 4;
/// An aggregator must have been compared for this fraction of the shortest window that its caller accepts.
const MIN_COMPARED_FRACTION: f64 = 0.75;
const SAMPLE_INTERVAL_MS: u64 = 1000;
/// At this count, the samples are thinned to an even spacing and about half as many.
const MAX_SAMPLE_COUNT: usize = 512;
const MIN_SPEED: f64 = 0.01;
/// It leaves a slow aggregator a share with which the next round can measure it.
const MIN_OPENING_SPEED: f64 = 0.125;

impl TimeBreakdown {
    pub(in crate::leader) fn get_busy_ms(&self) -> u64 {
        self.network_ms + self.resend_ms + self.site_ms + self.credit_ms + self.disk_ms
    }
}

impl RoundProgress {
    /// In bytes per second.
    pub(in crate::leader) fn compute_mean_rate(&self) -> Option<f64> {
        let busy_ms = self.times.get_busy_ms();
        (self.received_bytes > 0 && busy_ms > 0).then(|| 1000.0 * self.received_bytes as f64 / busy_ms as f64)
    }
}

/// Totals over the live round, on the aggregator's own clock.
#[derive(Clone, Copy, Default)]
struct Counters {
    byte_count: u64,
    /// The bytes of copies, which share its link with the sites.
    copied_bytes: u64,
    idle_ms: u64,
    /// With its pauses.
    busy_ms: u64,
    saturated_ms: u64,
    /// The time in which it was paused or at its `max_ingress`, which no site can cause.
    limited_ms: u64,
}

#[derive(Default)]
pub(in crate::leader) struct SpeedMeter {
    totals: Counters,
    /// It had nothing to fold between its last two reports.
    pub is_idle: bool,
    /// Bytes arrive, and it waits neither for connections nor for sites that are slow everywhere.
    pub is_saturated: bool,
}

impl SpeedMeter {
    /// `previous` is the default before the first report of an incarnation to this leader.
    pub(super) fn record_progress(&mut self, previous: &RoundProgress, progress: &RoundProgress, copied_bytes: u64) {
        let get_increase = |get: fn(&RoundProgress) -> u64| get(progress).saturating_sub(get(previous));
        let busy_ms = get_increase(|it| it.times.get_busy_ms());
        if progress.times != previous.times {
            self.is_idle = busy_ms == 0;
        }
        if previous.round != progress.round {
            return;
        }
        let paused_ms = if self.is_idle { 0 } else { get_increase(|it| it.paused_ms) };
        self.totals.byte_count += get_increase(|it| it.received_bytes);
        self.totals.copied_bytes += if self.is_idle { 0 } else { copied_bytes };
        self.totals.idle_ms += get_increase(|it| it.times.idle_ms);
        self.totals.busy_ms += busy_ms + paused_ms;
        self.totals.saturated_ms += if self.is_saturated { busy_ms + paused_ms } else { 0 };
        self.totals.limited_ms += get_increase(|it| it.throttled_ms) + paused_ms;
    }
}

#[derive(Clone, Copy, Default)]
struct OwnerSample {
    totals: Counters,
    is_working: bool,
    /// The mean rate of an owner that has no work left, which its capacity is at least.
    finished_rate: Option<f64>,
}

struct Sample {
    taken_at: u64,
    /// By `AggregatorIndex`.
    owners: Vec<OwnerSample>,
    offered_count: usize,
    undecided_count: usize,
    are_most_starved: bool,
}

impl Sample {
    /// Is infinite while the rates follow the offers and the downloads, or one sender's connections.
    fn compute_uplink_noise(&self) -> f64 {
        if self.undecided_count as f64 > NOISE_FRACTION * (self.offered_count + self.undecided_count) as f64 {
            return f64::INFINITY;
        }
        (UPLINK_NOISE / (self.offered_count.saturating_sub(1) as f64).sqrt()).max(NOISE_FRACTION)
    }
}

/// The samples of the live round, oldest first.
#[derive(Default)]
pub(super) struct RateHistory(Vec<Sample>);

/// One owner's rate in an interval in which it was mostly busy.
#[derive(Clone, Copy)]
struct Measurement {
    rate: f64,
    /// With copies.
    total_rate: f64,
    busy_ms: u64,
    is_saturated: bool,
    is_limited: bool,
}

impl Measurement {
    fn new(start: Counters, end: Counters) -> Option<Self> {
        let (byte_count, busy_ms) = (end.byte_count - start.byte_count, end.busy_ms - start.busy_ms);
        let compute_rate = |byte_count: u64| 1000.0 * byte_count as f64 / busy_ms as f64;
        (busy_ms > end.idle_ms - start.idle_ms).then(|| Self {
            rate: compute_rate(byte_count),
            total_rate: compute_rate(byte_count + end.copied_bytes - start.copied_bytes),
            busy_ms,
            is_saturated: 2 * (end.saturated_ms - start.saturated_ms) >= busy_ms,
            is_limited: 2 * (end.limited_ms - start.limited_ms) >= busy_ms,
        })
    }
}

/// Returns the median of `values`, or the higher of two, once they are more than half of `total_count`.
fn find_median(values: impl Iterator<Item = f64>, total_count: usize) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    let middle = values.len() / 2;
    (2 * values.len() > total_count).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// All owners' rates between two samples.
struct Interval {
    measurements: Vec<Option<Measurement>>,
    median_rate: f64,
    median_total_rate: f64,
    /// The median is that of saturated owners in this interval. Otherwise it includes the mean rates of finished ones.
    is_concurrent: bool,
    are_most_limited: bool,
    are_most_starved: bool,
    uplink_noise: f64,
}

impl Interval {
    fn new(start: &Sample, end: &Sample) -> Option<Self> {
        let measure = |(index, owner): (usize, &OwnerSample)| {
            Measurement::new(start.owners.get(index)?.totals, owner.totals).filter(|_| owner.is_working)
        };
        let measurements: Vec<_> = end.owners.iter().enumerate().map(measure).collect();
        let owner_count = end.owners.iter().filter(|owner| owner.is_working).count();
        let rates = measurements.iter().map(|measured| measured.filter(|it| it.is_saturated).map(|it| it.rate));
        let concurrent_rate = find_median(rates.clone().flatten(), owner_count);
        let all_rates = rates.zip(&end.owners).filter_map(|(rate, owner)| owner.finished_rate.or(rate));
        let median_rate = concurrent_rate.or_else(|| find_median(all_rates, owner_count)).filter(|&rate| rate > 0.0)?;
        let unfinished = start.owners.iter().filter(|owner| owner.is_working && owner.finished_rate.is_none());
        let is_uncontended =
            concurrent_rate.is_none() && unfinished.count() <= owner_count.div_ceil(LAST_OWNERS_DIVISOR);
        let total_rates = measurements.iter().flatten().filter(|it| it.is_saturated).map(|it| it.total_rate);
        Some(Self {
            median_rate,
            median_total_rate: find_median(total_rates, owner_count).unwrap_or(median_rate),
            is_concurrent: concurrent_rate.is_some(),
            are_most_limited: 2 * measurements.iter().flatten().filter(|it| it.is_limited).count() > owner_count,
            are_most_starved: (start.are_most_starved || end.are_most_starved) && !is_uncontended,
            uplink_noise: if is_uncontended { NOISE_FRACTION } else { start.compute_uplink_noise() },
            measurements,
        })
    }

    fn compare_owner(&self, index: usize) -> Option<Ratio> {
        let Measurement { rate, total_rate, busy_ms, is_saturated, is_limited } = (*self.measurements.get(index)?)?;
        // The last owners have the uplinks to themselves.
        let max_ratio = if self.is_concurrent { f64::INFINITY } else { 1.0 };
        let [site_ratio, value] =
            [rate / self.median_rate, total_rate / self.median_total_rate].map(|it| it.clamp(MIN_SPEED, max_ratio));
        let is_slower_one_limited = if value < 1.0 { is_limited } else { self.are_most_limited };
        let noise = if is_slower_one_limited { NOISE_FRACTION } else { self.uplink_noise };
        // Copies can explain a low rate from sites, and a high total.
        let is_different = value.ln().abs() > noise && site_ratio.ln() / value.ln() > 0.5;
        let is_significant = is_saturated && !self.are_most_starved && is_different;
        Some(Ratio { value, is_significant, busy_ms })
    }
}

/// An owner's rate over the median one in an interval.
#[derive(Clone, Copy)]
struct Ratio {
    value: f64,
    /// Nothing but the aggregator explains its difference from 1.
    is_significant: bool,
    busy_ms: u64,
}

/// An owner's ratios in the parts of a window.
#[derive(Clone, Copy)]
struct Speed {
    /// Their median, or 1 if that is not significant.
    value: f64,
    /// All of them are significant, on the same side of 1, and beyond what rates vary by.
    is_consistent: bool,
}

/// The result of a comparison over a window. Rates are in bytes per second, and lists are by `AggregatorIndex`.
pub(in crate::leader) struct Comparison {
    /// `None` for an aggregator that was not busy for long enough.
    speeds: Vec<Option<Speed>>,
    /// The last part of the window.
    recent: Interval,
}

impl Comparison {
    fn new(samples: &[Sample], min_duration_ms: u64) -> Option<Self> {
        let (start_ms, end_ms) = (samples.first()?.taken_at, samples.last()?.taken_at);
        let find_boundary = |part: usize| {
            let time_ms = start_ms + (end_ms - start_ms) * part as u64 / WINDOW_PART_COUNT as u64;
            &samples[samples.partition_point(|sample| sample.taken_at < time_ms)]
        };
        let mut parts: Vec<_> = (0..WINDOW_PART_COUNT)
            .filter_map(|part| Interval::new(find_boundary(part), find_boundary(part + 1)))
            .collect();
        let list_ratios = |index| {
            let mut ratios: Vec<_> = parts.iter().filter_map(|part| part.compare_owner(index)).collect();
            ratios.sort_by(|left, right| left.value.total_cmp(&right.value));
            ratios
        };
        let owners: Vec<_> = (0..parts.last()?.measurements.len()).map(list_ratios).collect();
        // Among many owners whose rates vary over time, some are on one side of the median in every part.
        let ranges = owners.iter().filter_map(|ratios| Some(ratios.last()?.value - ratios.first()?.value));
        let variation = find_median(ranges, 0).unwrap_or(0.0);
        let compute_speed = |ratios: &Vec<Ratio>| {
            let busy_ms: u64 = ratios.iter().map(|ratio| ratio.busy_ms).sum();
            (busy_ms as f64 >= MIN_COMPARED_FRACTION * min_duration_ms as f64).then_some(())?;
            let (lower, upper) = (ratios[(ratios.len() - 1) / 2], ratios[ratios.len() / 2]);
            let is_significant =
                lower.is_significant && upper.is_significant && (lower.value < 1.0) == (upper.value < 1.0);
            let nearest = 1.0f64.clamp(ratios[0].value, ratios[ratios.len() - 1].value);
            Some(Speed {
                value: if is_significant { (lower.value + upper.value) / 2.0 } else { 1.0 },
                is_consistent: ratios.iter().all(|ratio| ratio.is_significant) && (nearest - 1.0).abs() > variation,
            })
        };
        Some(Self { speeds: owners.iter().map(compute_speed).collect(), recent: parts.pop()? })
    }

    /// A difference that agrees with `known_speed` need not be consistent.
    pub fn get_speed(&self, index: AggregatorIndex, known_speed: f64) -> Option<f64> {
        let Speed { value, is_consistent } = (*self.speeds.get(index.0)?)?;
        Some(if is_consistent || (value - 1.0) * (known_speed - 1.0) > 0.0 { value } else { 1.0 })
    }

    pub fn get_median_rate(&self) -> f64 {
        self.recent.median_rate
    }

    pub fn get_recent_rate(&self, index: AggregatorIndex) -> Option<f64> {
        self.recent.measurements.get(index.0)?.filter(|it| it.is_saturated).map(|it| it.rate)
    }

    /// Returns whether the owner was recently paused or at its `max_ingress`.
    pub fn is_limited(&self, index: AggregatorIndex) -> bool {
        self.recent.measurements.get(index.0).is_some_and(|measured| measured.is_some_and(|it| it.is_limited))
    }

    /// Returns the logarithm of the factor by which the sites alone can make two owners' rates differ.
    pub fn get_uplink_noise(&self) -> f64 {
        self.recent.uplink_noise
    }
}

impl Aggregator {
    /// Keeps a speed that differs only by noise, so that no slice moves for that.
    pub fn round_speed(&self, speed: f64) -> f64 {
        let is_near = |other: &f64| (speed / other).ln().abs() <= NOISE_FRACTION;
        [1.0, self.speed].into_iter().find(is_near).unwrap_or(speed)
    }
}

impl Aggregators {
    /// Returns the measurements of the working owners.
    pub fn iterate_meters(&self) -> impl Iterator<Item = (&SpeedMeter, &RoundProgress)> {
        self.iterate_entries().filter_map(|(_, entry)| Some((&entry.speed_meter, entry.get_active_progress()?)))
    }

    /// Returns the median over the working owners, once most of them have a value.
    pub fn compute_median(&self, get_value: impl Fn(&SpeedMeter, &RoundProgress) -> Option<f64>) -> Option<f64> {
        let values = self.iterate_meters().filter_map(|(meter, progress)| get_value(meter, progress));
        find_median(values, self.iterate_meters().count())
    }

    /// Returns whether a sample was due.
    pub fn sample_rates(&mut self, offered_count: usize, undecided_count: usize, now: u64) -> bool {
        let samples = &self.rate_history.0;
        if offered_count == 0 || samples.last().is_some_and(|sample| now < sample.taken_at + SAMPLE_INTERVAL_MS) {
            return false;
        }
        let sample_owner = |entry: &Aggregator| OwnerSample {
            totals: entry.speed_meter.totals,
            is_working: entry.get_active_progress().is_some(),
            finished_rate: (entry.get_active_progress().filter(|progress| progress.remaining_bytes == 0))
                .and_then(RoundProgress::compute_mean_rate),
        };
        let sample = Sample {
            taken_at: now,
            owners: self.entries.iter().map(sample_owner).collect(),
            offered_count,
            undecided_count,
            are_most_starved: self.are_most_starved(now),
        };
        let samples = &mut self.rate_history.0;
        if samples.len() >= MAX_SAMPLE_COUNT {
            let (spacing_ms, mut next_ms) = (2 * (now - samples[0].taken_at) / MAX_SAMPLE_COUNT as u64, 0);
            samples.retain(|it| (it.taken_at >= next_ms).then(|| next_ms = it.taken_at + spacing_ms).is_some());
        }
        samples.push(sample);
        true
    }

    /// Compares the rates of the last `duration_ms`. Before that time has passed, it has only the recent rates.
    pub fn compare_recent_rates(&self, duration_ms: u64) -> Option<Comparison> {
        let (samples, duration_ms) = (&self.rate_history.0, duration_ms.max(MIN_MEASUREMENT_MS));
        let (start_ms, end_ms) = (samples.first()?.taken_at, samples.last()?.taken_at);
        (end_ms - start_ms >= MIN_MEASUREMENT_MS).then_some(())?;
        let start = samples.partition_point(|sample| sample.taken_at + duration_ms <= end_ms);
        let window = &samples[start.saturating_sub(1)..];
        let mut comparison = Comparison::new(window, if start == 0 { u64::MAX } else { duration_ms })?;
        // A slowdown that began inside the first part has not lasted for `duration_ms`.
        let beginning = window.get(2).and_then(|end| Interval::new(&window[0], end));
        for (index, speed) in comparison.speeds.iter_mut().enumerate() {
            let first_ratio = beginning.as_ref().and_then(|interval| interval.compare_owner(index)).map(|it| it.value);
            speed.take_if(|speed| speed.value < 1.0 && first_ratio > Some(speed.value.sqrt()));
        }
        Some(comparison)
    }

    /// Sets the speeds for the next round, from the time in which most owners were saturated together.
    ///
    /// A speed lasts only while rounds confirm it, and no leader inherits one.
    pub fn update_speeds(&mut self) {
        let samples = std::mem::take(&mut self.rate_history.0);
        let has_several_senders = samples.last().is_some_and(|sample| sample.offered_count > 1);
        let is_comparable = |pair: &[Sample]| {
            Interval::new(&pair[0], &pair[1])
                .is_some_and(|it| it.is_concurrent && (it.uplink_noise.is_finite() || it.are_most_limited))
        };
        let range = samples.windows(2).position(is_comparable).zip(samples.windows(2).rposition(is_comparable));
        let comparison = range.and_then(|(first, last)| Comparison::new(&samples[first..last + 2], MIN_MEASUREMENT_MS));
        for (index, aggregator) in self.iterate_entries_mut() {
            let Counters { busy_ms, limited_ms, .. } = std::mem::take(&mut aggregator.speed_meter).totals;
            // One that has lost all its slices early has only the speed for which it lost them.
            let is_emptied = aggregator.slices.is_empty() && aggregator.speed < aggregator.opening_speed;
            let get_speed = |comparison: &Comparison| {
                comparison.get_speed(index, aggregator.opening_speed).or(is_emptied.then_some(aggregator.speed))
            };
            // A restarted owner has other work than the rest.
            let measured = comparison.as_ref().and_then(get_speed).filter(|_| !aggregator.has_restarted());
            let is_kept = !has_several_senders || 2 * limited_ms > busy_ms;
            let speed =
                measured.unwrap_or(if is_kept { aggregator.opening_speed } else { aggregator.opening_speed.sqrt() });
            aggregator.speed = aggregator.round_speed(speed).max(MIN_OPENING_SPEED);
            aggregator.opening_speed = aggregator.speed;
        }
    }
}
