//! The file that gives one identity access to one cluster.

use std::path::Path;

use serde::{Deserialize, Serialize};
use shardfold_core::error::Result;

use crate::file::{FORMAT_VERSION, load_versioned, save_versioned};

/// One identity's PEM texts.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// Every CA that the cluster has had, oldest first.
    pub ca_certificate: String,
    /// How many of them are no longer trusted.
    #[serde(default)]
    pub retired_ca_count: u32,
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

impl Profile {
    pub fn new(coordinators: Vec<String>, credentials: Credentials) -> Self {
        Self { format_version: FORMAT_VERSION, coordinators, credentials }
    }

    pub fn load(path: &Path) -> Result<Self> {
        load_versioned(path)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        save_versioned(path, self)
    }
}
