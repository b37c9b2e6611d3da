//! The coordinators: a model of Raft around the production state and leader, and the calls to them.
//!
//! Entries commit in order. When the leader is lost, a random prefix of its uncommitted entries survives. A deposed
//! leader can keep answering from its old state, but commits nothing and passes no read barrier.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use rand::Rng;
use shardfold_core::cluster::{ClusterState, Command, Outcome, Resumption};
use shardfold_core::error::Result;
use shardfold_core::identity::Identity;
use shardfold_core::ids::Version;
use shardfold_core::leader::{Attempt, Leader, NextAction, ProposalId, TICK_INTERVAL_MS, Topic, is_linearizable};
use shardfold_core::protocol::control::{LONG_POLL_MS, Request, RequestTag, Response};
use shardfold_core::settings::Genesis;

use crate::Simulation;
use crate::events::{MILLISECOND, Process, SECOND};

const CALL_TIMEOUT: u64 = (LONG_POLL_MS + 500) * MILLISECOND;
const RETRY_DELAY: u64 = 100 * MILLISECOND;
const DUPLICATE_PROBABILITY: f64 = 0.02;
const MAX_DUPLICATE_DELAY: u64 = 3 * SECOND;
/// A duplicate of an operator's change is this many times later, so that several other changes overtake it.
const CHANGE_DELAY_FACTOR: u64 = 5;

/// Receives `None` after a timeout or a retryable error.
type Callback = Box<dyn FnOnce(&mut Simulation, Option<Response>)>;

/// The ID of a request's first attempt, and the time in milliseconds at which that was sent.
type FirstAttempt = (u64, u64);

#[derive(Clone)]
struct Call {
    id: u64,
    /// In virtual time.
    attempt: Attempt,
    caller: Process,
    identity: Identity,
    request: Request,
}

enum Proposer {
    Call(Rc<Call>),
    Leader(ProposalId),
    Announcement,
}

struct Coordinator {
    leader: Leader,
    clock_offset_ms: i64,
    /// The state at which it was deposed.
    stale_state: Option<ClusterState>,
    /// The long polls by call ID.
    waiters: BTreeMap<u64, (Topic, Rc<Call>)>,
    is_tick_scheduled: bool,
    is_announcing: bool,
}

pub(crate) struct ControlPlane {
    pub state: ClusterState,
    pub term: u64,
    /// What a restore of all coordinators returns to.
    pub backup: Option<ClusterState>,
    /// The next leader's wall clock minus the virtual time, which is the cluster clock.
    pub wall_offset_ms: u64,
    pub served_until_ms: u64,
    coordinators: BTreeMap<u64, Coordinator>,
    uncommitted: VecDeque<(u64, Command, Proposer)>,
    callbacks: BTreeMap<u64, (Process, Callback)>,
    /// The tags of the operator's changes that have taken effect since the last restore.
    applied_tags: BTreeSet<u64>,
}

impl ControlPlane {
    pub fn new(genesis: Genesis) -> Self {
        let mut state = ClusterState::default();
        state.apply(Version(1), 0, Command::Genesis(genesis)).expect("the genesis entry applies");
        Self {
            state,
            term: 0,
            backup: None,
            wall_offset_ms: 0,
            served_until_ms: 0,
            coordinators: BTreeMap::new(),
            uncommitted: VecDeque::new(),
            callbacks: BTreeMap::new(),
            applied_tags: BTreeSet::new(),
        }
    }

    fn get_coordinator(&mut self, term: u64) -> (&mut Coordinator, &ClusterState) {
        (self.coordinators.get_mut(&term).expect("a crash cancels the term's events"), &self.state)
    }

    /// Runs `action` on the leader of `term`, with the state that it has applied.
    pub fn with_leader<T>(&mut self, term: u64, action: impl FnOnce(&mut Leader, &ClusterState) -> T) -> T {
        let (coordinator, state) = self.get_coordinator(term);
        action(&mut coordinator.leader, coordinator.stale_state.as_ref().unwrap_or(state))
    }

    pub fn has_sole_leader(&self) -> bool {
        self.has_leader() && self.coordinators.len() == 1
    }

    pub fn discard_uncommitted_entries(&mut self) {
        self.uncommitted.clear();
        self.applied_tags.clear();
    }

    pub fn has_leader(&self) -> bool {
        self.coordinators.contains_key(&self.term)
    }
}

impl Simulation {
    pub(crate) fn get_leader_time(&self, term: u64) -> u64 {
        self.events.get_now_ms().saturating_add_signed(self.control.coordinators[&term].clock_offset_ms)
    }

    pub(crate) fn elect_leader(&mut self) {
        self.history.outage_end = self.events.now;
        let snapshot = rmp_serde::to_vec_named(&self.control.state).expect("the state serializes");
        let restored: ClusterState = rmp_serde::from_slice(&snapshot).expect("the snapshot deserializes");
        assert!(restored == self.control.state, "a snapshot does not restore the state");
        let (cluster_ms, state) = (self.events.get_now_ms(), &self.control.state);
        let clock_offset_ms = state.choose_clock_offset_ms(cluster_ms, cluster_ms + self.control.wall_offset_ms);
        let [now_ms, served_until_ms] =
            [cluster_ms, self.control.served_until_ms].map(|time_ms| time_ms.saturating_add_signed(clock_offset_ms));
        let mut leader = Leader::new("coordinator".into(), state, now_ms, self.random.random());
        leader.resume_service(state, Resumption { clock_offset_ms, served_until_ms });
        let coordinator = Coordinator {
            leader,
            clock_offset_ms,
            stale_state: None,
            waiters: BTreeMap::new(),
            is_tick_scheduled: false,
            is_announcing: false,
        };
        self.control.coordinators.insert(self.control.term, coordinator);
        self.run_periodic_tick(self.control.term);
    }

    /// The old leader keeps answering for `stale_duration`, and the new one starts after `election_duration`.
    pub(crate) fn replace_leader(&mut self, stale_duration: u64, election_duration: u64) {
        if !self.control.has_leader() {
            return;
        }
        self.statistics.leader_change_count += 1;
        let term = self.control.term;
        let (coordinator, state) = self.control.get_coordinator(term);
        coordinator.stale_state = Some(state.clone());
        self.control.term += 1;
        let uncommitted = std::mem::take(&mut self.control.uncommitted);
        let surviving_count = self.random.random_range(0..=uncommitted.len());
        for (now_ms, command, proposer) in uncommitted.into_iter().take(surviving_count) {
            let _unanswered = self.apply_proposal(now_ms, command, &proposer);
        }
        self.events.schedule(Process::Operator, stale_duration, move |simulation| {
            simulation.events.crash_process(Process::Leader(term));
            simulation.control.coordinators.remove(&term);
        });
        self.events.schedule(Process::Operator, election_duration, Self::elect_leader);
    }

    fn run_periodic_tick(&mut self, term: u64) {
        self.run_tick(term);
        let delay = TICK_INTERVAL_MS * MILLISECOND;
        self.events.schedule(Process::Leader(term), delay, move |simulation| simulation.run_periodic_tick(term));
    }

    fn schedule_tick_if_needed(&mut self, term: u64) {
        let is_needed = self.control.with_leader(term, |leader, state| leader.is_tick_needed(state));
        if is_needed && !std::mem::replace(&mut self.control.get_coordinator(term).0.is_tick_scheduled, true) {
            let delay = self.random.random_range(0..MILLISECOND);
            self.events.schedule(Process::Leader(term), delay, move |simulation| {
                simulation.control.get_coordinator(term).0.is_tick_scheduled = false;
                simulation.run_tick(term);
            });
        }
    }

    fn run_tick(&mut self, term: u64) {
        let now_ms = self.get_leader_time(term);
        let actions = self.control.with_leader(term, |leader, state| leader.handle_tick(state, now_ms));
        if term == self.control.term && !self.control.coordinators[&term].leader.is_resuming() {
            self.control.served_until_ms = self.events.get_now_ms();
        }
        let is_speed_move = |message: &&String| message.contains("should gain");
        self.statistics.speed_move_count += actions.log_messages.iter().filter(is_speed_move).count() as u64;
        for (proposal, command) in actions.proposals {
            self.append_entry(term, command, Proposer::Leader(proposal));
        }
        self.announce_round(term);
        if !actions.changed_topics.is_empty() {
            let waiters = &mut self.control.get_coordinator(term).0.waiters;
            let is_woken = |_: &u64, (topic, _): &mut (Topic, _)| actions.changed_topics.binary_search(topic).is_ok();
            for (_, (_, call)) in waiters.extract_if(.., is_woken).collect::<Vec<_>>() {
                self.handle_call(term, call, true);
            }
        }
    }

    /// The simulated aggregators store a head at once.
    fn announce_round(&mut self, term: u64) {
        let plan =
            |leader: &mut Leader, state: &ClusterState| leader.plan_announcement(state.find_unannounced_round()?);
        if let Some(command) = self.control.with_leader(term, plan)
            && !std::mem::replace(&mut self.control.get_coordinator(term).0.is_announcing, true)
        {
            self.append_entry(term, command, Proposer::Announcement);
        }
    }

    fn append_entry(&mut self, term: u64, command: Command, proposer: Proposer) {
        if term == self.control.term {
            self.control.uncommitted.push_back((self.get_leader_time(term), command, proposer));
            let delay = self.draw_latency() + self.draw_disk_latency();
            self.events.schedule(Process::Leader(term), delay, move |simulation| simulation.commit_entry(term));
        }
    }

    fn apply_proposal(&mut self, now_ms: u64, command: Command, proposer: &Proposer) -> Result<Outcome> {
        let tag = if let Proposer::Call(call) = proposer { call.attempt.tag } else { None };
        let state = &mut self.control.state;
        if tag.is_some_and(|tag| state.find_request_result(tag, now_ms).is_some()) {
            return state.apply_request(Version(state.get_version().0 + 1), now_ms, command, tag);
        }
        let result = self.apply_checked_entry(now_ms, command, tag);
        if let Some(tag) = tag.filter(|_| result.is_ok()) {
            assert!(self.control.applied_tags.insert(tag.id), "an operator's request was applied twice");
        }
        result
    }

    fn commit_entry(&mut self, term: u64) {
        if term != self.control.term {
            return;
        }
        let (now_ms, command, proposer) = self.control.uncommitted.pop_front().expect("each entry has one event");
        let result = self.apply_proposal(now_ms, command, &proposer);
        match proposer {
            Proposer::Leader(proposal) => self.control.with_leader(term, |leader, _| leader.finish_proposal(proposal)),
            Proposer::Announcement => self.control.get_coordinator(term).0.is_announcing = false,
            Proposer::Call(call) => {
                let action = self.control.with_leader(term, |leader, state| {
                    leader.complete_request(state, Some(&call.identity), &call.request, result)
                });
                self.follow_action(term, call, action);
            }
        }
        self.schedule_tick_if_needed(term);
    }

    /// Makes one attempt. The request can also arrive a second time, much later.
    pub(crate) fn call_leader(
        &mut self,
        caller: Process,
        identity: Identity,
        request: Request,
        callback: impl FnOnce(&mut Simulation, Option<Response>) + 'static,
    ) {
        let first_attempt = (self.events.create_id(), self.events.get_now_ms());
        self.send_attempt(caller, identity, request, first_attempt, Box::new(callback));
    }

    fn send_attempt(
        &mut self,
        caller: Process,
        identity: Identity,
        request: Request,
        first_attempt: FirstAttempt,
        callback: Callback,
    ) {
        let (id, now_ms) = (self.events.create_id(), self.events.get_now_ms());
        self.control.callbacks.insert(id, (caller, callback));
        let tag = RequestTag { id: first_attempt.0, age_ms: now_ms - first_attempt.1 };
        let attempt = Attempt {
            tag: request.is_operator_change().then_some(tag),
            sent_after_ms: now_ms,
            is_repetition: tag.age_ms > 0,
        };
        let call = Call { id, attempt, caller, identity, request };
        if self.draw_fault(DUPLICATE_PROBABILITY) {
            let call = Call { id: self.events.create_id(), ..call.clone() };
            let factor = if attempt.tag.is_some() { CHANGE_DELAY_FACTOR } else { 1 };
            let delay = factor * self.random.random_range(0..MAX_DUPLICATE_DELAY);
            self.events.schedule(Process::Operator, delay, move |simulation| _ = simulation.send_call(call));
        }
        let timeout = if self.send_call(call) { CALL_TIMEOUT } else { RETRY_DELAY };
        self.events.schedule(caller, timeout, move |simulation| simulation.finish_call(id, None));
    }

    /// Repeats the call until a coordinator answers it.
    pub(crate) fn call_until_answered(
        &mut self,
        caller: Process,
        identity: Identity,
        request: Request,
        callback: impl FnOnce(&mut Simulation, Response) + 'static,
    ) {
        let first_attempt = (self.events.create_id(), self.events.get_now_ms());
        self.repeat_attempt(caller, identity, request, first_attempt, callback);
    }

    fn repeat_attempt(
        &mut self,
        caller: Process,
        identity: Identity,
        mut request: Request,
        first_attempt: FirstAttempt,
        callback: impl FnOnce(&mut Simulation, Response) + 'static,
    ) {
        if let Request::Offer { waited_ms, .. } = &mut request {
            *waited_ms = self.events.get_now_ms() - first_attempt.1;
        }
        let (sent_identity, sent_request) = (identity.clone(), request.clone());
        let handle_response = move |simulation: &mut Simulation, response| match response {
            Some(response) => callback(simulation, response),
            None => simulation.repeat_attempt(caller, identity, request, first_attempt, callback),
        };
        self.send_attempt(caller, sent_identity, sent_request, first_attempt, Box::new(handle_response));
    }

    /// Returns whether any coordinator claims to lead.
    fn send_call(&mut self, call: Call) -> bool {
        let terms = &self.control.coordinators;
        let index = self.random.random_range(0..terms.len().max(1));
        let Some(&term) = terms.keys().nth(index) else { return false };
        self.send_datagram(call.caller, Process::Leader(term), move |simulation| {
            let id = call.id;
            simulation.handle_call(term, Rc::new(call), true);
            if simulation.control.get_coordinator(term).0.waiters.contains_key(&id) {
                simulation.events.schedule(Process::Leader(term), LONG_POLL_MS * MILLISECOND, move |simulation| {
                    if let Some((_, call)) = simulation.control.get_coordinator(term).0.waiters.remove(&id) {
                        simulation.handle_call(term, call, false);
                    }
                });
            }
        });
        true
    }

    fn handle_call(&mut self, term: u64, call: Rc<Call>, may_wait: bool) {
        if term != self.control.term && is_linearizable(&call.request) {
            return self.follow_action(term, call, NextAction::Respond(Response::NotLeader(None)));
        }
        if let (Request::Report(_), Process::Aggregator(index)) = (&call.request, call.caller)
            && term == self.control.term
        {
            self.history.record_report(index, self.events.now);
        }
        let now_ms = self.get_leader_time(term);
        let age_ms = self.events.get_now_ms() - call.attempt.sent_after_ms;
        let attempt = Attempt { sent_after_ms: now_ms.saturating_sub(age_ms), ..call.attempt };
        let action = self.control.with_leader(term, |leader, state| {
            leader.handle_attempt(state, now_ms, Some(&call.identity), &call.request, attempt, may_wait)
        });
        assert!(may_wait || !matches!(action, NextAction::Wait(_)), "{:?} waits beyond its long poll", call.request);
        if matches!(&action, NextAction::Respond(Response::Status(status)) if status.healthy) {
            self.check_health();
        }
        self.follow_action(term, call, action);
        self.schedule_tick_if_needed(term);
    }

    fn follow_action(&mut self, term: u64, call: Rc<Call>, action: NextAction) {
        match action {
            NextAction::Propose(command) => self.append_entry(term, command, Proposer::Call(call)),
            NextAction::Wait(topic) => _ = self.control.get_coordinator(term).0.waiters.insert(call.id, (topic, call)),
            NextAction::ReadHistory(_) => unreachable!("no simulated process lists the history"),
            NextAction::Sign { .. } | NextAction::SignReceipt(_) => {
                unreachable!("no simulated process requests a signature")
            }
            NextAction::Respond(response) => {
                self.send_datagram(Process::Leader(term), call.caller, move |simulation| {
                    let is_failure = match &response {
                        Response::Error(error) => error.code.get_exit_code() == 5,
                        response => matches!(response, Response::NotLeader(_)),
                    };
                    let (id, delay) = (call.id, if is_failure { RETRY_DELAY } else { 0 });
                    let response = (!is_failure).then_some(response);
                    simulation
                        .events
                        .schedule(call.caller, delay, move |simulation| simulation.finish_call(id, response));
                })
            }
        }
    }

    fn finish_call(&mut self, id: u64, response: Option<Response>) {
        if let Some((_, callback)) = self.control.callbacks.remove(&id) {
            callback(self, response);
        }
    }

    /// Ends a process together with its calls.
    pub(crate) fn crash_caller(&mut self, process: Process) {
        self.events.crash_process(process);
        self.control.callbacks.retain(|_, (caller, _)| *caller != process);
    }
}
