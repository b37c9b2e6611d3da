//! The round that gives an archived result its optimizer state, its rounding to BF16, or both.

use shardfold_core::cluster::ClusterState;
use shardfold_core::digest::Digest;
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::protocol::control::Request;
use shardfold_core::step::ImportedSum;
use shardfold_core::sum_name::SumKind;
use shardfold_core::update_kind::ResultDtype;

use crate::Simulation;
use crate::events::{MILLISECOND, Process};

/// Returns the imported velocity of `lane`.
pub(crate) fn compute_velocity(lane: u64) -> f32 {
    lane as f32 / 64.0
}

/// Returns what the operator uploads for `slice`.
pub(crate) fn encode_velocity(geometry: &Geometry, slice: SliceIndex) -> Vec<u8> {
    geometry.get_slice_lanes(slice).flat_map(|lane| compute_velocity(lane).to_le_bytes()).collect()
}

/// Returns `None` for a quarter of the request IDs, and for a `base` that has state or is rounded.
pub(crate) fn build_import(state: &ClusterState, request_id: u64, base: RoundId) -> Option<Request> {
    let (has_state, is_rounded) = (request_id & 1 != 0, request_id & 2 != 0);
    let is_possible = state.has_feature_version(FeatureVersion::V7) && state.load_manifest(base)?.state.is_empty();
    let geometry = Geometry::new(&state.get_model().vector, RoundKind::Average);
    let hash_slice = |slice| Digest::hash_parts(&[&encode_velocity(&geometry, slice)]);
    let velocity = has_state.then(|| ImportedSum {
        kind: SumKind::Velocity,
        slice_digests: geometry.iterate_slices().map(hash_slice).collect(),
        step_count: 0,
        learning_rate_step_count: request_id % 5,
    });
    (is_possible && (has_state || is_rounded)).then(|| Request::OpenStateImport {
        request_id,
        base,
        imported_state: velocity.into_iter().collect(),
        result_dtype: if is_rounded { ResultDtype::BF16 } else { ResultDtype::F32 },
    })
}

impl Simulation {
    /// Keeps the import of state into `round` from timing out, as the waiting `model publish` does.
    pub(crate) fn send_import_heartbeats(&mut self, round: RoundId) {
        let live_step =
            self.get_state().get_live_round().filter(|live| live.shape.round == round).map(|live| &live.step);
        if live_step.and_then(Option::as_ref).is_some_and(|step| !step.imported_state.is_empty()) {
            self.call_as_operator(Request::WaitRound { round, is_observer: false });
            let repeat = move |simulation: &mut Self| simulation.send_import_heartbeats(round);
            self.events.schedule(Process::Operator, 200 * MILLISECOND, repeat);
        }
    }
}
