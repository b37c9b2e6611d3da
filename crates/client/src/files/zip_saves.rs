//! Recognizes a model's tensors in the files of `torch.save` and `numpy.savez`, whatever their names. Most are zip archives.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;

use zip::ZipArchive;
use zip::result::{ZipError, ZipResult};

use super::checkpoint::iterate_name_suffixes;
use super::shapes::{ModelShapes, SaveKind};
use super::tensor_set::open_regular_file;

const EXTENSIONS: [&str; 6] = [".bin", ".pt", ".pth", ".ckpt", ".tar", ".npz"];
/// The pickle has about 100 bytes for each tensor, and none of their values.
const MAX_PICKLE_BYTES: u64 = 64 << 20;
/// The part that is searched of a file in which values follow the pickle: an incomplete archive, or the legacy format.
const MAX_UNDELIMITED_BYTES: u64 = 4 << 20;
/// Has the first member's name. It is all that is searched of a file of `pickle.dump`, which is more often a data set.
const PREFIX_BYTES: u64 = 4 << 10;
/// The number that the format before PyTorch 1.6 pickles first.
const LEGACY_MAGIC: &[u8] = b"\x6c\xfc\x9c\x46\xf9\x20\x6a\xa8\x50\x19";
const MAX_KEY_BYTES: usize = 4096;
/// The names of functions and the description of the storage are between a tensor's key and its shape.
const MAX_SHAPE_DISTANCE: usize = 512;
const MAX_DIMENSION_COUNT: usize = 64;
/// Attributes of every `torch.nn.Module`.
const MODULE_ATTRIBUTES: [&str; 2] = ["_parameters", "_modules"];
/// `ZipArchive` takes about 230 bytes for each member. An archive with more is taken for a data set.
const MAX_MEMBER_COUNT: u64 = 250_000;

pub(super) fn has_archive_extension(name: &str) -> bool {
    EXTENSIONS.iter().any(|extension| name.ends_with(extension))
}

/// Returns whether the file at `path` has a tensor with one of `tensor_names`. A pickle's key may have a dotted prefix.
/// A pickle also counts if it has `shapes` under other names, or the model as a module.
pub(super) fn has_any_tensor(path: &Path, tensor_names: &BTreeSet<String>, shapes: &ModelShapes) -> io::Result<bool> {
    let Some(mut file) = open_regular_file(path)? else { return Ok(false) };
    let prefix = read_bytes(&file, PREFIX_BYTES)?;
    if let Some(first_name) = parse_first_member_name(&prefix) {
        let is_torch_save = first_name.ends_with("/data.pkl");
        if !(is_torch_save || first_name.ends_with(".npy") || has_archive_extension(&path.to_string_lossy())) {
            return Ok(false);
        }
        match search_archive(&file, tensor_names, shapes) {
            Ok(has_tensor) => return Ok(has_tensor),
            Err(ZipError::Io(error)) if error.raw_os_error().is_some() => return Err(error),
            Err(_) if is_torch_save => {}
            Err(_) => return Ok(is_model_array(first_name, tensor_names)),
        }
    } else if !matches!(prefix[..], [0x80, 2..=5, ..]) {
        return Ok(false);
    } else if !prefix.windows(LEGACY_MAGIC.len()).take(16).any(|bytes| bytes == LEGACY_MAGIC) {
        return Ok(search_pickle(&prefix, tensor_names, shapes));
    } else {
        let mut bytes = prefix;
        // Doubling keeps a data set's values unread.
        loop {
            if let Some(end) = find_legacy_pickle_end(&bytes) {
                return Ok(search_pickle(&bytes[..end], tensor_names, shapes));
            }
            let byte_count = bytes.len() as u64;
            if (&file).take(byte_count.min(MAX_UNDELIMITED_BYTES.saturating_sub(byte_count))).read_to_end(&mut bytes)?
                == 0
            {
                return Ok(search_pickle(&bytes, tensor_names, shapes));
            }
        }
    }
    file.rewind()?;
    Ok(search_pickle(&read_bytes(file, MAX_UNDELIMITED_BYTES)?, tensor_names, shapes))
}

/// The saved object is the fourth of the legacy format's pickles. Each ends with `STOP`, and starts with the same `PROTO`.
fn find_legacy_pickle_end(bytes: &[u8]) -> Option<usize> {
    let boundary = [b'.', bytes[0], bytes[1]];
    // The integer 163,886 has the same bytes and then a zero, which is no opcode.
    let is_boundary = |window: &[u8]| window.starts_with(&boundary) && window[boundary.len()] != 0;
    let windows = bytes.windows(boundary.len() + 1).enumerate();
    windows.filter(|(_, window)| is_boundary(window)).nth(3).map(|(offset, _)| offset)
}

fn read_bytes(reader: impl Read, max_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(max_bytes).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Parses the local header with which an archive starts.
fn parse_first_member_name(prefix: &[u8]) -> Option<&str> {
    let length = u16::from_le_bytes(*prefix.strip_prefix(b"PK\x03\x04")?.get(22..)?.first_chunk()?);
    Some(std::str::from_utf8(prefix.get(30..)?.get(..length.into())?).unwrap_or_default())
}

fn is_model_array(member_name: &str, tensor_names: &BTreeSet<String>) -> bool {
    member_name.strip_suffix(".npy").is_some_and(|name| tensor_names.contains(name))
}

fn search_archive(file: &File, tensor_names: &BTreeSet<String>, shapes: &ModelShapes) -> ZipResult<bool> {
    if read_zip64_member_count(file) > Some(MAX_MEMBER_COUNT) {
        return Ok(false);
    }
    let mut archive = ZipArchive::new(BufReader::new(file))?;
    for index in 0..archive.len() {
        let member = archive.by_index(index)?;
        let name = String::from_utf8_lossy(member.name_raw()).into_owned();
        if name.ends_with("/data.pkl") {
            return Ok(search_pickle(&read_bytes(member, MAX_PICKLE_BYTES)?, tensor_names, shapes));
        } else if is_model_array(&name, tensor_names) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn search_pickle(pickle: &[u8], tensor_names: &BTreeSet<String>, shapes: &ModelShapes) -> bool {
    let mut shape_matches = shapes.start_matching(SaveKind::Other);
    for (key, tensor) in iterate_strings(pickle).filter(|(_, value)| is_tensor(value)) {
        if iterate_name_suffixes(key).any(|suffix| tensor_names.contains(suffix)) {
            return true;
        } else if let Some(shape) = parse_shape(tensor) {
            shape_matches.add_tensor(key, shape);
        }
    }
    shape_matches.is_model() || has_module(pickle, tensor_names)
}

/// Reads the record that precedes the last 42 bytes of an archive with over 65,535 members and no comment.
fn read_zip64_member_count(file: &File) -> Option<u64> {
    let mut record = [0; 56];
    file.read_exact_at(&mut record, file.metadata().ok()?.len().checked_sub(56 + 42)?).ok()?;
    Some(u64::from_le_bytes(*record[32..].first_chunk()?)).filter(|_| record.starts_with(b"PK\x06\x06"))
}

/// Yields each string with the bytes after it.
fn iterate_strings(pickle: &[u8]) -> impl Iterator<Item = (&str, &[u8])> {
    (0..pickle.len()).filter_map(|offset| parse_string(&pickle[offset..]))
}

/// Parses a `BINUNICODE`, or from protocol 4 on a `SHORT_BINUNICODE`. `torch.save` writes protocol 2 by default.
fn parse_string(bytes: &[u8]) -> Option<(&str, &[u8])> {
    let (length, rest) = match bytes {
        [b'X', rest @ ..] => {
            rest.split_first_chunk().map(|(length, rest)| (u32::from_le_bytes(*length) as usize, rest))?
        }
        [0x8c, length, rest @ ..] => (usize::from(*length), rest),
        _ => return None,
    };
    let (text, rest) = rest.split_at_checked(length).filter(|_| length <= MAX_KEY_BYTES)?;
    let value = skip_binput(rest)?;
    Some((std::str::from_utf8(text).ok()?, value))
}

/// Skips a `BINPUT`, or the `MEMOIZE` that replaces it from protocol 4 on.
fn skip_binput(bytes: &[u8]) -> Option<&[u8]> {
    let ([b'q', _, rest @ ..] | [b'r', _, _, _, _, rest @ ..] | [0x94, rest @ ..]) = bytes else { return None };
    Some(rest)
}

/// Returns whether `value` starts with a tensor. In an optimizer's state, a dict follows each name.
///
/// A tensor starts with the function that rebuilds it, as a `GLOBAL` or a `BINGET`, and the `MARK` of its arguments.
fn is_tensor(value: &[u8]) -> bool {
    fn skip_binget(bytes: &[u8]) -> Option<&[u8]> {
        let ([b'h', _, rest @ ..] | [b'j', _, _, _, _, rest @ ..]) = bytes else { return None };
        Some(rest)
    }
    // A `Parameter` has two functions.
    let mut functions = std::iter::successors(skip_binget(value), |rest| skip_binget(rest)).take(2);
    // From protocol 4 on, the names of the module and of the function are separate strings.
    let is_named = parse_string(skip_binget(value).unwrap_or(value))
        .is_some_and(|(name, _)| name.starts_with("torch._") || name.starts_with("_rebuild_"));
    is_named || value.starts_with(b"ctorch._") || functions.any(|rest| rest.starts_with(b"("))
}

/// A tensor's arguments are its storage, as a `TUPLE`, a `BINPUT` and a `BINPERSID`, then an offset, and then the shape.
fn parse_shape(tensor: &[u8]) -> Option<Vec<u64>> {
    let (_, rest) = (0..tensor.len().min(MAX_SHAPE_DISTANCE))
        .find_map(|offset| parse_integer(skip_binput(tensor[offset..].strip_prefix(b"t")?)?.strip_prefix(b"Q")?))?;
    // A tuple of over three items starts with a `MARK`.
    let first = parse_integer(rest.strip_prefix(b"(").unwrap_or(rest));
    let sizes = std::iter::successors(first, |(_, rest)| parse_integer(rest));
    Some(sizes.map(|(size, _)| size).take(MAX_DIMENSION_COUNT).collect())
}

/// Parses a `BININT1`, `BININT2`, `BININT` or `LONG1` that is not negative.
fn parse_integer(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (digits, rest) = match bytes {
        [b'K', rest @ ..] => rest.split_at_checked(1)?,
        [b'M', rest @ ..] => rest.split_at_checked(2)?,
        [b'J', rest @ ..] => rest.split_at_checked(4)?,
        [0x8a, length @ ..=8, rest @ ..] => rest.split_at_checked(usize::from(*length))?,
        _ => return None,
    };
    Some((digits.iter().rfold(0, |value, &digit| value << 8 | u64::from(digit)), rest))
}

/// A pickled module has each component of a name as a string of its own, and later occurrences as references to it.
fn has_module(pickle: &[u8], tensor_names: &BTreeSet<String>) -> bool {
    let iterate_texts = || iterate_strings(pickle).map(|(text, _)| text);
    if !MODULE_ATTRIBUTES.iter().all(|attribute| iterate_texts().any(|text| text == *attribute)) {
        return false;
    }
    let mut missing_components: HashSet<_> = tensor_names.iter().flat_map(|name| name.split('.')).collect();
    for text in iterate_texts() {
        missing_components.remove(text);
    }
    tensor_names.iter().any(|name| name.split('.').all(|component| !missing_components.contains(component)))
}

#[cfg(test)]
mod tests {
    #[test]
    fn find_the_end_of_a_legacy_pickle_behind_an_integer_that_resembles_it() {
        let bytes = b"\x80\x02N.\x80\x02N.\x80\x02N.\x80\x02J.\x80\x02\x00.\x80\x02].";
        assert_eq!(super::find_legacy_pickle_end(bytes), Some(19));
    }
}
