//! Which copies count while deletions, checks and failures overlap.

use super::disks::Cluster;
use super::*;

impl Cluster {
    /// Makes the aggregator apply no further assignment, while it keeps reporting.
    fn delay_assignments(&mut self, index: usize) {
        self.harness.scripts[index].applied_serial = Some(self.harness.get_assignment(index).cursor.serial);
    }

    fn try_removal(&mut self, index: usize) -> Option<ErrorCode> {
        self.harness
            .get_error_code(&Identity::FIRST_OPERATOR, Request::RemoveNode { node: get_name(index), force: false })
    }

    /// Leaves one aggregator with an order to delete its copy of the only slice, and returns it and the other holders.
    fn order_delayed_deletion() -> (Self, usize, Vec<usize>) {
        let mut cluster = Self::new(8, 1);
        cluster.commit_round();
        cluster.run_for(1000);
        let mut holders = Vec::from_iter(cluster.list_copysets(1).remove(0));
        let manifest = cluster.harness.fixture.get_round().get_manifest().unwrap();
        let is_third = |&mut index: &mut usize| manifest.holders.iter().all(|holder| holder.node != get_name(index));
        let third = holders.extract_if(.., is_third).next().unwrap();
        cluster.delay_assignments(third);
        (0..8).filter(|index| !holders.contains(index)).for_each(|index| _ = cluster.disk_sizes.insert(index, 0));
        cluster.harness.scripts[third].resources.disk_available_bytes = 0;
        cluster.run_for(2000);
        assert_eq!(cluster.harness.get_assignment(third).surplus_sums.len(), 1);
        (cluster, third, holders)
    }
}

#[test]
fn count_no_copy_from_its_deletion_order_until_a_report_follows_the_withdrawal() {
    let (mut cluster, third, holders) = Cluster::order_delayed_deletion();
    assert_eq!(cluster.harness.get_status().tolerated_failure_count, Some(1));
    cluster.harness.scripts[holders[0]].is_silent = true;
    cluster.run_for(3000);
    assert_eq!(cluster.harness.get_assignment(third).surplus_sums, []);
    assert_eq!(cluster.harness.get_status().tolerated_failure_count, Some(0));
    cluster.harness.scripts[third].applied_serial = None;
    cluster.run_for(400);
    assert_eq!(cluster.harness.get_status().tolerated_failure_count, Some(1));
}

#[test]
fn count_the_copy_of_an_earlier_release_again_once_it_has_applied_a_later_version() {
    let (mut cluster, third, holders) = Cluster::order_delayed_deletion();
    let script = &mut cluster.harness.scripts[third];
    (script.omits_serial, script.applied_version) = (true, Some(cluster.harness.fixture.state.version));
    cluster.harness.scripts[holders[0]].is_silent = true;
    cluster.run_for(5000);
    assert_eq!(cluster.harness.get_status().tolerated_failure_count, Some(0));
    cluster.harness.scripts[third].applied_version = None;
    cluster.run_for(400);
    assert_eq!(cluster.harness.get_status().tolerated_failure_count, Some(1));
}

#[test]
fn refuse_to_remove_both_holders_beside_a_copy_whose_deletion_was_ordered() {
    let (mut cluster, _, holders) = Cluster::order_delayed_deletion();
    assert_eq!(cluster.try_removal(holders[0]), None);
    assert_eq!(cluster.try_removal(holders[1]), Some(ErrorCode::Conflict));
}

#[test]
fn delete_a_copy_only_once_the_other_holders_ignore_earlier_leaders() {
    let (mut cluster, third, holders) = Cluster::order_delayed_deletion();
    cluster.harness.scripts[holders[0]].applied_version = Some(cluster.harness.fixture.state.version);
    cluster.harness.replace_leader();
    cluster.run_for(5000);
    assert_eq!(cluster.harness.get_assignment(third).surplus_sums, []);
    cluster.harness.scripts[holders[0]].applied_version = None;
    cluster.run_for(400);
    assert_eq!(cluster.harness.get_assignment(third).surplus_sums.len(), 1);
}

#[test]
fn withdraw_the_deletion_of_a_quarantined_file_when_its_replacement_is_lost() {
    let mut cluster = Cluster::new(4, 1);
    cluster.commit_round();
    let keeper = *cluster.list_copysets(1)[0].first().unwrap();
    let key = cluster.harness.scripts[keeper].sums.pop_first().unwrap();
    cluster.harness.scripts[keeper].cold.quarantined_keys = vec![key];
    cluster.run_for(2000);
    assert_eq!(cluster.harness.get_assignment(keeper).replaced_sums, [key]);
    for script in &mut cluster.harness.scripts {
        script.cold.lost_sum_count += u64::from(script.sums.remove(&key));
    }
    cluster.run_for(400);
    assert_eq!(cluster.harness.get_assignment(keeper).replaced_sums, []);
}

#[test]
fn repair_the_copies_of_a_full_disk_that_then_fails() {
    let mut cluster = Cluster::new(4, 4);
    cluster.commit_round();
    let harness = &mut cluster.harness;
    for (is_disk_full, expected_count) in [(true, 0), (false, harness.scripts[0].sums.len() as u64)] {
        let mut report = harness.build_report(0);
        (report.resources.is_disk_failing, report.resources.is_disk_full) = (true, is_disk_full);
        if !is_disk_full {
            // A complete report has every sum counted again.
            report.sums = SumChanges { cold: report.sums.cold, ..SumChanges::default() };
        }
        harness.call(&Identity::Aggregator(get_name(0)), Request::Report(Box::new(report)));
        assert_eq!(harness.get_status().under_replicated_slice_count, Some(expected_count));
    }
}

#[test]
fn check_the_cold_rounds_again_that_changed_during_a_brief_return() {
    let mut cluster = Cluster::new(6, 512);
    cluster.set_copy_count(2);
    // Aggregator 0 has only the newest rounds, which are checked first.
    for (disk_size, round_count) in [(0, 30), (cluster.disk_size, 6)] {
        cluster.disk_sizes.insert(0, disk_size);
        cluster.run_for(1000);
        (0..round_count).for_each(|_| cluster.commit_round());
    }
    let stop_until_repaired = |cluster: &mut Cluster| {
        cluster.harness.scripts[0].is_silent = true;
        cluster.run_for(3000);
        assert!((0..500).any(|_| {
            cluster.run_for(REPORT_INTERVAL_MS);
            cluster.harness.get_status().under_replicated_slice_count == Some(0)
        }));
    };
    stop_until_repaired(&mut cluster);

    // The return makes the repairs surplus copies, and their disks need the space.
    let count_cold_files = |cluster: &Cluster| cluster.list_copysets(31).iter().map(BTreeSet::len).sum::<usize>();
    cluster.harness.scripts[0].is_silent = false;
    cluster.disk_sizes.extend((1..6).map(|index| (index, 0)));
    assert!((0..50).any(|_| {
        cluster.run_for(REPORT_INTERVAL_MS);
        count_cold_files(&cluster) == 2 * 512
    }));
    assert_eq!(cluster.harness.get_status().under_replicated_slice_count, None);
    cluster.disk_sizes.clear();
    stop_until_repaired(&mut cluster);
    assert!(cluster.count_copies().iter().all(|&count| count >= 2), "{:?}", cluster.count_copies());
}
