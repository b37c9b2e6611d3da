//! Moves slices from their holders to a sink, with failover and verification.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use shardfold_core::chain::SumKey;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::Geometry;
use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::RateLimiter;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::FetchOptions;
use super::holders::Holders;
use super::read::{ReadError, SliceRead};
use super::stream::Stream;
use crate::client::sleep_with_jitter;
use crate::files::StagedOutput;
use crate::parallel::unwrap_join;
use crate::progress::Progress;
use crate::source::RangeSink;

/// How many slices are read at once. An aggregator admits 8 connections from a site, its upload included.
const MAX_STREAM_COUNT: u64 = 6;
/// A reader with a rate limit opens one stream for this many bytes per second, since holders have few to give.
const RATE_PER_STREAM: u64 = 25_000_000;
/// How long a holder may send nothing. It grows with each failure of a slice, in case all holders are only busy.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const BACKOFF_STEP: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A holder that takes this long to reply `Overloaded` has queued the connection, which then asks again at once.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(900);
/// A holder whose queue is full has seconds of work, and each attempt costs it a handshake.
const OVERLOAD_BACKOFF_STEP: Duration = Duration::from_millis(500);
const MAX_OVERLOAD_BACKOFF: Duration = Duration::from_secs(3);
/// Enough for a corrupt copy, a read that mixed it with a good one, and a repair that is still under way.
const MAX_MISMATCH_COUNT: u32 = 5;
/// A copy can be on its way between two reports, so a slice without a holder counts as lost only after this long.
const LOSS_CONFIRMATION: Duration = Duration::from_secs(2);

pub(super) struct Transfer {
    pub holders: Arc<Holders>,
    pub sink: Arc<dyn RangeSink>,
    pub limiter: RateLimiter,
    pub progress: Progress,
    geometry: Arc<Geometry>,
    staged: Option<Arc<StagedOutput>>,
}

impl Transfer {
    pub fn new(
        holders: Arc<Holders>,
        geometry: Arc<Geometry>,
        sink: Arc<dyn RangeSink>,
        staged: Option<Arc<StagedOutput>>,
        options: &FetchOptions,
    ) -> Self {
        Self {
            holders,
            geometry,
            sink,
            staged,
            limiter: RateLimiter::new(options.max_rate),
            progress: options.progress.clone(),
        }
    }

    /// The order is random, so that the sites of a round spread over the aggregators.
    pub async fn download_slices(self, mut slices: Vec<SliceIndex>) -> Result<()> {
        slices.shuffle(&mut rand::rng());
        let useful_stream_count = self.limiter.get_rate().map_or(u64::MAX, |rate| 1 + rate.div_ceil(RATE_PER_STREAM));
        let stream_count = slices.len().min(useful_stream_count.min(MAX_STREAM_COUNT) as usize);
        let shared = Arc::new((self, Mutex::new(slices)));
        let mut streams = JoinSet::new();
        for _ in 0..stream_count {
            let shared = shared.clone();
            streams.spawn(async move {
                let (transfer, slices) = &*shared;
                let mut stream = Stream::new(transfer.sink.clone());
                let take_slice =
                    |stream: &Stream| transfer.holders.take_next_slice(&mut slices.lock(), stream.get_holder());
                while let Some(slice) = take_slice(&stream) {
                    transfer.download_slice(slice, &mut stream).await?;
                }
                Ok(())
            });
        }
        while let Some(joined) = streams.join_next().await {
            if let Err(error) = unwrap_join(joined) {
                streams.shutdown().await;
                return Err(error);
            }
        }
        Ok(())
    }

    /// The planted bug `bug-torn-read`: odd slices come from the previous kept round, and nothing checks them
    /// against this round's manifest.
    #[cfg(feature = "failpoints")]
    pub async fn download_torn(self, client: &crate::Client, slices: Vec<SliceIndex>) -> Result<()> {
        use shardfold_core::protocol::control::RoundSelector;
        let round = self.holders.get_key_and_digest(SliceIndex(0)).0.name.round;
        for earlier_round in (1..round.0).rev().map(shardfold_core::ids::RoundId) {
            if let Ok(download) = client.get_download(RoundSelector::Exactly(earlier_round), rand::random()).await {
                let (odd_slices, even_slices) = slices.into_iter().partition(|slice| slice.0 % 2 == 1);
                let holders = Arc::new(Holders::new(client.clone(), download));
                let options = FetchOptions { max_rate: self.limiter.get_rate(), progress: self.progress.clone() };
                let earlier = Self::new(holders, self.geometry.clone(), self.sink.clone(), None, &options);
                earlier.download_slices(odd_slices).await?;
                return self.download_slices(even_slices).await;
            }
        }
        self.download_slices(slices).await
    }

    async fn download_slice(&self, slice: SliceIndex, stream: &mut Stream) -> Result<()> {
        let (key, expected_digest) = self.holders.get_key_and_digest(slice);
        let range = self.geometry.get_output_range(self.geometry.get_slice_lanes(slice));
        for attempt in 0..MAX_MISMATCH_COUNT {
            let mut read = SliceRead::new(key, range.clone(), attempt == 0);
            self.read_with_failover(&mut read, stream).await?;
            stream.wait_for_write().await?;
            if Digest::from(read.hasher.finalize()) == expected_digest {
                return self.staged.as_ref().map_or(Ok(()), |staged| staged.record_slice(slice));
            }
            for endpoint in &read.sources {
                tracing::warn!(
                    "slice {slice} of round {} from {} does not match its digest",
                    key.name.round,
                    endpoint.node
                );
                self.holders.record_failure(endpoint);
                let request = DataRequest::Scrub { key };
                let scrubbing = self.holders.send_request(endpoint, stream.idle_channel.take(), &request);
                if !matches!(timeout(STALL_TIMEOUT, scrubbing).await, Ok(Ok((_, Ok(_))))) {
                    tracing::debug!("{} did not confirm the scrub of slice {slice}", endpoint.node);
                }
            }
        }
        let message = format!("no copy of slice {slice} of round {} matches the manifest's digest", key.name.round);
        Err(Error::new(ErrorCode::Unavailable, message))
    }

    /// Acquires a holder of the slice, or fails if the leader keeps listing none.
    async fn wait_for_holder(&self, key: SumKey, stream: &mut Stream) -> Result<Endpoint> {
        let started_at = Instant::now();
        loop {
            if let Some(endpoint) = self.holders.acquire_holder(key.slice, stream.get_holder()) {
                return Ok(endpoint);
            }
            if started_at.elapsed() >= LOSS_CONFIRMATION {
                let message = format!(
                    "slice {} of round {} is lost, because every aggregator that held it was removed; fetch another \
                     round, or have the operator `model publish` a site's copy",
                    key.slice, key.name.round
                );
                return Err(Error::new(ErrorCode::DataLost, message));
            }
            sleep_with_jitter(MAX_BACKOFF).await;
        }
    }

    /// Completes `read`. After a failure the next holder continues at the same offset.
    async fn read_with_failover(&self, read: &mut SliceRead, stream: &mut Stream) -> Result<()> {
        let (mut failure_count, mut overload_count, mut first_failure_at) = (0, 0, None);
        loop {
            let endpoint = self.wait_for_holder(read.key, stream).await?;
            let start_count = read.hasher.count();
            let stall_timeout = (STALL_TIMEOUT * (1 + failure_count / 2)).min(MAX_STALL_TIMEOUT);
            let requested_at = Instant::now();
            let outcome = self.read_from_holder(&endpoint, read, stream, stall_timeout).await;
            self.holders.release_holder(&endpoint);
            if read.hasher.count() > start_count {
                read.sources.push(endpoint.clone());
                (failure_count, first_failure_at) = (0, None);
            }
            let error = match outcome {
                Ok(()) => return Ok(()),
                Err(ReadError::Sink(error)) => return Err(error),
                Err(ReadError::Slow) => {
                    self.holders.demote_holder(&endpoint);
                    continue;
                }
                // Waiting behind other readers is no failure, however long it takes.
                Err(ReadError::Refused(error)) if error.code == ErrorCode::Overloaded => {
                    self.holders.record_rate(&endpoint, 0.0);
                    (overload_count, first_failure_at) = (overload_count + 1, None);
                    if requested_at.elapsed() < MIN_QUEUE_DURATION {
                        stream.idle_channel = None;
                        sleep_with_jitter((OVERLOAD_BACKOFF_STEP * overload_count).min(MAX_OVERLOAD_BACKOFF)).await;
                    }
                    continue;
                }
                Err(ReadError::Refused(error)) => error.to_string(),
                Err(ReadError::Holder(error)) => error.to_string(),
            };
            let cause = format!("{} at {}: {error}", endpoint.node, endpoint.address);
            self.holders.record_failure(&endpoint);
            let message = format!("cannot read slice {} of round {}: {cause}", read.key.slice, read.key.name.round);
            tracing::debug!("{message}");
            // Whatever the timeout, both holders get an attempt.
            let failing_for = first_failure_at.get_or_insert_with(Instant::now).elapsed();
            if failing_for >= self.holders.client.timeout && failure_count > 0 {
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            sleep_with_jitter((BACKOFF_STEP * failure_count).min(MAX_BACKOFF)).await;
            failure_count += 1;
        }
    }
}
