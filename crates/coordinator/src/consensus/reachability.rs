//! Keeps a coordinator that accepts no connections from leading.
//!
//! Raft needs only the leader's outgoing connections, so it would keep a leader that no site or aggregator can reach.
//! Each coordinator therefore dials the other voters, and ignores one that it cannot dial if a majority remains.
//!
//! A leader that reaches a minority also sends it no entries, which would keep it from voting in a majority of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::view::NodeState;
use shardfold_transport::apply_jitter;

use super::peer::{PeerClient, PeerRequest};
use super::{RaftNode, get_metrics};
use crate::types::{Member, Raft};

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// A voter is reachable while its last answer is at most this old.
const REACHABLE_AGE: Duration = Duration::from_secs(1);
const UNREACHABLE_AGE: Duration = Duration::from_secs(2);
const CONNECTION_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Padded probes must not fill a slow link, so they are rare and go only to the leader.
const PADDED_PROBE_INTERVAL: Duration = Duration::from_secs(12);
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
                            pings.push(self.ping_voter(name, address));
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
    async fn ping_voter(&self, name: NodeName, address: String) -> NodeName {
        let (failure_count, is_lossy) = (AtomicU32::new(0), AtomicBool::new(false));
        tokio::select! {
            name = self.send_pings(name, &address, &failure_count, &is_lossy) => name,
            never = self.probe_large_packets(&address, &is_lossy) => match never {},
            never = self.probe_connections(&address, &failure_count) => match never {},
        }
    }

    /// Counts the consecutive failures of new connections. A stateful firewall spares established ones.
    async fn probe_connections(&self, address: &str, failure_count: &AtomicU32) -> Infallible {
        loop {
            let has_failed = failure_count.load(Ordering::Relaxed) > 0;
            tokio::time::sleep(if has_failed { PING_INTERVAL } else { CONNECTION_PROBE_INTERVAL }).await;
            match PeerClient::new(self.peers.clone(), address.into()).call_peer(&PeerRequest::Ping).await {
                Ok(_) => failure_count.store(0, Ordering::Relaxed),
                Err(_) => _ = failure_count.fetch_add(1, Ordering::Relaxed),
            }
        }
    }

    /// Sets `is_lossy` while the voter answers small messages and no large ones, which a small MTU causes.
    async fn probe_large_packets(&self, address: &str, is_lossy: &AtomicBool) -> Infallible {
        loop {
            tokio::time::sleep(apply_jitter(PADDED_PROBE_INTERVAL)).await;
            let is_leader = self.find_remote_leader().is_some_and(|leader| leader.address == address);
            if is_leader || is_lossy.load(Ordering::Relaxed) {
                is_lossy.store(self.are_large_packets_lost(address).await, Ordering::Relaxed);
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

    async fn send_pings(
        &self,
        name: NodeName,
        address: &str,
        failure_count: &AtomicU32,
        is_lossy: &AtomicBool,
    ) -> NodeName {
        let mut client = PeerClient::new(self.peers.clone(), address.into());
        loop {
            if failure_count.load(Ordering::Relaxed) >= MAX_CONNECTION_FAILURE_COUNT {
                client = PeerClient::new(self.peers.clone(), address.into());
            }
            let has_answered = client.call_with_hedging(&PeerRequest::Ping, PING_INTERVAL).await.is_ok();
            match self.reachability.lock().0.get_mut(&name) {
                None => return name,
                Some(answered_at) if has_answered && !is_lossy.load(Ordering::Relaxed) => *answered_at = Instant::now(),
                Some(_) => {}
            }
            tokio::time::sleep(PING_INTERVAL).await;
        }
    }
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
