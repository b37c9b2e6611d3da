//! Estimates how many senders fill the ingress: its capacity over one sender's rate.
//!
//! A full ingress shows the capacity, and an ingress with spare capacity shows the sender rate. Noise only lowers a sample, so both
//! estimates are maxima, which a shortfall lowers slowly. The *gain* on their ratio answers a shortfall quickly, and falls
//! back while the ingress is full. Each round starts from the previous one's estimates.

use std::time::Duration;

/// Until the sender rate is measured, one site in this many counts as needed, and at least half this many.
const INITIAL_SENDER_DIVISOR: f64 = 32.0;
/// The lowest gain, once the ingress has had spare capacity.
const MIN_SENDER_GAIN: f64 = 1.5;
/// For each interval with a shortfall.
const ESTIMATE_DECAY: f64 = 0.94;
/// Rates that differ by less than this factor count as equal.
const GROWTH_FACTOR: f64 = 1.2;
/// Above this utilization the ingress counts as full. Sites that are ahead of their segments fill it no further.
const FULL_UTILIZATION: f64 = 0.88;
/// The `cpu_pressure` of a CPU that is saturated a quarter of the time.
const MAX_TRANSIENT_PRESSURE: f64 = 2.0;
/// An interval lasts this long, plus 4 times the usual silence of a site.
const MIN_INTERVAL: Duration = Duration::from_millis(300);
/// A site's link has no estimate before it has delivered this many blocks.
const MIN_TIMED_BLOCK_COUNT: u32 = 8;

/// In bytes per second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    /// The highest sustained ingress rate.
    pub capacity: f64,
    /// What one site of the median segment sends while the ingress has spare capacity. 0 until it is measured.
    sender_rate: f64,
    /// The highest rate that `capacity` has been assumed to be.
    assumed_capacity: f64,
}

/// What happened in one tick, or in an interval.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub seconds: f64,
    pub ingress_bytes: f64,
    /// What one site of the median segment sent.
    pub sender_bytes: f64,
    /// The time in which only the sender limit kept the rate from growing.
    pub limited_seconds: f64,
    /// The time in which the CPU did.
    pub saturated_seconds: f64,
}

#[derive(Default)]
pub struct RateMeter {
    pub rates: Rates,
    /// The ingress rate of the last interval, and the highest sustained one of this round.
    pub rate: f64,
    pub peak_rate: f64,
    sender_rate: f64,
    interval: Sample,
    pub has_spare_capacity: bool,
    has_shortfall: bool,
    /// Of the sites that are ahead of their segments, the fraction that waits so that slower ones get the ingress.
    pub waiting_fraction: f64,
    /// The sender limit over the count that fills the ingress.
    gain: f64,
    /// It is 0 while the sender rate is being measured, which lasts until the next shortfall.
    min_gain: f64,
    /// This round's intervals with a full ingress.
    full_interval_count: u32,
    /// It rises by 1 in each interval in which the CPU is saturated, and falls slowly.
    cpu_pressure: f64,
}

/// One site's recent means, in blocks per second and in requested blocks.
#[derive(Clone, Copy, Default)]
pub struct SiteMeter {
    pub rate: f64,
    pub credit: f64,
    block_count: u32,
    /// The time in which its link, and not its credit or its round trip, kept a block from arriving.
    busy_duration: Duration,
    received_at: Duration,
}

impl SiteMeter {
    /// Returns the time that its link needs for a block. The value is too low for a link that is rarely full.
    pub fn get_block_seconds(&self) -> Option<f64> {
        (self.block_count >= MIN_TIMED_BLOCK_COUNT)
            .then(|| self.busy_duration.as_secs_f64() / f64::from(self.block_count))
    }

    /// An unlimited link would have delivered the block at `due_at`.
    pub fn record_block(&mut self, due_at: Duration, now: Duration) {
        self.busy_duration += now.saturating_sub(due_at.max(std::mem::replace(&mut self.received_at, now)));
        self.block_count += 1;
        self.rate += 1.0 / MIN_INTERVAL.as_secs_f64();
    }

    pub fn handle_tick(&mut self, seconds: f64, credit: usize) {
        let weight = (seconds / MIN_INTERVAL.as_secs_f64()).min(1.0);
        self.rate -= weight * self.rate;
        self.credit += weight * (credit as f64 - self.credit);
    }
}

impl RateMeter {
    pub fn new(rates: Rates) -> Self {
        Self { rates, gain: MIN_SENDER_GAIN, ..Self::default() }
    }

    /// Returns how many of `site_count` sites fill the ingress.
    pub fn get_saturating_count(&self, site_count: usize) -> f64 {
        match self.rates.sender_rate {
            0.0 => (site_count as f64 / INITIAL_SENDER_DIVISOR).max(INITIAL_SENDER_DIVISOR / 2.0),
            sender_rate => self.rates.capacity.max(self.rate) / sender_rate.max(self.sender_rate),
        }
    }

    /// Most links are symmetric. A shortfall corrects a wrong assumption, whereas nothing shows that an estimate is low.
    pub fn assume_capacity(&mut self, egress_rate: f64) {
        let rates = &mut self.rates;
        if egress_rate > GROWTH_FACTOR * rates.assumed_capacity {
            (rates.assumed_capacity, rates.capacity) = (egress_rate, rates.capacity.max(egress_rate));
        }
    }

    pub fn is_cpu_bound(&self) -> bool {
        self.cpu_pressure > MAX_TRANSIENT_PRESSURE
    }

    /// Returns the factor on a pass's urgency. Urgent passes must not keep the sender limit from reaching spare capacity.
    pub fn get_urgency_factor(&self) -> f64 {
        if self.is_cpu_bound() { 0.0 } else { self.gain.min(1.0) }
    }

    /// A saturated CPU lowers the limit toward `efficient_count`, because larger windows cost less for each byte.
    pub fn get_sender_limit(&self, site_count: usize, efficient_count: f64) -> f64 {
        let limit = self.gain * self.get_saturating_count(site_count);
        (limit / (self.cpu_pressure - MAX_TRANSIENT_PRESSURE).max(0.0).exp2()).max(efficient_count.min(limit))
    }

    pub fn handle_tick(&mut self, tick: Sample, usual_silence: Duration) {
        let interval = &mut self.interval;
        interval.seconds += tick.seconds;
        interval.ingress_bytes += tick.ingress_bytes;
        interval.sender_bytes += tick.sender_bytes;
        interval.saturated_seconds += tick.saturated_seconds;
        interval.limited_seconds += tick.limited_seconds;
        if interval.seconds >= (MIN_INTERVAL + 4 * usual_silence).as_secs_f64() {
            let interval = std::mem::take(interval);
            self.handle_interval(interval);
        }
    }

    /// Each decision needs two intervals, which ignores a burst or a pause.
    fn handle_interval(&mut self, interval: Sample) {
        self.cpu_pressure = self.cpu_pressure * ESTIMATE_DECAY.powi(2) + interval.saturated_seconds / interval.seconds;
        let rate = interval.ingress_bytes / interval.seconds;
        let sender_rate = interval.sender_bytes / interval.seconds;
        let previous_rate = std::mem::replace(&mut self.rate, rate);
        let previous_sender_rate = std::mem::replace(&mut self.sender_rate, sender_rate);
        let (rates, is_growing) = (&mut self.rates, rate > GROWTH_FACTOR * self.peak_rate);
        self.peak_rate = self.peak_rate.max(rate.min(previous_rate));
        rates.capacity = rates.capacity.max(rate.min(previous_rate));
        let has_spare_capacity = rate.max(previous_rate) < FULL_UTILIZATION * rates.capacity;
        self.has_spare_capacity = has_spare_capacity;
        let excess = rate / rates.capacity.max(1.0) - FULL_UTILIZATION;
        if !is_growing {
            self.waiting_fraction = (self.waiting_fraction + excess).clamp(0.0, 1.0);
        }
        let is_limited = GROWTH_FACTOR * interval.limited_seconds >= interval.seconds;
        // Connections, windows and TCP all start slowly. The last few senders may be the fastest ones.
        if (rates.sender_rate > 0.0 || sender_rate <= GROWTH_FACTOR * previous_sender_rate)
            && (is_limited || !has_spare_capacity)
        {
            rates.sender_rate = rates.sender_rate.max(sender_rate.min(previous_sender_rate));
        }
        // The capacity is too high only if more senders did not raise the rate.
        let had_shortfall = std::mem::replace(&mut self.has_shortfall, has_spare_capacity && is_limited);
        if self.has_shortfall {
            self.min_gain = MIN_SENDER_GAIN;
            self.gain = (self.gain * GROWTH_FACTOR).max(self.min_gain);
            rates.capacity *= if had_shortfall && rate <= previous_rate { ESTIMATE_DECAY } else { 1.0 };
            let is_far_off = MIN_SENDER_GAIN * sender_rate.max(previous_sender_rate) < rates.sender_rate;
            let factor = if is_far_off { MIN_SENDER_GAIN.recip() } else { ESTIMATE_DECAY };
            rates.sender_rate =
                sender_rate.min(previous_sender_rate).clamp(factor * rates.sender_rate, rates.sender_rate);
        } else if !has_spare_capacity && !is_growing && rates.sender_rate.min(sender_rate) > 0.0 {
            // A full ingress hides the sender rate, which a stall may have lowered. It is measured after 1, 4, 16... intervals.
            self.full_interval_count += 1;
            if self.full_interval_count.is_power_of_two() && self.full_interval_count.ilog2().is_multiple_of(2) {
                self.min_gain = 0.0;
            }
            self.gain = (self.gain / GROWTH_FACTOR).max(self.min_gain).max(MIN_SENDER_GAIN.recip());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ingress takes 1e7 bytes per second.
    fn run_ticks(meter: &mut RateMeter, sender_rate: f64, tick_count: u32) {
        for _ in 0..tick_count {
            let sender_count = meter.get_sender_limit(1000, 1.0).ceil();
            let bytes = (sender_count * sender_rate).min(1e7) * 0.05;
            let tick = Sample {
                seconds: 0.05,
                ingress_bytes: bytes,
                sender_bytes: bytes / sender_count,
                limited_seconds: 0.05,
                saturated_seconds: 0.0,
            };
            meter.handle_tick(tick, Duration::ZERO);
        }
    }

    #[test]
    fn recover_from_a_stall_that_lowered_the_sender_rate() {
        let mut meter = RateMeter::new(Rates { capacity: 1e7, sender_rate: 1e5, assumed_capacity: 0.0 });
        run_ticks(&mut meter, 1e4, 60);
        assert!(meter.get_saturating_count(1000) > 500.0);
        run_ticks(&mut meter, 1e5, 400);
        assert!((90.0..=110.0).contains(&meter.get_saturating_count(1000)), "{:?}", meter.rates);
    }

    #[test]
    fn find_the_senders_that_fill_the_ingress() {
        for sender_rate in [0.0, 1e4, 1e5, 1e6] {
            let mut meter = RateMeter::new(Rates { capacity: 1e7, sender_rate, assumed_capacity: 0.0 });
            run_ticks(&mut meter, 1e5, 400);
            // 100 senders fill the ingress. A limit that does so shows no shortfall, and is not corrected.
            let limit = (MIN_SENDER_GAIN * meter.get_saturating_count(1000)).round();
            assert!((100.0..=150.0).contains(&limit), "sender_rate={sender_rate} limit={limit}");
        }
    }
}
