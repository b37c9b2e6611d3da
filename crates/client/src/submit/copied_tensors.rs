//! Finds a copied tensor from which a site has subtracted the base, as it does with the averaged ones.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use shardfold_core::error::Result;
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::{LaneType, Layout};
use shardfold_core::protocol::control::RoundSelector;

use crate::client::Client;
use crate::parallel::run_blocking;
use crate::slice_hasher::find_partition_point;
use crate::source::{RangeSink, RangeSource};

/// Bounds the download of a site whose copied tensors are zero in the base too, unless `MIN_SLICE_LIMIT` slices are larger.
const MAX_FETCHED_BYTES: usize = 16 << 20;
/// A tensor can start with zeros at the end of a slice.
const MIN_SLICE_LIMIT: usize = 2;
const FIRST_READ_BYTES: u64 = 4 << 10;
const MAX_READ_BYTES: u64 = 1 << 20;

/// Finds the first of `ranges` that has a nonzero byte.
struct NonzeroSink {
    /// In ascending order.
    ranges: Vec<Range<u64>>,
    first_index: AtomicUsize,
}

impl RangeSink for NonzeroSink {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let end = offset + bytes.len() as u64;
        let ranges = self.ranges.iter().enumerate().skip(self.ranges.partition_point(|range| range.end <= offset));
        for (index, range) in ranges.take_while(|(_, range)| range.start < end) {
            if !is_zero(&bytes[(range.start.max(offset) - offset) as usize..(range.end.min(end) - offset) as usize]) {
                self.first_index.fetch_min(index, Ordering::Relaxed);
            }
        }
        Ok(())
    }
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

fn is_range_zero(source: &dyn RangeSource, mut range: Range<u64>) -> Result<bool> {
    let (mut buffer, mut read_bytes) = (Vec::new(), FIRST_READ_BYTES);
    while !range.is_empty() && is_zero(&buffer) {
        buffer.resize(get_length(&range).min(read_bytes as usize), 0);
        source.read_range(range.start, &mut buffer)?;
        (range.start, read_bytes) = (range.start + buffer.len() as u64, MAX_READ_BYTES);
    }
    Ok(is_zero(&buffer))
}

/// Returns the name and the lanes of each copied tensor of zeros. A single element is no evidence: a counter can be reset.
fn list_zero_tensors(
    layout: &Layout,
    geometry: &Geometry,
    source: &dyn RangeSource,
) -> Result<Vec<(String, Range<u64>)>> {
    let (mut tensors, mut lanes) = (Vec::new(), 0..0);
    for tensor in &layout.tensors {
        lanes = lanes.end..lanes.end + tensor.get_lane_count();
        if tensor.lane_type == LaneType::Byte
            && tensor.shape.iter().product::<u64>() > 1
            && is_range_zero(source, geometry.get_input_range(lanes.clone()))?
        {
            tensors.push((tensor.name.clone(), lanes.clone()));
        }
    }
    Ok(tensors)
}

impl Client {
    /// Returns the name of a copied tensor that is all zeros in `source`, but not in the result of `base`.
    pub(super) async fn find_differenced_tensor(
        &self,
        source: Arc<dyn RangeSource>,
        base: RoundId,
    ) -> Result<Option<String>> {
        let vector = self.get_vector().await?;
        if self.get_rank() > 0 || vector.segments.iter().all(|segment| segment.lane_type != LaneType::Byte) {
            return Ok(None);
        }
        let (layout, geometry) = (self.get_layout().await?, Geometry::new(&vector, RoundKind::Average));
        let tensors = run_blocking(move || list_zero_tensors(&layout, &geometry, &*source)).await?;
        if tensors.is_empty() {
            return Ok(None);
        }
        let (names, lanes): (Vec<_>, Vec<_>) = tensors.into_iter().unzip();
        match Box::pin(self.find_nonzero_range(base, lanes)).await {
            Ok(index) => Ok(names.into_iter().nth(index)),
            Err(outage) if outage.code.is_transient() => Err(outage),
            Err(_) => Ok(None),
        }
    }

    /// Downloads the first slices that overlap `lane_ranges`. Returns the index of the first range with a
    /// nonzero byte in them, or else `usize::MAX`.
    async fn find_nonzero_range(&self, base: RoundId, lane_ranges: Vec<Range<u64>>) -> Result<usize> {
        let result = self.find_result(RoundSelector::Exactly(base)).await?;
        let geometry = &result.geometry;
        let find_slice = |lane: u64| {
            let is_before = |index| geometry.get_slice_lanes(SliceIndex(index)).end <= lane;
            find_partition_point(geometry.slice_count, is_before)
        };
        let indexes = lane_ranges.iter().flat_map(|lanes| find_slice(lanes.start)..=find_slice(lanes.end - 1));
        let mut slices: Vec<_> = indexes.map(SliceIndex).collect();
        slices.dedup();
        let slice_bytes = 4 * get_length(&geometry.get_slice_lanes(slices[0]));
        slices.truncate(MIN_SLICE_LIMIT.max(MAX_FETCHED_BYTES / slice_bytes));
        let ranges = lane_ranges.into_iter().map(|lanes| geometry.get_output_range(lanes)).collect();
        let sink = Arc::new(NonzeroSink { ranges, first_index: AtomicUsize::new(usize::MAX) });
        self.fetch_slices(&result, slices, sink.clone()).await?;
        Ok(sink.first_index.load(Ordering::Relaxed))
    }
}
