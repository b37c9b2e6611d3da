//! Chooses the state for a backup: it has every confirmed change and, if this leader has such a state, no other.
//!
//! The restore of an earlier backup discards the unconfirmed changes, and the cluster then serves without them. No merge
//! can undo them in a backup that is restored after that, so `recover` refuses one that has any.

use std::sync::Arc;

use parking_lot::Mutex;
use shardfold_core::protocol::metadata::BackupRecord;
use tokio::task::{JoinError, spawn_blocking};

use super::confirmations::Confirmations;
use crate::storage::{Applied, StateMachine, build_snapshot_record};

#[derive(Default)]
struct Copies {
    /// A write quorum has stored its head.
    confirmed: Option<Arc<Applied>>,
    /// The next value of `confirmed`. There is only one, so that a run of changes costs one copy for each confirmation.
    pending: Option<Arc<Applied>>,
}

/// Belongs to one leadership, because another leader's confirmations are unknown.
#[derive(Default)]
pub struct BackupStates(Mutex<Copies>);

impl BackupStates {
    /// Call it after an aggregator has reported a head, and before one receives a head. Hold no lock of `machine`.
    pub fn update_copies(&self, machine: &StateMachine, confirmations: &Confirmations) {
        let mut copies = self.0.lock();
        let is_stored = |copy: &mut Arc<Applied>| confirmations.is_stored(copy.state.get_head_position());
        if let Some(copy) = copies.pending.take_if(is_stored) {
            copies.confirmed = Some(copy);
        }
        let head = machine.read_state().get_head_position();
        if copies.pending.is_none()
            && copies.confirmed.as_ref().is_none_or(|copy| copy.state.get_head_position() != head)
        {
            copies.pending = Some(machine.clone_applied().into());
        }
    }

    /// Returns the copy whose head is the last one that a write quorum has stored.
    fn find_confirmed_copy(&self, confirmations: &Confirmations) -> Option<Arc<Applied>> {
        let (copies, head) = (self.0.lock(), confirmations.get_quorum_position());
        [&copies.pending, &copies.confirmed]
            .into_iter()
            .flatten()
            .find(|copy| copy.state.get_head_position() == head)
            .cloned()
    }

    pub async fn build_first_record(
        &self,
        machine: StateMachine,
        confirmations: &Confirmations,
    ) -> Result<BackupRecord, JoinError> {
        let mut applied = Arc::new(machine.clone_applied());
        if confirmations.confirm_head(applied.state.get_head_position()).await.is_err() {
            match self.find_confirmed_copy(confirmations) {
                Some(copy) => applied = copy,
                None => {
                    tracing::warn!("the backup may have unconfirmed changes; create another once `status` is healthy")
                }
            }
        }
        spawn_blocking(move || build_snapshot_record(&machine, &applied)).await
    }
}
