//! The registry of the coordinator's Prometheus metrics. None is labeled by site or round.

use std::fmt;
use std::sync::Arc;

use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use shardfold_core::protocol::view::{ClusterStatus, Health, NodeState, RoundMetrics};
use shardfold_core::settings::NodeRole;

use crate::consensus::get_metrics;
use crate::service::Service;

/// Reads the metrics of Raft and of the cluster when they are scraped.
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
    own.register("busy_replies", "Connections that were told to retry later", metrics.busy_replies);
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
        let raft_node = self.service.get_raft_node();
        let raft = raft_node.get_raft().map(get_metrics);
        let applied_count = raft.as_ref().map_or(0, |metrics| metrics.last_applied.next_index());
        // A restore raises the term above the integers that a sample can hold exactly.
        let term = raft_node.storage.log.get_vote().map_or(0, |vote| vote.leader_id.term) % 10_u64.pow(15);
        [
            ("coordinator_is_leader", "1 on the leader.", self.service.is_leading().into()),
            ("coordinator_is_voting", "0 while gated or catching up.", raft_node.is_voting().into()),
            ("coordinator_term", "The Raft term, modulo 10^15.", term as f64),
            ("coordinator_applied_index", "The last applied log index.", applied_count.saturating_sub(1) as f64),
            ("coordinator_log_entries", "Entries kept in the Raft log.", raft_node.storage.log.count_entries() as f64),
        ]
    }
}

/// Leaves out the values that are unknown.
fn list_cluster_samples(status: &ClusterStatus) -> Vec<Sample> {
    let count_nodes = |role, states: &[NodeState]| {
        status.nodes.iter().filter(|node| node.role == role && states.contains(&node.state)).count() as f64
    };
    let coordinator_count =
        count_nodes(NodeRole::Coordinator, &[NodeState::Down, NodeState::CatchingUp, NodeState::DiskFailing]);
    let aggregator_count = count_nodes(NodeRole::Aggregator, &[NodeState::Down]);
    let convert_to_seconds = |milliseconds: u64| milliseconds as f64 / 1e3;
    let (commit, live) = (status.latest_commit.as_ref(), status.live_round.as_ref());
    let is_known = status.health != Health::Unknown;
    let samples = [
        ("cluster_healthy", "1 when `status` reports healthy.", Some(status.healthy.into())),
        ("cluster_warnings", "Conditions that need an operator.", Some(status.warnings.len() as f64)),
        ("cluster_coordinators_down", "Coordinators that do not vote.", Some(coordinator_count)),
        ("cluster_aggregators_down", "Aggregators that do not report.", Some(aggregator_count)),
        (
            "cluster_under_replicated_slices",
            "Slices of kept rounds without copies in two failure domains.",
            status.under_replicated_slice_count.map(|count| count as f64),
        ),
        (
            "cluster_tolerated_failures",
            "Lost disks or failure domains that the latest committed round survives.",
            status.tolerated_failure_count.map(f64::from),
        ),
        (
            "cluster_rounds_without_third_copy",
            "Kept rounds that should have copies in three failure domains, and do not.",
            status.missing_third_copy_round_count.map(|count| count as f64),
        ),
        (
            "cluster_can_open_round",
            "0 while the next round would be refused.",
            is_known.then(|| status.opening_error.is_none().into()),
        ),
        (
            "cluster_rounds_until_disk_full",
            "Rounds that still fit on the disks.",
            status.rounds_until_disk_full.map(|count| count as f64),
        ),
        (
            "cluster_consecutive_aborted_rounds",
            "Rounds aborted since the last commit.",
            Some(status.consecutive_abort_count.into()),
        ),
        (
            "cluster_outlier_sites",
            "Sites whose update is far from the median, in the latest commit or the live round.",
            Some(status.outliers.as_ref().map_or(0, |outliers| outliers.sites.len()) as f64),
        ),
        (
            "cluster_schedule_interval_seconds",
            "The schedule's interval.",
            status.schedule.as_ref().map(|schedule| convert_to_seconds(schedule.every_ms)),
        ),
        (
            "cluster_committed_round",
            "The latest committed round.",
            Some(status.latest_committed_round.map_or(0, |round| round.0) as f64),
        ),
        (
            "cluster_committed_sites",
            "Sites in the latest committed round.",
            commit.map(|round| round.accepted_count.into()),
        ),
        (
            "cluster_seconds_since_commit",
            "The age of the latest committed round.",
            commit.and_then(|round| Some(status.now_ms?.saturating_sub(round.ended_at_ms?))).map(convert_to_seconds),
        ),
        (
            "cluster_round_duration_seconds",
            "From the opening to the commit of the latest committed round.",
            commit
                .and_then(|round| Some(round.ended_at_ms?.saturating_sub(round.opened_at_ms)))
                .map(convert_to_seconds),
        ),
        (
            "cluster_certificate_expiry_timestamp_seconds",
            "When the first certificate of a node, a site or an operator expires.",
            status.first_certificate_expiry_ms.map(convert_to_seconds),
        ),
        (
            "cluster_archive_lag_seconds",
            "The age of the oldest kept round that an archive lacks.",
            status.archives.iter().map(|archive| archive.lag_ms).max().map(convert_to_seconds),
        ),
        (
            "cluster_unarchived_rounds",
            "Kept rounds that the slowest archive lacks.",
            status.archives.iter().map(|archive| archive.unarchived_round_count).max().map(|count| count as f64),
        ),
        ("round_number", "The live round.", live.map(|round| round.summary.round.0 as f64)),
        (
            "round_opened_timestamp_seconds",
            "When the live round opened.",
            live.map(|round| convert_to_seconds(round.summary.opened_at_ms)),
        ),
        (
            "round_done_ratio",
            "The folded fraction of the updates that are offered or can still be.",
            live.and_then(|round| round.done_fraction).map(f64::from),
        ),
        ("round_offered_sites", "Sites that have offered.", live.map(|round| round.summary.offered_count.into())),
        ("round_accepted_sites", "Sites that are accepted.", live.map(|round| round.summary.accepted_count.into())),
        (
            "round_refused_sites",
            "Sites that were refused or dropped.",
            live.map(|round| round.summary.refused_count.into()),
        ),
        (
            "round_undecided_sites",
            "Invited sites that can still offer.",
            live.map(|round| round.undecided_count.into()),
        ),
    ];
    samples.into_iter().filter_map(|(name, help, value)| Some((name, help, value?))).collect()
}

fn encode_round_metrics(
    encoder: &mut DescriptorEncoder,
    family_name: &str,
    help: &str,
    round: Option<&RoundMetrics>,
) -> fmt::Result {
    let Some(round) = round else { return Ok(()) };
    let mut family = encoder.encode_descriptor(family_name, help, None, MetricType::Gauge)?;
    for (name, value) in &round.metrics {
        ConstGauge::new(value.0).encode(family.encode_family(&[("name", name.as_str())])?)?;
    }
    Ok(())
}

impl Collector for StateCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let cluster_samples = self.status.lock().as_ref().map(list_cluster_samples).unwrap_or_default();
        for (name, help, value) in self.list_raft_samples().into_iter().chain(cluster_samples) {
            let gauge = ConstGauge::new(value);
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        if let Some(status) = self.status.lock().as_ref() {
            let help = "The sites' weighted mean in the latest committed round that has sites.";
            encode_round_metrics(&mut encoder, "cluster_site_metric", help, status.latest_metrics.as_ref())?;
            let help = "The value that an operator has attached to the highest evaluated round.";
            encode_round_metrics(&mut encoder, "cluster_evaluation_metric", help, status.evaluations.first())?;
        }
        Ok(())
    }
}

impl fmt::Debug for StateCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StateCollector")
    }
}
