//! Compares the aggregators' rates from sites, always within the same interval.
//!
//! A rate also follows the sites, their TCP connections, the scheduler and shared processors. So an aggregator has another
//! speed than 1 only if it differs from the median one in every part of a window, by more than those can explain.

use super::{Counters, NOISE_FRACTION, OwnerSample, Sample, UPLINK_NOISE};
use crate::leader::aggregators::AggregatorIndex;

/// Once at most one in this many owners has work left, those no longer compete for the uplinks.
const LAST_OWNERS_DIVISOR: usize = 8;
const WINDOW_PART_COUNT: usize = 4;
/// An aggregator must have been compared for this fraction of the shortest window that its caller accepts.
const MIN_COMPARED_FRACTION: f64 = 0.75;
const MIN_SPEED: f64 = 0.01;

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
pub(super) fn find_median(values: impl Iterator<Item = f64>, total_count: usize) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    let middle = values.len() / 2;
    (2 * values.len() > total_count).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// All owners' rates between two samples.
pub(super) struct Interval {
    measurements: Vec<Option<Measurement>>,
    /// Its rate then includes the end of its work.
    has_finished: Vec<bool>,
    median_rate: f64,
    median_total_rate: f64,
    /// Most owners were saturated in this interval.
    pub is_concurrent: bool,
    pub are_most_limited: bool,
    are_most_starved: bool,
    pub uplink_noise: f64,
}

impl Interval {
    pub(super) fn new(start: &Sample, end: &Sample) -> Option<Self> {
        let measure = |(index, owner): (usize, &OwnerSample)| {
            Measurement::new(start.owners.get(index)?.totals, owner.totals).filter(|_| owner.is_working)
        };
        let measurements: Vec<_> = end.owners.iter().enumerate().map(measure).collect();
        let owner_count = end.owners.iter().filter(|owner| owner.is_working).count();
        let rates = measurements.iter().map(|measured| measured.filter(|it| it.is_saturated).map(|it| it.rate));
        let concurrent_rate = find_median(rates.clone().flatten(), owner_count);
        let all_rates = rates.zip(&end.owners).filter_map(|(rate, owner)| owner.finished_rate.or(rate));
        // Without the finished owners, the median would fall to the rates of the slow ones.
        let median_rate = find_median(all_rates, owner_count).filter(|&rate| rate > 0.0)?;
        let unfinished = start.owners.iter().filter(|owner| owner.is_working && owner.finished_rate.is_none());
        let are_most_finished = concurrent_rate.is_none() && 2 * unfinished.clone().count() <= owner_count;
        let is_uncontended =
            concurrent_rate.is_none() && unfinished.count() <= owner_count.div_ceil(LAST_OWNERS_DIVISOR);
        let total_rates = measurements.iter().flatten().filter(|it| it.is_saturated).map(|it| it.total_rate);
        let total_factor = find_median(total_rates, owner_count)
            .zip(concurrent_rate.filter(|&rate| rate > 0.0))
            .map_or(1.0, |(total, rate)| total / rate);
        Some(Self {
            median_rate,
            median_total_rate: median_rate * total_factor,
            has_finished: end.owners.iter().map(|owner| owner.finished_rate.is_some()).collect(),
            is_concurrent: concurrent_rate.is_some(),
            are_most_limited: 2 * measurements.iter().flatten().filter(|it| it.is_limited).count() > owner_count,
            are_most_starved: (start.are_most_starved || end.are_most_starved) && !is_uncontended,
            uplink_noise: match () {
                () if is_uncontended => NOISE_FRACTION,
                // The finished owners have left the others at least twice their share of each uplink.
                () if are_most_finished => start.compute_uplink_noise().min(UPLINK_NOISE),
                () => start.compute_uplink_noise(),
            },
            measurements,
        })
    }

    fn compare_owner(&self, index: usize) -> Option<Ratio> {
        let Measurement { rate, total_rate, busy_ms, is_saturated, is_limited } =
            self.measurements.get(index)?.filter(|_| !self.has_finished[index])?;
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
    pub(super) fn new(samples: &[Sample], min_duration_ms: u64) -> Option<Self> {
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

    /// A slowdown that began inside the first part has not lasted for the whole `window`.
    pub(super) fn remove_recent_slowdowns(&mut self, window: &[Sample]) {
        let beginning = window.get(2).and_then(|end| Interval::new(&window[0], end));
        for (index, speed) in self.speeds.iter_mut().enumerate() {
            let first_ratio = beginning.as_ref().and_then(|interval| interval.compare_owner(index)).map(|it| it.value);
            speed.take_if(|speed| speed.value < 1.0 && first_ratio > Some(speed.value.sqrt()));
        }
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

/// Each owner's highest rate in the round, over the median one's mean rate. It shows what the owner can receive.
pub(super) struct PeakRatios(Vec<f64>);

impl PeakRatios {
    pub fn new(samples: &[Sample], whole_round: &Interval) -> Self {
        let find_peak = |index: usize| {
            let measure =
                |run: &[Sample]| Measurement::new(run[0].owners.get(index)?.totals, run[2].owners[index].totals);
            samples.windows(3).filter_map(measure).map(|it| it.rate / whole_round.median_rate).fold(0.0, f64::max)
        };
        Self((0..whole_round.measurements.len()).map(find_peak).collect())
    }

    /// Returns whether the slower of the owner and the median one has reached the other's rate. While the sites are the
    /// limit, the scheduler of one aggregator can keep it below the others for a whole round.
    pub fn is_refuted(&self, index: usize, speed: f64) -> bool {
        match speed < 1.0 {
            true => self.0.get(index) >= Some(&1.0),
            false => find_median(self.0.iter().copied().filter(|&ratio| ratio > 0.0), 0) >= Some(speed),
        }
    }
}
