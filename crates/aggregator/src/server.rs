//! Accepts connections within fixed counts, and routes their requests.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::data::DataRequest;
use shardfold_transport::FrameWriter;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::budget::UNSENT_BYTES;
use crate::node::Node;
use crate::readers::set_send_buffer;
use crate::{copy, download, scrub, upload};

pub const MAX_MESSAGE_BYTES: usize = 2048;
/// How long a peer may take to send its first byte or its next request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a peer may leave its socket full.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Accepted sockets that have not sent their first request. Each holds a few kilobytes, except in its handshake.
const MAX_WAITING_SOCKETS: usize = 2048;
const MAX_CONNECTIONS_PER_SITE: usize = 8;

struct Server {
    node: Arc<Node>,
    handshake_permits: Arc<Semaphore>,
    /// Other aggregators have their own connections, so that readers cannot starve replication.
    peer_permits: Arc<Semaphore>,
    /// Readers' scrubs take turns: they leave the disk to the fold, and many complaints about one copy cost one read.
    scrub_permits: Semaphore,
    site_permits: Mutex<HashMap<Identity, Arc<Semaphore>>>,
}

pub async fn serve_connections(node: Arc<Node>, listener: TcpListener) {
    let create_semaphore = |count| Arc::new(Semaphore::new(count));
    let waiting_permits = create_semaphore(MAX_WAITING_SOCKETS);
    let server = Arc::new(Server {
        handshake_permits: create_semaphore(node.budget.handshake_count),
        peer_permits: create_semaphore(node.budget.copy_count * 8),
        scrub_permits: Semaphore::new(1),
        site_permits: Mutex::default(),
        node,
    });
    while let Ok(waiting_permit) = waiting_permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((socket, address)) => {
                let server = server.clone();
                tokio::spawn(async move {
                    if let Err(error) = server.serve_socket(socket, waiting_permit).await {
                        tracing::debug!(%address, %error, "connection ended");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

pub async fn send_reply(writer: &mut FrameWriter, reply: Result<u64>) -> io::Result<()> {
    timeout(WRITE_TIMEOUT, writer.send_message(&reply)).await?
}

pub fn build_overload_error(resource: &str) -> Error {
    Error::new(ErrorCode::Overloaded, format!("the aggregator is at its limit of {resource}"))
}

pub fn check_revocation(node: &Node, identity: &Identity) -> Result<()> {
    match node.state.lock().revocations.is_revoked(identity) {
        true => Err(Error::new(ErrorCode::Unauthorized, format!("the certificate of {identity} is revoked"))),
        false => Ok(()),
    }
}

impl Server {
    async fn serve_socket(&self, socket: TcpStream, waiting_permit: OwnedSemaphorePermit) -> io::Result<()> {
        // A socket that never sends takes no handshake permit.
        timeout(REQUEST_TIMEOUT, socket.readable()).await??;
        let handshake_permit = self.handshake_permits.clone().acquire_owned().await.map_err(io::Error::other)?;
        SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES as u32)?;
        if let Some(byte_count) = self.node.budget.send_buffer_bytes {
            set_send_buffer(&socket, byte_count)?;
        }
        // The handshake's state is large, and boxed so that it does not stay in every connection's task.
        let connection = Box::pin(self.node.tls.accept(socket)).await?;
        drop(handshake_permit);
        let identity = connection.get_peer_identity().cloned().ok_or(io::ErrorKind::PermissionDenied)?;
        let (mut reader, mut writer) = connection.split();
        let _site_permit = match self.admit_identity(&identity) {
            Ok(permit) => permit,
            Err(error) => return send_reply(&mut writer, Err(error)).await,
        };
        let mut request: DataRequest = timeout(REQUEST_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??;
        if let DataRequest::Upload { round } = request {
            // Boxed, so that the tasks of readers do not reserve the memory of this future.
            return Box::pin(upload::serve_upload(&self.node, identity, round, reader, writer, waiting_permit)).await;
        }
        if let DataRequest::Stage { key } = request {
            return Box::pin(copy::serve_stage(&self.node, identity, key, reader, writer)).await;
        }
        drop(waiting_permit);
        let is_peer = matches!(identity, Identity::Aggregator(_));
        let peer_permit = is_peer.then(|| self.peer_permits.try_acquire().ok()).flatten();
        let mut download_reader = (!is_peer).then(|| self.node.readers.add_reader()).flatten();
        if peer_permit.is_none() && download_reader.is_none() {
            return send_reply(&mut writer, Err(build_overload_error("reader connections"))).await;
        }
        loop {
            if let Err(error) = check_revocation(&self.node, &identity) {
                return send_reply(&mut writer, Err(error)).await;
            }
            match request {
                DataRequest::Upload { .. } | DataRequest::Stage { .. } => {
                    let error =
                        Error::new(ErrorCode::InvalidArgument, "Upload and Stage must be a connection's first request");
                    return send_reply(&mut writer, Err(error)).await;
                }
                DataRequest::Read { key, offset } => {
                    download::serve_read(&self.node, &identity, key, offset, download_reader.as_mut(), &mut writer)
                        .await?
                }
                DataRequest::Scrub { key } => {
                    let _permit = if is_peer { None } else { self.scrub_permits.acquire().await.ok() };
                    let stored = download::find_readable_sum(&self.node, &identity, key);
                    if let Ok(stored) = &stored {
                        Box::pin(scrub::scrub_sum(&self.node, stored)).await;
                    }
                    send_reply(&mut writer, stored.map(|_| 0)).await?;
                }
                DataRequest::Probe => send_reply(&mut writer, Ok(0)).await?,
            }
            request = timeout(REQUEST_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??;
        }
    }

    fn admit_identity(&self, identity: &Identity) -> Result<Option<OwnedSemaphorePermit>> {
        check_revocation(&self.node, identity)?;
        if !matches!(identity, Identity::Site { .. }) {
            return Ok(None);
        }
        let create_semaphore = || Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_SITE));
        let permits = self.site_permits.lock().entry(identity.clone()).or_insert_with(create_semaphore).clone();
        permits.try_acquire_owned().map(Some).map_err(|_| build_overload_error("connections from one site"))
    }
}
