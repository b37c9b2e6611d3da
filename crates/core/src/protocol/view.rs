//! What coordinators show to sites and operators. The field names are the keys of the commands' JSON output.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::archive::ArchiveStatus;
use super::control::Schedule;
use super::report::{PassProgress, Resources, TimeBreakdown};
use crate::chain::Offer;
use crate::constant::Constant;
use crate::digest::Digest;
use crate::download::object::ResultSecrets;
use crate::download::order::Ticket;
use crate::error::{Error, ErrorCode};
use crate::geometry::RoundKind;
use crate::ids::{NodeName, RoundId, SiteId, SliceIndex, UnixMillis};
use crate::layout::ResultRounding;
use crate::metrics::MetricValues;
use crate::settings::{ClusterSettings, NodeRole};
use crate::statistics::Outlier;
use crate::step::{Optimizer, Step};
use crate::sum_name::{SumKey, SumKind, SumName};
use crate::update_kind::{ResultDtype, UpdateDtype, UpdateKind};

/// How many recent rounds the status page shows.
pub const LISTED_ROUND_COUNT: usize = 20;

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
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    pub targets: Vec<Arc<Endpoint>>,
    /// The round's, for an accepted site that was revoked and can no longer read the round.
    #[serde(default, skip_serializing_if = "UpdateDtype::is_f32")]
    pub update_dtype: UpdateDtype,
    /// The storage of other sites hangs. The site reads some bytes of its update, so that its heartbeats show before its
    /// turn whether its own does.
    #[serde(default)]
    pub is_test_read_requested: bool,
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
    pub optimizer: Option<Optimizer>,
    pub updates: UpdateKind,
    #[serde(default)]
    pub update_dtype: UpdateDtype,
    #[serde(default)]
    pub result_dtype: ResultDtype,
    pub max_staleness: u32,
    /// The rounds besides `base` that an update may have been trained from, newest first.
    pub stale_bases: Vec<RoundId>,
    /// A stale delta can make the result keep the running statistics of `base`.
    #[serde(default)]
    pub may_hold_statistics: bool,
    /// The round has no sites, and commits the result and the optimizer state of `base` again.
    pub is_rollback: bool,
    pub min_sites: u32,
    #[serde(default)]
    pub quorum: Option<Box<QuorumView>>,
    pub opened_at_ms: UnixMillis,
    pub first_offer_at_ms: Option<UnixMillis>,
    pub cutoff_at_ms: UnixMillis,
    pub deadline_at_ms: UnixMillis,
    #[serde(default)]
    pub max_overtime_ms: Option<u64>,
    pub ended_at_ms: Option<UnixMillis>,
    pub invited: Vec<SiteId>,
    pub offered: Vec<SiteId>,
    pub accepted: Vec<SiteId>,
    pub refused: Vec<Refusal>,
    /// One for each of `offered`.
    pub offers: Vec<OfferView>,
    /// Empty unless the reader is an operator.
    pub outliers: Vec<Outlier>,
    #[serde(flatten)]
    pub metrics: MetricsView,
    pub abort_reason: Option<String>,
    pub is_pinned: bool,
    pub is_deleted: bool,
    #[serde(default)]
    pub is_hidden_from_sites: bool,
    /// The `result_digest` of a deleted round, unless it is hidden from the reader. With it, a site recognizes an untrained model.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted_digest: Option<Digest>,
    /// The published weights have optimizer state that this round lacks.
    #[serde(default)]
    pub is_state_missing: bool,
    /// The number of Adam steps in the optimizer state that this round imports from an archive.
    #[serde(default)]
    pub imported_step_count: u64,
    /// How many steps of a learning-rate schedule the result has, including this round's.
    #[serde(default)]
    pub learning_rate_step_count: u64,
}

/// The metrics of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MetricsView {
    /// The weighted means of the accepted sites' metrics, once the round has committed.
    #[serde(rename = "metrics")]
    pub means: MetricValues,
    /// How many sites each mean has. Empty unless the reader is an operator.
    #[serde(rename = "metric_site_counts")]
    pub site_counts: BTreeMap<String, u32>,
    /// What operators have attached.
    pub evaluation: MetricValues,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumView {
    pub site_count: u32,
    pub grace_ms: u64,
    /// The start of the grace.
    pub reached_at_ms: Option<UnixMillis>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferView {
    pub site: SiteId,
    pub weight: u64,
    pub base: Option<RoundId>,
    pub norm: Option<Constant>,
    pub max_magnitude: Option<Constant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundMetrics {
    pub round: RoundId,
    pub metrics: MetricValues,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundOutliers {
    pub round: RoundId,
    pub sites: Vec<Outlier>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundSummary {
    pub round: RoundId,
    pub state: RoundState,
    pub kind: RoundKind,
    #[serde(default)]
    pub is_rollback: bool,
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
    /// Set if `name` is a rounded result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rounding: Option<ResultRounding>,
    pub layout_id: Digest,
    /// Empty unless the caller is an operator.
    pub accepted: Vec<(SiteId, Offer)>,
    pub endpoints: Vec<Endpoint>,
    /// For each of `endpoints`. `None` is an aggregator that does not report to the leader.
    pub secrets: Vec<Option<ResultSecrets>>,
    pub slices: Vec<SliceLocation>,
    /// The first slice of the frozen tensors and the files, and the sum that has it and all later ones.
    pub frozen: Option<SumKey>,
    /// The last earlier result that the caller may read, which holders can compress against.
    pub previous: Option<SumName>,
    pub ticket: Ticket,
    /// The URLs of the operator's HTTP caches.
    pub caches: Vec<String>,
    /// `None` unless the caller is an operator.
    pub step: Option<Arc<Step>>,
    /// The step's outputs that are not `name`, without any rounded result. Empty unless the caller is an operator.
    pub state: Vec<(SumName, Vec<SliceLocation>)>,
}

impl Download {
    /// Returns what selects this result again.
    pub fn get_version(&self) -> ResultVersion {
        ResultVersion::from_name(self.name)
    }

    /// Fails unless it is the manifest of `name`. After a recovery, a round's number can have another result.
    pub fn check_name(&self, name: SumName) -> Result<(), Error> {
        let build_error = || Error::new(ErrorCode::Expired, format!("round {} now has another result", name.round));
        (self.name == name).then_some(()).ok_or_else(build_error)
    }
}

/// Selects one of the two results of a round with a `ResultDtype`. In any other round they are the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResultVersion {
    /// What sites train from.
    #[default]
    Served,
    Unrounded,
}

impl ResultVersion {
    pub fn from_name(name: SumName) -> Self {
        if name.kind == SumKind::Unrounded { Self::Unrounded } else { Self::Served }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceLocation {
    /// The BLAKE3 hash of the slice's result bytes.
    pub digest: Digest,
    /// Indexes into `endpoints`: the responsive holders or, if there is none, the recorded ones.
    pub holders: Vec<u32>,
    /// No aggregator has reported a readable copy, so `holders` are only those that may have one.
    #[serde(default)]
    pub is_unreported: bool,
    /// It is unreported, and an aggregator is still listing the round's files, so a report of a copy may follow.
    #[serde(default)]
    pub is_indexing: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    pub round: RoundId,
    pub state: RoundState,
    pub elapsed_ms: u64,
    /// The site that offered last, if that is known and every invited site was decided before the cutoff.
    pub last_offer_site: Option<SiteId>,
    /// Its findings begin with those that the round's record tells.
    #[serde(flatten)]
    pub measurements: Measurements,
}

/// What a leader has measured of a round. The log stores it too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// What the round is waiting for, or what it waited for longest. One sentence each.
    pub findings: Vec<String>,
    /// `None` unless the round has committed the updates of sites, and a leader has measured them.
    #[serde(default)]
    pub period: Option<Period>,
    /// The sites that held up the round longest.
    pub stragglers: Vec<Straggler>,
    /// The aggregators that were busy longest.
    pub aggregators: Vec<(NodeName, TimeBreakdown)>,
    pub received_bytes: u64,
    pub resent_bytes: u64,
    pub masked_bytes: u64,
}

/// The time from the previous round's end, or else from the opening, to the commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub period_ms: u64,
    /// No site could offer in this part, so it adds to the training of a site that was ready earlier.
    pub before_opening_ms: u64,
    /// The accepted sites that `mean` is of.
    pub site_count: u32,
    pub mean: PeriodParts,
    /// The one of them that offered last.
    pub last_site: SiteId,
    pub last: PeriodParts,
}

/// Consecutive parts of a period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodParts {
    /// Until the site had downloaded a result, or 0 if it downloaded none.
    pub download_ms: u64,
    /// Until it began to read its update.
    pub training_ms: u64,
    /// Until its offer. It is 0 for a client before 0.7.0.
    pub hashing_ms: u64,
    /// Until the commit.
    pub upload_ms: u64,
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
    /// The cluster knows it only from its revocation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_never_added: bool,
    pub has_open_invitation: bool,
    /// In how many consecutive rounds the site was dropped.
    pub consecutive_drop_count: u32,
    /// The release of the client that connected to a leader last.
    #[serde(default)]
    pub version: Option<String>,
    /// Its last request. If an earlier leader received that, this can be up to 10 minutes too early.
    #[serde(default)]
    pub last_contact_at_ms: Option<UnixMillis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Down,
    /// There is no leader, or the node has neither reported to a new one nor timed out.
    Unknown,
    /// It runs, but its writes fail or do not finish.
    DiskFailing,
    /// A coordinator that does not vote yet.
    CatchingUp,
    Draining,
    /// Every sum of this aggregator has copies elsewhere in two failure domains.
    Drained,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: NodeName,
    pub role: NodeRole,
    pub state: NodeState,
    /// The node's release, while it is connected to the leader.
    pub version: Option<String>,
    pub public_address: String,
    pub failure_domain: String,
    pub slice_count: u32,
    /// Payload bytes per second from sites.
    pub site_ingress_rate: f64,
    /// An aggregator's last report.
    pub resources: Option<Resources>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Every node is up, every kept slice is in two failure domains, and rounds can open and commit.
    Healthy,
    Degraded,
    /// There is no leader, or it knows no fault and lacks the report of a node.
    #[default]
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: Option<NodeName>,
    pub health: Health,
    /// `health` is `Healthy`.
    pub healthy: bool,
    /// Set while the coordinators' state is known to be an old copy.
    pub suspension: Option<Error>,
    /// The leader's time, with which the other times compare.
    pub now_ms: Option<UnixMillis>,
    pub settings: Option<ClusterSettings>,
    pub schedule: Option<Schedule>,
    pub nodes: Vec<NodeStatus>,
    pub live_round: Option<LiveRound>,
    pub latest_committed_round: Option<RoundId>,
    /// The summary of that round.
    pub latest_commit: Option<RoundSummary>,
    /// The outliers of the latest commit or, if it has none, of the live round.
    pub outliers: Option<RoundOutliers>,
    /// The means of the latest commit that has sites.
    #[serde(default)]
    pub latest_metrics: Option<RoundMetrics>,
    /// Those of the last `LISTED_ROUND_COUNT` evaluated rounds, newest first.
    #[serde(default)]
    pub evaluations: Vec<RoundMetrics>,
    /// The rounds that were aborted since the last commit.
    pub consecutive_abort_count: u32,
    /// When the schedule opens its next round, unless one is live then.
    pub next_round_at_ms: Option<UnixMillis>,
    /// Why the schedule's next round, or else a round of all sites, cannot open.
    pub opening_error: Option<Error>,
    /// `None` when unknown, or when `keep_rounds` deletes rounds before the disks fill.
    pub rounds_until_disk_full: Option<u64>,
    /// The slices of kept rounds that working aggregators hold in fewer than two failure domains. `None` when unknown.
    pub under_replicated_slice_count: Option<u64>,
    /// How many disks or failure domains can be lost without losing `latest_committed_round`. `None` when unknown.
    #[serde(default)]
    pub tolerated_failure_count: Option<u32>,
    /// The kept rounds that should have copies in three failure domains, and do not. `None` when unknown.
    #[serde(default)]
    pub missing_third_copy_round_count: Option<u64>,
    /// The earliest expiry of a certificate that a node, a site or an operator has reported.
    pub first_certificate_expiry_ms: Option<UnixMillis>,
    /// The archives that retention waits for. Empty without a leader.
    pub archives: Vec<ArchiveStatus>,
    /// Conditions that need an operator, each with its remedy.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveRound {
    pub summary: RoundSummary,
    pub cutoff_at_ms: UnixMillis,
    pub deadline_at_ms: UnixMillis,
    #[serde(default)]
    pub quorum: Option<QuorumView>,
    pub invited_count: u32,
    /// The invited sites that can still offer.
    pub undecided_count: u32,
    /// The folded fraction of the updates that are offered or can still be. `None` when unknown.
    pub done_fraction: Option<f32>,
    /// The time that the offered updates still need at the current rate. `None` while the uploads stall.
    pub remaining_ms: Option<u64>,
    /// What the round is waiting for, as in `Measurements::findings`.
    pub findings: Vec<String>,
    /// The events that have lowered `done_fraction`, as clauses.
    pub refold_causes: Vec<String>,
    /// Averaged over the aggregators.
    pub passes: Vec<PassProgress>,
    pub slices: Vec<SliceStatus>,
    /// The sites that hold up the round now.
    pub stragglers: Vec<Straggler>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SliceStatus {
    pub slice: SliceIndex,
    pub owner: NodeName,
    pub epoch: u64,
    pub done_fraction: f32,
}
