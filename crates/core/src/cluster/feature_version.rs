//! The replicated feature version, which keeps a log entry out of the log until every node can apply it.
//!
//! A release that adds a command, or a field that changes a command's effect, raises `get_supported` and names the
//! command in `get_feature_version`.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{ClusterState, Command};
use crate::error::{Error, ErrorCode, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FeatureVersion(pub u32);

/// What every node that speaks this protocol supports.
impl Default for FeatureVersion {
    fn default() -> Self {
        Self(2)
    }
}

impl fmt::Display for FeatureVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FeatureVersion {
    pub fn get_supported() -> Self {
        fail::fail_point!("next-release", |_| Self(3));
        Self::default()
    }
}

impl Command {
    fn get_feature_version(&self) -> FeatureVersion {
        fail::fail_point!("next-release", matches!(self, Self::SetMaxWeight { .. }), |_| FeatureVersion(3));
        FeatureVersion::default()
    }
}

impl ClusterState {
    /// Fails unless `command` may be logged.
    pub fn check_feature_version(&self, command: &Command) -> Result<()> {
        let (required, current) = (command.get_feature_version(), self.feature_version);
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
