//! Which aggregator gets the second copy of each slice's sums in the live round.

use std::collections::BTreeMap;

use super::{Shares, SizedPlanner};
use crate::ids::SliceIndex;
use crate::leader::aggregators::{Aggregator, AggregatorIndex, Aggregators};
use crate::leader::capacity::SliceCosts;
use crate::protocol::assignment::Replica;

#[derive(Default)]
pub(in crate::leader) struct ReplicaPlan {
    /// `None` between rounds.
    pub costs: Option<SliceCosts>,
    /// By slice. Empty until every aggregator has reported to this leader or has timed out.
    destinations: Vec<Option<AggregatorIndex>>,
    /// The aggregators that could store when the plan was made.
    ring: Vec<AggregatorIndex>,
    /// Those of them that were excluded.
    excluded: Vec<AggregatorIndex>,
    pub is_outdated: bool,
    /// A slice with a working owner has no replica.
    pub is_incomplete: bool,
}

impl ReplicaPlan {
    pub fn get_destination(&self, slice: SliceIndex) -> Option<AggregatorIndex> {
        self.destinations.get(slice.0 as usize).copied().flatten()
    }
}

impl Aggregators {
    /// Follows the changes of owners and of working aggregators. A replica stays where it is unless it must move, or
    /// an aggregator has joined and the disks have space for the sums that the move leaves behind.
    pub(in crate::leader) fn plan_replicas(&mut self, costs: SliceCosts) {
        let (ring, plan) = (self.build_ring(), &self.replica_plan);
        let excluded = Vec::from_iter(ring.iter().copied().filter(|&index| self[index].is_excluded()));
        if self.is_any_unknown()
            || (self.is_awaiting_failover() && !plan.destinations.is_empty())
            || (ring == plan.ring && excluded == plan.excluded && !plan.is_outdated && !plan.is_incomplete)
        {
            return;
        }
        let shares = Shares::new(self, costs.clone(), Aggregator::can_store);
        let (destinations, is_incomplete) = match SizedPlanner::new(self, &shares)
            .and_then(|planner| planner.plan_placement())
        {
            Some(placement) => {
                let slices = placement.into_iter().zip(&self.owners);
                (
                    slices.map(|([planned, replica], &owner)| (owner == Some(planned)).then_some(replica)).collect(),
                    false,
                )
            }
            None => self.choose_replicas(&ring, &shares),
        };
        if destinations != plan.destinations {
            self.mark_all_assignments_changed();
        }
        let mut counts = BTreeMap::new();
        destinations.iter().flatten().for_each(|&index| *counts.entry(index).or_default() += 1);
        for (index, aggregator) in self.iterate_entries_mut() {
            aggregator.replica_count = counts.get(&index).copied().unwrap_or(0);
        }
        self.replica_plan =
            ReplicaPlan { costs: Some(costs), destinations, ring, excluded, is_outdated: false, is_incomplete };
    }

    /// Returns each slice's replica, and whether a slice with a working owner has none.
    fn choose_replicas(&self, ring: &[AggregatorIndex], shares: &Shares) -> (Vec<Option<AggregatorIndex>>, bool) {
        let plan = &self.replica_plan;
        let find_position = |index: Option<AggregatorIndex>| ring.binary_search(&index?).ok();
        let get_domain = |position: usize| shares.entries[position].domain_index;
        let owners: Vec<_> = self.owners.iter().copied().map(find_position).collect();
        let has_joined = ring.iter().any(|index| plan.ring.binary_search(index).is_err());
        let is_rebalanced = has_joined && self.has_failover_space();

        let mut replicas = vec![None; owners.len()];
        let mut counts = vec![0; ring.len()];
        for (slice, &previous) in plan.destinations.iter().enumerate().filter(|_| !is_rebalanced) {
            if let (Some(owner), Some(replica)) = (owners[slice], find_position(previous))
                && get_domain(owner) != get_domain(replica)
                && !self[ring[replica]].is_excluded()
                && Some(counts[replica]) < shares.count_replica_slots(replica, 0)
            {
                replicas[slice] = Some(replica);
                counts[replica] += 1;
            }
        }
        let mut quotas = counts.clone();
        shares.distribute_replicas(&mut quotas);

        let mut is_incomplete = false;
        // Only one failure domain can be left with both slices and quota, so a rejected partner stays unsuitable.
        let mut partners = 0..owners.len();
        for (slice, &owner) in owners.iter().enumerate() {
            let Some(owner) = owner.filter(|_| replicas[slice].is_none()) else { continue };
            let is_remote = |position| get_domain(position) != get_domain(owner);
            let has_quota = |&position: &usize| counts[position] < quotas[position];
            let is_candidate = |index| find_position(Some(index)).filter(has_quota).is_some_and(is_remote);
            let chosen = self.choose_destination(ring, ring[owner], SliceIndex(slice as u32), 0, is_candidate);
            if let Some(position) = find_position(chosen) {
                replicas[slice] = Some(position);
                counts[position] += 1;
            } else if let Some(local) = (0..ring.len()).find(has_quota)
                && let Some(partner) = partners
                    .find(|&other| owners[other].is_some_and(is_remote) && replicas[other].is_some_and(is_remote))
            {
                replicas[slice] = replicas[partner].replace(local);
                counts[local] += 1;
            } else {
                is_incomplete = true;
            }
        }

        (replicas.into_iter().map(|position| Some(ring[position?])).collect(), is_incomplete)
    }

    /// An incomplete plan for other aggregators or owners than the current ones proves nothing.
    pub(super) fn lacks_replica_space(&self) -> bool {
        let plan = &self.replica_plan;
        plan.is_incomplete && !plan.is_outdated && plan.ring == self.build_ring()
    }

    /// Returns the replicas to which `owner` may forward its sums before they are ordered.
    pub(in crate::leader) fn list_replicas(&self, owner: &Aggregator) -> Vec<Replica> {
        let describe_replica = |&slice: &SliceIndex| {
            let index = self
                .replica_plan
                .get_destination(slice)
                .filter(|&index| self.can_hold_all_checkpoints(&self[index]))?;
            let spec = &self[index].spec;
            Some(Replica { slice, node: spec.name.clone(), address: spec.private_address.clone() })
        };
        owner.slices.iter().filter_map(describe_replica).collect()
    }

    pub(in crate::leader) fn count_reserved_bytes(&self, aggregator: &Aggregator) -> u64 {
        self.replica_plan.costs.as_ref().map_or(0, |costs| {
            aggregator.slices.len() as u64 * costs.owner_bytes + aggregator.replica_count as u64 * costs.replica_bytes
        })
    }

    /// Returns the disk space that neither the slices nor the replicas of `aggregator` need in the live round.
    pub(in crate::leader) fn count_unreserved_bytes(&self, aggregator: &Aggregator) -> u64 {
        let available_bytes = aggregator.resources.as_ref().map_or(0, |resources| resources.disk_available_bytes);
        available_bytes.saturating_sub(self.count_reserved_bytes(aggregator))
    }

    /// Returns the disk space that stays free, so that a failure can double the share of `aggregator`. Repairs and
    /// later checkpoints could not give it back: no sum is deleted while the log may count on it.
    fn count_failover_bytes(&self, aggregator: &Aggregator) -> u64 {
        self.count_reserved_bytes(aggregator).min(self.count_unreserved_bytes(aggregator))
    }

    fn has_failover_space(&self) -> bool {
        let lacks_space = |entry: &Aggregator| self.count_unreserved_bytes(entry) < self.count_reserved_bytes(entry);
        self.count_matching(|entry| entry.can_store() && lacks_space(entry)) == 0
    }

    /// Returns whether an owner has stopped working, and the round may not fit without it. Until it returns or its
    /// slices move, no copy takes space that the plan has not reserved.
    pub(in crate::leader) fn is_awaiting_failover(&self) -> bool {
        self.count_matching(|entry| !entry.slices.is_empty() && !entry.can_store()) > 0 && !self.has_failover_space()
    }

    pub(in crate::leader) fn count_spare_bytes(&self, aggregator: &Aggregator) -> u64 {
        self.count_unreserved_bytes(aggregator) - self.count_failover_bytes(aggregator)
    }

    /// Returns the disk space for copies of the checkpoints after the next one. The fold and the spool get the rest of
    /// the spare space: if both counted on it, later sums could leave no space for the one whose acceptance frees some.
    pub(in crate::leader) fn count_lookahead_bytes(&self, aggregator: &Aggregator) -> u64 {
        self.count_max_lookahead_bytes(aggregator).min(self.count_spare_bytes(aggregator) / 2)
    }

    fn count_max_lookahead_bytes(&self, aggregator: &Aggregator) -> u64 {
        self.replica_plan.costs.as_ref().map_or(0, |costs| aggregator.replica_count as u64 * costs.lookahead_bytes)
    }

    pub(in crate::leader) fn can_hold_all_checkpoints(&self, aggregator: &Aggregator) -> bool {
        self.count_lookahead_bytes(aggregator) == self.count_max_lookahead_bytes(aggregator)
    }

    /// Returns the disk space that the fold of `aggregator` must leave free, besides that for the replicas that it expects.
    pub(in crate::leader) fn count_surplus_replica_bytes(&self, aggregator: &Aggregator) -> u64 {
        let surplus_count = aggregator.replica_count.saturating_sub(aggregator.slices.len());
        self.replica_plan.costs.as_ref().map_or(0, |costs| surplus_count as u64 * costs.replica_bytes)
            + self.count_lookahead_bytes(aggregator)
            + self.count_failover_bytes(aggregator)
    }
}
