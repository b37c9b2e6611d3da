//! The digests of the results that a site has seen, in the user's cache directory. They outlast the results' retention.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::geometry::RoundKind;
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::ResultRounding;
use shardfold_core::protocol::view::{Download, ResultVersion};

use super::CacheFile;
use crate::parallel::run_blocking;

const MAX_KNOWN_ROUND_COUNT: usize = 6;

/// The `HashKind::ResultValues` of slices.
pub(crate) type ValueDigests = BTreeMap<SliceIndex, Digest>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KnownResult {
    pub round: RoundId,
    pub kind: RoundKind,
    #[serde(default)]
    pub rounding: Option<ResultRounding>,
    #[serde(default)]
    pub version: ResultVersion,
    pub layout_id: Digest,
    /// Those of the manifest.
    pub slice_digests: Vec<Digest>,
    pub value_digests: ValueDigests,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct KnownResults {
    /// They have one layout, and are in the order in which they were last seen.
    pub results: Vec<KnownResult>,
    /// A `submit` has added the commits from before the site's first round.
    pub has_earlier_commits: bool,
    /// The result digests of those that were deleted by then. Each costs a hash of the whole update, so they are kept only
    /// until an update differs from them.
    #[serde(default)]
    pub deleted_digests: BTreeMap<RoundId, Digest>,
}

impl KnownResult {
    pub fn new(download: &Download) -> Self {
        let slice_digests = download.slices.iter().map(|slice| slice.digest).collect();
        let (round, kind, layout_id) = (download.name.round, download.kind, download.layout_id);
        Self {
            round,
            kind,
            rounding: download.rounding.clone(),
            version: download.get_version(),
            layout_id,
            slice_digests,
            value_digests: ValueDigests::new(),
        }
    }

    /// A rollback commits the same bytes under another number.
    pub fn has_same_bytes(&self, other: &Self) -> bool {
        self.slice_digests == other.slice_digests
    }
}

impl KnownResults {
    /// Makes `result` the last one. Above the limit it removes the first round, except the earliest published model.
    pub fn add_result(&mut self, mut result: KnownResult) {
        if self.results.iter().any(|known| known.layout_id != result.layout_id) {
            *self = Self::default();
        }
        for known in self.results.extract_if(.., |known| known.has_same_bytes(&result)).collect::<Vec<_>>() {
            result.value_digests.extend(known.value_digests);
        }
        self.results.push(result);
        if BTreeSet::from_iter(self.results.iter().map(|known| known.round)).len() > MAX_KNOWN_ROUND_COUNT {
            let kept = self.results.iter().filter(|known| known.kind.is_publish()).map(|known| known.round).min();
            let removed = self.results.iter().map(|known| known.round).find(|&round| Some(round) != kept);
            self.results.retain(|known| Some(known.round) != removed);
        }
    }

    /// Each rank fetches and checks the same slices, and has its own file.
    fn locate_file(profile_id: Digest, rank: usize) -> Option<CacheFile> {
        CacheFile::locate(profile_id, &format!("results-{rank}.json"))
    }

    pub async fn load_results(profile_id: Digest, rank: usize) -> Result<Self> {
        let file = Self::locate_file(profile_id, rank);
        run_blocking(move || Ok(file.and_then(|file| file.load_value()).unwrap_or_default())).await
    }

    pub async fn store_results(self, profile_id: Digest, rank: usize) -> Result<()> {
        let Some(file) = Self::locate_file(profile_id, rank) else { return Ok(()) };
        if let Err(error) = run_blocking(move || Ok(file.store_value(&self))).await? {
            tracing::debug!("cannot record the digests of results: {error}");
        }
        Ok(())
    }
}
