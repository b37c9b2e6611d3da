//! How many slices and sites of a round an aggregator's memory limit holds.

use std::collections::BTreeMap;

use crate::error::{Error, ErrorCode, Result};
use crate::failure_domain::get_failure_domain;
use crate::geometry::FIXED_MEMORY_BYTES;
use crate::settings::NodeSpec;

/// The memory of an owned or replicated slice: its fold state, copy orders, and index entries in all hot rounds.
const SLICE_MEMORY_BYTES: u64 = 12_000;
/// Slices may take the memory above `FIXED_MEMORY_BYTES` divided by this.
const SLICE_MEMORY_DIVISOR: u64 = 4;
/// The memory of a site of the round: its offer in the chain, its credit, lease and log index.
const SITE_MEMORY_BYTES: u64 = 2000;
/// What each site adds to a slice: its proven digest, and its part of the summaries' checksums and of the sums' index.
const SITE_SLICE_MEMORY_BYTES: u64 = 32;
/// The part of `FIXED_MEMORY_BYTES` that is for sites.
const FIXED_SITE_MEMORY_BYTES: u64 = 11_000_000;

/// Returns the memory of a round's sites and of an aggregator's slices, beyond `FIXED_MEMORY_BYTES`.
pub fn compute_round_memory_bytes(slice_count: usize, site_count: usize) -> u64 {
    let site_bytes = site_count as u64 * (SITE_MEMORY_BYTES + slice_count as u64 * SITE_SLICE_MEMORY_BYTES);
    slice_count as u64 * SLICE_MEMORY_BYTES + site_bytes.saturating_sub(FIXED_SITE_MEMORY_BYTES)
}

/// Returns how many slices an aggregator may own and replicate together in a round of `site_count` sites.
pub fn compute_slice_limit(memory_limit_bytes: u64, site_count: usize) -> usize {
    let (available_bytes, site_count) =
        (memory_limit_bytes.saturating_sub(FIXED_MEMORY_BYTES) / SLICE_MEMORY_DIVISOR, site_count as u64);
    let remaining_bytes = (available_bytes + FIXED_SITE_MEMORY_BYTES).saturating_sub(site_count * SITE_MEMORY_BYTES);
    (available_bytes / SLICE_MEMORY_BYTES)
        .min(remaining_bytes / (SLICE_MEMORY_BYTES + site_count * SITE_SLICE_MEMORY_BYTES)) as usize
}

/// Fails unless the aggregators, each with its slice limit, hold `slice_count` slices in two failure domains.
pub fn check_slice_limits<'a>(slice_count: usize, limits: impl Iterator<Item = (&'a NodeSpec, usize)>) -> Result<()> {
    let mut domain_limits: BTreeMap<&str, usize> = BTreeMap::new();
    for (spec, limit) in limits {
        *domain_limits.entry(get_failure_domain(spec)).or_default() += limit.min(slice_count);
    }
    let total_count: usize = domain_limits.values().sum();
    let max_count = (total_count / 2).min(total_count - domain_limits.values().max().unwrap_or(&0));
    if slice_count <= max_count {
        return Ok(());
    }
    let message = format!(
        "slices={slice_count}, but the memory limits of the working aggregators hold at most {max_count} with a round's \
         sites; pass fewer with --slices (`model publish` changes a running cluster's), invite fewer sites, raise \
         memory_limit, or start more aggregators"
    );
    Err(Error::new(ErrorCode::Conflict, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_the_documented_sizes() {
        let sizes = [(64, 2), (64, 1800), (64, 6500), (256, 2), (256, 2000), (256, 10_000), (8000, 1800)];
        let limits = sizes.map(|(megabytes, site_count)| compute_slice_limit(megabytes * 1_000_000, site_count));
        assert_eq!(limits, [166, 135, 0, 4166, 750, 123, 28640]);
    }
}
