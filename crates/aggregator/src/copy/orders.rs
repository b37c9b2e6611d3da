//! Carries out the leader's copy orders: replication, repair, and the base of a slice that has moved here.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::protocol::assignment::{CopyOrder, HeldSum};
use shardfold_transport::{Backoff, get_retry_delay};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio_util::sync::CancellationToken;

use super::peers::Peers;
use super::receive::{ReceiveBuffers, ReceiveError};
use super::staging::Staging;
use super::window::STALL_TIMEOUT;
use crate::store::SumWriter;
use crate::sum_sink::SumSink;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));

/// The received part of a sum.
type Prefix = Option<Arc<SumWriter>>;

struct Failures {
    count: usize,
    prefix: Prefix,
}

#[derive(Clone)]
pub(super) struct OrderExecutor<S> {
    pub sink: S,
    pub peers: Arc<Peers>,
    pub staging: Arc<Staging>,
    pub buffers: ReceiveBuffers,
    pub staged_bytes: Arc<AtomicU64>,
}

impl<S: SumSink> OrderExecutor<S> {
    /// Keeps the `copy_count` most urgent missing sums in progress, and cancels those that are no longer ordered.
    pub async fn run_orders(self, mut assignments: watch::Receiver<Vec<CopyOrder>>, copy_count: usize) {
        let mut tasks = JoinSet::new();
        let mut running: HashMap<HeldSum, (AbortHandle, CopyOrder)> = HashMap::new();
        let mut failures: HashMap<HeldSum, Failures> = HashMap::new();
        let (mut queue, mut is_queue_outdated) = (VecDeque::new(), true);
        loop {
            if is_queue_outdated || (queue.is_empty() && running.is_empty()) {
                let mut orders = assignments.borrow_and_update().clone();
                self.staging.discard_unneeded_sums(&self.sink);
                orders.retain(|order| !order.sources.is_empty() && self.sink.is_sum_missing(&order.sum));
                let sources: HashMap<_, _> = orders.iter().map(|order| (order.sum, &order.sources)).collect();
                failures.retain(|sum, _| sources.contains_key(sum));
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
                    (failures.get(&order.sum).map(|entry| entry.count), !self.staging.has_sum(&order.sum.key))
                });
                queue = orders.into();
            }
            while running.len() < copy_count
                && let Some(mut order) = queue.pop_front()
            {
                if self.sink.is_sum_missing(&order.sum) {
                    let (failure_count, prefix) =
                        failures.get_mut(&order.sum).map_or((0, None), |entry| (entry.count, entry.prefix.take()));
                    let source_index = failure_count % order.sources.len();
                    order.sources.rotate_left(source_index);
                    self.peers.sort_sources(&mut order);
                    running.insert(
                        order.sum,
                        (tasks.spawn(self.clone().attempt_copy(order.clone(), prefix, failure_count)), order),
                    );
                }
            }
            if running.is_empty() {
                self.peers.close_idle_connections();
            }
            is_queue_outdated = tokio::select! {
                _ = assignments.changed() => true,
                Some(finished) = tasks.join_next_with_id() => finished.map_or(true, |(id, (sum, result))| {
                    // A task that finished just before its abort may already have a successor.
                    running.retain(|_, (task, _)| task.id() != id);
                    let count = 1 + failures.get(&sum).map_or(0, |entry| entry.count);
                    result.map_err(|prefix| failures.insert(sum, Failures { count, prefix })).is_err()
                }),
            };
        }
    }

    /// Copies from the order's first source. The error has the bytes that the next attempt can continue.
    async fn attempt_copy(
        self,
        order: CopyOrder,
        mut prefix: Prefix,
        failure_count: usize,
    ) -> (HeldSum, Result<(), Prefix>) {
        let result = self.copy_sum(&order, &mut prefix).await;
        if let Err(error) = &result {
            tracing::info!(key = ?order.sum.key, source = order.sources[0].0, %error, "cannot copy a sum");
            if !is_busy_reply(error) {
                self.peers.record_failure(&order);
            }
            tokio::time::sleep(RETRY_BACKOFF.skip_delays(failure_count).take_delay_after(error)).await;
        }
        (order.sum, result.map_err(|_| prefix))
    }

    /// Continues `prefix` or the sum's staged bytes. Only a connection that fails leaves a new `prefix`.
    async fn copy_sum(&self, order: &CopyOrder, prefix: &mut Prefix) -> io::Result<()> {
        let HeldSum { key, byte_count, .. } = order.sum;
        let staged = self.staging.take_prefix(order).await;
        let staged_bytes = staged.as_ref().map_or(0, |file| file.get_missing_range().start);
        let file = staged.or(prefix.take()).unwrap_or_else(|| self.sink.create_sum_writer(key, byte_count));
        let offset = file.get_missing_range().start;
        if offset < byte_count {
            let result = self.fetch_content(order, &file).await;
            let is_resumable = matches!(result, Err(ReceiveError::Connection(_))) && file.get_missing_range().start > 0;
            *prefix = is_resumable.then(|| file.clone());
            result?;
            // Earlier bytes may be from a discarded task or another source, which says nothing about this source's file.
            if offset == 0 && file.describe_sum() != order.sum {
                self.peers.request_scrub(order).await?;
            }
        }
        if file.describe_sum() != order.sum {
            return Err(io::Error::other("the received bytes do not match the digest"));
        }
        self.staged_bytes.fetch_add(staged_bytes, Ordering::Relaxed);
        // A task of its own, because a cancelled copy must not leave a renamed file outside the index.
        tokio::spawn(seal_copy(self.sink.clone(), file)).await?
    }

    /// Completes `file`. A connection that is closed after some progress, as at its TLS key's record limit, is dialed again.
    async fn fetch_content(&self, order: &CopyOrder, file: &Arc<SumWriter>) -> Result<(), ReceiveError> {
        let cancellation = CancellationToken::new();
        loop {
            let offset = file.get_missing_range().start;
            let mut receiver = self.peers.request_content(order, offset).await.map_err(ReceiveError::Connection)?;
            match self.buffers.receive_content(&self.sink, &mut receiver, file, STALL_TIMEOUT, &cancellation).await {
                Ok(()) => {
                    self.peers.release_connection(order, receiver).await;
                    return Ok(());
                }
                Err(ReceiveError::Connection(error))
                    if error.kind() != io::ErrorKind::TimedOut && file.get_missing_range().start > offset => {}
                Err(error) => return Err(error),
            }
        }
    }
}

fn is_busy_reply(error: &io::Error) -> bool {
    let reply = error.get_ref().and_then(|cause| cause.downcast_ref::<Error>());
    get_retry_delay(error).is_some() || reply.is_some_and(|reply| reply.code == ErrorCode::Overloaded)
}

async fn seal_copy(sink: impl SumSink, file: Arc<SumWriter>) -> io::Result<()> {
    fail::fail_point!("aggregator-before-copy-seal");
    sink.register_copy(sink.run_disk_write(move |staging| file.seal(true, staging)).await?);
    Ok(())
}
