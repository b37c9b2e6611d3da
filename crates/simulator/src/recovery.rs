//! What a restarted leader and `shardfold recover --skip-silent --discard-unrecoverable` log.

use std::rc::Rc;
use std::sync::Arc;

use shardfold_core::cluster::{ClusterState, Command, FeatureVersion, PositionReports, Recovery, TimelineCommand};
use shardfold_core::error::Result;
use shardfold_core::ids::{NodeName, RoundId, TimelineId, Version};
use shardfold_core::protocol::metadata::{Position, PositionReport};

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
        }
    }
}

pub(crate) struct RecoveryOutcome {
    pub source: Option<Rc<ClusterState>>,
    pub discarded_rounds: Vec<RoundId>,
}

/// Begins `timeline`. Returns `None` if no aggregator has seen a later state.
pub(crate) fn recover_state(
    state: &mut ClusterState,
    mirrors: &[Mirror],
    timeline: TimelineId,
    now_ms: u64,
) -> Option<RecoveryOutcome> {
    let apply_command = |state: &mut ClusterState, command| -> Result<()> {
        state.apply(Version(state.get_version().0 + 1), now_ms, Command::Timeline(command)).map(drop)
    };
    let mut reports = PositionReports::default();
    for mirror in mirrors {
        let (node, report) = (mirror.node.clone(), Box::new(mirror.build_position_report()));
        reports.record_report(&node, &report);
        if state.is_behind(&report) {
            apply_command(state, TimelineCommand::Suspend { node, report }).expect("a suspension applies");
        }
    }
    if state.get_suspension().is_none() {
        apply_command(state, TimelineCommand::Begin(timeline)).expect("the timeline begins");
        return None;
    }
    let mut outcome = RecoveryOutcome { source: None, discarded_rounds: Vec::new() };
    let source = reports.list_later_heads(state).into_iter().next().map(|(node, head)| {
        let stored = mirrors.iter().find(|mirror| mirror.node == node).and_then(|mirror| mirror.stored.clone());
        let stored = outcome.source.insert(stored.expect("the aggregator has a head"));
        let configuration = stored.build_configuration();
        for id in state.list_lost_rounds(&head, &configuration).into_iter().map(RoundId) {
            let round = Arc::unwrap_or_clone(stored.load_round(id).expect("the round is stored"));
            let imported = state
                .build_import(&head, &configuration, round)
                .and_then(|command| command.map_or(Ok(()), |command| apply_command(state, command)));
            outcome.discarded_rounds.extend(imported.is_err().then_some(id));
        }
        for action in head.actions.indexes.iter().flat_map(|index| stored.load_action_page(index)) {
            if state.is_action_lost(&action) {
                apply_command(state, TimelineCommand::ImportAction(Box::new(action))).expect("the action applies");
            }
        }
        (head, configuration)
    });
    let later_configuration = source.as_ref().map(|(_, configuration)| configuration);
    let has_silent_aggregator = !reports.list_silent_aggregators(state, later_configuration).is_empty();
    let recovery = Recovery {
        timeline,
        source,
        has_silent_aggregator,
        feature_version: FeatureVersion::BASELINE,
        has_action_gap: has_silent_aggregator,
        discarded_rounds: outcome.discarded_rounds.clone(),
    };
    apply_command(state, TimelineCommand::Recover(Box::new(recovery))).expect("the recovery applies");
    Some(outcome)
}
