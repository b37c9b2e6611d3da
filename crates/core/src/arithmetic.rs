//! The specified arithmetic (docs/files.md) on one range of lanes.
//!
//! `total = total + weight * value` rounds twice, never fused; the mean is one division; BF16 and F16 results are
//! rounded once to nearest even. Lanes are independent, so vector instructions do not change any bit.

use std::ops::Range;

use crate::geometry::{Geometry, RoundKind, Run};
use crate::half_float::{narrow_to_bf16, narrow_to_f16, widen_bf16, widen_f16};
use crate::layout::LaneType;

pub const MAX_WEIGHT: u64 = 1 << 40;
/// The bits of 2^100, the largest admitted `|weight * value|`. Infinity and every NaN have larger magnitude bits.
const MAX_PRODUCT_BITS: i32 = (127 + 100) << 23;
/// The lane count of the stack buffer that validation uses.
const CHUNK_LANE_COUNT: usize = 1024;

/// The first lane whose weighted value is NaN, infinite or above 2^100.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InvalidLane(pub u64);

/// Adds one site's `input` bytes to `totals`, which start at +0.0. `is_first` marks the lowest site of the round,
/// whose copied lanes are kept. After an error `totals` is meaningless.
pub fn add_update(
    geometry: &Geometry,
    lanes: Range<u64>,
    totals: &mut [f32],
    input: &[u8],
    weight: u64,
    is_first: bool,
) -> Result<(), InvalidLane> {
    for run in geometry.iterate_runs(lanes.clone()) {
        let totals = &mut totals[run.lane_offset as usize..][..run.lane_count as usize];
        let input = get_run_input(&run, input);
        if is_copied(geometry, &run) {
            if is_first {
                copy_input(totals, input, run.lane_type.get_byte_width() as usize);
            }
        } else if !add_run(run.lane_type, totals, input, weight as f32) {
            return Err(find_invalid_lane(&run, lanes.start, input, weight));
        }
    }
    Ok(())
}

/// Checks what `add_update` checks, without a sum.
pub fn validate_update(geometry: &Geometry, lanes: Range<u64>, input: &[u8], weight: u64) -> Result<(), InvalidLane> {
    let mut totals = [0.0; CHUNK_LANE_COUNT];
    for run in geometry.iterate_runs(lanes.clone()).filter(|run| !is_copied(geometry, run)) {
        let input = get_run_input(&run, input);
        let mut chunks = input.chunks(CHUNK_LANE_COUNT * run.lane_type.get_byte_width() as usize);
        if !chunks.all(|chunk| add_run(run.lane_type, &mut totals, chunk, weight as f32)) {
            return Err(find_invalid_lane(&run, lanes.start, input, weight));
        }
    }
    Ok(())
}

fn get_run_input<'a>(run: &Run, input: &'a [u8]) -> &'a [u8] {
    &input[run.input_offset as usize..][..(run.lane_count * run.lane_type.get_byte_width()) as usize]
}

fn find_invalid_lane(run: &Run, first_lane: u64, input: &[u8], weight: u64) -> InvalidLane {
    let is_invalid = |lane: &[u8]| !add_run(run.lane_type, &mut [0.0], lane, weight as f32);
    let index = input.chunks(run.lane_type.get_byte_width() as usize).position(is_invalid);
    InvalidLane(first_lane + run.lane_offset + index.expect("the run has an invalid lane") as u64)
}

/// Divides `totals` by `total_weight` and writes the result's bytes for `lanes` to the start of `output`.
pub fn write_mean(geometry: &Geometry, lanes: Range<u64>, totals: &[f32], total_weight: u64, output: &mut [u8]) {
    let divisor = total_weight as f32;
    for run in geometry.iterate_runs(lanes) {
        let totals = &totals[run.lane_offset as usize..][..run.lane_count as usize];
        let output = &mut output[run.output_offset as usize..];
        if is_copied(geometry, &run) {
            let width = run.output_type.get_byte_width() as usize;
            for (bytes, total) in output.chunks_exact_mut(width).zip(totals) {
                bytes.copy_from_slice(&total.to_bits().to_le_bytes()[..width]);
            }
        } else {
            divide_run(run.output_type, totals, divisor, output);
        }
    }
}

/// A copied lane's accumulator holds the input's bits, not its value.
fn is_copied(geometry: &Geometry, run: &Run) -> bool {
    geometry.kind == RoundKind::Publish || run.lane_type == LaneType::Byte
}

fn copy_input(totals: &mut [f32], input: &[u8], width: usize) {
    for (total, bytes) in totals.iter_mut().zip(input.chunks_exact(width)) {
        *total = f32::from_bits(bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u32::from(byte)));
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn divide_run(output_type: LaneType, totals: &[f32], divisor: f32, output: &mut [u8]) {
    match output_type {
        LaneType::BF16 => encode_lanes(totals, output, |total| narrow_to_bf16(total / divisor).to_le_bytes()),
        LaneType::F16 => encode_lanes(totals, output, |total| narrow_to_f16(total / divisor).to_le_bytes()),
        _ => encode_lanes(totals, output, |total| (total / divisor).to_le_bytes()),
    }
}

#[inline(always)]
fn encode_lanes<const WIDTH: usize>(totals: &[f32], output: &mut [u8], encode: impl Fn(f32) -> [u8; WIDTH]) {
    for (bytes, &total) in output.as_chunks_mut().0.iter_mut().zip(totals) {
        *bytes = encode(total);
    }
}

/// Returns whether every weighted value is valid.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub(crate) fn add_run(lane_type: LaneType, totals: &mut [f32], input: &[u8], weight: f32) -> bool {
    let halves = input.as_chunks().0.iter().map(|&bytes| u16::from_le_bytes(bytes));
    match lane_type {
        LaneType::BF16 => add_values(totals, halves.map(widen_bf16), weight),
        LaneType::F16 => add_values(totals, halves.map(widen_f16), weight),
        _ => add_values(totals, input.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes)), weight),
    }
}

#[inline(always)]
fn add_values(totals: &mut [f32], values: impl Iterator<Item = f32>, weight: f32) -> bool {
    let mut margin_signs = 0;
    for (total, value) in totals.iter_mut().zip(values) {
        let product = weight * value;
        margin_signs |= MAX_PRODUCT_BITS - product.abs().to_bits() as i32;
        *total += product;
    }
    margin_signs >= 0
}
