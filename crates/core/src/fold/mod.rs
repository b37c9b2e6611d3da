//! One aggregator's part of one round, as a state machine without I/O.
//!
//! A *segment* is about 16 consecutive sites of a pass, and a *row* is one block of the vector. Blocks flow this way:
//!
//! ```text
//! sites --credit--> stream (a segment's next rows) --> slice (a pass's exact sum) --> sealed sum
//!            \--> log (inputs) --/   \--> log (summaries) --rebase--/
//! ```
//!
//! `scheduler` is the only policy. It turns a `snapshot` into grants, which `intake` and `admission` carry out within
//! the `memory`. `RoundFold` routes events between these parts.

mod action;
mod admission;
mod content;
mod content_proof;
mod drop_history;
mod estimate;
mod intake;
mod job;
mod log;
mod memory;
mod passes;
mod progress;
mod round;
mod rows;
mod scheduler;
mod sites;
mod slice;
mod snapshot;
mod stream;
mod sum_row;
mod sums;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

pub use action::{Action, Location, LogAddress, RowAddress, TaskId, UpstreamBlock};
pub use content::ContentHasher;
pub use job::{BlockBuffer, BlockDigests, FoldJob, FoldOutcome, Source};
pub use memory::Reservation;
pub use round::{Carryover, Payload, RoundFold};

use self::content_proof::TagKey;
use self::log::Log;
use self::memory::Memory;
use self::passes::Chain;
use self::rows::RowMap;
use self::sites::Sites;
use self::slice::SliceFold;
use crate::digest::Digest;
use crate::geometry::Geometry;
use crate::ids::SliceIndex;
use crate::settings::SpoolPolicy;
use crate::sum_name::SumKey;

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A disk write or a grant of credit waits for at most this many batches of blocks.
const MAX_BATCH_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many block buffers may be in use or requested. It is at least the largest pass's site count plus 2.
    pub memory_block_count: usize,
    /// The memory for requested blocks in their sockets and for the heap, in blocks.
    pub transit_block_count: usize,
    /// This many blocks amortize the cost of a message or a system call.
    pub batch_block_count: usize,
    /// The bytes of heap that one block of transit memory covers.
    pub heap_bytes_per_block: usize,
    pub upload_connection_limit: usize,
    /// No site has more than one part in this many of a sum from which a mask is computed.
    pub min_masked_site_count: u64,
    /// The disk space for inputs.
    pub spool_limit_bytes: u64,
    pub spool_policy: SpoolPolicy,
    /// The configured ingress limit in bytes per second.
    pub max_ingress: Option<u64>,
}

/// What the caller has measured since the last tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// Copies of sums included.
    pub ingress_bytes: u64,
    /// The egress capacity in bytes per second, or 0 if it is unknown.
    pub link_rate: f64,
    pub is_cpu_saturated: bool,
    /// Twice the work for each byte would saturate it. Logging or summarizing a block costs about as much as receiving it.
    pub is_cpu_busy: bool,
    /// The disk space that is free or that the log takes, whatever later sums and copies have reserved of it.
    pub log_capacity_bytes: u64,
}

type Slices<B> = BTreeMap<SliceIndex, SliceFold<B>>;

/// The resources that the parts share. `B` is a shared handle to one block buffer.
struct Context<B> {
    geometry: Arc<Geometry>,
    limits: Limits,
    now: Duration,
    rows: RowMap,
    chain: Chain,
    sites: Sites,
    memory: Memory,
    log: Log<B>,
    tag_key: TagKey,
    /// The content digest of each of this round's sums in the local store.
    sealed: HashMap<SumKey, Digest>,
    /// Stored sums that `sealed` omits, because the norms of their sites are unknown. One may still be accepted meanwhile.
    unmeasured: HashMap<SumKey, Digest>,
    /// The groups whose passes may be able to take or summarize a row.
    ready_groups: BTreeSet<u32>,
    /// The rows that the passes and segments need must be listed again.
    is_rewind_due: bool,
    is_schedule_due: bool,
    /// As in `RoundAssignment`.
    is_norm_checked: bool,
    next_attempt: u64,
    /// One site's input bytes for the owned slices.
    share_bytes: u64,
    actions: Vec<Action<B>>,
}
