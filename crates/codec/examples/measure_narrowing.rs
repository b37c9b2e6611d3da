//! Prints the rates of one core, in GB of float32 per second, on a block of normal values that stays in its cache,
//! and those of adding blocks that have left it.
//!
//! `cargo run --release --example measure_narrowing`

use std::hint::black_box;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardfold_codec::{
    Codec, Span, UpdateDtype, compress_spans, decode_block, decompress_spans, encode_spans, round_spans,
};

const BLOCK_BYTES: usize = 128 << 10;
/// 512 MiB of float32.
const POOL_BLOCK_COUNT: usize = 4096;

/// Returns the rate of the fastest batch of calls.
fn measure_rate(mut run_kernel: impl FnMut()) -> f64 {
    let measure_batch = |_| {
        let started_at = Instant::now();
        (0..20).for_each(|_| run_kernel());
        (20 * BLOCK_BYTES) as f64 / started_at.elapsed().as_secs_f64() / 1e9
    };
    (0..200).map(measure_batch).fold(0.0, f64::max)
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn add_blocks<const COUNT: usize>(totals: &mut [f32], blocks: [&[f32]; COUNT]) {
    let blocks = blocks.map(|block| &block[..totals.len()]);
    for (lane, total) in totals.iter_mut().enumerate() {
        *total = blocks.iter().fold(*total, |total, block| total + 3.0 * block[lane]);
    }
}

/// Returns the rates at which an aggregator would store blocks beyond its caches and add them later: decoded when they
/// arrive, and decoded when they are added.
fn measure_addition(encoded: &[u8]) -> [f64; 2] {
    const LANE_COUNT: usize = BLOCK_BYTES / 4;
    let (mut widened, mut narrow) = (vec![1f32; POOL_BLOCK_COUNT * LANE_COUNT], encoded.repeat(POOL_BLOCK_COUNT));
    let (mut totals, mut scratch) = (vec![0.0; LANE_COUNT], vec![0f32; LANE_COUNT]);
    let decode = |encoded: &[u8], values: &mut [f32]| {
        decode_block(Codec::Narrow, encoded, None, bytemuck::cast_slice_mut(values)).unwrap()
    };
    let measure_pass = |run_pass: &mut dyn FnMut()| {
        let time_pass = |_| {
            let started_at = Instant::now();
            run_pass();
            (POOL_BLOCK_COUNT * BLOCK_BYTES) as f64 / started_at.elapsed().as_secs_f64() / 1e9
        };
        (0..5).map(time_pass).fold(0.0, f64::max)
    };
    let widened_rate = measure_pass(&mut || {
        widened.chunks_mut(LANE_COUNT).for_each(|block| decode(encoded, block));
        for blocks in widened.chunks(4 * LANE_COUNT) {
            add_blocks(black_box(&mut totals), [0, 1, 2, 3].map(|index| &blocks[index * LANE_COUNT..]));
        }
    });
    let narrow_rate = measure_pass(&mut || {
        narrow.chunks_mut(encoded.len()).for_each(|block| block.copy_from_slice(encoded));
        for block in narrow.chunks(encoded.len()) {
            decode(block, &mut scratch);
            add_blocks(black_box(&mut totals), [&scratch]);
        }
    });
    [widened_rate, narrow_rate]
}

fn main() {
    let mut random = StdRng::seed_from_u64(0);
    let generate_value = |_| (0..12).map(|_| random.random_range(-0.5e-3..0.5e-3f32)).sum::<f32>().to_le_bytes();
    let values: Vec<u8> = (0..BLOCK_BYTES / 4).flat_map(generate_value).collect();
    println!(
        "\t\t\t\t\t| with compression    | stored and added\ndtype\tround encode  both decode size  | encode expand size  | widened narrow"
    );
    for dtype in &UpdateDtype::ALL[1..] {
        let (mut block, mut encoded, mut buffer) = (values.clone(), Vec::new(), Vec::new());
        let span = Span { dtype: *dtype, byte_count: BLOCK_BYTES };
        let round_rate = measure_rate(|| dtype.round_values(black_box(&mut block)));
        let encode_rate = measure_rate(|| encode_spans(black_box(&block), [span], &mut encoded));
        let decode_rate = measure_rate(|| decode_block(Codec::Narrow, &encoded, None, black_box(&mut block)).unwrap());
        let both_rate = measure_rate(|| round_spans(black_box(&mut block), [span], &mut encoded));
        let compress_rate = measure_rate(|| {
            encode_spans(black_box(&block), [span], &mut buffer);
            buffer = compress_spans(&buffer).unwrap_or(std::mem::take(&mut buffer));
        });
        let expand_rate =
            measure_rate(|| assert!(decompress_spans(&buffer, BLOCK_BYTES, black_box(&mut block)).is_ok()));
        let [size, compressed_size] = [encoded.len(), buffer.len()].map(|length| length as f64 / BLOCK_BYTES as f64);
        let [widened_rate, narrow_rate] = measure_addition(&encoded);
        println!(
            "{dtype}\t{round_rate:5.1} {encode_rate:6.1} {both_rate:5.1} {decode_rate:6.1} {size:.3} | {compress_rate:6.1} {expand_rate:6.1} \
             {compressed_size:.3} | {widened_rate:7.1} {narrow_rate:6.1}"
        );
    }
}
