//! Uses idle ingress to fetch single sites' blocks into the spool, before their segments ask for them.

use std::collections::{BTreeMap, VecDeque};

use super::action::{RowAddress, SpoolFile};
use super::intake::Intake;
use super::passes::{Segment, SegmentId};
use super::rates::RateMeter;
use super::scheduler::{Grants, PrefetchKind};
use super::sites::{Request, RequestKind};
use super::snapshot::compute_stall_timeout;
use super::window::{MIN_WINDOW, WINDOW_ROUND_TRIP_COUNT};
use super::{Context, Slices};
use crate::ids::SiteId;

/// Sites take turns at prefetching in this many steps of their share.
const PREFETCH_STEP_COUNT: u64 = 64;
/// Sites whose turn it is get memory before the segments' rows if there are this many blocks for each of them.
const BLOCKS_PER_DUE_SITE: usize = 5;

#[derive(Default)]
pub(super) struct Prefetcher {
    /// The sites that send into the spool, with their windows.
    pub windows: BTreeMap<SiteId, (usize, PrefetchKind)>,
    /// Those whose windows may have room. They take turns, so that scarce memory starves none.
    queue: VecDeque<SiteId>,
    are_due_sites_few: bool,
    stalled_segments: Vec<SegmentId>,
    /// For each site of those, no row before this one is worth sending again.
    backup_cursors: BTreeMap<SiteId, RowAddress>,
}

impl Prefetcher {
    /// The sites advance evenly, so that the last ones are not left alone with their uplinks.
    pub fn choose_sites<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &Intake<B>,
        grants: &Grants,
        meter: &RateMeter,
        max_window: usize,
    ) {
        self.windows.clear();
        self.stalled_segments.clear();
        let (mut candidates, mut sites) = (Vec::new(), Vec::new());
        for &(index, kind) in &grants.prefetches {
            let segment = context.chain.segments[index].clone();
            self.stalled_segments.extend((kind == PrefetchKind::Backup).then_some(segment.id));
            let min_bytes =
                context.sites.iterate_states(&segment).map(|(_, state)| state.uploaded_bytes).min().unwrap_or(0);
            let next_row = intake.segments[&segment.id]
                .iterate_missing_rows(context, slices, &segment, RowAddress::default())
                .next();
            let step_bytes = (context.share_bytes / PREFETCH_STEP_COUNT).max(1);
            for site in segment.iterate_sites() {
                let state = &context.sites.states[&site];
                let step = state.uploaded_bytes / step_bytes;
                if state.is_connected
                    && (kind != PrefetchKind::Lagging
                        || state.uploaded_bytes <= min_bytes + step_bytes
                        || next_row.is_some_and(|row| !context.spool.contains_row(SpoolFile::Inputs(site), row)))
                    && state.get_silence(context.now)
                        <= compute_stall_timeout(context.latency_seconds, state.round_trip)
                    && self.find_next_row(context, slices, intake, &segment, site).is_some()
                {
                    match kind {
                        PrefetchKind::Opportunistic => candidates.push((step, site)),
                        _ => sites.push((site, kind)),
                    }
                }
            }
        }
        let is_stalled = |segment: &Segment| self.stalled_segments.contains(&segment.id);
        self.backup_cursors.retain(|&site, _| context.chain.find_segment(site).is_some_and(is_stalled));
        self.are_due_sites_few = sites.len() * BLOCKS_PER_DUE_SITE <= context.memory.capacity;
        candidates.sort_unstable();
        sites.extend(
            candidates
                .into_iter()
                .take(grants.prefetch_site_count)
                .map(|(_, site)| (site, PrefetchKind::Opportunistic)),
        );
        let site_rate = meter.rates.capacity / meter.get_saturating_count().max(sites.len() as f64);
        let block_rate = site_rate / context.geometry.get_max_block_bytes() as f64;
        sites.sort_by_key(|(site, _)| context.sites.states[site].requests.len());
        self.queue = sites.iter().map(|(site, _)| *site).collect();
        for (site, kind) in sites {
            let round_trip_seconds = context.sites.states[&site].round_trip.unwrap_or_default().as_secs_f64();
            // The blocks of a site that the round waits for queue behind the opportunistic ones.
            let min_window = if kind == PrefetchKind::Lagging { 2.0 * MIN_WINDOW } else { MIN_WINDOW };
            let window = min_window + WINDOW_ROUND_TRIP_COUNT * round_trip_seconds * block_rate;
            self.windows.entry(site).or_insert((max_window.min(window as usize), kind));
        }
    }

    /// Tops up the prefetched sites' credit. `site` has just sent a block.
    pub fn request_blocks<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &Intake<B>,
        site: Option<SiteId>,
    ) {
        self.queue.extend(site.filter(|site| self.windows.contains_key(site)));
        let has_room = |context: &Context<B>, block_count: usize| {
            [&context.memory, &context.transit].iter().all(|quota| quota.has_room(block_count + context.get_headroom()))
        };
        while has_room(context, 1)
            && context.spool.has_input_queue_room(context.now)
            && let Some(site) = self.queue.pop_front()
        {
            let Some(segment) = context.chain.find_segment(site).cloned() else { continue };
            let (state, (window, kind)) = (&context.sites.states[&site], self.windows[&site]);
            // Single blocks would otherwise take all the memory that is freed, and no segment's row would fit.
            let may_send = (kind != PrefetchKind::Opportunistic && self.are_due_sites_few)
                || has_room(context, 1 + context.chain.max_segment_size);
            if may_send
                && state.is_connected
                && state.requests.len() < window
                && let Some(row) = self.find_next_row(context, slices, intake, &segment, site)
            {
                let (kind, reservation) =
                    (RequestKind::Block { is_prefetched: true }, context.reserve_requested_block());
                context.sites.send_request(site, Request { row, kind, issued_at: context.now, reservation });
                self.queue.push_back(site);
            }
        }
    }

    /// After its missing rows, a site of a stalled segment sends those that a drop would make it send again.
    fn find_next_row<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &Intake<B>,
        segment: &Segment,
        site: SiteId,
    ) -> Option<RowAddress> {
        let (file, is_stalled) = (SpoolFile::Inputs(site), self.stalled_segments.contains(&segment.id));
        (context.spool.has_space(file) && (is_stalled || context.spool.has_input_space())).then_some(())?;
        find_unspooled_row(context, slices, intake, segment, site).or_else(|| {
            is_stalled.then_some(())?;
            let (cursor, state) = (self.backup_cursors.entry(site).or_default(), &context.sites.states[&site]);
            let mut rows = slices.range(cursor.slice..).flat_map(|(&slice, fold)| {
                let first_block = if slice == cursor.slice { cursor.block } else { 0 };
                (first_block..fold.block_count).map(move |block| RowAddress { slice, block })
            });
            let row = rows.find(|&row| !context.spool.contains_row(file, row) && !state.is_block_requested(row));
            *cursor = row.unwrap_or(RowAddress::END);
            row
        })
    }
}

/// Returns the first missing row for which the site has not been asked, and of which the spool has nothing.
pub(super) fn find_unspooled_row<B: Clone>(
    context: &mut Context<B>,
    slices: &Slices<B>,
    intake: &Intake<B>,
    segment: &Segment,
    site: SiteId,
) -> Option<RowAddress> {
    let state = &context.sites.states[&site];
    // Each offer resets the cursor, so the spooled rows are skipped a word at a time.
    let first_gap = slices.range(state.prefetch_cursor.slice..).find_map(|(&slice, fold)| {
        let rows = context.spool.get_rows(SpoolFile::Inputs(site), slice);
        let block = rows.map_or(0, |rows| rows.zeroes().next().unwrap_or(rows.len())) as u32;
        (block < fold.block_count).then_some(RowAddress { slice, block })
    });
    let row = intake.segments[&segment.id]
        .iterate_missing_rows(context, slices, segment, first_gap.unwrap_or(RowAddress::END).max(state.prefetch_cursor))
        .find(|&row| !context.spool.contains_row(SpoolFile::Inputs(site), row) && !state.is_block_requested(row));
    context.sites.states.get_mut(&site).expect("the site is pending").prefetch_cursor = row.unwrap_or(RowAddress::END);
    row
}
