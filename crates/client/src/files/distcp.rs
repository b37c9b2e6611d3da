//! Recognizes a save in the default format of `torch.distributed.checkpoint`, which shardfold cannot read.
//!
//! Its metadata is a pickle with an object for each chunk of each rank. Unpickling that could exceed the client's memory
//! bound, so it is searched as a stream.

use std::collections::{BTreeSet, HashSet};
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use super::tensor_set::open_regular_file;

/// The opcode that follows each string, from pickle protocol 4 on.
const MEMOIZE_OPCODE: u8 = 0x94;
const MAX_PART_BYTES: u64 = 1 << 20;
/// The field after the flattened keys. It has their components, and so the names of an optimizer's parameters.
const END_OF_KEYS: &[u8] = b"\x0cplanner_data";

/// A save writes `.metadata` last, or `__RANK.metadata` with `use_collectives=False`.
pub(super) fn is_metadata_name(name: &str) -> bool {
    name.strip_suffix(".metadata").is_some_and(|stem| stem.is_empty() || stem.starts_with("__"))
}

/// Returns whether a key in the metadata at `path` is one of `tensor_names`, with or without a dotted prefix.
pub(super) fn has_any_tensor(path: &Path, tensor_names: &BTreeSet<String>) -> io::Result<bool> {
    let Some(file) = open_regular_file(path)? else { return Ok(false) };
    // A string of under 256 bytes follows its length.
    let list_suffixes = |name: &String| {
        [Some(b'.'), u8::try_from(name.len()).ok().filter(|&length| length != MEMOIZE_OPCODE)]
            .map(|previous_byte| [previous_byte.as_slice(), name.as_bytes()].concat())
    };
    let suffixes: HashSet<_> = tensor_names.iter().flat_map(list_suffixes).collect();
    let lengths: BTreeSet<_> = suffixes.iter().map(Vec::len).collect();
    let mut reader = BufReader::new(file);
    while let Some(part) = read_part(&mut reader)?.filter(|part| !part.ends_with(END_OF_KEYS)) {
        if lengths.range(..=part.len()).any(|length| suffixes.contains(&part[part.len() - length..])) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the bytes before the next `MEMOIZE_OPCODE`.
fn read_part(reader: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
    let mut part = Vec::new();
    reader.take(MAX_PART_BYTES).read_until(MEMOIZE_OPCODE, &mut part)?;
    Ok((part.pop() == Some(MEMOIZE_OPCODE)).then_some(part))
}
