//! A node's plain HTTP endpoint for metrics and health checks.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::registry::Registry;
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout_at};

use crate::bind_listener;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// These bound the memory and the descriptors that unauthenticated peers can take.
const MAX_CONNECTION_COUNT: usize = 16;
const LISTEN_BACKLOG: i32 = 32;
const MAX_HEADER_BYTES: usize = 16 << 10;
const SEND_BUFFER_BYTES: usize = 32 << 10;
/// In a full pool, the oldest connection is closed once it has had this long.
const MIN_CONNECTION_TIME: Duration = Duration::from_secs(1);

/// Binds `address` and serves `/metrics`, `/healthz` and `extra_routes` in a new task. Returns the bound address.
///
/// `/healthz` answers 200, or 503 with the reason that `check_health` returns.
pub fn start_monitor(
    address: SocketAddr,
    registry: Arc<Registry>,
    check_health: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    extra_routes: Router,
) -> io::Result<SocketAddr> {
    let check_health = Arc::new(check_health);
    let get_health = move || async move {
        match check_health() {
            Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
        }
    };
    let get_metrics = move || async move {
        let mut text = String::new();
        match prometheus_client::encoding::text::encode(&mut text, &registry) {
            Ok(()) => Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text)),
            Err(_) => Err(StatusCode::INTERNAL_SERVER_ERROR),
        }
    };
    let router = extra_routes.route("/healthz", get(get_health)).route("/metrics", get(get_metrics));
    let listener = bind_listener(address)?;
    let bound_address = listener.local_addr()?;
    // Accepted sockets inherit the buffer sizes, which the kernel doubles.
    let socket = SockRef::from(&listener);
    socket.set_recv_buffer_size(MAX_HEADER_BYTES / 4)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES / 2)?;
    socket.listen(LISTEN_BACKLOG)?;
    tokio::spawn(serve_connections(listener, router));
    Ok(bound_address)
}

/// Answers one request on each connection.
async fn serve_connections(listener: TcpListener, router: Router) {
    let (mut tasks, mut connections) = (JoinSet::new(), VecDeque::<(Instant, AbortHandle)>::new());
    loop {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::debug!(%error, "cannot accept a connection on monitor_listen");
                sleep(MIN_CONNECTION_TIME).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        connections.retain(|(_, task)| !task.is_finished());
        if connections.len() >= MAX_CONNECTION_COUNT
            && timeout_at(connections[0].0 + MIN_CONNECTION_TIME, tasks.join_next()).await.is_err()
            && let Some((_, oldest)) = connections.pop_front()
        {
            oldest.abort();
            tasks.join_next().await;
        }
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone()));
        connections.push_back((Instant::now(), tasks.spawn(connection)));
    }
}
