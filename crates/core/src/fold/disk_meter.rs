//! Decides whether the spool's disk keeps up with the ingress, and how much a slow one takes.

use super::TICK_INTERVAL;

/// The disk is slow once this many ticks saw a full write queue, net of those that did not.
const MAX_OVERFLOW_TICK_COUNT: u32 = 10;
/// It is also slow once it moves less than this fraction of the ingress while operations queue.
const SLOW_FRACTION: f64 = 0.7;
/// It is fast again once it writes this fraction of the ingress.
const RECOVERED_FRACTION: f64 = 0.85;
/// Rates are averaged over this many ticks, which outlast a fast disk's pauses.
const SMOOTHING_TICK_COUNT: f64 = 40.0;
/// A longer queue at a slow disk would delay the rows and the sums.
const SHORT_QUEUE_SECONDS: f64 = 0.1;
/// The queue grows to this as the disk nears the ingress's rate, so that bursts do not prevent a recovery.
const LONG_QUEUE_SECONDS: f64 = 0.5;
const MIN_QUEUE_LIMIT: usize = 32;
/// A slow disk is offered at least this leading fraction of a share. The earlier a block is sent, the more dropouts follow it.
const MIN_KEPT_FRACTION: f64 = 0.25;
/// How much that fraction rises in a tick without an overflow, and falls in a tick with one.
const KEPT_FRACTION_INCREASE: f64 = 0.01;
const KEPT_FRACTION_DECREASE: f64 = 0.04;

pub(super) struct DiskMeter {
    /// The blocks that completed since the last tick.
    pub read_count: usize,
    pub written_count: usize,
    /// Whether a block found the write queue full since the last tick.
    pub has_overflowed: bool,
    pub is_slow: bool,
    /// The leading fraction of each share that a slow disk is offered.
    pub kept_fraction: f64,
    /// How many reads, or writes, may queue at a slow disk.
    pub queue_limit: usize,
    overflow_tick_count: u32,
    /// The disk's rate over the ingress's. A tick without a backlog counts as 1.
    relative_speed: f64,
    /// In blocks per second.
    write_rate: f64,
}

impl Default for DiskMeter {
    fn default() -> Self {
        Self {
            read_count: 0,
            written_count: 0,
            has_overflowed: false,
            is_slow: false,
            kept_fraction: MIN_KEPT_FRACTION,
            queue_limit: MIN_QUEUE_LIMIT,
            overflow_tick_count: 0,
            relative_speed: 1.0,
            write_rate: 0.0,
        }
    }
}

impl DiskMeter {
    /// `ingress_rate` is in blocks per second.
    pub fn handle_tick(&mut self, ingress_rate: f64, is_backlogged: bool, can_recover: bool) {
        let has_overflowed = std::mem::take(&mut self.has_overflowed);
        let [read_rate, write_rate] = [&mut self.read_count, &mut self.written_count]
            .map(|count| std::mem::take(count) as f64 / TICK_INTERVAL.as_secs_f64());
        self.write_rate += (write_rate - self.write_rate) / SMOOTHING_TICK_COUNT;
        let queue_seconds = (LONG_QUEUE_SECONDS * self.write_rate / ingress_rate.max(1.0))
            .clamp(SHORT_QUEUE_SECONDS, LONG_QUEUE_SECONDS);
        self.queue_limit = ((self.write_rate * queue_seconds) as usize).max(MIN_QUEUE_LIMIT);
        if self.is_slow {
            let change = if has_overflowed { -KEPT_FRACTION_DECREASE } else { KEPT_FRACTION_INCREASE };
            self.kept_fraction = (self.kept_fraction + change).clamp(MIN_KEPT_FRACTION, 1.0);
            if can_recover && self.kept_fraction == 1.0 && self.write_rate >= RECOVERED_FRACTION * ingress_rate {
                *self = Self::default();
            }
            return;
        }

        let speed = if is_backlogged && ingress_rate > 0.0 { (read_rate + write_rate) / ingress_rate } else { 1.0 };
        self.relative_speed += (speed - self.relative_speed) / SMOOTHING_TICK_COUNT;
        self.overflow_tick_count =
            if has_overflowed { self.overflow_tick_count + 1 } else { self.overflow_tick_count.saturating_sub(1) };
        self.is_slow = self.overflow_tick_count >= MAX_OVERFLOW_TICK_COUNT || self.relative_speed < SLOW_FRACTION;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 100 blocks in each tick.
    const INGRESS_RATE: f64 = 2000.0;

    fn run_ticks(meter: &mut DiskMeter, written_counts: &[usize], repeat_count: usize, is_backlogged: bool) {
        for written_count in written_counts.repeat(repeat_count) {
            meter.written_count = written_count;
            meter.handle_tick(INGRESS_RATE, is_backlogged, true);
        }
    }

    #[test]
    fn accept_a_fast_disk_that_completes_in_bursts() {
        let mut meter = DiskMeter::default();
        run_ticks(&mut meter, &[0, 0, 0, 0, 750], 50, true);
        assert_eq!((meter.is_slow, meter.kept_fraction), (false, MIN_KEPT_FRACTION));
    }

    #[test]
    fn lengthen_the_queue_as_the_disk_nears_the_ingress_rate() {
        for (written_count, expected_seconds) in [(18, SHORT_QUEUE_SECONDS), (60, 0.3), (150, LONG_QUEUE_SECONDS)] {
            let mut meter = DiskMeter::default();
            run_ticks(&mut meter, &[written_count], 400, false);
            let queue_seconds = meter.queue_limit as f64 / written_count as f64 * TICK_INTERVAL.as_secs_f64();
            assert!((queue_seconds - expected_seconds).abs() < 0.01, "queue_seconds={queue_seconds}");
        }
    }

    #[test]
    fn detect_a_slow_disk_and_its_recovery() {
        let mut meter = DiskMeter::default();
        run_ticks(&mut meter, &[20], 20, true);
        assert!(meter.is_slow);
        run_ticks(&mut meter, &[60], 200, false);
        assert!(meter.is_slow);
        run_ticks(&mut meter, &[100], 60, false);
        assert!(!meter.is_slow);
    }
}
