//! How many slices of a round an aggregator's memory limit holds.

use std::collections::BTreeMap;

use crate::error::{Error, ErrorCode, Result};
use crate::failure_domain::get_failure_domain;
use crate::geometry::FIXED_MEMORY_BYTES;
use crate::settings::NodeSpec;

/// The memory of an owned or replicated slice: its fold state, copy orders, and index entries in all hot rounds.
pub const SLICE_MEMORY_BYTES: u64 = 12_000;
/// Slices may take the memory above `FIXED_MEMORY_BYTES` divided by this.
const SLICE_MEMORY_DIVISOR: u64 = 4;

/// Returns how many slices an aggregator may own and replicate together.
pub fn compute_slice_limit(memory_limit_bytes: u64) -> usize {
    (memory_limit_bytes.saturating_sub(FIXED_MEMORY_BYTES) / SLICE_MEMORY_DIVISOR / SLICE_MEMORY_BYTES) as usize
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
        "slices={slice_count}, but the memory limits of the working aggregators hold at most {max_count}; pass fewer \
         with --slices (`model publish` changes a running cluster's), raise memory_limit, or start more aggregators"
    );
    Err(Error::new(ErrorCode::Conflict, message))
}
