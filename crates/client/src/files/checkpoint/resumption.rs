//! Adapts a result to a directory from which a trainer resumes, or refuses that directory.
//!
//! Trainer, Accelerate and DeepSpeed resume by other rules than `from_pretrained`, and ignore a result without an error.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::Path;

use serde_json::Value;
use shardfold_core::error::Result;
use shardfold_core::layout::Layout;

use super::saved_names::{NameDefect, check_live_names, get_table_version, parse_version};
use super::{CheckpointDirectory, is_adapter, parse_config, read_config};
use crate::files::build_file_error;
use crate::files::experts::{FUSABLE_MODEL_TYPES, find_separate_expert, fuse_experts};
use crate::files::model_files::is_fetched_file;
use crate::files::tensor_set::open_regular_file;

const TRAINER_STATE_NAME: &str = "trainer_state.json";
/// `Accelerator.save_state` writes one such file for each rank.
const ACCELERATE_STATE_NAME: &str = "random_states_0.pkl";
/// DeepSpeed writes the name of its checkpoint's subdirectory into this file.
const DEEPSPEED_TAG_NAME: &str = "latest";
/// Accelerate saves an FSDP model as a file or a directory with this prefix.
const FSDP_MODEL_PREFIX: &str = "pytorch_model_fsdp";
const SINGLE_FILE_NAME: &str = "model.safetensors";
const CONFIG_NAME: &str = "config.json";
const MAX_TAG_BYTES: u64 = 256;
/// transformers converts tensors from this release on.
const FIRST_CONVERTING_VERSION: (u32, u32) = (5, 0);
/// With the value 1, a checkpoint is not refused only because its names cannot be checked.
const LIVE_NAMES_VARIABLE: &str = "SHARDFOLD_ASSUME_LIVE_NAMES";

impl CheckpointDirectory {
    /// Fails if DeepSpeed or FSDP would resume from its own copy of the weights.
    pub(super) fn check_engine_state(&self) -> Result<()> {
        let file = open_regular_file(&self.path.join(DEEPSPEED_TAG_NAME)).ok().flatten();
        let tag = file.and_then(|file| io::read_to_string(file.take(MAX_TAG_BYTES)).ok()).unwrap_or_default();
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
///
/// `incoming_config` is about to become the directory's `config.json`.
pub(in crate::files) fn select_fused_layout(
    output: &Path,
    layout: &Layout,
    incoming_config: Option<&[u8]>,
) -> Result<Option<Layout>> {
    let directory = output.parent().filter(|_| output.ends_with(SINGLE_FILE_NAME)).unwrap_or(output);
    // PEFT loads an adapter for Trainer, and converts it.
    if !directory.join(TRAINER_STATE_NAME).exists() || is_adapter(layout.tensors.iter().map(|tensor| &tensor.name)) {
        return Ok(None);
    }
    let refuse_name = |name: &str| {
        let cause = format!(
            "Trainer would resume from it without the tensors that transformers renames or fuses, such as {name:?}; fetch \
             into another directory and call from_pretrained, or have the operator publish the output of \
             model.save_pretrained(DIR, save_original_format=False) with --new-layout"
        );
        Err(build_file_error(output, cause))
    };
    let scanned = CheckpointDirectory::scan(directory);
    let held = scanned.and_then(|scanned| scanned.list_replaced_tensors(layout)).unwrap_or_default();
    let held_names: BTreeSet<_> = held.iter().map(String::as_str).collect();
    let names: BTreeSet<_> = layout.tensors.iter().map(|tensor| tensor.name.as_str()).collect();
    if let Some(name) = find_unprefixed_name(&held_names, &names).or_else(|| find_unprefixed_name(&names, &held_names))
    {
        return refuse_name(name);
    }
    // A published configuration has the operator's version, and not that of the site's Trainer.
    let mut config = read_config(directory);
    let version = config["transformers_version"].as_str().and_then(parse_version);
    let version = version.filter(|_| !is_fetched_file(directory, CONFIG_NAME));
    if version.is_some_and(|version| version < FIRST_CONVERTING_VERSION) {
        return Ok(None);
    }
    if let Some(bytes) = incoming_config.filter(|_| config.is_null()) {
        config = parse_config(&String::from_utf8_lossy(bytes));
    }
    let (model_type, has_own_code) = (config["model_type"].as_str(), has_model_code(directory, &config));
    let (mut fused_layout, mut defect) = (None, None);
    if let Some(name) = find_separate_expert(layout).filter(|_| !has_own_code) {
        let is_held = |fused: &Layout| {
            let mut fused_names = fused.tensors.iter().map(|tensor| tensor.name.as_str());
            fused_names.any(|name| held_names.contains(name) && !names.contains(name))
        };
        let is_fusable = model_type.is_none_or(|model_type| FUSABLE_MODEL_TYPES.contains(&model_type));
        // Without the version, only the checkpoint shows that its Trainer has fused experts.
        fused_layout = fuse_experts(layout).filter(|fused| is_fusable && (version.is_some() || is_held(fused)));
        if fused_layout.is_none() && model_type.is_some() {
            return refuse_name(name);
        }
    }
    if fused_layout.is_none() {
        defect = check_live_names(&config, &Vec::from_iter(names), has_own_code).err();
    }
    let (major, minor) = get_table_version();
    let uncertainty = match defect {
        Some(NameDefect::Saved(name)) => return refuse_name(name),
        Some(NameDefect::Unknown(model_type)) => format!("the names of the model_type {model_type:?}"),
        None if version > Some((major, minor)) && !has_own_code => format!("transformers after {major}.{minor}"),
        None => return Ok(fused_layout),
    };
    if std::env::var_os(LIVE_NAMES_VARIABLE).is_some_and(|value| value == "1") {
        return Ok(fused_layout);
    }
    let cause = format!(
        "Trainer would resume from it without any tensor that transformers renames, and this release does not know \
         {uncertainty}; fetch into another directory and call from_pretrained, or set {LIVE_NAMES_VARIABLE}=1 if the \
         cluster's model has the names of model.state_dict()"
    );
    Err(build_file_error(output, cause))
}

/// Returns one of `names` that `prefixed` has under a prefix, which all of `names` lack. `from_pretrained` adds or removes
/// the prefix of the base model, such as `transformer.`.
fn find_unprefixed_name<'a>(prefixed: &BTreeSet<&str>, names: &BTreeSet<&'a str>) -> Option<&'a str> {
    let (prefix, name) = prefixed.iter().find_map(|prefixed_name| {
        let (prefix, rest) = prefixed_name.split_once('.')?;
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
