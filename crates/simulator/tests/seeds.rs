//! The fixed seeds. `shardfold-simulator --trace SEED` replays one.

use rayon::prelude::*;
use shardfold_simulator::{Statistics, run_seed};

const SEED_COUNT: u64 = 1000;

#[test]
fn keep_promises_and_recover_under_random_faults() {
    let run_or_panic = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("{violation}"));
    let total: Statistics = (0..SEED_COUNT).into_par_iter().map(run_or_panic).sum();
    let path_counts = [
        total.leader_change_count,
        total.commit_count,
        total.abort_count,
        total.checkpoint_count,
        total.late_offer_count,
        total.drop_count,
        total.removal_count,
        total.clone_count,
        total.recovery_count,
        total.clock_step_count,
        total.missed_deadline_count,
        total.slow_drop_count,
        total.overload_count,
        total.speed_move_count,
        total.grace_offer_count,
        total.cold_round_count,
        total.slice_move_count,
        total.rebased_row_count,
        total.spool_read_count,
        total.discarded_sum_count,
    ];
    assert!(path_counts.iter().all(|&count| count >= 20), "the seeds miss a path: {total:?}");
}

#[test]
fn repeat_a_run_exactly() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
}
