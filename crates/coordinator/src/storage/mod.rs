//! A coordinator's durable state: `raft/log.redb`, `raft/snapshot` and `raft/history.redb` in its data directory.

mod backup;
mod database;
mod events;
mod fingerprint;
mod history;
mod log_store;
mod state_machine;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
pub use backup::{build_rows_record, build_snapshot_record, restore_backup, write_backup_header, write_backup_record};
use database::{Change, Database, Header};
pub use events::apply_proposal;
pub use history::{HistoryFile, HistoryRow};
pub use log_store::LogStore;
use prometheus_client::metrics::histogram::Histogram;
use shardfold_config::write_private_file;
use shardfold_core::cluster::{ClusterState, Command};
use shardfold_core::gate::{Report, Voters};
use shardfold_core::ids::{NodeName, Version};
use shardfold_core::settings::{Genesis, NodeRole};
pub use state_machine::{Applied, StateMachine};

use crate::record::{StorageError, encode_record};
use crate::types::{self, LogId, Member, Membership, NO_RAFT_ID, RaftId, SnapshotMeta, StoredMembership, Vote};

const RAFT_DIRECTORY: &str = "raft";
/// The last Raft directory that was given up, which is kept for inspection.
const DISCARDED_DIRECTORY: &str = "raft.discarded";
const LOG_FILE: &str = "log.redb";
const HISTORY_FILE: &str = "history.redb";
const SNAPSHOT_FILE: &str = "snapshot";
/// The first coordinators have IDs from 1. A replacement draws its ID from this range.
const RANDOM_RAFT_IDS: std::ops::Range<RaftId> = 1 << 32..RaftId::MAX;

#[derive(Clone)]
pub struct Storage {
    pub log: LogStore,
    pub machine: StateMachine,
    /// Whether this process drew the Raft ID, because the directory held no Raft state.
    pub is_fresh: bool,
    /// Whether `mark_as_original` was called on these very files before they were opened, or an earlier release ran on them.
    pub is_original: bool,
    directory: PathBuf,
}

impl Storage {
    /// Opens the Raft state of the coordinator `name`. A directory without any gets a new Raft ID and no membership,
    /// so it can only join an existing cluster.
    pub fn open_directory(data_directory: &Path, name: &str, commit_seconds: Histogram) -> Result<Self, StorageError> {
        let database = open_database(data_directory)?;
        let snapshot_path = data_directory.join(RAFT_DIRECTORY).join(SNAPSHOT_FILE);
        let history = HistoryFile::open_file(&snapshot_path.with_file_name(HISTORY_FILE))?;
        let machine = StateMachine::load_snapshot(&snapshot_path, history.into())?;
        let snapshot_log_id = machine.get_snapshot_meta().last_log_id;
        let stored = database.read_contents()?;
        if let Some((header, _)) = &stored {
            if header.name != name {
                return Err(io::Error::other(format!("it belongs to {}, not to {name}", header.name)).into());
            }
            if header.last_purged > snapshot_log_id {
                return Err(StorageError::Corrupt("the snapshot is missing, or older than the log".into()));
            }
        } else if snapshot_log_id.is_some() {
            return Err(StorageError::Corrupt("the log is missing".into()));
        }

        // Every member has received a snapshot, because the log begins after the one that `init` wrote.
        let stored = stored.filter(|_| snapshot_log_id.is_some());
        let is_fresh = stored.is_none();
        let (header, entries) = stored.unwrap_or_else(|| {
            let raft_id = rand::random_range(RANDOM_RAFT_IDS);
            (Header { name: name.into(), raft_id, vote: None, last_purged: None }, BTreeMap::new())
        });
        if is_fresh {
            database.commit_changes([Change::Truncate(0), Change::SetHeader(header.clone())])?;
        }
        machine.set_replayed_index(entries.keys().next_back().copied().unwrap_or(0));
        let directory = data_directory.join(RAFT_DIRECTORY);
        let is_upgrade = header.vote.is_some() && !fingerprint::has_anchor(&directory);
        let is_original = !is_fresh && (is_upgrade || fingerprint::has_own_fingerprint(&directory));
        let log = LogStore::start_writer(database, header, entries, commit_seconds)?;
        Ok(Self { log, machine, is_fresh, is_original, directory })
    }

    pub async fn mark_as_original(&self) -> anyhow::Result<()> {
        let directory = self.directory.clone();
        tokio::task::spawn_blocking(move || fingerprint::write_fingerprint(&directory)).await?
    }

    /// Returns the durable Raft state for a restart gate, and the newest membership.
    pub async fn build_report(&self) -> io::Result<(Report<NodeName>, Vec<Member>)> {
        let (vote, last_log_id, log_membership) = self.log.read_durable_state().await?;
        let snapshot = self.machine.get_snapshot_meta();
        let stored = std::cmp::max_by_key(log_membership, snapshot.last_membership, |stored| *stored.log_id());
        let get_name = |raft_id| stored.get_node(raft_id).map(|member| member.name.clone());
        let voters = stored.log_id().map(|log_id| Voters {
            position: types::convert_to_position(log_id),
            sets: stored.get_joint_config().iter().map(|set| set.iter().filter_map(get_name).collect()).collect(),
        });
        let report = Report {
            ballot: vote.map(|vote| types::convert_to_ballot(vote.leader_id)).unwrap_or_default(),
            last_log: last_log_id.max(snapshot.last_log_id).map(types::convert_to_position),
            voters,
        };
        Ok((report, stored.nodes().map(|(_, member)| member.clone()).collect()))
    }
}

/// Writes the first state of the cluster `genesis` for its coordinator `name`: a snapshot that is the same on every
/// coordinator, and an empty log after it.
pub fn format_directory(data_directory: &Path, name: &str, genesis: &Genesis) -> anyhow::Result<()> {
    let log_id = LogId::new(Vote::new(0, NO_RAFT_ID).leader_id, 1);
    let mut state = ClusterState::default();
    state.apply(Version(log_id.index), 0, Command::Genesis(genesis.clone()))?;
    write_first_state(data_directory, name, state, Version::default(), log_id, 1, None)
}

/// The coordinators of `state` become the voters, with consecutive Raft IDs.
fn write_first_state(
    data_directory: &Path,
    name: &str,
    state: ClusterState,
    history_version: Version,
    log_id: LogId,
    first_raft_id: RaftId,
    vote: Option<Vote>,
) -> anyhow::Result<()> {
    let coordinators = state.iterate_nodes().filter(|node| node.role == NodeRole::Coordinator);
    let members = coordinators.map(|node| Member { name: node.name.clone(), address: node.private_address.clone() });
    let members: BTreeMap<RaftId, Member> = (first_raft_id..).zip(members).collect();
    let own = members.iter().find(|(_, member)| member.name == name);
    let raft_id = *own.with_context(|| format!("it lists no coordinator {name}"))?.0;
    let last_membership = StoredMembership::new(Some(log_id), Membership::from(members));
    let applied = Applied { meta: SnapshotMeta { last_log_id: Some(log_id), last_membership }, state, history_version };

    let directory = data_directory.join(RAFT_DIRECTORY);
    ensure!(!directory.try_exists()?, "{} already exists", directory.display());
    let database = open_database(data_directory)?;
    fingerprint::write_anchor(&directory)?;
    write_private_file(&directory.join(SNAPSHOT_FILE), &encode_record(&applied))?;
    let header = Header { name: name.into(), raft_id, vote, last_purged: Some(log_id) };
    Ok(database.commit_changes([Change::SetHeader(header)])?)
}

/// Call it once `Storage` has locked the directory, and before anything writes to it.
pub fn delete_temporary_files(data_directory: &Path) {
    for directory in [data_directory, &data_directory.join(RAFT_DIRECTORY)] {
        shardfold_config::delete_temporary_files(directory);
    }
}

/// Moves the Raft state aside, so that the next `Storage::open_directory` starts empty.
pub fn discard_directory(data_directory: &Path) -> io::Result<()> {
    let discarded = data_directory.join(DISCARDED_DIRECTORY);
    if discarded.try_exists()? {
        fs::remove_dir_all(&discarded)?;
    }
    fs::rename(data_directory.join(RAFT_DIRECTORY), discarded)?;
    File::open(data_directory)?.sync_all()
}

/// Renames the discarded directory to a free numbered name, which `discard_directory` never deletes.
fn preserve_discarded_directory(data_directory: &Path) -> io::Result<()> {
    let discarded = data_directory.join(DISCARDED_DIRECTORY);
    if !discarded.try_exists()? {
        return Ok(());
    }
    let mut paths = (1u64..).map(|number| data_directory.join(format!("{DISCARDED_DIRECTORY}.{number}")));
    fs::rename(discarded, paths.find(|path| !path.exists()).expect("a number is free"))
}

fn open_database(data_directory: &Path) -> Result<Database, StorageError> {
    let directory = std::path::absolute(data_directory)?.join(RAFT_DIRECTORY);
    fs::create_dir_all(&directory)?;
    let database = Database::open_file(&directory.join(LOG_FILE))?;
    for created in directory.ancestors().take(2) {
        File::open(created)?.sync_all()?;
    }
    Ok(database)
}

/// After a failed fsync the kernel marks the pages clean, so a retry can succeed with the data gone.
pub fn exit_on_write_error(subject: &str, result: Result<(), impl std::fmt::Display>) {
    if let Err(error) = result {
        tracing::error!("exiting, because writing {subject} failed: {error}");
        std::process::exit(1);
    }
}
