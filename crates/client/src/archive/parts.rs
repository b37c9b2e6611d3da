//! Divides the safetensors file of a result into the parts of a multipart upload.

use std::cmp::Reverse;
use std::ops::Range;

use shardfold_core::layout::Layout;
use shardfold_core::protocol::archive::MAX_PART_MESSAGE_BYTES;

use crate::files::formats::{self, ParseResult};

/// The limits of S3. Some stores also require that all parts but the last have one size.
const PART_BYTES: Range<u64> = 5 << 20..5 << 30;
const MAX_PART_COUNT: u64 = 10_000;
/// Upper bounds on the encoding of a `SliceExcerpt` without its ranges, and of one range.
const EXCERPT_MESSAGE_BYTES: usize = 1024;
const RANGE_MESSAGE_BYTES: usize = 32;
/// The rest of a message is for `ArchivePart::later_batch_bytes`.
const MAX_BATCH_MESSAGE_BYTES: usize = MAX_PART_MESSAGE_BYTES / 2;
const MAX_EXCERPT_RANGE_COUNT: usize = (MAX_BATCH_MESSAGE_BYTES - EXCERPT_MESSAGE_BYTES) / RANGE_MESSAGE_BYTES;

/// A slice's index, and ascending byte ranges of it.
pub(super) type ExcerptPlan = (usize, Vec<Range<u64>>);

#[derive(Debug, Default)]
pub(super) struct PartPlan {
    pub header: Vec<u8>,
    pub excerpts: Vec<ExcerptPlan>,
    pub byte_count: u64,
}

/// Returns the file's header, and the ranges of the result that follow it.
///
/// A tensor moves to the end only if its size would misalign the next one. Sorting by dtype, as `fetch` does, would
/// make the part with a model's few float32 tensors read every slice.
pub(super) fn plan_file(layout: &Layout) -> ParseResult<(Vec<u8>, Vec<Range<u64>>)> {
    let (mut tensors, mut offset, mut alignment) = (Vec::new(), 0, 1);
    for tensor in &layout.tensors {
        alignment = alignment.max(formats::parse_dtype(&tensor.dtype)?.bitsize() as u64 / 8);
        tensors.push((tensor, offset..offset + tensor.byte_count));
        offset += tensor.byte_count;
    }
    tensors.sort_by_key(|(tensor, _)| Reverse((tensor.byte_count | alignment).trailing_zeros()));
    let (tensors, ranges): (Vec<_>, _) = tensors.into_iter().unzip();
    Ok((formats::encode_safetensors_header(&tensors, &layout.metadata)?, ranges))
}

/// `slices` are the byte ranges of the result's slices. A part is about as large as one of them.
pub(super) fn plan_parts(layout: &Layout, slices: &[Range<u64>]) -> ParseResult<Vec<PartPlan>> {
    let (header, ranges) = plan_file(layout)?;
    let file_bytes = header.len() as u64 + layout.count_bytes();
    let part_bytes =
        file_bytes.div_ceil(MAX_PART_COUNT.min(slices.len() as u64)).clamp(PART_BYTES.start, PART_BYTES.end);
    Ok(split_file(&header, ranges, slices, part_bytes))
}

fn split_file(header: &[u8], ranges: Vec<Range<u64>>, slices: &[Range<u64>], part_bytes: u64) -> Vec<PartPlan> {
    let plan_header =
        |bytes: &[u8]| PartPlan { header: bytes.into(), excerpts: Vec::new(), byte_count: bytes.len() as u64 };
    let mut parts: Vec<_> = header.chunks(part_bytes as usize).map(plan_header).collect();
    for Range { mut start, end } in ranges {
        while start < end {
            let mut part = parts.pop_if(|part| part.byte_count < part_bytes).unwrap_or_default();
            let index = slices.partition_point(|slice| slice.end <= start);
            let length = (end.min(slices[index].end) - start).min(part_bytes - part.byte_count);
            part.append_range(index, start - slices[index].start..start - slices[index].start + length);
            parts.push(part);
            start += length;
        }
    }
    parts
}

impl PartPlan {
    fn append_range(&mut self, slice_index: usize, range: Range<u64>) {
        self.byte_count += range.end - range.start;
        let is_earlier = |(index, ranges): &mut ExcerptPlan| {
            *index == slice_index
                && ranges.len() < MAX_EXCERPT_RANGE_COUNT
                && ranges.last().is_some_and(|last| last.end <= range.start)
        };
        let mut ranges = self.excerpts.pop_if(is_earlier).unwrap_or_default().1;
        let start = ranges.pop_if(|last| last.end == range.start).map_or(range.start, |last| last.start);
        ranges.push(start..range.end);
        self.excerpts.push((slice_index, ranges));
    }

    /// Splits the excerpts into batches that each fit one message.
    pub fn split_batches(&self) -> Vec<&[ExcerptPlan]> {
        let (mut batches, mut start, mut batch_bytes) = (Vec::new(), 0, 0);
        for (index, (_, ranges)) in self.excerpts.iter().enumerate() {
            let message_bytes = EXCERPT_MESSAGE_BYTES + RANGE_MESSAGE_BYTES * ranges.len();
            if batch_bytes + message_bytes > MAX_BATCH_MESSAGE_BYTES {
                batches.push(&self.excerpts[start..index]);
                (start, batch_bytes) = (index, 0);
            }
            batch_bytes += message_bytes;
        }
        batches.push(&self.excerpts[start..]);
        batches
    }

    /// Returns the index of the slice with the most bytes in this part.
    pub fn find_main_slice(&self) -> usize {
        self.excerpts.iter().max_by_key(|excerpt| count_excerpt_bytes(excerpt)).map_or(0, |(index, _)| *index)
    }
}

pub(super) fn count_excerpt_bytes((_, ranges): &ExcerptPlan) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

#[cfg(test)]
mod tests {
    use shardfold_core::layout::{LaneType, TensorSpec};

    use super::*;

    #[test]
    fn join_the_parts_to_an_aligned_safetensors_file() {
        let sizes = [("BOOL", 3, 3), ("I64", 2, 16), ("BF16", 5, 10), ("F32", 0, 0), ("F32", 33, 132), ("I64", 9, 72)];
        let build_tensor = |(name, (dtype, count, byte_count)): (char, (&str, u64, u64))| TensorSpec {
            name: name.into(),
            dtype: dtype.into(),
            shape: vec![count],
            byte_count,
            lane_type: LaneType::Byte,
        };
        let layout = Layout { tensors: ('a'..).zip(sizes).map(build_tensor).collect(), metadata: Default::default() };
        let (result, slices): (Vec<u8>, _) = ((0..233).collect(), [0..20, 20..21, 21..200, 200..233]);
        let (header, ranges) = plan_file(&layout).unwrap();
        for part_bytes in 1..700 {
            let mut file = Vec::new();
            for part in split_file(&header, ranges.clone(), &slices, part_bytes) {
                assert!((file.len() as u64).is_multiple_of(part_bytes) && part.byte_count <= part_bytes);
                file.extend(part.header);
                for (index, ranges) in part.excerpts {
                    assert!(ranges.is_sorted_by(|first, second| first.end < second.start));
                    file.extend(
                        ranges.into_iter().flatten().map(|offset| result[(slices[index].start + offset) as usize]),
                    );
                }
            }
            let parsed = safetensors::SafeTensors::deserialize(&file).unwrap();
            let views: Vec<_> = layout.tensors.iter().map(|tensor| parsed.tensor(&tensor.name).unwrap()).collect();
            assert_eq!(views.iter().flat_map(|view| view.data()).copied().collect::<Vec<_>>(), result);
            for view in views {
                assert!(
                    (view.data().as_ptr().addr() - file.as_ptr().addr()).is_multiple_of(view.dtype().bitsize() / 8)
                );
            }
        }
    }
}
