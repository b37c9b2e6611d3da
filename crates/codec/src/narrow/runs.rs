//! A span of masked lanes. A run is the selected values of one group, which share a scale.
//!
//! The span is a sequence of batches. Each has its count of runs as a byte, their lengths, their scales, and then the
//! elements of all of them. The kernels thus take time for each selected value, and little for each run.

use std::ops::Range;

use super::{GROUP_LENGTH, RUNS_FLAG, UpdateDtype, append_header, iterate_spans};
use crate::microscaling::runs::{MAX_RUN_COUNT, RunReader, RunWriter};
use crate::{DecodeError, take_bytes};

/// Returns the bits of `mask` for each 32 of `lanes`.
fn iterate_selections(mask: &[u8], lanes: Range<usize>) -> impl Iterator<Item = u32> {
    lanes.clone().step_by(GROUP_LENGTH).map(move |first| {
        let bytes = mask.get(first / 8..).unwrap_or_default();
        let word = match bytes.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        (word >> (first % 8) & !(u64::MAX << GROUP_LENGTH.min(lanes.end - first))) as u32
    })
}

/// Takes an output of `encode_spans` with one dtype, and copies the elements that `mask` selects: lane `i` by bit `i % 8` of
/// byte `i / 8`. Returns their encoding, and their size as float32. Returns `None` if that is not shorter, a lane is not
/// rounded, or a selected value is so small that its run would need its exponents shifted.
pub fn select_lanes(encoded: &[u8], mask: &[u8]) -> Option<(Vec<u8>, usize)> {
    let dtype = iterate_spans(encoded).next().filter(|(span, _)| !span.dtype.is_f32())?.0.dtype;
    let (mut output, mut writer) = (Vec::with_capacity(encoded.len()), RunWriter::new());
    let (mut end, mut lane_count) = (0, 0);
    let tag = dtype as u8 | if dtype == UpdateDtype::BF16 { 0 } else { RUNS_FLAG };
    append_header(tag, 0, &mut output);
    for (span, groups) in iterate_spans(encoded) {
        let selections = iterate_selections(mask, end..end + span.byte_count / 4);
        end += span.byte_count / 4;
        lane_count += match span.dtype {
            other if other != dtype => return None,
            UpdateDtype::Mxfp8 => writer.append_groups::<32>(groups, selections, &mut output)?,
            UpdateDtype::Mxfp4 => writer.append_groups::<16>(groups, selections, &mut output)?,
            _ => select_bf16(groups.as_chunks().0, selections, &mut output),
        };
    }
    if dtype == UpdateDtype::Mxfp4 {
        writer.flush_batch::<16>(&mut output)
    } else {
        writer.flush_batch::<32>(&mut output)
    }
    output[1..5].copy_from_slice(&(4 * lane_count as u32).to_le_bytes());
    (output.len() < 4 * lane_count).then_some((output, 4 * lane_count))
}

/// Returns how many `codes` it has appended.
fn select_bf16(codes: &[[u8; 2]], selections: impl Iterator<Item = u32>, output: &mut Vec<u8>) -> usize {
    let (start, mut count) = (output.len(), 0);
    output.resize(start + size_of_val(codes), 0);
    let selected = output[start..].as_chunks_mut().0;
    for (codes, mut selection) in codes.chunks(GROUP_LENGTH).zip(selections) {
        while selection != 0 {
            selected[count] = codes[selection.trailing_zeros() as usize];
            (count, selection) = (count + 1, selection & (selection - 1));
        }
    }
    output.truncate(start + 2 * count);
    count
}

/// Takes a batch of at most `max_value_count` values. `dtype` has groups.
pub(super) fn take_batch<'a>(
    dtype: UpdateDtype,
    encoded: &mut &'a [u8],
    max_value_count: usize,
) -> Result<RunReader<'a>, DecodeError> {
    let run_count = usize::from(take_bytes(encoded, 1)?[0]);
    let (lengths, scales) = (take_bytes(encoded, run_count)?, take_bytes(encoded, run_count)?);
    let value_count = usize::from(lengths.iter().fold(0, |sum: u16, &length| sum.wrapping_add(length.into())));
    let max_length = usize::from(lengths.iter().copied().fold(0, u8::max));
    if run_count > MAX_RUN_COUNT || max_length > GROUP_LENGTH || value_count > max_value_count {
        return Err(DecodeError("a run has no valid length"));
    }
    let code_bytes = if dtype == UpdateDtype::Mxfp8 { value_count } else { value_count.div_ceil(2) };
    Ok(RunReader::new(lengths, scales, take_bytes(encoded, code_bytes)?, value_count))
}
