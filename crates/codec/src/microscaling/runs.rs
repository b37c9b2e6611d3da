//! The kernels for runs of up to a group's length. Each run loads and stores a whole group's width, so that no branch
//! depends on its length, and the next run overwrites the surplus.

use std::cell::RefCell;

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

/// The unread part of a batch of runs.
#[derive(Clone, Copy, Default)]
pub(crate) struct RunReader<'a> {
    /// The sum of the unread lengths.
    pub value_count: usize,
    lengths: &'a [u8],
    scales: &'a [u8],
    codes: &'a [u8],
    /// The values that have been read of the first run, and of `codes`.
    run_offset: usize,
    code_offset: usize,
}

/// Has one entry for each value of a batch.
struct RunBuffers {
    units: [i16; CAPACITY + GROUP_LENGTH],
    codes: [u8; CAPACITY],
}

thread_local! {
    static BUFFERS: RefCell<Box<RunBuffers>> = RefCell::new(Box::new(RunBuffers { units: [0; _], codes: [0; _] }));
}

impl<'a> RunReader<'a> {
    /// There are at most `MAX_RUN_COUNT` runs, which have `value_count` codes and are no longer than a group.
    pub fn new(lengths: &'a [u8], scales: &'a [u8], codes: &'a [u8], value_count: usize) -> Self {
        Self { value_count, lengths, scales, codes, run_offset: 0, code_offset: 0 }
    }

    /// `values` has at most `value_count` elements.
    pub fn read_values<const CODE_BYTES: usize>(&mut self, values: &mut [[u8; 4]]) {
        BUFFERS.with_borrow_mut(|buffers| decode_values::<CODE_BYTES>(self, buffers, values));
        (self.value_count, self.code_offset) = (self.value_count - values.len(), self.code_offset + values.len());
    }

    /// Returns the units of the next `count` values.
    #[inline(always)]
    fn expand_scales<'b, const CODE_BYTES: usize>(&mut self, count: usize, units: &'b mut [i16]) -> &'b [i16] {
        let (start, end) = (self.run_offset, self.run_offset + count);
        let (mut offset, mut run_count) = (0, 0);
        for (&length, &scale) in self.lengths.iter().zip(self.scales) {
            let unit = get_element_type::<CODE_BYTES>().compute_unit(i32::from(scale) + MIN_SCALE_EXPONENT);
            units[offset..offset + GROUP_LENGTH].fill(unit);
            if offset + usize::from(length) > end {
                break;
            }
            (offset, run_count) = (offset + usize::from(length), run_count + 1);
        }
        (self.lengths, self.scales, self.run_offset) =
            (&self.lengths[run_count..], &self.scales[run_count..], end - offset);
        &units[start..end]
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn decode_values<const CODE_BYTES: usize>(reader: &mut RunReader, buffers: &mut RunBuffers, values: &mut [[u8; 4]]) {
    let (units, start) = (reader.expand_scales::<CODE_BYTES>(values.len(), &mut buffers.units), reader.code_offset);
    let codes = if CODE_BYTES < GROUP_LENGTH {
        unpack_codes(&reader.codes[start / 2..(start + values.len()).div_ceil(2)], &mut buffers.codes);
        &buffers.codes[start % 2..]
    } else {
        &reader.codes[start..]
    };
    for ((value, &code), &unit) in values.iter_mut().zip(codes).zip(units) {
        *value = (u32::from(get_element_type::<CODE_BYTES>().decode_value(code, unit)) << 16).to_le_bytes();
    }
}
