//! Collects each segment's input blocks into rows, from the sites or from the spool.
//!
//! A complete row waits in memory until its task takes it. An *evicted* row does not wait: it becomes a summary, or
//! is dropped and collected again later.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use super::action::{Action, RowAddress, SpoolAddress, SpoolFile};
use super::estimate::{MaskModel, RowEstimate};
use super::job::{FoldJob, Input, Origin, SUMMARY_BLOCK_COUNT};
use super::memory::Reservation;
use super::passes::{Segment, SegmentId};
use super::rates::smooth_sample;
use super::scheduler::Retention;
use super::sites::{Request, RequestKind};
use super::spool::Read;
use super::sum_row::Step;
use super::window::{MIN_WINDOW, adjust_window};
use super::{Context, Slices};
use crate::digest::SliceChecksum;
use crate::ids::{SiteId, SliceIndex};
use crate::settings::SpoolPolicy;

/// An estimate is half a block on the heap.
const ESTIMATES_PER_BLOCK: usize = 2;

pub(super) struct Intake<B> {
    /// One for each segment of the chain.
    pub segments: BTreeMap<SegmentId, SegmentIntake<B>>,
    pub mask_model: MaskModel,
    /// The complete rows that are evicted.
    evicted_rows: VecDeque<(SegmentId, RowAddress)>,
    estimates: HashMap<RowAddress, RowEstimate>,
    estimate_reservations: Vec<Reservation>,
}

pub(super) struct SegmentIntake<B> {
    pub rows: BTreeMap<RowAddress, InputRow<B>>,
    pub window: f64,
    /// The smoothed time from a row's admission to its last input.
    pub latency_seconds: f64,
    pub retention: Retention,
    /// No row before this one is missing.
    cursor: RowAddress,
}

pub(super) struct InputRow<B> {
    /// By position in the segment. Empty while the row is being summarized.
    inputs: Vec<Option<Input<B>>>,
    pub missing_count: usize,
    is_evicted: bool,
    admitted_at: Duration,
    /// How many rows of the segment were in flight with this one at its admission. 0 if it needs no network.
    queue_depth: usize,
}

impl<B> InputRow<B> {
    fn is_complete(&self) -> bool {
        self.missing_count == 0 && !self.inputs.is_empty()
    }
}

/// Where a task finds a segment's part of a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Memory,
    Summary,
}

impl<B: Clone> SegmentIntake<B> {
    /// Returns the rows from `start` on that the segment's task needs, and that are neither in memory nor summarized.
    pub fn iterate_missing_rows(
        &self,
        context: &Context<B>,
        slices: &Slices<B>,
        segment: &Segment,
        start: RowAddress,
    ) -> impl Iterator<Item = RowAddress> {
        let start = start.max(self.cursor);
        let rows = slices.range(start.slice..).flat_map(move |(&slice, fold)| {
            let first_block = if slice == start.slice { start.block } else { 0 };
            let blocks = first_block.max(fold.get_next_block(&context.chain, segment.group_index))..fold.block_count;
            let summarized = context.spool.get_rows(SpoolFile::Summaries(segment.id), slice);
            let is_missing = move |block: &u32| summarized.is_none_or(|rows| !rows.contains(*block as usize));
            blocks.filter(is_missing).map(move |block| RowAddress { slice, block })
        });
        rows.filter(|row| !self.rows.contains_key(row))
    }

    pub fn find_next_row(&mut self, context: &Context<B>, slices: &Slices<B>, segment: &Segment) -> Option<RowAddress> {
        let row = self.iterate_missing_rows(context, slices, segment, self.cursor).next();
        self.cursor = row.unwrap_or(RowAddress::END);
        row
    }

    fn is_waiting(&self, row: RowAddress) -> bool {
        self.rows.get(&row).is_some_and(|row| !row.is_evicted)
    }
}

impl RowAddress {
    /// After every row.
    pub(super) const END: Self = Self { slice: SliceIndex(u32::MAX), block: 0 };
}

impl<B: Clone> Intake<B> {
    pub fn new() -> Self {
        Self {
            segments: BTreeMap::new(),
            mask_model: MaskModel::default(),
            evicted_rows: VecDeque::new(),
            estimates: HashMap::new(),
            estimate_reservations: Vec::new(),
        }
    }

    pub fn get_segment(&mut self, id: SegmentId) -> &mut SegmentIntake<B> {
        self.segments.get_mut(&id).expect("each segment of the chain has an intake")
    }

    /// Follows a change after which rows may be missing again, or no longer needed.
    pub fn rewind_segments(&mut self, context: &mut Context<B>, slices: &Slices<B>) {
        if context.count_spare_blocks().is_none_or(|count| count < self.estimate_reservations.len()) {
            // An offer has made a pass larger.
            (self.estimates, self.estimate_reservations) = Default::default();
        }
        let mut previous = std::mem::take(&mut self.segments);
        for &id in previous.keys().filter(|_| context.count_spare_blocks().is_none()).collect::<Vec<_>>() {
            context.spool.discard_file(SpoolFile::Summaries(id));
        }
        for segment in &context.chain.segments {
            let mut intake = previous.remove(&segment.id).unwrap_or_else(|| SegmentIntake {
                rows: BTreeMap::new(),
                window: MIN_WINDOW,
                latency_seconds: 0.0,
                retention: Retention::default(),
                cursor: RowAddress::default(),
            });
            intake.cursor = RowAddress::default();
            intake.rows.retain(|row, _| {
                let fold = slices.get(&row.slice);
                fold.is_some_and(|fold| row.block >= fold.get_next_block(&context.chain, segment.group_index))
            });
            context.ready_tasks.extend(intake.rows.keys().map(|row| (segment.group_index, row.slice)));
            // Rows beyond a gap would fill the window that the gap needs.
            let needed_rows = slices.iter().flat_map(|(&slice, fold)| {
                let blocks = fold.get_next_block(&context.chain, segment.group_index)..fold.block_count;
                blocks.map(move |block| RowAddress { slice, block })
            });
            let gap =
                intake.rows.keys().zip(needed_rows).find(|(row, needed)| *row != needed).map(|(_, needed)| needed);
            self.segments.insert(segment.id, intake);
            self.evict_rows(segment.id, |row| gap.is_some_and(|gap| gap < row));
        }
        previous.into_keys().for_each(|id| context.spool.discard_file(SpoolFile::Summaries(id)));
        context.sites.states.values_mut().for_each(|state| state.prefetch_cursor = RowAddress::default());
    }

    pub fn evict_rows(&mut self, id: SegmentId, is_selected: impl Fn(RowAddress) -> bool) {
        let rows = self.segments.get_mut(&id).into_iter().flat_map(|intake| &mut intake.rows);
        for (&address, row) in rows.filter(|(address, row)| !row.is_evicted && is_selected(**address)) {
            row.is_evicted = true;
            self.evicted_rows.extend(row.is_complete().then_some((id, address)));
        }
    }

    /// Returns whether everything that precedes the segment's part of `row` in the sum is under way.
    pub fn is_row_due(&self, context: &Context<B>, slices: &Slices<B>, index: usize, row: RowAddress) -> bool {
        let (chain, fold) = (&context.chain, &slices[&row.slice]);
        let Segment { id, group_index, .. } = chain.segments[index];
        if row.block > fold.get_next_block(chain, group_index)
            && !self.segments[&id].is_waiting(RowAddress { block: row.block - 1, ..row })
        {
            return false;
        }
        let is_skipped = |segment: &&Segment| {
            segment.group_index == group_index && context.spool.contains_row(SpoolFile::Summaries(segment.id), row)
        };
        match chain.segments[..index].iter().rfind(|segment| !is_skipped(segment)) {
            Some(previous) if self.segments[&previous.id].is_waiting(row) => true,
            Some(previous) if previous.group_index == group_index => false,
            _ => match fold.find_upstream_task(chain, group_index) {
                Some(task) => row.block < task.get_next_block(),
                None => fold.is_upstream_sealed(context, chain.find_pass(group_index).expect("it has a segment")),
            },
        }
    }

    /// Reserves memory for `rows`, and asks the spool or the sites for their blocks. `prefers_network` leaves the
    /// spool to the sites without a connection.
    pub fn request_inputs(
        &mut self,
        context: &mut Context<B>,
        segment: &Segment,
        rows: &[RowAddress],
        prefers_network: bool,
    ) {
        let intake = self.get_segment(segment.id);
        let mut uses_network = false;
        for site in segment.iterate_sites() {
            let file = SpoolFile::Inputs(site);
            for &row in rows {
                let (state, reservation) = (&context.sites.states[&site], context.reserve_requested_block());
                if context.spool.contains_row(file, row) && !(prefers_network && state.is_connected) {
                    let read = Read { task: None, reservation };
                    context.spool.read_entry(&context.geometry, SpoolAddress { file, row }, read, context.now);
                    continue;
                }
                uses_network = true;
                if !state.is_block_requested(row) {
                    let kind = RequestKind::Block { is_prefetched: false };
                    context.sites.send_request(site, Request { row, kind, issued_at: context.now, reservation });
                }
            }
        }
        for row in rows.iter().filter(|_| !uses_network) {
            intake.rows.get_mut(row).expect("the caller created the row").queue_depth = 0;
        }
    }

    /// `request_inputs` follows.
    pub fn create_row(&mut self, segment: &Segment, address: RowAddress, is_evicted: bool, now: Duration) {
        let (rows, site_count) = (&mut self.get_segment(segment.id).rows, segment.sites.len());
        let (inputs, queue_depth) =
            (vec![None; site_count], rows.values().filter(|row| row.missing_count > 0).count() + 1);
        rows.insert(address, InputRow { inputs, missing_count: site_count, is_evicted, admitted_at: now, queue_depth });
    }

    /// A block that finds the write queue full is not kept, unless it has no other use or the policy keeps all.
    pub fn spool_input(&self, context: &mut Context<B>, row: RowAddress, input: &Input<B>, is_prefetched: bool) {
        let Context { chain, spool, geometry, limits, now, .. } = context;
        let keeps_inputs = |segment: &Segment| self.segments[&segment.id].retention.keeps_inputs;
        if spool.has_space(SpoolFile::Inputs(input.site))
            && (is_prefetched
                || limits.spool_policy == SpoolPolicy::All
                || (spool.has_input_space()
                    && chain.find_segment(input.site).is_some_and(keeps_inputs)
                    && spool.is_keeping_up()
                    && spool.has_input_queue_room(*now)))
        {
            let address = SpoolAddress { file: SpoolFile::Inputs(input.site), row };
            spool.write_entry(geometry, address, vec![input.buffer.clone()], input.reservation.clone(), *now);
        }
    }

    /// After a failed read the site sends the block. Returns whether a row became complete.
    pub fn handle_spool_read(
        &mut self,
        context: &mut Context<B>,
        site: SiteId,
        row: RowAddress,
        entry: Option<(Vec<B>, SliceChecksum)>,
        reservation: Reservation,
    ) -> bool {
        let Some(state) = context.sites.states.get(&site) else { return false };
        if let Some((mut buffers, checksum)) = entry {
            let (arrived_at, weighting, buffer) = (context.now, state.offer.get_weighting(), buffers.swap_remove(0));
            let reservation = reservation.release_transit();
            let input = Input { arrived_at, site, weighting, buffer, checksum, origin: Origin::Spool, reservation };
            return self.deliver_input(context, row, input);
        }
        context.spool.disable_file(SpoolFile::Inputs(site));
        if !state.is_block_requested(row) {
            let kind = RequestKind::Block { is_prefetched: false };
            context.sites.send_request(site, Request { row, kind, issued_at: context.now, reservation });
        }
        false
    }

    /// Gives `input` to the row that lacks it, if there is one. Returns whether that row is now complete.
    pub fn deliver_input(&mut self, context: &mut Context<B>, address: RowAddress, input: Input<B>) -> bool {
        let segment = context.chain.find_segment(input.site).expect("a pending site has a segment");
        let position = segment.find_position(input.site).expect("it is the site's segment");
        let intake = self.segments.get_mut(&segment.id).expect("each segment of the chain has an intake");
        let is_lacking = |row: &&mut InputRow<B>| row.missing_count > 0 && row.inputs[position].is_none();
        let Some(row) = intake.rows.get_mut(&address).filter(is_lacking) else { return false };
        row.inputs[position] = Some(input);
        row.missing_count -= 1;
        if row.missing_count > 0 {
            return false;
        }
        if row.queue_depth > 0 {
            let latency_seconds = (context.now - row.admitted_at).as_secs_f64();
            let round_trip_seconds = context.sites.get_round_trip(segment).as_secs_f64();
            intake.window = adjust_window(intake.window, latency_seconds, row.queue_depth, round_trip_seconds);
            smooth_sample(&mut intake.latency_seconds, latency_seconds);
        }
        context.ready_tasks.insert((segment.group_index, address.slice));
        self.evicted_rows.extend(row.is_evicted.then_some((segment.id, address)));
        true
    }

    pub fn find_source(&self, context: &Context<B>, id: SegmentId, row: RowAddress) -> Option<Source> {
        match self.segments[&id].rows.get(&row) {
            Some(row) => row.is_complete().then_some(Source::Memory),
            None => context.spool.contains_row(SpoolFile::Summaries(id), row).then_some(Source::Summary),
        }
    }

    pub fn is_evicted(&self, id: SegmentId, row: RowAddress) -> bool {
        self.segments[&id].rows.get(&row).is_some_and(|row| row.is_evicted)
    }

    /// Hands a row for which `find_source` succeeded to its task.
    pub fn take_step(&mut self, context: &mut Context<B>, segment: Segment, address: RowAddress) -> Step<B> {
        let intake = self.get_segment(segment.id);
        let Some(row) = intake.rows.remove(&address) else { return Step::ReadSummary(segment) };
        let is_summarized = intake.retention.keeps_summaries
            && is_summary_useful(context, &segment, intake.retention, address)
            && !context.spool.is_write_queue_full()
            && context.memory.check_capacity(SUMMARY_BLOCK_COUNT + super::sum_row::ROW_BLOCK_COUNT);
        let summary = is_summarized.then(|| context.memory.reserve_blocks(SUMMARY_BLOCK_COUNT));
        Step::Add { segment, inputs: row.inputs.into_iter().flatten().collect(), summary }
    }

    pub fn count_estimate_blocks(&self) -> usize {
        self.estimate_reservations.len()
    }

    pub fn find_estimate(&self, row: RowAddress) -> Option<RowEstimate> {
        self.estimates.get(&row).cloned()
    }

    /// Creates the row's estimate if it fits in a quarter of the memory. Without one, a summary guesses from its own inputs.
    fn create_estimate(&mut self, context: &mut Context<B>, row: RowAddress) {
        let block_limit = context.count_spare_blocks().unwrap_or(0) / 4;
        let is_full = self.estimates.len() == ESTIMATES_PER_BLOCK * self.estimate_reservations.len();
        if is_full && self.estimate_reservations.len() < block_limit && !self.estimates.contains_key(&row) {
            self.estimate_reservations.extend(context.transit.try_reserve_blocks(1));
        }
        if self.estimates.len() < ESTIMATES_PER_BLOCK * self.estimate_reservations.len() {
            self.estimates.entry(row).or_default();
        }
    }

    /// Summarizes or drops the complete evicted rows, as far as the memory allows. Returns whether it dropped any.
    pub fn flush_evicted_rows(&mut self, context: &mut Context<B>) -> bool {
        let mut has_dropped = false;
        while !self.evicted_rows.is_empty() && context.memory.check_capacity(SUMMARY_BLOCK_COUNT) {
            let (id, address) = self.evicted_rows.pop_front().expect("the queue is not empty");
            let Some(intake) = self.segments.get_mut(&id) else { continue };
            let is_due = |row: &&mut InputRow<B>| row.is_evicted && row.is_complete();
            let Some(row) = intake.rows.get_mut(&address).filter(is_due) else { continue };
            let segment = context.chain.find_segment(id.first_site).expect("the intake's segment is live").clone();
            if !is_summary_useful(context, &segment, intake.retention, address) {
                self.remove_row(context, id, address);
                has_dropped = true;
                continue;
            }
            let inputs: Vec<Input<B>> = row.inputs.drain(..).flatten().collect();
            let summary = Some((segment, context.memory.reserve_blocks(SUMMARY_BLOCK_COUNT)));
            self.create_estimate(context, address);
            let mut estimate = self.find_estimate(address);
            if inputs[0].origin == Origin::Resend {
                // The mean has these inputs already.
                estimate = estimate.map(|estimate| estimate.into_read_only());
            }
            context.actions.push(Action::Fold(Box::new(FoldJob {
                inputs,
                row: address,
                estimate,
                summary,
                sum: None,
            })));
        }
        has_dropped
    }

    /// Ends an evicted row whose summary has gone to the spool, or found no space there.
    pub fn finish_summary(&mut self, context: &mut Context<B>, id: SegmentId, address: RowAddress) {
        if self.segments[&id].rows.get(&address).is_some_and(|row| row.inputs.is_empty()) {
            self.remove_row(context, id, address);
        }
    }

    pub fn remove_row(&mut self, context: &mut Context<B>, id: SegmentId, address: RowAddress) {
        let intake = self.get_segment(id);
        intake.rows.remove(&address);
        if context.spool.contains_row(SpoolFile::Summaries(id), address) {
            let segment = context.chain.find_segment(id.first_site).expect("the intake's segment is live");
            context.ready_tasks.insert((segment.group_index, address.slice));
        } else {
            intake.cursor = intake.cursor.min(address);
            self.evict_rows(id, |row| row > address);
        }
    }
}

fn is_summary_useful<B>(context: &Context<B>, segment: &Segment, retention: Retention, row: RowAddress) -> bool {
    let is_spooled = |site: SiteId| context.spool.contains_row(SpoolFile::Inputs(site), row);
    context.can_summarize(segment) && (retention.prefers_summaries || !segment.iterate_sites().all(is_spooled))
}
