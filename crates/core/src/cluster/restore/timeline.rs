//! Tells the states that this log has passed through from those of a log that was lost.
//!
//! A leader that may have been restored from an old copy begins a timeline, under a random ID, before any other entry.
//! That fixes the end of the previous one. A position beyond that end, or on an unknown timeline, is from entries that
//! this log lacks, however long the log has become since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::setting_changes::SettingChanges;
use super::skipped_log::SkippedLog;
use crate::cluster::{Acceptance, ClusterState, Command, FeatureVersion, Recovery, Round};
use crate::error::{Error, ErrorCode, Result};
use crate::ids::{Incarnation, NodeName, RoundId, RoundSet, TimelineId, UnixMillis, Version};
use crate::model::Model;
use crate::protocol::archive::ArchiveChange;
use crate::protocol::metadata::{MetadataHead, Position, PositionReport, Terms};
use crate::protocol::opening::RoundOpening;
use crate::protocol::records::ActionRecord;
use crate::settings::NodeSpec;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TimelineCommand {
    Begin(TimelineId),
    /// `Begin` on a restored backup or a copy of the files, which may lack readers. It needs feature version 8.
    BeginOnCopy(TimelineId),
    /// `Begin` without the reports of some aggregators, which orders the logs like a `Recover`. It needs feature version 8.
    BeginAfterSkip {
        timeline: TimelineId,
        wall_time_ms: UnixMillis,
    },
    /// Refuses every other kind of command from now on, if `report` names entries that this log lacks.
    Suspend {
        node: NodeName,
        #[serde(rename = "witness")]
        report: Box<PositionReport>,
    },
    /// Found only in logs of version 0.2.0, whose rounds name no model.
    ImportRound(Arc<Round>),
    /// Adds a round that ended in the lost entries, and its model if the state lacks that.
    ImportRecord {
        round: Arc<Round>,
        definition: Option<Model>,
    },
    /// Keeps the deleted round of this manifest again. It needs feature version 6, like the `Recover` that follows.
    Undelete(Acceptance),
    ImportAction(Box<ActionRecord>),
    /// Gives an action of this log a higher version. See `ClusterState::plan_action_moves`.
    MoveAction(Box<ActionRecord>),
    /// Merges one lost log, and ends the suspension unless another follows.
    Recover(Box<Recovery>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timelines {
    pub current: TimelineId,
    pub ends: BTreeMap<TimelineId, TimelineEnd>,
    /// How many recoveries found that the timelines had diverged.
    pub fork_count: u64,
    /// Why the cluster is suspended.
    pub suspension: Option<Error>,
    head_changed_at: Version,
    pub(in crate::cluster) configuration_changed_at: Version,
    /// The last change before the last suspension.
    #[serde(default)]
    suspended_head: Option<Position>,
    /// The time of each recovery that may have missed actions.
    #[serde(default)]
    pub action_gaps_at_ms: BTreeSet<UnixMillis>,
    /// The version of the last `Begin`, which changes nothing that a recovery merges, and the last change before it.
    #[serde(default)]
    last_restart: Option<(Version, Position)>,
    /// When the current timeline began.
    #[serde(default)]
    pub(super) began_at_ms: UnixMillis,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(in crate::cluster) setting_changes: SettingChanges,
    #[serde(default, skip_serializing_if = "SkippedLog::is_empty")]
    pub(in crate::cluster) skipped_log: SkippedLog,
    /// The aggregators that a lost log removed, and that a merge has only drained.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(in crate::cluster) deferred_removals: BTreeSet<NodeName>,
    /// The removed aggregators that still count in `ClusterState::is_write_quorum`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(in crate::cluster) unconfirmed_removals: BTreeMap<NodeName, NodeSpec>,
    /// See `MetadataHead::opened_rounds`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) opened_rounds: Option<RoundSet>,
    /// By the version that began a timeline. See `Lineage`.
    #[serde(default)]
    pub(super) lineage_checksums: BTreeMap<Version, u64>,
    /// See `ClusterState::record_term`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(in crate::cluster) terms: BTreeMap<TimelineId, Terms>,
    /// The timeline that the last recovery with skipped aggregators began, from feature version 8 on. See `causality`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) last_skip: Option<TimelineId>,
    /// For each such timeline of this log and of those merged into it, the ones that its log knew when it began.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) earlier_skips: BTreeMap<TimelineId, BTreeSet<TimelineId>>,
    /// The keys of the settings for which a merge has chosen between two values, until they are set again.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(in crate::cluster) undecided_settings: BTreeSet<String>,
    /// The warnings of `merged_nodes`, until the node is added again, drained or removed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(in crate::cluster) node_conflicts: BTreeMap<NodeName, String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TimelineEnd {
    pub version: Version,
    pub last_ended_round: RoundId,
    /// A recovery gave up the live round, and with it all that an assignment has beyond a head.
    pub is_recovered: bool,
}

impl Timelines {
    pub fn is_known(&self, timeline: TimelineId) -> bool {
        self.current == timeline || self.ends.contains_key(&timeline)
    }

    /// `version` is the last one of the current timeline.
    pub fn has_reached(&self, position: Position, version: Version) -> bool {
        match self.ends.get(&position.timeline) {
            Some(end) => position.version <= end.version,
            None => position.timeline == self.current && position.version <= version,
        }
    }

    /// Returns whether this suspended log has changes that the log of `other` lacks.
    pub fn has_forked_from(&self, other: &Self) -> bool {
        self.suspended_head.map_or(!other.is_known(self.current), |head| !other.has_reached(head, head.version))
    }

    /// Returns whether the log of `other` has every change of this suspended one. A suspension by release 0.2.0 cannot tell.
    pub fn is_prefix_of(&self, other: &Self) -> bool {
        self.suspended_head.is_some() && !self.has_forked_from(other)
    }

    /// Returns the last entry of this suspended log that the log of `other` has too. `None` after a recovery, which mixes
    /// the timelines of several logs, and if they share only the first timeline, on which release 0.1.0 may have served.
    pub fn find_last_shared_version(&self, other: &Self) -> Option<Version> {
        let shared =
            self.ends.iter().filter(|&(&timeline, _)| timeline != TimelineId::default() && other.is_known(timeline));
        let versions = shared.map(|(timeline, end)| end.version.min(other.ends.get(timeline).unwrap_or(end).version));
        versions.max().filter(|_| self.ends.values().all(|end| !end.is_recovered))
    }

    /// Returns the head, or the change that precedes it if only restarts have followed.
    fn find_last_change(&self) -> Position {
        match self.last_restart {
            Some((version, last_change)) if version == self.head_changed_at => last_change,
            _ => Position { timeline: self.current, version: self.head_changed_at },
        }
    }

    /// Refuses `command` during a suspension, and otherwise notes what the aggregators must store because of it.
    pub fn admit_command(&mut self, version: Version, command: &Command) -> Result<()> {
        match command {
            Command::Timeline(_) => {}
            _ if let Some(suspension) = &self.suspension => return Err(suspension.clone()),
            Command::Register { .. }
            | Command::AnnounceRound { .. }
            | Command::Offer { .. }
            | Command::Decline { .. }
            | Command::MoveSlices(_)
            | Command::Resume(_)
            | Command::ExtendDeadline { .. }
            | Command::IssueCertificate { .. }
            | Command::ChangeArchive { change: ArchiveChange::Record(_), .. }
            | Command::RecordCertificate(_)
            | Command::RecordReader { .. }
            | Command::RecordObservations(_)
            | Command::EvictRounds { .. } => {}
            Command::OpenRound { .. }
            | Command::OpenPublish { .. }
            | Command::OpenScheduled { .. }
            | Command::ChangeRound { .. }
            | Command::DropSites { .. }
            | Command::Accept(_)
            | Command::Abort { .. }
            | Command::ExpireRounds(_) => self.mark_head_changed(version),
            _ => (self.head_changed_at, self.configuration_changed_at) = (version, version),
        }
        Ok(())
    }

    pub fn mark_head_changed(&mut self, version: Version) {
        self.head_changed_at = version;
    }
}

impl ClusterState {
    pub fn get_suspension(&self) -> Option<&Error> {
        self.timelines.suspension.as_ref()
    }

    /// Returns the last change that the aggregators must store.
    pub fn get_head_position(&self) -> Position {
        Position { timeline: self.timelines.current, version: self.timelines.head_changed_at }
    }

    pub fn build_metadata_head(&self, address: String) -> MetadataHead {
        let Timelines { current, ends, fork_count, configuration_changed_at, .. } = &self.timelines;
        MetadataHead {
            position: self.get_head_position(),
            feature_version: self.feature_version,
            timeline_count: ends.len() as u64,
            fork_count: *fork_count,
            configuration: Position { timeline: *current, version: *configuration_changed_at },
            last_round: self.last_round,
            has_last_round_ended: self.get_live_round().is_none(),
            rounds: self.collect_round_sets(),
            address,
            actions: self.actions.pages.clone(),
            retired_ca_count: self.access.trusted_cas.first_index,
            live_round: self.get_live_round().map(|round| RoundOpening::from_round(round).into()),
            opened_rounds: self.timelines.opened_rounds.clone(),
            terms: self.timelines.terms.get(current).cloned().unwrap_or_default(),
            surplus_records: Default::default(),
            scheduled_at_ms: self.scheduled_at_ms.map(|at_ms| at_ms.saturating_add_signed(-self.clock_offset_ms)),
            last_confirmed_round: RoundId::default(),
            cluster_time: None,
        }
    }

    /// Returns the entry with which a leader begins to serve. `is_copy` means that its files may not be the original ones.
    /// `skipped_at_ms` is the wall time, if some aggregators have not reported.
    pub fn build_beginning(
        &self,
        timeline: TimelineId,
        is_copy: bool,
        skipped_at_ms: Option<UnixMillis>,
    ) -> TimelineCommand {
        match self.has_feature_version(FeatureVersion::V8) {
            true if is_copy => TimelineCommand::BeginOnCopy(timeline),
            true if let Some(wall_time_ms) = skipped_at_ms => {
                TimelineCommand::BeginAfterSkip { timeline, wall_time_ms }
            }
            _ => TimelineCommand::Begin(timeline),
        }
    }

    pub fn get_undecided_settings(&self) -> &BTreeSet<String> {
        &self.timelines.undecided_settings
    }

    pub(crate) fn iterate_node_conflicts(&self) -> impl Iterator<Item = &String> {
        let conflicts = self.timelines.node_conflicts.iter();
        conflicts.filter(|(name, _)| self.nodes.contains_key(*name)).map(|(_, warning)| warning)
    }

    pub fn has_reached(&self, position: Position) -> bool {
        self.timelines.has_reached(position, self.version)
    }

    /// Returns the position of the last applied entry.
    pub(in crate::cluster) fn get_position(&self) -> Position {
        Position { timeline: self.timelines.current, version: self.version }
    }

    pub fn is_behind(&self, report: &PositionReport) -> bool {
        let is_recovered = self.timelines.ends.get(&report.assigned.timeline).is_some_and(|end| end.is_recovered);
        let lacks_head =
            |head: &MetadataHead| !self.has_reached(head.position) || self.find_conflicting_version(head).is_some();
        report.stored.as_ref().is_some_and(lacks_head) || !is_recovered && !self.has_reached(report.assigned)
    }

    /// `previous_version` is the state's version before this entry.
    pub(in crate::cluster) fn apply_timeline_command(
        &mut self,
        previous_version: Version,
        command: TimelineCommand,
    ) -> Result<()> {
        match (command, self.timelines.suspension.clone()) {
            (TimelineCommand::BeginOnCopy(timeline), _) => {
                self.apply_timeline_command(previous_version, TimelineCommand::Begin(timeline))?;
                self.mark_readers_incomplete();
            }
            (TimelineCommand::BeginAfterSkip { timeline, wall_time_ms }, _) => {
                self.apply_timeline_command(previous_version, TimelineCommand::Begin(timeline))?;
                self.record_skip(timeline, wall_time_ms);
            }
            (TimelineCommand::Begin(_), Some(suspension)) => return Err(suspension),
            (TimelineCommand::Begin(timeline), None) => {
                if self.has_feature_version(FeatureVersion::V4) {
                    self.timelines.last_restart = Some((self.version, self.timelines.find_last_change()));
                }
                self.end_timeline(previous_version);
                self.begin_timeline(timeline);
            }
            (TimelineCommand::Suspend { node, report }, None) => {
                // First, because the aggregator cannot have seen this entry, but may have seen another of its version.
                self.end_timeline(previous_version);
                if self.is_behind(&report) {
                    report.stored.iter().for_each(|head| self.exclude_conflicting_entries(head));
                    self.suspend_cluster(self.build_suspension_error(&node, &report));
                } else {
                    self.timelines.ends.remove(&self.timelines.current);
                }
            }
            (TimelineCommand::Suspend { report, .. }, Some(_)) => {
                report.stored.iter().for_each(|head| self.exclude_conflicting_entries(head));
            }
            (TimelineCommand::ImportRound(round), Some(_)) => self.import_unnamed_round(round)?,
            (TimelineCommand::ImportRecord { round, definition }, Some(_)) => self.import_round(round, definition)?,
            (TimelineCommand::Undelete(manifest), Some(_)) => self.undelete_round(manifest)?,
            (TimelineCommand::ImportAction(action), Some(_)) => self.import_action(*action),
            (TimelineCommand::MoveAction(action), Some(_)) => self.move_action(*action),
            (TimelineCommand::Recover(recovery), Some(suspension)) => {
                let has_further_log = recovery.further_commits.is_some();
                self.apply_recovery(*recovery);
                if has_further_log {
                    self.end_timeline(self.version);
                    self.suspend_cluster(suspension);
                }
            }
            (TimelineCommand::Recover(recovery), None) if recovery.ended_timeline == Some(self.timelines.current) => {
                self.end_timeline(previous_version);
                self.apply_recovery(*recovery);
            }
            (_, None) => return Err(Error::new(ErrorCode::Unavailable, "the cluster is no longer suspended")),
        }
        Ok(())
    }

    fn suspend_cluster(&mut self, cause: Error) {
        self.timelines.suspension = Some(cause);
        self.timelines.suspended_head = self.is_upgraded().then(|| self.timelines.find_last_change());
        self.timelines.mark_head_changed(self.version);
    }

    fn build_suspension_error(&self, node: &str, report: &PositionReport) -> Error {
        let seen_round = report.stored.as_ref().map_or(self.last_round, |head| head.last_round);
        let message = format!(
            "the cluster is suspended, because the coordinators (last round {}) were restored from a copy that lacks \
             what {node} has seen (last round {seen_round}); run `shardfold recover`, or, only if they have \
             served nothing since the restore, start them on their latest disks",
            self.last_round
        );
        Error::new(ErrorCode::Unavailable, message)
    }

    fn end_timeline(&mut self, version: Version) {
        let last_ended_round = RoundId(self.last_round.0 - u64::from(self.get_live_round().is_some()));
        self.timelines
            .ends
            .insert(self.timelines.current, TimelineEnd { version, last_ended_round, is_recovered: false });
    }

    /// No aggregator gets an assignment until it has reported its position and registered on the new timeline.
    pub(super) fn begin_timeline(&mut self, timeline: TimelineId) {
        self.timelines.current = timeline;
        if self.has_feature_version(FeatureVersion::V4) {
            self.timelines.began_at_ms = self.applied_at_ms;
            self.extend_lineage(timeline);
        }
        (self.timelines.head_changed_at, self.timelines.configuration_changed_at) = (self.version, self.version);
        for registration in self.nodes.values_mut().filter_map(|node| node.registration.as_mut()) {
            registration.incarnation = Incarnation::default();
        }
        self.nodes_changed_at = self.version;
    }
}
