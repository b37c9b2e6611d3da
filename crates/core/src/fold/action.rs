//! What a `RoundFold` asks its caller to do.

use super::job::FoldJob;
use super::memory::Reservation;
use crate::ids::{SiteId, SliceIndex};
use crate::protocol::data::UploadCommand;
use crate::sum_name::SumKey;

/// One attempt to compute a sum. Events of an earlier attempt are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId {
    pub key: SumKey,
    pub(super) group_index: u32,
    pub(super) attempt: u64,
}

/// One block of the vector.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowAddress {
    pub slice: SliceIndex,
    pub block: u32,
}

/// Each buffer in the log starts at a multiple of 4 KiB, or of a quarter block if that is less. A round uses no address twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogAddress {
    pub file: u32,
    pub offset: u32,
}

/// A block of the output of `task` or, once that is sealed, of the stored sum `key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UpstreamBlock {
    pub key: SumKey,
    pub task: Option<TaskId>,
    pub block: u32,
}

/// Locations sort by file and offset.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Location {
    Log(LogAddress),
    Upstream(Box<UpstreamBlock>),
}

/// Each action that names a `handle_*` method is answered by exactly one call of it, in any order, after the caller
/// has dropped the action's buffers and reservations. It holds both until then, even if the round ends.
#[derive(Debug)]
pub enum Action<B> {
    /// Sends a command on the site's current connection. After `Close` the site counts as disconnected.
    Send {
        site: SiteId,
        command: UploadCommand,
    },
    /// Reads the job's stored sources, calls `FoldJob::execute`, then `handle_folded`.
    Fold(Box<FoldJob<B>>),
    /// Appends blocks to the task's output, which the first write creates. `handle_written`.
    Write {
        task: TaskId,
        blocks: Vec<B>,
        reservation: std::sync::Arc<Reservation>,
    },
    /// Gives the task's output its name, after a sync if `is_durable`. `handle_sealed`.
    Seal {
        task: TaskId,
        is_durable: bool,
    },
    /// Deletes the task's unsealed output.
    DiscardTask(TaskId),
    /// Deletes a stored sum that does not match its digest.
    DiscardSum(SumKey),
    /// Checks a synced sum against its digest. If it is damaged, quarantines it and calls `handle_sum_removed`.
    VerifySum(SumKey),
    /// Writes an extent: buffers with their offsets from `address`. A file's first write creates it. `handle_log_written`.
    WriteLog {
        address: LogAddress,
        buffers: Vec<(usize, B)>,
        has_summaries: bool,
        reservation: Reservation,
    },
    DiscardLogFile(u32),
}
