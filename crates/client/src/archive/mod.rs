//! Has the aggregators write a committed round to an object store, as one safetensors file for the result, one for
//! any optimizer state, and one for any files of the model.

mod import;
mod manifest;
mod objects;
mod parts;
mod state_file;

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::ids::{NodeName, RoundId, SliceIndex, Version};
use shardfold_core::layout::{Layout, RESULT_DTYPE_KEY};
use shardfold_core::protocol::archive::{ArchiveChange, ArchiveDestination, ArchivePart, ArchiveReply, SliceExcerpt};
use shardfold_core::protocol::assignment::{CopyOrder, HeldSum};
use shardfold_core::protocol::control::{READER_PIN_MS, Request, Response, RoundSelector};
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::{Download, Endpoint, ResultVersion, SliceLocation};
use shardfold_core::settings::NodeSpec;
use shardfold_core::sum_name::{SumKey, SumKind};
use shardfold_core::update_kind::ResultDtype;
use shardfold_object_store::{StatusCode, has_status};
use tokio::time::{sleep, timeout};

pub(crate) use self::import::ArchiveImport;
pub(crate) use self::manifest::open_sidecar;
use self::parts::{ExcerptPlan, PartPlan, count_excerpt_bytes, plan_file, plan_parts};
use self::state_file::combine_digests;
use crate::client::{Client, expect_response};
use crate::dialer::MAX_DATA_MESSAGE_BYTES;
use crate::fetch::{RoundResult, get_key};
use crate::stored_object::{ObjectIdentity, StoredObject, build_argument_error, retry_request};

const PARTS_PER_AGGREGATOR: usize = 8;
const MAX_UPLOAD_COUNT: usize = 4;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const REFRESH_INTERVAL: Duration = Duration::from_millis(READER_PIN_MS / 10);

/// What an object holds.
#[derive(Clone, Copy, PartialEq)]
enum Content {
    Result,
    /// The slices of each variable in turn.
    OptimizerState,
    ModelFiles,
}

impl Content {
    fn locate_slice(self, download: &Download, index: usize) -> (SumKey, &SliceLocation) {
        match self {
            Self::Result => (get_key(download, SliceIndex(index as u32)), &download.slices[index]),
            Self::ModelFiles => Self::Result.locate_slice(download, download.slices.len() - 1),
            Self::OptimizerState => {
                let slice_count = download.state[0].1.len();
                let ((name, slices), index) = (&download.state[index / slice_count], index % slice_count);
                (SumKey { name: *name, slice: SliceIndex(index as u32) }, &slices[index])
            }
        }
    }

    fn iterate_slices(self, result: &RoundResult) -> impl Iterator<Item = (SumKey, &SliceLocation)> {
        let download = &result.download;
        let slice_count = match self {
            Self::Result => result.count_tensor_slices(),
            Self::ModelFiles => result.has_files().into(),
            Self::OptimizerState => download.state.iter().map(|(_, slices)| slices.len()).sum(),
        };
        (0..slice_count).map(move |index| self.locate_slice(download, index))
    }

    /// Returns `None` if the round has no such content. The state's digest covers the result.
    fn build_identity(self, result: &RoundResult) -> Result<Option<ObjectIdentity>> {
        if self.iterate_slices(result).next().is_none() {
            return Ok(None);
        }
        let paired_result = Self::Result.iterate_slices(result).filter(|_| matches!(self, Self::OptimizerState));
        let digests = paired_result.chain(self.iterate_slices(result)).map(|(_, slice)| slice.digest);
        let file = self.build_layout(result).map(|layout| plan_file(&layout)).transpose();
        let header = file.map_err(build_argument_error)?.map(|(header, _)| header);
        Ok(Some(ObjectIdentity { header, data_digest: combine_digests(digests) }))
    }

    /// Returns `None` for the optimizer state, whose metadata takes calls to the leader.
    fn build_layout(self, result: &RoundResult) -> Option<Layout> {
        match self {
            Self::Result => {
                let mut layout = Layout::clone(&result.layout);
                layout.remove_archive_entries();
                if result.download.name.kind == SumKind::Unrounded {
                    layout.metadata.insert(RESULT_DTYPE_KEY.into(), ResultDtype::BF16.to_string());
                }
                Some(layout)
            }
            Self::ModelFiles => result.model.files.as_ref().map(|files| files.build_layout()),
            Self::OptimizerState => None,
        }
    }
}

struct Upload<'a> {
    client: &'a Client,
    object: &'a StoredObject,
    id: String,
    nodes: Vec<NodeSpec>,
    content: Content,
    /// The byte range of each slice in the content.
    slices: Vec<Range<u64>>,
    download: Mutex<Download>,
    /// For each aggregator, its failed attempts and then all of its attempts.
    attempt_counts: Mutex<HashMap<NodeName, (usize, usize)>>,
}

impl Client {
    pub async fn change_archive(&self, destination: &ArchiveDestination, change: ArchiveChange) -> Result<()> {
        self.call(Request::ChangeArchive { destination: destination.clone(), change }).await.map(drop)
    }

    /// Returns whether the records of actions name `destination`, which may be stopped by now.
    pub async fn has_recorded_archive(&self, destination: &ArchiveDestination) -> Result<bool> {
        let (expected, mut after) = (serde_json::json!(destination), Version::default());
        loop {
            let page = self.list_actions(after).await?;
            let Some(last) = page.last() else { return Ok(false) };
            if page.iter().any(|record| record.parameters["destination"] == expected) {
                return Ok(true);
            }
            after = last.version;
        }
    }

    /// Waits for a kept round that the archive lacks, and returns the oldest. Fails with `NotFound` once it is stopped.
    pub async fn wait_unarchived_round(&self, destination: &ArchiveDestination) -> Result<RoundId> {
        let request = Request::WaitUnarchivedRound(destination.clone());
        let response = self.poll_until(request, |response| *response != Response::Pending).await?;
        expect_response!(response, Response::Round(view) => view.round)
    }

    /// Like `find_result`. An archive has the unrounded result, so that it loses nothing and can be published again.
    pub async fn find_archived_result(&self, selector: RoundSelector) -> Result<RoundResult> {
        self.request_result(selector, ResultVersion::Unrounded).await
    }

    /// Returns whether `result` is hidden from sites, and then releases it. Sites may be able to read an archive.
    pub async fn skip_hidden_result(&self, result: &RoundResult) -> Result<bool> {
        let is_hidden = self.get_round(result.round).await?.is_hidden_from_sites;
        if is_hidden {
            self.release_download(result.round, result.reader, None).await;
        }
        Ok(is_hidden)
    }

    /// Writes `result` to `object`, which appears only when whole and verified, and after the objects for its optimizer
    /// state and the model's files. Returns false if all were there already.
    ///
    /// An object with other content is replaced only with `should_overwrite`.
    pub async fn archive_result(
        &self,
        result: &RoundResult,
        object: &StoredObject,
        should_overwrite: bool,
    ) -> Result<bool> {
        let mut attempts = 1..MAX_UPLOAD_COUNT;
        let outcome = loop {
            match self.write_objects(result, object, should_overwrite).await {
                // After a concurrent write or deletion of the key, S3 requires a new upload of every part.
                Err(error) if has_status(&error, StatusCode::CONFLICT) => match attempts.next() {
                    Some(_) => tracing::debug!("repeating the upload: {error}"),
                    None => break Err(Error::new(ErrorCode::Unavailable, error.message)),
                },
                outcome => break outcome,
            }
        };
        self.release_download(result.round, result.reader, None).await;
        outcome
    }

    /// Returns the ID of the incomplete upload, and the entity tags of its parts.
    async fn upload_parts(
        &self,
        result: &RoundResult,
        object: &StoredObject,
        content: Content,
        layout: &Layout,
        identity: &ObjectIdentity,
    ) -> Result<(String, Vec<String>)> {
        let mut slices: Vec<Range<u64>> = Vec::new();
        let geometry = result.build_geometry_with_files();
        for (key, _) in content.iterate_slices(result) {
            let start = slices.last().map_or(0, |previous| previous.end);
            slices.push(start..start + geometry.count_sum_bytes(key));
        }
        let parts = plan_parts(layout, &slices).map_err(build_argument_error)?;
        let upload = Upload {
            client: self,
            object,
            nodes: self.get_directory().await?.0,
            id: object.create_upload(identity).await?,
            content,
            slices,
            download: Mutex::new(result.download.clone()),
            attempt_counts: Mutex::default(),
        };
        let outcome = tokio::select! {
            outcome = upload.write_parts(&parts) => outcome,
            error = upload.refresh_locations(result) => Err(error),
        };
        if outcome.is_err() {
            object.abort_upload(&upload.id).await;
        }
        outcome.map(|entity_tags| (upload.id, entity_tags))
    }
}

impl Upload<'_> {
    /// Renews the reader's pin. Returns only when the round can no longer be read.
    async fn refresh_locations(&self, result: &RoundResult) -> Error {
        loop {
            sleep(REFRESH_INTERVAL).await;
            match self.client.refresh_download(&result.download, result.reader).await {
                Ok(download) => *self.download.lock() = download,
                Err(error) if error.code.is_retryable() => {}
                Err(error) => return error,
            }
        }
    }

    async fn write_parts(&self, parts: &[PartPlan]) -> Result<Vec<String>> {
        // Neighboring slices have the same holders.
        let mut indexes: Vec<_> = (0..parts.len()).collect();
        indexes.shuffle(&mut rand::rng());
        let write_part = |index| async move {
            retry_request(|attempt_count| self.write_part(index, &parts[index], attempt_count))
                .await
                .map(|tag| (index, tag))
        };
        let concurrency = PARTS_PER_AGGREGATOR * self.download.lock().endpoints.len().max(1);
        let mut entity_tags: Vec<_> =
            stream::iter(indexes).map(write_part).buffer_unordered(concurrency).try_collect().await?;
        entity_tags.sort();
        Ok(entity_tags.into_iter().map(|(_, tag)| tag).collect())
    }

    /// Returns the part's entity tag.
    async fn write_part(&self, index: usize, plan: &PartPlan, attempt_count: usize) -> Result<String> {
        let endpoint = self.choose_aggregator(plan.find_main_slice())?;
        let result = self.request_part(&endpoint, index, plan, attempt_count).await;
        result.unwrap_or_else(|error| Err(Error::new(ErrorCode::Unavailable, error.to_string()))).map_err(|error| {
            self.attempt_counts.lock().entry(endpoint.node.clone()).or_default().0 += 1;
            Error::new(error.code, format!("{} cannot write a part of {}: {error}", endpoint.node, self.object))
        })
    }

    fn list_holders(&self, slice_index: usize) -> Vec<Endpoint> {
        let download = self.download.lock();
        let holders = self.content.locate_slice(&download, slice_index).1.holders.iter();
        holders.filter_map(|&index| download.endpoints.get(index as usize).cloned()).collect()
    }

    fn choose_aggregator(&self, slice_index: usize) -> Result<Endpoint> {
        let mut counts = self.attempt_counts.lock();
        let endpoint =
            self.list_holders(slice_index).into_iter().min_by_key(|holder| counts.get(&holder.node).copied());
        let endpoint =
            endpoint.ok_or_else(|| Error::new(ErrorCode::Unavailable, format!("slice {slice_index} has no holder")))?;
        counts.entry(endpoint.node.clone()).or_default().1 += 1;
        Ok(endpoint)
    }

    /// Each attempt reads from another holder.
    fn build_excerpt(&self, slice_index: usize, ranges: &[Range<u64>], attempt_count: usize) -> SliceExcerpt {
        let holder = self.list_holders(slice_index).into_iter().cycle().nth(attempt_count);
        let source = holder.and_then(|holder| self.nodes.iter().find(|node| node.name == holder.node));
        let (download, Range { start, end }) = (self.download.lock(), self.slices[slice_index].clone());
        let (key, location) = self.content.locate_slice(&download, slice_index);
        let sum = HeldSum { key, digest: location.digest, byte_count: end - start };
        let sources = source.map(|node| (node.name.clone(), node.private_address.clone())).into_iter().collect();
        SliceExcerpt { order: CopyOrder { sum, sources }, ranges: ranges.into() }
    }

    async fn request_part(
        &self,
        endpoint: &Endpoint,
        index: usize,
        plan: &PartPlan,
        attempt_count: usize,
    ) -> io::Result<Result<String>> {
        let (mut reader, mut writer) = self.client.create_dialer().connect_aggregator(endpoint).await?;
        writer.send_message(&DataRequest::Archive).await?;
        let build_batch = |batch: &[ExcerptPlan]| -> Vec<_> {
            batch.iter().map(|(slice, ranges)| self.build_excerpt(*slice, ranges, attempt_count)).collect()
        };
        let mut batches = plan.split_batches();
        loop {
            match timeout(SILENCE_TIMEOUT, reader.read_message(MAX_DATA_MESSAGE_BYTES)).await?? {
                ArchiveReply::Ping => continue,
                ArchiveReply::Ready => {
                    if reader.get_peer_hello().is_some_and(|hello| hello.feature_version < FeatureVersion::V4) {
                        batches = vec![&plan.excerpts];
                    }
                    let count_bytes = |batch: &&[ExcerptPlan]| batch.iter().map(count_excerpt_bytes).sum();
                    let part = ArchivePart {
                        header_bytes: plan.header.len() as u64,
                        excerpts: build_batch(batches[0]),
                        later_batch_bytes: batches[1..].iter().map(count_bytes).collect(),
                    };
                    timeout(SILENCE_TIMEOUT, writer.send_message(&part)).await??;
                }
                ArchiveReply::Batch(index) if index < batches.len() => {
                    timeout(SILENCE_TIMEOUT, writer.send_message(&build_batch(batches[index]))).await??;
                    continue;
                }
                ArchiveReply::Checksum(checksum) => {
                    let url = self.object.sign_part(&self.id, index, &checksum).await.map_err(io::Error::other)?;
                    timeout(SILENCE_TIMEOUT, writer.send_message(&url)).await??;
                }
                ArchiveReply::Stored { entity_tag } => return Ok(Ok(entity_tag)),
                ArchiveReply::Failed(error) => return Ok(Err(error)),
                reply => return Err(io::Error::other(format!("unexpected reply {reply:?}"))),
            }
            for chunk in plan.header.chunks(MAX_DATA_MESSAGE_BYTES) {
                timeout(SILENCE_TIMEOUT, writer.write_payload(chunk)).await??;
            }
        }
    }
}
