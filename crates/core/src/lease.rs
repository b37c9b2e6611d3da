//! An aggregator's side of the progress leases: for how long it has waited for each site.
//!
//! These times say that a site is late, and not whose fault that is. `leader::leases` decides that with a probe.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::SiteId;
use crate::protocol::data::PING_INTERVAL_MS;
use crate::protocol::probe::ProbeReport;
use crate::protocol::report::{LeaseReport, MIN_REPORTED_WAIT_MS, SiteWait};

/// A working connection delivers a block or a pong within this time.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_millis(2 * PING_INTERVAL_MS);
/// A silence that may have another cause than the site is divided by this. It still counts, which bounds the wait for
/// sites that are gone.
pub(crate) const COMMON_DELAY_FACTOR: u32 = 4;
/// Outside a probe, a report lists the silent sites and this many of the slowest.
const REPORTED_SLOW_SITE_COUNT: usize = 8;

/// Returns whether an observer receives from at least half of the peers other than the one that it waits for.
pub(crate) fn are_others_responsive(responsive_count: usize, expected_count: usize) -> bool {
    2 * responsive_count + 1 >= expected_count
}

/// A site that is connected, or whose connection is needed.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub site: SiteId,
    pub is_connected: bool,
    /// It has held credit for longer than a round trip, or lacks a connection that is needed now.
    pub is_overdue: bool,
}

/// The sum of the waits for a site's blocks.
#[derive(Clone, Copy, Default)]
pub(crate) struct WaitTime {
    pub total: Duration,
    current: Duration,
    longest: Duration,
}

impl WaitTime {
    pub fn add_time(&mut self, elapsed: Duration) {
        self.total += elapsed;
        self.current += elapsed;
        self.longest = self.longest.max(self.current);
    }

    pub fn finish_wait(&mut self) {
        self.current = Duration::ZERO;
    }

    /// One pause says nothing about a rate.
    pub fn get_total_without_longest(&self) -> Duration {
        self.total - self.longest
    }
}

#[derive(Default)]
struct Lease {
    responded_at: Option<Duration>,
    silence: Duration,
    wait: WaitTime,
    lag: WaitTime,
    delivered_bytes: u64,
}

/// The leases of one round on one aggregator.
#[derive(Default)]
pub struct LeaseTable {
    now: Duration,
    received_at: Option<Duration>,
    /// When the last block of any site arrived.
    delivered_at: Option<Duration>,
    leases: BTreeMap<SiteId, Lease>,
    demands: Vec<Demand>,
    responsive_count: usize,
    admitted_count: u64,
}

impl LeaseTable {
    /// Records a pong, or a block that the fold does not wait for.
    pub fn record_reply(&mut self, site: SiteId) {
        let previous = self.leases.entry(site).or_default().responded_at.replace(self.now);
        self.admitted_count += u64::from(previous.is_none_or(|time| self.now - time > REPLY_TIMEOUT));
    }

    pub fn record_block(&mut self, site: SiteId, byte_count: u64) {
        let lease = self.leases.entry(site).or_default();
        lease.wait.finish_wait();
        lease.lag.finish_wait();
        lease.delivered_bytes += byte_count;
        (lease.responded_at, lease.silence, self.delivered_at) = (Some(self.now), Duration::ZERO, Some(self.now));
    }

    pub fn are_others_responsive(&self) -> bool {
        are_others_responsive(self.responsive_count, self.demands.len())
    }

    /// `elapsed` leaves out the aggregator's own pauses. `ingress_bytes` arrived in it, unfinished blocks included.
    /// `is_busy` means that the ingress rate is near its peak.
    pub fn advance_time(&mut self, elapsed: Duration, ingress_bytes: u64, demands: Vec<Demand>, is_busy: bool) {
        self.now += elapsed;
        let now = self.now;
        let is_recent = |time: Option<Duration>| time.is_some_and(|time| now - time <= REPLY_TIMEOUT);
        self.received_at = if ingress_bytes > 0 { Some(now) } else { self.received_at };
        let is_responsive = |demand: &&Demand| is_recent(self.leases.entry(demand.site).or_default().responded_at);
        self.responsive_count = demands.iter().filter(is_responsive).count();
        let connected_count = demands.iter().filter(|demand| demand.is_connected).count();
        // A block cannot be queuing at an ingress that is idle, or that the other sites' blocks and pongs pass.
        let is_ingress_clear = !is_recent(self.received_at)
            || (is_recent(self.delivered_at) && are_others_responsive(self.responsive_count, connected_count));
        for demand in &demands {
            let lease = self.leases.get_mut(&demand.site).expect("each demand has a lease");
            match (demand.is_connected, demand.is_overdue) {
                (false, _) => lease.silence += elapsed,
                (true, false) => lease.silence = Duration::ZERO,
                (true, true) => {
                    lease.silence += if is_ingress_clear { elapsed } else { elapsed / COMMON_DELAY_FACTOR };
                    lease.wait.add_time(elapsed);
                    lease.lag.add_time(if is_busy { Duration::ZERO } else { elapsed });
                }
            }
        }
        self.demands = demands;
    }

    pub fn build_report(&self, probe: Option<ProbeReport>) -> LeaseReport {
        let build_wait = |&Demand { site, .. }: &Demand| {
            let Lease { silence, wait, lag, delivered_bytes, .. } = self.leases[&site];
            let [silent_ms, wait_ms, lag_ms] =
                [silence, wait.get_total_without_longest(), lag.get_total_without_longest()]
                    .map(|time| time.as_millis() as u64);
            let wait = SiteWait { site, silent_ms, wait_ms, lag_ms, delivered_bytes };
            (silent_ms.max(wait_ms) >= MIN_REPORTED_WAIT_MS).then_some(wait)
        };
        let demands = self.demands.iter().filter(|demand| demand.is_overdue || probe.is_some());
        let (mut waits, mut slow_waits): (Vec<_>, Vec<_>) =
            demands.filter_map(build_wait).partition(|wait| wait.silent_ms >= MIN_REPORTED_WAIT_MS || probe.is_some());
        slow_waits.sort_by(|left, right| left.get_rate().total_cmp(&right.get_rate()));
        waits.extend(slow_waits.into_iter().take(REPORTED_SLOW_SITE_COUNT));
        LeaseReport {
            expected_count: self.demands.len() as u32,
            heard_count: self.responsive_count as u32,
            admitted_count: self.admitted_count,
            waits,
            probe,
        }
    }
}

impl SiteWait {
    /// Returns the site's bytes for each second of waiting.
    pub(crate) fn get_rate(&self) -> f64 {
        1000.0 * self.delivered_bytes.max(1) as f64 / self.wait_ms as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    /// Site `i` sends `block_bytes[i]` in each tick. It is silent for `Some(0)`, and only answers pings for `None`.
    fn run_for(table: &mut LeaseTable, seconds: u32, block_bytes: &[Option<u64>], copy_bytes: u64) {
        let sites = || (0..).map(SiteId).zip(block_bytes);
        for _ in 0..seconds * 20 {
            let demands = sites().map(|(site, bytes)| Demand { site, is_connected: true, is_overdue: bytes.is_some() });
            table.advance_time(TICK, copy_bytes + block_bytes.iter().flatten().sum::<u64>(), demands.collect(), false);
            for (site, bytes) in sites() {
                match bytes {
                    None => table.record_reply(site),
                    Some(0) => {}
                    Some(byte_count) => table.record_block(site, *byte_count),
                }
            }
        }
    }

    #[test]
    fn report_only_the_slowest_sites_outside_a_probe() {
        let mut table = LeaseTable::default();
        run_for(&mut table, 10, &(1..=20).rev().map(Some).collect::<Vec<_>>(), 0);
        let sites: Vec<_> = table.build_report(None).waits.iter().map(|wait| wait.site.0).collect();
        assert_eq!(sites, [19, 18, 17, 16, 15, 14, 13, 12]);
        assert_eq!(table.build_report(Some(ProbeReport::default())).waits.len(), 20);
    }

    #[test]
    fn keep_a_pause_out_of_the_rate() {
        let mut table = LeaseTable::default();
        run_for(&mut table, 5, &[Some(100); 3], 0);
        run_for(&mut table, 12, &[Some(0), None, None], 0);
        assert_eq!(table.build_report(None).waits[0].silent_ms, 12_000);
        run_for(&mut table, 1, &[Some(100), None, None], 0);
        assert_eq!(table.build_report(None).waits[0].wait_ms, 5950);
    }

    #[test]
    fn count_a_quarter_of_the_silence_while_bytes_arrive_that_may_delay_the_site() {
        let cases: [(&[_], _, _); 5] = [
            (&[Some(0), None, None], 0, 20_000),
            (&[Some(0), Some(100), None], 100, 20_000),
            (&[Some(0), None, None], 100, 5000),
            (&[Some(0), Some(0), Some(0)], 100, 5000),
            (&[Some(0), Some(0), Some(0), Some(100)], 0, 5000),
        ];
        for (block_bytes, copy_bytes, expected_ms) in cases {
            let mut table = LeaseTable::default();
            run_for(&mut table, 20, block_bytes, copy_bytes);
            assert!(table.build_report(None).waits[0].silent_ms.abs_diff(expected_ms) < 50, "{block_bytes:?}");
        }
    }
}
