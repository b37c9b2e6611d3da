//! Uses idle ingress to fetch single sites' blocks into the spool, before their segments ask for them.

use std::collections::BTreeMap;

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

#[derive(Default)]
pub(super) struct Prefetcher {
    /// The sites that send into the spool, with their windows.
    pub windows: BTreeMap<SiteId, usize>,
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
    ) {
        self.windows.clear();
        self.stalled_segments.clear();
        let (mut candidates, mut sites) = (Vec::new(), Vec::new());
        for &(index, kind) in &grants.prefetches {
            let segment = context.chain.segments[index].clone();
            self.stalled_segments.extend((kind == PrefetchKind::Backup).then_some(segment.id));
            for site in segment.iterate_sites() {
                let state = &context.sites.states[&site];
                let step = state.uploaded_bytes * PREFETCH_STEP_COUNT / context.share_bytes.max(1);
                if state.is_connected
                    && state.get_silence(context.now)
                        <= compute_stall_timeout(context.latency_seconds, state.round_trip)
                    && self.find_next_row(context, slices, intake, &segment, site).is_some()
                {
                    match kind {
                        PrefetchKind::Opportunistic => candidates.push((step, site)),
                        PrefetchKind::Due => _ = self.windows.insert(site, MIN_WINDOW as usize),
                        PrefetchKind::Backup => sites.push(site),
                    }
                }
            }
        }
        let is_stalled = |segment: &Segment| self.stalled_segments.contains(&segment.id);
        self.backup_cursors.retain(|&site, _| context.chain.find_segment(site).is_some_and(is_stalled));
        candidates.sort_unstable();
        sites.extend(candidates.into_iter().take(grants.prefetch_site_count).map(|(_, site)| site));
        let site_rate = meter.rates.capacity / meter.get_saturating_count().max(sites.len() as f64);
        let block_rate = site_rate / context.geometry.get_max_block_bytes() as f64;
        for site in sites {
            let round_trip_seconds = context.sites.states[&site].round_trip.unwrap_or_default().as_secs_f64();
            let window = MIN_WINDOW + WINDOW_ROUND_TRIP_COUNT * round_trip_seconds * block_rate;
            self.windows.insert(site, window as usize);
        }
    }

    /// Tops up the credit of one prefetched site, or of all.
    pub fn request_blocks<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &Intake<B>,
        site: Option<SiteId>,
    ) {
        let windows = self.windows.range(site.unwrap_or(SiteId(0))..=site.unwrap_or(SiteId(u64::MAX)));
        for (site, window) in windows.map(|(site, window)| (*site, *window)).collect::<Vec<_>>() {
            let Some(segment) = context.chain.find_segment(site).cloned() else { continue };
            while context.sites.states[&site].is_connected && context.sites.states[&site].requests.len() < window {
                let required_count = 1 + context.get_headroom();
                if !(context.memory.has_room(required_count)
                    && context.transit.has_room(required_count)
                    && context.spool.has_input_queue_room(context.now))
                {
                    return;
                }
                let Some(row) = self.find_next_row(context, slices, intake, &segment, site) else { break };
                let (kind, reservation) =
                    (RequestKind::Block { is_prefetched: true }, context.reserve_requested_block());
                context.sites.send_request(site, Request { row, kind, issued_at: context.now, reservation });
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
    let row = intake.segments[&segment.id]
        .iterate_missing_rows(context, slices, segment, state.prefetch_cursor)
        .find(|&row| !context.spool.contains_row(SpoolFile::Inputs(site), row) && !state.is_block_requested(row));
    context.sites.states.get_mut(&site).expect("the site is pending").prefetch_cursor = row.unwrap_or(RowAddress::END);
    row
}
