//! The deadline, with the aggregators' real lease tables and scripted uploads.

use std::time::Duration;

use super::*;
use crate::lease::{Demand, LeaseTable, LeaseTick};
use crate::protocol::control::RoundOptions;
use crate::protocol::report::SiteWait;

const SHARE_BYTES: u64 = 1_200_000;
const OVERTIME_DROP: ErrorCode = ErrorCode::DroppedOvertime;
const SLOW_DROP: ErrorCode = ErrorCode::DroppedSlow;

#[derive(Clone, Copy)]
enum Activity {
    /// At the rate at which the whole share takes this many seconds.
    Sending(u64),
    Disconnected,
    /// It sends heartbeats while its handshake waits.
    Connecting,
    WithoutCredit,
}

/// A round of eight sites. The deadline is 200 s, the overtime 100 s and the site timeout 30 s.
struct Uploads {
    harness: Harness,
    table: LeaseTable,
    remaining_bytes: [u64; 8],
    second: u64,
    /// This many aggregators have received all bytes, and wait for no site.
    finished_count: usize,
    /// The time that each pong waits in the queue of the aggregators' links.
    pong_delay: Duration,
    /// The second, the site and the reason.
    drops: Vec<(u64, u64, ErrorCode)>,
}

impl Uploads {
    fn new() -> Self {
        Self::with_overtime(100_000)
    }

    fn with_overtime(overtime_ms: u64) -> Self {
        let mut harness = Harness::new(8, 2, 2);
        let (cutoff_ms, deadline_ms, max_overtime_ms) = (150_000, 200_000, Some(overtime_ms));
        harness.fixture.open_round(RoundOptions { cutoff_ms, deadline_ms, max_overtime_ms, ..build_options(None) });
        Self {
            harness,
            table: LeaseTable::default(),
            remaining_bytes: [SHARE_BYTES; 8],
            second: 0,
            finished_count: 0,
            pong_delay: Duration::ZERO,
            drops: Vec::new(),
        }
    }

    fn start_all() -> Self {
        let mut uploads = Self::new();
        uploads.harness.fixture.offer_updates(1..=8);
        uploads
    }

    /// `get_activity` takes the site and the second.
    fn run_for(&mut self, seconds: u64, get_activity: impl Fn(u64, u64) -> Activity) {
        for _ in 0..seconds {
            self.second += 1;
            let (mut demands, mut ingress_bytes) = (Vec::new(), 0);
            for site in self.harness.fixture.get_round().iterate_uploading_sites().collect::<Vec<_>>() {
                let (activity, remaining) =
                    (get_activity(site.0, self.second), &mut self.remaining_bytes[site.0 as usize - 1]);
                let is_awaited = *remaining > 0 && !matches!(activity, Activity::WithoutCredit);
                let is_connected = !matches!(activity, Activity::Disconnected | Activity::Connecting);
                if let (Activity::Sending(seconds), true) = (activity, is_awaited) {
                    let byte_count = SHARE_BYTES.div_ceil(seconds).min(*remaining);
                    (*remaining, ingress_bytes) = (*remaining - byte_count, ingress_bytes + byte_count);
                    self.table.record_payload(site, byte_count);
                }
                if is_connected {
                    self.table.record_pong(site, self.pong_delay);
                }
                if !matches!(activity, Activity::Disconnected) {
                    self.harness.send_heartbeats([site.0]);
                }
                demands.push(Demand {
                    site,
                    member_index: site.0 as usize,
                    is_connected,
                    is_awaited,
                    remaining_bytes: *remaining,
                });
            }
            let elapsed = Duration::from_secs(1);
            self.table.advance_time(
                LeaseTick { elapsed, ingress_bytes, share_bytes: SHARE_BYTES, is_throttled: false },
                demands,
            );
            self.harness.scripts.iter_mut().for_each(|script| script.progress.leases = self.table.build_report());
            for Script { progress, .. } in &mut self.harness.scripts[..self.finished_count] {
                (progress.leases.awaited_count, progress.leases.waits) = (0, Vec::new());
            }
            let previous = self.harness.list_drops();
            self.harness.run_for(1000);
            let drops = self.harness.list_drops().into_iter().filter(|drop| !previous.contains(drop));
            self.drops.extend(drops.map(|(site, code)| (self.second, site, code)));
        }
    }
}

fn list_drops(get_activity: impl Fn(u64, u64) -> Activity) -> Vec<(u64, u64, ErrorCode)> {
    let mut uploads = Uploads::start_all();
    uploads.run_for(400, get_activity);
    uploads.drops
}

/// Site 2 has `activity`. The others send for 50 s each in turn, so that it is not the only one left before 350 s.
fn select_activity(site: u64, second: u64, activity: Activity) -> Activity {
    match site {
        2 => activity,
        _ if second <= (site.max(2) - 2) * 50 => Activity::WithoutCredit,
        _ => Activity::Sending(50),
    }
}

#[test]
fn drop_a_slow_site_at_the_end_of_its_allowance() {
    for (credit_second, upload_seconds, expected) in
        [(0, 190, None), (0, 250, Some(200)), (60, 190, None), (60, 250, Some(260))]
    {
        let drops = list_drops(|site, second| {
            let activity =
                if second > credit_second { Activity::Sending(upload_seconds) } else { Activity::WithoutCredit };
            select_activity(site, second, activity)
        });
        assert_eq!(drops, Vec::from_iter(expected.map(|second| (second, 2, SLOW_DROP))));
    }
}

#[test]
fn count_the_wait_for_a_first_connection_once() {
    for (connection_second, upload_seconds, expected) in [(60, 2000, SLOW_DROP), (195, 10, OVERTIME_DROP)] {
        let mut uploads = Uploads::with_overtime(0);
        uploads.harness.fixture.offer_updates(1..=8);
        uploads.run_for(250, |site, second| {
            let is_connected = second > connection_second;
            let activity = if is_connected { Activity::Sending(upload_seconds) } else { Activity::Connecting };
            select_activity(site, second, activity)
        });
        assert_eq!(uploads.drops, [(200, 2, expected)]);
    }
}

#[test]
fn drop_sites_that_cannot_finish_once_only_they_remain() {
    let drops = list_drops(|site, _| Activity::Sending(if site <= 2 { 2000 } else { 60 }));
    assert_eq!(drops, [(61, 1, SLOW_DROP), (61, 2, SLOW_DROP)]);
}

#[test]
fn drop_a_site_that_was_slow_everywhere_although_only_one_aggregator_still_waits() {
    let mut uploads = Uploads::start_all();
    for (finished_count, seconds) in [(0, 20), (1, 380)] {
        uploads.finished_count = finished_count;
        uploads.run_for(seconds, |site, _| Activity::Sending(if site == 2 { 280 } else { 10 }));
    }
    assert!(matches!(uploads.drops[..], [(..200, 2, SLOW_DROP)]), "{:?}", uploads.drops);
}

#[test]
fn drop_a_site_that_slows_down_alone_at_one_aggregator_only_if_the_overtime_cannot_suffice() {
    for (upload_seconds, expected) in [(280, vec![]), (2000, vec![(2, SLOW_DROP)])] {
        let mut uploads = Uploads { finished_count: 1, ..Uploads::start_all() };
        uploads.run_for(400, |site, second| match (site, second) {
            (2, ..=60) => Activity::WithoutCredit,
            (2, _) => Activity::Sending(upload_seconds),
            _ => Activity::Sending(10),
        });
        assert_eq!(uploads.harness.list_drops(), expected);
        assert!(uploads.drops.iter().all(|&(second, ..)| second < 200), "{:?}", uploads.drops);
    }
}

#[test]
fn drop_slow_sites_that_send_in_turn_within_a_site_timeout_of_the_deadline() {
    let mut uploads = Uploads::start_all();
    for _ in 0..300 {
        let slow_site = 2 + uploads.drops.len() as u64;
        uploads.run_for(1, |site, second| match site {
            2..=5 if site == slow_site && second > 170 => Activity::Sending(2000),
            2..=5 => Activity::WithoutCredit,
            _ => Activity::Sending(60),
        });
    }
    let is_punctual = |&(second, _, code): &(u64, u64, ErrorCode)| second <= 230 && code == SLOW_DROP;
    assert!(uploads.drops.len() == 4 && uploads.drops.iter().all(is_punctual), "{:?}", uploads.drops);
}

#[test]
fn keep_a_site_that_pauses_after_a_slow_one_was_dropped() {
    let drops = list_drops(|site, second| match (site, second) {
        (2, 171..) => Activity::Sending(2000),
        (3, 211..=230) => Activity::Disconnected,
        (3, 231..) | (1 | 4.., _) => Activity::Sending(60),
        _ => Activity::WithoutCredit,
    });
    assert!(matches!(drops[..], [(_, 2, SLOW_DROP)]), "{drops:?}");
}

#[test]
fn blame_a_site_that_is_slow_at_one_aggregator_only_if_others_are_faster_there() {
    for (total_rate, expected) in [(100, vec![]), (1000, vec![(2, SLOW_DROP)])] {
        let mut harness = Harness::new(8, 4, 4);
        let options = RoundOptions { max_overtime_ms: Some(600_000), ..build_options(None) };
        harness.fixture.open_round(options);
        harness.fixture.offer_updates(1..=8);
        let wait =
            SiteWait { site: SiteId(2), is_connected: true, wait_ms: 700_000, recent_rate: 100, ..SiteWait::default() };
        let leases = &mut harness.scripts[0].progress.leases;
        (leases.expected_count, leases.responsive_count, leases.awaited_count) = (8, 8, 1);
        (leases.total_rate, leases.waits) = (total_rate, vec![wait]);
        harness.run_scripted(2, |harness, _| harness.send_heartbeats(1..=8));
        assert_eq!(harness.list_drops(), expected);
    }
}

#[test]
fn drop_a_site_that_reports_progress_while_no_aggregator_receives_from_it() {
    let mut harness = Harness::new(8, 2, 2);
    harness.fixture.open_round(RoundOptions { max_overtime_ms: Some(3_600_000), ..build_options(None) });
    harness.fixture.offer_updates(1..=8);
    let (wait_ms, silent_ms, peak_silent_ms) = (700_000, 700_000, 700_000);
    let wait = SiteWait { site: SiteId(2), wait_ms, silent_ms, peak_silent_ms, ..SiteWait::default() };
    for Script { progress: RoundProgress { leases, .. }, .. } in &mut harness.scripts {
        (leases.expected_count, leases.responsive_count, leases.awaited_count) = (8, 7, 1);
        leases.waits = vec![wait];
    }
    harness.run_scripted(3, |harness, bytes_sent| {
        (1..=8).for_each(|site| _ = harness.poll_site(site, SiteReport { bytes_sent, ..SiteReport::default() }))
    });
    assert_eq!(harness.list_drops(), [(2, SLOW_DROP)]);
}

#[test]
fn predict_no_overrun_from_a_stalled_path_while_the_site_sends_to_another_aggregator() {
    for (silent_ms, expected) in [(0, vec![(2, SLOW_DROP)]), (40_000, vec![])] {
        let mut harness = Harness::new(8, 2, 2);
        harness.start_round(None);
        let (site, remaining_bytes) = (SiteId(2), SHARE_BYTES);
        let wait = SiteWait { site, is_connected: true, wait_ms: 40_000, median_ms: 100, ..SiteWait::default() };
        let waits = [
            SiteWait { silent_ms, sent_bytes: 1000, remaining_bytes, ..wait },
            SiteWait { sent_bytes: SHARE_BYTES, remaining_bytes, ..wait },
        ];
        for (Script { progress, .. }, wait) in harness.scripts.iter_mut().zip(waits) {
            let leases = &mut progress.leases;
            (leases.expected_count, leases.responsive_count, leases.awaited_count) = (8, 8, 1);
            leases.waits = vec![wait];
        }
        harness.run_scripted(5, |harness, bytes_sent| {
            (1..=8).for_each(|site| _ = harness.poll_site(site, SiteReport { bytes_sent, ..SiteReport::default() }))
        });
        assert_eq!(harness.list_drops(), expected);
    }
}

#[test]
fn give_the_last_sites_the_overtime_while_the_other_sites_pongs_are_queued() {
    for (pong_delay_ms, upload_seconds, expected) in
        [(0, 280, Some(SLOW_DROP)), (100, 280, None), (100, 2000, Some(OVERTIME_DROP))]
    {
        let mut uploads = Uploads::start_all();
        uploads.run_for(20, |site, _| if site < 7 { Activity::Sending(10) } else { Activity::WithoutCredit });
        uploads.pong_delay = Duration::from_millis(pong_delay_ms);
        uploads.run_for(380, |_, _| Activity::Sending(upload_seconds));
        assert_eq!(
            uploads.harness.list_drops(),
            Vec::from_iter(expected.into_iter().flat_map(|code| [(7, code), (8, code)]))
        );
    }
}

#[test]
#[should_panic(expected = "known bug N185")]
fn give_a_site_the_overtime_after_one_pause_while_the_other_sites_pongs_are_queued() {
    let mut uploads = Uploads::start_all();
    uploads.run_for(
        12,
        |site, second| if site == 1 && second > 1 { Activity::Disconnected } else { Activity::Sending(10) },
    );
    uploads.pong_delay = Duration::from_millis(100);
    uploads.run_for(380, |_, _| Activity::Sending(290));
    assert!(uploads.drops.is_empty(), "known bug N185: {:?}", uploads.drops);
}

#[test]
fn give_several_last_sites_the_overtime_while_the_other_sites_pongs_are_queued() {
    for (pong_delay_ms, expected_count) in [(0, 3), (100, 0)] {
        let mut uploads = Uploads::start_all();
        uploads.run_for(20, |site, _| if site < 6 { Activity::Sending(10) } else { Activity::WithoutCredit });
        uploads.pong_delay = Duration::from_millis(pong_delay_ms);
        uploads.run_for(3, |_, _| Activity::WithoutCredit);
        uploads.run_for(380, |_, _| Activity::Sending(280));
        assert_eq!(uploads.harness.list_drops(), Vec::from_iter((6..6 + expected_count).map(|site| (site, SLOW_DROP))));
    }
}

#[test]
#[should_panic(expected = "known bug N186")]
fn give_the_overtime_to_a_site_that_starts_as_the_links_slow_down() {
    let mut uploads = Uploads::start_all();
    uploads.run_for(24, |site, second| match (site, second) {
        (..5, _) | (5..8, 7..) => Activity::Sending(20),
        _ => Activity::WithoutCredit,
    });
    uploads.pong_delay = Duration::from_millis(100);
    uploads.run_for(380, |_, _| Activity::Sending(280));
    assert!(uploads.drops.is_empty(), "known bug N186: {:?}", uploads.drops);
}

#[test]
fn blame_the_last_site_without_overtime_unless_the_other_sites_pongs_are_queued() {
    for (pong_delay_ms, expected) in [(0, SLOW_DROP), (100, OVERTIME_DROP)] {
        let mut uploads = Uploads::with_overtime(0);
        uploads.harness.fixture.offer_updates(1..=8);
        uploads.run_for(20, |site, _| if site < 8 { Activity::Sending(10) } else { Activity::WithoutCredit });
        uploads.pong_delay = Duration::from_millis(pong_delay_ms);
        uploads.run_for(380, |_, _| Activity::Sending(280));
        assert_eq!(uploads.harness.list_drops(), [(8, expected)]);
    }
}

#[test]
fn keep_the_last_site_while_it_can_finish() {
    assert_eq!(list_drops(|site, _| Activity::Sending(if site == 2 { 195 } else { 10 })), []);
    let get_recovered_seconds = |second| if second < 55 { 2000 } else { 60 };
    assert_eq!(
        list_drops(|site, second| Activity::Sending(if site == 2 { get_recovered_seconds(second) } else { 60 })),
        []
    );
}

#[test]
fn drop_equally_slow_sites_only_after_the_overtime() {
    assert_eq!(list_drops(|site, _| Activity::Sending(280 + site)), []);
    let expected: Vec<_> = (1..=8).map(|site| (300, site, OVERTIME_DROP)).collect();
    assert_eq!(list_drops(|site, _| Activity::Sending(2000 + 200 * site)), expected);
}

#[test]
fn keep_the_clock_and_the_offer_time_across_restarts_and_changes_of_leader() {
    let mut uploads = Uploads::new();
    uploads.harness.fixture.offer_updates([1, 3, 4, 5, 6, 7, 8]);
    for step in 0..12 {
        if step == 4 {
            uploads.harness.fixture.offer_updates([2]);
        }
        uploads.run_for(25, |site, second| {
            select_activity(site, second, if second % 5 == 0 { Activity::Sending(50) } else { Activity::Disconnected })
        });
        uploads.harness.replace_leader();
    }
    assert!(matches!(uploads.drops[..], [(200..=201, 2, SLOW_DROP)]), "{:?}", uploads.drops);
}

#[test]
fn extend_the_allowance_in_proportion_to_resends() {
    for (upload_seconds, expected) in [(190, vec![]), (250, vec![(300, 2, SLOW_DROP)])] {
        let mut uploads = Uploads::start_all();
        for (seconds, resent_bytes) in [(150, SHARE_BYTES / 2), (250, 0)] {
            uploads.run_for(seconds, |site, second| select_activity(site, second, Activity::Sending(upload_seconds)));
            uploads.remaining_bytes[1] += resent_bytes;
        }
        assert_eq!(uploads.drops, expected);
    }
}

#[test]
fn gap_in_new_connections_postpones_the_closing_for_a_bounded_time() {
    for (gap_at_cutoff_ms, is_outage) in [(2000, false), (4000, true)] {
        let mut harness = Harness::new(2, 2, 2);
        harness.fixture.open_round(crate::protocol::control::RoundOptions { cutoff_ms: 5100, ..build_options(None) });
        harness.fixture.offer_updates([1]);
        let accepted_at_ms = harness.fixture.get_round().cutoff_at_ms - gap_at_cutoff_ms;
        for _ in 0..200 {
            harness.run_for(200);
            let Fixture { state, now_ms } = &harness.fixture;
            harness.leader.record_confirmation(state, *now_ms..*now_ms, *now_ms);
            harness.leader.record_last_connection(state, accepted_at_ms);
        }
        let round = harness.fixture.get_round();
        assert_ne!(round.state, crate::protocol::view::RoundState::Open);
        assert_eq!(round.outage_ms >= gap_at_cutoff_ms, is_outage, "outage_ms={}", round.outage_ms);
    }
}

#[test]
fn steady_latency_between_coordinators_is_no_outage() {
    let mut harness = Harness::new(2, 2, 2);
    harness.fixture.open_round(crate::protocol::control::RoundOptions { cutoff_ms: 2100, ..build_options(None) });
    harness.fixture.offer_updates([1]);
    for _ in 0..8 {
        let started_at_ms = harness.fixture.now_ms;
        harness.run_for(400);
        let Fixture { state, now_ms } = &harness.fixture;
        harness.leader.record_confirmation(state, started_at_ms..*now_ms, *now_ms);
    }
    let round = harness.fixture.get_round();
    assert_eq!((round.state, round.outage_ms), (crate::protocol::view::RoundState::Closed, 0));
}
