//! The site timeout: a site is dropped once its bytes, or all its messages, have stopped while an aggregator waits for it.

use std::collections::BTreeMap;

use super::{
    DropCause, FEW_SITES_DIVISOR, Limits, Observation, Review, SiteMonitor, SiteRecord, iterate_current_reports,
};
use crate::error::ErrorCode;
use crate::ids::SiteId;
use crate::lease::{REPLY_TIMEOUT, are_others_responsive};
use crate::protocol::report::{LeaseReport, MIN_REPORTED_WAIT_MS};

/// The least `site_timeout` for a site from which no node receives. A healthy site loses a few seconds to each lost poll.
const MIN_ABSENT_TIMEOUT_MS: u64 = 5000;
/// The least one for any other site, so that it can report an unreachable aggregator first.
const MIN_PRESENT_TIMEOUT_MS: u64 = 10_000;
/// The timeout is this many times longer while the cluster may be the cause of a silence.
const COMMON_DELAY_FACTOR: usize = 4;
/// Before the deadline, each this many missing sites beyond a few add one timeout, if that is longer.
const SITES_PER_TIMEOUT: usize = 16;

impl Limits {
    pub(in crate::leader) fn get_timeout_ms(&self) -> u64 {
        self.site_timeout_ms.max(MIN_PRESENT_TIMEOUT_MS)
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
}

impl SiteMonitor {
    /// The timeouts do not run while no site can be accepted.
    pub(super) fn advance_timeouts(&mut self, review: &Review) {
        let (now, can_accept) = (review.clock.get_now(), review.aggregators.can_replicate());
        let elapsed_ms = now - std::mem::replace(&mut self.reviewed_at, now);
        let cluster_factor = review.compute_cluster_factor(&self.records);
        self.is_delay_common = cluster_factor > 1;
        let factor = cluster_factor.max(review.compute_queue_factor());
        let are_calls_delayed = review.aggregators.are_calls_delayed(now);
        for (&site, record) in &mut self.records {
            if can_accept {
                review.advance_site_timeouts(site, record, elapsed_ms, factor, are_calls_delayed);
            } else {
                (record.absent_ms, record.silent_ms) = (0, 0);
            }
        }
    }
}

impl Review<'_> {
    /// Returns how many times longer an observer's timeout is. The more sites it misses at once, the less probable it
    /// is that each has failed, and the longer their return takes.
    fn compute_timeout_factor(&self, responsive_count: usize, expected_count: usize) -> u64 {
        let surplus_count = expected_count.saturating_sub(responsive_count + expected_count / FEW_SITES_DIVISOR);
        let factor = if are_others_responsive(responsive_count, expected_count) { 1 } else { COMMON_DELAY_FACTOR };
        factor.max(if self.has_deadline_passed() { 0 } else { surplus_count / SITES_PER_TIMEOUT }) as u64
    }

    fn compute_aggregator_factor(&self, report: &LeaseReport) -> u64 {
        self.compute_timeout_factor(report.responsive_count as usize, report.expected_count as usize)
    }

    /// Returns the timeout factor of the leader or of the median aggregator, whichever is higher.
    fn compute_cluster_factor(&self, records: &BTreeMap<SiteId, SiteRecord>) -> u64 {
        let median_factor = self
            .aggregators
            .compute_median(|_, progress| Some(self.compute_aggregator_factor(&progress.leases) as f64));
        let present = records.values().filter(|record| record.is_present(self.limits, self.clock.get_now()));
        self.compute_timeout_factor(present.count(), records.len()).max(median_factor.unwrap_or(1.0) as u64)
    }

    /// Returns how many timeouts a reconnection takes on the slowest current path. Any site may share that path's queue,
    /// and TCP can then delay even its handshakes for so long that no node has measured its own round trip.
    fn compute_queue_factor(&self) -> u64 {
        let reports = iterate_current_reports(self.aggregators, self.clock.get_now());
        let reconnection_ms = reports.map(|(_, progress)| progress.leases.current_reconnection_ms).max().unwrap_or(0);
        reconnection_ms.div_ceil(self.limits.get_timeout_ms()).clamp(1, COMMON_DELAY_FACTOR as u64)
    }

    /// Returns whether the site reports an aggregator that many others cannot reach either. Dropping most sites for a
    /// broken network would abort a round that can still meet its deadline.
    pub(super) fn is_aggregator_partitioned(&self, record: &SiteRecord, observation: &Observation) -> bool {
        let Observation { aggregator, report, .. } = observation;
        let are_most_missing = report.expected_count > (2 * report.responsive_count).max(1);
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

    fn is_site_responsive(&self, site: SiteId) -> bool {
        iterate_current_reports(self.aggregators, self.clock.get_now()).any(|(_, progress)| {
            let ranges = &progress.leases.responsive_ranges;
            ranges.get(ranges.partition_point(|&(_, last)| last < site)).is_some_and(|&(first, _)| first <= site)
        })
    }

    fn advance_site_timeouts(
        &self,
        site: SiteId,
        record: &mut SiteRecord,
        elapsed_ms: u64,
        mut factor: u64,
        are_calls_delayed: bool,
    ) {
        let observations = self.get_observations(site);
        // While the leader holds a site's poll, no heartbeat is due.
        if record.heartbeat_at.is_none_or(|at| self.clock.get_now() - at > self.limits.poll_ms) {
            record.is_responsive = self.is_site_responsive(site);
            // Without the leader, a site can neither learn its targets nor report a failed path.
            if are_calls_delayed || record.is_responsive && !record.is_present(self.limits, self.clock.get_now()) {
                factor = factor.max(COMMON_DELAY_FACTOR as u64);
            }
            let max_absent_ms = if record.is_responsive { REPLY_TIMEOUT.as_millis() as u64 } else { u64::MAX };
            record.absent_ms = max_absent_ms.min(record.absent_ms + elapsed_ms / factor);
            // A site's own uploads can starve its connection to the leader, so the shortest wait stands in for `bytes_sent`.
            if let Some(silent_ms) =
                observations.iter().map(|o| o.wait.silent_ms).min().filter(|_| record.is_responsive)
            {
                record.progressed_at = record.progressed_at.max(self.clock.get_now().saturating_sub(silent_ms));
            }
        }
        let compute_silence_ms = |observation: &Observation| {
            let factor = factor.max(self.compute_aggregator_factor(observation.report));
            let counted_ms = (record.silent_ms + elapsed_ms / factor).max(MIN_REPORTED_WAIT_MS);
            self.compute_own_silence_ms(record, observation).min(counted_ms)
        };
        record.silent_ms = observations.iter().map(compute_silence_ms).max().unwrap_or(0);
        let stalled = observations.iter().filter(|observation| self.is_path_stalled(record, observation));
        record.stalled_aggregators = stalled.map(|observation| observation.aggregator).collect();
    }

    pub(super) fn find_timeout(&self, site: SiteId, record: &SiteRecord) -> Option<DropCause> {
        let timeout_ms = self.limits.site_timeout_ms;
        // The timeout of a site that failed before its turn has run since its last heartbeat.
        let is_absent = record.absent_ms >= timeout_ms.max(MIN_ABSENT_TIMEOUT_MS) && record.is_suspect();
        if !is_absent && record.silent_ms < self.limits.get_timeout_ms() {
            return None;
        }
        let mut indexes = self.get_observations(site).iter().map(|observation| observation.aggregator);
        Some(match indexes.find(|index| !is_absent && record.unreachable_since.contains_key(index)) {
            Some(index) => {
                let spec = &self.aggregators[index].spec;
                (ErrorCode::DroppedUnreachable, format!("it cannot reach {} at {}", spec.name, spec.public_address))
            }
            None if record.is_responsive && !record.is_present(self.limits, self.clock.get_now()) => {
                (ErrorCode::DroppedUnreachable, "it reaches aggregators, but not the leading coordinator".into())
            }
            None => (ErrorCode::DroppedSilent, format!("it sent nothing for site_timeout ({timeout_ms} ms)")),
        })
    }
}
