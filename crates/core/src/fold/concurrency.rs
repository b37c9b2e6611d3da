//! Finds how many sites must send at once to fill the aggregator's ingress.
//!
//! A dropout discards the progress of all later sites, so the loss grows with the number of senders. Neither the ingress
//! capacity nor the uplinks are configured. A *search* measures both: it lowers the limit until throughput falls, which
//! shows one sender's rate, and raises it until throughput stops growing. The limit is then held at their quotient.
//!
//! Noise mostly lowers throughput. Both estimates are therefore maxima, and a shortfall only starts a search.

use std::time::Duration;

const INITIAL_SITE_LIMIT: f64 = 64.0;
const MIN_EPOCH_SECONDS: f64 = 0.2;
const MAX_EPOCH_SECONDS: f64 = 1.5;
/// TCP's congestion window and the pass's window need about this many round trips before a new sender is at its rate.
const RAMP_ROUND_TRIP_COUNT: f64 = 4.0;

const DECREASE_FACTOR: f64 = 0.8;
const FIRST_INCREASE_FACTOR: f64 = 1.5;
const INCREASE_FACTOR: f64 = 2.0;
/// A search lowers the limit further below the first elasticity, and raises it further from the second.
const SATURATED_ELASTICITY: f64 = 0.3;
const UNSATURATED_ELASTICITY: f64 = 0.75;
/// Two sender counts within this factor of each other count as equal.
const MIN_SENDER_RATIO: f64 = 1.1;
/// Two rates within this fraction of each other count as equal.
const RATE_TOLERANCE: f64 = 0.06;

/// A search costs throughput, so the hold doubles between these bounds while searches confirm the limit.
const MIN_HOLD_EPOCH_COUNT: u32 = 24;
const MAX_HOLD_EPOCH_COUNT: u32 = 96;
/// A hold ends once two epochs are below this fraction of the rate that the search found.
const SHORTFALL_FRACTION: f64 = 0.85;
/// A rate within this many mean deviations of the holds' mean rate may be noise.
const NOISE_DEVIATION_COUNT: f64 = 2.0;
const SMOOTHING_EPOCH_COUNT: f64 = 12.0;
/// For each epoch.
const CAPACITY_DECAY: f64 = 0.998;
/// For each search.
const SENDER_RATE_DECAY: f64 = 0.96;

/// How closely the limit follows the sender count that fills the ingress.
struct Policy {
    /// The limit over that count. The surplus fills in for stalls.
    headroom: f64,
    /// The rate per sender that earlier searches found counts up to this multiple of the last search's.
    max_history_ratio: f64,
    /// How many times faster a hold ends.
    hold_step: u32,
}

/// While surplus senders cost nothing.
const RELAXED_POLICY: Policy = Policy { headroom: 1.5, max_history_ratio: 1.0, hold_step: 1 };
const RESEND_POLICY: Policy = Policy { headroom: 1.15, max_history_ratio: 1.4, hold_step: 3 };

/// What the scheduler last did with the limit.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub sender_count: usize,
    /// Whether the limit keeps other sites waiting.
    pub is_limited: bool,
}

pub(super) struct Conditions {
    /// From a request to its block.
    pub latency_seconds: f64,
    pub round_trip_seconds: f64,
    /// The sender count changes in steps of one pass.
    pub pass_site_count: usize,
    /// The sites that hold credit, some of it from before a decrease.
    pub credited_site_count: usize,
    /// The round has lost a site, and the next loss would cost resends.
    pub is_resend_likely: bool,
}

impl Conditions {
    fn get_policy(&self) -> Policy {
        if self.is_resend_likely { RESEND_POLICY } else { RELAXED_POLICY }
    }
}

/// The means of one epoch.
#[derive(Clone, Copy, Default)]
struct Sample {
    sender_count: f64,
    rate: f64,
    is_limited: bool,
}

/// Returns the fraction of the growth in senders from `low` to `high` that shows in the rate: 1 below saturation and
/// 0 above it. `None` if `high` does not have more senders.
fn compute_elasticity(low: Sample, high: Sample) -> Option<f64> {
    let sender_ratio = high.sender_count / low.sender_count;
    (low.rate > 0.0 && sender_ratio.is_finite() && sender_ratio >= MIN_SENDER_RATIO)
        .then(|| (high.rate / low.rate - 1.0) / (sender_ratio - 1.0))
}

/// The smoothed rate while the limit is held and keeps sites waiting.
#[derive(Default)]
struct RateStatistics {
    mean: f64,
    deviation: f64,
}

impl RateStatistics {
    fn record_rate(&mut self, rate: f64) {
        let difference = if self.mean == 0.0 { 0.0 } else { rate - self.mean };
        self.mean = if self.mean == 0.0 { rate } else { self.mean + difference / SMOOTHING_EPOCH_COUNT };
        self.deviation += (difference.abs() - self.deviation) / SMOOTHING_EPOCH_COUNT;
    }

    /// Returns whether `rate` is no further below the mean than noise explains.
    fn is_typical(&self, rate: f64) -> bool {
        self.mean > 0.0 && rate >= self.mean - NOISE_DEVIATION_COUNT * self.deviation
    }
}

#[derive(Clone, Copy)]
enum Phase {
    Holding { remaining_count: u32 },
    Decreasing,
    Increasing,
}

#[derive(Default)]
struct Epoch {
    started_at: Duration,
    byte_count: u64,
    tick_count: u32,
    limited_tick_count: u32,
    /// The sum of each tick's sender count.
    sender_tick_count: usize,
    /// The senders are still adjusting to a new limit.
    is_settling: bool,
}

pub(super) struct ConcurrencyController {
    /// How many sites may hold credit. A pass that starts below the limit is admitted whole.
    pub site_limit: f64,
    /// The limit that the last search found. At least 1.
    pub held_limit: f64,
    /// In bytes per second, over the last epoch.
    pub rate: f64,
    /// The highest sustained rate, in bytes per second.
    pub capacity: f64,
    pub load: Load,
    phase: Phase,
    epoch: Epoch,
    previous: Sample,
    held_rate: RateStatistics,
    /// The highest rate per sender in the current or last search.
    search_sender_rate: f64,
    /// The same over the finished searches.
    sender_rate: f64,
    /// The ingress rate at the end of the last search. `None` if it ran out of senders before the ingress was full.
    saturated_rate: Option<f64>,
    hold_epoch_count: u32,
}

impl ConcurrencyController {
    pub fn new(now: Duration) -> Self {
        Self {
            site_limit: INITIAL_SITE_LIMIT,
            held_limit: 1.0,
            rate: 0.0,
            capacity: 0.0,
            load: Load::default(),
            phase: Phase::Increasing,
            epoch: Epoch { started_at: now, ..Epoch::default() },
            previous: Sample::default(),
            held_rate: RateStatistics::default(),
            search_sender_rate: 0.0,
            sender_rate: 0.0,
            saturated_rate: None,
            hold_epoch_count: MIN_HOLD_EPOCH_COUNT,
        }
    }

    /// `byte_count` arrived since the last tick.
    pub fn handle_tick(&mut self, now: Duration, byte_count: u64, conditions: &Conditions) {
        let epoch = &mut self.epoch;
        epoch.byte_count += byte_count;
        epoch.tick_count += 1;
        epoch.limited_tick_count += u32::from(self.load.is_limited);
        epoch.sender_tick_count += self.load.sender_count.max(conditions.credited_site_count);
        let is_increasing = matches!(self.phase, Phase::Increasing);
        let epoch_seconds = match (epoch.is_settling, is_increasing) {
            (true, true) => conditions.latency_seconds + RAMP_ROUND_TRIP_COUNT * conditions.round_trip_seconds,
            (true, false) => conditions.latency_seconds,
            (false, _) => 2.0 * conditions.latency_seconds,
        };
        let elapsed_seconds = (now - epoch.started_at).as_secs_f64();
        if elapsed_seconds < epoch_seconds.clamp(MIN_EPOCH_SECONDS, MAX_EPOCH_SECONDS) {
            return;
        }

        let epoch = std::mem::replace(epoch, Epoch { started_at: now, ..Epoch::default() });
        let sample = Sample {
            sender_count: epoch.sender_tick_count as f64 / f64::from(epoch.tick_count),
            rate: epoch.byte_count as f64 / elapsed_seconds,
            is_limited: epoch.limited_tick_count * 2 >= epoch.tick_count,
        };
        // The lower of two epochs ignores a burst.
        self.capacity = sample.rate.min(self.rate).max(self.capacity * CAPACITY_DECAY);
        self.rate = sample.rate;
        let has_followed = is_increasing
            && compute_elasticity(self.previous, sample).is_some_and(|value| value >= UNSATURATED_ELASTICITY);
        if !epoch.is_settling || has_followed {
            let previous_limit = self.site_limit;
            self.handle_sample(sample, conditions);
            (self.previous, self.epoch.is_settling) = (sample, self.site_limit != previous_limit);
        }
    }

    fn handle_sample(&mut self, sample: Sample, conditions: &Conditions) {
        let Sample { sender_count, rate, is_limited } = sample;
        let lower_limit = (sender_count * DECREASE_FACTOR).min(sender_count - conditions.pass_site_count as f64);
        let can_decrease = lower_limit >= 1.0;
        if let Phase::Holding { remaining_count } = &mut self.phase {
            *remaining_count = remaining_count.saturating_sub(conditions.get_policy().hold_step);
            let recent_rate = rate.max(self.previous.rate);
            let is_short = recent_rate < SHORTFALL_FRACTION * self.saturated_rate.unwrap_or(self.capacity)
                && !self.held_rate.is_typical(recent_rate);
            if is_limited {
                self.held_rate.record_rate(rate);
            }
            // A shortfall without waiting sites is a lack of work, which says nothing about the ingress.
            let is_too_low = is_limited && (is_short || self.saturated_rate.is_none());
            let is_expired = *remaining_count == 0 && !is_short && (can_decrease || is_limited);
            if !is_too_low && !is_expired {
                return;
            }
            self.search_sender_rate = 0.0;
        }
        if is_limited {
            self.search_sender_rate = self.search_sender_rate.max(rate / sender_count.max(1.0));
        }

        let was_decrease_free = compute_elasticity(sample, self.previous)
            .is_some_and(|value| value < SATURATED_ELASTICITY || self.held_rate.is_typical(rate));
        let is_at_known_capacity = self.saturated_rate.is_some_and(|known| (rate / known - 1.0).abs() < RATE_TOLERANCE);
        let is_saturated = is_at_known_capacity
            || compute_elasticity(self.previous, sample).is_some_and(|value| value < UNSATURATED_ELASTICITY);
        let raise_limit = |factor: f64| (self.site_limit.max(sender_count * factor), Phase::Increasing);
        (self.site_limit, self.phase) = match self.phase {
            Phase::Holding { .. } if is_limited && self.saturated_rate.is_none() => raise_limit(INCREASE_FACTOR),
            Phase::Holding { .. } if can_decrease => (lower_limit, Phase::Decreasing),
            Phase::Decreasing if can_decrease && was_decrease_free => (lower_limit, Phase::Decreasing),
            Phase::Holding { .. } | Phase::Decreasing => raise_limit(FIRST_INCREASE_FACTOR),
            Phase::Increasing if is_limited && !is_saturated => raise_limit(INCREASE_FACTOR),
            Phase::Increasing => return self.finish_search(is_saturated, conditions),
        };
    }

    fn finish_search(&mut self, is_saturated: bool, conditions: &Conditions) {
        let policy = conditions.get_policy();
        let ingress_rate = self.capacity.max(self.rate);
        // Without a rate per sender the limit never kept a site waiting, and stays.
        if self.search_sender_rate > 0.0 {
            let max_rate = policy.max_history_ratio * self.search_sender_rate;
            self.sender_rate = (self.sender_rate * SENDER_RATE_DECAY).clamp(self.search_sender_rate, max_rate);
            let saturation_count = ingress_rate / self.sender_rate;
            // One pass alone takes the least CPU time for each byte.
            let is_one_pass_enough = saturation_count <= (1.0 + RATE_TOLERANCE) * conditions.pass_site_count as f64;
            self.site_limit = if is_one_pass_enough { 1.0 } else { (policy.headroom * saturation_count).max(1.0) };
        }
        let previous_limit = std::mem::replace(&mut self.held_limit, self.site_limit);
        let is_confirmed = self.site_limit.max(previous_limit) < MIN_SENDER_RATIO * self.site_limit.min(previous_limit);
        self.hold_epoch_count =
            if is_confirmed { (2 * self.hold_epoch_count).min(MAX_HOLD_EPOCH_COUNT) } else { MIN_HOLD_EPOCH_COUNT };
        self.phase = Phase::Holding { remaining_count: self.hold_epoch_count };
        self.saturated_rate = is_saturated.then_some(ingress_rate);
    }
}
