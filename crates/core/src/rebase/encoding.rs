//! The compressed form of a summary. It has about 3 bytes a lane for model weights. journal/summary-space.md has the sizes.

use shardfold_codec::{Codec, Format, decode_block, encode_block};

use super::lane::INCREMENT_SHIFT;

/// What `encode_block` can choose for the words and the exponents.
const CODECS: [Codec; 4] = [Codec::Raw, Codec::Planes(Format::F32), Codec::Planes(Format::BF16), Codec::Trimmed];
const HEADER_BYTES: usize = 5;

/// Returns the words and then the exponents, each after its index in `CODECS` and its length. `words` is unchanged afterwards.
pub fn encode_summary(words: &mut [u32], exponents: &[u8]) -> Vec<u8> {
    let (mut word_buffer, mut exponent_buffer) = (Vec::new(), Vec::new());
    // The increment's low 16 bits are uniform. In bytes of their own, the codec copies them.
    words.iter_mut().for_each(|word| *word = word.rotate_right(INCREMENT_SHIFT));
    let parts = [
        encode_block(bytemuck::cast_slice(words), Format::F32, None, &mut word_buffer),
        encode_block(exponents, Format::BF16, None, &mut exponent_buffer),
    ];
    let mut encoded = Vec::with_capacity(2 * HEADER_BYTES + parts[0].1.len() + parts[1].1.len());
    for (codec, bytes) in parts {
        encoded.push(CODECS.iter().position(|other| *other == codec).expect("no block has a reference") as u8);
        encoded.extend((bytes.len() as u32).to_le_bytes());
        encoded.extend_from_slice(bytes);
    }
    words.iter_mut().for_each(|word| *word = word.rotate_left(INCREMENT_SHIFT));
    encoded
}

/// `encoded` may end with padding. Corrupt bytes give `None` or a wrong summary, so the caller compares a checksum.
pub fn decode_summary(mut encoded: &[u8], words: &mut [u32], exponents: &mut [u8]) -> Option<()> {
    for output in [bytemuck::cast_slice_mut(words), exponents] {
        let (&[codec_index, length @ ..], mut rest) = encoded.split_first_chunk::<HEADER_BYTES>()?;
        let bytes = rest.split_off(..u32::from_le_bytes(length) as usize)?;
        decode_block(*CODECS.get(usize::from(codec_index))?, bytes, None, output).ok()?;
        encoded = rest;
    }
    words.iter_mut().for_each(|word| *word = word.rotate_left(INCREMENT_SHIFT));
    Some(())
}
