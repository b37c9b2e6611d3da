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
//!
//! A round or a repair that waits for more space than that sets a `Demand`, which precedes every row.

use std::collections::BTreeMap;

use crate::cluster::ClusterState;
use crate::ids::{RoundId, RoundSet, Version};
use crate::leader::aggregators::{Aggregator, AggregatorIndex, Aggregators};
use crate::leader::capacity::SliceCosts;

/// A waiting opening is repeated, and a blocked repair is tried again, more often than this.
const DEMAND_TIMEOUT_MS: u64 = 2500;

/// Its value is the multiple below which the round loses its surplus copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::leader) enum Priority {
    /// Only a `Demand` counts.
    Demanded = 0,
    Latest = 2,
    Pinned = 3,
    Other = 4,
}

/// Returns `rounds`, and the rounds that have their frozen tensors and files.
fn add_frozen_rounds(state: &ClusterState, rounds: RoundSet) -> RoundSet {
    let mut names = Vec::from_iter(rounds.iter().map(|id| (state.find_model_name(RoundId(id)), RoundId(id))));
    names.dedup_by_key(|(name, _)| *name);
    rounds
        | RoundSet::from_iter(names.into_iter().filter_map(|(_, id)| Some(state.find_model(id).get_frozen_round()?.0)))
}

/// Returns the rounds that a reader of the latest kept round needs.
pub(in crate::leader) fn collect_latest_rounds(state: &ClusterState) -> RoundSet {
    add_frozen_rounds(state, state.get_latest_kept_round().iter().map(|id| id.0).collect())
}

/// Returns the rounds that readers of the latest and the pinned rounds need.
pub(in crate::leader) fn collect_priority_rounds(state: &ClusterState) -> RoundSet {
    collect_latest_rounds(state) | add_frozen_rounds(state, state.collect_pinned_rounds())
}

/// Returns the members of `rounds` for each priority, the highest first. Many rounds may refer to one with frozen tensors or
/// files, and all of them are newer, so it counts as pinned.
pub(in crate::leader) fn split_by_priority(state: &ClusterState, rounds: &RoundSet) -> [(Priority, RoundSet); 3] {
    let latest = collect_latest_rounds(state) & rounds;
    let pinned = ((state.collect_pinned_rounds() | state.collect_frozen_rounds()) & rounds) - &latest;
    let others = rounds - &latest - &pinned;
    [(Priority::Latest, latest), (Priority::Pinned, pinned), (Priority::Other, others)]
}

/// The free space that each aggregator must have, so that a round or repairs can proceed.
pub(in crate::leader) type Demand = BTreeMap<AggregatorIndex, u64>;

/// A value that lapses unless it is set again.
pub(in crate::leader) struct Expiring<T> {
    value: Option<T>,
    expires_at: u64,
}

impl<T> Default for Expiring<T> {
    fn default() -> Self {
        Self { value: None, expires_at: 0 }
    }
}

impl<T> Expiring<T> {
    pub fn set_value(&mut self, value: Option<T>, now: u64) {
        *self = Self { value, expires_at: now + DEMAND_TIMEOUT_MS };
    }

    pub fn get_value(&self, now: u64) -> Option<&T> {
        self.value.as_ref().filter(|_| now < self.expires_at)
    }
}

/// The space of one round's average slice and its replica.
#[derive(Clone, Copy, Default)]
struct RoundSpace {
    slice_bytes: u64,
    slice_count: usize,
}

impl RoundSpace {
    fn new(costs: &SliceCosts) -> Self {
        Self { slice_bytes: costs.count_peak_bytes() / costs.slice_count.max(1) as u64, slice_count: costs.slice_count }
    }
}

#[derive(Default)]
pub(in crate::leader) struct DiskReserve {
    /// The predicted round, and the state that predicts it.
    predicted: (RoundSpace, Version),
    pub predicted_step_base: Option<RoundId>,
    /// The round that is live, or that fits and is about to open.
    requested: Expiring<RoundSpace>,
    pub round_demand: Demand,
    /// With the space that its moves leave on their destinations.
    pub repair_demand: Expiring<(Demand, u64)>,
    /// The slices of the current model, and the aggregators that can store them.
    slice_count: usize,
    aggregator_count: usize,
}

impl DiskReserve {
    pub fn update_costs(&mut self, state: &ClusterState, aggregators: &Aggregators, now: u64) {
        self.slice_count = state.shards.len();
        self.aggregator_count = aggregators.count_matching(Aggregator::can_store);
        if let Some(costs) = &aggregators.replica_plan.costs {
            self.record_request(costs, now);
        }
        // Each offer changes the version during a round.
        let is_current = self.predicted.1 == state.version
            || aggregators.replica_plan.costs.is_some() && self.predicted.1 != Version::default();
        if !is_current {
            let costs = SliceCosts::new(state, &state.predict_round());
            (self.predicted, self.predicted_step_base) =
                ((RoundSpace::new(&costs), state.version), costs.get_step_base());
        }
    }

    pub fn record_request(&mut self, costs: &SliceCosts, now: u64) {
        self.requested.set_value(Some(RoundSpace::new(costs)), now);
    }

    fn count_share_bytes(&self, round: RoundSpace, owned_count: usize) -> u64 {
        let owned_count = (owned_count * round.slice_count).div_ceil(self.slice_count.max(1));
        round.slice_bytes * round.slice_count.div_ceil(self.aggregator_count.max(1)).max(owned_count) as u64
    }

    /// Returns the space of an even share of the predicted round.
    pub fn count_next_round_bytes(&self) -> u64 {
        self.count_share_bytes(self.predicted.0, 0)
    }

    /// A round that waits precedes the repairs.
    pub fn get_demand(&self, now: u64) -> Option<&Demand> {
        Some(&self.round_demand)
            .filter(|demand| !demand.is_empty())
            .or(self.repair_demand.get_value(now).map(|it| &it.0))
    }

    fn count_reserved_bytes(&self, aggregators: &Aggregators, index: AggregatorIndex, multiple: u64, now: u64) -> u64 {
        let rounds = self.requested.get_value(now).into_iter().chain([&self.predicted.0]);
        let share_bytes = rounds.map(|&round| self.count_share_bytes(round, aggregators[index].slices.len())).max();
        let demanded_bytes = self.get_demand(now).and_then(|demand| demand.get(&index)).copied();
        multiple.saturating_mul(share_bytes.unwrap_or(0)).max(demanded_bytes.unwrap_or(0))
    }

    /// Returns the space of `index` for further copies of rounds with `priority`.
    pub fn count_usable_bytes(
        &self,
        aggregators: &Aggregators,
        index: AggregatorIndex,
        priority: Priority,
        now: u64,
    ) -> u64 {
        let multiple = priority as u64 + u64::from(priority == Priority::Other);
        let mut reserved_bytes = self.count_reserved_bytes(aggregators, index, multiple, now);
        if let Some(&(_, byte_count)) = self.repair_demand.get_value(now).filter(|_| self.round_demand.is_empty()) {
            reserved_bytes = reserved_bytes.max(aggregators.count_repair_reserve(index, byte_count));
        }
        aggregators[index].get_free_bytes().unwrap_or(0).saturating_sub(reserved_bytes)
    }

    /// Returns the aggregators that must give up their redundant copies of rounds with `priority`, in ascending order.
    pub fn list_full_disks(&self, aggregators: &Aggregators, priority: Priority, now: u64) -> Vec<AggregatorIndex> {
        let is_full = |&(index, entry): &(AggregatorIndex, &Aggregator)| {
            entry.are_copies_counted()
                && entry.get_free_bytes().unwrap_or(0)
                    < self.count_reserved_bytes(aggregators, index, priority as u64, now)
        };
        aggregators.iterate_entries().filter(is_full).map(|(index, _)| index).collect()
    }
}
