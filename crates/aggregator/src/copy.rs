//! Carries out the leader's copy orders: replication, repair, and the base of a slice that has moved here.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use shardfold_core::error::Result;
use shardfold_core::protocol::assignment::{CopyOrder, HeldSum};
use shardfold_core::protocol::data::DataRequest;
use shardfold_transport::{ExpectedPeer, FrameReader};
use socket2::SockRef;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

use crate::budget::{COPY_RECEIVE_BYTES, DISK_CHUNK_BYTES};
use crate::buffer::Buffer;
use crate::dispatch::update_state;
use crate::node::Node;
use crate::server::MAX_MESSAGE_BYTES;
use crate::store::SumWriter;

/// How long a source may send nothing.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Keeps the most urgent missing sums in progress, and cancels those that are no longer ordered.
pub async fn run_copies(node: Arc<Node>) {
    let mut assignments = node.assignment_signal.subscribe();
    let mut tasks = JoinSet::new();
    let mut running: HashMap<HeldSum, (AbortHandle, CopyOrder)> = HashMap::new();
    let mut failure_counts: HashMap<HeldSum, usize> = HashMap::new();
    loop {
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
        // An order that keeps failing does not hold up the others.
        orders.sort_by_key(|order| failure_counts.get(&order.sum).copied());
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
    let (source, address) = &order.sources[0];
    let result = copy_sum(&node, order.sum, source, address).await;
    if let Err(error) = &result {
        tracing::info!(key = ?order.sum.key, source, %error, "cannot copy a sum");
        tokio::time::sleep(RETRY_DELAY).await;
    }
    (order.sum, result.is_ok())
}

async fn copy_sum(node: &Arc<Node>, sum: HeldSum, source: &str, address: &str) -> io::Result<()> {
    let connection = node.tls.connect(address, ExpectedPeer::Aggregator(source.into())).await?;
    SockRef::from(connection.get_socket()).set_recv_buffer_size(COPY_RECEIVE_BYTES as usize / 2)?;
    let (mut reader, mut writer) = connection.split();
    writer.send_message(&DataRequest::Read { key: sum.key, offset: 0 }).await?;
    let reply: Result<u64> = timeout(STALL_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??;
    let byte_count = reply.map_err(io::Error::other)?;
    if byte_count != sum.byte_count {
        return Err(io::Error::other(format!("the source has {byte_count} bytes, expected {}", sum.byte_count)));
    }
    let file = Arc::new(SumWriter::new(&node.directory, sum.key, byte_count, node.get_block_bytes()));
    // Each chunk is written while the next one arrives.
    let mut previous = None;
    for offset in (0..byte_count).step_by(DISK_CHUNK_BYTES) {
        let mut chunk = node.disk_chunk_pool.take_buffer((byte_count - offset).min(DISK_CHUNK_BYTES as u64) as usize);
        tokio::try_join!(
            write_chunk(node, file.clone(), previous.take()),
            receive_chunk(node, &mut reader, chunk.get_bytes_mut())
        )?;
        previous = Some(chunk);
    }
    write_chunk(node, file.clone(), previous).await?;
    if file.describe_sum() != sum {
        writer.send_message(&DataRequest::Scrub { key: sum.key }).await?;
        let _: Result<u64> = timeout(STALL_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??;
        return Err(io::Error::other("the received bytes do not match the digest"));
    }
    // A task of its own, because a cancelled copy must not leave a renamed file outside the index.
    tokio::spawn(seal_copy(node.clone(), file)).await?
}

async fn write_chunk(node: &Node, file: Arc<SumWriter>, chunk: Option<Buffer>) -> io::Result<()> {
    let Some(chunk) = chunk else { return Ok(()) };
    let write = node.run_disk_operation(move |staging| file.append([chunk.get_bytes()], staging));
    write.await.inspect_err(|error| node.record_disk_failure(error))
}

async fn receive_chunk(node: &Node, reader: &mut FrameReader, chunk: &mut [u8]) -> io::Result<()> {
    let mut filled_count = 0;
    while filled_count < chunk.len() {
        let byte_count = timeout(STALL_TIMEOUT, reader.read_partial_payload(&mut chunk[filled_count..])).await??;
        node.record_ingress(byte_count).await;
        filled_count += byte_count;
    }
    Ok(())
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
