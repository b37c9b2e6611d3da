//! One reader's connection: takes its requests, and sends each run of blocks when the queue grants it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::download::tree::{BLOCK_BYTES, count_blocks, locate_blocks};
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::geometry::get_length;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::download::{
    BlockHeader, Compression, FILLER_BLOCK_COUNT, MAX_REQUEST_COUNT, ReadCommand, ReadReply, ReadRequest,
    WAITING_INTERVAL_MS,
};
use shardfold_core::sum_name::{SumKey, SumName};
use shardfold_transport::{FrameReader, FrameWriter, LinkMeter, read_tcp_settings};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::Downloads;
use super::object::{Object, Turn, take_run};
use super::queue::Slot;
use super::sender::{CONTENDED_WRITE_TIMEOUT, Sender, reset_full_socket};
use crate::buffer::{Buffer, PAGE_BYTES};
use crate::reply::{MAX_MESSAGE_BYTES, WRITE_TIMEOUT};
use crate::store::{StoredSum, SumReader};
use crate::sum_source::SumSource;

/// A smaller slice is not worth a file.
const MIN_OBJECT_BYTES: u64 = 128 << 10;
const CLOSE_TIMEOUT: Duration = Duration::from_millis(5);

pub(super) struct ReaderConnection<'a, S> {
    downloads: &'a Downloads,
    source: &'a S,
    identity: &'a Identity,
    sender: Sender<'a>,
    link: Mutex<LinkMeter>,
    requests: Mutex<VecDeque<Request>>,
    request_signal: Notify,
}

enum Request {
    Blocks(ReadRequest),
    Filler,
    Settings,
}

struct OpenSum {
    stored: StoredSum,
    /// Opened for the first block that is not in an object.
    file: Option<Arc<SumReader>>,
    /// The last requested reference, and its slice if this holder has it.
    reference: Option<(SumName, Option<StoredSum>)>,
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
    pub fn new(downloads: &'a Downloads, source: &'a S, identity: &'a Identity, slot: Slot<'a>) -> Self {
        let (link, requests, request_signal) = Default::default();
        Self { downloads, source, identity, sender: Sender::new(downloads, slot), link, requests, request_signal }
    }

    pub async fn serve_requests(&self, reader: &mut FrameReader, writer: &mut FrameWriter) -> io::Result<()> {
        let Err(error) = tokio::select! {
            biased;
            result = self.receive_commands(reader) => result,
            result = self.answer_requests(writer) => result,
        };
        // During a turn the stream can be inside a record of an object.
        if !reset_full_socket(writer.get_socket())?
            && !self.sender.slot.has_grant()
            && let Some(reason) = error.get_ref().and_then(|cause| cause.downcast_ref::<Error>())
        {
            timeout(CLOSE_TIMEOUT, writer.send_message(&ReadReply::Close(reason.clone()))).await??;
        }
        Err(error)
    }

    async fn receive_commands(&self, reader: &mut FrameReader) -> io::Result<Infallible> {
        loop {
            tokio::select! {
                command = reader.read_message(MAX_MESSAGE_BYTES) => self.handle_command(command?, reader).await?,
                due = self.sender.wait_for_poll() => due.and_then(|()| self.sender.poll_socket(reader.get_socket()))?,
            }
        }
    }

    async fn handle_command(&self, command: ReadCommand, reader: &mut FrameReader) -> io::Result<()> {
        let request = match command {
            ReadCommand::Read(request) => Request::Blocks(request),
            ReadCommand::Fill => Request::Filler,
            ReadCommand::GetSettings => Request::Settings,
            ReadCommand::Prioritize(priority) => {
                self.sender.slot.set_priority(priority);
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
                Request::Blocks(request) => match self.answer_request(request, &mut open_sum, writer).await {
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
        ReadRequest { key, mut blocks, compression, is_object_allowed }: ReadRequest,
        open_sum: &mut Option<OpenSum>,
        writer: &mut FrameWriter,
    ) -> Result<(), RequestError> {
        let sum = match open_sum.take().filter(|sum| sum.stored.sum.key == key) {
            Some(sum) => open_sum.insert(sum),
            None => {
                let stored = self.source.wait_for_sum(self.identity, key).await?;
                open_sum.insert(OpenSum { stored, file: None, reference: None })
            }
        };
        let slice_bytes = sum.stored.sum.byte_count;
        if blocks.is_empty() || blocks.end > count_blocks(slice_bytes) {
            let message = format!("blocks={blocks:?} is not a valid range for a slice of {slice_bytes} bytes");
            return Err(Error::new(ErrorCode::InvalidArgument, message).into());
        }
        let object = (is_object_allowed && slice_bytes >= MIN_OBJECT_BYTES)
            .then(|| self.find_object(sum, compression))
            .flatten();
        let max_run_length = self.downloads.queue.get_max_run_length();
        while let Some(run) = take_run(&mut blocks, max_run_length) {
            let extent = match &object {
                Some(object) if compression.is_some() && self.link.lock().is_slower_than_codec() => {
                    let started_at = Instant::now();
                    let extent = object.wait_for_extent(&run).await;
                    self.link.lock().record_codec_time(started_at.elapsed());
                    extent
                }
                object => object.as_ref().and_then(|object| object.find_extent(&run)),
            };
            let Some((object, extent)) = object.as_ref().zip(extent) else {
                self.send_raw_run(writer, sum, run).await?;
                continue;
            };
            // Further chunks that are already built share the turn, its header and its system calls.
            let (mut turn, max_end) = (Turn::new(run.clone(), extent), run.start + max_run_length);
            turn.append_blocks(object, blocks.end.min(max_end));
            blocks.start = turn.blocks.end;
            let granted_bytes = turn.count_bytes();
            self.wait_for_turn(writer, granted_bytes).await?;
            // A reader that has waited has small requests, and several of them have arrived meanwhile.
            if blocks.is_empty() && !self.downloads.queue.is_memory_scarce() {
                self.merge_requests(&mut turn, object, (key, compression), max_end.min(count_blocks(slice_bytes)));
            }
            if let added_bytes @ 1.. = turn.count_bytes() - granted_bytes {
                self.sender.extend_turn(writer.get_socket(), added_bytes)?;
                self.record_sent_bytes(added_bytes);
            }
            self.send_encrypted_run(writer, object, turn).await?;
        }
        Ok(())
    }

    /// Moves queued requests into `turn` while they continue it up to `max_end`, and are built. None of those can be refused.
    fn merge_requests(&self, turn: &mut Turn, object: &Object, form: (SumKey, Option<Compression>), max_end: u32) {
        let mut requests = self.requests.lock();
        while let Some(Request::Blocks(ReadRequest { key, blocks, compression, is_object_allowed: true })) =
            requests.front()
            && (*key, *compression) == form
            && blocks.start == turn.blocks.end
            && (blocks.start + 1..=max_end).contains(&blocks.end)
            && object.is_built(blocks.clone())
        {
            turn.append_blocks(object, blocks.end);
            requests.pop_front();
        }
    }

    /// A difference reveals its reference, so the reader must be allowed to read that too.
    fn find_object(&self, sum: &mut OpenSum, compression: Option<Compression>) -> Option<Arc<Object>> {
        let held = sum.stored.sum;
        let reference = compression.and_then(|compression| compression.reference).and_then(|name| {
            sum.reference.take_if(|(known_name, _)| *known_name != name);
            let find_reference = || {
                let reference = self.source.get_sum(self.identity, SumKey { name, ..held.key }).ok();
                (name, reference.filter(|reference| reference.sum.byte_count == held.byte_count))
            };
            sum.reference.get_or_insert_with(find_reference).1.as_ref()
        });
        let (objects, format) = (&self.downloads.objects, compression.map(|compression| compression.format));
        let key = objects.derive_key(held.key, format, reference.map(|reference| reference.sum.key.name));
        objects.get_object(key, &sum.stored, reference, format)
    }

    async fn send_encrypted_run(
        &self,
        writer: &mut FrameWriter,
        object: &Object,
        Turn { blocks, extents }: Turn,
    ) -> io::Result<()> {
        writer.queue_message(&ReadReply::Object { key: object.spec.key, block_count: blocks.len() as u32 })?;
        timeout(WRITE_TIMEOUT, writer.write_payload_part(&[], true)).await??;
        for extent in extents {
            self.sender.send_extent(writer.get_socket(), object, extent).await?;
        }
        self.sender.finish_turn(writer.get_socket())
    }

    async fn send_raw_run(
        &self,
        writer: &mut FrameWriter,
        sum: &mut OpenSum,
        run: Range<u32>,
    ) -> Result<(), RequestError> {
        let file = match &mut sum.file {
            Some(file) => file,
            file => file.insert(Arc::new(self.source.open_sum(&sum.stored, false).await?)),
        };
        for block in run {
            let range = locate_blocks(block..block + 1, sum.stored.sum.byte_count);
            self.wait_for_turn(writer, range.end - range.start).await?;
            match run_with_heartbeat(writer, self.read_block(file, range)).await? {
                // The buffer is never held while the socket is full, so a few serve all connections.
                Ok(buffer) => start_block(writer, buffer.get_bytes())?,
                Err(error) => {
                    self.sender.finish_turn(writer.get_socket())?;
                    self.source.scrub_sum(&sum.stored).await;
                    self.downloads.objects.remove_sum(sum.stored.sum.key);
                    let message = format!("cannot read slice {}: {error}", sum.stored.sum.key.slice);
                    return Err(Error::new(ErrorCode::Unavailable, message).into());
                }
            }
            self.finish_block(writer).await?;
        }
        Ok(())
    }

    async fn send_filler(&self, writer: &mut FrameWriter) -> io::Result<()> {
        for _ in 0..FILLER_BLOCK_COUNT {
            self.wait_for_turn(writer, BLOCK_BYTES as u64).await?;
            start_block(writer, &[0; BLOCK_BYTES])?;
            self.finish_block(writer).await?;
        }
        Ok(())
    }

    async fn read_block(&self, file: &Arc<SumReader>, range: Range<u64>) -> io::Result<Buffer> {
        let (pool, length) = (&self.downloads.block_pool, get_length(&range));
        let mut buffer = pool.take_buffer(length);
        if file.try_read_cached(buffer.get_bytes_mut(), range.start) {
            return Ok(buffer);
        }
        drop(buffer);
        let permit = self.downloads.read_permits.clone().acquire_owned().await;
        let (file, mut buffer) = (file.clone(), pool.take_buffer(length));
        let read = spawn_blocking(move || file.read_at(&mut buffer, range.start).map(|()| (buffer, permit)));
        Ok(read.await??.0)
    }

    async fn wait_for_turn(&self, writer: &mut FrameWriter, byte_count: u64) -> io::Result<()> {
        self.sender.wait_for_space(writer.get_socket(), byte_count).await?;
        run_with_heartbeat(writer, self.sender.slot.wait_for_grant(byte_count)).await?;
        self.record_sent_bytes(byte_count);
        Ok(())
    }

    fn record_sent_bytes(&self, byte_count: u64) {
        self.link.lock().record_sent_bytes(byte_count);
        self.downloads.reader_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    async fn finish_block(&self, writer: &mut FrameWriter) -> io::Result<()> {
        timeout(WRITE_TIMEOUT, writer.flush()).await??;
        self.sender.finish_turn(writer.get_socket())
    }
}

async fn discard_block(reader: &mut FrameReader) -> io::Result<()> {
    let mut page = vec![0; PAGE_BYTES];
    for _ in 0..BLOCK_BYTES / PAGE_BYTES {
        reader.read_payload(&mut page).await?;
    }
    Ok(())
}

fn start_block(writer: &mut FrameWriter, payload: &[u8]) -> io::Result<()> {
    writer.queue_message(&ReadReply::Block(BlockHeader::from_raw_length(payload.len())))?;
    writer.start_payload(payload)
}
