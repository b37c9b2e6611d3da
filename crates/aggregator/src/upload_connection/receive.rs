//! Reads a site's replies in batches, decodes them and hands them to the fold.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use shardfold_codec::decode_block;
use shardfold_core::fold::{BlockBuffer, Payload, RoundFold};
use shardfold_core::geometry::Geometry;
use shardfold_transport::{FrameReader, MAX_PLAINTEXT_BYTES};

use super::Upload;
use super::block_writer::BlockWriter;
use super::read_threshold::{MAX_READ_DELAY, ReadThreshold};
use super::replies::{Reply, ReplyParser, build_protocol_error};
use crate::budget::BATCH_BYTES;
use crate::buffer::Block;
use crate::dispatch::update_state;
use crate::upload::reference::ReferenceBlock;
use crate::upload::state::LiveRound;

struct BatchReader<'a> {
    upload: &'a Upload<'a>,
    reader: &'a Mutex<FrameReader>,
    parser: ReplyParser<'a>,
    threshold: ReadThreshold,
    /// The decoded size of a full batch. With 0, each read is a batch.
    batch_bytes: usize,
    /// The last batch's size on the wire over its decoded size.
    wire_fraction: f64,
}

#[derive(Default)]
struct Batch {
    replies: Vec<Reply>,
    /// Messages included.
    wire_bytes: usize,
    /// What encodings kept off the wire.
    saved_bytes: usize,
}

impl BatchReader<'_> {
    /// Waits for a reply, and returns it with those that have arrived after it, up to a full batch.
    async fn read_batch(&mut self) -> io::Result<Vec<Reply>> {
        let (upload, uploads, mut batch) = (self.upload, &self.upload.node.uploads, Batch::default());
        while batch.replies.is_empty() || batch.wire_bytes + batch.saved_bytes < self.batch_bytes {
            let decoded_count = batch.replies.len();
            let Some(payload_bytes) = poll_fn(|context| self.poll_replies(context, &mut batch)).await? else { break };
            if payload_bytes > 0 {
                uploads.record_ingress(payload_bytes).await;
                uploads.wire_bytes.fetch_add(payload_bytes as u64, Ordering::Relaxed);
                uploads.received_bytes.fetch_add(payload_bytes as u64, Ordering::Relaxed);
            }
            for reply in &mut batch.replies[decoded_count..] {
                if let Reply::Payload(_, Payload::Lanes(lanes, decoded_length, _)) = reply {
                    uploads.record_saved_bytes(*decoded_length - lanes.len());
                } else if let Some((wire_bytes, block_bytes)) = upload.decode_reply(reply).await? {
                    if wire_bytes < block_bytes {
                        batch.saved_bytes += block_bytes - wire_bytes;
                        uploads.record_saved_bytes(block_bytes - wire_bytes);
                    }
                    upload.requested_bytes.fetch_sub(block_bytes as isize, Ordering::Relaxed);
                    self.wire_fraction = batch.wire_bytes as f64 / (batch.wire_bytes + batch.saved_bytes) as f64;
                }
            }
        }
        Ok(batch.replies)
    }

    /// Returns how many payload bytes it has read. Once `batch` has a reply, it returns `None` instead of waiting.
    fn poll_replies(&mut self, context: &mut Context, batch: &mut Batch) -> Poll<io::Result<Option<usize>>> {
        // The extra bytes are for the messages between the blocks.
        let max_bytes = self.upload.node.uploads.get_max_read_bytes().min(BATCH_BYTES + 1024);
        let (mut reader, mut payload_bytes) = (self.reader.lock(), 0);
        let parse_bytes = |bytes: &[u8]| {
            batch.wire_bytes += bytes.len();
            self.parser.parse_bytes(bytes, &mut batch.replies).map(|count| payload_bytes += count)
        };
        if reader.poll_read_bytes(context, max_bytes, parse_bytes)?.is_ready() {
            self.threshold.finish_wait();
            return Poll::Ready(Ok(Some(payload_bytes)));
        }
        if !batch.replies.is_empty() {
            return Poll::Ready(Ok(None));
        }
        self.threshold.wait_for_bytes(context, reader.get_socket(), self.count_awaited_bytes())?;
        Poll::Pending
    }

    /// Returns how many bytes the socket should collect before the next read.
    fn count_awaited_bytes(&self) -> usize {
        let Upload { unanswered_pings, requested_bytes, .. } = self.upload;
        // The fold judges a site by whether its pongs are prompt.
        if unanswered_pings.lock().back().is_some_and(|sent_at| sent_at.elapsed() < MAX_READ_DELAY) {
            return 0;
        }
        let decoded_bytes = self.batch_bytes.min(requested_bytes.load(Ordering::Relaxed).max(0) as usize);
        // A part of the next block, and of a record, may have left the socket already.
        let consumed_bytes = self.parser.get_filled_count() + MAX_PLAINTEXT_BYTES;
        ((decoded_bytes as f64 * self.wire_fraction) as usize).saturating_sub(consumed_bytes)
    }
}

impl Upload<'_> {
    pub(super) async fn receive_replies(&self, reader: &Mutex<FrameReader>, geometry: Arc<Geometry>) -> io::Result<()> {
        let (pool, block_bytes) = (&self.node.uploads.block_pool, geometry.get_max_block_bytes());
        let (parser, threshold) = (ReplyParser::new(geometry, pool, &self.credit), ReadThreshold::default());
        let mut batches = BatchReader { upload: self, reader, parser, threshold, batch_bytes: 0, wire_fraction: 1.0 };
        loop {
            let replies = batches.read_batch().await?;
            // Blocks that stay in the caches are added at once.
            let may_defer = pool.exceeds_cache() && !reader.lock().is_striped();
            let deliver_replies = |live: &mut LiveRound| {
                if !live.stall_counts.is_empty()
                    && replies.iter().any(|reply| matches!(reply, Reply::Payload(..) | Reply::Stored(..)))
                {
                    live.stall_counts.remove(&self.site);
                }
                batches.batch_bytes =
                    if may_defer { live.fold.count_deferrable_blocks(self.site) * block_bytes } else { 0 };
                self.deliver_replies(&mut live.fold, replies)
            };
            match update_state(self.node, |state| self.get_current_round(state).map(deliver_replies)) {
                Some(result) => result?,
                // The connection is no longer current. `send_commands` delivers the reason and ends it.
                None => return std::future::pending().await,
            }
        }
    }

    /// Replaces an encoded block by its payload. Returns the length of any block on the wire, and without an encoding.
    async fn decode_reply(&self, reply: &mut Reply) -> io::Result<Option<(usize, usize)>> {
        let &mut Reply::Encoded(row, (codec, checksum), ref encoded, block_bytes) = reply else {
            return Ok(match *reply {
                Reply::Payload(_, Payload::Block(ref block, _)) => Some([block.get_bytes().len(); 2].into()),
                Reply::Stored(_, _, wire_bytes, block_bytes) => Some((wire_bytes, block_bytes)),
                _ => None,
            });
        };
        let (uploads, encoded) = (&self.node.uploads, encoded.get_bytes());
        let reference = match checksum {
            Some(checksum) => Some(self.decoder.load_reference(row, checksum, block_bytes, &uploads.block_pool).await?),
            None => None,
        };
        let reference = reference.as_ref().map(ReferenceBlock::get_bytes);
        let mut writer = BlockWriter::new(&uploads.block_pool, block_bytes);
        writer.decode_block(|output| Ok(decode_block(codec, encoded, reference, output)?))?;
        let wire_bytes = encoded.len();
        *reply = Reply::Payload(row, writer.into_payload(row.block));
        Ok(Some((wire_bytes, block_bytes)))
    }

    fn deliver_replies(&self, fold: &mut RoundFold<Block>, replies: Vec<Reply>) -> io::Result<()> {
        let now = self.node.uploads.get_time();
        for reply in replies {
            match reply {
                Reply::Payload(row, payload) | Reply::Stored(row, payload, ..) => {
                    if !fold.handle_payload(self.site, row, payload, now) {
                        return Err(build_protocol_error(format!("this payload of {row:?} was not requested next")));
                    }
                }
                Reply::Proof(slice, proof) => fold.handle_proof(self.site, slice, &proof),
                Reply::ContentHashes(part) => fold.handle_content_hashes(self.site, &part),
                Reply::Pong => {
                    let sent_at = self.unanswered_pings.lock().pop_front();
                    let sent_at = sent_at.ok_or_else(|| build_protocol_error("a pong answers no ping".into()))?;
                    let round_trip = sent_at.elapsed();
                    *self.last_round_trip.lock() = round_trip;
                    fold.handle_round_trip(self.site, round_trip);
                }
                Reply::Encoded(..) => unreachable!("the caller has decoded it"),
            }
        }
        Ok(())
    }
}
