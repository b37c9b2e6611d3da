//! A span of masked lanes. A run is the selected values of one group, which share a scale.
//!
//! The span is a sequence of batches. Each has its count of runs as a byte, their lengths, their scales, and then the
//! elements of all of them. The kernels thus take time for each selected value, and little for each run.

use super::{GROUP_BYTES, RUNS_FLAG, Span, UpdateDtype, append_header, encode_spans};
use crate::microscaling::runs::{MAX_RUN_COUNT, RunBuffers};
use crate::{DecodeError, take_bytes};

fn count_values(run_lengths: &[u8]) -> usize {
    run_lengths.iter().map(|&length| usize::from(length)).sum()
}

/// Like `encode_spans`, for float32 `values` that were selected from rounded groups. `run_lengths` has the count from
/// each group that has any. Values so small that a run would need its exponents shifted stay float32.
pub fn encode_runs(dtype: UpdateDtype, values: &[u8], run_lengths: &[u8], output: &mut Vec<u8>) {
    if dtype.get_group_bytes() < GROUP_BYTES {
        return encode_spans(values, [Span { dtype, byte_count: values.len() }], output);
    }
    assert_eq!(4 * count_values(run_lengths), values.len(), "the runs must cover the values");
    output.clear();
    output.reserve(values.len() / 4 + 3 * run_lengths.len() + 8);
    append_header(dtype as u8 | RUNS_FLAG, values.len(), output);
    let (mut buffers, mut remaining) = (RunBuffers::new(), values.as_chunks().0);
    let encode_batch =
        if dtype == UpdateDtype::Mxfp8 { RunBuffers::encode_runs::<32> } else { RunBuffers::encode_runs::<16> };
    for lengths in run_lengths.chunks(MAX_RUN_COUNT) {
        let batch = remaining.split_off(..count_values(lengths)).expect("the runs cover the values");
        let Some(parts) = encode_batch(&mut buffers, lengths, batch) else {
            return encode_spans(values, [Span { dtype: UpdateDtype::F32, byte_count: values.len() }], output);
        };
        output.push(lengths.len() as u8);
        [lengths].into_iter().chain(parts).for_each(|part| output.extend_from_slice(part));
    }
}

/// `dtype` has groups.
pub(super) fn decode_runs(dtype: UpdateDtype, encoded: &mut &[u8], values: &mut [u8]) -> Result<(), DecodeError> {
    let (mut buffers, mut values) = (RunBuffers::new(), values.as_chunks_mut().0);
    while !values.is_empty() {
        let run_count = usize::from(take_bytes(encoded, 1)?[0]);
        let (lengths, scales) = (take_bytes(encoded, run_count)?, take_bytes(encoded, run_count)?);
        let are_valid = run_count <= MAX_RUN_COUNT && lengths.iter().max() <= Some(&(GROUP_BYTES as u8 / 4));
        let batch = values.split_off_mut(..count_values(lengths)).filter(|_| are_valid);
        let batch = batch.ok_or(DecodeError("a run has no valid length"))?;
        match dtype {
            UpdateDtype::Mxfp8 => buffers.decode_runs::<32>(lengths, scales, take_bytes(encoded, batch.len())?, batch),
            _ => buffers.decode_runs::<16>(lengths, scales, take_bytes(encoded, batch.len().div_ceil(2))?, batch),
        }
    }
    Ok(())
}
