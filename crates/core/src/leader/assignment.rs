//! An aggregator's assignment, as the changes since its cursor.

use super::Leader;
use super::aggregators::Aggregator;
use super::copies::collect_priority_rounds;
use crate::cluster::{ClusterState, Round};
use crate::ids::{RoundId, SliceIndex, Version};
use crate::protocol::assignment::{Assignment, AssignmentCursor, KeptResults, RoundAssignment};
use crate::sum_name::SumName;

/// Eviction starts at two batches of hot rounds. Only a state of version 0.1.0 has many more, until its first eviction.
const MAX_HOT_BATCH_COUNT: usize = 3;

fn build_kept_results(state: &ClusterState) -> KeptResults {
    let hot = state.iterate_hot_results().rev().take(MAX_HOT_BATCH_COUNT * state.get_batch_round_count());
    let hot_results = hot.flat_map(|(_, manifest)| manifest.iterate_names()).collect();
    let hidden_rounds = state.collect_hidden_results();
    let storing_rounds = (&hidden_rounds & state.collect_frozen_rounds()).into_iter().map(RoundId);
    let shared_slices = storing_rounds.map(|id| (id, SliceIndex(state.find_model(id).vector.slice_count))).collect();
    let rounds = state.collect_kept_rounds() | state.collect_unresolved_rounds();
    KeptResults { rounds, hot_results, hidden_rounds, shared_slices }
}

/// Returns the live round's base or, without one, the latest result that sites can read.
fn find_upload_reference(state: &ClusterState) -> Option<SumName> {
    let base = state.get_live_round()?.base;
    let is_reference = |round: &Round| !round.is_hidden_from_sites && base.is_none_or(|base| base == round.shape.round);
    let mut results = state.iterate_hot_results().filter(|(round, _)| state.has_current_model(round.shape.round));
    results.rfind(|(round, _)| is_reference(round)).map(|(_, manifest)| manifest.name)
}

impl Leader {
    pub(super) fn build_assignment(
        &self,
        state: &ClusterState,
        aggregator: &Aggregator,
        known: AssignmentCursor,
    ) -> Assignment {
        let is_unknown = |changed_at: Version| known == AssignmentCursor::default() || changed_at > known.version;
        Assignment {
            cursor: AssignmentCursor { version: state.version, serial: aggregator.serial },
            last_round: state.last_round,
            kept_results: is_unknown(state.kept_changed_at).then(|| build_kept_results(state)),
            cold_results: self.cold.listed_results.clone(),
            revocations: is_unknown(state.revocations_changed_at).then(|| state.revocations.clone()),
            round: state.get_live_round().map(|round| self.build_round_assignment(round, aggregator, known.version)),
            step: self
                .live
                .as_ref()
                .zip(state.get_live_round())
                .and_then(|(live, round)| live.build_step_order(round, &aggregator.slices)),
            geometry: (self.live.as_ref().filter(|_| is_unknown(state.round_opened_at)))
                .map(|live| (state.get_model().vector.clone(), live.geometry.clone().into())),
            upload_reference: find_upload_reference(state),
            copies: aggregator.copies.clone(),
            replicas: self.aggregators.list_replicas(aggregator),
            surplus_replica_bytes: self.aggregators.count_surplus_replica_bytes(aggregator),
            priority_rounds: collect_priority_rounds(state),
            verification_id: aggregator.verification_id,
            round_to_verify: self.surplus.round_to_verify,
            surplus_sums: aggregator.deletions.surplus_sums.clone(),
            replaced_sums: aggregator.replaced_sums.clone(),
        }
    }

    fn build_round_assignment(&self, round: &Round, aggregator: &Aggregator, known: Version) -> RoundAssignment {
        let live = self.live.as_ref().expect("a live round has a live state");
        let changes = round.get_member_changes(known).iter().filter_map(|&(changed_at, site)| {
            Some((site, round.members[&site])).filter(|(_, member)| member.changed_at == changed_at)
        });
        let checkpoint_digests = round
            .acceptance
            .iter()
            .flat_map(|accepted| aggregator.slices.iter().map(|slice| accepted.slices[slice.0 as usize].digest));
        RoundAssignment {
            shape: round.shape.clone(),
            changed_members: changes.collect(),
            slices: aggregator.slices.clone(),
            accepted_group_count: round.accepted_group_count,
            undecided_groups: live.undecided_groups.clone(),
            is_norm_checked: live.is_norm_checked,
            checkpoint_digests: checkpoint_digests.collect(),
            runnable_group_count: live.runnable_group_count.max(round.accepted_group_count),
        }
    }
}
