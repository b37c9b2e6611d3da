//! The site timeout: a site is dropped once its bytes, or all its messages, have stopped while an aggregator waits for it.

use std::collections::BTreeMap;

use super::common_cause::{COMMON_DELAY_FACTOR, DelayFactors, MIN_GROUP_SITE_COUNT};
use super::probes::are_most_sites_missing;
use super::{DropCause, Limits, Observation, Review, SiteMonitor, SiteRecord, iterate_current_reports};
use crate::error::ErrorCode;
use crate::ids::SiteId;
use crate::protocol::report::MIN_REPORTED_WAIT_MS;
use crate::site_waits::REPLY_TIMEOUT;

/// The least `site_timeout` for a site from which no node receives. A healthy site loses a few seconds to each lost poll.
const MIN_ABSENT_TIMEOUT_MS: u64 = 5000;
/// The least one for any other site, so that it can report an unreachable aggregator first.
const MIN_PRESENT_TIMEOUT_MS: u64 = 10_000;

impl Limits {
    pub(in crate::leader) fn get_timeout_ms(&self) -> u64 {
        self.site_timeout_ms.max(MIN_PRESENT_TIMEOUT_MS)
    }

    /// A slow site fills the queue of its own uplink, so the reconnection time must not raise the lag that it may have.
    pub(super) fn get_max_lag_ms(&self) -> u64 {
        self.configured_timeout_ms.max(MIN_PRESENT_TIMEOUT_MS)
    }

    /// The other half of the timeout is for the heartbeats that tell a failed aggregator from a failed site.
    pub(super) fn get_stall_timeout_ms(&self) -> u64 {
        self.get_timeout_ms() / 2
    }
}

impl SiteRecord {
    pub(super) fn is_suspect(&self) -> bool {
        u128::from(self.silent_ms) >= REPLY_TIMEOUT.as_millis()
    }

    /// Returns whether a read of its update hangs. It then counts as missing, although its heartbeats arrive.
    pub(super) fn is_blocked(&self) -> bool {
        u128::from(self.pending_read_ms) >= REPLY_TIMEOUT.as_millis()
    }
}

impl SiteMonitor {
    /// The timeouts do not run while no site can be accepted.
    pub(super) fn advance_timeouts(&mut self, review: &Review) {
        let (now, can_accept) = (review.clock.get_now(), review.aggregators.can_replicate());
        let elapsed_ms = now - std::mem::replace(&mut self.reviewed_at, now);
        let factors = DelayFactors::new(review, &self.records);
        let factor = factors.cluster_factor.max(review.compute_queue_factor());
        let are_calls_delayed = review.aggregators.are_calls_delayed(now);
        for (&site, record) in &mut self.records {
            self.recent_returns.record_presence(review, record);
            if can_accept {
                review.advance_site_timeouts(site, record, elapsed_ms, factor, &factors, are_calls_delayed);
            } else {
                record.reset_timeouts();
            }
        }
        let held_timeout_ms = self.recent_returns.hold_min_timeout_ms(review, &factors);
        self.min_timeout_ms =
            self.recent_returns.compute_min_timeout_ms(review, factors.missing_count).max(held_timeout_ms);
        self.is_delay_common = factors.cluster_factor > 1 || self.min_timeout_ms > review.limits.get_timeout_ms();
    }

    pub(super) fn collect_timeouts(&self, review: &Review) -> BTreeMap<SiteId, DropCause> {
        let absent_timeout_ms = review.limits.site_timeout_ms.max(MIN_ABSENT_TIMEOUT_MS).max(self.min_timeout_ms);
        let silent_timeout_ms = review.limits.get_timeout_ms().max(self.min_timeout_ms);
        // The timeout of a site that failed before its turn has run since its last heartbeat.
        let absent = self.records.iter().filter(|(_, record)| {
            record.absent_ms >= absent_timeout_ms || record.blocked_ms.max(record.isolated_ms) >= silent_timeout_ms
        });
        // Aggregators wait for only one site range at a time, so an outage must not cost a wait for each range.
        let is_outage = absent.clone().count() >= MIN_GROUP_SITE_COUNT;
        let needed = absent.skip_while(|(_, record)| !record.is_suspect());
        let needed = needed.filter(|(_, record)| is_outage || record.is_suspect());
        let silent = self.records.iter().filter(|(_, record)| record.silent_ms >= silent_timeout_ms);
        let timeouts = silent.map(|entry| (entry, false)).chain(needed.map(|entry| (entry, true)));
        timeouts.map(|((&site, record), is_absent)| (site, review.describe_timeout(site, record, is_absent))).collect()
    }
}

impl Review<'_> {
    /// Returns how many timeouts a reconnection takes on the slowest current path. Any site may share that path's queue,
    /// and TCP can then delay even its handshakes for so long that no node has measured its own round trip.
    fn compute_queue_factor(&self) -> u64 {
        let reports = iterate_current_reports(self.aggregators, self.clock.get_now());
        let reconnection_ms =
            reports.map(|(_, progress)| progress.wait_report.current_reconnection_ms).max().unwrap_or(0);
        reconnection_ms.div_ceil(self.limits.get_timeout_ms()).clamp(1, COMMON_DELAY_FACTOR)
    }

    /// Returns whether the site reports an aggregator that many others cannot reach either. Dropping most sites for a
    /// broken network would abort a round that can still meet its deadline.
    pub(super) fn is_aggregator_partitioned(&self, record: &SiteRecord, observation: &Observation) -> bool {
        let Observation { aggregator, report, .. } = observation;
        let are_most_missing = are_most_sites_missing(report) && !self.is_site_partitioned(record);
        record.unreachable_since.contains_key(aggregator)
            && (self.suspected_aggregators.contains(aggregator) || (are_most_missing && !self.has_deadline_passed()))
    }

    /// Returns the part of an observed silence that the aggregator's own state does not explain.
    fn compute_own_silence_ms(&self, record: &SiteRecord, observation: &Observation) -> u64 {
        let (&Observation { aggregator, report, wait }, now) = (observation, self.clock.get_now());
        let silent_ms = wait.silent_ms.min(now - self.aggregators[aggregator].responsive_since);
        let (silent_ms, is_explained) = if record.unreachable_since.contains_key(&aggregator) {
            (silent_ms, self.is_aggregator_partitioned(record, observation))
        } else {
            // A site with a slow uplink can be busy with the other aggregators. One that is neither connected nor
            // reports a failure is waiting for its handshake.
            (silent_ms.min(now - record.progressed_at), !wait.is_connected)
        };
        if (is_explained || report.is_congested) && record.is_present(self.limits, now) { 0 } else { silent_ms }
    }

    fn is_path_stalled(&self, record: &SiteRecord, &Observation { aggregator, report, wait }: &Observation) -> bool {
        let started_at = record.progressed_at.max(self.aggregators[aggregator].responsive_since);
        let silent_ms = wait.silent_ms.min(self.clock.get_now() - started_at);
        wait.is_connected && !report.is_congested && silent_ms >= self.limits.get_stall_timeout_ms()
    }

    /// The reports name nearly the same sites, so the union stays as short as one of them, and each merge is linear.
    fn merge_responsive_ranges(&self) -> Vec<(SiteId, SiteId)> {
        let mut ranges = Vec::new();
        for (_, progress) in iterate_current_reports(self.aggregators, self.clock.get_now()) {
            ranges.extend(&progress.wait_report.responsive_ranges);
            ranges.sort();
            ranges.dedup_by(|(first, last), (_, previous_last)| {
                let is_overlapping = first <= previous_last;
                if is_overlapping {
                    *previous_last = SiteId::max(*previous_last, *last);
                }
                is_overlapping
            });
        }
        ranges
    }

    fn is_site_responsive(&self, site: SiteId) -> bool {
        let ranges = self.responsive_ranges.get_or_init(|| self.merge_responsive_ranges());
        ranges.get(ranges.partition_point(|&(_, last)| last < site)).is_some_and(|&(first, _)| first <= site)
    }

    fn advance_site_timeouts(
        &self,
        site: SiteId,
        record: &mut SiteRecord,
        elapsed_ms: u64,
        mut factor: u64,
        factors: &DelayFactors,
        are_calls_delayed: bool,
    ) {
        let observations = self.get_observations(site);
        // While the leader holds a site's poll, no heartbeat is due.
        if record.heartbeat_at.is_none_or(|at| self.clock.get_now() - at > self.limits.poll_ms) {
            record.is_responsive = self.is_site_responsive(site);
            // Without the leader, a site can neither learn its targets nor report a failed path.
            if are_calls_delayed || record.is_responsive && !record.is_present(self.limits, self.clock.get_now()) {
                factor = factor.max(COMMON_DELAY_FACTOR);
            }
            let max_absent_ms = if record.is_responsive { REPLY_TIMEOUT.as_millis() as u64 } else { u64::MAX };
            let aggregator_factor = observations.iter().map(|o| factors.get_aggregator_factor(o.aggregator)).min();
            let counted_ms = elapsed_ms / factor.max(aggregator_factor.unwrap_or(1));
            record.absent_ms = max_absent_ms.min(record.absent_ms + counted_ms);
            // A site's own uploads can starve its connection to the leader, so the shortest wait stands in for `bytes_sent`.
            if let Some(silent_ms) =
                observations.iter().map(|o| o.wait.silent_ms).min().filter(|_| record.is_responsive)
            {
                record.progressed_at = record.progressed_at.max(self.clock.get_now().saturating_sub(silent_ms));
            }
        }
        record.blocked_ms = if record.is_blocked() { record.blocked_ms + elapsed_ms / factor } else { 0 };
        if !record.is_isolated() {
            record.isolated_ms = 0;
        } else if self.is_cluster_reachable {
            record.isolated_ms += elapsed_ms / factor;
        }
        let compute_silence_ms = |observation: &Observation| {
            let factor = factor.max(factors.get_aggregator_factor(observation.aggregator));
            let counted_ms = (record.silent_ms + elapsed_ms / factor).max(MIN_REPORTED_WAIT_MS);
            self.compute_own_silence_ms(record, observation).min(counted_ms)
        };
        record.silent_ms = observations.iter().map(compute_silence_ms).max().unwrap_or(0);
        let stalled = observations.iter().filter(|observation| self.is_path_stalled(record, observation));
        record.stalled_aggregators = stalled.map(|observation| observation.aggregator).collect();
    }

    fn describe_timeout(&self, site: SiteId, record: &SiteRecord, is_absent: bool) -> DropCause {
        let timeout_ms = self.limits.site_timeout_ms;
        let mut indexes = self.get_observations(site).iter().map(|observation| observation.aggregator);
        let failed_index = indexes.find(|index| !is_absent && record.unreachable_since.contains_key(index));
        let is_isolated = record.is_isolated() && record.is_present(self.limits, self.clock.get_now());
        match failed_index.or(record.unreachable_since.keys().next().copied().filter(|_| is_isolated)) {
            Some(index) => {
                let spec = &self.aggregators[index].spec;
                let others = if is_isolated { ", nor any other aggregator" } else { "" };
                let cause = format!("it cannot reach {} at {}{others}", spec.name, spec.public_address);
                (ErrorCode::DroppedUnreachable, cause)
            }
            None if record.is_blocked() => {
                let cause = format!("a read of its update has not returned for {} ms", record.pending_read_ms);
                (ErrorCode::DroppedSilent, cause)
            }
            None if record.is_responsive && !record.is_present(self.limits, self.clock.get_now()) => {
                (ErrorCode::DroppedUnreachable, "it reaches aggregators, but not the leading coordinator".into())
            }
            None => (ErrorCode::DroppedSilent, format!("it sent nothing for site_timeout ({timeout_ms} ms)")),
        }
    }
}
