//! The files of the fold's log. Each is encrypted with a key that exists only in this process's memory, so whatever a crash or a
//! deletion leaves on the disk is unreadable. The fold verifies what it reads back.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use shardfold_core::fold::BlockBuffer;
use shardfold_transport::GcmKey;

use crate::buffer::{Block, Buffer, PAGE_BYTES};
use crate::store::{DataDirectory, WorkFile, read_pages};

/// One round's files. A discarded file becomes a *spare*, whose blocks a later file overwrites. That is faster than
/// allocating and freeing them, and the file system runs such writes concurrently.
#[derive(Default)]
pub struct LogFiles {
    files: HashMap<u32, Arc<LogFile>>,
    spare_files: Vec<Arc<WorkFile>>,
    /// What all `LogFile`s have written, the discarded ones included until their last operation ends.
    written_bytes: Arc<AtomicU64>,
}

/// Its functions block.
pub struct LogFile {
    file: Arc<WorkFile>,
    key: GcmKey,
    /// The size that `file` had as a spare.
    reused_bytes: u64,
    written_bytes: AtomicU64,
    total_written_bytes: Arc<AtomicU64>,
}

impl LogFiles {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.spare_files.is_empty()
    }

    pub fn find_file(&self, index: u32) -> Option<Arc<LogFile>> {
        self.files.get(&index).cloned()
    }

    /// Creates the file at its first use, with a new key.
    pub fn open_file(&mut self, directory: &Arc<DataDirectory>, index: u32) -> Arc<LogFile> {
        let create_file = || {
            let file = self.spare_files.pop().unwrap_or_else(|| WorkFile::new(directory, "spool-log").into());
            Arc::new(LogFile {
                key: GcmKey::new(&rand::random::<[u8; 16]>()),
                reused_bytes: file.get_used_bytes(),
                written_bytes: AtomicU64::new(0),
                total_written_bytes: self.written_bytes.clone(),
                file,
            })
        };
        self.files.entry(index).or_insert_with(create_file).clone()
    }

    /// A file with a running operation is deleted after it, because a late write would damage its next use.
    pub fn discard_file(&mut self, index: u32) {
        let unused = self.files.remove(&index).and_then(Arc::into_inner);
        self.spare_files.extend(unused.map(|unused| unused.file.clone()));
    }

    /// Deletes spares until `free_bytes` of the directory's `capacity_bytes` are free. Returns `Load::log_capacity_bytes`.
    pub fn fit_capacity(&mut self, directory: &DataDirectory, capacity_bytes: u64, free_bytes: u64) -> u64 {
        let max_bytes = capacity_bytes.saturating_sub(free_bytes);
        while directory.get_charged_bytes() > max_bytes && self.spare_files.pop().is_some() {}
        let other_bytes = directory.get_charged_bytes().saturating_sub(self.written_bytes.load(Ordering::Relaxed));
        capacity_bytes.saturating_sub(other_bytes)
    }
}

impl Drop for LogFile {
    fn drop(&mut self) {
        self.total_written_bytes.fetch_sub(*self.written_bytes.get_mut(), Ordering::Relaxed);
    }
}

impl LogFile {
    /// The nonce is the buffer's offset. An offset is written once with each key, so no nonce is used twice.
    fn apply_keystream(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let nonce = *u128::from(offset).to_le_bytes().first_chunk().expect("a nonce has 12 bytes");
        self.key.apply_keystream(nonce, bytes).map_err(io::Error::other)
    }

    /// `buffers` have their offsets from `offset`, and fit in `staging`.
    pub fn write_extent(&self, offset: u64, buffers: Vec<(usize, Block)>, staging: &mut Buffer) -> io::Result<()> {
        let mut end = 0;
        for (start, buffer) in buffers {
            // A gap would otherwise hold the plaintext of an earlier use.
            staging.get_pages_mut()[end..start].fill(0);
            let bytes = buffer.get_bytes();
            end = start + bytes.len().next_multiple_of(PAGE_BYTES);
            let pages = &mut staging.get_pages_mut()[start..end];
            pages[..bytes.len()].copy_from_slice(bytes);
            self.apply_keystream(offset + start as u64, pages)?;
        }
        self.total_written_bytes.fetch_add(end as u64, Ordering::Relaxed);
        let written_bytes = self.written_bytes.fetch_add(end as u64, Ordering::Relaxed) + end as u64;
        self.file.reserve_bytes(written_bytes.saturating_sub(self.reused_bytes).min(end as u64))?;
        self.file.open()?.write_all_at(&staging.get_pages()[..end], offset)
    }

    /// Each of `pages` is one buffer of an extent.
    pub fn read_pages(&self, pages: &mut [IoSliceMut], mut offset: u64) -> io::Result<()> {
        read_pages(&self.file.open()?, pages, offset)?;
        for pages in pages {
            self.apply_keystream(offset, pages)?;
            offset += pages.len() as u64;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buffer::BufferPool;

    #[test]
    fn read_more_adjacent_entries_than_one_system_call_takes() {
        let root = tempfile::tempdir().unwrap();
        let file =
            LogFiles::default().open_file(&Arc::new(DataDirectory::open(root.path(), "certificate").unwrap()), 0);
        let (pool, entry_count) = (BufferPool::new(PAGE_BYTES, 0), libc::UIO_MAXIOV as usize + 1);
        let mut staging = pool.take_buffer(PAGE_BYTES);
        for index in 0..entry_count {
            let mut entry = pool.take_buffer(size_of::<usize>());
            entry.get_bytes_mut().copy_from_slice(&index.to_le_bytes());
            file.write_extent((index * PAGE_BYTES) as u64, vec![(0, entry.into())], &mut staging).unwrap();
        }
        let mut entries = Vec::from_iter((0..entry_count).map(|_| pool.take_buffer(size_of::<usize>())));
        let mut pages = Vec::from_iter(entries.iter_mut().map(|entry| IoSliceMut::new(entry.get_pages_mut())));
        file.read_pages(&mut pages, 0).unwrap();
        assert!(entries.iter().enumerate().all(|(index, entry)| entry.get_bytes() == index.to_le_bytes()));
    }

    #[test]
    fn reuse_a_discarded_file_with_a_new_key_until_its_space_is_needed() {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DataDirectory::open(root.path(), "certificate").unwrap());
        let (pool, page_bytes, mut files) = (BufferPool::new(PAGE_BYTES, 0), PAGE_BYTES as u64, LogFiles::default());
        let write_pages = |file: &LogFile, page_count: u64| {
            for offset in (0..page_count).map(|index| index * page_bytes) {
                let mut entry = pool.take_buffer(PAGE_BYTES);
                entry.get_bytes_mut().fill(7);
                file.write_extent(offset, vec![(0, entry.into())], &mut pool.take_buffer(PAGE_BYTES)).unwrap();
            }
            (file.file.get_path().to_owned(), std::fs::read(file.file.get_path()).unwrap())
        };
        let (first_path, first_bytes) = write_pages(&files.open_file(&directory, 0), 2);
        files.discard_file(0);
        let (second_path, second_bytes) = write_pages(&files.open_file(&directory, 1), 3);
        assert!(first_path == second_path && first_bytes[..16] != second_bytes[..16]);
        assert_eq!(directory.get_charged_bytes(), 3 * page_bytes);
        assert_eq!(files.fit_capacity(&directory, 10 * page_bytes, 0), 10 * page_bytes);

        let running = files.open_file(&directory, 1);
        files.discard_file(1);
        assert_ne!(write_pages(&files.open_file(&directory, 2), 1).0, second_path);
        drop(running);
        files.discard_file(2);
        assert_eq!(files.fit_capacity(&directory, 10 * page_bytes, 9 * page_bytes), 9 * page_bytes);
        assert_eq!(files.fit_capacity(&directory, 10 * page_bytes, 10 * page_bytes), 10 * page_bytes);
        assert!(files.is_empty() && directory.get_charged_bytes() == 0);
    }

    #[test]
    fn write_no_plaintext_and_repeat_no_keystream() {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DataDirectory::open(root.path(), "certificate").unwrap());
        let pool = BufferPool::new(4 * PAGE_BYTES, 0);
        let fill_buffer = |length, value| {
            let mut buffer = pool.take_buffer(length);
            buffer.get_pages_mut().fill(value);
            buffer
        };
        let files = [0, 1].map(|index| LogFiles::default().open_file(&directory, index));
        for (file, offset) in files.iter().flat_map(|file| [(file, 0), (file, 3 * PAGE_BYTES as u64)]) {
            let buffers = [0, 2 * PAGE_BYTES].map(|start| (start, fill_buffer(100, 7).into()));
            file.write_extent(offset, buffers.into(), &mut fill_buffer(4 * PAGE_BYTES, 7)).unwrap();
            let mut buffer = fill_buffer(100, 0);
            file.read_pages(&mut [IoSliceMut::new(buffer.get_pages_mut())], offset + 2 * PAGE_BYTES as u64).unwrap();
            assert_eq!(buffer.get_bytes(), [7; 100]);
        }

        let entries = std::fs::read_dir(root.path().join("work")).unwrap();
        let stored: Vec<u8> = entries.flat_map(|entry| std::fs::read(entry.unwrap().path()).unwrap()).collect();
        let chunks: std::collections::HashSet<&[u8]> = stored.chunks(16).filter(|chunk| *chunk != [0; 16]).collect();
        assert!(chunks.len() == 8 * PAGE_BYTES / 16 && !chunks.contains(&[7; 16][..]));
    }
}
