//! Chooses whose inputs go to a log that cannot take them all, so that a resend ends as early as possible.

use crate::fold::snapshot::{SiteStatus, Snapshot};

/// The part of the inputs' space that is divided. The rest is for urgent sites.
const DIVIDED_SPACE_FRACTION: f64 = 0.8;

/// Returns for each site whether it is below its share of the log. With full shares, all sites need at most the same
/// time to send the blocks that the log lacks. A slow site therefore has a large share, and a fast one may have none.
pub fn divide_log(snapshot: &Snapshot) -> Vec<bool> {
    let Snapshot { sites, row_count, undecided_count, input_block_count, input_block_limit, .. } = snapshot;
    let offered_fraction = sites.len() as f64 / (sites.len() + undecided_count).max(1) as f64;
    let free_count = (DIVIDED_SPACE_FRACTION * offered_fraction * input_block_limit - input_block_count).max(0.0);
    let count_missing_blocks = |site: &SiteStatus, resend_seconds: f64| {
        let resent_count = resend_seconds / site.block_seconds.unwrap_or(0.0).max(f64::EPSILON);
        (row_count.saturating_sub(site.logged_count) as f64 - resent_count).clamp(0.0, site.unsent_count as f64)
    };
    let exceeds_space =
        |seconds| sites.iter().map(|site| count_missing_blocks(site, seconds)).sum::<f64>() > free_count;
    if (sites.len() + undecided_count) as f64 * *row_count as f64 <= *input_block_limit || !exceeds_space(0.0) {
        return vec![true; sites.len()];
    }
    let block_seconds = sites.iter().filter_map(|site| site.block_seconds).fold(f64::EPSILON, f64::max);
    let mut seconds = 0.0..block_seconds * *row_count as f64;
    while seconds.end - seconds.start > block_seconds {
        let middle = seconds.start.midpoint(seconds.end);
        seconds = if exceeds_space(middle) { middle..seconds.end } else { seconds.start..middle };
    }
    sites.iter().map(|site| site.block_seconds.is_none() || count_missing_blocks(site, seconds.start) > 0.0).collect()
}
