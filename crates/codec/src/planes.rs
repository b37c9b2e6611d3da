//! Byte planes: the exponent bytes of floats compress, and so do the trailing zeros of deltas.

use crate::entropy::{append_stream, take_stream};
use crate::{DecodeError, Format};

pub(crate) fn encode_values(values: &[u8], format: Format, scratch: &mut [u8], output: &mut Vec<u8>) {
    let width = if format == Format::F32 { 4 } else { 2 };
    let plane = &mut scratch[..values.len() / width];
    for byte_index in 0..width as u32 {
        extract_plane(values, format, 8 * byte_index, plane);
        append_stream(plane, output);
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn extract_plane(values: &[u8], format: Format, shift: u32, plane: &mut [u8]) {
    if format == Format::F32 {
        for (byte, &value) in plane.iter_mut().zip(values.as_chunks().0) {
            *byte = (u32::from_le_bytes(value) >> shift) as u8;
        }
    } else {
        for (byte, &value) in plane.iter_mut().zip(values.as_chunks().0) {
            *byte = (u16::from_le_bytes(value) >> shift) as u8;
        }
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
