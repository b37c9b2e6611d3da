//! Where third copies go, in which order, and when they give up their disk space.

use super::disks::Cluster;
use super::*;
use crate::feature_version::FeatureVersion;
use crate::ids::RoundId;
use crate::protocol::control::{NewSite, RoundChange, RoundOptions};

#[test]
fn commit_with_two_copies_and_report_the_third() {
    let mut cluster = Cluster::new(6, 12);
    cluster.commit_round();
    for (copy_count, missing_count) in [(2, 1), (3, 0)] {
        let status = cluster.harness.get_status();
        assert_eq!(cluster.count_copies(), [copy_count]);
        assert_eq!(status.tolerated_failure_count, Some(copy_count as u32 - 1));
        assert_eq!((status.missing_third_copy_round_count, status.healthy), (Some(missing_count), true));
        cluster.run_for(1000);
    }
    assert!(cluster.list_copysets(1).iter().all(|holders| holders.len() == 3));
}

#[test]
fn order_no_third_copy_without_the_setting_a_third_domain_or_the_feature_version() {
    for (aggregator_count, copy_count, version) in
        [(6, 2, FeatureVersion::V7), (4, 3, FeatureVersion::V7), (6, 3, FeatureVersion::V6)]
    {
        let mut cluster = Cluster::new(aggregator_count, 12);
        cluster.set_copy_count(copy_count);
        cluster.harness.fixture.state.feature_version = version;
        cluster.commit_round();
        cluster.run_for(5000);
        assert!(cluster.list_copysets(1).iter().all(|holders| holders.len() == 2));
        let status = cluster.harness.get_status();
        assert_eq!((status.tolerated_failure_count, status.missing_third_copy_round_count), (Some(1), Some(0)));
    }
}

#[test]
fn repeat_few_balanced_copysets_in_every_round_and_under_a_new_leader() {
    let mut cluster = Cluster::new(128, 1024);
    for _ in 0..3 {
        cluster.commit_round();
        cluster.run_for(1000);
        cluster.harness.replace_leader();
        cluster.run_for(400);
    }
    assert_eq!(cluster.count_copies(), [3; 3]);
    let copysets = BTreeSet::from_iter((1..=3).flat_map(|round| cluster.list_copysets(round)));
    assert!(copysets.len() < 600, "copyset_count={}", copysets.len());
    assert_eq!(cluster.list_copysets(1), cluster.list_copysets(3));
    assert!(cluster.harness.scripts.iter().all(|script| script.sums.len() <= 3 * 26));
}

#[test]
fn copy_the_latest_round_first_and_a_pinned_cold_one_before_other_cold_ones() {
    let mut cluster = Cluster::new(6, 512);
    cluster.set_copy_count(2);
    (0..9).for_each(|_| cluster.commit_round());
    cluster.harness.fixture.commit(Command::ChangeRound { round: RoundId(2), change: RoundChange::Pin });
    cluster.set_copy_count(3);
    let mut order = Vec::new();
    for _ in 0..300 {
        if order.len() == 9 {
            break;
        }
        cluster.run_for(REPORT_INTERVAL_MS);
        let counts = (1..).zip(cluster.count_copies());
        order.extend(Vec::from_iter(counts.filter(|it| it.1 == 3 && !order.contains(&it.0)).map(|it| it.0)));
    }
    let cold_order = Vec::from_iter(order.iter().copied().filter(|&round| round <= 6));
    assert_eq!((order[0], cold_order), (9, vec![2, 6, 5, 4, 3, 1]), "order={order:?}");
    cluster.run_for(1000);
    assert_eq!(cluster.harness.get_status().missing_third_copy_round_count, Some(0));
}

#[test]
fn order_one_third_copy_at_a_time_while_sites_upload_unless_a_whole_round_is_waiting() {
    for (round_count, expected_count) in [(1, 1), (2, 8)] {
        let mut cluster = Cluster::new(6, 96);
        cluster.set_copy_count(2);
        (0..round_count).for_each(|_| cluster.commit_round());
        cluster.harness.scripts.iter_mut().for_each(|script| script.progress.remaining_bytes = 1);
        cluster.harness.start_round(None);
        cluster.set_copy_count(3);
        cluster.harness.run_for(2000);
        assert_eq!(cluster.harness.get_assignment(0).copies.len(), expected_count);
    }
}

#[test]
fn open_as_many_rounds_as_with_two_copies_and_give_up_the_oldest_third_copies_first() {
    let run_until_full = |copy_count| {
        let mut cluster = Cluster { disk_size: 1000, ..Cluster::new(6, 192) };
        cluster.set_copy_count(copy_count);
        let mut history = Vec::new();
        loop {
            cluster.run_for(3000);
            history.push((cluster.harness.get_status().rounds_until_disk_full, cluster.count_copies()));
            if cluster
                .harness
                .leader
                .check_capacity(&cluster.harness.fixture.state, &cluster.harness.fixture.state.predict_round())
                .is_err()
            {
                return history;
            }
            cluster.commit_round();
            if cluster.harness.fixture.state.last_round == RoundId(2) {
                cluster.harness.fixture.commit(Command::ChangeRound { round: RoundId(2), change: RoundChange::Pin });
            }
        }
    };
    let (expected, actual) = (run_until_full(2), run_until_full(3));
    assert!(expected.iter().map(|it| it.0).eq(actual.iter().map(|it| it.0)), "{expected:?} and {actual:?}");
    assert_eq!(actual[9].1, [2, 3, 2, 2, 2, 3, 3, 3, 3], "{actual:?}");
    assert_eq!(actual[11].1, [2, 3, 2, 2, 2, 2, 2, 2, 2, 2, 3], "{actual:?}");
    assert_eq!(actual[12].1, [2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3], "{actual:?}");
    assert!(actual.last().unwrap().1.iter().all(|&count| count == 2));
}

#[test]
fn delete_a_third_copy_only_after_the_other_two_are_verified() {
    let mut cluster = Cluster::new(6, 12);
    cluster.commit_round();
    cluster.run_for(1000);
    (cluster.disk_size, cluster.is_verifying) = (9, false);
    cluster.run_for(60_000);
    assert_eq!((cluster.count_copies(), cluster.try_opening()), (vec![3], Some(ErrorCode::Overloaded)));
    assert_eq!(cluster.harness.get_status().opening_error, None);

    let manifest = cluster.harness.fixture.get_round().get_manifest().unwrap().clone();
    let recorded_name = &manifest.holders[manifest.slices[0].holders[0] as usize].node;
    let damaged_index = (0..6).find(|&index| get_name(index) == *recorded_name).unwrap();
    cluster.harness.scripts[damaged_index].sums.pop_first();
    cluster.is_verifying = true;
    cluster.run_for(2000);
    assert!(cluster.list_copysets(1).iter().all(|holders| holders.len() == 2));
    assert_eq!(cluster.try_opening(), None);
}

#[test]
fn keep_the_third_copies_when_a_round_would_not_fit_without_them() {
    let mut cluster = Cluster { disk_size: 15, ..Cluster::new(6, 12) };
    cluster.harness.fixture.commit(Command::AddSites(
        (3..=20).map(|site| NewSite { site: SiteId(site), name: None, max_weight: None, invitation: None }).collect(),
    ));
    cluster.commit_round();
    for _ in 0..20 {
        cluster.run_for(REPORT_INTERVAL_MS);
        let options = RoundOptions { pass_size: Some(1), ..build_options(None) };
        let request = Request::OpenRound { request_id: u64::MAX, options };
        assert_eq!(cluster.harness.get_error_code(&Identity::FIRST_OPERATOR, request), Some(ErrorCode::DiskFull));
    }
    assert_eq!(cluster.count_copies(), [3]);
}

#[test]
fn replace_the_copies_of_a_lost_aggregator_in_older_rounds_only_after_a_delay() {
    let mut cluster = Cluster::new(8, 16);
    (0..2).for_each(|_| cluster.commit_round());
    cluster.run_for(2000);
    cluster.harness.scripts[0].is_silent = true;
    for (duration_ms, expected) in [(20_000, [2, 3]), (15_000, [3, 3])] {
        cluster.run_for(duration_ms);
        assert_eq!(cluster.count_copies(), expected);
    }
}

#[test]
fn choose_another_third_holder_for_one_that_receives_nothing() {
    let mut cluster = Cluster::new(8, 16);
    cluster.commit_round();
    let sums = cluster.harness.scripts[0].sums.clone();
    for _ in 0..100 {
        cluster.apply_assignments();
        cluster.harness.scripts[0].sums.clone_from(&sums);
        cluster.harness.run_for(REPORT_INTERVAL_MS);
    }
    assert_eq!(cluster.count_copies(), [3]);
}

#[test]
fn delete_a_quarantined_file_only_after_its_replacement_or_a_verification_of_the_other_two() {
    for is_verifying in [false, true] {
        let mut cluster = Cluster { is_verifying, ..Cluster::new(6, 12) };
        cluster.commit_round();
        cluster.run_for(1000);
        let key = cluster.harness.scripts[0].sums.pop_first().unwrap();
        cluster.harness.scripts[0].cold.quarantined_keys = vec![key];
        cluster.harness.run_for(5000);
        assert_eq!(cluster.harness.get_assignment(0).replaced_sums, []);
        let sums = Vec::from_iter(cluster.harness.scripts.iter().map(|script| script.sums.clone()));
        cluster.apply_assignments();
        if is_verifying {
            cluster.harness.scripts.iter_mut().zip(sums).for_each(|(script, sums)| script.sums = sums);
        }
        cluster.harness.run_for(1000);
        assert_eq!(cluster.harness.get_assignment(0).replaced_sums, [key]);
    }
}

#[test]
fn delay_a_larger_round_until_its_failover_fits_or_for_five_seconds() {
    for (is_verifying, expected_count) in [(true, 2), (false, 3)] {
        let mut cluster = Cluster { disk_size: 15, is_verifying, ..Cluster::new(6, 12) };
        cluster.commit_round();
        cluster.run_for(1000);
        let options = RoundOptions { pass_size: Some(1), ..build_options(None) };
        let request = Request::OpenRound { request_id: u64::MAX, options };
        for (duration_ms, expected) in
            [(0, Some(ErrorCode::Overloaded)), (if is_verifying { 1000 } else { 5000 }, None)]
        {
            cluster.run_for(duration_ms);
            assert_eq!(cluster.harness.get_error_code(&Identity::FIRST_OPERATOR, request.clone()), expected);
        }
        assert_eq!(cluster.count_copies()[0], expected_count);
    }
}
