//! The read-only status page: static files, and `/status.json`, which the page's script polls.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderName, header};
use axum::routing::get;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::view::{LISTED_ROUND_COUNT, RoundSummary};
use tokio::sync::Mutex;

use super::past_round::{ListedRound, RoundDetails};
use crate::service::Service;

/// However many browsers poll, the leader is asked at most once in this time.
const CACHE_LIFETIME: Duration = Duration::from_millis(500);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'";

struct Page {
    service: Arc<Service>,
    cache: Mutex<Option<(Instant, String)>>,
    /// Newest first. The details of each are fetched again only when its summary changes.
    rounds: Mutex<Vec<ListedRound>>,
}

pub fn build_routes(service: Arc<Service>) -> Router {
    let page = Page { service, cache: Mutex::default(), rounds: Mutex::default() };
    let serve_file = |content_type, text: &'static str| get(move || async move { (build_headers(content_type), text) });
    Router::new()
        .route("/", serve_file("text/html; charset=utf-8", include_str!("page.html")))
        .route("/page.css", serve_file("text/css; charset=utf-8", include_str!("page.css")))
        .route("/page.js", serve_file("text/javascript; charset=utf-8", include_str!("page.js")))
        .route("/elements.js", serve_file("text/javascript; charset=utf-8", include_str!("elements.js")))
        .route("/metric_charts.js", serve_file("text/javascript; charset=utf-8", include_str!("metric_charts.js")))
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
    /// `status` is null during a change of leader, and `rounds` also while there is none.
    async fn build_json(&self) -> String {
        let status = match self.call_leader(&Request::GetStatus).await {
            Some(Response::Status(status)) => Some(status),
            _ => None,
        };
        let mut listed = self.rounds.lock().await;
        let is_current = status.is_some() && self.update_rounds(&mut listed).await.is_some();
        let rounds = is_current.then_some(&*listed);
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let node = self.service.get_raft_node().name.clone();
        serde_json::json!({ "node": node, "now_ms": now_ms, "status": status, "rounds": rounds }).to_string()
    }

    async fn update_rounds(&self, rounds: &mut Vec<ListedRound>) -> Option<()> {
        let Response::Rounds(mut summaries) = self.call_leader(&Request::ListRounds).await? else { return None };
        summaries.sort_by_key(|summary| std::cmp::Reverse(summary.round));
        let listed = &summaries[..summaries.len().min(LISTED_ROUND_COUNT)];
        rounds.retain(|round| listed.contains(&round.summary));
        for (index, summary) in listed.iter().enumerate() {
            if rounds.get(index).is_none_or(|round| round.summary != *summary) {
                let details = match summary.ended_at_ms {
                    Some(_) => Some(self.fetch_details(summary, summaries.get(index + 1)).await?),
                    None => None,
                };
                rounds.insert(index, ListedRound { summary: summary.clone(), details });
            }
        }
        Some(())
    }

    async fn fetch_details(&self, summary: &RoundSummary, previous: Option<&RoundSummary>) -> Option<RoundDetails> {
        let round = summary.round;
        let Response::Round(view) = self.call_leader(&Request::GetRound { round }).await? else { return None };
        let Response::Explanation(explanation) = self.call_leader(&Request::ExplainRound { round }).await? else {
            return None;
        };
        let previous = previous.filter(|previous| previous.round.0 + 1 == round.0);
        Some(RoundDetails::new(view, previous.and_then(|previous| previous.ended_at_ms), explanation))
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
