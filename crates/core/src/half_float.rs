//! BF16 and F16 conversions without branches or calls, so that the loops around them vectorize.
//!
//! The `half` crate's conversions do not, and the tests compare with them. Narrowing rounds to nearest even and is
//! not defined for NaN, which no mean of valid updates is.

/// Moves an exponent from F16's bias to float32's.
const F16_BIAS_BITS: u32 = (127 - 15) << 23;
/// 2^-14, the smallest normal F16, as float32.
const F16_MIN_NORMAL_BITS: u32 = F16_BIAS_BITS + (1 << 23);
const F16_INFINITY: u32 = 0x7c00;
/// The significand bits that float32 has beyond F16.
const F16_SHIFT: u32 = 13;

#[inline(always)]
pub fn widen_bf16(bits: u16) -> f32 {
    f32::from_bits(u32::from(bits) << 16)
}

#[inline(always)]
pub fn widen_f16(bits: u16) -> f32 {
    let (sign, magnitude) = (u32::from(bits) & 0x8000, u32::from(bits) & 0x7fff);
    let subnormal = (magnitude as i32 as f32 * (1.0 / (1 << 24) as f32)).to_bits();
    let bias = if magnitude >= F16_INFINITY { 2 * F16_BIAS_BITS } else { F16_BIAS_BITS };
    f32::from_bits(sign << 16 | if magnitude < 0x400 { subnormal } else { (magnitude << F16_SHIFT) + bias })
}

#[inline(always)]
fn shift_to_nearest_even(bits: u32, shift: u32) -> u32 {
    bits.wrapping_add((1 << (shift - 1)) - 1 + (bits >> shift & 1)) >> shift
}

#[inline(always)]
pub fn narrow_to_bf16(value: f32) -> u16 {
    shift_to_nearest_even(value.to_bits(), 16) as u16
}

#[inline(always)]
pub fn narrow_to_f16(value: f32) -> u16 {
    let (sign, magnitude) = (value.to_bits() >> 16 & 0x8000, value.abs().to_bits());
    // Float32 values near 0.5 are 2^-24 apart, as F16's subnormals are, so the addition does the rounding.
    let subnormal = (value.abs() + 0.5).to_bits().wrapping_sub(0.5f32.to_bits());
    let normal = shift_to_nearest_even(magnitude.wrapping_sub(F16_BIAS_BITS), F16_SHIFT).min(F16_INFINITY);
    (sign | if magnitude < F16_MIN_NORMAL_BITS { subnormal } else { normal }) as u16
}

#[cfg(test)]
mod tests {
    use half::{bf16, f16};

    use super::*;

    #[test]
    fn widen_every_value_exactly() {
        for bits in 0..=u16::MAX {
            let pairs =
                [(widen_f16(bits), f16::from_bits(bits).to_f32()), (widen_bf16(bits), bf16::from_bits(bits).to_f32())];
            for (actual, expected) in pairs {
                assert!(actual.to_bits() == expected.to_bits() || actual.is_nan() && expected.is_nan(), "{bits:#x}");
            }
        }
    }

    /// Every tie of either type is a multiple of 2^12 in float32's bits.
    #[test]
    fn narrow_every_tie_and_its_neighbors() {
        let patterns = (0..=u32::MAX).step_by(1 << 12).flat_map(|bits| [bits, bits + 1, bits + 0xfff]);
        for value in patterns.map(f32::from_bits).filter(|value| !value.is_nan()) {
            assert_eq!(narrow_to_f16(value), f16::from_f32(value).to_bits(), "{value:e}");
            assert_eq!(narrow_to_bf16(value), bf16::from_f32(value).to_bits(), "{value:e}");
        }
    }
}
