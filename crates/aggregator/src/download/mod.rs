//! Serves committed results to sites and operators.

mod readers;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shardfold_core::chain::SumKey;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::data::DataRequest;
use shardfold_transport::{FrameReader, FrameWriter, RateLimiter};
use socket2::SockRef;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::readers::{Reader, Readers, set_send_buffer};
use crate::budget::{Budget, READER_CHUNK_BYTES, UNSENT_BYTES};
use crate::buffer::{Buffer, BufferPool};
use crate::server::{MAX_MESSAGE_BYTES, REQUEST_TIMEOUT, WRITE_TIMEOUT, build_overload_error, send_reply};
use crate::store::SumReader;
use crate::sum_source::SumSource;

/// How long a request queues for a stream before the reply `Overloaded` shows that the aggregator is alive.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Downloads {
    readers: Readers,
    chunk_pool: BufferPool,
    egress: RateLimiter,
    send_buffer_bytes: Option<u64>,
    /// Scrubs take turns: they leave the disk to the fold, and many complaints about one copy cost one read.
    scrub_permits: Semaphore,
    sent_bytes: AtomicU64,
}

async fn read_chunk(file: &Arc<SumReader>, mut chunk: Buffer, offset: u64) -> io::Result<Buffer> {
    if file.try_read_cached(&mut chunk, offset) {
        return Ok(chunk);
    }
    let file = file.clone();
    spawn_blocking(move || file.read_at(&mut chunk, offset).map(|()| chunk)).await?
}

impl Downloads {
    pub fn new(budget: &Budget, egress: RateLimiter) -> Self {
        Self {
            readers: Readers::new(budget),
            chunk_pool: BufferPool::new(READER_CHUNK_BYTES, 0),
            egress,
            send_buffer_bytes: budget.send_buffer_bytes,
            scrub_permits: Semaphore::new(1),
            sent_bytes: AtomicU64::new(0),
        }
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Returns the memory of the readers' sockets.
    pub fn get_socket_bytes(&self) -> u64 {
        self.readers.get_send_bytes()
    }

    /// Answers `request` and those that follow it on the connection.
    pub async fn serve_reader(
        &self,
        source: &impl SumSource,
        identity: &Identity,
        mut request: DataRequest,
        mut frames: FrameReader,
        mut writer: FrameWriter,
    ) -> io::Result<()> {
        let Some(mut reader) = self.readers.add_reader() else {
            return send_reply(&mut writer, Err(build_overload_error("reader connections"))).await;
        };
        SockRef::from(writer.get_socket()).set_tcp_notsent_lowat(UNSENT_BYTES as u32)?;
        if let Some(byte_count) = self.send_buffer_bytes {
            set_send_buffer(writer.get_socket(), byte_count)?;
        }
        loop {
            if let Err(error) = source.check_revocation(identity) {
                return send_reply(&mut writer, Err(error)).await;
            }
            match request {
                DataRequest::Read { key, offset } => {
                    self.serve_read(source, identity, key, offset, &mut reader, &mut writer).await?
                }
                DataRequest::Scrub { key } => {
                    let _permit = self.scrub_permits.acquire().await;
                    let stored = source.get_sum(identity, key);
                    if let Ok(stored) = &stored {
                        source.scrub_sum(stored).await;
                    }
                    send_reply(&mut writer, stored.map(|_| 0)).await?;
                }
                DataRequest::Probe => send_reply(&mut writer, Ok(0)).await?,
                request => {
                    let message = format!("{request:?} must be a connection's first request");
                    return send_reply(&mut writer, Err(Error::new(ErrorCode::InvalidArgument, message))).await;
                }
            }
            request = timeout(REQUEST_TIMEOUT, frames.read_message(MAX_MESSAGE_BYTES)).await??;
        }
    }

    async fn serve_read(
        &self,
        source: &impl SumSource,
        identity: &Identity,
        key: SumKey,
        offset: u64,
        reader: &mut Reader<'_>,
        writer: &mut FrameWriter,
    ) -> io::Result<()> {
        let opening = async {
            let stored = source.wait_for_sum(identity, key).await?;
            if offset > stored.sum.byte_count {
                let message = format!("offset={offset} is beyond the slice's {} bytes", stored.sum.byte_count);
                return Err(Error::new(ErrorCode::InvalidArgument, message));
            }
            if !reader.wait_for_admission(QUEUE_TIMEOUT).await {
                return Err(build_overload_error("downloads"));
            }
            // Every site downloads the same bytes, which the page cache then serves.
            Ok((Arc::new(source.open_sum(&stored, false).await?), stored))
        };
        let (file, stored) = match opening.await {
            Ok(opened) => opened,
            Err(error) => return send_reply(writer, Err(error)).await,
        };
        let byte_count = stored.sum.byte_count;
        send_reply(writer, Ok(byte_count - offset)).await?;
        for offset in (offset..byte_count).step_by(READER_CHUNK_BYTES) {
            source.check_revocation(identity).map_err(io::Error::other)?;
            let length = (byte_count - offset).min(READER_CHUNK_BYTES as u64);
            self.egress.acquire(length).await;
            let read = read_chunk(&file, self.chunk_pool.take_buffer(length as usize), offset).await;
            if read.is_err() {
                source.scrub_sum(&stored).await;
            }
            reader.resize_send_buffer(writer.get_socket())?;
            timeout(WRITE_TIMEOUT, writer.write_payload(read?.get_bytes())).await??;
            self.sent_bytes.fetch_add(length, Ordering::Relaxed);
        }
        Ok(())
    }
}
