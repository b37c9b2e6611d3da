//! Changing the model. A publish round carries the new one, which becomes current when that round commits.
//!
//! Invariant: a round's model is fixed when it opens. A recovery can interleave the rounds of two logs, so the order
//! of round numbers does not determine it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};

use super::{Acceptance, ClusterState, FeatureVersion, Round, Shard, check_argument};
use crate::digest::Digest;
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::{Geometry, VectorSpec};
use crate::ids::{RoundId, RoundSet};
use crate::model::{MAX_SLICE_COUNT, Model, ModelName};
use crate::settings::NodeRole;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Models {
    /// By `ModelName::definition`. The model that the cluster was created with is not among them.
    definitions: BTreeMap<Digest, Model>,
    /// An index of `Round::model`, by the first of each run of rounds with one model.
    runs: BTreeMap<RoundId, ModelName>,
    current: ModelName,
    /// The most slices that any earlier round has had.
    pub max_slice_count: usize,
    /// Version 0.2.0's models by first origin, and all of their origins. Both are empty once decoded.
    distinct_models: BTreeMap<RoundId, Model>,
    origins: RoundSet,
}

impl Models {
    pub fn decode_any_version<'de, D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let mut models = Self::deserialize(deserializer)?;
        let distinct_models = std::mem::take(&mut models.distinct_models);
        for origin in std::mem::take(&mut models.origins).into_iter().map(RoundId) {
            if let Some((_, model)) = distinct_models.range(..=origin).next_back() {
                models.insert_unnamed_model(Model { origin, ..model.clone() });
            }
        }
        Ok(models)
    }

    pub fn find_name(&self, id: RoundId) -> ModelName {
        self.runs.range(..=id).next_back().map(|(_, &name)| name).unwrap_or_default()
    }

    /// Returns the models of the rounds up to `id`, newest first.
    pub(super) fn iterate_names(&self, id: RoundId) -> impl Iterator<Item = ModelName> {
        self.runs.range(..=id).rev().map(|(_, &name)| name).chain([ModelName::default()])
    }

    pub fn find_definition(&self, name: ModelName) -> Option<Model> {
        Some(Model { origin: name.origin, ..self.definitions.get(&name.definition)?.clone() })
    }

    /// Returns the model whose frozen tensors or files the round `id` stores. The one that the cluster was created with has none.
    pub(super) fn find_frozen_model(&self, id: RoundId) -> Option<ModelName> {
        let name = self.find_name(id);
        (name.origin == id && self.definitions.get(&name.definition)?.count_frozen_slices() > 0).then_some(name)
    }

    /// Returns whether any of `rounds` after the origin of the model `name` has that model.
    pub(super) fn has_later_round(&self, name: ModelName, mut rounds: RoundSet) -> bool {
        rounds.remove_range(..=name.origin.0);
        rounds.iter().any(|later| self.find_name(RoundId(later)) == name)
    }

    fn set_current(&mut self, name: ModelName) {
        self.current = name;
        self.definitions.entry(name.definition).and_modify(|model| model.origin = name.origin);
    }

    /// Leaves the model of every other round up to `last_round` as it is.
    pub(super) fn index_round(&mut self, id: RoundId, name: ModelName, last_round: RoundId) {
        let previous = self.find_name(id);
        if previous != name {
            self.runs.insert(id, name);
            if id < last_round {
                self.runs.entry(RoundId(id.0 + 1)).or_insert(previous);
            }
        }
    }

    /// In the entries of version 0.2.0, a model applies to all rounds from its origin to the next one.
    fn insert_unnamed_model(&mut self, model: Model) {
        let name = model.build_name(None);
        self.definitions.insert(name.definition, model);
        self.runs.insert(name.origin, name);
        self.set_current(self.find_name(RoundId(u64::MAX)));
    }
}

impl ClusterState {
    /// Returns the model of the next averaging round. Panics before the genesis entry.
    pub fn get_model(&self) -> &Model {
        self.get_definition(self.models.current)
    }

    pub(super) fn get_definition(&self, name: ModelName) -> &Model {
        let model = self.models.definitions.get(&name.definition).or(self.model.as_ref());
        model.expect("the genesis entry is applied first")
    }

    /// Returns the model of a round of any age. A later round has the current one.
    pub fn find_model(&self, id: RoundId) -> Model {
        let (introduced, name) =
            (self.rounds.get(&id).and_then(|round| round.new_model.clone()), self.find_model_name(id));
        introduced.unwrap_or_else(|| Model { origin: name.origin, ..self.get_definition(name).clone() })
    }

    pub fn find_model_name(&self, id: RoundId) -> ModelName {
        let name = self.rounds.get(&id).and_then(|round| round.model);
        name.unwrap_or_else(|| if id > self.last_round { self.models.current } else { self.models.find_name(id) })
    }

    pub fn has_current_model(&self, id: RoundId) -> bool {
        self.find_model_name(id) == self.models.current
    }

    /// Returns the geometry of the live round, or of one that could open next.
    pub(crate) fn build_geometry(&self, round: &Round) -> Geometry {
        let shape = &round.shape;
        match self.rounds.get(&shape.round).and_then(|round| round.new_model.as_ref()) {
            Some(model) => model.build_full_geometry(shape.kind),
            None => Geometry::new(&self.get_model().vector, shape.kind).round_result(round.get_result_rounding()),
        }
    }

    /// Returns the rounds that have stored frozen tensors or files. They may be deleted.
    pub(crate) fn collect_frozen_rounds(&self) -> RoundSet {
        self.models.runs.keys().filter(|&&id| self.models.find_frozen_model(id).is_some()).map(|id| id.0).collect()
    }

    /// Returns whether the round stores the frozen tensors or files of the current model, or of another kept round.
    pub(super) fn has_needed_frozen_tensors(&self, id: RoundId) -> bool {
        let is_needed =
            |name| name == self.models.current || self.models.has_later_round(name, self.collect_kept_rounds());
        self.models.find_frozen_model(id).is_some_and(is_needed)
    }

    /// Fails if a recovery has given up the round that stores the model's frozen tensors or files.
    pub(super) fn check_frozen_tensors(&self, name: ModelName) -> Result<()> {
        let origin = name.origin;
        if self.get_definition(name).count_frozen_slices() == 0
            || self.models.find_name(origin) == name && self.collect_kept_rounds().contains(origin.0)
        {
            return Ok(());
        }
        Err(Error::new(
            ErrorCode::Conflict,
            format!("the frozen tensors or files that round {origin} published are lost"),
        ))
    }

    pub(super) fn check_base_model(&self, base: Option<RoundId>) -> Result<()> {
        let Some(base) = base else { return Ok(()) };
        check_argument(self.has_current_model(base), || match self.models.current.origin {
            origin if origin > base => format!("base {base} has the model that round {origin} replaced"),
            _ => format!("base {base} has another model than the current one"),
        })
    }

    /// Fails unless the aggregators can read `manifest` by the slices of the current model.
    pub(super) fn check_step_input(&self, manifest: &Acceptance) -> Result<()> {
        let (id, model) = (manifest.name.round, self.get_model());
        let frozen_count = if id == model.origin { model.count_frozen_slices() } else { 0 };
        let (actual, expected) = (manifest.slices.len(), (model.vector.slice_count + frozen_count) as usize);
        // A recovery by version 0.2.0 could change a round's model, and its entries did not check this.
        check_argument(actual == expected || !self.is_upgraded(), || {
            format!("base {id} has {actual} slices, but its model has {expected}; publish the model again")
        })
    }

    pub(crate) fn open_model_change(&mut self, request_id: u64, model: Model, is_f32: bool) -> Result<RoundId> {
        if let Some(round) = self.find_opened_round(request_id) {
            return Ok(round.shape.round);
        }
        let VectorSpec { slice_count, is_output_f32, .. } = *model.vector;
        // Aggregators size their memory by the blocks when they start.
        let expected = VectorSpec {
            block_lane_count: self.get_model().vector.block_lane_count,
            ..VectorSpec::new(&model.layout, slice_count.min(MAX_SLICE_COUNT), 0, is_output_f32)
        };
        let are_frozen_valid = model.frozen.as_ref().is_none_or(|frozen| {
            (1..=frozen.layout.count_bytes().min(MAX_SLICE_COUNT.into())).contains(&frozen.slice_count.into())
        });
        check_argument(*model.vector == expected && !expected.segments.is_empty() && are_frozen_valid, || {
            "the new model's slices or blocks do not match its tensors".into()
        })?;
        model.files.iter().try_for_each(|files| files.check_rules())?;
        let round = self.build_typed_publish_round(is_f32);
        let new_model = Some(Model { origin: round.shape.round, ..model });
        self.insert_round(Round { request_id: Some(request_id), new_model, ..round })
    }

    /// Names the model of a round that is about to open.
    pub(super) fn assign_model(&mut self, round: &mut Round) -> Result<()> {
        if self.is_upgraded() {
            let current = self.models.current;
            round.model = Some(match &round.new_model {
                Some(model) => model.build_name(None),
                None => self.check_frozen_tensors(current).map(|()| current)?,
            });
            self.models.index_round(round.shape.round, current, self.last_round);
        }
        Ok(())
    }

    /// Follows the end of the hot round `id`.
    pub(super) fn finish_model_change(&mut self, id: RoundId) {
        if let Some(model) = self.rounds[&id].new_model.clone().filter(|_| self.is_committed(id)) {
            if let Some(round) = self.rounds.get_mut(&id).filter(|round| round.model.is_some()) {
                let name = model.build_name(round.compute_result_digest());
                Arc::make_mut(round).model = Some(name);
                self.models.definitions.insert(name.definition, model);
                self.models.index_round(id, name, self.last_round);
                self.models.set_current(name);
            } else {
                self.models.insert_unnamed_model(model);
            }
            self.timelines.configuration_changed_at = self.version;
        }
        self.reassign_slices();
    }

    /// Indexes the model of a recovered round. `definition` is given if this state lacks it.
    pub(super) fn import_model(&mut self, round: &Round, definition: Option<Model>) -> Result<()> {
        let (id, name) = (round.shape.round, round.model.unwrap_or_default());
        if let Some(model) = definition {
            self.models.definitions.entry(name.definition).or_insert(model);
        }
        if round.get_manifest().is_some() && name.origin != id {
            self.check_frozen_tensors(name)?;
        }
        self.models.index_round(id, name, self.last_round);
        Ok(())
    }

    /// Continues with the model of the last commit in either log. `lost_commits` are the other log's committed rounds.
    pub(super) fn merge_models(&mut self, other: &Models, lost_commits: &RoundSet) {
        let last_commit = self.get_last_committed_round();
        let mut candidates: Vec<_> = last_commit.map(|id| self.models.find_name(id)).into_iter().collect();
        // The last commit may have no record. A configuration can be later than the head that it is stored with.
        if lost_commits.max().map(RoundId) > last_commit
            && lost_commits.contains(other.current.origin.0)
            && let Some(model) = other.find_definition(other.current)
        {
            self.models.definitions.entry(other.current.definition).or_insert(model);
            candidates.push(other.current);
        }
        if let Some(name) = candidates.into_iter().rfind(|&name| self.check_frozen_tensors(name).is_ok()) {
            self.models.set_current(name);
        }
    }

    /// Replays a recovery by version 0.2.0.
    pub(super) fn merge_unnamed_models(&mut self, other: &Models) {
        for model in other.runs.values().filter_map(|&name| other.find_definition(name)) {
            if !self.load_round(model.origin).is_ok_and(|round| round.new_model.is_none()) {
                self.models.insert_unnamed_model(model);
            }
        }
    }

    /// Follows a change of the slice count. Assigning in turn gives each aggregator a share of any frozen tensors.
    pub(super) fn reassign_slices(&mut self) {
        let live_count = self.get_live_round().map(|round| self.build_geometry(round).slice_count);
        let slice_count = live_count.unwrap_or(self.get_model().vector.slice_count) as usize;
        if slice_count == self.shards.len() {
            return;
        }
        self.models.max_slice_count = self.models.max_slice_count.max(self.shards.len());
        let aggregators = self.nodes.values().filter(|node| node.spec.role == NodeRole::Aggregator);
        // A merge can drain every aggregator. The slices then move once the operator adds one.
        let can_use_draining =
            self.has_feature_version(FeatureVersion::V5) && aggregators.clone().all(|node| node.is_draining);
        let owners = aggregators.filter(|node| can_use_draining || !node.is_draining);
        // No earlier epoch is this high, so a move that was proposed for the old slices has no effect.
        let epoch = self.version.0;
        self.shards =
            owners.cycle().take(slice_count).map(|node| Shard { owner: node.spec.name.clone(), epoch }).collect();
        self.nodes_changed_at = self.version;
    }
}
