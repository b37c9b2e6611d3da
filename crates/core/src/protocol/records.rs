//! The permanent records, as `audit` exports them, and receipts. The field names are the keys of the JSON output.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::metadata::Position;
use super::view::{MetricsView, QuorumView, RoundState};
use crate::constant::Constant;
use crate::digest::Digest;
use crate::error::{Error, ErrorCode};
use crate::geometry::{RoundKind, VectorSpec};
use crate::ids::{RoundId, SiteId, UnixMillis, Version};
use crate::model::Model;
use crate::step::Optimizer;
use crate::update_kind::{ResultDtype, UpdateDtype, UpdateKind};

/// A logged request of an operator, an enrollment, or a deletion by `keep_rounds`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActionRecord {
    /// Rises with each action, also across a restore.
    pub version: Version,
    /// Identifies the log entry. `None` before version 0.3.0.
    #[serde(default)]
    pub entry: Option<Position>,
    pub time_ms: UnixMillis,
    /// The caller's `Identity`, as text.
    pub caller: String,
    /// The name of the log entry, such as `revoke_site`.
    pub action: String,
    pub parameters: serde_json::Value,
    /// Why the action had no effect.
    pub error: Option<Error>,
}

/// The records that the cluster has lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordGaps {
    /// The first and the last of each run of rounds without a record.
    pub missing_rounds: Vec<(RoundId, RoundId)>,
    /// The time of each recovery before which actions may be missing.
    pub action_gaps_at_ms: Vec<UnixMillis>,
    /// Up to this number, the aggregators that a recovery skipped can still add records of rounds.
    #[serde(default)]
    pub last_skipped_round: Option<RoundId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundRecord {
    pub round: RoundId,
    pub kind: RoundKind,
    pub is_rollback: bool,
    pub state: RoundState,
    pub base: Option<RoundId>,
    pub optimizer: Option<Optimizer>,
    pub updates: UpdateKind,
    #[serde(default)]
    pub update_dtype: UpdateDtype,
    #[serde(default)]
    pub result_dtype: ResultDtype,
    pub max_staleness: u32,
    pub opened_at_ms: UnixMillis,
    pub cutoff_at_ms: UnixMillis,
    #[serde(default)]
    pub quorum: Option<QuorumView>,
    pub ended_at_ms: Option<UnixMillis>,
    pub abort_reason: Option<String>,
    pub layout_id: Digest,
    pub result_digest: Option<Digest>,
    #[serde(flatten)]
    pub metrics: MetricsView,
    /// The invited sites, and the others that were refused.
    pub sites: Vec<SiteRecord>,
}

/// Who has received the keys of a committed round's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderRecord {
    pub round: RoundId,
    pub sites: Vec<SiteId>,
    pub operators: Vec<String>,
    /// False if the round precedes the record or a recovery, or has been evicted from the record.
    pub is_complete: bool,
}

/// A site without a weight and without a reason never offered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteRecord {
    pub site: SiteId,
    pub is_included: bool,
    pub weight: Option<u64>,
    pub digest: Option<Digest>,
    /// The round that the site trained from.
    pub base: Option<RoundId>,
    pub norm: Option<Constant>,
    pub max_magnitude: Option<Constant>,
    pub reason: Option<ErrorCode>,
    pub message: Option<String>,
}

/// States that a committed round includes a site's update. It has no ID, count, weight or digest of other sites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inclusion {
    pub round: RoundId,
    pub site: SiteId,
    pub weight: u64,
    pub update_digest: Digest,
    /// The round that the site trained from.
    pub base: Option<RoundId>,
    pub committed_at_ms: Option<UnixMillis>,
    /// `None` for a result that is hidden from sites.
    pub result_digest: Option<Digest>,
    /// What is needed to compute `update_digest` again.
    pub vector: Arc<VectorSpec>,
    /// What the update was rounded to. `update_digest` covers its encoding.
    #[serde(default, skip_serializing_if = "UpdateDtype::is_f32")]
    pub update_dtype: UpdateDtype,
    /// `Model::compute_binding_digest`. Releases up to 0.3.0 did not sign it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model_digest: Option<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedReceipt {
    /// An `Inclusion`. It stays JSON, so that the signature also covers the fields of a later release.
    pub statement: serde_json::Value,
    /// In Base64.
    pub signature: String,
    /// The signing CA and its predecessors, for a reader who knows only an earlier one.
    #[serde(default)]
    pub ca_certificate: String,
    /// Lets an update's tensors be matched by name. The statement has the layout's ID.
    pub model: Option<Model>,
}
