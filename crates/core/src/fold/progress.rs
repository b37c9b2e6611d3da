//! Measures the round for the leader: progress, where the time goes, and which sites hold it up.

use std::time::Duration;

use super::intake::Intake;
use super::job::BlockBuffer;
use super::scheduler::Scheduler;
use super::sites::Request;
use super::snapshot::Snapshot;
use super::sums::Sums;
use super::{Context, Load, TICK_INTERVAL};
use crate::ids::{SiteId, SliceIndex};
use crate::protocol::report::{PassProgress, RoundProgress, TimeBreakdown};
use crate::site_waits::{Demand, REPLY_TIMEOUT, WaitTick, WaitTracker};
use crate::update_kind::UpdateDtype;

/// A longer gap between ticks means that the aggregator itself was paused or starved, which is charged to no site.
const MAX_COUNTED_TICK: Duration = TICK_INTERVAL.saturating_mul(4);
/// Below this fraction of its capacity the ingress is not what the round waits for.
const BUSY_FRACTION: f64 = 0.7;
/// From this fraction of `max_ingress` on, that limit and not the sites set the rate.
const THROTTLED_FRACTION: f64 = 0.9;
/// The capacity assumed while only slow sites have been seen, in bytes per second.
const MIN_ASSUMED_CAPACITY: f64 = 10e6;

#[derive(Default)]
pub(super) struct ProgressMeter {
    pub waits: WaitTracker,
    masked_bytes: u64,
    ticked_at: Duration,
    received_bytes: u64,
    resent_bytes: u64,
    /// Resent minus new bytes since the last tick.
    resend_balance: i64,
    times: TimeBreakdown,
    paused_time: Duration,
    throttled_time: Duration,
}

impl ProgressMeter {
    pub fn new(now: Duration) -> Self {
        Self { ticked_at: now, ..Self::default() }
    }

    /// Leaves out resends.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.received_bytes - self.resent_bytes
    }

    pub fn record_payload(&mut self, site: SiteId, byte_count: u64, is_resent: bool) {
        self.received_bytes += byte_count;
        self.resent_bytes += if is_resent { byte_count } else { 0 };
        self.resend_balance += if is_resent { byte_count as i64 } else { -(byte_count as i64) };
        self.waits.record_payload(site, byte_count);
    }

    /// Masked lanes take more of a link than as many lanes of a whole block, which shares its scales. The site's wait counts
    /// the lanes that a block would have carried in `wire_bytes`.
    pub fn record_lanes(&mut self, site: SiteId, (byte_count, wire_bytes): (u64, u64), dtype: UpdateDtype) {
        self.record_payload(site, byte_count, true);
        self.masked_bytes += byte_count;
        let equivalent_bytes = (wire_bytes as f64 / dtype.get_encoded_fraction()) as u64;
        self.waits.record_overhead(site, equivalent_bytes.saturating_sub(byte_count));
    }

    pub fn handle_tick<B: BlockBuffer>(
        &mut self,
        context: &Context<B>,
        is_disk_busy: bool,
        snapshot: &Snapshot,
        Scheduler { meter, .. }: &Scheduler,
        load: Load,
    ) {
        let gap = context.now - std::mem::replace(&mut self.ticked_at, context.now);
        let elapsed = gap.min(MAX_COUNTED_TICK);
        self.paused_time += gap.min(REPLY_TIMEOUT) - elapsed;
        let (demands, limit) = (list_demands(context, snapshot), context.limits.max_ingress);
        let assumed_capacity = limit.map_or(MIN_ASSUMED_CAPACITY, |limit| MIN_ASSUMED_CAPACITY.min(limit as f64));
        let is_busy = meter.rate >= BUSY_FRACTION * meter.peak_rate.max(assumed_capacity);
        let is_any_awaited = demands.iter().any(|demand| demand.is_awaited);
        let is_throttled =
            load.is_cpu_saturated || limit.is_some_and(|limit| meter.rate >= BUSY_FRACTION * limit as f64);
        if limit.is_some_and(|limit| meter.rate >= THROTTLED_FRACTION * limit as f64) {
            self.throttled_time += elapsed;
        }
        let tick =
            WaitTick { elapsed, ingress_bytes: load.ingress_bytes, share_bytes: context.share_bytes, is_throttled };
        self.waits.advance_time(tick, demands);

        let has_credit = context.sites.states.iter().any(|state| state.is_connected() && !state.requests.is_empty());
        let (memory, times) = (&context.memory, &mut self.times);
        let bucket = match () {
            () if std::mem::take(&mut self.resend_balance) > 0 => &mut times.resend_ms,
            () if is_busy && is_any_awaited => &mut times.network_ms,
            () if context.log.get_queue_fraction() >= 1.0 || (is_disk_busy && memory.sum_rows.is_exhausted) => {
                &mut times.disk_ms
            }
            // While all credit is within its round trip, no link has a queue, and only more credit would raise the rate.
            () if memory.buffers.is_exhausted || (has_credit && !is_any_awaited) => &mut times.credit_ms,
            () if is_any_awaited => &mut times.site_ms,
            () if is_disk_busy => &mut times.disk_ms,
            () => &mut times.idle_ms,
        };
        *bucket += elapsed.as_millis() as u64;
    }

    /// Leaves the round and the first needed site at their defaults.
    pub fn build_progress<B: BlockBuffer>(
        &self,
        context: &Context<B>,
        (sums, intake): (&Sums<B>, &Intake<B>),
        snapshot: &Snapshot,
        member_count: usize,
    ) -> RoundProgress {
        let passes = snapshot.passes.iter().filter_map(|pass| {
            let segments = snapshot.segments[pass.segments.clone()].iter();
            let is_ahead = segments.clone().any(|segment| segment.lead_row_count > 0);
            let missing_count =
                segments.map(|segment| segment.missing_row_count).max().unwrap_or(pass.unstarted_row_count);
            let done_fraction = 1.0 - missing_count as f32 / snapshot.row_count as f32;
            (done_fraction > 0.0).then_some(PassProgress { group_index: pass.group_index, is_ahead, done_fraction })
        });
        // A summarized row counts as done but for its masked lanes, which its sites have yet to send again.
        let compute_done_fraction = |(&slice, fold): (&SliceIndex, &super::SliceFold<B>)| {
            let mut missing_count = 0.0;
            for (segment, stream) in context.chain.segments.iter().zip(&intake.streams) {
                let unsummed_rows = intake.unsummed_rows.get(context.chain.count_passes_before(segment.group_index));
                let needed_count = stream.needed_rows.count_rows(fold.rows.clone());
                let lead_count =
                    unsummed_rows.map_or(0, |rows| rows.count_rows(fold.rows.clone())).saturating_sub(needed_count);
                let row_count = needed_count as f64 + lead_count as f64 * sums.mask_model.predict_fraction(segment);
                missing_count += row_count * segment.sites.len() as f64;
            }
            (slice, (1.0 - missing_count as f32 / (member_count.max(1) * fold.rows.len()) as f32).max(0.0))
        };
        let masked_count: f64 =
            snapshot.segments.iter().map(|it| it.masked_fraction * (it.lead_row_count * it.sites.len()) as f64).sum();
        let unsent_count: usize = snapshot.sites.iter().map(|site| site.unsent_count).sum();
        let connected_sites = context.sites.states.iter().filter(|state| state.is_connected());
        let requested_count = (connected_sites.flat_map(|state| &state.requests))
            .map(|(request, _)| if let Request::Blocks(rows) = request { rows.len() } else { 0 })
            .sum();
        RoundProgress {
            requested_bytes: count_bytes(context, snapshot, requested_count),
            share_bytes: context.share_bytes,
            remaining_bytes: count_bytes(context, snapshot, unsent_count + masked_count.ceil() as usize),
            passes: passes.collect(),
            slices: sums.slices.iter().map(compute_done_fraction).collect(),
            wait_report: self.waits.build_report(),
            faults: context.sites.states.iter().filter_map(|state| Some((state.id, state.fault.clone()?))).collect(),
            times: self.times,
            paused_ms: self.paused_time.as_millis() as u64,
            throttled_ms: self.throttled_time.as_millis() as u64,
            received_bytes: self.received_bytes,
            resent_bytes: self.resent_bytes,
            masked_bytes: self.masked_bytes,
            ..RoundProgress::default()
        }
    }
}

fn count_bytes<B>(context: &Context<B>, snapshot: &Snapshot, block_count: usize) -> u64 {
    (block_count as f64 / snapshot.row_count.max(1) as f64 * context.share_bytes as f64) as u64
}

/// Lists the sites that are connected, or whose connection is needed.
fn list_demands<B>(context: &Context<B>, snapshot: &Snapshot) -> Vec<Demand> {
    let mut demands = Vec::with_capacity(snapshot.sites.len());
    for pass in &snapshot.passes {
        let segments = snapshot.segments[pass.segments.clone()].iter();
        for (segment, index) in segments.flat_map(|segment| segment.sites.clone().map(move |index| (segment, index))) {
            let (state, unsent_count) = (&context.sites.states[index], snapshot.sites[index].unsent_count);
            // Credit and its block spend this long on the path. The time beyond it is the site's own.
            let is_overdue = |&(_, issued_at): &(_, Duration)| {
                context.now - issued_at > state.round_trip.unwrap_or_default() * 5 / 4 + Duration::from_millis(1)
            };
            // A summary's rebase needs the site's masked lanes.
            let is_needed = unsent_count + segment.lead_row_count > 0;
            let lacks_connection = !state.is_connected() && pass.is_runnable && pass.are_sites_targeted && is_needed;
            // A site outside `target_sites` is told to disconnect, so the credit that it still holds is not awaited.
            let is_awaited = snapshot.target_sites.as_ref().is_some_and(|sites| sites.contains(&state.id))
                && (lacks_connection || state.requests.front().is_some_and(is_overdue));
            if state.is_connected() || is_awaited {
                let remaining_bytes = count_bytes(context, snapshot, unsent_count);
                demands.push(Demand {
                    site: state.id,
                    member_index: index,
                    is_connected: state.is_connected(),
                    is_awaited,
                    remaining_bytes,
                });
            }
        }
    }
    for state in &context.sites.suspects {
        let index = demands.partition_point(|demand| demand.site < state.id);
        demands[index..].iter_mut().for_each(|demand| demand.member_index += 1);
        let member_index = context.sites.states.partition_point(|other| other.id < state.id)
            + context.sites.suspects.partition_point(|other| other.id < state.id);
        let unsent_count = snapshot.row_count.saturating_sub(state.received_count as usize);
        let (is_connected, remaining_bytes) = (state.is_connected(), count_bytes(context, snapshot, unsent_count));
        demands.insert(index, Demand { site: state.id, member_index, is_connected, is_awaited: true, remaining_bytes });
    }
    demands
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extend_the_allowance_by_the_wire_size_of_masked_lanes() {
        // 32 lanes take 17 bytes in a whole block, and 19 as masked lanes.
        let (mut meter, site, share_bytes) = (ProgressMeter::default(), SiteId(1), 128 * 1700);
        let demand = Demand { site, member_index: 0, is_connected: true, is_awaited: true, remaining_bytes: 0 };
        let tick = WaitTick { elapsed: Duration::from_secs(1), ingress_bytes: 1, share_bytes, is_throttled: false };
        meter.record_payload(site, share_bytes, false);
        meter.record_lanes(site, (share_bytes, 19 * 1700), UpdateDtype::Mxfp4);
        meter.waits.advance_time(tick, vec![demand]);
        let resend_fraction = meter.waits.build_report().waits[0].resend_fraction;
        assert!((resend_fraction - 19.0 / 17.0).abs() < 1e-4, "resend_fraction={resend_fraction}");
        assert_eq!(meter.masked_bytes, share_bytes);
    }
}
