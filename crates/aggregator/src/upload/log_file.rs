//! The files of the fold's log. Each is encrypted with a key that exists only in this process's memory, so whatever a crash or a
//! deletion leaves on the disk is unreadable. The fold verifies what it reads back.

use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use shardfold_core::fold::BlockBuffer;

use crate::buffer::{Block, Buffer, PAGE_BYTES};
use crate::store::{DataDirectory, WorkFile, read_pages};

/// Its functions block.
pub struct LogFile {
    file: WorkFile,
    key: EncryptingKey,
}

impl LogFile {
    pub fn new(directory: &Arc<DataDirectory>, index: u32) -> Self {
        let key = UnboundCipherKey::new(&AES_128, &rand::random::<[u8; 16]>()).and_then(EncryptingKey::ctr);
        Self { file: WorkFile::new(directory, &format!("spool-log-{index}")), key: key.expect("the key has 16 bytes") }
    }

    /// AES-CTR with the offset as the counter. An offset is written once, so no counter is used twice.
    fn apply_keystream(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let counter = EncryptionContext::Iv128(u128::from(offset).to_be_bytes().into());
        self.key.less_safe_encrypt(bytes, counter).map(drop).map_err(io::Error::other)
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
        self.file.reserve_bytes(end as u64)?;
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
        let file = LogFile::new(&Arc::new(DataDirectory::open(root.path(), "certificate").unwrap()), 0);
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
    fn write_no_plaintext_and_repeat_no_keystream() {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DataDirectory::open(root.path(), "certificate").unwrap());
        let pool = BufferPool::new(4 * PAGE_BYTES, 0);
        let fill_buffer = |length, value| {
            let mut buffer = pool.take_buffer(length);
            buffer.get_pages_mut().fill(value);
            buffer
        };
        let files = [0, 1].map(|index| LogFile::new(&directory, index));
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
