//! Tests of the leader against scripted aggregators. The simulator tests it against real fold engines.

mod announcement;
mod attempts;
mod capacity;
mod copies;
mod copy_counts;
mod cut_links;
mod deadline;
mod disk_space;
mod disks;
mod feature_gates;
mod known_bugs;
mod observations;
mod placement;
mod random_requests;
mod requests;
mod rounds;
mod sites;
mod status;
mod third_copies;

use std::collections::BTreeSet;

use super::{Leader, NextAction, TICK_INTERVAL_MS};
use crate::cluster::Command;
use crate::cluster::tests::{Fixture, build_options, get_name};
use crate::digest::Digest;
use crate::error::ErrorCode;
use crate::identity::Identity;
use crate::ids::{SiteId, SliceIndex, Version};
use crate::protocol::assignment::{Assignment, AssignmentCursor, HeldSum};
use crate::protocol::control::{Request, Response};
use crate::protocol::report::{
    AggregatorReport, ColdInventory, REPORT_INTERVAL_MS, Resources, RoundProgress, SiteReport, SumChanges,
};
use crate::protocol::view::{ClusterStatus, SiteView};
use crate::sum_name::{SumKey, SumName};

/// What an aggregator puts in its reports.
#[derive(Clone, Default)]
struct Script {
    is_silent: bool,
    is_starved: bool,
    /// `None` follows the state.
    applied_version: Option<Version>,
    /// `None` follows the leader.
    applied_serial: Option<u64>,
    /// As a release before 0.8.0 does.
    omits_serial: bool,
    sums: BTreeSet<SumKey>,
    /// That of all its sums.
    digest: Digest,
    byte_count: u64,
    cold: ColdInventory,
    resources: Resources,
    progress: RoundProgress,
    /// Its rate in a timed round is not that of its own `max_ingress`.
    is_unthrottled: bool,
    /// The mean bytes per second since the opening, in a timed round.
    mean_rate: f64,
}

struct Harness {
    fixture: Fixture,
    leader: Leader,
    scripts: Vec<Script>,
    sequence: u64,
    proposals: Vec<Command>,
    log_messages: Vec<String>,
}

fn get_site_identity(site: u64) -> Identity {
    Identity::Site { site: SiteId(site), generation: 0 }
}

impl Harness {
    fn new(site_count: u64, aggregator_count: usize, slice_count: u32) -> Self {
        let fixture = Fixture::new(site_count, aggregator_count, slice_count);
        let leader = Leader::new("coordinator".into(), &fixture.state, fixture.now_ms, 0);
        let resources =
            Resources { upload_connection_limit: 64, disk_available_bytes: u64::MAX, ..Resources::default() };
        let scripts = vec![Script { resources, byte_count: 1, ..Script::default() }; aggregator_count];
        let mut harness =
            Self { fixture, leader, scripts, sequence: 0, proposals: Vec::new(), log_messages: Vec::new() };
        harness.run_for(REPORT_INTERVAL_MS);
        harness
    }

    fn replace_leader(&mut self) {
        self.leader = Leader::new("coordinator".into(), &self.fixture.state, self.fixture.now_ms, 1000);
    }

    fn handle_request(&mut self, identity: &Identity, request: &Request, may_wait: bool) -> NextAction {
        self.leader.handle_request(&self.fixture.state, self.fixture.now_ms, Some(identity), request, may_wait)
    }

    fn call(&mut self, identity: &Identity, request: Request) -> Response {
        let mut action = self.handle_request(identity, &request, false);
        if let NextAction::Propose(command) = action {
            let result = self.fixture.apply(command);
            self.fixture.announce_round();
            action = self.leader.complete_request(&self.fixture.state, Some(identity), &request, result);
        }
        if let NextAction::ReadHistory(page) = action {
            return page.build_response(&self.fixture.state);
        }
        let NextAction::Respond(response) = action else { panic!("{request:?} led to {action:?}") };
        response
    }

    fn get_error_code(&mut self, identity: &Identity, request: Request) -> Option<ErrorCode> {
        if let Response::Error(error) = self.call(identity, request) { Some(error.code) } else { None }
    }

    fn build_report(&mut self, index: usize) -> AggregatorReport {
        let (script, state) = (&self.scripts[index], &self.fixture.state);
        let added = script
            .sums
            .iter()
            .map(|&key| HeldSum { key, digest: script.digest, byte_count: script.byte_count })
            .collect();
        let aggregators = &self.leader.aggregators;
        let serial = aggregators.find_index(&get_name(index)).map(|index| aggregators[index].serial);
        self.sequence += 1;
        AggregatorReport {
            object_secret: Default::default(),
            copied_bytes: 0,
            is_starved: script.is_starved,
            holder: self.fixture.get_holder(index),
            sequence: self.sequence,
            applied_version: script.applied_version.unwrap_or(state.version),
            applied_serial: script.applied_serial.or(serial).filter(|_| !script.omits_serial),
            sums: SumChanges { is_complete: true, added, cold: script.cold.clone(), ..SumChanges::default() },
            resources: script.resources.clone(),
            progress: Some(RoundProgress { round: state.last_round, ..script.progress.clone() }),
        }
    }

    fn send_reports(&mut self) {
        for index in 0..self.scripts.len() {
            if !self.scripts[index].is_silent {
                let request = Request::Report(Box::new(self.build_report(index)));
                self.call(&Identity::Aggregator(get_name(index)), request);
            }
        }
    }

    fn run_tick(&mut self) {
        let actions = self.leader.handle_tick(&self.fixture.state, self.fixture.now_ms);
        self.log_messages.extend(actions.log_messages);
        for (proposal, command) in actions.proposals {
            self.fixture.commit(command.clone());
            self.proposals.push(command);
            self.fixture.announce_round();
            self.leader.finish_proposal(proposal);
        }
    }

    fn has_logged(&self, prefix: &str) -> bool {
        self.log_messages.iter().any(|message| message.starts_with(prefix))
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms.div_ceil(REPORT_INTERVAL_MS) {
            self.run_tick();
            self.send_reports();
            for _ in 0..REPORT_INTERVAL_MS / TICK_INTERVAL_MS {
                self.fixture.now_ms += TICK_INTERVAL_MS;
                self.run_tick();
            }
        }
    }

    fn poll_assignment(&mut self, index: usize, cursor: AssignmentCursor) -> Option<Assignment> {
        let request = Request::PollAssignment { holder: self.fixture.get_holder(index), cursor };
        match self.call(&Identity::Aggregator(get_name(index)), request) {
            Response::Assignment(assignment) => Some(*assignment),
            _ => None,
        }
    }

    fn get_assignment(&mut self, index: usize) -> Assignment {
        self.poll_assignment(index, AssignmentCursor::default()).unwrap()
    }

    fn poll_site(&mut self, site: u64, report: SiteReport) -> SiteView {
        let request = Request::PollSite { round: self.fixture.state.last_round, known_serial: 0, report };
        let Response::Site(view) = self.call(&get_site_identity(site), request) else { panic!("no view") };
        view
    }

    fn get_status(&mut self) -> ClusterStatus {
        let Response::Status(status) = self.call(&Identity::FIRST_OPERATOR, Request::GetStatus) else {
            panic!("no status")
        };
        *status
    }

    fn count_slices(&self) -> Vec<usize> {
        let shards = &self.fixture.state.shards;
        (0..self.scripts.len())
            .map(|index| shards.iter().filter(|shard| shard.owner == get_name(index)).count())
            .collect()
    }

    /// Makes each owner report its slices of `name`.
    fn seal_sum(&mut self, name: SumName) {
        for (slice, shard) in self.fixture.state.shards.iter().enumerate() {
            let index: usize = shard.owner["aggregator-".len()..].parse().unwrap();
            self.scripts[index].sums.insert(SumKey { name, slice: SliceIndex(slice as u32) });
        }
        self.run_for(REPORT_INTERVAL_MS);
    }

    /// Carries out the copy orders, and returns how many each aggregator had.
    fn execute_copies(&mut self) -> Vec<usize> {
        let aggregator_count = self.scripts.len();
        let execute_orders = |index| {
            let orders = self.get_assignment(index).copies;
            let script: &mut Script = &mut self.scripts[index];
            script.sums.extend(orders.iter().map(|order| order.sum.key));
            orders.len()
        };
        let counts = (0..aggregator_count).map(execute_orders).collect();
        self.run_for(REPORT_INTERVAL_MS);
        counts
    }

    fn finish_pass(&mut self, pass_index: usize) {
        self.seal_sum(self.fixture.build_chain()[pass_index].name);
        self.execute_copies();
    }

    /// Opens a round in which every site offers.
    fn start_round(&mut self, pass_size: Option<u32>) {
        self.fixture.open_round(build_options(pass_size));
        self.run_tick();
        self.fixture.offer_updates(1..=self.fixture.state.sites.len() as u64);
        self.run_for(REPORT_INTERVAL_MS);
    }

    fn run_round(&mut self) {
        self.start_round(None);
        self.finish_pass(0);
        assert!(self.fixture.get_round().get_manifest().is_some());
    }
}
