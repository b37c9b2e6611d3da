//! Admits one process at a time to read, change and replace a file.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use shardfold_core::error::Result;

use crate::build_file_error;

/// Holds `flock` on `.NAME.lock` beside the file, because each write replaces the file's own inode.
pub struct FileLock {
    _file: File,
}

impl FileLock {
    /// Returns `None` while another holds the lock. A file system that refuses `flock` excludes nobody.
    pub fn try_acquire(path: &Path) -> Result<Option<Self>> {
        let file = open_lock_file(path).map_err(|error| build_file_error("write", path, error))?;
        Ok((!matches!(file.try_lock(), Err(TryLockError::WouldBlock))).then_some(Self { _file: file }))
    }
}

/// A new lock file gets the owner of `path`, so that a command run as root does not exclude that user.
fn open_lock_file(path: &Path) -> io::Result<File> {
    let target = fs::canonicalize(path)?;
    let lock_path = target.with_file_name(format!(".{}.lock", target.file_name().unwrap_or_default().display()));
    match File::options().write(true).create_new(true).mode(0o600).open(&lock_path) {
        Ok(file) => fchown(&file, Some(fs::metadata(&target)?.uid()), None).map(|()| file),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => File::options().write(true).open(&lock_path),
        Err(error) => Err(error),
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
    }
}
