//! A sum's file: a header page, then its content padded to whole pages. Every function here blocks.
//!
//! A durable sum is written in `work/`, synced, renamed into `sums/`, and the directory is synced. A failed sync is
//! never retried, because the kernel may have marked the lost data clean: the file is discarded.

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shardfold_core::fold::ContentHasher;
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::sum_name::SumKey;

use super::index::{Location, StoredSum};
use super::record::{decode_record, encode_record};
use super::work_file::{open_direct, read_pages};
use super::{DataDirectory, FileLabel, WorkFile};
use crate::buffer::{Buffer, PAGE_BYTES};

const HEADER_BYTES: u64 = PAGE_BYTES as u64;

pub(super) fn get_file_bytes(content_bytes: u64) -> u64 {
    HEADER_BYTES + content_bytes.next_multiple_of(PAGE_BYTES as u64)
}

/// Fails if the named failpoint is set to `return`.
fn inject_fault(name: &str) -> io::Result<()> {
    fail::fail_point!(name, |_| Err(io::Error::other(format!("failpoint {name}"))));
    let _ = name;
    Ok(())
}

/// Writes all of `slices`, and returns their total length.
fn write_slices_at(file: &File, mut slices: &mut [IoSlice], offset: u64) -> io::Result<u64> {
    let mut written_count = 0;
    IoSlice::advance_slices(&mut slices, 0);
    while !slices.is_empty() {
        let count = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, slices, offset + written_count))?;
        if count == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut slices, count);
        written_count += count as u64;
    }
    Ok(written_count)
}

/// Writes, syncs and reads one page with direct I/O, and syncs `sums/`.
pub fn write_probe(directory: &Arc<DataDirectory>, staging: &mut Buffer) -> io::Result<()> {
    let (work_file, expected) = (WorkFile::new(directory, "spool-probe"), rand::random::<u8>() | 1);
    let (file, page) = (work_file.open()?, &mut staging.get_pages_mut()[..PAGE_BYTES]);
    page.fill(expected);
    inject_fault("aggregator-write")?;
    file.write_all_at(page, 0)?;
    inject_fault("aggregator-fsync")?;
    file.sync_data()?;
    File::open(&directory.sums_path)?.sync_all()?;
    page.fill(0);
    file.read_exact_at(page, 0)?;
    match page.iter().all(|&byte| byte == expected) {
        true => Ok(()),
        false => Err(io::Error::other("the disk returns other bytes than were written")),
    }
}

/// Appends a sum's content, while other threads read what is already written.
pub struct SumWriter {
    pub key: SumKey,
    byte_count: u64,
    work_file: Arc<WorkFile>,
    file: OnceLock<File>,
    cursor: Mutex<Cursor>,
}

struct Cursor {
    hasher: ContentHasher,
    /// The content bytes in whole written pages.
    offset: u64,
    /// The bytes after those. They are written with zeros, and again with what follows.
    tail: Vec<u8>,
}

impl SumWriter {
    pub fn new(directory: &Arc<DataDirectory>, key: SumKey, byte_count: u64, block_bytes: usize) -> Self {
        let label = FileLabel::from_key(key).format_prefix();
        let cursor = Cursor { hasher: ContentHasher::new(key.name.kind, block_bytes), offset: 0, tail: Vec::new() };
        let work_file = Arc::new(WorkFile::new(directory, &label));
        Self { key, byte_count, work_file, file: OnceLock::new(), cursor: Mutex::new(cursor) }
    }

    /// Allocating the whole file first makes a full disk fail early, and later writes cheap.
    fn get_file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        self.work_file.reserve_bytes(get_file_bytes(self.byte_count))?;
        let file = self.work_file.open()?;
        match rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, get_file_bytes(self.byte_count)) {
            Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(self.file.get_or_init(|| file))
    }

    /// Appends `parts`, which are whole blocks of a partial sum. `staging` aligns them unless they are whole pages.
    pub fn append<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>, staging: &mut Buffer) -> io::Result<()> {
        inject_fault("aggregator-write")?;
        let cursor = &mut *self.cursor.lock();
        let (file, staging) = (self.get_file()?, staging.get_pages_mut());
        let mut parts = parts.into_iter().inspect(|part| cursor.hasher.update(part)).peekable();
        let is_aligned = |part: &&[u8]| (part.as_ptr().addr() | part.len()).is_multiple_of(PAGE_BYTES);
        if cursor.tail.is_empty() {
            let mut aligned: Vec<_> = std::iter::from_fn(|| parts.next_if(is_aligned)).map(IoSlice::new).collect();
            cursor.offset += write_slices_at(file, &mut aligned, HEADER_BYTES + cursor.offset)?;
        }
        let mut filled_count = cursor.tail.len();
        staging[..filled_count].copy_from_slice(&cursor.tail);
        for mut part in parts {
            while !part.is_empty() {
                let count = part.len().min(staging.len() - filled_count);
                staging[filled_count..][..count].copy_from_slice(&part[..count]);
                (filled_count, part) = (filled_count + count, &part[count..]);
                if filled_count == staging.len() {
                    file.write_all_at(staging, HEADER_BYTES + cursor.offset)?;
                    cursor.offset += std::mem::take(&mut filled_count) as u64;
                }
            }
        }
        let (whole_count, padded_count) =
            (filled_count / PAGE_BYTES * PAGE_BYTES, filled_count.next_multiple_of(PAGE_BYTES));
        staging[filled_count..padded_count].fill(0);
        file.write_all_at(&staging[..padded_count], HEADER_BYTES + cursor.offset)?;
        cursor.offset += whole_count as u64;
        cursor.tail = staging[whole_count..filled_count].to_vec();
        Ok(())
    }

    /// Returns the part of the content that is not yet appended.
    pub fn get_missing_range(&self) -> Range<u64> {
        let cursor = self.cursor.lock();
        cursor.offset + cursor.tail.len() as u64..self.byte_count
    }

    /// Fills `pages` from the page-aligned `offset` of the written content.
    pub fn read_pages(&self, pages: &mut [io::IoSliceMut], offset: u64) -> io::Result<()> {
        read_pages(self.get_file()?, pages, HEADER_BYTES + offset)
    }

    /// Describes the content, once all of it is appended.
    pub fn describe_sum(&self) -> HeldSum {
        HeldSum { key: self.key, digest: self.cursor.lock().hasher.finalize(), byte_count: self.byte_count }
    }

    pub fn seal(&self, is_durable: bool, staging: &mut Buffer) -> io::Result<StoredSum> {
        let sum = self.describe_sum();
        if !is_durable {
            return Ok(StoredSum { sum, location: Location::Work(self.work_file.clone()) });
        }
        let (file, header) = (self.get_file()?, &mut staging.get_pages_mut()[..PAGE_BYTES]);
        encode_record(&sum, header);
        file.write_all_at(header, 0)?;
        inject_fault("aggregator-fsync")?;
        file.sync_data()?;
        inject_fault("aggregator-before-rename")?;
        let sums_path = &self.work_file.directory.sums_path;
        let path = sums_path.join(self.work_file.path.file_name().expect("a work file has a name"));
        fs::rename(&self.work_file.path, &path)?;
        let stored = StoredSum { sum, location: Location::Durable(path, self.work_file.charge.clone()) };
        let synced = inject_fault("aggregator-after-rename")
            .and_then(|()| File::open(sums_path)?.sync_all())
            .and_then(|()| inject_fault("aggregator-before-report"));
        match synced {
            Ok(()) => Ok(stored),
            Err(error) => {
                stored.delete();
                Err(error)
            }
        }
    }
}

/// Reads a sealed sum. An open reader outlives the sum's deletion.
pub struct SumReader {
    file: File,
    is_direct: bool,
}

impl SumReader {
    /// A direct reader bypasses the page cache and takes only page-aligned offsets.
    pub fn open(path: &Path, is_direct: bool) -> io::Result<Self> {
        let file = if is_direct { open_direct(File::options().read(true), path)? } else { File::open(path)? };
        Ok(Self { file, is_direct })
    }

    pub fn read_at(&self, buffer: &mut Buffer, offset: u64) -> io::Result<()> {
        self.read_bytes_at(if self.is_direct { buffer.get_pages_mut() } else { buffer.get_bytes_mut() }, offset)
    }

    pub fn read_pages(&self, pages: &mut [io::IoSliceMut], offset: u64) -> io::Result<()> {
        read_pages(&self.file, pages, HEADER_BYTES + offset)
    }

    pub fn read_bytes_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(bytes, HEADER_BYTES + offset)
    }

    /// Makes the next buffered reads of the file come from the disk.
    pub fn evict_cached_pages(&self) {
        if let Err(error) = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed) {
            tracing::warn!(%error, "cannot evict a sum from the page cache");
        }
    }

    /// Fills `buffer` and returns true if that needs no disk access.
    pub fn try_read_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let (length, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
        let slices = &mut [io::IoSliceMut::new(buffer)];
        !self.is_direct && rustix::io::preadv2(&self.file, slices, HEADER_BYTES + offset, flags) == Ok(length)
    }

    /// Returns the header of a durable sum, after checking it and the file's length.
    pub fn read_header(&self, staging: &mut Buffer) -> io::Result<HeldSum> {
        let header = &mut staging.get_pages_mut()[..PAGE_BYTES];
        self.file.read_exact_at(header, 0)?;
        let sum: HeldSum = decode_record(header)?;
        if self.file.metadata()?.len() != get_file_bytes(sum.byte_count) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the file's length differs from its header"));
        }
        Ok(sum)
    }
}
