//! Detects a disk that hangs. A write that fails ends the process, but one that never returns shows nowhere else.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Raft;
use super::{RaftNode, get_metrics};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Above the timeout of a call between coordinators, so a disk this slow is already of no use to Raft.
const HANG_DURATION: Duration = Duration::from_secs(5);
const PROBE_FILE: &str = "probe";

impl RaftNode {
    /// Runs until the future is dropped.
    pub async fn probe_disk(&self, raft: &Raft, data_directory: &Path) {
        loop {
            sleep(PROBE_INTERVAL).await;
            // An idle cluster writes nothing to its log.
            let probe =
                async { tokio::join!(self.storage.log.flush_changes(), sync_file(data_directory.join(PROBE_FILE))) };
            let mut probe = pin!(probe);
            while timeout(HANG_DURATION, &mut probe).await.is_err() {
                if !self.is_disk_hung.swap(true, Ordering::Relaxed) {
                    tracing::warn!("{}", self.get_disk_warning().unwrap_or_default());
                }
                self.transfer_leadership(raft).await;
            }
            self.is_disk_hung.store(false, Ordering::Relaxed);
        }
    }

    pub(super) fn get_disk_warning(&self) -> Option<String> {
        self.is_disk_hung.load(Ordering::Relaxed).then(|| {
            format!(
                "{} does not vote, because a write to its disk has not returned in {HANG_DURATION:?}. Repair the disk, \
                 or start the coordinator on an empty one.",
                self.name
            )
        })
    }

    async fn transfer_leadership(&self, raft: &Raft) {
        let metrics = get_metrics(raft);
        let successor = raft.voter_ids().find(|&voter| voter != metrics.id && self.is_current(&metrics, voter));
        if let Some(successor) = successor {
            let _ = raft.trigger().transfer_leader(successor).await;
        }
    }
}

async fn sync_file(path: PathBuf) {
    let _ = tokio::task::spawn_blocking(move || std::fs::File::create(path)?.sync_all()).await;
}
