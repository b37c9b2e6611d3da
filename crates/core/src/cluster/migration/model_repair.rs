//! Finds the model of a round to which a recovery by release 0.2.0 gave that of an imported, earlier round.

use crate::cluster::{ClusterState, Command, FeatureVersion, Models, Round};
use crate::ids::{RoundId, RoundSet};
use crate::model::ModelName;

impl ClusterState {
    /// Follows a merge by release 0.2.0, and keeps the `previous` model of each round that only this log has committed.
    /// Only a replica that replays the merge learns them, because a snapshot of that release has just its result.
    pub(in crate::cluster) fn record_replaced_models(&mut self, previous: &Models, lost_commits: &RoundSet) {
        // An earlier merge of diverged logs may have changed `previous`.
        if self.timelines.fork_count == 1 {
            let own_rounds = (self.collect_kept_rounds() - lost_commits).into_iter().map(RoundId);
            let names = own_rounds.map(|id| (id, previous.find_name(id)));
            self.replaced_models.extend(names.filter(|&(id, name)| name != self.models.find_name(id)));
        }
    }

    /// Returns the entry that gives the other replicas the result of `record_replaced_models`, if one is due.
    pub(crate) fn plan_model_repair(&self) -> Option<Command> {
        (!self.replaced_models.is_empty() && self.has_feature_version(FeatureVersion::V6))
            .then(|| Command::RepairModels(self.replaced_models.clone().into_iter().collect()))
    }

    pub(in crate::cluster) fn repair_models(&mut self, names: Vec<(RoundId, ModelName)>) {
        for (id, name) in names {
            self.replaced_models.remove(&id);
            let slice_count = self.load_manifest(id).map(|manifest| manifest.slices.len());
            if slice_count == Some(self.count_slices(id, name)) && self.check_frozen_tensors(name).is_ok() {
                self.models.index_round(id, name, self.last_round);
                self.ambiguous_rounds.retain(|&other| other != id);
                self.mismatched_rounds.retain(|&other| other != id);
            }
        }
    }

    /// Runs once, in the entry that reaches feature version 4.
    pub(in crate::cluster) fn repair_round_models(&mut self) {
        if !self.timelines.ends.values().any(|end| end.is_recovered) {
            return;
        }
        for id in self.collect_kept_rounds().into_iter().map(RoundId) {
            let Ok(round) = self.load_round(id) else { continue };
            // Since release 0.3.0 a round names its model.
            if round.model.is_some() {
                return;
            }
            if let Some(name) = self.infer_model_name(&round) {
                self.models.index_round(id, name, self.last_round);
            }
            let expected = self.count_slices(id, self.models.find_name(id));
            self.mismatched_rounds
                .extend(round.get_manifest().filter(|kept| kept.slices.len() != expected).map(|_| id));
        }
    }

    /// Runs once, in the entry that reaches feature version 5.
    pub(in crate::cluster) fn find_ambiguous_rounds(&self) -> Vec<RoundId> {
        // Only a merge of diverged logs put a model change below existing rounds.
        let ends = self.timelines.ends.values().filter(|end| end.is_recovered && self.timelines.fork_count > 0);
        let last_merged_round = ends.map(|end| end.last_ended_round).max().unwrap_or_default();
        let merged = self.collect_kept_rounds().into_iter().map(RoundId).take_while(|&id| id <= last_merged_round);
        let unnamed = merged.flat_map(|id| self.load_round(id)).take_while(|round| round.model.is_none());
        let ambiguous = unnamed.filter(|round| round.new_model.is_none() && self.infer_model_name(round).is_none());
        ambiguous.map(|round| round.shape.round).filter(|id| !self.mismatched_rounds.contains(id)).collect()
    }

    /// Returns the latest earlier model that has the slice count of `round`, unless they differ in their tensors.
    fn infer_model_name(&self, round: &Round) -> Option<ModelName> {
        let (id, slice_count) = (round.shape.round, round.get_manifest()?.slices.len());
        let mut candidates = self.models.iterate_names(id).filter(|&name| self.count_slices(id, name) == slice_count);
        let latest = candidates.next()?;
        let is_equivalent = |other: ModelName| {
            let [first, second] = [latest, other].map(|name| self.get_definition(name));
            other == latest || first.vector == second.vector && first.frozen.is_none() && second.frozen.is_none()
        };
        candidates.all(is_equivalent).then_some(latest)
    }

    /// Returns how many slices the result of round `id` has under the model `name`.
    pub(super) fn count_slices(&self, id: RoundId, name: ModelName) -> usize {
        let model = self.get_definition(name);
        let frozen_count = if id == name.origin { model.count_frozen_slices() } else { 0 };
        (model.vector.slice_count + frozen_count) as usize
    }

    /// Returns the kept rounds that have the slice count of several different models.
    pub(crate) fn iterate_ambiguous_rounds(&self) -> impl Iterator<Item = RoundId> {
        self.ambiguous_rounds.iter().copied().filter(|id| self.collect_kept_rounds().contains(id.0))
    }

    /// Returns the kept rounds whose model is known to be wrong.
    pub(crate) fn iterate_mismatched_rounds(&self) -> impl Iterator<Item = RoundId> {
        self.mismatched_rounds.iter().copied().filter(|id| self.collect_kept_rounds().contains(id.0))
    }
}
