//! The calls to a coordinator. A connection carries one `Request` and its `Response` at a time.
//!
//! Every request is safe to repeat after an unknown outcome: an operator's change is `Tagged`, and the others are
//! idempotent in any order. A call named `Poll` or `Wait` returns when its result changes, or unchanged after `LONG_POLL_MS`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::access::{AccessChange, AccessView, CertificateRecord, TrustedCas};
use super::archive::{ArchiveChange, ArchiveDestination};
use super::assignment::{Assignment, AssignmentCursor};
use super::download::{DownloadReport, Locations};
use super::metadata::{
    BackupCursor, BackupRecord, MetadataChunk, MetadataHead, MetadataPart, Position, PositionReport, RecoveryOptions,
};
use super::records::{ActionRecord, ReaderRecord, RoundRecord, SignedReceipt};
use super::report::{AggregatorReport, SiteReport};
use super::view::{
    ClusterStatus, Download, Explanation, NodeStatus, ResultVersion, RoundSummary, RoundView, SiteInfo, SiteView,
};
use crate::chain::Offer;
use crate::constant::Constant;
use crate::digest::Digest;
use crate::download::order::Ticket;
use crate::error::Error;
use crate::feature_version::FeatureVersion;
use crate::geometry::VectorSpec;
use crate::identity::Identity;
use crate::ids::{DiskId, Holder, Incarnation, NodeName, RoundId, SiteId, TimelineId};
use crate::layout::Layout;
use crate::metrics::MetricValues;
use crate::model::{FrozenTensors, Model};
use crate::model_files::ModelFiles;
use crate::role::OperatorRole;
use crate::sample::Sample;
use crate::settings::{ClusterSettings, NodeSpec, SettingValue};
use crate::statistics::Statistic;
use crate::step::{LearningRateSchedule, Optimizer};
use crate::sum_name::SumName;
use crate::update_kind::{ResultDtype, UpdateDtype, UpdateKind};

/// The time for which a coordinator holds a poll, unless it has announced a longer one with `Response::PollTime`.
pub const LONG_POLL_MS: u64 = 1000;
/// The most rounds or actions in one reply.
pub const MAX_PAGE_LENGTH: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    // Any identity.
    /// Asks a follower of `leader` for the leader's reply to `request`. Any other coordinator replies `NotLeader`.
    Relay { leader: NodeName, request: Box<Request> },
    /// Replies `Model`, for `round` or else the current one. The tensors are left out unless `with_layout` is set.
    GetModel { with_layout: bool, round: Option<RoundId> },
    /// Replies `Directory`.
    GetDirectory,
    /// Replies `Certificate` for the caller's own identity.
    RenewCertificate { request_pem: String },
    /// Reports the certificate that the caller has stored. Replies `TrustedCas`.
    ReportCertificate(CertificateRecord),

    // Sites and operators. An operator offers and polls only in a publish round, as `PUBLISHER_SITE`.
    /// Replies `Done`. After an outage, the `waited_ms` for which the site waited for a leader do not make it late.
    Offer {
        round: RoundId,
        offer: Offer,
        layout_id: Digest,
        base: Option<RoundId>,
        waited_ms: u64,
        #[serde(default, skip_serializing_if = "MetricValues::is_empty")]
        metrics: MetricValues,
    },
    /// Replies `Done`.
    Decline { round: RoundId },
    /// Drops the caller, which can no longer read its update, unless that is accepted. Replies `Done`.
    /// A site of 0.5.0 or later does not send it, because another of its processes may be serving the offer.
    Withdraw { round: RoundId },
    /// The heartbeat. Replies `Site`, at once if `known_serial` is not the view's.
    PollSite { round: RoundId, known_serial: u64, report: SiteReport },
    /// Replies `Round`. A site sees only its own ID in the lists.
    GetRound { round: RoundId },
    /// Replies `Round`, early if the round ends. Without `is_observer`, it is the heartbeat of an import of optimizer state.
    WaitRound {
        round: RoundId,
        #[serde(default)]
        is_observer: bool,
    },
    /// Replies `Round` for an open round above `after` that invites the caller, or `Pending`.
    WaitNextRound { after: RoundId },
    /// Replies `Rounds` with the newest `MAX_PAGE_LENGTH` rounds, oldest first.
    ListRounds,
    /// Like `ListRounds`, for the rounds below `round`.
    ListRoundsBefore { round: RoundId },
    /// Only an operator names the `site`. Replies `Receipt`.
    GetReceipt { round: RoundId, site: Option<SiteId> },
    /// Replies `Download`, or `Pending` for `After`. It delays the round's deletion for `READER_PIN_MS`.
    GetDownload {
        selector: RoundSelector,
        reader: ReaderId,
        /// `None` from releases before 0.7.0, which cannot read a rounded result.
        #[serde(default)]
        version: Option<ResultVersion>,
    },
    /// Extends that delay for the reader of `name`. Replies `Locations` if their hash is not `known_hash`, or else `Done`.
    /// Unless `is_urgent`, a coordinator that is sending many of them also replies `Done`.
    RenewDownload { name: SumName, reader: ReaderId, known_hash: u64, is_urgent: bool },
    /// Ends the delay that the `GetDownload` of this identity and `reader` caused. Replies `Done`.
    ReleaseDownload { round: RoundId, reader: ReaderId, report: Option<DownloadReport> },
    /// A running download's rates. Replies `Ticket`.
    ReportDownload(DownloadReport),

    // Without a client certificate.
    /// Replies `Certificate`.
    Enroll { site: SiteId, secret: String, request_pem: String },

    // Operators. `leader::authorization` has the role that each request needs.
    /// One attempt of an operator's change. Every attempt with the ID of `tag` gets the result of the first logged one.
    Tagged { tag: RequestTag, request: Box<Request> },
    /// Precedes a request with a field that an earlier release would skip. Replies `Done` if the cluster has this version.
    CheckFeatureVersion(FeatureVersion),
    /// Replies `Round`.
    OpenRound { request_id: u64, options: RoundOptions },
    /// Opens a publish round, of `RoundKind::PublishF32` if `is_f32`. Replies `Round`.
    OpenPublish { request_id: u64, is_f32: bool },
    /// Opens a publish round that introduces `model`. Replies `Round`.
    ChangeModel {
        request_id: u64,
        model: Model,
        is_f32: bool,
        /// False from releases before 0.7.0, whose `model` lacks the current one's files by omission.
        #[serde(default)]
        may_remove_files: bool,
    },
    /// Replies `RoundRecords`, which is empty once no later round has ended.
    ListRoundRecords { after: RoundId },
    /// Replies `Actions`, which is empty once there is no later one.
    ListActions { after: crate::ids::Version },
    /// Replies `Readers`, which is empty once no later round has committed.
    ListReaders { after: RoundId },
    /// Replies `RecordGaps`.
    GetRecordGaps,
    /// Opens a round that commits the result and the optimizer state of `base` again. Replies `Round`.
    OpenRollback { request_id: u64, base: RoundId },
    /// Replies `Round`.
    ChangeRound { round: RoundId, change: RoundChange },
    /// Opens a round that commits the result of `base` again, with state that the caller uploads. Replies `Round`.
    OpenStateImport {
        request_id: u64,
        base: RoundId,
        imported_state: Vec<crate::step::ImportedSum>,
        /// What the archived round's result was rounded to.
        #[serde(default, skip_serializing_if = "ResultDtype::is_f32")]
        result_dtype: ResultDtype,
    },
    /// Replies `Done`.
    ChangeArchive { destination: ArchiveDestination, change: ArchiveChange },
    /// Replies `Round` for the oldest kept round that the archive lacks, or `Pending`.
    WaitUnarchivedRound(ArchiveDestination),
    /// Adds to the evaluation of a committed round. Replies `Round`.
    AttachMetrics { round: RoundId, metrics: MetricValues },
    /// Replies `Explanation`.
    ExplainRound { round: RoundId },
    /// Replies `Done`.
    SetSchedule(Option<Schedule>),
    /// Changes any settings, all or none. Replies `Done`.
    ChangeSettings(Vec<SettingValue>),
    /// This and the next two also work before feature version 7. Replies `Done`.
    SetSettings {
        site_timeout_ms: Option<u64>,
        #[serde(with = "crate::settings::retention_change")]
        keep_rounds: Option<Option<u32>>,
    },
    /// `None` removes the limit. Replies `Done`.
    SetUpdateLimit { statistic: Statistic, limit: Option<Constant> },
    /// Replies `Done`.
    SetContentProof { is_required: bool },
    /// Adds the sites that are new and restores the revoked ones. Replies `Done`.
    AddSites(Vec<NewSite>),
    /// Replies `Done`.
    SetMaxWeight { site: SiteId, max_weight: Option<u64> },
    /// Replies `Done`.
    RevokeSite { site: SiteId },
    /// Replies `Sites`.
    ListSites,
    /// Signs for a known site or node. A site gets its current generation. Replies `Certificate`.
    IssueCertificate { identity: Identity, request_pem: String },
    /// A `role` other than `Admin` follows `CheckFeatureVersion`. Replies `Certificate`.
    AddOperator {
        name: String,
        request_pem: String,
        #[serde(default)]
        role: OperatorRole,
    },
    /// Replies `Done`.
    ChangeAccess(AccessChange),
    /// Replies `Access`.
    GetAccess,
    /// Any coordinator stores this CA, if it descends from its own. It is not logged. Replies `Done`.
    InstallAuthority { ca_certificate: String, ca_private_key: String },
    /// Replies `Done`.
    AddNode(NodeSpec),
    /// Replies `Done`.
    DrainNode { node: NodeName },
    /// Refused while the node has the last copy of a sum, unless `force` is set. Replies `Done`.
    RemoveNode { node: NodeName, force: bool },
    /// Replies `Nodes`.
    ListNodes,
    /// Replies `Status`. A coordinator that knows no leader replies with its local state.
    GetStatus,
    /// Ends a suspension, or the wait for aggregators after a restart. Replies `Pending`, and finally `Done`.
    Recover(RecoveryOptions),
    /// Replies `BackupRecord`: the first one, or the one after the cursor.
    ReadBackup(Option<BackupCursor>),

    // Aggregators.
    /// Replies `MetadataHead`, or `Pending` while the leader has not begun a timeline.
    PollMetadata(Box<PositionReport>),
    /// Reads a part as of `position` or later. Replies `MetadataChunk`.
    ReadMetadata {
        part: MetadataPart,
        position: Position,
        offset: usize,
        /// The checksum of the caller's copy of the part. The reply may then have `base_copies`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        base_checksum: Option<u64>,
    },
    /// `boot_id` is random, and `timeline` is from the last `MetadataHead`. Replies `Registered`.
    /// `Conflict` asks for another attempt. Releases before 0.5.0 send no `memory_limit_bytes`.
    Register { disk: DiskId, boot_id: u64, timeline: TimelineId, memory_limit_bytes: Option<u64> },
    /// Replies `Reported`. `Conflict` means that a newer incarnation is registered.
    Report(Box<AggregatorReport>),
    /// Aborts the round of `result`, because its step is not finite in `lane`. Replies `Done`.
    FailStep { result: SumName, lane: u64 },
    /// Replies `Assignment`, or `Pending`.
    PollAssignment { holder: Holder, cursor: AssignmentCursor },
}

impl Request {
    /// Returns whether applying this request late, or a second time, could undo another one.
    pub fn is_operator_change(&self) -> bool {
        matches!(
            self,
            Self::OpenRound { .. }
                | Self::OpenPublish { .. }
                | Self::ChangeModel { .. }
                | Self::OpenRollback { .. }
                | Self::ChangeRound { .. }
                | Self::OpenStateImport { .. }
                | Self::ChangeArchive { .. }
                | Self::AttachMetrics { .. }
                | Self::SetSchedule(_)
                | Self::ChangeSettings(_)
                | Self::SetSettings { .. }
                | Self::SetUpdateLimit { .. }
                | Self::SetContentProof { .. }
                | Self::AddSites(_)
                | Self::SetMaxWeight { .. }
                | Self::RevokeSite { .. }
                | Self::AddOperator { .. }
                | Self::ChangeAccess(_)
                | Self::AddNode(_)
                | Self::DrainNode { .. }
                | Self::RemoveNode { .. }
        )
    }

    pub fn split_tag(&self) -> (Option<RequestTag>, &Self) {
        match self {
            Self::Tagged { tag, request } => (request.is_operator_change().then_some(*tag), request),
            request => (None, request),
        }
    }
}

/// Also stored in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTag {
    /// Random, and equal in all attempts of one request.
    pub id: u64,
    /// The time since the first attempt was sent.
    pub age_ms: u64,
}

/// A random number that separates the concurrent downloads of one identity.
pub type ReaderId = u64;

/// How long `GetDownload` keeps a round from being deleted by retention. Readers extend it with `RenewDownload`.
pub const READER_PIN_MS: u64 = 30_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a response lives only until it is encoded")]
pub enum Response {
    Error(Error),
    /// Ask the leader, if this coordinator knows one.
    NotLeader(Option<NodeSpec>),
    Done,
    Pending,
    /// Precedes a response. Later polls on this connection are held for this many milliseconds.
    PollTime(u64),
    Model {
        vector: Arc<VectorSpec>,
        layout: Option<Arc<Layout>>,
        name: crate::model::ModelName,
        frozen: Option<FrozenTensors>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        files: Option<Arc<ModelFiles>>,
        /// An aggregator applies it before it accepts a connection.
        #[serde(default)]
        retired_ca_count: u32,
    },
    Directory {
        nodes: Vec<NodeSpec>,
        settings: ClusterSettings,
    },
    Certificate {
        certificate_pem: String,
        ca_certificate: String,
        retired_ca_count: u32,
    },
    TrustedCas(TrustedCas),
    Access(AccessView),
    Site(SiteView),
    Round(RoundView),
    Rounds(Vec<RoundSummary>),
    RoundRecords(Vec<RoundRecord>),
    Actions(Vec<ActionRecord>),
    Readers(Vec<ReaderRecord>),
    RecordGaps(super::records::RecordGaps),
    Receipt(SignedReceipt),
    Download(Box<Download>),
    Locations(Arc<Locations>),
    Ticket(Ticket),
    Explanation(Explanation),
    Sites(Vec<SiteInfo>),
    Nodes(Vec<NodeStatus>),
    Status(Box<ClusterStatus>),
    BackupRecord(BackupRecord),
    MetadataHead(Box<MetadataHead>),
    MetadataChunk(MetadataChunk),
    Registered(Incarnation),
    /// `is_resync_needed`: the leader lacks the previous report, so the next one must be complete.
    Reported {
        is_resync_needed: bool,
        /// The part of its `FileSystem::claimed_bytes` that the aggregator leaves to others on that file system.
        #[serde(default)]
        withheld_fraction: f32,
    },
    Assignment(Box<Assignment>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoundSelector {
    Latest,
    Exactly(RoundId),
    /// The latest committed round, once it is above this one.
    After(RoundId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundOptions {
    /// `None` invites every site that is not revoked.
    pub sites: Option<Vec<SiteId>>,
    pub cutoff_ms: u64,
    pub deadline_ms: u64,
    /// For how long aggregators wait for a site beyond the time from its offer to the deadline. `None` is the default.
    #[serde(default)]
    pub max_overtime_ms: Option<u64>,
    pub min_sites: u32,
    pub base: Option<RoundId>,
    /// Sites per pass. `None` chooses from the site count.
    pub pass_size: Option<u32>,
    #[serde(default)]
    pub optimizer: Option<Optimizer>,
    /// `optimizer` is `None` by the operator's choice, not by omission.
    #[serde(default)]
    pub is_optimizer_disabled: bool,
    /// `None` if the operator omitted it.
    #[serde(default)]
    pub updates: Option<UpdateKind>,
    /// What sites round their deltas to.
    #[serde(default, skip_serializing_if = "UpdateDtype::is_f32")]
    pub update_dtype: UpdateDtype,
    /// What the result is rounded to for sites.
    #[serde(default, skip_serializing_if = "ResultDtype::is_f32")]
    pub result_dtype: ResultDtype,
    /// Updates must declare their kind. The commands of release 0.3.0 do not set it.
    #[serde(default)]
    pub is_kind_required: bool,
    /// How many commits before `base` a delta may have been trained from.
    #[serde(default)]
    pub max_staleness: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quorum: Option<Quorum>,
    /// Invites only a subset of `sites`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sample: Option<Sample>,
    /// Changes the learning rate of `optimizer`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub learning_rate_schedule: Option<LearningRateSchedule>,
}

/// The cutoff comes `grace_ms` after `site_count` sites have an offer that is not dropped, unless it comes earlier.
///
/// It keeps absent sites from delaying every round to its cutoff. It is off because it also excludes healthy sites that are
/// slow: turn it on in a fleet in which some site is always absent. See journal/quorum.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Quorum {
    pub site_count: u32,
    pub grace_ms: u64,
}

impl RoundOptions {
    pub fn get_update_kind(&self) -> UpdateKind {
        self.optimizer.as_ref().map(|optimizer| optimizer.updates).or(self.updates).unwrap_or_default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RoundChange {
    Cutoff,
    Abort,
    Pin,
    Unpin,
    Delete,
    /// Only operators may download the result, for example to add noise and publish that.
    HideFromSites,
    /// The live round publishes weights whose optimizer state follows in a later round.
    MarkStateMissing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schedule {
    /// The least time between two openings. A round never opens before the previous one ends.
    pub every_ms: u64,
    pub options: RoundOptions,
    /// Each round's base is the latest committed round.
    pub is_base_latest: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewSite {
    pub site: SiteId,
    pub name: Option<String>,
    pub max_weight: Option<u64>,
    pub invitation: Option<Invitation>,
}

/// Lets the holder of a secret enroll one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invitation {
    /// The BLAKE3 hash of the secret's text.
    pub secret_hash: Digest,
    pub valid_for_ms: u64,
}
