//! The lanes of a block that need their inputs again, and the packed form in which a site sends them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::geometry::{Geometry, Run};

/// Bit `i % 8` of byte `i / 8` selects the block's lane `i`. Bits beyond the block select nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneMask(#[serde(with = "serde_with::As::<serde_with::Bytes>")] Vec<u8>);

impl LaneMask {
    /// `flags` has a 0 or a 1 for each lane, and a length that is a multiple of 8.
    pub fn from_flags(flags: &[u8]) -> Self {
        // The product has the lowest bit of each of the 8 bytes in its top byte.
        let pack_flags = |flags: &[u8; 8]| (u64::from_le_bytes(*flags).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
        Self(flags.as_chunks().0.iter().map(pack_flags).collect())
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the size of the mask itself.
    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the bits of the lanes from `64 * index` on.
    #[inline(always)]
    fn get_word(&self, index: usize) -> u64 {
        let bytes = self.0.get(8 * index..).unwrap_or_default();
        match bytes.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        }
    }

    pub(super) fn list_lanes(&self) -> Vec<u32> {
        list_set_bits(self)
    }

    /// Calls `visit` with each run of `lanes` and its selected lanes, which count from the start of `lanes`.
    pub(super) fn visit_runs(&self, geometry: &Geometry, lanes: Range<u64>, mut visit: impl FnMut(Run, &[u32])) {
        let selected = self.list_lanes();
        let mut remaining = &selected[..];
        for run in geometry.iterate_runs(lanes) {
            let count = remaining.partition_point(|&lane| u64::from(lane) < run.lane_offset + run.lane_count);
            visit(run, remaining.split_off(..count).expect("count is within the slice"));
        }
    }

    /// Returns how many of `lanes`, which count from the start of the block, are selected.
    pub fn count_lanes(&self, lanes: Range<u64>) -> usize {
        count_set_bits(self, lanes)
    }

    /// Returns the length of `pack_lanes`'s result.
    pub fn count_packed_bytes(&self, geometry: &Geometry, lanes: Range<u64>) -> usize {
        let count_lanes = |run: &Run| count_set_bits(self, run.lane_offset..run.lane_offset + run.lane_count);
        geometry.iterate_runs(lanes).map(|run| count_lanes(&run) * get_width(&run)).sum()
    }

    /// Concatenates the selected lanes of `input`, which holds all of `lanes`.
    pub fn pack_lanes(&self, geometry: &Geometry, lanes: Range<u64>, input: &[u8]) -> Vec<u8> {
        let mut packed = Vec::new();
        self.visit_runs(geometry, lanes, |run, selected| match get_width(&run) {
            4 => append_lanes::<4>(&run, selected, input, &mut packed),
            2 => append_lanes::<2>(&run, selected, input, &mut packed),
            _ => append_lanes::<1>(&run, selected, input, &mut packed),
        });
        packed
    }
}

#[multiversion::multiversion(targets("x86_64+popcnt"))]
fn count_set_bits(mask: &LaneMask, lanes: Range<u64>) -> usize {
    let Range { start, end } = lanes;
    let count_lower_bits = |lane: u64| (mask.get_word(lane as usize / 64) & !(u64::MAX << (lane % 64))).count_ones();
    let mut count = count_lower_bits(end);
    for index in start / 64..end / 64 {
        count += mask.get_word(index as usize).count_ones();
    }
    (count - count_lower_bits(start)) as usize
}

/// Writes several entries for each loop iteration, since a loop over a word's set bits ends with a mispredicted branch.
/// The next word overwrites the surplus.
#[multiversion::multiversion(targets("x86_64+popcnt+bmi1"))]
fn list_set_bits(mask: &LaneMask) -> Vec<u32> {
    const BATCH_LENGTH: usize = 8;
    let (mut selected, mut end) = (vec![0; count_set_bits(mask, 0..8 * mask.0.len() as u64) + BATCH_LENGTH], 0);
    for index in 0..mask.0.len().div_ceil(8) {
        let (mut word, mut start, first_lane) = (mask.get_word(index), end, 64 * index as u32);
        end += word.count_ones() as usize;
        loop {
            for lane in &mut selected[start..][..BATCH_LENGTH] {
                *lane = first_lane | word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                break;
            }
            start += BATCH_LENGTH;
        }
    }
    selected.truncate(end);
    selected
}

fn get_width(run: &Run) -> usize {
    run.lane_type.get_byte_width() as usize
}

fn append_lanes<const WIDTH: usize>(run: &Run, selected: &[u32], input: &[u8], packed: &mut Vec<u8>) {
    let values = input[run.input_offset as usize..].as_chunks::<WIDTH>().0;
    let (start, first_lane) = (packed.len(), run.lane_offset as usize);
    packed.resize(start + WIDTH * selected.len(), 0);
    for (bytes, &lane) in packed[start..].as_chunks_mut().0.iter_mut().zip(selected) {
        *bytes = values[(lane as usize).wrapping_sub(first_lane)];
    }
}
