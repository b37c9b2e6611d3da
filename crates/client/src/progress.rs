//! The counters through which a caller observes a submit or fetch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Starting,
    /// Validating and checksumming the update, or verifying the slices of an interrupted fetch.
    Checking,
    Transferring,
    /// The update is accepted, and the round has not committed yet.
    Accepted,
    Finished,
}

impl Phase {
    /// Returns the spelling in progress events.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Checking => "checking",
            Self::Transferring => "transferring",
            Self::Accepted => "accepted",
            Self::Finished => "finished",
        }
    }
}

/// Counters that a running call updates. Clones share them.
#[derive(Clone, Default)]
pub struct Progress(Arc<Counters>);

#[derive(Default)]
struct Counters {
    transferred_bytes: AtomicU64,
    wire_bytes: AtomicU64,
    cache_bytes: AtomicU64,
    total_bytes: AtomicU64,
    phase: Mutex<Phase>,
}

impl Progress {
    /// Returns the payload bytes sent or received, resends included.
    pub fn get_transferred_bytes(&self) -> u64 {
        self.0.transferred_bytes.load(Ordering::Relaxed)
    }

    /// Returns the payload bytes as they travelled, after compression.
    pub fn get_wire_bytes(&self) -> u64 {
        self.0.wire_bytes.load(Ordering::Relaxed)
    }

    /// Returns the part of the wire bytes that came from HTTP caches.
    pub fn get_cache_bytes(&self) -> u64 {
        self.0.cache_bytes.load(Ordering::Relaxed)
    }

    /// Returns the size of the update or result, or 0 before it is known.
    pub fn get_total_bytes(&self) -> u64 {
        self.0.total_bytes.load(Ordering::Relaxed)
    }

    pub fn get_phase(&self) -> Phase {
        *self.0.phase.lock()
    }

    pub(crate) fn add_transferred_bytes(&self, byte_count: u64) {
        self.0.transferred_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub(crate) fn add_wire_bytes(&self, byte_count: u64) {
        self.0.wire_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub(crate) fn add_cache_bytes(&self, byte_count: u64) {
        self.0.cache_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.add_wire_bytes(byte_count);
    }

    pub(crate) fn set_total_bytes(&self, byte_count: u64) {
        self.0.total_bytes.store(byte_count, Ordering::Relaxed);
    }

    pub(crate) fn set_phase(&self, phase: Phase) {
        *self.0.phase.lock() = phase;
    }
}
