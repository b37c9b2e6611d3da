//! Reduces a scenario to a cluster that the simulator runs in seconds, and that takes the same virtual time.
//!
//! Every site stays. A sample of the aggregators stays, and gets its proportional part of each update and uplink. Each
//! block shrinks to a few lanes, but occupies links and disks for as long as before.

use shardfold_core::fold::Limits;
use shardfold_core::update_kind::UpdateKind;

use super::Scenario;
use crate::config::Config;
use crate::events::MILLISECOND;
use crate::workload::{NodeFault, Workload};

const BLOCK_LANE_COUNT: u32 = 16;
/// How many aggregators represent unequal ones, at least.
const UNEQUAL_SAMPLE_COUNT: usize = 6;
/// Above this many blocks for each aggregator, one simulated block stands for several.
const MAX_BLOCK_COUNT: u64 = 1_000_000;
/// A round of over twice as many is merged down to this count, at which the sites' timers dominate the simulation's
/// cost. Smaller rounds keep the resolution at which journal/simulator.md calibrates the model.
const COARSE_BLOCK_COUNT: u64 = 100_000;
/// From this many sites on, `Workload::has_coarse_timers` is set.
const MIN_COARSE_SITE_COUNT: usize = 1000;
const UNREACHED_DEADLINE_MS: u64 = 7 * 24 * 3_600_000;

/// Returns the ingress rate and the slice count of each simulated aggregator. A node fault hits the last one.
pub(super) fn sample_aggregators(scenario: &Scenario) -> Vec<(u64, u32)> {
    let rates = &scenario.hardware.ingress_rates;
    let slice_count = scenario.vector.slice_count.div_ceil(rates.len() as u32);
    let sample_count = scenario.sample_count.max(if rates.first() == rates.last() { 2 } else { UNEQUAL_SAMPLE_COUNT });
    if rates.len() <= sample_count + 1 {
        return rates.iter().map(|&rate| (rate, slice_count)).collect();
    }
    let get_sample = |index| (rates[index * (rates.len() - 1) / (sample_count - 1)], slice_count);
    let mut samples: Vec<_> = (0..sample_count).map(get_sample).collect();
    if scenario.node_faults.iter().any(|(_, fault)| *fault != NodeFault::KillLeader) {
        // The lost aggregator has only the slices that the sample would inherit in the whole cluster.
        let lost_count = (sample_count as u32 * slice_count.div_ceil(rates.len() as u32 - 1)).min(slice_count);
        samples.push(((rates[rates.len() / 2] / u64::from(slice_count) * u64::from(lost_count)).max(1), lost_count));
    }
    samples
}

/// Returns how many real blocks one simulated block stands for. The memory keeps a block for each site.
fn choose_merge_count(scenario: &Scenario) -> u64 {
    let lane_count: u64 = scenario.vector.segments.iter().map(|segment| segment.lane_count).sum();
    let (hardware, site_count) = (&scenario.hardware, scenario.sites.len() as u64);
    let block_count =
        lane_count / u64::from(scenario.vector.block_lane_count) * site_count / hardware.ingress_rates.len() as u64;
    let (target_count, min_memory_block_count) = match block_count > 2 * MAX_BLOCK_COUNT {
        true => (COARSE_BLOCK_COUNT, site_count),
        false => (MAX_BLOCK_COUNT, 2 * site_count),
    };
    block_count
        .div_ceil(target_count)
        .min(hardware.limits.memory_block_count as u64 / min_memory_block_count.max(1024))
        .max(1)
}

/// Returns how many blocks each simulated aggregator receives, to which the simulation's cost is proportional.
pub fn count_simulated_blocks(scenario: &Scenario) -> u64 {
    let (config, _) = reduce_scenario(scenario, scenario);
    let lane_count: u64 = config.tensors.iter().map(|(_, lane_count)| lane_count).sum();
    lane_count / u64::from(BLOCK_LANE_COUNT) * scenario.sites.len() as u64 / config.ingress_rates.len() as u64
}

/// `scenario` has all or some of the sites of `original`, and gets the same resolution.
pub(super) fn reduce_scenario(scenario: &Scenario, original: &Scenario) -> (Config, Workload) {
    let (merge_count, has_coarse_timers) =
        (choose_merge_count(original), original.sites.len() >= MIN_COARSE_SITE_COUNT);
    let Scenario { vector, hardware, sites, .. } = scenario;
    let (ingress_rates, slice_counts): (Vec<u64>, Vec<u32>) = sample_aggregators(scenario).into_iter().unzip();
    let add_rates = |rates: &[u64]| rates.iter().map(|&rate| rate as f64).sum::<f64>();
    let sample_fraction = add_rates(&ingress_rates) / add_rates(&hardware.ingress_rates);
    let scale_to_sample = |value: f64| ((value * sample_fraction).round() as u64).max(1);
    let byte_scale = merge_count * u64::from(vector.block_lane_count / BLOCK_LANE_COUNT);
    let tensors: Vec<_> = (vector.segments.iter())
        .map(|segment| (segment.lane_type, scale_to_sample(segment.lane_count as f64 / byte_scale as f64)))
        .collect();
    let update_bytes: u64 = tensors.iter().map(|(lane_type, lane_count)| lane_count * lane_type.get_byte_width()).sum();
    let update_scale = scenario.count_update_bytes() as f64 / update_bytes as f64;
    // The lane counts of a small update are rounded by more than a few percent.
    let byte_scale = scale_to_sample(update_scale);

    let mut config = Config {
        seed: scenario.seed,
        uplink_rates: sites.iter().map(|site| scale_to_sample(site.uplink.unwrap_or(u64::MAX) as f64)).collect(),
        ingress_rates,
        tensors,
        slice_count: slice_counts.iter().sum(),
        block_lane_count: BLOCK_LANE_COUNT,
        limits: Limits {
            memory_block_count: hardware.limits.memory_block_count / merge_count as usize,
            transit_block_count: hardware.limits.transit_block_count / merge_count as usize,
            batch_block_count: hardware.limits.batch_block_count.div_ceil(merge_count as usize),
            spool_limit_bytes: hardware.limits.spool_limit_bytes / byte_scale,
            ..hardware.limits
        },
        disk_bytes: hardware.disk_bytes / byte_scale,
        max_disk_latency: 2 * MILLISECOND,
        may_lose_all_copies: true,
        ..Config::default()
    };
    let last_ready_time = sites.iter().map(|site| site.ready_after).max().unwrap_or_default();
    config.settings.site_timeout_ms = scenario.site_timeout.as_millis() as u64;
    config.round_options.cutoff_ms = (last_ready_time + scenario.cutoff_margin).as_millis() as u64;
    config.round_options.deadline_ms = config.round_options.cutoff_ms + UNREACHED_DEADLINE_MS;
    config.round_options.pass_size = scenario.pass_size;
    config.round_options.update_dtype = scenario.update_dtype;
    config.round_options.updates = Some(scenario.update_kind).filter(|&kind| kind == UpdateKind::Deltas);
    let (plans, distribution) = (sites.clone(), scenario.distribution);
    (
        config,
        Workload {
            plans,
            distribution,
            update_dtype: scenario.update_dtype,
            byte_scale,
            update_scale,
            merge_count,
            hardware: hardware.clone(),
            has_coarse_timers,
        },
    )
}
