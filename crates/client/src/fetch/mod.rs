//! Fetching a committed round: the manifest, then every slice from any holder, each verified with BLAKE3.

mod cache_reader;
mod caches;
pub(crate) mod channel;
mod decoding;
mod holders;
mod local;
mod model_files;
mod rate;
mod receiver;
mod scheduler;
mod shared_memory;
mod slices;
mod stream;
mod transfer;
mod value_digests;

use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::{LaneType, Layout};
use shardfold_core::model::Model;
use shardfold_core::protocol::control::{ReaderId, Request, Response, RoundSelector};
use shardfold_core::protocol::download::{DownloadReport, Locations};
use shardfold_core::protocol::view::{Download, ResultVersion};

pub(crate) use self::local::LocalCopy;
use self::local::{has_layout, open_reference};
pub(crate) use self::transfer::get_key;
use self::transfer::{Destination, PIN_RENEWAL_INTERVAL, Transfer};
pub(crate) use self::value_digests::{build_base_geometry, has_averaged_lanes, is_widened};
use crate::client::{Client, expect_response};
use crate::files::{
    FileMode, FileReport, FileUpdate, StagedOutput, bind_targets, check_replaced_tensors, is_directory_output,
    is_flat_output, lock_output,
};
use crate::model::append_frozen_tensors;
use crate::parallel::run_blocking;
use crate::progress::{Phase, Progress};
use crate::ranks::WritableTensor;
use crate::source::{MemoryTensor, RangeSink, RangeSource, Update};
use crate::widening::{Widening, has_rounded_dtypes};

#[derive(Clone, Default)]
pub struct FetchOptions {
    /// Bytes per second after compression, over all connections.
    pub max_rate: Option<u64>,
    pub progress: Progress,
    /// A result that the reader has. The previous round makes the download smaller, the same round makes it
    /// unnecessary, and other values do no harm. The default of `fetch_to_path` is the output that it replaces.
    pub reference: Option<Update>,
    pub is_uncompressed: bool,
    /// The URL of an HTTP cache to try before the operator's, or `none` for no cache. The default is `SHARDFOLD_CACHE`.
    pub cache: Option<String>,
    /// Applies if the output is a directory.
    pub file_mode: FileMode,
}

/// What a fetch has to write.
struct FetchPlan {
    geometry: Arc<Geometry>,
    slices: Vec<SliceIndex>,
    reference: Option<Arc<dyn RangeSource>>,
    /// Those of `slices` that the reference already has.
    current_slices: Vec<SliceIndex>,
    /// Reads the staged slices of an interrupted download.
    resumed_source: Option<Arc<dyn RangeSource>>,
    /// Receives them while they are verified.
    resumed_sink: Option<Arc<dyn RangeSink>>,
}

/// A committed round.
#[derive(Clone)]
pub struct RoundResult {
    pub round: RoundId,
    /// The result's dtypes and byte counts, which `--output-dtype f32` and `--result-dtype bf16` make differ from the model's.
    pub layout: Arc<Layout>,
    pub byte_count: u64,
    pub download: Download,
    pub(crate) reader: ReaderId,
    pub(crate) model: Model,
    /// Without the slice of the model's files.
    pub(crate) geometry: Arc<Geometry>,
}

impl RoundResult {
    fn new(download: Download, reader: ReaderId, model: Model, has_frozen: bool) -> Self {
        let fetched = Model { frozen: model.frozen.clone().filter(|_| has_frozen), files: None, ..model.clone() }
            .apply_result_dtypes(download.kind);
        let geometry = Arc::new(fetched.build_full_geometry(download.kind).round_result(download.rounding.as_ref()));
        let layout = fetched.build_full_layout();
        let layout = if download.rounding.is_some() { layout.round_tensors().into() } else { layout };
        Self { round: download.name.round, byte_count: layout.count_bytes(), layout, download, reader, model, geometry }
    }

    /// Identifies the frozen tensors and their values. It also depends on their slices, but not on the other tensors'.
    pub fn compute_frozen_digest(&self) -> Digest {
        let layout_id = self.model.frozen.as_ref().map(|frozen| frozen.layout.compute_id()).unwrap_or_default();
        let slices =
            self.download.slices[..self.count_tensor_slices()].iter().skip(self.model.vector.slice_count as usize);
        let slice_digests: Vec<u8> = slices.flat_map(|slice| slice.digest.0).collect();
        Digest::hash_parts(&[&layout_id.0, &slice_digests])
    }

    /// Counts the slices of the manifest that precede the model's files.
    pub(crate) fn count_tensor_slices(&self) -> usize {
        self.download.slices.len() - usize::from(self.has_files())
    }

    pub(crate) fn build_geometry_with_files(&self) -> Geometry {
        self.model.build_full_geometry(self.download.kind).round_result(self.download.rounding.as_ref())
    }

    pub fn has_files(&self) -> bool {
        self.model.files.is_some()
    }

    /// Leaves the model's frozen tensors out of the download.
    pub fn skip_frozen_tensors(self) -> Self {
        Self::new(self.download, self.reader, self.model, false)
    }

    /// Returns the sink that overwrites `targets`. Those of skipped frozen tensors stay as they are.
    pub fn bind_targets(&self, targets: Vec<WritableTensor>) -> Result<Arc<dyn RangeSink>> {
        let (layout, widening) = self.build_target_layout(targets.iter().map(|(tensor, _)| tensor));
        let sink = bind_targets(targets, &layout)?;
        Ok(widening.map_or(sink.clone(), |widening| widening.wrap_sink(sink)))
    }

    /// Returns `layout` with F32 for the tensors that the round has rounded to BF16.
    pub fn build_unrounded_layout(&self) -> Arc<Layout> {
        let mut layout = self.layout.clone();
        if self.download.rounding.is_some() {
            let tensors = &self.model.layout.tensors;
            Arc::make_mut(&mut layout).tensors[..tensors.len()].clone_from_slice(tensors);
        }
        layout
    }

    /// Returns the layout of local tensors with the `given` names and dtypes, and its mapping if it is not the result's.
    fn select_local_layout<'a>(
        &self,
        given: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> (Arc<Layout>, Option<Arc<Widening>>) {
        let unrounded = self.build_unrounded_layout();
        match self.download.rounding.is_none() || has_rounded_dtypes(&unrounded, given) {
            true => (self.layout.clone(), None),
            false => (unrounded, Some(Widening::new(&self.geometry))),
        }
    }

    /// Fails if the result has averaged tensors, and all of them have 16 bits.
    fn check_f32_tensors(&self) -> Result<()> {
        let lane_types: HashSet<_> = self.layout.tensors.iter().map(|tensor| tensor.lane_type).collect();
        if lane_types.contains(&LaneType::F32) || lane_types.iter().all(|&lane_type| lane_type == LaneType::Byte) {
            return Ok(());
        }
        let message = format!(
            "dtype is f32, but round {} has only the 16-bit tensors of its model; a cluster with --output-dtype f32 \
             serves their unrounded averages",
            self.round
        );
        Err(Error::new(ErrorCode::InvalidArgument, message))
    }

    fn is_skipping_frozen(&self) -> bool {
        self.layout.tensors.len() == self.model.layout.tensors.len()
    }

    fn build_target_layout<'a>(
        &self,
        targets: impl Iterator<Item = &'a MemoryTensor> + Clone,
    ) -> (Layout, Option<Arc<Widening>>) {
        let (layout, widening) =
            self.select_local_layout(targets.clone().map(|tensor| (&*tensor.name, &*tensor.dtype)));
        let names = targets.filter(|_| self.is_skipping_frozen()).map(|tensor| tensor.name.as_str()).collect();
        (append_frozen_tensors(&layout, &self.model, names, &Default::default()), widening)
    }
}

impl Client {
    /// Returns the selected round and delays its deletion. It waits, without a limit, only for `RoundSelector::After`.
    pub async fn find_result(&self, selector: RoundSelector) -> Result<RoundResult> {
        self.request_result(selector, ResultVersion::Served).await
    }

    /// Like `find_result`, for either result of a round with a `ResultDtype`. `Unrounded` is what users select as F32, so it
    /// fails for a model of 16-bit tensors.
    pub async fn find_result_version(&self, selector: RoundSelector, version: ResultVersion) -> Result<RoundResult> {
        let result = self.request_result(selector, version).await?;
        if version == ResultVersion::Unrounded
            && let Err(error) = result.check_f32_tensors()
        {
            self.release_download(result.round, result.reader, None).await;
            return Err(error);
        }
        Ok(result)
    }

    pub(crate) async fn request_result(&self, selector: RoundSelector, version: ResultVersion) -> Result<RoundResult> {
        let reader = rand::random();
        let download = self.get_download(selector, version, reader).await?;
        // A large tensor list waits for its turn at the leader.
        let model =
            self.renew_pin_during(&download, reader, self.select_model(download.name.round).get_model()).await?;
        let result = RoundResult::new(download, reader, model, true);
        let Download { layout_id, ref slices, .. } = result.download;
        let slice_count = result.model.vector.slice_count + result.model.count_frozen_slices();
        if layout_id != result.model.vector.layout_id || slices.len() != slice_count as usize {
            let message = format!("the manifest of round {} does not match its model", result.round);
            return Err(Error::new(ErrorCode::LayoutMismatch, message));
        }
        Ok(result)
    }

    /// Like `find_result_version`. After `Expired`, it removes what an interrupted `fetch_to_path` staged of a deleted round.
    pub async fn find_result_for_output(
        &self,
        selector: RoundSelector,
        version: ResultVersion,
        output: &Path,
    ) -> Result<RoundResult> {
        let result = self.find_result_version(selector, version).await;
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::Expired)
            && let Err(error) = self.discard_expired_staging(output).await
        {
            tracing::debug!("keeping the staged files: {error}");
        }
        result
    }

    async fn discard_expired_staging(&self, output: &Path) -> Result<()> {
        let path = output.to_owned();
        let (round, path) = run_blocking(move || Ok((StagedOutput::read_staged_round(&path), path))).await?;
        let Some(round) = round else { return Ok(()) };
        match self.get_round(round).await {
            Ok(view) if !view.is_deleted => Ok(()),
            Err(error) if error.code != ErrorCode::Expired => Err(error),
            _ => run_blocking(move || StagedOutput::discard_abandoned(&path, round)).await,
        }
    }

    /// Fails if `fetch_to_path` would refuse `output` for any round. Call it before a long wait in `find_result`.
    pub async fn check_output(&self, output: &Path, should_skip_frozen: bool) -> Result<()> {
        let (path, mut model) = (output.to_owned(), self.get_model().await?.apply_result_dtypes(RoundKind::Average));
        let skipped = model.frozen.take_if(|_| should_skip_frozen);
        run_blocking(move || {
            let layout = model.build_full_layout();
            StagedOutput::check_path(&path, &layout)?;
            check_replaced_tensors(&path, &layout, skipped.as_ref().map(|frozen| &*frozen.layout))
        })
        .await
    }

    /// Writes `result` in the format that the name of `output` selects. It appears only when whole, verified and synced.
    /// A directory also gets the model's files.
    ///
    /// After a cancellation, a kill or an `Unavailable` error, the same call resumes from a hidden staging directory.
    pub async fn fetch_to_path(
        &self,
        result: &RoundResult,
        output: &Path,
        options: &FetchOptions,
    ) -> Result<FileReport> {
        self.select_model(result.round).check_reference(options.reference.as_ref()).await?;
        let slices = &result.download.slices[..result.geometry.slice_count as usize];
        let slice_digests: Vec<&[u8]> = slices.iter().map(|slice| &slice.digest.0[..]).collect();
        let content_id = Digest::hash_parts(&[&result.download.layout_id.0, &slice_digests.concat()]);
        // A flat vector has no BF16.
        let (layout, widening) = match is_flat_output(output) {
            true => result.select_local_layout(std::iter::empty()),
            false => (result.layout.clone(), None),
        };
        let (path, output_layout, round) = (output.to_owned(), layout.clone(), result.round);
        let skipped = result.model.frozen.clone().filter(|_| result.is_skipping_frozen());
        let output_lock = lock_output(output).await;
        let check_tensors = {
            let (path, layout) = (path.clone(), layout.clone());
            move || check_replaced_tensors(&path, &layout, skipped.as_ref().map(|frozen| &*frozen.layout))
        };
        run_blocking(check_tensors.clone()).await?;
        let model_files = match is_directory_output(output) {
            true => self.prepare_files(result, output, options).await?,
            false => FileUpdate::default(),
        };
        let open_output = move || {
            let mut staged = StagedOutput::open(&path, &layout, round, content_id, &model_files)?;
            staged.output_lock = Some(output_lock);
            Ok((Arc::new(staged), model_files))
        };
        let (staged, model_files) = run_blocking(open_output).await?;
        let writing = async {
            let plan = self.plan_fetch(result, options, Some(output)).await?;
            let path = output.to_owned();
            if options.reference.is_none()
                && plan.current_slices == plan.slices
                && run_blocking(move || Ok(has_layout(&path, &output_layout))).await?
            {
                self.release_download(result.round, result.reader, None).await;
                return Ok(false);
            }
            let (sink, source): (Arc<dyn RangeSink>, Arc<dyn RangeSource>) = match widening {
                Some(widening) => (widening.wrap_sink(staged.clone()), widening.wrap_source(staged.clone())),
                None => (staged.clone(), staged.clone()),
            };
            let download = |sink, resumed_sink| {
                let plan = FetchPlan { resumed_source: Some(source), resumed_sink, ..plan };
                self.download_slices(result, plan, sink, Some(staged.clone()), options)
            };
            self.record_value_digests(result, sink, download).await.map(|()| true)
        };
        let is_written = writing.await;
        let cancellation = tokio_util::sync::CancellationToken::new();
        let _cancel_on_drop = cancellation.clone().drop_guard();
        let report = run_blocking(move || {
            let is_current = is_written == Ok(false);
            // The caller may have saved other tensors during the download.
            let commit_output = || check_tensors().and_then(|()| staged.commit(&model_files, &cancellation));
            let outcome =
                is_written.and_then(
                    |is_written| if is_written { commit_output() } else { staged.write_model_files(&model_files) },
                );
            if is_current || outcome.as_ref().is_err_and(|error| !error.code.is_retryable()) {
                staged.discard();
            }
            outcome
        })
        .await?;
        self.record_fetch(result.round, result.byte_count, output).await;
        options.progress.set_phase(Phase::Finished);
        Ok(report)
    }

    /// Writes `result` to `sink`, whose content is valid only after the call succeeds.
    pub async fn fetch_to_sink(
        &self,
        result: &RoundResult,
        sink: Arc<dyn RangeSink>,
        options: &FetchOptions,
    ) -> Result<()> {
        self.select_model(result.round).check_reference(options.reference.as_ref()).await?;
        let plan = self.plan_fetch(result, options, None).await?;
        self.record_value_digests(result, sink, |sink, _| self.download_slices(result, plan, sink, None, options))
            .await?;
        options.progress.set_phase(Phase::Finished);
        Ok(())
    }

    /// Like `fetch_to_sink`, for only `slices` and without the other ranks.
    pub(crate) async fn fetch_slices(
        &self,
        result: &RoundResult,
        slices: Vec<SliceIndex>,
        sink: Arc<dyn RangeSink>,
    ) -> Result<()> {
        let plan = FetchPlan {
            geometry: result.geometry.clone(),
            slices,
            reference: None,
            current_slices: Vec::new(),
            resumed_source: None,
            resumed_sink: None,
        };
        self.download_slices(result, plan, sink, None, &FetchOptions::default()).await
    }

    pub(crate) async fn get_download(
        &self,
        selector: RoundSelector,
        version: ResultVersion,
        reader: ReaderId,
    ) -> Result<Download> {
        let request = Request::GetDownload { selector, reader, version: Some(version) };
        let response = self.poll_until(request, |response| *response != Response::Pending);
        expect_response!(response.await?, Response::Download(download) => *download)
    }

    /// Renews the pin of `reader`, and returns `download` with the current locations.
    pub(crate) async fn refresh_download(&self, download: &Download, reader: ReaderId) -> Result<Download> {
        self.get_download(RoundSelector::Exactly(download.name.round), download.get_version(), reader).await
    }

    /// Renews the pin of `reader`, and returns the current locations if their hash is not `known_hash`. Unless `is_urgent`,
    /// a busy leader withholds them.
    async fn renew_download(
        &self,
        download: &Download,
        reader: ReaderId,
        known_hash: u64,
        is_urgent: bool,
    ) -> Result<Option<Arc<Locations>>> {
        let request = Request::RenewDownload { name: download.name, reader, known_hash, is_urgent };
        match self.poll_until(request, |response| *response != Response::Pending).await {
            Ok(Response::Done) => Ok(None),
            Ok(response) => expect_response!(response, Response::Locations(locations) => Some(locations)),
            // A coordinator before 0.8.0 renews only with the whole manifest.
            Err(error) if error.code == ErrorCode::UpgradeRequired => {
                let current = self.refresh_download(download, reader).await?;
                current.check_name(download.name).map(|()| Some(Arc::new(Locations::from(&current))))
            }
            Err(error) => Err(error),
        }
    }

    /// Lets retention delete `round` now. If the call fails, the reader's pin expires by itself.
    pub(crate) async fn release_download(&self, round: RoundId, reader: ReaderId, report: Option<DownloadReport>) {
        if let Err(error) = self.control.call(&Request::ReleaseDownload { round, reader, report }, Duration::ZERO).await
        {
            tracing::debug!("cannot release round {round}: {error}");
        }
    }

    /// Keeps `result` from deletion during `work`. A transfer does that itself.
    pub(crate) async fn run_pinned<T>(&self, result: &RoundResult, work: impl Future<Output = T>) -> T {
        self.renew_pin_during(&result.download, result.reader, work).await
    }

    async fn renew_pin_during<T>(&self, download: &Download, reader: ReaderId, work: impl Future<Output = T>) -> T {
        let renewing = async {
            let mut known_hash = Locations::from(download).compute_hash();
            loop {
                tokio::time::sleep(PIN_RENEWAL_INTERVAL).await;
                if let Ok(Some(locations)) = self.renew_download(download, reader, known_hash, false).await {
                    known_hash = locations.compute_hash();
                }
            }
        };
        tokio::select! {
            output = work => output,
            output = renewing => output,
        }
    }

    async fn plan_fetch(
        &self,
        result: &RoundResult,
        options: &FetchOptions,
        output: Option<&Path>,
    ) -> Result<FetchPlan> {
        options.progress.set_total_bytes(result.byte_count);
        let geometry = result.geometry.clone();
        let slices: Vec<_> = geometry.iterate_slices().filter(|&slice| self.is_own_slice(slice)).collect();
        let (mut reference, output) = (options.reference.clone(), output.map(Path::to_owned));
        if let (Some(Update::Tensors(tensors)), Some(frozen)) = (&mut reference, &result.model.frozen)
            && geometry.slice_count == result.model.vector.slice_count
        {
            let skipped_names: BTreeSet<_> = frozen.layout.tensors.iter().map(|tensor| &tensor.name).collect();
            tensors.retain(|tensor| !skipped_names.contains(&tensor.name));
        }
        if reference.is_some() || output.is_some() {
            options.progress.set_phase(Phase::Checking);
        }
        let owned_result = result.clone();
        let reference = run_blocking(move || match reference {
            Some(reference) => Ok(open_reference(reference, &owned_result)
                .inspect_err(|error| tracing::warn!("downloading without the reference: {error}"))
                .ok()),
            None => Ok(output.and_then(|path| open_reference(Update::Path(path), &owned_result).ok())),
        });
        let (reference, mut current_slices) = (reference.await?, Vec::new());
        if let Some(source) = reference.clone() {
            let copy = LocalCopy { source, geometry: &geometry, download: &result.download };
            // The frozen tensors of any earlier round are current.
            let (updated, frozen) =
                slices.split_at(slices.partition_point(|slice| slice.0 < result.model.vector.slice_count));
            for group in [updated, frozen] {
                current_slices.extend(self.run_pinned(result, copy.find_current_slices(group)).await?);
            }
        }
        Ok(FetchPlan { geometry, slices, reference, current_slices, resumed_source: None, resumed_sink: None })
    }

    async fn download_slices(
        &self,
        result: &RoundResult,
        plan: FetchPlan,
        sink: Arc<dyn RangeSink>,
        staged: Option<Arc<StagedOutput>>,
        options: &FetchOptions,
    ) -> Result<()> {
        let FetchPlan { geometry, mut slices, reference, current_slices, resumed_source, resumed_sink } = plan;
        let (download, mut report) = (&result.download, None);
        let downloading = async {
            let open_copy = |source| LocalCopy { source, geometry: &geometry, download };
            let mut intact_slices = BTreeSet::new();
            if let Some(source) = reference.clone() {
                intact_slices.extend(
                    self.run_pinned(result, open_copy(source).find_intact_slices(&current_slices, Some(sink.clone())))
                        .await?,
                );
            }
            if let Some((staged, source)) = staged.as_ref().zip(resumed_source) {
                let resumable = Vec::from_iter(staged.resumable_slices.iter().copied());
                intact_slices.extend(
                    self.run_pinned(result, open_copy(source).find_intact_slices(&resumable, resumed_sink)).await?,
                );
            }
            slices.retain(|slice| !intact_slices.contains(slice));
            options.progress.set_phase(Phase::Transferring);
            let destination = Destination { sink, staged, reference };
            let create_transfer = |download: &Download, slices: &[SliceIndex]| {
                Transfer::new(self, download, geometry.clone(), slices, destination.clone(), options)
            };
            #[cfg(feature = "failpoints")]
            if let Some(previous) = download.previous.filter(|_| fail::eval("bug-torn-read", |_| ()).is_some()) {
                // The planted bug: odd slices come from the previous round, and are checked against its manifest.
                let odd_slices: Vec<_> = slices.extract_if(.., |slice| slice.0 % 2 == 1).collect();
                let earlier = self
                    .get_download(RoundSelector::Exactly(previous.round), download.get_version(), result.reader)
                    .await?;
                create_transfer(&earlier, &odd_slices).download_slices(result.reader, options.cache.as_deref()).await?;
            }
            let transfer = create_transfer(download, &slices);
            let outcome = transfer.download_slices(result.reader, options.cache.as_deref()).await;
            report = Some(transfer.build_report());
            outcome
        };
        let outcome = downloading.await;
        self.release_download(result.round, result.reader, report).await;
        outcome
    }
}
