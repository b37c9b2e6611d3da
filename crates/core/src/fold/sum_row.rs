//! One block of a task: the upstream block, plus each segment's inputs or its rebased summary, in order.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Context;
use super::action::{Action, Location, RowAddress, TaskId};
use super::estimate::RowEstimate;
use super::job::{FoldJob, Input, Operation, Source, Totals};
use super::log::LogEntry;
use super::memory::{Reservation, SUMMARY_BLOCK_COUNT, count_lane_blocks};
use super::passes::{Segment, SegmentId};
use super::rows::Row;
use super::sites::{LaneRequest, Request};
use crate::geometry::get_length;
use crate::ids::SiteId;
use crate::rebase::MaskedSummary;

pub(super) enum RowStep<B> {
    Add {
        segment: Segment,
        inputs: Vec<Input<B>>,
        memory: Reservation,
        keeps_summary: bool,
    },
    /// Consecutive segments with their summaries. One `AddLanes` for each takes its place.
    Rebase(Vec<(Segment, LogEntry)>),
    AddLanes(MaskedLanes),
    Divide {
        total_weight: u64,
    },
    /// The only step of a last pass that neither has sites nor divides.
    Copy,
}

pub(super) struct MaskedLanes {
    segment: Segment,
    summary: MaskedSummary,
    /// The size of each site's packed lanes.
    byte_count: usize,
    request: Option<Arc<LaneRequest>>,
    replies: Vec<Option<Vec<u8>>>,
}

impl MaskedLanes {
    pub fn new(segment: Segment, summary: MaskedSummary, byte_count: usize) -> Self {
        Self { replies: vec![None; segment.sites.len()], segment, summary, byte_count, request: None }
    }

    /// Returns false if the memory has no capacity. Even an empty mask goes to the sites, whose checksums verify the summary.
    fn send_request<B>(&mut self, context: &mut Context<B>, task: TaskId, row: RowAddress) -> bool {
        let (Context { geometry, sites, rows, memory, now, .. }, site_count) = (context, self.replies.len());
        let block_count = count_lane_blocks(geometry, site_count, self.byte_count, self.summary.count_heap_bytes());
        let block_count = block_count.min(memory.lane_block_count);
        if self.request.is_none() && memory.masked_lanes.check_capacity(1) && memory.transit.check_capacity(block_count)
        {
            let _reservations = [&memory.masked_lanes, &memory.transit].map(|quota| quota.reserve_blocks(block_count));
            let (mask, byte_count) = (self.summary.mask.clone(), self.byte_count);
            let request = self.request.insert(Arc::new(LaneRequest { task, row, mask, byte_count, _reservations }));
            let first_index = sites.find_index(self.segment.id.first_site).expect("a task's sites are pending");
            for index in first_index..first_index + site_count {
                sites.send_request(index, Request::Lanes(request.clone()), rows, memory, *now);
            }
        }
        self.request.is_some()
    }
}

pub(super) struct SumRow<B> {
    pub task: TaskId,
    pub row: Row,
    pub address: RowAddress,
    /// `None` while a job runs.
    pub totals: Option<Totals<B>>,
    pub steps: VecDeque<RowStep<B>>,
    pub estimate: Option<RowEstimate>,
    /// That of the totals, and of the upstream block or the mean for as long as it is needed. A running job holds it.
    pub memory: Reservation,
    pub _permit: Reservation,
}

impl<B: Clone> SumRow<B> {
    pub fn get_output(&self) -> Option<&B> {
        match &self.totals {
            Some(Totals::Running(buffer)) if self.steps.is_empty() => Some(buffer),
            _ => None,
        }
    }

    /// Takes back the totals and their memory from a job.
    pub fn finish_job(&mut self, buffer: B, memory: &mut Reservation) {
        self.memory.take_blocks(memory, 1 + usize::from(matches!(self.steps.back(), Some(RowStep::Divide { .. }))));
        assert!(self.totals.replace(Totals::Running(buffer)).is_none(), "{:?} has one job at a time", self.address);
    }

    /// Starts the next step. Returns false if that needs more memory than is free.
    pub fn start_step(&mut self, context: &mut Context<B>) -> bool {
        let mut masked = self
            .steps
            .iter_mut()
            .map_while(|step| if let RowStep::AddLanes(lanes) = step { Some(lanes) } else { None });
        masked.all(|lanes| lanes.send_request(context, self.task, self.address));
        let (read_count, output_count) = match self.steps.front().expect("the row has a step") {
            RowStep::AddLanes(lanes) if lanes.replies.contains(&None) => return lanes.request.is_some(),
            RowStep::Rebase(summaries) => (SUMMARY_BLOCK_COUNT * summaries.len(), 0),
            RowStep::Add { inputs, keeps_summary, .. } => {
                let read_count = inputs.iter().filter_map(Input::get_log_address).count();
                (read_count, if *keeps_summary { SUMMARY_BLOCK_COUNT } else { 0 })
            }
            _ => (0, 0),
        };
        let Some(reservations) = context.memory.reserve_job(read_count, output_count) else { return false };
        let mut job = FoldJob::new(self.row, self.address, reservations);
        job.is_norm_checked = context.is_norm_checked;
        let operation = match self.steps.pop_front().expect("the row has a step") {
            RowStep::Add { segment, inputs, memory, keeps_summary } => {
                job.set_inputs((inputs, memory));
                job.summarized_segment = keeps_summary.then(|| segment.clone());
                Operation::Add(segment)
            }
            RowStep::Rebase(summaries) => {
                let lane_count = get_length(&context.geometry.get_block_lanes(self.address.slice, self.address.block));
                let build_sources = |(segment, entry)| {
                    let parts = context.log.list_summary_parts(entry, lane_count).into_iter();
                    (segment, parts.map(|(address, length)| Source::Stored(Location::Log(address), length)).collect())
                };
                Operation::Rebase(summaries.into_iter().map(build_sources).collect())
            }
            RowStep::AddLanes(MaskedLanes { segment, summary, replies, request, .. }) => {
                let weightings = segment.sites.iter().map(|(_, offer)| offer.get_weighting());
                let inputs = replies.into_iter().flatten().zip(weightings).collect();
                Operation::AddLanes(segment, summary, inputs, request.expect("the replies were requested"))
            }
            RowStep::Divide { total_weight } => Operation::Divide { total_weight },
            RowStep::Copy => Operation::Copy,
        };
        job.add_memory(self.memory.split_blocks(self.memory.get_block_count()));
        // Only the pass's last totals are worth a copy.
        job.estimate = self.estimate.clone().filter(|_| self.steps.is_empty());
        job.step = Some((self.task, self.totals.take().expect("a step starts with the totals"), operation));
        context.actions.push(Action::Fold(job));
        true
    }

    /// Returns the site's segment, and whether the row's next step can now start.
    pub fn insert_lanes(&mut self, site: SiteId, bytes: Vec<u8>) -> (SegmentId, bool) {
        for (index, step) in self.steps.iter_mut().enumerate() {
            if let RowStep::AddLanes(lanes) = step
                && let Some(position) = lanes.segment.find_position(site)
            {
                lanes.replies[position] = Some(bytes);
                return (lanes.segment.id, index == 0 && self.totals.is_some() && !lanes.replies.contains(&None));
            }
        }
        panic!("no lanes of site {site} are due")
    }
}
