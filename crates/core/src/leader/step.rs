//! The leader's part in a step: its inputs, each owner's order, and the abort after a value that is not finite.

use super::live::LiveState;
use crate::cluster::{Acceptance, ClusterState, Command, Round};
use crate::ids::SliceIndex;
use crate::step::StepOrder;
use crate::sum_name::{SumKey, SumName};

/// Returns the base round's manifest, without the state that the step does not read.
pub(super) fn load_step_inputs(state: &ClusterState, round: &Round) -> Option<Acceptance> {
    let step = round.step.as_ref()?;
    let mut manifest = state.load_manifest(round.get_step_base()?).expect("the base of a live step is not deleted");
    manifest.state.retain(|sum| step.inputs.contains(&sum.name));
    // Any further slices have frozen tensors.
    manifest.slices.truncate(state.shards.len());
    Some(manifest)
}

impl LiveState {
    /// Returns the sums that each slice's owner needs and cannot compute.
    pub fn iterate_inputs<'a>(&'a self, round: &'a Round) -> impl Iterator<Item = &'a Acceptance> {
        round.acceptance.iter().chain(&self.step_inputs)
    }

    pub fn build_step_order(&self, round: &Round, slices: &[SliceIndex]) -> Option<StepOrder> {
        let outputs = round.list_due_step_outputs();
        let step = round.step.clone().filter(|_| !outputs.is_empty())?;
        let list_inputs = |&slice: &SliceIndex| {
            let sums = self.iterate_inputs(round).flat_map(Acceptance::iterate_sums);
            (slice, sums.map(|sum| (SumKey { name: sum.name, slice }, sum.slices[slice.0 as usize].digest)).collect())
        };
        let total_weight =
            round.members.values().filter(|member| !member.is_dropped).map(|member| member.offer.weight).sum();
        Some(StepOrder { step, total_weight, outputs, slices: slices.iter().map(list_inputs).collect() })
    }
}

/// Returns `None` if the round has ended meanwhile.
pub(super) fn build_step_abort(state: &ClusterState, result: SumName, lane: u64) -> Option<Command> {
    state.get_live_round().filter(|round| round.list_due_step_outputs().contains(&result))?;
    let (tensor, index) = state.get_model().layout.locate_lane(lane)?;
    let reason = format!("the optimizer's step is not finite in tensor {:?} at flat index {index}", tensor.name);
    Some(Command::Abort { round: result.round, reason })
}
