//! Targets, suspects and drops.

use std::collections::BTreeMap;

use super::*;
use crate::leader::Topic;
use crate::protocol::report::{SiteWait, WaitReport};

impl Harness {
    /// Runs for `seconds`. `script_second` is called before each with the milliseconds that will have passed.
    pub(super) fn run_scripted(&mut self, seconds: u64, script_second: impl Fn(&mut Self, u64)) {
        for second in 1..=seconds {
            script_second(self, second * 1000);
            self.run_for(1000);
        }
    }

    pub(super) fn set_silence(&mut self, index: usize, sites: &[u64], silent_ms: u64) {
        let build_wait = |&site| SiteWait { site: SiteId(site), is_connected: true, silent_ms, ..SiteWait::default() };
        let expected_count = self.fixture.state.sites.len() as u32;
        self.scripts[index].progress.wait_report = WaitReport {
            expected_count,
            responsive_count: expected_count - sites.len() as u32,
            waits: sites.iter().map(build_wait).collect(),
            ..WaitReport::default()
        };
    }

    pub(super) fn send_heartbeats(&mut self, sites: impl IntoIterator<Item = u64>) {
        sites.into_iter().for_each(|site| _ = self.poll_site(site, SiteReport::default()));
    }

    fn has_moved_slices(&self) -> bool {
        self.proposals.iter().any(|command| matches!(command, Command::MoveSlices(_)))
    }

    pub(super) fn list_drops(&self) -> Vec<(u64, ErrorCode)> {
        self.fixture.get_round().refusals.iter().map(|(site, error)| (site.0, error.code)).collect()
    }
}

fn start_harness() -> Harness {
    let mut harness = Harness::new(3, 4, 4);
    harness.start_round(None);
    harness
}

pub(super) fn build_unreachable_report(indexes: &[usize]) -> SiteReport {
    let unreachable = indexes.iter().map(|&index| get_name(index)).collect();
    SiteReport { unreachable, reachable_count: 4 - indexes.len() as u32, ..SiteReport::default() }
}

#[test]
fn suspect_silent_site_and_drop_it_at_the_timeout() {
    for present_sites in [&[1, 3][..], &[1, 2, 3]] {
        let mut harness = start_harness();
        harness.run_scripted(31, |harness, elapsed_ms| {
            if (9000..=29_000).contains(&elapsed_ms) {
                assert_eq!(harness.leader.live.as_ref().unwrap().sites.suspects, [SiteId(2)]);
                assert_eq!(harness.list_drops(), []);
            }
            harness.send_heartbeats(present_sites.iter().copied());
            harness.set_silence(0, &[2], elapsed_ms);
        });
        assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedSilent)]);
    }
}

#[test]
fn keep_a_silent_site_longer_only_while_a_path_has_a_long_queue() {
    // The reconnection time, the end of the queue, and the time of the drop.
    let cases = [(30, 200, 30), (50, 200, 60), (180, 200, 120), (180, 40, 60)];
    for (reconnection_seconds, queue_seconds, drop_seconds) in cases {
        for present_sites in [&[1, 3][..], &[1, 2, 3]] {
            let mut harness = start_harness();
            harness.run_scripted(drop_seconds + 3, |harness, elapsed_ms| {
                assert!(elapsed_ms > 1000 * (drop_seconds - 8) || harness.list_drops().is_empty(), "{elapsed_ms} ms");
                harness.send_heartbeats(present_sites.iter().copied());
                harness.set_silence(0, &[2], elapsed_ms);
                harness.scripts[1].progress.wait_report.current_reconnection_ms =
                    if elapsed_ms <= 1000 * queue_seconds { 1000 * reconnection_seconds } else { 0 };
            });
            assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedSilent)], "drop_seconds={drop_seconds}");
        }
    }
}

#[test]
fn drop_a_site_that_was_lost_before_its_turn_soon_after_it() {
    let mut harness = start_harness();
    harness.run_scripted(33, |harness, elapsed_ms| {
        harness.send_heartbeats([1, 3]);
        if elapsed_ms > 30_000 {
            harness.set_silence(0, &[2], elapsed_ms - 30_000);
        }
    });
    assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedSilent)]);
}

#[test]
fn keep_an_absent_site_while_hundreds_of_others_wait_for_their_handshakes() {
    let mut harness = start_harness();
    for (responsive_count, expected) in [(100, vec![]), (499, vec![(2, ErrorCode::DroppedSilent)])] {
        harness.run_scripted(32, |harness, elapsed_ms| {
            harness.send_heartbeats([1, 3]);
            harness.set_silence(0, &[2], elapsed_ms);
            let wait_report = &mut harness.scripts[0].progress.wait_report;
            (wait_report.responsive_count, wait_report.expected_count) = (responsive_count, 600);
        });
        assert_eq!(harness.list_drops(), expected);
    }
}

#[test]
fn keep_a_site_without_heartbeats_until_its_payloads_stop() {
    let mut harness = start_harness();
    harness.replace_leader();
    harness.run_scripted(132, |harness, elapsed_ms| {
        assert!(elapsed_ms > 129_000 || harness.list_drops().is_empty(), "{elapsed_ms} ms");
        harness.send_heartbeats([1, 3]);
        let payload_count = elapsed_ms.min(100_000) / 4000;
        harness.set_silence(0, &[2], elapsed_ms);
        harness.set_silence(1, &[2], elapsed_ms - 4000 * payload_count);
        if elapsed_ms - 4000 * payload_count < 2000 {
            harness.scripts[1].progress.wait_report.responsive_ranges = vec![(SiteId(1), SiteId(3))];
        }
    });
    assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedSilent)]);
}

#[test]
fn keep_a_site_without_heartbeats_longer_while_any_aggregator_receives_from_it() {
    let mut harness = start_harness();
    harness.scripts[1].progress.wait_report.responsive_ranges = vec![(SiteId(1), SiteId(3))];
    harness.run_scripted(122, |harness, elapsed_ms| {
        assert!(elapsed_ms > 110_000 || harness.list_drops().is_empty(), "{elapsed_ms} ms");
        harness.send_heartbeats([1, 3]);
        harness.set_silence(0, &[2], elapsed_ms);
    });
    assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedUnreachable)]);
}

#[test]
fn keep_an_absent_site_longer_after_most_reports_were_late() {
    let mut harness = start_harness();
    harness.run_scripted(46, |harness, elapsed_ms| {
        assert!(elapsed_ms > 40_000 || harness.list_drops().is_empty(), "{elapsed_ms} ms");
        harness.scripts.iter_mut().for_each(|script| script.is_silent = elapsed_ms == 10_000);
        harness.send_heartbeats([1, 3]);
        harness.set_silence(0, &[2], elapsed_ms);
    });
    assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedSilent)]);
}

#[test]
fn keep_site_without_heartbeat_that_nobody_waits_for() {
    let mut harness = start_harness();
    harness.run_for(100_000);
    assert_eq!(harness.list_drops(), []);
}

#[test]
fn restart_timers_and_extend_deadline_after_time_without_a_leader() {
    let mut harness = start_harness();
    let deadline_at_ms = harness.fixture.get_round().deadline_at_ms;
    let resumption = crate::cluster::Resumption { clock_offset_ms: 0, served_until_ms: harness.fixture.now_ms };
    harness.fixture.now_ms += 120_000;
    harness.replace_leader();
    harness.leader.resume_service(&harness.fixture.state, resumption);
    harness.run_scripted(20, |harness, elapsed_ms| {
        (0..4).for_each(|index| harness.set_silence(index, &[2], 120_000 + elapsed_ms))
    });
    assert_eq!(harness.list_drops(), []);
    assert!(harness.fixture.get_round().deadline_at_ms >= deadline_at_ms + 120_000);
}

/// The leader admits `return_rate` further sites in each second, and the aggregator waits for the last in that queue.
#[test]
fn keep_sites_that_queue_for_an_overloaded_leader_until_the_deadline() {
    for (first_count, return_rate) in [(64, 1), (600, 1), (64, 0)] {
        let mut harness = Harness::new(1300, 2, 2);
        harness.start_round(None);
        let drop_seconds = if return_rate > 0 { 600 } else { 120 };
        harness.run_scripted(drop_seconds + 3, |harness, elapsed_ms| {
            assert!(elapsed_ms > 1000 * (drop_seconds - 8) || harness.list_drops().is_empty(), "{elapsed_ms} ms");
            harness.send_heartbeats(2..=first_count + return_rate * elapsed_ms / 1000);
            harness.set_silence(0, &[1], elapsed_ms);
        });
        assert_eq!(harness.list_drops()[0], (1, ErrorCode::DroppedSilent));
    }
}

/// Returns the seconds until all `lost_sites` are dropped. Each aggregator has a range of 64 sites, and waits for the
/// lost ones in it.
pub(super) fn measure_outage_seconds(harness: &mut Harness, lost_sites: &[u64]) -> u64 {
    let mut awaited_since = BTreeMap::new();
    for seconds in 1..200 {
        let uploading: Vec<_> = harness.fixture.get_round().iterate_uploading_sites().map(|site| site.0).collect();
        let is_lost = |site: &u64| lost_sites.binary_search(site).is_ok();
        let Some(start) = uploading.iter().position(is_lost) else {
            let expected: Vec<_> = lost_sites.iter().map(|&site| (site, ErrorCode::DroppedSilent)).collect();
            assert_eq!(harness.list_drops(), expected);
            return seconds - 1;
        };
        let range = &uploading[start..uploading.len().min(start + 64)];
        let build_wait = |site| {
            let silent_ms = 1000 * (seconds - *awaited_since.entry(site).or_insert(seconds - 1));
            SiteWait { site: SiteId(site), silent_ms, ..SiteWait::default() }
        };
        let waits: Vec<_> = range.iter().copied().filter(is_lost).map(build_wait).collect();
        let (expected_count, responsive_count) = (range.len() as u32, (range.len() - waits.len()) as u32);
        for Script { progress, .. } in &mut harness.scripts {
            progress.first_needed_site = Some(SiteId(range[0]));
            progress.wait_report =
                WaitReport { expected_count, responsive_count, waits: waits.clone(), ..Default::default() };
        }
        harness.send_heartbeats(uploading.iter().copied().filter(|site| !is_lost(site)));
        harness.run_for(1000);
    }
    panic!("only {} sites were dropped", harness.list_drops().len());
}

/// Sites 1 to 116 of 200 are accepted.
pub(super) fn start_half_accepted_round() -> Harness {
    let mut harness = Harness::new(200, 2, 2);
    harness.start_round(None);
    harness.finish_pass(3);
    assert_eq!(harness.fixture.get_round().accepted_count, 116);
    harness
}

#[test]
fn drop_the_sites_of_an_outage_together_after_one_timeout_at_any_fleet_size() {
    for site_count in [20, 200, 3000] {
        let contiguous: Vec<u64> = (site_count / 4 + 1..=site_count * 7 / 10).collect();
        let interleaved = (1..=site_count).filter(|site| site % 20 < 18 && site % 2 == 1).collect();
        for lost_sites in [contiguous, interleaved] {
            let mut harness = Harness::new(site_count, 2, 2);
            harness.start_round(None);
            let seconds = measure_outage_seconds(&mut harness, &lost_sites);
            assert!((30..=38).contains(&seconds), "{seconds} s with site_count={site_count}");
        }
    }
}

#[test]
fn drop_the_last_sites_within_two_timeouts_once_the_others_are_accepted() {
    for (last_lost_site, expected_seconds) in [(200, 45..=50), (190, 30..=35)] {
        let seconds = measure_outage_seconds(&mut start_half_accepted_round(), &Vec::from_iter(117..=last_lost_site));
        assert!(expected_seconds.contains(&seconds), "{seconds} s");
    }
}

#[test]
fn keep_the_last_site_to_return_from_a_common_pause() {
    let mut harness = start_half_accepted_round();
    (120..=200).for_each(|site| harness.fixture.drop_site(site));
    let is_dropped = |harness: &Harness| harness.fixture.get_round().members[&SiteId(117)].is_dropped;
    harness.run_scripted(35, |harness, elapsed_ms| harness.set_silence(0, &[117], elapsed_ms));
    harness.send_heartbeats(118..=119);
    harness.run_for(500);
    assert!(!is_dropped(&harness));
    harness.run_for(1000);
    assert!(is_dropped(&harness));
}

#[test]
fn keep_the_timeout_of_an_outage_while_a_few_other_sites_restart() {
    let mut harness = Harness::new(3000, 2, 2);
    harness.start_round(None);
    harness.run_scripted(32, |harness, elapsed_ms| {
        harness.send_heartbeats(if elapsed_ms > 28_000 { 1201 } else { 1211 }..=3000);
        harness.set_silence(0, &[1], elapsed_ms);
    });
    assert_eq!(harness.list_drops()[0], (1, ErrorCode::DroppedSilent));
}

#[test]
fn keep_the_sites_of_an_outage_longer_while_only_the_leader_misses_most_live_sites() {
    let mut harness = start_half_accepted_round();
    harness.scripts[1].progress.wait_report.responsive_ranges = vec![(SiteId(161), SiteId(190))];
    harness.run_scripted(122, |harness, elapsed_ms| {
        assert!(elapsed_ms > 110_000 || harness.list_drops().is_empty(), "{elapsed_ms} ms");
        harness.send_heartbeats(191..=200);
        harness.set_silence(0, &[160], elapsed_ms);
    });
    assert_eq!(harness.list_drops(), [(160, ErrorCode::DroppedSilent)]);
}

#[test]
fn drop_sites_whose_own_rate_limits_miss_the_deadline() {
    let mut harness = start_harness();
    harness.run_scripted(601, |harness, _| {
        for (site, min_upload_ms) in [(1, 590_000), (2, 610_000), (3, 610_000)] {
            harness.poll_site(site, SiteReport { min_upload_ms, bytes_sent: 1, ..SiteReport::default() });
        }
    });
    assert_eq!(harness.list_drops(), [2, 3].map(|site| (site, ErrorCode::DroppedSlow)));
}

#[test]
fn keep_a_site_that_has_computed_its_upload_time_before_its_first_block() {
    let mut harness = start_harness();
    harness.run_scripted(601, |harness, _| {
        (1..=3)
            .for_each(|site| _ = harness.poll_site(site, SiteReport { min_upload_ms: 610_000, ..Default::default() }));
    });
    assert_eq!(harness.list_drops(), []);
}

#[test]
fn move_slices_of_aggregator_that_two_others_cannot_dial() {
    for (peer_count, expected_slice_count) in [(1, 1), (2, 0)] {
        let mut harness = start_harness();
        harness.run_scripted(4, |harness, elapsed_ms| {
            for script in &mut harness.scripts[..peer_count] {
                script.resources.unreachable_peers = vec![(get_name(3), elapsed_ms)];
            }
        });
        assert_eq!(harness.count_slices()[3], expected_slice_count);
    }
}

#[test]
fn drop_site_with_bad_data() {
    let mut harness = start_harness();
    harness.scripts[1].progress.faults = vec![(SiteId(3), "wrong bytes".into())];
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.list_drops(), [(3, ErrorCode::DroppedBadData)]);
}

fn run_with_path_failures(sites: &[u64], indexes: &[usize]) -> Harness {
    let mut harness = start_harness();
    harness.run_scripted(40, |harness, elapsed_ms| {
        for site in 1..=3 {
            harness.poll_site(site, build_unreachable_report(if sites.contains(&site) { indexes } else { &[] }));
        }
        indexes.iter().for_each(|&index| harness.set_silence(index, sites, elapsed_ms));
    });
    harness
}

#[test]
fn drop_the_one_site_that_cannot_reach_an_aggregator() {
    let harness = run_with_path_failures(&[2], &[1]);
    assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedUnreachable)]);
    assert!(harness.fixture.get_round().refusals[&SiteId(2)].message.contains("public-1:1"));
    assert_eq!(harness.count_slices(), [1, 1, 1, 1]);
}

#[test]
fn move_slices_of_aggregator_that_two_sites_cannot_reach() {
    let harness = run_with_path_failures(&[1, 2], &[1]);
    assert_eq!((harness.list_drops(), harness.count_slices()[1]), (vec![], 0));
}

#[test]
fn keep_slices_of_aggregator_that_one_of_two_partitioned_sites_soon_reaches() {
    let mut harness = start_harness();
    harness.run_scripted(6, |harness, elapsed_ms| {
        for site in 1..=3 {
            let is_partitioned = site == 1 || (site == 2 && elapsed_ms == 1000);
            harness.poll_site(site, build_unreachable_report(if is_partitioned { &[1] } else { &[] }));
        }
    });
    assert!(!harness.has_moved_slices());
}

#[test]
fn keep_slices_of_aggregator_while_other_sites_reach_it() {
    let mut harness = start_harness();
    for (missing_sites, has_moved) in [(&[1, 2][..], false), (&[1, 2, 3], true)] {
        harness.run_scripted(8, |harness, elapsed_ms| {
            harness.set_silence(1, missing_sites, elapsed_ms);
            for site in 1..=3 {
                harness.poll_site(site, build_unreachable_report(if site < 3 { &[1] } else { &[] }));
            }
        });
        assert_eq!((harness.list_drops(), harness.has_moved_slices()), (vec![], has_moved));
    }
}

#[test]
fn keep_slices_of_aggregator_that_sites_cannot_dial_while_its_link_is_full() {
    let mut harness = start_harness();
    for (total_rate, has_moved) in [(1000, false), (100, true)] {
        harness.run_scripted(60, |harness, elapsed_ms| {
            (1..=2).for_each(|site| _ = harness.poll_site(site, build_unreachable_report(&[1])));
            harness.send_heartbeats([3]);
            harness.set_silence(1, &[1, 2], elapsed_ms);
            for (index, Script { progress, .. }) in harness.scripts.iter_mut().enumerate() {
                (progress.wait_report.is_receiving, progress.wait_report.total_rate) =
                    (true, if index == 1 { total_rate } else { 1000 });
            }
        });
        assert_eq!((harness.list_drops(), harness.has_moved_slices()), (vec![], has_moved));
    }
}

#[test]
fn keep_slices_of_idle_aggregator_while_sites_cannot_dial_one_that_receives() {
    let mut harness = start_harness();
    for (indexes, has_moved) in [(&[1, 2][..], false), (&[1], true)] {
        harness.run_scripted(60, |harness, elapsed_ms| {
            (1..=3).for_each(|site| _ = harness.poll_site(site, build_unreachable_report(indexes)));
            harness.set_silence(1, &[1, 2, 3], elapsed_ms);
            let wait_report = &mut harness.scripts[2].progress.wait_report;
            (wait_report.is_receiving, wait_report.total_rate) = (true, 1000);
        });
        assert_eq!((harness.list_drops(), harness.has_moved_slices()), (vec![], has_moved));
    }
}

#[test]
fn drop_two_of_many_sites_instead_of_moving_slices_for_them() {
    let mut harness = Harness::new(40, 4, 4);
    harness.start_round(None);
    harness.run_scripted(31, |harness, elapsed_ms| {
        harness.send_heartbeats(3..=40);
        (1..=2).for_each(|site| _ = harness.poll_site(site, build_unreachable_report(&[1])));
        harness.set_silence(1, &[1, 2], elapsed_ms);
    });
    assert_eq!(harness.list_drops(), [1, 2].map(|site| (site, ErrorCode::DroppedUnreachable)));
    assert!(!harness.has_moved_slices());
}

#[test]
fn end_an_exclusion_so_that_the_only_other_aggregator_can_be_excluded() {
    let mut harness = Harness::new(3, 2, 2);
    harness.start_round(None);
    for (index, seconds, expected) in [(0, 5, [0, 2]), (1, 50, [0, 2]), (1, 15, [2, 0])] {
        harness.run_scripted(seconds, |harness, elapsed_ms| {
            (1..=3).for_each(|site| _ = harness.poll_site(site, build_unreachable_report(&[index])));
            harness.set_silence(index, &[1, 2, 3], elapsed_ms);
        });
        assert_eq!((harness.count_slices(), harness.list_drops()), (expected.into(), vec![]));
    }
}

#[test]
fn drop_nobody_when_most_sites_reach_no_aggregator() {
    let harness = run_with_path_failures(&[1, 2], &[0, 1, 2, 3]);
    assert_eq!((harness.list_drops(), harness.count_slices()), (vec![], vec![1, 1, 1, 1]));
}

#[test]
fn move_the_only_slice_only_for_sites_that_reach_another_aggregator() {
    for (reachable_count, has_moved) in [(0, false), (1, true)] {
        let mut harness = Harness::new(3, 4, 1);
        harness.start_round(None);
        let owner = harness.count_slices().iter().position(|&count| count == 1).unwrap();
        let report = SiteReport { unreachable: vec![get_name(owner)], ..SiteReport::default() };
        for site in 1..=3 {
            assert_eq!(harness.poll_site(site, report.clone()).targets.len(), 4);
            let targets = harness.poll_site(site, SiteReport { reachable_count, ..report.clone() }).targets;
            assert_eq!(targets.len(), if has_moved { 1 } else { 4 });
        }
        harness.run_scripted(35, |harness, _| (1..=3).for_each(|site| _ = harness.poll_site(site, report.clone())));
        assert_eq!(harness.has_moved_slices(), has_moved);
    }
}

#[test]
fn move_slices_of_aggregator_that_waits_for_sites_unless_they_wait_for_their_storage() {
    for is_ready_to_send in [true, false] {
        let mut harness = start_harness();
        harness.run_scripted(125, |harness, elapsed_ms| {
            (1..=3).for_each(|site| {
                _ = harness.poll_site(site, SiteReport { is_ready_to_send, ..build_unreachable_report(&[]) })
            });
            harness.set_silence(1, &[1, 2, 3], elapsed_ms);
        });
        assert_eq!((harness.has_moved_slices(), harness.list_drops().is_empty()), (is_ready_to_send, is_ready_to_send));
    }
}

#[test]
fn drop_a_site_whose_payloads_are_lost_only_while_those_of_others_arrive() {
    for (are_others_sending, expected) in [(false, vec![]), (true, vec![(2, ErrorCode::DroppedUnreachable)])] {
        let mut harness = start_harness();
        harness.run_scripted(35, |harness, elapsed_ms| {
            harness.send_heartbeats([1, 3]);
            harness.poll_site(2, SiteReport { stalled: vec![get_name(1)], ..build_unreachable_report(&[1]) });
            harness.set_silence(1, &[2], elapsed_ms);
            harness.scripts[1].progress.received_bytes += u64::from(are_others_sending);
        });
        assert_eq!((harness.list_drops(), harness.has_moved_slices()), (expected, !are_others_sending));
    }
}

#[test]
fn exclude_for_one_site_only_the_first_aggregator_that_loses_its_payloads() {
    for (second_index, expected) in [(1, vec![]), (2, vec![(2, ErrorCode::DroppedUnreachable)])] {
        let mut harness = start_harness();
        let lose_payloads = |harness: &mut Harness, index: usize| {
            harness.run_scripted(35, |harness, elapsed_ms| {
                harness.send_heartbeats([1, 3]);
                harness
                    .poll_site(2, SiteReport { stalled: vec![get_name(index)], ..build_unreachable_report(&[index]) });
                harness.set_silence(index, &[2], elapsed_ms);
            });
            harness.set_silence(index, &[], 0);
        };
        lose_payloads(&mut harness, 1);
        harness.run_scripted(65, |harness, _| harness.send_heartbeats(1..=3));
        harness.call(&Identity::FIRST_OPERATOR, Request::DrainNode { node: get_name(0) });
        harness.run_for(REPORT_INTERVAL_MS);
        assert!(harness.count_slices()[1] > 0);
        lose_payloads(&mut harness, second_index);
        assert_eq!((harness.count_slices()[second_index] == 0, harness.list_drops()), (expected.is_empty(), expected));
    }
}

#[test]
fn move_site_range_with_the_first_needed_site_and_wake_only_affected_sites() {
    let mut harness = Harness::new(200, 2, 2);
    harness.start_round(None);
    let count_targets = |harness: &mut Harness, sites: [u64; 4]| {
        sites.map(|site| harness.poll_site(site, SiteReport::default()).targets.len())
    };
    assert_eq!(count_targets(&mut harness, [1, 64, 65, 67]), [2, 2, 0, 0]);
    harness.scripts[0].progress.first_needed_site = Some(SiteId(3));
    harness.send_reports();
    let topics = harness.leader.handle_tick(&harness.fixture.state, harness.fixture.now_ms).changed_topics;
    assert_eq!(topics[..topics.len() - 1], [1, 2, 65, 66].map(|site| Topic::Site(SiteId(site))));
    harness.scripts[0].progress.first_needed_site = None;
    harness.run_for(1000);
    assert_eq!(count_targets(&mut harness, [1, 64, 65, 67]), [1, 2, 1, 0]);
}

#[test]
fn keep_site_view_across_a_change_of_leader() {
    let mut harness = Harness::new(200, 2, 2);
    harness.scripts.iter_mut().for_each(|script| script.progress.first_needed_site = Some(SiteId(100)));
    harness.start_round(None);
    let view = harness.poll_site(100, SiteReport::default());
    harness.replace_leader();
    harness.run_tick();
    let round = harness.fixture.state.last_round;
    let request = Request::PollSite { round, known_serial: view.serial, report: SiteReport::default() };
    assert_eq!(harness.handle_request(&get_site_identity(100), &request, true), NextAction::Wait(Topic::SiteRanges));
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(
        harness.handle_request(&get_site_identity(100), &request, true),
        NextAction::Wait(Topic::Site(SiteId(100)))
    );
}

#[test]
fn repeat_an_unchanged_view_only_for_a_site_that_has_not_cached_it() {
    let mut harness = start_harness();
    let (round, view) = (harness.fixture.state.last_round, harness.poll_site(1, SiteReport::default()));
    let cases = [(view.serial, true, Response::Pending), (view.serial, false, Response::Site(view.clone()))];
    for (known_serial, is_view_cached, expected) in cases.into_iter().chain([(2, true, Response::Site(view))]) {
        let report = SiteReport { is_view_cached, ..SiteReport::default() };
        assert_eq!(harness.call(&get_site_identity(1), Request::PollSite { round, known_serial, report }), expected);
    }
}

/// Each of 40 sites misses 2 of 8 aggregators, other ones every 5 s if `is_changing`, and sends nothing for 50 s.
fn run_with_many_path_failures(is_changing: bool) -> Harness {
    let mut harness = Harness::new(40, 8, 8);
    harness.start_round(None);
    harness.run_scripted(50, |harness, elapsed_ms| {
        let shift = if is_changing { elapsed_ms / 5000 } else { 0 };
        let get_first_index = |site: u64| (site + shift) as usize % 4 * 2;
        for site in 1..=40 {
            let unreachable = [0, 1].map(|offset| get_name(get_first_index(site) + offset)).into();
            harness.poll_site(site, SiteReport { unreachable, reachable_count: 6, ..SiteReport::default() });
        }
        for index in 0..8 {
            // While the failed paths change, the aggregators keep waiting for every site.
            let sites: Vec<u64> =
                (1..=40).filter(|&site| is_changing || get_first_index(site) == index / 2 * 2).collect();
            harness.set_silence(index, &sites, elapsed_ms);
        }
    });
    harness
}

#[test]
fn drop_and_move_nothing_while_path_failures_resolve_by_themselves() {
    let harness = run_with_many_path_failures(true);
    assert_eq!((harness.list_drops(), harness.has_moved_slices()), (vec![], false));
}

#[test]
fn act_on_many_path_failures_that_persist() {
    assert!(run_with_many_path_failures(false).has_moved_slices());
}

#[test]
fn drop_silent_sites_later_when_they_are_the_majority() {
    for (silent_count, timeout_ms) in [(20, 30_000), (21, 120_000), (30, 120_000), (39, 120_000), (40, 120_000)] {
        for has_heartbeats in [false, true] {
            let mut harness = Harness::new(40, 4, 4);
            harness.start_round(None);
            let sites: Vec<u64> = (1..=silent_count).collect();
            harness.run_scripted(timeout_ms / 1000 + 2, |harness, elapsed_ms| {
                assert!(elapsed_ms > timeout_ms * 9 / 10 || harness.list_drops().is_empty(), "{elapsed_ms} ms");
                harness.send_heartbeats(if has_heartbeats { 1 } else { silent_count + 1 }..=40);
                harness.set_silence(0, &sites, elapsed_ms);
            });
            assert_eq!(harness.list_drops().len(), sites.len());
        }
    }
}

#[test]
fn keep_a_site_that_sends_to_other_aggregators() {
    let mut harness = start_harness();
    harness.run_scripted(170, |harness, elapsed_ms| {
        harness.poll_site(2, SiteReport { bytes_sent: elapsed_ms / 20_000, ..build_unreachable_report(&[]) });
        harness.set_silence(0, &[2], elapsed_ms);
    });
    assert_eq!(harness.list_drops(), []);
}

#[test]
fn keep_a_majority_that_sends_to_other_aggregators_once_a_minute() {
    let mut harness = Harness::new(40, 4, 4);
    harness.start_round(None);
    let sites: Vec<u64> = (1..=21).collect();
    harness.run_scripted(170, |harness, elapsed_ms| {
        for &site in &sites {
            harness.poll_site(site, SiteReport { bytes_sent: elapsed_ms / 60_000, ..build_unreachable_report(&[]) });
        }
        harness.set_silence(0, &sites, elapsed_ms);
    });
    assert_eq!(harness.list_drops(), []);
}

#[test]
fn connect_no_high_id_during_the_first_burst_of_offers() {
    let mut harness = Harness::new(200, 2, 2);
    harness.fixture.open_round(build_options(None));
    harness.run_tick();
    harness.fixture.offer_updates([1, 200]);
    harness.run_tick();
    let count_targets =
        |harness: &mut Harness| [1, 200].map(|site| harness.poll_site(site, SiteReport::default()).targets.len());
    assert_eq!(count_targets(&mut harness), [2, 0]);
    harness.run_for(400);
    assert_eq!(count_targets(&mut harness), [2, 2]);
}

#[test]
fn admit_a_burst_of_sites_as_the_earlier_ones_connect_or_after_a_timeout() {
    let mut harness = Harness::new(1000, 2, 2);
    harness.scripts.iter_mut().for_each(|script| script.resources.upload_connection_limit = 2000);
    harness.start_round(None);
    for (responsive_count, duration_ms, expected_count) in
        [(0, 1000, 257), (200, 1000, 457), (0, 3000, 457), (0, 2000, 1000)]
    {
        harness.scripts.iter_mut().for_each(|script| script.progress.wait_report.responsive_count = responsive_count);
        harness.run_for(duration_ms);
        let admitted = (1..=1000).filter(|&site| !harness.poll_site(site, SiteReport::default()).targets.is_empty());
        assert_eq!(admitted.collect::<Vec<_>>(), Vec::from_iter(1..=expected_count));
    }
}

#[test]
fn admit_only_the_next_unaccepted_sites_while_most_aggregators_lack_cpu_time() {
    let mut harness = Harness::new(1000, 2, 2);
    for script in &mut harness.scripts {
        (script.resources.upload_connection_limit, script.is_starved) = (2000, true);
    }
    harness.start_round(None);
    harness.scripts.iter_mut().for_each(|script| script.progress.wait_report.responsive_count = 300);
    let find_last_admitted = |harness: &mut Harness| {
        harness.run_for(1000);
        (1..=1000).rfind(|&site| !harness.poll_site(site, SiteReport::default()).targets.is_empty()).unwrap()
    };
    assert_eq!(find_last_admitted(&mut harness), 385);
    harness.finish_pass(3);
    let accepted_count = u64::from(harness.fixture.get_round().accepted_count);
    assert!(accepted_count > 0);
    assert_eq!(find_last_admitted(&mut harness), accepted_count + 385);
    harness.scripts[0].is_starved = false;
    assert_eq!(find_last_admitted(&mut harness), accepted_count + 557);
}
