//! Ends a disk failure. A failing disk gets no work, so only a probe can show that it works again.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::node::{DISK_FAILURE_DURATION, Node};
use crate::sum_sink::SumSink;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Records a failure of the disk unless a page can be written, synced and read back.
pub async fn probe_disk(node: &Arc<Node>) -> io::Result<()> {
    let directory = node.directory.clone();
    node.run_disk_write(move |staging| crate::store::write_probe(&directory, staging)).await
}

pub async fn probe_failed_disk(node: Arc<Node>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let failure = node.state.lock().disk_failure;
        if let Some(failure) = failure.filter(|failure| failure.failed_at.elapsed() >= DISK_FAILURE_DURATION)
            && probe_disk(&node).await.is_ok()
        {
            // One lock covers both changes, so that no report has the sums of a failed disk as verified.
            let mut state = node.state.lock();
            if state.disk_failure.take_if(|current| *current == failure).is_some() && !failure.is_full {
                tracing::info!("the disk works again, so its sums are verified");
                state.request_verification();
            }
        }
    }
}
