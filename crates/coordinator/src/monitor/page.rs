//! The read-only status page: static files, and `/status.json`, which the page's script polls.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderName, header};
use axum::routing::get;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::view::{ClusterStatus, LISTED_ROUND_COUNT};
use tokio::sync::Mutex;

use super::check_health;
use super::listed_round::{ListedRound, list_rounds};
use crate::clock::get_wall_time;
use crate::panics::contain_panic;
use crate::service::{HistoryReader, Service};

/// However many browsers poll, the leader is asked at most once in this time.
const CACHE_LIFETIME: Duration = Duration::from_millis(500);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'";

struct Page {
    service: Arc<Service>,
    cache: Mutex<Option<(Instant, String)>>,
    rounds: Mutex<Vec<Arc<ListedRound>>>,
    history_reader: HistoryReader,
}

pub fn build_routes(service: Arc<Service>) -> Router {
    let page =
        Page { service, cache: Mutex::default(), rounds: Mutex::default(), history_reader: HistoryReader::default() };
    let serve_file = |content_type, text: &'static str| get(move || async move { (build_headers(content_type), text) });
    Router::new()
        .route("/", serve_file("text/html; charset=utf-8", include_str!("page.html")))
        .route("/page.css", serve_file("text/css; charset=utf-8", include_str!("page.css")))
        .route("/page.js", serve_file("text/javascript; charset=utf-8", include_str!("page.js")))
        .route("/elements.js", serve_file("text/javascript; charset=utf-8", include_str!("elements.js")))
        .route("/metric_charts.js", serve_file("text/javascript; charset=utf-8", include_str!("metric_charts.js")))
        .route("/site_lists.js", serve_file("text/javascript; charset=utf-8", include_str!("site_lists.js")))
        .route("/status.json", get(serve_status))
        .with_state(Arc::new(page))
}

fn build_headers(content_type: &'static str) -> [(HeaderName, &'static str); 4] {
    [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ]
}

async fn serve_status(State(page): State<Arc<Page>>) -> impl axum::response::IntoResponse {
    let mut cache = page.cache.lock().await;
    let (built_at, json) = match cache.take().filter(|(built_at, _)| built_at.elapsed() < CACHE_LIFETIME) {
        Some(cached) => cached,
        None => {
            let json = page.build_json().await;
            (Instant::now(), json)
        }
    };
    *cache = Some((built_at, json.clone()));
    (build_headers("application/json"), json)
}

impl Page {
    /// `status` is null during a change of leader.
    async fn build_json(&self) -> String {
        let status = match self.call_leader(&Request::GetStatus).await {
            // The page needs no certificate, and the outliers have values of updates.
            Some(Response::Status(status)) => Some(ClusterStatus { outliers: None, ..*status }),
            _ => None,
        };
        let (raft_node, mut rounds) = (self.service.get_raft_node(), self.rounds.lock().await);
        let (machine, known_rounds) = (&raft_node.storage.machine, rounds.clone());
        let listed =
            self.history_reader.read_records(machine, move |state| contain_panic(|| list_rounds(state, &known_rounds)));
        *rounds = listed.await.unwrap_or_default();
        let site_count = machine.read_state().count_admitted_sites();
        let (newest_rounds, earlier_commits) = rounds.split_at(rounds.len().min(LISTED_ROUND_COUNT));
        let json = serde_json::json!({
            "node": raft_node.name,
            "now_ms": get_wall_time(),
            "status": status,
            "site_count": site_count,
            "rounds": newest_rounds,
            "earlier_commits": earlier_commits,
            "are_rounds_current": check_health(&self.service).is_ok(),
        });
        json.to_string()
    }

    async fn call_leader(&self, request: &Request) -> Option<Response> {
        tokio::time::timeout(LEADER_TIMEOUT, self.forward_request(request)).await.ok()?
    }

    async fn forward_request(&self, request: &Request) -> Option<Response> {
        match self.service.handle_request(Some(&Identity::AUTHORITY), request).await {
            Response::NotLeader(leader) => {
                self.service.keys.client.call_address(&leader?.private_address, request).await.ok()
            }
            response => Some(response),
        }
    }
}
