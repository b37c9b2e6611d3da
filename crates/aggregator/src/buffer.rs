//! Page-aligned buffers that return to a pool, which never shrinks. The callers' budgets bound how many exist.

use std::sync::Arc;

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use shardfold_core::fold::BlockBuffer;

use crate::fold_threads::get_thread_index;

/// The alignment of direct I/O's addresses, offsets and lengths.
pub const PAGE_BYTES: usize = 4096;

/// Huge pages save TLB misses, and give the disk a few long segments instead of one for each page.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Hands out the most recently returned buffer first, which is the most likely to be in cache.
#[derive(Clone)]
pub struct BufferPool {
    capacity: usize,
    slab_bytes: usize,
    /// Below this many buffers the pool grows rather than give a thread a buffer from another thread's cache.
    growth_limit: usize,
    /// One for each fold thread, and the last for all other threads.
    partitions: Arc<[Arc<Partition>]>,
    buffer_count: Arc<Mutex<usize>>,
}

/// Aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Partition(Mutex<Vec<&'static mut [u8]>>);

pub struct Buffer {
    pages: &'static mut [u8],
    length: usize,
    partition: Arc<Partition>,
}

/// A buffer that rows and disk operations share.
#[derive(Clone)]
pub struct Block(Arc<Buffer>);

impl BufferPool {
    /// `capacity` is a power of two of at least one page. The pool grows by `slab_bytes`, or by one buffer if that is more.
    pub fn new(capacity: usize, slab_bytes: usize) -> Self {
        Self::new_partitioned(capacity, slab_bytes, 0, 0)
    }

    /// Each of `thread_count` fold threads reuses its own buffers, as far as `growth_limit` buffers in all allow.
    pub fn new_partitioned(capacity: usize, slab_bytes: usize, thread_count: usize, growth_limit: usize) -> Self {
        let partitions = (0..=thread_count).map(|_| Arc::default()).collect();
        Self { capacity, slab_bytes: slab_bytes.max(capacity), growth_limit, partitions, buffer_count: Arc::default() }
    }

    /// The buffer has the content of its last use.
    pub fn take_buffer(&self, length: usize) -> Buffer {
        assert!(length <= self.capacity, "length={length} exceeds capacity={}", self.capacity);
        let partition = &self.partitions[get_thread_index().unwrap_or(usize::MAX).min(self.partitions.len() - 1)];
        let own_pages = partition.0.lock().pop();
        let pages = own_pages.unwrap_or_else(|| self.find_more_pages(partition));
        Buffer { pages, length, partition: partition.clone() }
    }

    /// Takes another partition's buffer, or adds a slab to `partition`.
    fn find_more_pages(&self, partition: &Partition) -> &'static mut [u8] {
        let mut buffer_count = self.buffer_count.lock();
        if *buffer_count >= self.growth_limit
            && let Some(pages) = self.partitions.iter().find_map(|other| other.0.lock().pop())
        {
            return pages;
        }
        let slab = Box::leak(Box::new(MmapMut::map_anon(self.slab_bytes).expect("the address space has room")));
        if self.slab_bytes == HUGE_PAGE_BYTES {
            // A kernel without huge pages refuses the advice.
            let _ = slab.advise(Advice::HugePage);
        }
        *buffer_count += self.slab_bytes / self.capacity;
        let mut free = partition.0.lock();
        free.extend(slab.chunks_exact_mut(self.capacity));
        free.pop().expect("a slab holds at least one buffer")
    }
}

impl Buffer {
    /// `length` is at most the pool's capacity.
    pub fn set_length(&mut self, length: usize) {
        self.length = length;
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.get_pages()[..self.length]
    }

    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        let length = self.length;
        &mut self.get_pages_mut()[..length]
    }

    /// Returns the bytes extended to a whole number of pages.
    pub fn get_pages(&self) -> &[u8] {
        &self.pages[..self.length.next_multiple_of(PAGE_BYTES)]
    }

    pub fn get_pages_mut(&mut self) -> &mut [u8] {
        &mut self.pages[..self.length.next_multiple_of(PAGE_BYTES)]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.partition.0.lock().push(std::mem::take(&mut self.pages));
    }
}

impl Block {
    pub fn get_pages(&self) -> &[u8] {
        self.0.get_pages()
    }
}

impl From<Buffer> for Block {
    fn from(buffer: Buffer) -> Self {
        Self(Arc::new(buffer))
    }
}

impl BlockBuffer for Block {
    fn get_bytes(&self) -> &[u8] {
        self.0.get_bytes()
    }

    fn get_bytes_mut(&mut self) -> &mut [u8] {
        Arc::get_mut(&mut self.0).expect("a block that is written has one handle").get_bytes_mut()
    }
}
