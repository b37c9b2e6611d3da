//! Finds an aggregator's egress capacity, and paces downloads just below it.
//!
//! Priorities decide only where bytes queue. Without pacing they queue in the network, where TCP shares the link
//! equally. A limit that is too low costs throughput, so it is probed regularly, and lifted when readers arrive that it
//! was not measured with. One that is too high overflows the link's queue, which also drops the uploads' credit and the
//! reports. The delivered rate cannot show that, so retransmissions lower the pace. See journal/download-order.md.

const PACING_GAIN: f64 = 0.98;
const PROBE_GAIN: f64 = 1.25;
/// Two rates, or two reader counts, within this factor of each other count as equal.
const TOLERANCE: f64 = 1.08;
/// Noise mostly lowers a rate, so a limit falls to at least these fractions after a probe, and after a sample below it.
const PROBE_DECAY: f64 = 0.995;
const SHORTFALL_DECAY: f64 = 0.97;
/// The intervals between probes double between these bounds while probes confirm the limit.
const MIN_HOLD_COUNT: u32 = 2;
const MAX_HOLD_COUNT: u32 = 16;
/// Each interval with more loss than this adds `BACKOFF_STEP` to the backoff.
const MAX_LOSS_FRACTION: f64 = 0.02;
const BACKOFF_STEP: f64 = 0.06;
/// The nth consecutive interval without loss takes n times this off, so that one burst does not idle the link for long.
const RECOVERY_STEP: f64 = 0.003;
/// Loss that outlasts this backoff is elsewhere on the paths, and is ignored for `MAX_HOLD_COUNT` intervals.
const MAX_BACKOFF: f64 = 0.4;

/// The measurements of a few round trips.
#[derive(Clone, Copy, Debug)]
pub struct RateSample {
    /// Bytes per second.
    pub rate: f64,
    /// The connected identities.
    pub reader_count: usize,
    /// The fraction of the connections that wait for their turn.
    pub waiting_fraction: f64,
    /// Retransmitted bytes over delivered ones.
    pub loss_fraction: f64,
}

#[derive(Debug, Default)]
pub struct Pacer {
    limit: Option<Limit>,
    /// The last limit that a probe could not exceed although most connections were waiting.
    confirmed_rate: Option<f64>,
    previous_rate: f64,
    peak_rate: f64,
    /// The fraction of the limit that is withheld because of loss. The limit is not measured meanwhile.
    backoff: f64,
    /// For how many more intervals loss is ignored.
    ignored_loss_count: u32,
    lossless_count: u32,
}

#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: f64,
    /// The fewest readers since the rate was measured.
    reader_count: usize,
    hold_count: u32,
    /// The interval at 0 is a probe.
    remaining_count: u32,
}

impl Pacer {
    /// Returns the bytes per second for the next interval. `None` is no limit.
    pub fn get_pacing_rate(&self) -> Option<f64> {
        let is_probing = |limit: Limit| limit.remaining_count == 0 && self.backoff == 0.0;
        self.limit.map(|limit| limit.rate * if is_probing(limit) { PROBE_GAIN } else { PACING_GAIN - self.backoff })
    }

    /// Returns the best estimate of the link's bytes per second, or 0.
    pub fn get_capacity(&self) -> f64 {
        self.confirmed_rate.unwrap_or(self.peak_rate)
    }

    pub fn handle_sample(&mut self, sample: RateSample) {
        let RateSample { rate, reader_count, waiting_fraction, loss_fraction } = sample;
        let previous_rate = std::mem::replace(&mut self.previous_rate, rate);
        let (low_rate, high_rate) = (rate.min(previous_rate), rate.max(previous_rate));
        self.peak_rate = self.peak_rate.max(low_rate);
        self.confirmed_rate.take_if(|confirmed| rate > TOLERANCE * *confirmed);
        let hold_rate = |rate, hold_count| Limit { rate, reader_count, hold_count, remaining_count: hold_count };
        let was_backing_off = self.backoff > 0.0;
        self.update_backoff(loss_fraction);
        self.limit = match self.limit {
            limit if reader_count < 2 || limit.is_some_and(|limit| self.is_outdated(limit, reader_count)) => {
                self.confirmed_rate.filter(|_| reader_count != 1).map(|rate| hold_rate(rate, MIN_HOLD_COUNT))
            }
            limit if was_backing_off || self.backoff > 0.0 => {
                let hold_count = limit.map_or(MIN_HOLD_COUNT, |limit| limit.hold_count);
                let rate = limit.map(|limit| limit.rate).or(Some(high_rate).filter(|&rate| rate > 0.0));
                rate.map(|rate| hold_rate(rate, hold_count))
            }
            Some(limit) if limit.remaining_count == 0 && rate > TOLERANCE * limit.rate => None,
            Some(limit) if limit.remaining_count == 0 && waiting_fraction >= 0.5 => {
                let rate = high_rate.max(PROBE_DECAY * limit.rate);
                self.confirmed_rate = Some(rate);
                Some(hold_rate(rate, (2 * limit.hold_count).min(MAX_HOLD_COUNT)))
            }
            Some(limit) if limit.remaining_count == 0 => {
                Some(hold_rate(high_rate.max(PROBE_DECAY * limit.rate), MIN_HOLD_COUNT))
            }
            Some(limit) if rate * TOLERANCE >= limit.rate => Some(Limit {
                reader_count: limit.reader_count.min(reader_count),
                remaining_count: limit.remaining_count - 1,
                ..limit
            }),
            limit if high_rate < TOLERANCE * low_rate => {
                Some(hold_rate(high_rate.max(limit.map_or(0.0, |limit| SHORTFALL_DECAY * limit.rate)), MIN_HOLD_COUNT))
            }
            limit => limit,
        };
    }

    fn update_backoff(&mut self, loss_fraction: f64) {
        self.ignored_loss_count = self.ignored_loss_count.saturating_sub(1);
        let is_lossy = loss_fraction > MAX_LOSS_FRACTION && self.ignored_loss_count == 0;
        self.lossless_count = if is_lossy { 0 } else { self.lossless_count.saturating_add(1) };
        self.backoff = match is_lossy {
            true => self.backoff + BACKOFF_STEP,
            false => (self.backoff - RECOVERY_STEP * f64::from(self.lossless_count)).max(0.0),
        };
        if self.backoff > MAX_BACKOFF {
            (self.backoff, self.ignored_loss_count) = (0.0, MAX_HOLD_COUNT);
        }
    }

    fn is_outdated(&self, limit: Limit, reader_count: usize) -> bool {
        let is_confirmed = self.confirmed_rate.is_some_and(|confirmed| limit.rate * TOLERANCE >= confirmed);
        !is_confirmed && reader_count as f64 > TOLERANCE * limit.reader_count as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `interval_count` intervals with readers that can take 1 byte per second each, and returns each interval's rate.
    fn run_intervals(pacer: &mut Pacer, capacity: f64, reader_count: usize, interval_count: usize) -> Vec<f64> {
        let run_interval = |_| {
            let offered_rate = pacer.get_pacing_rate().unwrap_or(f64::MAX).min(reader_count as f64);
            let waiting_fraction = 1.0 - offered_rate / reader_count.max(1) as f64;
            pacer.handle_sample(RateSample {
                rate: offered_rate.min(capacity),
                reader_count,
                waiting_fraction,
                loss_fraction: 0.0,
            });
            offered_rate.min(capacity)
        };
        (0..interval_count).map(run_interval).collect()
    }

    #[test]
    fn pace_just_below_a_saturated_link_and_remember_it() {
        let mut pacer = Pacer::default();
        let rates = run_intervals(&mut pacer, 100.0, 600, 100);
        assert!(rates.iter().all(|&rate| rate >= 98.0) && rates.iter().filter(|&&rate| rate < 100.0).count() > 85);
        run_intervals(&mut pacer, 100.0, 5, 20);
        run_intervals(&mut pacer, 100.0, 0, 20);
        assert_eq!((pacer.get_pacing_rate(), pacer.get_capacity()), (Some(98.0), 100.0));
    }

    #[test]
    fn lift_the_limit_of_a_few_slow_readers_when_more_arrive() {
        for interval_count in 10..14 {
            let mut pacer = Pacer::default();
            run_intervals(&mut pacer, 100.0, 3, interval_count);
            assert_eq!(run_intervals(&mut pacer, 100.0, 600, 2)[1], 100.0);
        }
    }

    #[test]
    fn keep_the_limit_through_a_short_stall() {
        for interval_count in 40..60 {
            let mut pacer = Pacer::default();
            run_intervals(&mut pacer, 100.0, 600, interval_count);
            run_intervals(&mut pacer, 80.0, 600, 2);
            assert!(run_intervals(&mut pacer, 100.0, 600, 1)[0] > 94.0);
        }
    }

    /// Returns the mean rate of a link of 100, and how often its short queue overflows. Samples err by up to 10%.
    fn run_lossy_link(path_loss_fraction: f64) -> (f64, f64) {
        const INTERVAL_COUNT: u32 = 500;
        let (mut pacer, mut backlog, mut total, mut overflow_count) = (Pacer::default(), 0.0, 0.0, 0.0);
        for index in 0..INTERVAL_COUNT {
            backlog = f64::min(backlog + pacer.get_pacing_rate().unwrap_or(150.0), 150.0);
            let rate = backlog.min(100.0);
            (backlog, total) = (backlog - rate, total + rate);
            overflow_count += f64::from(backlog > 5.0);
            let rate = rate * (1.0 + 0.1 * f64::from(index * index).sin());
            let loss_fraction = if backlog > 5.0 { 0.15 } else { path_loss_fraction };
            pacer.handle_sample(RateSample { rate, reader_count: 600, waiting_fraction: 0.8, loss_fraction });
        }
        (total / f64::from(INTERVAL_COUNT), overflow_count / f64::from(INTERVAL_COUNT))
    }

    #[test]
    fn drain_a_queue_that_overflows() {
        let (rate, overflow_fraction) = run_lossy_link(0.001);
        assert!(rate > 95.0 && overflow_fraction < 0.2, "rate={rate} overflow_fraction={overflow_fraction}");
    }

    #[test]
    fn keep_the_link_busy_despite_loss_elsewhere() {
        let (rate, _) = run_lossy_link(0.05);
        assert!(rate > 90.0, "rate={rate}");
    }

    #[test]
    fn follow_a_capacity_that_changes() {
        let mut pacer = Pacer::default();
        for capacity in [100.0, 250.0, 40.0] {
            run_intervals(&mut pacer, capacity, 600, 400);
            assert_eq!(pacer.get_capacity(), capacity);
        }
    }
}
