//! Decides from the sites' complaints whether an aggregator is unreachable, the network is down or the cluster is
//! overloaded.

use std::collections::BTreeMap;

use super::{HEARTBEAT_TIMEOUT_MS, MIN_OVERLOAD_SITE_COUNT, SiteMonitor};
use crate::cluster::Round;
use crate::leader::aggregators::{AggregatorIndex, Aggregators};
use crate::protocol::report::SiteReport;
use crate::protocol::view::SiteOutcome;

/// Complaints about an aggregator must last this long while it is up, which outlasts a reconnection.
const COMPLAINT_CONFIRMATION_MS: u64 = 3000;
/// The same while more than `MAX_INDEPENDENT_FAULT_COUNT` aggregators have complaints, which suggests a common cause.
const COMMON_COMPLAINT_CONFIRMATION_MS: u64 = 10_000;
const MAX_INDEPENDENT_FAULT_COUNT: usize = 4;
const OVERLOAD_INTERVAL_MS: u64 = 10_000;
/// How often in one round an unreachable aggregator may be tried again, in exchange for one that is unreachable now.
const MAX_EXCHANGE_COUNT: u32 = 4;

impl SiteMonitor {
    pub(super) fn get_confirmation_ms(&self) -> u64 {
        let is_common = self.complaints_since.len() > MAX_INDEPENDENT_FAULT_COUNT;
        if is_common { COMMON_COMPLAINT_CONFIRMATION_MS } else { COMPLAINT_CONFIRMATION_MS }
    }

    /// Marks the aggregators that several sites, or all of their own, cannot reach.
    pub(super) fn check_reachability(&mut self, round: &Round, aggregators: &mut Aggregators, now: u64) {
        let owner_count = aggregators.iterate_entries().filter(|(_, aggregator)| !aggregator.slices.is_empty()).count();
        let mut complaint_counts: BTreeMap<AggregatorIndex, usize> = BTreeMap::new();
        let (mut connecting_count, mut isolated_count) = (0, 0);
        for site in round.iterate_uploading_sites() {
            let record = self.records.get(&site).filter(|record| now - record.heartbeat_at < HEARTBEAT_TIMEOUT_MS);
            let Some(SiteReport { unreachable, reachable_count, .. }) = record.map(|record| &record.report) else {
                continue;
            };
            connecting_count += usize::from(*reachable_count > 0 || !unreachable.is_empty());
            if *reachable_count == 0 && unreachable.len() >= owner_count.min(2) && owner_count > 1 {
                isolated_count += 1;
                continue;
            }
            let indexes = unreachable.iter().filter_map(|name| aggregators.find_index(name));
            for index in indexes.filter(|&index| aggregators[index].is_target_of(site)) {
                *complaint_counts.entry(index).or_default() += 1;
            }
        }
        self.is_network_down = isolated_count >= 2 && 2 * isolated_count > connecting_count;
        let recoveries = self.records.values().filter_map(|record| record.recovered_at);
        let is_recent = |at: &u64| now - at < OVERLOAD_INTERVAL_MS;
        self.is_overloaded = recoveries.filter(is_recent).count() >= MIN_OVERLOAD_SITE_COUNT
            || self.mass_silence_at.iter().any(is_recent);
        if self.is_overloaded {
            // Moving slices would only add work.
            complaint_counts.clear();
        }
        complaint_counts.retain(|&index, &mut count| {
            let aggregator = &aggregators[index];
            let targets = aggregator.window.iter().flat_map(|window| self.records.range(window.clone()));
            let waits = aggregator.progress.iter().flat_map(|progress| &progress.waits);
            // A witness shows that the aggregator can be reached.
            let mut witnesses = targets.filter(|&(&site, record)| {
                now - record.heartbeat_at < HEARTBEAT_TIMEOUT_MS
                    && round.get_site_outcome(site) == SiteOutcome::Uploading
                    && !record.report.unreachable.contains(&aggregator.spec.name)
                    && !waits.clone().any(|wait| wait.site == site && wait.silent_ms >= COMPLAINT_CONFIRMATION_MS)
            });
            // A window that moves brings new targets, which have not had the time to complain.
            if witnesses.next().is_none() {
                self.unwitnessed_aggregators.insert(index);
            }
            aggregator.can_own() && (count >= 2 || self.unwitnessed_aggregators.contains(&index))
        });
        self.unwitnessed_aggregators.retain(|index| complaint_counts.contains_key(index));
        self.complaints_since.retain(|index, _| complaint_counts.contains_key(index));
        let confirmation_ms = self.get_confirmation_ms();
        for (index, site_count) in complaint_counts {
            let since = *self.complaints_since.entry(index).or_insert(now);
            let is_confirmed = now - since.max(aggregators[index].responsive_since) >= confirmation_ms;
            let cause = format!("{site_count} sites have not reached it for {confirmation_ms} ms");
            if is_confirmed && !aggregators.mark_unreachable(index, &cause) && self.exchange_count < MAX_EXCHANGE_COUNT
            {
                let excluded =
                    aggregators.iterate_entries_mut().find(|(_, entry)| entry.is_unreachable && entry.can_store());
                if let Some((_, excluded)) = excluded {
                    excluded.is_unreachable = false;
                    aggregators.exclude_aggregator(index, &cause);
                    self.exchange_count += 1;
                }
            }
        }
    }
}

impl Aggregators {
    /// At most half of the aggregators are excluded, so that a few badly connected sites cannot stop the cluster.
    /// Returns whether this one is.
    pub(in crate::leader) fn mark_unreachable(&mut self, index: AggregatorIndex, cause: &str) -> bool {
        let count_aggregators =
            |predicate: fn(&_) -> bool| self.iterate_entries().filter(|(_, a)| predicate(a)).count();
        let can_exclude =
            count_aggregators(|a| a.can_own()) > count_aggregators(|a| a.is_unreachable && a.can_store()) + 1;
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
