//! Runs blocking operations, as many at once as a semaphore has permits.

use std::io;
use std::sync::Arc;

use tokio::sync::Semaphore;

/// `operation` keeps its permit until it ends, because cancelling the caller frees neither its thread nor its buffers.
pub async fn run_blocking<T: Send + 'static>(
    permits: &Arc<Semaphore>,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    start_blocking(permits, operation).await?.await?
}

pub async fn start_blocking<T: Send + 'static>(
    permits: &Arc<Semaphore>,
    operation: impl FnOnce() -> T + Send + 'static,
) -> io::Result<tokio::task::JoinHandle<T>> {
    let permit = permits.clone().acquire_owned().await.map_err(io::Error::other)?;
    Ok(tokio::task::spawn_blocking(move || {
        let _permit = permit;
        operation()
    }))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn keep_the_permit_of_a_cancelled_operation() {
        let permits = Arc::new(Semaphore::new(1));
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        assert!(run_blocking(&permits, move || Ok(receiver.recv())).now_or_never().is_none());
        assert_eq!(permits.available_permits(), 0);
        drop(sender);
        assert!(permits.acquire().await.is_ok());
    }
}
