//! The kernels with AVX2 and F16C, which AVX-512 does not improve on. Groups with an extreme scale take the portable ones.
//!
//! An element's bits are the leading bits of an F16 number, subnormal ones included, so a conversion and a
//! multiplication by a power of two do the work. Neither depends on the flush-to-zero mode.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{
    EXPONENT_BIAS, ElementType, Group, MANTISSA_BITS, MIN_NORMAL, MIN_SCALE_EXPONENT, MIN_UNSHIFTED_SCALE_EXPONENT,
    get_element_type, portable,
};
use crate::narrow::GROUP_LENGTH;

/// Up to this, a group is below `MAX_ROUNDED_MAGNITUDE` with either element type.
const MAX_SCALE_EXPONENT: i32 = 94;
const F16_MIN_NORMAL_EXPONENT: i32 = -14;
/// A vector has one scale for each of this many groups. Choosing them singly would wait for a move to a scalar register.
const BATCH_LENGTH: usize = 8;

fn is_ordinary(scale_exponent: i32) -> bool {
    (MIN_UNSHIFTED_SCALE_EXPONENT..=MAX_SCALE_EXPONENT).contains(&scale_exponent)
}

#[inline]
#[target_feature(enable = "avx2")]
fn broadcast_power(exponent: i32) -> __m256 {
    _mm256_castsi256_ps(_mm256_set1_epi32((EXPONENT_BIAS + exponent) << MANTISSA_BITS))
}

/// Returns the largest magnitude of each group.
#[inline]
#[target_feature(enable = "avx2")]
fn find_max_magnitudes(batch: &[Group; BATCH_LENGTH]) -> __m256i {
    let mut maxima = [_mm256_setzero_si256(); BATCH_LENGTH];
    for (maximum, group) in maxima.iter_mut().zip(batch) {
        for values in cast::<_, [__m256i; 4]>(*group) {
            *maximum = _mm256_max_epi32(*maximum, _mm256_and_si256(values, _mm256_set1_epi32(i32::MAX)));
        }
    }
    let merge_pair =
        |left, right| _mm256_max_epi32(_mm256_unpacklo_epi32(left, right), _mm256_unpackhi_epi32(left, right));
    let merge_four = |first: usize| {
        let (left, right) =
            (merge_pair(maxima[first], maxima[first + 1]), merge_pair(maxima[first + 2], maxima[first + 3]));
        _mm256_max_epi32(_mm256_unpacklo_epi64(left, right), _mm256_unpackhi_epi64(left, right))
    };
    let (low, high) = (merge_four(0), merge_four(4));
    _mm256_max_epi32(_mm256_permute2x128_si256::<0x20>(low, high), _mm256_permute2x128_si256::<0x31>(low, high))
}

/// Returns the exponents of the scales, which are not ordinary if the true ones are not. That of zeros is 0.
#[inline]
#[target_feature(enable = "avx2")]
fn choose_scale_exponents(element_type: ElementType, maxima: __m256i) -> __m256i {
    let excess = _mm256_add_epi32(maxima, _mm256_set1_epi32(MIN_NORMAL - 1 - element_type.max_value.to_bits() as i32));
    _mm256_andnot_si256(_mm256_cmpeq_epi32(maxima, _mm256_setzero_si256()), _mm256_srai_epi32::<MANTISSA_BITS>(excess))
}

/// Returns whether all `exponents` are ordinary, even if rounding lowers them by one.
#[inline]
#[target_feature(enable = "avx2")]
fn are_ordinary(exponents: __m256i) -> bool {
    let is_above_min = _mm256_cmpgt_epi32(exponents, _mm256_set1_epi32(MIN_UNSHIFTED_SCALE_EXPONENT));
    let is_above_max = _mm256_cmpgt_epi32(exponents, _mm256_set1_epi32(MAX_SCALE_EXPONENT));
    _mm256_movemask_epi8(_mm256_andnot_si256(is_above_max, is_above_min)) == -1
}

/// Returns the bits of 2 to the power of each of `exponents` plus `offset`.
#[inline]
#[target_feature(enable = "avx2")]
fn compute_powers(exponents: __m256i, offset: i32) -> __m256i {
    _mm256_slli_epi32::<MANTISSA_BITS>(_mm256_add_epi32(exponents, _mm256_set1_epi32(EXPONENT_BIAS + offset)))
}

/// `min_powers` has the smallest normal element times each value's scale.
#[inline]
#[target_feature(enable = "avx2")]
fn round_vector(element_type: ElementType, values: __m256i, min_powers: __m256i) -> __m256i {
    let spacing_shift = _mm256_set1_epi32((MANTISSA_BITS - element_type.mantissa_bits) << MANTISSA_BITS);
    let magnitudes = _mm256_and_si256(values, _mm256_set1_epi32(i32::MAX));
    let powers = _mm256_max_epi32(_mm256_and_si256(magnitudes, _mm256_set1_epi32(-MIN_NORMAL)), min_powers);
    let offsets = _mm256_castsi256_ps(_mm256_add_epi32(powers, spacing_shift));
    let rounded = _mm256_sub_ps(_mm256_add_ps(_mm256_castsi256_ps(magnitudes), offsets), offsets);
    _mm256_or_si256(_mm256_xor_si256(values, magnitudes), _mm256_castps_si256(rounded))
}

/// The scales of a batch of rounded groups.
struct Scales {
    codes: [i32; BATCH_LENGTH],
    /// Each turns its group's values into the F16 numbers whose leading bits are the elements.
    factors: [f32; BATCH_LENGTH],
}

impl Scales {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn new(element_type: ElementType, exponents: __m256i) -> Self {
        let negated = _mm256_sub_epi32(_mm256_setzero_si256(), exponents);
        Self {
            codes: cast(_mm256_sub_epi32(exponents, _mm256_set1_epi32(MIN_SCALE_EXPONENT))),
            factors: cast(compute_powers(negated, F16_MIN_NORMAL_EXPONENT - element_type.min_normal_exponent)),
        }
    }

    /// Writes the group at `index` of the batch, which has `values`, into the batch's `output`.
    #[inline]
    #[target_feature(enable = "avx2,f16c")]
    fn encode_group<const CODE_BYTES: usize>(&self, index: usize, values: [__m256; 4], output: &mut [u8]) {
        let (sign_bit, factor) =
            (1 << (get_element_type::<CODE_BYTES>().bit_count - 1), _mm256_set1_ps(self.factors[index]));
        let convert_vector = |values| _mm256_cvtps_ph::<_MM_FROUND_TO_NEAREST_INT>(_mm256_mul_ps(values, factor));
        let encode_pair = |low, high| {
            // Moves the sign next to the exponent's bits, and then both to the lowest byte.
            let halves = _mm256_set_m128i(convert_vector(high), convert_vector(low));
            let signs = _mm256_and_si256(_mm256_srai_epi16::<15>(halves), _mm256_set1_epi16(sign_bit));
            let magnitudes = _mm256_add_epi16(halves, halves);
            let magnitudes = if CODE_BYTES == GROUP_LENGTH {
                _mm256_srli_epi16::<8>(magnitudes)
            } else {
                _mm256_srli_epi16::<10>(magnitudes)
            };
            _mm256_or_si256(signs, magnitudes)
        };
        // Packing interleaves the halves of its operands.
        let mut codes = _mm256_packus_epi16(encode_pair(values[0], values[2]), encode_pair(values[1], values[3]));
        if CODE_BYTES < GROUP_LENGTH {
            let pairs = _mm256_maddubs_epi16(codes, _mm256_set1_epi16(0x1001));
            codes = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi16(pairs, pairs));
        }
        let output = &mut output[index * (1 + CODE_BYTES)..][..1 + CODE_BYTES];
        output[0] = self.codes[index] as u8;
        output[1..].copy_from_slice(&cast::<_, [u8; GROUP_LENGTH]>(codes)[..CODE_BYTES]);
    }
}

#[target_feature(enable = "avx2,f16c")]
pub(super) fn round_groups<const CODE_BYTES: usize>(groups: &mut [Group], mut output: Option<&mut [u8]>) {
    let (element_type, (batches, remainder)) = (get_element_type::<CODE_BYTES>(), groups.as_chunks_mut());
    for batch in batches {
        let mut output = output.as_mut().and_then(|output| output.split_off_mut(..BATCH_LENGTH * (1 + CODE_BYTES)));
        let maxima = find_max_magnitudes(batch);
        let exponents = choose_scale_exponents(element_type, maxima);
        if !are_ordinary(exponents) {
            portable::round_groups::<CODE_BYTES>(batch, output);
            continue;
        }
        let min_powers = compute_powers(exponents, element_type.min_normal_exponent);
        // The encoding depends only on the rounded values, whose scale may be finer.
        let rounded_maxima = round_vector(element_type, maxima, min_powers);
        let scales = Scales::new(element_type, choose_scale_exponents(element_type, rounded_maxima));
        let min_powers: [i32; BATCH_LENGTH] = cast(min_powers);
        for (index, group) in batch.iter_mut().enumerate() {
            let mut values: [__m256i; 4] = cast(*group);
            for vector in &mut values {
                *vector = round_vector(element_type, *vector, _mm256_set1_epi32(min_powers[index]));
            }
            *group = cast(values);
            if let Some(output) = &mut output {
                scales.encode_group::<CODE_BYTES>(index, cast(values), output);
            }
        }
    }
    portable::round_groups::<CODE_BYTES>(remainder, output);
}

#[target_feature(enable = "avx2,f16c")]
pub(super) fn encode_groups<const CODE_BYTES: usize>(groups: &[Group], mut output: &mut [u8]) {
    let (element_type, (batches, remainder)) = (get_element_type::<CODE_BYTES>(), groups.as_chunks());
    for batch in batches {
        let output = output.split_off_mut(..BATCH_LENGTH * (1 + CODE_BYTES)).expect("the output has every group");
        let exponents = choose_scale_exponents(element_type, find_max_magnitudes(batch));
        if !are_ordinary(exponents) {
            portable::encode_groups::<CODE_BYTES>(batch, output);
            continue;
        }
        let scales = Scales::new(element_type, exponents);
        for (index, group) in batch.iter().enumerate() {
            scales.encode_group::<CODE_BYTES>(index, cast(*group), output);
        }
    }
    portable::encode_groups::<CODE_BYTES>(remainder, output);
}

/// Returns the elements as the leading bits of F16 numbers.
#[inline]
#[target_feature(enable = "avx2")]
fn load_halves<const CODE_BYTES: usize>(codes: &[u8]) -> [__m256i; 2] {
    let load_vector = |offset: usize| -> __m128i { bytemuck::pod_read_unaligned(&codes[offset..offset + 16]) };
    if CODE_BYTES == GROUP_LENGTH {
        // The extension copies the sign into the exponent's highest bit.
        let shift_codes = |codes| _mm256_slli_epi16::<7>(_mm256_cvtepi8_epi16(codes));
        return [0, 16].map(|offset| _mm256_and_si256(shift_codes(load_vector(offset)), _mm256_set1_epi16(!0x4000)));
    }
    let (pairs, nibble_mask) = (load_vector(0), _mm_set1_epi8(0xf));
    let upper_bytes = cast::<[u8; 16], _>(std::array::from_fn(|code| ((code & 8) << 4 | (code & 7) << 1) as u8));
    let [even, odd] = [pairs, _mm_srli_epi16::<4>(pairs)]
        .map(|codes| _mm_shuffle_epi8(upper_bytes, _mm_and_si128(codes, nibble_mask)));
    [_mm_unpacklo_epi8(even, odd), _mm_unpackhi_epi8(even, odd)]
        .map(|bytes| _mm256_slli_epi16::<8>(_mm256_cvtepu8_epi16(bytes)))
}

#[target_feature(enable = "avx2,f16c")]
pub(super) fn decode_groups<const CODE_BYTES: usize>(encoded: &[u8], groups: &mut [Group]) {
    let element_type = get_element_type::<CODE_BYTES>();
    for (group, encoded) in groups.iter_mut().zip(encoded.chunks_exact(1 + CODE_BYTES)) {
        let scale_exponent = i32::from(encoded[0]) + MIN_SCALE_EXPONENT;
        if !is_ordinary(scale_exponent) {
            portable::decode_groups::<CODE_BYTES>(encoded, std::slice::from_mut(group));
            continue;
        }
        let factor = broadcast_power(scale_exponent + element_type.min_normal_exponent - F16_MIN_NORMAL_EXPONENT);
        let halves: [__m128i; 4] = cast(load_halves::<CODE_BYTES>(&encoded[1..]));
        *group = cast(halves.map(|halves| _mm256_mul_ps(_mm256_cvtph_ps(halves), factor)));
    }
}
