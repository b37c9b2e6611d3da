//! Verifies the mirrored files. A damaged one counts as missing, and so is fetched again.

use std::time::{Duration, Instant};

use shardfold_core::ids::RoundSet;
use shardfold_core::protocol::metadata::MetadataPart;
use tokio::sync::watch;

use super::{Mirror, RECORD_KINDS, ROUND_KIND};
use crate::disk_probe::probe_disk;
use crate::store::{is_damage, is_read_failure};

/// A verification delays each poll by about this much at most.
const MAX_VERIFICATION_DURATION: Duration = Duration::from_millis(100);
/// Between verifications, one record of each kind is read this often, with the head and the configuration.
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Scrubber {
    /// The records that have not been read since the last request of a verification.
    unverified: [RoundSet; 2],
    /// The rest of the current cycle over all records.
    unscrubbed: [RoundSet; 2],
    scrubbed_at: Instant,
    requests: watch::Receiver<()>,
}

fn take_newest(numbers: &mut RoundSet) -> Option<u64> {
    numbers.max().filter(|&number| numbers.remove(number))
}

impl Scrubber {
    /// `requests` changes when all sums are verified again. The start counts as such a request.
    pub fn new(mut requests: watch::Receiver<()>) -> Self {
        requests.mark_changed();
        Self { unverified: Default::default(), unscrubbed: Default::default(), scrubbed_at: Instant::now(), requests }
    }

    pub fn has_unverified_round(&self, rounds: &RoundSet) -> bool {
        !self.unverified[ROUND_KIND].is_disjoint(rounds)
    }
}

impl Mirror {
    pub(super) async fn scrub_files(&mut self) {
        if self.node.state.lock().has_disk_failed() {
            return;
        }
        let is_requested = self.scrubber.requests.borrow_and_update().has_changed();
        if is_requested {
            self.scrubber.unverified = self.records.clone();
        }
        let started_at = Instant::now();
        for kind in 0..RECORD_KINDS.len() {
            while started_at.elapsed() < MAX_VERIFICATION_DURATION
                && let Some(number) = take_newest(&mut self.scrubber.unverified[kind])
            {
                self.verify_record(kind, number).await;
            }
        }
        if !is_requested && self.scrubber.scrubbed_at.elapsed() < SCRUB_INTERVAL {
            return;
        }
        self.scrubber.scrubbed_at = Instant::now();
        for kind in 0..RECORD_KINDS.len() {
            if self.scrubber.unscrubbed[kind].is_empty() {
                self.scrubber.unscrubbed[kind] = self.records[kind].clone();
            }
            if let Some(number) = take_newest(&mut self.scrubber.unscrubbed[kind]) {
                self.verify_record(kind, number).await;
            }
        }
        if self.configuration.is_some() && !self.is_part_intact(MetadataPart::Configuration).await {
            self.configuration = None;
        }
        if let Some(head) = self.head.clone() {
            self.has_store_failed |= self.run_blocking(move |files| files.repair_head(&head)).await.is_err();
        }
    }

    async fn verify_record(&mut self, kind: usize, number: u64) {
        if self.records[kind].contains(number) && !self.is_part_intact(RECORD_KINDS[kind](number)).await {
            self.records[kind].remove(number);
        }
    }

    async fn is_part_intact(&self, part: MetadataPart) -> bool {
        let Err(error) = self.run_blocking(move |files| files.verify_part(part)).await else { return true };
        // An error of the whole disk says nothing about the file, and the disk's recovery starts a verification.
        let is_lost = is_damage(&error) || is_read_failure(&error) && probe_disk(&self.node).await.is_ok();
        tracing::warn!(?part, %error, is_lost, "cannot verify a file of metadata/");
        !is_lost
    }
}
