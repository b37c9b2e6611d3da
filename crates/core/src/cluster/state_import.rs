//! Opening a round that adds an archive's optimizer state to a published result, or rounds that as the archived round did.

use std::sync::Arc;

use super::{ClusterState, FeatureVersion, Round, check_argument};
use crate::error::Result;
use crate::ids::RoundId;
use crate::step::ImportedSum;
use crate::sum_name::SumKind::{FirstMoment, MasterWeights, SecondMoment, Velocity};
use crate::update_kind::ResultDtype;

impl ClusterState {
    /// Returns a rollback to `base` whose step also has `imported_state` among its outputs, and rounds to `result_dtype`.
    pub(crate) fn build_import_round(
        &self,
        base: RoundId,
        mut imported_state: Vec<ImportedSum>,
        result_dtype: ResultDtype,
    ) -> Result<Round> {
        let kinds: Vec<_> = imported_state.iter().map(|sum| sum.kind).collect();
        let moments = kinds.strip_suffix(&[MasterWeights]).unwrap_or(&kinds);
        let is_only_rounded = kinds.is_empty() && !result_dtype.is_f32();
        check_argument(is_only_rounded || matches!(moments, [Velocity] | [FirstMoment, SecondMoment]), || {
            format!("no optimizer has the state {kinds:?}")
        })?;
        let slice_count = self.get_model().vector.slice_count as usize;
        check_argument(imported_state.iter().all(|sum| sum.slice_digests.len() == slice_count), || {
            format!("the optimizer state must have {slice_count} slices")
        })?;
        let mut round = Round { is_state_missing: false, ..self.build_rollback_round(base)? };
        let step = Arc::make_mut(round.step.as_mut().expect("a rollback has a step"));
        check_argument(step.output_kinds.len() == 1, || format!("round {base} already has optimizer state"))?;
        if !self.has_feature_version(FeatureVersion::V4) {
            imported_state.iter_mut().for_each(|sum| sum.step_count = 0);
        }
        round.learning_rate_position.step_count = imported_state.first().map_or(0, |sum| sum.learning_rate_step_count);
        round.learning_rate_position = self.resume_learning_rate(round.learning_rate_position);
        step.add_imported_state(imported_state);
        round.shape.step_output_count = step.output_kinds.len() as u32;
        Ok(self.add_result_dtype(round, result_dtype))
    }
}
