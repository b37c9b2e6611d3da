//! The kernels for runs of up to a group's length. Each run loads and stores a whole group's width, so that no branch
//! depends on its length, and the next run overwrites the surplus.

use super::{MIN_SCALE_EXPONENT, MIN_UNSHIFTED_SCALE_EXPONENT, get_element_type, pack_codes, unpack_codes};
use crate::narrow::GROUP_LENGTH;

pub(crate) const MAX_RUN_COUNT: usize = 128;
const CAPACITY: usize = (MAX_RUN_COUNT + 1) * GROUP_LENGTH;
/// For each selection of 8 elements, the indexes of its bits in ascending order, one in each byte.
const SELECTED_INDEXES: [u64; 256] = {
    let (mut table, mut selection) = ([0; 256], 1usize);
    while selection < 256 {
        table[selection] = table[selection & (selection - 1)] << 8 | selection.trailing_zeros() as u64;
        selection += 1;
    }
    table
};

/// Collects the selected elements of groups into batches of runs.
pub(crate) struct RunWriter {
    lengths: [u8; MAX_RUN_COUNT],
    scales: [u8; MAX_RUN_COUNT],
    codes: [u8; CAPACITY],
    run_count: usize,
    code_count: usize,
}

impl RunWriter {
    pub fn new() -> Self {
        Self { lengths: [0; _], scales: [0; _], codes: [0; _], run_count: 0, code_count: 0 }
    }

    /// Returns the count of the selected elements, or `None` if the scale of one needs a shift.
    pub fn append_groups<const CODE_BYTES: usize>(
        &mut self,
        groups: &[u8],
        selections: impl Iterator<Item = u32>,
        output: &mut Vec<u8>,
    ) -> Option<usize> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
            // SAFETY: the processor has both features.
            return unsafe { self.append_with_avx2::<CODE_BYTES>(groups, selections, output) };
        }
        let shuffle_codes =
            |codes: [u8; 8], indexes: u64| indexes.to_le_bytes().map(|index| codes[usize::from(index & 7)]);
        self.append_with_shuffle::<CODE_BYTES>(groups, selections, output, shuffle_codes)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,popcnt")]
    fn append_with_avx2<const CODE_BYTES: usize>(
        &mut self,
        groups: &[u8],
        selections: impl Iterator<Item = u32>,
        output: &mut Vec<u8>,
    ) -> Option<usize> {
        use std::arch::x86_64::{_mm_cvtsi64_si128, _mm_cvtsi128_si64, _mm_shuffle_epi8};

        self.append_with_shuffle::<CODE_BYTES>(groups, selections, output, |codes, indexes| {
            let shuffled =
                _mm_shuffle_epi8(_mm_cvtsi64_si128(i64::from_le_bytes(codes)), _mm_cvtsi64_si128(indexes as i64));
            _mm_cvtsi128_si64(shuffled).to_le_bytes()
        })
    }

    #[inline(always)]
    fn append_with_shuffle<const CODE_BYTES: usize>(
        &mut self,
        groups: &[u8],
        selections: impl Iterator<Item = u32>,
        output: &mut Vec<u8>,
        shuffle_codes: impl Fn([u8; 8], u64) -> [u8; 8],
    ) -> Option<usize> {
        let (mut total_count, mut is_exact) = (0, true);
        for (group, selection) in groups.chunks_exact(1 + CODE_BYTES).zip(selections) {
            let (mut unpacked, mut offset) = ([0; GROUP_LENGTH], 0);
            if CODE_BYTES < GROUP_LENGTH {
                unpack_codes(&group[1..], &mut unpacked);
            }
            let codes = if CODE_BYTES < GROUP_LENGTH { &unpacked } else { &group[1..] };
            let run = &mut self.codes[self.code_count..][..GROUP_LENGTH];
            for (&codes, bits) in codes.as_chunks().0.iter().zip(selection.to_le_bytes()) {
                run[offset..offset + 8].copy_from_slice(&shuffle_codes(codes, SELECTED_INDEXES[usize::from(bits)]));
                offset += bits.count_ones() as usize;
            }
            is_exact &= (i32::from(group[0]) + MIN_SCALE_EXPONENT >= MIN_UNSHIFTED_SCALE_EXPONENT) | (selection == 0);
            (self.lengths[self.run_count], self.scales[self.run_count]) = (offset as u8, group[0]);
            self.run_count += usize::from(selection != 0);
            (self.code_count, total_count) = (self.code_count + offset, total_count + offset);
            if self.run_count == MAX_RUN_COUNT {
                self.flush_batch::<CODE_BYTES>(output);
            }
        }
        is_exact.then_some(total_count)
    }

    #[inline]
    pub fn flush_batch<const CODE_BYTES: usize>(&mut self, output: &mut Vec<u8>) {
        let (run_count, code_count) = (std::mem::take(&mut self.run_count), std::mem::take(&mut self.code_count));
        output.extend((run_count > 0).then_some(run_count as u8));
        output.extend_from_slice(&self.lengths[..run_count]);
        output.extend_from_slice(&self.scales[..run_count]);
        if CODE_BYTES == GROUP_LENGTH {
            return output.extend_from_slice(&self.codes[..code_count]);
        }
        let start = output.len();
        self.codes[code_count] = 0;
        self.codes[..code_count].iter_mut().for_each(|code| *code &= 0xf);
        output.resize(start + code_count.div_ceil(2), 0);
        pack_codes(&self.codes, &mut output[start..]);
    }
}

/// Has one entry for each value of a batch.
pub(crate) struct RunBuffers {
    units: [i16; CAPACITY],
    codes: [u8; CAPACITY],
}

impl RunBuffers {
    pub fn new() -> Self {
        Self { units: [0; _], codes: [0; _] }
    }

    pub fn decode_runs<const CODE_BYTES: usize>(
        &mut self,
        lengths: &[u8],
        scales: &[u8],
        codes: &[u8],
        values: &mut [[u8; 4]],
    ) {
        decode_values::<CODE_BYTES>(self, lengths, scales, codes, values)
    }
}

#[inline(always)]
fn expand_scales<const CODE_BYTES: usize>(lengths: &[u8], scales: &[u8], units: &mut [i16; CAPACITY]) {
    let mut run_units = [0; MAX_RUN_COUNT];
    for (unit, &scale) in run_units.iter_mut().zip(scales) {
        *unit = get_element_type::<CODE_BYTES>().compute_unit(i32::from(scale) + MIN_SCALE_EXPONENT);
    }
    let mut offset = 0;
    for (&length, &unit) in lengths.iter().zip(&run_units) {
        units[offset..offset + GROUP_LENGTH].fill(unit);
        offset += usize::from(length);
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn decode_values<const CODE_BYTES: usize>(
    buffers: &mut RunBuffers,
    lengths: &[u8],
    scales: &[u8],
    codes: &[u8],
    values: &mut [[u8; 4]],
) {
    expand_scales::<CODE_BYTES>(lengths, scales, &mut buffers.units);
    if CODE_BYTES < GROUP_LENGTH {
        unpack_codes(codes, &mut buffers.codes);
    }
    let codes = if CODE_BYTES < GROUP_LENGTH { &buffers.codes } else { codes };
    for ((value, &code), &unit) in values.iter_mut().zip(codes).zip(&buffers.units) {
        *value = (u32::from(get_element_type::<CODE_BYTES>().decode_value(code, unit)) << 16).to_le_bytes();
    }
}
