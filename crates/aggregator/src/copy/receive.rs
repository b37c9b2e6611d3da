//! Writes the content of a sum from another aggregator's connection to a file.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::window::ContentReceiver;
use crate::budget::DISK_CHUNK_BYTES;
use crate::buffer::Buffer;
use crate::node::Node;
use crate::store::SumWriter;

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

/// Appends what `file` lacks. Each chunk is written while the next one arrives. `cancellation` ends the
/// connection, and lets the running write finish.
///
/// A connection that waits for bytes holds one chunk, and there are more chunks than connections.
pub(super) async fn receive_content(
    node: &Node,
    receiver: &mut ContentReceiver,
    file: &Arc<SumWriter>,
    stall_timeout: Duration,
    cancellation: &CancellationToken,
) -> Result<(), ReceiveError> {
    let (missing, mut previous) = (file.get_missing_range(), None);
    for offset in missing.clone().step_by(DISK_CHUNK_BYTES) {
        let length = (missing.end - offset).min(DISK_CHUNK_BYTES as u64) as usize;
        let receive = cancellation.run_until_cancelled(receive_chunk(node, receiver, length, stall_timeout));
        let (written, received) = tokio::join!(write_chunk(node, file, previous.take()), receive);
        written?;
        let received = received.unwrap_or_else(|| Err(io::ErrorKind::Interrupted.into()));
        previous = Some(received.map_err(ReceiveError::Connection)?);
    }
    write_chunk(node, file, previous).await
}

async fn write_chunk(node: &Node, file: &Arc<SumWriter>, chunk: Option<Chunk>) -> Result<(), ReceiveError> {
    let (Some(chunk), file) = (chunk, file.clone()) else { return Ok(()) };
    let write = node.run_disk_operation(move |staging| file.append([chunk.get_bytes()], staging));
    write.await.inspect_err(|error| node.record_disk_failure(error)).map_err(ReceiveError::Disk)
}

async fn receive_chunk(
    node: &Node,
    receiver: &mut ContentReceiver,
    length: usize,
    stall_timeout: Duration,
) -> io::Result<Chunk> {
    let permit = node.copies.chunk_permits.clone().acquire_owned().await.map_err(io::Error::other)?;
    let (mut buffer, mut filled_count) = (node.disk_chunk_pool.take_buffer(length), 0);
    while filled_count < length {
        let unfilled = &mut buffer.get_bytes_mut()[filled_count..];
        let byte_count = timeout(stall_timeout, receiver.receive_some(unfilled)).await??;
        node.uploads.record_ingress(byte_count).await;
        filled_count += byte_count;
    }
    if is_corruption_injected() {
        buffer.get_bytes_mut()[0] ^= 1;
    }
    Ok(Chunk { buffer, _permit: permit })
}

fn is_corruption_injected() -> bool {
    fail::fail_point!("aggregator-corrupt-copy", |_| true);
    false
}
