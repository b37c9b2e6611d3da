//! Finds a scenario's bottleneck and remedies, by predicting it again with one thing changed.
//!
//! With many sites, each cause is simulated on a sample of them, and compared with the unchanged sample.

use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;
use shardfold_config::{format_duration, format_rate, format_size};
use shardfold_simulator::predict::{Hardware, Prediction, Scenario};
use shardfold_simulator::workload::{NodeFault, SiteFault};

use super::deployment::{Deployment, scale_values};

/// A change counts if it leaves at most this fraction of the time.
const MAX_CAUSE_FRACTION: f64 = 0.96;
const MAX_REMEDY_FRACTION: f64 = 0.9;
/// Cores that are less busy than this at the full ingress rate do not limit a round.
const MIN_CPU_UTILIZATION: f64 = 0.3;
/// More memory changes the order in which sites start. It is no cause unless the fold waits for it for this part of the round.
const MIN_MEMORY_WAIT_FRACTION: f64 = 0.01;
/// Windows that are far too small gain less from a low factor than simulations differ by chance.
const AMPLE_MEMORY_FACTOR: usize = 16;
const MEMORY_CAUSE: &str = "aggregator memory";
/// One for each region of a typical federation.
const SUGGESTED_CACHE_COUNT: u32 = 3;

/// A name, and a function that removes the cause from a scenario and returns whether it was present.
type Cause = (&'static str, fn(&mut Scenario) -> bool);
/// Upgrades a deployment and describes the result, unless the upgrade does not apply.
type Upgrade = fn(&mut Deployment) -> Option<String>;

#[derive(Serialize)]
pub struct Remedy {
    pub change: String,
    pub period_seconds: f64,
}

/// Each removes one reason for a round to exceed what its links allow. The CPU is first.
const CAUSES: [Cause; 8] = [
    ("aggregator CPU", |scenario| {
        scenario.hardware.core_count = f64::INFINITY;
        true
    }),
    ("the aggregators' connection limit", |scenario| {
        std::mem::replace(&mut scenario.hardware.limits.upload_connection_limit, scenario.sites.len())
            < scenario.sites.len()
    }),
    (MEMORY_CAUSE, |scenario| {
        scenario.hardware.limits.memory_block_count *= AMPLE_MEMORY_FACTOR;
        scenario.hardware.limits.transit_block_count *= AMPLE_MEMORY_FACTOR;
        true
    }),
    ("aggregator disk", |scenario| scenario.hardware.limits.spool_limit_bytes > 0 && add_spool_disk(scenario)),
    ("dropouts", |scenario| {
        // The sites stay out of the round, and the cutoff does not wait for them.
        scenario.cutoff_margin = Duration::from_secs(1);
        replace_faults(scenario, |fault| matches!(fault, SiteFault::Dropout { .. }), Some(SiteFault::Absent))
    }),
    ("stalled sites", |scenario| {
        replace_faults(scenario, |fault| matches!(fault, SiteFault::Stall { .. } | SiteFault::Restart { .. }), None)
    }),
    ("late offers", |scenario| {
        scenario.sites.iter_mut().map(|site| std::mem::take(&mut site.ready_after)).max() > Some(Duration::ZERO)
    }),
    ("the lost aggregator's slices", |scenario| {
        scenario.node_faults.extract_if(.., |(_, fault)| *fault != NodeFault::KillLeader).count() > 0
    }),
];

const UPGRADES: [Upgrade; 7] = [
    |Deployment { scenario: Scenario { hardware, .. }, .. }| {
        let is_busy = is_cpu_busy(hardware);
        hardware.core_count *= 2.0;
        is_busy.then(|| format!("{} cores on each aggregator", hardware.core_count))
    },
    |Deployment { scenario: Scenario { hardware, .. }, .. }| {
        scale_values(hardware.ingress_rates.iter_mut().chain([&mut hardware.total_egress]), 2.0);
        hardware.core_count *= 2.0;
        let rate = format_rate(hardware.ingress_rates[0]);
        Some(format!("links of {rate} and {} cores on each aggregator", hardware.core_count))
    },
    |deployment| {
        let size = format_size((deployment.count_input_bytes() / deployment.count_aggregators()) as u64);
        let is_changed = add_spool_disk(&mut deployment.scenario);
        let rate = format_rate(deployment.scenario.hardware.disk_rate);
        is_changed.then(|| format!("a spool of {size} at {rate} on each aggregator"))
    },
    |Deployment { scenario, .. }| {
        scale_values(scenario.sites.iter_mut().flat_map(|site| &mut site.uplink), 2.0);
        let rate = format_rate(scenario.sites.iter().filter_map(|site| site.uplink).min()?);
        Some(format!("twice the site uplinks, from {rate}"))
    },
    |Deployment { scenario, memory_limit, .. }| {
        scenario.hardware.limits.memory_block_count *= 4;
        scenario.hardware.limits.transit_block_count *= 4;
        scenario.hardware.limits.upload_connection_limit *= 4;
        Some(format!("{} of memory on each aggregator", format_size(memory_limit.saturating_mul(4))))
    },
    |Deployment { scenario, .. }| {
        scenario.site_timeout /= 2;
        let has_lost_site = scenario.sites.iter().any(|site| !site.is_healthy());
        has_lost_site.then(|| format!("a site timeout of {}", format_duration(scenario.site_timeout)))
    },
    |deployment| {
        let wire_bytes = deployment.count_egress_bytes() / f64::from(SUGGESTED_CACHE_COUNT);
        (std::mem::replace(&mut deployment.cache_count, SUGGESTED_CACHE_COUNT) == 0).then(|| {
            let rate = format_rate((wire_bytes / deployment.build_period().hardware.download_seconds) as u64);
            format!("{SUGGESTED_CACHE_COUNT} download caches of at least {rate} each")
        })
    },
];

fn replace_faults(scenario: &mut Scenario, is_replaced: fn(SiteFault) -> bool, replacement: Option<SiteFault>) -> bool {
    let sites = scenario.sites.iter_mut().filter(|site| site.fault.is_some_and(is_replaced));
    sites.fold(false, |_, site| std::mem::replace(&mut site.fault, replacement).is_some())
}

fn add_spool_disk(scenario: &mut Scenario) -> bool {
    let hardware = &mut scenario.hardware;
    let previous = (hardware.disk_rate, hardware.disk_bytes.min(hardware.limits.spool_limit_bytes));
    let rates = hardware.ingress_rates.iter().map(|rate| rate.saturating_mul(2));
    hardware.disk_rate = rates.fold(hardware.disk_rate, u64::max);
    (hardware.disk_bytes, hardware.limits.spool_limit_bytes) = (u64::MAX, u64::MAX);
    std::mem::take(&mut hardware.limits.spool_policy) != Default::default()
        || previous != (hardware.disk_rate, u64::MAX)
}

fn is_cpu_busy(hardware: &Hardware) -> bool {
    hardware.ingress_rates[0] as f64 * hardware.costs.received_byte > MIN_CPU_UTILIZATION * hardware.core_count
}

/// Returns the cause whose removal gives the shortest round within `max_seconds`, and that round's seconds.
fn find_largest_cause(deployment: &Deployment, max_seconds: f64) -> Option<(&'static str, f64)> {
    let scenario = Scenario { max_seconds, ..deployment.build_round() };
    let predict_removal = |&(name, remove_cause): &Cause| {
        let mut changed = scenario.clone();
        Some((name, remove_cause(&mut changed).then(|| deployment.simulate_round(&changed))?.round_seconds?))
    };
    let causes = &CAUSES[usize::from(!is_cpu_busy(&scenario.hardware))..];
    causes.par_iter().filter_map(predict_removal).min_by(|left, right| left.1.total_cmp(&right.1))
}

/// Returns the factor from a sample's times to the deployment's, given the times of both without a change.
fn compute_sample_scale(seconds: Option<f64>, sample_seconds: Option<f64>) -> f64 {
    seconds.zip(sample_seconds).map_or(1.0, |(seconds, sample_seconds)| seconds / sample_seconds)
}

/// Predicts the round and, if it takes over `expected_seconds`, the cause whose removal shortens it most.
pub fn predict_bottleneck(deployment: &Deployment, expected_seconds: f64) -> (Prediction, Option<&'static str>) {
    let scenario = deployment.build_round();
    let sample = deployment.build_sample();
    let compare_causes = |max_seconds| {
        rayon::join(
            || sample.as_ref().and_then(|sample| sample.simulate_round(&scenario).round_seconds),
            || find_largest_cause(sample.as_ref().unwrap_or(deployment), max_seconds),
        )
    };
    // A round that loses a site or a node nearly always exceeds `expected_seconds`, so all simulations start at once.
    let has_faults = !scenario.node_faults.is_empty() || scenario.sites.iter().any(|site| !site.is_healthy());
    let (round, concurrent_result) = rayon::join(
        || deployment.simulate_round(&scenario),
        || has_faults.then(|| compare_causes(scenario.max_seconds)),
    );
    if round.round_seconds.is_some_and(|seconds| seconds <= expected_seconds) {
        return (round, None);
    }
    let max_seconds = round.round_seconds.map_or(scenario.max_seconds, |seconds| seconds * MAX_CAUSE_FRACTION);
    let (sample_seconds, cause) = concurrent_result
        .unwrap_or_else(|| compare_causes(if sample.is_some() { scenario.max_seconds } else { max_seconds }));
    let scale = compute_sample_scale(round.round_seconds, sample_seconds);
    let waits_for_memory = round.times.credit_ms as f64 / 1e3 >= MIN_MEMORY_WAIT_FRACTION * max_seconds;
    let is_cause =
        |&(name, seconds): &(_, f64)| scale * seconds <= max_seconds && (name != MEMORY_CAUSE || waits_for_memory);
    (round, cause.filter(is_cause).map(|(name, _)| name))
}

/// Returns the changes that shorten a period whose upload commits after `commit_seconds`, fastest first.
/// `variants` are deployments with other round options, each with its description.
pub fn find_remedies(
    deployment: &Deployment,
    commit_seconds: Option<f64>,
    variants: Vec<(String, Deployment)>,
) -> Vec<Remedy> {
    let max_seconds = commit_seconds.map_or(deployment.scenario.max_seconds, |seconds| seconds * MAX_REMEDY_FRACTION);
    let current_period_seconds = deployment.add_training(commit_seconds.unwrap_or(f64::INFINITY));
    let build_upgrade = |apply_upgrade: &Upgrade| {
        let mut upgraded = deployment.clone();
        upgraded.scenario.max_seconds = max_seconds;
        Some((apply_upgrade(&mut upgraded)?, upgraded))
    };
    // A sample has other dropouts than all sites, so an upgrade gains another fraction in it.
    let predict_remedy = |(change, upgraded): (String, Deployment)| {
        let seconds = upgraded.simulate_round(&upgraded.build_period()).round_seconds?;
        let period_seconds = upgraded.add_training(seconds);
        // Staleness shortens the period by overlapping the training, even if the upload takes as long.
        let is_shorter = seconds <= max_seconds || period_seconds <= MAX_REMEDY_FRACTION * current_period_seconds;
        (is_shorter && period_seconds < current_period_seconds).then_some(Remedy { change, period_seconds })
    };
    let changes = UPGRADES.par_iter().filter_map(build_upgrade).chain(variants);
    let mut remedies: Vec<_> = changes.filter_map(predict_remedy).collect();
    remedies.sort_by(|left, right| left.period_seconds.total_cmp(&right.period_seconds));
    remedies
}

pub fn format_remedies(remedies: &[Remedy]) -> String {
    if remedies.is_empty() {
        return "  No single upgrade shortens the period enough to be listed.".to_owned();
    }
    let format_remedy = |Remedy { change, period_seconds }: &Remedy| {
        format!("  With {change}: {}", format_duration(Duration::from_secs_f64(*period_seconds)))
    };
    remedies.iter().map(format_remedy).collect::<Vec<_>>().join("\n")
}
