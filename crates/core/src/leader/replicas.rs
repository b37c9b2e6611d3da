//! Whether a sum has enough copies, and which aggregator gets the next one.

use super::aggregators::{Aggregator, AggregatorIndex, Aggregators};
use crate::digest::Digest;
use crate::failure_domain::{are_independent, count_failure_domains, get_failure_domain, has_independent_pair};
use crate::ids::SliceIndex;
use crate::settings::{MAX_COPY_COUNT, NodeSpec};
use crate::sum_name::SumKey;

/// An aggregator's replicas spread over this many others.
const REPLICA_FANOUT: usize = 8;

impl Aggregator {
    /// Returns whether its reported copy of `key` can be relied on, though it may be draining.
    fn is_copy_readable(&self, key: SumKey) -> bool {
        self.are_copies_readable() && !self.is_deletion_pending(key)
    }

    /// Returns whether its reported copy of `key` counts. Every count of copies uses this.
    pub(super) fn is_copy_counted(&self, key: SumKey) -> bool {
        self.is_copy_readable(key) && !self.is_draining
    }
}

impl Aggregators {
    /// Returns the holders whose copies count, and the draining ones whose copies otherwise would.
    pub(super) fn iterate_readable_holders(
        &self,
        key: SumKey,
        digest: Digest,
    ) -> impl Iterator<Item = AggregatorIndex> {
        let holders = self.iterate_valid_copies(key, digest).map(|copy| copy.holder);
        holders.filter(move |&index| self[index].is_copy_readable(key))
    }

    pub(super) fn iterate_counted_holders(
        &self,
        key: SumKey,
        digest: Digest,
    ) -> impl Iterator<Item = AggregatorIndex> + Clone {
        let holders = self.iterate_valid_copies(key, digest).map(|copy| copy.holder);
        holders.filter(move |&index| self[index].is_copy_counted(key))
    }

    fn iterate_counted_specs(&self, key: SumKey, digest: Digest) -> impl Iterator<Item = &NodeSpec> {
        self.iterate_counted_holders(key, digest).map(|index| &self[index].spec)
    }

    pub(super) fn is_replicated(&self, key: SumKey, digest: Digest) -> bool {
        has_independent_pair(self.iterate_counted_specs(key, digest))
    }

    /// Returns how many failure domains have a copy that counts, up to `MAX_COPY_COUNT`.
    pub(super) fn count_copy_domains(&self, key: SumKey, digest: Digest) -> usize {
        count_failure_domains(self.iterate_counted_specs(key, digest), MAX_COPY_COUNT)
    }

    /// Returns the first holder whose copy counts in each failure domain.
    pub(super) fn list_independent_holders(&self, key: SumKey, digest: Digest) -> Vec<AggregatorIndex> {
        let mut holders = Vec::from_iter(self.iterate_counted_holders(key, digest));
        holders.sort_by_key(|&index| get_failure_domain(&self[index].spec));
        holders.dedup_by_key(|index| get_failure_domain(&self[*index].spec));
        holders
    }

    /// Returns whether a copy on `destination` would count, as the first in its failure domain.
    pub(super) fn is_in_new_domain(&self, destination: AggregatorIndex, key: SumKey, digest: Digest) -> bool {
        !self[destination].is_deletion_pending(key)
            && self.iterate_counted_specs(key, digest).all(|holder| are_independent(holder, &self[destination].spec))
    }

    /// Returns whether two failure domains have a working aggregator. Otherwise no sum can be accepted.
    pub(super) fn can_replicate(&self) -> bool {
        let working = self.iterate_entries().filter(|(_, entry)| entry.can_store());
        has_independent_pair(working.map(|(_, entry)| &entry.spec))
    }

    /// Returns the aggregators that can store, in index order.
    pub(super) fn build_ring(&self) -> Vec<AggregatorIndex> {
        self.iterate_entries().filter(|(_, entry)| entry.can_store()).map(|(index, _)| index).collect()
    }

    /// Returns the first candidate from a start that depends on `slice`. The starts of one source are among its next
    /// `REPLICA_FANOUT` aggregators in other failure domains, which keeps the number of pairs that share a slice low.
    pub(super) fn choose_destination(
        &self,
        ring: &[AggregatorIndex],
        source: AggregatorIndex,
        slice: SliceIndex,
        attempt: usize,
        is_candidate: impl Fn(AggregatorIndex) -> bool,
    ) -> Option<AggregatorIndex> {
        let holder = &self[source];
        let is_remote = |index: &AggregatorIndex| are_independent(&self[*index].spec, &holder.spec);
        let (before, after) = ring.split_at(ring.partition_point(|&index| index < source));
        // A copy that is about to be given up does not constrain the failure domain.
        let successors =
            after.iter().chain(before).copied().filter(|index| !holder.are_copies_counted() || is_remote(index));
        // Neighbors in one failure domain have the same successors, and start at different ones.
        let offset = before.iter().rev().take_while(|index| !is_remote(index)).count();
        let rank = holder.slices.binary_search(&slice).unwrap_or(slice.0 as usize);
        let successor_count = successors.clone().take(offset + REPLICA_FANOUT).count();
        let start = (offset + (rank + attempt) % REPLICA_FANOUT).checked_rem(successor_count)?;
        successors.clone().skip(start).chain(successors.take(start)).find(|&index| is_candidate(index))
    }
}
