//! Ties the objects of an archived round together: each has the same manifest in its safetensors metadata.
//!
//! A store changes one key at a time, so an interrupted or concurrent command can leave the objects of two rounds beside
//! each other. The manifest of the weights decides which sidecars belong to them. Releases before 0.8.0 wrote none.

use std::path::Path;

use serde::{Deserialize, Serialize};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::MANIFEST_KEY;

use super::import::{add_skip_advice, parse_entry};
use crate::files::TensorSet;
use crate::model::open_tensors;
use crate::source::Update;
use crate::stored_object::{Sidecar, StoredObject, URL_PREFIX};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ArchiveManifest {
    /// A hash of the weights, the sidecars and the learning-rate step count.
    pub id: String,
    pub sidecars: Vec<Sidecar>,
}

impl ArchiveManifest {
    fn read(tensors: &TensorSet) -> Result<Option<Self>> {
        parse_entry(tensors, MANIFEST_KEY, |text| serde_json::from_str(text))
    }
}

/// Opens the `sidecar` that was archived with `weights`, which are the tensors of `update`. Fails if it is missing, or if
/// that of another round has its name.
pub(crate) async fn open_sidecar(update: &Update, weights: &TensorSet, sidecar: Sidecar) -> Result<Option<TensorSet>> {
    open_listed_sidecar(update, weights, sidecar).await.map_err(|error| match sidecar {
        Sidecar::OptimizerState => add_skip_advice(error),
        Sidecar::ModelFiles => {
            Error::new(error.code, format!("{error}; to do without it, pass --files, --keep-files or --no-files"))
        }
    })
}

async fn open_listed_sidecar(update: &Update, weights: &TensorSet, sidecar: Sidecar) -> Result<Option<TensorSet>> {
    let manifest = ArchiveManifest::read(weights)?;
    if manifest.as_ref().is_some_and(|manifest| !manifest.sidecars.contains(&sidecar)) {
        return Ok(None);
    }
    let cause = match find_sidecar(update, sidecar).await? {
        None if manifest.is_none() => return Ok(None),
        None => {
            let name = sidecar.build_name(&weights.origin).unwrap_or_else(|| "its file".into());
            format!("{} was archived with {sidecar}, but {name} is missing", weights.origin)
        }
        Some(name) => {
            let tensors = open_tensors(Update::Path(name.into())).await?;
            // The state also has a digest of its weights, which `ArchiveImport` checks.
            let has_own_check = manifest.is_none() && sidecar == Sidecar::OptimizerState;
            if has_own_check || ArchiveManifest::read(&tensors)? == manifest {
                return Ok(Some(tensors));
            }
            format!(
                "{} was not archived with {}, as after an interrupted `archive --overwrite`, which a repetition completes",
                tensors.origin, weights.origin
            )
        }
    };
    Err(Error::new(ErrorCode::InvalidFile, cause))
}

/// Returns the path or URL of the `sidecar` beside `update`, or else beside the file to which it links.
async fn find_sidecar(update: &Update, sidecar: Sidecar) -> Result<Option<String>> {
    let Update::Path(path) = update else { return Ok(None) };
    Ok(match path.to_str().and_then(|name| sidecar.build_name(name)) {
        Some(url) if url.starts_with(URL_PREFIX) => {
            StoredObject::from_url(&url)?.compare_content(None).await?.map(|_| url)
        }
        own_name => {
            let target_name = path.canonicalize().ok().and_then(|target| sidecar.build_name(target.to_str()?));
            own_name.into_iter().chain(target_name).find(|name| Path::new(name).symlink_metadata().is_ok())
        }
    })
}
