//! The files of sums that have failed their verification.
//!
//! A disk can return wrong bytes or errors for an intact file, which may be the last copy. So a failed read deletes
//! nothing. The file stays at its path, and is neither reported as a copy nor served, until one of these happens:
//!
//! - The scrubber reads it correctly, and it is a copy again.
//! - The leader lists it in `Assignment::replaced_sums`.
//! - The log no longer needs its sum.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use shardfold_core::collect::Retention;
use shardfold_core::protocol::report::MAX_QUARANTINED_KEY_COUNT;
use shardfold_core::sum_name::SumKey;

use crate::store::{StoredSum, UnidentifiedFile, is_read_failure};

#[derive(Clone)]
pub enum QuarantinedFile {
    Identified(StoredSum),
    /// A start could not read its header.
    Unidentified(UnidentifiedFile),
}

impl QuarantinedFile {
    pub fn get_path(&self) -> &Path {
        match self {
            Self::Identified(stored) => stored.get_path(),
            Self::Unidentified(file) => &file.path,
        }
    }

    /// Returns the key of the needed sum that the file may have.
    fn find_key(&self, retention: &Retention) -> Option<SumKey> {
        match self {
            Self::Identified(stored) => Some(stored.sum.key),
            Self::Unidentified(file) => {
                let label = file.label?;
                Some(SumKey { name: retention.find_listed_sum(label.round, label.kind)?, slice: label.slice })
            }
        }
    }

    fn is_garbage(&self, retention: &Retention) -> bool {
        match self {
            Self::Identified(stored) => retention.is_garbage(&stored.sum.key.name),
            Self::Unidentified(file) => file.label.is_some_and(|it| retention.is_kind_garbage(it.round, it.kind)),
        }
    }

    fn count_hot_bytes(&self) -> u64 {
        match self {
            Self::Identified(stored) => stored.count_hot_bytes(),
            Self::Unidentified(file) => file.byte_count,
        }
    }

    fn delete(self) {
        tracing::warn!(path = ?self.get_path(), "deleting a damaged sum that is replaced or no longer needed");
        match self {
            Self::Identified(stored) => stored.delete(),
            Self::Unidentified(file) => file.delete(),
        }
    }
}

struct Entry {
    file: QuarantinedFile,
    /// The read failed, rather than returning wrong bytes.
    is_unreadable: bool,
}

#[derive(Default)]
pub struct Quarantine {
    entries: BTreeMap<PathBuf, Entry>,
}

impl Quarantine {
    pub fn insert_file(&mut self, file: QuarantinedFile, error: &io::Error) {
        tracing::warn!(path = ?file.get_path(), %error, "quarantining a damaged or unreadable sum");
        self.entries.insert(file.get_path().to_owned(), Entry { file, is_unreadable: is_read_failure(error) });
    }

    /// Leaves the file on disk. Returns whether it was quarantined.
    pub fn release_file(&mut self, path: &Path) -> bool {
        self.entries.remove(path).is_some()
    }

    pub fn has_file(&self, path: &Path) -> bool {
        self.entries.contains_key(path)
    }

    pub fn list_files(&self) -> Vec<QuarantinedFile> {
        self.entries.values().map(|entry| entry.file.clone()).collect()
    }

    pub fn has_unreadable_file(&self) -> bool {
        self.entries.values().any(|entry| entry.is_unreadable)
    }

    /// Returns the disk space in `sums/`. The `ColdStore` counts the other files.
    pub fn count_hot_bytes(&self) -> u64 {
        self.entries.values().map(|entry| entry.file.count_hot_bytes()).sum()
    }

    /// Returns the keys for a report, in ascending order. Those of the rounds that the leader can decide have priority.
    pub fn list_reported_keys(&self, retention: &Retention) -> Vec<SumKey> {
        let mut keys = Vec::from_iter(self.entries.values().filter_map(|entry| entry.file.find_key(retention)));
        keys.sort_by_key(|key| (retention.is_unlisted_result(&key.name), *key));
        keys.dedup();
        keys.truncate(MAX_QUARANTINED_KEY_COUNT);
        keys.sort();
        keys
    }

    pub fn delete_unneeded_files(&mut self, retention: &Retention, replaced_keys: &[SumKey]) {
        let is_unneeded = |file: &QuarantinedFile| {
            file.is_garbage(retention) || file.find_key(retention).is_some_and(|key| replaced_keys.contains(&key))
        };
        self.entries.extract_if(.., |_, entry| is_unneeded(&entry.file)).for_each(|(_, entry)| entry.file.delete());
    }
}
