//! The redb file that holds the Raft ID, the vote and the log. It is read only when the coordinator starts.

use std::collections::BTreeMap;
use std::path::Path;

use redb::{ReadableDatabase, ReadableTable, TableDefinition, TableError};
use serde::{Deserialize, Serialize};

use crate::record::{StorageError, decode_record, encode_record};
use crate::types::{Entry, LogId, RaftId, Vote};

const HEADER_TABLE: TableDefinition<(), &[u8]> = TableDefinition::new("header");
const LOG_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const CACHE_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub name: String,
    pub raft_id: RaftId,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
}

/// The log, by index.
pub type Entries = BTreeMap<u64, Entry>;

pub enum Change {
    SetHeader(Header),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this index.
    Purge(u64),
}

pub struct Database(redb::Database);

/// Opens or creates a redb file, and locks it.
pub fn open_checked_file(path: &Path, cache_bytes: usize) -> Result<redb::Database, redb::Error> {
    // Without the integrity check, redb serves damaged pages after a clean shutdown.
    Ok(redb::Builder::new().set_cache_size(cache_bytes).set_check_integrity_on_open(true).create(path)?)
}

impl Database {
    pub fn open_file(path: &Path) -> Result<Self, StorageError> {
        Ok(Self(open_checked_file(path, CACHE_BYTES)?))
    }

    /// Returns the header and the log, or `None` if nothing was ever committed.
    pub fn read_contents(&self) -> Result<Option<(Header, Entries)>, StorageError> {
        let Some((header, records)) = self.read_records()? else { return Ok(None) };
        let header: Header = decode_record(&header)?;
        let mut entries = BTreeMap::new();
        for (expected_index, record) in (header.last_purged.map_or(0, |log_id| log_id.index + 1)..).zip(records) {
            let entry: Entry = decode_record(&record)?;
            if entry.log_id.index != expected_index {
                let message = format!("found log index={}, expected {expected_index}", entry.log_id.index);
                return Err(StorageError::Corrupt(message));
            }
            entries.insert(expected_index, entry);
        }
        Ok(Some((header, entries)))
    }

    #[expect(clippy::type_complexity)]
    fn read_records(&self) -> Result<Option<(Vec<u8>, Vec<Vec<u8>>)>, redb::Error> {
        let transaction = self.0.begin_read()?;
        let header = match transaction.open_table(HEADER_TABLE) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(None),
            table => table?.get(())?.map(|record| record.value().to_vec()).unwrap_or_default(),
        };
        let log = transaction.open_table(LOG_TABLE)?;
        let records = log.iter()?.map(|row| row.map(|(_, record)| record.value().to_vec())).collect::<Result<_, _>>();
        Ok(Some((header, records?)))
    }

    /// Applies `changes` atomically and durably.
    pub fn commit_changes(&self, changes: impl IntoIterator<Item = Change>) -> Result<(), redb::Error> {
        let mut transaction = self.0.begin_write()?;
        // With one phase, redb takes a damaged last commit for a torn one and silently returns to the commit before.
        transaction.set_two_phase_commit(true);
        {
            let mut log = transaction.open_table(LOG_TABLE)?;
            for change in changes {
                match change {
                    Change::SetHeader(header) => {
                        transaction.open_table(HEADER_TABLE)?.insert((), encode_record(&header).as_slice())?;
                    }
                    Change::Append(entries) => {
                        for entry in entries {
                            log.insert(entry.log_id.index, encode_record(&entry).as_slice())?;
                        }
                    }
                    Change::Truncate(index) => log.retain_in(index.., |_, _| false)?,
                    Change::Purge(index) => log.retain_in(..=index, |_, _| false)?,
                }
            }
        }
        Ok(transaction.commit()?)
    }
}
