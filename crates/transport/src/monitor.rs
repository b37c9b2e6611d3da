//! A node's plain HTTP endpoint for metrics and health checks.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use prometheus_client::registry::Registry;

use crate::bind_listener;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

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
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(bound_address)
}
