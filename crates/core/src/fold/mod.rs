//! One aggregator's part of one round, as a state machine without I/O.
//!
//! A *segment* is about 16 consecutive sites of a pass, and a *row* is one block of the vector. Blocks flow this way:
//!
//! ```text
//! sites --credit--> intake (a segment's rows) --> slice (a pass's exact sum) --> sealed sum
//!            \--> spool (inputs) --/   \--> spool (summaries) --rebase--/
//! ```
//!
//! `scheduler` is the only policy. It turns a `snapshot` and `rates` into grants, which `admission` carries out within
//! the `memory`. `RoundFold` routes events between these parts.

mod action;
mod admission;
mod content;
mod estimate;
mod intake;
mod job;
mod memory;
mod passes;
mod prefetch;
mod progress;
mod rates;
mod round;
mod scheduler;
mod sites;
mod slice;
mod snapshot;
mod spool;
mod sum_row;
mod sums;
mod window;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

pub use action::{Action, RowAddress, SpoolAddress, SpoolFile, TaskId, UpstreamSource};
pub use content::ContentHasher;
pub use job::{BlockBuffer, FoldJob, FoldOutcome, SUMMARY_TAG_BYTES};
pub use memory::Reservation;
pub use round::{Carryover, RoundFold};

use self::memory::Quota;
use self::passes::{Chain, Segment};
use self::sites::Sites;
use self::slice::SliceFold;
use self::spool::Spool;
use self::sum_row::{ROW_BLOCK_COUNT, count_lane_blocks};
use crate::chain::SumKey;
use crate::digest::Digest;
use crate::geometry::Geometry;
use crate::ids::SliceIndex;
use crate::settings::SpoolPolicy;

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many block buffers may be in use or requested. It is at least the largest pass's site count plus 2.
    pub memory_block_count: usize,
    pub upload_connection_limit: usize,
    /// The disk space for inputs.
    pub spool_limit_bytes: u64,
    pub spool_policy: SpoolPolicy,
    /// The configured ingress limit in bytes per second.
    pub max_ingress: Option<u64>,
}

type Slices<B> = BTreeMap<SliceIndex, SliceFold<B>>;

/// The resources that the parts share. `B` is a shared handle to one block buffer.
struct Context<B> {
    geometry: Arc<Geometry>,
    limits: Limits,
    now: Duration,
    chain: Chain,
    sites: Sites,
    /// The buffers, and the transit memory.
    memory: Quota,
    transit: Quota,
    spool: Spool<B>,
    /// The content digest of each of this round's sums in the local store.
    sealed: HashMap<SumKey, Digest>,
    /// The (group, slice) pairs whose next sum row may be ready.
    ready_tasks: BTreeSet<(u32, SliceIndex)>,
    /// The memory of each running write and upstream read, by attempt and read block. It outlives a discarded task.
    disk_reservations: HashMap<(u64, Option<u32>), Vec<Reservation>>,
    next_attempt: u64,
    /// One site's input bytes for the owned slices.
    share_bytes: u64,
    /// The smoothed time from a request to its block, over all sites.
    latency_seconds: f64,
    actions: Vec<Action<B>>,
}

impl<B> Context<B> {
    /// Returns the memory that one rebased row needs at most.
    fn count_rebase_blocks(&self) -> usize {
        let (block_bytes, lane_count) = (self.geometry.get_max_block_bytes(), self.geometry.block_lane_count as usize);
        let transferred_bytes = block_bytes + lane_count.div_ceil(8);
        2 * ROW_BLOCK_COUNT + count_lane_blocks(self.chain.max_segment_size, transferred_bytes, block_bytes)
    }

    /// Returns the memory beyond one input row of a pass and one rebased row, or `None` if rebasing is off.
    fn count_spare_blocks(&self) -> Option<usize> {
        let spare_count = self.transit.capacity.checked_sub(self.chain.max_pass_size + self.count_rebase_blocks());
        spare_count.filter(|_| self.limits.spool_policy != SpoolPolicy::All)
    }

    /// Returns the memory that input rows leave to sum rows.
    fn get_headroom(&self) -> usize {
        self.count_spare_blocks().map_or(ROW_BLOCK_COUNT, |_| self.count_rebase_blocks())
    }

    /// Returns whether `block_count` more blocks may be requested.
    fn check_request_capacity(&mut self, block_count: usize) -> bool {
        let required_count = block_count + self.get_headroom();
        self.memory.check_capacity(required_count) && self.transit.check_capacity(required_count)
    }

    fn reserve_requested_block(&self) -> Reservation {
        self.memory.reserve_blocks(1).attach_transit(self.transit.reserve_blocks(1))
    }

    fn can_summarize(&self, segment: &Segment) -> bool {
        segment.preceding_weight > 0
            && self.count_spare_blocks().is_some()
            && self.spool.has_space(SpoolFile::Summaries(segment.id))
    }
}
