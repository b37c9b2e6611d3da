//! Typed calls to the coordinators. `protocol::control::Request` says who may make each.

use shardfold_core::constant::Constant;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::ids::{NodeName, RoundId, SiteId};
use shardfold_core::metrics::{MetricValues, check_metrics};
use shardfold_core::protocol::control::{
    MAX_PAGE_LENGTH, NewSite, Request, Response, RoundChange, RoundOptions, Schedule,
};
use shardfold_core::protocol::metadata::{BackupCursor, BackupRecord, RecoveryOptions};
use shardfold_core::protocol::view::{
    ClusterStatus, Explanation, NodeStatus, RoundState, RoundSummary, RoundView, SiteInfo,
};
use shardfold_core::settings::{ClusterSettings, NodeSpec, SettingValue};
use shardfold_core::statistics::Statistic;

use crate::client::{Client, expect_response};

/// Fails if a recovery has replaced the rollback to `base` by the round that a lost log committed under its number.
pub(crate) fn check_rollback(view: RoundView, base: RoundId) -> Result<RoundView> {
    if view.state != RoundState::Committed || view.is_rollback && view.base == Some(base) {
        return Ok(view);
    }
    let message = format!("a recovery has given the number {} to another round; repeat the command", view.round);
    Err(Error::new(ErrorCode::Aborted, message))
}

impl Client {
    /// Fails with `UpgradeRequired` while a coordinator may skip one of `options`.
    pub(crate) async fn check_option_support(&self, options: &RoundOptions) -> Result<()> {
        match options.get_feature_version() {
            required if required >= FeatureVersion::V7 => {
                self.call_for_done(Request::CheckFeatureVersion(required)).await
            }
            _ => Ok(()),
        }
    }

    pub async fn open_round(&self, options: RoundOptions) -> Result<RoundView> {
        self.check_option_support(&options).await?;
        self.call_for_round(Request::OpenRound { request_id: rand::random(), options }).await
    }

    /// Commits the result and the optimizer state of `base` as the next round, and returns that round once it has ended.
    pub async fn roll_back(&self, base: RoundId) -> Result<RoundView> {
        let round = self.call_for_round(Request::OpenRollback { request_id: rand::random(), base }).await?.round;
        check_rollback(self.wait_round(round).await?, base)
    }

    pub async fn change_round(&self, round: RoundId, change: RoundChange) -> Result<RoundView> {
        self.call_for_round(Request::ChangeRound { round, change }).await
    }

    /// Adds `metrics` to the evaluation of the committed `round`.
    pub async fn attach_metrics(&self, round: RoundId, metrics: MetricValues) -> Result<RoundView> {
        check_metrics(&metrics)?;
        self.call_for_round(Request::AttachMetrics { round, metrics }).await
    }

    pub async fn get_round(&self, round: RoundId) -> Result<RoundView> {
        self.call_for_round(Request::GetRound { round }).await
    }

    /// Returns the view once the round is committed or aborted.
    pub async fn wait_round(&self, round: RoundId) -> Result<RoundView> {
        self.poll_round(Request::WaitRound { round, is_observer: true }).await
    }

    /// Like `wait_round`, and keeps the import of optimizer state into `round` from timing out.
    pub(crate) async fn wait_import_round(&self, round: RoundId) -> Result<RoundView> {
        self.poll_round(Request::WaitRound { round, is_observer: false }).await
    }

    async fn poll_round(&self, request: Request) -> Result<RoundView> {
        let is_final = |response: &Response| {
            !matches!(response, Response::Round(RoundView { state: RoundState::Open | RoundState::Closed, .. }))
        };
        expect_response!(self.poll_until(request, is_final).await?, Response::Round(view) => view)
    }

    /// Waits for an open round above `after` that invites the caller.
    pub async fn wait_next_round(&self, after: RoundId) -> Result<RoundView> {
        let response = self.poll_until(Request::WaitNextRound { after }, |response| *response != Response::Pending);
        expect_response!(response.await?, Response::Round(view) => view)
    }

    /// Returns every round, oldest first.
    pub async fn list_rounds(&self) -> Result<Vec<RoundSummary>> {
        let mut rounds: Vec<RoundSummary> = Vec::new();
        loop {
            let request =
                rounds.last().map_or(Request::ListRounds, |last| Request::ListRoundsBefore { round: last.round });
            let page = expect_response!(self.call(request).await?, Response::Rounds(page) => page)?;
            let is_last = page.len() < MAX_PAGE_LENGTH;
            rounds.extend(page.into_iter().rev());
            if is_last {
                rounds.reverse();
                return Ok(rounds);
            }
        }
    }

    pub async fn explain_round(&self, round: RoundId) -> Result<Explanation> {
        let response = self.call(Request::ExplainRound { round }).await?;
        expect_response!(response, Response::Explanation(explanation) => explanation)
    }

    pub async fn decline_round(&self, round: RoundId) -> Result<()> {
        self.call_for_done(Request::Decline { round }).await
    }

    pub async fn set_schedule(&self, schedule: Option<Schedule>) -> Result<()> {
        if let Some(schedule) = &schedule {
            self.check_option_support(&schedule.options).await?;
        }
        self.call_for_done(Request::SetSchedule(schedule)).await
    }

    /// Sets all of `values` or none. It fails with `UpgradeRequired` until every node has release 0.7.0.
    pub async fn change_settings(&self, values: Vec<SettingValue>) -> Result<()> {
        self.call_for_done(Request::ChangeSettings(values)).await
    }

    /// Makes the cluster refuse the offers whose `statistic` is above `limit`. `None` removes the limit.
    pub async fn set_update_limit(&self, statistic: Statistic, limit: Option<f32>) -> Result<()> {
        self.call_for_done(Request::SetUpdateLimit { statistic, limit: limit.map(Constant) }).await
    }

    pub async fn add_sites(&self, sites: Vec<NewSite>) -> Result<()> {
        self.call_for_done(Request::AddSites(sites)).await
    }

    pub async fn set_max_weight(&self, site: SiteId, max_weight: Option<u64>) -> Result<()> {
        self.call_for_done(Request::SetMaxWeight { site, max_weight }).await
    }

    pub async fn revoke_site(&self, site: SiteId) -> Result<()> {
        self.call_for_done(Request::RevokeSite { site }).await
    }

    pub async fn list_sites(&self) -> Result<Vec<SiteInfo>> {
        expect_response!(self.call(Request::ListSites).await?, Response::Sites(sites) => sites)
    }

    pub async fn add_node(&self, node: NodeSpec) -> Result<()> {
        self.call_for_done(Request::AddNode(node)).await
    }

    pub async fn drain_node(&self, node: NodeName) -> Result<()> {
        self.call_for_done(Request::DrainNode { node }).await
    }

    pub async fn remove_node(&self, node: NodeName, force: bool) -> Result<()> {
        self.call_for_done(Request::RemoveNode { node, force }).await
    }

    pub async fn list_nodes(&self) -> Result<Vec<NodeStatus>> {
        expect_response!(self.call(Request::ListNodes).await?, Response::Nodes(nodes) => nodes)
    }

    pub async fn get_status(&self) -> Result<ClusterStatus> {
        expect_response!(self.call(Request::GetStatus).await?, Response::Status(status) => *status)
    }

    pub async fn read_backup(&self, cursor: Option<BackupCursor>) -> Result<BackupRecord> {
        expect_response!(self.call(Request::ReadBackup(cursor)).await?, Response::BackupRecord(record) => record)
    }

    pub async fn recover_state(&self, options: RecoveryOptions) -> Result<()> {
        self.poll_until(Request::Recover(options), |response| *response != Response::Pending).await.map(drop)
    }

    pub async fn get_directory(&self) -> Result<(Vec<NodeSpec>, ClusterSettings)> {
        let response = self.call(Request::GetDirectory).await?;
        expect_response!(response, Response::Directory { nodes, settings } => (nodes, settings))
    }

    pub(crate) async fn call_for_round(&self, request: Request) -> Result<RoundView> {
        expect_response!(self.call(request).await?, Response::Round(view) => view)
    }

    async fn call_for_done(&self, request: Request) -> Result<()> {
        expect_response!(self.call(request).await?, Response::Done => ())
    }
}
