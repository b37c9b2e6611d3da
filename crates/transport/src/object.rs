//! The encrypted form of a result's blocks, and the readers of the streams that carry it.
//!
//! A block is one record with its `BlockHeader`, and one for each 16 KiB of its encoded bytes. A record is a TLS record
//! header, a random nonce, the AES-256-GCM ciphertext and the tag, which also covers the indexes of the block and the
//! record. A holder inserts these records between those of a TLS session, and middleboxes still see valid framing.

use std::io;
use std::time::Duration;

use rustls::crypto::cipher::{NONCE_LEN, make_tls13_aad};
use serde::de::DeserializeOwned;
use shardfold_core::download::object::Secret;
use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::protocol::download::BlockHeader;
use shardfold_core::protocol::hello::Hello;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, BufReader};
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::timeout;

use crate::frame::{FrameDecoder, FrameReader};
use crate::gcm::{GcmKey, TAG_BYTES};
use crate::record::{
    HEADER_BYTES, MAX_PLAINTEXT_BYTES, RecordCipher, build_closed_error, convert_tls_error, count_inner_bytes,
    read_record_length,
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
    fn decrypt_record(&self, block: u32, index: u32, record: &[u8], output: &mut [u8]) -> io::Result<()> {
        let has_length = record.len() == output.len() + OVERHEAD_BYTES;
        let parts = record[HEADER_BYTES..].split_first_chunk().filter(|_| has_length);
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
    /// The length of the last record, if that is still in the buffer of `input`.
    borrowed_count: usize,
    /// A copy of a record that spans several reads.
    assembled: Vec<u8>,
}

/// Returns the length of the record that starts with `bytes`, or of its header while that is incomplete.
fn count_needed_bytes(bytes: &[u8]) -> io::Result<usize> {
    let length = bytes.first_chunk().map_or(HEADER_BYTES, read_record_length);
    if length > MAX_PLAINTEXT_BYTES + OVERHEAD_BYTES {
        return Err(build_data_error(format!("a record has length={length}")));
    }
    Ok(length)
}

impl<R: AsyncBufRead + Unpin> RecordReader<R> {
    pub fn new(input: R, stall_timeout: Duration) -> Self {
        Self { input, stall_timeout, borrowed_count: 0, assembled: Vec::new() }
    }

    async fn read_record(&mut self) -> io::Result<&[u8]> {
        self.input.consume(std::mem::take(&mut self.borrowed_count));
        self.assembled.clear();
        while let missing_count @ 1.. = count_needed_bytes(&self.assembled)? - self.assembled.len() {
            let bytes = timeout(self.stall_timeout, self.input.fill_buf()).await??;
            if bytes.is_empty() {
                return Err(build_closed_error());
            }
            if self.assembled.is_empty()
                && let length = count_needed_bytes(bytes)?
                && length <= bytes.len()
            {
                self.borrowed_count = length;
                // The buffer is not empty, so this reads nothing.
                return Ok(&self.input.fill_buf().await?[..length]);
            }
            let byte_count = missing_count.min(bytes.len());
            self.assembled.extend_from_slice(&bytes[..byte_count]);
            self.input.consume(byte_count);
        }
        Ok(&self.assembled)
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
    pub records: RecordReader<BufReader<OwnedReadHalf>>,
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
        let records = RecordReader::new(BufReader::with_capacity(READ_BUFFER_BYTES, socket), stall_timeout);
        Self { records, session, surplus, decoder, has_hello }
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
    pub async fn read_payload(&mut self, mut payload: &mut [u8]) -> io::Result<()> {
        while !payload.is_empty() {
            if self.surplus.is_empty() {
                let record = self.records.read_record().await?;
                let inner_length = count_inner_bytes(record).map_err(convert_tls_error)?;
                if inner_length <= payload.len() {
                    let byte_count = self.session.decrypt_record_into(record, payload).map_err(convert_tls_error)?;
                    payload = &mut payload[byte_count..];
                    continue;
                }
                self.surplus.resize(inner_length, 0);
                let decrypted = self.session.decrypt_record_into(record, &mut self.surplus);
                self.surplus.truncate(*decrypted.as_ref().unwrap_or(&0));
                decrypted.map_err(convert_tls_error)?;
            }
            let (head, rest) = payload.split_at_mut(self.surplus.len().min(payload.len()));
            head.copy_from_slice(self.surplus.drain(..head.len()).as_slice());
            payload = rest;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shardfold_codec::{Codec, Format};

    use super::*;

    async fn decrypt_block(records: &[u8], key: Secret, block: u32) -> io::Result<(BlockHeader, Vec<u8>)> {
        decrypt_block_from(records, key, block).await
    }

    async fn decrypt_block_from(
        input: impl AsyncBufRead + Unpin,
        key: Secret,
        block: u32,
    ) -> io::Result<(BlockHeader, Vec<u8>)> {
        let (mut reader, cipher) = (RecordReader::new(input, Duration::from_secs(60)), ObjectCipher::new(key));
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
            for read_bytes in [1, 3, 7, 1000, 20_000, records.len()] {
                let input = BufReader::with_capacity(read_bytes, &records[..]);
                assert_eq!(decrypt_block_from(input, key, 5).await.unwrap(), (header, payload.clone()));
            }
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
