//! Replays the server optimizer, as written in docs/optimizer.md. It shares no arithmetic with `core::step`.

use std::collections::BTreeMap;
use std::ops::Range;

use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::geometry::Run;
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::LaneType;
use shardfold_core::step::{Algorithm, GradientBase, Optimizer, Step};
use shardfold_core::sum_name::{SumKey, SumKind};
use shardfold_core::update_kind::UpdateKind;

use super::base::{BaseRound, SumStream};
use super::{decode_values, encode_values};

pub(super) struct StepReplay<'a> {
    step: &'a Step,
    base: &'a BaseRound,
    /// The master weights or, without them, the unrounded result come after the result, and so replace it.
    inputs: BTreeMap<SumKind, SumStream<'a>>,
    state_hashers: Vec<(SumKind, blake3::Hasher)>,
}

/// Returns the index of `kind` among the weights, the velocity or first moment, and the second moment.
fn get_variable_index(kind: SumKind) -> usize {
    match kind {
        SumKind::Velocity | SumKind::FirstMoment => 1,
        SumKind::SecondMoment => 2,
        _ => 0,
    }
}

impl<'a> StepReplay<'a> {
    pub fn new(step: &'a Step, base: &'a BaseRound, slice: SliceIndex, attempt: usize) -> Self {
        let has_master = step.inputs.iter().any(|name| name.kind == SumKind::MasterWeights);
        let inputs = step.inputs.iter().filter(|name| name.kind != SumKind::Unrounded || !has_master);
        let inputs = inputs.map(|&name| (name.kind, SumStream::new(base, SumKey { name, slice }, attempt)));
        let state_kinds = step.output_kinds.iter().filter(|kind| !kind.is_result());
        let state_hashers = state_kinds.map(|&kind| (kind, blake3::Hasher::new())).collect();
        Self { step, base, inputs: inputs.collect(), state_hashers }
    }

    /// Replaces the means of the slice's next `lanes` by the results.
    pub fn replay_block(&mut self, lanes: Range<u64>, averaged_runs: &[Run], means: &mut [f32]) -> Result<()> {
        let optimizer = self.step.optimizer.as_ref().expect("a rollback is not replayed");
        let (mut variables, mut bytes) = ([(); 3].map(|()| vec![0.0; means.len()]), vec![0; 4 * means.len()]);
        let mut served_base = Vec::new();
        for (&kind, stream) in &mut self.inputs {
            stream.read_next(&mut bytes[..self.base.geometry.count_lane_bytes(kind, lanes.clone()) as usize])?;
            let values = &mut variables[get_variable_index(kind)];
            if !kind.is_result() {
                decode_values(LaneType::F32, &bytes, values);
                continue;
            }
            for run in self.base.geometry.iterate_runs(lanes.clone()) {
                let values = &mut values[run.lane_offset as usize..][..run.lane_count as usize];
                match kind {
                    SumKind::Final => decode_values(run.output_type, &bytes[run.output_offset as usize..], values),
                    _ if run.lane_type == LaneType::Byte => {}
                    _ => decode_values(run.lane_type, &bytes[run.input_offset as usize..], values),
                }
            }
            if kind == SumKind::Final {
                served_base.clone_from(values);
            }
        }
        let mut outputs = [(); 3].map(|()| vec![0.0; means.len()]);
        let overlaps = |range: &&Range<u64>| range.start < lanes.end && lanes.start < range.end;
        let unstepped: Vec<_> = self.step.unstepped_lanes.iter().filter(overlaps).collect();
        let variances: Vec<_> = self.step.variance_lanes.iter().filter(overlaps).collect();
        let held: Vec<_> = self.step.get_held_lanes().iter().filter(overlaps).collect();
        for run in averaged_runs.iter().filter(|_| self.step.is_gradient_base_rounded) {
            let values = &mut served_base[run.lane_offset as usize..][..run.lane_count as usize];
            encode_values(run.lane_type, values, &mut bytes);
            decode_values(run.lane_type, &bytes, values);
        }
        for lane in averaged_runs.iter().flat_map(|run| run.lane_offset..run.lane_offset + run.lane_count) {
            let has_lane = |ranges: &[&Range<u64>]| ranges.iter().any(|range| range.contains(&(lanes.start + lane)));
            let (index, is_stepped) = (lane as usize, !has_lane(&unstepped));
            let mut values = variables.each_ref().map(|values| values[index]);
            if is_stepped || !has_lane(&held) {
                values =
                    compute_lane(optimizer, is_stepped, has_lane(&variances), means[index], served_base[index], values);
            }
            outputs.iter_mut().zip(values).for_each(|(output, value)| output[index] = value);
        }
        means.copy_from_slice(&outputs[0]);
        for (kind, hasher) in &mut self.state_hashers {
            encode_values(LaneType::F32, &outputs[get_variable_index(*kind)], &mut bytes);
            hasher.update(&bytes);
        }
        Ok(())
    }

    pub fn finish_state(self) -> Vec<Digest> {
        self.state_hashers.iter().map(|(_, hasher)| hasher.finalize().into()).collect()
    }
}

fn compute_lane(
    optimizer: &Optimizer,
    is_stepped: bool,
    is_variance: bool,
    mean: f32,
    served_base: f32,
    [base, mut first, mut second]: [f32; 3],
) -> [f32; 3] {
    let (gradient, average) = match optimizer.updates {
        UpdateKind::Weights if optimizer.gradient_base == GradientBase::Unrounded => (base - mean, mean),
        UpdateKind::Weights => (served_base - mean, mean),
        UpdateKind::Deltas => (-mean, base + mean),
    };
    let step = match optimizer.algorithm {
        _ if !is_stepped => return [if is_variance && average < 0.0 { base } else { average }, first, second],
        Algorithm::Sgd { momentum } => {
            first = momentum.0 * first + gradient;
            first
        }
        Algorithm::Nesterov { momentum } => {
            first = momentum.0 * first + gradient;
            gradient + momentum.0 * first
        }
        Algorithm::Adam { beta1, beta2, epsilon } => {
            first = beta1.0 * first + (1.0 - beta1.0) * gradient;
            second = beta2.0 * second + (1.0 - beta2.0) * (gradient * gradient);
            first / (second.sqrt() + epsilon.0)
        }
    };
    [base - optimizer.learning_rate.0 * step, first, second]
}
