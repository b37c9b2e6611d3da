//! Reads an update from its device ahead of the blocks that are needed, so that the device has several requests.
//!
//! Linux reads only 128 KiB ahead by default. journal/client-file-io.md has the measurements.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shardfold_core::geometry::Geometry;
use shardfold_core::ids::SliceIndex;

use crate::source::RangeSource;

/// What 10 Gbit/s carry in 6 ms.
pub(super) const MAX_WINDOW_BYTES: u64 = 8 << 20;
const MIN_WINDOW_BYTES: u64 = 512 << 10;
/// The windows of all slices of an upload share this much of the page cache, above their minimum.
const TOTAL_WINDOW_BYTES: u64 = 512 << 20;

/// The bytes from the last read of a sequence to the end of what is prefetched.
#[derive(Default)]
pub(super) struct PrefetchWindow(Range<u64>);

impl PrefetchWindow {
    /// Returns what to prefetch, up to `limit`, once less than half of `window_bytes` is left after `read`.
    pub fn advance_window(&mut self, read: Range<u64>, window_bytes: u64, limit: u64) -> Option<Range<u64>> {
        let start = if self.0.contains(&read.start) { self.0.end.max(read.end) } else { read.end };
        let end = if start - read.end < window_bytes / 2 { limit.min(read.end + window_bytes) } else { start };
        self.0 = read.start..end;
        (start < end).then_some(start..end)
    }
}

/// It does nothing until a read has missed the cache.
#[derive(Default)]
pub(super) struct UploadPrefetcher(OnceLock<Mutex<HashMap<SliceIndex, PrefetchWindow>>>);

impl UploadPrefetcher {
    pub fn record_read(
        &self,
        source: &Arc<dyn RangeSource>,
        geometry: &Geometry,
        slice: SliceIndex,
        read: Range<u64>,
        is_cached: bool,
    ) {
        let Some(windows) = (if is_cached { self.0.get() } else { Some(self.0.get_or_init(Mutex::default)) }) else {
            return;
        };
        let window_bytes =
            (TOTAL_WINDOW_BYTES / u64::from(geometry.slice_count)).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        let limit = geometry.get_input_range(geometry.get_slice_lanes(slice)).end;
        let range = windows.lock().entry(slice).or_default().advance_window(read, window_bytes, limit);
        if let Some(range) = range {
            let source = source.clone();
            tokio::task::spawn_blocking(move || source.prefetch_range(range));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefetch_each_byte_once_and_start_over_after_a_seek() {
        let mut window = PrefetchWindow::default();
        let mut read_from = |start: u64, count: u64| -> Vec<_> {
            (0..count)
                .filter_map(|index| window.advance_window(start + 10 * index..start + 10 * index + 10, 100, 250))
                .collect()
        };
        assert_eq!(read_from(0, 25), [10..110, 110..170, 170..230, 230..250]);
        assert_eq!(read_from(20, 7), [30..130, 130..190]);
        assert_eq!(read_from(200, 1), vec![210..250; 1]);
    }
}
