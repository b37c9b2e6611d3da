//! Prints the rates of one core, in GB of float32 per second, on a block of normal values that stays in its cache.
//!
//! `cargo run --release --example measure_narrowing`

use std::hint::black_box;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardfold_codec::{Codec, Format, Span, UpdateDtype, decode_block, encode_block, encode_spans};

const BLOCK_BYTES: usize = 128 << 10;

/// Returns the rate of the fastest batch of calls.
fn measure_rate(mut run_kernel: impl FnMut()) -> f64 {
    let measure_batch = |_| {
        let started_at = Instant::now();
        (0..20).for_each(|_| run_kernel());
        (20 * BLOCK_BYTES) as f64 / started_at.elapsed().as_secs_f64() / 1e9
    };
    (0..200).map(measure_batch).fold(0.0, f64::max)
}

fn main() {
    let mut random = StdRng::seed_from_u64(0);
    let generate_value = |_| (0..12).map(|_| random.random_range(-0.5e-3..0.5e-3f32)).sum::<f32>().to_le_bytes();
    let values: Vec<u8> = (0..BLOCK_BYTES / 4).flat_map(generate_value).collect();
    println!("dtype  round  encode  decode  size   size and rate of the general codec");
    for dtype in &UpdateDtype::ALL[1..] {
        let (mut block, mut encoded, mut buffer) = (values.clone(), Vec::new(), Vec::new());
        let span = Span { dtype: *dtype, byte_count: BLOCK_BYTES };
        let round_rate = measure_rate(|| dtype.round_values(black_box(&mut block)));
        let encode_rate = measure_rate(|| encode_spans(black_box(&block), [span], &mut encoded));
        let decode_rate = measure_rate(|| decode_block(Codec::Narrow, &encoded, None, black_box(&mut block)).unwrap());
        let mut general_bytes = 0;
        let general_rate =
            measure_rate(|| general_bytes = encode_block(&block, Format::F32, None, &mut buffer).1.len());
        let [size, general_size] = [encoded.len(), general_bytes].map(|length| length as f64 / BLOCK_BYTES as f64);
        println!(
            "{dtype}\t{round_rate:5.1}  {encode_rate:5.1}  {decode_rate:5.1}  {size:.3}  {general_size:.3}  {general_rate:.1}"
        );
    }
}
