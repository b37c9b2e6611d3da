//! Computes a slice's digest from byte ranges that arrive in any order, so that it needs no pass of its own.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use parking_lot::Mutex;
use shardfold_core::digest::{Digest, SliceChecksum};
use shardfold_core::download::tree::{self, BlockHash};
use shardfold_core::geometry::{Geometry, Run, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::LaneType;

use crate::values::{decode_values, encode_values};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HashKind {
    /// The digest that a manifest has for a result with the bytes of an update.
    UpdateBytes,
    /// The digest that a manifest has for a result with these bytes.
    ResultBytes,
    /// A checksum of the averaged values of an update.
    UpdateValues,
    /// `UpdateValues` of a result that is converted to the dtypes of an update.
    ResultValues,
}

#[derive(Default)]
struct PartialSlice {
    hashes: BTreeMap<u32, BlockHash>,
    /// The buffer of each incomplete block, and the number of bytes that it has received.
    partial_blocks: HashMap<u32, (Vec<u8>, usize)>,
}

pub(crate) struct SliceHasher {
    pub geometry: Geometry,
    slices: Mutex<HashMap<SliceIndex, PartialSlice>>,
}

impl SliceHasher {
    pub fn new(geometry: Geometry) -> Self {
        Self { geometry, slices: Mutex::default() }
    }

    /// Adds the `bytes` at `offset` of the update or result, which lie in `slice`. Returns the digest once each byte of
    /// `slice` has been added once, and then starts the slice over.
    pub fn add_range(&self, kind: HashKind, slice: SliceIndex, offset: u64, bytes: &[u8]) -> Option<Digest> {
        let (block_count, end) = (self.count_blocks(kind, slice), offset + bytes.len() as u64);
        let first_block =
            find_partition_point(block_count, |block| self.locate_block(kind, slice, block).end <= offset);
        let blocks = (first_block..block_count).map(|block| (block, self.locate_block(kind, slice, block)));
        let mut hashes = Vec::new();
        for (block, range) in blocks.take_while(|(_, range)| range.start < end) {
            let overlap = range.start.max(offset)..range.end.min(end);
            let part = &bytes[(overlap.start - offset) as usize..][..get_length(&overlap)];
            if overlap == range {
                hashes.push((block, self.hash_block(kind, slice, block, part)));
            } else if let Some(whole) = self.assemble_block(slice, block, &range, overlap.start, part) {
                hashes.push((block, self.hash_block(kind, slice, block, &whole)));
            }
        }
        let mut slices = self.slices.lock();
        let known_hashes = &mut slices.entry(slice).or_default().hashes;
        known_hashes.extend(hashes);
        if known_hashes.len() < block_count as usize {
            return None;
        }
        let hashes: Vec<_> = slices.remove(&slice)?.hashes.into_values().collect();
        drop(slices);
        Some(tree::merge_hashes(&hashes))
    }

    fn get_byte_range(&self, kind: HashKind, lanes: Range<u64>) -> Range<u64> {
        match kind {
            HashKind::UpdateBytes | HashKind::UpdateValues => self.geometry.get_input_range(lanes),
            HashKind::ResultBytes | HashKind::ResultValues => self.geometry.get_output_range(lanes),
        }
    }

    fn get_slice_range(&self, kind: HashKind, slice: SliceIndex) -> Range<u64> {
        self.get_byte_range(kind, self.geometry.get_slice_lanes(slice))
    }

    fn count_blocks(&self, kind: HashKind, slice: SliceIndex) -> u32 {
        match kind {
            HashKind::UpdateBytes | HashKind::ResultBytes => {
                tree::count_blocks(get_length(&self.get_slice_range(kind, slice)) as u64)
            }
            HashKind::UpdateValues | HashKind::ResultValues => self.geometry.get_block_count(slice),
        }
    }

    fn locate_block(&self, kind: HashKind, slice: SliceIndex, block: u32) -> Range<u64> {
        match kind {
            HashKind::UpdateBytes | HashKind::ResultBytes => {
                let Range { start, end } = self.get_slice_range(kind, slice);
                let range = tree::locate_blocks(block..block + 1, end - start);
                start + range.start..start + range.end
            }
            HashKind::UpdateValues | HashKind::ResultValues => {
                self.get_byte_range(kind, self.geometry.get_block_lanes(slice, block))
            }
        }
    }

    /// Returns the bytes of `block`, which has `range`, if `part` at `offset` completes it.
    fn assemble_block(
        &self,
        slice: SliceIndex,
        block: u32,
        range: &Range<u64>,
        offset: u64,
        part: &[u8],
    ) -> Option<Vec<u8>> {
        let mut slices = self.slices.lock();
        let blocks = &mut slices.entry(slice).or_default().partial_blocks;
        let (buffer, byte_count) = blocks.entry(block).or_insert_with(|| (vec![0; get_length(range)], 0));
        buffer[(offset - range.start) as usize..][..part.len()].copy_from_slice(part);
        *byte_count += part.len();
        if *byte_count < buffer.len() { None } else { blocks.remove(&block).map(|(buffer, _)| buffer) }
    }

    fn hash_block(&self, kind: HashKind, slice: SliceIndex, block: u32, bytes: &[u8]) -> BlockHash {
        if matches!(kind, HashKind::UpdateBytes | HashKind::ResultBytes) {
            return tree::hash_block(block, bytes, get_length(&self.get_slice_range(kind, slice)) as u64);
        }
        let runs: Vec<_> = self.geometry.iterate_runs(self.geometry.get_block_lanes(slice, block)).collect();
        let is_converted = kind == HashKind::ResultValues && runs.iter().any(|run| run.lane_type != run.output_type);
        let converted = is_converted.then(|| convert_to_update(&runs, bytes));
        let (mut checksum, bytes) = (SliceChecksum::default(), converted.as_deref().unwrap_or(bytes));
        // A rounded result divides an update's runs further.
        let segments = (0..).zip(runs.chunk_by(|left, right| left.lane_type == right.lane_type));
        for (index, runs) in segments.filter(|(_, runs)| runs[0].lane_type != LaneType::Byte) {
            let byte_count: u64 = runs.iter().map(|run| run.lane_count * run.lane_type.get_byte_width()).sum();
            checksum
                .add(SliceChecksum::from_block(index, &bytes[runs[0].input_offset as usize..][..byte_count as usize]));
        }
        checksum.to_digest().0
    }
}

/// Returns the averaged values of `runs` of a `result` in the dtypes of an update. Copied lanes are zero.
fn convert_to_update(runs: &[Run], result: &[u8]) -> Vec<u8> {
    let byte_count: u64 = runs.iter().map(|run| run.lane_count * run.lane_type.get_byte_width()).sum();
    let mut update = vec![0; byte_count as usize];
    for run in runs.iter().filter(|run| run.lane_type != LaneType::Byte) {
        let mut values = vec![0.0; run.lane_count as usize];
        decode_values(run.output_type, &result[run.output_offset as usize..], &mut values);
        encode_values(run.lane_type, &values, &mut update[run.input_offset as usize..]);
    }
    update
}

/// Returns the first index below `count` for which the monotonic `is_before` is false, or else `count`.
pub(crate) fn find_partition_point(count: u32, is_before: impl Fn(u32) -> bool) -> u32 {
    let mut range = 0..count;
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if is_before(middle) { middle + 1..range.end } else { range.start..middle };
    }
    range.start
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use shardfold_core::geometry::{RoundKind, VectorSpec};
    use shardfold_core::layout::Segment;

    use super::*;

    const SLICE: SliceIndex = SliceIndex(0);
    const LANE_COUNT: usize = 40_001;

    /// The model has copied, F32 and BF16 lanes, and its results are widened.
    fn create_hasher() -> SliceHasher {
        let lane_types = [LaneType::Byte, LaneType::F32, LaneType::BF16];
        let segments = lane_types.map(|lane_type| Segment { lane_type, lane_count: LANE_COUNT as u64 }).into();
        let vector = VectorSpec {
            layout_id: Digest::default(),
            segments,
            slice_count: 1,
            block_lane_count: 4096,
            is_output_f32: true,
        };
        SliceHasher::new(Geometry::new(&vector, RoundKind::Average))
    }

    fn hash_in_random_order(hasher: &SliceHasher, kind: HashKind, bytes: &[u8], rng: &mut StdRng) -> Digest {
        let length = rng.random_range(1000..100_000);
        let mut ranges: Vec<_> = (0..).step_by(length).zip(bytes.chunks(length)).collect();
        ranges.shuffle(rng);
        let mut digests: Vec<_> =
            ranges.into_iter().map(|(offset, bytes)| hasher.add_range(kind, SLICE, offset, bytes)).collect();
        let digest = digests.pop().flatten().expect("the last range completes the slice");
        assert!(digests.iter().all(Option::is_none));
        digest
    }

    #[test]
    fn hash_unaligned_ranges_in_any_order() {
        let (hasher, rng) = (create_hasher(), &mut StdRng::seed_from_u64(1));
        let values: Vec<u8> = (0..LANE_COUNT).flat_map(|_| rng.random::<f32>().to_le_bytes()).collect();
        let result = [&[1; LANE_COUNT][..], &values, &values].concat();
        let floats = values.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes));
        let halves: Vec<u8> = floats.flat_map(|value| half::bf16::from_f32(value).to_le_bytes()).collect();
        let update = [&[2; LANE_COUNT][..], &values, &halves].concat();
        for _ in 0..10 {
            let digest = hash_in_random_order(&hasher, HashKind::UpdateBytes, &update, rng);
            assert_eq!(digest, Digest::hash_parts(&[&update]));
            let expected = hash_in_random_order(&hasher, HashKind::ResultValues, &result, rng);
            assert_eq!(hash_in_random_order(&hasher, HashKind::UpdateValues, &update, rng), expected);
            let mut trained = update.clone();
            trained[rng.random_range(LANE_COUNT..update.len())] ^= 1;
            assert_ne!(hash_in_random_order(&hasher, HashKind::UpdateValues, &trained, rng), expected);
        }
    }
}
