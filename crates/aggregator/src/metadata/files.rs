//! The directory `metadata/`: `head`, `configuration`, and `round-N` for each kept round. Every function here blocks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use shardfold_core::digest::Digest;
use shardfold_core::ids::RoundSet;
use shardfold_core::protocol::metadata::{MetadataHead, MetadataPart};
use tempfile::NamedTempFile;

use crate::buffer::PAGE_BYTES;
use crate::store::DataDirectory;

const HEAD_FILE: &str = "head";
const ROUND_PREFIX: &str = "round-";
const TEMPORARY_PREFIX: &str = ".tmp";
/// A disk writes one sector atomically.
const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
pub struct MetadataFiles {
    path: PathBuf,
    directory: Arc<DataDirectory>,
}

impl MetadataFiles {
    pub fn new(directory: &Arc<DataDirectory>) -> Self {
        Self { path: directory.sums_path.with_file_name("metadata"), directory: directory.clone() }
    }

    /// Returns the head, unless it is missing or damaged, and the rounds that have a file.
    pub fn open_directory(&self) -> io::Result<(Option<MetadataHead>, RoundSet)> {
        fs::create_dir_all(&self.path)?;
        File::open(self.path.join(".."))?.sync_all()?;
        let (mut head, mut rounds) = (None, RoundSet::new());
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            self.directory.metadata_bytes.fetch_add(measure_file_bytes(&path), Ordering::Relaxed);
            match path.file_name().and_then(|name| name.to_str()).unwrap_or_default() {
                HEAD_FILE => head = decode_head(&fs::read(&path)?),
                name if name.starts_with(TEMPORARY_PREFIX) => self.delete_file(&path)?,
                name => rounds.extend(name.strip_prefix(ROUND_PREFIX).and_then(|id| id.parse::<u64>().ok())),
            }
        }
        Ok((head, rounds))
    }

    pub fn get_path(&self, part: MetadataPart) -> PathBuf {
        match part {
            MetadataPart::Configuration => self.path.join("configuration"),
            MetadataPart::Round(id) => self.path.join(format!("{ROUND_PREFIX}{id}")),
        }
    }

    pub fn create_file(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, &self.path)
    }

    /// `file` is synced already.
    pub fn persist_file(&self, file: NamedTempFile, path: &Path) -> io::Result<()> {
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

    /// Clients wait for this, so a head of one sector is overwritten instead of replaced by a new file.
    pub fn write_head(&self, head: &MetadataHead) -> io::Result<()> {
        let (bytes, path) = (encode_head(head)?, self.path.join(HEAD_FILE));
        if bytes.len() == SECTOR_BYTES && path.metadata().is_ok_and(|stored| stored.len() == SECTOR_BYTES as u64) {
            let mut file = File::options().write(true).open(&path)?;
            file.write_all(&bytes)?;
            file.sync_data()?;
            // An earlier write may have failed between its rename and this sync.
            return File::open(&self.path)?.sync_all();
        }
        let mut file = self.create_file()?;
        append_and_sync(&mut file, &bytes)?;
        self.persist_file(file, &path)
    }
}

fn measure_file_bytes(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len().next_multiple_of(PAGE_BYTES as u64))
}

/// Syncing each chunk bounds the dirty pages, which count toward the memory limit.
pub fn append_and_sync(file: &mut NamedTempFile, bytes: &[u8]) -> io::Result<()> {
    file.write_all(bytes)?;
    file.as_file().sync_data()
}

/// Returns a digest and the body that it covers, which zeros extend to at least one sector.
fn encode_head(head: &MetadataHead) -> io::Result<Vec<u8>> {
    let mut body = rmp_serde::to_vec_named(head).map_err(io::Error::other)?;
    body.resize(body.len().max(SECTOR_BYTES - size_of::<Digest>()), 0);
    Ok([&Digest::hash_parts(&[&body]).0, body.as_slice()].concat())
}

fn decode_head(bytes: &[u8]) -> Option<MetadataHead> {
    let (_, body) = bytes.split_first_chunk().filter(|(digest, body)| Digest::hash_parts(&[body]).0 == **digest)?;
    rmp_serde::from_slice(body).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_back_heads_that_fit_a_sector_and_longer_ones() {
        let root = tempfile::tempdir().unwrap();
        let files = MetadataFiles::new(&Arc::new(DataDirectory::open(root.path(), "cluster").unwrap()));
        assert_eq!(files.open_directory().unwrap().0, None);
        for address_length in [100, 10, 1000, 900, 20, 30] {
            let head = MetadataHead { address: "a".repeat(address_length), ..Default::default() };
            files.write_head(&head).unwrap();
            assert_eq!(files.open_directory().unwrap().0, Some(head));
        }
    }
}
