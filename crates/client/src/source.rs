//! Where an update's bytes come from and where a result's bytes go.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use shardfold_core::digest::Digest;
use shardfold_core::error::Result;

use crate::narrowing::Narrowing;

/// An update's bytes in layout order. Every range can be read any number of times, from any thread.
pub trait RangeSource: Send + Sync {
    /// Fills `buffer` with the bytes from `offset` on.
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()>;

    /// Like `read_range`, but returns `false` where it would wait for a device. It runs on the async runtime's threads.
    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.read_range(offset, buffer).map(|()| true)
    }

    /// Starts to read `range` from a device into its cache. It may block, and leaves any error to the read.
    fn prefetch_range(&self, _range: Range<u64>) {}

    /// Returns a value that another process gets only for the same bytes, if there is one that needs no reading.
    fn compute_fingerprint(&self) -> Option<Digest> {
        None
    }

    /// Fails if the bytes are known to have changed since the source was opened.
    fn check_unchanged(&self) -> Result<()> {
        Ok(())
    }

    /// Reads the bytes for which the file format has checksums, and fails if they differ.
    fn verify_checksums(&self) -> Result<()> {
        Ok(())
    }

    fn measure_usage(&self) -> SourceUsage {
        SourceUsage { memory_bytes: size_of_val(self), file_count: 0 }
    }

    /// Returns how the bytes are rounded, if they are, and the source of the unrounded ones.
    fn get_narrowing(&self) -> Option<(&Narrowing, &Arc<dyn RangeSource>)> {
        None
    }
}

/// What an open source holds, without the caller's tensors.
#[derive(Clone, Copy, Default)]
pub struct SourceUsage {
    pub memory_bytes: usize,
    pub file_count: usize,
}

impl std::ops::Add for SourceUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { memory_bytes: self.memory_bytes + other.memory_bytes, file_count: self.file_count + other.file_count }
    }
}

/// Receives a result's bytes in layout order. A range is written again after a failed verification.
pub trait RangeSink: Send + Sync {
    /// Concurrent calls have disjoint ranges.
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()>;

    /// Returns whether `write_range` can wait for a device, and so must not run on the async runtime's threads.
    fn is_blocking(&self) -> bool {
        false
    }
}

/// Discards the result, which is still verified.
pub struct DiscardSink;

impl RangeSink for DiscardSink {
    fn write_range(&self, _offset: u64, _bytes: &[u8]) -> Result<()> {
        Ok(())
    }
}

/// A tensor that the caller owns.
#[derive(Clone)]
pub struct MemoryTensor {
    pub name: String,
    /// The safetensors spelling, such as `F32` or `I64`.
    pub dtype: String,
    pub shape: Vec<u64>,
    /// The little-endian elements in row-major order. Tied tensors share one `Arc`.
    pub bytes: Arc<dyn RangeSource>,
}

#[derive(Clone)]
pub enum Update {
    /// A safetensors file, a checkpoint directory, or a flat `.npy` or `.f32` vector.
    Path(PathBuf),
    Tensors(Vec<MemoryTensor>),
    /// Bytes that already have the cluster's layout.
    Source(Arc<dyn RangeSource>),
}
