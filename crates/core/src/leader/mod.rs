//! The leader's decisions and replies. It holds reports in memory, and changes the replicated state only by proposals.
//!
//! The coordinator creates a `Leader` for each term in which it leads. It passes every request to `handle_request`,
//! and calls `handle_tick` every `TICK_INTERVAL_MS` and whenever `is_tick_needed`.

mod access;
mod aggregators;
mod announcement;
mod archives;
mod assignment;
mod attempts;
mod authorization;
mod capacity;
mod clock;
mod cold;
mod copies;
mod download_order;
mod downloads;
mod explain;
mod live;
mod norms;
mod observations;
mod outages;
mod outliers;
mod period;
mod placement;
mod progress;
mod publisher;
mod records;
mod releases;
mod replicas;
mod requests;
mod retention;
mod round_options;
mod site_monitor;
mod status;
mod step;
mod surplus;
mod targets;
#[cfg(test)]
mod tests;
mod views;
mod warnings;

use std::collections::{BTreeMap, BTreeSet};

use aggregators::Aggregators;
pub use attempts::Attempt;
pub use authorization::check_operator_role;
use clock::Clock;
use cold::ColdMonitor;
pub use cold::list_requested_cold_rounds;
use copies::Replication;
use download_order::DownloadOrder;
pub use explain::build_logged_explanation;
use live::LiveState;
use norms::NormCheck;
use placement::PlacementTimers;
pub use records::HistoryPage;
pub use requests::is_linearizable;
use retention::ReaderPins;
pub use site_monitor::compute_site_poll_ms;
pub use status::build_leaderless_status;
pub use views::build_round_view;

use crate::cluster::{ClusterState, Command, Round};
use crate::identity::Identity;
use crate::ids::{NodeName, RoundId, SiteId, UnixMillis, Version};
use crate::protocol::control::{Response, RoundChange};
use crate::protocol::hello::Hello;
use crate::protocol::records::Inclusion;
use crate::protocol::view::{NodeState, RoundState};

/// The longest time between two calls of `Leader::handle_tick`.
pub const TICK_INTERVAL_MS: u64 = 20;
/// The interval of the decisions that depend on timers and rates: drops, suspects and moves.
const REVIEW_INTERVAL_MS: u64 = 100;
/// A plan, and the assignments that carry it, cost time in proportion to the slices and the sites. Planning at most once
/// per tick interval for each this many of them keeps the cost per second constant, and delays nothing with fewer.
const ITEMS_PER_PLAN_INTERVAL: u64 = 2048;

/// What a long poll waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    Site(SiteId),
    Aggregator(NodeName),
    /// A round opened, was announced or ended.
    Rounds,
    /// An aggregator reported.
    Reports,
    /// A new leader has learned every aggregator's site range.
    SiteRanges,
}

/// What the coordinator does next with a request.
#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "an action lives only until the coordinator follows it")]
pub enum NextAction {
    Respond(Response),
    /// Log the command, and pass the result of applying it to `Leader::complete_request`.
    Propose(Command),
    /// Handle the request again when `handle_tick` lists the topic, or with `may_wait` unset once its poll time is over.
    Wait(Topic),
    /// Reply with `HistoryPage::build_response`, without the leader's lock.
    ReadHistory(HistoryPage),
    /// Sign the statement and reply `Receipt`.
    SignReceipt(Inclusion),
    /// Sign the certificate request and reply `Certificate`.
    Sign {
        identity: Identity,
        request_pem: String,
    },
}

/// Identifies a command of `handle_tick` until `Leader::finish_proposal`. One command of each kind is in flight at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ProposalId {
    Open,
    Cutoff,
    Drop,
    Accept,
    Abort,
    Move,
    Extend,
    Resume,
    Expire,
    RaiseFeatureVersion,
    RepairModels,
    Evict,
    Observe,
}

/// What a tick does. A coordinator lowers this after its leader has panicked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duties {
    All,
    /// Follows the aggregators' reports, but runs no round, and orders no copy or deletion.
    Downloads,
    /// Like `Downloads`, without the cold rounds.
    HotDownloads,
}

#[derive(Debug, Default)]
pub struct Actions {
    pub proposals: Vec<(ProposalId, Command)>,
    /// The long polls to handle again.
    pub changed_topics: Vec<Topic>,
    /// Why aggregators were excluded and slices moved.
    pub log_messages: Vec<String>,
}

pub struct Leader {
    name: NodeName,
    clock: Clock,
    pending_resumption: Option<outages::PendingResumption>,
    /// A quorum followed this leader at this time or later. Without `record_confirmation`, it always does.
    confirmed_at_ms: UnixMillis,
    confirmation_duration_ms: u64,
    /// When an operator's change was last decided. An earlier leader may have decided one until this one began.
    last_change_at_ms: UnixMillis,
    /// The state that `aggregators` and `live` reflect.
    synced_version: Option<Version>,
    /// The last round, and whether it was live, at `synced_version`.
    synced_round: (RoundId, bool),
    /// Whether that round was unannounced.
    was_unannounced: bool,
    ticked_version: Version,
    has_urgent_work: bool,
    aggregators: Aggregators,
    live: Option<LiveState>,
    /// The opening of the live round, or the last heartbeat of the operator who imports its optimizer state.
    publisher_seen_at: u64,
    placement_timers: PlacementTimers,
    replication: Replication,
    surplus: surplus::SurplusDeletion,
    cold: ColdMonitor,
    reader_pins: ReaderPins,
    download_order: DownloadOrder,
    manifests: downloads::ManifestCache,
    observations: observations::ObservationLog,
    coordinator_states: BTreeMap<NodeName, NodeState>,
    node_hellos: BTreeMap<NodeName, Hello>,
    proposals_in_flight: BTreeSet<ProposalId>,
    proposals: Vec<(ProposalId, Command)>,
    changed_topics: BTreeSet<Topic>,
    next_review_ms: u64,
    next_plan_ms: u64,
}

impl Leader {
    /// `state` is initialized and has every entry of earlier terms. `seed` is random.
    pub fn new(name: NodeName, state: &ClusterState, now_ms: UnixMillis, seed: u64) -> Self {
        let mut leader = Self {
            name,
            clock: Clock::new(now_ms),
            pending_resumption: None,
            confirmed_at_ms: UnixMillis::MAX,
            confirmation_duration_ms: 0,
            last_change_at_ms: now_ms,
            synced_version: None,
            synced_round: (state.last_round, false),
            was_unannounced: false,
            ticked_version: state.version,
            has_urgent_work: true,
            aggregators: Aggregators::new(seed),
            live: None,
            publisher_seen_at: 0,
            placement_timers: PlacementTimers::default(),
            replication: Replication::default(),
            surplus: Default::default(),
            cold: ColdMonitor::default(),
            reader_pins: ReaderPins::new(state),
            download_order: DownloadOrder::default(),
            manifests: Default::default(),
            observations: Default::default(),
            coordinator_states: BTreeMap::new(),
            node_hellos: BTreeMap::new(),
            proposals_in_flight: BTreeSet::new(),
            proposals: Vec::new(),
            changed_topics: BTreeSet::new(),
            next_review_ms: 0,
            next_plan_ms: 0,
        };
        leader.sync_state(state);
        if leader.live.is_some() {
            leader.aggregators.expect_late_reports(leader.clock.get_now());
        }
        leader
    }

    /// Returns whether a request or an applied entry gave `handle_tick` urgent work.
    pub fn is_tick_needed(&self, state: &ClusterState) -> bool {
        self.has_urgent_work || self.ticked_version != state.version
    }

    pub fn handle_tick(&mut self, state: &ClusterState, now_ms: UnixMillis) -> Actions {
        self.handle_limited_tick(state, now_ms, Duties::All)
    }

    pub fn handle_limited_tick(&mut self, state: &ClusterState, now_ms: UnixMillis, duties: Duties) -> Actions {
        self.advance_to(state, now_ms);
        let now = self.clock.get_now();
        let is_state_changed = self.ticked_version != state.version;
        let is_review_due = now >= self.next_review_ms;
        if is_review_due {
            self.next_review_ms = now + REVIEW_INTERVAL_MS;
            self.download_order.is_plan_current = false;
        }
        let is_plan_due = now >= self.next_plan_ms;
        if is_plan_due {
            let item_count = state.shards.len() + state.get_live_round().map_or(0, |round| round.invited.len());
            self.next_plan_ms = now + item_count as u64 / ITEMS_PER_PLAN_INTERVAL * TICK_INTERVAL_MS;
        }
        self.aggregators.update_liveness(now);
        let is_changed = std::mem::take(&mut self.aggregators.is_inventory_changed) || is_state_changed;
        (self.ticked_version, self.has_urgent_work) = (state.version, false);

        self.propose_resumption();
        if duties != Duties::All {
            if duties == Duties::Downloads && (is_review_due || is_changed) {
                self.advance_cold_rounds(state);
            }
            return self.take_actions();
        }
        fail::fail_point!("leader-tick");
        if let Some(round) =
            state.get_live_round().filter(|_| !self.is_resuming() && !self.is_confirmation_needed(state))
        {
            self.advance_round(state, round, is_review_due, is_plan_due, is_changed);
        }
        if !is_plan_due {
            self.aggregators.is_inventory_changed |= is_review_due || is_changed;
        } else if is_review_due || is_changed {
            self.advance_cold_rounds(state);
            self.order_copies(state);
            self.order_surplus_deletion(state);
        }
        if is_review_due || is_state_changed {
            self.propose_moves(state);
            self.propose_expiry(state);
            self.propose_eviction(state);
            self.propose_scheduled_round(state);
            self.propose_observations(state);
        }
        self.take_actions()
    }

    fn take_actions(&mut self) -> Actions {
        self.changed_topics.extend(self.aggregators.publish_assignments());
        let changed_topics = std::mem::take(&mut self.changed_topics).into_iter().collect();
        let log_messages = std::mem::take(&mut self.aggregators.log_messages);
        Actions { proposals: std::mem::take(&mut self.proposals), changed_topics, log_messages }
    }

    /// Records that a command of `handle_tick` was applied, or that proposing it failed.
    pub fn finish_proposal(&mut self, proposal: ProposalId) {
        self.proposals_in_flight.remove(&proposal);
        // A checkpoint can become acceptable while the previous one is in flight.
        if proposal == ProposalId::Accept {
            self.aggregators.is_inventory_changed = true;
            self.has_urgent_work = true;
        }
    }

    /// Sets what `status` shows for the coordinators. One that is not listed is down.
    pub fn set_coordinator_states(&mut self, states: BTreeMap<NodeName, NodeState>) {
        self.coordinator_states = states;
    }

    /// Sets which aggregators have an open connection. One that closes them all at once has exited.
    pub fn set_connected_aggregators(&mut self, is_connected: impl Fn(&NodeName) -> bool) {
        for (_, aggregator) in self.aggregators.iterate_entries_mut() {
            let is_disconnected = aggregator.resources.is_some() && !is_connected(&aggregator.spec.name);
            aggregator.disconnected_at =
                is_disconnected.then(|| aggregator.disconnected_at.unwrap_or(self.clock.get_now()));
        }
    }

    fn propose(&mut self, proposal: ProposalId, command: Command) {
        if self.proposals_in_flight.insert(proposal) {
            self.proposals.push((proposal, command));
        }
    }

    /// Follows the time and the applied entries. Each request and each tick begins with this.
    pub fn advance_to(&mut self, state: &ClusterState, now_ms: UnixMillis) {
        let stalled_ms = self.clock.advance_time(now_ms);
        self.sync_state(state);
        self.finish_resumption(state);
        if stalled_ms > 0 {
            self.record_stall(state, stalled_ms);
        }
    }

    /// Follows the applied entries. The cost is proportional to the change, not to the number of sites.
    fn sync_state(&mut self, state: &ClusterState) {
        if self.synced_version == Some(state.version) {
            return;
        }
        let previous = self.synced_version.replace(state.version);
        let now = self.clock.get_now();
        if Some(state.nodes_changed_at) > previous {
            self.aggregators.sync_nodes(state, now);
        }
        let live_round = state.get_live_round();
        let current_round = (state.last_round, live_round.is_some());
        if self.synced_round != current_round {
            self.synced_round = current_round;
            self.finish_round(state);
            self.publisher_seen_at = now;
            self.live = live_round.map(|round| LiveState::new(state, round, previous.is_none(), &self.clock));
            self.changed_topics.insert(Topic::Rounds);
            self.aggregators.mark_all_assignments_changed();
        }
        if Some(state.kept_changed_at) > previous {
            self.cold.sync_rounds(state, &self.aggregators, &mut self.replication.third_copies.counts);
        }
        if Some(state.kept_changed_at.max(state.revocations_changed_at)) > previous {
            self.aggregators.mark_all_assignments_changed();
        }
        if let (Some(live), Some(round)) = (&mut self.live, live_round) {
            if std::mem::replace(&mut self.was_unannounced, round.is_unannounced()) && !round.is_unannounced() {
                live.deadline_at_ms = live.deadline_at_ms.max(round.deadline_at_ms);
                self.publisher_seen_at = now;
                self.changed_topics.insert(Topic::Rounds);
            }
            live.sync_round(round, &self.clock, &mut self.changed_topics);
            let is_norm_checked = norms::is_check_needed(state, round);
            if std::mem::replace(&mut live.is_norm_checked, is_norm_checked) != is_norm_checked {
                self.aggregators.mark_all_assignments_changed();
            }
        }
    }

    fn finish_round(&mut self, state: &ClusterState) {
        if let Some(live) = &self.live
            && let Ok(round) = state.get_round(live.round)
        {
            let measurements = self.measure_round(state, live, round);
            self.observations.local.add_round(live.round, measurements.into());
            self.changed_topics.extend(round.invited.iter().copied().map(Topic::Site));
        }
        self.placement_timers = PlacementTimers::default();
        self.aggregators.clear_round();
    }

    fn advance_round(
        &mut self,
        state: &ClusterState,
        round: &Round,
        is_review_due: bool,
        is_plan_due: bool,
        is_changed: bool,
    ) {
        let (id, now, now_ms) = (round.shape.round, self.clock.get_now(), self.clock.get_wall_time());
        if round.state == RoundState::Open && now_ms >= round.get_closing_time() {
            self.propose(ProposalId::Cutoff, Command::ChangeRound { round: id, change: RoundChange::Cutoff });
        }
        let live = self.live.as_mut().expect("a live round has a live state");
        if is_plan_due {
            if live.refresh_plan(round, &self.aggregators, now) {
                self.aggregators.mark_all_assignments_changed();
                self.aggregators.is_inventory_changed = true;
            }
            live.update_site_ranges(round, &mut self.aggregators, now, &mut self.changed_topics);
            if live.is_inherited && !self.aggregators.is_any_unknown() {
                live.is_inherited = false;
                self.changed_topics.insert(Topic::SiteRanges);
            }
        }
        if is_review_due {
            self.review_round(state, round);
            self.review_publisher(state, round);
        }
        if (is_changed || self.aggregators.is_inventory_changed)
            && !self.proposals_in_flight.contains(&ProposalId::Accept)
            && self.replication.find_divergence(id).is_none()
        {
            let live = self.live.as_mut().expect("a live round has a live state");
            let NormCheck { unchecked_site, drops } = match live.is_norm_checked {
                true => norms::check_norms(state, round, &self.aggregators),
                false => NormCheck::default(),
            };
            live.unchecked_site = unchecked_site;
            if let Some(acceptance) = live.find_acceptance(round, &self.aggregators) {
                fail::fail_point!("leader-acceptance");
                self.propose(ProposalId::Accept, Command::Accept(acceptance));
            }
            if !drops.is_empty() {
                self.propose(ProposalId::Drop, Command::DropSites { round: id, drops });
            }
        }
    }

    fn review_round(&mut self, state: &ClusterState, round: &Round) {
        let (id, now) = (round.shape.round, self.clock.get_now());
        let live = self.live.as_mut().expect("a live round has a live state");
        let poll_ms = compute_site_poll_ms(state);
        let extension = live.review_deadline(round, &self.aggregators, poll_ms, now);
        let limits = site_monitor::Limits {
            site_timeout_ms: site_monitor::compute_site_timeout_ms(state, &self.aggregators),
            configured_timeout_ms: state.settings.site_timeout_ms,
            deadline_at_ms: live.deadline_at_ms,
            poll_ms,
            update_bytes: live.geometry.get_input_range(0..live.geometry.lane_count).end,
        };
        let is_overdue = self.clock.get_wall_time() >= live.deadline_at_ms;
        let abort_reason = live
            .find_lost_input(round, &self.aggregators, now)
            .or_else(|| live.find_holder_timeout(round, &self.aggregators, limits.get_timeout_ms(), &self.clock))
            .or_else(|| self.replication.find_unreachable_input(limits.get_timeout_ms(), now).filter(|_| is_overdue))
            .or_else(|| self.replication.find_divergence(id));
        let drops = live.sites.evaluate_sites(round, &mut self.aggregators, &limits, &self.clock);
        if let Some(deadline_at_ms) = extension {
            self.propose(ProposalId::Extend, Command::ExtendDeadline { round: id, deadline_at_ms });
        }
        if let Some(reason) = abort_reason {
            self.propose(ProposalId::Abort, Command::Abort { round: id, reason });
        }
        if !drops.is_empty() {
            self.propose(ProposalId::Drop, Command::DropSites { round: id, drops });
        }
    }

    fn propose_scheduled_round(&mut self, state: &ClusterState) {
        let Some(schedule) = state.schedule.as_ref().filter(|_| self.live.is_none()) else { return };
        let due_at_ms = state.scheduled_at_ms.map_or(0, |at_ms| at_ms.saturating_add(schedule.every_ms));
        if self.is_resuming() || self.clock.get_wall_time() < due_at_ms || !self.has_current_reports(state) {
            return;
        }
        // `status` shows the error.
        if cold::has_scheduled_bases(state, schedule)
            && round_options::build_checked_round(state, schedule)
                .and_then(|round| self.claim_capacity(state, &round))
                .is_ok()
        {
            let (last_round, deleted_base) = (state.last_round, state.get_last_committed_round());
            let gradient_base = crate::step::GradientBase::Served;
            self.propose(ProposalId::Open, Command::OpenScheduled { last_round, deleted_base, gradient_base });
        }
    }
}
