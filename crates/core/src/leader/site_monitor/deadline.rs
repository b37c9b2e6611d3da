//! The deadline: a limit on the time for which an aggregator waits for a site's requested bytes, whatever the cause.
//!
//! Arrivals cannot tell a slow site from a slow link of the cluster, so the rule assigns no blame. It compares each site
//! with the rate that its time limit requires, and bounds the number of sites that are dropped before the overtime ends.
//! docs/timers.md states it for users, and journal/deadlines.md has the alternatives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fixedbitset::FixedBitSet;

use super::{DropCause, Observation, Review, SiteMonitor, SiteRecord, iterate_current_reports};
use crate::error::ErrorCode;
use crate::ids::SiteId;
use crate::leader::aggregators::AggregatorIndex;
use crate::protocol::report::SiteWait;
use crate::site_waits::REPLY_TIMEOUT;
use crate::units::{format_duration, format_rate};
use crate::update_kind::UpdateDtype;

/// Sites are dropped early only while at most one in this many offers is behind,
const OFFERS_PER_EARLY_DROP: usize = 20;
/// or at most this many sites, if they are a minority.
const MIN_EARLY_DROP_LIMIT: usize = 2;
/// With fewer offers, `MIN_EARLY_DROP_LIMIT` sites are no minority and each is a large part of the round, so it has the overtime.
const MIN_OFFER_COUNT: usize = 2 * MIN_EARLY_DROP_LIMIT + 1;

/// The time in which a site must send its update, which gives its required rate.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TimeLimit {
    /// It applies to a site that is behind at most owners. A slow uplink delays all of them, a slow link of the cluster one.
    Allowance,
    /// The allowance and the overtime. It applies at any owner, because the site cannot be accepted at its rate there.
    Overtime,
}

/// For each `TimeLimit` and site, the indexes of the aggregators at which the site was behind when they last listed it.
/// Sites that have finished stay, so that the last sites of a slow cluster do not count as few.
#[derive(Default)]
pub(super) struct LaggingSites([BTreeMap<SiteId, FixedBitSet>; 2]);

impl SiteWait {
    fn get_total_bytes(&self) -> f64 {
        (self.sent_bytes + self.remaining_bytes).max(1) as f64
    }

    /// Returns the time for all bytes that the aggregator needs of the site, if one upload has `limit_ms`.
    fn add_resend_time_ms(&self, limit_ms: u64) -> u64 {
        (limit_ms as f64 * (1.0 + f64::from(self.resend_fraction))) as u64
    }

    /// Returns how much longer the site has taken than the rate allows that sends all its bytes in `total_ms`.
    /// Its longest pause is left to the site timeout, except for the part beyond `max_pause_ms` once `total_ms` have passed.
    /// `share_factor` is that of `Review::compute_share_factor`.
    fn compute_lag_ms(&self, total_ms: u64, max_pause_ms: u64, share_factor: f64) -> u64 {
        let pause_ms = self.peak_silent_ms.min(if self.wait_ms < total_ms { u64::MAX } else { max_pause_ms });
        let scheduled_ms = total_ms as f64 * (share_factor * self.sent_bytes as f64 / self.get_total_bytes()).min(1.0);
        self.wait_ms.saturating_sub(pause_ms).saturating_sub(scheduled_ms as u64)
    }

    /// Returns whether its recent rate sends the remaining bytes before `wait_ms` reaches `total_ms`.
    fn is_catching_up(&self, total_ms: u64) -> bool {
        self.recent_rate.saturating_mul(total_ms.saturating_sub(self.wait_ms)) / 1000 > self.remaining_bytes
    }
}

fn format_milliseconds(duration_ms: u64) -> String {
    format_duration(Duration::from_millis(duration_ms))
}

impl Review<'_> {
    fn get_allowance_ms(&self, site: SiteId) -> u64 {
        self.limits.deadline_at_ms.saturating_sub(self.round.get_offer_time(site))
    }

    /// Returns the owner's share over the mean one, and at least 1. A site divides its uplink equally, so a larger owner
    /// receives at that much less than its required rate until the smaller ones have finished.
    fn compute_share_factor(&self, aggregator: AggregatorIndex) -> f64 {
        let mean_bytes = self.mean_share_bytes.get_or_init(|| {
            let shares = || self.aggregators.iterate_meters().map(|(_, progress)| progress.share_bytes as f64);
            shares().sum::<f64>() / shares().count().max(1) as f64
        });
        let share_bytes = self.aggregators[aggregator].progress.as_ref().map_or(0, |progress| progress.share_bytes);
        (share_bytes as f64 / mean_bytes.max(1.0)).max(1.0)
    }

    fn get_overtime_ms(&self, limit: TimeLimit) -> u64 {
        if limit == TimeLimit::Overtime { self.round.get_max_overtime_ms() } else { 0 }
    }

    fn compute_total_ms(&self, limit: TimeLimit, wait: &SiteWait) -> u64 {
        wait.add_resend_time_ms(self.get_allowance_ms(wait.site)).saturating_add(self.get_overtime_ms(limit))
    }

    /// Returns whether the site is so far behind that it may be dropped. During the round's outages, it may have been unable to
    /// learn its targets.
    fn is_far_behind(&self, limit: TimeLimit, &Observation { aggregator, wait, .. }: &Observation) -> bool {
        let planned_at_ms = self.round.opened_at_ms.saturating_add(self.round.planned_deadline_ms);
        let outage_ms = self.limits.deadline_at_ms.saturating_sub(planned_at_ms);
        let (total_ms, timeout_ms) = (self.compute_total_ms(limit, wait), self.limits.get_max_lag_ms());
        wait.compute_lag_ms(total_ms, timeout_ms, self.compute_share_factor(aggregator))
            > timeout_ms.saturating_add(outage_ms)
            && !wait.is_catching_up(total_ms)
    }

    /// Returns whether `sites` and those that the deadline has already dropped are few enough to be dropped early.
    fn are_few(&self, sites: impl Iterator<Item = SiteId>) -> bool {
        let refusals = self.round.refusals.iter();
        let dropped =
            refusals.filter(|(_, error)| matches!(error.code, ErrorCode::DroppedSlow | ErrorCode::DroppedOvertime));
        let site_count = sites.chain(dropped.map(|(&site, _)| site)).collect::<BTreeSet<_>>().len();
        let offer_count = self.round.members.len();
        site_count <= (offer_count / OFFERS_PER_EARLY_DROP).max(MIN_EARLY_DROP_LIMIT) && 2 * site_count < offer_count
    }

    /// Both rates are scaled from the aggregator's share to the whole update, so that they compare with the site's uplink.
    fn describe_rates(&self, limit: TimeLimit, &Observation { aggregator, wait, .. }: &Observation) -> String {
        let upload_bytes = self.limits.update_bytes as f64 * (1.0 + f64::from(wait.resend_fraction));
        let format_mean_rate =
            |byte_count: f64, duration_ms: u64| format_rate((1000.0 * byte_count / duration_ms.max(1) as f64) as u64);
        let overtime = match self.get_overtime_ms(limit) {
            0 => String::new(),
            overtime_ms => format!(" and the overtime of {}", format_milliseconds(overtime_ms)),
        };
        let narrowing = match self.round.update_rules.dtype {
            UpdateDtype::F32 => String::new(),
            dtype => format!(", both before the narrowing to {dtype}"),
        };
        format!(
            "its update arrived at {} for {}, as measured by {}, but its allowance of {}{overtime} required {}{narrowing}. \
             The limit may be the site's, the network's or the cluster's",
            format_mean_rate(upload_bytes * wait.sent_bytes as f64 / wait.get_total_bytes(), wait.wait_ms),
            format_milliseconds(wait.wait_ms),
            self.aggregators[aggregator].spec.name,
            format_milliseconds(self.get_allowance_ms(wait.site)),
            format_mean_rate(upload_bytes, self.compute_total_ms(limit, wait)),
        )
    }

    fn has_expired(&self, limit: TimeLimit, wait: &SiteWait) -> bool {
        wait.wait_ms >= self.compute_total_ms(limit, wait)
    }

    fn check_overtime(&self, site: SiteId) -> Option<DropCause> {
        let limit = TimeLimit::Overtime;
        let mut observations = self.get_observations(site).iter();
        let min_wait_ms = self.round.get_max_overtime_ms();
        let observation =
            observations.find(|other| other.wait.wait_ms >= min_wait_ms && self.has_expired(limit, other.wait))?;
        let (overtime_ms, rates) = (self.round.get_max_overtime_ms(), self.describe_rates(limit, observation));
        Some((ErrorCode::DroppedOvertime, format!("max_overtime is {overtime_ms} ms and has ended: {rates}")))
    }

    /// A site that reports its own rate limit needs no measurement, but it may still raise that limit until the overtime ends.
    fn check_own_rate_limit(&self, site: SiteId, record: &SiteRecord) -> Option<DropCause> {
        let overtime_ms = self.round.get_max_overtime_ms();
        let has_overtime_ended = self.clock.get_wall_time() >= self.limits.deadline_at_ms.saturating_add(overtime_ms);
        let upload_ms = record.min_upload_ms.filter(|_| has_overtime_ended)?;
        let allowance_ms = self.get_allowance_ms(site);
        (upload_ms > allowance_ms.saturating_add(overtime_ms)).then(|| {
            let [upload_time, allowance] = [upload_ms, allowance_ms].map(format_milliseconds);
            let cause =
                format!("its own max_rate makes the upload take {upload_time}, but its allowance is {allowance}");
            (ErrorCode::DroppedSlow, cause)
        })
    }
}

impl SiteMonitor {
    pub(super) fn record_lagging_sites(&mut self, review: &Review) {
        for (&site, observations) in &review.observations {
            let allowance_ms = review.get_allowance_ms(site);
            for limit in [TimeLimit::Allowance, TimeLimit::Overtime] {
                let sites = &mut self.lagging_sites.0[limit as usize];
                let mut indexes = sites.remove(&site).unwrap_or_default();
                for &Observation { aggregator, wait, .. } in observations {
                    let total_ms = wait.add_resend_time_ms(allowance_ms).saturating_add(review.get_overtime_ms(limit));
                    let lag_ms = wait.compute_lag_ms(
                        total_ms,
                        review.limits.get_max_lag_ms(),
                        review.compute_share_factor(aggregator),
                    );
                    if u128::from(lag_ms) > REPLY_TIMEOUT.as_millis() {
                        indexes.grow_and_insert(aggregator.0);
                    } else if indexes.contains(aggregator.0) {
                        indexes.remove(aggregator.0);
                    }
                }
                sites.extend((!indexes.is_clear()).then_some((site, indexes)));
            }
        }
    }

    /// Returns the sites that are behind, or have finished behind, at as many owners as `limit` requires. None is dropped.
    fn list_lagging_sites(&self, review: &Review, limit: TimeLimit) -> BTreeSet<SiteId> {
        let owners = review.aggregators.iterate_entries().filter(|(_, entry)| entry.get_active_progress().is_some());
        let owners: FixedBitSet = owners.map(|(index, _)| index.0).collect();
        let min_count = if limit == TimeLimit::Allowance { owners.count_ones(..) / 2 + 1 } else { 1 };
        let sites = self.lagging_sites.0[limit as usize].iter();
        let sites = sites.filter(|(site, _)| !review.round.refusals.contains_key(site));
        sites.filter(|(_, indexes)| indexes.intersection_count(&owners) >= min_count).map(|(&site, _)| site).collect()
    }

    /// Returns the sites that will be dropped early if they keep their rates, in ID order.
    pub(super) fn list_expected_drops(&self, review: &Review) -> Vec<SiteId> {
        let mut sites = BTreeSet::new();
        let has_enough_offers = review.round.members.len() >= MIN_OFFER_COUNT;
        for limit in [TimeLimit::Overtime].into_iter().chain(has_enough_offers.then_some(TimeLimit::Allowance)) {
            let lagging_sites = self.list_lagging_sites(review, limit);
            let kept_count = review.round.members.len() - review.round.dropped_count as usize;
            let is_late = |&site: &SiteId| {
                let mut waits = review.get_observations(site).iter().map(|observation| observation.wait);
                waits.any(|wait| !wait.is_catching_up(review.compute_total_ms(limit, wait)))
            };
            if !lagging_sites.is_empty()
                && kept_count >= lagging_sites.len() + review.round.min_sites as usize
                && review.are_few(lagging_sites.iter().copied())
            {
                sites.extend(lagging_sites.into_iter().filter(is_late));
            }
        }
        sites.into_iter().collect()
    }

    pub(super) fn collect_late_sites(&self, review: &Review) -> BTreeMap<SiteId, DropCause> {
        let mut causes = BTreeMap::new();
        if !self.is_delay_common {
            causes = self.collect_slow_sites(review, TimeLimit::Overtime);
        }
        if !self.is_delay_common && causes.is_empty() && review.round.members.len() >= MIN_OFFER_COUNT {
            causes = self.collect_slow_sites(review, TimeLimit::Allowance);
        }
        for (&site, record) in &self.records {
            let cause = review.check_own_rate_limit(site, record).or_else(|| review.check_overtime(site));
            causes.extend(cause.map(|cause| (site, cause)));
        }
        causes
    }

    /// Returns the sites to drop before their overtime ends.
    fn collect_slow_sites(&self, review: &Review, limit: TimeLimit) -> BTreeMap<SiteId, DropCause> {
        let find_candidate = |(site, observations): (&SiteId, &'_ Vec<Observation>)| {
            let record = self.records.get(site).filter(|_| self.lagging_sites.0[limit as usize].contains_key(site))?;
            let mut far_behind = observations.iter().filter(|observation| review.is_far_behind(limit, observation));
            let first = far_behind.next()?;
            // One connection's rate is too noisy.
            let is_confirmed = 2 * (1 + far_behind.count()) >= observations.len();
            let is_partitioned = observations.iter().any(|other| review.is_aggregator_partitioned(record, other));
            let has_expired = review.has_expired(limit, first.wait);
            (is_confirmed && !is_partitioned).then(|| (*site, has_expired, review.describe_rates(limit, first)))
        };
        let mut candidates: Vec<_> = review.observations.iter().filter_map(find_candidate).collect();
        if candidates.is_empty() {
            return BTreeMap::new();
        }
        let lagging_sites = self.list_lagging_sites(review, limit);
        let is_round_blocked = self.are_only_awaited(review, &lagging_sites);
        candidates.retain(|(site, has_expired, _)| lagging_sites.contains(site) && (*has_expired || is_round_blocked));
        let kept_count = review.round.members.len() - review.round.dropped_count as usize - candidates.len();
        if kept_count < review.round.min_sites as usize || !review.are_few(lagging_sites.into_iter()) {
            return BTreeMap::new();
        }
        candidates.into_iter().map(|(site, _, rates)| (site, (ErrorCode::DroppedSlow, rates))).collect()
    }

    /// Returns whether the aggregators wait only for `sites` and for silent ones. While other sites send, a low rate may be
    /// an unequal share of a full link, and rise once they have finished.
    fn are_only_awaited(&self, review: &Review, sites: &BTreeSet<SiteId>) -> bool {
        let is_included = |site: &SiteId, record: &SiteRecord| sites.contains(site) || record.is_suspect();
        let included_count = self.records.iter().filter(|(site, record)| is_included(site, record)).count();
        // A report lists only some of the awaited sites.
        iterate_current_reports(review.aggregators, review.clock.get_now()).all(|(_, progress)| {
            let mut listed_sites = progress.wait_report.waits.iter().map(|wait| wait.site);
            progress.wait_report.awaited_count as usize <= included_count
                && listed_sites.all(|site| self.records.get(&site).is_none_or(|record| is_included(&site, record)))
        })
    }
}
