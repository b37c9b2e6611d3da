//! The priority of a connection, which its first bytes declare.

use rustls::server::Acceptor;
use shardfold_core::identity::Identity;

const PROTOCOL_PREFIX: &[u8] = b"shardfold/";

/// In order of priority. A dialer names its class in an additional ALPN entry, which no server selects. The class is not
/// authenticated, so it decides only the order of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// Coordinators, aggregators and operators.
    Cluster,
    /// A site's uploads and control calls.
    Site,
    /// Downloads, and every protocol other than shardfold's own.
    Reader,
}

impl TrafficClass {
    pub(super) const ALL: [Self; 3] = [Self::Cluster, Self::Site, Self::Reader];

    pub(crate) fn from_identity(identity: &Identity) -> Self {
        if matches!(identity, Identity::Site { .. }) { Self::Site } else { Self::Cluster }
    }

    pub(crate) fn get_alpn_name(self) -> &'static [u8] {
        match self {
            Self::Cluster => b"shardfold/cluster",
            Self::Site => b"shardfold/site",
            Self::Reader => b"shardfold/reader",
        }
    }

    pub(super) fn from_first_bytes(mut bytes: &[u8]) -> Self {
        let mut acceptor = Acceptor::default();
        let accepted = acceptor.read_tls(&mut bytes).ok().and_then(|_| acceptor.accept().ok()?);
        let Some(accepted) = accepted else { return Self::Reader };
        let mut names = accepted.client_hello().alpn().into_iter().flatten();
        if !names.any(|name| name.starts_with(PROTOCOL_PREFIX)) {
            return Self::Reader;
        }
        names.find_map(|name| Self::ALL.into_iter().find(|class| class.get_alpn_name() == name)).unwrap_or(Self::Site)
    }

    /// Returns how many of `total_count` permits this class and the lower ones may hold together.
    pub(super) fn compute_share(self, total_count: usize) -> usize {
        let eighth_count = match self {
            Self::Cluster => 8,
            Self::Site => 7,
            Self::Reader => 5,
        };
        (total_count * eighth_count / 8).max(1)
    }
}
