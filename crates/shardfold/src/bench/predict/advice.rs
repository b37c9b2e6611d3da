//! Finds a scenario's bottleneck and remedies, by predicting it again with one thing changed.

use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;
use shardfold_simulator::predict::{Scenario, predict_round};
use shardfold_simulator::workload::{NodeFault, SiteFault};

use super::predict_period;

/// A change counts if it leaves at most this fraction of the time.
const MAX_CAUSE_FRACTION: f64 = 0.96;
const MAX_REMEDY_FRACTION: f64 = 0.9;

/// A name, and a function that changes a scenario and returns whether the change applies to it.
type Change = (&'static str, fn(&mut Scenario) -> bool);

#[derive(Serialize)]
pub struct Remedy {
    pub change: &'static str,
    pub period_seconds: f64,
}

/// Each removes one reason for a round to exceed what its links allow.
const CAUSES: [Change; 7] = [
    ("the aggregators' connection limit", |scenario| {
        std::mem::replace(&mut scenario.hardware.limits.upload_connection_limit, scenario.sites.len())
            < scenario.sites.len()
    }),
    ("aggregator memory", |scenario| {
        scenario.hardware.limits.memory_block_count *= 4;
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

const UPGRADES: [Change; 5] = [
    ("twice the link rates and cores on each aggregator", |scenario| {
        scenario.hardware.ingress_rates.iter_mut().for_each(|rate| *rate = rate.saturating_mul(2));
        scenario.hardware.total_egress = scenario.hardware.total_egress.saturating_mul(2);
        true
    }),
    ("a spool disk for every input, at twice the ingress rate", add_spool_disk),
    ("twice the site uplinks", |scenario| {
        scenario.sites.iter_mut().flat_map(|site| &mut site.uplink).for_each(|rate| *rate = rate.saturating_mul(2));
        true
    }),
    ("four times the aggregator memory", |scenario| {
        scenario.hardware.limits.memory_block_count *= 4;
        scenario.hardware.limits.upload_connection_limit *= 4;
        true
    }),
    ("half the site timeout", |scenario| {
        scenario.site_timeout /= 2;
        scenario.sites.iter().any(|site| !site.is_healthy())
    }),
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

/// Returns the changes with which `predict_seconds` is below `max_seconds`, fastest first.
fn rank_changes(
    scenario: &Scenario,
    changes: &[Change],
    max_seconds: f64,
    predict_seconds: impl Fn(&Scenario) -> Option<f64> + Sync,
) -> Vec<(&'static str, f64)> {
    let try_change = |&(name, apply_change): &Change| {
        let mut changed = Scenario { max_seconds: scenario.max_seconds.min(max_seconds), ..scenario.clone() };
        Some((name, apply_change(&mut changed).then(|| predict_seconds(&changed))??))
    };
    let mut ranking: Vec<_> = changes.par_iter().filter_map(try_change).collect();
    ranking.sort_by(|left, right| left.1.total_cmp(&right.1));
    ranking
}

/// Returns the cause whose removal shortens the round most.
pub fn find_bottleneck(scenario: &Scenario, round_seconds: f64) -> Option<&'static str> {
    let predict_seconds = |scenario: &Scenario| predict_round(scenario).round_seconds;
    Some(rank_changes(scenario, &CAUSES, round_seconds * MAX_CAUSE_FRACTION, predict_seconds).first()?.0)
}

/// `transfer_seconds` is the period without `training_seconds`.
pub fn find_remedies(
    scenario: &Scenario,
    download_scale: f64,
    transfer_seconds: f64,
    training_seconds: f64,
) -> Vec<Remedy> {
    let ranking = rank_changes(scenario, &UPGRADES, transfer_seconds * MAX_REMEDY_FRACTION, |upgraded| {
        predict_period(upgraded, download_scale)
    });
    ranking.into_iter().map(|(change, seconds)| Remedy { change, period_seconds: seconds + training_seconds }).collect()
}
