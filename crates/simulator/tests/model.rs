//! An exhaustive check of the accept, drop, commit and collect rules.
//!
//! The rules are the production ones: `ClusterState` applies entries, `Leader` builds assignments and proposes
//! acceptances, and `RoundFold` with `Retention` decides what an aggregator deletes. The model adds every order in which
//! entries, assignments and reports can arrive, for two aggregators and one slice.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use shardfold_core::chain::{Offer, build_chain};
use shardfold_core::cluster::{Acceptance, ClusterState, Command, Outcome, Round};
use shardfold_core::collect::Retention;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::fold::{Carryover, RoundFold};
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{DiskId, Holder, RoundId, SiteId, SliceIndex, Version};
use shardfold_core::leader::{Leader, NextAction};
use shardfold_core::protocol::assignment::{Assignment, AssignmentCursor, HeldSum};
use shardfold_core::protocol::control::{Request, Response, RoundChange, RoundOptions};
use shardfold_core::protocol::report::{AggregatorReport, Resources, SumChanges};
use shardfold_core::protocol::view::RoundState;
use shardfold_core::sum_name::{SumKey, SumName};
use shardfold_simulator::{Buffer, Config};
use stateright::{Checker, Model, Property};

const ROUND: RoundId = RoundId(1);
/// The configuration numbers its sites 0, 3, 6 and so on.
const SITES: [SiteId; 3] = [SiteId(0), SiteId(3), SiteId(6)];

/// An assignment, reduced to what it makes an aggregator do.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct Plan {
    version: Version,
    /// The checkpoints that it computes or copies.
    storable_names: BTreeSet<SumName>,
    /// The names that it does not delete.
    retained_names: BTreeSet<SumName>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct Aggregator {
    holder: Holder,
    applied: Plan,
    /// An assignment that is on its way.
    in_flight: Option<Plan>,
    disk: BTreeSet<SumName>,
    /// The version and the sums in the last report that the leader received.
    reported: (Version, BTreeSet<SumName>),
}

#[derive(Clone, Debug, PartialEq)]
struct State {
    cluster: ClusterState,
    aggregators: Vec<Aggregator>,
    proposal: Option<Acceptance>,
    has_restarted: bool,
    violation: Option<&'static str>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let State { cluster, aggregators, proposal, has_restarted, violation } = self;
        // The rest of the cluster's state follows from the round and the holders.
        let key = (cluster.get_version(), self.get_round(), aggregators, proposal, has_restarted, violation);
        postcard::to_stdvec(&key).unwrap().hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    Offer(SiteId),
    Drop(SiteId),
    Change(RoundChange),
    SendAssignment(usize),
    ApplyAssignment(usize),
    Store(usize, SumName),
    Report(usize),
    RestartWithEmptyDisk(usize),
    Propose,
    ApplyProposal,
}

struct RoundModel {
    config: Config,
    geometry: Arc<Geometry>,
    /// The sites that have offered in the initial state.
    initial_offers: Vec<SiteId>,
    /// The events that may occur besides those of the protocol. Each has an effect at most once.
    optional_events: Vec<Event>,
    /// Whether other events can come between the sending of an assignment and its application.
    are_assignments_delayed: bool,
}

impl State {
    fn get_round(&self) -> &Round {
        self.cluster.get_round(ROUND).unwrap()
    }

    fn list_accepted_sites(&self) -> Vec<SiteId> {
        self.get_round().members.keys().copied().filter(|&site| self.get_round().is_accepted(site)).collect()
    }

    fn apply_entry(&mut self, command: Command) -> Result<Outcome, Error> {
        self.cluster.apply(Version(self.cluster.get_version().0 + 1), 0, command)
    }

    /// Returns `None` if the entry has no effect, which keeps the version, and so the state space, finite.
    fn change_round(&mut self, command: Command) -> Option<()> {
        let (before, accepted) = (self.get_round().clone(), self.list_accepted_sites());
        let _outcome = self.apply_entry(command);
        let is_aborted = self.get_round().state == RoundState::Aborted;
        self.check_invariant(
            is_aborted || self.list_accepted_sites().starts_with(&accepted),
            "the accepted sites changed",
        );
        self.check_invariant(
            before.is_live() || before.state == self.get_round().state,
            "an ended round changed its outcome",
        );
        let is_open = before.state == RoundState::Open;
        self.check_invariant(
            is_open || before.members.len() == self.get_round().members.len(),
            "an offer passed the cutoff",
        );
        (before != *self.get_round()).then_some(())
    }

    fn offer_update(&mut self, site: SiteId) -> Option<()> {
        let offer = Offer { weight: 1, ..Offer::default() };
        self.change_round(Command::Offer {
            round: ROUND,
            site,
            offer,
            base: None,
            waited_ms: 0,
            metrics: Default::default(),
        })
    }

    fn check_invariant(&mut self, condition: bool, violation: &'static str) {
        self.violation = self.violation.or((!condition).then_some(violation));
    }

    fn register_aggregator(&mut self, index: usize) -> Aggregator {
        let (node, disk) = (format!("aggregator-{index}"), DiskId(0));
        let command = Command::Register { node: node.clone(), disk, boot_id: self.cluster.get_version().0 };
        let Ok(Outcome::Registered(incarnation)) = self.apply_entry(command) else { panic!("not registered") };
        let holder = Holder { node, disk, incarnation };
        Aggregator {
            holder,
            applied: Plan::default(),
            in_flight: None,
            disk: BTreeSet::new(),
            reported: Default::default(),
        }
    }

    fn call_leader(&self, leader: &mut Leader, index: usize, request: Request) -> NextAction {
        let identity = Identity::Aggregator(self.aggregators[index].holder.node.clone());
        leader.handle_request(&self.cluster, 0, Some(&identity), &request, false)
    }

    fn create_leader(&self) -> Leader {
        Leader::new("coordinator".into(), &self.cluster, 0, 0)
    }

    fn fetch_assignment(&self, index: usize) -> Assignment {
        let holder = self.aggregators[index].holder.clone();
        let request = Request::PollAssignment { holder, cursor: AssignmentCursor::default() };
        match self.call_leader(&mut self.create_leader(), index, request) {
            NextAction::Respond(Response::Assignment(assignment)) => *assignment,
            action => panic!("PollAssignment led to {action:?}"),
        }
    }

    fn apply_assignment(&mut self, index: usize) -> Option<()> {
        let aggregator = &mut self.aggregators[index];
        aggregator.applied = aggregator.in_flight.take()?;
        let retained_names = std::mem::take(&mut aggregator.applied.retained_names);
        let deleted: Vec<SumName> = aggregator.disk.extract_if(.., |name| !retained_names.contains(name)).collect();
        let accepted_name = self.get_round().acceptance.as_ref().map(|acceptance| acceptance.name);
        self.check_invariant(
            accepted_name.is_none_or(|name| !deleted.contains(&name)),
            "the accepted sum was collected",
        );
        Some(())
    }

    fn find_proposal(&self) -> Option<Acceptance> {
        let mut leader = self.create_leader();
        for (index, Aggregator { holder, reported: (version, names), .. }) in self.aggregators.iter().enumerate() {
            let build_sum = |&name| HeldSum {
                key: SumKey { name, slice: SliceIndex(0) },
                digest: Digest::default(),
                byte_count: 1,
            };
            let report = AggregatorReport {
                applied_serial: None,
                object_secret: Default::default(),
                copied_bytes: 0,
                is_starved: false,
                holder: holder.clone(),
                sequence: 1,
                applied_version: *version,
                sums: SumChanges {
                    cold: Default::default(),
                    is_complete: true,
                    added: names.iter().map(build_sum).collect(),
                    removed: Vec::new(),
                },
                resources: Resources::default(),
                progress: None,
            };
            self.call_leader(&mut leader, index, Request::Report(Box::new(report)));
        }
        leader.handle_tick(&self.cluster, 0).proposals.into_iter().find_map(|(_, command)| match command {
            Command::Accept(acceptance) => Some(acceptance),
            _ => None,
        })
    }

    fn apply_proposal(&mut self) -> Option<()> {
        let acceptance = self.proposal.take()?;
        let (name, cluster) = (acceptance.name, self.cluster.clone());
        if self.change_round(Command::Accept(acceptance)).is_none() {
            self.cluster = cluster;
            return Some(());
        }
        let is_replicated = self.aggregators.iter().all(|aggregator| aggregator.disk.contains(&name));
        self.check_invariant(is_replicated, "a sum was accepted without two copies");
        Some(())
    }

    /// Returns whether the accepted sum contains exactly the accepted sites, and no lower site can still offer.
    fn is_accepted_sum_exact(&self) -> bool {
        let round = self.get_round();
        let chain = build_chain(&round.shape, &round.members, &[]);
        let base = chain.iter().rfind(|pass| pass.group_index < round.accepted_group_count);
        base.map(|pass| pass.name) == round.acceptance.as_ref().map(|acceptance| acceptance.name)
            && round.accepted_group_count <= round.count_decided_groups()
    }
}

impl RoundModel {
    fn new(site_count: usize, pass_size: Option<u32>) -> Self {
        let defaults = Config::default();
        let round_options = RoundOptions { pass_size, ..defaults.round_options.clone() };
        let (uplink_rates, ingress_rates) = (vec![1; site_count], vec![1; 2]);
        let config = Config { uplink_rates, ingress_rates, slice_count: 1, round_options, ..defaults };
        let geometry = Arc::new(Geometry::new(&config.build_genesis().vector, RoundKind::Average));
        Self {
            config,
            geometry,
            initial_offers: Vec::new(),
            optional_events: Vec::new(),
            are_assignments_delayed: false,
        }
    }

    fn build_plan(&self, state: &State, index: usize) -> Plan {
        let assignment = state.fetch_assignment(index);
        let live_names = assignment.round.as_ref().map(|round| {
            let mut engine: RoundFold<Buffer> = RoundFold::new(
                self.geometry.clone(),
                round.shape.clone(),
                self.config.limits,
                [],
                Carryover::default(),
                Duration::ZERO,
            );
            engine.handle_assignment(round);
            engine.get_live_names()
        });
        let mut retention = Retention::default();
        retention.apply_assignment(&assignment, live_names.unwrap_or_default());
        let round = state.get_round();
        let chain = build_chain(&round.shape, &round.members, &[]);
        let checkpoints = chain.iter().filter(|pass| pass.group.is_checkpoint);
        let storable_names =
            checkpoints.filter(|pass| round.is_live() && pass.group_index >= round.accepted_group_count);
        // Until this plan is applied, the aggregator can store only what its current plan names.
        let Aggregator { applied, disk, .. } = &state.aggregators[index];
        Plan {
            version: assignment.cursor.version,
            storable_names: storable_names.map(|pass| pass.name).collect(),
            retained_names: disk
                .union(&applied.storable_names)
                .copied()
                .filter(|name| !retention.is_garbage(name))
                .collect(),
        }
    }

    fn check_all_states(self) {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let checker = self.checker().threads(thread_count).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

impl Model for RoundModel {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        let cluster = ClusterState::default();
        let mut state =
            State { cluster, aggregators: Vec::new(), proposal: None, has_restarted: false, violation: None };
        state.apply_entry(Command::Genesis(self.config.build_genesis())).unwrap();
        state.aggregators = (0..2).map(|index| state.register_aggregator(index)).collect();
        state.apply_entry(Command::OpenRound { request_id: 0, options: self.config.round_options.clone() }).unwrap();
        self.initial_offers.iter().for_each(|&site| state.offer_update(site).unwrap());
        vec![state]
    }

    fn actions(&self, state: &State, events: &mut Vec<Event>) {
        if state.violation.is_some() || !state.is_accepted_sum_exact() {
            return;
        }
        events.extend(self.optional_events.iter().cloned());
        events.push(if state.proposal.is_some() { Event::ApplyProposal } else { Event::Propose });
        for (index, aggregator) in state.aggregators.iter().enumerate() {
            if aggregator.in_flight.is_some() {
                events.push(Event::ApplyAssignment(index));
            } else if aggregator.applied.version < state.cluster.get_version() {
                events.push(Event::SendAssignment(index));
            }
            events.extend(
                aggregator.applied.storable_names.difference(&aggregator.disk).map(|&name| Event::Store(index, name)),
            );
            if state.get_round().is_live() {
                events.push(Event::Report(index));
            }
        }
    }

    fn next_state(&self, state: &State, event: Event) -> Option<State> {
        let mut next = state.clone();
        match event {
            Event::Offer(site) => next.offer_update(site)?,
            Event::Drop(site) => {
                let drops = vec![(site, Error::new(ErrorCode::DroppedSilent, ""))];
                next.change_round(Command::DropSites { round: ROUND, drops })?;
            }
            Event::Change(change) => next.change_round(Command::ChangeRound { round: ROUND, change })?,
            Event::SendAssignment(index) => {
                next.aggregators[index].in_flight = Some(self.build_plan(state, index));
                if !self.are_assignments_delayed {
                    next.apply_assignment(index);
                }
            }
            Event::ApplyAssignment(index) => next.apply_assignment(index)?,
            Event::Store(index, name) => _ = next.aggregators[index].disk.insert(name),
            Event::Report(index) => {
                let Aggregator { applied, disk, reported, .. } = &mut next.aggregators[index];
                // All reports without sums have the same effect.
                *reported = (if disk.is_empty() { Version::default() } else { applied.version }, disk.clone());
            }
            Event::RestartWithEmptyDisk(_) if state.has_restarted || !state.get_round().is_live() => return None,
            Event::RestartWithEmptyDisk(index) => {
                (next.aggregators[index], next.has_restarted) = (next.register_aggregator(index), true)
            }
            Event::Propose => next.proposal = Some(state.find_proposal()?),
            Event::ApplyProposal => next.apply_proposal()?,
        }
        if !next.get_round().is_live() {
            // No report has an effect any more.
            next.aggregators.iter_mut().for_each(|aggregator| aggregator.reported = Default::default());
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no transition breaks a rule", |_, state: &State| state.violation.is_none()),
            Property::always("the accepted sum is exact", |_, state: &State| state.is_accepted_sum_exact()),
            Property::sometimes("a round commits after a drop", |_, state: &State| {
                state.get_round().state == RoundState::Committed && state.get_round().dropped_count > 0
            }),
        ]
    }
}

#[test]
fn check_one_pass_with_delayed_assignments() {
    let optional_events = vec![
        Event::Offer(SITES[0]),
        Event::Drop(SITES[0]),
        Event::Drop(SITES[1]),
        Event::Change(RoundChange::Cutoff),
        Event::Change(RoundChange::Abort),
    ];
    let model = RoundModel { initial_offers: vec![SITES[1]], optional_events, ..RoundModel::new(2, None) };
    RoundModel { are_assignments_delayed: true, ..model }.check_all_states();
}

#[test]
fn check_checkpoint_with_a_wiped_disk() {
    let optional_events =
        vec![Event::Offer(SITES[0]), Event::Drop(SITES[0]), Event::Drop(SITES[2]), Event::RestartWithEmptyDisk(1)];
    RoundModel { initial_offers: SITES[1..].into(), optional_events, ..RoundModel::new(3, Some(1)) }.check_all_states();
}
