//! The compressed forms of the slices that are being downloaded. They can be computed again, so they are dropped when
//! unused, and when the disk runs low.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_codec::Format;
use shardfold_core::chain::SumKey;

use super::encoding::{Encoder, Encoding, count_index_bytes};
use crate::store::StoredSum;

/// How long an unused slice stays while others are in use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The downloads are over once no slice has been used for this long.
const END_TIMEOUT: Duration = Duration::from_secs(3);
/// A smaller slice is not worth a file.
const MIN_ENCODED_SLICE_BYTES: u64 = 128 << 10;
/// The memory of an encoding, besides that for each chunk.
const ITEM_BYTES: u64 = 1024;
/// The encoded slices may take this fraction of the free disk space, and are deleted once they take twice that.
const MAX_DISK_FRACTION: f64 = 0.25;

pub(super) struct SliceCache {
    encoder: Arc<Encoder>,
    memory_limit: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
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
    encodings: Vec<Arc<Encoding>>,
    usage: Usage,
    used_at: Instant,
}

impl SliceCache {
    pub fn new(encoder: Encoder, memory_limit: u64) -> Self {
        Self { encoder: Arc::new(encoder), memory_limit, state: Mutex::default() }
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

    pub fn get_encoding(
        &self,
        stored: &StoredSum,
        reference: Option<StoredSum>,
        format: Format,
    ) -> Option<Arc<Encoding>> {
        let (mut state, key, slice_bytes) = (self.state.lock(), stored.sum.key, stored.sum.byte_count);
        let get_sum = |reference: &Option<StoredSum>| reference.as_ref().map(|stored| stored.sum);
        let is_requested = |encoding: &&Arc<Encoding>| {
            encoding.format == format && get_sum(&encoding.reference) == get_sum(&reference)
        };
        if let Some(entry) = state.entries.get_mut(&key) {
            entry.used_at = Instant::now();
            if let Some(encoding) = entry.encodings.iter().find(is_requested) {
                return Some(encoding.clone());
            }
        }
        let usage = Usage { memory_bytes: ITEM_BYTES + count_index_bytes(slice_bytes), disk_bytes: slice_bytes };
        let total = state.usage.add_usage(usage);
        let has_space = total.disk_bytes as f64 <= MAX_DISK_FRACTION * state.free_disk_bytes as f64;
        if slice_bytes < MIN_ENCODED_SLICE_BYTES || total.memory_bytes > self.memory_limit || !has_space {
            return None;
        }
        state.usage = total;
        let create_entry = || Entry { encodings: Vec::new(), usage: Usage::default(), used_at: Instant::now() };
        let entry = state.entries.entry(key).or_insert_with(create_entry);
        entry.usage = entry.usage.add_usage(usage);
        entry.encodings.push(Arc::new(Encoding::new(self.encoder.clone(), stored.clone(), reference, format)));
        entry.encodings.last().cloned()
    }
}
