//! Keeps Raft's membership equal to the cluster's list of coordinators.
//!
//! A coordinator with an empty disk, whether new or wiped, asks the leader to add its fresh Raft ID as a learner. Once
//! it has caught up, one joint change makes it a voter and removes the previous ID of its name.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::{ChangeMembers, LogIdOptionExt, RaftMetrics, ReadPolicy};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::control::LONG_POLL_MS;
use shardfold_core::protocol::view::NodeState;
use shardfold_core::settings::NodeRole;

use super::Raft;
use super::peer::{JoinOutcome, PeerClient, PeerRequest, PeerResponse};
use super::{LEADER_TIMEOUT, RaftNode, get_metrics};
use crate::types::{Member, RaftId, Types};

const JOIN_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A member has caught up when it lacks at most this many applied entries.
const MAX_LAG_ENTRIES: u64 = 256;

type Change = ChangeMembers<RaftId, Member>;

/// Returns whether `condition` holds within the time of a long poll.
async fn wait_for_condition(condition: impl Fn() -> bool) -> bool {
    let poll = async {
        while !condition() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(Duration::from_millis(LONG_POLL_MS), poll).await.is_ok()
}

/// Returns the time since the leader sent the last request that the member `raft_id` has acknowledged.
fn get_heartbeat_age(metrics: &RaftMetrics<Types>, raft_id: RaftId) -> Option<Duration> {
    metrics.heartbeat.as_ref()?.get(&raft_id)?.map(|time| openraft::Instant::elapsed(&*time))
}

impl RaftNode {
    /// Asks for this coordinator's membership whenever no leader replicates to it. Returns once its Raft ID is retired.
    pub async fn wait_until_retired(&self) -> anyhow::Result<()> {
        let mut is_new = self.storage.is_fresh;
        if is_new {
            self.set_warning(Some(format!(
                "{} has an empty disk, and does not vote until a majority of the coordinators has admitted it.",
                self.name
            )));
        }
        loop {
            if !is_new {
                tokio::time::sleep(LEADER_TIMEOUT).await;
                let is_leading =
                    |raft: &Raft| raft.is_leader() && self.has_quorum(&get_metrics(raft), &raft.voter_ids().collect());
                if self.find_remote_leader().is_some() || self.get_raft().is_some_and(is_leading) {
                    continue;
                }
            }
            match self.request_join(is_new).await? {
                JoinOutcome::Retired => return Ok(()),
                JoinOutcome::Member if is_new => {
                    is_new = false;
                    self.set_warning(None);
                }
                JoinOutcome::Unlisted => self.set_warning(Some(format!(
                    "{} is not a coordinator of this cluster. Stop it, or add it with `shardfold node add`.",
                    self.name
                ))),
                JoinOutcome::Member | JoinOutcome::Undecided | JoinOutcome::Redirect(_) => {}
            }
            tokio::time::sleep(JOIN_INTERVAL).await;
        }
    }

    async fn request_join(&self, is_new: bool) -> anyhow::Result<JoinOutcome> {
        let lineage = Some(self.storage.machine.read_state().get_lineage());
        let request = &PeerRequest::Join { raft_id: self.storage.log.get_raft_id(), is_new, lineage };
        let member_addresses = self.storage.build_report().await?.1.into_iter().map(|member| member.address);
        let mut addresses: BTreeSet<_> = member_addresses.chain(self.peers.configured_addresses.clone()).collect();
        addresses.extend(self.leader_address.lock().clone());
        let call = |address| async move { PeerClient::new(self.peers.clone(), address).call_peer(request).await };
        let mut calls: FuturesUnordered<_> = addresses.into_iter().map(call).collect();
        while let Some(reply) = calls.next().await {
            match reply {
                Ok((_, PeerResponse::Joined(JoinOutcome::Undecided))) => {}
                Ok((_, PeerResponse::Joined(JoinOutcome::Redirect(address)))) => {
                    *self.leader_address.lock() = Some(address);
                }
                Ok((_, PeerResponse::Joined(outcome))) => return Ok(outcome),
                Ok((name, PeerResponse::Refused(reason))) => self.peers.log_refusal(&name, reason),
                Ok(_) => {}
                Err(error) => tracing::debug!("join request failed: {error:#}"),
            }
        }
        Ok(JoinOutcome::Undecided)
    }

    pub(super) async fn handle_join(
        &self,
        name: &str,
        raft_id: RaftId,
        is_new: bool,
        has_diverged: bool,
    ) -> JoinOutcome {
        let Some(raft) = self.get_raft().filter(|raft| raft.is_leader()) else {
            return self
                .find_remote_leader()
                .map_or(JoinOutcome::Undecided, |leader| JoinOutcome::Redirect(leader.address));
        };
        let decided =
            tokio::time::timeout(LEADER_TIMEOUT, self.decide_join(raft, name, raft_id, is_new, has_diverged)).await;
        decided.ok().and_then(anyhow::Result::ok).unwrap_or(JoinOutcome::Undecided)
    }

    async fn decide_join(
        &self,
        raft: &Raft,
        name: &str,
        raft_id: RaftId,
        is_new: bool,
        has_diverged: bool,
    ) -> anyhow::Result<JoinOutcome> {
        let _guard = self.membership_lock.lock().await;
        // After this, the applied membership reflects every change that was confirmed to the caller.
        raft.ensure_linearizable(ReadPolicy::ReadIndex).await?;
        let Some(address) = self.list_coordinators().remove(name) else { return Ok(JoinOutcome::Unlisted) };
        let applied = self.storage.machine.get_membership();
        if applied.get_node(&raft_id).is_some() {
            return Ok(if has_diverged { JoinOutcome::Retired } else { JoinOutcome::Member });
        }
        if !is_new {
            return Ok(JoinOutcome::Retired);
        }
        // Any change would also complete a joint membership, which is `reconcile_membership`'s decision.
        if get_metrics(raft).membership_config.get_joint_config().len() > 1 {
            return Ok(JoinOutcome::Undecided);
        }
        let is_superseded = |learner: &RaftId| applied.get_node(learner).is_some_and(|member| member.name == name);
        let change = Change::Batch(vec![
            Change::RemoveNodes(applied.membership().non_write_voter_ids().filter(is_superseded).collect()),
            Change::AddNodes(BTreeMap::from([(raft_id, Member { name: name.into(), address })])),
        ]);
        tracing::info!(name, raft_id, "adding a learner");
        raft.change_membership(change, true).await?;
        fail::fail_point!("coordinator-after-learner-added");
        Ok(JoinOutcome::Member)
    }

    /// Makes the next membership change, if one is due. Only the leader calls this.
    pub async fn reconcile_membership(&self, raft: &Raft) {
        fail::fail_point!("coordinator-before-membership-change", |_| ());
        let _guard = self.membership_lock.lock().await;
        if let Some(change) = self.plan_change(&get_metrics(raft)) {
            tracing::info!(?change, "changing the Raft membership");
            if let Err(error) = raft.change_membership(change, false).await {
                tracing::warn!("the membership change is incomplete: {error}");
            }
        }
    }

    /// Finishes this leader's own removal, if that is logged: no client finds a leader that the cluster does not list.
    pub async fn finish_own_removal(&self, raft: &Raft) -> Infallible {
        loop {
            if !self.list_coordinators().contains_key(&self.name) {
                self.reconcile_membership(raft).await;
            }
            tokio::time::sleep(JOIN_INTERVAL).await;
        }
    }

    fn plan_change(&self, metrics: &RaftMetrics<Types>) -> Option<Change> {
        if metrics.membership_config.log_id() != self.storage.machine.get_membership().log_id() {
            return None;
        }
        let membership = metrics.membership_config.membership();
        let voters = membership.get_joint_config().last()?;
        if membership.get_joint_config().len() > 1 {
            return Some(Change::ReplaceAllVoters(voters.clone()));
        }

        let coordinators = self.list_coordinators();
        let get_name = |raft_id: &RaftId| membership.get_node(raft_id).map_or("", |member| &member.name);
        let is_listed = |raft_id: &RaftId| coordinators.contains_key(get_name(raft_id));
        if let Some(learner) = membership.non_write_voter_ids().find(|learner| !is_listed(learner)) {
            return Some(Change::RemoveNodes(BTreeSet::from([learner])));
        }
        let is_current = |raft_id: &RaftId| self.is_current(metrics, *raft_id);
        let mut target: BTreeSet<RaftId> = voters.iter().copied().filter(is_listed).collect();
        for learner in membership.non_write_voter_ids().filter(is_current) {
            target.retain(|voter| get_name(voter) != get_name(&learner));
            target.insert(learner);
        }
        (target != *voters && self.has_quorum(metrics, &target)).then_some(Change::ReplaceAllVoters(target))
    }

    /// A membership without a responsive majority could not commit anything, its own correction included.
    fn has_quorum(&self, metrics: &RaftMetrics<Types>, voters: &BTreeSet<RaftId>) -> bool {
        voters.iter().filter(|&&voter| self.is_current(metrics, voter)).count() > voters.len() / 2
    }

    /// Refuses to remove a voter unless a majority of the others answers a heartbeat that is newer than this call.
    pub async fn check_removal(&self, raft: &Raft, name: &str) -> Result<()> {
        let started_at = tokio::time::Instant::now();
        let is_removable = || {
            let metrics = get_metrics(raft);
            let membership = &metrics.membership_config;
            let is_named = |voter: &RaftId| membership.get_node(voter).is_some_and(|member| member.name == name);
            let (removed, mut remaining): (BTreeSet<_>, _) = membership.voter_ids().partition(is_named);
            // The removal of the others is logged.
            let listed = self.list_coordinators();
            remaining
                .retain(|voter| membership.get_node(voter).is_some_and(|member| listed.contains_key(&member.name)));
            let has_answered = |&&voter: &&RaftId| {
                let elapsed = started_at.elapsed();
                voter == metrics.id
                    || self.is_current(&metrics, voter)
                        && get_heartbeat_age(&metrics, voter).is_some_and(|age| age < elapsed)
            };
            // The log refuses the removal of the last coordinator.
            removed.is_empty()
                || listed.len() == 1
                || remaining.iter().filter(has_answered).count() > remaining.len() / 2
        };
        let message = format!(
            "without {name}, the coordinators that are up are no majority; start the others, or remove a lost one first"
        );
        let is_refused = !wait_for_condition(is_removable).await;
        let code = if raft.is_leader() { ErrorCode::Conflict } else { ErrorCode::Unavailable };
        if is_refused { Err(Error::new(code, message)) } else { Ok(()) }
    }

    /// Returns once a committed membership excludes `name`, so that its process can be stopped.
    pub async fn wait_for_removal(&self, name: &str) -> Result<()> {
        if wait_for_condition(|| !self.storage.machine.has_member(name)).await {
            return Ok(());
        }
        let message = format!("{name} is still a voter; keep it running, and repeat the command");
        Err(Error::new(ErrorCode::Unavailable, message))
    }

    /// Returns whether the member `raft_id` answers this leader and has its membership and nearly all of its log.
    pub(super) fn is_current(&self, metrics: &RaftMetrics<Types>, raft_id: RaftId) -> bool {
        let matched = metrics.replication.as_ref().and_then(|replication| *replication.get(&raft_id)?);
        let member = metrics.membership_config.get_node(&raft_id);
        raft_id == metrics.id
            || member.is_some_and(|member| self.peers.get_state(&member.name) == NodeState::Up)
                && get_heartbeat_age(metrics, raft_id).is_some_and(|age| age < LEADER_TIMEOUT)
                && matched >= *metrics.membership_config.log_id()
                && matched.next_index() + MAX_LAG_ENTRIES >= metrics.last_applied.next_index()
    }

    /// Returns the state of each coordinator as this leader sees it.
    pub fn get_coordinator_states(&self, raft: &Raft) -> BTreeMap<NodeName, NodeState> {
        let metrics = get_metrics(raft);
        let membership = &metrics.membership_config;
        let get_state = |name: &str| {
            // A name has two Raft IDs while its disk is being replaced.
            let mut members = membership.nodes().filter(|(_, member)| member.name == name);
            let is_settled = |(raft_id, _): (&RaftId, _)| {
                membership.voter_ids().any(|voter| voter == *raft_id) && self.is_current(&metrics, *raft_id)
            };
            match self.peers.get_state(name) {
                _ if name == self.name && self.get_disk_warning().is_some() => NodeState::DiskFailing,
                _ if name == self.name => NodeState::Up,
                NodeState::Up if !members.all(is_settled) => NodeState::CatchingUp,
                state => state,
            }
        };
        membership.nodes().map(|(_, member)| (member.name.clone(), get_state(&member.name))).collect()
    }

    /// Returns the private address of each coordinator that the cluster should have.
    pub(super) fn list_coordinators(&self) -> BTreeMap<NodeName, String> {
        let state = self.storage.machine.read_state();
        let coordinators = state.iterate_nodes().filter(|node| node.role == NodeRole::Coordinator);
        coordinators.map(|node| (node.name.clone(), node.private_address.clone())).collect()
    }
}
