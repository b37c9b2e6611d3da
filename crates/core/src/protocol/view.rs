//! What coordinators show to sites and operators. The field names are the keys of the commands' JSON output.

use serde::{Deserialize, Serialize};

use super::control::Schedule;
use super::report::{PassProgress, Resources, TimeBreakdown};
use crate::chain::{Offer, SumName};
use crate::digest::Digest;
use crate::error::{Error, ErrorCode};
use crate::geometry::RoundKind;
use crate::ids::{NodeName, RoundId, SiteId, SliceIndex, UnixMillis};
use crate::settings::{ClusterSettings, NodeRole};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoundState {
    Open,
    /// Past the cutoff.
    Closed,
    Committed,
    Aborted,
}

/// An aggregator and its public address.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    pub node: NodeName,
    pub address: String,
}

/// One site's part in one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteView {
    /// Never 0, and different whenever the other fields are.
    pub serial: u64,
    pub outcome: SiteOutcome,
    /// The aggregators to which the site should have an upload connection now.
    pub targets: Vec<Endpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SiteOutcome {
    NotOffered,
    Uploading,
    Accepted,
    Committed,
    /// Refused, dropped or aborted.
    Failed(Error),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Refusal {
    pub site: SiteId,
    pub reason: ErrorCode,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundView {
    pub round: RoundId,
    pub state: RoundState,
    pub kind: RoundKind,
    pub base: Option<RoundId>,
    pub min_sites: u32,
    pub opened_at_ms: UnixMillis,
    pub cutoff_at_ms: UnixMillis,
    pub deadline_at_ms: UnixMillis,
    pub ended_at_ms: Option<UnixMillis>,
    pub invited: Vec<SiteId>,
    pub offered: Vec<SiteId>,
    pub accepted: Vec<SiteId>,
    pub refused: Vec<Refusal>,
    pub abort_reason: Option<String>,
    pub is_pinned: bool,
    pub is_deleted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundSummary {
    pub round: RoundId,
    pub state: RoundState,
    pub kind: RoundKind,
    pub opened_at_ms: UnixMillis,
    pub ended_at_ms: Option<UnixMillis>,
    pub offered_count: u32,
    pub accepted_count: u32,
    pub refused_count: u32,
    pub is_pinned: bool,
    pub is_deleted: bool,
}

/// A committed round's manifest, with the current locations of its slices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Download {
    pub name: SumName,
    pub kind: RoundKind,
    pub layout_id: Digest,
    /// Empty unless the caller is an operator.
    pub accepted: Vec<(SiteId, Offer)>,
    pub endpoints: Vec<Endpoint>,
    pub slices: Vec<SliceLocation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceLocation {
    /// The BLAKE3 hash of the slice's result bytes.
    pub digest: Digest,
    /// Indexes into `endpoints`: the responsive holders or, if there is none, the recorded ones.
    pub holders: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    pub round: RoundId,
    pub state: RoundState,
    pub elapsed_ms: u64,
    /// What the round is waiting for, or what it waited for longest. One sentence each.
    pub findings: Vec<String>,
    /// The sites that held up the round longest.
    pub stragglers: Vec<Straggler>,
    /// The aggregators that were busy longest.
    pub aggregators: Vec<(NodeName, TimeBreakdown)>,
    pub received_bytes: u64,
    pub resent_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Straggler {
    pub site: SiteId,
    pub lag_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteInfo {
    pub site: SiteId,
    pub name: Option<String>,
    pub max_weight: Option<u64>,
    pub is_revoked: bool,
    pub has_open_invitation: bool,
    /// In how many consecutive rounds the site was dropped.
    pub consecutive_drop_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Down,
    /// A coordinator that does not vote yet.
    CatchingUp,
    Draining,
    /// Every sum of this aggregator has two copies elsewhere.
    Drained,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: NodeName,
    pub role: NodeRole,
    pub state: NodeState,
    pub public_address: String,
    pub failure_domain: String,
    pub slice_count: u32,
    /// An aggregator's last report.
    pub resources: Option<Resources>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: Option<NodeName>,
    /// Every node is up and every slice of a kept round has two responsive holders.
    pub healthy: bool,
    pub settings: Option<ClusterSettings>,
    pub schedule: Option<Schedule>,
    pub nodes: Vec<NodeStatus>,
    pub live_round: Option<LiveRound>,
    pub latest_committed_round: Option<RoundId>,
    /// The slices of kept rounds with fewer than two responsive holders.
    pub under_replicated_slice_count: u64,
    /// Conditions that need an operator, each with its remedy.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveRound {
    pub summary: RoundSummary,
    pub done_fraction: f32,
    /// Averaged over the aggregators.
    pub passes: Vec<PassProgress>,
    pub slices: Vec<SliceStatus>,
    pub stragglers: Vec<Straggler>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SliceStatus {
    pub slice: SliceIndex,
    pub owner: NodeName,
    pub epoch: u64,
    pub done_fraction: f32,
}
