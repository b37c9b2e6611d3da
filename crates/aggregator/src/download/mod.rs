//! Serves committed results to sites, operators and HTTP caches.

mod connection;
mod object;
mod object_index;
pub mod origin;
mod queue;
mod sender;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use shardfold_core::download::object::Secret;
use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::error::Result;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::download::DownloadRequest;
use shardfold_core::sum_name::SumKey;
use shardfold_transport::{FrameReader, FrameWriter, RateLimiter, read_round_trip};
use tokio::sync::Semaphore;

use self::connection::ReaderConnection;
use self::object::{JOB_BYTES, ObjectBuilder};
use self::object_index::ObjectIndex;
use self::queue::SendQueue;
use crate::budget::Budget;
use crate::buffer::BufferPool;
use crate::reply::{build_overload_error, send_reply};
use crate::store::DataDirectory;
use crate::sum_source::SumSource;

/// Concurrent reads of blocks that are not in the page cache.
const DISK_READ_COUNT: usize = 16;
/// One encoding job runs for each this much download memory, up to `MAX_JOB_COUNT`.
const MEMORY_PER_JOB: u64 = 16 << 20;
const MAX_JOB_COUNT: u64 = 8;

pub struct Downloads {
    queue: Arc<SendQueue>,
    objects: ObjectIndex,
    block_pool: BufferPool,
    read_permits: Arc<Semaphore>,
    /// Scrubs run serially: they leave the disk to the fold, and many requests for one copy cost one read.
    scrub_permits: Semaphore,
    /// Caches precede all other readers, and may have half of the connections.
    cache_permits: Semaphore,
    /// The wire bytes sent to caches, and to sites and operators.
    pub cache_bytes: AtomicU64,
    pub reader_bytes: AtomicU64,
}

impl Downloads {
    pub fn start(budget: &Budget, egress: RateLimiter, directory: Arc<DataDirectory>) -> Self {
        let job_count = (budget.download_bytes / MEMORY_PER_JOB).clamp(1, MAX_JOB_COUNT) as usize;
        let index_bytes = budget.download_bytes / 32;
        let buffer_bytes = (job_count * JOB_BYTES + DISK_READ_COUNT * BLOCK_BYTES) as u64;
        let socket_bytes = budget.download_bytes - index_bytes - buffer_bytes;
        let queue = SendQueue::start(socket_bytes, egress);
        Self {
            cache_permits: Semaphore::new(queue.get_connection_limit() / 2),
            cache_bytes: AtomicU64::new(0),
            reader_bytes: AtomicU64::new(0),
            queue,
            objects: ObjectIndex::new(ObjectBuilder::new(directory, job_count), index_bytes),
            block_pool: BufferPool::new(BLOCK_BYTES, 0),
            read_permits: Arc::new(Semaphore::new(DISK_READ_COUNT)),
            scrub_permits: Semaphore::new(1),
        }
    }

    /// Returns whether the readers are at their connection limit.
    pub fn is_full(&self) -> bool {
        self.queue.is_full()
    }

    /// Limits the readers' sockets and further connections to `unused_bytes`. Returns whether that is below their budget.
    pub fn limit_memory(&self, unused_bytes: i64) -> bool {
        self.queue.resize_pool(unused_bytes)
    }

    /// Returns the memory of the readers' sockets.
    pub fn get_socket_bytes(&self) -> u64 {
        self.queue.get_used_bytes()
    }

    /// Returns the bytes per second that this aggregator can send, or 0 before it has served readers.
    pub fn estimate_capacity(&self) -> f64 {
        self.queue.estimate_capacity()
    }

    /// A live round's uploads need part of the link for their credit.
    pub fn set_round_live(&self, is_round_live: bool) {
        self.queue.set_round_live(is_round_live);
    }

    pub fn get_root_secret(&self) -> Secret {
        self.objects.get_root_secret()
    }

    /// Invalidates every key and path that a reader has.
    pub fn replace_root_secret(&self) {
        self.objects.replace_root_secret();
    }

    /// Must be called regularly. `is_stored` says whether a sum still exists.
    pub fn evict_encodings(&self, free_disk_bytes: u64, is_stored: impl Fn(&SumKey) -> bool) {
        self.objects.evict_entries(free_disk_bytes, is_stored);
    }

    /// Answers `DataRequest::Download`.
    pub async fn serve_reader(
        &self,
        source: &impl SumSource,
        identity: &Identity,
        request: DownloadRequest,
        mut reader: FrameReader,
        mut writer: FrameWriter,
    ) -> io::Result<()> {
        let Some(slot) = self.queue.add_connection(request.priority, read_round_trip(writer.get_socket())?) else {
            return send_reply(&mut writer, Err(build_overload_error("reader connections"))).await;
        };
        send_reply(&mut writer, Ok(0)).await?;
        ReaderConnection::new(self, source, identity, slot).serve_requests(&mut reader, &mut writer).await
    }

    /// Answers `DataRequest::Scrub`.
    pub async fn scrub_sum(&self, source: &impl SumSource, identity: &Identity, key: SumKey) -> Result<u64> {
        let _permit = self.scrub_permits.acquire().await;
        source.scrub_sum(&source.get_sum(identity, key)?).await;
        self.objects.remove_sum(key);
        Ok(0)
    }
}
