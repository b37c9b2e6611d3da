//! A node's plain HTTP endpoint for metrics and health checks.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::registry::Registry;
use shardfold_transport::bind_listener;
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout_at};

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// These bound the memory and the descriptors that unauthenticated peers can take.
const MAX_CONNECTION_COUNT: usize = 16;
const LISTEN_BACKLOG: i32 = 32;
const MAX_HEADER_BYTES: usize = 16 << 10;
const SEND_BUFFER_BYTES: usize = 32 << 10;
/// In a full pool, the oldest connection is closed once it has had this long.
const MIN_CONNECTION_TIME: Duration = Duration::from_secs(1);
/// The same for one that has sent nothing. A request follows its handshake at once, and a health check often has only 1 s.
const MIN_SILENT_CONNECTION_TIME: Duration = Duration::from_millis(100);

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

struct OpenConnection {
    accepted_at: Instant,
    has_sent: Arc<AtomicBool>,
    task: AbortHandle,
}

impl OpenConnection {
    /// Returns from when a waiting connection may replace this one.
    fn get_eviction_time(&self) -> Instant {
        let has_sent = self.has_sent.load(Ordering::Relaxed);
        self.accepted_at + if has_sent { MIN_CONNECTION_TIME } else { MIN_SILENT_CONNECTION_TIME }
    }
}

/// Answers one request on each connection.
async fn serve_connections(listener: TcpListener, router: Router) {
    let (mut tasks, mut connections) = (JoinSet::new(), VecDeque::<OpenConnection>::new());
    loop {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::debug!(%error, "cannot accept a connection on monitor_listen");
                sleep(MIN_CONNECTION_TIME).await;
                continue;
            }
        };
        loop {
            while tasks.try_join_next().is_some() {}
            connections.retain(|connection| !connection.task.is_finished());
            let first = connections.iter().min_by_key(|connection| connection.get_eviction_time());
            let Some(first) = first.filter(|_| connections.len() >= MAX_CONNECTION_COUNT) else { break };
            let eviction_time = first.get_eviction_time();
            if timeout_at(eviction_time, tasks.join_next()).await.is_err() && first.get_eviction_time() == eviction_time
            {
                first.task.abort();
                tasks.join_next().await;
            }
        }
        let (has_sent, service) = (Arc::<AtomicBool>::default(), TowerToHyperService::new(router.clone()));
        let task_has_sent = has_sent.clone();
        let task = tasks.spawn(async move {
            let _ = socket.peek(&mut [0]).await;
            task_has_sent.store(true, Ordering::Relaxed);
            let mut builder = http1::Builder::new();
            builder
                .keep_alive(false)
                .max_buf_size(MAX_HEADER_BYTES)
                .serve_connection(TokioIo::new(socket), service)
                .await
        });
        connections.push_back(OpenConnection { accepted_at: Instant::now(), has_sent, task });
    }
}
