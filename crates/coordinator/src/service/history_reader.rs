//! Reads the history file on blocking threads, without the lock of the leader or of the state.

use std::collections::BTreeSet;
use std::sync::Arc;

use shardfold_core::cluster::ClusterState;
use shardfold_core::ids::RoundId;
use tokio::sync::Semaphore;

use crate::storage::{HistoryRow, StateMachine};

/// Each read takes a thread, and memory for a copy of the state.
const CONCURRENT_READ_COUNT: usize = 4;

pub struct HistoryReader {
    permits: Arc<Semaphore>,
}

impl Default for HistoryReader {
    fn default() -> Self {
        Self { permits: Arc::new(Semaphore::new(CONCURRENT_READ_COUNT)) }
    }
}

impl HistoryReader {
    /// Calls `read` with a copy of the applied state.
    pub async fn read_records<T: Send + 'static>(
        &self,
        machine: &StateMachine,
        read: impl FnOnce(&ClusterState) -> T + Send + 'static,
    ) -> T {
        let machine = machine.clone();
        self.run_blocking(move || {
            let state = machine.read_state().clone();
            read(&state)
        })
        .await
    }

    /// Keeps the records of `rounds` in memory until the returned rows are dropped.
    pub async fn prefetch_rounds(&self, machine: &StateMachine, rounds: BTreeSet<RoundId>) -> Vec<Arc<HistoryRow>> {
        let history = machine.get_history();
        if let Some(rows) = rounds.iter().map(|&id| history.find_prefetched_row(id)).collect() {
            return rows;
        }
        self.run_blocking(move || rounds.into_iter().filter_map(|id| history.prefetch_round(id)).collect()).await
    }

    async fn run_blocking<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        let permit = self.permits.clone().acquire_owned().await;
        // The read keeps its permit if the caller is cancelled.
        let task = tokio::task::spawn_blocking(move || (read(), permit).0);
        match task.await.map_err(|error| error.try_into_panic()) {
            Ok(value) => value,
            Err(Ok(payload)) => std::panic::resume_unwind(payload),
            // The runtime is shutting down.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
