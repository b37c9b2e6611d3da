use std::collections::HashSet;
use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::lane::{Format, Trajectory};
use super::*;
use crate::arithmetic::{Weighting, add_updates};
use crate::geometry::{Geometry, RoundKind, VectorSpec};
use crate::half_float::{narrow_to_bf16, narrow_to_f16};
use crate::input_block::InputBlock;
use crate::layout::{LaneType, Segment};

/// An 8-bit format with subnormals, signed zeros and infinities.
struct Float8;

impl Format for Float8 {
    const EXPONENT_BITS: u32 = 3;
    const FRACTION_BITS: u32 = 4;
    const OVERSHOOT_SHIFT: u32 = 1;

    fn add_values(left: u32, right: u32) -> u32 {
        static SUMS: LazyLock<Vec<Vec<u32>>> = LazyLock::new(|| {
            let patterns = || 0..2 * Float8::SIGN_MASK;
            patterns().map(|left| patterns().map(|right| compute_rounded_sum(left, right)).collect()).collect()
        });
        SUMS[left as usize][right as usize]
    }
}

const INFINITY: u32 = Float8::UNCHANGED_EXPONENT << Float8::FRACTION_BITS;

/// Returns the value as a multiple of the smallest subnormal.
fn decode_value(bits: u32) -> i32 {
    let (exponent, fraction) = ((bits & !Float8::SIGN_MASK) >> Float8::FRACTION_BITS, bits & Float8::FRACTION_MASK);
    let magnitude = if exponent == 0 { fraction } else { (fraction + Float8::FRACTION_MASK + 1) << (exponent - 1) };
    if bits & Float8::SIGN_MASK == 0 { magnitude as i32 } else { -(magnitude as i32) }
}

fn compute_rounded_sum(left: u32, right: u32) -> u32 {
    let sum = decode_value(left) + decode_value(right);
    let nearest = (0..=INFINITY).min_by_key(|&bits| ((decode_value(bits) - sum.abs()).abs(), bits & 1)).unwrap();
    nearest | if sum == 0 { left & right & Float8::SIGN_MASK } else { u32::from(sum < 0) * Float8::SIGN_MASK }
}

/// Visits every reachable pair of a trajectory and a true sum, which covers term sequences of every length.
#[test]
fn rebase_every_sequence_of_a_small_format_exactly() {
    let values: Vec<u32> = (0..INFINITY).flat_map(|bits| [bits, bits | Float8::SIGN_MASK]).collect();
    let (mut state_count, mut exact_count) = (0, 0);
    for &upstream in values.iter().filter(|&&bits| bits != Float8::SIGN_MASK) {
        let start = (Trajectory::start::<Float8>(upstream), upstream);
        let (mut visited, mut pending) = (HashSet::from([start]), vec![start]);
        while let Some((trajectory, total)) = pending.pop() {
            let summary = trajectory.summarize::<Float8>();
            let (rebased, is_exact) = summary.rebase::<Float8>(upstream);
            assert!(!is_exact || rebased == total, "upstream={upstream:#x} rebased={rebased:#x} total={total:#x}");
            let is_other_binade_exact =
                |exponent: u32| summary.rebase::<Float8>(upstream ^ exponent << Float8::FRACTION_BITS).1;
            assert!(!is_exact || trajectory.term_bits == 0 || !(1..8).any(is_other_binade_exact));
            (state_count, exact_count) = (state_count + 1, exact_count + usize::from(is_exact));
            // The extremes only widen, so a lane that they have carried out of its binade stays masked.
            let sign = if upstream & Float8::SIGN_MASK == 0 { 1 } else { -1 };
            let is_outside = |extreme: u32| {
                let shifted = upstream.wrapping_add_signed(sign * (extreme as i32 - start.0.even as i32));
                (shifted ^ upstream) >> Float8::FRACTION_BITS != 0
            };
            if is_outside(trajectory.minimum) || is_outside(trajectory.maximum) {
                assert!(!is_exact);
                continue;
            }
            for &term in &values {
                let next = trajectory.add_term::<Float8>(term);
                let state = (
                    Trajectory { term_bits: (next.term_bits & !Float8::SIGN_MASK).min(1), ..next },
                    Float8::add_values(total, term),
                );
                let is_usable = next.summarize::<Float8>().exponent != 0;
                if is_usable && visited.insert(state) {
                    pending.push(state);
                }
            }
        }
    }
    println!("state_count={state_count} exact_count={exact_count}");
    assert!(exact_count > 5000, "exact_count={exact_count}");
}

const RUN_LANE_COUNT: u64 = 700;
const LANE_TYPES: [LaneType; 4] = [LaneType::F32, LaneType::Byte, LaneType::BF16, LaneType::F16];

fn build_geometry() -> Geometry {
    let segments = LANE_TYPES.map(|lane_type| Segment { lane_type, lane_count: RUN_LANE_COUNT }).into();
    let layout_id = Default::default();
    let vector = VectorSpec { layout_id, segments, slice_count: 1, block_lane_count: 4096, is_output_f32: false };
    Geometry::new(&vector, RoundKind::Average)
}

fn encode_update(mut draw_value: impl FnMut(usize) -> f32) -> Vec<u8> {
    let encode_lane = |lane: usize| match (LANE_TYPES[lane / RUN_LANE_COUNT as usize], draw_value(lane)) {
        (LaneType::F32, value) => value.to_le_bytes().to_vec(),
        (LaneType::BF16, value) => narrow_to_bf16(value).to_le_bytes().to_vec(),
        (LaneType::F16, value) => narrow_to_f16(value.clamp(-6e4, 6e4)).to_le_bytes().to_vec(),
        (_, value) => vec![value.to_bits() as u8],
    };
    (0..LANE_TYPES.len() * RUN_LANE_COUNT as usize).flat_map(encode_lane).collect()
}

/// Asserts that a rebase and its masked lanes give the sequential sum. Returns the masked fraction of the input bytes.
fn check_rebase(upstream: &[f32], estimate: &[f32], updates: &[(Vec<u8>, u64)]) -> f64 {
    let geometry = build_geometry();
    let lanes = 0..geometry.lane_count;
    let mut expected = upstream.to_vec();
    for (bytes, weight) in updates {
        add_updates(&geometry, lanes.clone(), &mut expected, &[(bytes, Weighting::new(*weight, None))], false, None)
            .unwrap();
    }

    let inputs: Vec<_> = updates.iter().map(|(bytes, weight)| (&bytes[..], Weighting::new(*weight, None))).collect();
    let copy_estimate = |offset: usize, _: &[f32], _: &[f32], output: &mut [f32]| {
        output.copy_from_slice(&estimate[offset..][..output.len()])
    };
    let rebase_segments = |segment_size: usize| {
        let summarize_segment = |inputs: &[(&[u8], Weighting)]| {
            let inputs = &mut Vec::from_iter(inputs.iter().map(|&(bytes, weight)| (InputBlock::Raw(bytes), weight)));
            let (mut words, mut exponents) = (vec![0; upstream.len()], vec![0; upstream.len()]);
            summarize_inputs(&geometry, lanes.clone(), inputs, copy_estimate, &mut words, &mut exponents).unwrap();
            (words, exponents, inputs.len())
        };
        let summaries: Vec<_> = inputs.chunks(segment_size).map(summarize_segment).collect();
        let (mut totals, mut packed_bytes) = (upstream.to_vec(), 0);
        let mut rebaser = Rebaser::new(&mut totals);
        let results: Vec<_> = summaries
            .iter()
            .map(|(words, exponents, count)| rebaser.rebase_summary(words, exponents, *count))
            .collect();
        for (masked, inputs) in results.iter().zip(inputs.chunks(segment_size)) {
            let pack_lanes = |&(bytes, weight)| (masked.mask.pack_lanes(&geometry, lanes.clone(), bytes), weight);
            let packed: Vec<_> = inputs.iter().map(pack_lanes).collect();
            packed_bytes = packed[0].0.len();
            assert_eq!(packed_bytes, masked.mask.count_packed_bytes(&geometry, lanes.clone()));
            assert!(masked.add_packed_lanes(&geometry, lanes.clone(), &mut totals, &packed));
        }
        assert_eq!(bytemuck::cast_slice::<f32, u32>(&totals), bytemuck::cast_slice::<f32, u32>(&expected));
        packed_bytes as f64 / updates[0].0.len() as f64
    };
    [1, 3, inputs.len()].map(rebase_segments)[2]
}

#[test]
fn keep_every_bit_with_ties_subnormals_zeros_cancellation_and_binade_edges() {
    let mut masked_fraction = 0.0;
    for seed in 0..200 {
        let random = &mut rand::rngs::StdRng::seed_from_u64(seed);
        let draw_upstream = |_| {
            let exponent = *[0, 1, 2, 24, 25, 120, 127, 140, 150, 210].choose(random).unwrap();
            let fraction = [random.random_range(0..12), (1 << 23) - random.random_range(1..12), random.random()];
            let bits = random.random_range(0..2) << 31 | exponent << 23 | fraction.choose(random).unwrap() & 0x7f_ffff;
            f32::from_bits(bits) + 0.0
        };
        let upstream: Vec<f32> = (0..build_geometry().lane_count).map(draw_upstream).collect();
        let factors = [1.0, 1.0, 1.0, 1.0, -1.0, 1.01, 0.5, 0.0, f32::INFINITY];
        let estimate: Vec<f32> = upstream.iter().map(|value| value * factors.choose(random).unwrap()).collect();
        let draw_update = |_| {
            let bytes = encode_update(|lane| {
                let ulp = upstream[lane].abs().next_up() - upstream[lane].abs();
                match random.random_range(0..40) {
                    0 => -upstream[lane],
                    1 => upstream[lane] * random.random_range(-0.6..0.6),
                    2..6 => *[0.0, -0.0, f32::from_bits(1), -f32::MIN_POSITIVE].choose(random).unwrap(),
                    6..12 => ulp * random.random_range(-3.0..3.0),
                    _ => ulp * (random.random_range(-8..=8) as f32 / 4.0),
                }
            });
            (bytes, *[1, 1, 2, 3].choose(random).unwrap())
        };
        let updates: Vec<_> = (0..=seed % 16).map(draw_update).collect();
        masked_fraction += check_rebase(&upstream, &estimate, &updates) / 200.0;
    }
    assert!((0.2..0.8).contains(&masked_fraction), "masked_fraction={masked_fraction}");
}

#[test]
fn mask_few_lanes_of_weights_and_none_of_zeros() {
    let random = &mut rand::rngs::StdRng::seed_from_u64(0);
    let base: Vec<f32> = (0..build_geometry().lane_count).map(|_| random.random_range(-0.04..0.04)).collect();
    let [upstream, estimate] = [900.0, 905.0].map(|weight| base.iter().map(|value| value * weight).collect::<Vec<_>>());
    let updates = [(); 16].map(|()| (encode_update(|lane| base[lane] + random.random_range(-1e-3..1e-3)), 1));
    assert!(check_rebase(&upstream, &estimate, &updates) < 0.04);
    assert_eq!(check_rebase(&vec![0.0; base.len()], &estimate, &[(encode_update(|_| -0.0), 5)]), 0.0);
}

#[test]
fn refuse_a_corrupt_summary_that_masks_a_copied_lane() {
    let (geometry, update, weighting) = (build_geometry(), encode_update(|_| 0.0), Weighting::new(1, None));
    let (lanes, lane_count) = (0..geometry.lane_count, geometry.lane_count as usize);
    let (mut words, mut exponents, mut totals) = (vec![0; lane_count], vec![0; lane_count], vec![0.0; lane_count]);
    let estimate_upstream = |_, _: &[f32], _: &[f32], upstream: &mut [f32]| upstream.fill(0.0);
    summarize_inputs(
        &geometry,
        lanes.clone(),
        &mut [(InputBlock::Raw(&update), weighting)],
        estimate_upstream,
        &mut words,
        &mut exponents,
    )
    .unwrap();
    let copied_run = geometry.iterate_runs(lanes.clone()).find(|run| run.lane_type == LaneType::Byte).unwrap();
    exponents[copied_run.lane_offset as usize] ^= 1;
    let masked = Rebaser::new(&mut totals).rebase_summary(&words, &exponents, 1);
    let packed = masked.mask.pack_lanes(&geometry, lanes.clone(), &update);
    assert_eq!(packed.len(), 1);
    assert!(!masked.add_packed_lanes(&geometry, lanes, &mut totals, &[(packed, weighting)]));
}

/// Returns the words and the exponents of 16 sites that follow `upstream_count` others. `spread` is the deviation
/// between sites over that of the weights.
fn summarize_weights(upstream_count: usize, spread: f32) -> (Vec<u32>, Vec<u8>) {
    const LANE_COUNT: usize = 32_768;
    let random = &mut rand::rngs::StdRng::seed_from_u64(0);
    let mut draw_value = || (0..4).map(|_| random.random_range(-0.02..0.02)).sum::<f32>();
    let base: Vec<f32> = (0..LANE_COUNT).map(|_| draw_value()).collect();
    let terms: Vec<f32> = (0..16 * LANE_COUNT).map(|index| base[index % LANE_COUNT] + spread * draw_value()).collect();
    let guesses: Vec<f32> = base.iter().map(|value| value * (upstream_count + 8) as f32).collect();
    let (mut sums, mut words, mut exponents) = (vec![0.0; LANE_COUNT], vec![0; LANE_COUNT], vec![0; LANE_COUNT]);
    summarize::add_terms(&terms, &mut sums);
    summarize::summarize_terms(&terms, &sums, &guesses, &mut words, &mut exponents);
    (words, exponents)
}

#[test]
fn encode_a_summary_without_loss_in_fewer_bytes() {
    for (upstream_count, spread, max_lane_bytes) in [(900, 0.05, 3.0), (900, 1.5, 4.0), (16, 30.0, 5.01)] {
        let (words, exponents) = summarize_weights(upstream_count, spread);
        let mut encoded = encode_summary(&words, &exponents, |parts| parts.concat());
        let lane_bytes = encoded.len() as f64 / words.len() as f64;
        assert!(lane_bytes < max_lane_bytes, "upstream_count={upstream_count} spread={spread} lane_bytes={lane_bytes}");
        encoded.extend([0; 100]);
        let (mut decoded_words, mut decoded_exponents) = (vec![0; words.len()], vec![0; words.len()]);
        decode_summary(&encoded, &mut decoded_words, &mut decoded_exponents).unwrap();
        assert!(decoded_words == words && decoded_exponents == exponents);
    }
}

#[test]
fn decode_a_damaged_summary_without_a_panic() {
    let (mut words, mut exponents) = summarize_weights(900, 0.05);
    let (encoded, expected) =
        (encode_summary(&words, &exponents, |parts| parts.concat()), (words.clone(), exponents.clone()));
    for index in (0..8).chain((8..encoded.len()).step_by(499)) {
        assert_eq!(decode_summary(&encoded[..index], &mut words, &mut exponents), None);
        let mut damaged = encoded.clone();
        damaged[index] ^= 0x81;
        let is_decoded = decode_summary(&damaged, &mut words, &mut exponents).is_some();
        assert!(!is_decoded || words != expected.0 || exponents != expected.1, "index={index}");
    }
}
