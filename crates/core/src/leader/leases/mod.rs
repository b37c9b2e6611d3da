//! The progress leases, from which suspects, drops and unreachable aggregators follow.
//!
//! Each pair of a site and an aggregator has a lease that progress renews. There is one rule: **a delay counts against a
//! site only on evidence that its observer could have received more**. For a silence, the evidence is that the other
//! sites are heard; without it the silence counts at a fraction. For a low rate, the evidence is a probe.
//! An expired row drops the site, and an expired column moves the aggregator's slices.

mod columns;
mod probe;
mod rows;

use std::collections::BTreeMap;

use self::columns::Columns;
use self::probe::{ProbeInputs, Prober, Verdict};
use self::rows::{MIN_ABSENT_TIMEOUT_MS, Review, Row};
use super::aggregators::{AggregatorIndex, Aggregators};
use super::clock::Clock;
use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode};
use crate::ids::{SiteId, UnixMillis};
use crate::lease::{COMMON_DELAY_FACTOR, are_others_responsive};
use crate::protocol::control::LONG_POLL_MS;
use crate::protocol::probe::ProbeStep;
use crate::protocol::report::{MIN_REPORTED_WAIT_MS, RoundProgress, SiteReport};
use crate::protocol::view::{SiteOutcome, Straggler};

/// The failures of up to one in this many sites may be their own.
const FEW_SITES_DIVISOR: usize = 4;
/// Each this many further missing sites add one timeout to the leases.
const SITES_PER_TIMEOUT: usize = 16;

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

/// Returns how many times longer the leases of an observer last. The more sites are missing at once, the less probable
/// it is that each has failed, and the longer their return takes.
fn compute_delay_factor(responsive_count: usize, expected_count: usize, has_deadline_passed: bool) -> u64 {
    let surplus_count = expected_count.saturating_sub(responsive_count + expected_count / FEW_SITES_DIVISOR);
    let min_factor = if are_others_responsive(responsive_count, expected_count) { 1 } else { COMMON_DELAY_FACTOR };
    u64::from(min_factor).max(if has_deadline_passed { 0 } else { (surplus_count / SITES_PER_TIMEOUT) as u64 })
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
    /// The charged time since its next heartbeat was due.
    absent_ms: u64,
    /// The charged time without progress. `None` while no aggregator waits for the site.
    silent_ms: Option<u64>,
    /// The charged time with neither a heartbeat nor progress, and the sum of the earlier such times.
    pause_ms: u64,
    ended_pauses_ms: u64,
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
    prober: Prober,
    /// That of missed heartbeats, as of the last review.
    delay_factor: u64,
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
            prober: Prober::default(),
            delay_factor: COMMON_DELAY_FACTOR.into(),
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
        record.ended_pauses_ms += std::mem::take(&mut record.pause_ms);
    }

    pub fn is_probing(&self) -> bool {
        self.prober.get_step_id().is_some()
    }

    pub fn build_probe_step(&self, index: AggregatorIndex) -> Option<ProbeStep> {
        self.prober.build_step(index)
    }

    /// Returns the `count` sites that held up the round longest.
    pub fn list_stragglers(&self, count: usize) -> Vec<Straggler> {
        let mut stragglers: Vec<_> = self.lag_ms.iter().map(|(&site, &lag_ms)| Straggler { site, lag_ms }).collect();
        stragglers.sort_by_key(|straggler| std::cmp::Reverse(straggler.lag_ms));
        stragglers.truncate(count);
        stragglers
    }

    /// Missed heartbeats count in full only while the leader and the median aggregator receive from the other sites.
    fn charge_absences(&mut self, aggregators: &Aggregators, limits: &Limits, clock: &Clock, elapsed_ms: u64) {
        let (now, has_deadline_passed) = (clock.get_now(), clock.get_wall_time() >= limits.deadline_at_ms);
        let compute_factor =
            |heard_count, expected_count| compute_delay_factor(heard_count, expected_count, has_deadline_passed);
        let median_factor = aggregators.compute_median(|_, RoundProgress { leases, .. }| {
            Some(compute_factor(leases.heard_count as usize, leases.expected_count as usize) as f64)
        });
        let leader_factor = compute_factor(self.count_present_sites(limits, now), self.records.len());
        let factor = leader_factor.max(median_factor.unwrap_or(1.0) as u64);
        // A common delay shows only once the others' heartbeats are overdue, and has been charged in full until then.
        let has_common_delay_begun = std::mem::replace(&mut self.delay_factor, factor) == 1 && factor > 1;
        let refund_ms = if has_common_delay_begun { limits.poll_ms + LONG_POLL_MS } else { 0 };
        // While the leader holds a site's poll, no heartbeat is due.
        let is_due = |record: &&mut SiteRecord| record.heartbeat_at.is_none_or(|at| now - at > limits.poll_ms);
        for record in self.records.values_mut().filter(is_due) {
            record.absent_ms = record.absent_ms.saturating_sub(refund_ms) + elapsed_ms / factor;
        }
    }

    fn count_present_sites(&self, limits: &Limits, now: u64) -> usize {
        self.records.values().filter(|record| record.is_present(limits, now)).count()
    }

    fn describe_evidence(&self, review: &Review, site: SiteId, row: &Row, drop_count: usize) -> String {
        let (record, now) = (&self.records[&site], review.clock.get_now());
        let heartbeat_age_ms = record.heartbeat_at.map_or("none".into(), |at| (now - at).to_string());
        format!(
            "dropping site {site} and {} more: heartbeat_age_ms={heartbeat_age_ms} charged_absence_ms={} silence_ms={} \
             charged_silence_ms={} present_sites={}/{}",
            drop_count - 1,
            record.absent_ms,
            row.observed_silent_ms,
            row.silent_ms,
            self.count_present_sites(review.limits, now),
            self.records.len(),
        )
    }

    /// Returns the verdicts of a probe that has just ended.
    fn advance_probe(&mut self, review: &Review, rows: &BTreeMap<SiteId, Row>) -> Option<Vec<(SiteId, Verdict)>> {
        // The timeout judges a site that has paused.
        let sending = rows.iter().filter(|(site, _)| self.records[site].pause_ms == 0);
        let mut late_sites: Vec<_> = sending.filter_map(|(&site, row)| Some((row.late_upload_ms?, site))).collect();
        late_sites.sort_unstable();
        self.prober.advance_probe(&ProbeInputs {
            aggregators: review.aggregators,
            late_sites: late_sites.into_iter().rev().map(|(_, site)| site).collect(),
            present_count: self.count_present_sites(review.limits, review.clock.get_now()),
            get_limit_ms: &|site| self.records.get(&site).map(|record| review.get_limit_ms(record)),
            timeout_ms: review.get_timeout_ms(),
            deadline_at_ms: review.limits.deadline_at_ms,
            now_ms: review.clock.get_wall_time(),
        })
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
        self.charge_absences(aggregators, limits, clock, elapsed_ms);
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

        let review = Review { round, aggregators, limits, clock, elapsed_ms, leader_delay_factor: self.delay_factor };
        let mut rows: BTreeMap<SiteId, Row> = review.collect_rows(&self.records, &self.columns);
        self.awaited_sites.clear();
        self.records.values_mut().for_each(|record| record.silent_ms = None);
        let mut decisions = SiteDecisions::default();
        for (&site, row) in &rows {
            let record = self.records.get_mut(&site).expect("each row has a record");
            record.silent_ms = Some(row.silent_ms);
            record.pause_ms = if record.absent_ms < MIN_ABSENT_TIMEOUT_MS {
                0
            } else {
                row.silent_ms.min(record.absent_ms + limits.poll_ms)
            };
            if row.lag_ms.max(row.observed_silent_ms) >= MIN_REPORTED_WAIT_MS {
                self.awaited_sites.push(site);
                let lag_ms = self.lag_ms.entry(site).or_default();
                *lag_ms = row.lag_ms.max(*lag_ms);
            }
            if let Some(cause) = review.find_expiry(record, row) {
                drops.entry(site).or_insert(cause);
            }
            if review.is_suspect(record, row) {
                decisions.suspects.push(site);
            }
        }
        let expired = rows.iter().find(|(site, _)| drops.contains_key(site));
        let drop_message = expired.map(|(&site, row)| self.describe_evidence(&review, site, row, drops.len()));
        rows.retain(|site, _| !drops.contains_key(site));
        let step_id = self.prober.get_step_id();
        let verdicts = self.advance_probe(&review, &rows);
        let mut slow_indexes = Vec::new();
        for &(site, verdict) in verdicts.iter().flatten() {
            match verdict {
                Verdict::SlowSite => _ = drops.insert(site, review.describe_slow_drop(&self.records[&site])),
                Verdict::SlowPath(index) if review.get_overtime_ms().is_some() => slow_indexes.push(index),
                Verdict::SlowPath(_) => {}
            }
        }
        for index in slow_indexes {
            aggregators.mark_unreachable(index, "a site that is slow only on the path to it has missed the deadline");
        }
        aggregators.log_messages.extend(drop_message);
        aggregators.log_messages.extend(verdicts.map(|verdicts| {
            format!("a probe has ended: {} late sites are limited by their own paths", verdicts.len())
        }));
        if self.prober.get_step_id() != step_id {
            aggregators.mark_all_assignments_changed();
        }
        for (site, (code, cause)) in drops {
            let message = format!("site {site} was dropped from round {}: {cause}", round.shape.round);
            decisions.drops.push((site, Error::new(code, message)));
        }
        decisions
    }
}
