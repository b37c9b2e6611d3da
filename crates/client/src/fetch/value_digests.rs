//! Records a digest of the averaged values of the fetched slices that `submit` cannot compare with the manifest.
//!
//! Those are the slices with copied lanes, whose counters can change without training, and those that
//! `--output-dtype f32` has widened.

use std::sync::Arc;

use parking_lot::Mutex;
use shardfold_core::download::order::Ticket;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind, Run, VectorSpec};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::{LaneType, ResultRounding};
use shardfold_core::protocol::control::RoundSelector;
use shardfold_core::protocol::view::ResultVersion;

use super::RoundResult;
use crate::cache_file::known_results::{KnownResult, KnownResults, ValueDigests};
use crate::client::Client;
use crate::slice_hasher::{HashKind, SliceHasher, find_partition_point};
use crate::source::RangeSink;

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

/// Returns the geometry whose input is an update, and whose output is the result of a round of `kind` with `rounding`.
pub(crate) fn build_base_geometry(vector: &VectorSpec, kind: RoundKind, rounding: Option<&ResultRounding>) -> Geometry {
    let kind = if vector.is_result_widened(kind) { RoundKind::Average } else { RoundKind::Publish };
    Geometry::new(vector, kind).round_result(rounding)
}

pub(crate) fn is_widened(run: Run) -> bool {
    run.output_type.get_byte_width() > run.lane_type.get_byte_width()
}

pub(crate) fn has_averaged_lanes(geometry: &Geometry, slice: SliceIndex) -> bool {
    geometry.iterate_runs(geometry.get_slice_lanes(slice)).any(|run| run.lane_type != LaneType::Byte)
}

fn needs_value_digest(geometry: &Geometry, slice: SliceIndex) -> bool {
    let mut runs = geometry.iterate_runs(geometry.get_slice_lanes(slice));
    has_averaged_lanes(geometry, slice) && runs.any(|run| run.lane_type == LaneType::Byte || is_widened(run))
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
    /// Runs `download`, which writes `result` to its first sink, and records the digests if it succeeds. Its second sink
    /// takes the slices that `sink` has from an interrupted download.
    pub(super) async fn record_value_digests<Work: Future<Output = Result<()>>>(
        &self,
        result: &RoundResult,
        sink: Arc<dyn RangeSink>,
        download: impl FnOnce(Arc<dyn RangeSink>, Option<Arc<dyn RangeSink>>) -> Work,
    ) -> Result<()> {
        let geometry =
            build_base_geometry(&result.model.vector, result.download.kind, result.download.rounding.as_ref());
        let slices: Vec<_> = geometry.iterate_slices().filter(|&slice| needs_value_digest(&geometry, slice)).collect();
        if self.get_identity().is_operator() {
            return download(sink, None).await;
        }
        let hasher = Arc::new(ValueHasher { hasher: SliceHasher::new(geometry), slices, digests: Mutex::default() });
        match hasher.slices.is_empty() {
            true => download(sink, None).await?,
            false => download(Arc::new(HashingSink { sink, hasher: hasher.clone() }), Some(hasher.clone())).await?,
        }
        self.store_value_digests(result, &hasher).await.map(drop)
    }

    /// Returns a result of which an offer awaits a few slices. They precede the downloads of whole results.
    pub(crate) async fn find_compared_result(&self, round: RoundId, version: ResultVersion) -> Result<RoundResult> {
        let mut result = self.request_result(RoundSelector::Exactly(round), version).await?;
        result.download.ticket = Ticket { connection_count: result.download.ticket.connection_count, ..Ticket::FIRST };
        Ok(result)
    }

    /// Downloads `slices` of `round`, which are in ascending order, and records and returns their digests.
    pub(crate) async fn fetch_value_digests(
        &self,
        round: RoundId,
        version: ResultVersion,
        slices: Vec<SliceIndex>,
    ) -> Result<ValueDigests> {
        let result = self.find_compared_result(round, version).await?;
        if result.model.vector != self.get_vector().await? {
            return Err(Error::new(
                ErrorCode::LayoutMismatch,
                format!("round {round} has other slices than the model"),
            ));
        }
        let hasher = SliceHasher::new(build_base_geometry(
            &result.model.vector,
            result.download.kind,
            result.download.rounding.as_ref(),
        ));
        let hasher = Arc::new(ValueHasher { hasher, slices: slices.clone(), digests: Mutex::default() });
        self.fetch_slices(&result, slices, hasher.clone()).await?;
        self.store_value_digests(&result, &hasher).await
    }

    async fn store_value_digests(&self, result: &RoundResult, hasher: &ValueHasher) -> Result<ValueDigests> {
        let (mut known, digests) = (
            KnownResults::load_results(self.profile_id, self.get_rank()).await?,
            std::mem::take(&mut *hasher.digests.lock()),
        );
        known.add_result(KnownResult { value_digests: digests.clone(), ..KnownResult::new(&result.download) });
        known.store_results(self.profile_id, self.get_rank()).await?;
        Ok(digests)
    }
}
