//! Any bytes round-trip, and decoding any bytes or a changed encoding neither panics nor allocates by its content.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardfold_codec::{Codec, Format, decode_block, encode_block, encode_float28};

fuzz_target!(|input: (u8, u16, Vec<(u16, u8)>, &[u8])| {
    let (selector, block_bytes, changes, bytes) = input;
    let format = [Format::F32, Format::BF16, Format::F16][usize::from(selector) % 3];
    let reference: Vec<u8> = bytes.iter().map(|byte| byte & selector).collect();
    for reference in [None, Some(&reference[..])] {
        let (mut buffer, mut decoded) = (Vec::new(), vec![0; bytes.len()]);
        let (codec, encoded) = encode_block(bytes, format, reference, &mut buffer);
        decode_block(codec, encoded, reference, &mut decoded).unwrap();
        assert!(decoded == bytes && encoded.len() <= bytes.len());
        let mut changed = encoded.to_vec();
        for &(index, mask) in changes.iter().filter(|_| !encoded.is_empty()) {
            changed[usize::from(index) % encoded.len()] ^= mask;
        }
        let _ = decode_block(codec, &changed, reference, &mut decoded);
    }
    let (mut encoded, mut decoded) = (vec![0; bytes.len()], vec![0; bytes.len()]);
    if let Some(length) = encode_float28(bytes, &mut encoded) {
        decode_block(Codec::Float28, &encoded[..length], None, &mut decoded).unwrap();
        assert!(decoded == bytes);
    }
    let reference = vec![selector; block_bytes.into()];
    for codec in
        [Codec::Raw, Codec::Planes(format), Codec::Difference(format), Codec::Trimmed, Codec::Narrow, Codec::Float28]
    {
        let _ = decode_block(codec, bytes, Some(&reference), &mut reference.clone());
    }
});
