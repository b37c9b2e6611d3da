//! Prints the ratio and one thread's speed: `measure_codec f32|bf16|float28 BLOCK_BYTES RAW_FILE [RAW_REFERENCE]`.
//!
//! Each block counts with its fastest repetition, so it is in cache, as it is after a read or a decryption.

use std::time::{Duration, Instant};

use shardfold_codec::{Codec, Format, decode_block, encode_block, encode_float28};

const REPETITION_COUNT: usize = 4;

fn measure_fastest(mut operation: impl FnMut()) -> Duration {
    let measure_once = |_| {
        let started_at = Instant::now();
        operation();
        started_at.elapsed()
    };
    (0..REPETITION_COUNT).map(measure_once).min().unwrap_or_default()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let format = if arguments[1] == "bf16" { Format::BF16 } else { Format::F32 };
    let (block_bytes, input) = (arguments[2].parse()?, std::fs::read(&arguments[3])?);
    let reference = arguments.get(4).map(std::fs::read).transpose()?;
    let (mut buffer, mut decoded) = (Vec::new(), vec![0; block_bytes]);
    let (mut encoded_bytes, mut encode_time, mut decode_time) = (0, Duration::ZERO, Duration::ZERO);
    for (index, block) in input.chunks(block_bytes).enumerate() {
        let reference = reference.as_ref().map(|bytes| &bytes[index * block_bytes..][..block.len()]);
        let (codec, encoded) = if arguments[1] == "float28" {
            buffer.resize(block.len(), 0);
            encode_time += measure_fastest(|| _ = encode_float28(block, &mut buffer));
            encode_float28(block, &mut buffer).map_or((Codec::Raw, block), |length| (Codec::Float28, &buffer[..length]))
        } else {
            encode_time += measure_fastest(|| _ = encode_block(block, format, reference, &mut buffer));
            encode_block(block, format, reference, &mut buffer)
        };
        decode_time += measure_fastest(|| _ = decode_block(codec, encoded, reference, &mut decoded[..block.len()]));
        encoded_bytes += encoded.len();
        assert!(decoded[..block.len()] == *block, "block {index} differs");
    }
    let [encode_rate, decode_rate] =
        [encode_time, decode_time].map(|time| input.len() as f64 / time.as_secs_f64() / 1e9);
    let ratio = encoded_bytes as f64 / input.len() as f64;
    println!("ratio {ratio:.3}, encode {encode_rate:.1} GB/s, decode {decode_rate:.1} GB/s");
    Ok(())
}
