//! Admits one process at a time to read, change and replace a file.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use shardfold_core::error::Result;

use crate::build_file_error;

/// Holds `flock` on `.NAME.lock` beside the file, because each write replaces the file's own inode.
pub struct FileLock {
    lock_path: PathBuf,
    _file: File,
}

impl FileLock {
    /// Returns `None` while another holds the lock. A file system that refuses `flock` excludes nobody.
    pub fn try_acquire(path: &Path) -> Result<Option<Self>> {
        Self::try_lock_path(path).map_err(|error| build_file_error("write", path, error))
    }

    fn try_lock_path(path: &Path) -> io::Result<Option<Self>> {
        let target = fs::canonicalize(path)?;
        let lock_path = target.with_file_name(format!(".{}.lock", target.file_name().unwrap_or_default().display()));
        let file = match File::options().write(true).create_new(true).mode(0o600).open(&lock_path) {
            // With the owner of `path`, a lock file that a killed command of root leaves does not exclude that user.
            Ok(file) => fchown(&file, Some(fs::metadata(&target)?.uid()), None).map(|()| file)?,
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            Err(_) => match File::options().write(true).open(&lock_path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                opened => opened?,
            },
        };
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(None);
        }
        // The previous holder may have deleted the file after it was opened here.
        let inode = file.metadata()?.ino();
        let is_current = fs::metadata(&lock_path).is_ok_and(|current| current.ino() == inode);
        Ok(if is_current { Some(Self { lock_path, _file: file }) } else { None })
    }
}

impl Drop for FileLock {
    /// A lock file that stayed would keep its owner through a `chown` of the locked file.
    fn drop(&mut self) {
        fs::remove_file(&self.lock_path).unwrap_or_default();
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
