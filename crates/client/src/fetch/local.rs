//! Finds the slices of a result that the reader already has.

use std::path::Path;
use std::sync::Arc;

use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::Layout;
use shardfold_core::protocol::view::Download;

use super::RoundResult;
use crate::files::{FLAT_TENSOR_NAME, TensorSet, is_flat_file, needs_replacement};
use crate::parallel::map_parallel;
use crate::source::{RangeSink, RangeSource, Update};

const READ_BYTES: usize = 1 << 20;

/// Opens local tensors in the layout of `result`. It blocks.
pub(super) fn open_reference(reference: Update, result: &RoundResult) -> Result<Arc<dyn RangeSource>> {
    let tensors = match reference {
        Update::Source(source) => return Ok(source),
        Update::Path(path) => TensorSet::open(&path)?,
        Update::Tensors(tensors) => TensorSet::from_memory(tensors)?,
    };
    let given = tensors.describe_tensors().tensors;
    let (layout, widening) = result.select_local_layout(given.iter().map(|tensor| (&*tensor.name, &*tensor.dtype)));
    let source = match &given[..] {
        [vector] if vector.name == FLAT_TENSOR_NAME && vector.byte_count == layout.count_bytes() => {
            tensors.bind_flat_vector(&layout)
        }
        _ => tensors.bind(&layout)?,
    };
    Ok(widening.map_or(source.clone(), |widening| widening.wrap_source(source)))
}

/// Returns whether `path` differs at most in its tensors' bytes from what a fetch would leave there. It blocks.
pub(super) fn has_layout(path: &Path, layout: &Layout) -> bool {
    // The entries of an archive count as a difference, so that the output is no archive.
    let describe_tensors =
        |tensors: TensorSet| Layout { tensors: tensors.describe_tensors().tensors, metadata: tensors.metadata };
    let Ok(stored) = TensorSet::open(path).map(describe_tensors) else { return false };
    if is_flat_file(path) {
        return layout.tensors.iter().all(|tensor| tensor.dtype == stored.tensors[0].dtype);
    }
    stored.compute_id() == layout.compute_id() && stored.metadata == layout.metadata && !needs_replacement(path, layout)
}

/// Local bytes in the layout of a result.
pub(crate) struct LocalCopy<'a> {
    pub source: Arc<dyn RangeSource>,
    pub geometry: &'a Arc<Geometry>,
    pub download: &'a Download,
}

impl LocalCopy<'_> {
    /// Returns those of `slices` that match the manifest, in their order. Each byte that is read also goes to `sink`.
    pub async fn find_intact_slices(
        &self,
        slices: &[SliceIndex],
        sink: Option<Arc<dyn RangeSink>>,
    ) -> Result<Vec<SliceIndex>> {
        let (source, geometry) = (self.source.clone(), self.geometry.clone());
        let get_digest = |&slice: &SliceIndex| Some((slice, self.download.slices.get(slice.0 as usize)?.digest));
        let checked =
            map_parallel(slices.iter().filter_map(get_digest).collect(), move |&(slice, expected), worker| {
                let range = geometry.get_output_range(geometry.get_slice_lanes(slice));
                let mut hasher = blake3::Hasher::new();
                for offset in range.clone().step_by(READ_BYTES) {
                    worker.check_cancellation()?;
                    worker.buffer.resize(get_length(&(offset..range.end)).min(READ_BYTES), 0);
                    if source.read_range(offset, &mut worker.buffer).is_err() {
                        return Ok(None);
                    }
                    hasher.update(&worker.buffer);
                    sink.as_ref().map_or(Ok(()), |sink| sink.write_range(offset, &worker.buffer))?;
                }
                Ok((Digest::from(hasher.finalize()) == expected).then_some(slice))
            });
        Ok(checked.await?.into_iter().flatten().collect())
    }

    /// Like `find_intact_slices`, but reads only the first and the last slice if neither matches. Frozen tensors,
    /// which another round shares, are in the last slices.
    pub async fn find_current_slices(&self, slices: &[SliceIndex]) -> Result<Vec<SliceIndex>> {
        let [first, others @ .., last] = slices else { return self.find_intact_slices(slices, None).await };
        let mut current = self.find_intact_slices(&[*first, *last], None).await?;
        if !current.is_empty() {
            current.extend(self.find_intact_slices(others, None).await?);
            current.sort_unstable();
        }
        Ok(current)
    }
}
