//! Divides the memory for inputs among the sites that send.

use crate::fold::passes::SEGMENT_SITE_COUNT;
use crate::fold::snapshot::SiteStatus;
use crate::fold::{MAX_BATCH_COUNT, TICK_INTERVAL};

/// A site's thread, or the aggregator's, may run this much later than its round trip alone suggests.
const SCHEDULING_DELAY_SECONDS: f64 = 0.01;

/// One site's credit, in blocks.
#[derive(Clone, Copy, Default)]
pub struct Windows {
    /// How many of its segment's next rows it may fill.
    pub row_count: usize,
    /// How much credit it may hold for the log.
    pub prefetch_count: usize,
    /// The least credit that is worth a message.
    pub grant_count: usize,
}

impl Windows {
    pub fn get_min_grant(self, window: usize) -> usize {
        (window / 2).min(self.grant_count).max(1)
    }
}

/// Returns the blocks that the site has on their way, except those that only queue at its uplink.
pub fn count_blocks_in_flight(site: &SiteStatus) -> f64 {
    site.credit.min(2.0 + 2.0 * site.rate * site.round_trip_seconds)
}

/// Sizes the windows of the `senders`, which are 1 where they are open. Each covers the site's blocks in flight and a
/// share of the rest of `block_count` that grows with its round trip. That share need not exceed two grants and
/// another site's retransmission. A grant lasts for up to two ticks.
pub fn size_windows(
    windows: &mut [Windows],
    sites: &[SiteStatus],
    senders: &[usize],
    block_count: f64,
    batch_count: usize,
    ingress_blocks_per_second: f64,
) {
    // A segment's sites get their grants together, and that burst must not overflow the queue of the ingress link.
    let max_grant_count = (ingress_blocks_per_second * SCHEDULING_DELAY_SECONDS / SEGMENT_SITE_COUNT as f64)
        .min((MAX_BATCH_COUNT * batch_count) as f64);
    let statuses = || senders.iter().map(|&index| &sites[index]);
    let spare_count = block_count - statuses().map(count_blocks_in_flight).sum::<f64>();
    let delay_seconds = SCHEDULING_DELAY_SECONDS + statuses().map(|site| site.round_trip_seconds).fold(0.0, f64::max);
    let get_weight = |site: &SiteStatus| site.round_trip_seconds + delay_seconds / 4.0;
    let total_weight: f64 = statuses().map(get_weight).sum();
    for (&index, site) in senders.iter().zip(statuses()) {
        let grant_count = (2.0 * TICK_INTERVAL.as_secs_f64() * site.rate).min(max_grant_count).max(batch_count as f64);
        windows[index].grant_count = grant_count as usize;
        let max_slack = 2.0 * (grant_count + site.rate * delay_seconds);
        let slack = (spare_count * get_weight(site) / total_weight).min(max_slack);
        let count = ((count_blocks_in_flight(site) + slack).round() as usize).max(1);
        windows[index].row_count *= count;
        windows[index].prefetch_count *= count;
    }
}
