//! Bounds the open connections. A full pool closes its oldest connection, so silent peers cannot keep out new ones.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_core::identity::Identity;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::hello::Hello;
use tokio_util::sync::CancellationToken;

const MAX_HANDSHAKE_COUNT: usize = 1024;
/// Enrollments, which anyone who can reach the port may start.
const MAX_UNAUTHENTICATED_COUNT: usize = 4096;
const MAX_COUNT_PER_SITE: usize = 256;
const MAX_COUNT_PER_OTHER_IDENTITY: usize = 1024;
const MAX_SITE_COUNT: usize = 100_000;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Pool {
    Unauthenticated,
    AllSites,
    Identity(Identity),
}

#[derive(Default)]
struct Pools {
    /// Serial numbers rise, so each pool's first entry is its oldest connection.
    members: HashMap<Pool, BTreeMap<u64, CancellationToken>>,
    last_serial: u64,
    displaced_site_count: u64,
    last_admitted_at: Option<Instant>,
}

#[derive(Clone)]
pub struct ConnectionTable {
    pools: Arc<Mutex<Pools>>,
    descriptor_limit: usize,
    /// The last hello of each node.
    hellos: Arc<Mutex<HashMap<Identity, Hello>>>,
}

/// Counts a connection in one pool until it is dropped.
pub struct PoolEntry {
    table: ConnectionTable,
    pool: Pool,
    serial: u64,
}

/// Returns how many sites a coordinator can keep connected.
pub fn compute_site_connection_limit(descriptor_limit: usize) -> usize {
    MAX_SITE_COUNT.min(descriptor_limit / 4 * 3)
}

impl ConnectionTable {
    /// Sites and unauthenticated peers together get at most 7/8 of `descriptor_limit`. The rest is for the cluster's
    /// own nodes, operators and files.
    pub fn new(descriptor_limit: usize) -> Self {
        Self { pools: Arc::default(), descriptor_limit, hellos: Arc::default() }
    }

    /// The listener has three sockets for each handshake.
    pub fn compute_handshake_limit(&self) -> usize {
        (self.descriptor_limit / 32).clamp(1, MAX_HANDSHAKE_COUNT)
    }

    pub fn record_hello(&self, node: &Identity, hello: &Hello) {
        let mut hellos = self.hellos.lock();
        if hellos.get(node) != Some(hello) {
            hellos.insert(node.clone(), hello.clone());
        }
    }

    /// Returns the hellos of the connected nodes.
    pub fn collect_node_hellos(&self) -> BTreeMap<NodeName, Hello> {
        let hellos = self.hellos.lock().clone().into_iter().filter(|(node, _)| self.is_connected(node.clone()));
        let key_by_name = |(node, hello)| match node {
            Identity::Coordinator(name) | Identity::Aggregator(name) => Some((name, hello)),
            _ => None,
        };
        hellos.filter_map(key_by_name).collect()
    }

    pub fn is_connected(&self, identity: Identity) -> bool {
        self.pools.lock().members.contains_key(&Pool::Identity(identity))
    }

    /// Returns the time since any peer last completed a handshake.
    pub fn get_last_admission_age(&self) -> Option<Duration> {
        self.pools.lock().last_admitted_at.map(|admitted_at| admitted_at.elapsed())
    }

    /// Adds a connection to `pool`. `closed` is cancelled when newer connections displace it.
    pub fn admit_connection(&self, pool: Pool, closed: &CancellationToken) -> PoolEntry {
        let limit = match &pool {
            Pool::Unauthenticated => MAX_UNAUTHENTICATED_COUNT.min(self.descriptor_limit / 32),
            Pool::AllSites => compute_site_connection_limit(self.descriptor_limit),
            Pool::Identity(Identity::Site { .. }) => MAX_COUNT_PER_SITE,
            Pool::Identity(_) => MAX_COUNT_PER_OTHER_IDENTITY,
        };
        let mut pools = self.pools.lock();
        pools.last_serial += 1;
        pools.last_admitted_at = Some(Instant::now());
        let serial = pools.last_serial;
        if pool == Pool::AllSites && pools.members.get(&pool).is_some_and(|members| members.len() >= limit) {
            pools.displaced_site_count += 1;
            if pools.displaced_site_count.is_power_of_two() {
                tracing::warn!(
                    "closed {} site connections, because the limit of {} open files allows only {limit}; raise it",
                    pools.displaced_site_count,
                    self.descriptor_limit
                );
            }
        }
        let members = pools.members.entry(pool.clone()).or_default();
        if members.len() >= limit
            && let Some((_, oldest)) = members.pop_first()
        {
            oldest.cancel();
        }
        members.insert(serial, closed.clone());
        PoolEntry { table: self.clone(), pool, serial }
    }
}

impl Drop for PoolEntry {
    fn drop(&mut self) {
        let mut pools = self.table.pools.lock();
        if let Some(members) = pools.members.get_mut(&self.pool) {
            members.remove(&self.serial);
            if members.is_empty() {
                pools.members.remove(&self.pool);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closes_the_oldest_connection_of_the_full_pool_only() {
        let table = ConnectionTable::new(64);
        let tokens: [_; 4] = std::array::from_fn(|_| CancellationToken::new());
        let pools = [Pool::AllSites, Pool::Unauthenticated, Pool::Unauthenticated, Pool::Unauthenticated];
        let admissions: Vec<_> =
            pools.into_iter().zip(&tokens).map(|(pool, token)| table.admit_connection(pool, token)).collect();
        assert_eq!(tokens.each_ref().map(CancellationToken::is_cancelled), [false, true, false, false]);
        drop(admissions);
        assert!(table.pools.lock().members.is_empty());
    }
}
