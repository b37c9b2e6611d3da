//! Chooses the third holder of each slice, so that few distinct sets of three aggregators hold a whole slice.
//!
//! Three lost disks lose a round only if they are such a *copyset*. The first two holders follow from the live round's
//! balance. The third repeats a known copyset if it can, and otherwise forms one that further slices can repeat.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::leader::aggregators::AggregatorIndex;
use crate::settings::MAX_COPY_COUNT;

type Pair = [AggregatorIndex; 2];

fn build_pair(first: AggregatorIndex, second: AggregatorIndex) -> Pair {
    [first.min(second), first.max(second)]
}

#[derive(Default)]
pub(super) struct Copysets {
    /// The aggregators that complete a known copyset with each pair.
    third_holders: BTreeMap<Pair, Vec<AggregatorIndex>>,
    /// By slice, in the last sum that had three holders of it.
    slice_holders: BTreeMap<usize, [AggregatorIndex; 3]>,
}

/// How many slices of one sum each aggregator holds.
struct Loads {
    /// Each aggregator's count and quota. A quota is one more than its share, so that the last slices still have a choice.
    entries: BTreeMap<AggregatorIndex, (isize, isize)>,
    /// By the count minus the quota.
    ascending: BTreeSet<(isize, AggregatorIndex)>,
}

impl Loads {
    fn new(speeds: &[(AggregatorIndex, f64)], holders: &[Vec<AggregatorIndex>]) -> Self {
        let count_per_speed = (MAX_COPY_COUNT * holders.len()) as f64 / speeds.iter().map(|it| it.1).sum::<f64>();
        let quotas = speeds.iter().map(|&(index, speed)| (index, (0, (speed * count_per_speed) as isize + 1)));
        let mut entries = BTreeMap::from_iter(quotas);
        holders.iter().flatten().for_each(|&index| entries.entry(index).or_default().0 += 1);
        let ascending = entries.iter().map(|(&index, &(count, quota))| (count - quota, index)).collect();
        Self { entries, ascending }
    }

    /// Returns the count minus the quota.
    fn get_load(&self, index: AggregatorIndex) -> isize {
        self.entries.get(&index).map_or(0, |(count, quota)| count - quota)
    }

    /// Returns by how much one more slice would take `index` over its quota.
    fn count_excess(&self, index: AggregatorIndex) -> isize {
        (self.get_load(index) + 1).max(0)
    }

    fn add_slice(&mut self, index: AggregatorIndex) {
        self.ascending.remove(&(self.get_load(index), index));
        self.entries.entry(index).or_default().0 += 1;
        self.ascending.insert((self.get_load(index), index));
    }
}

/// What the planner of third copies knows about the aggregators.
pub(super) trait Destinations {
    /// Returns an aggregator that gets the copy of `slice` whatever the copysets are.
    fn find_required(&self, slice: usize) -> Option<AggregatorIndex>;
    fn can_receive(&self, index: AggregatorIndex, slice: usize) -> bool;
    fn add_copy(&mut self, index: AggregatorIndex, slice: usize);
}

impl Copysets {
    /// `holders` has those of each slice of a sum.
    pub fn record_sum(&mut self, holders: &[Vec<AggregatorIndex>]) {
        for (slice, holders) in holders.iter().enumerate() {
            holders.first_chunk().into_iter().for_each(|&copyset| self.record_copyset(slice, copyset));
        }
    }

    fn record_copyset(&mut self, slice: usize, copyset @ [first, second, third]: [AggregatorIndex; 3]) {
        self.slice_holders.insert(slice, copyset);
        for [first, second, third] in [[first, second, third], [first, third, second], [second, third, first]] {
            let known = self.third_holders.entry(build_pair(first, second)).or_default();
            if !known.contains(&third) {
                known.push(third);
            }
        }
    }

    /// Adds a copy of each slice that has two `holders`, as far as the aggregators can receive them. Their shares follow `speeds`.
    pub fn plan_sum(
        &mut self,
        speeds: &[(AggregatorIndex, f64)],
        holders: &[Vec<AggregatorIndex>],
        destinations: &mut impl Destinations,
    ) {
        self.record_sum(holders);
        let mut loads = Loads::new(speeds, holders);
        let pairs = holders.iter().enumerate().filter_map(|(slice, it)| Some((slice, Pair::try_from(&it[..]).ok()?)));
        let mut partners: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for (_, [first, second]) in pairs.clone() {
            partners.entry(first).or_default().insert(second);
            partners.entry(second).or_default().insert(first);
        }
        // Repeated copysets come first, so that new ones do not take their quota.
        let mut remaining = Vec::from_iter(pairs);
        for may_differ in [false, true] {
            remaining.retain(|&(slice, pair @ [first, second])| {
                let can_receive = |&index: &_| destinations.can_receive(index, slice);
                let chosen = if may_differ {
                    self.choose_third_holder(pair, &partners, &loads, can_receive)
                } else {
                    let previous = self.find_previous_holder(slice, pair).filter(|&it| loads.count_excess(it) == 0);
                    destinations.find_required(slice).filter(can_receive).or(previous.filter(can_receive))
                };
                let Some(third) = chosen else { return true };
                self.record_copyset(slice, [first, second, third]);
                loads.add_slice(third);
                destinations.add_copy(third, slice);
                false
            });
        }
    }

    fn find_previous_holder(&self, slice: usize, pair: Pair) -> Option<AggregatorIndex> {
        let copyset = self.slice_holders.get(&slice).filter(|it| pair.iter().all(|index| it.contains(index)))?;
        copyset.iter().copied().find(|index| !pair.contains(index))
    }

    /// `partners` has the pairs of holders that need a third one.
    fn choose_third_holder(
        &self,
        [first, second]: Pair,
        partners: &BTreeMap<AggregatorIndex, BTreeSet<AggregatorIndex>>,
        loads: &Loads,
        can_receive: impl Fn(&AggregatorIndex) -> bool,
    ) -> Option<AggregatorIndex> {
        let known = self.third_holders.get(&build_pair(first, second)).map_or(&[][..], Vec::as_slice);
        let least_loaded = loads.ascending.iter().map(|&(_, index)| index).find(&can_receive)?;
        let count_completed_pairs = |third: AggregatorIndex| {
            let is_completed = |holder: &AggregatorIndex| {
                partners[holder].contains(&third) && !self.third_holders.contains_key(&build_pair(*holder, third))
            };
            [first, second].into_iter().filter(is_completed).count()
        };
        let candidates = known.iter().chain(partners[&first].union(&partners[&second])).copied();
        candidates.filter(can_receive).chain([least_loaded]).min_by_key(|&index| {
            let completed_count = Reverse(count_completed_pairs(index));
            (loads.count_excess(index), !known.contains(&index), completed_count, loads.get_load(index))
        })
    }
}
