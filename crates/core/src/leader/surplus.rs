//! Frees disk space by deleting copies that a slice can do without: third copies, and those that repair leaves when a lost
//! aggregator returns. A copy that it cannot do without moves to another disk first, if a round or a repair needs its space.
//!
//! `demand` decides how much space each disk must have, and `reclaim` which copies go. `quarantine` deletes damaged files.

mod demand;
mod quarantine;
mod reclaim;

use std::collections::{BTreeMap, BTreeSet};

use super::aggregators::{AggregatorIndex, Aggregators};
use super::capacity::SliceCosts;
use super::copies::{Expiring, iterate_digests};
use super::{Leader, ProposalId};
use crate::cluster::{Acceptance, ClusterState, Command};
use crate::digest::Digest;
use crate::failure_domain::has_independent_pair;
use crate::ids::{RoundId, RoundSet, Version};
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;
use crate::sum_name::SumKey;

#[derive(Default)]
pub(super) struct SurplusDeletion {
    /// The copies to make, each of which lets a full disk delete its own.
    pub moves: Vec<(AggregatorIndex, SumKey, Digest)>,
    /// When `moves` last changed, or one of their destinations received bytes.
    moved_at: u64,
    /// The moves that have timed out, and when the last of them did.
    stalled_moves: (BTreeSet<(AggregatorIndex, SumKey)>, u64),
    /// The round that the aggregators read, so that its surplus copies or quarantined files can be deleted.
    pub round_to_verify: Option<RoundId>,
    /// The round that waits to open, and would fit after deletions or moves.
    waiting_costs: Expiring<SliceCosts>,
    /// Set while a round cannot open, whichever copies are deleted or moved.
    refusal: Expiring<()>,
    /// The rounds that had no copy to delete or move, and the hash of the inputs of that finding.
    exhausted: (RoundSet, u64),
    /// The `compute_fingerprint` of the orders to delete quarantined files.
    fingerprint: u64,
    /// The state at this leader's first tick.
    first_version: Option<Version>,
    /// Since when the next round has waited for the space of a failover.
    opening_delayed_since: Option<u64>,
    next_check_at: u64,
}

/// The aggregators that have a copy of one slice, and whose copies count unless their deletion is pending.
#[derive(Clone)]
pub(super) struct SliceHolders<'a> {
    aggregators: &'a Aggregators,
    key: SumKey,
    digest: Digest,
    pub file_bytes: u64,
    /// In the same order for all leaders: those that the manifest names, and then the others by name.
    pub holders: Vec<AggregatorIndex>,
}

impl SliceHolders<'_> {
    /// Returns whether two failure domains have a copy that counts, on holders that are selected.
    fn has_pair(&self, is_selected: impl Fn(AggregatorIndex) -> bool) -> bool {
        let holders = self.holders.iter().filter(|&&index| is_selected(index)).map(|&index| &self.aggregators[index]);
        has_independent_pair(holders.filter(|holder| holder.is_copy_counted(self.key)).map(|holder| &holder.spec))
    }

    pub fn is_replicated(&self) -> bool {
        self.has_pair(|_| true)
    }

    pub fn is_redundant(&self, holder: AggregatorIndex) -> bool {
        self.has_pair(|other| other != holder)
    }

    /// Removes and returns the last holders for which `can_delete` holds, given those that remain.
    fn remove_holders(&mut self, can_delete: impl Fn(&Self, AggregatorIndex) -> bool) -> Vec<AggregatorIndex> {
        let mut removed = Vec::new();
        for position in (0..self.holders.len()).rev() {
            if can_delete(self, self.holders[position]) {
                removed.push(self.holders.remove(position));
            }
        }
        removed
    }

    /// Returns the holders that would delete their copies if all of them lacked space.
    pub fn list_surplus_holders(&self) -> Vec<AggregatorIndex> {
        self.clone().remove_holders(Self::is_redundant)
    }
}

pub(super) fn iterate_slice_holders<'a>(
    manifest: &'a Acceptance,
    aggregators: &'a Aggregators,
) -> impl Iterator<Item = SliceHolders<'a>> {
    let recorded = manifest
        .iterate_sums()
        .flat_map(|sum| sum.slices.iter().map(|copies| copies.holders.map(|index| &sum.holders[index as usize].node)));
    iterate_digests(manifest).zip(recorded).map(move |((key, digest), recorded_names)| {
        let copies = aggregators.iterate_valid_copies(key, digest);
        let file_bytes = copies.clone().next().map_or(0, |copy| copy.byte_count + SUM_FILE_OVERHEAD_BYTES);
        let mut holders = Vec::from_iter(copies.map(|copy| copy.holder));
        holders.retain(|&index| aggregators[index].are_copies_counted());
        let get_name = |index: AggregatorIndex| &aggregators[index].spec.name;
        holders.sort_by_key(|&index| (!recorded_names.contains(&get_name(index)), get_name(index)));
        SliceHolders { aggregators, key, digest, file_bytes, holders }
    })
}

impl Leader {
    pub(super) fn order_surplus_deletion(&mut self, state: &ClusterState) {
        self.surplus.first_version.get_or_insert(state.version);
        self.update_round_demand(state);
        let mut orders = BTreeMap::<_, Vec<_>>::new();
        self.reclaim_space(state).into_iter().for_each(|(index, key)| orders.entry(index).or_default().push(key));
        let has_orders = !orders.is_empty();
        for index in Vec::from_iter(self.aggregators.iterate_entries().map(|(index, _)| index)) {
            self.aggregators.set_surplus_sums(index, orders.remove(&index).unwrap_or_default());
        }
        if has_orders {
            self.cold.count_verified_round(&self.aggregators, &mut self.replication.third_copies.counts);
        }
        if self.aggregators.request_confirmations(state.version) {
            self.propose_new_version();
        }
        self.order_quarantine_deletion(state);
    }

    /// The entry changes nothing else.
    fn propose_new_version(&mut self) {
        self.propose(ProposalId::Expire, Command::ExpireRounds(Vec::new()));
    }
}
