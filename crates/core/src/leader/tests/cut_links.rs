//! The live round's copies while links between aggregators fail.

use super::disks::Cluster;
use super::*;
use crate::ids::RoundId;
use crate::protocol::report::SiteWait;

impl Harness {
    /// Returns the aggregators that are ordered to copy a sum of `round`.
    fn list_destinations(&mut self, round: u64) -> Vec<usize> {
        let indexes = 0..self.scripts.len();
        let is_ordered =
            |&index: &usize| self.get_assignment(index).copies.iter().any(|it| it.sum.key.name.round.0 == round);
        indexes.filter(is_ordered).collect()
    }
}

#[test]
fn start_no_third_copy_while_the_live_round_waits_for_its_own_copy_or_a_silent_site() {
    for is_site_silent in [false, true] {
        let mut cluster = Cluster::new(6, 1);
        cluster.set_copy_count(2);
        cluster.commit_round();
        cluster.harness.start_round(None);
        if is_site_silent {
            let wait = SiteWait { site: SiteId(1), silent_ms: 3000, ..SiteWait::default() };
            cluster.harness.scripts.iter_mut().for_each(|script| script.progress.wait_report.waits = vec![wait]);
        } else {
            cluster.harness.seal_sum(cluster.harness.fixture.build_chain()[0].name);
        }
        cluster.harness.run_for(4000);
        cluster.set_copy_count(3);
        cluster.harness.run_for(2000);
        assert_eq!(cluster.harness.list_destinations(1), [0; 0]);
        cluster.harness.fixture.commit(Command::Abort { round: RoundId(2), reason: String::new() });
        cluster.harness.run_for(2000);
        assert_eq!(cluster.harness.list_destinations(1).len(), 1);
    }
}

#[test]
fn delay_a_repair_for_a_stalled_round_only_for_thirty_seconds() {
    let mut harness = Harness::new(2, 4, 1);
    harness.run_round();
    harness.start_round(None);
    let wait = SiteWait { site: SiteId(1), silent_ms: 3000, ..SiteWait::default() };
    harness.scripts.iter_mut().for_each(|script| script.progress.wait_report.waits = vec![wait]);
    harness.run_for(4000);
    harness.scripts.iter_mut().find(|script| !script.sums.is_empty()).unwrap().sums.clear();
    for (duration_ms, is_ordered) in [(2000, false), (30_000, true)] {
        harness.run_for(duration_ms);
        assert_eq!(!harness.list_destinations(1).is_empty(), is_ordered);
    }
}

#[test]
fn try_each_destination_once_and_without_a_timeout_while_they_cannot_dial_the_source() {
    let mut harness = Harness::new(2, 8, 1);
    harness.start_round(None);
    harness.seal_sum(harness.fixture.build_chain()[0].name);
    let (source, mut tried) = (harness.fixture.state.shards[0].owner.clone(), BTreeSet::new());
    for expected_count in 1..=6 {
        for index in harness.list_destinations(1) {
            harness.scripts[index].resources.unreachable_peers = vec![(source.clone(), 0)];
            tried.insert(index);
        }
        assert_eq!(tried.len(), expected_count);
        harness.run_for(REPORT_INTERVAL_MS);
    }
}

#[test]
fn add_a_second_destination_at_once_beside_one_that_is_mostly_paused() {
    for (idle_ms, expected_count) in [(20_000, 1), (1000, 2)] {
        let mut harness = Harness::new(2, 6, 1);
        harness.start_round(None);
        harness.seal_sum(harness.fixture.build_chain()[0].name);
        let index = harness.list_destinations(1)[0];
        (harness.scripts[index].progress.paused_ms, harness.scripts[index].progress.times.idle_ms) = (9000, idle_ms);
        harness.run_for(400);
        assert_eq!(harness.list_destinations(1).len(), expected_count);
    }
}

#[test]
fn abort_after_the_deadline_if_no_owner_can_copy_an_input_from_its_holders() {
    let mut harness = Harness::new(2, 8, 1);
    harness.run_round();
    harness.scripts.iter_mut().for_each(|script| script.resources.is_disk_failing = !script.sums.is_empty());
    harness.scripts.iter_mut().for_each(|script| script.resources.is_disk_full = true);
    harness.fixture.commit(Command::OpenRollback { request_id: u64::MAX, base: RoundId(1) });
    harness.run_for(100_000);
    assert!(harness.fixture.get_round().is_live());
    harness.leader.live.as_mut().unwrap().deadline_at_ms = harness.fixture.now_ms;
    harness.run_for(60_000);
    let reason = harness.fixture.get_round().abort_reason.clone().unwrap();
    assert!(reason.starts_with("no aggregator could copy slice 0 of a sum of round 1"), "{reason}");
}
