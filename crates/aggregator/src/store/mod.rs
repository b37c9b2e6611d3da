//! The data directory.
//!
//! `disk` names the directory (`spare-disk` if that is unreadable),
//! `sums/` has the sealed and synced sums, `cold/` those of old rounds, and `work/` all
//! that a restart discards: unsealed sums, sums of passes that are not checkpoints, and the spool.

mod charge;
mod cold;
mod directory;
mod index;
mod read_error;
mod record;
mod sum_file;
#[cfg(test)]
mod tests;
mod work_file;

pub use charge::DiskLimitError;
pub use directory::DataDirectory;
pub use index::{StoredSum, SumIndex};
pub use read_error::{is_damage, is_read_failure};
pub use sum_file::{SumReader, SumWriter, write_probe};
pub use work_file::{WorkFile, delete_file, read_pages};
