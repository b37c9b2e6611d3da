//! The log entries. Their size grows with the sites or with the slices, never with their product.

use serde::{Deserialize, Serialize};

use super::Observations;
use super::Resumption;
use super::TimelineCommand;
use crate::chain::Offer;
use crate::constant::Constant;
use crate::digest::Digest;
use crate::error::Error;
use crate::identity::Identity;
use crate::ids::{DiskId, Holder, Incarnation, NodeName, RoundId, SiteId, SliceIndex, Version};
use crate::metrics::{MetricValue, MetricValues};
use crate::model::{Model, ModelName};
use crate::protocol::access::{AccessChange, CertificateRecord};
use crate::protocol::archive::{ArchiveChange, ArchiveDestination};
use crate::protocol::control::{NewSite, RoundChange, RoundOptions, Schedule};
use crate::settings::{Genesis, NodeSpec, SettingValue};
use crate::statistics::Statistic;
use crate::step::{GradientBase, ImportedSum};
use crate::sum_name::SumName;
use crate::update_kind::ResultDtype;

/// Applying a command a second time changes nothing. Variants and fields are stored by name, so none may be renamed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// The first command. Later ones are ignored.
    Genesis(Genesis),

    // Proposed for a request.
    ChangeSettings(Vec<SettingValue>),
    SetSettings {
        site_timeout_ms: Option<u64>,
        #[serde(with = "crate::settings::retention_change")]
        keep_rounds: Option<Option<u32>>,
    },
    SetUpdateLimit {
        statistic: Statistic,
        limit: Option<Constant>,
    },
    SetContentProof {
        is_required: bool,
    },
    SetSchedule(Option<Schedule>),
    ChangeArchive {
        destination: ArchiveDestination,
        change: ArchiveChange,
    },
    AddSites(Vec<NewSite>),
    SetMaxWeight {
        site: SiteId,
        max_weight: Option<u64>,
    },
    RevokeSite {
        site: SiteId,
    },
    /// Binds an invitation to one certificate request.
    Enroll {
        site: SiteId,
        secret_hash: Digest,
        request_hash: Digest,
    },
    AddNode(NodeSpec),
    DrainNode {
        node: NodeName,
    },
    RemoveNode {
        node: NodeName,
        /// The version at which other nodes had a copy of each of its sums. Any later change of the nodes refuses it.
        #[serde(default)]
        checked_at: Option<Version>,
    },
    /// Records that a write quorum has stored the removal of this aggregator.
    ConfirmRemoval {
        node: NodeName,
    },
    Register {
        node: NodeName,
        disk: DiskId,
        boot_id: u64,
    },
    OpenRound {
        request_id: u64,
        options: RoundOptions,
    },
    OpenPublish {
        request_id: u64,
        #[serde(default)]
        is_f32: bool,
    },
    OpenRollback {
        request_id: u64,
        base: RoundId,
    },
    OpenStateImport {
        request_id: u64,
        base: RoundId,
        imported_state: Vec<ImportedSum>,
        #[serde(default, skip_serializing_if = "ResultDtype::is_f32")]
        result_dtype: ResultDtype,
    },
    /// Opens a publish round that introduces `model`.
    ChangeModel {
        request_id: u64,
        model: Model,
        #[serde(default)]
        is_f32: bool,
    },
    /// Changes nothing. It gives a certificate that an operator requested a permanent record.
    IssueCertificate {
        identity: Identity,
    },
    ChangeAccess {
        caller: Identity,
        change: AccessChange,
    },
    RecordCertificate(CertificateRecord),
    /// Adds to the stored ones.
    RecordObservations(Observations),
    /// Precedes the first manifest that gives `reader` the keys of `rounds`.
    RecordReader {
        rounds: Vec<RoundId>,
        reader: Identity,
    },
    ChangeRound {
        round: RoundId,
        change: RoundChange,
    },
    Offer {
        round: RoundId,
        site: SiteId,
        offer: Offer,
        base: Option<RoundId>,
        /// For how long the site has waited for a leader.
        #[serde(default)]
        waited_ms: u64,
        /// The leader has checked them. They are ignored before feature version 7.
        #[serde(default, skip_serializing_if = "MetricValues::is_empty")]
        metrics: MetricValues,
    },
    AttachMetrics {
        round: RoundId,
        /// Not a map, because the record of an action omits some keys.
        metrics: Vec<(String, MetricValue)>,
    },
    Decline {
        round: RoundId,
        site: SiteId,
    },

    // Decided by the leader.
    Timeline(TimelineCommand),
    /// Opens the round after `last_round` with the schedule's options.
    OpenScheduled {
        last_round: RoundId,
        /// The base that the schedule requires if no round is kept.
        #[serde(default)]
        deleted_base: Option<RoundId>,
        /// Replaces that of the schedule's optimizer, which release 0.2.0 may have stored.
        #[serde(default)]
        gradient_base: GradientBase,
    },
    /// Records that a write quorum has stored the opening, and starts the round's timers.
    AnnounceRound {
        round: RoundId,
    },
    DropSites {
        round: RoundId,
        drops: Vec<(SiteId, Error)>,
    },
    #[serde(rename = "AcceptInTwoDomains")]
    Accept(Acceptance),
    /// Found only in logs of version 0.1.0, where both holders of a slice may be in one failure domain.
    #[serde(rename = "Accept")]
    AcceptOnTwoNodes(Acceptance),
    Abort {
        round: RoundId,
        reason: String,
    },
    RaiseFeatureVersion(super::FeatureVersion),
    /// Gives each round the model that a merge by release 0.2.0 has replaced.
    RepairModels(Vec<(RoundId, ModelName)>),
    MoveSlices(Vec<SliceMove>),
    Resume(Resumption),
    ExtendDeadline {
        round: RoundId,
        deadline_at_ms: u64,
    },
    /// Deletes the listed rounds that are not pinned and that `keep_rounds` no longer covers.
    ExpireRounds(Vec<RoundId>),
    /// Moves the kept rounds up to `last_round` from memory to the history store.
    EvictRounds {
        last_round: RoundId,
    },
}

/// Accepts the sites of a checkpoint. Accepting the final pass commits the round.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acceptance {
    pub name: SumName,
    pub holders: Vec<Holder>,
    /// One for each slice, in order.
    pub slices: Vec<SliceCopies>,
    /// The optimizer state that commits with this result.
    #[serde(default)]
    pub state: Vec<Acceptance>,
}

impl Acceptance {
    /// Returns the names of the sums that must be kept.
    pub fn iterate_names(&self) -> impl Iterator<Item = SumName> {
        self.iterate_sums().map(|sum| sum.name)
    }

    /// Returns this sum, and then its state.
    pub fn iterate_sums(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(&self.state)
    }

    /// Returns the BLAKE3 hash of the concatenated slice digests.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_parts(&self.slices.iter().map(|slice| slice.digest.0.as_slice()).collect::<Vec<_>>())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SliceCopies {
    pub digest: Digest,
    /// Indexes into the list of holders.
    pub holders: [u32; 2],
}

/// Applies only while the slice still has `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SliceMove {
    pub slice: SliceIndex,
    pub epoch: u64,
    pub owner: NodeName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Opened(RoundId),
    Registered(Incarnation),
    /// Of an operator's new certificate.
    Generation(u32),
}
