//! One aggregator's leases with all sites and with the other aggregators: whether it is unreachable.

use std::collections::{BTreeMap, BTreeSet};

use super::{FEW_SITES_DIVISOR, Limits, SiteRecord};
use crate::ids::SiteId;
use crate::leader::aggregators::{Aggregator, AggregatorIndex, Aggregators};
use crate::lease::{COMMON_DELAY_FACTOR, are_others_responsive};
use crate::protocol::control::LONG_POLL_MS;

/// Failures to reach an aggregator must last this long while it is up, which outlasts a reconnection.
const COLUMN_TIMEOUT_MS: u64 = 3000;
/// How often in one round an unreachable aggregator may be tried again, in exchange for one that is unreachable now.
const MAX_EXCHANGE_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Columns {
    /// The aggregators that will be excluded if they stay unreachable.
    expiring: BTreeSet<AggregatorIndex>,
    exchange_count: u32,
    /// Each aggregator's `admitted_count`, and when it last changed.
    admissions: BTreeMap<AggregatorIndex, (u64, u64)>,
}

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

fn compute_charge_ms(age_ms: u64, has_evidence: bool) -> u64 {
    if has_evidence { age_ms } else { age_ms / u64::from(COMMON_DELAY_FACTOR) }
}

fn collect_path_failures(
    records: &BTreeMap<SiteId, SiteRecord>,
    aggregators: &Aggregators,
    limits: &Limits,
    now: u64,
) -> BTreeMap<AggregatorIndex, PathFailures> {
    let mut path_failures: BTreeMap<AggregatorIndex, PathFailures> = BTreeMap::new();
    // A site that reaches none of several aggregators says nothing about any one of them.
    let is_informative = |record: &SiteRecord| record.reachable_count > 0 || record.unreachable_since.len() == 1;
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
    path_failures.retain(|&index, _| aggregators[index].can_own());
    path_failures
}

impl Columns {
    pub fn is_expiring(&self, index: AggregatorIndex) -> bool {
        self.expiring.contains(&index)
    }

    /// Excludes the aggregators that two sites or two other aggregators cannot reach, or one if no other does.
    pub fn exclude_expired_aggregators(
        &mut self,
        records: &BTreeMap<SiteId, SiteRecord>,
        aggregators: &mut Aggregators,
        limits: &Limits,
        now: u64,
    ) {
        for (index, aggregator) in aggregators.iterate_entries() {
            let admitted_count = aggregator.progress.as_ref().map_or(0, |progress| progress.leases.admitted_count);
            let admission = self.admissions.entry(index).or_default();
            if admitted_count != admission.0 {
                *admission = (admitted_count, now);
            }
        }
        let path_failures = collect_path_failures(records, aggregators, limits, now);
        let working_count = aggregators.count_matching(Aggregator::can_own);
        let are_others_reached = are_others_responsive(working_count - path_failures.len(), working_count);
        let peer_count = if aggregators.count_matching(Aggregator::can_store) > 2 { 2 } else { 1 };
        self.expiring.clear();
        for (index, PathFailures { mut site_ages_ms, mut peer_ages_ms }) in path_failures {
            let aggregator = &aggregators[index];
            let leases = aggregator.progress.as_ref().map(|progress| &progress.leases);
            let is_reached = leases.is_none_or(|leases| leases.heard_count > 0 || leases.expected_count == 0);
            let expected_count = leases.map_or(0, |leases| leases.expected_count as usize);
            let are_sites_many = FEW_SITES_DIVISOR * site_ages_ms.len() > expected_count;
            let site_age_ms = find_common_age_ms(&mut site_ages_ms, if is_reached { 2 } else { 1 })
                .map(|age_ms| compute_charge_ms(age_ms, are_sites_many));
            let Some(age_ms) = site_age_ms.max(find_common_age_ms(&mut peer_ages_ms, peer_count)) else { continue };
            let age_ms = age_ms.min(now - aggregator.responsive_since);
            // While it admits other sites, these dials may be waiting in its queue of handshakes.
            let charged_ms = (now - self.admissions[&index].1).clamp(compute_charge_ms(age_ms, false), age_ms);
            if compute_charge_ms(charged_ms, are_others_reached) < COLUMN_TIMEOUT_MS {
                self.expiring.insert(index);
                continue;
            }
            let (site_count, peer_count) = (site_ages_ms.len(), peer_ages_ms.len());
            let cause = format!("{site_count} sites and {peer_count} aggregators have not reached it for {age_ms} ms");
            if !aggregators.mark_unreachable(index, &cause) && self.exchange_count < MAX_EXCHANGE_COUNT {
                let excluded = aggregators.iterate_entries_mut().find(|(_, entry)| is_excluded(entry));
                if let Some((_, excluded)) = excluded {
                    (excluded.is_unreachable, excluded.responsive_since) = (false, now);
                    aggregators.exclude_aggregator(index, &cause);
                    self.exchange_count += 1;
                }
            }
        }
    }
}

fn is_excluded(aggregator: &Aggregator) -> bool {
    aggregator.is_unreachable && aggregator.can_store()
}

impl Aggregators {
    fn count_matching(&self, predicate: fn(&Aggregator) -> bool) -> usize {
        self.iterate_entries().filter(|(_, aggregator)| predicate(aggregator)).count()
    }

    /// At most half of the aggregators are excluded, so that a few badly connected sites cannot stop the cluster.
    /// Returns whether this one is.
    pub(in crate::leader) fn mark_unreachable(&mut self, index: AggregatorIndex, cause: &str) -> bool {
        let can_exclude = self.count_matching(Aggregator::can_own) > self.count_matching(is_excluded) + 1;
        if can_exclude && !self[index].is_unreachable {
            self.exclude_aggregator(index, cause);
        }
        self[index].is_unreachable
    }

    fn exclude_aggregator(&mut self, index: AggregatorIndex, cause: &str) {
        self[index].is_unreachable = true;
        self.log_messages.push(format!("{} is unreachable for the rest of the round: {cause}", self[index].spec.name));
    }
}
