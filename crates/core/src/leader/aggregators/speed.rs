//! Samples the aggregators' rates from sites during a round, and sets their speeds for the next.

mod comparison;

pub(in crate::leader) use self::comparison::Comparison;
use self::comparison::{Interval, PeakRatios, find_median};
use super::{Aggregator, Aggregators};
use crate::protocol::report::{RoundProgress, TimeBreakdown};

/// The rates of a shorter time show only which aggregators were first to connect.
pub(in crate::leader) const MIN_MEASUREMENT_MS: u64 = 5000;
/// Speeds and durations that differ by less than this fraction count as equal.
pub(in crate::leader) const NOISE_FRACTION: f64 = 0.08;
/// The logarithm of the factor by which two connections on one full uplink can differ for long. It averages out over the sites.
const UPLINK_NOISE: f64 = 1.2;
const SAMPLE_INTERVAL_MS: u64 = 1000;
/// At this count, the samples are thinned to an even spacing and about half as many.
const MAX_SAMPLE_COUNT: usize = 512;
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

impl Counters {
    /// In bytes per second, with copies.
    fn compute_mean_rate(&self) -> Option<f64> {
        (self.byte_count > 0 && self.busy_ms > 0)
            .then(|| 1000.0 * (self.byte_count + self.copied_bytes) as f64 / self.busy_ms as f64)
    }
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
        comparison.remove_recent_slowdowns(window);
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
        let comparison = range.and_then(|(first, last)| {
            let whole_round = Interval::new(&samples[first], &samples[last + 1]).filter(|it| it.is_concurrent)?;
            Some((
                Comparison::new(&samples[first..last + 2], MIN_MEASUREMENT_MS)?,
                PeakRatios::new(&samples, &whole_round),
            ))
        });
        let mean_rates = self.iterate_entries().filter_map(|(_, entry)| entry.speed_meter.totals.compute_mean_rate());
        let median_rate = find_median(mean_rates, 0);
        for (index, aggregator) in self.iterate_entries_mut() {
            let totals = std::mem::take(&mut aggregator.speed_meter).totals;
            // One that has lost all its slices early has only the speed for which it lost them.
            let is_emptied = aggregator.slices.is_empty() && aggregator.speed < aggregator.opening_speed;
            let get_speed = |(comparison, peaks): &(Comparison, PeakRatios)| match comparison
                .get_speed(index, aggregator.opening_speed)
            {
                Some(speed) if peaks.is_refuted(index.0, speed) => Some(1.0),
                speed => speed.or(is_emptied.then_some(aggregator.speed)),
            };
            // A restarted owner has other work than the rest.
            let measured = comparison.as_ref().and_then(get_speed).filter(|_| !aggregator.has_restarted());
            let previous = aggregator.opening_speed;
            // A round that is too short for a comparison can only bring a speed nearer to 1.
            let limited_rate = totals.compute_mean_rate().filter(|_| 2 * totals.limited_ms > totals.busy_ms);
            let speed = measured.unwrap_or(match limited_rate.zip(median_rate) {
                _ if !has_several_senders => previous,
                Some((rate, median_rate)) => (rate / median_rate).clamp(previous.min(1.0), previous.max(1.0)),
                None => previous.sqrt(),
            });
            aggregator.speed = aggregator.round_speed(speed).max(MIN_OPENING_SPEED);
            aggregator.opening_speed = aggregator.speed;
        }
    }
}
