//! Random updates, and the specified arithmetic in a form that shares no code with the fold.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use half::{bf16, f16};
use rand::Rng;
use shardfold_core::chain::Offer;
use shardfold_core::constant::Constant;
use shardfold_core::digest::{Digest, DigestTree, InputDigests};
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::LaneType;
use shardfold_core::statistics::PartialStatistics;
use shardfold_core::step::{Algorithm, Optimizer};
use shardfold_core::sum_name::SumKind;
use shardfold_core::update_kind::{UpdateDtype, UpdateKind};

use crate::values::ValueGenerator;

pub struct Update {
    pub offer: Offer,
    pub tree: DigestTree,
    values: Values,
}

/// The value of each lane, before it is rounded to the lane's type.
enum Values {
    Stored(Vec<f32>),
    Generated(ValueGenerator),
}

fn append_lane(bytes: &mut Vec<u8>, lane_type: LaneType, value: f32) {
    match lane_type {
        LaneType::F32 => bytes.extend(value.to_le_bytes()),
        LaneType::BF16 => bytes.extend(bf16::from_f32(value).to_le_bytes()),
        LaneType::F16 => bytes.extend(f16::from_f32(value).to_le_bytes()),
        LaneType::Byte => bytes.push(value as u8),
    }
}

fn round_value(lane_type: LaneType, value: f32) -> f32 {
    match lane_type {
        LaneType::F32 => value,
        LaneType::BF16 => bf16::from_f32(value).to_f32(),
        LaneType::F16 => f16::from_f32(value).to_f32(),
        LaneType::Byte => f32::from(value as u8),
    }
}

fn iterate_lane_types(geometry: &Geometry, lanes: Range<u64>) -> impl Iterator<Item = LaneType> {
    geometry.iterate_runs(lanes).flat_map(|run| std::iter::repeat_n(run.lane_type, run.lane_count as usize))
}

/// Returns `bytes` as one span of `Codec::Narrow`, which has the upper halves of float32 values if `is_rounded`.
pub(crate) fn encode_span(bytes: &[u8], is_rounded: bool) -> Vec<u8> {
    let dtype = if is_rounded { UpdateDtype::BF16 } else { UpdateDtype::F32 };
    let content = bytes.iter().enumerate().filter(|(index, _)| !is_rounded || index % 4 >= 2).map(|(_, &byte)| byte);
    [dtype as u8].into_iter().chain((bytes.len() as u32).to_le_bytes()).chain(content).collect()
}

/// Rounds the float32 lanes of a narrow update's block toward zero, and returns its spans if they are shorter than `bytes`.
/// Every narrow dtype is BF16 here, because a simulated block has fewer lanes than a Microscaling group.
pub(crate) fn store_block(
    geometry: &Geometry,
    lanes: Range<u64>,
    dtype: UpdateDtype,
    bytes: &mut [u8],
) -> Option<Vec<u8>> {
    let mut spans = (!dtype.is_f32()).then(Vec::new)?;
    for run in geometry.iterate_runs(lanes) {
        let bytes =
            &mut bytes[run.input_offset as usize..][..(run.lane_count * run.lane_type.get_byte_width()) as usize];
        let is_rounded = run.lane_type == LaneType::F32;
        bytes.chunks_mut(4).filter(|_| is_rounded).for_each(|value| value[..2].fill(0));
        spans.extend(encode_span(bytes, is_rounded));
    }
    (spans.len() < bytes.len()).then_some(spans)
}

impl Values {
    fn get_values(&self, lanes: Range<u64>) -> Cow<'_, [f32]> {
        match self {
            Self::Stored(values) => values[lanes.start as usize..lanes.end as usize].into(),
            Self::Generated(generator) => {
                let mut values = vec![0.0; get_length(&lanes)];
                generator.fill_values(lanes.start, &mut values);
                values.into()
            }
        }
    }

    fn encode_block(&self, geometry: &Geometry, slice: SliceIndex, block: u32) -> Vec<u8> {
        let lanes = geometry.get_block_lanes(slice, block);
        encode_lanes(geometry, lanes.clone(), &self.get_values(lanes))
    }
}

impl Update {
    fn new(geometry: &Geometry, values: Values, offer: Offer) -> Self {
        let compute_digest = |slice| {
            let mut digests = InputDigests::default();
            for block in 0..geometry.get_block_count(slice) {
                let (lanes, mut bytes) =
                    (geometry.get_block_lanes(slice, block), values.encode_block(geometry, slice, block));
                let stored = store_block(geometry, lanes, offer.update_dtype, &mut bytes);
                digests.append_block(InputDigests::from_block(block, stored.as_ref().unwrap_or(&bytes)));
            }
            digests.finish_slice()
        };
        let tree = DigestTree::new(&geometry.iterate_slices().map(compute_digest).collect::<Vec<_>>());
        Self { offer: Offer { digest: tree.get_root(), ..offer }, tree, values }
    }

    /// Declares `update_dtype`, and rounds the values as `store_block` does.
    pub(crate) fn narrow_values(&mut self, geometry: &Geometry, update_dtype: UpdateDtype) {
        if !update_dtype.is_f32() {
            let (lanes, offer) = (0..geometry.lane_count, Offer { update_dtype, ..self.offer });
            let mut values = self.values.get_values(lanes.clone()).into_owned();
            for (value, _) in values
                .iter_mut()
                .zip(iterate_lane_types(geometry, lanes))
                .filter(|(_, lane_type)| *lane_type == LaneType::F32)
            {
                *value = f32::from_bits(value.to_bits() & !0xffff);
            }
            *self = Self::new(geometry, Values::Stored(values), offer);
        }
    }

    /// Magnitudes and weights vary widely, so that any other order of addition changes the result.
    pub fn generate(geometry: &Geometry, random: &mut impl Rng, has_nan: bool) -> Self {
        Self::generate_scaled(geometry, random, has_nan, 1.0)
    }

    /// No magnitude exceeds 2048 times `scale`.
    pub(crate) fn generate_scaled(geometry: &Geometry, random: &mut impl Rng, has_nan: bool, scale: f32) -> Self {
        let draw_value = |lane_type| {
            let value = scale * random.random_range(-1.0..1.0f32) * (1 << random.random_range(0..12)) as f32;
            if lane_type == LaneType::Byte { f32::from(random.random::<u8>()) } else { value }
        };
        let mut values: Vec<_> = iterate_lane_types(geometry, 0..geometry.lane_count).map(draw_value).collect();
        if has_nan && geometry.kind == RoundKind::Average {
            values[0] = f32::NAN;
        }
        let max_weight = 1 << random.random_range(3..30);
        let averaged = iterate_lane_types(geometry, 0..geometry.lane_count)
            .zip(&values)
            .filter(|(lane_type, _)| *lane_type != LaneType::Byte);
        let statistics = (averaged.map(|(lane_type, &value)| round_value(lane_type, value).abs().max(0.0)))
            .map(|max_magnitude| PartialStatistics { sum_of_squares: f64::from(max_magnitude).powi(2), max_magnitude })
            .reduce(PartialStatistics::merge_statistics);
        let offer = Offer { weight: random.random_range(4..max_weight), ..Offer::default() };
        let mut update = Self::new(geometry, Values::Stored(values), offer);
        update.offer.statistics = statistics.map(Into::into);
        // The others stand for clients before 0.5.0.
        update.offer.has_content_proof = !update.offer.weight.is_multiple_of(4);
        update
    }

    pub(crate) fn from_generator(geometry: &Geometry, generator: ValueGenerator, weight: u64) -> Self {
        Self::new(geometry, Values::Generated(generator), Offer { weight, ..Offer::default() })
    }

    /// Returns the norm of the averaged values, whatever the offer says.
    pub(crate) fn compute_norm(&self, geometry: &Geometry) -> f32 {
        let (lanes, mut square_sum) = (0..geometry.lane_count, 0.0);
        for (lane_type, &value) in iterate_lane_types(geometry, lanes.clone()).zip(&*self.values.get_values(lanes)) {
            square_sum +=
                if lane_type == LaneType::Byte { 0.0 } else { f64::from(round_value(lane_type, value)).powi(2) };
        }
        square_sum.sqrt() as f32
    }

    pub fn get_block(&self, geometry: &Geometry, slice: SliceIndex, block: u32) -> Vec<u8> {
        self.values.encode_block(geometry, slice, block)
    }
}

/// The lanes of a committed round's result and optimizer state. The results' are not yet rounded to their tensors' dtypes.
pub(crate) type RoundValues = BTreeMap<SumKind, Vec<f32>>;

/// Returns one slice of the result over `updates`, which are in ID order.
pub fn compute_result(geometry: &Geometry, slice: SliceIndex, updates: &[&Update]) -> Vec<u8> {
    let lanes = geometry.get_slice_lanes(slice);
    encode_lanes(geometry, lanes.clone(), &compute_mean(geometry, lanes, updates))
}

fn encode_lanes(geometry: &Geometry, lanes: Range<u64>, values: &[f32]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(4 * get_length(&lanes));
    let lane_types = iterate_lane_types(geometry, lanes).enumerate();
    lane_types.for_each(|(index, lane_type)| append_lane(&mut bytes, lane_type, values[index]));
    bytes
}

/// Moves the result in `values` to `Unrounded`, and leaves its F32 lanes rounded to BF16. The models have no running statistics.
pub(crate) fn round_result(geometry: &Geometry, values: &mut RoundValues) {
    let unrounded = values[&SumKind::Final].clone();
    let lanes = iterate_lane_types(geometry, 0..geometry.lane_count).zip(&unrounded);
    values.insert(
        SumKind::Final,
        lanes.map(|(lane_type, &value)| round_value(get_served_type(lane_type), value)).collect(),
    );
    values.insert(SumKind::Unrounded, unrounded);
}

fn get_served_type(lane_type: LaneType) -> LaneType {
    if lane_type == LaneType::F32 { LaneType::BF16 } else { lane_type }
}

/// Returns the digest of each slice of the result of `kind`, or nothing if `values` has none.
pub(crate) fn hash_result(geometry: &Geometry, values: &RoundValues, kind: SumKind) -> Vec<Digest> {
    let is_rounded = kind == SumKind::Final && values.contains_key(&SumKind::Unrounded);
    let hash_slice = |slice| {
        let (lanes, mut bytes) = (geometry.get_slice_lanes(slice), Vec::new());
        for (lane_type, &value) in
            iterate_lane_types(geometry, lanes.clone()).zip(&values.get(&kind)?[lanes.start as usize..])
        {
            append_lane(&mut bytes, if is_rounded { get_served_type(lane_type) } else { lane_type }, value);
        }
        Some(Digest::hash_parts(&[&bytes]))
    };
    geometry.iterate_slices().filter_map(hash_slice).collect()
}

pub(crate) fn compute_mean(geometry: &Geometry, lanes: Range<u64>, updates: &[&Update]) -> Vec<f32> {
    let lane_types: Vec<_> = iterate_lane_types(geometry, lanes.clone()).collect();
    let mut totals = vec![0.0f32; lane_types.len()];
    for update in updates {
        for (index, &value) in update.values.get_values(lanes.clone()).iter().enumerate() {
            totals[index] += update.offer.weight as f32 * round_value(lane_types[index], value);
        }
    }
    let total_weight: u64 = updates.iter().map(|update| update.offer.weight).sum();
    let first_values = updates[0].values.get_values(lanes);
    for (index, &lane_type) in lane_types.iter().enumerate() {
        let is_copied = lane_type == LaneType::Byte || geometry.kind == RoundKind::Publish;
        totals[index] = if is_copied { first_values[index] } else { totals[index] / total_weight as f32 };
    }
    totals
}

pub(crate) fn apply_optimizer(
    geometry: &Geometry,
    optimizer: &Optimizer,
    base: &RoundValues,
    mean: &[f32],
) -> RoundValues {
    let mut next = RoundValues::new();
    for (lane, lane_type) in iterate_lane_types(geometry, 0..geometry.lane_count).enumerate() {
        let served_base = round_value(lane_type, base[&SumKind::Final][lane]);
        let gradient = if optimizer.updates == UpdateKind::Weights { served_base - mean[lane] } else { -mean[lane] };
        let mut update_moment = |kind, decay: Constant, term: f32| {
            let value = decay.0 * base.get(&kind).map_or(0.0, |values| values[lane]) + term;
            next.entry(kind).or_default().push(value);
            value
        };
        let step = match optimizer.algorithm {
            Algorithm::Sgd { momentum } => update_moment(SumKind::Velocity, momentum, gradient),
            Algorithm::Nesterov { momentum } => {
                gradient + momentum.0 * update_moment(SumKind::Velocity, momentum, gradient)
            }
            Algorithm::Adam { beta1, beta2, epsilon } => {
                let first_moment = update_moment(SumKind::FirstMoment, beta1, (1.0 - beta1.0) * gradient);
                let second_moment =
                    update_moment(SumKind::SecondMoment, beta2, (1.0 - beta2.0) * (gradient * gradient));
                first_moment / (second_moment.sqrt() + epsilon.0)
            }
        };
        let unrounded =
            base.get(&SumKind::Unrounded).map_or(served_base, |values| round_value(lane_type, values[lane]));
        let weight = base.get(&SumKind::MasterWeights).map_or(unrounded, |values| values[lane]);
        let result = if lane_type == LaneType::Byte { mean[lane] } else { weight - optimizer.learning_rate.0 * step };
        [SumKind::Final, SumKind::MasterWeights]
            .into_iter()
            .for_each(|kind| next.entry(kind).or_default().push(result));
    }
    next
}
