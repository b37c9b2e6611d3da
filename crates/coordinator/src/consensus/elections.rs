//! Decides when this coordinator may campaign.

use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use super::Raft;
use super::RaftNode;
use crate::types::{self};

const FIRST_CAMPAIGN_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_CAMPAIGN_ATTEMPT_COUNT: u32 = 5;
/// An election is four durable writes in sequence: the candidate's vote and the voters', then both again as committed.
const WRITES_PER_ELECTION: u32 = 4;

impl RaftNode {
    /// Enables elections once the log has reached the restart gate's floor. Returns only on an error.
    pub async fn control_elections(&self, raft: &Raft) -> anyhow::Result<()> {
        let mut receiver = raft.metrics();
        while !self.has_reached_floor() {
            receiver.changed().await?;
        }
        fail::fail_point!("coordinator-before-campaign");
        tokio::try_join!(self.throttle_elections(raft), self.start_first_election(raft)).map(drop)
    }

    pub(super) fn has_reached_floor(&self) -> bool {
        let last_log = self.storage.log.get_last_log_id().map(types::convert_to_position);
        self.running.get().is_some_and(|(_, floor)| floor.admits_candidate(last_log))
    }

    /// Suspends campaigning after each change of vote, for as long as an election takes on this disk. openraft's
    /// timeouts are fixed, so on a slow disk each election would otherwise be overtaken by the next.
    async fn throttle_elections(&self, raft: &Raft) -> anyhow::Result<()> {
        let mut votes = self.storage.log.watch_vote();
        loop {
            raft.runtime_config().elect(true);
            votes.changed().await?;
            raft.runtime_config().elect(false);
            loop {
                let started_at = Instant::now();
                self.storage.log.flush_changes().await?;
                if timeout(started_at.elapsed() * WRITES_PER_ELECTION, votes.changed()).await.is_err() {
                    break;
                }
            }
        }
    }

    /// A starting cluster need not wait for an election timeout. Pre-votes leave an existing leader alone, and the
    /// voters take turns so that they do not compete.
    async fn start_first_election(&self, raft: &Raft) -> anyhow::Result<()> {
        let initial_vote = self.storage.log.get_vote();
        let voters = self.storage.build_report().await?.0.voters.into_iter().flat_map(|voters| voters.sets);
        let Some(rank) = voters.flatten().position(|name| name == self.name) else { return Ok(()) };
        sleep(FIRST_CAMPAIGN_INTERVAL * FIRST_CAMPAIGN_ATTEMPT_COUNT * rank as u32).await;
        for _ in 0..FIRST_CAMPAIGN_ATTEMPT_COUNT {
            if self.storage.log.get_vote() != initial_vote || self.find_remote_leader().is_some() {
                break;
            }
            raft.trigger().elect(true).await?;
            sleep(FIRST_CAMPAIGN_INTERVAL).await;
        }
        Ok(())
    }
}
