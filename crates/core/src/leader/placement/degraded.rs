//! Evens out the rest of a round in which an aggregator is degraded. A moved slice restarts from the checkpoint, so
//! smaller differences between aggregators wait for the end of the round.

use super::Moves;
use super::shares::{Shares, find_minimum};
use crate::geometry::get_length;
use crate::ids::SliceIndex;
use crate::leader::aggregators::{Aggregator, Aggregators, RateMeter};
use crate::leader::live::LiveState;

/// An aggregator is degraded when its share takes this many times as long as the vector takes all together.
const DEGRADED_DURATION_RATIO: f64 = 1.25;
/// It must also have lost this much time, which is more than the order of the first connections explains.
const MIN_LAG_MS: f64 = 5000.0;
/// Moves must shorten the rest of the round by both this many seconds and this fraction, plus the time that all
/// aggregators together need for the discarded work, which is lost if the sites or a shared link are the limit.
const MIN_GAIN_SECONDS: f64 = 2.0;
const MIN_GAIN_FRACTION: f64 = 0.1;

/// An aggregator's remaining work after the planned moves.
struct Backlog {
    bytes: f64,
    rate: f64,
    /// The unfinished slices, with their remaining bytes, the least advanced last.
    movable_slices: Vec<(SliceIndex, f64)>,
}

impl Backlog {
    fn new(aggregator: &Aggregator, rate: f64) -> Self {
        let progress = aggregator.get_active_progress();
        let bytes = progress.map_or(0.0, |progress| progress.remaining_bytes as f64);
        let slices = progress.map_or(&[][..], |progress| &progress.slices);
        let total_fraction: f32 = slices.iter().map(|(_, done_fraction)| 1.0 - done_fraction).sum();
        let mut movable_slices: Vec<_> = (slices.iter())
            .filter(|(slice, done_fraction)| *done_fraction < 1.0 && aggregator.slices.binary_search(slice).is_ok())
            .map(|&(slice, done_fraction)| (slice, bytes * f64::from((1.0 - done_fraction) / total_fraction)))
            .collect();
        movable_slices.sort_by(|left, right| left.1.total_cmp(&right.1));
        Self { bytes, rate, movable_slices }
    }

    fn get_seconds(&self, added_bytes: f64) -> f64 {
        (self.bytes + added_bytes) / self.rate
    }
}

/// Returns one backlog for each entry of `shares`, if an aggregator is or was degraded in this round.
fn list_backlogs(aggregators: &Aggregators, shares: &Shares) -> Option<Vec<Backlog>> {
    let median_rate = aggregators.compute_median_rate(RateMeter::get_recent_rate)?;
    let members = shares.entries.iter().map(|share| &aggregators[share.index]);
    let get_rate = |member: &Aggregator| member.rate_meter.get_recent_rate().unwrap_or(median_rate * member.speed);
    let owners = members.clone().filter(|member| !member.slices.is_empty());
    let (total_rate, slice_count) = (owners.clone().map(get_rate).sum::<f64>(), shares.count_slices() as f64);
    let total_mean_rate: f64 = owners.filter_map(|owner| owner.rate_meter.get_mean_rate()).sum();
    let is_degraded = |member: &Aggregator| {
        let (meter, fraction) = (&member.rate_meter, member.slices.len() as f64 / slice_count);
        let lag_ms =
            meter.get_mean_rate().map(|rate| meter.busy_ms as f64 * (1.0 - rate / (fraction * total_mean_rate)));
        meter.was_degraded()
            || (DEGRADED_DURATION_RATIO * get_rate(member) <= fraction * total_rate && lag_ms >= Some(MIN_LAG_MS))
    };
    members.clone().any(is_degraded).then(|| members.map(|member| Backlog::new(member, get_rate(member))).collect())
}

/// Returns the moves after which the round ends clearly sooner, and the seconds that they gain.
pub(super) fn plan_load_shedding(
    aggregators: &Aggregators,
    mut shares: Shares,
    live: &LiveState,
) -> Option<(Moves, f64)> {
    // A report from before the last move still counts the moved work toward its previous owner.
    let is_outdated = |member: &Aggregator| {
        member
            .get_active_progress()
            .is_some_and(|progress| progress.slices.iter().map(|(slice, _)| slice).ne(&member.slices))
    };
    if shares.entries.iter().any(|share| is_outdated(&aggregators[share.index])) {
        return None;
    }
    let mut backlogs = list_backlogs(aggregators, &shares)?;
    let total_rate: f64 = backlogs.iter().map(|backlog| backlog.rate).sum();
    let find_last =
        |backlogs: &[Backlog]| find_minimum(backlogs.len(), |position| Some(-backlogs[position].get_seconds(0.0)));
    let mut donor = find_last(&backlogs)?;
    let initial_seconds = backlogs[donor].get_seconds(0.0);

    let (mut moves, mut discarded_bytes) = (Moves::new(), 0.0);
    let (mut best_count, mut best_gain_seconds) = (0, 0.0);
    while let Some((slice, remaining_bytes)) = backlogs[donor].movable_slices.pop() {
        let slice_bytes = get_length(&live.geometry.get_input_range(live.geometry.get_slice_lanes(slice)));
        let restart_bytes = remaining_bytes.max(slice_bytes as f64 * live.uploading_sites.len() as f64);
        let get_cost = |position: usize| {
            let replica_count = aggregators[shares.entries[position].index].replica_count;
            let seconds = backlogs[position].get_seconds(restart_bytes);
            // Equal loads drift apart and together again, so between them only an idle aggregator takes a slice.
            let get_load = |position: usize| shares.entries[position].owned_count as f64 / backlogs[position].rate;
            let is_less_loaded =
                backlogs[position].bytes == 0.0 || get_load(position) * (1.0 + MIN_GAIN_FRACTION) < get_load(donor);
            (is_less_loaded
                && shares.count_replica_slots(position, 1) >= Some(replica_count)
                && seconds < backlogs[donor].get_seconds(0.0))
            .then_some(seconds)
        };
        let Some(recipient) = find_minimum(backlogs.len(), get_cost) else { break };
        backlogs[donor].bytes -= remaining_bytes;
        backlogs[recipient].bytes += restart_bytes;
        shares.move_slice(donor, recipient);
        moves.push((slice, shares.entries[recipient].index));

        discarded_bytes += restart_bytes - remaining_bytes;
        donor = find_last(&backlogs)?;
        let gain_seconds = initial_seconds - backlogs[donor].get_seconds(0.0) - discarded_bytes / total_rate;
        if gain_seconds > best_gain_seconds {
            (best_count, best_gain_seconds) = (moves.len(), gain_seconds);
        }
    }
    moves.truncate(best_count);
    (best_gain_seconds >= MIN_GAIN_SECONDS.max(MIN_GAIN_FRACTION * initial_seconds))
        .then_some((moves, best_gain_seconds))
}
