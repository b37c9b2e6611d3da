//! Decodes uploaded blocks, which may be differences from the result that the sites trained from.
//!
//! That reference is read through the page cache, so all sites share one disk read, and the kernel reclaims the memory.
//! If a block's reference is unreadable or differs from the site's, the connection ends. The site dials again, gets the
//! same credit, and is not offered the reference until a backoff has passed.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use shardfold_core::fold::RowAddress;
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::ids::{RoundId, SiteId, SliceIndex};
use shardfold_core::pooled_buffer::PooledBuffer;
use shardfold_core::protocol::assignment::Assignment;
use shardfold_core::protocol::data::UploadCommand;
use shardfold_core::protocol::download::compute_reference_checksum;
use shardfold_core::sum_name::SumKey;
use shardfold_transport::DiskWaitBudget;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::buffer::{Buffer, BufferPool};
use crate::store::{SumIndex, SumReader};

/// Each further failure in the round doubles it.
const MIN_BACKOFF: Duration = Duration::from_secs(30);

/// The owned slices of the live round's reference that are on this disk.
pub struct UploadReference {
    /// Each covers the buffer of a read that waits for the disk.
    read_permits: Arc<Semaphore>,
    state: RwLock<Option<State>>,
}

struct State {
    live_round: RoundId,
    reference_round: RoundId,
    geometry: Geometry,
    slices: HashMap<SliceIndex, Arc<SliceFile>>,
    /// The time of each site's last failure, and the backoff after it.
    failures: HashMap<SiteId, (Instant, Duration)>,
}

struct SliceFile {
    path: PathBuf,
    reader: OnceLock<Option<SumReader>>,
}

impl SliceFile {
    fn get_reader(&self) -> io::Result<&SumReader> {
        let reader = self.reader.get_or_init(|| SumReader::open(&self.path, false).ok());
        reader.as_ref().ok_or_else(|| io::Error::other(format!("cannot open {}", self.path.display())))
    }
}

impl UploadReference {
    pub fn new(max_read_count: usize) -> Self {
        Self { read_permits: Arc::new(Semaphore::new(max_read_count)), state: RwLock::default() }
    }

    /// `geometry` is the live round's.
    pub fn apply_assignment(&self, assignment: &Assignment, geometry: Option<&Geometry>, index: &SumIndex) {
        let mut state = self.state.write();
        let (Some(assigned), Some(name), Some(geometry)) = (&assignment.round, assignment.upload_reference, geometry)
        else {
            *state = None;
            return;
        };
        let (live_round, reference_round) = (assigned.shape.round, name.round);
        state.take_if(|state| (state.live_round, state.reference_round) != (live_round, reference_round));
        let state = state.get_or_insert_with(|| {
            let (slices, failures) = Default::default();
            State { live_round, reference_round, geometry: geometry.clone(), slices, failures }
        });
        for &slice in &assigned.slices {
            // With `--output-dtype f32`, a result can be wider than an update.
            let count_input_bytes = || get_length(&geometry.get_input_range(geometry.get_slice_lanes(slice))) as u64;
            if !state.slices.contains_key(&slice)
                && let Some(stored) = index.get_sum(&SumKey { name, slice })
                && stored.sum.byte_count == count_input_bytes()
            {
                let file = SliceFile { path: stored.get_path().into(), reader: OnceLock::new() };
                state.slices.insert(slice, Arc::new(file));
            }
        }
    }

    /// Returns the file and the offset in its content.
    fn locate_block(&self, RowAddress { slice, block }: RowAddress) -> Option<(Arc<SliceFile>, u64)> {
        let state = self.state.read();
        let State { geometry, slices, .. } = state.as_ref()?;
        let file = slices.get(&slice).filter(|_| block < geometry.get_block_count(slice))?.clone();
        let preceding_lanes = geometry.get_slice_lanes(slice).start..geometry.get_block_lanes(slice, block).start;
        Some((file, get_length(&geometry.get_input_range(preceding_lanes)) as u64))
    }
}

pub enum ReferenceBlock {
    /// From the page cache, in a buffer that stays in the core's cache.
    Cached(PooledBuffer),
    Read(Buffer, #[expect(dead_code)] Option<OwnedSemaphorePermit>),
}

impl ReferenceBlock {
    pub fn get_bytes(&self) -> &[u8] {
        match self {
            Self::Cached(buffer) => buffer,
            Self::Read(buffer, _) => buffer.get_bytes(),
        }
    }
}

/// The decoder of one upload connection.
pub struct UploadDecoder<'a> {
    reference: &'a UploadReference,
    site: SiteId,
    wait_budget: DiskWaitBudget,
    offered_round: Mutex<Option<RoundId>>,
}

impl<'a> UploadDecoder<'a> {
    pub fn new(reference: &'a UploadReference, site: SiteId) -> Self {
        Self { reference, site, wait_budget: DiskWaitBudget::default(), offered_round: Mutex::default() }
    }

    /// Returns the `SetReference` that must precede `command`, if any.
    pub fn build_reference_command(&self, command: &UploadCommand) -> Option<UploadCommand> {
        let UploadCommand::Pull { slice, .. } = command else { return None };
        let is_usable = |state: &&State| {
            state.slices.contains_key(slice)
                && state.failures.get(&self.site).is_none_or(|(time, backoff)| time.elapsed() > *backoff)
                && self.wait_budget.permits_wait()
        };
        let round = self.reference.state.read().as_ref().filter(is_usable).map(|state| state.reference_round);
        (std::mem::replace(&mut *self.offered_round.lock(), round) != round)
            .then_some(UploadCommand::SetReference(round))
    }

    /// Returns the reference's block, if it has the site's `checksum`. An error must end the connection.
    pub async fn load_reference(
        &self,
        row: RowAddress,
        checksum: u64,
        block_bytes: usize,
        pool: &BufferPool,
    ) -> io::Result<ReferenceBlock> {
        self.read_reference(row, checksum, block_bytes, pool).await.inspect_err(|error| self.record_failure(error))
    }

    async fn read_reference(
        &self,
        row: RowAddress,
        checksum: u64,
        block_bytes: usize,
        pool: &BufferPool,
    ) -> io::Result<ReferenceBlock> {
        let (file, offset) =
            self.reference.locate_block(row).ok_or_else(|| io::Error::other("the reference is not stored here"))?;
        let mut buffer = PooledBuffer::new(block_bytes);
        let block = if file.get_reader()?.try_read_cached(&mut buffer, offset) {
            ReferenceBlock::Cached(buffer)
        } else {
            drop(buffer);
            let reading = async {
                let permit = self.reference.read_permits.clone().acquire_owned().await.ok();
                let mut buffer = pool.take_buffer(block_bytes);
                let read_block = move || {
                    file.get_reader()?.read_at(&mut buffer, offset).map(|()| ReferenceBlock::Read(buffer, permit))
                };
                tokio::task::spawn_blocking(read_block).await?
            };
            // Boxed, so that the rare wait does not enlarge the task of every connection.
            Box::pin(self.wait_budget.wait_for_read(reading)).await??
        };
        if compute_reference_checksum(block.get_bytes()) != checksum {
            return Err(io::Error::other(format!("the site's reference differs in {row:?}")));
        }
        Ok(block)
    }

    fn record_failure(&self, error: &io::Error) {
        tracing::info!(site = %self.site, %error, "continuing an upload without the reference");
        if let Some(State { failures, .. }) = &mut *self.reference.state.write() {
            let backoff = failures.get(&self.site).map_or(MIN_BACKOFF, |(_, backoff)| backoff.saturating_mul(2));
            failures.insert(self.site, (Instant::now(), backoff));
        }
    }
}
