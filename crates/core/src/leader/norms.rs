//! Checks the offered norms against the sums of squares that the slices' owners have measured.

use std::collections::BTreeMap;

use super::aggregators::Aggregators;
use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode};
use crate::feature_version::FeatureVersion;
use crate::geometry::RoundKind;
use crate::ids::SiteId;

/// Covers the rounding of norms to float32, and the order of the additions.
const NORM_TOLERANCE: f64 = 1e-6;

#[derive(Default)]
pub(super) struct NormCheck {
    /// The lowest site that cannot be accepted, because its norm is unknown or too large.
    pub unchecked_site: Option<SiteId>,
    /// The sites whose norm is above both `max_norm` and their offer's.
    pub drops: Vec<(SiteId, Error)>,
}

/// A required content proof needs the check too, because it makes aggregators add only whole blocks: no hash covers masked
/// lanes. Aggregators below feature version 5 measure nothing.
pub(super) fn is_check_needed(state: &ClusterState, round: &Round) -> bool {
    let limits = state.get_round_limits(round);
    (limits.max_norm.is_some() || limits.is_content_proof_required)
        && round.shape.kind == RoundKind::Average
        && state.has_feature_version(FeatureVersion::V5)
}

pub(super) fn check_norms(state: &ClusterState, round: &Round, aggregators: &Aggregators) -> NormCheck {
    // For each site, the sum of squares and the count of slices that it covers.
    let mut totals = BTreeMap::<SiteId, (f64, usize)>::new();
    for (_, aggregator) in aggregators.iterate_entries() {
        // A slice that has moved since the report would count twice.
        let is_owned = |(slice, _): &_| aggregator.slices.binary_search(slice).is_ok();
        let Some(progress) = aggregator.progress.as_ref().filter(|progress| progress.slices.iter().all(is_owned))
        else {
            continue;
        };
        for &(site, square_sum) in &progress.square_sums {
            let total = totals.entry(site).or_default();
            *total = (total.0 + square_sum, total.1 + progress.slices.len());
        }
    }
    let limit = state.get_round_limits(round).max_norm.map_or(f32::INFINITY, |limit| limit.0);
    let mut check = NormCheck::default();
    for site in round.iterate_uploading_sites() {
        let (square_sum, slice_count) = totals.get(&site).copied().unwrap_or_default();
        let offered = round.members[&site].offer.statistics.map_or(f32::INFINITY, |statistics| statistics.norm.0);
        // Below feature version 7, an offer that preceded the limit may exceed it.
        let max_norm = f64::from(offered.max(limit).max(f32::MIN_POSITIVE)) * (1.0 + NORM_TOLERANCE);
        let is_understated = square_sum.sqrt() > max_norm;
        if is_understated {
            let message = format!(
                "site {site} was dropped from round {}: its values have a norm of at least {:?}, but it offered {offered:?}",
                round.shape.round,
                square_sum.sqrt() as f32
            );
            check.drops.push((site, Error::new(ErrorCode::DroppedBadData, message)));
        }
        if is_understated || slice_count < state.shards.len() {
            check.unchecked_site.get_or_insert(site);
        }
    }
    check
}
