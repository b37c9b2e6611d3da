//! Checks, repairs and downloads of cold rounds, whose copies the leader does not keep in memory.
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
use super::aggregators::{AggregatorIndex, Aggregators};
use super::copies::iterate_digests;
use super::surplus::has_misplaced_copies;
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
        !rounds.is_empty()
            && entries
                .all(|entry| rounds.is_subset(&entry.cold.indexed_rounds) || is_overdue && entry.has_disk_failed())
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
    /// The fingerprint to which `unchecked` and `findings` refer.
    fingerprint: u64,
    /// The last fingerprint with which every round was replicated, and those rounds. An aggregator that was only late
    /// restores it.
    replicated: Option<(u64, RoundSet)>,
    check_batch: Batch,
    repair_batch: Batch,
    /// Since when the repair batch has been reported and has had no copy order.
    repair_idle_since: u64,
    /// The base of the live round.
    base: Option<Acceptance>,
}

/// Hashes all that decides which copies of kept rounds exist and count.
fn compute_fingerprint(aggregators: &Aggregators) -> u64 {
    let mut hasher = DefaultHasher::new();
    for (_, entry) in aggregators.iterate_entries().filter(|(_, entry)| entry.is_up()) {
        (&entry.holder, entry.is_draining, entry.has_disk_failed()).hash(&mut hasher);
        // A verification reads the files that exist, so only a check finds those that do not.
        (entry.cold.lost_sum_count, entry.verification_id).hash(&mut hasher);
    }
    hasher.finish()
}

impl ColdMonitor {
    fn iterate_awaited_rounds(&self) -> impl Iterator<Item = RoundId> {
        self.check_batch.awaited_rounds.iter().chain(&self.repair_batch.awaited_rounds).copied()
    }

    pub fn get_repair_batch(&self) -> &[Acceptance] {
        &self.repair_batch.manifests
    }

    /// Returns how many rounds have copies that are unknown.
    pub fn count_unchecked_rounds(&self, aggregators: &Aggregators) -> u64 {
        if self.fingerprint == compute_fingerprint(aggregators) { self.unchecked.len() } else { self.kept.len() }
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
    pub fn sync_rounds(&mut self, state: &ClusterState, aggregators: &Aggregators) {
        let kept = &state.cold.kept;
        let mut evicted = kept - &self.kept;
        if !aggregators.is_any_unknown()
            && self.fingerprint == compute_fingerprint(aggregators)
            && evicted.len() <= 2 * state.get_batch_round_count() as u64
        {
            let is_replicated = |manifest: Acceptance| {
                iterate_digests(&manifest).all(|(key, digest)| aggregators.is_replicated(key, digest))
            };
            let find_manifest = |id| state.history.is_in_memory(id).then(|| state.load_manifest(id))?;
            evicted.retain(|id| !find_manifest(RoundId(id)).is_some_and(is_replicated));
        }
        self.unchecked = (evicted | &self.unchecked) & kept;
        self.findings.remove_rounds(&(&self.kept - kept));
        for batch in [&mut self.check_batch, &mut self.repair_batch] {
            batch.manifests.retain(|manifest| kept.contains(manifest.name.round.0));
        }
        self.repairs.retain(|(key, _)| kept.contains(key.name.round.0));
        self.listed_results.retain(|name| kept.contains(name.round.0));
        self.kept.clone_from(kept);
    }

    fn advance_check(&mut self, state: &ClusterState, aggregators: &Aggregators, now: u64) {
        let fingerprint = compute_fingerprint(aggregators);
        if std::mem::replace(&mut self.fingerprint, fingerprint) != fingerprint {
            self.findings = Findings::default();
            if let Some((_, rounds)) = self.replicated.as_ref().filter(|(replicated, _)| *replicated == fingerprint) {
                self.unchecked = &self.kept - rounds;
            } else {
                self.check_batch.position.take_if(|_| self.unchecked.is_empty());
                self.unchecked.clone_from(&self.kept);
            }
        }
        if self.check_batch.is_reported(aggregators, now) {
            self.unchecked -= self.findings.check_rounds(std::mem::take(&mut self.check_batch.manifests), aggregators);
        }
        if self.unchecked.is_empty() && self.findings.is_empty() {
            self.replicated = Some((fingerprint, self.kept.clone()));
        } else {
            self.replicated.take_if(|(replicated, _)| *replicated == fingerprint);
        }
        if self.check_batch.manifests.is_empty() {
            if !self.unchecked.is_empty() {
                self.check_batch.load_next(state, &self.unchecked, now);
            } else if now >= self.check_batch.loaded_at + RECHECK_INTERVAL_MS {
                self.check_batch.load_next(state, &self.kept, now);
            }
        }
    }

    /// With `deletes_surplus`, the batches also list the rounds that have surplus copies.
    fn advance_repair(&mut self, state: &ClusterState, aggregators: &Aggregators, deletes_surplus: bool, now: u64) {
        let batch = &mut self.repair_batch;
        let is_repairable = |&(key, digest): &(SumKey, Digest)| {
            !aggregators.is_replicated(key, digest) && aggregators.iterate_valid_copies(key, digest).next().is_some()
        };
        let mut orders = aggregators.iterate_entries().flat_map(|(_, entry)| &entry.copies);
        let is_reported = batch.is_reported(aggregators, now);
        if !is_reported || orders.any(|order| self.kept.contains(order.sum.key.name.round.0)) {
            self.repair_idle_since = now;
        }
        self.repairs.retain(|slice| is_reported && is_repairable(slice));
        if is_reported && self.repairs.is_empty() {
            self.repairs.extend(batch.manifests.iter().flat_map(iterate_digests).filter(is_repairable));
        }
        let has_surplus = |manifest| deletes_surplus && has_misplaced_copies(manifest, aggregators);
        let is_finished = self.repairs.is_empty() && !batch.manifests.iter().any(has_surplus);
        if is_reported && (is_finished || now >= self.repair_idle_since + BATCH_TIMEOUT_MS) {
            (self.repairs, self.repair_idle_since) = (Vec::new(), now);
            self.findings.check_rounds(std::mem::take(&mut batch.manifests), aggregators);
        }
        if batch.manifests.is_empty() && aggregators.can_replicate() {
            let mut rounds = self.findings.collect_rounds(|finding| finding == Finding::Repairable);
            if deletes_surplus {
                rounds |= &self.findings.surplus_rounds;
            }
            batch.load_next(state, &rounds, now);
        }
    }
}

impl Leader {
    pub(super) fn advance_cold_rounds(&mut self, state: &ClusterState) {
        let (cold, aggregators, now) = (&mut self.cold, &mut self.aggregators, self.clock.get_now());
        cold.check_batch.awaited_rounds.clear();
        cold.repair_batch.awaited_rounds.clear();
        // An aggregator whose sums are unknown probably still has them.
        if !aggregators.is_any_unknown() {
            cold.advance_check(state, aggregators, now);
            cold.advance_repair(state, aggregators, self.surplus.is_running, now);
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
        let batches = cold.check_batch.manifests.iter().chain(&cold.repair_batch.manifests);
        let manifests = batches.chain(cold.reads.iterate_manifests()).chain(&cold.base);
        let listed_results: Vec<_> = manifests.flat_map(Acceptance::iterate_names).collect();
        if cold.listed_results != listed_results {
            cold.listed_results = listed_results;
            aggregators.mark_all_assignments_changed();
        }
    }
}
