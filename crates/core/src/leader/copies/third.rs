//! Third copies of kept rounds. They follow the commit, and get only the space and bandwidth that rounds and repairs leave.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::copysets::{Copysets, Destinations};
use super::counts::CopyCounts;
use super::reserve::{DiskReserve, Priority, split_by_priority};
use super::{BUSY_REPAIR_LIMIT, IDLE_REPAIR_LIMIT};
use crate::cluster::{Acceptance, ClusterState};
use crate::failure_domain::count_failure_domains;
use crate::ids::{RoundId, RoundSet, SliceIndex};
use crate::leader::aggregators::{Aggregator, AggregatorIndex, Aggregators, Liveness, OVERLOAD_TIMEOUT_MS};
use crate::protocol::assignment::{CopyOrder, HeldSum};
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;
use crate::settings::{MAX_COPY_COUNT, MIN_COPY_COUNT};
use crate::sum_name::SumKey;

/// The shortest time between two counts of the hot rounds' copies.
const COUNT_INTERVAL_MS: u64 = 100;
/// A plan lasts this long, unless its copies finish earlier.
const PLAN_INTERVAL_MS: u64 = 1000;
/// Two copies remain while an aggregator is down, so only the latest round gets a replacement during a short outage.
const RETURN_TIMEOUT_MS: u64 = 30_000;

/// Returns in how many failure domains each slice of a kept round should be, with the aggregators that `is_included`.
pub(in crate::leader) fn count_expected_copies(
    state: &ClusterState,
    aggregators: &Aggregators,
    is_included: impl Fn(&Aggregator) -> bool,
) -> usize {
    let included = aggregators.iterate_entries().map(|(_, entry)| entry).filter(|entry| is_included(entry));
    count_failure_domains(included.map(|entry| &entry.spec), state.get_copy_count()).max(MIN_COPY_COUNT)
}

#[derive(Default)]
pub(in crate::leader) struct ThirdCopies {
    pub counts: CopyCounts,
    pub reserve: DiskReserve,
    /// The copies that each aggregator is to receive: the ordered ones, and then the others by urgency.
    queues: BTreeMap<AggregatorIndex, VecDeque<HeldSum>>,
    /// Since when each aggregator has had orders.
    ordered_since: BTreeMap<AggregatorIndex, u64>,
    /// Until when each aggregator whose orders have timed out gets none.
    stalled_until: BTreeMap<AggregatorIndex, u64>,
    /// The cold rounds that the last plan saw.
    planned_cold_rounds: RoundSet,
    is_plan_outdated: bool,
    next_count_at: u64,
    next_plan_at: u64,
}

/// Builds the queues, one sum after another.
struct QueueBuilder<'a> {
    aggregators: &'a Aggregators,
    ordered: &'a BTreeMap<SumKey, AggregatorIndex>,
    /// The space of each destination for the current priority, and what the queues take of it.
    usable_bytes: BTreeMap<AggregatorIndex, u64>,
    queued_bytes: BTreeMap<AggregatorIndex, u64>,
    queues: BTreeMap<AggregatorIndex, VecDeque<HeldSum>>,
}

struct SumDestinations<'a, 'b> {
    builder: &'a mut QueueBuilder<'b>,
    sum: &'a Acceptance,
}

impl SumDestinations<'_, '_> {
    fn describe_slice(&self, slice: usize) -> HeldSum {
        let key = SumKey { name: self.sum.name, slice: SliceIndex(slice as u32) };
        let digest = self.sum.slices[slice].digest;
        let copy = self.builder.aggregators.iterate_valid_copies(key, digest).next();
        HeldSum { key, digest, byte_count: copy.expect("the slice has two holders").byte_count }
    }
}

impl Destinations for SumDestinations<'_, '_> {
    /// A running copy continues, and a holder of the manifest that has lost its copy gets it back.
    fn find_required(&self, slice: usize) -> Option<AggregatorIndex> {
        let (aggregators, key) = (self.builder.aggregators, self.describe_slice(slice).key);
        let names = self.sum.slices[slice].holders.map(|index| &self.sum.holders[index as usize].node);
        let mut recorded = names.into_iter().filter_map(|name| aggregators.find_index(name));
        let ordered = self.builder.ordered.get(&key).copied();
        ordered.or_else(|| recorded.find(|&index| !aggregators[index].sums.contains(&key)))
    }

    fn can_receive(&self, index: AggregatorIndex, slice: usize) -> bool {
        let QueueBuilder { aggregators, usable_bytes, queued_bytes, queues, .. } = &*self.builder;
        let Some(&usable_bytes) = usable_bytes.get(&index) else { return false };
        let (HeldSum { key, digest, byte_count }, aggregator) = (self.describe_slice(slice), &aggregators[index]);
        queued_bytes.get(&index).unwrap_or(&0) + byte_count + SUM_FILE_OVERHEAD_BYTES <= usable_bytes
            && aggregators.is_in_new_domain(index, key, digest)
            && aggregator.sums.len() + queues.get(&index).map_or(0, VecDeque::len) < aggregator.get_sum_limit()
    }

    fn add_copy(&mut self, index: AggregatorIndex, slice: usize) {
        let sum = self.describe_slice(slice);
        *self.builder.queued_bytes.entry(index).or_default() += sum.byte_count + SUM_FILE_OVERHEAD_BYTES;
        let queue = self.builder.queues.entry(index).or_default();
        if self.builder.ordered.get(&sum.key) == Some(&index) { queue.push_front(sum) } else { queue.push_back(sum) }
    }
}

/// Returns one holder in each failure domain, for each slice of `sum`.
fn list_holders(sum: &Acceptance, aggregators: &Aggregators) -> Vec<Vec<AggregatorIndex>> {
    let keys = (0..).map(|slice| SumKey { name: sum.name, slice: SliceIndex(slice) });
    keys.zip(&sum.slices).map(|(key, copies)| aggregators.list_independent_holders(key, copies.digest)).collect()
}

impl ThirdCopies {
    pub fn update_counts(&mut self, state: &ClusterState, aggregators: &Aggregators, now: u64) {
        self.is_plan_outdated |= self.counts.update_rounds(state, aggregators);
        self.next_count_at = now + COUNT_INTERVAL_MS;
    }

    /// Returns whether a plan has seen the cold rounds of `batch`, and has no copy of them left to make.
    pub fn is_batch_finished(&self, batch: &[Acceptance]) -> bool {
        let rounds = RoundSet::from_iter(batch.iter().map(|manifest| manifest.name.round.0));
        let mut queued = self.queues.values().flatten();
        rounds.is_subset(&self.planned_cold_rounds) && queued.all(|sum| !rounds.contains(sum.key.name.round.0))
    }

    fn collect_usable_bytes(
        &self,
        aggregators: &Aggregators,
        priority: Priority,
        now: u64,
    ) -> BTreeMap<AggregatorIndex, u64> {
        let working = aggregators.iterate_entries().filter(|(index, entry)| {
            entry.can_own() && entry.sums.len() < entry.get_sum_limit() && !self.stalled_until.contains_key(index)
        });
        let sizes =
            working.map(|(index, _)| (index, self.reserve.count_usable_bytes(aggregators, index, priority, now)));
        sizes.filter(|&(_, byte_count)| byte_count > 0).collect()
    }

    /// Returns the rounds that may get third copies now, the most urgent first.
    pub fn list_waiting_rounds(
        &self,
        state: &ClusterState,
        aggregators: &Aggregators,
        now: u64,
    ) -> Vec<(Priority, RoundSet)> {
        let rounds = self.counts.get_two_copy_rounds();
        if rounds.is_empty()
            || count_expected_copies(state, aggregators, Aggregator::can_store) < MAX_COPY_COUNT
            || !self.reserve.round_demand.is_empty()
        {
            return Vec::new();
        }
        let may_return =
            |entry: &Aggregator| entry.liveness == Liveness::Down && now < entry.reported_at + RETURN_TIMEOUT_MS;
        let is_return_awaited = aggregators.count_matching(may_return) > 0;
        let is_waiting = |&(priority, ref rounds): &(Priority, RoundSet)| {
            !rounds.is_empty()
                && (priority == Priority::Latest || !is_return_awaited)
                && !self.collect_usable_bytes(aggregators, priority, now).is_empty()
        };
        split_by_priority(state, rounds).into_iter().filter(is_waiting).collect()
    }

    /// `cold_batch` has the listed cold rounds that the aggregators have reported.
    pub fn update_queues(
        &mut self,
        state: &ClusterState,
        aggregators: &Aggregators,
        cold_batch: &[Acceptance],
        now: u64,
    ) {
        self.reserve.update_costs(state, aggregators, now);
        if now >= self.next_count_at {
            self.update_counts(state, aggregators, now);
        }
        let cold_rounds = RoundSet::from_iter(cold_batch.iter().map(|manifest| manifest.name.round.0));
        self.is_plan_outdated |= cold_rounds != self.planned_cold_rounds;
        if !self.reserve.round_demand.is_empty() {
            self.is_plan_outdated |= !std::mem::take(&mut self.queues).is_empty();
        }
        let is_due = now >= self.next_plan_at || self.is_plan_outdated && self.queues.is_empty();
        // An aggregator whose sums are unknown probably still has them.
        if !is_due || aggregators.is_any_unknown() {
            return;
        }
        self.update_counts(state, aggregators, now);
        self.stalled_until.retain(|_, until| now < *until);
        self.queues = self.build_queues(state, aggregators, cold_batch, now);
        (self.planned_cold_rounds, self.is_plan_outdated) = (cold_rounds, false);
        self.next_plan_at = now + PLAN_INTERVAL_MS;
    }

    fn build_queues(
        &self,
        state: &ClusterState,
        aggregators: &Aggregators,
        cold_batch: &[Acceptance],
        now: u64,
    ) -> BTreeMap<AggregatorIndex, VecDeque<HeldSum>> {
        let waiting_rounds = self.list_waiting_rounds(state, aggregators, now);
        if waiting_rounds.is_empty() {
            return BTreeMap::new();
        }
        let iterate_hot = || state.iterate_hot_results().rev().map(|(_, manifest)| manifest);
        let mut copysets = Copysets::default();
        let is_complete = |round: RoundId| self.counts.get_domain_count(round) == Some(MAX_COPY_COUNT);
        if let Some(manifest) = iterate_hot().find(|manifest| is_complete(manifest.name.round)) {
            copysets.record_sum(&list_holders(manifest, aggregators));
        }
        let orders = aggregators.iterate_entries().flat_map(|(index, it)| it.copies.iter().map(move |o| (o, index)));
        let mut builder = QueueBuilder {
            aggregators,
            ordered: &orders.map(|(order, index)| (order.sum.key, index)).collect(),
            usable_bytes: BTreeMap::new(),
            queued_bytes: BTreeMap::new(),
            queues: BTreeMap::new(),
        };
        let speeds =
            Vec::from_iter(aggregators.build_ring().into_iter().map(|index| (index, aggregators[index].speed)));
        for (priority, rounds) in waiting_rounds {
            builder.usable_bytes = self.collect_usable_bytes(aggregators, priority, now);
            let manifests = iterate_hot().chain(cold_batch).filter(|manifest| rounds.contains(manifest.name.round.0));
            for sum in manifests.flat_map(Acceptance::iterate_sums) {
                let mut destinations = SumDestinations { builder: &mut builder, sum };
                copysets.plan_sum(&speeds, &list_holders(sum, aggregators), &mut destinations);
            }
        }
        builder.queues
    }

    /// Appends to `orders`, which has those of the live round and of repairs.
    ///
    /// While sites upload, an aggregator receives one copy at a time, and starts none of a cold round. One that has fallen
    /// behind by a whole round receives as many as between rounds, so that rounds without a pause get their copies too.
    /// A `paused` one only finishes its orders.
    pub fn add_orders(
        &mut self,
        aggregators: &Aggregators,
        orders: &mut BTreeMap<AggregatorIndex, Vec<CopyOrder>>,
        paused: &BTreeSet<AggregatorIndex>,
        now: u64,
    ) {
        let is_uploading = |entry: &Aggregator| entry.get_active_progress().is_some_and(|it| it.remaining_bytes > 0);
        let is_busy = !self.queues.is_empty() && aggregators.count_matching(is_uploading) > 0;
        let is_cold = |sum: &HeldSum| self.planned_cold_rounds.contains(sum.key.name.round.0);
        let previous_times = std::mem::take(&mut self.ordered_since);
        self.queues.retain(|&index, queue| {
            let (aggregator, orders) = (&aggregators[index], orders.entry(index).or_default());
            let is_needed = |&HeldSum { key, digest, .. }: &HeldSum| {
                aggregators.count_copy_domains(key, digest) == MIN_COPY_COUNT
                    && aggregators.is_in_new_domain(index, key, digest)
                    && orders.iter().all(|order| order.sum.key != key)
            };
            let candidates = std::iter::from_fn(|| queue.pop_front()).filter(is_needed);
            let next_sums = Vec::from_iter(candidates.take(IDLE_REPAIR_LIMIT));
            next_sums.iter().rev().for_each(|&sum| queue.push_front(sum));
            let ordered_since = previous_times.get(&index).copied().unwrap_or(now);
            if now >= ordered_since.max(aggregator.copied_at) + OVERLOAD_TIMEOUT_MS {
                self.stalled_until.insert(index, now + OVERLOAD_TIMEOUT_MS);
                return false;
            }
            if queue.is_empty() || !aggregator.can_own() {
                return false;
            }
            let mut hot_rounds = queue.iter().filter(|sum| !is_cold(sum)).map(|sum| sum.key.name.round);
            let is_behind = hot_rounds.next().is_some_and(|first| hot_rounds.any(|round| round != first));
            let limit = if is_busy && !is_behind { BUSY_REPAIR_LIMIT } else { IDLE_REPAIR_LIMIT };
            for sum in next_sums.iter().take(limit) {
                let is_running = aggregator.copies.iter().any(|order| order.sum == *sum);
                let may_start = !(paused.contains(&index) || is_busy && is_cold(sum));
                if is_running || may_start && (is_behind || orders.len() < limit) {
                    orders.extend(aggregators.build_copy_order(sum.key, sum.digest));
                    self.ordered_since.insert(index, ordered_since);
                }
            }
            true
        });
    }
}
