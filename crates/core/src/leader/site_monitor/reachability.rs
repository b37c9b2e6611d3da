//! Excludes, for a time, the aggregators that sites or other aggregators cannot reach. Their slices then move.

use std::collections::{BTreeMap, BTreeSet};

use super::{FEW_SITES_DIVISOR, Limits, SiteRecord};
use crate::ids::{NodeName, SiteId};
use crate::leader::aggregators::{Aggregator, AggregatorIndex, Aggregators, PARTITION_TIMEOUT_MS};
use crate::protocol::control::LONG_POLL_MS;
use crate::protocol::report::SiteReport;
use crate::site_waits::are_others_responsive;

/// More sites than this do not fail on the same aggregator because of their own uplinks.
const MAX_CONGESTED_SITE_COUNT: usize = 2;

impl SiteRecord {
    /// A site cannot see a loss beyond a proxy, a gateway or another rank. If it has sent all that it could, and an
    /// aggregator still waits, that path has failed too.
    pub(super) fn record_paths(&mut self, report: &SiteReport, aggregators: &Aggregators, now: u64) {
        let find_indexes = |names: &[NodeName]| names.iter().filter_map(|name| aggregators.find_index(name)).collect();
        let mut failed: BTreeSet<_> = find_indexes(&report.unreachable);
        let stalled = self.stalled_aggregators.iter().copied().filter(|_| report.is_ready_to_send);
        let stalled: Vec<_> = stalled.filter(|&index| failed.insert(index)).collect();
        let excluded = self.lossy_aggregators.iter().filter(|&&index| aggregators[index].is_excluded());
        self.excluded_aggregators.extend(excluded);
        self.lossy_aggregators = find_indexes(&report.stalled);
        self.lossy_aggregators.extend(&stalled);
        let has_new_failure = failed.iter().any(|index| !self.unreachable_since.contains_key(index));
        self.has_reached_other =
            report.reachable_count as usize > stalled.len() || self.has_reached_other && !has_new_failure;
        self.unreachable_since =
            failed.into_iter().map(|index| (index, *self.unreachable_since.get(&index).unwrap_or(&now))).collect();
    }
}

/// For how long each site and each peer has failed to reach one aggregator.
#[derive(Default)]
struct PathFailures {
    site_ages_ms: Vec<u64>,
    /// When one of those sites last sent a payload to any aggregator.
    progressed_at: u64,
    /// The longest loss of one site's payloads, if no other site's have arrived since it began. Pongs do not show that
    /// large packets pass, so then no site is known to reach the aggregator.
    loss_age_ms: Option<u64>,
    /// The sites whose payloads are also lost on another path, which suggests their own network.
    repeated_loss_count: usize,
    peer_ages_ms: Vec<u64>,
}

/// Returns for how long `count` of the failures have lasted.
fn find_common_age_ms(ages_ms: &mut [u64], count: usize) -> Option<u64> {
    let index = ages_ms.len().checked_sub(count)?;
    Some(*ages_ms.select_nth_unstable(index).1)
}

fn collect_path_failures(
    records: &BTreeMap<SiteId, SiteRecord>,
    aggregators: &Aggregators,
    limits: &Limits,
    now: u64,
) -> BTreeMap<AggregatorIndex, PathFailures> {
    let mut path_failures: BTreeMap<AggregatorIndex, PathFailures> = BTreeMap::new();
    // A site that reaches no aggregator says nothing about any one of them.
    for (&site, record) in
        records.iter().filter(|(_, record)| record.is_present(limits, now) && record.has_reached_other)
    {
        // Between two heartbeats of a long poll, the site may have connected.
        let confirmed_at = record.heartbeat_at.map_or(now, |at| now.min(at + LONG_POLL_MS));
        for (&index, since) in
            record.unreachable_since.iter().filter(|(index, _)| aggregators[**index].is_target_of(site))
        {
            let (failures, age_ms) = (path_failures.entry(index).or_default(), confirmed_at - since);
            failures.site_ages_ms.push(age_ms);
            failures.progressed_at = failures.progressed_at.max(record.progressed_at);
            if !record.lossy_aggregators.contains(&index) {
                continue;
            }
            if record.lossy_aggregators.union(&record.excluded_aggregators).any(|&other| other != index) {
                failures.repeated_loss_count += 1;
            } else if aggregators[index].delivered_at < *since {
                failures.loss_age_ms = failures.loss_age_ms.max(Some(age_ms));
            }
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
    congested_at: &mut u64,
    aggregators: &mut Aggregators,
    limits: &Limits,
    now: u64,
) -> BTreeSet<AggregatorIndex> {
    aggregators.end_exclusions(limits.get_timeout_ms(), now);
    let mut path_failures = collect_path_failures(records, aggregators, limits, now);
    for (index, aggregator) in aggregators.iterate_entries_mut() {
        let site_count = path_failures.get(&index).map_or(0, |failures| failures.site_ages_ms.len());
        // An aggregator that was lost with the previous leader has never reported its count.
        let count_targeting_sites = || aggregator.site_range.clone().map_or(0, |range| records.range(range).count());
        let reported_count = aggregator.progress.as_ref().map(|progress| progress.wait_report.expected_count as usize);
        aggregator.is_unreachable_for_most_sites =
            site_count > 0 && 2 * site_count > reported_count.unwrap_or_else(count_targeting_sites);
    }
    path_failures.retain(|&index, _| aggregators[index].can_own());
    let working_count = aggregators.count_matching(Aggregator::can_own);
    let are_others_reached = are_others_responsive(working_count - path_failures.len(), working_count);
    let min_peer_count = if aggregators.count_matching(Aggregator::can_store) > 2 { 2 } else { 1 };
    let is_any_receiving = aggregators.is_any_receiving();
    let median_rate =
        aggregators.compute_median(|_, progress| Some(progress.wait_report.total_rate as f64)).unwrap_or(0.0);
    let (mut suspected_aggregators, mut timeouts) = (BTreeSet::new(), Vec::new());
    for (index, PathFailures { mut site_ages_ms, progressed_at, loss_age_ms, repeated_loss_count, mut peer_ages_ms }) in
        path_failures
    {
        let aggregator = &aggregators[index];
        let wait_report = aggregator.progress.as_ref().map(|progress| &progress.wait_report);
        let is_reached =
            wait_report.is_none_or(|wait_report| wait_report.responsive_count > 0 || wait_report.expected_count == 0);
        let expected_count = wait_report.map_or(0, |wait_report| wait_report.expected_count as usize);
        let min_site_count =
            expected_count.div_ceil(FEW_SITES_DIVISOR).max(1 + usize::from(is_reached || repeated_loss_count > 0));
        // Connections lose their packets for many seconds on a site's own full uplink, so a few sites must first have
        // nothing else to send. That delays no other aggregator's work.
        let others = aggregators.iterate_entries().filter(|&(other, _)| other != index);
        let sent_at = others.map(|(_, other)| other.delivered_at).max().unwrap_or(0).min(progressed_at);
        let may_be_uplink =
            site_ages_ms.len() <= MAX_CONGESTED_SITE_COUNT && now - sent_at < limits.poll_ms + PARTITION_TIMEOUT_MS;
        let failures = [
            (find_common_age_ms(&mut site_ages_ms, min_site_count), is_reached, may_be_uplink),
            (loss_age_ms, true, may_be_uplink),
            (find_common_age_ms(&mut peer_ages_ms, min_peer_count), is_any_receiving, false),
        ];
        for (age_ms, may_be_busy, is_deferred) in failures {
            let Some(age_ms) = age_ms else { continue };
            suspected_aggregators.insert(index);
            // Dials fail in the queue of a full link. Others may share that link, on which their rates are very uneven.
            if aggregator.get_site_ingress_rate() > median_rate / 2.0 {
                *congested_at = now;
            }
            // An aggregator that may only be busy has as long as a site.
            let timeout_ms =
                if may_be_busy || !are_others_reached { limits.get_timeout_ms() } else { PARTITION_TIMEOUT_MS };
            timeouts.extend((!is_deferred).then_some((
                index,
                age_ms,
                timeout_ms,
                site_ages_ms.len(),
                peer_ages_ms.len(),
            )));
        }
    }
    for (index, age_ms, timeout_ms, site_count, peer_count) in timeouts {
        if age_ms.min(now - aggregators[index].responsive_since.max(*congested_at)) >= timeout_ms {
            let cause = format!("{site_count} sites and {peer_count} aggregators have not reached it for {age_ms} ms");
            aggregators.exclude_aggregator(index, &cause, now);
            suspected_aggregators.remove(&index);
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
