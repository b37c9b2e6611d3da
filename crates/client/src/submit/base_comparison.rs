//! Compares an update of weights with its base and with earlier commits, during the pass that prepares it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, Result};
use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec, get_length};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::LaneType;
use shardfold_core::protocol::control::Request;
use shardfold_core::protocol::view::ResultVersion;

use super::training_check::OPTION_NAME;
use crate::cache_file::known_results::KnownResult;
use crate::client::Client;
use crate::fetch::{build_base_geometry, has_averaged_lanes, is_widened};
use crate::parallel::run_blocking;
use crate::slice_hasher::{HashKind, SliceHasher};
use crate::source::RangeSource;
use crate::widening::truncate_lanes;

/// A result that the update has equaled so far.
#[derive(Default)]
struct Candidate {
    round: RoundId,
    version: ResultVersion,
    /// The digest that shows a slice to be equal, and whether any other digest shows it to differ.
    expected_digests: HashMap<SliceIndex, (HashKind, Digest, bool)>,
    /// The slices with averaged lanes that this process checks, until they are found equal.
    undecided_slices: BTreeSet<SliceIndex>,
    has_equal_slice: bool,
    /// A slice with copied lanes differs, in those or in trained ones.
    has_different_slice: bool,
}

pub(crate) struct BaseComparison {
    /// The latest of the compared rounds.
    base: Option<RoundId>,
    bytes_hasher: SliceHasher,
    /// For the candidates that are rounded. One model has one `ResultRounding`.
    rounded_hasher: SliceHasher,
    values_hasher: SliceHasher,
    /// The hashing ends with the last one, which in a trained update is usually after its first slices.
    candidates: Mutex<Vec<Candidate>>,
    /// `KnownResults::deleted_digests`. If there are any, `update_digests` gets every slice's.
    deleted_digests: BTreeMap<RoundId, Digest>,
    update_digests: Mutex<Vec<(SliceIndex, Digest)>>,
}

impl Candidate {
    fn new(result: &KnownResult, vector: &VectorSpec, slices: &BTreeSet<SliceIndex>) -> Self {
        let geometry = build_base_geometry(vector, result.kind, result.rounding.as_ref());
        let find_digest = |&slice: &SliceIndex| {
            let iterate_runs = || geometry.iterate_runs(geometry.get_slice_lanes(slice));
            let expected = match result.value_digests.get(&slice) {
                Some(&digest) => (HashKind::UpdateValues, digest, true),
                None if iterate_runs().any(is_widened) => return None,
                None => {
                    let digest = *result.slice_digests.get(slice.0 as usize)?;
                    let kind = if result.rounding.is_some() { HashKind::ResultBytes } else { HashKind::UpdateBytes };
                    (kind, digest, iterate_runs().all(|run| run.lane_type != LaneType::Byte))
                }
            };
            Some((slice, expected))
        };
        let expected_digests = slices.iter().filter_map(find_digest).collect();
        Self {
            round: result.round,
            version: result.version,
            expected_digests,
            undecided_slices: slices.clone(),
            ..Self::default()
        }
    }

    fn is_equal_without_download(&self) -> bool {
        self.has_equal_slice && !self.has_different_slice
    }

    fn find_digest(&self, slice: SliceIndex, kind: HashKind) -> Option<(Digest, bool)> {
        let &(expected_kind, digest, is_conclusive) = self.expected_digests.get(&slice)?;
        (expected_kind == kind).then_some((digest, is_conclusive))
    }
}

impl BaseComparison {
    /// Takes the `bytes` of each range of `lanes` of the update once, in any order.
    pub fn add_lanes(&self, slice: SliceIndex, lanes: Range<u64>, bytes: &[u8]) {
        let is_needed = |kind| {
            self.is_recorded(kind)
                || self.candidates.lock().iter().any(|candidate| candidate.find_digest(slice, kind).is_some())
        };
        let offset = self.bytes_hasher.geometry.get_input_range(lanes.clone()).start;
        let hashers = [(HashKind::UpdateBytes, &self.bytes_hasher), (HashKind::UpdateValues, &self.values_hasher)];
        for (kind, hasher) in hashers.into_iter().filter(|&(kind, _)| is_needed(kind)) {
            self.compare_digest(slice, kind, hasher.add_range(kind, slice, offset, bytes));
        }
        let (kind, geometry) = (HashKind::ResultBytes, &self.rounded_hasher.geometry);
        if is_needed(kind) {
            let offset = geometry.get_output_range(lanes.clone()).start;
            match truncate_lanes(geometry, lanes, bytes) {
                Some(rounded) => {
                    self.compare_digest(slice, kind, self.rounded_hasher.add_range(kind, slice, offset, &rounded))
                }
                None => self.candidates.lock().retain(|candidate| candidate.find_digest(slice, kind).is_none()),
            }
        }
    }

    fn is_recorded(&self, kind: HashKind) -> bool {
        kind == HashKind::UpdateBytes && !self.deleted_digests.is_empty()
    }

    /// Returns the deleted rounds whose result has the `update_digests` of all ranks.
    fn find_deleted_rounds(&self, mut update_digests: Vec<(SliceIndex, Digest)>) -> impl Iterator<Item = RoundId> {
        update_digests.sort_by_key(|&(slice, _)| slice);
        let parts: Vec<_> = update_digests.iter().map(|(_, digest)| digest.0.as_slice()).collect();
        let actual = Digest::hash_parts(&parts);
        self.deleted_digests.iter().filter(move |(_, digest)| **digest == actual).map(|(&round, _)| round)
    }

    /// `actual` is `None` until the slice is complete.
    fn compare_digest(&self, slice: SliceIndex, kind: HashKind, actual: Option<Digest>) {
        let Some(actual) = actual else { return };
        if self.is_recorded(kind) {
            self.update_digests.lock().push((slice, actual));
        }
        self.candidates.lock().retain_mut(|candidate| {
            let Some((expected, is_conclusive)) = candidate.find_digest(slice, kind) else { return true };
            if actual == expected {
                candidate.has_equal_slice |= candidate.undecided_slices.remove(&slice);
            }
            candidate.has_different_slice |= actual != expected;
            actual == expected || !is_conclusive
        });
    }
}

fn hash_update_values(geometry: &Geometry, source: &dyn RangeSource, slice: SliceIndex) -> Result<Option<Digest>> {
    let (hasher, mut bytes, mut digest) = (SliceHasher::new(geometry.clone()), Vec::new(), None);
    for block in 0..geometry.get_block_count(slice) {
        let range = geometry.get_input_range(geometry.get_block_lanes(slice, block));
        bytes.resize(get_length(&range), 0);
        source.read_range(range.start, &mut bytes)?;
        digest = hasher.add_range(HashKind::UpdateValues, slice, range.start, &bytes);
    }
    Ok(digest)
}

impl Client {
    /// Prepares the comparison with `base`, or else with the latest commit before the open `round`, and with earlier ones.
    pub(super) async fn start_base_comparison(&self, round: RoundId, base: Option<RoundId>) -> Result<BaseComparison> {
        let (vector, known) = (self.get_vector().await?, self.list_compared_results(round, base).await?);
        let geometry = Geometry::new(&vector, RoundKind::Average);
        let is_checked = |&slice: &SliceIndex| self.is_own_slice(slice) && has_averaged_lanes(&geometry, slice);
        let slices = geometry.iterate_slices().filter(is_checked).collect();
        let results = known.results.iter().filter(|result| result.layout_id == vector.layout_id);
        let rounding = results.clone().filter_map(|result| result.rounding.as_ref()).next_back();
        Ok(BaseComparison {
            deleted_digests: known.deleted_digests.clone(),
            update_digests: Mutex::default(),
            base: results.clone().map(|result| result.round).max(),
            candidates: Mutex::new(results.map(|result| Candidate::new(result, &vector, &slices)).collect()),
            bytes_hasher: SliceHasher::new(geometry.clone()),
            rounded_hasher: SliceHasher::new(geometry.clone().round_result(rounding)),
            values_hasher: SliceHasher::new(geometry),
        })
    }

    /// Returns the rounds that the update equals, the latest first. Every rank calls this after the pass over `source`.
    pub(super) async fn find_equal_rounds(
        &self,
        comparison: Option<Arc<BaseComparison>>,
        source: &Arc<dyn RangeSource>,
    ) -> Result<Vec<RoundId>> {
        let base = comparison.as_ref().and_then(|comparison| comparison.base);
        let update_digests = comparison.as_ref().map(|comparison| comparison.update_digests.lock().clone());
        let update_digests = self.gather_rank_values(update_digests.unwrap_or_default()).await?.concat();
        let mut candidates = Vec::new();
        if let Some(comparison) = comparison {
            let deleted_rounds = comparison.find_deleted_rounds(update_digests);
            candidates.extend(deleted_rounds.map(|round| Candidate { round, ..Candidate::default() }));
            if candidates.is_empty() && !comparison.deleted_digests.is_empty() {
                self.forget_deleted_results().await?;
            }
            candidates.append(&mut comparison.candidates.lock());
        }
        let rounds = self.intersect_rank_rounds(candidates.iter().map(|candidate| candidate.round).collect()).await?;
        if rounds.is_empty() {
            return Ok(rounds);
        }
        let mut equal_rounds = Vec::new();
        for candidate in candidates.into_iter().filter(|candidate| rounds.contains(&candidate.round)) {
            let (round, is_base) = (candidate.round, Some(candidate.round) == base);
            if Box::pin(self.is_equal_candidate(candidate, is_base, source)).await?
                && (is_base || self.is_own_result(round).await != Ok(true))
            {
                equal_rounds.push(round);
            }
        }
        self.intersect_rank_rounds(equal_rounds).await
    }

    /// If a download fails, the slices that could be compared decide. Only the base is awaited without an equal one.
    async fn is_equal_candidate(
        &self,
        mut candidate: Candidate,
        is_base: bool,
        source: &Arc<dyn RangeSource>,
    ) -> Result<bool> {
        let round = candidate.round;
        match self.compare_undecided_slices(&mut candidate, source).await {
            Err(error) if error.code.is_transient() && (is_base || candidate.has_equal_slice) => {}
            outcome => return Ok(outcome.unwrap_or(candidate.is_equal_without_download())),
        }
        // Like the offer, this outlasts an outage of the coordinators. That of the holders ends the submit.
        self.control.call(&Request::GetRound { round }, self.get_outage_timeout()).await?;
        match self.compare_undecided_slices(&mut candidate, source).await {
            Err(error) if error.code.is_transient() => {
                let message = format!(
                    "cannot tell whether the update equals round {round}, so no offer was made: {error}. Repeat the \
                     submit, or skip this check with {OPTION_NAME}"
                );
                Err(Error::new(error.code, message))
            }
            outcome => Ok(outcome.unwrap_or(candidate.is_equal_without_download())),
        }
    }

    async fn intersect_rank_rounds(&self, mut rounds: Vec<RoundId>) -> Result<Vec<RoundId>> {
        let rounds_by_rank = self.gather_rank_values(rounds.clone()).await?;
        rounds.retain(|round| rounds_by_rank.iter().all(|others| others.contains(round)));
        rounds.sort_by(|first, second| second.cmp(first));
        Ok(rounds)
    }

    /// Downloads the slices that no digest has decided, in batches of doubling size, until one differs.
    async fn compare_undecided_slices(&self, candidate: &mut Candidate, source: &Arc<dyn RangeSource>) -> Result<bool> {
        // Reversed indexes spread the first batches over the model, of which training may change only a part.
        let mut slices: Vec<_> = candidate.undecided_slices.iter().copied().rev().enumerate().collect();
        slices.sort_by_key(|(index, _)| index.reverse_bits());
        let geometry = Arc::new(Geometry::new(&*self.get_vector().await?, RoundKind::Average));
        let mut compared_count = 0;
        while compared_count < slices.len() {
            let batch: BTreeSet<_> =
                slices[compared_count..].iter().take(compared_count.max(1)).map(|(_, slice)| *slice).collect();
            compared_count += batch.len();
            let expected =
                self.fetch_value_digests(candidate.round, candidate.version, batch.iter().copied().collect()).await?;
            for slice in batch {
                let (geometry, source) = (geometry.clone(), source.clone());
                let actual = run_blocking(move || hash_update_values(&geometry, &*source, slice)).await?;
                if actual.is_none() || actual.as_ref() != expected.get(&slice) {
                    return Ok(false);
                }
                candidate.has_equal_slice |= candidate.undecided_slices.remove(&slice);
            }
        }
        Ok(true)
    }
}
