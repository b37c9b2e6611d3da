//! Keeps an entry out of the log if applying it panics. Every coordinator would exit on it, again at each start.
//!
//! The leader first applies each proposal to a trial state: a copy of the applied state, with the proposals in flight.

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use shardfold_core::cluster::{ClusterState, Outcome};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::Version;

use super::RaftNode;
use crate::panics::contain_panic;
use crate::storage::apply_proposal;
use crate::types::Proposal;

/// A trial state is copied again after this many entries, which frees the records and the rounds that it does not share.
const MAX_TRIAL_ENTRY_COUNT: u64 = 512;

pub(super) struct Trial {
    state: ClusterState,
    copied_version: Version,
    /// Each proposal in flight has a clone.
    in_flight: Arc<()>,
}

pub enum ProposalError {
    /// Applying the command panics, so it was not logged.
    Inapplicable(Error),
    /// The command may or may not be logged.
    NotLeader,
}

/// The inner result is that of applying the command.
pub type ProposalResult = std::result::Result<Result<Outcome>, ProposalError>;

impl Trial {
    fn new(applied: &ClusterState) -> Self {
        Self { state: applied.build_trial_copy(), copied_version: applied.get_version(), in_flight: Arc::default() }
    }

    fn is_current(&self, applied: &ClusterState) -> bool {
        let version = self.state.get_version();
        Arc::strong_count(&self.in_flight) > 1
            || version == applied.get_version() && version.0 < self.copied_version.0 + MAX_TRIAL_ENTRY_COUNT
    }

    fn apply_proposal(&mut self, proposal: Proposal) {
        let version = Version(self.state.get_version().0 + 1);
        let _ = apply_proposal(&mut self.state, version, proposal, true);
    }
}

impl RaftNode {
    /// Logs `proposal`, and returns the result of applying it.
    pub async fn log_proposal(&self, proposal: Proposal) -> ProposalResult {
        let raft = self.get_raft().ok_or(ProposalError::NotLeader)?;
        let mut write = pin!(tokio::task::unconstrained(raft.client_write(proposal.clone())));
        let (_in_flight, response) = {
            let mut slot = self.trial.lock();
            let mut trial = {
                let applied = self.storage.machine.read_state();
                slot.take().filter(|trial| trial.is_current(&applied)).unwrap_or_else(|| Trial::new(&applied))
            };
            contain_panic(|| trial.apply_proposal(proposal)).map_err(|cause| {
                let message = format!("the leader cannot apply this change, and has not logged it: {cause}");
                ProposalError::Inapplicable(Error::new(ErrorCode::Conflict, message))
            })?;
            // The first poll enqueues the entry, so the log has the order of the trial.
            (slot.insert(trial).in_flight.clone(), write.as_mut().now_or_never())
        };
        let response = match response {
            Some(response) => response,
            None => write.await,
        };
        response.ok().and_then(|response| response.data).ok_or_else(|| {
            *self.trial.lock() = None;
            ProposalError::NotLeader
        })
    }
}
