//! What a `RoundFold` asks its caller to do.

use super::job::FoldJob;
use super::memory::Reservation;
use super::passes::SegmentId;
use crate::chain::SumKey;
use crate::ids::{SiteId, SliceIndex};
use crate::protocol::data::UploadCommand;

/// One attempt to compute a sum. Events of an earlier attempt are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SpoolFile {
    /// Each entry has two buffers: a block, and a quarter of one with `SUMMARY_TAG_BYTES` more.
    Summaries(SegmentId),
    /// Each entry is one block of the site's update.
    Inputs(SiteId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SpoolAddress {
    pub file: SpoolFile,
    pub row: RowAddress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpstreamSource {
    /// The written part of an unsealed task's output.
    Task(TaskId),
    Sealed(SumKey),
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
    /// `FoldJob::execute`, then `handle_folded`.
    Fold(Box<FoldJob<B>>),
    /// `handle_upstream_read`.
    ReadUpstream {
        task: TaskId,
        block: u32,
        source: UpstreamSource,
    },
    /// Appends blocks to the task's output, which the first write creates. `handle_written`.
    Write {
        task: TaskId,
        blocks: Vec<B>,
        reservations: Vec<Reservation>,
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
    /// Checks a synced sum against its digest. If it is damaged, deletes it and calls `handle_sum_removed`.
    VerifySum(SumKey),
    /// The first write creates the file. `handle_spool_written`.
    WriteSpool {
        address: SpoolAddress,
        buffers: Vec<B>,
        reservation: Reservation,
    },
    /// Reads buffers of these lengths. `handle_spool_read`.
    ReadSpool {
        address: SpoolAddress,
        lengths: Vec<usize>,
    },
    DiscardSpool(SpoolFile),
}
