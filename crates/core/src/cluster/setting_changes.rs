//! Records which entry last changed each setting, so that a merge of two diverged logs keeps the changes of both.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::timeline::Timelines;
use super::{ClusterState, Command, Configuration, FeatureVersion};
use crate::ids::{SiteId, UnixMillis, Version};
use crate::protocol::access::AccessChange;
use crate::protocol::metadata::Position;
use crate::statistics::Statistic;

#[derive(Clone, Copy)]
pub(super) enum Setting<'a> {
    SiteTimeout,
    KeepRounds,
    UpdateLimit(Statistic),
    Schedule,
    Gateway,
    Caches,
    /// A site's name and invitation.
    Admission(SiteId),
    MaxWeight(SiteId),
    Drain(&'a str),
}

impl Setting<'_> {
    /// The keys are stored.
    fn build_key(self) -> String {
        match self {
            Self::SiteTimeout => "site_timeout".into(),
            Self::KeepRounds => "keep_rounds".into(),
            Self::UpdateLimit(Statistic::Norm) => "max_norm".into(),
            Self::UpdateLimit(Statistic::MaxMagnitude) => "max_magnitude".into(),
            Self::Schedule => "schedule".into(),
            Self::Gateway => "gateway".into(),
            Self::Caches => "caches".into(),
            Self::Admission(site) => format!("site/{site}"),
            Self::MaxWeight(site) => format!("max_weight/{site}"),
            Self::Drain(node) => format!("drain/{node}"),
        }
    }
}

impl Command {
    pub(super) fn list_setting_keys(&self) -> Vec<String> {
        let settings = match self {
            Self::SetSettings { site_timeout_ms, keep_rounds } => {
                let site_timeout = site_timeout_ms.map(|_| Setting::SiteTimeout);
                site_timeout.into_iter().chain(keep_rounds.map(|_| Setting::KeepRounds)).collect()
            }
            Self::SetUpdateLimit { statistic, .. } => vec![Setting::UpdateLimit(*statistic)],
            Self::SetSchedule(_) => vec![Setting::Schedule],
            Self::ChangeAccess { change: AccessChange::SetGateway { .. }, .. } => vec![Setting::Gateway],
            Self::ChangeAccess { change: AccessChange::AddCache { .. } | AccessChange::RemoveCache { .. }, .. } => {
                vec![Setting::Caches]
            }
            Self::AddSites(sites) => {
                let limits = sites.iter().filter_map(|new| new.max_weight.map(|_| Setting::MaxWeight(new.site)));
                sites.iter().map(|new| Setting::Admission(new.site)).chain(limits).collect()
            }
            Self::Enroll { site, .. } => vec![Setting::Admission(*site)],
            Self::SetMaxWeight { site, .. } => vec![Setting::MaxWeight(*site)],
            Self::AddNode(spec) => vec![Setting::Drain(&spec.name)],
            Self::DrainNode { node } => vec![Setting::Drain(node)],
            _ => Vec::new(),
        };
        settings.into_iter().map(Setting::build_key).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SettingChange {
    entry: Position,
    time_ms: UnixMillis,
}

/// By `Setting::build_key`. The entries of release 0.3.0 and earlier are not among them.
pub(super) type SettingChanges = BTreeMap<String, SettingChange>;

/// The settings that take their value from the lost log.
pub(super) enum LostSettings {
    /// The restored log has no change of its own.
    All,
    Listed(BTreeSet<String>),
}

impl LostSettings {
    pub fn contains(&self, setting: Setting) -> bool {
        match self {
            Self::All => true,
            Self::Listed(keys) => keys.contains(&setting.build_key()),
        }
    }

    pub fn merge_value<T>(&self, setting: Setting, own: &mut T, other: T) {
        if self.contains(setting) {
            *own = other;
        }
    }
}

/// Returns whether only `first` has changed `keep_rounds` since the logs diverged, and `second` has not run since.
fn overrides_retention(first: &Timelines, second: &Timelines) -> bool {
    let [change, replaced] = [first, second].map(|log| log.setting_changes.get(&Setting::KeepRounds.build_key()));
    change.is_some_and(|change| change.time_ms > second.began_at_ms)
        && replaced.is_none_or(|replaced| first.has_reached(replaced.entry, Version(u64::MAX)))
}

impl ClusterState {
    pub(super) fn record_setting_changes(&mut self, keys: Vec<String>) {
        if self.has_feature_version(FeatureVersion::V4) {
            let change = SettingChange { entry: self.get_position(), time_ms: self.applied_at_ms };
            self.timelines.setting_changes.extend(keys.into_iter().map(|key| (key, change)));
        }
    }

    /// Of two changes of one setting, the later one stays. Retention is the exception, because the shorter one would
    /// delete rounds that the other log has kept. Call it before the timelines are merged, from the entry `position`.
    pub(super) fn merge_setting_changes(&mut self, other: &Configuration, position: Position) -> BTreeSet<String> {
        let [own_count, other_count] =
            [&self.settings, &other.settings].map(|settings| settings.keep_rounds.map_or(u64::MAX, u64::from));
        let takes_retention = if other_count > own_count {
            !overrides_retention(&self.timelines, &other.timelines)
        } else {
            overrides_retention(&other.timelines, &self.timelines)
        };
        let mut keys = BTreeSet::from_iter(takes_retention.then(|| Setting::KeepRounds.build_key()));
        for (key, &lost) in &other.timelines.setting_changes {
            let (is_taken, merged) = match self.timelines.setting_changes.get(key) {
                None => (true, lost),
                Some(&own) if own == lost => continue,
                Some(&own) => match (other.has_reached(own.entry), self.has_reached(lost.entry)) {
                    (true, false) => (true, lost),
                    (false, true) => continue,
                    _ => (
                        lost.time_ms > own.time_ms,
                        SettingChange { entry: position, time_ms: own.time_ms.max(lost.time_ms) },
                    ),
                },
            };
            self.timelines.setting_changes.insert(key.clone(), merged);
            keys.extend((is_taken && *key != Setting::KeepRounds.build_key()).then(|| key.clone()));
        }
        keys
    }
}
