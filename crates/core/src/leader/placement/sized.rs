//! Places each slice of a publish with frozen tensors by its own size, if the disks are too small for `Shares`, which
//! charges every slice like a frozen one.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::Shares;
use crate::failure_domain::are_independent;
use crate::ids::SliceIndex;
use crate::leader::aggregators::{Aggregator, AggregatorIndex, Aggregators};

/// Each slice's owner and replica.
type Placement = Vec<[AggregatorIndex; 2]>;

#[derive(Clone)]
struct Capacity {
    index: AggregatorIndex,
    /// The slices of which it has a sum already. That keeps its space until the round ends, whatever the plan.
    held_slices: BTreeSet<usize>,
    free_bytes: u64,
    free_slice_count: usize,
}

fn list_held_slices(aggregator: &Aggregator) -> BTreeSet<usize> {
    let live_round = aggregator.progress.as_ref().map(|progress| progress.round);
    let keys = aggregator.sums.iter().rev().take_while(|key| Some(key.name.round) == live_round);
    keys.map(|key| key.slice.0 as usize).collect()
}

pub(in crate::leader) struct SizedPlanner<'a> {
    aggregators: &'a Aggregators,
    slice_bytes: &'a [u64],
    capacities: Vec<Capacity>,
}

impl<'a> SizedPlanner<'a> {
    /// Returns `None` unless the round has frozen slices, and no shares fit on the aggregators of `shares`.
    pub fn new(aggregators: &'a Aggregators, shares: &'a Shares) -> Option<Self> {
        let slice_bytes = shares.costs.uneven_slice_bytes.as_deref()?;
        let capacities = shares.entries.iter().map(|share| {
            let aggregator = &aggregators[share.index];
            let held_slices = list_held_slices(aggregator);
            let held_bytes = held_slices.iter().filter_map(|&slice| slice_bytes.get(slice)).sum();
            Capacity {
                index: share.index,
                held_slices,
                free_bytes: share.free_bytes.saturating_sub(held_bytes),
                free_slice_count: aggregator.get_slice_limit(shares.costs.round_size),
            }
        });
        (!shares.can_hold_slices(slice_bytes.len())).then(|| Self {
            aggregators,
            slice_bytes,
            capacities: capacities.collect(),
        })
    }

    pub fn can_hold_slices(&self) -> bool {
        self.place_slices(|_| [None, None]).is_some()
    }

    /// Keeps the working owners and their replicas if they fit, or else the owners. Once the owners are those of the
    /// result, the second attempt repeats the third, so slices move only once.
    pub fn plan_placement(&self) -> Option<Placement> {
        let Aggregators { owners, replica_plan, .. } = self.aggregators;
        let get_owner = |slice: usize| owners[slice].filter(|&owner| self.aggregators[owner].can_own());
        let get_replica = |slice: usize| {
            let replica = replica_plan.get_destination(SliceIndex(slice as u32));
            replica.filter(|&replica| self.aggregators[replica].can_own())
        };
        // The replica of a lost owner may already have the slice.
        self.place_slices(|slice| {
            get_owner(slice).map_or([get_replica(slice), None], |owner| [Some(owner), get_replica(slice)])
        })
        .or_else(|| self.place_slices(|slice| [get_owner(slice), None]))
        .or_else(|| self.place_slices(|_| [None, None]))
    }

    /// Gives each copy without a required holder to a disk that has it, or else to the one with the most free space,
    /// largest slice first.
    fn place_slices(&self, get_required: impl Fn(usize) -> [Option<AggregatorIndex>; 2]) -> Option<Placement> {
        let (aggregators, mut capacities) = (self.aggregators, self.capacities.clone());
        let mut slices = Vec::from_iter(0..self.slice_bytes.len());
        slices.sort_by_key(|&slice| Reverse(self.slice_bytes[slice]));
        let mut placement = vec![None; slices.len()];
        for slice in slices {
            let mut take_space = |required: Option<AggregatorIndex>, owner: Option<AggregatorIndex>| {
                let count_needed_bytes = |capacity: &Capacity| {
                    if capacity.held_slices.contains(&slice) { 0 } else { self.slice_bytes[slice] }
                };
                let is_suitable = |capacity: &&mut Capacity| {
                    let aggregator = &aggregators[capacity.index];
                    required.is_none_or(|required| required == capacity.index)
                        && capacity.free_bytes >= count_needed_bytes(capacity)
                        && capacity.free_slice_count > 0
                        && owner.map_or(!aggregator.is_excluded(), |owner| {
                            are_independent(&aggregators[owner].spec, &aggregator.spec)
                        })
                };
                let get_rank = |capacity: &&mut Capacity| {
                    (!aggregators[capacity.index].is_excluded(), count_needed_bytes(capacity) == 0, capacity.free_bytes)
                };
                let capacity = capacities.iter_mut().filter(is_suitable).max_by_key(get_rank)?;
                capacity.free_bytes -= count_needed_bytes(capacity);
                capacity.free_slice_count -= 1;
                Some(capacity.index)
            };
            let [owner, replica] = get_required(slice);
            let owner = take_space(owner, None)?;
            placement[slice] = Some([owner, take_space(replica, Some(owner))?]);
        }
        placement.into_iter().collect()
    }
}
