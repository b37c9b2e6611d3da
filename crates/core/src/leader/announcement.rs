//! Holds the requests about a round until it is announced. `cluster::announcement` has the reason.

use super::Leader;
use crate::cluster::{ClusterState, Command};
use crate::error::{Error, ErrorCode};
use crate::ids::RoundId;
use crate::protocol::control::Request;

/// Returns the round that `request` names, if it is unannounced and the reply would show that it exists.
pub(super) fn find_withheld_round(state: &ClusterState, request: &Request) -> Option<RoundId> {
    match *request {
        Request::Offer { round, .. }
        | Request::Decline { round }
        | Request::PollSite { round, .. }
        | Request::GetRound { round }
        | Request::WaitRound { round, .. } => state.find_unannounced_round().filter(|&id| id == round),
        _ => None,
    }
}

/// The caller repeats its request to this coordinator.
pub(super) fn build_announcement_error(round: RoundId) -> Error {
    let message = format!(
        "the opening of round {round} is unconfirmed, because too few failure domains have stored it; the round starts \
         once aggregators run in two domains"
    );
    Error::new(ErrorCode::Overloaded, message)
}

impl Leader {
    /// Returns the entry that announces `round`, whose opening a write quorum has stored. `None` until an outage or a clock
    /// step is logged, because the entry's time starts the round's timers.
    pub fn plan_announcement(&self, round: RoundId) -> Option<Command> {
        (!self.is_resuming()).then_some(Command::AnnounceRound { round })
    }
}
