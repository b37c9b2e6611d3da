//! Adds a run of sites to a sum that is not known yet, with the bits of the sequential sum.
//!
//! While a float accumulator stays in one binade, each addition adds an integer count of ULPs that depends only on the
//! term and, at a tie, on the accumulator's parity. A *summary* records that count for one guessed binade. *Rebasing*
//! applies it to the true upstream sum wherever the whole trajectory provably stays in that binade. The other lanes
//! form a `LaneMask`, and are added from their inputs. journal/rebasing.md has the proof.

mod lane;
mod mask;
#[cfg(test)]
mod tests;

use std::ops::Range;

use self::lane::{Float32, LaneSummary, Trajectory};
pub use self::mask::LaneMask;
use crate::arithmetic::{InvalidLane, Weighting, add_update};
use crate::geometry::{Geometry, get_length};

/// A summary has a 32-bit word and an exponent for each lane.
pub const SUMMARY_LANE_BYTES: usize = 5;
/// The terms of this many lanes of every input stay in the L2 cache.
const TILE_LANE_COUNT: usize = 1024;

/// Writes the summary of `inputs`, which are (bytes, weighting) pairs in fold order. Copied lanes count as unchanged, so
/// the round's lowest site must not be among them.
///
/// `estimate_upstream` gets a tile's offset in `lanes` and the sums of its terms, and writes a guess of the upstream
/// sum. A wrong guess only enlarges the mask. An error has the index of the input with an invalid value.
pub fn summarize_inputs(
    geometry: &Geometry,
    lanes: Range<u64>,
    inputs: &[(&[u8], Weighting)],
    mut estimate_upstream: impl FnMut(usize, &[f32], &mut [f32]),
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
        sum_terms(terms, sums);
        estimate_upstream(offset, sums, upstream);
        summarize_terms(terms, sums, upstream, bytemuck::cast_slice_mut(scratch), words, exponents);
    }
    Ok(())
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn sum_terms(terms: &[f32], sums: &mut [f32]) {
    sums.fill(0.0);
    for terms in terms.chunks_exact(sums.len()) {
        for (sum, term) in sums.iter_mut().zip(terms) {
            *sum += term;
        }
    }
}

/// `scratch` holds the lanes' trajectories field by field, so that the loops vectorize.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn summarize_terms(
    terms: &[f32],
    sums: &[f32],
    upstream: &[f32],
    scratch: &mut [u32],
    words: &mut [u32],
    exponents: &mut [u8],
) {
    let lane_count = words.len();
    let (sums, upstream, exponents) = (&sums[..lane_count], &upstream[..lane_count], &mut exponents[..lane_count]);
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
        // The midpoint's binade is the likeliest to hold the whole trajectory.
        trajectory_at!(lane = Trajectory::start::<Float32>((upstream[lane] + 0.5 * sums[lane]).to_bits()));
    }
    for terms in terms.chunks_exact(lane_count) {
        for lane in 0..lane_count {
            let next = trajectory_at!(lane).add_term::<Float32>(terms[lane].to_bits());
            trajectory_at!(lane = next);
        }
    }
    for lane in 0..lane_count {
        LaneSummary { word: words[lane], exponent: exponents[lane] } = trajectory_at!(lane).summarize::<Float32>();
    }
}

/// Adds a summary to `totals`. Returns the lanes that it leaves unchanged because they need their inputs.
pub fn rebase_summary(totals: &mut [f32], words: &[u32], exponents: &[u8]) -> LaneMask {
    let mut flags = vec![0; totals.len().next_multiple_of(8)];
    rebase_lanes(bytemuck::cast_slice_mut(totals), words, exponents, &mut flags);
    LaneMask::from_flags(&flags)
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn rebase_lanes(totals: &mut [u32], words: &[u32], exponents: &[u8], flags: &mut [u8]) {
    for (((total, &word), &exponent), flag) in totals.iter_mut().zip(words).zip(exponents).zip(flags) {
        let (rebased, is_exact) = LaneSummary { word, exponent }.rebase::<Float32>(*total);
        (*total, *flag) = (if is_exact { rebased } else { *total }, u8::from(!is_exact));
    }
}
