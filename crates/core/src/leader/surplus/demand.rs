//! Decides whether a round fits beside two copies of the kept rounds, and which space it then needs on each disk.
//!
//! A round needs space for each slice in two failure domains. So if the disks have enough in all and it does not fit, one
//! domain has too much of that space. That domain then receives the slices that it lacks, and the others delete theirs.

use std::collections::BTreeMap;

use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode};
use crate::failure_domain::get_failure_domain;
use crate::feature_version::FeatureVersion;
use crate::leader::Leader;
use crate::leader::aggregators::{Aggregator, AggregatorIndex};
use crate::leader::capacity::SliceCosts;
use crate::leader::copies::{Demand, Priority, Usage};
use crate::leader::retention::needs_disk_space;
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;

/// How often the predicted round is checked, while none is live.
const CHECK_INTERVAL_MS: u64 = 1000;
const MAX_OPENING_DELAY_MS: u64 = 5000;
/// The moved space is distributed in at most this many parts.
const MAX_STEP_COUNT: u64 = 1024;

/// The disk space of a failure domain's working aggregators, once the surplus copies are deleted.
#[derive(Default)]
pub(in crate::leader) struct DomainSpace {
    pub free_bytes: BTreeMap<AggregatorIndex, u64>,
    /// The size of the replicated slices that it lacks, as far as they can move to it.
    pub movable_bytes: u64,
}

impl DomainSpace {
    pub fn count_free_bytes(&self) -> u128 {
        self.free_bytes.values().copied().map(u128::from).sum()
    }
}

impl Leader {
    /// Returns the space of the copies on `index` that are not surplus.
    fn count_required_bytes(&self, index: AggregatorIndex) -> u64 {
        let counts = &self.replication.third_copies.counts;
        counts.count_bytes(Usage::Stored, index) - counts.count_bytes(Usage::Surplus, index)
    }

    pub(in crate::leader) fn list_domain_spaces(&self, state: &ClusterState) -> Vec<DomainSpace> {
        let (aggregators, counts) = (&self.aggregators, &self.replication.third_copies.counts);
        let (mut domains, mut held_bytes) = (BTreeMap::<_, DomainSpace>::new(), BTreeMap::<_, u64>::new());
        for (index, entry) in aggregators.iterate_entries().filter(|(_, entry)| entry.are_copies_counted()) {
            let domain = get_failure_domain(&entry.spec);
            *held_bytes.entry(domain).or_default() += self.count_required_bytes(index);
            let orders = entry.iterate_ordered_repairs().filter(|sum| aggregators.is_replicated(sum.key, sum.digest));
            let ordered_bytes: u64 = orders.map(|sum| sum.byte_count + SUM_FILE_OVERHEAD_BYTES).sum();
            let surplus_bytes = ordered_bytes + counts.count_bytes(Usage::Surplus, index);
            if entry.can_store() {
                let free_bytes = entry.get_granted_bytes().saturating_add(surplus_bytes);
                domains.entry(domain).or_default().free_bytes.insert(index, free_bytes);
            }
        }
        if state.has_feature_version(FeatureVersion::V8) {
            let kept_bytes = held_bytes.values().sum::<u64>() / 2;
            domains.iter_mut().for_each(|(name, it)| it.movable_bytes = kept_bytes.saturating_sub(held_bytes[name]));
        }
        domains.into_values().collect()
    }

    /// Returns the demand with which deletions and moves make a round with `costs` fit, if they can.
    fn plan_round_space(&self, state: &ClusterState, costs: &SliceCosts) -> Option<Demand> {
        let mut domains = self.list_domain_spaces(state);
        domains.sort_by_key(DomainSpace::count_free_bytes);
        let (mut largest, round_bytes) = (domains.pop()?, costs.count_max_bytes());
        let other_bytes = domains.iter().map(DomainSpace::count_free_bytes).sum();
        let mut others = BTreeMap::from_iter(domains.into_iter().flat_map(|domain| domain.free_bytes));
        let build_demand = |others: &Demand, largest: &Demand| {
            let demand =
                Demand::from_iter(others.iter().chain(largest).map(|(&it, &bytes)| (it, bytes.min(round_bytes))));
            self.can_hold_round(costs, Aggregator::can_store, |index| demand[&index]).then_some(demand)
        };
        if let Some(demand) = build_demand(&others, &largest.free_bytes) {
            return Some(demand);
        }
        let excess_bytes = largest.count_free_bytes().saturating_sub(other_bytes) / 2;
        let excess_bytes = excess_bytes - excess_bytes % u128::from(costs.replica_bytes);
        let mut remaining_bytes = excess_bytes.min(largest.movable_bytes.into()) as u64;
        let step_bytes = costs.replica_bytes * (1 + remaining_bytes / costs.replica_bytes / MAX_STEP_COUNT);
        let mut stored_bytes =
            BTreeMap::from_iter(others.keys().map(|&index| (index, self.count_required_bytes(index))));
        while remaining_bytes > 0 {
            stored_bytes.retain(|_, byte_count| *byte_count > 0);
            let Some((source, stored)) = stored_bytes.iter_mut().min_by_key(|(index, _)| others[index]) else { break };
            let destination = largest.free_bytes.values_mut().max()?;
            // Space below a whole slice would be of no use to the source.
            let byte_count =
                (step_bytes - others[source] % step_bytes).min(remaining_bytes).min(*stored).min(*destination);
            *others.get_mut(source)? += byte_count;
            [stored, destination, &mut remaining_bytes].into_iter().for_each(|bytes| *bytes -= byte_count);
        }
        let mut demand = build_demand(&others, &largest.free_bytes)?;
        // It is unknown which of them have the slices that can move.
        demand.extend(others.into_keys().map(|index| (index, round_bytes)));
        Some(demand)
    }

    /// Returns whether `round`, which was refused with `error`, fits after deletions and moves, or whether that is unknown.
    pub(in crate::leader) fn can_reclaim_space(&self, state: &ClusterState, round: &Round, error: &Error) -> bool {
        let has_candidates = |demand: Demand| {
            let is_full = |(index, bytes): &(_, u64)| self.aggregators[*index].get_free_bytes() < Some(*bytes);
            let full = Vec::from_iter(demand.into_iter().filter(is_full).map(|(index, _)| index));
            let counts = &self.replication.third_copies.counts;
            // Third copies that are ordered give up their space too.
            full.is_empty()
                || !counts.collect_rounds(Usage::Stored, full).is_empty() && !self.is_demand_exhausted(state)
        };
        error.code == ErrorCode::DiskFull
            && state.has_feature_version(FeatureVersion::V7)
            && (!self.cold.are_counts_current(&self.aggregators)
                || self.plan_round_space(state, &SliceCosts::new(state, round)).is_some_and(has_candidates))
    }

    /// Starts what makes `round` fit, which was refused with `error`. Returns a description, or `None` if nothing does.
    pub(in crate::leader) fn request_space(
        &mut self,
        state: &ClusterState,
        round: &Round,
        error: &Error,
    ) -> Option<&'static str> {
        let now = self.clock.get_now();
        if error.code != ErrorCode::DiskFull {
            return None;
        }
        let (is_reclaiming, costs) = (self.can_reclaim_space(state, round, error), SliceCosts::new(state, round));
        if is_reclaiming || self.plan_round_space(state, &costs).is_some() {
            self.surplus.waiting_costs.set_value(Some(costs), now);
        }
        if is_reclaiming {
            return Some("copies of kept rounds are being deleted or moved to free disk space");
        }
        if needs_disk_space(state, error) && self.request_moves_to_holders(state, round) {
            return Some("slices are moving to the aggregators that hold the round's base");
        }
        if needs_disk_space(state, error) {
            self.surplus.refusal.set_value(Some(()), now);
        }
        None
    }

    /// Sets the demand of the live round if that waits for space, or else of a requested or the predicted one.
    pub(super) fn update_round_demand(&mut self, state: &ClusterState) {
        let now = self.clock.get_now();
        if self.live.is_some() {
            (self.surplus.waiting_costs, self.surplus.opening_delayed_since) = Default::default();
        } else if now >= self.surplus.next_check_at && self.has_current_reports(state) {
            self.surplus.next_check_at = now + CHECK_INTERVAL_MS;
            let round = state.predict_round();
            let is_requested = self.surplus.waiting_costs.get_value(now + CHECK_INTERVAL_MS).is_some();
            if !is_requested && let Err(error) = self.check_capacity(state, &round) {
                self.update_copy_counts(state);
                self.request_space(state, &round, &error);
            }
        }
        let live_costs = self.aggregators.replica_plan.costs.as_ref().filter(|_| self.is_round_waiting_for_space());
        let is_waiting = |costs: &&SliceCosts| {
            !self.can_hold_round(costs, Aggregator::can_store, |index| self.aggregators[index].get_granted_bytes())
        };
        let costs = live_costs.or(self.surplus.waiting_costs.get_value(now).filter(is_waiting)).cloned();
        self.replication.third_copies.reserve.round_demand = match costs {
            None => Demand::new(),
            Some(costs) => {
                self.update_copy_counts(state);
                let mut demand = self.plan_round_space(state, &costs).unwrap_or_default();
                // The placement of a live round is constrained by its sums, so it may need the space of any disk.
                if self.live.is_some() && self.replication.third_copies.counts.has_surplus_copies() {
                    demand.extend(self.aggregators.build_ring().into_iter().map(|it| (it, costs.count_max_bytes())));
                }
                demand
            }
        };
    }

    /// Returns whether a round that fits should open only once surplus copies have left space for its failover. The loss
    /// of an aggregator turns third copies into second ones, which stay.
    pub(in crate::leader) fn is_failover_space_awaited(&mut self, state: &ClusterState, round: &Round) -> bool {
        let (third_copies, now) = (&mut self.replication.third_copies, self.clock.get_now());
        if !third_copies.counts.has_surplus_copies() || !state.has_feature_version(FeatureVersion::V7) {
            return false;
        }
        third_copies.reserve.record_request(&SliceCosts::new(state, round), now);
        let full = third_copies.reserve.list_full_disks(&self.aggregators, Priority::Latest, now);
        !third_copies.counts.collect_rounds(Usage::Surplus, full).is_empty()
            && now < *self.surplus.opening_delayed_since.get_or_insert(now) + MAX_OPENING_DELAY_MS
    }
}
