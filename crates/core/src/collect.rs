//! Decides which of an aggregator's sums the replicated state proves unreachable.

use std::collections::HashSet;

use crate::chain::{SumKind, SumName};
use crate::ids::{RoundId, RoundSet};
use crate::protocol::assignment::Assignment;

/// What the applied assignments say must stay. Before the first one, everything does.
#[derive(Clone, Debug, Default)]
pub struct Retention {
    last_round: RoundId,
    kept_rounds: RoundSet,
    hot_results: HashSet<SumName>,
    cold_results: HashSet<SumName>,
    /// The rounds of `hot_results` and `cold_results`.
    listed_rounds: RoundSet,
    live_names: HashSet<SumName>,
}

impl Retention {
    /// `live_names` comes from the fold engine that has applied the same `assignment`.
    pub fn apply_assignment(&mut self, assignment: &Assignment, live_names: HashSet<SumName>) {
        self.last_round = assignment.last_round;
        if let Some(kept) = &assignment.kept_results {
            self.kept_rounds.clone_from(&kept.rounds);
            self.hot_results = kept.hot_results.iter().copied().collect();
        }
        self.cold_results = assignment.cold_results.iter().copied().collect();
        self.listed_rounds = self.hot_results.iter().chain(&self.cold_results).map(|name| name.round.0).collect();
        self.live_names = live_names;
        self.live_names.extend(assignment.step.iter().flat_map(|order| &order.outputs));
    }

    /// Returns the kept rounds whose sums the leader expects in the reports.
    pub fn get_listed_rounds(&self) -> &RoundSet {
        &self.listed_rounds
    }

    pub fn has_cold_results(&self) -> bool {
        !self.cold_results.is_empty()
    }

    /// The name of such a round's result is unknown, so a final sum of another chain stays until the round is listed.
    pub fn is_unlisted_result(&self, name: &SumName) -> bool {
        let round = name.round.0;
        name.kind != SumKind::Partial && !self.listed_rounds.contains(round) && self.kept_rounds.contains(round)
    }

    pub fn find_listed_result(&self, round: RoundId) -> Option<SumName> {
        self.hot_results
            .union(&self.cold_results)
            .copied()
            .find(|name| (name.round, name.kind) == (round, SumKind::Final))
    }

    pub fn is_kept_result(&self, name: &SumName) -> bool {
        self.hot_results.contains(name) || self.cold_results.contains(name) || self.is_unlisted_result(name)
    }

    pub fn is_garbage(&self, name: &SumName) -> bool {
        name.round <= self.last_round && !self.is_kept_result(name) && !self.live_names.contains(name)
    }

    /// Returns the oldest of `rounds` whose sums are all garbage.
    pub fn find_garbage_round(&self, rounds: RoundSet) -> Option<RoundId> {
        let round = RoundId((rounds - &self.kept_rounds).min()?);
        (round <= self.last_round && self.live_names.iter().all(|name| name.round != round)).then_some(round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::assignment::KeptResults;

    #[test]
    fn collect_only_what_the_applied_assignments_prove_unreachable() {
        let [unlisted, deleted, kept, live, future] = [1, 2, 3, 4, 5].map(|round| SumName {
            round: RoundId(round),
            kind: SumKind::Final,
            prefix: Default::default(),
        });
        let mut retention = Retention::default();
        assert!(!retention.is_garbage(&deleted));
        for kept_results in [Some(KeptResults { rounds: [1, 3].into(), hot_results: vec![kept] }), None] {
            let (cursor, last_round) = (Default::default(), RoundId(4));
            let assignment = Assignment {
                cursor,
                last_round,
                kept_results,
                cold_results: vec![],
                revocations: None,
                round: None,
                geometry: None,
                step: None,
                upload_reference: None,
                copies: vec![],
                replicas: vec![],
                surplus_replica_bytes: 0,
                verification_id: 0,
                surplus_sums: vec![],
            };
            retention.apply_assignment(&assignment, [live].into());
            assert_eq!(
                [unlisted, SumName { kind: SumKind::Partial, ..unlisted }, deleted, kept, live, future]
                    .map(|name| retention.is_garbage(&name)),
                [false, true, true, false, false, false]
            );
        }
    }
}
