//! Adapts a result to a directory from which a trainer resumes, or refuses that directory.
//!
//! Trainer, Accelerate and DeepSpeed resume by other rules than `from_pretrained`, and ignore a result without an error.

use std::path::Path;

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
/// component `^` precedes each name.
const SAVED_NAMES: &str = include_str!("saved_names.txt");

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
    let Some(name) = find_separate_expert(layout).or_else(|| find_saved_name(model_type, layout)) else {
        return Ok(None);
    };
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

/// Returns a name of `layout` that the files of `model_type` have, and its state dict does not.
fn find_saved_name<'a>(model_type: &str, layout: &'a Layout) -> Option<&'a String> {
    let parts = SAVED_NAMES.lines().find_map(|line| line.strip_prefix(model_type)?.strip_prefix(' '))?;
    let parts: Vec<_> = parts.split(' ').map(|part| format!(".{part}.")).collect();
    let mut names = layout.tensors.iter().map(|tensor| &tensor.name);
    names.find(|name| parts.iter().any(|part| format!(".^.{name}.").contains(part)))
}

/// The library's own class keeps the `auto_map` of a download. Only a repository's class also saves its module.
fn has_model_code(directory: &Path, config: &serde_json::Value) -> bool {
    let classes = config["auto_map"].as_object().into_iter().flatten().filter(|(key, _)| key.starts_with("AutoModel"));
    let mut module_names = classes.filter_map(|(_, class_name)| Some(class_name.as_str()?.rsplit_once('.')?.0));
    module_names.any(|name| directory.join(format!("{name}.py")).exists())
}
