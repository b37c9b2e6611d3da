//! Synthetic values that need no storage: any range of any site's update is generated on demand, from cache.
//!
//! A value combines up to three terms. Each term is a sequence of chunks into a table of random values, and a chunk's
//! offset in the table is a hash of the term's seed and the chunk's index.

use std::sync::LazyLock;

use clap::ValueEnum;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use shardfold_core::ids::SiteId;

/// Its values are those of a published model: like a mean over many sites, they have only the common change.
pub const MODEL_SITE: SiteId = SiteId(0);

const CHUNK_LANE_COUNT: usize = 4096;
/// The number of chunk offsets. A table stays in a core's L2 cache.
const OFFSET_COUNT: usize = 65_536;
/// The largest binary exponent of `WideNoise`, and the negative of the smallest.
const MAX_EXPONENT: i32 = 10;

/// Standard deviations: of a model's weights, and of one round's change to them.
const WEIGHT_DEVIATION: f32 = 0.02;
const PRETRAINING_DEVIATION: f32 = 1e-3;
const FINE_TUNING_DEVIATION: f32 = 7e-5;
/// The correlation between two sites' changes.
const PRETRAINING_CORRELATION: f32 = 0.1;
const FINE_TUNING_CORRELATION: f32 = 0.3;

static NORMAL_TABLE: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let table = build_table(|random| random.sample(StandardNormal));
    // Any other mean would add up over the sites, as a correlation does.
    let mean = table.iter().sum::<f32>() / table.len() as f32;
    table.iter().map(|value| value - mean).collect()
});

static WIDE_TABLE: LazyLock<Vec<f32>> = LazyLock::new(|| {
    build_table(|random| {
        let magnitude = random.random_range(1.0..2.0) * 2f32.powi(random.random_range(-MAX_EXPONENT..=MAX_EXPONENT));
        if random.random() { magnitude } else { -magnitude }
    })
});

fn build_table(draw_value: fn(&mut Pcg64Mcg) -> f32) -> Vec<f32> {
    let mut random = Pcg64Mcg::seed_from_u64(0);
    (0..OFFSET_COUNT + CHUNK_LANE_COUNT).map(|_| draw_value(&mut random)).collect()
}

/// Combines two seeds with the SplitMix64 finalizer.
pub fn mix_seeds(first: u64, second: u64) -> u64 {
    let mut state = first.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(second).wrapping_add(1);
    state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
pub enum Distribution {
    /// A model in pretraining: common weights, plus a change of 5% that has a correlation of 0.1 between sites
    Weights,
    /// Fine-tuned weights minus the common ones: a change of 0.35% that has a correlation of 0.3 between sites
    Deltas,
    /// Independent normal values
    Noise,
    /// Independent values over 21 binary orders of magnitude, whose sum depends most on the order of addition
    #[default]
    WideNoise,
}

/// One site's values in the round that `data_seed` identifies.
#[derive(Clone, Copy)]
pub struct ValueGenerator {
    pub distribution: Distribution,
    pub data_seed: u64,
    pub site: SiteId,
}

impl ValueGenerator {
    pub fn fill_values(&self, mut first_lane: u64, mut values: &mut [f32]) {
        while !values.is_empty() {
            let lane_count = values.len().min(CHUNK_LANE_COUNT - first_lane as usize % CHUNK_LANE_COUNT);
            let (chunk, rest) = values.split_at_mut(lane_count);
            self.fill_chunk(first_lane, chunk);
            (first_lane, values) = (first_lane + lane_count as u64, rest);
        }
    }

    fn fill_chunk(&self, first_lane: u64, values: &mut [f32]) {
        let (chunk_index, lane_count) = (first_lane / CHUNK_LANE_COUNT as u64, values.len());
        let get_term = |table: &'static [f32], seed| {
            let offset = mix_seeds(seed, chunk_index) as usize % OFFSET_COUNT;
            &table[offset + first_lane as usize % CHUNK_LANE_COUNT..][..lane_count]
        };
        let site_seed = mix_seeds(self.data_seed, self.site.0);
        let (deviation, correlation, second_seed) = match self.distribution {
            Distribution::WideNoise => return values.copy_from_slice(get_term(&WIDE_TABLE, site_seed)),
            Distribution::Weights => (PRETRAINING_DEVIATION, PRETRAINING_CORRELATION, !self.data_seed),
            Distribution::Deltas => (FINE_TUNING_DEVIATION, FINE_TUNING_CORRELATION, !self.data_seed),
            // Windows of a single term overlap, which a dictionary coder would exploit.
            Distribution::Noise => (PRETRAINING_DEVIATION, 0.5, !site_seed),
        };
        let own_share = if self.site == MODEL_SITE { 0.0 } else { 1.0 - correlation };
        let [first_scale, second_scale] = [own_share, correlation].map(|share| deviation * share.sqrt());
        let terms = [site_seed, second_seed, 0].map(|seed| get_term(&NORMAL_TABLE, seed));
        combine_terms(self.distribution, terms, first_scale, second_scale, values);
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn combine_terms(
    distribution: Distribution,
    terms: [&[f32]; 3],
    first_scale: f32,
    second_scale: f32,
    values: &mut [f32],
) {
    let [first, second, weights] = terms;
    for (value, ((first, second), weight)) in values.iter_mut().zip(first.iter().zip(second).zip(weights)) {
        let (change, weight) = (first_scale * first + second_scale * second, WEIGHT_DEVIATION * weight);
        *value = match distribution {
            Distribution::Weights => weight + change,
            // The subtraction leaves trailing zero bits, as it does in real deltas.
            Distribution::Deltas => (weight + change) - weight,
            Distribution::Noise | Distribution::WideNoise => change,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_values(distribution: Distribution, data_seed: u64, site: u64) -> Vec<f32> {
        let mut values = vec![0.0; 200_000];
        ValueGenerator { distribution, data_seed, site: SiteId(site) }.fill_values(0, &mut values);
        values
    }

    fn compute_covariance(left: &[f32], right: &[f32]) -> f64 {
        left.iter().zip(right).map(|(left, right)| f64::from(left * right)).sum::<f64>() / left.len() as f64
    }

    #[test]
    fn match_the_stated_deviation_and_correlations() {
        for (distribution, deviation, site_correlation, round_correlation) in [
            (Distribution::Weights, 0.02, 1.0, 1.0),
            (Distribution::Deltas, 7e-5, 0.3, 0.0),
            (Distribution::Noise, 1e-3, 0.0, 0.0),
        ] {
            let values = generate_values(distribution, 1, 1);
            let variance = compute_covariance(&values, &values);
            assert!((variance.sqrt() / deviation - 1.0).abs() < 0.02, "{distribution:?}: variance={variance}");
            for (data_seed, site, expected) in [(1, 2, site_correlation), (2, 1, round_correlation)] {
                let other = generate_values(distribution, data_seed, site);
                let correlation = compute_covariance(&values, &other) / variance;
                assert!(other != values && (correlation - expected).abs() < 0.02, "{distribution:?}: {correlation}");
            }
        }
    }
}
