//! `plan`: predicts a round of the workload that `bench` would run, on hardware that the options describe.

use std::fmt::Write;
use std::time::Duration;

use clap::Args;
use serde::Serialize;
use shardfold_aggregator::Budget;
use shardfold_config::{format_duration, parse_duration, parse_rate, parse_size};
use shardfold_core::error::Result;
use shardfold_core::fold::Limits;
use shardfold_core::geometry::VectorSpec;
use shardfold_planner::{Hardware, Prediction, Scenario, SiteBehavior, predict_round};

use super::arguments::ABSENCE_CUTOFF_MARGIN;
use super::local::{Dtype, build_flat_layout};
use super::plan::{AggregatorSpeeds, Capacity, Fault, SitePlan, Workload};
use crate::context::Context;
use crate::deploy::{AggregatorOptions, build_argument_error, choose_slice_count};
use crate::output::CommandResult;

/// The model gives up at this multiple of the lower bound.
const MAX_BOUND_RATIO: f64 = 12.0;
/// Above this multiple of the lower bound, something other than a link is the bottleneck.
const NEAR_BOUND_RATIO: f64 = 1.15;
/// The most blocks that the model moves, which takes about a minute.
const MAX_BLOCK_COUNT: f64 = 100e6;

#[derive(Args)]
pub struct PlanArguments {
    /// The size of one site's update
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    update_size: u64,
    /// The update's element type
    #[arg(long, default_value = "f32")]
    dtype: Dtype,
    /// The time in which the round must commit
    #[arg(long, value_name = "DURATION", default_value = "20m", value_parser = parse_duration)]
    round_time: Duration,
    /// How many aggregators there are
    #[arg(long = "aggregators", value_name = "COUNT", value_parser = clap::value_parser!(u32).range(2..=4096))]
    aggregator_count: u32,
    #[command(flatten)]
    aggregator: AggregatorOptions,
    #[command(flatten)]
    speeds: AggregatorSpeeds,
    /// Each aggregator's disk rate, reads and writes together
    #[arg(long, value_name = "RATE", default_value = "2GB/s", value_parser = parse_rate)]
    disk_rate: u64,
    /// What one aggregator thread can receive; `bench` measures it as bytes per aggregator CPU-second
    #[arg(long, value_name = "RATE", default_value = "1.5GB/s", value_parser = parse_rate)]
    thread_rate: u64,
    /// How long a site may stay silent before it is dropped
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    site_timeout: Duration,
    /// Lose one aggregator for good halfway through the round
    #[arg(long)]
    lose_aggregator: bool,
    #[command(flatten)]
    workload: Workload,
}

#[derive(Serialize)]
struct Forecast {
    #[serde(flatten)]
    upload: Prediction,
    lower_bound_seconds: f64,
    download_seconds: f64,
    bottleneck: &'static str,
    closes_in_time: bool,
    /// Fastest first. Empty if the round closes in time.
    remedies: Vec<Remedy>,
}

#[derive(Serialize)]
struct Remedy {
    change: &'static str,
    round_seconds: f64,
}

type Upgrade = (&'static str, fn(&mut Scenario));

const UPGRADES: [Upgrade; 6] = [
    ("twice the ingress and cores on each aggregator", |scenario| {
        scenario.hardware.ingress_rates.iter_mut().for_each(|rate| *rate *= 2.0)
    }),
    ("a spool disk for every input, at twice the ingress rate", add_spool_disk),
    ("twice the site uplinks", |scenario| scenario.sites.iter_mut().for_each(|site| site.uplink_rate *= 2.0)),
    ("four times the aggregator memory", |scenario| {
        scenario.hardware.limits.memory_block_count *= 4;
        scenario.hardware.limits.upload_connection_limit *= 4;
    }),
    ("half the site timeout", |scenario| scenario.site_timeout_seconds /= 2.0),
    ("twice the aggregators, each with such a spool disk", |scenario| {
        add_spool_disk(scenario);
        scenario.hardware.ingress_rates.extend_from_within(..);
    }),
];

fn add_spool_disk(scenario: &mut Scenario) {
    let hardware = &mut scenario.hardware;
    hardware.disk_rate = hardware.ingress_rates.iter().map(|rate| 2.0 * rate).fold(hardware.disk_rate, f64::max);
    (hardware.disk_bytes, hardware.limits.spool_limit_bytes) = (u64::MAX, u64::MAX);
    hardware.limits.spool_policy = Default::default();
}

fn describe_site(plan: &SitePlan, update_bytes: u64) -> Option<SiteBehavior> {
    let get_fraction = |after_bytes: u64| after_bytes as f64 / update_bytes as f64;
    let pause = plan.fault.and_then(|fault| match fault {
        Fault::Stall { after_bytes, duration } | Fault::Restart { after_bytes, duration } => {
            Some((get_fraction(after_bytes), duration.as_secs_f64()))
        }
        Fault::Dropout { after_bytes } => Some((get_fraction(after_bytes), f64::INFINITY)),
        Fault::Absent => None,
    });
    let ready_seconds = (plan.fault != Some(Fault::Absent)).then_some(plan.ready_after.as_secs_f64());
    Some(SiteBehavior {
        uplink_rate: plan.uplink? as f64,
        round_trip_seconds: plan.round_trip.as_secs_f64(),
        ready_seconds,
        pause,
    })
}

impl PlanArguments {
    fn get_thread_count(&self) -> usize {
        self.aggregator.thread_count.unwrap_or(4)
    }

    fn get_cpu_rate(&self) -> u64 {
        self.thread_rate.saturating_mul(self.get_thread_count() as u64)
    }

    /// Returns each aggregator's rate through links of `link_rate`.
    fn list_rates(&self, link_rate: u64) -> Vec<u64> {
        let rates =
            (0..self.aggregator_count).map(|index| self.speeds.scale_rate(link_rate, index, self.aggregator_count));
        rates.map(|rate| rate.min(self.get_cpu_rate())).collect()
    }

    fn build_scenario(&self, plans: &[SitePlan], ingress_rates: &[u64], bound_seconds: f64) -> Result<Scenario> {
        let memory_limit = self.aggregator.get_memory_limit();
        let layout = build_flat_layout(self.dtype, self.update_size)?;
        let vector = VectorSpec::new(&layout, choose_slice_count(&layout, self.aggregator_count), memory_limit, false);
        let block_bytes = vector.block_lane_count as usize * 4;
        let block_count =
            self.update_size as f64 * plans.len() as f64 / block_bytes as f64 / f64::from(self.aggregator_count);
        if block_count > MAX_BLOCK_COUNT {
            let message = format!(
                "each aggregator would take {block_count:.0} blocks, and the model's limit is {MAX_BLOCK_COUNT}"
            );
            return Err(build_argument_error(message + ": raise --aggregators"));
        }
        let limits = Limits {
            spool_limit_bytes: self.aggregator.spool_limit.unwrap_or(u64::MAX),
            spool_policy: self.aggregator.spool_policy.unwrap_or_default(),
            max_ingress: ingress_rates.iter().copied().min(),
            ..Budget::new(memory_limit, self.get_thread_count(), block_bytes)
                .map_err(|error| build_argument_error(error.to_string()))?
                .build_limits()
        };
        let sites = plans.iter().map(|plan| describe_site(plan, self.update_size)).collect::<Option<_>>();
        Ok(Scenario {
            vector,
            hardware: Hardware {
                ingress_rates: ingress_rates.iter().map(|&rate| rate as f64).collect(),
                ingress_jitter: 0.0,
                disk_rate: self.disk_rate as f64,
                disk_pause: 0.0..0.0,
                disk_bytes: self.aggregator.disk_limit.unwrap_or(u64::MAX),
                limits,
            },
            sites: sites.ok_or_else(|| build_argument_error("plan needs --uplink, the slowest site's rate"))?,
            site_timeout_seconds: self.site_timeout.as_secs_f64(),
            cutoff_seconds: (self.workload.ready_spread + ABSENCE_CUTOFF_MARGIN).as_secs_f64(),
            aggregator_loss_seconds: self.lose_aggregator.then_some(bound_seconds / 2.0),
            max_seconds: bound_seconds * MAX_BOUND_RATIO + 10.0 * self.site_timeout.as_secs_f64(),
        })
    }

    /// `link_name` names the resource that sets the lower bound.
    fn find_bottleneck(&self, upload: &Prediction, bound_seconds: f64, link_name: &'static str) -> &'static str {
        if upload.disk_utilization > 0.85 {
            return "aggregator disk";
        }
        if upload.round_seconds.is_some_and(|seconds| seconds <= bound_seconds * NEAR_BOUND_RATIO) {
            return link_name;
        }
        let times = upload.times;
        // A tick with both new and resent bytes counts for only one of them, so the byte counts divide the time.
        let transfer_ms = times.network_ms + times.resend_ms;
        let first_transfer_ms = (transfer_ms as f64 / upload.sent_bytes_per_accepted_byte.max(1.0)) as u64;
        let surplus_network_ms = first_transfer_ms.saturating_sub((bound_seconds * 1e3) as u64);
        let causes = [
            (surplus_network_ms, if self.lose_aggregator { "the lost aggregator's slices" } else { link_name }),
            (transfer_ms - first_transfer_ms, "resends after dropouts or late offers"),
            (times.site_ms, "slow or stalled sites"),
            (times.credit_ms, "aggregator memory"),
            (times.disk_ms, "aggregator disk"),
            (times.idle_ms, "late offers"),
        ];
        causes.into_iter().max().expect("there are causes").1
    }

    fn build_forecast(&self) -> Result<Forecast> {
        self.workload.check_fault_counts()?;
        let link_rate = self.aggregator.max_ingress;
        let link_rate =
            link_rate.ok_or_else(|| build_argument_error("plan needs --max-ingress, each aggregator's link rate"))?;
        let ingress_rates = self.list_rates(link_rate);
        let get_total = |rates: &[u64]| rates.iter().copied().reduce(u64::saturating_add);
        let capacity = Capacity {
            total_ingress: get_total(&ingress_rates),
            total_egress: get_total(&self.list_rates(self.aggregator.max_egress.unwrap_or(link_rate))),
            total_disk_rate: Some(self.disk_rate.saturating_mul(self.aggregator_count.into())),
        };
        let (plans, size) = (self.workload.build_plans(0, self.update_size), self.update_size);
        let lower_bound_seconds = capacity.compute_round_bound(&plans, size, size).expect("the rates are known");
        let scenario = self.build_scenario(&plans, &ingress_rates, lower_bound_seconds)?;
        let upload = predict_round(&scenario);

        let round_seconds = upload.round_seconds.unwrap_or(f64::INFINITY);
        let link_name = match () {
            () if Capacity::default().compute_round_bound(&plans, size, size) >= Some(lower_bound_seconds) => {
                "site uplinks"
            }
            () if self.get_cpu_rate() < link_rate => "aggregator CPU",
            () => "aggregator ingress",
        };
        let bottleneck = self.find_bottleneck(&upload, lower_bound_seconds, link_name);
        let closes_in_time = round_seconds <= self.round_time.as_secs_f64();
        Ok(Forecast {
            upload,
            lower_bound_seconds,
            download_seconds: capacity.compute_download_bound(&plans, size).expect("the rates are known"),
            bottleneck,
            closes_in_time,
            remedies: if closes_in_time { Vec::new() } else { find_remedies(&scenario, round_seconds) },
        })
    }
}

/// Returns the upgrades that each gain at least a tenth by themselves.
fn find_remedies(scenario: &Scenario, round_seconds: f64) -> Vec<Remedy> {
    let try_upgrade = |(change, upgrade): Upgrade| {
        let mut upgraded = scenario.clone();
        upgrade(&mut upgraded);
        upgraded.max_seconds = upgraded.max_seconds.min(round_seconds * 0.9);
        Some(Remedy { change, round_seconds: predict_round(&upgraded).round_seconds? })
    };
    let mut remedies: Vec<Remedy> = std::thread::scope(|scope| {
        let threads = UPGRADES.map(|upgrade| scope.spawn(move || try_upgrade(upgrade)));
        threads.into_iter().filter_map(|thread| thread.join().expect("the model does not panic")).collect()
    });
    remedies.sort_by(|left, right| left.round_seconds.total_cmp(&right.round_seconds));
    remedies
}

pub fn run_plan(arguments: &PlanArguments, context: &Context) -> CommandResult {
    let forecast = arguments.build_forecast()?;
    let format_seconds = |seconds: f64| format_duration(Duration::from_secs_f64(seconds));
    let mut text = format!(
        "Upload to commit: {} (lower bound {}), {:.2} bytes sent per accepted byte\nDownload by all sites: {}\n\
         Bottleneck: {}\nThe round {} within {}.",
        forecast.upload.round_seconds.map_or(format!("over {MAX_BOUND_RATIO} times the lower bound"), format_seconds),
        format_seconds(forecast.lower_bound_seconds),
        forecast.upload.sent_bytes_per_accepted_byte,
        format_seconds(forecast.download_seconds),
        forecast.bottleneck,
        if forecast.closes_in_time { "closes" } else { "does not close" },
        format_duration(arguments.round_time),
    );
    for Remedy { change, round_seconds } in &forecast.remedies {
        let _ = write!(text, "\n  With {change}: {}", format_seconds(*round_seconds));
    }
    context.output.print_result(&forecast, text);
    Ok(())
}
