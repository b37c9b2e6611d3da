//! Serves sums to readers and to other aggregators.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use shardfold_core::chain::SumKey;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_transport::FrameWriter;
use tokio::sync::SemaphorePermit;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::budget::{COPY_CHUNK_BYTES, READER_CHUNK_BYTES};
use crate::buffer::{Buffer, PAGE_BYTES};
use crate::node::Node;
use crate::readers::Reader;
use crate::scrub::scrub_sum;
use crate::server::{WRITE_TIMEOUT, build_overload_error, check_revocation, send_reply};
use crate::store::{StoredSum, SumReader};

/// How long a request queues for a stream before the reply `Overloaded` shows that the aggregator is alive.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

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
    reader: Option<&mut Reader<'_>>,
) -> Result<(StoredSum, SumReader, Option<SemaphorePermit<'a>>)> {
    let stored = node.retry_on_assignment(|| find_readable_sum(node, identity, key)).await?;
    if offset > stored.sum.byte_count {
        let message = format!("offset={offset} is beyond the slice's {} bytes", stored.sum.byte_count);
        return Err(Error::new(ErrorCode::InvalidArgument, message));
    }
    let is_copy = reader.is_none();
    let admission = match reader {
        Some(reader) => reader.wait_for_admission(QUEUE_TIMEOUT).await.then_some(None),
        None => timeout(2 * QUEUE_TIMEOUT, node.copy_source_permits.acquire()).await.ok().map(|permit| permit.ok()),
    };
    let permit = admission.ok_or_else(|| build_overload_error("downloads"))?;
    // Every site downloads the same bytes, which the page cache then serves. A copy reads them once.
    match SumReader::open(stored.get_path(), is_copy && offset.is_multiple_of(PAGE_BYTES as u64)) {
        Ok(reader) => Ok((stored, reader, permit)),
        Err(error) => {
            Box::pin(scrub_sum(node, &stored)).await;
            Err(Error::new(
                ErrorCode::NotFound,
                format!("{} cannot open slice {}: {error}", node.config.name, key.slice),
            ))
        }
    }
}

async fn read_chunk(file: &Arc<SumReader>, mut chunk: Buffer, offset: u64) -> io::Result<Buffer> {
    if file.try_read_cached(&mut chunk, offset) {
        return Ok(chunk);
    }
    let file = file.clone();
    spawn_blocking(move || file.read_at(&mut chunk, offset).map(|()| chunk)).await?
}

/// `reader` is `None` for another aggregator.
pub async fn serve_read(
    node: &Arc<Node>,
    identity: &Identity,
    key: SumKey,
    offset: u64,
    mut reader: Option<&mut Reader<'_>>,
    writer: &mut FrameWriter,
) -> io::Result<()> {
    let (stored, file, _permit) = match open_stream(node, identity, key, offset, reader.as_deref_mut()).await {
        Ok(stream) => stream,
        Err(error) => return send_reply(writer, Err(error)).await,
    };
    let (file, byte_count) = (Arc::new(file), stored.sum.byte_count);
    let (pool, chunk_bytes) = match reader {
        Some(_) => (&node.reader_chunk_pool, READER_CHUNK_BYTES),
        None => (&node.copy_chunk_pool, COPY_CHUNK_BYTES),
    };
    send_reply(writer, Ok(byte_count - offset)).await?;
    let read_from = |offset: u64| {
        read_chunk(&file, pool.take_buffer((byte_count - offset).min(chunk_bytes as u64) as usize), offset)
    };
    let mut read_ahead = None;
    for offset in (offset..byte_count).step_by(chunk_bytes) {
        check_revocation(node, identity).map_err(io::Error::other)?;
        let length = (byte_count - offset).min(chunk_bytes as u64);
        node.egress.acquire(length).await;
        let read = match read_ahead.take() {
            Some(read) => read,
            None => read_from(offset).await,
        };
        let chunk = match read {
            Ok(chunk) => chunk,
            Err(error) => {
                Box::pin(scrub_sum(node, &stored)).await;
                return Err(error);
            }
        };
        if let Some(reader) = &mut reader {
            reader.resize_send_buffer(writer.get_socket())?;
        }
        // A copy bypasses the page cache, and so the kernel's readahead.
        let next_read = (reader.is_none() && offset + length < byte_count).then(|| read_from(offset + length));
        let written;
        (read_ahead, written) = tokio::join!(
            OptionFuture::from(next_read),
            timeout(WRITE_TIMEOUT, writer.write_payload(chunk.get_bytes()))
        );
        written??;
        node.sent_bytes.fetch_add(length, Ordering::Relaxed);
    }
    Ok(())
}
