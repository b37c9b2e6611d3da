//! The replicated state.

mod command;

pub use command::{Acceptance, Command, Outcome, SliceCopies, SliceMove};
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::identity::Revocations;
use crate::ids::{UnixMillis, Version};
use crate::settings::NodeSpec;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    version: Version,
    revocations: Revocations,
    nodes: Vec<NodeSpec>,
}

impl ClusterState {
    /// Applies one log entry. `version` is its index, and `now_ms` is the time that the proposer stored in it.
    pub fn apply(&mut self, version: Version, _now_ms: UnixMillis, command: Command) -> Result<Outcome> {
        self.version = version;
        if let Command::Genesis(genesis) = command {
            self.nodes = genesis.nodes;
        }
        Ok(Outcome::Done)
    }

    pub fn is_initialized(&self) -> bool {
        !self.nodes.is_empty()
    }

    /// Returns the index of the last applied command.
    pub fn get_version(&self) -> Version {
        self.version
    }

    pub fn get_revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// Returns the nodes that are not removed.
    pub fn iterate_nodes(&self) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter()
    }
}
