//! What `init` and `local start` decide about a cluster. The first log entry carries it.

mod table;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::table::SettingName;
pub use self::table::{ClusterSettings, MAX_COPY_COUNT, MIN_COPY_COUNT, ReadAccess, SettingValue};
use crate::geometry::VectorSpec;
use crate::identity::Identity;
use crate::ids::{NodeName, SiteId};
use crate::layout::Layout;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Coordinator,
    #[default]
    Aggregator,
}

/// Addresses are `host:port`, where the host may be a DNS name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub name: NodeName,
    pub role: NodeRole,
    /// What other nodes dial.
    pub private_address: String,
    /// What sites and operators dial.
    pub public_address: String,
    /// Nodes that can fail together, such as those of one machine or rack, have the same name here.
    pub failure_domain: String,
}

impl NodeSpec {
    pub fn build_identity(&self) -> Identity {
        match self.role {
            NodeRole::Coordinator => Identity::Coordinator(self.name.clone()),
            NodeRole::Aggregator => Identity::Aggregator(self.name.clone()),
        }
    }

    pub fn get_address(&self, is_private: bool) -> &String {
        if is_private { &self.private_address } else { &self.public_address }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub settings: ClusterSettings,
    pub layout: Arc<Layout>,
    pub vector: Arc<VectorSpec>,
    pub nodes: Vec<NodeSpec>,
    pub sites: Vec<SiteId>,
}

/// Which inputs an aggregator keeps on disk, within its spool limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpoolPolicy {
    /// Those for which the disk has time, unreliable sites first.
    #[default]
    Adaptive,
    None,
    All,
}

/// Encodes a change of `keep_rounds`. MessagePack has one nil for `None` and `Some(None)`, and log entries of version
/// 0.1.0 use it for no change.
pub(crate) mod retention_change {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    enum Limit {
        All,
        #[serde(untagged)]
        Count(u32),
    }

    pub fn serialize<S: Serializer>(change: &Option<Option<u32>>, serializer: S) -> Result<S::Ok, S::Error> {
        change.map(|count| count.map_or(Limit::All, Limit::Count)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Option<u32>>, D::Error> {
        Ok(Option::deserialize(deserializer)?.map(|limit| match limit {
            Limit::All => None,
            Limit::Count(count) => Some(count),
        }))
    }
}
