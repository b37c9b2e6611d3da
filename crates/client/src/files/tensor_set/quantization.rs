//! Finds the scales of copied quantized codes. Only the scales of the site that computed the codes decode them.

use std::collections::HashSet;

use shardfold_core::layout::{LaneType, Layout, TensorSpec};

/// The name of a scale, a zero point or a codebook contains one of these, in FP8, GPTQ, AWQ, bitsandbytes,
/// compressed-tensors, HQQ, quanto, AQLM and MLX checkpoints.
const SCALE_WORDS: [&str; 10] =
    ["scale", "absmax", "amax", "scb", "zero", "shift", "offset", "quant", "codebook", "biases"];
/// The name of an integer buffer that encodes no weight contains one of these.
const BUFFER_WORDS: [&str; 7] = ["mask", "rng", "seed", "_ids", "index", "count", "step"];
/// PyTorch joins the parts of a name with dots, and Flax, Haiku and Keras with slashes.
const SEPARATORS: [char; 2] = ['.', '/'];

fn has_word(name: &str, words: &[&str]) -> bool {
    let name = name.to_lowercase();
    words.iter().any(|word| name.contains(word))
}

fn can_hold_codes(tensor: &TensorSpec) -> bool {
    !matches!(tensor.dtype.as_str(), "F64" | "F32" | "BF16" | "F16" | "I64" | "BOOL")
        && tensor.shape.iter().product::<u64>() > 1
        && !has_word(tensor.name.rsplit(SEPARATORS).next().unwrap_or_default(), &BUFFER_WORDS)
}

/// Splits `name` into its module and the rest. A name that continues one of `names`, as `weight.absmax` does in
/// bitsandbytes, has the module of that tensor.
fn split_module<'a>(name: &'a str, names: &HashSet<&str>) -> (&'a str, &'a str) {
    let mut prefixes = name.match_indices('.').map(|(index, _)| &name[..index]);
    let owner = prefixes.find(|prefix| names.contains(prefix)).unwrap_or(name);
    name.split_at(owner.rfind(SEPARATORS).map_or(0, |index| index + 1))
}

/// Returns the averaged tensors of `layout` that belong to the encoding of a module with copied codes. Frozen codes are
/// the same at every site, so their scales can be averaged.
pub(super) fn list_averaged_scales(layout: &Layout, is_frozen: impl Fn(&String) -> bool) -> Vec<&str> {
    let names: HashSet<_> = layout.tensors.iter().map(|tensor| tensor.name.as_str()).collect();
    let codes = layout.tensors.iter().filter(|tensor| can_hold_codes(tensor) && !is_frozen(&tensor.name));
    let modules: HashSet<_> = codes.map(|tensor| split_module(&tensor.name, &names).0).collect();
    let is_scale = |name: &&str| {
        let (module, suffix) = split_module(name, &names);
        // bitsandbytes can store the codes themselves in a floating-point dtype, with its state under their name.
        let has_state = || {
            let prefix = format!("{name}.");
            let index = layout.tensors.partition_point(|tensor| tensor.name < prefix);
            layout.tensors.get(index).is_some_and(|tensor| tensor.name.starts_with(&prefix))
        };
        modules.contains(module) && (has_word(suffix, &SCALE_WORDS) || has_state())
    };
    let averaged = layout.tensors.iter().filter(|tensor| tensor.lane_type != LaneType::Byte);
    averaged.map(|tensor| tensor.name.as_str()).filter(is_scale).collect()
}
