//! The directory that `init` and `local start` write: the CA, profiles, and one subdirectory for each node.

use std::fs::{self, DirBuilder};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shardfold_aggregator::choose_thread_count;
use shardfold_config::{
    AggregatorConfig, CoordinatorConfig, Credentials, FORMAT_VERSION, FileLock, Profile, load_versioned, save_versioned,
};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, SiteId};
use shardfold_core::layout::Layout;
use shardfold_core::settings::{Genesis, NodeRole, NodeSpec};
use shardfold_core::slice_memory::{RoundSize, check_round_size, check_slice_limits, compute_slice_limit};
use shardfold_pki::CertificateAuthority;
use shardfold_transport::renewal::lock_file;

use super::options::{AggregatorOptions, ClusterOptions};
use super::renew::LOCK_TIMEOUT;
use super::{build_argument_error, build_file_error};

pub const CONFIG_FILE_NAME: &str = "config.toml";
const AUTHORITY_FILE_NAME: &str = "authority.toml";
const OPERATOR_FILE_NAME: &str = "operator.toml";
const NODES_DIRECTORY_NAME: &str = "nodes";
const SITES_DIRECTORY_NAME: &str = "sites";
/// Each profile waits for two syncs, and a file system serves concurrent ones with one commit of its journal.
const PROFILE_WRITER_COUNT: usize = 32;

/// All that one node's configuration file is made from.
#[derive(Clone)]
pub struct NodePlan {
    pub spec: NodeSpec,
    pub listen: SocketAddr,
    pub monitor_listen: Option<SocketAddr>,
    /// Unused for a coordinator.
    pub resources: AggregatorOptions,
    /// The node's share of a machine's cores. It bounds the default `thread_count`.
    pub core_share: Option<usize>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AuthorityFile {
    format_version: u32,
    ca_certificate: String,
    ca_private_key: String,
}

pub fn load_authority(path: &Path) -> Result<CertificateAuthority> {
    let file: AuthorityFile = load_versioned(path)?;
    CertificateAuthority::from_pem(&file.ca_certificate, &file.ca_private_key)
}

pub fn save_authority(path: &Path, authority: &CertificateAuthority) -> Result<()> {
    let (ca_certificate, ca_private_key) = (authority.get_certificate_pem().into(), authority.get_private_key_pem());
    save_versioned(path, &AuthorityFile { format_version: FORMAT_VERSION, ca_certificate, ca_private_key })
}

/// Creates `path` and its parents with mode 0700.
pub fn create_private_directory(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(build_file_error("create", path))
}

/// Returns the address that `get_address` selects of each coordinator in `nodes`.
pub fn list_coordinator_addresses(nodes: &[NodeSpec], get_address: impl Fn(&NodeSpec) -> &String) -> Vec<String> {
    nodes.iter().filter(|node| node.role == NodeRole::Coordinator).map(|node| get_address(node).clone()).collect()
}

#[derive(Clone)]
pub struct ClusterDirectory {
    /// Absolute.
    pub path: PathBuf,
}

impl ClusterDirectory {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self { path: std::path::absolute(path).map_err(build_file_error("resolve", path))? })
    }

    pub fn get_operator_profile_path(&self) -> PathBuf {
        self.path.join(OPERATOR_FILE_NAME)
    }

    pub fn get_site_profile_path(&self, site: SiteId) -> PathBuf {
        self.path.join(SITES_DIRECTORY_NAME).join(format!("{site}.toml"))
    }

    pub fn get_node_path(&self, name: &str) -> PathBuf {
        self.path.join(NODES_DIRECTORY_NAME).join(name)
    }

    pub fn load_authority(&self) -> Result<CertificateAuthority> {
        load_authority(&self.path.join(AUTHORITY_FILE_NAME))
    }

    /// Excludes other commands that add nodes, which could choose the same name or failure domain.
    pub async fn lock_nodes(&self) -> Result<FileLock> {
        lock_file(&self.path.join(NODES_DIRECTORY_NAME), LOCK_TIMEOUT).await
    }

    /// Returns the names of the nodes that have a configuration file, in no particular order.
    pub fn list_node_names(&self) -> Result<Vec<NodeName>> {
        let path = self.path.join(NODES_DIRECTORY_NAME);
        let entries = fs::read_dir(&path).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
        let entries = entries.map_err(build_file_error("list", &path))?;
        let configured = entries.iter().filter(|entry| entry.path().join(CONFIG_FILE_NAME).exists());
        Ok(configured.filter_map(|entry| entry.file_name().into_string().ok()).collect())
    }

    /// Writes a new cluster and then calls `finish`. It overwrites nothing, and a failure removes what it wrote.
    pub fn write_cluster(
        &self,
        genesis: &Genesis,
        plans: &[NodePlan],
        finish: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let names = [AUTHORITY_FILE_NAME, OPERATOR_FILE_NAME, NODES_DIRECTORY_NAME, SITES_DIRECTORY_NAME];
        let paths = names.map(|name| self.path.join(name));
        if let Some(path) = paths.iter().find(|path| path.exists()) {
            return Err(build_argument_error(format!("{} already exists; choose a new directory", path.display())));
        }
        create_private_directory(&self.path)?;
        // Of two concurrent creations, only one passes this point.
        let nodes_path = self.path.join(NODES_DIRECTORY_NAME);
        DirBuilder::new().mode(0o700).create(&nodes_path).map_err(build_file_error("create", &nodes_path))?;
        self.write_files(genesis, plans).and_then(|()| finish()).inspect_err(|_| {
            for path in paths {
                let _ = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
            }
        })
    }

    fn write_files(&self, genesis: &Genesis, plans: &[NodePlan]) -> Result<()> {
        let authority = CertificateAuthority::generate()?;
        save_authority(&self.path.join(AUTHORITY_FILE_NAME), &authority)?;

        let public_addresses = list_coordinator_addresses(&genesis.nodes, |node| &node.public_address);
        let write_profile = |identity: Identity, path: PathBuf| {
            Profile::new(public_addresses.clone(), authority.issue_credentials(&identity)?).save(&path)
        };
        write_profile(Identity::FIRST_OPERATOR, self.get_operator_profile_path())?;
        create_private_directory(&self.path.join(SITES_DIRECTORY_NAME))?;
        let write_site_profile =
            |&site| write_profile(Identity::Site { site, generation: 0 }, self.get_site_profile_path(site));
        ThreadPoolBuilder::new()
            .num_threads(genesis.sites.len().clamp(1, PROFILE_WRITER_COUNT))
            .build()
            .map_err(|error| {
                Error::new(ErrorCode::Overloaded, format!("cannot start the threads that write profiles: {error}"))
            })?
            .install(|| genesis.sites.par_iter().try_for_each(write_site_profile))?;
        for plan in plans {
            self.write_node(&authority, 0, plan, &genesis.nodes)?;
            if plan.spec.role == NodeRole::Coordinator {
                let config = CoordinatorConfig::load(&self.get_node_path(&plan.spec.name).join(CONFIG_FILE_NAME))?;
                shardfold_coordinator::format_coordinator(&config, genesis).map_err(|error| {
                    Error::new(ErrorCode::InvalidFile, format!("cannot format {}: {error:#}", config.name))
                })?;
            }
        }
        Ok(())
    }

    /// Writes one node's configuration file and empty data directory. `nodes` contains every coordinator.
    pub fn write_node(
        &self,
        authority: &CertificateAuthority,
        retired_ca_count: u32,
        plan: &NodePlan,
        nodes: &[NodeSpec],
    ) -> Result<()> {
        let NodePlan { spec, listen, monitor_listen, resources, core_share } = plan.clone();
        let node_path = self.get_node_path(&spec.name);
        let data_directory = PathBuf::from("data");
        create_private_directory(&node_path.join(&data_directory))?;
        let credentials = Credentials { retired_ca_count, ..authority.issue_credentials(&spec.build_identity())? };
        let coordinators = list_coordinator_addresses(nodes, |node| &node.private_address);
        let config_path = node_path.join(CONFIG_FILE_NAME);
        match spec.role {
            NodeRole::Coordinator => CoordinatorConfig {
                format_version: FORMAT_VERSION,
                name: spec.name,
                listen,
                monitor_listen,
                data_directory,
                coordinators,
                ca_private_key: authority.get_private_key_pem(),
                credentials,
            }
            .save(&config_path),
            NodeRole::Aggregator => {
                let mut config = AggregatorConfig {
                    format_version: FORMAT_VERSION,
                    name: spec.name,
                    listen,
                    monitor_listen,
                    data_directory,
                    coordinators,
                    memory_limit: resources.get_memory_limit(),
                    spool_limit: resources.spool_limit,
                    disk_limit: resources.disk_limit,
                    spool_policy: resources.spool_policy.unwrap_or_default(),
                    max_ingress: resources.max_ingress,
                    max_egress: resources.max_egress,
                    thread_count: resources.thread_count,
                    credentials,
                };
                config.thread_count =
                    config.thread_count.or(core_share.map(|share| share.min(choose_thread_count(&config))));
                config.save(&config_path)
            }
        }
    }
}

/// Returns the genesis of a cluster of `plans`.
pub fn plan_genesis(options: &ClusterOptions, layout: Layout, sites: &[SiteId], plans: &[NodePlan]) -> Result<Genesis> {
    plans.iter().try_for_each(|plan| plan.resources.validate_values())?;
    let aggregators = plans.iter().filter(|plan| plan.spec.role == NodeRole::Aggregator);
    let memory_limit = aggregators.clone().map(|plan| plan.resources.get_memory_limit()).min().unwrap_or_default();
    let genesis =
        options.build_genesis(layout, sites, plans.iter().map(|plan| plan.spec.clone()).collect(), memory_limit)?;
    let size = RoundSize { site_count: 1, segment_count: genesis.vector.segments.len(), step_range_count: 0 };
    let mut memory_limits = aggregators.map(|plan| (&plan.spec, plan.resources.get_memory_limit()));
    let slice_limits = memory_limits.clone().map(|(spec, bytes)| (spec, compute_slice_limit(bytes, size)));
    memory_limits
        .try_for_each(|(spec, bytes)| check_round_size(&spec.name, bytes, size))
        .and_then(|()| check_slice_limits(genesis.vector.slice_count as usize, slice_limits))
        .map_err(|error| super::build_argument_error(error.message))?;
    Ok(genesis)
}
