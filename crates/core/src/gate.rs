//! The restart gate, which keeps Raft safe when one coordinator restarts from an old copy of its disk.
//!
//! An old disk looks like any other restart, but its node has forgotten votes and acknowledgements that others
//! still count. So every restarted coordinator stays out of Raft until its peers' [`Report`]s bound whatever it may
//! have forgotten. It then honors that bound, the [`Floor`], as if it were its own state.
//!
//! - If **every** voter reports, the bound is the maximum of the reports: whoever counts a forgotten vote or
//!   acknowledgement is among them.
//! - Otherwise a silent voter may still be completing a quorum that includes a forgotten message. Enough voters to
//!   intersect every such quorum are first **fenced**: they raise their term above any that the silent voter can
//!   hold, and report again. That costs one election.
//!
//! journal/restart-gate.md has the counterexamples, and `tests/gate_model.rs` checks the rules exhaustively.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// How far a fence is above the highest reported term. A node raises its term at most once per election timeout, so
/// a silent candidate needs more than a decade to get this far ahead.
pub const FENCE_TERM_MARGIN: u64 = 1_000_000_000;

/// A term and its candidate. Ballots are totally ordered, and a node refuses any ballot below its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    pub raft_id: u64,
}

/// The identity of a log entry, ordered as Raft compares logs in an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub ballot: Ballot,
    pub index: u64,
}

/// The voters named by one membership entry: one set, or two during a membership change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voters<Name: Ord> {
    pub position: LogPosition,
    pub sets: Vec<BTreeSet<Name>>,
}

/// One coordinator's durable Raft state. A coordinator with an empty disk reports the default value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report<Name: Ord> {
    pub ballot: Ballot,
    pub last_log: Option<LogPosition>,
    pub voters: Option<Voters<Name>>,
}

/// An upper bound on what a restarted node may have promised or acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Floor {
    /// The node raises its own ballot to this, durably, before it answers any Raft request.
    pub ballot: Ballot,
    pub last_log: Option<LogPosition>,
}

impl Floor {
    /// Returns whether the node may vote for a candidate, itself included, whose log ends at `last_log`.
    pub fn admits_candidate(&self, last_log: Option<LogPosition>) -> bool {
        last_log >= self.last_log
    }
}

/// What a gated node does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision<Name> {
    /// Join Raft, within the floor.
    Open(Floor),
    /// Too few voters have reported: `required_count` more of `silent` must.
    Wait { silent: BTreeSet<Name>, required_count: usize },
    /// Enough voters have reported to go on without the others. Wait for those, or call [`Gate::start_fence`].
    MayFence,
}

/// The gate of one restarted coordinator.
///
/// Call order: request a report from every peer, passing [`Gate::get_fence_term`]; give each reply to
/// [`Gate::record_report`]; act on [`Gate::compute_decision`]; repeat until it opens. Only replies to requests sent after this
/// restart may be recorded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gate<Name: Ord> {
    own_name: Name,
    reports: BTreeMap<Name, Report<Name>>,
    fence_term: Option<u64>,
}

impl<Name: Ord + Clone> Gate<Name> {
    pub fn new(own_name: Name, own_report: Report<Name>) -> Self {
        Self { reports: BTreeMap::from([(own_name.clone(), own_report)]), own_name, fence_term: None }
    }

    /// Records the latest report of the coordinator `name`.
    pub fn record_report(&mut self, name: Name, report: Report<Name>) {
        self.reports.insert(name, report);
    }

    /// Returns the term to which a peer must durably raise its own before it reports.
    pub fn get_fence_term(&self) -> Option<u64> {
        self.fence_term
    }

    /// Stops waiting for the silent voters. Has no effect unless the decision is [`Decision::MayFence`].
    pub fn start_fence(&mut self) {
        if self.compute_decision() == Decision::MayFence {
            self.fence_term = Some(self.compute_floor().ballot.term + FENCE_TERM_MARGIN);
        }
    }

    /// Returns the highest ballot and log position reported so far.
    pub fn compute_floor(&self) -> Floor {
        Floor {
            ballot: self.reports.values().map(|report| report.ballot).max().unwrap_or_default(),
            last_log: self.reports.values().filter_map(|report| report.last_log).max(),
        }
    }

    pub fn compute_decision(&self) -> Decision<Name> {
        // The own disk may name old voters, so the newest membership in any report counts.
        let newest = self.reports.values().filter_map(|report| report.voters.as_ref()).max_by_key(|v| v.position);
        let sets = newest.map_or(&[][..], |voters| &voters.sets);
        if sets.iter().flatten().all(|name| self.reports.contains_key(name)) {
            return Decision::Open(self.compute_floor());
        }
        let required_count = sets.iter().map(|set| self.count_required_reports(set)).max().unwrap_or(0);
        match (required_count, self.fence_term) {
            (0, Some(_)) => Decision::Open(self.compute_floor()),
            (0, None) => Decision::MayFence,
            _ => {
                let is_silent = |name: &&Name| **name != self.own_name && !self.has_reported(name);
                Decision::Wait { silent: sets.iter().flatten().filter(is_silent).cloned().collect(), required_count }
            }
        }
    }

    /// Returns how many more reports it takes until every quorum of `set` has a reporter other than this node.
    fn count_required_reports(&self, set: &BTreeSet<Name>) -> usize {
        let peers = || set.iter().filter(|name| **name != self.own_name);
        let quorum_size = set.len() / 2 + 1;
        let required_count = (set.len() + 1 - quorum_size).min(peers().count());
        required_count.saturating_sub(peers().filter(|name| self.has_reported(name)).count())
    }

    fn has_reported(&self, name: &Name) -> bool {
        self.reports.get(name).is_some_and(|report| report.ballot.term >= self.fence_term.unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(term: u64, index: u64, sets: &[&[u8]]) -> Report<u8> {
        let ballot = Ballot { term, raft_id: 1 };
        let position = LogPosition { ballot, index };
        let sets = sets.iter().map(|set| set.iter().copied().collect()).collect();
        Report { ballot, last_log: Some(position), voters: Some(Voters { position, sets }) }
    }

    #[test]
    fn opens_at_once_for_a_single_voter() {
        let gate = Gate::new(0, build_report(1, 1, &[&[0]]));
        assert_eq!(gate.compute_decision(), Decision::Open(gate.compute_floor()));
    }

    #[test]
    fn requires_both_peers_of_three_voters() {
        let mut gate = Gate::new(0, build_report(1, 1, &[&[0, 1, 2]]));
        gate.record_report(1, build_report(2, 7, &[&[0, 1, 2]]));
        gate.start_fence();
        assert_eq!(gate.get_fence_term(), None);
        assert_eq!(gate.compute_decision(), Decision::Wait { silent: BTreeSet::from([2]), required_count: 1 });

        gate.record_report(2, Report { ballot: Ballot::default(), last_log: None, voters: None });
        let Decision::Open(floor) = gate.compute_decision() else { panic!("expected an open gate") };
        assert_eq!(floor.ballot.term, 2);
        assert!(!floor.admits_candidate(build_report(2, 6, &[]).last_log));
        assert!(floor.admits_candidate(build_report(2, 7, &[]).last_log));
    }

    #[test]
    fn uses_the_newest_membership_and_both_of_its_sets() {
        let mut gate = Gate::new(0, build_report(1, 1, &[&[0, 1]]));
        gate.record_report(1, build_report(1, 5, &[&[0, 1], &[0, 1, 2]]));
        assert_eq!(gate.compute_decision(), Decision::Wait { silent: BTreeSet::from([2]), required_count: 1 });
    }

    #[test]
    fn opens_without_one_of_five_voters_only_after_a_fence() {
        let voters: &[&[u8]] = &[&[0, 1, 2, 3, 4]];
        let mut gate = Gate::new(0, build_report(1, 1, voters));
        (1..4).for_each(|name| gate.record_report(name, build_report(3, 1, voters)));
        assert_eq!(gate.compute_decision(), Decision::MayFence);

        gate.start_fence();
        assert_eq!(gate.get_fence_term(), Some(3 + FENCE_TERM_MARGIN));
        assert!(matches!(gate.compute_decision(), Decision::Wait { required_count: 3, .. }));
        (1..4).for_each(|name| gate.record_report(name, build_report(3 + FENCE_TERM_MARGIN, 1, voters)));
        assert!(matches!(gate.compute_decision(), Decision::Open(_)));
    }
}
