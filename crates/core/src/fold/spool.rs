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
const MAX_INPUT_QUEUE_DELAY: Duration = Duration::from_millis(250);

/// The disk counts as too slow for inputs for this long after its queue refused one, and for twice as long each
/// time that this recurs at once.
const MIN_SUSPENSION: Duration = Duration::from_secs(1);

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
    suspension: Duration,
    suspended_until: Duration,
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
            suspension: Duration::ZERO,
            suspended_until: Duration::ZERO,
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
        self.get_rows(file, row.slice).is_some_and(|rows| rows.contains(row.block as usize))
    }

    pub fn has_input_space(&self) -> bool {
        self.used_bytes < self.byte_limit && self.input_bytes < self.input_byte_limit
    }

    pub fn has_space(&self, file: SpoolFile) -> bool {
        let has_space = match file {
            SpoolFile::Summaries(_) => self.used_bytes - self.input_bytes < self.byte_limit,
            SpoolFile::Inputs(_) => self.has_input_space(),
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
    pub fn check_input_queue(&mut self, now: Duration) -> bool {
        let has_room =
            4 * self.writing_block_count < 3 * self.queue_limit && self.get_queue_delay(now) <= MAX_INPUT_QUEUE_DELAY;
        if !has_room && self.is_keeping_up(now) {
            let is_repeated = now - self.suspended_until < MIN_SUSPENSION;
            self.suspension = MIN_SUSPENSION.max(self.suspension * 2 * u32::from(is_repeated));
            self.suspended_until = now + self.suspension;
        }
        has_room
    }

    /// Returns whether inputs have filled their space without the disk falling behind for long.
    pub fn is_fast_but_full(&self) -> bool {
        self.input_bytes > 0 && !self.has_input_space() && self.suspension <= MIN_SUSPENSION
    }

    pub fn is_keeping_up(&self, now: Duration) -> bool {
        now >= self.suspended_until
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
    use crate::fold::memory::Memory;
    use crate::geometry::{RoundKind, VectorSpec};
    use crate::ids::SiteId;
    use crate::layout::{LaneType, Segment};

    /// Queues a block of 16 bytes.
    fn write_block(spool: &mut Spool<()>, site: u64) -> SpoolAddress {
        let (layout_id, segments) = (Default::default(), vec![Segment { lane_type: LaneType::F32, lane_count: 4 }]);
        let vector = VectorSpec { layout_id, segments, slice_count: 1, block_lane_count: 4, is_output_f32: false };
        let address = SpoolAddress { file: SpoolFile::Inputs(SiteId(site)), row: RowAddress::default() };
        let (geometry, reservation) = (Geometry::new(&vector, RoundKind::Average), Memory::new(1).reserve_blocks(1));
        spool.write_entry(&geometry, address, vec![()], reservation, Duration::ZERO);
        address
    }

    #[test]
    fn refuse_inputs_before_the_write_queue_is_full() {
        let mut spool = Spool { byte_limit: u64::MAX, input_byte_limit: u64::MAX, ..Spool::new(4) };
        let addresses = [0, 1, 2].map(|site| write_block(&mut spool, site));
        assert!(!spool.check_input_queue(Duration::ZERO) && !spool.is_write_queue_full());
        spool.finish_write(addresses[0]);
        assert!(spool.check_input_queue(Duration::ZERO));
    }

    #[test]
    fn suspend_inputs_for_longer_while_the_disk_stays_behind() {
        let mut spool = Spool { byte_limit: u64::MAX, input_byte_limit: u64::MAX, ..Spool::new(100) };
        write_block(&mut spool, 0);
        for (start, expected_end) in [(1, 2), (2, 4), (4, 8), (60, 61)] {
            assert!(!spool.check_input_queue(Duration::from_secs(start)));
            assert_eq!(spool.suspended_until, Duration::from_secs(expected_end));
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
