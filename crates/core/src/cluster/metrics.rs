//! The metrics of rounds: the means of the accepted sites' values, and the evaluations of operators.
//!
//! A cold round's record never changes, so the evaluations are stored beside the rounds, as a part of the `Configuration`.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::restore::causality::SettingChange;
use super::restore::setting_changes::Setting;
use super::{ClusterState, FeatureVersion, Round, Timelines};
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::RoundKind;
use crate::identity::Identity;
use crate::ids::{RoundId, UnixMillis};
use crate::metrics::{MetricMean, MetricValue, MetricValues, check_metric_count, check_metrics, compute_means};
use crate::protocol::view::{MetricsView, RoundMetrics, RoundState};

/// Older evaluations remain only in the record of actions.
const MAX_EVALUATED_ROUND_COUNT: usize = 1024;
/// Marks a publish of `shardfold.flower` whose arrays a wrapper only evaluates.
const EVALUATION_MARK: &str = "is_flower_evaluation";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Evaluations(BTreeMap<RoundId, BTreeMap<String, Evaluation>>);

/// A value, the time of its entry and, from feature version 8 on, that entry. A merge of two logs keeps the later value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Evaluation(
    MetricValue,
    UnixMillis,
    #[serde(default, skip_serializing_if = "Option::is_none")] Option<SettingChange>,
);

impl Evaluations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn evict_rounds(&mut self) {
        while self.0.len() > MAX_EVALUATED_ROUND_COUNT {
            self.0.pop_first();
        }
    }
}

impl Round {
    /// Replaces the sites' values by their means, once the round has ended.
    pub(super) fn finish_metrics(&mut self) {
        let site_metrics = std::mem::take(&mut self.site_metrics);
        if self.are_metrics_lost {
            return;
        }
        let accepted =
            site_metrics.iter().filter(|&(&site, _)| self.state == RoundState::Committed && self.is_accepted(site));
        self.metric_means = compute_means(accepted.map(|(site, values)| (self.members[site].offer.weight, values)));
    }

    /// A site gets no mean of fewer sites than the result may have, and none of a hidden round.
    fn select_metric_means(&self, reader: &Identity) -> MetricValues {
        let is_visible =
            |mean: &MetricMean| reader.is_operator() || !self.is_hidden_from_sites && mean.site_count >= self.min_sites;
        let means = self.metric_means.iter().filter(|(_, mean)| is_visible(mean));
        means.map(|(name, mean)| (name.clone(), mean.mean)).collect()
    }

    fn count_metric_sites(&self) -> BTreeMap<String, u32> {
        self.metric_means.iter().map(|(name, mean)| (name.clone(), mean.site_count)).collect()
    }
}

impl ClusterState {
    /// Adds the evaluations of the lost log of `timelines`. Call it before the timelines are merged.
    pub(super) fn merge_evaluations(&mut self, other: Evaluations, timelines: &Timelines, has_forked: bool) {
        let is_causal = self.has_feature_version(FeatureVersion::V8);
        for (id, values) in other.0 {
            let own_values = self.evaluations.0.entry(id).or_default();
            for (name, lost) in values {
                let key = Setting::Metric(id, &name).build_key();
                let own = own_values.entry(name).or_insert(lost);
                let order = match (own.2, lost.2) {
                    _ if !is_causal => None,
                    _ if !has_forked => Some(Ordering::Less),
                    (Some(own), Some(lost)) => self.timelines.order_changes(&key, own, timelines, lost),
                    (own, lost) => Some(own.is_some().cmp(&lost.is_some())).filter(|order| order.is_ne()),
                };
                if is_causal && order.is_none() && own.0 != lost.0 {
                    self.timelines.undecided_settings.insert(key);
                }
                if order.unwrap_or(own.1.cmp(&lost.1)).is_le() {
                    *own = lost;
                }
            }
        }
        self.evaluations.evict_rounds();
    }

    /// Prepares a copy for a backup, which outlasts the round. Before feature version 8, a release that restores it could
    /// show the means of only the later offers.
    pub fn remove_site_metrics(&mut self) {
        let is_supported = self.has_feature_version(FeatureVersion::V8);
        for round in self.rounds.values_mut().filter(|round| is_supported && !round.site_metrics.is_empty()) {
            let round = Arc::make_mut(round);
            (round.site_metrics, round.are_metrics_lost) = (BTreeMap::new(), true);
        }
    }

    /// Adds `metrics` to the evaluation of round `id`, or replaces the values of their names.
    pub(super) fn attach_metrics(&mut self, id: RoundId, metrics: MetricValues) -> Result<()> {
        check_metrics(&metrics)?;
        if !self.is_committed(id) {
            let round = self.load_round(id)?;
            let message = format!("round {id} has not committed yet");
            return Err(if round.is_live() {
                Error::new(ErrorCode::NotCommitted, message)
            } else {
                round.build_abort_error()
            });
        }
        if self.evaluations.0.range(id..).filter(|(later, _)| **later != id).count() >= MAX_EVALUATED_ROUND_COUNT {
            let message =
                format!("only the last {MAX_EVALUATED_ROUND_COUNT} evaluations are kept, and round {id} is older");
            return Err(Error::new(ErrorCode::Expired, message));
        }
        let mut values = self.evaluations.0.get(&id).cloned().unwrap_or_default();
        let (keys, stored_count) =
            (Vec::from_iter(metrics.keys().map(|name| Setting::Metric(id, name).build_key())), values.len());
        let change = self.has_feature_version(FeatureVersion::V8).then(|| self.build_setting_change());
        values.extend(metrics.into_iter().map(|(name, value)| (name, Evaluation(value, self.applied_at_ms, change))));
        // A merge can exceed the limit, and those values must stay replaceable.
        if values.len() > stored_count || change.is_none() {
            check_metric_count(values.len())?;
        }
        keys.iter().for_each(|key| _ = self.timelines.undecided_settings.remove(key));
        self.evaluations.0.extend((!values.is_empty()).then_some((id, values)));
        self.evaluations.evict_rounds();
        Ok(())
    }

    pub(crate) fn build_metrics_view(&self, round: &Round, reader: &Identity) -> MetricsView {
        let is_readable = reader.is_operator() || !round.is_hidden_from_sites;
        MetricsView {
            means: round.select_metric_means(reader),
            site_counts: if reader.is_operator() { round.count_metric_sites() } else { BTreeMap::new() },
            evaluation: if is_readable { self.get_evaluation(round.shape.round) } else { BTreeMap::new() },
        }
    }

    pub fn get_evaluation(&self, id: RoundId) -> MetricValues {
        let values = self.evaluations.0.get(&id).into_iter().flatten();
        values.map(|(name, &Evaluation(value, ..))| (name.clone(), value)).collect()
    }

    /// Returns the evaluations of the `limit` highest rounds that have one, highest first.
    pub(crate) fn list_recent_evaluations(&self, limit: usize) -> Vec<RoundMetrics> {
        let rounds = self.evaluations.0.keys().rev().take(limit);
        rounds.map(|&round| RoundMetrics { round, metrics: self.get_evaluation(round) }).collect()
    }

    /// Returns the round of a download without a number. A killed Flower run can end with arrays that it only evaluated,
    /// which count only once a round has them as its base.
    pub(crate) fn find_default_download_round(&self, reader: &Identity) -> Option<RoundId> {
        let is_only_evaluated = |round: &Round| {
            let id = round.shape.round;
            round.shape.kind != RoundKind::Average
                && round.metric_means.contains_key(EVALUATION_MARK)
                && self.rounds.range(id..).all(|(_, later)| later.base != Some(id))
        };
        let hot =
            self.iterate_hot_results().rfind(|(round, _)| round.is_readable_by(reader) && !is_only_evaluated(round));
        hot.map(|(round, _)| round.shape.round).or_else(|| self.find_latest_readable_round(reader))
    }

    /// Returns the means of the last hot commit that has sites.
    pub(crate) fn find_latest_metrics(&self) -> Option<RoundMetrics> {
        let round = self.rounds.values().rfind(|round| round.state == RoundState::Committed && round.has_sites())?;
        let metrics = round.select_metric_means(&Identity::AUTHORITY);
        (!metrics.is_empty()).then_some(RoundMetrics { round: round.shape.round, metrics })
    }
}
