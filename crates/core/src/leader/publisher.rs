//! Ends the round of an interrupted publish in the phases without an offer, in which no site's timer runs.

use super::{Leader, ProposalId, site_monitor};
use crate::cluster::{ClusterState, Command, Round};
use crate::protocol::control::{LONG_POLL_MS, RoundChange};
use crate::protocol::view::RoundState;

impl Leader {
    pub(super) fn review_publisher(&mut self, state: &ClusterState, round: &Round) {
        let is_import = round.step.as_ref().is_some_and(|step| !step.imported_state.is_empty());
        let is_offer_missing = round.shape.kind.is_publish() && round.state == RoundState::Open;
        if !is_import && !is_offer_missing {
            return;
        }
        let (id, silent_ms) = (round.shape.round, self.clock.get_now() - self.publisher_seen_at);
        if silent_ms <= site_monitor::compute_site_timeout_ms(state, &self.aggregators).saturating_add(LONG_POLL_MS) {
            return;
        }
        if is_import {
            let reason = format!("the publish that uploads its optimizer state was silent for {silent_ms} ms");
            self.propose(ProposalId::Abort, Command::Abort { round: id, reason });
        } else {
            // Unlike an abort, this spares the round if an offer is logged first.
            self.propose(ProposalId::Cutoff, Command::ChangeRound { round: id, change: RoundChange::Cutoff });
        }
    }
}
