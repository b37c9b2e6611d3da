//! Runs `core::leader::Leader` for as long as this coordinator leads and a quorum confirms it.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use shardfold_core::cluster::{ClusterState, Command, Outcome, Resumption};
use shardfold_core::error::Result;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, UnixMillis};
use shardfold_core::leader::{self, Attempt, Duties, Leader, NextAction, TICK_INTERVAL_MS, Topic};
use shardfold_core::protocol::control::{Request, RequestTag, Response};
use tokio::sync::{Mutex, Notify, oneshot, watch};
use tokio::time::{sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::aggregator_calls::fetch_clock_sample;
use super::backups::BackupStates;
use super::connections::ConnectionTable;
use super::degrade_status;
use super::history_reader::HistoryReader;
use super::restore_check::propose_command_as;
use crate::clock::{ClockSample, get_boot_time, get_wall_time};
use crate::consensus::Raft;
use crate::consensus::{LEADER_TIMEOUT, ProposalError, ProposalResult, RaftNode, build_request_error};
use crate::metrics::Metrics;
use crate::panics::contain_panic;
use crate::types::{Proposal, Vote};

/// How often leadership is confirmed when no read needs it.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(10);
const MEMBERSHIP_INTERVAL: Duration = Duration::from_millis(50);
/// After a tick that took longer than this, requests get as much time before the next one.
const LONG_TICK: Duration = Duration::from_millis(1);

struct Decisions {
    leader: Leader,
    /// Dropping a sender wakes the long polls that wait for its topic.
    topics: HashMap<Topic, watch::Sender<()>>,
}

struct Confirmation {
    interval_ms: Range<UnixMillis>,
    /// When the last new connection was accepted. `None` without other voters, whose probes dial regularly.
    accepted_at_ms: Option<UnixMillis>,
}

pub struct Leadership {
    raft_node: Arc<RaftNode>,
    raft: Raft,
    vote: Vote,
    metrics: Metrics,
    /// A blocking lock. An asynchronous one passes to a task that may wait behind thousands of handshakes for its
    /// thread, and a leader without spare CPU time then answers a few requests each second.
    decisions: parking_lot::Mutex<Decisions>,
    /// All callers but sites wait here first, so that `decisions` blocks at most one of the threads that also run Raft.
    cluster_queue: Mutex<()>,
    /// The time in log entries minus this machine's boot clock.
    boot_offset_ms: u64,
    /// When a quorum last confirmed the leadership, on the cluster clock.
    confirmed_at_ms: AtomicU64,
    /// The confirmations that `decisions` lacks. Reads must not wait for that lock.
    confirmations: parking_lot::Mutex<Vec<Confirmation>>,
    tick_needed: Notify,
    /// The reads that wait for the next confirmation.
    reads: parking_lot::Mutex<Vec<oneshot::Sender<()>>>,
    read_added: Notify,
    history_reader: HistoryReader,
    /// The last result of `Leader::list_needed_cold_rounds`.
    needed_rounds: watch::Sender<BTreeSet<RoundId>>,
    pub backup_states: BackupStates,
    ended: CancellationToken,
}

impl Leadership {
    /// Waits until this coordinator leads and has applied every entry of earlier terms.
    pub async fn acquire(raft_node: &Arc<RaftNode>, raft: &Raft, metrics: &Metrics) -> anyhow::Result<Self> {
        loop {
            match Self::start_leader(raft_node, raft, metrics).await? {
                Ok(leadership) => return Ok(leadership),
                Err(cause) => raft_node.leader_failures.lock().record_own_failure(cause),
            }
            sleep(CONFIRMATION_INTERVAL).await;
        }
    }

    /// The inner error is the cause of a panic.
    async fn start_leader(
        raft_node: &Arc<RaftNode>,
        raft: &Raft,
        metrics: &Metrics,
    ) -> anyhow::Result<std::result::Result<Self, String>> {
        let mut receiver = raft.server_metrics();
        let vote = loop {
            let vote = receiver.borrow_watched().vote;
            if !raft.is_leader() {
                // The two metrics channels are not updated together, so a change can be missed for a moment.
                timeout(CONFIRMATION_INTERVAL, receiver.changed()).await.unwrap_or(Ok(()))?;
            } else if confirm_leadership(raft, vote).await {
                break vote;
            } else {
                sleep(RETRY_DELAY).await;
            }
        };
        let ClockSample { reading, received_at, .. } =
            raft_node.take_over_clock(|estimate_count| fetch_clock_sample(raft_node, estimate_count)).await;
        let clock_offset_ms =
            raft_node.storage.machine.read_state().choose_clock_offset_ms(reading.now_ms, get_wall_time());
        let [now_ms, served_until_ms] =
            [reading.now_ms, reading.served_until_ms].map(|time_ms| time_ms.saturating_add_signed(clock_offset_ms));
        let live_round = raft_node.storage.machine.read_state().get_live_round().map(|round| round.shape.round);
        if let Some(round) = live_round.filter(|_| raft_node.leader_failures.lock().get_duties() != Duties::All) {
            let command = Command::Abort { round, reason: "the leader had repeated internal errors".into() };
            let _ = propose_command_as(raft_node, Some(Identity::Coordinator(raft_node.name.clone())), command).await;
        }
        let coordinator_states = raft_node.get_coordinator_states(raft);
        let leader = contain_panic(|| {
            let state = raft_node.storage.machine.read_state();
            let mut leader = Leader::new(raft_node.name.clone(), &state, now_ms, rand::random());
            leader.resume_service(&state, Resumption { clock_offset_ms, served_until_ms });
            leader.record_confirmation(&state, now_ms..now_ms, now_ms);
            leader.set_coordinator_states(coordinator_states);
            leader
        });
        Ok(leader.map(|leader| Self {
            raft_node: raft_node.clone(),
            raft: raft.clone(),
            vote,
            metrics: metrics.clone(),
            decisions: parking_lot::Mutex::new(Decisions { leader, topics: HashMap::new() }),
            cluster_queue: Mutex::new(()),
            boot_offset_ms: now_ms.wrapping_sub(received_at),
            confirmed_at_ms: AtomicU64::new(0),
            confirmations: Default::default(),
            tick_needed: Notify::new(),
            reads: Default::default(),
            read_added: Notify::new(),
            history_reader: HistoryReader::default(),
            needed_rounds: Default::default(),
            backup_states: BackupStates::default(),
            ended: CancellationToken::new(),
        }))
    }

    pub fn get_term(&self) -> u64 {
        self.vote.leader_id.term
    }

    /// Returns when the leadership ends.
    pub async fn run_until_lost(self: Arc<Self>, connections: &ConnectionTable) {
        tracing::info!(term = self.vote.leader_id.term, "leading");
        let _end = self.ended.clone().drop_guard();
        // Ticks have a task of their own, because a long one must not delay reads.
        let leadership = self.clone();
        let ticks = tokio::spawn(async move { leadership.ended.run_until_cancelled(leadership.run_ticks()).await });
        tokio::select! {
            result = ticks => drop(result.inspect_err(|error| tracing::error!("the leader failed: {error}"))),
            () = self.confirm_reads(connections) => {}
            () = self.prefetch_needed_rounds() => {}
            () = self.wait_for_clock_step() => tracing::info!("restarting the leadership to follow the wall clock"),
            () = self.maintain_membership(connections) => {}
        }
        tracing::info!(term = self.vote.leader_id.term, "no longer leading");
        // Only a failure has ended it before `_end`, and the next leader may fail at once.
        if self.ended.is_cancelled() {
            sleep(CONFIRMATION_INTERVAL).await;
        }
    }

    /// Returns `NextAction::Respond` or `NextAction::Sign`, or `None` if the leadership ends first. `attempt` is on the boot clock.
    pub async fn handle_request(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
        poll_ms: u64,
    ) -> Option<NextAction> {
        let attempt = Attempt { sent_after_ms: attempt.sent_after_ms.wrapping_add(self.boot_offset_ms), ..attempt };
        self.ended.run_until_cancelled(self.run_steps(identity, request, attempt, poll_ms)).await.flatten()
    }

    /// Records that the service has refused an operator's change without `handle_request`.
    pub async fn record_refused_change(&self) {
        let update = self.update_decisions(|decisions, _, now_ms| decisions.leader.record_decided_change(now_ms));
        self.ended.run_until_cancelled(update).await;
    }

    pub fn record_site_release(&self, site: &Identity, release: &str) {
        self.update_decisions_now(None, |decisions, state, now_ms| {
            decisions.leader.record_site_release(state, now_ms, site, release)
        });
    }

    /// Logs the announcement of `round`, whose opening a write quorum has stored. `None` asks for another attempt.
    pub async fn announce_round(&self, round: RoundId) -> Option<()> {
        let command = self.update_decisions(|decisions, _, _| decisions.leader.plan_announcement(round)).await?;
        self.propose_decision(command).await?.ok().map(drop)
    }

    /// Returns once a quorum has confirmed the leadership after this call, or `None` if the leadership ends first.
    pub async fn wait_for_confirmation(&self) -> Option<()> {
        let (sender, receiver) = oneshot::channel();
        self.reads.lock().push(sender);
        self.read_added.notify_one();
        self.ended.run_until_cancelled(receiver).await?.ok()
    }

    async fn run_steps(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
        poll_ms: u64,
    ) -> Option<NextAction> {
        let poll_deadline = tokio::time::Instant::now() + Duration::from_millis(poll_ms);
        if let Err(error) = self.raft_node.leader_failures.lock().check_request(identity, request) {
            return Some(NextAction::Respond(Response::Error(error)));
        }
        if leader::is_linearizable(request) {
            self.wait_for_confirmation().await?;
        }
        let machine = &self.raft_node.storage.machine;
        let (mut prefetched_rounds, mut _rows) = (BTreeSet::new(), Vec::new());
        while let Some(rounds) = identity
            .and_then(|identity| {
                contain_panic(|| leader::list_requested_cold_rounds(&machine.read_state(), identity, request)).ok()
            })
            .filter(|rounds| !rounds.is_subset(&prefetched_rounds))
        {
            prefetched_rounds.extend(rounds);
            _rows = self.history_reader.prefetch_rounds(machine, prefetched_rounds.clone()).await;
        }
        loop {
            let handle = |decisions: &mut Decisions, state: &ClusterState, now_ms| {
                let may_wait = tokio::time::Instant::now() < poll_deadline;
                // An operator who reads `healthy` may replace the next coordinator at once.
                if matches!(request, Request::GetStatus) {
                    decisions.leader.set_coordinator_states(self.raft_node.get_coordinator_states(&self.raft));
                }
                let action = decisions.leader.handle_attempt(state, now_ms, identity, request, attempt, may_wait);
                // Subscribing under the lock means that no tick can come between the decision and the wait.
                let subscription = match &action {
                    NextAction::Wait(topic) => Some(decisions.topics.entry(topic.clone()).or_default().subscribe()),
                    _ => None,
                };
                (action, subscription)
            };
            match self.update_decisions_for(identity, request, handle).await? {
                (_, Some(mut subscription)) => drop(timeout_at(poll_deadline, subscription.changed()).await),
                (NextAction::Propose(command), _) => {
                    let caller = match command {
                        Command::Enroll { site, .. } => Some(Identity::Site { site, generation: 0 }),
                        _ => identity.cloned(),
                    };
                    let result = match self.propose_command(command, caller, attempt.tag).await {
                        Ok(result) => result,
                        Err(ProposalError::Inapplicable(error)) => Err(error),
                        Err(ProposalError::NotLeader) => return None,
                    };
                    if !matches!(request, Request::ReportCertificate(_)) {
                        fail::fail_point!("coordinator-before-reply");
                    }
                    let complete = |decisions: &mut Decisions, state: &ClusterState, _| {
                        decisions.leader.complete_request(state, identity, request, result)
                    };
                    return self.update_decisions_for(identity, request, complete).await;
                }
                (NextAction::ReadHistory(page), _) => {
                    let read_page = move |state: &ClusterState| {
                        contain_panic(|| page.build_response(state))
                            .unwrap_or_else(|cause| Response::Error(build_request_error(&cause)))
                    };
                    return Some(NextAction::Respond(self.history_reader.read_records(machine, read_page).await));
                }
                (NextAction::Respond(Response::Status(mut status)), _) => {
                    let failures = self.raft_node.leader_failures.lock();
                    match failures.build_warning() {
                        Some(warning) if failures.get_duties() != Duties::All => degrade_status(&mut status, warning),
                        warning => status.warnings.extend(warning),
                    }
                    return Some(NextAction::Respond(Response::Status(status)));
                }
                (action, _) => return Some(action),
            }
        }
    }

    /// Runs `update_decisions_now` for a request. Sites, enrolling ones too, have threads of their own and skip `cluster_queue`.
    async fn update_decisions_for<T>(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        update: impl FnOnce(&mut Decisions, &ClusterState, UnixMillis) -> T,
    ) -> Option<T> {
        let _turn = match identity {
            Some(Identity::Site { .. }) | None => None,
            _ => Some(self.cluster_queue.lock().await),
        };
        self.update_decisions_now(Some((identity, request)), update)
    }

    /// Never returns once the leadership has ended.
    async fn update_decisions<T>(&self, update: impl FnOnce(&mut Decisions, &ClusterState, UnixMillis) -> T) -> T {
        let turn = self.cluster_queue.lock().await;
        if let Some(result) = self.update_decisions_now(None, update) {
            return result;
        }
        drop(turn);
        std::future::pending().await
    }

    /// Calls `update` with the applied state and the time, and schedules a tick if that left urgent work.
    ///
    /// Returns `None` once the leadership has ended. A panic ends it, because `decisions` may then be inconsistent.
    fn update_decisions_now<T>(
        &self,
        request: Option<(Option<&Identity>, &Request)>,
        update: impl FnOnce(&mut Decisions, &ClusterState, UnixMillis) -> T,
    ) -> Option<T> {
        let mut decisions = self.decisions.lock();
        if self.ended.is_cancelled() {
            return None;
        }
        let (state, mut running_request) = (self.raft_node.storage.machine.read_state(), None);
        let result = contain_panic(|| {
            let confirmations = std::mem::take(&mut *self.confirmations.lock());
            for Confirmation { interval_ms, accepted_at_ms } in confirmations {
                decisions.leader.record_confirmation(&state, interval_ms, self.get_time());
                if let Some(accepted_at_ms) = accepted_at_ms {
                    decisions.leader.record_last_connection(&state, accepted_at_ms);
                }
            }
            if request.is_some() {
                // A panic on the applied entries is not the request's.
                decisions.leader.advance_to(&state, self.get_time());
                running_request = request;
            }
            update(&mut decisions, &state, self.get_time())
        });
        if result.is_ok() && decisions.leader.is_tick_needed(&state) {
            self.tick_needed.notify_one();
        }
        result.map_err(|cause| self.end_after_failure(running_request, cause)).ok()
    }

    fn end_after_failure(&self, request: Option<(Option<&Identity>, &Request)>, cause: String) {
        let mut failures = self.raft_node.leader_failures.lock();
        request.inspect(|&(identity, request)| failures.record_request_failure(identity, request, cause.clone()));
        // No round can end without the aggregators' requests.
        if request.is_none_or(|(identity, _)| identity.is_some_and(Identity::is_node)) {
            failures.record_own_failure(cause);
        }
        self.ended.cancel();
    }

    /// Advances with the monotonic clock, so that a step of the system clock cannot expire a timer.
    fn get_time(&self) -> UnixMillis {
        get_boot_time().wrapping_add(self.boot_offset_ms)
    }

    /// Returns between two rounds, once the log's time differs from the wall clock.
    async fn wait_for_clock_step(&self) {
        let is_step_due = |decisions: &mut Decisions, state: &ClusterState, _| {
            let offset_ms = state.choose_clock_offset_ms(self.raft_node.clock.get_reading().now_ms, get_wall_time());
            offset_ms != state.get_clock_offset_ms()
                && state.get_live_round().is_none()
                && !decisions.leader.is_resuming()
        };
        while !self.update_decisions(is_step_due).await {
            sleep(CONFIRMATION_INTERVAL).await;
        }
    }

    /// Returns the result of applying the leader's own `command`, or `None` if its outcome is unknown or it is not logged.
    async fn propose_decision(&self, command: Command) -> Option<Result<Outcome>> {
        let caller = Identity::Coordinator(self.raft_node.name.clone());
        let result = self.propose_command(command, Some(caller), None).await;
        if let Err(ProposalError::Inapplicable(error)) = &result {
            self.end_after_failure(None, error.message.clone());
        }
        result.ok()
    }

    async fn propose_command(
        &self,
        command: Command,
        caller: Option<Identity>,
        tag: Option<RequestTag>,
    ) -> ProposalResult {
        let is_acceptance = matches!(command, Command::Accept(_));
        if is_acceptance {
            fail::fail_point!("coordinator-before-accept");
        }
        let started_at = Instant::now();
        let proposal = Proposal { now_ms: self.get_time(), command: Arc::new(command), caller, tag };
        let response = self.raft_node.log_proposal(proposal).await;
        self.metrics.proposal_seconds.observe(started_at.elapsed().as_secs_f64());
        if is_acceptance {
            fail::fail_point!("coordinator-after-accept");
        }
        if response.is_err() {
            // Raft refuses at once while no quorum answers, and the next tick would propose the command again.
            sleep(RETRY_DELAY).await;
        }
        response
    }

    async fn run_ticks(&self) {
        let mut proposals = FuturesUnordered::new();
        let mut finished = Vec::new();
        let mut applied_index = None;
        loop {
            // Heartbeats can pass where entries do not, and no site is served while its offer waits behind one.
            let (last_index, previous_index) = {
                let receiver = self.raft.metrics();
                let metrics = receiver.borrow_watched();
                let index = metrics.last_applied.map(|log_id| log_id.index);
                (metrics.last_log_index, std::mem::replace(&mut applied_index, index))
            };
            let is_log_stalled = applied_index == previous_index && applied_index < last_index;
            let tick = |decisions: &mut Decisions, state: &ClusterState, now_ms| {
                let started_at = Instant::now();
                finished.drain(..).for_each(|proposal| decisions.leader.finish_proposal(proposal));
                let duties = self.raft_node.leader_failures.lock().get_duties();
                let actions = decisions.leader.handle_limited_tick(state, now_ms, duties);
                if decisions.leader.is_confirmation_needed(state) {
                    self.read_added.notify_one();
                }
                // An outage that is not logged yet must remain visible to a successor.
                if !decisions.leader.is_resuming() && !is_log_stalled {
                    self.raft_node.clock.record_service(self.confirmed_at_ms.load(Ordering::Relaxed));
                }
                actions.changed_topics.iter().for_each(|topic| drop(decisions.topics.remove(topic)));
                let rounds = match duties {
                    Duties::HotDownloads => BTreeSet::new(),
                    _ => decisions.leader.list_needed_cold_rounds(state),
                };
                self.needed_rounds.send_if_modified(|known| std::mem::replace(known, rounds) != *known);
                (actions.proposals, actions.log_messages, started_at.elapsed())
            };
            let (commands, log_messages, duration) = self.update_decisions(tick).await;
            log_messages.iter().for_each(|message| tracing::info!("{message}"));
            self.metrics.tick_seconds.observe(duration.as_secs_f64());
            proposals.extend(commands.into_iter().map(|(proposal, command)| async move {
                if let Some(Err(error)) = self.propose_decision(command).await {
                    tracing::debug!("a decision of the leader no longer applies: {error}");
                }
                proposal
            }));

            let mut pause = std::pin::pin!(async {
                if duration > LONG_TICK {
                    sleep(duration).await;
                }
                tokio::select! {
                    () = self.tick_needed.notified() => {}
                    () = self.raft_node.storage.machine.wait_for_change() => {}
                    () = sleep(Duration::from_millis(TICK_INTERVAL_MS).saturating_sub(duration * 2)) => {}
                }
            });
            loop {
                tokio::select! {
                    biased;
                    Some(proposal) = proposals.next() => {
                        finished.push(proposal);
                        self.tick_needed.notify_one();
                    }
                    () = &mut pause => break,
                }
            }
        }
    }

    /// Keeps the records of `needed_rounds` in memory. It has its own reader, so that no export delays a repair.
    async fn prefetch_needed_rounds(&self) {
        let (reader, mut receiver) = (HistoryReader::default(), self.needed_rounds.subscribe());
        let mut _rows;
        loop {
            let rounds = receiver.borrow_and_update().clone();
            _rows = reader.prefetch_rounds(&self.raft_node.storage.machine, rounds).await;
            self.tick_needed.notify_one();
            receiver.changed().await.expect("the leadership owns the sender");
        }
    }

    /// Confirms the leadership once for all the reads that arrived before. Returns when it cannot.
    async fn confirm_reads(&self, connections: &ConnectionTable) {
        let mut receiver = self.raft.server_metrics();
        loop {
            tokio::select! {
                () = self.read_added.notified() => {}
                () = sleep(CONFIRMATION_INTERVAL) => {}
                _ = receiver.changed() => {}
            }
            let reads = std::mem::take(&mut *self.reads.lock());
            let (started_at, started_at_ms) = (Instant::now(), self.get_time());
            // Two attempts at least, so that a pause of this process alone does not end the leadership.
            for attempt in 1.. {
                if confirm_leadership(&self.raft, self.vote).await {
                    break;
                }
                let is_deposed = !self.raft.is_leader() || receiver.borrow_watched().vote != self.vote;
                if is_deposed || attempt > 1 && started_at.elapsed() > LEADER_TIMEOUT {
                    return;
                }
                sleep(RETRY_DELAY).await;
            }
            self.confirmed_at_ms.store(self.raft_node.clock.get_reading().now_ms, Ordering::Relaxed);
            let (now_ms, has_peers) = (self.get_time(), self.raft.voter_ids().count() > 1);
            let admission_age = connections.get_last_admission_age().filter(|_| has_peers);
            let accepted_at_ms = admission_age.map(|age| now_ms.saturating_sub(age.as_millis() as u64));
            self.confirmations.lock().push(Confirmation { interval_ms: started_at_ms..now_ms, accepted_at_ms });
            reads.into_iter().for_each(|read| _ = read.send(()));
        }
    }

    async fn maintain_membership(&self, connections: &ConnectionTable) {
        let reconcile = async {
            loop {
                self.raft_node.reconcile_membership(&self.raft).await;
                sleep(MEMBERSHIP_INTERVAL).await;
            }
        };
        let report = async {
            loop {
                sleep(MEMBERSHIP_INTERVAL).await;
                let states = self.raft_node.get_coordinator_states(&self.raft);
                let update = |Decisions { leader, .. }: &mut Decisions, state: &ClusterState, _| {
                    leader.set_coordinator_states(states);
                    leader.set_node_hellos(state, connections.collect_node_hellos());
                    leader
                        .set_connected_aggregators(|name| connections.is_connected(Identity::Aggregator(name.clone())));
                };
                self.update_decisions(update).await;
            }
        };
        tokio::join!(reconcile, report);
    }
}

/// Returns whether a quorum follows `vote` now. The state then reflects every entry that was committed before the call.
async fn confirm_leadership(raft: &Raft, vote: Vote) -> bool {
    let confirmation = timeout(LEADER_TIMEOUT / 2, raft.ensure_linearizable(ReadPolicy::ReadIndex)).await;
    matches!(confirmation, Ok(Ok(read)) if *read.committed_leader_id() == vote.leader_id)
}
