//! Carries out the scheduler's grants within the memory: starts the sums' rows, and fills the segments' windows.
//!
//! Memory cannot deadlock. Input rows and prefetches leave `headroom` free, which covers the largest step of any sum
//! row; steps that lack memory go before all new work; and a started sum row waits only for its own steps.

use std::collections::BTreeMap;

use super::action::{RowAddress, SpoolFile};
use super::intake::{Intake, Source};
use super::memory::Memory;
use super::prefetch::Prefetcher;
use super::scheduler::{Grants, SegmentGrant, Snapshot};
use super::sum_row::ROW_BLOCK_COUNT;
use super::sums::Sums;
use super::window::{MIN_WINDOW, compute_min_window};
use super::{Context, Slices};
use crate::ids::SliceIndex;
use crate::settings::SpoolPolicy;

/// A pass that stalls keeps its memory, so it takes one of at most this many shares.
const MAX_MEMORY_SHARE_COUNT: usize = 3;
/// The memory has this many blocks for each row that is being rebased, and for each such row of one pass.
const BLOCKS_PER_REBASED_ROW: usize = 5;
const BLOCKS_PER_REBASED_PASS_ROW: usize = 32;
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
    /// The passes of groups below this index may rebase.
    rebasing_group_count: u32,
    /// These count rows instead of blocks: those that are being rebased, by group and in all.
    rebase_windows: BTreeMap<Option<u32>, Memory>,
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
        capacity: f64,
    ) {
        for (segment, &retention) in context.chain.segments.iter().zip(&grants.retentions) {
            intake.get_segment(segment.id).retention = retention;
            intake.evict_rows(segment.id, |_| retention.is_evicting);
        }
        let passes = &context.chain.passes;
        self.rebasing_group_count = passes.get(grants.rebasing_pass_count).map_or(u32::MAX, |pass| pass.group_index);

        let block_count = context.memory.capacity - context.get_headroom() - intake.count_estimate_blocks();
        let granted_count: usize = grants.segments.iter().map(|grant| snapshot.segments[grant.index].site_count).sum();
        let unfinished = passes.iter().zip(&snapshot.passes).filter(|(_, status)| status.unstarted_row_count > 0);
        let sharing_count: usize = unfinished.take(MAX_MEMORY_SHARE_COUNT).map(|(pass, _)| pass.sites.len()).sum();
        self.prefetcher.choose_sites(context, slices, intake, &grants, capacity);
        self.max_window = block_count
            .div_ceil((granted_count + self.prefetcher.windows.len()).max(1))
            .min(block_count / sharing_count.max(1))
            .max(1);
        self.prefetcher.windows.values_mut().for_each(|window| *window = self.max_window.min(*window));
        (self.is_credit_due, self.has_segment_finished) = (true, false);
        for grant in &grants.segments {
            let window = &mut intake.get_segment(context.chain.segments[grant.index].id).window;
            *window = window
                .max(compute_min_window(self.max_window, snapshot.segments[grant.index].round_trip.as_secs_f64()));
        }
        self.segments = grants.segments;
    }

    /// Starts the sum rows whose upstream rows and inputs are at hand, earliest pass first.
    pub fn start_sum_rows<B: Clone>(&mut self, context: &mut Context<B>, sums: &mut Sums<B>, intake: &mut Intake<B>) {
        let mut next = (0, SliceIndex(0));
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
        let mut is_rebased = false;
        for segment in chain.get_segments(group_index) {
            // Inputs would stay in memory for the round trips of the rebases before them.
            if is_rebased && intake.is_evicted(segment.id, row) {
                return None;
            }
            is_rebased |= intake.find_source(context, segment.id, row)? == Source::Summary;
        }

        // A sum that a drop will probably discard is not worth its write.
        if group_index >= self.rebasing_group_count
            && chain.get_segments(group_index).iter().any(|segment| intake.is_evicted(segment.id, row))
        {
            return None;
        }
        let mut permits = Vec::new();
        if is_rebased {
            let windows = [(None, BLOCKS_PER_REBASED_ROW), (Some(group_index), BLOCKS_PER_REBASED_PASS_ROW)];
            for (key, row_block_count) in windows {
                let create_window = || Memory::new(context.memory.capacity.div_ceil(row_block_count));
                permits.extend(self.rebase_windows.entry(key).or_insert_with(create_window).try_reserve_blocks(1));
            }
            if permits.len() < windows.len()
                || group_index >= self.rebasing_group_count
                || !sums.blocked_rows.is_empty()
            {
                return Some(false);
            }
        }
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

    pub fn grant_credit<B: Clone>(&mut self, context: &mut Context<B>, sums: &Sums<B>, intake: &mut Intake<B>) {
        let is_throttled = context.limits.spool_policy == SpoolPolicy::All && context.spool.is_write_queue_full();
        if !self.is_credit_due || !sums.blocked_rows.is_empty() || is_throttled {
            return;
        }
        // A segment's new rows let the next segment follow, which may have come earlier in the order.
        while std::mem::take(&mut self.is_credit_due) {
            for index in 0..self.segments.len() {
                if !self.fill_window(context, &sums.slices, intake, self.segments[index]) {
                    return self.is_credit_due = true;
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
        SegmentGrant { index, runs_ahead, may_resend, is_yielding }: SegmentGrant,
    ) -> bool {
        let segment = &context.chain.segments[index];
        let state = intake.get_segment(segment.id);
        let window = (if is_yielding { MIN_WINDOW } else { state.window } as usize).min(self.max_window);
        let free_count = window.saturating_sub(state.rows.len());
        // Credit goes out for several rows at once, which saves a system call per block at both ends.
        if free_count < (window / 3).max(1) {
            return true;
        }
        let (segment, mut rows, mut has_resources) = (segment.clone(), Vec::new(), true);
        let prefers_network =
            may_resend && context.spool.get_queue_delay(context.now).as_secs_f64() > context.latency_seconds;
        while rows.len() < free_count {
            let Some(row) = intake.get_segment(segment.id).find_next_row(context, slices, &segment) else { break };
            if !runs_ahead && !intake.is_row_due(context, slices, index, row) {
                break;
            }
            has_resources =
                context.memory.check_capacity((rows.len() + 1) * segment.sites.len() + context.get_headroom())
                    && !(runs_ahead && context.spool.is_write_queue_full());
            if !has_resources {
                break;
            }
            let mut is_available = !runs_ahead || context.can_summarize(&segment);
            for (&site, state) in context.sites.iterate_states(&segment) {
                let is_spooled = context.spool.contains_row(SpoolFile::Inputs(site), row);
                let is_readable = is_spooled && !context.spool.is_read_queue_full();
                is_available &=
                    state.fault.is_none() && (is_readable || (state.is_connected && (!is_spooled || prefers_network)));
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
                if !pass.are_sites_targeted {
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
