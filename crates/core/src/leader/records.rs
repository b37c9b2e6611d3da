//! The replies that export rounds, and the statement of a site's inclusion.

use std::collections::BTreeSet;

use super::views::list_rounds;
use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::RoundKind;
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId, Version};
use crate::protocol::control::{MAX_PAGE_LENGTH, Response};
use crate::protocol::records::{Inclusion, RoundRecord, SiteRecord};
use crate::protocol::view::SiteOutcome;

/// A page ends with the round that brings it to this many sites.
const PAGE_SITE_COUNT: usize = 2048;

/// A reply that loads up to `MAX_PAGE_LENGTH` records, and depends only on the replicated state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HistoryPage {
    Summaries { before: RoundId },
    Records { after: RoundId },
    Actions { after: Version },
    Readers { after: RoundId },
}

impl HistoryPage {
    pub fn build_response(self, state: &ClusterState) -> Response {
        match self {
            Self::Summaries { before } => Response::Rounds(list_rounds(state, before)),
            Self::Records { after } => {
                list_round_records(state, after).map_or_else(Response::Error, Response::RoundRecords)
            }
            Self::Readers { after } => Response::Readers(state.list_reader_records(after)),
            Self::Actions { after } => Response::Actions(state.list_actions(after, MAX_PAGE_LENGTH)),
        }
    }
}

fn build_round_record(state: &ClusterState, round: &Round) -> RoundRecord {
    let describe_site = |&site: &SiteId| {
        let (offer, refusal) = (round.members.get(&site).map(|member| member.offer), round.refusals.get(&site));
        let statistics = offer.and_then(|offer| offer.statistics);
        SiteRecord {
            site,
            is_included: round.get_site_outcome(site) == SiteOutcome::Committed,
            weight: offer.map(|offer| offer.weight),
            digest: offer.map(|offer| offer.digest),
            base: offer.and(round.get_member_base(site)),
            norm: statistics.map(|statistics| statistics.norm),
            max_magnitude: statistics.map(|statistics| statistics.max_magnitude),
            reason: refusal.map(|error| error.code),
            message: refusal.map(|error| error.message.clone()),
        }
    };
    let sites: BTreeSet<_> = round.invited.iter().chain(round.refusals.keys()).collect();
    RoundRecord {
        round: round.shape.round,
        kind: round.shape.kind.erase_dtype(),
        is_rollback: round.is_rollback(),
        state: round.state,
        base: round.base,
        optimizer: round.get_optimizer().cloned(),
        updates: round.get_update_kind(),
        update_dtype: round.update_rules.dtype,
        result_dtype: round.get_result_dtype(),
        max_staleness: round.update_rules.max_staleness,
        opened_at_ms: round.opened_at_ms,
        cutoff_at_ms: round.cutoff_at_ms,
        quorum: round.build_quorum_view(),
        ended_at_ms: round.ended_at_ms,
        abort_reason: round.abort_reason.clone(),
        layout_id: round.new_model.clone().unwrap_or_else(|| state.find_model(round.shape.round)).vector.layout_id,
        result_digest: round.compute_result_digest(),
        metrics: state.build_metrics_view(round, &Identity::AUTHORITY),
        sites: sites.into_iter().map(describe_site).collect(),
    }
}

fn list_round_records(state: &ClusterState, after: RoundId) -> Result<Vec<RoundRecord>> {
    let (mut rounds, mut records, mut site_count) = (state.collect_recorded_rounds(), Vec::new(), 0);
    rounds.remove_range(..=after.0);
    for id in rounds.into_iter().take(MAX_PAGE_LENGTH) {
        let round = state.load_round(RoundId(id))?;
        if !round.is_live() {
            records.push(build_round_record(state, &round));
        }
        site_count += round.invited.len();
        if site_count >= PAGE_SITE_COUNT {
            break;
        }
    }
    Ok(records)
}

/// A site gets only its own statement. An operator names the site.
pub(super) fn build_inclusion(
    state: &ClusterState,
    caller: &Identity,
    id: RoundId,
    site: Option<SiteId>,
) -> Result<Inclusion> {
    let site = match (caller, site) {
        (Identity::Site { site: own, .. }, site) if site.is_none_or(|site| site == *own) => *own,
        (Identity::Site { .. }, _) => {
            return Err(Error::new(ErrorCode::Unauthorized, format!("{caller} may get only its own receipts")));
        }
        (_, site) => site.ok_or_else(|| Error::new(ErrorCode::InvalidArgument, "an operator must name the site"))?,
    };
    let round = state.load_round(id)?;
    let outcome = (round.shape.kind == RoundKind::Average).then(|| round.get_site_outcome(site));
    match outcome {
        Some(SiteOutcome::Committed) => {}
        Some(SiteOutcome::Failed(error)) => return Err(error),
        _ if round.is_live() => {
            return Err(Error::new(ErrorCode::NotCommitted, format!("round {id} has not committed yet")));
        }
        _ => return Err(Error::new(ErrorCode::NotFound, format!("round {id} has no update of site {site}"))),
    }
    let (offer, model) = (round.members[&site].offer, state.find_model(id));
    Ok(Inclusion {
        round: id,
        site,
        weight: offer.weight,
        update_digest: offer.digest,
        update_dtype: offer.update_dtype,
        base: round.get_member_base(site),
        committed_at_ms: round.ended_at_ms,
        result_digest: round.compute_result_digest().filter(|_| !round.is_hidden_from_sites),
        model_digest: Some(model.compute_binding_digest()),
        vector: model.vector,
    })
}
