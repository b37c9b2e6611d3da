//! How many failure domains hold each kept round, and how much space its surplus copies take.
//!
//! A hot round is counted after each change of its copies, and a cold round at its eviction and at each check.

use std::collections::BTreeMap;

use super::iterate_digests;
use crate::cluster::{Acceptance, ClusterState};
use crate::ids::{RoundId, RoundSet};
use crate::leader::aggregators::{AggregatorIndex, Aggregators};
use crate::leader::surplus::list_surplus_copies;
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;
use crate::settings::{MAX_COPY_COUNT, MIN_COPY_COUNT};

#[derive(Default)]
pub(in crate::leader) struct CopyCounts {
    /// By the fewest failure domains that hold one of their slices.
    rounds: [RoundSet; MAX_COPY_COUNT + 1],
    /// The rounds whose surplus copies take this many bytes on this aggregator. Most rounds have equal sizes.
    surplus_rounds: BTreeMap<(AggregatorIndex, u64), RoundSet>,
    /// The rounds whose copies have changed while they were hot, and that are not counted again yet.
    changed_rounds: RoundSet,
}

impl CopyCounts {
    /// Returns the fewest failure domains that hold a slice of `round`, up to `MAX_COPY_COUNT`.
    pub fn get_domain_count(&self, round: RoundId) -> Option<usize> {
        self.rounds.iter().position(|rounds| rounds.contains(round.0))
    }

    /// Returns the rounds that need no repair, and have a slice without a third copy.
    pub fn get_two_copy_rounds(&self) -> &RoundSet {
        &self.rounds[MIN_COPY_COUNT]
    }

    pub fn count_rounds_below(&self, domain_count: usize) -> u64 {
        self.rounds[..domain_count].iter().map(RoundSet::len).sum()
    }

    pub fn has_surplus_copies(&self) -> bool {
        !self.surplus_rounds.is_empty()
    }

    pub fn collect_surplus_rounds(&self, is_selected: impl Fn(AggregatorIndex) -> bool) -> RoundSet {
        let selected = self.surplus_rounds.iter().filter(|((holder, _), _)| is_selected(*holder));
        selected.fold(RoundSet::new(), |union, (_, rounds)| union | rounds)
    }

    pub fn count_surplus_bytes(&self, holder: AggregatorIndex) -> u64 {
        let entries = self.surplus_rounds.range((holder, 0)..=(holder, u64::MAX));
        entries.map(|((_, byte_count), rounds)| byte_count * rounds.len()).sum()
    }

    pub fn mark_round_changed(&mut self, round: RoundId) {
        self.changed_rounds.insert(round.0);
    }

    /// Counts the changed hot rounds, and removes the deleted rounds. Returns whether there were any.
    pub fn update_rounds(&mut self, state: &ClusterState, aggregators: &Aggregators) -> bool {
        let (kept, changed) = (state.collect_kept_rounds(), std::mem::take(&mut self.changed_rounds));
        let deleted = self.rounds.iter().fold(RoundSet::new(), |union, rounds| union | (rounds - &kept));
        self.remove_rounds(&(&deleted | (&changed - &state.cold.kept)));
        let hot = state.iterate_hot_results().map(|(_, manifest)| manifest);
        hot.filter(|manifest| changed.contains(manifest.name.round.0)).for_each(|it| self.add_round(it, aggregators));
        !changed.is_empty() || !deleted.is_empty()
    }

    /// The aggregators have reported the rounds of `manifests`.
    pub fn count_rounds(&mut self, manifests: &[Acceptance], aggregators: &Aggregators) {
        self.remove_rounds(&manifests.iter().map(|manifest| manifest.name.round.0).collect());
        manifests.iter().for_each(|manifest| self.add_round(manifest, aggregators));
    }

    fn remove_rounds(&mut self, removed: &RoundSet) {
        if removed.is_empty() {
            return;
        }
        self.rounds.iter_mut().for_each(|rounds| *rounds -= removed);
        self.surplus_rounds.retain(|_, rounds| {
            *rounds -= removed;
            !rounds.is_empty()
        });
    }

    fn add_round(&mut self, manifest: &Acceptance, aggregators: &Aggregators) {
        let round = manifest.name.round.0;
        let domain_counts = iterate_digests(manifest).map(|(key, digest)| aggregators.count_copy_domains(key, digest));
        self.rounds[domain_counts.fold(MAX_COPY_COUNT, usize::min)].insert(round);
        let mut surplus_bytes = BTreeMap::new();
        for (_, copy) in list_surplus_copies(manifest, aggregators, |_| true) {
            *surplus_bytes.entry(copy.holder).or_default() += copy.byte_count + SUM_FILE_OVERHEAD_BYTES;
        }
        for key in surplus_bytes {
            self.surplus_rounds.entry(key).or_default().insert(round);
        }
    }
}
