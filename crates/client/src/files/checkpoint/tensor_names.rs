//! Finds the names of a model's tensors in the header of another save. No pickle is executed.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use crate::files::tensor_set::read_tensor_entries;

/// A pickle's names are searched in this many first bytes of a file, and an archive's in as many last ones.
const MAX_HEADER_BYTES: u64 = 8 << 20;
const PICKLE_SIGNATURE: &[u8] = b"\x80";
const ARCHIVE_SIGNATURE: &[u8] = b"PK\x03\x04";
const ARCHIVE_ENTRY_SIGNATURE: &[u8] = b"PK\x01\x02";
/// The offsets of a name's length and of the name in an entry of an archive's directory.
const ENTRY_LENGTH_OFFSET: usize = 28;
const ENTRY_NAME_OFFSET: usize = 46;

/// The last components of a model's tensor names. A save of one of its modules has those, under another prefix or none.
pub(super) struct LeafNames(HashSet<Vec<u8>>);

fn get_leaf_name(name: &[u8]) -> &[u8] {
    name.rsplit(|byte| b"./".contains(byte)).next().unwrap_or_default()
}

impl LeafNames {
    pub fn new(names: impl Iterator<Item = String>) -> Self {
        Self(names.map(|name| get_leaf_name(name.as_bytes()).into()).collect())
    }

    /// Returns whether `path` is a safetensors file, a pickle, or an archive of PyTorch or NumPy with such a name.
    pub fn are_in_file(&self, path: &Path) -> io::Result<bool> {
        if let Some(entries) = read_tensor_entries(path)? {
            return Ok(entries.iter().any(|entry| self.contains_name(entry.name.as_bytes())));
        }
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        (&file).take(ARCHIVE_SIGNATURE.len() as u64).read_to_end(&mut bytes)?;
        let is_archive = bytes == ARCHIVE_SIGNATURE;
        if !is_archive && !bytes.starts_with(PICKLE_SIGNATURE) {
            return Ok(false);
        }
        // The pickle is the first member of PyTorch's archive, and is not compressed.
        (&file).take(MAX_HEADER_BYTES).read_to_end(&mut bytes)?;
        if is_archive {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(MAX_HEADER_BYTES)))?;
            file.take(MAX_HEADER_BYTES).read_to_end(&mut bytes)?;
        }
        let suffixes = (0..bytes.len()).map(|offset| &bytes[offset..]);
        let mut names = suffixes.filter_map(|suffix| parse_pickled_string(suffix).or_else(|| parse_array_name(suffix)));
        Ok(names.any(|name| self.contains_name(name)))
    }

    fn contains_name(&self, name: &[u8]) -> bool {
        self.0.contains(get_leaf_name(name))
    }
}

/// Returns the string at the start of `bytes`: `BINUNICODE` and `BINPUT` or `LONG_BINPUT`, or `SHORT_BINUNICODE` and `MEMOIZE`.
fn parse_pickled_string(bytes: &[u8]) -> Option<&[u8]> {
    let ([b'X', length, 0, 0, 0, rest @ ..] | [0x8c, length, rest @ ..]) = bytes else { return None };
    let (string, rest) = rest.split_at_checked(usize::from(*length))?;
    (matches!(rest, [b'q' | b'r' | 0x94, ..]) && !string.is_empty()).then_some(string)
}

/// Returns the name of the NumPy array whose directory entry starts `bytes`.
fn parse_array_name(bytes: &[u8]) -> Option<&[u8]> {
    if !bytes.starts_with(ARCHIVE_ENTRY_SIGNATURE) {
        return None;
    }
    let length = u16::from_le_bytes(*bytes.get(ENTRY_LENGTH_OFFSET..)?.first_chunk()?);
    bytes.get(ENTRY_NAME_OFFSET..)?.get(..usize::from(length))?.strip_suffix(b".npy")
}
