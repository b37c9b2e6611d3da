//! Numbers the owned blocks in the order in which every site sends them and every pass sums them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::action::RowAddress;
use crate::ids::SliceIndex;

pub(super) type Row = u32;

/// A slice that is assigned later gets later rows, so it disturbs no running pass. No number is used twice.
#[derive(Default)]
pub(super) struct RowMap {
    slices: Vec<(SliceIndex, Range<Row>)>,
    /// The position of each slice in the order of their first assignments.
    slice_positions: BTreeMap<SliceIndex, usize>,
}

impl RowMap {
    pub fn append_slice(&mut self, slice: SliceIndex, block_count: u32) -> Range<Row> {
        let start = self.slices.last().map_or(0, |(_, rows)| rows.end);
        self.slices.push((slice, start..start + block_count));
        let position = self.count_slices();
        self.slice_positions.entry(slice).or_insert(position);
        start..start + block_count
    }

    /// Returns how many different slices have been assigned.
    pub fn count_slices(&self) -> usize {
        self.slice_positions.len()
    }

    /// Returns an index below `count_slices` that never changes, if the slice has been assigned.
    pub fn find_slice_position(&self, slice: SliceIndex) -> Option<usize> {
        self.slice_positions.get(&slice).copied()
    }

    /// Returns the address of `row`, and the end of its slice's rows.
    pub fn locate_row(&self, row: Row) -> (RowAddress, Row) {
        let (slice, rows) = &self.slices[self.slices.partition_point(|(_, rows)| rows.end <= row)];
        (RowAddress { slice: *slice, block: row - rows.start }, rows.end)
    }
}

/// A set that is built in ascending order and consumed from its lowest row.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RowSet {
    ranges: VecDeque<Range<Row>>,
}

impl RowSet {
    pub fn push_range(&mut self, range: Range<Row>) {
        match self.ranges.back_mut() {
            _ if range.is_empty() => {}
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.ranges.push_back(range),
        }
    }

    pub fn remove_first(&mut self) {
        self.ranges[0].start += 1;
        self.ranges.pop_front_if(|range| range.start == range.end);
    }

    /// Returns the lowest row that is at least `start`.
    pub fn find_row(&self, start: Row) -> Option<Row> {
        self.ranges.iter().find(|range| range.end > start).map(|range| range.start.max(start))
    }

    pub fn count_rows(&self, within: Range<Row>) -> usize {
        self.ranges.iter().map(|range| (range.start.max(within.start)..range.end.min(within.end)).len()).sum()
    }

    /// `removed` is in ascending order.
    pub fn subtract_ranges(&self, removed: impl Iterator<Item = Range<Row>>) -> Self {
        let (mut difference, mut removed) = (Self::default(), removed.peekable());
        for &Range { mut start, end } in &self.ranges {
            while let Some(gap) = removed.peek().filter(|gap| gap.start < end) {
                difference.push_range(start..gap.start);
                start = start.max(gap.end);
                if removed.next_if(|gap| gap.end <= end).is_none() {
                    break;
                }
            }
            difference.push_range(start..end);
        }
        difference
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtract_every_pair_of_small_sets() {
        let build_set = |bits: u32| {
            let mut set = RowSet::default();
            (0..7).filter(|row| bits >> row & 1 == 1).for_each(|row| set.push_range(row..row + 1));
            set
        };
        for (left, right) in (0..128).flat_map(|left| (0..128).map(move |right| (left, right))) {
            let difference = build_set(left).subtract_ranges(build_set(right).ranges.into_iter());
            assert_eq!(difference, build_set(left & !right));
            assert_eq!(difference.count_rows(1..6), (left & !right & 0b11_1110).count_ones() as usize);
        }
    }
}
