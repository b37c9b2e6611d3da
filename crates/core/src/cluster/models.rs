//! Changing the model. A publish round carries the new one, which becomes current when that round commits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{ClusterState, Round, Shard, check_argument};
use crate::chain::RoundShape;
use crate::error::Result;
use crate::geometry::{Geometry, VectorSpec};
use crate::ids::{RoundId, RoundSet};
use crate::model::{MAX_SLICE_COUNT, Model};
use crate::settings::NodeRole;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ModelChanges {
    /// By first origin. Publishing the same model again only changes the entry's `origin`.
    distinct_models: BTreeMap<RoundId, Model>,
    /// The committed rounds that introduced a model.
    origins: RoundSet,
    /// Those of `origins` that store frozen tensors.
    frozen_origins: RoundSet,
    /// The most slices that any earlier round has had.
    pub max_slice_count: usize,
}

impl ModelChanges {
    fn find_model(&self, id: RoundId) -> Option<Model> {
        let origin = RoundId(self.origins.select(self.origins.rank(id.0).checked_sub(1)?)?);
        Some(Model { origin, ..self.distinct_models.range(..=id).next_back()?.1.clone() })
    }

    fn insert_model(&mut self, model: Model) {
        let origin = model.origin;
        self.origins.insert(origin.0);
        self.frozen_origins.extend(model.frozen.as_ref().map(|_| origin.0));
        match self.distinct_models.range_mut(..=origin).next_back() {
            Some((_, previous)) if model == (Model { origin, ..previous.clone() }) => {
                previous.origin = previous.origin.max(origin);
            }
            _ => _ = self.distinct_models.insert(origin, model),
        }
    }
}

impl ClusterState {
    /// Returns the model of the next averaging round. Panics before the genesis entry.
    pub fn get_model(&self) -> &Model {
        self.models
            .distinct_models
            .values()
            .next_back()
            .or(self.model.as_ref())
            .expect("the genesis entry is applied first")
    }

    /// Returns the model of a round of any age. A later round has the current one.
    pub fn find_model(&self, id: RoundId) -> Model {
        let introduced = self.rounds.get(&id).and_then(|round| round.new_model.clone());
        let model = introduced.or_else(|| self.models.find_model(id)).or_else(|| self.model.clone());
        model.expect("the genesis entry is applied first")
    }

    /// Returns the geometry of the live round, or of one that could open next.
    pub(crate) fn build_geometry(&self, shape: &RoundShape) -> Geometry {
        match self.rounds.get(&shape.round).and_then(|round| round.new_model.as_ref()) {
            Some(model) => model.build_full_geometry(shape.kind),
            None => Geometry::new(&self.get_model().vector, shape.kind),
        }
    }

    /// Returns whether the round stores the frozen tensors of the current model, or of another kept round.
    pub(super) fn has_needed_frozen_tensors(&self, id: RoundId) -> bool {
        self.models.frozen_origins.contains(id.0)
            && (self.models.origins.iter().find(|&origin| origin > id.0))
                .is_none_or(|next| self.collect_kept_rounds().range_cardinality(id.0 + 1..next) > 0)
    }

    pub(super) fn check_base_model(&self, base: Option<RoundId>) -> Result<()> {
        let origin = self.get_model().origin;
        let base = base.unwrap_or(origin);
        check_argument(base >= origin, || format!("base {base} has the model that round {origin} replaced"))
    }

    pub(crate) fn open_model_change(&mut self, request_id: u64, model: Model) -> Result<RoundId> {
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
        let round = self.build_publish_round();
        let new_model = Some(Model { origin: round.shape.round, ..model });
        self.insert_round(Round { request_id: Some(request_id), new_model, ..round })
    }

    /// Follows the end of the hot round `id`.
    pub(super) fn finish_model_change(&mut self, id: RoundId) {
        if let Some(model) = self.rounds[&id].new_model.clone().filter(|_| self.is_committed(id)) {
            self.models.insert_model(model);
            self.timelines.configuration_changed_at = self.version;
        }
        self.reassign_slices();
    }

    /// Adds the changes that a restored state has lost, unless it has used their round numbers otherwise.
    pub(super) fn merge_models(&mut self, other: ModelChanges) {
        for origin in other.origins.iter().map(RoundId) {
            if !self.load_round(origin).is_ok_and(|round| round.new_model.is_none()) {
                self.models.insert_model(other.find_model(origin).expect("an origin has a model"));
            }
        }
        self.models.max_slice_count = self.models.max_slice_count.max(other.max_slice_count);
    }

    /// Follows a change of the slice count. Assigning in turn gives each aggregator a share of any frozen tensors.
    pub(super) fn reassign_slices(&mut self) {
        let live_count = self.get_live_round().map(|round| self.build_geometry(&round.shape).slice_count);
        let slice_count = live_count.unwrap_or(self.get_model().vector.slice_count) as usize;
        if slice_count == self.shards.len() {
            return;
        }
        self.models.max_slice_count = self.models.max_slice_count.max(self.shards.len());
        let owners = self.nodes.values().filter(|node| node.spec.role == NodeRole::Aggregator && !node.is_draining);
        // No earlier epoch is this high, so a move that was proposed for the old slices has no effect.
        let epoch = self.version.0;
        self.shards =
            owners.cycle().take(slice_count).map(|node| Shard { owner: node.spec.name.clone(), epoch }).collect();
        self.nodes_changed_at = self.version;
    }
}
