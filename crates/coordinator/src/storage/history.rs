//! The redb file that holds the cold rounds and the operator actions.
//!
//! Applying an entry only buffers its records, because the log can produce them again. They are written before each
//! snapshot. Invariant: the file has every record up to its `complete_version`, which no stored snapshot exceeds.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::path::Path;
use std::sync::{Arc, Weak};

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec;
use parking_lot::Mutex;
use redb::{ReadTransaction, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardfold_core::cluster::{Acceptance, HistoryStore, MemoryHistory, Round};
use shardfold_core::ids::{RoundId, RoundSet as VersionSet, Version};
use shardfold_core::protocol::metadata::PAGE_VERSION_COUNT;
use shardfold_core::protocol::records::ActionRecord;
use shardfold_core::protocol::view::RoundSummary;

use super::database::open_checked_file;
use crate::record::{StorageError, decode_record, encode_record, verify_record};

/// The version that wrote a row, and the row's round. An action has round 0.
pub type RowKey = (Version, RoundId);

const ROW_TABLE: TableDefinition<(u64, u64), Vec<&[u8]>> = TableDefinition::new("rows");
/// The keys of `ROW_TABLE` with the round first.
const INDEX_TABLE: TableDefinition<(u64, u64), ()> = TableDefinition::new("index");
const VERSION_TABLE: TableDefinition<(), u64> = TableDefinition::new("complete_version");
const ACTION_ROUND: RoundId = RoundId(0);
/// The parts of a round's row. Listing and checking rounds decode no site. An action has only a body.
const BODY_PART: usize = 0;
const SUMMARY_PART: usize = 1;
const MANIFEST_PART: usize = 2;
const CACHE_BYTES: usize = 1 << 20;
/// A small row takes several times its size in memory, so a batch is limited by count too.
const MAX_BATCH_ROW_COUNT: usize = 256;
/// Covers the last two pages.
const RECENT_ACTION_COUNT: usize = 2 * PAGE_VERSION_COUNT as usize + 1;
const COMPRESSION_LEVEL: u8 = 1;

/// One record, encoded, as it travels to a coordinator that receives a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryRow {
    pub key: RowKey,
    parts: Vec<ByteBuf>,
}

/// The keys of the written rows. A damaged page of the file can hide keys from a scan, without any error.
#[derive(Default)]
struct RowVersions {
    actions: VersionSet,
    /// The rounds of one eviction share a version.
    rounds: BTreeSet<(u64, u64)>,
}

impl RowVersions {
    fn insert_key(&mut self, (version, round): (u64, u64)) {
        if round == ACTION_ROUND.0 {
            self.actions.insert(version);
        } else {
            self.rounds.insert((version, round));
        }
    }

    /// Returns the first `limit` keys of actions and the first `limit` keys of rounds after the key `after`.
    fn list_later_keys(&self, after: RowKey, limit: usize) -> Vec<(u64, u64)> {
        let actions = list_later_versions(&self.actions, after.0, limit);
        let rounds = self.rounds.range((Bound::Excluded((after.0.0, after.1.0)), Bound::Unbounded)).take(limit);
        actions.into_iter().map(|version| (version, ACTION_ROUND.0)).chain(rounds.copied()).collect()
    }
}

fn list_later_versions(versions: &VersionSet, after: Version, limit: usize) -> Vec<u64> {
    let mut later = versions.iter();
    later.advance_to(after.0.saturating_add(1));
    later.take(limit).collect()
}

pub struct HistoryFile {
    row_versions: Mutex<RowVersions>,
    database: redb::Database,
    buffer: MemoryHistory,
    /// The rows that callers of `prefetch_round` hold.
    prefetched_rows: Mutex<HashMap<RoundId, Weak<HistoryRow>>>,
    /// The last written actions. No change is confirmed before an aggregator has read its page.
    recent_actions: Mutex<BTreeMap<Version, Arc<HistoryRow>>>,
}

fn encode_part(value: &impl Serialize) -> ByteBuf {
    compress_to_vec(&encode_record(value), COMPRESSION_LEVEL).into()
}

/// The next start checks the whole file, and fetches it from the other coordinators if it is damaged.
fn exit_with_error(error: impl std::fmt::Display) -> ! {
    tracing::error!(
        "exiting, because the history file cannot be read or written: {error}. If a restart does not repair it, start \
         this coordinator on an empty data directory"
    );
    std::process::exit(1)
}

fn exit_on_error<T>(result: Result<T, impl std::fmt::Display>) -> T {
    result.unwrap_or_else(|error| exit_with_error(error))
}

fn build_key_error((version, round): (u64, u64)) -> redb::Error {
    redb::Error::Corrupted(format!("the rows and the index disagree at version={version}, round={round}"))
}

impl HistoryRow {
    fn from_round(version: Version, round: &Round) -> Self {
        let body = Round { acceptance: None, ..round.clone() };
        let parts = vec![encode_part(&body), encode_part(&round.build_summary()), encode_part(&round.acceptance)];
        Self { key: (version, round.shape.round), parts }
    }

    fn from_action((&version, action): (&Version, &ActionRecord)) -> Self {
        Self { key: (version, ACTION_ROUND), parts: vec![encode_part(action)] }
    }

    fn decompress_part(&self, index: usize) -> Vec<u8> {
        exit_on_error(decompress_to_vec(&self.parts[index]))
    }

    fn decode_part<T: DeserializeOwned>(&self, index: usize) -> T {
        exit_on_error(decode_record(&self.decompress_part(index)))
    }

    fn verify_parts(&self) {
        for index in 0..self.parts.len() {
            exit_on_error(verify_record(&self.decompress_part(index)));
        }
    }
}

fn build_row((version, round): (u64, u64), parts: Vec<&[u8]>) -> HistoryRow {
    HistoryRow { key: (Version(version), RoundId(round)), parts: parts.into_iter().map(ByteBuf::from).collect() }
}

impl HistoryFile {
    pub(super) fn open_file(path: &Path) -> Result<Self, StorageError> {
        let file = Self {
            database: open_checked_file(path, CACHE_BYTES)?,
            row_versions: Mutex::default(),
            buffer: MemoryHistory::default(),
            prefetched_rows: Mutex::default(),
            recent_actions: Mutex::default(),
        };
        // This creates the tables.
        file.write_rows([], Version::default())?;
        file.check_keys()?;
        file.load_recent_actions()?;
        Ok(file)
    }

    fn load_recent_actions(&self) -> Result<(), redb::Error> {
        let transaction = self.database.begin_read()?;
        let (table, index) = (transaction.open_table(ROW_TABLE)?, transaction.open_table(INDEX_TABLE)?);
        for entry in index.range((ACTION_ROUND.0, 0)..=(ACTION_ROUND.0, u64::MAX))?.rev().take(RECENT_ACTION_COUNT) {
            let key = (entry?.0.value().1, ACTION_ROUND.0);
            self.cache_action(&build_row(key, table.get(key)?.ok_or_else(|| build_key_error(key))?.value()));
        }
        Ok(())
    }

    fn cache_action(&self, row: &HistoryRow) {
        if row.key.1 == ACTION_ROUND {
            let mut rows = self.recent_actions.lock();
            rows.insert(row.key.0, Arc::new(row.clone()));
            if rows.len() > RECENT_ACTION_COUNT {
                rows.pop_first();
            }
        }
    }

    /// redb verifies no page that it reads, so an insertion gives a damaged page a valid checksum. Each key is stored twice.
    fn check_keys(&self) -> Result<(), redb::Error> {
        let transaction = self.database.begin_read()?;
        let (table, index) = (transaction.open_table(ROW_TABLE)?, transaction.open_table(INDEX_TABLE)?);
        for entry in table.iter()? {
            let (version, round) = entry?.0.value();
            index.get((round, version))?.ok_or_else(|| build_key_error((version, round)))?;
            self.row_versions.lock().insert_key((version, round));
        }
        if table.len()? != index.len()? {
            return Err(redb::Error::Corrupted("the index has a key without a row".into()));
        }
        Ok(())
    }

    pub fn read_complete_version(&self) -> Version {
        self.run_read(|transaction| {
            Ok(Version(transaction.open_table(VERSION_TABLE)?.get(())?.map_or(0, |version| version.value())))
        })
    }

    /// Returns the next written rows after the key `after`: about `max_bytes` at most, and none at the end. It blocks.
    pub fn read_rows(&self, after: RowKey, max_bytes: usize) -> Vec<HistoryRow> {
        exit_on_error(self.scan_rows(after, max_bytes))
    }

    fn scan_rows(&self, after: RowKey, max_bytes: usize) -> Result<Vec<HistoryRow>, redb::Error> {
        let expected = self.row_versions.lock().list_later_keys(after, MAX_BATCH_ROW_COUNT);
        let transaction = self.database.begin_read()?;
        let (mut rows, mut byte_count, mut last_key) = (Vec::new(), 0, (u64::MAX, u64::MAX));
        let (table, index) = (transaction.open_table(ROW_TABLE)?, transaction.open_table(INDEX_TABLE)?);
        for entry in table.range((Bound::Excluded((after.0.0, after.1.0)), Bound::Unbounded))? {
            let (key, parts) = entry?;
            let row = build_row(key.value(), parts.value());
            // A follower or a backup must not inherit damage.
            index.get((row.key.1.0, row.key.0.0))?.ok_or_else(|| build_key_error(key.value()))?;
            row.verify_parts();
            byte_count += row.parts.iter().map(|part| part.len()).sum::<usize>();
            rows.push(row);
            if byte_count >= max_bytes || rows.len() == MAX_BATCH_ROW_COUNT {
                last_key = key.value();
                break;
            }
        }
        let is_hidden = |&key: &(u64, u64)| key <= last_key && rows.iter().all(|row| (row.key.0.0, row.key.1.0) != key);
        match expected.into_iter().find(is_hidden) {
            Some((version, round)) => {
                Err(redb::Error::Corrupted(format!("the row of version={version}, round={round} is missing")))
            }
            None => Ok(rows),
        }
    }

    /// Stores consecutive rows of another coordinator's `read_rows`, after all earlier ones. It blocks.
    pub fn import_rows(&self, rows: Vec<HistoryRow>) {
        // More rows of the last version may follow.
        if let Some(version) = rows.last().map(|row| Version(row.key.0.0.saturating_sub(1))) {
            exit_on_error(self.write_rows(rows, version));
        }
    }

    /// Writes the buffered records. Together with the written ones they must be all records up to `version`.
    pub(super) fn flush_buffer(&self, version: Version) {
        let records = self.buffer.lock_records().clone();
        let rounds = records.rounds.values().map(|(version, round)| HistoryRow::from_round(*version, round));
        exit_on_error(self.write_rows(rounds.chain(records.actions.iter().map(HistoryRow::from_action)), version));
        let mut buffered = self.buffer.lock_records();
        buffered.rounds.retain(|id, _| !records.rounds.contains_key(id));
        buffered.actions.retain(|version, _| !records.actions.contains_key(version));
    }

    fn write_rows(&self, rows: impl IntoIterator<Item = HistoryRow>, version: Version) -> Result<(), redb::Error> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_two_phase_commit(true);
        let mut keys = Vec::new();
        {
            let (mut table, mut index) = (transaction.open_table(ROW_TABLE)?, transaction.open_table(INDEX_TABLE)?);
            for HistoryRow { key: (version, round), parts } in rows.into_iter().inspect(|row| self.cache_action(row)) {
                table.insert((version.0, round.0), parts.iter().map(|part| part.as_slice()).collect::<Vec<_>>())?;
                index.insert((round.0, version.0), ())?;
                keys.push((version.0, round.0));
            }
            let mut versions = transaction.open_table(VERSION_TABLE)?;
            let previous = versions.get(())?.map_or(0, |version| version.value());
            versions.insert((), previous.max(version.0))?;
        }
        transaction.commit()?;
        let mut versions = self.row_versions.lock();
        keys.into_iter().for_each(|key| versions.insert_key(key));
        Ok(())
    }

    fn run_read<T>(&self, read: impl FnOnce(ReadTransaction) -> Result<T, redb::Error>) -> T {
        exit_on_error(self.database.begin_read().map_err(redb::Error::from).and_then(read))
    }

    /// Returns the first row of `round`.
    fn find_row(&self, round: RoundId) -> Option<HistoryRow> {
        fail::fail_point!("coordinator-history-read");
        self.run_read(|transaction| {
            let (table, index) = (transaction.open_table(ROW_TABLE)?, transaction.open_table(INDEX_TABLE)?);
            let Some(entry) = index.range((round.0, 1)..=(round.0, u64::MAX))?.next() else { return Ok(None) };
            let (indexed_round, version) = entry?.0.value();
            let key = (version, indexed_round);
            let parts = table.get(key)?.filter(|_| indexed_round == round.0).ok_or_else(|| build_key_error(key))?;
            Ok(Some(build_row(key, parts.value())))
        })
    }

    /// Returns the first `limit` rows of actions after the version `after`.
    fn find_action_rows(&self, after: Version, limit: usize) -> Vec<HistoryRow> {
        fail::fail_point!("coordinator-history-read");
        let versions = list_later_versions(&self.row_versions.lock().actions, after, limit);
        self.run_read(|transaction| {
            let table = transaction.open_table(ROW_TABLE)?;
            let read_row = |key| Ok(build_row(key, table.get(key)?.ok_or_else(|| build_key_error(key))?.value()));
            versions.into_iter().map(|version| read_row((version, ACTION_ROUND.0))).collect()
        })
    }

    pub fn find_prefetched_row(&self, id: RoundId) -> Option<Arc<HistoryRow>> {
        self.prefetched_rows.lock().get(&id)?.upgrade()
    }

    fn find_round_row(&self, id: RoundId) -> Option<Arc<HistoryRow>> {
        // The rounds of one eviction share a version, so a damaged key can name a neighbor.
        let has_round = |row: &HistoryRow| row.decode_part::<RoundSummary>(SUMMARY_PART).round == id;
        let read_row = || self.find_row(id).filter(has_round).map(Arc::new);
        (id != ACTION_ROUND).then(|| self.find_prefetched_row(id).or_else(read_row))?
    }

    /// Loading the round takes no disk I/O until the returned row is dropped. It blocks.
    pub fn prefetch_round(&self, id: RoundId) -> Option<Arc<HistoryRow>> {
        let buffered = self.buffer.lock_records().rounds.get(&id).cloned();
        let row = match buffered {
            Some((version, round)) => Arc::new(HistoryRow::from_round(version, &round)),
            None => self.find_round_row(id)?,
        };
        let mut rows = self.prefetched_rows.lock();
        rows.retain(|_, row| row.strong_count() > 0);
        // Concurrent callers share one row, so that it stays until the last of them drops it.
        let row = rows.get(&id).and_then(Weak::upgrade).unwrap_or(row);
        rows.insert(id, Arc::downgrade(&row));
        Some(row)
    }
}

/// A record leaves the buffer only once the file has it, so each read tries the buffer first.
impl HistoryStore for HistoryFile {
    fn append_round(&self, version: Version, round: Arc<Round>) {
        self.buffer.append_round(version, round);
    }

    fn append_action(&self, version: Version, action: ActionRecord) {
        self.buffer.append_action(version, action);
    }

    fn load_round(&self, id: RoundId) -> Option<Arc<Round>> {
        self.buffer.load_round(id).or_else(|| {
            let row = self.find_round_row(id)?;
            Some(Arc::new(Round { acceptance: row.decode_part(MANIFEST_PART), ..row.decode_part(BODY_PART) }))
        })
    }

    fn find_recent_actions(&self, after: Version) -> Option<Vec<ActionRecord>> {
        let is_later = |action: &ActionRecord| action.version > after;
        let mut actions: Vec<_> =
            self.buffer.lock_records().actions.values().filter(|action| is_later(action)).cloned().collect();
        let rows: Vec<_> = self.recent_actions.lock().values().rev().cloned().collect();
        let written: Vec<_> = rows.iter().map(|row| row.decode_part(BODY_PART)).take_while(is_later).collect();
        if written.len() == RECENT_ACTION_COUNT {
            return None;
        }
        actions.extend(written);
        actions.sort_by_key(|action| action.version);
        actions.dedup_by_key(|action| action.version);
        Some(actions)
    }

    fn fail_on_missing_round(&self, id: RoundId) -> ! {
        exit_with_error(format!("it has no record of round {id}"))
    }

    fn is_in_memory(&self, id: RoundId) -> bool {
        self.buffer.is_in_memory(id) || self.find_prefetched_row(id).is_some()
    }

    fn load_manifest(&self, id: RoundId) -> Option<Acceptance> {
        self.buffer.load_manifest(id).or_else(|| self.find_round_row(id)?.decode_part(MANIFEST_PART))
    }

    fn load_summary(&self, id: RoundId) -> Option<RoundSummary> {
        self.buffer.load_summary(id).or_else(|| Some(self.find_round_row(id)?.decode_part(SUMMARY_PART)))
    }

    fn list_actions(&self, after: Version, limit: usize) -> Vec<ActionRecord> {
        let mut actions = self.buffer.list_actions(after, limit);
        actions.extend(self.find_action_rows(after, limit).iter().map(|row| row.decode_part(BODY_PART)));
        actions.sort_by_key(|action| action.version);
        actions.dedup_by_key(|action| action.version);
        actions.truncate(limit);
        actions
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::cluster::Command;
    use shardfold_core::identity::Identity;

    use super::*;

    fn write_actions(directory: &Path) -> HistoryFile {
        let file = HistoryFile::open_file(&directory.join("history.redb")).unwrap();
        for version in (1..=3).map(Version) {
            let action = Command::SetSchedule(None).build_action(version, 0, Identity::FIRST_OPERATOR).unwrap();
            file.append_action(version, action);
        }
        file.flush_buffer(Version(3));
        file
    }

    #[test]
    fn action_that_a_damaged_index_page_hides_is_still_listed() {
        let directory = tempfile::tempdir().unwrap();
        let file = write_actions(directory.path());
        let transaction = file.database.begin_write().unwrap();
        transaction.open_table(INDEX_TABLE).unwrap().remove((ACTION_ROUND.0, 2)).unwrap();
        transaction.commit().unwrap();
        let versions: Vec<_> = file.list_actions(Version(0), 10).iter().map(|action| action.version.0).collect();
        assert_eq!(versions, [1, 2, 3]);
    }

    #[test]
    fn scan_for_a_backup_fails_if_a_damaged_page_hides_one_round_of_an_eviction() {
        let directory = tempfile::tempdir().unwrap();
        let file = write_actions(directory.path());
        let build_row = |round| HistoryRow { key: (Version(4), RoundId(round)), parts: vec![encode_part(&round)] };
        file.import_rows((1..=3).map(build_row).collect());
        let mut keys = vec![RowKey::default()];
        while let Some(row) = file.scan_rows(keys[keys.len() - 1], 1).unwrap().pop() {
            keys.push(row.key);
        }
        assert_eq!(keys.len(), 7);
        let transaction = file.database.begin_write().unwrap();
        transaction.open_table(ROW_TABLE).unwrap().remove((4, 2)).unwrap();
        transaction.commit().unwrap();
        for (after, max_bytes) in [(RowKey::default(), usize::MAX), ((Version(4), RoundId(1)), 1)] {
            let error = file.scan_rows(after, max_bytes).unwrap_err();
            assert!(error.to_string().contains("version=4, round=2 is missing"), "{error}");
        }
    }

    #[test]
    fn scan_for_a_backup_fails_if_a_damaged_page_hides_a_row() {
        let directory = tempfile::tempdir().unwrap();
        let file = write_actions(directory.path());
        let scan_rows = || file.scan_rows(RowKey::default(), usize::MAX);
        assert_eq!(scan_rows().unwrap().len(), 3);
        let transaction = file.database.begin_write().unwrap();
        transaction.open_table(ROW_TABLE).unwrap().remove((2, ACTION_ROUND.0)).unwrap();
        transaction.commit().unwrap();
        assert!(scan_rows().unwrap_err().to_string().contains("version=2, round=0 is missing"));
    }
}
