//! Applies the aggregators' reports, and times out the aggregators that send none.

use super::{Aggregator, AggregatorIndex, Aggregators, Liveness, SumCopy};
use crate::error::Result;
use crate::ids::{RoundId, Version};
use crate::protocol::assignment::HeldSum;
use crate::protocol::report::{AggregatorReport, SumChanges};

/// An aggregator is down after this long without a report, unless the others are late too.
pub(super) const MIN_REPORT_TIMEOUT_MS: u64 = 2000;
const MAX_REPORT_TIMEOUT_MS: u64 = 10_000;
/// The timeout is this many times the median aggregator's longest recent gap between reports.
const REPORT_GAP_FACTOR: u64 = 5;
/// Every site dials a new leader at once, which delays reports. For this long each site adds to the least timeout.
const RECONNECTION_PERIOD_MS: u64 = 20_000;
const RECONNECTION_MS_PER_SITE: u64 = 4;
/// A gap is forgotten by a millisecond in this many.
const REPORT_GAP_DECAY_DIVISOR: u64 = 20;
const RATE_INTERVAL_MS: u64 = 2000;
/// An aggregator that takes this long for its next report is overloaded or has stopped.
const LATE_REPORT_MS: u64 = 1000;

impl Aggregator {
    pub fn is_report_late(&self, now: u64) -> bool {
        now > self.reported_at + LATE_REPORT_MS
    }
}

impl Aggregators {
    pub(super) fn clear_reports(&mut self, index: AggregatorIndex) {
        self.apply_sum_changes(index, &SumChanges { is_complete: true, ..SumChanges::default() });
        let entry = &mut self[index];
        (entry.sequence, entry.has_complete_inventory, entry.progress) = (None, false, None);
        (entry.applied_version, entry.is_assignment_changed) = (Version::default(), true);
        if entry.is_up() {
            entry.liveness = Liveness::Unknown;
        }
    }

    /// Returns whether the next report must be complete.
    pub fn apply_report(&mut self, report: &AggregatorReport, live_round: Option<RoundId>, now: u64) -> Result<bool> {
        let index = self.find_current(&report.holder)?;
        let entry = &mut self.entries[index.0];
        if entry.sequence >= Some(report.sequence) {
            return Ok(!entry.has_complete_inventory);
        }
        let is_consecutive = entry.has_complete_inventory && entry.sequence == Some(report.sequence.wrapping_sub(1));
        let previous = (entry.liveness, entry.can_store());
        if entry.liveness == Liveness::Down {
            entry.responsive_since = now;
            self.log_messages.push(format!("{} reports again after {} ms", entry.spec.name, now - entry.reported_at));
        }
        if entry.sequence.is_some() {
            let gap_ms = (now - entry.reported_at).min(MAX_REPORT_TIMEOUT_MS / REPORT_GAP_FACTOR);
            entry.peak_report_gap_ms =
                gap_ms.max(entry.peak_report_gap_ms.saturating_sub(gap_ms.div_ceil(REPORT_GAP_DECAY_DIVISOR)));
        }
        entry.has_complete_inventory = report.sums.is_complete || is_consecutive;
        entry.liveness = if entry.has_complete_inventory { Liveness::Up } else { Liveness::Unknown };
        let elapsed_ms = now - entry.reported_at;
        (entry.sequence, entry.reported_at) = (Some(report.sequence), now);
        entry.resources = Some(report.resources.clone());
        entry.object_secret = Some(report.object_secret);
        let sample @ (_, received_bytes) = (now, report.resources.received_bytes);
        let (sampled_at, sampled_bytes) = *entry.received_sample.get_or_insert(sample);
        if now - sampled_at >= RATE_INTERVAL_MS {
            entry.site_ingress_rate =
                1000.0 * received_bytes.saturating_sub(sampled_bytes) as f64 / (now - sampled_at) as f64;
            entry.received_sample = Some(sample);
        }
        if let Some(progress) = report.progress.as_ref().filter(|progress| Some(progress.round) == live_round) {
            entry.first_needed_site = progress.first_needed_site.unwrap_or(entry.first_needed_site);
            let previous_bytes =
                entry.progress.replace(progress.clone()).map_or(0, |previous| previous.remaining_bytes);
            let folded_bytes = previous_bytes.saturating_sub(progress.remaining_bytes) as f64;
            entry.fold_rate = (entry.fold_rate * RATE_INTERVAL_MS as f64 + 1000.0 * folded_bytes)
                / (RATE_INTERVAL_MS + elapsed_ms) as f64;
            entry.rate_meter.record_progress(progress);
        }
        self.is_inventory_changed |= entry.applied_version != report.applied_version;
        entry.applied_version = report.applied_version;
        if previous != (entry.liveness, entry.can_store()) {
            self.mark_sums_changed(index);
        }
        if self[index].has_complete_inventory {
            self.apply_sum_changes(index, &report.sums);
        }
        Ok(!self[index].has_complete_inventory)
    }

    fn apply_sum_changes(&mut self, index: AggregatorIndex, changes: &SumChanges) {
        if self[index].cold != changes.cold {
            self[index].cold.clone_from(&changes.cold);
            self.is_inventory_changed = true;
        }
        let sums = &mut self.entries[index.0].sums;
        let removed = if changes.is_complete { sums.iter().copied().collect() } else { changes.removed.clone() };
        // Removals come first, so a sum that was deleted and written again may appear in both lists.
        for key in removed.into_iter().chain(changes.added.iter().map(|sum| sum.key)) {
            if sums.remove(&key) {
                let copies = self.inventory.get_mut(&key).expect("the inventory has every held sum");
                copies.retain(|copy| copy.holder != index);
                if copies.is_empty() {
                    self.inventory.remove(&key);
                }
                self.changed_keys.insert(key);
                self.is_inventory_changed = true;
            }
        }
        for &HeldSum { key, digest, byte_count } in &changes.added {
            if sums.insert(key) {
                self.inventory.entry(key).or_default().push(SumCopy { holder: index, digest, byte_count });
                self.changed_keys.insert(key);
                self.is_inventory_changed = true;
            }
        }
    }

    pub fn update_liveness(&mut self, now: u64, site_count: usize) {
        let running = self.iterate_entries().filter(|(_, entry)| entry.is_up());
        let mut gaps: Vec<u64> = running.map(|(_, entry)| entry.peak_report_gap_ms).collect();
        let median_gap_ms = gaps.len().checked_sub(1).map_or(0, |last| *gaps.select_nth_unstable(last / 2).1);
        let reconnection_ms =
            if now < RECONNECTION_PERIOD_MS { RECONNECTION_MS_PER_SITE * site_count as u64 } else { 0 };
        self.report_timeout_ms =
            (REPORT_GAP_FACTOR * median_gap_ms).max(MIN_REPORT_TIMEOUT_MS + reconnection_ms).min(MAX_REPORT_TIMEOUT_MS);
        for index in (0..self.entries.len()).map(AggregatorIndex) {
            if self[index].liveness != Liveness::Down && now >= self[index].reported_at + self.report_timeout_ms {
                self[index].liveness = Liveness::Down;
                let (name, timeout_ms) = (&self[index].spec.name, self.report_timeout_ms);
                self.log_messages.push(format!("{name} is down: it has not reported for {timeout_ms} ms"));
                self.mark_sums_changed(index);
            }
        }
    }
}
