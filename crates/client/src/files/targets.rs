//! Writes a result into the caller's own tensors.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use shardfold_core::error::Result;
use shardfold_core::layout::Layout;

use super::binding::Matches;
use super::extents::{ExtentMap, Location};
use super::tensor_set::TensorSet;
use crate::source::{MemoryTensor, RangeSink};

struct TargetSink {
    /// For each tensor of the result, the sink of each copy.
    sinks: Vec<Vec<Arc<dyn RangeSink>>>,
    extents: ExtentMap,
    is_blocking: bool,
}

/// Returns the sink that overwrites `targets` with a result of `layout`. Each target comes with the sink for its bytes.
///
/// Names match as they do for an update, except that only the metadata of `layout` identifies a copy of a tied tensor.
pub fn bind_targets(targets: Vec<(MemoryTensor, Arc<dyn RangeSink>)>, layout: &Layout) -> Result<Arc<dyn RangeSink>> {
    let sink_by_name: HashMap<_, _> =
        targets.iter().map(|(tensor, sink)| (tensor.name.clone(), sink.clone())).collect();
    let mut set = TensorSet::from_memory(targets.into_iter().map(|(tensor, _)| tensor).collect())?;
    set.origin = "the target".into();
    let is_blocking = sink_by_name.values().any(|sink| sink.is_blocking());
    let mut target_sink = TargetSink { sinks: Vec::new(), extents: ExtentMap::default(), is_blocking };
    let Matches { bound, copies } = set.match_tensors(layout, true)?;
    for (storage_index, tensor) in bound.iter().enumerate() {
        target_sink.sinks.push(Vec::new());
        target_sink.extents.append(Location { storage_index, offset: 0 }, tensor.spec.byte_count);
    }
    let mut written_locations = HashSet::new();
    for (index, tensor) in bound.into_iter().enumerate().chain(copies) {
        // Memory that two names share is written once.
        if written_locations.insert(tensor.location) {
            target_sink.sinks[index].push(sink_by_name[&tensor.spec.name].clone());
        }
    }
    Ok(Arc::new(target_sink))
}

impl RangeSink for TargetSink {
    fn write_range(&self, offset: u64, mut bytes: &[u8]) -> Result<()> {
        for (location, length) in self.extents.iterate_pieces(offset, bytes.len()) {
            let piece = bytes.split_off(..length).expect("pieces cover the range");
            self.sinks[location.storage_index].iter().try_for_each(|sink| sink.write_range(location.offset, piece))?;
        }
        Ok(())
    }

    fn is_blocking(&self) -> bool {
        self.is_blocking
    }
}
