//! Holds back a reply until a restore of the coordinators would keep what it says.
//!
//! A change is confirmed once two failure domains have stored it, or one has and no second follows within
//! `STORE_TIMEOUT`. Restored coordinators wait for every aggregator, so they find it in both cases.

use std::time::Duration;

use shardfold_core::cluster::ClusterState;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::failure_domain::get_failure_domain;
use shardfold_core::ids::{RoundId, TimelineId, Version};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::metadata::{MetadataHead, Position};
use shardfold_core::protocol::view::{RoundState, SiteOutcome};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::degrade_status;

/// With a long poll, this is below a client's timeout.
const STORE_TIMEOUT: Duration = Duration::from_millis(500);
/// Once no aggregator has stored a head for this long, a reply is refused after `STORE_TIMEOUT`. Until then it waits,
/// because each repetition of a change may be another entry, which slow disks would never catch up with.
const OUTAGE_DURATION: Duration = Duration::from_secs(5);
const UNCONFIRMED_MESSAGE: &str = "the last changes are in effect but unconfirmed, because no aggregator has stored them; \
     start one, on an empty disk if all are lost";

#[derive(Default)]
struct StoredHeads {
    timeline: TimelineId,
    /// The latest version that an aggregator has stored, and that aggregator's failure domain.
    latest: (Version, String),
    confirmed_version: Version,
    /// Since when replies have waited for a version above `latest`.
    stalled_at: Option<Instant>,
    /// In any stored head, also of an earlier timeline.
    last_ended_round: RoundId,
}

#[derive(Default)]
pub struct Confirmations(watch::Sender<StoredHeads>);

/// Returns whether a client may rely on `response` for the outcome of a change or of a round.
fn reveals_outcome(request: &Request, response: &Response) -> bool {
    match (request, response) {
        (_, Response::Site(view)) => matches!(view.outcome, SiteOutcome::Committed | SiteOutcome::Failed(_)),
        (
            Request::GetRound { .. } | Request::WaitRound { .. } | Request::WaitNextRound { .. },
            Response::Round(view),
        ) => {
            matches!(view.state, RoundState::Committed | RoundState::Aborted)
        }
        (Request::Offer { .. } | Request::ReleaseDownload { .. } | Request::Recover(_), Response::Done) => false,
        (_, Response::Error(error)) => {
            !matches!(error.code, ErrorCode::Unauthorized | ErrorCode::Unavailable | ErrorCode::Overloaded)
        }
        (
            _,
            Response::NotLeader(_)
            | Response::Pending
            | Response::Directory { .. }
            | Response::Ticket(_)
            | Response::Explanation(_)
            | Response::Nodes(_)
            | Response::Status(_)
            | Response::RecordGaps(_)
            | Response::BackupRecord(_),
        ) => false,
        _ => true,
    }
}

/// Returns whether `response` stays true if a restore loses every change since the end of `last_ended_round`.
/// Aggregators that cannot write then still serve their results.
fn needs_no_later_change(request: &Request, response: &Response, last_ended_round: RoundId) -> bool {
    match (request, response) {
        (_, Response::Download(download)) => download.name.round <= last_ended_round,
        (_, Response::Model { name, .. }) => name.origin <= last_ended_round,
        (_, Response::Rounds(rounds)) => rounds.iter().all(|summary| summary.round <= last_ended_round),
        (_, Response::Error(Error { code: ErrorCode::DiskFull, .. })) | (Request::ReportCertificate(_), _) => true,
        (
            Request::GetRound { round }
            | Request::WaitRound { round, .. }
            | Request::GetReceipt { round, .. }
            | Request::PollSite { round, .. },
            _,
        ) => *round <= last_ended_round,
        _ => false,
    }
}

/// `Unavailable` would send the client to the other coordinators.
fn build_unconfirmed_error() -> Error {
    Error::new(ErrorCode::Overloaded, UNCONFIRMED_MESSAGE)
}

impl Confirmations {
    pub fn record_head(&self, state: &ClusterState, node: &str, head: &MetadataHead) {
        let stored = head.position;
        let Some(spec) = state.iterate_nodes().find(|spec| spec.name == node && state.has_reached(stored)) else {
            return;
        };
        let domain = get_failure_domain(spec);
        self.0.send_if_modified(|heads| {
            let last_ended_round = head.last_round.0.saturating_sub(u64::from(!head.has_last_round_ended));
            heads.last_ended_round = heads.last_ended_round.max(RoundId(last_ended_round));
            if stored.timeline != state.get_head_position().timeline {
                return false;
            }
            if heads.timeline != stored.timeline {
                *heads = StoredHeads {
                    timeline: stored.timeline,
                    last_ended_round: RoundId(last_ended_round),
                    ..Default::default()
                };
            }
            let previous_version = heads.confirmed_version;
            if domain != heads.latest.1 {
                heads.confirmed_version = previous_version.max(stored.version.min(heads.latest.0));
            }
            if stored.version > heads.latest.0 {
                (heads.latest, heads.stalled_at) = ((stored.version, domain.into()), None);
            }
            heads.confirmed_version > previous_version
        });
    }

    /// Returns `response`, which was built before `head` was read, or else a retryable error.
    pub async fn confirm_response(
        &self,
        head: Position,
        request: &Request,
        mut response: Response,
        is_leading: impl Fn() -> bool,
    ) -> Response {
        if let Response::Status(status) = &mut response
            && let Err(stalled_at) = self.wait_until_stored(head).await
            && (!status.healthy || stalled_at.elapsed() > OUTAGE_DURATION)
        {
            degrade_status(status, UNCONFIRMED_MESSAGE.into());
        }
        while reveals_outcome(request, &response)
            && let Err(stalled_at) = self.wait_until_stored(head).await
        {
            if needs_no_later_change(request, &response, self.0.borrow().last_ended_round) {
                break;
            }
            if stalled_at.elapsed() > OUTAGE_DURATION || !is_leading() {
                return Response::Error(build_unconfirmed_error());
            }
        }
        response
    }

    pub async fn confirm_head(&self, head: Position) -> Result<(), Error> {
        self.wait_until_stored(head).await.map_err(|_| build_unconfirmed_error())
    }

    /// Waits for `STORE_TIMEOUT` at most. The error is `StoredHeads::stalled_at`.
    async fn wait_until_stored(&self, head: Position) -> Result<(), Instant> {
        let is_confirmed =
            |heads: &StoredHeads| heads.timeline == head.timeline && heads.confirmed_version >= head.version;
        let mut result = Ok(());
        if timeout(STORE_TIMEOUT, self.0.subscribe().wait_for(is_confirmed)).await.is_err() {
            self.0.send_if_modified(|heads| {
                if heads.timeline == head.timeline && heads.latest.0 >= head.version {
                    heads.confirmed_version = heads.confirmed_version.max(head.version);
                } else {
                    result = Err(*heads.stalled_at.get_or_insert_with(Instant::now));
                }
                result.is_ok()
            });
        }
        result
    }
}
