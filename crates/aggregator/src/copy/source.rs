//! Sends a sealed sum to the aggregator that has the order to copy it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::data::{CopyRequest, DataRequest};
use shardfold_core::sum_name::SumKey;
use shardfold_transport::{FrameReader, FrameWriter};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::egress::Egress;
use super::window::{ContentSender, STALL_TIMEOUT};
use crate::budget::{Budget, COPY_CHUNK_BYTES};
use crate::buffer::{Buffer, BufferPool, PAGE_BYTES};
use crate::reply::{MAX_MESSAGE_BYTES, build_overload_error, send_reply};
use crate::store::{StoredSum, SumReader};
use crate::sum_source::SumSource;

/// How long a request waits for a permit before the reply `Overloaded` shows that the aggregator is alive.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct CopySource {
    egress: Egress,
    window_bytes: u64,
    chunk_pool: BufferPool,
    permits: Semaphore,
}

impl CopySource {
    pub(super) fn new(budget: &Budget, egress: Egress) -> Self {
        Self {
            egress,
            window_bytes: budget.copy_window_bytes,
            chunk_pool: BufferPool::new(COPY_CHUNK_BYTES, 0),
            permits: Semaphore::new(budget.copy_count),
        }
    }

    /// Answers `DataRequest::Copy`, and each further one on the connection.
    pub async fn serve_copy(
        &self,
        source: &impl SumSource,
        identity: &Identity,
        request: CopyRequest,
        reader: FrameReader,
        writer: FrameWriter,
    ) -> io::Result<()> {
        let mut connection = self.send_sum(source, identity, request, reader, writer).await?;
        while let Some((mut reader, writer)) = connection
            && let DataRequest::Copy(request) = timeout(STALL_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??
        {
            connection = self.send_sum(source, identity, request, reader, writer).await?;
        }
        Ok(())
    }

    async fn send_sum(
        &self,
        source: &impl SumSource,
        identity: &Identity,
        request: CopyRequest,
        reader: FrameReader,
        mut writer: FrameWriter,
    ) -> io::Result<Option<(FrameReader, FrameWriter)>> {
        let CopyRequest { key, offset, window_bytes } = request;
        let (stored, file, _permit) = match self.admit_copy(source, identity, key, offset).await {
            Ok(admitted) => admitted,
            Err(error) => return send_reply(&mut writer, Err(error)).await.map(|()| None),
        };
        let (file, byte_count) = (Arc::new(file), stored.sum.byte_count);
        send_reply(&mut writer, Ok(byte_count - offset)).await?;
        let mut sender = ContentSender::new(reader, writer, window_bytes.min(self.window_bytes));
        let sending = async {
            // Direct I/O has no readahead, so each chunk is read while the previous one is sent.
            let mut reads = (offset..byte_count).step_by(COPY_CHUNK_BYTES);
            let read_chunk = |offset| self.read_chunk(&file, offset, byte_count);
            let mut next = OptionFuture::from(reads.next().map(read_chunk)).await;
            while let Some(read) = next {
                source.check_revocation(identity).map_err(io::Error::other)?;
                if read.is_err() {
                    source.scrub_sum(&stored).await;
                }
                let chunk = read?;
                let sent;
                (next, sent) = tokio::join!(
                    OptionFuture::from(reads.next().map(read_chunk)),
                    self.send_chunk(&mut sender, chunk.get_bytes())
                );
                sent?;
            }
            Ok(())
        };
        // The permit covers the socket's buffer, so it is held until the receiver has read all of it.
        if let Err(error) = sending.await {
            sender.close_connection().await;
            return Err(error);
        }
        Ok(sender.recover_connection().await)
    }

    async fn send_chunk(&self, sender: &mut ContentSender, chunk: &[u8]) -> io::Result<()> {
        for part in self.egress.split_content(chunk) {
            self.egress.acquire_bytes(part.len()).await;
            sender.send_content(part).await?;
        }
        Ok(())
    }

    async fn admit_copy(
        &self,
        source: &impl SumSource,
        identity: &Identity,
        key: SumKey,
        offset: u64,
    ) -> Result<(StoredSum, SumReader, SemaphorePermit<'_>)> {
        if !matches!(identity, Identity::Aggregator(_)) {
            return Err(Error::new(ErrorCode::Unauthorized, format!("{identity} may not copy a sum")));
        }
        let stored = source.wait_for_sum(identity, key).await?;
        if offset > stored.sum.byte_count {
            let message = format!("offset={offset} is beyond the slice's {} bytes", stored.sum.byte_count);
            return Err(Error::new(ErrorCode::InvalidArgument, message));
        }
        let Ok(Ok(permit)) = timeout(QUEUE_TIMEOUT, self.permits.acquire()).await else {
            return Err(build_overload_error("copies"));
        };
        let file = source.open_sum(&stored, offset.is_multiple_of(PAGE_BYTES as u64)).await?;
        Ok((stored, file, permit))
    }

    async fn read_chunk(&self, file: &Arc<SumReader>, offset: u64, byte_count: u64) -> io::Result<Buffer> {
        let length = (byte_count - offset).min(COPY_CHUNK_BYTES as u64) as usize;
        let (file, mut chunk) = (file.clone(), self.chunk_pool.take_buffer(length));
        spawn_blocking(move || file.read_at(&mut chunk, offset).map(|()| chunk)).await?
    }
}
