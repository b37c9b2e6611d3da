//! What a restarted leader and `shardfold recover --skip-silent --discard-unrecoverable` log.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use shardfold_core::cluster::{ClusterState, Command, Configuration, PositionReports, TimelineCommand};
use shardfold_core::error::{Error, Result};
use shardfold_core::ids::{NodeName, RoundId, TimelineId, Version};
use shardfold_core::protocol::metadata::{MetadataHead, Position, PositionReport};

/// What one running aggregator has seen.
pub(crate) struct Mirror {
    pub node: NodeName,
    pub stored: Option<Rc<ClusterState>>,
    pub assigned: Position,
}

impl Mirror {
    pub fn build_position_report(&self) -> PositionReport {
        PositionReport {
            stored: self.stored.as_ref().map(|state| state.build_metadata_head(self.node.clone())),
            assigned: self.assigned,
            lacks_records: false,
            lacks_old_records: false,
        }
    }
}

pub(crate) struct RecoveryOutcome {
    /// The last state of each lost log.
    pub sources: Vec<Rc<ClusterState>>,
    pub discarded_rounds: BTreeMap<RoundId, Error>,
}

fn apply_command(state: &mut ClusterState, now_ms: u64, command: TimelineCommand) -> Result<()> {
    state.apply(Version(state.get_version().0 + 1), now_ms, Command::Timeline(command)).map(drop)
}

/// Begins a timeline whose ID follows from `timeline`. Returns `None` if no aggregator can have seen a later state.
///
/// `is_copy` says whether the coordinators know that they were restored. After a block-level snapshot they do not.
pub(crate) fn recover_state(
    state: &mut ClusterState,
    mirrors: &[Mirror],
    is_copy: bool,
    timeline: TimelineId,
    now_ms: u64,
) -> Option<RecoveryOutcome> {
    let mut reports = PositionReports::default();
    for mirror in mirrors {
        let (node, report) = (mirror.node.clone(), Box::new(mirror.build_position_report()));
        reports.record_report(state, &node, &report);
        if state.is_behind(&report) {
            apply_command(state, now_ms, TimelineCommand::Suspend { node, report }).expect("a suspension applies");
        }
    }
    let mut outcome = RecoveryOutcome { sources: Vec::new(), discarded_rounds: BTreeMap::new() };
    let mut lost_logs: Vec<(MetadataHead, Configuration)> = Vec::new();
    for (node, head) in reports.list_later_heads(state) {
        if !lost_logs.iter().any(|(_, configuration)| configuration.has_reached(head.position)) {
            let stored = mirrors.iter().find(|mirror| mirror.node == node).and_then(|mirror| mirror.stored.clone());
            let stored = stored.expect("the aggregator has a head");
            lost_logs.push((head, stored.build_configuration()));
            outcome.sources.push(stored);
        }
    }
    let skipped: BTreeSet<_> =
        reports.list_silent_aggregators(state, &lost_logs).into_iter().map(|spec| spec.name.clone()).collect();
    if state.get_suspension().is_none() && (skipped.is_empty() || !is_copy) {
        let command = state.build_beginning(timeline, is_copy, (!skipped.is_empty()).then_some(now_ms));
        apply_command(state, now_ms, command).expect("the timeline begins");
        return None;
    }
    for index in 0..lost_logs.len().max(1) {
        let timeline = TimelineId(timeline.0.wrapping_add(index as u64));
        let mut recovery = state.build_recovery(timeline, &lost_logs[index..], &skipped, now_ms);
        recovery.assigned_timelines.clone_from(&reports.assigned_timelines);
        if let Some((head, configuration)) = lost_logs.get(index) {
            let discarded = import_records(state, &outcome.sources[index], head, configuration, now_ms);
            recovery.discarded_rounds = discarded.keys().copied().collect();
            outcome.discarded_rounds.extend(discarded);
        }
        if let Some((head, configuration)) = &mut recovery.source {
            let diverged = state.list_diverged_actions(configuration);
            state.infer_setting_changes(head, configuration, &diverged);
            for command in state.plan_action_moves(&diverged, head) {
                apply_command(state, now_ms, command).expect("the move applies");
            }
        }
        apply_command(state, now_ms, TimelineCommand::Recover(Box::new(recovery))).expect("the recovery applies");
    }
    Some(outcome)
}

/// Returns the rounds that it could not import.
fn import_records(
    state: &mut ClusterState,
    stored: &ClusterState,
    head: &MetadataHead,
    configuration: &Configuration,
    now_ms: u64,
) -> BTreeMap<RoundId, Error> {
    let mut discarded_rounds = BTreeMap::new();
    for id in state.list_lost_rounds(head, configuration).into_iter().map(RoundId) {
        let round = Arc::unwrap_or_clone(stored.load_round(id).expect("the round is stored"));
        let imported = state
            .build_import(head, configuration, round)
            .and_then(|command| command.map_or(Ok(()), |command| apply_command(state, now_ms, command)));
        discarded_rounds.extend(imported.err().map(|error| (id, error)));
    }
    for action in head.actions.indexes.iter().flat_map(|index| stored.load_action_page(index)) {
        if let Some(command) = state.build_action_import(action, Version::default()) {
            apply_command(state, now_ms, command).expect("the action applies");
        }
    }
    discarded_rounds
}
