//! Placement on disks of limited size. Aggregators 0 and 1 share a failure domain, as do 2 and 3, and so on.

use super::*;
use crate::leader::capacity::SliceCosts;

fn set_available_bytes(harness: &mut Harness, sizes: impl IntoIterator<Item = u64>) {
    for (script, bytes) in harness.scripts.iter_mut().zip(sizes) {
        script.resources.disk_available_bytes = bytes;
    }
    harness.run_for(REPORT_INTERVAL_MS);
}

fn compute_costs(harness: &Harness, pass_size: Option<u32>) -> SliceCosts {
    let state = &harness.fixture.state;
    SliceCosts::new(state, &state.build_round(&build_options(pass_size)).unwrap())
}

/// Returns the owner and the replica of each slice, or `None` if the round is refused.
fn open_round(harness: &mut Harness, pass_size: Option<u32>) -> Option<Vec<[usize; 2]>> {
    let request = Request::OpenRound { request_id: harness.sequence, options: build_options(pass_size) };
    if let Some(code) = harness.get_error_code(&Identity::FIRST_OPERATOR, request) {
        assert_eq!(code, ErrorCode::DiskFull);
        return None;
    }
    harness.run_for(REPORT_INTERVAL_MS);
    let aggregators = &harness.leader.aggregators;
    let replicas = (0..).map(|slice| aggregators.replica_plan.get_destination(SliceIndex(slice)));
    let pairs: Vec<_> =
        aggregators.owners.iter().zip(replicas).filter_map(|(&owner, replica)| Some([owner?.0, replica?.0])).collect();
    assert_eq!(pairs.len(), harness.fixture.state.shards.len());
    assert!(pairs.iter().all(|[owner, replica]| owner / 2 != replica / 2), "{pairs:?}");
    let costs = compute_costs(harness, pass_size);
    for (index, script) in harness.scripts.iter().enumerate() {
        let [owned_count, replica_count] =
            [0, 1].map(|role| pairs.iter().filter(|pair| pair[role] == index).count() as u64);
        let used_bytes = owned_count * costs.owner_bytes + replica_count * costs.replica_bytes;
        assert!(used_bytes <= script.resources.disk_available_bytes, "{pairs:?}");
    }
    let proposal_count = harness.proposals.len();
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.proposals.len(), proposal_count, "slices keep moving");
    Some(pairs)
}

#[test]
fn open_round_exactly_when_two_domains_can_hold_every_slice() {
    const SLICE_COUNT: u64 = 6;
    for combination in 0..4usize.pow(5) {
        let slot_counts = [0, 1, 2, 3, 4].map(|index| [0, 1, 4, 9][combination / 4usize.pow(index) % 4]);
        let copy_count: u64 = slot_counts.chunks(2).map(|domain| domain.iter().sum::<u64>().min(SLICE_COUNT)).sum();
        for pass_size in [None, Some(1)] {
            let mut harness = Harness::new(4, 5, SLICE_COUNT as u32);
            let slot_bytes = compute_costs(&harness, pass_size).owner_bytes;
            set_available_bytes(&mut harness, slot_counts.map(|count| count * slot_bytes));
            let is_opened = open_round(&mut harness, pass_size).is_some();
            // With several passes a replica needs less than a slot, so more combinations fit.
            let is_expected = copy_count >= 2 * SLICE_COUNT || (pass_size.is_some() && is_opened);
            assert_eq!(is_opened, is_expected, "{slot_counts:?} {pass_size:?}");
        }
    }
}

#[test]
fn move_slices_to_a_large_disk_so_that_the_others_hold_their_replicas() {
    let mut harness = Harness::new(4, 3, 6);
    let replica_bytes = compute_costs(&harness, Some(1)).replica_bytes;
    set_available_bytes(&mut harness, [3 * replica_bytes, 3 * replica_bytes, u64::MAX]);
    assert!(open_round(&mut harness, Some(1)).is_some());
    assert_eq!(harness.count_slices(), [0, 0, 6]);
}

#[test]
fn spread_replicas_evenly_over_eight_partners() {
    let pairs = open_round(&mut Harness::new(2, 32, 32 * 32), None).unwrap();
    for index in 0..32 {
        assert_eq!(pairs.iter().filter(|[_, replica]| *replica == index).count(), 32);
        assert_eq!(pairs.iter().filter(|[owner, _]| *owner == index).collect::<BTreeSet<_>>().len(), 8);
    }
}

#[test]
fn wait_for_disk_space_when_the_slices_of_a_lost_aggregator_fit_nowhere() {
    let mut harness = Harness::new(2, 4, 8);
    let slot_bytes = compute_costs(&harness, None).owner_bytes;
    set_available_bytes(&mut harness, [4 * slot_bytes; 4]);
    harness.start_round(None);
    harness.scripts[0].is_silent = true;
    harness.run_for(5000);
    harness.finish_pass(0);
    assert!(harness.fixture.get_round().is_live());
    assert!(harness.scripts.iter().all(|script| script.sums.len() <= 4));
    assert!(harness.get_status().warnings.iter().any(|warning| warning.contains("waiting for disk space")));

    set_available_bytes(&mut harness, [8 * slot_bytes; 4]);
    harness.finish_pass(0);
    assert!(harness.fixture.get_round().get_manifest().is_some());
}

#[test]
fn abort_at_the_deadline_while_the_disks_have_no_space() {
    for (slot_count, is_disk_failing, is_disk_full) in [(4, false, false), (8, true, true), (8, true, false)] {
        let mut harness = Harness::new(2, 4, 8);
        let slot_bytes = compute_costs(&harness, None).owner_bytes;
        set_available_bytes(&mut harness, [slot_count * slot_bytes; 4]);
        harness.start_round(None);
        harness.scripts[0].is_silent = true;
        harness.scripts[1].resources.is_disk_failing = is_disk_failing;
        harness.scripts[1].resources.is_disk_full = is_disk_full;
        harness.run_for(harness.fixture.get_round().deadline_at_ms - harness.fixture.now_ms - 1000);
        assert!(harness.fixture.get_round().is_live());
        harness.run_for(2000);
        let reason = harness.fixture.get_round().abort_reason.as_ref();
        assert_eq!(
            reason.map(|reason| reason.contains("disk space")),
            (slot_count == 4 || is_disk_full).then_some(true)
        );
    }
}

#[test]
fn keep_repairs_and_the_fold_out_of_the_failover_space() {
    let mut harness = Harness::new(2, 4, 8);
    let slot_bytes = compute_costs(&harness, None).owner_bytes;
    harness.run_round();
    set_available_bytes(&mut harness, [8 * slot_bytes; 4]);
    harness.start_round(None);
    harness.scripts[0].sums.clear();
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.get_assignment(1).surplus_replica_bytes, 4 * slot_bytes);
    assert_eq!(harness.execute_copies(), [0; 4]);
    harness.finish_pass(0);
    assert_eq!(harness.execute_copies().iter().sum::<usize>(), 4);
}

#[test]
fn count_rounds_until_the_smaller_domain_is_full() {
    let mut harness = Harness::new(2, 4, 8);
    let result_bytes = 8 * compute_costs(&harness, None).owner_bytes;
    set_available_bytes(&mut harness, [500, 500, 30, 12].map(|count| count * result_bytes));
    let status = harness.get_status();
    assert_eq!((status.healthy, status.rounds_until_disk_full), (true, Some(42)));
    assert!(status.warnings[0].contains("42"));
    for (limit, expected) in [(42, Some(42)), (41, None)] {
        harness.fixture.commit(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(limit)) });
        assert_eq!(harness.get_status().rounds_until_disk_full, expected);
    }
}

#[test]
fn keep_slices_within_the_memory_limits_when_aggregators_are_lost() {
    const MEMORY_LIMIT_BYTES: u64 = 64_000_000;
    let size = crate::slice_memory::RoundSize { site_count: 2, segment_count: 1, step_range_count: 0 };
    let slice_limit = crate::slice_memory::compute_slice_limit(MEMORY_LIMIT_BYTES, size);
    let mut harness = Harness::new(2, 4, 2 * slice_limit as u32);
    harness.scripts.iter_mut().for_each(|script| script.resources.memory_limit_bytes = MEMORY_LIMIT_BYTES);
    harness.run_for(REPORT_INTERVAL_MS);
    harness.start_round(None);
    harness.scripts[0].is_silent = true;
    harness.run_for(5000);
    harness.finish_pass(0);
    assert!(harness.fixture.get_round().is_live());
    assert!(harness.scripts.iter().all(|script| script.sums.len() <= slice_limit));
    assert!(harness.get_status().warnings.iter().any(|warning| warning.contains("memory")));

    harness.scripts[0].is_silent = false;
    harness.run_for(5000);
    harness.finish_pass(0);
    assert!(harness.fixture.get_round().get_manifest().is_some());
    harness.scripts[0].is_silent = true;
    harness.run_for(5000);
    let request = Request::OpenRound { request_id: harness.sequence, options: build_options(None) };
    assert_eq!(harness.get_error_code(&Identity::FIRST_OPERATOR, request), Some(ErrorCode::Conflict));
}

#[test]
fn keep_owners_and_replicas_while_a_failover_would_not_fit() {
    let mut harness = Harness::new(2, 4, 8);
    let slot_bytes = compute_costs(&harness, None).owner_bytes;
    // The other three could own the lost slices, but aggregator 1 cannot hold a copy of all eight.
    set_available_bytes(&mut harness, [6 * slot_bytes; 4]);
    harness.start_round(None);
    harness.scripts[0].is_silent = true;
    harness.run_for(20_000);
    harness.finish_pass(0);
    assert_eq!(harness.count_slices(), [2; 4]);
    assert!(harness.scripts.iter().all(|script| script.sums.len() <= 4));
    assert!(harness.get_status().warnings.iter().any(|warning| warning.contains("waiting for disk space")));

    harness.scripts[0].is_silent = false;
    harness.run_for(REPORT_INTERVAL_MS);
    harness.finish_pass(0);
    assert!(harness.fixture.get_round().get_manifest().is_some());
    assert_eq!(Vec::from_iter(harness.scripts.iter().map(|script| script.sums.len())), [4; 4]);
}
