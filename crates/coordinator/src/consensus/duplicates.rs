//! Keeps a second process with a coordinator's certificate out of Raft.
//!
//! A copy of a coordinator has its Raft ID, so the two could vote in two majorities. Every message therefore carries
//! its sender's boot ID, and only the process that answers at the coordinator's registered address counts. The restart
//! gate asks a member of every quorum, so a new process starts to vote only after they have all stopped counting the
//! previous one.

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use anyhow::{Context, ensure};
use shardfold_core::ids::NodeName;

use super::RaftNode;
use super::peer::{PeerClient, PeerRequest};

/// A random number that names one process.
pub type BootId = u64;

#[derive(Default)]
pub(super) struct BootIds {
    /// For each name and address, the process on the newest connection, and when that was established.
    current: HashMap<(NodeName, String), (BootId, Instant)>,
    /// A replaced process does not know what its successor has acknowledged, so it never counts again.
    replaced: HashSet<BootId>,
}

impl BootIds {
    pub fn is_replaced(&self, boot_id: BootId) -> bool {
        self.replaced.contains(&boot_id)
    }

    fn is_current(&self, name: &str, address: &str, boot_id: BootId) -> bool {
        self.current.get(&(name.into(), address.into())).is_some_and(|(current, _)| *current == boot_id)
    }

    /// Records a response on a connection to `address`, and returns whether it counts.
    pub fn record_response(&mut self, name: &str, address: &str, boot_id: BootId, connected_at: Instant) -> bool {
        if self.is_replaced(boot_id) {
            return false;
        }
        let newest = self.current.entry((name.into(), address.into())).or_insert((boot_id, connected_at));
        let older_id =
            if connected_at > newest.1 { std::mem::replace(newest, (boot_id, connected_at)).0 } else { boot_id };
        self.replaced.extend((older_id != newest.0).then_some(older_id));
        newest.0 == boot_id
    }
}

impl RaftNode {
    /// Fails unless the process `boot_id` is the one at the registered address of the coordinator `name`.
    pub(super) async fn check_caller(&self, name: &str, boot_id: BootId) -> anyhow::Result<()> {
        let listed_address = self.list_coordinators().remove(name);
        let find_member_address = || {
            let membership = self.storage.machine.get_membership();
            membership.nodes().find(|(_, member)| member.name == name).map(|(_, member)| member.address.clone())
        };
        // A coordinator that is too far behind to know the caller must still catch up from it.
        let Some(address) = listed_address.or_else(find_member_address) else { return Ok(()) };
        let is_current = || self.peers.boot_ids.lock().is_current(name, &address, boot_id);
        if !is_current() {
            let ping = PeerClient::new(self.peers.clone(), address.clone()).call_peer(&PeerRequest::Ping).await;
            ping.with_context(|| format!("{} cannot connect to {name} at {address}. Check its firewall.", self.name))?;
        }
        ensure!(is_current(), "another process runs as {name} at its address {address}. Stop the duplicate.");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn count_only_the_process_on_the_newest_connection() {
        let start = Instant::now();
        let mut boot_ids = BootIds::default();
        let mut record_response =
            |boot_id, seconds| boot_ids.record_response("a", "host:1", boot_id, start + Duration::from_secs(seconds));
        assert!(record_response(20, 2));
        assert!(!record_response(10, 1), "a late response of the previous process");
        assert!(record_response(20, 0) && record_response(20, 3));
        assert!(record_response(30, 4));
        assert!(!record_response(20, 5), "the replaced process has the address again");
        assert!(record_response(30, 4));
    }
}
