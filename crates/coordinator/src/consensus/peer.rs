//! The calls between coordinators. They are encoded like stored records, so that adjacent releases can exchange them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardfold_core::gate::Report;
use shardfold_core::identity::Identity;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::view::NodeState;
use shardfold_transport::{ExpectedPeer, FrameReader, FrameWriter, MAX_CONTROL_MESSAGE_BYTES, TlsContext};

use super::ClientKind;
use crate::storage::{decode_record, encode_record};
use crate::types::{Member, RaftId, SnapshotMeta, Types, Vote};

/// A call's timeout is this, plus the time that its request takes at `MIN_BYTES_PER_SECOND`.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BYTES_PER_SECOND: f64 = 250e3;
/// A peer is down once its last reply is this old.
const REPLY_LIFETIME: Duration = Duration::from_millis(2500);

#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    /// Refused unless the receiver has the Raft ID `target` and has passed its restart gate.
    Raft {
        target: RaftId,
        request: Box<RaftRequest>,
    },
    /// For the caller's restart gate. The receiver first raises its term to `fence_term`.
    GetReport {
        fence_term: Option<u64>,
    },
    /// Asks the leader whether `raft_id` is a member. If `is_new`, the ID has never been one and may be added.
    Join {
        raft_id: RaftId,
        is_new: bool,
    },
    Ping,
    /// Asks for the leadership, because the caller has been redirecting clients of `kind` for `redirected_for`.
    /// The reply is `Pong`, whatever the decision.
    Handover {
        raft_id: RaftId,
        kind: ClientKind,
        redirected_for: Duration,
    },
}

#[derive(Serialize, Deserialize)]
pub enum RaftRequest {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// The receiver collects the chunks of one connection.
    SnapshotChunk {
        offset: usize,
        bytes: ByteBuf,
    },
    InstallSnapshot {
        vote: Vote,
        meta: SnapshotMeta,
    },
}

#[derive(Serialize, Deserialize)]
pub enum PeerResponse {
    /// Holds the reason, as a sentence for `status`.
    Refused(String),
    Appended(StreamAppendResult<Types>),
    Voted(VoteResponse<Types>),
    LeaderTransferred(TransferLeaderResponse<Types>),
    ChunkReceived,
    SnapshotInstalled(SnapshotResponse<Types>),
    Report {
        report: Report<NodeName>,
        members: Vec<Member>,
    },
    Joined(JoinOutcome),
    Pong,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinOutcome {
    /// The receiver is not the leader, or could not commit the change.
    Undecided,
    Member,
    /// The Raft ID was replaced. The caller needs a new one.
    Retired,
    /// The cluster has no coordinator of the caller's name.
    Unlisted,
}

struct Reply {
    received_at: Instant,
    refusal: Option<String>,
}

/// How to reach the other coordinators, and how each answered its last Raft request.
pub struct Peers {
    tls: TlsContext,
    /// From the configuration file, which may be older than the membership.
    pub configured_addresses: Vec<String>,
    replies: Mutex<BTreeMap<NodeName, Reply>>,
}

impl Peers {
    pub fn new(tls: TlsContext, configured_addresses: Vec<String>) -> Self {
        Self { tls, configured_addresses, replies: Mutex::default() }
    }

    pub(super) fn record_response(&self, name: &str, response: Option<&PeerResponse>) {
        let mut replies = self.replies.lock();
        let refusal = match response {
            None => return drop(replies.remove(name)),
            Some(PeerResponse::Refused(reason)) => Some(reason.clone()),
            Some(_) => None,
        };
        replies.insert(name.to_owned(), Reply { received_at: Instant::now(), refusal });
    }

    /// Returns `Up` for a peer that takes part in Raft, `CatchingUp` for one that refuses to, and otherwise `Down`.
    pub fn get_state(&self, name: &str) -> NodeState {
        match self.replies.lock().get(name).filter(|reply| reply.received_at.elapsed() < REPLY_LIFETIME) {
            None => NodeState::Down,
            Some(Reply { refusal: Some(_), .. }) => NodeState::CatchingUp,
            Some(_) => NodeState::Up,
        }
    }

    pub(super) fn list_refusals(&self) -> Vec<String> {
        let replies = self.replies.lock();
        let recent = replies.values().filter(|reply| reply.received_at.elapsed() < REPLY_LIFETIME);
        recent.filter_map(|reply| reply.refusal.clone()).collect()
    }
}

/// Calls whichever coordinator listens at one address.
pub struct PeerClient {
    pub peers: Arc<Peers>,
    address: String,
    connection: Option<(NodeName, (FrameReader, FrameWriter))>,
}

impl PeerClient {
    pub fn new(peers: Arc<Peers>, address: String) -> Self {
        Self { peers, address, connection: None }
    }

    /// Returns the name in the peer's certificate, and its response.
    pub async fn call_peer(&mut self, request: &PeerRequest) -> anyhow::Result<(NodeName, PeerResponse)> {
        let request = ByteBuf::from(encode_record(request));
        let timeout = CALL_TIMEOUT + Duration::from_secs_f64(request.len() as f64 / MIN_BYTES_PER_SECOND);
        let result = tokio::time::timeout(timeout, self.exchange_frames(&request)).await;
        result.unwrap_or_else(|_| bail!("no response in {timeout:?}")).with_context(|| self.address.clone())
    }

    async fn exchange_frames(&mut self, request: &ByteBuf) -> anyhow::Result<(NodeName, PeerResponse)> {
        // The connection is put back only after a whole exchange, so a cancelled call cannot leave a response behind.
        let (name, (mut reader, mut writer)) = match self.connection.take() {
            Some(connection) => connection,
            None => {
                let connection = self.peers.tls.connect(&self.address, ExpectedPeer::AnyCoordinator).await?;
                let Some(Identity::Coordinator(name)) = connection.get_peer_identity().cloned() else {
                    bail!("the peer is not a coordinator");
                };
                (name, connection.split())
            }
        };
        writer.send_message(request).await?;
        let response = decode_record(&reader.read_message::<ByteBuf>(MAX_CONTROL_MESSAGE_BYTES).await?)?;
        self.connection = Some((name.clone(), (reader, writer)));
        Ok((name, response))
    }
}
