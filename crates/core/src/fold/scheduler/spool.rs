//! Chooses whose inputs go to a log that cannot take them all, so that a resend ends as early as possible.

use crate::fold::snapshot::Snapshot;

/// Returns for each site whether it is below its share of the log. With full shares, all sites need at most the same
/// time to send the blocks that the log lacks. A slow site therefore has a large share, and a fast one may have none.
/// `backlog_counts` has the blocks that each site can still add.
pub fn divide_log(snapshot: &Snapshot, backlog_counts: &[usize]) -> Vec<bool> {
    let Snapshot { sites, row_count, undecided_count, input_block_count, input_block_limit, .. } = snapshot;
    let site_count = (sites.len() + undecided_count).max(1) as f64;
    let free_count = (sites.len() as f64 / site_count * input_block_limit - input_block_count).max(0.0);
    let count_missing_blocks = |index: usize, resend_seconds: f64| {
        let site = &sites[index];
        let resent_count = resend_seconds / site.block_seconds.unwrap_or(0.0).max(f64::EPSILON);
        (row_count.saturating_sub(site.logged_count) as f64 - resent_count).clamp(0.0, backlog_counts[index] as f64)
    };
    let exceeds_space =
        |seconds| (0..sites.len()).map(|index| count_missing_blocks(index, seconds)).sum::<f64>() > free_count;
    if site_count * *row_count as f64 <= *input_block_limit || !exceeds_space(0.0) {
        return vec![true; sites.len()];
    }
    let block_seconds = sites.iter().filter_map(|site| site.block_seconds).fold(f64::EPSILON, f64::max);
    let mut seconds = 0.0..block_seconds * *row_count as f64;
    while seconds.end - seconds.start > block_seconds {
        let middle = seconds.start.midpoint(seconds.end);
        seconds = if exceeds_space(middle) { middle..seconds.end } else { seconds.start..middle };
    }
    let is_below_share =
        |index: usize| sites[index].block_seconds.is_none() || count_missing_blocks(index, seconds.start) > 0.0;
    (0..sites.len()).map(is_below_share).collect()
}
