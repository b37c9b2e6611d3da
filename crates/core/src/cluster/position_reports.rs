//! Decides whether enough aggregators have confirmed that the coordinators' state is not an old copy.

use std::collections::BTreeMap;

use super::{ClusterState, Configuration, Node};
use crate::failure_domain::has_independent_pair;
use crate::ids::{NodeName, TimelineId, Version};
use crate::protocol::metadata::{MetadataHead, PositionReport};
use crate::settings::NodeSpec;

/// The reports that one leader has received before it begins a timeline.
///
/// Call order: pass each report to `ClusterState::is_behind`, log `TimelineCommand::Suspend` if that holds, and then
/// `record_report`. Log `TimelineCommand::Begin` once nobody is silent, or after a grace period once `has_quorum`.
#[derive(Clone, Default)]
pub struct PositionReports(BTreeMap<NodeName, Option<MetadataHead>>);

fn rank_head(head: &MetadataHead) -> (u64, Version) {
    (head.timeline_count, head.position.version)
}

fn iterate_registered(nodes: &BTreeMap<NodeName, Node>) -> impl Iterator<Item = &NodeSpec> + Clone {
    nodes.values().filter(|node| node.registration.is_some()).map(|node| &node.spec)
}

impl ClusterState {
    pub fn has_registered_aggregator(&self) -> bool {
        iterate_registered(&self.nodes).next().is_some()
    }
}

impl PositionReports {
    /// A second process with the same name may have an older disk, so the later head stays.
    pub fn record_report(&mut self, node: &str, report: &PositionReport) {
        let known = self.0.entry(node.into()).or_default();
        if report.stored.as_ref().map(rank_head) > known.as_ref().map(rank_head) {
            known.clone_from(&report.stored);
        }
    }

    /// Returns the aggregators that have ever run and have not reported, by `state` and a `later` configuration.
    pub fn list_silent_aggregators<'a>(
        &self,
        state: &'a ClusterState,
        later: Option<&'a Configuration>,
    ) -> Vec<&'a NodeSpec> {
        let added = later.iter().flat_map(|later| iterate_registered(&later.nodes));
        let specs: BTreeMap<_, _> =
            iterate_registered(&state.nodes).chain(added).map(|spec| (&spec.name, spec)).collect();
        let is_removed = |name| {
            let mut revocations = later.map(|later| &later.revocations).into_iter().chain([&state.revocations]);
            revocations.any(|revocations| revocations.removed_nodes.contains(name))
        };
        specs.into_values().filter(|spec| !self.0.contains_key(&spec.name) && !is_removed(&spec.name)).collect()
    }

    /// Returns whether each set of aggregators that can commit a round has a member that reported with its disk.
    /// A majority is not enough, because two failure domains can commit without it.
    pub fn has_quorum(&self, state: &ClusterState) -> bool {
        // Aggregators of version 0.1.0 stored no head.
        let is_head_expected = state.timelines.current != TimelineId::default();
        let has_disk = |spec: &NodeSpec| self.0.get(&spec.name).is_some_and(|head| head.is_some() || !is_head_expected);
        !has_independent_pair(iterate_registered(&state.nodes).filter(|spec| !has_disk(spec)))
    }

    /// Returns the heads that `state` has not reached, latest first.
    pub fn list_later_heads(&self, state: &ClusterState) -> Vec<(NodeName, MetadataHead)> {
        let heads = self.0.iter().filter_map(|(node, head)| Some((node.clone(), head.clone()?)));
        let mut heads: Vec<_> = heads.filter(|(_, head)| !state.has_reached(head.position)).collect();
        heads.sort_by_key(|(_, head)| std::cmp::Reverse(rank_head(head)));
        heads
    }
}
