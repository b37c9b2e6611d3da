//! Decides which files the model has after a publish.

use std::collections::HashMap;
use std::path::PathBuf;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::MANIFEST_KEY;
use shardfold_core::model::Model;
use shardfold_core::protocol::control::Request;

use super::ModelChange;
use crate::archive::open_sidecar;
use crate::client::Client;
use crate::files::{CONFIG_NAMES, CheckpointFiles, FileContents, FileSelection, TensorSet, find_checkpoint_directory};
use crate::parallel::run_blocking;
use crate::source::Update;
use crate::stored_object::Sidecar;

const FILE_ADVICE: &str =
    "pass --files to publish the files of these tensors, --keep-files to keep the model's, or --no-files";

pub(super) enum FileChange {
    Keep,
    /// Like `Keep`, if `check_kept_files` passes. It has the directory of the published checkpoint.
    Unspecified(Option<PathBuf>),
    Remove,
    Replace(FileContents),
}

impl Client {
    /// Also returns the entries of the given directories that are not published. `weights` are the tensors of `update`.
    pub(super) async fn select_file_change(
        &self,
        update: &Update,
        weights: &TensorSet,
        change: &ModelChange,
        current: &Model,
    ) -> Result<(FileChange, Vec<String>)> {
        let (contents, omitted_paths) = match change.file_paths.clone() {
            Some(_) if change.should_keep_files => {
                return Err(Error::new(ErrorCode::InvalidArgument, "files and keep_files exclude each other"));
            }
            None if change.should_keep_files => return Ok((FileChange::Keep, Vec::new())),
            Some(paths) if paths.is_empty() => return Ok((FileChange::Remove, Vec::new())),
            Some(paths) => {
                let selection = run_blocking(move || FileSelection::new(&paths)).await?;
                run_blocking(move || Ok((FileContents::read_selection(&selection)?, selection.omitted_paths))).await?
            }
            None => match (open_sidecar(update, weights, Sidecar::ModelFiles).await?, update) {
                (Some(tensors), _) => (run_blocking(move || FileContents::read_tensors(tensors)).await?, Vec::new()),
                (None, _) if weights.metadata.contains_key(MANIFEST_KEY) && current.files.is_some() => {
                    let message =
                        format!("{} was archived without files, and the model has some; {FILE_ADVICE}", weights.origin);
                    return Err(Error::new(ErrorCode::InvalidArgument, message));
                }
                (None, Update::Path(path)) => {
                    return Ok((FileChange::Unspecified(find_checkpoint_directory(path)), Vec::new()));
                }
                (None, _) => return Ok((FileChange::Unspecified(None), Vec::new())),
            },
        };
        self.call(Request::CheckFeatureVersion(contents.files.get_feature_version())).await?;
        Ok((FileChange::Replace(contents), omitted_paths.iter().map(|path| path.display().to_string()).collect()))
    }

    /// Fails if the files of `current` may not describe `model`: the published checkpoint in `directory` has other ones, or
    /// it has no configuration and other tensors.
    pub(super) async fn check_kept_files(
        &self,
        directory: Option<PathBuf>,
        current: &Model,
        model: &Model,
    ) -> Result<()> {
        let Some(files) = current.files.clone() else { return Ok(()) };
        let config_name = CONFIG_NAMES.into_iter().find(|name| files.0.iter().any(|file| file.name == *name));
        let own_files =
            run_blocking(move || Ok(directory.map(|directory| CheckpointFiles::compare(directory, &files)))).await?;
        if let Some(name) = own_files.as_ref().and_then(|files| files.unmatched_name.as_ref()) {
            let message = format!("only one of the checkpoint's tokenizer and the model's has {name}; {FILE_ADVICE}");
            return Err(Error::new(ErrorCode::InvalidFile, message));
        }
        let has_config = own_files.as_ref().is_some_and(CheckpointFiles::has_config);
        if let Some(own_files) = own_files.filter(CheckpointFiles::has_other_bytes) {
            let contents = self.read_current_files(current).await?;
            if let Some(path) = run_blocking(move || Ok(own_files.find_changed_file(&contents))).await? {
                let message = format!("{} differs from the model's file of that name; {FILE_ADVICE}", path.display());
                return Err(Error::new(ErrorCode::InvalidFile, message));
            }
        }
        match config_name {
            Some(name) if !has_config && !has_same_shapes(current, model) => {
                let message = format!("the model's {name} describes tensors of other names or shapes; {FILE_ADVICE}");
                Err(Error::new(ErrorCode::InvalidArgument, message))
            }
            _ => Ok(()),
        }
    }

    /// A changed model stores its files again.
    pub(super) async fn read_current_files(&self, current: &Model) -> Result<FileContents> {
        let contents = self.read_stored_files(current.origin).await.and_then(|contents| {
            let contents = contents.filter(|contents| Some(&contents.files) == current.files.as_ref());
            contents.ok_or_else(|| Error::new(ErrorCode::Conflict, format!("round {} has other files", current.origin)))
        });
        contents.map_err(|error| {
            Error::new(error.code, format!("cannot keep the model's files, so pass --files or --no-files: {error}"))
        })
    }
}

fn has_same_shapes(first: &Model, second: &Model) -> bool {
    let layouts = [first, second].map(Model::build_full_layout);
    let [first, second] = (layouts.each_ref())
        .map(|layout| layout.tensors.iter().map(|tensor| (&tensor.name, &tensor.shape)).collect::<HashMap<_, _>>());
    first == second
}
