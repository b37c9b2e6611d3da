//! Merges what the aggregators have stored into a state that was restored from an old copy.
//!
//! The restored state has *forked* if it has changes that the aggregators' copy lacks, as when it ran before any of
//! them showed that it was old. It then keeps the changes of both logs, and its own round where both used a number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::lost_revocations::LostRevocations;
use super::merged_nodes::is_same_machine;
use super::setting_changes::{LostSettings, Setting};
use super::timeline::{TimelineEnd, Timelines};
use crate::cluster::archives::Archive;
use crate::cluster::metrics::Evaluations;
use crate::cluster::models::Models;
use crate::cluster::{Access, ClusterState, FeatureVersion, Node, Round, Site};
use crate::geometry::RoundKind;
use crate::identity::{Identity, Revocations};
use crate::ids::{NodeName, RoundId, RoundSet, SiteId, TimelineId, UnixMillis, Version};
use crate::protocol::control::{RoundChange, Schedule};
use crate::protocol::metadata::{MetadataHead, Position, RoundSets};
use crate::role::OperatorRole;
use crate::settings::{ClusterSettings, NodeRole};

const ABORT_REASON: &str = "it had not committed when the coordinators lost their state";

/// The part of the state that operators and enrolling sites change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Configuration {
    pub(in crate::cluster) timelines: Timelines,
    #[serde(deserialize_with = "Models::decode_any_version")]
    pub(in crate::cluster) models: Models,
    pub(in crate::cluster) settings: ClusterSettings,
    pub(super) schedule: Option<Schedule>,
    pub(in crate::cluster) sites: BTreeMap<SiteId, Site>,
    /// Of the invitations' expiry times.
    clock_offset_ms: i64,
    pub(crate) nodes: BTreeMap<NodeName, Node>,
    pub(crate) revocations: Revocations,
    #[serde(default)]
    pub(in crate::cluster) access: Access,
    #[serde(default)]
    pub(super) archives: Vec<Archive>,
    #[serde(default, skip_serializing_if = "Evaluations::is_empty")]
    evaluations: Evaluations,
}

impl Configuration {
    /// Returns whether `position` is in the log that this configuration is from.
    pub fn has_reached(&self, position: Position) -> bool {
        self.timelines.has_reached(position, Version(u64::MAX))
    }

    /// Returns the last entry whose effect a recovery takes from this or from `head`. This is read later than its head.
    pub fn find_last_entry(&self, head: &MetadataHead) -> Position {
        let Timelines { current, configuration_changed_at, .. } = self.timelines;
        let is_later = current != head.position.timeline || configuration_changed_at > head.position.version;
        if is_later { Position { timeline: current, version: configuration_changed_at } } else { head.position }
    }

    /// Returns the role of `identity`, if it is an operator that this log admits.
    pub fn find_role(&self, identity: &Identity) -> Option<OperatorRole> {
        if let Identity::Operator { name, .. } = identity { self.access.find_role(name) } else { None }
    }

    pub fn get_revocations(&self) -> &Revocations {
        &self.revocations
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    pub timeline: TimelineId,
    /// `None` if the lost entries only advanced the live round.
    pub source: Option<(MetadataHead, Configuration)>,
    /// An aggregator that has not reported may have a later head than `source`.
    #[serde(default)]
    pub has_silent_aggregator: bool,
    /// Tells this entry from one of version 0.2.0, because the restored state may be of that version.
    #[serde(default)]
    pub feature_version: FeatureVersion,
    /// Some actions of the lost entries may not have been imported.
    #[serde(default)]
    pub has_action_gap: bool,
    /// The committed rounds that were not imported. They are listed for the record of this action.
    #[serde(default)]
    pub discarded_rounds: Vec<RoundId>,
    /// The names behind `has_silent_aggregator`.
    #[serde(default)]
    pub skipped_aggregators: BTreeSet<NodeName>,
    /// The time of the entry can be that of the restored copy.
    #[serde(default)]
    pub wall_time_ms: UnixMillis,
    /// On this timeline the entry also applies without a suspension, as when only skipped aggregators have a later state.
    #[serde(default)]
    pub ended_timeline: Option<TimelineId>,
    /// The committed rounds of the lost logs that are merged next. With `Some`, the suspension continues.
    #[serde(default)]
    pub further_commits: Option<RoundSet>,
    /// The nodes of those logs.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub further_nodes: BTreeSet<NodeName>,
    /// The timelines that the aggregators follow. One may have begun after every stored head.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub assigned_timelines: BTreeSet<TimelineId>,
}

/// Returns the rounds that the first of `lost_logs` has no result of, and that a further one keeps. A `round delete`
/// in the first overrides any but a pin.
pub fn collect_spared_rounds(lost_logs: &[(MetadataHead, Configuration)]) -> RoundSet {
    let Some(((first, _), further)) = lost_logs.split_first() else { return RoundSet::new() };
    let kept = further.iter().map(|(head, _)| &head.rounds.kept - (&first.rounds.deleted - &head.rounds.pinned));
    kept.fold(RoundSet::new(), |all, rounds| all | rounds) - &first.rounds.kept
}

impl ClusterState {
    pub fn build_configuration(&self) -> Configuration {
        Configuration {
            timelines: self.timelines.clone(),
            models: self.models.clone(),
            settings: self.settings.clone(),
            schedule: self.schedule.clone(),
            sites: self.sites.clone(),
            clock_offset_ms: self.clock_offset_ms,
            nodes: self.nodes.clone(),
            revocations: self.revocations.clone(),
            access: self.access.clone(),
            archives: self.list_started_archives(),
            evaluations: self.evaluations.clone(),
        }
    }

    /// Returns the entry that merges the first of `lost_logs`, after its records are imported.
    pub fn build_recovery(
        &self,
        timeline: TimelineId,
        lost_logs: &[(MetadataHead, Configuration)],
        skipped_aggregators: &BTreeSet<NodeName>,
        wall_time_ms: UnixMillis,
    ) -> Recovery {
        let further_commits = lost_logs.iter().skip(1).map(|(head, _)| head.rounds.committed.clone());
        let mut source = lost_logs.first().cloned();
        if let Some((MetadataHead { rounds, .. }, configuration)) = &mut source {
            let spared = collect_spared_rounds(lost_logs);
            rounds.deleted -= &spared;
            // Only then does the merge delete the rounds that `kept` lacks.
            if !self.timelines.has_forked_from(&configuration.timelines) {
                rounds.kept |= spared;
            }
        }
        Recovery {
            timeline,
            source,
            has_silent_aggregator: !skipped_aggregators.is_empty(),
            feature_version: FeatureVersion::get_supported(),
            has_action_gap: !skipped_aggregators.is_empty(),
            discarded_rounds: Vec::new(),
            skipped_aggregators: skipped_aggregators.clone(),
            wall_time_ms,
            ended_timeline: Some(self.timelines.current),
            further_commits: further_commits.reduce(|first, second| first | second),
            further_nodes: lost_logs.iter().skip(1).flat_map(|(_, log)| log.nodes.keys().cloned()).collect(),
            assigned_timelines: BTreeSet::new(),
        }
    }

    pub(in crate::cluster) fn apply_recovery(&mut self, recovery: Recovery) {
        let Recovery { timeline, source, has_silent_aggregator, feature_version, has_action_gap, .. } = recovery;
        self.feature_version = self.feature_version.max(feature_version);
        let is_v4 = self.has_feature_version(FeatureVersion::V4);
        self.timelines.action_gaps_at_ms.extend(has_action_gap.then_some(self.applied_at_ms));
        let has_further_log = recovery.further_commits.is_some();
        let mut possibly_committed = recovery.further_commits.unwrap_or_default();
        if let Some((head, _)) = &source {
            possibly_committed |= &head.rounds.committed | &head.rounds.unrecorded;
            possibly_committed
                .extend((has_silent_aggregator && !head.has_last_round_ended).then_some(head.last_round.0));
        }
        let has_forked = source.as_ref().is_some_and(|(_, other)| self.timelines.has_forked_from(&other.timelines));
        if let Some((&id, _)) = self.rounds.iter().rfind(|(_, round)| round.is_live()) {
            // The discarded commit is of another round than this one, which has its number.
            if is_v4 && has_forked && recovery.discarded_rounds.contains(&id) {
                possibly_committed.remove(id.0);
            }
            possibly_committed.extend((has_silent_aggregator && (is_v4 || source.is_none())).then_some(id.0));
        }
        self.end_live_rounds(&possibly_committed);
        let mut revocations = LostRevocations::default();
        if let Some((head, mut configuration)) = source {
            let position = Position { timeline, version: self.version };
            if has_forked && self.has_feature_version(FeatureVersion::V5) {
                self.cancel_deferred_removals(&mut configuration);
            }
            if self.has_feature_version(FeatureVersion::V6) && self.timelines.is_prefix_of(&configuration.timelines) {
                self.cancel_removals(&configuration);
            }
            let keys =
                if is_v4 { self.merge_setting_changes(&configuration, position, has_forked) } else { BTreeSet::new() };
            let lost_settings = if has_forked { LostSettings::Listed(keys) } else { LostSettings::All };
            self.timelines.fork_count = self.timelines.fork_count.max(head.fork_count) + u64::from(has_forked);
            self.add_aborted_rounds(&head, &possibly_committed);
            if self.is_upgraded() {
                if has_forked {
                    revocations = self.find_lost_revocations(&configuration);
                }
                self.merge_models(&configuration.models, &head.rounds.committed);
                let last_version = &mut self.actions.pages.last_version;
                *last_version = head.get_export_limit().max(*last_version);
            } else {
                let previous = self.models.clone();
                self.merge_unnamed_models(&configuration.models);
                self.record_replaced_models(&previous, &head.rounds.committed);
            }
            self.merge_round_sets(&head.rounds, has_forked);
            if self.has_feature_version(FeatureVersion::V5) {
                let discarded: RoundSet = recovery.discarded_rounds.iter().map(|id| id.0).collect();
                self.merge_deletions(&(&head.rounds.deleted - &discarded));
                if !has_forked {
                    // The lost log has added the others again, or removed them.
                    self.timelines.deferred_removals.clear();
                }
                let has_own_copies = has_forked && !self.collect_kept_rounds().is_empty();
                self.defer_removals(&mut configuration, has_own_copies, &recovery.further_nodes);
                self.restore_max_staleness(head.live_round.as_ref().map(|round| round.update_rules.max_staleness));
            }
            self.merge_evaluations(
                std::mem::take(&mut configuration.evaluations),
                &configuration.timelines,
                has_forked,
            );
            self.merge_timelines(&head, &configuration.timelines, has_forked);
            self.merge_configuration(configuration, &lost_settings);
            if is_v4 {
                let lost_ms = head.scheduled_at_ms.map(|at_ms| at_ms.saturating_add_signed(self.clock_offset_ms));
                self.scheduled_at_ms = self.scheduled_at_ms.max(lost_ms).filter(|_| self.schedule.is_some());
            }
        }
        if !has_further_log {
            self.settle_deferred_removals();
            if self.has_feature_version(FeatureVersion::V8) {
                self.keep_two_failure_domains();
            }
            // With the end at version 0, a head of such a timeline still suspends the cluster.
            for timeline in recovery.assigned_timelines {
                self.timelines.ends.entry(timeline).or_default();
            }
        }
        if self.has_feature_version(FeatureVersion::V7) {
            self.mark_possible_registrations();
            self.mark_readers_incomplete();
        }
        if has_silent_aggregator && self.has_feature_version(FeatureVersion::V8) {
            self.record_skip(timeline, recovery.wall_time_ms);
        }
        if is_v4 {
            self.skip_aggregators(recovery.skipped_aggregators, recovery.wall_time_ms);
        } else {
            self.timelines.opened_rounds = None;
        }
        self.reassign_slices();
        self.timelines.suspension = None;
        self.timelines.ends.values_mut().for_each(|end| end.is_recovered = true);
        (self.kept_changed_at, self.revocations_changed_at) = (self.version, self.version);
        self.begin_timeline(timeline);
        self.apply_lost_revocations(revocations);
    }

    /// A round that may have committed in the lost entries, and whose record was not imported, stays without one.
    fn end_live_rounds(&mut self, possibly_committed: &RoundSet) {
        self.rounds.retain(|id, round| !round.is_live() || !possibly_committed.contains(id.0));
        for round in self.rounds.values_mut().filter(|round| round.is_live()) {
            abort_round(Arc::make_mut(round), self.applied_at_ms);
        }
    }

    fn add_aborted_rounds(&mut self, head: &MetadataHead, possibly_committed: &RoundSet) {
        let mut rounds = head.collect_opened_rounds() - self.collect_recorded_rounds() - possibly_committed;
        if self.has_feature_version(FeatureVersion::V4) {
            rounds -= self.collect_opened_rounds();
        } else {
            rounds.remove_range(..=self.timelines.ends[&self.timelines.current].last_ended_round.0);
        }
        for id in rounds.into_iter().map(RoundId) {
            let mut round = Round { invited: Vec::new(), ..self.build_publish_round() };
            (round.shape.round, round.shape.kind) = (id, RoundKind::Average);
            if let Some(opening) = head.live_round.as_ref().filter(|_| id == head.last_round) {
                round = opening.clone().restore_round(round);
            }
            abort_round(&mut round, self.applied_at_ms);
            self.rounds.insert(id, Arc::new(round));
        }
        self.add_opened_rounds(head.collect_opened_rounds());
        self.evict_rounds_without_result();
    }

    fn merge_round_sets(&mut self, other: &RoundSets, has_forked: bool) {
        let own = self.collect_round_sets();
        let unpinned = if has_forked { RoundSet::new() } else { own.pinned - &other.pinned };
        let changes = [
            (RoundChange::Pin, &other.pinned),
            (RoundChange::Unpin, &unpinned),
            (RoundChange::HideFromSites, &other.hidden),
        ];
        for (change, rounds) in changes {
            for id in rounds & &own.kept {
                self.change_round(RoundId(id), change).expect("these changes apply to any kept round");
            }
        }
        if !has_forked {
            for id in (own.kept - &other.kept).into_iter().rev().map(RoundId) {
                // A round that the other log has discarded may need them.
                if !self.is_upgraded() || !self.has_needed_frozen_tensors(id) {
                    self.delete_round(id);
                }
            }
        }
    }

    /// Repeats the lost log's `round delete` commands, because the aggregators of that log have deleted their copies.
    fn merge_deletions(&mut self, deleted: &RoundSet) {
        for id in (deleted & self.collect_kept_rounds()).into_iter().rev().map(RoundId) {
            if !self.is_pinned(id) && !self.has_needed_frozen_tensors(id) {
                self.delete_round(id);
            }
        }
        self.deleted_rounds |= deleted - self.collect_kept_rounds();
    }

    /// Takes the removals of aggregators out of `other`. The lost log checked them only against its own rounds and
    /// holders. Each aggregator that has run with this log or a further one may have the last copies of any kept round.
    fn defer_removals(&mut self, other: &mut Configuration, has_own_copies: bool, further_nodes: &BTreeSet<NodeName>) {
        let is_deferred = |name: &NodeName| match self.nodes.get(name) {
            Some(node) if node.spec.role != NodeRole::Aggregator => false,
            Some(_) if has_own_copies && !self.timelines.skipped_log.has_aggregator(name) => true,
            _ => further_nodes.contains(name),
        };
        let (deferred, removed): (BTreeSet<_>, _) =
            std::mem::take(&mut other.revocations.removed_nodes).into_iter().partition(is_deferred);
        other.revocations.removed_nodes = removed;
        self.timelines.deferred_removals.extend(deferred);
    }

    /// Forgets the removal of each aggregator that the later log of `other` has again, because a merge has deferred it.
    fn cancel_removals(&mut self, other: &Configuration) {
        for (name, _) in other.nodes.iter().filter(|(_, node)| node.spec.role == NodeRole::Aggregator) {
            self.revocations.removed_nodes.remove(name);
            self.timelines.unconfirmed_removals.remove(name);
        }
    }

    /// Forgets each removal that one log has deferred, if the other has added the aggregator again since they diverged.
    fn cancel_deferred_removals(&mut self, other: &mut Configuration) {
        let is_added = |name: &str, nodes: &BTreeMap<NodeName, Node>, adding: &Timelines, deferring: &Timelines| {
            nodes.get(name).is_some_and(|node| !node.is_draining)
                && adding.has_own_change(Setting::Drain(name), deferring)
        };
        let (own, lost) = (self.timelines.clone(), other.timelines.clone());
        self.timelines.deferred_removals.retain(|name| !is_added(name, &other.nodes, &lost, &own));
        other.timelines.deferred_removals.retain(|name| !is_added(name, &self.nodes, &own, &lost));
    }

    /// Drains the aggregators of `defer_removals` that a merged log has, and revokes the others.
    fn settle_deferred_removals(&mut self) {
        self.timelines.deferred_removals.retain(|name| {
            match self.nodes.get_mut(name) {
                Some(node) => node.is_draining = true,
                None => _ = self.revocations.removed_nodes.insert(name.clone()),
            }
            self.nodes.contains_key(name)
        });
    }

    /// Returns the aggregators that `defer_removals` has kept, and that are neither removed nor added again since.
    pub(crate) fn iterate_deferred_removals(&self) -> impl Iterator<Item = &NodeName> {
        self.timelines.deferred_removals.iter().filter(|name| self.nodes.contains_key(*name))
    }

    fn merge_timelines(&mut self, head: &MetadataHead, other: &Timelines, has_forked: bool) {
        if !has_forked {
            self.timelines.node_conflicts.clear();
        }
        self.timelines.node_conflicts.extend(other.node_conflicts.clone());
        self.timelines.merge_skips(other);
        self.timelines.action_gaps_at_ms.extend(&other.action_gaps_at_ms);
        self.timelines.unconfirmed_removals.extend(other.unconfirmed_removals.clone());
        self.timelines.skipped_log.merge_rounds(&other.skipped_log);
        self.timelines.deferred_removals.extend(other.deferred_removals.iter().cloned());
        let last_ended_round = RoundId(head.rounds.committed.max().unwrap_or_default());
        let head_end = TimelineEnd { version: head.position.version, last_ended_round, is_recovered: true };
        let other_ends = other.ends.iter().map(|(timeline, &end)| (*timeline, end, other.terms.get(timeline)));
        for (timeline, end, terms) in other_ends.chain([(head.position.timeline, head_end, Some(&head.terms))]) {
            let known = self.timelines.ends.entry(timeline).or_default();
            if end.version > known.version {
                self.timelines.terms.remove(&timeline);
                self.timelines
                    .terms
                    .extend(terms.filter(|terms| !terms.is_empty()).map(|terms| (timeline, terms.clone())));
            }
            *known = std::cmp::max_by_key(*known, end, |end| end.version);
        }
    }

    fn merge_configuration(&mut self, other: Configuration, lost: &LostSettings) {
        let has_forked = !matches!(lost, LostSettings::All);
        let Configuration {
            timelines: _,
            models,
            settings,
            schedule,
            sites,
            clock_offset_ms,
            nodes,
            revocations,
            access,
            archives,
            evaluations: _,
        } = other;
        self.merge_archives(archives, lost);
        let Revocations { site_generations, mut removed_nodes, operators } = revocations;
        self.merge_access(access, operators, lost);
        self.models.max_slice_count = self.models.max_slice_count.max(models.max_slice_count);
        lost.merge_settings(&mut self.settings, settings);
        lost.merge_value(Setting::Schedule, &mut self.schedule, schedule);
        for (id, mut site) in sites {
            site.shift_invitation(self.clock_offset_ms - clock_offset_ms);
            if let Some(own) = self.sites.get_mut(&id) {
                own.was_never_added &= site.was_never_added;
                site.was_never_added = own.was_never_added;
            }
            let order = site_generations.get(&id).cmp(&self.revocations.site_generations.get(&id));
            // Within one generation, a site's admission follows its revocation.
            let is_readmitted =
                self.is_upgraded() && self.sites.get(&id).is_some_and(|own| own.is_revoked && !site.is_revoked);
            let is_changed = !has_forked || !site.is_revoked && lost.contains(Setting::Admission(id));
            if self.has_feature_version(FeatureVersion::V4)
                && let Some(own) = self.sites.get_mut(&id)
            {
                lost.merge_value(Setting::MaxWeight(id), &mut own.max_weight, site.max_weight);
                site.max_weight = own.max_weight;
            }
            // The count in a configuration is only as recent as its last change, whereas this log has run rounds since.
            if let Some(own) =
                self.sites.get(&id).filter(|_| has_forked && self.has_feature_version(FeatureVersion::V5))
            {
                site.consecutive_drop_count = own.consecutive_drop_count;
            }
            if has_forked
                && order.is_eq()
                && self.has_feature_version(FeatureVersion::V6)
                && let Some(own) = self.sites.get_mut(&id).filter(|own| !own.is_revoked && !site.is_revoked)
            {
                let setting = Some(Setting::Invitation(id)).filter(|&item| self.timelines.has_change(item));
                own.merge_invitation(&site, lost.contains(setting.unwrap_or(Setting::Admission(id))));
                site.merge_invitation(own, true);
            }
            if order.is_gt() || order.is_eq() && (is_changed || is_readmitted) || !self.sites.contains_key(&id) {
                self.sites.insert(id, site);
                self.revocations.site_generations.extend(site_generations.get_key_value(&id));
            }
        }

        // The restored coordinators stay. One that was added later has the lost log, so it must never vote here.
        removed_nodes.retain(|name| self.nodes.get(name).is_none_or(|node| node.spec.role != NodeRole::Coordinator));
        let is_checked = has_forked && self.has_feature_version(FeatureVersion::V8);
        for (name, mut node) in nodes {
            match self.nodes.get(&name).filter(|_| is_checked) {
                Some(own) if !is_same_machine(&own.spec, &node.spec) => {
                    self.record_name_conflict(&node.spec);
                    continue;
                }
                None if is_checked && !self.revocations.removed_nodes.contains(&name) => {
                    self.adjust_failure_domain(&mut node, &removed_nodes)
                }
                _ => {}
            }
            match (node.spec.role, self.nodes.contains_key(&name)) {
                (NodeRole::Coordinator, false) => _ = removed_nodes.insert(name),
                (NodeRole::Aggregator, is_known) if !is_known || !has_forked => _ = self.nodes.insert(name, node),
                (_, _) if let Some(own) = self.nodes.get_mut(&name) => {
                    lost.merge_value(Setting::Drain(&name), &mut own.is_draining, node.is_draining)
                }
                _ => {}
            }
        }
        self.revocations.removed_nodes.append(&mut removed_nodes);
        self.nodes.retain(|name, _| !self.revocations.removed_nodes.contains(name));
    }
}

fn abort_round(round: &mut Round, now_ms: u64) {
    round.abort(ABORT_REASON.into()).expect("a live round can abort");
    (round.ended_at_ms, round.member_changes) = (Some(now_ms), Vec::new());
    round.update_rules.sorted_norms = Default::default();
    round.finish_metrics();
}
