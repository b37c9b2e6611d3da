//! Frees space on the disks that have less than their `DiskReserve`, one round at a time and the oldest first. The holders
//! that keep their copies read them before.
//!
//! Two leaders may choose different copies of one slice. So a copy justifies a deletion only once its holder has applied a
//! version of this leader's term, after which it ignores the assignments of earlier leaders. Before feature version 8,
//! a copy justifies only the deletion of those after it in `SliceHolders::holders`, an order that all leaders share.

use std::collections::BTreeMap;

use super::{SliceHolders, SurplusDeletion, iterate_slice_holders};
use crate::cluster::{Acceptance, ClusterState};
use crate::digest::Digest;
use crate::failure_domain::{are_independent, get_failure_domain};
use crate::feature_version::FeatureVersion;
use crate::ids::{RoundId, RoundSet};
use crate::leader::Leader;
use crate::leader::aggregators::{Aggregator, AggregatorIndex, OVERLOAD_TIMEOUT_MS, compute_hash};
use crate::leader::capacity::SliceCosts;
use crate::leader::cold::compute_fingerprint;
use crate::leader::copies::{Priority, Usage, split_by_priority};
use crate::sum_name::SumKey;

const MOVE_RETRY_DELAY_MS: u64 = 2 * OVERLOAD_TIMEOUT_MS;

/// The space for moved copies on each aggregator.
type Destinations = BTreeMap<AggregatorIndex, u64>;

impl Leader {
    pub(super) fn has_verified_round(&self, holder: &Aggregator, round: RoundId) -> bool {
        holder.are_copies_counted() && [holder.cold.verified_round, self.surplus.round_to_verify] == [Some(round); 2]
    }

    fn list_full_disks(&self, priority: Priority) -> Vec<AggregatorIndex> {
        self.replication.third_copies.reserve.list_full_disks(&self.aggregators, priority, self.clock.get_now())
    }

    fn list_destinations(&self, state: &ClusterState) -> Destinations {
        let (reserve, now) = (&self.replication.third_copies.reserve, self.clock.get_now());
        let can_move = state.has_feature_version(FeatureVersion::V8) && reserve.get_demand(now).is_some();
        let can_receive = |entry: &Aggregator| can_move && entry.can_own() && entry.sums.len() < entry.get_sum_limit();
        let working = self.aggregators.iterate_entries().filter(|(_, entry)| can_receive(entry));
        let count_bytes = |index| reserve.count_usable_bytes(&self.aggregators, index, Priority::Demanded, now);
        working.map(|(index, _)| (index, count_bytes(index))).filter(|&(_, byte_count)| byte_count > 0).collect()
    }

    /// Returns the rounds that have a copy on a `Demand`'s full disk, and of which a destination's domain lacks a slice.
    fn collect_movable_rounds(&self, state: &ClusterState) -> RoundSet {
        let (aggregators, counts) = (&self.aggregators, &self.replication.third_copies.counts);
        let stored = counts.collect_rounds(Usage::Stored, self.list_full_disks(Priority::Demanded));
        let destinations = self.list_destinations(state).into_keys();
        let domains = BTreeMap::from_iter(destinations.map(|it| (get_failure_domain(&aggregators[it].spec), it)));
        domains.into_values().fold(RoundSet::new(), |union, destination| {
            let is_neighbor = |entry: &Aggregator| !are_independent(&entry.spec, &aggregators[destination].spec);
            let neighbors = aggregators.iterate_entries().filter(|(_, entry)| is_neighbor(entry)).map(|(it, _)| it);
            union | (&stored - counts.collect_rounds(Usage::Complete, neighbors))
        })
    }

    /// Returns whether a round has a demand, and nothing is left to delete or move for it.
    pub(super) fn is_demand_exhausted(&self, state: &ClusterState) -> bool {
        let third_copies = &self.replication.third_copies;
        let redundant =
            || third_copies.counts.collect_rounds(Usage::Redundant, self.list_full_disks(Priority::Demanded));
        !third_copies.reserve.round_demand.is_empty()
            && self.surplus.exhausted.1 == self.hash_reclaim_inputs(state)
            && (redundant() | self.collect_movable_rounds(state)).is_subset(&self.surplus.exhausted.0)
    }

    /// Hashes all that can give an exhausted round a copy to delete or move.
    fn hash_reclaim_inputs(&self, state: &ClusterState) -> u64 {
        let full = [Priority::Demanded, Priority::Latest, Priority::Pinned, Priority::Other]
            .map(|it| self.list_full_disks(it));
        let sizes = Vec::from_iter(self.list_destinations(state).into_iter().map(|(it, bytes)| (it, bytes.ilog2())));
        let versions = (
            state.kept_changed_at,
            state.has_feature_version(FeatureVersion::V8),
            self.find_next_step_base(),
            self.surplus.stalled_moves.0.is_empty(),
        );
        compute_hash((compute_fingerprint(&self.aggregators), versions, &self.aggregators.owners, full, sizes))
    }

    /// Returns the round whose copies are deleted or moved next. Every deletion precedes the moves.
    fn choose_reclaimed_round(&self, state: &ClusterState) -> Option<(RoundId, Priority)> {
        let counts = &self.replication.third_copies.counts;
        let mut skipped = self.surplus.exhausted.0.clone();
        // The owners of a live step need their copies of its base.
        skipped.extend(self.live.as_ref().and_then(|live| Some(live.step_inputs.as_ref()?.name.round.0)));
        let mut demanded = counts.collect_rounds(Usage::Redundant, self.list_full_disks(Priority::Demanded));
        if !state.has_feature_version(FeatureVersion::V8) {
            demanded.clear();
        }
        let collect_rounds =
            |priority| (counts.collect_rounds(Usage::Surplus, self.list_full_disks(priority)) | &demanded) - &skipped;
        let mut priorities = split_by_priority(state, &collect_rounds(Priority::Other)).into_iter().rev();
        let deletable =
            priorities.find_map(|(priority, rounds)| Some(((rounds & collect_rounds(priority)).min()?, priority)));
        let find_movable = || Some(((self.collect_movable_rounds(state) - &skipped).min()?, Priority::Demanded));
        deletable.or_else(find_movable).map(|(round, priority)| (RoundId(round), priority))
    }

    fn find_next_step_base(&self) -> Option<RoundId> {
        let waiting_costs = self.surplus.waiting_costs.get_value(self.clock.get_now());
        waiting_costs.map_or(self.replication.third_copies.reserve.predicted_step_base, SliceCosts::get_step_base)
    }

    /// The next step would copy its base back to the owners of its slices.
    fn is_step_input(&self, key: SumKey, holder: AggregatorIndex) -> bool {
        Some(key.name.round) == self.find_next_step_base()
            && self.aggregators.owners.get(key.slice.0 as usize) == Some(&Some(holder))
    }

    /// Returns the copies of `manifest` to delete, which the copies of the holders that are trusted justify.
    fn plan_deletions(
        &self,
        state: &ClusterState,
        manifest: &Acceptance,
        priority: Priority,
        is_trusted: impl Fn(&Aggregator) -> bool,
    ) -> Vec<(AggregatorIndex, SumKey)> {
        let (full_disks, mut deletions) =
            ([Priority::Demanded, priority].map(|it| self.list_full_disks(it)), Vec::new());
        let has_free_choice = state.has_feature_version(FeatureVersion::V8);
        for mut slice in iterate_slice_holders(manifest, &self.aggregators) {
            let (key, surplus_holders) = (slice.key, slice.list_surplus_holders());
            // Other copies than the surplus ones go only for a demand. That keeps the disks as even as the rounds left them.
            for (full, is_demanded) in full_disks.iter().zip([true, false]) {
                let can_delete = |slice: &SliceHolders, holder: AggregatorIndex| {
                    let is_earlier =
                        |other| slice.holders.iter().take_while(|&&it| it != holder).any(|&it| it == other);
                    let is_evidence = |other| if has_free_choice { other != holder } else { is_earlier(other) };
                    full.binary_search(&holder).is_ok()
                        && (surplus_holders.contains(&holder) || is_demanded && !self.is_step_input(key, holder))
                        && slice.is_redundant(holder)
                        && slice.has_pair(is_evidence)
                };
                // The choice does not depend on which holder has finished its verification first.
                let holders = slice.remove_holders(can_delete);
                if slice.has_pair(|index| is_trusted(&self.aggregators[index])) {
                    deletions.extend(holders.into_iter().map(|holder| (holder, key)));
                }
            }
        }
        deletions
    }

    /// Returns the copies to make, so that a `Demand`'s full disks can delete theirs.
    fn plan_moves(&self, state: &ClusterState, manifest: &Acceptance) -> Vec<(AggregatorIndex, SumKey, Digest)> {
        let (aggregators, mut destinations) = (&self.aggregators, self.list_destinations(state));
        let (full, mut moves) = (self.list_full_disks(Priority::Demanded), Vec::new());
        let running = BTreeMap::from_iter(self.surplus.moves.iter().map(|&(index, key, _)| (key, index)));
        let mut slices =
            Vec::from_iter(iterate_slice_holders(manifest, aggregators).filter(SliceHolders::is_replicated));
        slices.sort_by_key(|slice| !running.contains_key(&slice.key));
        for slice @ &SliceHolders { key, digest, file_bytes, .. } in &slices {
            let is_source = |&holder: &AggregatorIndex| full.contains(&holder) && !self.is_step_input(key, holder);
            let sources = slice.holders.iter().copied().filter(is_source);
            if sources.clone().next().is_none() || sources.clone().any(|holder| slice.is_redundant(holder)) {
                continue;
            }
            let candidates = destinations.iter_mut().filter(|(index, free_bytes)| {
                **free_bytes >= file_bytes
                    && aggregators.is_in_new_domain(**index, key, digest)
                    && !self.surplus.stalled_moves.0.contains(&(**index, key))
            });
            if let Some((&index, free_bytes)) = candidates.max_by_key(|it| (running.get(&key) == Some(it.0), *it.1)) {
                *free_bytes -= file_bytes;
                moves.push((index, key, digest));
            }
        }
        moves
    }

    /// Sets moves aside that deliver nothing, so that other destinations and rounds get their turn.
    fn review_moves(&mut self) {
        let (SurplusDeletion { moves, moved_at, stalled_moves, .. }, now) = (&mut self.surplus, self.clock.get_now());
        *moved_at = moves.iter().map(|&(index, ..)| self.aggregators[index].copied_at).fold(*moved_at, u64::max);
        if !moves.is_empty() && now >= *moved_at + OVERLOAD_TIMEOUT_MS {
            stalled_moves.0.extend(moves.iter().map(|&(index, key, _)| (index, key)));
            stalled_moves.1 = now;
        } else if now >= stalled_moves.1 + MOVE_RETRY_DELAY_MS {
            stalled_moves.0.clear();
        }
    }

    /// Chooses the round to verify and its moves, and returns the copies to delete now.
    pub(super) fn reclaim_space(&mut self, state: &ClusterState) -> Vec<(AggregatorIndex, SumKey)> {
        self.review_moves();
        let (mut round_to_verify, mut deletions, mut moves) = (None, Vec::new(), Vec::new());
        let is_needed = state.has_feature_version(FeatureVersion::V7)
            && !self.aggregators.is_any_unknown()
            && !self.list_full_disks(Priority::Other).is_empty();
        if is_needed {
            self.update_copy_counts(state);
            let hash = self.hash_reclaim_inputs(state);
            if self.surplus.exhausted.1 != hash {
                self.surplus.exhausted = (RoundSet::new(), hash);
            }
        }
        let fence = self.surplus.first_version.filter(|_| state.has_feature_version(FeatureVersion::V8));
        while is_needed && let Some((round, priority)) = self.choose_reclaimed_round(state) {
            if Some(state.version) <= fence {
                self.propose_new_version();
                self.surplus.round_to_verify = None;
                return Vec::new();
            }
            let hot_manifest = state.rounds.get(&round).and_then(|round| round.get_manifest());
            if let Some(manifest) = hot_manifest.or_else(|| self.cold.find_verified_manifest(round)) {
                let has_deletions = !self.plan_deletions(state, manifest, priority, |_| true).is_empty();
                // The moves of a round continue while the first of its moved copies are deleted.
                if !has_deletions || self.surplus.moves.iter().any(|(_, key, _)| key.name.round == round) {
                    moves = self.plan_moves(state, manifest);
                }
                if !has_deletions && moves.is_empty() {
                    self.surplus.exhausted.0.insert(round.0);
                    continue;
                }
                let is_trusted =
                    |it: &Aggregator| self.has_verified_round(it, round) && Some(it.applied_version) > fence;
                deletions = self.plan_deletions(state, manifest, priority, is_trusted);
            }
            round_to_verify = Some(round);
            break;
        }
        let round_to_verify = round_to_verify.or_else(|| self.find_quarantined_round(state));
        if std::mem::replace(&mut self.surplus.round_to_verify, round_to_verify) != round_to_verify {
            self.aggregators.mark_all_assignments_changed();
            self.aggregators.is_inventory_changed = true;
        }
        moves.sort_unstable_by_key(|&(_, key, _)| key);
        if self.surplus.moves != moves {
            (self.surplus.moves, self.surplus.moved_at) = (moves, self.clock.get_now());
            self.aggregators.is_inventory_changed = true;
        }
        deletions
    }
}
