//! An aggregator's wait times: for how long it has waited for each site's requested bytes, and each site's silence.
//!
//! They last for the round, so neither a site's restart nor a change of leader resets them. `leader::site_monitor` compares
//! them with the deadline and the site timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::SiteId;
use crate::protocol::data::{OPENING_ROUND_TRIP_COUNT, PING_INTERVAL_MS};
use crate::protocol::report::{MIN_REPORTED_WAIT_MS, REPORT_INTERVAL_MS, SiteWait, WaitReport};

/// A working connection delivers a payload or a pong within this time.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_millis(2 * PING_INTERVAL_MS);
/// A report lists at most this many silent sites, the longest first, so that it does not grow with an overload.
const REPORTED_SILENT_COUNT: usize = 128;
/// It also lists this many of the slowest sites, and as many others in rotation.
const REPORTED_SITE_COUNT: usize = 8;
/// One site's slow path raises the timeout of all, so it may not raise it beyond the default `site_timeout`.
const MAX_RECONNECTION_TIME: Duration = Duration::from_secs(30);
/// The time constant of `RecentRate`.
const RECENT_SECONDS: f64 = 5.0;

/// Returns whether an observer receives from at least half of the peers other than the one that it waits for.
pub(crate) fn are_others_responsive(responsive_count: usize, expected_count: usize) -> bool {
    2 * responsive_count + 1 >= expected_count
}

/// A site that is connected, or whose connection is needed.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub site: SiteId,
    /// Its position among the round's unaccepted members, in ID order.
    pub member_index: usize,
    pub is_connected: bool,
    /// It has held credit for longer than a round trip, or lacks a connection that is needed now.
    pub is_awaited: bool,
    /// The bytes that the aggregator still needs from it, whether requested or not.
    pub remaining_bytes: u64,
}

impl Demand {
    fn is_sender(&self) -> bool {
        self.is_connected && self.is_awaited
    }
}

#[derive(Clone, Copy, Debug)]
pub struct WaitTick {
    /// The time since the last tick, without the aggregator's own pauses.
    pub elapsed: Duration,
    /// The bytes that arrived in it, unfinished blocks and copies included.
    pub ingress_bytes: u64,
    /// One site's input bytes for the owned slices.
    pub share_bytes: u64,
    /// Requested bytes wait for the aggregator's own rate limit or CPU.
    pub is_throttled: bool,
}

/// An exponential moving average of bytes per second.
#[derive(Clone, Copy, Default)]
struct RecentRate {
    bytes: f64,
    seconds: f64,
}

impl RecentRate {
    fn advance_time(&mut self, elapsed: Duration) {
        let decay = RECENT_SECONDS / (RECENT_SECONDS + elapsed.as_secs_f64());
        (self.bytes, self.seconds) = (self.bytes * decay, (self.seconds + elapsed.as_secs_f64()) * decay);
    }

    /// Counts `added_bytes` as delivered. The rate is infinite until time has passed.
    fn compute_rate(&self, added_bytes: u64) -> f64 {
        if self.seconds > 0.0 { (self.bytes + added_bytes as f64) / self.seconds } else { f64::INFINITY }
    }
}

#[derive(Default)]
struct WaitState {
    /// When it last completed a payload or a pong.
    responded_at: Option<Duration>,
    fragment_at: Option<Duration>,
    /// How long a new connection would have taken on its path at `fragment_at`.
    reconnection_time: Duration,
    silent_time: Duration,
    peak_silent_time: Duration,
    wait_time: Duration,
    /// The part of `wait_time` before it first held credit on a connection.
    setup_time: Duration,
    delivered_bytes: u64,
    /// `WaitTick::share_bytes` when the site was first needed. All further bytes are resends.
    share_bytes: u64,
    /// Over the time for which it was connected and awaited.
    recent_rate: RecentRate,
}

/// One aggregator's waits for the sites of one round.
#[derive(Default)]
pub struct WaitTracker {
    now: Duration,
    /// When any bytes last arrived.
    received_at: Option<Duration>,
    /// When the last payload of any site was complete.
    delivered_at: Option<Duration>,
    /// A site may have sent this much that is not counted yet.
    max_payload_bytes: u64,
    reconnection_time: Duration,
    total_rate: RecentRate,
    /// The mean number of senders over the time of `total_rate`. Its `bytes` are the senders' seconds.
    recent_sender_count: RecentRate,
    states: BTreeMap<SiteId, WaitState>,
    demands: Vec<Demand>,
}

impl WaitTracker {
    pub fn record_pong(&mut self, site: SiteId) {
        self.states.entry(site).or_default().responded_at = Some(self.now);
    }

    /// Records bytes of a payload that is still incomplete. On a slow link, one block can take longer than any timeout.
    /// `path_timeout` bounds a round trip of the connection, with a retransmission.
    pub fn record_fragment(&mut self, site: SiteId, path_timeout: Duration) {
        let state = self.states.entry(site).or_default();
        state.reconnection_time = path_timeout * OPENING_ROUND_TRIP_COUNT.into();
        self.reconnection_time = self.reconnection_time.max(state.reconnection_time);
        (state.fragment_at, state.silent_time) = (Some(self.now), Duration::ZERO);
    }

    /// `byte_count` is the uncompressed size of a block or of masked lanes, whether resent or not.
    pub fn record_payload(&mut self, site: SiteId, byte_count: u64) {
        let state = self.states.entry(site).or_default();
        state.delivered_bytes += byte_count;
        state.recent_rate.bytes += byte_count as f64;
        (state.responded_at, state.silent_time) = (Some(self.now), Duration::ZERO);
        self.total_rate.bytes += byte_count as f64;
        (self.delivered_at, self.max_payload_bytes) = (Some(self.now), self.max_payload_bytes.max(byte_count));
    }

    /// Counts `byte_count` bytes as delivered by `site` that are no part of a payload's uncompressed size.
    pub fn record_overhead(&mut self, site: SiteId, byte_count: u64) {
        let state = self.states.entry(site).or_default();
        state.delivered_bytes += byte_count;
        state.recent_rate.bytes += byte_count as f64;
    }

    pub fn advance_time(&mut self, tick: WaitTick, demands: Vec<Demand>) {
        // An aggregator that was cut off from the leader has waited for sites that had been told to disconnect.
        if tick.share_bytes == 0 {
            self.states.clear();
        }
        self.now += tick.elapsed;
        self.received_at = if tick.ingress_bytes > 0 { Some(self.now) } else { self.received_at };
        self.total_rate.advance_time(tick.elapsed);
        let sender_count = demands.iter().filter(|demand| demand.is_sender()).count() as f64;
        self.recent_sender_count.bytes += sender_count * tick.elapsed.as_secs_f64();
        self.recent_sender_count.advance_time(tick.elapsed);
        // The last senders in a draining queue have shared the recent bytes with those before them.
        let mean_rate = self.total_rate.compute_rate(0) / sender_count.max(self.recent_sender_count.compute_rate(0));
        for demand in &demands {
            let state = self.states.entry(demand.site).or_default();
            if state.share_bytes == 0 {
                state.share_bytes = tick.share_bytes;
            }
            if !demand.is_awaited {
                state.silent_time = Duration::ZERO;
                continue;
            }
            state.silent_time += tick.elapsed;
            state.peak_silent_time = state.peak_silent_time.max(state.silent_time);
            if demand.is_connected {
                state.recent_rate.advance_time(tick.elapsed);
            }
            // The aggregator's limit does not explain a rate far below that of the other senders.
            let is_throttled = tick.is_throttled
                && demand.is_connected
                && 2.0 * state.recent_rate.compute_rate(self.max_payload_bytes) >= mean_rate;
            if !is_throttled {
                state.wait_time += tick.elapsed;
            }
            if state.recent_rate.seconds == 0.0 {
                state.setup_time = state.wait_time;
            }
        }
        self.demands = demands;
    }

    fn is_recent(&self, time: Option<Duration>) -> bool {
        time.is_some_and(|time| self.now - time <= REPLY_TIMEOUT)
    }

    /// Returns the seconds for each byte of the median site. Of two, the faster counts.
    fn compute_median_cost(&self) -> Option<f64> {
        let senders = self.states.values().filter(|state| state.delivered_bytes > 0);
        let mut costs: Vec<f64> =
            senders.map(|state| state.wait_time.as_secs_f64() / state.delivered_bytes as f64).collect();
        let index = costs.len().checked_sub(1)? / 2;
        Some(*costs.select_nth_unstable_by(index, f64::total_cmp).1)
    }

    /// Returns one for each awaited site.
    fn build_waits(&self) -> Vec<SiteWait> {
        let median_cost = self.compute_median_cost();
        let build_wait = |&Demand { site, is_connected, remaining_bytes, .. }: &Demand| {
            let state = &self.states[&site];
            let (wait_ms, total_bytes) = (state.wait_time.as_millis() as u64, state.delivered_bytes + remaining_bytes);
            let sent_bytes = state.delivered_bytes + self.max_payload_bytes;
            // A wait for the targets or for a handshake says nothing about the site's rate.
            let median_seconds = median_cost.map(|cost| state.setup_time.as_secs_f64() + cost * sent_bytes as f64);
            SiteWait {
                site,
                is_connected,
                silent_ms: state.silent_time.as_millis() as u64,
                peak_silent_ms: state.peak_silent_time.as_millis() as u64,
                wait_ms,
                median_ms: median_seconds.map_or(wait_ms, |seconds| (1000.0 * seconds).round() as u64),
                sent_bytes,
                remaining_bytes: total_bytes.saturating_sub(sent_bytes),
                recent_rate: state.recent_rate.compute_rate(0) as u64,
                resend_fraction: total_bytes.saturating_sub(state.share_bytes) as f32 / state.share_bytes.max(1) as f32,
            }
        };
        self.demands.iter().filter(|demand| demand.is_awaited).map(build_wait).collect()
    }

    fn select_reported_waits(&self, waits: Vec<SiteWait>) -> Vec<SiteWait> {
        let (mut listed, mut senders): (Vec<_>, Vec<_>) = waits
            .into_iter()
            .filter(|wait| wait.silent_ms.max(wait.wait_ms) >= MIN_REPORTED_WAIT_MS)
            .partition(|wait| wait.silent_ms >= MIN_REPORTED_WAIT_MS);
        if senders.len() > 2 * REPORTED_SITE_COUNT {
            let (_, _, others) = senders.select_nth_unstable_by_key(REPORTED_SITE_COUNT - 1, |wait| {
                std::cmp::Reverse(wait.wait_ms.saturating_sub(wait.median_ms))
            });
            let report_index = (self.now.as_millis() as u64 / REPORT_INTERVAL_MS) as usize;
            others.sort_unstable_by_key(|wait| wait.site);
            others.rotate_left(report_index * REPORTED_SITE_COUNT % others.len());
            senders.truncate(2 * REPORTED_SITE_COUNT);
        }
        listed.sort_by_key(|wait| std::cmp::Reverse(wait.silent_ms));
        listed.truncate(REPORTED_SILENT_COUNT);
        listed.append(&mut senders);
        listed
    }

    pub fn build_report(&self) -> WaitReport {
        let count_demands = |predicate: &dyn Fn(&Demand) -> bool| self.demands.iter().filter(|d| predicate(d)).count();
        let states = self.demands.iter().map(|demand| (demand, &self.states[&demand.site]));
        let live: Vec<_> =
            states.filter(|(_, state)| self.is_recent(state.responded_at.max(state.fragment_at))).collect();
        let runs = live.chunk_by(|(left, _), (right, _)| left.member_index + 1 == right.member_index);
        let responsive_count = live.iter().filter(|(_, state)| self.is_recent(state.responded_at)).count();
        let are_others_served = self.is_recent(self.delivered_at)
            && are_others_responsive(responsive_count, count_demands(&|demand| demand.is_connected));
        let waits = self.build_waits();
        let delayed = live.iter().filter(|(_, state)| self.is_recent(state.fragment_at));
        let current_reconnection_time = delayed.map(|(_, state)| state.reconnection_time).max().unwrap_or_default();
        WaitReport {
            expected_count: self.demands.len() as u32,
            responsive_count: responsive_count as u32,
            responsive_ranges: runs.map(|run| (run[0].0.site, run[run.len() - 1].0.site)).collect(),
            awaited_count: waits.len() as u32,
            total_rate: if self.now.is_zero() { 0 } else { self.total_rate.compute_rate(0) as u64 },
            is_receiving: self.is_recent(self.received_at),
            is_congested: self.is_recent(self.received_at) && !are_others_served,
            is_link_suspect: true,
            reconnection_ms: self.reconnection_time.min(MAX_RECONNECTION_TIME).as_millis() as u64,
            current_reconnection_ms: current_reconnection_time.as_millis() as u64,
            waits: self.select_reported_waits(waits),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const TICK: WaitTick =
        WaitTick { elapsed: Duration::from_millis(50), ingress_bytes: 0, share_bytes: 100_000, is_throttled: false };

    /// Site `i` sends `payload_bytes[i]` in each tick. It is silent for `Some(0)`, and only answers pings for `None`.
    fn run_for(tracker: &mut WaitTracker, duration_ms: u64, payload_bytes: &[Option<u64>], tick: WaitTick) {
        let sites = || (0..).map(SiteId).zip(payload_bytes);
        let ingress_bytes = tick.ingress_bytes + payload_bytes.iter().flatten().sum::<u64>();
        for _ in 0..duration_ms / 50 {
            for (site, bytes) in sites() {
                match bytes {
                    None => tracker.record_pong(site),
                    Some(0) => {}
                    Some(byte_count) => tracker.record_payload(site, *byte_count),
                }
            }
            let build_demand = |(site, bytes): (SiteId, &Option<u64>)| {
                let remaining_bytes =
                    tick.share_bytes - tracker.states.get(&site).map_or(0, |state| state.delivered_bytes);
                Demand {
                    site,
                    member_index: site.0 as usize,
                    is_connected: true,
                    is_awaited: bytes.is_some(),
                    remaining_bytes,
                }
            };
            tracker.advance_time(WaitTick { ingress_bytes, ..tick }, sites().map(build_demand).collect());
        }
    }

    #[test]
    fn report_the_slowest_sites_always_and_the_others_in_rotation() {
        let (mut tracker, mut reported_sites) = (WaitTracker::default(), BTreeSet::new());
        let payload_bytes: Vec<_> = (1..=40).map(Some).collect();
        run_for(&mut tracker, 10_000, &payload_bytes, TICK);
        for _ in 0..4 {
            run_for(&mut tracker, REPORT_INTERVAL_MS, &payload_bytes, TICK);
            let sites: BTreeSet<_> = tracker.build_report().waits.iter().map(|wait| wait.site.0).collect();
            assert!(sites.len() == 16 && (0..8).all(|site| sites.contains(&site)), "{sites:?}");
            reported_sites.extend(sites);
        }
        assert_eq!(reported_sites.len(), 40);
    }

    #[test]
    fn run_the_clock_across_disconnections_and_only_while_bytes_are_outstanding() {
        let mut tracker = WaitTracker::default();
        run_for(&mut tracker, 2000, &[Some(10), Some(100), Some(100)], TICK);
        let demand =
            Demand { site: SiteId(0), member_index: 0, is_connected: false, is_awaited: true, remaining_bytes: 1 };
        (0..60).for_each(|_| tracker.advance_time(TICK, vec![demand]));
        run_for(&mut tracker, 60_000, &[None; 3], TICK);
        run_for(&mut tracker, 1000, &[Some(10), None, None], TICK);
        let wait = tracker.build_report().waits[0];
        assert_eq!((wait.wait_ms, wait.silent_ms, wait.median_ms), (6000, 50, 350));
    }

    #[test]
    fn end_the_silence_but_not_the_wait_with_a_fragment() {
        let mut tracker = WaitTracker::default();
        for _ in 0..20 {
            tracker.record_fragment(SiteId(0), Duration::ZERO);
            run_for(&mut tracker, 1000, &[Some(0)], TICK);
        }
        let WaitReport { responsive_ranges, waits, .. } = tracker.build_report();
        assert_eq!((responsive_ranges.len(), waits[0].silent_ms, waits[0].wait_ms), (1, 1000, 20_000));
    }

    #[test]
    fn report_the_current_reconnection_time_only_while_a_pong_is_overdue() {
        let mut tracker = WaitTracker::default();
        tracker.record_fragment(SiteId(0), Duration::from_secs(20));
        for (elapsed_ms, expected_ms) in [(1000, 60_000), (2000, 0)] {
            run_for(&mut tracker, elapsed_ms, &[Some(10)], TICK);
            assert_eq!(tracker.build_report().current_reconnection_ms, expected_ms);
        }
    }

    #[test]
    fn report_a_bounded_reconnection_time_for_the_slowest_path() {
        let mut tracker = WaitTracker::default();
        for (path_seconds, expected_ms) in [(4, 12_000), (1, 12_000), (60, 30_000)] {
            tracker.record_fragment(SiteId(0), Duration::from_secs(path_seconds));
            assert_eq!(tracker.build_report().reconnection_ms, expected_ms);
        }
    }

    #[test]
    fn stop_only_the_clocks_of_sites_that_the_aggregator_throttles() {
        let mut tracker = WaitTracker::default();
        run_for(&mut tracker, 20_000, &[Some(1), Some(100), Some(100)], WaitTick { is_throttled: true, ..TICK });
        let waits = tracker.build_report().waits;
        assert!(matches!(waits[..], [SiteWait { site: SiteId(0), wait_ms: 19_500.., .. }]), "{waits:?}");
    }

    #[test]
    fn stop_the_clock_of_the_last_site_in_the_queue_of_a_throttled_aggregator() {
        let (mut tracker, tick) = (WaitTracker::default(), WaitTick { is_throttled: true, ..TICK });
        for _ in 0..50 {
            run_for(&mut tracker, 200, &[vec![Some(0)], vec![Some(100); 8]].concat(), tick);
            run_for(&mut tracker, 150, &[vec![Some(0)], vec![None; 8]].concat(), tick);
            run_for(&mut tracker, 50, &[vec![Some(400)], vec![None; 8]].concat(), tick);
        }
        let wait_time = tracker.states[&SiteId(0)].wait_time;
        assert!(wait_time < Duration::from_millis(400), "the clock ran for {wait_time:?}, beyond the first block");
    }

    #[test]
    fn report_the_ranges_of_the_sites_that_send_payloads_or_pongs() {
        let mut tracker = WaitTracker::default();
        run_for(&mut tracker, 3000, &[Some(10), None, Some(0), None, Some(0)], TICK);
        assert_eq!(tracker.build_report().responsive_ranges, [(SiteId(0), SiteId(1)), (SiteId(3), SiteId(3))]);
    }

    #[test]
    fn count_the_bytes_of_an_added_slice_as_resends() {
        let mut tracker = WaitTracker::default();
        for (share_bytes, expected_fraction) in [(100_000, 0.0), (150_000, 0.5), (50_000, 0.0)] {
            run_for(&mut tracker, 1000, &[Some(10)], WaitTick { share_bytes, ..TICK });
            assert_eq!(tracker.build_report().waits[0].resend_fraction, expected_fraction);
        }
    }

    #[test]
    fn report_congestion_while_bytes_arrive_that_may_delay_the_site() {
        let cases: [(&[_], _, _); 5] = [
            (&[Some(0), None, None], 0, false),
            (&[Some(0), Some(100), None], 100, false),
            (&[Some(0), None, None], 100, true),
            (&[Some(0), Some(0), Some(0)], 100, true),
            (&[Some(0), Some(0), Some(0), Some(100)], 0, true),
        ];
        for (payload_bytes, ingress_bytes, is_congested) in cases {
            let mut tracker = WaitTracker::default();
            run_for(&mut tracker, 20_000, payload_bytes, WaitTick { ingress_bytes, ..TICK });
            let report = tracker.build_report();
            assert_eq!((report.waits[0].silent_ms, report.is_congested), (20_000, is_congested), "{payload_bytes:?}");
        }
    }
}
