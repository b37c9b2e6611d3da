//! Measures the round for the leader: progress, where the time goes, and which sites hold it up.

use std::collections::BTreeMap;
use std::time::Duration;

use super::site::SiteState;
use super::{BlockAddress, Engine, TICK_INTERVAL};

use crate::ids::{SiteId, SliceIndex};
use crate::lease::{Demand, LeaseTable};
use crate::protocol::report::{PassProgress, RoundProgress, TimeBreakdown};

/// A longer gap between ticks means that the aggregator itself was paused or starved, which no site answers for.
const MAX_COUNTED_TICK: Duration = TICK_INTERVAL.saturating_mul(4);
/// Below this fraction of its capacity the ingress is not what the round waits for.
const BUSY_FRACTION: f64 = 0.7;
/// The capacity assumed while only slow sites have been seen, in bytes per second.
const MIN_ASSUMED_CAPACITY: f64 = 10e6;

pub(super) struct Statistics {
    /// The smoothed time from a request to its block, over all sites.
    pub latency_seconds: f64,
    pub writing_block_count: usize,
    ticked_at: Duration,
    received_bytes: u64,
    resent_bytes: u64,
    /// Resent minus new bytes since the last tick.
    resend_balance: i64,
    times: TimeBreakdown,
    pub leases: LeaseTable,
}

impl Statistics {
    pub fn new(now: Duration) -> Self {
        Self {
            latency_seconds: 0.0,
            writing_block_count: 0,
            ticked_at: now,
            received_bytes: 0,
            resent_bytes: 0,
            resend_balance: 0,
            times: TimeBreakdown::default(),
            leases: LeaseTable::default(),
        }
    }

    pub fn record_block(&mut self, byte_count: u64, is_resent: bool) {
        self.received_bytes += byte_count;
        self.resent_bytes += if is_resent { byte_count } else { 0 };
        self.resend_balance += if is_resent { byte_count as i64 } else { -(byte_count as i64) };
    }
}

impl<B: Clone> Engine<B> {
    /// Returns the current ingress rate and the highest sustained one, in bytes per second.
    pub fn get_ingress_rates(&self) -> (f64, f64) {
        (self.controller.rate, self.controller.capacity)
    }

    pub(super) fn count_remaining_blocks(&self) -> usize {
        let share_row_count = self.share.row_count;
        let count_rows =
            |name| self.pass_indexes.get(name).map_or(share_row_count, |&i| self.passes[i].get_remaining_row_count());
        self.chain.iter().map(|pass| pass.sites.len() * count_rows(&pass.name)).sum()
    }

    pub(super) fn get_remaining_bytes(&self) -> u64 {
        let block_bytes = self.share.input_bytes as f64 / self.share.row_count.max(1) as f64;
        (self.count_remaining_blocks() as f64 * block_bytes) as u64
    }

    /// Returns how long credit and its block spend on the path. The time beyond that is the site's own.
    fn get_overdue_seconds(&self, state: &SiteState) -> f64 {
        1.25 * state.round_trip.unwrap_or_default().as_secs_f64() + 0.001
    }

    fn is_awaited(&self, site: SiteId, state: &SiteState) -> bool {
        let is_needed = |&(index, _): &(usize, usize)| {
            let pass = &self.passes[index];
            let lacks_block = |(&slice, task): (&SliceIndex, &super::pass::Task<B>)| {
                (task.get_next_block()..task.block_count)
                    .any(|block| !self.is_spooled(BlockAddress { site, slice, block }))
            };
            pass.is_in_horizon && (!state.requests.is_empty() || pass.tasks.iter().any(lacks_block))
        };
        if state.is_connected { !state.requests.is_empty() } else { state.positions.iter().any(is_needed) }
    }

    pub(super) fn update_statistics(&mut self, ingress_bytes: u64) {
        let elapsed = (self.now - std::mem::replace(&mut self.statistics.ticked_at, self.now)).min(MAX_COUNTED_TICK);
        let assumed_capacity =
            self.limits.max_ingress.map_or(MIN_ASSUMED_CAPACITY, |limit| MIN_ASSUMED_CAPACITY.min(limit as f64));
        let is_busy = self.controller.rate >= BUSY_FRACTION * self.controller.capacity.max(assumed_capacity);

        let last_site = *self.find_horizon().end();
        let (mut demands, mut is_waiting) = (Vec::new(), false);
        for (&site, state) in self.sites.iter().filter(|(site, state)| state.is_connected || **site <= last_site) {
            let is_awaited = site <= last_site && self.is_awaited(site, state);
            let waited_seconds = state.requests.front().map(|request| (self.now - request.issued_at).as_secs_f64());
            let is_overdue = is_awaited && waited_seconds.is_none_or(|time| time > self.get_overdue_seconds(state));
            is_waiting |= is_awaited;
            if is_awaited || state.is_connected {
                demands.push(Demand { site, is_connected: state.is_connected, is_overdue });
            }
        }
        self.statistics.leases.advance_time(elapsed, ingress_bytes, &demands);
        // While all credit is within its round trip, no link has a queue, and only more credit would raise the rate.
        let is_window_limited = is_waiting && !demands.iter().any(|demand| demand.is_overdue);

        let statistics = &mut self.statistics;
        let times = &mut statistics.times;
        let bucket = match () {
            () if std::mem::take(&mut statistics.resend_balance) > 0 => &mut times.resend_ms,
            () if is_window_limited => &mut times.credit_ms,
            () if is_busy && is_waiting => &mut times.network_ms,
            () if statistics.writing_block_count > self.limits.memory_block_count / 4 => &mut times.disk_ms,
            () if self.is_memory_limited => &mut times.credit_ms,
            () if is_waiting => &mut times.site_ms,
            () if self.extra_block_count > 0 => &mut times.disk_ms,
            () => &mut times.idle_ms,
        };
        *bucket += elapsed.as_millis() as u64;
    }

    pub fn build_progress(&self) -> RoundProgress {
        let share_row_count = self.share.row_count.max(1);
        let started = self.passes.iter().filter(|pass| pass.unadmitted_row_count < share_row_count);
        let passes = started.map(|pass| PassProgress {
            group_index: pass.plan.group_index,
            is_speculative: pass.is_speculative,
            done_fraction: 1.0 - pass.get_remaining_row_count() as f32 / share_row_count as f32,
        });
        RoundProgress {
            round: self.shape.round,
            first_needed_site: self.find_first_needed_site(),
            share_bytes: self.share.input_bytes,
            remaining_bytes: self.get_remaining_bytes(),
            passes: passes.collect(),
            slices: self.compute_done_fractions(),
            leases: self.statistics.leases.build_report(),
            faults: self.sites.iter().filter_map(|(site, state)| Some((*site, state.fault.clone()?))).collect(),
            times: self.statistics.times,
            received_bytes: self.statistics.received_bytes,
            resent_bytes: self.statistics.resent_bytes,
        }
    }

    fn compute_done_fractions(&self) -> Vec<(SliceIndex, f32)> {
        let mut remaining_site_counts: BTreeMap<SliceIndex, f32> =
            self.slices.iter().map(|&slice| (slice, 0.0)).collect();
        let mut waiting_site_count = 0;
        for pass in &self.chain {
            let Some(&index) = self.pass_indexes.get(&pass.name) else {
                waiting_site_count += pass.sites.len();
                continue;
            };
            for (&slice, task) in &self.passes[index].tasks {
                let remaining_fraction = 1.0 - task.written_count as f32 / task.block_count as f32;
                *remaining_site_counts.entry(slice).or_default() += pass.sites.len() as f32 * remaining_fraction;
            }
        }
        let member_count = self.members.values().filter(|member| !member.is_dropped).count() as f32;
        let compute_fraction =
            |remaining: f32| (member_count - remaining - waiting_site_count as f32) / member_count.max(1.0);
        remaining_site_counts.into_iter().map(|(slice, remaining)| (slice, compute_fraction(remaining))).collect()
    }
}
