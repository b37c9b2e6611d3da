//! Lets float32 tensors stand in for those that a result has as BF16. A BF16 value is the upper half of its float32.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::layout::{LaneType, Layout};
use shardfold_core::pooled_buffer::PooledBuffer;

use crate::files::iterate_tied_names;
use crate::source::{RangeSink, RangeSource};

/// The most BF16 bytes that are converted at once, which bounds the buffer.
const CHUNK_BYTES: u64 = 256 << 10;

/// Maps the bytes of a rounded result to those of the same tensors in the model's dtypes.
pub(crate) struct Widening {
    spans: Vec<Span>,
}

struct Span {
    rounded_start: u64,
    wide_start: u64,
    is_widened: bool,
}

/// Either byte of a BF16 value can be at the end of a range. The lower one goes with the two zeros below it.
fn widen_offset(offset: u64) -> u64 {
    2 * offset + offset % 2
}

/// `is_odd` is set if `rounded` starts with the upper byte of a value.
fn widen_bytes(mut rounded: &[u8], is_odd: bool, mut wide: &mut [u8]) {
    if is_odd {
        wide[0] = rounded[0];
        (rounded, wide) = (&rounded[1..], &mut wide[1..]);
    }
    let ((halves, last_half), (values, last_value)) = (rounded.as_chunks::<2>(), wide.as_chunks_mut::<4>());
    for (value, &half) in values.iter_mut().zip(halves) {
        *value = (u32::from(u16::from_le_bytes(half)) << 16).to_le_bytes();
    }
    if let &[byte] = last_half {
        last_value.copy_from_slice(&[0, 0, byte]);
    }
}

/// The inverse of `widen_bytes`. Returns false if a value is no BF16 value.
fn truncate_bytes(mut wide: &[u8], is_odd: bool, mut rounded: &mut [u8]) -> bool {
    if is_odd {
        rounded[0] = wide[0];
        (wide, rounded) = (&wide[1..], &mut rounded[1..]);
    }
    let ((halves, last_half), (values, last_value)) = (rounded.as_chunks_mut::<2>(), wide.as_chunks::<4>());
    let mut combined_bits = 0;
    for (half, &value) in halves.iter_mut().zip(values) {
        let bits = u32::from_le_bytes(value);
        (*half, combined_bits) = (((bits >> 16) as u16).to_le_bytes(), combined_bits | bits);
    }
    if let &[first, second, byte] = last_value {
        (last_half[0], combined_bits) = (byte, combined_bits | u32::from(first | second));
    }
    combined_bits as u16 == 0
}

/// Returns the rounded result that has the values of `update`, which holds `lanes` of `geometry`, if there is one.
pub(crate) fn truncate_lanes(geometry: &Geometry, lanes: Range<u64>, update: &[u8]) -> Option<PooledBuffer> {
    let mut rounded = PooledBuffer::new(get_length(&geometry.get_output_range(lanes.clone())));
    for run in geometry.iterate_runs(lanes) {
        let count_bytes = |lane_type: LaneType| (run.lane_count * lane_type.get_byte_width()) as usize;
        let input = &update[run.input_offset as usize..][..count_bytes(run.lane_type)];
        let output = &mut rounded[run.output_offset as usize..][..count_bytes(run.output_type)];
        if run.lane_type == run.output_type {
            output.copy_from_slice(input);
        } else if !truncate_bytes(input, false, output) {
            return None;
        }
    }
    Some(rounded)
}

/// Returns whether one of `given`, which are names and dtypes, is BF16 and stands for a tensor that `model` rounds.
pub(crate) fn has_rounded_dtypes<'a>(model: &Layout, given: impl Iterator<Item = (&'a str, &'a str)>) -> bool {
    let names: HashSet<_> = given.filter(|(_, dtype)| *dtype == "BF16").map(|(name, _)| name).collect();
    let no_ties = Default::default();
    let is_given = |name| iterate_tied_names(name, [&no_ties, &model.metadata]).any(|name| names.contains(name));
    !names.is_empty() && model.tensors.iter().any(|tensor| tensor.is_narrowable() && is_given(&tensor.name))
}

impl Widening {
    /// `geometry` is that of the rounded result.
    pub fn new(geometry: &Geometry) -> Arc<Self> {
        let spans = geometry.iterate_runs(0..geometry.lane_count).map(|run| Span {
            rounded_start: run.output_offset,
            wide_start: run.input_offset,
            is_widened: (run.lane_type, run.output_type) == (LaneType::F32, LaneType::BF16),
        });
        Arc::new(Self { spans: spans.collect() })
    }

    /// Calls `visit` for consecutive parts of the `length` rounded bytes at `offset`, until it returns false. Its arguments
    /// are the part among these bytes, its wide bytes, and, if it is widened, whether it starts inside a value.
    fn visit_parts(
        &self,
        offset: u64,
        length: usize,
        mut visit: impl FnMut(Range<usize>, Range<u64>, Option<bool>) -> Result<bool>,
    ) -> Result<bool> {
        let (mut start, end) = (offset, offset + length as u64);
        while start < end {
            let next_index = self.spans.partition_point(|span| span.rounded_start <= start);
            let &Span { rounded_start, wide_start, is_widened } = &self.spans[next_index - 1];
            let span_end = self.spans.get(next_index).map_or(end, |next| end.min(next.rounded_start));
            let part_end = if is_widened { span_end.min(start + CHUNK_BYTES) } else { span_end };
            let [first, last] = [start, part_end]
                .map(|offset| offset - rounded_start)
                .map(|offset| wide_start + if is_widened { widen_offset(offset) } else { offset });
            let is_odd = is_widened.then_some((start - rounded_start) % 2 == 1);
            if !visit((start - offset) as usize..(part_end - offset) as usize, first..last, is_odd)? {
                return Ok(false);
            }
            start = part_end;
        }
        Ok(true)
    }

    /// Returns a sink of the rounded result that writes to `wide`.
    pub fn wrap_sink(self: &Arc<Self>, wide: Arc<dyn RangeSink>) -> Arc<dyn RangeSink> {
        Arc::new(Widened { widening: self.clone(), wide })
    }

    /// Returns a source of the rounded result. A read fails where `wide` has a value that is no BF16 value.
    pub fn wrap_source(self: &Arc<Self>, wide: Arc<dyn RangeSource>) -> Arc<dyn RangeSource> {
        Arc::new(Widened { widening: self.clone(), wide })
    }
}

struct Widened<T: ?Sized> {
    widening: Arc<Widening>,
    wide: Arc<T>,
}

impl RangeSink for Widened<dyn RangeSink> {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let write_part = |part, wide_range: Range<u64>, is_odd| {
            let Some(is_odd) = is_odd else { return self.wide.write_range(wide_range.start, &bytes[part]) };
            let mut buffer = PooledBuffer::new(get_length(&wide_range));
            widen_bytes(&bytes[part], is_odd, &mut buffer);
            self.wide.write_range(wide_range.start, &buffer)
        };
        let visit = |part, wide_range, is_odd| write_part(part, wide_range, is_odd).map(|()| true);
        self.widening.visit_parts(offset, bytes.len(), visit).map(drop)
    }

    fn is_blocking(&self) -> bool {
        self.wide.is_blocking()
    }
}

impl Widened<dyn RangeSource> {
    fn read_with(&self, offset: u64, bytes: &mut [u8], read: impl Fn(u64, &mut [u8]) -> Result<bool>) -> Result<bool> {
        self.widening.visit_parts(offset, bytes.len(), |part, wide_range, is_odd| {
            let Some(is_odd) = is_odd else { return read(wide_range.start, &mut bytes[part]) };
            let mut buffer = PooledBuffer::new(get_length(&wide_range));
            let is_read = read(wide_range.start, &mut buffer)?;
            if is_read && !truncate_bytes(&buffer, is_odd, &mut bytes[part]) {
                let message = format!("the float32 values at bytes {wide_range:?} are not those of a BF16 result");
                return Err(Error::new(ErrorCode::InvalidValue, message));
            }
            Ok(is_read)
        })
    }
}

impl RangeSource for Widened<dyn RangeSource> {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_with(offset, buffer, |offset, buffer| self.wide.read_range(offset, buffer).map(|()| true)).map(drop)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.read_with(offset, buffer, |offset, buffer| self.wide.try_read_range(offset, buffer))
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use rand::prelude::*;
    use shardfold_core::geometry::{RoundKind, VectorSpec};
    use shardfold_core::layout::{ResultRounding, Segment};

    use super::*;

    struct Memory(Mutex<Vec<u8>>);

    impl RangeSink for Memory {
        fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
            self.0.lock()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
            Ok(())
        }
    }

    impl RangeSource for Memory {
        fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
            buffer.copy_from_slice(&self.0.lock()[offset as usize..][..buffer.len()]);
            Ok(())
        }
    }

    #[test]
    fn convert_ranges_that_split_values() {
        // 3 copied bytes, 140,000 rounded values, 2 running statistics and 5 rounded values.
        let segments = [(LaneType::Byte, 3), (LaneType::F32, 140_007)];
        let segments = segments.map(|(lane_type, lane_count)| Segment { lane_type, lane_count }).into();
        let layout_id = Default::default();
        let vector = VectorSpec { layout_id, segments, slice_count: 1, block_lane_count: 4096, is_output_f32: false };
        let rounding = ResultRounding { statistic_lanes: std::iter::once(140_003..140_005).collect() };
        let widening = Widening::new(&Geometry::new(&vector, RoundKind::Average).round_result(Some(&rounding)));
        let mut rounded = vec![0; 3 + 280_000 + 8 + 10];
        StdRng::seed_from_u64(1).fill_bytes(&mut rounded);
        let widen = |bytes: &[u8]| Vec::from_iter(bytes.chunks(2).flat_map(|half| [0, 0, half[0], half[1]]));
        let expected =
            [&rounded[..3], &widen(&rounded[3..280_003]), &rounded[280_003..280_011], &widen(&rounded[280_011..])]
                .concat();
        for length in [1, 2, 3, 1001, 300_000] {
            let memory = Arc::new(Memory(vec![0xff; expected.len()].into()));
            let (sink, source) = (widening.wrap_sink(memory.clone()), widening.wrap_source(memory.clone()));
            let mut read_back = vec![0; rounded.len()];
            for (offset, (bytes, buffer)) in
                (0..).step_by(length).zip(rounded.chunks(length).zip(read_back.chunks_mut(length)))
            {
                sink.write_range(offset, bytes).unwrap();
                source.read_range(offset, buffer).unwrap();
            }
            assert!(*memory.0.lock() == expected && read_back == rounded, "length {length}");
            memory.0.lock()[3] = 1;
            assert!(source.read_range(0, &mut read_back[..3 + length.min(100)]).is_err());
        }
    }
}
