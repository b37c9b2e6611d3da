//! Makes the nodes of two merged logs satisfy what `node add` and `node drain` check within one log.

use std::collections::{BTreeMap, BTreeSet};

use super::setting_changes::Setting;
use super::timeline::Timelines;
use crate::cluster::{ClusterState, Configuration, Node};
use crate::error::{Error, ErrorCode, Result};
use crate::failure_domain::{are_independent, check_domain_pair};
use crate::ids::NodeName;
use crate::protocol::metadata::MetadataHead;
use crate::settings::{NodeRole, NodeSpec};

/// An earlier merge may have changed the failure domain.
pub(super) fn is_same_machine(first: &NodeSpec, second: &NodeSpec) -> bool {
    (first.role, &first.private_address) == (second.role, &second.private_address)
}

impl ClusterState {
    /// Fails if two diverged logs have different machines under one name. Only one of them can be a member.
    pub fn check_node_names(&self, lost_logs: &[(MetadataHead, Configuration)]) -> Result<()> {
        let mut specs: BTreeMap<_, _> = self.iterate_nodes().map(|spec| (&spec.name, spec)).collect();
        let mut conflicts = BTreeSet::new();
        // A later state of this log has already chosen between two machines.
        for (_, log) in lost_logs.iter().take(1).filter(|(_, log)| self.timelines.is_prefix_of(&log.timelines)) {
            specs.extend(log.nodes.values().map(|node| (&node.spec.name, &node.spec)));
        }
        for Node { spec, .. } in lost_logs.iter().flat_map(|(_, log)| log.nodes.values()) {
            let kept = specs.entry(&spec.name).or_insert(spec);
            if !is_same_machine(kept, spec) {
                conflicts.insert(format!("{} at {} and at {}", spec.name, kept.private_address, spec.private_address));
            }
        }
        // This log has removed its own machine of a name that the other has added since they diverged.
        for (_, log) in lost_logs.iter().filter(|(_, log)| self.timelines.has_forked_from(&log.timelines)) {
            let is_added_in =
                |name, [first, second]: [&Timelines; 2]| first.has_own_change(Setting::Drain(name), second);
            for (name, node) in log.nodes.iter().filter(|(name, _)| self.revocations.removed_nodes.contains(*name)) {
                if !node.is_draining
                    && is_added_in(name, [&log.timelines, &self.timelines])
                    && is_added_in(name, [&self.timelines, &log.timelines])
                {
                    conflicts.insert(format!("{name} on a removed machine and at {}", node.spec.private_address));
                }
            }
        }
        if conflicts.is_empty() {
            return Ok(());
        }
        let message = format!(
            "two logs have added different machines under one name: {}. With --skip-silent, the first of each stays a \
             member and nothing is deleted, but the copies on the second count only once you stop it, and `node add` it \
             under a new name on its data directory",
            Vec::from_iter(conflicts).join("; ")
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Gives an aggregator of the lost log the failure domain of a member that it conflicts with, so that the copies on
    /// both count as one and are repaired. It is also drained, because it may share its declared domain with other nodes.
    pub(super) fn adjust_failure_domain(
        &mut self,
        Node { spec, is_draining, .. }: &mut Node,
        removed_nodes: &BTreeSet<NodeName>,
    ) {
        let members = self.nodes.values().map(|node| &node.spec).filter(|member| !removed_nodes.contains(&member.name));
        // The domain that its spelling gives it can still differ from that of its host.
        for member in members.clone().chain(members) {
            if let Err(error) = check_domain_pair(member, spec) {
                spec.failure_domain.clone_from(&member.failure_domain);
                *is_draining = true;
                let warning = format!(
                    "in the merged logs {error}, so {} now has the failure domain {:?}, and is drained; remove it, or, if \
                     that domain is right, set it in the inventory and run `node add`",
                    spec.name, spec.failure_domain
                );
                self.timelines.node_conflicts.insert(spec.name.clone(), warning);
            }
        }
    }

    /// Records that the lost log has added another machine under the name of one of this log's nodes.
    pub(super) fn record_name_conflict(&mut self, lost: &NodeSpec) {
        let NodeSpec { name, private_address, .. } = lost;
        let warning = format!(
            "a merged log had another {name}, at {private_address}, which is no member; stop it, and `node add` it \
             under a new name on its data directory, which may hold later rounds"
        );
        self.timelines.node_conflicts.insert(name.clone(), warning);
    }

    /// Ends drains until the active aggregators are in two failure domains. Each log has checked only its own drains.
    pub(super) fn keep_two_failure_domains(&mut self) {
        let is_drained = |node: &&Node| node.spec.role == NodeRole::Aggregator && node.is_draining;
        let mut names: Vec<NodeName> =
            self.nodes.values().filter(is_drained).map(|node| node.spec.name.clone()).collect();
        names.sort_by_key(|name| self.timelines.deferred_removals.contains(name));
        for name in names {
            let mut active = self.nodes.values().filter(|node| node.is_active_aggregator());
            if self.check_failure_domains(None).is_err()
                && active.all(|node| are_independent(&node.spec, &self.nodes[&name].spec))
            {
                self.nodes.entry(name.clone()).and_modify(|node| node.is_draining = false);
                self.timelines.deferred_removals.remove(&name);
                let warning = format!(
                    "the merged logs had drained or removed all but one failure domain, so {name} is in use again; \
                     confirm that with `node add`, or add other aggregators and drain it"
                );
                self.timelines.node_conflicts.insert(name, warning);
            }
        }
    }
}
