//! The permissions of a file that replaces another.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::{fs, io};

/// Gives `new_path` the owner, group and mode of `old_path`, if that exists.
pub(super) fn copy_permissions(old_path: &Path, new_path: &Path) -> io::Result<()> {
    let Ok(old) = old_path.metadata() else { return Ok(()) };
    let (new, mut mode) = (new_path.metadata()?, old.mode() & 0o777);
    let change_owner = |user| std::os::unix::fs::chown(new_path, user, Some(old.gid()));
    // Only root can keep the owner, and only a member the group. Another group gets no more access than everyone had.
    if (old.uid(), old.gid()) != (new.uid(), new.gid())
        && change_owner(Some(old.uid())).or_else(|_| change_owner(None)).is_err()
    {
        mode &= 0o707 | (mode << 3);
    }
    if new.mode() & 0o777 == mode { Ok(()) } else { fs::set_permissions(new_path, PermissionsExt::from_mode(mode)) }
}
