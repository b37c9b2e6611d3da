//! Moves slices from their holders to a sink: starts the streams, verifies, and stays in touch with the leader.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::download::order::{Priority, Ticket};
use shardfold_core::download::tree::{BlockHash, locate_blocks};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::control::{READER_PIN_MS, ReaderId, Request, Response};
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::download::{DownloadReport, ReadRequest};
use shardfold_core::protocol::view::{Download, Endpoint};
use shardfold_core::sum_name::SumKey;
use shardfold_transport::RateLimiter;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::FetchOptions;
use super::caches::{list_caches, read_caches};
use super::decoding::{Decoding, choose_format};
use super::holders::{STALL_TIMEOUT, WRONG_COPY_CAUSE};
use super::rate::{PeakRate, RecentBytes};
use super::scheduler::Scheduler;
use super::slices::{HolderIndex, Piece, SliceVerification};
use super::stream::run_stream;
use crate::client::Client;
use crate::dialer::MAX_DATA_MESSAGE_BYTES;
use crate::files::StagedOutput;
use crate::parallel::unwrap_join;
use crate::progress::Progress;
use crate::source::{RangeSink, RangeSource};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const PIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(READER_PIN_MS / 6);
/// The time between reports doubles between these bounds, because the leader learns most at the start.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(8);
/// From this many mismatches of a slice on, one with several sources ends the download. `Holders` limits those with one.
const MAX_MISMATCH_COUNT: u32 = 5;

/// Where a result goes, and what the reader already has.
#[derive(Clone)]
pub(super) struct Destination {
    pub sink: Arc<dyn RangeSink>,
    pub staged: Option<Arc<StagedOutput>>,
    pub reference: Option<Arc<dyn RangeSource>>,
}

/// Ends a read from the holders before the download is complete.
#[derive(Clone, Copy)]
pub(super) struct DirectLimit {
    pub block_count: u32,
    pub duration: Duration,
}

pub(super) struct Transfer {
    pub client: Client,
    pub scheduler: Mutex<Scheduler>,
    pub sink: Arc<dyn RangeSink>,
    pub decoding: Decoding,
    pub limiter: RateLimiter,
    pub progress: Progress,
    pub download: Download,
    pub geometry: Arc<Geometry>,
    staged: Option<Arc<StagedOutput>>,
    ticket: Mutex<Ticket>,
    pub needed_bytes: u64,
    written_bytes: AtomicU64,
    peak_rate: Mutex<PeakRate>,
    /// The requests to the sources of wrong slices to check their copies.
    scrubs: Mutex<JoinSet<()>>,
}

pub(crate) fn get_key(download: &Download, slice: SliceIndex) -> SumKey {
    SumKey {
        name: download.frozen.filter(|first| slice >= first.slice).map_or(download.name, |first| first.name),
        slice,
    }
}

impl Transfer {
    pub fn new(
        client: &Client,
        download: &Download,
        geometry: Arc<Geometry>,
        slices: &[SliceIndex],
        destination: Destination,
        options: &FetchOptions,
    ) -> Arc<Self> {
        let (mut scheduler, mut needed_bytes) = (Scheduler::default(), 0);
        scheduler.holders.update_locations(&download.into());
        scheduler.initial_stream_count = download.ticket.connection_count.into();
        for &slice in slices {
            let byte_count = geometry.count_sum_bytes(get_key(download, slice));
            scheduler.slices.add_slice(slice, byte_count, download.slices[slice.0 as usize].digest);
            needed_bytes += byte_count;
        }
        Arc::new(Self {
            client: client.clone(),
            scheduler: scheduler.into(),
            sink: destination.sink,
            decoding: Decoding::new(destination.reference.zip(download.previous), options.is_uncompressed),
            limiter: RateLimiter::new(options.max_rate),
            progress: options.progress.clone(),
            download: download.clone(),
            geometry,
            staged: destination.staged,
            ticket: download.ticket.into(),
            needed_bytes,
            written_bytes: AtomicU64::new(0),
            peak_rate: PeakRate::new().into(),
            scrubs: Mutex::default(),
        })
    }

    /// `own_cache` is `FetchOptions::cache`.
    pub async fn download_slices(self: &Arc<Self>, reader: ReaderId, own_cache: Option<&str>) -> Result<()> {
        let reading = async {
            for urls in list_caches(own_cache, &self.download.caches)?.into_iter().filter(|urls| !urls.is_empty()) {
                read_caches(self, urls).await?;
            }
            self.read_holders(None).await
        };
        let outcome = tokio::select! {
            outcome = reading => outcome,
            error = self.refresh_locations(reader) => Err(error),
            never = self.refresh_ticket() => match never {},
        };
        let scrubs = std::mem::take(&mut *self.scrubs.lock());
        scrubs.join_all().await;
        outcome
    }

    pub async fn read_holders(self: &Arc<Self>, limit: Option<DirectLimit>) -> Result<()> {
        self.scheduler.lock().block_budget = limit.map(|limit| limit.block_count);
        let mut streams = JoinSet::new();
        let outcome = self.run_streams(&mut streams, limit.map_or(Duration::MAX, |limit| limit.duration)).await;
        streams.shutdown().await;
        outcome
    }

    async fn run_streams(self: &Arc<Self>, streams: &mut JoinSet<Result<()>>, max_duration: Duration) -> Result<()> {
        let (mut recent_bytes, mut wire_bytes) = (RecentBytes::new(), self.progress.get_wire_bytes());
        let (started_at, mut review_at) = (Instant::now(), Instant::now());
        loop {
            let added_bytes = self.progress.get_wire_bytes() - wire_bytes;
            wire_bytes += added_bytes;
            self.peak_rate.lock().add_bytes(added_bytes);
            {
                let mut scheduler = self.scheduler.lock();
                if started_at.elapsed() >= max_duration {
                    scheduler.cancel_all_streams();
                }
                if scheduler.slices.is_finished() || scheduler.block_budget == Some(0) && streams.is_empty() {
                    return Ok(());
                }
                if Instant::now() >= review_at {
                    scheduler.review_slices(self.download.name.round, self.client.timeout)?;
                    scheduler.cancel_overdue_streams();
                    review_at = Instant::now() + REVIEW_INTERVAL;
                }
                let time_constant = scheduler.round_trip + 2 * TICK_INTERVAL;
                let rate = recent_bytes.add_bytes(added_bytes, time_constant) / time_constant.as_secs_f64();
                while let Some((id, holder)) = scheduler.add_stream(rate, self.limiter.get_rate()) {
                    streams.spawn(run_stream(self.clone(), id, holder));
                }
            }
            tokio::select! {
                Some(joined) = streams.join_next() => unwrap_join(joined)?,
                () = sleep(TICK_INTERVAL) => {}
            }
        }
    }

    /// Renews the reader's pin and follows moved slices. Returns only when the round can no longer be read.
    async fn refresh_locations(&self, reader: ReaderId) -> Error {
        let mut renewed_at = Instant::now();
        loop {
            sleep(REVIEW_INTERVAL).await;
            if !std::mem::take(&mut self.scheduler.lock().needs_locations)
                && renewed_at.elapsed() < PIN_RENEWAL_INTERVAL
            {
                continue;
            }
            let (known_hash, is_urgent) = {
                let Scheduler { holders, slices, .. } = &*self.scheduler.lock();
                (
                    holders.locations_hash,
                    slices.list_slices().into_iter().any(|slice| !holders.has_healthy_holder(slice)),
                )
            };
            match self.client.renew_download(&self.download, reader, known_hash, is_urgent).await {
                Ok(Some(locations)) => self.scheduler.lock().holders.update_locations(&locations),
                Ok(None) => {}
                // The holders serve reads without the coordinators. A reader that has lost its pin, in a pause or with the
                // leader, may have lost its invitation too, and a download that has begun may still finish.
                Err(error) if error.code.is_retryable() || error.code == ErrorCode::NotInvited => {
                    tracing::debug!("cannot refresh the locations: {error}")
                }
                Err(error) => return error,
            }
            renewed_at = Instant::now();
        }
    }

    async fn refresh_ticket(&self) -> Infallible {
        // A rate limit is news for the leader at once.
        let mut interval = if self.limiter.get_rate().is_some() { Duration::ZERO } else { MIN_REPORT_INTERVAL };
        loop {
            sleep(interval).await;
            interval = (2 * interval).clamp(MIN_REPORT_INTERVAL, MAX_REPORT_INTERVAL);
            let response =
                self.client.control.call(&Request::ReportDownload(self.build_report()), Duration::ZERO).await;
            let mut ticket = self.ticket.lock();
            // A download stays ahead of those that began after a later commit, or in a later turn.
            let get_generation = |ticket: &Ticket| (ticket.initial.latest_round, ticket.initial.turn);
            if let Ok(Response::Ticket(issued)) = response
                && get_generation(&issued) == get_generation(&ticket)
            {
                *ticket = issued;
            }
        }
    }

    pub fn build_report(&self) -> DownloadReport {
        let result_bytes = self.geometry.get_output_range(0..self.geometry.lane_count).end as f64;
        // The site's ranks download their parts side by side.
        let own_count = self.geometry.iterate_slices().filter(|&slice| self.client.is_own_slice(slice)).count();
        let scale_rate =
            |rate: u64| (rate as f64 * f64::from(self.geometry.slice_count) / own_count.max(1) as f64) as u64;
        DownloadReport {
            max_rate: self.limiter.get_rate().map(scale_rate),
            peak_rate: self.peak_rate.lock().get_rate().map(scale_rate),
            received_fraction: (self.written_bytes.load(Ordering::Relaxed) as f64 / result_bytes) as f32,
        }
    }

    fn start_scrub(&self, slice: SliceIndex, endpoint: Endpoint) {
        let (client, key) = (self.client.clone(), get_key(&self.download, slice));
        self.scrubs.lock().spawn(async move {
            let scrubbing = async {
                let (mut reader, mut writer) = client.create_dialer().connect_aggregator(&endpoint).await?;
                writer.send_message(&DataRequest::Scrub { key }).await?;
                reader.read_message::<Result<u64>>(MAX_DATA_MESSAGE_BYTES).await
            };
            if !matches!(timeout(STALL_TIMEOUT, scrubbing).await, Ok(Ok(Ok(_)))) {
                tracing::debug!("{} did not confirm the scrub of slice {}", endpoint.node, key.slice);
            }
        });
    }

    pub fn get_received_fraction(&self) -> f64 {
        (self.written_bytes.load(Ordering::Relaxed) as f64 / self.needed_bytes as f64).min(1.0)
    }

    pub fn compute_priority(&self) -> Priority {
        self.ticket.lock().compute_priority(self.get_received_fraction())
    }

    pub fn count_slice_bytes(&self, slice: SliceIndex) -> u64 {
        self.geometry.count_sum_bytes(get_key(&self.download, slice))
    }

    /// Returns the bytes of `blocks` in the result.
    pub fn locate_blocks(&self, slice: SliceIndex, blocks: Range<u32>) -> Range<u64> {
        let Range { start, end } = self.geometry.get_output_range(self.geometry.get_slice_lanes(slice));
        let range = locate_blocks(blocks, end - start);
        start + range.start..start + range.end
    }

    /// A slice that failed its verification is read raw, which rules out the object, the codec and the reference.
    pub fn build_request(&self, piece: &Piece) -> ReadRequest {
        let get_format = || choose_format(&self.geometry, piece.slice);
        let is_object_allowed = piece.attempt == 0 && self.decoding.is_object_allowed(piece.slice);
        let compression = self.decoding.choose_compression(piece.slice, get_format);
        ReadRequest {
            key: get_key(&self.download, piece.slice),
            blocks: piece.blocks.clone(),
            compression,
            is_object_allowed,
        }
    }

    /// Writes the first blocks of `piece` that have a hash, and verifies the slice if they complete it.
    pub fn write_blocks(
        &self,
        holder: HolderIndex,
        piece: &Piece,
        hashes: &[Option<BlockHash>],
        bytes: &[u8],
    ) -> Result<()> {
        let Piece { slice, blocks, attempt } = piece.clone();
        let runs = self.scheduler.lock().slices.claim_blocks(piece, holder, hashes);
        let piece_offset = self.locate_blocks(slice, blocks).start;
        for run in runs {
            let range = self.locate_blocks(slice, run.clone());
            let bytes = &bytes[(range.start - piece_offset) as usize..][..get_length(&range)];
            self.sink.write_range(range.start, bytes)?;
            self.progress.add_transferred_bytes(bytes.len() as u64);
            self.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            // The lock keeps the download from finishing before its last slice is recorded.
            let mut scheduler = self.scheduler.lock();
            match scheduler.slices.finish_blocks(slice, run.len() as u32) {
                SliceVerification::Incomplete => {}
                SliceVerification::Verified { suspects } => {
                    suspects.into_iter().for_each(|holder| self.record_wrong_copy(&mut scheduler, slice, holder));
                    self.staged.as_ref().map_or(Ok(()), |staged| staged.record_slice(slice))?;
                }
                SliceVerification::Mismatch { source: Some(holder) } => {
                    // The first attempt can also fail because of the object, the codec or the reference.
                    if attempt > 0 {
                        scheduler.holders.record_corrupt_copy(slice, holder);
                    }
                    self.record_wrong_copy(&mut scheduler, slice, holder);
                }
                SliceVerification::Mismatch { source: None } => self.check_attempt(slice, attempt)?,
            }
        }
        Ok(())
    }

    /// The slice is read raw from now on, and the scrub makes the holder build the object again for other readers.
    pub fn record_damaged_object(&self, slice: SliceIndex, endpoint: Endpoint) {
        self.decoding.record_damaged_object(slice);
        self.start_scrub(slice, endpoint);
    }

    fn record_wrong_copy(&self, scheduler: &mut Scheduler, slice: SliceIndex, holder: HolderIndex) {
        let endpoint = scheduler.holders.entries[holder].endpoint.clone();
        tracing::warn!(
            "slice {slice} of round {} from {} does not match its digest",
            self.download.name.round,
            endpoint.node
        );
        self.start_scrub(slice, endpoint);
        scheduler.record_refusal(slice, holder, WRONG_COPY_CAUSE.into());
    }

    fn check_attempt(&self, slice: SliceIndex, attempt: u32) -> Result<()> {
        let round = self.download.name.round;
        if attempt + 1 < MAX_MISMATCH_COUNT {
            return Ok(());
        }
        let message = format!("no copy of slice {slice} of round {round} matches the manifest's digest");
        Err(Error::new(ErrorCode::Unavailable, message))
    }
}
