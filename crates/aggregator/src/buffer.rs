//! Page-aligned buffers that return to a pool. The callers' budgets bound how many exist.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use shardfold_core::fold::BlockBuffer;

/// The alignment of direct I/O's addresses, offsets and lengths.
pub const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4096))]
struct Page([u8; PAGE_BYTES]);

/// Hands out the most recently returned buffer first, which is the most likely to be in cache.
#[derive(Clone)]
pub struct BufferPool {
    capacity: usize,
    free: Arc<Mutex<Vec<Box<[Page]>>>>,
}

pub struct Buffer {
    pages: Box<[Page]>,
    length: usize,
    pool: BufferPool,
}

/// A buffer that rows and disk operations share.
#[derive(Clone)]
pub struct Block(Arc<Buffer>);

impl BufferPool {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, free: Arc::default() }
    }

    /// The buffer has the content of its last use.
    pub fn take_buffer(&self, length: usize) -> Buffer {
        assert!(length <= self.capacity, "length={length} exceeds capacity={}", self.capacity);
        let reused = self.free.lock().pop();
        let pages = reused.unwrap_or_else(|| bytemuck::zeroed_slice_box(self.capacity.div_ceil(PAGE_BYTES)));
        Buffer { pages, length, pool: self.clone() }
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
        bytemuck::cast_slice(&self.pages[..self.length.div_ceil(PAGE_BYTES)])
    }

    pub fn get_pages_mut(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.pages[..self.length.div_ceil(PAGE_BYTES)])
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.pool.free.lock().push(std::mem::take(&mut self.pages));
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
