//! Synthetic updates that need no storage: any range is generated on demand, at the speed of a copy from cache.
//!
//! An update is a sequence of windows into one table of random values for each lane type. A window's offset in the
//! table is a hash of the data seed, the site and the window's position.

use std::sync::{Arc, LazyLock};

use half::{bf16, f16};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardfold_client::{RangeSource, Update};
use shardfold_core::error::Result;
use shardfold_core::ids::SiteId;
use shardfold_core::layout::{LaneType, Segment};

const WINDOW_BYTES: u64 = 16 << 10;
/// The range of window offsets. The table stays in a core's L2 cache.
const OFFSET_RANGE_BYTES: u64 = 256 << 10;
/// Values have a random sign and significand and an exponent within this range, so that sums depend on the order.
const MAX_EXPONENT: i32 = 10;

/// Indexed by `LaneType`.
static TABLES: LazyLock<[Vec<u8>; 4]> =
    LazyLock::new(|| [LaneType::F32, LaneType::BF16, LaneType::F16, LaneType::Byte].map(build_table));

fn build_table(lane_type: LaneType) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(0);
    let mut table = Vec::new();
    while (table.len() as u64) < OFFSET_RANGE_BYTES + WINDOW_BYTES {
        let magnitude = random.random_range(1.0..2.0) * 2f32.powi(random.random_range(-MAX_EXPONENT..=MAX_EXPONENT));
        let value = if random.random() { magnitude } else { -magnitude };
        match lane_type {
            LaneType::F32 => table.extend(value.to_le_bytes()),
            LaneType::BF16 => table.extend(bf16::from_f32(value).to_le_bytes()),
            LaneType::F16 => table.extend(f16::from_f32(value).to_le_bytes()),
            LaneType::Byte => table.push(u8::from(value > 0.0)),
        }
    }
    table
}

/// Combines two seeds with the SplitMix64 finalizer.
pub fn mix_seeds(first: u64, second: u64) -> u64 {
    let mut state = first.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(second).wrapping_add(1);
    state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

/// Builds the updates of one model.
#[derive(Clone)]
pub struct UpdateGenerator {
    /// Each segment's end in the update's bytes, and its lane type.
    segment_ends: Arc<[(u64, LaneType)]>,
}

impl UpdateGenerator {
    pub fn new(segments: &[Segment]) -> Self {
        let segment_ends = segments.iter().scan(0, |end, segment| {
            *end += segment.lane_count * segment.lane_type.get_byte_width();
            Some((*end, segment.lane_type))
        });
        Self { segment_ends: segment_ends.collect() }
    }

    pub fn get_update_bytes(&self) -> u64 {
        self.segment_ends.last().map_or(0, |(end, _)| *end)
    }

    pub fn build_update(&self, data_seed: u64, site: SiteId) -> Update {
        Update::Source(Arc::new(self.build_source(data_seed, site)))
    }

    fn build_source(&self, data_seed: u64, site: SiteId) -> SyntheticSource {
        SyntheticSource { segment_ends: self.segment_ends.clone(), seed: mix_seeds(data_seed, site.0) }
    }
}

struct SyntheticSource {
    segment_ends: Arc<[(u64, LaneType)]>,
    seed: u64,
}

impl RangeSource for SyntheticSource {
    fn read_range(&self, mut offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        while !buffer.is_empty() {
            let index = self.segment_ends.partition_point(|(end, _)| *end <= offset);
            let (segment_end, lane_type) = self.segment_ends[index];
            let segment_start = index.checked_sub(1).map_or(0, |previous| self.segment_ends[previous].0);
            let skipped = (offset - segment_start) % WINDOW_BYTES;
            let window_offset = mix_seeds(self.seed, offset - skipped) % OFFSET_RANGE_BYTES;
            let table_offset = window_offset - window_offset % lane_type.get_byte_width() + skipped;
            let length = (WINDOW_BYTES - skipped).min(segment_end - offset).min(buffer.len() as u64) as usize;
            let (head, rest) = buffer.split_at_mut(length);
            head.copy_from_slice(&TABLES[lane_type as usize][table_offset as usize..][..length]);
            (offset, buffer) = (offset + length as u64, rest);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_update(segments: &[Segment], data_seed: u64, site: u64, chunk_bytes: usize) -> Vec<u8> {
        let generator = UpdateGenerator::new(segments);
        let source = generator.build_source(data_seed, SiteId(site));
        let mut bytes = vec![0; generator.get_update_bytes() as usize];
        for (index, chunk) in bytes.chunks_mut(chunk_bytes).enumerate() {
            source.read_range((index * chunk_bytes) as u64, chunk).unwrap();
        }
        bytes
    }

    #[test]
    fn generates_bytes_from_seed_site_and_position_only() {
        let segments = [LaneType::Byte, LaneType::F32, LaneType::BF16, LaneType::F16]
            .map(|lane_type| Segment { lane_type, lane_count: 20_001 });
        let expected = read_update(&segments, 1, 1, 1 << 20);
        assert_eq!(read_update(&segments, 1, 1, 777), expected);
        assert_ne!(read_update(&segments, 2, 1, 777), expected);
        assert_ne!(read_update(&segments, 1, 2, 777), expected);
        let floats = expected[20_001..][..4 * 20_001].as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes));
        assert!(floats.map(f32::abs).all(|value| (1.0 / 1024.0..=2048.0).contains(&value)));
    }

    #[test]
    fn changes_the_sum_when_two_sites_swap() {
        let segments = [Segment { lane_type: LaneType::F32, lane_count: 10_000 }];
        let compute_sum = |order: [u64; 4]| {
            let mut totals = vec![0f32; 10_000];
            for site in order {
                for (total, &bytes) in totals.iter_mut().zip(read_update(&segments, 0, site, 4096).as_chunks().0) {
                    *total += f32::from_le_bytes(bytes);
                }
            }
            totals
        };
        let (ordered, swapped) = (compute_sum([1, 2, 3, 4]), compute_sum([1, 2, 4, 3]));
        assert!(ordered.iter().zip(&swapped).filter(|(left, right)| left != right).count() > 1000);
    }
}
