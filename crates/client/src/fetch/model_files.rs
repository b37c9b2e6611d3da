//! Downloads the slice that has a model's files.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::protocol::control::RoundSelector;

use super::transfer::{Destination, Transfer};
use super::{FetchOptions, RoundResult};
use crate::client::Client;
use crate::files::{FileContents, FileReport, FileUpdate, lock_output};
use crate::parallel::run_blocking;
use crate::source::RangeSink;

struct SliceBuffer {
    start_offset: u64,
    bytes: Mutex<Vec<u8>>,
}

impl RangeSink for SliceBuffer {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.bytes.lock()[(offset - self.start_offset) as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}

impl Client {
    /// Writes only the files of the model of `result` into `directory`, which it creates.
    pub async fn fetch_files(
        &self,
        result: &RoundResult,
        directory: &Path,
        options: &FetchOptions,
    ) -> Result<FileReport> {
        let writing = async {
            if result.model.files.is_none() {
                let message =
                    format!("the model of round {} has no files; `model publish --files` adds them", result.round);
                return Err(Error::new(ErrorCode::NotFound, message));
            }
            let output_lock = lock_output(directory).await;
            let (update, path) = (self.prepare_files(result, directory, options).await?, directory.to_owned());
            run_blocking(move || {
                let _lock = output_lock;
                update.write_files(&path)
            })
            .await
        };
        let outcome = writing.await;
        self.release_download(result.round, result.reader, None).await;
        outcome
    }

    /// Downloads the files unless `directory` needs none of them. Fails if it would keep one of another model.
    pub(super) async fn prepare_files(
        &self,
        result: &RoundResult,
        directory: &Path,
        options: &FetchOptions,
    ) -> Result<FileUpdate> {
        let (update, path) = (FileUpdate::new(result.model.files.clone(), options.file_mode)?, directory.to_owned());
        let layout = result.layout.clone();
        let inspect_directory = move || {
            update.check_directory(&path, &layout)?;
            Ok((update.needs_contents(&path), update))
        };
        let (is_needed, mut update) = run_blocking(inspect_directory).await?;
        if is_needed {
            let advice = "pass --files skip to fetch only the tensors";
            let add_advice = |error: Error| Error::new(error.code, format!("{error}; {advice}"));
            update.contents = self.download_files(result, options).await.map_err(add_advice)?;
        }
        Ok(update)
    }

    /// Returns the files of the model of `round`.
    pub(crate) async fn read_stored_files(&self, round: RoundId) -> Result<Option<FileContents>> {
        let result = self.find_result(RoundSelector::Exactly(round)).await?;
        let contents = self.download_files(&result, &FetchOptions::default()).await;
        self.release_download(round, result.reader, None).await;
        contents
    }

    /// Keeps the reader's pin, and shows no progress.
    async fn download_files(&self, result: &RoundResult, options: &FetchOptions) -> Result<Option<FileContents>> {
        let Some(files) = result.model.files.clone() else { return Ok(None) };
        files.check_rules()?;
        let geometry = Arc::new(result.build_geometry_with_files());
        let slice = SliceIndex(geometry.slice_count - 1);
        let start_offset = geometry.get_output_range(geometry.get_slice_lanes(slice)).start;
        let buffer = Arc::new(SliceBuffer { start_offset, bytes: vec![0; files.count_bytes() as usize].into() });
        let destination = Destination { sink: buffer.clone(), staged: None, reference: None };
        let options = FetchOptions { progress: Default::default(), ..options.clone() };
        let transfer = Transfer::new(self, &result.download, geometry, &[slice], destination, &options);
        let downloaded = transfer.download_slices(result.reader, options.cache.as_deref()).await;
        downloaded.map_err(|error| Error::new(error.code, format!("cannot download the model's files: {error}")))?;
        run_blocking(move || FileContents::new(files, std::mem::take(&mut *buffer.bytes.lock())).map(Some)).await
    }
}
