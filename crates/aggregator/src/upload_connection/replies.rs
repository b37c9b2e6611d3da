//! Cuts the bytes that a site sends into replies, without I/O.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use shardfold_codec::{Codec, Float28Decoder, SpanReader, decompress_spans};
use shardfold_core::digest::{ContentHashes, SliceProof};
use shardfold_core::fold::{BlockDigests, Payload, RowAddress};
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::pooled_buffer::PooledBuffer;
use shardfold_core::protocol::data::UploadReply;
use shardfold_transport::{FrameDecoder, MAX_PLAINTEXT_BYTES};

use super::block_writer::BlockWriter;
use crate::buffer::{Block, Buffer, BufferPool};
use crate::reply::MAX_MESSAGE_BYTES;

pub enum Reply {
    Payload(RowAddress, Payload<Block>),
    /// The codec with the checksum of its reference, the encoded bytes, and the block's length.
    Encoded(RowAddress, (Codec, Option<u64>), Buffer, usize),
    /// A block in its stored form, with its length on the wire and without an encoding.
    Stored(RowAddress, Payload<Block>, usize, usize),
    Proof(SliceIndex, SliceProof),
    ContentHashes(ContentHashes),
    Pong,
}

enum PartialPayload {
    /// The writer is created with a block's first byte.
    Blocks {
        slice: SliceIndex,
        blocks: Range<u32>,
        writer: Option<BlockWriter>,
    },
    Encoded(RowAddress, (Codec, Option<u64>), Buffer),
    /// A block in `Codec::Narrow`, which the pool keeps in that form.
    Narrow(RowAddress, BlockWriter),
    /// It is decoded as it arrives. The last field is its length on the wire.
    Float28(RowAddress, BlockWriter, Float28Decoder, usize),
    /// With their length on the wire, and decoded.
    Lanes(RowAddress, Vec<u8>, BlockDigests, [usize; 2]),
}

pub struct ReplyParser<'a> {
    geometry: Arc<Geometry>,
    pool: &'a BufferPool,
    /// How many payloads the site may still send. It bounds the memory before the fold has checked a reply.
    credit: &'a AtomicU32,
    decoder: FrameDecoder,
    partial: Option<PartialPayload>,
    filled_count: usize,
}

pub fn build_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Moves as many bytes as both have.
fn move_bytes(source: &mut &[u8], destination: &mut [u8]) -> usize {
    io::Read::read(source, destination).expect("reading a slice cannot fail")
}

/// Returns whether `source` had enough bytes.
fn fill_bytes(source: &mut &[u8], destination: &mut [u8]) -> bool {
    move_bytes(source, destination) == destination.len()
}

impl<'a> ReplyParser<'a> {
    pub fn new(geometry: Arc<Geometry>, pool: &'a BufferPool, credit: &'a AtomicU32) -> Self {
        Self { geometry, pool, credit, decoder: FrameDecoder::default(), partial: None, filled_count: 0 }
    }

    /// Appends the replies that `bytes` complete. Returns how many of the bytes are payload.
    pub fn parse_bytes(&mut self, mut bytes: &[u8], replies: &mut Vec<Reply>) -> io::Result<usize> {
        let mut payload_bytes = 0;
        // Masked lanes can be empty.
        while !bytes.is_empty() || matches!(&self.partial, Some(PartialPayload::Lanes(.., [0, _]))) {
            if let Some(partial) = self.partial.take() {
                let length = bytes.len();
                self.partial = self.fill_payload(partial, &mut bytes, replies)?;
                payload_bytes += length - bytes.len();
                continue;
            }
            let byte_count = move_bytes(&mut bytes, self.decoder.get_unfilled(MAX_MESSAGE_BYTES)?);
            self.decoder.mark_filled(byte_count);
            if self.decoder.get_unfilled(MAX_MESSAGE_BYTES)?.is_empty() {
                let message = self.decoder.take_message()?;
                self.partial = self.start_reply(message, replies)?;
            }
        }
        Ok(payload_bytes)
    }

    /// Returns how many bytes of the next payload have arrived.
    pub fn get_filled_count(&self) -> usize {
        self.filled_count
    }

    fn get_block_bytes(&self, slice: SliceIndex, block: u32) -> io::Result<usize> {
        let geometry = &self.geometry;
        let lanes = (slice.0 < geometry.slice_count).then(|| geometry.get_block_lanes(slice, block));
        let range = lanes.filter(|lanes| !lanes.is_empty()).map(|lanes| geometry.get_input_range(lanes));
        range
            .as_ref()
            .map(get_length)
            .ok_or_else(|| build_protocol_error(format!("slice {slice} has no block {block}")))
    }

    fn check_length(&self, slice: SliceIndex, block: u32, length: u32) -> io::Result<usize> {
        match self.get_block_bytes(slice, block)? {
            block_bytes if block_bytes < length as usize => {
                Err(build_protocol_error(format!("length={length} exceeds the {block_bytes} bytes of block {block}")))
            }
            _ => Ok(length as usize),
        }
    }

    fn start_reply(&self, message: UploadReply, replies: &mut Vec<Reply>) -> io::Result<Option<PartialPayload>> {
        match message {
            UploadReply::Blocks { slice, first_block, block_count } => {
                self.take_credit(block_count)?;
                let blocks = first_block..first_block.saturating_add(block_count);
                return Ok((!blocks.is_empty()).then_some(PartialPayload::Blocks { slice, blocks, writer: None }));
            }
            UploadReply::EncodedBlock { slice, block, codec, length, reference } => {
                self.take_credit(1)?;
                // The fold tells a narrow block from a raw one by its length.
                let length = self.check_length(slice, block, length.saturating_add(1))? - 1;
                let row = RowAddress { slice, block };
                return Ok(Some(match codec {
                    Codec::Narrow => PartialPayload::Narrow(row, BlockWriter::new(self.pool, length)),
                    Codec::Float28 if length == 0 => return Err(build_protocol_error("length=0 is no block".into())),
                    Codec::Float28 => {
                        let block_bytes = self.get_block_bytes(slice, block)?;
                        let writer = BlockWriter::new(self.pool, block_bytes);
                        PartialPayload::Float28(row, writer, Float28Decoder::new(block_bytes), length)
                    }
                    _ => PartialPayload::Encoded(row, (codec, reference), self.pool.take_buffer(length)),
                }));
            }
            UploadReply::Lanes { slice, block, length, checksum, content_hash, decoded_length } => {
                self.take_credit(1)?;
                if decoded_length.is_some_and(|decoded_length| decoded_length <= length) {
                    return Err(build_protocol_error(format!("length={length} is not below decoded_length")));
                }
                let lengths = [length as usize, self.check_length(slice, block, decoded_length.unwrap_or(length))?];
                // The allocator sorts free chunks by size, which takes long if they have many different ones.
                let lanes = Vec::with_capacity(lengths[0].next_multiple_of(lengths[0].next_power_of_two().div_ceil(8)));
                let digests = BlockDigests { checksum, content_hash };
                return Ok(Some(PartialPayload::Lanes(RowAddress { slice, block }, lanes, digests, lengths)));
            }
            UploadReply::Proof { slice, proof } => replies.push(Reply::Proof(slice, proof)),
            UploadReply::ContentHashes(part) => replies.push(Reply::ContentHashes(part)),
            UploadReply::Pong => replies.push(Reply::Pong),
        }
        Ok(None)
    }

    fn take_credit(&self, count: u32) -> io::Result<()> {
        let result = self.credit.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |credit| credit.checked_sub(count));
        result.map(drop).map_err(|credit| build_protocol_error(format!("{count} payloads exceed credit={credit}")))
    }

    /// Returns the stored form of a complete narrow block, which has no entropy code.
    fn expand_spans(&self, received: BlockWriter, block_bytes: usize) -> io::Result<BlockWriter> {
        if SpanReader::new(received.get_bytes(), block_bytes).is_ok() {
            return Ok(received);
        }
        let mut spans = PooledBuffer::new(block_bytes - 1);
        let length = decompress_spans(received.get_bytes(), block_bytes, &mut spans)?;
        drop(received);
        let mut writer = BlockWriter::new(self.pool, length);
        writer.append_bytes(&mut &spans[..length]);
        Ok(writer)
    }

    /// Returns what is still missing of the reply.
    fn fill_payload(
        &mut self,
        mut partial: PartialPayload,
        bytes: &mut &[u8],
        replies: &mut Vec<Reply>,
    ) -> io::Result<Option<PartialPayload>> {
        let length = bytes.len();
        let is_complete = match &mut partial {
            PartialPayload::Blocks { writer: Some(writer), .. } | PartialPayload::Narrow(_, writer) => {
                writer.append_bytes(bytes)
            }
            PartialPayload::Blocks { slice, blocks, writer } => {
                let block_bytes = self.get_block_bytes(*slice, blocks.start)?;
                writer.insert(BlockWriter::new(self.pool, block_bytes)).append_bytes(bytes)
            }
            PartialPayload::Float28(_, writer, decoder, wire_bytes) => {
                let missing_count = *wire_bytes - self.filled_count;
                let part = bytes.split_off(..length.min(missing_count)).expect("the length is clamped");
                let mut decoded = PooledBuffer::new(Float28Decoder::count_max_output_bytes(MAX_PLAINTEXT_BYTES));
                for part in part.chunks(MAX_PLAINTEXT_BYTES) {
                    let decoded_count = decoder.decode_part(part, &mut decoded)?;
                    writer.append_bytes(&mut &decoded[..decoded_count]);
                }
                part.len() == missing_count
            }
            PartialPayload::Encoded(.., buffer) => fill_bytes(bytes, &mut buffer.get_bytes_mut()[self.filled_count..]),
            PartialPayload::Lanes(_, lanes, _, [length, _]) => {
                lanes.extend_from_slice(bytes.split_off(..bytes.len().min(*length - lanes.len())).unwrap_or_default());
                lanes.len() == *length
            }
        };
        if !is_complete {
            self.filled_count += length - bytes.len();
            return Ok(Some(partial));
        }
        self.filled_count = 0;
        match partial {
            PartialPayload::Blocks { slice, mut blocks, writer } => {
                let (block, writer) = blocks.next().zip(writer).expect("a block was just filled");
                replies.push(Reply::Payload(RowAddress { slice, block }, writer.into_payload(block)));
                return Ok((!blocks.is_empty()).then_some(PartialPayload::Blocks { slice, blocks, writer: None }));
            }
            PartialPayload::Encoded(row, coding, buffer) => {
                replies.push(Reply::Encoded(row, coding, buffer, self.get_block_bytes(row.slice, row.block)?))
            }
            PartialPayload::Narrow(row, writer) => {
                let (block_bytes, wire_bytes) = (self.get_block_bytes(row.slice, row.block)?, writer.get_bytes().len());
                let writer = self.expand_spans(writer, block_bytes)?;
                replies.push(Reply::Stored(row, writer.into_payload(row.block), wire_bytes, block_bytes));
            }
            PartialPayload::Float28(row, writer, decoder, wire_bytes) => {
                decoder.check_completion()?;
                let block_bytes = writer.get_bytes().len();
                replies.push(Reply::Stored(row, writer.into_payload(row.block), wire_bytes, block_bytes));
            }
            PartialPayload::Lanes(row, lanes, digests, [_, decoded_length]) => {
                replies.push(Reply::Payload(row, Payload::Lanes(lanes, decoded_length, digests)));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::digest::SliceChecksum;
    use shardfold_core::fold::BlockBuffer;
    use shardfold_core::geometry::{RoundKind, VectorSpec};
    use shardfold_core::layout::{LaneType, Segment};

    use super::*;
    use crate::buffer::PAGE_BYTES;

    const SLICE: SliceIndex = SliceIndex(0);

    /// The slice has blocks of 16, 16 and 8 bytes. Returns each payload's block and bytes.
    fn parse_stream(
        messages: &[(UploadReply, &[u8])],
        credit: u32,
        fragment_bytes: usize,
    ) -> io::Result<Vec<(u32, Vec<u8>)>> {
        parse_slice_stream((10, 4), messages, credit, fragment_bytes)
    }

    fn parse_slice_stream(
        (lane_count, block_lane_count): (u64, u32),
        messages: &[(UploadReply, &[u8])],
        credit: u32,
        fragment_bytes: usize,
    ) -> io::Result<Vec<(u32, Vec<u8>)>> {
        let (layout_id, segments) = (Default::default(), vec![Segment { lane_type: LaneType::F32, lane_count }]);
        let vector = VectorSpec { layout_id, segments, slice_count: 1, block_lane_count, is_output_f32: false };
        let (pool, credit) = (BufferPool::new(PAGE_BYTES, 0), AtomicU32::new(credit));
        let mut parser = ReplyParser::new(Arc::new(Geometry::new(&vector, RoundKind::Average)), &pool, &credit);
        let (mut stream, mut replies) = (Vec::new(), Vec::new());
        for (message, payload) in messages {
            let body = rmp_serde::to_vec_named(message).unwrap();
            stream.extend([&(body.len() as u32).to_le_bytes()[..], &body, payload].concat());
        }
        for fragment in stream.chunks(fragment_bytes) {
            parser.parse_bytes(fragment, &mut replies)?;
        }
        let get_payload = |reply| match reply {
            Reply::Payload(row, Payload::Block(buffer, _)) | Reply::Stored(row, Payload::Block(buffer, _), ..) => {
                Some((row.block, buffer.get_bytes().to_vec()))
            }
            Reply::Payload(row, Payload::Lanes(lanes, ..)) => Some((row.block, lanes)),
            _ => None,
        };
        Ok(replies.into_iter().filter_map(get_payload).collect())
    }

    fn build_lanes(length: u32) -> UploadReply {
        UploadReply::Lanes {
            slice: SLICE,
            block: 0,
            length,
            checksum: SliceChecksum::default(),
            content_hash: None,
            decoded_length: None,
        }
    }

    #[test]
    fn parse_replies_from_fragments_of_any_size() {
        let bytes: Vec<u8> = (0..24).collect();
        let blocks = UploadReply::Blocks { slice: SLICE, first_block: 1, block_count: 2 };
        let messages =
            [(blocks, &bytes[..]), (UploadReply::Pong, &[]), (build_lanes(4), &bytes[..4]), (build_lanes(0), &[])];
        let expected = [(1, &bytes[..16]), (2, &bytes[16..]), (0, &bytes[..4]), (0, &[])]
            .map(|(block, bytes)| (block, bytes.to_vec()));
        for fragment_bytes in 1..300 {
            assert_eq!(parse_stream(&messages, 4, fragment_bytes).unwrap(), expected);
        }
    }

    #[test]
    fn decode_float28_from_fragments_and_refuse_a_wrong_length() {
        let block = Vec::from_iter((1..=1000).flat_map(|index| (index as f32).to_le_bytes()));
        let mut encoded = vec![0; block.len()];
        let length = shardfold_codec::encode_float28(&block, &mut encoded).unwrap();
        let parse_prefix = |length: usize, fragment_bytes| {
            let (codec, payload) = (Codec::Float28, &encoded[..length]);
            let reply =
                UploadReply::EncodedBlock { slice: SLICE, block: 0, codec, length: length as u32, reference: None };
            parse_slice_stream((1000, 1024), &[(reply, payload), (UploadReply::Pong, &[])], 1, fragment_bytes)
        };
        for fragment_bytes in [1, 500, 897, 5000] {
            assert_eq!(parse_prefix(length, fragment_bytes).unwrap(), [(0, block.clone())]);
            for wrong_length in [0, 897, length - 1, length + 1] {
                assert_eq!(parse_prefix(wrong_length, fragment_bytes).unwrap_err().kind(), io::ErrorKind::InvalidData);
            }
        }
    }

    #[test]
    fn refuse_payloads_beyond_the_credit_or_the_model() {
        let build_blocks = |first_block, block_count| UploadReply::Blocks { slice: SLICE, first_block, block_count };
        for (message, expected) in
            [(build_blocks(0, 3), "credit=2"), (build_blocks(3, 1), "no block 3"), (build_lanes(17), "length=17")]
        {
            let error = parse_stream(&[(message, &[0])], 2, 1000).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
