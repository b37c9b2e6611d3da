//! Which identity may make which request.

use crate::cluster::{ClusterState, Round};
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::RoundKind;
use crate::identity::Identity;
use crate::ids::SiteId;
use crate::protocol::access::AccessChange;
use crate::protocol::control::Request;
use crate::protocol::data::PUBLISHER_SITE;
use crate::protocol::view::RoundState;
use crate::role::OperatorRole;
use crate::settings::NodeRole;

pub(super) fn is_known(state: &ClusterState, identity: &Identity) -> bool {
    let has_role = |name: &String, role| state.nodes.get(name).is_some_and(|node| node.spec.role == role);
    match identity {
        Identity::Operator { name, role, .. } => {
            state.access.find_role(name) == Some(*role) || *identity == Identity::AUTHORITY
        }
        Identity::Coordinator(name) => has_role(name, NodeRole::Coordinator),
        Identity::Aggregator(name) => has_role(name, NodeRole::Aggregator),
        Identity::Site { site, .. } => state.sites.get(site).is_some_and(|site| !site.is_revoked),
    }
}

/// A revocation leaves an accepted update in its round, so the `submit` that waits for that round must learn its outcome.
/// A restarted one also needs the round's model, to hash its update and repeat the offer, which changes no state.
fn is_outcome_request_of_accepted_site(state: &ClusterState, identity: &Identity, request: &Request) -> bool {
    let Identity::Site { site, .. } = identity else { return false };
    let id = match *request {
        Request::PollSite { round, .. } => round,
        // After a new admission, the accepted offer may be from a later certificate.
        Request::Offer { round, .. } | Request::GetModel { round: Some(round), .. } if !is_known(state, identity) => {
            round
        }
        _ => return false,
    };
    state
        .load_round(id)
        .is_ok_and(|round| round.shape.kind == RoundKind::Average && round.is_accepted_or_aborted(*site))
}

/// Returns the lowest role with which an operator may make `request`. A request that is not listed needs `Admin`.
fn get_required_role(request: &Request) -> OperatorRole {
    match request {
        Request::GetModel { .. }
        | Request::GetDirectory
        | Request::RenewCertificate { .. }
        | Request::ChangeAccess(AccessChange::ConfirmRenewal)
        | Request::ReportCertificate(_)
        | Request::CheckFeatureVersion(_)
        | Request::GetRound { .. }
        | Request::WaitRound { .. }
        | Request::WaitNextRound { .. }
        | Request::ListRounds
        | Request::ListRoundsBefore { .. }
        | Request::ExplainRound { .. }
        | Request::GetReceipt { .. }
        | Request::GetDownload { .. }
        | Request::RenewDownload { .. }
        | Request::ReportDownload(_)
        | Request::ReleaseDownload { .. }
        | Request::ListRoundRecords { .. }
        | Request::ListActions { .. }
        | Request::ListReaders { .. }
        | Request::AttachMetrics { .. }
        | Request::GetRecordGaps
        | Request::ListSites
        | Request::ListNodes
        | Request::GetAccess
        | Request::GetStatus => OperatorRole::Reader,
        Request::Offer { .. }
        | Request::Decline { .. }
        | Request::Withdraw { .. }
        | Request::PollSite { .. }
        | Request::OpenRound { .. }
        | Request::OpenPublish { .. }
        | Request::OpenRollback { .. }
        | Request::OpenStateImport { .. }
        | Request::ChangeModel { .. }
        | Request::ChangeRound { .. }
        | Request::SetSchedule(_)
        | Request::ChangeArchive { .. }
        | Request::WaitUnarchivedRound(_) => OperatorRole::Rounds,
        _ => OperatorRole::Admin,
    }
}

/// Fails if `identity` is an operator whose role does not permit `request`. It needs no state, so a coordinator calls it
/// before the requests that it answers without a leader.
pub fn check_operator_role(identity: &Identity, request: &Request) -> Result<()> {
    match request {
        // The leader checks the relayed request.
        Request::Relay { .. } => Ok(()),
        _ if identity.is_operator() => identity.check_role(get_required_role(request)),
        _ => Ok(()),
    }
}

pub(super) fn authorize_request(state: &ClusterState, identity: &Identity, request: &Request) -> Result<()> {
    if (state.revocations.is_revoked(identity) || !is_known(state, identity))
        && !is_outcome_request_of_accepted_site(state, identity, request)
    {
        return Err(Error::new(
            ErrorCode::Unauthorized,
            format!("the certificate of {identity} is revoked or unknown"),
        ));
    }
    check_operator_role(identity, request)?;
    let is_aggregator = |node: &String| matches!(identity, Identity::Aggregator(name) if name == node);
    let is_allowed = match request {
        Request::GetModel { .. }
        | Request::GetDirectory
        | Request::RenewCertificate { .. }
        | Request::CheckFeatureVersion(_)
        | Request::Enroll { .. } => true,
        Request::Offer { .. }
        | Request::Decline { .. }
        | Request::Withdraw { .. }
        | Request::PollSite { .. }
        | Request::GetRound { .. }
        | Request::WaitRound { .. }
        | Request::WaitNextRound { .. }
        | Request::ListRounds
        | Request::ListRoundsBefore { .. }
        | Request::GetReceipt { .. }
        | Request::GetDownload { .. }
        | Request::RenewDownload { .. }
        | Request::ReportDownload(_)
        | Request::ReleaseDownload { .. } => matches!(identity, Identity::Operator { .. } | Identity::Site { .. }),
        Request::FailStep { .. } | Request::Register { .. } => matches!(identity, Identity::Aggregator(_)),
        Request::Report(report) => is_aggregator(&report.holder.node),
        Request::PollAssignment { holder, .. } => is_aggregator(&holder.node),
        // A coordinator's own certificate is for Raft, so it reports as the authority.
        Request::ReportCertificate(record) => record.identity == *identity || *identity == Identity::AUTHORITY,
        Request::IssueCertificate { identity: subject, .. } => identity.is_operator() && !subject.is_operator(),
        _ => identity.is_operator(),
    };
    if is_allowed {
        Ok(())
    } else {
        Err(Error::new(ErrorCode::Unauthorized, format!("{identity} may not make this request")))
    }
}

/// Returns the site ID under which `identity` takes part in `round`.
pub(super) fn get_participant(round: &Round, identity: &Identity) -> Result<SiteId> {
    let id = round.shape.round;
    match (identity, round.shape.kind.erase_dtype()) {
        (Identity::Site { site, .. }, RoundKind::Average) => Ok(*site),
        (Identity::Operator { .. }, RoundKind::Publish) => Ok(PUBLISHER_SITE),
        // A recovery can record a lost round without its sites and its kind, so it may have been a publish.
        (Identity::Operator { .. }, _) if round.state == RoundState::Aborted && round.invited.is_empty() => {
            Err(round.build_abort_error())
        }
        (_, RoundKind::Publish) => Err(Error::new(
            ErrorCode::NotInvited,
            format!("round {id} publishes an operator's model and invites no site"),
        )),
        _ => Err(Error::new(ErrorCode::Unauthorized, format!("taking part in round {id} needs a site's profile"))),
    }
}
