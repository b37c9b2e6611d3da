//! What the uploads own: their buffers, limits and counters, and the live round.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_config::AggregatorConfig;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::fold::{Carryover, Limits, RoundFold, TaskId};
use shardfold_core::geometry::VectorSpec;
use shardfold_core::identity::{Identity, Revocations};
use shardfold_core::ids::SiteId;
use shardfold_core::protocol::assignment::Assignment;
use shardfold_core::protocol::data::UploadCommand;
use shardfold_core::protocol::data::UploadCompression;
use shardfold_core::slice_memory::RoundSize;
use shardfold_core::sum_name::SumKey;
use shardfold_transport::{CpuGovernor, RateLimiter};
use tokio::sync::{Semaphore, mpsc};

use super::log_file::LogFiles;
use super::reference::UploadReference;
use super::threads::UploadThreads;
use crate::budget::{Budget, DISK_CHUNK_BYTES, reduce_limits};
use crate::buffer::{Block, BufferPool, PAGE_BYTES};
use crate::copy::TaskWriter;
use crate::store::SumIndex;

/// Each owned slice has a replica here on average, and the loss of half of the aggregators doubles both.
const HELD_SLICES_PER_OWNED_SLICE: usize = 4;

pub struct Uploads {
    pub threads: UploadThreads,
    pub block_pool: BufferPool,
    /// For the writes of the log, which have a permit each.
    pub extent_pool: BufferPool,
    pub write_permits: Arc<Semaphore>,
    pub read_permits: Arc<Semaphore>,
    pub reference: UploadReference,
    /// The sites' payload since the process started.
    pub received_bytes: AtomicU64,
    /// The same after compression.
    pub wire_bytes: AtomicU64,
    /// All payload received since the last tick.
    pub ingress_bytes: AtomicU64,
    ingress: RateLimiter,
    governor: CpuGovernor,
    limits: Limits,
    memory_limit: u64,
    /// From the last round that ended.
    carryover: Mutex<Carryover>,
    started_at: Instant,
}

/// Dropping it closes the round's connections and deletes its unsealed files.
pub struct LiveRound {
    pub vector: Arc<VectorSpec>,
    pub fold: RoundFold<Block>,
    pub uploads: HashMap<SiteId, UploadHandle>,
    /// How often each site's stripes have stalled since its last payload.
    pub stall_counts: HashMap<SiteId, u32>,
    /// How often a verification has found each sum intact that the fold could not read.
    pub failed_read_counts: HashMap<SumKey, u32>,
    pub writers: HashMap<TaskId, Arc<TaskWriter>>,
    pub log_files: LogFiles,
    /// When a sum first found no space. From then on, the fold keeps only what the next checkpoint needs.
    pub disk_filled_at: Option<Instant>,
}

/// The current connection of a site. Dropping it ends the connection.
pub struct UploadHandle {
    pub identity: Identity,
    pub connection_id: u64,
    /// The fold's memory budget bounds the credit, and so this queue.
    pub commands: mpsc::UnboundedSender<UploadCommand>,
}

impl UploadHandle {
    pub fn send_command(&self, command: UploadCommand) {
        // A connection that has just ended leaves its credit with the fold.
        let _ = self.commands.send(command);
    }
}

impl Uploads {
    pub fn new(config: &AggregatorConfig, budget: &Budget, block_bytes: usize, threads: UploadThreads) -> Self {
        Self {
            threads,
            block_pool: BufferPool::new(block_bytes, budget.slab_bytes),
            extent_pool: BufferPool::new(DISK_CHUNK_BYTES, 0),
            write_permits: Arc::new(Semaphore::new(budget.log_write_count)),
            read_permits: Arc::new(Semaphore::new(budget.disk_operation_count)),
            reference: UploadReference::new(budget.disk_operation_count),
            wire_bytes: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
            ingress_bytes: AtomicU64::new(0),
            ingress: RateLimiter::new(config.max_ingress),
            governor: CpuGovernor::default(),
            limits: Limits {
                spool_limit_bytes: config.spool_limit.unwrap_or(u64::MAX),
                spool_policy: config.spool_policy,
                max_ingress: config.max_ingress,
                ..budget.build_limits()
            },
            carryover: Mutex::default(),
            memory_limit: config.memory_limit,
            started_at: Instant::now(),
        }
    }

    /// Counts payload that has just been read, after waiting for the ingress limit.
    pub async fn record_ingress(&self, byte_count: usize) {
        self.ingress.acquire(byte_count as u64).await;
        self.ingress_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// Like `record_ingress`, for a copy that the live round waits for. As one of hundreds of connections, it would get so
    /// little of the limit that acceptances fall behind, and a lost aggregator then costs all the work since the last one.
    pub async fn record_urgent_ingress(&self, byte_count: usize) {
        self.ingress.acquire_ahead(byte_count as u64).await;
        self.ingress_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// A limited ingress is read in parts of 20 ms, so that its rate is even.
    pub fn get_max_read_bytes(&self) -> usize {
        self.ingress.get_rate().map_or(usize::MAX, |rate| (rate as usize / 50).max(PAGE_BYTES))
    }

    /// A copy reads 250 ms of a limited ingress at a time. With less, an aggregator that runs only between pauses
    /// receives almost nothing. With more, the 15 possible streams delay an acknowledgement beyond the source's timeout.
    pub fn get_max_copy_read_bytes(&self) -> usize {
        self.ingress.get_rate().map_or(usize::MAX, |rate| (rate as usize / 4).max(PAGE_BYTES))
    }

    /// Counts the payload that compression kept off the wire.
    pub fn record_saved_bytes(&self, byte_count: usize) {
        self.ingress_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        self.received_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub fn choose_compression(&self) -> UploadCompression {
        fail::fail_point!("aggregator-cpu-busy", |_| UploadCompression::Never);
        if !self.governor.permits_compression_on(|| self.threads.get_busy_time()) {
            UploadCompression::Never
        } else if self.ingress.is_limit_reached() {
            UploadCompression::Always
        } else {
            UploadCompression::OnSlowLink
        }
    }

    /// Returns the fold's clock.
    pub fn get_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// Ends, starts or updates `round` to match `assignment`.
    pub fn assign_round(&self, round: &mut Option<LiveRound>, assignment: &Assignment, index: &SumIndex) {
        let assigned = assignment.round.as_ref();
        let assigned_round = assigned.map(|assigned| assigned.shape.round);
        if let Some(ended) = round.take_if(|live| Some(live.fold.get_round()) != assigned_round) {
            *self.carryover.lock() = ended.fold.get_carryover();
        }
        let Some(assigned) = assigned else { return self.reference.apply_assignment(assignment, None, index) };
        let start_round = || {
            tracing::info!(round = %assigned.shape.round, slice_count = assigned.slices.len(), "starting a round");
            let (vector, geometry) = assignment.geometry.clone().expect("a round's first assignment has its geometry");
            let carryover = self.carryover.lock().clone();
            let sealed = index.iterate_sums().map(|stored| (stored.sum.key, stored.sum.digest));
            let held_count = match assigned.slices.len() {
                // An aggregator that returns during a round gets its slices later.
                0 => geometry.slice_count as usize,
                owned_count => (HELD_SLICES_PER_OWNED_SLICE * owned_count).min(geometry.slice_count as usize),
            };
            let undecided_count: usize = assigned.undecided_groups.iter().map(|&(_, count)| count as usize).sum();
            let size = RoundSize {
                site_count: assigned.changed_members.len() + undecided_count,
                segment_count: vector.segments.len(),
                // The step follows the fold, whose blocks are then in no socket.
                step_range_count: 0,
            };
            let limits = reduce_limits(self.limits, self.memory_limit, held_count, size);
            self.block_pool.release_buffers(limits.memory_block_count);
            let fold = RoundFold::new(geometry, assigned.shape.clone(), limits, sealed, carryover, self.get_time());
            LiveRound {
                vector,
                fold,
                uploads: HashMap::new(),
                stall_counts: HashMap::new(),
                failed_read_counts: HashMap::new(),
                writers: HashMap::new(),
                log_files: LogFiles::default(),
                disk_filled_at: None,
            }
        };
        let fold = &mut round.get_or_insert_with(start_round).fold;
        fold.handle_assignment(assigned);
        self.reference.apply_assignment(assignment, Some(fold.get_geometry()), index);
    }
}

impl LiveRound {
    pub fn close_revoked_uploads(&mut self, revocations: &Revocations) {
        for (site, upload) in self.uploads.extract_if(|_, upload| revocations.is_revoked(&upload.identity)) {
            upload.send_command(UploadCommand::Close(Error::new(
                ErrorCode::Unauthorized,
                format!("site {site} is revoked"),
            )));
            self.fold.handle_disconnected(site);
        }
    }
}
