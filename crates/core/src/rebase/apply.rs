//! Applies summaries to the exact totals, and then the inputs of their masked lanes.

use std::ops::Range;
use std::sync::Arc;

use super::lane::{Float32, Format, LaneSummary};
use super::mask::{self, LaneMask};
use super::summarize::{TILE_LANE_COUNT, add_terms, select_word, summarize_terms};
use crate::arithmetic::{Weighting, add_runs};
use crate::geometry::Geometry;
use crate::layout::LaneType;
use crate::pooled_buffer::PooledBuffer;

/// The lanes of a summary that need their inputs, and what those inputs must summarize to.
#[derive(Debug)]
pub struct MaskedSummary {
    pub mask: Arc<LaneMask>,
    exponents: Vec<u8>,
    word_hash: blake3::Hash,
    /// The lanes that are rebased once an earlier summary's masked lanes have been added.
    deferred: Vec<(u32, LaneSummary)>,
}

/// A lane whose exact total waits for the inputs of a mask.
struct PendingLane {
    lane: usize,
    /// The total before that mask's segment.
    exact_total: f32,
    /// The total so far is within `error` of this.
    estimate: f64,
    error: f64,
}

/// A site influences the words, so their hash must resist collisions.
fn hash_words(words: &[u32]) -> blake3::Hash {
    blake3::hash(bytemuck::cast_slice(words))
}

/// Adds consecutive summaries, each given as words, exponents and its count of inputs, to the lanes of `totals` that no
/// mask has. All masks are known at once, so their inputs take one round trip together. The caller then calls
/// `add_packed_lanes` on the results in order.
pub fn rebase_summaries(totals: &mut [f32], summaries: &[(&[u32], &[u8], usize)]) -> Vec<MaskedSummary> {
    let (mut flags, mut is_pending) = (vec![0; totals.len().next_multiple_of(8)], vec![false; totals.len()]);
    let (mut pending_lanes, mut results) = (Vec::<PendingLane>::new(), Vec::new());
    for &(words, exponents, input_count) in summaries {
        let get_summary = |lane: usize| LaneSummary { word: words[lane], exponent: exponents[lane] };
        rebase_lanes(bytemuck::cast_slice_mut(totals), words, exponents, &mut flags);
        let mut deferred = Vec::new();
        for PendingLane { lane, estimate, error, .. } in &mut pending_lanes {
            let is_exact;
            (*estimate, *error, is_exact) = get_summary(*lane).rebase_estimate(*estimate, *error, input_count);
            flags[*lane] = u8::from(!is_exact);
            deferred.extend(is_exact.then(|| (*lane as u32, get_summary(*lane))));
        }
        let mask = Arc::new(LaneMask::from_flags(&flags));
        let lanes = mask.list_lanes();
        for lane in lanes.iter().map(|&lane| lane as usize).filter(|_| results.len() + 1 < summaries.len()) {
            if !std::mem::replace(&mut is_pending[lane], true) {
                let (estimate, error, _) = get_summary(lane).rebase_estimate(totals[lane].into(), 0.0, input_count);
                pending_lanes.push(PendingLane { lane, exact_total: totals[lane], estimate, error });
            }
        }
        let (words, exponents): (Vec<u32>, _) =
            lanes.iter().map(|&lane| (words[lane as usize], exponents[lane as usize])).unzip();
        results.push(MaskedSummary { mask, exponents, word_hash: hash_words(&words), deferred });
    }
    pending_lanes.iter().for_each(|pending| totals[pending.lane] = pending.exact_total);
    results
}

impl MaskedSummary {
    pub fn count_heap_bytes(&self) -> usize {
        self.mask.get_byte_count() + self.exponents.len() + size_of_val(&self.deferred[..])
    }

    /// Adds (packed lanes, weighting) pairs to `totals` in order. Returns whether every weighted value is valid, and
    /// the values have the same summary as those that the sites sent first.
    pub fn add_packed_lanes(
        &self,
        geometry: &Geometry,
        lanes: Range<u64>,
        totals: &mut [f32],
        inputs: &[(Vec<u8>, Weighting)],
    ) -> bool {
        let inputs: Vec<_> = inputs.iter().map(|(packed, weighting)| (&packed[..], *weighting)).collect();
        let mut new_exponents = [0; TILE_LANE_COUNT];
        let (mut words, mut lane_offset, mut byte_offset, mut is_valid) = (vec![0; self.exponents.len()], 0, 0, true);
        for &(lane, summary) in &self.deferred {
            let (bits, is_exact) = summary.rebase::<Float32>(totals[lane as usize].to_bits());
            (totals[lane as usize], is_valid) = (f32::from_bits(bits), is_valid && is_exact);
        }
        self.mask.visit_runs(geometry, lanes, |run, selected| {
            if run.lane_type == LaneType::Byte {
                // Copied lanes are summarized as unchanged, so only a corrupt summary masks one.
                is_valid &= selected.is_empty();
                return;
            }
            for selected in selected.chunks(TILE_LANE_COUNT) {
                let lane_count = selected.len();
                let mut scratch = PooledBuffer::new((inputs.len() + 2) * lane_count * size_of::<f32>());
                let (terms, scratch) = scratch.get_floats_mut().split_at_mut(inputs.len() * lane_count);
                let (sums, values) = scratch.split_at_mut(lane_count);
                sums.fill(0.0);
                is_valid &= add_runs(run.lane_type, sums, &inputs, byte_offset, Some(terms.chunks_mut(lane_count)));
                values.iter_mut().zip(selected).for_each(|(value, &lane)| *value = totals[lane as usize]);
                add_terms(terms, values);
                values.iter().zip(selected).for_each(|(value, &lane)| totals[lane as usize] = *value);

                let (words, exponents) = (&mut words[lane_offset..][..lane_count], &self.exponents[lane_offset..]);
                for (guess, &exponent) in values.iter_mut().zip(exponents) {
                    *guess = f32::from_bits(u32::from(exponent) << Float32::FRACTION_BITS);
                }
                summarize_terms(terms, sums, values, words, &mut new_exponents);
                for ((word, &exponent), &sum) in words.iter_mut().zip(exponents).zip(&*sums) {
                    *word = select_word(*word, exponent, sum);
                }
                (lane_offset, byte_offset) =
                    (lane_offset + lane_count, byte_offset + lane_count * mask::get_width(&run));
            }
        });
        is_valid && hash_words(&words) == self.word_hash
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn rebase_lanes(totals: &mut [u32], words: &[u32], exponents: &[u8], flags: &mut [u8]) {
    for (((total, &word), &exponent), flag) in totals.iter_mut().zip(words).zip(exponents).zip(flags) {
        let (rebased, is_exact) = LaneSummary { word, exponent }.rebase::<Float32>(*total);
        (*total, *flag) = (if is_exact { rebased } else { *total }, u8::from(!is_exact));
    }
}
