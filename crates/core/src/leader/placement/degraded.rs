//! Evens out the rest of a round in which an aggregator has fallen far behind.
//!
//! A low rate alone is no evidence, because it also follows the sites and the scheduler. A wrong move discards the
//! slice's unaccepted work, whereas waiting costs no throughput until some aggregator is idle.

use super::Moves;
use super::shares::{Shares, find_minimum};
use crate::cluster::Round;
use crate::geometry::get_length;
use crate::ids::SliceIndex;
use crate::leader::aggregators::{Aggregator, Aggregators, RateMeter};
use crate::leader::live::LiveState;
use crate::protocol::report::RoundProgress;

/// An aggregator is degraded once it is behind the median one by this fraction of the round.
const MIN_LAG_FRACTION: f64 = 0.08;
/// A shorter lag only shows which aggregators a returning site has reached first.
const MIN_LAG_DURATION_MS: u64 = 1000;
/// Its peak rate shows its limit once it has been busy for this fraction of the round.
const MIN_OBSERVED_FRACTION: f64 = 0.25;
/// Moves must shorten the rest of the round by both this many seconds and this fraction, plus the time that all
/// aggregators together need for the discarded work, which is lost if the sites or a shared link are the limit.
const MIN_GAIN_SECONDS: f64 = 2.0;
const MIN_GAIN_FRACTION: f64 = 0.1;

/// The rates are those of the network, which spooled inputs do not need.
fn count_unreceived_bytes(progress: &RoundProgress) -> f64 {
    progress.remaining_bytes.saturating_sub(progress.prefetched_bytes) as f64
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

/// Returns whether an owner is behind the median one, and either has never been fast enough or keeps another idle.
/// The lag is the time for which it was busy longer, plus that of its additional bytes at the median pace.
fn is_any_degraded(
    aggregators: &Aggregators,
    site_count: usize,
    lagging_since: &mut Option<u64>,
    now: u64,
) -> Option<bool> {
    let site_seconds = 1.0
        / aggregators.compute_median(|meter, progress| Some(meter.get_mean_rate()? / progress.share_bytes as f64))?;
    let get_total_seconds = |meter: &RateMeter, progress: &RoundProgress| {
        let remaining_site_count = count_unreceived_bytes(progress) / progress.share_bytes.max(1) as f64;
        meter.busy_ms as f64 / 1000.0 + site_seconds * remaining_site_count
    };
    let get_peak_site_seconds =
        |meter: &RateMeter, progress: &RoundProgress| Some(progress.share_bytes as f64 / meter.peak_rate?);
    let round_seconds = site_seconds * site_count as f64;
    // Of two in the middle, the faster one counts.
    let median_seconds = -aggregators.compute_median(|meter, progress| Some(-get_total_seconds(meter, progress)))?;
    let max_total_seconds = median_seconds + MIN_LAG_FRACTION * round_seconds;
    let is_any_idle = aggregators.iterate_meters().any(|(meter, _)| meter.is_idle);
    let is_lagging = |&(meter, progress): &(_, _)| get_total_seconds(meter, progress) > max_total_seconds;
    let mut lagging = aggregators.iterate_meters().filter(is_lagging).peekable();
    *lagging_since = lagging.peek().map(|_| lagging_since.unwrap_or(now));
    let is_too_slow = |(meter, progress): (&RateMeter, &RoundProgress)| {
        meter.busy_ms as f64 / 1000.0 >= MIN_OBSERVED_FRACTION * round_seconds
            && get_peak_site_seconds(meter, progress) > Some((1.0 + MIN_LAG_FRACTION) * site_seconds)
    };
    Some(now - (*lagging_since)? >= MIN_LAG_DURATION_MS && (is_any_idle || lagging.any(is_too_slow)))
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
    lagging_since: &mut Option<u64>,
    now: u64,
) -> Option<(Moves, f64)> {
    let undecided_count: u32 = live.undecided_groups.iter().map(|(_, site_count)| site_count).sum();
    // The owners that took over from an aggregator which has now returned may all be equally far behind.
    let is_any_unused = aggregators.iterate_entries().any(|(_, entry)| entry.can_own() && entry.slices.is_empty());
    let site_count = round.members.len() + undecided_count as usize;
    (is_any_unused || is_any_degraded(aggregators, site_count, lagging_since, now)?).then_some(())?;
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
