//! Selects the files that `model publish --files` takes from its paths, and compares a checkpoint's with the model's.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde_json::Value;
use shardfold_core::error::Result;
use shardfold_core::model_files::{MAX_TOTAL_BYTES, ModelFile, ModelFiles, check_file_name};

use super::{CONFIG_NAMES, FileContents, hash_file};
use crate::files::build_file_error;
use crate::files::checkpoint::parse_config;
use crate::files::tensor_set::open_regular_file;

/// What transformers, PEFT and diffusers save for a model, its tokenizer and its processor.
const LIBRARY_GLOBS: [&str; 23] = [
    "config.json",
    "*_config.json",
    "tokenizer.json",
    "tekken.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "normalizer.json",
    "vocab.json",
    "*_vocab.json",
    "vocab-*.json",
    "vocab.txt",
    "merges.txt",
    "dict.txt",
    "emoji.json",
    "byte_maps.json",
    "word_shape.json",
    "word_pronunciation.json",
    "chat_template.j*",
    "bpe.codes",
    "*.model",
    "*.spm",
    "*.tiktoken",
    "*.tokenizer",
];
/// Each file in it is a named chat template.
const TEMPLATE_DIRECTORY_NAME: &str = "additional_chat_templates";
/// A processor saves each further tokenizer in a subdirectory.
const TOKENIZER_CONFIG_NAME: &str = "tokenizer_config.json";
/// The entries of a configuration that describe the library or the process that saved it.
const WRITER_KEYS: [&str; 7] = [
    "transformers_version",
    "_diffusers_version",
    "peft_version",
    "_name_or_path",
    "is_local",
    "local_files_only",
    "use_cache",
];
/// PEFT saves these sets in any order.
const UNORDERED_KEYS: [&str; 2] = ["target_modules", "exclude_modules"];

/// Returns whether a library loads the published file `name`.
pub(super) fn is_library_file(name: &str) -> bool {
    let (directory_name, name) = name.rsplit_once('/').unwrap_or(("", name));
    let is_match = |glob: &&str| glob::Pattern::new(glob).expect("the globs are valid").matches(name);
    LIBRARY_GLOBS.iter().any(is_match) || directory_name == TEMPLATE_DIRECTORY_NAME && name.ends_with(".jinja")
}

/// Returns whether `name` is a part of a tokenizer. Which of them exist decides how the tokenizer loads.
pub(super) fn is_tokenizer_file(name: &str) -> bool {
    is_library_file(name) && (!name.ends_with("config.json") || name.ends_with(TOKENIZER_CONFIG_NAME))
}

/// Returns the names under which the tokenizer files of `directory` would be published.
pub(super) fn list_tokenizer_files(directory: &Path) -> Vec<String> {
    let mut selection = FileSelection::default();
    _ = selection.add_directory(directory, "");
    selection.paths.into_keys().filter(|name| is_tokenizer_file(name)).collect()
}

#[derive(Default)]
pub(crate) struct FileSelection {
    /// By published name.
    pub(super) paths: BTreeMap<String, PathBuf>,
    /// The visible entries of the given directories that are neither selected nor a part of their checkpoint.
    pub omitted_paths: Vec<PathBuf>,
}

impl FileSelection {
    /// Selects each file of `given`, and the libraries' files in each directory. A file in a subdirectory of a given
    /// directory keeps that subdirectory in its name.
    pub fn new(given: &[PathBuf]) -> Result<Self> {
        let mut selection = Self::default();
        let (directories, files): (Vec<_>, Vec<_>) = given.iter().partition(|path| path.is_dir());
        for &directory in &directories {
            if selection.add_directory(directory, "")? == 0 {
                return Err(build_file_error(
                    directory,
                    "it has no config.json and no tokenizer; name each file instead",
                ));
            }
        }
        for path in files {
            let mut relative_paths = directories.iter().filter_map(|directory| path.strip_prefix(directory).ok());
            let name =
                relative_paths.find(|relative| relative.components().count() == 2 && !relative.starts_with(".."));
            selection.add_file(
                name.map(Path::as_os_str).or(path.file_name()).unwrap_or_default().to_string_lossy().into(),
                path,
            )?;
        }
        selection.paths.keys().try_for_each(|name| check_file_name(name))?;
        let is_selected = |omitted: &PathBuf| {
            let is_selected_file = |path: &PathBuf| selection.paths.values().any(|selected| selected == path);
            let has_only_selected =
                |entries: Vec<(String, PathBuf)>| entries.iter().all(|(_, path)| is_selected_file(path));
            is_selected_file(omitted) || list_entries(omitted).is_ok_and(has_only_selected)
        };
        let omitted_paths = selection.omitted_paths.iter().filter(|path| !is_selected(path)).cloned().collect();
        Ok(Self { omitted_paths, ..selection })
    }

    fn add_file(&mut self, name: String, path: &Path) -> Result<()> {
        match self.paths.insert(name, path.into()).filter(|other| other != path) {
            Some(other) => Err(build_file_error(path, format!("{} has the same name", other.display()))),
            None => Ok(()),
        }
    }

    /// Returns the number of selected files. `prefix` precedes their names.
    fn add_directory(&mut self, directory: &Path, prefix: &str) -> Result<usize> {
        let mut file_count = 0;
        for (entry_name, path) in list_entries(directory).map_err(|error| build_file_error(directory, error))? {
            let name = format!("{prefix}{entry_name}");
            if !path.is_dir() && is_library_file(&name) {
                self.add_file(name, &path)?;
                file_count += 1;
            } else if prefix.is_empty() && is_tokenizer_directory(&name, &path) {
                file_count += self.add_directory(&path, &format!("{name}/"))?;
            } else if !prefix.is_empty() || !name.ends_with(".safetensors") && !name.contains(".safetensors.index.") {
                self.omitted_paths.push(path);
            }
        }
        Ok(file_count)
    }
}

/// A subdirectory with a model's configuration is another checkpoint.
fn is_tokenizer_directory(name: &str, path: &Path) -> bool {
    let has_tokenizer =
        path.join(TOKENIZER_CONFIG_NAME).exists() && !CONFIG_NAMES.iter().any(|name| path.join(name).exists());
    (has_tokenizer || name == TEMPLATE_DIRECTORY_NAME && path.is_dir())
        && check_file_name(&format!("{name}/{TOKENIZER_CONFIG_NAME}")).is_ok()
}

/// Returns the names and paths of the visible entries, sorted.
fn list_entries(directory: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    let entries = directory.read_dir()?.map(|entry| entry.map(|entry| (entry.file_name(), entry.path())));
    let entries = entries.map(|entry| entry.map(|(name, path)| (name.to_string_lossy().into_owned(), path)));
    let mut entries: Vec<_> = entries.collect::<io::Result<_>>()?;
    entries.retain(|(name, _)| !name.starts_with('.'));
    entries.sort();
    Ok(entries)
}

/// The files of a published checkpoint that a library loads, and that have the name of one of the model's.
pub(crate) struct CheckpointFiles {
    directory: PathBuf,
    /// Each with whether it has the model's bytes.
    files: Vec<(String, bool)>,
    /// A part of the tokenizer that only the checkpoint or only the model has, if both have that tokenizer.
    pub unmatched_name: Option<String>,
}

impl CheckpointFiles {
    pub fn compare(directory: PathBuf, model_files: &ModelFiles) -> Self {
        let compare_file = |ModelFile { name, digest, .. }: &ModelFile| {
            let path = directory.join(name);
            (is_library_file(name) && path.exists()).then(|| (name.clone(), hash_file(&path) == Some(*digest)))
        };
        let model_names = model_files.0.iter().map(|file| file.name.clone()).filter(|name| is_tokenizer_file(name));
        let names: [BTreeSet<_>; 2] = [model_names.collect(), list_tokenizer_files(&directory).into_iter().collect()];
        // Each subdirectory, except that of the templates, has a tokenizer of its own.
        let is_tokenizer_common = |name: &&String| {
            let config_name = match name.split_once('/') {
                Some((parent, _)) if parent != TEMPLATE_DIRECTORY_NAME => format!("{parent}/{TOKENIZER_CONFIG_NAME}"),
                _ => TOKENIZER_CONFIG_NAME.into(),
            };
            names.iter().all(|names| names.contains(&config_name))
        };
        let unmatched_name = names[0].symmetric_difference(&names[1]).find(is_tokenizer_common).cloned();
        Self { files: model_files.0.iter().filter_map(compare_file).collect(), unmatched_name, directory }
    }

    pub fn has_config(&self) -> bool {
        self.files.iter().any(|(name, _)| CONFIG_NAMES.contains(&name.as_str()))
    }

    pub fn has_other_bytes(&self) -> bool {
        self.files.iter().any(|(_, is_equal)| !is_equal)
    }

    /// Returns the path of one that differs from the model's `contents` by more than the version of its library.
    pub fn find_changed_file(&self, contents: &FileContents) -> Option<PathBuf> {
        let parse_settings = |bytes: &[u8]| {
            let mut settings = parse_config(&String::from_utf8_lossy(bytes));
            settings.as_object_mut()?.retain(|key, _| !WRITER_KEYS.contains(&key.as_str()));
            for key in UNORDERED_KEYS {
                if let Some(Value::Array(names)) = settings.get_mut(key) {
                    names.sort_by_key(Value::to_string);
                }
            }
            Some(settings)
        };
        let has_same_settings = |name: &str, published: &[u8]| {
            let mut bytes = Vec::new();
            let file = open_regular_file(&self.directory.join(name)).ok().flatten();
            name.ends_with("config.json")
                && file.is_some_and(|file| file.take(MAX_TOTAL_BYTES).read_to_end(&mut bytes).is_ok())
                && parse_settings(&bytes).is_some_and(|settings| Some(settings) == parse_settings(published))
        };
        let mut different =
            contents.iterate_files().filter(|(file, _)| self.files.contains(&(file.name.clone(), false)));
        let (file, _) = different.find(|(file, bytes)| !has_same_settings(&file.name, bytes))?;
        Some(self.directory.join(&file.name))
    }
}
