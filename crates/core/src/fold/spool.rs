//! The spool: a disk cache of input blocks.
//!
//! Blocks that a pass pulls are also written, so that a recomputation needs no resend, and idle ingress prefetches
//! blocks before their turn. Spooled bytes are verified with the rest of their slice when the task is sealed.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fixedbitset::FixedBitSet;

use super::disk_meter::DiskMeter;
use super::pass::MIN_WINDOW;
use super::site::SiteState;
use super::{Action, BlockAddress, Engine};
use crate::digest::SliceChecksum;
use crate::ids::{SiteId, SliceIndex};
use crate::settings::SpoolPolicy;

/// Work that the ingress can repeat within this time is not worth writing to disk.
const MIN_KEEP_ALL_SECONDS: f64 = 10.0;
/// The fold counts as blocked after this many ticks without a moving pass.
const BLOCKED_TICK_COUNT: u32 = 4;
const MAX_READING_COUNT: usize = 256;
/// Sites take turns at prefetching in this many steps of their share.
const PREFETCH_STEP_COUNT: u64 = 16;

pub(super) struct Spool<B> {
    /// The blocks on their way to disk. Rows take them from here.
    writing: HashMap<BlockAddress, B>,
    reading_count: usize,
    reserved_site_count: u64,
    /// Whether every site's blocks are kept, or only those of barrier sites and those prefetched by a blocked fold.
    pub is_keeping_all_blocks: bool,
    disk: DiskMeter,
    idle_tick_count: u32,
    pub is_fold_idle: bool,
    /// The sites that are being prefetched, chosen at each tick.
    pub senders: Vec<SiteId>,
    /// How many sites may send beside the passes.
    pub sender_allowance: usize,
    has_more_candidates: bool,
    barrier_sites: BTreeSet<SiteId>,
}

impl<B> Default for Spool<B> {
    fn default() -> Self {
        Self {
            writing: HashMap::new(),
            reading_count: 0,
            reserved_site_count: 0,
            is_keeping_all_blocks: false,
            disk: DiskMeter::default(),
            idle_tick_count: 0,
            is_fold_idle: true,
            senders: Vec::new(),
            sender_allowance: 0,
            has_more_candidates: false,
            barrier_sites: BTreeSet::new(),
        }
    }
}

#[derive(Default)]
pub(super) struct SiteSpool {
    /// Whether disk space for the site's whole share is set aside.
    is_reserved: bool,
    /// Set for the rest of the round once the site's spooled bytes proved unusable.
    is_disabled: bool,
    stored: BTreeMap<SliceIndex, FixedBitSet>,
}

impl<B: Clone> Engine<B> {
    /// Returns the disk space set aside for the spool.
    pub fn get_spool_bytes(&self) -> u64 {
        self.spool.reserved_site_count * self.share.input_bytes
    }

    /// Returns whether a recomputation would read the disk instead of asking sites again.
    pub fn is_spooling(&self) -> bool {
        let is_enabled = self.limits.spool_policy != SpoolPolicy::None && !self.spool.disk.is_slow;
        is_enabled && self.count_spoolable_sites() >= self.sites.len().max(1) as u64
    }

    fn count_spoolable_sites(&self) -> u64 {
        let sum_bytes = self.estimate_sum_bytes(self.passes.iter().map(|pass| &pass.plan));
        self.limits.spool_limit_bytes.min(self.disk_bytes.saturating_sub(sum_bytes)) / self.share.input_bytes.max(1)
    }

    fn get_spool_queue_limit(&self) -> usize {
        (self.limits.memory_block_count / 4).max(1)
    }

    /// Returns whether a block that a row has requested finds no room in the write queue.
    fn is_write_queue_full(&self) -> bool {
        let limit = if self.spool.disk.is_slow { self.spool.disk.queue_limit } else { usize::MAX };
        self.spool.writing.len() >= self.get_spool_queue_limit().min(limit)
    }

    /// Few reads queue at once. Writes then get most of a busy disk, so a recomputation does not slow the ingress, and
    /// the earliest pass gets the rest.
    fn get_read_queue_limit(&self) -> usize {
        let limit = (self.get_spool_queue_limit() / 2).clamp(1, MAX_READING_COUNT);
        if self.is_keeping_leading_blocks() { limit.min(self.spool.disk.queue_limit) } else { limit }
    }

    fn is_read_queue_full(&self) -> bool {
        self.spool.reading_count >= self.get_read_queue_limit()
    }

    /// Returns whether a slow disk keeps leading blocks. Until a site is lost, that is not worth its CPU time.
    fn is_keeping_leading_blocks(&self) -> bool {
        self.spool.disk.is_slow && self.has_dropped_site
    }

    fn is_leading_block(&self, address: BlockAddress) -> bool {
        let block_fraction = f64::from(address.block) / f64::from(self.geometry.get_block_count(address.slice));
        let slice_position = self.slices.partition_point(|&slice| slice < address.slice);
        slice_position as f64 + block_fraction < self.spool.disk.kept_fraction * self.slices.len() as f64
    }

    /// Returns whether a pass must wait for the disk before it admits the row of `block`. It does not wait for writes
    /// except under `SpoolPolicy::All`: a block that finds the write queue full is not kept.
    pub(super) fn is_waiting_for_spool(&self, index: usize, slice: SliceIndex, block: u32) -> bool {
        let is_write_blocked =
            self.limits.spool_policy == SpoolPolicy::All && self.spool.writing.len() >= self.get_spool_queue_limit();
        let needs_read = || {
            self.passes[index].plan.sites.iter().any(|&(site, _)| self.is_spooled(BlockAddress { site, slice, block }))
        };
        is_write_blocked || (!self.spool.disk.is_slow && self.is_read_queue_full() && needs_read())
    }

    pub(super) fn is_spooled(&self, address: BlockAddress) -> bool {
        let stored = self.sites.get(&address.site).and_then(|state| state.spool.stored.get(&address.slice));
        stored.is_some_and(|blocks| blocks.contains(address.block as usize))
    }

    pub(super) fn is_fully_spooled(&self, site: SiteId) -> bool {
        self.sites[&site].spool.is_reserved && self.iterate_unspooled_blocks(site).next().is_none()
    }

    /// Starts to load a block that the spool has. Returns false if the site must send it.
    pub(super) fn read_from_spool(&mut self, address: BlockAddress) -> bool {
        let is_queue_full = self.spool.disk.is_slow && self.is_read_queue_full();
        if !self.is_spooled(address) || (is_queue_full && self.sites[&address.site].is_connected) {
            return false;
        }
        self.spool.reading_count += 1;
        self.extra_block_count += 1;
        let unwritten = self.spool.writing.get(&address).cloned();
        self.actions.push(Action::ReadSpool { address, unwritten });
        true
    }

    /// `block` is `None` if the read failed.
    pub fn handle_spool_read(&mut self, address: BlockAddress, block: Option<(B, SliceChecksum)>) {
        self.spool.reading_count -= 1;
        self.spool.disk.read_count += 1;
        self.is_credit_due |= self.is_short_of_resources;
        self.extra_block_count -= 1;
        match block {
            Some((buffer, checksum)) => self.deliver_input(address, &buffer, checksum, true),
            None => {
                self.disable_spool(address.site);
                self.request_block(address, true);
            }
        }
    }

    pub(super) fn spool_block(&mut self, address: BlockAddress, buffer: &B, is_prefetched: bool) {
        if !self.sites[&address.site].spool.is_reserved || self.is_spooled(address) {
            return;
        }
        let is_selected =
            self.spool.is_keeping_all_blocks || (self.is_keeping_leading_blocks() && self.is_leading_block(address));
        let is_overflow = (is_selected || is_prefetched) && self.is_write_queue_full();
        self.spool.disk.has_overflowed |= is_overflow;
        let is_required = is_prefetched || self.limits.spool_policy == SpoolPolicy::All;
        if !is_required && (is_overflow || !is_selected) {
            return;
        }
        let block_count = self.geometry.get_block_count(address.slice) as usize;
        let stored = &mut self.sites.get_mut(&address.site).expect("the site is pending").spool.stored;
        stored
            .entry(address.slice)
            .or_insert_with(|| FixedBitSet::with_capacity(block_count))
            .insert(address.block as usize);
        self.spool.writing.insert(address, buffer.clone());
        self.extra_block_count += 1;
        self.actions.push(Action::WriteSpool { address, buffer: buffer.clone() });
    }

    pub fn handle_spool_written(&mut self, address: BlockAddress, is_written: bool) {
        self.extra_block_count -= 1;
        self.spool.writing.remove(&address);
        self.spool.disk.written_count += 1;
        self.is_credit_due |= self.is_short_of_resources;
        if !is_written {
            self.disable_spool(address.site);
        }
    }

    pub(super) fn disable_spool(&mut self, site: SiteId) {
        self.discard_spool(site);
        if let Some(state) = self.sites.get_mut(&site) {
            state.spool.is_disabled = true;
        }
    }

    pub(super) fn discard_spool(&mut self, site: SiteId) {
        let Some(spool) = self.sites.get_mut(&site).map(|state| &mut state.spool) else { return };
        self.spool.reserved_site_count -= u64::from(std::mem::take(&mut spool.is_reserved));
        if !std::mem::take(&mut spool.stored).is_empty() {
            self.actions.push(Action::DiscardSpool(site));
        }
    }

    /// Gives space back to the sums, from the highest site down.
    pub(super) fn shrink_spool(&mut self) {
        let surplus_count = self.spool.reserved_site_count.saturating_sub(self.count_spoolable_sites());
        let reserved = self.sites.iter().rev().filter(|(_, state)| state.spool.is_reserved).map(|(site, _)| *site);
        for site in reserved.take(surplus_count as usize).collect::<Vec<_>>() {
            self.discard_spool(site);
        }
    }

    pub(super) fn update_spool_mode(&mut self) {
        if self.limits.spool_policy == SpoolPolicy::None || self.limits.spool_limit_bytes == 0 {
            return;
        }
        let ingress_seconds = self.get_remaining_bytes() as f64 / self.controller.capacity;
        let is_long = self.controller.capacity > 0.0 && ingress_seconds > MIN_KEEP_ALL_SECONDS;
        let is_adaptive = self.limits.spool_policy == SpoolPolicy::Adaptive;
        if is_adaptive {
            let block_bytes = self.geometry.get_max_block_bytes() as f64;
            let is_backlogged = self.spool.reading_count + self.spool.writing.len() >= self.get_read_queue_limit();
            // Until then only prefetch writes to a slow disk, and that slows the ingress to the disk's rate.
            let can_recover = self.has_dropped_site;
            self.spool.disk.handle_tick(self.controller.capacity / block_bytes, is_backlogged, can_recover);
        }
        let spool = &mut self.spool;
        spool.is_keeping_all_blocks = !is_adaptive || (!spool.disk.is_slow && (spool.is_keeping_all_blocks || is_long));
        spool.idle_tick_count = if spool.is_fold_idle { spool.idle_tick_count + 1 } else { 0 };
        let barriers = self.chain.iter().filter(|pass| pass.group.is_barrier);
        spool.barrier_sites = barriers.flat_map(|pass| &pass.sites).map(|(site, _)| *site).collect();
        self.choose_spooled_sites();
        if self.is_keeping_leading_blocks() {
            self.reserve_leading_sites();
        }
    }

    /// Reserves space for the sites that send leading blocks now, if need be that of the sites furthest ahead.
    fn reserve_leading_sites(&mut self) {
        let trailing_row_count = ((1.0 - self.spool.disk.kept_fraction) * self.share.row_count as f64) as usize;
        let is_leading = |index: usize| self.passes[index].unadmitted_row_count > trailing_row_count;
        let leading_passes = self.priority_order.iter().filter(|&&index| is_leading(index) && self.is_advancing(index));
        let sites: Vec<SiteId> =
            leading_passes.flat_map(|&index| &self.passes[index].plan.sites).map(|(site, _)| *site).collect();
        // Few dropouts are left that can restart a pass in its second half.
        let is_ahead =
            |index: usize| self.passes[index].unadmitted_row_count < self.share.row_count / 2 && !is_leading(index);
        let is_evictable = |site: &SiteId, state: &SiteState| {
            state.spool.is_reserved
                && !self.spool.barrier_sites.contains(site)
                && state.positions.iter().all(|&(index, _)| is_ahead(index))
        };
        let mut evictable: Vec<SiteId> =
            self.sites.iter().rev().filter(|(site, state)| is_evictable(site, state)).map(|(site, _)| *site).collect();
        let spoolable_count = self.count_spoolable_sites();
        for site in sites {
            let spool = &self.sites[&site].spool;
            if !spool.is_reserved && !spool.is_disabled && self.spool.reserved_site_count >= spoolable_count {
                let Some(evicted) = evictable.pop() else { return };
                self.discard_spool(evicted);
            }
            self.reserve_spool(site, spoolable_count);
        }
    }

    fn reserve_spool(&mut self, site: SiteId, spoolable_count: u64) {
        let spool = &mut self.sites.get_mut(&site).expect("the site is pending").spool;
        if !spool.is_reserved && !spool.is_disabled && self.spool.reserved_site_count < spoolable_count {
            spool.is_reserved = true;
            self.spool.reserved_site_count += 1;
        }
    }

    /// Reserves space and picks the sites to prefetch: barrier sites first.
    fn choose_spooled_sites(&mut self) {
        let is_general = self.spool.is_keeping_all_blocks || self.spool.idle_tick_count >= BLOCKED_TICK_COUNT;
        let mut candidates: Vec<SiteId> = self.spool.barrier_sites.iter().copied().collect();
        let sender_limit = candidates.len().saturating_add(self.spool.sender_allowance);
        if is_general {
            let others = self.sites.range(self.find_horizon()).map(|(site, _)| *site);
            candidates.extend(others.filter(|site| !self.spool.barrier_sites.contains(site)));
        }
        let spoolable_count = self.count_spoolable_sites();
        for &site in &candidates {
            self.reserve_spool(site, spoolable_count);
        }
        // A site that a moving pass pulls from comes last: it is busy already, unless its pass waits for a slower one.
        // The others advance evenly, so that the last ones are not left alone with their uplinks.
        let step_bytes = (self.share.input_bytes / PREFETCH_STEP_COUNT).max(1);
        candidates[self.spool.barrier_sites.len()..].sort_by_cached_key(|site| {
            let state = &self.sites[site];
            let is_busy = state.positions.iter().any(|&(index, _)| {
                self.is_advancing(index) && self.passes[index].sender_count * 2 > self.passes[index].plan.sites.len()
            });
            (is_busy, state.delivered_bytes / step_bytes)
        });
        let is_eligible = |site: &SiteId| {
            let state = &self.sites[site];
            let is_responsive = state.is_connected
                && self.statistics.leases.get_silence(*site).as_secs_f64()
                    <= 2.0 * self.statistics.latency_seconds + 0.1;
            state.spool.is_reserved && is_responsive && self.iterate_unspooled_blocks(*site).next().is_some()
        };
        let mut senders: Vec<SiteId> =
            candidates.into_iter().filter(is_eligible).take(sender_limit.saturating_add(1)).collect();
        self.spool.has_more_candidates = senders.len() > sender_limit;
        senders.truncate(sender_limit);
        self.spool.senders = senders;
    }

    /// Returns the site's blocks that are neither spooled nor already admitted to its pass, in the pass's order.
    fn iterate_unspooled_blocks(&self, site: SiteId) -> impl Iterator<Item = BlockAddress> {
        let state = &self.sites[&site];
        let pass = state.positions.first().map(|&(index, _)| &self.passes[index]);
        self.slices.iter().flat_map(move |&slice| {
            let block_count = self.geometry.get_block_count(slice);
            let start = pass.map_or(0, |pass| pass.tasks.get(&slice).map_or(block_count, |task| task.get_next_block()));
            let stored = state.spool.stored.get(&slice);
            let start = if stored.is_some_and(|blocks| blocks.contains_all_in_range(start as usize..)) {
                block_count
            } else {
                start
            };
            let is_missing = move |block: &u32| stored.is_none_or(|blocks| !blocks.contains(*block as usize));
            (start..block_count).filter(is_missing).map(move |block| BlockAddress { site, slice, block })
        })
    }

    /// Tops up the chosen sites' credit, leaving a quarter of the memory to rows. Returns whether the sender
    /// limit leaves other sites waiting.
    pub(super) fn prefetch_blocks(&mut self, mut free_count: usize) -> bool {
        for sender_index in 0..self.spool.senders.len() {
            if !self.prefetch_from_site(self.spool.senders[sender_index], &mut free_count) {
                break;
            }
        }
        self.spool.has_more_candidates
    }

    /// Replaces the credit that a block of `site` has just used, without a scan of all passes and senders.
    pub(super) fn continue_prefetch(&mut self, site: SiteId) {
        self.is_credit_due |= self.is_short_of_resources;
        if !self.is_credit_due && self.now >= self.resume_at && self.spool.senders.contains(&site) {
            let mut free_count = self.limits.memory_block_count.saturating_sub(self.get_reserved_block_count());
            self.prefetch_from_site(site, &mut free_count);
        }
    }

    /// Returns false if the memory or the write queue allows no credit.
    fn prefetch_from_site(&mut self, site: SiteId, free_count: &mut usize) -> bool {
        let spare_count = free_count.saturating_sub(self.limits.memory_block_count / 4);
        if spare_count == 0 || self.spool.writing.len() >= self.get_spool_queue_limit() {
            self.is_short_of_resources = true;
            return false;
        }
        let Some(state) = self.sites.get(&site).filter(|state| state.spool.is_reserved) else { return true };
        let sender_rate = self.controller.capacity / self.spool.senders.len() as f64;
        let round_trip = state.round_trip.unwrap_or_default().as_secs_f64();
        let window =
            (MIN_WINDOW + 1.5 * sender_rate * round_trip / self.geometry.get_max_block_bytes() as f64) as usize;
        let count = window.saturating_sub(state.requests.len()).min(spare_count);
        if count > 0 && state.is_connected {
            let blocks = self.iterate_unspooled_blocks(site).filter(|next| !state.is_requested(next.slice, next.block));
            for address in blocks.take(count).collect::<Vec<_>>() {
                self.request_block(address, true);
                *free_count -= 1;
            }
        }
        true
    }
}
