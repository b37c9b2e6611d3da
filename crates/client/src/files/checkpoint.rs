//! Decides which files of a directory are its checkpoint, for reading and for replacing.
//!
//! A wrong choice discards training without any error, so a directory is refused unless the choice is the one that
//! transformers, PEFT and diffusers make. journal/checkpoint-directories.md lists what each library leaves behind.

mod later_saves;
mod resumption;
mod saved_names;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use shardfold_core::error::{Error, Result};
use shardfold_core::layout::Layout;

pub(super) use self::resumption::select_fused_layout;
use super::formats::parse_index;
use super::tensor_set::{read_index, read_index_bytes, read_tensor_entries};
use super::{build_file_error, format_list};

const TRANSFORMERS_STEM: &str = "model";
const PEFT_STEM: &str = "adapter_model";
const DIFFUSERS_STEM: &str = "diffusion_pytorch_model";
/// Stands for the stems of the files that `torch.distributed.checkpoint` writes, one set for each rank.
const RANK_FILES_STEM: &str = "shard-*-model";
const SHARD_DIGIT_COUNT: usize = 5;
const PRECISION_VARIANTS: [&str; 3] = ["fp16", "bf16", "fp32"];
const PEFT_CONFIG_NAME: &str = "adapter_config.json";
const PEFT_TENSOR_PREFIX: &str = "base_model.model.";
/// Some adapters also have tensors that belong to no layer of the model.
const PEFT_TUNER_PREFIX: &str = "base_model.";
/// The tensors of prompt learning and of UniLoRA, whose adapters have none with `PEFT_TENSOR_PREFIX`.
const PEFT_TENSOR_NAMES: [&str; 2] = ["prompt_embeddings", "base_model.unilora_theta_d"];
const UNREADABLE_ADVICE: &str = "fetch must know which tensors it replaces, so make that file readable, or delete it";

pub(super) enum InputFiles {
    Single(PathBuf),
    Index(PathBuf),
    RankFiles(Vec<PathBuf>),
}

/// The file names under which a result goes into a directory.
pub(super) enum OutputNames {
    Single(String),
    /// A shard must have none of the `listed_names`, which readers of the current index open.
    Sharded {
        index_name: String,
        listed_names: BTreeSet<String>,
    },
}

/// The files that share a stem: `STEM.safetensors`, `STEM.safetensors.index.json` and `STEM-N-of-N.safetensors`.
#[derive(Default)]
struct Checkpoint {
    stem: String,
    single_name: Option<String>,
    index_name: Option<String>,
    /// Empty if the index is unreadable or damaged.
    weight_map: BTreeMap<String, String>,
    /// Why the index is unreadable.
    index_error: Option<Error>,
    /// `fetch` wrote the index, and no library has saved over it.
    is_index_fetched: bool,
    /// transformers keeps the old index when it saves one file, and deletes only the shards.
    is_index_stale: bool,
    shard_names: Vec<String>,
}

impl Checkpoint {
    fn get_current_index(&self) -> Option<&String> {
        self.index_name.as_ref().filter(|_| !self.is_index_stale)
    }

    /// Returns `None` for shards without an index, which no library loads.
    fn get_entry_name(&self) -> Option<&String> {
        let first_rank_file = self.shard_names.first().filter(|_| self.stem == RANK_FILES_STEM);
        self.get_current_index().or(self.single_name.as_ref()).or(first_rank_file)
    }

    fn iterate_file_names(&self) -> impl Iterator<Item = &String> {
        self.index_name.iter().chain(&self.single_name).chain(&self.shard_names)
    }

    /// A variant such as `model.fp16` counts.
    fn has_library_stem(&self) -> bool {
        let base = self.stem.split('.').next().unwrap_or_default();
        [TRANSFORMERS_STEM, PEFT_STEM, DIFFUSERS_STEM, RANK_FILES_STEM].contains(&base)
    }

    /// Returns whether the stem is one such as `model.backup` or `model.ema`, whose values are not the model's.
    fn has_custom_variant(&self) -> bool {
        self.stem.split_once('.').is_some_and(|(_, variant)| !PRECISION_VARIANTS.contains(&variant))
    }

    /// Version 0.1.0 wrote its index under the name that transformers uses, whichever library owned the directory.
    fn has_tagged_index(&self) -> bool {
        self.weight_map.values().next().and_then(|name| parse_shard_name(name)).is_some_and(is_tagged_stem)
    }

    /// Returns whether the index assigns tensors to files other than the single one.
    fn is_sharded(&self) -> bool {
        let is_single = |name: &String| Some(name) == self.single_name.as_ref();
        self.get_current_index().is_some() && (self.weight_map.is_empty() || !self.weight_map.values().all(is_single))
    }
}

pub(super) struct CheckpointDirectory {
    path: PathBuf,
    file_names: BTreeSet<String>,
    checkpoints: Vec<Checkpoint>,
    /// Stands for the directory's `config.json`.
    incoming_config: Option<serde_json::Value>,
}

impl CheckpointDirectory {
    /// A `path` that is no directory counts as an empty one.
    pub fn scan(path: &Path) -> Result<Self> {
        let directory = Self::read_entries(path).map_err(|error| build_file_error(path, error))?;
        if directory.file_names.contains("model_index.json") {
            let cause = "it is a diffusers pipeline; name the directory of one component, such as unet or transformer";
            return Err(build_file_error(path, cause));
        }
        Ok(directory)
    }

    /// Counts the configurations that a fetch is about to write.
    pub fn add_incoming_files(mut self, config: Option<&[u8]>, has_adapter_config: bool) -> Self {
        self.file_names.extend(has_adapter_config.then(|| PEFT_CONFIG_NAME.into()));
        Self { incoming_config: config.map(|bytes| parse_config(&String::from_utf8_lossy(bytes))), ..self }
    }

    fn load_config(&self) -> serde_json::Value {
        self.incoming_config.clone().unwrap_or_else(|| read_config(&self.path))
    }

    fn read_entries(path: &Path) -> io::Result<Self> {
        let mut directory =
            Self { path: path.into(), file_names: BTreeSet::new(), checkpoints: Vec::new(), incoming_config: None };
        if path.is_dir() {
            let names = path.read_dir()?.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
            directory.file_names = names.collect::<io::Result<_>>()?;
        }
        let mut by_stem: BTreeMap<String, Checkpoint> = BTreeMap::new();
        let visible_names = || directory.file_names.iter().filter(|name| !name.starts_with('.'));
        let mut stem_by_listed_name = BTreeMap::new();
        for (name, stem) in visible_names().filter_map(|name| Some((name, parse_index_name(name)?))) {
            let bytes = read_index_bytes(&path.join(name));
            let index = bytes.as_ref().ok().and_then(|bytes| parse_index(bytes).ok()).unwrap_or_default();
            let index_error = bytes.err().filter(|_| path.join(name).is_file());
            stem_by_listed_name.extend(index.weight_map.values().map(|listed| (listed.clone(), stem.clone())));
            let (is_index_fetched, index_name) = (index.is_fetched(), Some(name.clone()));
            let weight_map = index.weight_map;
            by_stem.insert(
                stem,
                Checkpoint { index_name, weight_map, index_error, is_index_fetched, ..Checkpoint::default() },
            );
        }
        for (name, file_stem) in visible_names().filter_map(|name| Some((name, name.strip_suffix(".safetensors")?))) {
            let shard_stem = match (stem_by_listed_name.get(name), parse_shard_name(name)) {
                (Some(stem), _) => Some(stem.as_str()).filter(|stem| *stem != file_stem),
                (None, Some(stem)) if is_tagged_stem(stem) => Some(TRANSFORMERS_STEM),
                (None, Some(stem)) if is_rank_stem(stem) => Some(RANK_FILES_STEM),
                (None, stem) => stem,
            };
            let checkpoint = by_stem.entry(shard_stem.unwrap_or(file_stem).into()).or_default();
            match shard_stem {
                Some(_) => checkpoint.shard_names.push(name.clone()),
                None => checkpoint.single_name = Some(name.clone()),
            }
        }
        for (stem, checkpoint) in by_stem {
            let is_index_stale = checkpoint.single_name.is_some()
                && !checkpoint.weight_map.is_empty()
                && !checkpoint.weight_map.values().any(|name| path.join(name).symlink_metadata().is_ok());
            directory.checkpoints.push(Checkpoint { stem, is_index_stale, ..checkpoint });
        }
        Ok(directory)
    }

    fn select_checkpoint(&self) -> Result<&Checkpoint> {
        let (library, others): (Vec<_>, Vec<_>) = self.iterate_loadable().partition(|found| found.has_library_stem());
        let checkpoint = match (library.as_slice(), others.as_slice()) {
            ([checkpoint], _) | ([], [checkpoint]) => *checkpoint,
            ([], []) => {
                let cause = match self.checkpoints.first() {
                    Some(Checkpoint { stem, shard_names, .. }) => {
                        format!("it has the shard {} but no {stem}.safetensors.index.json", shard_names[0])
                    }
                    None => "the directory has neither model.safetensors.index.json nor a .safetensors file".into(),
                };
                return Err(build_file_error(&self.path, cause));
            }
            ([], candidates) | (candidates, _) => return Err(self.build_ambiguity_error(candidates)),
        };
        if checkpoint.is_sharded() && (checkpoint.is_index_fetched || checkpoint.has_tagged_index()) {
            // The same tensors beside an unchanged result are the trained ones, under a name of the caller's choice.
            let has_tensor = |found: &&Checkpoint| {
                self.read_tensor_names(found).iter().flatten().any(|name| checkpoint.weight_map.contains_key(name))
            };
            let copies: Vec<_> = self.iterate_loadable().filter(has_tensor).collect();
            if copies.len() > 1 {
                return Err(self.build_ambiguity_error(&copies));
            }
        }
        Ok(checkpoint)
    }

    pub fn select_input(&self) -> Result<InputFiles> {
        let checkpoint = self.select_checkpoint()?;
        // A save of the whole model may have replaced a single file that the index lists as one of its shards.
        let is_shard = |single: &String| {
            let is_own_tensor = |name: &String| checkpoint.weight_map.get(name).is_none_or(|file| file == single);
            checkpoint.weight_map.values().any(|name| name == single)
                && self.read_tensor_names(checkpoint).iter().flatten().all(is_own_tensor)
        };
        match (checkpoint.get_current_index(), &checkpoint.single_name) {
            (Some(index), Some(single)) if !is_shard(single) => {
                let (single, index) = (self.path.join(single), self.path.join(index));
                let (single, index) = (single.display(), index.display());
                let cause = format!("the directory has two checkpoints; name {single} or {index}, or delete one");
                Err(build_file_error(&self.path, cause))
            }
            (Some(index), _) => Ok(InputFiles::Index(self.path.join(index))),
            (None, Some(single)) => Ok(InputFiles::Single(self.path.join(single))),
            (None, None) => {
                Ok(InputFiles::RankFiles(checkpoint.shard_names.iter().map(|name| self.path.join(name)).collect()))
            }
        }
    }

    /// Returns whether the index lacks a shard, or a trainer would resume without the listed ones.
    pub fn has_ignored_shards(&self) -> bool {
        self.select_checkpoint().is_ok_and(|checkpoint| {
            let listed_names: BTreeSet<_> = checkpoint.weight_map.values().collect();
            checkpoint.shard_names.iter().any(|name| !listed_names.contains(name) || self.requires_single_file())
        })
    }

    /// Returns the stem of the checkpoint that a result of `layout` replaces, and the names for the result.
    pub fn select_output(&self, layout: &Layout) -> Result<(String, OutputNames)> {
        self.check_engine_state()?;
        let is_adapter = is_adapter(layout.tensors.iter().map(|tensor| &tensor.name));
        let absent = Checkpoint::default();
        let (stem, current) = match self.find_replaced(layout)? {
            Some(checkpoint) => (checkpoint.stem.as_str(), checkpoint),
            None => {
                let stem = self.infer_stem(is_adapter);
                (stem, self.checkpoints.iter().find(|checkpoint| checkpoint.stem == stem).unwrap_or(&absent))
            }
        };
        if let Some(name) = self.file_names.iter().find(|name| is_loaded_instead(name, stem)) {
            let cause = format!(
                "a library that loads {name} would ignore the result in {stem}.safetensors; name the .safetensors file \
                 to write, or move that file"
            );
            return Err(build_file_error(&self.path, cause));
        }
        let has_own_shards = current.is_sharded() && !current.has_tagged_index();
        // PEFT loads no index. For the others, an index is the form after which any kind of save leaves one checkpoint.
        let is_single = stem == PEFT_STEM || self.requires_single_file();
        let names = if is_single || (current.single_name.is_some() && !has_own_shards) {
            OutputNames::Single(format!("{stem}.safetensors"))
        } else {
            OutputNames::Sharded {
                index_name: current.index_name.clone().unwrap_or_else(|| format!("{stem}.safetensors.index.json")),
                listed_names: current.weight_map.values().cloned().collect(),
            }
        };
        let (OutputNames::Single(entry_name) | OutputNames::Sharded { index_name: entry_name, .. }) = &names;
        if let Some(name) = self.load_config()["transformers_weights"].as_str()
            && self.path.join(name) != self.path.join(entry_name)
            && stem != PEFT_STEM
        {
            let cause = format!(
                "config.json has transformers_weights={name:?}, so transformers would ignore the result in {entry_name}; \
                 name the .safetensors file to write, or remove that entry"
            );
            return Err(build_file_error(&self.path, cause));
        }
        Ok((stem.into(), names))
    }

    /// Returns the files of the checkpoint `stem`, and those of a result that version 0.1.0 wrote. Indexes come first.
    pub fn list_replaced_files(&self, stem: &str) -> Vec<String> {
        let is_replaced =
            |found: &&Checkpoint| found.stem == stem || (found.has_tagged_index() && found.single_name.is_none());
        let replaced = self.checkpoints.iter().filter(is_replaced);
        replaced.flat_map(Checkpoint::iterate_file_names).cloned().collect()
    }

    /// Returns the names of the tensors in the files that a result of `layout` replaces.
    pub fn list_replaced_tensors(&self, layout: &Layout) -> Result<Vec<String>> {
        let (stem, _) = self.select_output(layout)?;
        let indexed = self.checkpoints.iter().filter(|found| found.stem == stem && !found.is_index_stale);
        let mut names: Vec<_> = indexed.flat_map(|found| found.weight_map.keys().cloned()).collect();
        for name in self.list_replaced_files(&stem).iter().filter(|name| name.ends_with(".safetensors")) {
            names.extend(read_replaced_names(&self.path.join(name))?.into_iter().flatten());
        }
        Ok(names)
    }

    /// Returns the names of the tensors that `fetch` is known to have written. A single file has no such record.
    pub fn list_fetched_tensors(&self) -> HashSet<&String> {
        let is_fetched =
            |found: &&Checkpoint| (found.is_index_fetched || found.has_tagged_index()) && found.single_name.is_none();
        let entries = self.checkpoints.iter().filter(is_fetched).flat_map(|found| &found.weight_map);
        entries.filter(|(_, file_name)| parse_shard_name(file_name).is_some()).map(|(name, _)| name).collect()
    }

    /// Returns a library's `.bin` file that holds the same kind of model as `layout`.
    pub fn find_pickled_weights(&self, layout: &Layout) -> Option<&String> {
        let is_adapter = is_adapter(layout.tensors.iter().map(|tensor| &tensor.name));
        let is_same_kind = |(base, _): (&str, &str)| (base == PEFT_STEM) == is_adapter;
        self.file_names.iter().find(|name| parse_pickle_name(name).is_some_and(is_same_kind))
    }

    fn find_replaced(&self, layout: &Layout) -> Result<Option<&Checkpoint>> {
        let is_own = |found: &&Checkpoint| found.single_name.is_some() || !found.has_tagged_index();
        let library: Vec<_> = self.iterate_loadable().filter(is_own).filter(|found| found.has_library_stem()).collect();
        let cause = match *library {
            [] => {
                let names: HashSet<_> = layout.tensors.iter().map(|spec| &spec.name).collect();
                let mut holders = Vec::new();
                for found in self.iterate_loadable().filter(is_own) {
                    if self.read_tensor_names(found)?.iter().any(|name| names.contains(name)) {
                        holders.push(found);
                    }
                }
                match *holders {
                    [] => return Ok(None),
                    [checkpoint] if self.is_configured(checkpoint) => return Ok(Some(checkpoint)),
                    [checkpoint] => return Err(self.build_unnamed_file_error(checkpoint)),
                    _ => return Err(self.build_ambiguity_error(&holders)),
                }
            }
            [checkpoint] if checkpoint.stem == RANK_FILES_STEM => {
                "it has one file for each rank; fetch into another directory, and load that with \
                 HuggingFaceStorageReader"
                    .into()
            }
            [checkpoint] if checkpoint.has_custom_variant() && !self.is_configured(checkpoint) => {
                return Err(self.build_unnamed_file_error(checkpoint));
            }
            [checkpoint] => {
                let names = self.read_tensor_names(checkpoint)?;
                let is_result_adapter = is_adapter(layout.tensors.iter().map(|tensor| &tensor.name));
                let is_same_kind = is_adapter(&names) == is_result_adapter;
                if names.is_empty()
                    || is_same_kind && (checkpoint.is_index_fetched || find_common_name(&names, layout).is_some())
                {
                    return Ok(Some(checkpoint));
                }
                if is_same_kind {
                    let cause = "its checkpoint has no tensor of the cluster's model; delete it, or fetch into another directory";
                    return Err(build_file_error(&self.path, cause));
                }
                let kinds = ["a whole model", "a PEFT adapter"];
                let (held, fetched) = (kinds[usize::from(!is_result_adapter)], kinds[usize::from(is_result_adapter)]);
                format!("it holds {held}, and the cluster's model is {fetched}; fetch into another directory")
            }
            _ => return Err(self.build_ambiguity_error(&library)),
        };
        Err(build_file_error(&self.path, cause))
    }

    /// Returns whether `config.json` makes transformers load `checkpoint`.
    fn is_configured(&self, checkpoint: &Checkpoint) -> bool {
        let configured_path = self.load_config()["transformers_weights"].as_str().map(|name| self.path.join(name));
        configured_path == checkpoint.get_entry_name().map(|name| self.path.join(name))
    }

    /// `checkpoint` may be a backup, or the file that the caller loads. So the result can go neither over it nor beside it.
    fn build_unnamed_file_error(&self, checkpoint: &Checkpoint) -> Error {
        let name = checkpoint.get_entry_name().expect("the checkpoint is loadable");
        let advice = if checkpoint.is_sharded() { "move that checkpoint" } else { "name that file to replace it" };
        let cause = format!(
            "{name} holds tensors under another file name than a library's; {advice}, or name another file or directory"
        );
        build_file_error(&self.path, cause)
    }

    /// Returns the stem for a directory that has no checkpoint yet.
    fn infer_stem(&self, is_adapter: bool) -> &'static str {
        if is_adapter || self.file_names.contains(PEFT_CONFIG_NAME) {
            PEFT_STEM
        } else if self.load_config().get("_diffusers_version").is_some() {
            DIFFUSERS_STEM
        } else {
            TRANSFORMERS_STEM
        }
    }

    fn iterate_loadable(&self) -> impl Iterator<Item = &Checkpoint> {
        self.checkpoints.iter().filter(|checkpoint| checkpoint.get_entry_name().is_some())
    }

    /// Fails for an unreadable file, and returns no names for a damaged one.
    fn read_tensor_names(&self, checkpoint: &Checkpoint) -> Result<Vec<String>> {
        if let Some(name) = &checkpoint.single_name
            && let Some(names) = read_replaced_names(&self.path.join(name))?
        {
            return Ok(names);
        }
        if let Some(error) = &checkpoint.index_error {
            return Err(Error::new(error.code, format!("{error}; {UNREADABLE_ADVICE}")));
        }
        let mut names: BTreeSet<_> = checkpoint.weight_map.keys().cloned().collect();
        for name in checkpoint.shard_names.iter().filter(|_| checkpoint.stem == RANK_FILES_STEM) {
            names.extend(read_replaced_names(&self.path.join(name))?.into_iter().flatten());
        }
        Ok(names.into_iter().collect())
    }

    fn build_ambiguity_error(&self, candidates: &[&Checkpoint]) -> Error {
        let names: Vec<_> = candidates.iter().filter_map(|checkpoint| checkpoint.get_entry_name().cloned()).collect();
        let mut cause = format!(
            "the directory has several checkpoints: {}; name one file, or move the others",
            format_list(&names)
        );
        if candidates.iter().any(|checkpoint| checkpoint.is_sharded() && checkpoint.has_tagged_index()) {
            cause += ". shardfold 0.1.0 wrote the index, and the library did not load it; the next fetch removes it";
        }
        build_file_error(&self.path, cause)
    }
}

/// Returns `path` if it is a directory, or its directory if a library would load `path` from that.
pub(crate) fn find_checkpoint_directory(path: &Path) -> Option<PathBuf> {
    if path.is_dir() {
        return Some(path.into());
    }
    let name = path.file_name().filter(|_| path.is_file())?.to_str()?;
    let stem = parse_index_name(name).or_else(|| name.strip_suffix(".safetensors").map(String::from))?;
    Checkpoint { stem, ..Checkpoint::default() }.has_library_stem().then(|| path.with_file_name(""))
}

/// Returns null without a valid `config.json` in `directory`.
pub(super) fn read_config(directory: &Path) -> serde_json::Value {
    parse_config(&std::fs::read_to_string(directory.join("config.json")).unwrap_or_default())
}

pub(super) fn parse_config(text: &str) -> serde_json::Value {
    // Python writes these words for floats that are not finite.
    let parse_python_json = |_| serde_json::from_str(&text.replace("Infinity", "0").replace("NaN", "0"));
    serde_json::from_str(text).or_else(parse_python_json).unwrap_or_default()
}

/// Returns the names of the tensors in a file that `fetch` may replace, or `None` if it has no safetensors header.
pub(super) fn read_replaced_names(path: &Path) -> Result<Option<Vec<String>>> {
    let entries =
        read_tensor_entries(path).map_err(|error| build_file_error(path, format!("{error}; {UNREADABLE_ADVICE}")))?;
    Ok(entries.map(|entries| entries.into_iter().map(|entry| entry.name).collect()))
}

fn is_adapter<'a>(tensor_names: impl IntoIterator<Item = &'a String>) -> bool {
    let names: Vec<_> = tensor_names.into_iter().collect();
    names.iter().any(|name| PEFT_TENSOR_NAMES.contains(&name.as_str()))
        || names.iter().all(|name| name.starts_with(PEFT_TUNER_PREFIX))
            && names.iter().any(|name| name.starts_with(PEFT_TENSOR_PREFIX))
}

/// Returns one of `names` that is in `layout`, apart from a prefix such as `transformer.` on either side.
pub(super) fn find_common_name<'a>(names: &'a [String], layout: &'a Layout) -> Option<&'a str> {
    let held: BTreeSet<_> = names.iter().map(String::as_str).collect();
    let fetched: BTreeSet<_> = layout.tensors.iter().map(|tensor| tensor.name.as_str()).collect();
    [(&held, &fetched), (&fetched, &held)].into_iter().find_map(|(prefixed, plain)| {
        prefixed.iter().copied().flat_map(iterate_name_suffixes).find(|suffix| plain.contains(suffix))
    })
}

/// Yields `a.b.c`, `b.c` and `c`.
fn iterate_name_suffixes(name: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(name), |name| Some(name.split_once('.')?.1))
}

/// Fails if diffusers would load an index beside `output` instead of that file.
pub(super) fn check_overriding_index(output: &Path) -> Result<()> {
    let name = output.file_name().unwrap_or_default().to_string_lossy();
    let Some(variant) = name.strip_prefix(DIFFUSERS_STEM).and_then(|rest| rest.strip_suffix(".safetensors")) else {
        return Ok(());
    };
    let index_name = format!("{DIFFUSERS_STEM}.safetensors.index{variant}.json");
    match read_index(&output.with_file_name(&index_name)) {
        Ok(index) if index.weight_map.values().any(|listed| *listed != name) => {
            let cause = format!("diffusers would load {index_name} instead; delete that index and its shards first");
            Err(build_file_error(output, cause))
        }
        _ => Ok(()),
    }
}

/// Returns the stem's base and the variant of a library's `.bin` file or shard.
fn parse_pickle_name(name: &str) -> Option<(&str, &str)> {
    let name = name.strip_suffix(".bin")?;
    let name = strip_shard_number(name).unwrap_or(name);
    let (base, variant) = name.split_once('.').unwrap_or((name, ""));
    // Older releases of transformers put the variant after the shard's number.
    let base = strip_shard_number(base).unwrap_or(base);
    ["pytorch_model", DIFFUSERS_STEM, PEFT_STEM].contains(&base).then_some((base, variant))
}

/// Returns whether `name` is a `.bin` file over which its library does not prefer the safetensors files of `stem`.
fn is_loaded_instead(name: &str, stem: &str) -> bool {
    let Some((pickle_base, pickle_variant)) = parse_pickle_name(name) else { return false };
    let (base, variant) = stem.split_once('.').unwrap_or((stem, ""));
    // An adapter is loaded on top of a whole model.
    let is_same_kind = (pickle_base == PEFT_STEM) == (base == PEFT_STEM);
    ![TRANSFORMERS_STEM, DIFFUSERS_STEM, PEFT_STEM].contains(&base) || is_same_kind && variant != pickle_variant
}

/// Returns `model.fp16` for `model.safetensors.index.fp16.json`.
fn parse_index_name(name: &str) -> Option<String> {
    let (base, variant) = name.strip_suffix(".json")?.split_once(".safetensors.index")?;
    (variant.is_empty() || variant.starts_with('.')).then(|| format!("{base}{variant}"))
}

pub(super) fn format_shard_name(stem: &str, index: usize, count: usize) -> String {
    format!("{stem}-{:05}-of-{count:05}.safetensors", index + 1)
}

/// Returns the stem of `STEM-NNNNN-of-NNNNN.safetensors`. With fewer digits, the libraries take it for a user's own file.
fn parse_shard_name(name: &str) -> Option<&str> {
    let name = name.strip_suffix(".safetensors")?;
    let stem = strip_shard_number(name)?;
    name[stem.len() + 1..].split("-of-").all(|number| number.len() >= SHARD_DIGIT_COUNT).then_some(stem)
}

fn strip_shard_number(name: &str) -> Option<&str> {
    let (rest, count) = name.rsplit_once("-of-")?;
    let (stem, number) = rest.rsplit_once('-')?;
    (is_number(number) && is_number(count)).then_some(stem)
}

fn is_number(text: &str) -> bool {
    text.parse::<u32>().is_ok()
}

/// Version 0.1.0 put 12 hexadecimal digits of the content's digest into the names of its shards.
fn is_tagged_stem(stem: &str) -> bool {
    stem.strip_prefix("model-").is_some_and(|tag| tag.len() == 12 && u64::from_str_radix(tag, 16).is_ok())
}

fn is_rank_stem(stem: &str) -> bool {
    stem.strip_prefix("shard-").and_then(|rest| rest.strip_suffix("-model")).is_some_and(is_number)
}
