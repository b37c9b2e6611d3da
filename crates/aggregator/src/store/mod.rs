//! The data directory.
//!
//! `disk` names the directory,
//! `sums/` has the sealed and synced sums, `cold/` those of old rounds, and `work/` all
//! that a restart discards: unsealed sums, sums of passes that are not checkpoints, and the spool.
//! If `disk`, `sums/`, `work/` or `metadata/` is unreadable, its successor has the prefix `spare-`.

mod charge;
mod cold;
mod directory;
mod index;
mod read_error;
mod record;
mod sum_file;
#[cfg(test)]
mod tests;
mod unidentified;
mod work_file;

pub use charge::DiskLimitError;
pub use directory::DataDirectory;
pub use index::{StoredSum, SumIndex};
pub use read_error::{is_damage, is_read_failure, is_unreadable};
pub use sum_file::{SumReader, SumWriter, write_probe};
pub use unidentified::{FileLabel, UnidentifiedFile};
pub use work_file::{WorkFile, read_pages, retry_deletions};
