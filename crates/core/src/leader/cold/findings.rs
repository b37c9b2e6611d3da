//! What the last check of each cold round found, as one set of rounds for each finding.

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::Acceptance;
use crate::ids::RoundSet;
use crate::leader::aggregators::{AggregatorIndex, Aggregators};
use crate::leader::copies::{CopyCounts, iterate_digests};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::leader) enum Finding {
    UnderReplicated {
        slice_count: u64,
    },
    /// One of the slices has no readable copy.
    Unreadable,
    /// An under-replicated slice has a source.
    Repairable,
    /// The aggregator holds an under-replicated slice, or has quarantined a file of it.
    RequiredCopy(AggregatorIndex),
    LastCopy(AggregatorIndex),
}

#[derive(Default)]
pub(in crate::leader) struct Findings {
    rounds: BTreeMap<Finding, RoundSet>,
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }

    pub fn collect_rounds(&self, is_selected: impl Fn(Finding) -> bool) -> RoundSet {
        let selected = self.rounds.iter().filter(|(finding, _)| is_selected(**finding));
        selected.fold(RoundSet::new(), |union, (_, rounds)| union | rounds)
    }

    pub fn count_under_replicated_slices(&self) -> u64 {
        let count_slices = |(finding, rounds): (&Finding, &RoundSet)| match finding {
            Finding::UnderReplicated { slice_count } => slice_count * rounds.len(),
            _ => 0,
        };
        self.rounds.iter().map(count_slices).sum()
    }

    pub fn collect_unreadable_rounds(&self) -> RoundSet {
        self.collect_rounds(|finding| finding == Finding::Unreadable)
    }

    pub(super) fn remove_rounds(&mut self, removed: &RoundSet) {
        self.rounds.retain(|_, rounds| {
            *rounds -= removed;
            !rounds.is_empty()
        });
    }

    /// Replaces the findings and `counts` of rounds that the aggregators have reported, and returns those rounds.
    pub(super) fn check_rounds(
        &mut self,
        manifests: Vec<Acceptance>,
        aggregators: &Aggregators,
        counts: &mut CopyCounts,
    ) -> RoundSet {
        counts.count_rounds(&manifests, aggregators);
        let rounds = manifests.iter().map(|manifest| manifest.name.round.0).collect();
        self.remove_rounds(&rounds);
        for manifest in manifests {
            for finding in check_round(&manifest, aggregators) {
                self.rounds.entry(finding).or_default().insert(manifest.name.round.0);
            }
        }
        rounds
    }
}

fn check_round(manifest: &Acceptance, aggregators: &Aggregators) -> BTreeSet<Finding> {
    let (mut findings, mut slice_count) = (BTreeSet::new(), 0);
    for (key, digest) in iterate_digests(manifest).filter(|&(key, digest)| !aggregators.is_replicated(key, digest)) {
        slice_count += 1;
        let keepers = aggregators.iterate_entries().filter(|(_, entry)| entry.has_quarantined(key));
        let keepers = Vec::from_iter(keepers.map(|(index, _)| index));
        findings.extend(keepers.iter().copied().map(Finding::RequiredCopy));
        match aggregators.iterate_readable_holders(key, digest).collect::<Vec<_>>()[..] {
            [] => findings.extend(keepers.into_iter().map(Finding::LastCopy).chain([Finding::Unreadable])),
            [holder] => _ = findings.insert(Finding::LastCopy(holder)),
            _ => {}
        }
        let holders = aggregators.iterate_valid_copies(key, digest).map(|copy| copy.holder);
        findings.extend(holders.flat_map(|holder| [Finding::RequiredCopy(holder), Finding::Repairable]));
    }
    findings.extend((slice_count > 0).then_some(Finding::UnderReplicated { slice_count }));
    findings
}
