//! The life of a row: admission, inputs, addition in order, and the write.

use std::ops::Range;

use super::pass::{Contribution, ROW_OVERHEAD_BLOCKS, Row, Stage};
use super::{Action, BlockAddress, Engine, FoldJob, FoldOutcome, Input, TaskId, Totals, UpstreamSource};
use crate::chain::{Pass, SumKey, SumKind};
use crate::digest::SliceChecksum;
use crate::ids::{SiteId, SliceIndex};

/// A write waits for this many rows while the task has open ones, because most of its cost is per call.
const MIN_WRITE_BLOCKS: usize = 8;

/// Consecutive sites share a thread, so a row's totals change cores only `thread_count` times. The group's index
/// spreads passes that have fewer sites than there are threads.
fn choose_thread(pass: &Pass, position: usize, thread_count: usize) -> usize {
    (position * thread_count / pass.sites.len().max(1) + pass.group_index as usize) % thread_count
}

impl<B: Clone> Engine<B> {
    /// Reserves memory for the task's next rows and asks for their upstream blocks and inputs.
    pub(super) fn admit_rows(&mut self, index: usize, slice: SliceIndex, blocks: Range<u32>) {
        let pass = &mut self.passes[index];
        let site_count = pass.plan.sites.len();
        let task = pass.tasks.get_mut(&slice).expect("the scheduler chose a task");
        task.contributions.resize(site_count, Contribution::default());
        if pass.open_row_count == 0 {
            pass.advanced_at = self.now;
        }
        for _ in blocks.clone() {
            pass.unadmitted_row_count -= 1;
            pass.open_row_count += 1;
            pass.reserved_block_count += site_count + ROW_OVERHEAD_BLOCKS;
            task.rows.push_back(Row {
                stage: Stage::AwaitingUpstream,
                inputs: (0..site_count).map(|_| None).collect(),
                next_position: 0,
                missing_input_count: site_count,
                reserved_block_count: site_count + ROW_OVERHEAD_BLOCKS,
                admitted_at: self.now,
                queue_depth: pass.open_row_count,
            });
        }
        self.passes[index].sender_count = 0;
        for position in 0..site_count {
            let site = self.passes[index].plan.sites[position].0;
            let mut is_sender = false;
            for block in blocks.clone() {
                let address = BlockAddress { site, slice, block };
                if !self.read_from_spool(address) {
                    self.request_block(address, false);
                    is_sender = true;
                }
            }
            self.passes[index].sender_count += usize::from(is_sender);
        }
        let is_spooled = self.passes[index].sender_count == 0;
        for block in blocks {
            if let Some(row) =
                self.passes[index].tasks.get_mut(&slice).and_then(|task| task.get_row(block)).filter(|_| is_spooled)
            {
                row.queue_depth = 0;
            }
            self.request_upstream(index, slice, block);
        }
    }

    /// An upstream row that is still open hands its block over when it completes.
    fn request_upstream(&mut self, index: usize, slice: SliceIndex, block: u32) {
        let Some(name) = self.passes[index].plan.upstream else {
            return self.deliver_upstream(index, slice, block, Totals::Zero);
        };
        let key = SumKey { name, slice };
        let source = match self.find_task_by_key(key) {
            None => UpstreamSource::Sealed(key),
            Some(upstream) if block < upstream.written_count => UpstreamSource::Task(upstream.id),
            Some(upstream) => {
                if let Stage::Complete(buffer) = &upstream.rows[(block - upstream.written_count) as usize].stage {
                    self.deliver_upstream(index, slice, block, Totals::Upstream(buffer.clone()));
                }
                return;
            }
        };
        self.extra_block_count += 1;
        self.actions.push(Action::ReadUpstream { task: self.passes[index].tasks[&slice].id, block, source });
    }

    /// `buffer` is `None` if the read failed.
    pub fn handle_upstream_read(&mut self, task: TaskId, block: u32, buffer: Option<B>) {
        self.extra_block_count -= 1;
        self.is_credit_due |= self.is_short_of_resources;
        let Some(index) = self.find_pass_index(task) else { return };
        match buffer {
            Some(buffer) => self.deliver_upstream(index, task.key.slice, block, Totals::Upstream(buffer)),
            None => self.reject_upstream(index, task.key.slice),
        }
    }

    fn deliver_upstream(&mut self, index: usize, slice: SliceIndex, block: u32, totals: Totals<B>) {
        let row = self.passes[index].tasks.get_mut(&slice).and_then(|task| task.get_row(block));
        if let Some(row) = row.filter(|row| matches!(row.stage, Stage::AwaitingUpstream)) {
            row.stage = Stage::AwaitingInput(totals);
            self.start_job(index, slice, block);
        }
    }

    /// Gives a block to each row that lacks it. A row takes each site's block once.
    pub(super) fn deliver_input(
        &mut self,
        address: BlockAddress,
        buffer: &B,
        checksum: SliceChecksum,
        is_spooled: bool,
    ) {
        let BlockAddress { site, slice, block } = address;
        let Some(state) = self.sites.get(&site) else { return };
        let weight = state.offer.weight;
        for (index, position) in state.positions.clone() {
            let Some(task) = self.passes[index].tasks.get_mut(&slice) else { continue };
            let is_missing = |row: &&mut Row<B>| position >= row.next_position && row.inputs[position].is_none();
            let Some(row) = task.get_row(block).filter(is_missing) else { continue };
            row.inputs[position] = Some(Input { buffer: buffer.clone(), position, weight, arrived_at: self.now });
            row.missing_input_count -= 1;
            let measurement = (row.missing_input_count == 0 && row.queue_depth > 0)
                .then_some((self.now - row.admitted_at, row.queue_depth));
            task.contributions[position].checksum.add(checksum);
            task.contributions[position].has_spooled_block |= is_spooled;
            if let Some((latency, queue_depth)) = measurement {
                let round_trip = self.get_pass_round_trip(index).as_secs_f64();
                self.passes[index].pace.record_row(latency.as_secs_f64(), queue_depth, round_trip);
            }
            self.start_job(index, slice, block);
        }
    }

    /// Returns the thread that adds the site's blocks, and so should receive them.
    pub fn get_site_thread(&self, site: SiteId) -> usize {
        let thread_count = self.limits.thread_count;
        match self.sites.get(&site).and_then(|state| state.positions.first()) {
            Some(&(index, position)) => choose_thread(&self.passes[index].plan, position, thread_count),
            None => (site.0 % thread_count as u64) as usize,
        }
    }

    /// Hands out the row's totals with the inputs of one thread whose turn has come, if there are any.
    fn start_job(&mut self, index: usize, slice: SliceIndex, block: u32) {
        let pass = &mut self.passes[index];
        let task = pass.tasks.get_mut(&slice).expect("the row's task exists");
        let id = task.id;
        let row = task.get_row(block).expect("the row exists");
        let has_work = row.inputs.get(row.next_position).is_none_or(Option::is_some);
        let totals = match std::mem::replace(&mut row.stage, Stage::Adding) {
            Stage::AwaitingInput(totals) if has_work => totals,
            stage => return row.stage = stage,
        };
        let get_thread = |position| choose_thread(&pass.plan, position, self.limits.thread_count);
        let thread_index = get_thread(row.next_position);
        let take_input =
            |input: &mut Option<Input<B>>| input.take_if(|input| get_thread(input.position) == thread_index);
        let inputs: Vec<Input<B>> = row.inputs[row.next_position..].iter_mut().map_while(take_input).collect();
        row.next_position += inputs.len();
        let is_mean_due = row.next_position == row.inputs.len() && pass.plan.name.kind == SumKind::Final;
        let divisor = is_mean_due.then_some(pass.plan.total_weight);
        let is_first_pass = pass.plan.upstream.is_none();
        self.actions.push(Action::Fold(FoldJob {
            task: id,
            block,
            thread_index,
            totals,
            inputs,
            is_first_pass,
            divisor,
        }));
    }

    pub fn handle_folded(&mut self, outcome: FoldOutcome<B>) {
        let FoldOutcome { task: id, block, upstream_checksum, result } = outcome;
        self.is_credit_due |= self.is_short_of_resources;
        self.extra_block_count -= self.orphaned_jobs.remove(&(id, block)).unwrap_or(0);
        let (Some(index), slice) = (self.find_pass_index(id), id.key.slice) else { return };
        let buffer = match result {
            Ok(buffer) => buffer,
            Err((position, lane)) => {
                let cause = format!("element {} of the vector is NaN, infinite or above 2^100 once weighted", lane.0);
                self.reject_input(index, slice, position, cause);
                // That discarded the task, and this job of it has ended.
                self.extra_block_count -= self.orphaned_jobs.remove(&(id, block)).unwrap_or(0);
                return;
            }
        };
        let pass = &mut self.passes[index];
        let task = pass.tasks.get_mut(&slice).expect("the task is current");
        task.upstream_checksum.add(upstream_checksum);
        let row = task.get_row(block).expect("a row stays until it is written");
        let unadded_count = row.inputs.len() - row.next_position;
        let reserved_count = if unadded_count == 0 { 1 } else { unadded_count + ROW_OVERHEAD_BLOCKS };
        pass.reserved_block_count -= std::mem::replace(&mut row.reserved_block_count, reserved_count) - reserved_count;
        if unadded_count > 0 {
            row.stage = Stage::AwaitingInput(Totals::Running(buffer));
            return self.start_job(index, slice, block);
        }
        row.stage = Stage::Complete(buffer.clone());
        pass.open_row_count -= 1;
        self.is_credit_due = true;
        pass.advanced_at = self.now;
        for downstream_index in pass.downstream.clone() {
            self.deliver_upstream(downstream_index, slice, block, Totals::Upstream(buffer.clone()));
        }
        self.start_write(index, slice);
    }

    /// A task has one write at a time, of all its leading complete rows, so its output is written in order.
    fn start_write(&mut self, index: usize, slice: SliceIndex) {
        let task = self.passes[index].tasks.get_mut(&slice).expect("the task is current");
        if task.writing_count > 0 {
            return;
        }
        let get_output =
            |row: &Row<B>| if let Stage::Complete(buffer) = &row.stage { Some(buffer.clone()) } else { None };
        let blocks: Vec<B> = task.rows.iter().map_while(get_output).collect();
        let is_batch_ready = blocks.len() >= MIN_WRITE_BLOCKS || blocks.len() == task.rows.len();
        if is_batch_ready && !blocks.is_empty() {
            task.writing_count = blocks.len();
            // The reservation moves to the write, which keeps the buffers even if the task is discarded.
            task.rows.iter_mut().take(blocks.len()).for_each(|row| row.reserved_block_count = 0);
            let id = task.id;
            self.passes[index].reserved_block_count -= blocks.len();
            self.extra_block_count += blocks.len();
            self.statistics.writing_block_count += blocks.len();
            self.actions.push(Action::Write { task: id, blocks });
        }
    }

    /// `block_count` is the length of the action's `blocks`.
    pub fn handle_written(&mut self, id: TaskId, block_count: usize, is_written: bool) {
        self.extra_block_count -= block_count;
        self.is_credit_due |= self.is_short_of_resources;
        self.statistics.writing_block_count -= block_count;
        let (Some(index), slice) = (self.find_pass_index(id), id.key.slice) else { return };
        if !is_written {
            return self.recover_from_disk_error(index, slice);
        }
        let task = self.passes[index].tasks.get_mut(&slice).expect("the task is current");
        task.rows.drain(..block_count);
        task.written_count += block_count as u32;
        task.writing_count = 0;
        self.start_write(index, slice);
        self.seal_if_ready(index, slice);
    }
}
