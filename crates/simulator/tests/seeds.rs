//! The fixed seeds. `shardfold-simulator --trace SEED` replays one.

use std::ops::Range;

use rayon::prelude::*;
use shardfold_simulator::{Statistics, restores, run_seed};

const SEED_COUNT: u64 = 2000;
/// These first seeds have no extended faults.
const BASIC_SEED_COUNT: u64 = 500;
/// Further seeds with extended faults. Only about one in 40 of those drops a slow site.
const EXTENDED_SEEDS: Range<u64> = 4500..5000;
const TRAINING_SEEDS: Range<u64> = 2400..2800;
const RESTORE_SEED_COUNT: u64 = 1000;

#[test]
fn keep_promises_and_recover_under_random_faults() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let run_seeds = |seeds: Range<u64>| seeds.into_par_iter().map(run_or_panic).sum::<Statistics>();
    let basic = run_seeds(0..BASIC_SEED_COUNT);
    let other: Statistics = [BASIC_SEED_COUNT..SEED_COUNT, EXTENDED_SEEDS].into_iter().map(run_seeds).sum();
    let path_counts = [
        basic.leader_change_count,
        basic.commit_count,
        basic.abort_count,
        basic.checkpoint_count,
        basic.late_offer_count,
        basic.drop_count,
        basic.slice_move_count,
        basic.rebased_row_count,
        basic.spool_read_count,
        basic.discarded_sum_count,
        other.removal_count,
        other.clone_count,
        other.recovery_count,
        other.clock_step_count,
        other.missed_deadline_count,
        other.slow_drop_count,
        other.overtime_drop_count,
        other.overload_count,
        other.speed_move_count,
        other.suspect_change_count,
        other.grace_offer_count,
        other.cold_round_count,
        other.archived_round_count,
    ];
    assert!(path_counts.iter().all(|&count| count >= 20), "the seeds miss a path: {basic:?}, {other:?}");
}

#[test]
fn admit_only_valid_offers_under_random_faults() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let statistics: Statistics = (10_400..10_600).into_par_iter().map(run_or_panic).sum();
    assert!(
        statistics.stale_offer_count >= 20 && statistics.narrow_block_count >= 1000 && statistics.recovery_count > 0,
        "the seeds miss a path: {statistics:?}"
    );
}

#[test]
fn accept_no_understated_norm_under_random_faults() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let statistics: Statistics = (22_400..22_600).into_par_iter().map(run_or_panic).sum();
    assert!(statistics.norm_drop_count >= 20 && statistics.recovery_count > 0, "the seeds miss a path: {statistics:?}");
}

#[test]
fn drop_exactly_the_outliers_under_random_faults() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let total: Statistics = (82_400..82_600).into_par_iter().map(run_or_panic).sum();
    assert!(total.outlier_drop_count >= 20 && total.recovery_count > 0, "the seeds miss a path: {total:?}");
}

/// The second range adds outliers, and both have basic and extended faults.
#[test]
fn cut_off_after_the_quorum_under_random_faults() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let total: Statistics = (160_400..160_700).into_par_iter().chain(240_450..240_550).map(run_or_panic).sum();
    let path_counts = [total.quorum_cutoff_count, total.late_offer_count, total.grace_offer_count];
    assert!(path_counts.iter().all(|&n| n >= 20) && total.recovery_count > 0, "the seeds miss a path: {total:?}");
}

/// The second range adds a quorum, and the third optimizers and revocations.
#[test]
fn keep_promises_with_a_sample_of_the_sites() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let seeds = (1_280_450..1_280_550).into_par_iter().chain(1_440_450..1_440_550).chain(1_282_450..1_282_550);
    let total: Statistics = seeds.map(run_or_panic).sum();
    assert!(total.drop_count >= 20 && total.recovery_count > 0, "the seeds miss a path: {total:?}");
}

#[test]
fn keep_promises_through_correlated_outages() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let total: Statistics = (320_200..320_800).into_par_iter().map(run_or_panic).sum();
    assert!(total.holder_timeout_count >= 3 && total.recovery_count > 0, "the seeds miss a path: {total:?}");
}

/// The second range adds optimizers.
#[test]
fn keep_copies_through_lost_disks_lost_zones_and_disk_shortages() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let total: Statistics = (640_400..640_600).into_par_iter().chain(642_400..642_500).map(run_or_panic).sum();
    let path_counts = [total.surplus_deletion_count, total.quarantine_deletion_count, total.step_count];
    assert!(path_counts.iter().all(|&n| n >= 20) && total.recovery_count > 0, "the seeds miss a path: {total:?}");
}

#[test]
fn keep_promises_with_optimizers_model_changes_and_revocations() {
    let total: Statistics = TRAINING_SEEDS.into_par_iter().map(|seed| run_seed(seed).unwrap()).sum();
    let path_counts = [total.step_count, total.model_change_count, total.revocation_count, total.recovery_count];
    assert!(path_counts.iter().all(|&count| count >= 20), "the seeds miss a path: {total:?}");
    assert!(total.rounded_import_count >= 5, "the seeds miss a path: {total:?}");
}

#[test]
fn keep_models_records_and_revocations_when_logs_diverge() {
    let total: Statistics = (0..RESTORE_SEED_COUNT).into_par_iter().map(|seed| restores::run_seed(seed).unwrap()).sum();
    assert!(total.merged_log_count >= RESTORE_SEED_COUNT, "the seeds miss a path: {total:?}");
}

/// In these, two logs publish a model with the same files under one number.
#[test]
fn keep_the_results_of_two_logs_that_share_a_model() {
    [2200, 2534, 5420, 5988].into_par_iter().for_each(|seed| _ = restores::run_seed(seed).unwrap());
}

/// These have slow uplinks with long queues, or one connection on each aggregator.
#[test]
fn finish_the_rounds_of_the_slowest_seeds() {
    [8707, 10_660, 10_905, 15_775, 18_842].into_par_iter().for_each(|seed| _ = run_seed(seed).unwrap());
}

/// The sites' handshakes wait in the queue of an aggregator's full link.
#[test]
fn blame_no_site_that_has_yet_to_connect() {
    run_seed(13_949).unwrap();
}

/// Site 6 has a third of the median uplink rate, and both aggregators are at `max_ingress`.
#[test]
fn keep_a_site_with_a_slower_uplink_at_max_ingress() {
    run_seed(16_569).unwrap();
}

/// The only copy of the base is on an aggregator that has not reported since it received it.
#[test]
fn keep_the_round_while_a_silent_aggregator_has_its_base() {
    run_seed(23_394).unwrap();
}

#[test]
fn repeat_a_run_exactly() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
}
