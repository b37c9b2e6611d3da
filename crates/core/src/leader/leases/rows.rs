//! One site's leases with all aggregators: whether it is a suspect, silent or late.

use std::collections::BTreeMap;

use super::columns::Columns;
use super::{Limits, SiteRecord, compute_delay_factor};
use crate::cluster::Round;
use crate::error::ErrorCode;
use crate::ids::SiteId;
use crate::leader::aggregators::{AggregatorIndex, Aggregators};
use crate::leader::clock::Clock;
use crate::lease::{COMMON_DELAY_FACTOR, are_others_responsive};
use crate::protocol::report::{LeaseReport, MIN_REPORTED_WAIT_MS, SiteWait};

/// The least `site_timeout` for a site without heartbeats. A healthy site loses a few seconds to each lost poll.
pub(super) const MIN_ABSENT_TIMEOUT_MS: u64 = 5000;
/// The least one for a site whose heartbeat arrives, so that it can report an unreachable aggregator first, and for a
/// site that has yet to find this leader.
const MIN_PRESENT_TIMEOUT_MS: u64 = 10_000;
/// A site that has lost only the leader sends its next block within this time.
const MIN_ABSENT_SILENCE_MS: u64 = 2000;
/// A site is a suspect after `site_timeout` divided by this.
const SUSPECT_DIVISOR: u64 = 4;
/// Before the deadline, a site is too slow only if it needs this many times the time that it has.
const SLOW_MARGIN: f64 = 1.5;
/// A shorter wait gives no rate. Every site has at least this long for its update.
const MIN_WAIT_MS: u64 = 2000;
/// Older waits describe an aggregator that may have stopped.
const MAX_REPORT_AGE_MS: u64 = 1000;

impl LeaseReport {
    pub(super) fn are_others_responsive(&self) -> bool {
        are_others_responsive(self.heard_count as usize, self.expected_count as usize)
    }
}

/// What the aggregators that wait for a site report about it.
#[derive(Default)]
pub(super) struct Row {
    /// The longest charged silence, and the aggregator that observed it.
    pub silent_ms: u64,
    waiter: Option<AggregatorIndex>,
    /// The longest silence, charged or not.
    pub observed_silent_ms: u64,
    /// The longest time for which it has held up an aggregator.
    pub lag_ms: u64,
    /// The longest time for its update, at the rates of the aggregators at which it would miss the deadline.
    pub late_upload_ms: Option<u64>,
}

pub(super) struct Review<'a> {
    pub round: &'a Round,
    pub aggregators: &'a Aggregators,
    pub limits: &'a Limits,
    pub clock: &'a Clock,
    /// Since the previous review.
    pub elapsed_ms: u64,
    pub leader_delay_factor: u64,
}

impl Review<'_> {
    pub fn collect_rows(&self, records: &BTreeMap<SiteId, SiteRecord>, columns: &Columns) -> BTreeMap<SiteId, Row> {
        let (now, overtime_ms) = (self.clock.get_now(), self.get_overtime_ms());
        let mut rows: BTreeMap<SiteId, Row> = BTreeMap::new();
        for (index, aggregator) in self.aggregators.iterate_entries() {
            let is_recent = now - aggregator.reported_at <= MAX_REPORT_AGE_MS;
            let Some(progress) = aggregator.get_active_progress().filter(|_| is_recent) else { continue };
            let leases = &progress.leases;
            // Dropping most sites for a broken network would abort a round that can still meet its deadline.
            let is_cut_off = leases.expected_count > (2 * leases.heard_count).max(1) && overtime_ms.is_none();
            let delay_factor = compute_delay_factor(
                leases.heard_count as usize,
                leases.expected_count as usize,
                overtime_ms.is_some(),
            );
            for wait in leases.waits.iter().filter(|wait| aggregator.is_target_of(wait.site)) {
                let Some(record) = records.get(&wait.site) else { continue };
                let mut silent_ms = wait.silent_ms.min(now - aggregator.responsive_since);
                let elapsed_ms = if record.silent_ms.is_some() { self.elapsed_ms } else { MIN_REPORTED_WAIT_MS };
                // A site that does not reach the leader does not learn its targets.
                let is_present = record.is_present(self.limits, now);
                let delay_factor = delay_factor.max(if is_present { 1 } else { self.leader_delay_factor });
                let charge_ms = if !record.unreachable_since.contains_key(&index) {
                    // A site with a slow uplink or CPU can be busy with the other aggregators.
                    silent_ms = silent_ms.min(now - record.progressed_at);
                    elapsed_ms / delay_factor
                } else if is_present && (is_cut_off || columns.is_expiring(index)) {
                    0
                } else {
                    elapsed_ms / delay_factor.max(if leases.heard_count > 0 { 1 } else { COMMON_DELAY_FACTOR.into() })
                };

                let row = rows.entry(wait.site).or_default();
                row.observed_silent_ms = row.observed_silent_ms.max(silent_ms);
                silent_ms = silent_ms.min(record.silent_ms.unwrap_or(0) + charge_ms);
                if silent_ms >= row.silent_ms {
                    (row.silent_ms, row.waiter) = (silent_ms, Some(index));
                }
                row.lag_ms = row.lag_ms.max(wait.lag_ms).max(silent_ms);
                row.late_upload_ms =
                    row.late_upload_ms.max(self.find_late_upload_ms(record, wait, progress.share_bytes));
            }
        }
        // Sites that all limit their own rate hold up no aggregator more than the others do.
        for (&site, _) in records.iter().filter(|(_, record)| self.is_limited_beyond_deadline(record)) {
            rows.entry(site).or_default();
        }
        rows
    }

    /// Returns the time since the deadline.
    pub fn get_overtime_ms(&self) -> Option<u64> {
        self.clock.get_wall_time().checked_sub(self.limits.deadline_at_ms)
    }

    /// Returns the time from the site's offer to the deadline.
    fn get_available_ms(&self, record: &SiteRecord) -> u64 {
        self.limits.deadline_at_ms.saturating_sub(record.offered_at_ms.unwrap_or(self.round.opened_at_ms))
    }

    pub fn get_timeout_ms(&self) -> u64 {
        self.limits.site_timeout_ms.max(MIN_PRESENT_TIMEOUT_MS)
    }

    /// Returns the longest time that the site's update may take at its own rate.
    pub fn get_limit_ms(&self, record: &SiteRecord) -> f64 {
        let margin = if self.get_overtime_ms().is_some() { 1.0 } else { SLOW_MARGIN };
        margin * self.get_available_ms(record).max(MIN_WAIT_MS) as f64
    }

    /// The site's rate limit and the pauses of its process are its own time, so they need no probe.
    fn is_limited_beyond_deadline(&self, record: &SiteRecord) -> bool {
        let Some(overtime_ms) = self.get_overtime_ms() else { return false };
        // A site that was sending at the deadline is late because of the cluster, and may still pause for a timeout.
        let allowance_ms = if record.pause_ms > overtime_ms { 0 } else { self.get_timeout_ms() };
        let paused_ms = (record.ended_pauses_ms + record.pause_ms).saturating_sub(allowance_ms);
        record.min_upload_ms.unwrap_or(0).saturating_add(paused_ms) > self.get_available_ms(record)
    }

    /// Returns the time for the whole update at the rate of `wait`, if that misses the deadline.
    fn find_late_upload_ms(&self, record: &SiteRecord, wait: &SiteWait, share_bytes: u64) -> Option<u64> {
        let timeout_ms = self.limits.site_timeout_ms;
        // A probe stops the fold, so before the deadline only time in which the ingress was not busy justifies one.
        let is_measured = match self.get_overtime_ms() {
            None => wait.lag_ms >= timeout_ms,
            Some(_) => wait.wait_ms >= timeout_ms.min(self.get_available_ms(record) / 2).max(MIN_WAIT_MS),
        };
        let upload_ms = 1000.0 * share_bytes as f64 / wait.get_rate();
        (is_measured && self.limits.can_accept && upload_ms > self.get_limit_ms(record)).then_some(upload_ms as u64)
    }

    pub fn is_suspect(&self, record: &SiteRecord, row: &Row) -> bool {
        let is_absent = !record.is_present(self.limits, self.clock.get_now())
            && record.absent_ms >= self.limits.site_timeout_ms / SUSPECT_DIVISOR;
        row.silent_ms >= if is_absent { MIN_REPORTED_WAIT_MS } else { self.get_timeout_ms() / SUSPECT_DIVISOR }
    }

    /// Returns why the site is dropped, if it is.
    pub fn find_expiry(&self, record: &SiteRecord, row: &Row) -> Option<(ErrorCode, String)> {
        let timeout_ms = self.limits.site_timeout_ms;
        let min_absent_ms = if record.heartbeat_at.is_some() { MIN_ABSENT_TIMEOUT_MS } else { MIN_PRESENT_TIMEOUT_MS };
        // The lease of a site that was lost before its turn has run since its last heartbeat.
        let is_absence_expired =
            record.absent_ms >= timeout_ms.max(min_absent_ms) && row.silent_ms >= MIN_ABSENT_SILENCE_MS;
        if is_absence_expired || row.silent_ms >= self.get_timeout_ms() {
            return Some(
                match row.waiter.filter(|index| !is_absence_expired && record.unreachable_since.contains_key(index)) {
                    Some(index) => {
                        let spec = &self.aggregators[index].spec;
                        (
                            ErrorCode::DroppedUnreachable,
                            format!("it cannot reach {} at {}", spec.name, spec.public_address),
                        )
                    }
                    None => (ErrorCode::DroppedSilent, format!("it sent nothing for site_timeout ({timeout_ms} ms)")),
                },
            );
        }
        let is_limited =
            row.late_upload_ms.and(record.min_upload_ms).is_some_and(|time| time as f64 > self.get_limit_ms(record));
        (is_limited || self.is_limited_beyond_deadline(record)).then(|| self.describe_slow_drop(record))
    }

    pub fn describe_slow_drop(&self, record: &SiteRecord) -> (ErrorCode, String) {
        let available_ms = self.get_available_ms(record);
        let cause = format!("at its own rate it needs more than the {available_ms} ms from its offer to the deadline");
        (ErrorCode::DroppedSlow, cause)
    }
}
