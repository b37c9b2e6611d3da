//! Decides which sites are dropped and which aggregators are unreachable, from the aggregators' clocks (`core::lease`)
//! and the sites' heartbeats.

mod deadline;
mod reachability;
mod silence;

use std::collections::{BTreeMap, BTreeSet};

use super::aggregators::{AggregatorIndex, Aggregators};
use super::clock::Clock;
use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode};
use crate::ids::{SiteId, UnixMillis};
use crate::protocol::control::LONG_POLL_MS;
use crate::protocol::report::{LeaseReport, MIN_REPORTED_WAIT_MS, SiteReport, SiteWait};
use crate::protocol::view::{SiteOutcome, Straggler};

/// The failures of fewer than one in this many sites count as their own.
const FEW_SITES_DIVISOR: usize = 4;
/// Each poll costs the leader about the same CPU time, so polls grow longer to stay at this rate,
const POLLS_PER_SECOND: u64 = 1000;
/// as long as this many heartbeats fit in `site_timeout`.
const MIN_POLLS_PER_TIMEOUT: u64 = 6;

/// Returns for how long the leader holds the polls of sites, which are also their heartbeats.
pub fn compute_site_poll_ms(state: &ClusterState) -> u64 {
    let poll_ms = state.sites.len() as u64 * 1000 / POLLS_PER_SECOND;
    poll_ms.min(state.settings.site_timeout_ms / MIN_POLLS_PER_TIMEOUT).max(LONG_POLL_MS)
}

pub(super) struct Limits {
    pub site_timeout_ms: u64,
    pub deadline_at_ms: UnixMillis,
    /// The longest time between two heartbeats of a site whose calls are not delayed.
    pub poll_ms: u64,
}

#[derive(Default)]
pub(super) struct SiteDecisions {
    /// The sites from which needed bytes have stopped arriving.
    pub suspects: Vec<SiteId>,
    pub drops: Vec<(SiteId, Error)>,
}

/// A reason code, and the rest of the sentence "site N was dropped:".
type DropCause = (ErrorCode, String);

/// What the leader knows about an uploading site.
#[derive(Default)]
struct SiteRecord {
    /// `None` until the site has found this leader.
    heartbeat_at: Option<u64>,
    /// When `bytes_sent` last changed.
    progressed_at: u64,
    bytes_sent: u64,
    reachable_count: u32,
    /// The lowest `SiteReport::min_upload_ms`: a restart with a lower limit does not undo what was sent before it.
    min_upload_ms: Option<u64>,
    /// Since when it has reported each aggregator as unreachable.
    unreachable_since: BTreeMap<AggregatorIndex, u64>,
    /// The time since its next heartbeat was due, as far as it counts toward the timeout.
    absent_ms: u64,
    /// The same for the time without progress while an aggregator waits for it.
    silent_ms: u64,
}

impl SiteRecord {
    fn is_present(&self, limits: &Limits, now: u64) -> bool {
        self.heartbeat_at.is_some_and(|at| now - at < limits.poll_ms + LONG_POLL_MS)
    }
}

/// One aggregator's wait for a site.
struct Observation<'a> {
    aggregator: AggregatorIndex,
    report: &'a LeaseReport,
    wait: &'a SiteWait,
}

/// The inputs of one evaluation of all sites.
struct Review<'a> {
    round: &'a Round,
    aggregators: &'a Aggregators,
    limits: &'a Limits,
    clock: &'a Clock,
    /// The current reports of the working owners.
    reports: Vec<(AggregatorIndex, &'a LeaseReport)>,
    /// The aggregators that will be excluded if they stay unreachable.
    suspected_aggregators: BTreeSet<AggregatorIndex>,
}

impl<'a> Review<'a> {
    fn has_deadline_passed(&self) -> bool {
        self.clock.get_wall_time() >= self.limits.deadline_at_ms
    }

    fn collect_observations(&self) -> BTreeMap<SiteId, Vec<Observation<'a>>> {
        let mut observations: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &(aggregator, report) in &self.reports {
            for wait in report.waits.iter().filter(|wait| self.aggregators[aggregator].is_target_of(wait.site)) {
                observations.entry(wait.site).or_default().push(Observation { aggregator, report, wait });
            }
        }
        observations
    }
}

#[derive(Default)]
pub(super) struct SiteMonitor {
    reviewed_at: u64,
    records: BTreeMap<SiteId, SiteRecord>,
    /// For how long each site has delayed the round.
    lag_ms: BTreeMap<SiteId, u64>,
    /// The sites that delay a pass now.
    pub awaited_sites: Vec<SiteId>,
    /// So many sites are missing at once that the site timeout is prolonged.
    pub is_delay_common: bool,
}

impl SiteMonitor {
    pub fn new(round: &Round, now: u64) -> Self {
        let records = round.iterate_uploading_sites().map(|site| (site, SiteRecord::default())).collect();
        Self { reviewed_at: now, records, ..Self::default() }
    }

    /// After an outage the sites must find the leader again.
    pub fn restart_timeouts(&mut self, now: u64) {
        self.reviewed_at = now;
        for record in self.records.values_mut() {
            (record.heartbeat_at, record.absent_ms, record.silent_ms) = (None, 0, 0);
        }
    }

    pub fn record_offer(&mut self, site: SiteId, now: u64) {
        self.records.entry(site).or_default().heartbeat_at = Some(now);
    }

    pub fn record_heartbeat(&mut self, site: SiteId, report: &SiteReport, aggregators: &Aggregators, now: u64) {
        let record = self.records.entry(site).or_default();
        if record.bytes_sent != report.bytes_sent {
            record.progressed_at = now;
        }
        (record.bytes_sent, record.reachable_count) = (report.bytes_sent, report.reachable_count);
        record.min_upload_ms = Some(record.min_upload_ms.unwrap_or(u64::MAX).min(report.min_upload_ms));
        let indexes = report.unreachable.iter().filter_map(|name| aggregators.find_index(name));
        record.unreachable_since =
            indexes.map(|index| (index, *record.unreachable_since.get(&index).unwrap_or(&now))).collect();
        (record.heartbeat_at, record.absent_ms) = (Some(now), 0);
    }

    /// Returns the `count` sites that delayed the round longest.
    pub fn list_stragglers(&self, count: usize) -> Vec<Straggler> {
        let mut stragglers: Vec<_> = self.lag_ms.iter().map(|(&site, &lag_ms)| Straggler { site, lag_ms }).collect();
        stragglers.sort_by_key(|straggler| std::cmp::Reverse(straggler.lag_ms));
        stragglers.truncate(count);
        stragglers
    }

    /// Advances the timeouts, excludes the unreachable aggregators and selects the sites to drop.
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
        let suspected_aggregators =
            reachability::exclude_unreachable_aggregators(&self.records, aggregators, limits, now);
        let owners = aggregators.iterate_entries().filter(|(_, entry)| !entry.is_report_late(now));
        let progresses = owners.filter_map(|(index, entry)| Some((index, entry.get_active_progress()?)));
        let reports = progresses.clone().map(|(index, progress)| (index, &progress.leases)).collect();
        let review = Review { round, aggregators, limits, clock, reports, suspected_aggregators };

        let mut drops: BTreeMap<SiteId, DropCause> = BTreeMap::new();
        for (site, cause) in progresses.flat_map(|(_, progress)| &progress.faults) {
            drops.entry(*site).or_insert_with(|| (ErrorCode::DroppedBadData, cause.clone()));
        }
        let timeout_factor = review.compute_cluster_factor(&self.records);
        self.is_delay_common = timeout_factor > 1;
        self.awaited_sites.clear();
        let (observations, can_accept) = (review.collect_observations(), aggregators.can_replicate());
        let (mut suspects, mut provisional_drops) = (Vec::new(), BTreeMap::new());
        for (&site, record) in &mut self.records {
            let observations = observations.get(&site).map_or(&[][..], Vec::as_slice);
            review.advance_timeouts(record, observations, elapsed_ms, timeout_factor);
            if !can_accept {
                (record.absent_ms, record.silent_ms) = (0, 0);
            }
            let Some(lag_ms) = observations.iter().map(|o| o.wait.get_lag_ms().max(record.silent_ms)).max() else {
                continue;
            };
            if lag_ms >= MIN_REPORTED_WAIT_MS {
                self.awaited_sites.push(site);
                self.lag_ms.entry(site).and_modify(|longest| *longest = lag_ms.max(*longest)).or_insert(lag_ms);
            }
            suspects.extend(record.is_suspect().then_some(site));
            if let Some(cause) = review.find_timeout(record, observations) {
                drops.entry(site).or_insert(cause);
            }
        }
        for (&site, record) in self.records.iter().filter(|_| can_accept) {
            let observations = observations.get(&site).map_or(&[][..], Vec::as_slice);
            match review.check_deadline(site, record, observations, self.is_delay_common) {
                Some(deadline::Violation::Definite(cause)) => _ = drops.entry(site).or_insert(cause),
                Some(deadline::Violation::Provisional(cause)) => _ = provisional_drops.insert(site, cause),
                None => {}
            }
        }
        // Once no other site competes for the links, the late sites' rates are their own.
        let is_late =
            |wait: &&SiteWait| provisional_drops.contains_key(&wait.site) || suspects.binary_search(&wait.site).is_ok();
        let has_only_late_sites =
            |report: &LeaseReport| report.waits.iter().filter(is_late).count() >= report.owing_count as usize;
        if !provisional_drops.is_empty() && review.reports.iter().all(|(_, report)| has_only_late_sites(report)) {
            drops = provisional_drops.into_iter().chain(drops).collect();
        }

        let build_error = |(site, (code, cause)): (SiteId, DropCause)| {
            (site, Error::new(code, format!("site {site} was dropped from round {}: {cause}", round.shape.round)))
        };
        let drops: Vec<_> =
            drops.into_iter().filter(|(site, _)| self.records.contains_key(site)).map(build_error).collect();
        if let Some((site, error)) = drops.first() {
            let SiteRecord { absent_ms, silent_ms, .. } = self.records[site];
            aggregators.log_messages.push(format!(
                "{error}; absent_ms={absent_ms} silent_ms={silent_ms} timeout_factor={timeout_factor} drop_count={}",
                drops.len()
            ));
        }
        SiteDecisions { suspects, drops }
    }
}
