//! The plain HTTP endpoint at `monitor_listen`: metrics, the health check and the status page.

mod listed_round;
mod page;
mod registry;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use registry::{StateCollector, build_registry};
use shardfold_config::CoordinatorConfig;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_monitor::start_monitor;

use crate::service::Service;

const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// Starts the endpoint, if one is configured, and keeps the cluster's metrics current. Returns only on an error.
pub async fn run_monitor(config: &CoordinatorConfig, service: &Arc<Service>) -> anyhow::Result<()> {
    let Some(address) = config.monitor_listen else { return std::future::pending().await };
    let latest_status = Arc::new(Mutex::new(None));
    let registry = build_registry(StateCollector { service: service.clone(), status: latest_status.clone() });
    let checked_service = service.clone();
    let routes = page::build_routes(service.clone());
    let address = start_monitor(address, Arc::new(registry), move || check_health(&checked_service), routes)?;
    tracing::info!("the status page is at http://{address}/");
    loop {
        let status = match service.handle_request(Some(&Identity::AUTHORITY), &Request::GetStatus).await {
            Response::Status(status) if service.is_leading() => Some(*status),
            _ => None,
        };
        *latest_status.lock() = status;
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

/// A coordinator is healthy when it votes and its cluster has a leader.
fn check_health(service: &Service) -> Result<(), String> {
    let raft_node = service.get_raft_node();
    if !raft_node.is_voting() {
        Err(raft_node.get_warning().unwrap_or_else(|| format!("{} is catching up.", raft_node.name)))
    } else if !service.is_leading() && raft_node.find_remote_leader().is_none() {
        Err(format!("{} knows no leader.", raft_node.name))
    } else {
        Ok(())
    }
}
