//! Drives the restart gate (`core::gate`), then starts Raft.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardfold_core::gate::{Ballot, Decision, Floor, Gate, LogPosition, Report};
use shardfold_core::ids::NodeName;

use super::Raft;
use super::network::Network;
use super::peer::{PeerClient, PeerRequest, PeerResponse};
use super::{Continuity, RaftNode, build_config};
use crate::types::{NO_RAFT_ID, Vote};

/// The pause between two requests to one peer doubles within this range.
const REPORT_INTERVAL: std::ops::Range<Duration> = Duration::from_millis(10)..Duration::from_millis(100);
/// How long the gate waits for every voter before it fences or obeys `trust_disk`.
const GRACE_PERIOD: Duration = Duration::from_secs(2);

impl RaftNode {
    /// Passes the restart gate and starts Raft. `trust_disk` opens the gate whoever is silent.
    pub async fn start_raft(&self, trust_disk: bool) -> anyhow::Result<&Raft> {
        let floor = if self.storage.is_fresh { Floor::default() } else { self.wait_for_gate(trust_disk).await? };
        let _guard = self.vote_lock.lock().await;
        let (log, machine) = (self.storage.log.clone(), self.storage.machine.clone());
        // A backup that release 0.3.0 restored has a log and no vote.
        let ballot = floor.ballot.max(floor.last_log.map(|position| position.ballot).unwrap_or_default());
        log.raise_vote(Vote::new(ballot.term, ballot.raft_id)).await?;
        let (raft_id, config) = (log.get_raft_id(), Arc::new(build_config().validate()?));
        let network = Network::new(self.peers.clone(), self.storage.clone());
        let raft = Raft::new(raft_id, config, network, log, machine).await?;
        tracing::info!(raft_id, term = floor.ballot.term, "Raft started");
        Ok(&self.running.get_or_init(|| (raft, floor)).0)
    }

    /// Returns whether this coordinator does not vote, because too few of the others have answered since its restart.
    pub fn is_blocked_by_gate(&self) -> bool {
        self.is_gate_overdue.load(Ordering::Relaxed) && self.get_raft().is_none()
    }

    async fn wait_for_gate(&self, trust_disk: bool) -> anyhow::Result<Floor> {
        let started_at = Instant::now();
        let (own_report, mut members) = self.storage.build_report().await?;
        let own_last_log = own_report.last_log;
        let mut gate = Gate::new(self.name.clone(), own_report);
        let mut called_addresses = BTreeSet::new();
        let mut configured_addresses = self.peers.configured_addresses.clone();
        let mut calls = FuturesUnordered::new();
        let mut continuities = BTreeMap::new();
        let mut floor = loop {
            let is_overdue = started_at.elapsed() > GRACE_PERIOD;
            match gate.compute_decision() {
                Decision::Open(floor) => break floor,
                Decision::MayFence if is_overdue => gate.start_fence(),
                Decision::MayFence => {}
                Decision::Wait { silent, .. } if trust_disk && is_overdue => {
                    tracing::warn!(?silent, "--trust-disk: voting without the reports of the silent coordinators");
                    break gate.compute_floor();
                }
                Decision::Wait { silent, required_count } => {
                    let warning = describe_gate(&self.name, &silent, required_count);
                    // A short wait is normal: `status` shows it, and the log does not.
                    if is_overdue && !self.is_gate_overdue.swap(true, Ordering::Relaxed) {
                        tracing::warn!("{warning}");
                    }
                    *self.warning.lock() = Some(warning);
                }
            }
            for address in members.drain(..).map(|member| member.address).chain(configured_addresses.drain(..)) {
                if called_addresses.insert(address.clone()) {
                    calls.push(request_report(PeerClient::new(self.peers.clone(), address), Duration::ZERO, None));
                }
            }
            let (client, delay, reply) = calls.next().await.expect("a closed gate has a voter to call");
            match reply {
                Some((name, PeerResponse::Report { report, members: reported_members, continuity }))
                    if name != self.name =>
                {
                    continuities.extend(continuity.map(|continuity| (name.clone(), continuity)));
                    gate.record_report(name, discount_unused_restore(report, own_last_log, gate.get_fence_term()));
                    members = reported_members;
                }
                Some((name, PeerResponse::Refused(reason))) => self.peers.log_refusal(&name, reason),
                _ => {}
            }
            let delay = (delay * 2).clamp(REPORT_INTERVAL.start, REPORT_INTERVAL.end);
            calls.push(request_report(client, delay, gate.get_fence_term()));
        };
        // The gate covers one old disk. With more, a new term makes the leader check the continuity again.
        // A peer that has restarted may run on a snapshot, and one that has not may lead in a term that both have ended.
        let has_peer = |continuity| continuities.values().any(|&reported| reported == continuity);
        let has_unconfirmed_peer = has_peer(Continuity::Unknown) || has_peer(Continuity::Restarted);
        if has_peer(Continuity::Unknown) && !self.storage.is_original
            || has_unconfirmed_peer && has_peer(Continuity::Confirmed)
        {
            floor.ballot = Ballot { term: floor.ballot.term + 1, raft_id: NO_RAFT_ID };
        }
        self.set_warning(None);
        Ok(floor)
    }
}

/// Turns the report of a later `backup restore` that no leader has continued into that of an empty disk.
///
/// Such a disk has acknowledged nothing, and has other Raft IDs. If most coordinators have one, they elect a leader
/// without this coordinator. Otherwise its log would be a floor that no candidate reaches.
fn discount_unused_restore(
    report: Report<NodeName>,
    own_last_log: Option<LogPosition>,
    fence_term: Option<u64>,
) -> Report<NodeName> {
    let is_restore = report.last_log.is_some_and(|position| position.ballot.raft_id == NO_RAFT_ID);
    if !is_restore || report.last_log <= own_last_log {
        return report;
    }
    Report { ballot: Ballot { term: fence_term.unwrap_or(0), raft_id: NO_RAFT_ID }, last_log: None, voters: None }
}

async fn request_report(
    mut client: PeerClient,
    delay: Duration,
    fence_term: Option<u64>,
) -> (PeerClient, Duration, Option<(NodeName, PeerResponse)>) {
    tokio::time::sleep(delay).await;
    let reply = client.call_peer(&PeerRequest::GetReport { fence_term }).await;
    (client, delay, reply.inspect_err(|error| tracing::debug!("no report: {error:#}")).ok())
}

fn describe_gate(name: &str, silent: &BTreeSet<NodeName>, required_count: usize) -> String {
    let silent = silent.iter().map(String::as_str).collect::<Vec<_>>().join(", ");
    format!(
        "{name} has restarted and does not vote until {required_count} of these coordinators can confirm that its \
         disk is not an old copy: {silent}. Start them. If they are lost and the disk of {name} was not restored \
         from a backup, restart it once with `shardfold coordinator --config FILE --trust-disk`."
    )
}
