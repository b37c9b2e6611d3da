//! Decides by experiment whether late sites or the cluster limit their uploads.
//!
//! A trial has two steps, each on all aggregators at once, because they may share a link. In the *reference* step every
//! connected site sends as fast as it can. In the *test* step only the suspects do. A suspect fails if its rate then
//! misses the deadline, although the aggregators receive much less than they just did. A link that slows down between
//! the two steps looks the same, so a probe needs two failed trials in a row.
//!
//! A site that is alone has no others to show the capacity. Its test step comes first, and in the reference step it
//! sends only to the aggregators that it was slowest to. They receive more then, unless their own links are the limit.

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

/// The bytes per second that aggregators received in a reference step.
type Rates = BTreeMap<AggregatorIndex, f64>;

enum Stage {
    Reference,
    Test(Rates),
    LoneTest,
    /// The blocks that the other aggregators requested in the test step, whose samples these are, leave the site.
    LoneDrain(Vec<Sample>),
    LoneReference(Vec<Sample>),
}

struct Trial {
    stage: Stage,
    /// Also the ID of the stage's step.
    started_at_ms: u64,
    /// The aggregators that request blocks.
    receivers: BTreeSet<AggregatorIndex>,
    /// In ascending order.
    suspects: Vec<SiteId>,
    /// The suspects have failed one trial.
    is_repeated: bool,
}

#[derive(Default)]
pub(super) struct Prober {
    trial: Option<Trial>,
    /// Each probe that drops no site doubles the time until the next. The deadline ends that wait.
    passed_count: u32,
    next_probe_at_ms: u64,
}

/// One aggregator's measurement of the current step.
#[derive(Clone)]
struct Sample {
    index: AggregatorIndex,
    share_bytes: f64,
    report: ProbeReport,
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

    /// Returns the slowest late sites, in ascending order. At least half of the senders remain to be compared with.
    fn choose_suspects(&self) -> Vec<SiteId> {
        let mut suspects: Vec<_> = self.late_sites.iter().copied().take((self.count_senders() / 2).max(1)).collect();
        suspects.sort_unstable();
        suspects
    }

    fn list_samples(&self, step_id: u64) -> Vec<Sample> {
        let samples = self.aggregators.iterate_entries().filter_map(|(index, aggregator)| {
            let progress = aggregator.get_active_progress()?;
            let is_usable = |report: &&ProbeReport| report.step_id == step_id && report.elapsed_ms >= MIN_STEP_MS;
            let report = progress.leases.probe.as_ref().filter(is_usable)?.clone();
            Some(Sample { index, share_bytes: progress.share_bytes as f64, report })
        });
        samples.collect()
    }
}

impl Sample {
    /// Copies may use another link, and a block may have begun before the step, so both counts can be too high.
    fn compute_rate(&self) -> f64 {
        1000.0 * self.report.ingress_bytes.min(self.report.block_bytes) as f64 / self.report.elapsed_ms as f64
    }
}

impl Trial {
    fn new(inputs: &ProbeInputs, failed_sites: Option<Vec<SiteId>>) -> Self {
        Self {
            stage: if inputs.count_senders() > 1 { Stage::Reference } else { Stage::LoneTest },
            started_at_ms: inputs.now_ms,
            receivers: inputs.list_owners().into_iter().collect(),
            is_repeated: failed_sites.is_some(),
            suspects: failed_sites.unwrap_or_else(|| inputs.choose_suspects()),
        }
    }

    /// Returns the verdicts once the trial has ended.
    fn advance_stage(&mut self, inputs: &ProbeInputs) -> Option<Vec<(SiteId, Verdict)>> {
        if inputs.now_ms.saturating_sub(self.started_at_ms) > MAX_STEP_TIMEOUT_COUNT.saturating_mul(inputs.timeout_ms) {
            return Some(Vec::new());
        }
        let (mut samples, drained): (Vec<_>, Vec<_>) = inputs
            .list_samples(self.started_at_ms)
            .into_iter()
            .partition(|sample| self.receivers.contains(&sample.index));
        let holds_for_most = |predicate: &dyn Fn(&ProbeReport) -> bool| {
            2 * samples.iter().filter(|sample| predicate(&sample.report)).count() > self.receivers.len()
        };
        let is_measured = holds_for_most(&|report| report.is_precise() || report.elapsed_ms >= inputs.timeout_ms);
        // TCP can take many round trips to use the capacity that other connections have left.
        let has_settled = holds_for_most(&|report| 2 * report.elapsed_ms >= inputs.timeout_ms);
        let rates: Rates = samples.iter().map(|sample| (sample.index, sample.compute_rate())).collect();
        let judge_suspects = |samples: &[Sample], rates: &Rates| -> Vec<_> {
            self.suspects.iter().filter_map(|&site| Some((site, judge_site(inputs, samples, rates, site)?))).collect()
        };
        let conclude_trial =
            |verdicts: Vec<_>| if verdicts.is_empty() { is_measured } else { has_settled }.then_some(verdicts);
        self.stage = match &self.stage {
            Stage::Reference => {
                is_measured.then_some(())?;
                // Only during a probe do the aggregators report all late sites.
                if !self.is_repeated {
                    self.suspects = inputs.choose_suspects();
                }
                Stage::Test(rates)
            }
            Stage::Test(reference_rates) => return conclude_trial(judge_suspects(&samples, reference_rates)),
            Stage::LoneTest => {
                let unlimited_rates = rates.keys().map(|&index| (index, f64::INFINITY)).collect();
                self.suspects = conclude_trial(judge_suspects(&samples, &unlimited_rates))?
                    .into_iter()
                    .map(|(site, _)| site)
                    .collect();
                samples.retain(|sample| !sample.report.senders.is_empty());
                samples.sort_by(|left, right| left.compute_rate().total_cmp(&right.compute_rate()));
                self.receivers = samples.iter().take(samples.len().div_ceil(4)).map(|sample| sample.index).collect();
                Stage::LoneDrain(samples)
            }
            Stage::LoneDrain(tested) => (samples.len() + drained.len() >= inputs.list_owners().len())
                .then(|| Stage::LoneReference(tested.clone()))?,
            Stage::LoneReference(tested) => return is_measured.then(|| judge_suspects(tested, &rates)),
        };
        self.started_at_ms = inputs.now_ms;
        self.suspects.is_empty().then(Vec::new)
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

fn judge_site(inputs: &ProbeInputs, samples: &[Sample], reference_rates: &Rates, site: SiteId) -> Option<Verdict> {
    let describe_path = |&Sample { index, share_bytes, ref report }: &Sample| {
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
    if 2 * paths.len() > inputs.list_owners().len() {
        if is_late {
            return (count_paths(true) > count_paths(false)).then_some(Verdict::SlowSite);
        }
        // From a few blocks, the upper bound of a rate does not show that the other paths are fast.
        samples.iter().find(|sample| sample.index == paths[paths.len() / 2].index && sample.report.is_precise())?;
    }
    let is_slow = |path: &&Path| {
        path.has_spare_ingress == Some(true) && path.share_bytes > MAX_PATH_RATE_FACTOR * path.rate * limit_seconds
    };
    paths.iter().find(is_slow).map(|path| Verdict::SlowPath(path.index))
}

impl Prober {
    pub fn get_step_id(&self) -> Option<u64> {
        self.trial.as_ref().map(|trial| trial.started_at_ms)
    }

    pub fn build_step(&self, index: AggregatorIndex) -> Option<ProbeStep> {
        let Trial { stage, started_at_ms, receivers, suspects, .. } = self.trial.as_ref()?;
        let senders = match stage {
            Stage::Reference => None,
            _ if receivers.contains(&index) => Some(suspects.clone()),
            _ => Some(Vec::new()),
        };
        Some(ProbeStep { id: *started_at_ms, senders })
    }

    /// Starts, continues or ends a probe. Returns the verdicts of one that has ended.
    pub fn advance_probe(&mut self, inputs: &ProbeInputs) -> Option<Vec<(SiteId, Verdict)>> {
        let Some(trial) = &mut self.trial else {
            let is_due = !inputs.late_sites.is_empty() && inputs.now_ms >= self.next_probe_at_ms;
            self.trial = is_due.then(|| Trial::new(inputs, None));
            return None;
        };
        let verdicts = trial.advance_stage(inputs)?;
        if !verdicts.is_empty() && !trial.is_repeated {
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
