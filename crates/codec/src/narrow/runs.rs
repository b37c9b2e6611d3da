//! A span of masked lanes. Each run has the selected values of one group: their count, their scale and their elements.

use super::{GROUP_BYTES, GROUP_LENGTH, RUNS_FLAG, Span, UpdateDtype, append_header, encode_spans};
use crate::{DecodeError, take_bytes};

/// Runs are padded to groups, so that the vectorized kernels apply to this many at once.
const BATCH_LENGTH: usize = 64;

impl UpdateDtype {
    /// Returns the size of a scale with `value_count` elements.
    fn count_run_bytes(self, value_count: usize) -> usize {
        1 + if self == Self::Mxfp4 { value_count.div_ceil(2) } else { value_count }
    }
}

/// Like `encode_spans`, for float32 `values` that were selected from rounded groups. `run_lengths` has the count from
/// each group that has any.
pub fn encode_runs(dtype: UpdateDtype, mut values: &[u8], run_lengths: &[u8], output: &mut Vec<u8>) {
    if dtype.get_group_bytes() < GROUP_BYTES {
        return encode_spans(values, [Span { dtype, byte_count: values.len() }], output);
    }
    output.clear();
    append_header(dtype as u8 | RUNS_FLAG, values.len(), output);
    let (mut encoded, stride) = ([0; BATCH_LENGTH * (1 + GROUP_LENGTH)], dtype.count_run_bytes(GROUP_LENGTH));
    for run_lengths in run_lengths.chunks(BATCH_LENGTH) {
        let mut groups = [[0; GROUP_BYTES]; BATCH_LENGTH];
        for (group, &length) in groups.iter_mut().zip(run_lengths) {
            let run = values.split_off(..4 * usize::from(length)).expect("the run is in the values");
            group[..run.len()].copy_from_slice(run);
        }
        dtype.encode_values(groups[..run_lengths.len()].as_flattened(), &mut encoded[..run_lengths.len() * stride]);
        for (group, &length) in encoded.chunks(stride).zip(run_lengths) {
            output.push(length);
            output.extend_from_slice(&group[..dtype.count_run_bytes(length.into())]);
        }
    }
    assert!(values.is_empty(), "the runs omit {} bytes of the values", values.len());
}

/// `dtype` has groups.
pub(super) fn decode_runs(dtype: UpdateDtype, encoded: &mut &[u8], mut values: &mut [u8]) -> Result<(), DecodeError> {
    let (mut padded, stride) = ([0; BATCH_LENGTH * (1 + GROUP_LENGTH)], dtype.count_run_bytes(GROUP_LENGTH));
    let (mut groups, mut runs) = ([[0; GROUP_BYTES]; BATCH_LENGTH], Vec::with_capacity(BATCH_LENGTH));
    while !values.is_empty() {
        while runs.len() < BATCH_LENGTH && !values.is_empty() {
            let length = usize::from(take_bytes(encoded, 1)?[0]);
            let run = values.split_off_mut(..4 * length).filter(|_| (1..=GROUP_LENGTH).contains(&length));
            let codes = take_bytes(encoded, dtype.count_run_bytes(length));
            let (run, codes) = (run.ok_or(DecodeError("a run has no valid length"))?, codes?);
            padded[runs.len() * stride..][..codes.len()].copy_from_slice(codes);
            runs.push(run);
        }
        dtype.decode_values(&padded[..runs.len() * stride], groups[..runs.len()].as_flattened_mut());
        for (run, group) in runs.drain(..).zip(&groups) {
            run.copy_from_slice(&group[..run.len()]);
        }
    }
    Ok(())
}
