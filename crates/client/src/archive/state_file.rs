//! The safetensors file of a round's optimizer state: one F32 tensor `VARIABLE/NAME` for each variable and tensor.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfold_core::digest::Digest;
use shardfold_core::layout::{LaneType, Layout, TensorSpec};
use shardfold_core::sum_name::SumKind;

use crate::fetch::RoundResult;

/// In the order of a step's outputs.
pub(super) const VARIABLES: [(SumKind, &str); 4] = [
    (SumKind::Velocity, "velocity/"),
    (SumKind::FirstMoment, "first_moment/"),
    (SumKind::SecondMoment, "second_moment/"),
    (SumKind::MasterWeights, "master_weights/"),
];
/// The metadata entry with the JSON of `ResultIdentity`.
pub(super) const RESULT_KEY: &str = "shardfold.result";
/// The metadata entry with the result of `count_adam_steps`. Release 0.3.0 did not write it.
pub(super) const STEP_COUNT_KEY: &str = "shardfold.adam_step_count";
/// The metadata entry with the round's `learning_rate_step_count`, unless that is 0.
pub(super) const LEARNING_RATE_STEP_KEY: &str = "shardfold.learning_rate_step_count";

/// Identifies the result that the state belongs to, without its frozen tensors.
#[derive(Serialize, Deserialize)]
pub(super) struct ResultIdentity {
    /// `combine_digests` of the slices' BLAKE3 hashes.
    pub digest: String,
    /// The byte offset at which each slice ends. Another cluster may have other slices.
    pub slice_ends: Vec<u64>,
}

pub(super) fn combine_digests(digests: impl IntoIterator<Item = Digest>) -> String {
    let digests: Vec<_> = digests.into_iter().collect();
    let parts: Vec<&[u8]> = digests.iter().map(|digest| &digest.0[..]).collect();
    blake3::Hash::from(Digest::hash_parts(&parts).0).to_string()
}

/// Returns the tensors of `kinds` in the order of their lanes. A copied tensor has one zero for each of its bytes.
pub(super) fn list_state_tensors(layout: &Layout, kinds: &[SumKind]) -> Vec<TensorSpec> {
    let build_tensor = |prefix: &str, tensor: &TensorSpec| TensorSpec {
        name: format!("{prefix}{}", tensor.name),
        dtype: "F32".into(),
        shape: if tensor.lane_type == LaneType::Byte { vec![tensor.byte_count] } else { tensor.shape.clone() },
        byte_count: 4 * tensor.get_lane_count(),
        lane_type: LaneType::F32,
    };
    let variables = VARIABLES.iter().filter(|(kind, _)| kinds.contains(kind));
    variables.flat_map(|(_, prefix)| layout.tensors.iter().map(|tensor| build_tensor(prefix, tensor))).collect()
}

/// `result` has no frozen tensors.
pub(super) fn build_state_layout(result: &RoundResult, step_count: u64, learning_rate_step_count: u64) -> Layout {
    let RoundResult { download, geometry, .. } = result;
    let identity = ResultIdentity {
        digest: combine_digests(geometry.iterate_slices().map(|slice| download.slices[slice.0 as usize].digest)),
        slice_ends: (geometry.iterate_slices())
            .map(|slice| geometry.get_output_range(geometry.get_slice_lanes(slice)).end)
            .collect(),
    };
    let kinds: Vec<_> = download.state.iter().map(|(name, _)| name.kind).collect();
    let mut metadata: BTreeMap<_, _> = [
        (RESULT_KEY.to_owned(), serde_json::json!(identity).to_string()),
        (STEP_COUNT_KEY.to_owned(), step_count.to_string()),
    ]
    .into();
    if learning_rate_step_count > 0 {
        metadata.insert(LEARNING_RATE_STEP_KEY.to_owned(), learning_rate_step_count.to_string());
    }
    Layout { tensors: list_state_tensors(&result.layout, &kinds), metadata }
}
