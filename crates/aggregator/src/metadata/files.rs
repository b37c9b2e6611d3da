//! The directory `metadata/`: `head`, `configuration`, and `round-N` for each kept round. Every function here blocks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use shardfold_core::digest::Digest;
use shardfold_core::ids::RoundSet;
use shardfold_core::protocol::metadata::{MetadataHead, MetadataPart};
use tempfile::NamedTempFile;

const HEAD_FILE: &str = "head";
const ROUND_PREFIX: &str = "round-";
const TEMPORARY_PREFIX: &str = ".tmp";

#[derive(Clone)]
pub struct MetadataFiles(PathBuf);

impl MetadataFiles {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("metadata"))
    }

    /// Returns the head, unless it is missing or damaged, and the rounds that have a file.
    pub fn open_directory(&self) -> io::Result<(Option<MetadataHead>, RoundSet)> {
        fs::create_dir_all(&self.0)?;
        File::open(self.0.join(".."))?.sync_all()?;
        let (mut head, mut rounds) = (None, RoundSet::new());
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            match path.file_name().and_then(|name| name.to_str()).unwrap_or_default() {
                HEAD_FILE => head = decode_head(&fs::read(&path)?),
                name if name.starts_with(TEMPORARY_PREFIX) => fs::remove_file(&path)?,
                name => rounds.extend(name.strip_prefix(ROUND_PREFIX).and_then(|id| id.parse::<u64>().ok())),
            }
        }
        Ok((head, rounds))
    }

    pub fn get_path(&self, part: MetadataPart) -> PathBuf {
        match part {
            MetadataPart::Configuration => self.0.join("configuration"),
            MetadataPart::Round(id) => self.0.join(format!("{ROUND_PREFIX}{id}")),
        }
    }

    pub fn create_file(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, &self.0)
    }

    /// `file` is synced already.
    pub fn persist_file(&self, file: NamedTempFile, path: &Path) -> io::Result<()> {
        file.persist(path)?;
        File::open(&self.0)?.sync_all()
    }

    pub fn write_head(&self, head: &MetadataHead) -> io::Result<()> {
        let body = rmp_serde::to_vec_named(head).map_err(io::Error::other)?;
        let mut file = self.create_file()?;
        append_and_sync(&mut file, &[&Digest::hash_parts(&[&body]).0, body.as_slice()].concat())?;
        self.persist_file(file, &self.0.join(HEAD_FILE))
    }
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
