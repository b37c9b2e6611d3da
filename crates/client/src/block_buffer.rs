//! Whole blocks of an update, in the form that aggregators store and that all digests of the update cover.
//!
//! In a narrow round, the stored form of a block is its plain encoding in `Codec::Narrow`, if that has at most three
//! quarters of its size. Otherwise it is the block's bytes. journal/narrow-costs.md has the reasons.

use std::ops::Range;
use std::sync::Arc;

use shardfold_core::error::Result;
use shardfold_core::geometry::get_length;
use shardfold_core::pooled_buffer::PooledBuffer;

use crate::narrowing::Narrowing;
use crate::source::RangeSource;

pub(crate) struct Block<'a> {
    /// The bytes in the model's dtypes, after any rounding.
    pub values: &'a [u8],
    /// The stored form, unless that is `values`.
    pub narrow_bytes: Option<Vec<u8>>,
}

impl Block<'_> {
    pub fn get_stored_bytes(&self) -> &[u8] {
        self.narrow_bytes.as_deref().unwrap_or(self.values)
    }
}

/// Consecutive blocks. It reads past a narrowed source, so that one pass rounds and encodes them where they are.
pub(crate) struct BlockBuffer<'a> {
    narrowing: Option<&'a Narrowing>,
    /// What fills `bytes`, from `offset` on.
    pub source: &'a Arc<dyn RangeSource>,
    pub offset: u64,
    pub bytes: PooledBuffer,
}

impl<'a> BlockBuffer<'a> {
    /// The caller fills it.
    pub fn allocate_range(update: &'a Arc<dyn RangeSource>, range: Range<u64>) -> Self {
        let (narrowing, source) = update.get_narrowing().unzip();
        let range = narrowing.map_or(range.clone(), |narrowing| narrowing.extend_range(range));
        let bytes = PooledBuffer::new(get_length(&range));
        Self { narrowing, source: source.unwrap_or(update), offset: range.start, bytes }
    }

    pub fn read_range(update: &'a Arc<dyn RangeSource>, range: Range<u64>) -> Result<Self> {
        let mut buffer = Self::allocate_range(update, range);
        buffer.source.read_range(buffer.offset, &mut buffer.bytes).map(|()| buffer)
    }

    /// Returns the block that has `range` of the update.
    pub fn round_block(&mut self, range: Range<u64>) -> Block<'_> {
        let narrow_bytes =
            self.narrowing.and_then(|narrowing| narrowing.round_block(range.clone(), self.offset, &mut self.bytes));
        Block { values: &self.bytes[(range.start - self.offset) as usize..][..get_length(&range)], narrow_bytes }
    }
}
