//! Random faults under `--require-content-proof`, the only rounds in which aggregators hash uploads.

use rayon::prelude::*;
use shardfold_simulator::{Config, Simulation, Statistics};

#[test]
fn keep_promises_under_a_required_content_proof() {
    let run_seed = |seed| {
        let mut config = Config::from_seed(seed);
        config.settings.is_content_proof_required = true;
        let mut simulation = Simulation::new(config);
        simulation.run_with_faults();
        simulation.statistics
    };
    let total: Statistics = (400..600).into_par_iter().map(run_seed).sum();
    let path_counts = [total.commit_count, total.drop_count, total.slice_move_count, total.spool_read_count];
    assert!(path_counts.iter().all(|&count| count >= 20), "the seeds miss a path: {total:?}");
}
