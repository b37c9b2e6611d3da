//! Keeps the index to the rounds that the assignment lists, so that memory does not grow with the kept rounds.
//!
//! One task moves the other kept results to `cold/`, indexes the cold rounds that the leader asks for, and deletes
//! those that are no longer kept.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shardfold_core::ids::{RoundId, RoundSet};

use crate::node::Node;
use crate::scrub::try_list_cold_sums;
use crate::store::{StoredSum, retry_deletions};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const DELETION_RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub async fn maintain_cold_store(node: Arc<Node>) {
    let mut assignments = node.assignment_signal.subscribe();
    loop {
        let eviction = evict_results(&node).await;
        while !try_index_listed_rounds(&node).await {}
        // One round at a time, so that a large deletion delays no download or check.
        if delete_oldest_garbage(&node).await {
            continue;
        }
        match eviction {
            Ok(()) => _ = assignments.changed().await,
            Err(error) => {
                tracing::warn!(%error, "cannot move an old round's result to cold/");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Repeats the deletions that the disk has refused, in `cold/` and elsewhere.
pub async fn run_deletion_retries(node: Arc<Node>) {
    loop {
        tokio::time::sleep(DELETION_RETRY_INTERVAL).await;
        if node.directory.cold.restore_undeleted_rounds() {
            node.assignment_signal.send_replace(());
        }
        let _ = tokio::task::spawn_blocking(retry_deletions).await;
    }
}

async fn evict_results(node: &Arc<Node>) -> io::Result<()> {
    let (cold, _guard) = (node.directory.cold.clone(), node.eviction_lock.lock().await);
    let mut sums = {
        let state = &mut *node.state.lock();
        state.index.cold.indexed_rounds &= state.retention.get_listed_rounds();
        let mut sums = state
            .index
            .remove_sums(|name| state.retention.is_unlisted_result(name) && cold.can_store_round(name.round));
        sums.retain(|stored| stored.is_durable() && !stored.is_cold());
        // Under the lock, so that no report counts this space as free.
        sums.iter().for_each(|stored| cold.add_used_bytes(stored, 1));
        state.usage.record_eviction(sums.iter().map(StoredSum::count_disk_bytes).sum());
        sums
    };
    let mut result = Ok(());
    while let Some(round) = sums.last().map(|stored| stored.sum.key.name.round) {
        let moved = sums.split_off(sums.partition_point(|stored| stored.sum.key.name.round < round));
        let task_node = node.clone();
        result = result.and(node.run_disk_operation(move |_| move_round(&task_node, round, moved)).await);
    }
    result
}

/// A sum that cannot be moved returns to the index.
fn move_round(node: &Node, round: RoundId, sums: Vec<StoredSum>) -> io::Result<()> {
    let (cold, mut result) = (&node.directory.cold, Ok(()));
    for stored in sums {
        if let Err(error) = cold.move_sum(&stored) {
            cold.add_used_bytes(&stored, -1);
            match error.kind() {
                io::ErrorKind::NotFound => node.state.lock().index.cold.lost_sum_count += 1,
                _ => _ = node.state.lock().register_sum(stored),
            }
            result = Err(error);
        }
    }
    result.and(cold.sync_round(round))
}

/// Returns false if a sum was lost meanwhile. The listing may then name its file, which the leader would count as a copy.
async fn try_index_listed_rounds(node: &Arc<Node>) -> bool {
    let (missing, lost_sum_count): (RoundSet, u64) = {
        let state = node.state.lock();
        (state.retention.get_listed_rounds() - &state.index.cold.indexed_rounds, state.index.cold.lost_sum_count)
    };
    let mut listings = Vec::new();
    for round in node.directory.cold.get_rounds() & &missing {
        listings.push(try_list_cold_sums(node, RoundId(round)).await);
    }
    if !listings.is_empty() {
        #[cfg(feature = "failpoints")]
        let _ = tokio::task::spawn_blocking(|| fail::fail_point!("aggregator-after-cold-listing")).await;
    }
    let mut state = node.state.lock();
    if state.index.cold.lost_sum_count != lost_sum_count {
        return false;
    }
    for listing in listings {
        state.has_unreadable_sum |= listing.is_err() && !state.has_disk_failed();
        for stored in listing.unwrap_or_default() {
            if state.index.get_sum(&stored.sum.key).is_none() {
                state.register_sum(stored);
            }
        }
    }
    if !missing.is_empty() && state.retention.has_cold_results() {
        node.report_signal.notify_one();
    }
    state.index.cold.indexed_rounds |= missing;
    true
}

/// Returns whether there was a round to delete.
async fn delete_oldest_garbage(node: &Node) -> bool {
    let (cold, stored_rounds) = (node.directory.cold.clone(), node.directory.cold.get_rounds());
    let Some(round) = node.state.lock().retention.find_garbage_round(stored_rounds) else { return false };
    if let Err(error) = node.run_disk_operation(move |_| cold.delete_round(round)).await {
        tracing::warn!(%round, %error, "cannot delete an old round");
    }
    true
}
