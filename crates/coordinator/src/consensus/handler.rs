//! Answers the calls of other coordinators.

use std::time::Instant;

use anyhow::{bail, ensure};
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use shardfold_core::gate::Floor;
use shardfold_core::identity::Identity;
use shardfold_core::ids::NodeName;
use shardfold_core::leader::Attempt;
use shardfold_core::protocol::control::{Request, Response};

use super::RaftNode;
use super::peer::{Envelope, PROBE_PADDING_BYTES, PeerRequest, PeerResponse, RaftRequest};
use crate::clock::get_boot_time;
use crate::record::{decode_record, encode_record, verify_record};
use crate::types::{self, NO_RAFT_ID, RaftId, Snapshot, Types, Vote};

/// Answers the requests that a follower relays.
pub trait RelayHandler {
    async fn handle_aggregator_request(&self, aggregator: NodeName, request: &Request) -> Response;

    /// `identity` is that of a site or an operator, or `None` for a peer without a certificate.
    async fn handle_client_request(&self, identity: Option<&Identity>, request: &Request, attempt: Attempt)
    -> Response;
}

/// The state of one connection from another coordinator.
pub struct PeerSession {
    /// From the certificate.
    peer: NodeName,
    snapshot_bytes: Vec<u8>,
    /// The time of the last response, or of the connection, on the boot clock.
    responded_at_ms: u64,
}

impl PeerSession {
    pub fn new(peer: NodeName, accepted_at_ms: u64) -> Self {
        Self { peer, snapshot_bytes: Vec::new(), responded_at_ms: accepted_at_ms }
    }

    /// Returns the encoded response to an encoded request.
    pub async fn handle_frame(
        &mut self,
        raft_node: &RaftNode,
        relay_handler: &impl RelayHandler,
        frame: &[u8],
    ) -> Vec<u8> {
        let result = self.handle_request(raft_node, relay_handler, frame).await;
        let message = result.unwrap_or_else(|error| PeerResponse::Refused(error.to_string()));
        self.responded_at_ms = get_boot_time();
        let is_probe = matches!(message, PeerResponse::Pong) && frame.len() > PROBE_PADDING_BYTES;
        let padding = vec![0; if is_probe { PROBE_PADDING_BYTES } else { 0 }];
        encode_record(&Envelope { boot_id: raft_node.peers.boot_id, message, padding })
    }

    async fn handle_request(
        &mut self,
        raft_node: &RaftNode,
        relay_handler: &impl RelayHandler,
        frame: &[u8],
    ) -> anyhow::Result<PeerResponse> {
        let Envelope { boot_id, message: request, .. } = decode_record(frame)?;
        if raft_node.peers.boot_ids.is_replaced(boot_id) {
            return Ok(PeerResponse::Replaced);
        }
        if !matches!(request, PeerRequest::Ping) {
            raft_node.check_caller(&self.peer, boot_id).await?;
        }
        let has_diverged = |lineage: Option<_>| {
            lineage.is_some_and(|other| raft_node.storage.machine.read_state().has_diverged_from(other))
        };
        match request {
            PeerRequest::Raft { target, caller_address, is_state_confirmed, lineage, request } => {
                self.check_revocation(raft_node)?;
                ensure!(
                    !has_diverged(lineage),
                    "{} and {} have the logs of different restores.",
                    raft_node.name,
                    self.peer
                );
                *raft_node.leader_address.lock() = caller_address;
                let is_ignored = raft_node.reachability.lock().is_ignored(&self.peer, Instant::now());
                ensure!(!is_ignored, "{} cannot connect to {}. Check its firewall and MTU.", raft_node.name, self.peer);
                let response = self.handle_raft_request(raft_node, target, *request).await?;
                if is_state_confirmed && matches!(response, PeerResponse::Appended(Ok(_))) {
                    raft_node.confirm_log().await;
                }
                Ok(response)
            }
            PeerRequest::Relay { aggregator, request } => {
                self.check_revocation(raft_node)?;
                let response = relay_handler.handle_aggregator_request(aggregator, &request).await;
                Ok(PeerResponse::Relayed(Box::new(response)))
            }
            PeerRequest::RelayClient { identity, request, max_age_ms, is_repetition } => {
                self.check_revocation(raft_node)?;
                let (tag, request) = request.split_tag();
                let attempt =
                    Attempt { tag, sent_after_ms: self.responded_at_ms.saturating_sub(max_age_ms), is_repetition };
                let response = relay_handler.handle_client_request(identity.as_ref(), request, attempt).await;
                Ok(PeerResponse::Relayed(Box::new(response)))
            }
            PeerRequest::GetReport { fence_term } => {
                self.check_revocation(raft_node)?;
                if let Some(term) = fence_term {
                    raise_term(raft_node, term).await?;
                }
                let (report, members) = raft_node.storage.build_report().await?;
                Ok(PeerResponse::Report { report, members, continuity: Some(raft_node.get_own_continuity()) })
            }
            PeerRequest::GetClock => Ok(PeerResponse::Clock(raft_node.clock.get_reading())),
            PeerRequest::Ping if raft_node.is_lossy(&self.peer) && frame.len() < PROBE_PADDING_BYTES => {
                bail!("the connections from {} to {} lose large packets.", raft_node.name, self.peer)
            }
            PeerRequest::Ping => Ok(PeerResponse::Pong),
            PeerRequest::Handover { raft_id, kind, redirected_for } => {
                self.check_revocation(raft_node)?;
                raft_node.handle_handover(&self.peer, raft_id, kind, redirected_for).await?;
                Ok(PeerResponse::Pong)
            }
            PeerRequest::Join { raft_id, is_new, lineage } => Ok(PeerResponse::Joined(
                raft_node.handle_join(&self.peer, raft_id, is_new, has_diverged(lineage)).await,
            )),
        }
    }

    /// A removed coordinator takes part until the membership change that excludes it is complete.
    fn check_revocation(&self, raft_node: &RaftNode) -> anyhow::Result<()> {
        let machine = &raft_node.storage.machine;
        let is_revoked = machine.read_state().get_revocations().is_revoked(&Identity::Coordinator(self.peer.clone()));
        ensure!(!is_revoked || machine.has_member(&self.peer), "{} was removed from the cluster.", self.peer);
        Ok(())
    }

    async fn handle_raft_request(
        &mut self,
        raft_node: &RaftNode,
        target: RaftId,
        request: RaftRequest,
    ) -> anyhow::Result<PeerResponse> {
        let own_id = raft_node.storage.log.get_raft_id();
        let Some((raft, floor)) = raft_node.running.get().filter(|_| target == own_id) else {
            let warning = raft_node.get_warning();
            bail!(warning.unwrap_or_else(|| format!("{} has restarted and does not vote yet.", raft_node.name)));
        };
        if let Some(warning) = raft_node.get_disk_warning() {
            return Ok(PeerResponse::DiskHung(warning));
        }
        Ok(match request {
            RaftRequest::Append(request) => {
                PeerResponse::Appended(raft.append_entries(request).await?.map_err(Into::into))
            }
            RaftRequest::Vote(request) => {
                check_candidate(raft_node, floor, &request)?;
                PeerResponse::Voted(raft.vote(request).await?)
            }
            RaftRequest::PreVote(request) => {
                check_candidate(raft_node, floor, &request)?;
                PeerResponse::Voted(raft.pre_vote(request).await?)
            }
            RaftRequest::TransferLeader(request) => {
                ensure!(raft_node.has_reached_floor(), "{} is catching up.", raft_node.name);
                PeerResponse::LeaderTransferred(raft.handle_transfer_leader(request).await?)
            }
            RaftRequest::HistoryRows(rows) => {
                let history = raft_node.storage.machine.get_history();
                let import = move || {
                    history.import_rows(rows);
                    history.read_complete_version()
                };
                PeerResponse::HistoryStored(tokio::task::spawn_blocking(import).await?)
            }
            RaftRequest::SnapshotChunk { offset, bytes } => {
                self.snapshot_bytes.truncate(offset);
                self.snapshot_bytes.extend_from_slice(&bytes);
                PeerResponse::ChunkReceived
            }
            RaftRequest::InstallSnapshot { vote, meta } => {
                let bytes = std::mem::take(&mut self.snapshot_bytes);
                verify_record(&bytes)?;
                let snapshot = Snapshot { meta, snapshot: bytes.into() };
                PeerResponse::SnapshotInstalled(raft.install_full_snapshot(vote, snapshot).await?)
            }
        })
    }
}

fn check_candidate(raft_node: &RaftNode, floor: &Floor, request: &VoteRequest<Types>) -> anyhow::Result<()> {
    ensure!(
        floor.admits_candidate(request.last_log_id.map(types::convert_to_position)),
        "{} has restarted, and votes only for a log as recent as the newest that was reported to it. Start the \
         coordinators that are down.",
        raft_node.name
    );
    Ok(())
}

/// Makes `raft_node` refuse every term below `term` from now on.
async fn raise_term(raft_node: &RaftNode, term: u64) -> anyhow::Result<()> {
    let _guard = raft_node.vote_lock.lock().await;
    match raft_node.get_raft() {
        None => raft_node.storage.log.raise_vote(Vote::new(term, NO_RAFT_ID)).await?,
        // A follower rejects a vote request during its leader's lease, but never a heartbeat of a higher term.
        Some(raft) => {
            let vote = Vote::new_committed(term, NO_RAFT_ID);
            let heartbeat = AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit: None };
            // A rejection means that the term is higher already.
            let _ = raft.append_entries(heartbeat).await?;
        }
    }
    Ok(())
}
