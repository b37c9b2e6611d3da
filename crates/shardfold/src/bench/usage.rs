//! The CPU time, memory and disk space that the nodes use in one round.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use shardfold_client::Client;
use shardfold_core::error::Result;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::report::{REPORT_INTERVAL_MS, Resources};
use shardfold_core::settings::NodeRole;

use super::local::{CoordinatorUsage, TemporaryCluster};

/// CPU time and written bytes cover one round; peaks cover a process's life. A figure is `None` where this share cannot observe it.
#[derive(Clone, Default, Serialize)]
pub struct Usage {
    /// The sum over the aggregators, as they report it.
    pub aggregator_cpu_seconds: Option<f64>,
    /// What all aggregators wrote to their disks. Writes to tmpfs do not count.
    pub aggregator_written_bytes: Option<u64>,
    /// The largest aggregator's resident memory and socket buffers, as it reports them.
    pub aggregator_peak_memory_bytes: Option<u64>,
    /// The largest aggregator's peak, as its cgroup counts it.
    pub aggregator_cgroup_peak_bytes: Option<u64>,
    pub aggregator_memory_limit_bytes: Option<u64>,
    /// Each coordinator figure is the largest among the coordinators.
    pub coordinator_cpu_seconds: Option<f64>,
    pub coordinator_peak_memory_bytes: Option<u64>,
    pub coordinator_log_bytes: Option<u64>,
}

impl Usage {
    pub fn raise_peaks(&mut self, other: &Self) {
        self.aggregator_peak_memory_bytes = self.aggregator_peak_memory_bytes.max(other.aggregator_peak_memory_bytes);
        self.aggregator_cgroup_peak_bytes = self.aggregator_cgroup_peak_bytes.max(other.aggregator_cgroup_peak_bytes);
        self.coordinator_peak_memory_bytes =
            self.coordinator_peak_memory_bytes.max(other.coordinator_peak_memory_bytes);
    }
}

/// The latest counters of each node. A node that has been killed keeps its last ones.
#[derive(Clone, Default)]
pub struct Counters {
    aggregators: BTreeMap<NodeName, Resources>,
    coordinators: BTreeMap<NodeName, CoordinatorUsage>,
    cgroup_peak_bytes: Option<u64>,
}

impl Counters {
    /// Waits until every aggregator has reported again, and then reads the counters.
    pub async fn update_after_reports(&mut self, operator: &Client, cluster: Option<&TemporaryCluster>) -> Result<()> {
        tokio::time::sleep(Duration::from_millis(REPORT_INTERVAL_MS * 3 / 2)).await;
        self.update_counters(operator, cluster).await
    }

    pub async fn update_counters(&mut self, operator: &Client, cluster: Option<&TemporaryCluster>) -> Result<()> {
        for node in operator.list_nodes().await? {
            match (node.role, cluster) {
                (NodeRole::Coordinator, Some(cluster)) => {
                    self.coordinators
                        .extend(cluster.read_coordinator_usage(&node.name).map(|usage| (node.name, usage)));
                }
                (NodeRole::Coordinator, None) => {}
                (NodeRole::Aggregator, _) => {
                    let peak_bytes = cluster.and_then(|cluster| cluster.local.read_peak_memory(&node.name).ok()?);
                    self.cgroup_peak_bytes = self.cgroup_peak_bytes.max(peak_bytes);
                    self.aggregators.extend(node.resources.map(|resources| (node.name, resources)));
                }
            }
        }
        Ok(())
    }

    pub fn compute_usage_since(&self, start: &Self) -> Usage {
        // A counter below its earlier value belongs to a restarted process.
        let subtract = |end: f64, start: Option<f64>| end - start.filter(|start| *start <= end).unwrap_or(0.0);
        let add_increases = |get_counter: fn(&Resources) -> f64| {
            let increases = (self.aggregators.iter()).map(|(name, resources)| {
                subtract(get_counter(resources), start.aggregators.get(name).map(get_counter))
            });
            increases.reduce(|sum, increase| sum + increase)
        };
        let coordinator_seconds = self.coordinators.iter().map(|(name, usage)| {
            subtract(usage.cpu_seconds, start.coordinators.get(name).map(|usage| usage.cpu_seconds))
        });
        Usage {
            aggregator_cpu_seconds: add_increases(|resources| resources.cpu_seconds),
            aggregator_written_bytes: add_increases(|resources| resources.disk_written_bytes as f64)
                .map(|sum| sum as u64),
            aggregator_peak_memory_bytes: self.aggregators.values().map(|node| node.peak_memory_bytes).max(),
            aggregator_cgroup_peak_bytes: self.cgroup_peak_bytes,
            aggregator_memory_limit_bytes: self.aggregators.values().map(|node| node.memory_limit_bytes).max(),
            coordinator_cpu_seconds: coordinator_seconds.reduce(f64::max),
            coordinator_peak_memory_bytes: self.coordinators.values().map(|node| node.peak_memory_bytes).max(),
            coordinator_log_bytes: self.coordinators.values().map(|node| node.log_bytes).max(),
        }
    }
}
