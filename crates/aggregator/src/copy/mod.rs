//! Carries out the leader's copy orders: replication, repair, and the base of a slice that has moved here.
//!
//! A replica's bytes usually arrive before the order: `forward` sends them during the fold, and `staging` keeps them.

mod archive;
mod forward;
mod receive;
mod source;
mod staging;
mod window;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

pub use forward::TaskWriter;
use parking_lot::Mutex;
use shardfold_core::error::Result;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::assignment::{CopyOrder, HeldSum, Replica};
use shardfold_core::protocol::data::{CopyRequest, DataRequest};
use shardfold_transport::{ExpectedPeer, FrameReader, FrameWriter, RateLimiter};
pub use staging::serve_stage;
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use self::receive::{ReceiveError, receive_content};
use self::staging::StagedSums;
use self::window::ContentReceiver;
use crate::budget::{Budget, COPY_CHUNK_BYTES};
use crate::buffer::BufferPool;
use crate::dispatch::update_state;
use crate::node::{Node, State};
use crate::server::MAX_MESSAGE_BYTES;
use crate::store::SumWriter;

/// How long a source may send nothing.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A source that works answers a dial within this time.
const DIAL_TIME: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a forwarded sum waits, at either end, for the stream of an earlier one to finish.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(100);

/// The connection of a finished copy. A handshake costs more than a small sum does.
struct IdleConnection {
    source: NodeName,
    idle_since: Instant,
    halves: (FrameReader, FrameWriter),
}

/// What the copies and the forwarded sums of one aggregator share.
pub struct Copies {
    /// The bytes of sealed copies that had arrived before their order.
    pub staged_bytes: AtomicU64,
    pub archives: archive::Archives,
    sent_bytes: AtomicU64,
    orders: Mutex<Vec<CopyOrder>>,
    replicas: Mutex<Vec<Replica>>,
    /// Since when each source has answered no dial.
    unanswered_dials: Mutex<HashMap<NodeName, Instant>>,
    /// Each copy takes or closes one of these before it dials, so they need no memory of their own.
    idle_connections: Mutex<Vec<IdleConnection>>,
    staged: StagedSums,
    egress: RateLimiter,
    window_bytes: u64,
    source_chunk_pool: BufferPool,
    source_permits: Semaphore,
    chunk_permits: Arc<Semaphore>,
    forward_permits: Arc<Semaphore>,
    staging_permits: Arc<Semaphore>,
}

impl Copies {
    pub fn new(budget: &Budget, egress: RateLimiter) -> Self {
        Self {
            staged_bytes: AtomicU64::new(0),
            archives: archive::Archives::new(budget),
            sent_bytes: AtomicU64::new(0),
            orders: Mutex::default(),
            replicas: Mutex::default(),
            unanswered_dials: Mutex::default(),
            idle_connections: Mutex::default(),
            staged: StagedSums::default(),
            egress,
            window_bytes: budget.copy_window_bytes,
            source_chunk_pool: BufferPool::new(COPY_CHUNK_BYTES, 0),
            source_permits: Semaphore::new(budget.copy_count),
            chunk_permits: Arc::new(Semaphore::new(2 * budget.copy_count)),
            forward_permits: Arc::new(Semaphore::new(budget.forward_count)),
            staging_permits: Arc::new(Semaphore::new(budget.forward_count)),
        }
    }

    pub fn set_orders(&self, orders: Vec<CopyOrder>, replicas: Vec<Replica>) {
        let sources = || orders.iter().flat_map(|order| &order.sources);
        self.unanswered_dials.lock().retain(|name, _| sources().any(|(source, _)| source == name));
        *self.orders.lock() = orders;
        *self.replicas.lock() = replicas;
    }

    pub fn list_unreachable_peers(&self) -> Vec<(NodeName, u64)> {
        let dials = self.unanswered_dials.lock();
        let overdue = dials.iter().filter_map(|(name, since)| Some((name, since.elapsed().checked_sub(DIAL_TIME)?)));
        overdue.map(|(name, age)| (name.clone(), age.as_millis() as u64)).collect()
    }

    fn take_idle_connection(&self, source: &NodeName) -> Option<(FrameReader, FrameWriter)> {
        let is_usable = |idle: &IdleConnection| idle.source == *source && idle.idle_since.elapsed() < DIAL_TIME;
        let mut connections = self.idle_connections.lock();
        connections.sort_by_cached_key(is_usable);
        connections.pop().filter(is_usable).map(|idle| idle.halves)
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    fn record_sent_bytes(&self, byte_count: u64) {
        self.sent_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }
}

/// Keeps the most urgent missing sums in progress, and cancels those that are no longer ordered.
pub async fn run_copies(node: Arc<Node>) {
    let mut assignments = node.assignment_signal.subscribe();
    let mut tasks = JoinSet::new();
    let mut running: HashMap<HeldSum, (AbortHandle, CopyOrder)> = HashMap::new();
    let mut failure_counts: HashMap<HeldSum, usize> = HashMap::new();
    let (mut queue, mut is_queue_outdated) = (VecDeque::new(), true);
    loop {
        node.copies.staged.discard_unneeded(&node.state.lock());
        if is_queue_outdated || (queue.is_empty() && running.is_empty()) {
            let mut orders = list_missing_sums(&node);
            let sources: HashMap<_, _> = orders.iter().map(|order| (order.sum, &order.sources)).collect();
            failure_counts.retain(|sum, _| sources.contains_key(sum));
            running.retain(|sum, (task, started)| {
                // A source that the leader no longer lists is down, so waiting for its timeout would only lose time.
                let is_ordered = sources.get(sum).is_some_and(|sources| sources.contains(&started.sources[0]));
                if !is_ordered {
                    task.abort();
                }
                is_ordered
            });
            orders.retain(|order| !running.contains_key(&order.sum));
            // An order that keeps failing does not hold up the others, and a staged sum usually needs only its seal.
            orders.sort_by_cached_key(|order| {
                (failure_counts.get(&order.sum).copied(), !node.copies.staged.has_sum(&order.sum.key))
            });
            queue = orders.into();
        }
        while running.len() < node.budget.copy_count
            && let Some(mut order) = queue.pop_front()
        {
            if is_missing(&node.state.lock(), &order) {
                let source_index = failure_counts.get(&order.sum).map_or(0, |count| count % order.sources.len());
                order.sources.swap(0, source_index);
                running.insert(order.sum, (tasks.spawn(attempt_copy(node.clone(), order.clone())), order));
            }
        }
        if running.is_empty() {
            node.copies.idle_connections.lock().clear();
        }
        is_queue_outdated = tokio::select! {
            _ = assignments.changed() => true,
            Some(finished) = tasks.join_next_with_id() => finished.map_or(true, |(id, (sum, is_copied))| {
                // A task that finished just before its abort may already have a successor.
                running.retain(|_, (task, _)| task.id() != id);
                if !is_copied {
                    *failure_counts.entry(sum).or_default() += 1;
                }
                !is_copied
            }),
        };
    }
}

fn is_missing(state: &State, order: &CopyOrder) -> bool {
    let is_held =
        state.index.get_sum(&order.sum.key).is_some_and(|stored| stored.sum == order.sum && stored.is_durable());
    !is_held && !order.sources.is_empty() && !state.retention.is_garbage(&order.sum.key.name)
}

fn list_missing_sums(node: &Node) -> Vec<CopyOrder> {
    let state = node.state.lock();
    node.copies.orders.lock().iter().filter(|order| is_missing(&state, order)).cloned().collect()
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

/// Continues the sum's staged prefix, if there is one. An attempt that fails discards it.
async fn copy_sum(node: &Arc<Node>, order: &CopyOrder) -> io::Result<()> {
    let HeldSum { key, byte_count, .. } = order.sum;
    let create_file = || Arc::new(SumWriter::new(&node.directory, key, byte_count, node.get_block_bytes()));
    let file = node.copies.staged.take_prefix(order).await.unwrap_or_else(create_file);
    let staged_bytes = file.get_missing_range().start;
    if staged_bytes < byte_count {
        fetch_content(node, order, &file).await?;
        // A staged prefix may be from a discarded attempt, which says nothing about the source's file.
        if staged_bytes == 0 && file.describe_sum() != order.sum {
            call_source(node, order, &DataRequest::Scrub { key }).await?;
        }
    }
    if file.describe_sum() != order.sum {
        return Err(io::Error::other("the received bytes do not match the digest"));
    }
    node.copies.staged_bytes.fetch_add(staged_bytes, Ordering::Relaxed);
    // A task of its own, because a cancelled copy must not leave a renamed file outside the index.
    tokio::spawn(seal_copy(node.clone(), file)).await?
}

/// Completes `file`. A connection that is closed after some progress, as at its TLS key's record limit, is dialed again.
async fn fetch_content(node: &Node, order: &CopyOrder, file: &Arc<SumWriter>) -> io::Result<()> {
    loop {
        let offset = file.get_missing_range().start;
        let mut receiver = request_content(node, order, offset).await?;
        match receive_content(node, &mut receiver, file, STALL_TIMEOUT, &CancellationToken::new()).await {
            Ok(()) => {
                if let Ok(halves) = receiver.recover_connection().await {
                    let source = order.sources[0].0.clone();
                    node.copies.idle_connections.lock().push(IdleConnection {
                        source,
                        idle_since: Instant::now(),
                        halves,
                    });
                }
                return Ok(());
            }
            Err(ReceiveError::Connection(error))
                if error.kind() != io::ErrorKind::TimedOut && file.get_missing_range().start > offset => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// Sends `request` to the order's first source, and returns the reply and the connection.
async fn call_source(
    node: &Node,
    order: &CopyOrder,
    request: &DataRequest,
) -> io::Result<(u64, FrameReader, FrameWriter)> {
    let (source, address) = &order.sources[0];
    let (mut reader, mut writer) = match (node.copies.take_idle_connection(source), request) {
        (Some(halves), DataRequest::Copy(_)) => halves,
        _ => {
            node.copies.unanswered_dials.lock().entry(source.clone()).or_insert_with(Instant::now);
            let connection = node.tls.connect(address, ExpectedPeer::Aggregator(source.into())).await?;
            node.copies.unanswered_dials.lock().remove(source);
            connection.split()
        }
    };
    writer.send_message(request).await?;
    let reply: Result<u64> = timeout(STALL_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??;
    Ok((reply.map_err(io::Error::other)?, reader, writer))
}

async fn request_content(node: &Node, order: &CopyOrder, offset: u64) -> io::Result<ContentReceiver> {
    let request = CopyRequest { key: order.sum.key, offset, window_bytes: node.copies.window_bytes };
    let (byte_count, reader, writer) = call_source(node, order, &DataRequest::Copy(request)).await?;
    let expected_count = order.sum.byte_count - offset;
    if byte_count != expected_count {
        return Err(io::Error::other(format!("the source has {byte_count} bytes, expected {expected_count}")));
    }
    Ok(ContentReceiver::new(reader, writer))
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
            round.fold.handle_sum_added(key, digest);
        }
    });
    Ok(())
}
