//! The next rows of one segment. Each site fills them at its own pace, within its own window.

use std::collections::VecDeque;
use std::ops::Range;

use super::Context;
use super::action::Location;
use super::job::{BlockBuffer, Input, Source};
use super::log::{LogEntry, LogKey};
use super::memory::Reservation;
use super::passes::{Segment, SegmentId};
use super::rows::{Row, RowSet};
use super::scheduler::Windows;
use super::sites::{Request, SiteState};
use crate::geometry::get_length;

struct InputRow<B> {
    row: Row,
    /// In fold order.
    inputs: Vec<Option<Input<B>>>,
    missing_count: usize,
}

pub(super) struct Stream<B> {
    pub id: SegmentId,
    /// The rows that neither a sum nor a summary has taken.
    pub needed_rows: RowSet,
    /// The rows of the running jobs that only summarize.
    pub summarizing_rows: Vec<Row>,
    pub is_refill_due: bool,
    /// The first of `needed_rows`.
    rows: VecDeque<InputRow<B>>,
    /// For each site, how many leading `rows` are *claimed*: its block is in memory, in the log or requested.
    claimed_counts: Vec<usize>,
    /// That of the blocks in `rows`.
    memory: Reservation,
}

/// Requests the rows in as few messages as their slices allow.
fn request_rows<B>(context: &mut Context<B>, site_index: usize, rows: &[Row]) {
    for run in rows.chunk_by(|left, right| left + 1 == *right) {
        let Range { mut start, end } = run[0]..run[0] + run.len() as Row;
        while start < end {
            let slice_end = context.rows.locate_row(start).1.min(end);
            let request = Request::Blocks(std::mem::replace(&mut start, slice_end)..slice_end);
            context.sites.send_request(site_index, request, &context.rows, &context.memory, context.now);
        }
    }
}

fn get_input_length<B>(Context { geometry, rows, .. }: &Context<B>, row: Row) -> usize {
    let (address, _) = rows.locate_row(row);
    get_length(&geometry.get_input_range(geometry.get_block_lanes(address.slice, address.block)))
}

fn build_logged_input<B>(context: &Context<B>, site_index: usize, row: Row, entry: LogEntry) -> Input<B> {
    let length = entry.encoded_length.map_or_else(|| get_input_length(context, row), |length| length.get() as usize);
    let source = Source::Stored(Location::Log(entry.address), length);
    Input::new(&context.sites.states[site_index], source, None, context.now)
}

impl<B: BlockBuffer> Stream<B> {
    pub fn new(context: &Context<B>, segment: &Segment) -> Self {
        Self {
            id: segment.id,
            needed_rows: RowSet::default(),
            summarizing_rows: Vec::new(),
            is_refill_due: false,
            rows: VecDeque::new(),
            claimed_counts: vec![0; segment.sites.len()],
            memory: context.memory.buffers.reserve_blocks(0),
        }
    }

    pub fn count_buffered_blocks(&self) -> usize {
        self.memory.get_block_count()
    }

    /// Moves the blocks in memory to the log, as far as it has time and space.
    pub fn spill_blocks(&mut self, context: &mut Context<B>, first_site_index: usize) {
        for InputRow { row, inputs, .. } in &mut self.rows {
            for (site_index, slot) in (first_site_index..).zip(inputs) {
                let Some(buffer) = slot.as_ref().and_then(Input::get_buffer) else { continue };
                let (state, length) = (&context.sites.states[site_index], buffer.get_bytes().len());
                let is_narrow = length < get_input_length(context, *row);
                let (key, log, memory) = (LogKey::Inputs(state.id), &mut context.log, &context.memory);
                if log.find_entry(key, *row).is_some() {
                    self.memory.release_blocks(1);
                } else if state.can_spool && log.get_queue_fraction() < 1.0 && log.has_input_space(1, memory) {
                    log.append_entry(
                        (key, *row),
                        ([(buffer.clone(), length)], is_narrow),
                        self.memory.split_blocks(1),
                        (memory, context.now),
                    );
                }
                if let Some(entry) = log.find_entry(key, *row) {
                    *slot = Some(build_logged_input(context, site_index, *row, entry));
                }
            }
        }
    }

    /// Frees the blocks in memory. Those that the log lacks are requested again.
    pub fn discard_rows(&mut self, context: &mut Context<B>, sites: Range<usize>) {
        self.rows.clear();
        self.claimed_counts.fill(0);
        self.memory.release_blocks(self.memory.get_block_count());
        context.sites.states[sites].iter_mut().for_each(|state| state.unrequested_start = 0);
    }

    pub fn replace_needed_rows(&mut self, context: &mut Context<B>, sites: Range<usize>, needed_rows: RowSet) {
        let is_lost = |InputRow { row, inputs, .. }: &InputRow<B>| {
            let logged = inputs
                .iter()
                .zip(&context.sites.states[sites.clone()])
                .filter_map(|(input, state)| Some((input.as_ref()?.get_log_address()?, LogKey::Inputs(state.id))));
            logged
                .into_iter()
                .any(|(address, key)| context.log.find_entry(key, *row).is_none_or(|entry| entry.address != address))
        };
        if self.rows.iter().any(is_lost) {
            self.discard_rows(context, sites.clone());
        }
        if self.needed_rows == needed_rows {
            return;
        }
        let leading_rows = std::iter::successors(needed_rows.find_row(0), |row| needed_rows.find_row(row + 1));
        if leading_rows.take(self.rows.len()).ne(self.rows.iter().map(|row| row.row)) {
            self.discard_rows(context, sites.clone());
        }
        context.sites.states[sites].iter_mut().for_each(|state| state.unrequested_start = 0);
        self.needed_rows = needed_rows;
    }

    /// Returns the end of the rows that the site at `position` has claimed.
    pub fn get_claimed_end(&self, position: usize) -> Row {
        self.claimed_counts[position].checked_sub(1).map_or(0, |index| self.rows[index].row + 1)
    }

    /// Returns whether the site has yet to finish its probe, which has only rows that the segment needs.
    pub fn is_probing(&self, state: &SiteState) -> bool {
        state.received_count < state.probe_block_count && self.needed_rows.find_row(state.received_end).is_some()
    }

    /// Raises the site's credit to its window, with the next rows of its probe. Returns false if the memory leaves it no credit.
    pub fn request_probe(&self, context: &mut Context<B>, site_index: usize, windows: Windows) -> bool {
        let (state, memory) = (&context.sites.states[site_index], &mut context.memory);
        let credit_count = state.credit.get_block_count();
        let missing_count = windows.row_count.saturating_sub(credit_count);
        let free_count = memory.count_free_credit(if credit_count == 0 { 0 } else { context.chain.max_pass_size });
        if missing_count < windows.get_min_grant(windows.row_count) {
            return true;
        }
        let find_next_row = |row: &Row| self.needed_rows.find_row(row + 1);
        let rows = std::iter::successors(self.needed_rows.find_row(state.received_end), find_next_row)
            .take((state.probe_block_count - state.received_count) as usize)
            .filter(|&row| !state.is_requested(row));
        let rows = Vec::from_iter(rows.take(missing_count.min(free_count)));
        let is_starved = credit_count + free_count == 0;
        memory.buffers.is_exhausted |= is_starved;
        request_rows(context, site_index, &rows);
        !is_starved
    }

    /// Lets the site claim its window of rows. With a window of 0, it only completes the rows that others have begun.
    /// Returns false if the memory has no capacity for its first row.
    pub fn fill_window(
        &mut self,
        context: &mut Context<B>,
        (position, site_index): (usize, usize),
        windows: Windows,
    ) -> bool {
        let claimed_count = self.claimed_counts[position];
        let window = if windows.row_count == 0 { self.rows.len().min(1) } else { windows.row_count };
        let min_count = windows.get_min_grant(window);
        if claimed_count + min_count > window {
            return true;
        }
        // Later rows leave the memory for a first row of the whole pass.
        let free_count = match context.memory.count_free_credit(context.chain.max_pass_size) {
            0 if claimed_count == 0 => context.memory.count_free_credit(0).min(1),
            free_count if claimed_count > 0 && free_count < min_count => return true,
            free_count => free_count,
        };
        let mut start = self.get_claimed_end(position);
        let (mut claims, mut requested, mut is_starved) = (Vec::new(), Vec::new(), false);
        while let Some(row) = self.needed_rows.find_row(start).filter(|_| claimed_count + claims.len() < window) {
            let entry = context.sites.states[site_index].find_logged_block(&context.log, row);
            if entry.is_none() && !context.sites.states[site_index].is_requested(row) {
                if requested.len() == free_count {
                    is_starved = claimed_count + claims.len() == 0;
                    break;
                }
                requested.push(row);
            }
            claims.push((row, entry));
            start = row + 1;
        }
        context.memory.buffers.is_exhausted |= is_starved;
        request_rows(context, site_index, &requested);
        self.claimed_counts[position] += claims.len();
        for (index, (row, entry)) in (claimed_count..).zip(claims) {
            self.create_missing_row(index, row);
            if let Some(entry) = entry {
                self.set_input(index, position, build_logged_input(context, site_index, row, entry));
            }
        }
        !is_starved
    }

    fn create_missing_row(&mut self, index: usize, row: Row) {
        if index == self.rows.len() {
            let inputs = self.claimed_counts.iter().map(|_| None).collect();
            self.rows.push_back(InputRow { row, inputs, missing_count: self.claimed_counts.len() });
        }
    }

    /// Claims `row` outside any window, for a block that has already arrived. Returns its index, or `None` unless it is the
    /// next row that the site at `position` would claim.
    pub fn claim_next_row(&mut self, position: usize, row: Row) -> Option<usize> {
        self.needed_rows.find_row(self.get_claimed_end(position)).filter(|&next_row| next_row == row)?;
        let index = self.claimed_counts[position];
        self.claimed_counts[position] += 1;
        self.create_missing_row(index, row);
        Some(index)
    }

    /// Returns the blocks in memory in the order of their rows, and their reservation.
    pub fn into_buffered_blocks(self) -> (impl Iterator<Item = (Row, Input<B>)>, Reservation) {
        let list_blocks = |InputRow { row, inputs, .. }| inputs.into_iter().flatten().map(move |input| (row, input));
        let blocks = self.rows.into_iter().flat_map(list_blocks);
        (blocks.filter(|(_, input): &(_, Input<B>)| input.get_buffer().is_some()), self.memory)
    }

    /// Returns the first needed row that is neither in memory, in the log nor requested from the site.
    pub fn find_unrequested_row(
        &self,
        context: &mut Context<B>,
        (position, site_index): (usize, usize),
    ) -> Option<Row> {
        let state = &mut context.sites.states[site_index];
        state.unrequested_start = state.unrequested_start.max(self.get_claimed_end(position));
        loop {
            let row = self.needed_rows.find_row(state.unrequested_start)?;
            if !state.is_requested_or_logged(&context.log, row) {
                return Some(row);
            }
            state.unrequested_start = row + 1;
        }
    }

    /// Returns the next of `rows` that the segment has taken, and that the log lacks.
    fn take_resent_row(&self, context: &mut Context<B>, site_index: usize, rows: &RowSet) -> Option<Row> {
        let (state, end) = (&mut context.sites.states[site_index], self.needed_rows.find_row(0)?);
        loop {
            let row = rows.find_row(state.resend_start).filter(|&row| row < end)?;
            state.resend_start = row + 1;
            if !state.is_requested_or_logged(&context.log, row) {
                return Some(row);
            }
        }
    }

    /// Raises the site's credit to `windows.prefetch_count` blocks, with rows for the log: the needed ones, and then `resent_rows`.
    pub fn prefetch_rows(
        &self,
        context: &mut Context<B>,
        indexes @ (_, site_index): (usize, usize),
        windows: Windows,
        resent_rows: Option<&RowSet>,
    ) {
        let Context { sites, memory, log, chain, .. } = &*context;
        let missing_count = windows.prefetch_count.saturating_sub(sites.states[site_index].credit.get_block_count());
        let count = missing_count.min(memory.count_free_credit(chain.max_pass_size));
        if count < windows.get_min_grant(windows.prefetch_count)
            || log.get_queue_fraction() >= 1.0
            || !log.has_input_space(memory.transit.get_used_count() + count, memory)
        {
            return;
        }
        let find_row = || {
            let Some(row) = self.find_unrequested_row(context, indexes) else {
                return self.take_resent_row(context, site_index, resent_rows?);
            };
            context.sites.states[site_index].unrequested_start = row + 1;
            Some(row)
        };
        let rows: Vec<Row> = std::iter::from_fn(find_row).take(count).collect();
        request_rows(context, site_index, &rows);
    }

    /// Returns the index of `row` if the site at `position` has claimed it and its block is missing.
    pub fn find_claim(&self, position: usize, row: Row) -> Option<usize> {
        // The rows are usually consecutive, and each step of a search misses the cache.
        let offset = row.checked_sub(self.rows.front()?.row)? as usize;
        let index = match self.rows.get(offset) {
            Some(found) if found.row == row => offset,
            _ => self.rows.binary_search_by_key(&row, |row| row.row).ok()?,
        };
        (index < self.claimed_counts[position] && self.rows[index].inputs[position].is_none()).then_some(index)
    }

    fn set_input(&mut self, index: usize, position: usize, input: Input<B>) {
        self.rows[index].inputs[position] = Some(input);
        self.rows[index].missing_count -= 1;
    }

    /// Takes the block's memory from `credit`. Returns whether that completes the first row.
    pub fn insert_block(&mut self, index: usize, position: usize, input: Input<B>, credit: &mut Reservation) -> bool {
        self.memory.take_blocks(credit, 1);
        self.set_input(index, position, input);
        index == 0 && self.rows[0].missing_count == 0
    }

    /// Returns the first row and its inputs, once none is missing.
    pub fn get_complete_row(&self) -> Option<(Row, impl Iterator<Item = &Input<B>> + Clone)> {
        self.rows.front().filter(|row| row.missing_count == 0).map(|row| (row.row, row.inputs.iter().flatten()))
    }

    pub fn take_complete_row(&mut self) -> (Vec<Input<B>>, Reservation) {
        let inputs = self.rows.pop_front().expect("the first row is complete").inputs;
        let inputs: Vec<_> = inputs.into_iter().map(|input| input.expect("the first row is complete")).collect();
        self.needed_rows.remove_first();
        self.claimed_counts.iter_mut().for_each(|count| *count -= 1);
        let loaded_count = inputs.iter().filter(|input| input.get_log_address().is_none()).count();
        (inputs, self.memory.split_blocks(loaded_count))
    }
}
