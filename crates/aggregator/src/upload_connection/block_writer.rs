//! Moves an uploaded block into the pool, and computes its checksum while its bytes are cached.
//!
//! A block waits for the slowest site of its row. While many wait, it has left the caches by then, so it is written past
//! them: an ordinary store would first read each line from memory. journal/receiver.md has the measurements.

use std::io;

use shardfold_core::digest::SliceChecksum;
use shardfold_core::fold::Payload;
use shardfold_core::pooled_buffer::PooledBuffer;

use super::hashing_copy::HashingCopy;
use crate::buffer::{Block, Buffer, BufferPool};

pub struct BlockWriter {
    buffer: Buffer,
    filled_count: usize,
    /// Set if the block bypasses the caches.
    copy: Option<HashingCopy>,
}

impl BlockWriter {
    pub fn new(pool: &BufferPool, length: usize) -> Self {
        let copy = HashingCopy::new(length).filter(|_| pool.exceeds_cache());
        Self { buffer: pool.take_buffer(length), filled_count: 0, copy }
    }

    /// Takes the prefix of `bytes` that the block lacks. Returns whether it is complete.
    pub fn append_bytes(&mut self, bytes: &mut &[u8]) -> bool {
        let block = self.buffer.get_bytes_mut();
        let part = bytes.split_off(..bytes.len().min(block.len() - self.filled_count)).expect("the length is clamped");
        match &mut self.copy {
            Some(copy) => copy.append_part(block, self.filled_count, part),
            None => block[self.filled_count..][..part.len()].copy_from_slice(part),
        }
        self.filled_count += part.len();
        self.filled_count == block.len()
    }

    pub fn get_bytes(&self) -> &[u8] {
        self.buffer.get_bytes()
    }

    /// `decode` writes the whole block.
    pub fn decode_block(&mut self, decode: impl FnOnce(&mut [u8]) -> io::Result<()>) -> io::Result<()> {
        let block = self.buffer.get_bytes_mut();
        let Some(copy) = &mut self.copy else { return decode(block) };
        let mut scratch = PooledBuffer::new(block.len());
        decode(&mut scratch).map(|()| copy.append_part(block, 0, &scratch))
    }

    /// The block is complete.
    pub fn into_payload(self, block_index: u32) -> Payload<Block> {
        let checksum = match self.copy {
            Some(copy) => SliceChecksum::from_block_hash(block_index, copy.finish_block(self.buffer.get_bytes())),
            None => SliceChecksum::from_block(block_index, self.buffer.get_bytes()),
        };
        Payload::Block(self.buffer.into(), checksum)
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::fold::BlockBuffer;

    use super::*;

    #[test]
    fn write_the_same_block_and_checksum_with_and_without_the_caches() {
        let (pool, mut waiting_blocks) = (BufferPool::new(128 << 10, 0), Vec::new());
        let expected = Vec::from_iter((0..100_000).map(|index| (index % 251) as u8));
        for exceeds_cache in [false, true] {
            while pool.exceeds_cache() != exceeds_cache {
                waiting_blocks.push(pool.take_buffer(0));
            }
            let [mut raw, mut decoded] = [(); 2].map(|()| BlockWriter::new(&pool, expected.len()));
            let stream = [&expected[..], b"next"].concat();
            let (mut head, mut tail) = stream.split_at(30_000);
            assert!(!raw.append_bytes(&mut head) && raw.append_bytes(&mut tail));
            assert_eq!(tail, b"next");
            decoded.decode_block(|output| io::Read::read_exact(&mut &expected[..], output)).unwrap();
            for writer in [raw, decoded] {
                let Payload::Block(block, checksum) = writer.into_payload(7) else { panic!("the payload is no block") };
                assert!(block.get_bytes() == expected && checksum == SliceChecksum::from_block(7, &expected));
            }
        }
    }
}
