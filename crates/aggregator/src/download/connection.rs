//! One reader's connection: takes its requests, and sends each block when the queue grants it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::chain::SumKey;
use shardfold_core::download::tree::{BLOCK_BYTES, count_blocks, locate_blocks};
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::geometry::get_length;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::download::{
    BlockHeader, Compression, FILLER_BLOCK_COUNT, MAX_REQUEST_COUNT, ReadCommand, ReadReply, ReadRequest,
    WAITING_INTERVAL_MS,
};
use shardfold_transport::{
    FrameReader, FrameWriter, is_link_slower_than_codec, read_send_memory, read_tcp_info, read_tcp_settings,
    wait_until_writable,
};
use socket2::SockRef;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout};

use super::Downloads;
use super::encoding::Encoding;
use super::queue::Slot;
use crate::buffer::{Buffer, PAGE_BYTES};
use crate::reply::{MAX_MESSAGE_BYTES, WRITE_TIMEOUT, build_overload_error};
use crate::store::{StoredSum, SumReader};
use crate::sum_source::SumSource;

/// A socket asks for its next block when less than half of this is unsent.
const UNSENT_BYTES: u32 = 96 << 10;
/// A socket's charge is refreshed this many times in a round trip, and at most every `MIN_POLL_INTERVAL`.
const POLLS_PER_ROUND_TRIP: u32 = 8;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a socket may hold memory without progress while others wait for memory.
const CONTENDED_WRITE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct ReaderConnection<'a, S> {
    downloads: &'a Downloads,
    source: &'a S,
    identity: &'a Identity,
    slot: Slot<'a>,
    /// Either end has a configured rate below the codec's.
    is_rate_limited: bool,
    requests: Mutex<VecDeque<Request>>,
    request_signal: Notify,
    write_signal: Notify,
}

enum Request {
    Blocks(ReadRequest),
    Filler,
    Settings,
}

struct OpenSum {
    stored: StoredSum,
    file: Arc<SumReader>,
}

enum RequestError {
    Refused(Error),
    Connection(io::Error),
}

impl From<io::Error> for RequestError {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

impl From<Error> for RequestError {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

/// Tells the reader regularly that `work` is under way.
async fn run_with_heartbeat<T>(writer: &mut FrameWriter, work: impl Future<Output = T>) -> io::Result<T> {
    let mut work = pin!(work);
    loop {
        match timeout(Duration::from_millis(WAITING_INTERVAL_MS), &mut work).await {
            Ok(output) => return Ok(output),
            Err(_) => timeout(WRITE_TIMEOUT, writer.send_message(&ReadReply::Waiting)).await??,
        }
    }
}

impl<'a, S: SumSource> ReaderConnection<'a, S> {
    pub fn new(
        downloads: &'a Downloads,
        source: &'a S,
        identity: &'a Identity,
        slot: Slot<'a>,
        is_rate_limited: bool,
    ) -> Self {
        let (requests, request_signal, write_signal) = Default::default();
        Self { downloads, source, identity, slot, is_rate_limited, requests, request_signal, write_signal }
    }

    pub async fn serve_requests(&self, reader: &mut FrameReader, writer: &mut FrameWriter) -> io::Result<()> {
        SockRef::from(writer.get_socket()).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        let Err(error) = tokio::select! {
            biased;
            result = self.receive_commands(reader) => result,
            result = self.answer_requests(writer) => result,
        };
        if read_send_memory(writer.get_socket())? > u64::from(UNSENT_BYTES) / 8 {
            // A closed socket would otherwise keep its memory, which is no longer charged.
            SockRef::from(writer.get_socket()).set_linger(Some(Duration::ZERO))?;
        } else if let Some(reason) = error.get_ref().and_then(|cause| cause.downcast_ref::<Error>()) {
            timeout(MIN_POLL_INTERVAL, writer.send_message(&ReadReply::Close(reason.clone()))).await??;
        }
        Err(error)
    }

    /// Also follows the socket's memory, for whose release the kernel has no event.
    async fn receive_commands(&self, reader: &mut FrameReader) -> io::Result<Infallible> {
        let poll_interval = (self.slot.round_trip / POLLS_PER_ROUND_TRIP).max(MIN_POLL_INTERVAL);
        let mut poll_timer = pin!(sleep_until(Instant::now()));
        loop {
            let has_socket_bytes = self.slot.has_socket_bytes();
            tokio::select! {
                command = reader.read_message(MAX_MESSAGE_BYTES) => self.handle_command(command?, reader).await?,
                () = self.slot.displacement.cancelled() => {
                    return Err(io::Error::other(build_overload_error("reader connections")));
                }
                () = self.write_signal.notified(), if !has_socket_bytes => {}
                () = &mut poll_timer, if has_socket_bytes => {
                    self.slot.record_retransmissions(read_tcp_info(reader.get_socket())?.tcpi_bytes_retrans);
                    let stalled_for = self.slot.set_socket_bytes(read_send_memory(reader.get_socket())?);
                    let is_evicted = stalled_for > CONTENDED_WRITE_TIMEOUT && self.downloads.queue.is_out_of_memory();
                    if is_evicted || stalled_for > WRITE_TIMEOUT {
                        return Err(io::Error::new(io::ErrorKind::TimedOut, "the reader takes no bytes"));
                    }
                    poll_timer.as_mut().reset(Instant::now() + poll_interval.max(stalled_for / POLLS_PER_ROUND_TRIP));
                }
            }
        }
    }

    async fn handle_command(&self, command: ReadCommand, reader: &mut FrameReader) -> io::Result<()> {
        let request = match command {
            ReadCommand::Read(request) => Request::Blocks(request),
            ReadCommand::Fill => Request::Filler,
            ReadCommand::GetSettings => Request::Settings,
            ReadCommand::Prioritize(priority) => {
                self.slot.set_priority(priority);
                return Ok(());
            }
            ReadCommand::Discard => return timeout(CONTENDED_WRITE_TIMEOUT, discard_block(reader)).await?,
        };
        let mut requests = self.requests.lock();
        if requests.len() >= MAX_REQUEST_COUNT {
            let message = format!("more than {MAX_REQUEST_COUNT} requests are unanswered");
            return Err(io::Error::other(Error::new(ErrorCode::InvalidArgument, message)));
        }
        requests.push_back(request);
        self.request_signal.notify_one();
        Ok(())
    }

    async fn answer_requests(&self, writer: &mut FrameWriter) -> io::Result<Infallible> {
        let mut open_sum = None;
        loop {
            let Some(request) = self.requests.lock().pop_front() else {
                timeout(WRITE_TIMEOUT, self.request_signal.notified()).await?;
                continue;
            };
            self.source.check_revocation(self.identity).map_err(io::Error::other)?;
            let reply = match request {
                Request::Settings => ReadReply::Settings(read_tcp_settings(writer.get_socket())),
                Request::Filler => {
                    self.send_filler(writer).await?;
                    continue;
                }
                Request::Blocks(request) => match self.answer_request(&request, &mut open_sum, writer).await {
                    Ok(()) => continue,
                    Err(RequestError::Connection(error)) => return Err(error),
                    Err(RequestError::Refused(error)) => ReadReply::Refused(error),
                },
            };
            open_sum = None;
            timeout(WRITE_TIMEOUT, writer.send_message(&reply)).await??;
        }
    }

    async fn answer_request(
        &self,
        request: &ReadRequest,
        open_sum: &mut Option<OpenSum>,
        writer: &mut FrameWriter,
    ) -> Result<(), RequestError> {
        let ReadRequest { key, ref blocks, compression } = *request;
        let is_first_request = open_sum.is_none();
        let sum = match open_sum.take().filter(|sum| sum.stored.sum.key == key) {
            Some(sum) => open_sum.insert(sum),
            None => {
                let stored = self.source.wait_for_sum(self.identity, key).await?;
                // Every site downloads the same bytes, which the page cache then serves.
                open_sum.insert(OpenSum { file: Arc::new(self.source.open_sum(&stored, false).await?), stored })
            }
        };
        let slice_bytes = sum.stored.sum.byte_count;
        if blocks.is_empty() || blocks.end > count_blocks(slice_bytes) {
            let message = format!("blocks={blocks:?} is not a valid range for a slice of {slice_bytes} bytes");
            return Err(Error::new(ErrorCode::InvalidArgument, message).into());
        }
        let compression = compression.filter(|_| self.is_link_slow(writer, is_first_request));
        let encoding = compression.and_then(|compression| self.find_encoding(&sum.stored, compression));
        for block in blocks.clone() {
            let encoded = match &encoding {
                Some(encoding) => encoding.locate_block(block).await,
                None => None,
            };
            let range = locate_blocks(block..block + 1, slice_bytes);
            let raw_header = BlockHeader::from_raw_length(get_length(&range));
            let (file, offset, header) = encoded.unwrap_or((&sum.file, range.start, raw_header));
            self.wait_for_turn(writer, header).await?;
            // The buffer is never held while the socket is full, so a few serve all connections.
            let buffer = self.check_read(sum, self.read_block(file, offset, header.length as usize).await).await?;
            start_block(writer, header, buffer.get_bytes())?;
            drop(buffer);
            self.finish_block(writer).await?;
        }
        Ok(())
    }

    async fn send_filler(&self, writer: &mut FrameWriter) -> io::Result<()> {
        let header = BlockHeader::from_raw_length(BLOCK_BYTES);
        for _ in 0..FILLER_BLOCK_COUNT {
            self.wait_for_turn(writer, header).await?;
            start_block(writer, header, &[0; BLOCK_BYTES])?;
            self.finish_block(writer).await?;
        }
        Ok(())
    }

    /// The kernel has no rate for a new connection, so the round trip stands in.
    fn is_link_slow(&self, writer: &FrameWriter, is_first_request: bool) -> bool {
        let is_distant = self.slot.round_trip >= MIN_POLL_INTERVAL;
        self.is_rate_limited
            || if is_first_request { is_distant } else { is_link_slower_than_codec(writer.get_socket()) }
    }

    /// A difference reveals its reference, so the reader must be allowed to read that too.
    fn find_encoding(&self, stored: &StoredSum, compression: Compression) -> Option<Arc<Encoding>> {
        let slice = stored.sum.key.slice;
        let reference =
            compression.reference.and_then(|name| self.source.get_sum(self.identity, SumKey { name, slice }).ok());
        let reference = reference.filter(|reference| reference.sum.byte_count == stored.sum.byte_count);
        self.downloads.cache.get_encoding(stored, reference, compression.format)
    }

    async fn read_block(&self, file: &Arc<SumReader>, offset: u64, length: usize) -> io::Result<Buffer> {
        let pool = &self.downloads.block_pool;
        let mut buffer = pool.take_buffer(length);
        if file.try_read_cached(&mut buffer, offset) {
            return Ok(buffer);
        }
        drop(buffer);
        let permit = self.downloads.read_permits.clone().acquire_owned().await;
        let (file, mut buffer) = (file.clone(), pool.take_buffer(length));
        let read = spawn_blocking(move || file.read_at(&mut buffer, offset).map(|()| (buffer, permit)));
        Ok(read.await??.0)
    }

    async fn check_read<T>(&self, sum: &OpenSum, result: io::Result<T>) -> Result<T, Error> {
        if result.is_err() {
            self.source.scrub_sum(&sum.stored).await;
            self.downloads.cache.remove_sum(sum.stored.sum.key);
        }
        let slice = sum.stored.sum.key.slice;
        result.map_err(|error| Error::new(ErrorCode::Unavailable, format!("cannot read slice {slice}: {error}")))
    }

    async fn wait_for_turn(&self, writer: &mut FrameWriter, header: BlockHeader) -> io::Result<()> {
        timeout(WRITE_TIMEOUT, wait_until_writable(writer.get_socket())).await??;
        run_with_heartbeat(writer, self.slot.wait_for_grant(header.length.into())).await
    }

    async fn finish_block(&self, writer: &mut FrameWriter) -> io::Result<()> {
        timeout(WRITE_TIMEOUT, writer.flush()).await??;
        let was_polled = self.slot.has_socket_bytes();
        self.slot.finish_block(read_send_memory(writer.get_socket())?);
        if !was_polled && self.slot.has_socket_bytes() {
            self.write_signal.notify_one();
        }
        Ok(())
    }
}

async fn discard_block(reader: &mut FrameReader) -> io::Result<()> {
    let mut page = vec![0; PAGE_BYTES];
    for _ in 0..BLOCK_BYTES / PAGE_BYTES {
        reader.read_payload(&mut page).await?;
    }
    Ok(())
}

fn start_block(writer: &mut FrameWriter, header: BlockHeader, payload: &[u8]) -> io::Result<()> {
    writer.queue_message(&ReadReply::Block(header))?;
    writer.start_payload(payload)
}
