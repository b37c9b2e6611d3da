//! Matches an update's tensors to the model's by name, and explains a mismatch.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::IoSliceMut;
use std::sync::Arc;

use rustix::io::ReadWriteFlags;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::{Layout, TensorSpec};

use super::experts::convert_to_stored_layout;
use super::extents::{ExtentMap, ExtentSource};
use super::tensor_set::{StoredTensor, TensorSet};
use super::{FLAT_TENSOR_NAME, format_list};
use crate::source::RangeSource;

const COMPARISON_CHUNK_BYTES: u64 = 64 << 10;
/// An unexpected matrix is compared only with those that have this many of its first bytes.
const PREFIX_BYTES: u64 = 4 << 10;
const WRAPPER_ATTRIBUTES: [&str; 4] = ["module", "_orig_mod", "_checkpoint_wrapped_module", "_fsdp_wrapped_module"];
const UNWRAP_ADVICE: &str = "torch.distributed.checkpoint.state_dict.get_model_state_dict(model) returns the names \
                             without the wrappers of torch.compile, DistributedDataParallel and activation checkpointing";
/// Published files hold these buffers, and the state dicts of current transformers do not.
const UNSAVED_BUFFER_SUFFIXES: [&str; 6] =
    [".attn.bias", ".attention.bias", ".masked_bias", ".causal_mask", ".position_ids", ".inv_freq"];
const TIED_EMBEDDING_SUFFIXES: [&str; 2] = ["lm_head.weight", "embed_tokens.weight"];
const RECREATE_ADVICE: &str = "load the model, and create the cluster from the output of \
                               model.save_pretrained(DIR, save_original_format=False)";
const LIVE_NAMES_ADVICE: &str = "save updates the same way, which Trainer does after model.save_pretrained = \
                                 functools.partial(model.save_pretrained, save_original_format=False)";

pub(super) struct Matches<'a> {
    /// One for each of the model's tensors.
    pub bound: Vec<&'a StoredTensor>,
    /// The separately stored copies of tied tensors, each with its index in the model.
    pub copies: Vec<(usize, &'a StoredTensor)>,
}

/// Matrices by their dtype and shape, and then by the hash of their first bytes.
type MatrixIndex<'a> = HashMap<(&'a str, &'a [u64]), HashMap<Digest, Vec<&'a StoredTensor>>>;

#[derive(Default)]
struct Differences<'a> {
    missing: Vec<&'a TensorSpec>,
    unexpected: Vec<&'a TensorSpec>,
    /// The update's tensor and the model's.
    changed: Vec<(&'a TensorSpec, &'a TensorSpec)>,
}

impl TensorSet {
    /// Returns the set's bytes in the order of its own names.
    pub fn into_source(self) -> Arc<dyn RangeSource> {
        let mut extents = ExtentMap::default();
        for tensor in &self.tensors {
            extents.append(tensor.location, tensor.spec.byte_count);
        }
        Arc::new(ExtentSource { storages: self.storages, extents })
    }

    /// Returns the bytes of the set, which is one flat vector of the size of `result`, in the order of `result`.
    pub(crate) fn bind_flat_vector(self, result: &Layout) -> Arc<dyn RangeSource> {
        let extents = ExtentMap::from_flat_vector(result, self.tensors[0].location);
        Arc::new(ExtentSource { storages: self.storages, extents })
    }

    /// Returns the set's bytes in the order of `model`.
    ///
    /// A tied tensor may be stored once or under each name, whichever the model does. The tie must be evident: from
    /// shared memory, from the metadata that `safetensors.torch.save_model` writes, or from equal matrices.
    /// The experts that the model fuses may be separate tensors.
    pub fn bind(self, model: &Layout) -> Result<Arc<dyn RangeSource>> {
        let model = convert_to_stored_layout(model, |name| self.find_tensor(name).is_some());
        let mut extents = ExtentMap::default();
        for tensor in self.match_tensors(&model, false)?.bound {
            extents.append(tensor.location, tensor.spec.byte_count);
        }
        Ok(Arc::new(ExtentSource { storages: self.storages, extents }))
    }

    /// A target's values say nothing about its ties, so its copies must be in the model's metadata.
    pub(super) fn match_tensors(&self, model: &Layout, is_target: bool) -> Result<Matches<'_>> {
        let mut differences = Differences::default();
        let mut bound = Vec::with_capacity(model.tensors.len());
        for expected in &model.tensors {
            let Some(tensor) = self.find_tensor(&expected.name).or_else(|| self.find_alias(&expected.name, model))
            else {
                differences.missing.push(expected);
                continue;
            };
            if !has_same_type(&tensor.spec, expected) {
                differences.changed.push((&tensor.spec, expected));
            }
            bound.push(tensor);
        }
        let identify = |tensor: &StoredTensor| (tensor.location, tensor.spec.byte_count);
        let bound_locations: HashSet<_> = bound.iter().map(|tensor| identify(tensor)).collect();
        let unbound: Vec<_> =
            self.tensors.iter().filter(|tensor| !bound_locations.contains(&identify(tensor))).collect();
        let may_search = !is_target && differences.missing.is_empty();
        let candidates = self.index_matrices(&bound, if may_search { &unbound } else { &[] })?;
        let mut copies = Vec::new();
        for tensor in unbound {
            let is_same_type = |&index: &usize| has_same_type(&bound[index].spec, &tensor.spec);
            let tied_index = differences.missing.is_empty().then(|| find_tied_index(&tensor.spec.name, model));
            match tied_index.flatten().filter(is_same_type) {
                Some(index) if is_target || self.has_equal_bytes(tensor, bound[index])? => copies.push((index, tensor)),
                None if self.is_duplicate(tensor, &candidates)? => {}
                _ => differences.unexpected.push(&tensor.spec),
            }
        }
        if let Some(description) = differences.describe_mismatch() {
            let message = format!("{} does not match the cluster's model: {description}", self.origin);
            return Err(Error::new(ErrorCode::LayoutMismatch, message));
        }
        Ok(Matches { bound, copies })
    }

    /// Returns the names of the other tensors that the set's metadata ties to one for which `is_selected` holds, or that are
    /// a language model's copies of such an embedding. Any other equal matrix can be a separate one that is not trained yet.
    pub(super) fn list_tied_names(
        &self,
        is_selected: impl Fn(&str) -> bool,
        vocabulary_size: Option<u64>,
    ) -> Result<HashSet<&String>> {
        let (selected, others): (Vec<_>, Vec<_>) =
            self.tensors.iter().partition(|tensor| is_selected(&tensor.spec.name));
        let (candidates, mut names) = (self.index_matrices(&selected, &others)?, HashSet::new());
        for tensor in others {
            let is_alias = |(alias, stored): (&String, &String)| *stored == tensor.spec.name && is_selected(alias);
            let is_embedding = TIED_EMBEDDING_SUFFIXES.iter().any(|suffix| tensor.spec.name.ends_with(suffix))
                || vocabulary_size.is_some_and(|size| tensor.spec.shape.first() == Some(&size));
            if self.metadata.iter().any(is_alias) || is_embedding && self.is_duplicate(tensor, &candidates)? {
                names.insert(&tensor.spec.name);
            }
        }
        Ok(names)
    }

    /// Finds the stored tensor that is tied to `name`.
    fn find_alias(&self, name: &str, model: &Layout) -> Option<&StoredTensor> {
        iterate_tied_names(name, [&self.metadata, &model.metadata]).find_map(|name| self.find_tensor(name))
    }

    /// Indexes those of `bound` that have the type of a matrix in `unbound`. Equal vectors prove no tie: biases start as zeros.
    fn index_matrices<'a>(&self, bound: &[&'a StoredTensor], unbound: &[&'a StoredTensor]) -> Result<MatrixIndex<'a>> {
        let matrices = unbound.iter().filter(|tensor| tensor.spec.shape.len() >= 2);
        let mut index: MatrixIndex = matrices.map(|tensor| (get_type(&tensor.spec), HashMap::new())).collect();
        for &tensor in bound {
            if let Some(by_prefix) = index.get_mut(&get_type(&tensor.spec)) {
                by_prefix.entry(self.hash_prefix(tensor)?).or_default().push(tensor);
            }
        }
        Ok(index)
    }

    /// Returns whether `tensor` is a copy of one of `candidates`.
    fn is_duplicate<'a>(&self, tensor: &'a StoredTensor, candidates: &MatrixIndex<'a>) -> Result<bool> {
        let Some(by_prefix) = candidates.get(&get_type(&tensor.spec)) else { return Ok(false) };
        for candidate in by_prefix.get(&self.hash_prefix(tensor)?).into_iter().flatten() {
            if self.has_equal_bytes(tensor, candidate)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn hash_prefix(&self, tensor: &StoredTensor) -> Result<Digest> {
        Ok(Digest::hash_parts(&[&self.read_chunk(tensor, 0, PREFIX_BYTES)?]))
    }

    fn has_equal_bytes(&self, left: &StoredTensor, right: &StoredTensor) -> Result<bool> {
        for offset in (0..left.spec.byte_count).step_by(COMPARISON_CHUNK_BYTES as usize) {
            let read_chunk = |tensor| self.read_chunk(tensor, offset, COMPARISON_CHUNK_BYTES);
            if read_chunk(left)? != read_chunk(right)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn read_chunk(&self, tensor: &StoredTensor, offset: u64, max_bytes: u64) -> Result<Vec<u8>> {
        let mut chunk = vec![0; max_bytes.min(tensor.spec.byte_count - offset) as usize];
        if !chunk.is_empty() {
            let (storage, vectors) =
                (&self.storages[tensor.location.storage_index], &mut [IoSliceMut::new(&mut chunk)]);
            storage.read_vectors(tensor.location.offset + offset, vectors, ReadWriteFlags::empty())?;
        }
        Ok(chunk)
    }
}

/// Returns the names under which the tensor `name` may be stored. `metadata` maps each omitted name to the stored one.
pub(crate) fn iterate_tied_names<'a>(
    name: &'a str,
    metadata: [&'a BTreeMap<String, String>; 2],
) -> impl Iterator<Item = &'a str> {
    metadata.into_iter().flat_map(move |aliases| {
        let stored_name = aliases.get(name).map_or(name, String::as_str);
        let omitted = aliases.iter().filter(move |(_, target)| *target == stored_name);
        std::iter::once(stored_name).chain(omitted.map(|(alias, _)| alias.as_str()))
    })
}

/// Returns the index of the tensor to which the metadata of `model` maps `name`.
fn find_tied_index(name: &str, model: &Layout) -> Option<usize> {
    let stored_name = model.metadata.get(name)?;
    model.tensors.iter().position(|tensor| tensor.name == *stored_name)
}

pub(super) fn is_unsaved_buffer(name: &str) -> bool {
    UNSAVED_BUFFER_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

fn get_type(tensor: &TensorSpec) -> (&str, &[u64]) {
    (&tensor.dtype, &tensor.shape)
}

fn has_same_type(left: &TensorSpec, right: &TensorSpec) -> bool {
    get_type(left) == get_type(right)
}

impl Differences<'_> {
    /// Returns `None` if there is no difference.
    fn describe_mismatch(&self) -> Option<String> {
        let list_names = |tensors: &[&TensorSpec]| tensors.iter().map(|tensor| format!("{:?}", tensor.name)).collect();
        let describe_change = |(actual, expected): &(&TensorSpec, &TensorSpec)| {
            let TensorSpec { name, dtype, shape, .. } = actual;
            format!("{name:?} is {dtype} {shape:?} instead of {} {:?}", expected.dtype, expected.shape)
        };
        let lists: [(&str, Vec<String>); 3] = [
            ("it lacks ", list_names(&self.missing)),
            ("the model does not have ", list_names(&self.unexpected)),
            ("", self.changed.iter().map(describe_change).collect()),
        ];
        let parts: Vec<_> = lists
            .iter()
            .filter(|(_, items)| !items.is_empty())
            .map(|(label, items)| format!("{label}{}", format_list(items)))
            .collect();
        (!parts.is_empty()).then(|| format!("{}. Likely cause: {}", parts.join("; "), self.infer_cause()))
    }

    fn infer_cause(&self) -> String {
        let is_flat = |tensors: &[&TensorSpec]| matches!(tensors, [tensor] if tensor.name == FLAT_TENSOR_NAME);
        let has_name_part = |tensors: &[&TensorSpec], part| tensors.iter().any(|tensor| tensor.name.contains(part));
        if let Some(prefix) = find_extra_prefix(&self.unexpected, &self.missing) {
            let advice = if prefix.split_terminator('.').all(|part| WRAPPER_ATTRIBUTES.contains(&part)) {
                format!("save the model without its wrapper: {UNWRAP_ADVICE}")
            } else {
                format!("submit the inner module's tensors, or {RECREATE_ADVICE}")
            };
            return format!("the update's names have the extra prefix {prefix:?}; {advice}");
        }
        for (owner, wrapped, others) in
            [("update", &self.unexpected, &self.missing), ("model", &self.missing, &self.unexpected)]
        {
            if let Some(attribute) = find_wrapper_attribute(wrapped, others) {
                return format!("the {owner}'s names contain the wrapper attribute {attribute:?}; {UNWRAP_ADVICE}");
            }
        }
        if let Some(prefix) = find_extra_prefix(&self.missing, &self.unexpected) {
            return format!(
                "the update's names lack the prefix {prefix:?}; submit the outer module, or {RECREATE_ADVICE}"
            );
        }
        let are_buffers = |tensors: &[&TensorSpec]| tensors.iter().all(|tensor| is_unsaved_buffer(&tensor.name));
        let cause = if is_flat(&self.unexpected) {
            "the update is a flat vector, and the model has named tensors"
        } else if is_flat(&self.missing) {
            "the model is a flat vector, so the update must be a .npy or .f32 file"
        } else if has_name_part(&self.unexpected, "lora_") {
            "the update has LoRA adapters; merge them, or create the cluster from the adapter file"
        } else if self.changed.iter().any(|(actual, expected)| actual.shape != expected.shape) {
            "a different model configuration or vocabulary size, or one rank's part of a sharded model"
        } else if !self.changed.is_empty() {
            "the update was saved in a different precision; cast it to the model's dtype"
        } else if has_name_part(&self.missing, "experts.") && has_name_part(&self.unexpected, "experts.") {
            return format!(
                "transformers fuses a layer's experts in memory, and save_pretrained splits them by default; \
                 {RECREATE_ADVICE}; {LIVE_NAMES_ADVICE}"
            );
        } else if self.unexpected.is_empty() && are_buffers(&self.missing) {
            return format!("the model's file has buffers that the library no longer keeps; {RECREATE_ADVICE}");
        } else if self.unexpected.is_empty() {
            return format!(
                "frozen parameters or tied tensors were not saved (safetensors.torch.save_model records ties), or the \
                 model's file has tensors that the loaded class does not use; for the latter, {RECREATE_ADVICE}"
            );
        } else if self.missing.is_empty() {
            "the update has extra layers or buffers, or tensors that the model ties and the update does not; \
             fetch_into writes a separate copy of a tied tensor if tied={COPY: STORED_NAME} declares it"
        } else {
            return format!(
                "a different architecture, or a library that renames tensors when it loads a file; for the latter, \
                 {RECREATE_ADVICE}; {LIVE_NAMES_ADVICE}"
            );
        };
        cause.into()
    }
}

/// Returns a wrapper's attribute in a name of `wrapped` that differs from a name of `others` only by such attributes.
fn find_wrapper_attribute<'a>(wrapped: &[&'a TensorSpec], others: &[&'a TensorSpec]) -> Option<&'a str> {
    let split_name = |tensor: &&'a TensorSpec| -> (Vec<_>, Vec<_>) {
        tensor.name.split('.').partition(|part| WRAPPER_ATTRIBUTES.contains(part))
    };
    let other_names: HashSet<_> = others.iter().map(|tensor| split_name(tensor).1).collect();
    let mut matches = wrapped.iter().map(split_name).filter(|(_, name)| other_names.contains(name));
    matches.find_map(|(attributes, _)| attributes.last().copied())
}

/// Returns the prefix that turns the first name of `shorter` into a name of `longer`.
fn find_extra_prefix<'a>(longer: &[&'a TensorSpec], shorter: &[&TensorSpec]) -> Option<&'a str> {
    let suffix = shorter.first()?.name.as_str();
    let prefixes = longer.iter().filter_map(|tensor| tensor.name.strip_suffix(suffix));
    prefixes.filter(|prefix| prefix.ends_with('.')).min_by_key(|prefix| prefix.len())
}
