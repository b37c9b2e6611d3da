//! The progress leases, from which suspects, drops and unreachable aggregators follow.
//!
//! Each pair of a site and an aggregator has a lease that progress renews. There is one rule: **a delay counts only
//! while its observer receives from the others**. A delay that most share has a common cause, and is charged at a fraction.
//! An expired row drops the site, and an expired column moves the aggregator's slices.

mod columns;
mod rows;

use std::collections::BTreeMap;

use self::columns::Columns;
use self::rows::Row;
use super::aggregators::{AggregatorIndex, Aggregators};
use super::clock::Clock;
use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode};
use crate::ids::{SiteId, UnixMillis};
use crate::protocol::control::LONG_POLL_MS;
use crate::protocol::report::SiteReport;
use crate::protocol::view::{SiteOutcome, Straggler};

/// A lease lasts this many times longer while most of the others are delayed too.
const COMMON_DELAY_FACTOR: u64 = 4;

/// Each poll costs the leader about the same CPU time, so polls grow longer to stay at this rate,
const POLLS_PER_SECOND: u64 = 1000;
/// up to this duration, after which a site notices a hung leader,
const MAX_POLL_MS: u64 = 5000;
/// and as long as this many heartbeats fit in `site_timeout`.
const MIN_POLLS_PER_TIMEOUT: u64 = 6;

/// Returns for how long the leader holds the polls of sites, which are also their heartbeats.
pub fn compute_site_poll_ms(state: &ClusterState) -> u64 {
    let poll_ms = state.sites.len() as u64 * 1000 / POLLS_PER_SECOND;
    poll_ms.min(state.settings.site_timeout_ms / MIN_POLLS_PER_TIMEOUT).clamp(LONG_POLL_MS, MAX_POLL_MS)
}

/// Returns whether an observer receives from at least half of the peers other than the one that it waits for.
fn are_others_responsive(responsive_count: usize, expected_count: usize) -> bool {
    2 * responsive_count + 1 >= expected_count
}

/// Returns the part of `elapsed_ms` that counts against a lease.
fn compute_charge_ms(elapsed_ms: u64, are_others_responsive: bool) -> u64 {
    if are_others_responsive { elapsed_ms } else { elapsed_ms / COMMON_DELAY_FACTOR }
}

pub(super) struct Limits {
    pub site_timeout_ms: u64,
    pub deadline_at_ms: UnixMillis,
    /// The longest time between two heartbeats of a site whose calls are not delayed.
    pub poll_ms: u64,
    /// Enough aggregators work to accept a site.
    pub can_accept: bool,
}

#[derive(Default)]
pub(super) struct SiteDecisions {
    pub suspects: Vec<SiteId>,
    pub drops: Vec<(SiteId, Error)>,
}

/// What the leader knows about an uploading site.
#[derive(Default)]
struct SiteRecord {
    /// `None` when the offer preceded this leader.
    offered_at_ms: Option<UnixMillis>,
    /// `None` until the site has found this leader.
    heartbeat_at: Option<u64>,
    /// When `bytes_sent` last changed, or the site reached more aggregators than ever before.
    progressed_at: u64,
    bytes_sent: u64,
    reachable_count: u32,
    peak_reachable_count: u32,
    min_upload_ms: Option<u64>,
    /// Since when it has reported each aggregator as unreachable.
    unreachable_since: BTreeMap<AggregatorIndex, u64>,
    /// The charged time without a heartbeat.
    absent_ms: u64,
    /// The charged time without progress. `None` while no aggregator waits for the site.
    silent_ms: Option<u64>,
}

impl SiteRecord {
    fn is_present(&self, limits: &Limits, now: u64) -> bool {
        self.heartbeat_at.is_some_and(|at| now - at < limits.poll_ms + LONG_POLL_MS)
    }
}

pub(super) struct SiteMonitor {
    reviewed_at: u64,
    records: BTreeMap<SiteId, SiteRecord>,
    columns: Columns,
    /// As of the last review.
    are_others_responsive: bool,
    /// For how long each site has held up the round.
    lag_ms: BTreeMap<SiteId, u64>,
    /// The sites that hold up a pass now.
    pub awaited_sites: Vec<SiteId>,
    /// Most aggregators receive nothing from most of their sites.
    pub is_delay_common: bool,
}

impl SiteMonitor {
    pub fn new(round: &Round, now: u64) -> Self {
        Self {
            reviewed_at: now,
            records: round.iterate_uploading_sites().map(|site| (site, SiteRecord::default())).collect(),
            columns: Columns::default(),
            are_others_responsive: false,
            lag_ms: BTreeMap::new(),
            awaited_sites: Vec::new(),
            is_delay_common: false,
        }
    }

    fn renew_leases(&mut self) {
        self.records.values_mut().for_each(|record| (record.absent_ms, record.silent_ms) = (0, None));
    }

    /// After an outage the sites must find the leader again.
    pub fn restart_leases(&mut self, now: u64) {
        self.reviewed_at = now;
        self.records.values_mut().for_each(|record| record.heartbeat_at = None);
        self.renew_leases();
    }

    pub fn record_offer(&mut self, site: SiteId, offered_at_ms: UnixMillis, now: u64) {
        let record = self.records.entry(site).or_default();
        (record.offered_at_ms, record.heartbeat_at) = (Some(offered_at_ms), Some(now));
    }

    pub fn record_heartbeat(&mut self, site: SiteId, report: &SiteReport, aggregators: &Aggregators, now: u64) {
        let record = self.records.entry(site).or_default();
        if record.bytes_sent != report.bytes_sent || report.reachable_count > record.peak_reachable_count {
            record.progressed_at = now;
        }
        (record.bytes_sent, record.reachable_count) = (report.bytes_sent, report.reachable_count);
        record.peak_reachable_count = record.peak_reachable_count.max(report.reachable_count);
        // A restart with a lower limit does not undo what was sent before it.
        record.min_upload_ms = Some(record.min_upload_ms.unwrap_or(u64::MAX).min(report.min_upload_ms));
        let indexes = report.unreachable.iter().filter_map(|name| aggregators.find_index(name));
        record.unreachable_since =
            indexes.map(|index| (index, *record.unreachable_since.get(&index).unwrap_or(&now))).collect();
        (record.heartbeat_at, record.absent_ms) = (Some(now), 0);
    }

    /// Returns the `count` sites that held up the round longest.
    pub fn list_stragglers(&self, count: usize) -> Vec<Straggler> {
        let mut stragglers: Vec<_> = self.lag_ms.iter().map(|(&site, &lag_ms)| Straggler { site, lag_ms }).collect();
        stragglers.sort_by_key(|straggler| std::cmp::Reverse(straggler.lag_ms));
        stragglers.truncate(count);
        stragglers
    }

    /// The leader is an observer too: missed heartbeats count in full only while it receives from the other sites.
    fn charge_absences(&mut self, limits: &Limits, now: u64, elapsed_ms: u64) {
        let present_count = self.records.values().filter(|record| record.is_present(limits, now)).count();
        let are_others_responsive = are_others_responsive(present_count, self.records.len());
        // A common delay shows only once the others' heartbeats are overdue, and has been charged in full until then.
        let has_common_delay_begun =
            std::mem::replace(&mut self.are_others_responsive, are_others_responsive) && !are_others_responsive;
        let refund_ms = if has_common_delay_begun { limits.poll_ms + LONG_POLL_MS } else { 0 };
        for record in self.records.values_mut() {
            record.absent_ms =
                record.absent_ms.saturating_sub(refund_ms) + compute_charge_ms(elapsed_ms, are_others_responsive);
        }
    }

    /// Charges the time since the last call, excludes the aggregators of expired columns and judges the rows.
    pub fn evaluate_sites(
        &mut self,
        round: &Round,
        aggregators: &mut Aggregators,
        limits: &Limits,
        clock: &Clock,
    ) -> SiteDecisions {
        let now = clock.get_now();
        let elapsed_ms = now - std::mem::replace(&mut self.reviewed_at, now);
        if self.records.len() + (round.accepted_count + round.dropped_count) as usize != round.members.len() {
            self.records.retain(|&site, _| round.get_site_outcome(site) == SiteOutcome::Uploading);
        }
        if !limits.can_accept {
            self.renew_leases();
        }
        self.charge_absences(limits, now, elapsed_ms);
        self.columns.exclude_expired_aggregators(&self.records, aggregators, limits, now);

        let reports = || aggregators.iterate_entries().filter_map(|(_, aggregator)| aggregator.get_active_progress());
        let mut drops = BTreeMap::new();
        for (site, cause) in reports().flat_map(|progress| &progress.faults) {
            if self.records.contains_key(site) {
                drops.entry(*site).or_insert_with(|| (ErrorCode::DroppedBadData, cause.clone()));
            }
        }
        let delayed_count = reports().filter(|progress| !progress.leases.are_others_responsive()).count();
        self.is_delay_common = 2 * delayed_count > reports().count();

        let review = rows::Review { round, aggregators, limits, clock, elapsed_ms };
        let rows: BTreeMap<SiteId, Row> = review.collect_rows(&self.records, &self.columns);
        self.awaited_sites = rows.keys().copied().collect();
        self.records.values_mut().for_each(|record| record.silent_ms = None);
        let mut decisions = SiteDecisions::default();
        for (&site, row) in &rows {
            let record = self.records.get_mut(&site).expect("each row has a record");
            record.silent_ms = Some(row.silent_ms);
            let lag_ms = self.lag_ms.entry(site).or_default();
            *lag_ms = row.lag_ms.max(*lag_ms);
            if let Some(cause) = review.find_expiry(record, row) {
                drops.entry(site).or_insert(cause);
            }
            if review.is_suspect(record, row) {
                decisions.suspects.push(site);
            }
        }
        let blocked_indexes: Vec<_> = rows
            .iter()
            .filter(|(site, _)| !drops.contains_key(site))
            .filter_map(|(_, row)| row.blocked_index)
            .collect();
        for index in blocked_indexes {
            aggregators.mark_unreachable(index, "a site that is slow only on the path to it has missed the deadline");
        }
        for (site, (code, cause)) in drops {
            let message = format!("site {site} was dropped from round {}: {cause}", round.shape.round);
            decisions.drops.push((site, Error::new(code, message)));
        }
        decisions
    }
}
