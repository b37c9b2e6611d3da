//! Rounds an update's float32 tensors to a round's `UpdateDtype` as they are read. Everything after this source, from
//! the digests to the sum, sees only the rounded values.

use std::sync::Arc;

use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::geometry::get_length;
use shardfold_core::pooled_buffer::PooledBuffer;

use crate::narrowing::Narrowing;
use crate::source::{RangeSource, SourceUsage};

/// Returns `source` itself without a `narrowing`.
pub(crate) fn apply_narrowing(source: Arc<dyn RangeSource>, narrowing: Option<Arc<Narrowing>>) -> Arc<dyn RangeSource> {
    match narrowing {
        Some(narrowing) => Arc::new(NarrowedSource { source, narrowing }),
        None => source,
    }
}

struct NarrowedSource {
    source: Arc<dyn RangeSource>,
    narrowing: Arc<Narrowing>,
}

impl NarrowedSource {
    /// `read_range` reads `source`, and its result is that of `try_read_range`.
    fn read_rounded_range(
        &self,
        offset: u64,
        buffer: &mut [u8],
        read_range: impl FnOnce(u64, &mut [u8]) -> Result<bool>,
    ) -> Result<bool> {
        let requested = offset..offset + buffer.len() as u64;
        let extended = self.narrowing.extend_range(requested.clone());
        let mut scratch = (extended != requested).then(|| PooledBuffer::new(get_length(&extended)));
        let bytes = scratch.as_deref_mut().unwrap_or(buffer);
        if !read_range(extended.start, bytes)? {
            return Ok(false);
        }
        self.narrowing.round_range(requested, extended.start, bytes);
        if let Some(scratch) = scratch {
            buffer.copy_from_slice(&scratch[(offset - extended.start) as usize..][..buffer.len()]);
        }
        Ok(true)
    }
}

impl RangeSource for NarrowedSource {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_rounded_range(offset, buffer, |offset, bytes| self.source.read_range(offset, bytes).map(|()| true))
            .map(drop)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.read_rounded_range(offset, buffer, |offset, bytes| self.source.try_read_range(offset, bytes))
    }

    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        self.source.prefetch_range(range)
    }

    fn compute_fingerprint(&self) -> Option<Digest> {
        let Narrowing { dtype, layout_id, .. } = *self.narrowing;
        Some(Digest::hash_parts(&[&self.source.compute_fingerprint()?.0, &layout_id.0, &[dtype as u8]]))
    }

    fn check_unchanged(&self) -> Result<()> {
        self.source.check_unchanged()
    }

    fn verify_checksums(&self) -> Result<()> {
        self.source.verify_checksums()
    }

    fn measure_usage(&self) -> SourceUsage {
        self.source.measure_usage()
    }

    fn get_narrowing(&self) -> Option<(&Narrowing, &Arc<dyn RangeSource>)> {
        Some((&self.narrowing, &self.source))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use shardfold_codec::{Codec, UpdateDtype, decode_block, encode_spans};
    use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec};
    use shardfold_core::layout::{LaneType, Layout, TensorSpec};

    use super::*;
    use crate::block_buffer::BlockBuffer;

    struct ByteSource(Vec<u8>);

    impl RangeSource for ByteSource {
        fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
            buffer.copy_from_slice(&self.0[offset as usize..][..buffer.len()]);
            Ok(())
        }
    }

    #[test]
    fn read_and_encode_any_range_like_whole_tensors() {
        use LaneType::*;
        let tensors = [
            ("a", F32, 64, true),
            ("b", F32, 70, true),
            ("c", F32, 0, true),
            ("d", F32, 1, true),
            ("e", Byte, 3, false),
            ("f", F32, 100, true),
            ("g.running_var", F32, 40, false),
            ("h", BF16, 5, false),
            ("i", F32, 33, true),
        ];
        let build_tensor = |(name, lane_type, count, _): (&str, LaneType, u64, bool)| {
            let byte_count = count * lane_type.get_byte_width();
            TensorSpec { name: name.into(), dtype: String::new(), shape: vec![count], byte_count, lane_type }
        };
        let layout = Layout { tensors: tensors.map(build_tensor).into(), metadata: Default::default() };
        let geometry = Geometry::new(&VectorSpec::new(&layout, 1, 0, false), RoundKind::Average);
        let mut random = StdRng::seed_from_u64(0);
        for dtype in [UpdateDtype::BF16, UpdateDtype::Mxfp8, UpdateDtype::Mxfp4] {
            let (mut input, mut expected) = (Vec::new(), Vec::new());
            for (tensor, (.., is_rounded)) in layout.tensors.iter().zip(tensors) {
                let values = std::iter::repeat_with(|| random.random_range(-2.0..2.0f32).powi(9).to_le_bytes());
                let mut bytes: Vec<_> = values.flatten().take(tensor.byte_count as usize).collect();
                input.extend(&bytes);
                if is_rounded { dtype } else { UpdateDtype::F32 }.round_values(&mut bytes);
                expected.extend(bytes);
            }
            let source = apply_narrowing(Arc::new(ByteSource(input)), Narrowing::new(&layout, dtype));
            for start in 0..=expected.len() {
                let mut actual = vec![0; random.random_range(0..=(expected.len() - start).min(600))];
                source.read_range(start as u64, &mut actual).unwrap();
                assert_eq!(actual, expected[start..][..actual.len()], "{dtype}: start={start}");
            }
            for (start, end) in (0..geometry.lane_count).flat_map(|end| (0..=end).map(move |start| (start, end + 1))) {
                let (range, mut encoded) = (geometry.get_input_range(start..end), Vec::new());
                let block = &expected[range.start as usize..range.end as usize];
                encode_spans(block, source.get_narrowing().unwrap().0.list_spans(range.clone()), &mut encoded);
                let mut decoded = vec![0; block.len()];
                decode_block(Codec::Narrow, &encoded, None, &mut decoded).unwrap();
                assert_eq!(decoded, block, "{dtype}: lanes={start}..{end}");
                let mut buffer = BlockBuffer::read_range(&source, range.clone()).unwrap();
                let actual = buffer.round_block(range);
                let expected_stored = if 4 * encoded.len() <= 3 * block.len() { &encoded } else { block };
                assert_eq!(
                    (actual.values, actual.get_stored_bytes()),
                    (block, expected_stored),
                    "{dtype}: lanes={start}..{end}"
                );
            }
        }
    }
}
