//! The sums of all owned slices: routes the results of jobs and disk operations to their rows, and recovers from failures.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::action::{Action, TaskId};
use super::estimate::MaskModel;
use super::job::{BadInput, BlockDigests, Detail, Failure, StepOutcome};
use super::log::LogKey;
use super::memory::Reservation;
use super::slice::{Contribution, SliceFold, Task};
use super::sum_row::{MaskedLanes, RowStep};
use super::{Context, MAX_BATCH_COUNT, Slices};
use crate::chain::Pass;
use crate::digest::Digest;
use crate::geometry::get_length;
use crate::ids::{SiteId, SliceIndex};
use crate::sum_name::SumKey;

/// It keeps a failing disk from causing a stream of resends.
const DISK_ERROR_BACKOFF: Duration = Duration::from_millis(500);

pub(super) struct Sums<B> {
    pub slices: Slices<B>,
    /// The rows whose next step lacks memory.
    pub blocked_rows: VecDeque<(TaskId, u32)>,
    pub mask_model: MaskModel,
    /// No row starts before this time.
    pub resume_at: Duration,
    pub has_disk_failed: bool,
    /// The (slice, group) pairs of the tasks with complete rows that no write has taken.
    unflushed_tasks: BTreeSet<(SliceIndex, u32)>,
}

impl<B: Clone> Sums<B> {
    pub fn new() -> Self {
        Self {
            slices: Slices::new(),
            blocked_rows: VecDeque::new(),
            mask_model: MaskModel::default(),
            resume_at: Duration::ZERO,
            has_disk_failed: false,
            unflushed_tasks: BTreeSet::new(),
        }
    }

    pub fn assign_slices(&mut self, context: &mut Context<B>, slices: &[SliceIndex]) {
        let mut previous = std::mem::take(&mut self.slices);
        let mut create_fold =
            |slice| SliceFold::new(slice, context.rows.append_slice(slice, context.geometry.get_block_count(slice)));
        self.slices = slices
            .iter()
            .map(|&slice| (slice, previous.remove(&slice).unwrap_or_else(|| create_fold(slice))))
            .collect();
        previous.values_mut().for_each(|fold| _ = fold.discard_tasks(context, |_| true));
    }

    /// Brings the tasks in line with the chain and the local store.
    pub fn reconcile_tasks(&mut self, context: &mut Context<B>) {
        self.slices.values_mut().for_each(|fold| fold.sealed_groups.clear());
        if context.is_norm_checked {
            self.slices.keys().for_each(|&slice| set_aside_unmeasured_sums(context, slice));
        }
        for key in context.sealed.keys() {
            if let (Some(fold), Some(pass)) =
                (self.slices.get_mut(&key.slice), context.chain.find_pass_by_name(&key.name))
            {
                fold.sealed_groups.insert(pass.group_index);
            }
        }
        self.slices.values_mut().for_each(|fold| _ = fold.discard_tasks(context, |_| false));
        // A written task's upstream may have arrived as a copy.
        let tasks: Vec<TaskId> =
            self.slices.values().flat_map(|fold| fold.tasks.values().map(|task| task.id)).collect();
        tasks.into_iter().for_each(|id| self.seal_task(context, id.key.slice, id.group_index));
        context.is_rewind_due = true;
    }

    pub fn is_disk_busy(&self, Context { log, memory, .. }: &Context<B>) -> bool {
        log.get_queue_fraction() > 0.0
            || memory.log_reads.get_used_count() > 0
            || self.slices.values().flat_map(|fold| fold.tasks.values()).any(Task::is_writing)
    }

    pub fn find_task(&mut self, id: TaskId) -> Option<&mut Task<B>> {
        self.slices.get_mut(&id.key.slice)?.find_task(id)
    }

    /// Starts the row's next step, or writes the row if it is complete.
    pub fn advance_row(&mut self, context: &mut Context<B>, id: TaskId, block: u32) {
        let row = self.find_task(id).expect("the task is current").get_row(block);
        if row.get_output().is_some() {
            context.ready_groups.extend(context.chain.find_next_group(id.group_index));
            self.start_write(context, id);
        } else if !row.start_step(context) {
            self.blocked_rows.push_back((id, block));
        }
    }

    pub fn resume_blocked_rows(&mut self, context: &mut Context<B>) {
        while let Some(&(id, block)) = self.blocked_rows.front()
            && self.find_task(id).is_none_or(|task| task.get_row(block).start_step(context))
        {
            self.blocked_rows.pop_front();
        }
    }

    fn start_write(&mut self, context: &mut Context<B>, id: TaskId) {
        if self
            .find_task(id)
            .is_some_and(|task| task.start_write(context, MAX_BATCH_COUNT * context.limits.batch_block_count))
        {
            self.unflushed_tasks.insert((id.key.slice, id.group_index));
        }
    }

    pub fn flush_writes(&mut self, context: &mut Context<B>) {
        for (slice, group_index) in std::mem::take(&mut self.unflushed_tasks) {
            if let Some(task) = self.slices.get_mut(&slice).and_then(|fold| fold.tasks.get_mut(&group_index)) {
                task.start_write(context, 1);
            }
        }
    }

    pub fn handle_lanes(
        &mut self,
        context: &mut Context<B>,
        (id, block): (TaskId, u32),
        site: SiteId,
        (lanes, digests): (Vec<u8>, BlockDigests),
    ) {
        let Some(task) = self.find_task(id) else { return };
        task.record_input(block, Contribution { site, digests, has_spooled_block: false, square_sum: f64::NAN });
        let (segment, is_complete) = task.get_row(block).insert_lanes(site, lanes);
        let checksum = task.summary_checksums.entry(segment).or_default();
        checksum.add(digests.checksum);
        digests
            .content_hash
            .into_iter()
            .for_each(|hash| checksum.add(context.tag_key.compute_block_tag(site, block, hash)));
        if is_complete {
            self.advance_row(context, id, block);
        }
    }

    /// `memory` is that of the job.
    pub fn handle_step(
        &mut self,
        context: &mut Context<B>,
        (id, block): (TaskId, u32),
        result: Result<StepOutcome<B>, Failure>,
        mut memory: Reservation,
    ) {
        let Some(task) = self.slices.get_mut(&id.key.slice).and_then(|fold| fold.find_task(id)) else { return };
        let StepOutcome { buffer, upstream_checksum, detail } = match result {
            Ok(outcome) => outcome,
            Err(failure) => return self.restart_task(context, id, failure),
        };
        task.upstream_checksum.add(upstream_checksum);
        task.get_row(block).finish_job(buffer, &mut memory);
        drop(memory);
        match detail {
            Detail::Added { segment, inputs, masked_fraction } => {
                inputs.into_iter().for_each(|input| task.record_input(block, input));
                self.mask_model.record_sample(&segment, masked_fraction);
            }
            Detail::Rebased(summaries) => {
                for (segment, masked, checksum) in summaries.into_iter().rev() {
                    task.has_rebased = true;
                    task.summary_checksums.entry(segment.id).or_default().add(checksum);
                    let lanes = context.geometry.get_block_lanes(id.key.slice, block);
                    let packed_bytes = masked.mask.count_packed_bytes(&context.geometry, lanes.clone());
                    let input_bytes = get_length(&context.geometry.get_input_range(lanes));
                    self.mask_model.record_sample(&segment, packed_bytes as f64 / input_bytes as f64);
                    task.get_row(block).steps.push_front(RowStep::AddLanes(MaskedLanes::new(
                        segment,
                        masked,
                        packed_bytes,
                    )));
                }
            }
            Detail::Finished => {}
        }
        self.advance_row(context, id, block);
    }

    pub fn handle_written(&mut self, context: &mut Context<B>, id: TaskId, is_written: bool) {
        let Some(task) = self.find_task(id) else { return };
        if !is_written {
            return self.restart_task(context, id, Failure::Disk);
        }
        task.finish_write(context.geometry.get_block_count(id.key.slice));
        self.start_write(context, id);
        self.seal_task(context, id.key.slice, id.group_index);
    }

    fn seal_task(&mut self, context: &mut Context<B>, slice: SliceIndex, group_index: u32) {
        let fold = self.slices.get_mut(&slice).expect("the slice is owned");
        if let Err(failure) = fold.seal_task(context, group_index) {
            let id = fold.tasks[&group_index].id;
            self.restart_task(context, id, failure);
        }
    }

    pub fn handle_sealed(&mut self, context: &mut Context<B>, id: TaskId, digest: Option<Digest>) {
        if digest.is_some() {
            context.unmeasured.remove(&id.key);
        }
        match (self.find_task(id).is_some(), digest) {
            (true, Some(digest)) => {
                context.sealed.insert(id.key, digest);
                let fold = self.slices.get_mut(&id.key.slice).expect("the task's slice is owned");
                fold.finish_seal(id.group_index);
                if let Some(next) = context.chain.find_next_group(id.group_index) {
                    self.seal_task(context, id.key.slice, next);
                }
            }
            (true, None) => self.restart_task(context, id, Failure::Disk),
            (false, Some(digest)) => self.add_sum(context, id.key, digest),
            (false, None) => {}
        }
    }

    /// Records a sum that no current task has sealed.
    pub fn add_sum(&mut self, context: &mut Context<B>, key: SumKey, digest: Digest) {
        if !context.chain.is_live(&key.name) {
            return;
        }
        context.unmeasured.remove(&key);
        context.sealed.insert(key, digest);
        if context.chain.accepted_checkpoint == Some(key.name) {
            context.ready_groups.extend(context.chain.passes.first().map(|pass| pass.group_index));
        } else if self.slices.contains_key(&key.slice) {
            self.reconcile_tasks(context);
        }
    }

    /// Discards the task with its unsealed descendants, which may have consumed its output.
    pub fn discard_task(&mut self, context: &mut Context<B>, id: TaskId) {
        if let Some(fold) = self.slices.get_mut(&id.key.slice) {
            context.is_rewind_due |= fold.discard_tasks(context, |task| task.id == id);
        }
    }

    fn restart_task(&mut self, context: &mut Context<B>, id: TaskId, failure: Failure) {
        self.discard_task(context, id);
        let fold = &self.slices[&id.key.slice];
        match failure {
            Failure::Input(input) => reject_input(context, input),
            Failure::Summary => {
                let segments = context.chain.get_segments(id.group_index);
                segments.iter().for_each(|segment| context.log.disable_entries(LogKey::Summaries(segment.id)));
            }
            Failure::Upstream => match fold.find_upstream_task(&context.chain, id.group_index).map(|task| task.id) {
                Some(upstream) => self.restart_task(context, upstream, Failure::Disk),
                None => self.reject_upstream(context, id),
            },
            Failure::Disk => {
                (self.has_disk_failed, self.resume_at) = (true, context.now + DISK_ERROR_BACKOFF);
            }
        }
    }

    /// The sealed upstream is computed again or, if it is the accepted checkpoint, copied again. A checkpoint is verified first,
    /// because only the read may have failed and the log may count on this copy.
    fn reject_upstream(&mut self, context: &mut Context<B>, id: TaskId) {
        let name = context.chain.find_pass(id.group_index).and_then(|pass| pass.upstream).expect("it read an upstream");
        let key = SumKey { name, slice: id.key.slice };
        if context.chain.find_pass_by_name(&name).is_none_or(|pass| pass.group.is_checkpoint) {
            context.actions.push(Action::VerifySum(key));
            self.resume_at = context.now + DISK_ERROR_BACKOFF;
        } else {
            context.sealed.remove(&key);
            context.actions.push(Action::DiscardSum(key));
            self.reconcile_tasks(context);
        }
    }
}

/// The sums that contain values whose norm this fold lacks are computed again. They stay in the store until then.
fn set_aside_unmeasured_sums<B>(Context { chain, sites, sealed, unmeasured, .. }: &mut Context<B>, slice: SliceIndex) {
    let Some(first) = sites.states.iter().find(|state| state.get_norm(slice).is_none()) else { return };
    let is_measured = |pass: &&Pass| pass.sites.last().is_none_or(|(site, _)| *site < first.id);
    for pass in chain.passes.iter().skip_while(is_measured) {
        unmeasured.extend(sealed.remove_entry(&SumKey { name: pass.name, slice }));
    }
}

/// Blames the site only for bytes that never touched the local disk.
///
/// An extent of the spool has blocks of many sites, and each rejection restarts the pass. So the second site of a pass with a
/// wrong spooled block ends the spooling of all its sites. A single one may have sent wrong bytes, which costs the others nothing.
pub(super) fn reject_input<B>(context: &mut Context<B>, BadInput { site, cause, is_spooled }: BadInput) {
    let Some(segment) = context.chain.find_segment(site) else { return };
    context.is_rewind_due = true;
    let pass = context.chain.find_pass(segment.group_index).expect("a segment's pass is live");
    let is_in_pass = |id: SiteId| pass.sites.binary_search_by_key(&id, |(site, _)| *site).is_ok();
    let states = &mut context.sites.states;
    let is_spool_damaged = is_spooled
        && states
            .iter()
            .any(|other| !other.can_spool && other.fault.is_none() && other.id != site && is_in_pass(other.id));
    for state in states.iter_mut().filter(|state| state.id == site || is_spool_damaged && is_in_pass(state.id)) {
        context.log.discard_entries(LogKey::Inputs(state.id));
        (state.can_spool, state.unrequested_start) = (false, 0);
    }
    if !is_spooled {
        context.log.disable_entries(LogKey::Summaries(segment.id));
        context.sites.find_state(site).expect("a segment's site is pending").fault = Some(cause);
    }
}
