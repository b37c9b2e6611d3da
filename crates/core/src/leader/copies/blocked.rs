//! Turns the repairs that fit on no disk into a `Demand`.

use std::collections::BTreeMap;

use super::{CopyCounts, Demand, IDLE_REPAIR_LIMIT, Usage};
use crate::leader::aggregators::{AggregatorIndex, Aggregators};

#[derive(Default)]
struct Disk {
    /// Its free space without its surplus copies, without all redundant ones, and without any.
    surplus_free_bytes: u64,
    redundant_free_bytes: u64,
    max_free_bytes: u64,
    /// The blocked repairs that it is to receive, and the largest reserve that one of them leaves.
    repair_bytes: u64,
    repair_count: usize,
    reserved_bytes: u64,
}

pub(super) struct BlockedRepairs {
    disks: BTreeMap<AggregatorIndex, Disk>,
    /// The least space that one of them leaves free on its destination.
    min_reserved_bytes: u64,
}

impl BlockedRepairs {
    pub fn new(aggregators: &Aggregators, counts: &CopyCounts) -> Self {
        let describe_disk = |index: AggregatorIndex| {
            let free_bytes = aggregators[index].get_free_bytes().unwrap_or(0);
            let [surplus_free_bytes, redundant_free_bytes, max_free_bytes] =
                [Usage::Surplus, Usage::Redundant, Usage::Stored]
                    .map(|usage| free_bytes.saturating_add(counts.count_bytes(usage, index)));
            (index, Disk { surplus_free_bytes, redundant_free_bytes, max_free_bytes, ..Disk::default() })
        };
        Self { disks: aggregators.build_ring().into_iter().map(describe_disk).collect(), min_reserved_bytes: u64::MAX }
    }

    /// Gives a repair to the candidate with the most space after deletions. Each has the space that it must keep free,
    /// which is at least `reserved_bytes`. If all disks together lack the space, moves would only go back and forth.
    pub fn add_repair(&mut self, candidates: &[(AggregatorIndex, u64)], file_bytes: u64, reserved_bytes: u64) {
        let spare_sizes = self.disks.values().map(|disk| disk.surplus_free_bytes.saturating_sub(reserved_bytes));
        let can_move = spare_sizes.fold(0, u64::saturating_add) >= file_bytes;
        let assess_disk = |&(index, reserved_bytes): &(AggregatorIndex, u64)| {
            let disk = &self.disks[&index];
            let needed_bytes = reserved_bytes + disk.repair_bytes + file_bytes;
            let max_bytes = if can_move { disk.max_free_bytes } else { disk.redundant_free_bytes };
            (disk.repair_count < IDLE_REPAIR_LIMIT && needed_bytes <= max_bytes)
                .then(|| (i128::from(disk.redundant_free_bytes) - i128::from(needed_bytes), index, reserved_bytes))
        };
        if let Some((_, index, own_reserved_bytes)) = candidates.iter().filter_map(assess_disk).max() {
            self.min_reserved_bytes = self.min_reserved_bytes.min(reserved_bytes);
            let disk = self.disks.entry(index).or_default();
            (disk.repair_bytes, disk.repair_count) = (disk.repair_bytes + file_bytes, disk.repair_count + 1);
            disk.reserved_bytes = disk.reserved_bytes.max(own_reserved_bytes);
        }
    }

    /// Returns the demand, unless it is empty, and the space that its moves leave on their destinations.
    pub fn into_demand(self) -> Option<(Demand, u64)> {
        let chosen = self.disks.into_iter().filter(|(_, disk)| disk.repair_count > 0);
        let demand = Demand::from_iter(chosen.map(|(index, disk)| (index, disk.reserved_bytes + disk.repair_bytes)));
        (!demand.is_empty()).then_some((demand, self.min_reserved_bytes))
    }
}
