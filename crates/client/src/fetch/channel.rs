//! A download connection to one holder.

use std::io;
use std::time::Duration;

use shardfold_core::download::object::Secret;
use shardfold_core::error::Error;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::download::{DownloadRequest, ReadReply};
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::FrameWriter;
use shardfold_transport::object::{DownloadReader, ObjectCipher};

use crate::dialer::{Dialer, MAX_DATA_MESSAGE_BYTES};

pub(crate) struct Channel {
    pub writer: FrameWriter,
    pub round_trip: Duration,
    reader: DownloadReader,
    is_admitted: bool,
    /// Of the last `ReadReply::Object`.
    cipher: Option<(Secret, ObjectCipher)>,
    /// How many of its blocks have an unread payload.
    encrypted_block_count: u32,
}

impl Channel {
    /// `request` leaves with the first commands, which saves a round trip. After the handshake, the holder may send
    /// nothing for `stall_timeout`.
    pub async fn open(
        dialer: Dialer,
        endpoint: &Endpoint,
        request: DownloadRequest,
        stall_timeout: Duration,
    ) -> io::Result<Self> {
        let (reader, mut writer) = dialer.connect_holder(endpoint).await?;
        writer.queue_message(&DataRequest::Download(request))?;
        let (round_trip, reader) = (writer.get_round_trip()?, DownloadReader::new(reader, stall_timeout));
        Ok(Self { writer, round_trip, reader, is_admitted: false, cipher: None, encrypted_block_count: 0 })
    }

    pub fn is_reading_object(&self) -> bool {
        self.encrypted_block_count > 0
    }

    /// Returns the next reply to the request for `block`. A refused connection reads as `Close`, and each block of an
    /// `Object` as a `Block`. After a `Block`, the caller must call `read_payload`.
    pub async fn read_reply(&mut self, block: u32) -> io::Result<ReadReply> {
        if !std::mem::replace(&mut self.is_admitted, true)
            && let Err::<u64, Error>(error) = self.reader.read_message(MAX_DATA_MESSAGE_BYTES).await?
        {
            return Ok(ReadReply::Close(error));
        }
        loop {
            if let Some((_, cipher)) = self.cipher.as_ref().filter(|_| self.is_reading_object()) {
                return self.reader.records.read_block_header(cipher, block).await.map(ReadReply::Block);
            }
            match self.reader.read_message(MAX_DATA_MESSAGE_BYTES).await? {
                ReadReply::Object { key, block_count } => {
                    self.cipher.take_if(|(known_key, _)| *known_key != key);
                    self.cipher.get_or_insert_with(|| (key, ObjectCipher::new(key)));
                    self.encrypted_block_count = block_count;
                }
                reply => return Ok(reply),
            }
        }
    }

    pub async fn read_payload(&mut self, block: u32, payload: &mut [u8]) -> io::Result<()> {
        let Some((_, cipher)) = self.cipher.as_ref().filter(|_| self.is_reading_object()) else {
            return self.reader.read_payload(payload).await;
        };
        self.reader.records.read_block_payload(cipher, block, payload).await?;
        self.encrypted_block_count -= 1;
        Ok(())
    }
}
