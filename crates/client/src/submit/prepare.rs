//! The one pass over an update, before its offer, that validates its values and computes its digests.

use std::ops::Range;
use std::sync::Arc;

use shardfold_core::arithmetic::{InvalidLane, MAX_WEIGHT, validate_update};
use shardfold_core::chain::Offer;
use shardfold_core::digest::{Digest, DigestTree, InputDigests, SliceDigests};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::{Layout, TensorSpec};
use shardfold_core::statistics::PartialStatistics;
use shardfold_core::update_kind::UpdateDtype;

use super::base_comparison::BaseComparison;
use super::block_tags::{BlockTags, TagKey, TagSecret, locate_slice_tags};
use super::digest_cache::DigestCache;
use super::prefetch::{MAX_WINDOW_BYTES, PrefetchWindow};
use super::tag_list::TagList;
use crate::block_buffer::BlockBuffer;
use crate::client::Client;
use crate::narrowed_source::apply_narrowing;
use crate::narrowing::Narrowing;
use crate::parallel::{map_parallel, run_blocking};
use crate::progress::{Phase, Progress};
use crate::source::RangeSource;

/// One thread reads about this many consecutive bytes at a time, so that it can prefetch them.
const BATCH_BYTES: usize = 32 << 20;
/// The digests of this many blocks, 28 MiB with their tags, wait in memory until they are chained in order.
const MAX_PENDING_BLOCK_COUNT: usize = 512 << 10;
/// A smaller update is read again in a few seconds, even from a slow disk.
const MIN_CACHED_UPDATE_BYTES: u64 = 1 << 30;

/// A validated and checksummed update. It can be submitted to any number of rounds with its `UpdateDtype`.
#[derive(Clone)]
pub struct PreparedUpdate {
    pub(super) source: Arc<dyn RangeSource>,
    pub(super) geometry: Arc<Geometry>,
    pub(super) tree: Arc<DigestTree>,
    pub(super) tags: Arc<BlockTags>,
    pub(super) layout_id: Digest,
    pub(super) offer: Offer,
}

pub(super) struct ScanOptions {
    pub weight: u64,
    /// Replaces the model's layout in an error message.
    pub new_layout: Option<Arc<Layout>>,
    /// Receives the bytes that the pass reads.
    pub comparison: Option<Arc<BaseComparison>>,
}

/// What reading one slice of an update yields.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct SliceScan {
    pub digests: SliceDigests,
    pub statistics: PartialStatistics,
}

/// What reading a whole update yields.
#[derive(serde::Serialize, serde::Deserialize)]
pub(super) struct UpdateScan {
    pub secret: TagSecret,
    pub scans: Vec<SliceScan>,
    pub tags: TagList,
}

pub(crate) fn build_digest_tree(scans: &[SliceScan]) -> DigestTree {
    DigestTree::new(&scans.iter().map(|scan| scan.digests).collect::<Vec<_>>())
}

pub(super) fn check_weight(weight: u64) -> Result<()> {
    if (1..=MAX_WEIGHT).contains(&weight) {
        return Ok(());
    }
    Err(Error::new(ErrorCode::InvalidArgument, format!("the weight {weight} is not from 1 to 2^40 ({MAX_WEIGHT})")))
}

pub(super) fn count_update_bytes(geometry: &Geometry) -> u64 {
    geometry.get_input_range(0..geometry.lane_count).end
}

fn find_cache(profile_id: Digest, source: &dyn RangeSource, geometry: &Geometry, weight: u64) -> Option<DigestCache> {
    let is_large = count_update_bytes(geometry) >= MIN_CACHED_UPDATE_BYTES;
    #[cfg(feature = "failpoints")]
    let is_large = is_large || fail::eval("client-cache-any-update", |_| ()).is_some();
    let fingerprint = is_large.then(|| source.compute_fingerprint())??;
    DigestCache::new(profile_id, Digest::hash_parts(&[&fingerprint.0, &weight.to_le_bytes()]))
}

impl PreparedUpdate {
    fn new(
        source: Arc<dyn RangeSource>,
        geometry: Arc<Geometry>,
        layout_id: Digest,
        UpdateScan { secret, scans, tags }: UpdateScan,
        weight: u64,
    ) -> Self {
        let tree = Arc::new(build_digest_tree(&scans));
        let statistics = scans.iter().map(|scan| scan.statistics).reduce(PartialStatistics::merge_statistics);
        #[cfg(feature = "failpoints")]
        let statistics = fail::eval("client-understate-magnitude", |_| PartialStatistics::default()).or(statistics);
        let (digest, statistics) = (tree.get_root(), statistics.map(Into::into));
        let update_dtype = source.get_narrowing().map(|(narrowing, _)| narrowing.dtype).unwrap_or_default();
        let offer = Offer { weight, digest, statistics, update_dtype, has_content_proof: true, ..Offer::default() };
        #[cfg(feature = "failpoints")]
        let offer = Offer { has_content_proof: fail::eval("client-omit-content-proof", |_| ()).is_none(), ..offer };
        let block_counts = geometry.iterate_slices().map(|slice| geometry.get_block_count(slice));
        let tags = Arc::new(BlockTags::new(&secret, tags, block_counts));
        Self { source, geometry, tree, tags, layout_id, offer }
    }
}

impl Client {
    /// `source` is an update of the selected model, whose layout is downloaded unless `dtype` is `F32`.
    pub(super) async fn narrow_source(
        &self,
        source: Arc<dyn RangeSource>,
        dtype: UpdateDtype,
    ) -> Result<Arc<dyn RangeSource>> {
        if dtype.is_f32() {
            return Ok(source);
        }
        Ok(apply_narrowing(source, Narrowing::new(&*Box::pin(self.get_layout()).await?, dtype)))
    }

    /// Returns the update with the digests of an earlier process, if its files seem unchanged. It reads no tensor.
    pub(super) async fn load_cached_update(
        &self,
        source: Arc<dyn RangeSource>,
        weight: u64,
    ) -> Result<Option<PreparedUpdate>> {
        let vector = self.get_vector().await?;
        let geometry = Arc::new(Geometry::new(&vector, RoundKind::Average));
        let scan = find_cache(self.profile_id, &*source, &geometry, weight).and_then(|cache| cache.load_scan());
        Ok(scan.map(|scan| PreparedUpdate::new(source, geometry, vector.layout_id, scan, weight)))
    }

    pub(super) async fn prepare_source(
        &self,
        source: Arc<dyn RangeSource>,
        weight: u64,
        comparison: Option<Arc<BaseComparison>>,
        progress: &Progress,
    ) -> Result<PreparedUpdate> {
        let (vector, options) = (self.get_vector().await?, ScanOptions { weight, new_layout: None, comparison });
        let geometry = Geometry::new(&vector, RoundKind::Average);
        self.prepare_geometry(source, geometry, vector.layout_id, options, progress).await
    }

    pub(super) async fn prepare_geometry(
        &self,
        source: Arc<dyn RangeSource>,
        geometry: Geometry,
        layout_id: Digest,
        ScanOptions { weight, new_layout, comparison }: ScanOptions,
        progress: &Progress,
    ) -> Result<PreparedUpdate> {
        let geometry = Arc::new(geometry);
        progress.set_total_bytes(count_update_bytes(&geometry));
        progress.set_phase(Phase::Checking);
        let cache = find_cache(self.profile_id, &*source, &geometry, weight);
        let slices = geometry.iterate_slices().filter(|&slice| self.is_own_slice(slice)).collect();
        let secret: TagSecret = self.share_first_value(rand::random()).await?;
        let mut tags = TagList::default();
        let tagging = Some((TagKey::new(&secret), &mut tags));
        let scan = scan_update(source.clone(), geometry.clone(), slices, weight, tagging, comparison).await?;
        source.check_unchanged()?;
        let verified_source = source.clone();
        run_blocking(move || verified_source.verify_checksums()).await?;
        let scans = match scan {
            Ok(scans) => self.gather_slice_values(scans).await?,
            Err(lane) => {
                let layout = if let Some(layout) = new_layout { layout } else { self.get_layout().await? };
                return Err(describe_invalid_lane(&layout, &geometry, &*source, lane, weight)?);
            }
        };
        let scan = UpdateScan { secret, scans, tags: self.gather_tags(&geometry, tags).await? };
        cache.inspect(|cache| cache.store_scan(&scan));
        Ok(PreparedUpdate::new(source, geometry, layout_id, scan, weight))
    }

    /// Takes the tags of this rank's slices, and returns those of all slices.
    async fn gather_tags(&self, geometry: &Geometry, own_tags: TagList) -> Result<TagList> {
        if self.ranks.is_none() {
            return Ok(own_tags);
        }
        let own_slices = geometry.iterate_slices().filter(|&slice| self.is_own_slice(slice));
        let ranges = locate_slice_tags(own_slices.map(|slice| geometry.get_block_count(slice)));
        let by_slice = ranges.into_iter().map(|indexes| own_tags.read_tags(indexes)).collect::<Result<_>>()?;
        let mut tags = TagList::default();
        self.gather_slice_values(by_slice)
            .await?
            .into_iter()
            .try_for_each(|slice_tags| tags.append_tags(&slice_tags))?;
        Ok(tags)
    }
}

/// Returns the digests and statistics of `slices`, or the first invalid lane. The list in `tagging` gets their tags.
pub(crate) async fn scan_update(
    source: Arc<dyn RangeSource>,
    geometry: Arc<Geometry>,
    slices: Vec<SliceIndex>,
    weight: u64,
    tagging: Option<(TagKey, &mut TagList)>,
    comparison: Option<Arc<BaseComparison>>,
) -> Result<std::result::Result<Vec<SliceScan>, InvalidLane>> {
    let blocks_per_batch = BATCH_BYTES / geometry.get_max_block_bytes();
    let mut batches: Vec<(SliceIndex, Range<u32>)> = Vec::new();
    for &slice in &slices {
        let block_count = geometry.get_block_count(slice);
        let starts = (0..block_count).step_by(blocks_per_batch);
        batches.extend(starts.map(|start| (slice, start..block_count.min(start + blocks_per_batch as u32))));
    }
    let mut digests = vec![InputDigests::default(); geometry.slice_count as usize];
    let mut statistics = vec![PartialStatistics::default(); digests.len()];
    let (key, mut tags) = tagging.unzip();
    let scan_batch = Arc::new(move |(slice, blocks): &(SliceIndex, Range<u32>)| -> Result<_> {
        let (mut digests, mut statistics) = (Vec::with_capacity(blocks.len()), PartialStatistics::default());
        let mut tags = Vec::with_capacity(blocks.len());
        let (mut window, end) =
            (PrefetchWindow::default(), geometry.get_input_range(geometry.get_block_lanes(*slice, blocks.end - 1)).end);
        for block in blocks.clone() {
            let lanes = geometry.get_block_lanes(*slice, block);
            let range = geometry.get_input_range(lanes.clone());
            if let Some(ahead) = window.advance_window(range.clone(), MAX_WINDOW_BYTES, end) {
                source.prefetch_range(ahead);
            }
            let mut buffer = BlockBuffer::read_range(&source, range.clone())?;
            let input = buffer.round_block(range);
            match validate_update(&geometry, lanes.clone(), input.values, weight) {
                Ok(block_statistics) => statistics = statistics.merge_statistics(block_statistics),
                Err(lane) => return Ok(Err(lane)),
            }
            digests.push(InputDigests::from_block(block, input.get_stored_bytes()));
            tags.extend(key.as_ref().map(|key| key.compute_tag(*slice, block, input.get_stored_bytes())));
            if let Some(comparison) = &comparison {
                comparison.add_lanes(*slice, lanes, input.values);
            }
        }
        Ok(Ok((slice.0 as usize, digests, statistics, tags)))
    });
    for window in batches.chunks(MAX_PENDING_BLOCK_COUNT.div_ceil(blocks_per_batch)) {
        let scan_batch = scan_batch.clone();
        for result in map_parallel(window.to_vec(), move |batch, _| scan_batch(batch)).await? {
            match result {
                Ok((index, blocks, batch_statistics, batch_tags)) => {
                    tags.as_mut().map_or(Ok(()), |tags| tags.append_tags(&batch_tags))?;
                    blocks.into_iter().for_each(|block| digests[index].append_block(block));
                    statistics[index] = statistics[index].merge_statistics(batch_statistics);
                }
                Err(lane) => return Ok(Err(lane)),
            }
        }
    }
    let finish_scan =
        |index: usize| SliceScan { digests: digests[index].finish_slice(), statistics: statistics[index] };
    Ok(Ok(slices.iter().map(|slice| finish_scan(slice.0 as usize)).collect()))
}

fn describe_invalid_lane(
    layout: &Layout,
    geometry: &Geometry,
    source: &dyn RangeSource,
    InvalidLane(lane): InvalidLane,
    weight: u64,
) -> Result<Error> {
    let (tensor, index) = layout.locate_lane(lane).expect("the lane is in the vector");
    let range = geometry.get_input_range(lane..lane + 1);
    let mut bytes = vec![0; get_length(&range)];
    source.read_range(range.start, &mut bytes)?;
    let mut values = [0.0];
    crate::values::decode_values(tensor.lane_type, &bytes, &mut values);
    let cause = match values[0] {
        value if value.is_nan() => "NaN".into(),
        value if value.is_infinite() => format!("{}infinity", if value < 0.0 { "-" } else { "" }),
        value => format!("{value:e}, and its product with the weight {weight} exceeds 2^100"),
    };
    let TensorSpec { name, shape, .. } = tensor;
    let message = format!(
        "tensor {name:?} of shape {shape:?}: the value at flat index {index} is {cause}. If training has not diverged and \
         the tensor is a mask or a similar buffer, the operator must exclude it from the average, with `model publish FILE \
         --copy GLOB` or `--freeze GLOB`"
    );
    Ok(Error::new(ErrorCode::InvalidValue, message))
}
