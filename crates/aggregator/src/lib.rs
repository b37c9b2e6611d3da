//! The aggregator process: runs the fold on real sockets and disks, stores and copies sums, serves downloads.

mod assignment_lag;
mod blocking;
mod budget;
mod buffer;
mod clock_copy;
mod cold;
mod control;
mod copy;
mod disk_probe;
mod dispatch;
mod download;
mod metadata;
mod metrics;
mod node;
mod quarantine;
mod reply;
mod resources;
mod scrub;
mod server;
mod state_import;
mod step;
mod store;
mod sum_access;
mod sum_sink;
mod sum_source;
mod upload;
mod upload_connection;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
pub use budget::{BLOCKING_THREAD_LIMIT, Budget, MIN_MEMORY_LIMIT, choose_thread_count, reserve_host_memory};
use futures::future::BoxFuture;
pub use resources::limit_allocator_arenas;
use shardfold_config::AggregatorConfig;
use shardfold_pki::ca_chain::CaChain;
use shardfold_transport::renewal::Renewer;
use shardfold_transport::{ControlClient, Listener, TlsContext, bind_listener};

use crate::node::Node;
use crate::store::DataDirectory;

/// Runs until the aggregator is removed from the cluster or cannot start. Needs a multi-threaded Tokio runtime with
/// `choose_thread_count` workers. Renewed certificates are saved to `config_path`.
///
/// An unboxed future is compiled into the crate that polls it. This one stays here, because the kernel maps code in large
/// runs, and the code of other commands beside it would count toward the memory limit.
#[inline(never)]
pub fn run_aggregator(config: AggregatorConfig, config_path: PathBuf) -> BoxFuture<'static, anyhow::Result<()>> {
    Box::pin(run_node(config, config_path))
}

async fn run_node(config: AggregatorConfig, config_path: PathBuf) -> anyhow::Result<()> {
    if let Err(error) = resources::release_code_pages() {
        tracing::warn!(%error, "cannot release the code pages of the start-up");
    }
    let tls = TlsContext::new(&config.credentials)?;
    let first_ca = CaChain::parse(&config.credentials.ca_certificate)?.encode_first_ca();
    let mut directory = DataDirectory::open(&config.data_directory, &first_ca)?;
    directory.limit_bytes = config.disk_limit.unwrap_or(u64::MAX);
    // `config` may be older than a retirement.
    tls.retire_cas(metadata::read_retired_ca_count(&directory))?;
    let listener = bind_listener(config.listen).with_context(|| format!("cannot listen on {}", config.listen))?;
    let control = ControlClient::new(tls.clone(), config.coordinators.clone());
    let renewer = Renewer::new(config_path, tls.clone(), control.clone());
    tokio::spawn(async move { renewer.run_checks().await });
    let vector = control::fetch_vector(&control, &tls).await?;
    let (scrub_sender, scrub_requests) = tokio::sync::mpsc::unbounded_channel();
    let node = Arc::new(Node::new(config, tls, control, vector, directory, scrub_sender)?);
    let (timeline_sender, timelines) = tokio::sync::watch::channel(Default::default());
    let mirror = tokio::spawn(metadata::mirror_metadata(node.clone(), timeline_sender));
    let unverified_sums = scrub::load_sums(&node).await?;
    metrics::start_metrics(&node)?;
    let listener = Listener::start(listener, server::build_admission_limits(&node.budget), node.busy_replies.clone())?;
    tokio::spawn(server::serve_connections(node.clone(), listener));
    tokio::spawn(dispatch::run_ticks(node.clone()));
    node.copies.start_executor(node.clone());
    tokio::spawn(cold::maintain_cold_store(node.clone()));
    tokio::spawn(resources::run_memory_checks(node.clone()));
    tokio::spawn(disk_probe::run_probes(node.clone()));
    tokio::spawn(cold::run_deletion_retries(node.clone()));
    tokio::spawn(step::run_steps(node.clone()));
    tokio::spawn(scrub::run_scrubber(node.clone(), unverified_sums));
    tokio::spawn(scrub::verify_requested_rounds(node.clone()));
    tokio::spawn(scrub::run_quarantine_checks(node.clone()));
    tokio::spawn(scrub::serve_scrub_requests(node.clone(), scrub_requests));
    tokio::select! {
        biased;
        result = mirror => match result?? {},
        result = control::follow_leader(node, timelines) => result,
    }
}
