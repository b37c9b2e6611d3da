//! Confirms the removal of an aggregator by a write quorum of the aggregators from before it.
//!
//! Otherwise one failure domain could remove the others and confirm changes alone. Coordinators on earlier snapshots
//! would then continue without that domain, on the reports of the removed aggregators.

use std::convert::Infallible;
use std::time::Duration;

use shardfold_core::cluster::{ClusterState, Command};
use shardfold_core::error::{Error, ErrorCode, Result};

use super::confirmations::Confirmations;
use super::restore_check::propose_command_as;
use crate::consensus::RaftNode;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Logs `Command::ConfirmRemoval` for each removal that a write quorum has stored.
pub async fn confirm_removals(raft_node: &RaftNode, confirmations: &Confirmations) -> Infallible {
    let machine = &raft_node.storage.machine;
    let mut changes = machine.watch_head();
    loop {
        let (node, head) = {
            let state = machine.read_state();
            (state.find_unconfirmed_removal().cloned(), state.get_head_position())
        };
        let Some(node) = node else {
            let _ = changes.changed().await;
            continue;
        };
        if confirmations.confirm_head(head).await.is_err()
            || propose_command_as(raft_node, None, Command::ConfirmRemoval { node }).await.is_err()
        {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// Fails while a removal is unconfirmed. A further one could revoke the last aggregator that can confirm it.
pub fn check_earlier_removal(state: &ClusterState) -> Result<()> {
    let Some(node) = state.find_unconfirmed_removal() else { return Ok(()) };
    let message = format!(
        "the removal of {node} is unconfirmed; start aggregators until two failure domains run. For a lost one, start \
         its config.toml on an empty disk, on any machine"
    );
    Err(Error::new(ErrorCode::Overloaded, message))
}
