//! Deletes surplus copies from the disks that have less than their `DiskReserve`, one round at a time and the oldest first.
//! The holders that keep their copies read them before.

use super::list_surplus_copies;
use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode};
use crate::feature_version::FeatureVersion;
use crate::ids::RoundId;
use crate::leader::Leader;
use crate::leader::aggregators::{Aggregator, AggregatorIndex};
use crate::leader::capacity::SliceCosts;
use crate::leader::copies::{Priority, ThirdCopies, count_expected_copies, split_by_priority};
use crate::leader::placement::Shares;
use crate::settings::MIN_COPY_COUNT;
use crate::sum_name::SumKey;

const MAX_OPENING_DELAY_MS: u64 = 5000;

impl Leader {
    /// Returns whether `round`, which was refused with `error`, may fit without the surplus copies.
    pub(in crate::leader) fn can_reclaim_space(&self, state: &ClusterState, round: &Round, error: &Error) -> bool {
        if error.code != ErrorCode::DiskFull || !state.has_feature_version(FeatureVersion::V7) {
            return false;
        }
        let (aggregators, third_copies) = (&self.aggregators, &self.replication.third_copies);
        let count_reclaimable_bytes = |index: AggregatorIndex| {
            let is_queued = third_copies.has_queued_copies(index);
            let ordered_bytes = if is_queued { aggregators[index].count_ordered_repair_bytes() } else { 0 };
            third_copies.counts.count_surplus_bytes(index) + ordered_bytes
        };
        let mut shares = Shares::new(aggregators, SliceCosts::new(state, round), Aggregator::can_store);
        shares.add_available_bytes(count_reclaimable_bytes);
        let has_reclaimable_bytes = shares.entries.iter().any(|share| count_reclaimable_bytes(share.index) > 0);
        // `Shares` overestimates slices of uneven sizes.
        let may_fit = || shares.costs.uneven_slice_bytes.is_some() || shares.can_hold_slices(state.shards.len());
        has_reclaimable_bytes && (self.cold.count_unchecked_rounds(aggregators) > 0 || may_fit())
    }

    /// Returns the round whose surplus copies are deleted next.
    fn choose_reclaimed_round(&self, state: &ClusterState) -> Option<(RoundId, Priority)> {
        let (ThirdCopies { counts, reserve, .. }, now) = (&self.replication.third_copies, self.clock.get_now());
        let mut rounds = counts
            .collect_surplus_rounds(|index| reserve.is_space_needed(&self.aggregators[index], Priority::Other, now));
        // The owners of a live step need their copies of its base.
        if let Some(inputs) = self.live.as_ref().and_then(|live| live.step_inputs.as_ref()) {
            rounds.remove(inputs.name.round.0);
        }
        if rounds.is_empty() || !state.has_feature_version(FeatureVersion::V7) || self.aggregators.is_any_unknown() {
            return None;
        }
        split_by_priority(state, &rounds).into_iter().rev().find_map(|(priority, rounds)| {
            let is_space_needed = |index| reserve.is_space_needed(&self.aggregators[index], priority, now);
            Some((RoundId((rounds & counts.collect_surplus_rounds(is_space_needed)).min()?), priority))
        })
    }

    /// Returns a round with two copies whose quarantined files would otherwise wait for a third, which may not fit.
    fn find_quarantined_round(&self, state: &ClusterState) -> Option<RoundId> {
        let keys = self.aggregators.iterate_entries().filter(|(_, entry)| entry.is_up()).flat_map(|(_, entry)| {
            entry.cold.quarantined_keys.iter().filter(|key| entry.replaced_sums.binary_search(key).is_err())
        });
        let rounds = self.replication.third_copies.counts.get_two_copy_rounds();
        let round = keys.map(|key| key.name.round).filter(|round| rounds.contains(round.0)).min()?;
        (count_expected_copies(state, &self.aggregators, Aggregator::can_store) > MIN_COPY_COUNT).then_some(round)
    }

    pub(super) fn has_verified_round(&self, holder: &Aggregator, round: RoundId) -> bool {
        holder.are_copies_counted() && [holder.cold.verified_round, self.surplus.round_to_verify] == [Some(round); 2]
    }

    /// Returns whether a round that fits should open only once surplus copies have left space for its failover. The loss
    /// of an aggregator turns third copies into second ones, which stay.
    pub(in crate::leader) fn is_failover_space_awaited(&mut self, state: &ClusterState, round: &Round) -> bool {
        let (ThirdCopies { counts, reserve, .. }, now) = (&mut self.replication.third_copies, self.clock.get_now());
        if !counts.has_surplus_copies() || !state.has_feature_version(FeatureVersion::V7) {
            return false;
        }
        reserve.record_request(&SliceCosts::new(state, round));
        let is_space_needed = |index| reserve.is_space_needed(&self.aggregators[index], Priority::Latest, now);
        !counts.collect_surplus_rounds(is_space_needed).is_empty()
            && now < *self.surplus.opening_delayed_since.get_or_insert(now) + MAX_OPENING_DELAY_MS
    }

    /// Returns the copies to delete now.
    pub(super) fn reclaim_space(&mut self, state: &ClusterState) -> Vec<(AggregatorIndex, SumKey)> {
        let now = self.clock.get_now();
        if let Some(costs) = self.aggregators.replica_plan.costs.as_ref().filter(|_| self.is_round_waiting_for_space())
        {
            self.replication.third_copies.reserve.record_refusal(costs, now);
        }
        self.surplus.opening_delayed_since.take_if(|_| self.live.is_some());
        let chosen = self.choose_reclaimed_round(state);
        let round_to_verify = chosen.map(|(round, _)| round).or_else(|| self.find_quarantined_round(state));
        if std::mem::replace(&mut self.surplus.round_to_verify, round_to_verify) != round_to_verify {
            self.aggregators.mark_all_assignments_changed();
        }
        let Some((round, priority)) = chosen else { return Vec::new() };
        let hot_manifest = state.rounds.get(&round).and_then(|round| round.get_manifest());
        let Some(manifest) = hot_manifest.or_else(|| self.cold.find_verified_manifest(round)) else {
            return Vec::new();
        };
        let is_verified = |holder: &Aggregator| self.has_verified_round(holder, round);
        let reserve = &self.replication.third_copies.reserve;
        let copies = list_surplus_copies(manifest, &self.aggregators, is_verified).into_iter();
        let needed = copies.filter(|(_, copy)| reserve.is_space_needed(&self.aggregators[copy.holder], priority, now));
        needed.map(|(key, copy)| (copy.holder, key)).collect()
    }
}
