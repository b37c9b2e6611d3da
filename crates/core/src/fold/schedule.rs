//! Decides which passes get credit.
//!
//! Passes take turns in priority order until enough sites send to fill the ingress. The earliest pass goes first,
//! except that a pass which would otherwise finish after the rest of the work goes before it. A stalled pass does not
//! count, so the next ones take its bandwidth, then the speculative passes, then the spool.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use super::concurrency::{Conditions, Load};
use super::pass::{MIN_WINDOW, PassState, Phase, ROW_OVERHEAD_BLOCKS, Stage};
use super::site::SiteState;
use super::{BlockAddress, Engine};
use crate::chain::SumKey;
use crate::ids::{SiteId, SliceIndex};

/// A pass is urgent once it needs this fraction of the time that the ingress needs for all remaining work.
const URGENT_TIME_FRACTION: f64 = 0.7;
/// The open rows of a pass that reads only the disk.
const SPOOLED_WINDOW: usize = 4;
/// Passes divide the memory into at most this many shares.
const MAX_MEMORY_SHARE_COUNT: usize = 3;

impl<B: Clone> Engine<B> {
    pub(super) fn grant_credit(&mut self) {
        if self.now < self.resume_at {
            return;
        }
        let mut free_count = self.limits.memory_block_count.saturating_sub(self.get_reserved_block_count());
        let barrier_group = self.find_barrier_group();
        let mut sender_count: usize = self.priority_order.iter().map(|&index| self.count_senders(index)).sum();
        let (mut preceding_count, mut is_limited) = (0, false);
        (self.is_memory_limited, self.is_short_of_resources) = (false, false);
        for order_index in 0..self.priority_order.len() {
            let index = self.priority_order[order_index];
            if barrier_group.is_some_and(|group_index| self.passes[index].plan.group_index > group_index) {
                continue;
            }
            // A pass that starts also waits until the credit of later ones is used up, or the total would exceed the limit.
            let previous_count = self.count_senders(index);
            let competing_count = if previous_count > 0 { preceding_count } else { sender_count };
            if (competing_count as f64) < self.controller.site_limit {
                self.fill_window(index, &mut free_count);
                let current_count = self.count_senders(index);
                sender_count = sender_count - previous_count + current_count;
                preceding_count += current_count;
            } else if self.find_admissible_rows(index, 1).is_some() {
                is_limited = true;
                break;
            }
            if self.is_memory_limited {
                break;
            }
        }
        self.spool.sender_allowance = if is_limited || self.is_memory_limited {
            0
        } else {
            (self.controller.site_limit - sender_count as f64).max(0.0) as usize
        };
        self.spool.is_fold_idle = !self.priority_order.iter().any(|&index| self.is_advancing(index));
        is_limited |= self.prefetch_blocks(free_count);
        self.controller.load = Load { sender_count: sender_count + self.spool.senders.len(), is_limited };
    }

    pub(super) fn is_advancing(&self, index: usize) -> bool {
        let pass = &self.passes[index];
        pass.open_row_count > 0 && !pass.is_stalled(self.now, self.statistics.latency_seconds)
    }

    fn count_senders(&self, index: usize) -> usize {
        if self.is_advancing(index) { self.passes[index].sender_count } else { 0 }
    }

    pub(super) fn measure_conditions(&self) -> Conditions {
        let advancing = || self.priority_order.iter().copied().filter(|&index| self.is_advancing(index));
        let round_trip = advancing().next().map_or(Duration::ZERO, |index| self.get_pass_round_trip(index));
        let is_sending = |state: &&SiteState| state.is_connected && !state.requests.is_empty();
        Conditions {
            latency_seconds: self.statistics.latency_seconds,
            round_trip_seconds: round_trip.as_secs_f64(),
            pass_site_count: advancing().map(|index| self.passes[index].sender_count).max().unwrap_or(0),
            credited_site_count: self.sites.values().filter(is_sending).count(),
            is_resend_likely: self.has_dropped_site && !(self.spool.is_keeping_all_blocks && self.is_spooling()),
        }
    }

    fn fill_window(&mut self, index: usize, free_count: &mut usize) {
        let pass = &self.passes[index];
        let row_block_count = pass.plan.sites.len() + ROW_OVERHEAD_BLOCKS;
        // A pass that stalls keeps its memory, so one of several may take only a share.
        let memory_share = self.limits.memory_block_count / self.passes.len().min(MAX_MEMORY_SHARE_COUNT);
        let is_spooled = pass.sender_count == 0 && pass.open_row_count > 0;
        let window = if is_spooled { SPOOLED_WINDOW } else { pass.pace.window as usize };
        let window = window.min(memory_share / row_block_count).max(MIN_WINDOW as usize);
        // Credit goes out for several rows at once, which saves a system call per block at both ends.
        let batch_size = (window / 3).max(1).min(pass.unadmitted_row_count);
        let mut row_count = window.saturating_sub(pass.open_row_count);
        if batch_size == 0 || row_count < batch_size {
            return;
        }
        while let Some((slice, mut blocks)) = self.find_admissible_rows(index, row_count) {
            if self.is_upstream_open(index, slice, blocks.start) && *free_count < self.limits.memory_block_count / 4 {
                // The last of the memory is not spent on rows that wait for others.
                self.is_short_of_resources = true;
                return;
            }
            if self.is_waiting_for_spool(index, slice, blocks.start) {
                self.is_short_of_resources = true;
                return;
            }
            blocks.end = blocks.end.min(blocks.start + (*free_count / row_block_count) as u32);
            if blocks.is_empty() {
                (self.is_memory_limited, self.is_short_of_resources) = (true, true);
                return;
            }
            row_count -= blocks.len();
            *free_count -= blocks.len() * row_block_count;
            self.admit_rows(index, slice, blocks);
        }
    }

    /// Returns up to `row_count` next rows whose upstream rows are admitted and whose inputs can be had.
    fn find_admissible_rows(&self, index: usize, row_count: usize) -> Option<(SliceIndex, Range<u32>)> {
        let pass = &self.passes[index];
        if pass.unadmitted_row_count == 0 || row_count == 0 {
            return None;
        }
        let upstream = pass.plan.upstream.and_then(|name| Some(&self.passes[*self.pass_indexes.get(&name)?]));
        let (slice, blocks) = pass.tasks.iter().find_map(|(&slice, task)| {
            let start = task.get_next_block();
            if task.phase != Phase::Folding || start == task.block_count {
                return None;
            }
            let is_sealed = |name| self.sealed.contains_key(&SumKey { name, slice });
            let upstream_end = match upstream.and_then(|upstream| upstream.tasks.get(&slice)) {
                Some(upstream_task) => upstream_task.get_next_block(),
                None => pass.plan.upstream.is_none_or(is_sealed).then_some(task.block_count)?,
            };
            (start < upstream_end).then(|| (slice, start..upstream_end.min(start.saturating_add(row_count as u32))))
        })?;
        let mut end = blocks.end;
        for (site, _) in &pass.plan.sites {
            let state = &self.sites[site];
            if state.fault.is_some() {
                return None;
            }
            if !state.is_connected {
                let is_missing = |&block: &u32| !self.is_spooled(BlockAddress { site: *site, slice, block });
                end = (blocks.start..end).find(is_missing).unwrap_or(end);
            }
        }
        (blocks.start < end).then_some((slice, blocks.start..end))
    }

    fn is_upstream_open(&self, index: usize, slice: SliceIndex, block: u32) -> bool {
        let upstream = self.passes[index].plan.upstream.and_then(|name| self.find_task_by_key(SumKey { name, slice }));
        let row = upstream.and_then(|task| task.rows.get(block.checked_sub(task.written_count)? as usize));
        row.is_some_and(|row| !matches!(row.stage, Stage::Complete(_)))
    }

    /// Returns the first barrier group whose site can still force later sites to resend.
    fn find_barrier_group(&self) -> Option<u32> {
        let mut barriers = self.passes.iter().filter(|pass| pass.plan.group.is_barrier && !pass.is_speculative);
        let pass = barriers.find(|pass| {
            pass.get_remaining_row_count() > 0 && pass.plan.sites.iter().any(|(site, _)| !self.is_fully_spooled(*site))
        })?;
        Some(pass.plan.group_index)
    }

    pub(super) fn get_pass_round_trip(&self, index: usize) -> Duration {
        self.passes[index]
            .plan
            .sites
            .iter()
            .filter_map(|(site, _)| self.sites[site].round_trip)
            .max()
            .unwrap_or_default()
    }

    pub(super) fn update_priorities(&mut self) {
        let horizon = self.find_horizon();
        for pass in &mut self.passes {
            pass.is_in_horizon = pass.plan.sites.iter().all(|(site, _)| horizon.contains(site));
        }
        // The ingress receives `held_limit` blocks in the time that a pass needs for one row.
        let urgent_row_count = URGENT_TIME_FRACTION * self.count_remaining_blocks() as f64 / self.controller.held_limit;
        let share_row_count = self.share.row_count;
        let is_urgent = |pass: &PassState<B>| {
            // A pass that reads the spool does not compete for the ingress.
            let is_streaming = pass.sender_count > 0 || pass.unadmitted_row_count == share_row_count;
            is_streaming && !pass.is_speculative && pass.unadmitted_row_count as f64 >= urgent_row_count
        };
        let first_suspect_group =
            self.passes.iter().find(|pass| pass.is_speculative).map_or(u32::MAX, |pass| pass.plan.group_index);
        let mut order: Vec<usize> =
            (0..self.passes.len()).filter(|&index| !self.passes[index].tasks.is_empty()).collect();
        order.sort_by_key(|&index| {
            let pass = &self.passes[index];
            // What follows a suspect is likely to be discarded, so without a spool the speculative passes go before it.
            let follows_suspect = !pass.is_speculative
                && pass.plan.group_index >= first_suspect_group
                && !self.spool.is_keeping_all_blocks;
            (follows_suspect, pass.is_speculative, Reverse(if is_urgent(pass) { pass.unadmitted_row_count } else { 0 }))
        });
        self.priority_order = order;
    }

    /// Returns the lowest site whose bytes are still needed.
    pub fn find_first_needed_site(&self) -> Option<SiteId> {
        if self.slices.is_empty() {
            return None;
        }
        let is_needed =
            |name| self.pass_indexes.get(name).is_none_or(|&i| self.passes[i].get_remaining_row_count() > 0);
        self.chain.iter().filter(|pass| is_needed(&pass.name)).find_map(|pass| Some(pass.sites.first()?.0))
    }

    /// Returns the sites that the leader tells to connect.
    pub(super) fn find_horizon(&self) -> RangeInclusive<SiteId> {
        let first = self.find_first_needed_site().unwrap_or(SiteId(u64::MAX));
        let last = self.sites.range(first..).nth(self.limits.upload_connection_limit - 1);
        first..=last.map_or(SiteId(u64::MAX), |(site, _)| *site)
    }

    /// Keeps sites that are not needed from holding the connections of those that are.
    pub(super) fn close_surplus_connections(&mut self) {
        let connected = || self.sites.iter().filter(|(_, state)| state.is_connected).map(|(site, _)| *site);
        if connected().count() > self.limits.upload_connection_limit {
            let horizon = self.find_horizon();
            for site in connected().filter(|site| !horizon.contains(site)).collect::<Vec<_>>() {
                self.close_connection(site, "the site's bytes are not needed now");
            }
        }
    }
}
