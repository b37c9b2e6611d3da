//! Which copies count, and where further ones are ordered.

use super::*;
use crate::ids::RoundId;
use crate::leader::aggregators::AggregatorIndex;

fn try_removal(harness: &mut Harness, index: usize) -> Option<ErrorCode> {
    harness.get_error_code(&Identity::FIRST_OPERATOR, Request::RemoveNode { node: get_name(index), force: false })
}

#[test]
fn check_the_rounds_that_became_cold_while_an_aggregator_was_silent() {
    let mut harness = Harness::new(2, 5, 512);
    harness.scripts.iter_mut().for_each(|script| _ = script.cold.indexed_rounds.insert_range(1..100));
    let set_running = |harness: &mut Harness, indexes: [usize; 2]| {
        harness.scripts.iter_mut().enumerate().for_each(|(index, script)| script.is_silent = !indexes.contains(&index));
        harness.run_for(16_000);
    };
    let run_rounds = |harness: &mut Harness, indexes: [usize; 2]| {
        for _ in 0..8 {
            harness.start_round(None);
            let name = harness.fixture.build_chain()[0].name;
            for index in indexes {
                harness.scripts[index].sums.extend((0..512).map(|slice| SumKey { name, slice: SliceIndex(slice) }));
            }
            harness.run_for(REPORT_INTERVAL_MS);
        }
    };
    set_running(&mut harness, [0, 2]);
    run_rounds(&mut harness, [0, 2]);
    assert_eq!(harness.get_status().under_replicated_slice_count, Some(0));
    set_running(&mut harness, [0, 0]);
    set_running(&mut harness, [0, 4]);
    run_rounds(&mut harness, [0, 4]);
    set_running(&mut harness, [0, 0]);
    set_running(&mut harness, [0, 2]);
    assert_eq!(harness.get_status().under_replicated_slice_count, Some(8 * 512));
}

#[test]
fn count_the_copies_on_a_full_disk_and_not_those_on_a_failed_one() {
    for (is_disk_full, expected) in [(false, Some(ErrorCode::Conflict)), (true, None)] {
        let mut harness = Harness::new(2, 3, 3);
        harness.run_round();
        harness.scripts[2].resources.is_disk_failing = true;
        harness.scripts[2].resources.is_disk_full = is_disk_full;
        harness.run_for(REPORT_INTERVAL_MS);
        assert_eq!(try_removal(&mut harness, 0), expected);
    }
}

#[test]
fn remove_an_aggregator_only_after_a_recent_verification() {
    let mut harness = Harness::new(2, 3, 3);
    harness.run_round();
    let verify_sums = |harness: &mut Harness, duration_ms| {
        for unverified_round_count in [1, 0] {
            for index in 1..3 {
                let verification_id = Some(harness.get_assignment(index).verification_id);
                harness.scripts[index].cold =
                    ColdInventory { verification_id, unverified_round_count, ..Default::default() };
            }
            harness.run_for(REPORT_INTERVAL_MS + unverified_round_count * duration_ms);
        }
    };
    verify_sums(&mut harness, 0);
    assert_eq!(try_removal(&mut harness, 0), Some(ErrorCode::Unavailable));
    verify_sums(&mut harness, 0);
    harness.run_for(11 * 60_000);
    assert_eq!(try_removal(&mut harness, 0), Some(ErrorCode::Unavailable));
    verify_sums(&mut harness, 11 * 60_000);
    assert_eq!(try_removal(&mut harness, 0), None);
}

fn count_exclusions(harness: &Harness) -> usize {
    harness.log_messages.iter().filter(|message| message.contains("is excluded")).count()
}

#[test]
fn plan_no_replica_on_an_excluded_aggregator() {
    let mut harness = Harness::new(2, 6, 12);
    harness.start_round(None);
    let now = harness.leader.clock.get_now();
    harness.leader.aggregators.exclude_aggregator(AggregatorIndex(0), "it is cut off", now);
    harness.run_for(REPORT_INTERVAL_MS);
    harness.seal_sum(harness.fixture.build_chain()[0].name);
    assert_eq!(harness.execute_copies()[0], 0);
    assert!(harness.fixture.get_round().get_manifest().is_some());
}

#[test]
fn report_stalled_copies_to_an_excluded_aggregator_and_exclude_no_source() {
    let mut harness = Harness::new(2, 4, 8);
    harness.scripts[3].resources.disk_available_bytes = 0;
    harness.start_round(None);
    let now = harness.leader.clock.get_now();
    harness.leader.aggregators.exclude_aggregator(AggregatorIndex(2), "it is cut off", now);
    harness.run_for(REPORT_INTERVAL_MS);
    harness.seal_sum(harness.fixture.build_chain()[0].name);
    harness.run_for(20_000);
    assert_eq!((count_exclusions(&harness), harness.get_status().healthy), (1, false));
}

#[test]
fn abort_for_a_lost_base_only_after_every_aggregator_has_indexed_it() {
    let mut harness = Harness::new(2, 2, 2);
    harness.run_round();
    harness.fixture.commit(Command::OpenRollback { request_id: u64::MAX, base: RoundId(1) });
    harness.scripts.iter_mut().for_each(|script| script.sums.clear());
    for (index, is_live) in [(0, true), (1, false)] {
        harness.scripts[index].cold.indexed_rounds.insert(1);
        harness.run_for(10_000);
        assert_eq!(harness.fixture.get_round().is_live(), is_live);
    }
}

#[test]
fn keep_the_round_while_a_silent_aggregator_may_have_received_the_base() {
    let mut harness = Harness::new(2, 2, 2);
    harness.run_round();
    harness.fixture.commit(Command::OpenRollback { request_id: u64::MAX, base: RoundId(1) });
    for script in &mut harness.scripts {
        script.cold.indexed_rounds.insert(1);
        script.sums.clear();
        script.is_starved = true;
    }
    harness.run_for(1000);
    // The first reports after the silence may have waited in the network.
    for (is_silent, duration_ms, is_live) in [(true, 10_000, true), (false, 1000, true), (false, 5000, false)] {
        harness.scripts[1].is_silent = is_silent;
        harness.run_for(duration_ms);
        assert_eq!(harness.fixture.get_round().is_live(), is_live);
    }
}

#[test]
fn abort_at_the_deadline_while_every_holder_of_the_base_is_down() {
    let mut harness = Harness::new(2, 4, 1);
    harness.run_round();
    harness.fixture.commit(Command::OpenRollback { request_id: u64::MAX, base: RoundId(1) });
    harness.scripts.iter_mut().for_each(|script| script.is_silent = !script.sums.is_empty());
    harness.run_for(100_000);
    assert!(harness.fixture.get_round().is_live());
    harness.leader.live.as_mut().unwrap().deadline_at_ms = harness.fixture.now_ms;
    harness.run_for(REPORT_INTERVAL_MS);
    let reason = harness.fixture.get_round().abort_reason.clone().unwrap();
    assert!(reason.starts_with("no holder of slice 0 of base round 1 has been up"), "{reason}");
}

#[test]
fn repair_a_committed_sum_over_a_copy_with_another_digest() {
    let mut harness = Harness::new(2, 2, 1);
    harness.run_round();
    harness.scripts[1].digest = Digest([1; 32]);
    harness.run_for(1000);
    let digests: Vec<_> = harness.get_assignment(1).copies.iter().map(|order| order.sum.digest).collect();
    assert_eq!(digests, [Digest::default()]);
}

#[test]
fn repair_during_a_round_that_fills_the_slice_limit() {
    let mut harness = Harness::new(2, 2, 166);
    harness.scripts.iter_mut().for_each(|script| script.resources.memory_limit_bytes = 64_000_000);
    harness.run_round();
    harness.start_round(None);
    harness.scripts[1].sums.clear();
    harness.run_for(1000);
    let rounds: Vec<_> = harness.get_assignment(1).copies.iter().map(|order| order.sum.key.name.round).collect();
    assert_eq!(rounds, [RoundId(1)]);
}

#[test]
fn order_no_repair_beyond_the_sums_that_the_memory_can_index() {
    for (memory_limit_bytes, expected_count) in [(64_000_000, 3), (256_000_000, 8)] {
        let mut harness = Harness::new(2, 2, 16_400);
        harness.start_round(None);
        let name = harness.fixture.build_chain()[0].name;
        for script in &mut harness.scripts {
            script.sums.extend((0..16_400).map(|slice| SumKey { name, slice: SliceIndex(slice) }));
        }
        harness.run_for(1000);
        assert!(!harness.fixture.get_round().is_live());
        harness.scripts[1].resources.memory_limit_bytes = memory_limit_bytes;
        harness.scripts[1].sums.retain(|key| key.slice.0 < 16_381);
        harness.run_for(1000);
        assert_eq!(harness.get_assignment(1).copies.len(), expected_count);
    }
}

/// Moves a sum of aggregator 0 to its quarantine.
fn quarantine_first_sum(harness: &mut Harness) -> SumKey {
    let key = harness.scripts[0].sums.pop_first().unwrap();
    harness.scripts[0].cold.quarantined_keys = vec![key];
    harness.run_for(REPORT_INTERVAL_MS);
    key
}

#[test]
fn delete_a_quarantined_file_only_after_its_repair() {
    let mut harness = Harness::new(2, 4, 4);
    harness.run_round();
    let key = quarantine_first_sum(&mut harness);
    harness.run_for(60_000);
    assert_eq!(harness.get_assignment(0).replaced_sums, []);
    harness.execute_copies();
    assert_eq!(harness.get_assignment(0).replaced_sums, [key]);
}

#[test]
fn delete_a_quarantined_file_on_full_disks_once_the_other_copy_is_verified() {
    let mut harness = Harness::new(2, 3, 3);
    harness.run_round();
    for script in &mut harness.scripts {
        script.resources.disk_available_bytes = 0;
    }
    let key = quarantine_first_sum(&mut harness);
    harness.run_for(60_000);
    assert_eq!(harness.get_assignment(0).replaced_sums, []);
    for index in 0..3 {
        harness.scripts[index].cold.verified_round = harness.get_assignment(index).round_to_verify;
    }
    harness.run_for(2000);
    assert_eq!(harness.get_assignment(0).replaced_sums, [key]);
}

#[test]
fn delete_a_quarantined_file_of_the_live_round_only_if_its_sum_is_not_accepted() {
    for is_accepted in [false, true] {
        let mut harness = Harness::new(4, 3, 3);
        harness.start_round(Some(1));
        harness.seal_sum(harness.fixture.build_chain()[1].name);
        if is_accepted {
            harness.execute_copies();
        }
        assert_eq!(harness.fixture.get_round().acceptance.is_some(), is_accepted);
        quarantine_first_sum(&mut harness);
        assert_eq!(harness.get_assignment(0).replaced_sums.is_empty(), is_accepted);
    }
}
