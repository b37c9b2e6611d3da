//! Targets, suspects and drops.

use super::*;
use crate::leader::Topic;
use crate::protocol::control::RoundOptions;
use crate::protocol::probe::{ProbeReport, SenderReport};
use crate::protocol::report::{LeaseReport, SiteWait};

impl Harness {
    /// Runs for `seconds`. `script_second` is called before each with the milliseconds that will have passed.
    fn run_scripted(&mut self, seconds: u64, script_second: impl Fn(&mut Self, u64)) {
        for second in 1..=seconds {
            script_second(self, second * 1000);
            self.run_for(1000);
        }
    }

    fn set_wait(&mut self, index: usize, sites: &[u64], silent_ms: u64, lag_ms: u64, delivered_bytes: u64) {
        let build_wait = |&site| SiteWait { site: SiteId(site), silent_ms, lag_ms, wait_ms: lag_ms, delivered_bytes };
        let expected_count = self.fixture.state.sites.len() as u32;
        let heard_count = expected_count - if silent_ms > 0 { sites.len() as u32 } else { 0 };
        self.scripts[index].progress.leases = LeaseReport {
            expected_count,
            heard_count,
            waits: sites.iter().map(build_wait).collect(),
            ..LeaseReport::default()
        };
        if self.scripts[index].progress.share_bytes == 0 {
            self.scripts[index].progress.share_bytes = 1_000_000_000;
        }
    }

    fn set_waits(&mut self, sites: &[u64], silent_ms: u64, lag_ms: u64, delivered_bytes: u64) {
        (0..self.scripts.len()).for_each(|index| self.set_wait(index, sites, silent_ms, lag_ms, delivered_bytes));
    }

    /// Site 2 delivers `late_rate` bytes per second to each aggregator. In a probe, `get_rate` takes the second, the
    /// aggregator, a site, and the numbers of senders and receivers.
    fn run_with_late_site(
        &mut self,
        seconds: u64,
        late_rate: u64,
        get_rate: impl Fn(u64, usize, u64, (u64, u64)) -> u64,
    ) {
        self.run_scripted(seconds, |harness, elapsed_ms| {
            let uploading: Vec<_> = harness.fixture.get_round().iterate_uploading_sites().collect();
            harness.send_heartbeats(uploading.iter().map(|site| site.0));
            harness.set_waits(&[2], 0, elapsed_ms, late_rate * elapsed_ms / 1000);
            let get_step = |index| Some((index, harness.get_assignment(index).round?.probe?));
            let steps: Vec<_> = (0..4).filter_map(get_step).collect();
            let receiver_count = steps.iter().filter(|(_, step)| step.has_sender(SiteId(2))).count() as u64;
            for (index, step) in steps {
                let (second, elapsed_ms) = (elapsed_ms / 1000, harness.fixture.now_ms - step.id);
                let sites: Vec<_> = uploading.iter().copied().filter(|&site| step.has_sender(site)).collect();
                let describe_sender = |&site: &SiteId| SenderReport {
                    site,
                    backlog_ms: elapsed_ms,
                    max_rate: get_rate(second, index, site.0, (sites.len() as u64, receiver_count)),
                };
                let senders: Vec<_> = sites.iter().map(describe_sender).collect();
                let block_bytes = senders.iter().map(|sender| sender.max_rate * elapsed_ms / 1000).sum();
                harness.scripts[index].progress.leases.probe = Some(ProbeReport {
                    step_id: step.id,
                    elapsed_ms,
                    ingress_bytes: block_bytes,
                    block_bytes,
                    block_count: 100,
                    senders,
                });
            }
        });
    }

    fn send_heartbeats(&mut self, sites: impl IntoIterator<Item = u64>) {
        sites.into_iter().for_each(|site| _ = self.poll_site(site, SiteReport::default()));
    }

    fn has_moved_slices(&self) -> bool {
        self.proposals.iter().any(|command| matches!(command, Command::MoveSlices(_)))
    }

    fn list_drops(&self) -> Vec<(u64, ErrorCode)> {
        self.fixture.get_round().refusals.iter().map(|(site, error)| (site.0, error.code)).collect()
    }
}

fn start_harness() -> Harness {
    let mut harness = Harness::new(3, 4, 4);
    harness.start_round(None);
    harness
}

fn build_unreachable_report(indexes: &[usize]) -> SiteReport {
    let unreachable = indexes.iter().map(|&index| get_name(index)).collect();
    SiteReport { unreachable, reachable_count: 4 - indexes.len() as u32, ..SiteReport::default() }
}

#[test]
fn suspect_silent_site_and_drop_it_at_the_timeout() {
    for present_sites in [&[1, 3][..], &[1, 2, 3]] {
        let mut harness = start_harness();
        harness.run_scripted(31, |harness, elapsed_ms| {
            if (9000..=29_000).contains(&elapsed_ms) {
                assert_eq!(harness.leader.live.as_ref().unwrap().suspects, [SiteId(2)]);
                assert_eq!(harness.list_drops(), []);
            }
            harness.send_heartbeats(present_sites.iter().copied());
            harness.set_wait(0, &[2], elapsed_ms, 0, 0);
        });
        assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedSilent)]);
    }
}

#[test]
fn drop_a_site_that_was_lost_before_its_turn_soon_after_it() {
    let mut harness = start_harness();
    harness.run_scripted(33, |harness, elapsed_ms| {
        harness.send_heartbeats([1, 3]);
        if elapsed_ms > 30_000 {
            harness.set_wait(0, &[2], elapsed_ms - 30_000, 0, 0);
        }
    });
    assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedSilent)]);
}

#[test]
fn keep_an_absent_site_while_hundreds_of_others_wait_for_their_handshakes() {
    let mut harness = start_harness();
    for (heard_count, expected) in [(100, vec![]), (499, vec![(2, ErrorCode::DroppedSilent)])] {
        harness.run_scripted(32, |harness, elapsed_ms| {
            harness.send_heartbeats([1, 3]);
            harness.set_wait(0, &[2], elapsed_ms, 0, 0);
            let leases = &mut harness.scripts[0].progress.leases;
            (leases.heard_count, leases.expected_count) = (heard_count, 600);
        });
        assert_eq!(harness.list_drops(), expected);
    }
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
    harness.run_scripted(20, |harness, elapsed_ms| harness.set_waits(&[2], 120_000 + elapsed_ms, 0, 1));
    assert_eq!(harness.list_drops(), []);
    assert!(harness.fixture.get_round().deadline_at_ms >= deadline_at_ms + 120_000);
}

#[test]
fn drop_only_the_site_whose_own_rate_misses_the_deadline() {
    // The round's 600 s need 1.67 MB a second.
    let cases = [(2_000_000, 60, false), (1_000_000, 70, true), (1_500_000, 599, false), (1_500_000, 640, true)];
    for (rate, seconds, is_dropped) in cases {
        let mut harness = start_harness();
        harness.run_with_late_site(seconds, rate, |_, _, site, _| if site == 2 { rate } else { 50_000_000 });
        assert_eq!(harness.list_drops(), Vec::from_iter(is_dropped.then_some((2, ErrorCode::DroppedSlow))));
    }
}

#[test]
fn drop_a_slow_site_with_a_small_share_by_the_deadline() {
    for (rate, seconds, expected) in [(2000, 499, vec![]), (1000, 601, vec![(2, ErrorCode::DroppedSlow)])] {
        let mut harness = start_harness();
        harness.scripts.iter_mut().for_each(|script| script.progress.share_bytes = 1_000_000);
        harness.run_with_late_site(seconds, rate, |_, _, site, _| if site == 2 { rate } else { 50_000_000 });
        assert_eq!(harness.list_drops(), expected);
    }
}

#[test]
fn drop_a_slow_site_among_equally_slow_ones() {
    let mut harness = start_harness();
    harness.run_with_late_site(70, 1000, |_, _, _, _| 1000);
    assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedSlow)]);
}

#[test]
fn drop_the_only_site_for_its_uplink_but_not_for_slow_links_of_most_aggregators() {
    for (uplink_rate, link_rate, is_dropped) in [(4000, u64::MAX, true), (9_000_000, 1_000_000, false)] {
        let mut harness = Harness::new(2, 4, 4);
        harness.fixture.open_round(RoundOptions { min_sites: 1, ..build_options(None) });
        harness.fixture.offer_updates([2]);
        harness.run_with_late_site(700, 1000, |_, index, _, (_, receiver_count)| match index {
            0 => uplink_rate - (receiver_count - 1) * link_rate.min(uplink_rate / receiver_count),
            _ => link_rate.min(uplink_rate / receiver_count),
        });
        assert_eq!(harness.list_drops().contains(&(2, ErrorCode::DroppedSlow)), is_dropped);
    }
}

#[test]
fn keep_a_late_site_whenever_the_ingress_slows_down() {
    for slow_seconds in (30..40).flat_map(|start| [start..start + 16, start..80]) {
        let mut harness = start_harness();
        let get_capacity = |second| if slow_seconds.contains(&second) { 3000 } else { 30_000 };
        harness.run_with_late_site(80, 1000, |second, _, _, (sender_count, _)| get_capacity(second) / sender_count);
        assert_eq!((harness.list_drops(), harness.has_logged("a probe has ended")), (vec![], true), "{slow_seconds:?}");
    }
}

#[test]
fn move_slices_instead_of_dropping_a_site_that_is_slow_at_one_aggregator() {
    let mut harness = start_harness();
    harness.run_with_late_site(640, 1000, |_, index, site, _| if (index, site) == (0, 2) { 1000 } else { 50_000_000 });
    assert_eq!((harness.list_drops(), harness.count_slices()[0]), (vec![], 0));
}

#[test]
fn keep_sites_that_an_overloaded_leader_does_not_hear_until_the_deadline() {
    let mut harness = Harness::new(1000, 2, 2);
    harness.start_round(None);
    harness.run_scripted(720, |harness, elapsed_ms| {
        assert!(elapsed_ms > 600_000 || harness.list_drops().is_empty(), "{elapsed_ms} ms");
        harness.send_heartbeats(2..=64);
        harness.set_wait(0, &[1], elapsed_ms, 0, 0);
    });
    assert_eq!(harness.list_drops(), [(1, ErrorCode::DroppedSilent)]);
}

#[test]
fn drop_sites_whose_own_rate_limits_miss_the_deadline() {
    let mut harness = start_harness();
    harness.run_scripted(601, |harness, _| {
        for (site, min_upload_ms) in [(1, 590_000), (2, 610_000), (3, 610_000)] {
            harness.poll_site(site, SiteReport { min_upload_ms, ..SiteReport::default() });
        }
    });
    assert_eq!(harness.list_drops(), [2, 3].map(|site| (site, ErrorCode::DroppedSlow)));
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
        indexes.iter().for_each(|&index| harness.set_wait(index, sites, elapsed_ms, 0, 0));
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
fn keep_slices_of_aggregator_that_one_of_two_cut_off_sites_soon_reaches() {
    let mut harness = start_harness();
    harness.run_scripted(6, |harness, elapsed_ms| {
        for site in 1..=3 {
            let is_cut_off = site == 1 || (site == 2 && elapsed_ms == 1000);
            harness.poll_site(site, build_unreachable_report(if is_cut_off { &[1] } else { &[] }));
        }
    });
    assert!(!harness.has_moved_slices());
}

#[test]
fn keep_slices_of_aggregator_while_it_admits_more_sites() {
    let mut harness = start_harness();
    for is_admitting in [true, false] {
        harness.run_scripted(8, |harness, _| {
            harness.scripts[1].progress.leases.admitted_count += u64::from(is_admitting);
            for site in 1..=3 {
                harness.poll_site(site, build_unreachable_report(if site < 3 { &[1] } else { &[] }));
            }
        });
        assert_eq!((harness.list_drops(), harness.has_moved_slices()), (vec![], !is_admitting));
    }
}

#[test]
fn drop_nobody_when_most_sites_reach_no_aggregator() {
    let harness = run_with_path_failures(&[1, 2], &[0, 1, 2, 3]);
    assert_eq!((harness.list_drops(), harness.count_slices()), (vec![], vec![1, 1, 1, 1]));
}

#[test]
fn move_window_with_the_first_needed_site_and_wake_only_affected_sites() {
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
    assert_eq!(harness.handle_request(&get_site_identity(100), &request, true), Step::Wait(Topic::Windows));
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.handle_request(&get_site_identity(100), &request, true), Step::Wait(Topic::Site(SiteId(100))));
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
            harness.set_wait(index, &sites, elapsed_ms, 0, 0);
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
                harness.set_wait(0, &sites, elapsed_ms, 0, 0);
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
        harness.set_wait(0, &[2], elapsed_ms, 0, 0);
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
        harness.set_wait(0, &sites, elapsed_ms, 0, 0);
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
