//! Records which entry last changed each setting, so that a merge of two diverged logs keeps the changes of both.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::Value;

use super::causality::{SettingChange, list_choices};
use super::timeline::Timelines;
use crate::cluster::{ClusterState, Command, Configuration, FeatureVersion};
use crate::ids::{RoundId, SiteId, Version};
use crate::protocol::access::AccessChange;
use crate::protocol::archive::ArchiveDestination;
use crate::protocol::metadata::{MetadataHead, Position};
use crate::protocol::records::ActionRecord;
use crate::settings::{ClusterSettings, SettingName, SettingValue};
use crate::statistics::Statistic;

#[derive(Clone, Copy)]
pub(in crate::cluster) enum Setting<'a> {
    Cluster(SettingName),
    Schedule,
    Gateway,
    Caches,
    /// Whether this URL is among the caches. It overrides `Caches`.
    Cache(&'a str),
    /// A site's name and invitation.
    Admission(SiteId),
    /// Which invitation a site has. It overrides `Admission`.
    Invitation(SiteId),
    MaxWeight(SiteId),
    Drain(&'a str),
    /// Whether this archive is started. It is recorded from feature version 7.
    Archive(&'a ArchiveDestination),
    /// An attached metric. Its change is stored with its value.
    Metric(RoundId, &'a str),
}

const KEEP_ROUNDS: Setting = Setting::Cluster(SettingName::KeepRounds);

impl Setting<'_> {
    /// The keys are stored.
    pub fn build_key(self) -> String {
        match self {
            Self::Cluster(SettingName::SiteTimeoutMs) => "site_timeout".into(),
            Self::Cluster(SettingName::IsContentProofRequired) => "content_proof".into(),
            Self::Cluster(name) => name.get_field_name().into(),
            Self::Schedule => "schedule".into(),
            Self::Gateway => "gateway".into(),
            Self::Caches => "caches".into(),
            Self::Admission(site) => format!("site/{site}"),
            Self::Cache(url) => format!("cache/{url}"),
            Self::Invitation(site) => format!("invitation/{site}"),
            Self::MaxWeight(site) => format!("max_weight/{site}"),
            Self::Drain(node) => format!("drain/{node}"),
            Self::Archive(destination) => format!("archive/{destination}"),
            Self::Metric(round, name) => format!("metric/{round}/{name}"),
        }
    }
}

impl Command {
    pub(in crate::cluster) fn list_setting_keys(&self) -> Vec<String> {
        let settings = match self {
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
            _ => self.list_setting_values().iter().map(|value| Setting::Cluster(value.get_name())).collect(),
        };
        settings.into_iter().map(Setting::build_key).collect()
    }

    /// Returns the keys that are recorded from feature version 6, besides `list_setting_keys`.
    pub(in crate::cluster) fn list_item_keys(&self) -> Vec<String> {
        match self {
            Self::ChangeAccess {
                change: AccessChange::AddCache { url } | AccessChange::RemoveCache { url }, ..
            } => {
                vec![Setting::Cache(url).build_key()]
            }
            Self::AddSites(sites) => {
                let invited = sites.iter().filter(|new| new.invitation.is_some());
                invited.map(|new| Setting::Invitation(new.site).build_key()).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl ActionRecord {
    /// Returns `Command::list_setting_keys` of its entry, without the retention. A record omits too much to be decoded.
    /// Only entries before feature version 4 need this, so it takes no new command.
    fn list_setting_keys(&self) -> Vec<String> {
        let parameters = &self.parameters;
        let parse_site = |value: &Value| value["site"].as_u64().map(SiteId);
        let settings = match self.action.as_str() {
            "set_settings" if !parameters["site_timeout_ms"].is_null() => {
                vec![Setting::Cluster(SettingName::SiteTimeoutMs)]
            }
            "set_update_limit" => {
                let statistic = Statistic::deserialize(&parameters["statistic"]);
                Vec::from_iter(
                    statistic
                        .map(|statistic| Setting::Cluster(SettingValue::from_update_limit(statistic, None).get_name())),
                )
            }
            "set_content_proof" => vec![Setting::Cluster(SettingName::IsContentProofRequired)],
            "set_schedule" => vec![Setting::Schedule],
            "set_gateway" => vec![Setting::Gateway],
            "add_cache" | "remove_cache" => vec![Setting::Caches],
            "add_sites" => {
                let sites = parameters.as_array().into_iter().flatten();
                let limited = sites.clone().filter(|new| !new["max_weight"].is_null());
                let limits = limited.filter_map(parse_site).map(Setting::MaxWeight);
                sites.filter_map(parse_site).map(Setting::Admission).chain(limits).collect()
            }
            "enroll" => Vec::from_iter(parse_site(parameters).map(Setting::Admission)),
            "set_max_weight" => Vec::from_iter(parse_site(parameters).map(Setting::MaxWeight)),
            "add_node" => Vec::from_iter(parameters["name"].as_str().map(Setting::Drain)),
            "drain_node" => Vec::from_iter(parameters["node"].as_str().map(Setting::Drain)),
            _ => Vec::new(),
        };
        settings.into_iter().map(Setting::build_key).collect()
    }
}

/// By `Setting::build_key`. The entries of release 0.3.0 and earlier are not among them.
pub(super) type SettingChanges = BTreeMap<String, SettingChange>;

/// The settings that take their value from the lost log.
pub(in crate::cluster) enum LostSettings {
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

    pub fn merge_settings(&self, own: &mut ClusterSettings, other: ClusterSettings) {
        let values = other.into_values().filter(|value| self.contains(Setting::Cluster(value.get_name())));
        values.for_each(|value| own.set_value(value));
    }

    pub fn merge_value<T>(&self, setting: Setting, own: &mut T, other: T) {
        if self.contains(setting) {
            *own = other;
        }
    }
}

/// Returns whether only `first` has changed `keep_rounds` since the logs diverged, and `second` has not run since.
/// Before feature version 8, the wall clocks decided that.
fn overrides_retention(first: &Timelines, second: &Timelines, is_causal: bool) -> bool {
    let [change, replaced] = [first, second].map(|log| log.setting_changes.get(&KEEP_ROUNDS.build_key()));
    let is_later = |change: &SettingChange| match is_causal {
        true => first.is_later_skip(change.last_skip, second.last_skip),
        false => change.time_ms > second.began_at_ms,
    };
    change.is_some_and(is_later) && replaced.is_none_or(|replaced| first.has_reached(replaced.entry, Version(u64::MAX)))
}

impl Timelines {
    pub(in crate::cluster) fn has_change(&self, setting: Setting) -> bool {
        self.setting_changes.contains_key(&setting.build_key())
    }

    /// Returns whether this log has changed `setting` since it diverged from `other`.
    pub(super) fn has_own_change(&self, setting: Setting, other: &Self) -> bool {
        self.has_own_change_of(&setting.build_key(), other)
    }

    fn has_own_change_of(&self, key: &str, other: &Self) -> bool {
        self.setting_changes.get(key).is_some_and(|change| !other.has_reached(change.entry, Version(u64::MAX)))
    }
}

impl Configuration {
    /// Returns whether release 0.4.0 or a later one has set `keep_rounds` in this log.
    pub(in crate::cluster) fn has_retention_change(&self) -> bool {
        self.timelines.setting_changes.contains_key(&KEEP_ROUNDS.build_key())
    }
}

/// Returns the settings of `configuration` whose changes can precede feature version 4, except for the retention.
fn list_settings(configuration: &Configuration) -> impl Iterator<Item = Setting<'_>> {
    let limits = [SettingName::SiteTimeoutMs, SettingName::MaxNorm, SettingName::MaxMagnitude].map(Setting::Cluster);
    let sites = configuration.sites.keys().flat_map(|&site| [Setting::Admission(site), Setting::MaxWeight(site)]);
    let drains = configuration.nodes.keys().map(|name| Setting::Drain(name));
    [Setting::Schedule, Setting::Gateway, Setting::Caches].into_iter().chain(limits).chain(sites).chain(drains)
}

impl ClusterState {
    /// Returns whether the log of `other` has every entry of this suspended one that may precede feature version 4.
    /// It then has the later value of each setting for which neither log has recorded a change.
    fn are_unrecorded_changes_in(&self, other: &Configuration) -> bool {
        let recording = self.collect_lineage_timelines();
        let mut ends = self.timelines.ends.iter().filter(|(timeline, _)| !recording.contains(timeline));
        ends.all(|(&timeline, end)| other.has_reached(Position { timeline, version: end.version }))
    }

    /// Makes the lost log's configuration `other` name the changes from before feature version 4 that a merge must
    /// take from it, and none that this log has overridden then. `diverged` is the result of `list_diverged_actions`.
    pub fn infer_setting_changes(&self, head: &MetadataHead, other: &mut Configuration, diverged: &[ActionRecord]) {
        let (mut own_changes, mut lost_changes) = (SettingChanges::new(), other.timelines.setting_changes.clone());
        for action in diverged.iter().filter(|action| action.error.is_none()) {
            // A page can be later than the head and the configuration that it is stored with.
            let is_stored = |entry: &Position| {
                self.has_reached(*entry) || other.timelines.has_reached(*entry, head.position.version)
            };
            let Some(entry) = action.entry.filter(is_stored) else { continue };
            let (changes, recorded) = match self.has_reached(entry) {
                true => (&mut own_changes, &self.timelines.setting_changes),
                false => (&mut lost_changes, &other.timelines.setting_changes),
            };
            let keys = action.list_setting_keys().into_iter().filter(|key| !recorded.contains_key(key));
            changes.extend(keys.map(|key| (key, SettingChange { entry, time_ms: action.time_ms, last_skip: None })));
        }
        lost_changes.retain(|key, lost| own_changes.get(key).is_none_or(|own| lost.time_ms > own.time_ms));
        for key in self.list_unchanged_settings(head, other, diverged) {
            lost_changes.entry(key).or_insert(SettingChange { entry: head.position, time_ms: 0, last_skip: None });
        }
        other.timelines.setting_changes = lost_changes;
    }

    /// The aggregators of release 0.2.0 stored no actions. If the lost log may be of that release, this returns the keys
    /// of the settings that this log has not changed since they diverged. The lost log has the later value of each.
    fn list_unchanged_settings(
        &self,
        head: &MetadataHead,
        other: &Configuration,
        diverged: &[ActionRecord],
    ) -> Vec<String> {
        let has_own_actions = self.timelines.find_last_shared_version(&other.timelines).is_some();
        if head.actions.is_complete || !has_own_actions || self.are_unrecorded_changes_in(other) {
            return Vec::new();
        }
        let own_actions = diverged.iter().filter(|action| action.entry.is_none_or(|entry| self.has_reached(entry)));
        let own_keys: BTreeSet<_> = own_actions.flat_map(ActionRecord::list_setting_keys).collect();
        let is_unchanged = |key: &String| !own_keys.contains(key) && !self.timelines.setting_changes.contains_key(key);
        list_settings(other).map(Setting::build_key).filter(is_unchanged).collect()
    }

    pub(in crate::cluster) fn record_setting_changes(&mut self, keys: Vec<String>) {
        if self.has_feature_version(FeatureVersion::V4) {
            let change = self.build_setting_change();
            keys.iter().for_each(|key| _ = self.timelines.undecided_settings.remove(key));
            self.timelines.setting_changes.extend(keys.into_iter().map(|key| (key, change)));
        }
    }

    /// Of two changes of one setting, the later one stays. Retention is the exception, because the shorter one would
    /// delete rounds that the other log has kept. Call it before the timelines are merged, from the entry `position`.
    pub(super) fn merge_setting_changes(
        &mut self,
        other: &Configuration,
        position: Position,
        has_forked: bool,
    ) -> BTreeSet<String> {
        let is_causal = self.has_feature_version(FeatureVersion::V8);
        let [own_count, other_count] =
            [&self.settings, &other.settings].map(|settings| settings.keep_rounds.map_or(u64::MAX, u64::from));
        let takes_retention = if other_count > own_count {
            !overrides_retention(&self.timelines, &other.timelines, is_causal)
        } else {
            overrides_retention(&other.timelines, &self.timelines, is_causal)
        };
        let choices = (is_causal && has_forked).then(|| [&self.build_configuration(), other].map(list_choices));
        if !has_forked {
            self.timelines.undecided_settings.clear();
        }
        let is_unchanged = |key: &&String| !has_forked || !self.timelines.has_own_change_of(key, &other.timelines);
        let inherited = Vec::from_iter(other.timelines.undecided_settings.iter().filter(is_unchanged).cloned());
        self.timelines.undecided_settings.extend(inherited);
        let [shorter, longer] = if own_count < other_count {
            [&self.timelines, &other.timelines]
        } else {
            [&other.timelines, &self.timelines]
        };
        let is_shorter_discarded = own_count != other_count
            && takes_retention == (other_count > own_count)
            && shorter.has_own_change(KEEP_ROUNDS, longer);
        if choices.is_some() && is_shorter_discarded {
            self.timelines.undecided_settings.insert(KEEP_ROUNDS.build_key());
        }
        let mut keys = BTreeSet::from_iter(takes_retention.then(|| KEEP_ROUNDS.build_key()));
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
                    _ => {
                        let order =
                            self.timelines.order_changes(key, own, &other.timelines, lost).filter(|_| is_causal);
                        let is_taken = match (order, &choices) {
                            (Some(order), _) => order.is_lt(),
                            (None, Some([own_choices, lost_choices])) => {
                                let [own_choice, lost_choice] = [own_choices, lost_choices]
                                    .map(|choices| choices.get(key).cloned().unwrap_or_default());
                                if own_choice != lost_choice {
                                    self.timelines.undecided_settings.insert(key.clone());
                                }
                                (lost_choice.caution, lost.time_ms) > (own_choice.caution, own.time_ms)
                            }
                            (None, None) => lost.time_ms > own.time_ms,
                        };
                        let last_skip = if is_taken { lost } else { own }.last_skip;
                        (is_taken, SettingChange { entry: position, time_ms: own.time_ms.max(lost.time_ms), last_skip })
                    }
                },
            };
            // The retention that stays may be another one than that of `merged`.
            let last_skip = merged.last_skip.filter(|_| *key != KEEP_ROUNDS.build_key() || !is_shorter_discarded);
            let merged = SettingChange { last_skip, ..merged };
            self.timelines.setting_changes.insert(key.clone(), merged);
            keys.extend((is_taken && *key != KEEP_ROUNDS.build_key()).then(|| key.clone()));
        }
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::tests::Fixture;
    use crate::digest::Digest;
    use crate::identity::Identity;
    use crate::protocol::control::{Invitation, NewSite};

    #[test]
    fn action_names_the_settings_of_its_command() {
        let (site, hash) = (SiteId(1), Digest::default());
        let invitation = Some(Invitation { secret_hash: hash, valid_for_ms: 1 });
        let spec = Fixture::new(1, 2, 1).state.iterate_nodes().next().unwrap().clone();
        let change_access = |change| Command::ChangeAccess { caller: Identity::FIRST_OPERATOR, change };
        for command in [
            Command::SetSettings { site_timeout_ms: Some(1), keep_rounds: None },
            Command::SetUpdateLimit { statistic: Statistic::MaxMagnitude, limit: None },
            Command::SetContentProof { is_required: true },
            Command::SetSchedule(None),
            change_access(AccessChange::SetGateway { address: None }),
            change_access(AccessChange::AddCache { url: String::new() }),
            change_access(AccessChange::RemoveCache { url: String::new() }),
            Command::AddSites(vec![
                NewSite { site, name: None, max_weight: None, invitation },
                NewSite { site: SiteId(2), name: None, max_weight: Some(1), invitation: None },
            ]),
            Command::Enroll { site, secret_hash: hash, request_hash: hash },
            Command::SetMaxWeight { site, max_weight: None },
            Command::DrainNode { node: spec.name.clone() },
            Command::AddNode(spec),
        ] {
            let action = command.build_action(Version(1), 0, Identity::FIRST_OPERATOR).unwrap();
            assert!(!action.list_setting_keys().is_empty(), "{action:?}");
            assert_eq!(action.list_setting_keys(), command.list_setting_keys());
        }
    }
}
