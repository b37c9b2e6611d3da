//! Copies byte ranges, in row-major order, from and to a tensor with any strides.

use std::io;
use std::ops::Range;

/// More rows than an L1 cache has ways would evict each other when their length is a power of two.
const TILE_ROW_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct Dimension {
    size: usize,
    byte_stride: isize,
}

/// A tensor as runs of contiguous bytes. A contiguous tensor is one run.
pub struct StridedMemory {
    address: usize,
    run_bytes: usize,
    /// The dimensions that index the runs, innermost first.
    dimensions: Vec<Dimension>,
}

impl StridedMemory {
    pub fn new(address: usize, item_size: usize, shape: &[u64], byte_strides: &[isize]) -> Self {
        let mut memory = Self { address, run_bytes: item_size, dimensions: Vec::new() };
        for (&size, &byte_stride) in shape.iter().zip(byte_strides).rev().filter(|(size, _)| **size != 1) {
            if memory.dimensions.is_empty() && byte_stride == memory.run_bytes as isize {
                memory.run_bytes *= size as usize;
            } else {
                memory.dimensions.push(Dimension { size: size as usize, byte_stride });
            }
        }
        memory
    }

    pub fn add_offset(self, byte_count: usize) -> Self {
        Self { address: self.address + byte_count, ..self }
    }

    /// # Safety
    /// The tensor's elements must be allocated.
    pub unsafe fn read_bytes(&self, offset: usize, buffer: &mut [u8]) {
        let destination = buffer.as_mut_ptr();
        self.visit_runs(offset, buffer.len(), |run, index, byte_count| {
            // SAFETY: The run lies in the tensor, and `index + byte_count` in the buffer.
            unsafe { copy_bytes(run, destination.add(index), byte_count) }
        });
    }

    /// Like `read_bytes`, but the kernel copies. A page that a truncation has removed from a mapped file then gives an
    /// error, where a load would raise SIGBUS. Each run costs a system call.
    pub fn read_mapped_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.try_visit_runs(offset, buffer.len(), |address, range| {
            let iov_len = range.len();
            let destination = libc::iovec { iov_base: buffer[range].as_mut_ptr().cast(), iov_len };
            let source = libc::iovec { iov_base: std::ptr::with_exposed_provenance_mut(address), iov_len };
            // SAFETY: `destination` lies in `buffer`, and the kernel checks `source`.
            match unsafe { libc::process_vm_readv(libc::getpid(), &destination, 1, &source, 1, 0) } {
                -1 => Err(io::Error::last_os_error()),
                count if count as usize != iov_len => Err(io::ErrorKind::UnexpectedEof.into()),
                _ => Ok(()),
            }
        })
    }

    /// # Safety
    /// The tensor's elements must be allocated and writable.
    pub unsafe fn write_bytes(&self, offset: usize, bytes: &[u8]) {
        self.visit_runs(offset, bytes.len(), |run, index, byte_count| {
            // SAFETY: The run lies in the tensor, and `index + byte_count` in `bytes`.
            unsafe { copy_bytes(bytes.as_ptr().add(index), run, byte_count) }
        });
    }

    /// Calls `visit` with the address of each contiguous part of the range, and its indexes in the range, until it fails.
    pub fn try_visit_runs<E>(
        &self,
        offset: usize,
        byte_count: usize,
        mut visit: impl FnMut(usize, Range<usize>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut outcome = Ok(());
        self.visit_runs(offset, byte_count, |run, index, length| {
            if outcome.is_ok() {
                outcome = visit(run.addr(), index..index + length);
            }
        });
        outcome
    }

    /// Calls `visit` with the address, the index in the range and the length of each contiguous part of the range.
    fn visit_runs(&self, offset: usize, byte_count: usize, mut visit: impl FnMut(*mut u8, usize, usize)) {
        let run_count: usize = self.dimensions.iter().map(|dimension| dimension.size).product();
        assert!(offset + byte_count <= run_count * self.run_bytes, "offset={offset} is too near the tensor's end");
        let innermost = self.dimensions.first().copied().unwrap_or(Dimension { size: 1, byte_stride: 0 });
        let mut index = 0;
        while index < byte_count {
            let (run_index, mut skipped_bytes) = ((offset + index) / self.run_bytes, (offset + index) % self.run_bytes);
            let mut address = self.compute_run_address(run_index);
            if let [row, outer, ..] = self.dimensions[..]
                && outer.byte_stride.abs() < row.byte_stride.abs()
                && skipped_bytes == 0
                && run_index % row.size == 0
            {
                // Consecutive rows of a transposed matrix share cache lines, so whole rows go column by column.
                let row_bytes = row.size * self.run_bytes;
                let remaining_row_count = outer.size - run_index / row.size % outer.size;
                let row_count = ((byte_count - index) / row_bytes).min(remaining_row_count).min(TILE_ROW_COUNT);
                if row_count > 0 {
                    for column in 0..row.size {
                        for row_index in 0..row_count {
                            let distance = column as isize * row.byte_stride + row_index as isize * outer.byte_stride;
                            let run = std::ptr::with_exposed_provenance_mut(address.wrapping_add_signed(distance));
                            visit(run, index + row_index * row_bytes + column * self.run_bytes, self.run_bytes);
                        }
                    }
                    index += row_count * row_bytes;
                    continue;
                }
            }
            for _ in run_index % innermost.size..innermost.size {
                let length = (self.run_bytes - skipped_bytes).min(byte_count - index);
                visit(std::ptr::with_exposed_provenance_mut(address + skipped_bytes), index, length);
                index += length;
                if index == byte_count {
                    return;
                }
                (address, skipped_bytes) = (address.wrapping_add_signed(innermost.byte_stride), 0);
            }
        }
    }

    fn compute_run_address(&self, mut run_index: usize) -> usize {
        self.dimensions.iter().fold(self.address, |address, dimension| {
            let position = run_index % dimension.size;
            run_index /= dimension.size;
            address.wrapping_add_signed(position as isize * dimension.byte_stride)
        })
    }
}

/// Copies one element of a transposed tensor with a single move instead of a call to `memcpy`.
#[inline(always)]
unsafe fn copy_bytes(source: *const u8, destination: *mut u8, byte_count: usize) {
    // SAFETY: The caller passes valid and disjoint ranges.
    unsafe {
        match byte_count {
            2 => destination.cast::<u16>().write_unaligned(source.cast::<u16>().read_unaligned()),
            4 => destination.cast::<u32>().write_unaligned(source.cast::<u32>().read_unaligned()),
            _ => std::ptr::copy_nonoverlapping(source, destination, byte_count),
        }
    }
}
