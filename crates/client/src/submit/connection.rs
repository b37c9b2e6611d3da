//! The upload connection to one aggregator: it reconnects, and answers commands in their order.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};
use std::time::Duration;

use shardfold_codec::{Codec, Format};
use shardfold_core::digest::SliceChecksum;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::geometry::get_length;
use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::data::{DataRequest, PING_INTERVAL_MS, UploadCommand, UploadCompression, UploadReply};
use shardfold_core::protocol::view::Endpoint;
use shardfold_core::rebase::LaneMask;
use shardfold_transport::{
    Backoff, CODEC_BYTES_PER_SECOND, FrameReader, FrameWriter, RateLimiter, ThrottleDetector, apply_jitter,
    get_retry_delay, is_link_slower_than_codec,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::prepare::count_update_bytes;
use super::session::Session;
use crate::client::{MAX_DATA_MESSAGE_BYTES, choose_chunk_bytes};
use crate::parallel::run_blocking;
use crate::reference::UploadEncoder;
use crate::stripes::StripedStream;

/// A connection holds this much plaintext while it sends, and none while it is idle.
const CHUNK_BYTES: u64 = 128 << 10;
/// A chunk with its frame and record overhead. One write for each wakes the aggregator half as often as the default.
const WRITE_BYTES: usize = CHUNK_BYTES as usize + 1024;
const UNREACHABLE_TICK_COUNT: i32 = 4;
/// A connection without a message for this long is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(8 * PING_INTERVAL_MS);
/// An attempt to connect gives up its handshake permit after this long, so that silent aggregators delay no others.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(3);
/// How long the aggregator's last commands are read after a failed write.
const CLOSE_REASON_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_BACKOFF: Duration = Duration::from_millis(4);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// Another process of this site has the connection. Taking it back at once would starve both.
const CONFLICT_BACKOFF: Duration = Duration::from_secs(6);

/// Whether an aggregator answers.
#[derive(Default)]
pub(super) struct Liveness {
    /// The ping intervals since the last message. It is negative during a backoff that the aggregator caused.
    silent_tick_count: AtomicI32,
    has_answered: AtomicBool,
    /// The wait for a handshake permit is not the aggregator's silence.
    is_queued: AtomicBool,
}

impl Liveness {
    pub fn record_tick(&self) {
        self.silent_tick_count.fetch_add(i32::from(!self.is_queued.load(Ordering::Relaxed)), Ordering::Relaxed);
    }

    /// Returns `None` while the first attempts to connect are under way.
    pub fn is_reachable(&self) -> Option<bool> {
        if self.silent_tick_count.load(Ordering::Relaxed) >= UNREACHABLE_TICK_COUNT {
            return Some(false);
        }
        self.has_answered.load(Ordering::Relaxed).then_some(true)
    }

    /// No further message is expected for `expected_silence`.
    fn record_answer(&self, expected_silence: Duration) {
        let tick_count = expected_silence.as_millis() as u64 / PING_INTERVAL_MS;
        self.silent_tick_count.store(-(tick_count as i32), Ordering::Relaxed);
        self.has_answered.store(true, Ordering::Relaxed);
    }
}

/// Why a connection ended.
enum Disconnect {
    Network(io::Error),
    /// The aggregator gave a reason. Only the coordinators decide the outcome, so the site dials again.
    Refused(Error),
    /// The update cannot be read.
    Fatal(Error),
}

impl From<io::Error> for Disconnect {
    fn from(error: io::Error) -> Self {
        Self::Network(error)
    }
}

type ConnectionResult<T> = Result<T, Disconnect>;

/// Keeps a connection to `endpoint` until the task is aborted. Returns only an error that ends the submit.
pub(super) async fn serve_target(session: Arc<Session>, endpoint: Endpoint, liveness: Arc<Liveness>) -> Error {
    let (mut backoff, mut detector) = (Backoff::new(MIN_BACKOFF, MAX_BACKOFF), ThrottleDetector::default());
    loop {
        let started_at = Instant::now();
        let Err(disconnect) = serve_connection(&session, &endpoint, &liveness, &mut detector).await;
        if started_at.elapsed() > 2 * MAX_BACKOFF {
            backoff.reset();
        }
        let (delay, has_answered) = match disconnect {
            Disconnect::Fatal(error) => return error,
            Disconnect::Network(error) => {
                tracing::debug!("upload to {}: {error}", endpoint.node);
                (backoff.take_delay_after(&error), get_retry_delay(&error).is_some())
            }
            Disconnect::Refused(error) => {
                tracing::debug!("{} closed the upload: {error}", endpoint.node);
                let is_conflict = error.code == ErrorCode::Conflict;
                (if is_conflict { apply_jitter(CONFLICT_BACKOFF) } else { backoff.take_delay() }, true)
            }
        };
        if has_answered {
            liveness.record_answer(delay);
        }
        tokio::time::sleep(delay).await;
    }
}

async fn open_upload(session: &Session, endpoint: &Endpoint) -> ConnectionResult<StripedStream> {
    let (request, target_count) =
        (DataRequest::Upload { round: session.round }, session.target_count.load(Ordering::Relaxed));
    let (byte_count, max_rate) = (count_update_bytes(&session.update.geometry), session.limiter.get_rate());
    session
        .client
        .open_striped_stream(endpoint, &request, target_count, byte_count, max_rate)
        .await?
        .map_err(Disconnect::Refused)
}

async fn serve_connection(
    session: &Session,
    endpoint: &Endpoint,
    liveness: &Liveness,
    detector: &mut ThrottleDetector,
) -> ConnectionResult<Infallible> {
    liveness.is_queued.store(true, Ordering::Relaxed);
    let permit = session.handshake_permits.acquire().await;
    liveness.is_queued.store(false, Ordering::Relaxed);
    let mut opening = Box::pin(open_upload(session, endpoint));
    let opened = timeout(MAX_PERMIT_DURATION, &mut opening).await;
    drop(permit);
    let StripedStream { mut reader, mut writer, is_relayed } = match opened {
        Ok(result) => result?,
        Err(_) => opening.await?,
    };
    liveness.record_answer(Duration::ZERO);
    // Commands are read while blocks are sent, so that pings prove liveness even behind a long queue of credit.
    let (sender, receiver) = mpsc::unbounded_channel();
    let block_bytes = session.update.geometry.get_max_block_bytes() as u64;
    let reading = read_commands(&mut reader, sender, liveness, detector, block_bytes);
    let limiter = &if is_relayed { RateLimiter::new(None) } else { session.limiter.clone() };
    tokio::pin!(reading);
    tokio::select! {
        result = &mut reading => result,
        result = handle_commands(session, limiter, &mut writer, receiver) => match result {
            // A write fails when the aggregator has closed the connection, and its reason may still be unread.
            // It also fails at the TLS key's record limit, and the aggregator's pings then keep `reading` alive.
            Err(Disconnect::Network(error)) => timeout(CLOSE_REASON_TIMEOUT, reading).await.unwrap_or(Err(error.into())),
            result => result,
        },
    }
}

async fn read_message<T: serde::de::DeserializeOwned>(reader: &mut FrameReader) -> io::Result<T> {
    timeout(SILENCE_TIMEOUT, reader.read_message(MAX_DATA_MESSAGE_BYTES)).await?
}

async fn read_commands(
    reader: &mut FrameReader,
    sender: mpsc::UnboundedSender<UploadCommand>,
    liveness: &Liveness,
    detector: &mut ThrottleDetector,
    min_bytes_per_second: u64,
) -> ConnectionResult<Infallible> {
    loop {
        let command = read_message(reader).await?;
        liveness.record_answer(Duration::ZERO);
        if let UploadCommand::Close(error) = command {
            return Err(Disconnect::Refused(error));
        }
        if command == UploadCommand::Ping && detector.check_socket(reader.get_socket(), min_bytes_per_second) {
            return Err(io::Error::other("TCP still throttles the connection after packet loss").into());
        }
        sender.send(command).map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))?;
    }
}

async fn handle_commands(
    session: &Session,
    limiter: &RateLimiter,
    writer: &mut FrameWriter,
    mut commands: mpsc::UnboundedReceiver<UploadCommand>,
) -> ConnectionResult<Infallible> {
    let geometry = &session.update.geometry;
    writer.set_write_bytes(WRITE_BYTES);
    let (mut compression, mut encoder) = (UploadCompression::default(), UploadEncoder::default());
    // The masked lanes that the writer has queued, and the rate limit has yet to count.
    let mut queued_bytes = 0;
    while let Some(command) = commands.recv().await {
        match command {
            UploadCommand::Pull { slice, first_block, block_count }
                if slice.0 < geometry.slice_count
                    && first_block.saturating_add(block_count) <= geometry.get_block_count(slice) =>
            {
                let end = first_block + block_count;
                for block in first_block..end {
                    if is_compression_due(session, writer, compression) {
                        send_encoded_block(session, limiter, writer, &mut encoder, slice, block).await?;
                    } else {
                        send_block(session, limiter, writer, slice, block, block + 1 == end).await?;
                    }
                }
            }
            UploadCommand::PullLanes { slice, block, mask }
                if slice.0 < geometry.slice_count && block < geometry.get_block_count(slice) =>
            {
                send_lanes(session, limiter, writer, slice, block, &mask, &mut queued_bytes).await?
            }
            UploadCommand::Prove { slice } if slice.0 < geometry.slice_count => {
                let proof = session.update.tree.build_proof(slice.0);
                writer.send_message(&UploadReply::Proof { slice, proof }).await?;
            }
            UploadCommand::SetCompression(chosen) => compression = chosen,
            UploadCommand::SetReference(round) => encoder.set_reference(session.get_reference().await, round),
            UploadCommand::Ping => writer.send_message(&UploadReply::Pong).await?,
            command => {
                let message = format!("the command {command:?} is outside the model");
                return Err(Disconnect::Refused(Error::new(ErrorCode::InvalidArgument, message)));
            }
        }
        if commands.is_empty() {
            charge_queued_bytes(limiter, &mut queued_bytes).await;
            writer.flush().await?;
        }
    }
    Err(io::Error::from(io::ErrorKind::UnexpectedEof).into())
}

async fn charge_queued_bytes(limiter: &RateLimiter, queued_bytes: &mut u64) {
    if *queued_bytes > 0 {
        limiter.acquire(std::mem::take(queued_bytes)).await;
    }
}

async fn send_block(
    session: &Session,
    limiter: &RateLimiter,
    writer: &mut FrameWriter,
    slice: SliceIndex,
    block: u32,
    is_last: bool,
) -> ConnectionResult<()> {
    let geometry = &session.update.geometry;
    let range = geometry.get_input_range(geometry.get_block_lanes(slice, block));
    let chunk_bytes = choose_chunk_bytes(limiter, CHUNK_BYTES);
    writer.queue_message(&UploadReply::Block { slice, block })?;
    for offset in range.clone().step_by(chunk_bytes as usize) {
        let length = get_length(&(offset..range.end.min(offset + chunk_bytes)));
        limiter.acquire(length as u64).await;
        let buffer = read_chunk(session, offset, length).await?;
        session.record_payload(length as u64, length as u64);
        let has_more = !is_last || offset + chunk_bytes < range.end;
        writer.write_payload_part(&buffer, has_more && limiter.get_rate().is_none()).await?;
    }
    Ok(())
}

/// The checksum covers the same read as the lanes, so the aggregator notices an update that changed since its offer.
/// Replies are queued until they fill a chunk. Otherwise each would cost a packet and a turn at the rate limiter.
async fn send_lanes(
    session: &Session,
    limiter: &RateLimiter,
    writer: &mut FrameWriter,
    slice: SliceIndex,
    block: u32,
    mask: &LaneMask,
    queued_bytes: &mut u64,
) -> ConnectionResult<()> {
    let geometry = &session.update.geometry;
    let lanes = geometry.get_block_lanes(slice, block);
    let range = geometry.get_input_range(lanes.clone());
    let buffer = read_chunk(session, range.start, get_length(&range)).await?;
    writer.queue_message(&UploadReply::Lanes { slice, block, checksum: SliceChecksum::from_block(block, &buffer) })?;
    let packed = mask.pack_lanes(geometry, lanes, &buffer);
    let byte_count = packed.len() as u64;
    if *queued_bytes + byte_count >= choose_chunk_bytes(limiter, CHUNK_BYTES) {
        charge_queued_bytes(limiter, queued_bytes).await;
        return send_payload(session, limiter, writer, &packed, packed.len()).await;
    }
    *queued_bytes += byte_count;
    session.record_payload(byte_count, byte_count);
    writer.queue_payload(&packed);
    Ok(())
}

fn is_compression_due(session: &Session, writer: &FrameWriter, compression: UploadCompression) -> bool {
    let is_link_slow = match compression {
        UploadCompression::Never => false,
        UploadCompression::OnSlowLink => {
            matches!(session.limiter.get_rate(), Some(..CODEC_BYTES_PER_SECOND))
                || is_link_slower_than_codec(writer.get_socket())
        }
        UploadCompression::Always => true,
    };
    is_link_slow && !session.options.is_uncompressed && session.governor.permits_compression()
}

async fn send_encoded_block(
    session: &Session,
    limiter: &RateLimiter,
    writer: &mut FrameWriter,
    encoder: &mut UploadEncoder,
    slice: SliceIndex,
    block: u32,
) -> ConnectionResult<()> {
    let geometry = &session.update.geometry;
    let lanes = geometry.get_block_lanes(slice, block);
    let range = geometry.get_input_range(lanes.clone());
    let longest_run = geometry.iterate_runs(lanes).max_by_key(|run| run.lane_count);
    let format = longest_run.map_or(Format::F32, |run| run.lane_type.get_codec_format());
    let (mut payload, mut encoded) = (read_chunk(session, range.start, get_length(&range)).await?, Vec::new());
    let (codec, reference) = encoder.encode_block(&payload, range.start, format, &mut encoded).await;
    if codec == Codec::Raw {
        writer.queue_message(&UploadReply::Block { slice, block })?;
    } else {
        payload = encoded;
        writer.queue_message(&UploadReply::EncodedBlock {
            slice,
            block,
            codec,
            length: payload.len() as u32,
            reference,
        })?;
    }
    send_payload(session, limiter, writer, &payload, get_length(&range)).await
}

/// Sends `bytes`, which decode to `payload_bytes`, within the rate limit.
async fn send_payload(
    session: &Session,
    limiter: &RateLimiter,
    writer: &mut FrameWriter,
    bytes: &[u8],
    payload_bytes: usize,
) -> ConnectionResult<()> {
    let (mut sent_count, count_payload) = (0, |wire_count| (wire_count * payload_bytes / bytes.len()) as u64);
    for chunk in bytes.chunks(choose_chunk_bytes(limiter, CHUNK_BYTES) as usize) {
        limiter.acquire(chunk.len() as u64).await;
        session.record_payload(count_payload(sent_count + chunk.len()) - count_payload(sent_count), chunk.len() as u64);
        sent_count += chunk.len();
        writer.write_payload(chunk).await?;
    }
    Ok(writer.flush().await?)
}

async fn read_chunk(session: &Session, offset: u64, length: usize) -> ConnectionResult<Vec<u8>> {
    let (source, mut buffer) = (&session.update.source, vec![0; length]);
    if source.try_read_range(offset, &mut buffer).map_err(Disconnect::Fatal)? {
        return Ok(buffer);
    }
    let source = source.clone();
    run_blocking(move || source.read_range(offset, &mut buffer).map(|()| buffer)).await.map_err(Disconnect::Fatal)
}
