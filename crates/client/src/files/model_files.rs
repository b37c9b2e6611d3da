//! Reads the files that an operator publishes with a model, and writes them into a site's directory.
//!
//! Invariant: without `FileMode::Overwrite`, a file is replaced or deleted only if it has the bytes that a fetch gave it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfold_config::sync_directory;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::model_files::{MAX_TOTAL_BYTES, ModelFile, ModelFiles, check_file_limits, check_file_name};

use super::permissions::copy_permissions;
use super::tensor_set::open_regular_file;
use super::{TensorSet, build_file_error};
use crate::source::RangeSource;

/// The JSON list of each name and digest that a fetch has written into the directory.
const RECORD_NAME: &str = ".shardfold.files";
/// What transformers, PEFT and diffusers save for a model, its tokenizer and its processor.
const LIBRARY_GLOBS: [&str; 15] = [
    "config.json",
    "*_config.json",
    "tokenizer.json",
    "tekken.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "normalizer.json",
    "vocab.json",
    "vocab.txt",
    "merges.txt",
    "chat_template.j*",
    "bpe.codes",
    "*.model",
    "*.spm",
    "*.tiktoken",
];

/// What a fetch into a directory does with the model's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileMode {
    /// Writes the missing ones, and replaces or deletes those that a fetch wrote and that are unchanged since.
    #[default]
    Update,
    /// Also replaces the site's own.
    Overwrite,
    Skip,
}

/// The names of the model's files, by what the directory has under them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FileReport {
    /// The published bytes.
    pub files: Vec<String>,
    /// Something else, which is the site's own.
    pub kept_files: Vec<String>,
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

    /// Reads each file of `paths`, and the libraries' files in each directory.
    pub fn read_paths(paths: &[PathBuf]) -> Result<Self> {
        let mut by_name = BTreeMap::new();
        for given in paths {
            for path in if given.is_dir() { list_library_files(given)? } else { vec![given.clone()] } {
                let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
                check_file_name(&name)?;
                if let Some(other) = by_name.insert(name, path.clone()).filter(|other| *other != path) {
                    return Err(build_file_error(&path, format!("{} has the same name", other.display())));
                }
            }
        }
        let measure_file = |path: &PathBuf| path.metadata().map_err(|error| build_file_error(path, error));
        let sizes = by_name.values().map(|path| Ok(measure_file(path)?.len()));
        check_file_limits(by_name.len(), sizes.sum::<Result<_>>()?)?;
        let (mut names, mut bytes) = (Vec::new(), Vec::new());
        for (name, path) in by_name {
            let file =
                open_regular_file(&path).and_then(|file| file.ok_or(io::Error::other("it is not a regular file")));
            let byte_count = file.and_then(|file| file.take(MAX_TOTAL_BYTES + 1).read_to_end(&mut bytes));
            names.push((name, byte_count.map_err(|error| build_file_error(&path, error))?));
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

fn list_library_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let patterns = LIBRARY_GLOBS.map(|glob| glob::Pattern::new(glob).expect("the globs are valid"));
    let is_library_name = |name: &str| !name.starts_with('.') && patterns.iter().any(|pattern| pattern.matches(name));
    let entries = directory.read_dir().and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.map_err(|error| build_file_error(directory, error))?;
    let matches = entries.iter().filter(|entry| is_library_name(&entry.file_name().to_string_lossy()));
    let paths: Vec<_> = matches.map(|entry| entry.path()).filter(|path| !path.is_dir()).collect();
    if paths.is_empty() {
        return Err(build_file_error(directory, "it has no config.json and no tokenizer; name each file instead"));
    }
    Ok(paths)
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

type FileRecord = BTreeSet<(String, Digest)>;

/// What a directory has under a name.
#[derive(Clone, Copy, PartialEq)]
enum LocalFile {
    Absent,
    /// A fetch wrote these bytes.
    Fetched(Digest),
    /// Without a digest if it is unreadable, too large or no file.
    Own(Option<Digest>),
}

fn inspect_file(directory: &Path, name: &str, record: &FileRecord) -> LocalFile {
    let path = directory.join(name);
    let status = match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return LocalFile::Absent,
        status => status,
    };
    let hash_file = |file: fs::File| {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(file.take(MAX_TOTAL_BYTES + 1)).ok().map(|hasher| Digest::from(hasher.finalize()))
    };
    match open_regular_file(&path).ok().flatten().and_then(hash_file) {
        Some(digest) if status.is_ok_and(|status| status.is_file()) && record.contains(&(name.into(), digest)) => {
            LocalFile::Fetched(digest)
        }
        digest => LocalFile::Own(digest),
    }
}

/// A record that is missing or damaged makes every file the site's own.
fn read_record(directory: &Path) -> FileRecord {
    let bytes = fs::read(directory.join(RECORD_NAME)).unwrap_or_default();
    let record: FileRecord = serde_json::from_slice(&bytes).unwrap_or_default();
    record.into_iter().filter(|(name, _)| check_file_name(name).is_ok()).collect()
}

/// Replaces `path` atomically. A symbolic link is replaced, and its target stays.
fn write_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let directory = path.parent().expect("the path has a directory");
    let mut builder = tempfile::Builder::new();
    let mut file = builder.prefix(".shardfold.").permissions(Permissions::from_mode(0o666)).tempfile_in(directory)?;
    file.write_all(bytes)?;
    copy_permissions(path, file.path())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_directory(directory)
}

/// Brings a directory to the files of one model. A model without any leaves the directory's as they are.
#[derive(Default)]
pub(crate) struct FileUpdate {
    files: Option<Arc<ModelFiles>>,
    mode: FileMode,
    /// Set if the directory lacked a file when `needs_contents` looked.
    pub contents: Option<FileContents>,
}

impl FileUpdate {
    pub fn new(files: Option<Arc<ModelFiles>>, mode: FileMode) -> Result<Self> {
        let files = files.filter(|_| mode != FileMode::Skip);
        files.iter().try_for_each(|files| files.check_rules())?;
        Ok(Self { files, mode, contents: None })
    }

    fn iterate_files(&self) -> impl Iterator<Item = &ModelFile> {
        self.files.iter().flat_map(|files| &files.0)
    }

    fn should_write(&self, file: &ModelFile, local: LocalFile) -> bool {
        match local {
            LocalFile::Absent => true,
            LocalFile::Fetched(digest) => digest != file.digest,
            LocalFile::Own(digest) => digest != Some(file.digest) && self.mode == FileMode::Overwrite,
        }
    }

    pub fn needs_contents(&self, directory: &Path) -> bool {
        let record = read_record(directory);
        self.iterate_files().any(|file| self.should_write(file, inspect_file(directory, &file.name, &record)))
    }

    /// Returns the bytes that `write_files` is going to store under `name`.
    pub(super) fn find_incoming_bytes(&self, directory: &Path, name: &str) -> Option<&[u8]> {
        let (file, bytes) = self.contents.as_ref()?.iterate_files().find(|(file, _)| file.name == name)?;
        self.should_write(file, inspect_file(directory, name, &read_record(directory))).then_some(bytes)
    }

    /// Looks at the directory again, because the site may have saved files during the download.
    pub fn write_files(&self, directory: &Path) -> io::Result<FileReport> {
        if self.files.is_none() {
            return Ok(FileReport::default());
        }
        let old_record = read_record(directory);
        let contents: BTreeMap<_, _> = self
            .contents
            .iter()
            .flat_map(FileContents::iterate_files)
            .map(|(file, bytes)| (&file.name, bytes))
            .collect();
        let (mut report, mut record, mut writes) = (FileReport::default(), FileRecord::new(), Vec::new());
        for file @ ModelFile { name, digest, .. } in self.iterate_files() {
            let local = inspect_file(directory, name, &old_record);
            let bytes = contents.get(name).filter(|_| self.should_write(file, local));
            writes.extend(bytes.map(|bytes| (directory.join(name), bytes)));
            match if bytes.is_some() { LocalFile::Fetched(*digest) } else { local } {
                LocalFile::Fetched(held) => {
                    record.insert((name.clone(), held));
                    if held == *digest { &mut report.files } else { &mut report.kept_files }
                }
                LocalFile::Own(held) if held == Some(*digest) => &mut report.files,
                _ => &mut report.kept_files,
            }
            .push(name.clone());
        }
        let write_record = |record: &FileRecord| write_file(&directory.join(RECORD_NAME), &serde_json::to_vec(record)?);
        // After a crash, each file has its old or its new bytes, and the record lists both.
        let both_records = &record | &old_record;
        if both_records != old_record {
            write_record(&both_records)?;
        }
        writes.into_iter().try_for_each(|(path, bytes)| write_file(&path, bytes))?;
        for (name, _) in old_record.iter().filter(|(name, _)| !self.iterate_files().any(|file| file.name == *name)) {
            if let LocalFile::Fetched(_) = inspect_file(directory, name, &old_record) {
                fs::remove_file(directory.join(name))?;
            }
        }
        if record != both_records {
            write_record(&record)?;
        }
        Ok(report)
    }
}
