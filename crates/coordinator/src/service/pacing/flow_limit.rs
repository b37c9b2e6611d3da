//! Finds how many simultaneous responses fill the coordinator's link.
//!
//! One slow flow cannot show whether its site or the coordinator is the limit. The total rate can: the count doubles for as
//! long as that rate grows with it.

use std::time::Duration;

use tokio::time::Instant;

const MIN_FLOW_COUNT: usize = 8;
const MAX_FLOW_COUNT: usize = 4096;
/// A rate is measured for this long, and for `ROUND_TRIPS_PER_INTERVAL`, in which TCP's windows open.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
const ROUND_TRIPS_PER_INTERVAL: u32 = 3;
/// A doubled count stays if the rate grows by this factor.
const MIN_GROWTH_FACTOR: f64 = 1.3;
/// The intervals between a doubling that has failed and the next.
const PAUSED_INTERVAL_COUNT: u32 = 10;

pub struct FlowLimit {
    pub flow_count: usize,
    interval_started_at: Instant,
    acknowledged_bytes: u64,
    /// The bytes per second before the last doubling, until its effect is known.
    previous_rate: Option<f64>,
    paused_count: u32,
}

impl FlowLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            flow_count: MIN_FLOW_COUNT,
            interval_started_at: now,
            acknowledged_bytes: 0,
            previous_rate: None,
            paused_count: 0,
        }
    }

    /// `round_trip` is the mean of the running flows. `is_any_waiting` means that the limit holds back a response.
    pub fn record_progress(&mut self, byte_count: u64, round_trip: Duration, is_any_waiting: bool, now: Instant) {
        self.acknowledged_bytes += byte_count;
        let elapsed = now.saturating_duration_since(self.interval_started_at);
        if elapsed < MIN_INTERVAL.max(ROUND_TRIPS_PER_INTERVAL * round_trip) {
            return;
        }
        let rate = std::mem::take(&mut self.acknowledged_bytes) as f64 / elapsed.as_secs_f64();
        self.interval_started_at = now;
        if self.previous_rate.take().is_some_and(|previous| rate <= MIN_GROWTH_FACTOR * previous) {
            (self.flow_count, self.paused_count) = (self.flow_count / 2, PAUSED_INTERVAL_COUNT);
        } else if self.paused_count > 0 {
            self.paused_count -= 1;
        } else if is_any_waiting && self.flow_count < MAX_FLOW_COUNT {
            (self.flow_count, self.previous_rate) = (2 * self.flow_count, Some(rate));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the counts after each interval, for flows of `site_rate` on a link of `link_rate`, in bytes per second.
    fn list_flow_counts(site_rate: u64, link_rate: u64) -> Vec<usize> {
        let started_at = Instant::now();
        let mut limit = FlowLimit::new(started_at);
        let run_interval = |index| {
            let byte_count = link_rate.min(site_rate * limit.flow_count as u64) / 5;
            limit.record_progress(byte_count, Duration::ZERO, true, started_at + index * MIN_INTERVAL);
            limit.flow_count
        };
        (1..100).map(run_interval).collect()
    }

    #[test]
    fn fill_the_link_with_slow_sites_and_keep_few_flows_on_a_slow_link() {
        for (site_rate, link_rate, expected_count) in [(1_250_000, 125_000_000, 128), (125_000_000, 5_000_000, 8)] {
            let counts = list_flow_counts(site_rate, link_rate);
            assert!(counts[4..].iter().all(|count| [expected_count, 2 * expected_count].contains(count)), "{counts:?}");
            assert!(counts.iter().filter(|&&count| count > expected_count).count() < 12, "{counts:?}");
        }
    }
}
