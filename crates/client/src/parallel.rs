//! Blocking work on the runtime's blocking threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use shardfold_core::error::{Error, ErrorCode, Result};
use tokio::task::{JoinError, spawn_blocking};
use tokio_util::sync::CancellationToken;

/// Returns a task's result, and resumes its panic.
pub(crate) fn unwrap_join<T>(joined: std::result::Result<Result<T>, JoinError>) -> Result<T> {
    joined.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(payload) => std::panic::resume_unwind(payload),
        Err(_) => Err(build_cancelled_error()),
    })
}

pub(crate) fn build_cancelled_error() -> Error {
    Error::new(ErrorCode::Unavailable, "the call was cancelled")
}

pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    unwrap_join(spawn_blocking(work).await)
}

/// The state of one thread of `map_parallel`.
pub(crate) struct Worker {
    pub buffer: Vec<u8>,
    cancellation: CancellationToken,
}

impl Worker {
    /// Fails once the caller has dropped its future. A long item calls this regularly.
    pub fn check_cancellation(&self) -> Result<()> {
        if self.cancellation.is_cancelled() { Err(build_cancelled_error()) } else { Ok(()) }
    }
}

/// Applies `work` to `items` on every core, and returns the results in order or the error of the first failed item.
pub(crate) async fn map_parallel<I: Send + Sync + 'static, T: Send + 'static>(
    items: Vec<I>,
    work: impl Fn(&I, &mut Worker) -> Result<T> + Send + Sync + 'static,
) -> Result<Vec<T>> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(items.len());
    let shared = Arc::new((items, work, AtomicUsize::new(0)));
    let cancellation = CancellationToken::new();
    let _cancel_on_drop = cancellation.clone().drop_guard();
    let threads = (0..thread_count).map(|_| {
        let (shared, mut worker) = (shared.clone(), Worker { buffer: Vec::new(), cancellation: cancellation.clone() });
        run_blocking(move || {
            let (items, work, next_index) = &*shared;
            let mut results = Vec::new();
            loop {
                worker.check_cancellation()?;
                let index = next_index.fetch_add(1, Ordering::Relaxed);
                let Some(item) = items.get(index) else { return Ok(results) };
                let result = work(item, &mut worker);
                if result.is_err() {
                    next_index.fetch_max(items.len(), Ordering::Relaxed);
                }
                results.push((index, result));
            }
        })
    });
    let mut results: Vec<_> = futures::future::try_join_all(threads).await?.into_iter().flatten().collect();
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
