//! Describes the passes and segments for the scheduler and the reports.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use super::action::SpoolFile;
use super::admission::Admission;
use super::intake::{Intake, SegmentIntake};
use super::passes::Segment;
use super::sites::RequestKind;
use super::{Context, Slices};
use crate::ids::{SiteId, SliceIndex};

/// A site leads another one by much from its share divided by this.
const STAGGER_DIVISOR: u64 = 20;
/// A segment's latency until its first row arrives.
const INITIAL_LATENCY_SECONDS: f64 = 0.25;

#[derive(Default)]
pub(super) struct Snapshot {
    pub passes: Vec<PassStatus>,
    pub segments: Vec<SegmentStatus>,
    /// The rows of the owned slices, and of those among them whose accepted checkpoint has not arrived.
    pub row_count: usize,
    pub missing_checkpoint_row_count: usize,
    /// The input bytes that no row has taken yet.
    pub remaining_bytes: u64,
    /// This round's drops over the updates received in it.
    pub drop_rate: f64,
    pub member_count: usize,
    pub memory_block_count: usize,
    /// The time from a request to its block.
    pub latency_seconds: f64,
    /// The sites that hold credit and are not stalled. One that sends only masked lanes counts in proportion.
    pub sender_count: f64,
    pub first_undecided_group: Option<u32>,
    pub is_disk_keeping_up: bool,
    /// The spool has space for inputs, and its disk keeps up.
    pub can_spool: bool,
    /// The sites that the leader tells to connect, from the first needed one on.
    pub target_sites: Option<RangeInclusive<SiteId>>,
}

pub(super) struct PassStatus {
    pub group_index: u32,
    /// Indexes into `Snapshot::segments`.
    pub segments: Range<usize>,
    pub unstarted_row_count: usize,
    pub unwritten_row_count: usize,
    pub is_runnable: bool,
    pub is_barrier: bool,
    pub is_rebasing: bool,
    /// All its sites are among those that should be connected.
    pub are_sites_targeted: bool,
}

pub(super) struct SegmentStatus {
    pub site_count: usize,
    /// The sites whose next block is not spooled.
    pub sender_count: usize,
    /// Most of its sites have spooled much more than the slowest one has sent.
    pub is_staggered: bool,
    pub missing_row_count: usize,
    /// The slice of the first missing row.
    pub next_slice: Option<SliceIndex>,
    /// The summarized rows that the sum has yet to take.
    pub lead_row_count: usize,
    /// The longest of its sites.
    pub round_trip: Duration,
    pub has_rows_in_flight: bool,
    /// No other site of its group can offer.
    pub is_decided: bool,
    /// Each site's next block can be had.
    pub is_available: bool,
    /// A site holds credit and has been silent for much longer than usual.
    pub is_stalled: bool,
    pub can_summarize: bool,
    /// What a rebase needs again.
    pub masked_fraction: f64,
}

/// Returns the silence after which a site with the usual latency of `latency_seconds` counts as stalled. TCP
/// needs several round trips to start, or to recover from a loss.
pub(super) fn compute_stall_timeout(latency_seconds: f64, round_trip: Option<Duration>) -> Duration {
    Duration::from_secs_f64(2.0 * latency_seconds + 0.05) + 4 * round_trip.unwrap_or_default()
}

/// Leaves `drop_rate` and `member_count` at 0.
pub(super) fn take_snapshot<B: Clone>(
    context: &Context<B>,
    slices: &Slices<B>,
    intake: &mut Intake<B>,
    admission: &Admission,
) -> Snapshot {
    let chain = &context.chain;
    let mut snapshot = Snapshot::default();
    // Each slice adds its rows at the first pass of each run that needs it, and takes them away after the last.
    let mut row_count_changes = vec![0isize; chain.passes.len() + 1];
    let mut task_row_counts = vec![(0, 0); chain.passes.len()];
    let first_span_count = chain.passes.iter().take_while(|pass| !pass.group.is_checkpoint).count() + 1;
    for fold in slices.values().filter(|_| !chain.passes.is_empty()) {
        let block_count = fold.block_count as usize;
        snapshot.row_count += block_count;
        let first_pass = &chain.passes[0];
        if fold.is_needed(chain, first_pass.group_index) && !fold.is_upstream_sealed(context, first_pass) {
            snapshot.missing_checkpoint_row_count += block_count;
        }
        for span in [0..first_span_count, first_span_count..chain.passes.len()] {
            let sealed_count =
                chain.passes[span.clone()].partition_point(|pass| !fold.is_needed(chain, pass.group_index));
            row_count_changes[span.start + sealed_count] += block_count as isize;
            row_count_changes[span.end] -= block_count as isize;
        }
        for (&group_index, task) in &fold.tasks {
            let (started_count, written_count) = &mut task_row_counts[chain.count_passes_before(group_index)];
            *started_count += task.get_next_block() as usize;
            *written_count += task.written_count as usize;
        }
    }
    let mut needed_count = 0usize;
    for ((pass, change), (started_count, written_count)) in
        chain.passes.iter().zip(row_count_changes).zip(task_row_counts)
    {
        needed_count = needed_count.strict_add_signed(change);
        snapshot.passes.push(PassStatus {
            group_index: pass.group_index,
            segments: chain.get_segment_range(pass.group_index),
            unstarted_row_count: needed_count - started_count,
            unwritten_row_count: needed_count - written_count,
            is_runnable: pass.group_index < chain.runnable_group_count,
            is_barrier: pass.group.is_barrier,
            is_rebasing: admission.is_rebasing(pass.group_index),
            are_sites_targeted: true,
        });
    }
    for segment in &chain.segments {
        let masked_fraction = intake.mask_model.predict_fraction(segment);
        let status = describe_segment(
            context,
            slices,
            segment,
            intake.get_segment(segment.id),
            masked_fraction,
            &mut snapshot.sender_count,
        );
        let unstarted_count = snapshot.passes[chain.count_passes_before(segment.group_index)].unstarted_row_count;
        let missing_row_count = unstarted_count - status.lead_row_count - intake.segments[&segment.id].rows.len();
        snapshot.segments.push(SegmentStatus { missing_row_count, ..status });
    }
    let block_count: usize =
        snapshot.segments.iter().map(|segment| segment.site_count * segment.missing_row_count).sum();
    snapshot.remaining_bytes = (block_count as f64 / snapshot.row_count as f64 * context.share_bytes as f64) as u64;
    snapshot.first_undecided_group = chain.first_undecided_group;
    snapshot.is_disk_keeping_up = context.spool.is_keeping_up();
    snapshot.memory_block_count = context.memory.capacity;
    snapshot.latency_seconds = context.latency_seconds;
    snapshot.can_spool = context.spool.has_input_space() && snapshot.is_disk_keeping_up;

    let mut needed = chain.passes.iter().zip(&snapshot.passes).filter(|(_, status)| status.unwritten_row_count > 0);
    snapshot.target_sites = needed.find_map(|(pass, _)| Some(pass.sites.first()?.0)).map(|first_site| {
        let last = context.sites.states.range(first_site..).nth(context.limits.upload_connection_limit - 1);
        first_site..=last.map_or(SiteId(u64::MAX), |(site, _)| *site)
    });
    let last_site = snapshot.target_sites.as_ref().map_or(SiteId(u64::MAX), |target_sites| *target_sites.end());
    for (pass, status) in chain.passes.iter().zip(&mut snapshot.passes) {
        status.are_sites_targeted = pass.sites.last().is_none_or(|(site, _)| *site <= last_site);
    }
    snapshot
}

/// Returns how many of the segment's summarized rows the sum has yet to take, for each slice that has summaries.
pub(super) fn iterate_lead_rows<B: Clone>(
    context: &Context<B>,
    slices: &Slices<B>,
    segment: &Segment,
) -> impl Iterator<Item = (SliceIndex, usize)> {
    context.spool.iterate_rows(SpoolFile::Summaries(segment.id)).filter_map(|(slice, rows)| {
        let next_block = slices.get(slice)?.get_next_block(&context.chain, segment.group_index);
        Some((*slice, rows.count_ones((next_block as usize).min(rows.len())..)))
    })
}

fn describe_segment<B: Clone>(
    context: &Context<B>,
    slices: &Slices<B>,
    segment: &Segment,
    intake: &mut SegmentIntake<B>,
    masked_fraction: f64,
    sender_count: &mut f64,
) -> SegmentStatus {
    let file = SpoolFile::Summaries(segment.id);
    let summarized_count: usize = iterate_lead_rows(context, slices, segment).map(|(_, count)| count).sum();
    let duplicate_count = intake.rows.keys().filter(|&&row| context.spool.contains_row(file, row)).count();
    let next_row = intake.find_next_row(context, slices, segment);
    let mut status = SegmentStatus {
        site_count: segment.sites.len(),
        sender_count: 0,
        is_staggered: false,
        missing_row_count: 0,
        next_slice: next_row.map(|row| row.slice),
        lead_row_count: summarized_count - duplicate_count,
        has_rows_in_flight: intake.rows.values().any(|row| row.missing_count > 0),
        is_decided: segment.is_decided,
        round_trip: Duration::ZERO,
        is_available: true,
        is_stalled: false,
        can_summarize: context.can_summarize(segment),
        masked_fraction,
    };
    let latency_seconds = if intake.latency_seconds > 0.0 { intake.latency_seconds } else { INITIAL_LATENCY_SECONDS };
    let latency_seconds = latency_seconds.max(context.latency_seconds);
    let (mut credited_count, mut is_resending) = (0, false);
    for (&site, state) in context.sites.iterate_states(segment) {
        match state.requests.front().map(|request| &request.kind) {
            Some(RequestKind::Block { .. }) => credited_count += 1,
            Some(RequestKind::Lanes { .. }) => is_resending = true,
            None => {}
        }
        let is_sender = next_row.is_some_and(|row| !context.spool.contains_row(SpoolFile::Inputs(site), row));
        status.sender_count += usize::from(is_sender);
        status.is_available &= state.fault.is_none() && (state.is_connected || !is_sender);
        status.round_trip = status.round_trip.max(state.round_trip.unwrap_or_default());
        status.is_stalled |= state.get_silence(context.now) > compute_stall_timeout(latency_seconds, state.round_trip);
    }
    let uploads = || context.sites.iterate_states(segment).map(|(_, state)| state.uploaded_bytes);
    if 2 * status.sender_count <= status.site_count && next_row.is_some() {
        let leading_bytes = uploads().min().unwrap_or(0) + context.share_bytes / STAGGER_DIVISOR;
        status.is_staggered =
            2 * uploads().filter(|&byte_count| byte_count > leading_bytes).count() > status.site_count;
    }
    // A site that waits for the rest of its row counts too, because the segment sends at one rate.
    let is_in_lockstep = status.has_rows_in_flight && credited_count > 0 && !status.is_stalled;
    *sender_count += if is_in_lockstep { status.sender_count.max(credited_count) } else { credited_count } as f64;
    *sender_count += if is_resending { status.site_count as f64 * status.masked_fraction } else { 0.0 };
    status
}
