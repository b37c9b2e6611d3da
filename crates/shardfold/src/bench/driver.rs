//! Runs one share of a benchmark's rounds: prepares, opens or joins, times, injects node faults and verifies.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use rustix::process::Signal;
use shardfold_client::{Client, SubmitOptions};
use shardfold_core::error::{Error, Result};
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::ids::{NodeName, RoundId, SiteId};
use shardfold_core::protocol::control::RoundOptions;
use shardfold_core::protocol::view::RoundView;
use shardfold_core::settings::NodeRole;
use shardfold_core::update_kind::UpdateKind;
use shardfold_simulator::values::MODEL_SITE;
use shardfold_simulator::workload::{NodeFault, SitePlan};

use super::arguments::{BenchArguments, DownloadMode, UNREACHED_TIME};
use super::bound::Capacity;
use super::check::{check_memory, check_outcomes, check_result};
use super::history::{HistoryFile, RoundHistory};
use super::kept_result::MAX_KEPT_RESULT_BYTES;
use super::local::TemporaryCluster;
use super::phases::list_phases;
use super::pool::{WorkerPool, compute_process_count};
use super::report::{DownloadReport, PeriodReport, RoundReport};
use super::site::{Period, SiteResult, Traffic};
use super::synthetic::UpdateGenerator;
use super::timeline::Timeline;
use super::usage::Counters;
use super::worker::{Preparation, load_site_profile};
use crate::commands::round::get_abort_error;
use crate::context::Context;
use crate::progress::{ProgressDisplay, ProgressSample};

const SENT_BYTES_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_EVENT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Driver<'a> {
    arguments: &'a BenchArguments,
    cluster: Option<&'a TemporaryCluster>,
    profile_directory: PathBuf,
    /// Present on the shares that verify.
    operator: Option<Client>,
    /// This share's lowest site.
    first_site: Client,
    pool: WorkerPool,
    generator: UpdateGenerator,
    parameter_count: u64,
    result_bytes: u64,
    aggregators: Vec<NodeName>,
    capacity: Capacity,
    display: ProgressDisplay,
    history_file: Option<HistoryFile>,
    /// The last round that this share took part in.
    last_round: RoundId,
    /// The last round that this share committed or published.
    last_result: Option<RoundId>,
}

/// The end of a round, as this share saw it.
struct RoundEnd {
    view: RoundView,
    elapsed: Duration,
    time: SystemTime,
}

impl<'a> Driver<'a> {
    pub async fn new(
        arguments: &'a BenchArguments,
        cluster: Option<&'a TemporaryCluster>,
        profile_directory: PathBuf,
        context: &Context,
    ) -> Result<Self> {
        let share = arguments.existing.share;
        let operator = (share.index == 0 || arguments.existing.verify).then(|| context.create_client()).transpose()?;
        let first_site = Client::new(&load_site_profile(&profile_directory, SiteId(share.index + 1))?)?;
        let vector = first_site.get_vector().await?;
        let is_rounded = !arguments.workload.result_dtype.is_f32();
        let rounding = is_rounded.then_some(first_site.get_layout().await?.build_result_rounding());
        let geometry = Geometry::new(&vector, RoundKind::Average).round_result(rounding.as_ref());
        let nodes = first_site.get_directory().await?.0.into_iter();
        let aggregators: Vec<_> =
            nodes.filter(|node| node.role == NodeRole::Aggregator).map(|node| node.name).collect();
        let site_count = arguments.workload.site_count.div_ceil(share.count) as usize;
        let process_count =
            arguments.site_processes.map_or_else(|| compute_process_count(site_count, aggregators.len()), usize::from);
        Ok(Self {
            arguments,
            cluster,
            profile_directory,
            operator,
            first_site,
            pool: WorkerPool::start(
                process_count,
                arguments.site_cores.as_deref().unwrap_or_default(),
                &arguments.list_links(),
            )?,
            generator: UpdateGenerator::new(&vector.segments, arguments.workload.distribution),
            parameter_count: geometry.lane_count,
            result_bytes: geometry.get_output_range(0..geometry.lane_count).end,
            aggregators,
            capacity: arguments.local.complete_capacity(arguments.capacity),
            display: ProgressDisplay {
                output: context.output,
                event_interval: PROGRESS_EVENT_INTERVAL,
                event_key: "bytes_sent",
            },
            history_file: arguments.rounds.history.as_deref().map(HistoryFile::create).transpose()?,
            last_round: RoundId(0),
            last_result: None,
        })
    }

    pub async fn run_round(&mut self, round_index: u64) -> Result<RoundReport> {
        let (workload, share) = (&self.arguments.workload, self.arguments.existing.share);
        let (update_bytes, data_seed) = (self.generator.get_update_bytes(), workload.get_data_seed(round_index));
        let plans = workload.build_plans(round_index, update_bytes);
        let own_plans: Vec<_> =
            plans.iter().skip(share.index as usize).step_by(share.count as usize).cloned().collect();
        let mut report = RoundReport { site_count: workload.site_count, update_bytes, ..Default::default() };

        if let Some(cluster) = self.cluster {
            cluster.restore_nodes(self.get_operator()).await?;
        }
        let started_at = Instant::now();
        let is_period = self.arguments.rounds.training_time.is_some();
        let is_uncompressed = self.arguments.rounds.is_uncompressed;
        let keeps_results = is_period && !is_uncompressed && self.result_bytes <= MAX_KEPT_RESULT_BYTES;
        let preparation = Preparation {
            profile_directory: self.profile_directory.clone(),
            data_seed,
            distribution: workload.distribution,
            is_checksum_timed: is_period && !self.arguments.rounds.untimed_checksum,
            is_uncompressed,
            update_kind: workload.get_update_kind(),
            update_dtype: self.arguments.workload.update_dtype,
            result_dtype: self.arguments.workload.result_dtype,
            update_directory: self.arguments.rounds.update_directory.clone(),
            has_caches: self.arguments.local.cache_count > 0,
            kept_result_bytes: keeps_results.then_some(self.result_bytes),
        };
        self.show_phase("preparing", self.pool.prepare_sites(&preparation, &own_plans)).await?;
        if is_period && round_index == 0 && share.index == 0 {
            // The sites start with the first model, and download the second.
            for seed in keeps_results.then_some(data_seed).into_iter().chain([!data_seed]) {
                self.last_result = Some(self.show_phase("publishing", self.commit_model(seed)).await?);
            }
        }
        report.preparation_seconds = started_at.elapsed().as_secs_f64();
        if share.count > 1 {
            self.last_round = self.show_phase("joining", self.wait_at_barrier()).await?;
        }

        let download_round = self.last_result.filter(|_| self.arguments.is_download_concurrent());
        let started_at = SystemTime::now();
        let (view, outcomes) = self.time_round(&plans, &own_plans, download_round, &mut report).await?;
        let accepted_own_count = outcomes.iter().filter(|(_, error)| error.is_none()).count() as u64;
        let history = RoundHistory { view, data_seed, outcomes, started_at, ended_at: SystemTime::now() };
        self.history_file.iter().try_for_each(|file| file.record_sites(&history, &plans))?;
        let view = &history.view;
        (self.last_round, self.last_result) = (view.round, Some(view.round));
        if self.arguments.rounds.download == Some(DownloadMode::After) {
            report.download = Some(self.show_phase("downloading", self.time_download(view.round, &plans)).await?);
        }

        // A site sees only its own ID in a round's lists.
        report.accepted_count = if self.operator.is_some() { view.accepted.len() as u64 } else { accepted_own_count };
        report.accepted_bytes = report.accepted_count * update_bytes;
        report.accepted_bytes_per_second = report.accepted_bytes as f64 / report.round_seconds;
        report.accepted_bytes_per_cpu_second =
            report.usage.aggregator_cpu_seconds.map(|seconds| report.accepted_bytes as f64 / seconds);
        report.sent_bytes_per_accepted_byte =
            (accepted_own_count > 0).then(|| report.sent_bytes as f64 / (accepted_own_count * update_bytes) as f64);
        report.written_bytes_per_accepted_byte =
            report.usage.aggregator_written_bytes.map(|byte_count| byte_count as f64 / report.accepted_bytes as f64);
        report.lower_bound_seconds =
            self.capacity.compute_round_bound(&plans, self.count_upload_bytes(), self.result_bytes);
        report.lower_bound_ratio = report.lower_bound_seconds.map(|bound| report.round_seconds / bound);

        if let Some(operator) = &self.operator {
            report.explanation = operator.explain_round(view.round).await.ok();
            let started_at = Instant::now();
            let check = check_result(operator, view, &plans, |site| self.generator.build_update(data_seed, site));
            let problems = self.show_phase("verifying", check).await?;
            report.verification_seconds = Some(started_at.elapsed().as_secs_f64());
            if let Some(file) = self.history_file.as_ref().filter(|_| share.index == 0) {
                file.record_operator(operator, &history, &problems).await?;
            }
            report.problems.extend(problems);
        }
        report.problems.extend(check_memory(&report.usage));
        if let Some(cluster) = self.cluster {
            report.problems.extend(cluster.check_nodes(&report.killed_nodes)?);
        }
        report.verified = if report.problems.is_empty() { self.operator.as_ref().map(|_| true) } else { Some(false) };
        Ok(report)
    }

    /// Commits the synthetic model of `seed` in the result dtype. A publish is never rounded, but the mean of one site is.
    async fn commit_model(&self, seed: u64) -> Result<RoundId> {
        let (model, result_dtype) =
            (self.generator.build_update(seed, MODEL_SITE), self.arguments.workload.result_dtype);
        if result_dtype.is_f32() {
            return Ok(self.get_operator().publish(model, &SubmitOptions::default()).await?.round);
        }
        let round_options = RoundOptions {
            sites: Some(vec![SiteId(1)]),
            cutoff_ms: UNREACHED_TIME.as_millis() as u64,
            deadline_ms: UNREACHED_TIME.as_millis() as u64,
            min_sites: 1,
            updates: Some(UpdateKind::Weights),
            result_dtype,
            is_optimizer_disabled: true,
            ..Default::default()
        };
        let round = self.get_operator().open_round(round_options).await?.round;
        let options = SubmitOptions { is_unchanged_allowed: true, ..Default::default() };
        Ok(self.first_site.submit(round, model, &options).await?.round)
    }

    /// Returns the size of an upload in the lower bounds, which count narrowing and not compression.
    fn count_upload_bytes(&self) -> u64 {
        self.generator.count_upload_bytes(self.arguments.workload.update_dtype)
    }

    /// Only share 0 may call this.
    fn get_operator(&self) -> &Client {
        self.operator.as_ref().expect("share 0 has the operator's profile")
    }

    async fn show_phase<T>(&self, label: &'static str, work: impl Future<Output = T>) -> T {
        self.display.show_during(work, || ProgressSample { label, done_bytes: 0, total_bytes: 0 }).await
    }

    async fn open_or_join_round(
        &self,
        site_count: u64,
        cutoff: Duration,
        deadline: Duration,
        base: Option<RoundId>,
    ) -> Result<RoundView> {
        let max_staleness = base.map_or(0, |_| self.arguments.workload.max_staleness);
        let options = RoundOptions {
            sites: Some((1..=site_count).map(SiteId).collect()),
            cutoff_ms: cutoff.as_millis() as u64,
            deadline_ms: deadline.as_millis() as u64,
            min_sites: 1,
            base,
            pass_size: self.arguments.rounds.pass_size,
            updates: Some(self.arguments.workload.get_update_kind()),
            update_dtype: self.arguments.workload.update_dtype,
            result_dtype: self.arguments.workload.result_dtype,
            max_staleness,
            is_optimizer_disabled: true,
            ..Default::default()
        };
        match self.arguments.existing.share.index {
            0 => self.get_operator().open_round(options).await,
            _ => self.first_site.wait_next_round(self.last_round).await,
        }
    }

    /// Waits until every share has prepared its updates, with the cluster as the only channel between them: a round
    /// invites each share's first site, and aborts when the last of them declines.
    async fn wait_at_barrier(&self) -> Result<RoundId> {
        let round = self
            .open_or_join_round(self.arguments.existing.share.count, UNREACHED_TIME, UNREACHED_TIME, None)
            .await?
            .round;
        self.first_site.decline_round(round).await?;
        self.first_site.wait_round(round).await.map(|view| view.round)
    }

    /// Fills in the measured fields of `report`. Returns the committed round and what this share's sites were told.
    async fn time_round(
        &self,
        plans: &[SitePlan],
        own_plans: &[SitePlan],
        download_round: Option<RoundId>,
        report: &mut RoundReport,
    ) -> Result<(RoundView, Vec<(SiteId, Option<Error>)>)> {
        let arguments = self.arguments;
        let mut counters = Counters::default();
        if let Some(operator) = &self.operator {
            counters.update_after_reports(operator, self.cluster).await?;
        }
        let (start_counters, start_site_cpu_seconds) = (counters.clone(), self.pool.read_cpu_seconds());

        let requested_at = Instant::now();
        let base = arguments.rounds.training_time.and(self.last_result);
        let RoundView { round, base, stale_bases, .. } =
            self.open_or_join_round(report.site_count, arguments.get_cutoff(), arguments.get_deadline(), base).await?;
        let period = base.zip(arguments.rounds.training_time).map(|(base, training_time)| Period {
            base,
            training_time,
            max_staleness: arguments.workload.max_staleness,
            oldest_base: stale_bases.last().copied().unwrap_or(base),
        });
        let opened_at = if arguments.existing.share.index == 0 { requested_at } else { Instant::now() };
        let download = async {
            let Some(round) = download_round else { return Ok(None) };
            self.time_download(round, plans).await.map(Some)
        };
        let transfers = async {
            tokio::try_join!(self.pool.upload_updates(round, period), self.wait_for_commit(round, opened_at), download)
        };
        let total_bytes = own_plans.iter().filter(|plan| plan.is_healthy()).count() as u64 * report.update_bytes;
        let sent_bytes = Cell::new(0);
        let take_sample = || ProgressSample { label: "uploading", done_bytes: sent_bytes.get(), total_bytes };
        let print_timeline = async {
            let Some((interval, operator)) = arguments.rounds.timeline.zip(self.operator.as_ref()) else {
                return Ok(());
            };
            let (pool, start_counters) = (&self.pool, &start_counters);
            let timeline = Timeline { operator, pool, round, opened_at, start_counters, start_site_cpu_seconds };
            timeline.print_samples(interval, self.display.output).await
        };
        let results = tokio::select! {
            Err(error) = print_timeline => Err(error),
            results = self.display.show_during(transfers, take_sample) => results,
            Err(error) = self.watch_upload(&sent_bytes, total_bytes, &mut counters, &mut report.killed_nodes) => Err(error),
        };
        if let Some(cluster) = self.cluster {
            // A lost aggregator is only stopped so far.
            report.killed_nodes.iter().try_for_each(|node| cluster.signal_node(node, Signal::KILL))?;
        }
        let (upload, end, download) = results?;

        if let Some(operator) = &self.operator {
            counters.update_after_reports(operator, self.cluster).await?;
        }
        report.round = round;
        report.round_seconds = end.elapsed.as_secs_f64();
        (report.sent_bytes, report.sent_wire_bytes) = (upload.traffic.payload_bytes, upload.traffic.wire_bytes);
        report.last_byte_to_commit_seconds =
            end.time.duration_since(upload.last_byte_at).unwrap_or_default().as_secs_f64();
        report.usage = counters.compute_usage_since(&start_counters);
        report.site_cpu_seconds = self.pool.read_cpu_seconds() - start_site_cpu_seconds;
        report.download = download;
        report.phases = list_phases(end.time - end.elapsed, &upload.sites, plans);
        if let Some(period) = period {
            self.record_period(period, plans, &upload.sites, &end, report);
        }
        let outcomes: Vec<_> = upload.sites.into_iter().map(|result| (result.site, result.error)).collect();
        report.problems = check_outcomes(plans, &outcomes);
        Ok((end.view, outcomes))
    }

    fn record_period(
        &self,
        period: Period,
        plans: &[SitePlan],
        sites: &[SiteResult],
        end: &RoundEnd,
        report: &mut RoundReport,
    ) {
        let (commit_seconds, training_seconds) = (end.elapsed.as_secs_f64(), period.training_time.as_secs_f64());
        let get_seconds_to_commit = |time: Option<SystemTime>| {
            end.time.duration_since(time.unwrap_or(end.time)).unwrap_or_default().as_secs_f64()
        };
        report.round_seconds = get_seconds_to_commit(sites.iter().map(|site| site.offered_at).min());
        let download_seconds =
            commit_seconds - get_seconds_to_commit(sites.iter().map(|site| site.downloaded_at).max());
        let traffic = sites.iter().map(|site| site.download).sum();
        report.download = Some(self.build_download_report(period.base, plans, download_seconds, traffic));
        // Sites that overlap their stages can still be training at the commit.
        let overruns = sites.iter().filter_map(|site| site.trained_at.duration_since(end.time).ok());
        let period_seconds = commit_seconds + overruns.max().unwrap_or_default().as_secs_f64();
        let sizes = [self.count_upload_bytes(), self.result_bytes];
        let bound = self.capacity.compute_period_bound(plans, sizes, training_seconds, period.max_staleness);
        let production_scale = self.arguments.preset.compute_production_scale(self.parameter_count, true);
        report.period = Some(PeriodReport {
            period_seconds,
            training_seconds,
            period_lower_bound_seconds: bound,
            period_lower_bound_ratio: bound.map(|bound| period_seconds / bound),
            production_period_seconds: production_scale.map(|scale| period_seconds * scale),
        });
    }

    async fn wait_for_commit(&self, round: RoundId, opened_at: Instant) -> Result<RoundEnd> {
        let view = self.operator.as_ref().unwrap_or(&self.first_site).wait_round(round).await?;
        get_abort_error(&view).map_or(Ok(RoundEnd { view, elapsed: opened_at.elapsed(), time: SystemTime::now() }), Err)
    }

    /// Keeps `sent_bytes` current, and kills nodes at their fractions of `total_bytes`. Returns only with an error.
    async fn watch_upload(
        &self,
        sent_bytes: &Cell<u64>,
        total_bytes: u64,
        counters: &mut Counters,
        killed_nodes: &mut Vec<NodeName>,
    ) -> Result<()> {
        let mut faults = self.arguments.node_faults.list_faults();
        loop {
            tokio::time::sleep(SENT_BYTES_POLL_INTERVAL).await;
            sent_bytes.set(self.pool.get_upload_traffic().await?.payload_bytes);
            let Some(cluster) = self.cluster else { continue };
            let sent_fraction = sent_bytes.get() as f64 / total_bytes as f64;
            for (_, fault) in faults.extract_if(.., |(fraction, _)| *fraction <= sent_fraction) {
                counters.update_counters(self.get_operator(), self.cluster).await?;
                let node = self.choose_fault_target(fault).await?;
                cluster
                    .signal_node(&node, if fault == NodeFault::LoseAggregator { Signal::STOP } else { Signal::KILL })?;
                killed_nodes.push(node);
            }
        }
    }

    async fn choose_fault_target(&self, fault: NodeFault) -> Result<NodeName> {
        if fault != NodeFault::KillLeader {
            let index = self.arguments.workload.get_data_seed(self.last_round.0) % self.aggregators.len() as u64;
            return Ok(self.aggregators[index as usize].clone());
        }
        loop {
            if let Some(leader) = self.get_operator().get_status().await?.leader {
                return Ok(leader);
            }
            tokio::time::sleep(SENT_BYTES_POLL_INTERVAL).await;
        }
    }

    async fn time_download(&self, round: RoundId, plans: &[SitePlan]) -> Result<DownloadReport> {
        let started_at = Instant::now();
        let traffic = self.pool.download_result(round).await?;
        Ok(self.build_download_report(round, plans, started_at.elapsed().as_secs_f64(), traffic))
    }

    fn build_download_report(
        &self,
        round: RoundId,
        plans: &[SitePlan],
        download_seconds: f64,
        traffic: Traffic,
    ) -> DownloadReport {
        let bound = self.capacity.compute_download_bound(plans, self.result_bytes);
        DownloadReport {
            download_round: round,
            download_seconds,
            download_bytes: traffic.payload_bytes,
            download_wire_bytes: traffic.wire_bytes,
            download_cache_bytes: traffic.cache_bytes,
            download_lower_bound_seconds: bound,
            download_lower_bound_ratio: bound.map(|bound| download_seconds / bound),
        }
    }
}
