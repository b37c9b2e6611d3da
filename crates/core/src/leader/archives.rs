//! How far each archive is behind, and what that costs.

use crate::cluster::ClusterState;
use crate::ids::{RoundId, UnixMillis};
use crate::protocol::archive::{ArchiveDestination, ArchiveStatus};

/// A longer lag causes a warning. `ShardfoldArchiveBehind` has the same threshold.
const MAX_LAG_MS: u64 = 3_600_000;

pub(super) fn list_archives(state: &ClusterState, now_ms: UnixMillis) -> Vec<ArchiveStatus> {
    state.archives.iter().map(|archive| build_archive_status(state, &archive.destination, now_ms)).collect()
}

fn build_archive_status(state: &ClusterState, destination: &ArchiveDestination, now_ms: UnixMillis) -> ArchiveStatus {
    let unarchived = state.collect_unarchived_rounds(destination).expect("the archive is started");
    let next_round = unarchived.min().map(RoundId);
    let committed_at_ms = next_round.and_then(|id| state.load_summary(id)?.ended_at_ms);
    let kept = state.collect_kept_rounds();
    let oldest_covered =
        state.get_kept_round_limit().and_then(|count| kept.select(kept.len().checked_sub(count.into())?));
    let uncovered = unarchived.iter().take_while(|&id| Some(id) < oldest_covered);
    ArchiveStatus {
        destination: destination.clone(),
        next_round,
        lag_ms: committed_at_ms.map_or(0, |time_ms| now_ms.saturating_sub(time_ms)),
        unarchived_round_count: unarchived.len(),
        retained_round_count: uncovered.filter(|&id| !state.is_pinned(RoundId(id))).count() as u64,
    }
}

pub(super) fn describe_archive_lag(archive: &ArchiveStatus) -> Option<String> {
    let ArchiveStatus { destination, unarchived_round_count, retained_round_count, .. } = archive;
    let round = archive.next_round.filter(|_| *retained_round_count > 0 || archive.lag_ms > MAX_LAG_MS)?;
    Some(format!(
        "the archive {destination} lacks round {round} (unarchived rounds: {unarchived_round_count}, kept beyond \
         keep_rounds: {retained_round_count}); run `archive URL --follow` and check its output, or end the wait with \
         `archive URL --stop`"
    ))
}

/// Returns a cause and its remedy for the message about full disks, or an empty string.
pub(super) fn describe_retained_rounds(state: &ClusterState) -> String {
    let archives = list_archives(state, 0).into_iter().filter(|archive| archive.retained_round_count > 0);
    archives.filter_map(|archive| describe_archive_lag(&archive)).map(|text| text + "; otherwise ").collect()
}
