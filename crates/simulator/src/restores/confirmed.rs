//! Checks that no restore takes back a round number, the latest commit or a setting.

use rand::Rng;
use shardfold_core::cluster::Command;
use shardfold_core::constant::Constant;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, RoundSet};
use shardfold_core::leader::NextAction;
use shardfold_core::metrics::MetricValue;
use shardfold_core::protocol::control::{Request, Response, RoundSelector};
use shardfold_core::settings::SettingValue;

use super::{Cluster, EVENT_COUNT};

const METRIC_NAME: &str = "accuracy";

/// What clients were told by any log.
#[derive(Default)]
pub(super) struct ConfirmedChanges {
    opened_rounds: RoundSet,
    pub last_commit: Option<RoundId>,
    site_timeout_ms: Option<u64>,
    keep_rounds: Option<u32>,
    max_norm_ratio: Option<Constant>,
    /// How often the coordinators of any log have started without the disk of some aggregator.
    pub skip_count: u32,
    /// Each value of `max_norm_ratio`, and `skip_count` at its time.
    ratio_changes: Vec<(f32, u32)>,
    evaluation: Option<(RoundId, MetricValue)>,
}

impl Cluster {
    pub(super) fn record_opening(&mut self, round: RoundId) {
        let is_new = self.confirmed.opened_rounds.insert(round.0);
        assert!(is_new || self.has_block_snapshots, "the number {round} is used again");
    }

    pub(super) fn check_latest_round(&mut self) {
        let request =
            Request::GetDownload { selector: RoundSelector::Latest, reader: 0, version: Some(Default::default()) };
        let action = self.call_leader(&Identity::AUTHORITY, &request);
        let is_refused = matches!(action, NextAction::Respond(Response::Error(error)) if error.code.is_retryable());
        if !is_refused && !self.has_block_snapshots && !self.has_destroyed_log {
            assert_eq!(
                self.state.get_last_committed_round(),
                self.confirmed.last_commit,
                "P1: the latest round is stale"
            );
        }
    }

    pub(super) fn change_settings(&mut self) {
        // No round expires, so that every result can be checked.
        let value = self.random.random_range(EVENT_COUNT as u32..100_000);
        let command = if self.random.random() {
            self.confirmed.keep_rounds = Some(value);
            Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(value)) }
        } else if value % 2 == 0 {
            self.confirmed.max_norm_ratio = Some(Constant(1e6 + value as f32));
            self.confirmed.ratio_changes.push((1e6 + value as f32, self.confirmed.skip_count));
            Command::ChangeSettings(vec![SettingValue::MaxNormRatio(self.confirmed.max_norm_ratio)])
        } else {
            self.confirmed.site_timeout_ms = Some(self.config.settings.site_timeout_ms + u64::from(value));
            Command::SetSettings { site_timeout_ms: self.confirmed.site_timeout_ms, keep_rounds: None }
        };
        self.apply_command(Some(&Identity::AUTHORITY), command).expect("the value is valid");
        if let Some(round) = self.state.get_last_committed_round() {
            let value = MetricValue(value.into());
            let command = Command::AttachMetrics { round, metrics: vec![(METRIC_NAME.into(), value)] };
            self.apply_command(Some(&Identity::AUTHORITY), command).expect("the round is committed");
            self.confirmed.evaluation = Some((round, value));
        }
    }

    /// Call it once every log is merged.
    pub(super) fn check_settings(&self) {
        let (actual, expected) = (self.state.get_settings(), &self.confirmed);
        assert!(
            expected.site_timeout_ms.is_none_or(|value| value == actual.site_timeout_ms),
            "site_timeout is reverted"
        );
        // Two changes are ordered unless they follow different skips. Then the lower limit may stay, if `status` says so.
        let last_skip_count = expected.ratio_changes.last().map_or(0, |&(_, count)| count);
        let is_concurrent = |kept| {
            expected.ratio_changes.iter().any(|&(value, count)| value == kept && (1..last_skip_count).contains(&count))
        };
        let is_undecided = self.state.get_undecided_settings().contains("max_norm_ratio");
        let is_kept =
            |Constant(last), Constant(kept)| kept == last || is_undecided && kept < last && is_concurrent(kept);
        assert!(
            expected.max_norm_ratio.is_none_or(|last| actual.max_norm_ratio.is_some_and(|kept| is_kept(last, kept))),
            "max_norm_ratio is reverted"
        );
        assert!(actual.keep_rounds.is_none() || actual.keep_rounds >= expected.keep_rounds, "keep_rounds is lowered");
        if let Some((round, value)) = expected.evaluation {
            assert_eq!(self.state.get_evaluation(round).get(METRIC_NAME), Some(&value), "an evaluation is reverted");
        }
    }
}
