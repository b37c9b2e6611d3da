//! Applies summaries to the exact totals, and then the inputs of their masked lanes.

use std::ops::Range;
use std::sync::Arc;

use super::SUMMARY_LANE_BYTES;
use super::lane::{Float32, Format, LaneSummary};
use super::mask::LaneMask;
use super::summarize::{add_terms, select_word, summarize_terms};
use crate::arithmetic::Weighting;
use crate::geometry::Geometry;
use crate::input_block::{InputBlock, TILE_LANE_COUNT, add_packed_tile};
use crate::layout::LaneType;
use crate::pooled_buffer::PooledBuffer;

/// The lanes of a summary that need their inputs, and what those inputs must summarize to.
#[derive(Debug)]
pub struct MaskedSummary {
    pub mask: Arc<LaneMask>,
    exponents: Vec<u8>,
    word_hash: blake3::Hash,
    /// The lanes that are rebased once an earlier summary's masked lanes have been added.
    deferred: Option<(LaneMask, SelectedSummaries)>,
}

/// The summaries of the lanes of a mask.
#[derive(Debug)]
struct SelectedSummaries {
    words: Vec<u32>,
    exponents: Vec<u8>,
}

impl SelectedSummaries {
    fn new(mask: &LaneMask, words: &[u32], exponents: &[u8]) -> Self {
        let lanes = mask.list_lanes();
        Self { words: gather_lanes(words, &lanes), exponents: gather_lanes(exponents, &lanes) }
    }
}

fn gather_lanes<T: Copy>(values: &[T], lanes: &[u32]) -> Vec<T> {
    lanes.iter().map(|&lane| values[lane as usize]).collect()
}

/// A site influences the words, so their hash must resist collisions.
fn hash_words(words: &[u32]) -> blake3::Hash {
    blake3::hash(bytemuck::cast_slice(words))
}

/// Adds consecutive summaries to the lanes of the totals that no mask has. All masks are known at once, so their inputs
/// take one round trip together. The caller then calls `add_packed_lanes` on the results in order.
pub struct Rebaser<'a> {
    /// A lane with an error waits for the inputs of a mask. Its total stays that before the mask's segment.
    totals: &'a mut [f32],
    estimates: PooledBuffer,
    errors: PooledBuffer,
}

impl<'a> Rebaser<'a> {
    pub fn new(totals: &'a mut [f32]) -> Self {
        let [mut estimates, mut errors] = [(); 2].map(|()| PooledBuffer::new(size_of_val(totals)));
        estimates.get_floats_mut().copy_from_slice(totals);
        errors.fill(0);
        Self { totals, estimates, errors }
    }

    /// The summary is that of `input_count` inputs.
    pub fn rebase_summary(&mut self, words: &[u32], exponents: &[u8], input_count: usize) -> MaskedSummary {
        let lane_count = self.totals.len();
        let mut flags = [(); 2].map(|()| PooledBuffer::new(lane_count.next_multiple_of(8)));
        flags.iter_mut().for_each(|flags| flags[lane_count..].fill(0));
        let [masked, deferred] = &mut flags;
        let (estimates, errors) = (self.estimates.get_floats_mut(), self.errors.get_floats_mut());
        rebase_intervals(self.totals, estimates, errors, (words, exponents, input_count as f32), masked, deferred);
        let [mask, deferred] = flags.map(|flags| LaneMask::from_flags(&flags));
        let (selected, deferred_summaries) =
            (SelectedSummaries::new(&mask, words, exponents), SelectedSummaries::new(&deferred, words, exponents));
        MaskedSummary {
            mask: mask.into(),
            exponents: selected.exponents,
            word_hash: hash_words(&selected.words),
            deferred: (!deferred_summaries.words.is_empty()).then_some((deferred, deferred_summaries)),
        }
    }
}

impl MaskedSummary {
    pub fn count_heap_bytes(&self) -> usize {
        let count_bytes = |(mask, summaries): &(LaneMask, SelectedSummaries)| {
            mask.get_byte_count() + SUMMARY_LANE_BYTES * summaries.words.len()
        };
        self.mask.get_byte_count() + self.exponents.len() + self.deferred.as_ref().map_or(0, count_bytes)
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
        let packed_bytes = self.mask.count_packed_bytes(geometry, lanes.clone());
        let inputs =
            inputs.iter().map(|(packed, weighting)| Some((InputBlock::new(packed, packed_bytes).ok()?, *weighting)));
        let Some(mut inputs) = inputs.collect::<Option<Vec<_>>>() else { return false };
        let mut new_exponents = [0; TILE_LANE_COUNT];
        let (mut words, mut lane_offset, mut is_valid) = (vec![0; self.exponents.len()], 0, true);
        if let Some((mask, SelectedSummaries { words, exponents })) = &self.deferred {
            let lanes = mask.list_lanes();
            let mut values = gather_lanes(totals, &lanes);
            is_valid = rebase_lanes(bytemuck::cast_slice_mut(&mut values), words, exponents);
            values.iter().zip(&lanes).for_each(|(value, &lane)| totals[lane as usize] = *value);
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
                is_valid &= add_packed_tile(run.lane_type, sums, &mut inputs, terms);
                if !is_valid {
                    return;
                }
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
                lane_offset += lane_count;
            }
        });
        is_valid && hash_words(&words) == self.word_hash
    }
}

/// Returns whether every lane is rebased exactly.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn rebase_lanes(totals: &mut [u32], words: &[u32], exponents: &[u8]) -> bool {
    let mut are_exact = true;
    for ((total, &word), &exponent) in totals.iter_mut().zip(words).zip(exponents) {
        let (rebased, is_exact) = LaneSummary { word, exponent }.rebase::<Float32>(*total);
        (*total, are_exact) = (rebased, are_exact & is_exact);
    }
    are_exact
}

/// Rebases the lanes without an error where that is exact, and advances the estimates of the others. Flags the lanes
/// that need their inputs, and those that can be rebased once their total is known.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn rebase_intervals(
    totals: &mut [f32],
    estimates: &mut [f32],
    errors: &mut [f32],
    summary: (&[u32], &[u8], f32),
    masked_flags: &mut [u8],
    deferred_flags: &mut [u8],
) {
    let ((words, exponents, term_count), count) = (summary, totals.len());
    let (estimates, errors, words, exponents) =
        (&mut estimates[..count], &mut errors[..count], &words[..count], &exponents[..count]);
    let (masked_flags, deferred_flags) = (&mut masked_flags[..count], &mut deferred_flags[..count]);
    for lane in 0..count {
        let summary = LaneSummary { word: words[lane], exponent: exponents[lane] };
        let (total, estimate, error) = (totals[lane], estimates[lane], errors[lane]);
        let is_changed = u32::from(summary.exponent) != Float32::UNCHANGED_EXPONENT;
        let (is_exact, is_pending) = (summary.can_rebase_estimate(estimate, error), error != 0.0);
        let rebased = f32::from_bits(summary.rebase::<Float32>(total.to_bits()).0);
        let (next_estimate, next_error) = summary.advance_estimate(estimate, error, term_count);
        let (is_rebased, is_advanced) = (is_changed & is_exact & !is_pending, is_changed & (is_pending | !is_exact));
        let total = if is_rebased { rebased } else { total };
        let estimate = if is_pending { estimate } else { total };
        totals[lane] = total;
        estimates[lane] = if is_advanced { next_estimate } else { estimate };
        errors[lane] = if is_advanced { next_error } else { error };
        masked_flags[lane] = u8::from(is_changed & !is_exact);
        deferred_flags[lane] = u8::from(is_changed & is_exact & is_pending);
    }
}
