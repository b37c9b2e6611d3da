//! Keeps a second process with a coordinator's certificate out of Raft.
//!
//! A copy of a coordinator has its Raft ID, so the two could vote in two majorities. Every message therefore carries
//! its sender's boot ID, and only the process that answers at the coordinator's registered address counts. The restart
//! gate asks a member of every quorum, so a new process starts to vote only after they have all stopped counting the
//! previous one.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardfold_config::write_private_file;
use shardfold_core::ids::NodeName;

use super::RaftNode;
use super::peer::{PeerClient, PeerRequest};
use crate::record::{decode_record, encode_record};
use crate::storage::exit_on_write_error;

const BOOT_IDS_FILE: &str = "boot-ids";
/// Each restart of a peer adds one.
const MAX_REPLACED_COUNT: usize = 4096;

/// A random number that names one process.
pub type BootId = u64;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Process {
    boot_id: BootId,
    /// When its newest connection was established. `None` if that was before this process started.
    #[serde(skip)]
    connected_at: Option<Instant>,
    /// The `BootIds::change_count` that made it current.
    #[serde(skip)]
    change_count: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct BootIds {
    /// For each name and address, the process on the newest connection.
    current: BTreeMap<NodeName, BTreeMap<String, Process>>,
    /// A replaced process does not know what its successor has acknowledged, so it never counts again.
    replaced: VecDeque<BootId>,
    #[serde(skip)]
    change_count: u64,
    #[serde(skip)]
    stored_change_count: u64,
}

impl BootIds {
    /// Records a response on a connection to `address`, and returns whether it counts.
    fn record_response(&mut self, name: &str, address: &str, boot_id: BootId, connected_at: Instant) -> bool {
        let processes = self.current.entry(name.into()).or_default();
        let known = match processes.get_mut(address) {
            Some(known) if known.boot_id == boot_id => {
                known.connected_at = known.connected_at.max(Some(connected_at));
                return true;
            }
            _ if self.replaced.contains(&boot_id) => return false,
            known => known.copied(),
        };
        self.change_count += 1;
        let process = Process { boot_id, connected_at: Some(connected_at), change_count: self.change_count };
        let is_newest = known.is_none_or(|known| known.connected_at < process.connected_at);
        let replaced = if is_newest { processes.insert(address.into(), process) } else { Some(process) };
        replaced.inspect(|replaced| self.replaced.push_front(replaced.boot_id));
        self.replaced.truncate(MAX_REPLACED_COUNT);
        is_newest
    }
}

/// The boot IDs of the other coordinators. They are stored, because a replaced process can outlast this one.
pub struct BootIdStore {
    boot_ids: Mutex<BootIds>,
    /// Locked while the file is replaced.
    path: Arc<tokio::sync::Mutex<PathBuf>>,
}

impl BootIdStore {
    /// A missing or damaged file counts as empty, like the rest of a lost disk.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(BOOT_IDS_FILE);
        let stored = std::fs::read(&path).ok().and_then(|bytes| decode_record(&bytes).ok());
        Self { boot_ids: Mutex::new(stored.unwrap_or_default()), path: Arc::new(path.into()) }
    }

    pub(super) fn is_replaced(&self, boot_id: BootId) -> bool {
        self.boot_ids.lock().replaced.contains(&boot_id)
    }

    fn is_current(&self, name: &str, address: &str, boot_id: BootId) -> bool {
        let boot_ids = self.boot_ids.lock();
        let process = boot_ids.current.get(name).and_then(|processes| processes.get(address));
        process
            .is_some_and(|process| process.boot_id == boot_id && process.change_count <= boot_ids.stored_change_count)
    }

    /// Records a response on a connection to `address`, and returns whether it counts. That is stored by then.
    pub(super) async fn record_response(
        self: &Arc<Self>,
        name: &str,
        address: &str,
        boot_id: BootId,
        connected_at: Instant,
    ) -> bool {
        if !self.boot_ids.lock().record_response(name, address, boot_id, connected_at) {
            return false;
        }
        if !self.is_current(name, address, boot_id) {
            let _ = self.write_file().await;
        }
        self.is_current(name, address, boot_id)
    }

    async fn write_file(self: &Arc<Self>) -> Result<(), tokio::task::JoinError> {
        // The write keeps the lock if its caller is cancelled, so a hung disk takes one thread.
        let (store, path) = (self.clone(), self.path.clone().lock_owned().await);
        let write = move || {
            let (bytes, change_count) = {
                let boot_ids = store.boot_ids.lock();
                if boot_ids.stored_change_count == boot_ids.change_count {
                    return;
                }
                (encode_record(&*boot_ids), boot_ids.change_count)
            };
            exit_on_write_error("the boot IDs", write_private_file(&path, &bytes));
            store.boot_ids.lock().stored_change_count = change_count;
        };
        tokio::task::spawn_blocking(write).await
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
        let is_current = || self.peers.boot_ids.is_current(name, &address, boot_id);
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
