//! `plan`: predicts a round and a period of the workload that `bench` would run, on hardware that the options describe.

mod advice;
mod compression;
mod timeline;

use std::fmt::Write;
use std::time::Duration;

use clap::Args;
use serde::Serialize;
use shardfold_aggregator::Budget;
use shardfold_config::{format_duration, parse_duration, parse_rate, parse_size};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::fold::Limits;
use shardfold_core::geometry::VectorSpec;
use shardfold_core::model::choose_slice_count;
use shardfold_simulator::predict::{
    Costs, Hardware, Prediction, Scenario, count_simulated_blocks, predict_downloads, predict_round, predict_timeline,
};
use shardfold_simulator::values::{Distribution, MODEL_SITE};

use self::advice::{Remedy, find_bottleneck, find_remedies};
use self::compression::measure_wire_fraction;
use self::timeline::build_sample_printer;
use super::arguments::ABSENCE_CUTOFF_MARGIN;
use super::bound::Capacity;
use super::local::{Dtype, build_flat_layout};
use super::reference::ReferenceArguments;
use super::workload::{AggregatorSpeeds, NodeFaults, Workload, parse_fraction};
use crate::context::Context;
use crate::deploy::{AggregatorOptions, build_argument_error};
use crate::output::{CommandResult, Output};

/// The model gives up at this multiple of the lower bound.
const MAX_BOUND_RATIO: f64 = 12.0;
/// Above this multiple of the lower bound, something other than a link is the bottleneck.
const NEAR_BOUND_RATIO: f64 = 1.15;
/// The most blocks that a simulated aggregator receives, which takes a few minutes.
const MAX_BLOCK_COUNT: u64 = 30_000_000;
/// journal/simulator.md has the calibration. `--thread-rate` gives the cost of a received byte.
const COSTS: Costs = Costs {
    received_byte: 0.0,
    block: 20e-6,
    handshake: 1e-3,
    disk_byte: 0.5e-9,
    disk_call: 30e-6,
    disk_operation: 0.0,
};

#[derive(Args)]
pub struct PlanArguments {
    /// The size of one site's update
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    update_size: u64,
    /// The update's element type
    #[arg(long, default_value = "f32")]
    dtype: Dtype,
    /// The time from one commit to the next, in which every site must download, train and upload
    #[arg(long, alias = "round-time", value_name = "DURATION", default_value = "20m", value_parser = parse_duration)]
    period: Duration,
    /// How long each site trains between its download and its offer
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    training_time: Duration,
    /// Predict only the round: one simulation, without the period, the bottleneck and the remedies
    #[arg(long)]
    round_only: bool,
    /// Predict transfers without compression
    #[arg(long = "no-compression")]
    is_uncompressed: bool,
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
    /// How many small reads and writes each aggregator's disk completes in a second
    #[arg(long, value_name = "COUNT", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    disk_iops: u32,
    /// What one aggregator core receives and folds, without the costs of each block and of the disk
    #[arg(long, value_name = "RATE", default_value = "850MB/s", value_parser = parse_rate)]
    thread_rate: u64,
    /// The fraction of blocks that lose a packet while an aggregator's link is congested
    #[arg(long, value_name = "FRACTION", default_value_t = 0.05, value_parser = parse_fraction)]
    congestion_loss: f64,
    /// Each aggregator's link rate varies at random by up to this fraction
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    ingress_jitter: f64,
    /// How many of the aggregators to simulate. More can diverge, and take longer
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..=128))]
    simulated_aggregators: u16,
    /// Print the round's state at this interval of simulated time
    #[arg(long, value_name = "DURATION", num_args = 0..=1, default_missing_value = "5s", value_parser = parse_duration)]
    timeline: Option<Duration>,
    /// How long a site may stay silent before it is dropped
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    site_timeout: Duration,
    /// Sites per pass [default: chosen from the site count]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=128))]
    pass_size: Option<u32>,
    #[command(flatten)]
    sites: Workload,
    #[command(flatten)]
    node_faults: NodeFaults,
    #[command(flatten)]
    reference: ReferenceArguments,
    /// Predict the time-scaled replica of a production workload, which `bench` runs
    #[arg(long, requires = "workload")]
    replica: bool,
}

#[derive(Serialize)]
struct Forecast {
    #[serde(flatten)]
    round: Prediction,
    lower_bound_seconds: f64,
    lower_bound_ratio: Option<f64>,
    #[serde(flatten)]
    period: Option<PeriodForecast>,
}

#[derive(Serialize)]
struct PeriodForecast {
    download_seconds: f64,
    period_seconds: Option<f64>,
    period_lower_bound_seconds: f64,
    /// The longest training time that fits `--period`. `None` if the transfers alone take longer.
    max_training_seconds: Option<f64>,
    /// Of the round.
    bottleneck: &'static str,
    closes_in_time: bool,
    /// Fastest first. Empty if the period fits.
    remedies: Vec<Remedy>,
}

/// Returns the period without training time. A training time that all sites share only adds to it.
/// `download_scale` is the download's time with compression over its time at the scenario's rates.
fn predict_period(scenario: &Scenario, download_scale: f64) -> Option<f64> {
    let mut delayed = scenario.clone();
    for (site, seconds) in delayed.sites.iter_mut().zip(predict_downloads(scenario)) {
        site.ready_after += Duration::from_secs_f64(seconds * download_scale);
    }
    predict_round(&delayed).round_seconds
}

fn add_rates(rates: &[u64]) -> u64 {
    rates.iter().copied().fold(0, u64::saturating_add)
}

impl PlanArguments {
    fn get_thread_count(&self) -> usize {
        self.aggregator.thread_count.unwrap_or(4)
    }

    fn get_cpu_rate(&self) -> u64 {
        self.thread_rate.saturating_mul(self.get_thread_count() as u64)
    }

    /// Returns each aggregator's rate through links of `link_rate`, in ascending order.
    fn list_rates(&self, link_rate: u64) -> Vec<u64> {
        let rates =
            (0..self.aggregator_count).map(|index| self.speeds.scale_rate(link_rate, index, self.aggregator_count));
        rates.collect()
    }

    fn build_scenario(&self) -> Result<Scenario> {
        self.sites.check_fault_counts()?;
        let link_rate = self.aggregator.max_ingress;
        let link_rate =
            link_rate.ok_or_else(|| build_argument_error("plan needs --max-ingress, each aggregator's link rate"))?;
        let sites = self.sites.build_plans(0, self.update_size);
        if sites[0].uplink.is_none() {
            return Err(build_argument_error("plan needs --uplink, the slowest site's rate"));
        }
        let memory_limit = self.aggregator.get_memory_limit();
        let layout = build_flat_layout(self.dtype, self.update_size)?;
        let vector = VectorSpec::new(&layout, choose_slice_count(&layout, self.aggregator_count), memory_limit, false)
            .fit_sites(sites.len(), memory_limit);
        let block_bytes = vector.block_lane_count as usize * 4;
        let limits = Limits {
            spool_limit_bytes: self.aggregator.spool_limit.unwrap_or(u64::MAX),
            spool_policy: self.aggregator.spool_policy.unwrap_or_default(),
            ..Budget::new(memory_limit, self.get_thread_count(), block_bytes)
                .map_err(|error| build_argument_error(error.to_string()))?
                .build_limits()
        };
        Ok(Scenario {
            seed: self.sites.get_data_seed(0),
            vector,
            distribution: self.sites.distribution,
            hardware: Hardware {
                ingress_rates: self.list_rates(link_rate),
                ingress_jitter: self.ingress_jitter,
                total_egress: add_rates(&self.list_rates(self.aggregator.max_egress.unwrap_or(link_rate))),
                disk_rate: self.disk_rate,
                disk_pause: 0.0..0.0,
                disk_bytes: self.aggregator.disk_limit.unwrap_or(u64::MAX),
                limits,
                core_count: self.get_thread_count() as f64,
                costs: Costs {
                    received_byte: (self.thread_rate as f64).recip(),
                    disk_operation: f64::from(self.disk_iops).recip(),
                    ..COSTS
                },
                congestion_loss: self.congestion_loss,
            },
            sites,
            node_faults: self.node_faults.list_faults(),
            site_timeout: self.site_timeout,
            cutoff_margin: ABSENCE_CUTOFF_MARGIN,
            pass_size: self.pass_size,
            sample_count: self.simulated_aggregators.into(),
            max_seconds: 10.0 * self.site_timeout.as_secs_f64(),
        })
    }

    /// Returns the resource that sets the round's lower bound.
    fn name_bounding_resource(&self, scenario: &Scenario, bound_seconds: f64) -> &'static str {
        let size = self.update_size;
        match () {
            () if Capacity::default().compute_round_bound(&scenario.sites, size, size) >= Some(bound_seconds) => {
                "site uplinks"
            }
            () if Some(self.get_cpu_rate()) < self.aggregator.max_ingress => "aggregator CPU",
            () => "aggregator ingress",
        }
    }

    fn build_forecast(&self, output: Output) -> Result<Forecast> {
        let (mut scenario, size) = (self.build_scenario()?, self.update_size);
        let block_count = count_simulated_blocks(&scenario);
        if block_count > MAX_BLOCK_COUNT {
            return Err(build_argument_error(format!(
                "each aggregator would take {block_count} blocks, and the model's limit is {MAX_BLOCK_COUNT}: \
                 raise --aggregators or --memory-limit"
            )));
        }
        let capacity = Capacity {
            total_ingress: Some(add_rates(&scenario.hardware.ingress_rates)),
            total_egress: Some(scenario.hardware.total_egress),
            total_disk_rate: Some(self.disk_rate.saturating_mul(self.aggregator_count.into())),
        };
        let [round_bound, period_bound] = [Capacity::compute_round_bound, Capacity::compute_period_bound]
            .map(|compute_bound| compute_bound(capacity, &scenario.sites, size, size).expect("the rates are known"));
        scenario.max_seconds += round_bound.max(period_bound) * MAX_BOUND_RATIO;
        let lane_type = scenario.vector.segments[0].lane_type;
        let get_wire_fraction = |distribution, site| {
            if self.is_uncompressed { 1.0 } else { measure_wire_fraction(lane_type, distribution, site) }
        };
        let upload_fraction = get_wire_fraction(scenario.distribution, scenario.sites[0].site);
        let convert_to_payload = |wire_rate: u64| (wire_rate as f64 / upload_fraction) as u64;
        for rate in &mut scenario.hardware.ingress_rates {
            *rate = convert_to_payload(*rate);
        }
        for rate in
            scenario.sites.iter_mut().flat_map(|site| &mut site.uplink).chain([&mut scenario.hardware.total_egress])
        {
            *rate = convert_to_payload(*rate);
        }
        // A mean of any updates has no trailing zero bits, and so compresses as weights do.
        let download_scale = get_wire_fraction(Distribution::Weights, MODEL_SITE) / upload_fraction;
        let scenario = &scenario;
        let (round, transfer_seconds) = rayon::join(
            || match self.timeline {
                Some(interval) => predict_timeline(scenario, interval, build_sample_printer(output)),
                None => predict_round(scenario),
            },
            || (!self.round_only).then(|| predict_period(scenario, download_scale)),
        );

        let period = transfer_seconds.map(|transfer_seconds| {
            let training_seconds = self.training_time.as_secs_f64();
            let [round_seconds, seconds] =
                [round.round_seconds, transfer_seconds].map(|seconds| seconds.unwrap_or(f64::INFINITY));
            let spare_seconds = self.period.as_secs_f64() - seconds;
            let closes_in_time = training_seconds <= spare_seconds;
            let (cause, remedies) = rayon::join(
                || {
                    (round_seconds > round_bound * upload_fraction * NEAR_BOUND_RATIO)
                        .then(|| find_bottleneck(scenario, round_seconds))?
                },
                || {
                    if closes_in_time {
                        Vec::new()
                    } else {
                        find_remedies(scenario, download_scale, seconds, training_seconds)
                    }
                },
            );
            PeriodForecast {
                download_seconds: download_scale * predict_downloads(scenario).into_iter().fold(0.0, f64::max),
                period_seconds: transfer_seconds.map(|seconds| seconds + training_seconds),
                period_lower_bound_seconds: period_bound + training_seconds,
                max_training_seconds: (spare_seconds >= 0.0).then_some(spare_seconds),
                bottleneck: cause.unwrap_or_else(|| self.name_bounding_resource(scenario, round_bound)),
                closes_in_time,
                remedies,
            }
        });
        let lower_bound_ratio = round.round_seconds.map(|seconds| seconds / round_bound);
        Ok(Forecast { round, lower_bound_seconds: round_bound, lower_bound_ratio, period })
    }

    fn format_forecast(&self, Forecast { round, lower_bound_seconds, period, .. }: &Forecast) -> String {
        let format_seconds = |seconds: f64| format_duration(Duration::from_secs_f64(seconds));
        let format_time = |seconds: Option<f64>, bound: f64| match seconds {
            Some(seconds) => {
                format!(
                    "{}, {:.2}x the lower bound of {}",
                    format_seconds(seconds),
                    seconds / bound,
                    format_seconds(bound)
                )
            }
            None => format!("no commit within {MAX_BOUND_RATIO}x the lower bound of {}", format_seconds(bound)),
        };
        let mut text = format!(
            "Upload to commit: {}\nFor each accepted byte: {:.2} sent, {:.2} written to disk",
            format_time(round.round_seconds, *lower_bound_seconds),
            round.sent_bytes_per_accepted_byte,
            round.written_bytes_per_accepted_byte,
        );
        if round.dropped_healthy_count > 0 {
            let _ = write!(text, "\nHealthy sites that are dropped: {}", round.dropped_healthy_count);
        }
        let Some(period) = period else { return text };
        let verdict = match period.max_training_seconds.map(format_seconds) {
            Some(training_time) if period.closes_in_time => format!("fits, with up to {training_time} of training"),
            Some(training_time) => format!("leaves only {training_time} for training"),
            None => "does not fit, even without training".to_owned(),
        };
        let _ = write!(
            text,
            "\nBottleneck of the upload: {}\nDownload by all sites: {}\nPeriod with {} of training: {}\nA period of {} {verdict}.",
            period.bottleneck,
            format_seconds(period.download_seconds),
            format_duration(self.training_time),
            format_time(period.period_seconds, period.period_lower_bound_seconds),
            format_duration(self.period),
        );
        for Remedy { change, period_seconds } in &period.remedies {
            let _ = write!(text, "\n  With {change}: {}", format_seconds(*period_seconds));
        }
        text
    }
}

/// The simulations run off the runtime's threads, so that a signal ends the command.
pub async fn run_plan(arguments: PlanArguments, context: &Context) -> CommandResult {
    let output = context.output;
    let planning = tokio::task::spawn_blocking(move || {
        arguments.build_forecast(output).map(|forecast| (arguments.format_forecast(&forecast), forecast))
    });
    let (text, forecast) = planning
        .await
        .map_err(|error| Error::new(ErrorCode::Unavailable, format!("the simulation failed: {error}")))??;
    context.output.print_result(&forecast, text);
    Ok(())
}
