//! The Prometheus metrics that are updated where they happen. `monitor` serves them.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

/// Clones share the values.
#[derive(Clone)]
pub struct Metrics {
    pub connection_count: Gauge,
    pub evicted_connections: Counter,
    pub busy_replies: Counter,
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
            busy_replies: Counter::default(),
            requests: Counter::default(),
            leaderships: Counter::default(),
            log_commit_seconds: build_histogram(),
            proposal_seconds: build_histogram(),
            tick_seconds: build_histogram(),
        }
    }
}
