//! Guesses about the data: the upstream sums' binades for summaries, and the size of the masks for the scheduler.

use std::sync::{Arc, Mutex, MutexGuard};

use super::passes::Segment;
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
pub(super) struct RowEstimate {
    mean: Arc<Mutex<RowMean>>,
    is_read_only: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct RowMean {
    /// In BF16.
    means: Vec<u16>,
    pub weight: u64,
}

impl RowEstimate {
    /// Returns a handle on which `update_mean` changes only a copy.
    pub fn into_read_only(self) -> Self {
        Self { is_read_only: true, ..self }
    }

    pub fn update_mean<T>(&self, lane_count: usize, update: impl FnOnce(&mut RowMean) -> T) -> T {
        let mut mean = self.lock_mean(lane_count);
        if self.is_read_only { update(&mut mean.clone()) } else { update(&mut mean) }
    }

    fn lock_mean(&self, lane_count: usize) -> MutexGuard<'_, RowMean> {
        let mut mean = self.mean.lock().expect("no job panics");
        mean.means.resize(lane_count, 0);
        mean
    }

    /// Replaces the mean by that of an exact sum, unless that covers less weight.
    pub fn record_totals(&self, totals: &[f32], weight: u64) {
        let mut mean = self.lock_mean(totals.len());
        if weight >= mean.weight {
            let scale = 1.0 / weight as f32;
            mean.means.iter_mut().zip(totals).for_each(|(mean, total)| *mean = narrow_to_bf16(total * scale));
            mean.weight = weight;
        }
    }
}

impl RowMean {
    /// Guesses the `upstream` sums of the lanes from `offset` on, and merges a segment's `sums` into their means.
    /// Returns the fraction of some lanes whose binade differs between the old mean's upstream and the new mean's end.
    /// The caller adds `weight` to `self.weight` once it has done so for all lanes.
    pub fn merge_sums(
        &mut self,
        offset: usize,
        sums: &[f32],
        weight: u64,
        preceding_weight: u64,
        upstream: &mut [f32],
    ) -> f64 {
        let old_means = sample_lanes(&self.means[offset..][..sums.len()]);
        let (old_weight, scale) = (self.weight as f32, 1.0 / (self.weight + weight) as f32);
        for ((mean, sum), upstream) in self.means[offset..].iter_mut().zip(sums).zip(upstream) {
            let merged = (widen_bf16(*mean) * old_weight + sum) * scale;
            (*mean, *upstream) = (narrow_to_bf16(merged), merged * preceding_weight.wrapping_add(weight) as f32 - sum);
        }
        let scale_means =
            |means: Vec<u16>, weight: u64| means.into_iter().map(move |mean| widen_bf16(mean) * weight as f32);
        let new_means = sample_lanes(&self.means[offset..][..sums.len()]);
        compute_crossing_fraction(
            scale_means(old_means, preceding_weight),
            scale_means(new_means, preceding_weight + weight),
        )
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
    segment.get_weight() as f64 / (segment.preceding_weight + segment.get_weight()) as f64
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
