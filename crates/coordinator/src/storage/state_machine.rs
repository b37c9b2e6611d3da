//! openraft's state machine: a `ClusterState` in memory, its history file, and the snapshot from which a restart begins.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};
use shardfold_core::cluster::{ClusterState, History, Outcome};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::ids::Version;
use shardfold_core::protocol::metadata::Position;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;

use super::events::apply_proposal;
use super::{HistoryFile, exit_on_write_error};
use crate::record::{StorageError, decode_record, encode_record};
use crate::types::{Entry, LogId, Snapshot, SnapshotMeta, StoredMembership, Types};

/// About the encoded size of an offer, the most frequent entry.
const TYPICAL_ENTRY_BYTES: u64 = 256;

/// The state and the last entry that it reflects. A snapshot is this value as one record.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Applied {
    pub meta: SnapshotMeta,
    pub state: ClusterState,
    /// The snapshot needs the history file's records up to this version.
    #[serde(default)]
    pub history_version: Version,
}

struct Shared {
    applied: RwLock<Applied>,
    history: Arc<HistoryFile>,
    snapshot: Mutex<Option<Snapshot>>,
    /// Locked while the file is replaced.
    snapshot_path: Mutex<PathBuf>,
    changed: Notify,
    /// The last entry that was in the log when this process started.
    replayed_index: OnceLock<u64>,
    head_position: watch::Sender<Position>,
}

#[derive(Clone)]
pub struct StateMachine(Arc<Shared>);

impl StateMachine {
    /// Starts from the snapshot at `path`, or from the empty state if there is none.
    pub(super) fn load_snapshot(path: &Path, history: Arc<HistoryFile>) -> Result<Self, StorageError> {
        let (mut applied, snapshot) = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => (Applied::default(), None),
            bytes => {
                let bytes = bytes?;
                let applied: Applied = decode_record(&bytes)?;
                let supported = applied.state.check_node_version(FeatureVersion::get_supported());
                supported.map_err(|error| StorageError::Incompatible(error.message))?;
                let snapshot = Snapshot { meta: applied.meta.clone(), snapshot: bytes.into() };
                (applied, Some(snapshot))
            }
        };
        if history.read_complete_version() < applied.history_version {
            return Err(StorageError::Corrupt("the history file is missing, or older than the snapshot".into()));
        }
        applied.state.history = History(history.clone());
        Ok(Self(Arc::new(Shared {
            history,
            applied: RwLock::new(applied),
            snapshot: Mutex::new(snapshot),
            snapshot_path: Mutex::new(path.to_owned()),
            changed: Notify::new(),
            replayed_index: OnceLock::new(),
            head_position: Default::default(),
        })))
    }

    /// Blocks the application of entries until the guard is dropped.
    pub fn read_state(&self) -> MappedRwLockReadGuard<'_, ClusterState> {
        RwLockReadGuard::map(self.0.applied.read(), |applied| &applied.state)
    }

    pub(super) fn set_replayed_index(&self, index: u64) {
        self.0.replayed_index.get_or_init(|| index);
    }

    pub fn get_history(&self) -> Arc<HistoryFile> {
        self.0.history.clone()
    }

    pub fn get_membership(&self) -> StoredMembership {
        self.0.applied.read().meta.last_membership.clone()
    }

    /// Returns whether the applied membership has a coordinator called `name`.
    pub fn has_member(&self, name: &str) -> bool {
        self.0.applied.read().meta.last_membership.nodes().any(|(_, member)| member.name == name)
    }

    /// Returns once entries were applied since the previous return. Only one task may wait.
    pub async fn wait_for_change(&self) {
        self.0.changed.notified().await;
    }

    /// The receiver is notified of each applied change that the aggregators must store.
    pub fn watch_head(&self) -> watch::Receiver<Position> {
        self.0.head_position.subscribe()
    }

    fn apply_entry(&self, entry: Entry) -> Option<shardfold_core::error::Result<Outcome>> {
        let mut applied = self.0.applied.write();
        applied.meta.last_log_id = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Blank => None,
            EntryPayload::Normal(proposal) => {
                let is_replay = Some(&entry.log_id.index) <= self.0.replayed_index.get();
                let version = Version(entry.log_id.index);
                applied.state.record_term(version, entry.log_id.leader_id.term, &proposal.command);
                Some(apply_proposal(&mut applied.state, version, proposal, is_replay))
            }
            EntryPayload::Membership(membership) => {
                applied.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                None
            }
        }
    }

    fn notify_watchers(&self) {
        self.0.changed.notify_one();
        let position = self.read_state().get_head_position();
        self.0.head_position.send_if_modified(|known| std::mem::replace(known, position) != position);
    }

    pub(super) fn get_snapshot_meta(&self) -> SnapshotMeta {
        self.0.snapshot.lock().as_ref().map(|snapshot| snapshot.meta.clone()).unwrap_or_default()
    }

    pub fn clone_applied(&self) -> Applied {
        let mut applied = self.0.applied.read().clone();
        applied.history_version = applied.state.get_version();
        applied
    }

    /// Returns the current state, once the history file has the records that it needs. It blocks.
    pub(super) fn prepare_snapshot(&self) -> Applied {
        let applied = self.clone_applied();
        self.0.history.flush_buffer(applied.history_version);
        applied
    }

    /// Replaces the snapshot file, unless a later snapshot was installed while this one was built.
    pub(super) fn store_snapshot(&self, snapshot: Snapshot) {
        let path = self.0.snapshot_path.lock();
        if snapshot.meta.last_log_id >= self.get_snapshot_meta().last_log_id {
            fail::fail_point!("coordinator-before-snapshot-write");
            exit_on_write_error("the snapshot", shardfold_config::write_private_file(&path, &snapshot.snapshot));
            fail::fail_point!("coordinator-after-snapshot-write");
            *self.0.snapshot.lock() = Some(snapshot);
        }
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Arc<[u8]>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let machine = self.clone();
        let build = move || {
            let applied = machine.prepare_snapshot();
            let snapshot = Snapshot { snapshot: encode_record(&applied).into(), meta: applied.meta };
            machine.store_snapshot(snapshot.clone());
            snapshot
        };
        Ok(spawn_blocking(build).await?)
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Arc<[u8]>;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.0.applied.read().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let feature_version = self.read_state().get_feature_version();
            let result = self.apply_entry(entry);
            // An earlier release checks the feature version only in the snapshot, and would misread the later entries.
            if self.read_state().get_feature_version() != feature_version {
                self.build_snapshot().await?;
            }
            if let Some(responder) = responder {
                responder.send(result);
            }
        }
        self.notify_watchers();
        Ok(())
    }

    /// Defers a snapshot until the log is about as large as the last one, so that each entry costs a constant
    /// amount of snapshot writing however large the state is.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Self> {
        let entry_count = self.0.applied.read().meta.last_log_id.next_index();
        let is_due = self.0.snapshot.lock().as_ref().is_none_or(|last| {
            entry_count.saturating_sub(last.meta.last_log_id.next_index())
                >= last.snapshot.len() as u64 / TYPICAL_ENTRY_BYTES
        });
        (force || is_due).then(|| self.clone())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, bytes: Arc<[u8]>) -> io::Result<()> {
        let (machine, meta) = (self.clone(), meta.clone());
        let install = move || {
            let mut applied: Applied = decode_record(&bytes).map_err(io::Error::other)?;
            // The sender's rows were imported before.
            machine.0.history.flush_buffer(applied.history_version);
            applied.state.history = History(machine.get_history());
            machine.store_snapshot(Snapshot { meta, snapshot: bytes });
            *machine.0.applied.write() = applied;
            machine.notify_watchers();
            Ok(())
        };
        spawn_blocking(install).await?
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.snapshot.lock().clone())
    }
}
