//! The control service: answers sites, operators and aggregators as the leader, or redirects them.

mod aggregator_calls;
mod announcements;
mod backups;
mod confirmations;
mod connections;
mod history_reader;
mod keys;
mod leadership;
mod mirrors;
mod pacing;
mod record_holders;
mod recovery;
mod removals;
mod restore_check;
mod server;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use connections::ConnectionTable;
pub use connections::compute_site_connection_limit;
pub use history_reader::HistoryReader;
pub use keys::Keys;
use leadership::Leadership;
use mirrors::Mirrors;
use parking_lot::RwLock;
use restore_check::{RestoreCheck, propose_command_as};
use rustix::process::{Resource, getrlimit};
pub use server::serve_connections;
use shardfold_core::cluster::Command;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::identity::Identity;
use shardfold_core::ids::NodeName;
use shardfold_core::leader::{
    Attempt, NextAction, build_leaderless_status, check_operator_role, compute_site_poll_ms, is_linearizable,
};
use shardfold_core::protocol::control::{LONG_POLL_MS, Request, Response};
use shardfold_core::protocol::view::{ClusterStatus, Health, NodeState, RoundState};
use shardfold_core::settings::NodeRole;
use shardfold_pki::receipt::sign_inclusion;

use crate::clock::get_boot_time;
use crate::consensus::Raft;
use crate::consensus::{ClientKind, PeerClient, PeerRequest, RaftNode, RelayHandler};
use crate::metrics::Metrics;
use crate::storage::build_rows_record;

/// A relayed poll occupies one of the follower's shared connections, so it is held only for this long.
const RELAYED_POLL_MS: u64 = 250;

pub struct Service {
    /// Replaced when the Raft ID is retired.
    raft_node: RwLock<Arc<RaftNode>>,
    leadership: RwLock<Option<Arc<Leadership>>>,
    restore_check: RwLock<Option<Arc<RestoreCheck>>>,
    mirrors: Mirrors,
    /// Held from the check of a removal until it is applied, so that two do not count on each other's node.
    removal_lock: tokio::sync::Mutex<()>,
    connections: ConnectionTable,
    pacer: pacing::ResponsePacer,
    pub keys: Keys,
    pub metrics: Metrics,
}

impl Service {
    pub fn new(raft_node: Arc<RaftNode>, keys: Keys, metrics: Metrics) -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let connections = ConnectionTable::new(descriptor_limit);
        Self {
            raft_node: RwLock::new(raft_node),
            leadership: RwLock::default(),
            restore_check: RwLock::default(),
            mirrors: Mirrors::default(),
            removal_lock: Default::default(),
            connections,
            pacer: Default::default(),
            keys,
            metrics,
        }
    }

    pub fn get_raft_node(&self) -> Arc<RaftNode> {
        self.raft_node.read().clone()
    }

    pub fn replace_raft_node(&self, raft_node: Arc<RaftNode>) {
        *self.leadership.write() = None;
        *self.restore_check.write() = None;
        *self.raft_node.write() = raft_node;
    }

    fn get_leadership(&self) -> Option<Arc<Leadership>> {
        self.leadership.read().clone()
    }

    pub fn is_leading(&self) -> bool {
        self.leadership.read().is_some()
    }

    /// Acts as the leader whenever `raft` elects this coordinator. Returns only if Raft has stopped.
    pub async fn lead_when_elected(&self, raft: &Raft) -> anyhow::Result<()> {
        let raft_node = self.get_raft_node();
        let mut confirmed_term = None;
        loop {
            raft_node.peers.is_state_confirmed.store(false, Ordering::Relaxed);
            let leadership = Arc::new(Leadership::acquire(&raft_node, raft, &self.metrics).await?);
            // No request may be answered on a connection from before the log was applied, if it has a retirement.
            self.keys.retire_cas(raft_node.storage.machine.read_state().get_trusted_cas().first_index)?;
            let term = leadership.get_term();
            if let Some(check) = RestoreCheck::start_if_needed(&raft_node, confirmed_term == Some(term)).await {
                let check = self.restore_check.write().insert(Arc::new(check)).clone();
                confirmed_term = tokio::select! {
                    has_begun = check.run_until_decided(raft, term) => has_begun.then_some(term),
                    never = raft_node.finish_own_removal(raft) => match never {},
                };
                *self.restore_check.write() = None;
                continue;
            }
            confirmed_term = Some(term);
            raft_node.confirm_log().await;
            raft_node.peers.is_state_confirmed.store(true, Ordering::Relaxed);
            if !raft_node.storage.machine.read_state().is_upgraded() {
                let (caller, command) = (
                    Identity::Coordinator(raft_node.name.clone()),
                    Command::RaiseFeatureVersion(FeatureVersion::BASELINE),
                );
                let _ = propose_command_as(&raft_node, Some(caller), command).await;
                continue;
            }
            let repair = raft_node.storage.machine.read_state().plan_retention_repair();
            if let Some(command) = repair {
                tracing::warn!(
                    "keeping all rounds, because release 0.1.0 may have lost that setting; run `shardfold settings set \
                     --keep-rounds` to set a limit again"
                );
                let _ = propose_command_as(&raft_node, Some(Identity::AUTHORITY), command).await;
                continue;
            }
            raft_node.client_traffic.record_election();
            *self.leadership.write() = Some(leadership.clone());
            self.metrics.leaderships.inc();
            tokio::select! {
                () = leadership.clone().run_until_lost(&self.connections) => {}
                () = RestoreCheck::wait_for_suspension(&raft_node) => {}
                never = announcements::announce_rounds(&raft_node, &leadership, &self.mirrors.confirmations) => match never {},
                never = removals::confirm_removals(&raft_node, &self.mirrors.confirmations) => match never {},
            }
            *self.leadership.write() = None;
        }
    }

    /// `identity` is `None` for a peer without a certificate. `Leader` authorizes every request.
    pub async fn handle_request(&self, identity: Option<&Identity>, request: &Request) -> Response {
        let attempt = Attempt { tag: None, sent_after_ms: get_boot_time(), is_repetition: false };
        self.handle_poll(identity, request, attempt, LONG_POLL_MS).await
    }

    /// Like `handle_request`, and waits up to `poll_ms` for a change.
    async fn handle_poll(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
        poll_ms: u64,
    ) -> Response {
        // Some requests of operators are answered without the leader's authorization.
        if let Some(operator) = identity.filter(|identity| identity.is_operator()) {
            let admission =
                self.get_raft_node().storage.machine.read_state().get_revocations().check_identity(operator);
            if let Err(error) = admission.and_then(|()| check_operator_role(operator, request)) {
                return Response::Error(error);
            }
            if let Request::InstallAuthority { ca_certificate, ca_private_key } = request {
                let result = Box::pin(self.keys.install_authority(ca_certificate, ca_private_key)).await;
                return result.map_or_else(Response::Error, |()| Response::Done);
            }
        }
        let Some(leadership) = self.get_leadership() else {
            return self.handle_without_leadership(identity, request, attempt).await;
        };
        let response = self.handle_as_leader(&leadership, identity, request, attempt, poll_ms).await;
        // A deposed leader lacks the nodes, sites and operators that its successor has added, and no caller retries a refusal.
        let is_unconfirmed = !is_linearizable(request) || matches!(identity, Some(Identity::Aggregator(_)));
        if is_unconfirmed
            && matches!(&response, Response::Error(error) if !error.code.is_retryable())
            && leadership.wait_for_confirmation().await.is_none()
        {
            return self.redirect_request(identity, request);
        }
        response
    }

    async fn handle_as_leader(
        &self,
        leadership: &Leadership,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
        poll_ms: u64,
    ) -> Response {
        // Boxed, so that the tasks of site connections do not reserve the memory of this future.
        if let Some(Identity::Aggregator(node)) = identity
            && let Some(response) =
                Box::pin(self.mirrors.handle_request(&self.get_raft_node(), &leadership.backup_states, node, request))
                    .await
        {
            return response;
        }
        let _removal_guard = match (identity, request) {
            (Some(Identity::Operator { .. }), Request::RemoveNode { .. }) => Some(self.removal_lock.lock().await),
            _ => None,
        };
        if let Err(error) = self.check_request(identity, request).await {
            if request.is_operator_change() {
                leadership.record_refused_change().await;
            }
            return Response::Error(error);
        }
        match leadership.handle_request(identity, request, attempt, poll_ms).await {
            None => self.redirect_request(identity, request),
            Some(NextAction::Respond(Response::Status(mut status))) => {
                let raft_node = self.get_raft_node();
                status.warnings.extend(raft_node.list_warnings());
                if let Err(error) =
                    self.mirrors.record_holders.check_copies(&raft_node.storage.machine.read_state(), None)
                {
                    degrade_status(&mut status, error.message);
                }
                Response::Status(status)
            }
            Some(NextAction::Respond(Response::Done)) if let Request::RemoveNode { node, .. } = request => {
                self.get_raft_node().wait_for_removal(node).await.map_or_else(Response::Error, |()| Response::Done)
            }
            Some(NextAction::Respond(Response::Done)) if let Request::ReadBackup(cursor) = *request => {
                let machine = self.get_raft_node().storage.machine.clone();
                let record = match cursor {
                    Some(after) => tokio::task::spawn_blocking(move || build_rows_record(&machine, after)).await,
                    None => {
                        Box::pin(leadership.backup_states.build_first_record(machine, &self.mirrors.confirmations))
                            .await
                    }
                };
                record.map_or(Response::NotLeader(None), Response::BackupRecord)
            }
            Some(NextAction::Respond(response)) => response,
            Some(NextAction::Sign { identity, request_pem }) => {
                self.sign_request(&identity, &request_pem).unwrap_or_else(Response::Error)
            }
            Some(NextAction::SignReceipt(inclusion)) => {
                sign_inclusion(&self.keys.get_authority(), &inclusion).map_or_else(Response::Error, Response::Receipt)
            }
            Some(NextAction::Propose(_) | NextAction::Wait(_) | NextAction::ReadHistory(_)) => {
                unreachable!("the leadership runs these steps")
            }
        }
    }

    fn sign_request(&self, identity: &Identity, request_pem: &str) -> Result<Response> {
        let authority = self.keys.get_authority();
        let certificate_pem = authority.sign_request(request_pem, identity)?;
        tracing::info!("issued a certificate for {identity}");
        let retired_ca_count = self.get_raft_node().storage.machine.read_state().get_trusted_cas().first_index;
        Ok(Response::Certificate {
            certificate_pem,
            ca_certificate: authority.get_certificate_pem().into(),
            retired_ca_count,
        })
    }

    async fn handle_without_leadership(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
    ) -> Response {
        let check = self.restore_check.read().clone();
        match (check, identity, request) {
            (None, ..) => self.redirect_request(identity, request),
            (Some(check), Some(Identity::Operator { .. }), Request::GetStatus) => {
                let mut status = build_own_status(&self.get_raft_node());
                status.warnings.insert(0, check.build_refusal().message);
                Response::Status(Box::new(status))
            }
            (Some(check), ..) => {
                Box::pin(check.handle_request(identity, request, attempt, || self.connections.collect_node_hellos()))
                    .await
                    .unwrap_or_else(Response::Error)
            }
        }
    }

    /// Makes the checks that need more than the replicated state.
    async fn check_request(&self, identity: Option<&Identity>, request: &Request) -> Result<()> {
        let raft_node = self.get_raft_node();
        match (identity, request, raft_node.get_raft()) {
            // A malformed certificate request must not use up the invitation.
            (_, Request::Enroll { request_pem, .. }, _) => shardfold_pki::check_request(request_pem),
            // The retry of a logged removal must not be refused.
            (_, Request::RemoveNode { node, .. }, _)
                if raft_node.storage.machine.read_state().get_revocations().removed_nodes.contains(node) =>
            {
                Ok(())
            }
            (Some(Identity::Operator { .. }), Request::RemoveNode { node, force }, Some(raft)) => {
                if !raft_node.storage.machine.has_member(node) {
                    removals::check_earlier_removal(&raft_node.storage.machine.read_state())?;
                }
                if !force {
                    let state = raft_node.storage.machine.read_state();
                    self.mirrors.record_holders.check_copies(&state, Some(node))?;
                    self.mirrors.record_holders.check_old_records(&state, node)?;
                }
                raft_node.check_removal(raft, node).await
            }
            (Some(Identity::Aggregator(node)), &Request::Register { boot_id, timeline, .. }, _) => {
                aggregator_calls::check_registration(&raft_node, node, boot_id, timeline).await
            }
            _ => Ok(()),
        }
    }

    /// Like `handle_request`, for a request from the network.
    async fn handle_remote_request(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
        poll_ms: u64,
        socket: &tokio::net::TcpStream,
        relay_client: &mut Option<Box<PeerClient>>,
    ) -> Response {
        let kind = identity.and_then(ClientKind::from_identity);
        kind.inspect(|&kind| self.raft_node.read().client_traffic.record_contact(kind));
        let response = match request {
            Request::Relay { leader, request } => {
                Box::pin(self.relay_request(identity, leader, request, attempt, relay_client)).await
            }
            _ => {
                let record_contacts = async {
                    let Some(kind) = kind else { return std::future::pending().await };
                    let raft_node = self.get_raft_node();
                    raft_node.client_traffic.record_held_contacts(kind, Duration::from_millis(poll_ms)).await
                };
                tokio::select! {
                    biased;
                    response = self.handle_and_store(identity, request, attempt, poll_ms) => response,
                    never = record_contacts => match never {},
                }
            }
        };
        if let Some(kind) = kind
            && (matches!(response, Response::NotLeader(Some(_))) || matches!(request, Request::Relay { .. }))
            && let Some(identity) = identity.filter(|identity| !self.is_revoked(identity))
        {
            match request {
                Request::Relay { .. } => self.raft_node.read().client_traffic.record_relay(kind, identity, socket),
                _ => self.raft_node.read().client_traffic.record_redirect(kind, socket),
            }
        }
        response
    }

    async fn relay_request(
        &self,
        identity: Option<&Identity>,
        leader: &str,
        request: &Request,
        attempt: Attempt,
        relay_client: &mut Option<Box<PeerClient>>,
    ) -> Response {
        let (raft_node, relayed) = (self.get_raft_node(), Box::new(request.clone()));
        // An earlier leader refuses the whole relayed frame, so the client would not learn that it must use `GetDownload`.
        if matches!(request, Request::RenewDownload { .. })
            && raft_node.storage.machine.read_state().get_feature_version() < FeatureVersion::V8
        {
            let message = "a relayed RenewDownload needs feature version 8";
            return Response::Error(Error::new(ErrorCode::UpgradeRequired, message));
        }
        let response = match identity.cloned() {
            Some(Identity::Aggregator(aggregator)) => {
                raft_node.relay_request(relay_client, leader, PeerRequest::Relay { aggregator, request: relayed }).await
            }
            identity => {
                let build_request = || PeerRequest::RelayClient {
                    identity,
                    request: relayed,
                    max_age_ms: get_boot_time().saturating_sub(attempt.sent_after_ms),
                    is_repetition: attempt.is_repetition,
                };
                raft_node.relay_pooled_request(leader, build_request).await
            }
        };
        response.unwrap_or_else(|| self.redirect_request(identity, request))
    }

    /// Like `handle_poll`. The response to a site or an operator waits until aggregators store what it reflects.
    async fn handle_and_store(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
        poll_ms: u64,
    ) -> Response {
        let was_leading = self.is_leading();
        let mut response = self.handle_poll(identity, request, attempt, poll_ms).await;
        // `GetRound` waits for the announcement, which sets the round's times.
        if let Response::Round(view) = &response
            && view.state == RoundState::Open
            && request.is_operator_change()
        {
            let request = Request::GetRound { round: view.round };
            response = Box::pin(self.handle_poll(identity, &request, attempt, LONG_POLL_MS)).await;
        }
        if identity.is_some_and(Identity::is_node) || !was_leading && !self.is_leading() {
            return response;
        }
        let head = self.raft_node.read().storage.machine.read_state().get_head_position();
        self.mirrors.confirmations.confirm_response(head, request, response, || self.is_leading()).await
    }

    fn choose_poll_ms(&self, identity: Option<&Identity>) -> u64 {
        match identity {
            Some(Identity::Site { .. }) => compute_site_poll_ms(&self.raft_node.read().storage.machine.read_state()),
            _ => LONG_POLL_MS,
        }
    }

    fn is_revoked(&self, identity: &Identity) -> bool {
        self.raft_node.read().storage.machine.read_state().get_revocations().is_revoked(identity)
    }

    fn redirect_request(&self, identity: Option<&Identity>, request: &Request) -> Response {
        let raft_node = self.get_raft_node();
        let leader = raft_node.find_remote_leader().and_then(|leader| {
            let state = raft_node.storage.machine.read_state();
            state.iterate_nodes().find(|node| node.name == leader.name).map(|node| state.apply_gateway(node))
        });
        match (leader, identity, request) {
            (None, Some(Identity::Operator { .. }), Request::GetStatus) => {
                Response::Status(Box::new(build_own_status(&raft_node)))
            }
            (None, ..) if raft_node.is_blocked_by_gate() && !identity.is_some_and(Identity::is_node) => {
                Response::Error(restore_check::build_restart_error(
                    "this coordinator has restarted, and votes once enough other coordinators run to confirm its state",
                ))
            }
            (leader, ..) => Response::NotLeader(leader),
        }
    }
}

impl RelayHandler for Service {
    async fn handle_aggregator_request(&self, aggregator: NodeName, request: &Request) -> Response {
        self.handle_request(Some(&Identity::Aggregator(aggregator)), request).await
    }

    async fn handle_client_request(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
    ) -> Response {
        self.handle_and_store(identity, request, attempt, RELAYED_POLL_MS).await
    }
}

fn degrade_status(status: &mut ClusterStatus, warning: String) {
    status.warnings.push(warning);
    if status.healthy {
        (status.health, status.healthy) = (Health::Degraded, false);
    }
}

/// Returns what `raft_node` knows without a leader.
fn build_own_status(raft_node: &RaftNode) -> ClusterStatus {
    let mut status = build_leaderless_status(&raft_node.storage.machine.read_state());
    for node in status.nodes.iter_mut().filter(|node| node.role == NodeRole::Coordinator) {
        node.state = match node.name == raft_node.name {
            true if raft_node.is_voting() => NodeState::Up,
            true => NodeState::CatchingUp,
            false => raft_node.peers.get_state(&node.name),
        };
    }
    status.suspension = raft_node.storage.machine.read_state().get_suspension().cloned();
    status.warnings.extend(raft_node.list_warnings());
    status
}
