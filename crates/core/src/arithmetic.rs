//! The specified arithmetic (docs/files.md) on one range of lanes.
//!
//! `total = total + weight * value` rounds twice, never fused; the mean is one division; BF16 and F16 results are
//! rounded once to nearest even. Lanes are independent, so vector instructions do not change any bit.

use std::ops::Range;
use std::slice::ChunksMut;

use crate::geometry::{Geometry, RoundKind, Run};
use crate::half_float::{narrow_to_bf16, narrow_to_f16, widen_bf16, widen_f16};
use crate::layout::LaneType;
use crate::statistics::PartialStatistics;

pub const MAX_WEIGHT: u64 = 1 << 40;
/// The bits of 2^100, the largest admitted `|weight * value|`. Infinity and every NaN have larger magnitude bits.
const MAX_PRODUCT_BITS: i32 = (127 + 100) << 23;
/// The number of independent sums of squares, which lets their loop vectorize.
const ACCUMULATOR_COUNT: usize = 64;
/// How many inputs one pass over the totals adds. Inputs have usually left the caches, and a core reads several streams
/// from memory twice as fast as one. journal/upload-cpu.md has the measurements.
pub(crate) const STREAM_COUNT: usize = 4;

/// A site's weight, and the largest `|weight * value|` that its update may have.
#[derive(Clone, Copy, Debug)]
pub struct Weighting {
    weight: f32,
    max_product_bits: i32,
}

impl Weighting {
    /// Rounding is monotonic, so no value within `max_magnitude` has a larger product than it.
    pub fn new(weight: u64, max_magnitude: Option<f32>) -> Self {
        let max_product = weight as f32 * max_magnitude.unwrap_or(f32::INFINITY);
        Self { weight: weight as f32, max_product_bits: MAX_PRODUCT_BITS.min(max_product.abs().to_bits() as i32) }
    }

    /// The result is negative if `product` is invalid. An overflow check would keep the callers' loops from vectorizing.
    #[inline(always)]
    #[deny(clippy::arithmetic_side_effects)]
    fn compute_margin(self, product: f32) -> i32 {
        self.max_product_bits.wrapping_sub(product.abs().to_bits() as i32)
    }
}

/// The first lane whose weighted value is NaN or above the limit of its `Weighting`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InvalidLane(pub u64);

/// Adds each site's bytes in `inputs` to `totals`, which start at +0.0. `is_first` marks the first input as the round's
/// lowest site, whose copied lanes are kept. An error has an input's index, and leaves `totals` meaningless.
/// `terms` gets each input's weighted values, as consecutive rows of the length of `totals`, with 0 in copied lanes.
pub fn add_updates(
    geometry: &Geometry,
    lanes: Range<u64>,
    totals: &mut [f32],
    inputs: &[(&[u8], Weighting)],
    is_first: bool,
    mut terms: Option<&mut [f32]>,
) -> Result<(), (usize, InvalidLane)> {
    let stride = totals.len();
    for run in geometry.iterate_runs(lanes.clone()) {
        let totals = &mut totals[run.lane_offset as usize..][..run.lane_count as usize];
        let terms = terms.as_mut().map(|terms| terms[run.lane_offset as usize..].chunks_mut(stride));
        if is_copied(geometry, &run) {
            terms.into_iter().flatten().for_each(|terms| terms[..totals.len()].fill(0.0));
            if is_first && let Some((input, _)) = inputs.first() {
                copy_input(totals, get_run_input(&run, input), run.lane_type.get_byte_width() as usize);
            }
        } else if !add_runs(run.lane_type, totals, inputs, run.input_offset as usize, terms) {
            let invalid = inputs.iter().enumerate().find_map(|(index, &(input, weighting))| {
                Some((index, find_invalid_lane(&run, lanes.start, get_run_input(&run, input), weighting)?))
            });
            return Err(invalid.expect("an input has an invalid lane"));
        }
    }
    Ok(())
}

/// Checks what `add_updates` checks, without a sum. Returns the statistics of the averaged lanes.
///
/// A publish may have any value. Its statistics leave out each run that an update could not have.
pub fn validate_update(
    geometry: &Geometry,
    lanes: Range<u64>,
    input: &[u8],
    weight: u64,
) -> Result<PartialStatistics, InvalidLane> {
    let (weighting, mut statistics) = (Weighting::new(weight, None), PartialStatistics::default());
    for run in geometry.iterate_runs(lanes.clone()).filter(|run| run.lane_type != LaneType::Byte) {
        let input = get_run_input(&run, input);
        let run_statistics = measure_run(run.lane_type, input);
        if weighting.compute_margin(weighting.weight * run_statistics.max_magnitude) >= 0 {
            statistics = statistics.merge_statistics(run_statistics);
        } else if !is_copied(geometry, &run) {
            return Err(find_invalid_lane(&run, lanes.start, input, weighting).expect("the run has an invalid lane"));
        }
    }
    Ok(statistics)
}

/// The largest magnitude is NaN if any value is.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn measure_run(lane_type: LaneType, input: &[u8]) -> PartialStatistics {
    match lane_type {
        LaneType::BF16 => measure_lanes(input, |bytes| widen_bf16(u16::from_le_bytes(bytes))),
        LaneType::F16 => measure_lanes(input, |bytes| widen_f16(u16::from_le_bytes(bytes))),
        _ => measure_lanes(input, f32::from_le_bytes),
    }
}

/// The squares are float64, because those of valid values can overflow or underflow float32.
#[inline(always)]
fn measure_lanes<const WIDTH: usize>(input: &[u8], decode: impl Fn([u8; WIDTH]) -> f32) -> PartialStatistics {
    let lanes = input.as_chunks::<WIDTH>().0;
    let mut max_bits = 0;
    for &bytes in lanes {
        max_bits = max_bits.max(decode(bytes).abs().to_bits());
    }
    let (chunks, remainder) = lanes.as_chunks::<ACCUMULATOR_COUNT>();
    let mut sums = [0.0; ACCUMULATOR_COUNT];
    for chunk in chunks {
        for (sum, &bytes) in sums.iter_mut().zip(chunk) {
            *sum += f64::from(decode(bytes)).powi(2);
        }
    }
    let sum_of_squares = remainder.iter().map(|&bytes| f64::from(decode(bytes)).powi(2)).chain(sums).sum();
    PartialStatistics { sum_of_squares, max_magnitude: f32::from_bits(max_bits) }
}

fn get_run_input<'a>(run: &Run, input: &'a [u8]) -> &'a [u8] {
    &input[run.input_offset as usize..][..(run.lane_count * run.lane_type.get_byte_width()) as usize]
}

fn find_invalid_lane(run: &Run, first_lane: u64, input: &[u8], weighting: Weighting) -> Option<InvalidLane> {
    let is_invalid = |lane: &[u8]| !add_runs(run.lane_type, &mut [0.0], &[(lane, weighting)], 0, None);
    let index = input.chunks(run.lane_type.get_byte_width() as usize).position(is_invalid)?;
    Some(InvalidLane(first_lane + run.lane_offset + index as u64))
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

/// Adds the lanes at byte `offset` of each input, and writes them to the start of the input's row of `terms`. Returns
/// whether every weighted value is valid.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub(crate) fn add_runs(
    lane_type: LaneType,
    totals: &mut [f32],
    inputs: &[(&[u8], Weighting)],
    offset: usize,
    terms: Option<ChunksMut<f32>>,
) -> bool {
    match lane_type {
        LaneType::BF16 => add_lanes(totals, inputs, offset, terms, |bytes| widen_bf16(u16::from_le_bytes(bytes))),
        LaneType::F16 => add_lanes(totals, inputs, offset, terms, |bytes| widen_f16(u16::from_le_bytes(bytes))),
        _ => add_lanes(totals, inputs, offset, terms, f32::from_le_bytes),
    }
}

#[inline(always)]
fn add_lanes<const WIDTH: usize>(
    totals: &mut [f32],
    inputs: &[(&[u8], Weighting)],
    offset: usize,
    mut terms: Option<ChunksMut<f32>>,
    decode: impl Fn([u8; WIDTH]) -> f32 + Copy,
) -> bool {
    let (groups, remainder) = inputs.as_chunks::<STREAM_COUNT>();
    let mut is_valid = true;
    for group in groups {
        is_valid &= add_streams(totals, group, offset, &mut terms, decode);
    }
    for input in remainder {
        is_valid &= add_streams(totals, &[*input], offset, &mut terms, decode);
    }
    is_valid
}

/// Adds all of `inputs` in one pass over `totals`.
#[inline(always)]
#[deny(clippy::arithmetic_side_effects)]
fn add_streams<const WIDTH: usize, const COUNT: usize>(
    totals: &mut [f32],
    inputs: &[(&[u8], Weighting); COUNT],
    offset: usize,
    terms: &mut Option<ChunksMut<f32>>,
    decode: impl Fn([u8; WIDTH]) -> f32,
) -> bool {
    let lane_count = totals.len();
    let mut streams = [(&[][..], inputs[0].1); COUNT];
    for (stream, (input, weighting)) in streams.iter_mut().zip(inputs) {
        *stream = (&input[offset..].as_chunks().0[..lane_count], *weighting);
    }
    let Some(terms) = terms else { return add_values(totals, streams, decode, |_, _, _| ()) };
    let mut rows: [&mut [f32]; COUNT] = std::array::from_fn(|_| Default::default());
    for row in &mut rows {
        *row = &mut terms.next().expect("each input has a row")[..lane_count];
    }
    add_values(totals, streams, decode, |index, lane, product| rows[index][lane] = product)
}

#[inline(always)]
#[deny(clippy::arithmetic_side_effects)]
#[expect(clippy::needless_range_loop, reason = "one index for slices of equal length needs no bounds checks")]
fn add_values<const WIDTH: usize, const COUNT: usize>(
    totals: &mut [f32],
    streams: [(&[[u8; WIDTH]], Weighting); COUNT],
    decode: impl Fn([u8; WIDTH]) -> f32,
    mut write_term: impl FnMut(usize, usize, f32),
) -> bool {
    let mut margin_signs = 0;
    for lane in 0..totals.len() {
        let mut total = totals[lane];
        for index in 0..COUNT {
            let (input, weighting) = streams[index];
            let product = weighting.weight * decode(input[lane]);
            margin_signs |= weighting.compute_margin(product);
            total += product;
            write_term(index, lane, product);
        }
        totals[lane] = total;
    }
    margin_signs >= 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::geometry::VectorSpec;
    use crate::layout::Segment;

    #[test]
    fn measure_averaged_lanes_and_enforce_the_offered_magnitude() {
        let lane_types = [LaneType::F32, LaneType::Byte, LaneType::BF16, LaneType::F16];
        let segments = lane_types.map(|lane_type| Segment { lane_type, lane_count: 100 }).into();
        let vector = VectorSpec {
            layout_id: Default::default(),
            segments,
            slice_count: 1,
            block_lane_count: 400,
            is_output_f32: false,
        };
        let geometry = Geometry::new(&vector, RoundKind::Average);
        let lanes: [&[u8]; 4] =
            [&1f32.to_le_bytes(), &[0xff], &narrow_to_bf16(-3.0).to_le_bytes(), &narrow_to_f16(2.0).to_le_bytes()];
        let mut input = lanes.map(|bytes| bytes.repeat(100)).concat();
        let expected = PartialStatistics { sum_of_squares: 1400.0, max_magnitude: 3.0 };
        assert_eq!(validate_update(&geometry, 0..400, &input, 7), Ok(expected));
        for (max_magnitude, expected) in [(3.0, Ok(())), (2.999, Err(InvalidLane(200)))] {
            let weighting = Weighting::new(7, Some(max_magnitude));
            let result = add_updates(&geometry, 0..400, &mut [0.0; 400], &[(&input, weighting)], true, None);
            assert_eq!(result.map_err(|(_, lane)| lane), expected);
        }
        for invalid_index in 0..=STREAM_COUNT {
            let mut inputs = [(&input[..], Weighting::new(7, None)); STREAM_COUNT + 1];
            inputs[invalid_index].1 = Weighting::new(7, Some(2.999));
            let result = add_updates(&geometry, 0..400, &mut [0.0; 400], &inputs, true, None);
            assert_eq!(result, Err((invalid_index, InvalidLane(200))));
        }
        input[8..12].copy_from_slice(&f32::NAN.to_le_bytes());
        assert_eq!(validate_update(&geometry, 0..400, &input, 7), Err(InvalidLane(2)));
    }
}
