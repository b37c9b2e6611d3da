//! Carries out the scheduler's grants within the memory: starts the sums' rows, and fills the segments' windows.
//!
//! Memory cannot deadlock. Input rows and prefetches leave `headroom` free, which covers the largest step of any sum
//! row; steps that lack memory go before all new work; and a started sum row waits only for its own steps.

use std::collections::BTreeMap;

use super::action::{RowAddress, SpoolFile};
use super::intake::{Intake, Source};
use super::memory::{Quota, Reservation};
use super::prefetch::Prefetcher;
use super::rates::RateMeter;
use super::scheduler::{Grants, SegmentGrant};
use super::snapshot::Snapshot;
use super::sum_row::{ROW_BLOCK_COUNT, count_lane_blocks};
use super::sums::Sums;
use super::window::compute_min_window;
use super::{Context, Slices};
use crate::ids::SliceIndex;
use crate::settings::SpoolPolicy;

/// A pass that stalls keeps its memory, so it takes one of at most this many shares.
const MAX_MEMORY_SHARE_COUNT: usize = 3;
/// About this fraction of the buffers is free for input rows.
const INPUT_MEMORY_FRACTION: f64 = 0.9;
/// A pass may rebase with at least this fraction of the transit memory for each of its segments.
const SEGMENT_REBASE_FRACTION: f64 = 0.04;
/// A mask's size over its block's.
const MASK_FRACTION: f64 = 1.0 / 32.0;
/// Memory is reclaimed after this many ticks without credit.
const IDLE_TICK_COUNT: u32 = 10;

#[derive(Default)]
pub(super) struct Admission {
    pub prefetcher: Prefetcher,
    /// Whether a window may have room.
    pub is_credit_due: bool,
    /// A granted segment has asked for its last row.
    pub has_segment_finished: bool,
    segments: Vec<SegmentGrant>,
    max_window: usize,
    /// The window with which enough senders to fill the ingress fit in the memory.
    even_window: usize,
    /// The passes of groups below this index may rebase.
    rebasing_group_count: u32,
    /// The memory that the rows which are being rebased will need, by group and in all.
    rebase_windows: BTreeMap<Option<u32>, Quota>,
    /// The part of the transit memory that they may take.
    rebase_fraction: f64,
    /// The consecutive ticks at which no connected site had credit.
    idle_tick_count: u32,
}

impl Admission {
    pub fn is_rebasing(&self, group_index: u32) -> bool {
        self.rebase_windows.get(&Some(group_index)).is_some_and(|window| window.get_used_count() > 0)
    }

    pub fn apply_grants<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &mut Intake<B>,
        snapshot: &Snapshot,
        grants: Grants,
        meter: &RateMeter,
    ) {
        for (segment, &retention) in context.chain.segments.iter().zip(&grants.retentions) {
            intake.get_segment(segment.id).retention = retention;
            intake.evict_rows(segment.id, |_| retention.is_evicting);
            for site in segment.iterate_sites().take_while(|_| retention.discards_inputs) {
                context.spool.discard_file(SpoolFile::Inputs(site));
            }
        }
        let passes = &context.chain.passes;
        self.rebasing_group_count = passes.get(grants.rebasing_pass_count).map_or(u32::MAX, |pass| pass.group_index);

        self.rebase_fraction = grants.rebase_fraction;

        let block_count = context.transit.capacity - context.get_headroom() - intake.count_estimate_blocks();
        let unfinished = passes.iter().zip(&snapshot.passes).filter(|(_, status)| status.unstarted_row_count > 0);
        let [max_window, fair_window] = [MAX_MEMORY_SHARE_COUNT, usize::MAX].map(|pass_count| {
            let site_count: usize = unfinished.clone().take(pass_count).map(|(pass, _)| pass.sites.len()).sum();
            (block_count / site_count.max(1)).max(1)
        });
        self.max_window = max_window;
        self.even_window = ((INPUT_MEMORY_FRACTION * context.memory.capacity as f64 / meter.get_saturating_count())
            as usize)
            .clamp(1, max_window);
        self.prefetcher.choose_sites(context, slices, intake, &grants, meter, max_window);
        (self.is_credit_due, self.has_segment_finished) = (true, false);
        for grant in &grants.segments {
            let window = &mut intake.get_segment(context.chain.segments[grant.index].id).window;
            *window =
                window.max(compute_min_window(fair_window, snapshot.segments[grant.index].round_trip.as_secs_f64()));
        }
        self.segments = grants.segments;
    }

    /// Starts the sum rows whose upstream rows and inputs are at hand, earliest pass first.
    pub fn start_sum_rows<B: Clone>(&mut self, context: &mut Context<B>, sums: &mut Sums<B>, intake: &mut Intake<B>) {
        let mut next = (0, SliceIndex(0));
        self.rebase_windows.entry(None).or_default().is_exhausted = false;
        while let Some(&(group_index, slice)) = context.ready_tasks.range(next..).next() {
            next = (group_index, slice);
            match self.start_sum_row(context, sums, intake, group_index, slice) {
                None => _ = context.ready_tasks.remove(&next),
                Some(true) => self.is_credit_due = true,
                Some(false) => next = (group_index + 1, SliceIndex(0)),
            }
        }
    }

    /// Returns `None` if the task's next row is not ready, and otherwise whether the limits let it start.
    fn start_sum_row<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        sums: &mut Sums<B>,
        intake: &mut Intake<B>,
        group_index: u32,
        slice: SliceIndex,
    ) -> Option<bool> {
        let (chain, fold) = (&context.chain, sums.slices.get_mut(&slice)?);
        let pass = chain.find_pass(group_index).filter(|_| group_index < chain.runnable_group_count)?;
        let row = RowAddress { slice, block: fold.get_next_block(chain, group_index) };
        (row.block < fold.block_count && fold.is_upstream_complete(context, pass, row.block)).then_some(())?;
        let (mut is_rebased, mut waiting_input_count) = (false, 0);
        for segment in chain.get_segments(group_index) {
            // Inputs would stay in memory for the round trips of the rebases before them.
            if is_rebased && intake.is_evicted(segment.id, row) {
                return None;
            }
            match intake.find_source(context, segment.id, row)? {
                Source::Summary => is_rebased = true,
                Source::Memory => waiting_input_count += usize::from(is_rebased) * segment.sites.len(),
            }
        }

        // A sum that a drop will probably discard is not worth its write.
        if group_index >= self.rebasing_group_count
            && chain.get_segments(group_index).iter().any(|segment| intake.is_evicted(segment.id, row))
        {
            return None;
        }
        if is_rebased && (group_index >= self.rebasing_group_count || !sums.blocked_rows.is_empty()) {
            return Some(false);
        }
        let permits = if is_rebased {
            self.reserve_rebase_windows(context, intake, group_index, waiting_input_count)
        } else {
            Some(Vec::new())
        };
        let Some(permits) = permits else { return Some(false) };
        if !context.memory.check_capacity(if is_rebased { context.get_headroom() } else { ROW_BLOCK_COUNT }) {
            return Some(false);
        }
        let segments = context.chain.get_segments(group_index).to_vec();
        let steps = segments.into_iter().map(|segment| intake.take_step(context, segment, row)).collect();
        let id = fold.create_row(context, group_index, steps, intake.find_estimate(row));
        fold.find_task(id).expect("the row's task exists").get_row(row.block).permits = permits;
        sums.advance_row(context, id, row.block);
        Some(true)
    }

    /// Once one pass has found the common window full, later passes with smaller masks may not overtake it.
    fn reserve_rebase_windows<B>(
        &mut self,
        context: &Context<B>,
        intake: &Intake<B>,
        group_index: u32,
        waiting_input_count: usize,
    ) -> Option<Vec<Reservation>> {
        if self.rebase_windows[&None].is_exhausted || context.spool.is_summary_queue_full(context.now) {
            return None;
        }
        let (segments, block_bytes) = (context.chain.get_segments(group_index), context.geometry.get_max_block_bytes());
        let segment = &segments[segments.len() / 2];
        let transferred_bytes = (intake.mask_model.predict_fraction(segment) + MASK_FRACTION) * block_bytes as f64;
        let block_count = waiting_input_count
            + count_lane_blocks(segment.sites.len(), transferred_bytes.ceil() as usize, block_bytes);
        let segment_fraction = SEGMENT_REBASE_FRACTION.max(self.rebase_fraction / context.chain.segments.len() as f64);
        let windows = [(Some(group_index), segment_fraction * segments.len() as f64), (None, self.rebase_fraction)];
        let reserve_window = |(key, fraction): (_, f64)| {
            let window = self.rebase_windows.entry(key).or_default();
            window.capacity = block_count.max((fraction * context.transit.capacity as f64) as usize);
            window.try_reserve_blocks(block_count)
        };
        windows.into_iter().map(reserve_window).collect()
    }

    pub fn grant_credit<B: Clone>(&mut self, context: &mut Context<B>, sums: &Sums<B>, intake: &mut Intake<B>) {
        let is_throttled = context.limits.spool_policy == SpoolPolicy::All && context.spool.is_write_queue_full();
        if !self.is_credit_due || !sums.blocked_rows.is_empty() || is_throttled {
            return;
        }
        // A segment's new rows let the next segment follow, which may have come earlier in the order.
        while std::mem::take(&mut self.is_credit_due) {
            // A larger window adds less than another segment does, so scarce memory is shared evenly first.
            let max_window = self.max_window;
            for max_window in (self.even_window..max_window).take(2).chain([max_window]) {
                for index in 0..self.segments.len() {
                    if !self.fill_window(context, &sums.slices, intake, self.segments[index], max_window) {
                        return self.is_credit_due = true;
                    }
                }
            }
        }
    }

    /// Returns false if the memory or the write queue is exhausted.
    fn fill_window<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &mut Intake<B>,
        SegmentGrant { index, runs_ahead, may_resend, is_spool_only }: SegmentGrant,
        max_window: usize,
    ) -> bool {
        let segment = &context.chain.segments[index];
        let state = intake.get_segment(segment.id);
        let window = (state.window as usize).min(max_window);
        let free_count = window.saturating_sub(state.rows.len());
        // Credit goes out for several rows at once, which saves a system call per block at both ends.
        if free_count < (window / 4).max(1) {
            return true;
        }
        let (segment, mut rows, mut has_resources) = (segment.clone(), Vec::new(), true);
        // A following row is of no use until the pass's later segments have theirs. The first grant does not wait
        // for that much memory, because the others may be holding it.
        let is_first_pass = context.chain.segments[self.segments[0].index].group_index == segment.group_index;
        let last_index = if runs_ahead || is_first_pass {
            index
        } else {
            context.chain.get_segment_range(segment.group_index).end - 1
        };
        let site_count: usize =
            context.chain.segments[index..=last_index].iter().map(|segment| segment.sites.len()).sum();
        let prefers_network =
            may_resend && context.spool.get_queue_delay(context.now).as_secs_f64() > context.latency_seconds;
        while rows.len() < free_count {
            let Some(row) = intake.get_segment(segment.id).find_next_row(context, slices, &segment) else { break };
            if !runs_ahead && !intake.is_row_due(context, slices, index, row) {
                break;
            }
            has_resources = context.check_request_capacity((rows.len() + 1) * site_count)
                && !(runs_ahead && context.spool.is_write_queue_full());
            if !has_resources {
                break;
            }
            let mut is_available = !runs_ahead || context.can_summarize(&segment);
            for (&site, state) in context.sites.iterate_states(&segment) {
                let is_spooled = context.spool.contains_row(SpoolFile::Inputs(site), row);
                let is_readable = is_spooled && !context.spool.is_read_queue_full();
                is_available &= state.fault.is_none()
                    && (is_readable
                        || (state.is_connected
                            && if is_spooled { prefers_network } else { !is_spool_only || state.requests.is_empty() }));
            }
            if !is_available {
                break;
            }
            intake.create_row(&segment, row, runs_ahead, context.now);
            rows.push(row);
        }
        if !rows.is_empty() {
            intake.request_inputs(context, &segment, &rows, prefers_network);
            self.has_segment_finished |=
                intake.get_segment(segment.id).find_next_row(context, slices, &segment).is_none();
            self.is_credit_due = true;
        }
        has_resources
    }

    /// A drop or a moved slice makes lower sites the targets. The highest ones are then disconnected, and their rows would
    /// keep the memory that the earlier passes need before those sites can return.
    pub fn reclaim_idle_memory<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        sums: &mut Sums<B>,
        intake: &mut Intake<B>,
        snapshot: &Snapshot,
    ) {
        self.idle_tick_count = if context.sites.has_credit() { 1 } else { self.idle_tick_count + 1 };
        if !self.idle_tick_count.is_multiple_of(IDLE_TICK_COUNT) {
            return;
        }
        // A finished pass's sites may hold credit for a slice that has moved, and never connect again.
        for pass in snapshot.passes.iter().filter(|pass| pass.unwritten_row_count == 0) {
            for site in context.chain.segments[pass.segments.clone()].iter().flat_map(|segment| segment.iterate_sites())
            {
                context.sites.states.get_mut(&site).expect("a segment's site is pending").requests.clear();
            }
        }
        for pass in snapshot.passes.iter().filter(|pass| pass.unwritten_row_count > 0).skip(1) {
            for segment in &context.chain.segments[pass.segments.clone()] {
                intake.evict_rows(segment.id, |_| context.memory.is_exhausted);
                // No lease covers a disconnected site of a pass that cannot run, so its row may never be complete.
                if !pass.are_sites_targeted || (!pass.is_runnable && context.memory.is_exhausted) {
                    sums.is_rewind_due |= !std::mem::take(&mut intake.get_segment(segment.id).rows).is_empty();
                    let states = context.sites.states.range_mut(segment.id.first_site..).take(segment.sites.len());
                    states.for_each(|(_, state)| state.requests.clear());
                }
            }
            for fold in sums.slices.values_mut().take_while(|_| !pass.are_sites_targeted && pass.is_rebasing) {
                sums.is_rewind_due |= fold.discard_tasks(context, |task| task.id.group_index == pass.group_index);
            }
        }
        if sums.is_rewind_due {
            sums.reconcile_tasks(context);
        }
    }
}
