//! One site's upload connection: sends the fold's credit and hands it the blocks that come back.

mod block_writer;
#[cfg_attr(not(target_arch = "x86_64"), path = "no_hashing_copy.rs")]
mod hashing_copy;
mod read_threshold;
mod receive;
mod replies;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::protocol::data::{
    OPENING_ROUND_TRIP_COUNT, PING_INTERVAL_MS, PUBLISHER_SITE, UploadCommand, UploadCompression,
};
use shardfold_core::role::OperatorRole;
use shardfold_transport::{FrameReader, FrameWriter, read_tcp_info, scale_timeout};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, timeout};

use crate::dispatch::{get_round, update_state};
use crate::node::{Node, State};
use crate::reply::{WRITE_TIMEOUT, build_overload_error, send_reply};
use crate::sum_source::SumSource;
use crate::upload::reference::UploadDecoder;
use crate::upload::state::{LiveRound, UploadHandle};

/// A request for masked lanes waits for others to share its packet, for half of the last ping's round trip and at most
/// this long. That round trip includes the queues at both ends, so a busy node gets larger batches.
const MAX_LANE_REQUEST_DELAY: Duration = Duration::from_millis(10);
/// A striped upload whose next byte does not arrive for this long is closed. It is half of a live site's least timeout.
const STRIPE_STALL_TIMEOUT: Duration = Duration::from_secs(5);

static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(0);

struct Upload<'a> {
    node: &'a Arc<Node>,
    round: RoundId,
    site: SiteId,
    connection_id: u64,
    /// The requested payloads that have not begun to arrive.
    credit: AtomicU32,
    /// The decoded size of the requested blocks that are not complete.
    requested_bytes: AtomicIsize,
    unanswered_pings: Mutex<VecDeque<Instant>>,
    last_round_trip: Mutex<Duration>,
    decoder: UploadDecoder<'a>,
}

pub async fn serve_upload(
    node: &Arc<Node>,
    identity: Identity,
    round: RoundId,
    reader: FrameReader,
    mut writer: FrameWriter,
) -> io::Result<()> {
    let (site, kind) = match identity {
        Identity::Site { site, .. } => (site, RoundKind::Average),
        _ => match identity.check_role(OperatorRole::Rounds) {
            Ok(()) => (PUBLISHER_SITE, RoundKind::Publish),
            Err(error) => return send_reply(&mut writer, Err(error)).await,
        },
    };
    if let Err(error) = node.check_revocation(&identity) {
        return send_reply(&mut writer, Err(error)).await;
    }
    let connection_id = NEXT_CONNECTION_ID.fetch_add(1, Ordering::Relaxed);
    let decoder = UploadDecoder::new(&node.uploads.reference, site);
    let upload = Upload {
        node,
        round,
        site,
        connection_id,
        decoder,
        credit: AtomicU32::new(0),
        requested_bytes: AtomicIsize::new(0),
        unanswered_pings: Mutex::default(),
        last_round_trip: Mutex::default(),
    };
    let admission =
        node.retry_on_assignment(|| update_state(node, |state| upload.register_connection(state, &identity, kind)));
    let (commands, geometry) = match admission.await {
        Ok(admitted) => admitted,
        Err(error) => return send_reply(&mut writer, Err(error)).await,
    };
    let reader = Mutex::new(reader);
    let result = tokio::select! {
        // A read's threshold follows the commands that have just been sent.
        biased;
        result = upload.send_commands(&reader, &mut writer, commands, &geometry) => result,
        result = upload.receive_replies(&reader, geometry.clone()) => result,
    };
    update_state(node, |state| {
        if let Some(live) = upload.get_current_round(state) {
            live.uploads.remove(&site);
            live.fold.handle_disconnected(site);
        }
    });
    if let Some(error) = result.as_ref().err().filter(|error| error.kind() == io::ErrorKind::InvalidData) {
        // The site dials again and gets the same credit, so a repeated error looks like silence to the leader.
        tracing::warn!(%site, %error, "closing an upload connection after an invalid reply");
    }
    result
}

impl Upload<'_> {
    fn register_connection(
        &self,
        state: &mut State,
        identity: &Identity,
        kind: RoundKind,
    ) -> Result<(mpsc::UnboundedReceiver<UploadCommand>, Arc<Geometry>)> {
        let Some(live) = get_round(state, self.round).filter(|live| live.fold.get_geometry().kind == kind) else {
            let message = format!("round {} takes no upload from {identity} on this aggregator now", self.round);
            return Err(Error::new(ErrorCode::Unavailable, message));
        };
        if live.uploads.len() >= self.node.budget.upload_connection_count && !live.uploads.contains_key(&self.site) {
            return Err(build_overload_error("upload connections"));
        }
        live.fold.handle_connected(self.site)?;
        let (sender, receiver) = mpsc::unbounded_channel();
        let handle = UploadHandle { identity: identity.clone(), connection_id: self.connection_id, commands: sender };
        if let Some(replaced) = live.uploads.insert(self.site, handle) {
            let message = format!("a newer connection of {identity} replaced this one");
            replaced.send_command(UploadCommand::Close(Error::new(ErrorCode::Conflict, message)));
        }
        Ok((receiver, live.fold.get_geometry().clone()))
    }

    /// Returns the round while this connection is the site's current one.
    fn get_current_round<'a>(&self, state: &'a mut State) -> Option<&'a mut LiveRound> {
        let is_current = |upload: &UploadHandle| upload.connection_id == self.connection_id;
        get_round(state, self.round).filter(|live| live.uploads.get(&self.site).is_some_and(is_current))
    }

    async fn send_commands(
        &self,
        reader: &Mutex<FrameReader>,
        writer: &mut FrameWriter,
        mut commands: mpsc::UnboundedReceiver<UploadCommand>,
        geometry: &Geometry,
    ) -> io::Result<()> {
        let period = Duration::from_millis(PING_INTERVAL_MS);
        let mut pings = tokio::time::interval_at(tokio::time::Instant::now() + period, period);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        writer.queue_message(&Result::Ok(0u64))?;
        // The first ping precedes all credit, so it measures the bare round trip.
        let mut next = Some(UploadCommand::Ping);
        let (mut compression, mut last_arrival) = (UploadCompression::default(), None);
        while let Some(first) = next {
            let lane_request_delay = (*self.last_round_trip.lock() / 2).min(MAX_LANE_REQUEST_DELAY);
            if matches!(first, UploadCommand::PullLanes { .. }) && lane_request_delay.as_millis() > 0 {
                tokio::time::sleep(lane_request_delay).await;
            }
            let chosen = self.node.uploads.choose_compression();
            if std::mem::replace(&mut compression, chosen) != chosen {
                writer.queue_message(&UploadCommand::SetCompression(chosen))?;
            }
            for command in std::iter::once(first).chain(std::iter::from_fn(|| commands.try_recv().ok())) {
                match command {
                    UploadCommand::Ping => self.unanswered_pings.lock().push_back(Instant::now()),
                    UploadCommand::Pull { slice, first_block, block_count } => {
                        let [first, last] = [first_block, first_block + block_count - 1]
                            .map(|block| geometry.get_block_lanes(slice, block));
                        let byte_count = get_length(&geometry.get_input_range(first.start..last.end));
                        self.requested_bytes.fetch_add(byte_count as isize, Ordering::Relaxed);
                        self.credit.fetch_add(block_count, Ordering::Relaxed);
                    }
                    UploadCommand::PullLanes { .. } => _ = self.credit.fetch_add(1, Ordering::Relaxed),
                    _ => {}
                }
                if let Some(preceding) = self.decoder.build_reference_command(&command) {
                    writer.queue_message(&preceding)?;
                }
                writer.queue_message(&command)?;
            }
            timeout(WRITE_TIMEOUT, writer.flush()).await??;
            next = tokio::select! {
                command = commands.recv() => command,
                _ = pings.tick() => {
                    self.node.uploads.threads.delay_next_tick(&mut pings);
                    self.report_fragments(&reader.lock(), &mut last_arrival)?;
                    Some(UploadCommand::Ping)
                }
            };
        }
        Ok(())
    }

    /// Tells the fold that a site whose pong is overdue still sends, or that the round trip explains its silence.
    /// `last_arrival` has the kernel's count of received segments, and when it changed. Unlike a read, that count includes
    /// incomplete TLS records and the segments behind a lost one.
    ///
    /// Fails if stripes have stalled. The site cannot see that, because a stripe carries no message toward it.
    fn report_fragments(&self, reader: &FrameReader, last_arrival: &mut Option<(u32, Instant)>) -> io::Result<()> {
        let Some(pinged_at) = self.unanswered_pings.lock().front().copied() else {
            *last_arrival = None;
            return Ok(());
        };
        let (socket, striped_count) = (reader.get_socket(), reader.count_awaited_segments().transpose()?);
        let (segment_count, now) = (striped_count.unwrap_or(read_tcp_info(socket)?.tcpi_data_segs_in), Instant::now());
        let last_arrival = last_arrival.get_or_insert((segment_count, pinged_at));
        if segment_count != last_arrival.0 {
            *last_arrival = (segment_count, now);
        }
        let path_timeout = scale_timeout(socket, Duration::ZERO)?;
        let (silence, mut state) = (now - last_arrival.1, self.node.state.lock());
        let Some(live) = self.get_current_round(&mut state) else { return Ok(()) };
        if silence <= path_timeout {
            live.fold.handle_fragment(self.site, path_timeout);
        }
        // Each stall doubles the timeout, so that a site that is only slow completes its blocks.
        let stall_count = live.stall_counts.get(&self.site).copied().unwrap_or(0);
        let stall_timeout = STRIPE_STALL_TIMEOUT.max(path_timeout * OPENING_ROUND_TRIP_COUNT.into());
        if striped_count.is_some() && silence >= stall_timeout * 2u32.saturating_pow(stall_count) {
            live.stall_counts.insert(self.site, stall_count + 1);
            return Err(io::Error::new(io::ErrorKind::TimedOut, format!("the stripes have stalled for {silence:?}")));
        }
        Ok(())
    }
}
