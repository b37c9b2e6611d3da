//! What an aggregator measures about its ingress and its sites. Each round starts from the previous round's values.

use std::time::Duration;

const INITIAL_SENDER_LIMIT: f64 = 32.0;
/// The sender limit over the count that fills the ingress. The surplus fills in for stalls, and shows more capacity.
const HEADROOM: f64 = 1.5;
/// The senders set the rate once it falls short of the capacity by a multiple of its noise, within these fractions.
const MIN_SHORTFALL: f64 = 0.12;
const MAX_SHORTFALL: f64 = 0.5;
const SHORTFALL_NOISE_FACTOR: f64 = 12.0;
const NOISE_INTERVAL_COUNT: f64 = 24.0;
/// A shortfall lowers the sender rate again only once the ingress rate has grown by this factor, or after the delay.
const GROWTH_FACTOR: f64 = 1.25;
const SHORTFALL_DELAY: Duration = Duration::from_secs(10);
const MIN_INTERVAL_SECONDS: f64 = 0.2;
const MAX_INTERVAL_SECONDS: f64 = 1.5;
/// For each second at the sender limit.
const CAPACITY_DECAY: f64 = 0.99;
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

/// The sites that may send, and those that hold credit.
#[derive(Clone, Copy, Default)]
pub(super) struct SenderCounts {
    pub granted: f64,
    pub credited: f64,
    /// The disk has a backlog, so more senders would not raise the rate.
    pub is_disk_bound: bool,
}

#[derive(Default)]
struct Interval {
    started_at: Duration,
    byte_count: u64,
    tick_count: f64,
    /// The sums over the ticks.
    senders: SenderCounts,
}

#[derive(Default)]
pub(super) struct RateMeter {
    pub rates: Rates,
    /// The ingress rate of the last interval, and the highest sustained one of this round.
    pub rate: f64,
    pub peak_rate: f64,
    /// The mean fall of the rate from one interval to the next, as a fraction. A rate that senders set is steady.
    noise: f64,
    /// The last interval's rate for each granted site.
    granted_rate: f64,
    /// The time and the ingress rate of the last shortfall that lowered the sender rate.
    shortfall: Option<(Duration, f64)>,
    interval: Interval,
}

impl RateMeter {
    pub fn new(rates: Rates, now: Duration) -> Self {
        Self {
            rates,
            noise: MAX_SHORTFALL / SHORTFALL_NOISE_FACTOR,
            interval: Interval { started_at: now, ..Interval::default() },
            ..Self::default()
        }
    }

    /// Returns how many sites should send at once.
    pub fn get_sender_limit(&self) -> f64 {
        let Rates { capacity, sender_rate, .. } = self.rates;
        if sender_rate > 0.0 { HEADROOM * capacity.max(self.rate) / sender_rate } else { INITIAL_SENDER_LIMIT }
    }

    /// `byte_count` arrived since the last tick. `latency_seconds` is the time from a request to its block.
    pub fn handle_tick(&mut self, now: Duration, byte_count: u64, senders: SenderCounts, latency_seconds: f64) {
        let interval = &mut self.interval;
        interval.byte_count += byte_count;
        interval.tick_count += 1.0;
        interval.senders.granted += senders.granted.max(senders.credited);
        interval.senders.credited += senders.credited;
        interval.senders.is_disk_bound |= senders.is_disk_bound;
        let seconds = (now - interval.started_at).as_secs_f64();
        if seconds >= (2.0 * latency_seconds).clamp(MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS) {
            let Interval { byte_count, tick_count, senders, .. } =
                std::mem::replace(interval, Interval { started_at: now, ..Interval::default() });
            let senders = SenderCounts {
                granted: senders.granted / tick_count,
                credited: senders.credited / tick_count,
                ..senders
            };
            self.handle_interval(now, seconds, byte_count as f64 / seconds, senders);
        }
    }

    /// A full ingress and noise only lower a sample, so both estimates are maxima. The lower of two intervals ignores a burst.
    fn handle_interval(&mut self, now: Duration, seconds: f64, rate: f64, senders: SenderCounts) {
        let is_at_limit =
            HEADROOM * senders.granted >= self.get_sender_limit() && senders.credited >= 1.0 && !senders.is_disk_bound;
        let decay = if is_at_limit { CAPACITY_DECAY.powf(seconds) } else { 1.0 };
        let (rates, previous_rate) = (&mut self.rates, std::mem::replace(&mut self.rate, rate));
        self.peak_rate = rate.min(previous_rate).max(decay * self.peak_rate);
        rates.capacity = self.peak_rate.max(decay * rates.capacity);
        let granted_rate = if senders.granted >= 1.0 { rate / senders.granted } else { 0.0 };
        let sustained_rate = granted_rate.min(std::mem::replace(&mut self.granted_rate, granted_rate));
        // A few senders may be the fastest ones, and copies of sums would count as their bytes.
        if rate >= 0.25 * rates.capacity {
            rates.sender_rate = rates.sender_rate.max(sustained_rate);
        }

        if is_at_limit && previous_rate > 0.0 {
            self.noise += ((1.0 - rate / previous_rate).max(0.0) - self.noise) / NOISE_INTERVAL_COUNT;
        }
        let shortfall = (SHORTFALL_NOISE_FACTOR * self.noise).clamp(MIN_SHORTFALL, MAX_SHORTFALL);
        let recent_rate = rate.max(previous_rate);
        let is_due =
            |(time, rate): (Duration, f64)| now - time >= SHORTFALL_DELAY || recent_rate >= GROWTH_FACTOR * rate;
        if is_at_limit
            && rate > 0.0
            && recent_rate < (1.0 - shortfall) * rates.capacity
            && self.shortfall.is_none_or(is_due)
        {
            rates.sender_rate = (recent_rate / senders.credited).clamp(rates.sender_rate / 2.0, rates.sender_rate);
            self.shortfall = Some((now, recent_rate));
        }
    }
}

/// Moves `estimate` toward `sample`. One sample counts as at most 3 times the estimate, so a stall barely shows.
pub(super) fn smooth_sample(estimate: &mut f64, sample: f64) {
    *estimate = if *estimate == 0.0 { sample } else { *estimate + (sample.min(*estimate * 3.0) - *estimate) / 8.0 };
}
