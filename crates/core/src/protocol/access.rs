//! The messages about operators, certificates, CAs, the gateway and caches.

use serde::{Deserialize, Serialize};

use crate::identity::Identity;
use crate::ids::UnixMillis;
use crate::role::OperatorRole;

/// A certificate that expires within this time causes a warning.
pub const EXPIRY_WARNING_MS: u64 = 90 * 86_400_000;
/// A TLS peer accepts a chain with at most this many CAs between its trusted CA and a certificate.
pub const MAX_LINK_COUNT: usize = 6;

/// Also stored in the log, so no variant or field may be renamed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessChange {
    /// Admits `name`, also after its revocation, and allocates a generation for a new certificate.
    AddOperator {
        name: String,
        #[serde(default, skip_serializing_if = "OperatorRole::is_admin")]
        role: OperatorRole,
    },
    /// Allocates a generation for the caller's next certificate.
    RenewOperator,
    /// Revokes every other certificate of the caller.
    ConfirmRenewal,
    RevokeOperator {
        name: String,
    },
    /// Every coordinator has the key of the last of `ca_count` CAs.
    RotateCa {
        ca_count: u32,
    },
    /// Without `force`, it is refused while a certificate of one of the first `retired_count` CAs is in use.
    RetireCa {
        retired_count: u32,
        force: bool,
    },
    /// `address` is `host:port`.
    SetGateway {
        address: Option<String>,
    },
    AddCache {
        url: String,
    },
    RemoveCache {
        url: String,
    },
}

/// The CAs are numbered from 0, in the order of their creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrustedCas {
    /// The CAs below this index are retired.
    pub first_index: u32,
    /// The CA that signs new certificates.
    pub last_index: u32,
}

/// The certificate in a profile or a configuration file, as its owner reported it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateRecord {
    pub identity: Identity,
    pub ca_index: u32,
    pub expires_at_ms: UnixMillis,
}

impl CertificateRecord {
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.ca_index, self.expires_at_ms) > (other.ca_index, other.expires_at_ms)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorInfo {
    pub name: String,
    #[serde(default)]
    pub role: OperatorRole,
    pub is_revoked: bool,
    /// The cluster knows it only from its revocation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_never_added: bool,
    /// `None` until the operator has reported its certificate.
    pub expires_at_ms: Option<UnixMillis>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessView {
    pub operators: Vec<OperatorInfo>,
    pub trusted_cas: TrustedCas,
    /// Those who have not reported a certificate of the last CA.
    pub outdated: Vec<String>,
    pub gateway: Option<String>,
    pub caches: Vec<String>,
}
