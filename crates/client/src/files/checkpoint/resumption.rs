//! Adapts a result to a directory from which a trainer resumes, or refuses that directory.
//!
//! Trainer, Accelerate and DeepSpeed resume by other rules than `from_pretrained`, and ignore a result without an error.

use std::collections::BTreeSet;
use std::path::Path;

use serde_json::Value;
use shardfold_core::error::Result;
use shardfold_core::layout::Layout;

use super::{CheckpointDirectory, read_config};
use crate::files::build_file_error;
use crate::files::experts::{FUSABLE_MODEL_TYPES, find_separate_expert, fuse_experts};

const TRAINER_STATE_NAME: &str = "trainer_state.json";
/// `Accelerator.save_state` writes one such file for each rank.
const ACCELERATE_STATE_NAME: &str = "random_states_0.pkl";
/// DeepSpeed writes the name of its checkpoint's subdirectory into this file.
const DEEPSPEED_TAG_NAME: &str = "latest";
/// Accelerate saves an FSDP model as a file or a directory with this prefix.
const FSDP_MODEL_PREFIX: &str = "pytorch_model_fsdp";
const SINGLE_FILE_NAME: &str = "model.safetensors";
/// Each line has a `model_type`, and runs of components that its saved names have and its live names do not. The
/// component `^` precedes each name. A field `+TYPE` is a default submodel, which those runs already cover.
const SAVED_NAMES: &str = include_str!("saved_names.txt");
/// Old files of any architecture can have these, and a model saves the names that it was loaded from.
const LEGACY_PARTS: [&str; 2] = ["LayerNorm.gamma", "LayerNorm.beta"];

impl CheckpointDirectory {
    /// Fails if DeepSpeed or FSDP would resume from its own copy of the weights.
    pub(super) fn check_engine_state(&self) -> Result<()> {
        let tag = std::fs::read_to_string(self.path.join(DEEPSPEED_TAG_NAME)).unwrap_or_default();
        let is_state = |name: &&String| *name == tag.trim() || name.starts_with(FSDP_MODEL_PREFIX);
        let Some(name) = self.file_names.iter().find(is_state) else { return Ok(()) };
        let cause = format!(
            "DeepSpeed or FSDP would resume from the weights in {name}, and ignore the result; fetch into another \
             directory, and load the model from that instead of resuming"
        );
        Err(build_file_error(&self.path, cause))
    }

    /// Trainer and Accelerate prefer `model.safetensors` to `pytorch_model.bin`, but that to an index.
    pub(super) fn requires_single_file(&self) -> bool {
        self.file_names.contains("pytorch_model.bin")
            && [TRAINER_STATE_NAME, ACCELERATE_STATE_NAME].iter().any(|name| self.file_names.contains(*name))
    }
}

/// Returns `layout` with fused experts if `output` is a checkpoint of Trainer or its single file, or `None` if `layout` is
/// written as it is. Trainer resumes without the tensors that `from_pretrained` converts, and only logs a warning.
pub(in crate::files) fn select_fused_layout(output: &Path, layout: &Layout) -> Result<Option<Layout>> {
    let directory = output.parent().filter(|_| output.ends_with(SINGLE_FILE_NAME)).unwrap_or(output);
    if !directory.join(TRAINER_STATE_NAME).exists() {
        return Ok(None);
    }
    // Tensors are converted from version 5 on, except by a repository's own code.
    let config = read_config(directory);
    let version = config["transformers_version"].as_str().unwrap_or_default();
    let major_version = version.split('.').next().and_then(|text| text.parse::<u32>().ok());
    if major_version < Some(5) || has_model_code(directory, &config) {
        return Ok(None);
    }
    let model_type = config["model_type"].as_str().unwrap_or_default();
    let names: Vec<_> = layout.tensors.iter().map(|tensor| tensor.name.as_str()).collect();
    let converted_name = find_separate_expert(layout)
        .map(String::as_str)
        .or_else(|| find_saved_name(&config, &names, 0))
        .or_else(|| find_unprefixed_name(directory, layout, &names));
    let Some(name) = converted_name else { return Ok(None) };
    if FUSABLE_MODEL_TYPES.contains(&model_type)
        && find_separate_expert(layout).is_some()
        && let Some(fused) = fuse_experts(layout)
    {
        return Ok(Some(fused));
    }
    let cause = format!(
        "Trainer would resume from it without the tensors that transformers renames or fuses, such as {name:?}; fetch \
         into another directory and call from_pretrained, or have the operator publish the output of \
         model.save_pretrained(DIR, save_original_format=False) with --new-layout"
    );
    Err(build_file_error(output, cause))
}

/// Returns the components of `name` that can be the path of a submodel at `depth`, and the rest. A model with a head
/// keeps its submodels under `model`, for which its configuration has no level.
fn split_submodel_path(name: &str, depth: usize) -> (Vec<&str>, &str) {
    let name = name.strip_prefix("model.").filter(|_| depth > 0).unwrap_or(name);
    let mut path: Vec<_> = name.splitn(depth + 1, '.').collect();
    let own_name = path.pop().unwrap_or_default();
    (path, own_name)
}

/// Returns one of `names` that the files of a model with `config` have, and its state dict does not. That model is
/// nested in `depth` others.
fn find_saved_name<'a>(config: &Value, names: &[&'a str], depth: usize) -> Option<&'a str> {
    let model_type = config["model_type"].as_str()?;
    let line = SAVED_NAMES.lines().find_map(|line| line.strip_prefix(model_type)?.strip_prefix(' '));
    let (defaults, parts): (Vec<_>, Vec<_>) =
        line.unwrap_or_default().split_whitespace().partition(|field| field.starts_with('+'));
    let parts: Vec<_> = parts.into_iter().chain(LEGACY_PARTS).map(|part| format!(".{part}.")).collect();
    let is_saved = |name: &&str| {
        let own_name = format!(".^.{}.", split_submodel_path(name, depth).1);
        parts.iter().any(|part| own_name.contains(part))
    };
    if let Some(name) = names.iter().copied().find(is_saved) {
        return Some(name);
    }
    // A composite model can have other submodels than its default ones.
    let children: Vec<_> = config.as_object()?.iter().filter(|(_, child)| child["model_type"].is_string()).collect();
    let is_default = |child: &Value| defaults.iter().any(|field| child["model_type"] == field[1..]);
    children.iter().filter(|(_, child)| !is_default(child)).find_map(|(key, child)| {
        // A sibling's live names can resemble this submodel's saved ones. Its attribute starts like its key.
        let siblings = children.iter().filter(|(other, _)| other != key);
        let stems: Vec<_> = siblings.map(|(other, _)| other.trim_end_matches("_config")).collect();
        let is_sibling = |part: &&str| stems.iter().any(|stem| part.starts_with(stem));
        let is_own = |name: &&str| !split_submodel_path(name, depth + 1).0.iter().any(is_sibling);
        find_saved_name(child, &names.iter().copied().filter(is_own).collect::<Vec<_>>(), depth + 1)
    })
}

/// Returns one of `names` that the checkpoint in `directory` has under a prefix, which all of `names` lack.
/// `from_pretrained` adds the prefix of the base model, such as `transformer.`.
fn find_unprefixed_name<'a>(directory: &Path, layout: &Layout, names: &[&'a str]) -> Option<&'a str> {
    let held = CheckpointDirectory::scan(directory).ok()?.list_replaced_tensors(layout).ok()?;
    let names: BTreeSet<_> = names.iter().copied().collect();
    let (prefix, name) = held.iter().find_map(|held_name| {
        let (prefix, rest) = held_name.split_once('.')?;
        Some((prefix, *names.get(rest)?))
    })?;
    names.iter().all(|name| name.split('.').next() != Some(prefix)).then_some(name)
}

/// The library's own class keeps the `auto_map` of a download. Only a repository's class also saves its module.
fn has_model_code(directory: &Path, config: &Value) -> bool {
    let classes = config["auto_map"].as_object().into_iter().flatten().filter(|(key, _)| key.starts_with("AutoModel"));
    let mut module_names = classes.filter_map(|(_, class_name)| Some(class_name.as_str()?.rsplit_once('.')?.0));
    module_names.any(|name| directory.join(format!("{name}.py")).exists())
}
