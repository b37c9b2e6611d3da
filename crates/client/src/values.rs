//! Converts between the bytes of a tensor and float32 values.
//!
//! `verify` depends on it, so it deliberately shares no code with `core::arithmetic`.

use half::slice::HalfFloatSliceExt;
use half::{bf16, f16};
use shardfold_core::layout::LaneType;

/// Fills `values` from the start of `bytes`.
pub(crate) fn decode_values(lane_type: LaneType, bytes: &[u8], values: &mut [f32]) {
    fn decode_each<const WIDTH: usize>(bytes: &[u8], values: &mut [f32], decode: impl Fn([u8; WIDTH]) -> f32) {
        values.iter_mut().zip(bytes.as_chunks().0).for_each(|(value, &bytes)| *value = decode(bytes));
    }
    match lane_type {
        LaneType::BF16 => {
            decode_each(bytes, values, |bytes| f32::from_bits(u32::from(u16::from_le_bytes(bytes)) << 16))
        }
        LaneType::F16 => {
            let halves = bytes[..2 * values.len()].as_chunks().0.iter().map(|&bytes| f16::from_le_bytes(bytes));
            halves.collect::<Vec<_>>().convert_to_f32_slice(values);
        }
        LaneType::F32 | LaneType::Byte => decode_each(bytes, values, f32::from_le_bytes),
    }
}

/// Rounds `values` to `lane_type`, to nearest even, and writes them to the start of `bytes`.
pub(crate) fn encode_values(lane_type: LaneType, values: &[f32], bytes: &mut [u8]) {
    fn encode_each<T: Copy, const WIDTH: usize>(values: &[T], bytes: &mut [u8], encode: impl Fn(T) -> [u8; WIDTH]) {
        bytes.as_chunks_mut().0.iter_mut().zip(values).for_each(|(bytes, &value)| *bytes = encode(value));
    }
    match lane_type {
        LaneType::BF16 => encode_each(values, bytes, |value| bf16::from_f32(value).to_le_bytes()),
        LaneType::F16 => {
            let mut halves = vec![f16::ZERO; values.len()];
            halves.convert_from_f32_slice(values);
            encode_each(&halves, bytes, f16::to_le_bytes);
        }
        LaneType::F32 | LaneType::Byte => encode_each(values, bytes, f32::to_le_bytes),
    }
}
