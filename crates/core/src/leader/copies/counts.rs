//! How many failure domains hold each kept round, and how much space its copies take on each aggregator.
//!
//! A hot round is counted after each change of its copies, and a cold round at its eviction and at each check.

use std::collections::BTreeMap;

use super::iterate_digests;
use crate::cluster::{Acceptance, ClusterState};
use crate::failure_domain::get_failure_domain;
use crate::ids::{RoundId, RoundSet};
use crate::leader::aggregators::{AggregatorIndex, Aggregators};
use crate::leader::surplus::{SliceHolders, iterate_slice_holders};
use crate::settings::{MAX_COPY_COUNT, MIN_COPY_COUNT};

/// Selects some of an aggregator's copies of the replicated slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::leader) enum Usage {
    Stored,
    /// Each slice could do without any one of these.
    Redundant,
    /// Each slice can do without all of these.
    Surplus,
    /// Those of the rounds of which its failure domain has every slice.
    Complete,
}

#[derive(Default)]
pub(in crate::leader) struct CopyCounts {
    /// By the fewest failure domains that hold one of their slices.
    rounds: [RoundSet; MAX_COPY_COUNT + 1],
    /// The rounds whose copies take this many bytes on this aggregator. Most rounds have equal sizes.
    usages: BTreeMap<(Usage, AggregatorIndex, u64), RoundSet>,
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

    fn iterate_usages(&self, usage: Usage, holder: AggregatorIndex) -> impl Iterator<Item = (u64, &RoundSet)> {
        self.usages.range((usage, holder, 0)..=(usage, holder, u64::MAX)).map(|(key, rounds)| (key.2, rounds))
    }

    /// Returns the rounds in which one of `holders` has a copy with `usage`.
    pub fn collect_rounds(&self, usage: Usage, holders: impl IntoIterator<Item = AggregatorIndex>) -> RoundSet {
        let entries = holders.into_iter().flat_map(|holder| self.iterate_usages(usage, holder));
        entries.fold(RoundSet::new(), |union, (_, rounds)| union | rounds)
    }

    pub fn count_bytes(&self, usage: Usage, holder: AggregatorIndex) -> u64 {
        self.iterate_usages(usage, holder).map(|(byte_count, rounds)| byte_count * rounds.len()).sum()
    }

    pub fn has_surplus_copies(&self) -> bool {
        self.usages.keys().any(|&(usage, ..)| usage == Usage::Surplus)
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
        self.usages.retain(|_, rounds| {
            *rounds -= removed;
            !rounds.is_empty()
        });
    }

    fn add_round(&mut self, manifest: &Acceptance, aggregators: &Aggregators) {
        let round = manifest.name.round.0;
        let domain_counts = iterate_digests(manifest).map(|(key, digest)| aggregators.count_copy_domains(key, digest));
        self.rounds[domain_counts.fold(MAX_COPY_COUNT, usize::min)].insert(round);
        let (mut byte_counts, mut complete_domains) = (BTreeMap::<_, u64>::new(), None::<Vec<&str>>);
        let get_domain = |holder: AggregatorIndex| get_failure_domain(&aggregators[holder].spec);
        for slice in iterate_slice_holders(manifest, aggregators).filter(SliceHolders::is_replicated) {
            let mut add_copy = |usage, holder| *byte_counts.entry((usage, holder)).or_default() += slice.file_bytes;
            for &holder in &slice.holders {
                add_copy(Usage::Stored, holder);
                if slice.is_redundant(holder) {
                    add_copy(Usage::Redundant, holder);
                }
            }
            slice.list_surplus_holders().into_iter().for_each(|holder| add_copy(Usage::Surplus, holder));
            let domains = slice.holders.iter().map(|&holder| get_domain(holder));
            (complete_domains.get_or_insert_with(|| domains.clone().collect()))
                .retain(|&complete| domains.clone().any(|domain| domain == complete));
        }
        for ((usage, holder), byte_count) in byte_counts {
            self.usages.entry((usage, holder, byte_count)).or_default().insert(round);
            if usage == Usage::Stored && complete_domains.iter().flatten().any(|&it| it == get_domain(holder)) {
                self.usages.entry((Usage::Complete, holder, byte_count)).or_default().insert(round);
            }
        }
    }
}
