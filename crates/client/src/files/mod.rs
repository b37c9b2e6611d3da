//! Models, updates and results as safetensors files, checkpoint directories, flat vectors and tensors in memory.

mod binding;
mod checkpoint;
mod conversion;
mod direct;
mod distcp;
mod extents;
pub mod formats;
mod npz;
mod output;
mod output_locks;
mod rank_files;
pub(crate) mod region;
mod shapes;
mod staging;
mod targets;
mod tensor_set;
#[cfg(test)]
mod tests;
mod ties;
mod walk;
mod zip_saves;

use std::collections::{BTreeMap, HashSet};
use std::fmt::Display;
use std::path::Path;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::{LaneType, Layout, TensorSpec};

pub(crate) use self::binding::iterate_tied_names;
pub(crate) use self::output_locks::lock_output;
pub(crate) use self::staging::StagedOutput;
pub use self::targets::bind_targets;
pub use self::tensor_set::TensorSet;

/// The name of the one tensor of a `.npy` or `.f32` vector.
pub const FLAT_TENSOR_NAME: &str = "vector";

/// Reads the layout of the model at `path`. Tensors whose names match one of `copy_globs` are copied, not averaged.
/// The rank files of `torch.distributed.checkpoint` need `rank_count`.
pub fn read_model(path: &Path, copy_globs: &[String], rank_count: Option<u32>) -> Result<Layout> {
    let tensors = TensorSet::open(path)?;
    tensors.check_completeness(rank_count, None)?;
    tensors.build_layout(copy_globs)
}

/// Fails if `path` is a directory whose latest weights are in a file that `TensorSet::open` does not read.
pub(crate) fn check_latest_save(path: &Path) -> Result<()> {
    checkpoint::CheckpointDirectory::scan(path)?.check_later_saves()
}

/// Fails if writing `layout` to `path` would lose tensors that it does not replace. `skipped` has the frozen ones that it omits.
pub(crate) fn check_replaced_tensors(path: &Path, layout: &Layout, skipped: Option<&Layout>) -> Result<()> {
    match skipped {
        Some(skipped) => check_skipped_tensors(path, layout, skipped),
        None if path.is_dir() => check_partial_model(path, layout),
        None => Ok(()),
    }
}

/// Fails if `layout` is a small part of a checkpoint. One with a few more tensors can be a download with buffers and tied
/// copies, or a save of the previous layout.
fn check_partial_model(path: &Path, layout: &Layout) -> Result<()> {
    let directory = checkpoint::CheckpointDirectory::scan(path)?;
    if directory.is_fetched() {
        return Ok(());
    }
    let names: HashSet<_> = directory.list_replaced_tensors(layout)?.into_iter().collect();
    let is_counted = |name: &&String| !layout.metadata.contains_key(*name) && !shapes::is_expert_name(name);
    let (model_count, held_count) = (layout.tensors.len(), names.iter().filter(is_counted).count());
    if 2 * model_count >= held_count {
        return Ok(());
    }
    let cause = format!(
        "the cluster's model has only {model_count} tensors, and its checkpoint {held_count}, so fetch would delete \
         the others; fetch into another directory, or delete the checkpoint"
    );
    Err(build_file_error(path, cause))
}

/// Fails if writing `layout` to `path` would delete or hide one of the `skipped` tensors.
fn check_skipped_tensors(path: &Path, layout: &Layout, skipped: &Layout) -> Result<()> {
    let directory = checkpoint::CheckpointDirectory::scan(path)?;
    let mut replaced_names = if path.is_dir() {
        directory.list_replaced_tensors(layout)?
    } else if is_flat_file(path) {
        TensorSet::open(path).map_or(Vec::new(), |_| vec![FLAT_TENSOR_NAME.into()])
    } else {
        checkpoint::read_replaced_names(path)?.unwrap_or_default()
    };
    let hidden_name = directory.find_pickled_weights(layout).filter(|_| replaced_names.is_empty());
    // The name of an updated tensor can end with that of a frozen one.
    let updated_names: HashSet<_> = layout.tensors.iter().map(|tensor| &tensor.name).collect();
    replaced_names.retain(|name| !updated_names.contains(name));
    let may_be_renamed = if path.is_dir() {
        !directory.is_fetched()
    } else {
        !is_flat_file(path) && path.with_file_name("config.json").exists()
    };
    let skipped_names: HashSet<_> = skipped.tensors.iter().map(|tensor| &tensor.name).collect();
    let is_tied_to_skipped =
        |name: &&String| layout.metadata.get(*name).is_some_and(|stored| skipped_names.contains(stored));
    let frozen_name = checkpoint::find_common_name(&replaced_names, skipped)
        .or_else(|| replaced_names.iter().find(is_tied_to_skipped).map(String::as_str));
    let effect = match (frozen_name, hidden_name) {
        (Some(name), _) => format!("delete its frozen tensors, such as {name:?}"),
        (None, Some(name)) => format!("hide the frozen tensors in {name}"),
        (None, None) => match replaced_names.iter().find(|name| !layout.metadata.contains_key(*name)) {
            Some(name) if may_be_renamed => format!("delete tensors that may be frozen, such as {name:?}"),
            _ => return Ok(()),
        },
    };
    let cause = format!(
        "--skip-frozen would {effect}; name another output, or omit that option, which downloads no frozen tensor that \
         the output has"
    );
    Err(build_file_error(path, cause))
}

/// Returns whether a fetch must replace the output `path` even if it has the result's values.
///
/// That deletes the shards which its index does not list. It also ends a save of PEFT, so that `check_latest_save` takes no
/// later adapter for a part of it.
pub(crate) fn needs_replacement(path: &Path) -> bool {
    let is_adapter_file = path.ends_with(checkpoint::PEFT_WEIGHTS_NAME);
    let directory = if is_adapter_file { &path.with_file_name(".") } else { path };
    checkpoint::CheckpointDirectory::scan(directory)
        .is_ok_and(|directory| directory.has_unlisted_shards() || directory.is_last_peft_save())
}

pub(crate) fn is_flat_file(path: &Path) -> bool {
    path.is_file() && matches!(tensor_set::get_extension(path).as_str(), "npy" | "f32")
}

/// Returns the layout of one flat F32 vector.
pub fn build_flat_layout(element_count: u64) -> Layout {
    let tensor = TensorSpec {
        name: FLAT_TENSOR_NAME.into(),
        dtype: "F32".into(),
        shape: vec![element_count],
        byte_count: element_count * 4,
        lane_type: LaneType::F32,
    };
    Layout { tensors: vec![tensor], metadata: BTreeMap::new() }
}

/// Returns an `InvalidFile` error that names `path`.
fn build_file_error(path: &Path, cause: impl Display) -> Error {
    Error::new(ErrorCode::InvalidFile, format!("{}: {cause}", path.display()))
}

/// Joins the first few `items` and counts the rest.
pub(crate) fn format_list(items: &[String]) -> String {
    const MAX_LISTED_COUNT: usize = 8;
    let listed = items[..items.len().min(MAX_LISTED_COUNT)].join(", ");
    match items.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => listed,
        omitted_count => format!("{listed} and {omitted_count} more"),
    }
}
