//! Whether the aggregators' disks can hold a new round.

use super::Leader;
use super::aggregators::Liveness;
use crate::chain::RoundShape;
use crate::cluster::ClusterState;
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::Geometry;
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;

/// Besides the passes up to its next checkpoint, an aggregator holds its base and a replica of the base and of that
/// checkpoint.
const EXTRA_PARTIAL_SUM_COUNT: usize = 3;
/// It holds its share of the result, and as much again in replicas.
const RESULT_SHARE_COUNT: u64 = 2;

/// Returns the most partial sums of its share that an aggregator needs at once.
fn count_partial_sums(shape: &RoundShape) -> usize {
    let spans = shape.groups.split_inclusive(|group| group.is_checkpoint).map(<[_]>::len);
    let longest_span = spans.clone().max().unwrap_or(1);
    if spans.count() > 1 { longest_span + EXTRA_PARTIAL_SUM_COUNT } else { longest_span - 1 }
}

impl Leader {
    /// Returns whether every aggregator that is not down has reported since the last commit or deletion.
    pub(super) fn has_current_reports(&self, state: &ClusterState) -> bool {
        self.aggregators.iterate_entries().all(|(_, aggregator)| match aggregator.liveness {
            Liveness::Up => aggregator.applied_version >= state.kept_changed_at,
            Liveness::Unknown => false,
            Liveness::Down => true,
        })
    }

    pub(super) fn check_capacity(&self, state: &ClusterState, shape: &RoundShape) -> Result<()> {
        state.check_failure_domains(None)?;
        let geometry = Geometry::new(&state.get_model().vector, shape.kind);
        let partial_sum_count = count_partial_sums(shape) as u64;
        let overhead_bytes = u64::from(geometry.slice_count) * SUM_FILE_OVERHEAD_BYTES;
        let bytes_per_vector = partial_sum_count * (4 * geometry.lane_count + overhead_bytes)
            + RESULT_SHARE_COUNT * (geometry.get_output_range(0..geometry.lane_count).end + overhead_bytes);
        let slice_count = geometry.slice_count as usize;
        let working = self.aggregators.iterate_entries().filter(|(_, aggregator)| aggregator.can_store());
        let average_slice_count = slice_count.div_ceil(working.clone().count().max(1));
        for (_, aggregator) in working {
            let share = aggregator.slices.len().max(average_slice_count) as f64 / slice_count as f64;
            let required_bytes = (bytes_per_vector as f64 * share) as u64;
            let available_bytes = aggregator.resources.as_ref().map_or(0, |resources| resources.disk_available_bytes);
            if available_bytes < required_bytes {
                let message = format!(
                    "{} has {available_bytes} bytes of disk for a new round, which needs {required_bytes}; delete \
                     rounds with `round delete`, lower keep_rounds, or add disk space or aggregators",
                    aggregator.spec.name
                );
                return Err(Error::new(ErrorCode::DiskFull, message));
            }
        }
        Ok(())
    }
}
