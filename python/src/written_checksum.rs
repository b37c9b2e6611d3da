//! The CRC-32 of the bytes that were written to a file in any order. Reading them back would include a disk's faults.

use std::collections::BTreeMap;
use std::ops::Range;

use crc32fast::Hasher;

/// The extents that have been written, by their end. Each has its start and the CRC of its bytes.
#[derive(Default)]
pub struct WrittenChecksum(BTreeMap<usize, (usize, Hasher)>);

impl WrittenChecksum {
    /// An extent that is overwritten in part is forgotten.
    pub fn record_write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        while let Some((&overlapped_end, &(start, _))) = self.0.range(offset + 1..).next()
            && start < end
        {
            self.0.remove(&overlapped_end);
        }
        let (start, mut hasher) = self.0.remove(&offset).unwrap_or((offset, Hasher::new()));
        hasher.update(bytes);
        self.0.insert(end, (start, hasher));
    }

    /// Returns `None` unless the extents are exactly `range`.
    pub fn combine_extents(self, range: Range<usize>) -> Option<u32> {
        let (mut total, mut offset) = (Hasher::new(), range.start);
        for (end, (start, hasher)) in self.0 {
            (start == offset).then(|| total.combine(&hasher))?;
            offset = end;
        }
        (offset == range.end).then(|| total.finalize())
    }
}
