//! The configuration files of coordinators and aggregators. Loading resolves paths against the file's directory.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_with::serde_as;
use shardfold_core::error::Result;
pub use shardfold_core::settings::SpoolPolicy;

use crate::file::{get_directory, load_versioned, save_versioned};
use crate::{ByteRate, ByteSize, Credentials};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    pub format_version: u32,
    pub name: String,
    pub listen: SocketAddr,
    /// Serves metrics, health checks and the status page over plain HTTP.
    pub monitor_listen: Option<SocketAddr>,
    pub data_directory: PathBuf,
    /// The private address of each coordinator, this one included.
    pub coordinators: Vec<String>,
    /// Signs the certificates of enrolling sites, new nodes and renewals.
    pub ca_private_key: String,
    pub credentials: Credentials,
}

#[serde_as]
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AggregatorConfig {
    pub format_version: u32,
    pub name: String,
    pub listen: SocketAddr,
    /// Serves metrics and health checks over plain HTTP.
    pub monitor_listen: Option<SocketAddr>,
    pub data_directory: PathBuf,
    /// The private address of each coordinator.
    pub coordinators: Vec<String>,
    /// In bytes.
    #[serde_as(as = "ByteSize")]
    pub memory_limit: u64,
    /// In bytes. `None` lets the spool use the disk space that sums do not need.
    #[serde_as(as = "Option<ByteSize>")]
    pub spool_limit: Option<u64>,
    /// In bytes. `None` is the file system's free space.
    #[serde_as(as = "Option<ByteSize>")]
    pub disk_limit: Option<u64>,
    #[serde(default)]
    pub spool_policy: SpoolPolicy,
    /// Limits received payload, from sites and other aggregators together, in bytes per second.
    #[serde_as(as = "Option<ByteRate>")]
    pub max_ingress: Option<u64>,
    /// Limits sent wire bytes per second.
    #[serde_as(as = "Option<ByteRate>")]
    pub max_egress: Option<u64>,
    /// `None` is one for each available core.
    pub thread_count: Option<usize>,
    pub credentials: Credentials,
}

impl CoordinatorConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = load_versioned(path)?;
        config.data_directory = get_directory(path).join(&config.data_directory);
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        save_versioned(path, self)
    }
}

impl AggregatorConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = load_versioned(path)?;
        config.data_directory = get_directory(path).join(&config.data_directory);
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        save_versioned(path, self)
    }
}
