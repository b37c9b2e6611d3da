//! Whether a sum has enough copies, and which aggregator gets the next one.

use super::aggregators::{Aggregator, AggregatorIndex, Aggregators};
use crate::chain::SumKey;
use crate::digest::Digest;
use crate::failure_domain::{are_independent, has_independent_pair};
use crate::ids::SliceIndex;
use crate::protocol::assignment::Replica;
use crate::settings::NodeSpec;

/// An aggregator's replicas spread over this many others.
const REPLICA_FANOUT: usize = 8;

impl Aggregators {
    /// Returns the holders whose copies count: those that are up, are not draining and have a working disk.
    fn iterate_counted_holders(&self, key: SumKey, digest: Digest) -> impl Iterator<Item = &NodeSpec> {
        let holders = self.iterate_valid_copies(key, digest).map(|copy| &self[copy.holder]);
        holders.filter(|holder| holder.can_store()).map(|holder| &holder.spec)
    }

    pub(super) fn is_replicated(&self, key: SumKey, digest: Digest) -> bool {
        has_independent_pair(self.iterate_counted_holders(key, digest))
    }

    /// Returns whether a copy on `destination` would be the first that counts in its failure domain.
    pub(super) fn is_in_new_domain(&self, destination: AggregatorIndex, key: SumKey, digest: Digest) -> bool {
        self.iterate_counted_holders(key, digest).all(|holder| are_independent(holder, &self[destination].spec))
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

    /// Chooses among the aggregators that follow `source`, so that every aggregator receives about as many replicas
    /// as it sends.
    pub(super) fn choose_destination(
        &self,
        ring: &[AggregatorIndex],
        source: AggregatorIndex,
        slice: SliceIndex,
        preferred: Option<AggregatorIndex>,
        attempt: usize,
        is_candidate: impl Fn(AggregatorIndex) -> bool,
    ) -> Option<AggregatorIndex> {
        let holder = &self[source];
        let (before, after) = ring.split_at(ring.partition_point(|&index| index < source));
        // Neighbors in one failure domain have the same successors, and start at different ones.
        let offset =
            before.iter().rev().take_while(|&&index| !are_independent(&self[index].spec, &holder.spec)).count();
        preferred.filter(|&index| is_candidate(index)).or_else(|| {
            let successors = after.iter().chain(before).copied().filter(|&index| is_candidate(index));
            let candidates: Vec<_> = successors.take(offset + REPLICA_FANOUT).collect();
            let rank = holder.slices.binary_search(&slice).unwrap_or(slice.0 as usize);
            let index = (offset + (rank + attempt) % REPLICA_FANOUT).checked_rem(candidates.len())?;
            Some(candidates[index])
        })
    }

    /// Returns the first destination that a copy order would name now for each slice of `owner`.
    pub(super) fn predict_replicas(&self, owner: &Aggregator) -> Vec<Replica> {
        let ring = self.build_ring();
        let predict_replica = |&slice: &SliceIndex| {
            let source = self.owners[slice.0 as usize]?;
            let is_candidate = |index| index != source && are_independent(&self[index].spec, &owner.spec);
            let spec = &self[self.choose_destination(&ring, source, slice, None, 0, is_candidate)?].spec;
            Some(Replica { slice, node: spec.name.clone(), address: spec.private_address.clone() })
        };
        owner.slices.iter().filter_map(predict_replica).collect()
    }
}
