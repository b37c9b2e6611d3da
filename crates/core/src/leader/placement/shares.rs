//! How many slices each aggregator owns and replicates: in proportion to its speed, up to a limit, as far as disks and memory allow.

use std::collections::BTreeMap;

use crate::failure_domain::get_failure_domain;
use crate::leader::aggregators::{Aggregator, AggregatorIndex, Aggregators};
use crate::leader::capacity::SliceCosts;

/// Unless disk space forces it, no aggregator owns more than this many times the even share of the working ones.
const MAX_SHARE_FACTOR: f64 = 1.5;
/// A slower aggregator does not count as working, so that the limit never keeps slices on it. One of two with this speed
/// leaves the other exactly the limit.
const MIN_WORKING_SPEED: f64 = 2.0 / MAX_SHARE_FACTOR - 1.0;
/// The duration of each slice beyond the limit. It exceeds that of all slices at any speed.
const EXCESS_DURATION: f64 = 1e8;

#[derive(Clone)]
pub(in crate::leader) struct Share {
    pub index: AggregatorIndex,
    pub domain_index: usize,
    pub owned_count: usize,
    pub speed: f64,
    can_own: bool,
    pub free_bytes: u64,
    /// `free_bytes`, in the terms of `SliceCosts::compute_charge_limit`.
    available_bytes: u64,
    /// Each slice beyond this count also needs `SliceCosts::input_bytes`.
    held_input_count: usize,
    slice_limit: usize,
    /// The limit of `MAX_SHARE_FACTOR`.
    max_owned_count: usize,
}

impl Share {
    /// Returns the relative time to fold its slices and `added_count` more.
    pub fn get_duration(&self, added_count: usize) -> f64 {
        self.compute_duration(self.owned_count + added_count)
    }

    fn compute_duration(&self, slice_count: usize) -> f64 {
        slice_count as f64 / self.speed + slice_count.saturating_sub(self.max_owned_count) as f64 * EXCESS_DURATION
    }
}

#[derive(Clone)]
pub(in crate::leader) struct Shares {
    /// In the order of the aggregators' indexes.
    pub entries: Vec<Share>,
    domain_count: usize,
    total_slice_count: usize,
    pub costs: SliceCosts,
}

/// Returns the position below `count` with the lowest cost. A position without a cost is not eligible.
pub(super) fn find_minimum(count: usize, get_cost: impl Fn(usize) -> Option<f64>) -> Option<usize> {
    let costs = (0..count).filter_map(|position| Some((position, get_cost(position)?)));
    costs.min_by(|left, right| left.1.total_cmp(&right.1)).map(|(position, _)| position)
}

impl Shares {
    /// Returns the current shares of the aggregators for which `is_included` holds.
    pub fn new(aggregators: &Aggregators, costs: SliceCosts, is_included: impl Fn(&Aggregator) -> bool) -> Self {
        let mut domain_indexes = BTreeMap::new();
        let mut entries = Vec::new();
        for (index, aggregator) in aggregators.iterate_entries().filter(|(_, entry)| is_included(entry)) {
            let domain_count = domain_indexes.len();
            entries.push(Share {
                index,
                domain_index: *domain_indexes.entry(get_failure_domain(&aggregator.spec)).or_insert(domain_count),
                owned_count: aggregator.slices.len(),
                speed: aggregator.speed,
                can_own: !aggregator.is_excluded(),
                free_bytes: aggregator.get_available_bytes(),
                available_bytes: costs.compute_charge_limit(aggregator.get_available_bytes()),
                held_input_count: costs.list_held_inputs(aggregator).map_or(usize::MAX, |slices| slices.len()),
                slice_limit: aggregator.get_slice_limit(costs.round_size),
                max_owned_count: usize::MAX,
            });
        }
        let total_slice_count = aggregators.owners.len();
        let mut shares = Self { entries, domain_count: domain_indexes.len(), total_slice_count, costs };
        shares.set_speeds(|index| aggregators[index].speed);
        shares
    }

    pub fn set_speeds(&mut self, get_speed: impl Fn(AggregatorIndex) -> f64) {
        self.entries.iter_mut().for_each(|share| share.speed = get_speed(share.index));
        let working = self.entries.iter().filter(|share| share.can_own && share.speed >= MIN_WORKING_SPEED);
        let even_count = self.total_slice_count as f64 / working.count().max(1) as f64;
        let max_count = (MAX_SHARE_FACTOR * even_count).max(even_count.ceil()) as usize;
        self.entries.iter_mut().for_each(|share| share.max_owned_count = max_count);
    }

    pub fn is_below_limit(&self, position: usize) -> bool {
        self.entries[position].owned_count < self.entries[position].max_owned_count
    }

    pub fn is_above_limit(&self, position: usize) -> bool {
        self.entries[position].owned_count > self.entries[position].max_owned_count
    }

    /// Returns the source and the recipient of the move that evens out the durations most, if one does.
    fn find_balancing_move(&self) -> Option<(usize, usize)> {
        let (source, recipient) = (self.find_source(|_| true)?, self.find_recipient(|_| true)?);
        (self.entries[recipient].get_duration(1) < self.entries[source].get_duration(0)).then_some((source, recipient))
    }

    pub fn is_uneven(&self) -> bool {
        self.find_balancing_move().is_some()
    }

    pub fn set_free_bytes(&mut self, get_bytes: impl Fn(AggregatorIndex) -> u64) {
        for share in &mut self.entries {
            share.free_bytes = get_bytes(share.index);
            share.available_bytes = self.costs.compute_charge_limit(share.free_bytes);
        }
    }

    pub fn count_slices(&self) -> usize {
        self.entries.iter().map(|share| share.owned_count).sum()
    }

    /// Returns how many replicas fit on an aggregator beside its slices and `added_count` more, if those fit.
    pub fn count_replica_slots(&self, position: usize, added_count: usize) -> Option<usize> {
        let share = &self.entries[position];
        let owned_count = share.owned_count + added_count;
        let input_bytes = owned_count.saturating_sub(share.held_input_count) as u64 * self.costs.input_bytes;
        let spare_bytes =
            share.available_bytes.checked_sub(owned_count as u64 * self.costs.owner_bytes + input_bytes)?;
        let spare_count = share.slice_limit.checked_sub(owned_count)?.min(u32::MAX as usize);
        (share.can_own || added_count == 0)
            .then(|| (spare_bytes / self.costs.replica_bytes).min(spare_count as u64) as usize)
    }

    fn sum_by_domain(&self, get_count: impl Fn(usize) -> usize) -> Vec<usize> {
        let mut sums = vec![0; self.domain_count];
        for (position, share) in self.entries.iter().enumerate() {
            sums[share.domain_index] += get_count(position);
        }
        sums
    }

    /// Returns for how many slices each failure domain can hold a copy, the owned ones included.
    fn list_domain_capacities(&self) -> Vec<usize> {
        self.sum_by_domain(|position| {
            self.entries[position].owned_count + self.count_replica_slots(position, 0).unwrap_or(0)
        })
    }

    /// Returns whether every slice fits on its owner's disk and on one in another failure domain.
    pub fn has_disk_space(&self) -> bool {
        let slice_count = self.count_slices();
        let copy_count: usize = self.list_domain_capacities().into_iter().map(|count| count.min(slice_count)).sum();
        copy_count >= 2 * slice_count
            && (0..self.entries.len()).all(|position| self.count_replica_slots(position, 0).is_some())
    }

    fn find_recipient(&self, is_eligible: impl Fn(usize) -> bool) -> Option<usize> {
        find_minimum(self.entries.len(), |position| {
            self.count_replica_slots(position, 1)?;
            is_eligible(position).then(|| self.entries[position].get_duration(1))
        })
    }

    fn find_source(&self, is_eligible: impl Fn(&Share) -> bool) -> Option<usize> {
        find_minimum(self.entries.len(), |position| {
            let share = &self.entries[position];
            (share.owned_count > 0 && is_eligible(share)).then(|| -share.get_duration(0))
        })
    }

    /// Gives `recipient` a slice of `owner`, which need not have a share.
    pub fn take_slice(&mut self, owner: Option<AggregatorIndex>, recipient: usize, has_inputs: bool) {
        if let Ok(source) = self.entries.binary_search_by_key(&owner, |share| Some(share.index)) {
            self.entries[source].owned_count -= 1;
        }
        let share = &mut self.entries[recipient];
        share.owned_count += 1;
        share.held_input_count = share.held_input_count.saturating_add(has_inputs.into());
    }

    pub fn move_slice(&mut self, source: usize, recipient: usize) {
        self.entries[source].owned_count -= 1;
        self.entries[recipient].owned_count += 1;
    }

    /// Returns shares of `slice_count` slices with even durations, if the owners' disks hold them.
    pub fn balance_durations(mut self, slice_count: usize) -> Option<Self> {
        for position in 0..self.entries.len() {
            while self.count_replica_slots(position, 0).is_none() {
                self.entries[position].owned_count -= 1;
            }
        }
        for _ in slice_count..self.count_slices() {
            let source = self.find_source(|_| true)?;
            self.entries[source].owned_count -= 1;
        }
        for _ in self.count_slices()..slice_count {
            let recipient = self.find_recipient(|_| true)?;
            self.entries[recipient].owned_count += 1;
        }
        while let Some((source, recipient)) = self.find_balancing_move() {
            self.move_slice(source, recipient);
        }
        Some(self)
    }

    /// Returns shares that also leave space for the replicas, if any do. Owning a slice takes more space than
    /// replicating it, so slices move to the failure domains that can hold a copy of every slice anyway.
    pub fn fit_replicas(mut self) -> Option<Self> {
        let slice_count = self.count_slices();
        while !self.has_disk_space() {
            let capacities = self.list_domain_capacities();
            let source = self.find_source(|share| capacities[share.domain_index] < slice_count)?;
            let recipient = self.find_recipient(|position| {
                let [before, after] = [0, 1].map(|count| self.count_replica_slots(position, count).unwrap_or(0));
                capacities[self.entries[position].domain_index] + 1 + after >= slice_count + before
            })?;
            self.move_slice(source, recipient);
        }
        Some(self)
    }

    /// Returns whether any shares of `slice_count` slices fit, with their replicas.
    pub fn can_hold_slices(&self, slice_count: usize) -> bool {
        self.clone().balance_durations(slice_count).and_then(Self::fit_replicas).is_some()
    }

    /// Returns a measure that each move of `balance_durations` lowers. Moving only to a lower value excludes cycles.
    pub fn compute_imbalance(&self) -> f64 {
        self.entries.iter().flat_map(|share| (1..=share.owned_count).map(|count| share.compute_duration(count))).sum()
    }

    /// Adds to `replica_counts` until there is one replica for each slice, or no disk can take another. An
    /// aggregator that owns more slices gets fewer replicas, and an excluded one only those that fit nowhere else.
    pub fn distribute_replicas(&self, replica_counts: &mut [usize]) {
        let slice_count = self.count_slices();
        let slot_counts: Vec<_> =
            (0..self.entries.len()).map(|position| self.count_replica_slots(position, 0).unwrap_or(0)).collect();
        let mut copy_counts =
            self.sum_by_domain(|position| self.entries[position].owned_count + replica_counts[position]);
        for _ in replica_counts.iter().sum()..slice_count {
            let get_cost = |position: usize| {
                let (share, count) = (&self.entries[position], replica_counts[position]);
                (count < slot_counts[position] && copy_counts[share.domain_index] < slice_count).then(|| {
                    if share.can_own { (share.owned_count + count + 1) as f64 / share.speed } else { f64::INFINITY }
                })
            };
            let Some(position) = find_minimum(self.entries.len(), get_cost) else { return };
            replica_counts[position] += 1;
            copy_counts[self.entries[position].domain_index] += 1;
        }
    }
}
