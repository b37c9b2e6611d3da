//! Measures the control service of a local cluster under many sites that offer and poll, but send no update.
//!
//! ```sh
//! shardfold local start DIR --like MODEL --sites 1-10000 --site-timeout 1h
//! cargo run --release -p shardfold-coordinator --example control_load -- DIR 10000
//! ```
//!
//! The last phase kills the leader.

use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use shardfold_config::{CoordinatorConfig, Profile};
use shardfold_core::chain::Offer;
use shardfold_core::digest::Digest;
use shardfold_core::protocol::control::{Request, Response, RoundOptions};
use shardfold_core::protocol::report::SiteReport;
use shardfold_transport::ControlClient;

const RETRY_FOR: Duration = Duration::from_secs(60);
const POLL_TIME: Duration = Duration::from_secs(10);
const HOUR_MS: u64 = 3_600_000;

/// The process of one coordinator.
struct Node {
    pid: i32,
    config: CoordinatorConfig,
}

impl Node {
    async fn find_leader(directory: &Path, operator: &ControlClient) -> Result<Self> {
        let Response::Status(status) = operator.call(&Request::GetStatus, RETRY_FOR).await? else { bail!("no status") };
        let directory = directory.join("nodes").join(status.leader.context("no leader")?);
        let pid = std::fs::read_to_string(directory.join("pid"))?.trim().parse()?;
        Ok(Self { pid, config: CoordinatorConfig::load(&directory.join("config.toml"))? })
    }

    /// Returns the CPU seconds used and the resident bytes.
    fn read_usage(&self) -> Result<(f64, u64)> {
        let text = std::fs::read_to_string(format!("/proc/{}/stat", self.pid))?;
        let fields: Vec<u64> = text.split(' ').map(|field| field.parse().unwrap_or(0)).collect();
        let cpu_seconds = (fields[13] + fields[14]) as f64 / rustix::param::clock_ticks_per_second() as f64;
        Ok((cpu_seconds, fields[23] * rustix::param::page_size() as u64))
    }

    fn read_metric(&self, name: &str) -> Result<f64> {
        let mut socket = std::net::TcpStream::connect(self.config.monitor_listen.context("no monitor_listen")?)?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        let mut text = String::new();
        socket.read_to_string(&mut text)?;
        let prefix = format!("shardfold_coordinator_{name} ");
        Ok(text.lines().find_map(|line| line.strip_prefix(&prefix)).context(prefix.clone())?.parse()?)
    }

    async fn measure_phase(&self, name: &str, phase: impl Future<Output = Result<()>>) -> Result<()> {
        let count_commits = || self.read_metric("log_commit_seconds_count");
        let (started_at, cpu_before, commits_before) = (Instant::now(), self.read_usage()?.0, count_commits()?);
        phase.await?;
        let (seconds, (cpu_seconds, memory_bytes)) = (started_at.elapsed().as_secs_f64(), self.read_usage()?);
        println!(
            "{name}: seconds={seconds:.3} leader_cpu_seconds={:.2} leader_memory_mb={} log_commits={} leaderships={} evicted={}",
            cpu_seconds - cpu_before,
            memory_bytes / 1_000_000,
            count_commits()? - commits_before,
            self.read_metric("leaderships_total")?,
            self.read_metric("evicted_connections_total")?,
        );
        Ok(())
    }
}

/// Runs `call` for every site at once, each in its own task.
async fn run_sites<F>(sites: &[ControlClient], call: impl Fn(ControlClient) -> F) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    try_join_all(sites.iter().map(|site| tokio::spawn(call(site.clone())))).await?.into_iter().collect()
}

async fn send_request(client: ControlClient, request: Request) -> Result<()> {
    Ok(client.call(&request, RETRY_FOR).await.map(drop)?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let [_, directory, site_count] = &std::env::args().collect::<Vec<_>>()[..] else { bail!("usage: DIR SITE_COUNT") };
    let (directory, site_count) = (PathBuf::from(directory), site_count.parse::<u64>()?);
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let load_client = |name: String| ControlClient::from_profile(&Profile::load(&directory.join(name))?);
    let operator = load_client("operator.toml".into())?;
    let sites = (1..=site_count).map(|site| load_client(format!("sites/{site}.toml")));
    let sites = &sites.collect::<Result<Vec<_>, _>>()?;
    let leader = Node::find_leader(&directory, &operator).await?;

    let get_model = Request::GetModel { with_layout: false, round: None };
    let Response::Model { vector, .. } = operator.call(&get_model, RETRY_FOR).await? else { bail!("no model") };
    let write_sequentially = async {
        for _ in 0..20 {
            send_request(operator.clone(), Request::SetSchedule(None)).await?;
        }
        Ok(())
    };
    leader.measure_phase("20 sequential writes", write_sequentially).await?;
    leader.measure_phase("connect", run_sites(sites, |site| send_request(site, get_model.clone()))).await?;
    leader.measure_phase("read", run_sites(sites, |site| send_request(site, get_model.clone()))).await?;

    let options = RoundOptions {
        sites: None,
        cutoff_ms: HOUR_MS,
        deadline_ms: HOUR_MS,
        min_sites: 2,
        base: None,
        pass_size: None,
        ..Default::default()
    };
    let opened = operator.call(&Request::OpenRound { request_id: rand::random(), options }, RETRY_FOR).await?;
    let Response::Round(view) = opened else { bail!("no round") };
    let (round, offer) = (view.round, Offer { weight: 1, digest: Digest([1; 32]), ..Offer::default() });
    let offer = Request::Offer {
        round,
        offer,
        layout_id: vector.layout_id,
        base: None,
        waited_ms: 0,
        metrics: Default::default(),
    };
    leader.measure_phase("offer", run_sites(sites, |site| send_request(site, offer.clone()))).await?;

    let poll_until_done = |site: ControlClient| async move {
        let (started_at, mut known_serial) = (Instant::now(), 0);
        while started_at.elapsed() < POLL_TIME {
            let report = SiteReport { is_view_cached: known_serial != 0, ..SiteReport::default() };
            let poll = Request::PollSite { round, known_serial, report };
            if let Response::Site(view) = site.call(&poll, RETRY_FOR).await? {
                known_serial = view.serial;
            }
        }
        Ok(())
    };
    leader.measure_phase("poll", run_sites(sites, poll_until_done)).await?;

    kill_process(Pid::from_raw(leader.pid).context("invalid pid")?, Signal::KILL)?;
    let killed_at = Instant::now();
    let write = async {
        send_request(operator.clone(), Request::SetSchedule(None)).await?;
        println!("failover: first_write_seconds={:.3}", killed_at.elapsed().as_secs_f64());
        Ok(())
    };
    tokio::try_join!(write, run_sites(sites, |site| send_request(site, get_model.clone())))?;
    println!("failover: all_sites_seconds={:.3}", killed_at.elapsed().as_secs_f64());
    Ok(())
}
