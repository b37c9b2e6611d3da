//! Which cold rounds the leader is about to load. The coordinator reads them from its disk before it takes the leader's
//! lock. A round that is not listed here is still loaded, but under that lock.

use std::collections::BTreeSet;

use crate::cluster::{ClusterState, MAX_STALENESS};
use crate::identity::Identity;
use crate::ids::RoundId;
use crate::leader::Leader;
use crate::protocol::archive::ArchiveChange;
use crate::protocol::control::{Request, RoundSelector, Schedule};

fn select_cold_rounds(state: &ClusterState, rounds: impl IntoIterator<Item = RoundId>) -> BTreeSet<RoundId> {
    rounds.into_iter().filter(|&id| state.is_cold(id)).collect()
}

/// Returns the round that holds the frozen tensors and the files of round `id`.
fn find_frozen_round(state: &ClusterState, id: RoundId) -> Option<RoundId> {
    state.find_model(id).get_frozen_round()
}

fn is_in_memory(state: &ClusterState, id: RoundId) -> bool {
    !state.is_cold(id) || state.history.is_in_memory(id)
}

/// Returns `base` and the ancestors that an opening loads, up to the first that is not in memory.
fn list_base_rounds(state: &ClusterState, base: Option<RoundId>, max_staleness: u32) -> Vec<RoundId> {
    let mut rounds = Vec::from_iter(base);
    state.list_stale_bases(base, max_staleness.min(MAX_STALENESS), |id| {
        rounds.push(id);
        is_in_memory(state, id).then(|| state.load_round(id).ok())?
    });
    rounds
}

fn list_scheduled_bases(state: &ClusterState, Schedule { options, is_base_latest, .. }: &Schedule) -> Vec<RoundId> {
    let base = if *is_base_latest { state.get_latest_kept_round() } else { options.base };
    list_base_rounds(state, base, options.max_staleness)
}

/// Returns whether the schedule's next round can be built without disk I/O.
pub(in crate::leader) fn has_scheduled_bases(state: &ClusterState, schedule: &Schedule) -> bool {
    list_scheduled_bases(state, schedule).into_iter().all(|id| is_in_memory(state, id))
}

/// Returns the rounds that the status, the next opening and the next download are likely to load.
fn iterate_current_rounds(state: &ClusterState) -> impl Iterator<Item = RoundId> {
    let unarchived = state.archives.iter().flat_map(|archive| state.collect_unarchived_rounds(&archive.destination));
    let scheduled_bases = state.schedule.iter().flat_map(|schedule| match state.get_live_round() {
        Some(_) => Vec::from_iter(schedule.options.base),
        None => list_scheduled_bases(state, schedule),
    });
    let live_base = state.get_live_round().and_then(|round| round.base);
    let frozen_round = find_frozen_round(state, RoundId(u64::MAX));
    let others = [state.get_last_committed_round(), state.get_latest_kept_round(), live_base, frozen_round];
    unarchived.filter_map(|rounds| rounds.min().map(RoundId)).chain(others.into_iter().flatten()).chain(scheduled_bases)
}

/// Returns the cold rounds that `Leader::handle_request` loads for `request`.
///
/// Once those are in memory, another call may return more.
pub fn list_requested_cold_rounds(state: &ClusterState, identity: &Identity, request: &Request) -> BTreeSet<RoundId> {
    match request {
        Request::Offer { round, .. }
        | Request::Withdraw { round }
        | Request::PollSite { round, .. }
        | Request::Decline { round }
        | Request::GetRound { round }
        | Request::WaitRound { round, .. }
        | Request::ExplainRound { round }
        | Request::AttachMetrics { round, .. }
        | Request::GetReceipt { round, .. }
        | Request::ChangeRound { round, .. }
        | Request::OpenRollback { base: round, .. }
        | Request::OpenStateImport { base: round, .. } => select_cold_rounds(state, [*round]),
        Request::GetModel { round, .. } if state.get_revocations().is_revoked(identity) => {
            select_cold_rounds(state, *round)
        }
        Request::ChangeArchive { change: ArchiveChange::Record(name), .. } => select_cold_rounds(state, [name.round]),
        Request::OpenRound { options, .. } => {
            let bases = list_base_rounds(state, options.base, options.max_staleness);
            select_cold_rounds(state, bases.into_iter().chain(state.iterate_rounds_with_sites().next()))
        }
        Request::SetSchedule(Some(schedule)) => {
            let bases = list_scheduled_bases(state, schedule).into_iter().chain(schedule.options.base);
            select_cold_rounds(state, bases.chain(state.iterate_rounds_with_sites().next()))
        }
        Request::GetDownload { selector, .. } => {
            let id = match *selector {
                RoundSelector::Exactly(id) => Some(id),
                RoundSelector::Latest | RoundSelector::After(_) => state.find_default_download_round(identity),
            };
            select_cold_rounds(state, id.into_iter().chain(id.and_then(|id| find_frozen_round(state, id))))
        }
        Request::RenewDownload { name, .. } => {
            select_cold_rounds(state, std::iter::once(name.round).chain(find_frozen_round(state, name.round)))
        }
        Request::GetStatus | Request::WaitUnarchivedRound(_) => {
            select_cold_rounds(state, iterate_current_rounds(state))
        }
        _ => BTreeSet::new(),
    }
}

impl Leader {
    /// Returns the cold rounds that the next ticks load. The check and the repair of a batch wait until it is in memory.
    pub fn list_needed_cold_rounds(&self, state: &ClusterState) -> BTreeSet<RoundId> {
        select_cold_rounds(state, iterate_current_rounds(state).chain(self.cold.iterate_awaited_rounds()))
    }
}
