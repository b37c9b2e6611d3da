//! Describes the passes, segments and sites for the scheduler and the reports.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use super::Context;
use super::intake::Intake;
use super::job::BlockBuffer;
use super::log::LogKey;
use super::rows::Row;
use super::sums::Sums;
use crate::ids::SiteId;
use crate::settings::SpoolPolicy;

#[derive(Default)]
pub(super) struct Snapshot {
    pub passes: Vec<PassStatus>,
    pub segments: Vec<SegmentStatus>,
    pub sites: Vec<SiteStatus>,
    /// The rows of the owned slices.
    pub row_count: usize,
    /// The first pass's next row waits for a copy of the accepted checkpoint.
    pub is_checkpoint_missing: bool,
    pub has_input_space: bool,
    /// The space that logged inputs take, and its limit.
    pub input_block_count: f64,
    pub input_block_limit: f64,
    /// The transit memory that masked lanes hold, or that is free.
    pub lane_block_count: usize,
    /// The sites that can still offer.
    pub undecided_count: usize,
    /// The sites that the leader tells to connect, from the first needed one on.
    pub target_sites: Option<RangeInclusive<SiteId>>,
    pub suspect_count: usize,
}

pub(super) struct PassStatus {
    pub group_index: u32,
    /// Indexes into `Snapshot::segments`.
    pub segments: Range<usize>,
    pub unstarted_row_count: usize,
    pub unwritten_row_count: usize,
    /// The started rows of its unsealed sums, which a change of the chain discards.
    pub unsealed_row_count: usize,
    pub is_runnable: bool,
    /// A site of this pass or of an earlier one can still offer.
    pub expects_offers: bool,
    /// All its sites are among those that should be connected.
    pub are_sites_targeted: bool,
}

pub(super) struct SegmentStatus {
    /// Indexes into `Snapshot::sites`.
    pub sites: Range<usize>,
    /// The rows that neither a sum nor a summary has taken.
    pub missing_row_count: usize,
    /// The summarized rows that the sum has yet to take.
    pub lead_row_count: usize,
    pub buffered_block_count: usize,
    /// No other site of its group can offer.
    pub is_decided: bool,
    pub can_summarize: bool,
    /// What a rebase needs again.
    pub masked_fraction: f64,
}

pub(super) struct SiteStatus {
    /// The blocks that it has yet to send, whether requested or not.
    pub unsent_count: usize,
    /// Its segment's next row needs a block that is neither in the log nor on its way there.
    pub is_sender: bool,
    /// Its segment takes no row before it has sent its probe.
    pub is_probing: bool,
    pub can_prefetch: bool,
    pub can_spool: bool,
    /// It has delivered some but not all of its blocks, so any chain that contains it needs it. It has not been a suspect.
    pub can_become_suspect: bool,
    pub logged_count: usize,
    /// The time that its link needs for a block.
    pub block_seconds: Option<f64>,
    /// For how long it has left credit unanswered, or lacked a connection that will be needed.
    pub silence: Duration,
    pub round_trip_seconds: f64,
    /// Recent means, in blocks per second and in blocks.
    pub rate: f64,
    pub credit: f64,
}

pub(super) fn take_snapshot<B: BlockBuffer>(context: &mut Context<B>, sums: &Sums<B>, intake: &Intake<B>) -> Snapshot {
    let row_count = sums.slices.values().map(|fold| fold.rows.len()).sum();
    let block_bytes = context.log.predict_stored_bytes(context.share_bytes.max(1)) / row_count as f64;
    let (transit, masked_lanes) = (&context.memory.transit, &context.memory.masked_lanes);
    let mut snapshot = Snapshot {
        passes: describe_passes(context, sums, intake),
        row_count,
        input_block_count: context.log.get_input_bytes() as f64 / block_bytes,
        input_block_limit: context.log.input_byte_limit as f64 / block_bytes,
        lane_block_count: (transit.capacity + masked_lanes.get_used_count()).saturating_sub(transit.get_used_count()),
        undecided_count: context.chain.undecided_count,
        suspect_count: context.sites.suspects.len(),
        has_input_space: context.log.has_input_space(transit.get_used_count() + 1, &context.memory),
        sites: Vec::with_capacity(context.sites.states.len()),
        ..Snapshot::default()
    };
    let has_summary_space = context.memory.lane_block_count > 0
        && context.limits.spool_policy != SpoolPolicy::All
        && context.log.has_space(&context.memory);
    // Earlier passes free their space first, so a pass leaves them that of all the summaries that they lack.
    let (free_count, mut missing_count, mut earlier_missing_count) = (context.log.count_free_summaries(), 0, 0);
    for (pass, index) in snapshot.passes.iter().flat_map(|pass| pass.segments.clone().map(move |index| (pass, index))) {
        let (segment, stream) = (&context.chain.segments[index], &intake.streams[index]);
        let missing_row_count = stream.needed_rows.count_rows(0..Row::MAX);
        let lead_row_count = pass.unstarted_row_count - missing_row_count;
        if index == pass.segments.start {
            earlier_missing_count = missing_count;
        }
        missing_count += if segment.is_maskable { missing_row_count as u64 } else { 0 };
        snapshot.segments.push(SegmentStatus {
            sites: segment.get_site_indexes(),
            missing_row_count,
            lead_row_count,
            buffered_block_count: stream.count_buffered_blocks(),
            is_decided: segment.is_decided,
            can_summarize: has_summary_space
                && earlier_missing_count <= free_count
                && segment.is_maskable
                && context.log.is_enabled(LogKey::Summaries(segment.id)),
            masked_fraction: sums.mask_model.predict_fraction(segment),
        });
        for indexes @ (position, site_index) in segment.get_site_indexes().enumerate() {
            let unrequested_row = stream.find_unrequested_row(context, indexes);
            let state = &context.sites.states[site_index];
            let unsent_count =
                state.credit.get_block_count() + stream.needed_rows.count_rows(state.unrequested_start..Row::MAX);
            let is_needed = unsent_count + lead_row_count + state.requests.len() > 0;
            // Its first handshake, and its first blocks, may be queued behind the handshakes of the others.
            let is_starting = state.received_end == 0 && state.fault.is_none();
            let max_silence = if is_starting { context.now - context.sites.admitted_at } else { Duration::MAX };
            let can_spool = state.is_connected() && state.can_spool;
            let is_probing = stream.is_probing(state);
            snapshot.sites.push(SiteStatus {
                unsent_count,
                is_sender: is_probing
                    || unsent_count > 0
                        && unrequested_row == stream.needed_rows.find_row(stream.get_claimed_end(position)),
                is_probing,
                can_prefetch: unrequested_row.is_some() && can_spool,
                can_spool,
                can_become_suspect: (1..row_count).contains(&(state.received_count as usize))
                    && !state.has_been_suspect
                    && state.fault.is_none()
                    && !context.is_norm_checked,
                logged_count: context.log.count_entries(LogKey::Inputs(state.id)),
                block_seconds: state.meter.get_block_seconds(),
                silence: match state.disconnected_at {
                    _ if state.fault.is_some() => Duration::MAX,
                    Some(time) if is_needed => context.now - time,
                    _ => state.get_silence(context.now),
                }
                .min(max_silence),
                round_trip_seconds: state.round_trip.unwrap_or_default().as_secs_f64(),
                rate: state.meter.rate,
                credit: state.meter.credit,
            });
        }
    }

    let Context { chain, sites, rows, limits, .. } = &*context;
    snapshot.is_checkpoint_missing =
        intake.unsummed_rows.first().and_then(|rows| rows.find_row(0)).is_some_and(|row| {
            !sums.slices[&rows.locate_row(row).0.slice].is_upstream_sealed(context, &chain.passes[0])
        });
    let needed =
        snapshot.passes.iter().filter(|pass| pass.unwritten_row_count > 0).flat_map(|pass| pass.segments.clone());
    if let Some(first_index) = needed.map(|index| chain.segments[index].first_site_index).next() {
        let end_index = first_index + limits.upload_connection_limit;
        let last_site = sites.states.get(end_index - 1).map_or(SiteId(u64::MAX), |state| state.id);
        snapshot.target_sites = Some(sites.states[first_index].id..=last_site);
        for pass in &mut snapshot.passes {
            pass.are_sites_targeted =
                pass.segments.clone().all(|index| snapshot.segments[index].sites.end <= end_index);
        }
    }
    // There are suspects only while all sites fit the connection limit.
    if let Some(suspect) = sites.suspects.first() {
        let first_site = snapshot.target_sites.as_ref().map_or(suspect.id, |sites| suspect.id.min(*sites.start()));
        snapshot.target_sites = Some(first_site..=SiteId(u64::MAX));
    }
    snapshot
}

fn describe_passes<B: BlockBuffer>(context: &Context<B>, sums: &Sums<B>, intake: &Intake<B>) -> Vec<PassStatus> {
    let chain = &context.chain;
    let describe_pass = |(pass, rows): (&crate::chain::Pass, &super::rows::RowSet)| PassStatus {
        group_index: pass.group_index,
        segments: chain.get_segment_range(pass.group_index),
        unstarted_row_count: rows.count_rows(0..Row::MAX),
        unwritten_row_count: rows.count_rows(0..Row::MAX),
        unsealed_row_count: 0,
        is_runnable: pass.group_index < chain.runnable_group_count,
        expects_offers: chain.first_undecided_group.is_some_and(|index| index <= pass.group_index),
        are_sites_targeted: true,
    };
    let mut passes: Vec<_> = chain.passes.iter().zip(&intake.unsummed_rows).map(describe_pass).collect();
    for (&group_index, task) in sums.slices.values().flat_map(|fold| &fold.tasks) {
        let pass = &mut passes[chain.count_passes_before(group_index)];
        pass.unwritten_row_count += (task.get_next_block() - task.written_count) as usize;
        pass.unsealed_row_count += task.get_next_block() as usize;
    }
    passes
}
