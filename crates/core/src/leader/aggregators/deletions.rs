//! Orders to delete copies.
//!
//! An assignment that is sent cannot be recalled, and an aggregator may apply it much later. So a copy counts for nothing
//! from its order until a report follows an assignment without that order. That report lacks the copy, or confirms it.

use std::collections::BTreeMap;

use super::{Aggregator, AggregatorIndex, Aggregators};
use crate::ids::Version;
use crate::sum_name::SumKey;

#[derive(Default)]
pub(in crate::leader) struct Deletions {
    /// As in `Assignment`, in ascending order.
    pub surplus_sums: Vec<SumKey>,
    /// The orders that have left `surplus_sums`, each with the serial of the first assignment without it.
    withdrawn_serials: BTreeMap<SumKey, u64>,
    /// From the last report.
    applied_serial: Option<u64>,
    /// A release before 0.8.0 reports no serial. No assignment above this version has a withdrawn order.
    withdrawn_version: Option<Version>,
}

impl Aggregator {
    pub fn is_deletion_pending(&self, key: SumKey) -> bool {
        self.deletions.surplus_sums.binary_search(&key).is_ok() || self.deletions.withdrawn_serials.contains_key(&key)
    }
}

impl Aggregators {
    /// Returns how many assignments of this leader precede that with `serial`, or a huge number for another leader's.
    fn get_serial_offset(&self, serial: u64) -> u64 {
        serial.wrapping_sub(self.seed | 1)
    }

    /// Returns whether an order of an earlier leader may be on its way to `aggregator`.
    pub fn may_follow_earlier_leader(&self, aggregator: &Aggregator) -> bool {
        let is_foreign = |serial| self.get_serial_offset(serial) > self.get_serial_offset(aggregator.serial);
        aggregator.deletions.applied_serial.is_some_and(is_foreign)
    }

    pub fn set_surplus_sums(&mut self, index: AggregatorIndex, mut keys: Vec<SumKey>) {
        keys.sort_unstable();
        let entry = &mut self.entries[index.0];
        if entry.deletions.surplus_sums == keys {
            return;
        }
        entry.deletions.withdrawn_version = None;
        let Deletions { surplus_sums, withdrawn_serials, .. } = &mut entry.deletions;
        let withdrawn = surplus_sums.iter().filter(|key| keys.binary_search(key).is_err());
        withdrawn_serials.extend(withdrawn.map(|&key| (key, entry.serial.wrapping_add(2))));
        self.changed_keys.extend(&keys);
        (*surplus_sums, entry.is_assignment_changed, self.is_inventory_changed) = (keys, true, true);
    }

    /// Sends a later version to the aggregators that can confirm a withdrawal only by that. Returns whether the log needs one.
    pub fn request_confirmations(&mut self, version: Version) -> bool {
        let mut needs_version = false;
        for (_, entry) in
            self.iterate_entries_mut().filter(|(_, it)| it.is_up() && it.deletions.applied_serial.is_none())
        {
            if entry.deletions.withdrawn_serials.keys().any(|key| entry.sums.contains(key)) {
                let is_later = *entry.deletions.withdrawn_version.get_or_insert(version) < version;
                (entry.is_assignment_changed, needs_version) =
                    (entry.is_assignment_changed || is_later, needs_version || !is_later);
            }
        }
        needs_version
    }

    /// Call it after the sums of the report with `applied_serial` are applied.
    pub(super) fn confirm_deletions(&mut self, index: AggregatorIndex, applied_serial: Option<u64>) {
        let was_foreign = self.may_follow_earlier_leader(&self[index]);
        self[index].deletions.applied_serial = applied_serial;
        let is_foreign = self.may_follow_earlier_leader(&self[index]);
        let mut withdrawn_serials = std::mem::take(&mut self[index].deletions.withdrawn_serials);
        let is_confirmed = |key: &SumKey, &mut serial: &mut u64| match applied_serial {
            Some(applied) => !is_foreign && self.get_serial_offset(serial) <= self.get_serial_offset(applied),
            None => {
                let Aggregator { sums, deletions, applied_version, .. } = &self[index];
                !sums.contains(key) || deletions.withdrawn_version.is_some_and(|version| version < *applied_version)
            }
        };
        let keys = Vec::from_iter(withdrawn_serials.extract_if(.., is_confirmed).map(|(key, _)| key));
        self[index].deletions.withdrawn_serials = withdrawn_serials;
        self.is_inventory_changed |= !keys.is_empty() || was_foreign != is_foreign;
        self.changed_keys.extend(keys);
    }
}
