//! Moves complete rows from the streams into sums and summaries, as far as the grants and the memory allow.

use std::collections::{BTreeSet, VecDeque};

use super::Context;
use super::action::Action;
use super::estimate::Estimates;
use super::intake::Intake;
use super::job::{BlockBuffer, FoldJob};
use super::log::{LogEntry, LogKey};
use super::memory::{ROW_BLOCK_COUNT, SUMMARY_BLOCK_COUNT};
use super::rows::Row;
use super::scheduler::Grants;
use super::sum_row::RowStep;
use super::sums::Sums;

/// A step rebases consecutive summaries until this fraction of the lanes is expected to be masked.
const MAX_PENDING_LANE_FRACTION: f64 = 0.25;

/// Why a row cannot start.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WaitReason {
    /// An event that concerns the pass will make it ready again.
    Pending,
    LogWrite,
    Memory,
}

pub(super) struct Admission {
    pub grants: Grants,
    estimates: Estimates,
    /// The groups that wait for a write of the log, and those that wait for memory.
    writing_groups: BTreeSet<u32>,
    starved_groups: BTreeSet<u32>,
}

fn check_condition(is_met: bool, wait_reason: WaitReason) -> Result<(), WaitReason> {
    if is_met { Ok(()) } else { Err(wait_reason) }
}

impl Admission {
    pub fn new<B>(context: &Context<B>) -> Self {
        let (grants, writing_groups, starved_groups) = Default::default();
        Self { grants, estimates: Estimates::new(&context.memory), writing_groups, starved_groups }
    }

    pub fn handle_log_write<B>(&mut self, context: &mut Context<B>) {
        context.ready_groups.append(&mut self.writing_groups);
    }

    /// Earlier passes get memory first.
    pub fn start_rows<B: BlockBuffer>(&mut self, context: &mut Context<B>, sums: &mut Sums<B>, intake: &mut Intake<B>) {
        while let Some(group_index) = self.starved_groups.pop_first()
            && self.advance_pass(context, sums, intake, group_index)
        {}
        while let Some(group_index) = context.ready_groups.pop_first() {
            self.advance_pass(context, sums, intake, group_index);
        }
    }

    /// Returns false if the pass lacks memory.
    fn advance_pass<B: BlockBuffer>(
        &mut self,
        context: &mut Context<B>,
        sums: &mut Sums<B>,
        intake: &mut Intake<B>,
        group_index: u32,
    ) -> bool {
        let wait_reason = std::iter::repeat_with(|| self.start_sum_row(context, sums, intake, group_index));
        let mut wait_reasons = Vec::from_iter(wait_reason.filter_map(Result::err).take(1));
        for index in context.chain.get_segment_range(group_index) {
            let wait_reason = std::iter::repeat_with(|| self.start_summary(context, intake, index));
            wait_reasons.extend(wait_reason.filter_map(Result::err).take(1));
        }
        self.writing_groups.extend(wait_reasons.contains(&WaitReason::LogWrite).then_some(group_index));
        self.starved_groups.extend(wait_reasons.contains(&WaitReason::Memory).then_some(group_index));
        !wait_reasons.contains(&WaitReason::Memory)
    }

    /// Returns the segment's summary of `row`, or `None` if its stream has the inputs.
    fn find_row_source<B: BlockBuffer>(
        context: &Context<B>,
        intake: &Intake<B>,
        index: usize,
        row: Row,
    ) -> Result<Option<LogEntry>, WaitReason> {
        let (stream, is_written) = (&intake.streams[index], |address| context.log.is_written(address));
        if let Some((_, inputs)) = stream.get_complete_row().filter(|(first_row, _)| *first_row == row) {
            let mut addresses = inputs.filter_map(|input| input.get_log_address());
            return check_condition(addresses.all(is_written), WaitReason::LogWrite).map(|()| None);
        }
        let entry = context.log.find_entry(LogKey::Summaries(stream.id), row).ok_or(WaitReason::Pending)?;
        check_condition(is_written(entry.address), WaitReason::LogWrite).map(|()| Some(entry))
    }

    fn start_sum_row<B: BlockBuffer>(
        &mut self,
        context: &mut Context<B>,
        sums: &mut Sums<B>,
        intake: &mut Intake<B>,
        group_index: u32,
    ) -> Result<(), WaitReason> {
        let chain = &context.chain;
        let pass = chain.find_pass(group_index).filter(|_| group_index < chain.runnable_group_count);
        let (pass, pass_index) = (pass.ok_or(WaitReason::Pending)?, chain.count_passes_before(group_index));
        let row = intake.unsummed_rows[pass_index].find_row(0).ok_or(WaitReason::Pending)?;
        let (address, _) = context.rows.locate_row(row);
        let fold = sums.slices.get_mut(&address.slice).expect("an unsummed row is owned");
        check_condition(fold.is_upstream_complete(context, pass, address.block), WaitReason::Pending)?;
        let segments = chain.get_segment_range(group_index);
        let sources = segments.clone().map(|index| Self::find_row_source(context, intake, index, row));
        let summaries = sources.collect::<Result<Vec<_>, _>>()?;
        if summaries.iter().any(Option::is_some) {
            check_condition(self.grants.rebasing_passes[pass_index], WaitReason::Pending)?;
            check_condition(sums.blocked_rows.is_empty(), WaitReason::Memory)?;
        }
        let memory = &mut context.memory;
        let has_spare_capacity =
            memory.sum_rows.check_capacity(1) && memory.buffers.check_capacity(memory.get_row_headroom());
        check_condition(has_spare_capacity, WaitReason::Memory)?;

        let reservations = [memory.buffers.reserve_blocks(ROW_BLOCK_COUNT), memory.sum_rows.reserve_blocks(1)];
        let (mut steps, mut masked_fraction) = (VecDeque::new(), 0.0);
        for (index, summary) in segments.zip(summaries) {
            let segment = context.chain.segments[index].clone();
            if let Some(entry) = summary {
                // Each masked lane is tracked through the later summaries of its step.
                match steps.back_mut() {
                    Some(RowStep::Rebase(run))
                        if masked_fraction < MAX_PENDING_LANE_FRACTION
                            && SUMMARY_BLOCK_COUNT * (run.len() + 1) <= context.memory.step_block_count =>
                    {
                        run.push((segment, entry))
                    }
                    _ => {
                        masked_fraction = 0.0;
                        steps.push_back(RowStep::Rebase(vec![(segment, entry)]));
                    }
                }
                masked_fraction += sums.mask_model.predict_fraction(&context.chain.segments[index]);
                continue;
            }
            let (inputs, memory) = intake.streams[index].take_complete_row();
            let keeps_summary = self.grants.segments[index].keeps_summaries;
            steps.push_back(RowStep::Add { segment, inputs, memory, keeps_summary });
            intake.queue_refill(index);
        }
        intake.unsummed_rows[pass_index].remove_first();
        let estimate = self.grants.keeps_estimates.then(|| self.estimates.find_estimate(context, row)).flatten();
        let id = fold.create_row(context, group_index, steps, estimate, reservations);
        sums.advance_row(context, id, address.block);
        Ok(())
    }

    fn start_summary<B: BlockBuffer>(
        &mut self,
        context: &mut Context<B>,
        intake: &mut Intake<B>,
        index: usize,
    ) -> Result<(), WaitReason> {
        let complete_row = intake.streams[index].get_complete_row().filter(|_| self.grants.segments[index].runs_ahead);
        let (row, inputs) = complete_row.ok_or(WaitReason::Pending)?;
        let read_count = inputs.filter_map(|input| input.get_log_address()).count();
        check_condition(context.log.has_space(&context.memory), WaitReason::Pending)?;
        Self::find_row_source(context, intake, index, row)?;
        check_condition(context.log.get_queue_fraction() < 2.0, WaitReason::LogWrite)?;
        let reservations = context.memory.reserve_job(read_count, SUMMARY_BLOCK_COUNT).ok_or(WaitReason::Memory)?;

        let mut job = FoldJob::new(row, context.rows.locate_row(row).0, reservations);
        job.estimate = self.estimates.find_estimate(context, row);
        job.summarized_segment = Some(context.chain.segments[index].clone());
        job.set_inputs(intake.streams[index].take_complete_row());
        intake.streams[index].summarizing_rows.push(row);
        intake.queue_refill(index);
        context.actions.push(Action::Fold(job));
        Ok(())
    }
}
