//! One coordinator's part in Raft: the restart gate, the calls between coordinators, and membership.

mod clock_sync;
mod continuity;
mod disk;
mod duplicates;
mod elections;
mod failures;
mod handler;
mod handover;
mod membership;
mod network;
mod peer;
mod proposals;
mod reachability;
mod relay;
mod startup;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use continuity::Continuity;
pub use failures::build_request_error;
pub use handler::{PeerSession, RelayHandler};
pub use handover::ClientKind;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics, ServerState};
use parking_lot::Mutex;
pub use peer::{PeerClient, PeerRequest, Peers};
pub use proposals::{ProposalError, ProposalResult};
use shardfold_core::gate::Floor;
use shardfold_core::ids::NodeName;

use crate::clock::ClusterClock;
use crate::storage::{StateMachine, Storage};
use crate::types::{Member, Types};

const HEARTBEAT_INTERVAL_MS: u64 = 100;
/// A follower campaigns after the leader's lease, which equals the maximum, plus a timeout from this range: 1.5 to
/// 1.8 s of silence, or 15 missed heartbeats.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 600..900;
/// How long a leader counts as present without any sign of it, to itself and to its followers.
pub const LEADER_TIMEOUT: Duration = Duration::from_millis(ELECTION_TIMEOUT_MS.end + ELECTION_TIMEOUT_MS.start);

pub type Raft = openraft::Raft<Types, StateMachine>;

/// A coordinator under one Raft ID.
pub struct RaftNode {
    pub name: NodeName,
    pub storage: Storage,
    pub clock: ClusterClock,
    pub peers: Arc<Peers>,
    pub client_traffic: handover::ClientTraffic,
    pub leader_failures: Mutex<failures::LeaderFailures>,
    trial: Mutex<Option<proposals::Trial>>,
    /// Set when the restart gate opens.
    running: OnceLock<(Raft, Floor)>,
    /// Held while the stored vote is raised and while Raft starts, so that Raft cannot miss a fence.
    vote_lock: tokio::sync::Mutex<()>,
    /// Held during a membership change.
    membership_lock: tokio::sync::Mutex<()>,
    /// Why this coordinator does not vote, and the remedy.
    warning: Mutex<Option<String>>,
    /// The restart gate has waited for silent coordinators beyond its grace period.
    is_gate_overdue: AtomicBool,
    is_disk_hung: AtomicBool,
    is_log_confirmed: AtomicBool,
    /// The address of the last leader that this coordinator knows. Its own files may not list that one.
    leader_address: Mutex<Option<String>>,
    reachability: Mutex<reachability::Reachability>,
    lossy_voters: Mutex<BTreeSet<NodeName>>,
    relay_pool: relay::RelayPool,
}

impl RaftNode {
    pub fn new(name: NodeName, storage: Storage, clock: ClusterClock, peers: Arc<Peers>) -> Self {
        Self {
            name,
            storage,
            clock,
            peers,
            client_traffic: Default::default(),
            leader_failures: Mutex::default(),
            trial: Mutex::default(),
            running: OnceLock::new(),
            is_log_confirmed: AtomicBool::new(false),
            vote_lock: Default::default(),
            membership_lock: Default::default(),
            warning: Mutex::default(),
            is_gate_overdue: AtomicBool::default(),
            is_disk_hung: AtomicBool::new(false),
            leader_address: Mutex::default(),
            reachability: Mutex::default(),
            lossy_voters: Mutex::default(),
            relay_pool: Default::default(),
        }
    }

    /// Returns `None` while the restart gate is closed.
    pub fn get_raft(&self) -> Option<&Raft> {
        self.running.get().map(|(raft, _)| raft)
    }

    /// Returns the leader, if it is another coordinator that sent a message recently.
    pub fn find_remote_leader(&self) -> Option<Member> {
        let receiver = self.get_raft()?.metrics();
        let metrics = receiver.borrow_watched();
        metrics.last_leader_contact.filter(|contact| contact.elapsed() < LEADER_TIMEOUT)?;
        let leader = metrics.membership_config.get_node(&metrics.current_leader?)?;
        (metrics.state != ServerState::Leader).then(|| leader.clone())
    }

    /// Returns whether this coordinator is a voter that has passed the restart gate and can write.
    pub fn is_voting(&self) -> bool {
        self.get_disk_warning().is_none()
            && self.get_raft().is_some_and(|raft| raft.voter_ids().any(|raft_id| raft_id == *raft.node_id()))
    }

    /// Returns why this coordinator does not vote, and the remedy.
    pub fn get_warning(&self) -> Option<String> {
        self.get_disk_warning().or_else(|| self.warning.lock().clone())
    }

    /// Returns why this coordinator and those that it has called do not vote.
    pub fn list_warnings(&self) -> Vec<String> {
        self.get_warning().into_iter().chain(self.peers.list_refusals()).collect()
    }

    /// Stops Raft and releases the data directory.
    pub async fn shut_down(&self) {
        if let Some(raft) = self.get_raft() {
            let _ = raft.shutdown().await;
        }
        self.storage.log.close_file().await;
    }

    fn set_warning(&self, warning: Option<String>) {
        let mut current = self.warning.lock();
        if let Some(text) = warning.as_ref().filter(|_| *current != warning) {
            tracing::warn!("{text}");
        }
        *current = warning;
    }
}

pub fn get_metrics(raft: &Raft) -> RaftMetrics<Types> {
    raft.metrics().borrow_watched().clone()
}

fn build_config() -> openraft::Config {
    openraft::Config {
        cluster_name: "shardfold".into(),
        heartbeat_interval: HEARTBEAT_INTERVAL_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.start,
        election_timeout_max: ELECTION_TIMEOUT_MS.end,
        enable_pre_vote: Some(true),
        // Elections are enabled once the log has reached the restart gate's floor.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // The restart gate makes a follower with an old disk safe, and this lets the leader send its entries again.
        allow_log_reversion: Some(true),
        // This would let a majority depose a leader that still reaches only one of its members. It is off because
        // it turns every stall of one lease into an election, and a slow disk into no leader at all.
        // `reachability` covers that case instead.
        quorum_loss_probe_interval: None,
        // The leader's fsync overlaps with the followers'.
        broadcast_submitted_on_append: Some(true),
        backoff: Some("10ms 20ms 40ms ...200ms".into()),
        install_snapshot_timeout: 600_000,
        snapshot_policy: openraft::SnapshotPolicy::LogsSinceLast(512),
        max_in_snapshot_log_to_keep: 256,
        api_channel_size: Some(4096),
        notification_channel_size: Some(4096),
        ..Default::default()
    }
}
