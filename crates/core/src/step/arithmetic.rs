//! The specified optimizer arithmetic (docs/optimizer.md) on one range of lanes. Each operation rounds once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::{Algorithm, GradientBase, Optimizer, Step};
use crate::arithmetic::{InvalidLane, write_mean};
use crate::constant::Constant;
use crate::geometry::{Geometry, RoundKind, VectorSpec, find_span, get_length};
use crate::half_float::{narrow_to_bf16, narrow_to_f16, widen_bf16, widen_f16};
use crate::layout::LaneType;
use crate::sum_name::SumKind;
use crate::update_kind::UpdateKind;

/// Holds one range of lanes of each sum. For each range, the caller calls `start_range`, fills every input through
/// `get_input_mut`, calls `apply_step`, and takes every output from `get_output`.
#[derive(Clone)]
pub struct StepBuffers {
    geometry: Arc<Geometry>,
    base_geometry: Arc<Geometry>,
    /// That of `SumKind::Unrounded`.
    unrounded_geometry: Arc<Geometry>,
    lanes: Range<u64>,
    /// `Partial` has the totals. Any other has the base round's sum before the step, and the new one after it.
    buffers: BTreeMap<SumKind, Vec<f32>>,
}

impl StepBuffers {
    /// The totals, the result, two moments, the master weights and the unrounded result.
    pub const MAX_BYTES_PER_LANE: usize = 6 * size_of::<f32>();

    /// `geometry` is that of the step's round. Clones share the geometries.
    pub fn new(vector: &VectorSpec, geometry: Arc<Geometry>, step: &Step) -> Self {
        let kinds = step.output_kinds.iter().copied().chain(step.inputs.iter().map(|input| input.kind));
        let kinds = kinds.chain([SumKind::Partial, SumKind::MasterWeights]);
        let base_geometry = Arc::new(Geometry::new(vector, step.base_kind).round_result(step.base_rounding.as_deref()));
        let unrounded_geometry = match step.rounding {
            Some(_) => Arc::new(Geometry::new(vector, RoundKind::Average)),
            None => geometry.clone(),
        };
        let buffers = kinds.map(|kind| (kind, Vec::new())).collect();
        Self { geometry, base_geometry, unrounded_geometry, lanes: 0..0, buffers }
    }

    pub fn get_geometry(&self) -> &Geometry {
        &self.geometry
    }

    /// A moment that the base round lacks stays zero.
    pub fn start_range(&mut self, lanes: Range<u64>) {
        for buffer in self.buffers.values_mut() {
            buffer.clear();
            buffer.resize(get_length(&lanes), 0.0);
        }
        self.lanes = lanes;
    }

    pub fn get_input_mut(&mut self, kind: SumKind) -> &mut [u8] {
        let byte_count = self.base_geometry.count_lane_bytes(kind, self.lanes.clone()) as usize;
        &mut bytemuck::cast_slice_mut(self.buffers.get_mut(&kind).expect("every input has a buffer"))[..byte_count]
    }

    pub fn get_output(&self, kind: SumKind) -> &[u8] {
        &bytemuck::cast_slice(&self.buffers[&kind])[..self.geometry.count_lane_bytes(kind, self.lanes.clone()) as usize]
    }

    /// Makes the base's result, which is not rounded, the unrounded one, and replaces it by its rounding.
    fn round_base(&mut self) {
        let unrounded = self.buffers[&SumKind::Final].clone();
        let input: &[u8] = bytemuck::cast_slice(&unrounded);
        let result: &mut [u8] =
            bytemuck::cast_slice_mut(self.buffers.get_mut(&SumKind::Final).expect("every step has a result"));
        for run in self.geometry.iterate_runs(self.lanes.clone()) {
            let input =
                &input[run.input_offset as usize..][..(run.lane_count * run.lane_type.get_byte_width()) as usize];
            let output = &mut result[run.output_offset as usize..];
            if run.output_type == run.lane_type {
                output[..input.len()].copy_from_slice(input);
                continue;
            }
            for (half, &value) in output.as_chunks_mut().0.iter_mut().zip(input.as_chunks().0) {
                *half = narrow_to_bf16(f32::from_le_bytes(value)).to_le_bytes();
            }
        }
        self.buffers.insert(SumKind::Unrounded, unrounded);
    }

    /// Returns a lane whose result or state is not finite as the error.
    pub fn apply_step(&mut self, step: &Step, total_weight: u64) -> Result<(), InvalidLane> {
        if step.is_rollback() {
            if step.rounding.is_some() && step.base_rounding.is_none() {
                self.round_base();
            }
            return Ok(());
        }
        let (lanes, mut buffers, mut unrounded) = (self.lanes.clone(), Vec::new(), None::<&mut [u8]>);
        for (kind, buffer) in &mut self.buffers {
            match kind {
                SumKind::Unrounded => unrounded = Some(bytemuck::cast_slice_mut(buffer)),
                _ => buffers.push(buffer.as_mut_slice()),
            }
        }
        let [totals, result, moments @ .., weights] = &mut buffers[..] else { unreachable!("sorted by `SumKind`") };
        let result: &mut [u8] = bytemuck::cast_slice_mut(result);
        let mut divisor = total_weight;
        if let Some(optimizer) = &step.optimizer {
            match unrounded.as_deref().filter(|_| step.base_rounding.is_some()) {
                _ if step.inputs.iter().any(|input| input.kind == SumKind::MasterWeights) => {}
                Some(unrounded) => widen_result(&self.unrounded_geometry, lanes.clone(), unrounded, weights),
                None => widen_result(&self.base_geometry, lanes.clone(), result, weights),
            }
            let range = OptimizerRange { step, optimizer, lanes: lanes.clone(), base_geometry: &self.base_geometry };
            range.step_lanes(&self.geometry, total_weight, result, totals, moments, weights);
            // Dividing by 1 is exact, so `write_mean` then only rounds to each dtype and keeps the copied lanes.
            divisor = 1;
        }
        write_mean(&self.geometry, lanes.clone(), totals, divisor, result);
        if let Some(unrounded) = unrounded.filter(|_| step.rounding.is_some()) {
            write_mean(&self.unrounded_geometry, lanes.clone(), totals, divisor, unrounded);
        }
        widen_result(&self.geometry, lanes.clone(), result, totals);
        let mut outputs = moments.iter().chain([&*weights, &*totals]);
        let index = outputs.find_map(|values| values.iter().position(|value| !value.is_finite()));
        index.map_or(Ok(()), |index| Err(InvalidLane(lanes.start + index as u64)))
    }
}

struct OptimizerRange<'a> {
    step: &'a Step,
    optimizer: &'a Optimizer,
    lanes: Range<u64>,
    base_geometry: &'a Geometry,
}

impl OptimizerRange<'_> {
    /// Updates `moments` and `weights`, and replaces the averaged lanes of `totals` by the new weights.
    fn step_lanes(
        &self,
        geometry: &Geometry,
        total_weight: u64,
        served_base: &[u8],
        totals: &mut [f32],
        moments: &mut [&mut [f32]],
        weights: &mut [f32],
    ) {
        let Self { step, optimizer, ref lanes, base_geometry } = *self;
        for run in base_geometry.iterate_runs(lanes.clone()) {
            // The base's runs are the same as an update's or subdivide them, but a widened publish has other types.
            let first_lane = lanes.start + run.lane_offset;
            let update_run = geometry.iterate_runs(first_lane..first_lane + 1).next().expect("each lane has a run");
            let (mut start, end) = (run.lane_offset as usize, (run.lane_offset + run.lane_count) as usize);
            while start < end && run.lane_type != LaneType::Byte {
                let (is_stepped, lane_count) = find_span(&step.unstepped_lanes, lanes.start + start as u64);
                let span = start..start + lane_count.min((end - start) as u64) as usize;
                let (values, weights) = (&mut totals[span.clone()], &mut weights[span.clone()]);
                values.iter_mut().for_each(|total| *total /= total_weight as f32);
                match (is_stepped, optimizer.updates) {
                    (true, _) => {
                        let base_offset =
                            run.output_offset + (start as u64 - run.lane_offset) * run.output_type.get_byte_width();
                        compute_gradient(
                            optimizer,
                            values,
                            (run.output_type, &served_base[base_offset as usize..]),
                            if step.is_gradient_base_rounded { update_run.lane_type } else { LaneType::F32 },
                            weights,
                        );
                        let moments = moments.iter_mut().map(|moment| &mut moment[span.clone()]);
                        step_weights(optimizer, values, moments, weights);
                    }
                    (false, UpdateKind::Weights) => weights.copy_from_slice(values),
                    (false, UpdateKind::Deltas) if !find_span(step.get_held_lanes(), lanes.start + start as u64).0 => {}
                    (false, UpdateKind::Deltas) if !find_span(&step.variance_lanes, lanes.start + start as u64).0 => {
                        let pairs = weights.iter_mut().zip(&*values).filter(|(base, mean)| **base + **mean >= 0.0);
                        pairs.for_each(|(base, mean)| *base += mean)
                    }
                    (false, UpdateKind::Deltas) => {
                        weights.iter_mut().zip(&*values).for_each(|(base, mean)| *base += mean)
                    }
                }
                values.copy_from_slice(weights);
                start = span.end;
            }
        }
    }
}

/// A copied lane becomes 0.
fn widen_result(geometry: &Geometry, lanes: Range<u64>, result: &[u8], values: &mut [f32]) {
    for run in geometry.iterate_runs(lanes) {
        let values = &mut values[run.lane_offset as usize..][..run.lane_count as usize];
        combine_lanes(run.output_type, &result[run.output_offset as usize..], values, |lane, _| lane);
    }
}

/// Replaces each of `values` by `combine` of its lane in `bytes` and itself. A copied lane counts as 0.
fn combine_lanes(lane_type: LaneType, bytes: &[u8], values: &mut [f32], combine: impl Fn(f32, f32) -> f32) {
    let halves = bytes.as_chunks().0.iter().map(|&bytes| u16::from_le_bytes(bytes));
    let (values, update_value) = (values.iter_mut(), |(value, lane): (&mut f32, f32)| *value = combine(lane, *value));
    match lane_type {
        LaneType::F32 => values.zip(bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes)).for_each(update_value),
        LaneType::BF16 => values.zip(halves.map(widen_bf16)).for_each(update_value),
        LaneType::F16 => values.zip(halves.map(widen_f16)).for_each(update_value),
        LaneType::Byte => values.zip(std::iter::repeat(0.0)).for_each(update_value),
    }
}

/// Replaces the means in `values` by the gradient. `weights` is `served_base` before its rounding.
/// The base is rounded to `update_type`, as the sites had to round it.
fn compute_gradient(
    optimizer: &Optimizer,
    values: &mut [f32],
    served_base: (LaneType, &[u8]),
    update_type: LaneType,
    weights: &[f32],
) {
    let (base_type, base) = match (optimizer.updates, optimizer.gradient_base) {
        (UpdateKind::Deltas, _) => return values.iter_mut().for_each(|mean| *mean = -*mean),
        (UpdateKind::Weights, GradientBase::Served) => served_base,
        (UpdateKind::Weights, GradientBase::Unrounded) => (LaneType::F32, bytemuck::cast_slice(weights)),
    };
    match update_type {
        LaneType::BF16 => combine_lanes(base_type, base, values, |base, mean| widen_bf16(narrow_to_bf16(base)) - mean),
        LaneType::F16 => combine_lanes(base_type, base, values, |base, mean| widen_f16(narrow_to_f16(base)) - mean),
        LaneType::F32 | LaneType::Byte => combine_lanes(base_type, base, values, |base, mean| base - mean),
    }
}

/// `values` starts as the gradient, and ends as the step.
fn step_weights<'a>(
    optimizer: &Optimizer,
    values: &mut [f32],
    mut moments: impl Iterator<Item = &'a mut [f32]>,
    weights: &mut [f32],
) {
    let mut take_moment = || moments.next().expect("each of the algorithm's moments has a buffer");
    match optimizer.algorithm {
        Algorithm::Sgd { momentum: Constant(momentum) } | Algorithm::Nesterov { momentum: Constant(momentum) } => {
            let is_nesterov = matches!(optimizer.algorithm, Algorithm::Nesterov { .. });
            for (value, velocity) in values.iter_mut().zip(take_moment()) {
                *velocity = momentum * *velocity + *value;
                *value = if is_nesterov { *value + momentum * *velocity } else { *velocity };
            }
        }
        Algorithm::Adam { beta1: Constant(beta1), beta2: Constant(beta2), epsilon: Constant(epsilon) } => {
            for ((value, first_moment), second_moment) in values.iter_mut().zip(take_moment()).zip(take_moment()) {
                let gradient = *value;
                *first_moment = beta1 * *first_moment + (1.0 - beta1) * gradient;
                *second_moment = beta2 * *second_moment + (1.0 - beta2) * (gradient * gradient);
                *value = *first_moment / (second_moment.sqrt() + epsilon);
            }
        }
    }
    for (weight, step) in weights.iter_mut().zip(&*values) {
        *weight -= optimizer.learning_rate.0 * step;
    }
}
