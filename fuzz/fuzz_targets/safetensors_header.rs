//! The tensors of an accepted header cover the file's data exactly.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardfold_client::files::formats::parse_safetensors_header;

fuzz_target!(|input: &[u8]| {
    let _ = parse_safetensors_header(input, input.len() as u64);
    // The same input as the JSON of a file with 16 data bytes, so that mutations need not fix the length prefix.
    let prefix = [&(input.len() as u64).to_le_bytes(), input].concat();
    let (mut offset, file_bytes) = (prefix.len() as u64, prefix.len() as u64 + 16);
    let Ok(mut header) = parse_safetensors_header(&prefix, file_bytes) else { return };
    header.tensors.sort_by_key(|tensor| (tensor.offset, tensor.byte_count));
    for tensor in &header.tensors {
        assert_eq!(tensor.offset, offset);
        offset += tensor.byte_count;
    }
    assert_eq!(offset, file_bytes);
});
