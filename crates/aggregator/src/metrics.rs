//! The aggregator's Prometheus metrics and health check.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use shardfold_monitor::start_monitor;

use crate::node::Node;
use crate::resources::describe_resources;

/// The aggregator is unhealthy once no leader has taken a report for this long.
const MAX_REPORT_AGE: Duration = Duration::from_secs(5);

struct NodeCollector(Arc<Node>);

impl fmt::Debug for NodeCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.config.name)
    }
}

impl Collector for NodeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let state = self.0.state.lock();
        let resources = describe_resources(&self.0, &state);
        let upload_count = state.round.as_ref().map_or(0, |round| round.uploads.len());
        drop(state);
        let wire_counts = [
            ("received", "site", self.0.uploads.wire_bytes.load(Ordering::Relaxed)),
            ("received", "aggregator", self.0.received_copy_bytes.load(Ordering::Relaxed)),
            ("sent", "site", self.0.downloads.reader_bytes.load(Ordering::Relaxed)),
            ("sent", "cache", self.0.downloads.cache_bytes.load(Ordering::Relaxed)),
            ("sent", "aggregator", self.0.copies.get_sent_bytes()),
        ];
        let mut wire_encoder =
            encoder.encode_descriptor("wire_bytes", "Bytes after compression", None, MetricType::Counter)?;
        for (direction, peer, value) in wire_counts {
            ConstCounter::new(value)
                .encode(wire_encoder.encode_family(&[("direction", direction), ("peer", peer)])?)?;
        }
        let sent_bytes: u64 =
            wire_counts.iter().filter(|(direction, ..)| *direction == "sent").map(|(.., value)| value).sum();
        let counters = [
            ("received_bytes", "Payload bytes received from sites", resources.received_bytes as f64),
            ("sent_bytes", "Bytes of sums sent to readers and aggregators", sent_bytes as f64),
            (
                "staged_bytes",
                "Bytes of copies that arrived while their source was still folding",
                self.0.copies.get_staged_bytes() as f64,
            ),
            ("busy_replies", "Connections that were told to retry later", self.0.busy_replies.get() as f64),
            ("cpu_seconds", "CPU time of the process", resources.cpu_seconds),
        ];
        let gauges = [
            ("memory_bytes", "Resident memory plus a bound on socket buffers", resources.memory_bytes as f64),
            ("memory_limit_bytes", "The configured memory limit", resources.memory_limit_bytes as f64),
            ("disk_available_bytes", "Disk space that a round may use", resources.disk_available_bytes as f64),
            ("spool_bytes", "Disk space set aside for the spool", resources.spool_bytes as f64),
            ("upload_connections", "Connected sites", upload_count as f64),
            (
                "disk_failing",
                "1 from a failed write or sync until a probe succeeds",
                f64::from(resources.is_disk_failing),
            ),
        ];
        for (name, help, value) in counters {
            let counter = ConstCounter::new(value);
            counter.encode(encoder.encode_descriptor(name, help, None, counter.metric_type())?)?;
        }
        for (name, help, value) in gauges {
            let gauge = ConstGauge::new(value);
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        Ok(())
    }
}

fn check_health(node: &Node) -> Result<(), String> {
    let state = node.state.lock();
    if state.is_disk_failing() {
        Err("a write or sync failed, and no probe of the disk has succeeded since".into())
    } else if state.reported_at.is_none_or(|time| time.elapsed() > MAX_REPORT_AGE) {
        Err("no leader takes this aggregator's reports".into())
    } else {
        Ok(())
    }
}

pub fn start_metrics(node: &Arc<Node>) -> anyhow::Result<()> {
    let Some(address) = node.config.monitor_listen else { return Ok(()) };
    let mut registry = Registry::with_prefix("shardfold_aggregator");
    registry.register_collector(Box::new(NodeCollector(node.clone())));
    let node = node.clone();
    start_monitor(address, Arc::new(registry), move || check_health(&node), Default::default())
        .with_context(|| format!("cannot listen on monitor_listen={address}"))?;
    Ok(())
}
