//! Publishing a file as a round, which can also change the model.

mod file_change;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec};
use shardfold_core::ids::RoundId;
use shardfold_core::layout::{LaneType, Layout, TensorSpec};
use shardfold_core::model::{FrozenTensors, MAX_SLICE_COUNT, Model, ModelName, choose_slice_count};
use shardfold_core::protocol::control::{Request, RoundChange};
use shardfold_core::protocol::view::{Download, NodeState, NodeStatus};
use shardfold_core::settings::NodeRole;
use shardfold_core::update_kind::ResultDtype;

use self::file_change::FileChange;
use super::metadata::{check_metadata, has_metadata_header};
use super::prepare::ScanOptions;
use super::{Receipt, SubmitOptions};
use crate::archive::{ArchiveImport, open_sidecar};
use crate::client::Client;
use crate::fetch::LocalCopy;
use crate::files::{TensorSet, check_latest_save};
use crate::model::{bind_published_tensors, build_update_layout, open_tensors};
use crate::parallel::run_blocking;
use crate::source::{RangeSource, Update};
use crate::stored_object::Sidecar;
use crate::widening::has_rounded_dtypes;

/// The metadata of the frozen layout, which no output repeats, has this value for each name that `--copy` has matched.
const COPIED_MARKER: &str = "copied";
const NODE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// How a publish changes the model. The default changes nothing.
#[derive(Clone, Debug, Default, serde::Deserialize)]
pub struct ModelChange {
    /// The published tensors replace the model's. `copy_globs` and `freeze_globs` imply this.
    pub is_new_layout: bool,
    /// Without any, the tensors that were copied remain so.
    pub copy_globs: Vec<String>,
    pub freeze_globs: Vec<String>,
    /// A new layout gets the default for the current aggregators unless this is set.
    pub slice_count: Option<u32>,
    /// The number of ranks that saved a `torch.distributed.checkpoint` directory.
    pub rank_count: Option<u32>,
    /// Ignores the optimizer state beside an archived file, which otherwise commits as a second round.
    #[serde(default)]
    pub should_skip_optimizer_state: bool,
    /// Keeps the model's metadata if the file's differs, which otherwise needs a new layout.
    #[serde(default)]
    pub should_ignore_metadata: bool,
    /// Entries to add to the metadata of the model.
    #[serde(default)]
    pub metadata: BTreeMap<String, String>,
    /// Replaces the model's files by these files, and by the libraries' files in these directories. `None` takes those
    /// beside an archived file, or else keeps the model's.
    #[serde(default)]
    pub file_paths: Option<Vec<PathBuf>>,
    /// Keeps the model's files, whichever the published tensors come with.
    #[serde(default)]
    pub should_keep_files: bool,
}

struct Publication {
    source: Arc<dyn RangeSource>,
    kind: RoundKind,
    /// The model that the round introduces.
    new_model: Option<Model>,
    /// What sites got of an archived result.
    result_dtype: ResultDtype,
}

impl Client {
    /// Commits `update`, bit for bit, as the next round.
    pub async fn publish(&self, update: Update, options: &SubmitOptions) -> Result<Receipt> {
        self.publish_model(update, ModelChange::default(), options).await
    }

    /// Like `publish`. The changed model applies from this round on, if it commits.
    pub async fn publish_model(
        &self,
        update: Update,
        mut change: ModelChange,
        options: &SubmitOptions,
    ) -> Result<Receipt> {
        if let Update::Path(path) = &update {
            let path = path.clone();
            run_blocking(move || check_latest_save(&path)).await?;
        }
        let (mut state, mut omitted_files) = (None, Vec::new());
        let (name, current) = self.get_named_model().await?;
        let Publication { source, kind, new_model, result_dtype } = match update {
            Update::Source(source) => {
                Publication { source, kind: RoundKind::Publish, new_model: None, result_dtype: ResultDtype::F32 }
            }
            update => {
                change.should_ignore_metadata |= !has_metadata_header(&update);
                let tensors = open_tensors(update.clone()).await?;
                if !change.should_skip_optimizer_state {
                    state = open_sidecar(&update, &tensors, Sidecar::OptimizerState).await?;
                }
                let files;
                (files, omitted_files) = self.select_file_change(&update, &tensors, &change, &current).await?;
                self.bind_publication(tensors, change, files, &current).await?
            }
        };
        let (geometry, layout_id) = match &new_model {
            Some(model) => (model.build_full_geometry(kind), model.vector.layout_id),
            None => (Geometry::new(&current.vector, kind), current.vector.layout_id),
        };
        let model = new_model.as_ref().unwrap_or(&current);
        let import = ArchiveImport::prepare(self, state, result_dtype, model, &geometry, source.clone()).await?;
        let new_layout = new_model.as_ref().map(|model| model.layout.clone());
        let scan_options = ScanOptions { weight: 1, new_layout, comparison: None };
        let prepared = self.prepare_geometry(source, geometry, layout_id, scan_options, &options.progress).await?;
        let request_id = self.generate_request_id().await?;
        let is_f32 = kind == RoundKind::PublishF32;
        let request = new_model.map_or(Request::OpenPublish { request_id, is_f32 }, |model| Request::ChangeModel {
            request_id,
            model,
            is_f32,
            may_remove_files: true,
        });
        let round = self.call_for_round(request).await?.round;
        let submitting = async {
            self.check_unchanged_model(round, name).await?;
            if import.is_some() {
                self.announce_optimizer_state(round).await?;
            }
            self.submit_prepared(round, &prepared, options).await
        };
        let result = submitting.await;
        if result.as_ref().is_err_and(|error| !error.code.is_retryable())
            && let Err(error) = self.change_round(round, RoundChange::Abort).await
        {
            tracing::warn!("cannot abort round {round} after its publish failed: {error}");
        }
        let receipt = Receipt { omitted_files, ..result? };
        let Some(import) = import else { return Ok(receipt) };
        Ok(Receipt {
            round: import.commit_round(self, receipt.round).await?,
            has_optimizer_state: import.has_state(),
            ..receipt
        })
    }

    /// Extends the `error` of matching `update` to the model if it has the dtypes of a result, which a publish accepts.
    pub(super) async fn explain_widened_update(&self, update: Update, error: Error) -> Error {
        if error.code == ErrorCode::LayoutMismatch
            && let (Ok(tensors), Ok(model)) = (open_tensors(update).await, self.get_model().await)
            && choose_round_kind(&tensors.describe_tensors(), &model) == RoundKind::PublishF32
        {
            let advice = "--output-dtype f32 widens only results; for F32 updates, the operator must publish an F32 \
                          file with `model publish FILE --new-layout`";
            return Error::new(error.code, format!("{error}. {advice}"));
        }
        error
    }

    /// Fails if another publish changed the model before `round` opened. None can while it is live.
    async fn check_unchanged_model(&self, round: RoundId, expected: ModelName) -> Result<()> {
        let (actual, _) = self.get_model_header().await?;
        if actual == expected || actual.origin == round {
            return Ok(());
        }
        let message =
            format!("round {} changed the model while this publish read its tensors; publish again", actual.origin);
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Keeps an optimizer from continuing `round`, whose state or rounding only the next round has.
    async fn announce_optimizer_state(&self, round: RoundId) -> Result<()> {
        match self.change_round(round, RoundChange::MarkStateMissing).await {
            Err(error) if error.code != ErrorCode::UpgradeRequired => Err(error),
            _ => Ok(()),
        }
    }

    /// A file with other values in the frozen tensors introduces the same model again, so that they are published too.
    async fn bind_publication(
        &self,
        mut tensors: TensorSet,
        change: ModelChange,
        files: FileChange,
        current: &Model,
    ) -> Result<Publication> {
        if let Some(count) = change.slice_count.filter(|count| !(1..=MAX_SLICE_COUNT).contains(count)) {
            let message = format!("slices={count}, but must be from 1 to {MAX_SLICE_COUNT}");
            return Err(Error::new(ErrorCode::InvalidArgument, message));
        }
        let (mut model, mut slice_count) = (current.clone(), change.slice_count);
        let is_new_layout = change.is_new_layout || !change.copy_globs.is_empty() || !change.freeze_globs.is_empty();
        if is_new_layout || change.rank_count.is_some() {
            tensors.check_completeness(change.rank_count, Some(&model.build_full_layout()))?;
        }
        if is_new_layout {
            let nodes = self.get_directory().await?.0;
            let aggregator_count = nodes.iter().filter(|node| node.role == NodeRole::Aggregator).count() as u32;
            let (layout, frozen) = build_layouts(&tensors, &change, current)?;
            slice_count.get_or_insert(choose_slice_count(&layout, aggregator_count));
            let frozen_count = frozen.count_bytes().min(choose_slice_count(&frozen, aggregator_count).into()) as u32;
            model.frozen =
                (frozen_count > 0).then(|| FrozenTensors { layout: frozen.into(), slice_count: frozen_count });
            model.layout = layout.into();
        }
        if !change.metadata.is_empty() {
            Arc::make_mut(&mut model.layout).metadata.extend(change.metadata.clone());
        }
        if let Some(slice_count) = slice_count {
            let VectorSpec { block_lane_count, is_output_f32, .. } = *model.vector;
            let vector = VectorSpec::new(&model.layout, slice_count, 0, is_output_f32);
            model.vector = Arc::new(VectorSpec { block_lane_count, ..vector });
        }
        let (mut contents, mut file_check) = (None, Ok(()));
        match files {
            FileChange::Keep => {}
            FileChange::Unspecified(directory) => file_check = self.check_kept_files(directory, current, &model).await,
            FileChange::Remove => model.files = None,
            FileChange::Replace(given) => model.files = Some(contents.insert(given).files.clone()),
        }
        if self.gather_rank_values(model.files.clone()).await?.iter().any(|files| *files != model.files) {
            return Err(Error::new(ErrorCode::InvalidFile, "the ranks have different contents in the given files"));
        }
        for outcome in self.gather_rank_values(file_check).await? {
            outcome?;
        }
        let mut is_new_model = change.slice_count.is_some() || model != *current;
        if !is_new_model && contents.is_some() {
            // Equal files replace a stored copy that is lost.
            is_new_model = self.share_first_value(self.fetch_stored_manifest(&model).await?.is_none()).await?;
        }
        let result_dtype = ArchiveImport::read_result_dtype(&tensors)?;
        let (given, origin) = (tensors.describe_tensors(), tensors.origin.clone());
        let has_frozen = build_update_layout(&given, &model).tensors.len() > model.layout.tensors.len();
        let kind = choose_round_kind(&given, &model);
        let published = model.clone().apply_result_dtypes(kind);
        if is_new_layout && model.vector.is_output_f32 {
            tensors.convert_floats(&published.build_full_layout());
        }
        let binding =
            bind_published_tensors(tensors, &published, has_frozen || slice_count.is_some() || is_new_model).await;
        let given_dtypes = given.tensors.iter().map(|tensor| (&*tensor.name, &*tensor.dtype));
        let mut source = binding.map_err(|error| match error.code {
            ErrorCode::LayoutMismatch if has_rounded_dtypes(&model.layout, given_dtypes) => {
                let advice = "To publish a result of --result-dtype bf16, fetch it with --dtype f32. To change the \
                              model, pass --new-layout";
                Error::new(error.code, format!("{error}. {advice}"))
            }
            ErrorCode::LayoutMismatch => {
                Error::new(error.code, format!("{error}. To change the model, pass --new-layout"))
            }
            _ => error,
        })?;
        if !is_new_layout && !change.should_ignore_metadata {
            check_metadata(&origin, &given, &model)?;
        }
        let is_changed =
            is_new_model || has_frozen && !self.has_stored_frozen_tensors(&model, kind, source.clone()).await?;
        if is_changed {
            Arc::make_mut(&mut model.layout).remove_archive_entries();
        }
        if is_changed && model.files.is_some() {
            let contents = match contents {
                Some(contents) => contents,
                None => self.read_current_files(current).await?,
            };
            source = contents.append_to(source, model.build_full_geometry(kind).count_input_tensor_bytes());
        }
        Ok(Publication { source, kind, new_model: is_changed.then_some(model), result_dtype })
    }

    /// Returns the manifest of the origin of `model`, unless that is lost or a slice of it is unreadable.
    async fn fetch_stored_manifest(&self, model: &Model) -> Result<Option<Download>> {
        match self.fetch_readable_manifest(model.origin).await {
            Err(error) if !error.code.is_retryable() => Ok(None),
            result => result,
        }
    }

    /// Returns whether the cluster holds the frozen tensors of `model` with the values that `source` has.
    async fn has_stored_frozen_tensors(
        &self,
        model: &Model,
        kind: RoundKind,
        source: Arc<dyn RangeSource>,
    ) -> Result<bool> {
        let geometry = Arc::new(Model { files: None, ..model.clone() }.build_full_geometry(kind));
        let own_slices: Vec<_> = geometry.iterate_slices().filter(|&slice| self.is_own_slice(slice)).collect();
        let frozen_slices = &own_slices[own_slices.partition_point(|slice| slice.0 < model.vector.slice_count)..];
        let is_stored = match self.fetch_stored_manifest(model).await? {
            Some(download) => {
                let copy = LocalCopy { source, geometry: &geometry, download: &download };
                copy.find_current_slices(frozen_slices).await? == frozen_slices
            }
            None => false,
        };
        Ok(!self.gather_slice_values(vec![is_stored; own_slices.len()]).await?.contains(&false))
    }

    /// Returns `None` unless a working aggregator has reported each slice. It waits for the first reports to a new leader.
    async fn fetch_readable_manifest(&self, round: RoundId) -> Result<Option<Download>> {
        let (mut had_all_reports, started_at) = (false, Instant::now());
        loop {
            let download = self.fetch_manifest(round).await?;
            let nodes = self.list_nodes().await?;
            let names: HashSet<_> = nodes.iter().filter(|node| is_working(node)).map(|node| &node.name).collect();
            let is_holder = |&index: &u32| names.contains(&download.endpoints[index as usize].node);
            if download.slices.iter().all(|slice| !slice.is_unreported && slice.holders.iter().any(is_holder)) {
                return Ok(Some(download));
            }
            // `download` reflects all reports only if the leader had them both before and after it.
            let is_indexing = download.slices.iter().any(|slice| slice.is_indexing);
            if is_indexing && started_at.elapsed() > self.timeout {
                let message =
                    format!("an aggregator has not listed its files of round {round}, which has the frozen tensors");
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            let has_all_reports = !is_indexing
                && !nodes.iter().any(|node| node.role == NodeRole::Aggregator && node.state == NodeState::Unknown);
            if had_all_reports && has_all_reports {
                return Ok(None);
            }
            had_all_reports = has_all_reports;
            tokio::time::sleep(NODE_POLL_INTERVAL).await;
        }
    }
}

/// Only a connected node has a version.
fn is_working(node: &NodeStatus) -> bool {
    node.state == NodeState::Up
        || matches!(node.state, NodeState::Draining | NodeState::Drained) && node.version.is_some()
}

/// Under `--output-dtype f32`, `given` may have the dtypes of a result instead of the model's.
fn choose_round_kind(given: &Layout, model: &Model) -> RoundKind {
    let f32_names: HashSet<_> =
        given.tensors.iter().filter(|tensor| tensor.lane_type == LaneType::F32).map(|tensor| &tensor.name).collect();
    let is_widened = (model.layout.tensors.iter())
        .any(|tensor| matches!(tensor.lane_type, LaneType::BF16 | LaneType::F16) && f32_names.contains(&tensor.name));
    RoundKind::from_publish(model.vector.is_output_f32 && is_widened)
}

/// Returns the updated tensors and the frozen ones.
fn build_layouts(tensors: &TensorSet, change: &ModelChange, previous: &Model) -> Result<(Layout, Layout)> {
    let frozen_names = tensors.match_globs("--freeze", &change.freeze_globs)?;
    let mut copied_names = tensors.match_globs("--copy", &change.copy_globs)?;
    if change.copy_globs.is_empty() {
        let given = tensors.describe_tensors().tensors;
        let unaveraged: HashSet<_> =
            given.iter().filter(|tensor| tensor.lane_type == LaneType::Byte).map(|tensor| &tensor.name).collect();
        let marked = previous.frozen.iter().flat_map(|FrozenTensors { layout, .. }| {
            layout.tensors.iter().filter(|tensor| layout.metadata.contains_key(&tensor.name))
        });
        // A tensor that was copied only because of its dtype is averaged once its dtype allows that.
        let copied = previous.layout.tensors.iter().chain(marked).filter(|tensor| {
            tensor.lane_type == LaneType::Byte
                && (matches!(tensor.dtype.as_str(), "F32" | "BF16" | "F16") || unaveraged.contains(&tensor.name))
        });
        copied_names.extend(copied.map(|tensor| tensor.name.clone()));
    }
    let mut layout = tensors.build_layout_copying(&copied_names, &frozen_names)?;
    let frozen: Vec<_> = layout.tensors.extract_if(.., |tensor| frozen_names.contains(&tensor.name)).collect();
    let is_marked =
        |tensor: &&TensorSpec| copied_names.contains(&tensor.name) && !matches!(tensor.dtype.as_str(), "I64" | "BOOL");
    let metadata = frozen.iter().filter(is_marked).map(|tensor| (tensor.name.clone(), COPIED_MARKER.into())).collect();
    let (mut frozen, previous_layout) = (Layout { tensors: frozen, metadata }, previous.build_full_layout());
    tensors.record_ties(&mut layout, &frozen, &previous_layout)?;
    if layout.count_bytes() == 0 || !frozen_names.is_empty() && frozen.count_bytes() == 0 {
        return Err(Error::new(ErrorCode::InvalidArgument, "--freeze must match some tensor data, but not all of it"));
    }
    if !change.is_new_layout {
        if previous.vector.is_output_f32 {
            restore_update_dtypes(layout.tensors.iter_mut().chain(&mut frozen.tensors), &previous_layout);
        }
        check_float_dtypes(layout.tensors.iter().chain(&frozen.tensors), &previous_layout)?;
    }
    Ok((layout, frozen))
}

/// Fails if one of `tensors` differs from `previous` only in its floating-point dtype, as in a result that is rounded to BF16.
fn check_float_dtypes<'a>(tensors: impl Iterator<Item = &'a TensorSpec>, previous: &Layout) -> Result<()> {
    let is_float = |tensor: &&TensorSpec| matches!(tensor.dtype.as_str(), "F32" | "BF16" | "F16");
    let previous: HashMap<_, _> =
        previous.tensors.iter().filter(is_float).map(|tensor| ((&tensor.name, &tensor.shape), &tensor.dtype)).collect();
    for TensorSpec { name, dtype, shape, .. } in tensors.filter(is_float) {
        if let Some(expected) = previous.get(&(name, shape)).filter(|expected| **expected != dtype) {
            let message = format!(
                "tensor {name:?} is {dtype}, and the model's is {expected}. To publish a result of --result-dtype bf16, \
                 fetch it with --dtype f32. To change the model's dtypes, also pass --new-layout"
            );
            return Err(Error::new(ErrorCode::LayoutMismatch, message));
        }
    }
    Ok(())
}

/// A result under `--output-dtype f32` has 16-bit tensors as F32. Gives each the dtype that it has in `previous`.
fn restore_update_dtypes<'a>(tensors: impl Iterator<Item = &'a mut TensorSpec>, previous: &Layout) {
    let previous: HashMap<_, _> = previous.tensors.iter().map(|tensor| (&tensor.name, tensor)).collect();
    for tensor in tensors.filter(|tensor| tensor.dtype == "F32") {
        let Some(&update) = previous.get(&tensor.name).filter(|update| update.shape == tensor.shape) else { continue };
        let lane_type = match update.dtype.as_str() {
            "BF16" | "F16" if tensor.lane_type == LaneType::Byte => LaneType::Byte,
            "BF16" => LaneType::BF16,
            "F16" => LaneType::F16,
            _ => continue,
        };
        *tensor = TensorSpec { lane_type, ..update.clone() };
    }
}
