//! What the aggregator's tasks share.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::counter::Counter;
use shardfold_config::AggregatorConfig;
use shardfold_core::collect::Retention;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::geometry::VectorSpec;
use shardfold_core::identity::Revocations;
use shardfold_core::ids::{RoundId, RoundSet, TimelineId};
use shardfold_core::protocol::assignment::{AssignmentCursor, HeldSum};
use shardfold_core::protocol::report::FileSystem;
use shardfold_core::step::StepOrder;
use shardfold_core::sum_name::SumKey;
use shardfold_transport::{ControlClient, RateLimiter, TlsContext};
use tokio::sync::{Notify, Semaphore, mpsc, watch};

use crate::assignment_lag::retry_on_assignment;
use crate::blocking::start_blocking;
use crate::budget::{Budget, DISK_CHUNK_BYTES, choose_thread_count};
use crate::buffer::{Buffer, BufferPool};
use crate::clock_copy::ClockCopy;
use crate::copy::Copies;
use crate::download::Downloads;
use crate::quarantine::Quarantine;
use crate::store::{DataDirectory, DiskLimitError, StoredSum, SumIndex};
use crate::upload::state::{LiveRound, Uploads};
use crate::upload::threads::UploadThreads;

/// A disk is probed once it has had no failure for this long.
pub const DISK_FAILURE_DURATION: Duration = Duration::from_secs(10);
/// An operation that takes this long marks the disk as failing, so that the slices move.
const DISK_HANG_DURATION: Duration = Duration::from_secs(20);
/// An operation's duration is counted in these steps, so that a pause of the process counts as one of them.
const DISK_HANG_CHECK_INTERVAL: Duration = DISK_FAILURE_DURATION.checked_div(2).unwrap();

pub struct Node {
    pub config: AggregatorConfig,
    pub tls: TlsContext,
    pub control: ControlClient,
    /// Every model of a cluster has the same blocks.
    block_bytes: usize,
    pub directory: Arc<DataDirectory>,
    pub budget: Budget,
    disk_chunk_pool: BufferPool,
    pub uploads: Uploads,
    pub downloads: Downloads,
    pub copies: Copies,
    pub busy_replies: Counter,
    /// The bytes of sums received from aggregators and from an object store.
    pub received_copy_bytes: AtomicU64,
    /// Wakes the reporter before its interval ends.
    pub report_signal: Notify,
    /// Changes with each applied assignment.
    pub assignment_signal: watch::Sender<()>,
    pub step_order: watch::Sender<Option<Arc<StepOrder>>>,
    /// Sums that the fold suspects of damage, for the scrubber.
    pub scrub_requests: mpsc::UnboundedSender<StoredSum>,
    /// Locked while sums are neither in the index nor in `cold/`.
    pub eviction_lock: tokio::sync::Mutex<()>,
    pub state: Mutex<State>,
    /// Each download request reads it, and must not wait for the fold. It changes only while `state` is locked too.
    pub revocations: RwLock<Revocations>,
    disk_permits: Arc<Semaphore>,
}

/// One lock covers the applied assignment and the index, so a report never pairs a version with a sum that this
/// version deletes. No I/O happens under it.
#[derive(Default)]
pub struct State {
    /// The timeline of `cursor`.
    pub timeline: TimelineId,
    pub boot_id: u64,
    pub clock_copy: ClockCopy,
    pub cursor: AssignmentCursor,
    pub retention: Retention,
    pub index: SumIndex,
    pub round: Option<LiveRound>,
    pub usage: Usage,
    /// The fold leaves this much disk space for copies, besides one for each of its own checkpoints.
    pub surplus_replica_bytes: u64,
    /// As in `Response::Reported`.
    pub withheld_fraction: f32,
    pub priority_rounds: RoundSet,
    pub reported_at: Option<Instant>,
    pub quarantine: Quarantine,
    /// A directory that may have sums could not be listed.
    pub has_unreadable_sum: bool,
    /// The latest lost sums whose replacements have not been verified.
    pub lost_keys: BTreeSet<SumKey>,
    /// Only a successful probe clears it.
    pub disk_failure: Option<DiskFailure>,
    /// Changes when the verification of all sums must start over.
    pub verification_signal: watch::Sender<()>,
    pub round_to_verify: watch::Sender<Option<RoundId>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct DiskFailure {
    pub failed_at: Instant,
    /// Every failure since the last successful probe was for lack of space.
    pub is_full: bool,
}

/// The last measurements, which take system calls and so are made outside the lock.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// The free space and all that is stored in `work/` and `sums/`, within `disk_limit`.
    pub disk_capacity_bytes: u64,
    /// What the sums of the live round require, or else those of the last one.
    pub round_disk_bytes: u64,
    pub file_system: Option<FileSystem>,
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    pub cpu_seconds: f64,
    pub disk_written_bytes: u64,
}

impl Usage {
    /// Accounts for sums that move to `cold/`, until the next measurement does.
    pub fn record_eviction(&mut self, byte_count: u64) {
        self.disk_capacity_bytes = self.disk_capacity_bytes.saturating_sub(byte_count);
    }
}

impl Node {
    pub fn new(
        config: AggregatorConfig,
        tls: TlsContext,
        control: ControlClient,
        vector: Arc<VectorSpec>,
        directory: DataDirectory,
        scrub_requests: mpsc::UnboundedSender<StoredSum>,
    ) -> anyhow::Result<Self> {
        let block_bytes = vector.block_lane_count as usize * 4;
        let thread_count = choose_thread_count(&config);
        let budget = Budget::new(config.memory_limit, thread_count, block_bytes)?;
        let threads = UploadThreads::start(thread_count).map_err(|error| {
            Error::new(
                ErrorCode::Overloaded,
                format!("cannot start thread_count={thread_count} upload threads: {error}"),
            )
        })?;
        tracing::info!(?budget, block_bytes, disk = %directory.disk, "starting");
        let (egress, directory) = (RateLimiter::new(config.max_egress), Arc::new(directory));
        let disk_chunk_pool = BufferPool::new(DISK_CHUNK_BYTES, budget.slab_bytes);
        Ok(Self {
            uploads: Uploads::new(&config, &budget, block_bytes, threads),
            downloads: Downloads::start(&budget, egress.clone(), directory.clone()),
            copies: Copies::new(&budget, &tls, egress, disk_chunk_pool.clone()),
            received_copy_bytes: AtomicU64::new(0),
            disk_chunk_pool,
            disk_permits: Arc::new(Semaphore::new(budget.disk_operation_count)),
            busy_replies: Counter::default(),
            report_signal: Notify::new(),
            step_order: watch::Sender::new(None),
            assignment_signal: watch::Sender::new(()),
            eviction_lock: Default::default(),
            state: Mutex::default(),
            revocations: RwLock::default(),
            scrub_requests,
            directory,
            config,
            tls,
            control,
            block_bytes,
            budget,
        })
    }

    pub fn get_block_bytes(&self) -> usize {
        self.block_bytes
    }

    /// A download continues through this after its round leaves the index, also without a leader.
    pub fn find_durable_sum(&self, key: SumKey) -> Option<StoredSum> {
        let indexed = self.state.lock().index.get_sum(&key).filter(|stored| stored.is_durable()).cloned();
        indexed.or_else(|| {
            self.directory.cold.list_sums(key.name.round).ok()?.into_iter().find(|cold| cold.sum.key == key)
        })
    }

    /// Runs a blocking operation on sums, with a staging buffer of `DISK_CHUNK_BYTES`.
    pub async fn run_disk_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Buffer) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let pool = self.disk_chunk_pool.clone();
        self.run_monitored(&self.disk_permits, move || operation(&mut pool.take_buffer(DISK_CHUNK_BYTES))).await
    }

    /// Runs a blocking operation with a permit, and marks the disk as failing while `operation` hangs.
    pub async fn run_monitored<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.monitor_operation(start_blocking(permits, operation).await?).await
    }

    /// Waits for the blocking disk operation `running`, and marks the disk as failing while it hangs.
    pub async fn monitor_operation<T>(&self, mut running: tokio::task::JoinHandle<io::Result<T>>) -> io::Result<T> {
        let mut duration = Duration::ZERO;
        loop {
            if let Ok(result) = tokio::time::timeout(DISK_HANG_CHECK_INTERVAL, &mut running).await {
                return result?;
            }
            duration += DISK_HANG_CHECK_INTERVAL;
            if duration >= DISK_HANG_DURATION {
                self.record_disk_failure(&io::Error::new(io::ErrorKind::TimedOut, "a disk operation does not finish"));
            }
        }
    }

    pub async fn retry_on_assignment<T, E>(&self, attempt: impl FnMut() -> Result<T, E>) -> Result<T, E> {
        retry_on_assignment(self.assignment_signal.subscribe(), attempt).await
    }

    /// A full disk does not count while the spool can still give space back.
    pub fn record_disk_failure(&self, error: &io::Error) {
        // The leader has planned for `disk_limit`, so caches hold the missing space and are about to release it.
        let is_at_limit = error.get_ref().is_some_and(|cause| cause.is::<DiskLimitError>());
        // A repair waits for that. As a failure it would make the leader move the slices.
        if is_at_limit && self.state.lock().round.is_none() {
            return;
        }
        tracing::error!(%error, "cannot store a sum");
        let mut state = self.state.lock();
        let lacks_space = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let has_spool = state.round.as_ref().is_some_and(|round| !round.log_files.is_empty());
        if let Some(round) = state.round.as_mut().filter(|_| lacks_space) {
            let is_recent = round.disk_filled_at.get_or_insert_with(Instant::now).elapsed() < DISK_FAILURE_DURATION;
            if is_recent && is_at_limit {
                return;
            }
        }
        if !lacks_space || !has_spool {
            let is_full = lacks_space && state.disk_failure.is_none_or(|failure| failure.is_full);
            state.disk_failure = Some(DiskFailure { failed_at: Instant::now(), is_full });
        }
    }
}

impl State {
    pub fn is_disk_failing(&self) -> bool {
        self.disk_failure.is_some()
    }

    pub fn has_disk_failed(&self) -> bool {
        self.disk_failure.is_some_and(|failure| !failure.is_full)
    }

    /// Reports the sums as unverified until the scrubber has read all of them again.
    pub fn request_verification(&mut self) {
        self.index.cold.unverified_round_count = self.index.cold.unverified_round_count.max(1);
        self.verification_signal.send_replace(());
    }

    /// Like `register_sum`, for a sum that the fold has not sealed.
    pub fn register_copy(&mut self, stored: StoredSum) {
        let HeldSum { key, digest, .. } = stored.sum;
        if self.register_sum(stored)
            && let Some(round) = &mut self.round
        {
            round.fold.handle_sum_added(key, digest);
        }
    }

    /// Indexes a newly sealed sum, or deletes it if it became garbage meanwhile. Returns whether it is kept.
    pub fn register_sum(&mut self, stored: StoredSum) -> bool {
        let is_garbage = self.retention.is_garbage(&stored.sum.key.name);
        if is_garbage {
            stored.delete()
        } else {
            self.index.insert_sum(stored)
        }
        !is_garbage
    }
}
