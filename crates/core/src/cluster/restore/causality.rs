//! Orders the changes of two diverged logs without their wall clocks, which may differ by a day.
//!
//! A change follows those that its log had reached. `recover --skip-silent` runs after the coordinators of the skipped log
//! have stopped, so a change after it also follows each change that came after no skip, or after one that its log knew
//! by then. Any other order is undecided, as after two skips from one backup: the merge keeps the value that deletes less
//! and grants less, and `status` names the setting.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::setting_changes::Setting;
use super::timeline::Timelines;
use crate::cluster::{ClusterState, Configuration};
use crate::constant::Constant;
use crate::ids::{TimelineId, UnixMillis, Version};
use crate::protocol::metadata::Position;
use crate::settings::{ReadAccess, SettingValue};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::cluster) struct SettingChange {
    pub entry: Position,
    /// From feature version 8 on, it only chooses between undecided values of equal `Choice::caution`.
    pub time_ms: UnixMillis,
    /// `Timelines::last_skip` at that entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_skip: Option<TimelineId>,
}

/// The value of a setting in one log. The default is that of an item which the log lacks.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Choice {
    value: Value,
    /// A value with a higher one deletes less or grants less.
    pub caution: f64,
}

impl Timelines {
    /// Returns whether this log or one that it has merged has ever gone on without some aggregators.
    pub(in crate::cluster) fn has_skipped(&self) -> bool {
        self.last_skip.is_some() || !self.skipped_log.is_empty()
    }

    /// Returns whether this log's `skip` came after `other_skip`, the last one of another change or log.
    pub(super) fn is_later_skip(&self, skip: Option<TimelineId>, other_skip: Option<TimelineId>) -> bool {
        let earlier_skips = skip.and_then(|skip| self.earlier_skips.get(&skip));
        earlier_skips.is_some_and(|skips| other_skip.is_none_or(|other| skips.contains(&other)))
    }

    /// Returns whether `change` follows a skip from before feature version 8, and `other` has none. Without a merge, both
    /// times are from this log.
    fn follows_unmarked_skip(&self, change: SettingChange, other: &Self) -> bool {
        self.fork_count == 0 && !other.has_skipped() && self.skipped_log.precedes_time(change.time_ms)
    }

    /// Adds the skips of a merged log.
    pub(super) fn merge_skips(&mut self, other: &Self) {
        if other.last_skip.is_some_and(|skip| !self.earlier_skips.contains_key(&skip)) {
            self.last_skip = other.last_skip;
        }
        self.earlier_skips.extend(other.earlier_skips.clone());
    }

    /// Returns `Less` if the change `own` of this suspended log precedes the change `lost` of `other`.
    pub(in crate::cluster) fn order_changes(
        &self,
        key: &str,
        own: SettingChange,
        other: &Self,
        lost: SettingChange,
    ) -> Option<Ordering> {
        let has_reached = |log: &Self, change: SettingChange| log.has_reached(change.entry, Version(u64::MAX));
        let by_entries = has_reached(self, lost).cmp(&has_reached(other, own));
        let by_skips =
            self.is_later_skip(own.last_skip, lost.last_skip).cmp(&other.is_later_skip(lost.last_skip, own.last_skip));
        let by_skips =
            by_skips.then(self.follows_unmarked_skip(own, other).cmp(&other.follows_unmarked_skip(lost, self)));
        // An undecided value stands for two changes, and names the skip of only one.
        let is_undecided = [self, other].iter().any(|log| log.undecided_settings.contains(key));
        Some(if is_undecided { by_entries } else { by_entries.then(by_skips) }).filter(|order| order.is_ne())
    }
}

impl ClusterState {
    /// Makes the changes and the certificates of `timeline` later than those that only skipped aggregators know.
    pub(super) fn record_skip(&mut self, timeline: TimelineId, wall_time_ms: UnixMillis) {
        let known_skips = self.timelines.earlier_skips.keys().copied().collect();
        self.timelines.earlier_skips.insert(timeline, known_skips);
        self.timelines.last_skip = Some(timeline);
        self.access.skip_generations(wall_time_ms);
    }

    /// Describes the entry that is being applied.
    pub(in crate::cluster) fn build_setting_change(&self) -> SettingChange {
        SettingChange { entry: self.get_position(), time_ms: self.applied_at_ms, last_skip: self.timelines.last_skip }
    }
}

fn rank_limit(limit: Option<f64>) -> f64 {
    -limit.unwrap_or(f64::INFINITY)
}

fn rank_setting(value: &SettingValue) -> f64 {
    match *value {
        SettingValue::SiteTimeoutMs(_) => 0.0,
        SettingValue::KeepRounds(count) => count.map_or(f64::INFINITY, f64::from),
        SettingValue::MaxNorm(limit) | SettingValue::MaxMagnitude(limit) | SettingValue::MaxNormRatio(limit) => {
            rank_limit(limit.map(|Constant(limit)| limit.into()))
        }
        SettingValue::IsContentProofRequired(is_required) => is_required.into(),
        SettingValue::Copies(count) => count as f64,
        SettingValue::ReadAccess(access) => (access == ReadAccess::Contributors).into(),
    }
}

/// Returns the values of `configuration` by `Setting::build_key`.
pub(super) fn list_choices(configuration: &Configuration) -> BTreeMap<String, Choice> {
    let mut choices = BTreeMap::new();
    let mut add_choice =
        |setting: Setting, value, caution| choices.insert(setting.build_key(), Choice { value, caution });
    for value in configuration.settings.clone().into_values() {
        add_choice(Setting::Cluster(value.get_name()), json!(value), rank_setting(&value));
    }
    add_choice(Setting::Schedule, json!(configuration.schedule), 0.0);
    add_choice(Setting::Gateway, json!(configuration.access.gateway), 0.0);
    for url in &configuration.access.caches {
        add_choice(Setting::Cache(url), json!(true), -1.0);
    }
    // Retention deletes no round that a started archive lacks.
    for archive in &configuration.archives {
        add_choice(Setting::Archive(&archive.destination), json!(true), 1.0);
    }
    for (&id, site) in &configuration.sites {
        add_choice(Setting::Admission(id), json!(site.name), 0.0);
        add_choice(Setting::Invitation(id), json!(site.get_invitation_hash()), 0.0);
        add_choice(
            Setting::MaxWeight(id),
            json!(site.max_weight),
            rank_limit(site.max_weight.map(|limit| limit as f64)),
        );
    }
    for (name, node) in &configuration.nodes {
        add_choice(Setting::Drain(name), json!(node.is_draining), (!node.is_draining).into());
    }
    choices
}
