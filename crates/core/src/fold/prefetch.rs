//! Uses idle ingress to fetch single sites' blocks into the spool, before their segments ask for them.

use std::collections::BTreeMap;

use super::action::{RowAddress, SpoolFile};
use super::intake::Intake;
use super::passes::Segment;
use super::scheduler::Grants;
use super::sites::{Request, RequestKind};
use super::snapshot::compute_stall_timeout;
use super::window::{MIN_WINDOW, WINDOW_ROUND_TRIP_COUNT};
use super::{Context, Slices};
use crate::ids::SiteId;

/// Sites take turns at prefetching in this many steps of their share.
const PREFETCH_STEP_COUNT: u64 = 16;

#[derive(Default)]
pub(super) struct Prefetcher {
    /// The sites that send into the spool, with their windows.
    pub windows: BTreeMap<SiteId, usize>,
}

impl Prefetcher {
    /// The sites advance evenly, so that the last ones are not left alone with their uplinks.
    pub fn choose_sites<B: Clone>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &Intake<B>,
        grants: &Grants,
        capacity: f64,
    ) {
        self.windows.clear();
        if !context.spool.has_input_space() || grants.prefetch_site_count == 0 {
            return;
        }
        let mut candidates = Vec::new();
        for &index in &grants.prefetched_segments {
            let segment = context.chain.segments[index].clone();
            for site in segment.iterate_sites() {
                let state = &context.sites.states[&site];
                let latency_seconds = context.latency_seconds.max(state.round_trip.unwrap_or_default().as_secs_f64());
                if state.is_connected
                    && state.get_silence(context.now) <= compute_stall_timeout(latency_seconds)
                    && context.spool.has_space(SpoolFile::Inputs(site))
                    && find_unspooled_row(context, slices, intake, &segment, site).is_some()
                {
                    let state = &context.sites.states[&site];
                    candidates.push((state.uploaded_bytes * PREFETCH_STEP_COUNT / context.share_bytes, site));
                }
            }
        }
        candidates.sort_unstable();
        candidates.truncate(grants.prefetch_site_count);
        let block_rate = capacity / candidates.len() as f64 / context.geometry.get_max_block_bytes() as f64;
        for (_, site) in candidates {
            let round_trip_seconds = context.sites.states[&site].round_trip.unwrap_or_default().as_secs_f64();
            let window = MIN_WINDOW + WINDOW_ROUND_TRIP_COUNT * round_trip_seconds * block_rate;
            self.windows.insert(site, window as usize);
        }
    }

    /// Tops up the credit of one prefetched site, or of all.
    pub fn request_blocks<B: Clone>(
        &self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        intake: &Intake<B>,
        site: Option<SiteId>,
    ) {
        for (&site, &window) in self.windows.range(site.unwrap_or(SiteId(0))..=site.unwrap_or(SiteId(u64::MAX))) {
            let Some(segment) = context.chain.find_segment(site).cloned() else { continue };
            while context.sites.states[&site].is_connected && context.sites.states[&site].requests.len() < window {
                let spare_count = context.memory.capacity - context.memory.get_used_count();
                if spare_count <= context.get_headroom()
                    || !context.spool.has_input_space()
                    || !context.spool.check_input_queue(context.now)
                {
                    return;
                }
                let Some(row) = find_unspooled_row(context, slices, intake, &segment, site) else { break };
                let (kind, reservation) =
                    (RequestKind::Block { is_prefetched: true }, context.memory.reserve_blocks(1));
                context.sites.send_request(site, Request { row, kind, issued_at: context.now, reservation });
            }
        }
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
