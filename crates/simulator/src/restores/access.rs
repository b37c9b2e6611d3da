//! Issues, renews and revokes certificates. Revoked operators keep trying, and succeed while a restore hides that.

use rand::Rng;
use rand::seq::IteratorRandom;
use shardfold_core::identity::Identity;
use shardfold_core::leader::NextAction;
use shardfold_core::protocol::access::AccessChange;
use shardfold_core::protocol::control::{NewSite, Request, Response};
use shardfold_core::role::OperatorRole;

use super::Cluster;
use crate::config::get_site_id;

const OPERATOR_COUNT: usize = 4;
const REVOCABLE_SITE_COUNT: usize = 2;

#[derive(Clone)]
pub(super) struct Certificate {
    identity: Identity,
    /// In any log. An operator's certificate that a revoked one has obtained counts too.
    is_revoked: bool,
}

impl Cluster {
    pub(super) fn change_access(&mut self) {
        let authority = Certificate { identity: Identity::AUTHORITY, is_revoked: false };
        let operators = self.certificates.iter().rev().filter(|certificate| certificate.identity.is_operator());
        let operator = operators.take(2 * OPERATOR_COUNT).choose(&mut self.random).cloned();
        let index = self.random.random_range(0..OPERATOR_COUNT);
        let role = if index == 0 { OperatorRole::Reader } else { OperatorRole::Admin };
        let name = format!("operator-{index}");
        let (site, request_pem) = (get_site_id(self.random.random_range(0..REVOCABLE_SITE_COUNT)), String::new());
        match (self.random.random_range(0..10), operator) {
            (0..4, Some(operator)) => {
                if let Some(renewed) = self.request_certificate(&operator, &Request::RenewCertificate { request_pem }) {
                    let request = Request::ChangeAccess(AccessChange::ConfirmRenewal);
                    self.revoke_certificates(&renewed, &request, &renewed);
                }
            }
            (4, Some(operator)) => {
                _ = self.request_certificate(&operator, &Request::AddOperator { name, request_pem, role })
            }
            (5, _) => {
                let owner = Identity::build_operator(&name, 0);
                self.revoke_certificates(
                    &authority.identity,
                    &Request::ChangeAccess(AccessChange::RevokeOperator { name }),
                    &owner,
                );
            }
            (6, _) => self.revoke_certificates(
                &authority.identity,
                &Request::RevokeSite { site },
                &Identity::Site { site, generation: 0 },
            ),
            (7, _) => {
                let sites = vec![NewSite { site, name: None, max_weight: None, invitation: None }];
                self.call_leader(&authority.identity, &Request::AddSites(sites));
                let identity = Identity::Site { site, generation: 0 };
                self.request_certificate(&authority, &Request::IssueCertificate { identity, request_pem });
            }
            _ => _ = self.request_certificate(&authority, &Request::AddOperator { name, request_pem, role }),
        }
    }

    fn request_certificate(&mut self, caller: &Certificate, request: &Request) -> Option<Identity> {
        let NextAction::Sign { identity, .. } = self.call_leader(&caller.identity, request) else { return None };
        let is_own = identity.to_string() == caller.identity.to_string();
        let is_admin = |identity: &Identity| identity.check_role(OperatorRole::Admin).is_ok();
        assert!(is_admin(&caller.identity) || is_own && !is_admin(&identity), "a reader has obtained {identity:?}");
        self.certificates.push(Certificate { identity: identity.clone(), is_revoked: caller.is_revoked });
        Some(identity)
    }

    /// `request` revokes each certificate of `owner`, of any generation, other than the caller's.
    fn revoke_certificates(&mut self, caller: &Identity, request: &Request, owner: &Identity) {
        if self.call_leader(caller, request) == NextAction::Respond(Response::Done) {
            for Certificate { identity, is_revoked } in &mut self.certificates {
                *is_revoked |= identity != caller && identity.to_string() == owner.to_string();
            }
        }
    }

    /// Aggregators consult only the revocations. Without diverged logs, those are also exact.
    pub(super) fn check_revocations(&self) {
        let has_diverged = self.state.build_metadata_head(String::new()).fork_count > 0;
        for Certificate { identity, is_revoked } in
            self.certificates.iter().filter(|entry| entry.is_revoked || !has_diverged)
        {
            let actual = self.state.get_revocations().is_revoked(identity);
            assert_eq!(actual, *is_revoked, "the revocation of {identity:?} is wrong");
        }
    }
}
