//! Keeps revocations in force when a recovery merges two logs that have both gone on.
//!
//! Comparing generations is not enough. A restore loses the revocation of an operator with generation 1, the operator
//! renews to generation 2 in the restored log, and the merged revocation covers only generation 1.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Access, ClusterState, Configuration};
use crate::identity::{Identity, Revocations};
use crate::ids::SiteId;
use crate::protocol::metadata::Position;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct AccessEvent {
    entry: Position,
    change: Change,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Change {
    /// `issuer` obtained a certificate for `name` while the CAs from `first_ca_index` on were trusted.
    AdmitOperator {
        name: String,
        issuer: Identity,
        first_ca_index: u32,
    },
    RevokeOperator(String),
    RevokeSite(SiteId),
}

/// Those whose certificates of both logs are to be revoked.
#[derive(Default)]
pub(super) struct LostRevocations {
    operators: BTreeSet<String>,
    sites: BTreeSet<SiteId>,
}

/// Returns the operators that `changes` leave revoked, or admit against the `revocations` and CAs of the other log.
fn find_revoked_operators(changes: &[&Change], revocations: &Revocations, access: &Access) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let mut revoked_names = BTreeSet::new();
    for change in changes {
        match change {
            Change::AdmitOperator { name, issuer, first_ca_index } => {
                revoked_names.remove(name);
                if revocations.is_revoked(issuer)
                    || *first_ca_index < access.trusted_cas.first_index
                    || matches!(issuer, Identity::Operator { name, .. } if names.contains(&**name))
                {
                    names.insert(name.clone());
                }
            }
            Change::RevokeOperator(name) => _ = revoked_names.insert(name.clone()),
            Change::RevokeSite(_) => {}
        }
    }
    &names | &revoked_names
}

fn list_changes(access: &Access, is_shared: impl Fn(Position) -> bool) -> Vec<&Change> {
    access.events.iter().filter(|event| !is_shared(event.entry)).map(|event| &event.change).collect()
}

impl ClusterState {
    pub(super) fn record_access_event(&mut self, change: Change) {
        if self.is_upgraded() {
            self.access.events.retain(|event| event.change != change);
            self.access.events.push(AccessEvent { entry: self.get_position(), change });
        }
    }

    /// Call it before the timelines are merged.
    pub(super) fn find_lost_revocations(&self, other: &Configuration) -> LostRevocations {
        let own = self.build_configuration();
        let own_changes = list_changes(&own.access, |entry| other.has_reached(entry));
        let other_changes = list_changes(&other.access, |entry| self.has_reached(entry));
        let mut lost = LostRevocations::default();
        for (changes, first, second) in [(own_changes, &own, other), (other_changes, other, &own)] {
            lost.operators.append(&mut find_revoked_operators(&changes, &second.revocations, &second.access));
            // The second log has admitted the site again, with a generation that the first one's revocation misses.
            let is_missed = |site: &SiteId| {
                let [revoked_below, admitted] = [first, second].map(|log| log.revocations.site_generations.get(site));
                admitted >= revoked_below && second.sites.get(site).is_some_and(|site| !site.is_revoked)
            };
            lost.sites.extend(changes.into_iter().filter_map(|change| match change {
                Change::RevokeSite(site) => Some(*site).filter(is_missed),
                _ => None,
            }));
        }
        lost
    }

    /// Call it once the configurations are merged and the next timeline has begun.
    pub(super) fn apply_lost_revocations(&mut self, lost: LostRevocations) {
        // Both calls fail only for a name that neither log has.
        lost.operators.into_iter().for_each(|name| _ = self.revoke_operator(name));
        for id in lost.sites {
            self.sites.entry(id).and_modify(|site| site.is_revoked = false);
            _ = self.revoke_site(id);
        }
    }
}
