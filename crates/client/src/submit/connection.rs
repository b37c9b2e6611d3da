//! The upload connection to one aggregator: it reconnects, and answers commands in their order.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};
use std::time::Duration;

use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::protocol::data::{
    DataRequest, OPENING_ROUND_TRIP_COUNT, PING_INTERVAL_MS, UploadCommand, UploadCompression, UploadReply,
};
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::{
    Backoff, FrameReader, FrameWriter, RateLimiter, ThrottleDetector, apply_jitter, get_retry_delay, read_tcp_info,
    scale_timeout,
};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::encoder::UploadEncoder;
use super::payload::{Compressor, ConnectionResult, Disconnect, PayloadSender};
use super::prepare::count_update_bytes;
use super::session::Session;
use crate::dialer::MAX_DATA_MESSAGE_BYTES;
use crate::stripes::StripedStream;

const UNREACHABLE_TICK_COUNT: i32 = 4;
const LATE_PING_TIME: Duration = Duration::from_millis(2 * PING_INTERVAL_MS);
/// A connection without a message for this long is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(8 * PING_INTERVAL_MS);
/// An attempt to connect gives up its handshake permit after this long, so that silent aggregators delay no others.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(3);
/// How long the aggregator's last commands are read after a failed write.
const CLOSE_REASON_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_BACKOFF: Duration = Duration::from_millis(4);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// An aggregator can learn of an acceptance before the site does. Dialing at once would then cost both a useless handshake.
const CLOSE_BACKOFF: Duration = Duration::from_secs(3);
/// Another process of this site has the connection. Taking it back at once would starve both.
const CONFLICT_BACKOFF: Duration = Duration::from_secs(6);

/// Whether an aggregator answers.
#[derive(Default)]
pub(super) struct Liveness {
    /// The ping intervals since the last message. It is negative during a backoff that the aggregator caused.
    silent_tick_count: AtomicI32,
    /// The ping intervals that the round trip explained when a ping was last late.
    path_tick_count: AtomicI32,
    has_answered: AtomicBool,
    /// The wait for a handshake permit is not the aggregator's silence.
    is_queued: AtomicBool,
    /// The site's bytes do not arrive, so the aggregator's messages and handshakes do not show that it is reachable.
    is_send_stalled: AtomicBool,
    /// The ping intervals since the last message, also during that stall.
    message_tick_count: AtomicI32,
    /// The connection has a request for a payload that it has yet to write.
    is_payload_pending: AtomicBool,
}

fn count_ticks(duration: Duration) -> i32 {
    (duration.as_millis() as u64).div_ceil(PING_INTERVAL_MS) as i32
}

impl Liveness {
    pub fn record_tick(&self) {
        let tick_count = i32::from(!self.is_queued.load(Ordering::Relaxed));
        self.silent_tick_count.fetch_add(tick_count, Ordering::Relaxed);
        self.message_tick_count.fetch_add(tick_count, Ordering::Relaxed);
    }

    pub fn get_path_tick_count(&self) -> i32 {
        self.path_tick_count.load(Ordering::Relaxed)
    }

    /// Returns `None` while the first attempts to connect are under way. Each of their round trips may take
    /// `path_tick_count`.
    pub fn is_reachable(&self, path_tick_count: i32) -> Option<bool> {
        let max_tick_count = UNREACHABLE_TICK_COUNT.max(i32::from(OPENING_ROUND_TRIP_COUNT) * path_tick_count);
        if self.silent_tick_count.load(Ordering::Relaxed) >= max_tick_count {
            return Some(false);
        }
        self.has_answered.load(Ordering::Relaxed).then_some(true)
    }

    /// Call it only for an unreachable aggregator. TCP delivers no further ping once the site's acknowledgements are
    /// lost, so a recent one shows that small packets pass in both directions.
    pub fn are_only_payloads_lost(&self) -> bool {
        self.is_send_stalled.load(Ordering::Relaxed)
            && self.message_tick_count.load(Ordering::Relaxed) <= count_ticks(LATE_PING_TIME)
    }

    fn record_connection(&self) {
        self.is_payload_pending.store(false, Ordering::Relaxed);
        self.record_message();
    }

    /// No further message is expected for `expected_silence`.
    fn record_answer(&self, expected_silence: Duration) {
        self.silent_tick_count.store(-count_ticks(expected_silence), Ordering::Relaxed);
        self.has_answered.store(true, Ordering::Relaxed);
    }

    fn record_message(&self) {
        self.message_tick_count.store(0, Ordering::Relaxed);
        if !self.is_send_stalled.load(Ordering::Relaxed) {
            self.record_answer(Duration::ZERO);
        }
    }

    /// Returns the delay that the round trip of `socket` explains.
    fn record_path_timeout(&self, socket: &TcpStream) -> io::Result<Duration> {
        let path_timeout = scale_timeout(socket, Duration::ZERO)?;
        self.path_tick_count.store(count_ticks(path_timeout), Ordering::Relaxed);
        Ok(path_timeout)
    }

    /// `acknowledged_bytes` is the count of `socket` at its first ping, or at its last one without a stall. The first
    /// ping precedes all credit, so it shows nothing.
    fn record_ping(&self, socket: &TcpStream, acknowledged_bytes: &mut Option<u64>) -> io::Result<()> {
        let info = read_tcp_info(socket)?;
        let Some(previous_bytes) = acknowledged_bytes.replace(info.tcpi_bytes_acked) else { return Ok(()) };
        let segment_bytes = u64::from(info.tcpi_snd_mss);
        let written_bytes = info.tcpi_bytes_sent - info.tcpi_bytes_retrans + u64::from(info.tcpi_notsent_bytes);
        let has_backlog =
            self.is_payload_pending.load(Ordering::Relaxed) || written_bytes >= info.tcpi_bytes_acked + segment_bytes;
        // Under a rate limit, a new connection can take seconds to reach its first retransmission timeout.
        let is_unresolved = has_backlog && self.is_send_stalled.load(Ordering::Relaxed);
        // Small replies pass a path that loses every full segment.
        let is_stalled =
            (info.tcpi_retransmits > 0 || is_unresolved) && info.tcpi_bytes_acked < previous_bytes + segment_bytes;
        self.is_send_stalled.store(is_stalled, Ordering::Relaxed);
        if is_stalled {
            *acknowledged_bytes = Some(previous_bytes);
            self.record_path_timeout(socket)?;
        }
        Ok(())
    }
}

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
                tracing::debug!("{} refused the upload: {error}", endpoint.node);
                (backoff.take_delay(), true)
            }
            Disconnect::Closed(error) => {
                tracing::debug!("{} closed the upload: {error}", endpoint.node);
                (apply_jitter(if error.code == ErrorCode::Conflict { CONFLICT_BACKOFF } else { CLOSE_BACKOFF }), true)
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
    liveness.record_connection();
    // Commands are read while blocks are sent, so that pings prove liveness even behind a long queue of credit.
    let (sender, receiver) = mpsc::unbounded_channel();
    let block_bytes = session.update.geometry.get_max_block_bytes() as u64;
    let accepts_float28 = reader.get_peer_hello().is_some_and(|hello| hello.feature_version >= FeatureVersion::V7);
    let reading = read_commands(&mut reader, sender, liveness, detector, block_bytes);
    let limiter = &if is_relayed { RateLimiter::new(None) } else { session.limiter.clone() };
    tokio::pin!(reading);
    tokio::select! {
        result = &mut reading => result,
        result = handle_commands(session, limiter, &mut writer, receiver, liveness, accepts_float28) => match result {
            // A write fails when the aggregator has closed the connection, and its reason may still be unread.
            // It also fails at the TLS key's record limit, and the aggregator's pings then keep `reading` alive.
            Err(Disconnect::Network(error)) => timeout(CLOSE_REASON_TIMEOUT, reading).await.unwrap_or(Err(error.into())),
            result => result,
        },
    }
}

/// A silence counts only as far as the connection's round trip does not explain it.
async fn read_command(reader: &mut FrameReader, liveness: &Liveness) -> io::Result<UploadCommand> {
    let started_at = Instant::now();
    loop {
        if let Ok(result) = timeout(LATE_PING_TIME, reader.read_message(MAX_DATA_MESSAGE_BYTES)).await {
            return result;
        }
        let path_timeout = liveness.record_path_timeout(reader.get_socket())?;
        if started_at.elapsed() >= SILENCE_TIMEOUT.max(path_timeout) {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
}

async fn read_commands(
    reader: &mut FrameReader,
    sender: mpsc::UnboundedSender<UploadCommand>,
    liveness: &Liveness,
    detector: &mut ThrottleDetector,
    min_bytes_per_second: u64,
) -> ConnectionResult<Infallible> {
    let mut acknowledged_bytes = None;
    loop {
        let command = read_command(reader, liveness).await?;
        if command == UploadCommand::Ping {
            liveness.record_ping(reader.get_socket(), &mut acknowledged_bytes)?;
        }
        if matches!(command, UploadCommand::Pull { .. } | UploadCommand::PullLanes { .. }) {
            liveness.is_payload_pending.store(true, Ordering::Relaxed);
        }
        liveness.record_message();
        if let UploadCommand::Close(error) = command {
            return Err(Disconnect::Closed(error));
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
    liveness: &Liveness,
    accepts_float28: bool,
) -> ConnectionResult<Infallible> {
    let geometry = &session.update.geometry;
    let (mut compression, mut encoder) = (UploadCompression::default(), UploadEncoder::default());
    let mut sender = PayloadSender::new(session, limiter, writer);
    while let Some(command) = commands.recv().await {
        match command {
            UploadCommand::Pull { slice, first_block, block_count }
                if slice.0 < geometry.slice_count
                    && first_block.saturating_add(block_count) <= geometry.get_block_count(slice) =>
            {
                let run_length = (sender.chunk_bytes as usize / geometry.get_max_block_bytes()).max(1);
                let end = first_block + block_count;
                for start in (first_block..end).step_by(run_length) {
                    let blocks = start..end.min(start + run_length as u32);
                    let compressor = sender.choose_compressor(compression, accepts_float28, &mut encoder);
                    if !matches!(compressor, Compressor::None) || !session.update.offer.update_dtype.is_f32() {
                        sender.send_encoded_blocks(compressor, slice, blocks).await?;
                    } else {
                        sender.send_blocks(slice, blocks, start + (run_length as u32) < end).await?;
                    }
                }
            }
            UploadCommand::PullLanes { slice, block, mask, omits_content_hash }
                if slice.0 < geometry.slice_count && block < geometry.get_block_count(slice) =>
            {
                sender.send_lanes(slice, block, &mask, omits_content_hash).await?
            }
            UploadCommand::Prove { slice } if slice.0 < geometry.slice_count => {
                let proof = session.update.tree.build_proof(slice.0);
                sender.writer.queue_message(&UploadReply::Proof { slice, proof })?;
            }
            UploadCommand::ProveContent => sender.send_content_hashes().await?,
            UploadCommand::SetCompression(chosen) => compression = chosen,
            UploadCommand::SetReference(round) => encoder.set_reference(session.get_reference().await, round),
            UploadCommand::Ping => {
                sender.writer.queue_message(&UploadReply::Pong)?;
                sender.flush_replies().await?
            }
            command => {
                let message = format!("the command {command:?} is outside the model");
                return Err(Disconnect::Refused(Error::new(ErrorCode::InvalidArgument, message)));
            }
        }
        if commands.is_empty() {
            sender.flush_replies().await?;
            liveness.is_payload_pending.fetch_and(!commands.is_empty(), Ordering::Relaxed);
        }
    }
    Err(io::Error::from(io::ErrorKind::UnexpectedEof).into())
}
