//! Values as one entropy-coded symbol and one field of up to 32 uniform bits each: a `u32` length and the fields, then
//! the stream of symbols. A symbol determines the width of its field.

use crate::bit_stack::{BitReader, BitStack, LANE_COUNT};
use crate::entropy::{append_stream, take_stream};
use crate::instruction_set::InstructionSet;
use crate::{DecodeError, append_prefixed_bytes, take_prefixed_bytes};

/// How many values go through each vectorized loop at a time.
const BATCH_VALUE_COUNT: usize = 512;

#[repr(align(64))]
struct Batch {
    fields: [[u32; LANE_COUNT]; BATCH_VALUE_COUNT / LANE_COUNT],
    widths: [[u32; LANE_COUNT]; BATCH_VALUE_COUNT / LANE_COUNT],
}

const EMPTY_BATCH: Batch = Batch { fields: [[0; _]; _], widths: [[0; _]; _] };

/// Values and their bases are at the top of a word. Every method must be inlined, and free of branches.
pub(crate) trait Model: Copy {
    /// Returns the symbol, and a word whose low bits are the field.
    fn split_value(self, value: u32, reference: u32) -> (u32, u32);

    /// Is at most 32 for any symbol below 256.
    fn get_field_width(self, symbol: u32, reference: u32) -> u32;

    fn join_value(self, symbol: u32, field: u32, width: u32, reference: u32) -> u32;
}

#[inline(always)]
pub(crate) fn load_value<const WIDTH: usize>(bytes: [u8; WIDTH]) -> u32 {
    let mut word = [0; 4];
    word[4 - WIDTH..].copy_from_slice(&bytes);
    u32::from_le_bytes(word)
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512cd", "x86_64+avx2"))]
fn split_values<const WIDTH: usize, M: Model>(
    model: M,
    values: &[[u8; WIDTH]],
    reference: &[[u8; WIDTH]],
    symbols: &mut [u8],
    batch: &mut Batch,
) {
    let count = symbols.len().min(BATCH_VALUE_COUNT);
    let (values, reference) = (&values[..count], &reference[..count]);
    let (fields, widths) = (batch.fields.as_flattened_mut(), batch.widths.as_flattened_mut());
    for index in 0..count {
        let reference_value = load_value(reference[index]);
        let (symbol, word) = model.split_value(load_value(values[index]), reference_value);
        let width = model.get_field_width(symbol, reference_value);
        (symbols[index], fields[index], widths[index]) = (symbol as u8, word & !u32::MAX.unbounded_shl(width), width);
    }
}

pub(crate) fn encode_values<const WIDTH: usize, M: Model>(
    model: M,
    values: &[u8],
    reference: &[u8],
    scratch: &mut [u8],
    output: &mut Vec<u8>,
) {
    let (values, reference) = (values.as_chunks::<WIDTH>().0, reference.as_chunks().0);
    let (symbols, instructions) = (&mut scratch[..values.len()], InstructionSet::detect_fastest());
    let (mut batch, mut stack, mut words) = (EMPTY_BATCH, BitStack::default(), [[0; 4]; BATCH_VALUE_COUNT]);
    append_prefixed_bytes(output, |output| {
        // The last batch comes first, so the widths beyond its values are still 0.
        for (index, symbols) in symbols.chunks_mut(BATCH_VALUE_COUNT).enumerate().rev() {
            let start = index * BATCH_VALUE_COUNT;
            split_values(model, &values[start..], &reference[start..], symbols, &mut batch);
            let word_count = stack.push_fields(instructions, &batch.fields, &batch.widths, &mut words);
            output.extend_from_slice(words[..word_count].as_flattened());
        }
        stack.append_trailer(output);
    });
    append_stream(symbols, output);
}

/// A model without a reference gets bases of 0.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub(crate) fn decode_values<const WIDTH: usize, M: Model>(
    model: M,
    encoded: &mut &[u8],
    reference: &[u8],
    scratch: &mut [u8],
    values: &mut [u8],
) -> Result<(), DecodeError> {
    let (values, instructions) = (values.as_chunks_mut::<WIDTH>().0, InstructionSet::detect_fastest());
    let (mut batch, mut reader) = (EMPTY_BATCH, BitReader::new(take_prefixed_bytes(encoded)?)?);
    let symbols = take_stream(encoded, &mut scratch[..values.len()])?;
    let mut references = reference.as_chunks::<WIDTH>().0.chunks(BATCH_VALUE_COUNT);
    for (symbols, values) in symbols.chunks(BATCH_VALUE_COUNT).zip(values.chunks_mut(BATCH_VALUE_COUNT)) {
        let reference = references.next().unwrap_or(&[[0; WIDTH]; BATCH_VALUE_COUNT]);
        let widths = batch.widths.as_flattened_mut();
        for ((&symbol, &reference_value), width) in symbols.iter().zip(reference).zip(&mut *widths) {
            *width = model.get_field_width(symbol.into(), load_value(reference_value));
        }
        widths[symbols.len()..].fill(0);
        reader.pop_fields(instructions, &batch.widths, &mut batch.fields)?;
        let inputs =
            symbols.iter().zip(reference).zip(batch.fields.as_flattened().iter().zip(batch.widths.as_flattened()));
        for (((&symbol, &reference_value), (&field, &width)), value) in inputs.zip(values) {
            let word = model.join_value(symbol.into(), field, width, load_value(reference_value));
            value.copy_from_slice(&word.to_le_bytes()[4 - WIDTH..]);
        }
    }
    if reader.is_empty() { Ok(()) } else { Err(DecodeError("its fields do not match its symbols")) }
}
