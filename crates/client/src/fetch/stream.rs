//! One connection to one holder: keeps enough requests in flight, and passes what arrives to a `Receiver`.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use shardfold_core::download::order::Priority;
use shardfold_core::download::tree::{BLOCK_BYTES, MAX_RUN_BLOCK_COUNT};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::download::{BlockHeader, DownloadRequest, MAX_REQUEST_COUNT, ReadCommand, ReadReply};
use shardfold_transport::get_retry_delay;

use super::channel::Channel;
use super::rate::RecentBytes;
use super::receiver::{ReceivedPiece, Receiver};
use super::scheduler::StreamId;
use super::slices::{HolderIndex, Piece};
use super::transfer::Transfer;

/// The blocks in flight at a rate of 0.
const MIN_WINDOW_BLOCK_COUNT: u32 = 4;
/// Covers the delays at both ends that are not in the round trip. It also makes a request a whole run from 20 MB/s.
const PROCESSING_DELAY: Duration = Duration::from_millis(100);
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
    receiver: Receiver,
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
        receiver: Receiver::new(transfer),
    };
    let outcome = stream.read_pieces().await;
    stream.record_outcome(outcome)?;
    stream.receiver.wait_for_write().await
}

impl Stream {
    fn record_outcome(&self, outcome: StreamResult<()>) -> Result<()> {
        let scheduler = &mut *self.transfer.scheduler.lock();
        scheduler.remove_stream(self.id);
        let holder = &mut scheduler.holders.entries[self.holder];
        let (cause, kind) = match outcome {
            Ok(()) => return Ok(()),
            Err(StreamError::Fatal(error)) => return Err(error),
            Err(StreamError::Closed(error)) if error.code == ErrorCode::Overloaded => {
                holder.record_overload(Duration::ZERO);
                return Ok(());
            }
            Err(StreamError::Network(error)) if let Some(retry_delay) = get_retry_delay(&error) => {
                holder.record_overload(retry_delay);
                return Ok(());
            }
            Err(StreamError::Closed(error)) => (error.to_string(), io::ErrorKind::Other),
            Err(StreamError::Network(error)) => (error.to_string(), error.kind()),
        };
        tracing::debug!("cannot read from {}: {cause}", holder.endpoint.node);
        if !self.has_received {
            holder.record_failure(cause, kind);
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
        let request = DownloadRequest { priority: self.priority };
        let cancellation = transfer.scheduler.lock().get_cancellation(self.id);
        let opening = Channel::open(transfer.client.create_dialer(), &endpoint, request, stall_timeout);
        let Some(mut channel) = cancellation.run_until_cancelled(opening).await.transpose()? else { return Ok(()) };
        {
            let round_trip = &mut transfer.scheduler.lock().round_trip;
            *round_trip = channel.round_trip.max(*round_trip);
        }
        self.send_requests(&mut channel, 0).await?;
        while let Some(piece) = self.requested.front().cloned() {
            let (slice, mut received) = (piece.slice, self.receiver.start_piece(piece, self.holder));
            let outcome = cancellation.run_until_cancelled(self.receive_piece(&mut channel, &mut received)).await;
            if matches!(&outcome, Some(Err(StreamError::Network(error))) if error.kind() == io::ErrorKind::InvalidData)
                && channel.is_reading_object()
            {
                transfer.record_damaged_object(slice, endpoint.clone());
            }
            // An unfinished piece is kept, so that every connection advances however early it ends.
            self.finish_piece(received).await.map_err(StreamError::Fatal)?;
            let Some(outcome) = outcome else { break };
            outcome?;
            #[cfg(feature = "failpoints")]
            fail::eval("fetch-cancel-between-pieces", |_| cancellation.cancel());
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
            let max_count = MAX_RUN_BLOCK_COUNT.min(MAX_TOTAL_PIECE_BLOCK_COUNT / scheduler.count_streams() as u32);
            let piece_count = 1 << (window_count / 4).min(max_count).max(1).ilog2();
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

    async fn receive_piece(&mut self, channel: &mut Channel, received: &mut ReceivedPiece) -> StreamResult<()> {
        let (transfer, slice) = (self.transfer.clone(), received.piece.slice);
        while let Some(block) = received.get_next_block() {
            let reply = channel.read_reply(block).await?;
            if !matches!(reply, ReadReply::Close(_)) && !std::mem::replace(&mut self.has_received, true) {
                transfer.scheduler.lock().holders.entries[self.holder].record_answer();
            }
            match reply {
                ReadReply::Block(header) => {
                    self.receive_block(channel, received, block, header).await?;
                    self.in_flight_count -= 1;
                    self.send_requests(channel, BLOCK_BYTES as u64).await?;
                }
                ReadReply::Waiting | ReadReply::Settings(_) | ReadReply::Object { .. } => {
                    // Once other holders have served this reader, the wait is not for its turn.
                    if transfer.get_received_fraction() < 0.5 {
                        transfer.scheduler.lock().expect_block(self.id, true);
                    }
                    self.send_commands(channel).await?;
                }
                ReadReply::Refused(error) => {
                    transfer.scheduler.lock().record_refusal(slice, self.holder, error.to_string());
                    return Ok(());
                }
                ReadReply::Close(error) => return Err(StreamError::Closed(error)),
            }
        }
        transfer.scheduler.lock().holders.clear_refusal(slice, self.holder);
        Ok(())
    }

    async fn receive_block(
        &mut self,
        channel: &mut Channel,
        received: &mut ReceivedPiece,
        block: u32,
        header: BlockHeader,
    ) -> io::Result<()> {
        let (transfer, slice) = (&*self.transfer, received.piece.slice);
        if transfer.limiter.get_rate().is_some() {
            transfer.scheduler.lock().expect_block(self.id, false);
            transfer.limiter.acquire(header.length.into()).await;
            transfer.scheduler.lock().expect_block(self.id, true);
        }
        let payload = (self.receiver.start_block(received, header))
            .inspect_err(|error| transfer.scheduler.lock().record_refusal(slice, self.holder, error.to_string()))?;
        channel.read_payload(block, payload).await?;
        transfer.progress.add_wire_bytes(header.length.into());
        self.receiver.finish_block(received, header).await;
        Ok(())
    }

    async fn finish_piece(&mut self, received: ReceivedPiece) -> Result<()> {
        self.requested.pop_front();
        self.in_flight_count -= (received.piece.blocks.len() - received.hashes.len()) as u32;
        {
            let mut scheduler = self.transfer.scheduler.lock();
            scheduler.finish_request(self.id, received.list_missing_pieces().into_iter());
            scheduler.expect_block(self.id, false);
        }
        self.receiver.write_piece(received).await
    }
}
