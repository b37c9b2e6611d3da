//! The requests and warnings about operators and certificates.

use super::NextAction;
use super::explain::format_list;
use crate::cluster::{ClusterState, Command};
use crate::identity::Identity;
use crate::ids::UnixMillis;
use crate::protocol::access::{AccessChange, CertificateRecord, EXPIRY_WARNING_MS};
use crate::protocol::control::Response;

pub(super) fn propose_change(caller: &Identity, change: AccessChange) -> NextAction {
    NextAction::Propose(Command::ChangeAccess { caller: caller.clone(), change })
}

pub(super) fn handle_certificate_report(state: &ClusterState, record: &CertificateRecord) -> NextAction {
    if state.is_certificate_new(record) {
        NextAction::Propose(Command::RecordCertificate(record.clone()))
    } else {
        NextAction::Respond(Response::TrustedCas(state.access.trusted_cas))
    }
}

pub(super) fn describe_expiring_certificates(state: &ClusterState, now_ms: UnixMillis) -> Option<String> {
    let expiring = state.iterate_certificates().filter(|record| record.expires_at_ms < now_ms + EXPIRY_WARNING_MS);
    Some(format!(
        "certificates that have expired or will within {} days: {}; run `shardfold renew` for each, or revoke it",
        EXPIRY_WARNING_MS / 86_400_000,
        format_list(expiring.map(|record| &record.identity))?
    ))
}
