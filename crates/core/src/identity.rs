//! Who a certificate says a peer is, and whether the cluster still admits that peer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeName, SiteId};

/// The subject of a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Identity {
    Operator,
    Coordinator(NodeName),
    Aggregator(NodeName),
    /// `generation` starts at 0 and rises with each revocation of the site.
    Site {
        site: SiteId,
        generation: u32,
    },
}

impl Identity {
    /// Nodes dial private addresses, and sites and operators public ones.
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Coordinator(_) | Self::Aggregator(_))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator => write!(formatter, "operator"),
            Self::Coordinator(name) => write!(formatter, "coordinator {name}"),
            Self::Aggregator(name) => write!(formatter, "aggregator {name}"),
            Self::Site { site, .. } => write!(formatter, "site {site}"),
        }
    }
}

/// The certificates that the cluster no longer admits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// The lowest admitted generation of each site that was ever revoked.
    pub site_generations: BTreeMap<SiteId, u32>,
    /// A removed node's name is never reused.
    pub removed_nodes: BTreeSet<NodeName>,
}

impl Revocations {
    pub fn is_revoked(&self, identity: &Identity) -> bool {
        match identity {
            Identity::Operator => false,
            Identity::Coordinator(name) | Identity::Aggregator(name) => self.removed_nodes.contains(name),
            Identity::Site { site, generation } => {
                self.site_generations.get(site).is_some_and(|lowest| generation < lowest)
            }
        }
    }
}
