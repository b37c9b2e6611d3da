//! Reads, encodes and sends the payload of an upload connection's replies, within the rate limit.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use shardfold_codec::{Codec, Format, compress_spans, encode_float28, select_lanes};
use shardfold_core::digest::{SliceChecksum, SliceProof, hash_block};
use shardfold_core::error::Error;
use shardfold_core::ids::SliceIndex;
use shardfold_core::pooled_buffer::PooledBuffer;
use shardfold_core::protocol::data::{UploadCompression, UploadReply};
use shardfold_core::rebase::LaneMask;
use shardfold_transport::{FrameWriter, LinkMeter, MAX_PLAINTEXT_BYTES, RateLimiter, read_tcp_info};

use super::encoder::UploadEncoder;
use super::session::Session;
use crate::block_buffer::{Block, BlockBuffer};
use crate::dialer::choose_chunk_bytes;

/// A connection holds this much plaintext while it sends, and none while it is idle.
const CHUNK_BYTES: u64 = 128 << 10;
/// A chunk with its frame and record overhead. One write for each wakes the aggregator half as often as the default.
const WRITE_BYTES: usize = CHUNK_BYTES as usize + 1024;
/// A larger payload is written from its own buffer, because its copy would cost more than its system call.
const MAX_QUEUED_BYTES: usize = 64 << 10;
/// Masked lanes can be empty, and so never fill a chunk, while each costs the read of a block. Unsent, they would be silence.
const MAX_QUEUED_TIME: Duration = Duration::from_millis(250);
/// A `ContentHashes` message has under 2 KiB.
const MAX_QUEUED_HASH_MESSAGE_COUNT: usize = MAX_QUEUED_BYTES / 2048;
/// After a run that `Codec::Float28` did not shorten, this many are sent raw, which takes one message for each.
const SKIPPED_RUN_COUNT: u32 = 15;
/// A larger segment than a jumbo frame is on loopback.
const MAX_NETWORK_SEGMENT_BYTES: u64 = 9000;
/// A chunk grows to a full segment only if the rate limit still allows this many in a second.
const MIN_CHUNKS_PER_SECOND: u64 = 4;

/// Smaller chunks than a segment would pass a path that loses the full segments of all other sites, and so hide that loss.
fn choose_upload_chunk_bytes(limiter: &RateLimiter, writer: &FrameWriter) -> u64 {
    let segment_bytes = read_tcp_info(writer.get_socket()).map_or(0, |info| u64::from(info.tcpi_snd_mss));
    let full_bytes = segment_bytes.next_power_of_two();
    let can_fill_segment = segment_bytes <= MAX_NETWORK_SEGMENT_BYTES
        && limiter.get_rate().is_none_or(|rate| rate >= MIN_CHUNKS_PER_SECOND * full_bytes);
    choose_chunk_bytes(limiter, CHUNK_BYTES).max(if can_fill_segment { full_bytes } else { 0 })
}

/// Why a connection ended.
pub(super) enum Disconnect {
    Network(io::Error),
    /// The aggregator gave a reason. Only the coordinators decide the outcome, so the site dials again.
    Refused(Error),
    /// The aggregator ended an upload that it had admitted, usually because the site is accepted.
    Closed(Error),
    /// The update cannot be read.
    Fatal(Error),
}

impl From<io::Error> for Disconnect {
    fn from(error: io::Error) -> Self {
        Self::Network(error)
    }
}

pub(super) type ConnectionResult<T> = Result<T, Disconnect>;

/// How a run of blocks is compressed.
pub(super) enum Compressor<'a> {
    None,
    /// It saves more CPU time at both ends than it takes.
    Float28,
    Smallest(&'a mut UploadEncoder),
}

/// Small replies are queued until they fill a chunk. Otherwise each would cost a packet and a turn at the rate limiter.
pub(super) struct PayloadSender<'a> {
    pub writer: &'a mut FrameWriter,
    /// The most payload that is written in one turn at the rate limiter.
    pub chunk_bytes: u64,
    session: &'a Session,
    limiter: &'a RateLimiter,
    /// The payload that the writer has queued, and the rate limit has yet to count.
    queued_bytes: u64,
    /// What the rate limit has counted ahead of the payload.
    prepaid_bytes: u64,
    flushed_at: Instant,
    link: LinkMeter,
    /// The runs for which `Codec::Float28` is not tried.
    skipped_run_count: u32,
}

impl<'a> PayloadSender<'a> {
    pub fn new(session: &'a Session, limiter: &'a RateLimiter, writer: &'a mut FrameWriter) -> Self {
        writer.set_write_bytes(WRITE_BYTES);
        let chunk_bytes = choose_upload_chunk_bytes(limiter, writer);
        let (queued_bytes, prepaid_bytes, link, skipped_run_count) = Default::default();
        Self {
            writer,
            chunk_bytes,
            session,
            limiter,
            queued_bytes,
            prepaid_bytes,
            flushed_at: Instant::now(),
            link,
            skipped_run_count,
        }
    }

    pub fn choose_compressor<'b>(
        &mut self,
        compression: UploadCompression,
        accepts_float28: bool,
        encoder: &'b mut UploadEncoder,
    ) -> Compressor<'b> {
        let is_link_slow = || self.limiter.is_limit_reached() || self.link.is_path_slower_than_codec(self.writer);
        match compression {
            _ if self.session.options.is_uncompressed => Compressor::None,
            UploadCompression::OnSlowLink if !is_link_slow() => Compressor::None,
            UploadCompression::OnSlowLink | UploadCompression::Always
                if self.session.governor.permits_compression() =>
            {
                Compressor::Smallest(encoder)
            }
            _ if accepts_float28 && self.skipped_run_count == 0 => Compressor::Float28,
            _ => {
                self.skipped_run_count = self.skipped_run_count.saturating_sub(1);
                Compressor::None
            }
        }
    }

    fn record_payload(&mut self, payload_bytes: u64, wire_bytes: usize) {
        self.session.record_payload(payload_bytes, wire_bytes as u64);
        self.link.record_sent_bytes(wire_bytes as u64);
    }

    async fn acquire_rate(&mut self, byte_count: usize) {
        let byte_count = std::mem::take(&mut self.queued_bytes) + byte_count as u64;
        let unpaid_bytes = byte_count.saturating_sub(self.prepaid_bytes);
        self.prepaid_bytes = self.prepaid_bytes.saturating_sub(byte_count);
        if unpaid_bytes > 0 {
            let _wait = self.session.begin_local_wait();
            self.limiter.acquire(unpaid_bytes).await;
        }
    }

    /// Waits for the rate of blocks that are yet to be read, so that no buffer leaves the core's cache during a wait.
    /// What their encoding saves remains for the next bytes.
    async fn prepay_rate(&mut self, slice: SliceIndex, blocks: Range<u32>) {
        let range = self.get_input_range(slice, blocks);
        let byte_count = (range.end - range.start).min(self.chunk_bytes);
        self.acquire_rate(byte_count as usize).await;
        self.prepaid_bytes += byte_count;
    }

    pub async fn flush_replies(&mut self) -> io::Result<()> {
        self.acquire_rate(0).await;
        self.flushed_at = Instant::now();
        self.writer.flush().await
    }

    fn get_input_range(&self, slice: SliceIndex, blocks: Range<u32>) -> Range<u64> {
        let geometry = &self.session.update.geometry;
        let [first, last] = [blocks.start, blocks.end - 1].map(|block| geometry.get_block_lanes(slice, block));
        geometry.get_input_range(first.start..last.end)
    }

    /// Sends raw blocks of an update that is not narrowed. `has_more` promises a prompt next call.
    pub async fn send_blocks(&mut self, slice: SliceIndex, blocks: Range<u32>, has_more: bool) -> ConnectionResult<()> {
        let (first_block, block_count) = (blocks.start, blocks.end - blocks.start);
        self.prepay_rate(slice, blocks.clone()).await;
        let mut buffer = self.read_blocks(slice, blocks.clone()).await?;
        for block in blocks {
            self.check_block(&mut buffer, slice, block).await?;
        }
        let reply = UploadReply::Blocks { slice, first_block, block_count };
        // Blocks that fill no TLS record share a write with the next replies.
        if buffer.bytes.len() < MAX_PLAINTEXT_BYTES {
            return self.send_reply(&reply, &buffer.bytes, buffer.bytes.len()).await;
        }
        self.writer.queue_message(&reply)?;
        let mut chunks = buffer.bytes.chunks(self.chunk_bytes as usize);
        while let Some(chunk) = chunks.next() {
            let has_more = (has_more || chunks.len() > 0) && self.limiter.get_rate().is_none();
            self.acquire_rate(chunk.len()).await;
            self.record_payload(chunk.len() as u64, chunk.len());
            self.writer.write_payload_part(chunk, has_more).await?;
        }
        Ok(())
    }

    /// Sends each block in its stored form, or compressed by `compressor` if that is shorter.
    pub async fn send_encoded_blocks(
        &mut self,
        mut compressor: Compressor<'_>,
        slice: SliceIndex,
        blocks: Range<u32>,
    ) -> ConnectionResult<()> {
        let (geometry, mut encoded) = (&self.session.update.geometry, Vec::new());
        self.prepay_rate(slice, blocks.clone()).await;
        let mut buffer = self.read_blocks(slice, blocks.clone()).await?;
        for block in blocks {
            let Block { values: bytes, narrow_bytes } = self.check_block(&mut buffer, slice, block).await?;
            let (started_at, wait) = (Instant::now(), self.session.begin_local_wait());
            let mut packed;
            let ((codec, reference), wire_bytes) = match (narrow_bytes, &mut compressor) {
                (Some(narrow_bytes), compressor) => {
                    let is_compressed = matches!(compressor, Compressor::Smallest(_));
                    encoded = is_compressed.then(|| compress_spans(&narrow_bytes)).flatten().unwrap_or(narrow_bytes);
                    ((Codec::Narrow, None), &encoded[..])
                }
                (None, Compressor::Smallest(encoder)) => {
                    let lanes = geometry.get_block_lanes(slice, block);
                    let longest_run = geometry.iterate_runs(lanes.clone()).max_by_key(|run| run.lane_count);
                    let format = longest_run.map_or(Format::F32, |run| run.lane_type.get_codec_format());
                    encoded.clear();
                    let offset = geometry.get_input_range(lanes).start;
                    (encoder.encode_block(bytes, offset, format, &mut encoded).await, &encoded[..])
                }
                (None, Compressor::Float28) => {
                    packed = PooledBuffer::new(bytes.len());
                    let length = encode_float28(bytes, &mut packed);
                    self.skipped_run_count = if length.is_some() { 0 } else { SKIPPED_RUN_COUNT };
                    length.map_or(((Codec::Raw, None), bytes), |length| ((Codec::Float28, None), &packed[..length]))
                }
                (None, Compressor::None) => ((Codec::Raw, None), bytes),
            };
            drop(wait);
            self.link.record_codec_time(started_at.elapsed());
            let (reply, wire_bytes) = match codec {
                Codec::Raw => (UploadReply::Blocks { slice, first_block: block, block_count: 1 }, bytes),
                _ => (
                    UploadReply::EncodedBlock { slice, block, codec, length: wire_bytes.len() as u32, reference },
                    wire_bytes,
                ),
            };
            self.send_reply(&reply, wire_bytes, bytes.len()).await?;
        }
        Ok(())
    }

    pub async fn send_content_hashes(&mut self) -> io::Result<()> {
        for (index, part) in self.session.update.tree.iterate_content_hashes().enumerate() {
            if index % MAX_QUEUED_HASH_MESSAGE_COUNT == MAX_QUEUED_HASH_MESSAGE_COUNT - 1 {
                self.flush_replies().await?;
            }
            self.writer.queue_message(&UploadReply::ContentHashes(part))?;
        }
        Ok(())
    }

    /// The digests cover the same read as the lanes, so the aggregator can compare them with its summary's.
    pub async fn send_lanes(
        &mut self,
        slice: SliceIndex,
        block: u32,
        mask: &LaneMask,
        omits_content_hash: bool,
    ) -> ConnectionResult<()> {
        let geometry = &self.session.update.geometry;
        let lanes = geometry.get_block_lanes(slice, block);
        #[cfg(feature = "failpoints")]
        if let Some(delay_ms) = fail::eval("client-lanes-read-ms", |text| text?.parse().ok()).flatten() {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        let mut buffer = self.read_blocks(slice, block..block + 1).await?;
        let input = self.check_block(&mut buffer, slice, block).await?;
        let checksum = SliceChecksum::from_block(block, input.get_stored_bytes());
        let content_hash = (!omits_content_hash).then(|| hash_block(input.get_stored_bytes()));
        let (bytes, decoded_length) = match input.narrow_bytes.and_then(|bytes| select_lanes(&bytes, mask.get_bytes()))
        {
            Some((bytes, decoded_length)) => (bytes, Some(decoded_length as u32)),
            None => (mask.pack_lanes(geometry, lanes, input.values), None),
        };
        drop(buffer);
        let length = bytes.len() as u32;
        let reply = UploadReply::Lanes { slice, block, length, checksum, content_hash, decoded_length };
        self.send_reply(&reply, &bytes, decoded_length.unwrap_or(length) as usize).await?;
        if self.flushed_at.elapsed() >= MAX_QUEUED_TIME {
            self.flush_replies().await?;
        }
        Ok(())
    }

    /// `bytes` decode to `payload_bytes`.
    async fn send_reply(&mut self, reply: &UploadReply, bytes: &[u8], payload_bytes: usize) -> ConnectionResult<()> {
        self.writer.queue_message(reply)?;
        let (mut sent_count, count_payload) = (0, |wire_count| (wire_count * payload_bytes / bytes.len()) as u64);
        let chunk_bytes = self.chunk_bytes;
        for chunk in bytes.chunks(chunk_bytes as usize) {
            let is_queued = chunk.len() <= MAX_QUEUED_BYTES && self.queued_bytes + (chunk.len() as u64) < chunk_bytes;
            if is_queued {
                self.queued_bytes += chunk.len() as u64;
                self.writer.queue_payload(chunk);
            } else {
                self.acquire_rate(chunk.len()).await;
            }
            self.record_payload(count_payload(sent_count + chunk.len()) - count_payload(sent_count), chunk.len());
            sent_count += chunk.len();
            if !is_queued {
                self.writer.write_payload(chunk).await?;
            }
        }
        Ok(())
    }

    /// Returns `block` of `buffer` only if the site has offered it. Call it between two replies.
    async fn check_block<'b>(
        &mut self,
        buffer: &'b mut BlockBuffer<'_>,
        slice: SliceIndex,
        block: u32,
    ) -> io::Result<Block<'b>> {
        let range = self.get_input_range(slice, block..block + 1);
        let input = buffer.round_block(range.clone());
        if !self.session.update.tags.is_offered_block(slice, block, input.get_stored_bytes()) {
            self.session.changed_range.get_or_init(|| range);
            match Box::pin(self.retract_slice(slice)).await? {}
        }
        Ok(input)
    }

    /// Sends an invalid proof, for which an aggregator of any release has the site dropped at once. Silence would hold
    /// the round for the site timeout. The connection then stays open, so that the proof arrives.
    async fn retract_slice(&mut self, slice: SliceIndex) -> io::Result<Infallible> {
        let proof = SliceProof { digest: Default::default(), siblings: Vec::new() };
        self.writer.queue_message(&UploadReply::Proof { slice, proof })?;
        self.flush_replies().await?;
        std::future::pending().await
    }

    /// Each block must pass `check_block` before it is sent.
    async fn read_blocks(&mut self, slice: SliceIndex, blocks: Range<u32>) -> ConnectionResult<BlockBuffer<'a>> {
        let (session, _wait) = (self.session, self.session.begin_local_wait());
        let range = self.get_input_range(slice, blocks);
        let mut buffer = BlockBuffer::allocate_range(&session.update.source, range.clone());
        let is_cached = buffer.source.try_read_range(buffer.offset, &mut buffer.bytes).map_err(Disconnect::Fatal)?;
        session.prefetcher.record_read(buffer.source, &session.update.geometry, slice, range, is_cached);
        if !is_cached {
            let reading = session.blocking_reads.read_range(buffer.source.clone(), buffer.offset, buffer.bytes);
            buffer.bytes = reading.await.map_err(Disconnect::Fatal)?;
        }
        Ok(buffer)
    }
}
