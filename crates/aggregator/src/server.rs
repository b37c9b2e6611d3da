//! Accepts connections within fixed counts, and routes their requests.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::data::DataRequest;
use shardfold_transport::FrameReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::metadata;
use crate::node::Node;
use crate::reply::{MAX_MESSAGE_BYTES, build_overload_error, send_reply};
use crate::sum_source::SumSource;
use crate::upload::connection::serve_upload;
use crate::upload::stripes::Stripes;

/// How long a peer may take to send its first byte or its next request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Accepted sockets that have not sent their first request. Each holds a few kilobytes, except in its handshake.
const MAX_WAITING_SOCKETS: usize = 2048;
/// A distant site uses many connections in each direction, and so does each of its ranks.
const MAX_CONNECTIONS_PER_SITE: usize = 64;

struct Server {
    node: Arc<Node>,
    handshake_permits: Arc<Semaphore>,
    stripes: Stripes,
    site_permits: Mutex<HashMap<Identity, Arc<Semaphore>>>,
}

pub async fn serve_connections(node: Arc<Node>, listener: TcpListener) {
    let create_semaphore = |count| Arc::new(Semaphore::new(count));
    let waiting_permits = create_semaphore(MAX_WAITING_SOCKETS);
    let server = Arc::new(Server {
        handshake_permits: create_semaphore(node.budget.handshake_count),
        stripes: Stripes::new(node.budget.stripe_count),
        site_permits: Mutex::default(),
        node,
    });
    while let Ok(waiting_permit) = waiting_permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((socket, address)) => {
                let server = server.clone();
                tokio::spawn(async move {
                    let retirement = server.node.tls.get_retirement_token();
                    let result = tokio::select! {
                        result = server.serve_socket(socket, waiting_permit) => result,
                        () = retirement.cancelled() => Ok(()),
                    };
                    if let Err(error) = result {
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

async fn read_request(reader: &mut FrameReader) -> io::Result<DataRequest> {
    timeout(REQUEST_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await?
}

impl Server {
    async fn serve_socket(&self, socket: TcpStream, waiting_permit: OwnedSemaphorePermit) -> io::Result<()> {
        // A socket that never sends takes no handshake permit.
        timeout(REQUEST_TIMEOUT, socket.readable()).await??;
        let handshake_permit = self.handshake_permits.clone().acquire_owned().await.map_err(io::Error::other)?;
        // The handshake's state is large, and boxed so that it does not stay in every connection's task.
        let connection = Box::pin(self.node.tls.accept(socket)).await?;
        drop(handshake_permit);
        let identity = connection.get_peer_identity().cloned().ok_or(io::ErrorKind::PermissionDenied)?;
        let (mut reader, mut writer) = connection.split();
        let _site_permit = match self.admit_identity(&identity) {
            Ok(permit) => permit,
            Err(error) => return send_reply(&mut writer, Err(error)).await,
        };
        let (mut request, mut _stripes) = (read_request(&mut reader).await?, None);
        if let DataRequest::Stripe { stream, count } = request {
            request = read_request(&mut reader).await?;
            _stripes =
                self.stripes.register_stream((identity.clone(), stream), count, &mut reader, &mut writer).await?;
        }
        let threads = &self.node.uploads.threads;
        if let DataRequest::Upload { round } = request {
            let (node, (reader, writer)) = (self.node.clone(), reader.move_to_runtime(writer, threads.get_runtime())?);
            return threads
                .spawn_task(async move { serve_upload(&node, identity, round, reader, writer, waiting_permit).await })
                .await;
        }
        if let DataRequest::Stage { key } = request {
            // Boxed, so that the tasks of other requests do not reserve the memory of this future.
            return Box::pin(self.node.copies.staging.serve_stage(&self.node, identity, key, reader, writer)).await;
        }
        if let DataRequest::GetBootId = request {
            let boot_id = self.node.state.lock().boot_id;
            return send_reply(&mut writer, Ok(boot_id)).await;
        }
        if let DataRequest::ReadMetadata(part) = request {
            return Box::pin(metadata::serve_part(&self.node, &identity, part, writer)).await;
        }
        drop(waiting_permit);
        let node = &self.node;
        match request {
            DataRequest::Copy(request) => {
                Box::pin(node.copies.source.serve_copy(node, &identity, request, reader, writer)).await
            }
            DataRequest::Download(request) => {
                Box::pin(node.downloads.serve_reader(node, &identity, request, reader, writer)).await
            }
            DataRequest::Archive => Box::pin(node.copies.archives.serve_part(node, &identity, reader, writer)).await,
            DataRequest::Join { stream } => {
                let (reader, writer) = reader.move_to_runtime(writer, threads.get_runtime())?;
                Box::pin(self.stripes.join_stream((identity, stream), reader, writer)).await
            }
            DataRequest::Scrub { key } => {
                send_reply(&mut writer, node.downloads.scrub_sum(node, &identity, key).await).await
            }
            DataRequest::Probe => send_reply(&mut writer, Ok(0)).await,
            request => {
                let error = Error::new(ErrorCode::InvalidArgument, format!("{request:?} cannot follow Stripe"));
                send_reply(&mut writer, Err(error)).await
            }
        }
    }

    fn admit_identity(&self, identity: &Identity) -> Result<Option<OwnedSemaphorePermit>> {
        // The first assignment has the revocations. Before it, a coordinator connects to check the registration.
        let has_assignment = self.node.state.lock().cursor.version != Default::default();
        if !has_assignment && !matches!(identity, Identity::Coordinator(_)) {
            let message = format!("{} has no assignment from a leader yet", self.node.config.name);
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        self.node.check_revocation(identity)?;
        if !matches!(identity, Identity::Site { .. }) {
            return Ok(None);
        }
        let create_semaphore = || Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_SITE));
        let permits = self.site_permits.lock().entry(identity.clone()).or_insert_with(create_semaphore).clone();
        permits.try_acquire_owned().map(Some).map_err(|_| build_overload_error("connections from one site"))
    }
}
