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
use shardfold_client::{Client, DiscardSink, FetchOptions, Pause, PreparedUpdate, Progress, SubmitOptions};
use shardfold_config::Profile;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::protocol::control::RoundSelector;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio_util::task::AbortOnDropHandle;

use super::plan::{Fault, SitePlan};
use super::synthetic::UpdateGenerator;
use crate::output::{CommandResult, print_json};

/// The resolution of `UploadResult::last_byte_at`.
const LAST_BYTE_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Args)]
pub struct WorkerArguments {
    /// How many such processes share the cores.
    #[arg(long)]
    process_count: usize,
    #[arg(long, value_delimiter = ',')]
    cores: Vec<usize>,
}

impl WorkerArguments {
    /// Pins the calling thread, whose affinity the runtime's threads inherit.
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
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub enum WorkerRequest {
    /// Checksums the sites' next updates. Replies `()`.
    Prepare { profile_directory: PathBuf, data_seed: u64, plans: Vec<SitePlan> },
    /// Submits the prepared updates and waits for the round's end. Replies `UploadResult`.
    Upload(RoundId),
    /// Replies the payload bytes that the current upload has sent, as `u64`.
    GetSentBytes,
    /// Every site downloads and verifies the round. Replies the received bytes, as `u64`.
    Download(RoundId),
}

#[derive(Serialize, Deserialize)]
pub struct UploadResult {
    pub sent_bytes: u64,
    /// When the last payload byte was handed to a socket.
    pub last_byte_at: SystemTime,
    /// What each site that offered was told. `None` is a commit.
    pub outcomes: Vec<(SiteId, Option<Error>)>,
}

struct SyntheticSite {
    plan: SitePlan,
    client: Client,
    update: PreparedUpdate,
    /// The counters before and after a restart.
    progress: [Progress; 2],
}

#[derive(Default)]
struct Worker {
    sites: Mutex<Arc<Vec<Arc<SyntheticSite>>>>,
}

pub async fn run_worker() -> CommandResult {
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

pub fn create_site_client(profile_directory: &Path, site: SiteId) -> Result<Client> {
    Client::new(&Profile::load(&profile_directory.join(format!("{site}.toml")))?)
}

/// Runs `work` as its own task, so that sites use all of the runtime's threads.
async fn run_task<T: Send + 'static>(work: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
    let result = AbortOnDropHandle::new(tokio::spawn(work)).await;
    result.map_err(|error| Error::new(ErrorCode::Unavailable, format!("a synthetic site failed: {error}")))?
}

impl Worker {
    async fn handle_request(&self, request: WorkerRequest) -> Result<Value> {
        let sites = self.sites.lock().clone();
        Ok(match request {
            WorkerRequest::Prepare { profile_directory, data_seed, plans } => {
                let prepared = prepare_sites(&sites, &profile_directory, data_seed, plans).await?;
                *self.sites.lock() = Arc::new(prepared);
                Value::Null
            }
            WorkerRequest::Upload(round) => json!(upload_updates(&sites, round).await?),
            WorkerRequest::GetSentBytes => json!(count_sent_bytes(&sites)),
            WorkerRequest::Download(round) => {
                let downloads = sites.iter().map(|site| run_task(site.clone().download_result(round)));
                json!(try_join_all(downloads).await?.into_iter().sum::<u64>())
            }
        })
    }
}

async fn prepare_sites(
    previous_sites: &[Arc<SyntheticSite>],
    profile_directory: &Path,
    data_seed: u64,
    plans: Vec<SitePlan>,
) -> Result<Vec<Arc<SyntheticSite>>> {
    let clients: BTreeMap<_, _> = previous_sites.iter().map(|site| (site.plan.site, site.client.clone())).collect();
    let prepare_site = |plan: SitePlan| {
        let (client, profile_directory) = (clients.get(&plan.site).cloned(), profile_directory.to_owned());
        run_task(async move {
            let client = client.map_or_else(|| create_site_client(&profile_directory, plan.site), Ok)?;
            let update = UpdateGenerator::new(&client.get_vector().await?.segments).build_update(data_seed, plan.site);
            let update = client.prepare_update(update, plan.weight).await?;
            Ok(Arc::new(SyntheticSite { plan, client, update, progress: Default::default() }))
        })
    };
    let concurrency = tokio::runtime::Handle::current().metrics().num_workers() + 1;
    futures::stream::iter(plans).map(prepare_site).buffer_unordered(concurrency).try_collect().await
}

fn count_sent_bytes(sites: &[Arc<SyntheticSite>]) -> u64 {
    sites.iter().flat_map(|site| &site.progress).map(Progress::get_transferred_bytes).sum()
}

async fn upload_updates(sites: &[Arc<SyntheticSite>], round: RoundId) -> Result<UploadResult> {
    let uploads = sites
        .iter()
        .filter(|site| site.plan.fault != Some(Fault::Absent))
        .cloned()
        .map(|site| run_task(async move { Ok((site.plan.site, site.upload_update(round).await.err())) }));
    let mut uploads = std::pin::pin!(try_join_all(uploads));
    let (mut sent_bytes, mut last_byte_at) = (0, SystemTime::now());
    loop {
        let polled_at = SystemTime::now();
        let outcomes = tokio::time::timeout(LAST_BYTE_POLL_INTERVAL, &mut uploads).await;
        let current_bytes = count_sent_bytes(sites);
        if current_bytes != sent_bytes {
            // The start of the interval, so that the time from the last byte to the commit is never understated.
            (sent_bytes, last_byte_at) = (current_bytes, polled_at);
        }
        if let Ok(outcomes) = outcomes {
            return Ok(UploadResult { sent_bytes, last_byte_at, outcomes: outcomes? });
        }
    }
}

impl SyntheticSite {
    async fn upload_update(&self, round: RoundId) -> Result<()> {
        if !self.plan.ready_after.is_zero() {
            tokio::time::sleep(self.plan.ready_after).await;
        }
        let mut options = SubmitOptions {
            max_rate: self.plan.uplink,
            added_round_trip: self.plan.round_trip,
            progress: self.progress[0].clone(),
            ..Default::default()
        };
        match self.plan.fault {
            Some(Fault::Stall { after_bytes, duration }) => {
                options.pause = Some(Pause { after_bytes, duration: Some(duration) });
            }
            Some(Fault::Restart { after_bytes, duration }) => {
                let first_options = SubmitOptions { stop_after_bytes: Some(after_bytes), ..options.clone() };
                match self.client.submit_prepared(round, &self.update, &first_options).await {
                    Err(error) if error.code == ErrorCode::Unavailable => tokio::time::sleep(duration).await,
                    outcome => return outcome.map(drop),
                }
                options.progress = self.progress[1].clone();
            }
            Some(Fault::Dropout { after_bytes }) => {
                options.pause = Some(Pause { after_bytes, duration: None });
                return tokio::select! {
                    outcome = self.client.submit_prepared(round, &self.update, &options) => outcome.map(drop),
                    view = self.client.wait_round(round) => {
                        view.and(Err(Error::new(ErrorCode::DroppedSilent, "the site hung until the round ended")))
                    }
                };
            }
            Some(Fault::Absent) | None => {}
        }
        self.client.submit_prepared(round, &self.update, &options).await.map(drop)
    }

    async fn download_result(self: Arc<Self>, round: RoundId) -> Result<u64> {
        let result = self.client.find_result(RoundSelector::Exactly(round)).await?;
        let options = FetchOptions { max_rate: self.plan.uplink, ..Default::default() };
        self.client.fetch_to_sink(&result, Arc::new(DiscardSink), &options).await?;
        Ok(options.progress.get_transferred_bytes())
    }
}
