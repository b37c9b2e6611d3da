//! Spreads an upload over several TCP connections where a few flows cannot fill the path.

use std::io;
use std::time::Duration;

use shardfold_core::error::Result;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::{FrameReader, FrameWriter};

use crate::client::Client;
use crate::dialer::read_admission;

/// How many flows a distant site uses in each direction, unless it has more aggregators than that.
pub(crate) const TARGET_FLOW_COUNT: u64 = 32;
/// What a flow can keep in flight on a poor path: CUBIC's window at 0.3% loss.
const RELIABLE_WINDOW_BYTES: f64 = 32_000.0;
/// A flow with fewer bytes to move does not repay its handshake.
pub(crate) const MIN_FLOW_BYTES: u64 = 1 << 20;
/// What a flow keeps in flight without loss, under a stock kernel's buffer limits.
const STOCK_WINDOW_BYTES: f64 = 2.5e6;
/// A flow with fewer bytes ends soon after it has reached that window.
const MIN_FULL_FLOW_BYTES: u64 = 32 * MIN_FLOW_BYTES;
/// The bytes per second that an upload without a rate limit has flows for: 10 Gbit/s.
const DEFAULT_UPLOAD_RATE: u64 = 1_250_000_000;
const MAX_STRIPE_COUNT: u64 = 32;
/// Below this round trip, a stock kernel's window lets one flow carry more than a core can encrypt.
pub(crate) const MIN_STRIPED_ROUND_TRIP: Duration = Duration::from_millis(3);

pub(crate) struct StripedStream {
    pub reader: FrameReader,
    pub writer: FrameWriter,
    /// Its bytes leave through the site's ranks, each of which applies its own rate limit.
    pub is_relayed: bool,
}

/// Returns how many flows reliably carry `rate` bytes per second.
pub(crate) fn count_needed_flows(rate: f64, round_trip: Duration) -> u64 {
    (rate * round_trip.as_secs_f64() / RELIABLE_WINDOW_BYTES).ceil() as u64
}

/// Returns the flows for each of `target_count` aggregators: enough for a lossy path, and for the kernel's windows.
fn choose_stripe_count(round_trip: Duration, target_count: u64, byte_count: u64, max_rate: Option<u64>) -> u32 {
    let needed_count = max_rate.map_or(u64::MAX, |rate| count_needed_flows(rate as f64, round_trip));
    let lossy_count = needed_count.min(byte_count / MIN_FLOW_BYTES).min(TARGET_FLOW_COUNT);
    let in_flight_bytes = max_rate.unwrap_or(DEFAULT_UPLOAD_RATE) as f64 * round_trip.as_secs_f64();
    let window_count = ((in_flight_bytes / STOCK_WINDOW_BYTES) as u64).min(byte_count / MIN_FULL_FLOW_BYTES);
    (lossy_count / target_count).max(window_count.div_ceil(target_count)).min(MAX_STRIPE_COUNT) as u32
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
    ) -> io::Result<Result<StripedStream>> {
        let dialer = self.create_dialer();
        let (mut reader, mut writer) = dialer.connect_aggregator(endpoint).await?;
        // A new connection's own round trip includes the queue of a full link, which stripes would overflow.
        let queued_round_trip = writer.get_round_trip()?;
        let round_trip = self.tls.get_lowest_round_trip(&endpoint.address).unwrap_or(queued_round_trip);
        let (is_distant, target_count) = (round_trip >= MIN_STRIPED_ROUND_TRIP, target_count.max(1));
        // On an unlimited local network the CPU is the limit, and a relay only adds work.
        let group = self.ranks.as_ref().filter(|_| is_distant || max_rate.is_some());
        let sharing_count = group.map_or(1, |group| group.count_sharing_ranks(target_count));
        let count =
            if is_distant { choose_stripe_count(round_trip, target_count as u64, byte_count, max_rate) } else { 1 };
        let count = count.max(1).next_multiple_of(sharing_count as u32).min(MAX_STRIPE_COUNT as u32);
        let stream = rand::random();
        if count > 1 {
            writer.queue_message(&DataRequest::Stripe { stream, count })?;
        }
        writer.send_message(request).await?;
        let mut grant = if count > 1 { read_admission(&mut reader).await? } else { Ok(0) };
        if grant.is_ok() {
            grant = read_admission(&mut reader).await?.and(grant);
        }
        let granted_count = match grant {
            Ok(granted_count) => granted_count.min(count.into()) as usize,
            Err(error) => return Ok(Err(error)),
        };
        let Some(group) = group.filter(|_| sharing_count > 1) else {
            (0..granted_count).for_each(|_| writer.add_stripe(dialer.clone().dial_stripe(endpoint.clone(), stream)));
            return Ok(Ok(StripedStream { reader, writer, is_relayed: false }));
        };
        let relays = group.dial_relays(endpoint, stream, granted_count, sharing_count, queued_round_trip).await;
        let is_relayed = !relays.is_empty();
        relays.into_iter().for_each(|relay| writer.add_stripe(async { Ok(relay) }));
        Ok(Ok(StripedStream { reader, writer, is_relayed }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_enough_flows_for_ten_gigabits_at_250_ms() {
        for target_count in 4..=1024 {
            let stripe_count = choose_stripe_count(Duration::from_millis(250), target_count, 120_000_000_000, None);
            let in_flight_bytes = f64::from(stripe_count) * target_count as f64 * STOCK_WINDOW_BYTES;
            assert!(in_flight_bytes / 0.25 >= 1.25e9, "target_count={target_count}");
            assert!(target_count < 128 || stripe_count == 1, "target_count={target_count}");
        }
    }

    #[test]
    fn open_no_stripe_for_a_slow_site_or_a_small_update() {
        assert!(choose_stripe_count(Duration::from_millis(100), 16, 200_000_000, Some(5_000_000)) <= 1);
        assert!(choose_stripe_count(Duration::from_millis(250), 4, 4_000_000, None) <= 1);
    }
}
