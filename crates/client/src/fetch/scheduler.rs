//! Decides how many streams a download has, which holder each one reads, and when to give up. No I/O.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::protocol::download::WAITING_INTERVAL_MS;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::holders::Holders;
use super::slices::{HolderIndex, Piece, Slices};
use crate::stripes::{MIN_FLOW_BYTES, MIN_STRIPED_ROUND_TRIP, TARGET_FLOW_COUNT, count_needed_flows};

/// A download that waits for its turn among many keeps only these.
const MIN_STREAM_COUNT: u64 = 8;
/// With a stock kernel's window of 3 MB, 10 Gbit/s at 250 ms needs about 100.
const MAX_STREAM_COUNT: u64 = 8 * TARGET_FLOW_COUNT;
const MAX_STREAMS_PER_HOLDER: usize = 32;
/// A download reads from one more holder for each this many bytes per second.
const RATE_PER_HOLDER: f64 = 1e6;
/// One stream to a nearby holder carries at least this many bytes per second.
const NEARBY_STREAM_RATE: u64 = 100_000_000;
/// Beyond `TARGET_FLOW_COUNT`, streams are added only if each has this much left to read.
const MIN_EXTRA_FLOW_BYTES: u64 = 8 * MIN_FLOW_BYTES;
/// A stream without a block for this long, besides its round trips, is overdue. The delay doubles whenever its holder's
/// streams are cancelled, so that a block crosses even the slowest link.
const OVERDUE_DELAY: Duration = Duration::from_millis(3 * WAITING_INTERVAL_MS / 2);
const MAX_OVERDUE_DOUBLINGS: u32 = 10;
/// A copy can be on its way between two reports, so a slice without a holder counts as lost only after this long.
const LOSS_CONFIRMATION: Duration = Duration::from_secs(2);

pub(super) type StreamId = u64;

#[derive(Default)]
struct StreamState {
    holder: HolderIndex,
    /// The unanswered requests.
    requested: VecDeque<Piece>,
    due_at: Option<Instant>,
    cancellation: CancellationToken,
}

impl StreamState {
    fn is_overdue(&self) -> bool {
        self.due_at.is_some_and(|due_at| due_at < Instant::now())
    }
}

#[derive(Default)]
pub(super) struct Scheduler {
    pub slices: Slices,
    pub holders: Holders,
    /// The longest to any holder.
    pub round_trip: Duration,
    /// How many streams a distant reader may open before its rate calls for them.
    pub initial_stream_count: u64,
    /// Something failed that newer locations may explain.
    pub needs_locations: bool,
    /// How many more blocks the streams may request, while they only sample the holders' rate.
    pub block_budget: Option<u32>,
    streams: HashMap<StreamId, StreamState>,
    next_stream: StreamId,
    unlisted_since: Option<Instant>,
}

impl Scheduler {
    /// Returns a stream to start, if a download at `rate` bytes per second needs another.
    pub fn add_stream(&mut self, rate: f64, max_rate: Option<u64>) -> Option<(StreamId, HolderIndex)> {
        let (stream_count, now) = (self.streams.len() as u64, Instant::now());
        let count_holders = |rate: f64| (rate / RATE_PER_HOLDER) as u64;
        let initial_count = if self.round_trip >= MIN_STRIPED_ROUND_TRIP {
            self.initial_stream_count.clamp(MIN_STREAM_COUNT, TARGET_FLOW_COUNT)
        } else {
            MIN_STREAM_COUNT.min(self.holders.entries.len() as u64 + max_rate.unwrap_or(u64::MAX) / NEARBY_STREAM_RATE)
        };
        let min_count = initial_count.min(max_rate.map_or(u64::MAX, |rate| 2 + count_holders(rate as f64)));
        let spread_count = count_holders(rate).min(self.holders.entries.len() as u64);
        let target_count =
            count_needed_flows(rate, self.round_trip).max(spread_count).clamp(min_count, MAX_STREAM_COUNT);
        // Streams to failing holders do not count toward the target.
        let is_working = |stream: &&StreamState| !self.holders.entries[stream.holder].is_failing();
        if self.streams.values().filter(is_working).count() as u64 >= target_count
            || self.block_budget.is_some_and(|count| u64::from(count) <= stream_count)
        {
            return None;
        }
        let flow_bytes = if stream_count < TARGET_FLOW_COUNT { MIN_FLOW_BYTES } else { MIN_EXTRA_FLOW_BYTES };
        let has_enough_blocks = self.slices.get_pending_block_count() * BLOCK_BYTES as u64 > stream_count * flow_bytes;
        let candidates = self.holders.entries.iter_mut().enumerate().filter(|(index, holder)| {
            let max_count = if has_enough_blocks && !holder.is_failing() { MAX_STREAMS_PER_HOLDER } else { 1 };
            holder.stream_count < max_count && holder.retry_at <= now && self.slices.count_available(*index) > 0
        });
        let (index, holder) = candidates.min_by_key(|(index, holder)| {
            (
                holder.is_failing(),
                holder.stream_count,
                Reverse(self.slices.count_available(*index).ilog2()),
                rand::random::<u32>(),
            )
        })?;
        holder.stream_count += 1;
        self.next_stream += 1;
        self.streams.insert(self.next_stream, StreamState { holder: index, ..StreamState::default() });
        Some((self.next_stream, index))
    }

    pub fn remove_stream(&mut self, id: StreamId) {
        self.truncate_requests(id, 0);
        let stream = self.streams.remove(&id).expect("a stream is removed once");
        self.holders.entries[stream.holder].stream_count -= 1;
    }

    pub fn count_streams(&self) -> usize {
        self.streams.len()
    }

    fn get_stream(&mut self, id: StreamId) -> &mut StreamState {
        self.streams.get_mut(&id).expect("a running stream is registered")
    }

    pub fn get_cancellation(&mut self, id: StreamId) -> CancellationToken {
        self.get_stream(id).cancellation.clone()
    }

    pub fn take_piece(&mut self, id: StreamId, max_block_count: u32) -> Option<Piece> {
        let max_block_count =
            Some(max_block_count.min(self.block_budget.unwrap_or(u32::MAX))).filter(|&count| count > 0)?;
        let index = self.get_stream(id).holder;
        let holder = &mut self.holders.entries[index];
        let piece = self.slices.take_piece(index, holder.current_slice, max_block_count)?;
        holder.current_slice = Some(piece.slice);
        self.block_budget = self.block_budget.map(|count| count - piece.blocks.len() as u32);
        self.get_stream(id).requested.push_back(piece.clone());
        Some(piece)
    }

    /// Ends the stream's oldest request, and makes its `missing` parts pending again.
    pub fn finish_request(&mut self, id: StreamId, missing: impl DoubleEndedIterator<Item = Piece>) {
        self.get_stream(id).requested.pop_front();
        missing.rev().for_each(|piece| self.slices.return_piece(piece));
    }

    /// Makes the stream's requests after the first `kept_count` pending again.
    pub fn truncate_requests(&mut self, id: StreamId, kept_count: usize) {
        let removed = self.get_stream(id).requested.split_off(kept_count);
        removed.into_iter().rev().for_each(|piece| self.slices.return_piece(piece));
    }

    /// Starts or ends the time in which the stream's holder must send a block.
    pub fn expect_block(&mut self, id: StreamId, is_expected: bool) {
        let doubling_count = self.holders.entries[self.streams[&id].holder].overdue_count.min(MAX_OVERDUE_DOUBLINGS);
        let delay = OVERDUE_DELAY * (1 << doubling_count) + 4 * self.round_trip;
        self.get_stream(id).due_at = is_expected.then(|| Instant::now() + delay);
    }

    /// Cancels an overdue stream if another holder of a slice that it waits for has nothing left to send. Its requests
    /// are pending again only once it has closed, so no block arrives twice.
    pub fn cancel_overdue_streams(&mut self) {
        let overdue: Vec<_> = self.streams.values().filter(|stream| stream.is_overdue()).map(|s| s.holder).collect();
        let is_idle = |index| {
            !overdue.contains(&index)
                && !self.holders.entries[index].is_failing()
                && self.slices.count_available(index) == 0
        };
        let idle_flags: Vec<_> = (0..self.holders.entries.len()).map(is_idle).collect();
        let has_idle_holder =
            |piece: &Piece| self.holders.list_usable(piece.slice).into_iter().any(|index| idle_flags[index]);
        let mut cancelled_holders = BTreeSet::new();
        for stream in self.streams.values().filter(|stream| !stream.cancellation.is_cancelled()) {
            if stream.is_overdue() && stream.requested.iter().any(has_idle_holder) {
                stream.cancellation.cancel();
                cancelled_holders.insert(stream.holder);
            }
        }
        cancelled_holders
            .into_iter()
            .for_each(|index| self.holders.entries[index].record_overdue_stream(self.round_trip));
    }

    pub fn cancel_all_streams(&mut self) {
        self.block_budget = Some(0);
        self.streams.values().for_each(|stream| stream.cancellation.cancel());
    }

    pub fn record_refusal(&mut self, slice: SliceIndex, holder: HolderIndex, cause: String) {
        self.holders.record_refusal(slice, holder, cause);
        self.slices.set_holders(slice, self.holders.list_usable(slice));
        self.needs_locations = true;
    }

    /// Applies the current locations. Fails if a slice is lost, or all its holders have failed for `timeout`.
    pub fn review_slices(&mut self, round: RoundId, timeout: Duration) -> Result<()> {
        let slices = self.slices.list_slices();
        for &slice in &slices {
            self.slices.set_holders(slice, self.holders.list_usable(slice));
            if let Some(cause) = self.holders.explain_outage(slice, timeout) {
                let message = format!("cannot read slice {slice} of round {round}: {cause}");
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
        }
        let Some(slice) = slices.into_iter().find(|&slice| !self.holders.is_listed(slice)) else {
            self.unlisted_since = None;
            return Ok(());
        };
        self.needs_locations = true;
        if self.unlisted_since.get_or_insert_with(Instant::now).elapsed() < LOSS_CONFIRMATION {
            return Ok(());
        }
        let message = format!(
            "slice {slice} of round {round} is lost, because no aggregator has an intact copy of it; fetch another \
             round, or have the operator `model publish` a site's copy"
        );
        Err(Error::new(ErrorCode::DataLost, message))
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::digest::Digest;
    use shardfold_core::protocol::view::Endpoint;

    use super::*;

    #[test]
    fn open_enough_streams_for_ten_gigabits_at_250_ms() {
        const STOCK_WINDOW_BYTES: f64 = 3e6;
        for holder_count in [4, 128] {
            let mut scheduler = Scheduler { round_trip: Duration::from_millis(250), ..Scheduler::default() };
            for index in 0..1024 {
                let name = (index % holder_count).to_string();
                let holder = scheduler.holders.register_endpoint(&Endpoint { node: name.clone(), address: name });
                scheduler.slices.add_slice(SliceIndex(index), 117_000_000, Digest::default());
                scheduler.slices.set_holders(SliceIndex(index), vec![holder]);
            }
            while scheduler.add_stream(0.0, None).is_some() {}
            assert_eq!(scheduler.count_streams() as u64, MIN_STREAM_COUNT);
            let compute_rate = |scheduler: &Scheduler| scheduler.count_streams() as f64 * STOCK_WINDOW_BYTES / 0.25;
            while scheduler.add_stream(compute_rate(&scheduler), None).is_some() {}
            assert!(compute_rate(&scheduler) > 1.25e9, "holder_count={holder_count}");
        }
    }
}
