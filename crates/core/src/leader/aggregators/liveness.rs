//! When a silent aggregator is down, and when it loses its slices.
//!
//! Silence means a failure while reports are otherwise punctual. Where most have been late or lack CPU time, it may
//! be overload.

use super::{Aggregator, AggregatorIndex, Aggregators, Liveness};
use crate::ids::{Holder, Incarnation, SliceIndex};
use crate::protocol::assignment::AssignmentCursor;

/// A punctual aggregator is down after this long without a report. A report is late after half of it.
const REPORT_TIMEOUT_MS: u64 = 2000;
/// The timeout for an aggregator that may only be overloaded, and for how long a late report suggests that.
pub(in crate::leader) const OVERLOAD_TIMEOUT_MS: u64 = 15_000;
/// Where load cannot explain them, failures to reach an aggregator must only outlast a reconnection.
pub(in crate::leader) const PARTITION_TIMEOUT_MS: u64 = 3000;

/// An assignment that the leader has sent, and that the aggregator has not applied.
#[derive(Clone, Copy)]
pub(super) struct PendingAssignment {
    /// That of the polls which it answers.
    cursor: AssignmentCursor,
    first_sent_at: u64,
}

impl Aggregator {
    pub fn is_report_late(&self, now: u64) -> bool {
        now > self.reported_at + REPORT_TIMEOUT_MS / 2
    }

    /// Returns whether it is down, or would be if the reports had been punctual.
    pub fn is_report_overdue(&self, now: u64) -> bool {
        now >= self.reported_at + REPORT_TIMEOUT_MS
    }

    /// Returns whether it closed its connections so soon after a report that no request of its own had timed out.
    pub fn has_exited(&self) -> bool {
        self.disconnected_at.is_some_and(|at| !self.is_report_late(at))
    }

    /// Returns whether this leader has seen it restart during the live round.
    pub fn has_restarted(&self) -> bool {
        self.restart_count > 0
    }

    /// Each restart discards its unaccepted work, so one that is never down for long can still finish nothing.
    pub fn is_restarting_repeatedly(&self) -> bool {
        self.restart_count > 1
    }

    fn was_recently_late(&self, now: u64) -> bool {
        self.late_at.is_some_and(|at| now <= at + OVERLOAD_TIMEOUT_MS)
    }
}

impl Aggregators {
    /// After an outage, every site of a live round dials the leader at once, which delays the owners' reports.
    pub fn expect_late_reports(&mut self, now: u64) {
        self.iterate_entries_mut().for_each(|(_, entry)| entry.late_at = Some(now));
    }

    /// Records a poll that gets an assignment, or none for `None`. An aggregator whose path loses large packets still reports,
    /// but keeps polling with the same `cursor`.
    pub fn record_assignment(&mut self, index: AggregatorIndex, cursor: Option<AssignmentCursor>, now: u64) {
        let pending = self[index].pending_assignment.filter(|pending| Some(pending.cursor) == cursor);
        self[index].pending_assignment =
            pending.or(cursor.map(|cursor| PendingAssignment { cursor, first_sent_at: now }));
        let Some(pending) = pending else { return };
        // An outage of all its traffic, or of most aggregators' calls, has its own timeouts.
        let waited_ms = now - pending.first_sent_at.max(self[index].responsive_since);
        let is_confirmed = self[index].is_up() && self[index].applied_version == pending.cursor.version;
        if waited_ms >= OVERLOAD_TIMEOUT_MS && is_confirmed && !self.are_calls_delayed(now) {
            self.exclude_aggregator(index, &format!("its assignment has not reached it for {waited_ms} ms"), now);
        }
    }

    /// Call it before `holder` replaces the known one.
    pub(super) fn count_restart(&mut self, index: AggregatorIndex, holder: Option<&Holder>, now: u64) {
        // A new timeline resets every incarnation, without a restart.
        let is_registered = |holder: Option<&Holder>| holder.is_some_and(|it| it.incarnation != Incarnation::default());
        if is_registered(self[index].holder.as_ref()) && is_registered(holder) {
            self[index].restart_count += 1;
            self[index].restarted_at = now;
            if self[index].is_restarting_repeatedly() {
                let cause = format!("it has restarted {} times in this round", self[index].restart_count);
                self.exclude_aggregator(index, &cause, now);
            }
        }
    }

    fn holds_for_most(&self, predicate: impl Fn(&Aggregator) -> bool) -> bool {
        let is_running = |entry: &Aggregator| entry.liveness != Liveness::Down;
        2 * self.count_matching(|entry| is_running(entry) && predicate(entry)) > self.count_matching(is_running)
    }

    /// Returns whether most aggregators' reports are or have recently been late. Sites' calls are then delayed too.
    pub fn are_calls_delayed(&self, now: u64) -> bool {
        self.holds_for_most(|entry| entry.is_report_late(now) || entry.was_recently_late(now))
    }

    pub fn are_most_starved(&self, now: u64) -> bool {
        self.holds_for_most(|entry| entry.starved_at.is_some_and(|at| now <= at + OVERLOAD_TIMEOUT_MS))
    }

    pub fn are_most_starved_now(&self) -> bool {
        self.holds_for_most(|entry| entry.starved_at == Some(entry.reported_at))
    }

    pub fn update_liveness(&mut self, now: u64) {
        for index in (0..self.entries.len()).map(AggregatorIndex) {
            let (entry, silent_ms) = (&self[index], now - self[index].reported_at);
            if entry.liveness == Liveness::Down || !entry.is_report_overdue(now) {
                continue;
            }
            let may_be_overloaded = self.holds_for_most(|other| other.was_recently_late(entry.reported_at))
                || self.are_most_starved(entry.reported_at);
            // Waiting for an aggregator without slices would save no work, and would delay the plans for copies.
            if may_be_overloaded
                && silent_ms < OVERLOAD_TIMEOUT_MS
                && !entry.slices.is_empty()
                // Under overload, a working aggregator can be without a connection for a moment.
                && !entry.is_unreachable_for_most_sites
            {
                continue;
            }
            self.log_messages.push(format!("{} is down: it has not reported for {silent_ms} ms", entry.spec.name));
            self[index].liveness = Liveness::Down;
            self.mark_sums_changed(index);
        }
    }

    /// Returns the slices whose owner cannot fold them. A silent owner keeps its slices until a round needs them.
    /// `is_round_delayed` means that the round has no other work while it waits for them.
    pub fn list_lost_slices(&self, is_round_live: bool, is_round_delayed: bool, now: u64) -> Vec<SliceIndex> {
        // The fault is then more likely the leader's or the network's.
        let are_most_down =
            self.count_matching(|entry| entry.liveness == Liveness::Down) > self.count_matching(Aggregator::is_up);
        // After an outage of all aggregators, the first one to return must not receive every slice.
        let candidates = self.iterate_entries().filter(|(_, entry)| entry.can_own());
        let observed_since = candidates.map(|(_, entry)| entry.responsive_since).min();
        let Some(observed_since) = observed_since.filter(|_| !self.is_any_unknown()) else { return Vec::new() };
        let is_lost = |owner: &Aggregator| match owner.liveness {
            _ if owner.is_draining => true,
            Liveness::Down => {
                // Each loss that it has survived in this round makes the next one less credible.
                let is_urgent =
                    (owner.has_exited() || owner.is_unreachable_for_most_sites || is_round_delayed) && !are_most_down;
                let timeout_ms = OVERLOAD_TIMEOUT_MS * u64::from(owner.return_count + u32::from(!is_urgent));
                is_round_live && now - owner.reported_at.max(observed_since) >= timeout_ms.max(REPORT_TIMEOUT_MS)
            }
            Liveness::Up => !owner.can_own(),
            Liveness::Unknown => false,
        };
        let lost = (0..).zip(&self.owners).filter(|(_, owner)| owner.is_none_or(|owner| is_lost(&self[owner])));
        lost.map(|(slice, _)| SliceIndex(slice)).collect()
    }
}
