//! Executes the fold engine's actions. Disk operations take a random time, finish in any order and can fail.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use shardfold_core::fold::{
    Action, BlockBuffer, FoldJob, Limits, Load, Location, RoundFold, Source, TICK_INTERVAL, TaskId,
};
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::protocol::assignment::RoundAssignment;

use crate::Simulation;
use crate::disk::{Buffer, StoredSum, compute_content_digest};
use crate::events::{Process, SECOND};
use crate::values::Distribution;

const DISK_FAILURE_DURATION: u64 = 3 * SECOND;
const COARSE_TICK_FACTOR: u64 = 2;

/// Each buffer of the log, by its offset.
type LogFile = Rc<RefCell<foldhash::HashMap<u32, Vec<u8>>>>;

/// One aggregator's part of the live round.
pub(crate) struct Fold {
    pub engine: RoundFold<Buffer>,
    /// The ID of each site's current connection.
    pub connections: BTreeMap<SiteId, u64>,
    outputs: HashMap<TaskId, Rc<RefCell<Vec<u8>>>>,
    log_files: BTreeMap<u32, LogFile>,
}

impl Simulation {
    pub(crate) fn get_engine_time(&self) -> Duration {
        Duration::from_micros(self.events.now)
    }

    pub(crate) fn draw_disk_error(&mut self, index: usize) -> bool {
        let is_failed = self.draw_fault(self.config.disk_error_probability);
        if is_failed {
            self.print_trace(|| format!("a write or sync of aggregator {index} fails"));
            self.aggregators[index].memory.disk_failing_until = self.events.now + DISK_FAILURE_DURATION;
        }
        is_failed
    }

    pub(crate) fn get_fold(&mut self, index: usize, round: RoundId) -> Option<&mut Fold> {
        self.aggregators[index].memory.fold.as_mut().filter(|fold| fold.engine.get_round() == round)
    }

    pub(crate) fn assign_fold(&mut self, index: usize, assignment: Option<&RoundAssignment>) {
        let now = self.get_engine_time();
        let max_ingress = Some((self.config.ingress_rates[index] / self.get_byte_scale()).max(1));
        let aggregator = &mut self.aggregators[index];
        let fold = &mut aggregator.memory.fold;
        let ended =
            fold.take_if(|fold| Some(fold.engine.get_round()) != assignment.map(|assignment| assignment.shape.round));
        let carryover = ended.map_or(aggregator.memory.carryover.clone(), |ended| ended.engine.get_carryover());
        aggregator.memory.carryover = carryover.clone();
        let Some(assignment) = assignment else { return };
        let fold = fold.get_or_insert_with(|| {
            let (_, geometry) = aggregator.memory.geometry.clone().expect("a live round has a geometry");
            let limits = Limits { max_ingress, ..self.config.limits };
            let sealed = aggregator.disk.sums.iter().map(|(&key, sum)| (key, sum.digest));
            let engine = RoundFold::new(geometry, assignment.shape.clone(), limits, sealed, carryover, now);
            Fold { engine, connections: BTreeMap::new(), outputs: HashMap::new(), log_files: BTreeMap::new() }
        });
        fold.engine.handle_assignment(assignment);
        fold.engine.handle_disk_space(self.config.disk_bytes);
    }

    /// Returns a summary's encoded size over its simulated one. Simulated blocks have too few lanes to compress,
    /// so the factors are the measurements of journal/summary-space.md.
    fn get_summary_scale(&self) -> f64 {
        match self.workload.as_ref().map(|workload| workload.distribution) {
            Some(Distribution::Weights) => 0.6,
            Some(Distribution::Deltas) => 0.8,
            Some(Distribution::Noise | Distribution::WideNoise) | None => 1.0,
        }
    }

    /// Returns the same for a spooled input. It applies to the disk's time, and not to its space.
    fn get_input_scale(&self) -> f64 {
        self.workload.as_ref().map_or(1.0, |workload| workload.update_dtype.get_encoded_fraction())
    }

    /// An unsealed sum has its whole file allocated.
    fn measure_log_capacity(&self, index: usize) -> u64 {
        let aggregator = &self.aggregators[index];
        let Some(Fold { engine, outputs, .. }) = &aggregator.memory.fold else { return 0 };
        let unsealed = outputs.keys().map(|task| engine.get_geometry().count_sum_bytes(task.key));
        let sum_bytes: u64 = unsealed.chain(aggregator.disk.sums.values().map(|sum| sum.bytes.len() as u64)).sum();
        let summary_bytes = self.config.disk_bytes.saturating_sub(sum_bytes + engine.get_spool_bytes());
        ((summary_bytes as f64 / self.get_summary_scale()) as u64).saturating_add(engine.get_spool_bytes())
    }

    pub(crate) fn run_fold_timer(&mut self, index: usize) {
        let now = self.get_engine_time();
        let log_capacity_bytes = self.measure_log_capacity(index);
        let memory = &mut self.aggregators[index].memory;
        let ingress_bytes = std::mem::take(&mut memory.ingress_bytes);
        let is_cpu_saturated = memory.load.is_cpu_saturated(self.events.now);
        let load =
            Load { ingress_bytes, link_rate: 0.0, is_cpu_saturated, is_cpu_busy: is_cpu_saturated, log_capacity_bytes };
        if let Some(fold) = &mut memory.fold {
            fold.engine.handle_tick(now, load);
            self.run_engine(index);
        }
        let delay = TICK_INTERVAL.as_micros() as u64 * if self.has_coarse_timers() { COARSE_TICK_FACTOR } else { 1 };
        self.events.schedule(Process::Aggregator(index), delay, move |simulation| simulation.run_fold_timer(index));
    }

    /// Runs `event` on the engine, unless `round` has ended.
    pub(crate) fn update_engine(&mut self, index: usize, round: RoundId, event: impl FnOnce(&mut RoundFold<Buffer>)) {
        if let Some(fold) = self.get_fold(index, round) {
            event(&mut fold.engine);
            self.run_engine(index);
        }
    }

    pub(crate) fn run_engine(&mut self, index: usize) {
        let now = self.get_engine_time();
        let Some(fold) = &mut self.aggregators[index].memory.fold else { return };
        let (round, live_names) = (fold.engine.get_round(), fold.engine.take_changed_live_names());
        let actions = fold.engine.poll_actions(now);
        if let Some(live_names) = live_names {
            self.aggregators[index].memory.retention.replace_live_names(live_names);
            self.delete_garbage(index);
            self.statistics.suspect_change_count += 1;
        }
        for action in actions {
            self.start_action(index, round, action);
        }
        if self.workload.is_none() {
            self.check_memory(index);
        }
    }

    /// Returns the bytes that a read gives, which can fail or have a flipped bit.
    fn draw_read_result(&mut self, index: usize, bytes: Option<Vec<u8>>) -> Option<Buffer> {
        let mut bytes = bytes.filter(|_| !self.draw_fault(self.config.disk_error_probability))?;
        if self.draw_fault(self.config.disk_error_probability * 5.0) {
            self.flip_random_bit(&mut bytes);
        }
        Some(Buffer::new(&self.aggregators[index].memory.buffer_pool, &bytes))
    }

    pub(crate) fn flip_random_bit(&mut self, bytes: &mut [u8]) {
        bytes[self.random.random_range(0..bytes.len())] ^= 1 << self.random.random_range(0..8);
    }

    fn start_action(&mut self, index: usize, round: RoundId, action: Action<Buffer>) {
        let fold = self.get_fold(index, round).expect("the action's round is live");
        match action {
            Action::Send { site, command } => self.send_upload_command(index, round, site, command),
            Action::Fold(job) => self.start_job(index, round, *job),
            Action::Write { task, blocks, reservation } => {
                let output = fold.outputs.entry(task).or_default().clone();
                let byte_count = blocks.iter().map(|block| block.get_bytes().len()).sum();
                self.schedule_write(index, byte_count, move |simulation| {
                    let is_written = !simulation.draw_disk_error(index);
                    for block in blocks.into_iter().filter(|_| is_written) {
                        output.borrow_mut().extend_from_slice(block.get_bytes());
                    }
                    drop(reservation);
                    simulation.update_engine(index, round, |engine| engine.handle_written(task, is_written));
                });
            }
            Action::Seal { task, is_durable } => {
                let bytes = fold.outputs[&task].borrow().clone();
                self.schedule_disk_operation(index, 0, move |simulation| {
                    simulation.finish_seal(index, task, bytes, is_durable)
                });
            }
            Action::DiscardTask(task) => drop(fold.outputs.remove(&task)),
            Action::DiscardSum(key) => {
                self.statistics.discarded_sum_count += 1;
                let sum = self.aggregators[index].disk.sums.remove(&key);
                assert!(
                    sum.is_none_or(|sum| !sum.is_intact_copy()),
                    "P1: aggregator {index} discarded an intact {key:?}"
                );
            }
            Action::VerifySum(_) => {
                self.schedule_disk_operation(index, 0, move |simulation| simulation.scrub_sums(index))
            }
            Action::WriteLog { address, buffers, has_summaries, reservation } => {
                let file = fold.log_files.entry(address.file).or_default().clone();
                let byte_count: usize = buffers.iter().map(|(_, buffer)| buffer.get_bytes().len()).sum();
                let scale = if has_summaries { self.get_summary_scale() } else { self.get_input_scale() };
                if has_summaries {
                    self.reserve_cpu_time(index, self.get_scaled_costs().summary_byte * byte_count as f64 * scale);
                }
                self.schedule_write(index, (byte_count as f64 * scale).round() as usize, move |simulation| {
                    let is_written = !simulation.draw_fault(simulation.config.disk_error_probability);
                    for (offset, buffer) in buffers.into_iter().filter(|_| is_written) {
                        file.borrow_mut().insert(address.offset + offset as u32, buffer.get_bytes().to_vec());
                    }
                    drop(reservation);
                    simulation.update_engine(index, round, |engine| engine.handle_log_written(address, is_written));
                });
            }
            Action::DiscardLogFile(file) => drop(fold.log_files.remove(&file)),
        }
    }

    fn find_stored_bytes(&self, index: usize, location: &Location, length: usize) -> Option<Vec<u8>> {
        let aggregator = &self.aggregators[index];
        let fold = aggregator.memory.fold.as_ref().expect("the action's round is live");
        match location {
            Location::Log(address) => fold.log_files.get(&address.file)?.borrow().get(&address.offset).cloned(),
            Location::Upstream(upstream) => {
                let start = upstream.block as usize * fold.engine.get_geometry().get_max_block_bytes();
                match upstream.task.and_then(|task| fold.outputs.get(&task)) {
                    Some(output) => Some(output.borrow()[start..][..length].to_vec()),
                    None => Some(aggregator.disk.sums.get(&upstream.key)?.bytes[start..][..length].to_vec()),
                }
            }
        }
    }

    /// Each stored source takes one read, except a summary's exponents, which follow its words.
    fn start_job(&mut self, index: usize, round: RoundId, mut job: FoldJob<Buffer>) {
        let (is_rebase, mut lengths) = (job.is_rebase(), Vec::new());
        self.statistics.rebased_row_count += u64::from(is_rebase);
        for source in job.iterate_sources() {
            let Source::Stored(location, length) = source else { continue };
            self.statistics.spool_read_count += u64::from(!is_rebase && matches!(location, Location::Log(_)));
            let scale = match location {
                Location::Log(_) if is_rebase => self.get_summary_scale(),
                Location::Log(_) => self.get_input_scale(),
                Location::Upstream(_) => 1.0,
            };
            lengths.push((*length as f64 * scale).round() as usize);
            if let Some(buffer) = self.draw_read_result(index, self.find_stored_bytes(index, location, *length)) {
                *source = Source::Loaded(buffer);
            }
        }
        let geometry = self.get_fold(index, round).expect("the action's round is live").engine.get_geometry().clone();
        let execute_job = move |simulation: &mut Simulation| {
            let pool = &simulation.aggregators[index].memory.buffer_pool;
            let outcome = job.execute(&geometry, |length| Buffer::new(pool, &vec![0xA5; length]));
            simulation.update_engine(index, round, |engine| engine.handle_folded(outcome));
        };
        let Some(last_length) =
            lengths.drain(lengths.len().saturating_sub(1 + usize::from(is_rebase))..).reduce(usize::saturating_add)
        else {
            let delay = self.random.random_range(0..100);
            return self.events.schedule(Process::Aggregator(index), delay, execute_job);
        };
        lengths.into_iter().for_each(|length| _ = self.reserve_disk_operation(index, length));
        self.schedule_disk_operation(index, last_length, execute_job);
    }

    fn finish_seal(&mut self, index: usize, task: TaskId, bytes: Vec<u8>, is_durable: bool) {
        let digest = compute_content_digest(task.key, self.config.block_lane_count, &bytes);
        self.check_sealed_sum(task.key, digest);
        let sum = StoredSum { digest, bytes, is_durable, is_corrupt: false };
        let is_sealed = !self.draw_disk_error(index) && self.register_sum(index, task.key, sum);
        if let Some(fold) = self.get_fold(index, task.key.name.round) {
            fold.outputs.remove(&task);
        }
        self.update_engine(index, task.key.name.round, |engine| {
            engine.handle_sealed(task, is_sealed.then_some(digest))
        });
    }
}
