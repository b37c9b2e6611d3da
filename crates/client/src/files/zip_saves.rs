//! Recognizes a model's tensors in the zip archives of `torch.save` and `numpy.savez`, whatever their file names.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use zip::ZipArchive;

use super::checkpoint::iterate_name_suffixes;

const EXTENSIONS: [&str; 6] = [".bin", ".pt", ".pth", ".ckpt", ".tar", ".npz"];
/// The pickle has about 100 bytes for each tensor, and none of their values.
const MAX_PICKLE_BYTES: u64 = 64 << 20;
const MAX_KEY_BYTES: usize = 4096;
/// `ZipArchive` takes about 230 bytes for each member. An archive with more is taken for a data set.
const MAX_MEMBER_COUNT: u64 = 250_000;

pub(super) fn has_archive_extension(name: &str) -> bool {
    EXTENSIONS.iter().any(|extension| name.ends_with(extension))
}

/// Returns whether the file at `path` has a tensor with one of `tensor_names`. A pickle's key may have a dotted prefix.
pub(super) fn has_any_tensor(path: &Path, tensor_names: &BTreeSet<String>) -> bool {
    let search_archive = || {
        let file = File::open(path).ok().filter(|file| read_zip64_member_count(file) <= Some(MAX_MEMBER_COUNT))?;
        let mut archive = ZipArchive::new(BufReader::new(file)).ok()?;
        for index in 0..archive.len() {
            let member = archive.by_index(index).ok()?;
            let name = String::from_utf8_lossy(member.name_raw()).into_owned();
            if name.ends_with("/data.pkl") {
                let mut pickle = Vec::new();
                member.take(MAX_PICKLE_BYTES).read_to_end(&mut pickle).ok()?;
                let keys = (0..pickle.len()).filter_map(|offset| parse_tensor_key(&pickle[offset..]));
                return Some(keys.flat_map(iterate_name_suffixes).any(|suffix| tensor_names.contains(suffix)));
            } else if name.strip_suffix(".npy").is_some_and(|name| tensor_names.contains(name)) {
                return Some(true);
            }
        }
        None
    };
    path.is_file() && search_archive() == Some(true)
}

/// Reads the record that precedes the last 42 bytes of an archive with over 65,535 members and no comment.
fn read_zip64_member_count(file: &File) -> Option<u64> {
    let mut record = [0; 56];
    file.read_exact_at(&mut record, file.metadata().ok()?.len().checked_sub(56 + 42)?).ok()?;
    Some(u64::from_le_bytes(*record[32..].first_chunk()?)).filter(|_| record.starts_with(b"PK\x06\x06"))
}

/// Returns the string at the start of `pickle` if a tensor follows it. In an optimizer's state, a dict follows each name.
///
/// `torch.save` writes protocol 2: `BINUNICODE` and `BINPUT`, the function that rebuilds the tensor as a `GLOBAL` or a
/// `BINGET`, and the `MARK` of its arguments.
fn parse_tensor_key(pickle: &[u8]) -> Option<&str> {
    let (length, rest) = pickle.strip_prefix(b"X")?.split_first_chunk()?;
    let length = Some(u32::from_le_bytes(*length) as usize).filter(|&length| length <= MAX_KEY_BYTES)?;
    let (key, [b'q', _, value @ ..] | [b'r', _, _, _, _, value @ ..]) = rest.split_at_checked(length)? else {
        return None;
    };
    fn skip_binget(bytes: &[u8]) -> Option<&[u8]> {
        let ([b'h', _, rest @ ..] | [b'j', _, _, _, _, rest @ ..]) = bytes else { return None };
        Some(rest)
    }
    // A `Parameter` has two functions.
    let mut functions = std::iter::successors(skip_binget(value), |rest| skip_binget(rest)).take(2);
    let is_tensor = value.starts_with(b"ctorch._") || functions.any(|rest| rest.starts_with(b"("));
    std::str::from_utf8(key).ok().filter(|_| is_tensor)
}
