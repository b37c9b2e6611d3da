use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{Codec, decode_block};

const NARROW_DTYPES: [UpdateDtype; 3] = [UpdateDtype::BF16, UpdateDtype::Mxfp8, UpdateDtype::Mxfp4];

/// Returns the magnitudes of the element type in the order of their codes.
fn list_elements(dtype: UpdateDtype) -> Vec<f64> {
    let compute_e4m3 = |code: i32| f64::from(code % 8 + 8 * (code / 8).min(1)) * 2f64.powi((code / 8).max(1) - 10);
    match dtype {
        UpdateDtype::Mxfp8 => (0..127).map(compute_e4m3).collect(),
        _ => vec![0.0, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0],
    }
}

/// Searches the scale and the elements in float64.
fn round_by_search(elements: &[f64], group: &[f32]) -> Vec<f32> {
    let maximum = group.iter().fold(0.0, |maximum, &value| f64::from(value).abs().max(maximum));
    let mut scales = (-127..128).map(|exponent| 2f64.powi(exponent));
    let scale = scales.find(|scale| maximum <= scale * elements[elements.len() - 1]).unwrap();
    let round_value = |&value: &f32| {
        let quotient = f64::from(value).abs() / scale;
        let upper = elements.partition_point(|&element| element < quotient);
        let lower = upper.saturating_sub(1);
        let is_lower = (quotient - elements[lower], lower % 2) < (elements[upper] - quotient, upper % 2);
        ((elements[if is_lower { lower } else { upper }] * scale) as f32).copysign(value)
    };
    group.iter().map(round_value).collect()
}

/// Covers every exponent, with ties and their neighbors, zeros and subnormal values.
fn generate_values(random: &mut StdRng) -> Vec<f32> {
    let (max_exponent, exponent_span) = (random.random_range(0..231u32), random.random_range(1..24));
    let (max_zero_count, shift) = (random.random_range(0..24), random.random_range(0..24));
    let generate_value = |_| {
        let exponent = max_exponent.saturating_sub(random.random_range(0..exponent_span));
        let mantissa = random.random::<u32>() >> 9 >> max_zero_count << max_zero_count;
        let mantissa = mantissa.wrapping_add_signed(random.random_range(-3..=3) / 3) % (1 << 23);
        let magnitude = if exponent == 0 { mantissa >> shift } else { exponent << 23 | mantissa };
        f32::from_bits(random.random::<u32>() & SIGN_BIT | if random.random_bool(0.05) { 0 } else { magnitude })
    };
    (0..1 + (max_exponent + 13 * shift) % 100).map(generate_value).collect()
}

fn round_to_bytes(dtype: UpdateDtype, values: &[f32]) -> Vec<u8> {
    let mut bytes = bytemuck::cast_slice(values).to_vec();
    dtype.round_values(&mut bytes);
    bytes
}

#[test]
fn round_like_a_search_of_all_scales_and_elements() {
    let mut random = StdRng::seed_from_u64(1);
    for dtype in [UpdateDtype::Mxfp8, UpdateDtype::Mxfp4] {
        let elements = list_elements(dtype);
        for _ in 0..20_000 {
            let values = generate_values(&mut random);
            let expected: Vec<_> = values.chunks(32).flat_map(|group| round_by_search(&elements, group)).collect();
            assert_eq!(round_to_bytes(dtype, &values), bytemuck::cast_slice(&expected), "{dtype}: {values:?}");
        }
    }
}

#[test]
fn round_bf16_ties_to_even() {
    let cases = [(0x3f80_8000, 0x3f80_0000), (0x3f81_8000, 0x3f82_0000), (0x8000_8001, 0x8001_0000), (0x8000, 0u32)];
    for (bits, expected) in cases {
        assert_eq!(round_to_bytes(UpdateDtype::BF16, &[f32::from_bits(bits)]), expected.to_le_bytes(), "{bits:#x}");
    }
}

#[test]
fn keep_values_that_no_update_may_have() {
    let values = [f32::NAN, f32::from_bits(u32::MAX), f32::from_bits(0x7f80_0001), f32::NEG_INFINITY, f32::MAX];
    for (dtype, value) in NARROW_DTYPES.into_iter().flat_map(|dtype| values.map(|value| (dtype, value))) {
        let bytes = round_to_bytes(dtype, &[1.0, value]);
        assert_eq!(bytes, bytemuck::cast_slice(&[1.0, value]), "{dtype}");
        encode_spans(&bytes, [Span { dtype, byte_count: 8 }], &mut Vec::new());
    }
}

#[test]
fn decode_any_part_of_rounded_values_exactly() {
    let (mut random, mut encoded) = (StdRng::seed_from_u64(2), Vec::new());
    for dtype in NARROW_DTYPES.into_iter().cycle().take(60_000) {
        let part_count = if random.random_bool(0.01) { 60 } else { 1 };
        let values: Vec<_> = (0..part_count).flat_map(|_| generate_values(&mut random)).collect();
        let rounded = round_to_bytes(dtype, &values);
        let mut rounded_again = rounded.clone();
        dtype.round_values(&mut rounded_again);
        assert_eq!(rounded_again, rounded, "{dtype}");
        let start = 4 * random.random_range(0..rounded.len() / 4);
        let end = 4 * random.random_range(start / 4..=rounded.len() / 4);
        let boundary = start.next_multiple_of(GROUP_BYTES).min(end);
        let block = [&[1, 2, 3], &rounded[start..end]].concat();
        let spans = [(UpdateDtype::F32, 3), (dtype, boundary - start), (dtype, end - boundary)];
        let spans = spans.map(|(dtype, byte_count)| Span { dtype, byte_count });
        encode_spans(&block, spans.into_iter().filter(|span| span.byte_count > 0), &mut encoded);
        let mut decoded = vec![0xff; block.len()];
        decode_block(Codec::Narrow, &encoded, None, &mut decoded).unwrap();
        assert_eq!(decoded, block, "{dtype}");
    }
}

#[test]
fn decode_any_selection_of_rounded_values_exactly() {
    let (mut random, mut stored) = (StdRng::seed_from_u64(4), Vec::new());
    for dtype in NARROW_DTYPES.into_iter().cycle().take(600) {
        let mut values: Vec<_> = (0..200).flat_map(|_| generate_values(&mut random)).collect();
        let has_tiny_values = random.random_bool(0.3);
        values.retain(|value| has_tiny_values || *value == 0.0 || value.abs() > 1e-28);
        let (rounded, density) = (round_to_bytes(dtype, &values), random.random_range(0..=10) as f64 / 10.0);
        let block = &rounded[4 * random.random_range(0..GROUP_LENGTH)..];
        let head_bytes = GROUP_BYTES - (rounded.len() - block.len());
        encode_spans(
            block,
            [head_bytes, block.len() - head_bytes].map(|byte_count| Span { dtype, byte_count }),
            &mut stored,
        );
        // The mask may end before or after the block.
        let flags =
            Vec::from_iter((0..block.len() / 4 + random.random_range(0..80) - 40).map(|_| random.random_bool(density)));
        let mask = Vec::from_iter(
            flags.chunks(8).map(|flags| flags.iter().rfold(0, |byte, &flag| byte << 1 | u8::from(flag))),
        );
        let selected = Vec::from_iter(
            block.chunks(4).zip(&flags).filter(|(_, flag)| **flag).flat_map(|(value, _)| value.to_vec()),
        );
        let Some((encoded, decoded_length)) = select_lanes(&stored, &mask) else {
            assert!(selected.is_empty() || has_tiny_values && dtype != UpdateDtype::BF16, "{dtype}: density={density}");
            continue;
        };
        assert_eq!(decoded_length, selected.len(), "{dtype}");
        let mut decoded = vec![0xff; selected.len()];
        decode_block(Codec::Narrow, &encoded, None, &mut decoded).unwrap();
        assert_eq!(decoded, selected, "{dtype}");
        // Damage gives an error or other values, and no panic.
        for _ in 0..20 {
            let (mut damaged, index) = (encoded.clone(), random.random_range(0..encoded.len().min(100)));
            damaged[index] = random.random();
            let _ = decode_block(Codec::Narrow, &damaged, None, &mut decoded);
        }
    }
}

#[test]
fn compress_bf16_and_sparse_groups_without_loss() {
    let (mut random, mut plain) = (StdRng::seed_from_u64(6), Vec::new());
    for (dtype, density) in NARROW_DTYPES.into_iter().flat_map(|dtype| [1.0, 0.05].map(|density| (dtype, density))) {
        let mut draw_value = |_| if random.random_bool(density) { random.random_range(-1e-3..1e-3) } else { 0.0 };
        let block =
            [&[1, 2, 3], &round_to_bytes(dtype, &Vec::from_iter((0..20_001).map(&mut draw_value)))[..]].concat();
        let spans = [Span { dtype: UpdateDtype::F32, byte_count: 3 }, Span { dtype, byte_count: block.len() - 3 }];
        encode_spans(&block, spans, &mut plain);
        let encoded = compress_spans(&plain).unwrap_or(plain.clone());
        let is_compressible = dtype == UpdateDtype::BF16 || density < 1.0;
        assert_eq!(4 * encoded.len() < 3 * plain.len(), is_compressible, "{dtype}: density={density}");
        let mut decoded = vec![0xff; plain.len()];
        assert_eq!(decompress_spans(&encoded, block.len(), &mut decoded), Ok(plain.len()));
        assert!(decoded == plain, "{dtype}: density={density}");
        // Damage gives an error or other values, and no panic.
        for _ in 0..300 {
            let (mut damaged, index) = (encoded.clone(), random.random_range(0..40));
            damaged[index] = random.random();
            let _ = decompress_spans(&damaged, block.len(), &mut decoded);
        }
    }
}

#[test]
fn refuse_malformed_spans_and_decode_any_codes() {
    let mut random = StdRng::seed_from_u64(3);
    for dtype in NARROW_DTYPES {
        let (mut encoded, mut block) = (Vec::new(), [0; 200]);
        encode_spans(&block, [Span { dtype, byte_count: 200 }], &mut encoded);
        for (index, byte) in [
            (0, 4),
            (0, COMPRESSED_FLAG | 1),
            (0, RUNS_FLAG),
            (0, RUNS_FLAG | 2),
            (1, 199),
            (1, 196),
            (1, 204),
            (4, 255),
        ] {
            let mut damaged = encoded.clone();
            damaged[index] = byte;
            assert!(decode_block(Codec::Narrow, &damaged, None, &mut block).is_err(), "{dtype}: index={index}");
        }
        for length in (0..=encoded.len() + 1).filter(|&length| length != encoded.len()) {
            assert!(decode_block(Codec::Narrow, &[&encoded[..], &[0]].concat()[..length], None, &mut block).is_err());
        }
        for _ in 0..2000 {
            random.fill(&mut encoded[5..]);
            decode_block(Codec::Narrow, &encoded, None, &mut block).unwrap();
        }
    }
}
