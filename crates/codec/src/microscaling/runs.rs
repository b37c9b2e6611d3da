//! The kernels for runs of up to a group's length. Each run loads and stores a whole group's width, so that no branch
//! depends on its length, and the next run overwrites the surplus.

use super::{
    MIN_SCALE_EXPONENT, MIN_UNSHIFTED_SCALE_EXPONENT, get_element_type, load_upper_half, pack_codes, unpack_codes,
};
use crate::narrow::GROUP_LENGTH;

pub(crate) const MAX_RUN_COUNT: usize = 128;
const CAPACITY: usize = (MAX_RUN_COUNT + 1) * GROUP_LENGTH;
/// The group's width from `GROUP_LENGTH - length` on selects the magnitudes of a run's BF16 values.
const MAGNITUDE_MASKS: [[i16; GROUP_LENGTH]; 2] = [[i16::MAX; GROUP_LENGTH], [0; GROUP_LENGTH]];

/// Has one entry for each value of a batch, except in `scales`.
pub(crate) struct RunBuffers {
    halves: [i16; CAPACITY],
    units: [i16; CAPACITY],
    codes: [u8; CAPACITY],
    packed: [u8; CAPACITY / 2],
    scales: [u8; MAX_RUN_COUNT],
}

impl RunBuffers {
    pub fn new() -> Self {
        Self { halves: [0; _], units: [0; _], codes: [0; _], packed: [0; _], scales: [0; _] }
    }

    /// Returns the scales and the elements, or `None` if a run is too small for a scale without a shift.
    pub fn encode_runs<const CODE_BYTES: usize>(&mut self, lengths: &[u8], values: &[[u8; 4]]) -> Option<[&[u8]; 2]> {
        let is_exact = encode_values::<CODE_BYTES>(self, lengths, values);
        let codes = if CODE_BYTES < GROUP_LENGTH {
            &self.packed[..values.len().div_ceil(2)]
        } else {
            &self.codes[..values.len()]
        };
        is_exact.then_some([&self.scales[..lengths.len()], codes])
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
fn encode_values<const CODE_BYTES: usize>(buffers: &mut RunBuffers, lengths: &[u8], values: &[[u8; 4]]) -> bool {
    let (RunBuffers { halves, units, codes, packed, scales }, element_type) =
        (buffers, get_element_type::<CODE_BYTES>());
    let (mut combined_bits, mut maxima, mut offset) = (0, [0; MAX_RUN_COUNT], 0);
    for (half, &value) in halves.iter_mut().zip(values) {
        (*half, combined_bits) = (load_upper_half(value), combined_bits | u32::from_le_bytes(value));
    }
    for (maximum, &length) in maxima.iter_mut().zip(lengths) {
        let masks = &MAGNITUDE_MASKS.as_flattened()[GROUP_LENGTH - usize::from(length)..][..GROUP_LENGTH];
        *maximum = halves[offset..][..GROUP_LENGTH]
            .iter()
            .zip(masks)
            .fold(0, |maximum, (half, mask)| i16::max(maximum, half & mask));
        offset += usize::from(length);
    }
    let mut is_exact = combined_bits as u16 == 0;
    for (scale, &maximum) in scales.iter_mut().zip(&maxima) {
        let exponent = element_type.choose_scale_exponent(i32::from(maximum) << 16);
        is_exact &= (exponent >= MIN_UNSHIFTED_SCALE_EXPONENT) | (maximum == 0);
        *scale = (exponent.max(MIN_UNSHIFTED_SCALE_EXPONENT) - MIN_SCALE_EXPONENT) as u8;
    }
    expand_scales::<CODE_BYTES>(lengths, scales, units);
    let padded_count = values.len().next_multiple_of(GROUP_LENGTH);
    for ((code, &half), &unit) in codes[..padded_count].iter_mut().zip(&*halves).zip(&*units) {
        *code = element_type.encode_value(half, unit);
    }
    if CODE_BYTES < GROUP_LENGTH {
        codes[values.len()..padded_count].fill(0);
        pack_codes(&codes[..padded_count], packed);
    }
    is_exact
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
