//! Probes the disk. A failing one gets no work, so only a probe can show that it works again. And the fold repeats the
//! work whose output it cannot read, so only a probe shows that every read fails.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::node::{DISK_FAILURE_DURATION, Node};
use crate::sum_sink::SumSink;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Applies while a round is live.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// Records a failure of the disk unless a page can be written, synced and read back.
pub async fn probe_disk(node: &Arc<Node>) -> io::Result<()> {
    let directory = node.directory.clone();
    node.run_disk_write(move |staging| crate::store::write_probe(&directory, staging)).await
}

pub async fn run_probes(node: Arc<Node>) {
    let mut interval_start = Instant::now();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if node.directory.cold.has_too_many_unreadable_paths() {
            return node.record_disk_failure(&io::Error::other(
                "too many files are damaged or unreadable; restart after a repair or replacement of the disk",
            ));
        }
        let failure = node.state.lock().disk_failure;
        if failure.is_some() || node.state.lock().round.is_none() {
            interval_start = Instant::now();
        } else if interval_start.elapsed() >= PROBE_INTERVAL {
            let _ = probe_disk(&node).await;
            interval_start = Instant::now();
        }
        if let Some(failure) = failure.filter(|failure| failure.failed_at.elapsed() >= DISK_FAILURE_DURATION)
            && probe_disk(&node).await.is_ok()
        {
            // One lock covers both changes, so that no report has the sums of a failed disk as verified.
            let mut state = node.state.lock();
            if state.disk_failure.take_if(|current| *current == failure).is_some() && !failure.is_full {
                tracing::info!("the disk works again, so its sums are verified");
                state.request_verification();
                // A verification misses the cold files that are gone. This makes the leader check all cold rounds.
                state.index.cold.lost_sum_count += 1;
                state.index.cold.indexed_rounds.clear();
                node.assignment_signal.send_replace(());
            }
        }
    }
}
