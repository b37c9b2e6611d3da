//! The vector of an accepted header is the file's data.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardfold_client::files::formats::parse_npy_header;

fuzz_target!(|input: &[u8]| {
    let _ = parse_npy_header(input, input.len() as u64);
    // The same input as the dictionary of a file with 16 data bytes.
    let prefix = [b"\x93NUMPY\x02\x00".as_slice(), &(input.len() as u32).to_le_bytes(), input].concat();
    let Ok(header) = parse_npy_header(&prefix, prefix.len() as u64 + 16) else { return };
    let [tensor] = &header.tensors[..] else { panic!("a .npy file has one tensor") };
    assert_eq!((tensor.offset, tensor.byte_count), (prefix.len() as u64, 16));
});
