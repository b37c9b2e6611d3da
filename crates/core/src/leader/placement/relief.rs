//! Shortens the rest of a round in which an owner lags, or has more slices than its speed justifies.
//!
//! A move discards the slice's unaccepted work, so the plan takes the higher of two estimates for a source's rate and the
//! lower for a recipient's. An owner that does not lag gives slices only to those with a smaller share.

use std::collections::BTreeMap;

use super::Moves;
use super::shares::{Shares, find_minimum};
use crate::cluster::Round;
use crate::geometry::get_length;
use crate::ids::SliceIndex;
use crate::leader::aggregators::{
    Aggregator, AggregatorIndex, Aggregators, Comparison, MIN_MEASUREMENT_MS, NOISE_FRACTION,
};
use crate::leader::live::LiveState;
use crate::protocol::report::RoundProgress;

/// Speeds are measured over this fraction of the round. An owner that is as far behind lags whatever its speed.
const MEASURED_ROUND_FRACTION: f64 = 0.25;
/// The least gain, as a fraction of the remaining time, of moves that only even out the shares. Those rely on no rate.
const MIN_BALANCING_GAIN_FRACTION: f64 = 0.02;
/// A slice restarts at most this often in a round for a gain, so that moves cannot keep the round from finishing.
const MAX_MOVE_COUNT: u32 = 2;
/// So many sites are not all slow on one path by chance.
const MIN_WITNESS_COUNT: u32 = 8;
/// `status` names an owner that needs `MEASURED_ROUND_FRACTION` of the round, and this long, more than the median one.
const MIN_WARNED_SECONDS: f64 = 15.0;

/// An aggregator's remaining work after the planned moves. Rates are in bytes per second.
struct Backlog {
    bytes: f64,
    low_rate: f64,
    high_rate: f64,
    is_lagging: bool,
    /// Its report reflects the slices that it owns.
    is_current: bool,
    /// Its unfinished slices with their remaining bytes, the least advanced last.
    movable_slices: Vec<(SliceIndex, f64)>,
}

impl Backlog {
    fn get_seconds(&self) -> f64 {
        self.bytes / self.high_rate
    }
}

/// The state of relief in the live round.
#[derive(Default)]
pub(super) struct Relief {
    move_counts: BTreeMap<SliceIndex, u32>,
    /// Since when each owner of ordinary speed has lagged.
    lagging_since: BTreeMap<AggregatorIndex, u64>,
    /// Until then, the rates do not reflect the last moves.
    next_plan_at: u64,
    /// The owners that would finish long after the median one, and by how many seconds.
    pub late_owners: Vec<(AggregatorIndex, f64)>,
}

pub(super) struct ReliefPlan {
    pub moves: Moves,
    pub gain_seconds: f64,
    /// The speeds that the plan assumes.
    pub speeds: Vec<(AggregatorIndex, f64)>,
}

/// What one plan knows about the round.
struct Planner<'a> {
    aggregators: &'a Aggregators,
    live: &'a LiveState,
    comparison: Comparison,
    undecided_count: f64,
    site_count: f64,
    /// The time that the median owner needs for the whole round.
    round_seconds: f64,
    /// The median owner's `count_remaining_sites`.
    median_count: f64,
    /// How far behind it, as a fraction of the round, an owner of ordinary speed lags.
    min_lag: f64,
}

fn count_remaining_sites(progress: &RoundProgress) -> f64 {
    progress.remaining_bytes as f64 / progress.share_bytes.max(1) as f64
}

impl<'a> Planner<'a> {
    fn new(aggregators: &'a Aggregators, live: &'a LiveState, round: &Round, now: u64) -> Option<Self> {
        let undecided_count = live.count_undecided_sites() as f64;
        let site_count = round.members.len() as f64 + undecided_count;
        let site_seconds = aggregators.compute_median(|_, it| Some(it.share_bytes as f64 / it.compute_mean_rate()?))?;
        let round_seconds = site_count * site_seconds;
        let comparison = aggregators.compare_recent_rates((1000.0 * MEASURED_ROUND_FRACTION * round_seconds) as u64)?;
        // Of two in the middle, the one that is ahead counts.
        let median_count = -aggregators.compute_median(|_, progress| Some(-count_remaining_sites(progress)))?;
        let is_any_finished = aggregators.iterate_meters().any(|(_, progress)| progress.remaining_bytes == 0);
        // Waiting costs no throughput while every owner is busy, and starved ones take turns.
        let min_lag = match () {
            () if median_count == 0.0 => NOISE_FRACTION,
            () if aggregators.are_most_starved(now) && !is_any_finished => f64::INFINITY,
            () => MEASURED_ROUND_FRACTION,
        };
        let min_lag = min_lag.max(comparison.get_uplink_noise());
        Some(Self { aggregators, live, comparison, undecided_count, site_count, round_seconds, median_count, min_lag })
    }

    fn get_speed(&self, index: AggregatorIndex) -> f64 {
        let aggregator = &self.aggregators[index];
        self.comparison
            .get_speed(index, aggregator.speed)
            .map_or(aggregator.speed, |speed| aggregator.round_speed(speed))
    }

    fn count_slice_bytes(&self, slice: SliceIndex) -> f64 {
        get_length(&self.live.geometry.get_input_range(self.live.geometry.get_slice_lanes(slice))) as f64
    }

    fn is_lagging(&self, index: AggregatorIndex, progress: &RoundProgress) -> bool {
        let lag = (count_remaining_sites(progress) - self.median_count) / self.site_count;
        // A low rate with little left is usually that of the last few sites.
        let is_cause_known =
            self.comparison.is_limited(index) || progress.wait_report.awaited_count >= MIN_WITNESS_COUNT;
        let min_lag = match self.comparison.get_speed(index, self.aggregators[index].speed) {
            Some(..1.0) if is_cause_known && self.median_count == 0.0 => 0.0,
            Some(..1.0) => NOISE_FRACTION,
            _ => self.min_lag,
        };
        self.aggregators[index].speed_meter.is_saturated && lag > min_lag
    }

    fn list_movable_slices(&self, aggregator: &Aggregator, progress: &RoundProgress) -> Vec<(SliceIndex, f64)> {
        // Requested blocks still occupy the link after their slice has moved.
        let movable_bytes = progress.remaining_bytes.saturating_sub(progress.requested_bytes) as f64;
        let total_fraction: f32 = progress.slices.iter().map(|(_, done_fraction)| 1.0 - done_fraction).sum();
        let count_bytes = |&(slice, done_fraction): &(SliceIndex, f32)| {
            let fraction = f64::from((1.0 - done_fraction) / total_fraction.max(f32::MIN_POSITIVE));
            (slice, movable_bytes * fraction + self.undecided_count * self.count_slice_bytes(slice))
        };
        let mut slices: Vec<_> = progress.slices.iter().map(count_bytes).collect();
        let is_sending = aggregator.speed_meter.is_saturated || progress.remaining_bytes == 0;
        slices.retain(|&(slice, byte_count)| is_sending && byte_count > 0.0 && aggregator.slices.contains(&slice));
        slices.sort_by(|left, right| left.1.total_cmp(&right.1));
        slices
    }

    fn build_backlog(&self, index: AggregatorIndex) -> Backlog {
        let (aggregator, assumed_rate) =
            (&self.aggregators[index], self.comparison.get_median_rate() * self.get_speed(index));
        let recent_rate = self.comparison.get_recent_rate(index).unwrap_or(assumed_rate).max(1.0);
        let progress = aggregator.get_active_progress();
        Backlog {
            bytes: progress.map_or(0.0, |it| it.remaining_bytes as f64 + self.undecided_count * it.share_bytes as f64),
            low_rate: assumed_rate.min(recent_rate),
            high_rate: assumed_rate.max(recent_rate),
            is_lagging: progress.is_some_and(|progress| self.is_lagging(index, progress)),
            is_current: aggregator.progress.as_ref().map_or(0, |it| it.slices.len()) == aggregator.slices.len(),
            movable_slices: progress.map_or(Vec::new(), |progress| self.list_movable_slices(aggregator, progress)),
        }
    }

    fn list_late_owners(&self, shares: &Shares, backlogs: &[Backlog]) -> Vec<(AggregatorIndex, f64)> {
        let mut seconds: Vec<_> = backlogs.iter().map(Backlog::get_seconds).collect();
        let median_seconds = *seconds.select_nth_unstable_by((backlogs.len() - 1) / 2, f64::total_cmp).1;
        let min_seconds = MIN_WARNED_SECONDS.max(MEASURED_ROUND_FRACTION * self.round_seconds);
        let positions = (0..backlogs.len()).filter(|&it| backlogs[it].is_lagging || shares.is_above_limit(it));
        let delays = positions.map(|it| (shares.entries[it].index, backlogs[it].get_seconds() - median_seconds));
        delays.filter(|&(_, seconds)| seconds >= min_seconds).collect()
    }

    /// Moves slices from whichever owner would finish last. Returns the prefix of those moves that gains most, and its gain.
    fn plan_moves(&self, shares: &mut Shares, backlogs: &mut [Backlog]) -> Option<(Moves, f64)> {
        let total_rate: f64 = backlogs.iter().map(|backlog| backlog.low_rate).sum();
        let find_last =
            |backlogs: &[Backlog]| find_minimum(backlogs.len(), |position| Some(-backlogs[position].get_seconds()));
        let mut source = find_last(backlogs)?;
        let initial_seconds = backlogs[source].get_seconds();
        let min_fraction = if backlogs[source].is_lagging { NOISE_FRACTION } else { MIN_BALANCING_GAIN_FRACTION };
        let restarted_count = self.live.uploading_sites.len() as f64 + self.undecided_count;
        let (mut moves, mut discarded_bytes) = (Moves::new(), 0.0);
        let (mut best_count, mut gain_seconds) = (0, 0.0);
        while let Some((slice, remaining_bytes)) = backlogs[source].movable_slices.pop() {
            let restart_bytes = remaining_bytes.max(self.count_slice_bytes(slice) * restarted_count);
            let get_cost = |position: usize| {
                let (backlog, share) = (&backlogs[position], &shares.entries[position]);
                let seconds = (backlog.bytes + restart_bytes) / backlog.low_rate;
                let is_eligible = backlog.is_current
                    && seconds < backlogs[source].get_seconds()
                    && shares.is_below_limit(position)
                    && (backlogs[source].is_lagging || share.get_duration(1) < shares.entries[source].get_duration(0))
                    && shares.count_replica_slots(position, 1) >= Some(self.aggregators[share.index].replica_count);
                is_eligible.then_some(seconds)
            };
            let Some(recipient) = find_minimum(backlogs.len(), get_cost) else { break };
            backlogs[source].bytes -= remaining_bytes;
            backlogs[recipient].bytes += restart_bytes;
            backlogs[recipient].high_rate = backlogs[recipient].low_rate;
            shares.move_slice(source, recipient);
            moves.push((slice, shares.entries[recipient].index));

            discarded_bytes += restart_bytes - remaining_bytes;
            source = find_last(backlogs)?;
            // The time for the discarded work is lost if the sites or a shared link are the limit.
            let saved_seconds = initial_seconds - backlogs[source].get_seconds() - discarded_bytes / total_rate;
            if saved_seconds > gain_seconds {
                (best_count, gain_seconds) = (moves.len(), saved_seconds);
            }
        }
        moves.truncate(best_count);
        (gain_seconds >= (MIN_MEASUREMENT_MS as f64 / 1000.0).max(min_fraction * initial_seconds))
            .then_some((moves, gain_seconds))
    }
}

impl Relief {
    /// Owners restart their sums without a silent site at different times, and each seems to lag until the others have.
    fn confirm_lags(&mut self, planner: &Planner, shares: &Shares, backlogs: &mut [Backlog], now: u64) {
        let previous = std::mem::take(&mut self.lagging_since);
        for (share, backlog) in shares.entries.iter().zip(backlogs) {
            if backlog.is_lagging && planner.get_speed(share.index) >= 1.0 {
                let since =
                    previous.get(&share.index).filter(|_| planner.live.sites.suspects.is_empty()).map_or(now, |&at| at);
                self.lagging_since.insert(share.index, since);
                backlog.is_lagging = now - since >= MIN_MEASUREMENT_MS;
            }
        }
    }

    /// Updates `late_owners`, and returns the moves after which the round ends clearly sooner.
    pub fn plan_relief(
        &mut self,
        aggregators: &Aggregators,
        mut shares: Shares,
        (live, round): (&LiveState, &Round),
        now: u64,
    ) -> Option<ReliefPlan> {
        self.late_owners.clear();
        let planner = Planner::new(aggregators, live, round, now).filter(|_| !shares.entries.is_empty())?;
        let mut backlogs: Vec<_> = shares.entries.iter().map(|share| planner.build_backlog(share.index)).collect();
        self.confirm_lags(&planner, &shares, &mut backlogs, now);
        self.late_owners = planner.list_late_owners(&shares, &backlogs);
        if now < self.next_plan_at || !shares.is_uneven() && !backlogs.iter().any(|backlog| backlog.is_lagging) {
            return None;
        }
        for backlog in &mut backlogs {
            let may_move = |slice| backlog.is_current && self.move_counts.get(&slice) < Some(&MAX_MOVE_COUNT);
            backlog.movable_slices.retain(|&(slice, _)| may_move(slice));
        }
        shares.set_speeds(|index| planner.get_speed(index));
        let (moves, gain_seconds) = planner.plan_moves(&mut shares, &mut backlogs)?;
        moves.iter().for_each(|&(slice, _)| *self.move_counts.entry(slice).or_default() += 1);
        self.next_plan_at = now + MIN_MEASUREMENT_MS;
        Some(ReliefPlan { moves, gain_seconds, speeds: shares.entries.iter().map(|it| (it.index, it.speed)).collect() })
    }
}

impl LiveState {
    pub(super) fn count_undecided_sites(&self) -> usize {
        self.undecided_groups.iter().map(|&(_, site_count)| site_count as usize).sum()
    }
}
