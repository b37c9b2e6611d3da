//! What the fold engine asks its caller to do.

use super::job::FoldJob;
use crate::chain::SumKey;
use crate::ids::{SiteId, SliceIndex};
use crate::protocol::data::UploadCommand;

/// One attempt to compute a sum. Events of an earlier attempt are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TaskId {
    pub key: SumKey,
    pub attempt: u64,
}

/// One block of one site's update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlockAddress {
    pub site: SiteId,
    pub slice: SliceIndex,
    pub block: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpstreamSource {
    /// The written part of an unsealed task's output.
    Task(TaskId),
    Sealed(SumKey),
}

/// Each action that names a `handle_*` method is answered by exactly one call of it, in any order.
#[derive(Debug)]
pub enum Action<B> {
    /// Sends a command on the site's current connection. After `Close` the engine counts the site as disconnected.
    Send { site: SiteId, command: UploadCommand },
    /// `FoldJob::execute`, then `handle_folded`.
    Fold(FoldJob<B>),
    /// `handle_upstream_read`.
    ReadUpstream { task: TaskId, block: u32, source: UpstreamSource },
    /// Appends blocks to the task's output, which the first write creates. `handle_written`.
    Write { task: TaskId, blocks: Vec<B> },
    /// Gives the task's output its name, after a sync if `is_durable`. `handle_sealed`.
    Seal { task: TaskId, is_durable: bool },
    /// Deletes the task's unsealed output.
    DiscardTask(TaskId),
    /// Deletes a stored sum that does not match its digest.
    DiscardSum(SumKey),
    /// Checks a synced sum against its digest. If it is damaged, deletes it and calls `handle_sum_removed`.
    VerifySum(SumKey),
    /// `handle_spool_written`.
    WriteSpool { address: BlockAddress, buffer: B },
    /// `unwritten` is the block if its write has not finished. `handle_spool_read`.
    ReadSpool { address: BlockAddress, unwritten: Option<B> },
    /// Deletes the site's spooled blocks.
    DiscardSpool(SiteId),
}
