use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const FORMATS: [Format; 3] = [Format::F32, Format::BF16, Format::F16];

fn generate_weights(generator: &mut StdRng, base: &[f32], scale: f32) -> Vec<f32> {
    let mut sample = || (0..4).map(|_| generator.random_range(-1.0..1.0f64)).sum::<f64>() as f32;
    base.iter().map(|value| value + scale * sample()).collect()
}

fn convert_to_bytes(values: &[f32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

fn subtract_base(weights: &[f32], base: &[f32]) -> Vec<f32> {
    weights.iter().zip(base).map(|(weight, base)| weight - base).collect()
}

/// Returns the encoded size over the original size.
fn check_round_trip(block: &[u8], format: Format, reference: Option<&[u8]>) -> f64 {
    let (mut buffer, mut decoded) = (Vec::new(), vec![0xAA; block.len()]);
    let (codec, encoded) = encode_block(block, format, reference, &mut buffer);
    decode_block(codec, encoded, reference, &mut decoded).unwrap();
    assert!(decoded == block && encoded.len() <= block.len(), "{codec:?}, {} bytes", block.len());
    encoded.len() as f64 / block.len() as f64
}

#[test]
fn restore_any_bytes_of_any_length() {
    let mut generator = StdRng::seed_from_u64(1);
    for length in (0..70).chain([2047, 2048, 2049, 4099, 70_001, 1 << 20]) {
        for changed_fraction in [0.0, 0.05, 0.4, 1.0] {
            let edge_bytes = [0x00, 0x01, 0x7F, 0x80, 0xFF];
            let reference: Vec<u8> = (0..length).map(|_| edge_bytes[generator.random_range(0..5)]).collect();
            let change = |&byte| if generator.random_bool(changed_fraction) { generator.random() } else { byte };
            let block: Vec<u8> = reference.iter().map(change).collect();
            for format in FORMATS {
                check_round_trip(&block, format, None);
                check_round_trip(&block, format, Some(&reference));
            }
        }
    }
}

#[test]
fn compress_weights_alone_and_against_their_base() {
    let mut generator = StdRng::seed_from_u64(2);
    let base = generate_weights(&mut generator, &[0.0; 1 << 14], 0.1);
    let trained = convert_to_bytes(&generate_weights(&mut generator, &base, 1e-4));
    assert!(check_round_trip(&trained, Format::F32, None) < 0.85);
    assert!(check_round_trip(&trained, Format::F32, Some(&convert_to_bytes(&base))) < 0.6);
    assert!(check_round_trip(&trained, Format::F32, Some(&trained)) < 0.01);
    let deltas = convert_to_bytes(&generate_weights(&mut generator, &[0.0; 1 << 14], 1e-4));
    assert_eq!(encode_block(&deltas, Format::F32, Some(&trained), &mut Vec::new()).0, Codec::Planes(Format::F32));
}

#[test]
fn keep_special_values_among_deltas_and_differences() {
    let mut generator = StdRng::seed_from_u64(4);
    for (value_count, scale) in [(100_003, 0.1), (100_001, 1e-33), (100_002, 1e37)] {
        let base = generate_weights(&mut generator, &vec![0.0; value_count], scale);
        let trained = generate_weights(&mut generator, &base, scale / 1000.0);
        let base_bytes = convert_to_bytes(&base);
        for (mut values, reference, expected) in [
            (subtract_base(&trained, &base), None, Codec::Trimmed),
            (trained, Some(&base_bytes[..]), Codec::Difference(Format::F32)),
        ] {
            // Every sign and exponent, with an empty mantissa and with any count of trailing zeros.
            for (index, value) in (0u32..1024).zip(&mut values[1..]) {
                let mantissa = (index % 2 * (generator.random::<u32>() << generator.random_range(0..23))) % (1 << 23);
                *value = f32::from_bits((index / 2) << 23 | mantissa);
            }
            let block = convert_to_bytes(&values);
            assert_eq!(encode_block(&block, Format::F32, reference, &mut Vec::new()).0, expected, "scale={scale}");
            assert!(check_round_trip(&block, Format::F32, reference) < 0.6);
        }
    }
}

#[test]
fn refuse_truncated_and_extended_encodings_and_survive_changed_ones() {
    let mut generator = StdRng::seed_from_u64(3);
    let base = generate_weights(&mut generator, &[0.0; 1500], 0.1);
    let trained = generate_weights(&mut generator, &base, 1e-4);
    let [deltas, trained, base] =
        [subtract_base(&trained, &base), trained, base].map(|values| convert_to_bytes(&values));
    let (mut block, mut buffer) = (trained.clone(), Vec::new());
    for (original, reference) in [(&deltas, None), (&trained, None), (&trained, Some(&base[..]))] {
        let (codec, encoded) = encode_block(original, Format::F32, reference, &mut buffer);
        assert_ne!(codec, Codec::Raw);
        assert!(decode_block(codec, &[encoded, &[0]].concat(), reference, &mut block).is_err());
        assert!(decode_block(codec, encoded, reference, &mut block[..1000]).is_err());
        for index in 0..encoded.len() {
            assert!(decode_block(codec, &encoded[..index], reference, &mut block).is_err());
            let mut changed = encoded.to_vec();
            changed[index] ^= 1 << (index % 8);
            let _ = decode_block(codec, &changed, reference, &mut block);
        }
    }
}
