//! Differences from a reference: a stream of bits, then a stream of one symbol for each value.
//!
//! A difference is taken between bit patterns in numeric order, and zigzag-coded. Its bits below the leading 1 are
//! uniform and are stored as they are. A training step has about the same absolute size for every weight, so the
//! difference's bit length plus the reference's exponent is nearly constant. That sum is the symbol.

use crate::entropy::{append_stream, take_stream};
use crate::{DecodeError, Format, take_prefixed_bytes};

/// Marks the symbol of a value that changed. All unchanged values share the symbol 0.
const CHANGED: u32 = 32;
/// How many values go through each of the vectorized and the serial loop at a time.
const BATCH_VALUE_COUNT: usize = 512;
const SAMPLE_COUNT: usize = 64;
/// Typical sizes after entropy coding.
const SYMBOL_BITS: u32 = 3;
const SIGN_AND_EXPONENT_BITS: u32 = 4;

/// Returns the value's bits at the top of a word.
#[inline(always)]
fn load_value<const WIDTH: usize>(bytes: [u8; WIDTH]) -> u32 {
    let mut word = [0; 4];
    word[4 - WIDTH..].copy_from_slice(&bytes);
    u32::from_le_bytes(word)
}

/// Converts between sign and magnitude, and two's complement. It is its own inverse.
#[inline(always)]
fn convert_order<const WIDTH: usize>(word: u32) -> u32 {
    word ^ (((word as i32 >> 31) as u32 >> 1) & (u32::MAX << (32 - 8 * WIDTH)))
}

#[inline(always)]
fn get_exponent(word: u32, format: Format) -> u32 {
    (word << 1) >> if format == Format::F16 { 27 } else { 24 }
}

#[inline(always)]
fn compute_zigzag<const WIDTH: usize>(value: u32, base: u32) -> u32 {
    let difference =
        convert_order::<WIDTH>(value).wrapping_sub(convert_order::<WIDTH>(base)) as i32 >> (32 - 8 * WIDTH);
    ((difference << 1) ^ (difference >> 31)) as u32
}

/// Estimates from a sample whether the differences are shorter than byte planes. Those of deltas are not.
pub(crate) fn is_shorter_than_planes(values: &[u8], format: Format, reference: &[u8]) -> bool {
    fn count_saved_bits<const WIDTH: usize>(values: &[u8], reference: &[u8], mantissa_bits: u32) -> i32 {
        let pairs = values.as_chunks::<WIDTH>().0.iter().zip(reference.as_chunks::<WIDTH>().0);
        let compare_sizes = |(&value, &base)| {
            let (value, base) = (load_value(value), load_value(base));
            let zero_bits = (value >> (32 - 8 * WIDTH)).trailing_zeros().min(mantissa_bits);
            let difference_bits =
                compute_zigzag::<WIDTH>(value, base).checked_ilog2().map_or(1, |count| count + SYMBOL_BITS);
            (SIGN_AND_EXPONENT_BITS + mantissa_bits - zero_bits + 1) as i32 - difference_bits as i32
        };
        pairs.step_by((values.len() / WIDTH / SAMPLE_COUNT) | 1).map(compare_sizes).sum()
    }
    0 < match format {
        Format::F32 => count_saved_bits::<4>(values, reference, 23),
        Format::BF16 => count_saved_bits::<2>(values, reference, 7),
        Format::F16 => count_saved_bits::<2>(values, reference, 10),
    }
}

pub(crate) fn encode_values(values: &[u8], format: Format, reference: &[u8], scratch: &mut [u8], output: &mut Vec<u8>) {
    let encode = if format == Format::F32 { encode_with_width::<4> } else { encode_with_width::<2> };
    encode(values, format, reference, scratch, output)
}

#[multiversion::multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512vl+avx512cd+bmi2+lzcnt",
    "x86_64+avx2+bmi2+lzcnt"
))]
fn encode_with_width<const WIDTH: usize>(
    values: &[u8],
    format: Format,
    reference: &[u8],
    scratch: &mut [u8],
    output: &mut Vec<u8>,
) {
    let (values, reference) = (values.as_chunks::<WIDTH>().0, reference.as_chunks::<WIDTH>().0);
    let symbols = &mut scratch[..values.len()];
    let start = output.len() + 4;
    output.resize(start + values.len() * WIDTH + 8, 0);
    let packed = &mut output[start..];
    let (mut offset, mut pending, mut pending_count) = (0, 0u64, 0);
    let batches = values.chunks(BATCH_VALUE_COUNT).zip(reference.chunks(BATCH_VALUE_COUNT));
    for ((values, reference), symbols) in batches.zip(symbols.chunks_mut(BATCH_VALUE_COUNT)) {
        let (mut low_bits, mut bit_counts) = ([0u32; BATCH_VALUE_COUNT], [0u32; BATCH_VALUE_COUNT]);
        let outputs = symbols.iter_mut().zip(low_bits.iter_mut().zip(&mut bit_counts));
        for ((&value, &base), (symbol, (bits, bit_count))) in values.iter().zip(reference).zip(outputs) {
            let base = load_value(base);
            let zigzag = compute_zigzag::<WIDTH>(load_value(value), base);
            *bit_count = (zigzag | 1).ilog2();
            *bits = zigzag & !(1 << *bit_count);
            *symbol =
                if zigzag == 0 { 0 } else { (CHANGED + (*bit_count + get_exponent(base, format)) % CHANGED) as u8 };
        }
        for (&bits, &bit_count) in low_bits.iter().zip(&bit_counts).take(values.len()) {
            pending |= u64::from(bits) << pending_count;
            pending_count += bit_count;
            packed[offset..offset + 8].copy_from_slice(&pending.to_le_bytes());
            offset += pending_count as usize / 8;
            pending >>= pending_count & !7;
            pending_count &= 7;
        }
    }
    let packed_bytes = offset + usize::from(pending_count > 0);
    output.truncate(start + packed_bytes);
    output[start - 4..start].copy_from_slice(&(packed_bytes as u32).to_le_bytes());
    append_stream(symbols, output);
}

pub(crate) fn decode_values(
    encoded: &mut &[u8],
    format: Format,
    reference: &[u8],
    scratch: &mut [u8],
    values: &mut [u8],
) -> Result<(), DecodeError> {
    let packed = take_prefixed_bytes(encoded)?;
    let bit_count = if format == Format::F32 {
        decode_with_width::<4>(
            take_stream(encoded, &mut scratch[..values.len() / 4])?,
            packed,
            format,
            reference,
            values,
        )
    } else {
        decode_with_width::<2>(
            take_stream(encoded, &mut scratch[..values.len() / 2])?,
            packed,
            format,
            reference,
            values,
        )
    };
    if bit_count.div_ceil(8) == packed.len() { Ok(()) } else { Err(DecodeError("its bits do not match the reference")) }
}

/// Returns 8 bytes of `packed`, with zeros past its end.
#[inline(always)]
fn load_padded(packed: &[u8], offset: usize) -> u64 {
    match packed.get(offset..offset + 8) {
        Some(bytes) => u64::from_le_bytes(bytes.try_into().expect("the range has 8 bytes")),
        None => packed.iter().skip(offset).rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Returns how many bits the symbols call for.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+bmi2", "x86_64+avx2+bmi2"))]
fn decode_with_width<const WIDTH: usize>(
    symbols: &[u8],
    packed: &[u8],
    format: Format,
    reference: &[u8],
    values: &mut [u8],
) -> usize {
    let (values, reference) = (values.as_chunks_mut::<WIDTH>().0, reference.as_chunks::<WIDTH>().0);
    let mut bit_offset = 0;
    let batches = symbols.chunks(BATCH_VALUE_COUNT).zip(reference.chunks(BATCH_VALUE_COUNT));
    for ((symbols, reference), values) in batches.zip(values.chunks_mut(BATCH_VALUE_COUNT)) {
        let (mut low_bits, mut bit_counts) = ([0u32; BATCH_VALUE_COUNT], [0u32; BATCH_VALUE_COUNT]);
        for ((&symbol, &base), bit_count) in symbols.iter().zip(reference).zip(&mut bit_counts) {
            *bit_count = if symbol == 0 {
                0
            } else {
                u32::from(symbol).wrapping_sub(get_exponent(load_value(base), format)) % CHANGED
            };
        }
        for (bits, &bit_count) in low_bits.iter_mut().zip(&bit_counts) {
            *bits = (load_padded(packed, bit_offset / 8) >> (bit_offset % 8)) as u32;
            bit_offset += bit_count as usize;
        }
        let inputs = symbols.iter().zip(reference).zip(low_bits.iter().zip(&bit_counts));
        for (((&symbol, &base), (&bits, &bit_count)), value) in inputs.zip(values) {
            let zigzag = (bits & !(u32::MAX << bit_count)) | u32::from(symbol != 0) << bit_count;
            let difference = ((zigzag >> 1) ^ (zigzag & 1).wrapping_neg()) << (32 - 8 * WIDTH);
            let word = convert_order::<WIDTH>(convert_order::<WIDTH>(load_value(base)).wrapping_add(difference));
            value.copy_from_slice(&word.to_le_bytes()[4 - WIDTH..]);
        }
    }
    bit_offset
}
