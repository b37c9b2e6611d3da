//! Serves sums to readers and to other aggregators.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardfold_core::chain::SumKey;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_transport::FrameWriter;
use tokio::sync::SemaphorePermit;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::budget::STREAM_CHUNK_BYTES;
use crate::buffer::PAGE_BYTES;
use crate::node::Node;
use crate::scrub::scrub_sum;
use crate::server::{WRITE_TIMEOUT, build_overload_error, check_revocation, send_reply};
use crate::store::{StoredSum, SumReader};

/// How long a request queues for a stream before it is refused as overloaded.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

/// Only aggregators may read a sum that is not a committed result: a partial sum can reveal a site's update.
pub fn find_readable_sum(node: &Node, identity: &Identity, key: SumKey) -> Result<StoredSum> {
    let state = node.state.lock();
    let is_allowed = matches!(identity, Identity::Aggregator(_)) || state.retention.is_kept_result(&key.name);
    state.index.get_sum(&key).filter(|stored| is_allowed && stored.is_durable()).cloned().ok_or_else(|| {
        let message = format!("{} has no committed slice {} of round {}", node.config.name, key.slice, key.name.round);
        Error::new(ErrorCode::NotFound, message)
    })
}

async fn open_stream<'a>(
    node: &'a Arc<Node>,
    identity: &Identity,
    key: SumKey,
    offset: u64,
) -> Result<(StoredSum, SumReader, SemaphorePermit<'a>)> {
    let stored = node.retry_on_assignment(|| find_readable_sum(node, identity, key)).await?;
    if offset > stored.sum.byte_count {
        let message = format!("offset={offset} is beyond the slice's {} bytes", stored.sum.byte_count);
        return Err(Error::new(ErrorCode::InvalidArgument, message));
    }
    let is_copy = matches!(identity, Identity::Aggregator(_));
    let permits = if is_copy { &node.copy_source_permits } else { &node.download_permits };
    let Ok(Ok(permit)) = timeout(QUEUE_TIMEOUT, permits.acquire()).await else {
        return Err(build_overload_error("downloads"));
    };
    // Every site downloads the same bytes, which the page cache then serves. A copy reads them once.
    match SumReader::open(stored.get_path(), is_copy && offset.is_multiple_of(PAGE_BYTES as u64)) {
        Ok(reader) => Ok((stored, reader, permit)),
        Err(error) => {
            scrub_sum(node, &stored).await;
            Err(Error::new(
                ErrorCode::NotFound,
                format!("{} cannot open slice {}: {error}", node.config.name, key.slice),
            ))
        }
    }
}

pub async fn serve_read(
    node: &Arc<Node>,
    identity: &Identity,
    key: SumKey,
    offset: u64,
    writer: &mut FrameWriter,
) -> io::Result<()> {
    let (stored, reader, _permit) = match open_stream(node, identity, key, offset).await {
        Ok(stream) => stream,
        Err(error) => return send_reply(writer, Err(error)).await,
    };
    let (reader, byte_count) = (Arc::new(reader), stored.sum.byte_count);
    send_reply(writer, Ok(byte_count - offset)).await?;
    for offset in (offset..byte_count).step_by(STREAM_CHUNK_BYTES) {
        check_revocation(node, identity).map_err(io::Error::other)?;
        let length = (byte_count - offset).min(STREAM_CHUNK_BYTES as u64);
        node.egress.acquire(length).await;
        let (reader, mut chunk) = (reader.clone(), node.stream_chunk_pool.take_buffer(length as usize));
        let chunk = match spawn_blocking(move || reader.read_at(&mut chunk, offset).map(|()| chunk)).await? {
            Ok(chunk) => chunk,
            Err(error) => {
                scrub_sum(node, &stored).await;
                return Err(error);
            }
        };
        timeout(WRITE_TIMEOUT, writer.write_payload(chunk.get_bytes())).await??;
        node.sent_bytes.fetch_add(length, Ordering::Relaxed);
    }
    Ok(())
}
