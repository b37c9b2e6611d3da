//! The file that gives one identity access to one cluster.

use serde::{Deserialize, Serialize};

/// One identity's PEM texts.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    pub ca_certificate: String,
    pub certificate: String,
    pub private_key: String,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub format_version: u32,
    /// `host:port` of each coordinator.
    pub coordinators: Vec<String>,
    pub credentials: Credentials,
}
