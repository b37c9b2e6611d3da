//! Writes the content of a sum from another aggregator's connection to a file.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shardfold_core::sum_name::SumKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::window::ContentReceiver;
use crate::budget::{Budget, DISK_CHUNK_BYTES};
use crate::buffer::{Buffer, BufferPool};
use crate::store::SumWriter;
use crate::sum_sink::SumSink;

/// The permit stays with the buffer, which a running write holds even after its copy is cancelled.
struct Chunk {
    buffer: Buffer,
    _permit: OwnedSemaphorePermit,
}

impl Chunk {
    fn get_bytes(&self) -> &[u8] {
        self.buffer.get_bytes()
    }
}

pub(super) enum ReceiveError {
    /// The file has a prefix of whole chunks, which another connection may continue.
    Connection(io::Error),
    Disk(io::Error),
}

impl From<ReceiveError> for io::Error {
    fn from(error: ReceiveError) -> Self {
        let (ReceiveError::Connection(error) | ReceiveError::Disk(error)) = error;
        error
    }
}

/// The chunks that ordered copies and staged sums share.
#[derive(Clone)]
pub(super) struct ReceiveBuffers {
    pool: BufferPool,
    permits: Arc<Semaphore>,
    pub received_bytes: Arc<AtomicU64>,
}

impl ReceiveBuffers {
    pub fn new(budget: &Budget, pool: BufferPool) -> Self {
        Self { pool, permits: Arc::new(Semaphore::new(2 * budget.copy_count)), received_bytes: Arc::default() }
    }

    /// Appends what `file` lacks. Each chunk is written while the next one arrives. `cancellation` ends the
    /// connection, and lets the running write finish.
    ///
    /// A connection that waits for bytes holds one chunk, and there are more chunks than connections.
    pub async fn receive_content(
        &self,
        sink: &impl SumSink,
        receiver: &mut ContentReceiver,
        file: &Arc<SumWriter>,
        stall_timeout: Duration,
        cancellation: &CancellationToken,
    ) -> Result<(), ReceiveError> {
        let (missing, mut previous) = (file.get_missing_range(), None);
        for offset in missing.clone().step_by(DISK_CHUNK_BYTES) {
            let length = (missing.end - offset).min(DISK_CHUNK_BYTES as u64) as usize;
            let receive =
                cancellation.run_until_cancelled(self.receive_chunk(sink, receiver, file.key, length, stall_timeout));
            let (written, received) = tokio::join!(write_chunk(sink, file, previous.take()), receive);
            written?;
            let received = received.unwrap_or_else(|| Err(io::ErrorKind::Interrupted.into()));
            previous = Some(received.map_err(ReceiveError::Connection)?);
        }
        write_chunk(sink, file, previous).await
    }

    async fn receive_chunk(
        &self,
        sink: &impl SumSink,
        receiver: &mut ContentReceiver,
        key: SumKey,
        length: usize,
        stall_timeout: Duration,
    ) -> io::Result<Chunk> {
        let permit = self.permits.clone().acquire_owned().await.map_err(io::Error::other)?;
        let (mut buffer, mut filled_count) = (self.pool.take_buffer(length), 0);
        while filled_count < length {
            let read_count = (length - filled_count).min(sink.get_max_read_bytes());
            let unfilled = &mut buffer.get_bytes_mut()[filled_count..][..read_count];
            let byte_count = timeout(stall_timeout, receiver.receive_some(unfilled)).await??;
            self.received_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            sink.record_copy_ingress(key, byte_count).await;
            filled_count += byte_count;
        }
        if is_corruption_injected() {
            buffer.get_bytes_mut()[0] ^= 1;
        }
        Ok(Chunk { buffer, _permit: permit })
    }
}

async fn write_chunk(sink: &impl SumSink, file: &Arc<SumWriter>, chunk: Option<Chunk>) -> Result<(), ReceiveError> {
    let (Some(chunk), file) = (chunk, file.clone()) else { return Ok(()) };
    sink.run_disk_write(move |staging| file.append([chunk.get_bytes()], staging)).await.map_err(ReceiveError::Disk)
}

fn is_corruption_injected() -> bool {
    fail::fail_point!("aggregator-corrupt-copy", |_| true);
    false
}
