//! Announces each round once a write quorum of aggregators has stored its opening.

use std::convert::Infallible;
use std::time::Duration;

use super::confirmations::Confirmations;
use super::leadership::Leadership;
use crate::consensus::RaftNode;

const RETRY_DELAY: Duration = Duration::from_millis(10);

pub async fn announce_rounds(
    raft_node: &RaftNode,
    leadership: &Leadership,
    confirmations: &Confirmations,
) -> Infallible {
    let machine = &raft_node.storage.machine;
    let mut changes = machine.watch_head();
    loop {
        let (round, head) = {
            let state = machine.read_state();
            (state.find_unannounced_round(), state.get_head_position())
        };
        let Some(round) = round else {
            let _ = changes.changed().await;
            continue;
        };
        if confirmations.confirm_head(head).await.is_err() || leadership.announce_round(round).await.is_none() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
