//! Random updates, and the specified arithmetic in a form that shares no code with the fold.

use std::borrow::Cow;
use std::ops::Range;

use half::{bf16, f16};
use rand::Rng;
use shardfold_core::chain::Offer;
use shardfold_core::digest::{DigestTree, InputDigests};
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::LaneType;
use shardfold_core::statistics::PartialStatistics;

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
        let (values, mut bytes) = (self.get_values(lanes.clone()), Vec::with_capacity(4 * get_length(&lanes)));
        let lane_types = iterate_lane_types(geometry, lanes).enumerate();
        lane_types.for_each(|(index, lane_type)| append_lane(&mut bytes, lane_type, values[index]));
        bytes
    }
}

impl Update {
    fn new(geometry: &Geometry, values: Values, weight: u64) -> Self {
        let compute_digest = |slice| {
            let mut digests = InputDigests::default();
            for block in 0..geometry.get_block_count(slice) {
                digests.append_block(InputDigests::from_block(block, &values.encode_block(geometry, slice, block)));
            }
            digests.finish_slice()
        };
        let tree = DigestTree::new(&geometry.iterate_slices().map(compute_digest).collect::<Vec<_>>());
        Self { offer: Offer { weight, digest: tree.get_root(), ..Offer::default() }, tree, values }
    }

    /// Magnitudes and weights vary widely, so that any other order of addition changes the result.
    pub fn generate(geometry: &Geometry, random: &mut impl Rng, has_nan: bool) -> Self {
        let draw_value = |lane_type| {
            let value = random.random_range(-1.0..1.0f32) * (1 << random.random_range(0..12)) as f32;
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
        let mut update = Self::new(geometry, Values::Stored(values), random.random_range(4..max_weight));
        update.offer.statistics = statistics.map(Into::into);
        update
    }

    pub(crate) fn from_generator(geometry: &Geometry, generator: ValueGenerator, weight: u64) -> Self {
        Self::new(geometry, Values::Generated(generator), weight)
    }

    pub fn get_block(&self, geometry: &Geometry, slice: SliceIndex, block: u32) -> Vec<u8> {
        self.values.encode_block(geometry, slice, block)
    }
}

/// Returns one slice of the result over `updates`, which are in ID order.
pub fn compute_result(geometry: &Geometry, slice: SliceIndex, updates: &[&Update]) -> Vec<u8> {
    let lanes = geometry.get_slice_lanes(slice);
    let lane_types: Vec<_> = iterate_lane_types(geometry, lanes.clone()).collect();
    let mut totals = vec![0.0f32; lane_types.len()];
    for update in updates {
        for (index, &value) in update.values.get_values(lanes.clone()).iter().enumerate() {
            totals[index] += update.offer.weight as f32 * round_value(lane_types[index], value);
        }
    }
    let total_weight: u64 = updates.iter().map(|update| update.offer.weight).sum();
    let (first_values, mut bytes) = (updates[0].values.get_values(lanes), Vec::new());
    for (index, &lane_type) in lane_types.iter().enumerate() {
        let is_copied = lane_type == LaneType::Byte || geometry.kind == RoundKind::Publish;
        let value = if is_copied { first_values[index] } else { totals[index] / total_weight as f32 };
        append_lane(&mut bytes, lane_type, value);
    }
    bytes
}
