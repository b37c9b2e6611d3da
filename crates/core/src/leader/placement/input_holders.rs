//! Returns slices to the holders of a step's inputs, because any other owner needs disk space for a copy of those.

use std::collections::{BTreeSet, VecDeque};

use super::{Moves, Shares};
use crate::ids::SliceIndex;
use crate::leader::aggregators::{Aggregator, Aggregators};
use crate::leader::capacity::SliceCosts;
use crate::sum_name::SumKey;

/// A slice, with the positions in `Shares::entries` of its owner and of its next owner.
type Handover = (SliceIndex, usize, usize);

struct Planner {
    shares: Shares,
    /// By position.
    owned_slices: Vec<BTreeSet<SliceIndex>>,
    /// By slice, the positions of the aggregators that have all its inputs.
    holders: Vec<Vec<usize>>,
}

impl Planner {
    /// Returns a chain of moves to holders. It starts with a slice whose inputs `start` lacks, and ends at `start` or at an
    /// aggregator that is then no busier than `start` was. So the balancing of the shares does not undo it.
    fn find_chain(&self, start: usize) -> Option<Vec<Handover>> {
        let entries = &self.shares.entries;
        let is_end = |position: usize| {
            position == start
                || entries[position].get_duration(1) <= entries[start].get_duration(0)
                    && self.shares.count_replica_slots(position, 1).is_some()
        };
        let (mut arrivals, mut queue) = (vec![None::<Handover>; entries.len()], VecDeque::from([start]));
        while let Some(owner) = queue.pop_front() {
            for &slice in &self.owned_slices[owner] {
                let holders = &self.holders[slice.0 as usize];
                for &holder in holders.iter().filter(|_| owner != start || !holders.contains(&start)) {
                    if arrivals[holder].is_some() {
                        continue;
                    }
                    arrivals[holder] = Some((slice, owner, holder));
                    if is_end(holder) {
                        let find_previous = |&(_, source, _): &Handover| arrivals[source].filter(|_| source != start);
                        return Some(std::iter::successors(arrivals[holder], find_previous).collect());
                    }
                    queue.push_back(holder);
                }
            }
        }
        None
    }
}

/// Each chain gives one more slice an owner that holds its inputs, so repeated plans end.
pub(super) fn plan_moves_to_holders(aggregators: &Aggregators, costs: SliceCosts) -> Moves {
    let Some(inputs) = costs.step_inputs.clone() else { return Moves::new() };
    let shares = Shares::new(aggregators, costs, Aggregator::can_own);
    let indexes = Vec::from_iter(shares.entries.iter().map(|share| share.index));
    let list_holders = |slice: SliceIndex| {
        let iterate_keys = || inputs.iterate_names().map(move |name| SumKey { name, slice });
        let holders = aggregators.iterate_copies(SumKey { name: inputs.name, slice }).map(|copy| copy.holder);
        let complete = holders.filter(|&holder| iterate_keys().all(|key| aggregators[holder].sums.contains(&key)));
        complete.filter_map(|holder| indexes.binary_search(&holder).ok()).collect()
    };
    let mut planner = Planner {
        shares,
        owned_slices: indexes.iter().map(|&index| aggregators[index].slices.iter().copied().collect()).collect(),
        holders: (0..aggregators.owners.len() as u32).map(SliceIndex).map(list_holders).collect(),
    };
    for start in 0..indexes.len() {
        while let Some(chain) = planner.find_chain(start) {
            for (slice, source, recipient) in chain.into_iter().rev() {
                planner.owned_slices[source].remove(&slice);
                planner.owned_slices[recipient].insert(slice);
                planner.shares.move_slice(source, recipient);
            }
        }
    }
    let owners = planner.owned_slices.into_iter().zip(indexes);
    let owners = owners.flat_map(|(slices, index)| slices.into_iter().map(move |slice| (slice, index)));
    owners.filter(|&(slice, index)| aggregators.owners[slice.0 as usize] != Some(index)).collect()
}
