//! Which log entries get a permanent record, what it says, and how a recovery adds the records of lost entries.
//!
//! Invariant: the actions' versions rise in the order of the entries that append them. A restored log uses its indexes
//! again, so the two numbers can differ.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{ClusterState, Command, Configuration, FeatureVersion, TimelineCommand};
use crate::identity::Identity;
use crate::ids::{RoundId, TimelineId, UnixMillis, Version};
use crate::layout::{LaneType, TensorSpec};
use crate::protocol::archive::ArchiveChange;
use crate::protocol::control::MAX_PAGE_LENGTH;
use crate::protocol::metadata::{ActionPages, MIRRORED_RECORD_COUNT, MetadataHead, PAGE_VERSION_COUNT, Position};
use crate::protocol::records::{ActionRecord, RecordGaps};

/// Parameters that are secret, internal, or as large as a model's list of tensors or a recovered state.
const OMITTED_KEYS: [&str; 7] =
    ["assigned_timelines", "slice_digests", "secret_hash", "checked_at", "layout", "segments", "source"];

const MAX_COPIED_NAME_COUNT: usize = 1024;

fn remove_omitted_keys(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(remove_omitted_keys),
        Value::Object(fields) => {
            fields.retain(|key, _| !OMITTED_KEYS.contains(&key.as_str()));
            fields.values_mut().for_each(remove_omitted_keys);
        }
        _ => {}
    }
}

impl Command {
    /// Returns the record of this entry, without its outcome. What sites and nodes do in a round is in the round's.
    pub fn build_action(&self, version: Version, time_ms: UnixMillis, caller: Identity) -> Option<ActionRecord> {
        let is_recorded = match self {
            Self::Enroll { .. } | Self::ExpireRounds(_) | Self::RaiseFeatureVersion(_) => true,
            Self::ChangeArchive { change: ArchiveChange::Record(_), .. } => false,
            Self::Offer { .. } | Self::RecordCertificate(_) | Self::RecordReader { .. } => false,
            _ => !caller.is_node() && !matches!(caller, Identity::Site { .. }),
        };
        if !is_recorded {
            return None;
        }
        let encoded = match self {
            &Self::Timeline(TimelineCommand::BeginAfterSkip { timeline, .. }) => {
                serde_json::to_value(TimelineCommand::Begin(timeline))
            }
            Self::Timeline(command) => serde_json::to_value(command),
            Self::ChangeAccess { change, .. } => serde_json::to_value(change),
            _ => serde_json::to_value(self),
        };
        let (name, mut parameters) = match encoded.ok()? {
            Value::Object(variant) => variant.into_iter().next()?,
            name => (name.as_str()?.to_owned(), Value::Null),
        };
        remove_omitted_keys(&mut parameters);
        let action = heck::AsSnakeCase(name).to_string();
        Some(ActionRecord {
            version,
            entry: None,
            time_ms,
            caller: caller.to_string(),
            action,
            parameters,
            error: None,
        })
    }
}

impl ClusterState {
    /// Like `Command::build_action`, with the parameters that this state's feature version adds.
    pub fn build_action(
        &self,
        command: &Command,
        version: Version,
        time_ms: UnixMillis,
        caller: Identity,
    ) -> Option<ActionRecord> {
        let mut action = command.build_action(version, time_ms, caller)?;
        if let Command::ChangeModel { model, .. } = command
            && self.has_feature_version(FeatureVersion::V8)
        {
            // Counters and masks are always copied.
            let is_chosen = |tensor: &&TensorSpec| {
                tensor.lane_type == LaneType::Byte && !matches!(tensor.dtype.as_str(), "I64" | "BOOL")
            };
            let names = model.layout.tensors.iter().filter(is_chosen).map(|tensor| tensor.name.as_str());
            action.parameters["copied_tensor_count"] = names.clone().count().into();
            action.parameters["copied_tensors"] = names.take(MAX_COPIED_NAME_COUNT).collect();
        }
        Some(action)
    }
}

/// The actions whose effect a recovery takes from a `MetadataHead`, and not from a `Configuration`.
const ROUND_ACTIONS: [&str; 7] = [
    "open_round",
    "open_publish",
    "open_rollback",
    "open_state_import",
    "change_model",
    "change_round",
    "expire_rounds",
];

impl ActionRecord {
    /// Returns whether this changed a round after `head`. `last_entry` is the result of `Configuration::find_last_entry`.
    pub fn is_round_change_after(&self, head: Position, last_entry: Position) -> bool {
        let is_later = |entry: Position| match entry.timeline == head.timeline {
            true => entry.version > head.version,
            false => entry.timeline == last_entry.timeline,
        };
        self.error.is_none() && ROUND_ACTIONS.contains(&self.action.as_str()) && self.entry.is_some_and(is_later)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ActionIndex {
    pub pages: ActionPages,
    /// The last entry of each lost timeline whose action was imported.
    imported: BTreeMap<TimelineId, Version>,
    /// The current version of each moved action, by its entry. The history also has it under its earlier versions.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    moved: BTreeMap<TimelineId, BTreeMap<Version, Version>>,
}

impl ActionIndex {
    fn is_superseded(&self, action: &ActionRecord) -> bool {
        let current = action.entry.and_then(|entry| self.moved.get(&entry.timeline)?.get(&entry.version));
        current.is_some_and(|&version| version > action.version)
    }
}

impl MetadataHead {
    /// Returns the highest cursor that an export of this head's log can have.
    pub fn get_export_limit(&self) -> Version {
        self.actions.last_version.max(self.position.version)
    }
}

impl ClusterState {
    /// Appends the action of the entry that was just applied.
    pub fn record_action(&mut self, action: ActionRecord) {
        if !self.is_upgraded() && self.actions.imported.is_empty() {
            return self.history.append_action(self.version, action);
        }
        self.append_action(ActionRecord { entry: Some(self.get_position()), ..action });
    }

    fn append_action(&mut self, action: ActionRecord) {
        let ActionPages { indexes, is_complete, last_version } = &mut self.actions.pages;
        *last_version = action.version.max(Version(last_version.0 + 1));
        indexes.insert(last_version.0 / PAGE_VERSION_COUNT);
        if let Some(oldest) = indexes.min().filter(|_| indexes.len() > MIRRORED_RECORD_COUNT) {
            indexes.remove(oldest);
            *is_complete = false;
        }
        self.history.append_action(self.version, ActionRecord { version: *last_version, ..action });
        self.timelines.mark_head_changed(self.version);
    }

    /// Returns whether `action` is of an entry that this log lacks, and is not imported yet.
    fn is_action_lost(&self, action: &ActionRecord) -> bool {
        action.entry.is_some_and(|entry| {
            !self.has_reached(entry) && self.actions.imported.get(&entry.timeline) < Some(&entry.version)
        })
    }

    pub(super) fn import_action(&mut self, action: ActionRecord) {
        if let Some(entry) = action.entry.filter(|_| self.is_action_lost(&action)) {
            self.actions.imported.insert(entry.timeline, entry.version);
            self.append_action(action);
        }
    }

    pub fn get_last_action_version(&self) -> Version {
        self.actions.pages.last_version
    }

    /// Returns the entry that adds `action` of a lost log at `min_version` or above, unless this log needs none.
    pub fn build_action_import(&self, action: ActionRecord, min_version: Version) -> Option<TimelineCommand> {
        let build_command = match action.entry? {
            _ if self.is_action_lost(&action) => TimelineCommand::ImportAction,
            // The lost log has moved it.
            _ if action.version > self.get_last_action_version() => TimelineCommand::MoveAction,
            _ => return None,
        };
        Some(build_command(Box::new(ActionRecord { version: action.version.max(min_version), ..action })))
    }

    pub(super) fn move_action(&mut self, action: ActionRecord) {
        if let Some(entry) = action.entry.filter(|_| action.version > self.get_last_action_version()) {
            self.actions.moved.entry(entry.timeline).or_default().insert(entry.version, action.version);
            self.append_action(action);
        }
    }

    /// Returns the actions that only this log or only that of `other` has applied. Those of `other` must be imported.
    /// It reads the whole history.
    pub fn list_diverged_actions(&self, other: &Configuration) -> Vec<ActionRecord> {
        let (mut diverged, mut after) = (Vec::new(), Version::default());
        let last_shared_version = self.timelines.find_last_shared_version(&other.timelines);
        loop {
            let page = self.list_actions(after, MAX_PAGE_LENGTH);
            let Some(last) = page.last() else { return diverged };
            after = last.version;
            diverged.extend(page.into_iter().filter(|action| match action.entry {
                Some(entry) => self.has_reached(entry) != other.has_reached(entry),
                // Release 0.2.0 recorded it in this log, under the version of its entry.
                None => last_shared_version.is_some_and(|version| action.version > version),
            }));
        }
    }

    /// Returns the entries that move this log's own actions among `diverged` above the cursor of any export that has
    /// followed the lost log. They keep their order.
    pub fn plan_action_moves(&self, diverged: &[ActionRecord], head: &MetadataHead) -> Vec<TimelineCommand> {
        let own = diverged.iter().filter(|action| action.entry.is_some_and(|entry| self.has_reached(entry)));
        if own.clone().all(|action| action.version > head.get_export_limit()) {
            return Vec::new();
        }
        let versions = self.get_last_action_version().max(head.get_export_limit()).0 + 1..;
        let moved =
            own.zip(versions).map(|(action, version)| ActionRecord { version: Version(version), ..action.clone() });
        moved.map(|action| TimelineCommand::MoveAction(Box::new(action))).collect()
    }

    /// Returns up to `limit` of the first actions whose version is above `after`, and none only at the end.
    pub fn list_actions(&self, mut after: Version, limit: usize) -> Vec<ActionRecord> {
        loop {
            let mut actions = self.list_stored_actions(after, limit);
            let Some(last) = actions.last() else { return actions };
            after = last.version;
            actions.retain(|action| !self.actions.is_superseded(action));
            if !actions.is_empty() {
                return actions;
            }
        }
    }

    /// Like `list_actions`, with the earlier versions of moved actions. An import needs those for the entries' order.
    fn list_stored_actions(&self, after: Version, limit: usize) -> Vec<ActionRecord> {
        let (mut low, mut high) = (0, self.version.0);
        while low < high {
            let middle = low.midpoint(high);
            match self.history.list_actions(Version(middle), 1).first() {
                Some(next) if next.version <= after => low = middle + 1,
                _ => high = middle,
            }
        }
        self.history.list_actions(Version(low), limit)
    }

    pub fn load_action_page(&self, index: u64) -> Vec<ActionRecord> {
        let after = Version(index.saturating_mul(PAGE_VERSION_COUNT).saturating_sub(1));
        let mut actions = self
            .history
            .find_recent_actions(after)
            .unwrap_or_else(|| self.list_stored_actions(after, PAGE_VERSION_COUNT as usize));
        actions.retain(|action| action.version.0 / PAGE_VERSION_COUNT == index);
        actions
    }

    pub fn find_record_gaps(&self) -> RecordGaps {
        let rounds: Vec<_> = self.collect_round_sets().unrecorded.into_iter().map(RoundId).collect();
        let runs = rounds.chunk_by(|previous, next| previous.0 + 1 == next.0);
        RecordGaps {
            missing_rounds: runs.map(|run| (run[0], run[run.len() - 1])).collect(),
            action_gaps_at_ms: self.timelines.action_gaps_at_ms.iter().copied().collect(),
            last_skipped_round: self.timelines.skipped_log.get_last_round(),
        }
    }
}
