//! The state of a running pass, its tasks and their rows.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::action::TaskId;
use super::job::{Input, Totals};
use crate::chain::Pass;
use crate::digest::SliceChecksum;
use crate::ids::SliceIndex;

/// A row's buffers other than its inputs: the totals, and the upstream block or the mean.
pub(super) const ROW_OVERHEAD_BLOCKS: usize = 2;
/// One row travels while the credit for the next does.
pub(super) const MIN_WINDOW: f64 = 2.0;

pub(super) struct PassState<B> {
    pub plan: Pass,
    pub is_speculative: bool,
    /// The slices that are needed and not yet sealed.
    pub tasks: BTreeMap<SliceIndex, Task<B>>,
    /// The indexes of the passes whose upstream this one is.
    pub downstream: Vec<usize>,
    pub reserved_block_count: usize,
    /// The rows of `tasks` that are not yet admitted.
    pub unadmitted_row_count: usize,
    /// The admitted rows that are not completely added.
    pub open_row_count: usize,
    /// When a row was last completed, or the pass last became busy.
    pub advanced_at: Duration,
    pub pace: Pace,
    /// How many sites the last admitted row needed the network for.
    pub sender_count: usize,
    /// Whether all of its sites are among those that should be connected.
    pub is_in_horizon: bool,
}

pub(super) struct Task<B> {
    pub id: TaskId,
    pub phase: Phase,
    pub block_count: u32,
    /// The blocks below this index are on disk. `rows` starts here.
    pub written_count: u32,
    /// How many leading `rows` are being written.
    pub writing_count: usize,
    pub rows: VecDeque<Row<B>>,
    /// One for each of the pass's sites. Empty until the first row is admitted.
    pub contributions: Vec<Contribution>,
    pub upstream_checksum: SliceChecksum,
    /// The contributions match their sites' digests, and the seal waits for the upstream sum's.
    pub are_contributions_checked: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Folding,
    Sealing,
}

/// What a task has received from one site.
#[derive(Clone, Copy, Default)]
pub(super) struct Contribution {
    pub checksum: SliceChecksum,
    /// A mismatch may then be the local disk's fault.
    pub has_spooled_block: bool,
}

pub(super) struct Row<B> {
    pub stage: Stage<B>,
    /// The inputs that have arrived and are not yet added, by position.
    pub inputs: Vec<Option<Input<B>>>,
    /// The inputs below this position are added or being added.
    pub next_position: usize,
    pub missing_input_count: usize,
    pub reserved_block_count: usize,
    pub admitted_at: Duration,
    /// How many rows of the pass were open with this one when it was admitted. 0 if it needed no network.
    pub queue_depth: usize,
}

pub(super) enum Stage<B> {
    AwaitingUpstream,
    AwaitingInput(Totals<B>),
    Adding,
    Complete(B),
}

/// How fast a pass's sites deliver, and the window that follows from it.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// How many rows may be open.
    pub window: f64,
    /// The smoothed time from a row's admission to its last input.
    pub latency_seconds: f64,
}

impl Default for Pace {
    fn default() -> Self {
        Self { window: MIN_WINDOW, latency_seconds: 0.0 }
    }
}

impl Pace {
    /// The window doubles each round trip until a row waits, beyond its own transfer, for about 1.5 round trips.
    pub fn record_row(&mut self, latency_seconds: f64, queue_depth: usize, round_trip_seconds: f64) {
        const MIN_QUEUE_SECONDS: f64 = 0.005;
        let row_seconds = latency_seconds / queue_depth as f64;
        if latency_seconds > 1.5 * round_trip_seconds + MIN_QUEUE_SECONDS + row_seconds {
            self.window = (self.window - 0.25).max(MIN_WINDOW);
        } else if queue_depth as f64 * 2.0 >= self.window {
            self.window += 1.0;
        }
        smooth_sample(&mut self.latency_seconds, latency_seconds);
    }
}

/// Moves `estimate` toward `sample`. One sample counts as at most 3 times the estimate, so a stall barely shows.
pub(super) fn smooth_sample(estimate: &mut f64, sample: f64) {
    *estimate = if *estimate == 0.0 { sample } else { *estimate + (sample.min(*estimate * 3.0) - *estimate) / 8.0 };
}

impl<B> Task<B> {
    pub fn new(id: TaskId, block_count: u32) -> Self {
        Self {
            id,
            phase: Phase::Folding,
            are_contributions_checked: false,
            block_count,
            written_count: 0,
            writing_count: 0,
            rows: VecDeque::new(),
            contributions: Vec::new(),
            upstream_checksum: SliceChecksum::default(),
        }
    }

    /// Returns the first block that is not admitted.
    pub fn get_next_block(&self) -> u32 {
        self.written_count + self.rows.len() as u32
    }

    pub fn get_row(&mut self, block: u32) -> Option<&mut Row<B>> {
        self.rows.get_mut(block.checked_sub(self.written_count)? as usize)
    }
}

impl<B> PassState<B> {
    pub fn new(plan: Pass) -> Self {
        Self {
            plan,
            is_speculative: false,
            tasks: BTreeMap::new(),
            downstream: Vec::new(),
            reserved_block_count: 0,
            unadmitted_row_count: 0,
            open_row_count: 0,
            advanced_at: Duration::ZERO,
            pace: Pace::default(),
            sender_count: 0,
            is_in_horizon: false,
        }
    }

    pub fn insert_task(&mut self, task: Task<B>) {
        self.unadmitted_row_count += task.block_count as usize;
        self.tasks.insert(task.id.key.slice, task);
    }

    pub fn remove_task(&mut self, slice: SliceIndex) -> Option<Task<B>> {
        let task = self.tasks.remove(&slice)?;
        self.unadmitted_row_count -= (task.block_count - task.get_next_block()) as usize;
        for row in &task.rows {
            self.reserved_block_count -= row.reserved_block_count;
            self.open_row_count -= usize::from(!matches!(row.stage, Stage::Complete(_)));
        }
        Some(task)
    }

    pub fn get_remaining_row_count(&self) -> usize {
        self.unadmitted_row_count + self.open_row_count
    }

    /// Returns whether the pass has open rows and has completed none for much longer than it usually takes.
    pub fn is_stalled(&self, now: Duration, typical_latency_seconds: f64) -> bool {
        let usual_seconds = self.pace.latency_seconds.max(typical_latency_seconds);
        self.open_row_count > 0 && (now - self.advanced_at).as_secs_f64() > 2.0 * usual_seconds + 0.05
    }
}
