//! A cluster whose nodes are processes on this machine's loopback interface.

mod addresses;
mod cgroup;
pub mod command;
mod process;
mod readiness;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::{Args, value_parser};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use shardfold_config::{AggregatorConfig, FORMAT_VERSION, Profile, load_versioned, quote_path, save_versioned};
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{NodeName, SiteId};
use shardfold_core::layout::Layout;
use shardfold_core::settings::{NodeRole, NodeSpec};

use self::addresses::AddressAllocator;
use self::process::{LaunchOptions, LocalNode};
use super::build_argument_error;
use super::directory::{ClusterDirectory, NodePlan, plan_genesis};
use super::options::{AggregatorOptions, ClusterOptions, parse_default_options};
use crate::output::format_variant;

const MANIFEST_FILE_NAME: &str = "local.toml";
/// How long a node gets to exit after each signal.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args, Clone, Debug, PartialEq)]
pub struct LocalClusterOptions {
    /// How many aggregator processes to run
    #[arg(long = "aggregators", value_name = "N", default_value_t = 4, value_parser = value_parser!(u32).range(..=1024))]
    pub aggregator_count: u32,
    /// How many consecutive aggregators count as one machine, and so never hold both copies of a slice [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub aggregators_per_domain: Option<u32>,
    /// How many coordinator processes to run
    #[arg(long = "coordinators", value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(..=9))]
    pub coordinator_count: u32,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub aggregator: AggregatorOptions,
    /// Let the kernel enforce --memory-limit, with a cgroup for each aggregator
    // The kernel's count includes the page cache. It is off because it needs write access to the caller's cgroup. Turn it on
    // to check the memory limit. See journal/baseline.md.
    #[arg(long)]
    pub enforce_memory: bool,
    /// The values that replace those of `aggregator`, by aggregator index.
    #[arg(skip)]
    pub aggregator_overrides: BTreeMap<u32, AggregatorOptions>,
    /// The cores that the aggregators share. Empty allows all.
    #[arg(skip)]
    pub aggregator_cores: Vec<usize>,
    /// Kills the nodes when this process exits. Linux only.
    #[arg(skip)]
    pub stops_with_parent: bool,
}

impl Default for LocalClusterOptions {
    fn default() -> Self {
        parse_default_options()
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    format_version: u32,
    /// Identifies the arguments of the creation, so that the same command can be repeated.
    creation_digest: String,
    launch: LaunchOptions,
}

/// What `LocalCluster::start` did.
pub struct StartOutcome {
    pub started_nodes: Vec<NodeName>,
    pub leader: Option<NodeName>,
}

#[derive(Clone)]
pub struct LocalCluster {
    directory: ClusterDirectory,
    manifest: Manifest,
    /// `create` wrote the files, instead of finding them.
    is_new: bool,
}

impl LocalCluster {
    pub fn is_cluster_directory(path: &Path) -> bool {
        path.join(MANIFEST_FILE_NAME).exists()
    }

    /// Writes the cluster's files and starts nothing. Repeating it with equal arguments opens the existing cluster.
    pub fn create(path: &Path, options: &LocalClusterOptions, layout: Layout, sites: &[SiteId]) -> Result<Self> {
        let arguments = format!("{:?}", (options, layout.compute_id(), layout.build_segments(), sites));
        // A manifest of version 0.1.0 has the digest of the arguments without this option.
        let arguments = arguments.replace(" aggregators_per_domain: None,", "");
        let creation_digest = Digest::hash_parts(&[arguments.as_bytes()]).to_string();
        if Self::is_cluster_directory(path) {
            let mut cluster = Self::open(path)?;
            if cluster.manifest.creation_digest != creation_digest {
                return Err(build_argument_error(format!(
                    "{0} already has a cluster with another model or other options; \
                     run `shardfold local start {0}` without options, or choose a new directory",
                    quote_path(path)
                )));
            }
            cluster.manifest.launch.stops_with_parent = options.stops_with_parent;
            return Ok(cluster);
        }

        let core_count = match options.aggregator_cores.len() {
            0 => std::thread::available_parallelism().map_or(1, usize::from),
            core_count => core_count,
        };
        let core_share = Some(core_count.div_ceil(options.aggregator_count.max(1) as usize));
        let mut allocator = AddressAllocator::new(&[]);
        let mut plans = Vec::new();
        for index in 0..options.coordinator_count {
            plans.push(plan_node(NodeRole::Coordinator, index, AggregatorOptions::default(), &mut allocator)?);
        }
        for index in 0..options.aggregator_count {
            let overrides = options.aggregator_overrides.get(&index).cloned().unwrap_or_default();
            let mut plan =
                plan_node(NodeRole::Aggregator, index, overrides.merge_defaults(&options.aggregator), &mut allocator)?;
            if let Some(count) = options.aggregators_per_domain {
                plan.spec.failure_domain = format!("host-{}", index / count);
            }
            plans.push(NodePlan { core_share, ..plan });
        }
        let genesis = plan_genesis(&options.cluster, layout, sites, &plans)?;

        let launch = LaunchOptions {
            enforce_memory: options.enforce_memory,
            aggregator_cores: options.aggregator_cores.clone(),
            stops_with_parent: options.stops_with_parent,
        };
        let manifest = Manifest { format_version: FORMAT_VERSION, creation_digest, launch };
        let directory = ClusterDirectory::new(path)?;
        directory.write_cluster(&genesis, &plans, || save_versioned(&path.join(MANIFEST_FILE_NAME), &manifest))?;
        Ok(Self { directory, manifest, is_new: true })
    }

    pub fn open(path: &Path) -> Result<Self> {
        if !Self::is_cluster_directory(path) {
            return Err(build_argument_error(format!(
                "{0} has no local cluster; create one with `shardfold local start {0} --like MODEL --sites LIST`",
                quote_path(path)
            )));
        }
        Ok(Self {
            directory: ClusterDirectory::new(path)?,
            manifest: load_versioned(&path.join(MANIFEST_FILE_NAME))?,
            is_new: false,
        })
    }

    pub fn get_operator_profile_path(&self) -> PathBuf {
        self.directory.get_operator_profile_path()
    }

    pub fn get_site_profile_path(&self, site: SiteId) -> PathBuf {
        self.directory.get_site_profile_path(site)
    }

    /// Returns the names of the coordinators and then of the aggregators, each by index.
    pub fn list_nodes(&self) -> Result<Vec<NodeName>> {
        Ok(self.load_nodes()?.into_iter().map(|node| node.name).collect())
    }

    /// Returns the process ID of a node, or `None` if it is not running.
    pub fn get_pid(&self, name: &str) -> Result<Option<u32>> {
        self.find_node(name)?.get_pid()
    }

    /// Returns the peak charge of an aggregator's cgroup in bytes, or `None` without `enforce_memory` or after `stop`.
    pub fn read_peak_memory(&self, name: &str) -> Result<Option<u64>> {
        self.find_node(name)?.find_cgroup().map(|cgroup| cgroup.read_peak_bytes()).transpose()
    }

    /// Returns how often the kernel killed an aggregator at its limit, or `None` as `read_peak_memory` does.
    pub fn read_oom_kill_count(&self, name: &str) -> Result<Option<u64>> {
        self.find_node(name)?.find_cgroup().map(|cgroup| cgroup.read_oom_kill_count()).transpose()
    }

    /// Returns the address of a node's metrics, health check and status page.
    pub fn get_monitor_address(&self, name: &str) -> Result<Option<SocketAddr>> {
        Ok(self.find_node(name)?.read_addresses()?.1)
    }

    /// Starts `name`, or every node, unless it is running, and waits until it is ready.
    ///
    /// A new cluster that fails to start is stopped. In an existing one, the other nodes keep running.
    pub async fn start(&self, name: Option<&str>) -> Result<StartOutcome> {
        let nodes = name.map_or_else(|| self.load_nodes(), |name| Ok(vec![self.find_node(name)?]))?;
        let mut operator = Profile::load(&self.get_operator_profile_path())?;
        // The first operator may be revoked, and authority.toml may be in offline storage.
        if let Ok(authority) = self.directory.load_authority() {
            operator.credentials = authority.issue_own_credentials(&operator.credentials)?;
        }
        let mut started: Vec<LocalNode> = Vec::new();
        let start_once = |node: &LocalNode| {
            if started.iter().all(|other| other.name != node.name) && node.start_process(&self.manifest.launch)? {
                started.push(node.clone());
            }
            Ok(())
        };
        let status = match readiness::start_until_ready(&operator, &nodes, name.is_none(), start_once).await {
            Ok(status) => status,
            Err(error) if name.is_some() || !self.is_new => return Err(error),
            Err(error) => return stop_nodes(&started).and(Err(error)),
        };
        let is_member = |node: &LocalNode| {
            status.as_ref().is_none_or(|status| status.nodes.iter().any(|member| member.name == node.name))
        };
        let (started, mut removed): (Vec<_>, Vec<_>) = started.into_iter().partition(is_member);
        // A removed aggregator exits by itself. One that only a lost log has added must keep running for `recover`.
        removed.retain(|node| node.role == NodeRole::Coordinator);
        stop_nodes(&removed)?;
        let started_nodes = started.into_iter().map(|node| node.name).collect();
        Ok(StartOutcome { started_nodes, leader: status.and_then(|status| status.leader) })
    }

    /// Stops every node, keeps all files, and returns the names of the nodes that were running. Blocks.
    pub fn stop(&self) -> Result<Vec<NodeName>> {
        stop_nodes(&self.load_nodes()?)
    }

    /// Plans the member that an interrupted `node add` has left without files, or else a node with the next unused index.
    /// An aggregator gets the resources of the newest one.
    pub(super) fn plan_next_node(
        &self,
        role: NodeRole,
        members: &[NodeSpec],
        installed_names: &[NodeName],
    ) -> Result<NodePlan> {
        let nodes = self.load_nodes()?;
        let mut used_addresses = Vec::new();
        for node in &nodes {
            let (listen, monitor_listen) = node.read_addresses()?;
            used_addresses.extend([Some(listen), monitor_listen].into_iter().flatten());
        }
        let newest = nodes.iter().rfind(|node| node.role == role);
        let resources = match newest.filter(|_| role == NodeRole::Aggregator) {
            Some(node) => AggregatorOptions::from(&AggregatorConfig::load(&node.get_config_path())?),
            None => AggregatorOptions::default(),
        };
        used_addresses
            .extend(members.iter().filter_map(|member| member.private_address.parse::<std::net::SocketAddr>().ok()));
        let lacks_files = |member: &&NodeSpec| {
            member.role == role
                && !installed_names.contains(&member.name)
                && nodes.iter().all(|node| node.name != member.name)
        };
        if let Some(member) = members.iter().find(lacks_files)
            && let Ok(listen) = member.private_address.parse()
        {
            // A gateway hides the member's own public address.
            let spec = NodeSpec { public_address: member.private_address.clone(), ..member.clone() };
            let monitor_listen = Some(AddressAllocator::new(&used_addresses).allocate_address()?);
            return Ok(NodePlan { spec, listen, monitor_listen, resources, core_share: None });
        }
        let names = nodes.iter().map(|node| &node.name).chain(members.iter().map(|member| &member.name));
        let indices = names.filter_map(|name| parse_node_name(name)).filter(|(other_role, _)| *other_role == role);
        let index = indices.map(|(_, index)| index + 1).max().unwrap_or(0);
        plan_node(role, index, resources, &mut AddressAllocator::new(&used_addresses))
    }

    fn load_nodes(&self) -> Result<Vec<LocalNode>> {
        let mut names = self.directory.list_node_names()?;
        names.sort_by_key(|name| parse_node_name(name).map(|(role, index)| (role == NodeRole::Aggregator, index)));
        Ok(names.iter().filter_map(|name| self.find_node(name).ok()).collect())
    }

    fn find_node(&self, name: &str) -> Result<LocalNode> {
        let path = self.directory.get_node_path(name);
        match parse_node_name(name) {
            Some((role, _)) if path.is_dir() => Ok(LocalNode { name: name.to_owned(), role, path }),
            _ => Err(build_argument_error(format!(
                "{} has no node {name:?}; names have the form coordinator-0 or aggregator-0",
                self.directory.path.display()
            ))),
        }
    }
}

fn parse_node_name(name: &str) -> Option<(NodeRole, u32)> {
    let (role, index) = name.split_once('-')?;
    Some((serde_json::from_value(role.into()).ok()?, index.parse().ok()?))
}

fn plan_node(
    role: NodeRole,
    index: u32,
    resources: AggregatorOptions,
    allocator: &mut AddressAllocator,
) -> Result<NodePlan> {
    let name = format!("{}-{index}", format_variant(&role));
    let (listen, monitor_listen) = (allocator.allocate_address()?, Some(allocator.allocate_address()?));
    let (private_address, public_address) = (listen.to_string(), listen.to_string());
    let spec = NodeSpec { failure_domain: name.clone(), name, role, private_address, public_address };
    Ok(NodePlan { spec, listen, monitor_listen, resources, core_share: None })
}

/// Sends SIGTERM, then SIGKILL, and returns the names of the nodes that were running.
fn stop_nodes(nodes: &[LocalNode]) -> Result<Vec<NodeName>> {
    let mut stopped_names = Vec::new();
    for node in nodes {
        // A paused process handles SIGTERM only after it resumes.
        if node.send_signal(Signal::TERM)? {
            node.send_signal(Signal::CONT)?;
            stopped_names.push(node.name.clone());
        }
    }
    let started_at = Instant::now();
    for node in nodes {
        while node.get_pid()?.is_some() {
            if started_at.elapsed() > 2 * STOP_TIMEOUT {
                return Err(Error::new(ErrorCode::Unavailable, format!("{} still runs after SIGKILL", node.name)));
            }
            if started_at.elapsed() > STOP_TIMEOUT {
                node.send_signal(Signal::KILL)?;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }
    nodes.iter().try_for_each(LocalNode::clean_up)?;
    Ok(stopped_names)
}
