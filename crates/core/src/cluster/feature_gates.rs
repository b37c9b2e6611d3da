//! The replicated feature version, which keeps a log entry out of the log until every node can apply it.
//!
//! A release that adds a command, or a field that changes a command's effect, raises `get_supported` and names the
//! command in `get_feature_version`. A new effect of an existing command is gated by `has_feature_version`.

use super::{ClusterState, Command};
use crate::error::{Error, ErrorCode, Result};
use crate::feature_version::FeatureVersion;
use crate::protocol::access::AccessChange;
use crate::protocol::control::{RoundChange, RoundOptions, Schedule};
use crate::settings::SettingValue;

impl RoundOptions {
    /// Returns the feature version below which a node would skip one of these options.
    pub fn get_feature_version(&self) -> FeatureVersion {
        let is_narrow = !self.update_dtype.is_f32() || !self.result_dtype.is_f32();
        if is_narrow || self.quorum.is_some() || self.sample.is_some() || self.learning_rate_schedule.is_some() {
            FeatureVersion::V7
        } else {
            FeatureVersion::default()
        }
    }
}

impl Command {
    fn get_feature_version(&self) -> FeatureVersion {
        fail::fail_point!("next-release", matches!(self, Self::SetMaxWeight { .. }), |_| FeatureVersion(9));
        match self {
            Self::ChangeRound { change: RoundChange::MarkStateMissing, .. } => FeatureVersion::V4,
            Self::OpenRound { options, .. } | Self::SetSchedule(Some(Schedule { options, .. })) => {
                options.get_feature_version()
            }
            Self::OpenStateImport { result_dtype, imported_state, .. }
                if !result_dtype.is_f32() || imported_state.iter().any(|sum| sum.learning_rate_step_count > 0) =>
            {
                FeatureVersion::V7
            }
            Self::ChangeModel { model, .. } => {
                model.files.as_ref().map_or(FeatureVersion::default(), |files| files.get_feature_version())
            }
            Self::ConfirmRemoval { .. } => FeatureVersion::V5,
            Self::SetContentProof { .. } | Self::RepairModels(_) => FeatureVersion::V6,
            Self::ChangeAccess { change: AccessChange::AddOperator { role, .. }, .. } if !role.is_admin() => {
                FeatureVersion::V7
            }
            Self::AnnounceRound { .. } | Self::AttachMetrics { .. } | Self::RecordReader { .. } => FeatureVersion::V7,
            Self::RecordObservations(_) => FeatureVersion::V7,
            Self::ChangeSettings(values) => {
                values.iter().map(SettingValue::get_feature_version).fold(FeatureVersion::V7, Ord::max)
            }
            _ => FeatureVersion::default(),
        }
    }
}

impl ClusterState {
    /// Returns false while the entries of 0.1.0 or 0.2.0 are applied, which must keep their effect.
    pub fn is_upgraded(&self) -> bool {
        self.feature_version >= FeatureVersion::BASELINE
    }

    pub fn get_feature_version(&self) -> FeatureVersion {
        self.feature_version
    }

    /// Gates each change of a log entry's effect: an entry that precedes `required` keeps the effect that it had.
    pub fn has_feature_version(&self, required: FeatureVersion) -> bool {
        self.feature_version >= required
    }

    /// Aborts a round that is live across a change of the protocol, because its sites cannot repeat their offers.
    pub(super) fn raise_feature_version(&mut self, raised: FeatureVersion) -> Result<()> {
        let is_new_protocol = !self.is_upgraded() && raised >= FeatureVersion::BASELINE;
        self.feature_version = self.feature_version.max(raised);
        if is_new_protocol && self.get_live_round().is_some() {
            self.update_round(self.last_round, |round, _| round.abort("the cluster was upgraded while it ran".into()))?;
        }
        Ok(())
    }

    /// Fails unless `command` may be logged.
    pub fn check_feature_version(&self, command: &Command) -> Result<()> {
        self.require_feature_version(command.get_feature_version())
    }

    pub(crate) fn require_feature_version(&self, required: FeatureVersion) -> Result<()> {
        let current = self.feature_version;
        if required <= current {
            return Ok(());
        }
        let message = format!(
            "this needs feature version {required}, and the cluster has {current} until every node is upgraded"
        );
        Err(Error::new(ErrorCode::UpgradeRequired, message))
    }

    /// Fails if a node that supports only `supported` could misread the log or its orders.
    pub fn check_node_version(&self, supported: FeatureVersion) -> Result<()> {
        let current = self.feature_version;
        if current <= supported {
            return Ok(());
        }
        let message =
            format!("the cluster has feature version {current}, and this node supports {supported}; upgrade it");
        Err(Error::new(ErrorCode::UpgradeRequired, message))
    }
}
