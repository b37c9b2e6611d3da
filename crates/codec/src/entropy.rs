//! One stream of bytes: a `u32` length, then a zstd frame of Huffman-coded literals or, at full length, the bytes.

use std::cell::RefCell;

use zstd_safe::{CCtx, CParameter, DCtx, ParamSwitch};

use crate::{DecodeError, append_prefixed_bytes, take_prefixed_bytes};

/// Makes zstd skip nearly all of its search for matches, which floats do not have.
const HUFFMAN_ONLY_LEVEL: i32 = -10_000;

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

pub(crate) fn append_stream(stream: &[u8], output: &mut Vec<u8>) {
    append_prefixed_bytes(output, |output| {
        let start = output.len();
        output.resize(start + stream.len().saturating_sub(1), 0);
        match COMPRESSOR.with_borrow_mut(|compressor| compressor.compress2(&mut output[start..], stream)) {
            Ok(byte_count) => output.truncate(start + byte_count),
            Err(_) => {
                output.truncate(start);
                output.extend_from_slice(stream);
            }
        }
    });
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
