//! The feature versions of the releases. `cluster::feature_gates` has the rules for raising one.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FeatureVersion(pub u32);

/// The version of a state or an entry that 0.1.0 or 0.2.0 wrote.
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
    /// What every node that speaks this protocol supports.
    pub const BASELINE: Self = Self(3);
    /// Release 0.4.0.
    pub const V4: Self = Self(4);
    /// Release 0.5.0.
    pub const V5: Self = Self(5);
    /// Release 0.6.0.
    pub const V6: Self = Self(6);
    /// Release 0.7.0.
    pub const V7: Self = Self(7);
    /// Release 0.8.0. A new cluster starts with it.
    pub const V8: Self = Self(8);

    pub fn get_supported() -> Self {
        fail::fail_point!("next-release", |_| Self(9));
        Self::V8
    }

    /// Fails if this release could misread data that was stored at this version.
    pub fn check_stored_data(self) -> Result<()> {
        let supported = Self::get_supported();
        if self <= supported {
            return Ok(());
        }
        let message =
            format!("the stored data has feature version {self}, and this node supports {supported}; upgrade it");
        Err(Error::new(ErrorCode::UpgradeRequired, message))
    }
}
