//! Raises the feature version once every node's release supports a higher one.

use std::collections::BTreeMap;

use super::{Leader, ProposalId};
use crate::cluster::{ClusterState, Command};
use crate::ids::NodeName;
use crate::protocol::hello::Hello;

impl Leader {
    /// Sets the hello of each other node that is connected.
    pub fn set_node_hellos(&mut self, state: &ClusterState, hellos: BTreeMap<NodeName, Hello>) {
        self.node_hellos = hellos;
        self.node_hellos.insert(self.name.clone(), Hello::build_local());
        let versions = state.nodes.keys().map(|name| Some(self.node_hellos.get(name)?.feature_version));
        if let Some(version) = versions.min().flatten().filter(|&version| version > state.feature_version) {
            self.propose(ProposalId::RaiseFeatureVersion, Command::RaiseFeatureVersion(version));
        }
        if let Some(command) = state.plan_model_repair() {
            self.propose(ProposalId::RepairModels, command);
        }
    }
}
