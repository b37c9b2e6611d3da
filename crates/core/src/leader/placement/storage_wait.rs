//! Aborts a round for which the working aggregators have no disk space or memory, once its deadline has passed.
//! If an aggregator with the missing space keeps restarting, the round also has its overtime.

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
    /// The end of the overtime, as of when the slices of a restarting aggregator first fitted nowhere else.
    overtime_end_ms: Option<UnixMillis>,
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

    /// Only a restart after the overtime aborts the round, so an aggregator that works again can finish it.
    pub(super) fn review_restart_loop(&mut self, state: &ClusterState) {
        let entries = self.aggregators.iterate_entries().map(|(_, entry)| entry);
        let owners = entries.filter(|entry| entry.is_restarting_repeatedly() && !entry.slices.is_empty());
        let Some(owner) = owners.max_by_key(|owner| owner.restarted_at) else { return };
        let Some((live, round)) = self.live.as_ref().zip(state.get_live_round()) else { return };
        let overtime_end_ms = &mut self.placement_timers.storage_wait.overtime_end_ms;
        let restarted_at_ms = self.clock.get_wall_time().saturating_sub(self.clock.get_now() - owner.restarted_at);
        if overtime_end_ms.is_some_and(|end_ms| restarted_at_ms > end_ms) {
            let reason = format!(
                "{} still kept restarting after the overtime, and its slices fit on no other aggregator; read its \
                 log, free disk space, or add aggregators",
                owner.spec.name
            );
            self.propose(ProposalId::Abort, Command::Abort { round: live.round, reason });
        } else if self.placement_timers.is_evacuation_blocked {
            let end_ms = live.deadline_at_ms.saturating_add(round.get_max_overtime_ms());
            overtime_end_ms.get_or_insert(end_ms.max(self.clock.get_wall_time()));
        }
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
