//! What an elected coordinator does in place of leading, while its state may be or is an old copy.
//!
//! Coordinators that were all restored agree with each other, so only the aggregators can tell. A leader asks them
//! unless it has followed, since it started, a leader that did.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use shardfold_core::cluster::{Command, PositionReports, TimelineCommand};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, TimelineId};
use shardfold_core::protocol::control::{LONG_POLL_MS, Request, Response};
use shardfold_core::protocol::metadata::RecoveryOptions;
use shardfold_core::settings::NodeSpec;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::mirrors::check_position_report;
use super::recovery::recover_state;
use crate::consensus::RaftNode;
use crate::types::{Proposal, Raft};

/// How long every aggregator is awaited before a quorum of them is enough.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
const LISTED_NAME_COUNT: usize = 8;

pub struct RestoreCheck {
    raft_node: Arc<RaftNode>,
    started_at: Instant,
    reports: watch::Sender<PositionReports>,
    recovery: Mutex<Option<AbortOnDropHandle<Result<()>>>>,
}

pub async fn propose_command(raft_node: &RaftNode, command: TimelineCommand) -> Result<()> {
    propose_command_as(raft_node, None, Command::Timeline(command)).await
}

pub async fn propose_command_as(raft_node: &RaftNode, caller: Option<Identity>, command: Command) -> Result<()> {
    let offset_ms = raft_node.storage.machine.read_state().get_clock_offset_ms();
    let now_ms = raft_node.clock.get_reading().now_ms.saturating_add_signed(offset_ms);
    let proposal = Proposal { caller, now_ms, command: Arc::new(command), tag: None };
    let response = raft_node.get_raft().expect("a leader runs Raft").client_write(proposal).await;
    let result = response.ok().and_then(|response| response.data);
    result
        .ok_or_else(|| Error::new(ErrorCode::Unavailable, format!("{} is no longer the leader", raft_node.name)))?
        .map(drop)
}

pub fn format_names(specs: &[&NodeSpec]) -> String {
    let names: Vec<_> = specs.iter().take(LISTED_NAME_COUNT).map(|spec| spec.name.as_str()).collect();
    match specs.len() - names.len() {
        0 => names.join(", "),
        count => format!("{} and {count} more", names.join(", ")),
    }
}

impl RestoreCheck {
    pub fn is_needed(raft_node: &RaftNode) -> bool {
        !raft_node.peers.is_state_confirmed.load(Ordering::Relaxed)
            || raft_node.storage.machine.read_state().get_suspension().is_some()
    }

    pub async fn wait_for_suspension(raft_node: &RaftNode) {
        let mut changes = raft_node.storage.machine.watch_head();
        while raft_node.storage.machine.read_state().get_suspension().is_none() {
            let _ = changes.changed().await;
        }
    }

    pub fn new(raft_node: Arc<RaftNode>) -> Self {
        Self { raft_node, started_at: Instant::now(), reports: Default::default(), recovery: Mutex::default() }
    }

    /// Returns when a new timeline has begun, or this coordinator is no longer the leader.
    pub async fn run_until_decided(&self, raft: &Raft) {
        let machine = &self.raft_node.storage.machine;
        let timeline = machine.read_state().get_head_position().timeline;
        let (mut reports, mut logged_error) = (self.reports.subscribe(), None);
        while raft.is_leader() {
            if self.is_confirmed() {
                let _ = propose_command(&self.raft_node, TimelineCommand::Begin(TimelineId(rand::random()))).await;
            }
            if machine.read_state().get_head_position().timeline != timeline {
                return self.raft_node.peers.is_state_confirmed.store(true, Ordering::Relaxed);
            }
            let error = self.build_refusal();
            if self.started_at.elapsed() > GRACE_PERIOD && logged_error.replace(error.clone()).as_ref() != Some(&error)
            {
                tracing::warn!("{error}");
            }
            let _ = timeout(REVIEW_INTERVAL, reports.changed()).await;
        }
    }

    fn is_confirmed(&self) -> bool {
        let (state, reports) = (self.raft_node.storage.machine.read_state(), self.reports.borrow());
        let has_quorum = self.started_at.elapsed() > GRACE_PERIOD && reports.has_quorum(&state);
        state.get_suspension().is_none() && (has_quorum || reports.list_silent_aggregators(&state, None).is_empty())
    }

    /// Returns why no request is answered, and the remedy.
    pub fn build_refusal(&self) -> Error {
        let state = self.raft_node.storage.machine.read_state();
        state.get_suspension().cloned().unwrap_or_else(|| {
            let message = format!(
                "the coordinators have restarted, and answer once the aggregators confirm that their disks are not old \
                 copies; start {}, or run `shardfold recover --skip-silent` if those are lost",
                format_names(&self.reports.borrow().list_silent_aggregators(&state, None))
            );
            Error::new(ErrorCode::Unavailable, message)
        })
    }

    pub async fn handle_request(&self, identity: Option<&Identity>, request: &Request) -> Result<Response> {
        match (identity, request) {
            (Some(Identity::Aggregator(node)), Request::PollMetadata(report)) => {
                let mut changes = self.raft_node.storage.machine.watch_head();
                check_position_report(&self.raft_node, node, report).await?;
                self.reports.send_modify(|reports| reports.record_report(node, report));
                let _ = timeout(Duration::from_millis(LONG_POLL_MS), changes.changed()).await;
                Ok(Response::Pending)
            }
            // An aggregator needs this to start.
            (Some(Identity::Aggregator(_)), Request::GetModel { .. }) => {
                let state = self.raft_node.storage.machine.read_state();
                let (name, vector) = (state.find_model_name(RoundId(u64::MAX)), state.get_model().vector.clone());
                Ok(Response::Model { name, vector, layout: None, frozen: None })
            }
            // `Unavailable` would send all of the aggregator's calls to another coordinator, its poll included.
            (Some(Identity::Aggregator(_)), _) => Err(Error { code: ErrorCode::Overloaded, ..self.build_refusal() }),
            (Some(caller @ Identity::Operator { .. }), &Request::Recover(options)) => {
                let recovery =
                    timeout(Duration::from_millis(LONG_POLL_MS), self.wait_for_recovery(caller, options)).await;
                recovery.map_or(Ok(Response::Pending), |result| result.map(|()| Response::Done))
            }
            (None | Some(Identity::Site { .. }), _) => {
                Err(Error::new(ErrorCode::Unavailable, "the cluster is recovering from a restart"))
            }
            _ => Err(self.build_refusal()),
        }
    }

    /// A recovery outlasts a long poll, so it runs in a task for which each repetition of the request waits.
    async fn wait_for_recovery(&self, caller: &Identity, options: RecoveryOptions) -> Result<()> {
        // The aggregators that run must have had the time to report.
        tokio::time::sleep_until((self.started_at + GRACE_PERIOD).into()).await;
        let mut recovery = self.recovery.lock().await;
        let start_task = || {
            let reports = self.reports.borrow().clone();
            AbortOnDropHandle::new(tokio::spawn(recover_state(
                self.raft_node.clone(),
                reports,
                caller.clone(),
                options,
            )))
        };
        let result = recovery.get_or_insert_with(start_task).await;
        *recovery = None;
        result.expect("the recovery is not aborted while it is awaited")
    }
}
