//! Guesses about the data: the upstream sums' binades for summaries, and the size of the masks for the scheduler.

use std::sync::{Arc, Mutex};

use super::Context;
use super::memory::{Memory, Reservation};
use super::passes::Segment;
use super::rows::Row;
use crate::half_float::{narrow_to_bf16, widen_bf16};

const SAMPLED_LANE_COUNT: usize = 64;
const MASK_SAMPLE_DECAY: f64 = 0.999;
/// A sample counts with its segment's weight fraction, up to this.
const MAX_MASK_SAMPLE_WEIGHT: f64 = 0.1;
/// The weight of the initial factor of 1.
const MASK_PRIOR_WEIGHT: f64 = 4.0;

pub(super) fn sample_lanes<T: Copy>(lanes: &[T]) -> Vec<T> {
    lanes.iter().copied().step_by(lanes.len() / SAMPLED_LANE_COUNT + 1).collect()
}

/// Returns the fraction of the lanes that start and end in different binades, which a rebase must mask.
pub(super) fn compute_crossing_fraction(
    starts: impl ExactSizeIterator<Item = f32>,
    ends: impl Iterator<Item = f32>,
) -> f64 {
    let lane_count = starts.len();
    starts.zip(ends).filter(|(start, end)| (start.to_bits() ^ end.to_bits()) >> 23 != 0).count() as f64
        / lane_count as f64
}

/// The weighted mean of the inputs that one row has seen. Clones share it. It affects only how many lanes are resent.
#[derive(Clone, Debug, Default)]
pub(super) struct RowEstimate(Arc<Mutex<RowMean>>);

#[derive(Debug, Default)]
pub(super) struct RowMean {
    /// In BF16.
    means: Vec<u16>,
    pub weight: u64,
}

/// The estimates of as many leading rows as their share of the memory holds.
pub(super) struct Estimates {
    rows: Vec<RowEstimate>,
    memory: Reservation,
}

impl Estimates {
    pub fn new(memory: &Memory) -> Self {
        Self { rows: Vec::new(), memory: memory.transit.reserve_blocks(0) }
    }

    pub fn find_estimate<B>(&mut self, Context { memory, .. }: &Context<B>, row: Row) -> Option<RowEstimate> {
        let missing_count = (row as usize / 2 + 1).saturating_sub(self.memory.get_block_count());
        if missing_count > 0
            && row as usize / 2 < memory.get_heap_share()
            && memory.transit.has_spare_capacity(missing_count)
        {
            self.memory.merge_reservation(memory.transit.reserve_blocks(missing_count));
            self.rows.resize_with(2 * self.memory.get_block_count(), RowEstimate::default);
        }
        self.rows.get(row as usize).cloned()
    }
}

impl RowEstimate {
    pub fn update_mean<T>(&self, lane_count: usize, update: impl FnOnce(&mut RowMean) -> T) -> T {
        let mut mean = self.0.lock().expect("no job panics");
        mean.means.resize(lane_count, 0);
        update(&mut mean)
    }

    /// Replaces the mean by that of the exact sum up to the end of `segment`, unless that covers less weight.
    pub fn record_totals(&self, totals: &[f32], segment: &Segment) {
        let weight = segment.preceding_weight + segment.weight;
        self.update_mean(totals.len(), |mean| {
            if weight >= mean.weight.max(segment.anonymous_weight) {
                let scale = 1.0 / weight as f32;
                mean.means.iter_mut().zip(totals).for_each(|(mean, total)| *mean = narrow_to_bf16(total * scale));
                mean.weight = weight;
            }
        })
    }
}

impl RowMean {
    /// Guesses the `upstream` sums of the lanes from `offset` on, and merges the segment's `terms` into their means.
    /// Returns the fraction of some lanes whose binade differs between the old mean's upstream and the new mean's end.
    /// The caller adds the segment's weight to `self.weight` once it has done so for all lanes.
    pub fn merge_segment(
        &mut self,
        offset: usize,
        (terms, sums): (&[f32], &[f32]),
        segment: &Segment,
        upstream: &mut [f32],
    ) -> f64 {
        let &Segment { weight, expected_weight, .. } = segment;
        upstream.copy_from_slice(sums);
        // A mask shows where the guess was wrong. While one site could dominate it, the sites count equally.
        if self.weight + weight < segment.anonymous_weight {
            upstream.fill(0.0);
            for (terms, (_, offer)) in terms.chunks(sums.len()).zip(segment.sites.iter()) {
                let scale = weight as f32 / offer.weight as f32 / segment.sites.len() as f32;
                upstream.iter_mut().zip(terms).for_each(|(sum, term)| *sum += scale * term);
            }
        }
        let means = &mut self.means[offset..][..sums.len()];
        let old_means = sample_lanes(means);
        let [old_weight, total_weight] = [self.weight, expected_weight + weight].map(|weight| weight as f32);
        merge_sums(means, upstream, old_weight, 1.0 / (self.weight + weight) as f32, total_weight);
        let scale_means =
            |means: Vec<u16>, weight: u64| means.into_iter().map(move |mean| widen_bf16(mean) * weight as f32);
        compute_crossing_fraction(
            scale_means(old_means, expected_weight),
            scale_means(sample_lanes(means), expected_weight + weight),
        )
    }
}

/// Replaces `sums` by the guessed upstream.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn merge_sums(means: &mut [u16], sums: &mut [f32], old_weight: f32, scale: f32, total_weight: f32) {
    for (mean, sum) in means.iter_mut().zip(sums) {
        let merged = (widen_bf16(*mean) * old_weight + *sum) * scale;
        (*mean, *sum) = (narrow_to_bf16(merged), merged * total_weight - *sum);
    }
}

/// Predicts the fraction of a segment's bytes that a rebase needs again. It is proportional to the segment's part of
/// the weight so far, with a factor of about 1.5 for model weights and of 10 or more for noise.
#[derive(Default)]
pub(super) struct MaskModel {
    /// Both sums decay. A late segment's sample has little weight, because errors of the guessed binades dominate it.
    masked_sum: f64,
    sample_weight_sum: f64,
}

fn get_weight_fraction(segment: &Segment) -> f64 {
    segment.weight as f64 / (segment.preceding_weight + segment.weight) as f64
}

impl MaskModel {
    pub fn record_sample(&mut self, segment: &Segment, masked_fraction: f64) {
        let weight_fraction = get_weight_fraction(segment);
        let sample_weight = weight_fraction.min(MAX_MASK_SAMPLE_WEIGHT);
        self.masked_sum = MASK_SAMPLE_DECAY * self.masked_sum + sample_weight * masked_fraction / weight_fraction;
        self.sample_weight_sum = MASK_SAMPLE_DECAY * self.sample_weight_sum + sample_weight;
    }

    pub fn predict_fraction(&self, segment: &Segment) -> f64 {
        ((self.masked_sum + MASK_PRIOR_WEIGHT) / (self.sample_weight_sum + MASK_PRIOR_WEIGHT)
            * get_weight_fraction(segment))
        .min(1.0)
    }
}
