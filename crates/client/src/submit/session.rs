//! One site's part in one round after its update is prepared: the offer, the heartbeat and the set of connections.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::data::PING_INTERVAL_MS;
use shardfold_core::protocol::report::SiteReport;
use shardfold_core::protocol::view::{Endpoint, RoundState, SiteOutcome, SiteView};
use shardfold_transport::{CpuGovernor, RateLimiter, is_handshake_refusal};
use tokio::sync::{OnceCell, Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::blocking_reads::BlockingReads;
use super::connection::{Liveness, serve_target};
use super::prefetch::UploadPrefetcher;
use super::prepare::{PreparedUpdate, count_update_bytes};
use super::{Receipt, SubmitOptions, Until};
use crate::client::{Client, expect_response};
use crate::progress::Phase;
use crate::ranks::RankGroup;
use crate::reference::Reference;

/// How long one heartbeat is retried before it is rebuilt with a current report.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
/// Hundreds of sites that each dial every aggregator at once would queue past their timeouts, and then start again.
const MAX_HANDSHAKE_COUNT: usize = 16;
const MAX_TICK_DELAY: Duration = Duration::from_millis(200);
const REPEATED_OFFER_DELAY: Duration = Duration::from_millis(200);

/// What a session shares with its connections.
pub(super) struct Session {
    pub client: Client,
    pub round: RoundId,
    pub update: PreparedUpdate,
    pub options: SubmitOptions,
    pub limiter: RateLimiter,
    pub governor: CpuGovernor,
    reference: OnceCell<Option<Reference>>,
    pub handshake_permits: Semaphore,
    /// The most aggregators that the site has been told to connect to at once.
    pub target_count: AtomicUsize,
    /// The first block that was read with other bytes than the offered ones.
    pub changed_range: OnceLock<Range<u64>>,
    pub blocking_reads: BlockingReads,
    pub prefetcher: UploadPrefetcher,
    /// The leader's last view, with the targets of all ranks.
    last_view: Mutex<Option<SiteView>>,
    bytes_sent: AtomicU64,
    hashing_time: Duration,
    /// Has one more reference for each reply that waits for the site's own storage or rate limit.
    local_waits: Arc<()>,
}

/// What has preceded the offer.
#[derive(Default)]
pub(super) struct OfferDelays {
    pub leader_wait: Duration,
    pub hashing_time: Duration,
}

struct Target {
    liveness: Arc<Liveness>,
    _task: AbortOnDropHandle<()>,
}

type Targets = Mutex<HashMap<Endpoint, Target>>;

pub(super) async fn run_session(
    client: &Client,
    round: RoundId,
    update: &PreparedUpdate,
    options: &SubmitOptions,
    OfferDelays { leader_wait, hashing_time }: OfferDelays,
) -> Result<Receipt> {
    options.progress.set_total_bytes(count_update_bytes(&update.geometry));
    let session = Arc::new(Session {
        client: client.clone(),
        round,
        update: update.clone(),
        options: options.clone(),
        governor: CpuGovernor::default(),
        reference: OnceCell::new(),
        limiter: RateLimiter::new(options.max_rate).assume_limit_unreached(),
        handshake_permits: Semaphore::new(MAX_HANDSHAKE_COUNT),
        target_count: AtomicUsize::new(0),
        changed_range: OnceLock::new(),
        blocking_reads: BlockingReads::default(),
        prefetcher: UploadPrefetcher::default(),
        last_view: Mutex::default(),
        bytes_sent: AtomicU64::new(0),
        hashing_time,
        local_waits: Arc::default(),
    });
    let first_view = session.send_offer(leader_wait).await?;
    options.progress.set_phase(Phase::Transferring);
    let targets = Targets::default();
    let (failure_sender, mut failures) = mpsc::unbounded_channel();
    let is_committed = tokio::select! {
        outcome = follow_outcome(&session, first_view, &targets, &failure_sender) => outcome?,
        Some(error) = failures.recv() => {
            targets.lock().clear();
            Box::pin(session.settle_offer(error)).await?;
            Box::pin(follow_outcome(&session, None, &targets, &failure_sender)).await?
        }
        never = count_silence(&targets) => match never {},
        never = session.serve_relays() => match never {},
    };
    options.progress.set_phase(Phase::Finished);
    Ok(Receipt {
        has_optimizer_state: false,
        omitted_files: Vec::new(),
        round,
        is_committed,
        weight: update.offer.weight,
        digest: update.offer.digest,
        update_bytes: count_update_bytes(&update.geometry),
        bytes_sent: session.get_bytes_sent(),
    })
}

/// Sends heartbeats and keeps `targets` equal to the leader's list. Returns whether the round has committed.
async fn follow_outcome(
    session: &Arc<Session>,
    mut first_view: Option<SiteView>,
    targets: &Targets,
    failure_sender: &mpsc::UnboundedSender<Error>,
) -> Result<bool> {
    let mut known_serial = 0;
    loop {
        let view = session.poll_view(first_view.take(), known_serial, targets).await?;
        known_serial = view.serial;
        match view.outcome {
            SiteOutcome::Committed => return Ok(true),
            SiteOutcome::Accepted if session.options.until == Until::Accepted => return Ok(false),
            SiteOutcome::Accepted => session.options.progress.set_phase(Phase::Accepted),
            SiteOutcome::Failed(error) => return Err(session.explain_failure(error)),
            SiteOutcome::Uploading => {}
            // The view is from a deposed leader. Repeating an offer is harmless, and finds the current one.
            SiteOutcome::NotOffered => {
                sleep(REPEATED_OFFER_DELAY).await;
                session.send_offer(Duration::ZERO).await?;
            }
        }
        if view.is_test_read_requested {
            let PreparedUpdate { source, geometry, .. } = &session.update;
            session
                .blocking_reads
                .start_test_read(source.clone(), geometry.get_input_range(0..geometry.lane_count).end);
        }
        let endpoints: HashSet<_> = view.targets.into_iter().map(Arc::unwrap_or_clone).collect();
        session.target_count.fetch_max(endpoints.len(), Ordering::Relaxed);
        let mut targets = targets.lock();
        targets.retain(|endpoint, _| endpoints.contains(endpoint));
        for endpoint in endpoints {
            targets.entry(endpoint).or_insert_with_key(|endpoint| start_target(session, endpoint, failure_sender));
        }
    }
}

fn start_target(session: &Arc<Session>, endpoint: &Endpoint, failure_sender: &mpsc::UnboundedSender<Error>) -> Target {
    let liveness = Arc::new(Liveness::default());
    let (serving, failure_sender) =
        (serve_target(session.clone(), endpoint.clone(), liveness.clone()), failure_sender.clone());
    let task = tokio::spawn(async move { failure_sender.send(serving.await).unwrap_or_default() });
    Target { liveness, _task: AbortOnDropHandle::new(task) }
}

/// Silence is counted in ticks, not read from the clock, and a late tick does not count. A suspended or overloaded
/// site therefore does not blame its targets.
async fn count_silence(targets: &Targets) -> Infallible {
    loop {
        let due_at = Instant::now() + Duration::from_millis(PING_INTERVAL_MS);
        sleep_until(due_at).await;
        if due_at.elapsed() <= MAX_TICK_DELAY {
            targets.lock().values().for_each(|target| target.liveness.record_tick());
        }
    }
}

impl Session {
    /// Until the guard is dropped, the heartbeats say that the site itself may cause an aggregator's wait.
    pub fn begin_local_wait(&self) -> Arc<()> {
        self.local_waits.clone()
    }

    /// The first call opens it.
    pub async fn get_reference(&self) -> Option<&Reference> {
        if self.options.is_uncompressed {
            return None;
        }
        let (_wait, given) = (self.begin_local_wait(), self.options.reference.as_ref());
        let open_reference = || Box::pin(self.client.open_upload_reference(self.round, self.update.layout_id, given));
        self.reference.get_or_init(open_reference).await.as_ref()
    }

    async fn serve_relays(&self) -> Infallible {
        match &self.client.ranks {
            Some(group) => group.serve_relays(self.client.create_dialer(), &self.limiter).await,
            None => std::future::pending().await,
        }
    }

    fn get_bytes_sent(&self) -> u64 {
        self.bytes_sent.load(Ordering::Relaxed)
    }

    /// Counts `byte_count` payload bytes that are about to be sent.
    pub fn record_payload(&self, byte_count: u64, wire_bytes: u64) {
        self.options.progress.add_wire_bytes(wire_bytes);
        self.bytes_sent.fetch_add(byte_count, Ordering::Relaxed);
        self.options.progress.add_transferred_bytes(byte_count);
    }

    /// Returns the group if another rank of this site talks to the coordinators.
    fn get_followed_group(&self) -> Option<&RankGroup> {
        self.client.ranks.as_deref().filter(|group| group.is_follower())
    }

    /// The submit has already waited `leader_wait` for the coordinators. The first heartbeat travels with the offer, and
    /// its view is returned unless it fails.
    async fn send_offer(&self, leader_wait: Duration) -> Result<Option<SiteView>> {
        if self.get_followed_group().is_some() {
            return Ok(None);
        }
        let PreparedUpdate { mut offer, layout_id, .. } = self.update;
        (offer.updates, offer.has_statistics_from_base) = (self.options.updates, self.options.base.is_some());
        offer.min_cohort = self.options.min_cohort;
        let started_at = Instant::now();
        let build_request = || {
            let waited_ms = (leader_wait + started_at.elapsed()).as_millis() as u64;
            let (base, metrics) = (self.options.base, self.options.metrics.clone());
            Cow::Owned(Request::Offer { round: self.round, offer, layout_id, base, waited_ms, metrics })
        };
        let heartbeat =
            Request::PollSite { round: self.round, known_serial: 0, report: self.build_report(&Targets::default()) };
        let call =
            self.client.control.call_pipelined(build_request, Some(&heartbeat), self.client.get_outage_timeout());
        let (response, view) = call.await.map_err(|error| self.explain_failure(error))?;
        expect_response!(response, Response::Done => if let Some(Response::Site(view)) = view { Some(view) } else { None })
    }

    /// Fails with `cause`, an error of reading the update, once the update can no longer enter the result. Aggregators
    /// may already have all of it, so the call succeeds if it is accepted.
    ///
    /// Another process of a site may be serving the same offer, so a site only falls silent. A publish has one process.
    async fn settle_offer(&self, cause: Error) -> Result<()> {
        if cause.code.is_retryable() {
            return Err(cause);
        }
        let (client, round) = (&self.client, self.round);
        let is_settled = |response: &Response| match response {
            Response::Round(view) => {
                !matches!(view.state, RoundState::Open | RoundState::Closed)
                    || !view.accepted.is_empty()
                    || !view.refused.is_empty()
            }
            _ => true,
        };
        let settling = async {
            if client.get_identity().is_operator() {
                client.call(Request::Withdraw { round }).await?;
            } else {
                tracing::warn!("{cause}; waiting until round {round} has dropped or accepted the site");
            }
            let response = client.poll_until(Request::WaitRound { round, is_observer: true }, is_settled).await?;
            expect_response!(response, Response::Round(view) => view)
        };
        match settling.await {
            Ok(view) if view.accepted.is_empty() => Err(cause),
            Ok(_) => Ok(()),
            Err(error) => Err(Error::new(ErrorCode::Unavailable, format!("{cause}; the outcome is unknown: {error}"))),
        }
    }

    /// Returns the site's view, with only the targets that this process serves. `received` replaces the heartbeat.
    async fn poll_view(&self, received: Option<SiteView>, known_serial: u64, targets: &Targets) -> Result<SiteView> {
        if let Some(group) = self.get_followed_group() {
            return Ok(group.poll_view(known_serial, self.build_report(targets)).await);
        }
        let mut view =
            if let Some(view) = received { view } else { self.send_heartbeat(known_serial, targets).await? };
        *self.last_view.lock() = Some(view.clone());
        if let Some(group) = &self.client.ranks {
            group.distribute_view(&mut view);
        }
        Ok(view)
    }

    async fn send_heartbeat(&self, known_serial: u64, targets: &Targets) -> Result<SiteView> {
        let started_at = Instant::now();
        loop {
            let cached_view = self.last_view.lock().clone().filter(|view| view.serial == known_serial);
            let report = SiteReport { is_view_cached: cached_view.is_some(), ..self.build_report(targets) };
            let request = Request::PollSite { round: self.round, known_serial, report };
            match self.client.control.call(&request, HEARTBEAT_TIMEOUT).await {
                Ok(Response::Pending) if let Some(view) = cached_view => return Ok(view),
                Ok(response) => return expect_response!(response, Response::Site(view) => view),
                Err(error)
                    if error.code == ErrorCode::Unavailable
                        && started_at.elapsed() < self.client.get_outage_timeout() =>
                {
                    tracing::warn!("round {}: waiting for the coordinators: {error}", self.round);
                }
                Err(error) => return Err(self.explain_failure(error)),
            }
        }
    }

    fn build_report(&self, targets: &Targets) -> SiteReport {
        let update_bytes = count_update_bytes(&self.update.geometry);
        let progress = &self.options.progress;
        let wire_fraction = (progress.get_wire_bytes() + 1) as f64 / (progress.get_transferred_bytes() + 1) as f64;
        let wire_bytes = (update_bytes as f64 * wire_fraction) as u64;
        let min_upload_ms = self.limiter.get_rate().map_or(0, |rate| wire_bytes * 1000 / rate);
        let mut report = SiteReport { bytes_sent: self.get_bytes_sent(), min_upload_ms, ..SiteReport::default() };
        report.hashing_ms = self.hashing_time.as_millis() as u64;
        report.is_ready_to_send = Arc::strong_count(&self.local_waits) == 1;
        report.pending_read_ms = self.blocking_reads.find_pending_ms().unwrap_or(0);
        // All connections share the queue of the site's uplink. A target that has not answered yet has no measurement.
        let dial_tick_count = (2 * self.client.tls.get_dial_round_trip().as_millis() as u64 / PING_INTERVAL_MS) as i32;
        let path_tick_count =
            targets.lock().values().map(|target| target.liveness.get_path_tick_count()).fold(dial_tick_count, i32::max);
        for (endpoint, target) in targets.lock().iter() {
            match target.liveness.is_reachable(path_tick_count) {
                Some(true) => report.reachable_count += 1,
                Some(false) => {
                    report.unreachable.push(endpoint.node.clone());
                    report.stalled.extend(target.liveness.are_only_payloads_lost().then(|| endpoint.node.clone()));
                }
                None => {}
            }
        }
        if let Some(group) = &self.client.ranks {
            group.merge_reports(&mut report);
        }
        report.unreachable.sort();
        report
    }

    /// Adds what only the site knows to an error from the coordinators.
    fn explain_failure(&self, mut error: Error) -> Error {
        if is_handshake_refusal(&error) {
            error.code = ErrorCode::Unavailable;
        }
        let addition = match error.code {
            ErrorCode::DroppedBadData => {
                let describe_change = |Range { start, end }: &Range<u64>| {
                    format!("the update changed after its offer, between bytes {start} and {end} of its vector")
                };
                let cause = self.update.source.check_unchanged().err().map(|cause| cause.message);
                cause.or_else(|| self.changed_range.get().map(describe_change))
            }
            ErrorCode::Unavailable => Some("the outcome is unknown; repeat the submit to resume or to learn it".into()),
            _ => None,
        };
        match addition {
            Some(addition) => Error::new(error.code, format!("{error}; {addition}")),
            None => error,
        }
    }
}
