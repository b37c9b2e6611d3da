//! The directory `metadata/`: `head`, `configuration`, `round-N` and `actions-N`. Every function here blocks.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use shardfold_core::digest::Digest;
use shardfold_core::ids::RoundSet;
use shardfold_core::protocol::metadata::{MetadataHead, MetadataPart};
use tempfile::{NamedTempFile, TempPath};

use crate::buffer::PAGE_BYTES;
use crate::store::{DataDirectory, is_unreadable};

const HEAD_FILE: &str = "head";
const ROUND_PREFIX: &str = "round-";
const ACTIONS_PREFIX: &str = "actions-";
/// A file with a corrupt inode can be neither replaced nor deleted, so its successor has this prefix.
const SPARE_PREFIX: &str = "spare-";
const TEMPORARY_PREFIX: &str = ".tmp";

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
        let (mut file, mut checksum) = (open_uncached(&self.get_path(part))?, [0; size_of::<u64>()]);
        let content_bytes = file.metadata()?.len().saturating_sub(checksum.len() as u64);
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
        io::copy(&mut (&file).take(content_bytes), &mut digest)?;
        file.read_exact(&mut checksum)?;
        match digest.finalize() == u64::from_le_bytes(checksum) {
            true => Ok(u64::from_le_bytes(checksum)),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, "the content does not match its checksum")),
        }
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

/// Returns 0 without a readable head.
pub fn read_retired_ca_count(directory: &DataDirectory) -> u32 {
    let bytes = fs::read(resolve_path(&directory.metadata_path, HEAD_FILE)).unwrap_or_default();
    decode_head(&bytes).map_or(0, |head| head.retired_ca_count)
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
