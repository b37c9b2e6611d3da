//! The nodes, their incarnations and the placement of slices.

use serde::{Deserialize, Serialize};

use super::{ClusterState, FeatureVersion, SliceMove, check_argument};
use crate::error::{Error, ErrorCode, Result};
use crate::failure_domain::{check_domain_pair, has_independent_pair};
use crate::ids::{DiskId, Holder, Incarnation, NodeName, Version};
use crate::settings::{NodeRole, NodeSpec};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub spec: NodeSpec,
    /// An aggregator's last start.
    pub registration: Option<Registration>,
    pub is_draining: bool,
    /// Set by a recovery for an aggregator without a registration, because that may be among the lost entries.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    may_have_registered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    pub disk: DiskId,
    pub boot_id: u64,
    pub incarnation: Incarnation,
}

/// A slice's owner. The epoch rises with each move and with each restart of the owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    pub owner: NodeName,
    pub epoch: u64,
}

impl Node {
    fn new(spec: NodeSpec) -> Self {
        Self { spec, registration: None, is_draining: false, may_have_registered: false }
    }

    pub fn get_holder(&self) -> Option<Holder> {
        let Registration { disk, incarnation, .. } = self.registration?;
        Some(Holder { node: self.spec.name.clone(), disk, incarnation })
    }

    /// Returns whether this aggregator may have stored a head, and so counts in the quorums.
    pub(super) fn is_quorum_member(&self) -> bool {
        self.registration.is_some() || self.may_have_registered
    }

    pub(super) fn is_active_aggregator(&self) -> bool {
        self.spec.role == NodeRole::Aggregator && !self.is_draining
    }
}

impl ClusterState {
    pub(crate) fn get_node(&self, name: &str) -> Result<&Node> {
        self.nodes.get(name).ok_or_else(|| Error::new(ErrorCode::NotFound, format!("node {name} does not exist")))
    }

    fn change_node(&mut self, name: &str) -> &mut Node {
        self.nodes_changed_at = self.version;
        self.nodes.get_mut(name).expect("the caller found the node")
    }

    pub(super) fn is_current_holder(&self, holder: &Holder) -> bool {
        self.nodes.get(&holder.node).and_then(Node::get_holder).as_ref() == Some(holder)
    }

    pub(super) fn count_active_aggregators(&self) -> usize {
        self.nodes.values().filter(|node| node.is_active_aggregator()).count()
    }

    /// Fails unless the aggregators that are not draining, other than `leaving`, are in two failure domains.
    pub(crate) fn check_failure_domains(&self, leaving: Option<&str>) -> Result<()> {
        let active = self.nodes.values().filter(|node| node.is_active_aggregator()).map(|node| &node.spec);
        let is_unaffected = leaving.is_some_and(|name| active.clone().all(|spec| spec.name != name));
        if is_unaffected || has_independent_pair(active.filter(|spec| Some(spec.name.as_str()) != leaving)) {
            return Ok(());
        }
        let exception = leaving.map(|name| format!(" besides {name}")).unwrap_or_default();
        let message = format!(
            "the cluster needs 2 aggregators{exception}, in 2 failure domains; add a node in another domain first"
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Gives each aggregator a contiguous range of slices. With fewer slices than aggregators, the rest are spares.
    pub(super) fn assign_initial_slices(&mut self, specs: Vec<NodeSpec>, slice_count: u32) {
        let aggregators: Vec<&NodeSpec> = specs.iter().filter(|spec| spec.role == NodeRole::Aggregator).collect();
        let get_owner = |slice: usize| aggregators.get(slice * aggregators.len() / slice_count as usize);
        self.shards = (0..slice_count as usize)
            .map(|slice| Shard { owner: get_owner(slice).map(|spec| spec.name.clone()).unwrap_or_default(), epoch: 0 })
            .collect();
        self.nodes = specs.into_iter().map(|spec| (spec.name.clone(), Node::new(spec))).collect();
        self.nodes_changed_at = self.version;
    }

    /// Adding a node again with the same specification ends its drain.
    pub(super) fn add_node(&mut self, spec: NodeSpec) -> Result<()> {
        let name = &spec.name;
        check_argument(!name.is_empty(), || "the node's name is empty".into())?;
        if self.revocations.removed_nodes.contains(name) {
            return Err(Error::new(ErrorCode::Conflict, format!("node {name} was removed; choose a new name")));
        }
        if self.nodes.get(name).is_some_and(|node| node.spec != spec) {
            let message = format!("node {name} exists with another role, address or failure domain");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        // The client has checked this too, but before any concurrent addition was applied.
        if self.has_feature_version(FeatureVersion::V7) && !self.nodes.contains_key(name) {
            self.iterate_nodes().try_for_each(|member| check_domain_pair(member, &spec))?;
        }
        self.nodes.entry(name.clone()).or_insert_with(|| Node::new(spec.clone()));
        self.change_node(name).is_draining = false;
        self.timelines.deferred_removals.remove(name);
        self.timelines.node_conflicts.remove(name);
        Ok(())
    }

    pub(super) fn drain_node(&mut self, name: &str) -> Result<()> {
        let node = self.get_node(name)?;
        check_argument(node.spec.role == NodeRole::Aggregator, || {
            format!("{name} is a coordinator and holds no slices; remove it without draining")
        })?;
        self.check_remaining_nodes(node)?;
        self.change_node(name).is_draining = true;
        self.timelines.node_conflicts.remove(name);
        Ok(())
    }

    pub(super) fn remove_node(&mut self, name: &str, checked_at: Option<Version>) -> Result<()> {
        if self.revocations.removed_nodes.contains(name) {
            return Ok(());
        }
        // Two concurrent removals each count on the other node's copies. The caller retries, which repeats the check.
        if checked_at.is_some_and(|version| version < self.nodes_changed_at) {
            let message = format!("the nodes changed after the removal of {name} was checked; try again");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        self.check_remaining_nodes(self.get_node(name)?)?;
        let removed = self.nodes.remove(name).filter(Node::is_quorum_member);
        if let Some(node) = removed.filter(|_| self.has_feature_version(FeatureVersion::V5)) {
            self.timelines.unconfirmed_removals.insert(name.into(), node.spec);
        }
        self.resolve_skipped_aggregator(name);
        self.revocations.removed_nodes.insert(name.into());
        self.timelines.node_conflicts.remove(name);
        (self.nodes_changed_at, self.revocations_changed_at) = (self.version, self.version);
        Ok(())
    }

    fn check_remaining_nodes(&self, leaving: &Node) -> Result<()> {
        let NodeSpec { name, role, .. } = &leaving.spec;
        // The leader has checked this too, but before any concurrent drain or removal was applied.
        if self.has_feature_version(FeatureVersion::V5) {
            self.check_failure_domains(Some(name))?;
        }
        let is_substitute = |node: &&Node| node.spec.role == *role && node.spec.name != *name && !node.is_draining;
        let (required_count, noun) = match role {
            NodeRole::Coordinator => (1, "coordinator"),
            NodeRole::Aggregator => (2, "aggregators"),
        };
        if self.nodes.values().filter(is_substitute).count() >= required_count {
            return Ok(());
        }
        let message = format!("the cluster needs {required_count} {noun} besides {name}; add a node first");
        Err(Error::new(ErrorCode::Conflict, message))
    }

    pub(super) fn register_aggregator(&mut self, name: &str, disk: DiskId, boot_id: u64) -> Result<Incarnation> {
        let node = self.get_node(name)?;
        if let Some(registration) = node.registration.filter(|known| (known.disk, known.boot_id) == (disk, boot_id)) {
            return Ok(registration.incarnation);
        }
        self.resolve_skipped_aggregator(name);
        let incarnation = Incarnation(self.version.0);
        self.change_node(name).registration = Some(Registration { disk, boot_id, incarnation });
        self.shards.iter_mut().filter(|shard| shard.owner == name).for_each(|shard| shard.epoch += 1);
        Ok(incarnation)
    }

    /// Ends a recovery. The aggregators do not store the configuration again for a registration.
    pub(super) fn mark_possible_registrations(&mut self) {
        for node in self.nodes.values_mut().filter(|node| node.spec.role == NodeRole::Aggregator) {
            node.may_have_registered = node.registration.is_none();
        }
    }

    pub(super) fn move_slices(&mut self, moves: Vec<SliceMove>) {
        for SliceMove { slice, epoch, owner } in moves {
            if let Some(shard) = self.shards.get_mut(slice.0 as usize).filter(|shard| shard.epoch == epoch)
                && self.nodes.get(&owner).is_some_and(Node::is_active_aggregator)
            {
                *shard = Shard { owner, epoch: epoch + 1 };
                self.nodes_changed_at = self.version;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Command;
    use crate::cluster::tests::Fixture;

    #[test]
    fn host_gets_one_failure_domain_from_feature_version_7() {
        for (feature_version, host, expected) in [
            (FeatureVersion::V7, "192.0.2.1", Some(ErrorCode::InvalidArgument)),
            (FeatureVersion::V7, "[fd00::2]", Some(ErrorCode::InvalidArgument)),
            (FeatureVersion::V7, "127.0.0.2", None),
            (FeatureVersion::V7, "[::1]", None),
            (FeatureVersion::V6, "192.0.2.1", None),
        ] {
            let mut fixture = Fixture::new(1, 2, 1);
            fixture.state.feature_version = feature_version;
            let [first, second] = [1, 2].map(|index| {
                let (name, failure_domain) = (format!("added-{index}"), format!("rack-{index}"));
                let private_address = format!("{host}:{index}");
                Command::AddNode(NodeSpec { name, private_address, failure_domain, ..Default::default() })
            });
            fixture.commit(first.clone());
            assert_eq!(fixture.apply(second).err().map(|error| error.code), expected, "{host}");
            fixture.state.feature_version = FeatureVersion::V7;
            fixture.commit(first);
        }
    }
}
