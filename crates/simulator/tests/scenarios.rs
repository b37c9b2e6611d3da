//! The leader's decisions with real fold engines. All durations are in virtual time, so they are exact.

use rayon::prelude::*;
use shardfold_core::layout::LaneType;
use shardfold_simulator::{Config, Damage, Fault, MILLISECOND, Process, SECOND, Simulation};

const SITE_COUNT: u64 = 256;
const LANE_COUNT: u64 = 4096;
const AGGREGATOR_COUNT: usize = 16;
/// The bytes per second into one aggregator, which make a round of about a minute.
const INGRESS_RATE: u64 = 4400;

fn build_config(seed: u64, ingress_rates: Vec<u64>, uplink_rate: u64) -> Config {
    let mut config = Config {
        seed,
        uplink_rates: vec![uplink_rate; SITE_COUNT as usize],
        ingress_rates,
        tensors: vec![(LaneType::F32, LANE_COUNT)],
        slice_count: 8 * AGGREGATOR_COUNT as u32,
        block_lane_count: 4,
        ..Config::default()
    };
    config.settings.site_timeout_ms = 30_000;
    config
}

fn start_cluster(config: Config) -> Simulation {
    let mut simulation = Simulation::new(config);
    simulation.run_for(SECOND);
    simulation
}

/// Runs a round in which every site must be accepted, and returns its duration.
fn measure_round_seconds(simulation: &mut Simulation) -> f64 {
    let id = simulation.run_round(600 * SECOND);
    let round = simulation.get_state().get_round(id).unwrap();
    assert_eq!(round.accepted_count as usize, round.invited.len());
    (round.ended_at_ms.unwrap() - round.opened_at_ms) as f64 / 1000.0
}

/// Returns log-uniform ingress rates between two multiples of `INGRESS_RATE`.
fn spread_rates(low: f64, high: f64) -> Vec<u64> {
    let get_factor = |index: usize| low * (high / low).powf(index as f64 / (AGGREGATOR_COUNT - 1) as f64);
    (0..AGGREGATOR_COUNT).map(|index| (INGRESS_RATE as f64 * get_factor(index)) as u64).collect()
}

fn compute_lower_bound_seconds(ingress_rates: &[u64]) -> f64 {
    (SITE_COUNT * LANE_COUNT * 4) as f64 / ingress_rates.iter().sum::<u64>() as f64
}

#[test]
fn finish_small_round_without_waiting_for_a_timer() {
    let rates = vec![10_000_000; 8];
    let config = Config { uplink_rates: rates.clone(), ingress_rates: rates, max_disk_latency: 0, ..Config::default() };
    let mut simulation = start_cluster(Config { max_latency: MILLISECOND / 10, ..config });
    for _ in 0..5 {
        let seconds = measure_round_seconds(&mut simulation);
        assert!(seconds < 0.015, "{seconds} s");
    }
}

#[test]
fn move_slices_away_from_a_slow_aggregator_and_remember_it() {
    let mut rates = vec![INGRESS_RATE; AGGREGATOR_COUNT];
    rates[5] = INGRESS_RATE * 2 / 5;
    let mut simulation = start_cluster(build_config(0, rates.clone(), 10 * INGRESS_RATE));
    // Five slices leave it in the first round, and nothing else moves.
    let mut slow_shards = Vec::new();
    for _ in 0..2 {
        let ratio = measure_round_seconds(&mut simulation) / compute_lower_bound_seconds(&rates);
        let move_count = simulation.statistics.slice_move_count;
        assert!(ratio <= 1.1 && move_count == 5, "ratio {ratio} after {move_count} moves");
        // The lower bound does not count the third copies, which would share the links with the next round.
        simulation.run_until("every slice has three copies", 5 * SECOND, Simulation::has_expected_copies);
        let shards = simulation.get_state().get_shards().iter().enumerate();
        let owned = shards.filter(|(_, shard)| shard.owner == "aggregator-5");
        slow_shards.push(owned.map(|(slice, shard)| (slice, shard.epoch)).collect::<Vec<_>>());
    }
    assert_eq!((slow_shards[0].len(), &slow_shards[0]), (3, &slow_shards[1]));
}

#[test]
fn keep_slices_when_rates_differ_by_noise_or_sites_are_the_limit() {
    let equal_rates = vec![INGRESS_RATE; AGGREGATOR_COUNT];
    for (rates, uplink_rate) in [(spread_rates(0.95, 1.05), 10 * INGRESS_RATE), (equal_rates, INGRESS_RATE / 16)] {
        let mut simulation = start_cluster(build_config(1, rates, uplink_rate));
        measure_round_seconds(&mut simulation);
        assert_eq!(simulation.statistics.slice_move_count, 0);
    }
}

/// Equal shares would take 1.6 times the lower bound.
#[test]
fn balance_very_unequal_aggregators_within_the_first_round() {
    let rates = spread_rates(0.7, 1.7);
    let mut simulation = start_cluster(build_config(0, rates.clone(), INGRESS_RATE / 3));
    let ratio = measure_round_seconds(&mut simulation) / compute_lower_bound_seconds(&rates);
    assert!(ratio <= 1.13, "ratio {ratio}");
}

/// Equal shares would take 1.17 times the lower bound.
#[test]
fn balance_slightly_unequal_aggregators_in_and_between_rounds() {
    let rates = spread_rates(0.85, 1.15);
    let mut simulation = start_cluster(build_config(0, rates.clone(), INGRESS_RATE / 3));
    for _ in 0..2 {
        let ratio = measure_round_seconds(&mut simulation) / compute_lower_bound_seconds(&rates);
        assert!(ratio <= 1.13, "ratio {ratio}");
    }
}

#[test]
fn bound_the_cost_of_a_lost_aggregator_or_leader() {
    let config = build_config(2, vec![INGRESS_RATE; AGGREGATOR_COUNT], 10 * INGRESS_RATE);
    let measure_with_fault = |fault: Option<Fault>| {
        let mut simulation = start_cluster(config.clone());
        fault.into_iter().for_each(|fault| simulation.schedule_fault(30 * SECOND, fault));
        measure_round_seconds(&mut simulation)
    };
    let fault_free = measure_with_fault(None);
    let crash = Fault::CrashAggregator { index: 3, damage: Damage::Wipe, duration: 3600 * SECOND };
    let without_aggregator = measure_with_fault(Some(crash));
    let without_leader =
        measure_with_fault(Some(Fault::DeposeLeader { stale_duration: 0, election_duration: 2 * SECOND }));
    println!("{fault_free} s, {without_aggregator} s without an aggregator, {without_leader} s without the leader");
    assert!(without_aggregator <= 1.25 * fault_free);
    assert!(without_leader <= fault_free + 3.0);
}

/// The other two thirds would need 1.5 times as long for the rest of the round.
#[test]
fn lose_at_most_15_seconds_beyond_the_capacity_of_a_lost_zone() {
    let rates = vec![INGRESS_RATE / 2; 12];
    let mut config = Config { aggregators_per_failure_domain: 4, ..build_config(3, rates, 10 * INGRESS_RATE) };
    (config.uplink_rates, config.slice_count) = (vec![10 * INGRESS_RATE; 512], 48);
    config.tensors = vec![(LaneType::F32, 768)];
    let fault_free = measure_round_seconds(&mut start_cluster(config.clone()));
    [0.2, 0.5, 0.9].par_iter().for_each(|fraction| {
        let mut simulation = start_cluster(config.clone());
        let fault = Fault::LostZone { index: 0, duration: 3600 * SECOND, election_duration: 2 * SECOND };
        simulation.schedule_fault((fraction * fault_free * SECOND as f64) as u64, fault);
        let (seconds, expected) = (measure_round_seconds(&mut simulation), fault_free * (1.5 - fraction / 2.0));
        println!("lost at {fraction} of {fault_free} s: {seconds} s, of which the capacity explains {expected:.1} s");
        assert!(seconds <= expected + 15.0, "{seconds} s with fraction={fraction}");
    });
}

#[test]
fn keep_every_round_through_two_lost_disks_at_a_time() {
    let mut simulation = start_cluster(Config { ingress_rates: vec![100_000; 5], ..Config::default() });
    for indexes in (0..5).flat_map(|first| (0..first).map(move |second| vec![first, second])) {
        measure_round_seconds(&mut simulation);
        simulation.run_until("every slice has three copies", 5 * SECOND, Simulation::has_expected_copies);
        simulation.schedule_fault(0, Fault::LostDisks { indexes, duration: 3 * SECOND });
        simulation.run_for(SECOND);
        assert!(!simulation.has_expected_copies());
        simulation.run_for(3 * SECOND);
        simulation.run_until("the copies are restored", 5 * SECOND, Simulation::has_expected_copies);
        assert!(simulation.is_converged());
    }
}

/// Without moves, the round would take 3.5 times the lower bound.
#[test]
fn move_slices_away_from_a_link_that_degrades_during_the_round() {
    let rates = vec![INGRESS_RATE; AGGREGATOR_COUNT];
    let mut simulation = start_cluster(build_config(0, rates.clone(), INGRESS_RATE / 3));
    let processes = vec![Process::Aggregator(5)];
    simulation.schedule_fault(20 * SECOND, Fault::SlowLinks { processes, factor: 5, duration: 3600 * SECOND });
    let ratio = measure_round_seconds(&mut simulation) / compute_lower_bound_seconds(&rates);
    assert!(ratio <= 1.3, "ratio {ratio}");
}

#[test]
fn give_slices_back_to_an_aggregator_that_returns_early_in_the_round() {
    let rates = vec![4 * INGRESS_RATE; 2];
    let mut simulation = start_cluster(Config { slice_count: 16, ..build_config(0, rates.clone(), INGRESS_RATE) });
    simulation.schedule_fault(SECOND, Fault::CrashAggregator { index: 1, damage: Damage::None, duration: 20 * SECOND });
    let ratio = measure_round_seconds(&mut simulation) / compute_lower_bound_seconds(&rates);
    assert!(ratio <= 1.4, "ratio {ratio}");
}

/// A round of about 40 s. An aggregator serves 160 sites at a time, so the lost ones span several site ranges.
fn build_outage_config(site_count: usize) -> Config {
    let mut config = Config { uplink_rates: vec![1000; site_count], slice_count: 2, ..Config::default() };
    (config.ingress_rates, config.tensors) = (vec![site_count as u64 * 128 / 40; 2], vec![(LaneType::F32, 64)]);
    (config.settings.site_timeout_ms, config.limits.upload_connection_limit) = (30_000, 160);
    config
}

#[test]
fn bound_the_cost_of_an_outage_of_many_sites_at_any_fleet_size() {
    let cases = [200, 1800].map(|site_count| [None, Some(25), Some(55)].map(|percent| (site_count, percent)));
    cases.as_flattened().par_iter().for_each(|&(site_count, first_lost_percent)| {
        let config = build_outage_config(site_count);
        let fault_free = measure_round_seconds(&mut start_cluster(config.clone()));
        let is_lost = |index: &usize| match first_lost_percent {
            Some(percent) => (percent..percent + 45).contains(&(100 * index / site_count)),
            None => index % 20 < 9,
        };
        let indexes: Vec<_> = (0..site_count).filter(is_lost).collect();
        let freeze = Fault::SiteOutage { indexes: indexes.clone(), duration: 3600 * SECOND };
        let isolation = Fault::SiteIsolation { indexes: indexes.clone(), duration: 200 * SECOND };
        for (name, fault) in [("freeze", freeze), ("isolation", isolation), ("hang", Fault::StorageOutage { indexes })]
        {
            let mut simulation = start_cluster(config.clone());
            simulation.schedule_fault(8 * SECOND, fault);
            let id = simulation.run_round(1200 * SECOND);
            let round = simulation.get_state().get_round(id).unwrap();
            let seconds = (round.ended_at_ms.unwrap() - round.opened_at_ms) as f64 / 1000.0;
            println!("{site_count} sites, {name} from {first_lost_percent:?}: {seconds} s instead of {fault_free} s");
            // A site that has sent all its bytes before the outage may still be accepted.
            let dropped_count = round.dropped_count as usize;
            assert!(round.get_manifest().is_some() && dropped_count > site_count / 5, "dropped_count={dropped_count}");
            assert!(seconds <= fault_free + 60.0, "{seconds} s for a {name} with site_count={site_count}");
        }
    });
}

/// The aggregators' side is at fault, or cannot be ruled out. Accepted sites are the majority in the later cases.
#[test]
fn drop_no_site_before_the_deadline_while_most_reach_no_aggregator() {
    [(8, 0..400), (8, 100..400), (32, 0..400)].par_iter().for_each(|(start_seconds, indexes)| {
        let mut simulation = start_cluster(build_outage_config(400));
        let isolation = Fault::SiteIsolation { indexes: indexes.clone().collect(), duration: 200 * SECOND };
        simulation.schedule_fault(start_seconds * SECOND, isolation);
        assert!(measure_round_seconds(&mut simulation) > 200.0);
    });
}

/// Only accepted sites are left to show that the aggregators are reachable.
#[test]
fn drop_the_last_sites_that_reach_no_aggregator_within_two_timeouts() {
    for isolated_count in [2, 20, 180] {
        let mut simulation = start_cluster(build_outage_config(400));
        let indexes = (400 - isolated_count..400).collect();
        simulation.schedule_fault(0, Fault::SiteIsolation { indexes, duration: 200 * SECOND });
        let id = simulation.run_round(100 * SECOND);
        let round = simulation.get_state().get_round(id).unwrap();
        assert!(round.get_manifest().is_some());
        assert_eq!(round.accepted_count as usize, 400 - isolated_count);
        assert!(round.refusals.values().all(|error| error.message.ends_with("nor any other aggregator")));
    }
}

#[test]
fn abort_within_three_site_timeouts_without_both_holders_and_commit_the_next_round() {
    let mut simulation = start_cluster(build_config(0, vec![INGRESS_RATE; AGGREGATOR_COUNT], 10 * INGRESS_RATE));
    simulation.schedule_fault(45 * SECOND, Fault::HolderOutage { duration: 3600 * SECOND });
    simulation.run_round((45 + 90) * SECOND);
    assert_eq!(simulation.statistics.holder_timeout_count, 1);
    measure_round_seconds(&mut simulation);
}

#[test]
fn extend_a_round_by_only_the_outage_after_a_power_loss_of_the_coordinators() {
    let mut simulation = start_cluster(Config { uplink_rates: vec![200; 8], ..Config::default() });
    simulation.run_for(40 * SECOND);
    simulation.schedule_fault(500 * MILLISECOND, Fault::CoordinatorPowerLoss { duration: 2 * SECOND });
    let id = simulation.run_round(60 * SECOND);
    let round = simulation.get_state().get_round(id).unwrap();
    let extension_ms = round.deadline_at_ms - round.opened_at_ms - Config::default().round_options.deadline_ms;
    assert!((2000..3000).contains(&extension_ms), "extension_ms={extension_ms}");
}
