//! Moving slices: away from lost and slow aggregators, and back into balance between rounds.

use super::aggregators::{Aggregator, AggregatorIndex, Aggregators, Liveness};
use super::live::LiveState;
use super::{Leader, ProposalId};
use crate::chain::SumKey;
use crate::cluster::{ClusterState, Command, Round, SliceMove};
use crate::geometry::get_length;
use crate::ids::SliceIndex;

/// When most aggregators are silent the fault is more likely the leader's or the network's, so slices move later.
const MAJORITY_REPORT_TIMEOUT_MS: u64 = 6000;
/// An aggregator is slow while its capacity is below this fraction of the median,
const SLOW_CAPACITY_RATIO: f64 = 0.7;
/// it receives at this fraction of its own capacity or more,
const SATURATION_RATIO: f64 = 0.5;
/// and it needs this many seconds to reach the median's position.
const MIN_BACKLOG_SECONDS: f64 = 1.0;
/// It must be slow for this long without a pause, and after the last move.
const SLOW_CONFIRMATION_MS: u64 = 3500;
/// A move during a round must shorten the rest of the round by both this many seconds and this fraction.
const MIN_GAIN_SECONDS: f64 = 2.0;
const MIN_GAIN_FRACTION: f64 = 0.1;
/// A slow aggregator without slices cannot be measured, so its speed is raised by this factor after each round.
const SPEED_RECOVERY_FACTOR: f64 = 1.25;

type Moves = Vec<(SliceIndex, AggregatorIndex)>;

/// The slices that an aggregator would own after the planned moves.
struct Load {
    index: AggregatorIndex,
    slices: Vec<SliceIndex>,
    speed: f64,
}

impl Load {
    fn get_duration(&self, added_count: usize) -> f64 {
        (self.slices.len() + added_count) as f64 / self.speed
    }
}

fn list_loads(aggregators: &Aggregators) -> Vec<Load> {
    let owners = aggregators.iterate_entries().filter(|(_, aggregator)| aggregator.can_own());
    owners.map(|(index, owner)| Load { index, slices: owner.slices.clone(), speed: owner.speed }).collect()
}

fn find_minimum(count: usize, get_cost: impl Fn(usize) -> f64) -> Option<usize> {
    (0..count).min_by(|&left, &right| get_cost(left).total_cmp(&get_cost(right)))
}

fn compute_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

fn get_capacity(aggregator: &Aggregator) -> f64 {
    aggregator.resources.as_ref().map_or(0.0, |resources| resources.ingress_capacity)
}

fn compute_median_capacity(aggregators: &Aggregators) -> Option<f64> {
    let active = aggregators.iterate_entries().filter(|(_, aggregator)| aggregator.get_active_progress().is_some());
    compute_median(active.map(|(_, aggregator)| get_capacity(aggregator))).filter(|&capacity| capacity > 0.0)
}

/// Measures the slow aggregators again when a round ends, so that one that has recovered gets its slices back.
pub(super) fn update_speeds(aggregators: &mut Aggregators) {
    let Some(median_capacity) = compute_median_capacity(aggregators) else { return };
    for (_, aggregator) in aggregators.iterate_entries_mut().filter(|(_, aggregator)| aggregator.speed < 1.0) {
        let speed = match aggregator.get_active_progress() {
            Some(_) => (get_capacity(aggregator) / median_capacity).max(aggregator.speed),
            None => aggregator.speed * SPEED_RECOVERY_FACTOR,
        };
        aggregator.speed = if speed < SLOW_CAPACITY_RATIO { speed } else { 1.0 };
    }
}

impl Leader {
    pub(super) fn propose_moves(&mut self, state: &ClusterState) {
        if self.proposals_in_flight.contains(&ProposalId::Move) {
            return;
        }
        let now = self.clock.get_now();
        let live = self.live.as_ref().zip(state.get_live_round());
        let mut moves = plan_evacuation(&self.aggregators, live, now);
        if moves.is_empty() {
            moves = match live.filter(|(_, round)| !round.members.is_empty()) {
                Some((live, _)) => plan_relief(&mut self.aggregators, live, now),
                None => plan_balance(&self.aggregators),
            };
        }
        let build_move = |(slice, owner): (SliceIndex, AggregatorIndex)| {
            let owner = self.aggregators[owner].spec.name.clone();
            SliceMove { slice, epoch: state.shards[slice.0 as usize].epoch, owner }
        };
        if !moves.is_empty() {
            self.propose(ProposalId::Move, Command::MoveSlices(moves.into_iter().map(build_move).collect()));
        }
    }
}

/// Moves the slices whose owner cannot fold them. A silent owner keeps its slices until a round needs them.
fn plan_evacuation(aggregators: &Aggregators, live: Option<(&LiveState, &Round)>, now: u64) -> Moves {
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
        Liveness::Down => live.is_some() && now - owner.reported_at.max(observed_since) >= timeout_ms,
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
    let mut loads = list_loads(aggregators);
    let choose_owner = |slice| {
        let get_cost = |position: usize| {
            let load: &Load = &loads[position];
            let is_held = |name: Option<_>| {
                name.is_some_and(|name| aggregators[load.index].sums.contains(&SumKey { name, slice }))
            };
            // The holder of the result has nothing left to do, and the holder of the base wins a tie.
            if is_held(final_name) { 0.0 } else { load.get_duration(1) - if is_held(base_name) { 0.5 } else { 0.0 } }
        };
        let position = find_minimum(loads.len(), get_cost).expect("a candidate exists");
        loads[position].slices.push(slice);
        (slice, loads[position].index)
    };
    lost_slices.into_iter().map(choose_owner).collect()
}

/// Evens out the durations of the working aggregators, while no round has work to lose.
fn plan_balance(aggregators: &Aggregators) -> Moves {
    let mut loads = list_loads(aggregators);
    let mut moves = Moves::new();
    while let Some(donor) = find_minimum(loads.len(), |position| -loads[position].get_duration(0))
        && let Some(recipient) = find_minimum(loads.len(), |position| loads[position].get_duration(1))
        && loads[recipient].get_duration(1) < loads[donor].get_duration(0)
    {
        let slice = loads[donor].slices.pop().expect("a donor has a slice");
        loads[recipient].slices.push(slice);
        moves.push((slice, loads[recipient].index));
    }
    moves
}

/// An aggregator's remaining work in the live round.
struct Backlog {
    index: AggregatorIndex,
    bytes: f64,
    capacity: f64,
    /// The slices that may move with their remaining bytes, the least advanced last.
    movable_slices: Vec<(SliceIndex, f64)>,
}

impl Backlog {
    fn get_seconds(&self, added_bytes: f64) -> f64 {
        (self.bytes + added_bytes) / self.capacity
    }
}

/// Starts or resets the timer of each aggregator that is saturated at a low rate and has fallen behind.
fn update_slow_timers(aggregators: &mut Aggregators, median_capacity: f64, now: u64) {
    let get_remaining_site_count = |aggregator: &Aggregator| {
        aggregator
            .get_active_progress()
            .map(|progress| progress.remaining_bytes as f64 / progress.share_bytes.max(1) as f64)
    };
    let counts = aggregators.iterate_entries().filter_map(|(_, aggregator)| get_remaining_site_count(aggregator));
    let median_count = -compute_median(counts.map(|count| -count)).unwrap_or(0.0);
    let moved_at = aggregators.moved_at;
    for (_, aggregator) in aggregators.iterate_entries_mut() {
        let is_slow =
            aggregator.get_active_progress().zip(aggregator.resources.as_ref()).is_some_and(|(progress, resources)| {
                // The capacity lags behind the rate of an aggregator that is still raising its concurrency.
                let capacity = resources.ingress_capacity.max(resources.ingress_rate);
                let backlog_bytes = progress.remaining_bytes as f64 - median_count * progress.share_bytes as f64;
                capacity > 0.0
                    && capacity < SLOW_CAPACITY_RATIO * median_capacity
                    && resources.ingress_rate >= SATURATION_RATIO * capacity
                    && backlog_bytes >= MIN_BACKLOG_SECONDS * capacity
            });
        aggregator.slow_since = is_slow.then(|| aggregator.slow_since.unwrap_or(now).max(moved_at));
    }
}

/// Moves slices away from slow aggregators if the round then ends clearly sooner. A moved slice restarts from the base.
fn plan_relief(aggregators: &mut Aggregators, live: &LiveState, now: u64) -> Moves {
    let Some(median_capacity) = compute_median_capacity(aggregators) else { return Vec::new() };
    update_slow_timers(aggregators, median_capacity, now);
    let is_slow = |aggregator: &Aggregator| aggregator.slow_since.is_some_and(|at| now - at >= SLOW_CONFIRMATION_MS);
    if !aggregators.iterate_entries().any(|(_, aggregator)| is_slow(aggregator)) {
        return Vec::new();
    }
    let build_backlog = |(index, aggregator): (AggregatorIndex, &Aggregator)| {
        let progress = aggregator.get_active_progress();
        let bytes = progress.map_or(0.0, |progress| progress.remaining_bytes as f64);
        let capacity = progress.map_or(median_capacity * aggregator.speed, |_| get_capacity(aggregator)).max(1.0);
        let slices = progress.filter(|_| is_slow(aggregator)).map_or(&[][..], |progress| &progress.slices);
        let total_fraction: f32 = slices.iter().map(|(_, done_fraction)| 1.0 - done_fraction).sum();
        let mut movable_slices: Vec<_> = (slices.iter())
            .filter(|(slice, done_fraction)| *done_fraction < 1.0 && aggregator.slices.contains(slice))
            .map(|&(slice, done_fraction)| (slice, bytes * f64::from((1.0 - done_fraction) / total_fraction)))
            .collect();
        movable_slices.sort_by(|left, right| left.1.total_cmp(&right.1));
        Backlog { index, bytes, capacity, movable_slices }
    };
    let mut backlogs: Vec<_> =
        aggregators.iterate_entries().filter(|(_, entry)| entry.can_own()).map(build_backlog).collect();
    let get_finish_seconds = |backlogs: &[Backlog]| backlogs.iter().map(|b| b.get_seconds(0.0)).fold(0.0, f64::max);
    let initial_seconds = get_finish_seconds(&backlogs);

    let mut moves = Moves::new();
    while let Some(donor) = find_minimum(backlogs.len(), |position| -backlogs[position].get_seconds(0.0))
        && let Some((slice, remaining_bytes)) = backlogs[donor].movable_slices.pop()
    {
        let slice_bytes = get_length(&live.geometry.get_input_range(live.geometry.get_slice_lanes(slice)));
        let restart_bytes = slice_bytes as f64 * live.uploading_sites.len() as f64;
        let get_cost = |position: usize| backlogs[position].get_seconds(restart_bytes);
        let recipient = find_minimum(backlogs.len(), get_cost).expect("the donor is a candidate");
        if get_cost(recipient) >= backlogs[donor].get_seconds(0.0) {
            break;
        }
        backlogs[donor].bytes -= remaining_bytes;
        backlogs[recipient].bytes += restart_bytes;
        moves.push((slice, backlogs[recipient].index));
    }
    if initial_seconds - get_finish_seconds(&backlogs) < MIN_GAIN_SECONDS.max(MIN_GAIN_FRACTION * initial_seconds) {
        return Vec::new();
    }
    for (_, aggregator) in aggregators.iterate_entries_mut().filter(|(_, aggregator)| is_slow(aggregator)) {
        aggregator.speed = get_capacity(aggregator) / median_capacity;
    }
    moves
}
