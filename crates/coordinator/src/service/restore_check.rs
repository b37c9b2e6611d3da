//! What an elected coordinator does in place of leading, while its state may be or is an old copy.
//!
//! Coordinators that were all restored agree with each other, so only the aggregators can tell. A leader asks them
//! unless the `Continuity` of the coordinators is `Confirmed`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardfold_core::cluster::{ClusterState, Command, PositionReports, TimelineCommand};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, RoundId, TimelineId};
use shardfold_core::leader::Attempt;
use shardfold_core::protocol::control::{LONG_POLL_MS, Request, Response};
use shardfold_core::protocol::hello::Hello;
use shardfold_core::protocol::metadata::{PositionReport, RecoveryOptions};
use shardfold_core::settings::NodeSpec;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::mirrors::check_position_report;
use super::recovery::{Findings, recover_state};
use crate::clock::get_boot_time;
use crate::consensus::Raft;
use crate::consensus::{Continuity, ProposalError, RaftNode, get_metrics};
use crate::types::Proposal;

/// How long every aggregator is awaited before a quorum of them is enough.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
const CONTINUITY_TIMEOUT: Duration = Duration::from_secs(3);
const LISTED_NAME_COUNT: usize = 8;

pub struct RestoreCheck {
    raft_node: Arc<RaftNode>,
    started_at: Instant,
    /// The timeline at `started_at`.
    timeline: TimelineId,
    continuity: parking_lot::Mutex<Continuity>,
    reports: watch::Sender<PositionReports>,
    recoveries: Mutex<Recoveries>,
}

struct Recoveries {
    running: Option<(RecoveryOptions, AbortOnDropHandle<Result<()>>)>,
    /// When the check began or the last recovery ended, on the boot clock.
    decided_at_ms: u64,
}

pub async fn propose_command(raft_node: &RaftNode, command: TimelineCommand) -> Result<()> {
    propose_command_as(raft_node, None, Command::Timeline(command)).await
}

pub async fn propose_command_as(raft_node: &RaftNode, caller: Option<Identity>, command: Command) -> Result<()> {
    let offset_ms = raft_node.storage.machine.read_state().get_clock_offset_ms();
    let now_ms = raft_node.clock.get_reading().now_ms.saturating_add_signed(offset_ms);
    let proposal = Proposal { caller, now_ms, command: Arc::new(command), tag: None };
    match raft_node.log_proposal(proposal).await {
        Ok(result) => result.map(drop),
        Err(ProposalError::Inapplicable(error)) => Err(error),
        Err(ProposalError::NotLeader) => {
            Err(Error::new(ErrorCode::Unavailable, format!("{} is no longer the leader", raft_node.name)))
        }
    }
}

/// An aggregator needs the model to start, and so to report what it has stored.
pub fn build_start_response(state: &ClusterState) -> Result<Response> {
    let (name, vector) = (state.find_model_name(RoundId(u64::MAX)), state.get_model().vector.clone());
    Ok(Response::Model {
        name,
        vector,
        layout: None,
        frozen: None,
        files: None,
        retired_ca_count: state.get_trusted_cas().first_index,
    })
}

/// Returns the refusal of a request that waits for the checks after a restart.
pub fn build_restart_error(cause: &str) -> Error {
    Error::new(
        ErrorCode::Unavailable,
        format!("{cause}; if this lasts, `shardfold status` shows an operator the remedy"),
    )
}

pub fn format_silent_names(specs: &[&NodeSpec], reports: &PositionReports) -> String {
    let describe_node = |spec: &&NodeSpec| {
        format!("{}{}", spec.name, if reports.has_empty_disk(&spec.name) { " on its earlier disk" } else { "" })
    };
    let names: Vec<_> = specs.iter().take(LISTED_NAME_COUNT).map(describe_node).collect();
    match specs.len() - names.len() {
        0 => names.join(", "),
        count => format!("{} and {count} more", names.join(", ")),
    }
}

/// Returns whether `state` serves on a later timeline than `previous`.
pub fn has_begun_timeline(state: &ClusterState, previous: TimelineId) -> bool {
    state.get_head_position().timeline != previous && state.get_suspension().is_none()
}

impl RestoreCheck {
    /// Returns `None` if the coordinator, which was just elected, may lead at once. `is_confirmed` is about this term.
    pub async fn start_if_needed(raft_node: &Arc<RaftNode>, is_confirmed: bool) -> Option<Self> {
        let continuity =
            if is_confirmed { Continuity::Confirmed } else { raft_node.fetch_continuity(CONTINUITY_TIMEOUT).await };
        let is_suspended = raft_node.storage.machine.read_state().get_suspension().is_some();
        (is_suspended || continuity != Continuity::Confirmed).then(|| Self {
            raft_node: raft_node.clone(),
            started_at: Instant::now(),
            timeline: raft_node.storage.machine.read_state().get_head_position().timeline,
            continuity: continuity.into(),
            reports: Default::default(),
            recoveries: Mutex::new(Recoveries { running: None, decided_at_ms: get_boot_time() }),
        })
    }

    pub async fn wait_for_suspension(raft_node: &RaftNode) {
        let mut changes = raft_node.storage.machine.watch_head();
        while raft_node.storage.machine.read_state().get_suspension().is_none() {
            let _ = changes.changed().await;
        }
    }

    /// Returns true when a new timeline has begun, and false when this coordinator is no longer the leader of `term`.
    pub async fn run_until_decided(&self, raft: &Raft, term: u64) -> bool {
        let refresh_continuity = async {
            loop {
                tokio::time::sleep(GRACE_PERIOD / 2).await;
                let fetched = self.raft_node.fetch_continuity(CONTINUITY_TIMEOUT).await;
                let mut continuity = self.continuity.lock();
                *continuity = fetched.max(*continuity);
            }
        };
        tokio::select! {
            has_begun = self.review_reports(raft, term) => has_begun,
            never = refresh_continuity => never,
        }
    }

    async fn review_reports(&self, raft: &Raft, term: u64) -> bool {
        let machine = &self.raft_node.storage.machine;
        let (mut reports, mut logged_error) = (self.reports.subscribe(), None);
        // A reelection can pass between two reviews, and a decision confirms only `term`.
        while raft.is_leader() && get_metrics(raft).current_term <= term {
            if !has_begun_timeline(&machine.read_state(), self.timeline) && self.is_confirmed() {
                let is_copy = *self.continuity.lock() == Continuity::Unknown;
                let command = machine.read_state().build_beginning(TimelineId(rand::random()), is_copy, None);
                let _ = propose_command(&self.raft_node, command).await;
            }
            if has_begun_timeline(&machine.read_state(), self.timeline) {
                fail::fail_point!("election-after-restore-check", |_| false);
                self.raft_node.confirm_log().await;
                return true;
            }
            let error = self.build_refusal();
            if self.started_at.elapsed() > GRACE_PERIOD && logged_error.replace(error.clone()).as_ref() != Some(&error)
            {
                tracing::warn!("{error}");
            }
            let _ = timeout(REVIEW_INTERVAL, reports.changed()).await;
        }
        false
    }

    fn is_confirmed(&self) -> bool {
        let (state, reports) = (self.raft_node.storage.machine.read_state(), self.reports.borrow());
        let (continuity, is_early) = (*self.continuity.lock(), self.started_at.elapsed() <= GRACE_PERIOD);
        // A removed aggregator that runs gets the time to report.
        let may_have_removed_member = is_early && !state.get_revocations().removed_nodes.is_empty()
            || reports.check_removed_members(&state, &[]).is_err();
        if continuity == Continuity::Unknown && may_have_removed_member {
            return false;
        }
        let has_quorum = match continuity {
            _ if is_early => false,
            // The copy may predate a removal of aggregators, or be of release 0.4.0. Any one of them then confirms a change.
            Continuity::Unknown => false,
            Continuity::Restarted => reports.has_quorum(&state),
            Continuity::Confirmed => true,
        };
        state.get_suspension().is_none() && (has_quorum || reports.list_silent_aggregators(&state, &[]).is_empty())
    }

    /// Returns why no request is answered, and the remedy.
    pub fn build_refusal(&self) -> Error {
        let state = self.raft_node.storage.machine.read_state();
        state.get_suspension().cloned().unwrap_or_else(|| {
            let continuity = *self.continuity.lock();
            let reports = self.reports.borrow();
            if continuity == Continuity::Unknown
                && let Err(error) = reports.check_removed_members(&state, &[])
            {
                return Error { code: ErrorCode::Unavailable, ..error };
            }
            let (cause, hint) = match continuity {
                Continuity::Unknown => {
                    ("run on new or restored data directories, and answer once every aggregator confirms", "")
                }
                _ => (
                    "have restarted, and answer once the aggregators confirm",
                    ", with --trust-disks unless a coordinator runs on a snapshot or a copy of its disk",
                ),
            };
            let message = format!(
                "the coordinators {cause} that their disks are not old copies; start {}, or run `shardfold recover \
                 --skip-silent` if those are lost{hint}",
                format_silent_names(&reports.list_silent_aggregators(&state, &[]), &reports)
            );
            Error::new(ErrorCode::Unavailable, message)
        })
    }

    /// Like `build_refusal`, without the names of nodes and the remedies that only an operator has.
    fn build_site_refusal(&self) -> Error {
        build_restart_error(match self.raft_node.storage.machine.read_state().get_suspension() {
            Some(_) => "the cluster is suspended, because its coordinators were restored from an old copy",
            None => "the coordinators have restarted, and answer once enough aggregators run to confirm their state",
        })
    }

    pub async fn handle_request(
        &self,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
        collect_hellos: impl FnOnce() -> BTreeMap<NodeName, Hello>,
    ) -> Result<Response> {
        match (identity, request) {
            (Some(Identity::Aggregator(node)), Request::PollMetadata(report)) => {
                let mut changes = self.raft_node.storage.machine.watch_head();
                // It is not refused yet, because it would exit, and a recovery may cancel its removal.
                if !self.record_removed_member(node, report) {
                    check_position_report(&self.raft_node, node, report).await?;
                    let state = self.raft_node.storage.machine.read_state();
                    self.reports.send_modify(|reports| reports.record_report(&state, node, report));
                }
                let _ = timeout(Duration::from_millis(LONG_POLL_MS), changes.changed()).await;
                Ok(Response::Pending)
            }
            (Some(Identity::Aggregator(_)), Request::GetModel { .. }) => {
                build_start_response(&self.raft_node.storage.machine.read_state())
            }
            // `Unavailable` would send all of the aggregator's calls to another coordinator, its poll included.
            (Some(Identity::Aggregator(_)), _) => Err(Error { code: ErrorCode::Overloaded, ..self.build_refusal() }),
            (Some(caller @ Identity::Operator { .. }), &Request::Recover(options)) => {
                let recovery = self.wait_for_recovery(caller, options, attempt, collect_hellos);
                timeout(Duration::from_millis(LONG_POLL_MS), recovery).await.unwrap_or(Ok(Response::Pending))
            }
            (None | Some(Identity::Site { .. }), _) => Err(self.build_site_refusal()),
            _ => Err(self.build_refusal()),
        }
    }

    /// Only known copies wait for a removed aggregator, so that it cannot delay a restart or a running cluster's merge.
    fn record_removed_member(&self, node: &str, report: &PositionReport) -> bool {
        let state = self.raft_node.storage.machine.read_state();
        let is_copy = *self.continuity.lock() == Continuity::Unknown;
        is_copy && self.reports.send_if_modified(|reports| reports.record_removed_member(&state, node, report))
    }

    /// A recovery outlasts a long poll, so it runs in a task for which each repetition of the request waits.
    async fn wait_for_recovery(
        &self,
        caller: &Identity,
        options: RecoveryOptions,
        attempt: Attempt,
        collect_hellos: impl FnOnce() -> BTreeMap<NodeName, Hello>,
    ) -> Result<Response> {
        // The aggregators that run must have had the time to report.
        tokio::time::sleep_until((self.started_at + GRACE_PERIOD).into()).await;
        let Recoveries { running, decided_at_ms } = &mut *self.recoveries.lock().await;
        // The options of an older attempt may be meant for another suspension. Only a client that still waits repeats it.
        if running.is_none() && attempt.sent_after_ms < *decided_at_ms {
            return Ok(Response::Pending);
        }
        let start_task = || {
            let outdated =
                collect_hellos().into_iter().find(|(_, hello)| hello.feature_version < FeatureVersion::get_supported());
            let (reports, continuity) = (self.reports.borrow().clone(), *self.continuity.lock());
            let findings = Findings {
                reports,
                continuity,
                timeline: self.timeline,
                outdated_node: outdated.map(|(name, _)| name),
            };
            let task = tokio::spawn(recover_state(self.raft_node.clone(), findings, caller.clone(), options));
            (options, AbortOnDropHandle::new(task))
        };
        let (task_options, task) = running.get_or_insert_with(start_task);
        let (result, is_own) = (task.await, *task_options == options);
        (*running, *decided_at_ms) = (None, get_boot_time());
        let result = result.expect("the recovery is not aborted while it is awaited");
        if is_own {
            result?;
        }
        // Only a leader replies `Done`, once its followers know that the log is confirmed. An election before that starts
        // another check, which the repeated request then decides.
        tokio::time::sleep(REVIEW_INTERVAL).await;
        Ok(Response::Pending)
    }
}
