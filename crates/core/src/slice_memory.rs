//! How many slices, sites and segments of a round an aggregator's memory limit holds.

use std::collections::BTreeMap;

use crate::error::{Error, ErrorCode, Result};
use crate::failure_domain::get_failure_domain;
use crate::geometry::FIXED_MEMORY_BYTES;
use crate::settings::NodeSpec;

/// The memory of an owned or replicated slice: its fold state, copy orders, and index entries in all hot rounds.
const SLICE_MEMORY_BYTES: u64 = 12_000;
/// Slices may take the memory above `FIXED_MEMORY_BYTES` divided by this.
const SLICE_MEMORY_DIVISOR: u64 = 4;
/// The memory of a site of the round: its offer in the chain, its credit, wait times and log index.
const SITE_MEMORY_BYTES: u64 = 2000;
/// What each site adds to a slice: its proven digest, and its part of the summaries' checksums and of the sums' index.
const SITE_SLICE_MEMORY_BYTES: u64 = 32;
/// The memory of a run of tensors with one dtype: in the assignment's frame, in the round's geometries, and in the step's.
const SEGMENT_MEMORY_BYTES: u64 = 400;
/// This many of a step's lane ranges take as much memory as a segment: in the frames and steps of two assignments.
const STEP_RANGES_PER_SEGMENT: usize = 5;
/// The part of `FIXED_MEMORY_BYTES` that is for sites and segments.
const FIXED_ROUND_MEMORY_BYTES: u64 = 11_000_000;
/// The most of that for `count_common_bytes`, which stays allocated beside full block pools and readers' buffers.
const FIXED_COMMON_MEMORY_BYTES: u64 = 4_000_000;

/// The most sums that the hot and the listed cold rounds have for one slice, with their optimizer states.
const MAX_SUMS_PER_SLICE: u64 = 32;
/// Batches of rounds with few slices stay below this many sums. Their index takes about 13 MB.
const MIN_SUM_LIMIT: u64 = 16_384;

/// What a round keeps in every aggregator's memory, whichever slices that holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct RoundSize {
    /// The invited sites.
    pub site_count: usize,
    /// The length of `VectorSpec::segments`.
    pub segment_count: usize,
    /// `Step::count_lane_ranges`.
    pub step_range_count: usize,
}

impl RoundSize {
    /// Returns how many segments take as much memory as the segments and the step's ranges together.
    fn count_segment_equivalents(self) -> usize {
        self.segment_count + self.step_range_count.div_ceil(STEP_RANGES_PER_SEGMENT)
    }

    fn count_common_bytes(self) -> u64 {
        self.site_count as u64 * SITE_MEMORY_BYTES + self.count_segment_equivalents() as u64 * SEGMENT_MEMORY_BYTES
    }

    fn count_excess_common_bytes(self) -> u64 {
        self.count_common_bytes().saturating_sub(FIXED_COMMON_MEMORY_BYTES)
    }

    fn count_slice_site_bytes(self) -> u64 {
        self.site_count as u64 * SITE_SLICE_MEMORY_BYTES
    }
}

/// Returns the memory of a round and of an aggregator's slices, beyond `FIXED_MEMORY_BYTES`.
pub fn compute_round_memory_bytes(slice_count: usize, size: RoundSize) -> u64 {
    let round_bytes = size.count_common_bytes() + slice_count as u64 * size.count_slice_site_bytes();
    let excess_bytes = round_bytes.saturating_sub(FIXED_ROUND_MEMORY_BYTES).max(size.count_excess_common_bytes());
    slice_count as u64 * SLICE_MEMORY_BYTES + excess_bytes
}

/// Returns the memory that slices, sites and segments share beyond `FIXED_MEMORY_BYTES`.
fn compute_available_bytes(memory_limit_bytes: u64) -> u64 {
    memory_limit_bytes.saturating_sub(FIXED_MEMORY_BYTES) / SLICE_MEMORY_DIVISOR
}

/// Returns the most segments that the model of a new round may have.
fn compute_segment_limit(memory_limit_bytes: u64) -> usize {
    ((compute_available_bytes(memory_limit_bytes) + FIXED_COMMON_MEMORY_BYTES) / SEGMENT_MEMORY_BYTES) as usize
}

/// Returns how many slices of a round an aggregator may own and replicate together.
pub fn compute_slice_limit(memory_limit_bytes: u64, size: RoundSize) -> usize {
    // A stored model above the segment limit opens no round, but its slices must still be placed and repaired.
    let segment_count = size.count_segment_equivalents().min(compute_segment_limit(memory_limit_bytes));
    let size = RoundSize { segment_count, step_range_count: 0, ..size };
    let available_bytes = compute_available_bytes(memory_limit_bytes);
    let remaining_bytes = (available_bytes + FIXED_ROUND_MEMORY_BYTES).saturating_sub(size.count_common_bytes());
    (available_bytes / SLICE_MEMORY_BYTES).min(remaining_bytes / (SLICE_MEMORY_BYTES + size.count_slice_site_bytes()))
        as usize
}

/// Returns how many indexed sums an aggregator may have before it gets no further repair. Its own slices stay below that.
pub fn compute_sum_limit(memory_limit_bytes: u64) -> usize {
    (compute_available_bytes(memory_limit_bytes) / SLICE_MEMORY_BYTES * MAX_SUMS_PER_SLICE).max(MIN_SUM_LIMIT) as usize
}

/// Fails unless the aggregator `name` holds the round's segments, step and sites, which it receives even if it has no slice.
pub fn check_round_size(name: &str, memory_limit_bytes: u64, size: RoundSize) -> Result<()> {
    let RoundSize { site_count, segment_count, step_range_count } = size;
    let (segment_limit, limit) =
        (compute_segment_limit(memory_limit_bytes), format!("memory_limit={memory_limit_bytes} of {name}"));
    let message = if segment_count > segment_limit {
        format!(
            "in the order of their names, the model's tensors form {segment_count} runs of one dtype, but {limit} holds at \
             most {segment_limit}; raise memory_limit, or give adjacent tensors the same dtype"
        )
    } else if size.count_segment_equivalents() > segment_limit {
        format!(
            "the optimizer's step has {step_range_count} lane ranges, up to 3 for each unstepped tensor, but {limit} holds \
             at most {}; raise memory_limit, or concatenate those tensors",
            (segment_limit - segment_count) * STEP_RANGES_PER_SEGMENT
        )
    } else if size.count_common_bytes() > compute_available_bytes(memory_limit_bytes) + FIXED_ROUND_MEMORY_BYTES {
        format!("{limit} does not hold a round of {site_count} sites; invite fewer sites, or raise memory_limit")
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorCode::Conflict, message))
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
        let limits = sizes.map(|(megabytes, site_count)| {
            compute_slice_limit(megabytes * 1_000_000, RoundSize { site_count, segment_count: 1, step_range_count: 0 })
        });
        assert_eq!(limits, [166, 135, 0, 4166, 749, 123, 28640]);
    }

    #[test]
    fn place_the_slices_of_a_stored_model_above_the_segment_limit() {
        assert_eq!([64_000_000, 256_000_000].map(compute_segment_limit), [15_000, 135_000]);
        assert_eq!(
            compute_slice_limit(64_000_000, RoundSize { site_count: 8, segment_count: 400_000, step_range_count: 0 }),
            166
        );
    }
}
