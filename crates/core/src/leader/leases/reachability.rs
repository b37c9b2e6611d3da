//! Excludes, for a time, the aggregators that sites or other aggregators cannot reach. Their slices then move.

use std::collections::{BTreeMap, BTreeSet};

use super::{FEW_SITES_DIVISOR, Limits, SiteRecord};
use crate::ids::SiteId;
use crate::leader::aggregators::{Aggregator, AggregatorIndex, Aggregators, PARTITION_TIMEOUT_MS};
use crate::lease::are_others_responsive;
use crate::protocol::control::LONG_POLL_MS;

/// For how long each site and each peer has failed to reach one aggregator.
#[derive(Default)]
struct PathFailures {
    site_ages_ms: Vec<u64>,
    peer_ages_ms: Vec<u64>,
}

/// Returns for how long `count` of the failures have lasted.
fn find_common_age_ms(ages_ms: &mut [u64], count: usize) -> Option<u64> {
    let index = ages_ms.len().checked_sub(count)?;
    Some(*ages_ms.select_nth_unstable(index).1)
}

fn collect_path_failures(
    records: &BTreeMap<SiteId, SiteRecord>,
    member_count: usize,
    aggregators: &Aggregators,
    limits: &Limits,
    now: u64,
) -> BTreeMap<AggregatorIndex, PathFailures> {
    let mut path_failures: BTreeMap<AggregatorIndex, PathFailures> = BTreeMap::new();
    // A site that reaches none of several aggregators says nothing about any one of them. Nor does one that has failed
    // at several in turn, unless most sites of the round have.
    let has_failed_in_turn = |record: &SiteRecord| record.failed_aggregators.len() > 1;
    let have_most_failed = 2 * records.values().filter(|record| has_failed_in_turn(record)).count() > member_count;
    let is_informative = |record: &SiteRecord| {
        record.reachable_count > 0
            || record.unreachable_since.len() == 1 && (have_most_failed || !has_failed_in_turn(record))
    };
    for (&site, record) in records.iter().filter(|(_, record)| record.is_present(limits, now) && is_informative(record))
    {
        // Between two heartbeats of a long poll, the site may have connected.
        let confirmed_at = record.heartbeat_at.map_or(now, |at| now.min(at + LONG_POLL_MS));
        for (&index, since) in
            record.unreachable_since.iter().filter(|(index, _)| aggregators[**index].is_target_of(site))
        {
            path_failures.entry(index).or_default().site_ages_ms.push(confirmed_at - since);
        }
    }
    let working = aggregators.iterate_entries().filter(|(_, aggregator)| aggregator.is_up());
    for (name, age_ms) in
        working.flat_map(|(_, peer)| &peer.resources).flat_map(|resources| &resources.unreachable_peers)
    {
        if let Some(index) = aggregators.find_index(name) {
            path_failures.entry(index).or_default().peer_ages_ms.push(*age_ms);
        }
    }
    path_failures
}

/// Returns the aggregators that will be excluded if their failures continue.
pub(super) fn exclude_unreachable_aggregators(
    records: &BTreeMap<SiteId, SiteRecord>,
    member_count: usize,
    aggregators: &mut Aggregators,
    limits: &Limits,
    now: u64,
) -> BTreeSet<AggregatorIndex> {
    aggregators.end_exclusions(limits.get_timeout_ms(), now);
    let mut path_failures = collect_path_failures(records, member_count, aggregators, limits, now);
    for (index, aggregator) in aggregators.iterate_entries_mut() {
        let site_count = path_failures.get(&index).map_or(0, |failures| failures.site_ages_ms.len());
        let expected_count = aggregator.progress.as_ref().map_or(records.len(), |p| p.leases.expected_count as usize);
        aggregator.is_unreachable_for_most_sites = 2 * site_count > expected_count;
    }
    path_failures.retain(|&index, _| aggregators[index].can_own());
    let working_count = aggregators.count_matching(Aggregator::can_own);
    let are_others_reached = are_others_responsive(working_count - path_failures.len(), working_count);
    let min_peer_count = if aggregators.count_matching(Aggregator::can_store) > 2 { 2 } else { 1 };
    let is_any_receiving = aggregators.is_any_receiving();
    let median_rate = aggregators.compute_median(|_, progress| Some(progress.leases.total_rate as f64)).unwrap_or(0.0);
    let mut suspected_aggregators = BTreeSet::new();
    for (index, PathFailures { mut site_ages_ms, mut peer_ages_ms }) in path_failures {
        let aggregator = &aggregators[index];
        let leases = aggregator.progress.as_ref().map(|progress| &progress.leases);
        let is_reached = leases.is_none_or(|leases| leases.responsive_count > 0 || leases.expected_count == 0);
        let expected_count = leases.map_or(0, |leases| leases.expected_count as usize);
        let min_site_count = expected_count.div_ceil(FEW_SITES_DIVISOR).max(1 + usize::from(is_reached));
        let failures = [
            (find_common_age_ms(&mut site_ages_ms, min_site_count), is_reached),
            (find_common_age_ms(&mut peer_ages_ms, min_peer_count), is_any_receiving),
        ];
        // An aggregator that may only be busy has as long as a site.
        let expired_age_ms = failures.into_iter().find_map(|(age_ms, may_be_busy)| {
            let timeout_ms =
                if may_be_busy || !are_others_reached { limits.get_timeout_ms() } else { PARTITION_TIMEOUT_MS };
            Some(age_ms?.min(now - aggregator.responsive_since)).filter(|&age_ms| age_ms >= timeout_ms)
        });
        // Dials wait in the queue of a full link. While it receives about as much as the others, a move also gains nothing.
        let is_busy = aggregator.get_site_ingress_rate() > median_rate / 2.0;
        if let Some(age_ms) = expired_age_ms.filter(|_| !is_busy) {
            let (site_count, peer_count) = (site_ages_ms.len(), peer_ages_ms.len());
            let cause = format!("{site_count} sites and {peer_count} aggregators have not reached it for {age_ms} ms");
            aggregators.exclude_aggregator(index, &cause, now);
        } else if failures.iter().any(|(age_ms, _)| age_ms.is_some()) {
            suspected_aggregators.insert(index);
        }
    }
    suspected_aggregators
}

impl Aggregators {
    /// At most half of the aggregators are excluded, so that a few badly connected sites cannot stop the cluster.
    pub(in crate::leader) fn exclude_aggregator(&mut self, index: AggregatorIndex, cause: &str, now: u64) {
        let excluded_count = self.count_matching(|entry| entry.is_excluded() && entry.can_store());
        if self.count_matching(Aggregator::can_own) > excluded_count + 1 && !self[index].is_excluded() {
            self[index].excluded_at = Some(now);
            self[index].exclusion_count += 1;
            self.log_messages.push(format!("{} is excluded as unreachable: {cause}", self[index].spec.name));
        }
    }

    /// Nobody dials an aggregator without slices, so only a retry shows its return. Each exclusion lasts twice as long.
    fn end_exclusions(&mut self, timeout_ms: u64, now: u64) {
        let mut messages = Vec::new();
        for (_, entry) in self.iterate_entries_mut() {
            if entry.excluded_at.take_if(|at| (now - *at) >> entry.exclusion_count >= timeout_ms).is_some() {
                entry.responsive_since = now;
                messages.push(format!("{} is no longer excluded", entry.spec.name));
            }
        }
        self.log_messages.append(&mut messages);
    }
}
