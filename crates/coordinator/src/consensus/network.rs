//! openraft's network, over the calls between coordinators.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{AnyError, EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use shardfold_core::cluster::{Command, TimelineCommand};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::ids::RoundId;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::peer::{PeerClient, PeerRequest, PeerResponse, Peers, RaftRequest};
use crate::storage::Storage;
use crate::types::{Entry, Member, RaftId, Snapshot, Types, Vote};

const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;
/// Longer than the time between two campaigns. A connection from an earlier election may be dead.
const MAX_VOTE_IDLE_TIME: Duration = Duration::from_secs(2);

type CallResult<T> = Result<T, RPCError<Types>>;

/// The client for the votes of one peer, and the time of its last response.
///
/// openraft creates a client for each request and never cancels one. A handshake for each would fill a slow link, on
/// which no response then arrives before the next campaign.
type VoteClient = Arc<Mutex<Option<(PeerClient, Instant)>>>;

pub struct Network {
    peers: Arc<Peers>,
    storage: Storage,
    /// By address.
    vote_clients: HashMap<String, VoteClient>,
}

impl Network {
    pub fn new(peers: Arc<Peers>, storage: Storage) -> Self {
        Self { peers, storage, vote_clients: HashMap::new() }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = RaftClient;

    async fn new_client(&mut self, target: RaftId, member: &Member) -> RaftClient {
        let client = PeerClient::new(self.peers.clone(), member.address.clone());
        let vote_client = self.vote_clients.entry(member.address.clone()).or_default().clone();
        RaftClient { target, name: member.name.clone(), client, vote_client, storage: self.storage.clone() }
    }
}

pub struct RaftClient {
    target: RaftId,
    name: String,
    client: PeerClient,
    vote_client: VoteClient,
    storage: Storage,
}

/// Evaluates to the payload of the expected `PeerResponse` variant.
macro_rules! expect_response {
    ($response:expr, $pattern:pat => $payload:expr) => {
        match $response {
            $pattern => $payload,
            PeerResponse::Refused(reason) => return Err(build_unreachable(reason).into()),
            _ => return Err(build_unreachable("the response does not match the request").into()),
        }
    };
}

/// Sends a `RaftRequest`, and evaluates to the payload of the expected `PeerResponse` variant.
macro_rules! call_raft {
    ($client:expr, $option:expr, $request:expr, $pattern:pat => $payload:expr) => {
        expect_response!($client.send_request($request, &$option).await?, $pattern => $payload)
    };
}

fn build_unreachable(reason: impl ToString) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(reason))
}

fn raises_to_version_8(entry: &Entry) -> bool {
    let EntryPayload::Normal(proposal) = &entry.payload else { return false };
    match &*proposal.command {
        Command::RaiseFeatureVersion(version) => *version >= FeatureVersion::V8,
        Command::Timeline(TimelineCommand::Recover(recovery)) => recovery.feature_version >= FeatureVersion::V8,
        _ => false,
    }
}

impl RaftClient {
    /// Sends the history records that the target lacks. They must be there before a snapshot that refers to them.
    async fn send_history(&mut self, option: RPCOption) -> Result<(), StreamingError<Types>> {
        let version = call_raft!(self, option, RaftRequest::HistoryRows(Vec::new()), PeerResponse::HistoryStored(version) => version);
        let mut after = (version, RoundId(u64::MAX));
        loop {
            let history = self.storage.machine.get_history();
            let read = tokio::task::spawn_blocking(move || history.read_rows(after, SNAPSHOT_CHUNK_BYTES));
            let rows = read.await.map_err(build_unreachable)?;
            let Some(last) = rows.last() else { return Ok(()) };
            after = last.key;
            call_raft!(self, option, RaftRequest::HistoryRows(rows), PeerResponse::HistoryStored(_) => ());
        }
    }

    /// Sends a vote or a pre-vote once the previous one has ended, and on its connection.
    async fn request_vote(&mut self, request: RaftRequest, option: RPCOption) -> CallResult<VoteResponse<Types>> {
        let locking = timeout(option.hard_ttl(), self.vote_client.clone().lock_owned());
        let mut shared = locking.await.map_err(|_| build_unreachable("an earlier vote request has no response"))?;
        if let Some((client, _)) = shared.take().filter(|(_, used_at)| used_at.elapsed() < MAX_VOTE_IDLE_TIME) {
            self.client = client;
        }
        let result = self.send_request(request, &option).await;
        if result.is_err() {
            self.client.peers.wait_before_redial().await;
        }
        let response = result?;
        let unconnected = PeerClient::new(self.client.peers.clone(), self.client.address.clone());
        *shared = Some((std::mem::replace(&mut self.client, unconnected), Instant::now()));
        Ok(expect_response!(response, PeerResponse::Voted(response) => response))
    }

    /// A snapshot's `soft_ttl` is above the timeout of a call, so its chunks stay on one connection.
    async fn send_request(
        &mut self,
        request: RaftRequest,
        option: &RPCOption,
    ) -> Result<PeerResponse, Unreachable<Types>> {
        let membership = self.storage.machine.get_membership();
        let caller_address = membership.get_node(&self.storage.log.get_raft_id()).map(|member| member.address.clone());
        let is_state_confirmed = self.client.peers.is_state_confirmed.load(Ordering::Relaxed);
        let lineage = Some(self.storage.machine.read_state().get_lineage());
        // An earlier release would apply these entries by its own rules, and keep that state after its upgrade.
        self.client.is_versioned = self.storage.machine.read_state().has_feature_version(FeatureVersion::V8)
            || matches!(&request, RaftRequest::Append(append) if append.entries.iter().any(raises_to_version_8));
        let request = PeerRequest::Raft {
            target: self.target,
            caller_address,
            is_state_confirmed,
            lineage,
            request: Box::new(request),
        };
        let result = self.client.call_with_hedging(&request, option.soft_ttl()).await.map(|(_, response)| response);
        self.client.peers.record_response(&self.name, result.as_ref().ok());
        result.map_err(|error| {
            tracing::debug!(peer = self.name, "Raft call failed: {error:#}");
            build_unreachable(error)
        })
    }
}

impl RaftNetworkV2<Types> for RaftClient {
    type SnapshotData = Arc<[u8]>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> CallResult<AppendResult<Types>> {
        if self.client.peers.minority.lock().contains(&self.name) {
            return Err(build_unreachable("this coordinator reaches no majority of the voters").into());
        }
        Ok(
            call_raft!(self, option, RaftRequest::Append(request), PeerResponse::Appended(result) => result.map_err(Into::into)),
        )
    }

    async fn vote(&mut self, request: VoteRequest<Types>, option: RPCOption) -> CallResult<VoteResponse<Types>> {
        self.request_vote(RaftRequest::Vote(request), option).await
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, option: RPCOption) -> CallResult<VoteResponse<Types>> {
        self.request_vote(RaftRequest::PreVote(request), option).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        option: RPCOption,
    ) -> CallResult<TransferLeaderResponse<Types>> {
        Ok(
            call_raft!(self, option, RaftRequest::TransferLeader(request), PeerResponse::LeaderTransferred(result) => result),
        )
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let transfer = async {
            self.send_history(option.clone()).await?;
            for (index, chunk) in snapshot.snapshot.chunks(SNAPSHOT_CHUNK_BYTES).enumerate() {
                let (offset, bytes) = (index * SNAPSHOT_CHUNK_BYTES, chunk.to_vec().into());
                call_raft!(self, option, RaftRequest::SnapshotChunk { offset, bytes }, PeerResponse::ChunkReceived => ());
            }
            let request = RaftRequest::InstallSnapshot { vote, meta: snapshot.meta };
            Ok(call_raft!(self, option, request, PeerResponse::SnapshotInstalled(response) => response))
        };
        tokio::select! {
            result = transfer => result,
            closed = cancel => Err(closed.into()),
        }
    }
}
