//! Applies a proposal, and records and logs what operators must be able to trace later.

use std::sync::Arc;

use shardfold_core::cluster::{ClusterState, Command, Outcome, Round};
use shardfold_core::error::Result;
use shardfold_core::ids::Version;
use shardfold_core::protocol::records::ActionRecord;

use crate::types::Proposal;

const MAX_LOGGED_CHARACTERS: usize = 500;

/// `is_replay` suppresses the log lines, for a trial and for an entry that an earlier process had received.
pub fn apply_proposal(
    state: &mut ClusterState,
    version: Version,
    proposal: Proposal,
    is_replay: bool,
) -> Result<Outcome> {
    let live_round = state.get_live_round().map(|round| round.shape.round);
    let is_duplicate = proposal.tag.is_some_and(|tag| state.find_request_result(tag, proposal.now_ms).is_some());
    let caller = proposal.caller.filter(|_| !is_duplicate);
    let action = caller.and_then(|caller| state.build_action(&proposal.command, version, proposal.now_ms, caller));
    let revoked_site = if let Command::RevokeSite { site } = *proposal.command { Some(site) } else { None };
    let result = state.apply_request(version, proposal.now_ms, Arc::unwrap_or_clone(proposal.command), proposal.tag);
    if let Some(action) = action.map(|action| ActionRecord { error: result.clone().err(), ..action }) {
        let ActionRecord { caller, action: name, parameters, error, .. } = &action;
        match (revoked_site, error) {
            _ if is_replay => {}
            (_, Some(error)) => tracing::info!(%version, "refused {name} by {caller}: {error}"),
            (Some(site), _) => tracing::info!(%version, "site {site} was revoked by {caller}"),
            _ => tracing::info!(%version, "{name} by {caller}: {:.MAX_LOGGED_CHARACTERS$}", parameters.to_string()),
        }
        state.record_action(action);
    }
    if let Some(round) = live_round.filter(|_| !is_replay).and_then(|id| state.get_round(id).ok()) {
        log_outcome(round);
    }
    result
}

fn log_outcome(round: &Round) {
    let Some(ended_at_ms) = round.ended_at_ms else { return };
    let (id, duration_ms) = (round.shape.round, ended_at_ms.saturating_sub(round.opened_at_ms));
    let (invited, accepted, refused) = (round.invited.len(), round.accepted_count, round.refusals.len());
    if let Some(result_digest) = round.compute_result_digest() {
        tracing::info!(duration_ms, invited, accepted, refused, %result_digest, "round {id} committed");
    } else {
        tracing::warn!(duration_ms, invited, refused, "{}", round.build_abort_error());
    }
}
