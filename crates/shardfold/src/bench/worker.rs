//! A process that runs synthetic sites through the real client.
//!
//! It reads numbered requests from standard input and writes their replies to standard output, one JSON value for
//! each line. Requests run concurrently. The process ends when its input does, so it never outlives the benchmark.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clap::Args;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shardfold_client::{Client, Update};
use shardfold_config::Profile;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::update_kind::{ResultDtype, UpdateDtype, UpdateKind};
use shardfold_simulator::values::{Distribution, MODEL_SITE};
use shardfold_simulator::workload::{SiteFault, SitePlan};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::kept_result::KeptResult;
use super::network::Link;
use super::site::{Period, References, SiteResult, SyntheticSite, Traffic};
use super::site_runtimes::{run_site_task, start_runtimes};
use super::synthetic::UpdateGenerator;
use super::update_file::UpdateFile;
use crate::output::{CommandResult, print_json};

/// The resolution of `UploadResult::last_byte_at`, for each `SITES_PER_POLL_INTERVAL`. A poll reads the counters of all sites.
const LAST_BYTE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const SITES_PER_POLL_INTERVAL: usize = 25;
/// How many sites connect to the coordinators at once.
const PREPARATION_CONCURRENCY: usize = 64;

#[derive(Args)]
pub struct WorkerArguments {
    /// How many such processes share the cores.
    #[arg(long)]
    process_count: usize,
    #[arg(long, value_delimiter = ',')]
    cores: Vec<usize>,
    #[command(flatten)]
    link: Link,
}

impl WorkerArguments {
    /// Pins the calling thread and moves it behind the link, both of which the runtime's threads inherit.
    pub fn configure_runtime(&self, builder: &mut tokio::runtime::Builder) -> Result<()> {
        // Linux's autogroup scheduler shares the CPU among sessions, and each local node has its own. In one session,
        // all sites together would get as much CPU time as one aggregator.
        rustix::process::setsid()
            .map_err(|error| Error::new(ErrorCode::Unavailable, format!("cannot create a session: {error}")))?;
        if !self.cores.is_empty() {
            let mut cores = CpuSet::new();
            self.cores.iter().for_each(|&core| cores.set(core));
            sched_setaffinity(None, &cores).map_err(|error| {
                Error::new(ErrorCode::InvalidArgument, format!("cannot pin sites to cores {:?}: {error}", self.cores))
            })?;
        }
        builder
            .worker_threads(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(self.process_count));
        self.link.enter_network()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Preparation {
    pub profile_directory: PathBuf,
    pub data_seed: u64,
    pub distribution: Distribution,
    /// Whether the sites checksum their updates in the round, instead of now.
    pub is_checksum_timed: bool,
    pub is_uncompressed: bool,
    pub update_kind: UpdateKind,
    pub update_dtype: UpdateDtype,
    pub result_dtype: ResultDtype,
    pub has_caches: bool,
    /// Where the updates are files, if they are.
    pub update_directory: Option<PathBuf>,
    /// The size of the result, if the sites keep it as a reference.
    pub kept_result_bytes: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub enum WorkerRequest {
    /// Creates the sites of the next round. Replies `()`.
    Prepare(Preparation, Vec<SitePlan>),
    /// Runs the sites and waits for the round's end. Replies `UploadResult`.
    Upload(RoundId, Option<Period>),
    /// Replies the `Traffic` of the current upload so far.
    GetUploadTraffic,
    /// Replies the payload bytes that the sites of this round have downloaded, as `u64`.
    GetDownloadBytes,
    /// Every site downloads and verifies the round. Replies `Traffic`.
    Download(RoundId),
}

#[derive(Serialize, Deserialize)]
pub struct UploadResult {
    pub traffic: Traffic,
    /// When the last payload byte was handed to a socket.
    pub last_byte_at: SystemTime,
    /// One for each site that offered.
    pub sites: Vec<SiteResult>,
}

#[derive(Default)]
struct Worker {
    sites: Mutex<Arc<Vec<Arc<SyntheticSite>>>>,
}

pub async fn run_worker() -> CommandResult {
    start_runtimes()?;
    let worker = Arc::new(Worker::default());
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        let (request_id, request): (u64, WorkerRequest) = serde_json::from_str(&line)
            .map_err(|error| Error::new(ErrorCode::InvalidArgument, format!("malformed worker request: {error}")))?;
        let worker = worker.clone();
        tokio::spawn(async move { print_json(&(request_id, worker.handle_request(request).await)) });
    }
    Ok(())
}

pub fn load_site_profile(profile_directory: &Path, site: SiteId) -> Result<Profile> {
    Profile::load(&profile_directory.join(format!("{site}.toml")))
}

impl Worker {
    async fn handle_request(&self, request: WorkerRequest) -> Result<Value> {
        let sites = self.sites.lock().clone();
        Ok(match request {
            WorkerRequest::Prepare(preparation, plans) => {
                let prepared = prepare_sites(&sites, &preparation, plans).await?;
                *self.sites.lock() = Arc::new(prepared);
                Value::Null
            }
            WorkerRequest::Upload(round, period) => json!(upload_updates(&sites, round, period).await?),
            WorkerRequest::GetUploadTraffic => json!(measure_uploads(&sites)),
            WorkerRequest::GetDownloadBytes => json!(sites.iter().map(|site| site.get_download_bytes()).sum::<u64>()),
            WorkerRequest::Download(round) => {
                let downloads = sites.iter().cloned().enumerate().map(|(index, site)| {
                    run_site_task(index, sites.len(), async move { site.download_result(round).await })
                });
                json!(try_join_all(downloads).await?.into_iter().sum::<Traffic>())
            }
        })
    }
}

async fn prepare_sites(
    previous_sites: &[Arc<SyntheticSite>],
    preparation: &Preparation,
    plans: Vec<SitePlan>,
) -> Result<Vec<Arc<SyntheticSite>>> {
    let previous_sites: BTreeMap<_, _> = previous_sites.iter().map(|site| (site.plan.site, site.clone())).collect();
    let base = preparation.kept_result_bytes.map(|byte_count| Arc::new(KeptResult::new(byte_count)));
    let site_count = plans.len();
    let prepare_site = |(index, plan): (usize, SitePlan)| {
        let base = base.clone();
        let (previous, preparation) = (previous_sites.get(&plan.site).cloned(), preparation.clone());
        run_site_task(index, site_count, async move {
            let profile = load_site_profile(&preparation.profile_directory, plan.site)?;
            let last_references = previous.as_ref().and_then(|site| site.references.clone());
            let client = previous.map_or_else(|| Client::new(&profile), |site| Ok(site.client.clone()))?;
            let generator = UpdateGenerator::new(&client.get_vector().await?.segments, preparation.distribution);
            let source = generator.build_source(preparation.data_seed, plan.site);
            let (file, source) = match &preparation.update_directory {
                Some(directory) => UpdateFile::create_file(&client, directory, source)
                    .await
                    .map(|(file, source)| (Some(file), source))?,
                None => (None, Arc::new(source) as _),
            };
            let previous = match last_references {
                Some(references) => Update::Source(references.base),
                None => generator.round_lanes(preparation.result_dtype).build_update(preparation.data_seed, MODEL_SITE),
            };
            let references = base.map(|base| References { previous, base });
            let site = SyntheticSite::new(plan, profile, client, source, file, &preparation, references);
            if !preparation.is_checksum_timed {
                site.prepare_update().await?;
            }
            Ok(Arc::new(site))
        })
    };
    futures::stream::iter(plans).enumerate().map(prepare_site).buffered(PREPARATION_CONCURRENCY).try_collect().await
}

fn measure_uploads(sites: &[Arc<SyntheticSite>]) -> Traffic {
    sites.iter().map(|site| site.measure_upload()).sum()
}

async fn upload_updates(sites: &[Arc<SyntheticSite>], round: RoundId, period: Option<Period>) -> Result<UploadResult> {
    let present_sites = sites.iter().enumerate().filter(|(_, site)| site.plan.fault != Some(SiteFault::Absent));
    let uploads =
        present_sites.map(|(index, site)| run_site_task(index, sites.len(), site.clone().run_round(round, period)));
    let mut uploads = std::pin::pin!(try_join_all(uploads));
    let started_at = SystemTime::now();
    let poll_interval = LAST_BYTE_POLL_INTERVAL * sites.len().div_ceil(SITES_PER_POLL_INTERVAL) as u32;
    loop {
        let polled_at = SystemTime::now();
        let outcomes = tokio::time::timeout(poll_interval, &mut uploads).await;
        // The start of the interval, so that the time from the last byte to the commit is never understated.
        let last_byte_at = sites.iter().filter_map(|site| site.record_upload_times(polled_at).last_byte_at).max();
        if let Ok(outcomes) = outcomes {
            let last_byte_at = last_byte_at.unwrap_or(started_at);
            return Ok(UploadResult { traffic: measure_uploads(sites), last_byte_at, sites: outcomes? });
        }
    }
}
