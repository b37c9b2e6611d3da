//! Copy orders: replicas of checkpoints, the inputs for a slice's new owner, and repairs and third copies of kept rounds.

mod blocked;
mod copysets;
mod counts;
mod reserve;
mod third;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use self::blocked::BlockedRepairs;
pub(super) use self::counts::{CopyCounts, Usage};
pub(super) use self::reserve::{
    Demand, Expiring, Priority, collect_latest_rounds, collect_priority_rounds, split_by_priority,
};
pub(super) use self::third::{ThirdCopies, count_expected_copies};
use super::Leader;
use super::aggregators::{
    Aggregator, AggregatorIndex, Aggregators, OVERLOAD_TIMEOUT_MS, PARTITION_TIMEOUT_MS, SumCopy, get_key_range,
};
use super::capacity::SliceCosts;
use super::live::LiveState;
use crate::chain::Pass;
use crate::cluster::{Acceptance, ClusterState};
use crate::digest::Digest;
use crate::ids::{RoundId, RoundSet, SliceIndex};
use crate::protocol::assignment::{CopyOrder, HeldSum};
use crate::protocol::report::{SUM_FILE_OVERHEAD_BYTES, TimeBreakdown};
use crate::sum_name::{SumKey, SumName};

/// How many repairs one aggregator is ordered to receive, between rounds and during one.
const IDLE_REPAIR_LIMIT: usize = 8;
const BUSY_REPAIR_LIMIT: usize = 1;
/// Most plans try only the most urgent repairs. This often a plan tries all, because those may fit on no disk.
const REPAIR_SCAN_INTERVAL_MS: u64 = 400;
/// Repairs wait this long for a live round that makes no progress, which suffices for its timeouts.
const MAX_REPAIR_PAUSE_MS: u64 = 2 * OVERLOAD_TIMEOUT_MS;
/// No further checkpoint gets orders while this many sums are being copied. Each tick and each assignment costs time in
/// proportion to the orders, so an unlimited backlog would slow down the copies that reduce it.
const MAX_CHECKPOINT_TRANSFER_COUNT: usize = 2048;

/// The aggregators that are ordered to copy one sum.
#[derive(Clone, Default)]
struct Transfer {
    destinations: Vec<AggregatorIndex>,
    /// When it was ordered, or a copy to or from either end last delivered bytes.
    progressed_at: u64,
    /// The timeouts since then. Each adds or replaces a second destination.
    timeout_count: usize,
}

#[derive(Clone, Copy)]
struct StalledInput {
    first_owner: AggregatorIndex,
    first_stalled_at: u64,
    /// Its copies at that time.
    copy_count: usize,
    /// In the last plan, its copy to another owner has timed out too.
    is_repeated: bool,
}

#[derive(Default)]
pub(super) struct Replication {
    transfers: BTreeMap<SumKey, Transfer>,
    /// The slices of kept rounds that lack a copy, or may.
    pub repair_keys: BTreeSet<SumKey>,
    /// The sealed sums of the live round that lack a copy, or may. While one slice lags, many others have theirs.
    pending_keys: BTreeSet<SumKey>,
    /// The latest sum of a live round that had two different digests, and the reason to abort that round.
    divergence: Option<(RoundId, String)>,
    last_checked_round: RoundId,
    /// That of the last plan.
    live_round: Option<RoundId>,
    next_scan_at: u64,
    /// Since when the live round has kept other copies from starting.
    paused_since: Option<u64>,
    /// The aggregators to or from which a copy that the live round needs has timed out.
    pub stalled_aggregators: BTreeMap<AggregatorIndex, &'static str>,
    /// The inputs of the live round whose copies to their owners have timed out, until one is delivered.
    stalled_inputs: BTreeMap<SumKey, StalledInput>,
    /// The pairs of aggregators, in ascending order, between which a dial has failed in the live round.
    failed_links: BTreeSet<[AggregatorIndex; 2]>,
    pub third_copies: ThirdCopies,
}

impl Replication {
    /// Returns the reason to abort `round`, once one of its sums has had two digests. At least one of them is not the sum
    /// of the offered updates, and nothing shows which.
    pub fn find_divergence(&self, round: RoundId) -> Option<String> {
        self.divergence.as_ref().filter(|(id, _)| *id == round).map(|(_, reason)| reason.clone())
    }

    /// Returns the reason to abort, once the copies of an input have timed out for `timeout_ms`, and to two owners. Its
    /// holders report to the leader, but no other aggregator reaches them.
    pub fn find_unreachable_input(&self, timeout_ms: u64, now: u64) -> Option<String> {
        let (key, input) =
            self.stalled_inputs.iter().find(|(_, it)| it.is_repeated && now >= it.first_stalled_at + timeout_ms)?;
        let (SumKey { name, slice }, waited_ms) = (key, now - input.first_stalled_at);
        Some(format!(
            "no aggregator could copy slice {slice} of a sum of round {} from its holders for {waited_ms} ms; check the \
             network between the aggregators",
            name.round
        ))
    }

    fn update_link_failures(&mut self, aggregators: &Aggregators, live_round: Option<RoundId>) {
        if std::mem::replace(&mut self.live_round, live_round) != live_round {
            (self.stalled_inputs, self.failed_links) = Default::default();
        }
        self.stalled_inputs.retain(|&key, input| {
            input.is_repeated = false;
            aggregators.iterate_copies(key).count() <= input.copy_count
        });
        for (index, entry) in aggregators.iterate_entries().filter(|(_, entry)| entry.is_up() && live_round.is_some()) {
            let names = entry.resources.iter().flat_map(|resources| &resources.unreachable_peers);
            let peers = names.filter_map(|(name, _)| aggregators.find_index(name));
            self.failed_links.extend(peers.map(|peer| [index.min(peer), index.max(peer)]));
        }
    }
}

/// Returns every slice of the sum, and then those of its optimizer state.
pub(super) fn iterate_digests(acceptance: &Acceptance) -> impl Iterator<Item = (SumKey, Digest)> {
    acceptance.iterate_sums().flat_map(|sum| {
        (0..)
            .zip(&sum.slices)
            .map(|(index, copies)| (SumKey { name: sum.name, slice: SliceIndex(index) }, copies.digest))
    })
}

/// Returns the digest of a slice of a kept round.
pub(super) fn find_kept_digest(state: &ClusterState, key: SumKey) -> Option<Digest> {
    let manifest =
        state.rounds.get(&key.name.round)?.get_manifest()?.iterate_sums().find(|sum| sum.name == key.name)?;
    Some(manifest.slices.get(key.slice.0 as usize)?.digest)
}

impl Aggregator {
    /// Returns whether it has not run for most of the live round. Its few bytes keep its copies from timing out.
    fn is_mostly_paused(&self) -> bool {
        self.progress.as_ref().is_some_and(|progress| {
            let TimeBreakdown { network_ms, resend_ms, site_ms, credit_ms, disk_ms, idle_ms } = progress.times;
            progress.paused_ms
                > PARTITION_TIMEOUT_MS.max(network_ms + resend_ms + site_ms + credit_ms + disk_ms + idle_ms)
        })
    }
}

impl Aggregators {
    pub(super) fn iterate_valid_copies(&self, key: SumKey, digest: Digest) -> impl Iterator<Item = SumCopy> + Clone {
        self.iterate_copies(key).filter(move |copy| copy.digest == digest)
    }

    /// Returns the space that repairs leave on `index`: `reserved_bytes`, or that of the live round and its failover.
    fn count_repair_reserve(&self, index: AggregatorIndex, reserved_bytes: u64) -> u64 {
        reserved_bytes.max(2 * self.count_reserved_bytes(&self[index]))
    }

    fn build_copy_order(&self, key: SumKey, digest: Digest) -> Option<CopyOrder> {
        let copies = self.iterate_valid_copies(key, digest);
        let SumCopy { byte_count, .. } = copies.clone().next()?;
        let mut holders = Vec::from_iter(copies.map(|copy| &self[copy.holder]));
        holders.sort_by_key(|holder| holder.is_excluded() || holder.has_disk_failed());
        let sources =
            holders.iter().map(|holder| (holder.spec.name.clone(), holder.spec.private_address.clone())).collect();
        Some(CopyOrder { sum: HeldSum { key, digest, byte_count }, sources })
    }

    /// Returns the aggregators at which the live round makes no progress, other than by its copies if it `has_transfers`.
    /// Any arriving bytes restart the timeouts of transfers and of sites, so a backlog of other copies would hide a failed link.
    fn collect_waiting_aggregators(&self, has_transfers: bool, now: u64) -> BTreeSet<AggregatorIndex> {
        let is_idle = |entry: &Aggregator| now >= entry.delivered_at + PARTITION_TIMEOUT_MS;
        let awaits_site = |entry: &Aggregator| {
            entry.progress.iter().flat_map(|it| &it.wait_report.waits).any(|it| it.silent_ms >= PARTITION_TIMEOUT_MS)
        };
        let awaits_transfers = has_transfers && self.iterate_entries().all(|(_, entry)| is_idle(entry));
        let waiting = self.iterate_entries().filter(|(_, it)| awaits_transfers || is_idle(it) && awaits_site(it));
        waiting.map(|(index, _)| index).collect()
    }

    fn describe_divergence(&self, key: SumKey) -> Option<String> {
        let mut copies = self.iterate_copies(key);
        let first = copies.next()?;
        let second = copies.find(|copy| copy.digest != first.digest)?;
        Some(format!(
            "{} and {} have different sums of the same updates for slice {}; a site sent two versions of its update, or \
             a machine computed a wrong sum",
            self[first.holder].spec.name, self[second.holder].spec.name, key.slice
        ))
    }
}

#[derive(Clone, Copy)]
enum Purpose {
    /// `preferred` has disk space reserved for the copy.
    LiveRound { preferred: Option<AggregatorIndex> },
    /// A destination gets at most `order_limit` orders in all, and keeps `reserved_bytes` of its disk free.
    Repair { order_limit: usize, reserved_bytes: u64 },
}

/// Builds all orders anew, keeping the destinations of the previous ones where they are still suitable.
struct Planner<'a> {
    aggregators: &'a Aggregators,
    /// The aggregators that can store, in index order.
    ring: Vec<AggregatorIndex>,
    now: u64,
    live_round: Option<RoundId>,
    is_awaiting_failover: bool,
    previous: &'a BTreeMap<SumKey, Transfer>,
    pending_keys: &'a mut BTreeSet<SumKey>,
    transfers: BTreeMap<SumKey, Transfer>,
    orders: BTreeMap<AggregatorIndex, Vec<CopyOrder>>,
    /// For each source, when one of its destinations last received bytes.
    delivery_times: BTreeMap<AggregatorIndex, u64>,
    /// Each with the cause of its exclusion.
    stalled_aggregators: BTreeMap<AggregatorIndex, &'static str>,
    /// The aggregators that start no copy other than the live round's.
    paused: BTreeSet<AggregatorIndex>,
    stalled_inputs: &'a mut BTreeMap<SumKey, StalledInput>,
    failed_links: &'a BTreeSet<[AggregatorIndex; 2]>,
    counts: &'a CopyCounts,
    /// The space of an even share of the predicted round.
    next_round_bytes: u64,
    blocked_repairs: Option<BlockedRepairs>,
}

impl Planner<'_> {
    fn add_order(&mut self, destination: AggregatorIndex, key: SumKey, digest: Digest) {
        self.orders.entry(destination).or_default().extend(self.aggregators.build_copy_order(key, digest));
    }

    fn can_receive(&self, destination: AggregatorIndex, key: SumKey, digest: Digest) -> bool {
        let aggregator = &self.aggregators[destination];
        // Only a commit decides between two digests, so only a repair may replace a copy.
        let is_replaceable = || {
            Some(key.name.round) != self.live_round
                && self.aggregators.iterate_valid_copies(key, digest).all(|copy| copy.holder != destination)
        };
        aggregator.can_store()
            && (!aggregator.sums.contains(&key) || is_replaceable())
            && self.aggregators.is_in_new_domain(destination, key, digest)
    }

    /// Continues the previous transfer of `key` with the destinations that are still suitable.
    fn resume_transfer(&self, key: SumKey, is_suitable: impl Fn(AggregatorIndex) -> bool) -> Transfer {
        let mut transfer = self.previous.get(&key).cloned().unwrap_or_default();
        transfer.destinations.retain(|&destination| is_suitable(destination));
        // An aggregator runs a few copies at a time, so an order may wait behind many others at either end.
        let sources = self.aggregators.iterate_copies(key).map(|copy| copy.holder);
        let delivery_times = sources.clone().filter_map(|source| self.delivery_times.get(&source).copied());
        let ends = transfer.destinations.iter().copied().chain(sources);
        let last_time = ends.map(|end| self.aggregators[end].copied_at).chain(delivery_times).max();
        if transfer.destinations.is_empty() || last_time > Some(transfer.progressed_at) {
            (transfer.progressed_at, transfer.timeout_count) = (self.now, 0);
        }
        transfer
    }

    /// While sites' bytes arrive, the copy may be queued behind them.
    fn is_stalled(&self, transfer: &Transfer) -> bool {
        self.now - transfer.progressed_at >= OVERLOAD_TIMEOUT_MS && !self.aggregators.is_any_receiving()
    }

    fn count_orders(&self, destination: AggregatorIndex) -> usize {
        self.orders.get(&destination).map_or(0, Vec::len)
    }

    fn count_ordered_bytes(&self, destination: AggregatorIndex) -> u64 {
        self.orders.get(&destination).into_iter().flatten().map(|it| it.sum.byte_count + SUM_FILE_OVERHEAD_BYTES).sum()
    }

    /// Returns whether `index` can take a sum of the live round for which it has no space reserved.
    fn has_live_space(&self, index: AggregatorIndex, file_bytes: u64) -> bool {
        let (aggregators, aggregator) = (self.aggregators, &self.aggregators[index]);
        let round_size = aggregators.replica_plan.costs.as_ref().map(|costs| costs.round_size).unwrap_or_default();
        let free_bytes = match self.is_awaiting_failover {
            true => aggregators.count_spare_bytes(aggregator),
            false => aggregators.count_unreserved_bytes(aggregator),
        };
        free_bytes >= (self.count_orders(index) as u64 + 1) * file_bytes
            && aggregator.slices.len() + aggregator.replica_count < aggregator.get_slice_limit(round_size)
    }

    /// The slice limit is for the live round's slices, and a repair adds none.
    fn has_repair_memory(&self, index: AggregatorIndex) -> bool {
        self.aggregators[index].sums.len() + self.count_orders(index) < self.aggregators[index].get_sum_limit()
    }

    fn has_repair_space(&self, index: AggregatorIndex, key: SumKey, file_bytes: u64, reserved_bytes: u64) -> bool {
        let aggregator = &self.aggregators[index];
        // A replaced file gives its space back.
        let reserved_bytes = self
            .aggregators
            .count_repair_reserve(index, if aggregator.has_quarantined(key) { 0 } else { reserved_bytes });
        let free_bytes = aggregator.get_free_bytes().unwrap_or(0).saturating_sub(reserved_bytes);
        free_bytes >= file_bytes
            && free_bytes - file_bytes >= self.count_ordered_bytes(index)
            && self.has_repair_memory(index)
    }

    fn record_blocked_repair(&mut self, key: SumKey, digest: Digest, file_bytes: u64, reserved_bytes: u64) {
        let eligible =
            self.ring.iter().filter(|&&index| self.can_receive(index, key, digest) && self.has_repair_memory(index));
        let candidates = Vec::from_iter(
            eligible.map(|&index| (index, self.aggregators.count_repair_reserve(index, reserved_bytes))),
        );
        let blocked = self.blocked_repairs.get_or_insert_with(|| BlockedRepairs::new(self.aggregators, self.counts));
        blocked.add_repair(&candidates, file_bytes, reserved_bytes);
    }

    /// Orders one more copy of a sum that has too few.
    fn replicate_sum(&mut self, key: SumKey, digest: Digest, purpose: Purpose) {
        let aggregators = self.aggregators;
        let order_limit = match purpose {
            Purpose::LiveRound { .. } => usize::MAX,
            Purpose::Repair { order_limit, .. } => order_limit,
        };
        let copies = aggregators.iterate_valid_copies(key, digest);
        let get_rank = |holder: &Aggregator| (!holder.is_copy_counted(key), holder.is_excluded());
        let Some(source) = copies.clone().min_by_key(|copy| get_rank(&aggregators[copy.holder])) else {
            return;
        };
        // The live round may already have ordered a copy of its base.
        if aggregators.is_replicated(key, digest) || self.transfers.contains_key(&key) {
            return;
        }
        let file_bytes = source.byte_count + SUM_FILE_OVERHEAD_BYTES;
        // Another copy may have taken the space since the order. The repair must then demand it again.
        let has_lost_space = |index: AggregatorIndex| {
            matches!(purpose, Purpose::Repair { .. })
                && aggregators[index].resources.as_ref().is_some_and(|it| it.disk_available_bytes < file_bytes)
        };
        let mut transfer = self.resume_transfer(key, |it| self.can_receive(it, key, digest) && !has_lost_space(it));
        let is_overdue = self.now - transfer.progressed_at >= PARTITION_TIMEOUT_MS << transfer.timeout_count;
        transfer.timeout_count += usize::from(is_overdue);
        if self.is_stalled(&transfer) {
            // A copy that reaches no excluded aggregator says nothing about its source.
            let are_all_excluded = transfer.destinations.iter().all(|&index| aggregators[index].is_excluded());
            let suspect = if are_all_excluded { transfer.destinations[0] } else { source.holder };
            self.stalled_aggregators.insert(suspect, "copies from it keep timing out");
        }
        let is_cut_off = |index: AggregatorIndex| {
            copies.clone().all(|copy| self.failed_links.contains(&[index.min(copy.holder), index.max(copy.holder)]))
                || aggregators[index].is_mostly_paused()
        };
        // The timeouts grow, so a destination that cannot dial the sources, or hardly runs, gets a second one at once.
        let needs_detour = transfer.destinations.iter().all(|&index| is_cut_off(index));
        if is_overdue || needs_detour {
            let is_eligible = |index| self.can_receive(index, key, digest) && !transfer.destinations.contains(&index);
            let choose_destination = |has_space: &dyn Fn(AggregatorIndex) -> bool| {
                let is_candidate =
                    |index| self.count_orders(index) < order_limit && has_space(index) && is_eligible(index);
                aggregators.choose_destination(
                    &self.ring,
                    source.holder,
                    key.slice,
                    transfer.timeout_count,
                    is_candidate,
                )
            };
            let chosen = match purpose {
                Purpose::LiveRound { preferred } => {
                    let choose_among = |is_reachable: &dyn Fn(AggregatorIndex) -> bool| {
                        let has_space = |index| self.has_live_space(index, file_bytes) && is_reachable(index);
                        preferred
                            .filter(|&it| is_eligible(it) && is_reachable(it))
                            .or_else(|| choose_destination(&has_space))
                    };
                    // A failed link may work again, and the planned replica may already have the forwarded sum.
                    let first = preferred.filter(|&index| transfer.destinations.is_empty() && is_eligible(index));
                    let is_due = is_overdue || transfer.destinations.is_empty();
                    first.or_else(|| choose_among(&|it| !is_cut_off(it))).or_else(|| choose_among(&|_| is_due))
                }
                Purpose::Repair { .. } if !is_overdue && !transfer.destinations.is_empty() => None,
                Purpose::Repair { reserved_bytes, .. } => {
                    // A drain must finish even if no further round commits.
                    let is_drained = copies.clone().any(|copy| aggregators[copy.holder].is_draining);
                    let reserved_bytes = if is_drained { 0 } else { reserved_bytes };
                    let has_space =
                        |index, reserved_bytes| self.has_repair_space(index, key, file_bytes, reserved_bytes);
                    // It waits for a busy disk that keeps the space of a failover, or of the next round, if there is one.
                    let mut reserves = [2 * self.next_round_bytes, self.next_round_bytes, reserved_bytes].into_iter();
                    let reserve = reserves
                        .find(|&bytes| self.ring.iter().any(|&index| has_space(index, bytes) && is_eligible(index)));
                    let can_start = |index, bytes| has_space(index, bytes) && !self.paused.contains(&index);
                    let chosen = reserve.and_then(|bytes| choose_destination(&|index| can_start(index, bytes)));
                    if reserve.is_none() && transfer.destinations.is_empty() {
                        self.record_blocked_repair(key, digest, file_bytes, reserved_bytes);
                    }
                    chosen
                }
            };
            if let Some(destination) = chosen {
                // The first destination stays, because its transfer may only be slow.
                transfer.destinations.truncate(1);
                transfer.destinations.push(destination);
            }
        }
        for &destination in &transfer.destinations {
            self.add_order(destination, key, digest);
        }
        if !transfer.destinations.is_empty() {
            self.transfers.insert(key, transfer);
        }
    }

    /// Orders a further copy of a replicated sum, as far as the repairs leave `destination` orders.
    fn plan_move(&mut self, destination: AggregatorIndex, key: SumKey, digest: Digest) {
        if self.count_orders(destination) < IDLE_REPAIR_LIMIT
            && self.can_receive(destination, key, digest)
            && !self.transfers.contains_key(&key)
        {
            self.add_order(destination, key, digest);
        }
    }

    fn get_owner(&self, slice: SliceIndex) -> Option<AggregatorIndex> {
        self.aggregators.owners[slice.0 as usize]
    }

    /// Orders a copy of a sum of the live round, to the slice's owner or its planned replica if possible.
    fn replicate_live_sum(&mut self, key: SumKey, digest: Digest) {
        let planned = [self.get_owner(key.slice), self.aggregators.replica_plan.get_destination(key.slice)];
        let preferred = planned.into_iter().flatten().find(|&index| self.can_receive(index, key, digest));
        self.replicate_sum(key, digest, Purpose::LiveRound { preferred });
    }

    /// The owner tries every source, so the only other route is another owner.
    fn copy_input(&mut self, owner: AggregatorIndex, key: SumKey, digest: Digest) {
        if self.aggregators.iterate_readable_holders(key, digest).next().is_some() {
            let transfer = self.resume_transfer(key, |destination| destination == owner);
            if self.is_stalled(&transfer) {
                self.stalled_aggregators.insert(owner, "copies to it keep timing out");
                let (copy_count, first_stalled_at) = (self.aggregators.iterate_copies(key).count(), self.now);
                let first = StalledInput { first_owner: owner, first_stalled_at, copy_count, is_repeated: false };
                let input = self.stalled_inputs.entry(key).or_insert(first);
                input.is_repeated = input.first_owner != owner;
            }
            self.transfers.insert(key, Transfer { destinations: vec![owner], ..transfer });
        }
        self.add_order(owner, key, digest);
    }

    fn plan_input_copies(&mut self, input: &Acceptance) {
        for (key, digest) in iterate_digests(input) {
            let owner = self.get_owner(key.slice).filter(|&owner| self.aggregators[owner].can_store());
            let copies = self.aggregators.iterate_valid_copies(key, digest);
            match owner.filter(|&owner| copies.clone().all(|copy| copy.holder != owner)) {
                Some(owner) => self.copy_input(owner, key, digest),
                None if Some(key.name.round) == self.live_round => self.replicate_live_sum(key, digest),
                // No replica has space reserved for the base.
                None => self.replicate_sum(key, digest, Purpose::Repair { order_limit: usize::MAX, reserved_bytes: 0 }),
            }
        }
    }

    /// Of the superseded checkpoints, only the first whose copies have begun keeps its orders. Acceptance then keeps up
    /// with a fold that outruns the copies.
    fn plan_checkpoints(&mut self, live: &LiveState) {
        let Self { aggregators, previous, .. } = *self;
        // The copies of a skipped checkpoint keep their space until a later one is accepted.
        let can_skip = self.ring.iter().all(|&index| aggregators.can_hold_all_checkpoints(&aggregators[index]));
        let (superseded, current) =
            live.checkpoints.split_at(if can_skip { live.find_last_sealed_index(aggregators) } else { 0 });
        let is_started = |pass: &&Pass| previous.range(get_key_range(pass.name)).next().is_some();
        for (earlier_count, pass) in superseded.iter().find(is_started).into_iter().chain(current).enumerate() {
            if self.transfers.len() >= MAX_CHECKPOINT_TRANSFER_COUNT {
                break;
            }
            self.plan_pending_slices(pass.name, earlier_count);
        }
    }

    fn plan_pending_slices(&mut self, name: SumName, earlier_count: usize) {
        for key in self.pending_keys.range(get_key_range(name)).copied().collect::<Vec<_>>() {
            self.plan_checkpoint(key, earlier_count);
        }
    }

    /// A replica has space reserved for one unaccepted checkpoint, so those after it must fit in its spare space.
    fn plan_checkpoint(&mut self, key: SumKey, earlier_count: usize) {
        let (aggregators, owner) = (self.aggregators, self.get_owner(key.slice));
        let Some(copy) = aggregators.iterate_copies(key).min_by_key(|copy| Some(copy.holder) != owner) else { return };
        if aggregators.is_replicated(key, copy.digest) {
            self.pending_keys.remove(&key);
        }
        let has_space = |replica: &Aggregator| {
            let sum_count = (earlier_count * replica.replica_count) as u64;
            aggregators.can_hold_all_checkpoints(replica)
                || aggregators.count_lookahead_bytes(replica) >= sum_count * (copy.byte_count + SUM_FILE_OVERHEAD_BYTES)
        };
        if aggregators
            .replica_plan
            .get_destination(key.slice)
            .map_or(earlier_count == 0, |index| has_space(&aggregators[index]))
        {
            self.replicate_live_sum(key, copy.digest);
        }
    }
}

impl Leader {
    /// Reduces `repair_keys` to exactly the slices of kept rounds that lack a copy, and updates `pending_keys`.
    pub(super) fn update_repair_keys(&mut self, state: &ClusterState) {
        let Self { aggregators, replication, .. } = self;
        // A holder can fail between the proposal of a commit and its application, so each new result is checked.
        let checked_round = replication.last_checked_round;
        let new_rounds = state.iterate_hot_results().rev().take_while(|(round, _)| round.shape.round > checked_round);
        for (round, manifest) in new_rounds {
            replication.repair_keys.extend(iterate_digests(manifest).map(|(key, _)| key));
            replication.third_copies.counts.mark_round_changed(round.shape.round);
            replication.last_checked_round = replication.last_checked_round.max(round.shape.round);
        }
        // A lost log may have used the round's number with more slices.
        let is_live = |key: &&SumKey| {
            state.get_live_round().is_some_and(|round| round.shape.round == key.name.round)
                && (key.slice.0 as usize) < state.shards.len()
        };
        if replication.pending_keys.first().filter(is_live).is_none() {
            replication.pending_keys.clear();
        }
        for &key in aggregators.changed_keys.iter().filter(is_live) {
            match aggregators.iterate_copies(key).next() {
                Some(_) => replication.pending_keys.insert(key),
                None => replication.pending_keys.remove(&key),
            };
            if let Some(reason) = aggregators.describe_divergence(key) {
                replication.divergence = Some((key.name.round, reason));
            }
        }
        for (_, manifest) in state.iterate_hot_results().filter(|_| !aggregators.changed_keys.is_empty()) {
            if manifest.iterate_names().any(|name| aggregators.changed_keys.range(get_key_range(name)).next().is_some())
            {
                replication.third_copies.counts.mark_round_changed(manifest.name.round);
            }
        }
        replication.repair_keys.append(&mut aggregators.changed_keys);
        replication
            .repair_keys
            .retain(|&key| find_kept_digest(state, key).is_some_and(|digest| !aggregators.is_replicated(key, digest)));
    }

    pub(super) fn update_copy_counts(&mut self, state: &ClusterState) {
        self.update_repair_keys(state);
        self.replication.third_copies.update_counts(state, &self.aggregators, self.clock.get_now());
    }

    pub(super) fn order_copies(&mut self, state: &ClusterState) {
        self.update_repair_keys(state);
        let Self { aggregators, replication, cold, .. } = self;
        aggregators.extend_verifications(self.clock.get_now());
        if let Some(round) = state.get_live_round() {
            let costs = aggregators.replica_plan.costs.get_or_insert_with(|| SliceCosts::new(state, round)).clone();
            aggregators.plan_replicas(costs);
        }
        replication.third_copies.update_queues(state, aggregators, cold.get_third_copy_batch(), self.clock.get_now());
        replication.update_link_failures(aggregators, state.get_live_round().map(|round| round.shape.round));
        let mut delivery_times = BTreeMap::new();
        for (&key, transfer) in &replication.transfers {
            let copied_at = transfer.destinations.iter().map(|&index| aggregators[index].copied_at).max().unwrap_or(0);
            for copy in aggregators.iterate_copies(key) {
                delivery_times.entry(copy.holder).and_modify(|time| *time = copied_at.max(*time)).or_insert(copied_at);
            }
        }
        let mut planner = Planner {
            aggregators,
            ring: aggregators.build_ring(),
            now: self.clock.get_now(),
            live_round: state.get_live_round().map(|round| round.shape.round),
            is_awaiting_failover: aggregators.is_awaiting_failover(),
            previous: &replication.transfers,
            pending_keys: &mut replication.pending_keys,
            transfers: BTreeMap::new(),
            orders: BTreeMap::new(),
            delivery_times,
            stalled_aggregators: BTreeMap::new(),
            paused: BTreeSet::new(),
            stalled_inputs: &mut replication.stalled_inputs,
            failed_links: &replication.failed_links,
            counts: &replication.third_copies.counts,
            next_round_bytes: replication.third_copies.reserve.count_next_round_bytes(),
            blocked_repairs: None,
        };
        if let (Some(live), Some(round)) = (&self.live, state.get_live_round()) {
            live.iterate_inputs(round).for_each(|input| planner.plan_input_copies(input));
            round.list_due_step_outputs().into_iter().for_each(|name| planner.plan_pending_slices(name, 0));
            planner.plan_checkpoints(live);
        }
        replication.stalled_aggregators = std::mem::take(&mut planner.stalled_aggregators);
        planner.paused = aggregators.collect_waiting_aggregators(!planner.transfers.is_empty(), planner.now);

        let paused = planner.paused.clone();
        replication.paused_since = (!paused.is_empty()).then(|| replication.paused_since.unwrap_or(planner.now));
        if replication.paused_since.is_some_and(|since| planner.now >= since + MAX_REPAIR_PAUSE_MS) {
            planner.paused.clear();
        }

        // An aggregator whose sums are unknown probably still has them.
        let may_start_repairs = !aggregators.is_any_unknown();
        let order_limit = if self.live.is_some() { BUSY_REPAIR_LIMIT } else { IDLE_REPAIR_LIMIT };
        // A surplus copy stays until its round expires, and only a commit expires one. Repairs that took the space of the
        // next round would therefore block all rounds, even after the lost aggregator has returned.
        let next_round_bytes = planner.next_round_bytes;
        let find_digest =
            |&key: &SumKey| (key, find_kept_digest(state, key).expect("repair_keys has only kept slices"));
        let mut running = Vec::from_iter(
            replication.transfers.keys().rev().filter(|key| replication.repair_keys.contains(key)).map(find_digest),
        );
        running.extend(cold.repairs.iter().filter(|(key, _)| replication.transfers.contains_key(key)));
        let expiring_rounds = LazyCell::new(|| {
            let mut rounds = RoundSet::from_iter(state.iterate_hot_results().map(|(round, _)| round.shape.round.0));
            rounds.extend(cold.listed_results.iter().map(|name| name.round.0));
            rounds.retain(|id| state.is_round_expiring(RoundId(id)));
            rounds
        });
        let is_waiting = |key: &SumKey, is_expiring| {
            may_start_repairs
                && expiring_rounds.contains(key.name.round.0) == is_expiring
                && !replication.transfers.contains_key(key)
                && aggregators.iterate_copies(*key).next().is_some()
        };
        let waiting = [false, true].into_iter().flat_map(|is_expiring| {
            let hot = replication.repair_keys.iter().rev().filter(move |key| is_waiting(key, is_expiring));
            hot.map(find_digest)
                .chain(cold.repairs.iter().copied().filter(move |(key, _)| is_waiting(key, is_expiring)))
        });
        let mut waiting_count = order_limit * planner.ring.len();
        if planner.now >= replication.next_scan_at {
            (waiting_count, replication.next_scan_at) = (usize::MAX, planner.now + REPAIR_SCAN_INTERVAL_MS);
        }
        for (key, digest) in running.into_iter().chain(waiting.take(waiting_count)) {
            let reserved_bytes = if expiring_rounds.contains(key.name.round.0) { next_round_bytes } else { 0 };
            planner.replicate_sum(key, digest, Purpose::Repair { order_limit, reserved_bytes });
        }
        for &(destination, key, digest) in &self.surplus.moves {
            planner.plan_move(destination, key, digest);
        }

        let Planner { transfers, mut orders, blocked_repairs, .. } = planner;
        let repair_demand = blocked_repairs.and_then(BlockedRepairs::into_demand);
        replication.transfers = transfers;
        // Most plans see only some repairs, so a demand lasts until it lapses or no slice lacks a copy.
        let is_repaired = replication.repair_keys.is_empty() && cold.findings.is_empty();
        if is_repaired || waiting_count == usize::MAX && repair_demand.is_some() {
            let demand = repair_demand.filter(|_| !is_repaired);
            replication.third_copies.reserve.repair_demand.set_value(demand, self.clock.get_now());
        }
        replication.third_copies.add_orders(aggregators, &mut orders, &paused, self.clock.get_now());
        for (index, aggregator) in aggregators.iterate_entries_mut() {
            aggregator.set_copies(orders.remove(&index).unwrap_or_default());
        }
        for (&index, cause) in &replication.stalled_aggregators {
            aggregators.exclude_aggregator(index, cause, self.clock.get_now());
        }
    }
}
