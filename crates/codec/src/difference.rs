//! Differences from a reference.
//!
//! A difference is taken between bit patterns in numeric order, and zigzag-coded. Its bits below the leading 1 are
//! uniform, and are the field. A training step has about the same absolute size for every weight, so the field's width
//! plus the reference's exponent is nearly constant. That sum is the symbol.

use crate::fields::{Model, load_value};
use crate::sample_values;

/// Marks the symbol of a value that changed. All unchanged values share the symbol 0.
const CHANGED: u32 = 32;
/// Typical sizes after entropy coding.
const SYMBOL_BITS: u32 = 3;
const SIGN_AND_EXPONENT_BITS: u32 = 4;

/// For values of `WIDTH` bytes.
#[derive(Clone, Copy)]
pub(crate) struct Difference<const WIDTH: usize> {
    pub mantissa_bits: u32,
}

impl<const WIDTH: usize> Difference<WIDTH> {
    const PADDING_BITS: u32 = 32 - 8 * WIDTH as u32;

    /// Converts between sign and magnitude, and two's complement. It is its own inverse.
    #[inline(always)]
    fn convert_order(word: u32) -> u32 {
        word ^ (((word as i32 >> 31) as u32 >> 1) & (u32::MAX << Self::PADDING_BITS))
    }

    #[inline(always)]
    fn get_exponent(self, word: u32) -> u32 {
        (word << 1) >> (1 + self.mantissa_bits + Self::PADDING_BITS)
    }

    /// Estimates from a sample whether the differences are shorter than the values. Those of deltas are not.
    pub fn is_shorter(self, values: &[u8], reference: &[u8]) -> bool {
        let count_saved_bits = |(value, reference)| {
            let (value, reference) = (load_value::<WIDTH>(value), load_value::<WIDTH>(reference));
            let zero_bits = (value >> Self::PADDING_BITS).trailing_zeros().min(self.mantissa_bits);
            let difference_bits =
                self.split_value(value, reference).1.checked_ilog2().map_or(1, |width| width + SYMBOL_BITS);
            // A uniform mantissa has one trailing zero on average, which saves nothing.
            (SIGN_AND_EXPONENT_BITS + self.mantissa_bits + 1 - zero_bits) as i32 - difference_bits as i32
        };
        sample_values(values).zip(sample_values(&reference[..values.len()])).map(count_saved_bits).sum::<i32>() > 0
    }
}

impl<const WIDTH: usize> Model for Difference<WIDTH> {
    #[inline(always)]
    fn split_value(self, value: u32, reference: u32) -> (u32, u32) {
        let difference =
            Self::convert_order(value).wrapping_sub(Self::convert_order(reference)) as i32 >> Self::PADDING_BITS;
        let zigzag = ((difference << 1) ^ (difference >> 31)) as u32;
        let symbol = CHANGED + ((zigzag | 1).ilog2() + self.get_exponent(reference)) % CHANGED;
        (if zigzag == 0 { 0 } else { symbol }, zigzag)
    }

    #[inline(always)]
    fn get_field_width(self, symbol: u32, reference: u32) -> u32 {
        let width = symbol.wrapping_sub(self.get_exponent(reference)) % CHANGED;
        if symbol == 0 { 0 } else { width }
    }

    #[inline(always)]
    fn join_value(self, symbol: u32, field: u32, width: u32, reference: u32) -> u32 {
        let zigzag = field | u32::from(symbol != 0) << width;
        let difference = ((zigzag >> 1) ^ (zigzag & 1).wrapping_neg()) << Self::PADDING_BITS;
        Self::convert_order(Self::convert_order(reference).wrapping_add(difference))
    }
}
