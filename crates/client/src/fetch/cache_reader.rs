//! Reads the pending blocks from one HTTP cache, over several connections.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::digest::Digest;
use shardfold_core::download::object::{ObjectName, PART_BLOCK_COUNT, PartPath, Secret};
use shardfold_core::download::tree::{BLOCK_BYTES, MAX_RUN_BLOCK_COUNT, count_blocks};
use shardfold_core::error::Result;
use shardfold_core::ids::SliceIndex;
use shardfold_transport::cache_client::CacheClient;
use shardfold_transport::object::{ObjectCipher, RecordReader};
use tokio::io::AsyncBufRead;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use super::decoding::choose_format;
use super::receiver::{ReceivedPiece, Receiver};
use super::slices::{HolderIndex, Piece};
use super::transfer::{Transfer, get_key};
use crate::dialer::choose_chunk_bytes;
use crate::parallel::unwrap_join;

const MAX_CONNECTION_COUNT: u64 = 16;
/// Under a rate limit, a download has one more connection for each this many bytes per second.
const RATE_PER_CONNECTION: u64 = 20_000_000;
/// A small download has one more connection for each this many bytes.
const BYTES_PER_CONNECTION: u64 = 16_000_000;
/// A cache sends nothing while it waits for the origin.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// Long enough to get new locations and secrets from the leader.
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_CONSECUTIVE_FAILURE_COUNT: u32 = 4;
const RATE_INTERVAL: Duration = Duration::from_secs(5);

pub(super) enum CacheOutcome {
    /// The cache has delivered all that it can.
    Ended {
        last_failure: Option<String>,
    },
    Slow {
        rate: f64,
    },
}

struct CacheReader {
    transfer: Arc<Transfer>,
    cache: CacheClient,
    slices: Vec<SliceIndex>,
    cancellation: CancellationToken,
    /// The copies that the cache has failed to deliver, each with its holder's secret at that time.
    failed_copies: Mutex<HashMap<(SliceIndex, HolderIndex), Secret>>,
    last_failure: Mutex<Option<String>>,
}

/// Pending blocks in one part of an object.
struct PartRequest {
    piece: Piece,
    holder: HolderIndex,
    node: String,
    result_secret: Secret,
    path: PartPath,
    cipher: ObjectCipher,
}

/// Returns `Slow` after a `RATE_INTERVAL` below `get_min_rate()` bytes per second.
pub(super) async fn read_cache(
    transfer: &Arc<Transfer>,
    cache: &CacheClient,
    get_min_rate: impl Fn() -> f64,
) -> Result<CacheOutcome> {
    let (slices, (cancellation, failed_copies, last_failure)) =
        (transfer.scheduler.lock().slices.list_slices(), Default::default());
    let reader = CacheReader {
        transfer: transfer.clone(),
        cache: cache.clone(),
        slices,
        cancellation,
        failed_copies,
        last_failure,
    };
    let reader = Arc::new(reader);
    let rate_count = transfer.limiter.get_rate().unwrap_or(u64::MAX) / RATE_PER_CONNECTION;
    let connection_count = MAX_CONNECTION_COUNT.min(2 + rate_count.min(transfer.needed_bytes / BYTES_PER_CONNECTION));
    let mut connections: JoinSet<_> = (0..connection_count).map(|_| reader.clone().read_parts()).collect();
    let mut slow_rate = None;
    while !connections.is_empty() {
        let (started_at, cache_bytes) = (Instant::now(), transfer.progress.get_cache_bytes());
        while let Ok(Some(joined)) = timeout_at(started_at + RATE_INTERVAL, connections.join_next()).await {
            unwrap_join(joined)?;
        }
        let rate = (transfer.progress.get_cache_bytes() - cache_bytes) as f64 / started_at.elapsed().as_secs_f64();
        if rate < get_min_rate() && !connections.is_empty() {
            slow_rate.get_or_insert(rate);
            reader.cancellation.cancel();
        }
    }
    let last_failure = reader.last_failure.lock().take();
    Ok(slow_rate.map_or(CacheOutcome::Ended { last_failure }, |rate| CacheOutcome::Slow { rate }))
}

impl CacheReader {
    async fn read_parts(self: Arc<Self>) -> Result<()> {
        // Readers that start at different slices fill the cache in parallel.
        let mut slice_index = rand::random_range(0..self.slices.len().max(1));
        let (mut receiver, mut failure_count) = (Receiver::new(self.transfer.clone()), 0);
        while failure_count < MAX_CONSECUTIVE_FAILURE_COUNT
            && !self.cancellation.is_cancelled()
            && let Some(mut request) = self.take_request(&mut slice_index)
        {
            let failure = self.read_part(&mut receiver, &mut request).await?;
            let copy = (request.piece.slice, request.holder);
            self.transfer.scheduler.lock().slices.return_piece(request.piece);
            failure_count = if failure.is_some() { failure_count + 1 } else { 0 };
            if let Some(error) = failure {
                self.failed_copies.lock().insert(copy, request.result_secret);
                *self.last_failure.lock() = Some(error.to_string());
                self.transfer.scheduler.lock().needs_locations = true;
                sleep(RETRY_DELAY).await;
            }
        }
        receiver.wait_for_write().await
    }

    /// Searches from `slice_index` on, and advances it to the request's slice.
    fn take_request(&self, slice_index: &mut usize) -> Option<PartRequest> {
        let mut indexes = (*slice_index..self.slices.len()).chain(0..*slice_index);
        indexes.find_map(|index| self.take_slice_request(self.slices[index]).inspect(|_| *slice_index = index))
    }

    fn take_slice_request(&self, slice: SliceIndex) -> Option<PartRequest> {
        let (transfer, scheduler) = (&self.transfer, &mut *self.transfer.scheduler.lock());
        if !scheduler.slices.has_pending_first_attempt(slice) {
            return None;
        }
        let (holders, name) = (&scheduler.holders, get_key(&transfer.download, slice).name);
        let copies = holders.list_usable(slice).into_iter().filter_map(|holder| {
            let (node, secrets) = (&holders.entries[holder].endpoint.node, holders.entries[holder].secrets?);
            let secret = if name == transfer.download.name { secrets.result } else { secrets.frozen? };
            let has_failed = self.failed_copies.lock().get(&(slice, holder)) == Some(&secret);
            (!has_failed).then_some((holder, node, secret, secrets.previous))
        });
        // All readers prefer the same holder, so that a cache pulls each slice once.
        let (holder, node, result_secret, previous_secret) =
            copies.min_by_key(|(_, node, ..)| Digest::hash_parts(&[node.as_bytes(), &slice.0.to_le_bytes()]))?;
        let compression = transfer.decoding.get_best_compression(slice, || choose_format(&transfer.geometry, slice));
        let reference = compression.and_then(|chosen| chosen.reference).filter(|name| Some(*name) == holders.previous);
        let format = compression.map(|chosen| chosen.format);
        let object = ObjectName { round: name.round, slice, format, reference: reference.map(|name| name.round) };
        let key = object.derive_key(result_secret, reference.and(previous_secret));
        let piece = scheduler.slices.take_blocks(slice, holder, PART_BLOCK_COUNT)?;
        let path = PartPath::new(object, piece.blocks.start / PART_BLOCK_COUNT, key);
        Some(PartRequest { piece, holder, node: node.clone(), result_secret, path, cipher: ObjectCipher::new(key) })
    }

    /// Leaves the unread blocks in `request.piece`, and returns the cache's failure.
    async fn read_part(&self, receiver: &mut Receiver, request: &mut PartRequest) -> Result<Option<io::Error>> {
        let PartRequest { piece, holder, node, path, cipher, .. } = request;
        let part_blocks = path.locate_blocks(count_blocks(self.transfer.count_slice_bytes(piece.slice)));
        let opening = async {
            let mut records = self.cache.get_records(&path.format_path(node), STALL_TIMEOUT).await?;
            for block in part_blocks.start..piece.blocks.start {
                let length = BLOCK_BYTES.min(records.read_block_header(cipher, block).await?.length as usize);
                self.transfer.limiter.acquire(length as u64).await;
                self.read_payload(&mut records, cipher, block, &mut vec![0; length]).await?;
            }
            Ok(records)
        };
        let mut records = match self.cancellation.run_until_cancelled(opening).await {
            Some(Ok(records)) => records,
            outcome => return Ok(outcome.and_then(io::Result::err)),
        };
        let max_piece_bytes = u64::from(MAX_RUN_BLOCK_COUNT) * BLOCK_BYTES as u64;
        let piece_length = choose_chunk_bytes(&self.transfer.limiter, max_piece_bytes).div_ceil(BLOCK_BYTES as u64);
        while !piece.blocks.is_empty() {
            let end = piece.blocks.end.min(piece.blocks.start + piece_length as u32);
            let blocks = std::mem::replace(&mut piece.blocks.start, end)..end;
            let mut received = receiver.start_piece(Piece { blocks, ..*piece }, *holder);
            let mut wire_bytes = 0;
            let receiving = self.receive_piece(&mut records, cipher, receiver, &mut received, &mut wire_bytes);
            let outcome = self.cancellation.run_until_cancelled(receiving).await;
            // The rest of a part with an undecodable block is requested again as a whole, in another encoding.
            let intact_count = received.hashes.iter().take_while(|hash| hash.is_some()).count();
            received.hashes.truncate(intact_count);
            piece.blocks.start = received.piece.blocks.start + intact_count as u32;
            receiver.write_piece(received).await?;
            self.cancellation.run_until_cancelled(self.transfer.limiter.acquire(wire_bytes)).await;
            if piece.blocks.start < end {
                return Ok(outcome.and_then(io::Result::err));
            }
        }
        Ok(None)
    }

    async fn receive_piece(
        &self,
        records: &mut RecordReader<impl AsyncBufRead + Unpin>,
        cipher: &ObjectCipher,
        receiver: &mut Receiver,
        received: &mut ReceivedPiece,
        wire_bytes: &mut u64,
    ) -> io::Result<()> {
        while let Some(block) = received.get_next_block() {
            let header = records.read_block_header(cipher, block).await?;
            self.read_payload(records, cipher, block, receiver.start_block(received, header)?).await?;
            *wire_bytes += u64::from(header.length);
            receiver.finish_block(received, header).await;
        }
        Ok(())
    }

    async fn read_payload(
        &self,
        records: &mut RecordReader<impl AsyncBufRead + Unpin>,
        cipher: &ObjectCipher,
        block: u32,
        payload: &mut [u8],
    ) -> io::Result<()> {
        records.read_block_payload(cipher, block, payload).await?;
        self.transfer.progress.add_cache_bytes(payload.len() as u64);
        Ok(())
    }
}
