//! Records a digest of the averaged values of the fetched slices that `submit` cannot compare with the manifest.
//!
//! Those are the slices with copied lanes, whose counters can change without training, and those that
//! `--output-dtype f32` has widened. The record is in the user's cache directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec};
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::LaneType;
use shardfold_core::protocol::view::Download;

use super::RoundResult;
use crate::cache_file::CacheFile;
use crate::client::Client;
use crate::parallel::run_blocking;
use crate::slice_hasher::{HashKind, SliceHasher, find_partition_point};
use crate::source::RangeSink;

/// The `HashKind::ResultValues` of slices.
pub(crate) type ValueDigests = BTreeMap<SliceIndex, Digest>;

#[derive(Serialize, Deserialize)]
struct Record {
    result_id: Digest,
    digests: ValueDigests,
}

/// Passes each range to `sink`, and then to `hasher`.
struct HashingSink {
    sink: Arc<dyn RangeSink>,
    hasher: Arc<ValueHasher>,
}

/// Hashes the ranges of `slices`, and stores no bytes.
struct ValueHasher {
    hasher: SliceHasher,
    /// In ascending order.
    slices: Vec<SliceIndex>,
    digests: Mutex<ValueDigests>,
}

/// Returns the geometry whose input is an update, and whose output is the result of a round of `kind`.
pub(crate) fn build_base_geometry(vector: &VectorSpec, kind: RoundKind) -> Geometry {
    Geometry::new(vector, if vector.is_result_widened(kind) { RoundKind::Average } else { RoundKind::Publish })
}

pub(crate) fn has_averaged_lanes(geometry: &Geometry, slice: SliceIndex) -> bool {
    geometry.iterate_runs(geometry.get_slice_lanes(slice)).any(|run| run.lane_type != LaneType::Byte)
}

fn needs_value_digest(geometry: &Geometry, slice: SliceIndex) -> bool {
    let mut runs = geometry.iterate_runs(geometry.get_slice_lanes(slice));
    has_averaged_lanes(geometry, slice)
        && runs.any(|run| run.lane_type == LaneType::Byte || run.lane_type != run.output_type)
}

/// Identifies the bytes of a result, which a rollback commits again under another number.
fn compute_result_id(download: &Download) -> Digest {
    let digests = download.slices.iter().map(|slice| &slice.digest).chain([&download.layout_id]);
    Digest::hash_parts(&digests.map(|digest| &digest.0[..]).collect::<Vec<_>>())
}

impl RangeSink for HashingSink {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.sink.write_range(offset, bytes)?;
        self.hasher.write_range(offset, bytes)
    }

    fn is_blocking(&self) -> bool {
        self.sink.is_blocking()
    }
}

impl RangeSink for ValueHasher {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let geometry = &self.hasher.geometry;
        let is_before = |index| geometry.get_output_range(geometry.get_slice_lanes(SliceIndex(index))).end <= offset;
        let slice = SliceIndex(find_partition_point(geometry.slice_count, is_before));
        // A slice that fails its verification is written again, which replaces its digest.
        if self.slices.binary_search(&slice).is_ok()
            && let Some(digest) = self.hasher.add_range(HashKind::ResultValues, slice, offset, bytes)
        {
            self.digests.lock().insert(slice, digest);
        }
        Ok(())
    }
}

impl Client {
    /// Each rank fetches and checks the same slices, and has its own record.
    fn locate_value_record(&self) -> Option<CacheFile> {
        CacheFile::locate(self.profile_id, &format!("values-{}.json", self.get_rank()))
    }

    /// Runs `download`, which writes `result` to its first sink, and records the digests if it succeeds. Its second sink
    /// takes the slices that `sink` has from an interrupted download.
    pub(super) async fn record_value_digests<Work: Future<Output = Result<()>>>(
        &self,
        result: &RoundResult,
        sink: Arc<dyn RangeSink>,
        download: impl FnOnce(Arc<dyn RangeSink>, Option<Arc<dyn RangeSink>>) -> Work,
    ) -> Result<()> {
        let geometry = build_base_geometry(&result.model.vector, result.download.kind);
        let slices: Vec<_> = geometry.iterate_slices().filter(|&slice| needs_value_digest(&geometry, slice)).collect();
        let file = self.locate_value_record().filter(|_| !slices.is_empty() && !self.get_identity().is_operator());
        let Some(file) = file else { return download(sink, None).await };
        let hasher = Arc::new(ValueHasher { hasher: SliceHasher::new(geometry), slices, digests: Mutex::default() });
        download(Arc::new(HashingSink { sink, hasher: hasher.clone() }), Some(hasher.clone())).await?;
        let digests = std::mem::take(&mut *hasher.digests.lock());
        let record = Record { result_id: compute_result_id(&result.download), digests };
        if let Err(error) = run_blocking(move || Ok(file.store_value(&record))).await? {
            tracing::debug!("cannot record the value digests of round {}: {error}", result.round);
        }
        Ok(())
    }

    /// Returns no digest unless `download` is the last result that this identity has fetched on this machine.
    pub(crate) async fn load_value_digests(&self, download: &Download) -> Result<ValueDigests> {
        let (file, result_id) = (self.locate_value_record(), compute_result_id(download));
        let record: Option<Record> = run_blocking(move || Ok(file.and_then(|file| file.load_value()))).await?;
        Ok(record.filter(|record| record.result_id == result_id).map(|record| record.digests).unwrap_or_default())
    }
}
