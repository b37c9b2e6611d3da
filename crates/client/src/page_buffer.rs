//! Memory for direct I/O.

use memmap2::MmapMut;
pub(crate) use shardfold_transport::pages::PAGE_BYTES;
use shardfold_transport::pages::{HUGE_PAGE_BYTES, allocate_pages};

/// A page-aligned buffer that grows on demand.
#[derive(Default)]
pub(crate) struct PageBuffer(Option<MmapMut>);

impl PageBuffer {
    /// Returns the first `length` bytes. Their content is kept unless `length` exceeds every earlier one.
    pub fn get_bytes_mut(&mut self, length: usize) -> &mut [u8] {
        self.0.take_if(|pages| pages.len() < length);
        // Only a huge page that is mostly used is worth its memory.
        let huge_byte_count = (length + HUGE_PAGE_BYTES / 4) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        &mut self.0.get_or_insert_with(|| allocate_pages(length.next_power_of_two(), huge_byte_count))[..length]
    }
}
