//! Finds a copied tensor from which a site has subtracted the base, as it does with the averaged ones.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use shardfold_core::error::Result;
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::{LaneType, Layout};
use shardfold_core::protocol::view::ResultVersion;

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

/// A copied tensor whose values may be a difference.
struct Suspect {
    name: String,
    lanes: Range<u64>,
    /// The value of a counter that is not zero. Any other suspect is all zeros.
    count: Option<i64>,
}

#[derive(Clone, Default)]
struct BaseValues {
    is_nonzero: bool,
    first_bytes: [u8; 8],
}

/// Summarizes each of `ranges`, which are in ascending order.
struct BaseSink {
    ranges: Vec<Range<u64>>,
    values: Mutex<Vec<BaseValues>>,
}

impl RangeSink for BaseSink {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let end = offset + bytes.len() as u64;
        let ranges = self.ranges.iter().enumerate().skip(self.ranges.partition_point(|range| range.end <= offset));
        for (index, range) in ranges.take_while(|(_, range)| range.start < end) {
            let start = range.start.max(offset);
            let part = &bytes[(start - offset) as usize..(range.end.min(end) - offset) as usize];
            let values = &mut self.values.lock()[index];
            values.is_nonzero |= !is_zero(part);
            let first_bytes = values.first_bytes.iter_mut().skip((start - range.start) as usize);
            first_bytes.zip(part).for_each(|(target, &byte)| *target = byte);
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

/// Returns the copied tensors of zeros and the largest counter, in the order of their lanes. A site that subtracts the base
/// from one counter does so from all. Tensors of one element are left out without `has_scalars`.
fn list_suspects(
    layout: &Layout,
    geometry: &Geometry,
    source: &dyn RangeSource,
    has_scalars: bool,
) -> Result<Vec<Suspect>> {
    let (mut suspects, mut counters, mut lanes) = (Vec::new(), Vec::new(), 0..0);
    for tensor in &layout.tensors {
        lanes = lanes.end..lanes.end + tensor.get_lane_count();
        let element_count: u64 = tensor.shape.iter().product();
        // A flag may be cleared, and libraries refuse to subtract it.
        let is_scalar = element_count == 1 && has_scalars && tensor.dtype != "BOOL";
        if tensor.lane_type != LaneType::Byte || !(is_scalar || element_count > 1) {
            continue;
        }
        let range = geometry.get_input_range(lanes.clone());
        let suspect = Suspect { name: tensor.name.clone(), lanes: lanes.clone(), count: None };
        if is_range_zero(source, range.clone())? {
            suspects.push(suspect);
        } else if is_scalar && tensor.dtype == "I64" {
            let mut bytes = [0; 8];
            source.read_range(range.start, &mut bytes)?;
            counters.push(Suspect { count: Some(i64::from_le_bytes(bytes)), ..suspect });
        }
    }
    suspects.extend(counters.into_iter().max_by_key(|counter| counter.count));
    suspects.sort_by_key(|suspect| suspect.lanes.start);
    Ok(suspects)
}

impl Client {
    /// Describes a copied tensor that is all zeros in `source` and not in the result of `base`, or a counter that is lower.
    pub(super) async fn find_differenced_tensor(
        &self,
        source: Arc<dyn RangeSource>,
        base: RoundId,
        has_scalars: bool,
    ) -> Result<Option<String>> {
        let vector = self.get_vector().await?;
        if self.get_rank() > 0 || vector.segments.iter().all(|segment| segment.lane_type != LaneType::Byte) {
            return Ok(None);
        }
        let (layout, geometry) = (self.get_layout().await?, Geometry::new(&vector, RoundKind::Average));
        let suspects = run_blocking(move || list_suspects(&layout, &geometry, &*source, has_scalars)).await?;
        if suspects.is_empty() {
            return Ok(None);
        }
        let values = match Box::pin(self.fetch_base_values(base, &suspects)).await {
            Err(outage) if outage.code.is_transient() => return Err(outage),
            values => values.unwrap_or_default(),
        };
        Ok(suspects.into_iter().zip(values).find_map(|(Suspect { name, count, .. }, values)| {
            let base_count = i64::from_le_bytes(values.first_bytes);
            let cause = match count {
                None if values.is_nonzero => "is all zeros, but is not".into(),
                Some(count) if count < base_count => format!("is {count}, but is {base_count}"),
                _ => return None,
            };
            Some(format!("the copied tensor {name:?} {cause} in base {base}"))
        }))
    }

    /// Downloads the first slices that overlap `suspects`. The bytes of later slices count as zeros.
    async fn fetch_base_values(&self, base: RoundId, suspects: &[Suspect]) -> Result<Vec<BaseValues>> {
        let result = self.find_compared_result(base, ResultVersion::Served).await?;
        let geometry = &result.geometry;
        let find_slice = |lane: u64| {
            let is_before = |index| geometry.get_slice_lanes(SliceIndex(index)).end <= lane;
            find_partition_point(geometry.slice_count, is_before)
        };
        let indexes =
            suspects.iter().flat_map(|Suspect { lanes, .. }| find_slice(lanes.start)..=find_slice(lanes.end - 1));
        let mut slices: Vec<_> = indexes.map(SliceIndex).collect();
        slices.dedup();
        let slice_bytes = 4 * get_length(&geometry.get_slice_lanes(slices[0]));
        slices.truncate(MIN_SLICE_LIMIT.max(MAX_FETCHED_BYTES / slice_bytes));
        let ranges = suspects.iter().map(|suspect| geometry.get_output_range(suspect.lanes.clone())).collect();
        let sink = Arc::new(BaseSink { ranges, values: Mutex::new(vec![BaseValues::default(); suspects.len()]) });
        self.fetch_slices(&result, slices, sink.clone()).await?;
        Ok(std::mem::take(&mut sink.values.lock()))
    }
}
