//! Checks targets whose tensors share memory, which can hold a result only if it has equal values in them.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use shardfold_core::error::{Error, ErrorCode, Result};

use super::{LocalCopy, RoundResult};
use crate::client::Client;
use crate::files::{TensorSet, format_list};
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
        let stored_groups = (shared_groups.iter())
            .map(|group| group.iter().filter(|name| range_by_name.contains_key(name)).collect::<Vec<_>>());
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
        let layout = result.build_target_layout(targets.iter());
        let source = run_blocking(move || TensorSet::from_memory(targets)?.bind(&layout)).await?;
        let copy = LocalCopy { source, geometry, download: &result.download };
        if copy.find_intact_slices(&slices, None).await? == slices {
            return Ok(());
        }
        let names: Vec<_> = names.iter().map(|name| format!("{name:?}")).collect();
        let message = format!(
            "the target's tensors {} share memory, but round {} has different values in them; untie them",
            format_list(&names),
            result.round
        );
        Err(Error::new(ErrorCode::LayoutMismatch, message))
    }
}
