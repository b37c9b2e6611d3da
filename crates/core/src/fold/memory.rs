//! The block memory. Whatever holds or expects a buffer also holds a reservation for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

pub(super) struct Memory {
    pub capacity: usize,
    /// A request has failed since the owner last cleared this.
    pub is_exhausted: bool,
    pub used_count: Arc<AtomicUsize>,
}

/// Returns its blocks when the last clone is dropped. A clone accompanies a clone of the buffer's handle.
#[derive(Clone, Debug)]
pub struct Reservation(#[expect(dead_code, reason = "it is only dropped")] Arc<ReservedBlocks>);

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

impl Memory {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, is_exhausted: false, used_count: Arc::default() }
    }

    pub fn get_used_count(&self) -> usize {
        self.used_count.load(Ordering::Relaxed)
    }

    pub fn check_capacity(&mut self, block_count: usize) -> bool {
        let has_room = self.get_used_count() + block_count <= self.capacity;
        self.is_exhausted |= !has_room;
        has_room
    }

    /// `check_capacity` has admitted `block_count`.
    pub fn reserve_blocks(&self, block_count: usize) -> Reservation {
        let used_count = self.used_count.fetch_add(block_count, Ordering::Relaxed) + block_count;
        assert!(used_count <= self.capacity, "used_count={used_count} exceeds capacity={}", self.capacity);
        Reservation(Arc::new(ReservedBlocks { block_count, used_count: self.used_count.clone() }))
    }

    pub fn try_reserve_blocks(&mut self, block_count: usize) -> Option<Reservation> {
        self.check_capacity(block_count).then(|| self.reserve_blocks(block_count))
    }
}
