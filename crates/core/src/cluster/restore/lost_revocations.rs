//! Keeps revocations in force when a recovery merges two diverged logs.
//!
//! Comparing generations is not enough. A restore loses the revocation of an operator with generation 1, the operator
//! renews to generation 2 in the restored log, and the merged revocation covers only generation 1.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::cluster::{Access, ClusterState, Configuration, FeatureVersion};
use crate::identity::Identity;
use crate::ids::SiteId;
use crate::protocol::metadata::Position;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::cluster) struct AccessEvent {
    entry: Position,
    change: Change,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::cluster) enum Change {
    /// `issuer` obtained a certificate for `name` while the CAs from `first_ca_index` on were trusted.
    AdmitOperator {
        name: String,
        generation: u32,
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
    /// The names and generations that a revoked certificate has obtained.
    admissions: BTreeSet<(String, u32)>,
}

/// Returns the operators that `changes` leave revoked.
fn find_revoked_operators(changes: &[&Change]) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for change in changes {
        match change {
            Change::AdmitOperator { name, .. } => _ = names.remove(name),
            Change::RevokeOperator(name) => _ = names.insert(name.clone()),
            Change::RevokeSite(_) => {}
        }
    }
    names
}

/// Returns the name and the generation of each certificate whose issuer and first trusted CA are selected.
fn select_admissions<'a>(
    changes: &[&'a Change],
    is_selected: impl Fn(&Identity, u32) -> bool,
) -> Vec<(&'a String, u32)> {
    let select_admission = |change: &&'a Change| match change {
        Change::AdmitOperator { name, generation, issuer, first_ca_index } => {
            is_selected(issuer, *first_ca_index).then_some((name, *generation))
        }
        _ => None,
    };
    changes.iter().filter_map(select_admission).collect()
}

fn list_changes(access: &Access, is_shared: impl Fn(&AccessEvent) -> bool) -> Vec<&Change> {
    access.events.iter().filter(|event| !is_shared(event)).map(|event| &event.change).collect()
}

impl ClusterState {
    pub(in crate::cluster) fn record_access_event(&mut self, change: Change) {
        if self.is_upgraded() {
            self.access.events.push(AccessEvent { entry: self.get_position(), change });
        }
    }

    /// Call it before the timelines are merged.
    pub(super) fn find_lost_revocations(&self, other: &Configuration) -> LostRevocations {
        let own = self.build_configuration();
        // An earlier recovery may have merged an event beyond its head, which no log has reached.
        let is_merged = |access: &Access, event: &AccessEvent| {
            self.has_feature_version(FeatureVersion::V5) && access.events.contains(event)
        };
        let own_changes =
            list_changes(&own.access, |event| other.has_reached(event.entry) || is_merged(&other.access, event));
        let other_changes =
            list_changes(&other.access, |event| self.has_reached(event.entry) || is_merged(&own.access, event));
        let all_changes = [list_changes(&own.access, |_| false), other_changes.clone()].concat();
        let (mut lost, mut unauthorized) = (LostRevocations::default(), Vec::new());
        for (changes, first, second) in [(own_changes, &own, other), (other_changes, other, &own)] {
            lost.operators.append(&mut find_revoked_operators(&changes));
            unauthorized.extend(select_admissions(&changes, |issuer, first_ca_index| {
                second.revocations.is_revoked(issuer) || first_ca_index < second.access.trusted_cas.first_index
            }));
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
        // A certificate of one log also works in the other, so its descendants can be in either.
        while let Some((name, generation)) = unauthorized.pop() {
            if lost.admissions.insert((name.clone(), generation)) {
                let is_issuer = |issuer: &Identity, _| matches!(issuer, Identity::Operator { name: other, generation: own, .. } if other == name && *own == generation);
                unauthorized.extend(select_admissions(&all_changes, is_issuer));
            }
        }
        lost
    }

    /// Call it once the configurations are merged and the next timeline has begun.
    pub(super) fn apply_lost_revocations(&mut self, mut lost: LostRevocations) {
        // A name that was added again has revoked its earlier certificates, and keeps its new one.
        let is_covered = |(name, generation): &(String, u32)| {
            self.has_feature_version(FeatureVersion::V8)
                && self.revocations.is_revoked(&Identity::build_operator(name, *generation))
        };
        lost.operators.extend(lost.admissions.into_iter().filter(|entry| !is_covered(entry)).map(|(name, _)| name));
        // Both calls fail only for a name that neither log has.
        lost.operators.into_iter().for_each(|name| _ = self.revoke_operator(name));
        for id in lost.sites {
            self.sites.entry(id).and_modify(|site| site.is_revoked = false);
            _ = self.revoke_site(id);
        }
    }
}
