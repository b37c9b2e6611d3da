//! Compares an update of weights with its base during the pass that prepares it. No tensor is downloaded.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::protocol::control::{Request, Response, RoundSelector};
use shardfold_core::protocol::view::{Download, RoundState};

use crate::client::{Client, expect_response};
use crate::fetch::{build_base_geometry, has_averaged_lanes};
use crate::slice_hasher::{HashKind, SliceHasher};

/// The newest commits can be hidden from sites.
const MAX_SEARCHED_COMMIT_COUNT: usize = 4;

pub(crate) struct BaseComparison {
    pub base: RoundId,
    hasher: SliceHasher,
    /// For each slice with averaged lanes that this process checks.
    expected_digests: HashMap<SliceIndex, (HashKind, Digest)>,
    equal_slice_count: AtomicUsize,
    /// Ends the hashing, which in a trained update usually covers only its first slices.
    has_difference: AtomicBool,
}

impl BaseComparison {
    /// Takes each byte of the update once, in any order.
    pub fn add_range(&self, slice: SliceIndex, offset: u64, bytes: &[u8]) {
        if !self.has_difference.load(Ordering::Relaxed)
            && let Some(&(kind, expected)) = self.expected_digests.get(&slice)
            && let Some(actual) = self.hasher.add_range(kind, slice, offset, bytes)
        {
            self.equal_slice_count.fetch_add((actual == expected).into(), Ordering::Relaxed);
            self.has_difference.fetch_or(actual != expected, Ordering::Relaxed);
        }
    }

    pub fn are_own_slices_equal(&self) -> bool {
        self.equal_slice_count.load(Ordering::Relaxed) == self.expected_digests.len()
    }
}

impl Client {
    /// Prepares the comparison with `base`, or else with the latest commit before the open `round`. Returns `None` if
    /// this site may not read that result, or if a widened slice of it has no recorded digest.
    pub(super) async fn start_base_comparison(
        &self,
        round: RoundId,
        base: Option<RoundId>,
    ) -> Result<Option<BaseComparison>> {
        let download = match base {
            Some(base) => self.find_manifest(base).await?,
            None => self.find_previous_manifest(round).await?,
        };
        let Some(download) = download else { return Ok(None) };
        let geometry = build_base_geometry(&*self.get_vector().await?, download.kind);
        let value_digests = self.load_value_digests(&download).await?;
        let find_digest = |slice: SliceIndex| {
            let is_widened =
                || geometry.iterate_runs(geometry.get_slice_lanes(slice)).any(|run| run.lane_type != run.output_type);
            match value_digests.get(&slice) {
                Some(&digest) => Some((slice, (HashKind::UpdateValues, digest))),
                None if is_widened() => None,
                None => Some((slice, (HashKind::UpdateBytes, download.slices.get(slice.0 as usize)?.digest))),
            }
        };
        let slices = geometry.iterate_slices().filter(|&slice| self.is_own_slice(slice));
        let digests: Option<_> =
            slices.filter(|&slice| has_averaged_lanes(&geometry, slice)).map(find_digest).collect();
        Ok(digests.map(|expected_digests| BaseComparison {
            base: download.name.round,
            hasher: SliceHasher::new(geometry),
            expected_digests,
            equal_slice_count: AtomicUsize::new(0),
            has_difference: AtomicBool::new(false),
        }))
    }

    /// Returns the manifest of the latest commit before `round` that this site may read. `RoundSelector::Latest` would
    /// wait for the next commit after `recover --skip-silent`.
    async fn find_previous_manifest(&self, round: RoundId) -> Result<Option<Download>> {
        let previous = RoundId(round.0.saturating_sub(1));
        if let Some(download) = self.find_manifest(previous).await? {
            return Ok(Some(download));
        }
        let response = self.call(Request::ListRoundsBefore { round: previous }).await?;
        let summaries = expect_response!(response, Response::Rounds(summaries) => summaries)?;
        let kept =
            summaries.iter().rev().filter(|summary| summary.state == RoundState::Committed && !summary.is_deleted);
        for summary in kept.take(MAX_SEARCHED_COMMIT_COUNT) {
            if let Some(download) = self.find_manifest(summary.round).await? {
                return Ok(Some(download));
            }
        }
        Ok(None)
    }

    /// Returns `None` unless `round` has a result that this site may read. It releases the reader's pin in the same round trip.
    async fn find_manifest(&self, round: RoundId) -> Result<Option<Download>> {
        let reader = rand::random();
        let build_request = || Cow::Owned(Request::GetDownload { selector: RoundSelector::Exactly(round), reader });
        let release = Request::ReleaseDownload { round, reader, report: None };
        let result = match self.control.call_pipelined(build_request, Some(&release), self.timeout).await {
            Ok((Response::Download(download), _)) => Ok(*download),
            // The manifest of a cold round is pending at first.
            Ok(_) => self.fetch_manifest(round).await,
            Err(error) => Err(error),
        };
        match result {
            Err(outage) if outage.code.is_transient() => Err(outage),
            result => Ok(result.ok()),
        }
    }
}
