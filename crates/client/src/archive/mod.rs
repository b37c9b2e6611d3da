//! Has the aggregators write a committed round to an object store, as one safetensors file.

mod object;
mod parts;
mod source;

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{NodeName, RoundId, SliceIndex};
use shardfold_core::protocol::archive::{ArchivePart, ArchiveReply, SliceExcerpt};
use shardfold_core::protocol::assignment::{CopyOrder, HeldSum};
use shardfold_core::protocol::control::{READER_PIN_MS, RoundSelector};
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::{Download, Endpoint};
use shardfold_core::settings::NodeSpec;
use tokio::time::{sleep, timeout};

use self::object::{DIGEST_HEADER, retry_request};
pub use self::object::{StoredObject, URL_PREFIX};
use self::parts::{PartPlan, plan_parts};
pub(crate) use self::source::open_tensors;
use crate::client::{Client, MAX_DATA_MESSAGE_BYTES};
use crate::fetch::{RoundResult, get_key};

const PARTS_PER_AGGREGATOR: usize = 8;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const REFRESH_INTERVAL: Duration = Duration::from_millis(READER_PIN_MS / 10);

struct Upload<'a> {
    client: &'a Client,
    object: &'a StoredObject,
    id: String,
    nodes: Vec<NodeSpec>,
    /// The byte range of each slice in the result.
    slices: Vec<Range<u64>>,
    download: Mutex<Download>,
    /// For each aggregator, its failed attempts and then all of its attempts.
    attempt_counts: Mutex<HashMap<NodeName, (usize, usize)>>,
}

impl Client {
    /// Waits until a round above `after` is committed.
    pub async fn wait_for_commit(&self, after: RoundId) -> Result<()> {
        let result = self.find_result(RoundSelector::After(after)).await?;
        self.release_download(result.round, result.reader, None).await;
        Ok(())
    }

    /// Writes `result` to `object`, which appears only when whole and verified. Returns false if it was there already.
    ///
    /// An object with other content is replaced only with `should_overwrite`.
    pub async fn archive_result(
        &self,
        result: &RoundResult,
        object: &StoredObject,
        should_overwrite: bool,
    ) -> Result<bool> {
        let outcome = self.write_object(result, object, should_overwrite).await;
        self.release_download(result.round, result.reader, None).await;
        outcome
    }

    async fn write_object(&self, result: &RoundResult, object: &StoredObject, should_overwrite: bool) -> Result<bool> {
        let slice_digests: Vec<&[u8]> = result.download.slices.iter().map(|slice| &slice.digest.0[..]).collect();
        let digest = blake3::Hash::from(Digest::hash_parts(&slice_digests).0).to_string();
        match object.read_headers().await {
            Ok(response) if response.get_header(DIGEST_HEADER) == Ok(&digest) && !should_overwrite => return Ok(false),
            Ok(_) if !should_overwrite => {
                let message =
                    format!("{object} exists and is not round {}; pass --overwrite to replace it", result.round);
                return Err(Error::new(ErrorCode::Conflict, message));
            }
            Err(error) if error.code != ErrorCode::NotFound && !should_overwrite => return Err(error),
            _ => {}
        }
        let geometry = &result.geometry;
        let slices: Vec<_> =
            geometry.iterate_slices().map(|slice| geometry.get_output_range(geometry.get_slice_lanes(slice))).collect();
        let parts =
            plan_parts(&result.layout, &slices).map_err(|cause| Error::new(ErrorCode::InvalidArgument, cause))?;
        let upload = Upload {
            client: self,
            object,
            nodes: self.get_directory().await?.0,
            id: object.create_upload(&digest).await?,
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
        outcome.map(|()| true)
    }
}

impl Upload<'_> {
    /// Renews the reader's pin. Returns only when the round can no longer be read.
    async fn refresh_locations(&self, result: &RoundResult) -> Error {
        loop {
            sleep(REFRESH_INTERVAL).await;
            match self.client.get_download(RoundSelector::Exactly(result.round), result.reader).await {
                Ok(download) => *self.download.lock() = download,
                Err(error) if error.code.is_retryable() => {}
                Err(error) => return error,
            }
        }
    }

    async fn write_parts(&self, parts: &[PartPlan]) -> Result<()> {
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
        self.object.complete_upload(&self.id, &entity_tags.into_iter().map(|(_, tag)| tag).collect::<Vec<_>>()).await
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
        let holders = download.slices[slice_index].holders.iter();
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
        let key = get_key(&download, SliceIndex(slice_index as u32));
        let sum = HeldSum { key, digest: download.slices[slice_index].digest, byte_count: end - start };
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
        let (mut reader, mut writer) = self.client.connect_aggregator(endpoint).await?;
        writer.send_message(&DataRequest::Archive).await?;
        loop {
            match timeout(SILENCE_TIMEOUT, reader.read_message(MAX_DATA_MESSAGE_BYTES)).await?? {
                ArchiveReply::Ping => {}
                ArchiveReply::Ready => {
                    let excerpts =
                        plan.excerpts.iter().map(|(slice, ranges)| self.build_excerpt(*slice, ranges, attempt_count));
                    let (url, header_bytes) = (self.object.sign_part(&self.id, index), plan.header.len() as u64);
                    let part = ArchivePart { url, header_bytes, excerpts: excerpts.collect() };
                    timeout(SILENCE_TIMEOUT, writer.send_message(&part)).await??;
                    for chunk in plan.header.chunks(MAX_DATA_MESSAGE_BYTES) {
                        timeout(SILENCE_TIMEOUT, writer.write_payload(chunk)).await??;
                    }
                }
                ArchiveReply::Stored { entity_tag } => return Ok(Ok(entity_tag)),
                ArchiveReply::Failed(error) => return Ok(Err(error)),
            }
        }
    }
}
