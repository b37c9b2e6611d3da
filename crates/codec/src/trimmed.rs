//! Float32 values without the trailing zeros of their mantissas, which a subtraction leaves in deltas.
//!
//! The symbol has the exponent, counted down from the block's largest, and the count of those zeros. The field has the
//! sign and the mantissa's bits above its lowest 1.

use crate::fields::{Model, load_value};
use crate::sample_values;

const MANTISSA_BITS: u32 = 23;
const EXPONENT_COUNT: u32 = 14;
/// This count stands for any higher one too, so no 1 is implied after it.
const MAX_ZERO_COUNT: u32 = 17;
const ZERO_SYMBOL: u32 = EXPONENT_COUNT * (MAX_ZERO_COUNT + 1);
/// The field is the whole value.
const ESCAPE_SYMBOL: u32 = ZERO_SYMBOL + 1;
/// The model applies from this mean count of trailing zeros on, if at most one value in so many is escaped.
const MIN_MEAN_ZERO_COUNT: u32 = 2;
const VALUES_PER_ESCAPE: u32 = 32;

#[derive(Clone, Copy)]
pub(crate) struct Trimmed {
    pub max_exponent: u8,
}

#[inline(always)]
fn get_exponent(value: u32) -> u32 {
    value << 1 >> 24
}

/// Returns the exponent's distance from the largest, and the count of zeros. It divides as vector units can.
#[inline(always)]
fn split_symbol(symbol: u32) -> (u32, u32) {
    let distance = (symbol * (1u32 << 16).div_ceil(MAX_ZERO_COUNT + 1)) >> 16;
    (distance, symbol - distance * (MAX_ZERO_COUNT + 1))
}

#[inline(always)]
fn count_omitted_bits(zero_count: u32) -> u32 {
    (zero_count + 1).min(MAX_ZERO_COUNT)
}

impl Trimmed {
    /// Judges by a sample. A value above the sample's exponents and the next one is escaped.
    pub fn fit_values(values: &[u8]) -> Option<Self> {
        let samples = || sample_values::<4>(values).map(load_value);
        // Constants and integers have trailing zeros too, but byte planes suit them better.
        samples().find(|value| value >> 31 == 1)?;
        let model = Self { max_exponent: (samples().map(get_exponent).max()? as u8).saturating_add(1) };
        let (mut sample_count, mut zero_count, mut escape_count) = (0, 0, 0);
        for value in samples() {
            sample_count += 1;
            zero_count += value.trailing_zeros();
            escape_count += u32::from(model.split_value(value, 0).0 == ESCAPE_SYMBOL);
        }
        (zero_count >= MIN_MEAN_ZERO_COUNT * sample_count && escape_count * VALUES_PER_ESCAPE <= sample_count)
            .then_some(model)
    }
}

impl Model for Trimmed {
    #[inline(always)]
    fn split_value(self, value: u32, _: u32) -> (u32, u32) {
        let distance = u32::from(self.max_exponent).wrapping_sub(get_exponent(value));
        // Unlike `trailing_zeros`, a conversion to float vectorizes on every processor.
        let capped = value | 1 << MAX_ZERO_COUNT;
        let zero_count = (((capped & capped.wrapping_neg()) as i32 as f32).to_bits() >> MANTISSA_BITS) - 127;
        let symbol = distance.wrapping_mul(MAX_ZERO_COUNT + 1).wrapping_add(zero_count);
        let field = value >> count_omitted_bits(zero_count) << 1 | value >> 31;
        let (symbol, field) = if distance < EXPONENT_COUNT { (symbol, field) } else { (ESCAPE_SYMBOL, value) };
        (if value == 0 { ZERO_SYMBOL } else { symbol }, field)
    }

    #[inline(always)]
    fn get_field_width(self, symbol: u32, _: u32) -> u32 {
        let width = 1 + MANTISSA_BITS - count_omitted_bits(split_symbol(symbol).1);
        if symbol < ZERO_SYMBOL { width } else { 32 * u32::from(symbol > ZERO_SYMBOL) }
    }

    #[inline(always)]
    fn join_value(self, symbol: u32, field: u32, _: u32, _: u32) -> u32 {
        let (distance, zero_count) = split_symbol(symbol);
        let exponent = u32::from(self.max_exponent).wrapping_sub(distance);
        let mantissa = field >> 1 << count_omitted_bits(zero_count) | ((1 << zero_count) % (1 << MAX_ZERO_COUNT));
        let value = field << 31 | exponent << MANTISSA_BITS | mantissa;
        if symbol < ZERO_SYMBOL { value } else { field }
    }
}
