//! One connection to one holder: keeps enough requests in flight, and decodes, hashes and writes what arrives.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use shardfold_codec::{Codec, decode_block};
use shardfold_core::download::order::Priority;
use shardfold_core::download::tree::{BLOCK_BYTES, BlockHash, hash_block};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::get_length;
use shardfold_core::protocol::download::{
    BlockHeader, DownloadRequest, MAX_REQUEST_COUNT, ReadCommand, ReadReply, compute_reference_checksum,
};
use tokio::task::{JoinHandle, spawn_blocking};

use super::channel::Channel;
use super::rate::RecentBytes;
use super::scheduler::StreamId;
use super::slices::{HolderIndex, Piece};
use super::transfer::Transfer;
use crate::page_buffer::PageBuffer;
use crate::parallel::unwrap_join;

/// The blocks in flight at a rate of 0.
const MIN_WINDOW_BLOCK_COUNT: u32 = 4;
/// Covers the delays at both ends that are not in the round trip.
const PROCESSING_DELAY: Duration = Duration::from_millis(20);
/// A request is at most this many blocks, which stay in a core's cache until they are written.
const MAX_PIECE_BLOCK_COUNT: u32 = 8;
/// A write to a device is larger, because it costs a thread switch.
const MAX_BLOCKING_PIECE_BLOCK_COUNT: u32 = 32;
/// Bounds the buffers of a download with many streams.
const MAX_TOTAL_PIECE_BLOCK_COUNT: u32 = 1024;

pub(super) struct Stream {
    transfer: Arc<Transfer>,
    id: StreamId,
    holder: HolderIndex,
    priority: Priority,
    requested: VecDeque<Piece>,
    /// The requested blocks that have not arrived.
    in_flight_count: u32,
    recent_bytes: RecentBytes,
    has_received: bool,
    /// The holder has requests beyond `requested`, so the connection closes after those.
    is_truncated: bool,
    received: ReceivedBlocks,
    encoded: Vec<u8>,
    /// The reference's bytes for the oldest request, once a block needs them.
    reference: Vec<u8>,
    /// A blocking write overlaps with the receipt of the next piece.
    pending_write: Option<JoinHandle<Result<ReceivedBlocks>>>,
}

/// The first blocks of a piece.
#[derive(Default)]
pub(super) struct ReceivedBlocks {
    buffer: PageBuffer,
    length: usize,
    /// `None` is a block that could not be decoded.
    pub hashes: Vec<Option<BlockHash>>,
}

impl ReceivedBlocks {
    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        self.buffer.get_bytes_mut(self.length)
    }
}

enum StreamError {
    Network(io::Error),
    /// The holder closed the connection.
    Closed(Error),
    Fatal(Error),
}

impl From<io::Error> for StreamError {
    fn from(error: io::Error) -> Self {
        Self::Network(error)
    }
}

type StreamResult<T> = std::result::Result<T, StreamError>;

/// Reads from `holder` until it has nothing left to send, or fails. Returns only an error that ends the download.
pub(super) async fn run_stream(transfer: Arc<Transfer>, id: StreamId, holder: HolderIndex) -> Result<()> {
    let mut stream = Stream {
        priority: transfer.compute_priority(),
        transfer: transfer.clone(),
        id,
        holder,
        requested: VecDeque::new(),
        in_flight_count: 0,
        recent_bytes: RecentBytes::new(),
        has_received: false,
        is_truncated: false,
        received: ReceivedBlocks::default(),
        encoded: Vec::new(),
        reference: Vec::new(),
        pending_write: None,
    };
    let outcome = stream.read_pieces().await;
    stream.record_outcome(outcome)?;
    stream.wait_for_write().await.map(drop)
}

impl Stream {
    fn record_outcome(&self, outcome: StreamResult<()>) -> Result<()> {
        let scheduler = &mut *self.transfer.scheduler.lock();
        scheduler.remove_stream(self.id);
        let holder = &mut scheduler.holders.entries[self.holder];
        let cause = match outcome {
            Ok(()) => return Ok(()),
            Err(StreamError::Fatal(error)) => return Err(error),
            Err(StreamError::Closed(error)) if error.code == ErrorCode::Overloaded => {
                holder.record_overload();
                return Ok(());
            }
            Err(StreamError::Closed(error)) => error.to_string(),
            Err(StreamError::Network(error)) => error.to_string(),
        };
        tracing::debug!("cannot read from {}: {cause}", holder.endpoint.node);
        if !self.has_received {
            holder.record_failure(cause);
            scheduler.needs_locations = true;
        }
        Ok(())
    }

    async fn read_pieces(&mut self) -> StreamResult<()> {
        let transfer = self.transfer.clone();
        let (endpoint, stall_timeout) = {
            let holder = &transfer.scheduler.lock().holders.entries[self.holder];
            (holder.endpoint.clone(), holder.get_stall_timeout())
        };
        let request = DownloadRequest { priority: self.priority, max_rate: transfer.limiter.get_rate() };
        let mut channel = Channel::open(&transfer.client, &endpoint, request, stall_timeout).await?;
        {
            let round_trip = &mut transfer.scheduler.lock().round_trip;
            *round_trip = channel.round_trip.max(*round_trip);
        }
        let cancellation = transfer.scheduler.lock().get_cancellation(self.id);
        self.send_requests(&mut channel, 0).await?;
        while let Some(piece) = self.requested.front().cloned() {
            // A stream that is cancelled already never polls `receive_piece`.
            self.received.length = get_length(&transfer.locate_blocks(piece.slice, piece.blocks.clone()));
            self.received.hashes.clear();
            let outcome = cancellation.run_until_cancelled(self.receive_piece(&mut channel, &piece)).await;
            // An unfinished piece is kept, so that every connection advances however early it ends.
            self.finish_piece(piece).await.map_err(StreamError::Fatal)?;
            let Some(outcome) = outcome else { break };
            outcome?;
            self.send_requests(&mut channel, 0).await?;
        }
        Ok(())
    }

    /// Keeps about four round trips of blocks in flight, which lets TCP double its rate in each. A larger window
    /// would only leave more blocks with a slow holder at the end.
    async fn send_requests(&mut self, channel: &mut Channel, received_bytes: u64) -> io::Result<()> {
        let transfer = &*self.transfer;
        let recent_bytes = self.recent_bytes.add_bytes(received_bytes, 2 * (channel.round_trip + PROCESSING_DELAY));
        let window_count = MIN_WINDOW_BLOCK_COUNT + (2.0 * recent_bytes / BLOCK_BYTES as f64) as u32;
        let request_count = self.requested.len();
        {
            let mut scheduler = transfer.scheduler.lock();
            let max_count =
                if transfer.sink.is_blocking() { MAX_BLOCKING_PIECE_BLOCK_COUNT } else { MAX_PIECE_BLOCK_COUNT };
            let max_count = max_count.min(MAX_TOTAL_PIECE_BLOCK_COUNT / scheduler.count_streams() as u32);
            let piece_count = (window_count / 4).min(max_count).max(1);
            // After packet loss, a flow that was fast would need many seconds for its requests, and finish alone.
            if scheduler.slices.get_pending_block_count() == 0 && self.in_flight_count > 2 * window_count {
                while let Some(newest) =
                    self.requested.iter().skip(1).next_back().map(|piece| piece.blocks.len() as u32)
                    && self.in_flight_count > window_count
                {
                    self.requested.pop_back();
                    (self.in_flight_count, self.is_truncated) = (self.in_flight_count - newest, true);
                }
                scheduler.truncate_requests(self.id, self.requested.len());
            }
            while !self.is_truncated
                && self.in_flight_count + piece_count <= window_count
                && self.requested.len() < MAX_REQUEST_COUNT
                && let Some(piece) = scheduler.take_piece(self.id, piece_count)
            {
                channel.writer.queue_message(&ReadCommand::Read(transfer.build_request(&piece)))?;
                self.in_flight_count += piece.blocks.len() as u32;
                self.requested.push_back(piece);
            }
            scheduler.expect_block(self.id, true);
        }
        if self.requested.len() > request_count { self.send_commands(channel).await } else { Ok(()) }
    }

    async fn send_commands(&mut self, channel: &mut Channel) -> io::Result<()> {
        let priority = self.transfer.compute_priority();
        if std::mem::replace(&mut self.priority, priority) != priority {
            channel.writer.queue_message(&ReadCommand::Prioritize(priority))?;
        }
        // A write fails when the holder has closed the connection. Its last blocks and its reason are still unread.
        let _ = channel.writer.flush().await;
        Ok(())
    }

    async fn receive_piece(&mut self, channel: &mut Channel, piece: &Piece) -> StreamResult<()> {
        let transfer = self.transfer.clone();
        self.reference.clear();
        while self.received.hashes.len() < piece.blocks.len() {
            let reply = channel.read_reply().await?;
            if !matches!(reply, ReadReply::Close(_)) && !std::mem::replace(&mut self.has_received, true) {
                transfer.scheduler.lock().holders.entries[self.holder].record_answer();
            }
            match reply {
                ReadReply::Block(header) => {
                    let hash = self.receive_block(channel, piece, header).await?;
                    self.received.hashes.push(hash);
                    self.in_flight_count -= 1;
                    self.send_requests(channel, BLOCK_BYTES as u64).await?;
                }
                ReadReply::Waiting | ReadReply::Settings(_) => {
                    // Once other holders have served this reader, the wait is not for its turn.
                    if transfer.get_received_fraction() < 0.5 {
                        transfer.scheduler.lock().expect_block(self.id, true);
                    }
                    self.send_commands(channel).await?;
                }
                ReadReply::Refused(error) => {
                    transfer.scheduler.lock().record_refusal(piece.slice, self.holder, error.to_string());
                    return Ok(());
                }
                ReadReply::Close(error) => return Err(StreamError::Closed(error)),
            }
        }
        transfer.scheduler.lock().holders.clear_refusal(piece.slice, self.holder);
        Ok(())
    }

    /// Returns the hash of the piece's next block, or `None` if it must be requested again.
    async fn receive_block(
        &mut self,
        channel: &mut Channel,
        piece: &Piece,
        header: BlockHeader,
    ) -> io::Result<Option<BlockHash>> {
        let transfer = &*self.transfer;
        if transfer.limiter.get_rate().is_some() {
            transfer.scheduler.lock().expect_block(self.id, false);
            transfer.limiter.acquire(header.length.into()).await;
            transfer.scheduler.lock().expect_block(self.id, true);
        }
        let index = self.received.hashes.len();
        let part = index * BLOCK_BYTES..self.received.length.min((index + 1) * BLOCK_BYTES);
        let block = &mut self.received.get_bytes_mut()[part.clone()];
        let is_raw = header.codec == Codec::Raw;
        if is_raw && header.length as usize != block.len() {
            let message = format!("a block has {} bytes, expected {}", header.length, block.len());
            transfer.scheduler.lock().record_refusal(piece.slice, self.holder, message.clone());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.encoded.resize(if is_raw { 0 } else { header.length as usize }, 0);
        channel.read_payload(if is_raw { block } else { &mut self.encoded }).await?;
        transfer.progress.add_wire_bytes(header.length.into());
        if !is_raw {
            let has_reference = matches!(header.codec, Codec::Difference(_));
            if has_reference && self.reference.is_empty() {
                let range = transfer.locate_blocks(piece.slice, piece.blocks.clone());
                self.reference = transfer.decoding.read_reference(range, std::mem::take(&mut self.reference)).await;
            }
            let reference =
                self.reference.get(part).filter(|bytes| compute_reference_checksum(bytes) == header.reference);
            let is_decoded = decode_block(header.codec, &self.encoded, reference, block).is_ok();
            transfer.decoding.record_block(piece.slice, has_reference, is_decoded);
            if !is_decoded {
                return Ok(None);
            }
        }
        Ok(Some(hash_block(piece.blocks.start + index as u32, block, transfer.count_slice_bytes(piece.slice))))
    }

    async fn finish_piece(&mut self, piece: Piece) -> Result<()> {
        self.requested.pop_front();
        self.in_flight_count -= (piece.blocks.len() - self.received.hashes.len()) as u32;
        let is_missing =
            |block: &u32| self.received.hashes.get((block - piece.blocks.start) as usize).is_none_or(Option::is_none);
        let missing: Vec<u32> = piece.blocks.clone().filter(is_missing).collect();
        let runs = missing.chunk_by(|left, right| left + 1 == *right);
        {
            let mut scheduler = self.transfer.scheduler.lock();
            scheduler
                .finish_request(self.id, runs.map(|run| Piece { blocks: run[0]..run[0] + run.len() as u32, ..piece }));
            scheduler.expect_block(self.id, false);
        }
        if !self.transfer.sink.is_blocking() {
            return self.transfer.write_blocks(&piece, self.holder, &mut self.received);
        }
        let spare = self.wait_for_write().await?;
        let (transfer, holder, mut received) =
            (self.transfer.clone(), self.holder, std::mem::replace(&mut self.received, spare));
        self.pending_write =
            Some(spawn_blocking(move || transfer.write_blocks(&piece, holder, &mut received).map(|()| received)));
        Ok(())
    }

    /// Returns the buffer of the pending write, for reuse.
    async fn wait_for_write(&mut self) -> Result<ReceivedBlocks> {
        match self.pending_write.take() {
            Some(write) => unwrap_join(write.await),
            None => Ok(ReceivedBlocks::default()),
        }
    }
}
