//! Accepts connections and passes their frames to the service, one request at a time.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde_bytes::ByteBuf;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::identity::Identity;
use shardfold_core::leader::Attempt;
use shardfold_core::protocol::control::{LONG_POLL_MS, Request, Response};
use shardfold_transport::{
    Admission, AdmissionLimits, Connection, FrameReader, Listener, MAX_CONTROL_MESSAGE_BYTES, SHORT_QUEUE_TIMEOUT,
    TlsContext, TrafficClass,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::Service;
use super::connections::Pool;
use super::pacing::ResponsePacer;
use crate::clock::get_boot_time;
use crate::consensus::{ClientKind, PeerSession};

const MAX_ENROLLMENT_BYTES: usize = 16 << 10;
/// A heartbeat that lists 1,024 unreachable aggregators fits.
const MAX_SITE_REQUEST_BYTES: usize = 128 << 10;
/// The time within which the next request must arrive whole.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The time within which the peer must take a response, which can be a model's whole layout.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);

/// The threads of the sites' handshakes and requests. Raft and the aggregators' reports never wait in their run queue.
struct SiteRuntime(Option<Runtime>);

impl Drop for SiteRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Serves until the future is dropped, which closes every connection.
pub async fn serve_connections(
    listener: TcpListener,
    tls: TlsContext,
    service: Arc<Service>,
) -> io::Result<Infallible> {
    let runtime = Builder::new_multi_thread().thread_name("sites").enable_all().build()?;
    let (cluster_handle, site_handle) = (Handle::current(), runtime.handle().clone());
    let _runtime = SiteRuntime(Some(runtime));
    let handshake_count = service.connections.compute_handshake_limit();
    let limits = AdmissionLimits { handshake_count, spare_socket_count: 0, site_queue_timeout: SHORT_QUEUE_TIMEOUT };
    let mut listener = Listener::start(listener, limits, service.metrics.busy_replies.clone())?;
    let mut tasks = JoinSet::new();
    loop {
        let admission = tokio::select! {
            admission = listener.accept_connection() => admission,
            Some(_) = tasks.join_next() => {
                service.metrics.connection_count.set(tasks.len() as i64);
                continue;
            }
        };
        let handle = if admission.class == TrafficClass::Cluster { &cluster_handle } else { &site_handle };
        let (tls, service) = (tls.clone(), service.clone());
        service.metrics.connection_count.inc();
        let serve_connection = async move {
            let (address, closed) = (admission.address, tls.get_retirement_token());
            match closed.run_until_cancelled(serve_socket(admission, &tls, &service, &closed)).await {
                None => _ = service.metrics.evicted_connections.inc(),
                Some(result) => tracing::trace!(%address, ?result, "connection closed"),
            }
        };
        tasks.spawn_on(serve_connection, handle);
    }
}

async fn serve_socket(
    admission: Admission,
    tls: &TlsContext,
    service: &Service,
    closed: &CancellationToken,
) -> io::Result<()> {
    let Admission { socket, socket_permit, mut handshake_permit, .. } = admission;
    // The client sends its first request with the end of the handshake, so the network can delay both.
    let accepted_at_ms = get_boot_time();
    let handshake = Box::pin(tls.accept_allowing_anonymous(TcpStream::from_std(socket)?));
    let connection = handshake_permit.run_handshake(handshake).await?;
    drop((socket_permit, handshake_permit));
    let table = &service.connections;
    let Some(identity) = connection.get_peer_identity().cloned() else {
        let _enrollment_pool = table.admit_connection(Pool::Unauthenticated, closed);
        return serve_requests(connection, service, accepted_at_ms, MAX_ENROLLMENT_BYTES, ENROLLMENT_TIMEOUT).await;
    };
    if let Some(kind) = ClientKind::from_identity(&identity) {
        service.get_raft_node().client_traffic.record_contact(kind);
    }
    let _own_pool = table.admit_connection(Pool::Identity(identity.clone()), closed);
    let (_site_pool, max_bytes) = match identity {
        Identity::Coordinator(name) => {
            return serve_peer(connection, service, PeerSession::new(name, accepted_at_ms)).await;
        }
        Identity::Site { .. } => (Some(table.admit_connection(Pool::AllSites, closed)), MAX_SITE_REQUEST_BYTES),
        Identity::Operator { .. } | Identity::Aggregator(_) => (None, MAX_CONTROL_MESSAGE_BYTES),
    };
    serve_requests(connection, service, accepted_at_ms, max_bytes, REQUEST_TIMEOUT).await
}

async fn serve_requests(
    connection: Connection,
    service: &Service,
    accepted_at_ms: u64,
    max_bytes: usize,
    request_timeout: Duration,
) -> io::Result<()> {
    let identity = connection.get_peer_identity().cloned();
    let (mut reader, mut writer) = connection.split();
    let mut relay_client = None;
    // Its release is recorded once for each connection, because that takes the leader's lock.
    let mut unrecorded_site = identity.as_ref().filter(|identity| matches!(identity, Identity::Site { .. }));
    let mut poll_ms = LONG_POLL_MS;
    let (mut sent_after_ms, mut is_repetition) = (accepted_at_ms, false);
    loop {
        let response = match timeout(request_timeout, reader.read_message::<Request>(max_bytes)).await? {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                let release = env!("CARGO_PKG_VERSION");
                let message =
                    format!("the coordinator's release {release} does not know this request; upgrade the cluster");
                Response::Error(Error::new(ErrorCode::UpgradeRequired, message))
            }
            request => {
                let request = request?;
                let (tag, request) = request.split_tag();
                let attempt = Attempt { tag, sent_after_ms, is_repetition };
                service.metrics.requests.inc();
                if let Some(site) = unrecorded_site
                    && let Some(hello) = reader.get_peer_hello()
                    && let Some(leadership) = service.get_leadership()
                {
                    leadership.record_site_release(site, &hello.release);
                    unrecorded_site = None;
                }
                let (caller, socket) = (identity.as_ref(), reader.get_socket());
                let response = match check_hello(service, caller, &reader).and(check_import(request, &reader)) {
                    Ok(()) => {
                        service
                            .handle_remote_request(caller, request, attempt, poll_ms, socket, &mut relay_client)
                            .await
                    }
                    Err(error) => Response::Error(error),
                };
                if let Some(site @ Identity::Site { .. }) = caller
                    && ResponsePacer::is_paced(&response)
                {
                    // Boxed, so that the tasks of site connections do not reserve the memory of these futures.
                    let handling = Box::pin(service.handle_remote_request(
                        caller,
                        request,
                        attempt,
                        poll_ms,
                        socket,
                        &mut relay_client,
                    ));
                    Box::pin(service.pacer.send_response((&mut writer, socket), poll_ms, request, response, handling))
                        .await?;
                    (sent_after_ms, is_repetition) = (get_boot_time(), false);
                    if service.is_revoked(site) {
                        return Ok(());
                    }
                    continue;
                }
                response
            }
        };
        let announced_ms = std::mem::replace(&mut poll_ms, service.choose_poll_ms(identity.as_ref()));
        if poll_ms != announced_ms {
            writer.queue_message(&Response::PollTime(poll_ms))?;
        }
        sent_after_ms = get_boot_time();
        is_repetition = matches!(response, Response::Error(Error { code: ErrorCode::Overloaded, .. }));
        writer.queue_message(&response)?;
        timeout(RESPONSE_TIMEOUT, writer.flush()).await??;
        if identity.as_ref().is_none_or(|identity| service.is_revoked(identity)) {
            return Ok(());
        }
    }
}

async fn serve_peer(connection: Connection, service: &Service, mut session: PeerSession) -> io::Result<()> {
    let identity = connection.get_peer_identity().cloned();
    let (mut reader, mut writer) = connection.split();
    loop {
        let request: ByteBuf = timeout(REQUEST_TIMEOUT, reader.read_message(MAX_CONTROL_MESSAGE_BYTES)).await??;
        check_hello(service, identity.as_ref(), &reader).map_err(io::Error::other)?;
        // Boxed, so that the tasks of site connections do not reserve the memory of this future.
        let response = Box::pin(session.handle_frame(&service.get_raft_node(), service, &request)).await;
        timeout(RESPONSE_TIMEOUT, writer.send_message(&ByteBuf::from(response))).await??;
    }
}

/// A client before 0.7.0 would restore an archive without its rounding to BF16 and its learning-rate step count.
fn check_import(request: &Request, reader: &FrameReader) -> Result<(), Error> {
    let is_outdated = reader.get_peer_hello().is_some_and(|hello| hello.feature_version < FeatureVersion::V7);
    if is_outdated && matches!(request, Request::OpenStateImport { .. }) {
        let message = "publish an archive that has optimizer state with release 0.7.0 or later";
        return Err(Error::new(ErrorCode::UpgradeRequired, message));
    }
    Ok(())
}

/// Records a node's release, and refuses one that is older than the cluster's feature version.
fn check_hello(service: &Service, identity: Option<&Identity>, reader: &FrameReader) -> Result<(), Error> {
    let Some((node, hello)) = identity.filter(|identity| identity.is_node()).zip(reader.get_peer_hello()) else {
        return Ok(());
    };
    service.connections.record_hello(node, hello);
    service.get_raft_node().storage.machine.read_state().check_node_version(hello.feature_version)
}
