//! The fold's memory. Whatever holds or expects a buffer also holds a reservation for it.
//!
//! Each stage leaves free what one row needs in all later stages, so a row that has its inputs can always finish.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::Limits;
use super::passes::Chain;
use crate::geometry::Geometry;

/// A sum row's buffers besides those of its steps: the totals, and the upstream block or the mean.
pub(super) const ROW_BLOCK_COUNT: usize = 2;
/// A summary has a block of words and a quarter block of exponents.
pub(super) const SUMMARY_BLOCK_COUNT: usize = 2;
/// The sum rows, the log's write queue, its index and the estimates may each take the memory divided by this.
pub(super) const SHARE_DIVISOR: usize = 4;

/// A counter with a limit.
#[derive(Clone, Debug, Default)]
pub(super) struct Quota {
    pub capacity: usize,
    /// A request has failed since the last tick.
    pub is_exhausted: bool,
    used_count: Arc<AtomicUsize>,
}

/// Returns its blocks when it is dropped.
#[derive(Debug)]
pub struct Reservation {
    block_count: usize,
    used_count: Arc<AtomicUsize>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.used_count.fetch_sub(self.block_count, Ordering::Relaxed);
    }
}

impl Reservation {
    pub(super) fn get_block_count(&self) -> usize {
        self.block_count
    }

    /// Moves `block_count` blocks from `source`, which belongs to the same quota.
    pub(super) fn take_blocks(&mut self, source: &mut Self, block_count: usize) {
        source.block_count -= block_count;
        self.block_count += block_count;
    }

    pub(super) fn merge_reservation(&mut self, mut other: Self) {
        self.block_count += std::mem::take(&mut other.block_count);
    }

    pub(super) fn split_blocks(&mut self, block_count: usize) -> Self {
        self.block_count -= block_count;
        Self { block_count, used_count: self.used_count.clone() }
    }

    pub(super) fn release_blocks(&mut self, block_count: usize) {
        self.block_count -= block_count;
        self.used_count.fetch_sub(block_count, Ordering::Relaxed);
    }
}

impl Quota {
    fn new(capacity: usize) -> Self {
        Self { capacity, ..Self::default() }
    }

    pub fn get_used_count(&self) -> usize {
        self.used_count.load(Ordering::Relaxed)
    }

    pub fn has_spare_capacity(&self, block_count: usize) -> bool {
        self.get_used_count() + block_count <= self.capacity
    }

    pub fn check_capacity(&mut self, block_count: usize) -> bool {
        let has_spare_capacity = self.has_spare_capacity(block_count);
        self.is_exhausted |= !has_spare_capacity;
        has_spare_capacity
    }

    /// The caller has checked the capacity.
    pub fn reserve_blocks(&self, block_count: usize) -> Reservation {
        self.used_count.fetch_add(block_count, Ordering::Relaxed);
        Reservation { block_count, used_count: self.used_count.clone() }
    }
}

pub(super) struct Memory {
    pub buffers: Quota,
    /// Requested blocks, which may be in their sockets, and all that is on the heap.
    pub transit: Quota,
    /// These three bound queues within the memory. One request may pass their capacities.
    pub sum_rows: Quota,
    pub log_reads: Quota,
    pub masked_lanes: Quota,
    /// The most buffers that a step of a sum row adds. It is 0 if the memory is too small for a log.
    pub step_block_count: usize,
    /// The most transit memory that one row's masked lanes take. It is 0 if the memory is too small for summaries.
    pub lane_block_count: usize,
    /// The headroom beyond what one row needs, which lets many rows finish at once.
    spare_block_count: usize,
}

/// Returns the transit memory for one masked resend by each of `site_count` sites, in its socket and on the heap.
pub(super) fn count_lane_blocks(
    geometry: &Geometry,
    site_count: usize,
    packed_bytes: usize,
    heap_bytes: usize,
) -> usize {
    let mask_bytes = (geometry.block_lane_count as usize).div_ceil(8);
    (site_count * (2 * packed_bytes + mask_bytes) + heap_bytes).div_ceil(geometry.get_max_block_bytes())
}

impl Memory {
    /// `buffers` has the reservations that have outlived the previous round.
    pub fn new(limits: &Limits, buffers: Quota) -> Self {
        let share_count = limits.memory_block_count.div_ceil(SHARE_DIVISOR);
        Self {
            buffers: Quota { capacity: limits.memory_block_count, ..buffers },
            transit: Quota::new(limits.transit_block_count),
            sum_rows: Quota::new(share_count),
            log_reads: Quota::new(share_count.div_ceil(2)),
            masked_lanes: Quota::new(1),
            step_block_count: 0,
            lane_block_count: 0,
            spare_block_count: 0,
        }
    }

    pub fn fit_chain(&mut self, chain: &Chain, geometry: &Geometry) {
        let step_count = chain.max_segment_size + SUMMARY_BLOCK_COUNT;
        let has_log = chain.max_pass_size + ROW_BLOCK_COUNT + step_count <= self.buffers.capacity;
        let lane_count = count_lane_blocks(geometry, chain.max_segment_size, geometry.get_max_block_bytes(), 0);
        self.spare_block_count =
            self.buffers.capacity.saturating_sub(chain.max_pass_size + ROW_BLOCK_COUNT + step_count)
                / SHARE_DIVISOR
                / 8;
        self.step_block_count = if has_log { step_count } else { 0 };
        self.lane_block_count = if has_log && lane_count < self.transit.capacity { lane_count } else { 0 };
    }

    /// Returns the buffers that a new sum row leaves to the steps of the started ones, with its own.
    pub fn get_row_headroom(&self) -> usize {
        ROW_BLOCK_COUNT + self.step_block_count + self.spare_block_count / 2
    }

    /// Returns the buffers that inputs leave to sum rows.
    pub fn get_headroom(&self) -> usize {
        ROW_BLOCK_COUNT + self.step_block_count + self.spare_block_count
    }

    /// Returns the transit memory that the log's index may take, and the estimates too.
    pub fn get_heap_share(&self) -> usize {
        (self.transit.capacity - self.lane_block_count) / SHARE_DIVISOR
    }

    /// Returns how many blocks may be requested if `kept_count` buffers are to remain for other inputs.
    pub fn count_free_credit(&self, kept_count: usize) -> usize {
        let count_free = |quota: &Quota, headroom| quota.capacity.saturating_sub(quota.get_used_count() + headroom);
        count_free(&self.buffers, self.get_headroom() + kept_count)
            .min(count_free(&self.transit, self.lane_block_count))
    }

    /// Returns the buffers of a job that reads `read_count` of them from the log, and its part of the read queue.
    pub fn reserve_job(&mut self, read_count: usize, output_count: usize) -> Option<[Reservation; 2]> {
        let has_spare_capacity = (read_count == 0 || self.log_reads.has_spare_capacity(1))
            && (read_count + output_count == 0 || self.buffers.check_capacity(read_count + output_count));
        has_spare_capacity.then(|| {
            [self.buffers.reserve_blocks(read_count + output_count), self.log_reads.reserve_blocks(read_count)]
        })
    }

    /// Returns whether a request has failed since the last call.
    pub fn take_exhaustion(&mut self) -> bool {
        let quotas = [&mut self.buffers, &mut self.transit, &mut self.sum_rows, &mut self.masked_lanes];
        quotas.map(|quota| std::mem::take(&mut quota.is_exhausted)).contains(&true)
    }
}
