//! Gives an archived result its optimizer state and its rounding to BF16, in a second round after its publish.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, select_all};
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::geometry::Geometry;
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::{Layout, RESULT_DTYPE_KEY};
use shardfold_core::model::Model;
use shardfold_core::protocol::archive::ArchiveReply;
use shardfold_core::protocol::control::{Request, RoundChange};
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::Endpoint;
use shardfold_core::settings::NodeRole;
use shardfold_core::step::ImportedSum;
use shardfold_core::update_kind::ResultDtype;
use tokio::time::{sleep, timeout};

use super::SILENCE_TIMEOUT;
use super::state_file::{
    LEARNING_RATE_STEP_KEY, RESULT_KEY, ResultIdentity, STEP_COUNT_KEY, VARIABLES, combine_digests, list_state_tensors,
};
use crate::client::Client;
use crate::dialer::MAX_DATA_MESSAGE_BYTES;
use crate::files::TensorSet;
use crate::parallel::{map_parallel, run_blocking};
use crate::source::RangeSource;

const CHUNK_BYTES: usize = 256 << 10;
/// How often each aggregator is asked what it lacks. Slices can move at any time before the commit.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const SKIP_ADVICE: &str = "to publish only the weights, pass --no-optimizer-state";

pub(crate) struct ArchiveImport {
    state: Option<HashedState>,
    result_dtype: ResultDtype,
}

/// Optimizer state that belongs to the published weights.
struct HashedState {
    source: Arc<dyn RangeSource>,
    geometry: Geometry,
    sums: Vec<ImportedSum>,
}

pub(super) fn add_skip_advice(error: Error) -> Error {
    Error::new(error.code, format!("{error}; {SKIP_ADVICE}"))
}

async fn hash_ranges(source: Arc<dyn RangeSource>, ranges: Vec<Range<u64>>) -> Result<Vec<Digest>> {
    map_parallel(ranges, move |range, worker| {
        let mut hasher = blake3::Hasher::new();
        for offset in range.clone().step_by(CHUNK_BYTES) {
            worker.check_cancellation()?;
            worker.buffer.resize(CHUNK_BYTES.min((range.end - offset) as usize), 0);
            source.read_range(offset, &mut worker.buffer)?;
            hasher.update(&worker.buffer);
        }
        Ok(hasher.finalize().into())
    })
    .await
}

/// Returns the bytes of one variable's slice in the bound state.
fn get_state_range(geometry: &Geometry, variable_index: usize, slice: SliceIndex) -> Range<u64> {
    let (first_lane, lanes) = (variable_index as u64 * geometry.lane_count, geometry.get_slice_lanes(slice));
    4 * (first_lane + lanes.start)..4 * (first_lane + lanes.end)
}

async fn check_result(state: &TensorSet, weights: Arc<dyn RangeSource>, byte_count: u64) -> Result<()> {
    let identity = state.metadata.get(RESULT_KEY).and_then(|text| serde_json::from_str(text).ok());
    if let Some(ResultIdentity { digest, slice_ends }) = identity
        && slice_ends.is_sorted()
        && slice_ends.last() == Some(&byte_count)
    {
        let starts = std::iter::once(&0).chain(&slice_ends);
        let ranges = starts.zip(&slice_ends).map(|(&start, &end)| start..end).collect();
        if combine_digests(hash_ranges(weights, ranges).await?) == digest {
            return Ok(());
        }
    }
    let message = format!("{} is not the optimizer state that was archived with these weights", state.origin);
    Err(add_skip_advice(Error::new(ErrorCode::InvalidFile, message)))
}

/// Returns the metadata entry `key` of `tensors`, or the default if there is none.
pub(super) fn parse_entry<T: Default, E: Display>(
    tensors: &TensorSet,
    key: &str,
    parse: impl Fn(&str) -> std::result::Result<T, E>,
) -> Result<T> {
    let value = tensors.metadata.get(key).map_or(Ok(T::default()), |text| parse(text));
    value.map_err(|error| Error::new(ErrorCode::InvalidFile, format!("{}: {key}: {error}", tensors.origin)))
}

impl ArchiveImport {
    /// Returns the dtype in which sites got the result that is archived as `weights`. Any other file has F32.
    pub fn read_result_dtype(weights: &TensorSet) -> Result<ResultDtype> {
        parse_entry(weights, RESULT_DTYPE_KEY, |text| serde_json::from_value(text.into()))
    }

    /// Checks all that can be checked before `weights` are published as a round of `model` with `geometry`. Returns `None`
    /// if that round is the whole archive.
    pub async fn prepare(
        client: &Client,
        state: Option<TensorSet>,
        result_dtype: ResultDtype,
        model: &Model,
        geometry: &Geometry,
        weights: Arc<dyn RangeSource>,
    ) -> Result<Option<Self>> {
        if state.is_none() && result_dtype.is_f32() {
            return Ok(None);
        }
        if client.get_status().await?.schedule.is_some() {
            let part = if state.is_some() { "optimizer state" } else { "rounding to BF16" };
            let message = format!(
                "a scheduled round could open between the weights and their {part}; run `schedule clear` first"
            );
            let error = Error::new(ErrorCode::Conflict, message);
            return Err(if result_dtype.is_f32() { add_skip_advice(error) } else { error });
        }
        let state = match state {
            Some(state) => Some(HashedState::new(state, model, geometry, weights).await?),
            None => None,
        };
        let mut sums = state.iter().flat_map(|state| &state.sums);
        if !result_dtype.is_f32() || sums.any(|sum| sum.learning_rate_step_count > 0) {
            client.call(Request::CheckFeatureVersion(FeatureVersion::V7)).await?;
        }
        Ok(Some(Self { state, result_dtype }))
    }

    pub fn has_state(&self) -> bool {
        self.state.is_some()
    }

    /// Commits the result of `base` again with the state and the rounding, and returns that round.
    pub async fn commit_round(&self, client: &Client, base: RoundId) -> Result<RoundId> {
        let committing = async {
            let request = Request::OpenStateImport {
                request_id: rand::random(),
                base,
                imported_state: self.state.as_ref().map(|state| state.sums.clone()).unwrap_or_default(),
                result_dtype: self.result_dtype,
            };
            let round = client.call_for_round(request).await?.round;
            let serving = OptionFuture::from(self.state.as_ref().map(|state| state.serve_aggregators(client, round)));
            let view = tokio::select! {
                view = client.wait_import_round(round) => crate::calls::check_rollback(view?, base)?,
                Some(error) = serving => {
                    client.change_round(round, RoundChange::Abort).await?;
                    return Err(error);
                }
            };
            let build_error = |reason| Error::new(ErrorCode::Aborted, format!("round {round} was aborted: {reason}"));
            view.abort_reason.map(build_error).map_or(Ok(round), Err)
        };
        let part = if self.has_state() { "optimizer state" } else { "rounding to BF16" };
        committing.await.map_err(|error| {
            Error::new(
                error.code,
                format!("round {base} has the weights without their {part}, so publish again: {error}"),
            )
        })
    }
}

impl HashedState {
    async fn new(state: TensorSet, model: &Model, geometry: &Geometry, weights: Arc<dyn RangeSource>) -> Result<Self> {
        let state_geometry = Geometry::new(&model.vector, geometry.kind);
        let is_paired = check_result(&state, weights, geometry.get_input_range(0..state_geometry.lane_count).end).await;
        let geometry = state_geometry;
        let stored = state.describe_tensors().tensors;
        let variables =
            VARIABLES.iter().filter(|(_, prefix)| stored.iter().any(|tensor| tensor.name.starts_with(prefix)));
        let kinds: Vec<_> = variables.map(|&(kind, _)| kind).collect();
        let layout = Layout { tensors: list_state_tensors(&model.layout, &kinds), metadata: Default::default() };
        let parse_count = |key| parse_entry(&state, key, str::parse::<u64>).map_err(add_skip_advice);
        let (step_count, learning_rate_step_count) =
            (parse_count(STEP_COUNT_KEY)?, parse_count(LEARNING_RATE_STEP_KEY)?);
        // Other frozen or copied tensors fail both checks, and this one names them.
        let source = run_blocking(move || state.bind(&layout)).await.map_err(add_skip_advice)?;
        is_paired?;
        let mut sums = Vec::new();
        for (index, kind) in kinds.into_iter().enumerate() {
            let ranges = geometry.iterate_slices().map(|slice| get_state_range(&geometry, index, slice)).collect();
            let slice_digests = hash_ranges(source.clone(), ranges).await?;
            sums.push(ImportedSum { kind, slice_digests, step_count, learning_rate_step_count });
        }
        Ok(Self { source, geometry, sums })
    }

    /// Returns only an error that no retry avoids.
    async fn serve_aggregators(&self, client: &Client, round: RoundId) -> Error {
        let (mut endpoints, mut servers) = (Vec::new(), Vec::new());
        loop {
            let nodes = client.get_directory().await.map(|(nodes, _)| nodes).unwrap_or_default();
            for node in nodes {
                let endpoint = Endpoint { node: node.name, address: node.public_address };
                if node.role == NodeRole::Aggregator && !endpoints.contains(&endpoint) {
                    endpoints.push(endpoint.clone());
                    servers.push(Box::pin(self.serve_aggregator(client, round, endpoint)));
                }
            }
            if servers.is_empty() {
                sleep(POLL_INTERVAL).await;
            } else if let Ok((error, ..)) = timeout(SILENCE_TIMEOUT, select_all(&mut servers)).await {
                return error;
            }
        }
    }

    async fn serve_aggregator(&self, client: &Client, round: RoundId, endpoint: Endpoint) -> Error {
        loop {
            match self.send_missing_slices(client, round, &endpoint).await.map_err(io::Error::downcast) {
                Ok(()) => {}
                Err(Ok(error)) => return error,
                Err(Err(error)) => tracing::debug!("cannot send optimizer state to {}: {error}", endpoint.node),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// An error that wraps an `Error` is final. Any other is the connection's.
    async fn send_missing_slices(&self, client: &Client, round: RoundId, endpoint: &Endpoint) -> io::Result<()> {
        let connection = client.create_dialer().connect_aggregator(endpoint).await;
        let (mut reader, mut writer) = connection.map_err(|error| io::Error::other(error.to_string()))?;
        writer.send_message(&DataRequest::ImportState { round }).await?;
        loop {
            let key = match timeout(SILENCE_TIMEOUT, reader.read_message(MAX_DATA_MESSAGE_BYTES)).await?? {
                ArchiveReply::Ping => continue,
                ArchiveReply::Missing(key) if key.slice.0 < self.geometry.slice_count => key,
                ArchiveReply::Imported => return Ok(()),
                ArchiveReply::Failed(error) => return Err(io::Error::other(error)),
                reply => return Err(io::Error::other(format!("unexpected reply {reply:?}"))),
            };
            let index = self.sums.iter().position(|sum| sum.kind == key.name.kind).ok_or(io::ErrorKind::InvalidData)?;
            let Range { start, end } = get_state_range(&self.geometry, index, key.slice);
            for offset in (start..end).step_by(CHUNK_BYTES) {
                let (mut bytes, source) = (vec![0; CHUNK_BYTES.min((end - offset) as usize)], self.source.clone());
                let read = run_blocking(move || source.read_range(offset, &mut bytes).map(|()| bytes));
                timeout(SILENCE_TIMEOUT, writer.write_payload(&read.await.map_err(io::Error::other)?)).await??;
            }
        }
    }
}
