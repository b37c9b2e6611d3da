//! The leader's decisions and replies.
#![allow(unused_variables)]

use std::collections::BTreeMap;

use crate::cluster::{ClusterState, Command, Outcome};
use crate::error::Result;
use crate::identity::Identity;
use crate::ids::{NodeName, SiteId, UnixMillis};
use crate::protocol::control::{Request, Response};
use crate::protocol::view::{ClusterStatus, NodeState};

/// The longest time between two calls of `Leader::tick`.
pub const TICK_INTERVAL_MS: u64 = 20;

/// What a long poll waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    Site(SiteId),
    Aggregator(NodeName),
    /// A round opened or ended.
    Rounds,
}

/// What the coordinator does next with a request.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Respond(Response),
    /// Log the command, and pass the result of applying it to `Leader::complete_request`.
    Propose(Command),
    /// Handle the request again when `tick` lists the topic, or with `may_wait` unset after `LONG_POLL_MS`.
    Wait(Topic),
    /// Sign the certificate request and reply `Certificate`.
    Sign {
        identity: Identity,
        request_pem: String,
    },
}

/// Identifies a command of `tick` until `Leader::finish_proposal`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProposalId(u8);

#[derive(Debug, Default)]
pub struct Actions {
    pub proposals: Vec<(ProposalId, Command)>,
    /// The long polls to handle again.
    pub changed_topics: Vec<Topic>,
}

/// Returns whether the coordinator must confirm its leadership and apply its log before it handles `request`.
pub fn is_linearizable(request: &Request) -> bool {
    false
}

/// Returns the status that a coordinator without a leader can give.
pub fn build_leaderless_status(state: &ClusterState) -> ClusterStatus {
    ClusterStatus::default()
}

pub struct Leader {}

impl Leader {
    /// `state` is initialized and has every entry of earlier terms. `seed` is random.
    pub fn new(name: NodeName, state: &ClusterState, now_ms: UnixMillis, seed: u64) -> Self {
        Self {}
    }

    /// `identity` is `None` for a peer without a client certificate.
    pub fn handle_request(
        &mut self,
        state: &ClusterState,
        now_ms: UnixMillis,
        identity: Option<&Identity>,
        request: &Request,
        may_wait: bool,
    ) -> Step {
        Step::Respond(Response::Pending)
    }

    /// Returns `Respond` or `Sign`.
    pub fn complete_request(&mut self, state: &ClusterState, request: &Request, result: Result<Outcome>) -> Step {
        Step::Respond(Response::Pending)
    }

    /// Returns whether a request or an applied entry gave `tick` urgent work.
    pub fn is_tick_needed(&self, state: &ClusterState) -> bool {
        false
    }

    pub fn tick(&mut self, state: &ClusterState, now_ms: UnixMillis) -> Actions {
        Actions::default()
    }

    /// Records that a command of `tick` was applied, or that proposing it failed.
    pub fn finish_proposal(&mut self, proposal: ProposalId) {}

    /// Sets what `status` shows for the coordinators. One that is not listed is down.
    pub fn set_coordinator_states(&mut self, states: BTreeMap<NodeName, NodeState>) {}
}
