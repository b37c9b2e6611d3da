//! Moves, repair, and draining and removing aggregators.

use super::*;
use crate::cluster::tests::LANE_COUNT;
use crate::cluster::{ClusterState, SliceMove};
use crate::geometry::{Geometry, RoundKind};
use crate::protocol::report::{SUM_FILE_OVERHEAD_BYTES, SiteWait};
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
fn move_slice_and_its_checkpoint_to_a_spare() {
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
    assert_eq!(harness.get_status().under_replicated_slice_count, Some(32));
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

fn list_checkpoint_names(harness: &Harness) -> Vec<SumName> {
    harness.fixture.build_chain().iter().filter(|pass| pass.group.is_checkpoint).map(|pass| pass.name).collect()
}

#[test]
fn skip_superseded_checkpoints_when_the_copies_fall_behind() {
    let mut harness = Harness::new(32, 4, 4);
    harness.start_round(Some(1));
    let names = list_checkpoint_names(&harness);
    names[..4].iter().for_each(|&name| harness.seal_sum(name));
    let orders = (0..4).flat_map(|index| harness.get_assignment(index).copies);
    assert_eq!(orders.map(|order| order.sum.key.name).collect::<BTreeSet<_>>(), [names[0], names[3]].into());
    harness.execute_copies();
    assert_eq!(harness.fixture.get_round().acceptance.as_ref().map(|acceptance| acceptance.name), Some(names[3]));
}

#[test]
fn limit_the_copy_orders_while_one_slice_lags() {
    let mut harness = Harness::new(32, 4, 1025);
    harness.start_round(Some(1));
    for &name in &list_checkpoint_names(&harness)[..3] {
        let keys = (1..1025).map(|slice| SumKey { name, slice: SliceIndex(slice) });
        harness.scripts[0].sums.extend(keys);
    }
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!([(); 3].map(|()| harness.execute_copies().iter().sum::<usize>()), [2048, 1024, 0]);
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
    assert!(harness.has_logged(&format!("{} is excluded as unreachable: copies", get_name(0))));
}

#[test]
fn drain_aggregator_and_refuse_to_remove_the_last_copy() {
    let mut harness = Harness::new(2, 3, 3);
    harness.run_round();
    let sums = std::mem::take(&mut harness.scripts[2].sums);
    harness.run_for(REPORT_INTERVAL_MS);
    assert!(!sums.is_disjoint(&harness.scripts[0].sums));
    let removal = Request::RemoveNode { node: get_name(0), force: false };
    assert_eq!(harness.get_error_code(&Identity::FIRST_OPERATOR, removal.clone()), Some(ErrorCode::Conflict));
    harness.call(&Identity::FIRST_OPERATOR, Request::DrainNode { node: get_name(0) });
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!((harness.count_slices()[0], harness.get_status().nodes[0].state), (0, NodeState::Draining));
    harness.execute_copies();
    harness.execute_copies();
    assert_eq!(harness.get_status().nodes[0].state, NodeState::Drained);
    assert_eq!(harness.get_error_code(&Identity::FIRST_OPERATOR, removal), None);
    assert!(harness.get_status().healthy);
}

#[test]
fn refuse_the_second_concurrent_removal_of_a_slices_holders() {
    let mut harness = Harness::new(2, 8, 1);
    harness.run_round();
    let holders = (0..8).filter(|&index| !harness.scripts[index].sums.is_empty());
    let requests: Vec<_> = holders.map(|index| Request::RemoveNode { node: get_name(index), force: false }).collect();
    let steps = [0, 1].map(|index| harness.handle_request(&Identity::FIRST_OPERATOR, &requests[index], false));
    let [NextAction::Propose(first), NextAction::Propose(second)] = steps else { panic!("{steps:?}") };
    harness.fixture.commit(first);
    assert!(harness.fixture.apply(second).unwrap_err().code.is_retryable());
    assert_eq!(harness.get_error_code(&Identity::FIRST_OPERATOR, requests[1].clone()), Some(ErrorCode::Conflict));
}

#[test]
fn wait_longer_for_an_aggregator_while_all_report_late() {
    let mut harness = Harness::new(2, 4, 12);
    harness.start_round(None);
    harness.scripts.iter_mut().for_each(|script| script.is_silent = true);
    harness.run_for(1000);
    harness.scripts[1..].iter_mut().for_each(|script| script.is_silent = false);
    harness.run_for(13_000);
    assert_eq!(harness.count_slices(), [3, 3, 3, 3]);
    harness.run_for(2000);
    assert_eq!(harness.count_slices(), [0, 4, 4, 4]);
}

#[test]
fn wait_longer_for_an_aggregator_while_many_sites_dial_a_new_leader() {
    let mut harness = Harness::new(1000, 4, 12);
    harness.start_round(None);
    harness.replace_leader();
    harness.scripts[0].is_silent = true;
    harness.run_for(14_000);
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

/// Four aggregators with 8 slices each, in a round that needs 100 s at speed 1.0.
fn start_timed_round(speeds: [f64; 4]) -> Harness {
    let mut harness = Harness::new(2, 4, 32);
    harness.start_round(None);
    for (script, speed) in harness.scripts.iter_mut().zip(speeds) {
        script.mean_rate = speed * get_share_bytes(&harness.fixture.state) / 100.0;
        script.progress.wait_report.is_receiving = true;
    }
    advance_timed_round(&mut harness, 0);
    harness
}

/// Returns the input bytes of both sites for a quarter of the vector.
fn get_share_bytes(state: &ClusterState) -> f64 {
    let geometry = Geometry::new(&state.get_model().vector, RoundKind::Average);
    2.0 * geometry.get_input_range(0..geometry.lane_count).end as f64 / 4.0
}

/// Lets each aggregator fold its slices in order at its scripted rate, from the round's opening on.
fn advance_timed_round(harness: &mut Harness, seconds: u64) {
    for _ in 0..=seconds {
        let state = &harness.fixture.state;
        let slice_bytes = get_share_bytes(state) / 8.0;
        let elapsed_seconds = (harness.fixture.now_ms - harness.fixture.get_round().opened_at_ms) as f64 / 1000.0;
        for (index, Script { mean_rate, progress, is_unthrottled, .. }) in harness.scripts.iter_mut().enumerate() {
            let done_count = *mean_rate * elapsed_seconds / slice_bytes;
            let owned = (0..32).filter(|&slice| state.shards[slice as usize].owner == get_name(index));
            let get_progress = |(rank, slice)| (SliceIndex(slice), (done_count - rank as f64).clamp(0.0, 1.0) as f32);
            progress.slices = owned.enumerate().map(get_progress).collect();
            progress.share_bytes = (progress.slices.len() as f64 * slice_bytes / 2.0) as u64;
            progress.times.network_ms = (1000.0 * elapsed_seconds) as u64;
            progress.throttled_ms = if *is_unthrottled { 0 } else { progress.times.network_ms };
            progress.received_bytes = (done_count * slice_bytes) as u64;
            progress.remaining_bytes = ((progress.slices.len() as f64 - done_count) * slice_bytes) as u64;
        }
        harness.run_for(1000);
    }
}

#[test]
fn move_slices_from_degraded_aggregators_and_keep_the_shares_for_the_next_round_but_not_the_next_leader() {
    let mut harness = start_timed_round([0.75, 1.0, 0.75, 1.5]);
    advance_timed_round(&mut harness, 40);
    assert_eq!(harness.count_slices(), [6, 8, 6, 12]);
    assert!(harness.has_logged(&format!("moving slices from {} because it receives only", get_name(0))));
    harness.finish_pass(0);
    harness.run_for(1000);
    assert_eq!(harness.count_slices(), [6, 8, 6, 12]);
    harness.replace_leader();
    harness.run_for(1000);
    harness.start_round(None);
    assert_eq!(harness.count_slices(), [8; 4]);
}

#[test]
fn move_slices_from_a_mostly_paused_aggregator_although_the_others_finished_at_once() {
    let mut harness = start_timed_round([1.0; 4]);
    for Script { progress, .. } in &mut harness.scripts[1..] {
        (progress.received_bytes, progress.remaining_bytes) = (2 * progress.share_bytes, 0);
        progress.times.network_ms = 2000;
    }
    harness.run_scripted(8, |harness, elapsed_ms| {
        let progress = &mut harness.scripts[0].progress;
        progress.received_bytes += progress.share_bytes / 50;
        progress.times.site_ms += 100;
        progress.paused_ms = elapsed_ms * 9 / 10;
    });
    assert_eq!(harness.count_slices()[0], 0);
}

#[test]
fn keep_the_slices_of_a_slowed_aggregator_until_it_is_far_behind() {
    let mut harness = start_timed_round([1.0; 4]);
    advance_timed_round(&mut harness, 29);
    for seconds in 31..60 {
        assert!(seconds > 55 || harness.count_slices() == [8; 4], "{seconds} s");
        // The mean rate falls so that almost no bytes are added.
        harness.scripts[0].mean_rate *= f64::from(seconds) / f64::from(seconds + 1);
        advance_timed_round(&mut harness, 0);
    }
    assert!(harness.count_slices()[0] <= 3, "{:?}", harness.count_slices());
}

#[test]
fn keep_the_slices_of_an_aggregator_that_waits_for_a_site_while_the_others_are_idle() {
    let mut harness = start_timed_round([1.0; 4]);
    advance_timed_round(&mut harness, 29);
    harness.scripts[0].progress.wait_report.is_receiving = false;
    for _ in 0..100 {
        harness.scripts[0].progress.times.site_ms += 1000;
        for script in &mut harness.scripts[1..] {
            script.progress.remaining_bytes = 0;
            script.progress.times.idle_ms += 1000;
        }
        harness.run_for(1000);
    }
    harness.finish_pass(0);
    assert!(!harness.has_logged("moving slices"));
}

#[test]
fn measure_equal_speeds_although_a_slow_site_serves_the_aggregators_unevenly() {
    let mut harness = start_timed_round([1.0; 4]);
    advance_timed_round(&mut harness, 98);
    for second in 0..400 {
        for Script { progress, .. } in &mut harness.scripts[second / 100..] {
            progress.times.site_ms += 1000;
            progress.received_bytes += progress.share_bytes / 50_000;
        }
        harness.run_for(1000);
    }
    harness.finish_pass(0);
    assert!(harness.leader.aggregators.iterate_entries().all(|(_, aggregator)| aggregator.speed == 1.0));
    assert!(!harness.has_logged("moving slices"));
}

#[test]
fn spread_the_slices_of_a_silent_aggregator_as_soon_as_the_sites_miss_it_too() {
    let mut harness = Harness::new(2, 16, 240);
    harness.scripts.iter_mut().for_each(|script| script.progress.remaining_bytes = 1);
    harness.start_round(None);
    harness.scripts[5].is_silent = true;
    harness.run_for(4000);
    assert_eq!(harness.count_slices(), [15; 16]);
    let report = SiteReport { unreachable: vec![get_name(5)], reachable_count: 15, ..SiteReport::default() };
    (1..=2).for_each(|site| _ = harness.poll_site(site, report.clone()));
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.count_slices(), std::array::from_fn::<_, 16, _>(|index| if index == 5 { 0 } else { 16 }));
}

/// Each aggregator serves 64 of the 300 sites at a time.
#[test]
fn move_the_slices_of_a_zone_that_was_lost_with_the_leader_as_soon_as_its_sites_miss_it() {
    let mut harness = Harness::new(300, 6, 12);
    harness.scripts.iter_mut().for_each(|script| script.progress.remaining_bytes = 1);
    harness.start_round(None);
    harness.scripts[..2].iter_mut().for_each(|script| script.is_silent = true);
    harness.replace_leader();
    harness.run_for(3000);
    assert_eq!(harness.count_slices(), [2; 6]);
    let unreachable = vec![get_name(0), get_name(1)];
    let report = SiteReport { unreachable, reachable_count: 4, ..SiteReport::default() };
    (1..=64).for_each(|site| _ = harness.poll_site(site, report.clone()));
    harness.run_for(2 * REPORT_INTERVAL_MS);
    assert_eq!(harness.count_slices(), [0, 0, 3, 3, 3, 3]);
}

#[test]
fn rebalance_small_differences_late_in_the_round_and_noise_never() {
    for (speeds, expected) in [([0.85, 1.0, 1.0, 1.15], [7, 8, 8, 9]), ([0.93, 1.0, 1.0, 1.07], [8; 4])] {
        let mut harness = start_timed_round(speeds);
        advance_timed_round(&mut harness, 45);
        assert_eq!(harness.count_slices(), [8; 4]);
        advance_timed_round(&mut harness, 14);
        assert_eq!(harness.count_slices(), expected);
        harness.finish_pass(0);
        assert_eq!(harness.count_slices(), expected);
    }
}

#[test]
fn give_no_larger_share_to_an_aggregator_without_the_disk_space() {
    let mut harness = start_timed_round([1.0, 1.0, 1.0, 2.0]);
    harness.scripts[3].resources.disk_available_bytes = LANE_COUNT + 8 * SUM_FILE_OVERHEAD_BYTES;
    advance_timed_round(&mut harness, 40);
    harness.finish_pass(0);
    assert_eq!(harness.count_slices(), [8; 4]);
}

#[test]
fn keep_the_slices_of_a_late_aggregator_that_disconnects_after_its_own_timeout() {
    let mut harness = start_timed_round([1.0; 4]);
    harness.scripts[0].is_silent = true;
    advance_timed_round(&mut harness, 2);
    harness.leader.set_connected_aggregators(|name| *name != get_name(0));
    advance_timed_round(&mut harness, 4);
    assert_eq!(harness.count_slices(), [8; 4]);
}

#[test]
fn stop_waiting_for_a_late_aggregator_once_another_is_idle() {
    let mut harness = start_timed_round([1.0; 4]);
    harness.scripts[0].is_silent = true;
    advance_timed_round(&mut harness, 3);
    assert_eq!(harness.count_slices(), [8; 4]);
    harness.scripts[1].progress.times.idle_ms += REPORT_INTERVAL_MS;
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.count_slices()[0], 0);
}

#[test]
fn keep_the_slices_of_a_returned_aggregator_that_is_late_again() {
    let mut harness = start_timed_round([1.0; 4]);
    for is_first_time in [true, false] {
        harness.scripts[0].is_silent = true;
        harness.leader.set_connected_aggregators(|name| *name != get_name(0));
        advance_timed_round(&mut harness, 4);
        assert_eq!(harness.count_slices()[0] == 0, is_first_time);
        harness.scripts[0].is_silent = false;
        harness.leader.set_connected_aggregators(|_| true);
        advance_timed_round(&mut harness, 4);
    }
}

#[test]
fn wait_for_a_late_aggregator_but_not_for_a_disconnected_one() {
    let mut harness = start_timed_round([1.0; 4]);
    harness.scripts[0].is_silent = true;
    advance_timed_round(&mut harness, 12);
    assert_eq!(harness.count_slices(), [8; 4]);
    advance_timed_round(&mut harness, 3);
    assert_eq!(harness.count_slices()[0], 0);
    assert!(harness.has_logged(&format!("moving slices from {} because it has not reported for", get_name(0))));

    harness.scripts[1].is_silent = true;
    harness.leader.set_connected_aggregators(|name| *name != get_name(1));
    advance_timed_round(&mut harness, 2);
    assert_eq!(harness.count_slices(), [0, 0, 16, 16]);
    assert!(harness.has_logged(&format!("moving slices from {} because it is disconnected", get_name(1))));
}

#[test]
fn move_nothing_while_most_aggregators_lack_cpu_time_or_the_slow_one_lacks_a_connection() {
    for is_starved in [true, false] {
        let mut harness = start_timed_round([0.4, 1.0, 1.0, 1.0]);
        harness.scripts[1..].iter_mut().for_each(|script| script.is_starved = is_starved);
        if !is_starved {
            harness.scripts[0].progress.wait_report.waits = vec![SiteWait { site: SiteId(1), ..SiteWait::default() }];
        }
        advance_timed_round(&mut harness, 90);
        harness.finish_pass(0);
        assert!(!harness.has_logged("moving slices"), "is_starved={is_starved}");
    }
}

#[test]
fn wait_for_a_late_aggregator_while_most_lack_cpu_time_although_another_is_idle() {
    let mut harness = start_timed_round([1.0; 4]);
    harness.scripts.iter_mut().for_each(|script| script.is_starved = true);
    harness.run_for(REPORT_INTERVAL_MS);
    (harness.scripts[0].is_silent, harness.scripts[1].progress.remaining_bytes) = (true, 0);
    harness.run_for(14_000);
    assert_eq!(harness.count_slices(), [8; 4]);
    harness.run_for(2000);
    assert_eq!(harness.count_slices()[0], 0);
}

#[test]
fn wait_for_an_aggregator_that_dials_a_new_leader_again() {
    let mut harness = start_timed_round([1.0; 4]);
    harness.replace_leader();
    harness.run_for(1000);
    harness.scripts[0].is_silent = true;
    harness.leader.set_connected_aggregators(|name| *name != get_name(0));
    harness.run_for(10_000);
    assert_eq!(harness.count_slices(), [8; 4]);
}

#[test]
fn give_no_larger_share_to_the_owner_that_has_the_uplinks_to_itself_at_the_end() {
    let mut harness = start_timed_round([1.0; 4]);
    advance_timed_round(&mut harness, 20);
    harness.scripts[0].progress.remaining_bytes = 1;
    harness.scripts[1..].iter_mut().for_each(|script| script.progress.remaining_bytes = 0);
    harness.run_scripted(20, |harness, _| {
        let progress = &mut harness.scripts[0].progress;
        progress.received_bytes += progress.share_bytes / 10;
        progress.times.network_ms += 1000;
        harness.scripts[1..].iter_mut().for_each(|script| script.progress.times.idle_ms += 1000);
    });
    harness.finish_pass(0);
    assert_eq!(harness.count_slices(), [8; 4]);
}

#[test]
fn limit_the_share_of_a_very_fast_aggregator_and_forget_its_speed_unless_rounds_confirm_it() {
    let mut harness = start_timed_round([1.0, 1.0, 1.0, 5.0]);
    advance_timed_round(&mut harness, 15);
    harness.finish_pass(0);
    assert_eq!(harness.count_slices()[3], 12);
    harness.scripts.iter_mut().for_each(|script| script.progress = RoundProgress::default());
    (0..5).for_each(|_| harness.run_round());
    assert_eq!(harness.count_slices(), [8; 4]);
}

#[test]
fn keep_even_shares_when_a_few_uplinks_serve_the_aggregators_unevenly() {
    let mut harness = start_timed_round([0.5, 1.0, 1.0, 1.8]);
    harness.scripts.iter_mut().for_each(|script| script.is_unthrottled = true);
    advance_timed_round(&mut harness, 45);
    harness.finish_pass(0);
    assert!(!harness.has_logged("moving slices"));
}

#[test]
fn even_out_inherited_shares_between_rounds_and_during_one() {
    for is_round_live in [false, true] {
        let mut harness = if is_round_live { start_timed_round([1.0; 4]) } else { Harness::new(2, 4, 32) };
        let shards = (0..).map(SliceIndex).zip(&harness.fixture.state.shards).skip(8).step_by(2);
        let moves = shards.map(|(slice, shard)| SliceMove { slice, epoch: shard.epoch, owner: get_name(0) }).collect();
        harness.fixture.commit(Command::MoveSlices(moves));
        assert_eq!(harness.count_slices(), [20, 4, 4, 4]);
        harness.replace_leader();
        match is_round_live {
            true => advance_timed_round(&mut harness, 10),
            false => harness.run_for(1000),
        }
        assert_eq!(harness.count_slices(), [8; 4], "is_round_live={is_round_live}");
    }
}

#[test]
fn give_slices_back_to_a_returned_aggregator_while_the_others_lack_cpu_time() {
    let mut harness = start_timed_round([1.0; 4]);
    harness.scripts[0].is_silent = true;
    harness.leader.set_connected_aggregators(|name| *name != get_name(0));
    advance_timed_round(&mut harness, 3);
    assert_eq!(harness.count_slices()[0], 0);
    harness.scripts.iter_mut().for_each(|script| (script.is_silent, script.is_starved) = (false, true));
    harness.leader.set_connected_aggregators(|_| true);
    advance_timed_round(&mut harness, 10);
    assert!((7..=8).contains(&harness.count_slices()[0]), "{:?}", harness.count_slices());
}

#[test]
fn warn_of_a_late_owner_that_no_disk_can_relieve_and_of_a_slow_one() {
    for (is_disk_full, expected) in [(true, "the live round ends long after"), (false, "fewer slices are on")] {
        let mut harness = start_timed_round([0.3, 1.0, 1.0, 1.0]);
        for script in harness.scripts.iter_mut().filter(|_| is_disk_full) {
            script.resources.disk_available_bytes = 2 * (LANE_COUNT + 8 * SUM_FILE_OVERHEAD_BYTES);
        }
        advance_timed_round(&mut harness, 40);
        let warnings = harness.get_status().warnings;
        assert!(warnings.iter().any(|it| it.starts_with(expected) && it.contains(&get_name(0))), "{warnings:?}");
    }
}

#[test]
fn move_the_slices_of_an_aggregator_that_reports_but_keeps_asking_for_one_assignment() {
    let mut harness = Harness::new(2, 4, 12);
    harness.start_round(None);
    harness.scripts[..2].iter_mut().for_each(|script| script.applied_version = Some(Default::default()));
    harness.run_scripted(17, |harness, elapsed_ms| {
        assert!(elapsed_ms > 14_000 || harness.count_slices() == [3; 4], "elapsed_ms={elapsed_ms}");
        for (index, serial) in [(0, 0), (1, 2 * elapsed_ms)] {
            let (holder, cursor) =
                (harness.fixture.get_holder(index), AssignmentCursor { serial, ..Default::default() });
            harness.call(&Identity::Aggregator(get_name(index)), Request::PollAssignment { holder, cursor });
        }
    });
    assert_eq!(harness.count_slices(), [0, 4, 4, 4]);
}

#[test]
fn keep_no_low_speed_of_an_aggregator_that_reaches_the_median_rate_once_the_others_have_finished() {
    for (last_speed, expected_count) in [(0.2, 2), (2.0, 8)] {
        let mut harness = start_timed_round([0.2, 1.0, 1.0, 1.0]);
        harness.scripts.iter_mut().for_each(|script| script.is_unthrottled = true);
        advance_timed_round(&mut harness, 15);
        let rate = last_speed * harness.scripts[1].mean_rate;
        harness.run_scripted(4, |harness, _| {
            let progress = &mut harness.scripts[0].progress;
            (progress.received_bytes, progress.times.site_ms) =
                (progress.received_bytes + rate as u64, progress.times.site_ms + 1000);
            harness.scripts[1..].iter_mut().for_each(|script| script.progress.times.idle_ms += 1000);
        });
        harness.finish_pass(0);
        assert_eq!(harness.count_slices()[0], expected_count, "last_speed={last_speed}");
    }
}

#[test]
fn measure_the_slow_aggregators_although_the_fast_ones_finish_early() {
    let mut harness = Harness::new(2, 8, 256);
    harness.start_round(None);
    harness.run_scripted(22, |harness, elapsed_ms| {
        for (index, Script { progress, .. }) in harness.scripts.iter_mut().enumerate() {
            let rate = 1000.0 * 2f64.powf((index as f64 - 4.0) / 7.0);
            let busy_ms = elapsed_ms.min((1000.0 * 14_000.0 / rate) as u64);
            (progress.times.network_ms, progress.times.idle_ms) = (busy_ms, elapsed_ms - busy_ms);
            (progress.throttled_ms, progress.received_bytes) = (busy_ms, (rate * busy_ms as f64 / 1000.0) as u64);
            (progress.remaining_bytes, progress.wait_report.is_receiving) = (u64::from(busy_ms == elapsed_ms), true);
        }
    });
    harness.finish_pass(0);
    assert_eq!(harness.count_slices(), [22, 24, 27, 30, 33, 36, 40, 44]);
}

#[test]
fn forget_a_low_speed_once_a_short_round_at_max_ingress_shows_the_median_rate() {
    for (later_speed, expected_count) in [(0.25, 2), (1.0, 8)] {
        let mut harness = start_timed_round([0.25, 1.0, 1.0, 1.0]);
        advance_timed_round(&mut harness, 15);
        harness.finish_pass(0);
        assert_eq!(harness.count_slices()[0], 2);
        harness.scripts[0].mean_rate = later_speed * harness.scripts[1].mean_rate;
        harness.scripts.iter_mut().for_each(|script| script.progress = RoundProgress::default());
        harness.start_round(None);
        advance_timed_round(&mut harness, 2);
        harness.finish_pass(0);
        assert_eq!(harness.count_slices()[0], expected_count, "later_speed={later_speed}");
    }
}

#[test]
fn relieve_two_slow_owners_of_one_sender_once_the_others_have_finished() {
    let mut harness = Harness::new(1, 8, 64);
    harness.start_round(None);
    let share_bytes = get_share_bytes(&harness.fixture.state) as u64 / 4;
    harness.run_scripted(12, |harness, elapsed_ms| {
        for (index, Script { progress, .. }) in harness.scripts.iter_mut().enumerate() {
            let duration_ms = if index < 2 { 500_000 } else { 1000 };
            let busy_ms = elapsed_ms.min(duration_ms);
            (progress.times.site_ms, progress.times.idle_ms) = (busy_ms, elapsed_ms - busy_ms);
            (progress.share_bytes, progress.received_bytes) = (share_bytes, share_bytes * busy_ms / duration_ms);
            progress.remaining_bytes = share_bytes - progress.received_bytes;
            progress.wait_report.is_receiving = true;
            let owned = (0..64).filter(|&slice| harness.fixture.state.shards[slice as usize].owner == get_name(index));
            progress.slices = owned.map(|slice| (SliceIndex(slice), busy_ms as f32 / duration_ms as f32)).collect();
        }
    });
    assert_eq!(harness.count_slices()[..2], [0, 0]);
}
