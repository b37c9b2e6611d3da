//! Computes the summary of a segment's block.

use std::ops::Range;

use super::lane::{Float32, LaneSummary, Trajectory, UNUSABLE_EXPONENT};
use crate::arithmetic::{InvalidLane, Weighting};
use crate::geometry::Geometry;
use crate::input_block::{InputBlock, TILE_LANE_COUNT, add_tile};
use crate::pooled_buffer::PooledBuffer;

/// The trajectories of this many lanes stay in the registers of AVX-512, and half as many in those of AVX2.
const MAX_REGISTER_LANE_COUNT: usize = 32;

/// Writes the summary of `inputs`, which are in fold order. Copied lanes count as unchanged, so
/// the round's lowest site must not be among them.
///
/// `estimate_upstream` gets a tile's offset in `lanes`, its terms and their sums, and writes a guess of the upstream
/// sum. A wrong guess only enlarges the mask. An error has the index of the input with an invalid value.
pub fn summarize_inputs(
    geometry: &Geometry,
    lanes: Range<u64>,
    inputs: &mut [(InputBlock, Weighting)],
    mut estimate_upstream: impl FnMut(usize, &[f32], &[f32], &mut [f32]),
    words: &mut [u32],
    exponents: &mut [u8],
) -> Result<(), (usize, InvalidLane)> {
    for (index, (words, exponents)) in
        words.chunks_mut(TILE_LANE_COUNT).zip(exponents.chunks_mut(TILE_LANE_COUNT)).enumerate()
    {
        let (offset, lane_count) = (index * TILE_LANE_COUNT, words.len());
        let tile = lanes.start + offset as u64..lanes.start + (offset + lane_count) as u64;
        let mut scratch = PooledBuffer::new((inputs.len() + 2) * lane_count * size_of::<f32>());
        let (terms, scratch) = scratch.get_floats_mut().split_at_mut(inputs.len() * lane_count);
        let (sums, upstream) = scratch.split_at_mut(lane_count);
        sums.fill(0.0);
        add_tile(geometry, tile, sums, inputs, false, Some(terms))?;
        estimate_upstream(offset, terms, sums, upstream);
        // The midpoint's binade is the likeliest to hold the whole trajectory.
        upstream.iter_mut().zip(&*sums).for_each(|(upstream, sum)| *upstream += 0.5 * sum);
        summarize_terms(terms, sums, upstream, words, exponents);
    }
    Ok(())
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub(super) fn add_terms(terms: &[f32], sums: &mut [f32]) {
    for terms in terms.chunks_exact(sums.len()) {
        for (sum, term) in sums.iter_mut().zip(terms) {
            *sum += term;
        }
    }
}

/// A lane that cannot be rebased gets the sum of its terms as its word, against which its resent inputs are checked.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub(super) fn summarize_terms(terms: &[f32], sums: &[f32], guesses: &[f32], words: &mut [u32], exponents: &mut [u8]) {
    // A loop that narrows the exponents too does not vectorize well.
    let mut wide_exponents = PooledBuffer::new(size_of_val(words));
    let wide_exponents: &mut [u32] = bytemuck::cast_slice_mut(&mut wide_exponents);
    if words.len() < MAX_REGISTER_LANE_COUNT {
        summarize_ranges::<1>(terms, sums, guesses, words, wide_exponents);
    } else if multiversion::target::target_cfg_f!(target_feature = "avx512f") {
        summarize_ranges::<MAX_REGISTER_LANE_COUNT>(terms, sums, guesses, words, wide_exponents);
    } else {
        summarize_ranges::<{ MAX_REGISTER_LANE_COUNT / 2 }>(terms, sums, guesses, words, wide_exponents);
    }
    exponents.iter_mut().zip(wide_exponents).for_each(|(exponent, wide)| *exponent = *wide as u8);
}

/// `words` has at least `COUNT` lanes. The last range of that many overlaps the one before it.
#[inline(always)]
fn summarize_ranges<const COUNT: usize>(
    terms: &[f32],
    sums: &[f32],
    guesses: &[f32],
    words: &mut [u32],
    exponents: &mut [u32],
) {
    for start in (0..words.len()).step_by(COUNT) {
        summarize_lanes::<COUNT>(start.min(words.len() - COUNT), terms, sums, guesses, words, exponents);
    }
}

/// Summarizes `COUNT` lanes from `start` on. Their trajectories are held field by field, so that the loops vectorize.
#[inline(always)]
fn summarize_lanes<const COUNT: usize>(
    start: usize,
    terms: &[f32],
    sums: &[f32],
    guesses: &[f32],
    words: &mut [u32],
    exponents: &mut [u32],
) {
    let (mut rows, row_length) = (&terms[start..], words.len());
    let (sums, guesses) = (&sums[start..][..COUNT], &guesses[start..][..COUNT]);
    let (words, exponents) = (&mut words[start..][..COUNT], &mut exponents[start..][..COUNT]);
    let (mut even, mut odd, mut minimum, mut maximum, mut term_bits) =
        ([0; COUNT], [0; COUNT], [0; COUNT], [0; COUNT], [0; COUNT]);
    macro_rules! trajectory_at {
        ($lane:ident $($assignment:tt)*) => {
            Trajectory {
                even: even[$lane],
                odd: odd[$lane],
                minimum: minimum[$lane],
                maximum: maximum[$lane],
                term_bits: term_bits[$lane],
            } $($assignment)*
        };
    }
    for lane in 0..COUNT {
        trajectory_at!(lane = Trajectory::start::<Float32>(guesses[lane].to_bits()));
    }
    while let Some(terms) = rows.first_chunk::<COUNT>() {
        rows = rows.get(row_length..).unwrap_or_default();
        for lane in 0..COUNT {
            let next = trajectory_at!(lane).add_term::<Float32>(terms[lane].to_bits());
            trajectory_at!(lane = next);
        }
    }
    for lane in 0..COUNT {
        let LaneSummary { word, exponent } = trajectory_at!(lane).summarize::<Float32>();
        (words[lane], exponents[lane]) = (select_word(word, exponent, sums[lane]), exponent.into());
    }
}

#[inline(always)]
pub(super) fn select_word(word: u32, exponent: u8, sum: f32) -> u32 {
    if u32::from(exponent) == UNUSABLE_EXPONENT { sum.to_bits() } else { word }
}
