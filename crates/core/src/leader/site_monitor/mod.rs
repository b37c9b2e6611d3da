//! Decides which sites are dropped and which aggregators are unreachable, from the aggregators' waits (`core::site_waits`)
//! and the sites' heartbeats.

mod common_cause;
mod deadline;
mod probes;
mod reachability;
mod silence;
mod stragglers;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use self::common_cause::RecentReturns;
use self::deadline::LaggingSites;
pub(super) use self::probes::Probe;
use self::probes::ProbeResults;
use self::stragglers::Delays;
use super::aggregators::{AggregatorIndex, Aggregators};
use super::clock::Clock;
use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode};
use crate::ids::{SiteId, UnixMillis};
use crate::protocol::control::LONG_POLL_MS;
use crate::protocol::report::{RoundProgress, SiteReport, SiteWait, WaitReport};
use crate::protocol::view::SiteOutcome;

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

/// Raises a `site_timeout` within which a live site may be unable to reconnect.
pub(super) fn compute_site_timeout_ms(state: &ClusterState, aggregators: &Aggregators) -> u64 {
    let reconnection_ms = aggregators.iterate_meters().map(|(_, progress)| progress.wait_report.reconnection_ms).max();
    reconnection_ms.unwrap_or(0).max(state.settings.site_timeout_ms)
}

pub(super) struct Limits {
    pub site_timeout_ms: u64,
    /// The setting, which `compute_site_timeout_ms` has not raised.
    pub configured_timeout_ms: u64,
    pub deadline_at_ms: UnixMillis,
    /// The longest time between two heartbeats of a site whose calls are not delayed.
    pub poll_ms: u64,
    /// The size of one site's update.
    pub update_bytes: u64,
}

/// A reason code, and the rest of the sentence "site N was dropped:".
type DropCause = (ErrorCode, String);

/// What the leader knows about an uploading site.
#[derive(Default)]
struct SiteRecord {
    /// `None` until the site has found this leader.
    heartbeat_at: Option<u64>,
    /// Since when its heartbeat has been overdue.
    missing_since: Option<u64>,
    /// When it last sent a payload to any aggregator.
    progressed_at: u64,
    bytes_sent: u64,
    /// The lowest `SiteReport::min_upload_ms`: a restart with a lower limit does not undo what was sent before it.
    min_upload_ms: Option<u64>,
    /// Since when it has reported each aggregator as unreachable, or its bytes for that one have been lost.
    unreachable_since: BTreeMap<AggregatorIndex, u64>,
    /// Those of them with which it does exchange small messages.
    lossy_aggregators: BTreeSet<AggregatorIndex>,
    /// The aggregators that have been excluded in this round while they were among those.
    excluded_aggregators: BTreeSet<AggregatorIndex>,
    /// It has reached an aggregator since the last of those failures began, so they are not due to its own network.
    has_reached_other: bool,
    /// The aggregators that have long waited for it on an open connection, while it has sent nothing further.
    stalled_aggregators: Vec<AggregatorIndex>,
    /// In this round it has taken far longer than the median site, at most owners at once or while others were faster.
    is_straggler: bool,
    /// Its heartbeat is overdue, but an aggregator receives its payloads or pongs.
    is_responsive: bool,
    /// The time since the leader or any aggregator last received from it, as far as it counts toward the timeout.
    absent_ms: u64,
    /// The same for the time without progress while an aggregator waits for it.
    silent_ms: u64,
    /// `SiteReport::pending_read_ms`, or 0 if the same heartbeat reported progress.
    pending_read_ms: u64,
    /// The part of that time that counts toward the timeout.
    blocked_ms: u64,
    /// The time for which it has reached no aggregator while other sites did.
    isolated_ms: u64,
}

impl SiteRecord {
    fn reset_timeouts(&mut self) {
        (self.absent_ms, self.silent_ms, self.blocked_ms, self.isolated_ms) = (0, 0, 0, 0);
    }

    fn is_present(&self, limits: &Limits, now: u64) -> bool {
        self.heartbeat_at.is_some_and(|at| now - at < limits.poll_ms + LONG_POLL_MS)
    }
}

/// One aggregator's wait for a site.
#[derive(Clone, Copy)]
struct Observation<'a> {
    aggregator: AggregatorIndex,
    report: &'a WaitReport,
    wait: &'a SiteWait,
}

/// The inputs of one evaluation of all sites.
struct Review<'a> {
    round: &'a Round,
    aggregators: &'a Aggregators,
    limits: &'a Limits,
    clock: &'a Clock,
    observations: BTreeMap<SiteId, Vec<Observation<'a>>>,
    /// The aggregators that will be excluded if they stay unreachable.
    suspected_aggregators: BTreeSet<AggregatorIndex>,
    /// The result of `SiteMonitor::review_probes`.
    is_cluster_reachable: bool,
    /// The union of the reports' `responsive_ranges`, in ID order.
    responsive_ranges: OnceCell<Vec<(SiteId, SiteId)>>,
    /// The mean `RoundProgress::share_bytes` of the working owners.
    mean_share_bytes: OnceCell<f64>,
}

impl<'a> Review<'a> {
    fn has_deadline_passed(&self) -> bool {
        self.clock.get_wall_time() >= self.limits.deadline_at_ms
    }

    /// Returns whether the site reaches no aggregator, although the others do.
    fn is_site_partitioned(&self, record: &SiteRecord) -> bool {
        self.is_cluster_reachable && record.is_isolated()
    }

    fn get_observations(&self, site: SiteId) -> &[Observation<'a>] {
        self.observations.get(&site).map_or(&[], Vec::as_slice)
    }
}

/// Leaves out the owners that may have stopped.
fn iterate_current_reports(
    aggregators: &Aggregators,
    now: u64,
) -> impl Iterator<Item = (AggregatorIndex, &RoundProgress)> {
    let owners = aggregators.iterate_entries().filter(move |(_, entry)| !entry.is_report_late(now));
    owners.filter_map(|(index, entry)| Some((index, entry.get_active_progress()?)))
}

fn collect_observations(aggregators: &Aggregators, now: u64) -> BTreeMap<SiteId, Vec<Observation<'_>>> {
    let mut observations: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (aggregator, RoundProgress { wait_report: report, .. }) in iterate_current_reports(aggregators, now) {
        for wait in report.waits.iter().filter(|wait| aggregators[aggregator].is_target_of(wait.site)) {
            observations.entry(wait.site).or_default().push(Observation { aggregator, report, wait });
        }
    }
    observations
}

#[derive(Default)]
pub(super) struct SiteMonitor {
    reviewed_at: u64,
    /// When an aggregator that many sites or peers could not reach was last receiving at a normal rate.
    congested_at: u64,
    records: BTreeMap<SiteId, SiteRecord>,
    probe_results: Option<ProbeResults>,
    recent_returns: RecentReturns,
    /// The site timeout that `recent_returns` justify.
    min_timeout_ms: u64,
    lagging_sites: LaggingSites,
    delays: Delays,
    /// The sites that delay a pass now.
    pub awaited_sites: Vec<SiteId>,
    /// The sites from which needed bytes have stopped arriving.
    pub suspects: Vec<SiteId>,
    /// The sites that are so slow that the round will not wait for them, in ID order.
    pub expected_drops: Vec<SiteId>,
    /// The cluster may be why sites are missing, so the site timeout is prolonged.
    pub is_delay_common: bool,
    /// A suspect's read of its update hangs, so all sites should test theirs.
    pub is_any_read_awaited: bool,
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
            record.heartbeat_at = None;
            record.reset_timeouts();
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
        record.pending_read_ms = if record.bytes_sent == report.bytes_sent { report.pending_read_ms } else { 0 };
        record.blocked_ms = record.blocked_ms.min(record.pending_read_ms);
        record.bytes_sent = report.bytes_sent;
        // Before its first block, a site does not know how much narrowing and compression remove.
        if report.bytes_sent > 0 {
            record.min_upload_ms = Some(record.min_upload_ms.unwrap_or(u64::MAX).min(report.min_upload_ms));
        }
        record.record_paths(report, aggregators, now);
        (record.heartbeat_at, record.absent_ms, record.is_responsive) = (Some(now), 0, false);
        self.record_probe_result(site, report, now);
    }

    /// Advances the timeouts, excludes the unreachable aggregators and selects the sites to drop.
    pub fn evaluate_sites(
        &mut self,
        round: &Round,
        aggregators: &mut Aggregators,
        limits: &Limits,
        clock: &Clock,
    ) -> Vec<(SiteId, Error)> {
        if self.records.len() + (round.accepted_count + round.dropped_count) as usize != round.members.len() {
            self.records.retain(|&site, _| round.get_site_outcome(site) == SiteOutcome::Uploading);
        }
        let suspected_aggregators = reachability::exclude_unreachable_aggregators(
            &self.records,
            &mut self.congested_at,
            aggregators,
            limits,
            clock.get_now(),
        );
        let observations = collect_observations(aggregators, clock.get_now());
        let mut review = Review {
            round,
            aggregators,
            limits,
            clock,
            observations,
            suspected_aggregators,
            is_cluster_reachable: false,
            responsive_ranges: OnceCell::new(),
            mean_share_bytes: OnceCell::new(),
        };
        review.is_cluster_reachable = self.review_probes(&review);
        self.advance_timeouts(&review);
        self.record_stragglers(&review);
        self.record_lagging_sites(&review);
        self.expected_drops = self.list_expected_drops(&review);

        let mut causes = BTreeMap::new();
        if aggregators.can_replicate() {
            causes = self.collect_late_sites(&review);
        }
        causes.extend(self.collect_timeouts(&review));
        let faults = iterate_current_reports(aggregators, clock.get_now()).flat_map(|(_, progress)| &progress.faults);
        for (site, cause) in faults.filter(|(site, _)| self.records.contains_key(site)) {
            causes.insert(*site, (ErrorCode::DroppedBadData, cause.clone()));
        }
        let build_error = |(site, (code, cause)): (SiteId, DropCause)| {
            (site, Error::new(code, format!("site {site} was dropped from round {}: {cause}", round.shape.round)))
        };
        let drops: Vec<_> = causes.into_iter().map(build_error).collect();
        if let Some((site, error)) = drops.first() {
            let (SiteRecord { absent_ms, silent_ms, .. }, count) = (&self.records[site], drops.len());
            aggregators
                .log_messages
                .push(format!("{error}; absent_ms={absent_ms} silent_ms={silent_ms} drop_count={count}"));
        }
        self.mark_saturated_aggregators(aggregators);
        let suspects = self.records.iter().filter(|(_, record)| record.is_suspect());
        self.is_any_read_awaited = suspects.clone().any(|(_, record)| record.is_blocked());
        self.suspects = suspects.map(|(&site, _)| site).collect();
        drops
    }
}
