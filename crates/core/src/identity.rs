//! Who a certificate says a peer is, and whether the cluster still admits that peer.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode, Result};
use crate::ids::{NodeName, SiteId};
use crate::role::OperatorRole;

/// The operator that a cluster is created with.
pub const FIRST_OPERATOR_NAME: &str = "operator";

/// The subject of a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Identity {
    /// Each certificate that a coordinator signs for an operator has a `generation` of its own.
    Operator {
        name: Cow<'static, str>,
        generation: u32,
        /// Only a cluster with feature version 7 issues another role than `Admin`.
        #[serde(default, skip_serializing_if = "OperatorRole::is_admin")]
        role: OperatorRole,
    },
    Coordinator(NodeName),
    Aggregator(NodeName),
    /// `generation` starts at 0 and rises with each revocation of the site.
    Site {
        site: SiteId,
        generation: u32,
    },
}

impl Identity {
    pub const FIRST_OPERATOR: Self =
        Self::Operator { name: Cow::Borrowed(FIRST_OPERATOR_NAME), generation: 0, role: OperatorRole::Admin };
    /// What a holder of the CA's key signs for itself. No operator can have this name, so it cannot be revoked.
    pub const AUTHORITY: Self =
        Self::Operator { name: Cow::Borrowed("(authority)"), generation: 0, role: OperatorRole::Admin };

    /// Returns an administrator.
    pub fn build_operator(name: &str, generation: u32) -> Self {
        Self::build_operator_with_role(name, generation, OperatorRole::Admin)
    }

    pub fn build_operator_with_role(name: &str, generation: u32, role: OperatorRole) -> Self {
        Self::Operator { name: name.to_owned().into(), generation, role }
    }

    /// Fails unless this is an operator with the `required` role or a higher one.
    pub fn check_role(&self, required: OperatorRole) -> Result<()> {
        let message = match *self {
            Self::Operator { role, .. } if role >= required => return Ok(()),
            Self::Operator { role, .. } => format!("{self} has the role {role}, and this needs the role {required}"),
            _ => format!("{self} may not make this request"),
        };
        Err(Error::new(ErrorCode::Unauthorized, message))
    }

    pub fn is_operator(&self) -> bool {
        matches!(self, Self::Operator { .. })
    }

    /// A hidden round can be a mean that lacks its differential-privacy noise.
    pub fn may_read_hidden_rounds(&self) -> bool {
        matches!(self, Self::Operator { role, .. } if *role >= OperatorRole::Rounds)
    }

    /// Nodes dial private addresses, and sites and operators public ones.
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Coordinator(_) | Self::Aggregator(_))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator { name, .. } if name == FIRST_OPERATOR_NAME => write!(formatter, "operator"),
            Self::Operator { name, .. } => write!(formatter, "operator {name}"),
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
    #[serde(default)]
    pub operators: BTreeMap<String, OperatorRevocation>,
}

/// Revokes the generations up to `last_generation`, except `kept_generation`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorRevocation {
    pub last_generation: u32,
    pub kept_generation: Option<u32>,
}

impl Revocations {
    pub fn check_identity(&self, identity: &Identity) -> Result<()> {
        match self.is_revoked(identity) {
            true => Err(Error::new(ErrorCode::Unauthorized, format!("the certificate of {identity} is revoked"))),
            false => Ok(()),
        }
    }

    pub fn is_revoked(&self, identity: &Identity) -> bool {
        match identity {
            Identity::Operator { name, generation, .. } => self.operators.get(&**name).is_some_and(|revocation| {
                *generation <= revocation.last_generation && Some(*generation) != revocation.kept_generation
            }),
            Identity::Coordinator(name) | Identity::Aggregator(name) => self.removed_nodes.contains(name),
            Identity::Site { site, generation } => {
                self.site_generations.get(site).is_some_and(|lowest| generation < lowest)
            }
        }
    }
}
