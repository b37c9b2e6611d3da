//! Page-aligned memory, in which payloads pass between sockets and direct I/O.

use memmap2::{Advice, MmapMut};

/// The alignment of file offsets, lengths and memory that every common device accepts.
pub const PAGE_BYTES: usize = 4096;
/// Huge pages save TLB misses, and give the disk a few long segments instead of one for each page.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Maps `byte_count` zeroed bytes, and requests huge pages for the first `huge_byte_count` of them.
pub fn allocate_pages(byte_count: usize, huge_byte_count: usize) -> MmapMut {
    let pages = MmapMut::map_anon(byte_count).expect("the address space is not exhausted");
    if huge_byte_count > 0 {
        // A kernel without huge pages refuses the advice.
        let _ = pages.advise_range(Advice::HugePage, 0, huge_byte_count);
    }
    pages
}
