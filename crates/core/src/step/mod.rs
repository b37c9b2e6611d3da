//! The step: what turns a base round and the accepted totals into a result and optimizer state.
//!
//! In a round with a step, the last pass yields totals like any other checkpoint. Once they are accepted, each slice's
//! owner computes the outputs, they are copied, and one more acceptance commits them together. A rollback is a round
//! without sites whose step copies its base, and in an import may round it.
//! A step without an optimizer and a base yields the mean, rounded and unrounded.
//!
//! Invariant: the outputs' names cover every input, so equal keys mean equal bytes here too.

mod arithmetic;
mod learning_rate;
mod optimizer;

use std::ops::Range;
use std::sync::Arc;

pub use arithmetic::StepBuffers;
pub use learning_rate::{Decay, DecayKind, LearningRatePosition, LearningRateSchedule};
pub use optimizer::{Algorithm, GradientBase, Optimizer, OptimizerKind};
use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::geometry::RoundKind;
use crate::ids::{RoundId, SliceIndex};
use crate::layout::ResultRounding;
use crate::sum_name::{SumKey, SumKind, SumName};

/// It is fixed when the round opens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// `None` in a rollback and in a mean.
    pub optimizer: Option<Optimizer>,
    /// The lanes of the tensors that match `unstepped_globs`, in ascending order.
    pub unstepped_lanes: Vec<Range<u64>>,
    /// Decides the dtypes of the base round's result.
    pub base_kind: RoundKind,
    /// The base round's sums that the step reads.
    pub inputs: Vec<SumName>,
    /// The result first.
    pub output_kinds: Vec<SumKind>,
    /// The outputs that an operator uploads to each slice's owner.
    #[serde(default)]
    pub imported_state: Vec<ImportedSum>,
    /// The lanes of variances, which an unstepped delta must not make negative. Empty before feature version 4, and for weights.
    #[serde(default)]
    pub variance_lanes: Vec<Range<u64>>,
    /// The gradient of weights starts from the base in the updates' dtypes, also if that was served as F32.
    #[serde(default)]
    pub is_gradient_base_rounded: bool,
    /// Set from feature version 5 on, if the round accepts stale deltas of running statistics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub running_statistics: Option<RunningStatistics>,
    /// Set if the result is rounded. `output_kinds` then ends with `Unrounded`. Needs feature version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rounding: Option<Arc<ResultRounding>>,
    /// The `rounding` of the base round.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_rounding: Option<Arc<ResultRounding>>,
    /// Covers the fields above.
    input_hash: Digest,
}

/// `base + mean` is the mean of the sites' statistics only if each site's base has the statistics of the round's base.
/// Otherwise it repeats a change that the round's base already has, so the step keeps the base's statistics.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningStatistics {
    /// In ascending order.
    pub lanes: Vec<Range<u64>>,
    /// The oldest valid base that is known to have the statistics of the round's base.
    pub origin: RoundId,
    /// An accepted delta has a base below `origin`. The acceptance of the totals decides this, before any output has a name.
    pub is_held: bool,
}

/// One variable of optimizer state from outside the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedSum {
    pub kind: SumKind,
    pub slice_digests: Vec<Digest>,
    /// The number of Adam steps that the state has had. It is 0 before feature version 4.
    #[serde(default)]
    pub step_count: u64,
    /// `LearningRatePosition::step_count`. Any but 0 needs feature version 7.
    #[serde(default)]
    pub learning_rate_step_count: u64,
}

impl Step {
    /// The step reads those of `base_names` whose kind it also writes, and any unrounded result.
    pub fn new(
        optimizer: Option<Optimizer>,
        unstepped_lanes: Vec<Range<u64>>,
        base_kind: RoundKind,
        base_names: impl Iterator<Item = SumName>,
        output_kinds: Vec<SumKind>,
    ) -> Self {
        let inputs: Vec<SumName> =
            base_names.filter(|name| name.kind.is_result() || output_kinds.contains(&name.kind)).collect();
        let mut words: Vec<u64> = optimizer.iter().flat_map(Optimizer::encode_words).map(u64::from).collect();
        words.extend(unstepped_lanes.iter().flat_map(|lanes| [lanes.start, lanes.end]));
        let hash = Digest::hash_parts(&[&words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<u8>>()]);
        let input_hash = inputs.iter().fold(hash, |hash, name| {
            Digest::hash_parts(&[&hash.0, &name.round.0.to_le_bytes(), &[name.kind as u8], &name.prefix.0])
        });
        Self {
            optimizer,
            unstepped_lanes,
            base_kind,
            inputs,
            output_kinds,
            imported_state: Vec::new(),
            variance_lanes: Vec::new(),
            is_gradient_base_rounded: false,
            running_statistics: None,
            rounding: None,
            base_rounding: None,
            input_hash,
        }
    }

    pub(crate) fn from_mean() -> Self {
        Self::new(None, Vec::new(), RoundKind::Average, std::iter::empty(), vec![SumKind::Final])
    }

    pub fn is_rollback(&self) -> bool {
        self.optimizer.is_none() && !self.inputs.is_empty()
    }

    /// The model decides `rounding`, so the hash does not need its lanes.
    pub(crate) fn round_result(&mut self, rounding: Arc<ResultRounding>) {
        self.input_hash = Digest::hash_parts(&[&self.input_hash.0, b"bf16"]);
        self.output_kinds.push(SumKind::Unrounded);
        self.rounding = Some(rounding);
    }

    pub(crate) fn add_variance_lanes(&mut self, variance_lanes: Vec<Range<u64>>) {
        for lanes in &variance_lanes {
            self.input_hash = Digest::hash_parts(&[&self.input_hash.0, b"variance", &lanes.start.to_le_bytes()]);
        }
        self.variance_lanes = variance_lanes;
    }

    pub(crate) fn hold_statistics(&mut self) {
        self.input_hash = Digest::hash_parts(&[&self.input_hash.0, b"held"]);
        self.running_statistics.iter_mut().for_each(|statistics| statistics.is_held = true);
    }

    /// Returns the total length of its lists of lanes, which every aggregator receives.
    pub fn count_lane_ranges(&self) -> usize {
        let statistics_count = self.running_statistics.as_ref().map_or(0, |statistics| statistics.lanes.len());
        let roundings = self.rounding.iter().chain(&self.base_rounding);
        let rounding_count: usize = roundings.map(|rounding| rounding.statistic_lanes.len()).sum();
        self.unstepped_lanes.len() + self.variance_lanes.len() + statistics_count + rounding_count
    }

    /// Returns the lanes that keep the base's values.
    pub fn get_held_lanes(&self) -> &[Range<u64>] {
        self.running_statistics.as_ref().filter(|statistics| statistics.is_held).map_or(&[], |held| &held.lanes)
    }

    pub(crate) fn round_gradient_base(&mut self) {
        self.input_hash = Digest::hash_parts(&[&self.input_hash.0, b"rounded"]);
        self.is_gradient_base_rounded = true;
    }

    pub(crate) fn add_imported_state(&mut self, imported_state: Vec<ImportedSum>) {
        for sum in &imported_state {
            self.output_kinds.push(sum.kind);
            for digest in &sum.slice_digests {
                self.input_hash = Digest::hash_parts(&[&self.input_hash.0, &[sum.kind as u8], &digest.0]);
            }
        }
        self.imported_state = imported_state;
    }

    /// Returns `None` for an output that the step computes.
    pub fn find_imported_digest(&self, key: SumKey) -> Option<Digest> {
        let sum = self.imported_state.iter().find(|sum| sum.kind == key.name.kind)?;
        Some(sum.slice_digests[key.slice.0 as usize])
    }

    /// `totals` is `None` in a rollback.
    pub fn list_output_names(&self, round: RoundId, totals: Option<SumName>) -> Vec<SumName> {
        let prefix =
            Digest::hash_parts(&[b"step", &self.input_hash.0, &totals.map(|name| name.prefix).unwrap_or_default().0]);
        self.output_kinds.iter().map(|&kind| SumName { round, kind, prefix }).collect()
    }
}

/// An aggregator's part of the step, from the acceptance of the totals until the round ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepOrder {
    pub step: Arc<Step>,
    pub total_weight: u64,
    /// The result first.
    pub outputs: Vec<SumName>,
    /// Each owned slice, with its inputs and their content digests.
    pub slices: Vec<(SliceIndex, Vec<(SumKey, Digest)>)>,
}
