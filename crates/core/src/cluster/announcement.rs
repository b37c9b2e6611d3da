//! Withholds a new round from clients until a write quorum of aggregators has stored its opening.
//!
//! A restore of the coordinators can lose an opening that no write quorum has stored, and then uses its number again.
//! The announcement is a log entry, so a leader that hears from no write quorum knows whether sites may have the number.
//! A late announcement restarts the round's timers, so a round cannot reach its cutoff before sites can learn of it.

use super::{ClusterState, Round};
use crate::error::Result;
use crate::ids::{RoundId, UnixMillis};
use crate::protocol::view::RoundState;

/// An announcement within this time, and within half of the time to the cutoff, keeps the round's times. The aggregators
/// have stored those, and would need a second write for each round to store new ones.
const MAX_ORDINARY_DELAY_MS: u64 = 1000;

impl Round {
    pub fn is_unannounced(&self) -> bool {
        self.needs_announcement && self.state == RoundState::Open
    }

    fn restart_timers(&mut self, now_ms: UnixMillis) {
        let delay_ms = now_ms.saturating_sub(self.opened_at_ms);
        self.opened_at_ms += delay_ms;
        self.clock_shift_ms += delay_ms.cast_signed();
        self.cutoff_at_ms = self.cutoff_at_ms.saturating_add(delay_ms);
        // An outage may already have extended the deadline by the delay.
        self.deadline_at_ms = self.deadline_at_ms.max(self.opened_at_ms.saturating_add(self.planned_deadline_ms));
        self.outage_ms = 0;
    }
}

impl ClusterState {
    /// Returns the round for which `Command::AnnounceRound` is due once a write quorum has stored the head.
    pub fn find_unannounced_round(&self) -> Option<RoundId> {
        self.get_live_round().filter(|round| round.is_unannounced()).map(|round| round.shape.round)
    }

    pub(super) fn announce_round(&mut self, id: RoundId) -> Result<()> {
        if self.find_unannounced_round() != Some(id) {
            return Ok(());
        }
        let now_ms = self.applied_at_ms;
        let Round { opened_at_ms, cutoff_at_ms, request_id, .. } = *self.get_round(id)?;
        let is_late = now_ms.saturating_sub(opened_at_ms)
            > MAX_ORDINARY_DELAY_MS.min(cutoff_at_ms.saturating_sub(opened_at_ms) / 2);
        if is_late {
            self.timelines.mark_head_changed(self.version);
        }
        if is_late && request_id.is_none() {
            self.scheduled_at_ms = self.scheduled_at_ms.map(|at_ms| at_ms.max(now_ms));
        }
        self.update_round(id, |round, _| {
            round.needs_announcement = false;
            if is_late {
                round.restart_timers(now_ms);
            }
            Ok(())
        })
    }
}
