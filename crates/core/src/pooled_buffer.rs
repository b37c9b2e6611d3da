//! Short-lived buffers that a thread reuses, so that they stay in its core's cache however many connections it serves.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

/// A connection uses up to three buffers at once, and some connections wait for their sockets with theirs.
const MAX_POOLED_COUNT: usize = 16;

thread_local! {
    /// The most recently used buffer is last.
    static POOL: RefCell<Vec<Vec<CacheLine>>> = const { RefCell::new(Vec::new()) };
}

/// A vector load that spans two cache lines costs as much as two.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

// SAFETY: it consists of bytes.
unsafe impl bytemuck::Zeroable for CacheLine {}
// SAFETY: it consists of bytes, and its size equals its alignment, so it has no padding.
unsafe impl bytemuck::Pod for CacheLine {}

#[derive(Default)]
pub struct PooledBuffer {
    lines: Vec<CacheLine>,
    length: usize,
}

impl PooledBuffer {
    /// Returns `length` bytes with the content of an earlier use, which the caller must overwrite.
    pub fn new(length: usize) -> Self {
        let line_count = length.div_ceil(size_of::<CacheLine>()).next_power_of_two();
        let pooled = POOL.with_borrow_mut(|pool| {
            pool.iter().rposition(|lines| lines.len() == line_count).map(|index| pool.remove(index))
        });
        Self { lines: pooled.unwrap_or_else(|| vec![CacheLine([0; _]); line_count]), length }
    }

    /// The length must be a multiple of 4.
    pub fn get_floats_mut(&mut self) -> &mut [f32] {
        bytemuck::cast_slice_mut(self)
    }
}

impl Deref for PooledBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.lines)[..self.length]
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut bytemuck::cast_slice_mut(&mut self.lines)[..self.length]
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        if self.lines.is_empty() {
            return;
        }
        // A thread that is exiting has no pool.
        let _ = POOL.try_with(|pool| {
            let mut pool = pool.borrow_mut();
            if pool.len() == MAX_POOLED_COUNT {
                pool.remove(0);
            }
            pool.push(std::mem::take(&mut self.lines));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuse_the_last_released_buffer_of_a_size_class() {
        let [first, mut second, large] = [1000, 1000, 5000].map(PooledBuffer::new);
        second.fill(7);
        drop((first, second, large));
        let [reused, older] = [900, 900].map(PooledBuffer::new);
        assert_eq!((&*reused, &*older), (&[7; 900][..], &[0; 900][..]));
    }

    #[test]
    fn keep_a_bounded_count_of_buffers() {
        drop((0..100).map(PooledBuffer::new).collect::<Vec<_>>());
        assert_eq!(POOL.with_borrow(Vec::len), MAX_POOLED_COUNT);
    }
}
