//! What a coordinator does after its `Leader` has panicked, so that committed rounds stay readable.
//!
//! Each failure replaces the `Leader`. A request that has caused one is refused for a while. If the leader's own work
//! fails again, the live round is aborted, and the leader drops duties for a while.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::leader::Duties;
use shardfold_core::protocol::control::Request;

/// For how long a request is refused, and duties are dropped.
const RESTRICTION_DURATION: Duration = Duration::from_secs(60);
/// For how long `status` shows a failure, and a further one counts as its repetition.
const MEMORY_DURATION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct LeaderFailures {
    /// The last failure of any kind, and its cause.
    last_failure: Option<(Instant, String)>,
    /// The last failure of the leader's own work, and the duties that it has left.
    restriction: Option<(Instant, Duties)>,
    failed_requests: HashMap<(Option<Identity>, Discriminant<Request>), (Instant, String)>,
}

impl LeaderFailures {
    pub fn record_own_failure(&mut self, cause: String) {
        let is_repeated = self.restriction.is_some_and(|(failed_at, _)| failed_at.elapsed() < MEMORY_DURATION);
        let duties = match self.get_duties() {
            Duties::All if !is_repeated => Duties::All,
            Duties::All => Duties::Downloads,
            Duties::Downloads | Duties::HotDownloads => Duties::HotDownloads,
        };
        tracing::error!(?duties, "the leader has failed, and restarts: {cause}");
        (self.restriction, self.last_failure) = (Some((Instant::now(), duties)), Some((Instant::now(), cause)));
    }

    pub fn record_request_failure(&mut self, identity: Option<&Identity>, request: &Request, cause: String) {
        tracing::error!(?identity, "the leader has failed on a request, and restarts: {cause}");
        self.failed_requests.retain(|_, (failed_at, _)| failed_at.elapsed() < RESTRICTION_DURATION);
        self.failed_requests.insert((identity.cloned(), discriminant(request)), (Instant::now(), cause.clone()));
        self.last_failure = Some((Instant::now(), cause));
    }

    /// Fails if the leader has recently failed on this kind of request from `identity`.
    pub fn check_request(&self, identity: Option<&Identity>, request: &Request) -> Result<()> {
        if self.failed_requests.is_empty() {
            return Ok(());
        }
        match self.failed_requests.get(&(identity.cloned(), discriminant(request))) {
            Some((failed_at, cause)) if failed_at.elapsed() < RESTRICTION_DURATION => Err(build_request_error(cause)),
            _ => Ok(()),
        }
    }

    pub fn get_duties(&self) -> Duties {
        let restriction = self.restriction.filter(|(failed_at, _)| failed_at.elapsed() < RESTRICTION_DURATION);
        restriction.map_or(Duties::All, |(_, duties)| duties)
    }

    pub fn build_warning(&self) -> Option<String> {
        let (_, cause) = self.last_failure.as_ref().filter(|(failed_at, _)| failed_at.elapsed() < MEMORY_DURATION)?;
        let effect = match self.get_duties() {
            Duties::All => "",
            _ => ", so it serves downloads but runs no round, repair or deletion, and tries again each minute",
        };
        Some(format!("the leader has had an internal error ({cause}){effect}; report it with the leader's log"))
    }
}

/// The caller repeats its request to this coordinator.
pub fn build_request_error(cause: &str) -> Error {
    Error::new(ErrorCode::Overloaded, format!("this request has caused an internal error in the leader: {cause}"))
}
