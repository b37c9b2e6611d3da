//! The operators, the trusted CAs, the certificates in use and the gateway. No key is in the replicated state.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::restore::lost_revocations::{AccessEvent, Change};
use super::restore::setting_changes::{LostSettings, Setting};
use super::{ClusterState, FeatureVersion, Outcome, Site, check_argument};
use crate::error::{Error, ErrorCode, Result};
use crate::gateway::build_routed_address;
use crate::identity::{FIRST_OPERATOR_NAME, Identity, OperatorRevocation};
use crate::ids::UnixMillis;
use crate::protocol::access::{AccessChange, AccessView, CertificateRecord, OperatorInfo, TrustedCas};
use crate::role::OperatorRole;
use crate::settings::NodeSpec;

const MAX_OPERATOR_COUNT: usize = 10_000;
const MAX_TIMED_GENERATION: u64 = 4_000_000_000;
/// Twice the day by which the coordinators' wall clocks may differ.
const CLOCK_MARGIN_MS: u64 = 2 * 86_400_000;
const MAX_CACHE_COUNT: usize = 32;
const MAX_NAME_BYTES: usize = 40;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Access {
    operators: BTreeMap<String, Operator>,
    pub trusted_cas: TrustedCas,
    pub(super) gateway: Option<String>,
    #[serde(default)]
    pub(super) events: Vec<AccessEvent>,
    /// The URLs of the HTTP caches that readers are offered.
    #[serde(default)]
    pub(super) caches: BTreeSet<String>,
    /// No log that `recover --skip-silent` has skipped can have reached this generation by its clock.
    #[serde(default)]
    skipped_generation: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Operator {
    last_generation: u32,
    is_revoked: bool,
    /// That of its newest certificate.
    #[serde(default, skip_serializing_if = "OperatorRole::is_admin")]
    role: OperatorRole,
    /// The cluster knows it only from its revocation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    was_never_added: bool,
}

impl Default for Access {
    fn default() -> Self {
        let operators = [(FIRST_OPERATOR_NAME.into(), Operator::default())].into();
        Self {
            operators,
            trusted_cas: TrustedCas::default(),
            gateway: None,
            events: Vec::new(),
            caches: BTreeSet::new(),
            skipped_generation: 0,
        }
    }
}

fn convert_to_generation(time_ms: UnixMillis) -> u32 {
    (time_ms / 1000).min(MAX_TIMED_GENERATION) as u32
}

impl Access {
    /// Returns `None` for a name that is unknown or revoked. A certificate with another role is from a lost log.
    pub fn find_role(&self, name: &str) -> Option<OperatorRole> {
        self.operators.get(name).filter(|operator| !operator.is_revoked).map(|operator| operator.role)
    }

    pub(super) fn skip_generations(&mut self, wall_time_ms: UnixMillis) {
        let generation = convert_to_generation(wall_time_ms.saturating_add(CLOCK_MARGIN_MS));
        self.skipped_generation = self.skipped_generation.max(generation);
    }

    /// The earlier profiles of `name` keep their role until they are revoked.
    fn check_same_role(&self, name: &str, role: OperatorRole) -> Result<()> {
        let Some(operator) = self.operators.get(name).filter(|known| !known.is_revoked && known.role != role) else {
            return Ok(());
        };
        let known_role = operator.role;
        let message = format!(
            "operator {name} has the role {known_role}; pass --role {known_role} for a further profile, or revoke it \
             before it gets the role {role}"
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }
}

impl ClusterState {
    /// Returns `node` with the address that sites and operators dial now.
    pub fn apply_gateway(&self, node: &NodeSpec) -> NodeSpec {
        let routed = self.access.gateway.as_ref().map(|gateway| build_routed_address(&node.name, gateway));
        NodeSpec { public_address: routed.unwrap_or_else(|| node.public_address.clone()), ..node.clone() }
    }

    pub fn list_caches(&self) -> Vec<String> {
        self.access.caches.iter().cloned().collect()
    }

    pub(super) fn change_access(&mut self, caller: &Identity, change: AccessChange) -> Result<Outcome> {
        // Checked in the log too, so that two operators cannot revoke each other at once.
        self.revocations.check_identity(caller)?;
        match (change, caller) {
            (AccessChange::AddOperator { name, role }, _) => {
                self.access.check_same_role(&name, role)?;
                return self.add_operator(caller, name, role);
            }
            (AccessChange::RenewOperator, Identity::Operator { name, role, .. }) => {
                return self.add_operator(caller, name.to_string(), *role);
            }
            (AccessChange::ConfirmRenewal, Identity::Operator { name, generation, .. }) => {
                self.revoke_generations(name, Some(*generation))?
            }
            (AccessChange::RenewOperator | AccessChange::ConfirmRenewal, _) => {
                return Err(Error::new(ErrorCode::Unauthorized, format!("{caller} is not an operator")));
            }
            (AccessChange::RevokeOperator { name }, _) => {
                let is_caller = matches!(caller, Identity::Operator { name: own, .. } if *own == name);
                let is_other_admin =
                    |(other, entry): (&String, &Operator)| *other != name && !entry.is_revoked && entry.role.is_admin();
                if is_caller || !self.access.operators.iter().any(is_other_admin) {
                    let message = format!(
                        "only another operator with the role admin can revoke {name}; `renew` replaces a leaked profile"
                    );
                    return Err(Error::new(ErrorCode::Conflict, message));
                }
                // A lost log may have added the name.
                if self.has_feature_version(FeatureVersion::V8) {
                    self.check_operator_name(&name)?;
                    let unknown = Operator { was_never_added: true, ..Operator::default() };
                    self.access.operators.entry(name.clone()).or_insert(unknown);
                }
                self.revoke_operator(name)?
            }
            (AccessChange::RotateCa { ca_count }, _) => {
                let last_index = &mut self.access.trusted_cas.last_index;
                *last_index = ca_count.saturating_sub(1).max(*last_index);
            }
            (AccessChange::RetireCa { retired_count, force }, _) => self.retire_cas(retired_count, force)?,
            (AccessChange::AddCache { url }, _) => {
                let caches = &mut self.access.caches;
                check_argument(caches.len() < MAX_CACHE_COUNT || caches.contains(&url), || {
                    format!("the cluster is at its limit of {MAX_CACHE_COUNT} caches")
                })?;
                caches.insert(url);
            }
            (AccessChange::RemoveCache { url }, _) => _ = self.access.caches.remove(&url),
            (AccessChange::SetGateway { address }, _) => {
                (self.access.gateway, self.nodes_changed_at) = (address, self.version);
            }
        }
        Ok(Outcome::Done)
    }

    /// Generations follow the time in seconds, so that a restored log neither reuses nor fails to revoke a lost one.
    pub(super) fn compute_min_generation(&self) -> u32 {
        if self.is_upgraded() {
            convert_to_generation(self.applied_at_ms).max(self.access.skipped_generation)
        } else {
            0
        }
    }

    /// Fails unless `name` is or can become that of an operator.
    fn check_operator_name(&self, name: &str) -> Result<()> {
        let is_valid = name.len() <= MAX_NAME_BYTES
            && name.starts_with(|c: char| c.is_ascii_alphanumeric())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-@".contains(c));
        check_argument(is_valid, || {
            format!(
                "the name {name:?} must have 1 to {MAX_NAME_BYTES} ASCII letters, digits, '.', '_', '-' or '@', and \
                 start with a letter or digit"
            )
        })?;
        let operators = &self.access.operators;
        check_argument(operators.len() < MAX_OPERATOR_COUNT || operators.contains_key(name), || {
            format!("the cluster is at its limit of {MAX_OPERATOR_COUNT} operator names")
        })
    }

    fn add_operator(&mut self, caller: &Identity, name: String, role: OperatorRole) -> Result<Outcome> {
        self.check_operator_name(&name)?;
        let is_new = self.access.find_role(&name).is_none();
        self.access.operators.entry(name.clone()).or_default();
        // A lost log may have issued certificates for the name.
        if is_new && self.has_feature_version(FeatureVersion::V8) {
            self.revoke_generations(&name, None)?;
        }
        let min_generation = self.compute_min_generation();
        let operator = self.access.operators.entry(name.clone()).or_default();
        *operator = Operator {
            last_generation: operator.last_generation.max(min_generation) + 1,
            is_revoked: false,
            role,
            was_never_added: false,
        };
        let (generation, first_ca_index) = (operator.last_generation, self.access.trusted_cas.first_index);
        self.record_access_event(Change::AdmitOperator { name, generation, issuer: caller.clone(), first_ca_index });
        Ok(Outcome::Generation(generation))
    }

    pub(super) fn revoke_operator(&mut self, name: String) -> Result<()> {
        self.revoke_generations(&name, None)?;
        self.record_access_event(Change::RevokeOperator(name));
        Ok(())
    }

    fn revoke_generations(&mut self, name: &str, kept_generation: Option<u32>) -> Result<()> {
        let min_generation = self.compute_min_generation();
        let operator = (self.access.operators.get_mut(name))
            .ok_or_else(|| Error::new(ErrorCode::NotFound, format!("operator {name} does not exist")))?;
        // A certificate can be from log entries that a restore has lost.
        let last_generation = operator.last_generation.max(kept_generation.unwrap_or(0)).max(min_generation);
        *operator = Operator { last_generation, is_revoked: kept_generation.is_none(), ..*operator };
        self.revocations.operators.insert(name.into(), OperatorRevocation { last_generation, kept_generation });
        self.revocations_changed_at = self.version;
        Ok(())
    }

    fn retire_cas(&mut self, retired_count: u32, force: bool) -> Result<()> {
        let TrustedCas { first_index, last_index } = self.access.trusted_cas;
        check_argument(retired_count <= last_index, || "the CA that signs cannot be retired".into())?;
        let outdated = self.list_outdated_owners();
        if let Some(example) = outdated.first().filter(|_| !force && retired_count > first_index) {
            let message = format!(
                "{} certificates, such as that of {example}, are not renewed yet; `ca status` lists them, and --force \
                 locks their owners out",
                outdated.len()
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        self.access.trusted_cas.first_index = first_index.max(retired_count);
        Ok(())
    }

    /// Returns whether `record` is to be logged. A site or an operator may have several profiles, and its newest counts.
    pub(crate) fn is_certificate_new(&self, record: &CertificateRecord) -> bool {
        self.find_certificate(&record.identity.to_string())
            .is_none_or(|known| record.is_newer_than(known) || record.identity.is_node() && record != known)
    }

    fn find_certificate(&self, owner: &str) -> Option<&CertificateRecord> {
        self.certificates.get(owner).filter(|record| !self.revocations.is_revoked(&record.identity))
    }

    /// Returns the reported certificates that are not revoked.
    pub(crate) fn iterate_certificates(&self) -> impl Iterator<Item = &CertificateRecord> {
        self.certificates.values().filter(|record| !self.revocations.is_revoked(&record.identity))
    }

    /// Returns those who may depend on an earlier CA than the last. A site that has yet to enroll does not.
    fn list_outdated_owners(&self) -> Vec<String> {
        let last_index = self.access.trusted_cas.last_index;
        let operators = self.access.operators.iter().filter(|(_, operator)| !operator.is_revoked);
        let may_have_key = |id, site: &Site| {
            self.has_feature_version(FeatureVersion::V4)
                && (!site.is_only_invited() || self.find_certificate(&self.get_site_identity(id).to_string()).is_some())
        };
        let sites = self.sites.iter().filter(|&(&id, site)| {
            !site.is_revoked && (!site.has_open_invitation(self.applied_at_ms) || may_have_key(id, site))
        });
        (self.iterate_nodes().map(NodeSpec::build_identity))
            .chain(operators.map(|(name, _)| Identity::build_operator(name, 0)))
            .chain(sites.map(|(&site, _)| self.get_site_identity(site)))
            .map(|identity| identity.to_string())
            .filter(|owner| self.find_certificate(owner).map_or(0, |record| record.ca_index) < last_index)
            .collect()
    }

    pub(crate) fn build_access_view(&self) -> AccessView {
        let describe_operator = |(name, operator): (&String, &Operator)| OperatorInfo {
            name: name.clone(),
            role: operator.role,
            is_revoked: operator.is_revoked,
            was_never_added: operator.was_never_added,
            expires_at_ms: (self.find_certificate(&Identity::build_operator(name, 0).to_string()))
                .map(|record| record.expires_at_ms),
        };
        AccessView {
            operators: self.access.operators.iter().map(describe_operator).collect(),
            trusted_cas: self.access.trusted_cas,
            outdated: self.list_outdated_owners(),
            gateway: self.access.gateway.clone(),
            caches: self.list_caches(),
        }
    }

    /// Keeps the later revocations and retirements of the two states.
    pub(super) fn merge_access(
        &mut self,
        other: Access,
        revocations: BTreeMap<String, OperatorRevocation>,
        lost: &LostSettings,
    ) {
        self.access.skipped_generation = self.access.skipped_generation.max(other.skipped_generation);
        let mut revocations = Vec::from_iter(revocations);
        for (name, operator) in other.operators {
            // The certificates with the role that does not stay must not outlast it on the aggregators.
            let replaced = self.access.operators.get(&name).filter(|own| own.role != operator.role);
            if let Some(own) = replaced.filter(|_| self.has_feature_version(FeatureVersion::V8)) {
                let last_generation = own.last_generation.min(operator.last_generation);
                revocations.push((name.clone(), OperatorRevocation { last_generation, kept_generation: None }));
            }
            let own = self.access.operators.entry(name).or_insert(operator);
            *own = Operator {
                was_never_added: own.was_never_added && operator.was_never_added,
                ..std::cmp::max_by_key(*own, operator, |entry| (entry.last_generation, entry.is_revoked))
            };
        }
        for (name, revocation) in revocations {
            let own = self.revocations.operators.entry(name).or_insert(revocation);
            *own = std::cmp::max_by_key(*own, revocation, |entry| {
                (entry.last_generation, entry.kept_generation.is_none())
            });
        }
        for event in other.events {
            if !self.access.events.contains(&event) {
                self.access.events.push(event);
            }
        }
        let own = &mut self.access.trusted_cas;
        own.first_index = own.first_index.max(other.trusted_cas.first_index);
        own.last_index = own.last_index.max(other.trusted_cas.last_index);
        lost.merge_value(Setting::Gateway, &mut self.access.gateway, other.gateway);
        let is_kept = |url: &&String| {
            let setting = Some(Setting::Cache(url)).filter(|&item| self.timelines.has_change(item));
            let is_lost = lost.contains(setting.unwrap_or(Setting::Caches));
            if is_lost { &other.caches } else { &self.access.caches }.contains(*url)
        };
        self.access.caches = self.access.caches.union(&other.caches).filter(is_kept).cloned().collect();
    }
}
