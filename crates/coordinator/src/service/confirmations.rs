//! Holds back a reply until a restore of the coordinators would keep what it says.
//!
//! A change is confirmed once two failure domains have stored it, or another write quorum has and no second domain
//! follows within `STORE_TIMEOUT`. Restarted or restored coordinators wait for a member of each such set.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use shardfold_core::cluster::ClusterState;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::failure_domain::has_independent_pair;
use shardfold_core::ids::{NodeName, RoundId, TimelineId, Version};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::metadata::{MetadataHead, Position};
use shardfold_core::protocol::view::{RoundState, SiteOutcome};
use shardfold_core::settings::NodeSpec;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::degrade_status;

/// With a long poll, this is below a client's timeout.
const STORE_TIMEOUT: Duration = Duration::from_millis(500);
/// Once no write quorum has stored a head for this long, a reply is refused after `STORE_TIMEOUT`. Until then it waits,
/// because each repetition of a change may be another entry, which slow disks would never catch up with.
const OUTAGE_DURATION: Duration = Duration::from_secs(5);
const UNCONFIRMED_MESSAGE: &str = "the last changes are in effect but unconfirmed, because too few failure domains have \
     stored them; start aggregators until two domains run. For a lost one, start its config.toml on an empty disk, on any \
     machine";

#[derive(Default)]
struct StoredHeads {
    timeline: TimelineId,
    /// Each aggregator's head. One of an earlier timeline has version 0.
    heads: HashMap<NodeName, (Version, RoundId)>,
    /// The latest version that a write quorum has stored.
    quorum_version: Version,
    confirmed_version: Version,
    /// Since when replies have waited for a version above `quorum_version`.
    stalled_at: Option<Instant>,
    /// The last round whose end a write quorum has stored, also on an earlier timeline.
    last_ended_round: RoundId,
}

impl StoredHeads {
    /// Returns the highest value from `known` to `limit` that the heads of a set that `is_sufficient` have reached.
    fn find_stored_value<T: Copy + Ord>(
        &self,
        (known, limit): (T, T),
        get_value: fn(&(Version, RoundId)) -> T,
        is_sufficient: impl Fn(&dyn Fn(&NodeSpec) -> bool) -> bool,
    ) -> T {
        if limit <= known {
            return known;
        }
        let values: BTreeSet<T> = self.heads.values().map(get_value).filter(|&value| value > known).collect();
        let is_stored =
            |&value: &T| is_sufficient(&|spec| self.heads.get(&spec.name).is_some_and(|head| get_value(head) >= value));
        values.range(..=limit).copied().rfind(is_stored).unwrap_or(known)
    }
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
        (
            Request::Offer { .. }
            | Request::RenewDownload { .. }
            | Request::ReleaseDownload { .. }
            | Request::Recover(_),
            Response::Done,
        ) => false,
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

/// Returns whether `response` announces a live round or accepts a site into it. Such a reply waits for `STORE_TIMEOUT` at
/// most, because the cutoff does not wait. From feature version 7 on, a write quorum has stored the opening before.
fn reveals_live_round(request: &Request, response: &Response) -> bool {
    match (request, response) {
        (Request::WaitNextRound { .. }, Response::Round(view)) => view.state == RoundState::Open,
        (Request::PollSite { .. }, Response::Site(view)) => view.outcome == SiteOutcome::Accepted,
        _ => false,
    }
}

/// Returns whether `response` stays true if a restore loses every change since the end of `last_ended_round`.
/// Aggregators that cannot write then still serve their results.
fn needs_no_later_change(request: &Request, response: &Response, last_ended_round: RoundId) -> bool {
    match (request, response) {
        (_, Response::Download(download)) => download.name.round <= last_ended_round,
        (Request::RenewDownload { name, .. }, Response::Locations(_)) => name.round <= last_ended_round,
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
        if !state.has_reached(head.position) || state.iterate_nodes().all(|spec| spec.name != node) {
            return;
        }
        let timeline = state.get_head_position().timeline;
        let version = if head.position.timeline == timeline { head.position.version } else { Version::default() };
        let round = head.get_last_ended_round();
        self.0.send_if_modified(|heads| {
            if heads.timeline != timeline {
                *heads = StoredHeads { timeline, ..Default::default() };
            }
            heads.heads.insert(node.into(), (version, round));
            let known_round = heads.last_ended_round.max(head.last_confirmed_round);
            let is_quorum = |has_stored: &dyn Fn(&NodeSpec) -> bool| state.is_write_quorum(has_stored);
            heads.last_ended_round = heads.find_stored_value((known_round, round), |head| head.1, is_quorum);
            let quorum_version = heads.find_stored_value((heads.quorum_version, version), |head| head.0, is_quorum);
            if quorum_version > heads.quorum_version {
                (heads.quorum_version, heads.stalled_at) = (quorum_version, None);
            }
            let previous_version = heads.confirmed_version;
            heads.confirmed_version = heads.find_stored_value(
                (previous_version, version),
                |head| head.0,
                |has_stored| has_independent_pair(state.iterate_nodes().filter(|spec| has_stored(spec))),
            );
            heads.confirmed_version > previous_version
        });
    }

    pub fn get_last_ended_round(&self, timeline: TimelineId) -> RoundId {
        let heads = self.0.borrow();
        if heads.timeline == timeline { heads.last_ended_round } else { RoundId::default() }
    }

    /// Returns the last head that a write quorum has reported to this coordinator.
    pub fn get_quorum_position(&self) -> Position {
        let heads = self.0.borrow();
        Position { timeline: heads.timeline, version: heads.quorum_version }
    }

    pub fn is_stored(&self, head: Position) -> bool {
        let stored = self.get_quorum_position();
        stored.timeline == head.timeline && stored.version >= head.version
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
        if reveals_live_round(request, &response) {
            let _ = self.wait_until_stored(head).await;
        }
        while reveals_outcome(request, &response)
            && let Err(stalled_at) = self.wait_until_stored(head).await
        {
            if needs_no_later_change(request, &response, self.get_last_ended_round(head.timeline)) {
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
                if heads.timeline == head.timeline && heads.quorum_version >= head.version {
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
