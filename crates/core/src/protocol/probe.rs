//! A probe measures whether a late site or the cluster limits an upload. `leader::leases` runs it.

use serde::{Deserialize, Serialize};

use crate::ids::SiteId;

/// During a step the aggregator gives no credit for its fold. It requests blocks from the senders and discards them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeStep {
    pub id: u64,
    /// In ascending order. `None` is every connected site.
    pub senders: Option<Vec<SiteId>>,
}

impl ProbeStep {
    pub fn has_sender(&self, site: SiteId) -> bool {
        self.senders.as_ref().is_none_or(|senders| senders.binary_search(&site).is_ok())
    }
}

/// What an aggregator has measured in a step, since the last block of a site that is not a sender.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReport {
    pub step_id: u64,
    pub elapsed_ms: u64,
    /// Unfinished blocks and copies of sums included.
    pub ingress_bytes: u64,
    pub block_bytes: u64,
    pub block_count: u64,
    /// In ascending order.
    pub senders: Vec<SenderReport>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderReport {
    pub site: SiteId,
    /// For how long it had more credit than it could answer.
    pub backlog_ms: u64,
    /// An upper bound of its bytes per second in that time.
    pub max_rate: u64,
}
