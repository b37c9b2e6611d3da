//! The local cluster that a benchmark starts for itself, and removes when it is dropped.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::{Args, ValueEnum};
use procfs::process::Process;
use rustix::process::{Pid, Resource, Signal, getrlimit, kill_process};
use rustix::thread::CpuSet;
use serde_json::json;
use shardfold_client::{Client, FLAT_TENSOR_NAME};
use shardfold_config::{build_file_error, parse_site_list, parse_size};
use shardfold_coordinator::compute_site_connection_limit;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{NodeName, SiteId};
use shardfold_core::layout::{LaneType, Layout, TensorSpec};
use tempfile::TempDir;

use super::bound::Capacity;
use super::caches::LocalCache;
use super::workload::AggregatorSpeeds;
use crate::deploy::{AggregatorOptions, LocalCluster, LocalClusterOptions};
use crate::output::{Output, format_variant};

/// Unlike `/tmp`, this directory is on a disk by convention.
pub const DEFAULT_PARENT_DIRECTORY: &str = "/var/tmp";
/// A concurrent download reads the previous round while the next one commits.
const DEFAULT_KEEP_ROUNDS: u32 = 2;
/// A cache holds two results, each raw and compressed.
const CACHED_UPDATE_COUNT: u64 = 4;
const MIN_CACHE_BYTES: u64 = 100_000_000;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(600);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The alias keeps clap from reading a `Vec` as a repeated option.
pub type CoreList = Vec<usize>;

#[derive(Args)]
#[command(next_help_heading = "Local cluster")]
pub struct LocalArguments {
    /// The size of each site's update
    #[arg(long, value_name = "SIZE", default_value = "64MB", value_parser = parse_size, conflicts_with = "site_profiles")]
    update_size: u64,
    /// The update's element type
    #[arg(long, default_value = "f32", ignore_case = true, conflicts_with = "site_profiles")]
    dtype: Dtype,
    #[command(flatten)]
    pub options: LocalClusterOptions,
    #[command(flatten)]
    speeds: AggregatorSpeeds,
    /// Run the aggregators on these cores, such as 8-15
    #[arg(long, value_name = "LIST", value_parser = parse_core_list, conflicts_with = "site_profiles")]
    aggregator_cores: Option<CoreList>,
    /// Serve the downloads through this many nginx caches
    // They save the aggregators' egress and about 13% of their CPU time. They are off because they need nginx and cores of
    // their own. Turn them on if the deployment has caches. See journal/site-cpu.md.
    #[arg(long = "caches", value_name = "COUNT", default_value_t = 0, conflicts_with = "site_profiles")]
    pub cache_count: u8,
    /// Run the caches on these cores
    #[arg(long, value_name = "LIST", value_parser = parse_core_list, requires = "cache_count")]
    cache_cores: Option<CoreList>,
    /// Where to create the temporary cluster; it must be on a disk, because aggregators use direct I/O
    #[arg(long, value_name = "DIR", default_value = DEFAULT_PARENT_DIRECTORY, conflicts_with = "site_profiles")]
    directory: PathBuf,
    /// Keep the stopped cluster's directory, with its logs
    #[arg(long, conflicts_with = "site_profiles")]
    keep_directory: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Dtype {
    F32,
    Bf16,
    F16,
}

pub fn parse_core_list(text: &str) -> std::result::Result<CoreList, String> {
    let cores = parse_site_list(text).ok().map(|ids| ids.into_iter().map(|id| id.0 as usize).collect::<Vec<_>>());
    let cores = cores.filter(|cores| cores.iter().all(|core| *core < CpuSet::MAX_CPU));
    cores.ok_or_else(|| format!("expected core numbers below {}, such as 0-7,16", CpuSet::MAX_CPU))
}

/// Returns one flat tensor of `update_size` bytes, rounded down to whole elements.
pub fn build_flat_layout(dtype: Dtype, update_size: u64) -> Result<Layout> {
    let lane_type = match dtype {
        Dtype::F32 => LaneType::F32,
        Dtype::Bf16 => LaneType::BF16,
        Dtype::F16 => LaneType::F16,
    };
    let element_count = update_size / lane_type.get_byte_width();
    if element_count == 0 {
        let message = format!("--update-size {} is less than one element", update_size);
        return Err(Error::new(ErrorCode::InvalidArgument, message));
    }
    let tensor = TensorSpec {
        name: FLAT_TENSOR_NAME.to_owned(),
        dtype: format_variant(&lane_type),
        shape: vec![element_count],
        byte_count: element_count * lane_type.get_byte_width(),
        lane_type,
    };
    Ok(Layout { tensors: vec![tensor], metadata: Default::default() })
}

impl LocalArguments {
    fn build_options(&self) -> LocalClusterOptions {
        let mut options = self.options.clone();
        options.stops_with_parent = true;
        options.cluster.keep_rounds.get_or_insert(DEFAULT_KEEP_ROUNDS);
        options.aggregator_cores = self.aggregator_cores.clone().unwrap_or_default();
        for index in 0..options.aggregator_count {
            let (max_ingress, max_egress) = self.get_rates(index);
            let overrides = AggregatorOptions { max_ingress, max_egress, ..Default::default() };
            options.aggregator_overrides.insert(index, overrides);
        }
        options
    }

    /// Returns an aggregator's ingress and egress limits.
    fn get_rates(&self, aggregator_index: u32) -> (Option<u64>, Option<u64>) {
        let scale = |rate: u64| self.speeds.scale_rate(rate, aggregator_index, self.options.aggregator_count);
        (self.options.aggregator.max_ingress.map(scale), self.options.aggregator.max_egress.map(scale))
    }

    /// Takes the rates that `capacity` lacks from the aggregators' limits. Caches have no limit.
    pub fn complete_capacity(&self, capacity: Capacity) -> Capacity {
        let rates = || (0..self.options.aggregator_count).map(|index| self.get_rates(index));
        Capacity {
            total_ingress: capacity.total_ingress.or(rates().map(|(ingress, _)| ingress).sum()),
            total_egress: capacity
                .total_egress
                .or(rates().map(|(_, egress)| egress.filter(|_| self.cache_count == 0)).sum()),
            ..capacity
        }
    }
}

#[derive(Clone, Copy)]
pub struct CoordinatorUsage {
    pub cpu_seconds: f64,
    pub peak_memory_bytes: u64,
    /// The size of the Raft log and its snapshot.
    pub log_bytes: u64,
}

/// Returns `None` if the process has ended.
pub fn read_cpu_seconds(pid: u32) -> Option<f64> {
    let stat = Process::new(pid as i32).ok()?.stat().ok()?;
    Some((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

pub struct TemporaryCluster {
    pub local: LocalCluster,
    directory: TempDir,
}

/// Beyond the leader's connection limit, sites would displace each other without end.
fn check_descriptor_limit(site_count: u64) -> Result<()> {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let site_limit = compute_site_connection_limit(descriptor_limit as usize);
    if site_count > site_limit as u64 {
        let message = format!(
            "--sites {site_count} is more than the {site_limit} that a coordinator serves with a limit of \
             {descriptor_limit} open files; raise the hard limit (ulimit -Hn)"
        );
        return Err(Error::new(ErrorCode::InvalidArgument, message));
    }
    Ok(())
}

impl TemporaryCluster {
    pub async fn start(arguments: &LocalArguments, site_count: u64, output: Output) -> Result<Self> {
        check_descriptor_limit(site_count)?;
        let (options, layout) = (arguments.build_options(), build_flat_layout(arguments.dtype, arguments.update_size)?);
        let directory = tempfile::Builder::new()
            .prefix("shardfold-")
            .disable_cleanup(arguments.keep_directory)
            .tempdir_in(&arguments.directory)
            .map_err(|error| build_file_error("create a directory in", &arguments.directory, error))?;
        let path = directory.path().to_string_lossy();
        let text = format!(
            "Starting {} coordinators and {} aggregators for {site_count} sites in {path}",
            options.coordinator_count, options.aggregator_count
        );
        output.print_event(&json!({"event": "cluster", "directory": path}), text);
        let sites: Vec<_> = (1..=site_count).map(SiteId).collect();
        let cluster = Self { local: LocalCluster::create(directory.path(), &options, layout, &sites)?, directory };
        cluster.local.start(None).await?;
        Ok(cluster)
    }

    pub async fn start_caches(&self, arguments: &LocalArguments, operator: &Client) -> Result<Vec<LocalCache>> {
        let (cores, mut caches) = (arguments.cache_cores.as_deref().unwrap_or_default(), Vec::new());
        let max_size = (arguments.update_size * CACHED_UPDATE_COUNT).max(MIN_CACHE_BYTES);
        for index in 0..arguments.cache_count {
            let directory = self.directory.path().join(format!("cache-{index}"));
            caches.push(LocalCache::start(operator, &directory, cores, max_size).await?);
        }
        Ok(caches)
    }

    pub fn get_site_profile_directory(&self) -> PathBuf {
        self.local.get_site_profile_path(SiteId(1)).parent().map(Path::to_owned).expect("a profile is in a directory")
    }

    /// Starts the nodes that were killed, and waits until every kept slice has two copies again.
    pub async fn restore_nodes(&self, operator: &Client) -> Result<()> {
        self.local.start(None).await?;
        let started_at = Instant::now();
        while !operator.get_status().await?.healthy {
            if started_at.elapsed() > REPAIR_TIMEOUT {
                let message = format!("the cluster is not healthy after {REPAIR_TIMEOUT:?}");
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub fn signal_node(&self, name: &str, signal: Signal) -> Result<()> {
        let Some(pid) = self.local.get_pid(name)?.and_then(|pid| Pid::from_raw(pid as i32)) else { return Ok(()) };
        kill_process(pid, signal)
            .map_err(|error| Error::new(ErrorCode::Unavailable, format!("cannot signal {name}: {error}")))
    }

    /// Describes each node that has exited and is not in `killed_nodes`. Recovery would otherwise hide a crash.
    pub fn check_nodes(&self, killed_nodes: &[NodeName]) -> Result<Vec<String>> {
        let mut problems = Vec::new();
        for name in self.local.list_nodes()? {
            if !killed_nodes.contains(&name) && self.local.get_pid(&name)?.is_none() {
                let is_out_of_memory = self.local.read_oom_kill_count(&name)?.is_some_and(|count| count > 0);
                let cause = if is_out_of_memory { "at its memory limit" } else { "(--keep-directory keeps its log)" };
                problems.push(format!("{name} exited {cause}"));
            }
        }
        Ok(problems)
    }

    /// Returns `None` if the coordinator is not running.
    pub fn read_coordinator_usage(&self, name: &str) -> Option<CoordinatorUsage> {
        let process = Process::new(self.local.get_pid(name).ok()?? as i32).ok()?;
        let entries = std::fs::read_dir(self.directory.path().join("nodes").join(name).join("data/raft")).ok()?;
        Some(CoordinatorUsage {
            cpu_seconds: read_cpu_seconds(process.pid as u32)?,
            peak_memory_bytes: process.status().ok()?.vmhwm? * 1024,
            log_bytes: entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum(),
        })
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        // A node that does not stop now is killed when this process exits.
        let _ = self.local.stop();
    }
}
