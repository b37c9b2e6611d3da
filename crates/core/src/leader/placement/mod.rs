//! Moving slices: away from lost aggregators, and into proportion with the aggregators' speeds.

mod live_balance;

use std::collections::BTreeMap;

use super::aggregators::{Aggregator, AggregatorIndex, Aggregators, Liveness};
use super::live::LiveState;
use super::{Leader, ProposalId};
use crate::chain::SumKey;
use crate::cluster::{ClusterState, Command, Round, SliceMove};
use crate::ids::SliceIndex;

/// When most aggregators are silent the fault is more likely the leader's or the network's, so slices move later.
const MAJORITY_REPORT_TIMEOUT_MS: u64 = 6000;
/// A silent aggregator that has not exited may only be late. It keeps its slices for this fraction of
/// the round's expected duration, which bounds the cost if it is lost, and at most for `MAX_LATE_REPORT_TIMEOUT_MS`.
const LATE_REPORT_ROUND_FRACTION: f64 = 0.1;
const MAX_LATE_REPORT_TIMEOUT_MS: u64 = 15_000;
const LIVE_BALANCE_INTERVAL_MS: u64 = 500;
/// Moves during a round must promise a gain for this long without a pause, and after the last move.
const LIVE_BALANCE_CONFIRMATION_MS: u64 = 3000;
/// An aggregator gets more than the average number of slices only if its disk holds this many sums of each.
const SUMS_PER_SLICE: u64 = 8;

type Moves = Vec<(SliceIndex, AggregatorIndex)>;

/// The state of placement in the live round.
#[derive(Default)]
pub(super) struct PlacementTimers {
    next_live_balance_at: u64,
    /// Since when moves have promised a gain.
    gain_since: Option<u64>,
}

/// The slices that an aggregator would own after the planned moves.
struct Load {
    index: AggregatorIndex,
    slices: Vec<SliceIndex>,
    /// How many slices its disk has room for.
    slice_limit: usize,
    speed: f64,
}

impl Load {
    fn get_duration(&self, added_count: usize) -> f64 {
        (self.slices.len() + added_count) as f64 / self.speed
    }

    fn has_room(&self) -> bool {
        self.slices.len() < self.slice_limit
    }
}

fn list_loads(aggregators: &Aggregators, state: &ClusterState) -> Vec<Load> {
    let owners = aggregators.iterate_entries().filter(|(_, aggregator)| aggregator.can_own());
    let slice_count = aggregators.owners.len();
    let average_count = slice_count.div_ceil(owners.clone().count().max(1));
    let lane_count: u64 = state.get_model().vector.segments.iter().map(|segment| segment.lane_count).sum();
    let slice_disk_bytes = SUMS_PER_SLICE * 4 * lane_count.div_ceil(slice_count as u64).max(1);
    let build_load = |(index, owner): (AggregatorIndex, &Aggregator)| {
        let disk_bytes = owner.resources.as_ref().map_or(0, |resources| resources.disk_available_bytes);
        let slice_limit = average_count.max((disk_bytes / slice_disk_bytes) as usize);
        Load { index, slices: owner.slices.clone(), slice_limit, speed: owner.speed }
    };
    owners.map(build_load).collect()
}

fn find_minimum(count: usize, get_cost: impl Fn(usize) -> f64) -> Option<usize> {
    (0..count).map(|index| (index, get_cost(index))).min_by(|left, right| left.1.total_cmp(&right.1)).map(|min| min.0)
}

/// Returns why an owner that `plan_evacuation` chose cannot fold.
fn describe_loss(owner: &Aggregator, now: u64) -> String {
    let silent_ms = now - owner.reported_at;
    match owner.liveness {
        _ if owner.is_draining => "it is draining".into(),
        Liveness::Down if owner.has_exited() => {
            format!("it is disconnected and has not reported for {silent_ms} ms")
        }
        Liveness::Down => format!("it has not reported for {silent_ms} ms"),
        _ if owner.is_disk_failing() => "its disk is failing".into(),
        _ => "it is unreachable".into(),
    }
}

impl Leader {
    pub(super) fn propose_moves(&mut self, state: &ClusterState) {
        if self.proposals_in_flight.contains(&ProposalId::Move) {
            return;
        }
        let now = self.clock.get_now();
        let live = self.live.as_ref().zip(state.get_live_round());
        let moves = plan_evacuation(&self.aggregators, state, live, self.compute_late_timeout_ms(state), now);
        if !moves.is_empty() {
            self.propose_planned_moves(state, moves, |owner| describe_loss(owner, now));
        } else if live.is_none_or(|(_, round)| round.members.is_empty()) {
            let moves = plan_balance(list_loads(&self.aggregators, state));
            self.propose_planned_moves(state, moves, |owner| format!("its relative speed is {:.2}", owner.speed));
        } else if let Some((moves, gain_seconds)) = self.confirm_live_balance(state) {
            self.propose_planned_moves(state, moves, |owner| {
                format!("its relative speed is {:.2}, and the moves should gain {gain_seconds:.1} s", owner.speed)
            });
        }
    }

    fn propose_planned_moves(&mut self, state: &ClusterState, moves: Moves, describe: impl Fn(&Aggregator) -> String) {
        let aggregators = &self.aggregators;
        let mut recipients: BTreeMap<_, Vec<String>> = BTreeMap::new();
        let build_move = |(slice, owner): (SliceIndex, AggregatorIndex)| {
            let (shard, owner) = (&state.shards[slice.0 as usize], aggregators[owner].spec.name.clone());
            recipients.entry(&shard.owner).or_default().push(format!("{slice} to {owner}"));
            SliceMove { slice, epoch: shard.epoch, owner }
        };
        let moves: Vec<_> = moves.into_iter().map(build_move).collect();
        let describe_donor = |(donor, recipients): (&String, Vec<String>)| {
            let cause = aggregators.find_index(donor).map_or("it is removed".into(), |i| describe(&aggregators[i]));
            format!("moving slices from {donor} because {cause}: {}", recipients.join(", "))
        };
        let messages: Vec<_> = recipients.into_iter().map(describe_donor).collect();
        self.aggregators.log_messages.extend(messages);
        if !moves.is_empty() {
            self.propose(ProposalId::Move, Command::MoveSlices(moves));
        }
    }

    /// Measures the speeds, and returns the moves that shorten the live round once their gain has lasted.
    fn confirm_live_balance(&mut self, state: &ClusterState) -> Option<(Moves, f64)> {
        let (now, timers, aggregators) = (self.clock.get_now(), &mut self.placement_timers, &mut self.aggregators);
        if now < timers.next_live_balance_at {
            return None;
        }
        timers.next_live_balance_at = now + LIVE_BALANCE_INTERVAL_MS;
        let plan = aggregators.update_speeds().and_then(|median_rate| {
            let live = self.live.as_ref().filter(|live| !live.sites.is_overloaded)?;
            live_balance::plan_live_balance(aggregators, list_loads(aggregators, state), live, median_rate, now)
        });
        timers.gain_since = plan.as_ref().map(|_| timers.gain_since.unwrap_or(now).max(aggregators.moved_at));
        plan.filter(|_| timers.gain_since.is_some_and(|since| now - since >= LIVE_BALANCE_CONFIRMATION_MS))
    }

    /// Returns how long an aggregator that may only be late keeps its slices.
    fn compute_late_timeout_ms(&self, state: &ClusterState) -> u64 {
        let Some(round) = state.get_live_round() else { return 0 };
        let (mut remaining_bytes, mut total_rate) = (0.0, 0.0);
        for (_, aggregator) in self.aggregators.iterate_entries() {
            if let Some((progress, resources)) = aggregator.progress.as_ref().zip(aggregator.resources.as_ref()) {
                remaining_bytes += progress.remaining_bytes as f64;
                total_rate += resources.ingress_capacity;
            }
        }
        let remaining_ms = if total_rate > 0.0 { 1000.0 * remaining_bytes / total_rate } else { 0.0 };
        let elapsed_ms = self.clock.get_wall_time().saturating_sub(round.opened_at_ms) as f64;
        ((LATE_REPORT_ROUND_FRACTION * (elapsed_ms + remaining_ms)) as u64).min(MAX_LATE_REPORT_TIMEOUT_MS)
    }
}

/// Moves the slices whose owner cannot fold them. A silent owner keeps its slices until a round needs them.
fn plan_evacuation(
    aggregators: &Aggregators,
    state: &ClusterState,
    live: Option<(&LiveState, &Round)>,
    late_timeout_ms: u64,
    now: u64,
) -> Moves {
    let count_aggregators =
        |liveness| aggregators.iterate_entries().filter(|(_, entry)| entry.liveness == liveness).count();
    let is_majority_down = count_aggregators(Liveness::Down) > count_aggregators(Liveness::Up);
    let timeout_ms = aggregators.report_timeout_ms.max(if is_majority_down { MAJORITY_REPORT_TIMEOUT_MS } else { 0 });
    // After an outage of all aggregators, the first one to return must not receive every slice.
    let candidates = aggregators.iterate_entries().filter(|(_, aggregator)| aggregator.can_own());
    let Some(observed_since) = candidates.map(|(_, aggregator)| aggregator.responsive_since).min() else {
        return Vec::new();
    };
    let is_lost = |owner: &Aggregator| match owner.liveness {
        _ if owner.is_draining => true,
        Liveness::Down => {
            let timeout_ms = if owner.has_exited() { timeout_ms } else { timeout_ms.max(late_timeout_ms) };
            live.is_some() && now - owner.reported_at.max(observed_since) >= timeout_ms
        }
        Liveness::Up => !owner.can_own(),
        Liveness::Unknown => false,
    };
    let owners = aggregators.owners.iter().enumerate();
    let lost = owners.filter(|(_, owner)| owner.is_none_or(|owner| is_lost(&aggregators[owner])));
    let lost_slices: Vec<_> = lost.map(|(slice, _)| SliceIndex(slice as u32)).collect();
    if lost_slices.is_empty() || aggregators.is_any_unknown() {
        return Vec::new();
    }

    let final_name = live.and_then(|(live, _)| live.get_final_name());
    let base_name = live.and_then(|(_, round)| Some(round.acceptance.as_ref()?.name));
    let mut loads = list_loads(aggregators, state);
    let choose_owner = |slice| {
        let get_cost = |position: usize| {
            let load: &Load = &loads[position];
            let is_held = |name: Option<_>| {
                name.is_some_and(|name| aggregators[load.index].sums.contains(&SumKey { name, slice }))
            };
            // The holder of the result has nothing left to do, and the holder of the base wins a tie.
            match () {
                () if is_held(final_name) => 0.0,
                () if !load.has_room() => f64::INFINITY,
                () => load.get_duration(1) - if is_held(base_name) { 0.5 } else { 0.0 },
            }
        };
        let position = find_minimum(loads.len(), get_cost).expect("a candidate exists");
        loads[position].slices.push(slice);
        (slice, loads[position].index)
    };
    lost_slices.into_iter().map(choose_owner).collect()
}

/// Evens out the durations of the working aggregators, while no round has work to lose.
fn plan_balance(mut loads: Vec<Load>) -> Moves {
    let get_excess = |load: &Load| if load.slices.len() > load.slice_limit { f64::MAX } else { load.get_duration(0) };
    let get_cost = |load: &Load| if load.has_room() { load.get_duration(1) } else { f64::INFINITY };
    let mut moves = Moves::new();
    while let Some(donor) = find_minimum(loads.len(), |position| -get_excess(&loads[position]))
        && let Some(recipient) = find_minimum(loads.len(), |position| get_cost(&loads[position]))
        && get_cost(&loads[recipient]) < get_excess(&loads[donor])
    {
        let slice = loads[donor].slices.pop().expect("a donor has a slice");
        loads[recipient].slices.push(slice);
        moves.push((slice, loads[recipient].index));
    }
    moves
}
