//! One site's upload connection: sends the fold's credit and hands it the blocks that come back.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_codec::Codec;
use shardfold_core::digest::SliceChecksum;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::fold::{RoundFold, RowAddress};
use shardfold_core::geometry::RoundKind;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::protocol::data::{PING_INTERVAL_MS, PUBLISHER_SITE, UploadCommand, UploadCompression, UploadReply};
use shardfold_core::protocol::hello::UPLOAD_COMPRESSION;
use shardfold_transport::{FrameReader, FrameWriter, Permit};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, timeout};

use super::dispatch::{get_round, update_state};
use super::reference::UploadDecoder;
use super::state::{LiveRound, UploadHandle};
use crate::buffer::Block;
use crate::node::{Node, State};
use crate::reply::{MAX_MESSAGE_BYTES, WRITE_TIMEOUT, build_overload_error, send_reply};
use crate::sum_source::SumSource;

/// A request for masked lanes waits half a round trip, and at most this long, for others to share its packet. The site
/// answers them together too.
const MAX_LANE_REQUEST_DELAY: Duration = Duration::from_millis(10);

static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(0);

struct Upload<'a> {
    node: &'a Arc<Node>,
    round: RoundId,
    site: SiteId,
    connection_id: u64,
    unanswered_pings: Mutex<VecDeque<Instant>>,
    decoder: UploadDecoder<'a>,
}

pub async fn serve_upload(
    node: &Arc<Node>,
    identity: Identity,
    round: RoundId,
    mut reader: FrameReader,
    mut writer: FrameWriter,
    admission_permit: Permit,
) -> io::Result<()> {
    let (site, kind) = match identity {
        Identity::Site { site, .. } => (site, RoundKind::Average),
        Identity::Operator { .. } => (PUBLISHER_SITE, RoundKind::Publish),
        _ => return send_reply(&mut writer, Err(Error::new(ErrorCode::Unauthorized, "a node cannot upload"))).await,
    };
    if let Err(error) = node.check_revocation(&identity) {
        return send_reply(&mut writer, Err(error)).await;
    }
    let connection_id = NEXT_CONNECTION_ID.fetch_add(1, Ordering::Relaxed);
    let decoder = UploadDecoder::new(&node.uploads.reference, site);
    let upload = Upload { node, round, site, connection_id, decoder, unanswered_pings: Mutex::default() };
    let admission =
        node.retry_on_assignment(|| update_state(node, |state| upload.register_connection(state, &identity, kind)));
    let commands = match admission.await {
        Ok(admitted) => admitted,
        Err(error) => return send_reply(&mut writer, Err(error)).await,
    };
    drop(admission_permit);
    let can_compress = reader.get_peer_hello().is_some_and(|hello| hello.has_capability(UPLOAD_COMPRESSION));
    let result = tokio::select! {
        result = upload.send_commands(&mut writer, commands, can_compress) => result,
        result = upload.receive_replies(&mut reader) => result,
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

fn build_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl Upload<'_> {
    fn register_connection(
        &self,
        state: &mut State,
        identity: &Identity,
        kind: RoundKind,
    ) -> Result<mpsc::UnboundedReceiver<UploadCommand>> {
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
        Ok(receiver)
    }

    /// Returns the round while this connection is the site's current one.
    fn get_current_round<'a>(&self, state: &'a mut State) -> Option<&'a mut LiveRound> {
        let is_current = |upload: &UploadHandle| upload.connection_id == self.connection_id;
        get_round(state, self.round).filter(|live| live.uploads.get(&self.site).is_some_and(is_current))
    }

    fn update_fold(&self, event: impl FnOnce(&mut RoundFold<Block>)) {
        update_state(self.node, |state| self.get_current_round(state).map(|live| event(&mut live.fold)));
    }

    async fn send_commands(
        &self,
        writer: &mut FrameWriter,
        mut commands: mpsc::UnboundedReceiver<UploadCommand>,
        can_compress: bool,
    ) -> io::Result<()> {
        let period = Duration::from_millis(PING_INTERVAL_MS);
        let mut pings = tokio::time::interval_at(tokio::time::Instant::now() + period, period);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        writer.queue_message(&Result::Ok(0u64))?;
        // The first ping precedes all credit, so it measures the bare round trip.
        let mut next = Some(UploadCommand::Ping);
        let mut compression = UploadCompression::default();
        let lane_request_delay = (writer.get_round_trip()? / 2).min(MAX_LANE_REQUEST_DELAY);
        while let Some(first) = next {
            if matches!(first, UploadCommand::PullLanes { .. }) && lane_request_delay.as_millis() > 0 {
                tokio::time::sleep(lane_request_delay).await;
            }
            let chosen = self.node.uploads.choose_compression();
            if can_compress && std::mem::replace(&mut compression, chosen) != chosen {
                writer.queue_message(&UploadCommand::SetCompression(chosen))?;
            }
            for command in std::iter::once(first).chain(std::iter::from_fn(|| commands.try_recv().ok())) {
                if command == UploadCommand::Ping {
                    self.unanswered_pings.lock().push_back(Instant::now());
                }
                if let Some(preceding) = self.decoder.build_reference_command(&command).filter(|_| can_compress) {
                    writer.queue_message(&preceding)?;
                }
                writer.queue_message(&command)?;
            }
            timeout(WRITE_TIMEOUT, writer.flush()).await??;
            next = tokio::select! {
                command = commands.recv() => command,
                _ = pings.tick() => Some(UploadCommand::Ping),
            };
        }
        Ok(())
    }

    async fn receive_replies(&self, reader: &mut FrameReader) -> io::Result<()> {
        loop {
            match reader.read_message(MAX_MESSAGE_BYTES).await? {
                UploadReply::Block { slice, block } => {
                    self.receive_block(reader, RowAddress { slice, block }, None).await?;
                }
                UploadReply::EncodedBlock { slice, block, codec, length, reference } => {
                    self.receive_block(
                        reader,
                        RowAddress { slice, block },
                        Some(((codec, reference), length as usize)),
                    )
                    .await?;
                }
                UploadReply::Lanes { slice, block, checksum } => {
                    let row = RowAddress { slice, block };
                    let mut lanes = vec![0; self.get_expected_length(row, true).await?];
                    self.read_payload(reader, &mut lanes).await?;
                    self.update_fold(|fold| {
                        fold.handle_lanes(self.site, row, lanes, checksum, self.node.uploads.get_time())
                    });
                }
                UploadReply::Proof { slice, proof } => {
                    self.update_fold(|fold| fold.handle_proof(self.site, slice, &proof))
                }
                UploadReply::Pong => {
                    let sent_at = self.unanswered_pings.lock().pop_front();
                    let round_trip =
                        sent_at.ok_or_else(|| build_protocol_error("a pong answers no ping".into()))?.elapsed();
                    self.update_fold(|fold| fold.handle_round_trip(self.site, round_trip));
                }
            }
        }
    }

    async fn receive_block(
        &self,
        reader: &mut FrameReader,
        row: RowAddress,
        encoding: Option<((Codec, Option<u64>), usize)>,
    ) -> io::Result<()> {
        let (uploads, block_bytes) = (&self.node.uploads, self.get_expected_length(row, false).await?);
        let wire_bytes = encoding.map_or(block_bytes, |(_, length)| length);
        if wire_bytes > block_bytes {
            return Err(build_protocol_error(format!(
                "{row:?} has length={wire_bytes}, above its {block_bytes} bytes"
            )));
        }
        let mut buffer = uploads.block_pool.take_buffer(wire_bytes);
        self.read_payload(reader, buffer.get_bytes_mut()).await?;
        if let Some((coding, _)) = encoding {
            buffer =
                self.decoder.decode_block(row, coding, buffer.get_bytes(), block_bytes, &uploads.block_pool).await?;
            uploads.record_saved_bytes(block_bytes - wire_bytes);
        }
        let checksum = SliceChecksum::from_block(row.block, buffer.get_bytes());
        self.update_fold(|fold| {
            fold.handle_block(self.site, row, buffer.into(), checksum, self.node.uploads.get_time())
        });
        Ok(())
    }

    async fn get_expected_length(&self, row: RowAddress, is_masked: bool) -> io::Result<usize> {
        let get_length = |live: &mut LiveRound| live.fold.get_expected_length(self.site, row, is_masked);
        let length = self.get_current_round(&mut self.node.state.lock()).map(get_length);
        // Once the connection is not current, `send_commands` delivers the reason and ends it.
        let Some(length) = length else { return std::future::pending().await };
        length.ok_or_else(|| build_protocol_error(format!("{row:?} with is_masked={is_masked} was not requested next")))
    }

    async fn read_payload(&self, reader: &mut FrameReader, payload: &mut [u8]) -> io::Result<()> {
        let mut filled_count = 0;
        while filled_count < payload.len() {
            let byte_count = reader.read_partial_payload(&mut payload[filled_count..]).await?;
            self.node.uploads.record_ingress(byte_count).await;
            filled_count += byte_count;
        }
        self.node.uploads.wire_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
        self.node.uploads.received_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
        Ok(())
    }
}
