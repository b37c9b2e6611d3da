//! Decodes, hashes and writes the blocks of one connection, piece by piece.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use shardfold_codec::{Codec, decode_block};
use shardfold_core::download::tree::{BLOCK_BYTES, BlockHash, hash_block};
use shardfold_core::error::Result;
use shardfold_core::geometry::get_length;
use shardfold_core::pooled_buffer::PooledBuffer;
use shardfold_core::protocol::download::{BlockHeader, compute_reference_checksum};
use tokio::task::{JoinHandle, spawn_blocking};

use super::slices::{HolderIndex, Piece};
use super::transfer::Transfer;
use crate::page_buffer::PageBuffer;
use crate::parallel::unwrap_join;

/// The first blocks of a piece. It owns their hashes, so no other piece can claim them.
pub(super) struct ReceivedPiece {
    pub piece: Piece,
    /// `None` is a block that could not be decoded.
    pub hashes: Vec<Option<BlockHash>>,
    /// It is blamed if the blocks are wrong.
    holder: HolderIndex,
    /// The whole piece, for a blocking sink. Any other sink gets each block while that is in the core's cache.
    pages: Option<PageBuffer>,
    length: usize,
    /// The first error of those writes.
    write_result: Result<()>,
}

impl ReceivedPiece {
    /// Returns `None` once every block has arrived.
    pub fn get_next_block(&self) -> Option<u32> {
        self.piece.blocks.clone().nth(self.hashes.len())
    }

    fn locate_next_block(&self) -> Range<usize> {
        let start = self.hashes.len() * BLOCK_BYTES;
        start..self.length.min(start + BLOCK_BYTES)
    }

    fn get_next_pages_mut(&mut self) -> Option<&mut [u8]> {
        let range = self.locate_next_block();
        self.pages.as_mut().map(|pages| &mut pages.get_bytes_mut(self.length)[range])
    }

    /// Returns the parts of the piece that must be requested again.
    pub fn list_missing_pieces(&self) -> Vec<Piece> {
        let blocks = &self.piece.blocks;
        let is_missing = |block: &u32| self.hashes.get((block - blocks.start) as usize).is_none_or(Option::is_none);
        let missing: Vec<u32> = blocks.clone().filter(is_missing).collect();
        let runs = missing.chunk_by(|left, right| left + 1 == *right);
        runs.map(|run| Piece { blocks: run[0]..run[0] + run.len() as u32, ..self.piece }).collect()
    }
}

pub(super) struct Receiver {
    transfer: Arc<Transfer>,
    /// The buffer of the last finished blocking write.
    spare_pages: Option<PageBuffer>,
    /// The current block's payload, unless that is read straight into the piece's pages.
    payload: PooledBuffer,
    /// A block index, and the reference from there to the end of the current piece.
    prefetched_reference: Option<(u32, PooledBuffer)>,
    /// A blocking write overlaps with the receipt of the next piece.
    pending_write: Option<JoinHandle<Result<PageBuffer>>>,
}

impl Receiver {
    pub fn new(transfer: Arc<Transfer>) -> Self {
        let (spare_pages, payload, prefetched_reference, pending_write) = Default::default();
        Self { transfer, spare_pages, payload, prefetched_reference, pending_write }
    }

    pub fn start_piece(&mut self, piece: Piece, holder: HolderIndex) -> ReceivedPiece {
        let length = get_length(&self.transfer.locate_blocks(piece.slice, piece.blocks.clone()));
        self.prefetched_reference = None;
        let pages = self.transfer.sink.is_blocking().then(|| self.spare_pages.take().unwrap_or_default());
        ReceivedPiece { piece, hashes: Vec::new(), holder, pages, length, write_result: Ok(()) }
    }

    /// Returns the buffer for the payload of the next block. The caller fills it, and then calls `finish_block`.
    pub fn start_block<'a>(
        &'a mut self,
        received: &'a mut ReceivedPiece,
        header: BlockHeader,
    ) -> io::Result<&'a mut [u8]> {
        let (block_bytes, length) = (received.locate_next_block().len(), header.length as usize);
        let is_raw = header.codec == Codec::Raw;
        if length > block_bytes || is_raw != (length == block_bytes) {
            let message = format!("a block has length={length}, expected {block_bytes}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        if is_raw && let Some(bytes) = received.get_next_pages_mut() {
            return Ok(bytes);
        }
        self.payload = PooledBuffer::new(length);
        Ok(&mut self.payload)
    }

    pub async fn finish_block(&mut self, received: &mut ReceivedPiece, header: BlockHeader) {
        let (transfer, Piece { slice, blocks, attempt }) = (&*self.transfer, received.piece.clone());
        let block = blocks.start + received.hashes.len() as u32;
        let (has_reference, mut reference_block) = (matches!(header.codec, Codec::Difference(_)), None);
        if has_reference && self.prefetched_reference.is_none() {
            reference_block = transfer.decoding.try_read_reference(transfer.locate_blocks(slice, block..block + 1));
            if reference_block.is_none() {
                // A read from a device costs a thread switch, so it covers the rest of the piece.
                let range = transfer.locate_blocks(slice, block..blocks.end);
                self.prefetched_reference = Some((block, transfer.decoding.read_reference(range).await));
            }
        }
        let (mut buffer, mut encoded) = (std::mem::take(&mut self.payload), None);
        if header.codec != Codec::Raw {
            let output_bytes = if received.pages.is_some() { 0 } else { received.locate_next_block().len() };
            encoded = Some(std::mem::replace(&mut buffer, PooledBuffer::new(output_bytes)));
        }
        let bytes = received.get_next_pages_mut().unwrap_or(&mut buffer);
        let is_decoded = encoded.is_none_or(|encoded| {
            let prefetched_block = (self.prefetched_reference.as_ref().filter(|_| has_reference))
                .and_then(|(first, bytes)| bytes.chunks(BLOCK_BYTES).nth((block - first) as usize));
            let reference = (reference_block.as_deref().or(prefetched_block))
                .filter(|reference| compute_reference_checksum(reference) == header.reference);
            let is_decoded = decode_block(header.codec, &encoded, reference, bytes).is_ok();
            transfer.decoding.record_block(slice, has_reference, is_decoded);
            is_decoded
        });
        let hash = is_decoded.then(|| hash_block(block, bytes, transfer.count_slice_bytes(slice)));
        received.hashes.push(hash);
        if received.pages.is_none() && received.write_result.is_ok() {
            let piece = Piece { slice, blocks: block..block + 1, attempt };
            received.write_result = transfer.write_blocks(received.holder, &piece, &[hash], &buffer);
        }
    }

    /// Writes the blocks that have arrived, or reports how their writes ended.
    pub async fn write_piece(&mut self, received: ReceivedPiece) -> Result<()> {
        let ReceivedPiece { piece, hashes, holder, pages, length, write_result } = received;
        let (Some(mut pages), transfer) = (pages, self.transfer.clone()) else { return write_result };
        self.wait_for_write().await?;
        let write_blocks =
            move || transfer.write_blocks(holder, &piece, &hashes, pages.get_bytes_mut(length)).map(|()| pages);
        self.pending_write = Some(spawn_blocking(write_blocks));
        Ok(())
    }

    pub async fn wait_for_write(&mut self) -> Result<()> {
        if let Some(write) = self.pending_write.take() {
            self.spare_pages = Some(unwrap_join(write.await)?);
        }
        Ok(())
    }
}
