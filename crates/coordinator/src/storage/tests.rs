use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader};
use shardfold_core::geometry::VectorSpec;
use shardfold_core::layout::{LaneType, Layout, TensorSpec};
use shardfold_core::settings::{ClusterSettings, NodeSpec};
use tempfile::TempDir;

use super::*;
use crate::types::{Entry, Types};

const NAME: &str = "coordinator-0";

fn open_storage(directory: &Path) -> Result<Storage, StorageError> {
    Storage::open_directory(directory, NAME, Histogram::new([1.0]))
}

pub(crate) fn build_genesis() -> Genesis {
    let (name, dtype) = ("vector".into(), "F32".into());
    let tensor = TensorSpec { name, dtype, shape: vec![8], byte_count: 32, lane_type: LaneType::F32 };
    let layout = Layout { tensors: vec![tensor], metadata: BTreeMap::new() };
    let node = NodeSpec {
        name: NAME.into(),
        role: NodeRole::Coordinator,
        private_address: "127.0.0.1:1".into(),
        public_address: "127.0.0.1:1".into(),
        failure_domain: NAME.into(),
    };
    let aggregator = NodeSpec { name: "aggregator-0".into(), role: NodeRole::Aggregator, ..node.clone() };
    Genesis {
        settings: ClusterSettings { site_timeout_ms: 30_000, keep_rounds: None, ..Default::default() },
        vector: Arc::new(VectorSpec::new(&layout, 1, 256 << 20, false)),
        layout: Arc::new(layout),
        nodes: vec![node, aggregator],
        sites: Vec::new(),
    }
}

fn build_entries(term: u64, indexes: std::ops::Range<u64>) -> Vec<Entry> {
    let leader_id = Vote::new(term, 1).leader_id;
    indexes.map(|index| Entry { log_id: LogId::new(leader_id, index), payload: EntryPayload::Blank }).collect()
}

/// Returns a closed directory with a vote in term 2, and entries 2 to 49 of which those from 30 on are of term 2.
async fn create_used_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    format_directory(directory.path(), NAME, &build_genesis()).unwrap();
    let mut log = open_storage(directory.path()).unwrap().log;
    let entries = build_entries(1, 2..60);
    let last_kept = entries[27].log_id;
    log.blocking_append(entries).await.unwrap();
    log.save_vote(&Vote::new(2, 1)).await.unwrap();
    log.truncate_after(Some(last_kept)).await.unwrap();
    log.blocking_append(build_entries(2, 30..50)).await.unwrap();
    log.close_file().await;
    directory
}

async fn assert_used_contents(mut storage: Storage) {
    let list_ids = |entries: Vec<Entry>| entries.into_iter().map(|entry| entry.log_id).collect::<Vec<_>>();
    let expected = list_ids([build_entries(1, 2..30), build_entries(2, 30..50)].concat());
    assert_eq!(list_ids(storage.log.try_get_log_entries(..).await.unwrap()), expected);
    assert_eq!((storage.log.get_raft_id(), storage.log.get_vote()), (1, Some(Vote::new(2, 1))));
    assert!(storage.machine.read_state().is_initialized());
    storage.log.close_file().await;
}

struct Builder;

impl StoreBuilder<Types, LogStore, StateMachine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), openraft::StorageError<Types>> {
        let directory = TempDir::new().unwrap();
        let storage = open_storage(directory.path()).unwrap();
        Ok((directory, storage.log, storage.machine))
    }
}

#[tokio::test]
async fn passes_the_openraft_storage_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn gives_an_empty_directory_a_new_id_and_no_membership() {
    let directory = TempDir::new().unwrap();
    let mut raft_ids = Vec::new();
    for _ in 0..2 {
        let storage = open_storage(directory.path()).unwrap();
        assert!(storage.is_fresh);
        assert_eq!(storage.build_report().await.unwrap().0.voters, None);
        raft_ids.push(storage.log.get_raft_id());
        storage.log.close_file().await;
    }
    assert_ne!(raft_ids[0], raft_ids[1]);
}

#[tokio::test]
async fn refuses_to_format_twice_or_to_open_for_another_name() {
    let directory = create_used_directory().await;
    assert!(format_directory(directory.path(), NAME, &build_genesis()).is_err());
    let error = Storage::open_directory(directory.path(), "other", Histogram::new([1.0])).err().unwrap();
    assert!(matches!(&error, StorageError::Io(_)) && error.to_string().contains(NAME), "{error}");
    assert_used_contents(open_storage(directory.path()).unwrap()).await;
}

#[tokio::test]
async fn reports_a_missing_or_truncated_file_as_corrupt() {
    for file_name in [LOG_FILE, SNAPSHOT_FILE] {
        for kept_bytes in [None, Some(0), Some(100), Some(5000)] {
            let directory = create_used_directory().await;
            let path = directory.path().join(RAFT_DIRECTORY).join(file_name);
            match kept_bytes {
                None => fs::remove_file(path).unwrap(),
                Some(length) => File::options().write(true).open(path).unwrap().set_len(length).unwrap(),
            }
            let error = open_storage(directory.path()).err();
            assert!(matches!(error, Some(StorageError::Corrupt(_))), "{file_name} {kept_bytes:?}: {error:?}");
        }
    }
}

#[tokio::test]
async fn refuse_a_log_with_a_flipped_bit() {
    let directory = create_used_directory().await;
    let path = directory.path().join(RAFT_DIRECTORY).join(LOG_FILE);
    let original = fs::read(&path).unwrap();
    let mut corrupt_count = 0;
    // Every byte of redb's header, and a sample of the bytes in use.
    for index in (0..320).chain((320..original.len()).filter(|index| original[*index] != 0).step_by(211)) {
        let mut damaged = original.clone();
        damaged[index] ^= 1 << (index % 8);
        fs::write(&path, damaged).unwrap();
        match open_storage(directory.path()) {
            Ok(storage) => assert_used_contents(storage).await,
            Err(StorageError::Corrupt(_)) => corrupt_count += 1,
            Err(error) => panic!("index={index}: {error}"),
        }
    }
    assert!(corrupt_count > 0);
}

#[tokio::test]
async fn commits_concurrent_appends_together() {
    let directory = TempDir::new().unwrap();
    let commit_seconds = Histogram::new([1.0]);
    let mut log = Storage::open_directory(directory.path(), NAME, commit_seconds.clone()).unwrap().log;
    // The writer runs this callback, and so takes no further write until all are queued.
    let (release, released) = std::sync::mpsc::channel::<()>();
    log.block_writer(move || _ = released.recv());
    for entry in build_entries(1, 0..1000) {
        log.append([entry], IOFlushed::noop()).await.unwrap();
    }
    drop(release);
    log.close_file().await;
    assert!((1..=2).contains(&commit_seconds.count()), "commit_count={}", commit_seconds.count());
}
