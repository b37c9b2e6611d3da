//! Decides by experiment whether late sites or the cluster limit their uploads.
//!
//! A trial has two steps, each on all aggregators at once, because they may share a link. In the *reference* step every
//! connected site sends as fast as it can. In the *test* step only the suspects do. A suspect fails if its rate then
//! misses the deadline, although the aggregators receive much less than they just did. A link that slows down between
//! the two steps looks the same, so a probe needs two failed trials in a row.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::SiteId;
use crate::leader::aggregators::{AggregatorIndex, Aggregators};
use crate::protocol::probe::{ProbeReport, ProbeStep};

/// An ingress has spare capacity below this fraction of its rate in the reference step.
const SPARE_FRACTION: f64 = 0.7;
const MIN_STEP_MS: u64 = 2000;
/// A rate is precise after this many blocks, and this many more for each sender.
const MIN_BLOCK_COUNT: u64 = 12;
const MIN_SENDER_BLOCK_COUNT: u64 = 4;
/// A step is abandoned after this many timeouts.
const MAX_STEP_TIMEOUT_COUNT: u64 = 3;
/// A path's rate counts as at most this multiple of the site's median one, because the other paths' slices cannot use it.
const MAX_PATH_RATE_FACTOR: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    SlowSite,
    /// Only the path to this aggregator is too slow.
    SlowPath(AggregatorIndex),
}

/// What a probe needs to know about the round.
pub(super) struct ProbeInputs<'a> {
    pub aggregators: &'a Aggregators,
    /// The sites whose waits so far would miss the deadline, slowest first.
    pub late_sites: Vec<SiteId>,
    /// How many uploading sites send heartbeats.
    pub present_count: usize,
    /// Returns the longest time that an uploading site's update may take.
    pub get_limit_ms: &'a dyn Fn(SiteId) -> Option<f64>,
    pub timeout_ms: u64,
    pub deadline_at_ms: u64,
    /// On the cluster's clock, so that two leaders do not use one step ID.
    pub now_ms: u64,
}

struct Trial {
    /// Its ID is the time at which it began.
    step: ProbeStep,
    /// The aggregators that receive in the reference step.
    receivers: BTreeSet<AggregatorIndex>,
    /// The other aggregators, until the blocks that they had requested have left the site.
    draining: Vec<AggregatorIndex>,
    /// The receivers' bytes per second in the reference step. `None` while it runs.
    reference_rates: Option<BTreeMap<AggregatorIndex, f64>>,
    /// The sites that failed the first trial, if this is the second.
    failed_sites: Option<Vec<SiteId>>,
}

#[derive(Default)]
pub(super) struct Prober {
    trial: Option<Trial>,
    /// Each probe that drops no site doubles the time until the next. The deadline ends that wait.
    passed_count: u32,
    next_probe_at_ms: u64,
}

/// One aggregator's measurement of the current step.
struct Sample<'a> {
    index: AggregatorIndex,
    share_bytes: f64,
    report: &'a ProbeReport,
}

impl ProbeReport {
    fn is_precise(&self) -> bool {
        self.block_count >= MIN_BLOCK_COUNT + MIN_SENDER_BLOCK_COUNT * self.senders.len() as u64
            || self.senders.is_empty()
    }
}

impl ProbeInputs<'_> {
    fn list_owners(&self) -> Vec<AggregatorIndex> {
        let owners = self.aggregators.iterate_entries().filter(|(_, entry)| entry.get_active_progress().is_some());
        owners.map(|(index, _)| index).collect()
    }

    /// Returns how many sites can send to one aggregator at once.
    fn count_senders(&self) -> usize {
        let reports = self.aggregators.iterate_entries().filter_map(|(_, entry)| entry.get_active_progress());
        reports.map(|progress| progress.leases.expected_count as usize).max().unwrap_or(0).min(self.present_count)
    }

    fn list_samples(&self, step: &ProbeStep) -> Vec<Sample<'_>> {
        let samples = self.aggregators.iterate_entries().filter_map(|(index, aggregator)| {
            let progress = aggregator.get_active_progress()?;
            Some(Sample { index, share_bytes: progress.share_bytes as f64, report: progress.leases.probe.as_ref()? })
        });
        samples.filter(|sample| sample.report.step_id == step.id && sample.report.elapsed_ms >= MIN_STEP_MS).collect()
    }
}

impl Trial {
    /// A site that is alone sends more to a few aggregators than to each of all, if its own link is the limit.
    fn new(inputs: &ProbeInputs, failed_sites: Option<Vec<SiteId>>) -> Self {
        let mut receivers = inputs.list_owners();
        let draining =
            if inputs.count_senders() <= 1 { receivers.split_off(receivers.len().div_ceil(4)) } else { Vec::new() };
        let step = ProbeStep { id: inputs.now_ms, senders: None };
        Self { step, receivers: receivers.into_iter().collect(), draining, reference_rates: None, failed_sites }
    }

    /// Returns the verdicts once the trial has ended.
    fn advance_step(&mut self, inputs: &ProbeInputs) -> Option<Vec<(SiteId, Verdict)>> {
        if inputs.now_ms.saturating_sub(self.step.id) > MAX_STEP_TIMEOUT_COUNT.saturating_mul(inputs.timeout_ms) {
            return Some(Vec::new());
        }
        let samples = inputs.list_samples(&self.step);
        if !self.draining.is_empty() {
            if self.draining.iter().all(|&index| samples.iter().any(|sample| sample.index == index)) {
                (self.step.id, self.draining) = (inputs.now_ms, Vec::new());
            }
            return None;
        }
        let received = || samples.iter().filter(|sample| self.receivers.contains(&sample.index));
        let holds_for_most = |predicate: &dyn Fn(&ProbeReport) -> bool| {
            2 * received().filter(|sample| predicate(sample.report)).count() > self.receivers.len()
        };
        let is_measured = holds_for_most(&|report| report.is_precise() || report.elapsed_ms >= inputs.timeout_ms);
        let Some((reference_rates, suspects)) = self.reference_rates.as_ref().zip(self.step.senders.as_ref()) else {
            is_measured.then_some(())?;
            // Copies may use another link, and a block may have begun before the step.
            let compute_rate = |&Sample { index, report, .. }: &Sample| {
                (index, 1000.0 * report.ingress_bytes.min(report.block_bytes) as f64 / report.elapsed_ms as f64)
            };
            self.reference_rates = Some(received().map(compute_rate).collect());
            let slowest = inputs.late_sites.iter().copied().take((inputs.count_senders() / 2).max(1));
            let mut suspects = self.failed_sites.clone().unwrap_or_else(|| slowest.collect());
            suspects.sort_unstable();
            let has_ended = suspects.is_empty();
            self.step = ProbeStep { id: inputs.now_ms, senders: Some(suspects) };
            return has_ended.then(Vec::new);
        };
        let judge_suspect = |&site: &SiteId| Some((site, judge_site(inputs, &samples, reference_rates, site)?));
        let verdicts: Vec<_> = suspects.iter().filter_map(judge_suspect).collect();
        // TCP can take many round trips to use the capacity that the other sites have left.
        let has_ended = if verdicts.is_empty() {
            is_measured
        } else {
            holds_for_most(&|report| 2 * report.elapsed_ms >= inputs.timeout_ms)
        };
        has_ended.then_some(verdicts)
    }
}

/// A suspect's connection to one aggregator in the test step.
struct Path {
    index: AggregatorIndex,
    share_bytes: f64,
    /// Infinite unless the site had a backlog for most of the step.
    rate: f64,
    /// `None` if the aggregator has no reference rate.
    has_spare_ingress: Option<bool>,
}

fn judge_site(
    inputs: &ProbeInputs,
    samples: &[Sample],
    reference_rates: &BTreeMap<AggregatorIndex, f64>,
    site: SiteId,
) -> Option<Verdict> {
    let describe_path = |&Sample { index, share_bytes, report }: &Sample| {
        let sender = report.senders[report.senders.binary_search_by_key(&site, |sender| sender.site).ok()?];
        let rate = if 2 * sender.backlog_ms > report.elapsed_ms { sender.max_rate as f64 } else { f64::INFINITY };
        let ingress_rate = 1000.0 * report.ingress_bytes as f64 / sender.backlog_ms as f64;
        let has_spare_ingress = reference_rates.get(&index).map(|rate| ingress_rate < SPARE_FRACTION * rate);
        Some(Path { index, share_bytes, rate, has_spare_ingress })
    };
    let mut paths: Vec<Path> = samples.iter().filter_map(describe_path).collect();
    paths.sort_by(|left, right| left.rate.total_cmp(&right.rate));
    let (median_rate, limit_seconds) = (paths.get(paths.len() / 2)?.rate, (inputs.get_limit_ms)(site)? / 1000.0);
    let rate: f64 = paths.iter().map(|path| path.rate.min(MAX_PATH_RATE_FACTOR * median_rate)).sum();
    let is_late = paths.iter().map(|path| path.share_bytes).sum::<f64>() > rate * limit_seconds;
    let count_paths = |is_spare| paths.iter().filter(|path| path.has_spare_ingress == Some(is_spare)).count();
    if is_late && count_paths(true) > count_paths(false) && 2 * paths.len() > inputs.list_owners().len() {
        return Some(Verdict::SlowSite);
    }
    let is_slow = |path: &&Path| {
        path.has_spare_ingress == Some(true) && path.share_bytes > MAX_PATH_RATE_FACTOR * path.rate * limit_seconds
    };
    paths.iter().find(is_slow).map(|path| Verdict::SlowPath(path.index))
}

impl Prober {
    pub fn get_step_id(&self) -> Option<u64> {
        self.trial.as_ref().map(|trial| trial.step.id)
    }

    pub fn build_step(&self, index: AggregatorIndex) -> Option<ProbeStep> {
        let Trial { step, receivers, .. } = self.trial.as_ref()?;
        let senders = step.senders.clone().or_else(|| (!receivers.contains(&index)).then(Vec::new));
        Some(ProbeStep { id: step.id, senders })
    }

    /// Starts, continues or ends a probe. Returns the verdicts of one that has ended.
    pub fn advance_probe(&mut self, inputs: &ProbeInputs) -> Option<Vec<(SiteId, Verdict)>> {
        let Some(trial) = &mut self.trial else {
            let is_due = !inputs.late_sites.is_empty() && inputs.now_ms >= self.next_probe_at_ms;
            self.trial = is_due.then(|| Trial::new(inputs, None));
            return None;
        };
        let verdicts = trial.advance_step(inputs)?;
        if !verdicts.is_empty() && trial.failed_sites.is_none() {
            *trial = Trial::new(inputs, Some(verdicts.into_iter().map(|(site, _)| site).collect()));
            return None;
        }
        self.trial = None;
        if !verdicts.iter().any(|(_, verdict)| *verdict == Verdict::SlowSite) {
            self.passed_count += 1;
            let delay_ms = inputs.timeout_ms.saturating_mul(2u64.saturating_pow(self.passed_count));
            let latest_ms = if inputs.now_ms < inputs.deadline_at_ms { inputs.deadline_at_ms } else { u64::MAX };
            self.next_probe_at_ms = inputs.now_ms.saturating_add(delay_ms).min(latest_ms);
        }
        Some(verdicts)
    }
}
