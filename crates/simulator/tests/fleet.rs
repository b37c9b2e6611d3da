//! Placement over consecutive periods of 128 aggregators whose rates are noisy.

use shardfold_core::layout::LaneType;
use shardfold_simulator::{Config, Damage, Fault, MILLISECOND, Process, SECOND, Simulation};

const AGGREGATOR_COUNT: usize = 128;
const EVEN_SLICE_COUNT: usize = 4;
const SITE_COUNT: usize = 16;
const LANE_COUNT: u64 = 16_384;
/// The bytes per second into one aggregator, which make a round of `BOUND_SECONDS`.
const INGRESS_RATE: u64 = 256;
const BOUND_SECONDS: f64 = 32.0;
/// With this uplink, the sites need as long as the aggregators.
const MATCHED_UPLINK_RATE: u64 = INGRESS_RATE * (AGGREGATOR_COUNT / SITE_COUNT) as u64;
const TIMEOUT: u64 = 1000 * SECOND;

fn start_fleet(mean_rates: Vec<u64>) -> Simulation {
    let mut config = Config {
        uplink_rates: vec![10 * MATCHED_UPLINK_RATE; SITE_COUNT],
        ingress_rates: mean_rates.clone(),
        aggregators_per_failure_domain: AGGREGATOR_COUNT.div_ceil(3),
        tensors: vec![(LaneType::F32, LANE_COUNT)],
        slice_count: (EVEN_SLICE_COUNT * AGGREGATOR_COUNT) as u32,
        block_lane_count: 8,
        ..Config::default()
    };
    config.settings.site_timeout_ms = 30_000;
    let mut simulation = Simulation::new(config);
    simulation.vary_ingress_rates(mean_rates, 0.25, SECOND);
    simulation.run_for(SECOND);
    simulation
}

/// Runs a round that accepts every site, and the pause after it. Returns the round's time over `BOUND_SECONDS`.
fn run_period(simulation: &mut Simulation) -> f64 {
    let id = simulation.run_round(TIMEOUT);
    let round = simulation.get_state().get_round(id).unwrap();
    assert_eq!(round.accepted_count as usize, SITE_COUNT);
    let seconds = (round.ended_at_ms.unwrap() - round.opened_at_ms) as f64 / 1000.0;
    simulation.run_for(5 * SECOND);
    let counts = simulation.count_owned_slices();
    let (lowest, highest) = (counts.iter().min().unwrap(), counts.iter().max().unwrap());
    println!("round {id}: {:.2} times the bound, then {lowest} to {highest} slices", seconds / BOUND_SECONDS);
    seconds / BOUND_SECONDS
}

#[track_caller]
fn assert_even_shares(simulation: &Simulation) {
    assert_eq!(simulation.count_owned_slices(), [EVEN_SLICE_COUNT; AGGREGATOR_COUNT]);
}

fn build_crash(index: usize, duration: u64) -> Fault {
    Fault::CrashAggregator { index, damage: Damage::None, duration }
}

fn schedule_election(simulation: &mut Simulation, delay: u64) {
    simulation.schedule_fault(delay, Fault::DeposeLeader { stale_duration: 0, election_duration: SECOND });
}

#[test]
fn keep_even_shares_after_a_publish_slow_sites_a_restart_and_an_election() {
    let mut simulation = start_fleet(vec![INGRESS_RATE; AGGREGATOR_COUNT]);
    simulation.set_uplink_rates(vec![2 * MATCHED_UPLINK_RATE; SITE_COUNT]);
    simulation.run_publish(TIMEOUT);
    simulation.run_for(5 * SECOND);
    assert_even_shares(&simulation);

    simulation.set_uplink_rates(vec![MATCHED_UPLINK_RATE * 2 / 3; SITE_COUNT]);
    simulation.schedule_fault(40 * SECOND, build_crash(7, 100 * MILLISECOND));
    run_period(&mut simulation);
    assert_even_shares(&simulation);

    simulation.set_uplink_rates(vec![10 * MATCHED_UPLINK_RATE; SITE_COUNT]);
    schedule_election(&mut simulation, 0);
    simulation.run_for(3 * SECOND);
    assert!(run_period(&mut simulation) < 1.4);
    assert_even_shares(&simulation);
}

#[test]
fn return_slices_to_a_restarted_zone_and_open_the_next_round_with_even_shares() {
    let mut simulation = start_fleet(vec![INGRESS_RATE; AGGREGATOR_COUNT]);
    simulation.set_uplink_rates(vec![3 * MATCHED_UPLINK_RATE; SITE_COUNT]);
    simulation.schedule_fault(SECOND, Fault::CrashHost { index: 0, damage: Damage::None, duration: 8 * SECOND });
    schedule_election(&mut simulation, SECOND);
    assert!(run_period(&mut simulation) < 1.7);
    assert_even_shares(&simulation);
    // Downloads take most of some links at the start of a period.
    let processes = (0..AGGREGATOR_COUNT).step_by(3).map(Process::Aggregator).collect();
    simulation.schedule_fault(0, Fault::SlowLinks { processes, factor: 4, duration: 6 * SECOND });
    run_period(&mut simulation);
    assert_even_shares(&simulation);
}

#[test]
fn relieve_slow_aggregators_and_bound_the_shares_of_fast_ones() {
    let mut rates = vec![INGRESS_RATE; AGGREGATOR_COUNT];
    (rates[3], rates[50], rates[100]) = (INGRESS_RATE / 4, INGRESS_RATE / 4, 10 * INGRESS_RATE);
    let mut simulation = start_fleet(rates);
    for _ in 0..2 {
        assert!(run_period(&mut simulation) < 1.7);
        let counts = simulation.count_owned_slices();
        assert!(counts[3].max(counts[50]) <= 1, "{counts:?}");
        assert!(counts.iter().all(|&count| 2 * count <= 3 * EVEN_SLICE_COUNT), "{counts:?}");
    }
}
