//! Keeps the ties of tensors in memory when they define a new layout. A file has them in its metadata.

use std::collections::{HashMap, HashSet};

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::Layout;

use super::tensor_set::TensorSet;

fn collect_names(layout: &Layout) -> HashSet<&String> {
    layout.tensors.iter().map(|tensor| &tensor.name).collect()
}

impl TensorSet {
    /// Moves to the metadata of `updated` each tie of `previous` whose two names still share memory.
    /// `updated` and `frozen` divide the tensors of this set.
    pub(crate) fn record_ties(&self, updated: &mut Layout, frozen: &Layout, previous: &Layout) -> Result<()> {
        let (previous_names, frozen_names) = (collect_names(previous), collect_names(frozen));
        let (stored, added): (Vec<_>, Vec<_>) = (self.tensors.iter())
            .filter(|tensor| tensor.spec.byte_count > 0)
            .map(|tensor| (tensor.location, &tensor.spec.name))
            .partition(|(_, name)| previous_names.contains(name));
        let name_by_location: HashMap<_, _> = stored.into_iter().collect();
        for (location, name) in added {
            let Some(&stored_name) = name_by_location.get(&location) else { continue };
            let is_tied = previous.metadata.get(name) == Some(stored_name);
            match (is_tied, frozen_names.contains(stored_name), frozen_names.contains(name)) {
                (true, _, false) => {
                    updated.tensors.retain(|tensor| tensor.name != *name);
                    updated.metadata.insert(name.clone(), stored_name.clone());
                }
                (true, false, true) | (false, true, false) => {
                    let message = format!(
                        "{name:?} shares its memory with {stored_name:?}, but only one is frozen; if they are tied, \
                         omit {name:?} and freeze {stored_name:?}, and otherwise pass a copy"
                    );
                    return Err(Error::new(ErrorCode::InvalidArgument, message));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
