//! The first frame in each direction of every connection. Neither side waits for it before sending.

use serde::{Deserialize, Serialize};

use crate::cluster::FeatureVersion;

/// The site understands `UploadCommand::SetCompression`.
pub const UPLOAD_COMPRESSION: &str = "upload-compression";
/// The optional protocol behaviors that this release implements.
const CAPABILITIES: [&str; 1] = [UPLOAD_COMPRESSION];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's release, such as `0.2.0`. It is shown to users, and decides nothing.
    pub release: String,
    #[serde(default)]
    pub feature_version: FeatureVersion,
    pub capabilities: Vec<String>,
}

impl Hello {
    pub fn build_local() -> Self {
        Self {
            release: env!("CARGO_PKG_VERSION").into(),
            feature_version: FeatureVersion::get_supported(),
            capabilities: CAPABILITIES.map(String::from).into(),
        }
    }

    pub fn has_capability(&self, name: &str) -> bool {
        self.capabilities.iter().any(|capability| capability == name)
    }
}
