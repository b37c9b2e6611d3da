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

fn is_ordinary(scale_exponent: i32) -> bool {
    (MIN_UNSHIFTED_SCALE_EXPONENT..=MAX_SCALE_EXPONENT).contains(&scale_exponent)
}

#[inline]
#[target_feature(enable = "avx2")]
fn broadcast_power(exponent: i32) -> __m256 {
    _mm256_castsi256_ps(_mm256_set1_epi32((EXPONENT_BIAS + exponent) << MANTISSA_BITS))
}

/// Returns the magnitudes and the exponent of their scale, which is not ordinary if the true one is not. Zeros get an ordinary one.
#[inline]
#[target_feature(enable = "avx2")]
fn measure_group(element_type: ElementType, values: [__m256i; 4]) -> ([__m256i; 4], i32) {
    let magnitudes = values.map(|vector| _mm256_and_si256(vector, _mm256_set1_epi32(i32::MAX)));
    let [first, second, third, fourth] = magnitudes;
    let maxima = _mm256_max_epi32(_mm256_max_epi32(first, second), _mm256_max_epi32(third, fourth));
    let maxima = _mm_max_epi32(_mm256_castsi256_si128(maxima), _mm256_extracti128_si256::<1>(maxima));
    let maxima = _mm_max_epi32(maxima, _mm_shuffle_epi32::<0b01_00_11_10>(maxima));
    let maximum = _mm_cvtsi128_si32(_mm_max_epi32(maxima, _mm_shuffle_epi32::<0b10_11_00_01>(maxima)));
    let exponent = (maximum - element_type.max_value.to_bits() as i32 + MIN_NORMAL - 1) >> MANTISSA_BITS;
    (magnitudes, if maximum == 0 { 0 } else { exponent })
}

#[target_feature(enable = "avx2,f16c")]
pub(super) fn round_groups<const CODE_BYTES: usize>(groups: &mut [Group]) {
    let element_type = get_element_type::<CODE_BYTES>();
    let spacing_shift = _mm256_set1_epi32((MANTISSA_BITS - element_type.mantissa_bits) << MANTISSA_BITS);
    for group in groups {
        let mut values: [__m256i; 4] = cast(*group);
        let (magnitudes, scale_exponent) = measure_group(element_type, values);
        if !is_ordinary(scale_exponent) {
            portable::round_groups::<CODE_BYTES>(std::slice::from_mut(group));
            continue;
        }
        let min_power = _mm256_castps_si256(broadcast_power(element_type.min_normal_exponent + scale_exponent));
        for (value, magnitude) in values.iter_mut().zip(magnitudes) {
            let power = _mm256_max_epi32(_mm256_and_si256(magnitude, _mm256_set1_epi32(-MIN_NORMAL)), min_power);
            let offset = _mm256_castsi256_ps(_mm256_add_epi32(power, spacing_shift));
            let rounded = _mm256_sub_ps(_mm256_add_ps(_mm256_castsi256_ps(magnitude), offset), offset);
            *value = _mm256_or_si256(_mm256_xor_si256(*value, magnitude), _mm256_castps_si256(rounded));
        }
        *group = cast(values);
    }
}

#[target_feature(enable = "avx2,f16c")]
pub(super) fn encode_groups<const CODE_BYTES: usize>(groups: &[Group], output: &mut [u8]) {
    let element_type = get_element_type::<CODE_BYTES>();
    for (group, output) in groups.iter().zip(output.chunks_exact_mut(1 + CODE_BYTES)) {
        let (_, scale_exponent) = measure_group(element_type, cast(*group));
        if !is_ordinary(scale_exponent) {
            portable::encode_groups::<CODE_BYTES>(std::slice::from_ref(group), output);
            continue;
        }
        let factor = broadcast_power(F16_MIN_NORMAL_EXPONENT - element_type.min_normal_exponent - scale_exponent);
        let halves = cast::<_, [__m256; 4]>(*group)
            .map(|values| _mm256_cvtps_ph::<_MM_FROUND_TO_NEAREST_INT>(_mm256_mul_ps(values, factor)));
        let [low, high] = cast::<_, [__m256i; 2]>(halves).map(|halves| {
            // Moves the sign next to the exponent's bits, and then both to the lowest byte.
            let signs =
                _mm256_and_si256(_mm256_srai_epi16::<15>(halves), _mm256_set1_epi16(1 << (element_type.bit_count - 1)));
            let magnitudes = _mm256_add_epi16(halves, halves);
            let magnitudes = if CODE_BYTES == GROUP_LENGTH {
                _mm256_srli_epi16::<8>(magnitudes)
            } else {
                _mm256_srli_epi16::<10>(magnitudes)
            };
            _mm256_or_si256(signs, magnitudes)
        });
        let mut codes = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi16(low, high));
        if CODE_BYTES < GROUP_LENGTH {
            let pairs = _mm256_maddubs_epi16(codes, _mm256_set1_epi16(0x1001));
            codes = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi16(pairs, pairs));
        }
        output[0] = (scale_exponent - MIN_SCALE_EXPONENT) as u8;
        output[1..].copy_from_slice(&cast::<_, [u8; GROUP_LENGTH]>(codes)[..CODE_BYTES]);
    }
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
