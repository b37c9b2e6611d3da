//! Connections to aggregators.

use std::io;
use std::time::Duration;

use shardfold_core::error::Result;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::{
    ExpectedPeer, FrameReader, FrameWriter, RateLimiter, TlsContext, TrafficClass, apply_jitter, get_retry_delay,
    scale_timeout,
};

use crate::control::ReloadingControl;

/// The largest message from an aggregator.
pub(crate) const MAX_DATA_MESSAGE_BYTES: usize = 64 << 10;
const REPLY_TIMEOUT: Duration = Duration::from_secs(8);

/// Returns a power of two from 1 KiB to `max_bytes` that is at most 20 ms of traffic, so that a limited rate is even.
pub(crate) fn choose_chunk_bytes(limiter: &RateLimiter, max_bytes: u64) -> u64 {
    limiter.get_rate().map_or(max_bytes, |rate| 1 << (rate / 50).clamp(1 << 10, max_bytes).ilog2())
}

/// Reads the reply to the request that opens a connection.
pub(crate) async fn read_admission(reader: &mut FrameReader) -> io::Result<Result<u64>> {
    let timeout = scale_timeout(reader.get_socket(), REPLY_TIMEOUT)?;
    tokio::time::timeout(timeout, reader.read_message(MAX_DATA_MESSAGE_BYTES)).await?
}

/// Connects with the profile's current credentials.
#[derive(Clone)]
pub(crate) struct Dialer {
    tls: TlsContext,
    control: ReloadingControl,
}

impl Dialer {
    pub fn new(tls: TlsContext, control: ReloadingControl) -> Self {
        Self { tls, control }
    }

    pub async fn connect_aggregator(&self, endpoint: &Endpoint) -> io::Result<(FrameReader, FrameWriter)> {
        self.control.prepare_dial().await;
        connect_endpoint(&self.tls, endpoint).await
    }

    /// Connects for a download, which a busy aggregator admits after uploads.
    pub async fn connect_holder(&self, endpoint: &Endpoint) -> io::Result<(FrameReader, FrameWriter)> {
        self.control.prepare_dial().await;
        connect_endpoint(&self.tls.clone().with_traffic_class(TrafficClass::Reader), endpoint).await
    }

    pub async fn dial_stripe(self, endpoint: Endpoint, stream: u64) -> io::Result<FrameWriter> {
        let (mut reader, mut writer) = loop {
            match self.connect_aggregator(&endpoint).await {
                Err(error) if let Some(delay) = get_retry_delay(&error) => {
                    tokio::time::sleep(apply_jitter(delay)).await
                }
                result => break result?,
            }
        };
        writer.send_message(&DataRequest::Join { stream }).await?;
        read_admission(&mut reader).await?.map_err(io::Error::other)?;
        Ok(writer)
    }
}

async fn connect_endpoint(tls: &TlsContext, endpoint: &Endpoint) -> io::Result<(FrameReader, FrameWriter)> {
    // Boxed, so that the handshake's state does not stay in the task for the life of the connection.
    Ok(Box::pin(tls.connect(&endpoint.address, ExpectedPeer::Aggregator(endpoint.node.clone()))).await?.split())
}
