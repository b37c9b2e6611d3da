//! Which identities have received the keys of each result. The leader logs a reader before it sends the manifest.
//!
//! The aggregators do not store this record, because each download would then wait for their disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClusterState, FeatureVersion};
use crate::identity::Identity;
use crate::ids::{RoundId, RoundSet, SiteId, Version};
use crate::protocol::control::MAX_PAGE_LENGTH;
use crate::protocol::records::ReaderRecord;

/// The record has at most this many rounds, and this many pairs of a round and a reader. A pair takes 8 bytes of memory.
const MAX_ROUND_COUNT: usize = 4096;
const MAX_PAIR_COUNT: usize = 1 << 20;
/// A page ends with the round that brings it to this many sites.
const PAGE_SITE_COUNT: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct RoundReaders {
    /// In ascending order.
    sites: Vec<SiteId>,
    operators: BTreeSet<String>,
    changed_at: Version,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Readers {
    rounds: BTreeMap<RoundId, Arc<RoundReaders>>,
    /// The rounds that may have readers which `rounds` lacks.
    incomplete_rounds: RoundSet,
}

impl RoundReaders {
    fn has_reader(&self, reader: &Identity) -> bool {
        match reader {
            Identity::Site { site, .. } => self.sites.binary_search(site).is_ok(),
            Identity::Operator { name, .. } => self.operators.contains(&**name),
            Identity::Coordinator(_) | Identity::Aggregator(_) => true,
        }
    }

    fn count_readers(&self) -> usize {
        self.sites.len() + self.operators.len()
    }
}

impl Readers {
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty() && self.incomplete_rounds.is_empty()
    }

    fn add_reader(&mut self, id: RoundId, reader: &Identity, version: Version) {
        let readers = Arc::make_mut(self.rounds.entry(id).or_default());
        readers.changed_at = version;
        match reader {
            Identity::Site { site, .. } if let Err(index) = readers.sites.binary_search(site) => {
                readers.sites.insert(index, *site)
            }
            Identity::Operator { name, .. } => _ = readers.operators.insert(name.to_string()),
            _ => {}
        }
    }

    /// Evicts the rounds that have had no new reader for the longest time.
    fn evict_rounds(&mut self, max_round_count: usize, max_pair_count: usize) {
        let mut pair_count: usize = self.rounds.values().map(|readers| readers.count_readers()).sum();
        while (self.rounds.len() > max_round_count || pair_count > max_pair_count)
            && let Some((&id, readers)) = self.rounds.iter().min_by_key(|(_, readers)| readers.changed_at)
        {
            pair_count -= readers.count_readers();
            self.rounds.remove(&id);
            self.incomplete_rounds.insert(id.0);
            self.incomplete_rounds.optimize();
        }
    }
}

impl ClusterState {
    /// Returns those of `rounds` for which `Command::RecordReader` must precede the keys.
    pub(crate) fn list_unrecorded_reads(
        &self,
        rounds: impl Iterator<Item = RoundId>,
        reader: &Identity,
    ) -> Vec<RoundId> {
        let is_recorded = |id: &RoundId| self.readers.rounds.get(id).is_some_and(|known| known.has_reader(reader));
        rounds.filter(|id| self.has_feature_version(FeatureVersion::V7) && !is_recorded(id)).collect()
    }

    pub(super) fn record_reader(&mut self, rounds: &[RoundId], reader: &Identity) {
        rounds.iter().for_each(|&id| self.readers.add_reader(id, reader, self.version));
        self.readers.evict_rounds(MAX_ROUND_COUNT, MAX_PAIR_COUNT);
    }

    /// Follows a recovery, which loses the latest readers, and the upgrade that starts the record.
    pub(super) fn mark_readers_incomplete(&mut self) {
        let committed = self.collect_round_sets().committed;
        self.readers.incomplete_rounds |= committed;
        self.readers.incomplete_rounds.optimize();
    }

    /// Returns the first committed rounds above `after`, and none only at the end.
    pub(crate) fn list_reader_records(&self, after: RoundId) -> Vec<ReaderRecord> {
        let (mut committed, mut site_count) = (self.collect_round_sets().committed, 0);
        committed.remove_range(..=after.0);
        let build_record = |id: u64| {
            let readers = self.readers.rounds.get(&RoundId(id)).cloned().unwrap_or_default();
            ReaderRecord {
                round: RoundId(id),
                sites: readers.sites.clone(),
                operators: readers.operators.iter().cloned().collect(),
                is_complete: !self.readers.incomplete_rounds.contains(id),
            }
        };
        let has_space = |record: &ReaderRecord| {
            let previous_count = site_count;
            site_count += record.sites.len();
            previous_count < PAGE_SITE_COUNT
        };
        committed.into_iter().take(MAX_PAGE_LENGTH).map(build_record).take_while(has_space).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Command;
    use crate::cluster::tests::Fixture;

    /// An expected failure.
    #[test]
    #[should_panic(expected = "known bug D5")]
    fn readers_of_the_first_round_outlast_the_limit() {
        let (mut fixture, site) = (Fixture::new(1, 2, 1), SiteId(1));
        for _ in 0..=MAX_ROUND_COUNT {
            fixture.run_round();
            let (rounds, reader) = (vec![fixture.state.last_round], Identity::Site { site, generation: 0 });
            fixture.commit(Command::RecordReader { rounds, reader });
            if let Some(last_round) = fixture.state.find_eviction_limit() {
                fixture.commit(Command::EvictRounds { last_round });
            }
        }
        let records = fixture.state.list_reader_records(RoundId(0));
        assert_eq!(records[1].sites, [site]);
        assert_eq!(records[0].sites, [site], "known bug D5");
    }

    #[test]
    fn either_limit_evicts_the_round_without_recent_readers() {
        for (max_round_count, max_pair_count) in [(2, 100), (100, 3)] {
            let mut readers = Readers::default();
            for (version, (round, site)) in [(1, 7), (2, 7), (1, 5), (1, 5), (3, 7)].into_iter().enumerate() {
                let reader = Identity::Site { site: SiteId(site), generation: 0 };
                readers.add_reader(RoundId(round), &reader, Version(version as u64));
                readers.evict_rounds(max_round_count, max_pair_count);
            }
            assert_eq!(Vec::from_iter(readers.rounds.keys().map(|id| id.0)), [1, 3]);
            assert_eq!(readers.rounds[&RoundId(1)].sites, [SiteId(5), SiteId(7)]);
            assert_eq!(readers.incomplete_rounds, RoundSet::from([2]));
        }
    }
}
