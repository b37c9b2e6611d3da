//! A model: the tensors that sites update, those that are frozen, and its files.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::geometry::{Geometry, RoundKind, VectorSpec};
use crate::ids::RoundId;
use crate::layout::Layout;
use crate::model_files::ModelFiles;

pub const MAX_SLICE_COUNT: u32 = 65_536;
const MIN_SLICES_PER_AGGREGATOR: u64 = 8;
/// A lost aggregator's work spreads over as many others as it has slices, up to this many.
const MAX_SPREAD_COUNT: u64 = 32;
/// Each slice costs two synced files for each checkpoint, so slices are not made smaller than this for a wider spread.
const MIN_SPREAD_SLICE_BYTES: u64 = 256 << 10;
/// What was not forwarded is copied after the seal, so this size bounds the time from the last byte to the commit.
const MAX_DEFAULT_SLICE_BYTES: u64 = 128 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    /// The publish round that introduced the model, or 0 for the one that the cluster was created with.
    #[serde(default)]
    pub origin: RoundId,
    /// The tensors of an update.
    pub layout: Arc<Layout>,
    pub vector: Arc<VectorSpec>,
    #[serde(default)]
    pub frozen: Option<FrozenTensors>,
    /// Only `origin` stores them, in one slice after the frozen ones. Needs feature version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files: Option<Arc<ModelFiles>>,
}

/// Tensors that only the model's `origin` stores, as bytes, in slices that follow the vector's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenTensors {
    pub layout: Arc<Layout>,
    pub slice_count: u32,
}

/// Identifies a model, even if a restore has given its origin's number to another round. The default names the model
/// that the cluster was created with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelName {
    pub origin: RoundId,
    /// Covers the tensors, their metadata, their slices and the files.
    pub definition: Digest,
    /// The digest of the origin's result, if that has frozen tensors.
    frozen_digest: Option<Digest>,
}

impl Model {
    /// `result_digest` is the origin's, once it has committed.
    pub(crate) fn build_name(&self, result_digest: Option<Digest>) -> ModelName {
        let mut encoded =
            serde_json::to_vec(&(&self.layout, &self.vector, &self.frozen)).expect("a model is plain data");
        if let Some(files) = &self.files {
            serde_json::to_writer(&mut encoded, files).expect("a model is plain data");
        }
        let frozen_digest = result_digest.filter(|_| self.frozen.is_some());
        ModelName { origin: self.origin, definition: Digest::hash_parts(&[&encoded]), frozen_digest }
    }

    /// Returns the number of slices that only `origin` stores: those of the frozen tensors and of the files.
    pub fn count_frozen_slices(&self) -> u32 {
        self.frozen.as_ref().map_or(0, |frozen| frozen.slice_count) + u32::from(self.files.is_some())
    }

    /// Returns `origin` if every round of this model needs it.
    pub fn get_frozen_round(&self) -> Option<RoundId> {
        (self.count_frozen_slices() > 0).then_some(self.origin)
    }

    /// Hashes all that decides which tensors an update may have: the layouts' IDs, and the ties in their metadata.
    /// Stored receipts have this digest, so its encoding must not change.
    pub fn compute_binding_digest(&self) -> Digest {
        let layouts = std::iter::once(&self.layout).chain(self.frozen.iter().map(|frozen| &frozen.layout));
        let parts: Vec<_> = layouts.map(|layout| (layout.compute_id(), &layout.metadata)).collect();
        Digest::hash_parts(&[b"binding", &serde_json::to_vec(&parts).expect("a model is plain data")])
    }

    /// Returns this model with the dtypes that the result of a round of `kind` has.
    pub fn apply_result_dtypes(mut self, kind: RoundKind) -> Self {
        if self.vector.is_result_widened(kind) {
            self.layout = Arc::new(self.layout.widen_tensors());
        }
        self
    }

    /// Returns the updated tensors, followed by the frozen ones.
    pub fn build_full_layout(&self) -> Arc<Layout> {
        let mut layout = self.layout.clone();
        if let Some(frozen) = &self.frozen {
            Arc::make_mut(&mut layout).tensors.extend_from_slice(&frozen.layout.tensors);
        }
        layout
    }

    /// Returns the geometry of `build_full_layout` and the files. Its leading slices are those of `Geometry::new`.
    pub fn build_full_geometry(&self, kind: RoundKind) -> Geometry {
        let mut geometry = Geometry::new(&self.vector, kind);
        if let Some(frozen) = &self.frozen {
            geometry.append_frozen_slices(frozen.layout.count_bytes(), frozen.slice_count);
        }
        if let Some(files) = &self.files {
            geometry.append_file_slice(files.count_bytes());
        }
        geometry
    }
}

/// Returns the default slice count, which is a multiple of `aggregator_count`.
pub fn choose_slice_count(layout: &Layout, aggregator_count: u32) -> u32 {
    let (share_bytes, other_count) =
        (layout.count_bytes().div_ceil(aggregator_count.into()), u64::from(aggregator_count) - 1);
    let spread_count = other_count.min(MAX_SPREAD_COUNT).min(share_bytes / MIN_SPREAD_SLICE_BYTES);
    let owned_count = share_bytes.div_ceil(MAX_DEFAULT_SLICE_BYTES).max(spread_count);
    aggregator_count
        * owned_count.min(u64::from(MAX_SLICE_COUNT) / u64::from(aggregator_count)).max(MIN_SLICES_PER_AGGREGATOR)
            as u32
}
