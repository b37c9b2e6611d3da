//! Tells the Raft directory on which a coordinator has run from a copy of it.
//!
//! No copy of files keeps both the log's inode and the status change time of a file that is never written. A snapshot of
//! a block device or a file system keeps both.

use std::fs;
use std::path::Path;

use shardfold_config::write_private_file;

use super::LOG_FILE;

const ANCHOR_FILE: &str = "anchor";
const FINGERPRINT_FILE: &str = "fingerprint";

fn compute_fingerprint(directory: &Path) -> rustix::io::Result<String> {
    let (anchor, log) = (rustix::fs::stat(directory.join(ANCHOR_FILE))?, rustix::fs::stat(directory.join(LOG_FILE))?);
    Ok(format!("{} {} {}.{:09}\n", log.st_ino, anchor.st_ino, anchor.st_ctime, anchor.st_ctime_nsec))
}

/// Returns false for a copy, and for a directory that `init` or `backup restore` has written.
pub(super) fn has_own_fingerprint(directory: &Path) -> bool {
    fs::read_to_string(directory.join(FINGERPRINT_FILE))
        .is_ok_and(|stored| compute_fingerprint(directory) == Ok(stored))
}

/// Returns false for a directory of release 0.3.0 or earlier, whose copy cannot be told from it.
pub(super) fn has_anchor(directory: &Path) -> bool {
    directory.join(ANCHOR_FILE).exists()
}

pub(super) fn write_anchor(directory: &Path) -> anyhow::Result<()> {
    Ok(write_private_file(&directory.join(ANCHOR_FILE), &[])?)
}

pub(super) fn write_fingerprint(directory: &Path) -> anyhow::Result<()> {
    if has_own_fingerprint(directory) {
        return Ok(());
    }
    write_anchor(directory)?;
    Ok(write_private_file(&directory.join(FINGERPRINT_FILE), compute_fingerprint(directory)?.as_bytes())?)
}
