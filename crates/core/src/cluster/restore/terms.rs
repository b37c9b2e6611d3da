//! Tells apart two logs that have different entries under the same versions of one timeline.
//!
//! A deposed leader keeps the entries that it could not commit. If the other coordinators return to old disks, those
//! entries commit after all, under versions that the lost log has used for confirmed changes. Their Raft terms differ.

use crate::cluster::{ClusterState, Command, FeatureVersion};
use crate::ids::{RoundId, Version};
use crate::protocol::metadata::{MetadataHead, Terms};

/// How many terms of a timeline are kept. Every head and report carries those of the current one.
const MAX_TERM_COUNT: usize = 16;

/// Returns the first version up to `last_version` whose term differs, among those that neither side has pruned.
fn find_first_difference(own: &Terms, other: &Terms, last_version: Version) -> Option<Version> {
    let find_term = |terms: &Terms, version| terms.range(..=version).next_back().map(|(_, &term)| term);
    let is_pruned = |terms: &Terms, version| terms.len() == MAX_TERM_COUNT && find_term(terms, version).is_none();
    let versions = own.keys().chain(other.keys()).copied().filter(|&version| version <= last_version);
    versions
        .filter(|&version| !is_pruned(own, version) && !is_pruned(other, version))
        .filter(|&version| find_term(own, version) != find_term(other, version))
        .min()
}

impl ClusterState {
    /// Precedes `apply`. Restored coordinators use terms again, but only for timeline commands until a timeline begins.
    pub fn record_term(&mut self, version: Version, term: u64, command: &Command) {
        let is_serving = !matches!(command, Command::Timeline(_)) && self.get_suspension().is_none();
        if is_serving && self.has_feature_version(FeatureVersion::V7) {
            let terms = self.timelines.terms.entry(self.timelines.current).or_default();
            if terms.values().next_back() != Some(&term) {
                terms.insert(version, term);
            }
            if terms.len() > MAX_TERM_COUNT {
                terms.pop_first();
            }
        }
    }

    /// Returns the first version under which this log has another entry than the log of `head`.
    pub fn find_conflicting_version(&self, head: &MetadataHead) -> Option<Version> {
        let timeline = head.position.timeline;
        let own_end = self.timelines.ends.get(&timeline).map_or(self.version, |end| end.version);
        // An aggregator of an earlier release stores a head without its terms.
        let own_terms = self.timelines.terms.get(&timeline).filter(|_| !head.terms.is_empty())?;
        find_first_difference(own_terms, &head.terms, own_end.min(head.position.version))
    }

    /// Ends the timeline of `head` before the conflicting entries, so that a recovery reads all that `head` has instead.
    pub(super) fn exclude_conflicting_entries(&mut self, head: &MetadataHead) {
        if let Some(version) = self.find_conflicting_version(head)
            && let Some(end) = self.timelines.ends.get_mut(&head.position.timeline)
        {
            // Those entries may have ended any round.
            (end.version, end.last_ended_round) = (Version(version.0 - 1), RoundId::default());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_terms(pairs: impl IntoIterator<Item = (u64, u64)>) -> Terms {
        pairs.into_iter().map(|(version, term)| (Version(version), term)).collect()
    }

    #[test]
    fn logs_differ_from_the_first_entry_of_a_term_that_one_lacks() {
        let (deposed, successor) = (build_terms([(5, 1)]), build_terms([(5, 1), (9, 2), (12, 3)]));
        for (first, second) in [(&deposed, &successor), (&successor, &deposed)] {
            assert_eq!(find_first_difference(first, second, Version(8)), None);
            assert_eq!(find_first_difference(first, second, Version(20)), Some(Version(9)));
        }
    }

    #[test]
    fn pruned_terms_are_no_difference() {
        let build_range = |terms: std::ops::Range<u64>| build_terms(terms.map(|term| (term * 10, term)));
        let pruned = build_range(5..5 + MAX_TERM_COUNT as u64);
        assert_eq!(find_first_difference(&pruned, &build_range(1..8), Version(79)), None);
        assert_eq!(find_first_difference(&pruned, &build_range(1..8), Version(80)), Some(Version(80)));
    }
}
