//! Rounding float32 values to fewer bits, and `Codec::Narrow`, which holds the rounded values in those bits.
//!
//! An encoded block is a sequence of spans. Each has the index of its `UpdateDtype` as a byte, its decoded size as a
//! `u32`, and its groups, of which the last is padded with zeros. They may be entropy-coded.
//! journal/narrow-updates.md has the alternatives.

mod reader;
mod runs;
#[cfg(test)]
mod tests;

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::reader::take_header;
pub use self::reader::{SpanReader, decompress_spans};
pub use self::runs::select_lanes;
use crate::microscaling::{decode_groups, encode_groups, round_groups};
use crate::{Format, entropy, planes, run_with_scratch};

/// The values that share a scale. The formats call them a block, which here is the unit of transfer.
pub(crate) const GROUP_LENGTH: usize = 32;
const GROUP_BYTES: usize = 4 * GROUP_LENGTH;
/// In a span's first byte: it has runs instead of groups.
const RUNS_FLAG: u8 = 0x80;
/// In a span's first byte: its groups are entropy-coded.
const COMPRESSED_FLAG: u8 = 0x40;
/// A shorter span is not compressed. The groups of a longer one take at most half of its decoded size.
const MIN_COMPRESSED_BYTES: usize = 4096;
const SPARSITY_SAMPLE_COUNT: usize = 64;
pub(crate) const SIGN_BIT: u32 = 1 << 31;
/// The bits of 2^104. A larger value stays as it is, with its group, so that its refusal names it and not an overflow.
pub(crate) const MAX_ROUNDED_MAGNITUDE: u32 = (127 + 104) << 23;

/// The precision of an update's float32 tensors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum UpdateDtype {
    /// The default, because the others round. They send 0.50, 0.26 and 0.13 of its bytes, for jobs that the network
    /// limits and whose training tolerates them. See journal/narrow-updates.md.
    #[default]
    F32,
    BF16,
    /// E4M3 elements.
    Mxfp8,
    /// E2M1 elements.
    Mxfp4,
}

impl fmt::Display for UpdateDtype {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAMES[*self as usize])
    }
}

/// Consecutive bytes of a block. Their groups count from the first, and each must lie within one group of the rounding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// `F32` stands for any bytes that are not rounded. With another dtype, `byte_count` is a multiple of 4.
    pub dtype: UpdateDtype,
    pub byte_count: usize,
}

impl UpdateDtype {
    pub const ALL: [Self; 4] = [Self::F32, Self::BF16, Self::Mxfp8, Self::Mxfp4];
    pub const NAMES: [&str; 4] = ["f32", "bf16", "mxfp8", "mxfp4"];

    pub fn is_f32(&self) -> bool {
        *self == Self::F32
    }

    /// Returns the size of the float32 values that are rounded together.
    pub fn get_group_bytes(self) -> usize {
        match self {
            Self::F32 | Self::BF16 => 4,
            Self::Mxfp8 | Self::Mxfp4 => GROUP_BYTES,
        }
    }

    /// Returns the size of `byte_count` bytes of float32 values in this dtype.
    pub fn count_encoded_bytes(self, byte_count: usize) -> usize {
        match self {
            Self::F32 => byte_count,
            Self::BF16 => byte_count / 2,
            Self::Mxfp8 => byte_count.div_ceil(GROUP_BYTES) * (1 + 32),
            Self::Mxfp4 => byte_count.div_ceil(GROUP_BYTES) * (1 + 16),
        }
    }

    /// Returns the size of whole groups in this dtype, over their size in float32.
    pub fn get_encoded_fraction(self) -> f64 {
        self.count_encoded_bytes(GROUP_BYTES) as f64 / GROUP_BYTES as f64
    }

    /// Rounds the float32 values in `bytes`, whose first starts a group. Rounding them again changes nothing.
    pub fn round_values(self, bytes: &mut [u8]) {
        match self {
            Self::F32 => {}
            Self::BF16 => round_to_bf16(bytes.as_chunks_mut().0),
            Self::Mxfp8 => update_groups(bytes, |groups, _| round_groups::<32>(groups, None)),
            Self::Mxfp4 => update_groups(bytes, |groups, _| round_groups::<16>(groups, None)),
        }
    }

    /// Like `round_values` and then `encode_values`, in one pass.
    fn round_and_encode(self, bytes: &mut [u8], output: &mut [u8]) {
        let round_groups = match self {
            Self::F32 => return output.copy_from_slice(bytes),
            Self::BF16 => return round_and_encode_bf16(bytes.as_chunks_mut().0, output.as_chunks_mut().0),
            Self::Mxfp8 => round_groups::<32>,
            Self::Mxfp4 => round_groups::<16>,
        };
        update_groups(bytes, |groups, offset| {
            round_groups(groups, Some(&mut output[self.count_encoded_bytes(offset)..]))
        });
    }

    fn encode_values(self, bytes: &[u8], output: &mut [u8]) {
        let encode_groups = match self {
            Self::F32 => return output.copy_from_slice(bytes),
            Self::BF16 => return encode_bf16(bytes.as_chunks().0, output.as_chunks_mut().0),
            Self::Mxfp8 => encode_groups::<32>,
            Self::Mxfp4 => encode_groups::<16>,
        };
        let (groups, remainder) = bytes.as_chunks().0.as_chunks();
        encode_groups(groups, output);
        encode_groups(&[pad_group(remainder)], &mut output[self.count_encoded_bytes(size_of_val(groups))..]);
    }

    /// Microscaling elements compress by less than a fifth, which does not repay the time, unless many are zero.
    fn is_compressible(self, groups: &[u8]) -> bool {
        let magnitude_mask = match self {
            Self::F32 | Self::BF16 => return self == Self::BF16,
            Self::Mxfp8 => 0x7f,
            Self::Mxfp4 => 0x77,
        };
        let samples = groups.iter().step_by((groups.len() / SPARSITY_SAMPLE_COUNT) | 1);
        4 * samples.clone().filter(|&&byte| byte & magnitude_mask == 0).count() > samples.len()
    }

    /// Appends the entropy code of `groups` to `output`, and returns true, if that is shorter.
    fn compress_groups(self, groups: &[u8], output: &mut Vec<u8>) -> bool {
        let start = output.len();
        match self {
            Self::BF16 => {
                run_with_scratch(groups.len(), |scratch| planes::encode_values(groups, Format::BF16, scratch, output))
            }
            _ => entropy::append_stream(groups, output),
        }
        let is_shorter = output.len() < start + groups.len();
        if !is_shorter {
            output.truncate(start);
        }
        is_shorter
    }

    fn decode_values(self, encoded: &[u8], bytes: &mut [u8]) {
        let decode_groups = match self {
            Self::F32 => return bytes.copy_from_slice(encoded),
            Self::BF16 => return decode_bf16(encoded.as_chunks().0, bytes.as_chunks_mut().0),
            Self::Mxfp8 => decode_groups::<32>,
            Self::Mxfp4 => decode_groups::<16>,
        };
        update_groups(bytes, |groups, offset| decode_groups(&encoded[self.count_encoded_bytes(offset)..], groups));
    }
}

fn pad_group(values: &[[u8; 4]]) -> [[u8; 4]; GROUP_LENGTH] {
    let mut group = [[0; 4]; GROUP_LENGTH];
    group[..values.len()].copy_from_slice(values);
    group
}

/// Calls `update` with the whole groups of `bytes`, and then with the padded last one. It also gets their byte offset.
fn update_groups(bytes: &mut [u8], mut update: impl FnMut(&mut [[[u8; 4]; GROUP_LENGTH]], usize)) {
    let (groups, remainder) = bytes.as_chunks_mut().0.as_chunks_mut();
    update(groups, 0);
    if !remainder.is_empty() {
        let mut padded = [pad_group(remainder)];
        update(&mut padded, size_of_val(groups));
        remainder.copy_from_slice(&padded[0][..remainder.len()]);
    }
}

#[inline(always)]
fn round_bits_to_bf16(bits: u32) -> u32 {
    let rounded = bits.wrapping_add(0x7fff + (bits >> 16 & 1)) & !0xffff;
    if bits & !SIGN_BIT <= MAX_ROUNDED_MAGNITUDE { rounded } else { bits }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn round_to_bf16(values: &mut [[u8; 4]]) {
    for value in values {
        *value = round_bits_to_bf16(u32::from_le_bytes(*value)).to_le_bytes();
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn round_and_encode_bf16(values: &mut [[u8; 4]], codes: &mut [[u8; 2]]) {
    for (code, value) in codes.iter_mut().zip(values) {
        let bits = round_bits_to_bf16(u32::from_le_bytes(*value));
        (*value, *code) = (bits.to_le_bytes(), ((bits >> 16) as u16).to_le_bytes());
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn encode_bf16(values: &[[u8; 4]], codes: &mut [[u8; 2]]) {
    for (code, &value) in codes.iter_mut().zip(values) {
        *code = ((u32::from_le_bytes(value) >> 16) as u16).to_le_bytes();
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn decode_bf16(codes: &[[u8; 2]], values: &mut [[u8; 4]]) {
    for (value, &code) in values.iter_mut().zip(codes) {
        *value = (u32::from(u16::from_le_bytes(code)) << 16).to_le_bytes();
    }
}

fn append_header(tag: u8, byte_count: usize, output: &mut Vec<u8>) {
    output.push(tag);
    output.extend((byte_count as u32).to_le_bytes());
}

/// Replaces `output` with `block` in `Codec::Narrow`. `spans` cover the block. Only values that `round_values` has
/// rounded decode to the same bytes, and so does any part of a group: its own scale can only be finer.
pub fn encode_spans(block: &[u8], spans: impl IntoIterator<Item = Span>, output: &mut Vec<u8>) {
    write_spans(block.len(), spans, output, |dtype, range, groups| dtype.encode_values(&block[range], groups))
}

/// Rounds each span of `block`, and gives the same `output` as `encode_spans` would then.
pub fn round_spans(block: &mut [u8], spans: impl IntoIterator<Item = Span>, output: &mut Vec<u8>) {
    write_spans(block.len(), spans, output, |dtype, range, groups| dtype.round_and_encode(&mut block[range], groups))
}

/// `write_groups` encodes a range of the block.
fn write_spans(
    block_bytes: usize,
    spans: impl IntoIterator<Item = Span>,
    output: &mut Vec<u8>,
    mut write_groups: impl FnMut(UpdateDtype, Range<usize>, &mut [u8]),
) {
    output.clear();
    let mut offset = 0;
    for Span { dtype, byte_count } in spans {
        append_header(dtype as u8, byte_count, output);
        let start = output.len();
        output.resize(start + dtype.count_encoded_bytes(byte_count), 0);
        write_groups(dtype, offset..offset + byte_count, &mut output[start..]);
        offset += byte_count;
    }
    assert_eq!(offset, block_bytes, "the spans must cover the block");
}

/// Returns each span of an output of `encode_spans`, with its groups.
fn iterate_spans(mut encoded: &[u8]) -> impl Iterator<Item = (Span, &[u8])> + Clone {
    std::iter::from_fn(move || {
        let (span, _) = take_header(&mut encoded, usize::MAX).ok()?;
        let groups;
        (groups, encoded) = encoded.split_at(span.dtype.count_encoded_bytes(span.byte_count));
        Some((span, groups))
    })
}

/// Takes an output of `encode_spans`, and entropy-codes the spans that gain a quarter or more from it: those of BF16, and
/// sparse ones. Returns `None` if there are none.
pub fn compress_spans(encoded: &[u8]) -> Option<Vec<u8>> {
    let is_compressible =
        |(span, groups): (Span, &[u8])| span.byte_count >= MIN_COMPRESSED_BYTES && span.dtype.is_compressible(groups);
    let mut output = iterate_spans(encoded).any(is_compressible).then(|| Vec::with_capacity(encoded.len()))?;
    for (span, groups) in iterate_spans(encoded) {
        let header_offset = output.len();
        append_header(span.dtype as u8, span.byte_count, &mut output);
        if is_compressible((span, groups)) && span.dtype.compress_groups(groups, &mut output) {
            output[header_offset] |= COMPRESSED_FLAG;
        } else {
            output.extend_from_slice(groups);
        }
    }
    Some(output)
}
