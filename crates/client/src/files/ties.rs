//! Keeps the ties of tensors in memory when they define a new layout. A file has them in its metadata.

use std::collections::HashSet;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::{LaneType, Layout};

use super::tensor_set::TensorSet;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Treatment {
    Averaged,
    Copied,
    Frozen,
}

fn collect_names(layout: &Layout) -> HashSet<&String> {
    layout.tensors.iter().map(|tensor| &tensor.name).collect()
}

impl TensorSet {
    /// Moves to the metadata of `updated` each tie of `previous` whose two names still share memory. Fails if other names
    /// share memory and only one is frozen or copied. `updated` and `frozen` divide the tensors of this set.
    pub(crate) fn record_ties(&self, updated: &mut Layout, frozen: &Layout, previous: &Layout) -> Result<()> {
        let (previous_names, frozen_names) = (collect_names(previous), collect_names(frozen));
        let copied = updated.tensors.iter().filter(|tensor| tensor.lane_type == LaneType::Byte);
        let copied_names: HashSet<_> = copied.map(|tensor| tensor.name.clone()).collect();
        let get_treatment = |name: &String| match name {
            _ if frozen_names.contains(name) => Treatment::Frozen,
            _ if copied_names.contains(name) => Treatment::Copied,
            _ => Treatment::Averaged,
        };
        let mut tensors: Vec<_> = self.tensors.iter().filter(|tensor| tensor.spec.byte_count > 0).collect();
        tensors.sort_by_key(|tensor| (tensor.location, !previous_names.contains(&tensor.spec.name)));
        for group in tensors.chunk_by(|left, right| left.location == right.location) {
            let names: Vec<_> = group.iter().map(|tensor| &tensor.spec.name).collect();
            for &name in &names[1..] {
                let is_stored =
                    |stored_name: &&String| names.contains(stored_name) && previous_names.contains(stored_name);
                let tied_name =
                    previous.metadata.get(name).filter(is_stored).filter(|_| !previous_names.contains(name));
                let stored_name = tied_name.unwrap_or(names[0]);
                let (own, stored) = (get_treatment(name), get_treatment(stored_name));
                if tied_name.is_some() && own != Treatment::Frozen && own <= stored {
                    updated.tensors.retain(|tensor| tensor.name != *name);
                    updated.metadata.insert(name.clone(), stored_name.clone());
                } else if own != stored {
                    let (state, verb) =
                        if own.max(stored) == Treatment::Frozen { ("frozen", "freeze") } else { ("copied", "copy") };
                    let message = format!(
                        "{name:?} shares its memory with {stored_name:?}, but only one is {state}; if they are tied, \
                         omit {name:?} and {verb} {stored_name:?}, and otherwise pass a clone"
                    );
                    return Err(Error::new(ErrorCode::InvalidArgument, message));
                }
            }
        }
        Ok(())
    }
}
