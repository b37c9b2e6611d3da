//! The deadline, with the aggregators' real wait trackers and scripted uploads.

use std::time::Duration;

use super::*;
use crate::protocol::control::RoundOptions;
use crate::protocol::report::SiteWait;
use crate::site_waits::{Demand, WaitTick, WaitTracker};

const SHARE_BYTES: u64 = 1_200_000;
const OVERTIME_DROP: ErrorCode = ErrorCode::DroppedOvertime;
const SLOW_DROP: ErrorCode = ErrorCode::DroppedSlow;

#[derive(Clone, Copy)]
pub(super) enum Activity {
    /// At the rate at which the whole share takes this many seconds.
    Sending(u64),
    Disconnected,
    /// It sends heartbeats while its handshake waits.
    Connecting,
    WithoutCredit,
}

/// A round of eight sites by default. The deadline is 200 s, the overtime 100 s and the site timeout 30 s.
pub(super) struct Uploads {
    pub(super) harness: Harness,
    tracker: WaitTracker,
    remaining_bytes: Vec<u64>,
    second: u64,
    /// This many aggregators have received all bytes, and wait for no site.
    finished_count: usize,
    /// The second, the site and the reason.
    drops: Vec<(u64, u64, ErrorCode)>,
}

impl Uploads {
    fn new() -> Self {
        Self::with_options(8, 100_000, 2)
    }

    fn with_options(site_count: u64, overtime_ms: u64, min_sites: u32) -> Self {
        Self::with_aggregators(2, site_count, overtime_ms, min_sites)
    }

    fn with_aggregators(aggregator_count: usize, site_count: u64, overtime_ms: u64, min_sites: u32) -> Self {
        let mut harness = Harness::new(site_count, aggregator_count, aggregator_count as u32);
        harness.scripts.iter_mut().for_each(|script| script.resources.upload_connection_limit = 1000);
        let (cutoff_ms, deadline_ms, max_overtime_ms) = (150_000, 200_000, Some(overtime_ms));
        harness.fixture.open_round(RoundOptions {
            cutoff_ms,
            deadline_ms,
            max_overtime_ms,
            min_sites,
            ..build_options(None)
        });
        Self {
            harness,
            tracker: WaitTracker::default(),
            remaining_bytes: vec![SHARE_BYTES; site_count as usize],
            second: 0,
            finished_count: 0,
            drops: Vec::new(),
        }
    }

    fn offer_all(mut self) -> Self {
        self.harness.fixture.offer_updates(1..=self.remaining_bytes.len() as u64);
        self
    }

    pub(super) fn start_all() -> Self {
        Self::new().offer_all()
    }

    /// `get_activity` takes the site and the second.
    pub(super) fn run_for(&mut self, seconds: u64, get_activity: impl Fn(u64, u64) -> Activity) {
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
                    self.tracker.record_payload(site, byte_count);
                }
                if is_connected {
                    self.tracker.record_pong(site);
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
            self.tracker.advance_time(
                WaitTick { elapsed, ingress_bytes, share_bytes: SHARE_BYTES, is_throttled: false },
                demands,
            );
            self.harness
                .scripts
                .iter_mut()
                .for_each(|script| script.progress.wait_report = self.tracker.build_report());
            for Script { progress, .. } in &mut self.harness.scripts[..self.finished_count] {
                (progress.wait_report.awaited_count, progress.wait_report.waits) = (0, Vec::new());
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
fn leave_the_wait_for_a_first_connection_out_of_the_lag() {
    for (upload_seconds, expected) in [(190, vec![]), (2000, vec![(2, SLOW_DROP)])] {
        let mut uploads = Uploads::start_all();
        uploads.run_for(400, |site, second| match (site, second) {
            (2, ..=25) => Activity::Connecting,
            (2, _) => Activity::Sending(upload_seconds),
            _ => Activity::Sending(60),
        });
        assert_eq!(uploads.harness.list_drops(), expected);
    }
}

#[test]
fn drop_sites_at_the_end_of_their_allowance_without_an_overtime() {
    for slow_count in [1, 3] {
        let mut uploads = Uploads::with_options(8, 0, 2).offer_all();
        uploads.run_for(250, |site, _| Activity::Sending(if site <= slow_count { 220 } else { 100 }));
        assert_eq!(uploads.drops, Vec::from_iter((1..=slow_count).map(|site| (200, site, OVERTIME_DROP))));
    }
}

#[test]
fn state_both_rates_for_the_whole_update() {
    let mut uploads = Uploads::start_all();
    uploads.run_for(250, |site, _| Activity::Sending(if site == 2 { 280 } else { 100 }));
    let message = &uploads.harness.fixture.get_round().refusals[&SiteId(2)].message;
    // The update has 4.2 MB.
    assert!(message.contains("arrived at 15.3 KB/s") && message.contains("3m20s required 21.0 KB/s"), "{message}");
}

/// A report lists only 16 of the sending sites.
#[test]
fn drop_at_most_one_site_in_twenty_before_the_overtime_ends() {
    for (slow_count, code, seconds) in [(20, SLOW_DROP, 30..100), (21, OVERTIME_DROP, 300..305)] {
        let mut uploads = Uploads::with_options(400, 100_000, 2).offer_all();
        uploads.run_for(305, |site, _| Activity::Sending(if site <= slow_count { 2000 } else { 60 }));
        assert_eq!(uploads.harness.list_drops(), Vec::from_iter((1..=slow_count).map(|site| (site, code))));
        assert!(uploads.drops.iter().all(|(second, ..)| seconds.contains(second)), "{:?}", uploads.drops);
    }
}

#[test]
fn keep_the_last_sites_of_a_round_in_which_others_have_finished_late() {
    assert_eq!(list_drops(|site, _| Activity::Sending(if site == 2 { 295 } else { 215 })), []);
}

#[test]
fn drop_a_site_that_would_miss_the_overtime_although_all_miss_the_deadline() {
    let drops = list_drops(|site, _| Activity::Sending(if site == 2 { 2000 } else { 250 }));
    assert_eq!(drops, [(251, 2, SLOW_DROP)]);
}

#[test]
fn drop_a_site_of_a_small_round_early_only_if_it_would_miss_the_overtime() {
    for (upload_seconds, expected) in [(280, vec![]), (2000, vec![(2, SLOW_DROP)])] {
        let mut uploads = Uploads::with_options(4, 100_000, 2).offer_all();
        uploads.run_for(400, |site, _| Activity::Sending(if site == 2 { upload_seconds } else { 60 }));
        assert_eq!(uploads.harness.list_drops(), expected);
        assert!(uploads.drops.iter().all(|&(second, ..)| second < 70), "{:?}", uploads.drops);
    }
}

#[test]
fn abort_no_round_by_an_early_drop() {
    let mut uploads = Uploads::with_options(8, 100_000, 8).offer_all();
    uploads.run_for(400, |site, _| Activity::Sending(if site == 2 { 280 } else { 60 }));
    assert_eq!(uploads.drops, []);
}

/// The cluster's links slow down, which looks like slow uplinks of the sites that have yet to send.
#[test]
fn give_the_last_sites_the_overtime_unless_they_are_few() {
    for (last_count, dropped_sites) in [(2, vec![7, 8]), (3, vec![])] {
        let mut uploads = Uploads::start_all();
        uploads.run_for(
            60,
            |site, _| if site <= 8 - last_count { Activity::Sending(50) } else { Activity::WithoutCredit },
        );
        uploads.run_for(340, |_, _| Activity::Sending(280));
        assert_eq!(
            uploads.harness.list_drops(),
            Vec::from_iter(dropped_sites.into_iter().map(|site| (site, SLOW_DROP)))
        );
    }
}

#[test]
fn give_a_site_the_overtime_after_a_pause_if_only_one_aggregator_slows_down() {
    let mut uploads = Uploads::start_all();
    uploads.run_for(
        25,
        |site, second| if site == 1 && second > 1 { Activity::Disconnected } else { Activity::Sending(100) },
    );
    uploads.finished_count = 1;
    uploads.run_for(375, |site, _| Activity::Sending(if site == 1 { 270 } else { 100 }));
    assert_eq!(uploads.drops, []);
}

#[test]
fn drop_sites_that_cannot_finish_once_only_they_remain() {
    let drops = list_drops(|site, _| Activity::Sending(if site <= 2 { 2000 } else { 60 }));
    assert_eq!(drops, [(61, 1, SLOW_DROP), (61, 2, SLOW_DROP)]);
}

#[test]
fn drop_a_site_that_was_slow_everywhere_although_only_one_aggregator_still_waits() {
    let mut uploads = Uploads::start_all();
    for (finished_count, seconds) in [(0, 100), (1, 300)] {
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
fn count_earlier_drops_toward_the_limit_across_a_change_of_leader() {
    let mut uploads = Uploads::start_all();
    for second in 0..600 {
        let slow_site = 2 + uploads.drops.len() as u64;
        if second == 260 {
            uploads.harness.replace_leader();
        }
        uploads.run_for(1, |site, second| match site {
            2..=5 if site == slow_site && second > 170 => Activity::Sending(2000),
            2..=5 => Activity::WithoutCredit,
            _ => Activity::Sending(60),
        });
    }
    assert_eq!(uploads.drops, [(209, 2, SLOW_DROP), (248, 3, SLOW_DROP), (548, 4, OVERTIME_DROP)]);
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
fn drop_a_site_that_reports_progress_while_no_aggregator_receives_from_it() {
    let mut harness = Harness::new(8, 2, 2);
    harness.fixture.open_round(RoundOptions { max_overtime_ms: Some(3_600_000), ..build_options(None) });
    harness.fixture.offer_updates(1..=8);
    let (wait_ms, silent_ms, peak_silent_ms) = (700_000, 700_000, 700_000);
    let wait = SiteWait { site: SiteId(2), wait_ms, silent_ms, peak_silent_ms, ..SiteWait::default() };
    for Script { progress: RoundProgress { wait_report, .. }, .. } in &mut harness.scripts {
        (wait_report.expected_count, wait_report.responsive_count, wait_report.awaited_count) = (8, 7, 1);
        wait_report.waits = vec![wait];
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
            SiteWait { silent_ms, peak_silent_ms: silent_ms, sent_bytes: 1000, remaining_bytes, ..wait },
            SiteWait { sent_bytes: SHARE_BYTES, remaining_bytes, ..wait },
        ];
        for (Script { progress, .. }, wait) in harness.scripts.iter_mut().zip(waits) {
            let wait_report = &mut progress.wait_report;
            (wait_report.expected_count, wait_report.responsive_count, wait_report.awaited_count) = (8, 8, 1);
            wait_report.waits = vec![wait];
        }
        harness.run_scripted(5, |harness, bytes_sent| {
            (1..=8).for_each(|site| _ = harness.poll_site(site, SiteReport { bytes_sent, ..SiteReport::default() }))
        });
        assert_eq!(harness.list_drops(), expected);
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

/// Site 2 needs 190 s of its 200. Both reporting owners have 1.5 times the mean share, so they first get two thirds of their rate.
#[test]
fn keep_a_site_that_divides_its_uplink_equally_among_unequal_shares() {
    let mut uploads = Uploads::with_aggregators(3, 8, 0, 2).offer_all();
    uploads.finished_count = 1;
    let shares = [0, SHARE_BYTES, SHARE_BYTES];
    uploads.harness.scripts.iter_mut().zip(shares).for_each(|(script, bytes)| script.progress.share_bytes = bytes);
    uploads.run_for(199, |site, second| match site {
        2 => Activity::Sending(if second <= 140 { 285 } else { 95 }),
        _ => Activity::Sending(50),
    });
    assert_eq!((uploads.drops, uploads.remaining_bytes[1]), (Vec::new(), 0));
}

#[test]
fn estimate_no_end_from_a_site_that_the_deadline_will_drop() {
    for (upload_seconds, expected_ms) in [(2000, None), (100, Some(45_000..61_000))] {
        let mut uploads = Uploads::start_all();
        uploads.run_for(40, |site, _| Activity::Sending(if site == 2 { upload_seconds } else { 20 }));
        let remaining_ms = uploads.harness.get_status().live_round.unwrap().remaining_ms;
        assert!(uploads.drops.is_empty());
        let is_expected = expected_ms.map_or(remaining_ms.is_none(), |range| range.contains(&remaining_ms.unwrap()));
        assert!(is_expected, "upload_seconds={upload_seconds} remaining_ms={remaining_ms:?}");
    }
}
