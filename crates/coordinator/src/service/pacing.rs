//! Bounds what the sites' large responses (manifests, locations and tensor lists) take of a coordinator's memory and link.
//!
//! Thousands of simultaneous TCP flows overflow the link's queue whatever their windows are, and the losses delay Raft and
//! the aggregators' reports. So responses take turns, with only as many flows as fill the link.

mod flow_limit;
mod turns;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::control::{LONG_POLL_MS, READER_PIN_MS, ReaderId, Request, Response};
use shardfold_transport::{FrameWriter, encode_frame};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::turns::Turns;
use super::server::RESPONSE_TIMEOUT;

/// A response of at most this size fits in TCP's initial window, and is sent at once.
const MAX_UNPACED_BYTES: usize = 16 << 10;
/// The most bytes of manifests that are built and wait for the link.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// A manifest counts toward those for this long into its turn, so that slow sites cannot take them all.
const MAX_COUNTED_DURATION: Duration = Duration::from_secs(2);
/// The bytes per second of all responses that only refresh what a reader has.
const REFRESH_RATE: f64 = 4e6;
const REFRESH_BURST_DURATION: Duration = Duration::from_millis(250);
/// A repeated `GetDownload` then gets `Pending`, and its next repetition renews the pin in time.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(READER_PIN_MS / 3);
// The encoded sizes of the entries of large responses.
const MANIFEST_SLICE_BYTES: usize = 100;
const LOCATED_SLICE_BYTES: usize = 4;
const ENDPOINT_BYTES: usize = 180;

fn estimate_manifest_bytes(response: &Response) -> usize {
    match response {
        Response::Download(it) => it.slices.len() * MANIFEST_SLICE_BYTES + it.endpoints.len() * ENDPOINT_BYTES,
        Response::Locations(it) => it.holders.len() * LOCATED_SLICE_BYTES + it.endpoints.len() * ENDPOINT_BYTES,
        _ => 0,
    }
}

/// The readers that have received a manifest, with the time of their last request for it.
#[derive(Default)]
struct ServedReaders {
    requested_at: HashMap<(RoundId, ReaderId), Instant>,
    next_cleanup_count: usize,
}

impl ServedReaders {
    fn record_request(&mut self, key: (RoundId, ReaderId)) {
        if self.requested_at.len() >= self.next_cleanup_count {
            self.requested_at.retain(|_, time| time.elapsed() < Duration::from_millis(READER_PIN_MS));
            self.next_cleanup_count = 2 * self.requested_at.len();
        }
        self.requested_at.insert(key, Instant::now());
    }
}

pub struct ResponsePacer {
    queued_bytes: Semaphore,
    turns: Turns,
    /// When the refreshes so far will have passed at `REFRESH_RATE`. Waiting for the lock keeps their order.
    refreshed_at: tokio::sync::Mutex<Instant>,
    served_readers: Mutex<ServedReaders>,
    /// The tensor lists that are being sent, and the last one, with their frames.
    model_frames: Mutex<Vec<(Response, Arc<Vec<u8>>)>>,
}

impl Default for ResponsePacer {
    fn default() -> Self {
        Self {
            queued_bytes: Semaphore::new(MAX_QUEUED_BYTES),
            turns: Turns::default(),
            refreshed_at: Instant::now().into(),
            served_readers: Mutex::default(),
            model_frames: Mutex::default(),
        }
    }
}

/// Keeps the client from timing out during `waiting`, by repeating the connection's `poll_ms`.
async fn wait_with_keepalive<T>(
    writer: &mut FrameWriter,
    poll_ms: u64,
    waiting: impl Future<Output = T>,
) -> io::Result<T> {
    let send_keepalives = async {
        loop {
            sleep(Duration::from_millis(LONG_POLL_MS / 2)).await;
            writer.send_message(&Response::PollTime(poll_ms)).await?;
        }
    };
    tokio::select! {
        biased;
        output = waiting => Ok(output),
        result = send_keepalives => result,
    }
}

impl ResponsePacer {
    /// Returns whether `send_response` should send `response` to a site.
    pub fn is_paced(response: &Response) -> bool {
        matches!(response, Response::Model { layout: Some(_), .. })
            || estimate_manifest_bytes(response) > MAX_UNPACED_BYTES
    }

    /// Sends `response` in its turn. One that would wait in memory is dropped, and built again with `handle_request`.
    pub async fn send_response(
        &self,
        (writer, socket): (&mut FrameWriter, &TcpStream),
        poll_ms: u64,
        request: &Request,
        response: Response,
        handle_request: impl Future<Output = Response>,
    ) -> io::Result<()> {
        let request = if let Request::Relay { request, .. } = request { request } else { request };
        let find_reader = |response: &Response| match (request, response) {
            (Request::GetDownload { reader, .. }, Response::Download(download)) => Some((download.name.round, *reader)),
            _ => None,
        };
        let (byte_count, reader) = (estimate_manifest_bytes(&response), find_reader(&response));
        let mut response = Some(response);
        let is_served = |key: &_| self.served_readers.lock().requested_at.contains_key(key);
        if matches!(request, Request::RenewDownload { is_urgent: false, .. }) && !self.try_refresh(byte_count) {
            response = Some(Response::Done);
        } else if let Some(key) = reader.filter(is_served) {
            // A client before 0.8.0 renews its pin with `GetDownload`.
            self.served_readers.lock().record_request(key);
            if !self.try_refresh(byte_count) {
                drop(response.take());
                let waiting = timeout(REFRESH_TIMEOUT, self.wait_for_refresh(byte_count));
                response = wait_with_keepalive(writer, poll_ms, waiting).await?.err().map(|_| Response::Pending);
            }
        }
        let queued_count = response.as_ref().map_or(byte_count, estimate_manifest_bytes).min(MAX_QUEUED_BYTES) as u32;
        let queue_permit = match self.queued_bytes.try_acquire_many(queued_count) {
            Ok(permit) => permit,
            Err(_) => {
                response = None;
                wait_with_keepalive(writer, poll_ms, self.queued_bytes.acquire_many(queued_count))
                    .await?
                    .map_err(io::Error::other)?
            }
        };
        let response = match response {
            Some(response) => response,
            None => handle_request.await,
        };
        let reader = find_reader(&response);
        let frame = self.encode_response(response)?;
        self.send_in_turn((writer, socket), poll_ms, &frame, queue_permit).await?;
        reader.into_iter().for_each(|key| self.served_readers.lock().record_request(key));
        Ok(())
    }

    async fn send_in_turn(
        &self,
        (writer, socket): (&mut FrameWriter, &TcpStream),
        poll_ms: u64,
        frame: &[u8],
        queue_permit: SemaphorePermit<'_>,
    ) -> io::Result<()> {
        if frame.len() <= MAX_UNPACED_BYTES {
            drop(queue_permit);
            return timeout(RESPONSE_TIMEOUT, writer.send_frame(frame)).await?;
        }
        let turn = wait_with_keepalive(writer, poll_ms, self.turns.wait_for_turn(socket)).await??;
        let hold_turn = async move {
            let mut running = std::pin::pin!(turn.run_until_acknowledged());
            let result = timeout(MAX_COUNTED_DURATION, &mut running).await;
            drop(queue_permit);
            match result {
                Ok(result) => result,
                Err(_) => running.await,
            }
        };
        let sending = async { timeout(RESPONSE_TIMEOUT, writer.send_frame(frame)).await? };
        tokio::try_join!(sending, hold_turn).map(drop)
    }

    /// Returns whether `byte_count` bytes fit `REFRESH_RATE` now, and then counts them.
    fn try_refresh(&self, byte_count: usize) -> bool {
        let refreshed_at = self.refreshed_at.try_lock().ok().filter(|time| **time <= Instant::now());
        refreshed_at.map(|mut time| add_refresh_time(&mut time, byte_count)).is_some()
    }

    async fn wait_for_refresh(&self, byte_count: usize) {
        let mut refreshed_at = self.refreshed_at.lock().await;
        sleep_until(*refreshed_at).await;
        add_refresh_time(&mut refreshed_at, byte_count);
    }

    fn encode_response(&self, response: Response) -> io::Result<Arc<Vec<u8>>> {
        let encode = || {
            let mut frame = Vec::new();
            encode_frame(&mut frame, &response).map(|()| Arc::new(frame))
        };
        if !matches!(response, Response::Model { .. }) {
            return encode();
        }
        let mut cached = self.model_frames.lock();
        if let Some((_, frame)) = cached.iter().find(|(model, _)| *model == response) {
            return Ok(frame.clone());
        }
        let frame = encode()?;
        cached.retain(|(_, frame)| Arc::strong_count(frame) > 1);
        cached.push((response, frame.clone()));
        Ok(frame)
    }
}

fn add_refresh_time(refreshed_at: &mut Instant, byte_count: usize) {
    let earliest = Instant::now() - REFRESH_BURST_DURATION;
    *refreshed_at = earliest.max(*refreshed_at) + Duration::from_secs_f64(byte_count as f64 / REFRESH_RATE);
}
