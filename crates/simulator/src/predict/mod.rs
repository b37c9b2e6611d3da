//! Predicts a round on given hardware, by simulating a reduced cluster.

mod download;
mod reduction;
mod scenario;
mod timeline;

use std::time::Duration;

use rand::Rng;
use serde::Serialize;
use shardfold_core::cluster::{Command, SliceMove};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::protocol::report::TimeBreakdown;
use shardfold_core::protocol::view::RoundState;

pub use self::download::predict_downloads;
pub use self::reduction::count_simulated_blocks;
use self::reduction::{reduce_scenario, sample_aggregators};
pub use self::scenario::{Hardware, Scenario};
pub use self::timeline::Sample;
use self::timeline::Sampler;
use crate::Simulation;
use crate::config::{get_aggregator_name, get_site_id};
pub use crate::costs::Costs;
use crate::events::{MILLISECOND, SECOND};
use crate::workload::NodeFault;

const ROUND: RoundId = RoundId(1);
/// How often node faults and the hardware's variation are applied.
const STEP: u64 = 50 * MILLISECOND;
const JITTER_INTERVAL: u64 = 10 * STEP;
/// From the leader's exit until the next one answers.
const ELECTION_DURATION: u64 = 1500 * MILLISECOND;

#[derive(Clone, Debug, Serialize)]
pub struct Prediction {
    /// `None` if the round does not commit within the scenario's `max_seconds`.
    pub round_seconds: Option<f64>,
    pub accepted_count: u32,
    pub dropped_healthy_count: usize,
    pub sent_bytes_per_accepted_byte: f64,
    pub written_bytes_per_accepted_byte: f64,
    /// The fractions of the round for which the aggregators' resources were busy.
    pub ingress_utilization: f64,
    pub disk_utilization: f64,
    pub cpu_utilization: f64,
    pub slice_move_count: u64,
    /// Of the slowest aggregator.
    pub times: TimeBreakdown,
}

pub fn predict_round(scenario: &Scenario) -> Prediction {
    predict_timeline(scenario, 1, Duration::MAX, |_| {})
}

/// Calls `observe` once for each `interval` of the round, and at its end. One of every `site_divisor` sites takes part.
pub fn predict_timeline(
    original: &Scenario,
    site_divisor: usize,
    interval: Duration,
    mut observe: impl FnMut(&Sample),
) -> Prediction {
    let scenario = &original.sample_sites(site_divisor);
    let (config, workload) = reduce_scenario(scenario, original);
    let update_bytes = (scenario.count_update_bytes() as f64 / workload.update_scale).round();
    let healthy_bytes = update_bytes * scenario.sites.iter().filter(|site| site.is_healthy()).count() as f64;
    let mut simulation = Simulation::new(config);
    simulation.workload = Some(workload);
    simulation.run_for(SECOND);
    let (started_at, samples) = (simulation.events.now, sample_aggregators(scenario));
    let get_seconds = |simulation: &Simulation| (simulation.events.now - started_at) as f64 / SECOND as f64;
    simulation.open_round();
    let mut sampler = Sampler::new(&simulation, update_bytes, healthy_bytes);
    let (mut round_sampler, mut next_sample_seconds) = (sampler.clone(), interval.as_secs_f64());

    let (mut node_faults, mut times, mut has_offer) = (scenario.node_faults.clone(), TimeBreakdown::default(), false);
    loop {
        let Hardware { core_count, download_core_count, download_seconds, .. } = scenario.hardware;
        let busy_count = if get_seconds(&simulation) < download_seconds { download_core_count } else { 0.0 };
        simulation.workload.as_mut().expect("it is set above").hardware.core_count = core_count - busy_count;
        simulation.run_for(STEP);
        let Ok(round) = simulation.get_state().get_round(ROUND) else { continue };
        if !round.is_live() || get_seconds(&simulation) >= scenario.max_seconds {
            break;
        }
        let has_members = !round.members.is_empty();
        if get_seconds(&simulation) >= next_sample_seconds {
            next_sample_seconds += interval.as_secs_f64();
            observe(&sampler.take_sample(&simulation));
        }
        // The leader evens out the shares until the first offer.
        if has_members && !std::mem::replace(&mut has_offer, true) {
            simulation.limit_last_share(samples[samples.len() - 1].1 as usize);
            simulation.statistics.slice_move_count = 0;
        }
        let sent_fraction = simulation.statistics.sent_bytes as f64 / healthy_bytes;
        for (_, fault) in node_faults.extract_if(.., |(fraction, _)| *fraction <= sent_fraction) {
            simulation.inject_node_fault(fault);
        }
        if scenario.hardware.disk_pause.contains(&get_seconds(&simulation)) {
            (0..samples.len()).for_each(|index| _ = simulation.reserve_disk_time(index, STEP));
        }
        if simulation.events.now.is_multiple_of(JITTER_INTERVAL) {
            for (index, (rate, _)) in samples.iter().enumerate() {
                let factor = 1.0 + scenario.hardware.ingress_jitter * simulation.random.random_range(-1.0..1.0);
                simulation.config.ingress_rates[index] = (*rate as f64 * factor) as u64;
            }
            times =
                simulation.aggregators[0].memory.fold.as_ref().map_or(times, |fold| fold.engine.build_progress().times);
        }
    }

    let round = simulation.get_state().get_round(ROUND).expect("the round has opened");
    let is_committed = round.state == RoundState::Committed;
    let accepted_bytes = if is_committed { update_bytes * f64::from(round.accepted_count) } else { healthy_bytes };
    let healthy_indexes = (0..scenario.sites.len()).filter(|&index| scenario.sites[index].is_healthy());
    observe(&sampler.take_sample(&simulation));
    let whole_round = round_sampler.take_sample(&simulation);
    Prediction {
        round_seconds: round.ended_at_ms.filter(|_| is_committed).map(|end| (end - round.opened_at_ms) as f64 / 1e3),
        accepted_count: round.accepted_count,
        dropped_healthy_count: healthy_indexes
            .filter(|&index| round.refusals.contains_key(&get_site_id(index)))
            .count(),
        sent_bytes_per_accepted_byte: simulation.statistics.sent_bytes as f64 / accepted_bytes,
        written_bytes_per_accepted_byte: simulation.statistics.written_bytes as f64 / accepted_bytes,
        ingress_utilization: whole_round.ingress_utilization,
        disk_utilization: whole_round.disk_utilization,
        cpu_utilization: whole_round.cpu_utilization,
        slice_move_count: whole_round.slice_move_count,
        times,
    }
}

impl Simulation {
    /// Moves the last aggregator's slices beyond `slice_count` to the aggregators with the fewest.
    fn limit_last_share(&mut self, slice_count: usize) {
        let (shards, last_index) = (self.get_state().get_shards(), self.aggregators.len() - 1);
        let owned =
            (0..).map(SliceIndex).zip(shards).filter(|(_, shard)| shard.owner == get_aggregator_name(last_index));
        // The first aggregators start with the remainder of an even division.
        let recipients = (0..last_index).rev().cycle().map(get_aggregator_name);
        let moves = owned.skip(slice_count).zip(recipients);
        let moves = moves.map(|((slice, shard), owner)| SliceMove { slice, epoch: shard.epoch, owner }).collect();
        self.apply_checked_entry(self.events.get_now_ms(), Command::MoveSlices(moves), None)
            .expect("a move always applies");
    }

    fn inject_node_fault(&mut self, fault: NodeFault) {
        if fault == NodeFault::KillLeader {
            return self.replace_leader(0, ELECTION_DURATION);
        }
        let index = self.aggregators.len() - 1;
        self.crash_aggregator(index);
        if fault == NodeFault::KillAggregator && self.control.has_leader() {
            self.control.with_leader(self.control.term, |leader, _| {
                leader.set_connected_aggregators(|name| *name != get_aggregator_name(index));
            });
        }
    }
}
