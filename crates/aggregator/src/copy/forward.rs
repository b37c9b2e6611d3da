//! Forwards a checkpoint's blocks to its replica while the fold writes them, which saves reading them back.
//!
//! Forwarding is optional. If the replica refuses, fails or falls behind, the stream ends and the leader's copy order
//! transfers the rest after the seal. See journal/copies.md.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use shardfold_core::error::Result;
use shardfold_core::fold::BlockBuffer;
use shardfold_core::protocol::assignment::Replica;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::sum_name::SumKey;
use shardfold_transport::{ExpectedPeer, TlsContext};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use super::egress::Egress;
use super::window::{ContentSender, PERMIT_TIMEOUT};
use crate::budget::Budget;
use crate::buffer::Block;
use crate::reply::MAX_MESSAGE_BYTES;
use crate::store::SumWriter;
use crate::sum_sink::SumSink;

/// A smaller sum is copied within milliseconds of its seal.
const MIN_FORWARDED_BYTES: u64 = 4 << 20;
/// How long the first write may wait for the replica, which covers the handshake.
const INITIAL_WAIT_BUDGET: Duration = Duration::from_millis(250);
/// The longest wait of one write, and so the cost of a replica that hangs.
const MAX_WAIT_BUDGET: Duration = Duration::from_secs(1);
/// A replica may take this many times as long as the local disk, since its disk also serves its own fold.
const DISK_TIME_FACTOR: u32 = 8;

pub struct Forwarding {
    tls: TlsContext,
    egress: Egress,
    window_bytes: u64,
    is_enabled: bool,
    permits: Arc<Semaphore>,
    replicas: parking_lot::Mutex<Vec<Replica>>,
}

/// The output of one task: its file, and the stream to its replica.
pub struct TaskWriter {
    pub file: Arc<SumWriter>,
    /// `None` once the stream has ended.
    forwarder: Mutex<Option<Forwarder>>,
}

struct Forwarder {
    stream: ReplicaStream,
    wait_budget: WaitBudget,
}

struct ReplicaStream {
    forwarding: Arc<Forwarding>,
    replica: Replica,
    key: SumKey,
    byte_count: u64,
    sent_bytes: u64,
    /// `None` until the first write.
    connection: Option<ReplicaConnection>,
}

struct ReplicaConnection {
    sender: ContentSender,
    _permit: OwnedSemaphorePermit,
}

/// How long a write that is on the local disk may still wait for the replica. Waiting spends it, and time between
/// writes or on the local disk restores it, so a replica that limits the fold's rate exhausts it.
struct WaitBudget {
    remaining: Duration,
    idle_since: Instant,
}

impl WaitBudget {
    fn new(now: Instant) -> Self {
        Self { remaining: INITIAL_WAIT_BUDGET, idle_since: now }
    }

    /// Returns the deadline for forwarding the blocks of a local write.
    fn compute_deadline(&self, started_at: Instant, written_at: Instant) -> Instant {
        let restored = (started_at - self.idle_since) + (written_at - started_at) * DISK_TIME_FACTOR;
        written_at + (self.remaining + restored).min(MAX_WAIT_BUDGET)
    }

    fn record_completion(&mut self, deadline: Instant, now: Instant) {
        *self = Self { remaining: deadline - now, idle_since: now };
    }
}

impl Forwarding {
    pub(super) fn new(budget: &Budget, tls: TlsContext, egress: Egress) -> Self {
        Self {
            tls,
            egress,
            window_bytes: budget.copy_window_bytes,
            is_enabled: budget.forward_count > 0,
            permits: Arc::new(Semaphore::new(budget.forward_count)),
            replicas: parking_lot::Mutex::default(),
        }
    }

    pub(super) fn set_replicas(&self, replicas: Vec<Replica>) {
        *self.replicas.lock() = replicas;
    }

    pub fn create_task_writer(
        self: &Arc<Self>,
        sink: &impl SumSink,
        key: SumKey,
        byte_count: u64,
        is_checkpoint: bool,
    ) -> TaskWriter {
        let is_forwarded = is_checkpoint && byte_count >= MIN_FORWARDED_BYTES && self.is_enabled;
        let create_forwarder = || {
            let replica = self.replicas.lock().iter().find(|replica| replica.slice == key.slice)?.clone();
            let stream =
                ReplicaStream { forwarding: self.clone(), replica, key, byte_count, sent_bytes: 0, connection: None };
            Some(Forwarder { stream, wait_budget: WaitBudget::new(Instant::now()) })
        };
        let forwarder = Mutex::new(is_forwarded.then(create_forwarder).flatten());
        TaskWriter { file: sink.create_sum_writer(key, byte_count), forwarder }
    }

    async fn connect_to_replica(&self, replica: &Replica, key: SumKey) -> io::Result<ReplicaConnection> {
        let permit = timeout(PERMIT_TIMEOUT, self.permits.clone().acquire_owned()).await?;
        let connection = self.tls.connect(&replica.address, ExpectedPeer::Aggregator(replica.node.clone())).await?;
        let (mut reader, mut writer) = connection.split();
        writer.send_message(&DataRequest::Stage { key }).await?;
        let window_bytes = reader.read_message::<Result<u64>>(MAX_MESSAGE_BYTES).await?.map_err(io::Error::other)?;
        let sender = ContentSender::new(reader, writer, window_bytes.min(self.window_bytes));
        Ok(ReplicaConnection { sender, _permit: permit.map_err(io::Error::other)? })
    }
}

impl TaskWriter {
    /// Fails only if the local write does. Calls must not overlap.
    pub async fn append_blocks(&self, sink: &impl SumSink, blocks: Vec<Block>) -> io::Result<()> {
        let (file, written_blocks) = (self.file.clone(), blocks.clone());
        let write =
            sink.run_disk_write(move |staging| file.append(written_blocks.iter().map(Block::get_bytes), staging));
        let mut slot = self.forwarder.lock().await;
        let Some(mut forwarder) = slot.take() else {
            drop(blocks);
            return write.await;
        };
        let started_at = Instant::now();
        let (written, forwarded, deadline) = {
            let Forwarder { stream, wait_budget } = &mut forwarder;
            let mut write = pin!(write);
            // Boxed, because the handshake's state is large.
            let mut forward = Box::pin(stream.send_blocks(blocks));
            let compute_deadline = || wait_budget.compute_deadline(started_at, Instant::now());
            tokio::select! {
                biased;
                written = &mut write => {
                    let deadline = compute_deadline();
                    let forwarded = tokio::time::timeout_at(deadline, forward).await;
                    (written, forwarded.unwrap_or_else(|elapsed| Err(elapsed.into())), deadline)
                }
                forwarded = &mut forward => (write.await, forwarded, compute_deadline()),
            }
        };
        forwarder.wait_budget.record_completion(deadline, Instant::now());
        let ReplicaStream { key, byte_count, sent_bytes, .. } = forwarder.stream;
        let unsent_bytes = byte_count - sent_bytes;
        if let Err(error) = &forwarded {
            tracing::debug!(?key, unsent_bytes, %error, "cannot forward a sum");
        }
        if forwarded.is_ok() && unsent_bytes > 0 {
            *slot = Some(forwarder);
        } else if let Some(connection) = forwarder.stream.connection {
            tokio::spawn(connection.wait_for_close());
        }
        written
    }
}

impl ReplicaStream {
    async fn send_blocks(&mut self, blocks: Vec<Block>) -> io::Result<()> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            slot => slot.insert(self.forwarding.connect_to_replica(&self.replica, self.key).await?),
        };
        for block in blocks {
            if self.sent_bytes >= get_injected_stream_limit() {
                return Err(io::Error::other("failpoint aggregator-forward"));
            }
            let length = block.get_bytes().len();
            self.forwarding.egress.acquire_bytes(length).await;
            connection.sender.send_content(block.get_bytes()).await?;
            self.sent_bytes += length as u64;
        }
        Ok(())
    }
}

/// With the failpoint's `return(BYTES)`, each stream ends after that many bytes.
fn get_injected_stream_limit() -> u64 {
    fail::fail_point!("aggregator-forward", |limit: Option<String>| limit
        .and_then(|text| text.parse().ok())
        .unwrap_or(0));
    u64::MAX
}

impl ReplicaConnection {
    /// Keeps the permit for the send buffer until the replica has read all bytes.
    async fn wait_for_close(self) {
        self.sender.close_connection().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 10,000 equal writes are forwarded before one misses its deadline.
    fn count_forwarded_writes(idle_ms: u64, disk_ms: u64, wait_ms: u64) -> usize {
        let mut now = Instant::now();
        let mut budget = WaitBudget::new(now);
        let is_forwarded = |_: &usize| {
            let started_at = now + Duration::from_millis(idle_ms);
            let written_at = started_at + Duration::from_millis(disk_ms);
            let deadline = budget.compute_deadline(started_at, written_at);
            now = written_at + Duration::from_millis(wait_ms);
            budget.record_completion(deadline, now);
            now <= deadline
        };
        (0..10_000).take_while(is_forwarded).count()
    }

    #[test]
    fn wait_for_a_replica_that_does_not_limit_the_fold() {
        assert_eq!(count_forwarded_writes(0, 10, 40), 10_000);
        assert_eq!(count_forwarded_writes(100, 1, 90), 10_000);
    }

    #[test]
    fn stop_waiting_for_a_slow_or_hung_replica() {
        assert_eq!(count_forwarded_writes(0, 1, 58), 5);
        assert_eq!(count_forwarded_writes(60_000, 1, 1001), 0);
    }
}
