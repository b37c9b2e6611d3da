//! Forwards a checkpoint's blocks to its replica while the fold writes them, which saves reading them back.
//!
//! Forwarding is optional. If the replica refuses, fails or falls behind, the stream ends and the leader's copy order
//! transfers the rest after the seal. See journal/copies.md.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use shardfold_core::chain::SumKey;
use shardfold_core::error::Result;
use shardfold_core::fold::BlockBuffer;
use shardfold_core::protocol::data::DataRequest;
use shardfold_transport::ExpectedPeer;
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use tokio::time::{Instant, timeout};

use super::PERMIT_TIMEOUT;
use super::window::ContentSender;
use crate::buffer::Block;
use crate::node::Node;
use crate::server::MAX_MESSAGE_BYTES;
use crate::store::SumWriter;

/// A smaller sum is copied within milliseconds of its seal.
const MIN_FORWARDED_BYTES: u64 = 4 << 20;
/// How long the first write may wait for the replica, which covers the handshake.
const INITIAL_WAIT_BUDGET: Duration = Duration::from_millis(250);
/// The longest wait of one write, and so the cost of a replica that hangs.
const MAX_WAIT_BUDGET: Duration = Duration::from_secs(1);
/// A replica may take this many times as long as the local disk, since its disk also serves its own fold.
const DISK_TIME_FACTOR: u32 = 8;

/// The output of one task: its file, and the stream to its replica.
pub struct TaskWriter {
    pub file: Arc<SumWriter>,
    /// `None` once the stream has ended.
    forwarder: Mutex<Option<Forwarder>>,
}

struct Forwarder {
    key: SumKey,
    unsent_bytes: u64,
    /// `None` until the first write.
    connection: Option<ReplicaConnection>,
    wait_budget: WaitBudget,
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

impl TaskWriter {
    pub fn new(node: &Node, key: SumKey, byte_count: u64) -> Self {
        let is_forwarded = byte_count >= MIN_FORWARDED_BYTES && node.budget.forward_count > 0;
        let wait_budget = WaitBudget::new(Instant::now());
        let forwarder = Forwarder { key, unsent_bytes: byte_count, connection: None, wait_budget };
        Self {
            file: Arc::new(SumWriter::new(&node.directory, key, byte_count, node.get_block_bytes())),
            forwarder: Mutex::new(is_forwarded.then_some(forwarder)),
        }
    }

    /// Fails only if the local write does. Calls must not overlap.
    pub async fn append_blocks(&self, node: &Node, blocks: Vec<Block>) -> io::Result<()> {
        let (file, written_blocks) = (self.file.clone(), blocks.clone());
        let write =
            node.run_disk_operation(move |staging| file.append(written_blocks.iter().map(Block::get_bytes), staging));
        let mut slot = self.forwarder.lock().await;
        let Some(mut forwarder) = slot.take() else {
            drop(blocks);
            return write.await;
        };
        let started_at = Instant::now();
        let (written, forwarded, deadline) = {
            let Forwarder { key, unsent_bytes, connection, wait_budget } = &mut forwarder;
            let mut write = pin!(write);
            // Boxed, because the handshake's state is large.
            let mut forward = Box::pin(forward_blocks(node, *key, unsent_bytes, connection, blocks));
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
        if let Err(error) = &forwarded {
            tracing::debug!(key = ?forwarder.key, forwarder.unsent_bytes, %error, "cannot forward a sum");
        }
        if forwarded.is_ok() && forwarder.connection.is_some() && forwarder.unsent_bytes > 0 {
            *slot = Some(forwarder);
        } else if let Some(connection) = forwarder.connection {
            tokio::spawn(connection.wait_for_close());
        }
        written
    }
}

/// Leaves `connection` empty if the sum has no replica.
async fn forward_blocks(
    node: &Node,
    key: SumKey,
    unsent_bytes: &mut u64,
    connection: &mut Option<ReplicaConnection>,
    blocks: Vec<Block>,
) -> io::Result<()> {
    if connection.is_none() {
        *connection = connect_to_replica(node, key).await?;
    }
    let Some(connection) = connection else { return Ok(()) };
    for block in blocks {
        fail::fail_point!("aggregator-forward", |_| Err(io::Error::other("failpoint aggregator-forward")));
        let length = block.get_bytes().len() as u64;
        node.copies.egress.acquire(length).await;
        connection.sender.send_content(block.get_bytes()).await?;
        node.copies.record_sent_bytes(length);
        *unsent_bytes -= length;
    }
    Ok(())
}

async fn connect_to_replica(node: &Node, key: SumKey) -> io::Result<Option<ReplicaConnection>> {
    let replica = {
        let state = node.state.lock();
        let is_checkpoint = state.round.as_ref().is_some_and(|round| round.fold.is_checkpoint(&key.name));
        node.copies.replicas.lock().iter().find(|replica| is_checkpoint && replica.slice == key.slice).cloned()
    };
    let Some(replica) = replica else { return Ok(None) };
    let permit = timeout(PERMIT_TIMEOUT, node.copies.forward_permits.clone().acquire_owned()).await?;
    let connection = node.tls.connect(&replica.address, ExpectedPeer::Aggregator(replica.node)).await?;
    let (mut reader, mut writer) = connection.split();
    writer.send_message(&DataRequest::Stage { key }).await?;
    let window_bytes = reader.read_message::<Result<u64>>(MAX_MESSAGE_BYTES).await?.map_err(io::Error::other)?;
    let sender = ContentSender::new(reader, writer, window_bytes.min(node.copies.window_bytes));
    Ok(Some(ReplicaConnection { sender, _permit: permit.map_err(io::Error::other)? }))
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
