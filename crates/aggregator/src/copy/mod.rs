//! Carries out the leader's copy orders: replication, repair, and the base of a slice that has moved here.
//!
//! A replica's bytes usually arrive before the order: `forward` sends them during the fold, and `staging` keeps them.

mod forward;
mod receive;
mod staging;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub use forward::TaskWriter;
use shardfold_core::error::Result;
use shardfold_core::protocol::assignment::{CopyOrder, HeldSum};
use shardfold_core::protocol::data::DataRequest;
use shardfold_transport::{ExpectedPeer, FrameReader, FrameWriter};
use socket2::SockRef;
pub use staging::serve_stage;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use self::receive::{ReceiveError, receive_content};
use self::staging::StagedSums;
use crate::budget::{Budget, COPY_RECEIVE_BYTES};
use crate::dispatch::update_state;
use crate::node::Node;
use crate::server::MAX_MESSAGE_BYTES;
use crate::store::SumWriter;

/// How long a source may send nothing.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a forwarded sum waits, at either end, for the stream of an earlier one to finish.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(100);

/// What the copies and the forwarded sums of one aggregator share.
pub struct Copies {
    /// The bytes of sealed copies that had arrived before their order.
    pub staged_bytes: AtomicU64,
    staged: StagedSums,
    chunk_permits: Arc<Semaphore>,
    forward_permits: Arc<Semaphore>,
    staging_permits: Arc<Semaphore>,
}

impl Copies {
    pub fn new(budget: &Budget) -> Self {
        Self {
            staged_bytes: AtomicU64::new(0),
            staged: StagedSums::default(),
            chunk_permits: Arc::new(Semaphore::new(2 * budget.copy_count)),
            forward_permits: Arc::new(Semaphore::new(budget.forward_count)),
            staging_permits: Arc::new(Semaphore::new(budget.forward_count)),
        }
    }
}

/// Keeps the most urgent missing sums in progress, and cancels those that are no longer ordered.
pub async fn run_copies(node: Arc<Node>) {
    let mut assignments = node.assignment_signal.subscribe();
    let mut tasks = JoinSet::new();
    let mut running: HashMap<HeldSum, (AbortHandle, CopyOrder)> = HashMap::new();
    let mut failure_counts: HashMap<HeldSum, usize> = HashMap::new();
    loop {
        node.copies.staged.discard_unneeded(&node.state.lock());
        let mut orders = list_missing_sums(&node);
        failure_counts.retain(|sum, _| orders.iter().any(|order| order.sum == *sum));
        running.retain(|sum, (task, started)| {
            // A source that the leader no longer lists is down, so waiting for its timeout would only lose time.
            let is_ordered =
                orders.iter().any(|order| order.sum == *sum && order.sources.contains(&started.sources[0]));
            if !is_ordered {
                task.abort();
            }
            is_ordered
        });
        // An order that keeps failing does not hold up the others, and a staged sum usually needs only its seal.
        orders.sort_by_cached_key(|order| {
            (failure_counts.get(&order.sum).copied(), !node.copies.staged.has_sum(&order.sum.key))
        });
        for mut order in orders {
            if running.len() < node.budget.copy_count && !running.contains_key(&order.sum) {
                let source_index = failure_counts.get(&order.sum).map_or(0, |count| count % order.sources.len());
                order.sources.swap(0, source_index);
                running.insert(order.sum, (tasks.spawn(attempt_copy(node.clone(), order.clone())), order));
            }
        }
        tokio::select! {
            _ = assignments.changed() => {}
            Some(finished) = tasks.join_next_with_id() => {
                if let Ok((id, (sum, is_copied))) = finished {
                    // A task that finished just before its abort may already have a successor.
                    running.retain(|_, (task, _)| task.id() != id);
                    *failure_counts.entry(sum).or_default() += usize::from(!is_copied);
                }
            }
        }
    }
}

fn list_missing_sums(node: &Node) -> Vec<CopyOrder> {
    let state = node.state.lock();
    let is_held =
        |sum: &HeldSum| state.index.get_sum(&sum.key).is_some_and(|stored| stored.sum == *sum && stored.is_durable());
    let is_feasible =
        |order: &&CopyOrder| !order.sources.is_empty() && !state.retention.is_garbage(&order.sum.key.name);
    state.copy_orders.iter().filter(is_feasible).filter(|order| !is_held(&order.sum)).cloned().collect()
}

/// Copies from the order's first source, and returns whether that worked.
async fn attempt_copy(node: Arc<Node>, order: CopyOrder) -> (HeldSum, bool) {
    let result = copy_sum(&node, &order).await;
    if let Err(error) = &result {
        tracing::info!(key = ?order.sum.key, source = order.sources[0].0, %error, "cannot copy a sum");
        tokio::time::sleep(RETRY_DELAY).await;
    }
    (order.sum, result.is_ok())
}

fn set_receive_buffer(socket: &TcpStream) -> io::Result<()> {
    SockRef::from(socket).set_recv_buffer_size(COPY_RECEIVE_BYTES as usize / 2)
}

/// Continues the sum's staged prefix, if there is one. An attempt that fails discards it.
async fn copy_sum(node: &Arc<Node>, order: &CopyOrder) -> io::Result<()> {
    let HeldSum { key, byte_count, .. } = order.sum;
    let create_file = || Arc::new(SumWriter::new(&node.directory, key, byte_count, node.get_block_bytes()));
    let file = node.copies.staged.take_prefix(order).await.unwrap_or_else(create_file);
    let staged_bytes = file.get_missing_range().start;
    if staged_bytes < byte_count {
        let (mut reader, mut writer) = fetch_content(node, order, &file).await?;
        // A staged prefix may be from a discarded attempt, which says nothing about the source's file.
        if staged_bytes == 0 && file.describe_sum() != order.sum {
            writer.send_message(&DataRequest::Scrub { key }).await?;
            let _: Result<u64> = timeout(STALL_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??;
        }
    }
    if file.describe_sum() != order.sum {
        return Err(io::Error::other("the received bytes do not match the digest"));
    }
    node.copies.staged_bytes.fetch_add(staged_bytes, Ordering::Relaxed);
    // A task of its own, because a cancelled copy must not leave a renamed file outside the index.
    tokio::spawn(seal_copy(node.clone(), file)).await?
}

/// Completes `file`, and returns the last connection. One that is closed after some progress, as at its TLS key's
/// record limit, is dialed again.
async fn fetch_content(
    node: &Node,
    order: &CopyOrder,
    file: &Arc<SumWriter>,
) -> io::Result<(FrameReader, FrameWriter)> {
    loop {
        let offset = file.get_missing_range().start;
        let (mut reader, writer) = request_content(node, order, offset).await?;
        match receive_content(node, &mut reader, file, STALL_TIMEOUT, &CancellationToken::new()).await {
            Ok(()) => return Ok((reader, writer)),
            Err(ReceiveError::Connection(error))
                if error.kind() != io::ErrorKind::TimedOut && file.get_missing_range().start > offset => {}
            Err(error) => return Err(error.into()),
        }
    }
}

async fn request_content(node: &Node, order: &CopyOrder, offset: u64) -> io::Result<(FrameReader, FrameWriter)> {
    let (source, address) = &order.sources[0];
    let connection = node.tls.connect(address, ExpectedPeer::Aggregator(source.into())).await?;
    set_receive_buffer(connection.get_socket())?;
    let (mut reader, mut writer) = connection.split();
    writer.send_message(&DataRequest::Read { key: order.sum.key, offset }).await?;
    let reply: Result<u64> = timeout(STALL_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??;
    let (byte_count, expected_count) = (reply.map_err(io::Error::other)?, order.sum.byte_count - offset);
    if byte_count != expected_count {
        return Err(io::Error::other(format!("the source has {byte_count} bytes, expected {expected_count}")));
    }
    Ok((reader, writer))
}

async fn seal_copy(node: Arc<Node>, file: Arc<SumWriter>) -> io::Result<()> {
    fail::fail_point!("aggregator-before-copy-seal");
    let seal = node.run_disk_operation(move |staging| file.seal(true, staging));
    let stored = seal.await.inspect_err(|error| node.record_disk_failure(error))?;
    update_state(&node, |state| {
        let HeldSum { key, digest, .. } = stored.sum;
        if state.register_sum(stored)
            && let Some(round) = &mut state.round
        {
            round.engine.handle_sum_added(key, digest);
        }
    });
    Ok(())
}
