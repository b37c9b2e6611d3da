//! Which sites connect to which aggregators.
//!
//! Each aggregator has a range of site IDs. It depends only on the uploading sites and on the aggregator's last
//! known position, so a late or missing report never disconnects a site.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::Topic;
use super::aggregators::{Aggregator, Aggregators};
use crate::ids::SiteId;
use crate::protocol::view::Endpoint;

/// `default_limit` applies if the aggregator has not reported to this leader.
fn compute_site_range(
    aggregator: &Aggregator,
    default_limit: Option<u32>,
    uploading_sites: &[SiteId],
) -> Option<RangeInclusive<SiteId>> {
    let limit = aggregator.get_connection_limit().or(default_limit).filter(|_| !aggregator.slices.is_empty())? as usize;
    let Some(last_start) = uploading_sites.len().checked_sub(limit.max(1)) else {
        return Some(SiteId(0)..=SiteId(u64::MAX));
    };
    let start = uploading_sites.partition_point(|&site| site < aggregator.first_needed_site).min(last_start);
    Some(uploading_sites[start]..=uploading_sites[start + limit.max(1) - 1])
}

/// Moves the site ranges, and lists the sites that entered or left one.
pub(super) fn update_site_ranges(
    aggregators: &mut Aggregators,
    uploading_sites: &[SiteId],
    changed_topics: &mut BTreeSet<Topic>,
) {
    let get_indexes = |range: &RangeInclusive<SiteId>| {
        uploading_sites.partition_point(|site| site < range.start())
            ..uploading_sites.partition_point(|site| site <= range.end())
    };
    let default_limit = aggregators.iterate_entries().filter_map(|(_, entry)| entry.get_connection_limit()).min();
    let mut changed_ranges = Vec::new();
    for (_, aggregator) in aggregators.iterate_entries_mut() {
        let site_range = compute_site_range(aggregator, default_limit, uploading_sites);
        if site_range == aggregator.site_range {
            continue;
        }
        let [old, new] = [&aggregator.site_range, &site_range].map(|range| range.as_ref().map_or(0..0, get_indexes));
        let mut bounds = [old.start, old.end, new.start, new.end];
        bounds.sort_unstable();
        changed_ranges.extend([(bounds[0], bounds[1]), (bounds[2], bounds[3])]);
        aggregator.site_range = site_range;
    }
    changed_ranges.sort_unstable();
    let mut covered_end = 0;
    for (start, end) in changed_ranges {
        let start = start.max(covered_end);
        covered_end = end.max(start);
        changed_topics.extend(uploading_sites[start..covered_end].iter().copied().map(Topic::Site));
    }
}

impl Aggregator {
    fn get_connection_limit(&self) -> Option<u32> {
        Some(self.resources.as_ref()?.upload_connection_limit)
    }

    pub(super) fn get_endpoint(&self) -> Endpoint {
        Endpoint { node: self.spec.name.clone(), address: self.spec.public_address.clone() }
    }
}
