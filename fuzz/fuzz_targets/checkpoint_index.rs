//! An accepted index names no shard outside its directory.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardfold_client::files::formats::parse_index;

fuzz_target!(|input: &[u8]| {
    for shard_name in parse_index(input).unwrap_or_default().weight_map.values() {
        assert!(!shard_name.starts_with('/') && shard_name.split('/').all(|part| part != ".."));
    }
});
