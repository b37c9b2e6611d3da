//! Estimates how many senders fill the ingress: its capacity over one sender's rate.
//!
//! A full ingress shows the capacity, and an ingress with room shows the sender rate. Neither shows both, so the sender
//! limit goes through `Phase`s. Each round starts from the previous round's values.

use std::time::Duration;

/// Until the sender rate is measured, this many senders or this fraction of the sites count as filling the ingress.
const INITIAL_SENDER_COUNT: f64 = 21.0;
const INITIAL_SENDER_FRACTION: f64 = 0.1;
/// The sender limit over the count that fills the ingress, in each `Phase`.
const STEADY_GAIN: f64 = 1.5;
const DRAINING_GAIN: f64 = 0.7;
/// A drain follows this many intervals with a full ingress, and each later one this many times as many.
const DRAIN_INTERVAL_COUNT: f64 = 6.0;
/// A rate has grown if it exceeds the previous one by this factor.
const GROWTH_FACTOR: f64 = 1.2;
/// The senders set the rate once it falls short of the capacity by a multiple of its noise, within these fractions.
const MIN_SHORTFALL: f64 = 0.12;
const MAX_SHORTFALL: f64 = 0.5;
const SHORTFALL_NOISE_FACTOR: f64 = 12.0;
const INITIAL_NOISE: f64 = 0.025;
const NOISE_INTERVAL_COUNT: f64 = 24.0;
/// A shortfall lowers the sender rate again only once the ingress rate has grown, or after this delay.
const SHORTFALL_DELAY: Duration = Duration::from_secs(5);
/// An interval lasts this many times a block's latency, within the limits.
const INTERVAL_LATENCY_COUNT: f64 = 4.0;
const MIN_INTERVAL_SECONDS: f64 = 0.2;
const MAX_INTERVAL_SECONDS: f64 = 1.5;
/// For each second with enough senders.
const CAPACITY_DECAY: f64 = 0.99;
/// A prefetched site sends at its own rate instead of its segment's slowest, so it counts as this many senders.
const PREFETCH_SENDER_WEIGHT: f64 = 2.0;
/// Until a round shows otherwise.
const INITIAL_DROP_RATE: f64 = 0.01;
/// A drop rate has the weight of this many updates.
pub(super) const DROP_RATE_UPDATE_COUNT: f64 = 100.0;

/// Rates are in bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rates {
    /// The highest sustained ingress rate.
    pub capacity: f64,
    /// What one site sends while the ingress has room. 0 until it is measured.
    pub sender_rate: f64,
    /// The fraction of the sites that recent rounds dropped.
    pub drop_rate: f64,
}

impl Default for Rates {
    fn default() -> Self {
        Self { capacity: 0.0, sender_rate: 0.0, drop_rate: INITIAL_DROP_RATE }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct SenderCounts {
    /// The sites that may send their segments' rows, those that hold credit, and those that send into the spool.
    pub granted: f64,
    pub credited: f64,
    pub prefetched: f64,
    /// The memory or the write queue is full, so more senders would not raise the rate.
    pub is_resource_bound: bool,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    /// The surplus of senders fills in for stalls, and shows more capacity.
    #[default]
    Steady,
    /// Too few sites send to fill the ingress. This ends after two intervals in which they send no faster than expected.
    Draining { is_second_interval: bool },
}

#[derive(Default)]
struct Interval {
    started_at: Duration,
    byte_count: u64,
    tick_count: f64,
    /// The means over the ticks.
    senders: SenderCounts,
}

#[derive(Default)]
pub(super) struct RateMeter {
    pub rates: Rates,
    /// The ingress rate of the last interval, and the highest sustained one of this round.
    pub rate: f64,
    pub peak_rate: f64,
    /// Twice the last interval's prefetched sites, or half of them if the disk left most without credit.
    pub next_prefetch_count: f64,
    initial_sender_count: f64,
    /// The mean fall of the rate from one interval to the next, as a fraction. A rate that senders set is steady.
    noise: f64,
    /// The last interval's rate for each granted site.
    granted_rate: f64,
    /// The time and the ingress rate of the last shortfall that lowered the sender rate.
    shortfall: Option<(Duration, f64)>,
    phase: Phase,
    /// The intervals with a full ingress since the last drain, and the drains since the sender rate last fell.
    full_interval_count: f64,
    drain_count: i32,
    interval: Interval,
}

impl RateMeter {
    pub fn new(rates: Rates, now: Duration) -> Self {
        let interval = Interval { started_at: now, ..Interval::default() };
        Self { rates, noise: INITIAL_NOISE, interval, ..Self::default() }
    }

    /// Sites that were prefetched before any segment could send have filled the ingress, unless the disk limited them.
    pub fn guess_sender_count(&mut self, site_count: usize, is_disk_keeping_up: bool) {
        let prefetched_count = self.initial_sender_count.max(self.next_prefetch_count / 2.0);
        self.initial_sender_count =
            (INITIAL_SENDER_FRACTION * site_count as f64).max(f64::from(is_disk_keeping_up) * prefetched_count);
    }

    /// Returns how many senders fill the ingress.
    pub fn get_saturating_count(&self) -> f64 {
        match self.rates.sender_rate {
            0.0 => self.initial_sender_count.max(INITIAL_SENDER_COUNT),
            sender_rate => self.rates.capacity.max(self.rate) / sender_rate,
        }
    }

    pub fn is_draining(&self) -> bool {
        matches!(self.phase, Phase::Draining { .. })
    }

    /// Returns how many sites should send at once.
    pub fn get_sender_limit(&self) -> f64 {
        self.get_saturating_count() * if self.is_draining() { DRAINING_GAIN } else { STEADY_GAIN }
    }

    /// `byte_count` arrived since the last tick. `latency_seconds` is the time from a request to its block.
    pub fn handle_tick(&mut self, now: Duration, byte_count: u64, senders: SenderCounts, latency_seconds: f64) {
        let Interval { started_at, byte_count: total_bytes, tick_count, senders: means } = &mut self.interval;
        *total_bytes += byte_count;
        *tick_count += 1.0;
        means.granted += (senders.granted.max(senders.credited - senders.prefetched) - means.granted) / *tick_count;
        means.credited += (senders.credited - means.credited) / *tick_count;
        means.prefetched += (senders.prefetched - means.prefetched) / *tick_count;
        means.is_resource_bound |= senders.is_resource_bound;
        let seconds = (now - *started_at).as_secs_f64();
        if seconds >= (INTERVAL_LATENCY_COUNT * latency_seconds).clamp(MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS) {
            let (rate, senders) = (*total_bytes as f64 / seconds, *means);
            self.interval = Interval { started_at: now, ..Interval::default() };
            self.handle_interval(now, seconds, rate, senders);
        }
    }

    /// A full ingress and noise only lower a sample, so both estimates are maxima. The lower of two intervals ignores a burst.
    fn handle_interval(&mut self, now: Duration, seconds: f64, rate: f64, senders: SenderCounts) {
        let has_enough_senders =
            senders.granted >= self.get_saturating_count() && senders.credited >= 1.0 && !senders.is_resource_bound;
        let (previous, previous_rate) = (self.rates, std::mem::replace(&mut self.rate, rate));
        let decay = if has_enough_senders { CAPACITY_DECAY.powf(seconds) } else { 1.0 };
        self.peak_rate = rate.min(previous_rate).max(decay * self.peak_rate);
        self.rates.capacity = self.peak_rate.max(decay * self.rates.capacity);
        self.next_prefetch_count =
            senders.prefetched * if 2.0 * senders.credited < senders.prefetched { 0.5 } else { 2.0 };
        self.raise_sender_rate(senders);
        self.advance_phase(previous);
        if has_enough_senders && rate > 0.0 && previous_rate > 0.0 {
            self.lower_sender_rate(now, previous_rate, senders.credited);
        }
    }

    fn raise_sender_rate(&mut self, SenderCounts { granted, credited, prefetched, .. }: SenderCounts) {
        let prefetch_weight = PREFETCH_SENDER_WEIGHT * prefetched;
        let sample = if granted >= 1.0 + prefetch_weight { self.rate / (granted + prefetch_weight) } else { 0.0 };
        let previous_sample = std::mem::replace(&mut self.granted_rate, sample);
        let is_representative = match self.rates.sender_rate {
            // Connections, windows and TCP all start slowly.
            0.0 => sample <= GROWTH_FACTOR * previous_sample && STEADY_GAIN * credited >= granted,
            // A few senders may be the fastest ones, and copies of sums would count as their bytes.
            _ => 4.0 * self.rate >= self.rates.capacity,
        };
        if is_representative {
            self.rates.sender_rate = self.rates.sender_rate.max(sample.min(previous_sample));
        }
    }

    fn advance_phase(&mut self, previous: Rates) {
        self.full_interval_count +=
            f64::from(GROWTH_FACTOR * self.rate >= self.rates.capacity && self.granted_rate > 0.0);
        if self.rate > GROWTH_FACTOR * previous.capacity || self.is_draining() {
            self.full_interval_count = 0.0;
        }
        self.phase = match self.phase {
            _ if self.rates.sender_rate == 0.0 => Phase::Steady,
            Phase::Draining { .. } if self.granted_rate > GROWTH_FACTOR * previous.sender_rate => {
                Phase::Draining { is_second_interval: false }
            }
            Phase::Draining { is_second_interval: false } => Phase::Draining { is_second_interval: true },
            _ if self.full_interval_count >= DRAIN_INTERVAL_COUNT.powi(1 + self.drain_count) => {
                self.drain_count += 1;
                Phase::Draining { is_second_interval: false }
            }
            _ => Phase::Steady,
        };
    }

    fn lower_sender_rate(&mut self, now: Duration, previous_rate: f64, credited_count: f64) {
        self.noise += ((1.0 - self.rate / previous_rate).max(0.0) - self.noise) / NOISE_INTERVAL_COUNT;
        let shortfall = (SHORTFALL_NOISE_FACTOR * self.noise).clamp(MIN_SHORTFALL, MAX_SHORTFALL);
        let (rates, recent_rate) = (&mut self.rates, self.rate.max(previous_rate));
        let is_due =
            |(time, rate): (Duration, f64)| now - time >= SHORTFALL_DELAY || recent_rate > GROWTH_FACTOR * rate;
        if recent_rate < (1.0 - shortfall) * rates.capacity && self.shortfall.is_none_or(is_due) {
            rates.sender_rate = (recent_rate / credited_count).clamp(rates.sender_rate / 2.0, rates.sender_rate);
            (self.shortfall, self.drain_count) = (Some((now, recent_rate)), self.drain_count.min(1));
        }
    }
}

/// Moves `estimate` toward `sample`. One sample counts as at most 3 times the estimate, so a stall barely shows.
pub(super) fn smooth_sample(estimate: &mut f64, sample: f64) {
    *estimate = if *estimate == 0.0 { sample } else { *estimate + (sample.min(*estimate * 3.0) - *estimate) / 8.0 };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn correct_a_wrong_sender_rate_in_either_direction() {
        for initial_rate in [0.0, 1e4, 1e5, 1e6] {
            let rates = Rates { capacity: 1e7, sender_rate: initial_rate, ..Rates::default() };
            let mut meter = RateMeter::new(rates, Duration::ZERO);
            for tick in 1..=400 {
                let granted = meter.get_sender_limit().ceil();
                let senders = SenderCounts { granted, credited: granted, ..SenderCounts::default() };
                let byte_count = ((granted * 1e5).min(1e7) / 20.0) as u64;
                meter.handle_tick(Duration::from_millis(50 * tick), byte_count, senders, 0.01);
            }
            // 100 senders fill the ingress. A steady limit that does so shows no shortfall, and is not corrected.
            let limit = (STEADY_GAIN * meter.get_saturating_count()).round();
            assert!((100.0..=150.0).contains(&limit), "initial_rate={initial_rate} limit={limit}");
        }
    }
}
