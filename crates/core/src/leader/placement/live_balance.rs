//! Moves slices during a round, from the aggregators that would finish last to those that would finish first.

use super::Moves;
use super::shares::{Shares, find_minimum};
use crate::geometry::get_length;
use crate::ids::SliceIndex;
use crate::leader::aggregators::{Aggregator, Aggregators};
use crate::leader::live::LiveState;

/// Moves must shorten the rest of the round by both this many seconds and this fraction, plus the time that all
/// aggregators together need for the discarded work, which is lost if the sites or a shared link are the limit.
const MIN_GAIN_SECONDS: f64 = 2.0;
const MIN_GAIN_FRACTION: f64 = 0.1;
/// An aggregator that has not been saturated for this long waits for something that a move does not change.
const SATURATION_TIMEOUT_MS: u64 = 2000;

/// An aggregator's remaining work after the planned moves.
struct Backlog {
    /// In `Shares::entries`.
    position: usize,
    bytes: f64,
    rate: f64,
    is_saturated: bool,
    /// The unfinished slices with their remaining bytes, the least advanced last.
    movable_slices: Vec<(SliceIndex, f64)>,
}

impl Backlog {
    fn new(position: usize, aggregator: &Aggregator, median_rate: f64, now: u64) -> Self {
        let progress = aggregator.get_active_progress();
        let bytes = progress.map_or(0.0, |progress| progress.remaining_bytes as f64);
        let slices = progress.map_or(&[][..], |progress| &progress.slices);
        let total_fraction: f32 = slices.iter().map(|(_, done_fraction)| 1.0 - done_fraction).sum();
        let mut movable_slices: Vec<_> = (slices.iter())
            .filter(|(slice, done_fraction)| *done_fraction < 1.0 && aggregator.slices.binary_search(slice).is_ok())
            .map(|&(slice, done_fraction)| (slice, bytes * f64::from((1.0 - done_fraction) / total_fraction)))
            .collect();
        movable_slices.sort_by(|left, right| left.1.total_cmp(&right.1));
        let is_saturated = aggregator.rate_meter.saturated_at.is_some_and(|at| now - at < SATURATION_TIMEOUT_MS);
        Self { rate: median_rate * aggregator.speed, position, bytes, is_saturated, movable_slices }
    }

    fn get_seconds(&self, added_bytes: f64) -> f64 {
        (self.bytes + added_bytes) / self.rate
    }
}

/// Returns the moves after which the round ends clearly sooner, and the seconds that they gain. A moved slice restarts
/// from the base.
pub(super) fn plan_live_balance(
    aggregators: &Aggregators,
    mut shares: Shares,
    live: &LiveState,
    median_rate: f64,
    now: u64,
) -> Option<(Moves, f64)> {
    let build_backlog =
        |position: usize| Backlog::new(position, &aggregators[shares.entries[position].index], median_rate, now);
    let mut backlogs: Vec<_> = (0..shares.entries.len())
        .map(build_backlog)
        .filter(|backlog| backlog.is_saturated || backlog.bytes == 0.0)
        .collect();
    let total_rate: f64 = backlogs.iter().map(|backlog| backlog.rate).sum();
    let find_last =
        |backlogs: &[Backlog]| find_minimum(backlogs.len(), |index| Some(-backlogs[index].get_seconds(0.0)));
    let mut donor = find_last(&backlogs)?;
    let initial_seconds = backlogs[donor].get_seconds(0.0);

    let (mut moves, mut discarded_bytes) = (Moves::new(), 0.0);
    let (mut best_count, mut best_gain_seconds) = (0, 0.0);
    while let Some((slice, remaining_bytes)) = backlogs[donor].movable_slices.pop() {
        let slice_bytes = get_length(&live.geometry.get_input_range(live.geometry.get_slice_lanes(slice)));
        let restart_bytes = remaining_bytes.max(slice_bytes as f64 * live.uploading_sites.len() as f64);
        let get_cost = |index: usize| {
            let Backlog { position, bytes, .. } = backlogs[index];
            let share = &shares.entries[position];
            // Equal loads drift apart and together again, so between them only an idle aggregator takes a slice.
            let is_less_loaded =
                bytes == 0.0 || share.get_duration(0) < shares.entries[backlogs[donor].position].get_duration(0);
            let has_space = shares.count_replica_slots(position, 1) >= Some(aggregators[share.index].replica_count);
            (is_less_loaded && has_space).then(|| backlogs[index].get_seconds(restart_bytes))
        };
        let Some(recipient) = find_minimum(backlogs.len(), get_cost) else { break };
        if get_cost(recipient)? >= backlogs[donor].get_seconds(0.0) {
            break;
        }
        backlogs[donor].bytes -= remaining_bytes;
        shares.move_slice(backlogs[donor].position, backlogs[recipient].position);
        backlogs[recipient].bytes += restart_bytes;
        moves.push((slice, shares.entries[backlogs[recipient].position].index));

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
