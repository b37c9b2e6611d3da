//! Undoes the restored log's deletion of a result that a lost log still keeps.
//!
//! A merge can keep a round that one of its logs had deleted. A later restore of that log's backup must not delete it.

use std::sync::Arc;

use serde_json::json;

use crate::cluster::{Acceptance, ClusterState, Configuration};
use crate::error::Result;
use crate::ids::{RoundId, RoundSet};
use crate::protocol::control::RoundChange;
use crate::protocol::metadata::{MetadataHead, RoundSets};
use crate::protocol::records::ActionRecord;

impl ClusterState {
    /// Returns whether this suspended log has deleted the round `id`, and the lost log of `head` overrides that.
    ///
    /// One that has every change of this log always does. A diverged one does only for a pin, which overrides just the
    /// retention, or for the frozen tensors of a round that the merge adds: this log's aggregators may have no copy left.
    pub(super) fn should_undelete(&self, id: RoundId, head: &MetadataHead, other: &Configuration) -> bool {
        let RoundSets { kept, pinned, .. } = &head.rounds;
        if !kept.contains(id.0) || !self.load_summary(id).is_some_and(|summary| summary.is_deleted) {
            return false;
        }
        let collect_added_rounds = || (kept - self.collect_round_sets().committed) | (pinned - &self.deleted_rounds);
        self.timelines.is_prefix_of(&other.timelines)
            || pinned.contains(id.0) && !self.deleted_rounds.contains(id.0) && !self.has_own_unpin(id, other)
            || other
                .models
                .find_frozen_model(id)
                .is_some_and(|name| other.models.has_later_round(name, collect_added_rounds()))
    }

    /// Returns whether this log has unpinned the round `id` since it diverged from `other`. It reads the whole history.
    fn has_own_unpin(&self, id: RoundId, other: &Configuration) -> bool {
        let unpin = json!({"round": id, "change": RoundChange::Unpin});
        let is_own = |action: &ActionRecord| action.entry.is_none_or(|entry| self.has_reached(entry));
        self.list_diverged_actions(other).iter().any(|action| action.parameters == unpin && is_own(action))
    }

    pub(super) fn list_rounds_to_undelete(&self, head: &MetadataHead, other: &Configuration) -> RoundSet {
        let own = self.collect_round_sets();
        let deleted = (own.committed - own.kept) & &head.rounds.kept;
        deleted.into_iter().filter(|&id| self.should_undelete(RoundId(id), head, other)).collect()
    }

    /// Changes nothing unless the round of `manifest` is deleted and had that result.
    pub(super) fn undelete_round(&mut self, manifest: Acceptance) -> Result<()> {
        let id = manifest.name.round;
        if self.load_round(id)?.deleted_digest != Some(manifest.compute_digest()) {
            return Ok(());
        }
        let name = self.models.find_name(id);
        if name.origin != id {
            self.check_frozen_tensors(name)?;
        }
        if let Some(round) = self.rounds.get_mut(&id) {
            Arc::make_mut(round).undelete_result(manifest);
        } else {
            self.cold.kept.insert(id.0);
            if self.history.load_manifest(id).is_none() {
                self.undeleted_manifests.insert(id, manifest.into());
            }
        }
        self.deleted_rounds.remove(id.0);
        self.evict_kept_rounds(RoundId(self.cold.kept.max().unwrap_or_default()));
        if let Some(last_round) = self.find_eviction_limit() {
            self.evict_kept_rounds(last_round);
        }
        Ok(())
    }
}
