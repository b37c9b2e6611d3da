//! Deletes the files that aggregators have quarantined, once they are replaced. If no round can open otherwise, one copy that
//! has just been verified is enough, because the disks may have no space for the repair.

use crate::cluster::{Acceptance, ClusterState};
use crate::failure_domain::has_independent_pair;
use crate::ids::RoundId;
use crate::leader::aggregators::{Aggregator, AggregatorIndex};
use crate::leader::cold::compute_fingerprint;
use crate::leader::copies::{count_expected_copies, find_kept_digest};
use crate::leader::{Leader, ProposalId};
use crate::settings::MIN_COPY_COUNT;
use crate::sum_name::SumKey;

impl Leader {
    fn is_opening_refused(&self) -> bool {
        self.live.is_none() && self.surplus.refusal.get_value(self.clock.get_now()).is_some()
    }

    /// Returns a round whose quarantined files would otherwise wait for a further copy, which may not fit.
    pub(super) fn find_quarantined_round(&self, state: &ClusterState) -> Option<RoundId> {
        let keys = self.aggregators.iterate_entries().filter(|(_, entry)| entry.is_up()).flat_map(|(_, entry)| {
            entry.cold.quarantined_keys.iter().filter(|key| entry.replaced_sums.binary_search(key).is_err())
        });
        let has_third_copies = count_expected_copies(state, &self.aggregators, Aggregator::can_store) > MIN_COPY_COUNT;
        let is_replaceable = |key: &&SumKey| {
            // The copies of a cold round's slice are unknown until it is listed.
            let domain_count = find_kept_digest(state, **key).map(|it| self.aggregators.count_copy_domains(**key, it));
            match domain_count.or(self.replication.third_copies.counts.get_domain_count(key.name.round)) {
                Some(MIN_COPY_COUNT) => has_third_copies,
                Some(1) => self.is_opening_refused(),
                _ => false,
            }
        };
        keys.filter(is_replaceable).map(|key| key.name.round).min()
    }

    /// Returns whether the quarantined file of `key` on `keeper` cannot be the last copy of a sum that the log counts on.
    fn is_sum_replaced(&self, state: &ClusterState, keeper: &Aggregator, key: SumKey) -> bool {
        let aggregators = &self.aggregators;
        // Its sites still have their updates, and the round may need the space to compute it again.
        let is_unaccepted = state.get_live_round().is_some_and(|round| {
            round.shape.round == key.name.round
                && round.acceptance.iter().flat_map(Acceptance::iterate_names).all(|name| name != key.name)
                && !self.proposals_in_flight.contains(&ProposalId::Accept)
        });
        // Two copies that remain of three must be read first, because neither was the source of a replacement.
        let expected_count = match state.get_live_round() {
            Some(round) if round.shape.round == key.name.round => MIN_COPY_COUNT,
            _ if keeper.sums.contains(&key) => MIN_COPY_COUNT,
            _ => count_expected_copies(state, aggregators, Aggregator::can_store),
        };
        let is_repair_ordered =
            || aggregators.iterate_entries().any(|(_, entry)| entry.copies.iter().any(|order| order.sum.key == key));
        let is_complete = |digest| {
            let holders = aggregators.iterate_counted_holders(key, digest).map(|index| &aggregators[index]);
            let verified = holders.filter(|holder| self.has_verified_round(holder, key.name.round));
            aggregators.count_copy_domains(key, digest) >= expected_count
                || has_independent_pair(verified.clone().map(|holder| &holder.spec))
                || self.is_opening_refused() && verified.count() > 0 && !is_repair_ordered()
        };
        let is_intact = |holder: &Aggregator| holder.is_copy_counted(key) && !holder.is_verifying();
        is_unaccepted
            || aggregators.iterate_copies(key).any(|it| is_intact(&aggregators[it.holder]) && is_complete(it.digest))
    }

    /// A cold round may be listed for only one tick, so an order lasts until the file is gone, or until an event that can
    /// cost another copy.
    pub(super) fn order_quarantine_deletion(&mut self, state: &ClusterState) {
        let fingerprint = compute_fingerprint(&self.aggregators);
        let are_orders_valid = std::mem::replace(&mut self.surplus.fingerprint, fingerprint) == fingerprint;
        let list_keys = |(index, entry): (AggregatorIndex, &Aggregator)| {
            let is_deletable = |&key: &SumKey| {
                let is_ordered = are_orders_valid && entry.replaced_sums.binary_search(&key).is_ok();
                entry.is_up() && (is_ordered || self.is_sum_replaced(state, entry, key))
            };
            (index, Vec::from_iter(entry.cold.quarantined_keys.iter().copied().filter(is_deletable)))
        };
        for (index, keys) in Vec::from_iter(self.aggregators.iterate_entries().map(list_keys)) {
            self.aggregators[index].set_replaced_sums(keys);
        }
    }
}
