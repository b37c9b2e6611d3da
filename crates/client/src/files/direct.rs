//! An output file with direct I/O at any offset and length.
//!
//! A result must be synced anyway, and the page cache only adds CPU time and evicts the site's training data. See
//! journal/client-file-io.md.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags};
use rustix::io::Errno;

use crate::page_buffer::{PAGE_BYTES, PageBuffer};

const PAGE_LOCK_COUNT: usize = 1021;

thread_local! {
    static BOUNCE_BUFFER: RefCell<PageBuffer> = RefCell::default();
}

pub(super) struct DirectFile {
    file: File,
    byte_count: u64,
    /// Two concurrent writes can share only a first or last page, which each reads, changes and writes under its lock.
    page_locks: Vec<Mutex<()>>,
}

impl DirectFile {
    /// Opens or creates the file and reserves `byte_count` bytes, so that a full disk fails before the download.
    pub fn open(path: &Path, byte_count: u64) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let padded_bytes = byte_count.max(1).next_multiple_of(PAGE_BYTES as u64);
        file.set_len(padded_bytes)?;
        // Both are optional features of a file system, and the same reads and writes work without them.
        for result in [
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, padded_bytes),
            rustix::fs::fcntl_setfl(&file, OFlags::DIRECT),
        ] {
            if !matches!(result, Err(Errno::OPNOTSUPP | Errno::INVAL)) {
                result?;
            }
        }
        Ok(Self { file, byte_count, page_locks: (0..PAGE_LOCK_COUNT).map(|_| Mutex::new(())).collect() })
    }

    /// Writes the concatenation of `parts` at `offset`. Concurrent calls must have disjoint ranges.
    /// One part of whole pages, in the file and in memory, needs neither a copy nor a read.
    pub fn write_parts(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        if let [part] = parts
            && (part.as_ptr().addr() | part.len() | offset as usize).is_multiple_of(PAGE_BYTES)
        {
            return self.file.write_all_at(part, offset);
        }
        let byte_count = parts.iter().map(|part| part.len()).sum();
        with_pages(offset, byte_count, |page_offset, pages, mut index| {
            let edges = [(0, index > 0), (pages.len() - PAGE_BYTES, index + byte_count < pages.len())];
            let mut partial_pages: Vec<_> = edges.iter().filter(|edge| edge.1).map(|edge| edge.0).collect();
            partial_pages.dedup();
            let get_lock_index = |start: &usize| (page_offset as usize + start) / PAGE_BYTES % PAGE_LOCK_COUNT;
            let lock_indexes: std::collections::BTreeSet<_> = partial_pages.iter().map(get_lock_index).collect();
            let _guards: Vec<_> = lock_indexes.into_iter().map(|index| self.page_locks[index].lock()).collect();
            for start in partial_pages {
                self.file.read_exact_at(&mut pages[start..start + PAGE_BYTES], page_offset + start as u64)?;
            }
            for part in parts {
                pages[index..index + part.len()].copy_from_slice(part);
                index += part.len();
            }
            self.file.write_all_at(pages, page_offset)
        })
    }

    /// Fills `parts` with consecutive bytes from `offset` on.
    pub fn read_parts(&self, offset: u64, parts: &mut [&mut [u8]]) -> io::Result<()> {
        with_pages(offset, parts.iter().map(|part| part.len()).sum(), |page_offset, pages, mut index| {
            self.file.read_exact_at(pages, page_offset)?;
            for part in parts {
                part.copy_from_slice(&pages[index..index + part.len()]);
                index += part.len();
            }
            Ok(())
        })
    }

    /// Removes the padding of the last page, and syncs.
    pub fn finish(&self) -> io::Result<()> {
        self.file.set_len(self.byte_count)?;
        self.file.sync_all()
    }
}

/// Calls `transfer` with the file offset of the pages that cover a range, an aligned buffer of their size, and the
/// range's index in that buffer. An empty range needs no call.
fn with_pages(
    offset: u64,
    byte_count: usize,
    transfer: impl FnOnce(u64, &mut [u8], usize) -> io::Result<()>,
) -> io::Result<()> {
    if byte_count == 0 {
        return Ok(());
    }
    let index = (offset % PAGE_BYTES as u64) as usize;
    let length = (index + byte_count).next_multiple_of(PAGE_BYTES);
    BOUNCE_BUFFER.with_borrow_mut(|buffer| transfer(offset - index as u64, buffer.get_bytes_mut(length), index))
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn write_whole_pages_beside_partial_ones() {
        let mut buffer = PageBuffer::default();
        let expected = buffer.get_bytes_mut(5 * PAGE_BYTES + 9);
        rand::rngs::StdRng::seed_from_u64(1).fill(expected);
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        let file = DirectFile::open(&path, expected.len() as u64).unwrap();
        let bounds = [0, 7, PAGE_BYTES, 3 * PAGE_BYTES, 4 * PAGE_BYTES + 1, expected.len()];
        for range in bounds.windows(2).rev() {
            file.write_parts(range[0] as u64, &[&expected[range[0]..range[1]]]).unwrap();
        }
        file.finish().unwrap();
        assert!(std::fs::read(path).unwrap() == expected);
    }

    #[test]
    fn keep_bytes_of_concurrent_writes_that_share_pages() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let expected: Vec<u8> = (0..400_001).map(|_| random.random()).collect();
        let mut ranges = Vec::new();
        while let start = ranges.last().map_or(0, |range: &std::ops::Range<usize>| range.end)
            && start < expected.len()
        {
            let max_length = 1 << random.random_range(1..15);
            ranges.push(start..expected.len().min(start + random.random_range(0..max_length)));
        }
        ranges.shuffle(&mut random);
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        let file = DirectFile::open(&path, expected.len() as u64).unwrap();
        std::thread::scope(|scope| {
            for ranges in ranges.chunks(ranges.len() / 8) {
                scope.spawn(|| {
                    for range in ranges.iter() {
                        let (head, tail) = expected[range.clone()].split_at(range.len() / 3);
                        file.write_parts(range.start as u64, &[head, tail]).unwrap();
                    }
                });
            }
        });
        let mut read_back = vec![0; 9000];
        file.read_parts(4000, &mut [&mut read_back]).unwrap();
        assert!(read_back == expected[4000..13_000]);
        file.finish().unwrap();
        assert!(std::fs::read(path).unwrap() == expected);
    }
}
