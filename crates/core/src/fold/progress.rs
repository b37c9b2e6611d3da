//! Measures the round for the leader: progress, where the time goes, and which sites hold it up.

use std::time::Duration;

use super::action::SpoolFile;
use super::intake::Intake;
use super::job::Origin;
use super::prefetch::find_unspooled_row;
use super::rates::RateMeter;
use super::snapshot::Snapshot;
use super::{Context, Slices, TICK_INTERVAL};
use crate::ids::{SiteId, SliceIndex};
use crate::lease::{Demand, LeaseTable, LeaseTick};
use crate::protocol::report::{PassProgress, RoundProgress, TimeBreakdown};

/// A longer gap between ticks means that the aggregator itself was paused or starved, which is charged to no site.
const MAX_COUNTED_TICK: Duration = TICK_INTERVAL.saturating_mul(4);
/// Below this fraction of its capacity the ingress is not what the round waits for.
const BUSY_FRACTION: f64 = 0.7;
/// The capacity assumed while only slow sites have been seen, in bytes per second.
const MIN_ASSUMED_CAPACITY: f64 = 10e6;

#[derive(Default)]
pub(super) struct ProgressMeter {
    pub leases: LeaseTable,
    pub masked_bytes: u64,
    ticked_at: Duration,
    received_bytes: u64,
    resent_bytes: u64,
    /// Resent minus new bytes since the last tick.
    resend_balance: i64,
    times: TimeBreakdown,
}

impl ProgressMeter {
    pub fn new(now: Duration) -> Self {
        Self { ticked_at: now, ..Self::default() }
    }

    /// Leaves out resends.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.received_bytes - self.resent_bytes
    }

    pub fn record_payload(&mut self, site: SiteId, byte_count: u64, origin: Origin) {
        let is_resent = origin == Origin::Resend;
        self.received_bytes += byte_count;
        self.resent_bytes += if is_resent { byte_count } else { 0 };
        self.resend_balance += if is_resent { byte_count as i64 } else { -(byte_count as i64) };
        self.leases.record_payload(site, byte_count);
    }

    pub fn handle_tick<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &Intake<B>,
        snapshot: &Snapshot,
        meter: &RateMeter,
        ingress_bytes: u64,
    ) {
        let elapsed = (context.now - std::mem::replace(&mut self.ticked_at, context.now)).min(MAX_COUNTED_TICK);
        let demands = list_demands(context, slices, intake, snapshot);
        let limit = context.limits.max_ingress;
        let assumed_capacity = limit.map_or(MIN_ASSUMED_CAPACITY, |limit| MIN_ASSUMED_CAPACITY.min(limit as f64));
        let is_busy = meter.rate >= BUSY_FRACTION * meter.peak_rate.max(assumed_capacity);
        let is_any_overdue = demands.iter().any(|demand| demand.is_owing);
        let is_throttled = limit.is_some_and(|limit| meter.rate >= BUSY_FRACTION * limit as f64);
        let tick = LeaseTick { elapsed, ingress_bytes, share_bytes: context.share_bytes, is_throttled };
        self.leases.advance_time(tick, demands);

        let disk_block_count: usize = context.disk_reservations.values().map(Vec::len).sum();
        let is_disk_slow = disk_block_count > context.memory.capacity / 4 || context.spool.is_write_queue_full();
        let disk_delay = context.spool.get_queue_delay(context.now);
        let times = &mut self.times;
        let bucket = match () {
            () if std::mem::take(&mut self.resend_balance) > 0 => &mut times.resend_ms,
            () if is_busy && is_any_overdue => &mut times.network_ms,
            () if is_disk_slow => &mut times.disk_ms,
            // While all credit is within its round trip, no link has a queue, and only more credit would raise the rate.
            () if context.memory.is_exhausted || (context.sites.has_credit() && !is_any_overdue) => {
                &mut times.credit_ms
            }
            () if is_any_overdue => &mut times.site_ms,
            () if disk_block_count > 0 || !disk_delay.is_zero() => &mut times.disk_ms,
            () => &mut times.idle_ms,
        };
        *bucket += elapsed.as_millis() as u64;
    }

    /// Leaves the round and the first needed site at their defaults.
    pub fn build_progress<B: Clone>(
        &self,
        context: &Context<B>,
        slices: &Slices<B>,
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
        RoundProgress {
            share_bytes: context.share_bytes,
            remaining_bytes: snapshot.remaining_bytes,
            prefetched_bytes: count_prefetched_bytes(context, slices, snapshot),
            passes: passes.collect(),
            slices: compute_done_fractions(context, slices, member_count),
            leases: self.leases.build_report(),
            faults: context
                .sites
                .states
                .iter()
                .filter_map(|(site, state)| Some((*site, state.fault.clone()?)))
                .collect(),
            times: self.times,
            received_bytes: self.received_bytes,
            resent_bytes: self.resent_bytes,
            masked_bytes: self.masked_bytes,
            ..RoundProgress::default()
        }
    }
}

/// Lists the sites that are connected, or whose connection is needed.
fn list_demands<B: Clone>(
    context: &mut Context<B>,
    slices: &Slices<B>,
    intake: &Intake<B>,
    snapshot: &Snapshot,
) -> Vec<Demand> {
    let mut demands = Vec::new();
    for (pass, index) in snapshot.passes.iter().flat_map(|pass| pass.segments.clone().map(move |index| (pass, index))) {
        let (segment, first_index) = (context.chain.segments[index].clone(), demands.len());
        let is_needed = pass.is_runnable && pass.are_sites_targeted;
        for (&site, state) in
            context.sites.iterate_states(&segment).filter(|(_, state)| state.is_connected || is_needed)
        {
            // Credit and its block spend this long on the path. The time beyond it is the site's own.
            let path_time = state.round_trip.unwrap_or_default().mul_f64(1.25) + Duration::from_millis(1);
            // A site below `target_sites` is told to disconnect, so it does not owe the credit that it still holds.
            let is_owing = snapshot.target_sites.as_ref().is_some_and(|sites| site >= *sites.start())
                && state.requests.front().is_some_and(|request| context.now - request.issued_at > path_time);
            let remaining_bytes = context.share_bytes.saturating_sub(state.uploaded_bytes);
            demands.push(Demand { site, is_connected: state.is_connected, is_owing, remaining_bytes });
        }
        for demand in demands[first_index..].iter_mut().filter(|demand| !demand.is_connected) {
            demand.is_owing |= find_unspooled_row(context, slices, intake, &segment, demand.site).is_some();
        }
    }
    demands.retain(|demand| demand.is_connected || demand.is_owing);
    demands
}

/// Returns the spooled inputs of the rows that are still missing.
fn count_prefetched_bytes<B: Clone>(context: &Context<B>, slices: &Slices<B>, snapshot: &Snapshot) -> u64 {
    let mut block_count = 0;
    for (segment, status) in context.chain.segments.iter().zip(&snapshot.segments) {
        for site in segment.iterate_sites().filter(|_| status.missing_row_count > 0) {
            let untaken_counts = context.spool.iterate_rows(SpoolFile::Inputs(site)).filter_map(|(slice, rows)| {
                let next_block = slices.get(slice)?.get_next_block(&context.chain, segment.group_index);
                Some(rows.count_ones((next_block as usize).min(rows.len())..))
            });
            block_count +=
                untaken_counts.sum::<usize>().saturating_sub(status.lead_row_count).min(status.missing_row_count);
        }
    }
    (block_count as f64 / snapshot.row_count as f64 * context.share_bytes as f64) as u64
}

/// A summarized row counts as done, because a new owner of the slice would have to collect it again.
fn compute_done_fractions<B: Clone>(
    context: &Context<B>,
    slices: &Slices<B>,
    member_count: usize,
) -> Vec<(SliceIndex, f32)> {
    let chain = &context.chain;
    let mut remaining_site_counts = vec![0; chain.passes.len() + 1];
    for (index, pass) in chain.passes.iter().enumerate().rev() {
        remaining_site_counts[index] = remaining_site_counts[index + 1] + pass.sites.len();
    }
    let count_done_blocks = |(&slice, fold): (&SliceIndex, &super::SliceFold<B>)| {
        let sealed_count = fold.sealed_groups.last().map_or(0, |&index| chain.count_passes_before(index + 1));
        let count_sites = |group_index| chain.find_pass(group_index).map_or(0, |pass| pass.sites.len());
        let started = fold.tasks.iter().map(|(&index, task)| count_sites(index) * task.get_next_block() as usize);
        (
            slice,
            (member_count - remaining_site_counts[sealed_count]) * fold.block_count as usize + started.sum::<usize>(),
        )
    };
    let mut done_counts: std::collections::BTreeMap<SliceIndex, usize> = slices.iter().map(count_done_blocks).collect();
    for segment in &chain.segments {
        for (slice, row_count) in super::snapshot::iterate_lead_rows(context, slices, segment) {
            *done_counts.entry(slice).or_default() += row_count * segment.sites.len();
        }
    }
    let compute_fraction = |((slice, done_count), fold): ((SliceIndex, usize), &super::SliceFold<B>)| {
        (slice, (done_count as f32 / (member_count.max(1) * fold.block_count as usize) as f32).min(1.0))
    };
    done_counts.into_iter().zip(slices.values()).map(compute_fraction).collect()
}
