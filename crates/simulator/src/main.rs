//! Runs a range of seeds on all cores, and lists those that fail.

use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use shardfold_simulator::{Config, Simulation, Statistics, run_seed};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    /// Runs only this seed, and prints its configuration, faults and log entries.
    #[arg(long)]
    trace: Option<u64>,
    /// Runs the seeds of diverging logs instead.
    #[arg(long, conflicts_with = "trace")]
    restores: bool,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count, trace, restores } = Arguments::parse();
    let run_seed = if restores { shardfold_simulator::restores::run_seed } else { run_seed };
    if let Some(seed) = trace {
        let config = Config { is_traced: true, ..Config::from_seed(seed) };
        println!("{config:?}");
        Simulation::new(config).run_with_faults();
        return ExitCode::SUCCESS;
    }
    // `run_seed` returns the panic's message together with the seed.
    std::panic::set_hook(Box::new(|_| {}));
    let seeds = (first_seed..first_seed + seed_count).into_par_iter();
    let passed: Vec<Statistics> =
        seeds.filter_map(|seed| run_seed(seed).inspect_err(|e| println!("{e}")).ok()).collect();
    let passed_count = passed.len() as u64;
    println!("{passed_count} of {seed_count} seeds passed: {:#?}", passed.into_iter().sum::<Statistics>());
    if passed_count == seed_count { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
