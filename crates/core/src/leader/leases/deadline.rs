//! The deadline: a limit on the time for which an aggregator waits for a site's requested bytes, whatever the cause.
//!
//! The clocks are the aggregators', and the allowances follow from the log.

use std::collections::BTreeMap;

use super::{DropCause, Observation, Review, SiteRecord, iterate_current_reports};
use crate::error::ErrorCode;
use crate::ids::SiteId;
use crate::lease::REPLY_TIMEOUT;
use crate::protocol::report::SiteWait;

/// A site is slow if its `wait_ms` is more than this many times the median site's.
const SLOW_FACTOR: u64 = 2;
/// While other sites still send, unequal credit on a full link can explain up to this factor.
const CONTENDED_SLOW_FACTOR: u64 = 4;

enum Violation {
    Definite(DropCause),
    /// The site is slow, and exceeds its allowance at its present rate. That rate may still be due to other sites.
    Provisional(DropCause),
}

impl SiteWait {
    pub(crate) fn is_slow(&self) -> bool {
        self.exceeds_median(SLOW_FACTOR, 0)
    }

    /// Like `is_slow`, by more than one late reply explains.
    pub(crate) fn is_behind(&self) -> bool {
        self.exceeds_median(SLOW_FACTOR, REPLY_TIMEOUT.as_millis() as u64)
    }

    /// Returns whether the site has taken over `factor` times the median site's time, and over `min_lag_ms` longer.
    fn exceeds_median(&self, factor: u64, min_lag_ms: u64) -> bool {
        self.wait_ms > self.scale_median_ms(factor) && self.get_lag_ms() > min_lag_ms
    }

    /// Returns the `wait_ms` of a site that connects as late as this one, and is then `factor` times slower than the median.
    fn scale_median_ms(&self, factor: u64) -> u64 {
        self.median_ms.saturating_sub(self.setup_ms).saturating_mul(factor).saturating_add(self.setup_ms)
    }

    fn is_recent_rate_low(&self) -> bool {
        (SLOW_FACTOR * self.median_ms).saturating_mul(self.recent_rate) < 1000 * self.sent_bytes
    }

    fn extend_allowance_ms(&self, allowance_ms: u64) -> u64 {
        (allowance_ms as f64 * (1.0 + f64::from(self.resend_fraction))) as u64
    }

    /// Returns `wait_ms` at the end of the upload. It assumes the higher of the recent and the mean rate, and leaves a
    /// pause of `pause_ms` out of the mean.
    fn predict_wait_ms(&self, pause_ms: u64) -> u64 {
        let mean_rate = 1000.0 * self.sent_bytes.max(1) as f64 / self.wait_ms.saturating_sub(pause_ms) as f64;
        let remaining_ms = 1000.0 * self.remaining_bytes as f64 / mean_rate.max(self.recent_rate as f64);
        self.wait_ms.saturating_add(remaining_ms as u64)
    }
}

impl Observation<'_> {
    /// Returns whether the aggregator has sites that it does not wait for, and the pongs of all of them are delayed.
    fn is_link_queued(&self) -> bool {
        self.report.is_link_suspect && self.report.responsive_count > self.report.awaited_count
    }

    /// Returns whether the aggregator serves several sites, and receives far more than this one's rate for each awaited one.
    fn is_below_fair_share(&self) -> bool {
        let equal_rate = self.wait.recent_rate.saturating_mul(u64::from(self.report.awaited_count));
        self.report.responsive_count > 2
            && !self.report.is_congested
            && (1..self.report.total_rate / CONTENDED_SLOW_FACTOR).contains(&equal_rate)
    }
}

/// Returns a wait for which `predicate` holds, if it holds for at least half. One connection's rate is too noisy.
fn find_majority<'a>(observations: &[Observation<'a>], predicate: impl Fn(&SiteWait) -> bool) -> Option<&'a SiteWait> {
    let mut matching = observations.iter().map(|observation| observation.wait).filter(|wait| predicate(wait));
    matching.next().filter(|_| 2 * (1 + matching.count()) >= observations.len())
}

/// Leaves out the aggregators whose own links may explain a delay.
pub(super) fn select_conclusive<'a>(observations: &[Observation<'a>]) -> Vec<Observation<'a>> {
    observations.iter().filter(|observation| !observation.report.is_link_suspect).copied().collect()
}

impl Review<'_> {
    pub(super) fn collect_late_sites(
        &self,
        records: &BTreeMap<SiteId, SiteRecord>,
        is_delay_common: bool,
    ) -> BTreeMap<SiteId, DropCause> {
        let (mut definite, mut provisional) = (BTreeMap::new(), BTreeMap::new());
        for (&site, record) in records {
            match self.check_deadline(site, record, is_delay_common) {
                Some(Violation::Definite(cause)) => definite.insert(site, cause),
                Some(Violation::Provisional(cause)) => provisional.insert(site, cause),
                None => None,
            };
        }
        // Once no other site competes for the links, the late sites' rates are their own.
        let is_late = |wait: &&SiteWait| {
            provisional.contains_key(&wait.site) || records.get(&wait.site).is_some_and(SiteRecord::is_suspect)
        };
        let mut reports = iterate_current_reports(self.aggregators, self.clock.get_now()).map(|(_, p)| &p.leases);
        if reports.all(|report| report.waits.iter().filter(is_late).count() >= report.awaited_count as usize) {
            definite.append(&mut provisional);
        }
        definite
    }

    /// Like `find_majority`, but `predicate` must also hold on most aggregators. A slow uplink delays every aggregator,
    /// whereas a slow link of the cluster may delay only one.
    fn find_cluster_majority<'a>(
        &self,
        observations: &[Observation<'a>],
        predicate: impl Fn(&SiteWait) -> bool,
    ) -> Option<&'a SiteWait> {
        let count = observations.iter().filter(|observation| predicate(observation.wait)).count();
        find_majority(observations, predicate).filter(|_| 2 * count > self.aggregators.iterate_meters().count())
    }

    /// Returns whether the current reports show that the site, and not the link of one aggregator, causes its delay.
    pub(super) fn is_own_delay(&self, observations: &[Observation]) -> bool {
        self.find_cluster_majority(observations, SiteWait::is_behind).is_some()
            || observations.iter().any(|o| o.wait.is_behind() && o.is_below_fair_share())
    }

    /// While `is_delay_common`, a comparison with the sites that finished earlier says nothing about this one.
    fn check_deadline(&self, site: SiteId, record: &SiteRecord, is_delay_common: bool) -> Option<Violation> {
        let (overtime_ms, observations) = (self.round.get_max_overtime_ms(), self.get_observations(site));
        let has_overtime_ended = self.clock.get_wall_time() >= self.limits.deadline_at_ms.saturating_add(overtime_ms);
        if observations.is_empty() && !has_overtime_ended {
            return None;
        }
        let allowance_ms = self.limits.deadline_at_ms.saturating_sub(self.round.get_offer_time(site));
        let describe_allowance = || format!("it had {allowance_ms} ms from its offer to the deadline");
        let describe_slow_site = |SiteWait { wait_ms, median_ms, .. }: &SiteWait| {
            let comparison = format!("it took {wait_ms} ms for bytes that the median site sent in {median_ms} ms");
            (ErrorCode::DroppedSlow, format!("it is too slow to finish: {comparison}, and {}", describe_allowance()))
        };

        if let Some(upload_ms) = record.min_upload_ms.filter(|&time| time > allowance_ms.saturating_add(overtime_ms))
            && has_overtime_ended
        {
            let cause = format!("its own max_rate makes the upload take {upload_ms} ms, and {}", describe_allowance());
            return Some(Violation::Definite((ErrorCode::DroppedSlow, cause)));
        }
        let planned_at_ms = self.round.opened_at_ms.saturating_add(self.round.planned_deadline_ms);
        let outage_ms = self.limits.deadline_at_ms.saturating_sub(planned_at_ms);
        let get_overrun_ms = |wait: &SiteWait| wait.wait_ms.checked_sub(wait.extend_allowance_ms(allowance_ms));
        if let Some(Observation { wait, .. }) =
            observations.iter().find(|o| get_overrun_ms(o.wait) >= Some(overtime_ms))
        {
            let tolerance_ms = outage_ms + REPLY_TIMEOUT.as_millis() as u64;
            let is_clearly_slow =
                |wait: &SiteWait| wait.wait_ms > wait.scale_median_ms(CONTENDED_SLOW_FACTOR) + tolerance_ms;
            // A site that was not found slow at the end of its allowance is not blamed after an overtime.
            let is_blamed =
                record.is_confirmed_slow || record.is_slow && !observations.iter().any(Observation::is_link_queued);
            let slow_wait = find_majority(observations, is_clearly_slow).filter(|_| is_blamed);
            let slow_cause = slow_wait.filter(|_| overtime_ms == 0 && !is_delay_common).map(describe_slow_site);
            return Some(Violation::Definite(slow_cause.unwrap_or_else(|| {
                let cause = format!(
                    "its upload was unfinished after {} ms; {}, and max_overtime is {overtime_ms} ms. The limit \
                     may be the site's, the network's or the cluster's",
                    wait.wait_ms,
                    describe_allowance()
                );
                (ErrorCode::DroppedOvertime, cause)
            })));
        }
        let may_be_cluster_delay = is_delay_common
            || !record.is_confirmed_slow && 2 * select_conclusive(observations).len() <= observations.len();
        if may_be_cluster_delay || observations.iter().any(|o| self.is_aggregator_partitioned(record, o)) {
            return None;
        }
        // Any site may pause for the site timeout, and may have been unable to connect during the outages. Without a spool,
        // slow sites show their rates in turn, so past the deadline the later ones get only the pause that they did make.
        let is_overdue = self.has_deadline_passed()
            && observations.len() > 1
            && self.find_cluster_majority(observations, |wait| wait.exceeds_median(CONTENDED_SLOW_FACTOR, 0)).is_some()
            && self.round.refusals.values().any(|error| error.code == ErrorCode::DroppedSlow);
        let get_pause_ms = |wait: &SiteWait| {
            let own_ms = if is_overdue { wait.peak_silent_ms + REPLY_TIMEOUT.as_millis() as u64 } else { u64::MAX };
            outage_ms.saturating_add(own_ms.min(self.limits.get_timeout_ms()))
        };
        let has_overrun = |wait: &SiteWait| {
            wait.exceeds_median(CONTENDED_SLOW_FACTOR, get_pause_ms(wait)) && get_overrun_ms(wait).is_some()
        };
        if let Some(wait) = find_majority(observations, has_overrun).filter(|_| record.is_confirmed_slow) {
            return Some(Violation::Definite(describe_slow_site(wait)));
        }
        // A delay that may be the cluster's has the overtime, unless the site would be dropped at its end anyway.
        let granted_overtime_ms = if record.is_confirmed_slow { 0 } else { overtime_ms };
        let will_overrun = |wait: &SiteWait| {
            let limit_ms = wait.extend_allowance_ms(allowance_ms).saturating_add(granted_overtime_ms);
            wait.exceeds_median(SLOW_FACTOR, get_pause_ms(wait))
                && wait.is_recent_rate_low()
                && wait.predict_wait_ms(get_pause_ms(wait)) > limit_ms
        };
        // A stalled path has no rate to extrapolate. The site timeout decides between the site and the aggregator.
        let is_sending = |wait: &SiteWait| {
            wait.is_connected && !record.is_suspect() && wait.silent_ms < self.limits.get_stall_timeout_ms()
        };
        let wait = find_majority(observations, |wait| is_sending(wait) && will_overrun(wait))?;
        Some(Violation::Provisional(describe_slow_site(wait)))
    }
}
