//! Decides whether enough aggregators have confirmed that the coordinators' state is not an old copy.
//!
//! Missing evidence confirms nothing: an aggregator without a stored head is as silent as one that does not report.
//!
//! A snapshot of a disk cannot be told from that disk. So the reports that end a restart (`PositionReports::has_quorum`)
//! must intersect every set that can have confirmed a change (`ClusterState::is_write_quorum`).

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::{ClusterState, Configuration, FeatureVersion};
use crate::error::{Error, ErrorCode, Result};
use crate::failure_domain::has_independent_pair;
use crate::ids::{NodeName, TimelineId, Version};
use crate::protocol::metadata::{MetadataHead, PositionReport};
use crate::settings::{NodeRole, NodeSpec};

/// The reports that one leader has received before it begins a timeline.
///
/// Call order: pass each report to `ClusterState::is_behind`, log `TimelineCommand::Suspend` if that holds, and then
/// `record_report`. Log `TimelineCommand::Begin` once nobody is silent. If the coordinators run on their original data
/// directories, `has_quorum` is enough after a grace period.
#[derive(Clone, Default)]
pub struct PositionReports {
    heads: BTreeMap<NodeName, Option<MetadataHead>>,
    /// The timelines of `PositionReport::assigned`.
    pub assigned_timelines: BTreeSet<TimelineId>,
    /// See `record_removed_member`.
    removed_members: BTreeSet<NodeName>,
}

fn rank_head(head: &MetadataHead) -> (u64, Version) {
    (head.timeline_count, head.position.version)
}

impl ClusterState {
    /// Returns whether the aggregator `name` has never registered, and another one has.
    pub fn is_joining(&self, name: &str) -> bool {
        self.nodes.get(name).is_some_and(|node| node.registration.is_none())
            && self.nodes.values().any(|node| node.registration.is_some())
    }

    fn iterate_quorum_members(&self) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.values().filter(|node| node.is_quorum_member()).map(|node| &node.spec)
    }

    /// Returns whether the aggregators that `has_stored` a change confirm it: they are in two failure domains, or all
    /// others are in one. The latter adds only a whole domain of a cluster that has two.
    ///
    /// A snapshot from before a removal counts the removed aggregator's report, so this counts it among the others too.
    pub fn is_write_quorum(&self, has_stored: impl Fn(&NodeSpec) -> bool) -> bool {
        let members = self.iterate_quorum_members().chain(self.timelines.unconfirmed_removals.values());
        has_independent_pair(self.iterate_nodes().filter(|spec| has_stored(spec)))
            || self.iterate_nodes().any(&has_stored) && !has_independent_pair(members.filter(|spec| !has_stored(spec)))
    }

    /// Returns an aggregator for which `Command::ConfirmRemoval` is due once a write quorum has stored the head.
    pub fn find_unconfirmed_removal(&self) -> Option<&NodeName> {
        self.timelines.unconfirmed_removals.keys().next()
    }
}

impl PositionReports {
    /// A second process with the same name may have an older disk, or that of another log. So a head that `state` lacks
    /// stays, and then the later one.
    pub fn record_report(&mut self, state: &ClusterState, node: &str, report: &PositionReport) {
        self.assigned_timelines.insert(report.assigned.timeline);
        let known = self.heads.entry(node.into()).or_default();
        let rank_report = |head: &MetadataHead| (!state.has_reached(head.position), rank_head(head));
        if report.stored.as_ref().map(rank_report) > known.as_ref().map(rank_report) {
            known.clone_from(&report.stored);
        }
    }

    /// Returns whether `state` has removed `node`, and another log has kept it as a member. Such a node is not trusted, so
    /// it suspends nothing and none of its records is read. But it may have the only copies of that log's rounds.
    pub fn record_removed_member(&mut self, state: &ClusterState, node: &str, report: &PositionReport) -> bool {
        let is_member = state.revocations.removed_nodes.contains(node)
            && report.stored.as_ref().is_some_and(|head| !state.has_reached(head.position));
        self.removed_members.extend(is_member.then(|| node.into()));
        is_member
    }

    /// Fails if a recovery from `lost_logs` would leave a node of `record_removed_member` removed.
    pub fn check_removed_members(
        &self,
        state: &ClusterState,
        lost_logs: &[(MetadataHead, Configuration)],
    ) -> Result<()> {
        let later_log = lost_logs.first().filter(|(_, log)| state.timelines.is_prefix_of(&log.timelines));
        let is_lost = |name: &&NodeName| later_log.is_none_or(|(_, log)| !log.nodes.contains_key(*name));
        let names: Vec<_> = self.removed_members.iter().filter(is_lost).map(String::as_str).collect();
        if names.is_empty() {
            return Ok(());
        }
        let message = format!(
            "the restored copy has removed aggregators that have run with another log: {}; restore a copy from before \
             their removal. To give up what only they have stored, run `shardfold recover --discard-unrecoverable`, or \
             stop them and restart the coordinators",
            names.join(", ")
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    pub fn remove_report(&mut self, node: &str) {
        self.heads.remove(node);
    }

    pub fn has_empty_disk(&self, node: &str) -> bool {
        self.heads.get(node).is_some_and(Option::is_none)
    }

    /// Returns the aggregators of `state` and of the `lost_logs` that have not reported a head.
    ///
    /// One that has never registered counts too, because its registration may be among the lost entries.
    pub fn list_silent_aggregators<'a>(
        &self,
        state: &'a ClusterState,
        lost_logs: &'a [(MetadataHead, Configuration)],
    ) -> Vec<&'a NodeSpec> {
        let lost = lost_logs.iter().map(|(_, configuration)| (&configuration.nodes, &configuration.revocations));
        let logs = lost.chain([(&state.nodes, &state.revocations)]);
        let mut nodes: BTreeMap<_, _> = logs.clone().flat_map(|(nodes, _)| nodes).collect();
        nodes.retain(|name, node| {
            node.spec.role == NodeRole::Aggregator
                && logs.clone().all(|(_, revocations)| !revocations.removed_nodes.contains(*name))
        });
        // The aggregators of a new cluster have no head, and neither have those of version 0.1.0.
        let has_served = state.timelines.current != TimelineId::default()
            && state.nodes.values().any(|node| node.registration.is_some());
        let is_head_expected = has_served || state.get_suspension().is_some();
        let has_reported =
            |name| self.heads.get(name).is_some_and(|head: &Option<_>| head.is_some() || !is_head_expected);
        nodes.into_values().map(|node| &node.spec).filter(|spec| !has_reported(&spec.name)).collect()
    }

    /// Returns whether the silent aggregators are no write quorum: they are in one failure domain, and the others in two.
    pub fn has_quorum(&self, state: &ClusterState) -> bool {
        let mut silent = self.list_silent_aggregators(state, &[]);
        // One that has never registered, and reports an empty disk, has never stored a head.
        silent.retain(|spec| state.nodes[&spec.name].is_quorum_member() || !self.has_empty_disk(&spec.name));
        let reporting = state.iterate_quorum_members().filter(|spec| !silent.contains(spec));
        has_independent_pair(reporting) && !has_independent_pair(silent)
    }

    /// Returns whether the suspended `state` has changes that were never confirmed, and whether each of `lost_logs` has
    /// served without them. A merge would let them override what that log has confirmed.
    ///
    /// Such a log has begun a timeline of its own, and neither log has skipped an aggregator since they diverged. So a
    /// member of each write quorum had reported to it, and none had those changes.
    pub fn has_discarded_changes(&self, state: &ClusterState, lost_logs: &[(MetadataHead, Configuration)]) -> bool {
        let has_discarded = |(_, log): &(MetadataHead, Configuration)| {
            let (own, other) = (&state.timelines, &log.timelines);
            let mut positions = self.heads.values().flatten().map(|head| head.position);
            own.has_forked_from(other)
                && !own.is_known(other.current)
                && own.skipped_log.has_same_skips(&other.skipped_log)
                && !positions.any(|position| state.has_reached(position) && !log.has_reached(position))
        };
        // Earlier releases confirmed changes without a write quorum.
        state.has_feature_version(FeatureVersion::V5) && !lost_logs.is_empty() && lost_logs.iter().all(has_discarded)
    }

    /// Returns the heads that `state` has not reached. Each precedes those that its log has reached.
    pub fn list_later_heads(&self, state: &ClusterState) -> Vec<(NodeName, MetadataHead)> {
        let heads = self.heads.iter().filter_map(|(node, head)| Some((node.clone(), head.clone()?)));
        let mut heads: Vec<_> = heads.filter(|(_, head)| !state.has_reached(head.position)).collect();
        heads.sort_by_key(|(_, head)| std::cmp::Reverse(rank_head(head)));
        heads
    }
}
