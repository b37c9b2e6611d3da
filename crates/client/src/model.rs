//! The model of a round, and matching an update to it.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::VectorSpec;
use shardfold_core::ids::RoundId;
use shardfold_core::layout::{Layout, TensorSpec};
use shardfold_core::model::{Model, ModelName};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::view::RoundView;

use crate::client::{Client, expect_response};
use crate::files::{TensorSet, find_stored_parts, iterate_tied_names};
use crate::parallel::run_blocking;
use crate::source::{RangeSource, Update};
use crate::stored_object;

impl Client {
    /// Returns a clone whose model is that of `round`.
    pub fn select_model(&self, round: RoundId) -> Self {
        let mut client = self.clone();
        (client.model.round, client.model.header) = (Some(round), Arc::default());
        client
    }

    pub(crate) async fn get_model_header(&self) -> Result<(ModelName, Arc<VectorSpec>)> {
        let request_header = async || {
            let response = self.call(Request::GetModel { with_layout: false, round: self.model.round }).await?;
            expect_response!(response, Response::Model { name, vector, .. } => (name, vector))
        };
        match self.model.round {
            Some(_) => self.model.header.get_or_try_init(request_header).await.cloned(),
            None => request_header().await,
        }
    }

    /// Like `get_round`, and caches the header of the selected model in the same round trip.
    pub(crate) async fn get_round_with_header(&self, round: RoundId) -> Result<RoundView> {
        let build_request = || Cow::Owned(Request::GetRound { round });
        let next_request = Request::GetModel { with_layout: false, round: self.model.round };
        let (response, header) = self.control.call_pipelined(build_request, Some(&next_request), self.timeout).await?;
        if let Some(Response::Model { name, vector, .. }) = header {
            self.model.header.set((name, vector)).unwrap_or_default();
        }
        self.control.renew_due_certificate().await;
        expect_response!(response, Response::Round(view) => view)
    }

    pub async fn get_vector(&self) -> Result<Arc<VectorSpec>> {
        Ok(self.get_model_header().await?.1)
    }

    pub async fn get_model(&self) -> Result<Model> {
        Ok(self.get_named_model().await?.1)
    }

    /// Downloads the list of tensors only if the model is not the last one.
    pub(crate) async fn get_named_model(&self) -> Result<(ModelName, Model)> {
        let last_model = self.model.last_model.lock().clone();
        if let Some((name, model)) = last_model
            && name == self.get_model_header().await?.0
        {
            return Ok((name, model));
        }
        let response = self.call(Request::GetModel { with_layout: true, round: self.model.round }).await?;
        let model = expect_response!(response, Response::Model { name, vector, layout: Some(layout), frozen, files, .. } => {
            (name, Model { origin: name.origin, layout, vector, frozen, files })
        })?;
        Ok(self.model.last_model.lock().insert(model).clone())
    }

    /// Returns the tensors that are not frozen.
    pub async fn get_layout(&self) -> Result<Arc<Layout>> {
        Ok(self.get_model().await?.layout)
    }

    /// Opens `update` and matches it to the model. The model's layout is downloaded only if the layout IDs differ.
    pub async fn open_update(&self, update: Update) -> Result<Arc<dyn RangeSource>> {
        self.open_update_of_layout(update, async { Ok(self.get_vector().await?.layout_id) }).await
    }

    /// Like `open_update`, for a caller that may already know the model's `layout_id`.
    pub(crate) async fn open_update_of_layout(
        &self,
        update: Update,
        layout_id: impl Future<Output = Result<Digest>>,
    ) -> Result<Arc<dyn RangeSource>> {
        if let Update::Source(source) = update {
            return Ok(source);
        }
        let tensors = open_tensors(update).await?;
        if tensors.describe_tensors().compute_id() == layout_id.await? {
            return Ok(tensors.into_source());
        }
        bind_update(tensors, &self.get_model().await?).await
    }
}

pub(crate) async fn open_tensors(update: Update) -> Result<TensorSet> {
    match update {
        Update::Source(_) => Err(Error::new(ErrorCode::InvalidArgument, "this call needs named tensors")),
        Update::Path(ref path)
            if let Some(url) = path.to_str().filter(|text| text.starts_with(stored_object::URL_PREFIX)) =>
        {
            stored_object::open_tensors(url).await
        }
        Update::Path(path) => run_blocking(move || TensorSet::open(&path)).await,
        Update::Tensors(tensors) => run_blocking(move || TensorSet::from_memory(tensors)).await,
    }
}

/// Appends to `layout` the frozen tensors of `model` that are among `names`, or are tied to one of them by `metadata` or
/// by the model's. They are then matched like the others, but lie beyond the vector, where no byte is read or written.
pub(crate) fn append_frozen_tensors(
    layout: &Layout,
    model: &Model,
    mut names: HashSet<&str>,
    metadata: &BTreeMap<String, String>,
) -> Layout {
    for tensor in &layout.tensors {
        names.remove(tensor.name.as_str());
    }
    let is_given = |tensor: &&TensorSpec| {
        iterate_tied_names(&tensor.name, [metadata, &layout.metadata]).any(|name| names.contains(name))
            || find_stored_parts(tensor, &|name| names.contains(name)).is_some()
    };
    let mut extended = layout.clone();
    extended.tensors.extend(model.frozen.iter().flat_map(|frozen| &frozen.layout.tensors).filter(is_given).cloned());
    extended
}

/// Returns the tensors of `model` that are not frozen, and the frozen ones that `given` has.
pub(crate) fn build_update_layout(given: &Layout, model: &Model) -> Layout {
    let names = given.tensors.iter().map(|tensor| tensor.name.as_str()).collect();
    append_frozen_tensors(&model.layout, model, names, &given.metadata)
}

/// An update may have any of the frozen tensors.
pub(crate) async fn bind_update(tensors: TensorSet, model: &Model) -> Result<Arc<dyn RangeSource>> {
    let layout = build_update_layout(&tensors.describe_tensors(), model);
    run_blocking(move || tensors.bind(&layout)).await
}

/// Like `bind_update`. With `has_frozen`, every frozen tensor is required.
pub(crate) async fn bind_published_tensors(
    tensors: TensorSet,
    model: &Model,
    has_frozen: bool,
) -> Result<Arc<dyn RangeSource>> {
    if !has_frozen {
        return bind_update(tensors, model).await;
    }
    let layout = model.build_full_layout();
    run_blocking(move || tensors.bind(&layout)).await
}
