//! Opening and committing the rounds that have a step: those with a server optimizer or a rounded result, and rollbacks.

use std::ops::Range;
use std::sync::Arc;

use super::{Acceptance, ClusterState, FeatureVersion, Round, check_argument};
use crate::error::{Error, ErrorCode, Result};
use crate::ids::RoundId;
use crate::layout::{DEFAULT_UNSTEPPED_GLOBS, VARIANCE_GLOBS};
use crate::layout::{LaneType, Layout, ResultRounding, TensorSpec};
use crate::model::Model;
use crate::protocol::view::RoundState;
use crate::step::{LearningRatePosition, LearningRateSchedule, Optimizer, RunningStatistics, Step};
use crate::sum_name::{SumKind, SumName};
use crate::update_kind::{ResultDtype, UpdateKind};

fn find_unstepped_lanes(layout: &Layout, globs: &[String]) -> Result<Vec<Range<u64>>> {
    let parse_glob = |text: &String| {
        let build_error =
            |error| Error::new(ErrorCode::InvalidArgument, format!("no_step {text:?} is not a glob: {error}"));
        glob::Pattern::new(text).map_err(build_error)
    };
    let patterns = globs.iter().map(parse_glob).collect::<Result<Vec<_>>>()?;
    let (mut ranges, mut start) = (Vec::new(), 0);
    for tensor in &layout.tensors {
        let lanes = start..start + tensor.get_lane_count();
        start = lanes.end;
        if !lanes.is_empty() && patterns.iter().any(|pattern| pattern.matches(&tensor.name)) {
            ranges.push(lanes);
        }
    }
    Ok(ranges)
}

impl Model {
    fn has_16_bit_lanes(&self) -> bool {
        self.vector.segments.iter().any(|segment| matches!(segment.lane_type, LaneType::BF16 | LaneType::F16))
    }

    /// Returns whether a `ResultDtype` applies. It does not while `--output-dtype f32` widens other tensors.
    pub(crate) fn can_round_results(&self) -> bool {
        self.layout.tensors.iter().any(TensorSpec::is_narrowable)
            && !(self.vector.is_output_f32 && self.has_16_bit_lanes())
    }
}

impl ClusterState {
    /// A schedule continues with unrounded results after a change to a model that `dtype` does not apply to.
    pub(super) fn add_result_dtype(&self, mut round: Round, dtype: ResultDtype) -> Round {
        if dtype.is_f32() || !self.get_model().can_round_results() {
            return round;
        }
        let mut step = round.step.take().map_or_else(Step::from_mean, Arc::unwrap_or_clone);
        step.round_result(self.get_model().layout.build_result_rounding().into());
        round.add_step(step)
    }

    fn load_step_base(&self, base: RoundId) -> Result<(Arc<Round>, Acceptance)> {
        self.check_base(Some(base))?;
        self.check_base_model(Some(base))?;
        let round = self.load_round(base)?;
        let manifest = round.get_manifest().cloned();
        manifest.iter().try_for_each(|manifest| self.check_step_input(manifest))?;
        let build_error =
            || Error::new(ErrorCode::Expired, format!("round {base} is deleted, so no round can continue from it"));
        Ok((round, manifest.ok_or_else(build_error)?))
    }

    pub(super) fn add_optimizer(
        &self,
        mut round: Round,
        optimizer: &Optimizer,
        rates: Option<&LearningRateSchedule>,
    ) -> Result<Round> {
        let Some(base) = round.base else {
            let message = "an optimizer needs a base round; `model publish` commits the initial weights";
            return Err(Error::new(ErrorCode::InvalidArgument, message));
        };
        let ((base, manifest), model) = (self.load_step_base(base)?, self.get_model());
        check_argument(base.get_result_kind() == UpdateKind::Weights, || {
            format!(
                "base {} is a mean of deltas, but an optimizer needs weights; `model publish` commits them",
                base.shape.round
            )
        })?;
        check_argument(!base.is_hidden_from_sites || !self.has_feature_version(FeatureVersion::V7), || {
            format!(
                "base {} is hidden from sites, but a step's result would reveal it; `model publish` commits the \
                 weights that sites may read",
                base.shape.round
            )
        })?;
        check_argument(!base.is_state_missing, || {
            format!(
                "base {} has archived weights without their optimizer state or rounding; continue from the round that \
                 adds it, or publish again, with --no-optimizer-state to discard the state",
                base.shape.round
            )
        })?;
        let (mut optimizer, mut position) = (optimizer.clone(), base.learning_rate_position);
        if let Some(mut rates) = rates.copied() {
            rates.unrounded_rates.take_if(|_| !self.has_feature_version(FeatureVersion::V8));
            position = rates.find_start(round.shape.round, position);
            optimizer.learning_rate = rates.compute_rate(optimizer.learning_rate, position.step_count);
            position.step_count = position.step_count.saturating_add(1);
        }
        round.learning_rate_position = position;
        let has_16_bit_lanes = model.has_16_bit_lanes();
        let mut kinds = vec![SumKind::Final];
        kinds.extend(optimizer.algorithm.get_moments());
        kinds.extend((has_16_bit_lanes && !model.vector.is_output_f32).then_some(SumKind::MasterWeights));
        let unstepped_lanes = find_unstepped_lanes(&model.layout, &optimizer.unstepped_globs)?;
        let mut step =
            Step::new(Some(optimizer.clone()), unstepped_lanes, base.shape.kind, manifest.iterate_names(), kinds);
        step.base_rounding = base.get_result_rounding().cloned().map(Arc::new);
        match optimizer.updates {
            _ if !self.has_feature_version(FeatureVersion::V4) => {}
            UpdateKind::Weights if has_16_bit_lanes && model.vector.is_output_f32 => step.round_gradient_base(),
            UpdateKind::Weights => {}
            UpdateKind::Deltas => {
                step.add_variance_lanes(find_unstepped_lanes(&model.layout, &VARIANCE_GLOBS.map(String::from))?)
            }
        }
        if self.has_feature_version(FeatureVersion::V5)
            && round.update_rules.max_staleness > 0
            && !step.unstepped_lanes.is_empty()
        {
            let lanes = find_unstepped_lanes(&model.layout, &DEFAULT_UNSTEPPED_GLOBS.map(String::from))?;
            let held = base.get_running_statistics().filter(|statistics| statistics.is_held);
            let origin = held.map_or(base.shape.round, |held| held.origin);
            step.running_statistics =
                (!lanes.is_empty()).then_some(RunningStatistics { lanes, origin, is_held: false });
        }
        Ok(round.add_step(step))
    }

    /// Returns the position of the next round, if that returns to `position`.
    pub(super) fn resume_learning_rate(&self, position: LearningRatePosition) -> LearningRatePosition {
        if self.has_feature_version(FeatureVersion::V8) { position.resume_in(self.get_next_round()) } else { position }
    }

    /// Returns a round without sites that commits the result and the state of `base` again.
    pub(crate) fn build_rollback_round(&self, base: RoundId) -> Result<Round> {
        let (base, manifest) = self.load_step_base(base)?;
        let mut round = Round {
            state: RoundState::Closed,
            base: Some(base.shape.round),
            learning_rate_position: self.resume_learning_rate(base.learning_rate_position),
            min_sites: 0,
            cutoff_at_ms: self.applied_at_ms,
            invited: Vec::new(),
            is_hidden_from_sites: base.is_hidden_from_sites,
            is_state_missing: base.is_state_missing && self.has_feature_version(FeatureVersion::V5),
            ..self.build_publish_round()
        };
        (round.shape.kind, round.shape.groups) = (base.shape.kind, Vec::new());
        round.update_rules.kind = base.get_result_kind();
        let kinds = manifest.iterate_names().map(|name| name.kind).collect();
        let mut step = Step::new(None, Vec::new(), base.shape.kind, manifest.iterate_names(), kinds);
        step.rounding = base.get_result_rounding().cloned().map(Arc::new);
        step.base_rounding.clone_from(&step.rounding);
        Ok(round.add_step(step))
    }

    pub(super) fn check_scheduled_optimizer(&self, optimizer: &Optimizer, is_base_latest: bool) -> Result<()> {
        check_argument(is_base_latest, || "a schedule with an optimizer needs the base `latest`".into())?;
        let round = Round { base: self.get_latest_kept_round(), ..self.build_publish_round() };
        self.add_optimizer(round, optimizer, None).map(drop)
    }

    /// Refuses a `no_step` glob that matches no tensor of the current model.
    pub(crate) fn check_unstepped_globs(&self, optimizer: &Optimizer) -> Result<()> {
        optimizer.get_explicit_globs().iter().try_for_each(|glob| {
            let lanes = find_unstepped_lanes(&self.get_model().layout, std::slice::from_ref(glob))?;
            check_argument(!lanes.is_empty(), || {
                format!("no_step {glob:?} matches no tensor that sites update; a glob must match the whole name")
            })
        })
    }

    /// Returns whether the live round or its sites need round `id`, which must then not be deleted.
    pub(super) fn is_live_base(&self, id: RoundId) -> bool {
        let is_base = |round: &Round| round.base == Some(id) || round.update_rules.stale_bases.contains(&id);
        self.is_step_base(id)
            || self.has_feature_version(FeatureVersion::V8) && self.get_live_round().is_some_and(is_base)
    }

    /// Returns whether the live round's step reads round `id`.
    pub(super) fn is_step_base(&self, id: RoundId) -> bool {
        self.get_live_round().is_some_and(|round| round.get_step_base() == Some(id))
    }
}

impl Round {
    fn add_step(mut self, step: Step) -> Self {
        self.shape.step_output_count = step.output_kinds.len() as u32;
        Self { step: Some(Arc::new(step)), ..self }
    }

    /// Returns the base, if the step reads it.
    pub(crate) fn get_step_base(&self) -> Option<RoundId> {
        self.base.filter(|_| self.step.as_ref().is_some_and(|step| !step.inputs.is_empty()))
    }

    pub fn get_result_rounding(&self) -> Option<&ResultRounding> {
        self.step.as_ref()?.rounding.as_deref()
    }

    pub(crate) fn get_result_dtype(&self) -> ResultDtype {
        if self.get_result_rounding().is_some() { ResultDtype::BF16 } else { ResultDtype::F32 }
    }

    pub(crate) fn get_running_statistics(&self) -> Option<&RunningStatistics> {
        self.step.as_ref()?.running_statistics.as_ref()
    }

    /// Decides `RunningStatistics::is_held`. The caller has just accepted the last group.
    pub(super) fn decide_running_statistics(&mut self) {
        let Some(origin) = self.get_running_statistics().map(|statistics| statistics.origin) else { return };
        let has_outdated_delta = self.members.iter().any(|(&site, member)| {
            !member.is_dropped && member.offer.has_statistics_from_base && self.get_member_base(site) < Some(origin)
        });
        if let Some(step) = self.step.as_mut().filter(|_| has_outdated_delta) {
            Arc::make_mut(step).hold_statistics();
        }
    }

    /// Returns the names of the step's outputs while the round waits for nothing else.
    pub fn list_due_step_outputs(&self) -> Vec<SumName> {
        let is_due = self.is_live() && self.accepted_group_count as usize == self.shape.groups.len();
        let totals = self.acceptance.as_ref().map(|totals| totals.name);
        let step = self.step.as_ref().filter(|_| is_due);
        step.map(|step| step.list_output_names(self.shape.round, totals)).unwrap_or_default()
    }
}
