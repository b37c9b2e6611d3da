//! Maps the separate experts of a mixture-of-experts model to its fused tensors, and back.
//!
//! transformers stacks the experts of a layer in memory, and by default saves each one separately. The stacked tensor's
//! bytes are those of its parts in order, so nothing is converted.

use std::borrow::Cow;
use std::collections::HashMap;

use shardfold_core::layout::{Layout, TensorSpec};

use super::extents::ExtentMap;

/// The `model_type` of each architecture whose files differ from its state dict only as this module describes.
pub(super) const FUSABLE_MODEL_TYPES: [&str; 12] = [
    "cohere2_moe",
    "deepseek_v2",
    "deepseek_v3",
    "flex_olmo",
    "glm4_moe",
    "jamba",
    "minimax",
    "mixtral",
    "olmoe",
    "qwen2_moe",
    "qwen3_moe",
    "qwen3_next",
];
/// The last component of a fused tensor's name, and those of one expert's parts, in the order of their rows.
const FUSED_PARTS: [(&str, &[&str]); 4] = [
    ("gate_up_proj", &["gate_proj", "up_proj"]),
    ("gate_up_proj", &["w1", "w3"]),
    ("down_proj", &["down_proj"]),
    ("down_proj", &["w2"]),
];
/// The name of the block of experts in memory, and in the files of Mixtral and MiniMax.
const BLOCK_NAMES: (&str, &str) = (".mlp.", ".block_sparse_moe.");

/// Returns `model` with the tensors that hold its bytes in a checkpoint, in the same order. `is_stored` tests a name there.
pub(super) fn convert_to_stored_layout(model: &Layout, is_stored: impl Fn(&str) -> bool) -> Cow<'_, Layout> {
    if !model.tensors.iter().any(|tensor| tensor.name.contains(".experts.") && !is_stored(&tensor.name)) {
        return Cow::Borrowed(model);
    }
    let convert_tensor = |tensor: &TensorSpec| find_stored_parts(tensor, &is_stored).unwrap_or(vec![tensor.clone()]);
    let tensors = model.tensors.iter().flat_map(convert_tensor).collect();
    Cow::Owned(Layout { tensors, metadata: model.metadata.clone() })
}

/// Returns the tensors that hold the bytes of `tensor` in a checkpoint, or `None` if it lacks the first of them.
pub(crate) fn find_stored_parts(tensor: &TensorSpec, is_stored: &impl Fn(&str) -> bool) -> Option<Vec<TensorSpec>> {
    [tensor.name.clone(), tensor.name.replace(BLOCK_NAMES.0, BLOCK_NAMES.1)].into_iter().find_map(|name| {
        let renamed = TensorSpec { name, ..tensor.clone() };
        if is_stored(&renamed.name) { Some(vec![renamed]) } else { split_experts(&renamed, is_stored) }
    })
}

fn split_experts(fused: &TensorSpec, is_stored: &impl Fn(&str) -> bool) -> Option<Vec<TensorSpec>> {
    let (block_name, fused_name) = fused.name.rsplit_once(".experts.")?;
    let format_name = |index: u64, part_name: &str| format!("{block_name}.experts.{index}.{part_name}.weight");
    let (_, part_names) = (FUSED_PARTS.iter())
        .find(|(name, part_names)| *name == fused_name && is_stored(&format_name(0, part_names[0])))?;
    let part_count = part_names.len() as u64;
    let &[expert_count, row_count, column_count] = &fused.shape[..] else { return None };
    let byte_count = fused.byte_count.checked_div(expert_count * part_count)?;
    let shape = vec![row_count / part_count, column_count];
    let names = (0..expert_count).flat_map(|index| part_names.iter().map(move |name| format_name(index, name)));
    let parts = names.map(|name| TensorSpec { name, shape: shape.clone(), byte_count, ..fused.clone() });
    (byte_count > 0 && row_count.is_multiple_of(part_count)).then(|| parts.collect())
}

/// Splits `BLOCK.experts.INDEX.REST`.
fn parse_expert_name(name: &str) -> Option<(&str, u64, &str)> {
    let (block_name, suffix) = name.rsplit_once(".experts.")?;
    let (index, rest) = suffix.split_once('.')?;
    Some((block_name, index.parse().ok()?, rest))
}

/// Returns the name of a tensor of one expert that transformers fuses with the others as it loads a model.
pub(super) fn find_separate_expert(layout: &Layout) -> Option<&String> {
    let is_part = |name: &str| FUSED_PARTS.iter().any(|(_, part_names)| part_names.contains(&name));
    let mut names = layout.tensors.iter().map(|tensor| &tensor.name);
    names.find(|name| parse_expert_name(name).and_then(|(.., rest)| rest.strip_suffix(".weight")).is_some_and(is_part))
}

/// Returns `model` as transformers holds it in memory, or `None` unless that has exactly the tensors of `model`.
pub(super) fn fuse_experts(model: &Layout) -> Option<Layout> {
    let mut expert_counts = HashMap::new();
    for (block_name, index, _) in model.tensors.iter().filter_map(|tensor| parse_expert_name(&tensor.name)) {
        let count: &mut u64 = expert_counts.entry(block_name).or_default();
        *count = index.saturating_add(1).min(model.tensors.len() as u64).max(*count);
    }
    let fuse_tensor = |tensor: &TensorSpec| {
        let mut fused = tensor.clone();
        if let Some((block_name, index, rest)) = parse_expert_name(&tensor.name) {
            let is_first_part = |part_names: &[&str]| index == 0 && rest.strip_suffix(".weight") == Some(part_names[0]);
            let (fused_name, part_names) = FUSED_PARTS.iter().find(|(_, part_names)| is_first_part(part_names))?;
            let &[row_count, column_count] = &tensor.shape[..] else { return None };
            let (expert_count, part_count) = (expert_counts[block_name], part_names.len() as u64);
            fused.name = format!("{block_name}.experts.{fused_name}");
            fused.shape = vec![expert_count, part_count * row_count, column_count];
            fused.byte_count *= expert_count * part_count;
        }
        fused.name = fused.name.replace(BLOCK_NAMES.1, BLOCK_NAMES.0);
        Some(fused)
    };
    let tensors = model.tensors.iter().filter_map(fuse_tensor).collect();
    let fused = Layout { tensors, metadata: model.metadata.clone() };
    let specs: HashMap<_, _> = model.tensors.iter().map(|tensor| (tensor.name.as_str(), tensor)).collect();
    let parts = &convert_to_stored_layout(&fused, |name| specs.contains_key(name)).tensors;
    let is_exact = parts.len() == specs.len() && parts.iter().all(|part| specs.get(part.name.as_str()) == Some(&part));
    is_exact.then(|| fused.clone())
}

/// Returns the extents of `model`, given those of `fused`, which is the result of `fuse_experts`.
pub(super) fn split_extents(model: &Layout, fused: &Layout, fused_extents: &ExtentMap) -> ExtentMap {
    let mut offsets: HashMap<_, _> = model.tensors.iter().map(|tensor| (tensor.name.clone(), 0)).collect();
    let mut offset = 0;
    for part in convert_to_stored_layout(fused, |name| offsets.contains_key(name)).into_owned().tensors {
        offsets.insert(part.name, offset);
        offset += part.byte_count;
    }
    let mut extents = ExtentMap::default();
    for tensor in &model.tensors {
        for (location, length) in fused_extents.iterate_pieces(offsets[&tensor.name], tensor.byte_count as usize) {
            extents.append(location, length as u64);
        }
    }
    extents
}
