//! Admits one process at a time to read, change and replace a file.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use shardfold_core::error::Result;

use crate::build_file_error;

/// Holds `flock` on `.NAME.lock` beside the file, because each write replaces the file's own inode.
///
/// On a file system that refuses `flock`, the lock is a directory of that name. The two kinds exclude each other, but
/// only `flock` ends with a killed process.
pub struct FileLock {
    lock_path: PathBuf,
    /// `None` for a directory.
    file: Option<File>,
}

impl FileLock {
    /// Returns `None` while another holds the lock.
    pub fn try_acquire(path: &Path) -> Result<Option<Self>> {
        Self::try_lock_path(path).map_err(|error| build_file_error("lock", path, error))
    }

    pub fn locate_lock(path: &Path) -> io::Result<PathBuf> {
        let target = fs::canonicalize(path)?;
        Ok(target.with_file_name(format!(".{}.lock", target.file_name().unwrap_or_default().display())))
    }

    fn try_lock_path(path: &Path) -> io::Result<Option<Self>> {
        let lock_path = Self::locate_lock(path)?;
        // A failed `flock` on the lock file would be too late: another process may have locked that file already.
        if tempfile::tempfile_in(lock_path.with_file_name(""))?.try_lock().is_err() {
            return match fs::create_dir(&lock_path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(None),
                created => created.map(|()| Some(Self { lock_path, file: None })),
            };
        }
        let file = match File::options().write(true).create_new(true).mode(0o600).open(&lock_path) {
            // With the owner of `path`, a lock file that a killed command of root leaves does not exclude that user.
            Ok(file) => fchown(&file, Some(fs::metadata(path)?.uid()), None).map(|()| file)?,
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            Err(_) => match File::options().write(true).open(&lock_path) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => return Ok(None),
                opened => opened?,
            },
        };
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        // The previous holder may have deleted the file after it was opened here.
        let inode = file.metadata()?.ino();
        let is_current = fs::metadata(&lock_path).is_ok_and(|current| current.ino() == inode);
        Ok(if is_current { Some(Self { lock_path, file: Some(file) }) } else { None })
    }
}

impl Drop for FileLock {
    /// A lock file that stayed would keep its owner through a `chown` of the locked file.
    fn drop(&mut self) {
        let remove_lock = if self.file.is_some() { fs::remove_file } else { fs::remove_dir };
        remove_lock(&self.lock_path).unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write_private_file;

    #[test]
    fn exclude_a_symlink_and_a_replacement_until_the_release() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link_path) = (directory.path().join("operator.toml"), directory.path().join("link.toml"));
        write_private_file(&path, b"first").unwrap();
        std::os::unix::fs::symlink(&path, &link_path).unwrap();
        let lock = FileLock::try_acquire(&path).unwrap().unwrap();
        write_private_file(&path, b"second").unwrap();
        assert!(FileLock::try_acquire(&link_path).unwrap().is_none());
        drop(lock);
        assert!(FileLock::try_acquire(&link_path).unwrap().is_some());
        assert!(!directory.path().join(".operator.toml.lock").exists());
    }
}
