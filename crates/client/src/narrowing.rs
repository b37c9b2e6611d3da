//! The bytes of a model's updates that a round's `UpdateDtype` rounds, and their encoding.

use std::ops::Range;
use std::sync::Arc;

use shardfold_codec::{Span, UpdateDtype, round_spans};
use shardfold_core::digest::Digest;
use shardfold_core::geometry::get_length;
use shardfold_core::layout::Layout;

/// Which bytes of a model's updates are rounded, and to what.
pub struct Narrowing {
    pub(crate) dtype: UpdateDtype,
    pub(crate) layout_id: Digest,
    /// In ascending order. Groups count from the start of each, so tensors are merged only after a whole group.
    ranges: Vec<Range<u64>>,
}

impl Narrowing {
    /// Returns `None` for `F32`.
    pub(crate) fn new(layout: &Layout, dtype: UpdateDtype) -> Option<Arc<Self>> {
        if dtype.is_f32() {
            return None;
        }
        let (mut ranges, mut end): (Vec<Range<u64>>, _) = (Vec::new(), 0);
        for tensor in &layout.tensors {
            let start = end;
            end += tensor.byte_count;
            match ranges.last_mut() {
                _ if !tensor.is_narrowable() => {}
                Some(last) if last.end == start && get_length(last).is_multiple_of(dtype.get_group_bytes()) => {
                    last.end = end
                }
                _ => ranges.push(start..end),
            }
        }
        Some(Arc::new(Self { dtype, layout_id: layout.compute_id(), ranges }))
    }

    /// Returns the rounded parts of `range`, each with the whole groups that cover it.
    fn iterate_parts(&self, range: Range<u64>) -> impl DoubleEndedIterator<Item = (Range<u64>, Range<u64>)> {
        let first = self.ranges.partition_point(|rounded| rounded.end <= range.start);
        let count = self.ranges[first..].partition_point(|rounded| rounded.start < range.end);
        let group_bytes = self.dtype.get_group_bytes() as u64;
        self.ranges[first..first + count].iter().map(move |rounded| {
            let part = range.start.max(rounded.start)..range.end.min(rounded.end);
            let start = part.start - (part.start - rounded.start) % group_bytes;
            let end = rounded.end.min(start + (part.end - start).next_multiple_of(group_bytes));
            (part, start..end)
        })
    }

    /// Returns `range` with the rest of the groups that its ends cut.
    pub(crate) fn extend_range(&self, range: Range<u64>) -> Range<u64> {
        let mut groups = self.iterate_parts(range.clone()).map(|(_, groups)| groups);
        let ends = [groups.next(), groups.next_back()].into_iter().flatten();
        ends.fold(range, |range, groups| range.start.min(groups.start)..range.end.max(groups.end))
    }

    /// Returns the spans that encode `range`, which consists of whole lanes.
    pub(crate) fn list_spans(&self, range: Range<u64>) -> Vec<Span> {
        let (mut spans, mut offset) = (Vec::new(), range.start);
        let mut append_span = |dtype, end: u64| {
            let byte_count = get_length(&(std::mem::replace(&mut offset, end)..end));
            spans.extend((byte_count > 0).then_some(Span { dtype, byte_count }));
        };
        for (part, groups) in self.iterate_parts(range.clone()) {
            append_span(UpdateDtype::F32, part.start);
            if groups.start < part.start {
                append_span(self.dtype, part.end.min(groups.start + self.dtype.get_group_bytes() as u64));
            }
            append_span(self.dtype, part.end);
        }
        append_span(UpdateDtype::F32, range.end);
        spans
    }

    /// Rounds the groups that cover `range` in `bytes`, which start at `offset` and have those groups.
    pub(crate) fn round_range(&self, range: Range<u64>, offset: u64, bytes: &mut [u8]) {
        for (_, groups) in self.iterate_parts(range) {
            self.dtype.round_values(&mut bytes[(groups.start - offset) as usize..][..get_length(&groups)]);
        }
    }

    /// Like `round_range` for a block. Returns its encoding in `Codec::Narrow`, if that is its stored form.
    pub(crate) fn round_block(&self, range: Range<u64>, offset: u64, bytes: &mut [u8]) -> Option<Vec<u8>> {
        // A group that the block cuts takes its scale from all of its values. Rounding a part again changes nothing.
        for end in [range.start..range.start + 1, range.end - 1..range.end] {
            self.round_range(end, offset, bytes);
        }
        let block = &mut bytes[(range.start - offset) as usize..][..get_length(&range)];
        let mut encoded = Vec::new();
        round_spans(block, self.list_spans(range), &mut encoded);
        (4 * encoded.len() <= 3 * block.len()).then_some(encoded)
    }
}
