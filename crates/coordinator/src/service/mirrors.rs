//! Serves the metadata that the aggregators store.

mod deltas;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::cluster::{ClusterState, TimelineCommand};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::control::{LONG_POLL_MS, Request, Response};
use shardfold_core::protocol::metadata::{MetadataChunk, MetadataPart, Position, PositionReport};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use self::deltas::Deltas;
use super::backups::BackupStates;
use super::confirmations::Confirmations;
use super::history_reader::HistoryReader;
use super::record_holders::RecordHolders;
use super::restore_check::{build_start_response, propose_command};
use crate::consensus::RaftNode;
use crate::record::{VERSIONED_FORMAT_VERSION, encode_record, encode_record_as};

const CHUNK_BYTES: usize = 256 << 10;
const CACHED_PART_COUNT: usize = 4;

#[derive(Default)]
pub struct Mirrors {
    pub confirmations: Confirmations,
    pub record_holders: RecordHolders,
    /// Every aggregator reads the same parts at about the same time.
    cache: Mutex<VecDeque<CachedPart>>,
    deltas: Deltas,
    history_reader: HistoryReader,
}

type CachedRecord = Arc<OnceCell<Arc<Vec<u8>>>>;

struct CachedPart {
    key: (MetadataPart, Position),
    record: CachedRecord,
}

/// Suspends the cluster if `report` names entries that the log lacks.
pub async fn check_position_report(raft_node: &RaftNode, node: &str, report: &PositionReport) -> Result<()> {
    let is_suspect = {
        let state = raft_node.storage.machine.read_state();
        if state.get_revocations().is_revoked(&Identity::Aggregator(node.into())) {
            return Err(build_identity_error(node));
        }
        match state.get_suspension() {
            None => state.is_behind(report),
            Some(_) => report.stored.as_ref().is_some_and(|head| state.find_conflicting_version(head).is_some()),
        }
    };
    // A deposed leader is behind too, but cannot commit.
    if is_suspect {
        propose_command(raft_node, TimelineCommand::Suspend { node: node.into(), report: report.clone().into() })
            .await?;
    }
    Ok(())
}

fn build_identity_error(node: &str) -> Error {
    Error::new(ErrorCode::Unauthorized, format!("the certificate of aggregator {node} is revoked or unknown"))
}

/// Returns the private address of an aggregator that may read the metadata of `state`.
fn authorize_reader(state: &ClusterState, node: &str) -> Result<String> {
    state.get_suspension().cloned().map_or(Ok(()), Err)?;
    let spec = state.iterate_nodes().find(|spec| spec.name == node).ok_or_else(|| build_identity_error(node))?;
    Ok(spec.private_address.clone())
}

impl Mirrors {
    /// Returns `None` for a request that is not about the metadata.
    pub async fn handle_request(
        &self,
        raft_node: &RaftNode,
        backup_states: &BackupStates,
        node: &str,
        request: &Request,
    ) -> Option<Response> {
        let result = match request {
            Request::PollMetadata(report) => self.handle_poll(raft_node, backup_states, node, report).await,
            &Request::ReadMetadata { part, position, offset, base_checksum } => {
                self.read_chunk(raft_node, node, part, position, offset, base_checksum).await
            }
            // It may have been added by entries that a restore has lost. Otherwise its first poll is refused.
            Request::GetModel { .. } => {
                let state = raft_node.storage.machine.read_state();
                let is_known = state.iterate_nodes().any(|spec| spec.name == node)
                    || state.get_revocations().is_revoked(&Identity::Aggregator(node.into()));
                (!is_known).then(|| build_start_response(&state))?
            }
            _ => return None,
        };
        Some(result.unwrap_or_else(Response::Error))
    }

    async fn handle_poll(
        &self,
        raft_node: &RaftNode,
        backup_states: &BackupStates,
        node: &str,
        report: &PositionReport,
    ) -> Result<Response> {
        check_position_report(raft_node, node, report).await?;
        self.record_holders.record_report(node, report);
        let machine = &raft_node.storage.machine;
        let mut changes = machine.watch_head();
        let current = machine.read_state().get_head_position();
        if let Some(head) = &report.stored {
            self.confirmations.record_head(&machine.read_state(), node, head);
            backup_states.update_copies(machine, &self.confirmations);
        } else if machine.read_state().is_joining(node) {
            // It must not confirm its own addition, because restored coordinators would not wait for it.
            self.confirmations.confirm_head(current).await?;
        }
        if report.stored.as_ref().is_some_and(|head| head.position == current)
            && report.assigned.timeline == current.timeline
        {
            let _ = timeout(Duration::from_millis(LONG_POLL_MS), changes.changed()).await;
        }
        backup_states.update_copies(machine, &self.confirmations);
        let state = machine.read_state();
        let mut head = state.build_metadata_head(authorize_reader(&state, node)?);
        head.last_confirmed_round = self.confirmations.get_last_ended_round(head.position.timeline);
        head.cluster_time = raft_node.clock.get_reading().get_measured_time();
        Ok(Response::MetadataHead(Box::new(head)))
    }

    async fn read_chunk(
        &self,
        raft_node: &RaftNode,
        node: &str,
        part: MetadataPart,
        position: Position,
        offset: usize,
        base_checksum: Option<u64>,
    ) -> Result<Response> {
        let machine = &raft_node.storage.machine;
        let cached = {
            let state = machine.read_state();
            authorize_reader(&state, node)?;
            if !state.has_reached(position) {
                let message = format!("this coordinator has not applied version {}", position.version);
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            self.get_cached_record((part, state.get_head_position()))
        };
        let read_part =
            || self.history_reader.read_records(machine, move |state| encode_part(state, part).map(Arc::new));
        let record = cached.get_or_try_init(read_part).await?;
        if (part, offset) == (MetadataPart::Configuration, 0)
            && let Some(delta) = self.deltas.find_delta(record, base_checksum).await
        {
            return Ok(Response::MetadataChunk(delta));
        }
        let rest = record.get(offset..).unwrap_or_default();
        Ok(Response::MetadataChunk(MetadataChunk {
            bytes: rest[..rest.len().min(CHUNK_BYTES)].to_vec().into(),
            is_last: rest.len() <= CHUNK_BYTES,
            checksum: get_checksum(record),
            base_copies: Vec::new(),
        }))
    }

    /// Returns the cache's entry for `part`. Its first reader fills it.
    fn get_cached_record(&self, key: (MetadataPart, Position)) -> CachedRecord {
        let mut cache = self.cache.lock();
        if let Some(cached) = cache.iter().find(|cached| cached.key == key) {
            return cached.record.clone();
        }
        cache.push_front(CachedPart { key, record: CachedRecord::default() });
        cache.truncate(CACHED_PART_COUNT);
        cache[0].record.clone()
    }
}

fn get_checksum(record: &[u8]) -> u64 {
    u64::from_le_bytes(*record.last_chunk().expect("a record ends with its checksum"))
}

fn encode_part(state: &ClusterState, part: MetadataPart) -> Result<Vec<u8>> {
    // The suspension can begin after `authorize_reader`.
    state.get_suspension().cloned().map_or(Ok(()), Err)?;
    Ok(match part {
        MetadataPart::Configuration if state.has_feature_version(FeatureVersion::V8) => {
            encode_record_as(VERSIONED_FORMAT_VERSION, &state.build_configuration())
        }
        MetadataPart::Configuration => encode_record(&state.build_configuration()),
        MetadataPart::Actions(index) => encode_record(&state.load_action_page(index)),
        MetadataPart::Round(id) => encode_record(&state.load_round(id)?),
    })
}
