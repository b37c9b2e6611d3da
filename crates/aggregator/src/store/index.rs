//! The sealed sums of this aggregator.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shardfold_core::chain::{SumKey, SumName};
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::protocol::report::SumChanges;

use super::WorkFile;
use super::work_file::delete_in_background;

#[derive(Clone)]
pub struct StoredSum {
    pub sum: HeldSum,
    pub(super) location: Location,
}

#[derive(Clone)]
pub(super) enum Location {
    Durable(PathBuf),
    /// Not synced, so never reported or served.
    Work(Arc<WorkFile>),
}

impl StoredSum {
    pub fn from_file(sum: HeldSum, path: PathBuf) -> Self {
        Self { sum, location: Location::Durable(path) }
    }

    pub fn get_path(&self) -> &Path {
        match &self.location {
            Location::Durable(path) => path,
            Location::Work(file) => &file.path,
        }
    }

    pub fn is_durable(&self) -> bool {
        matches!(self.location, Location::Durable(_))
    }

    pub fn delete(self) {
        if let Location::Durable(path) = self.location {
            delete_in_background(path, || ());
        }
    }
}

#[derive(Default)]
pub struct SumIndex {
    sums: BTreeMap<SumKey, StoredSum>,
    /// The keys that changed since `take_changes`.
    changed_keys: BTreeSet<SumKey>,
}

impl SumIndex {
    pub fn get_sum(&self, key: &SumKey) -> Option<&StoredSum> {
        self.sums.get(key)
    }

    pub fn iterate_sums(&self) -> impl DoubleEndedIterator<Item = &StoredSum> {
        self.sums.values()
    }

    /// Replaces and deletes any sum of the same key.
    pub fn insert_sum(&mut self, stored: StoredSum) {
        let key = stored.sum.key;
        self.delete_sum(&key);
        self.changed_keys.extend(stored.is_durable().then_some(key));
        self.sums.insert(key, stored);
    }

    /// Leaves the sum's file on disk.
    pub fn remove_sum(&mut self, key: &SumKey) -> Option<StoredSum> {
        let stored = self.sums.remove(key)?;
        self.changed_keys.extend(stored.is_durable().then_some(*key));
        Some(stored)
    }

    pub fn delete_sum(&mut self, key: &SumKey) {
        if let Some(stored) = self.remove_sum(key) {
            stored.delete();
        }
    }

    pub fn delete_garbage(&mut self, is_garbage: impl Fn(&SumName) -> bool) {
        for key in self.sums.keys().filter(|key| is_garbage(&key.name)).copied().collect::<Vec<_>>() {
            self.delete_sum(&key);
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_keys.is_empty()
    }

    /// Returns the changes to the durable sums since the last call, or all of them if `is_complete`.
    pub fn take_changes(&mut self, is_complete: bool) -> SumChanges {
        let changed_keys = std::mem::take(&mut self.changed_keys);
        let find_durable =
            |key: &SumKey| self.sums.get(key).filter(|stored| stored.is_durable()).map(|stored| stored.sum);
        if is_complete {
            return SumChanges {
                is_complete,
                added: self.sums.keys().filter_map(find_durable).collect(),
                removed: Vec::new(),
            };
        }
        let added = changed_keys.iter().filter_map(find_durable).collect();
        SumChanges {
            is_complete,
            added,
            removed: changed_keys.into_iter().filter(|key| find_durable(key).is_none()).collect(),
        }
    }
}
