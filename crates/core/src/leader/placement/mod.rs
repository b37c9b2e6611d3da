//! Moving slices: away from lost or lagging aggregators, and between rounds into proportion with their speeds.

mod input_holders;
mod relief;
mod replica_plan;
mod shares;
mod sized;
mod storage_wait;

use std::collections::BTreeMap;

use self::input_holders::plan_moves_to_holders;
use self::relief::{Relief, ReliefPlan};
pub(super) use self::replica_plan::ReplicaPlan;
pub(super) use self::shares::Shares;
use self::shares::find_minimum;
pub(super) use self::sized::SizedPlanner;
use self::storage_wait::StorageWait;
use super::aggregators::{Aggregator, AggregatorIndex, Aggregators, Liveness};
use super::capacity::SliceCosts;
use super::explain::format_list;
use super::live::LiveState;
use super::{Leader, ProposalId};
use crate::cluster::{ClusterState, Command, Round, SliceMove};
use crate::ids::{SliceIndex, Version};
use crate::protocol::view::RoundState;
use crate::sum_name::SumKey;

/// `status` names an aggregator below this speed.
const MIN_UNWARNED_SPEED: f64 = 0.67;
const NO_SPACE_CAUSE: &str = "the round does not fit on the disks otherwise";

type Moves = Vec<(SliceIndex, AggregatorIndex)>;

/// The state of placement in the live round.
#[derive(Default)]
pub(super) struct PlacementTimers {
    /// The disk space that a slice needs in the next round, while none is live, and the state that it was computed from.
    expected_costs: Option<(Version, SliceCosts)>,
    /// Those of a refused round, which may fit once the holders of its step's inputs own their slices.
    refused_costs: Option<SliceCosts>,
    /// The round does not fit on the disks without the lost aggregators.
    is_evacuation_blocked: bool,
    storage_wait: StorageWait,
    relief: Relief,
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
    /// Returns whether slices will move so that `round`, which does not fit on the disks, needs less space.
    pub(super) fn request_moves_to_holders(&mut self, state: &ClusterState, round: &Round) -> bool {
        if self.live.is_some() || round.step.is_none() || self.aggregators.is_any_unknown() {
            return false;
        }
        let costs = SliceCosts::new(state, round);
        let has_moves = !plan_moves_to_holders(&self.aggregators, costs.clone()).is_empty();
        self.placement_timers.refused_costs = has_moves.then_some(costs);
        has_moves
    }

    pub(super) fn propose_moves(&mut self, state: &ClusterState) {
        self.review_storage_wait(state);
        self.review_restart_loop(state);
        if self.proposals_in_flight.contains(&ProposalId::Move) {
            return;
        }
        let now = self.clock.get_now();
        let live = self.live.as_ref().zip(state.get_live_round());
        let has_new_rates = live.is_some_and(|(live, round)| {
            self.aggregators.sample_rates(round.members.len(), live.count_undecided_sites(), now)
        });
        let costs = match (live, self.aggregators.replica_plan.costs.clone()) {
            (_, Some(costs)) => costs,
            (Some((_, round)), None) => SliceCosts::new(state, round),
            (None, None) => {
                let expected = &mut self.placement_timers.expected_costs;
                expected.take_if(|(version, _)| *version != state.version);
                expected
                    .get_or_insert_with(|| (state.version, SliceCosts::new(state, &state.predict_round())))
                    .1
                    .clone()
            }
        };
        let shares = Shares::new(&self.aggregators, costs, Aggregator::can_store);
        let lost_slices = self.aggregators.list_lost_slices(live.is_some(), self.is_any_owner_finished(state), now);
        if let Some(planner) = SizedPlanner::new(&self.aggregators, &shares).filter(|_| live.is_some()) {
            let placement = planner.plan_placement();
            self.placement_timers.is_evacuation_blocked = placement.is_none() && !lost_slices.is_empty();
            // A silent owner keeps its slices until they count as lost.
            let is_due = |&(slice, recipient): &(SliceIndex, AggregatorIndex)| {
                let owner =
                    self.aggregators.owners[slice.0 as usize].filter(|&owner| self.aggregators[owner].can_own());
                lost_slices.contains(&slice)
                    || owner.is_some_and(|owner| owner != recipient && !self.aggregators.is_any_unknown())
            };
            let owners = (0..).map(SliceIndex).zip(placement.into_iter().flatten().map(|[owner, _]| owner));
            let describe =
                |owner: &Aggregator| if owner.can_own() { NO_SPACE_CAUSE.into() } else { describe_loss(owner, now) };
            return self.propose_planned_moves(state, owners.filter(is_due).collect(), describe);
        }
        let moves = plan_evacuation(&self.aggregators, shares.clone(), live, &lost_slices);
        self.placement_timers.is_evacuation_blocked = moves.len() < lost_slices.len();
        let lacks_space = self.aggregators.can_replicate() && !shares.has_disk_space();
        if !moves.is_empty() {
            self.propose_planned_moves(state, moves, |owner| describe_loss(owner, now));
        } else if let Some(costs) = self.placement_timers.refused_costs.take() {
            let moves = plan_moves_to_holders(&self.aggregators, costs);
            self.propose_planned_moves(state, moves, |_| NO_SPACE_CAUSE.into());
        } else if lacks_space && !self.aggregators.is_any_unknown() {
            let moves = plan_balance(&self.aggregators, &shares).unwrap_or_default();
            self.propose_planned_moves(state, moves, |_| NO_SPACE_CAUSE.into());
        } else if live.is_none_or(|(_, round)| round.members.is_empty()) {
            let moves = plan_balance(&self.aggregators, &shares).unwrap_or_default();
            let describe = |owner: &Aggregator| match owner.speed {
                1.0 => "others have smaller shares".into(),
                speed => format!("its relative speed is {speed:.2}"),
            };
            self.propose_planned_moves(state, moves, describe);
        } else if let Some(live) = live.filter(|_| has_new_rates)
            && let Some(ReliefPlan { moves, gain_seconds, speeds }) =
                self.placement_timers.relief.plan_relief(&self.aggregators, shares, live, now)
        {
            speeds.into_iter().for_each(|(index, speed)| self.aggregators[index].speed = speed);
            self.propose_planned_moves(state, moves, |owner| {
                let cause = match owner.speed {
                    ..1.0 => format!("it receives only {:.0}% of the median rate", 100.0 * owner.speed),
                    _ => "it has more work left than others".into(),
                };
                format!("{cause}, and the moves should gain {gain_seconds:.1} s")
            });
        }
    }

    pub(super) fn list_placement_warnings(&self) -> impl Iterator<Item = String> {
        let late_owners = self.placement_timers.relief.late_owners.iter();
        let late =
            late_owners.map(|&(index, seconds)| format!("{} ({seconds:.0} s)", self.aggregators[index].spec.name));
        let entries = self.aggregators.iterate_entries().map(|(_, entry)| entry);
        let slow = (entries.filter(|entry| entry.can_own() && entry.speed < MIN_UNWARNED_SPEED))
            .map(|entry| format!("{} ({:.0}%)", entry.spec.name, 100.0 * entry.speed));
        let remedy = "check the link, the processors and the disk";
        [
            format_list(late).map(|names| {
                format!("the live round ends long after its median aggregator because of {names}; {remedy}")
            }),
            format_list(slow).map(|names| {
                format!("fewer slices are on {names}, by the rate relative to the median aggregator; {remedy}")
            }),
        ]
        .into_iter()
        .flatten()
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
        let describe_source = |(source, recipients): (&String, Vec<String>)| {
            let cause = aggregators.find_index(source).map_or("it is removed".into(), |i| describe(&aggregators[i]));
            format!("moving slices from {source} because {cause}: {}", recipients.join(", "))
        };
        let messages: Vec<_> = recipients.into_iter().map(describe_source).collect();
        self.aggregators.log_messages.extend(messages);
        if !moves.is_empty() {
            self.propose(ProposalId::Move, Command::MoveSlices(moves));
        }
    }

    /// In an open round, owners are also idle while they wait for offers.
    fn is_any_owner_finished(&self, state: &ClusterState) -> bool {
        let is_closed = state.get_live_round().is_some_and(|round| round.state == RoundState::Closed);
        let is_any_idle =
            self.aggregators.iterate_meters().any(|(meter, progress)| meter.is_idle || progress.remaining_bytes == 0);
        is_closed && is_any_idle
    }
}

/// Gives each lost slice to the aggregator that would then finish first, so that the work spreads over all of them.
///
/// Moves nothing in a round that would still not fit. It has to wait for an aggregator in any case, and the sums and
/// inputs of a partial failover would keep the space that it needs after that one's return.
fn plan_evacuation(
    aggregators: &Aggregators,
    mut shares: Shares,
    live: Option<(&LiveState, &Round)>,
    lost_slices: &[SliceIndex],
) -> Moves {
    let final_name = live.and_then(|(live, _)| live.get_final_name());
    let checkpoint_name = live.and_then(|(_, round)| Some(round.acceptance.as_ref()?.name));
    if lost_slices.is_empty() {
        return Moves::new();
    }
    let costs = shares.costs.clone();
    let input_checks =
        Vec::from_iter(shares.entries.iter().map(|share| costs.build_input_check(&aggregators[share.index])));
    let choose_owner = |&slice: &SliceIndex| {
        let has_inputs = |position: usize| input_checks[position].as_ref().is_some_and(|is_held| is_held(&slice));
        let get_cost = |position: usize| {
            let share = &shares.entries[position];
            let aggregator = Some(&aggregators[share.index]).filter(|aggregator| aggregator.can_own())?;
            let is_held = |name: Option<_>| name.is_some_and(|name| aggregator.sums.contains(&SumKey { name, slice }));
            // The holder of the result has nothing left to do, and one of the checkpoint or the base wins a tie.
            match () {
                () if is_held(final_name) => Some(0.0),
                // A slice takes no space between rounds.
                () if shares.count_replica_slots(position, 1).is_none() => live.is_none().then_some(f64::INFINITY),
                () if is_held(checkpoint_name) => Some(share.get_duration(1) - 0.5),
                () => Some(share.get_duration(1) - if has_inputs(position) { 0.25 } else { 0.0 }),
            }
        };
        let position = find_minimum(shares.entries.len(), get_cost)?;
        shares.take_slice(aggregators.owners[slice.0 as usize], position, has_inputs(position));
        Some((slice, shares.entries[position].index))
    };
    let moves: Option<Moves> = lost_slices.iter().map(choose_owner).collect();
    // The only working failure domain needs a copy of every slice, whoever owns it.
    let does_round_fit =
        live.is_none() || !aggregators.can_replicate() || shares.can_hold_slices(aggregators.owners.len());
    moves.filter(|_| does_round_fit).unwrap_or_default()
}

/// Evens out the durations of the working aggregators, as far as their disks allow.
fn plan_balance(aggregators: &Aggregators, current: &Shares) -> Option<Moves> {
    let target = current.clone().balance_durations(current.count_slices())?.fit_replicas()?;
    if current.has_disk_space() && target.compute_imbalance() >= current.compute_imbalance() {
        return None;
    }
    let (mut slices, mut recipients) = (Vec::new(), Vec::new());
    for share in &target.entries {
        let mut owned = aggregators[share.index].slices.clone();
        if let Some(held) = target.costs.list_held_inputs(&aggregators[share.index]) {
            owned.sort_by_key(|slice| !held.contains(slice));
        }
        slices.extend(owned.iter().copied().skip(share.owned_count));
        recipients.extend(std::iter::repeat_n(share.index, share.owned_count.saturating_sub(owned.len())));
    }
    Some(slices.into_iter().zip(recipients).collect())
}
