//! Decides which sites are suspects and which are dropped.
//!
//! A site is evaluated only on what this leader observed while the site had been told to connect to a working
//! aggregator. Time without a leader, and time behind other sites, never counts against it.

mod reachability;

use std::collections::{BTreeMap, BTreeSet};

use super::aggregators::{AggregatorIndex, Aggregators};
use super::clock::Clock;
use crate::cluster::Round;
use crate::error::{Error, ErrorCode};
use crate::geometry::MIN_BLOCK_BYTES;
use crate::ids::{SiteId, UnixMillis};
use crate::protocol::control::LONG_POLL_MS;
use crate::protocol::report::{SiteReport, SiteWait};
use crate::protocol::view::{SiteOutcome, Straggler};

/// A running site sends a heartbeat within this time.
const HEARTBEAT_TIMEOUT_MS: u64 = 2 * LONG_POLL_MS;
/// The least `site_timeout` for a site without heartbeats. A healthy site loses a few seconds to each lost poll.
const MIN_ABSENT_SITE_TIMEOUT_MS: u64 = 5000;
/// The least one for a site whose heartbeat arrives, so that it can report an unreachable aggregator first, and for a
/// site that has yet to find this leader.
const MIN_PRESENT_SITE_TIMEOUT_MS: u64 = 10_000;
/// A site is a suspect after `site_timeout` divided by this, and at least `MIN_SUSPECT_MS`.
const SUSPECT_DIVISOR: u64 = 4;
const MIN_SUSPECT_MS: u64 = 500;
/// Before the deadline, a site is dropped only if it needs this many times the time that it has.
const SLOW_MARGIN: f64 = 1.5;
/// After the deadline, this much lag is enough to evaluate a site's rate.
const MIN_OVERDUE_LAG_MS: u64 = 250;
/// Unlike a broken path, an overload shows in this many sites whose complaints resolve by themselves, or
/// which send heartbeats but no bytes.
const MIN_OVERLOAD_SITE_COUNT: usize = 16;
/// An overload delays a site that is connected and holds credit for less than this many timeouts.
const MAX_OVERLOAD_TIMEOUT_COUNT: u64 = 4;
/// Older waits describe an aggregator that may have stopped.
const MAX_REPORT_AGE_MS: u64 = 1000;

/// Returns the silence after which a site is a suspect.
pub fn compute_suspect_ms(site_timeout_ms: u64) -> u64 {
    (site_timeout_ms / SUSPECT_DIVISOR).max(MIN_SUSPECT_MS)
}

/// Returns the time without a heartbeat after which a suspect is dropped.
pub fn compute_absence_timeout_ms(site_timeout_ms: u64) -> u64 {
    site_timeout_ms.max(MIN_ABSENT_SITE_TIMEOUT_MS)
}

pub(super) struct Limits {
    now: u64,
    site_timeout_ms: u64,
    deadline_at_ms: UnixMillis,
    is_past_deadline: bool,
}

impl Limits {
    pub fn new(site_timeout_ms: u64, deadline_at_ms: UnixMillis, clock: &Clock) -> Self {
        let is_past_deadline = clock.get_wall_time() >= deadline_at_ms;
        Self { now: clock.get_now(), site_timeout_ms, deadline_at_ms, is_past_deadline }
    }

    fn get_suspect_ms(&self) -> u64 {
        compute_suspect_ms(self.site_timeout_ms)
    }

    fn get_present_timeout_ms(&self) -> u64 {
        self.site_timeout_ms.max(MIN_PRESENT_SITE_TIMEOUT_MS)
    }
}

#[derive(Default)]
pub(super) struct SiteDecisions {
    pub suspects: Vec<SiteId>,
    pub drops: Vec<(SiteId, Error)>,
}

#[derive(Default)]
struct SiteRecord {
    /// `None` when the offer preceded this leader.
    offered_at_ms: Option<UnixMillis>,
    heartbeat_at: u64,
    /// When `bytes_sent` last changed, or the site reached more aggregators than ever before.
    progressed_at: u64,
    peak_reachable_count: u32,
    /// When it last stopped reporting an aggregator as unreachable that is still its target.
    recovered_at: Option<u64>,
    report: SiteReport,
    lag_ms: u64,
}

/// One aggregator's counters for one site when this leader first saw it wait.
#[derive(Clone, Copy)]
struct Baseline {
    observed_at: u64,
    lag_ms: u64,
    delivered_bytes: u64,
}

/// All aggregators' current waits for one site.
#[derive(Default)]
struct Evidence {
    silent_ms: u64,
    /// The aggregator that has waited for `silent_ms`.
    waiter: Option<AggregatorIndex>,
    /// How long it has held credit on an open connection and sent nothing to anyone. An overload does not restart this.
    hung_ms: u64,
    /// The highest lag, without the current silence.
    active_lag_ms: u64,
    lag_ms: u64,
    /// The sum of lag times share. Divided by `delivered_bytes`, it is the time that a whole update needs.
    weighted_lag: f64,
    delivered_bytes: u64,
}

pub(super) struct SiteMonitor {
    timers_started_at: u64,
    records: BTreeMap<SiteId, SiteRecord>,
    baselines: BTreeMap<SiteId, BTreeMap<AggregatorIndex, Baseline>>,
    complaints_since: BTreeMap<AggregatorIndex, u64>,
    /// Those of them that none of their targets reached at some time since then.
    unwitnessed_aggregators: BTreeSet<AggregatorIndex>,
    exchange_count: u32,
    /// The sites that hold up a pass now.
    pub awaited_sites: Vec<SiteId>,
    /// Most sites that have targets reach none of them.
    pub is_network_down: bool,
    /// When many sites were last suspects at once although their heartbeats arrived.
    mass_silence_at: Option<u64>,
    /// Many sites have recently had long delays that are probably not their own fault.
    pub is_overloaded: bool,
}

impl SiteMonitor {
    pub fn new(now: u64) -> Self {
        Self {
            timers_started_at: now,
            records: BTreeMap::new(),
            baselines: BTreeMap::new(),
            complaints_since: BTreeMap::new(),
            unwitnessed_aggregators: BTreeSet::new(),
            exchange_count: 0,
            awaited_sites: Vec::new(),
            is_network_down: false,
            mass_silence_at: None,
            is_overloaded: false,
        }
    }

    pub fn restart_timers(&mut self, now: u64) {
        self.timers_started_at = now;
        self.baselines.clear();
    }

    pub fn record_offer(&mut self, site: SiteId, clock: &Clock) {
        let record = self.records.entry(site).or_default();
        (record.offered_at_ms, record.heartbeat_at) = (Some(clock.get_wall_time()), clock.get_now());
    }

    pub fn record_heartbeat(&mut self, site: SiteId, report: &SiteReport, now: u64) {
        let record = self.records.entry(site).or_default();
        if record.report.bytes_sent != report.bytes_sent || report.reachable_count > record.peak_reachable_count {
            record.progressed_at = now;
        }
        record.peak_reachable_count = record.peak_reachable_count.max(report.reachable_count);
        let count_targets = |report: &SiteReport| report.reachable_count as usize + report.unreachable.len();
        if count_targets(report) >= count_targets(&record.report)
            && record.report.unreachable.iter().any(|name| report.unreachable.binary_search(name).is_err())
        {
            record.recovered_at = Some(now);
        }
        record.heartbeat_at = now;
        record.report.clone_from(report);
    }

    /// Returns the `count` sites that held up the round longest.
    pub fn list_stragglers(&self, count: usize) -> Vec<Straggler> {
        let lagging = self.records.iter().filter(|(_, record)| record.lag_ms > 0);
        let mut stragglers: Vec<_> = lagging.map(|(&site, record)| Straggler { site, lag_ms: record.lag_ms }).collect();
        stragglers.sort_by_key(|straggler| std::cmp::Reverse(straggler.lag_ms));
        stragglers.truncate(count);
        stragglers
    }

    pub fn evaluate_sites(&mut self, round: &Round, aggregators: &mut Aggregators, limits: &Limits) -> SiteDecisions {
        let is_uploading = |site| round.get_site_outcome(site) == SiteOutcome::Uploading;
        self.check_reachability(round, aggregators, limits.now);
        // Without two failure domains no site can be accepted, and an unreachable aggregator cannot be replaced.
        let is_cluster_down = !aggregators.can_replicate();
        let is_common_fault = self.is_network_down || self.is_overloaded;
        if is_cluster_down || (is_common_fault && !limits.is_past_deadline) {
            self.restart_timers(limits.now);
        }
        self.baselines.retain(|&site, _| is_uploading(site));
        let mut evidence = self.collect_evidence(aggregators, limits.now);
        evidence.retain(|&site, _| is_uploading(site));
        self.awaited_sites = evidence.keys().copied().collect();

        if !limits.is_past_deadline && self.is_mass_silence(&evidence, round, aggregators, limits) {
            self.mass_silence_at = Some(limits.now);
            evidence.clear();
        }

        let mut drops = BTreeMap::new();
        let faults = aggregators.iterate_entries().filter_map(|(_, aggregator)| aggregator.get_active_progress());
        for (site, cause) in faults.flat_map(|progress| &progress.faults).filter(|(site, _)| is_uploading(*site)) {
            drops.entry(*site).or_insert_with(|| (ErrorCode::DroppedBadData, cause.clone()));
        }
        let mut decisions = SiteDecisions::default();
        for (&site, evidence) in &evidence {
            let record = &self.records[&site];
            let cause = self.check_silence(record, evidence, aggregators, limits);
            if let Some(cause) = cause.or_else(|| check_rate(record, evidence, round, limits)) {
                drops.entry(site).or_insert(cause);
            }
            if evidence.silent_ms >= limits.get_suspect_ms() {
                decisions.suspects.push(site);
            }
        }
        for (site, (code, cause)) in drops {
            let message = format!("site {site} was dropped from round {}: {cause}", round.shape.round);
            decisions.drops.push((site, Error::new(code, message)));
        }
        decisions
    }

    /// Returns whether a quarter of the sites that should be connected are silent, yet alive and without a complaint.
    fn is_mass_silence(
        &self,
        evidence: &BTreeMap<SiteId, Evidence>,
        round: &Round,
        aggregators: &Aggregators,
        limits: &Limits,
    ) -> bool {
        let is_delayed = |&(site, evidence): &(&SiteId, &Evidence)| {
            let record = &self.records[site];
            evidence.silent_ms >= limits.get_suspect_ms()
                && evidence.hung_ms < MAX_OVERLOAD_TIMEOUT_COUNT * limits.get_present_timeout_ms()
                && limits.now - record.heartbeat_at + HEARTBEAT_TIMEOUT_MS < evidence.silent_ms
                && evidence
                    .waiter
                    .is_some_and(|index| !record.report.unreachable.contains(&aggregators[index].spec.name))
        };
        let delayed_count = evidence.iter().filter(is_delayed).count();
        let limits = aggregators
            .iterate_entries()
            .filter_map(|(_, entry)| Some(entry.resources.as_ref()?.upload_connection_limit));
        let connection_limit = limits.min().unwrap_or(0) as usize;
        delayed_count >= MIN_OVERLOAD_SITE_COUNT
            && 4 * delayed_count >= round.iterate_uploading_sites().take(connection_limit).count()
    }

    fn collect_evidence(&mut self, aggregators: &Aggregators, now: u64) -> BTreeMap<SiteId, Evidence> {
        let mut evidence: BTreeMap<SiteId, Evidence> = BTreeMap::new();
        for (index, aggregator) in aggregators.iterate_entries() {
            let is_recent = now - aggregator.reported_at <= MAX_REPORT_AGE_MS;
            let Some(progress) = aggregator.get_active_progress().filter(|_| is_recent) else { continue };
            for wait in &progress.waits {
                let SiteWait { site, lag_ms, delivered_bytes, .. } = *wait;
                let record = self.records.entry(site).or_default();
                let baselines = self.baselines.entry(site).or_default();
                if !aggregator.is_target_of(site) {
                    baselines.remove(&index);
                    continue;
                }
                record.lag_ms = record.lag_ms.max(lag_ms);
                let current = Baseline { observed_at: now, lag_ms, delivered_bytes };
                let baseline = baselines.entry(index).or_insert(current);
                if baseline.observed_at < aggregator.responsive_since {
                    *baseline = current;
                }
                let is_unreachable = record.report.unreachable.contains(&aggregator.spec.name);
                let mut silent_ms = wait.silent_ms.min(now - baseline.observed_at);
                if !is_unreachable {
                    // A site with a slow uplink or CPU can be busy with the other aggregators.
                    silent_ms = silent_ms.min(now - record.progressed_at);
                }
                let entry = evidence.entry(site).or_default();
                if silent_ms >= entry.silent_ms {
                    (entry.silent_ms, entry.waiter) = (silent_ms, Some(index));
                }
                if wait.is_connected {
                    entry.hung_ms = entry.hung_ms.max(wait.silent_ms.min(now - record.progressed_at));
                }
                if is_unreachable {
                    // The fault may be the aggregator's, so this time does not count as lag.
                    *baseline = Baseline { observed_at: baseline.observed_at, ..current };
                }
                let lag_ms = lag_ms.saturating_sub(baseline.lag_ms);
                entry.lag_ms = entry.lag_ms.max(lag_ms);
                entry.active_lag_ms = entry.active_lag_ms.max(lag_ms.saturating_sub(silent_ms));
                entry.weighted_lag += lag_ms as f64 * progress.share_bytes as f64;
                // Bytes count when their block is complete, so up to a block may be on its way.
                entry.delivered_bytes += delivered_bytes.saturating_sub(baseline.delivered_bytes) + MIN_BLOCK_BYTES;
            }
        }
        evidence
    }

    fn check_silence(
        &self,
        record: &SiteRecord,
        evidence: &Evidence,
        aggregators: &Aggregators,
        limits: &Limits,
    ) -> Option<(ErrorCode, String)> {
        let timeout_ms = limits.site_timeout_ms;
        let absent_ms = limits.now - record.heartbeat_at.max(self.timers_started_at);
        let is_heard = record.heartbeat_at > self.timers_started_at;
        let present_timeout_ms = limits.get_present_timeout_ms();
        let absence_timeout_ms = if is_heard { compute_absence_timeout_ms(timeout_ms) } else { present_timeout_ms };
        let is_gone = absent_ms >= absence_timeout_ms && evidence.silent_ms >= limits.get_suspect_ms();
        if !is_gone && evidence.silent_ms < present_timeout_ms {
            return None;
        }
        let waiter = evidence.waiter?;
        if !is_gone
            && self.complaints_since.get(&waiter).is_some_and(|&at| limits.now - at <= self.get_confirmation_ms())
        {
            // The fault may yet prove to be the aggregator's.
            return None;
        }
        let spec = &aggregators[waiter].spec;
        Some(if !is_gone && record.report.unreachable.contains(&spec.name) {
            (ErrorCode::DroppedUnreachable, format!("it cannot reach {} at {}", spec.name, spec.public_address))
        } else {
            (ErrorCode::DroppedSilent, format!("it sent nothing for site_timeout ({timeout_ms} ms)"))
        })
    }
}

/// Compares the time that the site needs at its own rate with the time from its offer to the deadline.
fn check_rate(record: &SiteRecord, evidence: &Evidence, round: &Round, limits: &Limits) -> Option<(ErrorCode, String)> {
    let available_ms = limits.deadline_at_ms.saturating_sub(record.offered_at_ms.unwrap_or(round.opened_at_ms));
    let needed_ms = evidence.weighted_lag / evidence.delivered_bytes.max(1) as f64;
    let is_too_slow = if limits.is_past_deadline {
        // A site that is silent now is left to the timeout, unless its lag alone has used up its time.
        (evidence.active_lag_ms >= MIN_OVERDUE_LAG_MS && needed_ms > available_ms as f64)
            || evidence.lag_ms > available_ms.max(MIN_OVERDUE_LAG_MS)
    } else {
        evidence.active_lag_ms >= limits.site_timeout_ms && needed_ms > SLOW_MARGIN * available_ms as f64
    };
    is_too_slow.then(|| {
        let cause = format!("at its own rate it needs more than the {available_ms} ms from its offer to the deadline");
        (ErrorCode::DroppedSlow, cause)
    })
}
