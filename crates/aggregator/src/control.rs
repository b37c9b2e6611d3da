//! The aggregator's calls to the leader: registration, reports and assignments.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::VectorSpec;
use shardfold_core::ids::{Holder, TimelineId};
use shardfold_core::protocol::assignment::Assignment;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::report::{AggregatorReport, REPORT_INTERVAL_MS};
use shardfold_transport::{ControlClient, TlsContext};
use tokio::sync::watch;

use crate::dispatch::update_state;
use crate::node::{Node, State};
use crate::resources::{count_granted_disk_bytes, describe_resources, measure_usage};

const RETRY_DURATION: Duration = Duration::from_secs(10);
const REPORT_INTERVAL: Duration = Duration::from_millis(REPORT_INTERVAL_MS);
/// Reports of changes are at least this far apart, so that a burst of changes shares one.
const MIN_REPORT_GAP: Duration = Duration::from_millis(2);

/// Retries for as long as no leader answers.
pub async fn call_leader(control: &ControlClient, request: &Request) -> Result<Response> {
    loop {
        match control.call(request, RETRY_DURATION).await {
            Err(error) if error.code.is_retryable() => tracing::warn!(%error, "no leader answers"),
            result => return result,
        }
    }
}

pub fn build_response_error(response: &Response) -> Error {
    Error::new(ErrorCode::Unavailable, format!("the leader sent an unexpected response: {response:?}"))
}

/// Also retires the CAs in `tls` that the leader has retired.
pub async fn fetch_vector(control: &ControlClient, tls: &TlsContext) -> Result<Arc<VectorSpec>> {
    match call_leader(control, &Request::GetModel { with_layout: false, round: None }).await? {
        Response::Model { vector, retired_ca_count, .. } => tls.retire_cas(retired_ca_count).map(|()| vector),
        response => Err(build_response_error(&response)),
    }
}

/// Registers on each timeline, and again whenever the leader refuses or replaces the registration.
pub async fn follow_leader(node: Arc<Node>, mut timelines: watch::Receiver<TimelineId>) -> anyhow::Result<()> {
    let mut timeline = None;
    loop {
        tokio::select! {
            Ok(()) = timelines.changed() => timeline = Some(*timelines.borrow_and_update()),
            error = follow_timeline(&node, timeline) => return Err(error.into()),
        }
    }
}

async fn follow_timeline(node: &Arc<Node>, timeline: Option<TimelineId>) -> Error {
    let Some(timeline) = timeline else { return std::future::pending().await };
    loop {
        let Err(error) = run_incarnation(node, timeline).await;
        if error.code != ErrorCode::Conflict {
            return error;
        }
        tracing::warn!(%error, "registering again");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn run_incarnation(node: &Arc<Node>, timeline: TimelineId) -> Result<Infallible> {
    let (disk, boot_id) = (node.directory.disk, rand::random());
    node.state.lock().boot_id = boot_id;
    let request = Request::Register { disk, boot_id, timeline, memory_limit_bytes: Some(node.config.memory_limit) };
    let incarnation = match call_leader(&node.control, &request).await? {
        Response::Registered(incarnation) => incarnation,
        response => return Err(build_response_error(&response)),
    };
    tracing::info!(%incarnation, "registered");
    let holder = Holder { node: node.config.name.clone(), disk, incarnation };
    tokio::select! {
        result = send_reports(node, &holder) => result,
        result = poll_assignments(node, &holder) => result,
    }
}

async fn send_reports(node: &Arc<Node>, holder: &Holder) -> Result<Infallible> {
    let (mut sequence, mut is_complete) = (0, true);
    let mut measured_at: Option<Instant> = None;
    loop {
        if measured_at.is_none_or(|time| time.elapsed() >= REPORT_INTERVAL / 2) {
            measured_at = Some(Instant::now());
            if let Err(error) = measure_usage(node) {
                tracing::warn!(%error, "cannot measure memory or disk space");
            }
        }
        sequence += 1;
        let report = update_state(node, |state| {
            let disk_bytes = count_granted_disk_bytes(state).saturating_sub(state.surplus_replica_bytes);
            if let Some(round) = &mut state.round {
                // The leader counts this space as free already.
                let pending_bytes = state.index.count_hot_bytes(|name| state.retention.is_awaiting_head(name));
                let disk_bytes = disk_bytes.saturating_sub(pending_bytes);
                round.fold.handle_disk_space(if round.disk_filled_at.is_some() { 0 } else { disk_bytes });
            }
            state.index.cold.quarantined_keys = state.quarantine.list_reported_keys(&state.retention);
            AggregatorReport {
                holder: holder.clone(),
                sequence,
                object_secret: node.downloads.get_root_secret(),
                applied_version: state.cursor.version,
                applied_serial: Some(state.cursor.serial),
                sums: state.index.take_changes(is_complete),
                is_starved: node.uploads.threads.is_starved(),
                copied_bytes: node.copies.get_received_bytes(),
                resources: describe_resources(node, state),
                progress: state.round.as_ref().map(|round| round.fold.build_progress()),
            }
        });
        // One attempt only: a report that waited out an election would be stale.
        is_complete = match node.control.call(&Request::Report(Box::new(report)), Duration::ZERO).await {
            Ok(Response::Reported { is_resync_needed, withheld_fraction }) => {
                let state = &mut *node.state.lock();
                (state.reported_at, state.withheld_fraction) = (Some(Instant::now()), withheld_fraction);
                is_resync_needed
            }
            Ok(response) => return Err(build_response_error(&response)),
            Err(error) if error.code.is_retryable() => {
                tokio::time::sleep(REPORT_INTERVAL / 4).await;
                true
            }
            Err(error) => return Err(error),
        };
        tokio::time::sleep(MIN_REPORT_GAP).await;
        if !is_complete {
            let _ = tokio::time::timeout(REPORT_INTERVAL - MIN_REPORT_GAP, node.report_signal.notified()).await;
        }
    }
}

async fn poll_assignments(node: &Arc<Node>, holder: &Holder) -> Result<Infallible> {
    loop {
        let cursor = node.state.lock().cursor;
        match call_leader(&node.control, &Request::PollAssignment { holder: holder.clone(), cursor }).await? {
            Response::Pending => {}
            // Only a deposed leader is behind the registration or an earlier assignment.
            Response::Assignment(assignment)
                if assignment.cursor.version.0 < cursor.version.0.max(holder.incarnation.0) =>
            {
                tokio::time::sleep(REPORT_INTERVAL).await;
            }
            Response::Assignment(assignment) => {
                update_state(node, |state| apply_assignment(node, state, *assignment));
                node.assignment_signal.send_replace(());
                node.report_signal.notify_one();
            }
            response => return Err(build_response_error(&response)),
        }
    }
}

fn apply_assignment(node: &Node, state: &mut State, assignment: Assignment) {
    node.uploads.assign_round(&mut state.round, &assignment, &state.index);
    let live_names = state.round.as_ref().map(|live| live.fold.get_live_names()).unwrap_or_default();
    state.retention.apply_assignment(&assignment, live_names);
    state.index.delete_garbage(|name| state.retention.is_garbage(name));
    assignment.surplus_sums.iter().for_each(|key| state.index.delete_sum(key));
    state.quarantine.delete_unneeded_files(&state.retention, &assignment.replaced_sums);
    state.cursor = assignment.cursor;
    node.downloads.set_round_live(state.round.is_some());
    if node.step_order.borrow().as_deref() != assignment.step.as_ref() {
        node.step_order.send_replace(assignment.step.map(Arc::new));
    }
    state.surplus_replica_bytes = assignment.surplus_replica_bytes;
    state.priority_rounds = assignment.priority_rounds;
    if assignment.verification_id != 0 && state.index.cold.verification_id != Some(assignment.verification_id) {
        state.index.cold.verification_id = Some(assignment.verification_id);
        state.request_verification();
    }
    if *state.round_to_verify.borrow() != assignment.round_to_verify {
        state.index.cold.verified_round = None;
        state.round_to_verify.send_replace(assignment.round_to_verify);
    }
    node.copies.set_orders(assignment.copies, assignment.replicas);
    if let Some(revocations) = assignment.revocations {
        let mut current = node.revocations.write();
        if revocations != *current {
            node.downloads.replace_root_secret();
        }
        *current = revocations;
        state.round.iter_mut().for_each(|live| live.close_revoked_uploads(&current));
    }
}
