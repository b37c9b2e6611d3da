//! The files that an operator publishes with a model, which a fetch writes into a site's directory.

mod selection;
mod update;

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::model_files::{MAX_TOTAL_BYTES, ModelFile, ModelFiles, check_file_limits};

pub(crate) use self::selection::{CheckpointFiles, FileSelection};
pub(crate) use self::update::FileUpdate;
pub use self::update::{FileMode, FileReport};
pub(super) use self::update::{SwitchError, is_fetched_file};
use super::tensor_set::open_regular_file;
use super::{TensorSet, build_file_error};
use crate::source::RangeSource;

/// The files that describe the tensors. No library loads a directory that lacks its one.
pub(crate) const CONFIG_NAMES: [&str; 2] = ["config.json", "adapter_config.json"];

/// Returns `None` if `path` is unreadable or no regular file. A file above the limit differs from every published one.
fn hash_file(path: &Path) -> Option<Digest> {
    let file = open_regular_file(path).ok()??.take(MAX_TOTAL_BYTES + 1);
    blake3::Hasher::new().update_reader(file).ok().map(|hasher| hasher.finalize().into())
}

/// A model's files, with the bytes of their slice.
#[derive(Clone)]
pub(crate) struct FileContents {
    pub files: Arc<ModelFiles>,
    bytes: Arc<Vec<u8>>,
}

impl FileContents {
    /// Fails unless `files` is valid and describes `bytes`.
    pub fn new(files: Arc<ModelFiles>, bytes: Vec<u8>) -> Result<Self> {
        files.check_rules()?;
        let contents = Self { files, bytes: bytes.into() };
        if contents.bytes.len() as u64 == contents.files.count_bytes()
            && contents.iterate_files().all(|(file, bytes)| Digest::hash_parts(&[bytes]) == file.digest)
        {
            return Ok(contents);
        }
        Err(Error::new(ErrorCode::VerificationFailed, "the model's files differ from their digests"))
    }

    fn from_parts(names: Vec<(String, usize)>, bytes: Vec<u8>) -> Result<Self> {
        let mut remaining = &bytes[..];
        let describe_file = |(name, byte_count)| {
            let digest = Digest::hash_parts(&[remaining.split_off(..byte_count).expect("the lengths add up")]);
            ModelFile { name, byte_count: byte_count as u64, digest }
        };
        Self::new(ModelFiles(names.into_iter().map(describe_file).collect()).into(), bytes)
    }

    pub fn read_selection(selection: &FileSelection) -> Result<Self> {
        let by_name = &selection.paths;
        let measure_file = |path: &PathBuf| path.metadata().map_err(|error| build_file_error(path, error));
        let sizes = by_name.values().map(|path| Ok(measure_file(path)?.len()));
        check_file_limits(by_name.len(), sizes.sum::<Result<_>>()?)?;
        let (mut names, mut bytes) = (Vec::new(), Vec::new());
        for (name, path) in by_name {
            let file =
                open_regular_file(path).and_then(|file| file.ok_or(io::Error::other("it is not a regular file")));
            let byte_count = file.and_then(|file| file.take(MAX_TOTAL_BYTES + 1).read_to_end(&mut bytes));
            names.push((name.clone(), byte_count.map_err(|error| build_file_error(path, error))?));
        }
        Self::from_parts(names, bytes)
    }

    /// Reads what `archive` has stored: one tensor for each file.
    pub fn read_tensors(tensors: TensorSet) -> Result<Self> {
        let layout = tensors.describe_tensors();
        check_file_limits(layout.tensors.len(), layout.count_bytes())?;
        let mut bytes = vec![0; layout.count_bytes() as usize];
        tensors.into_source().read_range(0, &mut bytes)?;
        let names = layout.tensors.into_iter().map(|tensor| (tensor.name, tensor.byte_count as usize));
        Self::from_parts(names.collect(), bytes)
    }

    fn iterate_files(&self) -> impl Iterator<Item = (&ModelFile, &[u8])> {
        let mut remaining = &self.bytes[..];
        (self.files.0.iter())
            .map(move |file| (file, remaining.split_off(..file.byte_count as usize).expect("`new` checked the length")))
    }

    /// Returns the update of the round that publishes these files after the first `tensor_bytes` of `tensors`.
    pub fn append_to(self, tensors: Arc<dyn RangeSource>, tensor_bytes: u64) -> Arc<dyn RangeSource> {
        Arc::new(TensorsAndFiles { tensors, tensor_bytes, contents: self })
    }
}

struct TensorsAndFiles {
    tensors: Arc<dyn RangeSource>,
    tensor_bytes: u64,
    contents: FileContents,
}

impl TensorsAndFiles {
    /// Fills the end of `buffer` that lies in the files, and returns the rest unless that is empty.
    fn read_files<'a>(&self, offset: u64, buffer: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let (head, tail) =
            buffer.split_at_mut(self.tensor_bytes.saturating_sub(offset).min(buffer.len() as u64) as usize);
        tail.copy_from_slice(&self.contents.bytes[offset.saturating_sub(self.tensor_bytes) as usize..][..tail.len()]);
        Some(head).filter(|head| !head.is_empty())
    }
}

impl RangeSource for TensorsAndFiles {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_files(offset, buffer).map_or(Ok(()), |head| self.tensors.read_range(offset, head))
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.read_files(offset, buffer).map_or(Ok(true), |head| self.tensors.try_read_range(offset, head))
    }

    fn check_unchanged(&self) -> Result<()> {
        self.tensors.check_unchanged()
    }

    fn verify_checksums(&self) -> Result<()> {
        self.tensors.verify_checksums()
    }
}
