//! Decides which of an aggregator's sums the replicated state proves unreachable.

use std::collections::HashSet;

use crate::ids::{RoundId, RoundSet, SliceIndex};
use crate::protocol::assignment::Assignment;
use crate::protocol::metadata::MetadataHead;
use crate::sum_name::{SumKind, SumName};

/// The rounds that coordinators would keep if they were restored now, by the head that this aggregator has stored.
#[derive(Clone, Debug, Default, PartialEq)]
struct RestorableRounds {
    kept: RoundSet,
    /// Another aggregator's head may keep any later round.
    last_ended: RoundId,
}

/// What the applied assignments say must stay. Before the first one, everything does.
#[derive(Clone, Debug, Default)]
pub struct Retention {
    last_round: RoundId,
    kept_rounds: RoundSet,
    hidden_rounds: RoundSet,
    shared_slices: Vec<(RoundId, SliceIndex)>,
    hot_results: HashSet<SumName>,
    cold_results: HashSet<SumName>,
    /// The rounds of `hot_results` and `cold_results`.
    listed_rounds: RoundSet,
    live_names: HashSet<SumName>,
    step_outputs: Vec<SumName>,
    live_round: Option<RoundId>,
    /// `None` before `apply_head`.
    restorable: Option<RestorableRounds>,
}

impl Retention {
    /// `live_names` comes from the fold engine that has applied the same `assignment`.
    pub fn apply_assignment(&mut self, assignment: &Assignment, live_names: HashSet<SumName>) {
        self.last_round = assignment.last_round;
        self.live_round = assignment.round.as_ref().map(|round| round.shape.round);
        if let Some(kept) = &assignment.kept_results {
            self.kept_rounds.clone_from(&kept.rounds);
            self.hidden_rounds.clone_from(&kept.hidden_rounds);
            self.shared_slices.clone_from(&kept.shared_slices);
            self.hot_results = kept.hot_results.iter().copied().collect();
        }
        self.cold_results = assignment.cold_results.iter().copied().collect();
        self.listed_rounds = self.hot_results.iter().chain(&self.cold_results).map(|name| name.round.0).collect();
        self.step_outputs = assignment.step.iter().flat_map(|order| order.outputs.clone()).collect();
        self.replace_live_names(live_names);
    }

    /// `live_names` comes from the fold engine.
    pub fn replace_live_names(&mut self, live_names: HashSet<SumName>) {
        self.live_names = live_names;
        self.live_names.extend(&self.step_outputs);
    }

    /// Allows the deletion of the results that `head` does not keep. Returns whether that changes anything.
    pub fn apply_head(&mut self, head: &MetadataHead) -> bool {
        let rounds = RestorableRounds { kept: head.rounds.kept.clone(), last_ended: head.get_last_ended_round() };
        self.restorable.replace(rounds) != self.restorable
    }

    /// Returns whether only the assignments have given up the result of `round`. A restore would undo that.
    fn is_deletion_unstored(&self, round: RoundId) -> bool {
        let is_restorable = |rounds: &RestorableRounds| round > rounds.last_ended || rounds.kept.contains(round.0);
        !self.kept_rounds.contains(round.0)
            && self.live_round != Some(round)
            && self.restorable.as_ref().is_some_and(is_restorable)
    }

    /// Returns whether `name` is a result that becomes garbage with a later head.
    pub fn is_awaiting_head(&self, name: &SumName) -> bool {
        name.kind != SumKind::Partial && name.round <= self.last_round && self.is_deletion_unstored(name.round)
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
        self.find_listed_sum(round, SumKind::Final)
    }

    pub fn find_listed_sum(&self, round: RoundId, kind: SumKind) -> Option<SumName> {
        self.hot_results.union(&self.cold_results).copied().find(|name| (name.round, name.kind) == (round, kind))
    }

    pub fn is_kept_result(&self, name: &SumName) -> bool {
        self.hot_results.contains(name) || self.cold_results.contains(name) || self.is_unlisted_result(name)
    }

    pub fn is_hidden(&self, round: RoundId, slice: SliceIndex) -> bool {
        self.hidden_rounds.contains(round.0)
            && !self.shared_slices.iter().any(|&(id, first)| id == round && slice >= first)
    }

    pub fn is_garbage(&self, name: &SumName) -> bool {
        name.round <= self.last_round
            && !self.is_kept_result(name)
            && !self.is_awaiting_head(name)
            && !self.live_names.contains(name)
    }

    /// Returns whether every sum of `kind` in `round` is garbage, whichever sites it contains.
    pub fn is_kind_garbage(&self, round: RoundId, kind: SumKind) -> bool {
        self.is_garbage(&SumName { round, kind, prefix: Default::default() })
            && self.find_listed_sum(round, kind).is_none()
            && self.live_names.iter().all(|name| (name.round, name.kind) != (round, kind))
    }

    /// Returns the oldest of `rounds` whose sums are all garbage.
    pub fn find_garbage_round(&self, rounds: RoundSet) -> Option<RoundId> {
        let round =
            (rounds - &self.kept_rounds).iter().map(RoundId).find(|&round| !self.is_deletion_unstored(round))?;
        (round <= self.last_round && self.live_names.iter().all(|name| name.round != round)).then_some(round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::assignment::KeptResults;
    use crate::protocol::metadata::RoundSets;

    #[test]
    fn collect_only_what_the_applied_assignments_prove_unreachable() {
        let [unlisted, deleted, kept, live, future] = [1, 2, 3, 4, 5].map(|round| SumName {
            round: RoundId(round),
            kind: SumKind::Final,
            prefix: Default::default(),
        });
        let mut retention = Retention::default();
        assert!(!retention.is_garbage(&deleted));
        for kept_results in [
            Some(KeptResults {
                rounds: [1, 3].into(),
                hot_results: vec![kept],
                hidden_rounds: RoundSet::new(),
                shared_slices: vec![],
            }),
            None,
        ] {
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
                priority_rounds: RoundSet::new(),
                verification_id: 0,
                round_to_verify: None,
                surplus_sums: vec![],
                replaced_sums: vec![],
            };
            retention.apply_assignment(&assignment, [live].into());
            assert_eq!(
                [unlisted, SumName { kind: SumKind::Partial, ..unlisted }, deleted, kept, live, future]
                    .map(|name| retention.is_garbage(&name)),
                [false, true, true, false, false, false]
            );
        }

        for (last_round, kept_rounds, is_expected) in [(1, [1, 1], false), (3, [2, 3], false), (3, [1, 3], true)] {
            let rounds = RoundSets { kept: kept_rounds.into(), ..Default::default() };
            let last_round = RoundId(last_round);
            let head = MetadataHead { last_round, has_last_round_ended: true, rounds, ..Default::default() };
            assert!(retention.apply_head(&head) && !retention.apply_head(&head));
            assert_eq!(retention.is_garbage(&deleted), is_expected);
            assert_eq!(retention.find_garbage_round([1, 2].into()), is_expected.then_some(deleted.round));
            assert!(retention.is_garbage(&SumName { kind: SumKind::Partial, ..deleted }));
        }
    }
}
