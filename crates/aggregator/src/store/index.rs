//! The sealed sums of the live round, and of the kept rounds that the assignment lists.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::protocol::report::{ColdInventory, SUM_FILE_OVERHEAD_BYTES, SumChanges};
use shardfold_core::sum_name::{SumKey, SumName};

use super::charge::DiskCharge;
use super::cold::ColdStore;
use super::sum_file::get_file_bytes;
use super::work_file::delete_in_background;
use super::{DataDirectory, WorkFile};

#[derive(Clone)]
pub struct StoredSum {
    pub sum: HeldSum,
    pub(super) location: Location,
}

#[derive(Clone)]
pub(super) enum Location {
    Durable(PathBuf, Arc<DiskCharge>),
    Cold(PathBuf, Arc<ColdStore>),
    /// Not synced, so never reported or served.
    Work(Arc<WorkFile>),
}

impl StoredSum {
    pub fn from_file(directory: &Arc<DataDirectory>, sum: HeldSum, path: PathBuf) -> Self {
        Self { sum, location: Location::Durable(path, DiskCharge::new(directory, get_file_bytes(sum.byte_count))) }
    }

    pub fn get_path(&self) -> &Path {
        match &self.location {
            Location::Durable(path, _) | Location::Cold(path, _) => path,
            Location::Work(file) => &file.path,
        }
    }

    pub fn is_durable(&self) -> bool {
        !matches!(self.location, Location::Work(_))
    }

    pub fn is_cold(&self) -> bool {
        matches!(self.location, Location::Cold(..))
    }

    pub fn count_disk_bytes(&self) -> u64 {
        self.sum.byte_count + SUM_FILE_OVERHEAD_BYTES
    }

    pub fn count_hot_bytes(&self) -> u64 {
        if matches!(self.location, Location::Durable(..)) { self.count_disk_bytes() } else { 0 }
    }

    /// Frees the charge of a file that has left `sums/`. Another handle, such as the scrubber's, can outlive it by minutes.
    pub fn release_charge(&self) {
        if let Location::Durable(_, charge) = &self.location {
            charge.release_bytes();
        }
    }

    pub fn delete(self) {
        self.release_charge();
        match self.location.clone() {
            Location::Durable(path, _) => delete_in_background(path, || ()),
            Location::Cold(_, store) => drop(tokio::task::spawn_blocking(move || store.delete_sum(&self))),
            Location::Work(_) => {}
        }
    }
}

#[derive(Default)]
pub struct SumIndex {
    pub cold: ColdInventory,
    sums: BTreeMap<SumKey, StoredSum>,
    /// The disk space in `sums/` of each name in `sums`. Retention is decided once for each name.
    hot_bytes: BTreeMap<SumName, u64>,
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
        *self.hot_bytes.entry(key.name).or_default() += stored.count_hot_bytes();
        self.sums.insert(key, stored);
    }

    /// Leaves the sum's file on disk.
    pub fn remove_sum(&mut self, key: &SumKey) -> Option<StoredSum> {
        let stored = self.sums.remove(key)?;
        self.changed_keys.extend(stored.is_durable().then_some(*key));
        self.hot_bytes.entry(key.name).and_modify(|byte_count| *byte_count -= stored.count_hot_bytes());
        if self.iterate_keys(key.name).next().is_none() {
            self.hot_bytes.remove(&key.name);
        }
        Some(stored)
    }

    pub fn delete_sum(&mut self, key: &SumKey) {
        if let Some(stored) = self.remove_sum(key) {
            stored.delete();
        }
    }

    fn iterate_keys(&self, name: SumName) -> impl Iterator<Item = SumKey> {
        let keys = self.sums.range(SumKey { name, slice: SliceIndex(0) }..).map(|(&key, _)| key);
        keys.take_while(move |key| key.name == name)
    }

    /// Returns the removed sums in the order of their keys, and leaves their files on disk.
    pub fn remove_sums(&mut self, is_removed: impl Fn(&SumName) -> bool) -> Vec<StoredSum> {
        let names = self.hot_bytes.keys().copied().filter(is_removed);
        let keys: Vec<_> = names.flat_map(|name| self.iterate_keys(name)).collect();
        keys.iter().filter_map(|key| self.remove_sum(key)).collect()
    }

    pub fn delete_garbage(&mut self, is_garbage: impl Fn(&SumName) -> bool) {
        self.remove_sums(is_garbage).into_iter().for_each(StoredSum::delete);
    }

    /// Returns the disk space of the counted names in `sums/`.
    pub fn count_hot_bytes(&self, is_counted: impl Fn(&SumName) -> bool) -> u64 {
        self.hot_bytes.iter().filter(|(name, _)| is_counted(name)).map(|(_, byte_count)| byte_count).sum()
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
                cold: self.cold.clone(),
            };
        }
        let added = changed_keys.iter().filter_map(find_durable).collect();
        SumChanges {
            is_complete,
            added,
            removed: changed_keys.into_iter().filter(|key| find_durable(key).is_none()).collect(),
            cold: self.cold.clone(),
        }
    }
}
