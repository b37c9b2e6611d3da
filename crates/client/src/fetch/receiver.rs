//! Decodes, hashes and writes the blocks of one connection, piece by piece.

use std::io;
use std::sync::Arc;

use shardfold_codec::{Codec, decode_block};
use shardfold_core::download::tree::{BLOCK_BYTES, BlockHash, CHUNK_BLOCK_COUNT, hash_block};
use shardfold_core::error::Result;
use shardfold_core::geometry::get_length;
use shardfold_core::pooled_buffer::PooledBuffer;
use shardfold_core::protocol::download::{BlockHeader, compute_reference_checksum};
use tokio::task::{JoinHandle, spawn_blocking};

use super::slices::{HolderIndex, Piece};
use super::transfer::Transfer;
use crate::page_buffer::PageBuffer;
use crate::parallel::unwrap_join;

/// A piece is at most this many blocks, which stay in a core's cache until they are written.
const MAX_PIECE_BLOCK_COUNT: u32 = CHUNK_BLOCK_COUNT;
/// A write to a device is larger, because it costs a thread switch.
const MAX_BLOCKING_PIECE_BLOCK_COUNT: u32 = 32;

enum PieceBuffer {
    /// For a blocking sink, which may use direct I/O.
    Pages(PageBuffer),
    Pooled(PooledBuffer),
}

/// The first blocks of a piece. It owns their hashes, so no other piece can claim them.
pub(super) struct ReceivedPiece {
    pub piece: Piece,
    /// `None` is a block that could not be decoded.
    pub hashes: Vec<Option<BlockHash>>,
    buffer: PieceBuffer,
    length: usize,
}

impl ReceivedPiece {
    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        match &mut self.buffer {
            PieceBuffer::Pages(pages) => pages.get_bytes_mut(self.length),
            PieceBuffer::Pooled(bytes) => bytes,
        }
    }

    /// Returns `None` once every block has arrived.
    pub fn get_next_block(&self) -> Option<u32> {
        self.piece.blocks.clone().nth(self.hashes.len())
    }

    fn get_next_bytes_mut(&mut self) -> &mut [u8] {
        let index = self.hashes.len();
        self.get_bytes_mut().chunks_mut(BLOCK_BYTES).nth(index).expect("the piece has a next block")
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
    spare_buffer: Option<PieceBuffer>,
    encoded: PooledBuffer,
    /// A block index, and the reference from there to the end of the current piece.
    prefetched_reference: Option<(u32, PooledBuffer)>,
    /// A blocking write overlaps with the receipt of the next piece.
    pending_write: Option<JoinHandle<Result<PieceBuffer>>>,
}

impl Receiver {
    pub fn new(transfer: Arc<Transfer>) -> Self {
        let (spare_buffer, encoded, prefetched_reference, pending_write) = Default::default();
        Self { transfer, spare_buffer, encoded, prefetched_reference, pending_write }
    }

    pub fn get_max_piece_length(&self) -> u32 {
        if self.transfer.sink.is_blocking() { MAX_BLOCKING_PIECE_BLOCK_COUNT } else { MAX_PIECE_BLOCK_COUNT }
    }

    pub fn start_piece(&mut self, piece: Piece) -> ReceivedPiece {
        let length = get_length(&self.transfer.locate_blocks(piece.slice, piece.blocks.clone()));
        self.prefetched_reference = None;
        let buffer = if self.transfer.sink.is_blocking() {
            self.spare_buffer.take().unwrap_or(PieceBuffer::Pages(PageBuffer::default()))
        } else {
            PieceBuffer::Pooled(PooledBuffer::new(length))
        };
        ReceivedPiece { piece, hashes: Vec::new(), buffer, length }
    }

    /// Returns the buffer for the payload of the next block. The caller fills it, and then calls `finish_block`.
    pub fn start_block<'a>(
        &'a mut self,
        received: &'a mut ReceivedPiece,
        header: BlockHeader,
    ) -> io::Result<&'a mut [u8]> {
        let (bytes, length) = (received.get_next_bytes_mut(), header.length as usize);
        match header.codec {
            Codec::Raw if length == bytes.len() => Ok(bytes),
            codec if codec != Codec::Raw && length < bytes.len() => {
                self.encoded = PooledBuffer::new(length);
                Ok(&mut self.encoded)
            }
            _ => {
                let message = format!("a block has length={length}, expected {}", bytes.len());
                Err(io::Error::new(io::ErrorKind::InvalidData, message))
            }
        }
    }

    pub async fn finish_block(&mut self, received: &mut ReceivedPiece, header: BlockHeader) {
        let (transfer, Piece { slice, blocks, .. }) = (&*self.transfer, received.piece.clone());
        let block = blocks.start + received.hashes.len() as u32;
        let (bytes, mut is_decoded) = (received.get_next_bytes_mut(), true);
        if header.codec != Codec::Raw {
            let has_reference = matches!(header.codec, Codec::Difference(_));
            let mut reference_block = None;
            if has_reference && self.prefetched_reference.is_none() {
                reference_block = transfer.decoding.try_read_reference(transfer.locate_blocks(slice, block..block + 1));
                if reference_block.is_none() {
                    // A read from a device costs a thread switch, so it covers the rest of the piece.
                    let range = transfer.locate_blocks(slice, block..blocks.end);
                    self.prefetched_reference = Some((block, transfer.decoding.read_reference(range).await));
                }
            }
            let prefetched_block = (self.prefetched_reference.as_ref().filter(|_| has_reference))
                .and_then(|(first, bytes)| bytes.chunks(BLOCK_BYTES).nth((block - first) as usize));
            let reference = (reference_block.as_deref().or(prefetched_block))
                .filter(|reference| compute_reference_checksum(reference) == header.reference);
            is_decoded = decode_block(header.codec, &std::mem::take(&mut self.encoded), reference, bytes).is_ok();
            transfer.decoding.record_block(slice, has_reference, is_decoded);
        }
        let hash = is_decoded.then(|| hash_block(block, bytes, transfer.count_slice_bytes(slice)));
        received.hashes.push(hash);
    }

    /// Writes the blocks that have arrived. `holder` is blamed if they are wrong.
    pub async fn write_piece(&mut self, mut received: ReceivedPiece, holder: HolderIndex) -> Result<()> {
        let transfer = self.transfer.clone();
        let write_blocks = move || transfer.write_blocks(holder, &mut received).map(|()| received.buffer);
        if self.transfer.sink.is_blocking() {
            self.wait_for_write().await?;
            self.pending_write = Some(spawn_blocking(write_blocks));
        } else {
            write_blocks()?;
        }
        Ok(())
    }

    pub async fn wait_for_write(&mut self) -> Result<()> {
        if let Some(write) = self.pending_write.take() {
            self.spare_buffer = Some(unwrap_join(write.await)?);
        }
        Ok(())
    }
}
