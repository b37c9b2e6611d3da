//! The OCP Microscaling formats: groups of 32 small floats that share a power of two as their scale.
//!
//! An element times its scale is a BF16 number unless it underflows, so the codec computes in 16-bit lanes. A group
//! that could underflow is shifted to higher exponents meanwhile, by integer operations. A thread that flushes
//! subnormal values to zero therefore gets the same bits.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod portable;
pub(crate) mod runs;

use crate::narrow::{GROUP_LENGTH, SIGN_BIT};

/// Float32 values as little-endian bytes.
type Group = [[u8; 4]; GROUP_LENGTH];

const MANTISSA_BITS: i32 = 23;
const BF16_MANTISSA_BITS: i32 = 7;
const EXPONENT_BIAS: i32 = 127;
const MIN_NORMAL: i32 = 1 << MANTISSA_BITS;
/// A subnormal float32 is its bits times 2 to the power of minus this.
const SUBNORMAL_SHIFT: i32 = 149;
/// The scale is an E8M0 number, whose byte is its exponent minus this.
const MIN_SCALE_EXPONENT: i32 = -127;
/// From this scale on, each subnormal float32 rounds to zero.
const MIN_UNSHIFTED_SCALE_EXPONENT: i32 = -112;
const EXPONENT_SHIFT: i32 = 64;

/// The type of a group's elements.
#[derive(Clone, Copy)]
struct ElementType {
    /// With the sign.
    bit_count: i32,
    mantissa_bits: i32,
    min_normal_exponent: i32,
    max_value: f32,
}

const E4M3: ElementType = ElementType { bit_count: 8, mantissa_bits: 3, min_normal_exponent: -6, max_value: 448.0 };
const E2M1: ElementType = ElementType { bit_count: 4, mantissa_bits: 1, min_normal_exponent: 0, max_value: 6.0 };

/// `CODE_BYTES` is the size of a group's elements.
const fn get_element_type<const CODE_BYTES: usize>() -> ElementType {
    if CODE_BYTES == GROUP_LENGTH { E4M3 } else { E2M1 }
}

#[inline(always)]
fn load_magnitude(value: [u8; 4]) -> i32 {
    (u32::from_le_bytes(value) & !SIGN_BIT) as i32
}

/// Returns the BF16 bits of a value that has no others.
#[inline(always)]
fn load_upper_half(value: [u8; 4]) -> i16 {
    (u32::from_le_bytes(value) >> 16) as i16
}

/// Puts two codes of 4 bits in each byte, the first in its lower half.
#[inline(always)]
fn pack_codes(codes: &[u8], packed: &mut [u8]) {
    for (byte, &pair) in packed.iter_mut().zip(codes.as_chunks().0) {
        *byte = (u16::from_le_bytes(pair) >> 4 | u16::from_le_bytes(pair)) as u8;
    }
}

/// The upper half of each code has any value.
#[inline(always)]
fn unpack_codes(packed: &[u8], codes: &mut [u8]) {
    for (pair, &byte) in codes.as_chunks_mut().0.iter_mut().zip(packed) {
        *pair = (u16::from(byte) << 4 & 0xff00 | u16::from(byte)).to_le_bytes();
    }
}

#[inline(always)]
fn find_max_magnitude(group: &Group) -> i32 {
    group.iter().fold(0, |maximum, &value| maximum.max(load_magnitude(value)))
}

#[inline(always)]
fn map_magnitudes(group: &mut Group, map_magnitude: impl Fn(i32) -> i32) {
    for value in group {
        *value = (u32::from_le_bytes(*value) & SIGN_BIT | map_magnitude(load_magnitude(*value)) as u32).to_le_bytes();
    }
}

/// Returns the bits that a positive `magnitude` would have if float32's exponent field could be zero or negative.
#[inline(always)]
fn normalize_magnitude(magnitude: i32) -> i32 {
    let subnormal = (magnitude as f32).to_bits() as i32 - (SUBNORMAL_SHIFT << MANTISSA_BITS);
    if magnitude < MIN_NORMAL { subnormal } else { magnitude }
}

/// Multiplies small values by 2 to the power of `EXPONENT_SHIFT`.
#[inline(always)]
fn raise_exponents(group: &mut Group) {
    map_magnitudes(group, |magnitude| (normalize_magnitude(magnitude) + (EXPONENT_SHIFT << MANTISSA_BITS)).max(0));
}

/// The inverse of `raise_exponents`. It is exact for elements, whose spacing is at least 2^-136.
#[inline(always)]
fn lower_exponents(group: &mut Group) {
    map_magnitudes(group, |magnitude| {
        let normal = magnitude - (EXPONENT_SHIFT << MANTISSA_BITS);
        let subnormal = (magnitude & (MIN_NORMAL - 1) | MIN_NORMAL) >> (1 - (normal >> MANTISSA_BITS)).clamp(0, 31);
        if normal < MIN_NORMAL { subnormal } else { normal }
    });
}

impl ElementType {
    /// Returns the exponent of the smallest scale at which `max_magnitude` does not exceed `max_value`.
    #[inline(always)]
    fn choose_scale_exponent(self, max_magnitude: i32) -> i32 {
        let excess = normalize_magnitude(max_magnitude.max(1)) - self.max_value.to_bits() as i32;
        ((excess + MIN_NORMAL - 1) >> MANTISSA_BITS).max(MIN_SCALE_EXPONENT)
    }

    /// Adds a power of two whose last bit has the elements' spacing, which rounds to nearest even, and subtracts it.
    #[inline(always)]
    fn round_group(self, group: &mut Group, scale_exponent: i32) {
        let min_power = (EXPONENT_BIAS + self.min_normal_exponent + scale_exponent) << MANTISSA_BITS;
        map_magnitudes(group, |magnitude| {
            let power = (magnitude & -MIN_NORMAL).max(min_power);
            let offset = f32::from_bits((power + ((MANTISSA_BITS - self.mantissa_bits) << MANTISSA_BITS)) as u32);
            (f32::from_bits(magnitude as u32) + offset - offset).to_bits() as i32
        });
    }

    /// Returns the BF16 bits of the smallest positive element times the scale, which is shifted if it is small.
    #[inline(always)]
    fn compute_unit(self, scale_exponent: i32) -> i16 {
        let shift = if scale_exponent < MIN_UNSHIFTED_SCALE_EXPONENT { EXPONENT_SHIFT } else { 0 };
        let exponent = self.min_normal_exponent - self.mantissa_bits + scale_exponent + shift;
        ((EXPONENT_BIAS + exponent) << BF16_MANTISSA_BITS) as i16
    }

    /// An element's BF16 bits above those of the unit are a concave function of its code: the minimum of a line for each
    /// power of two among the subnormal elements, and of one for all normal elements. Returns the slope of line `index`
    /// as a shift, and its intercept. The last line is that of `mantissa_bits`.
    #[inline(always)]
    fn get_line(index: i32) -> (i32, i16) {
        (BF16_MANTISSA_BITS - index, (index as i16 - 1) << BF16_MANTISSA_BITS)
    }

    #[inline(always)]
    fn encode_value(self, bits: i16, unit: i16) -> u8 {
        let (distance, mut magnitude, mut index) = ((bits & i16::MAX).wrapping_sub(unit), 0, 0);
        while index <= self.mantissa_bits {
            let (shift, intercept) = Self::get_line(index);
            (magnitude, index) = (i16::max(magnitude, distance.wrapping_sub(intercept) >> shift), index + 1);
        }
        (bits >> 15 & 1 << (self.bit_count - 1) | magnitude) as u8
    }

    /// Returns BF16 bits. It ignores the bits of `code` above `bit_count`.
    #[inline(always)]
    fn decode_value(self, code: u8, unit: i16) -> u16 {
        let (magnitude, mut distance, mut index) = (i16::from(code) & ((1 << (self.bit_count - 1)) - 1), i16::MAX, 0);
        while index <= self.mantissa_bits {
            let (shift, intercept) = Self::get_line(index);
            (distance, index) = (distance.min((magnitude << shift) + intercept), index + 1);
        }
        let bits = if magnitude == 0 { 0 } else { distance.wrapping_add(unit) };
        (i16::from(code) << (16 - self.bit_count) & i16::MIN | bits) as u16
    }
}

/// Calls the function in `avx2` or else in `portable`, which give the same bytes. Digests depend on that.
macro_rules! call_kernel {
    ($function:ident($($argument:expr),*)) => {{
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("f16c") {
            // SAFETY: the processor has both features.
            return unsafe { avx2::$function::<CODE_BYTES>($($argument),*) };
        }
        portable::$function::<CODE_BYTES>($($argument),*)
    }};
}

/// With an `output`, it also does the work of `encode_groups`.
pub(crate) fn round_groups<const CODE_BYTES: usize>(groups: &mut [Group], output: Option<&mut [u8]>) {
    call_kernel!(round_groups(groups, output))
}

/// Writes the scale and the elements of each rounded group. With 4 bits, a byte's lower half is the first.
pub(crate) fn encode_groups<const CODE_BYTES: usize>(groups: &[Group], output: &mut [u8]) {
    call_kernel!(encode_groups(groups, output))
}

pub(crate) fn decode_groups<const CODE_BYTES: usize>(encoded: &[u8], groups: &mut [Group]) {
    call_kernel!(decode_groups(encoded, groups))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::narrow::MAX_ROUNDED_MAGNITUDE;

    fn compare_with_portable_kernels<const CODE_BYTES: usize>() {
        let mut random = StdRng::seed_from_u64(5);
        let draw_group = |index: u32| -> Group {
            let (max_exponent, spread) = (index / 7 % 256, [1, 4, 24][index as usize % 3]);
            std::array::from_fn(|_| {
                let exponent = max_exponent.saturating_sub(random.random_range(0..spread));
                let mantissa = random.random::<u32>() << random.random_range(0..23) & 0x7f_ffff;
                let bits = if index.is_multiple_of(101) { 0 } else { exponent << 23 | mantissa };
                (bits | random.random::<u32>() & SIGN_BIT).to_le_bytes()
            })
        };
        let mut expected: Vec<Group> = (0..60_003).map(draw_group).collect();
        let mut groups = expected.clone();
        let mut outputs = [1, 2, 3].map(|byte| vec![byte; groups.len() * (1 + CODE_BYTES)]);
        let mut encoded_groups = groups.clone();
        portable::round_groups::<CODE_BYTES>(&mut expected, Some(&mut outputs[0]));
        round_groups::<CODE_BYTES>(&mut groups, None);
        round_groups::<CODE_BYTES>(&mut encoded_groups, Some(&mut outputs[1]));
        encode_groups::<CODE_BYTES>(&expected, &mut outputs[2]);
        assert!(groups == expected && encoded_groups == expected);
        assert!(outputs[1] == outputs[0] && outputs[2] == outputs[0]);
        expected.retain(|group| find_max_magnitude(group) <= MAX_ROUNDED_MAGNITUDE as i32);
        let (mut encoded, mut decoded) = (vec![0; expected.len() * (1 + CODE_BYTES)], expected.clone());
        for encode in [encode_groups::<CODE_BYTES>, portable::encode_groups::<CODE_BYTES>] {
            for decode in [decode_groups::<CODE_BYTES>, portable::decode_groups::<CODE_BYTES>] {
                decoded.fill(Group::default());
                encode(&expected, &mut encoded);
                decode(&encoded, &mut decoded);
                assert!(decoded == expected);
            }
        }
    }

    #[test]
    fn get_the_same_values_from_all_kernels() {
        compare_with_portable_kernels::<32>();
        compare_with_portable_kernels::<16>();
    }
}
