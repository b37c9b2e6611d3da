//! Moves, repair, and draining and removing aggregators.

use super::*;
use crate::protocol::view::NodeState;

#[test]
fn move_slices_of_silent_aggregator_only_during_a_round() {
    let mut harness = Harness::new(2, 4, 12);
    harness.scripts[0].is_silent = true;
    harness.run_for(20_000);
    assert_eq!(harness.count_slices(), [3, 3, 3, 3]);
    harness.start_round(None);
    assert_eq!(harness.count_slices(), [0, 4, 4, 4]);
    harness.scripts[0].is_silent = false;
    harness.run_for(5000);
    assert_eq!(harness.count_slices(), [0, 4, 4, 4]);
    harness.finish_pass(0);
    assert_eq!(harness.count_slices(), [3, 3, 3, 3]);
}

#[test]
fn keep_slices_when_all_aggregators_return_one_by_one() {
    let mut harness = Harness::new(2, 4, 8);
    harness.start_round(None);
    harness.scripts.iter_mut().for_each(|script| script.is_silent = true);
    harness.run_for(20_000);
    for index in 0..4 {
        harness.scripts[index].is_silent = false;
        harness.run_for(400);
    }
    assert_eq!(harness.count_slices(), [2, 2, 2, 2]);
    assert!(harness.fixture.get_round().deadline_at_ms > harness.fixture.get_round().opened_at_ms + 615_000);
}

#[test]
fn keep_slices_after_a_stall_of_the_leader() {
    let mut harness = Harness::new(2, 4, 8);
    harness.start_round(None);
    harness.fixture.now_ms += 60_000;
    harness.scripts[0].is_silent = true;
    harness.run_for(1000);
    assert_eq!(harness.count_slices(), [2, 2, 2, 2]);
}

#[test]
fn move_slice_and_its_base_to_a_spare() {
    let mut harness = Harness::new(4, 4, 2);
    assert_eq!(harness.count_slices(), [1, 0, 1, 0]);
    harness.start_round(Some(1));
    harness.finish_pass(1);
    harness.scripts[2].is_silent = true;
    harness.run_for(2200);
    assert_eq!(harness.count_slices(), [1, 1, 0, 0]);
    harness.execute_copies();
    let name = harness.fixture.build_chain()[1].name;
    assert!(harness.scripts[1].sums.contains(&SumKey { name, slice: SliceIndex(1) }));
}

#[test]
fn repair_kept_rounds_with_bounded_concurrency() {
    let mut harness = Harness::new(2, 4, 64);
    harness.run_round();
    harness.scripts[0].sums.clear();
    harness.start_round(None);
    assert_eq!(harness.get_status().under_replicated_slice_count, 32);
    assert!(harness.execute_copies().iter().all(|&count| count <= 1));
    harness.finish_pass(0);
    for _ in 0..8 {
        assert!(harness.execute_copies().iter().all(|&count| count <= 8));
    }
    assert!(harness.get_status().healthy);
}

#[test]
fn add_second_destination_when_a_copy_times_out() {
    let mut harness = Harness::new(2, 4, 1);
    harness.start_round(None);
    harness.seal_sum(harness.fixture.build_chain()[0].name);
    let count_orders = |harness: &mut Harness| (0..4).map(|i| harness.get_assignment(i).copies.len()).sum::<usize>();
    assert_eq!(count_orders(&mut harness), 1);
    harness.run_for(3200);
    assert_eq!(count_orders(&mut harness), 2);
}

#[test]
fn keep_the_slices_of_a_source_whose_copies_complete_slowly() {
    let mut harness = Harness::new(2, 4, 64);
    harness.start_round(None);
    harness.seal_sum(harness.fixture.build_chain()[0].name);
    for remaining_count in (1..=16).rev() {
        let orders: Vec<_> = (0..4).map(|index| harness.get_assignment(index).copies).collect();
        assert_eq!(orders.iter().map(Vec::len).sum::<usize>(), 4 * remaining_count);
        for (script, orders) in harness.scripts.iter_mut().zip(orders) {
            script.sums.insert(orders[0].sum.key);
        }
        assert_eq!(harness.count_slices(), [16; 4]);
        harness.run_for(2000);
    }
    assert!(harness.fixture.get_round().get_manifest().is_some());
}

#[test]
fn move_the_slices_of_a_source_whose_copies_never_complete() {
    let mut harness = Harness::new(2, 4, 1);
    harness.start_round(None);
    harness.seal_sum(harness.fixture.build_chain()[0].name);
    assert_eq!(harness.count_slices()[0], 1);
    harness.run_for(22_000);
    assert_eq!(harness.count_slices()[0], 0);
}

#[test]
fn drain_aggregator_and_refuse_to_remove_the_last_copy() {
    let mut harness = Harness::new(2, 3, 3);
    harness.run_round();
    let sums = std::mem::take(&mut harness.scripts[2].sums);
    harness.run_for(REPORT_INTERVAL_MS);
    assert!(!sums.is_disjoint(&harness.scripts[0].sums));
    let removal = Request::RemoveNode { node: get_name(0), force: false };
    assert_eq!(harness.get_error_code(&Identity::Operator, removal.clone()), Some(ErrorCode::Conflict));
    harness.call(&Identity::Operator, Request::DrainNode { node: get_name(0) });
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!((harness.count_slices()[0], harness.get_status().nodes[0].state), (0, NodeState::Draining));
    harness.execute_copies();
    harness.execute_copies();
    assert_eq!(harness.get_status().nodes[0].state, NodeState::Drained);
    assert_eq!(harness.get_error_code(&Identity::Operator, removal), None);
    assert!(harness.get_status().healthy);
}

#[test]
fn wait_longer_for_an_aggregator_while_all_report_late() {
    let mut harness = Harness::new(2, 4, 12);
    harness.start_round(None);
    harness.scripts.iter_mut().for_each(|script| script.is_silent = true);
    harness.run_for(1000);
    harness.scripts[1..].iter_mut().for_each(|script| script.is_silent = false);
    harness.run_for(3000);
    assert_eq!(harness.count_slices(), [3, 3, 3, 3]);
    harness.run_for(3000);
    assert_eq!(harness.count_slices(), [0, 4, 4, 4]);
}

#[test]
fn wait_longer_for_an_aggregator_while_many_sites_dial_a_new_leader() {
    let mut harness = Harness::new(1000, 4, 12);
    harness.start_round(None);
    harness.replace_leader();
    harness.scripts[0].is_silent = true;
    harness.run_for(5000);
    assert_eq!(harness.count_slices(), [3, 3, 3, 3]);
    harness.run_for(2000);
    assert_eq!(harness.count_slices(), [0, 4, 4, 4]);
}

#[test]
fn order_each_copy_to_the_predicted_replica() {
    let mut harness = Harness::new(2, 5, 17);
    assert!(harness.get_assignment(0).replicas.is_empty());
    harness.start_round(None);
    let replicas = (0..5).flat_map(|index| harness.get_assignment(index).replicas);
    let predicted: BTreeSet<_> = replicas.map(|replica| (replica.slice, replica.node)).collect();
    harness.seal_sum(harness.fixture.build_chain()[0].name);
    let list_orders = |index| {
        harness.get_assignment(index).copies.into_iter().map(move |order| (order.sum.key.slice, get_name(index)))
    };
    assert_eq!(predicted.len(), 17);
    assert_eq!((0..5).flat_map(list_orders).collect::<BTreeSet<_>>(), predicted);
}
