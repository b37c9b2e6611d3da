//! Moves slices from their holders to a sink, with failover and verification.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use shardfold_core::chain::SumKey;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::RateLimiter;
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};
use tokio::time::{Instant, timeout};

use super::FetchOptions;
use super::holders::{Channel, Holders};
use crate::client::{choose_chunk_bytes, sleep_with_jitter};
use crate::files::StagedOutput;
use crate::page_buffer::PageBuffer;
use crate::parallel::unwrap_join;
use crate::progress::Progress;
use crate::source::RangeSink;

/// How many slices are read at once. An aggregator admits 8 connections from a site, its upload included.
const MAX_STREAM_COUNT: u64 = 6;
/// A reader with a rate limit opens one stream for this many bytes per second, since holders have few to give.
const RATE_PER_STREAM: u64 = 25_000_000;
/// A multiple of the 16 KiB that BLAKE3 hashes in parallel, and small enough to stay in a core's cache.
const CHUNK_BYTES: u64 = 256 << 10;
/// A write to a device is larger, because it costs a thread switch.
const BLOCKING_CHUNK_BYTES: u64 = 2 << 20;
/// How long a holder may send nothing. It grows with each failure of a slice, in case all holders are only busy.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A holder's rate is judged each time that a read has waited this long for it in all.
const RATE_WINDOW: Duration = Duration::from_secs(2);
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
    holders: Arc<Holders>,
    geometry: Arc<Geometry>,
    sink: Arc<dyn RangeSink>,
    staged: Option<Arc<StagedOutput>>,
    limiter: RateLimiter,
    progress: Progress,
}

/// The bytes of one slice that have arrived, possibly from several holders.
struct SliceRead {
    key: SumKey,
    range: Range<u64>,
    hasher: blake3::Hasher,
    sources: Vec<Endpoint>,
    /// Only the first attempt leaves a slow holder, because a faster one may be the source of a digest mismatch.
    is_first_attempt: bool,
}

/// Measures a holder by the time spent waiting for it, which excludes the rate limit and the sink.
#[derive(Default)]
struct RateMeter {
    byte_count: usize,
    waited: Duration,
}

impl RateMeter {
    /// Returns the bytes per second since the last call.
    fn take_rate(&mut self) -> f64 {
        let Self { byte_count, waited } = std::mem::take(self);
        byte_count as f64 / waited.as_secs_f64()
    }
}

enum ReadError {
    Holder(io::Error),
    Refused(Error),
    /// Another holder is expected to be much faster.
    Slow,
    Sink(Error),
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        Self::Holder(error)
    }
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
                let mut stream = Stream {
                    sink: transfer.sink.clone(),
                    idle_channel: None,
                    buffer: PageBuffer::default(),
                    pending_write: None,
                };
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
            if let Ok(download) = client.get_download(RoundSelector::Exactly(earlier_round)).await {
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
            let mut read = SliceRead {
                key,
                range: range.clone(),
                hasher: blake3::Hasher::new(),
                sources: Vec::new(),
                is_first_attempt: attempt == 0,
            };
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

    async fn read_from_holder(
        &self,
        endpoint: &Endpoint,
        read: &mut SliceRead,
        stream: &mut Stream,
        stall_timeout: Duration,
    ) -> std::result::Result<(), ReadError> {
        let remaining = read.range.start + read.hasher.count()..read.range.end;
        let requested_at = Instant::now();
        let request = DataRequest::Read { key: read.key, offset: read.hasher.count() };
        let reply =
            timeout(stall_timeout, self.holders.send_request(endpoint, stream.idle_channel.take(), &request)).await;
        let (mut channel, reply) = reply.map_err(io::Error::from)??;
        let byte_count = match reply {
            Ok(byte_count) => byte_count,
            Err(error) => {
                stream.idle_channel = (error.code == ErrorCode::Overloaded).then_some(channel);
                return Err(ReadError::Refused(error));
            }
        };
        if byte_count != remaining.end - remaining.start {
            let message = format!("it has {byte_count} bytes, expected {}", remaining.end - remaining.start);
            return Err(io::Error::other(message).into());
        }
        let max_chunk_bytes = if self.sink.is_blocking() { BLOCKING_CHUNK_BYTES } else { CHUNK_BYTES };
        let chunk_bytes = choose_chunk_bytes(&self.limiter, max_chunk_bytes);
        // The request's time keeps a slice that fits in the socket buffers from measuring as a memory copy.
        let mut meter = RateMeter { byte_count: 0, waited: requested_at.elapsed().min(RATE_WINDOW / 2) };
        let mut offset = remaining.start;
        while offset < remaining.end {
            let length = match get_length(&(offset..remaining.end)) {
                length if length as u64 <= chunk_bytes => length,
                _ => self.sink.align_length(offset, chunk_bytes as usize),
            };
            self.limiter.acquire(length as u64).await;
            let buffer = stream.buffer.get_bytes_mut(length);
            let mut filled_count = 0;
            let outcome = async {
                while filled_count < length {
                    let (started_at, unfilled) = (Instant::now(), &mut buffer[filled_count..]);
                    let byte_count = timeout(stall_timeout, channel.reader.read_partial_payload(unfilled)).await;
                    let byte_count = byte_count.map_err(io::Error::from)??;
                    filled_count += byte_count;
                    meter.byte_count += byte_count;
                    meter.waited += started_at.elapsed();
                    if meter.waited >= RATE_WINDOW {
                        self.check_rate(
                            endpoint,
                            read,
                            meter.take_rate(),
                            remaining.end - offset - filled_count as u64,
                        )?;
                    }
                }
                Ok::<(), ReadError>(())
            };
            let outcome = outcome.await;
            // An unfinished chunk is kept, so that every attempt advances however slow it is.
            read.hasher.update(&buffer[..filled_count]);
            self.progress.add_transferred_bytes(filled_count as u64);
            if filled_count > 0 {
                stream.write_buffer(offset, filled_count).await.map_err(ReadError::Sink)?;
            }
            outcome?;
            offset += length as u64;
        }
        if meter.byte_count > 0 {
            self.holders.record_rate(endpoint, meter.take_rate());
        }
        stream.idle_channel = Some(channel);
        Ok(())
    }

    /// Records `rate`, and fails if another holder should send the slice's `remaining_bytes`.
    fn check_rate(
        &self,
        endpoint: &Endpoint,
        read: &SliceRead,
        rate: f64,
        remaining_bytes: u64,
    ) -> std::result::Result<(), ReadError> {
        self.holders.record_rate(endpoint, rate);
        let is_far_from_end = remaining_bytes as f64 > 2.0 * rate * RATE_WINDOW.as_secs_f64();
        if read.is_first_attempt && is_far_from_end && self.holders.has_faster_holder(read.key.slice, endpoint, rate) {
            tracing::debug!("leaving {}, which sends slice {} at {rate:.0} bytes/s", endpoint.node, read.key.slice);
            return Err(ReadError::Slow);
        }
        Ok(())
    }
}

/// Reads one slice at a time. A blocking write overlaps with the receipt of the next chunk.
struct Stream {
    sink: Arc<dyn RangeSink>,
    idle_channel: Option<Channel>,
    buffer: PageBuffer,
    pending_write: Option<JoinHandle<Result<PageBuffer>>>,
}

impl Stream {
    fn get_holder(&self) -> Option<&Endpoint> {
        self.idle_channel.as_ref().map(|channel| &channel.endpoint)
    }

    async fn write_buffer(&mut self, offset: u64, length: usize) -> Result<()> {
        if !self.sink.is_blocking() {
            return self.sink.write_range(offset, self.buffer.get_bytes_mut(length));
        }
        let spare_buffer = self.wait_for_write().await?;
        let (sink, mut buffer) = (self.sink.clone(), std::mem::replace(&mut self.buffer, spare_buffer));
        self.pending_write =
            Some(spawn_blocking(move || sink.write_range(offset, buffer.get_bytes_mut(length)).map(|()| buffer)));
        Ok(())
    }

    /// Returns the buffer of the pending write, for reuse.
    async fn wait_for_write(&mut self) -> Result<PageBuffer> {
        match self.pending_write.take() {
            Some(write) => unwrap_join(write.await),
            None => Ok(PageBuffer::default()),
        }
    }
}
