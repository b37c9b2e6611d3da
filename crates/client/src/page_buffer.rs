//! Memory for direct I/O.

use memmap2::{Advice, MmapMut};

/// The alignment of file offsets, lengths and memory that every common device accepts.
pub(crate) const PAGE_BYTES: usize = 4096;
/// The kernel pins a huge page at once, and passes it to the device as one segment.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A page-aligned buffer that grows on demand.
#[derive(Default)]
pub(crate) struct PageBuffer(Option<MmapMut>);

impl PageBuffer {
    /// Returns the first `length` bytes. Their content is kept unless `length` exceeds every earlier one.
    pub fn get_bytes_mut(&mut self, length: usize) -> &mut [u8] {
        self.0.take_if(|pages| pages.len() < length);
        &mut self.0.get_or_insert_with(|| allocate_pages(length))[..length]
    }
}

fn allocate_pages(length: usize) -> MmapMut {
    let pages = MmapMut::map_anon(length.next_power_of_two()).expect("the address space has room");
    // Only a huge page that is mostly used is worth its memory. A kernel without huge pages refuses the advice.
    let _ = pages.advise_range(Advice::HugePage, 0, (length + HUGE_PAGE_BYTES / 4) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES);
    pages
}
