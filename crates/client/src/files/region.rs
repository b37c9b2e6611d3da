//! A tensor that is stored as rectangular parts, in files or in the ranks of a site.

use std::ops::Range;
use std::sync::Arc;

use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::geometry::get_length;

use super::formats::ParseResult;
use crate::source::{RangeSink, RangeSource, SourceUsage};

#[derive(Clone, Debug)]
struct Axis {
    indexes: Range<u64>,
    tensor_stride: u64,
    part_stride: u64,
}

/// The position of a part in its tensor. Both are in row-major order, so the bytes that a part has of any range of the
/// tensor are consecutive in the part.
#[derive(Clone, Debug)]
pub(crate) struct Region {
    /// Outermost first. The last one indexes the bytes of a run, which are consecutive in the tensor too.
    axes: Vec<Axis>,
    byte_count: u64,
}

impl Region {
    /// The caller has checked that the size of a tensor of `shape` does not overflow.
    pub fn new(shape: &[u64], offsets: &[u64], sizes: &[u64], element_bytes: u64) -> ParseResult<Self> {
        let is_inside = |axis: usize| offsets[axis].checked_add(sizes[axis]).is_some_and(|end| end <= shape[axis]);
        if offsets.len() != shape.len() || sizes.len() != shape.len() || !(0..shape.len()).all(is_inside) {
            return Err(format!("a part of shape {sizes:?} at {offsets:?} is outside the shape {shape:?}"));
        }
        let mut axes = vec![Axis { indexes: 0..element_bytes, tensor_stride: 1, part_stride: 1 }];
        let (mut tensor_stride, mut part_stride) = (element_bytes, element_bytes);
        for axis in (0..shape.len()).rev() {
            let indexes = offsets[axis]..offsets[axis] + sizes[axis];
            if tensor_stride == part_stride {
                axes[0].indexes = indexes.start * tensor_stride..indexes.end * tensor_stride;
            } else {
                axes.insert(0, Axis { indexes, tensor_stride, part_stride });
            }
            (tensor_stride, part_stride) = (tensor_stride * shape[axis], part_stride * sizes[axis]);
        }
        Ok(Self { axes, byte_count: part_stride })
    }

    /// Counts the part's bytes that precede `offset` in the tensor.
    fn count_bytes_before(&self, mut offset: u64) -> u64 {
        let mut byte_count = 0;
        for Axis { indexes, tensor_stride, part_stride } in &self.axes {
            let index = offset / tensor_stride;
            byte_count += (index.clamp(indexes.start, indexes.end) - indexes.start) * part_stride;
            if !indexes.contains(&index) {
                break;
            }
            offset %= tensor_stride;
        }
        byte_count
    }

    /// Returns what the part has of the `byte_count` bytes at `offset` in the tensor: their range in the part, and their
    /// runs as ranges that count from `offset`.
    pub fn intersect_range(&self, offset: u64, byte_count: usize) -> Option<(Range<u64>, Vec<Range<usize>>)> {
        if self.byte_count == 0 {
            return None;
        }
        let range = self.count_bytes_before(offset)..self.count_bytes_before(offset + byte_count as u64);
        let run_bytes = get_length(&self.axes[self.axes.len() - 1].indexes) as u64;
        let (mut runs, mut position) = (Vec::new(), range.start);
        while position < range.end {
            let (mut tensor_offset, mut remainder) = (0, position);
            for Axis { indexes, tensor_stride, part_stride } in &self.axes {
                tensor_offset += (indexes.start + remainder / part_stride) * tensor_stride;
                remainder %= part_stride;
            }
            let (start, length) =
                (tensor_offset - offset, (run_bytes - position % run_bytes).min(range.end - position));
            runs.push(start as usize..(start + length) as usize);
            position += length;
        }
        (!runs.is_empty()).then_some((range, runs))
    }
}

/// Fails unless `parts`, as offsets and sizes that `Region::new` accepts, hold each element of `shape` exactly once.
pub(crate) fn check_coverage(shape: &[u64], parts: &[(&[u64], &[u64])]) -> ParseResult<()> {
    let mut parts: Vec<_> = parts.iter().filter(|(_, sizes)| !sizes.contains(&0)).collect();
    parts.sort();
    for (index, (offsets, sizes)) in parts.iter().enumerate() {
        let get_end = |axis: usize| offsets[axis] + sizes[axis];
        let nearby = parts[index + 1..].iter().take_while(|(other, _)| shape.is_empty() || other[0] < get_end(0));
        for (other, other_sizes) in nearby {
            let is_shared = |axis| other[axis] < get_end(axis) && offsets[axis] < other[axis] + other_sizes[axis];
            if (0..shape.len()).all(is_shared) {
                return Err(format!("its parts at {offsets:?} and {other:?} overlap"));
            }
        }
    }
    let covered_count: u64 = parts.iter().map(|(_, sizes)| sizes.iter().product::<u64>()).sum();
    match shape.iter().product::<u64>() {
        count if count == covered_count => Ok(()),
        count => Err(format!("its parts hold {covered_count} of the {count} elements of the shape {shape:?}")),
    }
}

/// As a source, the parts cover the tensor once. As a sink, they may include replicas.
pub(crate) struct PartitionedTensor<Part: ?Sized>(pub Vec<(Region, Arc<Part>)>);

impl PartitionedTensor<dyn RangeSource> {
    fn gather_range(
        &self,
        offset: u64,
        buffer: &mut [u8],
        read_part: impl Fn(&dyn RangeSource, u64, &mut [u8]) -> Result<bool>,
    ) -> Result<bool> {
        for (region, part) in &self.0 {
            let Some((range, runs)) = region.intersect_range(offset, buffer.len()) else { continue };
            let mut packed = vec![0; if runs.len() == 1 { 0 } else { get_length(&range) }];
            let destination = if runs.len() == 1 { &mut buffer[runs[0].clone()] } else { &mut packed[..] };
            if !read_part(&**part, range.start, destination)? {
                return Ok(false);
            }
            let mut remaining = &packed[..];
            for run in runs.iter().filter(|_| runs.len() > 1) {
                buffer[run.clone()].copy_from_slice(remaining.split_off(..run.len()).expect("runs cover the range"));
            }
        }
        Ok(true)
    }
}

impl RangeSource for PartitionedTensor<dyn RangeSource> {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.gather_range(offset, buffer, |part, offset, bytes| part.read_range(offset, bytes).map(|()| true)).map(drop)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.gather_range(offset, buffer, |part, offset, bytes| part.try_read_range(offset, bytes))
    }

    fn prefetch_range(&self, range: Range<u64>) {
        for (region, part) in &self.0 {
            if let Some((part_range, _)) = region.intersect_range(range.start, get_length(&range)) {
                part.prefetch_range(part_range);
            }
        }
    }

    fn compute_fingerprint(&self) -> Option<Digest> {
        let mut hasher = blake3::Hasher::new();
        for (region, part) in &self.0 {
            hasher.update(&part.compute_fingerprint()?.0);
            for Axis { indexes, tensor_stride, .. } in &region.axes {
                hasher.update([indexes.start, indexes.end, *tensor_stride].map(u64::to_le_bytes).as_flattened());
            }
        }
        Some(hasher.finalize().into())
    }

    fn measure_usage(&self) -> SourceUsage {
        let region_bytes: usize = self.0.iter().map(|(region, _)| region.axes.capacity() * size_of::<Axis>()).sum();
        let own = SourceUsage { memory_bytes: size_of_val(&*self.0) + region_bytes, file_count: 0 };
        self.0.iter().fold(own, |usage, (_, part)| usage + part.measure_usage())
    }
}

impl RangeSink for PartitionedTensor<dyn RangeSink> {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        for (region, part) in &self.0 {
            let Some((range, runs)) = region.intersect_range(offset, bytes.len()) else { continue };
            match *runs.into_iter().map(|run| &bytes[run]).collect::<Vec<_>>() {
                [piece] => part.write_range(range.start, piece)?,
                ref pieces => part.write_range(range.start, &pieces.concat())?,
            }
        }
        Ok(())
    }

    fn is_blocking(&self) -> bool {
        self.0.iter().any(|(_, part)| part.is_blocking())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn intersect_random_regions_like_an_enumeration() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let shape: Vec<u64> = (0..random.random_range(0..5)).map(|_| random.random_range(0..5)).collect();
            let sizes: Vec<_> = shape.iter().map(|&size| random.random_range(0..=2 * size).min(size)).collect();
            let offsets: Vec<_> = std::iter::zip(&shape, &sizes).map(|(a, b)| random.random_range(0..=a - b)).collect();
            let (element_bytes, element_count) = (1 << random.random_range(0..3), shape.iter().product::<u64>());
            let is_in_part = |offset: &u64| {
                let mut element = offset / element_bytes;
                (0..shape.len()).rev().all(|axis| {
                    let index = element % shape[axis];
                    element /= shape[axis];
                    (offsets[axis]..offsets[axis] + sizes[axis]).contains(&index)
                })
            };
            let start = random.random_range(0..=element_count * element_bytes);
            let end = random.random_range(start..=element_count * element_bytes);
            let region = Region::new(&shape, &offsets, &sizes, element_bytes).unwrap();
            let expected: Vec<_> = (start..end).filter(is_in_part).map(|offset| (offset - start) as usize).collect();
            let (range, runs) = region.intersect_range(start, (end - start) as usize).unwrap_or_default();
            assert_eq!(runs.into_iter().flatten().collect::<Vec<_>>(), expected, "{shape:?} {offsets:?} {sizes:?}");
            assert!(expected.is_empty() || range.start == (0..start).filter(is_in_part).count() as u64);
        }
    }

    #[test]
    fn refuse_gaps_and_overlaps() {
        let (left, right): ((&[u64], &[u64]), _) = ((&[0, 0], &[2, 2]), (&[0, 2][..], &[2, 2][..]));
        check_coverage(&[2, 4], &[right, left, (&[2, 0], &[0, 4])]).unwrap();
        assert!(check_coverage(&[2, 4], &[left]).unwrap_err().contains("4 of the 8"));
        assert!(check_coverage(&[2, 4], &[left, (&[0, 1], &[2, 2])]).unwrap_err().contains("overlap"));
    }
}
