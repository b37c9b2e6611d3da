//! Checks the offered norms against the sums of squares that the aggregators have measured.

use std::collections::BTreeMap;

use super::aggregators::Aggregators;
use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode};
use crate::ids::SiteId;
use crate::protocol::view::SiteOutcome;

/// Covers the rounding of the offered norm to float32, and the order of the additions.
const NORM_TOLERANCE: f64 = 1e-6;

/// Returns the unaccepted sites whose received values have a norm above both `max_norm` and their offer's.
pub(super) fn list_understated_norms(
    state: &ClusterState,
    round: &Round,
    aggregators: &Aggregators,
) -> Vec<(SiteId, Error)> {
    let Some(limit) = state.settings.max_norm else { return Vec::new() };
    let mut square_sums = BTreeMap::<SiteId, f64>::new();
    for (_, aggregator) in aggregators.iterate_entries() {
        // A slice that has moved since the report would count twice.
        let is_owned = |(slice, _): &_| aggregator.slices.binary_search(slice).is_ok();
        let progress = aggregator.progress.iter().filter(|progress| progress.slices.iter().all(is_owned));
        for &(site, square_sum) in progress.flat_map(|progress| &progress.square_sums) {
            *square_sums.entry(site).or_default() += square_sum;
        }
    }
    let build_drop = |(site, square_sum): (SiteId, f64)| {
        let (offered, norm) = (round.members.get(&site)?.offer.statistics?.norm.0, square_sum.sqrt());
        // An offer that preceded the limit may exceed it.
        let max_norm = f64::from(offered.max(limit.0).max(f32::MIN_POSITIVE)) * (1.0 + NORM_TOLERANCE);
        (norm > max_norm && round.get_site_outcome(site) == SiteOutcome::Uploading).then(|| {
            let message = format!(
                "site {site} was dropped from round {}: its values have a norm of at least {:?}, but it offered {offered:?}",
                round.shape.round, norm as f32
            );
            (site, Error::new(ErrorCode::DroppedBadData, message))
        })
    };
    square_sums.into_iter().filter_map(build_drop).collect()
}
