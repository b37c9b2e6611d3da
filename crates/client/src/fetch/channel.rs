//! A download connection to one holder.

use std::io;
use std::time::Duration;

use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::error::Error;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::download::{DownloadRequest, ReadReply};
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::{FrameReader, FrameWriter};
use tokio::time::timeout;

use crate::client::{Client, MAX_DATA_MESSAGE_BYTES};

pub(crate) struct Channel {
    pub writer: FrameWriter,
    pub round_trip: Duration,
    reader: FrameReader,
    /// How long the holder may send nothing.
    stall_timeout: Duration,
    is_admitted: bool,
}

impl Channel {
    /// `request` leaves with the first commands, which saves a round trip.
    pub async fn open(
        client: &Client,
        endpoint: &Endpoint,
        request: DownloadRequest,
        stall_timeout: Duration,
    ) -> io::Result<Self> {
        let (reader, mut writer) = timeout(stall_timeout, client.connect_aggregator(endpoint)).await??;
        writer.queue_message(&DataRequest::Download(request))?;
        Ok(Self { round_trip: writer.get_round_trip()?, reader, writer, stall_timeout, is_admitted: false })
    }

    /// A refused connection reads as `Close`. After a `Block`, the caller must call `read_payload`.
    pub async fn read_reply(&mut self) -> io::Result<ReadReply> {
        if !std::mem::replace(&mut self.is_admitted, true)
            && let Err::<u64, Error>(error) = self.read_message().await?
        {
            return Ok(ReadReply::Close(error));
        }
        match self.read_message().await? {
            ReadReply::Block(header) if header.length as usize > BLOCK_BYTES => {
                Err(io::Error::new(io::ErrorKind::InvalidData, format!("a block has length={}", header.length)))
            }
            reply => Ok(reply),
        }
    }

    pub async fn read_payload(&mut self, mut payload: &mut [u8]) -> io::Result<()> {
        while !payload.is_empty() {
            let byte_count = timeout(self.stall_timeout, self.reader.read_partial_payload(payload)).await??;
            payload = &mut payload[byte_count..];
        }
        Ok(())
    }

    async fn read_message<T: serde::de::DeserializeOwned>(&mut self) -> io::Result<T> {
        timeout(self.stall_timeout, self.reader.read_message(MAX_DATA_MESSAGE_BYTES)).await?
    }
}
