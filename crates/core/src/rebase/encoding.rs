//! The compressed form of a summary. It has about 3 bytes a lane for model weights. journal/summary-space.md has the sizes.

use std::cell::RefCell;

use shardfold_codec::{Codec, Format, decode_block, encode_block};

/// What `encode_block` can choose for the words and the exponents.
const CODECS: [Codec; 4] = [Codec::Raw, Codec::Planes(Format::F32), Codec::Planes(Format::BF16), Codec::Trimmed];
const HEADER_BYTES: usize = 5;

thread_local! {
    /// The codec's outputs, which stay in the core's cache.
    static BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::default();
}

/// Calls `store_parts` with the parts of the encoding: the words and then the exponents, each after its index in `CODECS`
/// and its length.
pub fn encode_summary<T>(words: &[u32], exponents: &[u8], store_parts: impl FnOnce([&[u8]; 4]) -> T) -> T {
    let build_header = |(codec, bytes): (Codec, &[u8])| {
        let mut header = [0; HEADER_BYTES];
        header[0] = CODECS.iter().position(|other| *other == codec).expect("no block has a reference") as u8;
        header[1..].copy_from_slice(&(bytes.len() as u32).to_le_bytes());
        header
    };
    BUFFERS.with_borrow_mut(|[word_buffer, exponent_buffer]| {
        let words = encode_block(bytemuck::cast_slice(words), Format::F32, None, word_buffer);
        let exponents = encode_block(exponents, Format::BF16, None, exponent_buffer);
        store_parts([&build_header(words), words.1, &build_header(exponents), exponents.1])
    })
}

/// `encoded` may end with padding. Corrupt bytes give `None` or a wrong summary, so the caller compares a checksum.
pub fn decode_summary(mut encoded: &[u8], words: &mut [u32], exponents: &mut [u8]) -> Option<()> {
    for output in [bytemuck::cast_slice_mut(words), exponents] {
        let (&[codec_index, length @ ..], mut rest) = encoded.split_first_chunk::<HEADER_BYTES>()?;
        let bytes = rest.split_off(..u32::from_le_bytes(length) as usize)?;
        decode_block(*CODECS.get(usize::from(codec_index))?, bytes, None, output).ok()?;
        encoded = rest;
    }
    Some(())
}
