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

impl Configuration {
    /// Returns whether release 0.4.0 or a later one has set `keep_rounds` in this log.
    pub(super) fn has_retention_change(&self) -> bool {
        self.timelines.setting_changes.contains_key(&Setting::KeepRounds.build_key())
    }
}

/// Returns the settings of `configuration`, except for the retention.
fn list_settings(configuration: &Configuration) -> impl Iterator<Item = Setting<'_>> {
    let limits = [Statistic::Norm, Statistic::MaxMagnitude].map(Setting::UpdateLimit);
    let sites = configuration.sites.keys().flat_map(|&site| [Setting::Admission(site), Setting::MaxWeight(site)]);
    let drains = configuration.nodes.keys().map(|name| Setting::Drain(name));
    [Setting::SiteTimeout, Setting::Schedule, Setting::Gateway, Setting::Caches]
        .into_iter()
        .chain(limits)
        .chain(sites)
        .chain(drains)
}

impl ClusterState {
    /// Returns whether the log of `other` has every entry of this suspended one that may precede feature version 4.
    /// It then has the later value of each setting for which neither log has recorded a change.
    fn are_unrecorded_changes_in(&self, other: &Configuration) -> bool {
        let recording = self.collect_lineage_timelines();
        let mut ends = self.timelines.ends.iter().filter(|(timeline, _)| !recording.contains(timeline));
        ends.all(|(&timeline, end)| other.has_reached(Position { timeline, version: end.version }))
    }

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
        if self.has_feature_version(FeatureVersion::V5) && self.are_unrecorded_changes_in(other) {
            let is_recorded = |key: &String| {
                [&self.timelines, &other.timelines].iter().any(|log| log.setting_changes.contains_key(key))
            };
            keys.extend(list_settings(other).map(Setting::build_key).filter(|key| !is_recorded(key)));
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::TimelineCommand;
    use crate::cluster::tests::{Fixture, get_name};
    use crate::ids::TimelineId;
    use crate::protocol::metadata::PositionReport;

    fn copy_fixture(fixture: &Fixture) -> Fixture {
        Fixture { state: fixture.state.clone(), now_ms: fixture.now_ms }
    }

    fn set_site_timeout(fixture: &mut Fixture, timeout_ms: u64) {
        fixture.commit(Command::SetSettings { site_timeout_ms: Some(timeout_ms), keep_rounds: None });
    }

    fn skip_aggregator(restored: &mut Fixture) {
        let recovery = restored.state.build_recovery(TimelineId(10), &[], &[get_name(0)].into(), restored.now_ms);
        restored.commit(Command::Timeline(TimelineCommand::Recover(recovery.into())));
    }

    fn merge_log(restored: &mut Fixture, lost: &Fixture) {
        let head = lost.state.build_metadata_head(String::new());
        let report = PositionReport { stored: Some(head.clone()), ..Default::default() }.into();
        restored.commit(Command::Timeline(TimelineCommand::Suspend { node: get_name(0), report }));
        let logs = [(head, lost.state.build_configuration())];
        let mut recovery = restored.state.build_recovery(TimelineId(11), &logs, &BTreeSet::new(), restored.now_ms);
        recovery.feature_version = FeatureVersion::V5;
        restored.commit(Command::Timeline(TimelineCommand::Recover(recovery.into())));
    }

    /// Returns the site timeout and the sites' `max_weight` after the merge.
    fn merge_early_changes(has_own_change: bool) -> (u64, [Option<u64>; 2]) {
        let mut lost = Fixture::new(2, 2, 2);
        lost.state.feature_version = FeatureVersion::BASELINE;
        let mut restored = copy_fixture(&lost);
        set_site_timeout(&mut lost, 21_000);
        lost.commit(Command::SetMaxWeight { site: SiteId(1), max_weight: Some(9) });
        if has_own_change {
            restored.commit(Command::Timeline(TimelineCommand::Begin(TimelineId(9))));
            set_site_timeout(&mut restored, 22_000);
        }
        skip_aggregator(&mut restored);
        restored.commit(Command::SetMaxWeight { site: SiteId(2), max_weight: Some(7) });
        merge_log(&mut restored, &lost);
        (restored.state.settings.site_timeout_ms, [1, 2].map(|site| restored.state.sites[&SiteId(site)].max_weight))
    }

    #[test]
    fn merge_keeps_changes_from_before_feature_version_4() {
        assert_eq!(merge_early_changes(false), (21_000, [Some(9), Some(7)]));
        assert_eq!(merge_early_changes(true).0, 22_000);
        assert_eq!(merge_early_changes(true).1[1], Some(7));
    }

    /// An expected failure.
    #[test]
    #[should_panic(expected = "known bug N98")]
    fn merge_keeps_changes_if_both_logs_served_before_feature_version_4() {
        assert_eq!(merge_early_changes(true).1, [Some(9), Some(7)], "known bug N98");
    }

    #[test]
    fn recovered_retention_needs_no_repair() {
        let mut lost = Fixture::new(2, 2, 2);
        lost.state.may_keep_all_rounds = true;
        let mut restored = copy_fixture(&lost);
        lost.commit(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(3)) });
        merge_log(&mut restored, &lost);
        assert_eq!((restored.state.settings.keep_rounds, restored.state.plan_retention_repair()), (Some(3), None));
    }
}
