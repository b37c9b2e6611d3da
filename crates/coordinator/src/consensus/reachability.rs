//! Keeps a coordinator that accepts no connections from leading.
//!
//! Raft needs only the leader's outgoing connections, so it would keep a leader that no site or aggregator can reach.
//! Each coordinator therefore dials the other voters, and ignores one that it cannot dial if a majority remains.
//!
//! Log entries travel on the connections that the leader dials. If those lose large packets, the leader refuses that
//! voter's pings, so that the same rule replaces it.
//!
//! A leader that reaches a minority also sends it no entries, which would keep it from voting in a majority of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::view::NodeState;
use shardfold_transport::apply_jitter;

use super::Raft;
use super::peer::{PeerClient, PeerRequest, PeerResponse};
use super::{RaftNode, get_metrics};
use crate::types::Member;

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// A voter is reachable while its last answer is at most this old.
const REACHABLE_AGE: Duration = Duration::from_secs(1);
const UNREACHABLE_AGE: Duration = Duration::from_secs(2);
const CONNECTION_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A voter that does not lead is probed in one of this many intervals. Handshakes are most of the idle traffic.
const FOLLOWER_PROBE_PERIOD: u32 = 4;
/// Padded probes must not fill a slow link, so they are rare and go only to the leader, or from it to a stalled voter.
const PADDED_PROBE_INTERVAL: Duration = Duration::from_secs(12);
/// A voter is stalled if it lacks entries, and acknowledges none for this long.
const REPLICATION_STALL_TIME: Duration = Duration::from_secs(1);
/// After this many failed probes in a row, only a ping on a new connection counts. After as many padded ones, none does.
const MAX_CONNECTION_FAILURE_COUNT: u32 = 2;

/// When each of the other voters last answered, or else when it became a voter.
#[derive(Default)]
pub(super) struct Reachability(BTreeMap<NodeName, Instant>);

impl Reachability {
    pub fn is_ignored(&self, name: &str, now: Instant) -> bool {
        let reachable_count = self.0.values().filter(|answered_at| now - **answered_at <= REACHABLE_AGE).count();
        let voter_count = self.0.len() + 1;
        self.0.get(name).is_some_and(|answered_at| now - *answered_at > UNREACHABLE_AGE)
            && reachable_count + 1 > voter_count / 2
    }

    /// Returns the voters that answer pings, if they are too few to commit with those that accept Raft's calls.
    /// One that refuses those calls counts for neither.
    fn list_minority(&self, now: Instant, get_state: impl Fn(&str) -> NodeState) -> BTreeSet<NodeName> {
        let is_reachable = |name: &&NodeName| {
            now - self.0[*name] <= UNREACHABLE_AGE && matches!(get_state(name), NodeState::Up | NodeState::Down)
        };
        let answer_count = self.0.keys().filter(|name| is_reachable(name) || get_state(name) == NodeState::Up).count();
        let has_majority = (answer_count + 1) * 2 > self.0.len() + 1;
        self.0.keys().filter(|name| !has_majority && is_reachable(name)).cloned().collect()
    }
}

impl RaftNode {
    /// Runs until the future is dropped.
    pub async fn ping_voters(&self, raft: &Raft) {
        let mut pings = FuturesUnordered::new();
        let mut pinged_names = BTreeSet::new();
        let mut interval = tokio::time::interval(PING_INTERVAL);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = interval.tick() => {
                    for Member { name, address } in self.update_voters(raft) {
                        if pinged_names.insert(name.clone()) {
                            pings.push(self.ping_voter(raft, name, address));
                        }
                    }
                    self.update_minority(raft);
                }
                Some(name) = pings.next() => drop(pinged_names.remove(&name)),
            }
        }
    }

    /// Returns the other voters, and makes them the keys of `self.reachability`.
    fn update_voters(&self, raft: &Raft) -> Vec<Member> {
        let membership = get_metrics(raft).membership_config;
        let voters = membership.voter_ids().filter_map(|raft_id| membership.get_node(&raft_id));
        let voters: Vec<_> = voters.filter(|member| member.name != self.name).cloned().collect();
        let answers = &mut self.reachability.lock().0;
        let get_answer = |name| answers.get(name).copied().unwrap_or_else(Instant::now);
        *answers = voters.iter().map(|member| (member.name.clone(), get_answer(&member.name))).collect();
        voters
    }

    fn update_minority(&self, raft: &Raft) {
        // A quorum of a joint membership need not be a majority of all its voters.
        let is_joint = get_metrics(raft).membership_config.get_joint_config().len() > 1;
        let get_state = |name: &str| if is_joint { NodeState::Up } else { self.peers.get_state(name) };
        let minority = self.reachability.lock().list_minority(Instant::now(), get_state);
        *self.peers.minority.lock() = minority;
    }

    /// Returns `name` once it is no longer a voter.
    async fn ping_voter(&self, raft: &Raft, name: NodeName, address: String) -> NodeName {
        let failure_count = AtomicU32::new(0);
        tokio::select! {
            () = self.send_pings(&name, &address, &failure_count) => {}
            never = self.probe_large_packets(raft, &name, &address) => match never {},
            never = self.probe_connections(&address, &failure_count) => match never {},
        }
        self.lossy_voters.lock().remove(&name);
        name
    }

    /// Counts the consecutive failures of new connections. A stateful firewall spares established ones.
    async fn probe_connections(&self, address: &str, failure_count: &AtomicU32) -> Infallible {
        let mut interval_index = rand::random_range(0..FOLLOWER_PROBE_PERIOD);
        loop {
            tokio::time::sleep(CONNECTION_PROBE_INTERVAL).await;
            interval_index = (interval_index + 1) % FOLLOWER_PROBE_PERIOD;
            if interval_index != 0 && !self.is_leader_address(address) {
                continue;
            }
            // At the limit the pings dial, and the first that succeeds resets the count.
            while failure_count.load(Ordering::Relaxed) < MAX_CONNECTION_FAILURE_COUNT {
                if PeerClient::new(self.peers.clone(), address.into()).call_peer(&PeerRequest::Ping).await.is_ok() {
                    failure_count.store(0, Ordering::Relaxed);
                    break;
                }
                failure_count.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(PING_INTERVAL).await;
                self.peers.wait_before_redial().await;
            }
        }
    }

    fn is_leader_address(&self, address: &str) -> bool {
        self.find_remote_leader().is_some_and(|leader| leader.address == address)
    }

    /// Returns whether the voter `name` answers small messages and no large ones, which a small MTU causes.
    pub(super) fn is_lossy(&self, name: &str) -> bool {
        self.lossy_voters.lock().contains(name)
    }

    async fn probe_large_packets(&self, raft: &Raft, name: &NodeName, address: &str) -> Infallible {
        loop {
            tokio::time::sleep(apply_jitter(PADDED_PROBE_INTERVAL)).await;
            let is_probe_needed =
                self.is_leader_address(address) || self.is_lossy(name) || is_replication_stalled(raft, name).await;
            if !is_probe_needed || !self.are_large_packets_lost(address).await {
                self.lossy_voters.lock().remove(name);
            } else if self.lossy_voters.lock().insert(name.clone()) {
                tracing::warn!("the connections to {name} at {address} lose large packets. Check the MTU of the path.");
            }
        }
    }

    async fn are_large_packets_lost(&self, address: &str) -> bool {
        for _ in 0..MAX_CONNECTION_FAILURE_COUNT {
            let mut client = PeerClient::new(self.peers.clone(), address.into());
            // A voter that is down must count again as soon as it returns.
            if client.call_peer(&PeerRequest::Ping).await.is_err()
                || client.with_padding().call_peer(&PeerRequest::Ping).await.is_ok()
            {
                return false;
            }
        }
        true
    }

    /// Returns once `name` is no longer a voter.
    async fn send_pings(&self, name: &str, address: &str, failure_count: &AtomicU32) {
        let mut client = PeerClient::new(self.peers.clone(), address.into());
        loop {
            let is_probe = failure_count.load(Ordering::Relaxed) >= MAX_CONNECTION_FAILURE_COUNT;
            if is_probe {
                client = PeerClient::new(self.peers.clone(), address.into());
            }
            let result = client.call_with_hedging(&PeerRequest::Ping, PING_INTERVAL).await;
            if is_probe && result.is_ok() {
                failure_count.store(0, Ordering::Relaxed);
            }
            let has_answered = matches!(result, Ok((_, PeerResponse::Pong))) && !self.is_lossy(name);
            match self.reachability.lock().0.get_mut(name) {
                None => return,
                Some(answered_at) if has_answered => *answered_at = Instant::now(),
                Some(_) => {}
            }
            if result.is_err() {
                self.peers.wait_before_redial().await;
            }
            tokio::time::sleep(PING_INTERVAL).await;
        }
    }
}

/// Returns `false` at once unless this coordinator leads and the voter `name` lacks entries.
async fn is_replication_stalled(raft: &Raft, name: &str) -> bool {
    let find_missing_index = || {
        let metrics = get_metrics(raft);
        let is_voter = |raft_id| metrics.membership_config.get_node(&raft_id).is_some_and(|member| member.name == name);
        let raft_id = metrics.membership_config.voter_ids().find(|&raft_id| is_voter(raft_id))?;
        let next_index = metrics.replication.as_ref()?.get(&raft_id)?.next_index();
        (Some(next_index) <= metrics.last_log_index).then_some(next_index)
    };
    let Some(index) = find_missing_index() else { return false };
    tokio::time::sleep(REPLICATION_STALL_TIME).await;
    find_missing_index() == Some(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_silent_voter_only_while_a_majority_answers() {
        let start = Instant::now();
        let now = start + UNREACHABLE_AGE * 2;
        let list_ignored = |answers: &[Instant]| {
            let reachability = Reachability((0..).map(|index: u8| index.to_string()).zip(answers.to_vec()).collect());
            reachability.0.keys().filter(|name| reachability.is_ignored(name, now)).cloned().collect::<Vec<_>>()
        };
        assert_eq!(list_ignored(&[start, now]), ["0"]);
        assert_eq!(list_ignored(&[start, now, now, start]), ["0", "3"]);
        for answers in [&[start][..], &[start, start], &[now, now], &[start, now, start, start]] {
            assert!(list_ignored(answers).is_empty());
        }
    }
}
