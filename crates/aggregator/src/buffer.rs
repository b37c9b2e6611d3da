//! Page-aligned buffers that return to a pool. The callers' budgets bound how many exist.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use shardfold_core::fold::BlockBuffer;
use shardfold_transport::pages::allocate_pages;
pub use shardfold_transport::pages::{HUGE_PAGE_BYTES, PAGE_BYTES};

/// Once a pool has handed out this much, a new block has left the processor's caches before it is read.
const CACHE_BYTES: usize = 16 << 20;

/// Hands out the most recently returned buffer first, which is the most likely to be in cache.
#[derive(Clone)]
pub struct BufferPool {
    capacity: usize,
    slab_bytes: usize,
    free: &'static FreeList,
    allocated_count: Arc<AtomicUsize>,
}

type FreeList = Mutex<Vec<&'static mut [u8]>>;

pub struct Buffer {
    pages: &'static mut [u8],
    length: usize,
    free: &'static FreeList,
}

/// A buffer that rows and disk operations share.
#[derive(Clone)]
pub struct Block(Arc<Buffer>);

impl BufferPool {
    /// `capacity` is a power of two of at least one page. The pool grows by `slab_bytes`, or by one buffer if that is more.
    pub fn new(capacity: usize, slab_bytes: usize) -> Self {
        Self {
            capacity,
            slab_bytes: slab_bytes.max(capacity),
            free: Box::leak(Box::default()),
            allocated_count: Arc::default(),
        }
    }

    /// The buffer has any content.
    pub fn take_buffer(&self, length: usize) -> Buffer {
        assert!(length <= self.capacity, "length={length} exceeds capacity={}", self.capacity);
        let mut free = self.free.lock();
        if free.is_empty() {
            let huge_byte_count = if self.slab_bytes == HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { 0 };
            let slab = Box::leak(Box::new(allocate_pages(self.slab_bytes, huge_byte_count)));
            free.extend(slab.chunks_exact_mut(self.capacity));
            self.allocated_count.fetch_add(free.len(), Ordering::Relaxed);
        }
        Buffer { pages: free.pop().expect("a slab holds at least one buffer"), length, free: self.free }
    }

    /// Returns whether the buffers in use are too many for the processor's caches.
    pub fn exceeds_cache(&self) -> bool {
        let free = self.free.lock();
        (self.allocated_count.load(Ordering::Relaxed) - free.len()) * self.capacity > CACHE_BYTES
    }

    /// Returns the memory of the free buffers to the kernel, except that of the `kept_count` that are taken next.
    pub fn release_buffers(&self, kept_count: usize) {
        let mut free = self.free.lock();
        // On a kernel with larger pages, a buffer can share its page with one that is in use.
        let is_aligned = self.capacity.is_multiple_of(rustix::param::page_size());
        for pages in free.iter_mut().rev().skip(kept_count).filter(|_| is_aligned) {
            // SAFETY: the pages are anonymous and exclusively borrowed, and reading zeros from them later is valid.
            unsafe { libc::madvise(pages.as_mut_ptr().cast(), pages.len(), libc::MADV_DONTNEED) };
        }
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
        self.free.lock().push(std::mem::take(&mut self.pages));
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
