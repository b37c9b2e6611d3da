//! Raft replication of metadata and the control service.

mod clock;
mod consensus;
mod metrics;
mod monitor;
mod panics;
mod record;
mod service;
mod storage;
mod types;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use consensus::{Peers, RaftNode};
use futures::future::BoxFuture;
use metrics::Metrics;
pub use panics::is_panic_contained;
use record::StorageError;
pub use service::compute_site_connection_limit;
use service::{Keys, Service, serve_connections};
use shardfold_config::CoordinatorConfig;
use shardfold_core::identity::Identity;
use shardfold_core::settings::Genesis;
use shardfold_transport::{TlsContext, bind_listener};
use storage::Storage;
pub use storage::{restore_backup, write_backup_header, write_backup_record};

/// Writes the first state of a new cluster to `config.data_directory`. Call it once for each coordinator in `genesis`.
///
/// Nothing else forms a cluster: a coordinator that starts on an empty directory can only join an existing one.
pub fn format_coordinator(config: &CoordinatorConfig, genesis: &Genesis) -> anyhow::Result<()> {
    storage::format_directory(&config.data_directory, &config.name, genesis)
        .with_context(|| format!("cannot format data_directory={}", config.data_directory.display()))
}

/// Runs a coordinator until it fails. A failed write to its data directory exits the process.
///
/// Renewed certificates and a new CA are saved to `config_path`.
/// `trust_disk` overrides the restart gate. It can lose committed rounds if the data directory is an old copy.
#[inline(never)]
pub fn run_coordinator(
    config: CoordinatorConfig,
    config_path: Option<PathBuf>,
    trust_disk: bool,
) -> BoxFuture<'static, anyhow::Result<()>> {
    // Boxed, so that the caller's crate does not compile this crate's generic code again.
    Box::pin(run_node(config, config_path, trust_disk))
}

async fn run_node(config: CoordinatorConfig, config_path: Option<PathBuf>, trust_disk: bool) -> anyhow::Result<()> {
    let tls = TlsContext::new(&config.credentials)?;
    let identity = tls.get_identity();
    ensure!(
        *identity == Identity::Coordinator(config.name.clone()),
        "the certificate is for {identity}, but name={}",
        config.name
    );
    let keys = Keys::new(&config, config_path, tls.clone())?;
    let metrics = Metrics::default();
    let peers = Arc::new(Peers::new(tls.clone(), config.coordinators.clone(), &config.data_directory));
    let service = Arc::new(Service::new(open_raft_node(&config, &peers, &metrics).await?, keys, metrics));
    storage::delete_temporary_files(&config.data_directory);
    let listener = bind_listener(config.listen)?;
    tracing::info!(name = config.name, listen = %config.listen, "coordinator started");

    let run_raft_nodes = async {
        loop {
            let raft_node = service.get_raft_node();
            tokio::select! {
                result = run_raft_node(&service, &raft_node, &config.data_directory, trust_disk) => result.context("Raft has stopped")?,
                result = service.keys.follow_retirements(&raft_node.storage.machine) => result?,
                result = raft_node.wait_until_retired() => result?,
            }
            tracing::warn!("this disk was replaced earlier, so its Raft state is discarded and fetched again");
            raft_node.shut_down().await;
            storage::discard_directory(&config.data_directory)?;
            service.replace_raft_node(open_raft_node(&config, &peers, &service.metrics).await?);
        }
    };
    // A task of its own, so that a burst of connections does not delay the leader's reads.
    let mut server = tokio::task::JoinSet::new();
    server.spawn(serve_connections(listener, tls, service.clone()));
    tokio::select! {
        result = run_raft_nodes => result,
        never = service.keys.run_renewals() => match never {},
        () = peers.replaced.cancelled() => {
            bail!("another process has run as {} at its address since this one started", config.name)
        }
        result = monitor::run_monitor(&config, &service) => result,
        result = server.join_next() => bail!("the listener has stopped: {result:?}"),
    }
}

async fn run_raft_node(
    service: &Service,
    raft_node: &RaftNode,
    data_directory: &Path,
    trust_disk: bool,
) -> anyhow::Result<()> {
    let raft = raft_node.start_raft(trust_disk).await?;
    let is_round_live = || raft_node.storage.machine.read_state().get_live_round().is_some();
    let result = tokio::select! {
        result = raft_node.control_elections(raft) => result,
        result = service.lead_when_elected(raft) => result,
        () = raft_node.ping_voters(raft) => Ok(()),
        () = raft_node.probe_disk(raft, data_directory) => Ok(()),
        () = raft_node.follow_clock() => Ok(()),
        () = raft_node.clock.store_periodically() => Ok(()),
        () = raft_node.clock.sync_periodically(is_round_live) => Ok(()),
        () = raft_node.request_handovers() => Ok(()),
    };
    consensus::get_metrics(raft).running_state?;
    result
}

/// Opens the data directory. Corrupt Raft state is set aside if another coordinator can replace it.
async fn open_raft_node(
    config: &CoordinatorConfig,
    peers: &Arc<Peers>,
    metrics: &Metrics,
) -> anyhow::Result<Arc<RaftNode>> {
    let (directory, name) = (config.data_directory.clone(), config.name.clone());
    let (commit_seconds, has_peers) = (metrics.log_commit_seconds.clone(), config.coordinators.len() > 1);
    let open = move || match Storage::open_directory(&directory, &name, commit_seconds.clone()) {
        Err(error @ StorageError::Corrupt(_)) if has_peers => {
            tracing::error!("discarding the Raft state and fetching it from the other coordinators: {error}");
            storage::discard_directory(&directory)?;
            Storage::open_directory(&directory, &name, commit_seconds)
        }
        result => result,
    };
    let storage = tokio::task::spawn_blocking(open).await?;
    let storage = storage.with_context(|| format!("cannot use data_directory={}", config.data_directory.display()))?;
    let clock = clock::ClusterClock::load(&config.data_directory).context("cannot read the kernel's boot ID")?;
    Ok(Arc::new(RaftNode::new(config.name.clone(), storage, clock, peers.clone())))
}
