//! The spool's files. Each is encrypted with a key that exists only in this process's memory, so whatever a crash or a
//! deletion leaves on the disk is unreadable. The fold verifies what it reads back.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use shardfold_core::fold::{BlockBuffer, RowAddress, SUMMARY_TAG_BYTES, SpoolFile};
use shardfold_core::geometry::Geometry;

use crate::buffer::{Block, Buffer, BufferPool, PAGE_BYTES};
use crate::store::{DataDirectory, WorkFile};

/// A sparse file with a fixed position for each block of the vector. Its functions block.
pub struct EncryptedFile {
    file: WorkFile,
    key: [u8; 32],
    blocks_per_slice: u64,
    entry_bytes: u64,
}

impl EncryptedFile {
    pub fn new(directory: &Arc<DataDirectory>, geometry: &Geometry, file: SpoolFile) -> Self {
        let block_bytes = geometry.get_max_block_bytes();
        let (label, entry_bytes) = match file {
            SpoolFile::Inputs(site) => (format!("spool-site-{site}"), block_bytes),
            SpoolFile::Summaries(segment) => {
                (format!("spool-site-{}-summaries", segment.first_site), block_bytes * 5 / 4 + SUMMARY_TAG_BYTES)
            }
        };
        Self {
            file: WorkFile::new(directory, &label),
            key: rand::random(),
            blocks_per_slice: geometry.get_max_block_count().into(),
            entry_bytes: entry_bytes.next_multiple_of(PAGE_BYTES) as u64,
        }
    }

    fn get_offset(&self, row: RowAddress) -> u64 {
        (u64::from(row.slice.0) * self.blocks_per_slice + u64::from(row.block)) * self.entry_bytes
    }

    /// AES-CTR with the offset as the counter. An entry is written once, so no counter is used twice.
    fn apply_keystream(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let key = UnboundCipherKey::new(&AES_256, &self.key).and_then(EncryptingKey::ctr).map_err(io::Error::other)?;
        let counter = EncryptionContext::Iv128(u128::from(offset).to_be_bytes().into());
        key.less_safe_encrypt(bytes, counter).map(drop).map_err(io::Error::other)
    }

    pub fn write_entry(&self, row: RowAddress, buffers: Vec<Block>, staging_pool: &BufferPool) -> io::Result<()> {
        let mut staging = staging_pool.take_buffer(buffers.iter().map(|buffer| buffer.get_bytes().len()).sum());
        let mut unfilled = staging.get_bytes_mut();
        buffers.into_iter().try_for_each(|buffer| io::Write::write_all(&mut unfilled, buffer.get_bytes()))?;
        self.apply_keystream(self.get_offset(row), staging.get_pages_mut())?;
        self.file.reserve_bytes(staging.get_pages().len() as u64)?;
        self.file.open()?.write_all_at(staging.get_pages(), self.get_offset(row))
    }

    pub fn read_entry(&self, row: RowAddress, buffers: &mut [Buffer], staging_pool: &BufferPool) -> io::Result<()> {
        let mut staging = staging_pool.take_buffer(buffers.iter().map(|buffer| buffer.get_bytes().len()).sum());
        self.file.open()?.read_exact_at(staging.get_pages_mut(), self.get_offset(row))?;
        self.apply_keystream(self.get_offset(row), staging.get_bytes_mut())?;
        let mut unread = staging.get_bytes();
        buffers.iter_mut().try_for_each(|buffer| io::Read::read_exact(&mut unread, buffer.get_bytes_mut()))
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::geometry::{RoundKind, VectorSpec};
    use shardfold_core::ids::{SiteId, SliceIndex};
    use shardfold_core::layout::{LaneType, Segment};

    use super::*;

    #[test]
    fn write_no_plaintext_and_repeat_no_keystream() {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DataDirectory::open(root.path(), "certificate").unwrap());
        let (layout_id, segments) = (Default::default(), vec![Segment { lane_type: LaneType::F32, lane_count: 2048 }]);
        let vector = VectorSpec { layout_id, segments, slice_count: 1, block_lane_count: 1024, is_output_f32: false };
        let (geometry, pool) = (Geometry::new(&vector, RoundKind::Average), BufferPool::new(PAGE_BYTES, 0));
        let files = [(); 2].map(|()| EncryptedFile::new(&directory, &geometry, SpoolFile::Inputs(SiteId(1))));
        for (file, block) in files.iter().flat_map(|file| [(file, 0), (file, 1)]) {
            let (row, mut buffer) = (RowAddress { slice: SliceIndex(0), block }, pool.take_buffer(PAGE_BYTES));
            buffer.get_bytes_mut().fill(7);
            let mut buffers = [pool.take_buffer(PAGE_BYTES)];
            buffers[0].get_bytes_mut().fill(0);
            file.write_entry(row, vec![buffer.into()], &pool).unwrap();
            file.read_entry(row, &mut buffers, &pool).unwrap();
            assert_eq!(buffers[0].get_bytes(), [7; PAGE_BYTES]);
        }

        let entries = std::fs::read_dir(root.path().join("work")).unwrap();
        let stored: Vec<u8> = entries.flat_map(|entry| std::fs::read(entry.unwrap().path()).unwrap()).collect();
        let chunks: std::collections::HashSet<&[u8]> = stored.chunks(16).collect();
        assert!(chunks.len() == 4 * PAGE_BYTES / 16 && !chunks.contains(&[7; 16][..]));
    }
}
