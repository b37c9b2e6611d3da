//! The options of a live round, as the replicated state and the aggregators' copies of it store them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::control::Quorum;
use crate::constant::Constant;
use crate::geometry::RoundKind;
use crate::ids::{RoundId, SiteId, UnixMillis};
use crate::step::{LearningRatePosition, Step};
use crate::update_kind::{UpdateDtype, UpdateKind};

/// The options of a live round. Its sites are left out, because every head has this.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundOpening {
    pub(crate) kind: RoundKind,
    pub(crate) base: Option<RoundId>,
    pub(crate) step: Option<Arc<Step>>,
    pub(crate) update_rules: UpdateRules,
    pub(crate) min_sites: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) quorum: Option<RoundQuorum>,
    pub(crate) opened_at_ms: UnixMillis,
    pub(crate) cutoff_at_ms: UnixMillis,
    pub(crate) deadline_at_ms: UnixMillis,
    pub(crate) max_overtime_ms: Option<u64>,
    pub(crate) clock_shift_ms: i64,
    /// `None` from a release before 0.8.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) details: Option<RoundDetails>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RoundDetails {
    pub(crate) outage_ms: u64,
    pub(crate) planned_deadline_ms: u64,
    pub(crate) learning_rate_position: LearningRatePosition,
    pub(crate) is_hidden_from_sites: bool,
    pub(crate) is_state_missing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UpdateRules {
    /// A round that release 0.2.0 stored has its kind only in its optimizer.
    pub(crate) kind: UpdateKind,
    /// What sites round their deltas to.
    #[serde(default, skip_serializing_if = "UpdateDtype::is_f32")]
    pub dtype: UpdateDtype,
    /// An offer must declare its kind.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kind_required: bool,
    pub max_staleness: u32,
    /// The nearest `max_staleness` ancestors of the round's base, newest first.
    pub stale_bases: Vec<RoundId>,
    /// The base of each member that declared one of `stale_bases` or, from feature version 5 on, any in a round without a base.
    pub(crate) stale_members: BTreeMap<SiteId, RoundId>,
    /// `None` in a publish, in a round that has ended, and in one that opened below feature version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) limits: Option<RoundLimits>,
    /// Empty unless `limits` has a `max_norm_ratio`.
    #[serde(default, skip_serializing_if = "SortedNorms::is_empty")]
    pub(crate) sorted_norms: SortedNorms,
    /// The median norm in the commit that this round continues, if that took the same kind of update.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) previous_norm: Option<Constant>,
    /// The round has weights, and it or an ancestor has a base or is a publish. Others may average any vectors.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_model_weights: bool,
}

/// The settings that a round keeps from its opening. A later check of the values would have to compute sums again, in
/// disk space that the round has not reserved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundLimits {
    pub max_norm: Option<Constant>,
    pub max_norm_ratio: Option<Constant>,
    pub is_content_proof_required: bool,
}

/// The members of a live round by ascending norm, so that a log entry reads only the median and the two ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SortedNorms(pub(crate) Vec<(Constant, SiteId)>);

/// Its times count from the opening, so a clock step does not change them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundQuorum {
    pub(crate) options: Quorum,
    pub(crate) ordinary_cutoff_ms: u64,
    pub(crate) grace: Option<Grace>,
    /// Set in a round that opened at feature version 8 or later. See `Round::count_quorum_offers`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) ignores_outliers: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grace {
    pub(crate) started_after_ms: u64,
    /// The part of `Round::outage_ms` that has already delayed the quorum, and does not delay the closing again.
    pub(crate) earlier_outage_ms: u64,
    /// When the sites that waited during those outages have found the leader.
    pub(crate) reconnected_after_ms: u64,
}
