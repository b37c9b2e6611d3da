//! The encrypted form of a result's blocks, and the readers of the streams that carry it.
//!
//! A block is one record with its `BlockHeader`, and one for each 16 KiB of its encoded bytes. A record is a TLS record
//! header, a random nonce, the AES-256-GCM ciphertext and the tag, which also covers the indexes of the block and the
//! record. A holder inserts these records between those of a TLS session, and middleboxes still see valid framing.

use std::io;
use std::ops::Range;
use std::time::Duration;

use rustls::crypto::cipher::{NONCE_LEN, make_tls13_aad};
use serde::de::DeserializeOwned;
use shardfold_core::download::object::Secret;
use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::protocol::download::BlockHeader;
use shardfold_core::protocol::hello::Hello;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::timeout;

use crate::frame::{FrameDecoder, FrameReader};
use crate::gcm::{GcmKey, TAG_BYTES};
use crate::record::{
    HEADER_BYTES, MAX_PLAINTEXT_BYTES, RecordCipher, build_closed_error, convert_tls_error, read_record_length,
};

const OVERHEAD_BYTES: usize = HEADER_BYTES + NONCE_LEN + TAG_BYTES;
const MAX_BLOCK_HEADER_BYTES: usize = 64;
pub const MAX_ENCRYPTED_BLOCK_BYTES: usize =
    MAX_BLOCK_HEADER_BYTES + BLOCK_BYTES + (1 + BLOCK_BYTES / MAX_PLAINTEXT_BYTES) * OVERHEAD_BYTES;
const READ_BUFFER_BYTES: usize = 2 * MAX_ENCRYPTED_BLOCK_BYTES;

fn build_data_error(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

fn build_aad(block: u32, record_index: u32) -> [u8; 8] {
    (u64::from(block) << 32 | u64::from(record_index)).to_be_bytes()
}

pub struct ObjectCipher(GcmKey);

impl ObjectCipher {
    pub fn new(key: Secret) -> Self {
        Self(GcmKey::new(&key.0))
    }

    /// Writes the records of `block` to the start of `output`, and returns their length.
    pub fn encrypt_block(
        &self,
        block: u32,
        header: BlockHeader,
        encoded: &[u8],
        output: &mut [u8],
    ) -> io::Result<usize> {
        let (header, mut length) = (rmp_serde::to_vec(&header).map_err(io::Error::other)?, 0);
        for (index, plaintext) in (0..).zip(std::iter::once(&header[..]).chain(encoded.chunks(MAX_PLAINTEXT_BYTES))) {
            let record = &mut output[length..][..plaintext.len() + OVERHEAD_BYTES];
            // A counter would repeat when an object is built again, possibly from a damaged copy.
            let (record_header, nonce) =
                (make_tls13_aad(record.len() - HEADER_BYTES), rand::random::<[u8; NONCE_LEN]>());
            length += record.len();
            let (prefix, ciphertext) = record.split_at_mut(HEADER_BYTES + NONCE_LEN);
            prefix[..HEADER_BYTES].copy_from_slice(&record_header);
            prefix[HEADER_BYTES..].copy_from_slice(&nonce);
            let aad = build_aad(block, index);
            self.0.encrypt_into(nonce, &aad, [plaintext, &[]], ciphertext).map_err(convert_tls_error)?;
        }
        Ok(length)
    }

    /// Fails unless the record is authentic and its plaintext fills `output`.
    fn decrypt_record(&self, block: u32, index: u32, record: &mut [u8], output: &mut [u8]) -> io::Result<()> {
        let has_length = record.len() == output.len() + OVERHEAD_BYTES;
        let parts = record[HEADER_BYTES..].split_first_chunk_mut().filter(|_| has_length);
        parts
            .and_then(|(nonce, ciphertext)| {
                self.0.decrypt_into(*nonce, &build_aad(block, index), ciphertext, output).ok()
            })
            .ok_or_else(|| build_data_error(format!("block {block} fails its authentication")))
    }
}

/// Splits a stream into records. Wrong bytes are an `InvalidData` error. No method is cancel safe.
pub struct RecordReader<R> {
    input: R,
    /// How long `input` may deliver no byte.
    stall_timeout: Duration,
    buffer: Vec<u8>,
    consumed_count: usize,
}

impl<R: AsyncRead + Unpin> RecordReader<R> {
    pub fn new(input: R, stall_timeout: Duration) -> Self {
        Self { input, stall_timeout, buffer: Vec::with_capacity(READ_BUFFER_BYTES), consumed_count: 0 }
    }

    /// Returns the range of the next `byte_count` bytes in the buffer.
    async fn fill_buffer(&mut self, byte_count: usize) -> io::Result<Range<usize>> {
        while self.buffer.len() < self.consumed_count + byte_count {
            self.buffer.drain(..std::mem::take(&mut self.consumed_count));
            if timeout(self.stall_timeout, self.input.read_buf(&mut self.buffer)).await?? == 0 {
                return Err(build_closed_error());
            }
        }
        Ok(self.consumed_count..self.consumed_count + byte_count)
    }

    async fn read_record(&mut self) -> io::Result<&mut [u8]> {
        let header = self.fill_buffer(HEADER_BYTES).await?;
        let length = read_record_length(self.buffer[header].try_into().expect("the range has a header's length"));
        if length > MAX_PLAINTEXT_BYTES + OVERHEAD_BYTES {
            return Err(build_data_error(format!("a record has length={length}")));
        }
        let record = self.fill_buffer(length).await?;
        self.consumed_count = record.end;
        Ok(&mut self.buffer[record])
    }

    pub async fn read_block_header(&mut self, cipher: &ObjectCipher, block: u32) -> io::Result<BlockHeader> {
        let (record, mut bytes) = (self.read_record().await?, [0; MAX_BLOCK_HEADER_BYTES]);
        let bytes = &mut bytes[..record.len().saturating_sub(OVERHEAD_BYTES).min(MAX_BLOCK_HEADER_BYTES)];
        cipher.decrypt_record(block, 0, record, bytes)?;
        rmp_serde::from_slice(bytes).map_err(build_data_error)
    }

    /// `payload` has the length in the block's header.
    pub async fn read_block_payload(
        &mut self,
        cipher: &ObjectCipher,
        block: u32,
        payload: &mut [u8],
    ) -> io::Result<()> {
        for (index, part) in (1..).zip(payload.chunks_mut(MAX_PLAINTEXT_BYTES)) {
            cipher.decrypt_record(block, index, self.read_record().await?, part)?;
        }
        Ok(())
    }
}

/// The receiving half of a download connection. Unlike `FrameReader` it decrypts no record ahead, because a message
/// can announce the records of an object.
pub struct DownloadReader {
    pub records: RecordReader<OwnedReadHalf>,
    session: RecordCipher,
    /// The unread plaintext of the session's last record.
    surplus: Vec<u8>,
    decoder: FrameDecoder,
    has_hello: bool,
}

impl DownloadReader {
    /// Nothing has been read from `reader`.
    pub fn new(reader: FrameReader, stall_timeout: Duration) -> Self {
        let (socket, session) = reader.into_stream().into_parts();
        let (surplus, decoder, has_hello) = Default::default();
        Self { records: RecordReader::new(socket, stall_timeout), session, surplus, decoder, has_hello }
    }

    pub async fn read_message<T: DeserializeOwned>(&mut self, max_bytes: usize) -> io::Result<T> {
        if !std::mem::replace(&mut self.has_hello, true) {
            self.read_frame::<Hello>(max_bytes).await?;
        }
        self.read_frame(max_bytes).await
    }

    async fn read_frame<T: DeserializeOwned>(&mut self, max_bytes: usize) -> io::Result<T> {
        let mut decoder = std::mem::take(&mut self.decoder);
        while let unfilled @ [_, ..] = decoder.get_unfilled(max_bytes)? {
            let byte_count = unfilled.len();
            self.read_payload(unfilled).await?;
            decoder.mark_filled(byte_count);
        }
        self.decoder = decoder;
        self.decoder.take_message()
    }

    /// Fills `payload` with the session's plaintext.
    pub async fn read_payload(&mut self, payload: &mut [u8]) -> io::Result<()> {
        let mut filled_count = self.surplus.len().min(payload.len());
        payload[..filled_count].copy_from_slice(self.surplus.drain(..filled_count).as_slice());
        while filled_count < payload.len() {
            let record = self.records.read_record().await?;
            let (byte_count, surplus) =
                self.session.decrypt_record(record, &mut payload[filled_count..]).map_err(convert_tls_error)?;
            filled_count += byte_count;
            self.surplus.extend_from_slice(surplus);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shardfold_codec::{Codec, Format};

    use super::*;

    async fn decrypt_block(records: &[u8], key: Secret, block: u32) -> io::Result<(BlockHeader, Vec<u8>)> {
        let (mut reader, cipher) = (RecordReader::new(records, Duration::from_secs(60)), ObjectCipher::new(key));
        let header = reader.read_block_header(&cipher, block).await?;
        let mut payload = vec![0; header.length as usize];
        reader.read_block_payload(&cipher, block, &mut payload).await.map(|()| (header, payload))
    }

    #[tokio::test]
    async fn decrypt_only_the_unchanged_block_with_its_key_and_index() {
        for length in [1, MAX_PLAINTEXT_BYTES + 1, BLOCK_BYTES] {
            let (key, payload) = (Secret([1; 32]), vec![7; length]);
            let header =
                BlockHeader { codec: Codec::Difference(Format::BF16), length: length as u32, reference: u64::MAX };
            let [records, repeated] = [(); 2].map(|()| {
                let mut records = vec![0; MAX_ENCRYPTED_BLOCK_BYTES];
                let length = ObjectCipher::new(key).encrypt_block(5, header, &payload, &mut records).unwrap();
                records[..length].to_vec()
            });
            assert_ne!(records, repeated);
            assert_eq!(decrypt_block(&records, key, 5).await.unwrap(), (header, payload));
            assert!(decrypt_block(&records, key, 6).await.is_err());
            assert!(decrypt_block(&records, Secret([2; 32]), 5).await.is_err());
            assert!(decrypt_block(&records[..records.len() - 1], key, 5).await.is_err());
            for index in [3, 4, HEADER_BYTES, 30, records.len() - TAG_BYTES - 1, records.len() - 1] {
                let mut changed = records.clone();
                changed[index] ^= 0x80;
                assert!(decrypt_block(&changed, key, 5).await.is_err(), "length={length}, index={index}");
            }
        }
    }
}
