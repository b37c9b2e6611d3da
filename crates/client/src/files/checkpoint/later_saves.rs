//! Refuses a directory in which a save that is later than the checkpoint may have the trained tensors.
//!
//! No content can prove that a file is not the trained model, so file names, formats, sizes and modification times
//! decide.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::fs::{DirEntry, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use shardfold_core::error::Result;
use shardfold_core::model_files::check_file_name;

use super::{Checkpoint, CheckpointDirectory, RANK_FILES_STEM};
use crate::files::build_file_error;
use crate::files::formats::{SIGNATURE_BYTES, identify_container};
use crate::files::tensor_set::{get_extension, open_regular_file};

/// Newer files are comparable if the checkpoint has at most this many times their total size. A 4-bit save of F32 has 8.
const MAX_SIZE_RATIO: u64 = 10;
/// Keeps a data set or a link to a shared file system from delaying the offer.
const MAX_ENTRY_COUNT: usize = 100_000;
/// Such a file counts at any size, because it may be a save in progress, an adapter, or the only trained layer.
const TENSOR_EXTENSIONS: [&str; 19] = [
    "safetensors",
    "bin",
    "pt",
    "pth",
    "pt2",
    "ckpt",
    "distcp",
    "pkl",
    "pickle",
    "joblib",
    "npy",
    "npz",
    "f32",
    "h5",
    "keras",
    "msgpack",
    "onnx",
    "gguf",
    "pdparams",
];
/// A small file that is compressed like this is usually a log or a copy of the code.
const COMPRESSION_EXTENSIONS: [&str; 3] = ["gz", "tgz", "zst"];
/// The tag of its first piece. Other libraries name their weights `*.model` too.
const SENTENCEPIECE_SIGNATURE: &[u8] = b"\n";
const PICKLE_OPCODE: u8 = 0x80;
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
const NON_TENSOR_EXTENSIONS: [&str; 30] = [
    "json", "jsonl", "yaml", "yml", "toml", "jinja", "tiktoken", "md", "txt", "py", "pyc", "ipynb", "sh", "log", "out",
    "err", "wandb", "csv", "tsv", "xlsx", "parquet", "arrow", "html", "pdf", "png", "jpg", "jpeg", "gif", "wav", "mp4",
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
            entry_count: 0,
            unvisited_directories: VecDeque::from([self.path.clone()]),
            visited_inodes: HashSet::new(),
        };
        while let Some(directory) = search.unvisited_directories.pop_front() {
            search.check_directory(&directory)?;
        }
        Ok(())
    }

    /// Fails if only some of the shards were saved after their index, which the libraries and `fetch` write last. A
    /// download can have an index that precedes all shards. Then the configuration decides, with which a save begins.
    pub fn check_shard_times(&self) -> Result<()> {
        let Ok(checkpoint) = self.select_checkpoint() else { return Ok(()) };
        let Some(index_name) = checkpoint.get_current_index() else { return Ok(()) };
        let names: BTreeSet<_> = checkpoint.weight_map.values().collect();
        // A shard can follow the configuration within one tick of the file system's clock.
        for (reference_name, margin) in
            [(index_name.as_str(), Duration::ZERO), ("config.json", Duration::from_nanos(1))]
        {
            let Ok(time) = self.path.join(reference_name).metadata().and_then(|status| status.modified()) else {
                break;
            };
            let is_later = |name: &&String| {
                let path = self.path.join(name);
                path.metadata().ok().map(|status| is_saved_after(&self.path, &path, &status, time - margin))
            };
            match [true, false].map(|expected| names.iter().copied().find(|name| is_later(name) == Some(expected))) {
                [None, _] => break,
                [Some(_), None] => {}
                [Some(later_name), Some(earlier_name)] => {
                    let cause = format!(
                        "{later_name} is newer than {reference_name} and {earlier_name} is not, as in a save that is \
                         unfinished or was interrupted; save again. If all shards are of one save, as after a copy, name \
                         {} instead of the directory",
                        self.path.join(index_name).display()
                    );
                    return Err(build_file_error(&self.path, cause));
                }
            }
        }
        Ok(())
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
        if !is_saved_after(self.root, &path, status, self.saved_at) {
            return Ok(());
        }
        let Some(prefix) = read_signature(&path).ok().filter(|prefix| !has_tensor_format(&path, prefix, status)) else {
            return self.refuse_newer_file(&path);
        };
        // A name that can be published with a model is that of a tokenizer or a configuration.
        if check_file_name(&path.file_name().unwrap_or_default().to_string_lossy()).is_ok()
            && (get_extension(&path) != "model" || prefix.starts_with(SENTENCEPIECE_SIGNATURE))
        {
            return Ok(());
        }
        self.newer_bytes += status.len();
        if status.len() > self.largest_newer_file.0 {
            self.largest_newer_file = (status.len(), path);
        }
        if self.newer_bytes > self.checkpoint_bytes / MAX_SIZE_RATIO {
            return self.refuse_newer_file(&self.largest_newer_file.1);
        }
        Ok(())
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

/// Returns whether `path`, which is below `root`, was written after `time`, and not by a download.
fn is_saved_after(root: &Path, path: &Path, status: &Metadata, time: SystemTime) -> bool {
    status.modified().is_ok_and(|modified_at| modified_at > time && Some(modified_at) > read_download_time(root, path))
}

/// The files of one download from the Hugging Face Hub finish in any order. Its cache then links each to `blobs`, and its
/// `local_dir` gets a record whose third line is the time.
fn read_download_time(root: &Path, path: &Path) -> Option<SystemTime> {
    if path.read_link().is_ok_and(|target| target.parent().is_some_and(|parent| parent.ends_with("../blobs"))) {
        return path.symlink_metadata().and_then(|status| status.modified()).ok();
    }
    let relative_path = path.strip_prefix(root).ok()?.display();
    let record_path = root.join(format!(".cache/huggingface/download/{relative_path}.metadata"));
    let seconds = std::fs::read_to_string(record_path).ok()?.lines().nth(2)?.parse().ok()?;
    SystemTime::UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds).ok()?)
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

fn read_signature(path: &Path) -> io::Result<Vec<u8>> {
    let (Some(file), mut prefix) = (open_regular_file(path)?, Vec::new()) else { return Ok(Vec::new()) };
    file.take(SIGNATURE_BYTES).read_to_end(&mut prefix).map(|_| prefix)
}

/// Returns whether the extension of `path`, or the `prefix` of its content, is that of a format for tensors.
fn has_tensor_format(path: &Path, prefix: &[u8], status: &Metadata) -> bool {
    let extension = get_extension(path);
    let has_signature =
        identify_container(prefix, status.len()).is_some() || matches!(prefix, [PICKLE_OPCODE, 2..=5, ..]);
    TENSOR_EXTENSIONS.contains(&extension.as_str())
        || has_signature && !COMPRESSION_EXTENSIONS.contains(&extension.as_str())
}
