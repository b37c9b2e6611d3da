//! The fold engine: one aggregator's part of one round, as a state machine without I/O.
//!
//! A *task* is one slice of one pass, and a *row* is one block of a task: the upstream block plus the same block of
//! each of the pass's sites. The caller reports an event with a `handle_*` method, then calls `poll_actions` with the
//! current time and executes what it returns. It calls `handle_tick` about every `TICK_INTERVAL`.
//!
//! Invariants:
//! - A row adds its inputs in the pass's site order, whatever their arrival order.
//! - Every requested block has reserved memory. A row is admitted whole and only after its upstream row, so admitted
//!   rows finish without further memory and cannot deadlock.
//! - A task is sealed only if each site's bytes match its proof, and the upstream bytes that it consumed match the
//!   digest of the sealed upstream.

mod action;
mod concurrency;
mod content;
mod disk_meter;
mod job;
mod pass;
mod progress;
mod reconcile;
mod revoke;
mod rows;
mod schedule;
mod seal;
mod site;
mod spool;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

pub use action::{Action, BlockAddress, TaskId, UpstreamSource};
pub use content::ContentHasher;
pub use job::{BlockBuffer, FoldJob, FoldOutcome, Input, Totals};

use self::concurrency::ConcurrencyController;
use self::pass::PassState;
use self::progress::Statistics;
use self::site::SiteState;
use self::spool::Spool;
use crate::chain::{Members, Pass, RoundShape, SumKey, SumName};
use crate::digest::Digest;
use crate::geometry::{Geometry, get_length};
use crate::ids::{RoundId, SiteId, SliceIndex};
use crate::settings::SpoolPolicy;

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many block buffers may be in use or requested. It is at least the largest pass's site count plus 2.
    pub memory_block_count: usize,
    pub upload_connection_limit: usize,
    pub spool_limit_bytes: u64,
    pub spool_policy: SpoolPolicy,
    /// The configured ingress limit in bytes per second.
    pub max_ingress: Option<u64>,
}

/// The size of the owned slices together.
#[derive(Clone, Copy, Default)]
struct Share {
    /// In one site's update.
    input_bytes: u64,
    /// In one partial sum.
    sum_bytes: u64,
    row_count: usize,
}

impl Share {
    fn measure(geometry: &Geometry, slices: &[SliceIndex]) -> Self {
        let mut share = Self::default();
        for &slice in slices {
            let lanes = geometry.get_slice_lanes(slice);
            share.sum_bytes += get_length(&lanes) as u64 * 4;
            share.input_bytes += get_length(&geometry.get_input_range(lanes)) as u64;
            share.row_count += geometry.get_block_count(slice) as usize;
        }
        share
    }
}

/// `B` is a shared handle to one block buffer.
pub struct Engine<B> {
    geometry: Arc<Geometry>,
    shape: RoundShape,
    limits: Limits,
    now: Duration,

    members: Members,
    has_dropped_site: bool,
    slices: Vec<SliceIndex>,
    share: Share,
    /// The last accepted pass's sum.
    base: Option<SumName>,
    /// The unaccepted passes in order.
    chain: Vec<Pass>,
    /// The same without the suspects. Empty when there is none.
    speculative_chain: Vec<Pass>,
    /// The accepted group count and the suspects from which both chains were built.
    chain_inputs: (u32, Vec<SiteId>),
    runnable_group_count: u32,
    /// The groups from this index on are too far beyond the connected sites to have tasks yet.
    near_group_count: u32,
    /// The disk space for this round's sums and spool.
    disk_bytes: u64,

    /// The content digest of each of this round's sums in the local store.
    sealed: HashMap<SumKey, Digest>,
    /// The runnable part of `chain`, then that of `speculative_chain`.
    passes: Vec<PassState<B>>,
    pass_indexes: HashMap<SumName, usize>,
    /// Indexes into `passes`, most urgent first.
    priority_order: Vec<usize>,
    /// The offered sites that are neither accepted nor dropped.
    sites: BTreeMap<SiteId, SiteState>,
    next_attempt: u64,

    /// Block buffers reserved by requests outside rows and by running disk operations. Rows count their own.
    extra_block_count: usize,
    /// The running jobs of discarded tasks, by task and block, with their part of `extra_block_count`.
    orphaned_jobs: HashMap<(TaskId, u32), usize>,
    is_memory_limited: bool,
    /// Granting credit scans all passes, so it runs only after an event that can allow more.
    is_credit_due: bool,
    /// The last scan was short of memory or of room in a disk queue, which any event may free.
    is_short_of_resources: bool,
    /// No row is admitted before this time, which keeps a failing disk from causing a stream of resends.
    resume_at: Duration,
    controller: ConcurrencyController,
    spool: Spool<B>,
    statistics: Statistics,
    actions: Vec<Action<B>>,
}

impl<B: Clone> Engine<B> {
    /// `sealed` lists the sums in the local store.
    pub fn new(
        geometry: Arc<Geometry>,
        shape: RoundShape,
        limits: Limits,
        sealed: impl IntoIterator<Item = (SumKey, Digest)>,
        now: Duration,
    ) -> Self {
        Self {
            sealed: sealed.into_iter().filter(|(key, _)| key.name.round == shape.round).collect(),
            controller: ConcurrencyController::new(now),
            geometry,
            shape,
            limits,
            now,
            members: Members::new(),
            has_dropped_site: false,
            slices: Vec::new(),
            share: Share::default(),
            base: None,
            chain: Vec::new(),
            speculative_chain: Vec::new(),
            chain_inputs: (0, Vec::new()),
            runnable_group_count: 0,
            near_group_count: 0,
            disk_bytes: u64::MAX,
            passes: Vec::new(),
            pass_indexes: HashMap::new(),
            priority_order: Vec::new(),
            sites: BTreeMap::new(),
            next_attempt: 0,
            extra_block_count: 0,
            orphaned_jobs: HashMap::new(),
            is_memory_limited: false,
            is_credit_due: false,
            is_short_of_resources: false,
            resume_at: Duration::ZERO,
            spool: Spool::default(),
            statistics: Statistics::new(now),
            actions: Vec::new(),
        }
    }

    pub fn get_round(&self) -> RoundId {
        self.shape.round
    }

    pub fn get_geometry(&self) -> &Arc<Geometry> {
        &self.geometry
    }

    /// Returns the names of this round that may still be read or accepted.
    pub fn get_live_names(&self) -> HashSet<SumName> {
        self.chain.iter().chain(&self.speculative_chain).map(|pass| pass.name).chain(self.base).collect()
    }

    /// Returns how many block buffers are in use or promised to requests.
    pub fn get_reserved_block_count(&self) -> usize {
        self.extra_block_count + self.passes.iter().map(|pass| pass.reserved_block_count).sum::<usize>()
    }

    /// Returns the credit that connected sites hold, in blocks.
    pub fn count_requested_blocks(&self) -> usize {
        self.sites.values().filter(|state| state.is_connected).map(|state| state.requests.len()).sum()
    }

    /// Grants what credit it can and returns all pending actions.
    pub fn poll_actions(&mut self, now: Duration) -> Vec<Action<B>> {
        self.now = self.now.max(now);
        if std::mem::take(&mut self.is_credit_due) {
            self.grant_credit();
        }
        std::mem::take(&mut self.actions)
    }

    /// `ingress_bytes` have arrived since the last tick, unfinished blocks and copies of sums included.
    pub fn handle_tick(&mut self, now: Duration, ingress_bytes: u64) {
        self.now = self.now.max(now);
        self.controller.handle_tick(self.now, ingress_bytes, &self.measure_conditions());
        self.is_credit_due = true;
        if self.count_near_groups() > self.near_group_count {
            self.reconcile_passes();
        }
        self.update_statistics(ingress_bytes);
        self.update_spool_mode();
        self.update_priorities();
        self.close_surplus_connections();
        self.revoke_stranded_credit();
    }
}
