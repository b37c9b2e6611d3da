//! Before the cluster gives up an aggregator's copies, the other aggregators read theirs.
//!
//! An unverified copy delays repairs, so that a restart copies nothing, but it never justifies giving up another copy.

use super::{Aggregator, AggregatorIndex, Aggregators};
use crate::leader::explain::format_list;

/// For how long after its end a verification still permits the removal that requested it.
const VERIFICATION_VALIDITY_MS: u64 = 10 * 60 * 1000;

impl Aggregator {
    pub fn is_verifying(&self) -> bool {
        let is_requested =
            self.verification_id != 0 && self.cold.verification_id.is_some_and(|id| id != self.verification_id);
        self.are_copies_readable() && (is_requested || self.cold.unverified_round_count > 0)
    }
}

impl Aggregators {
    /// Makes every aggregator other than `leaving` verify its sums.
    pub fn request_verification(&mut self, leaving: Option<AggregatorIndex>) {
        let first_id = self.seed | 1;
        for index in Vec::from_iter(self.iterate_entries().map(|(index, _)| index).filter(|&it| Some(it) != leaving)) {
            // The verified sums must stay.
            self.set_surplus_sums(index, Vec::new());
            let entry = &mut self[index];
            // IDs are odd, and each leader starts at a random one.
            entry.verification_id =
                if entry.verification_id == 0 { first_id } else { entry.verification_id.wrapping_add(2) };
            entry.is_assignment_changed = true;
        }
        self.is_inventory_changed = true;
    }

    /// Requests a verification, unless an earlier attempt to remove `leaving` has requested one that is still valid.
    pub fn prepare_removal(&mut self, leaving: AggregatorIndex, now: u64) {
        if now >= self[leaving].removal_expires_at {
            self[leaving].removal_expires_at = now + VERIFICATION_VALIDITY_MS;
            self.request_verification(Some(leaving));
        }
    }

    pub fn cancel_removal(&mut self, leaving: AggregatorIndex) {
        self[leaving].removal_expires_at = 0;
    }

    /// Keeps a verification from expiring while it runs.
    pub fn extend_verifications(&mut self, now: u64) {
        if self.count_matching(Aggregator::is_verifying) > 0 {
            for (_, entry) in self.iterate_entries_mut().filter(|(_, entry)| now < entry.removal_expires_at) {
                entry.removal_expires_at = now + VERIFICATION_VALIDITY_MS;
            }
        }
    }

    /// Describes the aggregators, other than `excluded`, that may report damaged copies.
    pub fn describe_unverified_copies(&self, excluded: Option<AggregatorIndex>) -> Option<String> {
        let verifying =
            self.iterate_entries().filter(|&(index, entry)| Some(index) != excluded && entry.is_verifying());
        let list = format_list(
            verifying
                .map(|(_, entry)| format!("{} ({} rounds left)", entry.spec.name, entry.cold.unverified_round_count)),
        )?;
        Some(format!("copies are still being verified on {list}; replace no disk until `status` is healthy"))
    }
}
