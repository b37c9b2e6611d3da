//! Selects the results that an update of weights must not equal.

use std::borrow::Cow;

use shardfold_core::error::Result;
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::control::{Request, Response, RoundSelector};
use shardfold_core::protocol::view::{Download, ResultVersion, RoundState, RoundSummary};

use crate::cache_file::known_results::{KnownResult, KnownResults};
use crate::client::{Client, expect_response};

/// The newest commits can be hidden from sites.
const MAX_SEARCHED_COMMIT_COUNT: usize = 4;
/// A site's first `submit` on a machine also reads the manifests of the earliest published model and of this many commits.
const EARLIER_COMMIT_COUNT: usize = 2;

fn select_earlier_commits(commits: &[RoundSummary]) -> impl Iterator<Item = &RoundSummary> {
    let (older, latest) = commits.split_at(commits.len().saturating_sub(EARLIER_COMMIT_COUNT));
    older.iter().find(|summary| summary.kind.is_publish()).into_iter().chain(latest)
}

impl Client {
    /// Returns `base`, or else the latest commit before the open `round`, and the earlier results that the site has seen.
    pub(super) async fn list_compared_results(&self, round: RoundId, base: Option<RoundId>) -> Result<KnownResults> {
        let download = match base {
            Some(base) => self.find_manifest(base, ResultVersion::Served).await?,
            None => self.find_previous_manifest(round).await?,
        };
        let mut known = KnownResults::load_results(self.profile_id, self.get_rank()).await?;
        if let Some(download) = &download {
            self.add_versions(&mut known, download).await?;
            self.add_earlier_commits(&mut known, download).await?;
        }
        known.clone().store_results(self.profile_id, self.get_rank()).await?;
        known.results.retain(|result| result.round <= base.unwrap_or(round));
        Ok(known)
    }

    pub(super) async fn forget_deleted_results(&self) -> Result<()> {
        let mut known = KnownResults::load_results(self.profile_id, self.get_rank()).await?;
        known.deleted_digests.clear();
        known.store_results(self.profile_id, self.get_rank()).await
    }

    /// Adds the `served` result and, if that is rounded, the unrounded one.
    async fn add_versions(&self, known: &mut KnownResults, served: &Download) -> Result<()> {
        known.add_result(KnownResult::new(served));
        if served.rounding.is_some()
            && let Some(unrounded) = self.find_manifest(served.name.round, ResultVersion::Unrounded).await?
        {
            known.add_result(KnownResult::new(&unrounded));
        }
        Ok(())
    }

    async fn add_earlier_commits(&self, known: &mut KnownResults, base: &Download) -> Result<()> {
        if std::mem::replace(&mut known.has_earlier_commits, true) || base.name.round == RoundId(1) {
            return Ok(());
        }
        let mut commits = self.list_commits(base.name.round).await?;
        for summary in select_earlier_commits(&commits).filter(|summary| summary.is_deleted) {
            let digest = self.get_round(summary.round).await?.deleted_digest;
            known.deleted_digests.extend(digest.map(|digest| (summary.round, digest)));
        }
        commits.retain(|summary| !summary.is_deleted);
        for summary in select_earlier_commits(&commits) {
            if let Some(download) = self.find_manifest(summary.round, ResultVersion::Served).await?
                && download.layout_id == base.layout_id
            {
                self.add_versions(known, &download).await?;
            }
        }
        self.add_versions(known, base).await
    }

    /// The result of a round with one site is what that site has trained, and may train again after a rollback.
    pub(super) async fn is_own_result(&self, round: RoundId) -> Result<bool> {
        let summary = self.list_rounds_before(RoundId(round.0 + 1)).await?.pop();
        let has_one_site = summary.is_some_and(|summary| !summary.kind.is_publish() && summary.accepted_count == 1);
        // A site's view names no other site.
        Ok(has_one_site && !self.get_round(round).await?.accepted.is_empty())
    }

    async fn list_rounds_before(&self, round: RoundId) -> Result<Vec<RoundSummary>> {
        let response = self.call(Request::ListRoundsBefore { round }).await?;
        expect_response!(response, Response::Rounds(summaries) => summaries)
    }

    /// Returns the commits before `round`, in ascending order.
    async fn list_commits(&self, round: RoundId) -> Result<Vec<RoundSummary>> {
        let mut summaries = self.list_rounds_before(round).await?;
        summaries.retain(|summary| summary.state == RoundState::Committed);
        Ok(summaries)
    }

    /// Returns the manifest of the latest commit before `round` that this site may read. `RoundSelector::Latest` would
    /// wait for the next commit after `recover --skip-silent`.
    async fn find_previous_manifest(&self, round: RoundId) -> Result<Option<Download>> {
        let previous = RoundId(round.0.saturating_sub(1));
        if let Some(download) = self.find_manifest(previous, ResultVersion::Served).await? {
            return Ok(Some(download));
        }
        let commits = self.list_commits(previous).await?;
        for summary in commits.iter().rev().filter(|summary| !summary.is_deleted).take(MAX_SEARCHED_COMMIT_COUNT) {
            if let Some(download) = self.find_manifest(summary.round, ResultVersion::Served).await? {
                return Ok(Some(download));
            }
        }
        Ok(None)
    }

    /// Returns `None` unless `round` has a result that this site may read. It releases the reader's pin in the same round trip.
    async fn find_manifest(&self, round: RoundId, version: ResultVersion) -> Result<Option<Download>> {
        let reader = rand::random();
        let selector = RoundSelector::Exactly(round);
        let build_request = || Cow::Owned(Request::GetDownload { selector, reader, version: Some(version) });
        let release = Request::ReleaseDownload { round, reader, report: None };
        let result = match self.control.call_pipelined(build_request, Some(&release), self.timeout).await {
            Ok((Response::Download(download), _)) => Ok(*download),
            // The manifest of a cold round is pending at first.
            Ok(_) => {
                let download = self.get_download(selector, version, reader).await;
                self.release_download(round, reader, None).await;
                download
            }
            Err(error) => Err(error),
        };
        match result {
            Err(outage) if outage.code.is_transient() => Err(outage),
            result => Ok(result.ok()),
        }
    }
}
