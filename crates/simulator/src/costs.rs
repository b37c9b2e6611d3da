//! What an aggregator's work costs in CPU and disk time. Without a workload, only the disk's latency remains.

use rand::Rng;

use crate::Simulation;
use crate::events::{MILLISECOND, Process, SECOND, reserve_time};

/// The CPU backlog that socket buffers absorb before the link stops.
const BUFFERED_CPU_TIME: u64 = 5 * MILLISECOND;

/// Seconds for each unit of real work. The default costs nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// CPU time to receive, decrypt, decode, verify and fold a payload byte.
    pub received_byte: f64,
    /// CPU time for a block or its masked lanes, with the credit, framing and locking.
    pub block: f64,
    /// CPU time for a TLS handshake.
    pub handshake: f64,
    /// CPU time for a byte that is written to or read from the disk.
    pub disk_byte: f64,
    /// CPU time for a written byte of a summary, to encode it and later to decode and rebase it.
    pub summary_byte: f64,
    /// CPU time for a read or write.
    pub disk_call: f64,
    /// Disk time for a read or write, besides its transfer.
    pub disk_operation: f64,
}

/// The busy times of one aggregator's resources, in microseconds.
#[derive(Default)]
pub(crate) struct Load {
    disk_busy_until: u64,
    pub disk_busy_time: u64,
    /// All cores together act as one queue.
    cpu_busy_until: f64,
    pub cpu_busy_time: f64,
    pub link_busy_time: u64,
}

impl Load {
    pub fn is_cpu_saturated(&self, now: u64) -> bool {
        self.cpu_busy_until as u64 > now + BUFFERED_CPU_TIME / 2
    }
}

impl Simulation {
    /// Returns the costs of a simulated byte, block and operation, each of which stands for several real ones.
    pub(crate) fn get_scaled_costs(&self) -> Costs {
        let Some(workload) = &self.workload else { return Costs::default() };
        let (costs, byte_scale, merge_count) =
            (workload.hardware.costs, workload.byte_scale as f64, workload.merge_count as f64);
        Costs {
            received_byte: costs.received_byte * byte_scale,
            block: costs.block * merge_count,
            handshake: costs.handshake,
            disk_byte: costs.disk_byte * byte_scale,
            summary_byte: costs.summary_byte * byte_scale,
            disk_call: costs.disk_call * merge_count,
            disk_operation: costs.disk_operation * merge_count,
        }
    }

    /// Queues `cpu_seconds` of work, and returns how long the aggregator's sockets stay full.
    pub(crate) fn reserve_cpu_time(&mut self, index: usize, cpu_seconds: f64) -> u64 {
        let Some(workload) = &self.workload else { return 0 };
        let (load, now) = (&mut self.aggregators[index].memory.load, self.events.now);
        let duration = cpu_seconds * SECOND as f64 / workload.hardware.core_count;
        load.cpu_busy_time += duration;
        load.cpu_busy_until = load.cpu_busy_until.max(now as f64) + duration;
        (load.cpu_busy_until as u64).saturating_sub(now + BUFFERED_CPU_TIME)
    }

    pub(crate) fn draw_disk_latency(&mut self) -> u64 {
        self.random.random_range(0..=self.config.max_disk_latency)
    }

    /// Runs `finish` after one read or write of `byte_count` bytes.
    pub(crate) fn schedule_disk_operation(
        &mut self,
        index: usize,
        byte_count: usize,
        finish: impl FnOnce(&mut Simulation) + 'static,
    ) {
        let delay = self.reserve_disk_operation(index, byte_count) + self.draw_disk_latency();
        self.events.schedule(Process::Aggregator(index), delay, finish);
    }

    /// Returns the time until the disk has done its queued work and one read or write of `byte_count` bytes.
    pub(crate) fn reserve_disk_operation(&mut self, index: usize, byte_count: usize) -> u64 {
        let costs = self.get_scaled_costs();
        self.reserve_cpu_time(index, costs.disk_call + costs.disk_byte * byte_count as f64);
        let rate = self.workload.as_ref().map_or(u64::MAX, |workload| workload.hardware.disk_rate);
        let duration = self.compute_transfer_time(byte_count, rate) + (costs.disk_operation * SECOND as f64) as u64;
        self.reserve_disk_time(index, duration)
    }

    pub(crate) fn schedule_write(
        &mut self,
        index: usize,
        byte_count: usize,
        finish: impl FnOnce(&mut Simulation) + 'static,
    ) {
        self.statistics.written_bytes += byte_count as u64;
        self.schedule_disk_operation(index, byte_count, finish);
    }

    /// Returns the time until the disk has done its queued work and `duration` more.
    pub(crate) fn reserve_disk_time(&mut self, index: usize, duration: u64) -> u64 {
        let load = &mut self.aggregators[index].memory.load;
        load.disk_busy_time += duration;
        reserve_time(&mut load.disk_busy_until, self.events.now, duration)
    }
}
