//! The map from offsets in layout order to the files or memory that hold the bytes.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use rustix::fs::{Advice, fadvise};
use rustix::io::{Errno, ReadWriteFlags};
use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::geometry::get_length;
use shardfold_core::layout::{Layout, TensorSpec};

use super::build_file_error;
use super::npz::verify_stored_members;
use crate::source::{RangeSource, SourceUsage};

/// Linux cuts a longer request down to the device's limits, of which this is the default.
const PREFETCH_CALL_BYTES: u64 = 128 << 10;

/// A position in one of several files or memory buffers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Location {
    pub storage_index: usize,
    pub offset: u64,
}

impl Location {
    pub fn add_offset(self, byte_count: u64) -> Self {
        Self { offset: self.offset + byte_count, ..self }
    }
}

struct Extent {
    range: Range<u64>,
    location: Location,
}

#[derive(Default)]
pub(super) struct ExtentMap(Vec<Extent>);

impl ExtentMap {
    /// Maps `layout` to a vector at `start` that has its tensors in name order, frozen or not.
    pub fn from_flat_vector(layout: &Layout, start: Location) -> Self {
        let mut order: Vec<usize> = (0..layout.tensors.len()).collect();
        order.sort_by_key(|&index| &layout.tensors[index].name);
        let mut extents = Self::default();
        extents.append_reordered(&layout.tensors, &order, start);
        extents
    }

    /// Appends `tensors`, which are stored from `start` on in the `order` of their indexes. Returns the end offset.
    pub fn append_reordered(&mut self, tensors: &[TensorSpec], order: &[usize], start: Location) -> u64 {
        let (mut locations, mut end) = (vec![start; tensors.len()], start);
        for &index in order {
            (locations[index], end) = (end, end.add_offset(tensors[index].byte_count));
        }
        tensors.iter().zip(locations).for_each(|(tensor, location)| self.append(location, tensor.byte_count));
        end.offset
    }

    /// Appends `byte_count` bytes that are stored at `location`.
    pub fn append(&mut self, location: Location, byte_count: u64) {
        let start = self.0.last().map_or(0, |last| last.range.end);
        match self.0.last_mut() {
            _ if byte_count == 0 => {}
            Some(last) if last.location.add_offset(start - last.range.start) == location => {
                last.range.end += byte_count
            }
            _ => self.0.push(Extent { range: start..start + byte_count, location }),
        }
    }

    /// Returns the location and length of each consecutive piece of the `byte_count` bytes at `offset`.
    pub fn iterate_pieces(&self, offset: u64, byte_count: usize) -> impl Iterator<Item = (Location, usize)> {
        let end = offset + byte_count as u64;
        assert!(end <= self.0.last().map_or(0, |last| last.range.end), "the range ends at {end}, past the last tensor");
        let first_index = self.0.partition_point(|extent| extent.range.end <= offset);
        self.0[first_index..].iter().take_while(move |extent| extent.range.start < end).map(move |extent| {
            let start = extent.range.start.max(offset);
            (extent.location.add_offset(start - extent.range.start), (extent.range.end.min(end) - start) as usize)
        })
    }

    /// Splits the `byte_count` bytes at `offset` into pieces, which `take_piece` cuts from the front of the caller's
    /// buffer. Returns the runs of pieces that are adjacent in storage, so that each run needs one system call.
    pub fn build_runs<Piece>(
        &self,
        offset: u64,
        byte_count: usize,
        mut take_piece: impl FnMut(usize) -> Option<Piece>,
    ) -> Vec<(Location, Vec<Piece>)> {
        let mut pieces: Vec<_> = self
            .iterate_pieces(offset, byte_count)
            .map(|(location, length)| (location, length, take_piece(length).expect("the buffer covers the range")))
            .collect();
        pieces.sort_by_key(|&(location, ..)| location);
        let (mut runs, mut run_end): (Vec<(Location, Vec<Piece>)>, _) = (Vec::new(), None);
        for (location, length, piece) in pieces {
            match runs.last_mut() {
                Some((_, run)) if run_end == Some(location) => run.push(piece),
                _ => runs.push((location, vec![piece])),
            }
            run_end = Some(location.add_offset(length as u64));
        }
        runs
    }
}

/// An open input file. Replacing its path by a rename does not affect it.
pub(super) struct InputFile {
    pub path: PathBuf,
    pub file: File,
    pub byte_count: u64,
    /// It is an `.npz` archive, whose members have checksums.
    pub is_archive: bool,
    modified_at: SystemTime,
}

impl InputFile {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            // Opening a FIFO would block, so the type is checked first.
            if !path.metadata()?.is_file() {
                return Err(io::Error::other("not a regular file; an update is read more than once"));
            }
            Self::from_file(path, File::open(path)?)
        };
        open().map_err(|error| build_file_error(path, error))
    }

    pub fn from_file(path: &Path, file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self {
            path: path.into(),
            byte_count: metadata.len(),
            is_archive: false,
            modified_at: metadata.modified()?,
            file,
        })
    }

    /// Returns the bytes that stand for the file's content in a fingerprint.
    pub fn encode_status(&self) -> Option<Vec<u8>> {
        let status = self.file.metadata().ok()?;
        let numbers = [status.ino(), status.size(), status.ctime() as u64, status.ctime_nsec() as u64];
        Some(numbers.map(u64::to_le_bytes).concat())
    }

    fn check_unchanged(&self) -> Result<()> {
        let metadata = self.file.metadata().map_err(|error| build_file_error(&self.path, error))?;
        if metadata.len() != self.byte_count || metadata.modified().ok() != Some(self.modified_at) {
            return Err(build_file_error(&self.path, "the file changed while it was in use"));
        }
        Ok(())
    }

    pub fn prefetch_range(&self, range: Range<u64>) {
        for offset in range.clone().step_by(PREFETCH_CALL_BYTES as usize) {
            let length = NonZeroU64::new(PREFETCH_CALL_BYTES.min(range.end - offset));
            let _ = fadvise(&self.file, offset, length, Advice::WillNeed);
        }
    }

    /// Returns `false` if `flags` has `NOWAIT` and the bytes are not all in the page cache.
    pub fn read_vectors(
        &self,
        mut offset: u64,
        mut vectors: &mut [IoSliceMut<'_>],
        flags: ReadWriteFlags,
    ) -> Result<bool> {
        while !vectors.is_empty() {
            match rustix::io::preadv2(&self.file, vectors, offset, flags) {
                Ok(byte_count) if byte_count > 0 => {
                    offset += byte_count as u64;
                    IoSliceMut::advance_slices(&mut vectors, byte_count);
                }
                Err(Errno::INTR) => {}
                _ if flags.contains(ReadWriteFlags::NOWAIT) => return Ok(false),
                Ok(_) => {
                    let cause = format!("the file changed while it was in use: it now ends before byte {offset}");
                    return Err(build_file_error(&self.path, cause));
                }
                Err(error) => {
                    return Err(build_file_error(&self.path, format!("cannot read at byte {offset}: {error}")));
                }
            }
        }
        Ok(true)
    }
}

#[derive(Clone)]
pub(super) enum Storage {
    File(Arc<InputFile>),
    Memory(Arc<dyn RangeSource>),
}

impl Storage {
    pub fn prefetch_range(&self, range: Range<u64>) {
        match self {
            Self::File(file) => file.prefetch_range(range),
            Self::Memory(source) => source.prefetch_range(range),
        }
    }

    pub fn read_vectors(&self, offset: u64, vectors: &mut [IoSliceMut<'_>], flags: ReadWriteFlags) -> Result<bool> {
        match self {
            Self::File(file) => file.read_vectors(offset, vectors, flags),
            Self::Memory(bytes) => {
                let mut offset = offset;
                for vector in vectors {
                    if !flags.contains(ReadWriteFlags::NOWAIT) {
                        bytes.read_range(offset, vector)?;
                    } else if !bytes.try_read_range(offset, vector)? {
                        return Ok(false);
                    }
                    offset += vector.len() as u64;
                }
                Ok(true)
            }
        }
    }
}

/// A tensor set in layout order.
pub(super) struct ExtentSource {
    pub storages: Vec<Storage>,
    pub extents: ExtentMap,
}

impl ExtentSource {
    fn read_with_flags(&self, offset: u64, mut buffer: &mut [u8], flags: ReadWriteFlags) -> Result<bool> {
        let byte_count = buffer.len();
        let take_piece = |length| buffer.split_off_mut(..length).map(IoSliceMut::new);
        for (location, mut vectors) in self.extents.build_runs(offset, byte_count, take_piece) {
            if !self.storages[location.storage_index].read_vectors(location.offset, &mut vectors, flags)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl RangeSource for ExtentSource {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_with_flags(offset, buffer, ReadWriteFlags::empty()).map(drop)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.read_with_flags(offset, buffer, ReadWriteFlags::NOWAIT)
    }

    fn prefetch_range(&self, range: Range<u64>) {
        for (location, lengths) in self.extents.build_runs(range.start, get_length(&range), Some) {
            let end = location.offset + lengths.iter().sum::<usize>() as u64;
            self.storages[location.storage_index].prefetch_range(location.offset..end);
        }
    }

    fn compute_fingerprint(&self) -> Option<Digest> {
        let mut hasher = blake3::Hasher::new();
        for storage in &self.storages {
            match storage {
                Storage::File(file) => hasher.update(&file.encode_status()?),
                Storage::Memory(source) => hasher.update(&source.compute_fingerprint()?.0),
            };
        }
        for Extent { range, location } in &self.extents.0 {
            for number in [range.end, location.storage_index as u64, location.offset] {
                hasher.update(&number.to_le_bytes());
            }
        }
        Some(hasher.finalize().into())
    }

    fn check_unchanged(&self) -> Result<()> {
        self.storages.iter().try_for_each(|storage| match storage {
            Storage::File(file) => file.check_unchanged(),
            Storage::Memory(source) => source.check_unchanged(),
        })
    }

    fn verify_checksums(&self) -> Result<()> {
        self.storages.iter().try_for_each(|storage| match storage {
            Storage::File(file) if file.is_archive => verify_stored_members(file),
            _ => Ok(()),
        })
    }

    fn measure_usage(&self) -> SourceUsage {
        let memory_bytes =
            self.extents.0.capacity() * size_of::<Extent>() + self.storages.capacity() * size_of::<Storage>();
        self.storages.iter().fold(SourceUsage { memory_bytes, file_count: 0 }, |usage, storage| match storage {
            Storage::File(file) => {
                usage + SourceUsage { memory_bytes: size_of::<InputFile>() + file.path.capacity(), file_count: 1 }
            }
            Storage::Memory(source) => usage + source.measure_usage(),
        })
    }
}
