//! The directory `metadata/`: `head`, `configuration`, `round-N` and `actions-N`. Every function here blocks.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use shardfold_core::digest::Digest;
use shardfold_core::ids::RoundSet;
use shardfold_core::protocol::metadata::{DeltaPiece, MetadataChunk, MetadataHead, MetadataPart};
use tempfile::{NamedTempFile, TempPath};

use crate::buffer::PAGE_BYTES;
use crate::store::{DataDirectory, is_unreadable};

const HEAD_FILE: &str = "head";
const ROUND_PREFIX: &str = "round-";
const ACTIONS_PREFIX: &str = "actions-";
/// A file with a corrupt inode can be neither replaced nor deleted, so its successor has this prefix.
const SPARE_PREFIX: &str = "spare-";
const TEMPORARY_PREFIX: &str = ".tmp";
/// A stored part is copied to its successor, and synced, in steps of about this size.
const COPY_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct MetadataFiles {
    path: PathBuf,
    directory: Arc<DataDirectory>,
}

impl MetadataFiles {
    pub fn new(directory: &Arc<DataDirectory>) -> Self {
        Self { path: directory.metadata_path.clone(), directory: directory.clone() }
    }

    /// Returns the head, unless it is missing or damaged, and the rounds and the pages of actions that have a file.
    pub fn open_directory(&self) -> io::Result<(Option<MetadataHead>, [RoundSet; 2])> {
        fs::create_dir_all(&self.path)?;
        File::open(self.path.join(".."))?.sync_all()?;
        let mut records = <[RoundSet; 2]>::default();
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            self.directory.metadata_bytes.fetch_add(measure_file_bytes(&path), Ordering::Relaxed);
            match path.file_name().and_then(|name| name.to_str()).unwrap_or_default() {
                _ if File::open(&path).is_err_and(|error| is_unreadable(&error)) => {
                    tracing::warn!(?path, "ignoring an unreadable file")
                }
                name if name.starts_with(TEMPORARY_PREFIX) => self.delete_file(&path)?,
                name => {
                    let name = name.strip_prefix(SPARE_PREFIX).unwrap_or(name);
                    for (numbers, prefix) in records.iter_mut().zip([ROUND_PREFIX, ACTIONS_PREFIX]) {
                        numbers.extend(name.strip_prefix(prefix).and_then(|number| number.parse::<u64>().ok()));
                    }
                }
            }
        }
        let head = match fs::read(resolve_path(&self.path, HEAD_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_unreadable(&error) => None,
            bytes => decode_head(&bytes?),
        };
        Ok((head, records))
    }

    pub fn get_path(&self, part: MetadataPart) -> PathBuf {
        let name = match part {
            MetadataPart::Configuration => "configuration".into(),
            MetadataPart::Actions(index) => format!("{ACTIONS_PREFIX}{index}"),
            MetadataPart::Round(id) => format!("{ROUND_PREFIX}{id}"),
        };
        resolve_path(&self.path, &name)
    }

    /// Checks the CRC-64/NVME with which a coordinator ends each part, and returns it.
    pub fn verify_part(&self, part: MetadataPart) -> io::Result<u64> {
        verify_checksum(open_uncached(&self.get_path(part))?)
    }

    /// Returns the synced and verified successor of the stored `part`.
    pub fn apply_delta(&self, part: MetadataPart, delta: &MetadataChunk) -> io::Result<TempPath> {
        let mut file = self.create_file()?;
        write_delta(&File::open(self.get_path(part))?, delta, &mut file)?;
        Ok(file.into_temp_path())
    }

    /// Writes `head` again unless its file is intact.
    pub fn repair_head(&self, head: &MetadataHead) -> io::Result<()> {
        let mut bytes = Vec::new();
        let result =
            open_uncached(&resolve_path(&self.path, HEAD_FILE)).and_then(|mut file| file.read_to_end(&mut bytes));
        if result.is_ok() && decode_head(&bytes).is_some() { Ok(()) } else { self.write_head(head) }
    }

    /// Returns whether the files take over 1% of `disk_limit` or of the free space.
    pub fn is_over_budget(&self) -> io::Result<bool> {
        Ok(self.directory.metadata_bytes.load(Ordering::Relaxed) > self.measure_budget_bytes()?)
    }

    /// Returns whether the files take at most half of that, so that a further one will not be deleted at once.
    pub fn has_spare_budget(&self) -> io::Result<bool> {
        Ok(self.directory.metadata_bytes.load(Ordering::Relaxed) <= self.measure_budget_bytes()? / 2)
    }

    fn measure_budget_bytes(&self) -> io::Result<u64> {
        Ok(self.directory.limit_bytes.min(self.directory.measure_free_bytes()?) / 100)
    }

    pub fn create_file(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, &self.path)
    }

    /// `file` is synced already.
    pub fn persist_file(&self, file: TempPath, path: &Path) -> io::Result<()> {
        let replaced_bytes = measure_file_bytes(path);
        file.persist(path)?;
        self.directory
            .metadata_bytes
            .fetch_add(measure_file_bytes(path).wrapping_sub(replaced_bytes), Ordering::Relaxed);
        File::open(&self.path)?.sync_all()
    }

    pub fn delete_file(&self, path: &Path) -> io::Result<()> {
        let byte_count = measure_file_bytes(path);
        fs::remove_file(path).map(|()| _ = self.directory.metadata_bytes.fetch_sub(byte_count, Ordering::Relaxed))
    }

    pub fn write_head(&self, head: &MetadataHead) -> io::Result<()> {
        let body = rmp_serde::to_vec_named(head).map_err(io::Error::other)?;
        let mut file = self.create_file()?;
        append_and_sync(&mut file, &[&Digest::hash_parts(&[&body]).0, body.as_slice()].concat())?;
        self.persist_file(file.into_temp_path(), &resolve_path(&self.path, HEAD_FILE))
    }
}

fn verify_checksum(mut file: File) -> io::Result<u64> {
    let mut checksum = [0; size_of::<u64>()];
    let content_bytes = file.metadata()?.len().saturating_sub(checksum.len() as u64);
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    io::copy(&mut (&file).take(content_bytes), &mut digest)?;
    file.read_exact(&mut checksum)?;
    match digest.finalize() == u64::from_le_bytes(checksum) {
        true => Ok(u64::from_le_bytes(checksum)),
        false => Err(io::Error::new(io::ErrorKind::InvalidData, "the content does not match its checksum")),
    }
}

/// Fails unless `output` then has the part that `delta` names, so a damaged or different `base` is harmless.
fn write_delta(base: &File, delta: &MetadataChunk, output: &mut NamedTempFile) -> io::Result<()> {
    let build_error = |message| io::Error::new(io::ErrorKind::InvalidData, message);
    let mut buffer = Vec::new();
    for piece in delta.list_pieces().ok_or_else(|| build_error("the delta's base_copies have an invalid position"))? {
        match piece {
            DeltaPiece::Bytes(bytes) => buffer.extend_from_slice(bytes),
            DeltaPiece::Base { offset, length } => {
                for copied_bytes in (0..length).step_by(COPY_BYTES as usize) {
                    let start = buffer.len();
                    buffer.resize(start + COPY_BYTES.min(length - copied_bytes) as usize, 0);
                    base.read_exact_at(&mut buffer[start..], offset + copied_bytes)?;
                    if buffer.len() as u64 >= COPY_BYTES {
                        append_and_sync(output, &std::mem::take(&mut buffer))?;
                    }
                }
            }
        }
    }
    append_and_sync(output, &buffer)?;
    match verify_checksum(output.reopen()?)? == delta.checksum {
        true => Ok(()),
        false => Err(build_error("the delta's result has another checksum than the leader's part")),
    }
}

/// Returns `None` without a readable head.
pub fn read_head(metadata_path: &Path) -> Option<MetadataHead> {
    decode_head(&fs::read(resolve_path(metadata_path, HEAD_FILE)).ok()?)
}

/// Returns 0 without a readable head.
pub fn read_retired_ca_count(directory: &DataDirectory) -> u32 {
    read_head(&directory.metadata_path).map_or(0, |head| head.retired_ca_count)
}

/// A spare file is the newer one, even if the original is readable again.
fn resolve_path(directory: &Path, name: &str) -> PathBuf {
    let (path, spare_path) = (directory.join(name), directory.join(format!("{SPARE_PREFIX}{name}")));
    let is_replaced =
        spare_path.try_exists().unwrap_or(true) || File::open(&path).is_err_and(|error| is_unreadable(&error));
    if is_replaced { spare_path } else { path }
}

/// The page cache would hide the damage of a synced file.
fn open_uncached(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(file)
}

fn measure_file_bytes(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len().next_multiple_of(PAGE_BYTES as u64))
}

/// Syncing each chunk bounds the dirty pages, which count toward the memory limit.
pub fn append_and_sync(file: &mut NamedTempFile, bytes: &[u8]) -> io::Result<()> {
    file.write_all(bytes)?;
    file.as_file().sync_data()
}

fn decode_head(bytes: &[u8]) -> Option<MetadataHead> {
    let (_, body) = bytes.split_first_chunk().filter(|(digest, body)| Digest::hash_parts(&[body]).0 == **digest)?;
    rmp_serde::from_slice(body).ok()
}

#[cfg(test)]
mod tests {
    use shardfold_core::protocol::metadata::BaseCopy;

    use super::*;

    #[test]
    fn apply_a_delta_only_to_its_intact_base() {
        let mut base_bytes: Vec<u8> = (0..3 * COPY_BYTES).map(|index| (index % 251) as u8).collect();
        let content = [b"new", &base_bytes[5..]].concat();
        let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &content);
        let copy = BaseCopy { position: 3, offset: 5, length: base_bytes.len() as u64 - 5 };
        let apply_copy = |base_bytes: &[u8], copy| {
            let (mut base, mut output) = (tempfile::tempfile()?, NamedTempFile::new()?);
            base.write_all(base_bytes)?;
            let bytes = [&b"new"[..], &checksum.to_le_bytes()].concat().into();
            write_delta(
                &base,
                &MetadataChunk { bytes, is_last: true, checksum, base_copies: vec![copy] },
                &mut output,
            )?;
            fs::read(output.path())
        };
        assert!(apply_copy(&base_bytes, copy).unwrap() == [&content[..], &checksum.to_le_bytes()].concat());
        let invalid_copies = [
            BaseCopy { position: 12, ..copy },
            BaseCopy { offset: u64::MAX, ..copy },
            BaseCopy { length: u64::MAX, ..copy },
        ];
        invalid_copies.into_iter().for_each(|copy| assert!(apply_copy(&base_bytes, copy).is_err(), "{copy:?}"));
        base_bytes[100_000] ^= 1;
        assert!(apply_copy(&base_bytes, copy).is_err());
    }
}
