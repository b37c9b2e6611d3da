//! Which ended rounds keep their result, and which of them stay in memory.
//!
//! A hot round is in `ClusterState::rounds`. A cold round is in the history store, and costs a few bits of memory at
//! most. Invariant: every cold kept round is older than every hot kept round.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Acceptance, ClusterState, FeatureVersion, Round};
use crate::error::{Error, ErrorCode, Result};
use crate::identity::Identity;
use crate::ids::{RoundId, RoundSet, SiteId};
use crate::protocol::control::RoundChange;
use crate::protocol::metadata::RoundSets;
use crate::protocol::view::{RoundState, RoundSummary};
use crate::settings::{ClusterSettings, MIN_COPY_COUNT};

/// Aborted and deleted rounds become cold at whichever of these two limits comes first.
pub(crate) const MAX_HISTORY_ROUND_COUNT: usize = 128;
const MAX_HISTORY_SITE_COUNT: usize = 100_000;
/// A batch of rounds has about this many slices and sites at most. Aggregators index a few batches at a time.
const BATCH_SLICE_COUNT: usize = 1024;
const BATCH_SITE_COUNT: usize = 32_768;
const BATCH_ROUND_COUNTS: std::ops::RangeInclusive<usize> = 2..=32;

/// What can still change about the cold rounds, and what the state needs to know without loading them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ColdRounds {
    recorded: RoundSet,
    committed: RoundSet,
    pub kept: RoundSet,
    pinned: RoundSet,
    pub hidden: RoundSet,
}

impl ColdRounds {
    fn insert_round(&mut self, round: &Round) {
        let ColdRounds { recorded, committed, kept, pinned, hidden } = self;
        for (set, is_member) in [
            (recorded, true),
            (committed, round.state == RoundState::Committed),
            (kept, round.get_manifest().is_some()),
            (pinned, round.is_pinned),
            (hidden, round.is_hidden_from_sites),
        ] {
            if is_member {
                set.insert(round.shape.round.0);
                set.optimize();
            }
        }
    }
}

impl ClusterState {
    pub fn is_cold(&self, id: RoundId) -> bool {
        self.cold.recorded.contains(id.0)
    }

    /// Treating a damaged record as an unknown round would make this replica diverge.
    fn check_record<T>(&self, id: RoundId, record: Option<T>) -> Option<T> {
        if record.is_none() && self.is_cold(id) {
            self.history.fail_on_missing_round(id);
        }
        record
    }

    /// Returns a hot or a cold round.
    pub fn load_round(&self, id: RoundId) -> Result<Arc<Round>> {
        if let Some(round) = self.rounds.get(&id) {
            return Ok(round.clone());
        }
        let stored = (id <= self.last_round).then(|| self.history.load_round(id)).flatten();
        let stored = self.check_record(id, stored);
        let mut round = Arc::unwrap_or_clone(stored.ok_or_else(|| self.build_missing_round_error(id))?);
        round.is_pinned = self.cold.pinned.contains(id.0);
        round.is_hidden_from_sites = self.cold.hidden.contains(id.0);
        if round.state == RoundState::Committed && !self.cold.kept.contains(id.0) {
            round.delete_result();
        }
        if let Some(manifest) = self.undeleted_manifests.get(&id) {
            round.undelete_result(Acceptance::clone(manifest));
        }
        Ok(Arc::new(round))
    }

    /// Returns the manifest of a kept round. It costs less than `load_round`.
    pub fn load_manifest(&self, id: RoundId) -> Option<Acceptance> {
        match self.rounds.get(&id) {
            Some(round) => round.get_manifest().cloned(),
            None if !self.cold.kept.contains(id.0) => None,
            None if let Some(manifest) = self.undeleted_manifests.get(&id) => Some(Acceptance::clone(manifest)),
            None => (self.step_base.as_deref().filter(|base| base.name.round == id && self.is_step_base(id)).cloned())
                .or_else(|| self.check_record(id, self.history.load_manifest(id))),
        }
    }

    pub fn load_summary(&self, id: RoundId) -> Option<RoundSummary> {
        if let Some(round) = self.rounds.get(&id) {
            return Some(round.build_summary());
        }
        let mut summary = self.check_record(id, self.history.load_summary(id))?;
        // The summaries that release 0.2.0 stored lack this flag.
        summary.is_rollback |= summary.state == RoundState::Committed && summary.offered_count == 0;
        summary.is_pinned = self.cold.pinned.contains(id.0);
        summary.is_deleted |= summary.state == RoundState::Committed && !self.cold.kept.contains(id.0);
        summary.is_deleted &= !self.undeleted_manifests.contains_key(&id);
        Some(summary)
    }

    pub(super) fn build_missing_round_error(&self, id: RoundId) -> Error {
        if (RoundId(1)..self.get_next_round()).contains(&id) {
            let message = format!(
                "the outcome of round {id} is unknown: it is older than the kept history, or a restore lost it"
            );
            Error::new(ErrorCode::Expired, message)
        } else {
            Error::new(ErrorCode::NotFound, format!("round {id} does not exist"))
        }
    }

    /// Returns the hot and cold rounds that are committed and not deleted.
    pub fn collect_kept_rounds(&self) -> RoundSet {
        let mut rounds = self.cold.kept.clone();
        rounds.extend(self.iterate_hot_results().map(|(round, _)| round.shape.round.0));
        rounds
    }

    pub(super) fn collect_round_sets(&self) -> RoundSets {
        let ColdRounds { recorded, committed, kept, pinned, hidden } = {
            let mut all = self.cold.clone();
            self.rounds.values().for_each(|round| all.insert_round(round));
            all
        };
        let mut unrecorded = self.collect_opened_rounds() - recorded;
        unrecorded.optimize();
        RoundSets { committed, kept, pinned, hidden, unrecorded, deleted: self.deleted_rounds.clone() }
    }

    /// Returns the rounds that have a record, hot or cold.
    pub fn collect_recorded_rounds(&self) -> RoundSet {
        let mut rounds = self.cold.recorded.clone();
        rounds.extend(self.rounds.keys().map(|id| id.0));
        rounds
    }

    /// An aggregator before feature version 7 does not verify a single round, which the deletion of a third copy needs.
    pub(crate) fn get_copy_count(&self) -> usize {
        if self.has_feature_version(FeatureVersion::V7) { self.settings.copies } else { MIN_COPY_COUNT }
    }

    /// Returns the settings as they apply at the current feature version.
    pub(crate) fn build_effective_settings(&self) -> ClusterSettings {
        ClusterSettings { copies: self.get_copy_count(), ..self.settings.clone() }
    }

    pub fn count_kept_rounds(&self) -> u64 {
        self.cold.kept.len() + self.iterate_hot_results().count() as u64
    }

    pub fn get_latest_kept_round(&self) -> Option<RoundId> {
        let hot = self.iterate_hot_results().next_back().map(|(round, _)| round.shape.round);
        hot.or_else(|| self.cold.kept.max().map(RoundId))
    }

    pub(crate) fn find_latest_readable_round(&self, reader: &Identity) -> Option<RoundId> {
        let hot = self.iterate_hot_results().rfind(|(round, _)| round.is_readable_by(reader));
        hot.map(|(round, _)| round.shape.round).or_else(|| match reader.may_read_hidden_rounds() {
            true => self.get_latest_kept_round(),
            false => (&self.cold.kept - &self.cold.hidden).max().map(RoundId),
        })
    }

    /// The round may be deleted.
    pub fn get_last_committed_round(&self) -> Option<RoundId> {
        let hot = self.rounds.keys().copied().rfind(|&id| self.is_committed(id));
        hot.max(self.cold.committed.max().map(RoundId))
    }

    /// The round may be deleted.
    pub fn is_committed(&self, id: RoundId) -> bool {
        self.rounds.get(&id).map_or(self.cold.committed.contains(id.0), |round| round.state == RoundState::Committed)
    }

    pub(crate) fn collect_pinned_rounds(&self) -> RoundSet {
        let mut rounds = self.cold.pinned.clone();
        rounds.extend(self.rounds.values().filter(|round| round.is_pinned).map(|round| round.shape.round.0));
        rounds
    }

    pub(crate) fn is_hidden(&self, id: RoundId) -> bool {
        self.rounds.get(&id).map_or(self.cold.hidden.contains(id.0), |round| round.is_hidden_from_sites)
    }

    pub(crate) fn collect_hidden_results(&self) -> RoundSet {
        let mut rounds = &self.cold.hidden & &self.cold.kept;
        let hot = self.iterate_hot_results().filter(|(round, _)| round.is_hidden_from_sites);
        rounds.extend(hot.map(|(round, _)| round.shape.round.0));
        rounds
    }

    pub(crate) fn is_pinned(&self, id: RoundId) -> bool {
        self.rounds.get(&id).map_or(self.cold.pinned.contains(id.0), |round| round.is_pinned)
    }

    /// Returns the oldest `limit` kept rounds that are older than the newest `keep_rounds` and are not pinned.
    pub(crate) fn list_expirable_rounds(&self, limit: usize, is_candidate: impl Fn(RoundId) -> bool) -> Vec<RoundId> {
        let keep_count = self.get_kept_round_limit().map_or(u64::MAX, u64::from);
        let hot = self.iterate_hot_results().map(|(round, _)| round.shape.round);
        let kept = self.cold.kept.iter().map(RoundId).chain(hot);
        let old = kept.take(self.count_kept_rounds().saturating_sub(keep_count) as usize);
        // Sites cannot continue from a hidden round, so it replaces none for them.
        let site = Identity::Site { site: SiteId(0), generation: 0 };
        let site_round =
            self.find_latest_readable_round(&site).filter(|_| self.has_feature_version(FeatureVersion::V4));
        old.filter(|&id| !self.is_unarchived(id) && Some(id) != site_round && !self.precedes_skipped_log(id))
            .filter(|&id| {
                !self.is_pinned(id) && !self.is_live_base(id) && is_candidate(id) && !self.has_needed_frozen_tensors(id)
            })
            .take(limit)
            .collect()
    }

    /// Returns whether the kept round `id` is not the latest, and each commit brings it closer to its expiry.
    pub(crate) fn is_round_expiring(&self, id: RoundId) -> bool {
        self.get_kept_round_limit().is_some_and(|keep_count| self.count_kept_rounds() >= keep_count.into())
            && Some(id) != self.get_latest_kept_round()
            && !self.precedes_skipped_log(id)
            && !self.is_unarchived(id)
            && !self.is_pinned(id)
            && !self.has_needed_frozen_tensors(id)
    }

    pub(super) fn expire_rounds(&mut self, rounds: &[RoundId]) {
        let listed: RoundSet = rounds.iter().map(|id| id.0).collect();
        for id in self.list_expirable_rounds(rounds.len(), |id| listed.contains(id.0)) {
            self.delete_round(id);
        }
    }

    pub(super) fn delete_round(&mut self, id: RoundId) {
        match self.rounds.get_mut(&id) {
            Some(round) => Arc::make_mut(round).delete_result(),
            None => _ = self.cold.kept.remove(id.0),
        }
        self.undeleted_manifests.remove(&id);
        self.kept_changed_at = self.version;
        self.evict_rounds_without_result();
    }

    pub(super) fn change_cold_round(&mut self, id: RoundId, change: RoundChange) {
        match change {
            RoundChange::Pin => _ = self.cold.pinned.insert(id.0),
            RoundChange::Unpin => _ = self.cold.pinned.remove(id.0),
            RoundChange::HideFromSites => _ = self.cold.hidden.insert(id.0),
            RoundChange::Cutoff | RoundChange::Abort | RoundChange::Delete | RoundChange::MarkStateMissing => {}
        }
    }

    /// Returns how many kept rounds are evicted, checked, repaired or deleted at a time.
    pub(crate) fn get_batch_round_count(&self) -> usize {
        let round_count = (BATCH_SLICE_COUNT / self.shards.len().max(self.models.max_slice_count).max(1))
            .min(BATCH_SITE_COUNT / self.sites.len().max(1));
        round_count.clamp(*BATCH_ROUND_COUNTS.start(), *BATCH_ROUND_COUNTS.end())
    }

    /// Returns the round up to which kept rounds are evicted, once two batches of them are hot.
    pub(crate) fn find_eviction_limit(&self) -> Option<RoundId> {
        let (mut newest, batch_count) = (self.iterate_hot_results().rev(), self.get_batch_round_count());
        let (round, _) = newest.nth(batch_count)?;
        newest.nth(batch_count - 2).map(|_| round.shape.round)
    }

    pub(super) fn evict_kept_rounds(&mut self, last_round: RoundId) {
        let kept = self.iterate_hot_results().map(|(round, _)| round.shape.round);
        self.evict_rounds(kept.take_while(|&id| id <= last_round).collect());
        self.kept_changed_at = self.version;
    }

    pub(super) fn evict_rounds_without_result(&mut self) {
        let mut site_count = 0;
        let ended = self.rounds.values().rev().filter(|round| !round.is_live() && round.get_manifest().is_none());
        let old = ended.enumerate().filter(|(index, round)| {
            let is_beyond_limit = *index >= MAX_HISTORY_ROUND_COUNT || site_count >= MAX_HISTORY_SITE_COUNT;
            site_count += round.invited.len();
            is_beyond_limit
        });
        self.evict_rounds(old.map(|(_, round)| round.shape.round).collect());
    }

    fn evict_rounds(&mut self, ids: Vec<RoundId>) {
        for id in ids {
            let round = self.rounds.remove(&id).expect("the caller found the round");
            self.cold.insert_round(&round);
            self.history.append_round(self.version, round);
        }
    }
}
