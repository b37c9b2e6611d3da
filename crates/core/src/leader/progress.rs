//! Why the live round's progress has fallen.

use super::Leader;
use super::explain::{format_list, format_sites};
use super::live::LiveState;
use crate::cluster::{ClusterState, Round};

impl Leader {
    /// Returns the events of this round that discarded folded passes.
    pub(super) fn list_refold_causes(&self, state: &ClusterState, live: &LiveState, round: &Round) -> Vec<String> {
        let dropped: Vec<_> = round.members.iter().filter(|(_, member)| member.is_dropped).map(|(&id, _)| id).collect();
        let sources = self.aggregators.iterate_entries().filter(|(_, entry)| entry.moved_slice_count > 0);
        let restarted = state.nodes.iter().filter(|(_, node)| {
            node.registration.as_ref().is_some_and(|registration| registration.incarnation.0 > state.round_opened_at.0)
        });
        let causes = [
            (!live.sites.suspects.is_empty())
                .then(|| format!("{} stopped sending", format_sites(&live.sites.suspects))),
            (!dropped.is_empty()).then(|| format!("the leader dropped {}", format_sites(&dropped))),
            (live.invalidation_count > 0).then(|| "a site offered after its pass had started".into()),
            format_list(sources.map(|(_, entry)| &entry.spec.name)).map(|names| format!("slices moved from {names}")),
            format_list(restarted.map(|(name, _)| name)).map(|names| format!("{names} restarted")),
        ];
        causes.into_iter().flatten().collect()
    }
}
