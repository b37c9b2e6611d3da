//! What `status` says when the leader knows little, and when rounds do not commit.

use super::*;
use crate::leader::build_leaderless_status;
use crate::protocol::control::{RoundChange, Schedule};
use crate::protocol::view::{Health, NodeState};

#[test]
fn show_unknown_without_a_leader_and_before_the_first_reports() {
    let mut harness = Harness::new(2, 4, 8);
    harness.run_round();
    harness.start_round(None);
    harness.replace_leader();
    for status in [build_leaderless_status(&harness.fixture.state), harness.get_status()] {
        assert_eq!((status.health, status.under_replicated_slice_count), (Health::Unknown, None));
        assert!(status.nodes.iter().all(|node| node.state == NodeState::Unknown && node.slice_count == 2));
        assert_eq!(status.live_round.unwrap().done_fraction, None);
        assert_eq!(status.warnings, [""; 0]);
    }
}

#[test]
fn mention_deletion_only_when_every_aggregator_has_reported_without_a_copy() {
    let mut harness = Harness::new(2, 4, 8);
    harness.run_round();
    harness.scripts.iter_mut().for_each(|script| script.sums.clear());
    for (is_silent, has_unreadable_sum, is_expected) in
        [(true, false, false), (false, true, false), (false, false, true)]
    {
        harness.scripts[0].is_silent = is_silent;
        harness.scripts[0].resources.has_unreadable_sum = has_unreadable_sum;
        harness.run_for(3000);
        let warnings = harness.get_status().warnings.join("\n");
        assert!(warnings.contains("no readable copy"));
        assert_eq!(warnings.contains("delete"), is_expected, "{warnings}");
    }
}

#[test]
fn explain_the_degraded_health_during_a_repair() {
    let mut harness = Harness::new(2, 4, 8);
    harness.run_round();
    harness.scripts[0].sums.clear();
    harness.run_for(REPORT_INTERVAL_MS);
    let status = harness.get_status();
    assert_eq!((status.health, status.warnings.len()), (Health::Degraded, 1));
    assert!(status.warnings[0].contains("only one failure domain: 4; they are being copied"));
    harness.execute_copies();
    let status = harness.get_status();
    assert_eq!((status.health, status.warnings.len()), (Health::Healthy, 0));
}

#[test]
fn give_one_warning_for_all_silent_aggregators() {
    let mut harness = Harness::new(2, 12, 12);
    harness.scripts[..8].iter_mut().for_each(|script| script.is_silent = true);
    harness.run_for(3000);
    let status = harness.get_status();
    assert_eq!((status.health, status.warnings.len()), (Health::Degraded, 1));
}

#[test]
fn report_degraded_while_the_scheduled_rounds_keep_aborting() {
    let mut harness = Harness::new(2, 4, 8);
    let schedule = Schedule { every_ms: 1, options: build_options(None), is_base_latest: false };
    harness.call(&Identity::FIRST_OPERATOR, Request::SetSchedule(Some(schedule)));
    for expected in [Health::Healthy, Health::Healthy, Health::Degraded] {
        harness.run_for(REPORT_INTERVAL_MS);
        harness.fixture.change_round(RoundChange::Abort);
        assert_eq!(harness.get_status().health, expected);
    }
    harness.run_for(REPORT_INTERVAL_MS);
    harness.fixture.offer_updates([1, 2]);
    harness.finish_pass(0);
    assert_eq!(harness.get_status().health, Health::Healthy);
}

#[test]
fn count_the_sites_that_can_still_offer_toward_the_progress() {
    let mut harness = Harness::new(4, 2, 1);
    harness.fixture.open_round(build_options(None));
    harness.fixture.offer_updates([1]);
    harness.scripts[0].progress.slices = vec![(SliceIndex(0), 1.0)];
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.get_status().live_round.unwrap().done_fraction, Some(0.25));
    harness.fixture.offer_updates([2, 3]);
    let live = harness.get_status().live_round.unwrap();
    assert_eq!(live.done_fraction, Some(0.25));
    assert!(live.findings[0].contains("an offer from site 4"));
}

#[test]
fn scale_each_owners_progress_by_the_offers_that_it_has_applied() {
    let mut harness = Harness::new(4, 2, 2);
    harness.fixture.open_round(build_options(None));
    for (index, sites) in [vec![1], vec![2, 3]].into_iter().enumerate() {
        harness.fixture.offer_updates(sites);
        harness.scripts[index].applied_version = Some(harness.fixture.state.version);
        harness.scripts[index].progress.slices = vec![(SliceIndex(index as u32), 1.0)];
    }
    harness.fixture.offer_updates([4]);
    harness.run_for(REPORT_INTERVAL_MS);
    let slices = harness.get_status().live_round.unwrap().slices;
    assert_eq!(slices.iter().map(|slice| slice.done_fraction).collect::<Vec<_>>(), [0.25, 0.75]);
}

#[test]
fn give_no_estimate_while_no_aggregator_receives() {
    let mut harness = Harness::new(2, 2, 1);
    harness.start_round(None);
    harness.run_for(1000);
    for (total_rate, is_receiving, expected) in
        [(100, true, Some(5000)), (50, true, Some(10_000)), (1, false, None), (0, true, None)]
    {
        let progress = &mut harness.scripts[0].progress;
        (progress.remaining_bytes, progress.wait_report.total_rate, progress.wait_report.is_receiving) =
            (500, total_rate, is_receiving);
        harness.run_for(REPORT_INTERVAL_MS);
        assert_eq!(harness.get_status().live_round.unwrap().remaining_ms, expected);
    }
}
