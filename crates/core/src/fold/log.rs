//! The index and the write queue of the spool: one append-only log of inputs and summaries.
//!
//! Each buffer starts on a *page*, and a *position* counts pages from the start of the first file. A file is deleted with
//! its last entry, so it holds entries that become garbage together: the inputs, or the summaries, of one checkpoint's sites.
//! The log is a cache: losing an entry costs a resend, and a damaged one fails the seal of its sum.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use super::action::{Action, LogAddress};
use super::memory::{Memory, Reservation, SHARE_DIVISOR};
use super::passes::SegmentId;
use super::rows::Row;
use super::{Limits, MAX_BATCH_COUNT};
use crate::digest::SliceChecksum;
use crate::geometry::Geometry;
use crate::ids::{SiteId, SliceIndex};
use crate::rebase::SUMMARY_LANE_BYTES;

const FILE_BLOCK_COUNT: u32 = 1024;
/// The alignment of direct I/O.
const MIN_PAGE_BYTES: usize = 4096;

/// Simulated blocks of a few lanes have four pages.
pub(super) fn compute_page_bytes(geometry: &Geometry) -> usize {
    MIN_PAGE_BYTES.min(geometry.get_max_block_bytes() / 4)
}

#[derive(Clone, Copy)]
pub(super) struct LogEntry {
    pub address: LogAddress,
    /// That of a narrow input or a compressed summary. The row determines the length of any other entry.
    pub encoded_length: Option<NonZeroU32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LogKey {
    Summaries(SegmentId),
    Inputs(SiteId),
}

impl LogKey {
    fn is_input(self) -> bool {
        matches!(self, Self::Inputs(_))
    }
}

/// The entries of consecutive rows.
struct Run {
    first_row: Row,
    positions: Vec<u32>,
    /// As in `LogEntry`, up to the last entry that has one.
    encoded_lengths: Vec<Option<NonZeroU32>>,
}

impl Run {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + (self.positions.capacity() + self.encoded_lengths.capacity()) * size_of::<u32>()
    }

    fn get_rows(&self) -> Range<Row> {
        self.first_row..self.first_row + self.positions.len() as Row
    }
}

#[derive(Default)]
struct Entries {
    /// In the order of their rows.
    runs: Vec<Run>,
    /// For summaries: the sum of their checksums, and of the checksums and tags of their inputs.
    checksums: BTreeMap<SliceIndex, SliceChecksum>,
    is_disabled: bool,
}

#[derive(Default)]
struct File {
    entry_count: u32,
    page_count: u32,
}

/// The entries that no write has taken, with the position of the first.
type Extent<B> = (u32, Vec<(usize, B)>, Reservation);

/// The file that takes the next entries of one `Partition`.
struct Head<B> {
    file: u32,
    extent: Option<Extent<B>>,
}

/// Whether the entries are inputs, and the index of their sites' checkpoint.
type Partition = (bool, usize);

struct Write {
    end_position: u32,
    block_count: usize,
    /// Set if the write filled the queue.
    started_at: Option<Duration>,
}

pub(super) struct Log<B> {
    pub actions: Vec<Action<B>>,
    /// The limits for all files, and for those of inputs.
    pub byte_limit: u64,
    pub input_byte_limit: u64,
    /// The longest time that a write took in a full queue since the scheduler last took this value.
    pub overflow_delay: Duration,
    page_bytes: usize,
    block_page_count: u32,
    file_page_count: u32,
    limits: Limits,
    entries: BTreeMap<LogKey, Entries>,
    files: BTreeMap<u32, File>,
    file_count: u32,
    /// The last site of each checkpoint.
    checkpoint_sites: Vec<SiteId>,
    heads: BTreeMap<Partition, Head<B>>,
    /// The size of all files of summaries, and of inputs.
    byte_counts: [u64; 2],
    /// The totals of the round, with the discarded summaries.
    appended_summary_bytes: u64,
    appended_summary_count: u64,
    /// What the round's received blocks take in the log, and their unencoded size.
    received_bytes: [u64; 2],
    /// By their first positions.
    writes: BTreeMap<u32, Write>,
    queued_block_count: usize,
    index_bytes: usize,
    index_memory: Reservation,
}

impl<B> Log<B> {
    pub fn new(
        (block_bytes, page_bytes): (usize, usize),
        limits: Limits,
        memory: &Memory,
        checkpoint_sites: Vec<SiteId>,
    ) -> Self {
        let block_page_count = (block_bytes / page_bytes) as u32;
        Self {
            actions: Vec::new(),
            byte_limit: 0,
            input_byte_limit: 0,
            overflow_delay: Duration::ZERO,
            page_bytes,
            block_page_count,
            file_page_count: FILE_BLOCK_COUNT * block_page_count,
            limits,
            entries: BTreeMap::new(),
            files: BTreeMap::new(),
            file_count: 0,
            checkpoint_sites,
            heads: BTreeMap::new(),
            byte_counts: [0; 2],
            appended_summary_bytes: 0,
            appended_summary_count: 0,
            received_bytes: [0; 2],
            writes: BTreeMap::new(),
            queued_block_count: 0,
            index_bytes: 0,
            index_memory: memory.transit.reserve_blocks(0),
        }
    }

    pub fn get_input_bytes(&self) -> u64 {
        self.byte_counts[1]
    }

    /// `stored_bytes` is below `block_bytes` for a narrow block.
    pub fn record_block(&mut self, stored_bytes: usize, block_bytes: usize) {
        self.received_bytes[0] += stored_bytes.next_multiple_of(self.page_bytes).min(block_bytes) as u64;
        self.received_bytes[1] += block_bytes as u64;
    }

    /// Returns the space that inputs of `input_bytes` take, if they are as narrow as those received so far.
    pub fn predict_stored_bytes(&self, input_bytes: u64) -> f64 {
        let [stored_bytes, block_bytes] = self.received_bytes.map(|byte_count| byte_count.max(1) as f64);
        input_bytes as f64 * (stored_bytes / block_bytes)
    }

    fn get_total_bytes(&self) -> u64 {
        self.byte_counts.iter().sum()
    }

    /// Returns the size of all files, and the space that inputs leave for further summaries.
    fn count_claimed_bytes(&self) -> u64 {
        self.get_total_bytes() + self.byte_counts[0] / 16
    }

    /// Returns the queued blocks over the length at which inputs are refused. Summaries may queue twice as many.
    pub fn get_queue_fraction(&self) -> f64 {
        self.queued_block_count as f64 / self.get_queue_limit() as f64
    }

    fn get_queue_limit(&self) -> usize {
        self.limits.memory_block_count.div_ceil(SHARE_DIVISOR)
    }

    /// Returns whether the disk and the index have space for `block_count` more inputs.
    pub fn has_input_space(&self, block_count: usize, memory: &Memory) -> bool {
        let added_bytes = (block_count * self.block_page_count as usize * self.page_bytes) as u64;
        self.get_input_bytes() + added_bytes <= self.input_byte_limit
            && self.count_claimed_bytes() + added_bytes <= self.byte_limit
            && self.index_memory.get_block_count() <= memory.get_heap_share() * 3 / 4
            && self.has_space(memory)
    }

    /// Returns the same for a summary.
    pub fn has_space(&self, memory: &Memory) -> bool {
        self.get_total_bytes() + u64::from(self.count_max_pages(false)) * self.page_bytes as u64 <= self.byte_limit
            && self.index_memory.get_block_count() <= memory.get_heap_share()
            && self.file_count < u32::MAX / self.file_page_count
    }

    /// Returns the pages of the largest input or summary.
    fn count_max_pages(&self, is_input: bool) -> u32 {
        if is_input { self.block_page_count } else { self.block_page_count / 4 * SUMMARY_LANE_BYTES as u32 }
    }

    /// Returns how many more summaries of the mean size so far fit, once the inputs have given way.
    pub fn count_free_summaries(&self) -> u64 {
        let mean_bytes = self.appended_summary_bytes.checked_div(self.appended_summary_count);
        let max_bytes = u64::from(self.count_max_pages(false)) * self.page_bytes as u64;
        self.byte_limit.saturating_sub(self.byte_counts[0]) / mean_bytes.unwrap_or(max_bytes)
    }

    pub fn is_enabled(&self, key: LogKey) -> bool {
        self.entries.get(&key).is_none_or(|entries| !entries.is_disabled)
    }

    /// Returns the runs of `key` that end after `start`.
    fn get_runs(&self, key: LogKey, start: Row) -> &[Run] {
        let runs = self.entries.get(&key).map_or(&[][..], |entries| &entries.runs);
        &runs[runs.partition_point(|run| run.get_rows().end <= start)..]
    }

    pub fn iterate_rows(&self, key: LogKey, start: Row) -> impl Iterator<Item = Range<Row>> {
        self.get_runs(key, start).iter().map(|run| run.get_rows())
    }

    pub fn count_entries(&self, key: LogKey) -> usize {
        self.get_runs(key, 0).iter().map(|run| run.positions.len()).sum()
    }

    pub fn find_entry(&self, key: LogKey, row: Row) -> Option<LogEntry> {
        let run = self.get_runs(key, row).first().filter(|run| run.first_row <= row)?;
        let index = (row - run.first_row) as usize;
        let encoded_length = run.encoded_lengths.get(index).copied().flatten();
        Some(LogEntry { address: self.get_address(run.positions[index]), encoded_length })
    }

    /// Returns the address and the length of each of the summary's buffers.
    pub fn list_summary_parts(&self, entry: LogEntry, lane_count: usize) -> Vec<(LogAddress, usize)> {
        let LogEntry { address, encoded_length } = entry;
        let offset = address.offset + (4 * lane_count).next_multiple_of(self.page_bytes) as u32;
        match encoded_length {
            None => vec![(address, 4 * lane_count), (LogAddress { offset, ..address }, lane_count)],
            Some(length) => vec![(address, length.get() as usize)],
        }
    }

    fn get_address(&self, position: u32) -> LogAddress {
        LogAddress {
            file: position / self.file_page_count,
            offset: position % self.file_page_count * self.page_bytes as u32,
        }
    }

    fn get_position(&self, address: LogAddress) -> u32 {
        address.file * self.file_page_count + address.offset / self.page_bytes as u32
    }

    pub fn is_written(&self, address: LogAddress) -> bool {
        let position = self.get_position(address);
        let is_in_extent = |head: &Head<B>| {
            head.file == address.file && head.extent.as_ref().is_some_and(|(start, ..)| *start <= position)
        };
        !self.heads.values().any(is_in_extent)
            && self.writes.range(..=position).next_back().is_none_or(|(_, write)| write.end_position <= position)
    }

    pub fn get_summary_checksum(&mut self, segment: SegmentId, slice: SliceIndex) -> &mut SliceChecksum {
        self.entries.entry(LogKey::Summaries(segment)).or_default().checksums.entry(slice).or_default()
    }

    /// `reservation` has a block for each buffer. The caller has checked the space, and that `row` has no entry.
    /// An entry that `is_encoded` has one buffer.
    pub fn append_entry(
        &mut self,
        (key, row): (LogKey, Row),
        (buffers, is_encoded): (impl IntoIterator<Item = (B, usize)>, bool),
        mut reservation: Reservation,
        (memory, now): (&Memory, Duration),
    ) {
        let (LogKey::Inputs(site) | LogKey::Summaries(SegmentId { first_site: site, .. })) = key;
        let partition = (key.is_input(), self.checkpoint_sites.partition_point(|&last_site| last_site < site));
        let max_page_count = self.count_max_pages(key.is_input());
        let head = self.heads.entry(partition).or_insert_with(|| {
            self.file_count += 1;
            Head { file: self.file_count - 1, extent: None }
        });
        let file_index = head.file;
        let file = self.files.entry(file_index).or_default();
        let position = file_index * self.file_page_count + file.page_count;
        let (start, extent, extent_memory) =
            head.extent.get_or_insert_with(|| (position, Vec::new(), reservation.split_blocks(0)));
        let (mut page_count, mut encoded_length) = (0, None);
        for (buffer, length) in buffers {
            extent.push(((position - *start + page_count) as usize * self.page_bytes, buffer));
            page_count += length.div_ceil(self.page_bytes) as u32;
            encoded_length = NonZeroU32::new(length as u32).filter(|_| is_encoded);
        }
        self.queued_block_count += reservation.get_block_count();
        extent_memory.merge_reservation(reservation);
        (file.entry_count, file.page_count) = (file.entry_count + 1, file.page_count + page_count);
        let entry_bytes = u64::from(page_count) * self.page_bytes as u64;
        self.byte_counts[usize::from(key.is_input())] += entry_bytes;
        if !key.is_input() {
            self.appended_summary_bytes += entry_bytes;
            self.appended_summary_count += 1;
        }

        // The next entry must fit in the extent and in the file.
        let extent_page_count = (position + page_count - *start + max_page_count) as usize;
        let is_file_full = file.page_count + max_page_count > self.file_page_count;
        if is_file_full
            || extent_page_count > self.block_page_count as usize * MAX_BATCH_COUNT * self.limits.batch_block_count
        {
            self.flush_extent(partition, now);
        }
        if is_file_full {
            self.heads.remove(&partition);
        }
        self.insert_position(key, row, position, encoded_length);
        if self.index_bytes / self.limits.heap_bytes_per_block > self.index_memory.get_block_count() {
            self.index_memory.merge_reservation(memory.transit.reserve_blocks(1));
        }
    }

    fn insert_position(&mut self, key: LogKey, row: Row, position: u32, encoded_length: Option<NonZeroU32>) {
        let runs = &mut self.entries.entry(key).or_default().runs;
        let index = runs.partition_point(|run| run.get_rows().end < row);
        if runs.get(index).is_none_or(|run| run.get_rows().end > row) {
            runs.insert(index, Run { first_row: row, positions: Vec::new(), encoded_lengths: Vec::new() });
            self.index_bytes += size_of::<Run>();
        }
        let run = &mut runs[index];
        let (previous_bytes, entry_count) = (run.count_bytes(), run.positions.len());
        if entry_count == run.positions.capacity() {
            run.positions.reserve_exact(4 + entry_count / 8);
        }
        run.positions.push(position);
        if encoded_length.is_some() {
            run.encoded_lengths.reserve_exact(run.positions.capacity() - run.encoded_lengths.len());
            run.encoded_lengths.resize(entry_count, None);
            run.encoded_lengths.push(encoded_length);
        }
        self.index_bytes += run.count_bytes() - previous_bytes;
    }

    fn flush_extent(&mut self, partition: Partition, now: Duration) {
        let extent = self.heads.get_mut(&partition).and_then(|head| head.extent.take());
        let Some((position, buffers, reservation)) = extent else { return };
        let address = self.get_address(position);
        let end_position = address.file * self.file_page_count + self.files[&address.file].page_count;
        let started_at = (self.queued_block_count + buffers.len() >= self.get_queue_limit()).then_some(now);
        self.writes.insert(position, Write { end_position, block_count: buffers.len(), started_at });
        self.actions.push(Action::WriteLog { address, buffers, has_summaries: !partition.0, reservation });
    }

    pub fn flush_extents(&mut self, now: Duration) {
        Vec::from_iter(self.heads.keys().copied()).into_iter().for_each(|partition| self.flush_extent(partition, now));
    }

    pub fn finish_write(&mut self, address: LogAddress, now: Duration) {
        let write = self.writes.remove(&self.get_position(address)).expect("each write finishes once");
        self.overflow_delay = self.overflow_delay.max(now - write.started_at.unwrap_or(now));
        self.queued_block_count -= write.block_count;
    }

    pub fn discard_entries(&mut self, key: LogKey) {
        let Some(Entries { runs, .. }) = self.entries.remove(&key) else { return };
        self.index_bytes -= runs.iter().map(Run::count_bytes).sum::<usize>();
        let index_block_count = self.index_bytes / self.limits.heap_bytes_per_block;
        self.index_memory.release_blocks(self.index_memory.get_block_count().saturating_sub(index_block_count));
        self.release_entries(key.is_input(), runs.into_iter().flat_map(|run| run.positions));
    }

    pub fn retain_summaries(&mut self, is_kept: impl Fn(SegmentId) -> bool) {
        let is_discarded = |key: &LogKey| matches!(*key, LogKey::Summaries(segment) if !is_kept(segment));
        let keys = self.entries.keys().copied().take_while(|key| !key.is_input());
        Vec::from_iter(keys.filter(is_discarded)).into_iter().for_each(|key| self.discard_entries(key));
    }

    /// A file has entries of all sites that were sending, so discarding one site's would free no space.
    fn discard_last_input_file(&mut self) {
        let inputs = self.entries.range_mut(LogKey::Inputs(SiteId(0))..);
        let runs: Vec<&mut Run> = inputs.flat_map(|(_, entries)| &mut entries.runs).collect();
        let last_position = runs.iter().filter_map(|run| run.positions.last()).max().expect("each file has an entry");
        let start = last_position - last_position % self.file_page_count;
        let split_run = |run: &mut Run| {
            let count = run.positions.partition_point(|&other| other < start);
            run.encoded_lengths.truncate(count);
            run.positions.drain(count..).collect::<Vec<_>>()
        };
        let positions: Vec<u32> = runs.into_iter().flat_map(split_run).collect();
        for entries in self.entries.values_mut() {
            let empty_runs = entries.runs.extract_if(.., |run| run.positions.is_empty());
            self.index_bytes -= empty_runs.map(|run| run.count_bytes()).sum::<usize>();
        }
        self.release_entries(true, positions.into_iter());
    }

    fn release_entries(&mut self, is_input: bool, positions: impl Iterator<Item = u32>) {
        for position in positions {
            let index = position / self.file_page_count;
            let file = self.files.get_mut(&index).expect("a file outlives its entries");
            file.entry_count -= 1;
            if file.entry_count == 0 {
                self.byte_counts[usize::from(is_input)] -= u64::from(file.page_count) * self.page_bytes as u64;
                for (_, head) in self.heads.extract_if(.., |_, head| head.file == index) {
                    self.queued_block_count -= head.extent.map_or(0, |(_, buffers, _)| buffers.len());
                }
                self.files.remove(&index);
                self.actions.push(Action::DiscardLogFile(index));
            }
        }
    }

    /// Discards the entries of `key`, and refuses further ones.
    pub fn disable_entries(&mut self, key: LogKey) {
        self.discard_entries(key);
        self.entries.entry(key).or_default().is_disabled = true;
    }

    /// Discards the newest inputs once the summaries need their space, and then the summaries of the highest sites that
    /// exceed `summary_byte_limit`. Returns whether it discarded any.
    pub fn shrink_to_limit(&mut self, summary_byte_limit: u64) -> bool {
        let previous_bytes = self.get_total_bytes();
        while self.count_claimed_bytes() > self.byte_limit && self.get_input_bytes() > 0 {
            self.discard_last_input_file();
        }
        while self.byte_counts[0] > summary_byte_limit {
            let last = self.entries.iter().rfind(|(_, entries)| !entries.runs.is_empty());
            self.discard_entries(*last.expect("each file has an entry").0);
        }
        self.get_total_bytes() < previous_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::SpoolPolicy;

    /// Blocks have 16 bytes.
    fn create_log(memory_block_count: usize) -> (Log<()>, Memory) {
        let limits = Limits {
            memory_block_count,
            transit_block_count: 1000,
            batch_block_count: 1,
            heap_bytes_per_block: 1024,
            upload_connection_limit: 1,
            min_masked_site_count: 0,
            spool_limit_bytes: u64::MAX,
            spool_policy: SpoolPolicy::Adaptive,
            max_ingress: None,
        };
        let memory = Memory::new(&limits, Default::default());
        (
            Log {
                byte_limit: u64::MAX,
                input_byte_limit: u64::MAX,
                ..Log::new((16, 4), limits, &memory, vec![SiteId(9)])
            },
            memory,
        )
    }

    fn append_inputs(log: &mut Log<()>, memory: &Memory, site: u64, rows: Range<Row>) {
        for row in rows {
            let (key, reservation) = (LogKey::Inputs(SiteId(site)), memory.buffers.reserve_blocks(1));
            log.append_entry((key, row), ([((), 16)], false), reservation, (memory, Duration::ZERO));
        }
    }

    #[test]
    fn write_several_sites_in_one_extent_that_fills_the_input_queue() {
        let (mut log, memory) = create_log(16);
        (0..4).for_each(|site| append_inputs(&mut log, &memory, site, 0..1));
        let [Action::WriteLog { address, buffers, .. }] = &log.actions[..] else { panic!("expected one write") };
        let last_address = log.find_entry(LogKey::Inputs(SiteId(3)), 0).unwrap().address;
        assert_eq!((buffers.len(), last_address.offset), (4, 48));
        assert!(log.get_queue_fraction() == 1.0 && !log.is_written(last_address));
        log.finish_write(*address, Duration::from_secs(1));
        assert!(log.get_queue_fraction() == 0.0 && log.is_written(last_address));
        assert_eq!(log.overflow_delay, Duration::from_secs(1));
    }

    #[test]
    fn free_the_space_of_one_checkpoint_while_the_next_one_is_logged() {
        let (mut log, memory) = create_log(100);
        (0..8)
            .for_each(|row| [9, 10].into_iter().for_each(|site| append_inputs(&mut log, &memory, site, row..row + 1)));
        log.discard_entries(LogKey::Inputs(SiteId(9)));
        assert_eq!((log.get_input_bytes(), log.count_entries(LogKey::Inputs(SiteId(10)))), (8 * 16, 8));
    }

    #[test]
    fn admit_no_input_that_the_next_shrink_discards() {
        let (mut log, memory) = create_log(100);
        for row in 0..100 {
            let (key, reservation) = (LogKey::Summaries(SegmentId::default()), memory.buffers.reserve_blocks(2));
            log.append_entry((key, row), ([((), 16), ((), 4)], false), reservation, (&memory, Duration::ZERO));
        }
        log.byte_limit = 2400;
        let mut input_count = 0;
        while log.has_input_space(1, &memory) {
            append_inputs(&mut log, &memory, 1, input_count..input_count + 1);
            input_count += 1;
        }
        assert!(input_count > 0 && !log.shrink_to_limit(log.byte_limit), "input_count={input_count}");
    }

    #[test]
    fn locate_encoded_and_unencoded_summaries() {
        let ((mut log, memory), segment) = (create_log(100), SegmentId::default());
        for (row, buffers) in (0..).zip([vec![((), 12)], vec![((), 16), ((), 4)], vec![((), 4)]]) {
            let reservation = memory.buffers.reserve_blocks(buffers.len());
            let is_encoded = buffers.len() == 1;
            log.append_entry(
                (LogKey::Summaries(segment), row),
                (buffers, is_encoded),
                reservation,
                (&memory, Duration::ZERO),
            );
        }
        let parts =
            (0..3).flat_map(|row| log.list_summary_parts(log.find_entry(LogKey::Summaries(segment), row).unwrap(), 4));
        let parts: Vec<_> = parts.map(|(address, length)| (address.offset, length)).collect();
        assert_eq!(parts, [(0, 12), (12, 16), (28, 4), (32, 4)]);

        // A log that admits no further summary discards none until the second limit is passed.
        log.byte_limit = 24;
        assert!(!log.has_space(&memory) && log.count_free_summaries() == 0 && !log.shrink_to_limit(36));
        assert!(log.shrink_to_limit(35) && log.find_entry(LogKey::Summaries(segment), 0).is_none());
        assert_eq!(log.count_free_summaries(), 2);
    }

    #[test]
    fn store_narrow_inputs_at_their_own_size() {
        let ((mut log, memory), key) = (create_log(100), LogKey::Inputs(SiteId(1)));
        for (row, length) in (0..).zip([16, 5, 16, 3, 16]) {
            let reservation = memory.buffers.reserve_blocks(1);
            log.record_block(length, 16);
            log.append_entry((key, row), ([((), length)], length < 16), reservation, (&memory, Duration::ZERO));
        }
        let entries = (0..5).map(|row| log.find_entry(key, row).unwrap());
        let entries = Vec::from_iter(entries.map(|entry| (entry.address.offset, entry.encoded_length.map(u32::from))));
        assert_eq!(entries, [(0, None), (16, Some(5)), (24, None), (40, Some(3)), (44, None)]);
        assert_eq!((log.get_input_bytes(), log.predict_stored_bytes(80)), (60, 60.0));
    }

    #[test]
    fn keep_the_lowest_sites_that_fit() {
        let ((mut log, memory), file_bytes) = (create_log(100), 16 * u64::from(FILE_BLOCK_COUNT));
        (0..4).for_each(|site| append_inputs(&mut log, &memory, site, 0..FILE_BLOCK_COUNT));
        log.byte_limit = 5 * file_bytes / 2;
        assert!(!log.has_input_space(1, &memory) && log.shrink_to_limit(log.byte_limit));
        assert_eq!(log.get_input_bytes(), 2 * file_bytes);
        let is_kept = [0, 1, 2, 3].map(|site| log.find_entry(LogKey::Inputs(SiteId(site)), 0).is_some());
        assert_eq!(is_kept, [true, true, false, false]);
    }
}
