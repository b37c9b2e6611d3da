//! What the coordinators themselves know about whether their log is an old copy.
//!
//! Raft loses no entry while each majority has a member that has kept its log. What one coordinator knows therefore
//! decides nothing: it may be the only one that has restarted, or the only one that was not restored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::RaftNode;
use super::peer::{PeerClient, PeerRequest, PeerResponse};
use crate::types::RaftId;

/// In ascending order of certainty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Continuity {
    /// The data directory is a copy, a restored backup or unused.
    Unknown,
    /// The process has restarted on its own data directory, or on a block-level snapshot of it.
    Restarted,
    /// The process has led or followed since the aggregators confirmed the log.
    Confirmed,
}

/// Returns the continuity of a cluster with the majorities of `voter_sets`. A voter without a report is `Unknown`.
fn combine_reports(voter_sets: &[BTreeSet<RaftId>], reports: &BTreeMap<RaftId, Continuity>) -> Continuity {
    let is_in_every_majority = |level| {
        let count_voters = |set: &BTreeSet<_>| set.iter().filter(|voter| reports.get(voter) >= Some(&level)).count();
        voter_sets.iter().all(|set| count_voters(set) * 2 >= set.len())
    };
    if is_in_every_majority(Continuity::Confirmed) {
        Continuity::Confirmed
    } else if is_in_every_majority(Continuity::Restarted) {
        Continuity::Restarted
    } else {
        Continuity::Unknown
    }
}

impl RaftNode {
    pub(super) fn get_own_continuity(&self) -> Continuity {
        if self.is_log_confirmed.load(Ordering::Relaxed) {
            Continuity::Confirmed
        } else if self.storage.is_original {
            Continuity::Restarted
        } else {
            Continuity::Unknown
        }
    }

    /// Records that the log which this coordinator leads or follows is not an old copy.
    pub async fn confirm_log(&self) {
        if !self.is_log_confirmed.swap(true, Ordering::Relaxed) {
            let result = self.storage.mark_as_original().await;
            result.unwrap_or_else(|error| tracing::warn!("the next start treats this disk as a copy: {error:#}"));
        }
    }

    /// Asks the voters, until the result is `Confirmed`, all have answered, or `timeout` has passed.
    pub async fn fetch_continuity(&self, timeout: Duration) -> Continuity {
        let (membership, own_id) = (self.storage.machine.get_membership(), self.storage.log.get_raft_id());
        let own = self.get_own_continuity();
        let call_voter = |raft_id: RaftId, address: String| async move {
            let request = PeerRequest::GetReport { fence_term: None };
            (raft_id, PeerClient::new(self.peers.clone(), address).call_peer(&request).await)
        };
        let peers = membership.nodes().filter(|(raft_id, _)| **raft_id != own_id);
        let mut calls: FuturesUnordered<_> =
            peers.map(|(&raft_id, member)| call_voter(raft_id, member.address.clone())).collect();
        let (mut reports, deadline) = (BTreeMap::from([(own_id, own)]), tokio::time::Instant::now() + timeout);
        while combine_reports(membership.get_joint_config(), &reports) != Continuity::Confirmed
            && let Ok(Some((raft_id, reply))) = tokio::time::timeout_at(deadline, calls.next()).await
        {
            if let Ok((_, PeerResponse::Report { continuity, .. })) = reply {
                // Release 0.3.0 takes every start for a restart.
                reports.insert(raft_id, continuity.unwrap_or(own.max(Continuity::Restarted)));
            }
        }
        combine_reports(membership.get_joint_config(), &reports)
    }
}

#[cfg(test)]
mod tests {
    use super::Continuity::*;
    use super::*;

    #[test]
    fn trust_only_what_a_member_of_every_majority_reports() {
        for (reports, expected) in [
            (&[Unknown, Confirmed, Confirmed][..], Confirmed),
            (&[Confirmed, Restarted, Unknown], Restarted),
            (&[Restarted, Restarted], Restarted),
            (&[Confirmed, Unknown, Unknown], Unknown),
            (&[Restarted, Unknown], Unknown),
        ] {
            let reports = (0..).zip(reports.iter().copied()).collect();
            assert_eq!(combine_reports(&[[0, 1, 2].into()], &reports), expected, "{reports:?}");
        }
    }
}
