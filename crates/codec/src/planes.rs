//! Byte planes: the exponent bytes of floats compress, and the others are stored as they are.

use crate::entropy::{RAW_TAG, append_stream, take_stream};
use crate::fields::load_value;
use crate::{DecodeError, Format};

const SAMPLE_COUNT: usize = 512;

pub(crate) fn encode_values(values: &[u8], format: Format, scratch: &mut [u8], output: &mut Vec<u8>) {
    let encode = if format == Format::F32 { encode_planes::<4> } else { encode_planes::<2> };
    encode(values, scratch, output)
}

fn encode_planes<const WIDTH: usize>(values: &[u8], scratch: &mut [u8], output: &mut Vec<u8>) {
    let values = values.as_chunks::<WIDTH>().0;
    for byte_index in 0..WIDTH {
        let samples = values.iter().step_by((values.len() / SAMPLE_COUNT) | 1);
        if is_compressible(samples.map(|value| value[byte_index])) {
            extract_plane(values, byte_index, scratch);
            append_stream(&scratch[..values.len()], output);
        } else {
            output.push(RAW_TAG);
            let start = output.len();
            output.resize(start + values.len(), 0);
            extract_plane(values, byte_index, &mut output[start..]);
        }
    }
}

/// Returns whether `samples` are equal 1.25 times as often as uniform bytes. Low mantissa bytes are not, and coding
/// them would triple the time for no gain.
fn is_compressible(samples: impl ExactSizeIterator<Item = u8>) -> bool {
    let mut counts = [0u32; 256];
    let pair_count = samples.len() * samples.len().saturating_sub(1) / 2;
    let mut equal_pair_count = 0;
    samples.for_each(|byte| {
        equal_pair_count += counts[usize::from(byte)] as usize;
        counts[usize::from(byte)] += 1;
    });
    equal_pair_count * 256 * 4 > pair_count * 5
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn extract_plane<const WIDTH: usize>(values: &[[u8; WIDTH]], byte_index: usize, plane: &mut [u8]) {
    let shift = 8 * (4 - WIDTH + byte_index) as u32;
    for (byte, &value) in plane.iter_mut().zip(values) {
        *byte = (load_value(value) >> shift) as u8;
    }
}

pub(crate) fn decode_values(
    encoded: &mut &[u8],
    format: Format,
    mut scratch: &mut [u8],
    values: &mut [u8],
) -> Result<(), DecodeError> {
    let plane_bytes = values.len() / if format == Format::F32 { 4 } else { 2 };
    let mut take_plane = || take_stream(encoded, scratch.split_off_mut(..plane_bytes).expect("all planes fit"));
    if format == Format::F32 {
        interleave_planes([take_plane()?, take_plane()?, take_plane()?, take_plane()?], values);
    } else {
        interleave_planes([take_plane()?, take_plane()?], values);
    }
    Ok(())
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn interleave_planes<const WIDTH: usize>(planes: [&[u8]; WIDTH], values: &mut [u8]) {
    let values = values.as_chunks_mut::<WIDTH>().0;
    let planes = planes.map(|plane| &plane[..values.len()]);
    for (index, value) in values.iter_mut().enumerate() {
        *value = planes.map(|plane| plane[index]);
    }
}
