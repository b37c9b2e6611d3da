//! The coordinator's Prometheus metrics. None is labeled by site or round.

use std::fmt;
use std::sync::Arc;

use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use shardfold_core::protocol::view::{ClusterStatus, NodeState};
use shardfold_core::settings::NodeRole;

use crate::consensus::get_metrics;
use crate::service::Service;

/// The metrics that are updated where they happen. Clones share them.
#[derive(Clone)]
pub struct Metrics {
    pub connection_count: Gauge,
    pub evicted_connections: Counter,
    pub requests: Counter,
    pub leaderships: Counter,
    pub log_commit_seconds: Histogram,
    pub proposal_seconds: Histogram,
    pub tick_seconds: Histogram,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 0.1 ms to 6.6 s.
        let build_histogram = || Histogram::new(exponential_buckets(1e-4, 4.0, 9));
        Self {
            connection_count: Gauge::default(),
            evicted_connections: Counter::default(),
            requests: Counter::default(),
            leaderships: Counter::default(),
            log_commit_seconds: build_histogram(),
            proposal_seconds: build_histogram(),
            tick_seconds: build_histogram(),
        }
    }
}

/// Reads the other metrics when they are scraped.
pub struct StateCollector {
    pub service: Arc<Service>,
    /// The latest status, while this coordinator leads.
    pub status: Arc<Mutex<Option<ClusterStatus>>>,
}

pub fn build_registry(collector: StateCollector) -> Registry {
    let metrics = collector.service.metrics.clone();
    let mut registry = Registry::with_prefix("shardfold");
    let own = registry.sub_registry_with_prefix("coordinator");
    own.register("connections", "Open connections", metrics.connection_count);
    own.register("evicted_connections", "Connections closed by a connection limit", metrics.evicted_connections);
    own.register("requests", "Requests of sites, operators and aggregators", metrics.requests);
    own.register("leaderships", "Times that this process became the leader", metrics.leaderships);
    own.register("log_commit_seconds", "Duration of one durable write of the Raft log", metrics.log_commit_seconds);
    own.register("proposal_seconds", "Time from proposing a command to applying it", metrics.proposal_seconds);
    own.register("tick_seconds", "Duration of one pass over the leader's decisions", metrics.tick_seconds);
    registry.register_collector(Box::new(collector));
    registry
}

type Sample = (&'static str, &'static str, f64);

impl StateCollector {
    fn list_raft_samples(&self) -> [Sample; 5] {
        let replica = self.service.get_replica();
        let raft = replica.get_raft().map(get_metrics);
        let applied_count = raft.as_ref().map_or(0, |metrics| metrics.last_applied.next_index());
        let term = replica.storage.log.get_vote().map_or(0, |vote| vote.leader_id.term);
        [
            ("coordinator_is_leader", "1 on the leader.", self.service.is_leading().into()),
            ("coordinator_is_voting", "0 while gated or catching up.", replica.is_voting().into()),
            ("coordinator_term", "The Raft term.", term as f64),
            ("coordinator_applied_index", "The last applied log index.", applied_count.saturating_sub(1) as f64),
            ("coordinator_log_entries", "Entries kept in the Raft log.", replica.storage.log.count_entries() as f64),
        ]
    }
}

fn list_cluster_samples(status: &ClusterStatus) -> Vec<Sample> {
    let count_down = |role| {
        let nodes = status.nodes.iter().filter(|node| node.role == role);
        nodes.filter(|node| matches!(node.state, NodeState::Down | NodeState::CatchingUp)).count() as f64
    };
    let committed_round = status.latest_committed_round.map_or(0, |round| round.0);
    let mut samples = vec![
        ("cluster_healthy", "1 when every node is up and every slice has two copies.", status.healthy.into()),
        ("cluster_warnings", "Conditions that need an operator.", status.warnings.len() as f64),
        ("cluster_coordinators_down", "Coordinators that do not vote.", count_down(NodeRole::Coordinator)),
        ("cluster_aggregators_down", "Aggregators that do not report.", count_down(NodeRole::Aggregator)),
        (
            "cluster_under_replicated_slices",
            "Slices of kept rounds with fewer than two responsive holders.",
            status.under_replicated_slice_count as f64,
        ),
        ("cluster_committed_round", "The latest committed round.", committed_round as f64),
    ];
    if let Some(round) = &status.live_round {
        let summary = &round.summary;
        samples.extend([
            ("round_number", "The live round.", summary.round.0 as f64),
            ("round_opened_timestamp_seconds", "When the live round opened.", summary.opened_at_ms as f64 / 1e3),
            ("round_done_ratio", "The folded fraction of the offered bytes.", round.done_fraction.into()),
            ("round_offered_sites", "Sites that have offered.", summary.offered_count.into()),
            ("round_accepted_sites", "Sites that are accepted.", summary.accepted_count.into()),
            ("round_refused_sites", "Sites that were refused or dropped.", summary.refused_count.into()),
        ]);
    }
    samples
}

impl Collector for StateCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let cluster_samples = self.status.lock().as_ref().map(list_cluster_samples).unwrap_or_default();
        for (name, help, value) in self.list_raft_samples().into_iter().chain(cluster_samples) {
            let gauge = ConstGauge::new(value);
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        Ok(())
    }
}

impl fmt::Debug for StateCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StateCollector")
    }
}
