//! `shardfold recover`: reads what the restored coordinators lack from the aggregators, and logs it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use futures::future::join_all;
use serde::de::DeserializeOwned;
use shardfold_core::cluster::{Command, Configuration, PositionReports, TimelineCommand, collect_spared_rounds};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, RoundId, RoundSet, TimelineId, Version};
use shardfold_core::protocol::metadata::{MetadataHead, MetadataPart, Position, RecoveryOptions};
use shardfold_core::protocol::records::ActionRecord;

use super::aggregator_calls::{is_reachable, read_part};
use super::history_reader::HistoryReader;
use super::restore_check::{format_silent_names, has_begun_timeline, propose_command, propose_command_as};
use crate::clock::get_wall_time;
use crate::consensus::{Continuity, RaftNode};

const DISCARDED_CHANGES_MESSAGE: &str = "the restored copy has unconfirmed changes that an earlier restore has discarded; \
     restore the copy that was used then, an older one, or one made since, and repeat the command. With \
     --discard-unrecoverable those changes take effect, which can commit an aborted round, delete rounds and revoke operators";

/// What the leader has learned since its election.
pub struct Findings {
    pub reports: PositionReports,
    pub continuity: Continuity,
    /// The timeline at its election.
    pub timeline: TimelineId,
    /// A connected node that cannot apply the entries of a recovery.
    pub outdated_node: Option<NodeName>,
}

/// The aggregators that have seen the entries of one lost log.
struct Sources<'a> {
    raft_node: &'a RaftNode,
    heads: VecDeque<&'a (NodeName, MetadataHead)>,
}

impl Sources<'_> {
    /// Tries each aggregator whose head `is_suitable`, from the one that answered last.
    ///
    /// The inner error means that all of them have answered without the part. Only then may it be given up.
    async fn read_part<T: DeserializeOwned>(
        &mut self,
        part: MetadataPart,
        is_suitable: impl Fn(&MetadataHead) -> bool,
    ) -> Result<Result<T>> {
        let (mut cause, mut failure) = (String::new(), None);
        for _ in 0..self.heads.len() {
            let (node, head) = self.heads[0];
            if is_suitable(head) {
                match read_part(self.raft_node, node, &head.address, part).await {
                    Ok(value) => return Ok(Ok(value)),
                    Err(error) if error.code == ErrorCode::NotFound => cause = format!("{node}: {error}"),
                    Err(error) => failure = Some(format!("cannot read the records of {node} ({error})")),
                }
            }
            self.heads.rotate_left(1);
        }
        if let Some(failure) = failure {
            let message = format!("{failure}; repeat the command once it runs, or stop it and pass --skip-silent");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        Ok(Err(Error::new(ErrorCode::Conflict, format!("no aggregator has a readable record of it ({cause})"))))
    }
}

pub async fn recover_state(
    raft_node: Arc<RaftNode>,
    Findings { mut reports, continuity, timeline, outdated_node }: Findings,
    caller: Identity,
    options: RecoveryOptions,
) -> Result<()> {
    let machine = &raft_node.storage.machine;
    let heads = list_reachable_heads(&raft_node, &mut reports).await;
    heads.iter().try_for_each(|(_, head)| head.feature_version.check_stored_data())?;
    let lost_logs = read_lost_logs(&raft_node, &heads).await?;
    lost_logs.iter().try_for_each(|(_, configuration)| configuration.get_revocations().check_identity(&caller))?;
    let own_role = machine.read_state().build_configuration().find_role(&caller);
    let roles = lost_logs.iter().filter_map(|(_, configuration)| configuration.find_role(&caller)).chain(own_role);
    if let Some(role) = roles.max().filter(|role| !role.is_admin()) {
        return Err(Error::new(ErrorCode::Unauthorized, format!("{caller} has the role {role}, and this needs admin")));
    }
    let skipped: BTreeSet<_> = {
        let state = machine.read_state();
        // A concurrent request has ended the check. The aggregators have moved on since `reports`.
        if has_begun_timeline(&state, timeline) {
            return Ok(());
        }
        if reports.has_discarded_changes(&state, &lost_logs) && !options.discard_unrecoverable {
            return Err(Error::new(ErrorCode::Conflict, DISCARDED_CHANGES_MESSAGE));
        }
        if continuity == Continuity::Unknown && !options.discard_unrecoverable {
            reports.check_removed_members(&state, &lost_logs)?;
        }
        let silent = reports.list_silent_aggregators(&state, &lost_logs);
        if !silent.is_empty() && !options.skip_silent {
            let message = format!(
                "these aggregators have not reported, and may have seen later rounds: {}; start them, or pass \
                 --skip-silent if they are lost",
                format_silent_names(&silent, &reports)
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        if !options.skip_silent {
            state.check_node_names(&lost_logs)?;
        }
        silent.into_iter().map(|spec| spec.name.clone()).collect()
    };
    let is_restart =
        continuity != Continuity::Unknown && (options.trust_disks || reports.has_quorum(&machine.read_state()));
    if machine.read_state().get_suspension().is_none() && (skipped.is_empty() || is_restart) {
        let (is_copy, skipped_at_ms) = (continuity == Continuity::Unknown, (!skipped.is_empty()).then(get_wall_time));
        let command = machine.read_state().build_beginning(TimelineId(rand::random()), is_copy, skipped_at_ms);
        return propose_command_as(&raft_node, (!skipped.is_empty()).then_some(caller), Command::Timeline(command))
            .await;
    }
    if let Some(node) = outdated_node {
        let message = format!("{node} runs an earlier release than the leader; upgrade it, and repeat the command");
        return Err(Error::new(ErrorCode::UpgradeRequired, message));
    }

    for index in 0..lost_logs.len().max(1) {
        let timeline = TimelineId(rand::random());
        let mut recovery =
            machine.read_state().build_recovery(timeline, &lost_logs[index..], &skipped, get_wall_time());
        recovery.assigned_timelines.clone_from(&reports.assigned_timelines);
        if let Some((latest, configuration)) = lost_logs.get(index) {
            let heads = heads.iter().filter(|(_, head)| is_same_log(head, latest, configuration));
            let mut sources = Sources { raft_node: &raft_node, heads: heads.collect() };
            let spared = collect_spared_rounds(&lost_logs[index..]);
            recovery.discarded_rounds = import_rounds(&mut sources, latest, configuration, spared, options).await?;
            // An export may have reached any version of a further log, which lacks these actions.
            let further = lost_logs[index + 1..].iter().map(|(head, _)| head.get_export_limit());
            let min_version = further.max().map_or(Version::default(), |version| Version(version.0 + 1));
            let last_entry = configuration.find_last_entry(latest);
            recovery.has_action_gap |=
                !import_actions(&mut sources, latest, last_entry, min_version, skipped.is_empty()).await?;
        }
        if let Some((latest, configuration)) = &mut recovery.source {
            merge_diverged_actions(&raft_node, latest, configuration).await?;
        }
        let command = Command::Timeline(TimelineCommand::Recover(Box::new(recovery)));
        propose_command_as(&raft_node, Some(caller.clone()), command).await?;
    }
    tracing::info!(?options, "recovered");
    Ok(())
}

/// Returns the later heads. An aggregator that has stopped since it reported one is silent again.
async fn list_reachable_heads(raft_node: &RaftNode, reports: &mut PositionReports) -> Vec<(NodeName, MetadataHead)> {
    let heads = reports.list_later_heads(&raft_node.storage.machine.read_state());
    let probes: Vec<_> = heads.iter().map(|(node, head)| is_reachable(raft_node, node, &head.address)).collect();
    for (has_answered, (node, _)) in join_all(probes).await.into_iter().zip(&heads) {
        if !has_answered {
            reports.remove_report(node);
        }
    }
    reports.list_later_heads(&raft_node.storage.machine.read_state())
}

/// Aggregators of another lost log have other records under the same numbers.
fn is_same_log(head: &MetadataHead, latest: &MetadataHead, configuration: &Configuration) -> bool {
    head.fork_count == latest.fork_count && configuration.has_reached(head.position)
}

/// Returns the last head and the configuration of each log among `heads`. Each earlier restore may have left one.
async fn read_lost_logs(
    raft_node: &RaftNode,
    heads: &[(NodeName, MetadataHead)],
) -> Result<Vec<(MetadataHead, Configuration)>> {
    let mut logs: Vec<(MetadataHead, Configuration)> = Vec::new();
    for (_, latest) in heads {
        if logs.iter().any(|(_, configuration)| configuration.has_reached(latest.position)) {
            continue;
        }
        let mut sources = Sources { raft_node, heads: heads.iter().collect() };
        let read = sources.read_part(MetadataPart::Configuration, |head| head.configuration == latest.configuration);
        let configuration = read
            .await?
            .map_err(|error| Error::new(error.code, format!("cannot recover the list of sites and nodes: {error}")))?;
        let mut merged = latest.clone();
        for (_, head) in heads.iter().filter(|(_, head)| is_same_log(head, latest, &configuration)) {
            merged.surplus_records.iter_mut().zip(&head.surplus_records).for_each(|(all, numbers)| *all |= numbers);
        }
        logs.push((merged, configuration));
    }
    Ok(logs)
}

/// Returns the committed rounds that it could not import. A further log has the results of `spared_rounds`.
async fn import_rounds(
    sources: &mut Sources<'_>,
    latest: &MetadataHead,
    configuration: &Configuration,
    spared_rounds: RoundSet,
    options: RecoveryOptions,
) -> Result<Vec<RoundId>> {
    let (raft_node, mut failures) = (sources.raft_node, Vec::new());
    let lost_rounds = raft_node.storage.machine.read_state().list_lost_rounds(latest, configuration) - spared_rounds;
    for id in lost_rounds.into_iter().map(RoundId) {
        let round = sources.read_part(MetadataPart::Round(id), |_| true).await?;
        let import = async {
            let command = raft_node.storage.machine.read_state().build_import(latest, configuration, round?)?;
            let Some(command) = command else { return Ok(()) };
            propose_command(raft_node, command).await.inspect(|()| tracing::info!(round = %id, "recovered a round"))
        };
        match import.await {
            Ok(()) => {}
            Err(error) if error.code != ErrorCode::Conflict => return Err(error),
            Err(error) => {
                tracing::warn!(round = %id, "cannot recover a round: {error}");
                failures.push((id, error));
            }
        }
    }
    let kept: Vec<_> = failures.iter().filter(|(id, _)| latest.rounds.kept.contains(id.0)).collect();
    if let Some((id, error)) = kept.first().filter(|_| !options.discard_unrecoverable) {
        let numbers: Vec<_> = kept.iter().map(|(id, _)| id.to_string()).collect();
        let message = format!(
            "cannot recover round {id}: {error}; pass --discard-unrecoverable to delete the results of these rounds: {}",
            numbers.join(", ")
        );
        return Err(Error::new(error.code, message));
    }
    Ok(failures.into_iter().map(|(id, _)| id).filter(|id| latest.rounds.committed.contains(id.0)).collect())
}

/// Returns whether the readable pages reach back to an action that the state had, or to the cluster's creation, and
/// forward to `last_entry`. Later actions have no effect on the recovered state, nor have those on rounds after `latest`.
/// Unless `is_last_head`, a skipped aggregator may bring the effect of the latter, and they cannot be imported later.
async fn import_actions(
    sources: &mut Sources<'_>,
    latest: &MetadataHead,
    last_entry: Position,
    min_version: Version,
    is_last_head: bool,
) -> Result<bool> {
    let (raft_node, mut is_complete) = (sources.raft_node, latest.actions.is_complete);
    let mut has_last_entry = last_entry == latest.position;
    let [_, mut surplus_pages] = latest.surplus_records.clone();
    // A page is stored before its head.
    surplus_pages.remove_range(latest.actions.indexes.max().unwrap_or(0)..);
    let last_version = raft_node.storage.machine.read_state().get_last_action_version();
    for index in &latest.actions.indexes | surplus_pages {
        let page: Result<Vec<ActionRecord>> = sources
            .read_part(MetadataPart::Actions(index), |head| {
                head.actions.last_version == latest.actions.last_version || head.actions.indexes.max() > Some(index)
            })
            .await?;
        is_complete &= page.is_ok();
        for action in page.unwrap_or_default() {
            let version = action.entry.filter(|entry| entry.timeline == last_entry.timeline).map(|entry| entry.version);
            has_last_entry |= version >= Some(last_entry.version);
            if version > Some(last_entry.version)
                || is_last_head && action.is_round_change_after(latest.position, last_entry)
            {
                continue;
            }
            let command = {
                let state = raft_node.storage.machine.read_state();
                // The lost log may have moved a known action behind unreadable ones.
                is_complete |=
                    action.version <= last_version && action.entry.is_some_and(|entry| state.has_reached(entry));
                state.build_action_import(action, min_version)
            };
            if let Some(command) = command {
                propose_command(raft_node, command).await?;
            }
        }
        // No index says which pages followed one this old.
        is_complete &= latest.actions.indexes.contains(index);
    }
    Ok(is_complete && has_last_entry)
}

/// Follows `import_actions`. Adds to `configuration` the changes that only the lost log's actions record.
async fn merge_diverged_actions(
    raft_node: &RaftNode,
    latest: &MetadataHead,
    configuration: &mut Configuration,
) -> Result<()> {
    let (machine, other) = (&raft_node.storage.machine, configuration.clone());
    let diverged =
        HistoryReader::default().read_records(machine, move |state| state.list_diverged_actions(&other)).await;
    machine.read_state().infer_setting_changes(latest, configuration, &diverged);
    let moves = machine.read_state().plan_action_moves(&diverged, latest);
    for command in moves {
        propose_command(raft_node, command).await?;
    }
    Ok(())
}
