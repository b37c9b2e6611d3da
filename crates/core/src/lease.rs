//! An aggregator's side of the progress leases: for how long each site has held up this aggregator.
//!
//! A site is compared only with the other sites, never with an estimate of the ingress. A slow link, disk or CPU of
//! the aggregator delays all sites alike, and so counts against none. `leader::leases` draws the conclusions.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::SiteId;
use crate::protocol::data::PING_INTERVAL_MS;
use crate::protocol::report::{LeaseReport, MIN_REPORTED_WAIT_MS, SiteWait};

/// A working connection delivers a block or a pong within this time.
const REPLY_TIMEOUT: Duration = Duration::from_millis(2 * PING_INTERVAL_MS);
/// A site's rate covers about this much of the time for which it was awaited.
const RATE_TIME_CONSTANT_SECONDS: f64 = 2.0;
/// Waits are sampled at ticks, so a shorter one cannot be measured.
const MIN_RATE_SECONDS: f64 = 0.05;
/// A rate is slow below this fraction of the one that it is compared with.
const SLOW_FRACTION: f64 = 0.5;
/// A wait is a stall if it is longer than `MIN_STALL`, and than this many times the block's time at the site's rate.
const STALL_FACTOR: f64 = 4.0;
const MIN_STALL: Duration = Duration::from_secs(1);
/// Silence that copies of sums may cause is divided by this. It still counts, so a long copy cannot block a drop.
const CONGESTION_DIVISOR: u32 = 4;

/// A site that is connected, or whose connection is needed.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub site: SiteId,
    pub is_connected: bool,
    /// It has held credit for longer than a round trip, or lacks a connection that is needed now.
    pub is_overdue: bool,
}

#[derive(Default)]
struct Lease {
    responded_at: Option<Duration>,
    first_overdue_at: Option<Duration>,
    /// When its last block arrived.
    delivered_at: Option<Duration>,
    silence: Duration,
    /// The overdue time since the last block, and the part of it that counts against the site.
    wait: Duration,
    charged_wait: Duration,
    /// What all sites sent during `wait`.
    wait_ingress_bytes: u64,
    /// These three decay with the overdue time.
    recent_bytes: f64,
    recent_ingress_bytes: f64,
    recent_seconds: f64,
    peak_rate: f64,
    lag: Duration,
    stall: Duration,
    delivered_bytes: u64,
}

impl Lease {
    fn get_rate(&self) -> f64 {
        self.recent_bytes / (self.recent_seconds + self.wait.as_secs_f64()).max(MIN_RATE_SECONDS)
    }

    /// Returns the rate of all sites together, over the time that `get_rate` covers.
    fn get_total_rate(&self) -> f64 {
        self.get_rate() * (self.recent_ingress_bytes / self.recent_bytes).max(1.0)
    }

    /// Returns whether its blocks come much more slowly than its own earlier ones.
    fn has_slowed(&self) -> bool {
        self.recent_bytes < SLOW_FRACTION * self.peak_rate * self.recent_seconds
    }
}

/// The leases of one round on one aggregator.
#[derive(Default)]
pub struct LeaseTable {
    now: Duration,
    received_at: Option<Duration>,
    /// When the last block of any site arrived.
    delivered_at: Option<Duration>,
    /// A site that has finished stays, as a rate to compare the others with.
    leases: BTreeMap<SiteId, Lease>,
    /// In ascending order.
    overdue_sites: Vec<SiteId>,
    /// Every site in `overdue_sites` is slow.
    are_all_slow: bool,
    /// What the overdue sites sent while that held, and for how long. Both decay with that time.
    slow_bytes: f64,
    slow_seconds: f64,
    expected_count: u32,
    responsive_count: u32,
}

impl LeaseTable {
    /// Records a pong.
    pub fn record_reply(&mut self, site: SiteId) {
        self.leases.entry(site).or_default().responded_at = Some(self.now);
    }

    /// Returns for how long `site` has been overdue without sending a block.
    pub fn get_silence(&self, site: SiteId) -> Duration {
        self.leases.get(&site).map_or(Duration::ZERO, |lease| lease.silence)
    }

    pub fn record_block(&mut self, site: SiteId, byte_count: u64) {
        if self.are_all_slow && self.overdue_sites.binary_search(&site).is_ok() {
            self.slow_bytes += byte_count as f64;
        }
        let lease = self.leases.entry(site).or_default();
        let (wait, charged_wait) = (std::mem::take(&mut lease.wait), std::mem::take(&mut lease.charged_wait));
        let expected_seconds = if lease.recent_bytes > 0.0 { byte_count as f64 / lease.get_rate() } else { 0.0 };
        if wait > MIN_STALL && wait.as_secs_f64() > STALL_FACTOR * expected_seconds {
            lease.stall += charged_wait;
        } else {
            lease.lag += charged_wait;
            lease.delivered_bytes += byte_count;
        }
        if !wait.is_zero() {
            let decay = (-wait.as_secs_f64() / RATE_TIME_CONSTANT_SECONDS).exp();
            lease.recent_bytes *= decay;
            lease.recent_ingress_bytes =
                lease.recent_ingress_bytes * decay + std::mem::take(&mut lease.wait_ingress_bytes) as f64;
            lease.recent_seconds = lease.recent_seconds * decay + wait.as_secs_f64();
        }
        lease.recent_bytes += byte_count as f64;
        lease.peak_rate =
            lease.peak_rate.max(lease.recent_bytes / lease.recent_seconds.max(RATE_TIME_CONSTANT_SECONDS));
        (lease.delivered_at, self.delivered_at) = (Some(self.now), Some(self.now));
        (lease.responded_at, lease.silence) = (Some(self.now), Duration::ZERO);
    }

    /// `elapsed` leaves out the aggregator's own pauses. `ingress_bytes` arrived in it, unfinished blocks included.
    /// `demands` is in ascending order. At most `connection_limit` sites are told to connect.
    pub fn advance_time(&mut self, elapsed: Duration, ingress_bytes: u64, demands: &[Demand], connection_limit: usize) {
        self.now += elapsed;
        let now = self.now;
        let is_recent = |time: Option<Duration>| time.is_some_and(|time| now - time <= REPLY_TIMEOUT);
        self.received_at = if ingress_bytes > 0 { Some(now) } else { self.received_at };
        (self.expected_count, self.responsive_count) = (demands.len() as u32, 0);
        let (mut idle_count, mut responsive_idle_count) = (0, 0);
        for demand in demands {
            let lease = self.leases.entry(demand.site).or_default();
            self.responsive_count += u32::from(is_recent(lease.responded_at));
            lease.first_overdue_at = lease.first_overdue_at.or(demand.is_overdue.then_some(now));
            if demand.is_connected && !demand.is_overdue {
                lease.silence = Duration::ZERO;
                idle_count += 1;
                responsive_idle_count += u32::from(is_recent(lease.responded_at));
            }
        }
        // Bytes arrive, yet most connections complete nothing: they queue at this aggregator's ingress.
        let connected_count = demands.iter().filter(|demand| demand.is_connected).count() as u32;
        let is_congested = is_recent(self.received_at) && 2 * self.responsive_count + 1 < connected_count;
        // Bytes arrive, yet no site completes a block: copies of sums may fill the ingress, which pongs still pass.
        let may_be_congested = is_recent(self.received_at) && !is_recent(self.delivered_at);
        let connected_silence = match () {
            () if is_congested => Duration::ZERO,
            () if may_be_congested => elapsed / CONGESTION_DIVISOR,
            () => elapsed,
        };

        let overdue = || demands.iter().filter(|demand| demand.is_overdue);
        self.overdue_sites = overdue().map(|demand| demand.site).collect();
        self.are_all_slow =
            2 * responsive_idle_count >= idle_count && self.check_only_slow_sites_overdue(connection_limit);
        if self.are_all_slow {
            let decay = (-elapsed.as_secs_f64() / RATE_TIME_CONSTANT_SECONDS).exp();
            self.slow_bytes *= decay;
            self.slow_seconds = self.slow_seconds * decay + elapsed.as_secs_f64();
        }
        let is_charged = self.are_all_slow && self.has_spare_ingress();
        for demand in overdue() {
            let lease = self.leases.get_mut(&demand.site).expect("each demand has a lease");
            lease.wait += elapsed;
            lease.wait_ingress_bytes += ingress_bytes;
            // A first connection can be late because of the leader. Only the timeout judges that.
            lease.charged_wait += if is_charged && lease.responded_at.is_some() { elapsed } else { Duration::ZERO };
            lease.silence += if demand.is_connected { connected_silence } else { elapsed };
        }
    }

    /// Returns `SLOW_FRACTION` of the median rate, or 0 if no site has one.
    fn compute_slow_rate(&self, get_rate: fn(&Lease) -> f64) -> f64 {
        let mut rates: Vec<f64> = self.leases.values().filter(|lease| lease.recent_bytes > 0.0).map(get_rate).collect();
        let middle = rates.len() / 2;
        if rates.is_empty() { 0.0 } else { SLOW_FRACTION * *rates.select_nth_unstable_by(middle, f64::total_cmp).1 }
    }

    /// Many sites that share a full ingress are each slower than a few that had it to themselves, and so are those at
    /// the end of its queue. Returns whether the overdue sites are also slow together.
    fn has_spare_ingress(&self) -> bool {
        let overdue_rate: f64 = self.overdue_sites.iter().map(|site| self.leases[site].get_rate()).sum();
        let delivered_rate = self.slow_bytes / self.slow_seconds.max(MIN_RATE_SECONDS);
        overdue_rate.max(delivered_rate) < self.compute_slow_rate(Lease::get_total_rate)
    }

    /// Returns whether every overdue site is slow beside the median site.
    fn check_only_slow_sites_overdue(&mut self, connection_limit: usize) -> bool {
        if self.overdue_sites.is_empty() {
            return false;
        }
        let slow_rate = self.compute_slow_rate(Lease::get_rate);
        let overdue = || self.overdue_sites.iter().map(|site| &self.leases[site]);
        if !overdue().all(|lease| lease.get_rate() < slow_rate) {
            return false;
        }
        // Sites that slow down together have a common cause, and the rates from before it are no measure for them.
        let slowed_count = overdue().filter(|lease| lease.has_slowed()).count();
        // The same holds for sites without earlier rates, if they take most of the connections.
        let is_majority = |count: usize, total_count: usize| count >= 2 && 2 * count > total_count;
        let overdue_count = self.overdue_sites.len();
        let has_common_cause = is_majority(slowed_count, overdue_count) || 2 * overdue_count > connection_limit;
        // The ingress may have slowed down since the last block of a fast site, which explains sites that started later.
        let fast_leases = self.leases.values().filter(|lease| lease.get_rate() >= slow_rate);
        let fast_block_at = fast_leases.filter_map(|lease| lease.delivered_at).max();
        let later_count = overdue().filter(|lease| lease.first_overdue_at > fast_block_at).count();
        for (site, lease) in self.leases.iter_mut().filter(|_| has_common_cause) {
            lease.peak_rate = 0.0;
            if self.overdue_sites.binary_search(site).is_err() {
                (lease.recent_bytes, lease.recent_ingress_bytes, lease.recent_seconds) = (0.0, 0.0, 0.0);
            }
        }
        !has_common_cause && !is_majority(later_count, overdue_count)
    }

    pub fn build_report(&self) -> LeaseReport {
        let build_wait = |&site: &SiteId| {
            let lease = &self.leases[&site];
            let [silent_ms, lag_ms, stall_ms] =
                [lease.silence, lease.lag, lease.stall + lease.charged_wait].map(|time| time.as_millis() as u64);
            let wait = SiteWait { site, silent_ms, lag_ms, stall_ms, delivered_bytes: lease.delivered_bytes };
            (silent_ms.max(lag_ms + stall_ms) >= MIN_REPORTED_WAIT_MS).then_some(wait)
        };
        let waits = self.overdue_sites.iter().filter_map(build_wait).collect();
        LeaseReport { expected_count: self.expected_count, heard_count: self.responsive_count, waits }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);
    const CONNECTION_LIMIT: usize = 16;

    /// Site `i` sends `block_bytes[i]` in each tick. It is silent for `Some(0)`, and only answers pings for `None`.
    fn run_for(table: &mut LeaseTable, seconds: u32, block_bytes: &[Option<u64>]) {
        let sites = || (0..).map(SiteId).zip(block_bytes);
        let demands: Vec<_> =
            sites().map(|(site, bytes)| Demand { site, is_connected: true, is_overdue: bytes.is_some() }).collect();
        for _ in 0..seconds * 20 {
            table.advance_time(TICK, block_bytes.iter().flatten().sum(), &demands, CONNECTION_LIMIT);
            for (site, bytes) in sites() {
                match bytes {
                    None => table.record_reply(site),
                    Some(0) => {}
                    Some(byte_count) => table.record_block(site, *byte_count),
                }
            }
        }
    }

    fn list_charges(table: &LeaseTable) -> Vec<(u64, u64, u64)> {
        let round_seconds = |time_ms: u64| (time_ms + 500) / 1000;
        let waits = table.build_report().waits.into_iter();
        waits.map(|wait| (wait.site.0, round_seconds(wait.lag_ms), round_seconds(wait.stall_ms))).collect()
    }

    #[test]
    fn charge_slow_sites_only_while_no_other_is_awaited() {
        let mut table = LeaseTable::default();
        run_for(&mut table, 10, &[Some(10), Some(20), Some(100), Some(100), Some(100)]);
        assert_eq!(list_charges(&table), []);
        run_for(&mut table, 10, &[Some(10), Some(20), None, None, None]);
        assert_eq!(list_charges(&table), [(0, 10, 0), (1, 10, 0)]);
    }

    #[test]
    fn charge_nobody_when_the_ingress_slows_down() {
        for finished_count in [0, 5] {
            let mut table = LeaseTable::default();
            run_for(&mut table, 5, &[Some(100); 8]);
            let block_bytes: Vec<_> = (0..8).map(|index| (index >= finished_count).then_some(10)).collect();
            run_for(&mut table, 60, &block_bytes);
            assert_eq!(list_charges(&table), []);
        }
    }

    #[test]
    fn charge_nobody_when_more_sites_share_the_ingress() {
        let mut table = LeaseTable::default();
        for sender in 0..5 {
            run_for(&mut table, 1, &(0..9).map(|index| (index == sender).then_some(100)).collect::<Vec<_>>());
        }
        run_for(&mut table, 60, &(0..9).map(|index| (index >= 5).then_some(25)).collect::<Vec<_>>());
        assert_eq!(list_charges(&table), []);
    }

    #[test]
    fn charge_nobody_when_slow_sites_take_most_connections() {
        for (slow_count, expected_count) in [(8, 8), (9, 0)] {
            let mut table = LeaseTable::default();
            run_for(&mut table, 1, &[vec![Some(100); 16], vec![Some(10); slow_count]].concat());
            run_for(&mut table, 60, &[vec![None; 16], vec![Some(10); slow_count]].concat());
            assert_eq!(list_charges(&table).len(), expected_count);
        }
    }

    #[test]
    fn charge_nobody_when_several_slow_sites_start_after_the_last_fast_block() {
        for (slow_count, expected_count) in [(1, 1), (2, 0), (8, 0)] {
            let mut table = LeaseTable::default();
            run_for(&mut table, 1, &[Some(100); 16]);
            run_for(&mut table, 60, &[vec![None; 16], vec![Some(10); slow_count]].concat());
            assert_eq!(list_charges(&table).len(), expected_count);
        }
    }

    #[test]
    fn keep_a_pause_out_of_the_lag() {
        let mut table = LeaseTable::default();
        run_for(&mut table, 5, &[Some(100); 3]);
        run_for(&mut table, 12, &[Some(0), None, None]);
        assert_eq!(table.build_report().waits[0].silent_ms, 12_000);
        run_for(&mut table, 1, &[Some(100); 3]);
        assert_eq!(list_charges(&table), [(0, 0, 10)]);
    }

    #[test]
    fn count_no_silence_while_all_connections_queue_at_the_ingress() {
        let mut table = LeaseTable::default();
        let demands = [0, 1, 2].map(|site| Demand { site: SiteId(site), is_connected: true, is_overdue: true });
        (0..1000).for_each(|_| table.advance_time(TICK, 1, &demands, CONNECTION_LIMIT));
        assert_eq!(table.build_report().waits, []);
    }

    #[test]
    fn count_a_quarter_of_the_silence_while_only_copies_arrive() {
        let demands = [0, 1, 2].map(|site| Demand { site: SiteId(site), is_connected: true, is_overdue: site == 0 });
        for (copy_bytes, expected_seconds) in [(0, 20), (100, 5)] {
            let mut table = LeaseTable::default();
            for _ in 0..400 {
                [1, 2].into_iter().for_each(|site| table.record_reply(SiteId(site)));
                table.advance_time(TICK, copy_bytes, &demands, CONNECTION_LIMIT);
            }
            assert_eq!(table.get_silence(SiteId(0)), Duration::from_secs(expected_seconds));
        }
    }
}
