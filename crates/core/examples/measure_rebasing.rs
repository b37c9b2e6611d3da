//! Prints the CPU time of each stage of rebasing MXFP8 deltas on one core, in milliseconds for each GB of float32 input.
//!
//! `cargo run --release --example measure_rebasing`

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardfold_codec::{Span, UpdateDtype, encode_spans, select_lanes};
use shardfold_core::arithmetic::Weighting;
use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec};
use shardfold_core::input_block::{InputBlock, add_blocks};
use shardfold_core::layout::{LaneType, Segment};
use shardfold_core::rebase::{Rebaser, decode_summary, encode_summary, summarize_inputs};

const LANE_COUNT: usize = 32_768;
const LANES: std::ops::Range<u64> = 0..LANE_COUNT as u64;
const SEGMENT_SITE_COUNT: usize = 16;
/// The segments between two checkpoints, which are rebased together.
const SEGMENT_COUNT: usize = 8;
const DTYPE: UpdateDtype = UpdateDtype::Mxfp8;

#[derive(Default)]
struct Timer(BTreeMap<&'static str, Duration>);

impl Timer {
    fn time_stage<T>(&mut self, stage: &'static str, run_stage: impl FnOnce() -> T) -> T {
        let (started_at, output) = (Instant::now(), run_stage());
        *self.0.entry(stage).or_default() += started_at.elapsed();
        output
    }
}

/// Returns the masked fraction of the lanes. The guess of each segment's upstream is exact.
fn rebase_inputs(geometry: &Geometry, upstream: &[f32], inputs: &[(&[u8], Weighting)], timer: &mut Timer) -> f64 {
    let (mut expected, mut summaries) = (upstream.to_vec(), Vec::new());
    for inputs in inputs.chunks(SEGMENT_SITE_COUNT) {
        let (mut words, mut exponents) = (vec![0; LANE_COUNT], vec![0; LANE_COUNT]);
        let guess_upstream = |offset: usize, _: &[f32], _: &[f32], guesses: &mut [f32]| {
            guesses.copy_from_slice(&expected[offset..][..guesses.len()])
        };
        let mut stored = vec![Vec::new(); inputs.len()];
        for (stored, (bytes, _)) in stored.iter_mut().zip(inputs) {
            encode_spans(bytes, [Span { dtype: DTYPE, byte_count: bytes.len() }], stored);
        }
        let blocks = stored.iter().map(|stored| InputBlock::new(stored, 4 * LANE_COUNT).unwrap());
        let mut inputs = Vec::from_iter(blocks.zip(inputs.iter().map(|(_, weighting)| *weighting)));
        let summarize =
            || summarize_inputs(geometry, LANES, &mut inputs.clone(), guess_upstream, &mut words, &mut exponents);
        timer.time_stage("1 summarize", summarize).unwrap();
        let encoded =
            timer.time_stage("2 encode summary", || encode_summary(&words, &exponents, |parts| parts.concat()));
        timer.time_stage("3 decode summary", || decode_summary(&encoded, &mut words, &mut exponents)).unwrap();
        summaries.push((words, exponents));
        timer.time_stage("0 add, instead", || add_blocks(geometry, LANES, &mut expected, &mut inputs, false)).unwrap();
    }
    let (mut totals, mut masked_count) = (upstream.to_vec(), 0);
    let results = timer.time_stage("4 rebase", || {
        let mut rebaser = Rebaser::new(&mut totals);
        Vec::from_iter(
            summaries.iter().map(|(words, exponents)| rebaser.rebase_summary(words, exponents, SEGMENT_SITE_COUNT)),
        )
    });
    for (masked, inputs) in results.iter().zip(inputs.chunks(SEGMENT_SITE_COUNT)) {
        let resend_lanes = |&(bytes, weighting): &(&[u8], Weighting)| {
            // A site has just read and checked the block.
            let mut stored = Vec::new();
            encode_spans(bytes, [Span { dtype: DTYPE, byte_count: bytes.len() }], &mut stored);
            let selection =
                timer.time_stage("5 select lanes, on a site", || select_lanes(&stored, masked.mask.get_bytes()));
            (selection.unwrap_or_default().0, weighting)
        };
        let packed: Vec<_> = inputs.iter().map(resend_lanes).collect();
        assert!(timer.time_stage("6 add lanes", || masked.add_packed_lanes(geometry, LANES, &mut totals, &packed)));
        masked_count += masked.mask.count_lanes(LANES);
    }
    assert!(totals == expected);
    masked_count as f64 / (SEGMENT_COUNT * LANE_COUNT) as f64
}

fn main() {
    let segments = vec![Segment { lane_type: LaneType::F32, lane_count: LANES.end }];
    let (layout_id, block_lane_count) = (Default::default(), LANE_COUNT as u32);
    let vector = VectorSpec { layout_id, segments, slice_count: 1, block_lane_count, is_output_f32: false };
    let (geometry, mut random) = (Geometry::new(&vector, RoundKind::Average), StdRng::seed_from_u64(0));
    let mut draw_values = |deviation: f32| -> Vec<f32> {
        (0..LANE_COUNT).map(|_| (0..3).map(|_| random.random_range(-deviation..deviation)).sum()).collect()
    };
    // As in `bench --values deltas`, two sites have a correlation of 0.3, and the weights are log-uniform up to 1,000.
    let common = draw_values(0.55e-4);
    let generate_update = |index: usize| {
        let mut values: Vec<f32> = draw_values(0.84e-4).iter().zip(&common).map(|(own, common)| own + common).collect();
        DTYPE.round_values(bytemuck::cast_slice_mut(&mut values));
        (values, Weighting::new(1000f64.powf((index as f64 * 0.618).fract()) as u64, None))
    };
    let updates: Vec<_> = (0..SEGMENT_COUNT * SEGMENT_SITE_COUNT).map(generate_update).collect();
    let inputs: Vec<_> = updates.iter().map(|(values, weighting)| (bytemuck::cast_slice(values), *weighting)).collect();
    for preceding_site_count in [256.0, 1024.0] {
        let upstream: Vec<f32> = common.iter().map(|value| value * 145.0 * preceding_site_count).collect();
        let mut timers: Vec<Timer> = (0..30).map(|_| Timer::default()).collect();
        let fractions: Vec<_> =
            timers.iter_mut().map(|timer| rebase_inputs(&geometry, &upstream, &inputs, timer)).collect();
        println!("after {preceding_site_count} sites, {:.2} of the lanes are masked", fractions[0]);
        for stage in timers[0].0.keys() {
            let fastest = timers.iter().map(|timer| timer.0[stage]).min().unwrap();
            println!("{:6.1}  {stage}", fastest.as_secs_f64() * 1e12 / (4 * LANE_COUNT * inputs.len()) as f64);
        }
    }
}
