//! Waits until started nodes can serve.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use shardfold_config::{AggregatorConfig, CoordinatorConfig};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::view::{ClusterStatus, NodeState};
use shardfold_core::settings::NodeRole;
use shardfold_transport::ControlClient;

use super::process::LocalNode;

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a leader is awaited where the outcome does not depend on one.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl LocalNode {
    /// Returns the listen address and the monitor address.
    pub fn read_addresses(&self) -> Result<(SocketAddr, Option<SocketAddr>)> {
        let path = self.get_config_path();
        match self.role {
            NodeRole::Coordinator => {
                CoordinatorConfig::load(&path).map(|config| (config.listen, config.monitor_listen))
            }
            NodeRole::Aggregator => AggregatorConfig::load(&path).map(|config| (config.listen, config.monitor_listen)),
        }
    }

    /// Returns whether the node answers on its own address. The leader's view can be that of a previous process.
    async fn is_listening(&self, control: &ControlClient) -> Result<bool> {
        let (address, _) = self.read_addresses()?;
        Ok(match self.role {
            NodeRole::Coordinator => control.call_address(&address.to_string(), &Request::GetStatus).await.is_ok(),
            NodeRole::Aggregator => tokio::net::TcpStream::connect(address).await.is_ok(),
        })
    }
}

/// Returns the status if a leader answers.
async fn fetch_leader_status(control: &ControlClient) -> Option<ClusterStatus> {
    for address in control.get_coordinator_addresses() {
        if let Ok(Response::Status(status)) = control.call_address(&address, &Request::GetStatus).await
            && status.leader.is_some()
            && !status.nodes.is_empty()
        {
            return Some(*status);
        }
    }
    // A redirect teaches the client a leader that joined after the profile was written.
    let _ = control.call(&Request::GetDirectory, Duration::ZERO).await;
    None
}

/// Waits until each of `nodes` that is still a member listens and the leader counts it as up.
///
/// Without `needs_leader`, other nodes may be down, so a listening node is ready if no leader appears.
pub async fn wait_until_ready(
    control: &ControlClient,
    nodes: &[LocalNode],
    needs_leader: bool,
) -> Result<Option<ClusterStatus>> {
    let started_at = Instant::now();
    let mut is_listening = vec![false; nodes.len()];
    loop {
        let has_aggregator = nodes.iter().any(|node| node.role == NodeRole::Aggregator);
        let status = if needs_leader || has_aggregator { fetch_leader_status(control).await } else { None };
        let is_election_overdue = started_at.elapsed() > ELECTION_TIMEOUT;
        let mut pending_names = Vec::new();
        for (node, is_listening) in nodes.iter().zip(&mut is_listening) {
            let member = status.as_ref().map(|status| status.nodes.iter().find(|member| member.name == node.name));
            if matches!(member, Some(None)) {
                continue;
            }
            // Until a leader answers, an exited node may be one that was removed.
            let is_running = node.get_pid()?.is_some();
            if !is_running && (member.is_some() || is_election_overdue || !needs_leader) {
                return Err(node.build_exit_error());
            }
            *is_listening = is_running && (*is_listening || node.is_listening(control).await?);
            let is_up = match member.flatten() {
                Some(member) => !matches!(member.state, NodeState::Down | NodeState::CatchingUp),
                None => !needs_leader && (node.role == NodeRole::Coordinator || is_election_overdue),
            };
            if !(*is_listening && is_up) {
                pending_names.push(node.name.as_str());
            }
        }
        if pending_names.is_empty() {
            return Ok(status);
        }
        if started_at.elapsed() > START_TIMEOUT {
            let cause = if status.is_some() { "see their logs" } else { "there is no leader; see `shardfold status`" };
            let message = format!("{} not ready after {START_TIMEOUT:?}: {cause}", pending_names.join(", "));
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        tokio::time::sleep(POLL_INTERVAL.max(started_at.elapsed() / 20).min(25 * POLL_INTERVAL)).await;
    }
}
