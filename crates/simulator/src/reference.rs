//! Random updates, and the specified arithmetic in a form that shares no code with the fold.

use half::{bf16, f16};
use rand::Rng;
use shardfold_core::chain::Offer;
use shardfold_core::digest::{DigestTree, InputDigests};
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::LaneType;

pub struct Update {
    pub bytes: Vec<u8>,
    pub offer: Offer,
    pub tree: DigestTree,
    /// The type and the value of each lane.
    lanes: Vec<(LaneType, f32)>,
}

fn append_lane(bytes: &mut Vec<u8>, lane_type: LaneType, value: f32) {
    match lane_type {
        LaneType::F32 => bytes.extend(value.to_le_bytes()),
        LaneType::BF16 => bytes.extend(bf16::from_f32(value).to_le_bytes()),
        LaneType::F16 => bytes.extend(f16::from_f32(value).to_le_bytes()),
        LaneType::Byte => bytes.push(value as u8),
    }
}

fn get_block<'a>(bytes: &'a [u8], geometry: &Geometry, slice: SliceIndex, block: u32) -> &'a [u8] {
    let range = geometry.get_input_range(geometry.get_block_lanes(slice, block));
    &bytes[range.start as usize..range.end as usize]
}

impl Update {
    /// Magnitudes and weights vary widely, so that any other order of addition changes the result.
    pub fn generate(geometry: &Geometry, random: &mut impl Rng, has_nan: bool) -> Self {
        let mut lanes = Vec::new();
        for run in geometry.iterate_runs(0..geometry.lane_count) {
            lanes.extend((0..run.lane_count).map(|_| {
                let value = random.random_range(-1.0..1.0f32) * (1 << random.random_range(0..12)) as f32;
                let value = match run.lane_type {
                    LaneType::F32 => value,
                    LaneType::BF16 => bf16::from_f32(value).to_f32(),
                    LaneType::F16 => f16::from_f32(value).to_f32(),
                    LaneType::Byte => f32::from(random.random::<u8>()),
                };
                (run.lane_type, value)
            }));
        }
        if has_nan && geometry.kind == RoundKind::Average {
            lanes[0].1 = f32::NAN;
        }
        let mut bytes = Vec::new();
        lanes.iter().for_each(|&(lane_type, value)| append_lane(&mut bytes, lane_type, value));
        let compute_digest = |slice| {
            let mut digests = InputDigests::default();
            for block in 0..geometry.get_block_count(slice) {
                digests.append_block(InputDigests::from_block(block, get_block(&bytes, geometry, slice, block)));
            }
            digests.finish_slice()
        };
        let tree = DigestTree::new(&geometry.iterate_slices().map(compute_digest).collect::<Vec<_>>());
        let max_weight = 1 << random.random_range(3..30);
        let offer = Offer { weight: random.random_range(4..max_weight), digest: tree.get_root() };
        Self { bytes, offer, tree, lanes }
    }

    pub fn get_block(&self, geometry: &Geometry, slice: SliceIndex, block: u32) -> &[u8] {
        get_block(&self.bytes, geometry, slice, block)
    }
}

/// Returns one slice of the result over `updates`, which are in ID order.
pub fn compute_result(geometry: &Geometry, slice: SliceIndex, updates: &[&Update]) -> Vec<u8> {
    let total_weight: u64 = updates.iter().map(|update| update.offer.weight).sum();
    let mut bytes = Vec::new();
    for lane in geometry.get_slice_lanes(slice).map(|lane| lane as usize) {
        let (lane_type, first_value) = updates[0].lanes[lane];
        let add_update = |total: f32, update: &&Update| total + update.offer.weight as f32 * update.lanes[lane].1;
        let is_copied = lane_type == LaneType::Byte || geometry.kind == RoundKind::Publish;
        let value = if is_copied { first_value } else { updates.iter().fold(0.0, add_update) / total_weight as f32 };
        append_lane(&mut bytes, lane_type, value);
    }
    bytes
}
