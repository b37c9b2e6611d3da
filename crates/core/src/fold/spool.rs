//! The spool: a disk cache of input blocks and of summaries, with one bounded write queue.
//!
//! Nothing in it is trusted. Inputs are verified with the rest of their slice when a task is sealed, and a summary
//! against its tag when it is rebased.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use fixedbitset::FixedBitSet;

use super::action::{Action, RowAddress, SpoolAddress, SpoolFile, TaskId};
use super::job::SUMMARY_TAG_BYTES;
use super::memory::Reservation;
use crate::geometry::{Geometry, get_length};
use crate::ids::SliceIndex;
use crate::rebase::SUMMARY_LANE_BYTES;

/// Input blocks use only the disk time that sums and summaries leave, so they do not join a longer queue than this.
const MAX_INPUT_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// Inputs are worth writing to a disk that has at least this fraction of the ingress capacity.
const MIN_INPUT_SPEED: f64 = 0.7;
/// The disk's speed is averaged over this long.
const SPEED_SECONDS: f64 = 1.0;
/// Without a backlog to measure it on, the speed returns to that of the ingress within about this long.
const SPEED_RECOVERY_SECONDS: f64 = 30.0;
/// An input takes a write and a read.
const OPERATIONS_PER_INPUT: f64 = 2.0;
/// No rebase starts while the oldest operation has waited for longer than this.
const MAX_REBASE_QUEUE_SECONDS: f64 = 0.1;
/// The queue limit over the summaries that may wait to be read.
const SUMMARY_QUEUE_DIVISOR: usize = 8;
/// The input space divided by this is left to the sites of stalled segments.
const STALL_RESERVE_DIVISOR: u64 = 16;

pub(super) struct Spool<B> {
    /// The disk space for all files, and for the files of inputs.
    byte_limit: u64,
    pub input_byte_limit: u64,
    pub actions: Vec<Action<B>>,
    /// How many buffers may wait for the disk, in each direction.
    queue_limit: usize,
    files: BTreeMap<SpoolFile, FileState>,
    used_bytes: u64,
    input_bytes: u64,
    writes: HashMap<SpoolAddress, Write>,
    writing_block_count: usize,
    reads: HashMap<SpoolAddress, Vec<Read>>,
    /// When each pending operation started, as if they finished in order.
    start_times: VecDeque<Duration>,
    /// The rate at which the disk can write and read inputs, over the ingress capacity.
    speed: f64,
    measured_at: Duration,
    /// The operations that have ended since `measured_at`.
    finished_count: usize,
}

#[derive(Default)]
struct FileState {
    /// The rows that are written or being written.
    rows: BTreeMap<SliceIndex, FixedBitSet>,
    byte_count: u64,
    /// Set for good once the file proved unusable.
    is_disabled: bool,
}

struct Write {
    block_count: usize,
    /// The reads that start when the write ends.
    deferred_lengths: Vec<Vec<usize>>,
}

pub(super) struct Read {
    /// The task that rebases a summary.
    pub task: Option<TaskId>,
    pub reservation: Reservation,
}

impl<B> Spool<B> {
    pub fn new(queue_limit: usize) -> Self {
        Self {
            byte_limit: 0,
            input_byte_limit: 0,
            actions: Vec::new(),
            queue_limit,
            files: BTreeMap::new(),
            used_bytes: 0,
            input_bytes: 0,
            writes: HashMap::new(),
            writing_block_count: 0,
            reads: HashMap::new(),
            start_times: VecDeque::new(),
            speed: 1.0,
            measured_at: Duration::ZERO,
            finished_count: 0,
        }
    }

    pub fn get_input_bytes(&self) -> u64 {
        self.input_bytes
    }

    pub fn get_rows(&self, file: SpoolFile, slice: SliceIndex) -> Option<&FixedBitSet> {
        self.files.get(&file)?.rows.get(&slice)
    }

    pub fn iterate_rows(&self, file: SpoolFile) -> impl Iterator<Item = (&SliceIndex, &FixedBitSet)> {
        self.files.get(&file).into_iter().flat_map(|state| &state.rows)
    }

    pub fn contains_row(&self, file: SpoolFile, row: RowAddress) -> bool {
        (self.input_bytes > 0 || matches!(file, SpoolFile::Summaries(_)))
            && self.get_rows(file, row.slice).is_some_and(|rows| rows.contains(row.block as usize))
    }

    /// Leaves out the space that is reserved for stalled segments.
    pub fn has_input_space(&self) -> bool {
        let reserved_bytes = self.input_byte_limit / STALL_RESERVE_DIVISOR;
        self.used_bytes < self.byte_limit && self.input_bytes < self.input_byte_limit - reserved_bytes
    }

    pub fn has_space(&self, file: SpoolFile) -> bool {
        let has_space = match file {
            SpoolFile::Summaries(_) => self.used_bytes - self.input_bytes < self.byte_limit,
            SpoolFile::Inputs(_) => self.used_bytes < self.byte_limit && self.input_bytes < self.input_byte_limit,
        };
        has_space && self.files.get(&file).is_none_or(|state| !state.is_disabled)
    }

    /// Returns for how long the oldest pending operation has waited.
    pub fn get_queue_delay(&self, now: Duration) -> Duration {
        self.start_times.front().map_or(Duration::ZERO, |&started_at| now - started_at)
    }

    pub fn is_write_queue_full(&self) -> bool {
        self.writing_block_count >= self.queue_limit
    }

    /// Returns whether the write queue takes an input block. A quarter of it is left to summaries.
    pub fn has_input_queue_room(&self, now: Duration) -> bool {
        4 * self.writing_block_count < 3 * self.queue_limit && self.get_queue_delay(now) <= MAX_INPUT_QUEUE_DELAY
    }

    /// A disk shows its rate only while it has a backlog. One that finishes nothing is paused, which says nothing
    /// about its rate. `block_rate` is the ingress capacity in blocks per second.
    pub fn measure_speed(&mut self, now: Duration, block_rate: f64) {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let seconds = elapsed.as_secs_f64().min(SPEED_SECONDS);
        let has_backlog = self.get_queue_delay(now) >= elapsed;
        let sample = std::mem::take(&mut self.finished_count) as f64 / (seconds * block_rate);
        let sample = if has_backlog { sample / OPERATIONS_PER_INPUT } else { sample };
        if sample.is_normal() && (sample > self.speed || has_backlog) {
            self.speed += (sample.min(2.0) - self.speed) * seconds / SPEED_SECONDS;
        }
        self.speed += (1.0 - self.speed) * seconds / SPEED_RECOVERY_SECONDS;
    }

    pub fn is_keeping_up(&self) -> bool {
        self.speed >= MIN_INPUT_SPEED
    }

    /// A longer queue would only hold memory, and delay the writes.
    pub fn is_summary_queue_full(&self, now: Duration) -> bool {
        SUMMARY_QUEUE_DIVISOR * self.reads.len() >= self.queue_limit
            || self.get_queue_delay(now).as_secs_f64() > MAX_REBASE_QUEUE_SECONDS
    }

    /// Reads yield to writes, so that a recomputation does not make the write queue overflow.
    pub fn is_read_queue_full(&self) -> bool {
        !self.reads.is_empty() && 2 * (self.reads.len() + self.writing_block_count) >= self.queue_limit
    }

    /// Skips an entry that is present or has no space. A summary displaces inputs.
    pub fn write_entry(
        &mut self,
        geometry: &Geometry,
        address: SpoolAddress,
        buffers: Vec<B>,
        reservation: Reservation,
        now: Duration,
    ) {
        let SpoolAddress { file, row } = address;
        if !self.has_space(file) || self.contains_row(file, row) || self.writes.contains_key(&address) {
            return;
        }
        let lanes = geometry.get_block_lanes(row.slice, row.block);
        let byte_count = match file {
            SpoolFile::Summaries(_) => SUMMARY_LANE_BYTES * get_length(&lanes),
            SpoolFile::Inputs(_) => get_length(&geometry.get_input_range(lanes)),
        } as u64;
        let input_count = if matches!(file, SpoolFile::Inputs(_)) { byte_count } else { 0 };
        while input_count == 0 && self.input_bytes > 0 && self.used_bytes + byte_count > self.byte_limit {
            self.discard_last_file();
        }
        if self.used_bytes + byte_count > self.byte_limit {
            // The rest of the space is too small for an entry.
            return self.byte_limit = self.used_bytes;
        }
        let state = self.files.entry(file).or_default();
        state.rows.entry(row.slice).or_default().grow_and_insert(row.block as usize);
        state.byte_count += byte_count;
        self.used_bytes += byte_count;
        self.input_bytes += input_count;
        self.writing_block_count += buffers.len();
        let write = Write { block_count: buffers.len(), deferred_lengths: Vec::new() };
        self.writes.insert(address, write);
        self.start_times.push_back(now);
        self.actions.push(Action::WriteSpool { address, buffers, reservation });
    }

    pub fn finish_write(&mut self, address: SpoolAddress) {
        let write = self.writes.remove(&address).expect("each write ends once");
        self.writing_block_count -= write.block_count;
        self.finished_count += 1;
        self.start_times.pop_front();
        self.actions.extend(write.deferred_lengths.into_iter().map(|lengths| Action::ReadSpool { address, lengths }));
    }

    pub fn read_entry(&mut self, geometry: &Geometry, address: SpoolAddress, read: Read, now: Duration) {
        let lanes = geometry.get_block_lanes(address.row.slice, address.row.block);
        let lengths = match address.file {
            SpoolFile::Summaries(_) => vec![4 * get_length(&lanes), get_length(&lanes) + SUMMARY_TAG_BYTES],
            SpoolFile::Inputs(_) => vec![get_length(&geometry.get_input_range(lanes))],
        };
        self.reads.entry(address).or_default().push(read);
        self.start_times.push_back(now);
        match self.writes.get_mut(&address) {
            Some(write) => write.deferred_lengths.push(lengths),
            None => self.actions.push(Action::ReadSpool { address, lengths }),
        }
    }

    pub fn finish_read(&mut self, address: SpoolAddress) -> Read {
        let reads = self.reads.get_mut(&address).expect("each read ends once");
        let read = reads.pop().expect("an empty list is removed");
        if reads.is_empty() {
            self.reads.remove(&address);
        }
        self.start_times.pop_front();
        self.finished_count += 1;
        read
    }

    pub fn discard_file(&mut self, file: SpoolFile) {
        if let Some(state) = self.files.remove(&file).filter(|state| state.byte_count > 0) {
            self.used_bytes -= state.byte_count;
            self.input_bytes -= if matches!(file, SpoolFile::Inputs(_)) { state.byte_count } else { 0 };
            self.actions.push(Action::DiscardSpool(file));
        }
    }

    pub fn disable_file(&mut self, file: SpoolFile) {
        self.discard_file(file);
        self.files.entry(file).or_default().is_disabled = true;
    }

    /// Sets `byte_limit`, and discards files until it holds: inputs before summaries, and later sites before earlier
    /// ones. Returns whether it discarded any.
    pub fn shrink_files(&mut self, byte_limit: u64) -> bool {
        self.byte_limit = byte_limit;
        let is_oversized = self.used_bytes > byte_limit;
        while self.used_bytes > byte_limit {
            self.discard_last_file();
        }
        is_oversized
    }

    fn discard_last_file(&mut self) {
        let (&file, _) = self.files.iter().rfind(|(_, state)| state.byte_count > 0).expect("some file has bytes");
        self.discard_file(file);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fold::memory::Quota;
    use crate::geometry::{RoundKind, VectorSpec};
    use crate::ids::SiteId;
    use crate::layout::{LaneType, Segment};

    /// Queues a block of 16 bytes.
    fn write_block(spool: &mut Spool<()>, site: u64) -> SpoolAddress {
        let (layout_id, segments) = (Default::default(), vec![Segment { lane_type: LaneType::F32, lane_count: 4 }]);
        let vector = VectorSpec { layout_id, segments, slice_count: 1, block_lane_count: 4, is_output_f32: false };
        let address = SpoolAddress { file: SpoolFile::Inputs(SiteId(site)), row: RowAddress::default() };
        let (geometry, reservation) =
            (Geometry::new(&vector, RoundKind::Average), Quota::default().with_capacity(1).reserve_blocks(1));
        spool.write_entry(&geometry, address, vec![()], reservation, Duration::ZERO);
        address
    }

    #[test]
    fn refuse_inputs_before_the_write_queue_is_full() {
        let mut spool = Spool { byte_limit: u64::MAX, input_byte_limit: u64::MAX, ..Spool::new(4) };
        let addresses = [0, 1, 2].map(|site| write_block(&mut spool, site));
        assert!(!spool.has_input_queue_room(Duration::ZERO) && !spool.is_write_queue_full());
        spool.finish_write(addresses[0]);
        assert!(spool.has_input_queue_room(Duration::ZERO));
    }

    #[test]
    fn refuse_inputs_for_a_slow_disk_but_not_for_a_pause() {
        for (finished_per_tick, expected) in [(0, true), (1, false), (20, true)] {
            let mut spool = Spool { byte_limit: u64::MAX, input_byte_limit: u64::MAX, ..Spool::new(1000) };
            let mut addresses: Vec<_> = (0..1000).map(|site| write_block(&mut spool, site)).collect();
            for tick in 1..=20 {
                addresses.drain(..finished_per_tick).for_each(|address| spool.finish_write(address));
                spool.measure_speed(Duration::from_millis(100 * tick), 100.0);
            }
            assert_eq!(spool.is_keeping_up(), expected, "finished_per_tick={finished_per_tick}");
            addresses.into_iter().for_each(|address| spool.finish_write(address));
            (3..60).for_each(|second| spool.measure_speed(Duration::from_secs(second), 100.0));
            assert!(spool.is_keeping_up());
        }
    }

    #[test]
    fn keep_the_lowest_sites_that_fit() {
        let mut spool = Spool { byte_limit: 56, input_byte_limit: u64::MAX, ..Spool::new(100) };
        let addresses = [0, 1, 2, 3].map(|site| write_block(&mut spool, site));
        assert_eq!(spool.get_input_bytes(), 48);
        assert!(spool.shrink_files(40));
        assert_eq!(addresses.map(|address| spool.contains_row(address.file, address.row)), [true, true, false, false]);
    }
}
