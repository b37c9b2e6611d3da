//! The calls between coordinators. They are encoded like stored records, so that adjacent releases can exchange them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardfold_core::cluster::Lineage;
use shardfold_core::gate::Report;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, Version};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::view::NodeState;
use shardfold_transport::{
    ExpectedPeer, FrameReader, FrameWriter, MAX_CONTROL_MESSAGE_BYTES, TlsContext, apply_jitter,
};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::ClientKind;
use super::duplicates::{BootId, BootIdStore};
use crate::clock::ClockReading;
use crate::record::{VERSIONED_FORMAT_VERSION, decode_record, encode_record, encode_record_as};
use crate::storage::HistoryRow;
use crate::types::{Member, RaftId, SnapshotMeta, Types, Vote};

/// A call's timeout is this, plus the time that its request takes at `MIN_BYTES_PER_SECOND`.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BYTES_PER_SECOND: f64 = 250e3;
/// More than a jumbo frame, and less than TCP's initial window.
pub(super) const PROBE_PADDING_BYTES: usize = 10_000;
/// The pause after a failed call is up to this many round trips of the last TCP handshake.
const BACKOFF_ROUND_TRIP_COUNT: u32 = 6;
const MAX_BACKOFF: Duration = Duration::from_secs(15);
/// A peer is down once its last reply is this old.
const REPLY_LIFETIME: Duration = Duration::from_millis(2500);

/// A request or a response, and the process that sends it.
#[derive(Serialize, Deserialize)]
pub struct Envelope<Message> {
    pub boot_id: BootId,
    pub message: Message,
    /// Makes a probe and its response fill a packet.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "serde_bytes")]
    pub padding: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    /// Refused unless the receiver has the Raft ID `target` and has passed its restart gate.
    Raft {
        target: RaftId,
        /// Lets a receiver with an empty disk find a leader that its configuration does not list.
        caller_address: Option<String>,
        /// The caller's `Peers::is_state_confirmed`.
        is_state_confirmed: bool,
        /// Release 0.3.0 does not send it.
        #[serde(default)]
        lineage: Option<Lineage>,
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
        #[serde(default)]
        lineage: Option<Lineage>,
    },
    Ping,
    GetClock,
    /// An aggregator's request to the leader.
    Relay {
        aggregator: NodeName,
        request: Box<Request>,
    },
    /// The request of a site or an operator to the leader. It was sent at most `max_age_ms` ago.
    RelayClient {
        identity: Option<Identity>,
        request: Box<Request>,
        max_age_ms: u64,
        is_repetition: bool,
    },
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
    /// Precedes a snapshot. The first of these requests has no rows, and tells the sender where to begin.
    HistoryRows(Vec<HistoryRow>),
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
    /// Like `Refused`.
    DiskHung(String),
    /// Another process has answered at the caller's address since the caller did.
    Replaced,
    Appended(StreamAppendResult<Types>),
    Voted(VoteResponse<Types>),
    LeaderTransferred(TransferLeaderResponse<Types>),
    ChunkReceived,
    /// The receiver has every history record up to this version.
    HistoryStored(Version),
    SnapshotInstalled(SnapshotResponse<Types>),
    Report {
        report: Report<NodeName>,
        members: Vec<Member>,
        /// Release 0.3.0 does not send it.
        #[serde(default)]
        continuity: Option<super::Continuity>,
    },
    Joined(JoinOutcome),
    Pong,
    Clock(ClockReading),
    Relayed(Box<Response>),
}

#[derive(Serialize, Deserialize)]
pub enum JoinOutcome {
    /// The receiver knows no leader, or could not commit the change.
    Undecided,
    /// Holds the leader's address.
    Redirect(String),
    Member,
    /// The Raft ID was replaced, or its log has diverged. The caller needs a new one.
    Retired,
    /// The cluster has no coordinator of the caller's name.
    Unlisted,
}

struct Reply {
    received_at: Instant,
    state: NodeState,
    refusal: Option<String>,
}

/// How to reach the other coordinators, and how each answered its last Raft request.
pub struct Peers {
    pub tls: TlsContext,
    pub(super) boot_id: BootId,
    pub(super) boot_ids: Arc<BootIdStore>,
    /// Cancelled by the response `Replaced`.
    pub replaced: CancellationToken,
    /// Whether this process leads, and has found since its election that the log is not an old copy.
    pub is_state_confirmed: AtomicBool,
    /// From the configuration file, which may be older than the membership.
    pub configured_addresses: Vec<String>,
    /// The voters that this coordinator reaches, while they are too few to commit. See `reachability`.
    pub(super) minority: Mutex<BTreeSet<NodeName>>,
    replies: Mutex<BTreeMap<NodeName, Reply>>,
    logged_refusals: Mutex<BTreeSet<String>>,
}

impl Peers {
    pub fn new(tls: TlsContext, configured_addresses: Vec<String>, data_directory: &Path) -> Self {
        Self {
            tls,
            boot_id: rand::random(),
            boot_ids: Arc::new(BootIdStore::load(data_directory)),
            replaced: CancellationToken::new(),
            is_state_confirmed: AtomicBool::new(false),
            configured_addresses,
            minority: Mutex::default(),
            replies: Mutex::default(),
            logged_refusals: Mutex::default(),
        }
    }

    /// Follows a failed call that is repeated on a new connection. Handshakes that time out in the queue of a slow link
    /// would otherwise keep it full. A partition does not raise the round trip, so its end is noticed as soon.
    pub(super) async fn wait_before_redial(&self) {
        let delay = MAX_BACKOFF.min(self.tls.get_dial_round_trip() * BACKOFF_ROUND_TRIP_COUNT);
        tokio::time::sleep(apply_jitter(delay)).await;
    }

    /// Logs each reason once.
    pub(super) fn log_refusal(&self, name: &str, reason: String) {
        if self.logged_refusals.lock().insert(reason.clone()) {
            tracing::warn!("{name} refuses this coordinator: {reason}");
        }
    }

    pub(super) fn record_response(&self, name: &str, response: Option<&PeerResponse>) {
        let mut replies = self.replies.lock();
        let (state, refusal) = match response {
            None => return drop(replies.remove(name)),
            Some(PeerResponse::Refused(reason)) => (NodeState::CatchingUp, Some(reason.clone())),
            Some(PeerResponse::DiskHung(reason)) => (NodeState::DiskFailing, Some(reason.clone())),
            Some(_) => (NodeState::Up, None),
        };
        replies.insert(name.to_owned(), Reply { received_at: Instant::now(), state, refusal });
    }

    /// Returns `Up` for a peer that takes part in Raft, and `Down` for one that does not answer.
    pub fn get_state(&self, name: &str) -> NodeState {
        match self.replies.lock().get(name).filter(|reply| reply.received_at.elapsed() < REPLY_LIFETIME) {
            None => NodeState::Down,
            Some(reply) => reply.state,
        }
    }

    pub(super) fn list_refusals(&self) -> Vec<String> {
        let replies = self.replies.lock();
        let recent = replies.values().filter(|reply| reply.received_at.elapsed() < REPLY_LIFETIME);
        recent.filter_map(|reply| reply.refusal.clone()).collect()
    }
}

struct PeerConnection {
    /// From the certificate.
    name: NodeName,
    connected_at: Instant,
    channel: (FrameReader, FrameWriter),
    /// How long the last exchange took.
    response_time: Duration,
}

/// Calls whichever coordinator listens at one address.
pub struct PeerClient {
    pub peers: Arc<Peers>,
    pub address: String,
    connection: Option<PeerConnection>,
    padding_bytes: usize,
    /// Requests have a format that releases before 0.8.0 refuse.
    pub(super) is_versioned: bool,
}

impl PeerClient {
    pub fn new(peers: Arc<Peers>, address: String) -> Self {
        Self { peers, address, connection: None, padding_bytes: 0, is_versioned: false }
    }

    /// Pads the next call, so that a `Ping` fails on a path that loses large packets in either direction.
    pub fn with_padding(self) -> Self {
        Self { padding_bytes: PROBE_PADDING_BYTES, ..self }
    }

    /// Returns the name in the peer's certificate, and its response.
    pub async fn call_peer(&mut self, request: &PeerRequest) -> anyhow::Result<(NodeName, PeerResponse)> {
        self.call_with_hedging(request, CALL_TIMEOUT).await
    }

    /// Like `call_peer`. If an established connection stalls, the request is also sent on a new one each time that a
    /// response is overdue by `hedge_delay`, and the first to end decides.
    ///
    /// TCP doubles its retransmission timeout, so a connection can stay silent for twice as long as an outage. Failing
    /// the call after `hedge_delay` instead would cut off every peer with a longer round trip.
    pub async fn call_with_hedging(
        &mut self,
        request: &PeerRequest,
        hedge_delay: Duration,
    ) -> anyhow::Result<(NodeName, PeerResponse)> {
        let padding = vec![0; std::mem::take(&mut self.padding_bytes)];
        let envelope = Envelope { boot_id: self.peers.boot_id, message: request, padding };
        let request = ByteBuf::from(match self.is_versioned {
            true => encode_record_as(VERSIONED_FORMAT_VERSION, &envelope),
            false => encode_record(&envelope),
        });
        let transfer_time = Duration::from_secs_f64(request.len() as f64 / MIN_BYTES_PER_SECOND);
        let call_timeout = CALL_TIMEOUT + transfer_time;
        // The connection is put back only after a whole exchange, so a cancelled call cannot leave a response behind.
        let connection = self.connection.take();
        let hedge_interval = match &connection {
            Some(connection) => hedge_delay + transfer_time + 2 * connection.response_time,
            None => call_timeout,
        };
        let result = timeout(call_timeout, async {
            let mut attempts = FuturesUnordered::from_iter([self.exchange_frames(connection, &request)]);
            loop {
                match timeout(hedge_interval, attempts.select_next_some()).await {
                    Ok(result) => return result,
                    Err(_) => attempts.push(self.exchange_frames(None, &request)),
                }
            }
        });
        let result = result.await.unwrap_or_else(|_| bail!("no response in {call_timeout:?}"));
        let (connection, response) = result.with_context(|| self.address.clone())?;
        if matches!(response, PeerResponse::Replaced) {
            self.peers.replaced.cancel();
        }
        Ok((self.connection.insert(connection).name.clone(), response))
    }

    async fn exchange_frames(
        &self,
        connection: Option<PeerConnection>,
        request: &ByteBuf,
    ) -> anyhow::Result<(PeerConnection, PeerResponse)> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => self.connect_peer().await?,
        };
        let PeerConnection { name, connected_at, channel: (reader, writer), response_time } = &mut connection;
        let sent_at = Instant::now();
        writer.send_message(request).await?;
        let Envelope { boot_id, message, .. } =
            decode_record(&reader.read_message::<ByteBuf>(MAX_CONTROL_MESSAGE_BYTES).await?)?;
        *response_time = sent_at.elapsed();
        let is_current = self.peers.boot_ids.record_response(name, &self.address, boot_id, *connected_at).await;
        ensure!(is_current, "another process has replaced this one as {name}");
        Ok((connection, message))
    }

    async fn connect_peer(&self) -> anyhow::Result<PeerConnection> {
        let connection = self.peers.tls.connect(&self.address, ExpectedPeer::AnyCoordinator).await?;
        let Some(Identity::Coordinator(name)) = connection.get_peer_identity().cloned() else {
            bail!("the peer is not a coordinator");
        };
        Ok(PeerConnection {
            name,
            connected_at: Instant::now(),
            channel: connection.split(),
            response_time: Duration::ZERO,
        })
    }
}
