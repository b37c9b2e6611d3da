//! Adds the rounds of lost log entries to a restored state, in ascending order.

use std::sync::Arc;

use crate::cluster::{ClusterState, Configuration, FeatureVersion, Round, TimelineCommand};
use crate::error::{Error, ErrorCode, Result};
use crate::ids::{RoundId, RoundSet};
use crate::model::{Model, ModelName};
use crate::protocol::metadata::{MIRRORED_RECORD_COUNT, MetadataHead};

fn has_same_outcome(known: &Round, recovered: &Round) -> bool {
    let describe_outcome =
        |round: &Round| (round.state, round.compute_result_digest(), round.get_logged_opening_time());
    describe_outcome(known) == describe_outcome(recovered)
}

/// Fails unless `known` is `recovered` as it was before its end.
fn check_same_round(known: &Round, recovered: &Round) -> Result<()> {
    if known.is_live() && known.get_logged_opening_time() == recovered.get_logged_opening_time() {
        return Ok(());
    }
    let message = format!("the restored coordinators have used the number {} for another round", known.shape.round);
    Err(Error::new(ErrorCode::Conflict, message))
}

impl ClusterState {
    /// Returns the rounds of `head` that have no record here, that ended after its log and this one parted, or whose
    /// deletion it overrides.
    pub fn list_lost_rounds(&self, head: &MetadataHead, configuration: &Configuration) -> RoundSet {
        let other = &configuration.timelines;
        let shared = self.timelines.ends.iter().filter(|(timeline, _)| other.is_known(**timeline));
        let last_shared_round = shared
            .map(|(timeline, end)| end.last_ended_round.min(other.ends.get(timeline).unwrap_or(end).last_ended_round))
            .max();
        let mut shared_rounds = self.collect_recorded_rounds();
        // After a merge of diverged logs, two logs with a common timeline can have different rounds under one number.
        let last_shared_round = last_shared_round.filter(|_| self.timelines.fork_count + head.fork_count == 0);
        shared_rounds.remove_range(last_shared_round.unwrap_or_default().0 + 1..);
        // A record is stored before its head. `head` does not say that a later round's result is kept, nor was it confirmed.
        let surplus_rounds = &head.surplus_records[0] & head.collect_mirrored_rounds(u64::MAX);
        let lost_rounds = (head.collect_mirrored_rounds(MIRRORED_RECORD_COUNT) | surplus_rounds) - shared_rounds;
        lost_rounds | self.list_rounds_to_undelete(head, configuration)
    }

    /// Returns the entry that imports `round`, which an aggregator has stored at any time since its end, or
    /// `None` if this state has that round.
    pub fn build_import(
        &self,
        head: &MetadataHead,
        configuration: &Configuration,
        mut round: Round,
    ) -> Result<Option<TimelineCommand>> {
        let (id, models) = (round.shape.round, &configuration.models);
        if self.load_round(id).is_ok_and(|known| has_same_outcome(&known, &round)) {
            let manifest = round.get_manifest().filter(|_| self.should_undelete(id, head, configuration));
            return Ok(manifest.cloned().map(TimelineCommand::Undelete));
        }
        if round.get_manifest().is_some() && !head.rounds.kept.contains(id.0) {
            round.delete_result();
            round.is_pinned = false;
        }
        round.is_hidden_from_sites |= head.rounds.hidden.contains(id.0);
        let name = *round.model.get_or_insert_with(|| models.find_name(id));
        let is_known = name == ModelName::default() || self.models.find_definition(name).is_some();
        let definition = models.find_definition(name).or_else(|| round.new_model.clone()).filter(|_| !is_known);
        if !is_known && definition.is_none() {
            return Err(Error::new(
                ErrorCode::Conflict,
                format!("the model that round {} published is lost", name.origin),
            ));
        }
        Ok(Some(TimelineCommand::ImportRecord { round: Arc::new(round), definition }))
    }

    pub(super) fn import_round(&mut self, round: Arc<Round>, definition: Option<Model>) -> Result<()> {
        let id = round.shape.round;
        match self.load_round(id) {
            Ok(known) if has_same_outcome(&known, &round) => return Ok(()),
            // No site waits for the outcome of a round without offers, so none can mistake another round's for it.
            Ok(known)
                if known.is_live() && known.members.is_empty() && self.has_feature_version(FeatureVersion::V4) => {}
            Ok(known) => check_same_round(&known, &round)?,
            Err(_) => {}
        }
        self.import_model(&round, definition)?;
        self.insert_recovered_round(round);
        if let Some(last_cold_round) = self.cold.kept.max() {
            self.evict_kept_rounds(RoundId(last_cold_round));
        }
        self.evict_rounds_without_result();
        Ok(())
    }

    /// Replays an import by version 0.2.0.
    pub(super) fn import_unnamed_round(&mut self, round: Arc<Round>) -> Result<()> {
        match self.load_round(round.shape.round) {
            Ok(known) if known.get_manifest() == round.get_manifest() => return Ok(()),
            Ok(known) => check_same_round(&known, &round)?,
            Err(_) => {}
        }
        self.insert_recovered_round(round);
        Ok(())
    }

    fn insert_recovered_round(&mut self, round: Arc<Round>) {
        if let Some(last_round) = self.last_round_with_sites.as_mut().filter(|_| round.has_sites()) {
            *last_round = round.shape.round.max(*last_round);
        }
        self.add_opened_rounds([round.shape.round.0].into());
        self.rounds.insert(round.shape.round, round);
        if let Some(last_round) = self.find_eviction_limit() {
            self.evict_kept_rounds(last_round);
        }
    }
}
