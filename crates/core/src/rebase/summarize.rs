//! Computes the summary of a segment's block.

use std::ops::Range;

use super::lane::{Float32, LaneSummary, Trajectory, UNUSABLE_EXPONENT};
use crate::arithmetic::{InvalidLane, Weighting, add_update};
use crate::geometry::{Geometry, get_length};

/// The terms of this many lanes of every input stay in the L2 cache.
pub(super) const TILE_LANE_COUNT: usize = 1024;

/// Writes the summary of `inputs`, which are (bytes, weighting) pairs in fold order. Copied lanes count as unchanged, so
/// the round's lowest site must not be among them.
///
/// `estimate_upstream` gets a tile's offset in `lanes`, its terms and their sums, and writes a guess of the upstream
/// sum. A wrong guess only enlarges the mask. An error has the index of the input with an invalid value.
pub fn summarize_inputs(
    geometry: &Geometry,
    lanes: Range<u64>,
    inputs: &[(&[u8], Weighting)],
    mut estimate_upstream: impl FnMut(usize, &[f32], &[f32], &mut [f32]),
    words: &mut [u32],
    exponents: &mut [u8],
) -> Result<(), (usize, InvalidLane)> {
    let tile_lane_count = TILE_LANE_COUNT.min(words.len());
    let mut scratch = vec![0.0; (inputs.len() + 7) * tile_lane_count];
    let mut input_offset = 0;
    for (index, (words, exponents)) in
        words.chunks_mut(TILE_LANE_COUNT).zip(exponents.chunks_mut(TILE_LANE_COUNT)).enumerate()
    {
        let (offset, lane_count) = (index * TILE_LANE_COUNT, words.len());
        let tile = lanes.start + offset as u64..lanes.start + (offset + lane_count) as u64;
        let (terms, scratch) = scratch.split_at_mut(inputs.len() * lane_count);
        for (index, (terms, (bytes, weighting))) in terms.chunks_mut(lane_count).zip(inputs).enumerate() {
            terms.fill(0.0);
            add_update(geometry, tile.clone(), terms, &bytes[input_offset..], *weighting, false)
                .map_err(|lane| (index, lane))?;
        }
        input_offset += get_length(&geometry.get_input_range(tile));
        let (sums, scratch) = scratch.split_at_mut(lane_count);
        let (upstream, scratch) = scratch.split_at_mut(lane_count);
        sums.fill(0.0);
        add_terms(terms, sums);
        estimate_upstream(offset, terms, sums, upstream);
        // The midpoint's binade is the likeliest to hold the whole trajectory.
        upstream.iter_mut().zip(&*sums).for_each(|(upstream, sum)| *upstream += 0.5 * sum);
        summarize_terms(terms, sums, upstream, bytemuck::cast_slice_mut(scratch), words, exponents);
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
/// `scratch` holds the lanes' trajectories field by field, so that the loops vectorize.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub(super) fn summarize_terms(
    terms: &[f32],
    sums: &[f32],
    guesses: &[f32],
    scratch: &mut [u32],
    words: &mut [u32],
    exponents: &mut [u8],
) {
    let lane_count = words.len();
    let (sums, guesses, exponents) = (&sums[..lane_count], &guesses[..lane_count], &mut exponents[..lane_count]);
    let (even, scratch) = scratch.split_at_mut(lane_count);
    let (odd, scratch) = scratch.split_at_mut(lane_count);
    let (minimum, scratch) = scratch.split_at_mut(lane_count);
    let (maximum, scratch) = scratch.split_at_mut(lane_count);
    let term_bits = &mut scratch[..lane_count];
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
    for lane in 0..lane_count {
        trajectory_at!(lane = Trajectory::start::<Float32>(guesses[lane].to_bits()));
    }
    for terms in terms.chunks_exact(lane_count) {
        for lane in 0..lane_count {
            let next = trajectory_at!(lane).add_term::<Float32>(terms[lane].to_bits());
            trajectory_at!(lane = next);
        }
    }
    for lane in 0..lane_count {
        let LaneSummary { word, exponent } = trajectory_at!(lane).summarize::<Float32>();
        (words[lane], exponents[lane]) = (select_word(word, exponent, sums[lane]), exponent);
    }
}

#[inline(always)]
pub(super) fn select_word(word: u32, exponent: u8, sum: f32) -> u32 {
    if u32::from(exponent) == UNUSABLE_EXPONENT { sum.to_bits() } else { word }
}
