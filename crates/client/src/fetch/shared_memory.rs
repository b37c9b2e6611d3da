//! Checks targets whose tensors share memory, which can hold a result only if it has equal values in them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::Layout;

use super::{LocalCopy, RoundResult};
use crate::client::Client;
use crate::files::{TensorSet, format_list, iterate_tied_names};
use crate::parallel::run_blocking;
use crate::source::MemoryTensor;

impl Client {
    /// Follows a download into `targets`. Each of `shared_groups` names targets whose memory overlaps.
    ///
    /// Where `result` has several tensors of a group, their slices are read back and compared with the manifest.
    pub async fn check_shared_memory(
        &self,
        result: &RoundResult,
        targets: Vec<MemoryTensor>,
        shared_groups: &[Vec<String>],
    ) -> Result<()> {
        let (mut range_by_name, mut end) = (HashMap::new(), 0);
        for tensor in &result.layout.tensors {
            range_by_name.insert(&tensor.name, end..end + tensor.byte_count);
            end += tensor.byte_count;
        }
        let (layout, widening) = result.build_target_layout(targets.iter());
        let stored_by_target = group_stored_names(result, &layout, &targets)?;
        let list_stored_names = |group: &Vec<String>| -> Vec<_> {
            group.iter().filter_map(|name| stored_by_target.get(name)).flatten().copied().collect()
        };
        let stored_groups = shared_groups.iter().map(list_stored_names).chain(stored_by_target.values().cloned());
        let names: BTreeSet<_> = stored_groups.filter(|group| group.len() > 1).flatten().collect();
        if names.is_empty() {
            return Ok(());
        }
        let geometry = &result.geometry;
        let is_in_slice = |name: &String, slice| {
            let Range { start, end } = geometry.get_output_range(geometry.get_slice_lanes(slice));
            range_by_name[name].start < end && start < range_by_name[name].end
        };
        let mut slices: Vec<_> = geometry.iterate_slices().filter(|&slice| self.is_own_slice(slice)).collect();
        // Other ranks may still be writing.
        self.gather_slice_values(vec![(); slices.len()]).await?;
        slices.retain(|&slice| names.iter().any(|name| is_in_slice(name, slice)));
        let source = run_blocking(move || TensorSet::from_memory(targets)?.bind(&layout)).await?;
        let source = widening.map_or(source.clone(), |widening| widening.wrap_source(source));
        let copy = LocalCopy { source, geometry, download: &result.download };
        if copy.find_intact_slices(&slices, None).await? == slices {
            return Ok(());
        }
        let names: Vec<_> = names.iter().map(|name| format!("{name:?}")).collect();
        let message = format!(
            "the target's tensors {} share memory, but round {} has different values in them; untie them, and \
             pass each of them",
            format_list(&names),
            result.round
        );
        Err(Error::new(ErrorCode::LayoutMismatch, message))
    }
}

/// Returns the tensors of `result` that each target receives. One that `targets` lack goes to the target to which the
/// metadata ties it. `layout` also has the frozen tensors among `targets` that `result` skips.
fn group_stored_names<'a>(
    result: &'a RoundResult,
    layout: &Layout,
    targets: &[MemoryTensor],
) -> Result<HashMap<String, Vec<&'a String>>> {
    let target_names: HashSet<_> = targets.iter().map(|tensor| tensor.name.as_str()).collect();
    let skipped_names: HashSet<_> =
        layout.tensors[result.layout.tensors.len()..].iter().map(|tensor| tensor.name.as_str()).collect();
    let (mut stored_by_target, no_ties) = (HashMap::<_, Vec<_>>::new(), Default::default());
    for name in result.layout.tensors.iter().map(|tensor| &tensor.name) {
        let mut candidates =
            std::iter::once(name.as_str()).chain(iterate_tied_names(name, [&no_ties, &layout.metadata]));
        let Some(target_name) = candidates.find(|candidate| target_names.contains(candidate)) else { continue };
        if skipped_names.contains(target_name) {
            let message = format!(
                "the target lacks {name:?}, which the model's metadata ties to {target_name:?}, but only the second is \
                 frozen; pass each of them"
            );
            return Err(Error::new(ErrorCode::LayoutMismatch, message));
        }
        stored_by_target.entry(target_name.to_owned()).or_default().push(name);
    }
    Ok(stored_by_target)
}
