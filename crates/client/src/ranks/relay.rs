//! Sends stripes of an upload through other ranks, where whole aggregators would load the ranks' links unevenly.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::{FrameWriter, RateLimiter};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::RankGroup;
use super::remote::Channel;
use crate::dialer::{Dialer, choose_chunk_bytes};

const CHUNK_BYTES: u64 = 32 << 10;
/// Up to this ratio of the busiest rank's load to the mean, a relay does not repay its copy.
const MAX_LOAD_RATIO: f64 = 1.1;
/// How long a relay may take to join, besides its round trips.
const JOIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Another rank's request to forward `channel` as a stripe of `stream`.
pub(super) struct RelayRequest {
    pub endpoint: Endpoint,
    pub stream: u64,
    pub channel: Channel,
}

/// Returns the fewest ranks that each upload must share for all ranks to have the same load. 1 needs no relay.
fn count_sharing_ranks(target_count: usize, rank_count: usize) -> usize {
    if target_count.next_multiple_of(rank_count) as f64 <= MAX_LOAD_RATIO * target_count as f64 {
        return 1;
    }
    (1..rank_count).find(|count| (count * target_count).is_multiple_of(rank_count)).unwrap_or(rank_count)
}

fn choose_relay_rank(rank: usize, rank_count: usize, sharing_count: usize, stripe_index: usize) -> usize {
    (rank + stripe_index * rank_count / sharing_count) % rank_count
}

impl RankGroup {
    pub fn count_sharing_ranks(&self, target_count: usize) -> usize {
        count_sharing_ranks(target_count, self.rank_count)
    }

    /// Returns those of `stripe_count` stripes that join. This rank relays its own too, so each meets one rate limit.
    pub async fn dial_relays(
        &self,
        endpoint: &Endpoint,
        stream: u64,
        stripe_count: usize,
        sharing_count: usize,
        round_trip: Duration,
    ) -> Vec<FrameWriter> {
        let dials = (0..stripe_count).map(|index| {
            let peer = &self.peers[choose_relay_rank(self.rank, self.rank_count, sharing_count, index)];
            timeout(JOIN_TIMEOUT + 4 * round_trip, peer.open_relay(endpoint.clone(), stream))
        });
        join_all(dials).await.into_iter().flatten().flatten().collect()
    }

    /// Forwards stripes within `limiter`, until the future is dropped.
    pub async fn serve_relays(&self, dialer: Dialer, limiter: &RateLimiter) -> Infallible {
        let mut tasks = JoinSet::new();
        while let Some(request) = self.relay_requests.lock().await.recv().await {
            while tasks.try_join_next().is_some() {}
            tasks.spawn(forward_stripe(dialer.clone(), request, limiter.clone()));
        }
        std::future::pending().await
    }
}

/// An error closes the stripe, upon which the aggregator closes the upload and its rank connects again.
async fn forward_stripe(dialer: Dialer, request: RelayRequest, limiter: RateLimiter) -> io::Result<()> {
    let RelayRequest { endpoint, stream, channel: (mut reader, mut writer) } = request;
    let mut stripe = dialer.dial_stripe(endpoint, stream).await?;
    stripe.limit_unsent_bytes()?;
    reader.limit_unread_bytes()?;
    writer.send_message(&()).await?;
    let mut chunk = vec![0; choose_chunk_bytes(&limiter, CHUNK_BYTES) as usize];
    loop {
        let byte_count = reader.read_partial_payload(&mut chunk).await?;
        limiter.acquire(byte_count as u64).await;
        stripe.write_payload(&chunk[..byte_count]).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_all_ranks_evenly_with_any_aggregator_count() {
        for (target_count, rank_count) in (1..=130).flat_map(|targets| (1..=16).map(move |ranks| (targets, ranks))) {
            let (sharing_count, mut loads) = (count_sharing_ranks(target_count, rank_count), vec![0; rank_count]);
            for target in 0..target_count {
                for index in 0..sharing_count {
                    loads[choose_relay_rank(target % rank_count, rank_count, sharing_count, index)] += rank_count;
                }
            }
            let max_load = MAX_LOAD_RATIO * (target_count * sharing_count) as f64;
            assert!(loads.iter().all(|&load| load as f64 <= max_load), "target_count={target_count}: {loads:?}");
        }
    }
}
