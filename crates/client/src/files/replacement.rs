//! Refuses a fetch that would delete a tensor which its result does not replace.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use shardfold_core::error::{Error, Result};
use shardfold_core::layout::Layout;

use super::binding::is_unsaved_buffer;
use super::checkpoint::{CheckpointDirectory, find_common_name, read_config, read_replaced_names};
use super::experts::{convert_to_stored_layout, find_separate_expert, fuse_experts};
use super::{FLAT_TENSOR_NAME, TensorSet, build_file_error, format_list, is_flat_file};

/// Fails if writing `layout` to `path` would lose tensors that it does not replace. `skipped` has the frozen ones that it omits.
pub(crate) fn check_replaced_tensors(path: &Path, layout: &Layout, skipped: Option<&Layout>) -> Result<()> {
    if let Some(skipped) = skipped {
        check_skipped_tensors(path, layout, skipped)?;
    }
    if path.is_dir() { check_local_tensors(path, layout) } else { Ok(()) }
}

/// Fails if the checkpoint in the directory `path` has a tensor that is neither in `layout` nor from an earlier fetch.
fn check_local_tensors(path: &Path, layout: &Layout) -> Result<()> {
    let directory = CheckpointDirectory::scan(path)?;
    let held_names: BTreeSet<_> = directory.list_replaced_tensors(layout)?.into_iter().collect();
    let fused_layout = find_separate_expert(layout).and_then(|_| fuse_experts(layout));
    let stored_layout =
        convert_to_stored_layout(fused_layout.as_ref().unwrap_or(layout), |name| held_names.contains(name));
    let model_names: BTreeSet<_> = stored_layout.tensors.iter().map(|tensor| tensor.name.as_str()).collect();
    let (held_prefix, model_prefix) = find_prefixes(&held_names, &model_names);
    let is_replaced = |name: &str| {
        let Some(name) = name.strip_prefix(held_prefix).map(|name| format!("{model_prefix}{name}")) else {
            return false;
        };
        let tied_name = layout.metadata.get(&name);
        model_names.contains(name.as_str()) || tied_name.is_some_and(|name| model_names.contains(name.as_str()))
    };
    let fetched_names = directory.list_fetched_tensors();
    let mut local_names: Vec<_> = (held_names.iter())
        .filter(|name| !is_replaced(name) && !fetched_names.contains(name) && !is_unsaved_buffer(name))
        .collect();
    if !local_names.is_empty()
        && let Ok(tensors) = TensorSet::open(path)
    {
        let tied_names = tensors.list_tied_names(is_replaced, read_config(path)["vocab_size"].as_u64())?;
        local_names.retain(|name| !tied_names.contains(name));
    }
    if local_names.is_empty() {
        return Ok(());
    }
    let cause = format!(
        "fetch would delete tensors of its checkpoint that the cluster's model does not have: {}; fetch into another \
         directory, or delete the checkpoint's .safetensors files first",
        format_list(&local_names.iter().map(|name| format!("{name:?}")).collect::<Vec<_>>())
    );
    Err(build_file_error(path, cause))
}

/// Returns the prefix that only the checkpoint's names have, and the one that only the model's have. A model with a head
/// has one such as `transformer.` before the names of its base model. Both are empty if the two have a common name.
fn find_prefixes<'a>(held_names: &'a BTreeSet<String>, model_names: &BTreeSet<&'a str>) -> (&'a str, &'a str) {
    if held_names.iter().any(|name| model_names.contains(name.as_str())) {
        return ("", "");
    }
    let iterate_splits = |name: &'a str| name.match_indices('.').map(move |(index, _)| name.split_at(index + 1));
    let held_split =
        held_names.iter().flat_map(|name| iterate_splits(name)).find(|(_, suffix)| model_names.contains(suffix));
    let model_split =
        model_names.iter().flat_map(|name| iterate_splits(name)).find(|(_, suffix)| held_names.contains(*suffix));
    match (held_split, model_split) {
        (Some((prefix, _)), _) => (prefix, ""),
        (None, split) => ("", split.unwrap_or_default().0),
    }
}

/// Fails if writing `layout` to `path` would delete or hide one of the `skipped` tensors.
fn check_skipped_tensors(path: &Path, layout: &Layout, skipped: &Layout) -> Result<()> {
    let directory = CheckpointDirectory::scan(path)?;
    let mut replaced_names = if path.is_dir() {
        directory.list_replaced_tensors(layout)?
    } else if is_flat_file(path) {
        let Ok(vector) = TensorSet::open(path).map(|tensors| tensors.describe_tensors()) else { return Ok(()) };
        // A vector has no names, so only its length shows that it has more than the result.
        if count_elements(&vector) > count_elements(layout) {
            return Err(build_skipping_error(path, "delete the frozen tensors in its longer vector"));
        }
        vec![FLAT_TENSOR_NAME.into()]
    } else {
        read_replaced_names(path)?.unwrap_or_default()
    };
    let hidden_name = directory.find_pickled_weights(layout).filter(|_| replaced_names.is_empty());
    // The name of an updated tensor can end with that of a frozen one.
    let updated_names: HashSet<_> = layout.tensors.iter().map(|tensor| &tensor.name).collect();
    replaced_names.retain(|name| !updated_names.contains(name));
    let may_be_renamed = path.is_file() && !is_flat_file(path) && path.with_file_name("config.json").exists();
    let skipped_names: HashSet<_> = skipped.tensors.iter().map(|tensor| &tensor.name).collect();
    let is_tied_to_skipped =
        |name: &&String| layout.metadata.get(*name).is_some_and(|stored| skipped_names.contains(stored));
    let frozen_name = find_common_name(&replaced_names, skipped)
        .or_else(|| replaced_names.iter().find(is_tied_to_skipped).map(String::as_str));
    let effect = match (frozen_name, hidden_name) {
        (Some(name), _) => format!("delete its frozen tensors, such as {name:?}"),
        (None, Some(name)) => format!("hide the frozen tensors in {name}"),
        (None, None) => match replaced_names.iter().find(|name| !layout.metadata.contains_key(*name)) {
            Some(name) if may_be_renamed => format!("delete tensors that may be frozen, such as {name:?}"),
            _ => return Ok(()),
        },
    };
    Err(build_skipping_error(path, &effect))
}

fn count_elements(layout: &Layout) -> u64 {
    layout.tensors.iter().map(|tensor| tensor.shape.iter().product::<u64>()).sum()
}

fn build_skipping_error(path: &Path, effect: &str) -> Error {
    let cause = format!(
        "--skip-frozen would {effect}; name another output, or omit that option, which downloads no frozen tensor that \
         the output has"
    );
    build_file_error(path, cause)
}
