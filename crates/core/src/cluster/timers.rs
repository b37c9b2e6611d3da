//! Keeps the running timers right across changes of leader, clock steps and outages.
//!
//! The coordinators share a *cluster clock* that never steps. The times in the log are that clock plus an offset,
//! which makes them the leader's wall time. When a leader needs another offset, the running timers move with it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClusterState, Round};
use crate::ids::{SiteId, UnixMillis};
use crate::protocol::control::RoundOptions;
use crate::protocol::view::RoundState;

/// The log's time may differ from the leader's wall clock by this much.
const MAX_WALL_CLOCK_ERROR_MS: u64 = 500;
/// After an outage, a site needs about as long again to find the leader, within this range: its timeouts double.
const MIN_RECONNECTION_MS: u64 = 3000;
const MAX_RECONNECTION_MS: u64 = 20_000;
const MIN_DEFAULT_OVERTIME_MS: u64 = 5 * 60 * 1000;

pub(super) fn compute_reconnection_ms(outage_ms: u64) -> u64 {
    outage_ms.clamp(MIN_RECONNECTION_MS, MAX_RECONNECTION_MS)
}

impl RoundOptions {
    /// By default, a deadline that equals the cutoff requires all bytes by then.
    pub fn get_max_overtime_ms(&self) -> u64 {
        let is_strict = self.cutoff_ms == self.deadline_ms;
        self.max_overtime_ms.unwrap_or(if is_strict { 0 } else { self.deadline_ms.max(MIN_DEFAULT_OVERTIME_MS) })
    }
}

/// The first entry of a leader that is new or has stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    /// The time in this entry and in later ones, minus the cluster clock.
    pub clock_offset_ms: i64,
    /// Until when sites were last served, with that offset.
    pub served_until_ms: UnixMillis,
}

impl Round {
    pub fn get_max_overtime_ms(&self) -> u64 {
        self.max_overtime_ms.unwrap_or(MIN_DEFAULT_OVERTIME_MS)
    }

    /// Returns when the allowance of a member of a live round began.
    pub fn get_offer_time(&self, site: SiteId) -> UnixMillis {
        self.opened_at_ms + self.offer_delays_ms.get(&site).unwrap_or(&0)
    }

    /// Returns the time in the entry that opened the round.
    pub(super) fn get_logged_opening_time(&self) -> UnixMillis {
        self.opened_at_ms.saturating_add_signed(-self.clock_shift_ms)
    }

    /// Returns when an open round closes. After an outage that is later than the cutoff, but only for the sites that
    /// were waiting for a leader. An unannounced round does not close.
    pub fn get_closing_time(&self) -> UnixMillis {
        if self.is_unannounced() {
            return UnixMillis::MAX;
        }
        let (outage_ms, reconnected_at_ms) = self.split_outages();
        let extension_ms = if outage_ms > 0 { outage_ms + compute_reconnection_ms(outage_ms) } else { 0 };
        self.cutoff_at_ms.saturating_add(extension_ms).max(reconnected_at_ms)
    }
}

impl ClusterState {
    pub fn get_clock_offset_ms(&self) -> i64 {
        self.clock_offset_ms
    }

    /// Returns the cluster clock's time of the last applied entry.
    pub fn get_applied_cluster_time(&self) -> u64 {
        self.applied_at_ms.saturating_add_signed(-self.clock_offset_ms)
    }

    /// Returns the offset for a leader whose wall clock shows `wall_ms` when the cluster clock shows `cluster_ms`.
    pub fn choose_clock_offset_ms(&self, cluster_ms: u64, wall_ms: UnixMillis) -> i64 {
        let offset_ms = wall_ms.cast_signed() - cluster_ms.cast_signed();
        if offset_ms.abs_diff(self.clock_offset_ms) > MAX_WALL_CLOCK_ERROR_MS {
            offset_ms
        } else {
            self.clock_offset_ms
        }
    }

    /// Returns whether an offer seems late, but may have lain in a socket during the outage that has just ended.
    pub(crate) fn is_offer_age_uncertain(&self, round: &Round, now_ms: UnixMillis, waited_ms: u64) -> bool {
        round.state == RoundState::Open
            && now_ms.saturating_sub(waited_ms) >= round.cutoff_at_ms
            && now_ms < self.resumed_at_ms + MIN_RECONNECTION_MS
    }

    pub(super) fn resume_timers(&mut self, Resumption { clock_offset_ms, served_until_ms }: Resumption) {
        let step_ms = clock_offset_ms - std::mem::replace(&mut self.clock_offset_ms, clock_offset_ms);
        let shift_time = |time_ms: &mut UnixMillis| *time_ms = time_ms.saturating_add_signed(step_ms);
        self.scheduled_at_ms.iter_mut().chain([&mut self.resumed_at_ms]).for_each(shift_time);
        self.sites.values_mut().for_each(|site| site.shift_invitation(step_ms));
        // An outage that an earlier entry has recorded does not count again.
        let started_at_ms = served_until_ms.max(std::mem::replace(&mut self.resumed_at_ms, self.applied_at_ms));
        let outage_ms = self.applied_at_ms.saturating_sub(started_at_ms);
        let Some(round) = self.rounds.get_mut(&self.last_round).filter(|round| round.is_live()) else { return };
        let round = Arc::make_mut(round);
        [&mut round.opened_at_ms, &mut round.cutoff_at_ms, &mut round.deadline_at_ms].into_iter().for_each(shift_time);
        round.clock_shift_ms += step_ms;
        round.deadline_at_ms = round.deadline_at_ms.saturating_add(outage_ms);
        if round.state == RoundState::Open && started_at_ms < round.get_closing_time() {
            round.outage_ms += outage_ms;
        }
    }
}
