//! Spreads an upload over several TCP connections where a few flows cannot fill the path.

use std::io;
use std::time::Duration;

use shardfold_core::error::Result;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::{FrameReader, FrameWriter};

use crate::client::{Client, MAX_DATA_MESSAGE_BYTES};

/// How many flows a distant site uses in each direction, unless it has more aggregators than that.
pub(crate) const TARGET_FLOW_COUNT: u64 = 32;
/// What a flow can keep in flight on a poor path: CUBIC's window at 0.3% loss.
const RELIABLE_WINDOW_BYTES: f64 = 32_000.0;
/// A flow with fewer bytes to move does not repay its handshake.
pub(crate) const MIN_FLOW_BYTES: u64 = 1 << 20;
/// Below this round trip, a stock kernel's window lets one flow carry more than a core can encrypt.
pub(crate) const MIN_STRIPED_ROUND_TRIP: Duration = Duration::from_millis(3);
const REPLY_TIMEOUT: Duration = Duration::from_secs(8);

/// Returns how many flows reliably carry `rate` bytes per second.
pub(crate) fn count_needed_flows(rate: f64, round_trip: Duration) -> u64 {
    (rate * round_trip.as_secs_f64() / RELIABLE_WINDOW_BYTES).ceil() as u64
}

async fn read_reply(reader: &mut FrameReader) -> io::Result<Result<u64>> {
    tokio::time::timeout(REPLY_TIMEOUT, reader.read_message(MAX_DATA_MESSAGE_BYTES)).await?
}

impl Client {
    /// Sends `request` on a new connection, which is one of `target_count` that together send `byte_count` bytes.
    pub(crate) async fn open_striped_stream(
        &self,
        endpoint: &Endpoint,
        request: &DataRequest,
        target_count: usize,
        byte_count: u64,
        max_rate: Option<u64>,
    ) -> io::Result<Result<(FrameReader, FrameWriter)>> {
        let (mut reader, mut writer) = self.connect_aggregator(endpoint).await?;
        let round_trip = writer.get_round_trip()?;
        let needed_count = max_rate.map_or(u64::MAX, |rate| count_needed_flows(rate as f64, round_trip));
        let flow_count = needed_count.min(byte_count / MIN_FLOW_BYTES).min(TARGET_FLOW_COUNT);
        let (stream, count) = (rand::random(), (flow_count / target_count.max(1) as u64) as u32);
        let is_striped = count > 1 && round_trip >= MIN_STRIPED_ROUND_TRIP;
        if is_striped {
            writer.queue_message(&DataRequest::Stripe { stream, count })?;
        }
        writer.send_message(request).await?;
        if is_striped {
            match read_reply(&mut reader).await? {
                Ok(granted_count) => (0..granted_count.min(count.into()))
                    .for_each(|_| writer.add_stripe(self.clone().dial_stripe(endpoint.clone(), stream))),
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(read_reply(&mut reader).await?.map(|_| (reader, writer)))
    }

    async fn dial_stripe(self, endpoint: Endpoint, stream: u64) -> io::Result<FrameWriter> {
        let (mut reader, mut writer) = self.connect_aggregator(&endpoint).await?;
        writer.send_message(&DataRequest::Join { stream }).await?;
        read_reply(&mut reader).await?.map_err(io::Error::other)?;
        Ok(writer)
    }
}
