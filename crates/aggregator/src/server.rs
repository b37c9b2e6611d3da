//! Authenticates the admitted connections, and routes their requests.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::data::DataRequest;
use shardfold_transport::{Admission, AdmissionLimits, FrameReader, Listener, TrafficClass, scale_timeout};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::budget::Budget;
use crate::download::origin;
use crate::metadata;
use crate::node::Node;
use crate::reply::{MAX_MESSAGE_BYTES, build_overload_error, send_reply};
use crate::sum_source::SumSource;
use crate::upload::stripes::Stripes;
use crate::upload_connection::serve_upload;

/// How long a peer may take to send its next request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A site reports an aggregator as unreachable after 3 s of silence at the earliest.
const SITE_QUEUE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A reader beyond the connection limit is refused or displaces another, so its handshake adds no throughput. It keeps
/// its handshake permit for this long, and most such readers get a busy reply instead.
const SURPLUS_READER_DELAY: Duration = Duration::from_millis(250);
/// A distant site uses many connections in each direction, and so does each of its ranks.
const MAX_CONNECTIONS_PER_SITE: usize = 64;

struct Server {
    node: Arc<Node>,
    stripes: Stripes,
    site_permits: Mutex<HashMap<Identity, Arc<Semaphore>>>,
}

/// At the start of a round, all sites can wait for their handshakes in the memory of their future connections.
pub fn build_admission_limits(budget: &Budget) -> AdmissionLimits {
    AdmissionLimits {
        handshake_count: budget.handshake_count,
        spare_socket_count: budget.upload_connection_count,
        site_queue_timeout: SITE_QUEUE_TIMEOUT,
    }
}

pub async fn serve_connections(node: Arc<Node>, mut listener: Listener) {
    let server =
        Arc::new(Server { stripes: Stripes::new(node.budget.stripe_count), site_permits: Mutex::default(), node });
    loop {
        let (admission, server) = (listener.accept_connection().await, server.clone());
        tokio::spawn(async move {
            let (address, retirement) = (admission.address, server.node.tls.get_retirement_token());
            let result = tokio::select! {
                result = server.serve_socket(admission) => result,
                () = retirement.cancelled() => Ok(()),
            };
            if let Err(error) = result {
                tracing::debug!(%address, %error, "connection ended");
            }
        });
    }
}

async fn read_request(reader: &mut FrameReader) -> io::Result<DataRequest> {
    timeout(scale_timeout(reader.get_socket(), REQUEST_TIMEOUT)?, reader.read_message(MAX_MESSAGE_BYTES)).await?
}

impl Server {
    async fn serve_socket(&self, admission: Admission) -> io::Result<()> {
        let Admission { socket, class, socket_permit, mut handshake_permit, .. } = admission;
        let socket = TcpStream::from_std(socket)?;
        if origin::is_http_request(&socket).await? {
            drop(handshake_permit);
            return Box::pin(origin::serve_cache(&self.node.downloads, &self.node, socket, socket_permit)).await;
        }
        // The handshake's state is large, and boxed so that it does not stay in every connection's task.
        let connection = handshake_permit.run_handshake(Box::pin(self.node.tls.accept(socket))).await?;
        if class == TrafficClass::Reader && self.node.downloads.is_full() {
            handshake_permit.release_after(SURPLUS_READER_DELAY);
        } else {
            drop(handshake_permit);
        }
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
        // A restore brings back the coordinators that were removed since the backup, and any of them may lead the recovery.
        if !matches!(request, DataRequest::GetBootId | DataRequest::ReadMetadata(_))
            && let Err(error) = self.node.check_revocation(&identity)
        {
            return send_reply(&mut writer, Err(error)).await;
        }
        let threads = &self.node.uploads.threads;
        if let DataRequest::Upload { round } = request {
            let (node, (reader, writer)) = (self.node.clone(), reader.move_to_runtime(writer, threads.get_runtime())?);
            return threads.spawn_task(async move { serve_upload(&node, identity, round, reader, writer).await }).await;
        }
        if let DataRequest::Stage { key } = request {
            // Boxed, so that the tasks of other requests do not reserve the memory of this future.
            return Box::pin(self.node.copies.staging.serve_stage(&self.node, identity, key, reader, writer)).await;
        }
        if let DataRequest::GetBootId = request {
            let boot_id = self.node.state.lock().boot_id;
            return send_reply(&mut writer, Ok(boot_id)).await;
        }
        if let DataRequest::GetClusterTime { estimate_count } = request {
            let time_ms = self.node.state.lock().clock_copy.get_time(estimate_count);
            return send_reply(&mut writer, time_ms).await;
        }
        if let DataRequest::ReadMetadata(part) = request {
            return Box::pin(metadata::serve_part(&self.node, &identity, part, writer)).await;
        }
        drop(socket_permit);
        let node = &self.node;
        match request {
            DataRequest::Copy(request) => {
                Box::pin(node.copies.source.serve_copy(node, &identity, request, reader, writer)).await
            }
            DataRequest::Download(request) => {
                Box::pin(node.downloads.serve_reader(node, &identity, request, reader, writer)).await
            }
            DataRequest::ImportState { round } => {
                Box::pin(crate::state_import::serve_import(node, &identity, round, reader, writer)).await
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
        // A coordinator connects before the first assignment, which has the revocations, to check the registration.
        if matches!(identity, Identity::Coordinator(_)) {
            return Ok(None);
        }
        if self.node.state.lock().cursor.version == Default::default() {
            let message = format!("{} has no assignment from a leader yet", self.node.config.name);
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        self.node.check_revocation(identity)?;
        if !matches!(identity, Identity::Site { .. }) {
            return Ok(None);
        }
        let create_semaphore = || Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_SITE));
        let mut site_permits = self.site_permits.lock();
        // Before the map grows, it forgets the sites without a connection.
        if site_permits.len() == site_permits.capacity() {
            site_permits.retain(|_, permits| Arc::strong_count(permits) > 1);
            let connected_count = site_permits.len();
            site_permits.reserve(connected_count);
        }
        let permits = site_permits.entry(identity.clone()).or_insert_with(create_semaphore).clone();
        permits.try_acquire_owned().map(Some).map_err(|_| build_overload_error("connections from one site"))
    }
}
