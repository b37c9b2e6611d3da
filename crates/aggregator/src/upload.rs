//! One site's upload connection: sends the engine's credit and hands it the blocks that come back.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_core::digest::SliceChecksum;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::fold::{BlockAddress, Engine};
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::protocol::data::{PING_INTERVAL_MS, PUBLISHER_SITE, UploadCommand, UploadReply};
use shardfold_transport::{FrameReader, FrameWriter, adopt_connection};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{MissedTickBehavior, timeout};

use crate::buffer::Block;
use crate::dispatch::{get_round, update_state};
use crate::node::{LiveRound, Node, State};
use crate::server::{MAX_MESSAGE_BYTES, WRITE_TIMEOUT, build_overload_error, check_revocation, send_reply};

static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(0);

/// The current connection of a site. Dropping it ends the connection.
pub struct UploadHandle {
    pub identity: Identity,
    connection_id: u64,
    /// The engine's memory budget bounds the credit, and so this queue.
    commands: mpsc::UnboundedSender<UploadCommand>,
}

impl UploadHandle {
    pub fn send_command(&self, command: UploadCommand) {
        // A connection that has just ended leaves its credit with the engine.
        let _ = self.commands.send(command);
    }
}

/// What moves with a connection from one fold thread to another.
struct Link {
    reader: FrameReader,
    writer: FrameWriter,
    commands: mpsc::UnboundedReceiver<UploadCommand>,
    geometry: Arc<Geometry>,
    thread_index: usize,
}

struct Upload {
    node: Arc<Node>,
    round: RoundId,
    site: SiteId,
    connection_id: u64,
    unanswered_pings: Mutex<VecDeque<Instant>>,
}

pub async fn serve_upload(
    node: &Arc<Node>,
    identity: Identity,
    round: RoundId,
    reader: FrameReader,
    mut writer: FrameWriter,
    admission_permit: OwnedSemaphorePermit,
) -> io::Result<()> {
    let (site, kind) = match identity {
        Identity::Site { site, .. } => (site, RoundKind::Average),
        Identity::Operator => (PUBLISHER_SITE, RoundKind::Publish),
        _ => return send_reply(&mut writer, Err(Error::new(ErrorCode::Unauthorized, "a node cannot upload"))).await,
    };
    if let Err(error) = check_revocation(node, &identity) {
        return send_reply(&mut writer, Err(error)).await;
    }
    let connection_id = NEXT_CONNECTION_ID.fetch_add(1, Ordering::Relaxed);
    let upload =
        Arc::new(Upload { node: node.clone(), round, site, connection_id, unanswered_pings: Mutex::default() });
    let admission =
        node.retry_on_assignment(|| update_state(node, |state| upload.register_connection(state, &identity, kind)));
    let (geometry, commands, thread_index) = match admission.await {
        Ok(admitted) => admitted,
        Err(error) => return send_reply(&mut writer, Err(error)).await,
    };
    drop(admission_permit);
    let result = upload.serve_link(Link { reader, writer, commands, geometry, thread_index }).await;
    update_state(node, |state| {
        if let Some(live) = upload.get_current_round(state) {
            live.uploads.remove(&site);
            live.engine.handle_disconnected(site);
        }
    });
    result
}

fn build_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl Upload {
    fn register_connection(
        &self,
        state: &mut State,
        identity: &Identity,
        kind: RoundKind,
    ) -> Result<(Arc<Geometry>, mpsc::UnboundedReceiver<UploadCommand>, usize)> {
        let Some(live) = get_round(state, self.round).filter(|live| live.engine.get_geometry().kind == kind) else {
            let message = format!("round {} takes no upload from {identity} on this aggregator now", self.round);
            return Err(Error::new(ErrorCode::Unavailable, message));
        };
        if live.uploads.len() >= self.node.budget.upload_connection_count && !live.uploads.contains_key(&self.site) {
            return Err(build_overload_error("upload connections"));
        }
        live.engine.handle_connected(self.site)?;
        let (sender, receiver) = mpsc::unbounded_channel();
        let handle = UploadHandle { identity: identity.clone(), connection_id: self.connection_id, commands: sender };
        if let Some(replaced) = live.uploads.insert(self.site, handle) {
            let message = format!("a newer connection of {identity} replaced this one");
            replaced.send_command(UploadCommand::Close(Error::new(ErrorCode::Conflict, message)));
        }
        Ok((live.engine.get_geometry().clone(), receiver, live.engine.get_site_thread(self.site)))
    }

    /// Returns the round while this connection is the site's current one.
    fn get_current_round<'a>(&self, state: &'a mut State) -> Option<&'a mut LiveRound> {
        let is_current = |upload: &UploadHandle| upload.connection_id == self.connection_id;
        get_round(state, self.round).filter(|live| live.uploads.get(&self.site).is_some_and(is_current))
    }

    fn update_engine<T>(&self, event: impl FnOnce(&mut Engine<Block>) -> T) -> Option<T> {
        update_state(&self.node, |state| self.get_current_round(state).map(|live| event(&mut live.engine)))
    }

    /// Runs the connection on the thread that adds the site's blocks, which changes while its pass gains sites.
    async fn serve_link(self: &Arc<Self>, mut link: Link) -> io::Result<()> {
        link.writer.queue_message(&Result::Ok(0u64))?;
        // The first ping precedes all credit, so it measures the bare round trip.
        self.queue_command(&mut link.writer, UploadCommand::Ping)?;
        loop {
            let runtime = &self.node.fold_threads[link.thread_index].runtime;
            match runtime.spawn(self.clone().serve_on_thread(link)).await?? {
                Some(moving_link) => link = moving_link,
                None => return Ok(()),
            }
        }
    }

    /// Returns the link if it belongs on another thread, or `None` once the engine has closed it.
    async fn serve_on_thread(self: Arc<Self>, link: Link) -> io::Result<Option<Link>> {
        let Link { reader, writer, mut commands, geometry, thread_index } = link;
        let (mut reader, mut writer) = adopt_connection(reader, writer)?;
        let thread_index = tokio::select! {
            result = self.send_commands(&mut writer, &mut commands) => return result.map(|()| None),
            result = self.receive_replies(&mut reader, &geometry, thread_index) => result?,
        };
        Ok(Some(Link { reader, writer, commands, geometry, thread_index }))
    }

    fn queue_command(&self, writer: &mut FrameWriter, command: UploadCommand) -> io::Result<()> {
        if command == UploadCommand::Ping {
            self.unanswered_pings.lock().push_back(Instant::now());
        }
        writer.queue_message(&command)
    }

    /// Cancel safe.
    async fn send_commands(
        &self,
        writer: &mut FrameWriter,
        commands: &mut mpsc::UnboundedReceiver<UploadCommand>,
    ) -> io::Result<()> {
        let period = Duration::from_millis(PING_INTERVAL_MS);
        let mut pings = tokio::time::interval_at(tokio::time::Instant::now() + period, period);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            while let Ok(command) = commands.try_recv() {
                self.queue_command(writer, command)?;
            }
            timeout(WRITE_TIMEOUT, writer.flush()).await??;
            let next = tokio::select! {
                command = commands.recv() => command,
                _ = pings.tick() => Some(UploadCommand::Ping),
            };
            let Some(command) = next else { return Ok(()) };
            self.queue_command(writer, command)?;
        }
    }

    /// Returns the site's thread once that is not `thread_index`.
    async fn receive_replies(
        &self,
        reader: &mut FrameReader,
        geometry: &Geometry,
        thread_index: usize,
    ) -> io::Result<usize> {
        loop {
            match reader.read_message(MAX_MESSAGE_BYTES).await? {
                UploadReply::Block { slice, block } => {
                    let address = BlockAddress { site: self.site, slice, block };
                    let site_thread = self.receive_block(reader, geometry, address).await?;
                    if let Some(site_thread) = site_thread.filter(|index| *index != thread_index) {
                        return Ok(site_thread);
                    }
                }
                UploadReply::Proof { slice, proof } => {
                    self.update_engine(|engine| engine.handle_proof(self.site, slice, &proof));
                }
                UploadReply::Pong => {
                    let sent_at = self.unanswered_pings.lock().pop_front();
                    let round_trip =
                        sent_at.ok_or_else(|| build_protocol_error("a pong answers no ping".into()))?.elapsed();
                    self.update_engine(|engine| engine.handle_round_trip(self.site, round_trip));
                }
            }
        }
    }

    /// Returns the site's thread, unless the connection has been replaced or closed.
    async fn receive_block(
        &self,
        reader: &mut FrameReader,
        geometry: &Geometry,
        address: BlockAddress,
    ) -> io::Result<Option<usize>> {
        let is_expected =
            self.get_current_round(&mut self.node.state.lock()).map(|live| live.engine.is_block_expected(address));
        match is_expected {
            // `send_commands` delivers the reason and ends the connection.
            None => std::future::pending().await,
            Some(false) => return Err(build_protocol_error(format!("{address:?} was not requested next"))),
            Some(true) => {}
        }
        let length = get_length(&geometry.get_input_range(geometry.get_block_lanes(address.slice, address.block)));
        let mut buffer = self.node.block_pool.take_buffer(length);
        let mut filled_count = 0;
        while filled_count < length {
            let byte_count = reader.read_partial_payload(&mut buffer.get_bytes_mut()[filled_count..]).await?;
            self.node.record_ingress(byte_count).await;
            filled_count += byte_count;
        }
        let checksum = SliceChecksum::from_block(address.block, buffer.get_bytes());

        self.node.received_bytes.fetch_add(length as u64, Ordering::Relaxed);
        Ok(self.update_engine(|engine| {
            engine.handle_block(address, buffer.into(), checksum, self.node.get_time());
            engine.get_site_thread(self.site)
        }))
    }
}
