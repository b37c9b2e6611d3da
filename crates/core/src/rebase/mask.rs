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

    /// Returns the size of the mask itself.
    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn list_lanes(&self) -> Vec<u32> {
        let mut selected = Vec::new();
        for (first_lane, bytes) in (0..).step_by(64).zip(self.0.chunks(8)) {
            let mut word = bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
            while word != 0 {
                selected.push(first_lane | word.trailing_zeros());
                word &= word - 1;
            }
        }
        selected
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

    /// Returns the length of `pack_lanes`'s result.
    pub fn count_packed_bytes(&self, geometry: &Geometry, lanes: Range<u64>) -> usize {
        let mut byte_count = 0;
        self.visit_runs(geometry, lanes, |run, selected| byte_count += selected.len() * get_width(&run));
        byte_count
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

pub(super) fn get_width(run: &Run) -> usize {
    run.lane_type.get_byte_width() as usize
}

fn append_lanes<const WIDTH: usize>(run: &Run, selected: &[u32], input: &[u8], packed: &mut Vec<u8>) {
    let values = input[run.input_offset as usize..].as_chunks::<WIDTH>().0;
    packed.extend(selected.iter().flat_map(|&lane| values[lane as usize - run.lane_offset as usize]));
}
