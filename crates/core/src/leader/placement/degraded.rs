//! Evens out the rest of a round in which an aggregator is degraded: saturated, behind the median one, and slower than
//! it throughout the last quarter of the round.
//!
//! A low rate alone is no reason, because it also follows the sites, the scheduler and shared processors, and a move
//! discards the slice's unaccepted work. For the same reason the plan assumes that each source keeps its peak rate.

use super::Moves;
use super::shares::{Shares, find_minimum};
use crate::cluster::Round;
use crate::geometry::get_length;
use crate::ids::SliceIndex;
use crate::leader::aggregators::{Aggregator, Aggregators, MIN_MEASUREMENT_MS, NOISE_FRACTION, Rates, SpeedMeter};
use crate::leader::live::LiveState;
use crate::protocol::report::RoundProgress;

/// The fraction of the round over which the rates are measured.
const MEASURED_ROUND_FRACTION: f64 = 0.25;

/// An aggregator's remaining work after the planned moves.
struct Backlog {
    bytes: f64,
    rates: Rates,
    /// The unfinished slices of a saturated owner, with their remaining bytes, the least advanced last.
    movable_slices: Vec<(SliceIndex, f64)>,
}

impl Backlog {
    fn new(aggregator: &Aggregator, measured_ms: u64, median_rate: f64) -> Self {
        let (measured, assumed) =
            (aggregator.speed_meter.compute_rates(Some(measured_ms)), median_rate * aggregator.speed);
        let progress = aggregator.get_active_progress();
        let bytes = progress.map_or(0.0, |progress| progress.remaining_bytes as f64);
        let mut movable_slices = Vec::new();
        if let Some(progress) = progress.filter(|_| measured.is_some() && aggregator.speed_meter.is_saturated) {
            // Requested blocks still occupy the link after their slice has moved.
            let movable_bytes = progress.remaining_bytes.saturating_sub(progress.requested_bytes) as f64;
            let total_fraction: f32 = progress.slices.iter().map(|(_, done_fraction)| 1.0 - done_fraction).sum();
            let unfinished =
                progress.slices.iter().filter(|(slice, done)| *done < 1.0 && aggregator.slices.contains(slice));
            movable_slices.extend(
                unfinished.map(|&(slice, done)| (slice, movable_bytes * f64::from((1.0 - done) / total_fraction))),
            );
            movable_slices.sort_by(|left, right| left.1.total_cmp(&right.1));
        }
        Self { bytes, rates: measured.unwrap_or(Rates { typical: assumed, peak: assumed }), movable_slices }
    }

    fn get_seconds(&self) -> f64 {
        self.bytes / self.rates.peak
    }
}

/// An owner that has finished too soon for a measurement has at least its mean rate.
fn compute_typical_rate(meter: &SpeedMeter, progress: &RoundProgress, duration_ms: Option<u64>) -> Option<f64> {
    let busy_ms = progress.times.get_busy_ms();
    let has_finished = progress.remaining_bytes == 0 && progress.received_bytes > 0 && busy_ms > 0;
    let mean_rate = has_finished.then(|| 1000.0 * progress.received_bytes as f64 / busy_ms as f64);
    meter.compute_rates(duration_ms).map(|rates| rates.typical).or(mean_rate)
}

pub(super) struct LoadShedding {
    pub moves: Moves,
    pub gain_seconds: f64,
    pub measured_ms: u64,
}

/// Returns the moves after which the round ends clearly sooner.
pub(super) fn plan_load_shedding(
    aggregators: &Aggregators,
    mut shares: Shares,
    live: &LiveState,
    round: &Round,
) -> Option<LoadShedding> {
    let undecided_count = f64::from(live.undecided_groups.iter().map(|(_, site_count)| site_count).sum::<u32>());
    let site_count = round.members.len() as f64 + undecided_count;
    let count_remaining_sites =
        |progress: &RoundProgress| progress.remaining_bytes as f64 / progress.share_bytes.max(1) as f64;
    // Of two in the middle, the one that is ahead counts.
    let median_count = -aggregators.compute_median(|_, progress| Some(-count_remaining_sites(progress)))?;
    let mut lagging = (aggregators.iterate_meters())
        .filter(|(_, progress)| count_remaining_sites(progress) > median_count + NOISE_FRACTION * site_count)
        .peekable();
    // The owners that took over from an aggregator which has now returned may all be equally far behind.
    let is_any_unused = aggregators.iterate_entries().any(|(_, entry)| {
        entry.can_own() && entry.slices.is_empty() && entry.progress.as_ref().is_none_or(|p| p.share_bytes == 0)
    });
    // Until most sites have offered, the rates follow the offers and the downloads.
    (is_any_unused || lagging.peek().is_some() && undecided_count <= NOISE_FRACTION * site_count).then_some(())?;
    let site_seconds =
        aggregators.compute_median(|meter, p| Some(p.share_bytes as f64 / compute_typical_rate(meter, p, None)?))?;
    let measured_ms =
        if is_any_unused { 0 } else { (1000.0 * MEASURED_ROUND_FRACTION * site_count * site_seconds) as u64 };
    let median_rate = aggregators.compute_median(|meter, p| compute_typical_rate(meter, p, Some(measured_ms)))?;
    let is_slow = |rates: Rates| rates.peak < (1.0 - NOISE_FRACTION) * median_rate;
    (is_any_unused || lagging.any(|(meter, _)| meter.compute_rates(Some(measured_ms)).is_some_and(is_slow)))
        .then_some(())?;
    let mut backlogs: Vec<_> =
        shares.entries.iter().map(|share| Backlog::new(&aggregators[share.index], measured_ms, median_rate)).collect();

    let total_rate: f64 = backlogs.iter().map(|backlog| backlog.rates.typical).sum();
    let find_last =
        |backlogs: &[Backlog]| find_minimum(backlogs.len(), |position| Some(-backlogs[position].get_seconds()));
    let mut source = find_last(&backlogs)?;
    let initial_seconds = backlogs[source].get_seconds();
    let (mut moves, mut discarded_bytes) = (Moves::new(), 0.0);
    let (mut best_count, mut gain_seconds) = (0, 0.0);
    while let Some((slice, remaining_bytes)) = backlogs[source].movable_slices.pop() {
        let slice_bytes = get_length(&live.geometry.get_input_range(live.geometry.get_slice_lanes(slice)));
        let restart_bytes = remaining_bytes.max(slice_bytes as f64 * live.uploading_sites.len() as f64);
        let get_cost = |position: usize| {
            let seconds = (backlogs[position].bytes + restart_bytes) / backlogs[position].rates.typical;
            let replica_count = aggregators[shares.entries[position].index].replica_count;
            (shares.count_replica_slots(position, 1) >= Some(replica_count) && seconds < backlogs[source].get_seconds())
                .then_some(seconds)
        };
        let Some(recipient) = find_minimum(backlogs.len(), get_cost) else { break };
        backlogs[source].bytes -= remaining_bytes;
        backlogs[recipient].bytes += restart_bytes;
        backlogs[recipient].rates.peak = backlogs[recipient].rates.typical;
        shares.move_slice(source, recipient);
        moves.push((slice, shares.entries[recipient].index));

        discarded_bytes += restart_bytes - remaining_bytes;
        source = find_last(&backlogs)?;
        // The time for the discarded work is lost if the sites or a shared link are the limit.
        let saved_seconds = initial_seconds - backlogs[source].get_seconds() - discarded_bytes / total_rate;
        if saved_seconds > gain_seconds {
            (best_count, gain_seconds) = (moves.len(), saved_seconds);
        }
    }
    moves.truncate(best_count);
    (gain_seconds >= (MIN_MEASUREMENT_MS as f64 / 1000.0).max(NOISE_FRACTION * initial_seconds))
        .then_some(LoadShedding { moves, gain_seconds, measured_ms })
}
