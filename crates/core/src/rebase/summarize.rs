//! Computes the summary of a segment's block.

use std::ops::Range;

use super::lane::{Float32, LaneSummary, Trajectory, UNUSABLE_EXPONENT};
use crate::arithmetic::{InvalidLane, Weighting};
use crate::geometry::Geometry;
use crate::input_block::{InputBlock, TILE_LANE_COUNT, add_tile};
use crate::pooled_buffer::PooledBuffer;

/// One pass over the trajectories adds this many rows of terms. journal/narrow-costs.md has the alternatives.
const PASS_ROW_COUNT: usize = 4;
const CACHE_LINE_LANE_COUNT: usize = 16;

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
#[allow(clippy::needless_range_loop, reason = "the loops vectorize only with one index for slices of equal length")]
pub(super) fn summarize_terms(terms: &[f32], sums: &[f32], guesses: &[f32], words: &mut [u32], exponents: &mut [u8]) {
    let lane_count = words.len();
    let field_length = lane_count.next_multiple_of(CACHE_LINE_LANE_COUNT);
    let mut scratch = PooledBuffer::new(field_length * size_of::<Trajectory>());
    let mut fields = bytemuck::cast_slice_mut(&mut scratch).chunks_mut(field_length);
    let mut take_field = || fields.next().expect("scratch has every field");
    let mut trajectories = Trajectories {
        even: &mut take_field()[..lane_count],
        odd: &mut take_field()[..lane_count],
        minimum: &mut take_field()[..lane_count],
        maximum: &mut take_field()[..lane_count],
        term_bits: &mut take_field()[..lane_count],
    };
    let (sums, guesses) = (&sums[..lane_count], &guesses[..lane_count]);
    for lane in 0..lane_count {
        trajectories.set_lane(lane, Trajectory::start::<Float32>(guesses[lane].to_bits()));
    }
    let terms = trajectories.add_rows::<PASS_ROW_COUNT>(terms);
    trajectories.add_rows::<1>(terms);
    // A loop that narrows the exponents too does not vectorize well.
    for lane in 0..lane_count {
        let LaneSummary { word, exponent } = trajectories.get_lane(lane).summarize::<Float32>();
        (words[lane], trajectories.even[lane]) = (select_word(word, exponent, sums[lane]), exponent.into());
    }
    exponents.iter_mut().zip(trajectories.even).for_each(|(exponent, wide)| *exponent = *wide as u8);
}

/// One `Trajectory` for each lane, held field by field so that the loops over the lanes vectorize.
struct Trajectories<'a> {
    even: &'a mut [u32],
    odd: &'a mut [u32],
    minimum: &'a mut [u32],
    maximum: &'a mut [u32],
    term_bits: &'a mut [u32],
}

impl Trajectories<'_> {
    #[inline(always)]
    fn get_lane(&self, lane: usize) -> Trajectory {
        let (even, odd, term_bits) = (self.even[lane], self.odd[lane], self.term_bits[lane]);
        Trajectory { even, odd, minimum: self.minimum[lane], maximum: self.maximum[lane], term_bits }
    }

    #[inline(always)]
    fn set_lane(&mut self, lane: usize, trajectory: Trajectory) {
        Trajectory {
            even: self.even[lane],
            odd: self.odd[lane],
            minimum: self.minimum[lane],
            maximum: self.maximum[lane],
            term_bits: self.term_bits[lane],
        } = trajectory;
    }

    /// Adds the rows of `terms`, `COUNT` in each pass. Returns the remaining rows, which are fewer than `COUNT`.
    #[inline(always)]
    fn add_rows<'b, const COUNT: usize>(&mut self, terms: &'b [f32]) -> &'b [f32] {
        let lane_count = self.even.len();
        let mut passes = terms.chunks_exact(COUNT * lane_count);
        for terms in &mut passes {
            let mut rows = [&[][..]; COUNT];
            for (index, row) in rows.iter_mut().enumerate() {
                *row = &terms[index * lane_count..][..lane_count];
            }
            for lane in 0..lane_count {
                let mut trajectory = self.get_lane(lane);
                for row in &rows {
                    trajectory = trajectory.add_term::<Float32>(row[lane].to_bits());
                }
                self.set_lane(lane, trajectory);
            }
        }
        passes.remainder()
    }
}

#[inline(always)]
pub(super) fn select_word(word: u32, exponent: u8, sum: f32) -> u32 {
    if u32::from(exponent) == UNUSABLE_EXPONENT { sum.to_bits() } else { word }
}
