//! One stream of bytes: a `u32` length, then a zstd frame of Huffman-coded literals or, at full length, the bytes.

use std::cell::RefCell;

use zstd_safe::{CCtx, CParameter, DCtx, ParamSwitch};

use crate::{DecodeError, take_prefixed_bytes};

/// Makes zstd skip nearly all of its search for matches, which floats do not have.
const HUFFMAN_ONLY_LEVEL: i32 = -10_000;
const SAMPLE_COUNT: usize = 512;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(create_compressor());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

fn create_compressor() -> CCtx<'static> {
    let mut context = CCtx::create();
    for parameter in
        [CParameter::CompressionLevel(HUFFMAN_ONLY_LEVEL), CParameter::LiteralCompressionMode(ParamSwitch::Enable)]
    {
        context.set_parameter(parameter).expect("zstd has this parameter");
    }
    context
}

/// Returns whether sampled bytes are equal 1.25 times as often as uniform ones. Low mantissa bytes are not, and coding
/// them would triple the time for no gain.
fn is_compressible(stream: &[u8]) -> bool {
    let mut counts = [0; 256];
    let samples = stream.iter().step_by((stream.len() / SAMPLE_COUNT) | 1);
    let pair_count = samples.len() * samples.len().saturating_sub(1) / 2;
    let mut equal_pair_count = 0;
    for &byte in samples {
        equal_pair_count += counts[usize::from(byte)];
        counts[usize::from(byte)] += 1;
    }
    equal_pair_count * 256 * 4 > pair_count * 5
}

pub(crate) fn append_stream(stream: &[u8], output: &mut Vec<u8>) {
    output.extend([0; 4]);
    let start = output.len();
    let compressed_bytes = is_compressible(stream).then(|| {
        output.resize(start + stream.len() - 1, 0);
        COMPRESSOR.with_borrow_mut(|compressor| compressor.compress2(&mut output[start..], stream))
    });
    if let Some(Ok(byte_count)) = compressed_bytes {
        output.truncate(start + byte_count);
    } else {
        output.truncate(start);
        output.extend_from_slice(stream);
    }
    let length = (output.len() - start) as u32;
    output[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Returns the next stream, which has the length of `scratch`.
pub(crate) fn take_stream<'a: 'b, 'b>(encoded: &mut &'a [u8], scratch: &'b mut [u8]) -> Result<&'b [u8], DecodeError> {
    let bytes = take_prefixed_bytes(encoded)?;
    if bytes.len() == scratch.len() {
        return Ok(bytes);
    }
    match DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(scratch, bytes)) {
        Ok(byte_count) if byte_count == scratch.len() => Ok(scratch),
        _ => Err(DecodeError("a stream does not decompress to its length")),
    }
}
