//! The division of the vector into slices and blocks, and the byte ranges of each in an update and in a result.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::ids::SliceIndex;
use crate::layout::{LaneType, Layout, ResultRounding, Segment};
use crate::sum_name::{SumKey, SumKind};

pub(crate) const MIN_BLOCK_BYTES: u64 = 16 << 10;
const MAX_BLOCK_BYTES: u64 = 128 << 10;
/// A slice has at least this many blocks where `MIN_BLOCK_BYTES` allows, so that passes can follow each other closely.
const TARGET_BLOCKS_PER_SLICE: u64 = 16;
/// About what an aggregator needs besides blocks, however low its memory limit is.
pub(crate) const FIXED_MEMORY_BYTES: u64 = 56_000_000;
/// The rest of the memory limit holds at least this many blocks where `MIN_BLOCK_BYTES` allows, so that every connected
/// site can hold credit.
const TARGET_BLOCKS_PER_MEMORY_LIMIT: u64 = 12_000;

/// All that a node or site needs to know about the model to move and add its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VectorSpec {
    pub layout_id: Digest,
    pub segments: Vec<Segment>,
    pub slice_count: u32,
    pub block_lane_count: u32,
    /// `--output-dtype f32`: the mean of a BF16 or F16 tensor stays float32.
    pub is_output_f32: bool,
}

impl VectorSpec {
    /// Chooses the block size. `slice_count` is lowered to the lane count, so that no slice is empty.
    pub fn new(layout: &Layout, slice_count: u32, memory_limit_bytes: u64, is_output_f32: bool) -> Self {
        let segments = layout.build_segments();
        let lane_count: u64 = segments.iter().map(|segment| segment.lane_count).sum();
        let slice_count = u64::from(slice_count).min(lane_count).max(1);
        let block_bytes = (lane_count * 4 / slice_count / TARGET_BLOCKS_PER_SLICE)
            .min(memory_limit_bytes.saturating_sub(FIXED_MEMORY_BYTES) / TARGET_BLOCKS_PER_MEMORY_LIMIT)
            .clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
        Self {
            layout_id: layout.compute_id(),
            segments,
            slice_count: slice_count as u32,
            block_lane_count: (1 << block_bytes.ilog2()) / 4,
            is_output_f32,
        }
    }

    /// Returns whether a round of `kind` has float32 results for BF16 and F16 tensors.
    pub fn is_result_widened(&self, kind: RoundKind) -> bool {
        self.is_output_f32 && kind != RoundKind::Publish
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoundKind {
    Average,
    /// `model publish`: the one update is the result, bit for bit.
    Publish,
    /// A publish whose averaged tensors are all float32, like the results of `--output-dtype f32`.
    PublishF32,
}

impl RoundKind {
    pub fn from_publish(is_f32: bool) -> Self {
        if is_f32 { Self::PublishF32 } else { Self::Publish }
    }

    pub fn is_publish(self) -> bool {
        self != Self::Average
    }

    /// Returns `Average` or `Publish`.
    pub fn erase_dtype(self) -> Self {
        if self.is_publish() { Self::Publish } else { self }
    }
}

/// A run of lanes of one type, with its offsets from the start of the vector or of the requested lane range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub lane_type: LaneType,
    pub output_type: LaneType,
    pub lane_count: u64,
    pub lane_offset: u64,
    pub input_offset: u64,
    pub output_offset: u64,
}

/// A `VectorSpec` indexed for one kind of round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// `Average` or `Publish`. The runs have the dtypes.
    pub kind: RoundKind,
    pub lane_count: u64,
    pub slice_count: u32,
    pub block_lane_count: u32,
    runs: Vec<Run>,
    /// The slices and lanes of the vector. Those of frozen tensors follow them.
    vector_end: (u32, u64),
    /// The lanes of the last slice, if that has the model's files.
    #[serde(default)]
    file_lane_count: u64,
}

impl Geometry {
    pub fn new(spec: &VectorSpec, kind: RoundKind) -> Self {
        let mut lane_offset = 0;
        let mut runs = Vec::with_capacity(spec.segments.len());
        for &Segment { lane_type, lane_count } in &spec.segments {
            let is_widened = spec.is_result_widened(kind) && lane_type != LaneType::Byte;
            let output_type = if is_widened { LaneType::F32 } else { lane_type };
            let lane_type = if kind.is_publish() { output_type } else { lane_type };
            runs.push(Run { lane_type, output_type, lane_count, lane_offset, input_offset: 0, output_offset: 0 });
            lane_offset += lane_count;
        }
        let (slice_count, block_lane_count) = (spec.slice_count, spec.block_lane_count);
        Self {
            kind: kind.erase_dtype(),
            lane_count: lane_offset,
            slice_count,
            block_lane_count,
            runs: assign_byte_offsets(runs),
            vector_end: (slice_count, lane_offset),
            file_lane_count: 0,
        }
    }

    /// Gives the result's F32 lanes the output type BF16, as far as `rounding` covers them.
    pub fn round_result(self, rounding: Option<&ResultRounding>) -> Self {
        let Some(ResultRounding { statistic_lanes }) = rounding else { return self };
        let mut runs = Vec::with_capacity(self.runs.len());
        for run in &self.runs {
            let (mut lane, end) = (run.lane_offset, run.lane_offset + run.lane_count);
            while lane < end {
                let (is_rounded, span_lane_count) = find_span(statistic_lanes, lane);
                let is_rounded = is_rounded && run.lane_type == LaneType::F32;
                let output_type = if is_rounded { LaneType::BF16 } else { run.output_type };
                let lane_count = span_lane_count.min(end - lane);
                runs.push(Run { output_type, lane_count, lane_offset: lane, ..*run });
                lane += lane_count;
            }
        }
        Self { runs: assign_byte_offsets(runs), ..self }
    }

    pub(crate) fn append_frozen_slices(&mut self, byte_count: u64, slice_count: u32) {
        let (lane_type, lane_offset) = (LaneType::Byte, self.lane_count);
        let (input_offset, output_offset) = self.get_offsets(lane_offset);
        self.runs.push(Run {
            lane_type,
            output_type: lane_type,
            lane_count: byte_count,
            lane_offset,
            input_offset,
            output_offset,
        });
        self.lane_count += byte_count;
        self.slice_count += slice_count;
    }

    pub(crate) fn append_file_slice(&mut self, byte_count: u64) {
        self.append_frozen_slices(byte_count, 1);
        self.file_lane_count = byte_count;
    }

    /// Returns the size of an update without the model's files.
    pub fn count_input_tensor_bytes(&self) -> u64 {
        self.get_offsets(self.lane_count - self.file_lane_count).0
    }

    pub fn count_runs(&self) -> usize {
        self.runs.len()
    }

    pub fn has_frozen_slices(&self) -> bool {
        self.slice_count > self.vector_end.0
    }

    pub fn iterate_slices(&self) -> impl Iterator<Item = SliceIndex> + use<> {
        (0..self.slice_count).map(SliceIndex)
    }

    pub fn get_slice_lanes(&self, slice: SliceIndex) -> Range<u64> {
        let tensor_end =
            (self.slice_count - u32::from(self.file_lane_count > 0), self.lane_count - self.file_lane_count);
        let ((first_slice, first_lane), (end_slice, end_lane)) = match slice.0 {
            index if index < self.vector_end.0 => ((0, 0), self.vector_end),
            index if index < tensor_end.0 => (self.vector_end, tensor_end),
            _ => (tensor_end, (self.slice_count, self.lane_count)),
        };
        let (lane_count, slice_count) = (u128::from(end_lane - first_lane), u128::from(end_slice - first_slice).max(1));
        let get_start = |index: u32| first_lane + (lane_count * u128::from(index - first_slice) / slice_count) as u64;
        get_start(slice.0)..get_start(slice.0 + 1)
    }

    pub fn get_block_count(&self, slice: SliceIndex) -> u32 {
        let lanes = self.get_slice_lanes(slice);
        (lanes.end - lanes.start).div_ceil(u64::from(self.block_lane_count)) as u32
    }

    /// Blocks count from the start of their slice, and the last one may be short.
    pub fn get_block_lanes(&self, slice: SliceIndex, block_index: u32) -> Range<u64> {
        let lanes = self.get_slice_lanes(slice);
        let start = lanes.start + u64::from(block_index) * u64::from(self.block_lane_count);
        start..lanes.end.min(start + u64::from(self.block_lane_count))
    }

    /// Returns the size of a full block of accumulators, which no block of any kind exceeds.
    pub fn get_max_block_bytes(&self) -> usize {
        self.block_lane_count as usize * 4
    }

    /// Returns the byte range of `lanes` in an update.
    pub fn get_input_range(&self, lanes: Range<u64>) -> Range<u64> {
        self.get_offsets(lanes.start).0..self.get_offsets(lanes.end).0
    }

    /// Returns the byte range of `lanes` in a result.
    pub fn get_output_range(&self, lanes: Range<u64>) -> Range<u64> {
        self.get_offsets(lanes.start).1..self.get_offsets(lanes.end).1
    }

    pub fn count_sum_bytes(&self, key: SumKey) -> u64 {
        self.count_lane_bytes(key.name.kind, self.get_slice_lanes(key.slice))
    }

    pub fn count_lane_bytes(&self, kind: SumKind, lanes: Range<u64>) -> u64 {
        match kind {
            SumKind::Final => get_length(&self.get_output_range(lanes)) as u64,
            // A result that is rounded is never widened.
            SumKind::Unrounded => get_length(&self.get_input_range(lanes)) as u64,
            _ => get_length(&lanes) as u64 * 4,
        }
    }

    /// Returns the runs that cover `lanes`, with offsets relative to `lanes.start`.
    pub fn iterate_runs(&self, lanes: Range<u64>) -> impl Iterator<Item = Run> {
        let (mut input_offset, mut output_offset) = (0, 0);
        let Range { start, end } = lanes;
        self.runs[self.find_run(start)..].iter().take_while(move |run| run.lane_offset < end).map(move |run| {
            let first_lane = run.lane_offset.max(start);
            let lane_count = (run.lane_offset + run.lane_count).min(end) - first_lane;
            let clipped = Run { lane_count, lane_offset: first_lane - start, input_offset, output_offset, ..*run };
            input_offset += lane_count * run.lane_type.get_byte_width();
            output_offset += lane_count * run.output_type.get_byte_width();
            clipped
        })
    }

    fn find_run(&self, lane: u64) -> usize {
        self.runs.partition_point(|run| run.lane_offset <= lane).saturating_sub(1)
    }

    fn get_offsets(&self, lane: u64) -> (u64, u64) {
        let run = &self.runs[self.find_run(lane)];
        let index = lane - run.lane_offset;
        (
            run.input_offset + index * run.lane_type.get_byte_width(),
            run.output_offset + index * run.output_type.get_byte_width(),
        )
    }
}

fn assign_byte_offsets(mut runs: Vec<Run>) -> Vec<Run> {
    let (mut input_offset, mut output_offset) = (0, 0);
    for run in &mut runs {
        (run.input_offset, run.output_offset) = (input_offset, output_offset);
        input_offset += run.lane_count * run.lane_type.get_byte_width();
        output_offset += run.lane_count * run.output_type.get_byte_width();
    }
    runs
}

/// Returns whether `lane` is outside the ascending `ranges`, and how many lanes from it on are so too.
pub(crate) fn find_span(ranges: &[Range<u64>], lane: u64) -> (bool, u64) {
    match ranges.get(ranges.partition_point(|range| range.end <= lane)) {
        Some(range) if range.start <= lane => (false, range.end - lane),
        Some(range) => (true, range.start - lane),
        None => (true, u64::MAX),
    }
}

/// Returns the length of a byte or lane range that fits in memory.
pub fn get_length(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}
