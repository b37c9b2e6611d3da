//! Models, updates and results as safetensors files, checkpoint directories, flat vectors and tensors in memory.

mod binding;
mod checkpoint;
mod conversion;
mod direct;
mod experts;
mod extents;
pub mod formats;
mod model_files;
mod npz;
mod output;
mod output_locks;
mod permissions;
mod rank_files;
pub(crate) mod region;
mod replacement;
mod staging;
mod targets;
mod tensor_set;
#[cfg(test)]
mod tests;
mod ties;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::{LaneType, Layout, TensorSpec};

pub(crate) use self::binding::iterate_tied_names;
pub(crate) use self::checkpoint::find_checkpoint_directory;
pub(crate) use self::experts::find_stored_parts;
pub(crate) use self::model_files::{CONFIG_NAMES, CheckpointFiles, FileContents, FileSelection, FileUpdate};
pub use self::model_files::{FileMode, FileReport};
pub(crate) use self::output::is_directory_output;
pub(crate) use self::output_locks::lock_output;
pub(crate) use self::replacement::check_replaced_tensors;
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

/// Fails if `path` is a directory whose latest weights may be in a file that `TensorSet::open` does not read, or whose
/// shards are of two saves.
pub(crate) fn check_latest_save(path: &Path) -> Result<()> {
    let directory = checkpoint::CheckpointDirectory::scan(path)?;
    directory.check_shard_times().and_then(|()| directory.check_later_saves())
}

/// Returns whether a fetch must replace the output `path` even if it has the result's values, to delete shards that are
/// not loaded, or to fuse the experts of `layout`.
pub(crate) fn needs_replacement(path: &Path, layout: &Layout) -> bool {
    checkpoint::CheckpointDirectory::scan(path).is_ok_and(|directory| directory.has_ignored_shards())
        || checkpoint::select_fused_layout(path, layout, None) != Ok(None)
}

pub(crate) fn is_flat_file(path: &Path) -> bool {
    path.is_file() && is_flat_output(path)
}

/// Returns whether a fetch writes `path` as one flat vector.
pub(crate) fn is_flat_output(path: &Path) -> bool {
    !path.as_os_str().as_encoded_bytes().ends_with(b"/")
        && matches!(tensor_set::get_extension(path).as_str(), "npy" | "f32")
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

pub(crate) fn build_write_error(path: &Path, error: std::io::Error) -> Error {
    build_file_error(path, format!("cannot write the output: {error}"))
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
