//! One block of a task: the upstream block, plus each segment's inputs or its rebased summary, in order.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Context;
use super::action::{Action, RowAddress, SpoolAddress, SpoolFile, TaskId};
use super::estimate::RowEstimate;
use super::job::{FoldJob, Input, Operation, SUMMARY_BLOCK_COUNT, SumJob, SummaryCheck, Totals};
use super::memory::Reservation;
use super::passes::{Segment, SegmentId};
use super::sites::{Request, RequestKind};
use super::slice::Failure;
use super::spool::Read;
use crate::digest::SliceChecksum;
use crate::ids::SiteId;
use crate::rebase::LaneMask;

/// A row's buffers besides those of its steps: the totals, and the upstream block or the mean.
pub(super) const ROW_BLOCK_COUNT: usize = 2;
/// Masks and packed lanes are on the heap, and in a socket on their way there.
const HEAP_BYTES_FACTOR: usize = 2;

/// Returns the memory for one masked resend by each of `site_count` sites.
pub(super) fn count_lane_blocks(site_count: usize, transferred_bytes: usize, block_bytes: usize) -> usize {
    (HEAP_BYTES_FACTOR * site_count * transferred_bytes).div_ceil(block_bytes)
}

pub(super) enum Step<B> {
    /// `summary` is the memory for a summary of `inputs`, if one is to be kept.
    Add {
        segment: Segment,
        inputs: Vec<Input<B>>,
        summary: Option<Reservation>,
    },
    /// The first of a rebase's steps, each of which leads to the next.
    ReadSummary(Segment),
    AwaitSummary(Segment),
    AwaitMask(Segment),
    PullLanes(MaskedRow),
    AwaitLanes(MaskedRow, Reservation),
    Divide {
        total_weight: u64,
    },
    /// The only step of a last pass that neither has sites nor divides.
    Copy,
}

pub(super) struct MaskedRow {
    segment: Segment,
    mask: Arc<LaneMask>,
    packed_bytes: usize,
    check: SummaryCheck,
    /// Each site's packed lanes, and the checksum of the whole block from which it took them.
    replies: Vec<Option<(Vec<u8>, SliceChecksum)>>,
}

pub(super) struct SumRow<B> {
    /// What the row holds of the admission's windows.
    pub permits: Vec<Reservation>,
    task: TaskId,
    address: RowAddress,
    /// `None` while the upstream block is being read or a job runs.
    totals: Option<Totals<B>>,
    steps: VecDeque<Step<B>>,
    estimate: Option<RowEstimate>,
    /// That of the totals, then that of the upstream block or the mean for as long as it is needed.
    reservations: Vec<Reservation>,
}

impl<B: Clone> SumRow<B> {
    pub fn new(
        context: &Context<B>,
        task: TaskId,
        block: u32,
        steps: VecDeque<Step<B>>,
        estimate: Option<RowEstimate>,
    ) -> Self {
        let reservations = (0..ROW_BLOCK_COUNT).map(|_| context.memory.reserve_blocks(1)).collect();
        Self {
            permits: Vec::new(),
            task,
            address: RowAddress { slice: task.key.slice, block },
            totals: None,
            steps,
            estimate,
            reservations,
        }
    }

    pub fn get_reservations(&self) -> &[Reservation] {
        &self.reservations
    }

    pub fn get_output(&self) -> Option<&B> {
        match &self.totals {
            Some(Totals::Running(buffer)) if self.steps.is_empty() => Some(buffer),
            _ => None,
        }
    }

    pub fn set_totals(&mut self, totals: Totals<B>) {
        if matches!(totals, Totals::Running(_)) && !matches!(self.steps.back(), Some(Step::Divide { .. })) {
            self.reservations.truncate(1);
        }
        assert!(self.totals.replace(totals).is_none(), "{:?} has one read or job at a time", self.address);
    }

    /// Starts the next step if it is due. Returns false if that needs more memory than is free.
    pub fn start_step(&mut self, context: &mut Context<B>) -> bool {
        let required_count = match self.steps.front() {
            Some(Step::ReadSummary(_)) if self.totals.is_some() => SUMMARY_BLOCK_COUNT,
            Some(Step::PullLanes(MaskedRow { segment, mask, packed_bytes, .. })) => {
                let block_bytes = context.geometry.get_max_block_bytes();
                count_lane_blocks(segment.sites.len(), packed_bytes + mask.get_byte_count(), block_bytes)
            }
            Some(Step::Add { .. } | Step::Divide { .. } | Step::Copy) if self.totals.is_some() => 0,
            _ => return true,
        };
        let is_on_heap = matches!(self.steps.front(), Some(Step::PullLanes(_)));
        let quota = if is_on_heap { &mut context.transit } else { &mut context.memory };
        let Some(reservation) = quota.try_reserve_blocks(required_count) else { return false };
        match self.steps.pop_front().expect("the step was just seen") {
            Step::Add { segment, inputs, summary } => {
                let job = self.build_job(Operation::Add, get_total_weight(&segment), reservation);
                let summary = summary.map(|reservation| (segment, reservation));
                context.actions.push(Action::Fold(Box::new(FoldJob { inputs, summary, ..*job })));
            }
            Step::ReadSummary(segment) => {
                let address = SpoolAddress { file: SpoolFile::Summaries(segment.id), row: self.address };
                let read = Read { task: Some(self.task), reservation };
                context.spool.read_entry(&context.geometry, address, read, context.now);
                self.steps.push_front(Step::AwaitSummary(segment));
            }
            Step::PullLanes(row) => {
                for site in row.segment.iterate_sites() {
                    let kind =
                        RequestKind::Lanes { task: self.task, mask: row.mask.clone(), byte_count: row.packed_bytes };
                    let (issued_at, reservation) = (context.now, reservation.clone());
                    context.sites.send_request(site, Request { row: self.address, kind, issued_at, reservation });
                }
                self.steps.push_front(Step::AwaitLanes(row, reservation));
            }
            Step::Divide { total_weight } => {
                context.actions.push(Action::Fold(self.build_job(Operation::Divide, total_weight, reservation)));
            }
            Step::Copy => context.actions.push(Action::Fold(self.build_job(Operation::Copy, 0, reservation))),
            _ => unreachable!("the other steps only wait"),
        }
        true
    }

    fn build_job(&mut self, operation: Operation<B>, total_weight: u64, reservation: Reservation) -> Box<FoldJob<B>> {
        let totals = self.totals.take().expect("a step starts with the totals");
        let reservations = self.reservations.iter().cloned().chain([reservation]).collect();
        let sum = Some(SumJob { task: self.task, totals, operation, total_weight, reservations });
        Box::new(FoldJob { inputs: Vec::new(), row: self.address, estimate: self.estimate.clone(), summary: None, sum })
    }

    pub fn handle_summary(&mut self, summary: Vec<B>, checksum: SliceChecksum, reservation: Reservation) -> Action<B> {
        let Some(Step::AwaitSummary(segment)) = self.steps.pop_front() else { panic!("no summary is awaited") };
        let job = self.build_job(Operation::Rebase { summary, checksum }, get_total_weight(&segment), reservation);
        self.steps.push_front(Step::AwaitMask(segment));
        Action::Fold(job)
    }

    /// Returns the rebased segment. Even an empty mask goes to its sites, whose checksums verify the summary.
    pub fn handle_mask(&mut self, mask: LaneMask, packed_bytes: usize, check: SummaryCheck) -> SegmentId {
        let Some(Step::AwaitMask(segment)) = self.steps.pop_front() else { panic!("no mask is awaited") };
        let (id, replies) = (segment.id, vec![None; segment.sites.len()]);
        let row = MaskedRow { segment, mask: Arc::new(mask), packed_bytes, check, replies };
        self.steps.push_front(Step::PullLanes(row));
        id
    }

    /// Returns the job once all sites have replied.
    pub fn handle_lanes(
        &mut self,
        site: SiteId,
        lanes: Vec<u8>,
        checksum: SliceChecksum,
    ) -> Result<Option<Action<B>>, Failure> {
        let Some(Step::AwaitLanes(mut row, reservation)) = self.steps.pop_front() else {
            panic!("no lanes are awaited")
        };
        row.replies[row.segment.find_position(site).expect("only its sites are asked")] = Some((lanes, checksum));
        if row.replies.contains(&None) {
            self.steps.push_front(Step::AwaitLanes(row, reservation));
            return Ok(None);
        }
        if !row.check.matches_inputs(row.replies.iter().flatten().map(|(_, checksum)| *checksum)) {
            return Err(Failure::Summary);
        }
        let replies = row.replies.into_iter().flatten().zip(row.segment.sites.iter());
        let inputs = replies.map(|((lanes, _), (_, offer))| (lanes, offer.get_weighting())).collect();
        let operation = Operation::AddLanes { mask: row.mask, inputs };
        Ok(Some(Action::Fold(self.build_job(operation, get_total_weight(&row.segment), reservation))))
    }
}

fn get_total_weight(segment: &Segment) -> u64 {
    segment.preceding_weight + segment.get_weight()
}
