//! Checks, repairs, third copies and downloads of cold rounds, whose copies the leader does not keep in memory.
//!
//! The assignments list a few batches of cold rounds. Aggregators index and report those like hot rounds, and the
//! leader keeps only what was wrong with each. Any event that can cost a copy makes every cold round unchecked again.

mod findings;
mod prefetch;
mod reads;

use std::hash::{DefaultHasher, Hash, Hasher};

use findings::{Finding, Findings};
pub(super) use prefetch::has_scheduled_bases;
pub use prefetch::list_requested_cold_rounds;
use reads::ColdReads;

use super::Leader;
use super::aggregators::{Aggregator, AggregatorIndex, Aggregators};
use super::copies::{CopyCounts, ThirdCopies, collect_priority_rounds, iterate_digests};
use crate::cluster::{Acceptance, ClusterState};
use crate::digest::Digest;
use crate::error::{Error, ErrorCode, Result};
use crate::ids::{RoundId, RoundSet};
use crate::sum_name::{SumKey, SumName};

/// While all is checked, a batch is checked again this often, which finds files that were deleted by hand.
const RECHECK_INTERVAL_MS: u64 = 10_000;
/// A batch waits this long for an aggregator with a failing disk, and for its first or next copy order.
const BATCH_TIMEOUT_MS: u64 = 1000;

/// Consecutive members of a set of rounds. Batches advance from the newest round to the oldest, and start over.
#[derive(Default)]
struct Batch {
    manifests: Vec<Acceptance>,
    /// The oldest round of the last batch.
    position: Option<RoundId>,
    loaded_at: u64,
    /// The next batch, while the coordinator reads its records.
    awaited_rounds: Vec<RoundId>,
}

impl Batch {
    fn load_next(&mut self, state: &ClusterState, candidates: &RoundSet, now: u64) {
        let mut rounds = candidates.iter();
        if let Some(position) = self.position.filter(|position| candidates.min() < Some(position.0)) {
            rounds.advance_back_to(position.0 - 1);
        }
        let ids: Vec<_> = rounds.rev().take(state.get_batch_round_count()).map(RoundId).collect();
        if !ids.iter().all(|&id| state.history.is_in_memory(id)) {
            self.awaited_rounds = ids;
            return;
        }
        self.manifests = ids.iter().filter_map(|&id| state.load_manifest(id)).collect();
        (self.position, self.loaded_at) = (ids.last().copied(), now);
    }

    fn is_reported(&self, aggregators: &Aggregators, now: u64) -> bool {
        let is_overdue = now >= self.loaded_at + BATCH_TIMEOUT_MS;
        let rounds: RoundSet = self.manifests.iter().map(|manifest| manifest.name.round.0).collect();
        let mut entries = aggregators.iterate_entries().map(|(_, entry)| entry).filter(|entry| entry.is_up());
        let has_reported = |entry: &Aggregator| {
            rounds.is_subset(&entry.cold.indexed_rounds) && !aggregators.may_follow_earlier_leader(entry)
        };
        !rounds.is_empty() && entries.all(|entry| has_reported(entry) || is_overdue && entry.has_disk_failed())
    }
}

#[derive(Default)]
pub(super) struct ColdMonitor {
    pub findings: Findings,
    pub reads: ColdReads,
    /// The slices of the repair batch that lack a copy and have a source.
    pub repairs: Vec<(SumKey, Digest)>,
    /// What the assignments list.
    pub listed_results: Vec<SumName>,
    /// The cold kept rounds at the last `sync_rounds`.
    kept: RoundSet,
    unchecked: RoundSet,
    /// `unchecked` has rounds whose counts precede a change of the fingerprint, or that have none.
    has_outdated_counts: bool,
    /// The fingerprint to which `unchecked` and `findings` refer.
    fingerprint: u64,
    /// The last fingerprint with which every round was replicated, and those rounds. An aggregator that was only late
    /// restores it. A round leaves it when it is listed under another fingerprint, which any count or change of it needs.
    replicated: Option<(u64, RoundSet)>,
    check_batch: Batch,
    repair_batch: Batch,
    /// Since when the repair batch has been reported and has had no copy order.
    repair_idle_since: u64,
    /// Empty while `repair_batch` is not.
    third_copy_batch: Batch,
    is_third_copy_batch_reported: bool,
    /// A batch that could not get all its third copies delays the next one until then.
    next_third_copy_batch_at: u64,
    /// The round that the aggregators verify before a deletion.
    verified_batch: Batch,
    is_verified_batch_reported: bool,
    /// The base of the live round.
    base: Option<Acceptance>,
}

/// Hashes all that decides which copies of kept rounds exist and count.
pub(super) fn compute_fingerprint(aggregators: &Aggregators) -> u64 {
    let mut hasher = DefaultHasher::new();
    for (_, entry) in aggregators.iterate_entries().filter(|(_, entry)| entry.is_up()) {
        (&entry.holder, entry.is_draining, entry.has_disk_failed()).hash(&mut hasher);
        // A verification reads the files that exist, so only a check finds those that do not.
        (entry.cold.lost_sum_count, entry.verification_id).hash(&mut hasher);
    }
    hasher.finish()
}

impl ColdMonitor {
    fn get_batches(&self) -> [&Batch; 4] {
        [&self.check_batch, &self.repair_batch, &self.third_copy_batch, &self.verified_batch]
    }

    fn get_batches_mut(&mut self) -> [&mut Batch; 4] {
        [&mut self.check_batch, &mut self.repair_batch, &mut self.third_copy_batch, &mut self.verified_batch]
    }

    fn iterate_awaited_rounds(&self) -> impl Iterator<Item = RoundId> {
        self.get_batches().into_iter().flat_map(|batch| &batch.awaited_rounds).copied()
    }

    /// Returns the reported rounds that are listed for their third copies.
    pub fn get_third_copy_batch(&self) -> &[Acceptance] {
        if self.is_third_copy_batch_reported { &self.third_copy_batch.manifests } else { &[] }
    }

    /// Returns the manifest of the round to verify, once the aggregators have reported it.
    pub fn find_verified_manifest(&self, round: RoundId) -> Option<&Acceptance> {
        self.verified_batch.manifests.iter().find(|it| self.is_verified_batch_reported && it.name.round == round)
    }

    pub fn count_verified_round(&mut self, aggregators: &Aggregators, counts: &mut CopyCounts) {
        if self.is_verified_batch_reported {
            self.findings.check_rounds(self.verified_batch.manifests.clone(), aggregators, counts);
        }
    }

    /// Returns the rounds whose copies are unknown.
    pub fn get_unchecked_rounds(&self, aggregators: &Aggregators) -> &RoundSet {
        if self.fingerprint == compute_fingerprint(aggregators) { &self.unchecked } else { &self.kept }
    }

    pub fn count_unchecked_rounds(&self, aggregators: &Aggregators) -> u64 {
        self.get_unchecked_rounds(aggregators).len()
    }

    /// Returns whether `CopyCounts` is current. A round that is unchecked only since its eviction keeps its last count.
    pub fn are_counts_current(&self, aggregators: &Aggregators) -> bool {
        self.kept.is_empty() || !self.has_outdated_counts && self.fingerprint == compute_fingerprint(aggregators)
    }

    pub fn describe_unchecked_rounds(&self, aggregators: &Aggregators) -> Option<String> {
        let round_count = self.count_unchecked_rounds(aggregators);
        (round_count > 0).then(|| format!("the leader is still checking the copies of {round_count} older rounds"))
    }

    /// Refuses to remove an aggregator that has, or may have, the last copy of a cold round's slice.
    pub fn check_removal(&self, aggregators: &Aggregators, index: AggregatorIndex) -> Result<()> {
        if let Some(message) = self.describe_unchecked_rounds(aggregators) {
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        let is_at_risk = |finding| match finding {
            Finding::Unreadable => aggregators[index].may_have_unreported_sum(),
            _ => finding == Finding::LastCopy(index),
        };
        let Some(round) = self.findings.collect_rounds(is_at_risk).max() else { return Ok(()) };
        let message = format!(
            "{} may have the last copy of part of round {round}; drain it first, or use --force to give up that round",
            aggregators[index].spec.name
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Returns whether every cold slice that the aggregator has, or may have, is replicated without it.
    pub fn is_drained(&self, aggregators: &Aggregators, index: AggregatorIndex) -> bool {
        let is_required =
            |finding| aggregators[index].may_have_unreported_sum() || finding == Finding::RequiredCopy(index);
        self.count_unchecked_rounds(aggregators) == 0 && self.findings.collect_rounds(is_required).is_empty()
    }

    /// Follows evictions and deletions. The inventory still has the copies of a round that was just evicted.
    pub fn sync_rounds(&mut self, state: &ClusterState, aggregators: &Aggregators, counts: &mut CopyCounts) {
        let kept = &state.cold.kept;
        let mut evicted = kept - &self.kept;
        if !aggregators.is_any_unknown()
            && self.fingerprint == compute_fingerprint(aggregators)
            && evicted.len() <= 2 * state.get_batch_round_count() as u64
        {
            let find_manifest = |id| state.history.is_in_memory(id).then(|| state.load_manifest(id))?;
            let mut manifests = Vec::from_iter(evicted.iter().map(RoundId).filter_map(find_manifest));
            manifests.retain(|it| iterate_digests(it).all(|(key, digest)| aggregators.is_replicated(key, digest)));
            counts.count_rounds(&manifests, aggregators);
            evicted -= RoundSet::from_iter(manifests.iter().map(|manifest| manifest.name.round.0));
        }
        self.unchecked = (evicted | &self.unchecked) & kept;
        self.findings.remove_rounds(&(&self.kept - kept));
        for batch in self.get_batches_mut() {
            batch.manifests.retain(|manifest| kept.contains(manifest.name.round.0));
        }
        self.repairs.retain(|(key, _)| kept.contains(key.name.round.0));
        self.listed_results.retain(|name| kept.contains(name.round.0));
        self.kept.clone_from(kept);
    }

    fn advance_check(&mut self, state: &ClusterState, aggregators: &Aggregators, counts: &mut CopyCounts, now: u64) {
        let fingerprint = compute_fingerprint(aggregators);
        if let Some((replicated, rounds)) = &mut self.replicated
            && [self.fingerprint, fingerprint] != [*replicated; 2]
        {
            *rounds -= RoundSet::from_iter(self.listed_results.iter().map(|name| name.round.0));
        }
        if std::mem::replace(&mut self.fingerprint, fingerprint) != fingerprint {
            (self.findings, self.has_outdated_counts) = (Findings::default(), true);
            if let Some((_, rounds)) = self.replicated.as_ref().filter(|(replicated, _)| *replicated == fingerprint) {
                self.unchecked = &self.kept - rounds;
            } else {
                self.check_batch.position.take_if(|_| self.unchecked.is_empty());
                self.unchecked.clone_from(&self.kept);
            }
        }
        if self.check_batch.is_reported(aggregators, now) {
            let manifests = std::mem::take(&mut self.check_batch.manifests);
            self.unchecked -= self.findings.check_rounds(manifests, aggregators, counts);
        }
        self.has_outdated_counts &= !self.unchecked.is_empty();
        if self.unchecked.is_empty() && self.findings.is_empty() {
            self.replicated = Some((fingerprint, self.kept.clone()));
        } else {
            self.replicated.take_if(|(replicated, _)| *replicated == fingerprint);
        }
        if self.check_batch.manifests.is_empty() {
            if !self.unchecked.is_empty() {
                let (urgent, position) = (collect_priority_rounds(state) & &self.unchecked, self.check_batch.position);
                self.check_batch.load_next(state, if urgent.is_empty() { &self.unchecked } else { &urgent }, now);
                // The check of the other rounds continues where it was.
                if !urgent.is_empty() {
                    self.check_batch.position = position;
                }
            } else if now >= self.check_batch.loaded_at + RECHECK_INTERVAL_MS {
                self.check_batch.load_next(state, &self.kept, now);
            }
        }
    }

    fn advance_repair(&mut self, state: &ClusterState, aggregators: &Aggregators, counts: &mut CopyCounts, now: u64) {
        let batch = &mut self.repair_batch;
        let is_repairable = |&(key, digest): &(SumKey, Digest)| {
            !aggregators.is_replicated(key, digest) && aggregators.iterate_valid_copies(key, digest).next().is_some()
        };
        let mut orders = aggregators.iterate_entries().flat_map(|(_, entry)| &entry.copies);
        let is_reported = batch.is_reported(aggregators, now);
        if !is_reported
            || orders.any(|order| batch.manifests.iter().any(|it| it.name.round == order.sum.key.name.round))
        {
            self.repair_idle_since = now;
        }
        self.repairs.retain(|slice| is_reported && is_repairable(slice));
        if is_reported && self.repairs.is_empty() {
            self.repairs.extend(batch.manifests.iter().flat_map(iterate_digests).filter(is_repairable));
        }
        if is_reported && (self.repairs.is_empty() || now >= self.repair_idle_since + BATCH_TIMEOUT_MS) {
            (self.repairs, self.repair_idle_since) = (Vec::new(), now);
            self.findings.check_rounds(std::mem::take(&mut batch.manifests), aggregators, counts);
        }
        if batch.manifests.is_empty() && aggregators.can_replicate() {
            let rounds = self.findings.collect_rounds(|finding| finding == Finding::Repairable);
            batch.load_next(state, &rounds, now);
        }
    }

    fn advance_third_copies(
        &mut self,
        state: &ClusterState,
        aggregators: &Aggregators,
        copies: &mut ThirdCopies,
        now: u64,
    ) {
        let (batch, is_repairing) = (&mut self.third_copy_batch, !self.repair_batch.manifests.is_empty());
        self.is_third_copy_batch_reported = batch.is_reported(aggregators, now);
        if self.is_third_copy_batch_reported && (is_repairing || copies.is_batch_finished(&batch.manifests)) {
            let manifests = std::mem::take(&mut batch.manifests);
            let rounds = self.findings.check_rounds(manifests, aggregators, &mut copies.counts);
            if rounds.is_disjoint(copies.counts.get_two_copy_rounds()) {
                batch.position = None;
            } else {
                self.next_third_copy_batch_at = now + RECHECK_INTERVAL_MS;
            }
            self.is_third_copy_batch_reported = false;
        } else if batch.manifests.is_empty() && !is_repairing && now >= self.next_third_copy_batch_at {
            let waiting = copies.list_waiting_rounds(state, aggregators, now).into_iter();
            let rounds = waiting.map(|(_, rounds)| rounds & &self.kept).find(|rounds| !rounds.is_empty());
            rounds.into_iter().for_each(|rounds| batch.load_next(state, &rounds, now));
        }
    }

    fn list_round_to_verify(
        &mut self,
        state: &ClusterState,
        aggregators: &Aggregators,
        counts: &mut CopyCounts,
        round: Option<RoundId>,
        now: u64,
    ) {
        self.is_verified_batch_reported = self.verified_batch.is_reported(aggregators, now);
        self.count_verified_round(aggregators, counts);
        let (batch, round) = (&mut self.verified_batch, round.filter(|round| self.kept.contains(round.0)));
        if batch.manifests.first().map(|manifest| manifest.name.round) != round {
            (*batch, self.is_verified_batch_reported) = Default::default();
            batch.load_next(state, &round.iter().map(|round| round.0).collect(), now);
        }
    }
}

impl Leader {
    pub(super) fn advance_cold_rounds(&mut self, state: &ClusterState) {
        let (cold, aggregators, now) = (&mut self.cold, &mut self.aggregators, self.clock.get_now());
        let third_copies = &mut self.replication.third_copies;
        cold.get_batches_mut().into_iter().for_each(|batch| batch.awaited_rounds.clear());
        // An aggregator whose sums are unknown probably still has them.
        if !aggregators.is_any_unknown() {
            cold.advance_check(state, aggregators, &mut third_copies.counts, now);
            cold.advance_repair(state, aggregators, &mut third_copies.counts, now);
            cold.advance_third_copies(state, aggregators, third_copies, now);
            cold.list_round_to_verify(state, aggregators, &mut third_copies.counts, self.surplus.round_to_verify, now);
        }
        // The tick that follows the read must advance the batches again.
        aggregators.is_inventory_changed |= cold.iterate_awaited_rounds().next().is_some();
        cold.reads.remove_unneeded_rounds(&cold.kept, now);
        let base = state.get_live_round().and_then(|round| round.base).filter(|base| cold.kept.contains(base.0));
        if cold.base.as_ref().map(|manifest| manifest.name.round) != base {
            // The state has the manifest of a step's base. Any other base is listed once it is read.
            let is_step = state.get_live_round().is_some_and(|round| round.get_step_base().is_some());
            let loaded = base.filter(|&base| is_step || state.history.is_in_memory(base));
            aggregators.is_inventory_changed |= loaded != base;
            cold.base = loaded.and_then(|base| state.load_manifest(base));
        }
        let batches = cold.get_batches().into_iter().flat_map(|batch| &batch.manifests);
        let manifests = batches.chain(cold.reads.iterate_manifests()).chain(&cold.base);
        let listed_results: Vec<_> = manifests.flat_map(Acceptance::iterate_names).collect();
        if cold.listed_results != listed_results {
            cold.listed_results = listed_results;
            aggregators.mark_all_assignments_changed();
        }
    }
}
