//! A file that holds tensors, and is read and written through the page cache.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::OnceLock;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};

use crate::strided::StridedMemory;
use crate::written_checksum::WrittenChecksum;

/// No file has a page here.
const UNUSED_OFFSET: libc::off64_t = 1 << 62;

pub struct StorageFile {
    file: File,
    directory: PathBuf,
    /// The kernel serializes the writes to a file, and a thread that waits there spins. One that waits here sleeps.
    /// It has a value while the writes are recorded.
    write_lock: Mutex<Option<WrittenChecksum>>,
    /// The kernel reports such an error only once.
    writeback_error: OnceLock<Error>,
}

impl StorageFile {
    pub fn new(file: File, directory: PathBuf) -> Self {
        Self { file, directory, write_lock: Mutex::default(), writeback_error: OnceLock::new() }
    }

    /// The addresses of `runs` are offsets. Without `may_block`, it returns `false` unless all bytes are cached.
    pub fn read_runs(&self, runs: &StridedMemory, offset: usize, buffer: &mut [u8], may_block: bool) -> Result<bool> {
        let outcome = runs.try_visit_runs(offset, buffer.len(), |position, range| match may_block {
            true => self.file.read_exact_at(&mut buffer[range], position as u64),
            false => self.read_cached_bytes(position, &mut buffer[range]),
        });
        match outcome {
            Ok(()) => self.check_writeback().map(|()| true),
            Err(_) if !may_block => Ok(false),
            Err(error) => Err(self.build_error("read", error)),
        }
    }

    pub fn write_runs(&self, runs: &StridedMemory, offset: usize, bytes: &[u8]) -> Result<()> {
        let mut checksum = self.write_lock.lock();
        runs.try_visit_runs(offset, bytes.len(), |position, range| {
            checksum.iter_mut().for_each(|checksum| checksum.record_write(position, &bytes[range.clone()]));
            self.file.write_all_at(&bytes[range], position as u64)
        })
        .map_err(|error| self.build_error("write", error))
    }

    /// Returns the previous record of the writes.
    pub fn replace_checksum(&self, checksum: Option<WrittenChecksum>) -> Option<WrittenChecksum> {
        std::mem::replace(&mut self.write_lock.lock(), checksum)
    }

    fn read_cached_bytes(&self, position: usize, buffer: &mut [u8]) -> io::Result<()> {
        let vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        // SAFETY: `vector` is `buffer`.
        let byte_count =
            unsafe { libc::preadv2(self.file.as_raw_fd(), &vector, 1, position as libc::off_t, libc::RWF_NOWAIT) };
        if byte_count == buffer.len() as isize { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    /// A page whose writeback has failed is evicted like any other, and then reads as what the file held before: an
    /// earlier round or update. This call reports such a failure anywhere in the file, and neither writes nor waits.
    fn check_writeback(&self) -> Result<()> {
        // SAFETY: The call accesses no memory.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), UNUSED_OFFSET, 1, libc::SYNC_FILE_RANGE_WAIT_BEFORE) }
            != 0
            && let error = io::Error::last_os_error()
            && matches!(error.raw_os_error(), Some(libc::EIO | libc::ENOSPC | libc::EDQUOT))
        {
            self.writeback_error.get_or_init(|| self.build_error("write", error));
        }
        self.writeback_error.get().cloned().map_or(Ok(()), Err)
    }

    fn build_error(&self, action: &str, error: io::Error) -> Error {
        Error::new(ErrorCode::InvalidFile, format!("cannot {action} a file in {}: {error}", self.directory.display()))
    }
}
