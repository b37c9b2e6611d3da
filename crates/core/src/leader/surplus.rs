//! Deletes surplus copies: third copies, and those that repair leaves when a lost aggregator returns. `reclaim` does so
//! ahead of need. If still no round can open, an aggregator that has returned without its copies receives them again, and
//! all surplus copies are deleted.
//!
//! The holders of a slice have one order for all leaders: those that its manifest names, and then the others by name.
//! A copy is deleted only if two earlier ones count. Orders from different views therefore never delete the first copies.
//!
//! Also deletes the files that aggregators have quarantined, once they are replaced. If no round can open otherwise, one
//! copy that has just been verified is enough, because the disks may have no space for the repair.

mod reclaim;

use std::collections::BTreeMap;

use super::aggregators::{Aggregator, AggregatorIndex, Aggregators, SumCopy};
use super::copies::{count_expected_copies, iterate_digests};
use super::retention::needs_disk_space;
use super::{Leader, ProposalId};
use crate::cluster::{Acceptance, ClusterState};
use crate::digest::Digest;
use crate::failure_domain::has_independent_pair;
use crate::feature_version::FeatureVersion;
use crate::ids::{NodeName, RoundId};
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;
use crate::settings::MIN_COPY_COUNT;
use crate::sum_name::SumKey;

const CHECK_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct SurplusDeletion {
    /// An opening has lacked disk space since the last check.
    pub is_opening_refused: bool,
    /// A verification was requested, and surplus copies are deleted once it has ended.
    pub is_running: bool,
    /// The copies to make while it runs, each of which turns a repair's copy into a surplus one.
    pub missing_copies: Vec<(AggregatorIndex, SumKey, Digest)>,
    /// The round that the aggregators read, so that its surplus copies or quarantined files can be deleted.
    pub round_to_verify: Option<RoundId>,
    /// Since when the next round has waited for the space of a failover.
    opening_delayed_since: Option<u64>,
    next_check_at: u64,
}

/// Returns each slice with the holders that its manifest names.
fn iterate_recorded_holders(manifest: &Acceptance) -> impl Iterator<Item = ((SumKey, Digest), [&NodeName; 2])> {
    let recorded = manifest
        .iterate_sums()
        .flat_map(|sum| sum.slices.iter().map(|copies| copies.holders.map(|index| &sum.holders[index as usize].node)));
    iterate_digests(manifest).zip(recorded)
}

/// Returns the replicated slices that a holder of the manifest lacks, and has space for.
pub(super) fn list_missing_copies(
    manifest: &Acceptance,
    aggregators: &Aggregators,
) -> Vec<(AggregatorIndex, SumKey, Digest)> {
    let mut missing = Vec::new();
    for ((key, digest), recorded_names) in iterate_recorded_holders(manifest) {
        let Some(copy) = aggregators.iterate_valid_copies(key, digest).next() else { continue };
        let is_missing = |&index: &AggregatorIndex| {
            let holder = &aggregators[index];
            holder.can_own()
                && !holder.sums.contains(&key)
                && aggregators.count_spare_bytes(holder) >= copy.byte_count + SUM_FILE_OVERHEAD_BYTES
                && aggregators.is_replicated(key, digest)
        };
        let indexes = recorded_names.into_iter().filter_map(|name| aggregators.find_index(name));
        missing.extend(indexes.filter(is_missing).map(|index| (index, key, digest)));
    }
    missing
}

/// Returns whether a deletion of surplus copies has anything to do for `manifest`.
pub(super) fn has_misplaced_copies(manifest: &Acceptance, aggregators: &Aggregators) -> bool {
    !list_surplus_copies(manifest, aggregators, |_| true).is_empty()
        || !list_missing_copies(manifest, aggregators).is_empty()
}

/// Returns the copies that follow two others in different failure domains, for whose holders `is_verified` holds.
pub(super) fn list_surplus_copies(
    manifest: &Acceptance,
    aggregators: &Aggregators,
    is_verified: impl Fn(&Aggregator) -> bool,
) -> Vec<(SumKey, SumCopy)> {
    let mut surplus = Vec::new();
    for ((key, digest), recorded_names) in iterate_recorded_holders(manifest) {
        let get_holder = |copy: &SumCopy| &aggregators[copy.holder];
        let mut copies = Vec::from_iter(aggregators.iterate_valid_copies(key, digest));
        copies.retain(|copy| get_holder(copy).are_copies_counted());
        copies
            .sort_by_key(|copy| (!recorded_names.contains(&&get_holder(copy).spec.name), &get_holder(copy).spec.name));
        while let Some(last) = copies.pop()
            && has_independent_pair(copies.iter().map(get_holder).filter(|it| is_verified(it)).map(|it| &it.spec))
        {
            surplus.push((key, last));
        }
    }
    surplus
}

/// Returns the quarantined files that wait for a repair from a counted copy, while none is ordered.
fn list_unrepaired_files(manifest: &Acceptance, aggregators: &Aggregators) -> Vec<(AggregatorIndex, SumKey)> {
    let mut files = Vec::new();
    let iterate_entries = || aggregators.iterate_entries().filter(|(_, entry)| entry.is_up());
    for (index, keeper) in iterate_entries().filter(|(_, entry)| !entry.cold.quarantined_keys.is_empty()) {
        let is_unrepaired = |&(key, digest): &(SumKey, Digest)| {
            keeper.has_quarantined(key)
                && aggregators.iterate_valid_copies(key, digest).any(|it| aggregators[it.holder].are_copies_counted())
                && iterate_entries().all(|(_, entry)| entry.copies.iter().all(|order| order.sum.key != key))
        };
        files.extend(iterate_digests(manifest).filter(is_unrepaired).map(|(key, _)| (index, key)));
    }
    files
}

impl Leader {
    /// Returns whether the quarantined file of `key` on `keeper` cannot be the last copy of a sum that the log counts on.
    fn is_sum_replaced(&self, state: &ClusterState, keeper: &Aggregator, key: SumKey) -> bool {
        // Its sites still have their updates, and the round may need the space to compute it again.
        let is_unaccepted = state.get_live_round().is_some_and(|round| {
            round.shape.round == key.name.round
                && round.acceptance.iter().flat_map(Acceptance::iterate_names).all(|name| name != key.name)
                && !self.proposals_in_flight.contains(&ProposalId::Accept)
        });
        // Two copies that remain of three must be read first, because neither was the source of a replacement.
        let expected_count = match state.get_live_round() {
            Some(round) if round.shape.round == key.name.round => MIN_COPY_COUNT,
            _ if keeper.sums.contains(&key) => MIN_COPY_COUNT,
            _ => count_expected_copies(state, &self.aggregators, Aggregator::can_store),
        };
        let is_verified = |holder: &Aggregator| holder.are_copies_counted() && !holder.is_verifying();
        let is_complete = |digest| {
            let holders = self.aggregators.iterate_valid_copies(key, digest).map(|it| &self.aggregators[it.holder]);
            let verified = holders.filter(|holder| self.has_verified_round(holder, key.name.round));
            self.aggregators.count_copy_domains(key, digest) >= expected_count
                || has_independent_pair(verified.map(|holder| &holder.spec))
        };
        let mut copies = self.aggregators.iterate_copies(key);
        is_unaccepted || copies.any(|it| is_verified(&self.aggregators[it.holder]) && is_complete(it.digest))
    }

    /// An order lasts until the file is gone, because a cold round may be listed for only one tick.
    fn order_quarantine_deletion(&mut self, state: &ClusterState, forced_files: &[(AggregatorIndex, SumKey)]) {
        let list_keys = |(index, entry): (AggregatorIndex, &Aggregator)| {
            let is_deletable = |&key: &SumKey| {
                let is_ordered = entry.replaced_sums.binary_search(&key).is_ok();
                entry.is_up()
                    && (is_ordered || forced_files.contains(&(index, key)) || self.is_sum_replaced(state, entry, key))
            };
            (index, Vec::from_iter(entry.cold.quarantined_keys.iter().copied().filter(is_deletable)))
        };
        for (index, keys) in Vec::from_iter(self.aggregators.iterate_entries().map(list_keys)) {
            self.aggregators[index].set_replaced_sums(keys);
        }
    }

    pub(super) fn order_surplus_deletion(&mut self, state: &ClusterState) {
        let mut forced_files = Vec::new();
        let (now, mut orders) = (self.clock.get_now(), BTreeMap::<_, Vec<_>>::new());
        self.surplus.missing_copies.clear();
        let mut deletions = self.reclaim_space(state);
        if self.live.is_some() || self.aggregators.is_any_unknown() {
            self.surplus.is_running = false;
        } else if self.surplus.is_running || now >= self.surplus.next_check_at {
            self.surplus.next_check_at = now + CHECK_INTERVAL_MS;
            let (mut copies, mut missing_copies, mut files) = (Vec::new(), Vec::new(), Vec::new());
            for manifest in
                state.iterate_hot_results().map(|(_, manifest)| manifest).chain(self.cold.get_repair_batch())
            {
                if self.surplus.is_running {
                    copies.extend(list_surplus_copies(manifest, &self.aggregators, |_| true));
                }
                files.extend(list_unrepaired_files(manifest, &self.aggregators));
                missing_copies.extend(list_missing_copies(manifest, &self.aggregators));
            }
            let is_opening_refused = std::mem::take(&mut self.surplus.is_opening_refused);
            // The verification makes the cold rounds unchecked.
            let is_checking = self.surplus.is_running && self.cold.count_unchecked_rounds(&self.aggregators) > 0;
            let has_surplus_copies = self.replication.third_copies.counts.has_surplus_copies()
                && (self.surplus.is_running || !state.has_feature_version(FeatureVersion::V7));
            if copies.is_empty()
                && !has_surplus_copies
                && missing_copies.is_empty()
                && files.is_empty()
                && self.cold.findings.misplaced_rounds.is_empty()
                && !is_checking
            {
                self.surplus.is_running = false;
            } else if !self.surplus.is_running {
                if self.has_current_reports(state) && (is_opening_refused || self.lacks_space_for_next_round(state)) {
                    self.surplus.is_running = true;
                    self.aggregators.request_verification(None);
                }
            } else if self.aggregators.describe_unverified_copies(None).is_none() {
                deletions = copies.into_iter().map(|(key, copy)| (copy.holder, key)).collect();
                (self.surplus.missing_copies, forced_files) = (missing_copies, files);
            }
        }
        deletions.into_iter().for_each(|(index, key)| orders.entry(index).or_default().push(key));
        for (index, aggregator) in self.aggregators.iterate_entries_mut() {
            aggregator.set_surplus_sums(orders.remove(&index).unwrap_or_default());
        }
        self.order_quarantine_deletion(state, &forced_files);
    }

    fn lacks_space_for_next_round(&self, state: &ClusterState) -> bool {
        let round = state.predict_round();
        let result = self.check_capacity(state, &round);
        result.is_err_and(|error| needs_disk_space(state, &error) && !self.can_reclaim_space(state, &round, &error))
    }
}
