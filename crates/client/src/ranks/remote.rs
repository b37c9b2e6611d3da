//! Reads and writes the parts of other ranks, and serves this rank's parts to them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::{ExpectedPeer, FrameReader, FrameWriter, TlsContext};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::relay::RelayRequest;
use super::{RANK_NODE_NAME, Rank, WritableTensor, build_rank_error};
use crate::dialer::MAX_DATA_MESSAGE_BYTES;
use crate::source::{RangeSink, RangeSource};

/// A connection holds this much while it serves a request, and nothing while it is idle.
const CHUNK_BYTES: usize = 64 << 10;
const MAX_REQUEST_BYTES: usize = 2048;
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

pub(super) type Channel = (FrameReader, FrameWriter);

/// The connections that the server passes on.
pub(super) struct Arrivals {
    pub joins: mpsc::UnboundedReceiver<(usize, Channel)>,
    pub relay_requests: mpsc::UnboundedReceiver<RelayRequest>,
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// Makes the connection the link between this rank and rank 0.
    Join { rank: usize },
    /// The reply is `()` once this rank has joined `stream`. The bytes of a stripe follow.
    Relay { endpoint: Endpoint, stream: u64 },
    /// The reply is the bytes.
    Read { part_index: usize, offset: u64, byte_count: usize },
    /// The bytes follow, and the reply is `()`.
    Write { part_index: usize, offset: u64, byte_count: usize },
}

enum Transfer<'a> {
    Read(&'a mut [u8]),
    Write(&'a [u8]),
}

struct Server {
    tls: TlsContext,
    parts: Vec<WritableTensor>,
    joins: mpsc::UnboundedSender<(usize, Channel)>,
    relay_requests: mpsc::UnboundedSender<RelayRequest>,
}

/// Returns all ranks as peers. Dropping the guard ends all transfers.
pub(super) fn start_server(rank: &Rank) -> Result<(Vec<Arc<Peer>>, Arrivals, DropGuard)> {
    let (tls, cancellation) = (TlsContext::new(&rank.credentials)?, CancellationToken::new());
    let listener = rank.listener.set_nonblocking(true).and_then(|()| TcpListener::from_std(rank.listener.try_clone()?));
    let listener = listener.map_err(|error| build_rank_error(rank.index, error))?;
    let peers = rank.addresses.iter().cloned().enumerate().map(|(rank, address)| {
        let (tls, cancellation) = (tls.clone(), cancellation.clone());
        Arc::new(Peer { rank, address, tls, cancellation, runtime: Handle::current(), idle_channels: Mutex::default() })
    });
    let (peers, (sender, joins)) = (peers.collect(), mpsc::unbounded_channel());
    let parts = rank.parts.iter().map(|(part, _)| part.clone()).collect();
    let (relay_sender, relay_requests) = mpsc::unbounded_channel();
    let server = Arc::new(Server { tls, parts, joins: sender, relay_requests: relay_sender });
    let token = cancellation.clone();
    tokio::spawn(cancellation.clone().run_until_cancelled_owned(async move {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => {
                    tokio::spawn(token.clone().run_until_cancelled_owned(server.clone().serve_socket(socket)));
                }
                Err(error) => {
                    tracing::warn!("cannot accept a rank's connection: {error}");
                    tokio::time::sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }));
    Ok((peers, Arrivals { joins, relay_requests }, cancellation.drop_guard()))
}

impl Server {
    /// An error closes the connection, and the peer reports it.
    async fn serve_socket(self: Arc<Self>, socket: TcpStream) -> io::Result<()> {
        let (mut reader, mut writer) = self.tls.accept(socket).await?.split();
        let get_part = |index: usize| self.parts.get(index).ok_or(io::ErrorKind::InvalidInput);
        let iterate_chunks = |offset: u64, byte_count: usize| {
            let starts = (0..byte_count).step_by(CHUNK_BYTES);
            starts.map(move |start| (offset + start as u64, vec![0; CHUNK_BYTES.min(byte_count - start)]))
        };
        loop {
            match reader.read_message(MAX_REQUEST_BYTES).await? {
                Request::Join { rank } => return self.joins.send((rank, (reader, writer))).or(Ok(())),
                Request::Relay { endpoint, stream } => {
                    return self
                        .relay_requests
                        .send(RelayRequest { endpoint, stream, channel: (reader, writer) })
                        .or(Ok(()));
                }
                Request::Read { part_index, offset, byte_count } => {
                    for (offset, mut chunk) in iterate_chunks(offset, byte_count) {
                        get_part(part_index)?.0.bytes.read_range(offset, &mut chunk).map_err(io::Error::other)?;
                        writer.write_payload(&chunk).await?;
                    }
                }
                Request::Write { part_index, offset, byte_count } => {
                    let (sink, mut outcome) = (&get_part(part_index)?.1, Ok(()));
                    for (offset, mut chunk) in iterate_chunks(offset, byte_count) {
                        reader.read_payload(&mut chunk).await?;
                        let write_chunk = || outcome.and_then(|()| sink.write_range(offset, &chunk));
                        outcome =
                            if sink.is_blocking() { tokio::task::block_in_place(write_chunk) } else { write_chunk() };
                    }
                    // An ended call is a lost rank to its peers.
                    match outcome {
                        Err(error) if error.code != ErrorCode::InvalidFile => return Err(io::Error::other(error)),
                        outcome => writer.send_message(&outcome).await?,
                    }
                }
            }
        }
    }
}

pub(super) struct Peer {
    rank: usize,
    address: String,
    tls: TlsContext,
    cancellation: CancellationToken,
    runtime: Handle,
    idle_channels: Mutex<Vec<Channel>>,
}

impl Peer {
    async fn open_channel(&self) -> io::Result<Channel> {
        Ok(self.tls.connect(&self.address, ExpectedPeer::Aggregator(RANK_NODE_NAME.into())).await?.split())
    }

    pub async fn join_group(&self, rank: usize) -> Result<Channel> {
        let mut channel = self.open_channel().await.map_err(|error| self.build_error(error))?;
        channel.1.send_message(&Request::Join { rank }).await.map_err(|error| self.build_error(error))?;
        Ok(channel)
    }

    pub async fn open_relay(&self, endpoint: Endpoint, stream: u64) -> io::Result<FrameWriter> {
        let (mut reader, mut writer) = self.open_channel().await?;
        writer.send_message(&Request::Relay { endpoint, stream }).await?;
        reader.read_message(MAX_REQUEST_BYTES).await.map(|()| writer)
    }

    fn build_error(&self, error: io::Error) -> Error {
        build_rank_error(self.rank, format!("{error} (at {}, which SHARDFOLD_RANK_ADDRESS overrides)", self.address))
    }
}

/// A part that another rank holds. Each access blocks for one round trip.
pub(super) struct RemotePart {
    pub peer: Arc<Peer>,
    pub part_index: usize,
}

impl RemotePart {
    fn run_transfer(&self, offset: u64, mut transfer: Transfer<'_>) -> Result<()> {
        let peer = &self.peer;
        let attempts = async {
            // An old connection fails at its TLS key's record limit, so a new one gets a second attempt.
            let idle_channel = peer.idle_channels.lock().pop();
            if let Some(channel) = idle_channel
                && let Ok(outcome) = self.send_request(channel, offset, &mut transfer).await
            {
                return Ok(outcome);
            }
            self.send_request(peer.open_channel().await?, offset, &mut transfer).await
        };
        let result =
            tokio::task::block_in_place(|| peer.runtime.block_on(peer.cancellation.run_until_cancelled(attempts)));
        result
            .unwrap_or_else(|| Err(io::Error::other("the call has ended")))
            .map_err(|error| peer.build_error(error))?
    }

    async fn send_request(
        &self,
        mut channel: Channel,
        offset: u64,
        transfer: &mut Transfer<'_>,
    ) -> io::Result<Result<()>> {
        let ((reader, writer), part_index) = (&mut channel, self.part_index);
        let outcome = match transfer {
            Transfer::Read(buffer) => {
                writer.send_message(&Request::Read { part_index, offset, byte_count: buffer.len() }).await?;
                Ok(reader.read_payload(buffer).await?)
            }
            Transfer::Write(bytes) => {
                writer.queue_message(&Request::Write { part_index, offset, byte_count: bytes.len() })?;
                writer.write_payload(bytes).await?;
                reader.read_message(MAX_DATA_MESSAGE_BYTES).await?
            }
        };
        self.peer.idle_channels.lock().push(channel);
        Ok(outcome)
    }
}

impl RangeSource for RemotePart {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.run_transfer(offset, Transfer::Read(buffer))
    }

    fn try_read_range(&self, _offset: u64, _buffer: &mut [u8]) -> Result<bool> {
        Ok(false)
    }
}

impl RangeSink for RemotePart {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.run_transfer(offset, Transfer::Write(bytes))
    }

    fn is_blocking(&self) -> bool {
        true
    }
}
