//! Refuses a directory in which a save that is later than the checkpoint may have the trained tensors.
//!
//! No content can prove that a file is not the trained model, so file names, sizes and modification times decide. The
//! names of its tensors can only add a small file to those that are refused.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::fs::{DirEntry, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use shardfold_core::error::Result;

use super::tensor_names::LeafNames;
use super::{Checkpoint, CheckpointDirectory, DIFFUSERS_STEM, PEFT_STEM, RANK_FILES_STEM, TRANSFORMERS_STEM};
use crate::files::build_file_error;
use crate::files::tensor_set::{get_extension, read_tensor_entries};

/// Newer files are comparable if the checkpoint has at most this many times their total size. A 4-bit save of F32 has 8.
const MAX_SIZE_RATIO: u64 = 10;
/// Keeps a data set or a link to a shared file system from delaying the offer.
const MAX_ENTRY_COUNT: usize = 100_000;
/// A file with one of these stems and one of `WEIGHTS_EXTENSIONS` is a library's save at any size.
const WEIGHTS_STEMS: [&str; 4] = ["pytorch_model", TRANSFORMERS_STEM, PEFT_STEM, DIFFUSERS_STEM];
const WEIGHTS_EXTENSIONS: [&str; 4] = ["safetensors", "bin", "pt", "pth"];
/// Trainer and Accelerate save these after the model, some with the number of a rank or an object.
const TRAINING_STATE_STEMS: [&str; 9] = [
    "optimizer",
    "scheduler",
    "scaler",
    "sampler",
    "dl_state_dict",
    "rng_state",
    "random_states",
    "custom_checkpoint",
    "training_args",
];
/// Configurations, tokenizers, code, logs and samples.
const NON_TENSOR_EXTENSIONS: [&str; 29] = [
    "json", "jsonl", "yaml", "yml", "toml", "jinja", "tiktoken", "md", "txt", "py", "pyc", "ipynb", "sh", "log", "out",
    "err", "wandb", "csv", "tsv", "parquet", "arrow", "html", "pdf", "png", "jpg", "jpeg", "gif", "wav", "mp4",
];
/// TensorBoard's logs, and SentencePiece's vocabularies.
const NON_TENSOR_PREFIXES: [&str; 4] = ["events.out.tfevents.", "tokenizer.model", "spiece.model", "sentencepiece."];

struct Search<'a> {
    root: &'a Path,
    /// The checkpoint's single file or index. Rank files have neither.
    entry_path: Option<PathBuf>,
    saved_at: SystemTime,
    checkpoint_bytes: u64,
    newer_bytes: u64,
    largest_newer_file: (u64, PathBuf),
    /// The newer files, while their total size is not comparable.
    small_paths: Vec<PathBuf>,
    entry_count: usize,
    unvisited_directories: VecDeque<PathBuf>,
    visited_inodes: HashSet<(u64, u64)>,
}

impl CheckpointDirectory {
    /// Fails if newer files of a comparable size are in the directory or below it, or if the search reaches its limit.
    pub fn check_later_saves(&self) -> Result<()> {
        let Ok(checkpoint) = self.select_checkpoint() else { return Ok(()) };
        let paths = self.list_paths(checkpoint);
        let statuses: Vec<_> = paths.iter().filter_map(|path| path.metadata().ok()).collect();
        let Some(saved_at) = statuses.iter().filter_map(|status| status.modified().ok()).max() else { return Ok(()) };
        let entry_name = checkpoint.get_entry_name().filter(|_| checkpoint.stem != RANK_FILES_STEM);
        let mut search = Search {
            root: &self.path,
            entry_path: entry_name.map(|name| self.path.join(name)),
            saved_at,
            checkpoint_bytes: statuses.iter().map(Metadata::len).sum(),
            newer_bytes: 0,
            largest_newer_file: Default::default(),
            small_paths: Vec::new(),
            entry_count: 0,
            unvisited_directories: VecDeque::from([self.path.clone()]),
            visited_inodes: HashSet::new(),
        };
        while let Some(directory) = search.unvisited_directories.pop_front() {
            search.check_directory(&directory)?;
        }
        search.check_small_files(&paths)
    }

    /// A shard that the index does not list belongs to another save.
    fn list_paths(&self, checkpoint: &Checkpoint) -> Vec<PathBuf> {
        let rank_names = checkpoint.shard_names.iter().filter(|_| checkpoint.stem == RANK_FILES_STEM);
        let names = checkpoint.index_name.iter().chain(&checkpoint.single_name).chain(checkpoint.weight_map.values());
        let names: BTreeSet<_> = names.chain(rank_names).collect();
        names.into_iter().map(|name| self.path.join(name)).collect()
    }
}

impl Search<'_> {
    fn check_directory(&mut self, path: &Path) -> Result<()> {
        if !path.metadata().is_ok_and(|status| self.visited_inodes.insert((status.dev(), status.ino()))) {
            return Ok(());
        }
        let entries = path.read_dir().and_then(|entries| entries.take(MAX_ENTRY_COUNT + 1).collect());
        let mut entries: Vec<DirEntry> = match entries {
            Ok(entries) => entries,
            Err(error) => return self.check_unreadable_directory(path, error),
        };
        self.entry_count += entries.len();
        if self.entry_count > MAX_ENTRY_COUNT {
            return self.refuse_directory(format!(
                "it has over {MAX_ENTRY_COUNT} files and directories, too many to search for a later save"
            ));
        }
        entries.sort_by_cached_key(DirEntry::file_name);
        for entry in entries.iter().filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b".")) {
            let entry_path = entry.path();
            let may_have_weights = may_have_weights(&entry_path);
            if !may_have_weights && entry.file_type().is_ok_and(|file_type| file_type.is_file()) {
                continue;
            }
            match entry_path.metadata() {
                Ok(status) if status.is_dir() => self.unvisited_directories.push_back(entry_path),
                Ok(status) if status.is_file() && may_have_weights => self.check_file(entry_path, &status)?,
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    self.check_unreadable_directory(path, error)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check_file(&mut self, path: PathBuf, status: &Metadata) -> Result<()> {
        let is_save = |modified_at| modified_at > self.saved_at && Some(modified_at) > self.read_download_time(&path);
        if !status.modified().is_ok_and(is_save) {
            return Ok(());
        }
        if has_weights_name(&path) {
            return self.refuse_newer_file(&path);
        }
        self.newer_bytes += status.len();
        self.small_paths.push(path.clone());
        if status.len() > self.largest_newer_file.0 {
            self.largest_newer_file = (status.len(), path);
        }
        if self.newer_bytes > self.checkpoint_bytes / MAX_SIZE_RATIO {
            return self.refuse_newer_file(&self.largest_newer_file.1);
        }
        Ok(())
    }

    /// Fails if a small file names a tensor like one of the checkpoint's, as a save of its head does.
    fn check_small_files(&self, checkpoint_paths: &[PathBuf]) -> Result<()> {
        if self.small_paths.is_empty() {
            return Ok(());
        }
        let entries = checkpoint_paths.iter().filter_map(|path| read_tensor_entries(path).ok().flatten()).flatten();
        let names = LeafNames::new(entries.map(|entry| entry.name));
        let may_have_names =
            |path: &&PathBuf| names.are_in_file(path).unwrap_or_else(|error| error.kind() != io::ErrorKind::NotFound);
        self.small_paths.iter().find(may_have_names).map_or(Ok(()), |path| self.refuse_newer_file(path))
    }

    /// The files of one download from the Hugging Face Hub finish in any order. Its cache then links each to `blobs`, and
    /// its `local_dir` gets a record whose third line is the time.
    fn read_download_time(&self, path: &Path) -> Option<SystemTime> {
        if path.read_link().is_ok_and(|target| target.parent().is_some_and(|parent| parent.ends_with("../blobs"))) {
            return path.symlink_metadata().and_then(|status| status.modified()).ok();
        }
        let relative_path = path.strip_prefix(self.root).ok()?.display();
        let record_path = self.root.join(format!(".cache/huggingface/download/{relative_path}.metadata"));
        let seconds = std::fs::read_to_string(record_path).ok()?.lines().nth(2)?.parse().ok()?;
        SystemTime::UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds).ok()?)
    }

    fn check_unreadable_directory(&self, path: &Path, error: io::Error) -> Result<()> {
        if path.metadata().and_then(|status| status.modified()).is_ok_and(|modified_at| modified_at > self.saved_at) {
            let cause = format!("{} is newer than the checkpoint, and cannot be searched: {error}", path.display());
            return self.refuse_directory(cause);
        }
        Ok(())
    }

    fn refuse_newer_file(&self, path: &Path) -> Result<()> {
        self.refuse_directory(format!(
            "{} is newer than the checkpoint, and may have the trained tensors. If so, send that save, as safetensors",
            path.display()
        ))
    }

    fn refuse_directory(&self, cause: String) -> Result<()> {
        let advice = match &self.entry_path {
            Some(path) => format!("name {} instead of the directory", path.display()),
            None => "move its rank files to a directory of their own".into(),
        };
        Err(build_file_error(self.root, format!("{cause}. To send the checkpoint, {advice}")))
    }
}

/// Returns the file name up to its first dot.
fn get_base_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().split('.').next().unwrap_or_default().into()
}

fn may_have_weights(path: &Path) -> bool {
    let (name, extension) = (path.file_name().unwrap_or_default().to_string_lossy(), get_extension(path));
    // `torch.distributed.checkpoint` numbers its files, so their directory's name describes them.
    let base_name = get_base_name(path.parent().filter(|_| extension == "distcp").unwrap_or(path));
    let stem = base_name.trim_end_matches(|character: char| character.is_ascii_digit() || character == '_');
    !TRAINING_STATE_STEMS.contains(&stem)
        && !NON_TENSOR_EXTENSIONS.contains(&extension.as_str())
        && !NON_TENSOR_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

/// Such a file counts at any size, because it may be a save in progress, or an adapter below a whole model.
fn has_weights_name(path: &Path) -> bool {
    let extension = get_extension(path);
    extension == "distcp"
        || WEIGHTS_STEMS.contains(&get_base_name(path).as_str()) && WEIGHTS_EXTENSIONS.contains(&extension.as_str())
}
