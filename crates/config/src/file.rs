//! Reads and writes versioned TOML files that contain private keys.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardfold_core::error::{Error, ErrorCode, Result};

use crate::format_size;

/// The `format_version` of profiles and node configuration files.
pub const FORMAT_VERSION: u32 = 1;
/// An inventory of 1,024 aggregators has about 300 kB.
const MAX_TEXT_BYTES: u64 = 2_000_000;
const TEMPORARY_PREFIX: &str = ".tmp";
const TEMPORARY_SUFFIX_LENGTH: usize = 6;

/// Returns the error `cannot ACTION PATH: CAUSE`.
pub fn build_file_error(action: &str, path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::InvalidFile, format!("cannot {action} {}: {cause}", path.display()))
}

/// Returns `path` as one word of a shell command, which no program takes for an option.
pub fn quote_path(path: &Path) -> String {
    let text = path.to_string_lossy();
    let prefix = if text.starts_with('-') { "./" } else { "" };
    let quoted = shlex::Quoter::new().allow_nul(true).quote(&text).expect("every character is allowed");
    format!("{prefix}{quoted}")
}

/// Reads a profile, a configuration file or an inventory.
pub fn read_text(path: &Path) -> Result<String> {
    read_limited_text(path, MAX_TEXT_BYTES)
}

/// Reads a UTF-8 file of at most `max_bytes`. CRLF becomes LF, so that a certificate compares equal however its file was
/// saved.
pub fn read_limited_text(path: &Path, max_bytes: u64) -> Result<String> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(max_bytes + 1).read_to_end(&mut bytes));
    if read.map_err(|error| build_file_error("read", path, error))? as u64 > max_bytes {
        let cause = format!("it exceeds the limit of {} for this kind of file", format_size(max_bytes));
        return Err(build_file_error("read", path, cause));
    }
    let text = String::from_utf8(bytes).map_err(|_| build_file_error("read", path, "it is not UTF-8 text"))?;
    Ok(text.replace("\r\n", "\n"))
}

/// Parses `text`, the content of `path`. The error has a line number but no excerpt, which could be a private key.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let line_number =
            1 + text.bytes().take(error.span().map_or(0, |span| span.start)).filter(|byte| *byte == b'\n').count();
        build_file_error("parse", path, format!("line {line_number}: {}", error.message()))
    })
}

/// Replaces `path` atomically and durably with a file of mode 0600. An existing file keeps its owner and symlinks.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<()> {
    let target = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
    let directory = get_directory(&target);
    let write = || -> io::Result<()> {
        let mut file = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .rand_bytes(TEMPORARY_SUFFIX_LENGTH)
            .tempfile_in(directory)?;
        if let Ok(previous) = fs::metadata(&target) {
            fchown(&file, Some(previous.uid()), None)?;
        }
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(&target)?;
        sync_directory(directory)
    };
    write().map_err(|error| build_file_error("write", path, error))
}

/// Deletes what crashes during `write_private_file` have left in `directory`, which the caller has locked. A file that
/// cannot be deleted only takes space, so errors are ignored.
pub fn delete_temporary_files(directory: &Path) {
    let is_suffix =
        |text: &str| text.len() == TEMPORARY_SUFFIX_LENGTH && text.chars().all(|c| c.is_ascii_alphanumeric());
    for entry in fs::read_dir(directory).into_iter().flatten().map_while(io::Result::ok) {
        if entry.file_name().to_str().and_then(|name| name.strip_prefix(TEMPORARY_PREFIX)).is_some_and(is_suffix) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

/// Succeeds on the Lustre, NFS, SMB and FUSE mounts that have no `fsync` for a directory.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    match File::open(path)?.sync_all() {
        Err(error) if matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::InvalidInput) => Ok(()),
        synced => synced,
    }
}

pub(crate) fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Reads a TOML file whose `format_version` must be `FORMAT_VERSION`.
pub fn load_versioned<T: DeserializeOwned>(path: &Path) -> Result<T> {
    #[derive(Deserialize)]
    struct Header {
        format_version: u32,
    }
    let text = read_text(path)?;
    let Header { format_version } = parse_toml(path, &text)?;
    if format_version != FORMAT_VERSION {
        let cause = format!("format_version is {format_version}, but this release reads {FORMAT_VERSION}");
        return Err(build_file_error("load", path, cause));
    }
    parse_toml(path, &text)
}

/// Writes `value`, which has a `format_version`, as a private TOML file.
pub fn save_versioned(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = toml::to_string_pretty(value).map_err(|error| build_file_error("write", path, error))?;
    write_private_file(path, text.as_bytes())
}
