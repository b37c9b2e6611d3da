//! Fetching a committed round: the manifest, then every slice from any holder, each verified with BLAKE3.

mod holders;
mod read;
mod stream;
mod transfer;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::{LaneType, Layout};
use shardfold_core::protocol::control::{ReaderId, Request, Response, RoundSelector};
use shardfold_core::protocol::view::Download;

use self::holders::Holders;
use self::transfer::Transfer;
use crate::client::{Client, expect_response};
use crate::files::StagedOutput;
use crate::parallel::{map_parallel, run_blocking};
use crate::progress::{Phase, Progress};
use crate::source::{RangeSink, RangeSource};

const READ_BACK_BYTES: usize = 1 << 20;

#[derive(Clone, Default)]
pub struct FetchOptions {
    /// Bytes per second, over all connections.
    pub max_rate: Option<u64>,
    pub progress: Progress,
}

/// A committed round.
#[derive(Clone)]
pub struct RoundResult {
    pub round: RoundId,
    /// The result's dtypes and byte counts, which `--output-dtype f32` makes differ from the model's.
    pub layout: Arc<Layout>,
    pub byte_count: u64,
    pub download: Download,
    reader: ReaderId,
}

impl Client {
    /// Returns the selected round and delays its deletion. It waits, without a limit, only for `RoundSelector::After`.
    pub async fn find_result(&self, selector: RoundSelector) -> Result<RoundResult> {
        let mut layout = self.get_layout().await?;
        let reader = rand::random();
        let download = self.get_download(selector, reader).await?;
        if self.get_vector().await?.is_output_f32 && download.kind == RoundKind::Average {
            layout = Arc::new(widen_layout(&layout));
        }
        Ok(RoundResult { round: download.name.round, byte_count: layout.count_bytes(), layout, download, reader })
    }

    /// Fails if `fetch_to_path` would refuse `output` for any round. Call it before a long wait in `find_result`.
    pub async fn check_output(&self, output: &Path) -> Result<()> {
        let (path, mut layout) = (output.to_owned(), self.get_layout().await?);
        if self.get_vector().await?.is_output_f32 {
            layout = Arc::new(widen_layout(&layout));
        }
        run_blocking(move || StagedOutput::check_path(&path, &layout)).await
    }

    /// Writes `result` in the format that the name of `output` selects. It appears only when whole, verified and synced.
    ///
    /// After a cancellation, a kill or an `Unavailable` error, the same call resumes from a hidden staging directory.
    pub async fn fetch_to_path(&self, result: &RoundResult, output: &Path, options: &FetchOptions) -> Result<()> {
        let slice_digests: Vec<&[u8]> = result.download.slices.iter().map(|slice| &slice.digest.0[..]).collect();
        let content_id = Digest::hash_parts(&[&result.download.layout_id.0, &slice_digests.concat()]);
        let (path, layout) = (output.to_owned(), result.layout.clone());
        let staged = Arc::new(run_blocking(move || StagedOutput::open(&path, &layout, content_id)).await?);
        let mut outcome = self.download_slices(result, staged.clone(), Some(staged.clone()), options).await;
        run_blocking(move || {
            outcome = outcome.and_then(|()| staged.commit());
            if outcome.as_ref().is_err_and(|error| !error.code.is_retryable()) {
                staged.discard();
            }
            outcome
        })
        .await?;
        options.progress.set_phase(Phase::Finished);
        Ok(())
    }

    /// Writes `result` to `sink`, whose content is valid only after the call succeeds.
    pub async fn fetch_to_sink(
        &self,
        result: &RoundResult,
        sink: Arc<dyn RangeSink>,
        options: &FetchOptions,
    ) -> Result<()> {
        self.download_slices(result, sink, None, options).await?;
        options.progress.set_phase(Phase::Finished);
        Ok(())
    }

    pub(crate) async fn get_download(&self, selector: RoundSelector, reader: ReaderId) -> Result<Download> {
        let response =
            self.poll_until(Request::GetDownload { selector, reader }, |response| *response != Response::Pending);
        let download = expect_response!(response.await?, Response::Download(download) => download)?;
        let vector = self.get_vector().await?;
        if download.layout_id != vector.layout_id || download.slices.len() != vector.slice_count as usize {
            let message = format!("round {} has another layout than the cluster's model", download.name.round);
            return Err(Error::new(ErrorCode::LayoutMismatch, message));
        }
        Ok(download)
    }

    /// Lets retention delete `round` now. If the call fails, the reader's pin expires by itself.
    pub(crate) async fn release_download(&self, round: RoundId, reader: ReaderId) {
        if let Err(error) = self.control.call(&Request::ReleaseDownload { round, reader }, Duration::ZERO).await {
            tracing::debug!("cannot release round {round}: {error}");
        }
    }

    async fn download_slices(
        &self,
        result: &RoundResult,
        sink: Arc<dyn RangeSink>,
        staged: Option<Arc<StagedOutput>>,
        options: &FetchOptions,
    ) -> Result<()> {
        options.progress.set_total_bytes(result.byte_count);
        let geometry = Arc::new(Geometry::new(&*self.get_vector().await?, result.download.kind));
        let holders = Arc::new(Holders::new(self.clone(), result.download.clone()));
        let downloading = async {
            let mut slices: Vec<_> = geometry.iterate_slices().filter(|&slice| self.is_own_slice(slice)).collect();
            if let Some(staged) = &staged {
                options.progress.set_phase(Phase::Checking);
                let intact_slices = find_intact_slices(staged.clone(), geometry.clone(), &result.download).await?;
                slices.retain(|slice| intact_slices.binary_search(slice).is_err());
            }
            options.progress.set_phase(Phase::Transferring);
            let transfer = Transfer::new(holders.clone(), geometry.clone(), sink, staged.clone(), options);
            #[cfg(feature = "failpoints")]
            if fail::eval("bug-torn-read", |_| ()).is_some() {
                return transfer.download_torn(self, slices).await;
            }
            transfer.download_slices(slices).await
        };
        let outcome = tokio::select! {
            outcome = downloading => outcome,
            error = holders.refresh_locations(result.reader) => Err(error),
        };
        self.release_download(result.round, result.reader).await;
        outcome
    }
}

/// Returns the slices of an interrupted fetch whose staged bytes match the manifest, in ascending order.
async fn find_intact_slices(
    staged: Arc<StagedOutput>,
    geometry: Arc<Geometry>,
    download: &Download,
) -> Result<Vec<SliceIndex>> {
    let get_digest = |&slice: &SliceIndex| Some((slice, download.slices.get(slice.0 as usize)?.digest));
    let candidates = staged.resumable_slices.iter().filter_map(get_digest).collect();
    let checked = map_parallel(candidates, move |&(slice, expected_digest), worker| {
        let range = geometry.get_output_range(geometry.get_slice_lanes(slice));
        let mut hasher = blake3::Hasher::new();
        for offset in range.clone().step_by(READ_BACK_BYTES) {
            worker.check_cancellation()?;
            worker.buffer.resize(get_length(&(offset..range.end)).min(READ_BACK_BYTES), 0);
            staged.read_range(offset, &mut worker.buffer)?;
            hasher.update(&worker.buffer);
        }
        Ok((Digest::from(hasher.finalize()) == expected_digest).then_some(slice))
    });
    Ok(checked.await?.into_iter().flatten().collect())
}

/// Returns the layout of a result under `--output-dtype f32`.
fn widen_layout(layout: &Layout) -> Layout {
    let mut widened = layout.clone();
    for tensor in widened.tensors.iter_mut().filter(|tensor| tensor.lane_type != LaneType::Byte) {
        tensor.byte_count = tensor.get_lane_count() * 4;
        (tensor.dtype, tensor.lane_type) = ("F32".into(), LaneType::F32);
    }
    widened
}
