//! The objects of the slices that are being downloaded. They can be built again, so they are dropped when unused, and
//! when the disk runs low.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_codec::Format;
use shardfold_core::download::object::{ObjectName, Secret};
use shardfold_core::sum_name::{SumKey, SumName};

use super::object::{Object, ObjectBuilder, ObjectSpec, count_index_bytes};
use crate::store::StoredSum;

/// How long an unused slice stays while others are in use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The downloads are over once no slice has been used for this long.
const END_TIMEOUT: Duration = Duration::from_secs(3);
/// The memory of an object, besides that for each chunk.
const ITEM_BYTES: u64 = 1024;
/// The objects may take this fraction of the free disk space, and are deleted once they take twice that.
const MAX_DISK_FRACTION: f64 = 0.25;

pub(super) struct ObjectIndex {
    builder: Arc<ObjectBuilder>,
    memory_limit: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    root_secret: Secret,
    entries: HashMap<SumKey, Entry>,
    usage: Usage,
    free_disk_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    memory_bytes: u64,
    disk_bytes: u64,
}

impl Usage {
    fn add_usage(self, other: Self) -> Self {
        Self { memory_bytes: self.memory_bytes + other.memory_bytes, disk_bytes: self.disk_bytes + other.disk_bytes }
    }
}

struct Entry {
    objects: Vec<Arc<Object>>,
    usage: Usage,
    used_at: Instant,
}

impl ObjectIndex {
    pub fn new(builder: ObjectBuilder, memory_limit: u64) -> Self {
        let index = Self { builder: Arc::new(builder), memory_limit, state: Mutex::default() };
        index.replace_root_secret();
        index
    }

    pub fn get_root_secret(&self) -> Secret {
        self.state.lock().root_secret
    }

    pub fn replace_root_secret(&self) {
        let state = &mut *self.state.lock();
        *state =
            State { root_secret: Secret(rand::random()), free_disk_bytes: state.free_disk_bytes, ..State::default() };
    }

    pub fn derive_key(&self, key: SumKey, format: Option<Format>, reference: Option<SumName>) -> Secret {
        let (root, SumKey { name, slice }) = (self.get_root_secret(), key);
        ObjectName { round: name.round, slice, format, reference: reference.map(|name| name.round) }
            .derive_key(root.derive_result_secret(name), reference.map(|name| root.derive_result_secret(name)))
    }

    /// `is_stored` says whether a sum still exists.
    pub fn evict_entries(&self, free_disk_bytes: u64, is_stored: impl Fn(&SumKey) -> bool) {
        let mut state = self.state.lock();
        let has_space = state.usage.disk_bytes as f64 <= 2.0 * MAX_DISK_FRACTION * free_disk_bytes as f64;
        let is_in_use = state.entries.values().any(|entry| entry.used_at.elapsed() < END_TIMEOUT);
        state
            .entries
            .retain(|key, entry| has_space && is_in_use && is_stored(key) && entry.used_at.elapsed() < IDLE_TIMEOUT);
        state.usage = state.entries.values().map(|entry| entry.usage).fold(Usage::default(), Usage::add_usage);
        state.free_disk_bytes = free_disk_bytes;
    }

    /// Drops what may have been computed from damaged bytes.
    pub fn remove_sum(&self, key: SumKey) {
        self.state.lock().entries.remove(&key);
    }

    /// `key` is from `derive_key`. Returns `None` if the object is new, and the memory or the disk has no space for it.
    pub fn get_object(
        &self,
        key: Secret,
        stored: &StoredSum,
        reference: Option<&StoredSum>,
        format: Option<Format>,
    ) -> Option<Arc<Object>> {
        let (mut state, slice_bytes) = (self.state.lock(), stored.sum.byte_count);
        if let Some(entry) = state.entries.get_mut(&stored.sum.key) {
            entry.used_at = Instant::now();
            if let Some(object) = entry.objects.iter().find(|object| object.spec.key == key) {
                return Some(object.clone());
            }
        }
        let usage = Usage { memory_bytes: ITEM_BYTES + count_index_bytes(slice_bytes), disk_bytes: slice_bytes };
        let total = state.usage.add_usage(usage);
        let has_space = total.disk_bytes as f64 <= MAX_DISK_FRACTION * state.free_disk_bytes as f64;
        if total.memory_bytes > self.memory_limit || !has_space {
            return None;
        }
        state.usage = total;
        let create_entry = || Entry { objects: Vec::new(), usage: Usage::default(), used_at: Instant::now() };
        let entry = state.entries.entry(stored.sum.key).or_insert_with(create_entry);
        entry.usage = entry.usage.add_usage(usage);
        let spec = ObjectSpec { key, stored: stored.clone(), reference: reference.cloned(), format };
        entry.objects.push(Arc::new(Object::new(self.builder.clone(), spec)));
        entry.objects.last().cloned()
    }
}
