//! Logs an outage or a clock step before anything that depends on the time.
//!
//! Any entry about a round closes it once its time has come. Without this order, the first offer after an outage
//! would close the round and be refused.

use std::ops::Range;

use super::{Leader, ProposalId};
use crate::cluster::{ClusterState, Command, Resumption, Round};
use crate::ids::UnixMillis;
use crate::protocol::view::RoundState;

/// A confirmation across the cutoff that takes this much longer than twice the previous one is an outage.
const MAX_CONFIRMATION_DELAY_MS: u64 = 250;
/// The other voters dial the leader every 2 s, so this long without a new connection means that sites cannot connect
/// either. They replace such a leader before the end of the range, if they can.
const BLOCKED_LISTENER_MS: Range<u64> = 3000..20_000;

fn find_closing_time(state: &ClusterState) -> Option<UnixMillis> {
    state.get_live_round().filter(|round| round.state == RoundState::Open).map(Round::get_closing_time)
}

pub(super) struct PendingResumption {
    resumption: Resumption,
    detected_at_ms: UnixMillis,
    /// The live round's logged deadline before the resumption.
    deadline_at_ms: Option<UnixMillis>,
}

impl Leader {
    /// Tells a new leader where its predecessor stopped. Call it before the first tick or request.
    pub fn resume_service(&mut self, state: &ClusterState, mut resumption: Resumption) {
        let detected_at_ms = self.clock.get_wall_time();
        if let Some(pending) = &mut self.pending_resumption {
            pending.detected_at_ms = detected_at_ms;
        } else if self.live.is_some() || resumption.clock_offset_ms != state.clock_offset_ms {
            // The record of the last service is synced only during a round, so a power loss can leave an older one.
            if let Some(round) = state.get_live_round() {
                let step_ms = resumption.clock_offset_ms - state.clock_offset_ms;
                let opened_at_ms = round.opened_at_ms.saturating_add_signed(step_ms);
                resumption.served_until_ms = resumption.served_until_ms.max(opened_at_ms);
            }
            let deadline_at_ms = state.get_live_round().map(|round| round.deadline_at_ms);
            self.pending_resumption = Some(PendingResumption { resumption, detected_at_ms, deadline_at_ms });
            self.has_urgent_work = true;
        }
    }

    /// Returns whether an outage or a clock step has yet to be logged.
    pub fn is_resuming(&self) -> bool {
        self.pending_resumption.is_some()
    }

    /// Records that a quorum was asked and answered within `interval_ms`. Call it before the requests that waited for that.
    pub fn record_confirmation(&mut self, state: &ClusterState, interval_ms: Range<UnixMillis>, now_ms: UnixMillis) {
        self.advance_to(state, now_ms);
        let Range { start, end } = interval_ms;
        self.confirmed_at_ms = start;
        let previous_ms = std::mem::replace(&mut self.confirmation_duration_ms, end.saturating_sub(start));
        // The cutoff does not move, so slow confirmations cannot postpone the closing repeatedly.
        let is_affected = |round: &Round| {
            round.state == RoundState::Open
                && (start + 1..=end + MAX_CONFIRMATION_DELAY_MS).contains(&round.cutoff_at_ms)
        };
        if self.confirmation_duration_ms > 2 * previous_ms + MAX_CONFIRMATION_DELAY_MS
            && state.get_live_round().is_some_and(is_affected)
        {
            self.record_stall(state, now_ms.saturating_sub(start));
        }
    }

    /// Records when the leader last accepted a connection. Call it after `record_confirmation`, if there are other voters.
    ///
    /// A quorum confirms a leader whose host drops new connections until its peers notice. A round that is due to close
    /// meanwhile stays open for the sites that wait. Only a gap that began before the cutoff counts, so it does close.
    pub fn record_last_connection(&mut self, state: &ClusterState, accepted_at_ms: UnixMillis) {
        let now_ms = self.clock.get_wall_time();
        let gap_ms = now_ms.saturating_sub(accepted_at_ms);
        if BLOCKED_LISTENER_MS.contains(&gap_ms)
            && !self.is_resuming()
            && find_closing_time(state).is_some_and(|time_ms| time_ms <= now_ms + MAX_CONFIRMATION_DELAY_MS)
            && state.get_live_round().is_some_and(|round| accepted_at_ms < round.cutoff_at_ms)
        {
            self.record_stall(state, gap_ms);
        }
    }

    /// Returns whether the live round is due to close, but the quorum may have been lost before. An entry that is
    /// proposed meanwhile would commit after the outage, and close the round for the sites that have waited.
    pub fn is_confirmation_needed(&self, state: &ClusterState) -> bool {
        find_closing_time(state)
            .is_some_and(|time_ms| self.confirmed_at_ms < time_ms && time_ms <= self.clock.get_wall_time())
    }

    pub(super) fn record_stall(&mut self, state: &ClusterState, stalled_ms: u64) {
        let served_until_ms = self.clock.get_wall_time() - stalled_ms;
        self.resume_service(state, Resumption { clock_offset_ms: state.clock_offset_ms, served_until_ms });
    }

    pub(super) fn propose_resumption(&mut self) {
        if let Some(pending) = &self.pending_resumption {
            self.propose(ProposalId::Resume, Command::Resume(pending.resumption));
        }
    }

    pub(super) fn finish_resumption(&mut self, state: &ClusterState) {
        let is_logged = |pending: &mut PendingResumption| {
            state.clock_offset_ms == pending.resumption.clock_offset_ms && state.resumed_at_ms >= pending.detected_at_ms
        };
        let Some(pending) = self.pending_resumption.take_if(is_logged) else { return };
        self.changed_topics.insert(super::Topic::Reports);
        if let (Some(live), Some(round), Some(previous_ms)) =
            (&mut self.live, state.get_live_round(), pending.deadline_at_ms)
        {
            live.deadline_at_ms = round.deadline_at_ms.saturating_add(live.deadline_at_ms.saturating_sub(previous_ms));
            self.publisher_seen_at = self.clock.get_now();
            live.sites.restart_timeouts(self.clock.get_now());
            self.aggregators.expect_late_reports(self.clock.get_now());
        }
    }
}
