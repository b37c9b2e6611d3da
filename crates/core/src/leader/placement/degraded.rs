//! Evens out the rest of a round in which an aggregator has fallen far behind.
//!
//! A low rate alone is no reason, because it also follows the sites and the scheduler, and a move discards the slice's
//! unaccepted work.

use super::Moves;
use super::shares::{Shares, find_minimum};
use crate::cluster::Round;
use crate::geometry::get_length;
use crate::ids::SliceIndex;
use crate::leader::aggregators::{
    Aggregator, AggregatorIndex, Aggregators, MIN_MEASUREMENT_MS, NOISE_FRACTION, RateMeter,
};
use crate::leader::live::LiveState;
use crate::protocol::report::RoundProgress;

/// A slower aggregator is degraded once it lags by this fraction of the round, or its rate has been steady for as long.
const MIN_ROUND_FRACTION: f64 = 0.25;

/// The rates are those of the network, which spooled inputs do not need.
fn count_unreceived_bytes(progress: &RoundProgress) -> f64 {
    progress.remaining_bytes as f64
}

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
        let bytes = progress.map_or(0.0, count_unreceived_bytes);
        // Requested blocks still occupy the link after their slice has moved.
        let movable_bytes = (bytes - progress.map_or(0.0, |progress| progress.requested_bytes as f64)).max(0.0);
        let slices = progress.map_or(&[][..], |progress| &progress.slices);
        let total_fraction: f32 = slices.iter().map(|(_, done_fraction)| 1.0 - done_fraction).sum();
        let mut movable_slices: Vec<_> = (slices.iter())
            .filter(|(slice, done_fraction)| *done_fraction < 1.0 && aggregator.slices.binary_search(slice).is_ok())
            .map(|&(slice, done_fraction)| (slice, movable_bytes * f64::from((1.0 - done_fraction) / total_fraction)))
            .collect();
        movable_slices.sort_by(|left, right| left.1.total_cmp(&right.1));
        Self { bytes, rate, movable_slices }
    }

    fn get_seconds(&self, added_bytes: f64) -> f64 {
        (self.bytes + added_bytes) / self.rate
    }
}

/// Returns the owners that are saturated, slower than the median one and far behind it. The lag is the time for which
/// one was saturated longer, plus that of its additional bytes at the median rate.
fn list_degraded_owners(aggregators: &Aggregators, site_count: usize) -> Option<Vec<AggregatorIndex>> {
    let site_ms = 1000.0
        / aggregators.compute_median(|meter, progress| Some(meter.get_mean_rate()? / progress.share_bytes as f64))?;
    let compute_total_ms = |meter: &RateMeter, progress: &RoundProgress| {
        meter.saturated_ms as f64 + site_ms * count_unreceived_bytes(progress) / progress.share_bytes.max(1) as f64
    };
    // Of two in the middle, the faster one counts.
    let median_ms = -aggregators.compute_median(|meter, progress| Some(-compute_total_ms(meter, progress)))?;
    let median_rate = aggregators.compute_median(|meter, _| meter.get_recent_rate())?;
    let round_ms = site_ms * site_count as f64;
    let is_degraded = |meter: &RateMeter, progress: &RoundProgress| {
        let is_steady = meter.is_steady() && meter.saturated_ms as f64 >= MIN_ROUND_FRACTION * round_ms;
        // On a very slow link, incomplete blocks are a large part of the round.
        let incomplete_ms = site_ms * progress.leases.incomplete_bytes as f64 / progress.share_bytes.max(1) as f64;
        let min_lag_ms = if is_steady {
            NOISE_FRACTION * round_ms + incomplete_ms
        } else {
            (MIN_ROUND_FRACTION * round_ms).max(incomplete_ms)
        };
        progress.leases.is_receiving
            && meter.recent_rate < (1.0 - NOISE_FRACTION) * median_rate
            && compute_total_ms(meter, progress) > median_ms + min_lag_ms
    };
    let degraded = aggregators.iterate_entries().filter(|(_, entry)| {
        entry.get_active_progress().is_some_and(|progress| is_degraded(&entry.rate_meter, progress))
    });
    Some(degraded.map(|(index, _)| index).collect())
}

/// Returns one backlog for each entry of `shares`.
fn list_backlogs(aggregators: &Aggregators, shares: &Shares) -> Option<Vec<Backlog>> {
    let median_rate = aggregators.compute_median(|meter, _| meter.get_recent_rate())?;
    let members = shares.entries.iter().map(|share| &aggregators[share.index]);
    let get_rate = |member: &Aggregator| member.rate_meter.get_recent_rate().unwrap_or(median_rate * member.speed);
    Some(members.map(|member| Backlog::new(member, get_rate(member))).collect())
}

/// Returns the moves after which the round ends clearly sooner, and the seconds that they gain.
pub(super) fn plan_load_shedding(
    aggregators: &Aggregators,
    mut shares: Shares,
    live: &LiveState,
    round: &Round,
) -> Option<(Moves, f64)> {
    let undecided_count: u32 = live.undecided_groups.iter().map(|(_, site_count)| site_count).sum();
    // The owners that took over from an aggregator which has now returned may all be equally far behind.
    let is_any_unused = aggregators.iterate_entries().any(|(_, entry)| {
        entry.can_own() && entry.slices.is_empty() && entry.progress.as_ref().is_none_or(|p| p.share_bytes == 0)
    });
    let site_count = round.members.len() + undecided_count as usize;
    // Until most sites have offered, the rates follow the offers and the downloads.
    let are_rates_comparable = f64::from(undecided_count) <= NOISE_FRACTION * site_count as f64;
    let degraded_owners =
        list_degraded_owners(aggregators, site_count).filter(|_| are_rates_comparable).unwrap_or_default();
    (is_any_unused || !degraded_owners.is_empty()).then_some(())?;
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
    let may_donate =
        |index| is_any_unused || degraded_owners.contains(&index) || aggregators[index].rate_meter.is_steady();
    while let Some((slice, remaining_bytes)) = backlogs[donor].movable_slices.pop()
        && may_donate(shares.entries[donor].index)
    {
        let slice_bytes = get_length(&live.geometry.get_input_range(live.geometry.get_slice_lanes(slice)));
        let restart_bytes = remaining_bytes.max(slice_bytes as f64 * live.uploading_sites.len() as f64);
        let get_cost = |position: usize| {
            let replica_count = aggregators[shares.entries[position].index].replica_count;
            let seconds = backlogs[position].get_seconds(restart_bytes);
            // Equal loads drift apart and together again, so between them only an idle aggregator takes a slice.
            let get_load = |position: usize| shares.entries[position].owned_count as f64 / backlogs[position].rate;
            let is_less_loaded = degraded_owners.contains(&shares.entries[donor].index)
                && !degraded_owners.contains(&shares.entries[position].index)
                || backlogs[position].bytes == 0.0
                || get_load(position) * (1.0 + NOISE_FRACTION) < get_load(donor);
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
        // The time for the discarded work is lost if the sites or a shared link are the limit.
        let gain_seconds = initial_seconds - backlogs[donor].get_seconds(0.0) - discarded_bytes / total_rate;
        if gain_seconds > best_gain_seconds {
            (best_count, best_gain_seconds) = (moves.len(), gain_seconds);
        }
    }
    moves.truncate(best_count);
    (best_gain_seconds >= (MIN_MEASUREMENT_MS as f64 / 1000.0).max(NOISE_FRACTION * initial_seconds))
        .then_some((moves, best_gain_seconds))
}
