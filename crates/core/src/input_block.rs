//! One block of one site in its *stored form*, which its digests cover and which aggregators keep in memory and in the log.
//!
//! That form is the output of `encode_spans` for a block of a narrow round, and otherwise the block's own bytes. Only the
//! first is shorter than the block. It is widened one tile at a time, into the L1 cache. journal/narrow-costs.md has the gain.

use std::ops::Range;

use shardfold_codec::{DecodeError, SpanReader};

use crate::arithmetic::{InvalidLane, STREAM_COUNT, Weighting, add_runs, add_updates, validate_update};
use crate::geometry::{Geometry, get_length};
use crate::layout::LaneType;
use crate::pooled_buffer::PooledBuffer;

/// The terms of this many lanes of every input stay in the L2 cache. With a power of two, they would share the L1 cache's sets.
pub(crate) const TILE_LANE_COUNT: usize = 33 * 32;

/// The unread part of a block, or of its masked lanes, which have the same two forms.
#[derive(Clone)]
pub enum InputBlock<'a> {
    Raw(&'a [u8]),
    Narrow(SpanReader<'a>),
}

impl<'a> InputBlock<'a> {
    pub fn new(stored: &'a [u8], block_bytes: usize) -> Result<Self, DecodeError> {
        if stored.len() == block_bytes {
            Ok(Self::Raw(stored))
        } else {
            SpanReader::new(stored, block_bytes).map(Self::Narrow)
        }
    }

    /// Returns as many bytes as `scratch` has.
    fn take_bytes<'b>(&mut self, scratch: &'b mut [u8]) -> &'b [u8]
    where
        'a: 'b,
    {
        match self {
            Self::Raw(bytes) => bytes.split_off(..scratch.len()).expect("the block has these bytes"),
            Self::Narrow(reader) => {
                reader.read_bytes(scratch);
                scratch
            }
        }
    }

    /// Returns the sum of the squares of the averaged values of the whole block, unless one is invalid.
    pub fn sum_squares(mut self, geometry: &Geometry, lanes: Range<u64>) -> Option<f64> {
        let mut scratch = PooledBuffer::new(get_length(&geometry.get_input_range(lanes.clone())));
        validate_update(geometry, lanes, self.take_bytes(&mut scratch), 1)
            .ok()
            .map(|statistics| statistics.sum_of_squares)
    }
}

/// `add_updates` for the next `lanes` of each input.
pub fn add_blocks(
    geometry: &Geometry,
    lanes: Range<u64>,
    totals: &mut [f32],
    inputs: &mut [(InputBlock, Weighting)],
    is_first: bool,
) -> Result<(), (usize, InvalidLane)> {
    let is_raw = inputs.iter().all(|(input, _)| matches!(input, InputBlock::Raw(_)));
    let tile_lane_count = if is_raw { totals.len() } else { TILE_LANE_COUNT };
    for (start, totals) in lanes.step_by(tile_lane_count).zip(totals.chunks_mut(tile_lane_count)) {
        add_tile(geometry, start..start + totals.len() as u64, totals, inputs, is_first, None)?;
    }
    Ok(())
}

/// Like `add_blocks`, for as few lanes as fit in the caches. `terms` is that of `add_updates`.
pub(crate) fn add_tile(
    geometry: &Geometry,
    lanes: Range<u64>,
    totals: &mut [f32],
    inputs: &mut [(InputBlock, Weighting)],
    is_first: bool,
    terms: Option<&mut [f32]>,
) -> Result<(), (usize, InvalidLane)> {
    let tile_bytes = get_length(&geometry.get_input_range(lanes.clone()));
    let mut terms = terms.map(|terms| terms.chunks_mut(STREAM_COUNT * totals.len()));
    visit_streams(inputs, tile_bytes, |first_index, streams| {
        let (is_first, terms) = (is_first && first_index == 0, terms.as_mut().and_then(Iterator::next));
        add_updates(geometry, lanes.clone(), totals, streams, is_first, terms)
            .map_err(|(index, lane)| (first_index + index, lane))
    })
}

/// Adds the next packed lanes of each input, which have `lane_type`, to `sums` and `terms`. Returns whether all are valid.
pub(crate) fn add_packed_tile(
    lane_type: LaneType,
    sums: &mut [f32],
    inputs: &mut [(InputBlock, Weighting)],
    terms: &mut [f32],
) -> bool {
    let lane_count = sums.len();
    let add_streams = |first_index: usize, streams: &[(&[u8], Weighting)]| {
        let terms = terms[first_index * lane_count..].chunks_mut(lane_count);
        add_runs(lane_type, sums, streams, 0, Some(terms)).then_some(()).ok_or(())
    };
    visit_streams(inputs, lane_count * lane_type.get_byte_width() as usize, add_streams).is_ok()
}

/// Calls `visit` with the next `tile_bytes` of up to `STREAM_COUNT` inputs at a time, and the index of the first.
fn visit_streams<E>(
    inputs: &mut [(InputBlock, Weighting)],
    tile_bytes: usize,
    mut visit: impl FnMut(usize, &[(&[u8], Weighting)]) -> Result<(), E>,
) -> Result<(), E> {
    let mut scratch = PooledBuffer::new(STREAM_COUNT * tile_bytes);
    for (first_index, inputs) in (0..).step_by(STREAM_COUNT).zip(inputs.chunks_mut(STREAM_COUNT)) {
        let mut streams = [(&[][..], inputs[0].1); STREAM_COUNT];
        let stream_count = inputs.len();
        for ((stream, (input, weighting)), scratch) in
            streams.iter_mut().zip(inputs).zip(scratch.chunks_mut(tile_bytes))
        {
            *stream = (input.take_bytes(scratch), *weighting);
        }
        visit(first_index, &streams[..stream_count])?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use shardfold_codec::{Span, UpdateDtype, encode_spans};

    use super::*;
    use crate::geometry::{RoundKind, VectorSpec};
    use crate::layout::Segment;

    const LANE_COUNTS: [u64; 3] = [1500, 3, 2001];

    #[test]
    fn add_narrow_and_raw_blocks_like_their_values() {
        let lane_types = [LaneType::F32, LaneType::Byte, LaneType::F32];
        let segments =
            lane_types.into_iter().zip(LANE_COUNTS).map(|(lane_type, lane_count)| Segment { lane_type, lane_count });
        let (layout_id, segments) = (Default::default(), segments.collect());
        let vector = VectorSpec { layout_id, segments, slice_count: 1, block_lane_count: 4096, is_output_f32: false };
        let (geometry, mut random) = (Geometry::new(&vector, RoundKind::Average), StdRng::seed_from_u64(0));
        let (lanes, mut expected, mut stored_blocks) = (0..geometry.lane_count, Vec::<f32>::new(), Vec::new());
        expected.resize(get_length(&lanes), 0.0);
        for (index, dtype) in (1..=9).zip(UpdateDtype::ALL.into_iter().cycle().skip(1)) {
            let mut parts = [LANE_COUNTS[0], LANE_COUNTS[2]]
                .map(|count| Vec::from_iter((0..count).map(|_| random.random_range(-1.0..1.0f32).powi(3))));
            parts.iter_mut().for_each(|values| dtype.round_values(bytemuck::cast_slice_mut(values)));
            let values = parts[0].iter().chain(&[0.0; 3]).chain(&parts[1]);
            expected.iter_mut().zip(values).for_each(|(total, value)| *total += index as f32 * value);
            let parts = [bytemuck::cast_slice(&parts[0]), &[index as u8; 3], bytemuck::cast_slice(&parts[1])];
            let spans = [dtype, UpdateDtype::F32, dtype].into_iter().zip(parts);
            let mut stored = parts.concat();
            if !dtype.is_f32() {
                encode_spans(
                    &parts.concat(),
                    spans.map(|(dtype, part)| Span { dtype, byte_count: part.len() }),
                    &mut stored,
                );
            }
            stored_blocks.push((stored, index));
        }
        expected[LANE_COUNTS[0] as usize..][..3].fill(f32::from_bits(1));
        let block_bytes = get_length(&geometry.get_input_range(lanes.clone()));
        let add_inputs = |max_magnitude: fn(u64) -> Option<f32>| {
            let open_block = |(stored, weight): &'_ (Vec<u8>, u64)| {
                (stored.clone(), Weighting::new(*weight, max_magnitude(*weight)))
            };
            let blocks = Vec::from_iter(stored_blocks.iter().map(open_block));
            let inputs =
                blocks.iter().map(|(stored, weighting)| (InputBlock::new(stored, block_bytes).unwrap(), *weighting));
            let mut totals = vec![0.0; expected.len()];
            add_blocks(&geometry, lanes.clone(), &mut totals, &mut Vec::from_iter(inputs), true).map(|()| totals)
        };
        assert!(add_inputs(|_| None).unwrap() == expected);
        assert_eq!(add_inputs(|weight| (weight == 6).then_some(0.5)).map_err(|(index, _)| index), Err(5));
    }
}
