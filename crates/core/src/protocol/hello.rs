//! The first frame in each direction of every connection. Neither side waits for it before sending.

use serde::{Deserialize, Serialize};

use crate::feature_version::FeatureVersion;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's release, such as `0.2.0`. It is shown to users, and decides nothing.
    pub release: String,
    #[serde(default)]
    pub feature_version: FeatureVersion,
}

impl Hello {
    pub fn build_local() -> Self {
        Self { release: env!("CARGO_PKG_VERSION").into(), feature_version: FeatureVersion::get_supported() }
    }
}
