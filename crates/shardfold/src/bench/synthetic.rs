//! Synthetic updates in a model's layout. They need no storage, because any byte range is generated on demand.

use std::sync::Arc;

use half::f16;
use shardfold_client::{RangeSource, Update};
use shardfold_core::error::Result;
use shardfold_core::ids::SiteId;
use shardfold_core::layout::{LaneType, Segment};
use shardfold_core::update_kind::{ResultDtype, UpdateDtype};
use shardfold_simulator::values::{Distribution, ValueGenerator};

/// How many values are generated at a time.
const BATCH_LANE_COUNT: usize = 1024;

/// Builds the updates of one model.
#[derive(Clone)]
pub struct UpdateGenerator {
    /// Each segment's end in the update's bytes, and its lane type.
    segment_ends: Arc<[(u64, LaneType)]>,
    distribution: Distribution,
}

impl UpdateGenerator {
    pub fn new(segments: &[Segment], distribution: Distribution) -> Self {
        let segment_ends = segments.iter().scan(0, |end, segment| {
            *end += segment.lane_count * segment.lane_type.get_byte_width();
            Some((*end, segment.lane_type))
        });
        Self { segment_ends: segment_ends.collect(), distribution }
    }

    /// Returns the generator whose F32 lanes are in `dtype`, like a result's.
    pub fn round_lanes(&self, dtype: ResultDtype) -> Self {
        let segments = self.segment_ends.iter().scan(0, |start, &(end, lane_type)| {
            let lane_count = (end - std::mem::replace(start, end)) / lane_type.get_byte_width();
            let is_rounded = (lane_type, dtype) == (LaneType::F32, ResultDtype::BF16);
            Some(Segment { lane_type: if is_rounded { LaneType::BF16 } else { lane_type }, lane_count })
        });
        Self::new(&segments.collect::<Vec<_>>(), self.distribution)
    }

    pub fn get_update_bytes(&self) -> u64 {
        self.segment_ends.last().map_or(0, |(end, _)| *end)
    }

    /// Returns the size of an update whose float32 lanes are in `dtype`.
    pub fn count_upload_bytes(&self, dtype: UpdateDtype) -> u64 {
        let sizes = self.segment_ends.iter().scan(0, |start, &(end, lane_type)| {
            let dtype = if lane_type == LaneType::F32 { dtype } else { UpdateDtype::F32 };
            Some(dtype.count_encoded_bytes((end - std::mem::replace(start, end)) as usize) as u64)
        });
        sizes.sum()
    }

    pub fn build_update(&self, data_seed: u64, site: SiteId) -> Update {
        Update::Source(Arc::new(self.build_source(data_seed, site)))
    }

    pub fn build_source(&self, data_seed: u64, site: SiteId) -> SyntheticSource {
        let generator = ValueGenerator { distribution: self.distribution, data_seed, site };
        SyntheticSource { segment_ends: self.segment_ends.clone(), generator }
    }
}

pub struct SyntheticSource {
    segment_ends: Arc<[(u64, LaneType)]>,
    generator: ValueGenerator,
}

fn encode_values<const WIDTH: usize>(values: &[f32], bytes: &mut [u8], encode_value: impl Fn(f32) -> [u8; WIDTH]) {
    bytes.as_chunks_mut().0.iter_mut().zip(values).for_each(|(bytes, &value)| *bytes = encode_value(value));
}

impl RangeSource for SyntheticSource {
    fn read_range(&self, mut offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        while !buffer.is_empty() {
            let index = self.segment_ends.partition_point(|(end, _)| *end <= offset);
            let (segment_end, lane_type) = self.segment_ends[index];
            let segment_start = index.checked_sub(1).map_or(0, |previous| self.segment_ends[previous].0);
            let width = lane_type.get_byte_width();
            let (lane, skipped) = ((offset - segment_start) / width, (offset - segment_start) % width);
            let run_bytes = (segment_end - offset).min(buffer.len() as u64) as usize / 4 * 4;
            // Aligned float32 lanes need no intermediate copy.
            if let (LaneType::F32, 0, Ok(values @ [_, ..])) =
                (lane_type, skipped, bytemuck::try_cast_slice_mut(&mut buffer[..run_bytes]))
            {
                self.generator.fill_values(segment_start + lane, values);
                (offset, buffer) = (offset + run_bytes as u64, &mut buffer[run_bytes..]);
                continue;
            }
            let (mut values, mut bytes) = ([0.0; BATCH_LANE_COUNT], [0; 4 * BATCH_LANE_COUNT]);
            let length = (BATCH_LANE_COUNT as u64 * width - skipped).min(segment_end - offset).min(buffer.len() as u64);
            let values = &mut values[..(skipped + length).div_ceil(width) as usize];
            self.generator.fill_values(segment_start + lane, values);
            match lane_type {
                LaneType::F32 => encode_values(values, &mut bytes, f32::to_le_bytes),
                LaneType::BF16 => {
                    // Unlike the conversion of `half`, this rounding vectorizes.
                    UpdateDtype::BF16.round_values(bytemuck::cast_slice_mut(values));
                    encode_values(values, &mut bytes, |value| ((value.to_bits() as i32 >> 16) as i16).to_le_bytes())
                }
                LaneType::F16 => encode_values(values, &mut bytes, |value| f16::from_f32(value).to_le_bytes()),
                LaneType::Byte => encode_values(values, &mut bytes, |value| [u8::from(value > 0.0)]),
            }
            let (head, rest) = buffer.split_at_mut(length as usize);
            head.copy_from_slice(&bytes[skipped as usize..][..length as usize]);
            (offset, buffer) = (offset + length, rest);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_update(segments: &[Segment], data_seed: u64, site: u64, chunk_bytes: usize) -> Vec<u8> {
        let generator = UpdateGenerator::new(segments, Distribution::WideNoise);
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
