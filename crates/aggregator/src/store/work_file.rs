//! A file in `work/` that is created on first use and deleted when dropped.

use std::fs::{self, File, OpenOptions};
use std::io::{self, IoSliceMut};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::DataDirectory;
use super::charge::DiskCharge;

/// Bounds the memory of `UNDELETED_PATHS`. The next start deletes the other files.
const MAX_UNDELETED_COUNT: usize = 1024;
/// The files whose deletion has failed.
static UNDELETED_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

pub(super) fn open_direct(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    options.custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32).open(path)
}

/// Fills all of `pages`. A direct read is short only at the end of its file.
pub fn read_pages(file: &File, pages: &mut [IoSliceMut], mut offset: u64) -> io::Result<()> {
    for pages in pages.chunks_mut(libc::UIO_MAXIOV as usize) {
        let byte_count = rustix::io::retry_on_intr(|| rustix::io::preadv(file, pages, offset))?;
        if byte_count != pages.iter().map(|pages| pages.len()).sum::<usize>() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        offset += byte_count as u64;
    }
    Ok(())
}

/// Deletes a file without blocking the caller. File names are never reused, so this cannot hit a newer file.
pub(super) fn delete_in_background(path: PathBuf, on_deleted: impl FnOnce() + Send + 'static) {
    let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
    runtime.spawn_blocking(move || {
        delete_file(&path);
        on_deleted();
    });
}

/// Leaves a failure to `retry_deletions`, because a file with a corrupt inode can never be deleted.
pub fn delete_file(path: &Path) {
    if let Err(error) = try_delete_file(path) {
        tracing::warn!(?path, %error, "cannot delete a file");
        record_undeleted_file(path.to_owned());
    }
}

fn try_delete_file(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn record_undeleted_file(path: PathBuf) {
    let mut paths = UNDELETED_PATHS.lock();
    if paths.len() < MAX_UNDELETED_COUNT {
        paths.push(path);
    }
}

/// Deletes the files for which `delete_file` has failed.
pub fn retry_deletions() {
    let paths = std::mem::take(&mut *UNDELETED_PATHS.lock());
    paths.into_iter().filter(|path| try_delete_file(path).is_err()).for_each(record_undeleted_file);
}

/// Returns the files of `directory` that have the name of a `WorkFile`. The rest may be a user's, and is never touched.
pub(super) fn list_own_files(directory: &Path) -> io::Result<impl Iterator<Item = io::Result<PathBuf>> + use<>> {
    let is_own_name = |name: &str| {
        let suffix = name.rsplit('-').next().unwrap_or_default();
        let is_labelled = name.starts_with("round-") || name.starts_with("spool-");
        is_labelled && suffix.len() == 16 && u64::from_str_radix(suffix, 16).is_ok()
    };
    let is_own_path = move |path: &PathBuf| path.file_name().and_then(|name| name.to_str()).is_some_and(is_own_name);
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    Ok(paths.filter(move |path| path.as_ref().ok().is_none_or(is_own_path)))
}

pub struct WorkFile {
    pub(super) directory: Arc<DataDirectory>,
    pub(super) path: PathBuf,
    used_bytes: AtomicU64,
    pub(super) charge: Arc<DiskCharge>,
}

impl WorkFile {
    /// `label` starts with a prefix that `list_own_files` knows.
    pub fn new(directory: &Arc<DataDirectory>, label: &str) -> Self {
        let path = directory.work_path.join(format!("{label}-{:016x}", rand::random::<u64>()));
        Self {
            directory: directory.clone(),
            path,
            used_bytes: AtomicU64::new(0),
            charge: DiskCharge::new(directory, 0),
        }
    }

    /// Opens the file for direct I/O. A spool has too many files to keep each open.
    pub fn open(&self) -> io::Result<File> {
        open_direct(File::options().read(true).write(true).create(true), &self.path)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Call it before the file grows.
    pub fn reserve_bytes(&self, byte_count: u64) -> io::Result<()> {
        self.charge.reserve_bytes(&self.directory, byte_count)?;
        self.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.directory.work_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Ok(())
    }
}

impl Drop for WorkFile {
    fn drop(&mut self) {
        let (directory, used_bytes) = (self.directory.clone(), *self.used_bytes.get_mut());
        delete_in_background(std::mem::take(&mut self.path), move || {
            directory.work_bytes.fetch_sub(used_bytes, Ordering::Relaxed);
        });
    }
}
