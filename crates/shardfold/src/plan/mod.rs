//! `plan`: predicts a round and a period of the workload that `bench` would run, on hardware that the options describe.

mod advice;
mod compression;
mod deployment;
mod sizing;
mod timeline;

use std::fmt::Write;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clap::Args;
use serde::Serialize;
use serde_json::json;
use shardfold_aggregator::Budget;
use shardfold_config::{format_duration, format_size, parse_duration, parse_rate, parse_size};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::fold::Limits;
use shardfold_core::geometry::VectorSpec;
use shardfold_core::layout::LaneType;
use shardfold_core::model::choose_slice_count;
use shardfold_core::update_kind::{ResultDtype, UpdateDtype};
use shardfold_simulator::predict::{Costs, Hardware, Prediction, Scenario, count_simulated_blocks};
use shardfold_simulator::values::{Distribution, MODEL_SITE};

use self::advice::{Remedy, find_remedies, format_remedies, predict_bottleneck};
use self::compression::{measure_float28_fraction, measure_wire_fraction};
use self::deployment::{COSTS, Deployment, SimulationProgress, choose_speedup};
use self::sizing::{
    MAX_AGGREGATOR_COUNT, MIN_AGGREGATOR_COUNT, Trial, format_fewest_aggregators, search_aggregator_count,
};
use self::timeline::build_sample_printer;
use crate::bench::arguments::ABSENCE_CUTOFF_MARGIN;
use crate::bench::bound::Capacity;
use crate::bench::local::{Dtype, build_flat_layout};
use crate::bench::preset::PresetArguments;
use crate::bench::workload::{AggregatorSpeeds, NodeFaults, Workload, parse_fraction};
use crate::context::Context;
use crate::deploy::{AggregatorOptions, build_argument_error};
use crate::output::{CommandResult, Output};
use crate::progress::{ProgressDisplay, ProgressSample};

/// The model gives up at this multiple of the lower bound.
const MAX_BOUND_RATIO: f64 = 12.0;
/// Above this multiple of the lower bound, something other than a link is the bottleneck.
const NEAR_BOUND_RATIO: f64 = 1.15;
/// The most blocks that a simulated aggregator receives, which takes a few minutes.
const MAX_BLOCK_COUNT: u64 = 60_000_000;
const DEFAULT_PERIOD: Duration = Duration::from_secs(20 * 60);
const DAY_SECONDS: f64 = 86_400.0;
const PROGRESS_EVENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args, Clone)]
pub struct PlanArguments {
    /// The size of one site's update
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    update_size: u64,
    /// The update's element type
    #[arg(long, default_value = "f32")]
    dtype: Dtype,
    /// The time from one commit to the next, in which every site must download, train and upload
    /// [default: 20m, or its equivalent in a reduction of production]
    #[arg(long, alias = "round-time", value_name = "DURATION", value_parser = parse_duration)]
    period: Option<Duration>,
    /// How long each site trains between its download and its offer
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    training_time: Duration,
    /// Predict only the round: one simulation, without the period, the bottleneck and the remedies
    #[arg(long)]
    round_only: bool,
    /// How many HTTP caches serve the downloads
    #[arg(long = "caches", value_name = "COUNT", default_value_t = 0)]
    cache_count: u32,
    /// Predict transfers without compression
    #[arg(long = "no-compression")]
    is_uncompressed: bool,
    /// How many aggregators there are
    #[arg(long = "aggregators", value_name = "COUNT", value_parser = clap::value_parser!(u32)
        .range(i64::from(MIN_AGGREGATOR_COUNT)..=i64::from(MAX_AGGREGATOR_COUNT)))]
    aggregator_count: u32,
    /// Search for the fewest aggregators with which --period fits, from --aggregators on, instead of listing remedies
    #[arg(long, conflicts_with = "round_only")]
    find_aggregators: bool,
    #[command(flatten)]
    aggregator: AggregatorOptions,
    #[command(flatten)]
    speeds: AggregatorSpeeds,
    /// Each aggregator's disk rate, reads and writes together
    #[arg(long, value_name = "RATE", default_value = "2GB/s", value_parser = parse_rate)]
    disk_rate: u64,
    /// How many small reads and writes each aggregator's disk completes in a second
    #[arg(long, value_name = "COUNT", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    disk_iops: u32,
    /// What one aggregator core receives and folds, without the costs of each block and of the disk
    #[arg(long, value_name = "RATE", default_value = "1250MB/s", value_parser = parse_rate)]
    thread_rate: u64,
    /// The fraction of blocks that lose a packet while an aggregator's link is congested
    #[arg(long, value_name = "FRACTION", default_value_t = 0.03, value_parser = parse_fraction)]
    congestion_loss: f64,
    /// Each aggregator's link rate varies at random by up to this fraction
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    ingress_jitter: f64,
    /// How many of the aggregators to simulate. More can diverge, and take longer
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..=128))]
    simulated_aggregators: u16,
    /// Simulate a long round at its real length instead of a fraction of it, which takes minutes
    // It keeps round trips and the leader's timers in proportion. It is off because it takes about twice the CPU time. Turn it
    // on to confirm a prediction that barely fits its period. See journal/simulator.md.
    #[arg(long)]
    full_length: bool,
    /// Print the state of the period, or with --round-only of the round, at this interval of simulated time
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
    preset: PresetArguments,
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
    bottleneck: Option<&'static str>,
    #[serde(flatten)]
    period: Option<PeriodForecast>,
}

#[derive(Serialize)]
struct PeriodForecast {
    download_seconds: f64,
    period_seconds: Option<f64>,
    period_lower_bound_seconds: f64,
    /// Present if the workload is a reduction of production.
    production_period_seconds: Option<f64>,
    /// From the aggregators to sites and caches.
    egress_bytes_per_day: u64,
    /// The longest training time that fits `--period`. `None` if the transfers alone take longer.
    max_training_seconds: Option<f64>,
    closes_in_time: bool,
    #[serde(skip)]
    commit_seconds: Option<f64>,
    /// Fastest first. Empty if the period fits.
    remedies: Vec<Remedy>,
    /// From `--find-aggregators`, if any count fits.
    fewest_aggregators: Option<Trial>,
}

fn add_rates(rates: &[u64]) -> u64 {
    rates.iter().copied().fold(0, u64::saturating_add)
}

impl PlanArguments {
    fn get_thread_count(&self) -> usize {
        self.aggregator.thread_count.unwrap_or(4)
    }

    /// Returns each aggregator's rate through links of `link_rate`, in ascending order.
    fn list_rates(&self, link_rate: u64) -> Vec<u64> {
        let rates =
            (0..self.aggregator_count).map(|index| self.speeds.scale_rate(link_rate, index, self.aggregator_count));
        rates.collect()
    }

    /// Returns the sizes of an upload and a download in their dtypes, without compression.
    fn count_wire_bytes(&self) -> [u64; 2] {
        let upload_bytes = self.sites.update_dtype.count_encoded_bytes(self.update_size as usize) as u64;
        [upload_bytes, if self.sites.result_dtype.is_f32() { self.update_size } else { self.update_size / 2 }]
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
        let vector = VectorSpec::new(&layout, choose_slice_count(&layout, self.aggregator_count), memory_limit, false);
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
            update_kind: self.sites.get_update_kind(),
            update_dtype: self.sites.update_dtype,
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
                download_core_count: 0.0,
                download_seconds: 0.0,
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

    fn build_deployment(&self) -> Result<Deployment> {
        let scenario = self.build_scenario()?;
        let block_count = count_simulated_blocks(&scenario);
        if block_count > MAX_BLOCK_COUNT {
            return Err(build_argument_error(format!(
                "each aggregator would take {block_count} blocks, and the model's limit is {MAX_BLOCK_COUNT}: \
                 raise --aggregators or --memory-limit"
            )));
        }
        let lane_type = scenario.vector.segments[0].lane_type;
        let Workload { update_dtype, result_dtype, .. } = self.sites;
        if lane_type != LaneType::F32 && !(update_dtype.is_f32() && result_dtype.is_f32()) {
            return Err(build_argument_error("--update-dtype and --result-dtype round only a model of --dtype f32"));
        }
        let get_wire_fraction = |lane_type, distribution, site| {
            if self.is_uncompressed { 1.0 } else { measure_wire_fraction(lane_type, distribution, site) }
        };
        let [narrow_fraction, result_fraction] =
            self.count_wire_bytes().map(|size| size as f64 / self.update_size as f64);
        let upload_wire_fraction = match update_dtype {
            UpdateDtype::F32 => get_wire_fraction(lane_type, scenario.distribution, scenario.sites[0].site),
            UpdateDtype::BF16 => get_wire_fraction(LaneType::BF16, Distribution::Deltas, scenario.sites[0].site),
            UpdateDtype::Mxfp8 | UpdateDtype::Mxfp4 => 1.0,
        };
        let has_float28 = update_dtype.is_f32() && !self.is_uncompressed;
        let float28_fraction =
            has_float28.then(|| measure_float28_fraction(lane_type, scenario.distribution, scenario.sites[0].site));
        let result_type = if result_dtype.is_f32() { lane_type } else { LaneType::BF16 };
        Ok(Deployment {
            memory_limit: self.aggregator.get_memory_limit(),
            narrow_fraction,
            upload_wire_fraction,
            busy_wire_fraction: float28_fraction.unwrap_or(1.0),
            // A mean of any updates has no trailing zero bits, and so compresses as weights do.
            download_wire_fraction: result_fraction * get_wire_fraction(result_type, Distribution::Weights, MODEL_SITE),
            cache_count: self.cache_count,
            training_seconds: self.training_time.as_secs_f64(),
            max_staleness: self.sites.max_staleness,
            speedup: if self.full_length { 1.0 } else { choose_speedup(&scenario) },
            site_divisor: 1,
            progress: Default::default(),
            scenario,
        })
    }

    /// Returns the round and the cause of its time above `bound_seconds`, or else the resource that sets that bound.
    fn explain_round(&self, deployment: &Deployment, bound_seconds: f64) -> (Prediction, &'static str) {
        let [upload_bytes, result_bytes] = self.count_wire_bytes();
        let uplink_seconds =
            Capacity::default().compute_round_bound(&deployment.scenario.sites, upload_bytes, result_bytes);
        let resource = if uplink_seconds >= Some(bound_seconds) { "site uplinks" } else { "aggregator ingress" };
        let (round, cause) =
            predict_bottleneck(deployment, bound_seconds * deployment.upload_wire_fraction * NEAR_BOUND_RATIO);
        (round, cause.unwrap_or(resource))
    }

    /// Returns the lower bounds of the round and the period, and sets the time at which simulations give up.
    fn apply_bounds(&self, deployment: &mut Deployment) -> [f64; 2] {
        let (Scenario { sites, hardware, .. }, sizes) = (&deployment.scenario, self.count_wire_bytes());
        let capacity = Capacity {
            total_ingress: Some(add_rates(&hardware.ingress_rates)),
            total_egress: (self.cache_count == 0).then_some(hardware.total_egress),
            total_disk_rate: Some(self.disk_rate.saturating_mul(self.aggregator_count.into())),
        };
        let [lower_bound_seconds, period_lower_bound_seconds] = [
            capacity.compute_round_bound(sites, sizes[0], sizes[1]),
            capacity.compute_period_bound(sites, sizes, deployment.training_seconds, deployment.max_staleness),
        ]
        .map(|bound| bound.expect("the rates are known"));
        deployment.scenario.max_seconds += lower_bound_seconds.max(period_lower_bound_seconds) * MAX_BOUND_RATIO;
        [lower_bound_seconds, period_lower_bound_seconds]
    }

    /// Returns the deployment under changed options, unless they are invalid.
    fn build_variant(&self, deployment: &Deployment, change: impl FnOnce(&mut Self)) -> Option<Deployment> {
        let mut arguments = self.clone();
        change(&mut arguments);
        let mut variant = Deployment { progress: deployment.progress.clone(), ..arguments.build_deployment().ok()? };
        arguments.apply_bounds(&mut variant);
        Some(variant)
    }

    /// Returns the round options that may shorten the period. Both change what the sites train.
    fn list_training_variants(&self, deployment: &Deployment) -> Vec<(String, Deployment)> {
        let narrow = self.sites.update_dtype.is_f32().then(|| {
            let variant = self.build_variant(deployment, |Self { sites, .. }| {
                (sites.update_dtype, sites.distribution) = (UpdateDtype::BF16, Distribution::Deltas);
                sites.result_dtype = ResultDtype::BF16;
            });
            Some(("deltas and results rounded to BF16 (--update-dtype bf16 --result-dtype bf16)".into(), variant?))
        });
        let stale = (self.sites.max_staleness == 0).then(|| {
            let variant = self.build_variant(deployment, |Self { sites, .. }| {
                (sites.max_staleness, sites.distribution) = (1, Distribution::Deltas);
            });
            Some(("deltas that are one round stale (--max-staleness 1)".into(), variant?))
        });
        [narrow, stale].into_iter().flatten().flatten().collect()
    }

    fn find_fewest_aggregators(&self, deployment: &Deployment, period_seconds: Option<f64>) -> Option<Trial> {
        let predict_seconds = |aggregator_count| {
            let variant = self.build_variant(deployment, |arguments| arguments.aggregator_count = aggregator_count)?;
            Some(variant.add_training(variant.simulate_round(&variant.build_period()).round_seconds?))
        };
        let period_seconds = period_seconds.unwrap_or(f64::INFINITY);
        let first = Trial { aggregator_count: self.aggregator_count, period_seconds };
        let max_seconds = self.get_period().as_secs_f64();
        search_aggregator_count(first, max_seconds, |count| predict_seconds(count).unwrap_or(f64::INFINITY))
    }

    fn build_forecast(&self, deployment: &mut Deployment, output: Output) -> Forecast {
        let [lower_bound_seconds, period_lower_bound_seconds] = self.apply_bounds(deployment);
        let deployment = &*deployment;
        let simulate_round = |scenario: Scenario| match self.timeline {
            Some(interval) => deployment.simulate_timeline(&scenario, interval, build_sample_printer(output)),
            None => deployment.simulate_round(&scenario),
        };
        let (round, bottleneck, period) = match self.round_only {
            true => (simulate_round(deployment.build_round()), None, None),
            // The period runs outside rayon's pool, so that it never queues behind the bottleneck's simulations.
            false => std::thread::scope(|scope| {
                let explanation = scope.spawn(|| self.explain_round(deployment, lower_bound_seconds));
                let commit_seconds = simulate_round(deployment.build_period()).round_seconds;
                let period = self.build_period_forecast(deployment, commit_seconds, period_lower_bound_seconds);
                if let Some(seconds) = period.period_seconds.filter(|_| !explanation.is_finished()) {
                    let duration = format_duration(Duration::from_secs_f64(seconds));
                    let event = json!({ "event": "period", "period_seconds": seconds });
                    output.print_event(&event, format!("The period takes {duration}. Searching for the bottleneck"));
                }
                let (round, bottleneck) = explanation.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                (round, Some(bottleneck), Some(period))
            }),
        };
        let lower_bound_ratio = round.round_seconds.map(|seconds| seconds / lower_bound_seconds);
        Forecast { round, lower_bound_seconds, lower_bound_ratio, bottleneck, period }
    }

    fn compute_production_scale(&self) -> Option<f64> {
        let parameter_count = build_flat_layout(self.dtype, self.update_size).ok()?.tensors[0].get_lane_count();
        self.preset.compute_production_scale(parameter_count, self.replica)
    }

    fn get_period(&self) -> Duration {
        self.period.unwrap_or(DEFAULT_PERIOD.div_f64(self.compute_production_scale().unwrap_or(1.0)))
    }

    fn build_period_forecast(
        &self,
        deployment: &Deployment,
        commit_seconds: Option<f64>,
        period_lower_bound_seconds: f64,
    ) -> PeriodForecast {
        let (max_seconds, download_seconds) =
            (self.get_period().as_secs_f64(), deployment.build_period().hardware.download_seconds);
        let period_seconds = commit_seconds.map(|seconds| deployment.add_training(seconds));
        let closes_in_time = period_seconds.is_some_and(|seconds| seconds <= max_seconds);
        // The transfers that do not overlap the training, by staleness.
        let get_serial_seconds =
            |commit_seconds| [commit_seconds, download_seconds, 0.0][deployment.max_staleness as usize];
        let periods_per_day = DAY_SECONDS / period_seconds.unwrap_or(0.0).max(max_seconds);
        PeriodForecast {
            download_seconds,
            period_seconds,
            period_lower_bound_seconds,
            production_period_seconds: period_seconds
                .zip(self.compute_production_scale())
                .map(|(seconds, scale)| seconds * scale),
            egress_bytes_per_day: (deployment.count_egress_bytes() * periods_per_day) as u64,
            max_training_seconds: commit_seconds
                .filter(|seconds| seconds.max(download_seconds) <= max_seconds)
                .map(|seconds| max_seconds - get_serial_seconds(seconds)),
            closes_in_time,
            commit_seconds,
            remedies: Vec::new(),
            fewest_aggregators: None,
        }
    }

    fn format_forecast(&self, Forecast { round, lower_bound_seconds, bottleneck, period, .. }: &Forecast) -> String {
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
        let (Some(period), Some(bottleneck)) = (period, bottleneck) else { return text };
        let verdict = match period.max_training_seconds.map(format_seconds) {
            Some(training_time) if period.closes_in_time => format!("fits, with up to {training_time} of training"),
            Some(training_time) => format!("leaves only {training_time} for training"),
            None => "does not fit, even without training".to_owned(),
        };
        let _ = write!(
            text,
            "\nBottleneck of the upload: {bottleneck}\nDownload by all sites: {}\nPeriod with {} of training: {}",
            format_seconds(period.download_seconds),
            format_duration(self.training_time),
            format_time(period.period_seconds, period.period_lower_bound_seconds),
        );
        if let Some(seconds) = period.production_period_seconds {
            let _ = write!(text, "\nPeriod in production: {}", format_seconds(seconds));
        }
        let _ = write!(
            text,
            "\nEgress of the aggregators: {} a day\nA period of {} {verdict}.",
            format_size(period.egress_bytes_per_day),
            format_duration(self.get_period()),
        );
        text
    }
}

/// Runs `simulate` off the runtime's threads, so that a signal ends the command. Shows `progress` if it is given.
async fn run_simulations<T: Send + 'static>(
    output: Output,
    progress: Option<&SimulationProgress>,
    simulate: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let task = tokio::task::spawn_blocking(simulate);
    let display = ProgressDisplay { output, event_interval: PROGRESS_EVENT_INTERVAL, event_key: "bytes_folded" };
    let take_sample = |progress: &SimulationProgress| ProgressSample {
        label: "simulating",
        done_bytes: progress.folded_bytes.load(Ordering::Relaxed),
        total_bytes: progress.total_bytes.load(Ordering::Relaxed),
    };
    let outcome = match progress {
        Some(progress) => display.show_during(task, || take_sample(progress)).await,
        None => task.await,
    };
    outcome.map_err(|error| Error::new(ErrorCode::Unavailable, format!("the simulation failed: {error}")))
}

/// Prints the prediction before it simulates the remedies.
pub async fn run_plan(arguments: PlanArguments, context: &Context) -> CommandResult {
    let (output, mut deployment) = (context.output, arguments.build_deployment()?);
    let progress = arguments.timeline.is_none().then(|| deployment.progress.clone());
    let predict = move || {
        let forecast = arguments.build_forecast(&mut deployment, output);
        (arguments.format_forecast(&forecast), forecast, deployment, arguments)
    };
    let (mut text, mut forecast, deployment, arguments) = run_simulations(output, progress.as_deref(), predict).await?;
    let mut event = json!(forecast);
    if let Some(period) = forecast.period.as_mut().filter(|period| !period.closes_in_time || arguments.find_aggregators)
    {
        event["event"] = json!("prediction");
        output.print_result(&event, text);
        let (commit_seconds, period_seconds) = (period.commit_seconds, period.period_seconds);
        if arguments.find_aggregators {
            let search = move || arguments.find_fewest_aggregators(&deployment, period_seconds);
            period.fewest_aggregators = run_simulations(output, progress.as_deref(), search).await?;
            text = format_fewest_aggregators(period.fewest_aggregators);
        } else {
            let search =
                move || find_remedies(&deployment, commit_seconds, arguments.list_training_variants(&deployment));
            period.remedies = run_simulations(output, progress.as_deref(), search).await?;
            text = format_remedies(&period.remedies);
        }
    }
    output.print_result(&forecast, text);
    Ok(())
}
