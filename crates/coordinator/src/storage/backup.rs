//! The backup file: `MAGIC`, then records that each follow their length as a little-endian `u64`.
//!
//! The records are the CA's certificate, a snapshot, batches of history rows, and an empty batch. No key is among them.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Deserialize;
use shardfold_config::CoordinatorConfig;
use shardfold_core::cluster::ClusterState;
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::gate::FENCE_TERM_MARGIN;
use shardfold_core::protocol::metadata::{BackupCursor, BackupRecord};
use shardfold_pki::ca_chain::is_same_cluster;

use super::state_machine::Applied;
use super::{
    HISTORY_FILE, HistoryFile, HistoryRow, RAFT_DIRECTORY, RANDOM_RAFT_IDS, StateMachine, discard_directory,
    open_database, preserve_discarded_directory, write_first_state,
};
use crate::clock::get_wall_time;
use crate::record::{StorageError, decode_record, encode_record};
use crate::types::{LogId, NO_RAFT_ID, Snapshot, Vote};

/// For feature version 5 and later. Releases up to 0.4.0 check no feature version, so they must refuse this value.
const MAGIC: &[u8; 16] = b"shardfold bkp v5";
const MAGIC_BEFORE_V5: &[u8; 16] = b"shardfold backup";
const BATCH_BYTES: usize = 4 << 20;

/// The part of `Applied` that every release can decode.
#[derive(Deserialize)]
struct SnapshotVersion {
    state: StateVersion,
}

#[derive(Deserialize)]
struct StateVersion {
    #[serde(default)]
    feature_version: FeatureVersion,
}

/// Returns the first record, for a state that `machine` has had. A restore ignores the later rows. It blocks.
pub fn build_snapshot_record(machine: &StateMachine, applied: &Applied) -> BackupRecord {
    // If this disk misses a restore, only the `Lineage` of its snapshot shows that its rows are of another log.
    let current = machine.prepare_snapshot();
    machine.store_snapshot(Snapshot { snapshot: encode_record(&current).into(), meta: current.meta });
    let timeline = Some(applied.state.get_head_position().timeline);
    let mut applied = applied.clone();
    applied.state.remove_site_metrics();
    BackupRecord { bytes: encode_record(&applied).into(), next: Some(BackupCursor::default()), timeline }
}

/// Returns the rows that follow `after`. It blocks.
pub fn build_rows_record(machine: &StateMachine, after: BackupCursor) -> BackupRecord {
    // The leader may have changed since the snapshot was read, so each call writes the buffered rows.
    let timeline = Some(machine.prepare_snapshot().state.get_head_position().timeline);
    let rows = machine.get_history().read_rows(after, BATCH_BYTES);
    BackupRecord { bytes: encode_record(&rows).into(), next: rows.last().map(|row| row.key), timeline }
}

/// `snapshot` is the result of `build_snapshot_record`, which the caller writes next.
pub fn write_backup_header(file: &mut impl Write, ca_certificate: &str, snapshot: &[u8]) -> io::Result<()> {
    let SnapshotVersion { state } = decode_record(snapshot).map_err(io::Error::other)?;
    file.write_all(if state.feature_version < FeatureVersion::V5 { MAGIC_BEFORE_V5 } else { MAGIC })?;
    write_backup_record(file, &encode_record(&ca_certificate))
}

pub fn write_backup_record(file: &mut impl Write, record: &[u8]) -> io::Result<()> {
    file.write_all(&(record.len() as u64).to_le_bytes())?;
    file.write_all(record)
}

fn read_bytes(file: &mut impl Read, byte_count: u64) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    ensure!(file.take(byte_count).read_to_end(&mut bytes)? as u64 == byte_count, "the file is truncated");
    Ok(bytes)
}

fn read_record(file: &mut impl Read) -> anyhow::Result<Vec<u8>> {
    let length = read_bytes(file, 8)?.try_into().expect("8 bytes were read");
    read_bytes(file, u64::from_le_bytes(length))
}

/// Writes the state in the backup `path` to the data directory of `config`, and returns it. A failure changes nothing.
///
/// With `should_replace`, Raft state that is there already moves to `raft.discarded`.
pub fn restore_backup(path: &Path, config: &CoordinatorConfig, should_replace: bool) -> anyhow::Result<ClusterState> {
    let (data_directory, directory) = (&config.data_directory, config.data_directory.join(RAFT_DIRECTORY));
    let has_state = directory.try_exists()?;
    ensure!(should_replace || !has_state, "{} exists; pass --replace to move it aside", directory.display());
    let _lock = match has_state.then(|| open_database(data_directory)) {
        None | Some(Err(StorageError::Corrupt(_))) => None,
        Some(database) => Some(database.with_context(|| format!("stop {} first", config.name))?),
    };
    let absolute_path = std::path::absolute(data_directory)?;
    let new_directories: Vec<_> = absolute_path.ancestors().take_while(|path| !path.exists()).collect();
    let owner = absolute_path.ancestors().nth(new_directories.len()).expect("the root exists").metadata()?.uid();
    fs::create_dir_all(data_directory)?;
    let staging = tempfile::tempdir_in(data_directory)?;
    let state = write_state(&mut BufReader::new(File::open(path)?), config, staging.path())?;
    // The coordinator may run as a service user that cannot open the files of root.
    if staging.path().metadata()?.uid() == 0
        && let Err(error) = change_tree_owner(staging.path(), owner)
            .and_then(|()| new_directories.iter().try_for_each(|path| chown(path, Some(owner), None)))
    {
        tracing::warn!("cannot give the files in {} to user {owner}: {error}", data_directory.display());
    }
    if has_state {
        preserve_discarded_directory(data_directory)?;
        discard_directory(data_directory)?;
    }
    fs::rename(staging.path().join(RAFT_DIRECTORY), &directory)?;
    [&directory, data_directory].iter().try_for_each(|path| File::open(path)?.sync_all())?;
    Ok(state)
}

fn change_tree_owner(directory: &Path, owner: u32) -> io::Result<()> {
    fs::read_dir(directory)?.try_for_each(|entry| {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            change_tree_owner(&entry.path(), owner)?;
        }
        chown(entry.path(), Some(owner), None)
    })
}

fn write_state(
    file: &mut impl Read,
    config: &CoordinatorConfig,
    data_directory: &Path,
) -> anyhow::Result<ClusterState> {
    let magic = read_bytes(file, MAGIC.len() as u64)?;
    ensure!(magic == MAGIC || magic == MAGIC_BEFORE_V5, "it is not from `shardfold backup create`");
    let ca_certificate: String = decode_record(&read_record(file)?)?;
    ensure!(
        is_same_cluster(&ca_certificate, &config.credentials.ca_certificate),
        "it is from a cluster with another CA"
    );
    let snapshot = read_record(file)?;
    let Applied { meta, state, history_version } = decode_record(&snapshot)?;
    // Writing the state again would drop the fields that this release does not know.
    state.check_node_version(FeatureVersion::get_supported())?;

    // With a far higher term and new Raft IDs, a disk of the lost log can neither lead nor vote. Its coordinator joins
    // as if it were empty. Both values follow from the backup, so all restored coordinators agree on them.
    let last_log_id = meta.last_log_id.context("its snapshot is empty")?;
    let vote = Vote::new(last_log_id.leader_id.term + FENCE_TERM_MARGIN * 1000, NO_RAFT_ID);
    let checksum = u64::from_le_bytes(*snapshot.last_chunk().expect("a record ends with its checksum"));
    let (log_id, first_raft_id) = (LogId::new(vote.leader_id, last_log_id.index), RANDOM_RAFT_IDS.start + checksum / 2);
    // A disk of an earlier restore of this backup has the same Raft IDs, so its log must lose every election. A fence
    // takes over a second, so no cluster's terms rise as fast as this one.
    let vote = Vote::new(vote.leader_id.term.max(get_wall_time() / 1000 * FENCE_TERM_MARGIN), NO_RAFT_ID);
    write_first_state(data_directory, &config.name, state.clone(), history_version, log_id, first_raft_id, Some(vote))?;

    let history = HistoryFile::open_file(&data_directory.join(RAFT_DIRECTORY).join(HISTORY_FILE))?;
    loop {
        let rows: Vec<HistoryRow> = decode_record(&read_record(file)?)?;
        if rows.is_empty() {
            history.flush_buffer(history_version);
            return Ok(state);
        }
        history.import_rows(rows.into_iter().filter(|row| row.key.0 <= history_version).collect());
    }
}
