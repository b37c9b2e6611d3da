//! Shares the download memory among the readers' connections.
//!
//! A few readers get large send buffers, which long round trips need. Many get small ones, so that slow readers do not
//! keep others waiting. Those that still do not fit wait in order, and keep their connections meanwhile.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::budget::{AUTOTUNED_SEND_BYTES, Budget, MIN_SEND_BYTES, READER_USER_BYTES};

/// One permit stands for this much memory.
const PERMIT_BYTES: u64 = 16 << 10;
const USER_PERMIT_COUNT: usize = READER_USER_BYTES.div_ceil(PERMIT_BYTES) as usize;
const MIN_PERMIT_COUNT: usize = USER_PERMIT_COUNT + (MIN_SEND_BYTES / PERMIT_BYTES) as usize;

pub struct Readers {
    connection_permits: Arc<Semaphore>,
    connection_limit: usize,
    memory_permits: Arc<Semaphore>,
    total_permit_count: usize,
    max_permit_count: usize,
    /// The sum of the admitted readers' send buffers.
    send_bytes: AtomicU64,
}

/// One connection's position in the queue, and then its memory until it closes.
pub struct Reader<'a> {
    readers: &'a Readers,
    _connection_permit: OwnedSemaphorePermit,
    admission: BoxFuture<'static, Result<OwnedSemaphorePermit, AcquireError>>,
    memory: Option<OwnedSemaphorePermit>,
    /// The part of `memory` that the current send buffer needs.
    used_permit_count: usize,
}

fn get_send_bytes(permit_count: usize) -> u64 {
    permit_count.saturating_sub(USER_PERMIT_COUNT) as u64 * PERMIT_BYTES
}

/// `byte_count` includes the kernel's overhead, for which it doubles the requested size.
pub fn set_send_buffer(socket: &TcpStream, byte_count: u64) -> io::Result<()> {
    SockRef::from(socket).set_send_buffer_size(byte_count as usize / 2)
}

impl Readers {
    pub fn new(budget: &Budget) -> Self {
        let total_permit_count = (budget.download_bytes / PERMIT_BYTES) as usize;
        Self {
            connection_permits: Arc::new(Semaphore::new(budget.reader_connection_count)),
            connection_limit: budget.reader_connection_count,
            memory_permits: Arc::new(Semaphore::new(total_permit_count)),
            total_permit_count,
            max_permit_count: USER_PERMIT_COUNT
                + budget.send_buffer_bytes.unwrap_or(AUTOTUNED_SEND_BYTES).div_ceil(PERMIT_BYTES) as usize,
            send_bytes: AtomicU64::new(0),
        }
    }

    /// Returns `None` at the limit of reader connections.
    pub fn add_reader(&self) -> Option<Reader<'_>> {
        Some(Reader {
            readers: self,
            _connection_permit: self.connection_permits.clone().try_acquire_owned().ok()?,
            admission: self.memory_permits.clone().acquire_many_owned(MIN_PERMIT_COUNT as u32).boxed(),
            memory: None,
            used_permit_count: 0,
        })
    }

    pub fn get_send_bytes(&self) -> u64 {
        self.send_bytes.load(Ordering::Relaxed)
    }

    fn compute_fair_permit_count(&self) -> usize {
        let connection_count = self.connection_limit - self.connection_permits.available_permits();
        (self.total_permit_count / connection_count).clamp(MIN_PERMIT_COUNT, self.max_permit_count)
    }
}

impl Reader<'_> {
    /// Returns whether the reader may send. One that may not keeps its position for the next call.
    pub async fn wait_for_admission(&mut self, max_wait: Duration) -> bool {
        if self.memory.is_none() {
            self.memory = timeout(max_wait, &mut self.admission).await.ok().and_then(Result::ok);
        }
        self.memory.is_some()
    }

    /// Moves the send buffer toward a fair share. An admitted reader calls this before it writes each chunk.
    pub fn resize_send_buffer(&mut self, socket: &TcpStream) -> io::Result<()> {
        let (readers, memory) = (self.readers, self.memory.as_mut().expect("the reader is admitted"));
        if self.used_permit_count > 0 {
            // The last write has completed, so the socket's queue fits a buffer that shrank before it.
            drop(memory.split(memory.num_permits() - self.used_permit_count));
        }
        let fair_count = readers.compute_fair_permit_count();
        let added_count =
            fair_count.saturating_sub(memory.num_permits()).min(readers.memory_permits.available_permits());
        if let Ok(added) = readers.memory_permits.clone().try_acquire_many_owned(added_count as u32) {
            memory.merge(added);
        }
        let permit_count = fair_count.min(memory.num_permits());
        let previous_count = std::mem::replace(&mut self.used_permit_count, permit_count);
        if permit_count == previous_count {
            return Ok(());
        }
        readers.send_bytes.fetch_add(get_send_bytes(permit_count), Ordering::Relaxed);
        readers.send_bytes.fetch_sub(get_send_bytes(previous_count), Ordering::Relaxed);
        // A new socket has the largest buffer, and setting a size would end the kernel's tuning for good.
        if previous_count == 0 && permit_count == readers.max_permit_count {
            return Ok(());
        }
        set_send_buffer(socket, get_send_bytes(permit_count))
    }
}

impl Drop for Reader<'_> {
    fn drop(&mut self) {
        self.readers.send_bytes.fetch_sub(get_send_bytes(self.used_permit_count), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn create_fixture() -> (Budget, Readers, TcpStream) {
        let budget = Budget::new(256_000_000, 4, 64 << 10).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (readers, socket) = (Readers::new(&budget), TcpStream::connect(listener.local_addr().unwrap()).await);
        (budget, readers, socket.unwrap())
    }

    #[tokio::test]
    async fn shrink_send_buffers_to_admit_more_readers() {
        let (budget, readers, socket) = create_fixture().await;
        let mut admitted = Vec::new();
        for count in 1..=160 {
            let mut reader = readers.add_reader().unwrap();
            for _ in 0..2 {
                admitted.iter_mut().for_each(|reader: &mut Reader| reader.resize_send_buffer(&socket).unwrap());
            }
            assert!(reader.wait_for_admission(Duration::ZERO).await, "count={count}");
            reader.resize_send_buffer(&socket).unwrap();
            admitted.push(reader);
            assert!(readers.get_send_bytes() + count * READER_USER_BYTES <= budget.download_bytes);
            tokio::task::yield_now().await;
        }
        admitted.truncate(1);
        admitted[0].resize_send_buffer(&socket).unwrap();
        assert!(readers.get_send_bytes() >= budget.send_buffer_bytes.unwrap());
    }

    #[tokio::test]
    async fn keep_the_queue_position_after_a_timeout() {
        let (budget, readers, _socket) = create_fixture().await;
        let (mut admitted, mut queued) = (Vec::new(), Vec::new());
        while let Some(mut reader) = readers.add_reader() {
            tokio::task::yield_now().await;
            if reader.wait_for_admission(Duration::ZERO).await { admitted.push(reader) } else { queued.push(reader) }
        }
        assert_eq!(admitted.len() + queued.len(), budget.reader_connection_count);
        admitted.pop();
        assert!(!queued[1].wait_for_admission(Duration::ZERO).await);
        assert!(queued[0].wait_for_admission(Duration::ZERO).await);
    }
}
