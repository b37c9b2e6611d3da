//! Searches a directory for a save of the model that is later than its checkpoint, and so may have the trained tensors.
//!
//! A later file that may be such a save and cannot be read counts as one.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::time::SystemTime;

use shardfold_core::error::{Error, Result};

use super::{
    Checkpoint, CheckpointDirectory, MODEL_CARD_NAME, PEFT_STEM, PEFT_TUNER_PREFIX, PEFT_WEIGHTS_NAME, PICKLE_STEMS,
    RANK_FILES_STEM,
};
use crate::files::binding::WRAPPER_ATTRIBUTES;
use crate::files::formats::TensorEntry;
use crate::files::shapes::{ModelShapes, SaveKind};
use crate::files::tensor_set::{TensorSet, read_tensor_entries};
use crate::files::walk::{MIN_SEARCH_DEPTH, walk_directories};
use crate::files::{build_file_error, distcp, zip_saves};

const PICKLE_EXTENSIONS: [&str; 3] = ["bin", "pt", "pth"];
/// diffusers saves an adapter under this stem, with other names than PEFT's.
const DIFFUSERS_LORA_STEM: &str = "pytorch_lora_weights";
const TRAINER_DIRECTORY_PREFIX: &str = "checkpoint-";
/// Files without the extension of a save are examined only in a directory with at most this many entries.
const MAX_DIRECTORY_ENTRY_COUNT: usize = 1_000;
/// Limits those files in all directories together, so that a data set does not delay the offer.
const MAX_OTHER_FILE_COUNT: usize = 10_000;
const FILE_ADVICE: &str = "name the file or index to send";

/// What identifies the checkpoint's model in another file.
struct ModelSignature {
    /// With those that an adapter's tensors have in a live state dict.
    names: BTreeSet<String>,
    shapes: ModelShapes,
    byte_count: u64,
}

impl ModelSignature {
    fn read(path: &Path) -> Result<Self> {
        let tensors = TensorSet::open(path)?.tensors;
        let shapes = ModelShapes::new(tensors.iter().map(|tensor| &tensor.spec));
        let byte_count = tensors.iter().map(|tensor| tensor.spec.byte_count).sum();
        let mut names = BTreeSet::new();
        for name in tensors.into_iter().map(|tensor| tensor.spec.name) {
            if name.starts_with(PEFT_TUNER_PREFIX) {
                names.extend(list_live_adapter_names(&name));
            }
            names.insert(name);
        }
        Ok(Self { names, shapes, byte_count })
    }

    fn has_any_name(&self, entries: &[TensorEntry]) -> bool {
        entries
            .iter()
            .any(|entry| self.names.contains(&entry.name) || self.names.contains(&convert_live_name(&entry.name)))
    }
}

struct Search<'a> {
    root: &'a CheckpointDirectory,
    checkpoint: &'a Checkpoint,
    saved_at: SystemTime,
    is_last_peft_save: bool,
    /// Read once a later file needs it.
    signature: OnceCell<Result<ModelSignature>>,
    other_file_count: usize,
}

impl CheckpointDirectory {
    /// Fails if the checkpoint's tensors were saved again after it: in a pickle or .distcp file, under another stem or in a subdirectory.
    pub fn check_later_saves(&self) -> Result<()> {
        let Ok(checkpoint) = self.select_checkpoint() else { return Ok(()) };
        let Some(saved_at) = self.get_saved_at(checkpoint) else { return Ok(()) };
        let is_last_peft_save = checkpoint.stem == PEFT_STEM && self.is_last_peft_save();
        let mut search = Search {
            root: self,
            checkpoint,
            saved_at,
            is_last_peft_save,
            signature: OnceCell::new(),
            other_file_count: 0,
        };
        walk_directories(&self.path).try_for_each(|(path, depth)| search.check_directory(&path, depth))
    }

    /// A shard that the index does not list belongs to another save.
    fn get_saved_at(&self, checkpoint: &Checkpoint) -> Option<SystemTime> {
        let listed_names: BTreeSet<_> = checkpoint.weight_map.values().collect();
        let is_listed = |name: &&String| checkpoint.stem == RANK_FILES_STEM || listed_names.contains(name);
        let shard_names = checkpoint.shard_names.iter().filter(is_listed);
        let names = checkpoint.index_name.iter().chain(&checkpoint.single_name).chain(shard_names);
        names.filter_map(|name| self.get_modified_at(name)).max()
    }
}

impl Search<'_> {
    fn check_directory(&mut self, path: &Path, depth: usize) -> Result<()> {
        let directory = match CheckpointDirectory::read_entries(path) {
            Ok(directory) => directory,
            Err(error) if self.is_later(path) => return Err(self.build_read_error(path, error)),
            Err(_) => return Ok(()),
        };
        self.check_archives(&directory, depth)?;
        self.check_distcp_files(&directory)?;
        // A PEFT save's further adapters are in subdirectories without a model card.
        let is_further_adapter = self.is_last_peft_save
            && depth == 1
            && !directory.file_names.contains(MODEL_CARD_NAME)
            && !path.file_name().unwrap_or_default().to_string_lossy().starts_with(TRAINER_DIRECTORY_PREFIX);
        for other in &directory.checkpoints {
            let is_library_save = other.has_library_stem() || other.stem == DIFFUSERS_LORA_STEM;
            let names = other.single_name.iter().chain(&other.shard_names);
            let paths =
                names.filter(|name| !(is_further_adapter && *name == PEFT_WEIGHTS_NAME)).map(|name| path.join(name));
            let kind = if is_library_save { SaveKind::Library } else { SaveKind::Other };
            self.check_safetensors(&paths.filter(|path| self.is_later(path)).collect::<Vec<_>>(), kind)?;
        }
        self.check_other_files(&directory, depth)
    }

    fn check_archives(&self, directory: &CheckpointDirectory, depth: usize) -> Result<()> {
        for name in &directory.file_names {
            // Deeper directories can be caches of other models, so only the content counts there.
            let has_library_name = is_pickle_name(name) && depth <= MIN_SEARCH_DEPTH;
            let path = directory.path.join(name);
            if (has_library_name || zip_saves::has_archive_extension(name)) && self.is_later(&path) {
                if has_library_name {
                    return Err(self.build_archive_error(&path));
                }
                self.check_archive(&path)?;
            }
        }
        Ok(())
    }

    fn check_archive(&self, path: &Path) -> Result<()> {
        let ModelSignature { names, shapes, .. } = self.get_signature()?;
        match zip_saves::has_any_tensor(path, names, shapes) {
            Ok(false) => Ok(()),
            Ok(true) => Err(self.build_archive_error(path)),
            Err(error) => Err(self.build_read_error(path, error)),
        }
    }

    fn check_distcp_files(&self, directory: &CheckpointDirectory) -> Result<()> {
        if !directory.file_names.iter().any(|name| name.ends_with(".distcp")) {
            return Ok(());
        }
        let names = directory.file_names.iter().filter(|name| distcp::is_metadata_name(name));
        for path in names.map(|name| directory.path.join(name)).filter(|path| self.is_later(path)) {
            let has_tensor = distcp::has_any_tensor(&path, &self.get_signature()?.names);
            if has_tensor.map_err(|error| self.build_read_error(&path, error))? {
                let cause = "the safetensors files, and has their tensors in .distcp files; save with \
                             HuggingFaceStorageWriter, or name the .safetensors file or index to send";
                return Err(self.build_error(&path, cause));
            }
        }
        Ok(())
    }

    /// `paths` are the later files of one save.
    fn check_safetensors(&self, paths: &[impl AsRef<Path>], kind: SaveKind) -> Result<()> {
        let Some(first_path) = paths.first() else { return Ok(()) };
        let build_error = |path: &Path, finding: &str| {
            self.build_error(path, &format!("the directory's checkpoint, and {finding}; {FILE_ADVICE}"))
        };
        let signature = self.get_signature()?;
        let mut shape_matches = signature.shapes.start_matching(kind);
        for path in paths.iter().map(AsRef::as_ref) {
            match read_tensor_entries(path).map_err(|error| self.build_read_error(path, error))? {
                Some(entries) if signature.has_any_name(&entries) => return Err(build_error(path, "has its tensors")),
                Some(entries) => {
                    entries.into_iter().for_each(|entry| shape_matches.add_tensor(&entry.name, entry.shape))
                }
                None if kind == SaveKind::Library && path.is_file() => {
                    return Err(build_error(path, "is incomplete or damaged"));
                }
                None => {}
            }
        }
        if shape_matches.is_model() {
            return Err(build_error(first_path.as_ref(), "has tensors of its shapes under other names"));
        }
        Ok(())
    }

    /// Recognizes saves by their first bytes, because `torch.save` takes any name.
    fn check_other_files(&mut self, directory: &CheckpointDirectory, depth: usize) -> Result<()> {
        if depth > 0 && directory.file_names.len() > MAX_DIRECTORY_ENTRY_COUNT {
            return Ok(());
        }
        let is_other = |name: &&String| {
            let is_known =
                name.ends_with(".json") || name.ends_with(".safetensors") || zip_saves::has_archive_extension(name);
            !is_known && !name.starts_with('.')
        };
        let own_names: BTreeSet<_> =
            if depth == 0 { self.checkpoint.weight_map.values().collect() } else { BTreeSet::new() };
        for name in directory.file_names.iter().filter(is_other).take(MAX_OTHER_FILE_COUNT - self.other_file_count) {
            self.other_file_count += 1;
            let path = directory.path.join(name);
            let Ok(status) = path.metadata() else { continue };
            if !status.is_file() || !self.is_later(&path) || own_names.contains(name) {
                continue;
            }
            // Another user's log is no reason for a refusal.
            if std::fs::File::open(&path).is_ok() || status.len() >= self.get_signature()?.byte_count / 2 {
                self.check_archive(&path)?;
                self.check_safetensors(&[path], SaveKind::Other)?;
            }
        }
        Ok(())
    }

    /// An entry whose status is not readable has the time of its directory.
    fn is_later(&self, path: &Path) -> bool {
        let status = match (path.metadata(), path.parent()) {
            (Err(error), Some(parent)) if error.kind() == io::ErrorKind::PermissionDenied => parent.metadata(),
            (status, _) => status,
        };
        status.and_then(|status| status.modified()).is_ok_and(|modified_at| modified_at > self.saved_at)
    }

    fn get_signature(&self) -> Result<&ModelSignature> {
        self.signature.get_or_init(|| ModelSignature::read(&self.root.path)).as_ref().map_err(Error::clone)
    }

    fn build_archive_error(&self, path: &Path) -> Error {
        let cause = "the safetensors files, and may have the trained tensors. If so, save with safe_serialization=True; \
                     otherwise write it earlier or elsewhere, or name the .safetensors file or index to send";
        self.build_error(path, cause)
    }

    fn build_read_error(&self, path: &Path, error: io::Error) -> Error {
        let cause = format!(
            "the directory's checkpoint, may have the trained tensors, and cannot be read: {error}; make it readable, \
             or {FILE_ADVICE}"
        );
        self.build_error(path, &cause)
    }

    fn build_error(&self, path: &Path, cause: &str) -> Error {
        build_file_error(&self.root.path, format!("{} is newer than {cause}", path.display()))
    }
}

/// Removes from `name` the attributes of wrappers such as `torch.compile`, and the name of a LoRA adapter.
fn convert_live_name(name: &str) -> String {
    let mut parts: Vec<_> = name.split('.').filter(|part| !WRAPPER_ATTRIBUTES.contains(part)).collect();
    if matches!(parts[..], [.., "lora_A" | "lora_B", _, _]) {
        parts.remove(parts.len() - 2);
    }
    parts.join(".")
}

/// Returns the names that a tensor of an adapter's file can have in the live state dict of PEFT's default adapter.
fn list_live_adapter_names(name: &str) -> impl Iterator<Item = String> {
    let inserted = name.rsplit_once('.').map(|(module, parameter)| format!("{module}.default.{parameter}"));
    inserted.into_iter().chain([format!("{name}.default")])
}

/// A variant and an index count, as in `pytorch_model.bin.index.fp16.json`. Training state such as `optimizer.pt` does not.
fn is_pickle_name(name: &str) -> bool {
    let mut parts = name.split('.');
    parts.next().is_some_and(|stem| PICKLE_STEMS.contains(&stem)) && parts.any(|part| PICKLE_EXTENSIONS.contains(&part))
}
