//! Which sites connect to which aggregators.
//!
//! Each aggregator has a range of site IDs. It depends only on the uploading sites and on the aggregator's last
//! known position, so a late or missing report never disconnects a site.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::Topic;
use super::aggregators::{Aggregator, Aggregators};
use crate::ids::SiteId;

/// A burst of offers admits this many sites beyond those that the median owner has connected. It is above the least
/// connection limit, so the fold can always proceed.
const MAX_CONNECTING_SITE_COUNT: usize = 256;
/// While the owners lack CPU time, further connections would only delay the acceptances that close the earlier ones. This
/// many unaccepted sites fill two checkpoints.
const MAX_STARVED_SITE_COUNT: usize = 384;
/// All sites are admitted once no further one has been for this long, because those ahead of them may be gone.
const ADMISSION_TIMEOUT_MS: u64 = 5000;

/// Admits the sites of a burst of offers in ID order, at the rate at which their handshakes finish.
///
/// If all dial at once, the first that the fold needs are connected no sooner than the last, and every connection costs pings
/// and memory for the whole round. No site is ever displaced, and a round whose offers are spread out admits all at once.
pub(super) struct Admission {
    /// The highest admitted site. `None` once all are admitted.
    last_site: Option<SiteId>,
    advanced_at: u64,
}

impl Admission {
    /// A new leader does not know which sites are connected, so it admits all.
    pub fn new(is_inherited: bool, now: u64) -> Self {
        Self { last_site: (!is_inherited).then_some(SiteId(0)), advanced_at: now }
    }

    /// Returns the highest admitted site, unless all are admitted. `sites` is in ID order.
    pub fn admit_sites(&mut self, sites: &[SiteId], aggregators: &Aggregators, now: u64) -> Option<SiteId> {
        let previous = self.last_site.filter(|_| now - self.advanced_at < ADMISSION_TIMEOUT_MS);
        self.last_site = previous.and_then(|previous| {
            let median = aggregators.compute_median(|_, progress| Some(progress.wait_report.responsive_count.into()));
            let mut count = MAX_CONNECTING_SITE_COUNT + median.unwrap_or(0.0) as usize;
            if aggregators.are_most_starved_now() {
                count = count.min(MAX_STARVED_SITE_COUNT);
            }
            Some(previous.max(*sites.get(count)?))
        });
        if self.last_site != previous {
            self.advanced_at = now;
        }
        self.last_site
    }
}

/// `default_limit` applies if the aggregator has not reported to this leader.
fn compute_site_range(
    aggregator: &Aggregator,
    default_limit: Option<u32>,
    uploading_sites: &[SiteId],
    last_admitted_site: SiteId,
) -> Option<RangeInclusive<SiteId>> {
    let limit = aggregator.get_connection_limit().or(default_limit).filter(|_| !aggregator.slices.is_empty())? as usize;
    let Some(last_start) = uploading_sites.len().checked_sub(limit.max(1)) else {
        return Some(SiteId(0)..=last_admitted_site);
    };
    let start = uploading_sites.partition_point(|&site| site < aggregator.first_needed_site).min(last_start);
    Some(uploading_sites[start]..=uploading_sites[start + limit.max(1) - 1])
}

/// Moves the site ranges, and lists the sites that entered or left one.
pub(super) fn update_site_ranges(
    aggregators: &mut Aggregators,
    uploading_sites: &[SiteId],
    last_admitted_site: Option<SiteId>,
    changed_topics: &mut BTreeSet<Topic>,
) {
    let get_indexes = |range: &RangeInclusive<SiteId>| {
        uploading_sites.partition_point(|site| site < range.start())
            ..uploading_sites.partition_point(|site| site <= range.end())
    };
    let default_limit = aggregators.iterate_entries().filter_map(|(_, entry)| entry.get_connection_limit()).min();
    let last_admitted_site = last_admitted_site.unwrap_or(SiteId(u64::MAX));
    let admitted_sites = &uploading_sites[..uploading_sites.partition_point(|&site| site <= last_admitted_site)];
    let mut changed_ranges = Vec::new();
    for (_, aggregator) in aggregators.iterate_entries_mut() {
        let site_range = compute_site_range(aggregator, default_limit, admitted_sites, last_admitted_site);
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
}
