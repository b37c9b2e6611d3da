//! Publishing a file as a round, which can also change the model.

use std::collections::HashSet;
use std::sync::Arc;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec};
use shardfold_core::layout::{LaneType, Layout};
use shardfold_core::model::{FrozenTensors, MAX_SLICE_COUNT, Model, choose_slice_count};
use shardfold_core::protocol::control::{Request, RoundChange};
use shardfold_core::settings::NodeRole;

use super::{Receipt, SubmitOptions};
use crate::client::Client;
use crate::files::TensorSet;
use crate::model::open_tensors;
use crate::parallel::run_blocking;
use crate::source::{RangeSource, Update};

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
}

impl Client {
    /// Commits `update`, bit for bit, as the next round.
    pub async fn publish(&self, update: Update, options: &SubmitOptions) -> Result<Receipt> {
        self.publish_model(update, ModelChange::default(), options).await
    }

    /// Like `publish`. The changed model applies from this round on, if it commits.
    pub async fn publish_model(&self, update: Update, change: ModelChange, options: &SubmitOptions) -> Result<Receipt> {
        let (source, new_model) = match update {
            Update::Source(source) => (source, None),
            update => self.bind_publication(open_tensors(update).await?, change).await?,
        };
        let (geometry, layout_id) = match &new_model {
            Some(model) => (model.build_full_geometry(RoundKind::Publish), model.vector.layout_id),
            None => {
                self.get_vector().await.map(|vector| (Geometry::new(&vector, RoundKind::Publish), vector.layout_id))?
            }
        };
        let new_layout = new_model.as_ref().map(|model| model.layout.clone());
        let prepared = self.prepare_geometry(source, geometry, layout_id, new_layout, 1, &options.progress).await?;
        let request_id = self.generate_request_id().await?;
        let request =
            new_model.map_or(Request::OpenPublish { request_id }, |model| Request::ChangeModel { request_id, model });
        let round = self.call_for_round(request).await?.round;
        let result = self.submit_prepared(round, &prepared, options).await;
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::InvalidFile)
            && let Err(error) = self.change_round(round, RoundChange::Abort).await
        {
            tracing::warn!("cannot abort round {round} after a failed read: {error}");
        }
        result
    }

    /// Returns the bytes to publish, and the model that the round introduces. A file with the frozen tensors
    /// introduces the same model again, so that their values are published too.
    async fn bind_publication(
        &self,
        tensors: TensorSet,
        change: ModelChange,
    ) -> Result<(Arc<dyn RangeSource>, Option<Model>)> {
        if let Some(count) = change.slice_count.filter(|count| !(1..=MAX_SLICE_COUNT).contains(count)) {
            let message = format!("slices={count}, but must be from 1 to {MAX_SLICE_COUNT}");
            return Err(Error::new(ErrorCode::InvalidArgument, message));
        }
        let (mut model, mut slice_count) = (self.get_model().await?, change.slice_count);
        let is_new_layout = change.is_new_layout || !change.copy_globs.is_empty() || !change.freeze_globs.is_empty();
        if is_new_layout || change.rank_count.is_some() {
            tensors.check_completeness(change.rank_count, Some(&model.build_full_layout()))?;
        }
        if is_new_layout {
            let nodes = self.get_directory().await?.0;
            let aggregator_count = nodes.iter().filter(|node| node.role == NodeRole::Aggregator).count() as u32;
            let (layout, frozen) = build_layouts(&tensors, &change, &model.layout)?;
            slice_count.get_or_insert(choose_slice_count(&layout, aggregator_count));
            let frozen_count = frozen.count_bytes().min(choose_slice_count(&frozen, aggregator_count).into()) as u32;
            model.frozen =
                (frozen_count > 0).then(|| FrozenTensors { layout: frozen.into(), slice_count: frozen_count });
            model.layout = layout.into();
        }
        if let Some(slice_count) = slice_count {
            let VectorSpec { block_lane_count, is_output_f32, .. } = *model.vector;
            let vector = VectorSpec::new(&model.layout, slice_count, 0, is_output_f32);
            model.vector = Arc::new(VectorSpec { block_lane_count, ..vector });
        }
        let names: HashSet<_> = tensors.describe_tensors().tensors.into_iter().map(|tensor| tensor.name).collect();
        let has_frozen = (model.frozen.as_ref())
            .is_some_and(|frozen| frozen.layout.tensors.iter().any(|tensor| names.contains(&tensor.name)));
        let is_changed = slice_count.is_some() || has_frozen;
        let layout = if is_changed { model.build_full_layout() } else { model.layout.clone() };
        let source = run_blocking(move || tensors.bind(&layout)).await.map_err(|error| match error.code {
            ErrorCode::LayoutMismatch => {
                Error::new(error.code, format!("{error}. To change the model, pass --new-layout"))
            }
            _ => error,
        })?;
        Ok((source, is_changed.then_some(model)))
    }
}

/// Returns the updated tensors and the frozen ones.
fn build_layouts(tensors: &TensorSet, change: &ModelChange, previous: &Layout) -> Result<(Layout, Layout)> {
    let frozen_names = tensors.match_globs("--freeze", &change.freeze_globs)?;
    let mut copied_names = tensors.match_globs("--copy", &change.copy_globs)?;
    if change.copy_globs.is_empty() {
        let copied = previous.tensors.iter().filter(|tensor| tensor.lane_type == LaneType::Byte);
        copied_names.extend(copied.map(|tensor| tensor.name.clone()));
    }
    let mut layout = tensors.build_layout_copying(&(&copied_names | &frozen_names))?;
    let frozen = layout.tensors.extract_if(.., |tensor| frozen_names.contains(&tensor.name)).collect();
    let frozen = Layout { tensors: frozen, metadata: Default::default() };
    if layout.count_bytes() == 0 || !frozen_names.is_empty() && frozen.count_bytes() == 0 {
        return Err(Error::new(ErrorCode::InvalidArgument, "--freeze must match some tensor data, but not all of it"));
    }
    Ok((layout, frozen))
}
