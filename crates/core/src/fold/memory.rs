//! The fold's memory. Whatever holds or expects a buffer also holds a reservation for it.
//!
//! The budget pays for each block twice: for a pooled buffer, and for *transit* memory, which covers a requested block in
//! its socket and everything on the heap. A block that waits for the rest of its row leaves its transit memory to rebases.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A counter with a limit.
#[derive(Clone, Debug, Default)]
pub(super) struct Quota {
    pub capacity: usize,
    /// A request has failed since the owner last cleared this.
    pub is_exhausted: bool,
    used_count: Arc<AtomicUsize>,
}

/// Returns its blocks when the last clone is dropped. A clone accompanies a clone of the buffer's handle.
#[derive(Clone, Debug)]
pub struct Reservation {
    _blocks: Arc<ReservedBlocks>,
    /// That of a requested block, until it arrives.
    _transit: Option<Arc<ReservedBlocks>>,
}

#[derive(Debug)]
struct ReservedBlocks {
    block_count: usize,
    used_count: Arc<AtomicUsize>,
}

impl Drop for ReservedBlocks {
    fn drop(&mut self) {
        self.used_count.fetch_sub(self.block_count, Ordering::Relaxed);
    }
}

impl Reservation {
    pub(super) fn attach_transit(self, transit: Self) -> Self {
        Self { _transit: Some(transit._blocks), ..self }
    }

    pub(super) fn release_transit(self) -> Self {
        Self { _transit: None, ..self }
    }
}

impl Quota {
    /// Returns a quota that shares this one's reservations.
    pub fn with_capacity(&self, capacity: usize) -> Self {
        Self { capacity, is_exhausted: false, used_count: self.used_count.clone() }
    }

    pub fn get_used_count(&self) -> usize {
        self.used_count.load(Ordering::Relaxed)
    }

    pub fn has_room(&self, block_count: usize) -> bool {
        self.get_used_count() + block_count <= self.capacity
    }

    pub fn check_capacity(&mut self, block_count: usize) -> bool {
        let has_room = self.has_room(block_count);
        self.is_exhausted |= !has_room;
        has_room
    }

    /// `check_capacity` has admitted `block_count`.
    pub fn reserve_blocks(&self, block_count: usize) -> Reservation {
        let used_count = self.used_count.fetch_add(block_count, Ordering::Relaxed) + block_count;
        assert!(used_count <= self.capacity, "used_count={used_count} exceeds capacity={}", self.capacity);
        let blocks = ReservedBlocks { block_count, used_count: self.used_count.clone() };
        Reservation { _blocks: Arc::new(blocks), _transit: None }
    }

    pub fn try_reserve_blocks(&mut self, block_count: usize) -> Option<Reservation> {
        self.check_capacity(block_count).then(|| self.reserve_blocks(block_count))
    }
}
