//! `shardfold recover`: reads what the restored coordinators lack from the aggregators, and logs it.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use shardfold_core::cluster::{Command, Configuration, FeatureVersion, PositionReports, Recovery, TimelineCommand};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, RoundId, TimelineId};
use shardfold_core::protocol::metadata::{MetadataHead, MetadataPart, RecoveryOptions};
use shardfold_core::protocol::records::ActionRecord;

use super::aggregator_calls::read_part;
use super::restore_check::{format_names, propose_command, propose_command_as};
use crate::consensus::RaftNode;

/// The aggregators that have seen the lost entries.
struct Sources<'a> {
    raft_node: &'a RaftNode,
    heads: VecDeque<(NodeName, MetadataHead)>,
}

impl Sources<'_> {
    /// Tries each aggregator whose head `is_suitable`, from the one that answered last.
    async fn read_part<T: DeserializeOwned>(
        &mut self,
        part: MetadataPart,
        is_suitable: impl Fn(&MetadataHead) -> bool,
    ) -> Result<T> {
        let mut cause = String::new();
        for _ in 0..self.heads.len() {
            let (node, head) = &self.heads[0];
            if is_suitable(head) {
                match read_part(self.raft_node, node, &head.address, part).await {
                    Ok(value) => return Ok(value),
                    Err(error) => cause = format!("{node}: {error:#}"),
                }
            }
            self.heads.rotate_left(1);
        }
        Err(Error::new(ErrorCode::Conflict, format!("no aggregator has a readable record of it ({cause})")))
    }
}

pub async fn recover_state(
    raft_node: Arc<RaftNode>,
    reports: PositionReports,
    caller: Identity,
    options: RecoveryOptions,
) -> Result<()> {
    let machine = &raft_node.storage.machine;
    let mut sources = Sources { raft_node: &raft_node, heads: reports.list_later_heads(&machine.read_state()).into() };
    let mut source = None;
    if let Some((_, latest)) = sources.heads.front().cloned() {
        let read = sources.read_part(MetadataPart::Configuration, |head| head.configuration == latest.configuration);
        let configuration: Configuration = read
            .await
            .map_err(|error| Error::new(error.code, format!("cannot recover the list of sites and nodes: {error}")))?;
        configuration.get_revocations().check_identity(&caller)?;
        source = Some((latest, configuration));
    }
    let later_configuration = source.as_ref().map(|(_, configuration)| configuration);
    let silent_names = format_names(&reports.list_silent_aggregators(&machine.read_state(), later_configuration));
    if !silent_names.is_empty() && !options.skip_silent {
        let message = format!(
            "these aggregators have not reported, and may have seen later rounds: {silent_names}; start them, or pass \
             --skip-silent if they are lost"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }

    let (timeline, has_silent_aggregator) = (TimelineId(rand::random()), !silent_names.is_empty());
    if machine.read_state().get_suspension().is_none() {
        return propose_command(&raft_node, TimelineCommand::Begin(timeline)).await;
    }
    let (mut discarded_rounds, mut has_action_gap) = (Vec::new(), has_silent_aggregator);
    if let Some((latest, configuration)) = &source {
        // Aggregators of another lost log have other records under the same numbers.
        sources
            .heads
            .retain(|(_, head)| head.fork_count == latest.fork_count && configuration.has_reached(head.position));
        discarded_rounds = import_rounds(&mut sources, latest, configuration, options).await?;
        has_action_gap |= !import_actions(&mut sources, latest).await?;
    }
    let feature_version = FeatureVersion::BASELINE;
    let recovery =
        Recovery { timeline, source, has_silent_aggregator, feature_version, has_action_gap, discarded_rounds };
    let command = Command::Timeline(TimelineCommand::Recover(Box::new(recovery)));
    propose_command_as(&raft_node, Some(caller), command).await.inspect(|()| tracing::info!(?options, "recovered"))
}

/// Returns the committed rounds that it could not import.
async fn import_rounds(
    sources: &mut Sources<'_>,
    latest: &MetadataHead,
    configuration: &Configuration,
    options: RecoveryOptions,
) -> Result<Vec<RoundId>> {
    let (raft_node, mut discarded_rounds) = (sources.raft_node, Vec::new());
    let lost_rounds = raft_node.storage.machine.read_state().list_lost_rounds(latest, configuration);
    for id in lost_rounds.into_iter().map(RoundId) {
        let import = async {
            let round = sources.read_part(MetadataPart::Round(id), |_| true).await?;
            let command = raft_node.storage.machine.read_state().build_import(latest, configuration, round)?;
            let Some(command) = command else { return Ok(()) };
            propose_command(raft_node, command).await.inspect(|()| tracing::info!(round = %id, "recovered a round"))
        };
        match import.await {
            Ok(()) => {}
            Err(error) if error.code != ErrorCode::Conflict => return Err(error),
            Err(error) if latest.rounds.kept.contains(id.0) && !options.discard_unrecoverable => {
                let message =
                    format!("cannot recover round {id}: {error}; pass --discard-unrecoverable to delete its result");
                return Err(Error::new(error.code, message));
            }
            Err(error) => {
                tracing::warn!(round = %id, "discarding a round: {error}");
                discarded_rounds.extend(latest.rounds.committed.contains(id.0).then_some(id));
            }
        }
    }
    Ok(discarded_rounds)
}

/// Returns whether the readable pages reach back to an action that the state had, or to the cluster's creation.
async fn import_actions(sources: &mut Sources<'_>, latest: &MetadataHead) -> Result<bool> {
    let (raft_node, mut is_complete) = (sources.raft_node, latest.actions.is_complete);
    for index in &latest.actions.indexes {
        let page: Result<Vec<ActionRecord>> = sources
            .read_part(MetadataPart::Actions(index), |head| {
                head.actions.last_version == latest.actions.last_version || head.actions.indexes.max() > Some(index)
            })
            .await;
        is_complete &= page.is_ok();
        for action in page.unwrap_or_default() {
            is_complete |= action.entry.is_some_and(|entry| raft_node.storage.machine.read_state().has_reached(entry));
            if raft_node.storage.machine.read_state().is_action_lost(&action) {
                propose_command(raft_node, TimelineCommand::ImportAction(Box::new(action))).await?;
            }
        }
    }
    Ok(is_complete)
}
