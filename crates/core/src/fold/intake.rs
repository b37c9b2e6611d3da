//! The streams of all segments: gives the granted credit in turn, and routes each block to its row or to the log.

use std::collections::VecDeque;

use super::job::{BlockBuffer, Input, Source};
use super::log::LogKey;
use super::passes::SegmentId;
use super::rows::{Row, RowSet};
use super::scheduler::Grants;
use super::sites::SiteState;
use super::snapshot::Snapshot;
use super::stream::Stream;
use super::sums::Sums;
use super::{Context, Slices};
use crate::digest::SliceChecksum;
use crate::settings::SpoolPolicy;

pub(super) struct Intake<B> {
    /// One for each segment of the chain.
    pub streams: Vec<Stream<B>>,
    /// For each pass of the chain, the rows that its sums have yet to start.
    pub unsummed_rows: Vec<RowSet>,
    owned_rows: RowSet,
    /// The streams whose sites may be due more credit. The first one waits for memory before the others get any.
    refill_queue: VecDeque<usize>,
}

impl<B: BlockBuffer> Intake<B> {
    pub fn new() -> Self {
        let (streams, unsummed_rows, owned_rows, refill_queue) = Default::default();
        Self { streams, unsummed_rows, owned_rows, refill_queue }
    }

    /// Brings the streams in line with the chain, the sums and the log.
    pub fn rewind_streams(&mut self, context: &mut Context<B>, slices: &Slices<B>) {
        let mut folds: Vec<_> = slices.values().collect();
        folds.sort_by_key(|fold| fold.rows.start);
        self.owned_rows = RowSet::default();
        folds.iter().for_each(|fold| self.owned_rows.push_range(fold.rows.clone()));
        self.unsummed_rows = vec![RowSet::default(); context.chain.passes.len()];
        for (pass, rows) in context.chain.passes.iter().zip(&mut self.unsummed_rows) {
            for fold in &folds {
                rows.push_range(fold.rows.start + fold.get_next_block(&context.chain, pass.group_index)..fold.rows.end);
            }
            context.ready_groups.insert(pass.group_index);
        }
        self.refill_queue.clear();
        let mut previous = std::mem::take(&mut self.streams).into_iter().peekable();
        let mut ended_streams = Vec::new();
        for index in 0..context.chain.segments.len() {
            let segment = context.chain.segments[index].clone();
            ended_streams.extend(std::iter::from_fn(|| previous.next_if(|stream| stream.id < segment.id)));
            let kept = previous.next_if(|stream| stream.id == segment.id);
            let mut stream = kept.unwrap_or_else(|| Stream::new(context, &segment));
            let unsummed = &self.unsummed_rows[context.chain.count_passes_before(segment.group_index)];
            let first_row = unsummed.find_row(0).unwrap_or(Row::MAX);
            stream.summarizing_rows.sort_unstable();
            let needed_rows = unsummed
                .subtract_ranges(context.log.iterate_rows(LogKey::Summaries(segment.id), first_row))
                .subtract_ranges(stream.summarizing_rows.iter().map(|&row| row..row + 1));
            stream.replace_needed_rows(context, segment.get_site_indexes(), needed_rows);
            stream.is_refill_due = false;
            self.streams.push(stream);
        }
        context.log.retain_summaries(|id| context.chain.is_segment_live(id));
        for ended in ended_streams.into_iter().chain(previous) {
            self.transfer_blocks(context, ended);
        }
    }

    /// Moves the blocks in memory to the new segments of their sites, as far as those need them next and the log
    /// lacks them.
    fn transfer_blocks(&mut self, Context { chain, sites, log, .. }: &Context<B>, ended: Stream<B>) {
        let (blocks, mut memory) = ended.into_buffered_blocks();
        for (row, input) in blocks.filter(|(row, input)| log.find_entry(LogKey::Inputs(input.site), *row).is_none()) {
            let Some(site_index) = sites.find_index(input.site) else { continue };
            let (index, position) = chain.locate_site(site_index);
            if let Some(row_index) = self.streams[index].claim_next_row(position, row) {
                self.streams[index].insert_block(row_index, position, input, &mut memory);
            }
        }
    }

    pub fn queue_refill(&mut self, index: usize) {
        if !std::mem::replace(&mut self.streams[index].is_refill_due, true) {
            self.refill_queue.push_back(index);
        }
    }

    /// Starts what the new `grants` allow, and frees what they no longer keep.
    pub fn apply_grants(&mut self, context: &mut Context<B>, grants: &Grants) {
        context.memory.masked_lanes.capacity = grants.lane_block_count;
        context.ready_groups.extend(context.chain.passes.iter().map(|pass| pass.group_index));
        for (index, grant) in grants.segments.iter().enumerate() {
            let (sites, stream) = (context.chain.segments[index].get_site_indexes(), &mut self.streams[index]);
            if grant.spills_inputs && stream.count_buffered_blocks() > 0 {
                stream.spill_blocks(context, sites.start);
            }
            if grant.discards_inputs && stream.summarizing_rows.is_empty() {
                context.sites.states[sites]
                    .iter()
                    .for_each(|state| context.log.discard_entries(LogKey::Inputs(state.id)));
            }
            if stream.needed_rows.find_row(0).is_some() {
                self.queue_refill(index);
            }
        }
    }

    pub fn grant_credit(&mut self, context: &mut Context<B>, grants: &Grants) {
        if context.limits.spool_policy == SpoolPolicy::All && context.log.get_queue_fraction() >= 1.0 {
            return;
        }
        while let Some(&index) = self.refill_queue.front() {
            let stream = &mut self.streams[index];
            for indexes @ (_, site_index) in context.chain.segments[index].get_site_indexes().enumerate() {
                let windows = grants.windows[site_index];
                let has_memory = match stream.is_probing(&context.sites.states[site_index]) {
                    true => stream.request_probe(context, site_index, windows),
                    false => stream.fill_window(context, indexes, windows),
                };
                if !has_memory {
                    return;
                }
                if windows.prefetch_count > 0 {
                    let resent_rows = grants.segments[index].expects_resend.then_some(&self.owned_rows);
                    stream.prefetch_rows(context, indexes, windows, resent_rows);
                }
            }
            context.ready_groups.extend(stream.get_complete_row().map(|_| context.chain.segments[index].group_index));
            context.is_schedule_due |= stream.needed_rows.find_row(0).is_none();
            stream.is_refill_due = false;
            self.refill_queue.pop_front();
        }
    }

    /// Returns whether the segment still expects the summary. `row` is set for a job that only summarized.
    pub fn finish_summary(&mut self, id: SegmentId, row: Option<Row>) -> bool {
        let Ok(index) = self.streams.binary_search_by_key(&id, |stream| stream.id) else { return false };
        // A segment that was suspended during the job has a new stream, which needs the row again.
        row.is_none_or(|row| self.streams[index].summarizing_rows.extract_if(.., |other| *other == row).count() > 0)
    }

    /// Unless the first unfinished pass waits for its own sites or for the disk, frees what the other passes' rows and their
    /// disconnected sites hold.
    pub fn reclaim_memory(&mut self, context: &mut Context<B>, sums: &mut Sums<B>, snapshot: &Snapshot) {
        let Some(first_pass) = snapshot.passes.iter().find(|pass| pass.unwritten_row_count > 0) else { return };
        let mut sites = snapshot.segments[first_pass.segments.clone()].iter().flat_map(|segment| segment.sites.clone());
        if sites.any(|index| !context.sites.states[index].requests.is_empty()) || sums.is_disk_busy(context) {
            return;
        }
        for (stream, segment) in self.streams.iter_mut().zip(&snapshot.segments) {
            stream.discard_rows(context, segment.sites.clone());
            let disconnected =
                context.sites.states[segment.sites.clone()].iter_mut().filter(|state| !state.is_connected());
            let tasks: Vec<_> = disconnected.flat_map(SiteState::cancel_requests).collect();
            tasks.into_iter().for_each(|task| sums.discard_task(context, task));
        }
        // The refills start again from the first segment.
        context.is_rewind_due = true;
    }

    /// The block's memory is still in the site's credit.
    pub fn deliver_block(
        &mut self,
        context: &mut Context<B>,
        grants: &Grants,
        (site_index, row): (usize, Row),
        (buffer, block_bytes, checksum): (B, usize, SliceChecksum),
    ) {
        let Context { chain, sites, log, memory, limits, now, .. } = context;
        let (index, position) = chain.locate_site(site_index);
        let (segment, stream, state) =
            (&chain.segments[index], &mut self.streams[index], &mut sites.states[site_index]);
        let (key, length) = (LogKey::Inputs(state.id), buffer.get_bytes().len());
        log.record_block(length, block_bytes);
        let is_probe = state.received_count <= state.probe_block_count;
        if is_probe && !stream.is_probing(state) {
            (state.probe_block_count, state.unrequested_start) = (0, 0);
        }
        let can_append = || state.can_spool && log.has_input_space(1, memory) && log.find_entry(key, row).is_none();
        // Credit outlives the claims of a segment that an offer or a drop has replaced.
        let claim = stream.find_claim(position, row);
        if let Some(row_index) =
            claim.or_else(|| if is_probe || can_append() { None } else { stream.claim_next_row(position, row) })
        {
            if grants.segments[index].keeps_inputs
                && grants.logging_sites[site_index]
                && (log.get_queue_fraction() < 1.0 || limits.spool_policy == SpoolPolicy::All)
                && memory.buffers.has_spare_capacity(1 + memory.get_headroom())
                && can_append()
            {
                log.append_entry(
                    (key, row),
                    ([(buffer.clone(), length)], length < block_bytes),
                    memory.buffers.reserve_blocks(1),
                    (memory, *now),
                );
            }
            let input = Input::new(state, Source::Loaded(buffer), Some(checksum), *now);
            if stream.insert_block(row_index, position, input, &mut state.credit) {
                context.ready_groups.insert(segment.group_index);
            }
        } else {
            let reservation = state.credit.split_blocks(1);
            if can_append() {
                log.append_entry((key, row), ([(buffer, length)], length < block_bytes), reservation, (memory, *now));
            }
        }
        if is_probe || grants.windows[site_index].prefetch_count > 0 {
            self.queue_refill(index);
        }
    }
}
