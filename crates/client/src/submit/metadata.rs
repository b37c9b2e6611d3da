//! Compares the `__metadata__` of a published file with the model's, which every output repeats.

use std::collections::{BTreeSet, HashSet};

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::Layout;
use shardfold_core::model::Model;

use crate::files::format_list;
use crate::source::Update;

/// The cluster's own entries, such as the order of a Flower app's arrays, have this prefix.
const OWN_KEY_PREFIX: &str = "shardfold.";
/// These describe the library that wrote a file, not the model.
const WRITER_KEYS: [&str; 2] = ["format", "DCP_VERSION"];

/// Tensors in memory and NumPy files have no metadata, so they contradict none.
pub(super) fn has_metadata_header(update: &Update) -> bool {
    let Update::Path(path) = update else { return false };
    let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
    path.is_dir() || !matches!(extension.as_str(), "npy" | "npz" | "f32")
}

/// Fails if the outputs of a round of `model` would have other metadata than the file of `given`.
pub(super) fn check_metadata(origin: &str, given: &Layout, model: &Model) -> Result<()> {
    let (expected, full_layout) = (&model.layout.metadata, model.build_full_layout());
    let names: HashSet<_> = given.tensors.iter().chain(&full_layout.tensors).map(|tensor| &tensor.name).collect();
    let is_different = |key: &&String| match (given.metadata.get(*key), expected.get(*key)) {
        // A tie maps one tensor name to another, and a file may store the tensor under either or both.
        (Some(value), None) if names.contains(key) && names.contains(value) => false,
        (None, Some(value)) if names.contains(value) => false,
        (None, _) if key.starts_with(OWN_KEY_PREFIX) => false,
        (None, _) | (_, None) => !WRITER_KEYS.contains(&key.as_str()),
        (actual, expected) => actual != expected,
    };
    let keys: BTreeSet<_> = given.metadata.keys().chain(expected.keys()).filter(is_different).collect();
    if keys.is_empty() {
        return Ok(());
    }
    let describe_key = |key: &String| match (given.metadata.contains_key(key), expected.contains_key(key)) {
        (true, true) => format!("{key:?} (another value)"),
        (true, false) => format!("{key:?} (only in the file)"),
        (false, _) => format!("{key:?} (only in the model)"),
    };
    let differences = format_list(&keys.into_iter().map(describe_key).collect::<Vec<_>>());
    let freeze_advice = if model.frozen.is_some() { " and repeat --freeze" } else { "" };
    let message = format!(
        "the __metadata__ of {origin} differs from the model's, which fetched files repeat: {differences}. To replace \
         the model's, pass --new-layout{freeze_advice}; to keep it and publish only the tensors, pass --ignore-metadata"
    );
    Err(Error::new(ErrorCode::LayoutMismatch, message))
}
