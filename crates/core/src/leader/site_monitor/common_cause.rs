//! Tells an outage of many sites from a fault of the cluster. The number of missing sites alone does not: a region can
//! fail at once. The site timeout is prolonged only on evidence, and by no amount that depends on the number of sites.

use std::collections::{BTreeMap, VecDeque};

use super::{Review, SiteRecord};
use crate::ids::SiteId;
use crate::leader::aggregators::{Aggregator, AggregatorIndex};
use crate::protocol::report::RoundProgress;
use crate::site_waits::{REPLY_TIMEOUT, are_others_responsive};

/// The timeout is this many times longer while the cluster may be the cause of a silence.
pub(super) const COMMON_DELAY_FACTOR: u64 = 4;
/// The fewest sites whose equal behavior is no coincidence.
pub(super) const MIN_GROUP_SITE_COUNT: usize = 8;
/// Sites also restart by themselves, so returns count only if there is one for each this many missing sites.
const MISSING_SITES_PER_RETURN: usize = 64;

/// The timeout factors of one review.
pub(super) struct DelayFactors {
    /// Applies to all sites.
    pub cluster_factor: u64,
    /// The timeout while too few sites are left to show whether the cluster is reachable, or 0.
    pub min_timeout_ms: u64,
    /// The aggregators that miss most of the sites that other nodes receive from.
    overloaded_aggregators: Vec<AggregatorIndex>,
    pub missing_count: usize,
}

impl DelayFactors {
    pub fn new(review: &Review, records: &BTreeMap<SiteId, SiteRecord>) -> Self {
        let now = review.clock.get_now();
        let is_missing = |record: &SiteRecord| record.is_blocked() || !record.is_present(review.limits, now);
        let is_lost = |record: &SiteRecord| is_missing(record) && !record.is_responsive;
        let missing_count = records.values().filter(|record| is_missing(record)).count();
        let lost_count = records.values().filter(|record| is_lost(record)).count();
        let lost = records.iter().filter(|(_, record)| is_lost(record) || review.is_site_partitioned(record));
        let lost_sites: Vec<_> = lost.map(|(&site, _)| site).collect();
        let overloaded =
            review.aggregators.iterate_entries().filter(|(_, owner)| misses_live_sites(owner, &lost_sites));
        let overloaded_aggregators: Vec<_> = overloaded.map(|(index, _)| index).collect();
        let are_most_overloaded =
            2 * overloaded_aggregators.len() >= review.aggregators.iterate_meters().count().max(1);

        // Sites that have been accepted have left, and are not missing.
        let (present_count, member_count) = (records.len() - missing_count, review.round.members.len());
        let are_most_missing = !are_others_responsive(member_count.saturating_sub(missing_count), member_count);
        let is_leader_overloaded = !are_others_responsive(present_count, records.len() - lost_count);
        let is_cluster_suspect = are_most_missing || is_leader_overloaded || are_most_overloaded;
        let lacks_witnesses =
            present_count < MIN_GROUP_SITE_COUNT && !are_others_responsive(present_count, records.len());
        Self {
            cluster_factor: if is_cluster_suspect { COMMON_DELAY_FACTOR } else { 1 },
            min_timeout_ms: if lacks_witnesses && !is_cluster_suspect {
                review.limits.get_timeout_ms() * 3 / 2
            } else {
                0
            },
            overloaded_aggregators,
            missing_count,
        }
    }

    pub fn get_aggregator_factor(&self, index: AggregatorIndex) -> u64 {
        if self.overloaded_aggregators.binary_search(&index).is_ok() { COMMON_DELAY_FACTOR } else { 1 }
    }
}

/// Returns whether `aggregator` misses most of its sites, leaving out `lost_sites`, from which no aggregator receives. Those are
/// in ID order, and an outage of consecutive IDs can fill its whole site range.
fn misses_live_sites(aggregator: &Aggregator, lost_sites: &[SiteId]) -> bool {
    let Some(RoundProgress { wait_report: report, .. }) = aggregator.get_active_progress() else { return false };
    let lost_count = aggregator.site_range.as_ref().map_or(0, |range| {
        lost_sites.partition_point(|site| site <= range.end()) - lost_sites.partition_point(|site| site < range.start())
    });
    let silent = report.waits.iter().filter(|wait| u128::from(wait.silent_ms) >= REPLY_TIMEOUT.as_millis());
    let listed_count = silent.filter(|wait| lost_sites.binary_search(&wait.site).is_err()).count();
    let missing_count = report.expected_count.saturating_sub(report.responsive_count) as usize;
    // Both are lower bounds: not every site in the range is expected, and a report lists only some.
    let missed_count = missing_count.saturating_sub(lost_count).max(listed_count.min(missing_count));
    !are_others_responsive(report.responsive_count as usize, report.responsive_count as usize + missed_count)
}

/// The long absences from the leader that have recently ended. Sites wait in the queue of an overloaded cluster and
/// return one after another, whereas in an outage each site is either punctual or stays missing.
#[derive(Default)]
pub(super) struct RecentReturns {
    /// The time of each return, and the length of the absence before it.
    returns: VecDeque<(u64, u64)>,
    /// The last `DelayFactors::min_timeout_ms` above 0, and the time until which it applies.
    held_timeout: (u64, u64),
}

impl RecentReturns {
    /// Records the start or the end of the site's absence.
    pub fn record_presence(&mut self, review: &Review, record: &mut SiteRecord) {
        let now = review.clock.get_now();
        if !record.is_present(review.limits, now) {
            record.missing_since.get_or_insert(now);
        } else if let Some(since) = record.missing_since.take()
            && 2 * (now - since) > review.limits.site_timeout_ms
        {
            self.returns.push_back((now, now - since));
        }
    }

    /// Returns `factors.min_timeout_ms`, or its last value for one more poll. The first sites to return from a common pause
    /// would otherwise end it, just before the heartbeats of the others arrive.
    pub fn hold_min_timeout_ms(&mut self, review: &Review, factors: &DelayFactors) -> u64 {
        let now = review.clock.get_now();
        if factors.min_timeout_ms > 0 {
            self.held_timeout = (factors.min_timeout_ms, now + review.limits.poll_ms);
        }
        let (timeout_ms, held_until) = self.held_timeout;
        if now < held_until { timeout_ms } else { 0 }
    }

    /// Returns twice the absence from which a group of sites has returned within the last timeout, or 0.
    pub fn compute_min_timeout_ms(&mut self, review: &Review, missing_count: usize) -> u64 {
        let started_at = review.clock.get_now().saturating_sub(review.limits.get_timeout_ms());
        self.returns.drain(..self.returns.partition_point(|&(returned_at, _)| returned_at < started_at));
        let min_count = MIN_GROUP_SITE_COUNT.max(missing_count / MISSING_SITES_PER_RETURN);
        let Some(index) = self.returns.len().checked_sub(min_count).filter(|_| !review.has_deadline_passed()) else {
            return 0;
        };
        let mut absences_ms: Vec<_> = self.returns.iter().map(|&(_, absence_ms)| absence_ms).collect();
        2 * *absences_ms.select_nth_unstable(index).1
    }
}
