//! Tells sites that reach no aggregator, or *isolated* sites, from aggregators that no site can reach.
//!
//! Only the sites in an aggregator's range dial it, and an outage of consecutive IDs can fill that range. The other sites,
//! accepted ones included, then get a target too. Any answer counts, also a refusal.

use std::collections::BTreeMap;

use super::common_cause::MIN_GROUP_SITE_COUNT;
use super::{Review, SiteMonitor, SiteRecord, iterate_current_reports};
use crate::ids::SiteId;
use crate::leader::aggregators::Aggregators;
use crate::protocol::control::LONG_POLL_MS;
use crate::protocol::report::{SiteReport, WaitReport};

/// This many sites keep their probe, so that the evidence stays current when some of them leave.
const MAX_WITNESS_COUNT: usize = 2 * MIN_GROUP_SITE_COUNT;

/// The aggregators that a site dials besides those that need its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::leader) enum Probe {
    None,
    /// One owner, unless it has a target anyway.
    OneOwner,
    AllAggregators,
}

impl SiteRecord {
    /// A probe sends no payload, so it says nothing about a site whose small packets pass.
    pub(super) fn is_isolated(&self) -> bool {
        !self.has_reached_other && !self.unreachable_since.is_empty() && self.lossy_aggregators.is_empty()
    }

    fn has_failed_target(&self, site: SiteId, aggregators: &Aggregators) -> bool {
        self.unreachable_since.keys().any(|&index| aggregators[index].is_target_of(site))
    }
}

pub(super) fn are_most_sites_missing(report: &WaitReport) -> bool {
    report.expected_count > (2 * report.responsive_count).max(1)
}

/// Exists until one site timeout after isolated sites last held up an aggregator's range.
#[derive(Default)]
pub(super) struct ProbeResults {
    expires_at: u64,
    /// When each site last reached an aggregator, unless it has been isolated since.
    reached_at: BTreeMap<SiteId, u64>,
    /// The same for the sites that keep their probe.
    witnesses: BTreeMap<SiteId, u64>,
    /// A site that last reached an aggregator before this time is probed again, which finds a second outage.
    valid_from: u64,
    /// Most sites have reached an aggregator or are accepted, and a group of them reaches one now.
    is_cluster_reachable: bool,
}

impl SiteMonitor {
    /// Takes the heartbeats of uploading and of accepted sites.
    pub fn record_probe_result(&mut self, site: SiteId, report: &SiteReport, now: u64) {
        let Some(ProbeResults { reached_at, witnesses, .. }) = &mut self.probe_results else { return };
        if report.reachable_count > 0 {
            reached_at.insert(site, now);
            if witnesses.len() < MAX_WITNESS_COUNT || witnesses.contains_key(&site) {
                witnesses.insert(site, now);
            }
        } else if !report.unreachable.is_empty() {
            reached_at.remove(&site);
            witnesses.remove(&site);
        }
    }

    /// Starts or ends the probes. Returns whether they show that the cluster is not why sites are isolated.
    pub(super) fn review_probes(&mut self, review: &Review) -> bool {
        let (now, timeout_ms) = (review.clock.get_now(), review.limits.get_timeout_ms());
        let reports = || iterate_current_reports(review.aggregators, now).map(|(_, progress)| &progress.wait_report);
        let isolated =
            self.records.iter().filter(|(_, record)| record.is_isolated() && record.is_present(review.limits, now));
        let needed = isolated.filter(|&(&site, record)| record.has_failed_target(site, review.aggregators));
        let isolated_count = needed.take(MIN_GROUP_SITE_COUNT).count();
        if isolated_count == MIN_GROUP_SITE_COUNT || isolated_count > 0 && reports().any(are_most_sites_missing) {
            self.probe_results.get_or_insert_default().expires_at = now + timeout_ms;
        }
        self.probe_results.take_if(|results| now >= results.expires_at);
        let Some(results) = &mut self.probe_results else { return false };

        results.valid_from = now.saturating_sub(timeout_ms);
        results.witnesses.retain(|_, reached_at| now - *reached_at < review.limits.poll_ms + LONG_POLL_MS);
        let unconfirmed_count = self.records.keys().filter(|site| !results.reached_at.contains_key(site)).count();
        // Dials also fail on a full link.
        let are_most_congested = 2 * reports().filter(|report| report.is_congested).count() > reports().count();
        results.is_cluster_reachable = results.witnesses.len() >= isolated_count.max(1)
            && 2 * unconfirmed_count <= review.round.members.len()
            && !are_most_congested;
        results.is_cluster_reachable
    }

    /// `site` is uploading or accepted. One that reaches none of its targets dials all aggregators, because any answer
    /// shows that its own network works. While the cluster may be unreachable, only those in a site range do.
    pub(in crate::leader) fn select_probe(&self, site: SiteId, aggregators: &Aggregators) -> Probe {
        let record = self.records.get(&site);
        if record.is_some_and(|record| !record.has_reached_other && record.has_failed_target(site, aggregators)) {
            return Probe::AllAggregators;
        }
        let Some(results) = &self.probe_results else { return Probe::None };
        if results.is_cluster_reachable && record.is_some_and(SiteRecord::is_isolated) {
            return Probe::AllAggregators;
        }
        let is_witness = results.witnesses.len() < MIN_GROUP_SITE_COUNT || results.witnesses.contains_key(&site);
        let is_unconfirmed =
            record.is_some() && results.reached_at.get(&site).is_none_or(|&at| at < results.valid_from);
        if is_witness || is_unconfirmed { Probe::OneOwner } else { Probe::None }
    }
}
