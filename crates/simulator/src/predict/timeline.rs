//! Samples the state of a predicted round.

use std::rc::Rc;

use serde::Serialize;

use super::ROUND;
use crate::Simulation;
use crate::costs::Load;
use crate::events::SECOND;

/// Utilizations are means over the running aggregators since the previous sample. Fractions are of the healthy sites' bytes.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sample {
    pub seconds: f64,
    pub ingress_utilization: f64,
    pub disk_utilization: f64,
    pub cpu_utilization: f64,
    /// The blocks that hold data at this moment, without those that are only reserved.
    pub memory_utilization: f64,
    /// The sites that have sent payload since the previous sample.
    pub sender_count: usize,
    pub offered_fraction: f64,
    pub sent_fraction: f64,
    /// Masked lanes included.
    pub resent_fraction: f64,
    pub masked_fraction: f64,
    pub written_fraction: f64,
    pub folded_fraction: f64,
    pub accepted_fraction: f64,
    pub drop_count: u64,
    pub slice_move_count: u64,
}

#[derive(Clone)]
pub(super) struct Sampler {
    started_at: u64,
    sampled_at: u64,
    update_bytes: f64,
    healthy_bytes: f64,
    /// Of each aggregator's link, disk and cores.
    busy_times: Vec<[f64; 3]>,
    sent_bytes: Vec<u64>,
}

impl Sampler {
    pub fn new(simulation: &Simulation, update_bytes: f64, healthy_bytes: f64) -> Self {
        Self {
            started_at: simulation.events.now,
            sampled_at: simulation.events.now,
            update_bytes,
            healthy_bytes,
            busy_times: vec![[0.0; 3]; simulation.aggregators.len()],
            sent_bytes: vec![0; simulation.sites.len()],
        }
    }

    pub fn take_sample(&mut self, simulation: &Simulation) -> Sample {
        let (now, statistics) = (simulation.events.now, &simulation.statistics);
        let elapsed = (now - std::mem::replace(&mut self.sampled_at, now)).max(1) as f64;
        let round = simulation.get_state().get_round(ROUND).expect("the round has opened");
        let site_fraction = self.update_bytes / self.healthy_bytes;
        let mut sample = Sample {
            seconds: (now - self.started_at) as f64 / SECOND as f64,
            offered_fraction: round.members.len() as f64 * site_fraction,
            sent_fraction: statistics.sent_bytes as f64 / self.healthy_bytes,
            written_fraction: statistics.written_bytes as f64 / self.healthy_bytes,
            accepted_fraction: f64::from(round.accepted_count) * site_fraction,
            drop_count: statistics.drop_count,
            slice_move_count: statistics.slice_move_count,
            ..Sample::default()
        };
        for (site, sent_bytes) in simulation.sites.iter().zip(&mut self.sent_bytes) {
            sample.sender_count += usize::from(std::mem::replace(sent_bytes, site.bytes_sent) < site.bytes_sent);
        }
        sample.folded_fraction = sample.offered_fraction;
        let running_count = simulation.aggregators.iter().filter(|aggregator| aggregator.is_running).count() as f64;
        let aggregators = simulation.aggregators.iter().zip(&mut self.busy_times);
        for (aggregator, busy_times) in aggregators.filter(|(aggregator, _)| aggregator.is_running) {
            let Load { link_busy_time, disk_busy_time, cpu_busy_time, .. } = aggregator.memory.load;
            let previous = std::mem::replace(busy_times, [link_busy_time as f64, disk_busy_time as f64, cpu_busy_time]);
            let compute_utilization = |index: usize| (busy_times[index] - previous[index]) / elapsed / running_count;
            sample.ingress_utilization += compute_utilization(0);
            sample.disk_utilization += compute_utilization(1);
            sample.cpu_utilization += compute_utilization(2);
            sample.memory_utilization += (Rc::strong_count(&aggregator.memory.buffer_pool) - 1) as f64
                / simulation.config.limits.memory_block_count as f64
                / running_count;
            if let Some(progress) = aggregator.memory.fold.as_ref().map(|fold| fold.engine.build_progress()) {
                sample.resent_fraction += progress.resent_bytes as f64 / self.healthy_bytes;
                sample.masked_fraction += progress.masked_bytes as f64 / self.healthy_bytes;
                sample.folded_fraction -= progress.remaining_bytes as f64 / self.healthy_bytes;
            }
        }
        sample
    }
}
