//! Keeps the ties of tensors in memory when they define a new layout. A file has them in its metadata.

use std::collections::{HashMap, HashSet};

use shardfold_core::layout::{Layout, TensorSpec};

use super::tensor_set::TensorSet;

impl TensorSet {
    /// Replaces each new name in `updated` by a tie, if it shares its memory with a tensor that `previous` stores, or
    /// that is now frozen or copied. `updated` and `frozen` divide the tensors of this set.
    pub(crate) fn record_ties(&self, updated: &mut Layout, frozen: &Layout, previous: &Layout) {
        let is_copied =
            |tensor: &&TensorSpec| self.find_tensor(&tensor.name).is_some_and(|given| given.spec != **tensor);
        let stored = previous.tensors.iter().chain(&frozen.tensors).chain(updated.tensors.iter().filter(is_copied));
        let stored_names: HashSet<_> = stored.map(|tensor| &tensor.name).collect();
        let (stored, others): (Vec<_>, Vec<_>) = (self.tensors.iter())
            .filter(|tensor| tensor.spec.byte_count > 0)
            .partition(|tensor| stored_names.contains(&tensor.spec.name));
        let name_by_location: HashMap<_, _> =
            stored.iter().map(|tensor| (tensor.location, &tensor.spec.name)).collect();
        let ties: HashMap<_, _> = others
            .iter()
            .filter_map(|tensor| Some((&tensor.spec.name, *name_by_location.get(&tensor.location)?)))
            .collect();
        updated.tensors.retain(|tensor| !ties.contains_key(&tensor.name));
        updated.metadata.extend(ties.into_iter().map(|(name, stored_name)| (name.clone(), stored_name.clone())));
    }
}
