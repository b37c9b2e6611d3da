//! Waits until started nodes can serve.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use shardfold_config::{AggregatorConfig, CoordinatorConfig, Profile};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::{ClusterStatus, NodeState};
use shardfold_core::settings::NodeRole;
use shardfold_transport::{ControlClient, ExpectedPeer, MAX_CONTROL_MESSAGE_BYTES, TlsContext};

use super::process::LocalNode;

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a leader is awaited where the outcome does not depend on one.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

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

    /// Returns whether the node itself answers on its address. The leader's view can be that of a previous process.
    async fn is_serving(&self, tls: &TlsContext) -> Result<bool> {
        let address = self.read_addresses()?.0.to_string();
        let expected = match self.role {
            NodeRole::Coordinator => ExpectedPeer::Coordinator(self.name.clone()),
            NodeRole::Aggregator => ExpectedPeer::Aggregator(self.name.clone()),
        };
        let probe = async {
            let (mut reader, mut writer) = tls.connect(&address, expected).await.ok()?.split();
            // An aggregator accepts connections before it has registered.
            if self.role == NodeRole::Aggregator {
                writer.send_message(&DataRequest::Probe).await.ok()?;
                reader.read_message::<Result<u64>>(MAX_CONTROL_MESSAGE_BYTES).await.ok()?.ok()?;
            }
            Some(())
        };
        Ok(matches!(tokio::time::timeout(PROBE_TIMEOUT, probe).await, Ok(Some(()))))
    }
}

/// Starts `nodes`, waits until each that is still a member serves and is up, and returns the leader's status.
///
/// `start_once` starts a node unless it is running or was started by an earlier call. It is called until the node is
/// ready, because a killed process counts as running until the kernel has closed its files.
///
/// Without `needs_leader` other nodes may be down. A coordinator is then ready once it serves, and an aggregator,
/// which serves only after a message from a leader, is also ready if no leader appears.
pub async fn start_until_ready(
    operator: &Profile,
    nodes: &[LocalNode],
    needs_leader: bool,
    mut start_once: impl FnMut(&LocalNode) -> Result<()>,
) -> Result<Option<ClusterStatus>> {
    let tls = TlsContext::new(&operator.credentials)?;
    let control = ControlClient::new(tls.clone(), operator.coordinators.clone());
    let needs_status = needs_leader || nodes.iter().any(|node| node.role == NodeRole::Aggregator);
    nodes.iter().try_for_each(&mut start_once)?;
    let started_at = Instant::now();
    let mut pending_nodes: Vec<_> = nodes.iter().collect();
    loop {
        let status = if needs_status { fetch_status(&control).await } else { None };
        if let Some(suspension) = status.as_ref().and_then(|status| status.suspension.clone()).filter(|_| needs_leader)
        {
            return Err(suspension);
        }
        let status = status.filter(|status| status.leader.is_some());
        let is_election_overdue = started_at.elapsed() > ELECTION_TIMEOUT;
        for node in std::mem::take(&mut pending_nodes) {
            let member = status.as_ref().map(|status| status.nodes.iter().find(|member| member.name == node.name));
            let is_running = node.get_pid()?.is_some() || start_once(node).and_then(|()| node.get_pid())?.is_some();
            let is_ready = match member {
                // The node was removed, which is also why it may exit before a leader answers.
                Some(None) => true,
                None if needs_leader && !is_election_overdue => false,
                _ if !is_running => return Err(node.build_exit_error()),
                Some(Some(member)) => {
                    !matches!(member.state, NodeState::Down | NodeState::Unknown | NodeState::CatchingUp)
                        && node.is_serving(&tls).await?
                }
                None if needs_leader => false,
                None if node.role == NodeRole::Coordinator => node.is_serving(&tls).await?,
                None => is_election_overdue,
            };
            if !is_ready {
                pending_nodes.push(node);
            }
        }
        if pending_nodes.is_empty() {
            return Ok(status);
        }
        if started_at.elapsed() > START_TIMEOUT {
            let names: Vec<_> = pending_nodes.iter().map(|node| node.name.as_str()).collect();
            let cause = if status.is_some() { "see their logs" } else { "there is no leader; see `shardfold status`" };
            let message = format!("{} not ready after {START_TIMEOUT:?}: {cause}", names.join(", "));
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        tokio::time::sleep((started_at.elapsed() / 20).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }
}

async fn fetch_status(control: &ControlClient) -> Option<ClusterStatus> {
    match control.call(&Request::GetStatus, Duration::ZERO).await {
        Ok(Response::Status(status)) => Some(*status),
        _ => None,
    }
}
