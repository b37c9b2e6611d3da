//! Divides a site's upload connections among its ranks, and merges their reports into one heartbeat.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::report::SiteReport;
use shardfold_core::protocol::view::{SiteOutcome, SiteView};
use tokio::sync::watch;
use tokio::time::timeout;

use super::group::{Message, RankGroup};

const REPORT_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct UploadState {
    /// At rank 0: the rank that serves each aggregator. It never changes, so no connection moves.
    rank_by_target: Mutex<HashMap<NodeName, usize>>,
    /// At rank 0: the latest report of each other rank.
    reports: Mutex<BTreeMap<usize, SiteReport>>,
    /// At the other ranks: the latest view, with only that rank's targets.
    view: watch::Sender<Option<SiteView>>,
}

impl UploadState {
    pub fn new() -> Self {
        Self { rank_by_target: Mutex::default(), reports: Mutex::default(), view: watch::Sender::new(None) }
    }

    pub fn record_report(&self, rank: usize, report: SiteReport) {
        self.reports.lock().insert(rank, report);
    }

    pub fn record_view(&self, view: SiteView) {
        self.view.send_replace(Some(view));
    }
}

impl RankGroup {
    /// Returns whether this rank leaves the offer and the heartbeats to rank 0.
    pub fn is_follower(&self) -> bool {
        self.rank > 0
    }

    /// A follower's heartbeat. It returns once the view differs from `known_serial`, or the next report is due.
    pub async fn poll_view(&self, known_serial: u64, report: SiteReport) -> SiteView {
        self.send_message(0, Message::Report(report));
        let mut views = self.upload.view.subscribe();
        let is_new = |view: &Option<SiteView>| view.as_ref().is_some_and(|view| view.serial != known_serial);
        drop(timeout(REPORT_INTERVAL, views.wait_for(is_new)).await);
        let view = views.wait_for(Option::is_some).await.expect("the group owns the sender");
        view.clone().expect("the wait ended with a view")
    }

    /// Adds the followers' reports to that of rank 0.
    pub fn merge_reports(&self, merged: &mut SiteReport) {
        // The rate limit applies to each rank.
        merged.min_upload_ms /= self.rank_count as u64;
        for SiteReport {
            bytes_sent, unreachable, stalled, reachable_count, is_ready_to_send, pending_read_ms, ..
        } in self.upload.reports.lock().values()
        {
            merged.bytes_sent += bytes_sent;
            merged.unreachable.extend_from_slice(unreachable);
            merged.stalled.extend_from_slice(stalled);
            merged.reachable_count += reachable_count;
            merged.is_ready_to_send &= is_ready_to_send;
            merged.pending_read_ms = merged.pending_read_ms.max(*pending_read_ms);
        }
    }

    /// Sends each follower its targets, and leaves those of rank 0 in `view`.
    pub fn distribute_view(&self, view: &mut SiteView) {
        // A failure reaches the followers as the outcome, with rank 0's explanation.
        if matches!(view.outcome, SiteOutcome::Failed(_)) {
            return;
        }
        let (mut rank_by_target, mut shares) = (self.upload.rank_by_target.lock(), vec![Vec::new(); self.rank_count]);
        for target in view.targets.drain(..) {
            let next_rank = rank_by_target.len() % self.rank_count;
            shares[*rank_by_target.entry(target.node.clone()).or_insert(next_rank)].push(target);
        }
        for (peer, targets) in (1..).zip(shares.split_off(1)) {
            self.send_message(peer, Message::View(SiteView { targets, ..view.clone() }));
        }
        view.targets = shares.remove(0);
    }
}
