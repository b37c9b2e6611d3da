//! The worker processes of one share, as the benchmark sees them.

use std::collections::HashMap;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use serde::de::DeserializeOwned;
use serde_json::Value;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_simulator::workload::SitePlan;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::oneshot;

use super::local::read_cpu_seconds;
use super::network::Link;
use super::site::{Period, Traffic};
use super::worker::{Preparation, UploadResult, WorkerRequest};
use crate::context::build_self_command;

/// Each site can have one upload and a few download connections for each aggregator.
const DESCRIPTORS_PER_SITE_AND_AGGREGATOR: u64 = 3;
/// Control connections, and files.
const DESCRIPTORS_PER_SITE: u64 = 8;

/// The senders of the unanswered requests, or `None` once the process has ended.
type PendingReplies = Mutex<Option<HashMap<u64, oneshot::Sender<Result<Value>>>>>;

struct WorkerProcess {
    /// Dropping it kills the process.
    child: Child,
    input: tokio::sync::Mutex<ChildStdin>,
    next_request_id: AtomicU64,
    pending: Arc<PendingReplies>,
}

pub struct WorkerPool {
    workers: Vec<WorkerProcess>,
}

/// Returns how many processes keep `site_count` sites within the descriptor limit.
pub fn compute_process_count(site_count: usize, aggregator_count: usize) -> usize {
    let descriptors_per_site = DESCRIPTORS_PER_SITE + DESCRIPTORS_PER_SITE_AND_AGGREGATOR * aggregator_count as u64;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (site_count as u64).div_ceil((limit / descriptors_per_site).max(1)) as usize
}

fn build_worker_error(cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::Unavailable, format!("a process of synthetic sites failed: {cause}"))
}

impl WorkerPool {
    /// The processes take `links` in turn, and their count is rounded up to a multiple. Empty `cores` leaves them unpinned.
    pub fn start(process_count: usize, cores: &[usize], links: &[Link]) -> Result<Self> {
        let process_count = process_count.next_multiple_of(links.len());
        let workers =
            links.iter().cycle().take(process_count).map(|&link| WorkerProcess::start(process_count, cores, link));
        Ok(Self { workers: workers.collect::<Result<_>>()? })
    }

    /// Deals `plans` out in turn, because the sites that upload at the same time have consecutive IDs.
    pub async fn prepare_sites(&self, preparation: &Preparation, plans: &[SitePlan]) -> Result<()> {
        let build_request = |index: usize| {
            WorkerRequest::Prepare(
                preparation.clone(),
                plans.iter().skip(index).step_by(self.workers.len()).cloned().collect(),
            )
        };
        self.call_all::<()>(build_request).await.map(drop)
    }

    pub async fn upload_updates(&self, round: RoundId, period: Option<Period>) -> Result<UploadResult> {
        let results = self.call_all::<UploadResult>(|_| WorkerRequest::Upload(round, period)).await?;
        let merged = results.into_iter().reduce(|mut merged, result| {
            merged.traffic = [merged.traffic, result.traffic].into_iter().sum();
            merged.last_byte_at = merged.last_byte_at.max(result.last_byte_at);
            merged.sites.extend(result.sites);
            merged
        });
        Ok(merged.expect("the pool has a process"))
    }

    pub async fn get_upload_traffic(&self) -> Result<Traffic> {
        Ok(self.call_all::<Traffic>(|_| WorkerRequest::GetUploadTraffic).await?.into_iter().sum())
    }

    pub async fn get_download_bytes(&self) -> Result<u64> {
        Ok(self.call_all::<u64>(|_| WorkerRequest::GetDownloadBytes).await?.into_iter().sum())
    }

    /// Returns the processes' user and system time so far.
    pub fn read_cpu_seconds(&self) -> f64 {
        self.workers.iter().filter_map(|worker| read_cpu_seconds(worker.child.id()?)).sum()
    }

    pub async fn download_result(&self, round: RoundId) -> Result<Traffic> {
        Ok(self.call_all::<Traffic>(|_| WorkerRequest::Download(round)).await?.into_iter().sum())
    }

    async fn call_all<T: DeserializeOwned>(&self, build_request: impl Fn(usize) -> WorkerRequest) -> Result<Vec<T>> {
        try_join_all(self.workers.iter().enumerate().map(|(index, worker)| worker.call(build_request(index)))).await
    }
}

impl WorkerProcess {
    fn start(process_count: usize, cores: &[usize], link: Link) -> Result<Self> {
        let mut child = Command::from(build_self_command()?)
            .args(["bench-worker".to_owned(), format!("--process-count={process_count}")])
            .args(cores.iter().map(|core| format!("--cores={core}")))
            .arg(format!("--round-trip={}ms", link.round_trip.as_millis()))
            .arg(format!("--packet-loss={}", link.packet_loss))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .map_err(build_worker_error)?;
        let pending = Arc::new(Mutex::new(Some(HashMap::new())));
        tokio::spawn(dispatch_replies(child.stdout.take().expect("the output is piped"), pending.clone()));
        let input = tokio::sync::Mutex::new(child.stdin.take().expect("the input is piped"));
        Ok(Self { child, input, next_request_id: AtomicU64::new(0), pending })
    }

    async fn call<T: DeserializeOwned>(&self, request: WorkerRequest) -> Result<T> {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.pending.lock().as_mut().ok_or_else(|| build_worker_error("it ended"))?.insert(request_id, sender);
        let line = serde_json::to_string(&(request_id, request)).map_err(build_worker_error)? + "\n";
        self.input.lock().await.write_all(line.as_bytes()).await.map_err(build_worker_error)?;
        let reply = receiver.await.map_err(|_| build_worker_error("it ended"))??;
        serde_json::from_value(reply).map_err(build_worker_error)
    }
}

async fn dispatch_replies(output: ChildStdout, pending: Arc<PendingReplies>) {
    let mut lines = BufReader::new(output).lines();
    while let Ok(Some(line)) = lines.next_line().await
        && let Ok((request_id, reply)) = serde_json::from_str::<(u64, Result<Value>)>(&line)
    {
        if let Some(sender) = pending.lock().as_mut().and_then(|senders| senders.remove(&request_id)) {
            let _ = sender.send(reply);
        }
    }
    *pending.lock() = None;
}
