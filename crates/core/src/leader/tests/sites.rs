//! Targets, suspects and drops.

use super::*;
use crate::leader::Topic;
use crate::protocol::report::SiteWait;

impl Harness {
    /// Runs for `seconds`. `script_second` is called before each with the milliseconds that will have passed.
    fn run_scripted(&mut self, seconds: u64, script_second: impl Fn(&mut Self, u64)) {
        for second in 1..=seconds {
            script_second(self, second * 1000);
            self.run_for(1000);
        }
    }

    fn set_wait(&mut self, index: usize, sites: &[u64], silent_ms: u64, lag_ms: u64, delivered_bytes: u64) {
        let build_wait =
            |&site| SiteWait { site: SiteId(site), is_connected: silent_ms == 0, silent_ms, lag_ms, delivered_bytes };
        self.scripts[index].progress.waits = sites.iter().map(build_wait).collect();
        self.scripts[index].progress.share_bytes = 1_000_000_000;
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

fn build_complaint(indexes: &[usize]) -> SiteReport {
    let unreachable = indexes.iter().map(|&index| get_name(index)).collect();
    SiteReport { bytes_sent: 0, unreachable, reachable_count: 4 - indexes.len() as u32 }
}

#[test]
fn suspect_silent_site_and_drop_it_at_the_timeout() {
    let mut harness = start_harness();
    harness.run_scripted(28, |harness, elapsed_ms| harness.set_wait(0, &[2], elapsed_ms, elapsed_ms, 0));
    assert_eq!(harness.get_assignment(1).round.unwrap().suspects, [SiteId(2)]);
    assert_eq!(harness.list_drops(), []);
    harness.run_for(3000);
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
    harness.fixture.now_ms += 120_000;
    harness.replace_leader();
    harness.run_scripted(20, |harness, elapsed_ms| {
        harness.set_wait(0, &[2], 120_000 + elapsed_ms, 120_000 + elapsed_ms, 1)
    });
    assert_eq!(harness.list_drops(), []);
    assert!(harness.fixture.get_round().deadline_at_ms >= deadline_at_ms + 120_000);
}

#[test]
fn drop_only_the_site_whose_own_rate_misses_the_deadline() {
    // The round's 600 s need 1.67 MB a second.
    for (bytes_per_second, expected) in [(2_000_000, vec![]), (1_000_000, vec![(2, ErrorCode::DroppedSlow)])] {
        let mut harness = start_harness();
        harness.run_scripted(40, |harness, elapsed_ms| {
            harness.set_wait(0, &[2], 0, elapsed_ms, bytes_per_second * elapsed_ms / 1000);
        });
        assert_eq!(harness.list_drops(), expected);
    }
}

/// One block in flight is a large part of this share, so the decisions comes later than for a large one.
#[test]
fn drop_a_slow_site_with_a_small_share_by_the_deadline() {
    for (bytes_per_second, seconds, expected) in [(2000, 499, vec![]), (1000, 601, vec![(2, ErrorCode::DroppedSlow)])] {
        let mut harness = start_harness();
        harness.run_scripted(seconds, |harness, elapsed_ms| {
            harness.set_wait(0, &[2], 0, elapsed_ms, bytes_per_second * elapsed_ms / 1000);
            harness.scripts[0].progress.share_bytes = 1_000_000;
        });
        assert_eq!(harness.list_drops(), expected);
    }
}

#[test]
fn drop_site_with_bad_data() {
    let mut harness = start_harness();
    harness.scripts[1].progress.faults = vec![(SiteId(3), "wrong bytes".into())];
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.list_drops(), [(3, ErrorCode::DroppedBadData)]);
}

fn run_with_complaints(sites: &[u64], indexes: &[usize]) -> Harness {
    let mut harness = start_harness();
    harness.run_scripted(40, |harness, elapsed_ms| {
        for site in 1..=3 {
            harness.poll_site(site, build_complaint(if sites.contains(&site) { indexes } else { &[] }));
        }
        indexes.iter().for_each(|&index| harness.set_wait(index, sites, elapsed_ms, elapsed_ms, 0));
    });
    harness
}

#[test]
fn drop_the_one_site_that_cannot_reach_an_aggregator() {
    let harness = run_with_complaints(&[2], &[1]);
    assert_eq!(harness.list_drops(), [(2, ErrorCode::DroppedUnreachable)]);
    assert!(harness.fixture.get_round().refusals[&SiteId(2)].message.contains("public-1:1"));
    assert_eq!(harness.count_slices(), [1, 1, 1, 1]);
}

#[test]
fn move_slices_of_aggregator_that_two_sites_cannot_reach() {
    let harness = run_with_complaints(&[1, 2], &[1]);
    assert_eq!((harness.list_drops(), harness.count_slices()[1]), (vec![], 0));
}

#[test]
fn keep_slices_of_aggregator_that_one_of_two_complaining_sites_soon_reaches() {
    let mut harness = start_harness();
    harness.run_scripted(6, |harness, elapsed_ms| {
        for site in 1..=3 {
            let is_complaining = site == 1 || (site == 2 && elapsed_ms == 1000);
            harness.poll_site(site, build_complaint(if is_complaining { &[1] } else { &[] }));
        }
    });
    assert!(!harness.has_moved_slices());
}

#[test]
fn drop_nobody_when_most_sites_reach_no_aggregator() {
    let harness = run_with_complaints(&[1, 2], &[0, 1, 2, 3]);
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
fn run_with_many_complaints(is_changing: bool) -> Harness {
    let mut harness = Harness::new(40, 8, 8);
    harness.start_round(None);
    harness.run_scripted(50, |harness, elapsed_ms| {
        let shift = if is_changing { elapsed_ms / 5000 } else { 0 };
        let get_first_index = |site: u64| (site + shift) as usize % 4 * 2;
        for site in 1..=40 {
            let unreachable = [0, 1].map(|offset| get_name(get_first_index(site) + offset)).into();
            harness.poll_site(site, SiteReport { bytes_sent: 0, unreachable, reachable_count: 6 });
        }
        for index in 0..8 {
            // While complaints change, the aggregators keep waiting for every site.
            let sites: Vec<u64> =
                (1..=40).filter(|&site| is_changing || get_first_index(site) == index / 2 * 2).collect();
            harness.set_wait(index, &sites, elapsed_ms, elapsed_ms, 0);
        }
    });
    harness
}

#[test]
fn drop_and_move_nothing_while_complaints_resolve_by_themselves() {
    let harness = run_with_many_complaints(true);
    assert_eq!((harness.list_drops(), harness.has_moved_slices()), (vec![], false));
}

#[test]
fn act_on_many_complaints_that_persist() {
    assert!(run_with_many_complaints(false).has_moved_slices());
}

#[test]
fn drop_many_silent_sites_only_if_their_heartbeats_stop() {
    for (has_heartbeats, expected_count) in [(true, 0), (false, 20)] {
        let mut harness = Harness::new(40, 4, 4);
        harness.start_round(None);
        let sites: Vec<u64> = (1..=20).collect();
        harness.run_scripted(if has_heartbeats { 100 } else { 32 }, |harness, elapsed_ms| {
            for &site in sites.iter().filter(|_| has_heartbeats) {
                harness.poll_site(site, SiteReport::default());
            }
            harness.set_wait(0, &sites, elapsed_ms, elapsed_ms, 0);
        });
        assert_eq!(harness.list_drops().len(), expected_count);
    }
}

#[test]
fn drop_many_connected_sites_that_hang_for_several_timeouts() {
    for (seconds, is_sending_elsewhere, expected_count) in [(120, false, 0), (170, false, 20), (170, true, 0)] {
        let mut harness = Harness::new(40, 4, 4);
        harness.start_round(None);
        let sites: Vec<u64> = (1..=20).collect();
        harness.run_scripted(seconds, |harness, elapsed_ms| {
            let bytes_sent = if is_sending_elsewhere { elapsed_ms / 60_000 } else { 0 };
            for &site in &sites {
                harness.poll_site(site, SiteReport { bytes_sent, ..build_complaint(&[]) });
            }
            harness.set_wait(0, &sites, elapsed_ms, elapsed_ms, 0);
            harness.scripts[0].progress.waits.iter_mut().for_each(|wait| wait.is_connected = true);
        });
        assert_eq!(harness.list_drops().len(), expected_count, "seconds={seconds}");
    }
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
