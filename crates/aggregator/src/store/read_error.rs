//! What the error of a read says about its file.

use std::io;

use rustix::io::Errno;

/// Returns whether the read has found the file missing, or has returned wrong bytes.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

/// Returns whether a spare file or directory must replace the one that failed. Wrong permissions are the operator's to correct.
pub fn is_unreadable(error: &io::Error) -> bool {
    is_read_failure(error) && error.kind() != io::ErrorKind::PermissionDenied
}

/// Returns whether the file system refuses a file that may be intact. File systems differ in the codes for that (`EIO`,
/// `EBADMSG`, `EUCLEAN`, `ESTALE`), so every code counts that is not for a shortage of this process or machine.
pub fn is_read_failure(error: &io::Error) -> bool {
    let shortages = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN, Errno::INTR];
    !is_damage(error) && Errno::from_io_error(error).is_some_and(|code| !shortages.contains(&code))
}
