//! The reference of an upload: the site's copy of the result that it trained from.
//!
//! A fetch records its output in the user's cache directory, and a submit uses that output while it is unchanged.
//! Aggregators check each block of a reference, so a wrong one costs only bytes.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_core::layout::Layout;
use shardfold_core::model::Model;

use crate::cache_file::CacheFile;
use crate::client::Client;
use crate::files::{FLAT_TENSOR_NAME, TensorSet};
use crate::model::open_tensors;
use crate::parallel::run_blocking;
use crate::source::{RangeSource, Update};

/// A smaller result is not worth a record.
const MIN_RECORDED_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct FetchRecord {
    round: RoundId,
    path: PathBuf,
    fingerprint: Digest,
}

pub(crate) struct Reference {
    pub source: Arc<dyn RangeSource>,
    /// `None` if the caller named the reference, which is then presumed to be the aggregators'.
    pub round: Option<RoundId>,
}

fn compute_fingerprint(path: &Path) -> Option<Digest> {
    TensorSet::open(path).ok()?.into_source().compute_fingerprint()
}

/// Returns whether `reference` has a tensor of `model`, or is a flat vector of its size.
fn has_common_tensor(reference: &Layout, model: &Model) -> bool {
    let layout = model.build_full_layout();
    let tensors: HashSet<_> = layout.tensors.iter().map(|tensor| (&tensor.name, &tensor.shape)).collect();
    let count_elements =
        |layout: &Layout| layout.tensors.iter().map(|tensor| tensor.shape.iter().product::<u64>()).sum::<u64>();
    reference.tensors.iter().any(|tensor| {
        tensors.contains(&(&tensor.name, &tensor.shape))
            || tensor.name == FLAT_TENSOR_NAME
                && [&*layout, &*model.layout].map(count_elements).contains(&count_elements(reference))
    })
}

impl Client {
    /// Refuses a `reference` path that cannot be opened, or that has no tensor of the selected model or of the one
    /// that it replaced.
    pub async fn check_reference(&self, reference: Option<&Update>) -> Result<()> {
        let Some(reference @ Update::Path(path)) = reference else { return Ok(()) };
        let opening = Box::pin(open_tensors(reference.clone())).await;
        let layout = opening.map_err(|error| Error::new(error.code, format!("reference: {error}")))?.describe_tensors();
        if layout.compute_id() == self.get_vector().await?.layout_id {
            return Ok(());
        }
        let model = self.get_model().await?;
        let previous_round = RoundId(model.origin.0.saturating_sub(1));
        if has_common_tensor(&layout, &model)
            || has_common_tensor(&layout, &self.select_model(previous_round).get_model().await?)
        {
            return Ok(());
        }
        let message =
            format!("reference {} has no tensor with a name and shape of the cluster's model", path.display());
        Err(Error::new(ErrorCode::LayoutMismatch, message))
    }

    fn locate_fetch_record(&self) -> Option<CacheFile> {
        CacheFile::locate(self.profile_id, "fetch.json")
    }

    /// Makes `output` the default reference of this identity's submits.
    pub(crate) async fn record_fetch(&self, round: RoundId, byte_count: u64, output: &Path) {
        let Some(file) = self.locate_fetch_record().filter(|_| byte_count >= MIN_RECORDED_BYTES) else { return };
        let path = std::path::absolute(output);
        let store_record = move || {
            let path = path?;
            let fingerprint = compute_fingerprint(&path).ok_or(io::ErrorKind::NotFound)?;
            file.store_value(&FetchRecord { round, path, fingerprint })
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(store_record).await {
            tracing::debug!("cannot record {} as the reference of uploads: {error}", output.display());
        }
    }

    /// `layout_id` is that of the model of `round`.
    pub(crate) async fn open_upload_reference(
        &self,
        round: RoundId,
        layout_id: Digest,
        given: Option<&Update>,
    ) -> Option<Reference> {
        let (update, reference_round) = match given {
            Some(update) => (update.clone(), None),
            None => {
                let file = self.locate_fetch_record()?;
                let is_unchanged = |record: &FetchRecord| compute_fingerprint(&record.path) == Some(record.fingerprint);
                let record = run_blocking(move || Ok(file.load_value().filter(is_unchanged))).await.ok()??;
                (Update::Path(record.path), Some(record.round))
            }
        };
        match self.select_model(round).open_update_of_layout(update, async { Ok(layout_id) }).await {
            Ok(source) => return Some(Reference { source, round: reference_round }),
            Err(error) if reference_round.is_none() => tracing::warn!("uploading without the reference: {error}"),
            Err(error) => tracing::debug!("the last fetched result is not a reference: {error}"),
        }
        None
    }
}
