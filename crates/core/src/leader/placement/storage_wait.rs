//! Aborts a round for which the working aggregators have no disk space or memory, once its deadline has passed.

use crate::cluster::{ClusterState, Command};
use crate::failure_domain::has_independent_pair;
use crate::ids::UnixMillis;
use crate::leader::aggregators::Aggregator;
use crate::leader::{Leader, ProposalId};

/// The waits of one round add up, because a full disk fails only intermittently.
#[derive(Default)]
pub(super) struct StorageWait {
    /// The deadline when the first wait began, which later waits may have extended.
    deadline_at_ms: Option<UnixMillis>,
    waited_ms: u64,
    /// When the current wait was last reviewed.
    reviewed_at: Option<u64>,
}

impl Leader {
    /// Returns whether a slice of the live round has no disk with space for its owner or its replica.
    pub(in crate::leader) fn is_round_waiting_for_space(&self) -> bool {
        if self.aggregators.can_replicate() {
            return self.aggregators.lacks_replica_space() || self.placement_timers.is_evacuation_blocked;
        }
        // A disk that fails for another reason only delays the round.
        let is_full = |entry: &Aggregator| {
            entry.is_up() && entry.resources.as_ref().is_some_and(|resources| resources.is_disk_full)
        };
        let running = self.aggregators.iterate_entries().filter(|(_, entry)| entry.can_store() || is_full(entry));
        self.live.is_some() && has_independent_pair(running.map(|(_, entry)| &entry.spec))
    }

    pub(super) fn review_storage_wait(&mut self, state: &ClusterState) {
        // Such an aggregator works meanwhile, and all its space counts again when its exclusion ends.
        let is_space_withheld = (self.aggregators.iterate_entries())
            .any(|(_, entry)| entry.can_store() && entry.is_excluded() && entry.is_restarting_repeatedly());
        let (is_waiting, now) = (self.is_round_waiting_for_space() && !is_space_withheld, self.clock.get_now());
        let wait = &mut self.placement_timers.storage_wait;
        let reviewed_at = std::mem::replace(&mut wait.reviewed_at, is_waiting.then_some(now));
        let Some(live) = self.live.as_ref().filter(|_| is_waiting) else { return };
        wait.waited_ms += now - reviewed_at.unwrap_or(now);
        let deadline_at_ms = *wait.deadline_at_ms.get_or_insert(live.deadline_at_ms);
        if self.clock.get_wall_time() >= deadline_at_ms && wait.waited_ms >= state.settings.site_timeout_ms {
            let reason = "the working aggregators lacked disk space or memory for two copies of every slice until the \
                          deadline; free disk space, or start or add aggregators";
            self.propose(ProposalId::Abort, Command::Abort { round: live.round, reason: reason.into() });
        }
    }
}
