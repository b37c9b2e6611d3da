//! One request to one holder: receives and hashes a slice's bytes, and leaves a holder that is too slow.

use std::io;
use std::ops::Range;
use std::time::Duration;

use shardfold_core::chain::SumKey;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::geometry::get_length;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::Endpoint;
use tokio::time::{Instant, timeout};

use super::stream::Stream;
use super::transfer::Transfer;
use crate::client::choose_chunk_bytes;

/// A multiple of the 16 KiB that BLAKE3 hashes in parallel, and small enough to stay in a core's cache.
const CHUNK_BYTES: u64 = 256 << 10;
/// A write to a device is larger, because it costs a thread switch.
const BLOCKING_CHUNK_BYTES: u64 = 2 << 20;
/// A holder's rate is judged each time that a read has waited this long for it in all.
const RATE_WINDOW: Duration = Duration::from_secs(2);

/// The bytes of one slice that have arrived, possibly from several holders.
pub(super) struct SliceRead {
    pub key: SumKey,
    range: Range<u64>,
    pub hasher: blake3::Hasher,
    pub sources: Vec<Endpoint>,
    /// Only the first attempt leaves a slow holder, because a faster one may be the source of a digest mismatch.
    is_first_attempt: bool,
}

impl SliceRead {
    pub fn new(key: SumKey, range: Range<u64>, is_first_attempt: bool) -> Self {
        Self { key, range, hasher: blake3::Hasher::new(), sources: Vec::new(), is_first_attempt }
    }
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

pub(super) enum ReadError {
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
    /// Reads the rest of the slice from one holder. After an error, `read` has every byte that arrived.
    pub(super) async fn read_from_holder(
        &self,
        endpoint: &Endpoint,
        read: &mut SliceRead,
        stream: &mut Stream,
        stall_timeout: Duration,
    ) -> Result<(), ReadError> {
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
    ) -> Result<(), ReadError> {
        self.holders.record_rate(endpoint, rate);
        let is_far_from_end = remaining_bytes as f64 > 2.0 * rate * RATE_WINDOW.as_secs_f64();
        if read.is_first_attempt && is_far_from_end && self.holders.has_faster_holder(read.key.slice, endpoint, rate) {
            tracing::debug!("leaving {}, which sends slice {} at {rate:.0} bytes/s", endpoint.node, read.key.slice);
            return Err(ReadError::Slow);
        }
        Ok(())
    }
}
