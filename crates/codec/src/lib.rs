//! Lossless compression of independent blocks of floats. journal/codecs.md compares the codecs.
//!
//! Any bytes round-trip under any `Format`; a wrong format only costs ratio. Decoding writes to the caller's buffer and
//! to a thread's scratch buffers of about twice that size, so no input makes it allocate more.

mod bit_stack;
mod difference;
mod entropy;
mod fields;
mod float28;
mod huffman;
mod instruction_set;
mod microscaling;
mod narrow;
mod partition;
mod planes;
#[cfg(test)]
mod tests;
mod trimmed;

use std::cell::RefCell;

use serde::{Deserialize, Serialize};

use crate::difference::Difference;
pub use crate::float28::{Float28Decoder, encode_float28};
pub use crate::narrow::{
    Span, SpanReader, UpdateDtype, compress_spans, decompress_spans, encode_spans, round_spans, select_lanes,
};
use crate::trimmed::Trimmed;

/// About this many values of a block choose its codec.
const SAMPLE_COUNT: usize = 64;

/// The type of most of a block's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    F32,
    BF16,
    F16,
}

impl Format {
    fn get_mantissa_bits(self) -> u32 {
        match self {
            Self::F32 => 23,
            Self::BF16 => 7,
            Self::F16 => 10,
        }
    }
}

/// How one block is encoded. A new variant needs a new feature version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    #[default]
    Raw,
    /// One stream for each byte index of the values.
    Planes(Format),
    /// The values' differences from those of a reference block.
    Difference(Format),
    /// Float32 values without their trailing zero bits.
    Trimmed,
    /// The output of `encode_spans`, `compress_spans` or `select_lanes`. Only a round with a narrow `UpdateDtype` has it,
    /// which needs feature version 7.
    Narrow,
    /// The output of `encode_float28`. Only uploads to an aggregator with feature version 7 have it.
    Float28,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an encoded block is malformed: {0}")]
pub struct DecodeError(&'static str);

impl From<DecodeError> for std::io::Error {
    fn from(error: DecodeError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

fn run_with_scratch<T>(byte_count: usize, operation: impl FnOnce(&mut [u8]) -> T) -> T {
    SCRATCH.with_borrow_mut(|scratch| {
        if scratch.len() < byte_count {
            *scratch = vec![0; byte_count];
        }
        operation(&mut scratch[..byte_count])
    })
}

/// The bytes after the last whole value of the widest format are stored first, unencoded.
fn count_value_bytes(block_bytes: usize) -> usize {
    block_bytes / 4 * 4
}

/// Encodes `block`, against `reference` if that has the same length and similar values. Returns the codec and the
/// bytes to send, which are `block` itself unless the encoding in `buffer` is shorter.
pub fn encode_block<'a>(
    block: &'a [u8],
    format: Format,
    reference: Option<&[u8]>,
    buffer: &'a mut Vec<u8>,
) -> (Codec, &'a [u8]) {
    let (values, remainder) = block.split_at(count_value_bytes(block.len()));
    buffer.clear();
    buffer.reserve_exact(block.len() + block.len() / 32 + 256);
    buffer.extend_from_slice(remainder);
    let reference = reference.filter(|bytes| bytes.len() == block.len());
    let codec = run_with_scratch(values.len(), |scratch| encode_values(values, format, reference, scratch, buffer));
    if buffer.len() < block.len() { (codec, buffer) } else { (Codec::Raw, block) }
}

fn sample_values<const WIDTH: usize>(bytes: &[u8]) -> impl Iterator<Item = [u8; WIDTH]> {
    bytes.as_chunks().0.iter().copied().step_by((bytes.len() / WIDTH / SAMPLE_COUNT) | 1)
}

fn encode_values(
    values: &[u8],
    format: Format,
    reference: Option<&[u8]>,
    scratch: &mut [u8],
    output: &mut Vec<u8>,
) -> Codec {
    let (is_wide, mantissa_bits) = (format == Format::F32, format.get_mantissa_bits());
    let (wide, narrow) = (Difference::<4> { mantissa_bits }, Difference::<2> { mantissa_bits });
    if let Some(reference) = reference.filter(|bytes| is_wide && wide.is_shorter(values, bytes)) {
        fields::encode_values::<4, _>(wide, values, reference, scratch, output);
        Codec::Difference(format)
    } else if let Some(reference) = reference.filter(|bytes| !is_wide && narrow.is_shorter(values, bytes)) {
        fields::encode_values::<2, _>(narrow, values, reference, scratch, output);
        Codec::Difference(format)
    } else if is_wide && let Some(model) = Trimmed::fit_values(values) {
        output.push(model.max_exponent);
        fields::encode_values::<4, _>(model, values, values, scratch, output);
        Codec::Trimmed
    } else {
        planes::encode_values(values, format, scratch, output);
        Codec::Planes(format)
    }
}

/// Fills `block`. A `reference` other than the encoder's gives an error or wrong bytes, so the caller checks a digest.
pub fn decode_block(
    codec: Codec,
    mut encoded: &[u8],
    reference: Option<&[u8]>,
    block: &mut [u8],
) -> Result<(), DecodeError> {
    let value_bytes = match codec {
        Codec::Raw => 0,
        Codec::Narrow | Codec::Float28 => block.len(),
        _ => count_value_bytes(block.len()),
    };
    let reference = reference.filter(|bytes| bytes.len() == block.len()).ok_or(DecodeError("it needs a reference"));
    let (values, remainder) = block.split_at_mut(value_bytes);
    remainder.copy_from_slice(take_bytes(&mut encoded, remainder.len())?);
    run_with_scratch(value_bytes, |scratch| match codec {
        Codec::Raw => Ok(()),
        Codec::Narrow => {
            SpanReader::new(std::mem::take(&mut encoded), value_bytes).map(|mut spans| spans.read_bytes(values))
        }
        Codec::Float28 => {
            let mut decoder = Float28Decoder::new(values.len());
            decoder.decode_part(std::mem::take(&mut encoded), values)?;
            decoder.check_completion()
        }
        Codec::Planes(format) => planes::decode_values(&mut encoded, format, scratch, values),
        Codec::Difference(format) => {
            let (mantissa_bits, encoded) = (format.get_mantissa_bits(), &mut encoded);
            if format == Format::F32 {
                fields::decode_values::<4, _>(Difference::<4> { mantissa_bits }, encoded, reference?, scratch, values)
            } else {
                fields::decode_values::<2, _>(Difference::<2> { mantissa_bits }, encoded, reference?, scratch, values)
            }
        }
        Codec::Trimmed => {
            let model = Trimmed { max_exponent: take_bytes(&mut encoded, 1)?[0] };
            fields::decode_values::<4, _>(model, &mut encoded, &[], scratch, values)
        }
    })?;
    if encoded.is_empty() { Ok(()) } else { Err(DecodeError("it has trailing bytes")) }
}

fn take_bytes<'a>(encoded: &mut &'a [u8], byte_count: usize) -> Result<&'a [u8], DecodeError> {
    encoded.split_off(..byte_count).ok_or(DecodeError("it is truncated"))
}

/// Appends a `u32` length, and what `append_bytes` appends.
#[inline(always)]
fn append_prefixed_bytes(output: &mut Vec<u8>, append_bytes: impl FnOnce(&mut Vec<u8>)) {
    output.extend([0; 4]);
    let start = output.len();
    append_bytes(output);
    let length = (output.len() - start) as u32;
    output[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Takes a `u32` length and that many bytes.
fn take_prefixed_bytes<'a>(encoded: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let length = u32::from_le_bytes(take_bytes(encoded, 4)?.try_into().expect("4 bytes were taken"));
    take_bytes(encoded, length as usize)
}
