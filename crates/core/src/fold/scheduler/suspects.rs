//! Chooses the stalled sites that the chain omits before they are dropped. journal/start-and-tail.md has the ablations.

use super::{Scheduler, URGENT_TIME_FRACTION, is_summary_useful};
use crate::fold::snapshot::{SegmentStatus, Snapshot};

/// At most one pending site in this many is a suspect. More stalls have a common cause.
const SITES_PER_SUSPECT: usize = 16;
/// The chain without a suspect has at least two sites.
const MIN_SITE_COUNT: usize = 3;

impl Scheduler {
    /// Returns the index of a stalled site, if the ingress has spare capacity or a resend after its drop would end last.
    pub(super) fn select_suspect(&self, snapshot: &Snapshot, unsent_count: usize) -> Option<usize> {
        let Snapshot { sites, suspect_count, undecided_count, row_count, .. } = snapshot;
        // In the time that a site needs for one row.
        let remaining_time =
            (unsent_count + undecided_count * row_count) as f64 / self.meter.get_saturating_count(self.member_count);
        let is_due = (self.meter.has_spare_capacity && !self.is_limited)
            || remaining_time <= URGENT_TIME_FRACTION * *row_count as f64;
        // A suspect can return only if the leader tells it to connect.
        let are_all_targeted = sites.len() + suspect_count + undecided_count <= self.limits.upload_connection_limit;
        let has_enough_sites = sites.len() >= MIN_SITE_COUNT.max(suspect_count * SITES_PER_SUSPECT);
        // A log with space takes the other sites' blocks meanwhile, and those are used whether or not the site returns.
        let can_spool = snapshot.has_input_space && !self.is_disk_slow();
        if can_spool || !(self.is_long_round && is_due && are_all_targeted && has_enough_sites) {
            return None;
        }
        snapshot.passes.iter().find_map(|pass| {
            let mut segments = snapshot.segments[pass.segments.clone()].iter().filter(|segment| segment.is_decided);
            segments.find_map(|segment| self.find_suspect(snapshot, segment, pass.unsealed_row_count))
        })
    }

    fn find_suspect(
        &self,
        Snapshot { sites, .. }: &Snapshot,
        segment: &SegmentStatus,
        unsealed_row_count: usize,
    ) -> Option<usize> {
        // A slow site may be silent for seconds while it serves other aggregators.
        let is_stalled = |&index: &usize| self.compute_stall_seconds(&sites[index]) > self.peak_silence_seconds;
        let index = segment.sites.clone().filter(is_stalled).find(|&index| sites[index].can_become_suspect)?;
        // Without summaries, the site's return repeats the unsealed rows. The stall must have cost as much time.
        let has_summaries = self.dropped_count > 0 && is_summary_useful(segment);
        let block_seconds =
            sites[segment.sites.clone()].iter().filter_map(|site| site.block_seconds).fold(0.0, f64::max);
        (has_summaries || self.compute_stall_seconds(&sites[index]) > unsealed_row_count as f64 * block_seconds)
            .then_some(index)
    }
}
