//! Recognizes a save in the default format of `torch.distributed.checkpoint`, which shardfold cannot read.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io::Read;
use std::path::Path;

/// A pickle that starts with the saved keys. It is written last.
pub(super) const METADATA_NAME: &str = ".metadata";
const MAX_READ_BYTES: u64 = 32 << 20;
/// The opcode that follows each string, from pickle protocol 4 on.
const MEMOIZE_OPCODE: u8 = 0x94;
const OPTIMIZER_KEY: &[u8] = b"param_groups";

/// Returns whether the save in `directory` has one of `tensor_names`, under any prefix.
pub(super) fn has_any_tensor(directory: &Path, tensor_names: &BTreeSet<String>) -> bool {
    let (path, mut bytes) = (directory.join(METADATA_NAME), Vec::new());
    if !path.is_file() || File::open(path).and_then(|file| file.take(MAX_READ_BYTES).read_to_end(&mut bytes)).is_err() {
        return false;
    }
    let mut parts = bytes.split(|&byte| byte == MEMOIZE_OPCODE);
    // An optimizer's state has each parameter's name as a string of its own, but never at the end of a dotted key.
    let separator: &[u8] = if parts.clone().any(|part| part.ends_with(OPTIMIZER_KEY)) { b"." } else { b"" };
    let suffixes: HashSet<_> = tensor_names.iter().map(|name| [separator, name.as_bytes()].concat()).collect();
    let lengths: BTreeSet<_> = suffixes.iter().map(Vec::len).collect();
    parts.any(|part| lengths.range(..=part.len()).any(|length| suffixes.contains(&part[part.len() - length..])))
}
