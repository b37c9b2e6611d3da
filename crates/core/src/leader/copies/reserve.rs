//! The disk space that surplus copies leave free, in multiples of what one round needs on an aggregator.
//!
//! | Round | Gets a third copy while this much stays free | Loses it below |
//! |---|---|---|
//! | The latest | 2 | 2 |
//! | A pinned one | 3 | 3 |
//! | Any other | 5 | 4 |
//!
//! Two multiples let a failover double an aggregator's share. A commit keeps at most one, so each row frees the space of
//! the row above it in time. The difference in the last row keeps a copy that each commit would delete from returning.

use crate::cluster::ClusterState;
use crate::ids::{RoundId, RoundSet, Version};
use crate::leader::aggregators::{Aggregator, Aggregators};
use crate::leader::capacity::SliceCosts;
use crate::slice_memory::RoundSize;

/// A refused opening is repeated more often than this.
const REFUSAL_TIMEOUT_MS: u64 = 1000;

/// Its value is the multiple below which the round loses its surplus copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::leader) enum Priority {
    Latest = 2,
    Pinned = 3,
    Other = 4,
}

/// Returns the latest kept round, and the one that has its frozen tensors and files.
pub(in crate::leader) fn collect_latest_rounds(state: &ClusterState) -> RoundSet {
    let Some(latest) = state.get_latest_kept_round() else { return RoundSet::new() };
    let model = state.find_model(latest);
    [Some(latest), model.get_frozen_round()].into_iter().flatten().map(|RoundId(id)| id).collect()
}

/// Returns the members of `rounds` for each priority, the highest first.
pub(in crate::leader) fn split_by_priority(state: &ClusterState, rounds: &RoundSet) -> [(Priority, RoundSet); 3] {
    let latest = collect_latest_rounds(state) & rounds;
    let pinned = (state.collect_pinned_rounds() & rounds) - &latest;
    let others = rounds - &latest - &pinned;
    [(Priority::Latest, latest), (Priority::Pinned, pinned), (Priority::Other, others)]
}

#[derive(Default)]
pub(in crate::leader) struct DiskReserve {
    /// The space of a slice and its replica in the predicted round, and the state that predicts it.
    predicted: (u64, Version),
    /// The same in the round that was last live or requested.
    requested_bytes: u64,
    /// Until when a round waits for the space of surplus copies.
    blocked_until: u64,
    /// That of the live round, or else of the predicted one.
    pub round_size: RoundSize,
    slice_count: usize,
    share_count: usize,
}

impl SliceCosts {
    fn count_peak_bytes(&self) -> u64 {
        self.owner_bytes + self.replica_bytes
    }
}

impl DiskReserve {
    pub fn update_costs(&mut self, state: &ClusterState, aggregators: &Aggregators) {
        self.slice_count = state.shards.len();
        self.share_count = self.slice_count.div_ceil(aggregators.count_matching(Aggregator::can_store).max(1));
        if let Some(costs) = &aggregators.replica_plan.costs {
            (self.requested_bytes, self.round_size) = (costs.count_peak_bytes(), costs.round_size);
        } else if self.predicted.1 != state.version {
            let costs = SliceCosts::new(state, &state.predict_round());
            (self.predicted, self.round_size) = ((costs.count_peak_bytes(), state.version), costs.round_size);
        }
    }

    pub fn record_request(&mut self, costs: &SliceCosts) {
        self.requested_bytes = costs.count_peak_bytes();
    }

    /// Records that a round with `costs` waits for disk space.
    pub fn record_refusal(&mut self, costs: &SliceCosts, now: u64) {
        self.record_request(costs);
        self.blocked_until = now + REFUSAL_TIMEOUT_MS;
    }

    pub fn clear_refusal(&mut self) {
        self.blocked_until = 0;
    }

    /// Returns the space of an even share of the predicted round.
    pub fn count_next_round_bytes(&self) -> u64 {
        self.share_count as u64 * self.predicted.0
    }

    fn get_share_count(&self, aggregator: &Aggregator) -> usize {
        self.share_count.max(aggregator.slices.len())
    }

    fn count_free_bytes(&self, aggregator: &Aggregator, multiple: u64, now: u64) -> Option<u64> {
        let slice_count = multiple * self.get_share_count(aggregator) as u64;
        // A round that waits may need the space of any disk that cannot hold all of it.
        let blocked_count = if now < self.blocked_until { 2 * self.slice_count as u64 } else { 0 };
        let reserved_bytes = slice_count.max(blocked_count).saturating_mul(self.requested_bytes.max(self.predicted.0));
        aggregator.resources.as_ref()?.disk_available_bytes.checked_sub(reserved_bytes)
    }

    /// Returns the space of `aggregator` for further third copies of rounds with `priority`.
    pub fn count_usable_bytes(&self, aggregator: &Aggregator, priority: Priority, now: u64) -> u64 {
        self.count_free_bytes(aggregator, priority as u64 + u64::from(priority == Priority::Other), now).unwrap_or(0)
    }

    /// Returns whether `aggregator` must give up its surplus copies of rounds with `priority`.
    pub fn is_space_needed(&self, aggregator: &Aggregator, priority: Priority, now: u64) -> bool {
        aggregator.are_copies_counted() && self.count_free_bytes(aggregator, priority as u64, now).is_none()
    }
}
